-- What statements mean: NULLs, windows, unions, joins and dialects. ../test_sql_cases.py describes the format.

-- Neither a view's comparison nor the query's is lost, whichever side its constant is on.
--: case Q05_two_tests_of_one_column_both_hold[equal]
--: load orders
ORDERS;
--: run in both
CREATE VIEW chosen AS SELECT * FROM orders WHERE state = 'a';
--: same
SELECT COUNT(*) FROM chosen WHERE 'a' = state;
SELECT id FROM chosen WHERE 'a' = state;

--: case Q05_two_tests_of_one_column_both_hold[bound]
--: load orders
ORDERS;
--: run in both
CREATE VIEW chosen AS SELECT * FROM orders WHERE day >= DATE '2026-01-10';
--: same
SELECT COUNT(*) FROM chosen WHERE DATE '2026-01-10' < day;
SELECT id FROM chosen WHERE DATE '2026-01-10' < day;

--: case Q05_two_tests_of_one_column_both_hold[nan]
--: load orders
ORDERS;
--: run in both
CREATE VIEW chosen AS SELECT * FROM orders WHERE weight > 3;
--: same
SELECT COUNT(*) FROM chosen WHERE weight > 0 / 0;
SELECT id FROM chosen WHERE weight > 0 / 0;

-- Two lists about one column are not merged as sets, which would make a NULL condition true.
--: case Q07_a_delete_spares_the_rows_whose_condition_is_null[lists]
--: load orders
ORDERS;
--: run in both
DELETE FROM orders WHERE NOT state IN ('a', 'b') OR NOT state IN ('c', 'd');
--: same
SELECT COUNT(*) FROM orders;

--: case Q07_a_delete_spares_the_rows_whose_condition_is_null[ors]
--: load orders
ORDERS;
--: run in both
DELETE FROM orders WHERE NOT ((kind = 1 OR kind = 2) AND (kind = 3 OR kind = 4));
--: same
SELECT COUNT(*) FROM orders;

--: case Q07_a_delete_spares_the_rows_whose_condition_is_null[null]
--: load orders
ORDERS;
--: run in both
DELETE FROM orders WHERE (kind IN (1, 2)) AND NOT (kind IN (3, 4, NULL::INTEGER));
--: same
SELECT COUNT(*) FROM orders;

-- A sum that does not fit is an overflow on the exact-only path too.
--: case Q09_a_sum_of_decimals_does_not_wrap[SUM(x) OVER ()]
--: load t
SELECT 90000000000000000000::DECIMAL(38, 18) AS x, 'a' AS name FROM range(4);
--: refused
SELECT SUM(x) FROM t;
--: same or refused
SELECT SUM(x) OVER () FROM t;

--: case Q09_a_sum_of_decimals_does_not_wrap[SUM(x), MAX(name)]
--: load t
SELECT 90000000000000000000::DECIMAL(38, 18) AS x, 'a' AS name FROM range(4);
--: refused
SELECT SUM(x) FROM t;
--: same or refused
SELECT SUM(x), MAX(name) FROM t;
--: refused without estimates
SELECT SUM(x), MAX(name) FROM t;

--: case Q09_a_sum_of_decimals_does_not_wrap[AVG(x), MAX(name)]
--: load t
SELECT 90000000000000000000::DECIMAL(38, 18) AS x, 'a' AS name FROM range(4);
--: refused
SELECT SUM(x) FROM t;
--: same or refused
SELECT AVG(x), MAX(name) FROM t;
--: refused without estimates
SELECT AVG(x), MAX(name) FROM t;

-- A correlated total under DISTINCT or another aggregate is right for a key with no partners, or is refused.
--: case Q10_a_correlated_total_has_its_row_where_nothing_matches[distinct]
--: load orders
ORDERS;
--: load kinds
SELECT i::INTEGER AS kind FROM range(3, 8) t(i);
--: same
SELECT kind, (SELECT COUNT(*) FROM orders o WHERE o.kind = k.kind) FROM kinds k;
--: same or refused
SELECT kind, (SELECT DISTINCT COUNT(*) FROM orders o WHERE o.kind = k.kind) FROM kinds k;

--: case Q10_a_correlated_total_has_its_row_where_nothing_matches[sum]
--: load orders
ORDERS;
--: load kinds
SELECT i::INTEGER AS kind FROM range(3, 8) t(i);
--: same
SELECT kind, (SELECT COUNT(*) FROM orders o WHERE o.kind = k.kind) FROM kinds k;
--: same or refused
SELECT kind, (SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM orders o WHERE o.kind = k.kind)) FROM kinds k;

--: case Q10_a_correlated_total_has_its_row_where_nothing_matches[count]
--: load orders
ORDERS;
--: load kinds
SELECT i::INTEGER AS kind FROM range(3, 8) t(i);
--: same
SELECT kind, (SELECT COUNT(*) FROM orders o WHERE o.kind = k.kind) FROM kinds k;
--: same or refused
SELECT kind, (SELECT COUNT(*) FROM (SELECT MAX(id) FROM orders o WHERE o.kind = k.kind)) FROM kinds k;

-- An offset that the key of a RANGE cannot hold is not rounded.
--: case Q11_a_range_frame_is_as_wide_as_it_says[decimal]
--: load orders
ORDERS;
--: same
SELECT id, COUNT(*) OVER (ORDER BY price RANGE BETWEEN 0.2 PRECEDING AND 0.5 FOLLOWING) FROM orders;
--: same or refused
SELECT id, COUNT(*) OVER (ORDER BY price RANGE BETWEEN 0.25 PRECEDING AND 0.55 FOLLOWING) FROM orders;

--: case Q11_a_range_frame_is_as_wide_as_it_says[date]
--: load orders
ORDERS;
--: same
SELECT id, COUNT(*) OVER (ORDER BY price RANGE BETWEEN 0.2 PRECEDING AND 0.5 FOLLOWING) FROM orders;
--: same or refused
SELECT id, COUNT(*) OVER (ORDER BY day RANGE BETWEEN INTERVAL '36 hours' PRECEDING AND INTERVAL '12 hours' PRECEDING) FROM orders;

-- A large row that has left a sliding frame leaves no trace in COVAR, CORR or REGR.
--: case Q12_a_sliding_covariance_forgets_a_row_that_has_left
--: load t
SELECT i, IF(i = 2, 1e9, i * i % 17)::DOUBLE AS x, IF(i = 2, 1e9, i * i * i / 7)::DOUBLE AS y FROM range(12) t(i);
--: same
SELECT * FROM (SELECT i, VAR_POP(x) OVER (ORDER BY i ROWS 2 PRECEDING) FROM t) WHERE i > 5;
--: same or refused
SELECT * FROM (SELECT i, COVAR_POP(y, x) OVER (ORDER BY i ROWS 2 PRECEDING) FROM t) WHERE i > 5;
SELECT * FROM (SELECT i, CORR(y, x) OVER (ORDER BY i ROWS 2 PRECEDING) FROM t) WHERE i > 5;
SELECT * FROM (SELECT i, REGR_SLOPE(y, x) OVER (ORDER BY i ROWS 2 PRECEDING) FROM t) WHERE i > 5;

-- Groupings and lists take every NaN for one value, and -0 for 0.
--: case Q13_there_is_one_nan_and_one_zero[group]
--: load orders
ORDERS;
--: run in both
CREATE VIEW ratios AS SELECT CASE WHEN id % 2 = 0 THEN 'NaN'::DOUBLE ELSE weight * 0 / 0 END AS x, state FROM orders;
--: same
SELECT x, COUNT(*) FROM ratios GROUP BY x;
SELECT x, MAX(state) FROM ratios GROUP BY x;

--: case Q13_there_is_one_nan_and_one_zero[distinct]
--: load orders
ORDERS;
--: run in both
CREATE VIEW ratios AS SELECT CASE WHEN id % 2 = 0 THEN 'NaN'::DOUBLE ELSE weight * 0 / 0 END AS x, state FROM orders;
--: same
SELECT x, COUNT(*) FROM ratios GROUP BY x;
SELECT DISTINCT x FROM ratios;

--: case Q13_there_is_one_nan_and_one_zero[subquery]
--: load orders
ORDERS;
--: run in both
CREATE VIEW ratios AS SELECT CASE WHEN id % 2 = 0 THEN 'NaN'::DOUBLE ELSE weight * 0 / 0 END AS x, state FROM orders;
--: same
SELECT x, COUNT(*) FROM ratios GROUP BY x;
SELECT COUNT(*) FROM ratios WHERE x IN (SELECT MAX(id * 0) / 0 FROM orders GROUP BY kind UNION ALL SELECT id FROM orders);

--: case Q13_there_is_one_nan_and_one_zero[zero]
--: load orders
ORDERS;
--: run in both
CREATE VIEW ratios AS SELECT CASE WHEN id % 2 = 0 THEN 'NaN'::DOUBLE ELSE weight * 0 / 0 END AS x, state FROM orders;
--: same
SELECT x, COUNT(*) FROM ratios GROUP BY x;
SELECT COUNT(*) FROM orders WHERE weight IN (-0e0, 1, 2, 3, 4);

-- GROUP BY GROUPING SETS (()) gives one row, on a table that is not small.
--: case Q15_the_empty_grouping_set_alone_has_its_row
--: load sales --shard-key id
SALES;
--: same with and without estimates
SELECT SUM(amount), MAX(day) FROM sales GROUP BY ();
SELECT SUM(amount), MAX(day) FROM sales GROUP BY GROUPING SETS (());

-- DISTINCT and ORDER BY inside an aggregate are obeyed or refused.
--: case Q16_no_clause_of_an_aggregate_is_ignored[REGR_COUNT(DISTINCT kind, weight)]
--: load orders
ORDERS;
--: same or refused
SELECT REGR_COUNT(DISTINCT kind, weight) FROM orders;

--: case Q16_no_clause_of_an_aggregate_is_ignored[CORR(DISTINCT kind, id // 597)]
--: load orders
ORDERS;
--: same or refused
SELECT CORR(DISTINCT kind, id // 597) FROM orders;

--: case Q16_no_clause_of_an_aggregate_is_ignored[QUANTILE_CONT(price, 0.5 ORDER BY id)]
--: load orders
ORDERS;
--: same or refused
SELECT QUANTILE_CONT(price, 0.5 ORDER BY id) FROM orders;

-- In VALUES and in lists of tuples, as between any operands.
--: case Q17_beside_a_float_a_decimal_becomes_one[values]
--: load paid
SELECT * FROM (VALUES (1, 19.99::DOUBLE), (2, 70.07::DOUBLE)) t(id, amount);
--: same
SELECT COUNT(*) FROM paid WHERE amount IN (19.99, 70.07);
--: same or refused
SELECT * FROM (VALUES (1, 0.5), (2, 1e-20));

--: case Q17_beside_a_float_a_decimal_becomes_one[tuples]
--: load paid
SELECT * FROM (VALUES (1, 19.99::DOUBLE), (2, 70.07::DOUBLE)) t(id, amount);
--: same
SELECT COUNT(*) FROM paid WHERE amount IN (19.99, 70.07);
--: same or refused
SELECT COUNT(*) FROM paid WHERE (id, amount) IN ((1, 19.99), (2, 70.07));

-- A `//` elsewhere in the query changes no precedence.
--: case Q18_an_operator_binds_alike_whatever_else_the_query_has
--: load orders
ORDERS;
--: same
SELECT id | 4 & 2 FROM orders;
--: same or refused
SELECT id | 4 & 2, id // 2 FROM orders;

-- Each of these is DuckDB's number, or is refused.
--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[SUM(ROUND(price)) // 7]
--: load orders
ORDERS;
--: same or refused
SELECT SUM(ROUND(price)) // 7 FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[MEDIAN(id::DECIMAL(38, 0))]
--: load orders
ORDERS;
--: same or refused
SELECT MEDIAN(id::DECIMAL(38, 0)) FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[MEDIAN(id + 99999999999999999999::DECIMAL(38, 0)) - 99999999999999999999]
--: load orders
ORDERS;
--: same or refused
SELECT MEDIAN(id + 99999999999999999999::DECIMAL(38, 0)) - 99999999999999999999 FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[CAST(MAX(weight) + 0.25 AS HUGEINT)]
--: load orders
ORDERS;
--: same or refused
SELECT CAST(MAX(weight) + 0.25 AS HUGEINT) FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[MAX(id) >> 65]
--: load orders
ORDERS;
--: same or refused
SELECT MAX(id) >> 65 FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[MAX(id) << 62]
--: load orders
ORDERS;
--: same or refused
SELECT MAX(id) << 62 FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[CORR(id, 1)]
--: load orders
ORDERS;
--: same or refused
SELECT CORR(id, 1) FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[LEAST(SUM(price), 0.125)]
--: load orders
ORDERS;
--: same or refused
SELECT LEAST(SUM(price), 0.125) FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[TRY_CAST('170141183460469231731687303715884105727' AS HUGEINT)]
--: load orders
ORDERS;
--: same or refused
SELECT TRY_CAST('170141183460469231731687303715884105727' AS HUGEINT) FROM orders;

--: case Q19_where_dialects_differ_on_a_number_it_is_duckdbs[TRY_CAST(MAX(weight) * 1e300 AS FLOAT)]
--: load orders
ORDERS;
--: same or refused
SELECT TRY_CAST(MAX(weight) * 1e300 AS FLOAT) FROM orders;

-- No time goes by way of nanoseconds, which end in 2262.
--: case Q21_the_last_day_of_9999_is_a_day_like_any[literal]
--: load contracts
SELECT TIMESTAMP '2026-01-01' AS began, unnest([DATE '2026-06-15', DATE '9999-12-31']) AS ends;
--: same
SELECT date_trunc('month', ends), COUNT(*) FROM contracts WHERE began < TIMESTAMP '9999-12-31' GROUP BY 1;
SELECT COUNT(*) FROM contracts WHERE began < '9999-12-31';

--: case Q21_the_last_day_of_9999_is_a_day_like_any[date_trunc]
--: load contracts
SELECT TIMESTAMP '2026-01-01' AS began, unnest([DATE '2026-06-15', DATE '9999-12-31']) AS ends;
--: same
SELECT date_trunc('month', ends), COUNT(*) FROM contracts WHERE began < TIMESTAMP '9999-12-31' GROUP BY 1;
SELECT date_trunc('month', ends) FROM contracts;

--: case Q21_the_last_day_of_9999_is_a_day_like_any[date_diff]
--: load contracts
SELECT TIMESTAMP '2026-01-01' AS began, unnest([DATE '2026-06-15', DATE '9999-12-31']) AS ends;
--: same
SELECT date_trunc('month', ends), COUNT(*) FROM contracts WHERE began < TIMESTAMP '9999-12-31' GROUP BY 1;
SELECT date_diff('month', began, ends) FROM contracts;

-- A cell of VALUES may be any expression.
--: case Q22_values_may_be_computed[now]
--: run in both
CREATE TABLE t (x TIMESTAMP);
INSERT INTO t VALUES (now());
--: same
SELECT COUNT(x) FROM t;

--: case Q22_values_may_be_computed[length]
--: run in both
CREATE TABLE t (x INTEGER);
INSERT INTO t VALUES (length('abc'));
--: same
SELECT COUNT(x) FROM t;

--: case Q22_values_may_be_computed[case]
--: run in both
CREATE TABLE t (x DECIMAL(12, 2));
INSERT INTO t VALUES (CASE WHEN false THEN 0 ELSE 2.55 END), (1);
--: same
SELECT COUNT(x) FROM t;

-- `COUNT(*) OVER ()` counts every row under ORDER BY and LIMIT, also with a window by region beside it.
--: case Q24_a_limit_does_not_shrink_a_window_over_all_rows
--: load sales --shard-key id
SALES;
--: same in order
SELECT region, product, MAX(day), RANK() OVER (PARTITION BY region ORDER BY COUNT(*) DESC, product) AS place,
       COUNT(*) / SUM(COUNT(*)) OVER () AS share
FROM sales GROUP BY 1, 2 ORDER BY region, place;
SELECT region, product, MAX(day), RANK() OVER (PARTITION BY region ORDER BY COUNT(*) DESC, product) AS place,
       COUNT(*) / SUM(COUNT(*)) OVER () AS share
FROM sales GROUP BY 1, 2 ORDER BY region, place LIMIT 5;
--: same
SELECT RANK() OVER (PARTITION BY region ORDER BY id), COUNT(*) OVER () FROM sales ORDER BY region, id LIMIT 5;

-- ORDER BY, LIMIT and a third window keep their whole order over two windows that share its first keys.
--: case Q25_an_order_holds_over_two_windows[limit]
--: load sales --shard-key id
SALES;
--: run in both
CREATE VIEW counted AS SELECT region, product, id, COUNT(*) OVER (PARTITION BY region, product ORDER BY id) AS within,
COUNT(*) OVER (ORDER BY region) AS so_far FROM sales WHERE id % 400 < 3;
--: same in order
SELECT * FROM counted ORDER BY id LIMIT 5;
SELECT * FROM counted ORDER BY region, product, id LIMIT 5;

--: case Q25_an_order_holds_over_two_windows[order]
--: load sales --shard-key id
SALES;
--: run in both
CREATE VIEW counted AS SELECT region, product, id, COUNT(*) OVER (PARTITION BY region, product ORDER BY id) AS within,
COUNT(*) OVER (ORDER BY region) AS so_far FROM sales WHERE id % 400 < 3;
--: same in order
SELECT * FROM counted ORDER BY id LIMIT 5;
SELECT * FROM counted ORDER BY region, product, id;

--: case Q25_an_order_holds_over_two_windows[numbers]
--: load sales --shard-key id
SALES;
--: run in both
CREATE VIEW counted AS SELECT region, product, id, COUNT(*) OVER (PARTITION BY region, product ORDER BY id) AS within,
COUNT(*) OVER (ORDER BY region) AS so_far FROM sales WHERE id % 400 < 3;
--: same in order
SELECT * FROM counted ORDER BY id LIMIT 5;
SELECT *, ROW_NUMBER() OVER (ORDER BY region, product, id) FROM counted ORDER BY id;

-- Over a UNION ALL whose third branch has a wider type, a filter tests `r.state` in a branch that gives that, and not
-- `o.state`.
--: case Q27_a_filter_over_three_branches_tests_the_column_that_they_give[column]
--: load orders
ORDERS;
--: load refunds
SELECT i * 7 AS id, chr(97 + (i % 3)::INTEGER) AS state FROM range(50) t(i);
--: same
SELECT * FROM (SELECT r.state, r.id FROM orders o JOIN refunds r ON r.id = o.id UNION ALL SELECT state, id FROM orders
UNION ALL SELECT state, id FROM orders) entries WHERE state = 'a';
SELECT * FROM (SELECT r.state, r.id FROM orders o JOIN refunds r ON r.id = o.id UNION ALL SELECT state, id FROM orders
UNION ALL SELECT state, price FROM orders) entries WHERE state = 'a';

--: case Q27_a_filter_over_three_branches_tests_the_column_that_they_give[type]
--: load orders
ORDERS;
--: load refunds
SELECT i * 7 AS id, chr(97 + (i % 3)::INTEGER) AS state FROM range(50) t(i);
--: same
SELECT * FROM (SELECT id FROM orders UNION ALL SELECT id FROM (SELECT id FROM orders UNION ALL SELECT id FROM orders))
entries WHERE id > 1;
SELECT * FROM (SELECT id FROM orders UNION ALL SELECT id FROM (SELECT id FROM orders UNION ALL SELECT price FROM orders))
entries WHERE id > 1;

-- `SELECT s.id, .. FROM billed b FULL JOIN shipped s .. WHERE b.id IS NULL` gives `s.id`, and not `b.id`.
--: case Q28_an_outer_join_gives_the_key_of_the_side_that_is_named[wrong]
--: load billed
SELECT i AS id, i + 1 AS boxes, i + 10 AS price FROM range(3) t(i);
--: load shipped
SELECT i AS id, i + 1 AS boxes, i + 10 AS price FROM range(6) t(i);
--: same
SELECT s.id, b.boxes , b.price FROM billed b FULL JOIN shipped s ON b.id = s.id WHERE b.id IS NULL;
SELECT s.id, b.boxes * b.price FROM billed b FULL JOIN shipped s ON b.id = s.id WHERE b.id IS NULL;

--: case Q28_an_outer_join_gives_the_key_of_the_side_that_is_named[internal]
--: load billed
SELECT i AS id, i + 1 AS boxes, i + 10 AS price FROM range(3) t(i);
--: load shipped
SELECT i AS id, i + 1 AS boxes, i + 10 AS price FROM range(6) t(i);
--: same
SELECT s.id, s.boxes , s.price FROM billed b FULL JOIN shipped s ON b.id = s.id WHERE b.id IS NULL;
SELECT s.id, s.boxes * s.price FROM billed b FULL JOIN shipped s ON b.id = s.id WHERE b.id IS NULL;

-- No window or sort counts on an order or a constant that a shuffle or a join has lost.
--: case Q29_a_query_with_windows_reaches_exact[sorted]
--: load sales --shard-key id
SALES;
--: same
SELECT region, id, ROW_NUMBER() OVER (ORDER BY region, id, day), MAX(day) OVER (PARTITION BY region ORDER BY id)
FROM sales ORDER BY region, id LIMIT 5;

--: case Q29_a_query_with_windows_reaches_exact[constant]
--: load sales --shard-key id
SALES;
--: same
SELECT MAX(place), MAX(total) FROM (SELECT total, RANK() OVER (PARTITION BY year, region ORDER BY id) AS place
FROM (SELECT id, region, 2026 AS year, COUNT(*) OVER () AS total FROM sales));

--: case Q29_a_query_with_windows_reaches_exact[join]
--: load sales --shard-key id
SALES;
--: same
SELECT s.day, s.total FROM (SELECT day, region, COUNT(*) OVER () AS total FROM sales) s
JOIN (SELECT DISTINCT region FROM sales WHERE id = 1) r ON r.region = s.region ORDER BY s.day, s.total;

-- `SELECT a .. UNION ALL SELECT b .. ORDER BY b` is no internal error.
--: case Q30_ordering_a_union_by_a_later_branchs_name_is_no_panic
--: load orders
ORDERS;
--: same or refused
SELECT id FROM orders UNION ALL SELECT kind FROM orders ORDER BY kind;
