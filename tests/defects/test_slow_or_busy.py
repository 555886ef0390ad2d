"""Workers that are slow, and workers that only seem so."""

import json
import os
import signal
import threading
import time

import pytest
from harness import eventually

pytestmark = pytest.mark.apart

SQL = "SELECT a, SUM(levenshtein(s, reverse(s))) FROM t GROUP BY 1"


def test_N26_a_healthy_worker_whose_rows_are_dear_has_nothing_copied(up):
    """It is late in every round, for twice as long as a stand-in takes."""
    cluster = up("--workers 4 --copies 1 --partitions 4 --layout fixed --worker-flag=--threads=1")
    rows = "SELECT IF(i < 2000, 0, i) AS id, i % 10 AS a, IF(i < 2000, repeat(md5(i::TEXT), 8), '') AS s FROM range(300000) r(i)"
    cluster.load("t", rows, "--shard-key id")
    began = time.monotonic()
    while time.monotonic() - began < 7:
        cluster.sql(SQL)
    assert "gets a stand-in" not in cluster.log("coordinator-0")


def test_N26_a_coordinator_learns_through_a_merge_tree_that_a_worker_is_slow_and_that_it_has_recovered(up):
    cluster = up("--workers 34 --copies 2 --partitions 128 --layout fixed --worker-flag=--threads=1")
    cluster.load(
        "t", "SELECT i AS id, i % 10 AS a, left(md5(i::TEXT), 2) AS s FROM range(600000) r(i)", "--shard-key id"
    )
    slow = cluster.nodes["worker-7"]
    address = f"127.0.0.1:{slow['port']}"

    def verdicts():
        cluster.check(SQL)
        lines = [json.loads(line) for line in cluster.log("coordinator-0").splitlines() if 'slow"' in line]
        return [line["message"] for line in lines if line["address"] == address]

    def stutter():
        """Among so many workers on few cores, a shorter stop would be no more than any of them waits."""
        while not recovered.is_set():
            os.kill(slow["pid"], signal.SIGSTOP)
            time.sleep(0.3)
            os.kill(slow["pid"], signal.SIGCONT)
            time.sleep(0.015)

    recovered = threading.Event()
    (slowing := threading.Thread(target=stutter)).start()
    try:
        eventually(lambda: "node is slow" in verdicts())
    finally:
        recovered.set()
        slowing.join()
    eventually(lambda: verdicts()[-1] == "node is no longer slow")
