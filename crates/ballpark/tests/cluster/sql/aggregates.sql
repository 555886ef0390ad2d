-- online
SELECT COUNT(*), COUNT(price), SUM(price), AVG(price), SUM(quantity), AVG(quantity), SUM(weight), AVG(weight) FROM lines;
SELECT mode, returned, COUNT(*), SUM(price * quantity), AVG(price * quantity - 1.5) FROM lines GROUP BY mode, returned;
SELECT mode, SUM(price) / SUM(quantity), 100.0 * COUNT(price) / COUNT(*), -SUM(price) + 1 FROM lines GROUP BY 1;
SELECT mode, ROUND(AVG(price), 2), ROUND(SUM(price)), CAST(AVG(quantity) AS INTEGER), SQRT(SUM(weight)) FROM lines GROUP BY 1;
SELECT mode, CAST(AVG(price) AS DECIMAL(9, 1)), FLOOR(SUM(price)), CEIL(AVG(weight)), SUM(quantity) % 7 FROM lines GROUP BY 1;
SELECT quantity, COALESCE(SUM(price) / NULLIF(SUM(quantity), 0), -1) FROM lines GROUP BY 1;
SELECT quantity, CASE WHEN COUNT(*) > 10000 THEN AVG(price) END, quantity * COUNT(*) FROM lines GROUP BY 1;
SELECT SUM(price) FILTER (WHERE returned), AVG(weight) FILTER (WHERE mode = 'air' AND quantity > 2), COUNT(*) FILTER (WHERE id < 0), SUM(price) FILTER (WHERE id < 0) FROM lines;
SELECT SUM(CASE WHEN returned THEN -price ELSE price END), AVG(CASE mode WHEN 'air' THEN 1 ELSE 0 END), SUM(returned) FROM lines;
SELECT SUM(COALESCE(price, 0) + NULLIF(quantity, 3)), SUM(1), SUM(2.5), SUM(NULL), COUNT(NULL), SUM(price + 1), SUM(price + 2) FROM lines;
SELECT SUM(price), SUM(CAST(price AS INTEGER)), SUM(CAST(price AS DOUBLE)), SUM(price / quantity) FILTER (WHERE quantity > 0) FROM lines;
SELECT mode, MIN(price), MAX(price), MIN(weight), MAX(quantity) FILTER (WHERE returned), MAX(price) - MIN(price) FROM lines GROUP BY 1;
SELECT mode, VAR_SAMP(price), VAR_POP(quantity), STDDEV(price * quantity), STDDEV_POP(price) FILTER (WHERE returned) FROM lines GROUP BY 1;
SELECT id, VARIANCE(price), VAR_POP(price) FROM lines WHERE id < 50 GROUP BY 1;
SELECT mode, STDDEV(weight), AVG(price) FROM lines GROUP BY 1;
SELECT mode, SUM(large), AVG(large), SUM(score), AVG(score), MAX(score) FROM orders GROUP BY 1;
SELECT mode, COUNT(DISTINCT order_id), COUNT(DISTINCT order_id) FILTER (WHERE price > 170), SUM(price) / COUNT(DISTINCT order_id) FROM lines GROUP BY 1;

-- online
SELECT COUNT(*), SUM(price), AVG(weight), MIN(price), STDDEV(price) FROM lines WHERE id < 0;
SELECT mode, COUNT(*) FROM lines WHERE mode = 'none' GROUP BY 1;
SELECT COUNT(*), SUM(value), MAX(value) FROM nothing;
SELECT COUNT(*) FROM lines WHERE 1 = 0;
SELECT COUNT(*), SUM(price) FROM lines WHERE id < 0 HAVING COUNT(*) > 0;

-- online
SELECT product_id, SUM(price) AS total FROM lines GROUP BY 1 HAVING SUM(price) > 40000 AND COUNT(*) > 560 ORDER BY total DESC, 1;
SELECT product_id, AVG(price) FROM lines GROUP BY 1 ORDER BY product_id DESC LIMIT 7 OFFSET 515;
SELECT quantity, COUNT(*) FROM lines GROUP BY 1 ORDER BY quantity NULLS FIRST LIMIT 3;
SELECT SUM(price) FROM lines GROUP BY mode ORDER BY MAX(id) DESC;
SELECT mode, COUNT(*) FROM lines GROUP BY 1 LIMIT 0;
SELECT kind, 2 * n FROM (SELECT mode AS kind, COUNT(*) AS n FROM lines GROUP BY ALL) WHERE n > 20000 ORDER BY 1;
SELECT date_trunc('month', sold), CAST(date_trunc('week', sold) AS DATE), COUNT(*), COUNT(*) FROM lines GROUP BY 1, 2;
SELECT EXTRACT(year FROM placed), EXTRACT(dow FROM placed), date_trunc('quarter', placed), SUM(fee) FROM orders GROUP BY 1, 2, 3;
SELECT date_trunc('year', sold), date_trunc('quarter', sold), date_trunc('day', sold), CAST(sold AS DATE), date_trunc('hour', sold), COUNT(*) FROM lines GROUP BY 1, 2, 3, 4, 5;
SELECT date_trunc('minute', sold + INTERVAL '7.5 seconds'), date_trunc('second', sold - INTERVAL '0.25 seconds'), date_trunc('month', sold), COUNT(*) FROM lines WHERE id % 5000 = 1 GROUP BY 1, 2, 3;
SELECT ROUND(weight - 3), COUNT(*) FROM lines GROUP BY 1;
SELECT price > 50, UPPER(mode) || '!', quantity // 4, FLOOR(weight / 10), COUNT(*) FROM lines GROUP BY 1, 2, 3, 4;

-- exact: lists rows
SELECT id, price FROM lines WHERE id < 20 ORDER BY id;

-- exact: distinct values
SELECT mode, COUNT(DISTINCT product_id), SUM(DISTINCT quantity), AVG(DISTINCT quantity) FROM lines GROUP BY 1;

-- exact: which groups
SELECT mode FROM lines GROUP BY 1;

-- nested
SELECT mode, SUM(price) / SUM(SUM(price)) OVER (), AVG(COUNT(*)) OVER (ORDER BY mode) FROM lines GROUP BY 1;

-- nested
SELECT mode, returned, SUM(quantity) FROM lines GROUP BY ROLLUP (mode, returned);
SELECT mode, returned, SUM(quantity) FROM lines GROUP BY ROLLUP (1, 2);
SELECT quantity % 3 AS k, returned, COUNT(*), GROUPING(k), GROUPING_ID(k, returned) FROM lines GROUP BY CUBE (k, 2);
SELECT quantity % 3 AS quantity, COUNT(*) FROM lines GROUP BY ROLLUP (1) ORDER BY 1, 2;
SELECT quantity + 1, price / 2 > 9, SUM(quantity + 1), GROUPING(quantity + 1) FROM lines GROUP BY ROLLUP (quantity + 1, 2);
SELECT quantity + 1, mode, COUNT(*) FROM lines GROUP BY quantity + 1, ROLLUP (mode) ORDER BY GROUPING(mode), 1, 2;
SELECT CAST(price AS INTEGER) % 2 AS k, COUNT(*) FROM lines GROUP BY ROLLUP (1) HAVING GROUPING(CAST(price AS INTEGER) % 2) = 0;
SELECT mode, returned, COUNT(*) FROM lines GROUP BY GROUPING SETS ((1, 2), (1), 2, (), 1);
SELECT mode, returned, COUNT(*) FROM lines GROUP BY 1, ROLLUP (2);
SELECT mode, returned, quantity, COUNT(*) FROM lines GROUP BY ROLLUP ((1, 2), 3);
SELECT mode, returned, quantity, COUNT(*) FROM lines GROUP BY CUBE (mode, (returned, quantity));
SELECT mode, returned, COUNT(*) FROM lines GROUP BY GROUPING SETS (ROLLUP (1, 2), CUBE (2));
SELECT 'all', 7, mode, COUNT(*) FROM lines GROUP BY ROLLUP (1, 2, 3);
SELECT mode, COUNT(*) FROM lines WHERE quantity % 2 = 5 GROUP BY ROLLUP (1);

-- exact: not a number
SELECT mode, CASE WHEN SUM(price) > 1e6 THEN 'many' ELSE 'few' END FROM lines GROUP BY 1;

-- nested
SELECT COUNT(*) FROM lines WHERE price > (SELECT AVG(price) FROM lines);

-- error: no such column
SELECT mode, COUNT(*) FROM lines GROUP BY ROLLUP (1, 3);
