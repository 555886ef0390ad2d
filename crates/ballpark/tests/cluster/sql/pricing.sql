-- What lanes are priced with: last rates, win rates, pivots, bands and calendars.

-- exact
SELECT mode, arg_max(price, id), arg_min(weight, id) FILTER (WHERE quantity > 3), max_by(sold, id) FROM lines GROUP BY 1;
SELECT arg_max(name, cost), min_by(kind, cost), arg_max(cost, name) FROM products;
SELECT arg_max(value, id) FROM nothing;
SELECT arg_max(kind IN (1, 4), odd), arg_min(kind, odd), arg_max(kind IN (1, 4), -odd) FROM readings;
SELECT DISTINCT ON (mode) mode, id FROM lines ORDER BY mode, id;
SELECT DISTINCT ON (l.mode, quantity % 2) l.mode, price * 2 AS twice, p.name FROM lines l JOIN products p ON p.id = product_id ORDER BY l.mode DESC, quantity % 2, sold DESC, l.id LIMIT 7;
SELECT DISTINCT ON (band) id % 3 AS band, id FROM products ORDER BY band, cost DESC, id;
SELECT DISTINCT ON (1) id % 3, name FROM products ORDER BY 1, 2 DESC;
SELECT DISTINCT ON (id) id % 3 AS id, name FROM products ORDER BY id, name;
SELECT DISTINCT ON (kind) * FROM products ORDER BY kind, id DESC;
SELECT DISTINCT ON (kind) kind, -id AS id FROM products ORDER BY kind, id;
SELECT COUNT(*) FROM (SELECT DISTINCT ON (id) id % 3 AS id FROM products) s;
SELECT COUNT(*) FROM (SELECT DISTINCT ON (customer) id FROM orders) s;
SELECT SUM(fee) FROM (SELECT DISTINCT ON (customer) customer, fee FROM orders ORDER BY customer, id DESC) s;
SELECT id, NOT EXISTS (SELECT 1 FROM orders WHERE customer = p.id AND fee > 49.5) FROM products p;
SELECT id FROM products p ORDER BY EXISTS (SELECT 1 FROM orders WHERE customer = p.id AND fee > 49.5), id LIMIT 9;
SELECT id, EXISTS (SELECT 1 FROM orders WHERE customer = p.id AND fee > p.cost) FROM products p;
SELECT id, EXISTS (SELECT 1 FROM orders WHERE customer = p.id AND fee > 49.5 LIMIT 1) FROM products p;
SELECT id + 1 AS next_id, -next_id FROM products;
SELECT id, EXISTS (SELECT 1 FROM nothing), EXISTS (SELECT * FROM orders WHERE fee = cost) FROM products;
SELECT * FROM generate_series(1, 5);
SELECT * FROM generate_series(3);
SELECT range FROM range(10, 0, -5);
SELECT * FROM generate_series(5, 1) g(n);
SELECT * FROM generate_series(1, NULL);
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807);
SELECT d FROM generate_series(DATE '2026-01-31', DATE '2026-05-01', INTERVAL '1 month') g(d);
SELECT d, COUNT(id) FROM generate_series(DATE '1969-05-29', DATE '1969-06-04', INTERVAL 1 DAY) g(d) LEFT JOIN orders ON placed = d GROUP BY 1;
SELECT md5(name), md5(kind), md5('') FROM products;
SELECT regexp_extract(name, '\d+'), regexp_extract(kind, '(K)ind (\d)', 2, 'i'), regexp_extract(name, '(x)?p', 1), regexp_extract(name, 'z') FROM products;
SELECT id + 1 AS a, a * 2 AS b, a + b AS c FROM products WHERE c > 90;
SELECT -id AS cost, cost * 2 AS twice, twice + 1 FROM products;
SELECT a + 1 AS b, b * 2 AS a, a + b AS c FROM (SELECT id AS n, n * 3 AS a FROM products) s;

-- nested
SELECT DISTINCT ON (mode) mode, quantity, SUM(price) FROM lines GROUP BY 1, 2 ORDER BY mode, SUM(price) DESC;

-- online
SELECT mode, SUM(price) AS total, COUNT(*) AS n, total / n AS mean FROM lines GROUP BY 1 HAVING mean > 0 ORDER BY mean;
SELECT quantity // 2 AS half, half * 2 AS even, SUM(price) FROM lines GROUP BY half;
SELECT time_bucket(INTERVAL '14 days', sold), SUM(price) FROM lines GROUP BY 1;
SELECT time_bucket(INTERVAL '5 months', sold), time_bucket(INTERVAL '1000 hours', sold, TIMESTAMP '1970-01-01 03:00:00'), COUNT(*) FROM lines GROUP BY 1, 2;
SELECT time_bucket(INTERVAL '1 week', placed), time_bucket(INTERVAL '1 year', placed, DATE '2020-04-01'), SUM(fee) FROM orders GROUP BY 1, 2;
SELECT regexp_extract(mode, '^(\w)\w*', 1), COUNT(*) FROM lines WHERE md5(mode) > '3' GROUP BY 1;
SELECT * FROM (SELECT quantity, mode, price FROM lines) PIVOT (SUM(price) FOR mode IN ('air', 'sea' AS ship, road, 'none', NULL));
SELECT quantity, air_mean, sea_n FROM (SELECT quantity, mode, price FROM lines) s PIVOT (AVG(price) AS mean, COUNT(*) AS n FOR mode IN ('air', 'sea')) p ORDER BY 1;
SELECT "1", "2" FROM (SELECT method, amount FROM payments) PIVOT (SUM(amount) FOR method IN (1, 2));

-- online
SELECT mode, AVG(CASE WHEN EXISTS (SELECT 1 FROM payments p WHERE p.order_id = o.id AND method = 1) THEN 1 ELSE 0 END) FROM orders o GROUP BY 1;

-- exact
SELECT mode, COUNT(*) FILTER (WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.id = product_id)) FROM lines GROUP BY 1;
SELECT EXISTS (SELECT 1 FROM products p WHERE p.id = customer), SUM(fee) FROM orders GROUP BY 1;

-- error: takes a value and an order
SELECT arg_max(price) FROM lines;
SELECT arg_max(price, id) OVER () FROM lines;
SELECT arg_max(DISTINCT price, id) FROM lines;

-- error: series
SELECT * FROM generate_series(1, 5, 0);
SELECT * FROM generate_series(1, 5000000000);
SELECT * FROM generate_series(1.5, 3);

-- error: time_bucket
SELECT time_bucket(INTERVAL '1 month 1 day', sold) FROM lines;
SELECT time_bucket(INTERVAL '1 day', price) FROM lines;

-- error: width_bucket
SELECT width_bucket(price, 1, 1, 4) FROM lines;
SELECT width_bucket(price, 0, 10, 0) FROM lines;

-- error: is random
SELECT random() AS a, a - a FROM products;

-- error: there is no column b
SELECT b + 1 AS a, id AS b FROM products;

-- error: FOR mode IN
PIVOT lines ON mode USING SUM(price);
SELECT * FROM lines PIVOT (SUM(price) FOR mode IN (SELECT mode FROM orders));

-- error: this use of UNPIVOT is not supported
SELECT * FROM lines UNPIVOT (a FOR b IN (order_id, product_id));

-- error: use QUALIFY
SELECT id FROM products WHERE ROW_NUMBER() OVER () > 1;

-- error: abs(VARCHAR)
SELECT abs(name) FROM products;

-- A large table is aggregated by its keys before it meets a calendar.
-- nested
SELECT d, COUNT(*), COUNT(price), SUM(price * 2 - quantity), AVG(weight), MAX(id) FROM generate_series(DATE '1969-05-29', DATE '1969-06-04', INTERVAL 1 DAY) g(d) LEFT JOIN lines ON date_trunc('day', sold) = d GROUP BY 1;
SELECT n % 2, COUNT(*), SUM(price) FROM lines JOIN range(-3, 6) g(n) ON quantity = n // 2 GROUP BY 1;
SELECT n // 4, COUNT(*), SUM(price) FROM (SELECT * FROM lines WHERE returned) l RIGHT JOIN range(14) g(n) ON n = quantity GROUP BY 1;
SELECT g.mode, COUNT(id) FROM (VALUES ('air', 1), ('air', 1), ('sea', 2), (NULL, 3)) g(mode, quantity) LEFT JOIN lines USING (mode, quantity) GROUP BY 1;
-- exact
SELECT n, SUM(COALESCE(price, 1)), SUM(n) FROM range(12) g(n) LEFT JOIN lines ON quantity = n GROUP BY 1;
SELECT n, SUM(quantity * 500000000) FROM range(4) g(n) LEFT JOIN lines ON quantity = n GROUP BY 1;
SELECT n, COUNT(*) FROM range(4) g(n) LEFT JOIN lines ON quantity = n AND price > n GROUP BY 1;
