-- ASOF JOIN. Where a right side has several rows with one time, only its keys and that time are read.

-- online: asof left join
SELECT COUNT(*), SUM(fee) FROM products ASOF JOIN orders ON cost >= fee;
SELECT COUNT(*), SUM(fee) FROM products ASOF LEFT JOIN orders ON cost >= fee;
SELECT l.mode, COUNT(*), MAX(placed) FROM lines l ASOF INNER JOIN orders o ON l.mode = o.mode AND sold > placed GROUP BY 1;
SELECT p.kind, SUM(price * cost) FROM lines l ASOF LEFT OUTER JOIN products p ON p.id > l.product_id GROUP BY 1;
SELECT SUM(amount) FROM lines l ASOF JOIN payments p ON l.order_id = p.order_id AND l.id <= p.id;
SELECT mode, SUM(id), SUM(fee) FROM lines ASOF JOIN orders USING (mode, id) WHERE id > 5 GROUP BY mode;
SELECT SUM(one) FROM lines l ASOF LEFT JOIN (SELECT id, 1 AS one FROM products WHERE id > 99) p ON l.product_id >= p.id;
SELECT b.odd > 5000, COUNT(*), COUNT(b.odd) FROM readings a ASOF LEFT JOIN readings b ON a.step = b.step AND -a.odd < b.odd GROUP BY 1;
SELECT SUM(cost) FROM lines l JOIN (orders o ASOF JOIN products p ON o.customer >= p.id) ON o.id = l.order_id;
SELECT COUNT(*), SUM(value) FROM lines l ASOF LEFT JOIN nothing n ON l.id >= n.id;
-- Its merged columns are the left side's wherever they are named.
SELECT kind, SUM(fee) FROM lines ASOF JOIN orders USING (mode, id) JOIN products USING (id) GROUP BY 1;
SELECT SUM(id), SUM(fee), SUM(cost) FROM lines ASOF JOIN orders USING (mode, id) ASOF LEFT JOIN products USING (id);
SELECT quantity, SUM(fee) FROM lines ASOF JOIN orders USING (mode, id) GROUP BY 1 ORDER BY SUM(id);
-- A condition above the join tests the nearest row, and does not choose another.
SELECT COUNT(*), SUM(fee) FROM lines l ASOF JOIN orders o ON l.mode = o.mode AND l.id >= o.id WHERE fee > 30;
SELECT COUNT(*) FROM lines l ASOF LEFT JOIN orders o ON l.mode = o.mode AND l.id >= o.id JOIN products p ON p.id = o.customer AND p.id < 99;
SELECT p.kind, SUM(v.seconds) FROM products p ASOF LEFT JOIN visits v ON p.id * 9 > v.id GROUP BY 1;

-- The largest table meets only the right side, and must not meet every row of the left.
-- online: join on l.product_id = p.id
SELECT o.mode, COUNT(*), SUM(price), SUM(fee) FROM orders o ASOF JOIN products p ON o.customer >= p.id JOIN lines l ON l.product_id = p.id WHERE o.id < 500 GROUP BY 1;
SELECT COUNT(*), SUM(price * fee) FROM orders o ASOF JOIN products p ON o.customer >= p.id JOIN lines l ON l.product_id = p.id AND l.mode = o.mode WHERE o.id < 500;

-- nested
SELECT p.kind, SUM(price) / SUM(SUM(price)) OVER () FROM lines l ASOF JOIN products p ON l.product_id >= p.id GROUP BY 1;

-- exact
SELECT COUNT(*), SUM(p.id) FROM lines ASOF JOIN products p ON price >= COALESCE(cost, -p.id);
SELECT * FROM products ASOF JOIN payments USING (id);
SELECT * FROM orders o ASOF LEFT JOIN products p ON o.customer < p.id WHERE o.id < 50 AND p.cost > 20;
SELECT l.id, o.fee FROM lines l ASOF JOIN orders o ON l.mode = o.mode AND l.id > o.id ORDER BY 1 LIMIT 9;
SELECT SUM(weight * rate) FROM lines ASOF JOIN (VALUES (0, 3), (10, 2), (50, NULL)) b(least, rate) ON weight >= b.least;
SELECT SUM(n) FROM lines ASOF JOIN (SELECT placed, COUNT(*) AS n FROM orders GROUP BY 1) d ON sold >= placed;
SELECT g.*, p.name FROM (SELECT quantity, SUM(price) AS total FROM lines GROUP BY 1) g ASOF JOIN products p ON quantity > p.id;
SELECT SUM(cost) FROM (SELECT 8 AS c FROM lines) l ASOF JOIN products p ON c > p.id;
SELECT COUNT(*), SUM(cost) FROM lines ASOF JOIN products p ON COALESCE(50, product_id) > p.id;
SELECT COUNT(*), SUM(cost) FROM lines ASOF LEFT JOIN products p ON product_id = p.id AND quantity > COALESCE(5, p.id);
SELECT price, fee FROM lines ASOF JOIN orders USING (mode, id) ORDER BY id DESC LIMIT 9;
SELECT DISTINCT ON (mode) price, fee FROM lines ASOF JOIN orders USING (mode, id) ORDER BY mode, id DESC;
SELECT SUM(cost) OVER w FROM orders ASOF JOIN products USING (id) WHERE id % 99 = 0 WINDOW w AS (ORDER BY id);
-- A column may have its name.
SELECT p.id, fee FROM products p JOIN (SELECT id AS "asof" FROM products) q ON p.id = q.asof LEFT JOIN orders o ON o.id = p.id;
WITH j AS (SELECT o.id, cost FROM orders o ASOF JOIN products p ON customer >= p.id) SELECT * FROM j WHERE id < 5 UNION ALL SELECT * FROM j WHERE id > 39990;

-- error: one inequality
SELECT COUNT(*) FROM products p ASOF JOIN orders o ON p.id = o.id;
SELECT COUNT(*) FROM products p ASOF JOIN orders o ON p.id > o.id AND cost > fee;
SELECT COUNT(*) FROM products p ASOF JOIN orders o ON p.id > o.id OR cost = fee;
SELECT COUNT(*) FROM products p ASOF JOIN orders o ON p.id <> o.id;
SELECT COUNT(*) FROM products p ASOF LEFT JOIN orders o ON p.id > o.id AND fee = 3;
SELECT COUNT(*) FROM products p ASOF JOIN orders o MATCH_CONDITION (p.id > o.id) ON cost = fee;

-- error: ASOF
SELECT COUNT(*) FROM products ASOF JOIN orders;
SELECT COUNT(*) FROM products ASOF FULL JOIN orders ON cost >= fee;
SELECT * EXCLUDE (fee) FROM products ASOF JOIN orders USING (id);
