"""Broken promises that the checker in ../promises found under load, each reduced to its least."""

import json
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Refused, eventually, holds
from waits import within

PARTITIONED = ["cached_lookups", "sought_lookups", "gathered_lookups", "shuffled_joins"]


def workers(cluster):
    return [name for name in cluster.nodes if name.startswith("worker")]


def cores_in_use(cluster, seconds):
    def used(name):
        fields = Path(f"/proc/{cluster.nodes[name]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    before = sum(map(used, cluster.nodes))
    time.sleep(seconds)
    return (sum(map(used, cluster.nodes)) - before) / seconds


def test_P01_a_query_cannot_be_resumed_after_a_revoke(up):
    """Through another coordinator, the moment that the REVOKE has been acknowledged."""
    cluster = up("--workers 2 --coordinators 2")
    cluster.load("payroll", "SELECT i AS id, 1000 + i AS salary FROM range(100) t(i)")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    ada, (first, second), sql, shown = cluster.issue("ada"), cluster.urls, "SELECT * FROM payroll", 0
    for _ in range(10):
        cluster.sql("GRANT SELECT ON payroll TO ada", url=first)
        resume = next(cluster.updates(sql, token=ada, url=second))["resume"]
        cluster.sql("REVOKE SELECT ON payroll FROM ada", url=first)
        try:
            shown += bool(cluster.last(sql, token=ada, url=second, resume=resume)["rows"])
        except Refused as refusal:
            assert refusal.status == 403
        with pytest.raises(Refused, match="403"):
            cluster.last(sql, token=ada, url=second)
    assert not shown, f"{shown} of 10 resumes were answered after the REVOKE had been acknowledged"


def test_P02_a_partitioned_lookup_is_exact_after_the_partitions_grow(up):
    """A join, a growth of the partitions, the loss of one worker, and the same join."""
    cluster = up("--workers 3 --copies 2 --partitions 16 --layout fixed")
    cluster.load("quotes", "SELECT i * 1000003 AS id, i % 100 AS cost FROM range(100000) t(i)", "--shard-key id")
    cluster.load("events", "SELECT i AS id, i % 100000 * 1000003 AS quote FROM range(400000) t(i)", "--shard-key id")
    sql = "SELECT COUNT(*), SUM(q.cost) FROM events e JOIN quotes q ON q.id = e.quote"
    cluster.check(sql, without=PARTITIONED)
    cluster.run("grow", 32)
    for name in workers(cluster):
        cluster.kill(name)
        cluster.check(sql, without=PARTITIONED)
        cluster.start(name)


@pytest.mark.apart
def test_P03_a_resumed_query_is_exact_though_its_plan_has_changed(up):
    """A query loses its projection and begins again as a nested one. Its token is then resumed on the first plan."""
    cluster = up("--workers 3 --copies 1 --layout fixed")
    cluster.load(
        "visits", "SELECT i AS id, i % 4 AS kind, i // 4 % 5000 AS guest FROM range(800000) t(i)", "--shard-key id"
    )
    cluster.sql("CREATE PROJECTION by_guest WITH (shard_key = guest) AS SELECT guest, kind FROM visits")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    sql = "SELECT kind, COUNT(DISTINCT guest) FROM visits GROUP BY 1"
    cluster.check(sql)

    cluster.pause("worker-2")
    updates = cluster.updates(sql, max_step=0.1)
    next(update for update in updates if update["state"] == "waiting")
    cluster.sql("DROP PROJECTION by_guest")
    next(update for update in updates if update["state"] == "running")  # It has begun again.
    cluster.resume("worker-2")
    resume = next(update for update in updates if update["rows"])["resume"]
    updates.close()
    cluster.check(sql, max_step=0.1, resume=resume)


@pytest.mark.apart
def test_P03_a_query_is_exact_when_it_is_resumed_with_other_techniques(up):
    """With its projection it is a plain query, and without, a nested one. The token of either serves the other."""
    cluster = up("--workers 2 --layout fixed")
    visits = "SELECT i AS id, i % 4 AS kind, i // 4 % 5000 AS guest FROM range(800000) t(i)"
    cluster.load("visits", visits, "--shard-key id")
    cluster.sql("CREATE PROJECTION by_guest WITH (shard_key = guest) AS SELECT guest, kind FROM visits")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    sql = "SELECT kind, COUNT(DISTINCT guest) FROM visits GROUP BY 1"
    for before, after in ((["projections"], []), ([], ["projections"])):
        resume = next(it for it in cluster.updates(sql, max_step=0.1, without=before) if it["rows"])["resume"]
        cluster.check(sql, max_step=0.1, without=after, resume=resume)


@pytest.mark.parametrize("fault", ["one_worker", "outage"])
def test_P04_a_running_query_keeps_its_snapshot_beyond_the_history(up, fault):
    """A query outlasts `--history-seconds` on segments that were since replaced, and then meets a fault. Its files are still there."""
    cluster = up(
        "--workers 3 --copies 3 --layout fixed --coordinator-flag=--history-seconds=2 --worker-flag=--threads=1"
    )
    cluster.load("events", "SELECT i AS id, i % 4 AS lane FROM range(200000) t(i)", "--shard-key id")
    cluster.load("quotes", "SELECT i AS id, i % 4 AS lane FROM range(20000) t(i)", "--shard-key id")
    sql = "SELECT COUNT(*) FROM events e JOIN quotes q ON q.lane = e.lane AND sin(e.id + q.id) < 2"
    updates = cluster.updates(sql, without=["estimates"] if fault == "one_worker" else [], seconds=240)
    resume = next(updates)["resume"]
    cluster.sql("UPDATE events SET lane = lane + 4")

    def is_forgotten():
        try:
            next(cluster.updates(sql, resume=resume))
        except Refused as refusal:
            return "snapshot_gone" in refusal.body

    # The workers run one moment in ten meanwhile, so that the query outlasts the history on any machine.
    for _ in range(100):
        for act, seconds in ((cluster.pause, 0.18), (cluster.resume, 0.02)):
            list(map(act, workers(cluster)))
            time.sleep(seconds)
        if is_forgotten():
            break
    for name in workers(cluster)[: 1 if fault == "one_worker" else 3]:
        cluster.kill(name)
    time.sleep(1)
    for name in workers(cluster) if fault == "outage" else ():
        cluster.start(name)
    *_, last = updates
    assert (last["state"], last["rows"]) == ("exact", [[200000 * 5000]]), last.get("error")


DEAR = "levenshtein(note, reverse(note))"


@pytest.mark.parametrize(
    "sql",
    [f"SELECT AVG({DEAR}) FROM notes", f"SELECT id FROM notes WHERE {DEAR} < 5", f"DELETE FROM notes WHERE {DEAR} < 5"],
    ids=["estimated", "exact_only", "correction"],
)
@pytest.mark.apart
def test_P05_a_cancel_stops_a_dear_expression(up, sql):
    """With an expression that costs a millisecond a row, the workers are idle 2 s after the cancel."""
    cluster = up("--workers 2 --copies 2 --layout fixed --partitions 2 --worker-flag=--threads=1")
    cluster.load("notes", "SELECT i AS id, repeat(md5(i::VARCHAR), 30) AS note FROM range(100000) t(i)")
    updates = cluster.updates(sql)
    name = next(updates)["query_id"]
    time.sleep(2)
    assert cores_in_use(cluster, 0.5) > 0.2, "the query should be at work"
    cluster.http("DELETE", f"/v1/query/{name}").close()
    time.sleep(2)
    cores = cores_in_use(cluster, 1)
    assert cores < 0.1, f"{cores:.1f} cores were in use from 2 s to 3 s after the cancel"


@pytest.mark.apart
def test_P06_queries_that_fit_alone_reach_exact_together(up):
    """A window over 800,000 joined rows fits a worker of 600 MiB. So eight askings at once do not fail for good."""
    cluster = up(
        "--workers 2 --copies 2 --partitions 16 --layout fixed --worker-flag=--threads=2 --worker-flag=--memory=600"
    )
    cluster.load(
        "quotes", "SELECT i AS id, (i % 977)::DECIMAL(12, 2) AS cost FROM range(200000) t(i)", "--shard-key id"
    )
    events = "i AS id, i * 7 % 200000 AS quote, i % 5000 AS customer, (i * 7919 % 1000000)::DECIMAL(12, 2) AS amount"
    cluster.load("events", f"SELECT {events} FROM range(800000) t(i)", "--shard-key id")
    sql = """SELECT SUM(profit) FROM (
        SELECT amount - cost AS profit, RANK() OVER (PARTITION BY customer ORDER BY amount, e.id) AS place
        FROM events e JOIN quotes q ON q.id = e.quote) AS ranked WHERE place <= 3"""
    cluster.check(sql)
    with ThreadPoolExecutor(8) as pool:
        errors = [last["error"] for last in pool.map(cluster.last, [sql] * 16) if last["state"] != "exact"]
    final = [error for error in errors if not error.get("transient")]
    assert not final, f"{len(final)} of 16 failed for good: {final[0]}"


@pytest.mark.apart
def test_P07_a_first_line_or_a_refusal_comes_at_once_without_the_catalog(up):
    """Even if the catalog was there until a moment ago."""
    cluster = up("--workers 2 --catalog etcd")
    cluster.load("events", "SELECT i AS id FROM range(100) t(i)")
    for name in cluster.nodes:
        if name.startswith("catalog"):
            cluster.pause(name)
    with within(1.5):
        with suppress(Refused):
            next(cluster.updates("SELECT COUNT(*) FROM events"))


def test_P08_repeats_cover_under_shared_reads(up):
    """Queries with no seed that are asked one after another have independent samples, under shared reads too."""
    cluster = up("--workers 2 --partitions 16 --layout fixed --coordinator-flag=--share-reads=true")
    sales = "i AS id, i % 400 AS shop, (hash(i) % 1000)::INTEGER AS amount"
    cluster.load("sales", f"SELECT {sales} FROM range(2000000) t(i)", "--shard-key id")
    sql = "SELECT shop, AVG(amount) FROM sales GROUP BY 1"
    truth = dict(cluster.duckdb.execute(sql).fetchall())

    def least_covered(fields):
        firsts = (next(it for it in cluster.updates(sql, max_step=1 / 16, **more) if it["rows"]) for more in fields)
        misses = Counter(shop for update in firsts for shop, cell in update["rows"] if not holds(cell, truth[shop]))
        return 1 - max(misses.values(), default=0) / len(fields)

    # By luck alone, the least of 400 honest groups is under 75% of 60 runs once in 100,000 times.
    assert least_covered([{"seed": seed} for seed in range(60)]) >= 0.75
    assert least_covered([{}] * 60) >= 0.75


@pytest.mark.parametrize("without", [[], ["estimates"]], ids=["estimated", "exact_only"])
def test_P09_a_query_finds_segments_that_moved_before_they_were_replaced(up, without):
    """A query begins, its segments are repaired elsewhere and then replaced, and their last old holder is lost."""
    cluster = up("--workers 4 --copies 2 --layout fixed --coordinator-flag=--away-seconds=2")
    cluster.load("events", "SELECT i AS id, i % 7 AS amount FROM range(3000000) t(i)", "--shard-key id")
    sql = "SELECT COUNT(*), SUM(amount) FROM events"
    resume = next(cluster.updates(sql, without=without))["resume"]

    def is_repaired():
        upkeep = json.load(cluster.http("GET", "/v1/status"))["upkeep"]
        return upkeep and upkeep["away"] == ["worker-0"] and not upkeep["short_segments"]

    cluster.kill("worker-0")
    eventually(is_repaired)
    cluster.pause("worker-1")
    cluster.check(sql, without=without, resume=resume, seconds=20)
    cluster.resume("worker-1")
    cluster.sql("UPDATE events SET amount = 0")
    cluster.kill("worker-1")
    cluster.check(sql, without=without, resume=resume, seconds=20)


@pytest.mark.parametrize("without", [[], ["estimates"]], ids=["estimated", "exact_only"])
def test_P09_a_query_whose_files_no_worker_has_does_not_wait_for_ever(up, without):
    """Its segments were replaced, its snapshot has left the history, and every worker says that it lacks them."""
    cluster = up("--workers 2 --copies 1 --layout fixed --coordinator-flag=--history-seconds=2")
    cluster.load("events", "SELECT i AS id, i % 7 AS amount FROM range(600000) t(i)", "--shard-key id")
    cluster.load("other", "SELECT 1 AS id")
    cluster.kill("worker-1")
    updates = cluster.updates("SELECT SUM(amount) FROM events", without=without, seconds=60)
    next(update for update in updates if update["state"] == "waiting")
    cluster.sql("DROP TABLE events")
    for file in Path(cluster.nodes["worker-1"]["data_dir"]).glob("**/*segment*/**/*"):
        if file.is_file():
            file.unlink()
    cluster.start("worker-1")
    for update in updates:
        cluster.sql("CREATE OR REPLACE VIEW moving AS SELECT * FROM other")
    assert update["error"]["code"] == "snapshot_gone", update


def test_a_query_older_than_the_history_can_be_resumed_when_its_coordinator_is_lost(up):
    cluster = up("--workers 2 --coordinators 2 --copies 1 --layout fixed --coordinator-flag=--history-seconds=2")
    cluster.load("events", "SELECT i AS id, i % 7 AS amount FROM range(600000) t(i)", "--shard-key id")
    cluster.load("other", "SELECT 1 AS id")
    sql = "SELECT SUM(amount) FROM events"
    cluster.kill("worker-1")  # So the query lasts for as long as it takes.
    updates = cluster.updates(sql)
    resume = next(update for update in updates if update["state"] == "waiting")["resume"]
    with suppress(Refused):
        for _ in range(60):
            cluster.last("CREATE OR REPLACE VIEW moving AS SELECT * FROM other")
            time.sleep(0.5)
            next(cluster.updates(sql, resume=resume, url=cluster.urls[1]))
    cluster.kill("coordinator-0")
    cluster.start("worker-1")
    cluster.check(sql, resume=resume, url=cluster.urls[1])
