-- SQL as analysts and BI tools write it.

-- online: aligned ripple
SELECT o.mode, SUM(l.price) FROM lines l JOIN orders o ON l.order_id::BIGINT IS NOT DISTINCT FROM o.id GROUP BY 1;
SELECT o.mode, SUM(l.price) FROM lines l JOIN orders o ON (l.order_id, l.mode) = (o.id, o.mode) GROUP BY 1;

-- online: IS NULL =
SELECT p.kind, COUNT(*) FROM products p JOIN products q ON p.kind IS NOT DISTINCT FROM q.kind GROUP BY 1;
SELECT l.quantity, COUNT(*), COUNT(o.id) FROM lines l LEFT JOIN orders o ON (l.product_id = o.customer OR (l.product_id IS NULL AND o.customer IS NULL)) AND o.id < 900 GROUP BY 1;

-- online
SELECT SUM(o.one), COUNT(*) FROM lines l LEFT JOIN (SELECT id, 1 AS one FROM orders) o ON o.id = l.order_id;
SELECT band, SUM(l.price), SUM(p.cost) FROM (SELECT id, COALESCE(cost, 7) AS cost, CASE WHEN kind IS NULL THEN 'none' ELSE UPPER(kind) END AS band FROM products) p RIGHT JOIN lines l ON p.id = l.product_id GROUP BY 1;
SELECT mode, SUM(price) FROM lines WHERE order_id IN (SELECT DISTINCT order_id FROM payments WHERE method = 2) GROUP BY 1;
SELECT mode, SUM(price) FROM lines WHERE product_id IN (SELECT customer FROM orders WHERE fee > 49 GROUP BY 1) GROUP BY 1;
SELECT p.order_id % 3, SUM(price) FROM lines l JOIN (SELECT DISTINCT order_id FROM payments) p ON p.order_id = l.order_id GROUP BY 1;
SELECT mode, SUM(price) FROM lines WHERE order_id = ANY (SELECT id FROM orders WHERE fee > 30) AND mode = ANY (ARRAY['air', 'sea']) GROUP BY 1;
SELECT COUNT(*) FROM orders WHERE id <> ALL (SELECT order_id FROM lines WHERE order_id IS NOT NULL);
SELECT mode, SUM(price) FROM lines WHERE quantity > 1 AND (order_id, mode) IN (SELECT id, mode FROM orders) GROUP BY 1;
SELECT mode, SUM(price) FROM lines l SEMI JOIN payments p ON p.order_id = l.order_id GROUP BY 1;
SELECT mode, SUM(price) FROM lines l ANTI JOIN payments p ON p.order_id = l.order_id GROUP BY 1;
WITH given AS (SELECT DATE '1970-03-01' AS since, 5 AS fewest) SELECT mode, SUM(price) FROM given, lines WHERE sold >= since AND quantity > (SELECT fewest FROM given) GROUP BY 1;
SELECT DISTINCT mode, SUM(price) FROM lines GROUP BY mode;
SELECT SUM(price) FROM lines GROUP BY ();
SELECT mode, returned, SUM(price) FROM lines GROUP BY ALL ORDER BY ALL DESC LIMIT 4;
SELECT product_id, SUM(price) FROM lines GROUP BY 1 ORDER BY 1 OFFSET 3 ROWS FETCH FIRST 5 ROWS ONLY;
SELECT * FROM (SELECT product_id, SUM(price) FROM lines GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 2) t LIMIT 5 OFFSET 7;
SELECT COUNT(DISTINCT CASE WHEN l.returned THEN l.order_id END), COUNT(DISTINCT o.id), COUNT(DISTINCT l.order_id) FROM lines l LEFT JOIN orders o ON o.id = l.order_id;
SELECT dayname(sold), monthname(sold), isodow(sold), weekday(sold), mod(quantity, 2), len(mode), mean(price) FROM lines WHERE regexp_matches(mode, 'a.') GROUP BY ALL;
SELECT placed + -EXTRACT(dow FROM placed) * INTERVAL '1 day', placed - INTERVAL '1 month 2 hours' * (customer % 3), COUNT(*) FROM orders GROUP BY ALL;
SELECT last_day(placed), date(date_add(placed, INTERVAL 1 MONTH)), weekofyear(placed), isoyear(placed), COUNT(*) FROM orders GROUP BY ALL;

-- online: rows with no partner were left out
SELECT p.name, COUNT(v.id), AVG(v.seconds - p.cost) FROM products p LEFT JOIN visits v ON v.seconds = p.id + 200 GROUP BY 1;

-- Here the rows with no partner count.
-- online: sample products
SELECT p.kind, COUNT(*), SUM(v.seconds) FROM products p LEFT JOIN visits v ON v.seconds = p.id + 200 GROUP BY 1;

-- exact: only some of their columns
SELECT COUNT(*) FROM lines l JOIN (SELECT DISTINCT customer, mode FROM orders) o ON o.customer = l.product_id;

-- nested
SELECT DISTINCT COUNT(*) FROM lines GROUP BY product_id;

-- error: no pattern
SELECT to_char(sold, 'YYYY-WW'), COUNT(*) FROM lines GROUP BY 1;
