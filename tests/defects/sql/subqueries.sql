-- Subqueries that become joins, with NULLs and rows that have no partner. ../test_sql_cases.py describes the format.

--: case a_correlated_subquery_is_right_for_rows_with_no_partner
--: load orders
SELECT range AS id, CASE WHEN range % 3 <> 0 THEN 'open' END AS status, 15 AS total FROM range(40);
--: load payments
SELECT o.range AS order_id, 10 AS amount FROM range(10) o JOIN range(3) p ON p.range < o.range % 4;
--: same with and without estimates
-- An outer column equals itself only if it is not NULL.
SELECT COUNT(*) FROM orders o WHERE EXISTS (SELECT 1 FROM payments WHERE order_id = o.id AND status = o.status);
SELECT COUNT(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM payments WHERE order_id = o.id AND o.status = COALESCE(NULL, o.status));
SELECT COUNT(*) FROM orders o WHERE id IN (SELECT order_id FROM payments WHERE status || amount = o.status || amount);
SELECT COUNT(*) FROM orders o WHERE 0 < (SELECT COUNT(*) FROM payments WHERE order_id = o.id AND status = o.status);
SELECT COUNT(*) FROM orders o WHERE 0 < (SELECT COUNT(*) FROM payments WHERE order_id = o.id AND status BETWEEN o.status AND o.status);
SELECT COUNT(*) FROM orders o WHERE EXISTS (SELECT status FROM payments WHERE order_id = o.id);
-- A constant decides the value.
SELECT id, (SELECT COALESCE(5, SUM(amount)) FROM payments WHERE order_id = o.id) FROM orders o;
SELECT id, (SELECT COUNT(*) > 0 OR 1 = 1 FROM payments WHERE order_id = o.id) FROM orders o;
SELECT COUNT(*) FROM orders o WHERE 0 = (SELECT CASE WHEN 'net' = 'gross' THEN SUM(amount) ELSE 0 END FROM payments WHERE order_id = o.id);
-- A HAVING drops the row, or keeps it, whether or not anything matches.
SELECT id, (SELECT COALESCE(SUM(amount), 0) FROM payments WHERE order_id = o.id HAVING SUM(amount) > o.total) FROM orders o;
SELECT id, (SELECT COUNT(*) + o.total FROM payments WHERE order_id = o.id HAVING COUNT(*) < 2) FROM orders o;
SELECT COUNT(*) FROM orders o WHERE EXISTS (SELECT 1 FROM (SELECT COALESCE(SUM(amount), 0) AS paid FROM payments WHERE order_id = o.id) WHERE paid < 15);
SELECT COUNT(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM payments WHERE order_id = o.id HAVING COUNT(*) = 0);
SELECT id FROM orders o WHERE 0 IN (SELECT paid FROM (SELECT COALESCE(SUM(amount), 0) AS paid FROM payments WHERE order_id = o.id) p WHERE paid < 15);
SELECT id FROM orders o WHERE 10 NOT IN (SELECT SUM(amount) FROM payments WHERE order_id = o.id HAVING COUNT(*) < 3);
-- Nothing is computed for a row that is not there.
SELECT id, (SELECT (100 * COUNT(amount) / COUNT(*))::DECIMAL(5, 1) FROM payments WHERE order_id = o.id) FROM orders o WHERE id IN (1, 2, 3);
SELECT SUM((SELECT (100 * COUNT(amount) / COUNT(*))::DECIMAL(5, 1) FROM payments WHERE order_id = o.id)) FROM orders o WHERE id IN (1, 2, 3);
SELECT COUNT(*) FROM orders o WHERE id IN (1, 2, 3) AND 50 < (SELECT 100 * COUNT(amount) // COUNT(*) FROM payments WHERE order_id = o.id);
SELECT id, (SELECT 100 // COUNT(*) FROM payments WHERE order_id = o.id HAVING COUNT(*) > 0) FROM orders o;
-- Nor apart from its guard.
SELECT id, (SELECT CASE WHEN SUM(amount) = 10 THEN 0 ELSE 100 // (SUM(amount) - 10) END FROM payments WHERE order_id = o.id) FROM orders o;
SELECT id, (SELECT COALESCE(MAX(amount), MAX(amount || 'x')::INT) FROM payments WHERE order_id = o.id) FROM orders o;
SELECT id, (SELECT 100 // (SUM(amount) - 10) FROM payments WHERE order_id = o.id) FROM orders o WHERE id % 4 > 1;
-- What is sought is NULL, though no column is.
SELECT COUNT(*) FROM (SELECT COALESCE(status, '') AS status FROM orders) WHERE NULLIF(status, '') NOT IN (SELECT * FROM (VALUES ('void'), ('lost')) closed(state));
SELECT COUNT(*) FROM (SELECT COALESCE(status, '7') AS status FROM orders) WHERE NOT TRY_CAST(status AS INT) IN (SELECT COUNT(*) FROM payments GROUP BY order_id);
--: same or refused
SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM (SELECT order_id FROM payments WHERE order_id = o.id LIMIT 2) GROUP BY order_id HAVING COUNT(*) = 2);
SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM (SELECT amount FROM payments WHERE order_id = o.id LIMIT 2) HAVING SUM(amount) = 20);

--: case a_having_guards_the_cast_above_it
--: load tags
SELECT range % 3 AS kind, CASE WHEN range % 3 = 0 THEN range::VARCHAR ELSE 'n/a' END AS code FROM range(30);
--: same with and without estimates
SELECT COUNT(*) FROM (SELECT code FROM tags GROUP BY code HAVING MAX(kind) = 0) WHERE code::INTEGER > 10;

--: case exists_and_in_are_values
--: load a
SELECT range AS id, (range % 5)::INT AS k, NULLIF(range % 7, 3)::INT AS x, range % 2 AS mark FROM range(40);
--: load b
SELECT range AS id, (range % 4)::INT AS k, NULLIF(range % 6, 2)::INT AS y FROM range(30);
--: same with and without estimates
SELECT COUNT(*) FILTER (WHERE id IN (SELECT y FROM b)) FROM a;
SELECT COUNT(*) FILTER (WHERE id IN (SELECT y FROM b)), COUNT(*) FILTER (WHERE id IN (SELECT id FROM b)) FROM a;
SELECT k, AVG(id) FILTER (WHERE x NOT IN (SELECT y FROM b WHERE b.k = a.k)), COUNT(*) FROM a GROUP BY k;
SELECT SUM(CASE WHEN EXISTS (SELECT 1 FROM b WHERE y = x) THEN id END), SUM(CASE WHEN EXISTS (SELECT 1 FROM b WHERE y > x) THEN id END) FROM a;
SELECT k, COUNT(*) FILTER (WHERE id IN (SELECT y FROM b)) FROM a GROUP BY k HAVING COUNT(*) FILTER (WHERE id IN (SELECT k FROM b)) > 0;
SELECT x IN (SELECT y FROM b), x IN (SELECT k FROM b), COUNT(*) FROM a GROUP BY 1, 2;
SELECT x IN (SELECT y FROM b) AS is_in, SUM(id) FROM a GROUP BY x IN (SELECT y FROM b);
SELECT x IN (SELECT k FROM b) AS is_in, SUM(id) FROM a GROUP BY ROLLUP (is_in);
SELECT k, SUM(x) IN (SELECT id FROM b WHERE id < 21), EXISTS (SELECT 1 FROM b WHERE b.k = a.k) FROM a GROUP BY k;
SELECT COUNT(*) FROM (SELECT id, x IN (SELECT y FROM b) AS is_in FROM a) q;
SELECT SUM(id) FROM (SELECT id, x IN (SELECT k FROM b) AS is_in FROM a) q WHERE NOT is_in;
SELECT SUM(id) FROM (SELECT id, EXISTS (SELECT 1 FROM b WHERE y = x) AS has FROM a) q WHERE has;
SELECT COUNT(has), COUNT(*) FROM b LEFT JOIN (SELECT id, EXISTS (SELECT 1 FROM b WHERE y = x) AS has FROM a) q ON q.id = 2 * b.id;
--: same
SELECT id, x IN (SELECT y FROM b), x NOT IN (SELECT k FROM b), x IN (SELECT y FROM b WHERE false), 2 IN (SELECT y FROM b) FROM a;
SELECT *, NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND y < x), EXISTS (SELECT 1 FROM b) FROM a;
SELECT id, x > ALL (SELECT k FROM b), x < ANY (SELECT y FROM b), x = ANY (SELECT y FROM b WHERE b.k = a.k) FROM a;
SELECT id, x IN (SELECT AVG(y) FROM b WHERE b.k = a.k AND y = a.x GROUP BY b.k) FROM a;
SELECT id, x IN (SELECT COUNT(*) FROM b WHERE b.k = a.k), (SELECT MAX(y) FROM b WHERE b.k = a.k) IN (SELECT k + 1 FROM b) FROM a;
SELECT id, COUNT(*) OVER (PARTITION BY x IN (SELECT y FROM b)), COUNT(*) OVER (PARTITION BY x IN (SELECT k FROM b)) FROM a;
SELECT id, (SELECT COUNT(*) FILTER (WHERE y IN (SELECT k FROM a)) FROM b WHERE b.k = a.k) FROM a;
SELECT id, COALESCE(x IN (SELECT y FROM b), false), (SELECT COUNT(*) FILTER (WHERE y IN (SELECT k FROM a)) FROM b) FROM a;
SELECT EXISTS (SELECT 1 FROM a WHERE id = 7), EXISTS (SELECT 1 FROM a WHERE id = 77), 1 IN (SELECT k FROM a);
--: same in order
SELECT id, x IN (SELECT k FROM b) FROM a ORDER BY x IN (SELECT y FROM b), id;
SELECT id FROM a ORDER BY EXISTS (SELECT 1 FROM b WHERE y = x), id;
SELECT k, COUNT(*) FILTER (WHERE id IN (SELECT y FROM b)) FROM a GROUP BY k ORDER BY k IN (SELECT k FROM b), k;
--: same or refused
SELECT id, (k, x) IN (SELECT k, y FROM b) FROM a;
SELECT k, COUNT(*) FILTER (WHERE id IN (SELECT y FROM b)) FROM a GROUP BY k ORDER BY COUNT(*) FILTER (WHERE id IN (SELECT k FROM b)), k LIMIT 1;

--: case keys_that_tell_zeros_apart_or_differ_only_in_a_cast
--: load t
SELECT i AS id, round((i - 5) * 1e-3, 2) AS f, nullif(i % 7, 1) AS k, nullif(i % 5, 1)::INT AS j FROM range(30) r(i);
--: same with and without estimates
SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.f::TEXT = a.f::TEXT);
SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.f::TEXT = a.f::TEXT AND b.id >= a.id);
SELECT COUNT(*) FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE 1 / b.f = 1 / a.f);
SELECT COUNT(*) FROM t a WHERE id < 0 OR EXISTS (SELECT 1 FROM t b WHERE 1 / b.f = 1 / a.f);
SELECT b.f::TEXT, COUNT(*) FROM t a JOIN t b ON a.k = b.k GROUP BY 1;
SELECT COUNT(*) FILTER (WHERE (a.id + 1) / b.f > 0), SUM(atan2(b.f, a.f - 1)) FROM t a JOIN t b ON a.k = b.k;
SELECT COUNT(*) FROM t a WHERE f NOT IN (SELECT f::FLOAT FROM t WHERE id < 7);
SELECT COUNT(*) FROM t a JOIN t b ON a.k IS NOT DISTINCT FROM b.j AND a.j IS NOT DISTINCT FROM b.j;
SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE a.k IS NOT DISTINCT FROM b.j AND a.j IS NOT DISTINCT FROM b.j);

--: case QG02_an_outer_table_may_have_the_name_of_a_column
--: load t
SELECT i AS id, nullif(i % 7, 1) AS k, 'x' || i % 3 AS a, i % 4 AS b, i % 5 AS status, i % 2 = 0 AS public FROM range(30) r(i);
--: load status
SELECT i AS id, 's' || i AS name FROM range(8) r(i);
--: run in both
CREATE VIEW used AS SELECT * FROM status WHERE EXISTS (SELECT 1 FROM t WHERE status = status.id);
--: same with and without estimates
SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.k = a.k AND b.id > a.id);
SELECT COUNT(*) FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.a = a.a AND b.b = a.b AND b.id < a.id);
SELECT SUM(id) FROM t a WHERE b IN (SELECT k FROM t WHERE a = a.a AND id < 9);
SELECT name, (SELECT COUNT(*) FROM t WHERE t.status = status.id) FROM status;
SELECT * FROM used;
WITH b AS (SELECT id FROM status) SELECT id, (SELECT MAX(id) FROM t WHERE t.b = b.id) FROM b;
SELECT COUNT(*) FROM t a WHERE id IN (SELECT a.id FROM status a ORDER BY a.name DESC LIMIT 3);
--: run in both
DROP VIEW used;

--: case QG02_a_selected_subquery_guards_a_cast
--: load t
SELECT i AS id, i % 5 AS k, IF(i % 5 < 2, i::TEXT, 'none') AS s FROM range(30) r(i);
--: load numeric_kinds
SELECT i AS k FROM range(2) r(i);
--: same with and without estimates
SELECT COUNT(*) FROM (SELECT s, k IN (SELECT k FROM numeric_kinds) AS z FROM t) q WHERE z AND s::INT > 5;
SELECT id FROM (SELECT *, EXISTS (SELECT 1 FROM numeric_kinds n WHERE n.k = t.k) AS z FROM t) q WHERE z AND s::INT > 5 AND id < 20;
