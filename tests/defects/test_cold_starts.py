"""Rollbacks that hide an acknowledged load, though every worker that answers has been started since."""

import contextlib
import os
import shutil

import pytest
from harness import eventually
from test_catalog import WORKERS, photograph
from test_durability import count_or_none, data_dir, ids

OPEN = pytest.mark.xfail(strict=False, raises=AssertionError, reason="see docs/known-issues.md")


def answer(cluster, url=None):
    """`None` if there is none in eight seconds."""

    def ask():
        with contextlib.suppress(OSError):
            return count_or_none(cluster, url=url)

    with contextlib.suppress(AssertionError):
        return eventually(ask, 8)


def snapshot(cluster, *names):
    """Of these running nodes' file systems, and the catalog's. Returns a function that puts it back."""
    for name in names:
        cluster.pause(name)
    put_back = photograph(cluster, names, os.link)
    for name in names:
        cluster.resume(name)
    return put_back


@pytest.mark.parametrize(
    ("fault", "mend"), [pytest.param("pause", "resume", marks=OPEN), ("kill", "start")], ids=["paused", "control"]
)
def test_SE01_a_coordinator_that_slept_through_a_load_and_a_rollback_waits_for_every_witness(up, fault, mend):
    cluster = up("--workers 3 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    assert answer(cluster, cluster.urls[1]) == 1000
    getattr(cluster, fault)("coordinator-1")
    cluster.kill("worker-2")
    put_back = snapshot(cluster, "coordinator-0", "worker-0")
    sleeper = cluster.urls.pop()
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", "worker-0", "worker-1"):
        cluster.kill(name)
    put_back()
    for name in ("coordinator-0", "worker-0", "worker-2"):
        cluster.start(name)
    getattr(cluster, mend)("coordinator-1")
    assert {answer(cluster, sleeper), answer(cluster)} <= {None, 1005}


@pytest.mark.parametrize("down", [pytest.param(2, marks=OPEN), 1], ids=["both", "control"])
def test_SE02_a_load_is_not_missed_when_two_workers_were_down_while_its_witnesses_joined(up, down):
    """No worker's disk is rolled back."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    for name in WORKERS[:down]:
        cluster.kill(name)
    put_back = snapshot(cluster, "coordinator-0")
    cluster.manage("add")
    cluster.manage("add")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    for name in ("coordinator-0", *WORKERS[:2]):
        cluster.start(name)
    assert answer(cluster) in (None, 1005)


@pytest.mark.parametrize("folder", [pytest.param("empty", marks=OPEN), pytest.param("copy", marks=OPEN), "control"])
def test_SE03_a_witness_that_cannot_vouch_does_not_end_the_wait_of_a_cold_start(up, folder):
    """The witness's own disk is sound, and is not mounted. In the control it is not started."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-2")
    cluster.pause("worker-1")
    shutil.copytree(data_dir(cluster, "worker-1"), cluster.folder / "copy")
    cluster.resume("worker-1")
    put_back = snapshot(cluster, "coordinator-0", "worker-0")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    data_dir(cluster, "worker-1").rename(cluster.folder / "unmounted")
    if folder == "copy":
        (cluster.folder / "copy").rename(data_dir(cluster, "worker-1"))
    for name in ("coordinator-0", *WORKERS):
        if (name, folder) != ("worker-1", "control"):
            cluster.start(name)
    assert answer(cluster) in (None, 1005)


@pytest.mark.parametrize("has_served_since", [True, False])
def test_a_folder_that_is_a_copy_vouches_only_once_it_has_served(up, has_served_since):
    """worker-1 runs on, so that this is no cold start and takes nobody's word."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-2")
    folder = data_dir(cluster, "worker-2")
    shutil.copytree(folder.rename(cluster.folder / "original"), folder)
    if has_served_since:
        cluster.start("worker-2")
        eventually(lambda: '"ready"' in cluster.log("worker-2").rsplit('"starting"', 1)[1])
        before = (folder / "catalog-marks").read_bytes()
        cluster.load("u", ids(0, 5))
        eventually(lambda: (folder / "catalog-marks").read_bytes() != before)
        cluster.kill("worker-2")
    for name in ("coordinator-0", "worker-0"):
        cluster.kill(name)
    for name in ("worker-2", "coordinator-0"):
        cluster.start(name)
    assert answer(cluster) == (1000 if has_served_since else None)
