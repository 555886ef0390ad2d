"""Busy clusters: who goes first, whether lines keep coming, and what a cancel leaves."""

import pytest
from harness import eventually
from test_liveness import Query, start  # noqa: F401

pytestmark = pytest.mark.apart


def test_K03_runs_to_exact_give_way_to_an_analyst_who_asks_later(start):
    """Each of them is usable at its first round, and then has a minute of work left."""
    cluster = start("--workers 1 --partitions 4 --layout fixed")
    cluster.load("t", "SELECT i AS id, md5(i::TEXT) AS s, 100 + i % 7 AS x FROM range(4000000) r(i)", "--shard-key id")
    dear = "SELECT AVG(x) FROM t WHERE levenshtein(repeat(s, 4), repeat(reverse(s), 4)) > 0"
    runs = [Query(cluster, dear, max_step=0.01) for _ in range(6)]
    eventually(lambda: any(line["relative_error"] for run in runs for line in run.lines))
    assert cluster.last("SELECT AVG(x) FROM t", until=0.01, seconds=15)["state"] == "stopped"
    assert [run.outcome(0) for run in runs] == ["running"] * len(runs)
