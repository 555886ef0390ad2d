"""Types, functions and the limits of a statement: other cases of the bugs that test_sql.py and others show once each."""

import itertools
import time

import psycopg
import pytest
from harness import Refused, assert_same
from waits import within
from test_security import cores_in_use, postgres
from test_sql import FLAGS, check_unless_refused, rows_or_refusal, with_orders


def check_both_paths(cluster, *queries):
    for sql in queries:
        cluster.check(sql)
        cluster.check(sql, without=["estimates"])


def code_of(cluster, sql, **options):
    """That of the error with which it ends, or `exact`."""
    try:
        update = cluster.last(sql, **options)
    except Refused as refusal:
        return refusal.body.split('"code":"')[1].split('"')[0]
    return update["error"]["code"] if update["state"] == "failed" else update["state"]


def test_no_write_guesses_what_an_offset_means(up):
    cluster = up(FLAGS)
    cluster.both("CREATE TABLE t (x TIMESTAMPTZ)")
    cluster.both("INSERT INTO t VALUES (TIMESTAMPTZ '2026-01-02 10:30:00-05:00'), ('2026-01-02 10:30:00+00')")
    zoned = "'2026-01-02 10:30:00-05:00'"
    cluster.both(f"UPDATE t SET x = {zoned}")
    cluster.both(f"INSERT INTO t SELECT {zoned}")
    cluster.sql("CREATE TABLE plain AS SELECT x::TIMESTAMP AS x FROM t")
    for sql in [
        f"UPDATE plain SET x = {zoned}",
        f"INSERT INTO plain SELECT {zoned}",
        "CREATE TABLE u (x DATETIME(0))",
        "CREATE TABLE u (x INTEGER) INHERITS (t)",
        "CREATE TABLE u (x INTEGER) PARTITION BY RANGE (x)",
    ]:
        assert rows_or_refusal(cluster, sql) is None, sql
    assert code_of(cluster, "ALTER TABLE t ADD COLUMN y TIMESTAMP(3)") == "bad_request"
    cluster.check("SELECT epoch(x) FROM t")


def test_a_date_may_be_written_as_jdbc_does(up):
    cluster = up(FLAGS)
    cluster.sql("CREATE TABLE t (day DATE, began TIMESTAMP, note VARCHAR)")
    day = "2026-04-01 +02"
    with postgres(cluster, cluster.token) as db:
        db.execute("INSERT INTO t VALUES (%s, %s, %s)", [day] * 3)
        for condition in ["day = %s", "began = %s", "note = %s", "day IN (%s, '2020-01-01')", "day = CAST(%s AS DATE)"]:
            assert db.execute(f"SELECT COUNT(*) FROM t WHERE {condition}", [day]).fetchall() == [(1,)], condition
        assert db.execute("SELECT MAX(x)::VARCHAR FROM (VALUES (DATE '2020-01-01'), (%s)) v(x)", [day]).fetchall() == [("2026-04-01",)]
        assert db.execute("SELECT COUNT(*) FROM t WHERE day = %s::DATE", ["2026-04-01 23:00:00-05"]).fetchall() == [(1,)]
        with pytest.raises(psycopg.Error, match="time of day"):
            db.execute("SELECT COUNT(*) FROM t WHERE day = %s", ["2026-04-01 23:00:00-05"])
        with pytest.raises(psycopg.Error, match="TIMESTAMPTZ"):
            db.execute("SELECT COUNT(*) FROM t WHERE began = %s", ["2026-04-01 00:00:00-05"])


def test_a_long_sum_is_right_or_an_overflow_in_every_kind_of_step(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT i, i % 2 AS k, (90000000000000000000 + i)::DECIMAL(38, 18) AS x, (i / 8)::DECIMAL(38, 18) AS y FROM range(8) t(i)")
    for form in [
        "SELECT k, SUM({0}), MAX(i::VARCHAR) FROM t GROUP BY k",
        "SELECT SUM(DISTINCT {0}), COUNT(DISTINCT k) FROM t",
        "SELECT SUM({0}) OVER (ORDER BY i ROWS 3 PRECEDING) FROM t",
        "SELECT k, SUM({0}) FILTER (WHERE i < 99) FROM t GROUP BY ROLLUP (k)",
        "SELECT SUM(s) FROM (SELECT i, SUM({0}) AS s FROM t GROUP BY i)",
    ]:
        check_both_paths(cluster, form.format("y"))
        assert rows_or_refusal(cluster, form.format("x")) is None, form
        assert rows_or_refusal(cluster, form.format("x"), without=["estimates"]) is None, form


def test_numbers_are_duckdbs(up):
    cluster = with_orders(up)
    check_both_paths(
        cluster,
        "SELECT id >> kind, -id >> 1, id >> -1, id << kind, kind >> 32 FROM orders",
        "SELECT SUM(id) // 7, MEDIAN(id::HUGEINT), CAST(2.5e0 AS HUGEINT) FROM orders",
        "SELECT SUM(ROUND(price)) // 7, MEDIAN(id::DECIMAL(38, 0)) FROM orders",
        "SELECT kind, REGR_SLOPE(id, kind), REGR_INTERCEPT(id, kind), CORR(id, weight), COVAR_SAMP(id, price) FROM orders GROUP BY 1",
        "SELECT COALESCE(SUM(price), 0.00), CEIL(9.9), FLOOR(-9.9), 2 ^ -3 ^ 2 FROM orders",
        "SELECT trunc(price * 1.2345, 3)::VARCHAR, COUNT(*) OVER (ORDER BY day RANGE INTERVAL '24 hours' PRECEDING) FROM orders",
        "SELECT STRING_AGG(state, '' ORDER BY id, id) FROM orders",
        "SELECT 'Q' || id // 3, id & 6 << 1, id | 1 & 2 FROM orders",
        "SELECT weight * 0 / 0 AS x, -weight * 0 AS y, COUNT(*) FROM orders GROUP BY ROLLUP (1, 2)",
    )
    for name in ["CORR", "COVAR_SAMP", *(f"REGR_{it}" for it in "SLOPE INTERCEPT R2 AVGX AVGY SXX SYY SXY COUNT".split())]:
        cluster.check(f"SELECT id, ROUND({name}(id * id % 89, weight) OVER (ORDER BY id ROWS 6 PRECEDING), 5) FROM orders WHERE id < 99")
    assert code_of(cluster, "SELECT COUNT(*) FROM orders WHERE state ~ '('") == "bad_value"
    for value in ["CAST(MAX(weight) * 1e300 AS FLOAT)", "MAX(-id - 1) << 1", "SUM(id) // 7, SUM(ROUND(price)) // 7"]:
        check_unless_refused(cluster, f"SELECT {value} FROM orders")


def test_an_infinite_date_is_compared_and_grouped_but_not_computed_with(up):
    cluster = up(FLAGS)
    days = "unnest([DATE '2026-01-01', DATE 'infinity', DATE '-infinity', NULL])"
    cluster.load("contracts", f"SELECT ends, ends::TIMESTAMP AS closed FROM (SELECT {days} AS ends)")
    check_both_paths(
        cluster,
        "SELECT COUNT(*) FROM contracts WHERE ends > TIMESTAMP '2026-06-01 10:00:00'",
        "SELECT COUNT(*) FROM contracts WHERE ends = closed AND closed::DATE = ends",
        "SELECT COUNT(*) FROM contracts GROUP BY ends, closed",
        "SELECT COUNT(*) FROM contracts WHERE ends = 'infinity' OR closed = '-infinity'",
        "SELECT COUNT(*) FROM contracts WHERE closed < DATE 'infinity' AND ends <> TIMESTAMP '-infinity'",
        "SELECT COUNT(*) FROM contracts WHERE COALESCE(ends, 'infinity') > '2030-01-01'",
        "SELECT SUM(year(CASE WHEN ends BETWEEN '0001-01-01' AND '9999-12-31' THEN ends END)) FROM contracts",
    )
    for value in ["ends - DATE '2026-01-01'", "year(closed)", "closed - INTERVAL '1 day'", "date_trunc('day', closed)", "ends::VARCHAR"]:
        assert code_of(cluster, f"SELECT {value} FROM (SELECT * FROM contracts) c") == "unsupported", value
    assert code_of(cluster, "SELECT year(DATE 'infinity')") == "unsupported"
    assert code_of(cluster, "DELETE FROM contracts WHERE epoch(closed) > 0") == "unsupported"


def test_the_deepest_statements_are_answered_or_refused(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT i AS x, i::DOUBLE AS v FROM range(100) r(i)")
    numbers = ", ".join(map(str, range(50_000)))
    cluster.check(f"SELECT COUNT(*) FROM t WHERE x IN (NULL, {numbers})")
    deep = "SELECT v" + " + 1" * 160 + " AS v FROM {}"
    cluster.check(deep.format(f"({deep}) a".format(f"({deep}) b".format("t"))) + " WHERE v > 0")
    for sql in [
        "SELECT (" + " UNION ALL ".join(["SELECT 1"] * 1600) + ")",
        "SELECT x" + "::INT" * 2400 + " FROM t",
        "SELECT 1 FROM t WHERE x" + " IS NULL" * 2400,
        "SELECT 1::" + "ARRAY<" * 1600 + "INT" + ">" * 1600,
        "SELECT 1 FROM t" + " UNPIVOT (a FOR b IN (x))" * 480,
        "UPDATE t SET v = 1" + " + 1" * 4000,
        "CREATE TABLE u (x INTEGER DEFAULT 1" + " + 1" * 4000 + ")",
        "SELECT 1 FROM t GROUP BY " + ", ".join(["ROLLUP (x, v)"] * 30),
        "SELECT 1 FROM t GROUP BY CUBE (1" + ", 1" * 40 + ")",
        "SELECT arrow_try_cast(x, 'Int8') FROM t",
    ]:
        assert code_of(cluster, sql) in ("too_large", "bad_sql", "unsupported"), sql[:60]
    assert all(map(cluster.alive, cluster.nodes))


@pytest.mark.apart
def test_planning_stops_at_the_users_time_limit(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT i AS x FROM range(1000) r(i)")
    reader = cluster.issue("ada")
    cluster.sql("ALTER USER ada SET statement_timeout = '1s'")
    sums = ", ".join(f"SUM(x{' + 1' * 150} + {n})" for n in range(25))
    with within(5):
        assert code_of(cluster, f"WITH a AS (SELECT x{' + 1' * 190} AS x FROM t) SELECT {sums} FROM a", token=reader) == "timeout"
    time.sleep(2)
    assert cores_in_use(cluster) < 0.3


def chained(body, count):
    ctes = ", ".join(f"c{at + 1} AS ({body.format(f'c{at}')})" for at in range(count))
    return f"WITH c0 AS (SELECT x FROM t), {ctes} SELECT COUNT(*) FROM c{count}"


def test_what_could_be_planned_for_ever_is_refused(up):
    """Nothing can interrupt these steps of DataFusion's, so two such statements took every thread that plans."""
    cluster = up("--workers 1 --copies 1")
    cluster.load("t", "SELECT 1 AS x")
    cluster.load("wide", "SELECT " + ", ".join(f"1 AS x{at}" for at in range(500)))
    keys = ", ".join(f"'{at}'" for at in range(50_000))
    endless = [
        chained("SELECT x FROM t WHERE x IN (SELECT x FROM {0})", 40),
        chained("SELECT (SELECT MAX(x) FROM {0}) AS x", 40),
        "SELECT * FROM " + ", ".join(f"wide w{at}" for at in range(60)),
        f"SELECT SUM(x) OVER (ORDER BY {keys}) FROM t",
        f"SELECT SUM(x) OVER w FROM t WINDOW w AS (PARTITION BY {keys})",
        f"SELECT STRING_AGG('a', '' ORDER BY {keys}) FROM t",
        f"SELECT COUNT(*) FROM t GROUP BY GROUPING SETS (({keys}))",
    ]
    try:
        for sql in endless:
            with pytest.raises(Refused, match="too_large"):
                cluster.last(sql, seconds=60)
        cluster.check(chained("SELECT x FROM t WHERE x IN (SELECT x FROM {0})", 10))
    finally:
        cluster.kill("coordinator-0")


def stops_at_its_timeout(cluster, sql, *codes):
    cluster.sql("ALTER USER reader SET statement_timeout = '1s'")
    try:
        assert code_of(cluster, sql, token=cluster.tokens["reader"]) in codes
        time.sleep(1)
        assert cores_in_use(cluster) < 0.2
    finally:
        cluster.kill("coordinator-0")


@pytest.mark.apart
@pytest.mark.parametrize(
    "tables, width, codes", [(20, 500, ["too_large"]), (4, 416, ["timeout", "exact"])], ids=["beyond the limit", "at the limit"]
)
def test_the_widest_select_stops_being_planned_at_its_timeout(up, tables, width, codes):
    cluster = up("--workers 1 --copies 1")
    cluster.load("wide", "SELECT " + ", ".join(f"1 AS x{at}" for at in range(width)))
    stops_at_its_timeout(cluster, "SELECT * FROM " + ", ".join(f"wide w{at}" for at in range(tables)), *codes)


@pytest.mark.apart
def test_a_select_of_the_widest_table_is_refused_and_it_is_read_in_other_ways(up):
    """DataFusion compares each column with all the others, and cannot be interrupted in that."""
    cluster = up("--workers 1 --copies 1")
    cluster.load("wide", "SELECT " + ", ".join(f"1 AS x{at}" for at in range(10_000)))
    cluster.check("SELECT x0, x9999 FROM wide")
    cluster.run("export", "wide", file := cluster.folder / "wide.parquet")
    assert cluster.duckdb.execute(f"FROM '{file}'").fetchall() == [(1,) * 10_000]
    stops_at_its_timeout(cluster, "SELECT * FROM wide", "too_large")


@pytest.mark.apart
@pytest.mark.parametrize("item", ["{}", "SUM({})"])
def test_casts_nested_over_what_cannot_be_null_are_planned_in_good_time(up, item):
    cluster, value = with_orders(up), "id"
    for _ in range(14):
        value = f"({value}::BIGINT::INT::BOOLEAN IS TRUE)::INT"
    try:
        cluster.check(f"SELECT {item.format(value)} FROM orders", seconds=30)
    finally:
        cluster.kill("coordinator-0")


def test_a_star_counts_the_columns_of_just_the_tables_that_it_names(up):
    cluster = up("--workers 1 --copies 1")
    cluster.load("wide", "SELECT " + ", ".join(f"1 AS x{at}" for at in range(500)))
    tables = " CROSS JOIN ".join(f"wide w{at}" for at in range(6))
    cluster.check(f"SELECT w1.*, w2.* FROM {tables}")
    for columns in ["*", ", ".join(f"w{at}.*" for at in range(4))]:
        assert code_of(cluster, f"SELECT {columns} FROM ({tables})") == "too_large"


def test_the_filter_of_a_load_does_not_compute_with_an_infinite_date(up):
    cluster = up(FLAGS)
    file = cluster.load("days", "FROM (VALUES (1, DATE '2026-01-01'), (2, DATE 'infinity'), (3, DATE '-infinity')) t(id, day)")
    for condition in ["year(day) > 2000", "epoch(day) > 0"]:
        assert "infinite" in cluster.run("load", "later", file, "--where", condition, check=False).stderr
    cluster.run("load", "later", file, "--where", "day > TIMESTAMP '2020-01-01 10:00:00'")
    assert cluster.sql("SELECT id FROM later ORDER BY id") == [[1], [2]]


def test_no_text_in_values_is_taken_for_a_later_number(up):
    cluster = with_orders(up)
    zips = "SELECT * FROM (VALUES ('01234'), (90210)) v"
    assert code_of(cluster, zips) == code_of(cluster, f"INSERT INTO orders (state) {zips}") == "bad_sql"


def test_no_offset_is_dropped_from_a_text_beside_a_timestamp(up):
    cluster = up(FLAGS)
    cluster.both("CREATE TABLE t (x TIMESTAMPTZ)")
    cluster.both("INSERT INTO t VALUES (TIMESTAMPTZ '2026-01-02 10:30:00-05'), (NULL)")
    for form in [
        "SELECT epoch(COALESCE(x, {})) FROM t",
        "SELECT epoch(LEAST(x, {})) FROM t",
        "SELECT epoch(NULLIF(x, {})) FROM t",
        "SELECT epoch(CASE WHEN x IS NULL THEN {} ELSE x END) FROM t",
        "SELECT CASE x WHEN {} THEN 1 END FROM t",
        "SELECT {} IN (x) FROM t",
        "SELECT {} BETWEEN x AND x FROM t",
        "SELECT COUNT(*) FROM t WHERE {} IN (SELECT x FROM t)",
    ]:
        check_unless_refused(cluster, form.format("'2026-01-02 10:30:00-05'"))
        cluster.check(form.format("'2026-01-02 15:30:00+00'"))
    zoned = "'2026-01-02 10:30:00-05'"
    cluster.both(f"UPDATE t SET x = COALESCE(x, {zoned})")
    cluster.check("SELECT epoch(x) FROM t")
    # Beside a local time, it is not known whether the offset is meant to count.
    for sql in ["DROP TABLE t", "CREATE TABLE t (x TIMESTAMP)", "INSERT INTO t VALUES ('2026-01-02 15:30:00'), (NULL)"]:
        cluster.both(sql)
    for write in [f"UPDATE t SET x = COALESCE(x, {zoned})", f"INSERT INTO t SELECT x FROM t UNION ALL SELECT {zoned}"]:
        assert rows_or_refusal(cluster, write) is None, write
    cluster.check("SELECT epoch(x) FROM t")


def test_a_test_after_is_distinct_from_is_of_the_whole(up):
    cluster = with_orders(up)
    first = "(kind > 3) IS DISTINCT FROM (kind > 1)"
    for test in ["IS NULL", "IS NOT TRUE AND id > 9"]:
        cluster.check(f"SELECT id, {first} {test} FROM orders")
    # DuckDB takes two of them in a row only with parentheses.
    wanted = cluster.duckdb.execute(f"SELECT id, (({first}) IS DISTINCT FROM (id > 9)) IS FALSE OR id < 3 FROM orders").fetchall()
    assert_same(cluster.sql(f"SELECT id, {first} IS DISTINCT FROM (id > 9) IS FALSE OR id < 3 FROM orders"), wanted)


def test_no_clause_of_a_call_is_ignored(up):
    cluster = with_orders(up)
    for call in ["LAST_VALUE(NULLIF(kind, 0) IGNORE NULLS)", "LAST_VALUE(kind IGNORE NULLS)"]:
        cluster.check(f"SELECT id, {call} OVER (ORDER BY id) FROM orders")
    check_unless_refused(cluster, "SELECT id, LAST_VALUE(1 + NULLIF(kind, 0) IGNORE NULLS) OVER (ORDER BY id) FROM orders")
    for call in ["ROUND(SUM(price)) FILTER (WHERE kind = 1)", "COALESCE(SUM(price), 0) OVER ()", "SUM(abs(DISTINCT kind))"]:
        assert code_of(cluster, f"SELECT {call} FROM orders GROUP BY state") == "bad_sql"


def test_a_stored_hugeint_stays_one_through_every_change_and_a_backup(up):
    cluster = with_orders(up)
    for statement in [
        "CREATE TABLE sums AS SELECT kind, SUM(id) AS total, SUM(id::DECIMAL(9, 0)) AS dec FROM orders GROUP BY 1",
        "CREATE TABLE t AS SELECT * FROM sums",
        "CREATE TABLE declared (n HUGEINT)",
        "INSERT INTO declared VALUES (100), (2.5e0)",
        "ALTER TABLE t ADD COLUMN later HUGEINT",
        "ALTER TABLE t RENAME COLUMN total TO n",
        "UPDATE t SET later = n // 7",
        "INSERT INTO t SELECT *, 5 FROM sums WHERE kind = 1",
        "DELETE FROM t WHERE n // 100 = 299",
    ]:
        cluster.both(statement)
    cluster.load("t", "SELECT 9 AS kind, 1 AS n, 2 AS dec, 3 AS later")
    queries = [
        "SELECT n // 11, dec // 11, later // 11, LEAST(n, 0.25), LEAST(dec, 0.25) FROM t",
        "SELECT MEDIAN(n), MEDIAN(dec), SUM(n) // 11, MAX(later) // 11 FROM t",
        "SELECT n // 11, COUNT(*) FROM (SELECT n FROM t UNION ALL SELECT n FROM declared) GROUP BY n",
        "SELECT n // 11, COUNT(*) FROM t JOIN sums ON n = total GROUP BY n",
    ]
    check_both_paths(cluster, *queries)
    cluster.run("backup", cluster.folder / "backup")
    restored = up(FLAGS)
    restored.run("restore", cluster.folder / "backup")
    restored.duckdb = cluster.duckdb
    check_both_paths(restored, *queries)


def test_no_part_of_a_time_is_dropped_from_a_text(up):
    cluster = with_orders(up)
    zoned = "'2026-01-01 02:00:00-05'"
    for sql in [
        f"SELECT date_diff('hour', day::TIMESTAMPTZ, {zoned}) FROM orders",
        f"SELECT epoch(LAG(day::TIMESTAMP, 1, {zoned}) OVER (ORDER BY id)) FROM orders",
        f"""WITH RECURSIVE r(t, n) AS (SELECT TIMESTAMPTZ '2026-01-01', 0 UNION ALL SELECT {zoned}, n + 1 FROM r WHERE n < 1)
            SELECT epoch(t) FROM r""",
    ]:
        check_unless_refused(cluster, sql)
    assert code_of(cluster, "SELECT * FROM (VALUES ('2026-01-02 10:00:00'), (DATE '2026-01-01')) v") == "bad_sql"


def test_a_chain_of_unions_has_one_type_and_a_union_in_parentheses_its_own(up):
    cluster = with_orders(up)
    for a, b, c in [("0.125", "1", "'x'"), ("0.1", "1::FLOAT", "1::DOUBLE"), ("0.125", "SUM(price) FROM orders", "MAX(state) FROM orders")]:
        for first, second in itertools.product(["UNION", "UNION ALL"], repeat=2):
            cluster.check(f"SELECT {a} {first} SELECT {b} {second} SELECT {c}")
            cluster.check(f"(SELECT {a} {first} SELECT {b}) {second} SELECT {c}")


def test_unions_by_name_are_a_chain_only_with_each_other(up):
    cluster = with_orders(up)
    kinds = ["UNION", "UNION ALL", "UNION BY NAME", "UNION ALL BY NAME"]
    for a, b, c in [("0.125 AS x, 1 AS y", "2.5 AS y, 1 AS x", "'x' AS x, 'y' AS y"), ("0.1 AS x", "1::FLOAT AS x", "1::DOUBLE AS x")]:
        for first, second in itertools.product(kinds, repeat=2):
            cluster.check(f"SELECT {a} {first} SELECT {b} {second} SELECT {c}")
            cluster.check(f"(SELECT {a} {first} SELECT {b}) {second} SELECT {c}")
    for kind in kinds[2:]:
        cluster.check(f"SELECT 0.125 AS x {kind} SELECT 2 AS y, 1 AS x {kind} SELECT 3 AS z, 'x' AS x {kind} SELECT 'y' AS y")
