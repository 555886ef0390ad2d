-- Where DataFusion's own answer would differ from DuckDB's.

-- exact
SELECT 7 / 2, -7 % 2, 0.1 + 0.2, 1e3, 1.5e-3 * 2, 3 * 2 ^ 10, POWER(2, -1), LOG(100);
SELECT 7 // 2, -7 // 2, 7.5 // 2;
SELECT CAST(2.5 AS INTEGER), CAST(-2.6 AS BIGINT), CAST(2.5::DOUBLE AS INTEGER), CAST(2.55 AS DECIMAL(4, 1)), CAST(1.23456 AS DECIMAL);
SELECT price / 7, price * 1.075, price - weight, price % 2, -quantity, quantity / 2, ABS(price), SIGN(price), LN(ABS(price) + 1) FROM lines WHERE id < 60;
SELECT ROUND(price), ROUND(price, 1), ROUND(weight, 2), ROUND(id, -1), FLOOR(price), CEIL(price), FLOOR(id), TRUNC(price), SQRT(quantity) FROM lines WHERE id < 60;
SELECT COALESCE(price, weight), COALESCE(quantity, 0.5), GREATEST(price, 1), CASE WHEN returned THEN weight ELSE 0.1 END, weight * 1e20 > price FROM lines WHERE id < 60;
SELECT score * fee, score / 3, score + id, fee * large FROM orders WHERE id < 30;
SELECT placed + 1, placed - DATE '1970-01-01', placed + INTERVAL '1 month', placed - INTERVAL 5 HOUR, date_trunc('year', placed) FROM orders WHERE id < 30;
SELECT CAST(sold AS VARCHAR), CAST(price AS VARCHAR), EXTRACT(epoch FROM sold), EXTRACT(second FROM sold), EXTRACT(week FROM sold), sold + INTERVAL '90' DAY FROM lines WHERE id < 60;
SELECT LENGTH(mode), SUBSTRING(mode FROM 2 FOR 2), mode || quantity, CONCAT(mode, '-', quantity), mode ILIKE 'A%', mode ~ 'r.*' FROM lines WHERE id < 60;
SELECT year(sold), month(sold), day(sold), hour(sold), quarter(sold), dayofweek(sold), strftime(sold, '%Y-%m'), date_diff('day', sold, DATE '1970-01-01'), IF(returned, 1, 2), IFNULL(quantity, 0) FROM lines WHERE id < 60;
SELECT ROUND(price / 3, 1), ROUND(price::DOUBLE, 1), ROUND(weight, -1), ROUND(price * 1.075, 2), EXTRACT(year FROM sold) * 10000000 FROM lines WHERE id < 9000;
SELECT quantity FROM lines WHERE id < 80 ORDER BY quantity DESC;
SELECT MAX(sold), MIN(mode), COUNT_IF(returned), CORR(price, weight), BOOL_OR(returned) FROM lines;
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT SUM(i) FROM n;
SELECT mode FROM lines UNION SELECT mode FROM orders;
SELECT price AS v FROM lines WHERE id < 5 UNION ALL SELECT weight FROM lines WHERE id < 5;
SELECT mode FROM lines EXCEPT SELECT mode FROM orders;

-- error: overflow
SELECT SUM(quantity * 2000000000) FROM lines;
SELECT SUM(large + large) FROM orders;
SELECT SUM(l.id * o.large) FROM lines l JOIN orders o ON o.id = l.order_id;
SELECT large * 2 FROM orders;
SELECT 9223372036854775807 + 1;

-- error: division by zero
SELECT SUM(id % quantity) FROM lines;

-- online
SELECT COUNT(*) FROM lines WHERE price>-3 AND quantity>=-1 AND price<>-1;
