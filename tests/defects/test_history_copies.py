"""The workers' copies of `query_history`, through a second fault."""

import shutil
import threading
import time

import pytest
from harness import eventually
from sources import answer

COUNT = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 7'"


def with_history(up):
    """Five queries have just ended on the second coordinator."""
    cluster = up("--workers 3 --coordinators 2 --partitions 2")
    cluster.sql("SELECT 1")
    eventually(lambda: answer(cluster, COUNT))
    for _ in range(5):
        cluster.sql("SELECT 7", url=cluster.urls[1])
    return cluster


def replace_disk(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.nodes[name]["data_dir"])
    cluster.start(name)


def keepers(cluster):
    return sorted({file.parts[-3] for file in cluster.dir.glob("data/worker-*/history/*")})


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
@pytest.mark.parametrize("earlier", ["crash", "workers"])
def test_PE09_the_history_is_copied_again_after_a_fault(up, earlier):
    cluster = with_history(up)
    if earlier == "crash":
        time.sleep(0.1)
        cluster.kill("coordinator-1")
        cluster.start("coordinator-1")
    else:
        time.sleep(3)
        for worker in keepers(cluster):
            replace_disk(cluster, worker)
            time.sleep(4)
    time.sleep(4)
    replace_disk(cluster, "coordinator-1")
    eventually(lambda: cluster.sql(COUNT) == [[5]], 5)


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
def test_PE10_an_answer_that_lacks_a_slow_workers_copy_says_so(up):
    cluster = with_history(up)
    time.sleep(3)
    workers = keepers(cluster)
    replace_disk(cluster, "coordinator-1")
    time.sleep(2)
    for worker in workers:
        cluster.pause(worker)
    threading.Timer(0.5, lambda: [cluster.resume(it) for it in workers]).start()
    last = cluster.last(COUNT)
    assert last["rows"] == [[5]] or "query_history" in (last.get("notice") or "")


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
def test_PE14_a_dropped_history_does_not_come_back_with_a_worker(up):
    cluster = with_history(up)
    time.sleep(3)
    cluster.kill(worker := keepers(cluster)[0])
    eventually(lambda: answer(cluster, COUNT) == [[5]])
    cluster.sql("DROP TABLE query_history")
    cluster.start(worker)
    time.sleep(4)
    eventually(lambda: answer(cluster, COUNT))
    time.sleep(2)
    assert cluster.sql(COUNT) == [[0]]
