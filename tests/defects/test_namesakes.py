"""A worker comes on a new disk, under a name that the catalog lists."""

import contextlib
import shutil
import subprocess

import pytest
from harness import BINARY, eventually
from test_durability import count, data_dir, ids, status
from test_replacements import worker_flags


@contextlib.contextmanager
def namesake(cluster):
    """Yields its log."""
    log, command = (
        cluster.folder / "namesake.log",
        [BINARY, "worker", *worker_flags(cluster, "worker-0", cluster.folder / "new")],
    )
    with log.open("w") as lines, subprocess.Popen(command, stderr=lines) as process:
        try:
            yield log
        finally:
            process.kill()


def test_OB11_a_paused_worker_keeps_its_name_and_a_dead_one_does_not(up):
    cluster = up("--workers 1 --partitions 1")
    cluster.load("t", ids(0, 1000))
    cluster.pause("worker-0")
    with namesake(cluster) as log:
        eventually(lambda: "keeps its name" in log.read_text() or '"ready"' in log.read_text())
        assert '"ready"' not in log.read_text()
        cluster.resume("worker-0")
        eventually(lambda: "is running at" in log.read_text())
    assert count(cluster) == 1000
    cluster.kill("worker-0")
    with namesake(cluster) as log:
        eventually(lambda: '"ready"' in log.read_text(), 30)


def test_OB11_one_that_stays_away_is_replaced_and_comes_back_when_its_namesake_has_gone(up):
    cluster = up("--workers 1 --partitions 1 --coordinator-flag=--away-seconds=1")
    cluster.load("t", ids(0, 1000))
    cluster.pause("worker-0")
    with namesake(cluster) as log:
        eventually(lambda: '"ready"' in log.read_text(), 30)
        cluster.resume("worker-0")
    assert count(cluster, seconds=30) == 1000


def test_a_new_disk_does_not_inherit_the_retirement_of_a_dead_one(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-0")
    cluster.run("retire", "worker-0")
    shutil.rmtree(data_dir(cluster, "worker-0"))
    with namesake(cluster) as log:
        eventually(lambda: '"ready"' in log.read_text(), 30)
        assert [it["retiring"] for it in status(cluster)["workers"]] == [False] * 3
        eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
        assert count(cluster) == 1000


def test_SG05_a_replacement_that_has_rows_keeps_its_name_while_it_is_away(up):
    cluster = up("--workers 1 --partitions 1 --coordinator-flag=--away-seconds=1")
    cluster.pause("worker-0")
    with namesake(cluster) as log:
        eventually(lambda: '"ready"' in log.read_text(), 30)
        cluster.resume("worker-0")
        cluster.load("t", ids(0, 1000))
        eventually(lambda: (status(cluster)["upkeep"] or {}).get("away") == [])
    eventually(lambda: (status(cluster)["upkeep"] or {}).get("away"), 20)
    with pytest.raises(AssertionError):
        eventually(lambda: status(cluster)["workers"][0]["host"] != "extra", 3)
    with namesake(cluster):
        assert count(cluster, seconds=30) == 1000
