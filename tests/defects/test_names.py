"""A name stands for what DuckDB takes it for, and no clause is dropped. Otherwise the query is refused."""

import pytest
from harness import Refused
from test_security import ask
from test_sql import FLAGS, rows_or_refusal
from test_types import check_both_paths


@pytest.fixture
def staff(up):
    cluster = up(FLAGS)
    cluster.load("emp", "SELECT i AS id, i // 2 AS boss, i % 3 AS dept, i * 100 + (i % 3) * 2000 AS pay FROM range(1, 25) r(i)")
    cluster.load("paid", "SELECT i AS id FROM range(1, 3) r(i)")
    cluster.load("active", "SELECT i AS id FROM range(1, 9) r(i)")
    return cluster


def assert_refused(cluster, *queries):
    for sql in queries:
        assert rows_or_refusal(cluster, sql) is None, sql


def test_a_subquery_with_no_name_hides_its_tables(staff):
    check_both_paths(
        staff,
        "SELECT id FROM emp WHERE pay > (SELECT AVG(pay) FROM (SELECT * FROM emp WHERE id > 2) WHERE dept = emp.dept)",
        "SELECT id FROM emp WHERE NOT EXISTS (SELECT 1 FROM (SELECT * FROM emp WHERE pay > 0) WHERE boss = emp.id)",
        "SELECT id FROM emp e WHERE 2 < (SELECT COUNT(*) FROM (SELECT pay FROM emp WHERE dept = e.dept AND id < 9))",
        "SELECT id FROM emp WHERE EXISTS (SELECT 1 FROM (SELECT * FROM emp WHERE emp.dept = 1) WHERE boss = emp.dept)",
    )


def test_a_column_of_a_subquery_with_no_name_is_not_taken_for_an_alias(staff):
    rows = "(SELECT * FROM emp UNION ALL SELECT id + 30, boss, dept, pay + 1 FROM emp)"
    check_both_paths(
        staff,
        f"SELECT dept, -pay AS pay FROM {rows} QUALIFY ROW_NUMBER() OVER (PARTITION BY dept ORDER BY pay DESC) = 1",
        f"SELECT pay // 1000 AS pay, SUM(id) FROM {rows} GROUP BY 1 HAVING SUM(pay) > 15000",
        f"SELECT pay AS gross, pay % 1000 AS pay FROM {rows} ORDER BY pay DESC, 1 LIMIT 1",
        f"SELECT id AS who, 1000 - id AS id FROM {rows} ORDER BY 2 DESC LIMIT 1",
    )


def test_a_name_in_a_having_is_a_key_or_else_an_alias(staff):
    for rows in ["emp", "(SELECT dept + 0 AS dept, pay + 1 AS pay FROM emp)"]:
        for rest in [
            "dept, SUM(pay) AS pay FROM {} GROUP BY dept HAVING pay > 20000 AND MIN(pay) < 4000",
            "dept + 1 AS dept, SUM(pay) FROM {} GROUP BY dept HAVING dept > 1",
            "dept + 1 AS dept, SUM(pay) FROM {} GROUP BY 1 HAVING dept > 1",
            "dept AS a, SUM(pay) AS dept FROM {} GROUP BY 1 HAVING dept > 1",
            "dept AS a, SUM(pay) AS dept FROM {} GROUP BY a HAVING dept > 1",
        ]:
            check_both_paths(staff, "SELECT " + rest.format(rows))


def test_a_name_that_is_in_doubt_is_not_taken_for_another(staff):
    staff.load("refunds", 'SELECT 2 AS "ID"')
    assert_refused(
        staff,
        "SELECT id % 2 AS id, COUNT(*) FROM emp NATURAL JOIN active GROUP BY 1 HAVING SUM(id) > 16",
        "SELECT id AS who, MIN(dept) AS id FROM emp NATURAL JOIN active GROUP BY id HAVING id < 3",
        "SELECT p.id, COUNT(*) FROM emp NATURAL LEFT JOIN paid p GROUP BY p.id HAVING COUNT(id) > 1",
        "SELECT COUNT(*) FROM emp WHERE EXISTS (SELECT 1 FROM active NATURAL JOIN paid WHERE id = emp.boss)",
        "SELECT COUNT(*) FROM emp WHERE EXISTS (SELECT 1 FROM active, paid WHERE id = 7)",
        "SELECT COUNT(*) FROM emp e WHERE EXISTS (SELECT 1 FROM refunds WHERE ID = e.id)",
        "SELECT COUNT(*) FROM emp NATURAL JOIN refunds",
    )
    check_both_paths(
        staff,
        "SELECT COUNT(*) FROM emp WHERE EXISTS (SELECT 1 FROM active NATURAL JOIN paid WHERE paid.id = emp.id)",
        "SELECT COUNT(*) FROM emp WHERE EXISTS (SELECT 1 FROM active JOIN paid USING (id) WHERE id = emp.id)",
        'SELECT COUNT(id) FROM emp e WHERE EXISTS (SELECT 1 FROM refunds WHERE "ID" = e.id)',
        "SELECT dept, SUM(pay) AS total FROM emp JOIN active USING (id) GROUP BY 1 HAVING total > 2000",
    )


def test_a_merged_column_is_the_left_sides_in_every_clause(staff):
    joined = "FROM emp e LEFT JOIN paid p USING (id)"
    check_both_paths(
        staff,
        f"SELECT id % 2 AS id, COUNT(*) {joined} GROUP BY 1 HAVING SUM(id) > 150",
        f"SELECT p.id, COUNT(*) {joined} GROUP BY p.id HAVING COUNT(id) > 1",
        f"SELECT p.id, pay {joined} QUALIFY ROW_NUMBER() OVER (ORDER BY id DESC) = 1",
        f"SELECT p.id, pay {joined} ORDER BY -id LIMIT 1",
        f"SELECT e.id, p.id {joined} EXCEPT SELECT id AS a, id AS b FROM emp",
        f"SELECT e.id, p.id {joined} INTERSECT SELECT id AS a, id AS b FROM emp",
    )


def test_a_join_with_a_name_does_not_give_the_left_sides_key_for_the_merged_one(staff):
    assert_refused(staff, "SELECT j.id FROM (paid RIGHT JOIN active USING (id)) j", "SELECT j.* FROM (paid NATURAL JOIN active) j")


def test_a_using_in_a_subquery_takes_no_column_from_an_outer_star(staff):
    inner = "SELECT a.id FROM emp a JOIN active b USING (id)"
    check_both_paths(
        staff,
        f"SELECT * FROM ({inner}) a JOIN paid b ON a.id > b.id",
        f"WITH c AS ({inner}) SELECT DISTINCT * FROM c a, paid b",
        f"SELECT * FROM active a LEFT JOIN paid b ON a.id > b.id WHERE a.id IN ({inner})",
    )


def test_a_subquery_has_its_own_named_windows(staff):
    for inner in "wv":
        sums = f"SELECT SUM(id) OVER {inner} AS x FROM emp WINDOW {inner} AS (PARTITION BY dept)"
        staff.check(f"SELECT (SELECT MAX(x) FROM ({sums}) z), SUM(id) OVER w FROM emp WINDOW w AS (ORDER BY id)")


def test_a_constant_is_no_key_of_group_by_all(staff):
    check_both_paths(staff, "SELECT 'total', COUNT(*) FROM emp WHERE id < 0 GROUP BY ALL", "SELECT 1 FROM emp GROUP BY ALL")
    assert_refused(staff, "SELECT (SELECT MAX(id) FROM paid), COUNT(*) FROM emp WHERE id < 0 GROUP BY ALL")


def test_no_clause_of_a_select_is_dropped(staff):
    assert_refused(
        staff,
        "SELECT COUNT(DISTINCT emp.*) FROM emp",
        "SELECT COUNT(DISTINCT *) FROM emp",
        "SELECT dept, COUNT(*) FROM emp GROUP BY dept GROUPING SETS ((dept), ())",
        "SELECT COUNT(*) FROM emp START WITH id = 20 CONNECT BY PRIOR id + 1 = id",
        "SELECT * FROM emp WITH ORDINALITY",
    )


def test_no_clause_of_a_cte_is_dropped_under_with_recursive(staff):
    counting = "SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM r WHERE n < 5"
    for body in [
        "WITH emp AS (SELECT * FROM emp WHERE id < 4) SELECT id FROM emp UNION ALL SELECT 7",
        f"({counting})",
        "SELECT 1::BIGINT UNION ALL SELECT n + c FROM r JOIN (SELECT boss, COUNT(*) AS c FROM emp GROUP BY 1) ON boss = n",
    ]:
        staff.check(f"WITH RECURSIVE r(n) AS ({body}) SELECT n FROM r")
    top = "SELECT id FROM emp UNION ALL SELECT boss FROM emp ORDER BY 1 DESC LIMIT 3"
    assert staff.sql(f"WITH RECURSIVE top AS ({top}) SELECT COUNT(*) FROM top") == [[3]]
    staff.check(
        "WITH RECURSIVE r(n, m) AS (SELECT 1::BIGINT, 0::BIGINT UNION ALL SELECT n + 1, c FROM r "
        "JOIN (SELECT boss, COUNT(*) AS c FROM emp GROUP BY 1) x ON boss = n) SELECT SUM(m) FROM r"
    )
    for body in [
        f"{counting} LIMIT 2",
        f"WITH emp AS (SELECT 1) {counting}",
        counting.replace("ALL", "ALL BY NAME"),
        "SELECT 1::BIGINT UNION ALL SELECT id FROM emp WHERE boss IN (SELECT n FROM r)",
    ]:
        assert_refused(staff, f"WITH RECURSIVE r(n) AS ({body}) SELECT n FROM r")


def test_what_an_order_by_aggregates_is_a_column_before_it_is_an_alias(staff):
    for sql in [
        "SELECT boss, SUM(pay) AS pay FROM emp GROUP BY 1 ORDER BY MIN(pay) DESC, 1",
        "SELECT boss, SUM(pay) AS pay FROM emp GROUP BY 1 ORDER BY COUNT(*) FILTER (WHERE pay > 3000), pay, 1",
        "SELECT boss, SUM(pay) AS pay FROM emp GROUP BY 1 ORDER BY MAX(pay) - MIN(pay), -SUM(pay), 1 LIMIT 5",
        "SELECT boss, -MAX(pay) AS pay FROM emp GROUP BY 1 ORDER BY MAX(pay)",
        "SELECT boss, -SUM(pay) AS pay FROM emp GROUP BY 1 ORDER BY RANK() OVER (ORDER BY MAX(pay))",
        "SELECT boss, -SUM(pay) AS pay FROM active a JOIN emp e ON a.id = e.id GROUP BY 1 ORDER BY MAX(pay)",
        "SELECT boss, -SUM(id) AS id FROM active JOIN emp USING (id) GROUP BY 1 ORDER BY MAX(id)",
        "SELECT -boss AS boss, SUM(pay) FROM emp GROUP BY 1 ORDER BY MAX(boss)",
        "SELECT dept, -SUM(pay) AS pay FROM emp GROUP BY ROLLUP (dept) ORDER BY MAX(pay), 1",
    ]:
        staff.check(sql, ordered=True)
        staff.check(sql, ordered=True, without=["estimates"])


def test_a_using_in_a_cte_or_a_from_is_nothing_to_any_star_outside_it(staff):
    inner = "SELECT a.id FROM emp a JOIN active b USING (id)"
    check_both_paths(
        staff,
        f"WITH c AS ({inner}) SELECT * EXCLUDE (pay) FROM emp a JOIN c b ON a.boss = b.id",
        f"SELECT * REPLACE (-pay AS pay) FROM emp a, ({inner}) b",
        f"WITH c AS ({inner}) SELECT * EXCLUDE (pay) FROM emp a JOIN paid b ON a.boss = b.id WHERE a.id IN (SELECT id FROM c)",
        f"SELECT * FROM emp a JOIN paid b ON a.boss = b.id SEMI JOIN active d ON d.id = a.id WHERE a.id IN ({inner})",
    )
    assert_refused(staff, f"SELECT id FROM ({inner}) a JOIN paid b ON a.id > b.id")


def test_capitals_outside_ascii_find_what_they_defined_and_what_a_file_named(staff):
    staff.both("CREATE TABLE Été (Âge BIGINT, Ø BIGINT)")
    staff.both("INSERT INTO Été (Âge, Ø) VALUES (1, 2), (3, 4)")
    staff.both("UPDATE Été SET Âge = Âge + 1 WHERE Ø = 2")
    staff.both("CREATE VIEW Über AS SELECT * FROM Été WHERE Âge > 2")
    staff.load("filed", 'SELECT 7 AS "Âge"')
    check_both_paths(
        staff,
        "SELECT Été.Âge, SUM(Ø) AS Σ FROM Été GROUP BY Âge HAVING Σ > 2",
        "WITH Ç AS (SELECT * EXCLUDE (Ø) FROM Été) SELECT É.* FROM Ç JOIN Über É USING (Âge)",
        "SELECT Âge FROM filed",
    )
    staff.sql("REVOKE SELECT ON Été FROM PUBLIC")
    assert not isinstance(ask(staff, "SELECT * FROM Été", staff.tokens["reader"]), list)


def test_an_order_by_is_not_taken_for_a_key_or_an_aggregate_that_looks_like_it(staff):
    for sql in [
        "SELECT id, boss, boss * (id - 40) AS z, COUNT(*) FROM emp GROUP BY 1, 2, 3 ORDER BY boss * id - 40, 1 LIMIT 3",
        "SELECT id, boss, abs(id - (boss - 40)) FROM emp e GROUP BY 1, 2, 3 ORDER BY ABS(e.id - boss - 40) + 1, 1",
        "SELECT id, boss, boss - id - pay FROM emp GROUP BY id, boss, pay, boss - id - pay ORDER BY boss - (id - pay)",
        "SELECT boss, max(emp.pay) AS top FROM emp GROUP BY 1 ORDER BY abs(max(emp.pay) - (SELECT max(emp.pay) FROM emp)), 1",
        "SELECT (boss * 2) + 1, COUNT(*) FROM emp GROUP BY 1 ORDER BY -(emp.boss * 2 + 1)",
    ]:
        staff.check(sql, ordered=True)
        staff.check(sql, ordered=True, without=["estimates"])


def test_a_join_in_parentheses_is_not_joined_on_by_the_left_sides_key(staff):
    for inner in ["(paid RIGHT JOIN active USING (id))", "(paid FULL JOIN active USING (id))"]:
        for joined in [f"emp JOIN {inner} USING (id)", f"{inner} JOIN emp USING (id)", f"emp NATURAL JOIN {inner}"]:
            assert_refused(staff, f"SELECT COUNT(*) FROM {joined}")
        check_both_paths(staff, f"SELECT COUNT(*) FROM emp JOIN {inner} ON emp.id = active.id")


def test_a_right_or_full_join_by_using_may_have_another_inside_or_beside_it(staff):
    for inner in ["(emp JOIN paid USING (id))", "(emp LEFT JOIN paid USING (id))"]:
        for joined in [f"{inner} RIGHT JOIN active", f"{inner} FULL JOIN active", f"active RIGHT JOIN {inner}"]:
            check_both_paths(staff, f"SELECT COUNT(*), COUNT(pay), COUNT(active.id) FROM {joined} USING (id)")
    check_both_paths(staff, "SELECT COUNT(*) FROM paid FULL JOIN active USING (id), emp JOIN active b USING (id)")


def test_a_semi_or_an_anti_join_by_using_is_checked_as_any_other(staff):
    inner = "(paid RIGHT JOIN active USING (id))"
    for kind in ["SEMI", "ANTI"]:
        for joined in [f"emp {kind} JOIN {inner}", f"{inner} {kind} JOIN emp", f"emp {kind} JOIN ({inner} CROSS JOIN (SELECT 1) o)"]:
            assert_refused(staff, f"SELECT COUNT(*) FROM {joined} USING (id)")
        some, pairs = f"SELECT id FROM emp {kind} JOIN paid USING (id)", "SELECT * FROM emp JOIN paid ON emp.boss = paid.id"
        check_both_paths(
            staff,
            f"SELECT * FROM emp {kind} JOIN active USING (id)",
            f"{pairs} WHERE emp.id IN ({some})",
            f"WITH c AS ({some}) {pairs} JOIN c ON c.id = emp.id",
        )


def test_a_cast_does_not_hide_a_key_that_looks_like_an_order_by(staff):
    for key, order in [
        ("CAST(boss * (id - 40) AS BIGINT)", "(boss * id - 40)::BIGINT"),
        ("CAST(boss * (id - 40) AS INT)", "boss * id - 40"),
        ("boss * (id - 40)", "boss::INT * id - 40"),
        ("CAST(boss * (id - 40) AS INT)", "(boss * (id - 40))::INT"),
    ]:
        sql = f"SELECT id, boss, {key} FROM emp GROUP BY 1, 2, 3 ORDER BY {order}, 1"
        staff.check(sql, ordered=True)
        staff.check(sql, ordered=True, without=["estimates"])


def test_no_change_misses_what_a_query_finds_by_the_same_capitals(up):
    cluster = up("--workers 1")
    cluster.load("Зарплата", 'SELECT 1 AS id, 40 AS "Âge", 41 AS âge')
    cluster.load("t", 'SELECT 1 AS id, 40 AS "Âge"')
    for sql in [
        "REVOKE SELECT ON t, public.Зарплата FROM PUBLIC",
        "CREATE TABLE IF NOT EXISTS Зарплата (id BIGINT)",
        "CREATE TABLE Зарплата AS SELECT 1 AS id",
        "CREATE VIEW Зарплата AS SELECT 1 AS id",
        "DROP TABLE IF EXISTS Зарплата",
        "ALTER TABLE t RENAME TO Зарплата",
        "ALTER TABLE t ADD COLUMN IF NOT EXISTS Âge BIGINT",
        "ALTER TABLE t DROP COLUMN IF EXISTS Âge",
        "ALTER TABLE t RENAME COLUMN id TO Âge",
        'UPDATE "Зарплата" SET Âge = 99',
    ]:
        with pytest.raises(Refused, match="without quotes"):
            cluster.sql(sql)
    cluster.sql("INSERT INTO t SELECT id, Âge FROM Зарплата")
    cluster.sql('UPDATE t SET "Âge" = Âge + 1 WHERE Âge = 40')
    assert cluster.sql("SELECT Âge FROM t") == [[41], [41]]
    cluster.sql('REVOKE SELECT ON "Зарплата" FROM PUBLIC')
    assert not isinstance(ask(cluster, "SELECT * FROM Зарплата", cluster.tokens["reader"]), list)
