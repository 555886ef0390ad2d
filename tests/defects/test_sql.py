"""What SQL means: answers marked exact that are not DuckDB's, and statements that store or change the wrong values."""

import re
import time
from pathlib import Path

import duckdb
import pytest
from harness import Refused, assert_same

FLAGS = "--workers 2 --layout fixed"
REFUSALS = {"unsupported", "bad_sql", "bad_value", "overflow", "bad_schema"}

# 600 rows, with NULLs in every column but the first.
ORDERS = """
    SELECT i AS id, NULLIF(i % 6, 5)::INTEGER AS kind, NULLIF(chr(97 + (i % 5)::INTEGER), 'e') AS state,
           DATE '2026-01-01' + NULLIF(i % 31, 30)::INTEGER AS day, (NULLIF(i % 97, 96) / 10)::DECIMAL(10, 1) AS price,
           NULLIF(i % 43, 42) / 4 AS weight
    FROM range(600) t(i)"""
# Enough rows to be split into partitions.
SALES = """
    SELECT i AS id, (i % 40)::INTEGER AS region, chr(97 + (hash(i) % 4)::INTEGER) AS product,
           (hash(i, 1) % 100000) / 100 AS amount, DATE '2026-01-01' + (i % 90)::INTEGER AS day
    FROM range(400000) t(i)"""


def rows_or_refusal(cluster, sql, **options):
    """The exact rows, or None if the statement is refused for a reason that is the user's to mend."""
    try:
        update = cluster.last(sql, **options)
    except Refused as refusal:
        assert any(f'"{code}"' in refusal.body for code in REFUSALS), refusal.body
        return None
    if update["state"] == "exact":
        return update["rows"]
    assert update["error"]["code"] in REFUSALS, update["error"]
    return None


def check_unless_refused(cluster, sql):
    """An answer must be DuckDB's, and there must be none where DuckDB finds a value out of range."""
    if (rows := rows_or_refusal(cluster, sql)) is not None:
        try:
            wanted = cluster.duckdb.execute(sql).fetchall()
        except (duckdb.OutOfRangeException, duckdb.ConversionException) as error:
            pytest.fail(f"{rows[:3]} is marked exact, and DuckDB says: {error}")
        assert_same(rows, wanted)


def with_orders(up):
    cluster = up(FLAGS)
    cluster.load("orders", ORDERS)
    return cluster


def test_Q01_the_best_group_of_a_cte_equals_its_own_maximum(up):
    """`WITH totals AS (.. SUM(double) ..)`, joined to its own MAX, keeps the best of every group. Asked five times, since floats add up in any order."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    best = """
        WITH totals AS (SELECT region, product, SUM({}) AS total, COUNT(*) AS n FROM sales GROUP BY 1, 2)
        SELECT t.region, t.product FROM totals t
        JOIN (SELECT region, MAX(total) AS total FROM totals GROUP BY 1) m ON m.region = t.region AND m.total = t.total
        WHERE t.n > 5"""
    cluster.check(best.format("amount::DECIMAL(12, 2)"))
    for _ in range(5):
        cluster.check(best.format("amount"))


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT id, amount FROM sales ORDER BY random() LIMIT 1000",
        "SELECT id, amount FROM sales ORDER BY region LIMIT 1000",
        "SELECT id, amount FROM sales WHERE random() < 0.01",
        "SELECT id * 1000000 + ROW_NUMBER() OVER (ORDER BY day) AS id, amount FROM sales",
    ],
    ids=["shuffled", "ties", "sampled", "numbered"],
)
def test_Q02_a_cte_that_is_used_twice_has_the_same_rows_both_times(up, rows):
    """A CTE with random(), or with ties under LIMIT or ROW_NUMBER, is computed once. Asked five times."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    strangers = f"""
        WITH picked AS MATERIALIZED ({rows})
        SELECT COUNT(*) FROM picked a WHERE a.amount >= 0 AND NOT EXISTS (SELECT 1 FROM picked b WHERE b.id = a.id)"""
    assert cluster.duckdb.execute(strangers).fetchall() == [(0,)]
    for _ in range(5):
        assert rows_or_refusal(cluster, strangers) in ([[0]], None)


@pytest.mark.parametrize(
    "of, values",
    [
        ("VARCHAR", ["'01234'", "90210::VARCHAR"]),
        ("DECIMAL(12, 4)", ["10.5", "'2.5555'"]),
        ("DOUBLE", ["0.5", "1.234567e-12", "2.5e-16"]),
        ("DOUBLE", ["98765.43", "0.30000000000000004"]),
        ("BIGINT", ["9007199254740993", "1e3"]),
    ],
    ids=["postcode", "places", "small", "neighbour", "digits"],
)
def test_Q03_an_insert_stores_each_value_whatever_the_other_rows_have(up, of, values):
    """Each value of an INSERT of several rows is stored as it would be alone."""
    cluster = up(FLAGS)
    for table in ("apart", "together"):
        cluster.both(f"CREATE TABLE {table} (n INTEGER, x {of})")
    rows = [f"({n}, {value})" for n, value in enumerate(values)]
    for row in rows:
        cluster.both(f"INSERT INTO apart VALUES {row}")
    cluster.check("SELECT * FROM apart")
    if rows_or_refusal(cluster, f"INSERT INTO together VALUES {', '.join(rows)}") is not None:
        assert cluster.sql("SELECT x FROM together ORDER BY n") == cluster.sql("SELECT x FROM apart ORDER BY n")


def test_Q03_a_number_among_texts_is_refused_as_it_is_alone(up):
    cluster = up(FLAGS)
    cluster.sql("CREATE TABLE t (x VARCHAR)")
    for values in ["(90210)", "('01234'), (90210)", "(90210), ('01234')"]:
        assert rows_or_refusal(cluster, f"INSERT INTO t VALUES {values}") is None
    assert cluster.sql("SELECT x FROM t") == []


@pytest.mark.parametrize(
    "of, value, shown",
    [
        ("TIMESTAMPTZ", "'2026-01-02 10:30:00-05:00'", "epoch(x)"),
        ("FLOAT(53)", "0.123456789012", "x"),
        ("TIMESTAMP(0)", "'2026-01-02 10:30:00.7'", "x"),
    ],
    ids=["zone", "float", "seconds"],
)
def test_Q04_a_column_keeps_values_as_its_declared_type_says(up, of, value, shown):
    """A declared type is kept to, or the declaration or the value is refused."""
    cluster = up(FLAGS)
    statements = [f"CREATE TABLE t (x {of})", f"INSERT INTO t VALUES ({value})"]
    for statement in statements:
        if rows_or_refusal(cluster, statement) is None:
            return
        cluster.duckdb.execute(statement)
    cluster.check(f"SELECT {shown} FROM t")


def test_Q06_not_in_a_subquery_with_a_null_passes_nothing_beside_another_in(up):
    """The NULL of a subquery that is written in as a list counts, also beside another list."""
    cluster = with_orders(up)
    banned = "kind NOT IN (SELECT kind FROM orders GROUP BY kind HAVING MIN(id) >= 4)"
    sql = f"SELECT COUNT(*) FROM orders WHERE kind IN (1, 2) AND {banned}"
    cluster.check(f"SELECT COUNT(*) FROM orders WHERE {banned}")
    cluster.check(sql, without=["estimates"])
    cluster.check(sql)


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_Q08_a_distinct_count_of_texts_keeps_a_worker_within_its_memory(up):
    """COUNT(DISTINCT text) by 30,000 groups is answered, and no node with --memory=512 grows beyond that."""
    cluster = up(f"{FLAGS} --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    visits = "SELECT i // 2 AS visitor, i % 4 AS code, chr(97 + (i % 4)::INTEGER) AS page, DATE '2026-01-01' AS day FROM range(60000) t(i)"
    cluster.load("visits", visits)
    sql = "SELECT visitor, COUNT(DISTINCT {}), COUNT(*), MAX(day) FROM visits GROUP BY 1 ORDER BY 1 LIMIT 3"
    for without in (["estimates"], []):
        cluster.check(sql.format("code"), without=without)
        cluster.check(sql.format("page"), without=without)
    time.sleep(6)
    for name, node in cluster.nodes.items():
        peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
        assert peak <= 512, f"{name} held {peak} MiB"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT COUNT(*) FILTER (WHERE n > 100) FROM (SELECT COUNT(*) AS n FROM (SELECT MAX(state) FROM orders))",
        """WITH many AS (SELECT COUNT(*) FILTER (WHERE n > 100) FROM (SELECT COUNT(*) AS n FROM (VALUES (1), (2), (3))))
           SELECT * FROM many UNION ALL SELECT * FROM many""",
    ],
    ids=["internal", "wrong"],
)
def test_Q14_a_filtered_total_over_a_count_is_its_own(up, sql):
    """A total with a FILTER is not replaced by the COUNT(*) below it."""
    with_orders(up).check(sql, without=["estimates"])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT COUNT(*) FROM contracts WHERE year(ends) > 2020",
        "SELECT MAX(epoch(closed)) FROM contracts",
        "SELECT closed::DATE = ends, COUNT(*) FROM contracts GROUP BY 1",
    ],
    ids=["year", "epoch", "cast"],
)
def test_Q20_an_infinite_date_is_refused_or_stays_infinite(up, tmp_path, sql):
    """Nothing computes with the bits of an infinite date."""
    cluster, file = up(FLAGS), tmp_path / "contracts.parquet"
    rows = "(DATE '2026-01-01', TIMESTAMP '2026-01-01'), (DATE 'infinity', TIMESTAMP 'infinity')"
    cluster.duckdb.execute(f"CREATE TABLE contracts AS FROM (VALUES {rows}) t(ends, closed); COPY contracts TO '{file}'")
    if cluster.run("load", "contracts", file, check=False).returncode == 0:
        check_unless_refused(cluster, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT COALESCE(day, '2026-01-01') FROM orders",
        "SELECT CEIL(0.5)",
        "SELECT id FROM orders WHERE CASE WHEN kind <> 0 THEN 100 % kind = 0 END",
        "DELETE FROM orders WHERE CASE WHEN kind <> 0 THEN 100 % kind = 0 ELSE false END",
        "SELECT id FROM orders WHERE kind = 1 OR id IN (SELECT n FROM (SELECT COUNT(*) AS n FROM orders GROUP BY kind))",
    ],
    ids=["coalesce", "ceil", "guard", "delete", "or"],
)
def test_Q23_plain_sql_gets_its_answer(up, sql):
    """None of these is listed as refused in docs/sql.md."""
    cluster = with_orders(up)
    if sql.startswith("DELETE"):
        cluster.both(sql)
        sql = "SELECT id FROM orders"
    cluster.check(sql)


@pytest.mark.parametrize(
    "rows",
    ["SELECT kind, SUM(price) AS price FROM orders GROUP BY kind", "SELECT kind, price FROM orders UNION ALL SELECT 9, 1"],
    ids=["groups", "union"],
)
def test_Q26_a_step_that_is_written_twice_is_taken_twice(up, rows):
    """`SELECT x * 2 AS x FROM (SELECT x * 2 AS x FROM (..))` doubles twice."""
    cluster = with_orders(up)
    steps = "SELECT kind, price * {} AS price FROM (SELECT kind, price * 2 AS price FROM ({}))"
    cluster.check(steps.format(3, rows), without=["estimates"])
    cluster.check(steps.format(2, rows), without=["estimates"])


def test_a_subquery_means_the_nearest_table_of_a_name_with_a_schema_or_without(up):
    cluster = with_orders(up)
    for outer, inner in [("orders", "public.orders"), ("public.orders", "orders")]:
        assert cluster.sql(f"SELECT COUNT(*) FROM {outer} WHERE EXISTS (SELECT 1 FROM {inner} WHERE orders.id = 3)") == [[600]]
        assert cluster.sql(f"SELECT COUNT(*) FROM {outer} WHERE EXISTS (SELECT 1 FROM {inner} i WHERE i.kind = orders.id)") == [[5]]
    with pytest.raises(Refused, match="there is no column o.missing"):
        cluster.sql("SELECT 1 FROM orders o WHERE EXISTS (SELECT 1 FROM orders i WHERE i.id = o.missing)")
