"""Corrections in a zone's outage, a worker's background work, dead workers' last copies, and cuts that heal in part.

Each test has a control, which leaves out one step and passes.
"""

import contextlib
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from test_cuts_between_workers import Query, nft, wired  # noqa: F401
from test_detours import without_detours
from test_last_copies import workers_of
from test_limits import fill
from test_upkeep_and_restores import files_of, lose_disks, zones_of


def fails(reason):
    return [False, pytest.param(True, marks=pytest.mark.xfail(reason=reason))]


def timed(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


@pytest.mark.slow
@pytest.mark.parametrize("in_an_outage", [False, True])
def test_KL01_two_large_updates_at_once_add_no_row(up, in_an_outage):
    """The second must begin shortly before the first commits, so it is tried at many delays."""
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    cluster.load("source", "SELECT range AS id, 0 AS n, md5(range::TEXT) AS tag FROM range(200000)")
    for worker in zones_of(cluster)[0] if in_an_outage else []:
        cluster.kill(worker)

    def copy():
        cluster.sql("CREATE OR REPLACE TABLE t AS SELECT * FROM source")

    def update():
        cluster.sql("UPDATE t SET n = n + 1 WHERE id % 10 < 7")

    copy()
    seconds = timed(update)
    for tenths in [*range(1, 10)] * 2:
        copy()
        with ThreadPoolExecutor() as writers:
            first = writers.submit(update)
            time.sleep(seconds * tenths / 10)
            update()
            first.result()
        assert cluster.sql("SELECT COUNT(*), SUM(n) FROM t") == [[200000, 280000]]


def has_background_work(cluster):
    workers = json.load(cluster.http("GET", "/v1/status"))["workers"]
    return any(worker["usage"]["has_background_work"] for worker in workers)


@pytest.mark.slow
@pytest.mark.parametrize("is_cancelled", [True, False])
def test_KL03_a_worker_says_when_its_wishes_have_expired(up, is_cancelled):
    """A wish is forgotten within a minute once its table has gone."""
    cluster = up("--workers 2 --worker-flag=--threads=1 --coordinator-flag=--replicated-rows=100000")
    fill(cluster, "quotes", "SELECT i::INT AS k, (i % 9)::INT AS cost FROM range(1000000) r(i)", "--shard-key k")
    fill(cluster, "events", "SELECT i AS id, (hash(i) % 1000000)::INT AS k FROM range(12000000) r(i)", "--shard-key id")

    with cluster.holding_queries() if is_cancelled else contextlib.nullcontext():
        for update in cluster.updates("SELECT SUM(cost) FROM events JOIN quotes USING (k)"):
            if is_cancelled and update["rows"] and update["state"] == "running":
                cluster.http("DELETE", f"/v1/query/{update['query_id']}")
                break
    cluster.sql("DROP TABLE events")

    time.sleep(3)
    eventually(lambda: not has_background_work(cluster), seconds=70, every=1)


@pytest.mark.slow
@pytest.mark.parametrize("is_replaced", fails("KL04: a give-up forgets only the versions of the table's present id"))
def test_KL04_a_dead_worker_leaves_once_its_table_has_been_given_up(up, is_replaced):
    seconds = {"history": 2, "versions": 3000, "away": 1}
    flags = " ".join(f"--coordinator-flag=--{name}-seconds={value}" for name, value in seconds.items())
    cluster = up(f"--workers 5 --copies 1 --partitions 2 {flags}")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.sql("INSERT INTO t VALUES (7)")
    [holder] = [name for name in workers_of(cluster) if files_of(cluster, name)]
    cluster.sql("CREATE OR REPLACE TABLE t (id BIGINT)" if is_replaced else "TRUNCATE t")
    cluster.kill(holder)
    cluster.run("retire", holder)

    cluster.run("lost", "give-up", "t")

    eventually(lambda: holder not in workers_of(cluster), seconds=30)


def cut_only(network, pairs):
    """In one step, so that no detour can begin meanwhile."""
    nodes, rules = network.cluster.nodes, ["flush chain inet t cuts"]
    rules.append(f"add rule inet t cuts tcp dport {nodes['coordinator-0']['port']} tcp flags == syn drop")
    for (caller, called), end in itertools.product(pairs, ["sport", "dport"]):
        for one, other in [(caller, called), (called, caller)]:
            rules.append(f"add rule inet t cuts ct mark {network.groups[one]} tcp {end} {nodes[other]['port']} drop")
    nft("\n".join(rules))


@pytest.mark.slow
@pytest.mark.parametrize("one_link_stays_cut", [False, True])
def test_KL05_a_query_goes_on_once_a_cut_has_shrunk_to_one_link(wired, one_link_stays_cut):  # noqa: F811
    limits = [
        f"--{role}-flag=--exact-{limit}" for role in ["worker", "coordinator"] for limit in ["memory=64", "spill=16"]
    ]
    cluster, network = wired(f"--workers 10 --partitions 32 --layout fixed {' '.join(limits)}")
    cluster.load("t", "SELECT i AS id, md5(i::VARCHAR) AS tag, i % 97 AS x FROM range(2000000) r(i)", "--shard-key id")
    workers = list(network.groups)
    without_detours(network)
    network.cut(workers[:5])
    sql = "SELECT tag, SUM(x) AS total FROM t GROUP BY tag ORDER BY total DESC, tag LIMIT 3"
    query = Query(cluster, sql, 110, without=["estimates"])
    eventually(lambda: "too_large_to_spill" in cluster.log("coordinator-0"))
    eventually(lambda: query.seen[-1][1]["state"] == "waiting")

    cut_only(network, [(workers[0], workers[-1])] if one_link_stays_cut else [])

    time.sleep(5)
    Query(cluster, sql, 60, without=["estimates"]).check()
    query.check()


@pytest.mark.parametrize("in_the_outage", [False, True])
def test_KL06_rows_that_an_undo_left_alone_outlive_either_zone(up, in_the_outage):
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    cluster.load("t", "SELECT range AS id, 0 AS n FROM range(100000)", "--primary-key id")
    cluster.load("t", "SELECT 5::BIGINT AS id, 1 AS n", "--upsert --load-id mistaken")
    stopped, lost = zones_of(cluster)
    for worker in stopped if in_the_outage else []:
        cluster.kill(worker)

    undo = cluster.run("undo", "t", "mistaken", check=False)

    assert undo.returncode == 0 or in_the_outage, undo.stderr
    lose_disks(cluster, *lost)
    cluster.manage("up")
    assert sum(segment["rows"] for segment in json.loads(cluster.run("lost", "--json").stdout)) == 0
