-- What DataFusion's optimiser, left to itself, gets wrong.

-- A filter that names no column, over a grand total.
-- nested
SELECT * FROM (SELECT 'orders' AS kind, COUNT(*) FROM orders UNION ALL SELECT 'products', COUNT(*) FROM products) WHERE kind = 'orders';
SELECT kind, COUNT(*) FROM products GROUP BY ROLLUP (kind) HAVING (SELECT MAX(id) FROM products) < 0;

-- A subquery's key is no key after a join.
-- exact
SELECT DISTINCT k.kind FROM (SELECT kind FROM products GROUP BY kind) k JOIN products p ON p.kind >= k.kind GROUP BY k.kind, p.id % 3;
SELECT k.kind, p.id, COUNT(*) FROM (SELECT kind FROM products GROUP BY kind) k JOIN products p ON p.kind >= k.kind GROUP BY k.kind, p.id ORDER BY 1, 2 DESC LIMIT 5;
SELECT kind, COUNT(*) FROM (SELECT k.kind, p.id FROM (SELECT kind FROM products GROUP BY kind) k JOIN products p ON p.kind >= k.kind GROUP BY k.kind, p.id) GROUP BY kind;
SELECT kind, COUNT(*) FROM (SELECT k.kind, p.id FROM (SELECT kind FROM products GROUP BY kind) k JOIN products p ON p.kind >= k.kind GROUP BY k.kind, p.id) GROUP BY kind, id;

-- A rank is not unique, and a constant is not constant beside NULLs.
-- nested
SELECT RANK() OVER (ORDER BY COUNT(*)), id FROM products GROUP BY id ORDER BY 1, 2 DESC LIMIT 5;
-- exact
SELECT o.id, d.flag FROM orders o LEFT JOIN (SELECT id, 1 AS flag FROM products) d ON o.customer = d.id WHERE o.id < 50 ORDER BY 2, 1;
-- nested
SELECT flag, kind, COUNT(*) FROM (SELECT 1 AS flag, kind FROM products) GROUP BY CUBE (flag, kind) ORDER BY 1 NULLS FIRST, 3, 2 LIMIT 4;
SELECT * FROM (SELECT id, COUNT(cost) AS n FROM products GROUP BY id ORDER BY n LIMIT 900) ORDER BY n, id DESC;

-- A LIMIT that would be pushed too far.
-- exact
SELECT id, SUM(v) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM (SELECT id, SUM(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) AS v FROM products) ORDER BY id LIMIT 3;
-- nested
SELECT DISTINCT MAX(customer // 100) AS m FROM orders GROUP BY id ORDER BY m DESC LIMIT 3;

-- A window on several workers.
-- exact
SELECT id, SUM(price) FILTER (WHERE returned) OVER (PARTITION BY order_id), COUNT(*) FILTER (WHERE quantity > 4) OVER (PARTITION BY mode ORDER BY id) FROM lines WHERE id % 1000 < 3 QUALIFY RANK() OVER (PARTITION BY quantity ORDER BY id) > 1;

-- Columns of one name.
SELECT a.id, b.id FROM orders a FULL JOIN orders b ON a.id = b.id + 7 WHERE COALESCE(a.customer, b.customer) BETWEEN CASE a.customer WHEN b.customer THEN 1 ELSE b.customer END AND 30 AND b.id > 0;
SELECT id FROM products p WHERE EXISTS (SELECT o.id FROM orders o JOIN payments m ON m.order_id = o.id WHERE m.id = p.id);
-- online
SELECT COUNT(*) FROM products p WHERE EXISTS (SELECT o.id FROM orders o JOIN payments m ON m.order_id = o.id WHERE m.id = p.id);
SELECT COUNT(*) FROM lines JOIN orders USING (mode, id) WHERE mode = 'air' AND id IN (SELECT id FROM products);

-- A key that is simplified to a constant.
-- exact
SELECT a.id, b.id FROM products a JOIN products b ON COALESCE(a.cost, 0) IS NOT DISTINCT FROM b.cost WHERE a.id < 9;
SELECT id FROM products WHERE CASE WHEN 3 < 3 THEN id END NOT IN (SELECT customer FROM orders);
SELECT id FROM products WHERE COALESCE(-1, id) NOT IN (SELECT customer FROM orders);
SELECT id FROM products p WHERE 1 NOT IN (SELECT COALESCE(q.id, 0) FROM products q WHERE q.kind = p.kind);

-- Correlated subqueries.
SELECT id, (SELECT COUNT(*) FROM lines l WHERE l.sold::DATE = o.placed) FROM orders o WHERE id < 300;
SELECT id FROM products p WHERE id NOT IN (SELECT MAX(q.id) FROM products q WHERE q.kind = p.kind);
SELECT COUNT(*) FROM products p WHERE 0 IN (SELECT COUNT(*) FROM lines WHERE product_id = p.id + 100);
SELECT id FROM products p WHERE 0 IN (SELECT COALESCE(SUM(q.id), 0) FROM products q WHERE q.kind = p.kind);
SELECT id FROM products p WHERE EXISTS (SELECT 1 FROM orders o JOIN payments m ON m.order_id = o.id AND o.customer = p.id HAVING SUM(amount) > 50000);
SELECT id, (SELECT COUNT(*) FROM products q WHERE q.id = u.v) FROM (SELECT id::BIGINT AS id, 1 AS v FROM products UNION ALL SELECT id, cost FROM products) u;
-- exact
SELECT id FROM products p WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer = p.id HAVING SUM(fee) IS NULL);
-- error: correlated subquery
SELECT id FROM products p WHERE 3 IN (SELECT RANK() OVER (ORDER BY fee) FROM orders o WHERE o.customer = p.id);
SELECT id FROM products p WHERE EXISTS (SELECT SUM(fee) FROM orders o WHERE o.customer = p.id GROUP BY ROLLUP (mode));
SELECT id FROM products p WHERE EXISTS (SELECT 1 FROM orders o LEFT JOIN (SELECT * FROM payments WHERE method = p.id) m ON m.order_id = o.id);

-- A subquery's order.
-- exact
WITH dearest AS (SELECT id FROM orders ORDER BY fee DESC, id) SELECT * FROM dearest LIMIT 5;
SELECT id + 1 FROM (SELECT * FROM orders ORDER BY fee DESC, id) WHERE mode = 'air' LIMIT 5 OFFSET 2;
-- error: a subquery's order
SELECT STRING_AGG(name, ',') FROM (SELECT name FROM products ORDER BY id);
SELECT id, ROW_NUMBER() OVER () FROM (SELECT id FROM products ORDER BY name);
-- error: rename the alias
SELECT -id AS id FROM products ORDER BY id + 0 LIMIT 3;

-- What it would ignore.
-- error: count the key
SELECT COUNT(n.*) FROM products p LEFT JOIN nothing n ON n.id = p.id;
-- error: lower case
SELECT * REPLACE (id + 1 AS ID) FROM products;

-- Two windows that are simplified to the same.
-- nested
SELECT n / SUM(n) OVER (), n / SUM(COALESCE(n, 0)) OVER () FROM (SELECT COUNT(*) AS n FROM products GROUP BY kind);
