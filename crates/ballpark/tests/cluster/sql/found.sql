-- The smallest form of each bug that the random queries found.

-- online
SELECT SUM(CASE WHEN returned THEN quantity ELSE price END) FROM lines;
SELECT mode, mode AS again, COUNT(*), SUM(price) FROM lines GROUP BY 1, 2;
SELECT COUNT(*) FROM lines WHERE quantity IN (0, 2, 7) AND quantity NOT IN (0, 2, NULL);
SELECT COUNT(*) FROM lines WHERE quantity IN (1, 2, 3, product_id) AND quantity IN (5, 6, 7, 8);
SELECT COUNT(*) FROM lines WHERE quantity NOT IN (1, 2, 3, 4) OR quantity NOT IN (5, 6, 7, 8);
SELECT COUNT(*) FROM lines WHERE NOT (quantity IN (1, 2, 3, 4) AND quantity IN (5, 6, 7, 8));
SELECT order_id, percentile_cont(0.9) WITHIN GROUP (ORDER BY price) FROM lines GROUP BY 1;
SELECT order_id, percentile_cont(0.9) WITHIN GROUP (ORDER BY price::DECIMAL(20, 3)) FROM lines GROUP BY 1;

-- online: sample visits v
SELECT COUNT(*) FROM lines l LEFT JOIN orders o ON o.id = l.order_id JOIN visits v ON v.line_id = o.id;

-- nested
SELECT COUNT(DISTINCT mode), AVG(CASE WHEN price > weight THEN price ELSE 0 END) FROM lines;

-- A hot key met all its partners before anything was folded.
-- online: partial aggregation: count(c)
SELECT SUM(c.weight) FROM lines c JOIN payments b ON b.order_id = c.order_id WHERE c.quantity = 1 AND c.mode = 'air';

-- Every pair was listed before a small table dropped nearly all of them.
-- online:   join on b.id = a.id
SELECT COUNT(*), SUM(v.seconds) FROM visits v JOIN payments b ON b.method = v.channel AND b.amount > v.seconds JOIN products a ON a.id = b.id WHERE a.name = 'p7';
-- The same, where the average fan-out is small and one key is hot.
SELECT COUNT(*), SUM(l.price) FROM lines l JOIN payments b ON b.order_id = l.order_id JOIN products a ON a.id = b.id;

-- exact: Aggregate: groupBy=[[__correlated_sq_1.order_id]]
SELECT COUNT(*) FROM lines WHERE order_id NOT IN (SELECT order_id FROM lines WHERE id % 53 > 0 AND price > 0);

-- IS DISTINCT FROM took the rest of the condition for its operand.
-- online
SELECT COUNT(*) FROM lines WHERE quantity IS NOT DISTINCT FROM product_id AND price > 0;
SELECT COUNT(*) FROM lines WHERE id > 9000 AND NOT returned IS DISTINCT FROM (price > 0) AND quantity > 4 OR mode IS DISTINCT FROM 'air' AND id < 500 OR id = 700;
SELECT COUNT(*) FROM lines WHERE returned IS DISTINCT FROM (price > 0 AND id > 9) AND NOT (quantity, mode) = (1, 'air');

-- NULLs matched each other in every join, if they did in the last.
-- nested
SELECT COUNT(*), COUNT(DISTINCT a.name) FROM products a JOIN products b ON a.cost = b.cost JOIN products c ON a.kind IS NOT DISTINCT FROM c.kind;
SELECT COUNT(*), COUNT(DISTINCT a.name) FROM products a JOIN products c ON a.kind IS NOT DISTINCT FROM c.kind JOIN products b ON a.cost = b.cost;

-- A cached table's filter was moved above a condition that only its passing rows can meet without failing.
-- online
SELECT COUNT(*) FROM lines l JOIN orders o ON o.id = l.id WHERE o.mode <> 'post' AND CAST(REPLACE(REPLACE(o.mode, 'air', '3'), 'sea', '5') AS INTEGER) > l.quantity;
SELECT COUNT(*) FROM lines l JOIN orders o ON o.id = l.id AND CAST(REPLACE(REPLACE(o.mode, 'air', '3'), 'sea', '5') AS INTEGER) = l.quantity WHERE o.mode <> 'post';
