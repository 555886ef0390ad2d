"""Partitions, groups, subqueries and pages that do not fit in memory."""

from pathlib import Path

import pytest
from harness import assert_same, eventually
from test_liveness import restart, start  # noqa: F401

# No first attempt has room for this, so the rest of a query that holds it is run as one that must spill.
TOO_WIDE = """(SELECT MAX(length(w) + n) FROM
              (SELECT w, COUNT(*) OVER () AS n FROM (SELECT repeat('x', 1000) || id AS w FROM t)))"""
WHOLE = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    # Two large partitions, one of them NULL's, among very many small ones.
    keys = "CASE i % 3 WHEN 0 THEN 9000 WHEN 1 THEN i // 20 END AS k, if(i % 4 = 0, i // 50, nullif(i % 4, 1) * 999) AS tie"
    values = "if(i % 7 > 1, (hash(i) % 1000)::INT, NULL) AS x, md5(i::TEXT) AS s"
    cluster.load("t", f"SELECT i AS id, {keys}, {values} FROM range(300000) r(i)", "--shard-key id")
    return cluster


@pytest.mark.parametrize(
    "over, calls",
    [
        (
            "PARTITION BY k",
            ["SUM(x) FILTER (WHERE id > 9) OVER ({})", "MAX(s) OVER ({})", "COUNT(DISTINCT x) OVER ({})"],
        ),
        (
            "PARTITION BY k ORDER BY tie DESC NULLS FIRST",
            [
                "PERCENT_RANK() OVER ({})",
                "RANK() OVER ({})",
                "CUME_DIST() OVER ({})",
                "SUM(x) OVER ({})",
                "LAST_VALUE(tie) OVER ({})",
            ],
        ),
        (
            "ORDER BY id",
            [
                "NTILE(7) OVER ({})",
                "LAG(s) OVER ({})",
                f"NTH_VALUE(x, 20000 IGNORE NULLS) OVER ({{}} {WHOLE})",
                f"LAST_VALUE(s) OVER ({{}} {WHOLE})",
                "NTH_VALUE(x, 5000) OVER ({})",
                "SUM(x) OVER ({} ROWS BETWEEN 2 PRECEDING AND UNBOUNDED FOLLOWING)",
            ],
        ),
    ],
    ids=["totals", "ties", "places"],
)
def test_a_window_that_spills_gives_the_same_values(cluster, over, calls):
    items = ", ".join(f"{call.format(over)} AS v{at}" for at, call in enumerate(calls))
    sums = ", ".join(f"SUM({'ascii' * ('(s)' in call)}(v{at}) * sqrt(id))" for at, call in enumerate(calls))
    sql = f"{sums} FROM (SELECT id, {items} FROM t)"
    assert_same(cluster.sql(f"SELECT {TOO_WIDE}, {sql}"), cluster.duckdb.execute(f"SELECT 301006, {sql}").fetchall())


def test_rows_that_tie_in_a_windows_order_spill(cluster):
    rows = "SELECT w, COUNT(*) OVER (ORDER BY id > 9) AS n FROM (SELECT id, repeat('x', 1000) || id AS w FROM t)"
    assert cluster.sql(f"SELECT MAX(length(w) + n), MIN(n) FROM ({rows})") == [[301006, 10]]


def test_W75_a_long_frame_that_slides_spills(cluster):
    call = "COUNT(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 300000 FOLLOWING)"
    rows = f"SELECT w, {call} AS n FROM (SELECT id, repeat('x', 1000) || id AS w FROM t)"
    assert cluster.sql(f"SELECT MAX(length(w) + n) FROM ({rows})") == [[301001]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one of its sides must fit on a node")
def test_W75_a_join_with_no_equality_spills(cluster):
    wide = "(SELECT id || repeat('x', 2000) AS w FROM t)"
    sql = f"SELECT a.w < b.w FROM {wide} a JOIN {wide} b ON a.w < b.w LIMIT 1"
    assert cluster.sql(sql, without=["estimates"]) == [[True]]


def test_the_percentiles_of_one_large_group_spill(up):
    cluster = up("--workers 2 --layout fixed --worker-flag=--exact-memory=16 --coordinator-flag=--exact-memory=16")
    values = "nullif(hash(i) % 10000000000, 7)::DECIMAL(20, 2) AS x, if(i < 100, i % 30, NULL) AS k"
    cluster.load("t", f"SELECT i AS id, {values} FROM range(2400000) r(i)", "--shard-key id")
    calls = "MEDIAN(x), quantile_disc(x, 0.3), quantile_cont(x, 0), quantile_cont(x, 1), quantile_disc(x, -0.01)"
    cluster.check(
        f"SELECT k, {calls}, MEDIAN(id) FILTER (WHERE id % 1000 < 3), COUNT(*) FROM t GROUP BY k", without=["estimates"]
    )


def test_a_query_that_spills_does_without_the_one_worker_that_has_no_disk_for_it(start):  # noqa: F811
    cluster = start(
        "--workers 3 --layout fixed --worker-flag=--exact-memory=16 --coordinator-flag=--exact-memory=16 --coordinator-flag=--exact-spill=1"
    )
    cluster.load("t", "SELECT i AS id FROM range(900000) r(i)", "--shard-key id")
    cluster.variables["BALLPARK_EXACT_SPILL"] = "1"
    restart(cluster, "worker-0")
    rows = "SELECT RANK() OVER (PARTITION BY id % 1000 ORDER BY w) AS n FROM (SELECT id, id || repeat('x', 200) AS w FROM t)"
    assert cluster.sql(f"SELECT MAX(n) FROM ({rows})") == [[900]]


def test_AF02_a_not_in_keeps_no_rows_in_memory_whatever_its_subquery_holds(cluster):
    wide = "(SELECT nullif(id, 5) || repeat('x', 1000) AS w FROM t)"
    among = "SELECT nullif(id, 1) || repeat('x', 1000) FROM t WHERE"
    for test, count in [("id < 0", 300_000), ("id < 3", 0), ("id > 250000", 250_000)]:
        assert cluster.sql(f"SELECT COUNT(*) FROM {wide} WHERE w NOT IN ({among} {test})", without=["estimates"]) == [
            [count]
        ]


def test_W40_a_scan_of_very_long_texts_keeps_within_a_workers_memory(start):  # noqa: F811
    cluster = start("--workers 1 --layout fixed --worker-flag=--threads=4")
    for first in range(0, 1536, 256):
        cluster.load("p", f"SELECT repeat(md5(i::TEXT), 7000) AS s FROM range({first}, {first + 256}) r(i)")
    cluster.variables["BALLPARK_MEMORY"] = "384"
    restart(cluster, "worker-0")
    for without in [[], ["estimates"]]:
        assert cluster.sql("SELECT AVG(length(s)) FROM p", without=without) == [[224_000]]
    assert cluster.sql("SELECT length(MAX(s)) FROM p", without=["estimates"]) == [[224_000]]
    assert cluster.peak["worker-0"] <= 384


def test_a_scan_of_very_long_joined_texts_keeps_within_a_workers_memory(start):  # noqa: F811
    cluster = start("--workers 1 --partitions 1 --layout fixed --worker-flag=--threads=2")
    cluster.load("docs", "SELECT i AS k, repeat(md5(i::TEXT), 3500) AS s FROM range(256) r(i)", "--shard-key k")
    cluster.load("t", "SELECT i AS id, i % 256 AS k FROM range(8192) r(i)", "--shard-key id")
    cluster.variables["BALLPARK_MEMORY"] = "384"
    restart(cluster, "worker-0")
    sql = "SELECT AVG(length(s) + id % 2) FROM t JOIN docs USING (k)"
    assert "columns" in str(cluster.sql(f"EXPLAIN {sql}"))
    assert cluster.sql(sql) == [[112_000.5]]
    assert cluster.peak["worker-0"] <= 384


def test_MG01_an_attempt_that_has_been_ended_takes_in_and_spills_no_more_rows(up):
    limits = "--coordinator-flag=--exact-memory=16 --coordinator-flag=--exact-spill=32"
    cluster = up(f"--workers 1 --partitions 1 --layout fixed {limits}")
    cluster.load("t", "SELECT i AS id, i % 5 AS k FROM range(40000) r(i)", "--shard-key id")
    cluster.load("docs", "SELECT i AS k, repeat('page ' || i || ' ', 150000) AS body FROM range(5) r(i)")
    node = cluster.nodes["coordinator-0"]

    def written():
        return int(Path(f"/proc/{node['pid']}/io").read_text().split("wchar:")[1].split()[0])

    def has_left():
        spills = list(Path(node["data_dir"], "exact-spill").iterdir())
        assert written() - at_its_end < 32 << 20
        return not spills

    sql = "SELECT MAX(length(m)) FROM (SELECT id, MAX(body) AS m FROM t JOIN docs USING (k) GROUP BY id)"
    assert cluster.failure(sql, without=["estimates"])["code"] == "too_large_to_spill"
    at_its_end = written()
    eventually(has_left)
