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
