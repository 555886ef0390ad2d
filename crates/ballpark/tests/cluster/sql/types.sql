-- Where a value changes its type.

-- A UNION or a CASE has the type of all its branches, not of the first.
-- nested
SELECT SUM(v), SUM(v + 1), SUM(v // 2) FROM (SELECT id AS v FROM products UNION ALL SELECT cost FROM products);
-- exact
SELECT SUM(v) FROM (SELECT NULL AS v UNION ALL SELECT fee FROM orders UNION ALL SELECT discount FROM orders);
SELECT MIN(v) * 1e25 FROM (SELECT cost AS v FROM products WHERE cost > 0 UNION ALL SELECT 1e-25);
-- online
SELECT SUM(CASE WHEN returned THEN 0 ELSE price END // 2), MAX(CASE WHEN returned THEN product_id ELSE '9' END) FROM lines;
SELECT SUM(ceil(price) // 2), MEDIAN(floor(price)), SUM(IFNULL(price, 0) * 0.001), COUNT(*) FILTER (WHERE IFNULL(sold, TIMESTAMP '1970-01-01') < '1970-01-01 12:00:00') FROM lines;
-- error: differ in type
SELECT id FROM products EXCEPT SELECT '0' || id FROM products;

-- To text, and back.
-- online
SELECT sold || '', concat(sold, ''), (sold + INTERVAL '250 milliseconds')::VARCHAR, (weight / 1e9)::VARCHAR, (weight * 1e20) || '', ceil(price)::VARCHAR, COUNT(*) FROM lines WHERE id < 9 GROUP BY ALL;
SELECT SUM(TRY_CAST(price::VARCHAR AS INTEGER)), SUM(TRY_CAST(quantity || 'e2' AS DECIMAL(9, 1))), SUM(TRY_CAST(quantity || '_000' AS DOUBLE)), COUNT(TRY_CAST(mode AS INTEGER)) FROM lines;
SELECT regexp_replace(mode, 'a', '$0'), COUNT(*) FROM lines GROUP BY 1;
SELECT COUNT(*) FILTER (WHERE price::DECIMAL(38, 20) < price::DOUBLE), COUNT(*) FILTER (WHERE price::DECIMAL(38, 20) > price::DOUBLE) FROM lines;
SELECT COUNT(*) FILTER (WHERE price::DOUBLE IN (0.07000000000000000000, 1.13000000000000000000, 12.35000000000000000000, 99.99000000000000000000, 101.01000000000000000000, 57.77000000000000000000, 33.31000000000000000000)) FROM lines;

-- Zones.
SELECT COUNT(*) FILTER (WHERE sold < '1970-01-01 12:00:00+00'), COUNT(*) FILTER (WHERE sold < TIMESTAMP '1970-01-01T12:00:00-03:30'), COUNT(*) FILTER (WHERE sold < TIMESTAMPTZ '1970-01-01 12:00:00+05') FROM lines;
SELECT sold AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York', COUNT(*) FROM lines WHERE id % 50000 = 1 GROUP BY 1;
SELECT COUNT(*) FROM lines WHERE sold::TIMESTAMPTZ AT TIME ZONE 'Asia/Tokyo' < '1970-01-01';
-- error: has an offset
SELECT COUNT(*) FROM lines WHERE sold < '1970-01-01 12:00:00+05';
-- error: timestamps are in UTC
SELECT EXTRACT(hour FROM sold AT TIME ZONE 'America/New_York') FROM lines;
-- error: microseconds
SELECT sold::TIMESTAMP(0) FROM lines;
-- error: a time and a number
SELECT TRY_CAST(id AS DATE) FROM products;

-- Intervals.
-- online
SELECT sold + -INTERVAL '1 day 1 hour', EXTRACT(epoch FROM INTERVAL '7 months' * quantity), EXTRACT(day FROM COALESCE(sold - TIMESTAMP '1969-01-01', INTERVAL '0 days')), COUNT(*) FROM lines WHERE id < 9 GROUP BY ALL;
SELECT COUNT(CASE sold - TIMESTAMP '1969-06-01' WHEN INTERVAL '1 day' THEN 1 END) FROM lines;
-- exact
SELECT id FROM products ORDER BY CASE WHEN id % 2 = 0 THEN INTERVAL '1 day' * id ELSE INTERVAL '30 hours' * id END DESC, id LIMIT 5;
SELECT id, COUNT(*) OVER (ORDER BY placed RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) FROM orders WHERE id < 400;
-- error: its unit
SELECT '42'::INTERVAL;
SELECT INTERVAL '1.5' HOUR;
-- error: in months
SELECT INTERVAL '1.3 years';
-- error: EXTRACT(epoch
SELECT COUNT(*) FROM products GROUP BY ROLLUP (CASE WHEN id < 9 THEN INTERVAL '1 day' ELSE INTERVAL '24 hours' END);
SELECT MAX(CASE WHEN id < 9 THEN INTERVAL '1 day' ELSE INTERVAL '30 hours' END) OVER () FROM products;
SELECT EXTRACT(millisecond FROM sold - TIMESTAMP '1970-01-01') FROM lines;

-- Tuples, with NULL last.
-- online
SELECT COUNT(*) FILTER (WHERE (quantity, product_id) < (3, 100)), COUNT(*) FILTER (WHERE (quantity, NULL) >= (quantity, product_id)) FROM lines;
-- error: tuples of columns
SELECT COUNT(*) FROM lines WHERE (quantity + 1, product_id) < (3, 100);

-- error: more places
SELECT LAG(id, 1, 0.5) OVER (ORDER BY id) FROM products;
-- error: shifted
SELECT id::HUGEINT << 70 FROM products;
-- error: too large
SELECT 5000000000000000000000000000000000000.0::DECIMAL(38, 1) + 5000000000000000000000000000000000000.0::DECIMAL(38, 1);
