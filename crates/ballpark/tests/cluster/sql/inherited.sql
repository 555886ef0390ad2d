-- What DataFusion, left to itself, answers otherwise than DuckDB.

-- Intervals compare by their length.
-- online
SELECT COUNT(*) FROM lines WHERE sold - TIMESTAMP '1969-06-01' > INTERVAL '5 days';
SELECT COUNT(*) FROM lines l JOIN orders o ON o.id = l.order_id WHERE l.sold - o.placed::TIMESTAMP BETWEEN INTERVAL '-36 hours' AND INTERVAL '1 month';
SELECT COUNT(*) FILTER (WHERE INTERVAL '6 hours' * quantity >= INTERVAL '1 day'), COUNT(*) FILTER (WHERE sold - TIMESTAMP '1969-06-01' < '2 days') FROM lines;
SELECT SUM(EXTRACT(day FROM span)), SUM(EXTRACT(hour FROM span)), SUM(EXTRACT(minute FROM span)), SUM(EXTRACT(second FROM span)), SUM(EXTRACT(epoch FROM span)) FROM (SELECT sold - TIMESTAMP '1970-01-01' AS span FROM lines);
SELECT SUM(EXTRACT(epoch FROM LEAST(sold - TIMESTAMP '1969-06-01', INTERVAL '30 days'))) FROM lines WHERE sold IS NOT NULL;
SELECT SUM(EXTRACT(day FROM sold - TIMESTAMP '1969-06-01' + INTERVAL '1 day')) FROM lines;
SELECT SUM(-quantity ^ 2), SUM(-(quantity ^ 2)), SUM(1 - quantity ^ 2) FROM lines;

-- A cast that rounds is no mere change of type.
SELECT COUNT(*) FILTER (WHERE CAST(price AS INTEGER) = 3), COUNT(*) FILTER (WHERE CAST(price AS DECIMAL(9, 1)) IN (1.1, -2.5)) FROM lines;
SELECT COUNT(*), SUM(CAST(price AS INTEGER)) FROM lines WHERE price::INTEGER BETWEEN -3 AND 7;
SELECT COUNT(*) FILTER (WHERE ROUND(price, 1) = 3.3), COUNT(*) FILTER (WHERE TRY_CAST(product_id AS TINYINT) > 100) FROM lines;

-- Patterns.
SELECT COUNT(*) FROM lines WHERE mode SIMILAR TO 'r.*d|ai';

-- Formats and spellings of times.
SELECT strftime(sold + INTERVAL '12345 microseconds', '%f %g %n|%c|%x|%X|%%f'), COUNT(*) FROM lines WHERE id < 9 GROUP BY 1;
SELECT strftime(placed, '%a %A %w %u %d %-d %b %h %B %m %-m %y %-y %Y %G %H %-H %I %-I %p %M %-M %S %-S %j %-j %U %W %V %T %g'), COUNT(*) FROM orders GROUP BY 1;
SELECT COUNT(TRY_CAST(mode AS DATE)), COUNT(TRY_CAST('1970-02-2' || quantity + 1 AS DATE)), COUNT(*) FILTER (WHERE TRY_CAST(sold::VARCHAR AS TIMESTAMP) = sold) FROM lines;
SELECT COUNT(mode ~ '.*'), COUNT(regexp_matches(mode, '.*')), COUNT(*) FILTER (WHERE NOT regexp_matches(mode, '.*')) FROM lines;

-- NaN joins with NaN, whatever their signs.
SELECT COUNT(*) FROM (SELECT odd FROM readings WHERE sensor < 9) a JOIN (SELECT -odd AS odd FROM readings WHERE sensor < 9) b ON a.odd = b.odd;

-- Names.
SELECT mode, SUM(price) AS price FROM lines GROUP BY mode ORDER BY SUM(price) DESC LIMIT 2;
SELECT COUNT(id), COUNT(cost) FROM (SELECT * FROM orders z LEFT JOIN products a USING (id));

-- IN is NULL, and not false, where a NULL may hide the partner.
-- exact
SELECT COUNT(*) FROM orders WHERE id = 0 OR customer NOT IN (SELECT customer FROM orders WHERE id < 40);
SELECT COUNT(*) FROM orders WHERE id = 0 OR customer NOT IN (SELECT customer FROM orders WHERE id BETWEEN 1 AND 9);
SELECT COUNT(*) FROM orders WHERE id = 0 OR NOT customer IN (SELECT customer FROM orders WHERE id < 0);
SELECT COUNT(*) FROM orders WHERE (customer IN (SELECT customer FROM orders WHERE id < 40)) IS NULL;
SELECT COUNT(*) FROM products a WHERE id = 1 OR cost NOT IN (SELECT cost FROM products b WHERE b.kind = a.kind AND b.id < 9);
SELECT COUNT(*) FROM products a WHERE cost NOT IN (SELECT cost FROM products b WHERE b.id > a.id + 495);
SELECT COUNT(*) FROM products a WHERE cost NOT IN (SELECT cost FROM products b WHERE b.kind = a.kind AND b.id < 9);
SELECT COUNT(*) FROM products WHERE -1 NOT IN (SELECT customer FROM orders);
SELECT COUNT(*) FROM products p WHERE (SELECT COUNT(*) FROM lines WHERE product_id = p.id + 100) = 0;

-- The median of sums may be a fraction, and a NaN of either sign joins with the other.
SELECT MEDIAN(total) FROM (SELECT SUM(id) AS total FROM products GROUP BY id);
SELECT MAX(middle) FROM (SELECT MEDIAN(id::HUGEINT) OVER () AS middle FROM products);
-- nested
SELECT COUNT(*) FROM (SELECT odd FROM readings WHERE sensor < 9) a FULL JOIN (SELECT -odd AS odd FROM readings WHERE sensor < 9) b ON a.odd = b.odd;
-- exact
SELECT COUNT(*), MAX(a.odd::VARCHAR) IS NULL, BOOL_OR(a.odd > 0) FROM (SELECT odd FROM readings WHERE sensor < 9) a JOIN (SELECT -odd AS odd FROM readings WHERE sensor < 9) b USING (odd);
SELECT COUNT(*) FROM readings WHERE odd NOT IN (SELECT -odd FROM readings WHERE sensor < 9 AND odd IS NOT NULL);

-- Ranks have a sign.
SELECT MIN(gap), SUM(ABS(gap)) FROM (SELECT ROW_NUMBER() OVER (ORDER BY id) - RANK() OVER (ORDER BY fee, id) AS gap FROM orders);
SELECT id, NTILE(4) OVER (ORDER BY id) - 3 FROM products QUALIFY DENSE_RANK() OVER (PARTITION BY kind ORDER BY id) = 2;

-- What is refused below is not where the merged column goes unnamed.
-- nested
SELECT COUNT(*), COUNT(a.id), COUNT(b.id) FROM products a FULL JOIN orders b USING (id);

-- error: ALL is not supported
SELECT customer FROM orders EXCEPT ALL SELECT id FROM products;
SELECT customer FROM orders INTERSECT ALL SELECT id FROM products;

-- error: a format
SELECT strftime(sold, mode) FROM lines;
SELECT strftime(sold, '%H %z') FROM lines;

-- error: may be a time
SELECT COUNT(TRY_CAST('1970/03/1' || quantity AS DATE)) FROM lines;
SELECT TRY_CAST('1970-03-01 08:30' AS TIMESTAMP);

-- error: not supported
SELECT UNNEST('[air, sea]'::VARCHAR[]);
SELECT MAX((sold - TIMESTAMP '1969-06-01')::VARCHAR) FROM lines;
SELECT MAX(concat('after ', sold - TIMESTAMP '1969-06-01')) FROM lines;
SELECT TRY_CAST('7' AS INTERVAL);
SELECT MAX(OVERLAY(mode PLACING 'x' FROM 2 FOR -1)) FROM lines;
SELECT STRING_AGG(name, NULL) FROM products;

-- error: COALESCE
SELECT * FROM products RIGHT JOIN orders USING (id);
SELECT SUM(id) FROM products NATURAL FULL JOIN orders;

-- error: not supported
SELECT COUNT(*) FROM orders TABLESAMPLE BERNOULLI (10);

-- error: correlated subquery
SELECT COUNT(*) FROM products p WHERE EXISTS (SELECT 1 FROM lines WHERE product_id = p.id LIMIT 1 OFFSET 570);

-- exact
SELECT COUNT(*) FROM products p WHERE EXISTS (SELECT COUNT(*) FROM lines WHERE product_id = p.id + 100);
SELECT COUNT(*) FROM products p WHERE EXISTS (SELECT 1 FROM lines WHERE product_id = p.id + 100 HAVING COUNT(*) = 0);
SELECT COUNT(*) FROM products p WHERE (SELECT COUNT(*) FROM lines WHERE product_id = p.id HAVING COUNT(*) < 570) IS NULL;
SELECT COUNT(*), SUM(id) FROM products WHERE cost >= ALL (SELECT cost FROM products WHERE id BETWEEN 101 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost >= ALL (SELECT cost FROM products WHERE id BETWEEN 100 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost >= ALL (SELECT cost FROM products WHERE id < 0);
SELECT COUNT(*), SUM(id) FROM products WHERE cost < ALL (SELECT cost FROM products WHERE id BETWEEN 101 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost < ALL (SELECT cost FROM products WHERE id BETWEEN 100 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost < ALL (SELECT cost FROM products WHERE id < 0);
SELECT COUNT(*), SUM(id) FROM products WHERE cost = ALL (SELECT cost FROM products WHERE id BETWEEN 101 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost = ALL (SELECT cost FROM products WHERE id BETWEEN 100 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost = ALL (SELECT cost FROM products WHERE id < 0);
SELECT COUNT(*), SUM(id) FROM products WHERE cost > ANY (SELECT cost FROM products WHERE id BETWEEN 101 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost > ANY (SELECT cost FROM products WHERE id BETWEEN 100 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost > ANY (SELECT cost FROM products WHERE id < 0);
SELECT COUNT(*), SUM(id) FROM products WHERE cost <> ANY (SELECT cost FROM products WHERE id BETWEEN 101 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost <> ANY (SELECT cost FROM products WHERE id BETWEEN 100 AND 104);
SELECT COUNT(*), SUM(id) FROM products WHERE cost <> ANY (SELECT cost FROM products WHERE id < 0);
SELECT COUNT(*) FROM products WHERE NOT (cost >= ALL (SELECT cost FROM products WHERE id BETWEEN 100 AND 104));
SELECT COUNT(*) FROM products WHERE (cost < ANY (SELECT cost FROM products WHERE id BETWEEN 100 AND 104)) IS NULL;
SELECT SUM(id) FROM (SELECT id FROM orders ORDER BY fee, id OFFSET 39000);
SELECT SUM(id) FROM (SELECT id FROM orders ORDER BY fee, id LIMIT NULL OFFSET 39000);
SELECT SUM(id) FROM (SELECT id FROM orders ORDER BY fee, id LIMIT 70 OFFSET 30000);
WITH late AS (SELECT id, product_id FROM lines ORDER BY price, id OFFSET 299000) SELECT SUM(late.id) FROM late JOIN products p ON p.id = product_id;
SELECT id FROM orders ORDER BY score, id OFFSET 39990;
SELECT * FROM (SELECT name, id FROM products) z JOIN (SELECT id, fee FROM orders) a USING (id) WHERE z.id < 9 ORDER BY id;
-- nested
SELECT mode, returned, quantity, COUNT(*) FROM lines GROUP BY GROUPING SETS (mode, returned, quantity), (mode, returned), (mode);
SELECT mode, returned, COUNT(*) FROM lines GROUP BY ROLLUP (mode, returned), mode;
-- exact
SELECT 'all' FROM products GROUP BY ();
SELECT 'all' FROM nothing GROUP BY ();

-- online
SELECT mode, returned, COUNT(*) FROM lines GROUP BY (mode, returned);

-- error: correlated subquery
SELECT COUNT(*) FROM products p WHERE 1 > ALL (SELECT COUNT(*) FROM lines WHERE product_id = p.id + 100);

-- error: build on another
SELECT RANK() OVER (w ORDER BY cost) FROM products WINDOW w AS (PARTITION BY kind);
SELECT COUNT(*) OVER (w) FROM products WINDOW w AS (PARTITION BY kind);
SELECT RANK() OVER v FROM products WINDOW w AS (PARTITION BY kind), v AS (w ORDER BY cost);

-- error: needs ON or USING
SELECT COUNT(*) FROM products POSITIONAL JOIN orders;
SELECT COUNT(*) FROM (products JOIN orders);

-- error: cannot merge
SELECT * FROM products NATURAL JOIN orders;

-- error: takes no ORDER BY
SELECT ANY_VALUE(name ORDER BY cost DESC) FROM products;

-- nested
SELECT COALESCE((SELECT COUNT(*) FROM products WHERE id < 0 GROUP BY kind), -1);
-- exact
SELECT (SELECT COUNT(*) FROM products HAVING COUNT(*) < 0) IS NULL;
SELECT COUNT(*) FROM products WHERE id <> COALESCE((SELECT 1 FROM orders WHERE fee < -1000), 3);
SELECT COALESCE(n, -1) FROM (SELECT (SELECT 1 FROM products WHERE id < 0) AS n);
SELECT id, COALESCE((SELECT COUNT(*) FROM lines WHERE product_id = p.id + 100 GROUP BY product_id), -1) FROM products p;

-- exact
SELECT MAX(split_part(mode, '', 2)) FROM lines;
SELECT MAX(SUBSTR(mode, -2)) FROM lines;
