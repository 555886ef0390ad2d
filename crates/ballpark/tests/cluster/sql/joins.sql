-- online: aligned ripple
SELECT o.mode, COUNT(*), SUM(l.price * (1 - o.discount) - o.fee), AVG(l.price * l.quantity - o.fee) FROM lines l JOIN orders o ON o.id = l.order_id GROUP BY 1;
SELECT l.mode, AVG(l.weight - o.score), SUM(l.weight * o.fee), MAX(l.price - o.fee) FROM lines l, orders o WHERE o.id = l.order_id GROUP BY 1;
SELECT SUM(l.price) FILTER (WHERE o.mode = 'air' AND l.returned), COUNT(l.price + o.fee), VAR_SAMP(l.price - o.fee) FROM lines l JOIN orders o ON o.id = l.order_id;
SELECT SUM(CASE WHEN o.mode = 'air' THEN l.price WHEN l.returned THEN o.fee END), AVG(CASE WHEN o.fee > 9 THEN l.price ELSE 0 END) FROM lines l JOIN orders o ON o.id = l.order_id;
SELECT SUM(CASE WHEN o.customer <> 0 THEN l.quantity % o.customer END), SUM(GREATEST(l.price, o.fee)) FROM lines l JOIN orders o ON o.id = l.order_id;
SELECT COUNT(*), SUM(l.price) FROM lines l JOIN orders o ON o.id = l.order_id AND l.price > o.fee AND l.mode = o.mode;
SELECT p.method, COUNT(*), SUM(l.price * p.amount), COUNT(DISTINCT o.id) FROM lines l JOIN payments p ON p.order_id = l.order_id JOIN orders o ON o.id = p.order_id GROUP BY 1;
SELECT a.mode, COUNT(*), SUM(a.price - b.price) FROM lines a JOIN lines b USING (order_id) WHERE b.id % 500 = 0 GROUP BY 1;
SELECT a.method, COUNT(*) FROM payments a JOIN payments b ON a.order_id = b.order_id AND a.id < b.id GROUP BY 1;
SELECT o.mode, COUNT(*), COUNT(o.id), SUM(l.price - o.fee), SUM(COALESCE(o.fee, 1)), AVG(o.score) FROM lines l LEFT JOIN orders o ON o.id = l.order_id AND o.fee > 5 AND l.quantity > 1 GROUP BY 1;
SELECT o.mode, COUNT(*), COUNT(l.id), SUM(l.price), SUM(o.fee) FROM lines l RIGHT JOIN orders o ON o.id = l.order_id GROUP BY 1;
SELECT l.mode, COUNT(*) FROM lines l LEFT JOIN orders o ON o.id = l.order_id WHERE o.id IS NULL GROUP BY 1;
SELECT COUNT(*), SUM(p.amount), COUNT(DISTINCT p.order_id) FROM lines l LEFT JOIN orders o ON o.id = l.order_id AND o.fee < 20 LEFT JOIN payments p ON p.order_id = o.id;
SELECT o.mode, SUM(o.fee) FROM orders o WHERE EXISTS (SELECT 1 FROM lines l WHERE l.order_id = o.id AND l.price > 150) GROUP BY 1;
SELECT o.mode, SUM(o.fee) FROM orders o WHERE NOT EXISTS (SELECT * FROM lines l WHERE l.order_id = o.id AND l.mode <> o.mode) GROUP BY 1;
SELECT COUNT(*), SUM(price) FROM lines WHERE order_id IN (SELECT order_id FROM payments WHERE method = 2);
SELECT COUNT(*) FROM orders WHERE id NOT IN (SELECT order_id FROM payments);
WITH net AS (SELECT order_id AS k, price * quantity AS value FROM lines WHERE NOT returned), dear AS (SELECT * FROM orders WHERE fee > 25) SELECT mode, AVG(value - fee) FROM net JOIN dear ON k = id GROUP BY 1;

-- online: partial aggregation: count(l), sum(l.price) by
SELECT o.mode, AVG(l.price) FROM lines l JOIN orders o ON o.id = l.order_id WHERE l.price > -100 GROUP BY 1;

-- online: sum(l.price)
SELECT o.mode, AVG(CAST(l.price - o.fee AS DOUBLE)), SUM((l.price * o.fee)::DOUBLE) FROM lines l JOIN orders o ON o.id = l.order_id GROUP BY 1 HAVING SUM((l.price - o.fee)::DOUBLE) > 1;

-- online: cached on each worker
SELECT p.kind, SUM(l.price - p.cost), AVG(l.quantity * p.cost) FROM lines l JOIN products p ON p.id = l.product_id GROUP BY 1;
SELECT p.kind, o.mode, SUM(l.price * (1 - o.discount) - p.cost) / SUM(l.price) FROM products p, orders o, lines l WHERE p.id = l.product_id AND o.id = l.order_id AND p.name LIKE '%1%' GROUP BY 1, 2;
SELECT p.kind, COUNT(*), SUM(p.cost) FROM lines l LEFT JOIN products p ON p.name = 'p' || l.product_id GROUP BY 1;
SELECT COUNT(*) FROM lines l WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.id = l.product_id AND p.cost > l.price);
SELECT p.kind, COUNT(*), SUM(o.fee + p.cost) FROM orders o CROSS JOIN products p GROUP BY 1;
SELECT p.kind, COUNT(*) FROM orders o JOIN products p ON o.fee BETWEEN p.cost AND p.cost + 0.5 WHERE o.id < 4000 GROUP BY 1;
SELECT COUNT(*), COUNT(o.id), SUM(p.cost) FROM lines l LEFT JOIN (orders o JOIN products p ON p.id = o.customer) ON o.id = l.order_id;
SELECT o.mode, SUM(l.price) FROM lines l JOIN orders o ON o.id = l.id % 50000 WHERE o.placed < DATE '1970-01-01' AND o.fee > 3.5 AND o.mode <> 'sea' GROUP BY 1;
SELECT COUNT(*), SUM(l.price), SUM(n.value) FROM lines l LEFT JOIN nothing n ON n.id = l.quantity;
SELECT COUNT(*), SUM(l.price) FROM lines l JOIN nothing n ON n.id = l.quantity;

-- online: hint: sharding lines by product_id and orders by customer
SELECT o.mode, COUNT(*), AVG(l.price - o.fee), SUM(l.weight - o.score), STDDEV(l.price - o.fee) FROM lines l JOIN orders o ON o.customer = l.product_id GROUP BY 1;
SELECT COUNT(*), MIN(o.fee) FROM lines l JOIN orders o ON o.customer = l.product_id AND o.mode = l.mode AND o.fee > l.price;
SELECT l.mode, SUM(l.price) FROM lines l WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer = l.product_id AND o.fee > 49) GROUP BY 1;

-- exact: NOT IN
SELECT COUNT(*) FROM orders WHERE id NOT IN (SELECT order_id FROM lines);

-- nested
SELECT COUNT(*), SUM(o.fee) FROM payments p FULL JOIN orders o ON o.id = p.order_id;

-- exact: optional side
SELECT SUM(o.one), COUNT(*) FROM lines l LEFT JOIN (SELECT id, 1 AS one FROM orders WHERE id < 9) o ON o.id > l.order_id;

-- nested
SELECT AVG(n) FROM (SELECT product_id, COUNT(*) AS n FROM lines GROUP BY 1);

-- online: one row for each
SELECT COUNT(*) FROM orders o WHERE fee > 40 OR EXISTS (SELECT 1 FROM payments p WHERE p.order_id = o.id);

-- exact: subqueries
SELECT COUNT(*) FROM orders o WHERE fee > 40 OR EXISTS (SELECT 1 FROM payments p WHERE p.id = o.id);

-- online: shuffled ripple
SELECT a.channel, b.channel, COUNT(*), AVG(a.seconds - b.seconds), MAX(b.seconds) FROM visits a JOIN visits b ON a.line_id = b.line_id GROUP BY 1, 2;
SELECT o.mode, p.kind, SUM(l.price * v.seconds - o.fee - p.cost) FROM visits v JOIN visits w ON w.id = v.id JOIN visits x ON x.line_id = w.line_id JOIN lines l ON l.id = x.line_id JOIN orders o ON o.id = l.order_id JOIN products p ON p.id = l.product_id GROUP BY 1, 2;
SELECT l.mode, COUNT(*), COUNT(v.id), SUM(l.price + v.seconds) FROM lines l LEFT JOIN visits v ON v.line_id = l.id GROUP BY 1;
SELECT l.mode, SUM(l.price) FROM lines l WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.line_id = l.id AND v.seconds > l.quantity) GROUP BY 1;

-- Two empty sides are not the same side.
-- online: cached
SELECT COUNT(*), COUNT(n.value) FROM lines l LEFT JOIN unnamed n ON n.id = l.id;
SELECT COUNT(*), SUM(n.value) FROM lines l LEFT JOIN nothing n ON n.id = l.id;
