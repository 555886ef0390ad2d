"""Partial cuts of the network, and a wrong clock. The coordinator reaches a copy of every partition in all of them.

The tests with cuts take root, for a network namespace of their own.
"""

import contextlib
import ctypes
import itertools
import json
import os
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import BINARY, Refused, assert_same, eventually

EVENTS = "SELECT i AS id, i % 100 AS lane, i % 97 AS x FROM range({}) r(i)"
LANES = "SELECT i AS lane, i % 5 AS region FROM range(100) r(i)"


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


class Network:
    """Restarts a cluster's workers, each in a group of its own, by which their packets are told apart, as in tests/faults/cluster.py."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.groups = {name: 1000 + at for at, name in enumerate(cluster.nodes) if name.startswith("worker")}
        nft("add table inet t")
        nft("add chain inet t label { type filter hook output priority 0; }")
        nft("add chain inet t cuts { type filter hook input priority 0; }")
        for name, group in self.groups.items():
            nft(f"add rule inet t label ct state new meta skgid {group} ct mark set {group}")
            cluster.manage("stop", name)
            subprocess.run(
                [BINARY, "cluster", "start", "--dir", cluster.dir, name], group=group, check=True, capture_output=True
            )
        cluster.nodes = {node["name"]: node for node in json.loads((cluster.dir / "cluster.json").read_text())["nodes"]}

    def cut(self, some, others=None):
        """Drops every packet between two sets of workers. The second is by default all the rest."""
        others = others or [name for name in self.groups if name not in some]
        for caller, called in [*itertools.product(some, others), *itertools.product(others, some)]:
            port = self.cluster.nodes[called]["port"]
            nft(
                "\n".join(
                    f"add rule inet t cuts ct mark {self.groups[caller]} tcp {end} {port} drop"
                    for end in ["sport", "dport"]
                )
            )

    def heal(self):
        nft("flush chain inet t cuts")


@pytest.fixture
def wired(up):
    """`wired(flags)` is like `up`, in a network namespace of the test's own. It returns the cluster and its `Network`."""
    libc, outside = ctypes.CDLL(None, use_errno=True), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.unshare(0x40000000) == 0, "this test needs root"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def start(flags):
        cluster = up(flags)
        return cluster, Network(cluster)

    yield start
    libc.setns(outside, 0)
    os.close(outside)


def files_of(cluster):
    folders = {
        name: Path(node["data_dir"]) / "segments" for name, node in cluster.nodes.items() if name.startswith("worker")
    }
    return {name: {path.name for path in folder.rglob("*") if path.is_file()} for name, folder in folders.items()}


def keepers_of(cluster, write):
    """The workers that gain a file by a small write."""
    before = files_of(cluster)
    write()
    keepers = [name for name, after in files_of(cluster).items() if after - before[name]]
    assert 0 < len(keepers) < len(before), f"the set-up failed: it lies on {keepers}"
    return keepers


class Query(threading.Thread):
    """Reads a query's stream for `seconds` at most. `seen` has each update with its time since the sending."""

    def __init__(self, cluster, sql, seconds, **fields):
        super().__init__(daemon=True)
        self.cluster, self.sql, self.seconds, self.fields, self.seen = cluster, sql, seconds, fields, []
        self.start()

    def run(self):
        began = time.monotonic()
        with contextlib.suppress(AssertionError, TimeoutError):
            for update in self.cluster.updates(self.sql, seconds=self.seconds, **self.fields):
                self.seen.append((time.monotonic() - began, update))

    def story(self):
        changes = [next(alike) for _, alike in itertools.groupby(self.seen, lambda it: it[1]["state"])]
        states = ", ".join(f"{update['state']} at {at:.1f} s" for at, update in changes)
        at, last = self.seen[-1]
        return f"{self.sql}: {states}; at {at:.0f} s: {last.get('error') or last['inputs']}"

    def check(self):
        """Fails unless it ends with DuckDB's answer."""
        self.join()
        assert self.seen[-1][1]["state"] == "exact", self.story()
        assert_same(self.seen[-1][1]["rows"], self.cluster.duckdb.execute(self.sql).fetchall())


@pytest.mark.slow
def test_JM01_a_table_is_read_after_an_update_though_three_workers_are_cut_from_the_others(wired):
    cluster, network = wired("--workers 8 --partitions 32 --layout fixed")
    cluster.load("t", EVENTS.format(1_500_000), "--shard-key id")
    network.cut(keepers_of(cluster, lambda: cluster.both("INSERT INTO t VALUES (-1, 1, 1)")))
    Query(cluster, "SELECT SUM(x) FROM t", 30).check()

    cluster.both("UPDATE t SET x = x + 1 WHERE id % 50000 = 5")
    Query(cluster, "SELECT SUM(x) FROM t", 100).check()


@pytest.mark.slow
def test_JM02_a_query_that_outlasts_a_cut_has_all_its_workers_again(wired):
    limits = [
        f"--{role}-flag=--exact-{limit}" for role in ["worker", "coordinator"] for limit in ["memory=64", "spill=16"]
    ]
    cluster, network = wired(f"--workers 8 --partitions 32 --layout fixed {' '.join(limits)}")
    cluster.load("t", "SELECT i AS id, md5(i::VARCHAR) AS tag, i % 97 AS x FROM range(2000000) r(i)", "--shard-key id")
    keepers = keepers_of(cluster, lambda: cluster.both("INSERT INTO t VALUES (-1, 'a', 1)"))
    sql = "SELECT tag, SUM(x) AS total FROM t GROUP BY tag ORDER BY total DESC, tag LIMIT 3"
    Query(cluster, sql, 40, without=["estimates"]).check()

    network.cut(keepers)
    cluster.both("UPDATE t SET x = x + 1 WHERE id % 50000 = 5")
    query = Query(cluster, sql, 130, without=["estimates"])
    query.join(65)
    network.heal()
    query.check()


SLOW_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = ((__typeof__(&clock_gettime))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("CLOCK_IS_SLOW"), F_OK)) time->tv_sec -= 30;
    return outcome;
}
"""


def test_JM03_a_time_finds_its_version_though_a_later_change_went_through_a_slow_clock(up, tmp_path):
    cluster, library, switch = up("--workers 2 --coordinators 2"), tmp_path / "clock.so", tmp_path / "slow"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"], input=SLOW_CLOCK, text=True, check=True
    )
    cluster.manage("stop", "coordinator-1")
    cluster.variables = {"LD_PRELOAD": str(library), "CLOCK_IS_SLOW": str(switch)}
    cluster.start("coordinator-1")
    cluster.variables = {}

    def delete(table):
        """A coordinator may refuse to write while it doubts its clock."""
        with contextlib.suppress(Refused, OSError):
            return cluster.last(f"DELETE FROM {table}", url=cluster.urls[1])["state"] == "exact"

    cluster.sql("CREATE TABLE warm AS SELECT 1 AS id")
    eventually(lambda: delete("warm"))
    for table, is_slow in [("control", False), ("t", True)]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT * FROM (VALUES (1), (2), (3)) v(id)")
        time.sleep(2)
        [[before]] = cluster.sql("SELECT CAST(now() AS VARCHAR)")
        time.sleep(2)
        cluster.sql(f"INSERT INTO {table} VALUES (4)")
        if is_slow:
            switch.touch()
        is_deleted = delete(table)
        switch.unlink(missing_ok=True)
        assert is_deleted or is_slow
        assert cluster.sql(f"SELECT COUNT(*) FROM {table} AT (TIMESTAMP => '{before}')") == [[3]], table
        cluster.sql(f"RESTORE TABLE {table} TO TIMESTAMP AS OF '{before}'")
        assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[3]], table


@pytest.mark.slow
def test_JN01_an_exact_only_join_ends_though_the_holders_of_its_partner_are_cut_from_the_others(wired):
    cluster, network = wired("--workers 8 --partitions 32")
    cluster.load("events", EVENTS.format(1_200_000), "--shard-key id")
    network.cut(keepers_of(cluster, lambda: cluster.load("lanes", LANES)))
    sql = "SELECT region, SUM(DISTINCT x) FROM events JOIN lanes USING (lane) GROUP BY region"
    Query(cluster, sql, 50, without=["joined_columns"]).check()

    Query(cluster, sql, 100).check()


@pytest.mark.parametrize("total", ["SUM(x)", "SUM(DISTINCT x)"], ids=["estimated", "exact_only"])
@pytest.mark.slow
def test_JN02_a_query_that_a_cut_between_workers_holds_up_says_so(wired, total):
    cluster, network = wired("--workers 8 --partitions 32")
    cluster.load("events", EVENTS.format(1_200_000), "--shard-key id")
    keepers = keepers_of(cluster, lambda: cluster.load("lanes", LANES))
    sql = f"SELECT region, {total} FROM events JOIN {{}} USING (lane) GROUP BY region"

    def require_news(query):
        """No 4.5 s may pass in which it neither reads on, nor ends, nor says `waiting`."""
        query.join()
        since, read = 0, None
        for at, update in query.seen:
            assert at - since < 4.5, query.story()
            if update["state"] == "waiting" or read not in (None, update["inputs"]):
                since = at
            read = update["inputs"]

    others = keepers_of(cluster, lambda: cluster.load("other_lanes", LANES))
    for name in others:
        cluster.pause(name)
    require_news(Query(cluster, sql.format("other_lanes"), 8))
    for name in others:
        cluster.resume(name)
    Query(cluster, sql.format("other_lanes"), 30).check()

    network.cut(keepers)
    require_news(Query(cluster, sql.format("lanes"), 15))


@pytest.mark.slow
def test_JN03_a_short_cut_does_not_take_a_querys_workers_away_for_good(wired):
    limits = [
        f"--{role}-flag=--exact-{limit}" for role in ["worker", "coordinator"] for limit in ["memory=64", "spill=16"]
    ]
    cluster, network = wired(f"--workers 8 --partitions 32 --layout fixed {' '.join(limits)}")
    cluster.load("t", "SELECT i AS id, md5(i::VARCHAR) AS tag, i % 97 AS x FROM range(2000000) r(i)", "--shard-key id")
    sql = "SELECT tag, SUM(x) AS total FROM t GROUP BY tag ORDER BY total DESC, tag LIMIT 3"
    Query(cluster, sql, 40, without=["estimates"]).check()

    network.cut(list(network.groups)[:4])
    query = Query(cluster, sql, 90, without=["estimates"])
    query.join(12)
    network.heal()
    query.check()


@pytest.mark.slow
def test_JN04_a_write_that_is_on_two_hosts_does_not_try_every_other_worker_for_a_third(wired):
    cluster, network = wired("--workers 12 --partitions 32 --layout fixed")
    cluster.load("t", EVENTS.format(1000), "--shard-key id")
    keepers = keepers_of(cluster, lambda: cluster.both("INSERT INTO t VALUES (-1, 1, 1)"))

    def insert():
        query = Query(cluster, "INSERT INTO t VALUES (-2, 1, 1)", 30)
        query.join()
        assert query.seen[-1][1]["state"] == "exact", query.story()
        cluster.duckdb.execute(query.sql)

    cluster.pause(keepers[0])
    insert()
    cluster.resume(keepers[0])

    # Which of them builds is not known.
    for pair in itertools.combinations(keepers, 2):
        time.sleep(6)
        network.cut(pair)
        insert()
        network.heal()
    cluster.check("SELECT COUNT(*), SUM(x) FROM t")


@pytest.mark.slow
def test_JN05_a_join_with_estimates_falls_back_though_its_failing_tasks_overlap(wired):
    cluster, network = wired("--workers 8 --partitions 32 --coordinator-flag=--replicated-rows=1000")
    cluster.load(
        "events", "SELECT i AS id, i % 200000 AS quote, i % 97 AS x FROM range(1200000) r(i)", "--shard-key id"
    )
    files = files_of(cluster)
    cluster.load("quotes", "SELECT i AS quote, i % 7 AS carrier FROM range(200000) r(i)", "--shard-key quote")
    keepers = keepers_of(cluster, lambda: cluster.both("INSERT INTO quotes VALUES (-1, 1)"))

    def beyond(half):
        """How many files of `events` have no copy in it. There must be some."""
        return len(set().union(*files.values()) - set().union(*map(files.get, half)))

    network.cut(
        min(filter(beyond, ([*keepers, name] for name in files if name not in keepers)), key=beyond, default=keepers)
    )
    sql = "SELECT carrier, SUM(x + {}) FROM events JOIN quotes USING (quote) GROUP BY carrier"
    Query(cluster, sql.format(0), 60, without=["estimates"]).check()

    # How long one sticks is chance. Each has three times the 12 s to end, to read some rows, or to give notice that it has fallen back.
    queries = [Query(cluster, sql.format(number), 100) for number in range(12)]

    def is_stuck(query):
        updates = [update for _, update in query.seen]
        has_fallen_back = any("estimates" in (update.get("notice") or "") for update in updates)
        return (
            query.is_alive() and not has_fallen_back and not any(any(update["inputs"].values()) for update in updates)
        )

    with contextlib.suppress(AssertionError):
        eventually(lambda: not any(map(is_stuck, queries)), seconds=36)
    assert not [query.story() for query in queries if is_stuck(query)]
    network.heal()
    for query in queries:
        query.check()
