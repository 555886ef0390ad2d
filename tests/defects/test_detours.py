"""Workers that cannot reach each other go through a coordinator. Where they cannot call one either, queries wait and say so."""

import itertools
import json

import pytest
from harness import eventually
from test_cuts_between_workers import EVENTS, LANES, Query, files_of, keepers_of, nft, wired  # noqa: F401
from test_upkeep_and_restores import zones_of

JOIN = "SELECT region, {} FROM events JOIN lanes USING (lane) GROUP BY region"


def logged(cluster, words):
    return sum(log.read_text().count(words) for log in cluster.dir.glob("logs/worker-*.log"))


def block(network, callers, called, verdict="drop", ends=("sport", "dport")):
    """Harms only the connections that the first open to the second."""
    rules = (
        f"add rule inet t cuts ct mark {network.groups[caller]} tcp {end} {network.cluster.nodes[name]['port']} {verdict}"
        for caller, name, end in itertools.product(callers, called, ends)
    )
    nft("\n".join(rules))


HARMS = {
    "dropped": {},
    "replies_dropped": {"ends": ["sport"]},
    "refused": {"verdict": "reject with tcp reset", "ends": ["dport"]},
    "large_packets_dropped": {"verdict": "meta length gt 1400 drop"},
}


@pytest.mark.parametrize("harm", HARMS)
def test_masks_partners_and_second_passes_get_through_though_no_worker_reaches_another(wired, harm):  # noqa: F811
    cluster, network = wired("--workers 4 --copies 2 --partitions 8 --layout fixed")
    cluster.load("events", EVENTS.format(300_000), "--shard-key id")
    cluster.load("lanes", "SELECT i AS lane, i % 5 AS region, md5(i::TEXT) AS name FROM range(1000) r(i)")
    block(network, network.groups, network.groups, **HARMS[harm])

    cluster.both("UPDATE events SET x = x + 1 WHERE id % 500 = 5")
    for total in ["SUM(x)", "SUM(DISTINCT x)", "MEDIAN(x)"]:
        Query(cluster, JOIN.format(total), 60).check()


def test_a_detour_outlives_its_coordinator_and_ends_with_the_cut(wired):  # noqa: F811
    cluster, network = wired("--workers 2 --coordinators 3 --partitions 2 --layout fixed")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    ids = itertools.count()

    def insert(url=cluster.urls[0]):
        return cluster.last(f"INSERT INTO t VALUES ({next(ids)})", url=url, seconds=60)["state"] == "exact"

    assert insert() and not logged(cluster, "only through a coordinator")
    block(network, network.groups, ["coordinator-0", "coordinator-2"])
    network.cut(["worker-0"])
    assert insert(cluster.urls[1])

    network.heal()
    network.cut(["worker-0"])
    cluster.pause("coordinator-1")
    assert insert()

    ended = logged(cluster, "a detour has ended")
    network.heal()
    eventually(lambda: insert() and logged(cluster, "a detour has ended") > ended)
    cluster.pause("coordinator-2")
    assert insert()


def test_a_paused_worker_is_no_reason_for_a_detour(up):
    cluster = up("--workers 4 --partitions 8 --layout fixed")
    cluster.load("events", EVENTS.format(300_000), "--shard-key id")
    for name in keepers_of(cluster, lambda: cluster.load("lanes", LANES)):
        cluster.pause(name)
        cluster.both("UPDATE events SET x = x + 1 WHERE id % 500 = 5")
        cluster.check(JOIN.format("SUM(x)"))
        cluster.resume(name)
    assert not logged(cluster, "only through a coordinator")


def test_a_write_is_in_both_zones_though_they_cannot_reach_each_other(wired):  # noqa: F811
    cluster, network = wired("--workers 4 --zones 2 --partitions 2 --layout fixed")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    zones = zones_of(cluster)
    network.cut(*zones)

    cluster.sql("INSERT INTO t VALUES (1)")

    files = files_of(cluster)
    assert all(any(files[name] for name in zone) for zone in zones)


def test_copies_move_across_a_cut(wired):  # noqa: F811
    cluster, network = wired(
        "--workers 4 --copies 1 --partitions 8 --layout fixed --coordinator-flag=--history-seconds=2"
    )
    cluster.load("events", EVENTS.format(300_000), "--shard-key id")
    network.cut(["worker-0"])

    cluster.run("retire", "worker-0")

    def workers():
        return [it["name"] for it in json.load(cluster.http("GET", "/v1/status"))["workers"]]

    eventually(lambda: "worker-0" not in workers(), seconds=60)
    cluster.kill("worker-0")
    cluster.check("SELECT SUM(x) FROM events")


def without_detours(network):
    """The coordinator still calls every worker, and they still have their connections to it."""
    for name, node in network.cluster.nodes.items():
        if name.startswith("coordinator"):
            nft(f"add rule inet t cuts tcp dport {node['port']} tcp flags == syn drop")


def until_it(query, condition):
    eventually(lambda: any(condition(update) for _, update in query.seen))


@pytest.mark.parametrize("total", ["SUM(x)", "SUM(DISTINCT x)"])
@pytest.mark.slow
def test_with_no_detour_a_query_says_that_it_waits_and_holds_up_no_other_table(wired, total):  # noqa: F811
    cluster, network = wired("--workers 4 --copies 2 --partitions 8 --layout fixed")
    for table in ("events", "others"):
        cluster.load(table, EVENTS.format(300_000), "--shard-key id")
    cluster.both("UPDATE events SET x = x + 1 WHERE id % 500 = 5")
    without_detours(network)
    network.cut(keepers_of(cluster, lambda: cluster.load("lanes", LANES)))

    queries = [Query(cluster, JOIN.format(f"{total} + {number}"), 150) for number in range(4)]
    for query in queries:
        until_it(query, lambda update: update["state"] in ("waiting", "exact"))
    Query(cluster, "SELECT SUM(DISTINCT x) FROM others", 90).check()

    network.heal()
    for query in queries:
        query.check()


@pytest.mark.slow
def test_with_no_detour_a_query_that_needs_all_its_workers_waits_for_them(wired):  # noqa: F811
    limits = [
        f"--{role}-flag=--exact-{limit}" for role in ["worker", "coordinator"] for limit in ["memory=64", "spill=16"]
    ]
    cluster, network = wired(f"--workers 8 --partitions 32 --layout fixed {' '.join(limits)}")
    cluster.load("t", "SELECT i AS id, md5(i::VARCHAR) AS tag, i % 97 AS x FROM range(2000000) r(i)", "--shard-key id")
    without_detours(network)
    network.cut(list(network.groups)[:4])

    sql = "SELECT tag, SUM(x) AS total FROM t GROUP BY tag ORDER BY total DESC, tag LIMIT 3"
    query = Query(cluster, sql, 150, without=["estimates"])
    eventually(lambda: "too_large_to_spill" in cluster.log("coordinator-0"))
    eventually(lambda: query.seen[-1][1]["state"] != "running")
    network.heal()
    query.check()


@pytest.mark.slow
def test_with_no_detour_a_write_soon_does_without_its_third_copy(wired):  # noqa: F811
    cluster, network = wired("--workers 12 --partitions 2 --layout fixed")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    keepers = keepers_of(cluster, lambda: cluster.sql("INSERT INTO t VALUES (0)"))
    # Workers fetch a write's rows from the coordinator, by the connections that they have.
    without_detours(network)
    for pair in itertools.combinations(keepers, 2):
        network.cut(pair)
        assert cluster.last("INSERT INTO t VALUES (1)", seconds=60)["state"] == "exact"
        network.heal()
        without_detours(network)
    assert cluster.sql("SELECT SUM(id) FROM t") == [[3]]
