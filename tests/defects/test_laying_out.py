"""How side files are made and kept: through relays, in turn with queries, until a cancel, and by repair."""

import re
import shutil
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, assert_same, eventually
from test_sick_disks import faulty  # noqa: F401

JOIN = "SELECT q.kind, SUM(e.v * q.cost) FROM events e JOIN quotes q ON q.id = e.quote GROUP BY 1"


@pytest.mark.apart
def test_a_cancel_stops_laying_out_and_a_query_that_ends_lets_it_finish(up):
    cluster = up("--workers 1 --partitions 32", BALLPARK_REPLICATED_ROWS="1000")
    events = "SELECT i AS id, i % 97 AS v, (hash(i) % 1000000)::BIGINT AS quote FROM range(8000000) r(i)"
    quotes = "SELECT i AS id, i % 5 AS kind, i % 89 AS cost FROM range(1000000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", quotes, "--shard-key id")

    def side_files():
        return len(list(cluster.dir.glob("data/*/side/*.side")))

    for _ in cluster.updates(JOIN, max_step=0.001):
        if side_files():
            break
    time.sleep(2)
    made = side_files()
    time.sleep(1)
    assert side_files() == made

    assert cluster.last(JOIN, until=0.5)["state"] == "stopped"
    eventually(lambda: "laid out: 100%" in str(cluster.sql("SHOW PROJECTIONS")), 180)


def test_many_workers_learn_a_partners_outliers_after_each_change_and_a_loss(up):
    """Beyond 32 workers, the list of them goes through relays."""
    cluster = up("--workers 36 --partitions 64", BALLPARK_REPLICATED_ROWS="1000")
    events = "SELECT i AS id, i % 97 AS v, (hash(i) % 600000)::BIGINT AS quote FROM range(700000) r(i)"
    quotes = "SELECT i AS id, i % 5 AS kind, IF(i % 9973 = 0, 90000, i % 89) AS cost FROM range(600000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", quotes, "--shard-key id")
    for number in range(2):
        cluster.both(f"UPDATE quotes SET cost = 500000 WHERE id = {number + 1}")
        assert cluster.last(JOIN, until=0.9, max_step=0.25, seconds=300)["state"] == "stopped"
        cluster.kill(f"worker-{number}")


#: Some events have no quote, some name one that does not exist, and a few quotes are far busier than the rest.
EVENTS = """SELECT i AS id, i % 97 AS v,
    CASE WHEN i % 17 > 0 THEN hash(i) % IF(i % 9 = 0, 50, 110000) END::BIGINT AS quote FROM range(300000) r(i)"""
QUOTES = "SELECT i AS id, 'kind ' || i % 5 AS kind, NULLIF(i % 89, 7) AS cost FROM range(100000) r(i)"
#: Those above are a small load, which each worker fetches and seeks in. These lie in partitions.
MANY_QUOTES = f"{QUOTES} UNION ALL SELECT i, 'unused', 1 FROM range(200000, 400000) r(i)"
LEFT_JOIN = (
    "SELECT kind, COUNT(*), COUNT(q.id), SUM(v * cost) FROM events e LEFT JOIN quotes q ON q.id = e.quote GROUP BY 1"
)


def filled(up: Callable[..., Cluster], flags: str, shard_key: str = "id", quotes: str = QUOTES) -> Cluster:
    cluster = up(flags, BALLPARK_REPLICATED_ROWS="1000")
    cluster.load("events", EVENTS, f"--shard-key {shard_key}")
    cluster.load("quotes", quotes, "--shard-key id")
    return cluster


def is_laid_out(cluster: Cluster) -> bool:
    return "laid out: 100%" in str(cluster.sql("SHOW PROJECTIONS"))


def seeking_stages(cluster: Cluster) -> int:
    return int(re.findall(r"ballpark_seeking_stages_total (\d+)", cluster.http("GET", "/metrics").read().decode())[0])


def test_relays_serve_queries_that_take_turns_and_outlast_a_loss(up: Callable[..., Cluster]) -> None:
    cluster = filled(up, "--workers 36 --partitions 64", quotes=MANY_QUOTES)
    wanted = cluster.duckdb.execute(LEFT_JOIN).fetchall()
    cluster.kill("worker-3")
    with ThreadPoolExecutor(8) as analysts:
        for rows in analysts.map(lambda _: cluster.sql(LEFT_JOIN, seconds=300), range(8)):
            assert_same(rows, wanted)
    assert seeking_stages(cluster) > 0

    cluster.start("worker-3")
    eventually(lambda: cluster.check(LEFT_JOIN) or is_laid_out(cluster), 180)
    stages = seeking_stages(cluster)
    cluster.check(LEFT_JOIN)
    assert seeking_stages(cluster) == stages


def test_a_dealt_table_that_is_sharded_by_the_key_seeks_only_where_it_lies(up: Callable[..., Cluster]) -> None:
    cluster = filled(up, "--workers 4 --partitions 8 --copies 2", shard_key="quote", quotes=MANY_QUOTES)
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events")
    assert "is stored beside" in str(cluster.sql(f"EXPLAIN {LEFT_JOIN}"))
    first = cluster.last(LEFT_JOIN)
    assert_same(first["rows"], cluster.duckdb.execute(LEFT_JOIN).fetchall())
    # The keys alone would take eight bytes each, and half of them would be sent.
    assert first["bytes_moved"] < 2 * 100_000


def test_repair_brings_side_files_and_the_changes_that_they_need(up: Callable[..., Cluster]) -> None:
    cluster = filled(up, "--workers 3 --partitions 4 --copies 2")
    eventually(lambda: cluster.check(LEFT_JOIN) or is_laid_out(cluster))
    cluster.both("UPDATE quotes SET cost = 1000 WHERE id = 3")
    folder = cluster.dir / "data/worker-1"
    files = {path.name for path in folder.glob("side/*.side")}
    assert files

    cluster.kill("worker-1")
    shutil.rmtree(folder)
    cluster.start("worker-1")
    # No query is asked, so nothing is laid out anew.
    eventually(lambda: files <= {path.name for path in folder.glob("side/*.side")}, 120)
    assert list(folder.glob("side/*.changes"))
    cluster.kill("worker-0")
    cluster.check(LEFT_JOIN)


def test_side_files_are_put_in_dealt_order_and_not_sought_again(up: Callable[..., Cluster]) -> None:
    cluster = filled(up, "--workers 2 --partitions 4 --copies 1 --coordinator-flag=--projection-budget=1000")

    def marks() -> list[str]:
        return [path.name.split(".")[2] for path in cluster.dir.glob("data/*/side/*.side")]

    assert cluster.last(LEFT_JOIN, until=0.5)["state"] in ("stopped", "exact")
    eventually(lambda: is_laid_out(cluster))
    before = marks()
    # No event has this key, so the files stay current. One that was sought anew would have the new mark.
    cluster.both("INSERT INTO quotes VALUES (900000, 'late', 1)")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events")
    eventually(lambda: cluster.check(LEFT_JOIN) or marks().count(before[0]) == 2 * len(before))
    cluster.check(LEFT_JOIN)


DEAL = "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events"


def test_a_table_that_has_just_been_dealt_is_read_from_its_earlier_side_files(up: Callable[..., Cluster]) -> None:
    flags = "--workers 2 --partitions 4 --copies 1 --coordinator-flag=--projection-budget=1000"
    cluster = filled(up, flags, quotes=MANY_QUOTES)
    seeking = cluster.last(LEFT_JOIN)["bytes_moved"]
    eventually(lambda: is_laid_out(cluster))
    cluster.both("UPDATE quotes SET cost = 60 WHERE id = 3")
    cluster.sql(DEAL)
    first = cluster.last(LEFT_JOIN)
    assert_same(first["rows"], cluster.duckdb.execute(LEFT_JOIN).fetchall())
    assert first["bytes_moved"] < seeking / 10


def test_one_small_query_has_every_segment_dealt_and_the_estimate_stays(up: Callable[..., Cluster]) -> None:
    """The partner's outliers are searched for in the stored order while the key has no file, and then in the dealt one."""
    cluster = up("--workers 1 --partitions 8", BALLPARK_REPLICATED_ROWS="1000", BALLPARK_PROJECTION_BUDGET="1000")
    events = "SELECT i AS id, i % 97 AS v, (hash(i) % 100000)::BIGINT AS quote FROM range(3000000) r(i)"
    quotes = "SELECT i AS id, i % 5 AS kind, IF(i % 9973 = 0, 90000, i % 89) AS cost FROM range(100000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", quotes, "--shard-key id")
    cluster.sql(DEAL)

    def estimate() -> list:
        last = cluster.last(JOIN, until=0.5, seed=5, max_step=0.01)
        assert last["state"] == "stopped" and last["rows_read"] < 3_000_000 / 8
        return last["rows"]

    def files_by_segment() -> list[int]:
        return list(Counter(path.name.split(".")[0] for path in cluster.dir.glob("data/*/side/*.side")).values())

    cold = estimate()
    # Each has two columns of its own and two of the partner's, and perhaps the join's flag.
    eventually(lambda: is_laid_out(cluster) and len(files_by_segment()) == 8 and min(files_by_segment()) >= 4, 120)
    cluster.manage("down")
    cluster.manage("up")
    assert estimate() == cold


def test_only_a_narrow_filter_has_a_table_copied(up: Callable[..., Cluster]) -> None:
    cluster = up("--workers 1 --partitions 2 --coordinator-flag=--projection-budget=1000")
    events = "SELECT i AS id, i % 7 AS g, (hash(i) % 900)::INTEGER AS v FROM range(1100000) r(i)"
    cluster.load("events", events, "--shard-key id")

    def layouts_after(condition: str, wanted: str) -> str:
        for _ in range(6):
            cluster.sql(f"SELECT g, SUM(v) FROM events WHERE {condition} GROUP BY 1")
        return eventually(lambda: wanted in (shown := str(cluster.sql("SHOW PROJECTIONS"))) and shown)

    assert "cluster_by" not in layouts_after("v > 100", "dealt = true")
    layouts_after("v > 800", "cluster_by")


def test_one_worker_that_answers_pulses_and_no_seek_holds_up_no_other(faulty: Callable[..., Cluster]) -> None:  # noqa: F811
    """It is a holder and a relay, and for some segments it may be the one that is asked first."""
    cluster = filled(faulty, "--workers 36 --partitions 64", quotes=MANY_QUOTES)
    eventually(lambda: cluster.check(LEFT_JOIN) or is_laid_out(cluster), 180)
    others = [path for path in cluster.dir.glob("data/*/side/*.side") if path.parts[-3] != "worker-3"]
    cluster.manage("down")
    for folder in cluster.dir.glob("data/*/side"):
        shutil.rmtree(folder)
    cluster.harm("worker-3", "stalled")
    cluster.manage("up")
    cluster.check(LEFT_JOIN, seconds=300)
    eventually(lambda: all(path.exists() for path in others), 180)
    cluster.mend()
