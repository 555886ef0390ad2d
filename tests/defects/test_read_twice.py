"""Rows that may be any of several, or a float's last digit, are the same wherever one query reads them."""

import contextlib

import pytest
from harness import Refused, holds


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 3 --partitions 8")
    cluster.duckdb.execute("SET threads = 1; SELECT setseed(0.5)")
    events = "i AS id, i // 4 AS k, i % 500 AS lane, 100 AS at, (random() * 1000)::INT AS x, random() * 1000 AS f"
    cluster.load("events", f"SELECT {events} FROM range(300000) t(i)", "--shard-key k")
    for table, since in [("untied", "i // 500"), ("tied", "0")]:
        rates = f"i AS rate_id, i % 500 AS lane, {since} AS since, (random() * 1000)::INT AS rate"
        cluster.load(table, f"SELECT {rates} FROM range(10000) t(i)")
    return cluster


def priced(rates):
    return f"SELECT e.lane, f, rate_id, rate FROM events e ASOF JOIN {rates} r ON e.lane = r.lane AND e.at >= r.since"


def assert_estimates_hold(cluster, sql):
    """Of the first column. Where all is well, three half-widths are missed less than once in a million runs."""
    *estimates, last = cluster.updates(sql, max_step=0.2)
    assert last["state"] == "exact", last
    for cell in (row[0] for update in estimates for row in update["rows"]):
        if isinstance(cell, dict) and None not in cell.values():
            width = cell["high"] - cell["low"]
            assert holds({"low": cell["low"] - width, "high": cell["high"] + width}, last["rows"][0][0]), last["rows"]


@pytest.mark.parametrize(
    "difference",
    [
        "WITH p AS ({}) SELECT (SELECT SUM(rate) FROM p) - (SELECT SUM(rate) FROM p WHERE rate_id >= 0)",
        "SELECT COUNT(rate_id) FROM (SELECT *, MIN(rate) OVER (PARTITION BY lane) AS m FROM ({})) WHERE rate < m",
    ],
    ids=["cte", "window"],
)
def test_KA07_an_asof_join_has_the_same_rows_wherever_it_is_read(cluster, difference):
    assert cluster.sql(difference.format(priced("untied"))) == [[0]]
    assert cluster.sql(difference.format(priced("tied"))) == [[0]]


def test_KA08_the_estimates_of_an_asof_join_hold_its_exact_answer(cluster):
    for rates in ["untied", "tied"]:
        assert_estimates_hold(cluster, f"SELECT SUM(rate), arg_max(rate_id, f) FROM ({priced(rates)})")


def test_KA09_a_total_of_floats_is_the_same_wherever_its_cte_is_used(cluster):
    for column in ["x", "f"]:
        total = f"SELECT SUM({column}) AS total, COUNT(*) AS n FROM events"
        sql = f"WITH t AS ({total}) SELECT COUNT(*) FROM t a, t b WHERE a.total = b.total AND b.n > 0"
        assert [cluster.sql(sql, max_step=0.2) for _ in range(40)] == [[[1]]] * 40


@pytest.mark.parametrize("aggregates", ["MEDIAN(x)", "AVG(x), STDDEV(f)"])
def test_KA10_estimates_over_any_value_hold_the_exact_answer(cluster, aggregates):
    for pick in ["MIN", "ANY_VALUE"]:
        keys = f"SELECT k, {pick}(x) AS x, {pick}(f) AS f FROM events GROUP BY k"
        assert_estimates_hold(cluster, f"SELECT {aggregates} FROM ({keys})")


@pytest.mark.parametrize(
    "firsts",
    [
        "SELECT f FROM visits QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY {}) = 1",
        "SELECT k, arg_max(g, {}) AS f FROM visits GROUP BY k",
    ],
    ids=["row_number", "arg_max"],
)
def test_KA11_estimates_over_tied_first_rows_hold_the_exact_answer(up, firsts):
    cluster = up("--workers 3 --partitions 8")
    for day in range(2):
        visits = f"i // 2 AS k, 2 * i + {day} AS id, 0 AS at, 500 * {day} + random() * 100 AS f, random() * 1000 AS g"
        cluster.load("visits", f"SELECT {visits} FROM range(200000) t(i)", "--shard-key k")
    for order in ["id", "at"]:
        assert_estimates_hold(cluster, f"SELECT AVG(f), STDDEV(f) FROM ({firsts.format(order)})")


def test_KA12_a_merge_applies_one_clause_to_a_whole_row(cluster):
    def damaged_rows(table, sampling):
        cluster.sql(f"CREATE TABLE {table} AS SELECT id, 0 AS a, 0 AS b FROM events WHERE id < 1000")
        cluster.sql(f"CREATE VIEW {table}_sample AS SELECT id FROM events WHERE id < 1000 AND {sampling}")
        with contextlib.suppress(Refused):
            cluster.sql(
                f"MERGE INTO {table} t USING (SELECT id FROM events WHERE id < 1100) s ON s.id = t.id "
                f"WHEN MATCHED AND t.id IN (SELECT id FROM {table}_sample) THEN UPDATE SET a = 1, b = 1 "
                "WHEN NOT MATCHED THEN INSERT VALUES (s.id, 2, 2)"
            )
        return cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE id IS NULL OR (a = b) IS NOT TRUE")

    assert damaged_rows("even", "id % 2 = 0") == [[0]]
    assert damaged_rows("drawn", "random() < 0.5") == [[0]]


@pytest.mark.parametrize(
    "impossible",
    [
        "SELECT r FROM (SELECT id, {} AS r FROM events GROUP BY id, f HAVING r < 0.5) WHERE r >= 0.5",
        "SELECT r FROM (SELECT {} AS r FROM events QUALIFY r < 0.5 AND RANK() OVER (ORDER BY k) > 0) WHERE r >= 0.5",
        "SELECT b FROM (SELECT width_bucket({} * 3 - 1, 0, 1, 10) AS b FROM events) WHERE b < 0 OR b > 11",
        "SELECT a FROM (SELECT arg_max(IF({} < 0.5, x, NULL), id) AS a FROM events GROUP BY lane) WHERE a IS NULL",
    ],
    ids=["having", "qualify", "width_bucket", "arg_max"],
)
def test_KA13_a_random_value_is_drawn_once(cluster, impossible):
    assert cluster.sql(impossible.format("(f / 1000)") + " LIMIT 1") == []
    with contextlib.suppress(Refused):
        assert cluster.sql(impossible.format("random()") + " LIMIT 1") == []
