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


def rows_or_refusal(cluster, sql):
    """The exact rows, or None if the statement is refused for a reason that is the user's to mend."""
    try:
        update = cluster.last(sql)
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
        ("VARCHAR", ["'01234'", "90210"]),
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


@pytest.mark.parametrize(
    "condition",
    [
        "state = 'a' AND 'a' = state",
        "day >= DATE '2026-01-10' AND DATE '2026-01-10' < day",
        "weight > 3 AND weight > 0 / 0",
    ],
    ids=["equal", "bound", "nan"],
)
def test_Q05_two_tests_of_one_column_both_hold(up, condition):
    """Neither a view's comparison nor the query's is lost, whichever side its constant is on."""
    cluster = with_orders(up)
    in_view, in_query = condition.split(" AND ")
    cluster.both(f"CREATE VIEW chosen AS SELECT * FROM orders WHERE {in_view}")
    cluster.check(f"SELECT COUNT(*) FROM chosen WHERE {in_query}")
    cluster.check(f"SELECT id FROM chosen WHERE {in_query}")


def test_Q06_not_in_a_subquery_with_a_null_passes_nothing_beside_another_in(up):
    """The NULL of a subquery that is written in as a list counts, also beside another list."""
    cluster = with_orders(up)
    banned = "kind NOT IN (SELECT kind FROM orders GROUP BY kind HAVING MIN(id) >= 4)"
    sql = f"SELECT COUNT(*) FROM orders WHERE kind IN (1, 2) AND {banned}"
    cluster.check(f"SELECT COUNT(*) FROM orders WHERE {banned}")
    cluster.check(sql, without=["estimates"])
    cluster.check(sql)


@pytest.mark.parametrize(
    "condition",
    [
        "NOT state IN ('a', 'b') OR NOT state IN ('c', 'd')",
        "NOT ((kind = 1 OR kind = 2) AND (kind = 3 OR kind = 4))",
        "(kind IN (1, 2)) AND NOT (kind IN (3, 4, NULL::INTEGER))",
    ],
    ids=["lists", "ors", "null"],
)
def test_Q07_a_delete_spares_the_rows_whose_condition_is_null(up, condition):
    """Two lists about one column are not merged as sets, which would make a NULL condition true."""
    cluster = with_orders(up)
    cluster.both(f"DELETE FROM orders WHERE {condition}")
    cluster.check("SELECT COUNT(*) FROM orders")


@pytest.mark.apart
def test_Q08_a_distinct_count_of_texts_keeps_a_worker_within_its_memory(up):
    """COUNT(DISTINCT text) by 30,000 groups is answered, and no node with --memory=512 grows beyond that."""
    cluster = up(f"{FLAGS} --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    visits = "SELECT i // 2 AS visitor, i % 4 AS code, chr(97 + (i % 4)::INTEGER) AS page, DATE '2026-01-01' AS day FROM range(60000) t(i)"
    cluster.load("visits", visits)
    sql = "SELECT visitor, COUNT(DISTINCT {}), COUNT(*), MAX(day) FROM visits GROUP BY 1 ORDER BY 1 LIMIT 3"
    cluster.check(sql.format("code"))
    cluster.check(sql.format("page"))
    time.sleep(6)
    for name, node in cluster.nodes.items():
        peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
        assert peak <= 512, f"{name} held {peak} MiB"


@pytest.mark.parametrize("value", ["SUM(x) OVER ()", "SUM(x), MAX(name)", "AVG(x), MAX(name)"])
def test_Q09_a_sum_of_decimals_does_not_wrap(up, value):
    """A sum that does not fit is an overflow on the exact-only path too."""
    cluster = up(FLAGS)
    cluster.load("t", "SELECT 90000000000000000000::DECIMAL(38, 18) AS x, 'a' AS name FROM range(4)")
    assert rows_or_refusal(cluster, "SELECT SUM(x) FROM t") is None
    check_unless_refused(cluster, f"SELECT {value} FROM t")


@pytest.mark.parametrize(
    "value",
    [
        "SELECT DISTINCT COUNT(*) FROM orders o WHERE o.kind = k.kind",
        "SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM orders o WHERE o.kind = k.kind)",
        "SELECT COUNT(*) FROM (SELECT MAX(id) FROM orders o WHERE o.kind = k.kind)",
    ],
    ids=["distinct", "sum", "count"],
)
def test_Q10_a_correlated_total_has_its_row_where_nothing_matches(up, value):
    """A correlated total under DISTINCT or another aggregate is right for a key with no partners, or is refused."""
    cluster = with_orders(up)
    cluster.load("kinds", "SELECT i::INTEGER AS kind FROM range(3, 8) t(i)")
    cluster.check("SELECT kind, (SELECT COUNT(*) FROM orders o WHERE o.kind = k.kind) FROM kinds k")
    check_unless_refused(cluster, f"SELECT kind, ({value}) FROM kinds k")


@pytest.mark.parametrize(
    "frame",
    [
        "price RANGE BETWEEN 0.25 PRECEDING AND 0.55 FOLLOWING",
        "day RANGE BETWEEN INTERVAL '36 hours' PRECEDING AND INTERVAL '12 hours' PRECEDING",
    ],
    ids=["decimal", "date"],
)
def test_Q11_a_range_frame_is_as_wide_as_it_says(up, frame):
    """An offset that the key of a RANGE cannot hold is not rounded."""
    cluster = with_orders(up)
    cluster.check("SELECT id, COUNT(*) OVER (ORDER BY price RANGE BETWEEN 0.2 PRECEDING AND 0.5 FOLLOWING) FROM orders")
    check_unless_refused(cluster, f"SELECT id, COUNT(*) OVER (ORDER BY {frame}) FROM orders")


def test_Q12_a_sliding_covariance_forgets_a_row_that_has_left(up):
    """A large row that has left a sliding frame leaves no trace in COVAR, CORR or REGR."""
    cluster = up(FLAGS)
    cluster.load("t", "SELECT i, IF(i = 2, 1e9, i * i % 17)::DOUBLE AS x, IF(i = 2, 1e9, i * i * i / 7)::DOUBLE AS y FROM range(12) t(i)")
    late = "SELECT * FROM (SELECT i, {} OVER (ORDER BY i ROWS 2 PRECEDING) FROM t) WHERE i > 5"
    cluster.check(late.format("VAR_POP(x)"))
    for call in ("COVAR_POP(y, x)", "CORR(y, x)", "REGR_SLOPE(y, x)"):
        check_unless_refused(cluster, late.format(call))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT x, MAX(state) FROM ratios GROUP BY x",
        "SELECT DISTINCT x FROM ratios",
        "SELECT COUNT(*) FROM ratios WHERE x IN (SELECT MAX(id * 0) / 0 FROM orders GROUP BY kind UNION ALL SELECT id FROM orders)",
        "SELECT COUNT(*) FROM orders WHERE weight IN (-0e0, 1, 2, 3, 4)",
    ],
    ids=["group", "distinct", "subquery", "zero"],
)
def test_Q13_there_is_one_nan_and_one_zero(up, sql):
    """Groupings and lists take every NaN for one value, and -0 for 0."""
    cluster = with_orders(up)
    cluster.both("CREATE VIEW ratios AS SELECT CASE WHEN id % 2 = 0 THEN 'NaN'::DOUBLE ELSE weight * 0 / 0 END AS x, state FROM orders")
    cluster.check("SELECT x, COUNT(*) FROM ratios GROUP BY x")
    cluster.check(sql)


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


def test_Q15_the_empty_grouping_set_alone_has_its_row(up):
    """GROUP BY GROUPING SETS (()) gives one row, on a table that is not small."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    cluster.check("SELECT SUM(amount), MAX(day) FROM sales GROUP BY ()")
    check_unless_refused(cluster, "SELECT SUM(amount), MAX(day) FROM sales GROUP BY GROUPING SETS (())")


@pytest.mark.parametrize(
    "call",
    ["REGR_COUNT(DISTINCT kind, weight)", "CORR(DISTINCT kind, id // 597)", "QUANTILE_CONT(price, 0.5 ORDER BY id)"],
)
def test_Q16_no_clause_of_an_aggregate_is_ignored(up, call):
    """DISTINCT and ORDER BY inside an aggregate are obeyed or refused."""
    check_unless_refused(with_orders(up), f"SELECT {call} FROM orders")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM (VALUES (1, 0.5), (2, 1e-20))",
        "SELECT COUNT(*) FROM paid WHERE (id, amount) IN ((1, 19.99), (2, 70.07))",
    ],
    ids=["values", "tuples"],
)
def test_Q17_beside_a_float_a_decimal_becomes_one(up, sql):
    """In VALUES and in lists of tuples, as between any operands."""
    cluster = up(FLAGS)
    cluster.load("paid", "SELECT * FROM (VALUES (1, 19.99::DOUBLE), (2, 70.07::DOUBLE)) t(id, amount)")
    cluster.check("SELECT COUNT(*) FROM paid WHERE amount IN (19.99, 70.07)")
    check_unless_refused(cluster, sql)


def test_Q18_an_operator_binds_alike_whatever_else_the_query_has(up):
    """A `//` elsewhere in the query changes no precedence."""
    cluster = with_orders(up)
    cluster.check("SELECT id | 4 & 2 FROM orders")
    check_unless_refused(cluster, "SELECT id | 4 & 2, id // 2 FROM orders")


@pytest.mark.parametrize(
    "value",
    [
        "SUM(ROUND(price)) // 7",
        "MEDIAN(id::DECIMAL(38, 0))",
        "MEDIAN(id + 99999999999999999999::DECIMAL(38, 0)) - 99999999999999999999",
        "CAST(MAX(weight) + 0.25 AS HUGEINT)",
        "MAX(id) >> 65",
        "MAX(id) << 62",
        "CORR(id, 1)",
        "LEAST(SUM(price), 0.125)",
        "TRY_CAST('170141183460469231731687303715884105727' AS HUGEINT)",
        "TRY_CAST(MAX(weight) * 1e300 AS FLOAT)",
    ],
)
def test_Q19_where_dialects_differ_on_a_number_it_is_duckdbs(up, value):
    """Each of these is DuckDB's number, or is refused."""
    check_unless_refused(with_orders(up), f"SELECT {value} FROM orders")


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
        "SELECT COUNT(*) FROM contracts WHERE began < '9999-12-31'",
        "SELECT date_trunc('month', ends) FROM contracts",
        "SELECT date_diff('month', began, ends) FROM contracts",
    ],
    ids=["literal", "date_trunc", "date_diff"],
)
def test_Q21_the_last_day_of_9999_is_a_day_like_any(up, sql):
    """No time goes by way of nanoseconds, which end in 2262."""
    cluster = up(FLAGS)
    cluster.load("contracts", "SELECT TIMESTAMP '2026-01-01' AS began, unnest([DATE '2026-06-15', DATE '9999-12-31']) AS ends")
    cluster.check("SELECT date_trunc('month', ends), COUNT(*) FROM contracts WHERE began < TIMESTAMP '9999-12-31' GROUP BY 1")
    cluster.check(sql)


@pytest.mark.parametrize(
    "of, values",
    [
        ("TIMESTAMP", "(now())"),
        ("INTEGER", "(length('abc'))"),
        ("DECIMAL(12, 2)", "(CASE WHEN false THEN 0 ELSE 2.55 END), (1)"),
    ],
    ids=["now", "length", "case"],
)
def test_Q22_values_may_be_computed(up, of, values):
    """A cell of VALUES may be any expression."""
    cluster = up(FLAGS)
    cluster.both(f"CREATE TABLE t (x {of})")
    cluster.both(f"INSERT INTO t VALUES {values}")
    cluster.check("SELECT COUNT(x) FROM t")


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


def test_Q24_a_limit_does_not_shrink_a_window_over_all_rows(up):
    """`COUNT(*) OVER ()` counts every row under ORDER BY and LIMIT, also with a window by region beside it."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    shares = """
        SELECT region, product, MAX(day), RANK() OVER (PARTITION BY region ORDER BY COUNT(*) DESC, product) AS place,
               COUNT(*) / SUM(COUNT(*)) OVER () AS share
        FROM sales GROUP BY 1, 2 ORDER BY region, place"""
    cluster.check(shares, ordered=True)
    cluster.check(f"{shares} LIMIT 5", ordered=True)
    cluster.check("SELECT RANK() OVER (PARTITION BY region ORDER BY id), COUNT(*) OVER () FROM sales ORDER BY region, id LIMIT 5")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM counted ORDER BY region, product, id LIMIT 5",
        "SELECT * FROM counted ORDER BY region, product, id",
        "SELECT *, ROW_NUMBER() OVER (ORDER BY region, product, id) FROM counted ORDER BY id",
    ],
    ids=["limit", "order", "numbers"],
)
def test_Q25_an_order_holds_over_two_windows(up, sql):
    """ORDER BY, LIMIT and a third window keep their whole order over two windows that share its first keys."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    cluster.both(
        """CREATE VIEW counted AS SELECT region, product, id, COUNT(*) OVER (PARTITION BY region, product ORDER BY id) AS within,
           COUNT(*) OVER (ORDER BY region) AS so_far FROM sales WHERE id % 400 < 3"""
    )
    cluster.check("SELECT * FROM counted ORDER BY id LIMIT 5", ordered=True)
    cluster.check(sql, ordered=True)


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


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT * FROM (SELECT r.state, r.id FROM orders o JOIN refunds r ON r.id = o.id UNION ALL SELECT state, id FROM orders
           UNION ALL SELECT state, price FROM orders) entries WHERE state = 'a'""",
        """SELECT * FROM (SELECT id FROM orders UNION ALL SELECT id FROM (SELECT id FROM orders UNION ALL SELECT price FROM orders))
           entries WHERE id > 1""",
    ],
    ids=["column", "type"],
)
def test_Q27_a_filter_over_three_branches_tests_the_column_that_they_give(up, sql):
    """Over a UNION ALL whose third branch has a wider type, a filter tests `r.state` in a branch that gives that, and not `o.state`."""
    cluster = with_orders(up)
    cluster.load("refunds", "SELECT i * 7 AS id, chr(97 + (i % 3)::INTEGER) AS state FROM range(50) t(i)")
    cluster.check(sql.replace("price", "id"))
    cluster.check(sql)


@pytest.mark.parametrize("value", ["b.boxes * b.price", "s.boxes * s.price"], ids=["wrong", "internal"])
def test_Q28_an_outer_join_gives_the_key_of_the_side_that_is_named(up, value):
    """`SELECT s.id, .. FROM billed b FULL JOIN shipped s .. WHERE b.id IS NULL` gives `s.id`, and not `b.id`."""
    cluster = up(FLAGS)
    for table, rows in (("billed", 3), ("shipped", 6)):
        cluster.load(table, f"SELECT i AS id, i + 1 AS boxes, i + 10 AS price FROM range({rows}) t(i)")
    unbilled = "SELECT s.id, {} FROM billed b FULL JOIN shipped s ON b.id = s.id WHERE b.id IS NULL"
    cluster.check(unbilled.format(value.replace("*", ",")))
    cluster.check(unbilled.format(value))


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT region, id, ROW_NUMBER() OVER (ORDER BY region, id, day), MAX(day) OVER (PARTITION BY region ORDER BY id)
           FROM sales ORDER BY region, id LIMIT 5""",
        """SELECT MAX(place), MAX(total) FROM (SELECT total, RANK() OVER (PARTITION BY year, region ORDER BY id) AS place
           FROM (SELECT id, region, 2026 AS year, COUNT(*) OVER () AS total FROM sales))""",
        """SELECT s.day, s.total FROM (SELECT day, region, COUNT(*) OVER () AS total FROM sales) s
           JOIN (SELECT DISTINCT region FROM sales WHERE id = 1) r ON r.region = s.region ORDER BY s.day, s.total""",
    ],
    ids=["sorted", "constant", "join"],
)
def test_Q29_a_query_with_windows_reaches_exact(up, sql):
    """No window or sort counts on an order or a constant that a shuffle or a join has lost."""
    cluster = up(FLAGS)
    cluster.load("sales", SALES, "--shard-key id")
    cluster.check(sql)


def test_Q30_ordering_a_union_by_a_later_branchs_name_is_no_panic(up):
    """`SELECT a .. UNION ALL SELECT b .. ORDER BY b` is no internal error."""
    check_unless_refused(with_orders(up), "SELECT id FROM orders UNION ALL SELECT kind FROM orders ORDER BY kind")
