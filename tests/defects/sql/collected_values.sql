-- Aggregates that keep the values of each group. ../test_sql_cases.py describes the format.

--: case percentiles_of_values_that_are_listed_counted_or_both
--: load t
SELECT i AS id, NULLIF(i % 3, 2) AS few, i % 150001 AS many,
       CASE WHEN i % 11 > 0 THEN (hash(i) % 1000003)::DOUBLE / 7 - 9000 END AS rate,
       (CASE WHEN i % 13 = 0 THEN i ELSE i % 40 - 20 END / 4)::DECIMAL(12, 2) AS price,
       CASE i % 5 WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE ELSE i END AS odd,
       DATE '2020-01-01' + (i % 900)::INTEGER AS day
FROM range(300000) r(i);
--: same with and without estimates
SELECT few, quantile_cont(rate, 0.25), SUM(price), median(rate), median(price), quantile_cont(rate, 0.75), quantile_cont(price, 0.97) FROM t GROUP BY 1;
SELECT quantile_cont(rate, 0), quantile_cont(rate, 1), quantile_disc(price, 0), quantile_disc(price, 0.95), quantile_disc(price, 1) FROM t;
SELECT few, percentile_disc(0.3) WITHIN GROUP (ORDER BY rate DESC), percentile_disc(0.3) WITHIN GROUP (ORDER BY rate), percentile_cont(0.01) WITHIN GROUP (ORDER BY price DESC), median(price) FROM t GROUP BY 1;
SELECT few, median(rate) FILTER (WHERE few = 1), quantile_cont(rate, 0.1) FILTER (WHERE few = 1), quantile_cont(rate, 0.1) FROM t GROUP BY 1;
SELECT few, quantile_disc(odd, 0.1), quantile_disc(odd, 0.5), quantile_disc(odd, 0.9) FROM t GROUP BY 1;
--: same
SELECT few, median(DISTINCT price), quantile_cont(DISTINCT price, 0.25), median(price) FROM t GROUP BY 1;
SELECT few, quantile_disc(price::DECIMAL(30, 2) * 1000000000000000000, 0.2), quantile_disc(price::DECIMAL(30, 2) * 1000000000000000000, 0.99) FROM t GROUP BY 1;
SELECT few, GROUPING(few), quantile_disc(day, 0.1), quantile_disc(day, 0.9), median(day), quantile_cont(day, 0.25) FROM t GROUP BY ROLLUP (few);
SELECT median(rate), quantile_cont(rate, 0.1) FROM t WHERE id % 7 = 8;
SELECT COUNT(a), SUM(a), SUM(b) FROM (SELECT median(rate) AS a, quantile_cont(rate, 0.1) AS b FROM t GROUP BY many);
SELECT id, median(rate) OVER (ORDER BY id ROWS 5 PRECEDING), median(price) OVER (ORDER BY id) FROM t WHERE id < 5000;

--: case distinct_counts_of_each_width_and_of_long_texts
--: load t
SELECT i AS id, NULLIF(i % 3, 2) AS few, i % 150001 AS many, NULLIF(i % 7001 - 50, 0)::INTEGER AS narrow, i % 9001 << 33 AS wide,
       (i % 5003 / 4)::DECIMAL(12, 2) AS price, DATE '2020-01-01' + (i % 901)::INTEGER AS day, make_timestamp(i // 2) AS moment,
       CASE WHEN i % 10 = 0 THEN repeat('x', i % 301) WHEN i % 10 > 1 THEN 'é' || i // 5 END AS name
FROM range(300000) r(i);
--: same with and without estimates
SELECT few, COUNT(DISTINCT narrow), COUNT(DISTINCT wide), COUNT(DISTINCT price), COUNT(DISTINCT day), COUNT(DISTINCT moment), COUNT(DISTINCT name) FROM t GROUP BY ROLLUP (few);
SELECT COUNT(DISTINCT narrow), COUNT(DISTINCT name), COUNT(DISTINCT upper(name)), COUNT(DISTINCT 1), COUNT(DISTINCT 'a') FROM t;
SELECT few, COUNT(DISTINCT name) FILTER (WHERE narrow > 10), COUNT(DISTINCT narrow) FILTER (WHERE few = 1), SUM(price) FROM t GROUP BY 1;
SELECT COUNT(DISTINCT narrow), COUNT(DISTINCT name) FROM t WHERE id % 7 = 8;
SELECT a, b, COUNT(*) FROM (SELECT COUNT(DISTINCT name) AS a, COUNT(DISTINCT narrow) AS b FROM t GROUP BY many) GROUP BY 1, 2;
