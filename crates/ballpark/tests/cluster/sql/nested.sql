-- Queries that go on from the groups of others.

-- A join to the sums of each shard key.
-- online: for each (
SELECT o.mode, AVG(t.total), COUNT(*), SUM(t.total - o.fee), MAX(t.n), AVG(t.mean) FROM orders o JOIN (SELECT order_id, SUM(price) AS total, COUNT(*) AS n, AVG(weight) AS mean FROM lines GROUP BY 1) t ON t.order_id = o.id GROUP BY 1;
SELECT t.n, COUNT(*), SUM(COALESCE(t.total, -1)), COUNT(t.one) FROM orders o LEFT JOIN (SELECT order_id, 1 AS one, SUM(price) AS total, COUNT(*) AS n FROM lines WHERE quantity > 6 GROUP BY 1) t ON t.order_id = o.id AND t.n > 1 GROUP BY 1;
SELECT COUNT(*), SUM(a.total - b.paid) FROM (SELECT order_id, mode, SUM(price) AS total FROM lines GROUP BY 1, 2) a, orders o, (SELECT order_id, SUM(amount) AS paid FROM payments GROUP BY 1 HAVING COUNT(*) > 2) b WHERE a.order_id = o.id AND b.order_id = o.id AND a.mode = 'air';
SELECT p.kind, SUM(l.price) FROM lines l JOIN products p ON p.id = l.product_id WHERE l.order_id IN (SELECT order_id FROM lines GROUP BY 1 HAVING SUM(quantity) > 40) GROUP BY 1;
SELECT mode, COUNT(*), SUM(price) FROM lines a WHERE price > (SELECT 1.2 * AVG(price) FROM lines b WHERE b.order_id = a.order_id) GROUP BY 1;
SELECT SUM(t.cost) FROM orders o JOIN (SELECT order_id, SUM(cost * quantity) AS cost FROM lines l JOIN products p ON p.id = l.product_id GROUP BY 1) t ON t.order_id = o.id;

-- An order with no lines has a count all the same.
-- exact
SELECT COUNT(*) FROM orders o WHERE 2 > (SELECT COUNT(*) FROM lines l WHERE l.order_id = o.id);

-- online: sum the rows of each shard key
SELECT n, COUNT(*), AVG(paid), MEDIAN(paid) FROM (SELECT order_id, COUNT(*) AS n, SUM(amount) AS paid FROM payments GROUP BY 1) t GROUP BY 1;

-- nested: estimates decide whether its row has a partner
SELECT a.mode, a.n, COALESCE(b.n, 0) FROM (SELECT mode, COUNT(*) AS n FROM lines GROUP BY 1) a LEFT JOIN (SELECT mode, COUNT(*) AS n FROM orders GROUP BY 1 HAVING COUNT(*) > 11428) b ON a.mode = b.mode;

-- What cannot be taken in two steps is read several times.
-- nested: block 1
SELECT mode, returned, COUNT(DISTINCT product_id), MEDIAN(price), COUNT(DISTINCT quantity) FILTER (WHERE weight > 50) FROM lines GROUP BY 1, 2;
SELECT COUNT(DISTINCT order_id), MAX(price), COUNT(DISTINCT mode) FROM lines WHERE id < 0;
SELECT mode, returned, GROUPING(mode, returned), STDDEV(price), COUNT(DISTINCT quantity) FROM lines GROUP BY ROLLUP (1, 2);
SELECT mode, MEDIAN(price), COUNT(*) FROM lines WHERE id < 0 GROUP BY ROLLUP (1);

-- Each shard key's extremes, and its first or last row.
-- online: sum the rows of each shard key
SELECT mode, AVG(EXTRACT(epoch FROM ended - began)), COUNT(ended), MIN(began) FROM (SELECT order_id, mode, MIN(sold) FILTER (WHERE quantity < 5) AS began, MAX(sold) FILTER (WHERE returned) AS ended FROM lines WHERE order_id IS NOT NULL GROUP BY 1, 2) t GROUP BY 1;
SELECT last, COUNT(*), SUM(dearest * n), AVG(heaviest), COUNT(*) FILTER (WHERE any_back) FROM (SELECT arg_max(mode, id) AS last, MAX(price) AS dearest, COUNT(*) AS n, MAX(weight) AS heaviest, BOOL_OR(returned) AS any_back FROM lines WHERE order_id IS NOT NULL GROUP BY order_id) t GROUP BY 1;
SELECT COUNT(*), SUM(first), SUM(last) FROM (SELECT arg_min(price, id) AS first, arg_max(quantity, id) FILTER (WHERE mode <> 'air') AS last FROM lines WHERE order_id > 0 GROUP BY order_id HAVING MAX(mode) > 'road') t;
SELECT mode, COUNT(*), SUM(price) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY order_id ORDER BY sold DESC, id) AS place FROM lines WHERE order_id IS NOT NULL) t WHERE place = 1 AND quantity > 2 GROUP BY 1;
SELECT kind, SUM(cost), SUM(place) FROM (SELECT kind, cost, ROW_NUMBER() OVER (PARTITION BY order_id, returned ORDER BY weight, l.id) AS place FROM lines l JOIN products p ON p.id = l.product_id WHERE order_id IS NOT NULL QUALIFY place < 2) t GROUP BY 1;
SELECT COUNT(*), COUNT(most), COUNT(*) FILTER (WHERE least < 0), COUNT(*) FILTER (WHERE most = 'NaN'::DOUBLE) FROM (SELECT MIN(odd) AS least, MAX(odd) AS most FROM readings GROUP BY sensor) t;
SELECT COUNT(*), SUM(most) FROM (SELECT MAX(amount) AS most FROM payments WHERE id < 0 GROUP BY order_id) t;

-- online: for each (
SELECT year(t.began), COUNT(*), SUM(t.total), AVG(t.least * o.fee) FROM orders o LEFT JOIN (SELECT order_id, MIN(sold) AS began, SUM(price) AS total, MIN(price) AS least FROM lines GROUP BY 1) t ON t.order_id = o.id GROUP BY 1;
SELECT t.mode, SUM(o.fee) FROM orders o JOIN (SELECT * FROM lines QUALIFY ROW_NUMBER() OVER (PARTITION BY order_id ORDER BY id DESC) = 1) t ON t.order_id = o.id AND t.quantity > 1 GROUP BY 1;

-- The rows with no key lie in every slice, and a second row is no first one.
-- exact: window function
SELECT mode, COUNT(*) FROM (SELECT mode, ROW_NUMBER() OVER (PARTITION BY order_id ORDER BY id) AS place FROM lines) t WHERE place = 1 GROUP BY 1;
SELECT method, COUNT(*) FROM (SELECT method, ROW_NUMBER() OVER (PARTITION BY order_id ORDER BY id) AS place FROM payments) t WHERE place <= 2 GROUP BY 1;
SELECT method, COUNT(*) FROM (SELECT method, RANK() OVER (PARTITION BY order_id ORDER BY method) AS place FROM payments) t WHERE place = 1 GROUP BY 1;

-- EXISTS and IN as values, by the shard key.
-- online: one row for each
SELECT mode, AVG(CASE WHEN EXISTS (SELECT 1 FROM lines l WHERE l.order_id = o.id AND quantity = 8) THEN 1 ELSE 0 END) FROM orders o GROUP BY 1;
SELECT NOT EXISTS (SELECT 1 FROM lines l WHERE l.order_id = o.id AND l.mode = o.mode), COUNT(*), SUM(fee) FROM orders o GROUP BY 1;
SELECT mode, COUNT(*) FILTER (WHERE order_id IN (SELECT order_id FROM payments WHERE method = 1)), SUM(CASE WHEN order_id IN (SELECT id FROM orders WHERE fee > 40) THEN price END) FROM lines GROUP BY 1;
SELECT COUNT(*) FROM orders o WHERE fee > 45 OR EXISTS (SELECT 1 FROM payments p WHERE p.order_id = o.id AND amount > 800);

-- Here it matters whether an IN is false or NULL.
-- exact
SELECT id IN (SELECT order_id FROM lines WHERE quantity = 8), COUNT(*) FROM orders GROUP BY 1;
SELECT COUNT(*) FILTER (WHERE id NOT IN (SELECT order_id FROM lines WHERE quantity = 8)), SUM(CASE WHEN NOT (id IN (SELECT order_id FROM lines)) THEN 1 ELSE 0 END) FROM orders;

-- Rows against an aggregate of their partition, or of the groups that they join by several keys.
-- nested: first answer exactly
SELECT returned, AVG(share), SUM(n) FROM (SELECT returned, price / AVG(price) OVER (PARTITION BY mode) AS share, COUNT(*) FILTER (WHERE quantity = 1) OVER (PARTITION BY mode) AS n FROM lines) t GROUP BY 1;
SELECT mode, COUNT(*) FROM (SELECT mode, price > MEDIAN(price) OVER (PARTITION BY product_id, returned) AS is_dear FROM lines) t WHERE is_dear GROUP BY 1;
SELECT SUM(gap) FROM (SELECT MAX(price) OVER () - price AS gap FROM lines) t;
SELECT COUNT(*), SUM(most) FROM (SELECT MAX(price) OVER (PARTITION BY mode, returned) AS most FROM lines WHERE mode IS NULL) t;
SELECT COUNT(*), SUM(most) FROM (SELECT MAX(price) OVER (PARTITION BY mode) AS most FROM lines WHERE quantity * 2 = 3) t;
SELECT l.returned, COUNT(*), SUM(l.price - t.fee) FROM lines l JOIN (SELECT mode, customer, MAX(fee) AS fee FROM orders GROUP BY 1, 2) t ON t.mode = l.mode AND t.customer = l.product_id GROUP BY 1;
SELECT COUNT(t.customer), SUM(COALESCE(t.n, -1)) FROM lines l LEFT JOIN (SELECT mode, customer, COUNT(*) AS n FROM orders GROUP BY 1, 2) t ON t.customer = l.product_id AND t.mode = l.mode;

-- An extreme gains nothing by that.
-- exact: window function
SELECT MAX(n) FROM (SELECT COUNT(*) OVER (PARTITION BY mode) AS n FROM lines) t;

-- A group's last row is found by a second pass.
-- online: read again
SELECT mode, AVG(price), arg_max(quantity, id), MEDIAN(price) FROM lines GROUP BY 1;
