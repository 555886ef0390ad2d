-- The types of expressions, and conversions between them. ../test_sql_cases.py describes the format.

--: case values_have_the_types_of_their_columns_or_of_all_their_cells
--: run in both
CREATE TABLE t (n BIGINT, s VARCHAR, x DOUBLE, day DATE, began TIMESTAMP);
INSERT INTO t (s, n) (VALUES ('007', 9007199254740993), (1.50::VARCHAR, 2e0), (true, NULL), (NULL, '12'));
INSERT INTO t (x, day, began) VALUES (1e-300, '9999-12-31', '9999-12-31'), (0.1, DATE '2026-01-01', DATE '2026-01-01');
--: same
SELECT * FROM t;
SELECT * FROM (VALUES (1, NULL), (2.5, NULL), (NULL, NULL)) v;
SELECT * FROM (VALUES (0.1::DOUBLE), (70.07), (3)) v;
SELECT * FROM (VALUES (DATE '9999-12-31'), (TIMESTAMP '2026-01-01 10:00:00')) v;
SELECT * FROM (VALUES (length('abc'), 7 / 2), (2, 1)) v;
SELECT * FROM (VALUES (CAST('2.55' AS DECIMAL(4, 1))), (1.25)) v;
SELECT * FROM (VALUES (CEIL(2.5)), (-1)) v;

--: case operands_have_one_type_wherever_they_meet
--: load billed
SELECT i, (i * 0.01)::DECIMAL(12, 2) AS amount, DATE '9999-12-31' - i::INTEGER AS day FROM range(9000) r(i);
--: load paid
SELECT i, amount::DOUBLE AS amount, day::TIMESTAMP AS day FROM billed;
--: same with and without estimates
SELECT COUNT(*) FROM billed WHERE amount IN (SELECT amount FROM paid);
SELECT COUNT(*) FROM paid WHERE i < 0 OR amount = ANY (SELECT amount FROM billed);
SELECT COUNT(*) FROM paid p WHERE amount IN (SELECT amount FROM billed b WHERE b.i = p.i);
SELECT COUNT(*) FROM paid WHERE amount IN (SELECT MAX(amount) FROM billed GROUP BY i);
SELECT COUNT(*) FROM paid WHERE amount >= ALL (SELECT amount FROM billed WHERE i = 7007);
SELECT COUNT(*) FROM paid WHERE day NOT IN (SELECT day FROM billed WHERE i < 9);
SELECT COUNT(*) FROM paid WHERE (i, amount) NOT IN ((7007, 70.07), (1999, 19.99));
SELECT COUNT(*) FROM paid WHERE day BETWEEN '9999-01-01' AND '9999-12-31' OR day IN ('9990-01-01', '2026-01-01');
SELECT MAX(LEAST(day, '9999-06-01')), MAX(NULLIF(day, '9999-12-31')) FROM billed;
SELECT MAX(COALESCE(NULLIF(day, day), '9999-06-01')), MAX(COALESCE(NULL, day, TIMESTAMP '2026-01-01')) FROM billed;
SELECT COUNT(*) FROM (SELECT i + 1 AS n FROM paid) WHERE n = 1 OR n NOT IN (SELECT n FROM (SELECT i * 2 AS n FROM billed));
SELECT COUNT(*) FROM (SELECT day FROM paid WHERE i > 0 UNION SELECT '9999-12-31');
SELECT date_trunc('year', DATE '9999-12-31'), epoch(to_timestamp(253402214400));

--: case a_subquery_may_be_correlated_by_a_key_that_every_alternative_has
--: load orders
ORDERS;
--: same with and without estimates
SELECT id FROM orders a WHERE (SELECT COUNT(*) FROM orders b WHERE (b.day = a.day AND b.state = 'a' AND b.id < 40) OR (b.day = a.day AND b.kind = 2 AND b.id > 570)) > 0;

-- DuckDB rounds a decimal to the places of a sum beside it.
--: case Q19_a_union_with_a_sum_has_duckdbs_places
--: load orders
ORDERS;
--: same
SELECT SUM(price) FROM orders UNION ALL SELECT 0.125;

--: case Q19_places_are_rounded_away_just_where_duckdb_does
--: load orders
ORDERS;
--: same with and without estimates
SELECT LEAST(total, fee), COALESCE(fee, total), CASE WHEN kind = 1 THEN total ELSE fee END FROM (SELECT kind, SUM(price) AS total, SUM(id) AS ids, MAX(price * 0.0137) AS fee FROM orders GROUP BY kind) t;
SELECT LEAST(ids, fee), LEAST(fee * fee * fee * fee, fee * 1.5), LEAST(total, 0.125), COALESCE(total, 0.00) FROM (SELECT kind, SUM(price) AS total, SUM(id) AS ids, MAX(price * 0.0137) AS fee FROM orders GROUP BY kind) t;
SELECT kind FROM (SELECT kind, SUM(price) AS total, SUM(id) AS ids, MAX(price * 0.0137) AS fee FROM orders GROUP BY kind) t WHERE fee IN (SELECT SUM(price) FROM orders GROUP BY id);
SELECT LEAST(fee, (SELECT SUM(price) FROM orders o WHERE o.kind = t.kind)) FROM (SELECT kind, SUM(price) AS total, SUM(id) AS ids, MAX(price * 0.0137) AS fee FROM orders GROUP BY kind) t;
SELECT price * 0.0137 FROM orders UNION SELECT SUM(price) FROM orders;
SELECT 0.149 UNION ALL SELECT SUM(price * 0.1) FROM orders UNION ALL SELECT SUM(price) FROM orders;
SELECT LEAST(price * 0.0137, SUM(price) OVER ()) FROM orders;
SELECT * FROM (VALUES (1::DECIMAL(38, 1)), (0.149)) v;
--: same or refused
SELECT 0.149 INTERSECT SELECT SUM(price) FROM orders WHERE id = 1;

--: case a_sum_of_integers_is_told_from_a_decimal_beside_it
--: load orders
ORDERS;
--: same with and without estimates
SELECT SUM(id) // 7, SUM(ROUND(price)) // 7, MAX(id::DECIMAL(10, 0)), 100000000000000000000 // 7 FROM orders;
SELECT MEDIAN(a), MEDIAN(b) FROM (SELECT SUM(id % 5) AS a, SUM(ROUND(price)) AS b FROM orders GROUP BY kind);
SELECT CAST(weight AS HUGEINT), CAST(weight AS DECIMAL(38, 0)) FROM orders;
WITH RECURSIVE r(n) AS (SELECT SUM(id) FROM orders UNION ALL SELECT n // 7 FROM r WHERE n > 5) SELECT * FROM r;

--: case a_date_may_be_moved_by_centuries
--: load orders
ORDERS;
--: same with and without estimates
SELECT id, day + 2000000, 200000 + day, day - kind * 100000, DATE '0001-01-01' + 739000 + kind FROM orders;
SELECT day + kind, COUNT(*) FROM orders WHERE day - kind > DATE '2026-01-05' + (1 + 1) GROUP BY 1;
SELECT DATE '9999-12-31' + TIME '10:30:00.5', TIME '23:59:59' + day, day + TIME '01:00:00' FROM orders;

--: case a_bare_text_in_values_takes_the_type_of_a_date_beside_it
--: load orders
ORDERS;
--: same
SELECT * FROM (VALUES (DATE '2026-01-01'), ('2026-01-02')) t;
SELECT * FROM (VALUES (TIMESTAMP '9999-01-01 10:00:00', true, 1), ('9999-01-02', 'false', '2')) t;

--: case aggregates_may_differ_only_in_the_cast_of_a_constant
--: load orders
ORDERS;
--: same with and without estimates
SELECT MAX(NULL::INT), MAX(NULL::DECIMAL), SUM(id * 2.5::INT), SUM(id * 2.5) FROM orders;
SELECT id * 2.5::INT, id * 2.5, SUM(2.5::INT) OVER (), SUM(2.5) OVER () FROM orders GROUP BY 1, 2;

--: case trunc_keeps_every_digit_of_an_integer
--: load orders
ORDERS;
--: same with and without estimates
SELECT trunc(9007199254740993 + id), trunc(9007199254740993 + id, -1), trunc(kind)::VARCHAR FROM orders;
SELECT trunc(price, -1)::VARCHAR, trunc(price * 1.111, 2::INT)::VARCHAR, round(price * 1.111, 1 + 1)::VARCHAR FROM orders;

--: case a_percentile_over_a_range_of_dates_counts_days
--: load orders
ORDERS;
--: same
SELECT id, MEDIAN(id) OVER (ORDER BY day RANGE 2 PRECEDING) FROM orders;

--: case the_xor_of_a_frame_of_nulls_is_null
--: load orders
ORDERS;
--: same
SELECT id, BIT_XOR(kind) OVER (ORDER BY id ROWS CURRENT ROW) FROM orders;

--: case a_sum_of_integers_stays_one_however_it_is_picked
--: load orders
ORDERS;
--: same
SELECT ANY_VALUE(total) // 11, HUGEINT '100' // 7 FROM (SELECT SUM(id) AS total FROM orders);

--: case except_and_intersect_have_the_type_of_both_sides
--: load orders
ORDERS;
--: same with and without estimates
SELECT n // 11, n::VARCHAR FROM (SELECT id AS n FROM orders INTERSECT SELECT price FROM orders);
SELECT n // 11, n::VARCHAR FROM (SELECT id AS n FROM orders EXCEPT SELECT weight FROM orders);
SELECT day::VARCHAR FROM (SELECT day FROM orders INTERSECT SELECT TIMESTAMP '2026-01-02');
SELECT kind FROM orders EXCEPT SELECT SUM(price) FROM orders UNION ALL SELECT 0.125;
SELECT COUNT(*) FROM (SELECT 9007199254740992 + id FROM orders EXCEPT SELECT 1e0);

--: case places_are_rounded_away_in_tuples_arrays_and_unlike_unions
--: load orders
ORDERS;
--: same with and without estimates
SELECT id FROM orders WHERE (price + 0.01, kind) IN (SELECT SUM(price), kind FROM orders GROUP BY id, kind);
SELECT id FROM orders WHERE price + 0.01 = ANY (ARRAY[1::DECIMAL(38, 1), 2]);
SELECT 0.149 UNION ALL SELECT SUM(price * 0.1) FROM orders UNION SELECT SUM(price) FROM orders;

--: case places_are_rounded_away_in_a_union_in_parentheses
--: load orders
ORDERS;
--: same
(SELECT 0.149 UNION ALL SELECT SUM(price * 0.1) FROM orders) UNION ALL SELECT SUM(price) FROM orders;

--: case a_stored_sum_of_integers_is_still_whole
--: load orders
ORDERS;
--: run in both
CREATE TABLE totals AS SELECT SUM(id) AS total FROM orders;
--: same or refused
SELECT total // 11 FROM totals;

-- A driver's parameters come with casts.
--: case a_cast_hides_no_constant_that_is_refused
--: load orders
ORDERS;
--: same or refused
SELECT substr('hello', '-2'::INT) FROM orders;
SELECT split_part('abc', ''::TEXT, 2) FROM orders;
SELECT NTH_VALUE(id, '-1'::INT) OVER (ORDER BY id) FROM orders;
SELECT LAG(id, NULL::INT) OVER (ORDER BY id) FROM orders;
SELECT STRING_AGG(state, NULL::TEXT ORDER BY id) FROM orders;
SELECT STRING_AGG(state, NULLIF('a', 'a') ORDER BY id) FROM orders;
SELECT LAG(id, NULL + 1) OVER (ORDER BY id) FROM orders;
SELECT LAG(kind, 0, 9 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT NTH_VALUE(id, 0 - 1) OVER (ORDER BY id) FROM orders;
SELECT NTH_VALUE(id, -(1)) OVER (ORDER BY id) FROM orders;

--: case a_computed_constant_that_is_not_null_is_not_refused_as_one[LAG(id, CASE 'year' WHEN 'year' THEN 12 ELSE 1 END) OVER (ORDER BY id)]
--: load orders
ORDERS;
--: same
SELECT LAG(id, CASE 'year' WHEN 'year' THEN 12 ELSE 1 END) OVER (ORDER BY id) FROM orders;

--: case a_computed_constant_that_is_not_null_is_not_refused_as_one[STRING_AGG(state, COALESCE(NULL, ',') ORDER BY id)]
--: load orders
ORDERS;
--: same
SELECT STRING_AGG(state, COALESCE(NULL, ',') ORDER BY id) FROM orders;

--: case a_computed_offset_or_place_is_judged_by_its_value
--: load orders
ORDERS;
--: same or refused
SELECT id, LAG(NULLIF(kind, 0), CASE WHEN true THEN 0 END, 99 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT id, LAG(NULLIF(kind, 0), 1 * 0, 99 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT id, LAG(NULLIF(kind, 0), abs(0), 99 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT id, NTH_VALUE(id, -1 * 1) OVER (ORDER BY id) FROM orders;
SELECT id, NTH_VALUE(id, -abs(1)) OVER (ORDER BY id) FROM orders;
--: same
SELECT id, NTH_VALUE(id, 2 * 1) OVER (ORDER BY id) FROM orders;

--: case an_offset_or_place_that_is_not_yet_known_is_not_taken_for_harmless
--: load orders
ORDERS;
--: same or refused
SELECT id, LAG(NULLIF(kind, 0), (SELECT 0), 99 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT id, LAG(NULLIF(kind, 0), year(current_date) * 0, 99 IGNORE NULLS) OVER (ORDER BY id) FROM orders;
SELECT id, NTH_VALUE(id, (SELECT -1)) OVER (ORDER BY id) FROM orders;

--: case what_picks_among_floats_keeps_the_sign_of_a_zero
--: load t
SELECT '-0.0'::DOUBLE AS x;
--: same
SELECT 1 / x FROM t;
SELECT 1 / GREATEST(x, -5) FROM t;
SELECT 1 / LEAST(x, 5) FROM t;
SELECT 1 / NULLIF(x, 3) FROM t;
SELECT 1 / MIN(x) FROM t;
SELECT 1 / MAX(x) FROM t;
--: same with and without estimates
SELECT 1 / GREATEST(x, 0), 1 / LEAST(0, x), NULLIF(x, 0), 1 / LEAST(NULL, x::FLOAT), GREATEST(1, x / x), LEAST(x / x, 1) FROM t;
SELECT 1 / MIN(DISTINCT x), 1 / MAX(x::FLOAT), 1 / MEDIAN(x), 1 / QUANTILE_DISC(x, 0.5) FROM t;
SELECT 1 / MIN(x) OVER (), 1 / MAX(x) OVER (ORDER BY x ROWS 1 PRECEDING) FROM t;
SELECT 1 / x, COUNT(*) FROM t GROUP BY ROLLUP (x);
SELECT 1 / x FROM (SELECT x FROM t UNION SELECT 2);

--: case constant_floats_compare_as_stored_ones_do
--: same
SELECT GREATEST(0e0 / 0e0, 1), LEAST(0e0 / 0e0, 1), 0e0 / 0e0 > 1, NULLIF(-0e0, 0e0), -0e0 IN (0e0, 1);

--: case a_comparison_after_such_a_test_is_of_the_whole_too
--: load orders
ORDERS;
--: same
SELECT id, (kind > 1) IS DISTINCT FROM (id > 3) IS NULL = false FROM orders;

--: case a_range_may_have_an_interval_with_no_quotes
--: load orders
ORDERS;
--: same
SELECT id, SUM(id) OVER (ORDER BY day RANGE INTERVAL 7 DAY PRECEDING) FROM orders;

--: case a_remainder_that_needs_too_many_digits_is_of_doubles
--: load orders
ORDERS;
--: same with and without estimates
SELECT SUM(price) % 0.01, SUM(id) % 0.1, SUM(price) % 0.1, MAX(price) % 0.01 FROM orders GROUP BY id % 7;

--: case branches_of_three_kinds_take_duckdbs_type[beside a text]
--: load orders
ORDERS;
--: same
SELECT 0.125 AS x UNION ALL SELECT SUM(price) FROM orders UNION ALL SELECT 'x';

--: case branches_of_three_kinds_take_duckdbs_type[recursive]
--: load orders
ORDERS;
--: same
WITH RECURSIVE r(n) AS ((SELECT 1 EXCEPT SELECT 2.5) UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT n::INT FROM r;

--: case the_turns_of_a_recursive_cte_have_the_types_of_the_first
--: load orders
ORDERS;
--: same
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 2.5 UNION ALL SELECT n + 0.5 FROM r WHERE n < 4) SELECT n FROM r;
WITH RECURSIVE r(n) AS (SELECT kind + 1 FROM orders WHERE id < 3 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT n FROM r;
WITH RECURSIVE r(n) AS (SELECT length('a') UNION ALL SELECT n + 0.6 FROM r WHERE n < 3) SELECT n FROM r;
WITH RECURSIVE r(n) AS (SELECT COALESCE(price, weight) FROM orders WHERE id < 3 UNION ALL SELECT n + 1.25 FROM r WHERE n < 3) SELECT n FROM r;
WITH RECURSIVE r(n) AS (SELECT date_trunc('month', MIN(day)) FROM orders UNION ALL SELECT n + INTERVAL 1 MONTH FROM r WHERE n < '2026-04-01') SELECT n FROM r;

--: case asinh_and_acosh_of_a_float_are_doubles
--: load t
SELECT (range / 10)::FLOAT AS r FROM range(1, 9);
--: same with and without estimates
SELECT asinh(r), acosh(r + 1) FROM t;
SELECT SUM(asinh(r)) FROM t;

--: case a_text_that_is_padded_to_a_negative_length_is_empty
--: load t
SELECT repeat('a', range) AS s, 3 - range::INT AS n FROM range(7);
--: same with and without estimates
SELECT rpad(s, n, '*'), lpad(s, n, '*'), lpad(s, -1, '*'), rpad('a', -2, '*') FROM t;

--: case W72_intervals_are_grouped_and_picked_by_their_length
--: load t
SELECT NULLIF(range % 9, 4)::INT AS n, TIMESTAMP '2026-01-01' AS a, a + to_hours(n * 7) AS b FROM range(60);
--: same with and without estimates
SELECT hour(s), day(s), COUNT(*), SUM(n) FROM (SELECT n, (b - a) + (b - a) AS s FROM t) q GROUP BY s;
SELECT hour(s), n % 2, COUNT(DISTINCT n) FROM (SELECT n, (b - a) + (b - a) AS s FROM t) q GROUP BY s, 2, s HAVING hour(s) > 20;
SELECT hour(s) FROM (SELECT DISTINCT (b - a) + (b - a) AS s FROM t) q;
SELECT COUNT(*) FROM t GROUP BY CASE WHEN n < 3 THEN INTERVAL '1 day' WHEN n < 6 THEN INTERVAL '24 hours' ELSE INTERVAL '1 month' END;
SELECT COUNT(*) FROM (SELECT INTERVAL 1 MONTH * n FROM t UNION SELECT INTERVAL 15 DAY * n FROM t) q;
SELECT COUNT(*) FROM t WHERE n < 0 GROUP BY INTERVAL 1 DAY * n;
--: same or refused
SELECT day(GREATEST(INTERVAL 1 MONTH * n, INTERVAL 90 DAY)) FROM t;
SELECT COUNT(*) FROM t GROUP BY ROLLUP (CASE WHEN n < 3 THEN INTERVAL '1 day' ELSE INTERVAL '24 hours' END);
SELECT COUNT(*) FROM (SELECT INTERVAL 1 MONTH * n FROM t INTERSECT SELECT INTERVAL 15 DAY * n FROM t) q;

--: case the_extremes_of_intervals_go_by_their_length
--: load t
SELECT NULLIF(range, 4)::INT AS n FROM range(60);
--: same
SELECT n % 3, EXTRACT(hour FROM MAX(s)), EXTRACT(month FROM MAX(s)), EXTRACT(epoch FROM MIN(s)), EXTRACT(epoch FROM MIN(s) FILTER (WHERE n > 57))
FROM (SELECT n, CASE WHEN n < 3 THEN INTERVAL 1 MONTH * n ELSE INTERVAL 20 HOUR * n END AS s FROM t) q GROUP BY 1;
SELECT EXTRACT(hour FROM MAX(INTERVAL 20 HOUR * n)), EXTRACT(hour FROM MIN(INTERVAL 20 HOUR * n - INTERVAL 2 DAY)), COUNT(DISTINCT n) FROM t;
SELECT EXTRACT(hour FROM MAX(INTERVAL 20 HOUR * n)) FROM t WHERE n < 0;
SELECT EXTRACT(hour FROM MAX(INTERVAL 30 HOUR)) FROM t;
--: refused
SELECT TIMESTAMP '2026-01-01' + INTERVAL (CAST('3000000000' AS INT)) SECOND;
