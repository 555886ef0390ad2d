"""The workers' copies of `query_history`, through a second fault."""

import os
import shutil
import subprocess
from contextlib import suppress

import pytest
from harness import Refused, eventually

COUNT = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 7'"


def with_history(up):
    """Five queries have just ended on the second coordinator."""
    cluster = up("--workers 3 --coordinators 2 --partitions 2")
    cluster.sql("SELECT 1")
    eventually(lambda: whole_count(cluster))
    for _ in range(5):
        cluster.sql("SELECT 7", url=cluster.urls[1])
    return cluster


def replace_disk(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.nodes[name]["data_dir"])
    cluster.start(name)


def keepers(cluster):
    """The workers whose copies have all five."""
    found = subprocess.run(
        ["grep", "-sc", '"SELECT 7"', os.devnull, *copies(cluster)], check=False, capture_output=True, text=True
    )
    return sorted({line.split("/")[-3] for line in found.stdout.splitlines() if line.endswith(":5")})


def copies(cluster):
    return cluster.dir.glob("data/worker-*/history/*")


def two_keepers(cluster):
    return eventually(lambda: len(workers := keepers(cluster)) >= 2 and workers)


def whole_count(cluster):
    """`None` while the answer has a notice."""
    with suppress(Refused):
        last = cluster.last(COUNT)
        return last["rows"] if last["state"] == "exact" and not last.get("notice") else None


@pytest.mark.parametrize("earlier", ["crash", "workers"])
def test_PE09_the_history_is_copied_again_after_a_fault(up, earlier):
    cluster = with_history(up)
    workers = two_keepers(cluster)
    if earlier == "crash":
        cluster.kill("coordinator-1")
        # As if it had crashed before it made them.
        for copy in copies(cluster):
            copy.unlink(missing_ok=True)
        cluster.start("coordinator-1")
    for worker in workers if earlier == "workers" else []:
        replace_disk(cluster, worker)
        two_keepers(cluster)
    two_keepers(cluster)
    replace_disk(cluster, "coordinator-1")
    assert eventually(lambda: whole_count(cluster)) == [[5]]


def test_PE10_an_answer_that_lacks_a_silent_workers_copy_says_so(up):
    cluster = with_history(up)
    silent = two_keepers(cluster)[0]
    cluster.kill("coordinator-1")
    for copy in copies(cluster):
        if copy.parts[-3] != silent:
            copy.unlink(missing_ok=True)
    cluster.pause(silent)
    eventually(lambda: cluster.run("retire", "coordinator-1", check=False).returncode == 0)
    last = cluster.last(COUNT)
    assert last["rows"] == [[0]] and "query_history" in (last.get("notice") or "")
    cluster.resume(silent)
    assert eventually(lambda: whole_count(cluster)) == [[5]]


@pytest.mark.parametrize("change", ["DROP TABLE query_history", "ALTER TABLE query_history RENAME TO archive"])
def test_PE14_a_dropped_history_does_not_come_back_with_a_worker(up, change):
    cluster = with_history(up)
    cluster.kill(worker := two_keepers(cluster)[0])
    assert eventually(lambda: whole_count(cluster)) == [[5]]
    cluster.sql(change)
    cluster.kill("coordinator-1")
    cluster.start(worker)
    cluster.start("coordinator-1")
    eventually(lambda: whole_count(cluster) and worker not in keepers(cluster))
    assert eventually(lambda: whole_count(cluster)) == [[0]]
