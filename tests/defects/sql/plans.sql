-- Rewrites of a plan, which must not change its answer. ../test_sql_cases.py describes the format.

--: case subqueries_that_are_written_alike_have_random_numbers_of_their_own
--: load orders
ORDERS;
--: run in both
CREATE VIEW drawn AS SELECT kind, MAX(random()) AS r FROM orders GROUP BY kind;
--: same
SELECT COUNT(DISTINCT r) FROM (SELECT * FROM drawn UNION ALL SELECT * FROM drawn);
SELECT (SELECT random()) = (SELECT random());
SELECT COUNT(*) FROM orders WHERE id = (SELECT id FROM orders ORDER BY random() LIMIT 1);
SELECT COUNT(*) FROM orders WHERE id IN (SELECT id FROM orders ORDER BY random() LIMIT 1);
WITH c AS (SELECT (SELECT id FROM orders ORDER BY random() LIMIT 1) AS id) SELECT COUNT(*) FROM c a JOIN c b ON a.id = b.id;

--: case Q07_no_rewrite_of_an_expression_loses_a_null
--: load orders
ORDERS;
--: same
SELECT id, kind IN (1) AND kind IN (2) FROM orders;
SELECT id, NOT kind IN (1, 2) OR NOT kind IN (3, 4) FROM orders;
SELECT id, (kind = 1 OR kind = 2) AND (kind = 3 OR kind = 4) FROM orders;
SELECT id, power(weight, 0) FROM orders;
SELECT id, log(weight + 2, 1) FROM orders;
SELECT id, -(kind & 3) FROM orders;
SELECT id, state LIKE 'a' ESCAPE '!' FROM orders;
SELECT id, (id & 0) + (id | -id) + (id & -id) FROM orders;
--: run in both
UPDATE orders SET price = 0 WHERE NOT state IN ('a', 'b') OR NOT state IN ('c', 'd');
--: same
SELECT * FROM orders;

--: case Q30_a_union_is_ordered_by_a_later_branchs_name
--: load orders
ORDERS;
--: same in order
SELECT id FROM orders UNION ALL SELECT kind FROM orders ORDER BY kind DESC;
--: refused
SELECT id FROM orders UNION ALL SELECT price + 1 FROM (SELECT price FROM orders) ORDER BY day;

--: case a_correlated_value_may_be_sought_in_a_subquery
--: load orders
ORDERS;
--: same
SELECT id FROM orders o WHERE (SELECT MAX(price) FROM orders m WHERE m.kind = o.kind AND m.id < 40) IN (SELECT price FROM orders WHERE id < 37);
SELECT id FROM orders o WHERE (SELECT MAX(price) FROM orders m WHERE m.kind = o.kind AND m.id < 40) NOT IN (SELECT price FROM orders WHERE id < 37);

--: case a_column_of_a_subquery_with_no_name_may_be_sought_under_an_or
--: load orders
ORDERS;
--: same
SELECT id FROM orders o WHERE id < 2 OR id IN (SELECT x FROM (SELECT kind, id + 1 AS x FROM orders) WHERE kind = o.kind);
