"""Rollbacks that hide an acknowledged load, though every worker that answers has been started since."""

import contextlib
import os
import shutil

import pytest
from harness import Refused, eventually
from test_catalog import WORKERS, photograph, sleep_through
from test_durability import count, count_or_none, data_dir, ids
from test_one_sick_machine import listed
from test_quorums import SMALL, replicas
from test_remnants import StillOpen

OPEN = pytest.mark.xfail(strict=True, raises=StillOpen, reason="see docs/limits.md")


def answer(cluster, url=None):
    """`None` if there is none in eight seconds."""

    def ask():
        with contextlib.suppress(OSError):
            return count_or_none(cluster, url=url)

    with contextlib.suppress(AssertionError):
        return eventually(ask, 8)


def verdict(cluster, refusal):
    """The count, or else `None` once it is refused in these words."""

    def ask():
        try:
            return [count(cluster)]
        except Refused as refused:
            return [None] * (refusal in refused.body)
        except OSError:
            return []

    return eventually(ask, 40)[0]


def snapshot(cluster, *names, keep=os.link):
    """Of these running nodes' file systems, and the catalog's. Returns a function that puts it back."""
    for name in names:
        cluster.pause(name)
    put_back = photograph(cluster, names, keep)
    for name in names:
        cluster.resume(name)
    return put_back


@pytest.mark.parametrize(("fault", "mend"), [("pause", "resume"), ("kill", "start")], ids=["paused", "control"])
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


@pytest.mark.parametrize("down", [2, 1], ids=["both", "control"])
def test_SE02_no_change_is_acknowledged_until_an_earlier_worker_knows_of_its_witnesses(up, down):
    """No worker's disk is rolled back. The history is short, so that a checkpoint could hide the joining."""
    cluster = up("--workers 2 --coordinator-flag=--history-seconds=1")
    cluster.load("t", ids(0, 1000))
    for name in WORKERS[:down]:
        cluster.kill(name)
    put_back = snapshot(cluster, "coordinator-0")
    cluster.manage("add")
    cluster.manage("add")
    if down == 2:
        assert "start one of worker-0, worker-1" in cluster.failure("CREATE TABLE u (id BIGINT)")["message"]
        cluster.start("worker-1")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    for name in ("coordinator-0", *WORKERS[:2]):
        cluster.start(name)
    assert verdict(cluster, "start worker-2, worker-3") is None


@pytest.mark.parametrize("earlier", ["retired", "told"])
def test_SE02_earlier_workers_hold_up_nothing_once_they_are_retired_or_have_been_told(up, earlier):
    cluster = up("--workers 2 --coordinators 2")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    steps = [lambda: [cluster.kill(name) for name in WORKERS[:2]], lambda: [cluster.manage("add") for _ in range(2)]]
    for step in steps if earlier == "retired" else reversed(steps):
        step()
    for name in WORKERS[:2] * (earlier == "retired"):
        cluster.run("retire", name)
    cluster.sql("INSERT INTO t VALUES (1)", url=cluster.urls[1])


@pytest.mark.parametrize("catalog", ["rolled_back", "lost"])
def test_SG07_a_worker_whose_joining_was_lost_is_told_from_one_that_was_retired(up, catalog):
    cluster = up("--workers 3 --partitions 1")
    cluster.run("retire", "worker-2")
    eventually(lambda: "worker-2" not in listed(cluster))
    cluster.load("t", ids(0, 1000))
    for name in WORKERS:
        cluster.kill(name)
    put_back = snapshot(cluster, "coordinator-0")
    cluster.manage("add")
    for name in ("coordinator-0", "worker-3"):
        cluster.kill(name)
    put_back()
    if catalog == "lost":
        shutil.rmtree(cluster.dir / "catalog")
    cluster.manage("up")
    assert listed(cluster) == {"worker-0", "worker-1", "worker-3"}
    assert count(cluster) == 1000


@pytest.mark.parametrize("folder", ["empty", "copy"])
@pytest.mark.parametrize(
    ("workers", "keep"), [(3, shutil.copy2), (5, shutil.copy2), pytest.param(3, os.link, marks=OPEN)]
)
def test_SE03_a_witness_that_cannot_vouch_does_not_end_the_wait_of_a_cold_start(up, workers, keep, folder):
    """worker-1's own disk is sound, and is not mounted. With links, every disk is as after a loss of power that cost that one."""
    cluster = up(f"--workers {workers} --copies {workers} {SMALL}")
    eventually(lambda: workers < 5 or len(replicas(cluster)) == 5)
    cluster.load("t", ids(0, 1000))
    cluster.pause("worker-1")
    copy = shutil.copytree(data_dir(cluster, "worker-1"), cluster.folder / "copy")
    cluster.resume("worker-1")
    down, rolled_back = (
        (["worker-2"], ["worker-0"]) if workers == 3 else (["worker-2", "worker-3"], ["worker-0", "worker-4"])
    )
    for name in down:
        cluster.kill(name)
    put_back = snapshot(cluster, "coordinator-0", *rolled_back, keep=keep)
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    unmounted = data_dir(cluster, "worker-1").rename(cluster.folder / "unmounted")
    if folder == "copy":
        copy.rename(data_dir(cluster, "worker-1"))
    for name in cluster.nodes:
        cluster.start(name)
    awaited = sorted(["worker-1", *rolled_back * (keep is shutil.copy2)])
    if verdict(cluster, f"start {', '.join(awaited)} on the former disk") is not None:
        raise StillOpen
    cluster.kill("worker-1")
    shutil.rmtree(data_dir(cluster, "worker-1"))
    unmounted.rename(data_dir(cluster, "worker-1"))
    cluster.manage("up")
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


@pytest.mark.parametrize("workers", [3, 5])
def test_SE03_a_loss_of_power_that_costs_one_disk_needs_no_operator(up, workers):
    cluster = up(f"--workers {workers} {SMALL}")
    eventually(lambda: workers < 5 or len(replicas(cluster)) == 5)
    cluster.load("t", ids(0, 1000))
    for name in cluster.nodes:
        cluster.kill(name)
    shutil.rmtree(data_dir(cluster, "worker-1"))
    cluster.manage("up")
    assert count(cluster) == 1000


def test_W09_a_witness_that_slept_through_a_load_and_a_rollback_does_not_vouch(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    sleep_through(cluster, "worker-2")
    put_back = snapshot(cluster, "coordinator-0", "worker-0")
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", "worker-0", "worker-1"):
        cluster.kill(name)
    put_back()
    cluster.resume("worker-2")
    for name in ("coordinator-0", "worker-0"):
        cluster.start(name)
    assert verdict(cluster, "start worker-1 with") is None
    cluster.start("worker-1")
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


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


@pytest.mark.parametrize("copied", ["worker-0", "coordinator-0"])
def test_a_folder_that_is_put_back_from_a_copy_is_noticed_though_the_start_is_not_cold(up, copied):
    """The worker that missed the load keeps running. The coordinator's case has two hosts, and a third that joins for the load."""
    cluster = up(f"--workers {3 if copied == 'worker-0' else 2}")
    cluster.load("t", ids(0, 1000))
    sleep_through(cluster, "worker-1")
    rolled_back = {"coordinator-0", copied}
    put_back = snapshot(cluster, *rolled_back)
    if copied == "coordinator-0":
        cluster.manage("add")
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", "worker-0", "worker-2"):
        cluster.kill(name)
    put_back()
    folder = data_dir(cluster, copied)
    shutil.copytree(folder.rename(cluster.folder / "original"), folder)
    cluster.resume("worker-1")
    for name in rolled_back:
        cluster.start(name)
    assert verdict(cluster, "until more workers answer") is None
    cluster.manage("up")
    assert eventually(lambda: count_or_none(cluster), 30) == 1005
