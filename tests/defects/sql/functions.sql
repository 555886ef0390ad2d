-- Functions at unusual arguments. ../test_sql_cases.py describes the format.

--: case lower_and_ilike_take_each_letter_by_itself
--: load t
SELECT unnest(['İstanbul', 'istanbul', 'ΟΔΟΣ', 'οδος', 'οδοσ', 'École', 'A_b', 'ſ', '', NULL]) AS s;
--: same with and without estimates
SELECT lower(s), lower('İΣ'), COUNT(*) FROM t GROUP BY 1;
SELECT a.s, b.s, a.s ILIKE b.s, COUNT(*) FROM t a, t b GROUP BY 1, 2, 3;
SELECT s, COUNT(*) FROM t WHERE s ILIKE 'istanbul' GROUP BY 1;
SELECT s, COUNT(*) FROM t WHERE s NOT ILIKE 'İ%' GROUP BY 1;
SELECT s, COUNT(*) FROM t WHERE s ILIKE '%Σ' GROUP BY 1;
SELECT s, COUNT(*) FROM t WHERE s ILIKE 'S' GROUP BY 1;
SELECT s, COUNT(*) FROM t WHERE s ILIKE 'a\_B' ESCAPE '\' GROUP BY 1;
SELECT s, COUNT(*) FROM t WHERE s ILIKE NULL GROUP BY 1;

--: case split_part_splits_from_the_left_even_if_it_counts_from_the_right
--: load t
FROM (SELECT unnest(['aaa', 'a---b', 'a-b', '', NULL]) AS s), (SELECT unnest(['aa', '--', '-']) AS sep), (SELECT unnest([-9, -3, -2, -1, 1, 2]) AS n);
--: same with and without estimates
SELECT s, sep, n, split_part(s, sep, n), COUNT(*) FROM t GROUP BY ALL;
SELECT split_part(s, '--', -1), split_part('aaa', sep, -2), split_part('aaa', 'aa', -1), COUNT(*) FROM t GROUP BY ALL;

--: case asinh_and_acosh_of_the_largest_doubles_are_finite
--: load t
SELECT * FROM (VALUES (1.7e308), (-1e308), (1e300), (2e0), (0e0), (NULL)) v(x);
--: same with and without estimates
SELECT asinh(1e308), acosh(1e308), asinh(2), acosh(2.5), asinh(2::FLOAT), asinh(NULL);
SELECT asinh(x) FROM t;
SELECT SUM(asinh(x)), SUM(acosh(x)), SUM(asinh(1)) FROM t WHERE x >= 1;

--: case a_sum_of_durations_is_ranked_beside_a_part_of_another_span
--: load t
SELECT TIMESTAMP '2026-01-01' AS a, a + to_hours(range::INT * 23) AS b, a + INTERVAL 22 HOUR AS c FROM range(9);
--: same with and without estimates
SELECT EXTRACT(hour FROM b - a), EXTRACT(epoch FROM MAX((b - a) - (c - a))) FROM t GROUP BY 1;
SELECT EXTRACT(day FROM d), EXTRACT(epoch FROM MAX(GREATEST(s, e))), COUNT(DISTINCT s) FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x GROUP BY 1;
SELECT EXTRACT(hour FROM MAX(d)), EXTRACT(epoch FROM MAX(s)) FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x;
--: same
SELECT EXTRACT(hour FROM y.s) FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x JOIN (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) y ON x.d = y.d;
SELECT EXTRACT(hour FROM d) FROM (SELECT s AS d FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x) y;
SELECT EXTRACT(hour FROM d) FROM (SELECT d FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x UNION ALL SELECT s FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x) y;
SELECT EXTRACT(hour FROM LAG(s) OVER (ORDER BY d)) FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x;
SELECT EXTRACT(hour FROM ANY_VALUE(s)) FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x GROUP BY d;
SELECT EXTRACT(hour FROM (SELECT s FROM (SELECT b - a AS d, c - a AS e, (b - a) + (c - a) AS s FROM t) x WHERE d = INTERVAL 23 HOUR));

--: case a_window_may_be_ordered_by_a_duration
--: load t
SELECT range AS id, TIMESTAMP '2026-01-01' AS a, a + to_hours(nullif(id, 4)::INT // 2 * 23 - 50) AS b FROM range(12);
--: same with and without estimates
SELECT id, RANK() OVER (ORDER BY b - a), SUM(id) OVER (ORDER BY b - a DESC), COUNT(*) OVER (ORDER BY (b - a)::INTERVAL) FROM t;
SELECT id, SUM(id) OVER (ORDER BY b - a, id), SUM(id) OVER (ORDER BY b - a, id ROWS 1 PRECEDING) FROM t;
SELECT id % 3, COUNT(*), RANK() OVER (ORDER BY MAX(b - a)) FROM t GROUP BY 1;
SELECT EXTRACT(epoch FROM d), SUM(COUNT(*)) OVER (ORDER BY d) FROM (SELECT b - a AS d FROM t) GROUP BY d;
--: refused
SELECT SUM(id) OVER (ORDER BY b - a RANGE INTERVAL 30 HOUR PRECEDING) FROM t;
