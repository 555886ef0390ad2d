"""Statements and loads that are large or long: hot keys, columns that are added meanwhile, and feeds beside them."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from harness import eventually
from test_limits import Feed, mebibytes, send


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --coordinators 2 --partitions 4 --layout fixed")
    cluster.load("a", "SELECT i AS id, NULLIF(i % 7, 3) AS k, i % 4 AS x FROM range(20) r(i)")
    cluster.load("b", "SELECT i AS id, NULLIF(i % 5, 1) AS j, i % 3 AS y FROM range(12) r(i)")
    cluster.load("nothing", "SELECT 1::BIGINT AS z WHERE false")
    cluster.load("hot", "SELECT i AS id, 7::BIGINT AS k FROM range(400000) r(i)", "--shard-key id")
    return cluster


def made(cluster, name, select, flags="--shard-key id"):
    cluster.sql(f"DROP TABLE IF EXISTS {name}")
    cluster.duckdb.execute(f"DROP TABLE IF EXISTS {name}")
    cluster.load(name, select, flags)


@pytest.mark.parametrize(
    "rest",
    [
        "a",
        "nothing",
        "a, nothing WHERE a.k = t.k",
        "a WHERE t.n > 50",
        "a WHERE a.k = t.k AND x = 1 AND n < 70",
        "a WHERE (a.k = t.k AND (a.id > t.id))",
        "a WHERE a.k = t.k AND a.id <> t.id AND a.x < t.j",
        "a WHERE a.k = t.k OR a.id = t.id",
        "a WHERE a.k IS NOT DISTINCT FROM t.k AND x = 3",
        "a WHERE a.k + t.j = 9",
        "a, b WHERE a.k = t.k AND b.j = t.j AND y = 2",
        "a, b WHERE a.k = t.k AND b.id = a.id + 9 AND y = 1",
        "a, b WHERE a.k = t.k AND b.j = t.j AND x + y = 5",
        "a LEFT JOIN b ON b.id = a.id WHERE a.k = t.k AND b.id IS NULL AND x = 0",
        "t AS other WHERE other.k = t.k AND other.id < t.id",
        "(SELECT k, COUNT(*) AS c FROM a GROUP BY k) g WHERE g.k = t.k AND c = 2",
        "(SELECT COUNT(*) AS c FROM nothing) g WHERE c = t.k",
        "(SELECT k FROM a ORDER BY id LIMIT 2) g WHERE g.k = t.k",
        "(SELECT k, ROW_NUMBER() OVER (ORDER BY id) AS nth FROM a) g WHERE g.k = t.k AND nth = 5",
        "(VALUES (1), (2), (2)) v(w) WHERE w = t.k",
        "a WHERE a.k = t.k AND a.id IN (SELECT j FROM b)",
        "a WHERE a.k = t.k AND NOT EXISTS (SELECT 1 FROM b WHERE b.j = t.j)",
        "a WHERE a.k = t.k AND a.id > (SELECT MAX(id) + 6 FROM b)",
    ],
)
def test_a_delete_using_takes_the_rows_that_its_join_has(cluster, rest):
    made(cluster, "t", "SELECT i AS id, NULLIF(i % 9, 8) AS k, i % 6 AS j, i AS n FROM range(90) r(i)")
    cluster.both(f"DELETE FROM t USING {rest}")
    cluster.check("SELECT id FROM t")


def test_a_name_that_two_tables_of_a_delete_have_is_still_refused(cluster):
    made(cluster, "t", "SELECT 1::BIGINT AS id, 1::BIGINT AS k")
    assert cluster.run("query", "DELETE FROM t USING a WHERE k = 1", check=False).returncode
    cluster.check("SELECT id FROM t")


# Each has 40 billion pairs or more.
@pytest.mark.parametrize(
    "statement, outcome",
    [
        ("DELETE FROM t USING hot h WHERE h.k = t.k", "deleted 100000 rows"),
        ("DELETE FROM t USING hot h, hot g WHERE h.k = t.k AND g.k = t.k AND g.id > t.id", "deleted 100000 rows"),
        ("DELETE FROM t USING hot h, a WHERE h.k = t.k AND a.id = h.k", "deleted 100000 rows"),
        ("UPDATE t SET n = h.id FROM hot h WHERE h.k = t.k", "matched_twice"),
        ("MERGE INTO t USING hot h ON h.k = t.k WHEN MATCHED THEN DELETE", "matched_twice"),
        (
            (
                "MERGE INTO t USING hot h ON h.k = t.k WHEN MATCHED THEN UPDATE SET n = 1 "
                "WHEN NOT MATCHED THEN INSERT VALUES (h.id, h.k, 1) WHEN NOT MATCHED BY SOURCE THEN DELETE"
            ),
            "matched_twice",
        ),
        ("MERGE INTO t USING hot h ON h.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (h.id, h.k, 1)", "merged 0 rows"),
        ("MERGE INTO t USING hot h ON h.k = t.k WHEN NOT MATCHED BY SOURCE THEN DELETE", "merged 100000 rows"),
        (
            "MERGE INTO t USING hot h ON h.k = t.k WHEN MATCHED AND h.id = 5 THEN UPDATE SET n = 1",
            "merged 100000 rows",
        ),
        pytest.param(
            "MERGE INTO t USING hot h ON h.k = t.k WHEN MATCHED AND h.id = 5 THEN UPDATE SET n = 1 "
            "WHEN NOT MATCHED THEN INSERT VALUES (h.id, h.k, 1)",
            "merged 100000 rows",
            marks=[pytest.mark.slow, pytest.mark.xfail(reason="JS11: an outer join tries pairs that no WHEN takes")],
        ),
    ],
)
def test_JS11_no_statement_lists_the_pairs_of_a_hot_key(cluster, statement, outcome):
    made(cluster, "t", "SELECT i AS id, 7 + i % 2 AS k, 0::BIGINT AS n FROM range(200000) r(i)")
    last = cluster.last(statement, seconds=30)
    assert (last["rows"][0][0] if last["state"] == "exact" else last["error"]["code"]) == outcome


def test_a_merge_inserts_more_rows_than_its_tables_have(cluster):
    made(cluster, "t", "SELECT 0::BIGINT AS id")
    source = "(SELECT 3 * h.id + a.id AS id FROM hot h, a WHERE a.id < 3)"
    merge = f"MERGE INTO t USING {source} s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)"
    assert cluster.sql(merge) == [["merged 1199999 rows"]]
    assert cluster.sql("SELECT COUNT(DISTINCT id), COUNT(*) FROM t") == [[1200000, 1200000]]


def stage(cluster, ids):
    rows, body = pa.table({"id": ids}), pa.BufferOutputStream()
    with pa.ipc.new_stream(body, rows.schema) as writer:
        writer.write_table(rows)
    cluster.http("POST", "/v1/tables/t/load?staging=0123456789ab", body.getvalue().to_pybytes())


def publish(cluster, replacing):
    staged = json.load(cluster.http("GET", "/v1/tables/t%20(loading%200123456789ab)/sources?load_id=job"))
    request = {"staging": "0123456789ab", "digest": staged["provenance"]["digest"], "load_id": "job"}
    cluster.http("POST", "/v1/tables/t/publish", request | {"new_files_only": False, "replacing": replacing})


@pytest.mark.parametrize("flags", ["--shard-key id", "--primary-key id"])
@pytest.mark.parametrize("replacing, kept", [(None, [1, 2]), ("All", []), ({"Where": "id > 1"}, [1])])
def test_N36_a_long_load_goes_on_while_columns_are_added(cluster, flags, replacing, kept):
    made(cluster, "t", "SELECT i AS id FROM range(1, 3) r(i)", flags)
    stage(cluster, [3, 4])
    cluster.sql("ALTER TABLE t ADD COLUMN first INTEGER DEFAULT 7")
    stage(cluster, [5])
    cluster.sql("ALTER TABLE t ADD COLUMN second TEXT")
    publish(cluster, replacing)
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [[it, 7, None] for it in [*kept, 3, 4, 5]]


def test_N36_a_replacement_goes_on_while_columns_are_added(cluster):
    made(cluster, "t", "SELECT i AS id FROM range(200000) r(i)")
    stage(cluster, [0])
    added = 0
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish, cluster, {"Where": "id % 3 = 0"})
        while added < 20 and not publishing.done():
            cluster.sql(f"ALTER TABLE t ADD COLUMN c{(added := added + 1)} INTEGER DEFAULT 1")
        publishing.result()
    assert cluster.sql(f"SELECT SUM(c{added})::BIGINT FROM t") == [[133334]]


FEEDS = {
    "loads": lambda cluster, number: send(cluster, "t", {"id": [-number], "k": [-1], "n": [0]}, f"load-{number}"),
    "updates": lambda cluster, _: cluster.sql("UPDATE t SET k = k + 1 WHERE id = 5"),
}
MERGE = """MERGE INTO t USING (SELECT id + 1 AS id FROM hot) h ON h.id = t.id
    WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (h.id, 0, 1)"""


@pytest.mark.parametrize(
    "feed, flags", [("loads", "--shard-key id"), ("updates", "--shard-key id"), ("updates", "--primary-key id")]
)
def test_JS04_a_merge_that_was_overtaken_runs_only_once_more(cluster, feed, flags):
    """The feed goes through the other coordinator."""
    made(cluster, "t", "SELECT i AS id, 0::BIGINT AS k, 0::BIGINT AS n FROM range(1, 300000) r(i)", flags)
    with Feed(lambda number: FEEDS[feed](cluster, number), clients=2) as writers:
        eventually(lambda: len(writers.acknowledged) > 3)
        last = cluster.last(MERGE, url=cluster.urls[1])
        ended = time.monotonic()
        eventually(lambda: writers.acknowledged[-1] > ended)
    assert last["rows"] == [["merged 400000 rows"]] and not writers.errors
    lines = [line for line in cluster.log("coordinator-1").splitlines() if last["query_id"] in line]
    assert sum("an exact attempt begins" in line for line in lines) <= 2
    assert cluster.sql("SELECT SUM(n)::BIGINT FROM t") == [[400000]]


@pytest.mark.slow
@pytest.mark.xfail(strict=False, reason="JS03: a small coordinator grows at each checkpoint of a wide feed")
def test_JS03_a_wide_feed_keeps_a_small_coordinator_within_its_memory(up):
    cluster = up("--workers 2 --coordinator-flag=--memory=250")
    with Feed(lambda load: send(cluster, "t", {f"c{n}": [load * n, n] for n in range(1000)}, f"load-{load}")) as feed:
        while len(feed.acknowledged) < 2000 and time.monotonic() < feed.began + 170:
            assert mebibytes(cluster.nodes["coordinator-0"]["pid"]) <= 250, f"after {len(feed.acknowledged)} loads"
            time.sleep(0.02)
