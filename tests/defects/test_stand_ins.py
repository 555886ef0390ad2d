"""A partition whose holders are all slow."""

import contextlib
import itertools
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, eventually

pytestmark = pytest.mark.apart

SLOW_DOWN = Path(__file__).parents[2] / "scripts/slow-down"
SQL = "SELECT a, SUM(levenshtein(left(s, 12), right(s, 12))) FROM t GROUP BY 1"


def test_a_partition_whose_holders_are_all_slow_is_read_by_a_stand_in(up: Callable[[str], Cluster]) -> None:
    # The workers may share two cores. If there were more of them, each would get little more than the slow one's tenth.
    cluster = up("--workers 4 --copies 1 --partitions 4 --layout fixed --worker-flag=--threads=1")
    cluster.load("t", "SELECT i AS id, i % 10 AS a, md5(i::TEXT) AS s FROM range(300000) r(i)", "--shard-key id")

    def is_cached() -> bool:
        cluster.sql(SQL)
        return any(cluster.dir.rglob("*.cached"))

    with subprocess.Popen([sys.executable, SLOW_DOWN, str(cluster.nodes["worker-3"]["pid"])]) as slowing:
        try:
            eventually(is_cached, 120)
            assert "gets a stand-in" in cluster.log("coordinator-0")
            cluster.check(SQL)
            # Its files are those from before this change.
            cluster.both("DELETE FROM t WHERE id % 97 = 0")
            cluster.check(SQL)
            cluster.check(SQL)
        finally:
            slowing.terminate()

    # A stand-in is no copy, so the loss of the only holder is an outage.
    cluster.kill("worker-3")
    eventually(lambda: any(update["state"] == "waiting" for update in cluster.updates(SQL)))


def test_a_partition_with_one_fast_holder_is_copied_before_that_one_fails(up: Callable[[str], Cluster]) -> None:
    cluster = up("--workers 4 --copies 2 --partitions 8 --layout fixed --worker-flag=--threads=1")
    cluster.load("t", "SELECT i AS id, i % 10 AS a, md5(i::TEXT) AS s FROM range(300000) r(i)", "--shard-key id")

    def has_a_spare() -> bool:
        cluster.sql(SQL)
        return "gets a spare" in cluster.log("coordinator-0") and any(cluster.dir.rglob("*.cached"))

    with subprocess.Popen([sys.executable, SLOW_DOWN, str(cluster.nodes["worker-3"]["pid"])]) as slowing:
        try:
            eventually(has_a_spare, 120)
            cluster.both("DELETE FROM t WHERE id % 97 = 0")
            cluster.check(SQL)
            cluster.kill("worker-0")
            cluster.check(SQL)
        finally:
            slowing.terminate()


def test_under_a_merge_tree_every_holder_of_a_large_partition_deals_it(up: Callable[[str], Cluster]) -> None:
    cluster = up("--workers 36 --copies 3 --partitions 64 --worker-flag=--threads=1")
    others = ", ".join(f"i % {7 + number} AS c{number}" for number in range(8))
    rows = f"SELECT IF(i < 1200000, 0, i) AS id, hash(i) % 60000 AS v, {others} FROM range(1600000) r(i)"
    cluster.load("t", rows, "--shard-key id")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM t")
    # A holder that is silent at the moment is passed over, and one set of columns is not warmed twice.
    columns = itertools.cycle(range(8))

    def have_all_dealt() -> bool:
        cluster.last(f"SELECT SUM(v + c{next(columns)}) FROM t", until=0.25)
        with contextlib.suppress(FileNotFoundError):
            files = cluster.dir.glob("data/*/side/*.side")
            return len({file.parent for file in files if file.stat().st_size > 500_000}) >= 3
        return False

    eventually(have_all_dealt, 180)
    cluster.check("SELECT c0, SUM(v) FROM t GROUP BY 1")
