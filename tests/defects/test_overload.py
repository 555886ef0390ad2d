"""Busy clusters: who goes first, whether lines keep coming, and what a cancel leaves."""

import os
import subprocess
import time
from itertools import islice, pairwise

import pytest
from harness import eventually
from test_liveness import ENDLESS, ROWS, Query, busy_nodes, start  # noqa: F401

pytestmark = pytest.mark.apart

PAIRS = "SELECT a.a, COUNT(*) FROM t a JOIN t b ON a.a = b.a WHERE sqrt(abs(a.x - b.x)) > 2 GROUP BY 1"


def test_K03_runs_to_exact_give_way_to_an_analyst_who_asks_later(start):
    """Each of them is usable at its first round, and then has a minute of work left."""
    cluster = start("--workers 1 --partitions 4 --layout fixed")
    cluster.load("t", "SELECT i AS id, md5(i::TEXT) AS s, 100 + i % 7 AS x FROM range(4000000) r(i)", "--shard-key id")
    dear = "SELECT AVG(x) FROM t WHERE levenshtein(repeat(s, 4), repeat(reverse(s), 4)) > 0"
    runs = [Query(cluster, dear, max_step=0.01) for _ in range(6)]
    eventually(lambda: any(line["relative_error"] for run in runs for line in run.lines))
    assert cluster.last("SELECT AVG(x) FROM t", until=0.01, seconds=15)["state"] == "stopped"
    assert [run.outcome(0) for run in runs] == ["running"] * len(runs)


def test_K04_a_cancel_reaches_every_worker_of_a_merge_tree(start):
    cluster = start("--workers 48 --hosts 12 --copies 2 --partitions 64 --layout fixed")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    queries = [Query(cluster, "SELECT AVG(levenshtein(repeat(s, 30), repeat(reverse(s), 30))) FROM t") for _ in range(50)]
    eventually(lambda: all(query.lines for query in queries))
    assert queries[0].outcome(3) == "running"
    for query in queries:
        query.disconnect()
    assert not busy_nodes(cluster)


def test_K05_a_worker_on_two_cores_gives_way_to_its_coordinator(start):
    cluster = start("--workers 1")
    worker, coordinator = (os.getpriority(os.PRIO_PROCESS, cluster.nodes[name]["pid"]) for name in ("worker-0", "coordinator-0"))
    assert worker == min(19, coordinator + 5)


@pytest.mark.speed
def test_K05_a_line_may_be_a_third_of_a_second_late_and_still_in_time(start):
    cluster = start("--workers 1")
    sent = [line["elapsed_ms"] for line in islice(cluster.updates(ENDLESS), 9)]
    assert sorted(later - earlier for earlier, later in pairwise(sent))[4] < 667


@pytest.mark.speed
@pytest.mark.xfail(strict=False, reason="200 plans take more processor time than such a machine gives in a second")
def test_K05_a_burst_has_its_first_lines_in_a_second_while_other_programs_fill_the_cores(start):
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    others = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(32)]
    try:
        queries = [Query(cluster, PAIRS) for _ in range(200)]
        time.sleep(1)
        late = sum(not query.lines for query in queries)
    finally:
        for other in others:
            other.kill()
            other.wait()
    assert not late


@pytest.mark.speed
@pytest.mark.xfail(strict=False, reason="the first 256 are served, and take such a cluster minutes")
def test_a_slow_cluster_answers_at_once_15_s_after_an_overload(start):
    cluster = start("--workers 1 --partitions 4 --layout fixed")
    cluster.load("t", ROWS.format(20_000), "--shard-key id")
    dear = "SELECT AVG(levenshtein(repeat(s, 3), repeat(reverse(s), 3))) FROM t"
    queries = [Query(cluster, dear) for _ in range(300)]
    time.sleep(15)
    assert cluster.last(dear, until=0.01, seconds=5)["state"] != "failed"
    for query in queries:
        query.disconnect()
