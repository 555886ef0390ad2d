"""Repair, projections and retentions beside one disk that is dead, read-only, full or frozen."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, eventually
from test_full_catalog import alone
from test_sick_disks import all_have_copies, faulty, ids, segments, status  # noqa: F401

FOUR = "--workers 4 --copies 2 --partitions 16 --layout fixed"


def upkeep(cluster):
    return status(cluster)["upkeep"] or {}


@pytest.mark.parametrize("faults", ["read_only unreadable", "unreadable"])
def test_RD02_the_copies_on_a_dead_disk_are_made_again_though_they_are_mapped(faulty, faults):  # noqa: F811
    cluster = faulty(FOUR)
    cluster.load("t", ids(0, 400_000), "--shard-key id")
    for _ in range(10):
        cluster.sql("SELECT SUM(kind) FROM t")
    its = segments(cluster, "worker-1")
    assert its
    for fault in faults.split():
        cluster.harm("worker-1", fault)
    eventually(lambda: all_have_copies(cluster, its, 2, without="worker-1"))


def test_RD02_copies_count_again_once_their_disk_gives_them(faulty):  # noqa: F811
    cluster = faulty("--workers 1 --partitions 1")
    cluster.load("t", ids(0, 1000))
    cluster.harm("worker-0", "unreadable")
    eventually(lambda: upkeep(cluster).get("unreachable_segments"))
    cluster.mend()
    eventually(lambda: upkeep(cluster).get("short_segments") == 0)
    cluster.check("SELECT SUM(kind) FROM t")


def test_RD03_rows_for_an_undo_are_copied_past_a_worker_that_cannot_write(faulty):  # noqa: F811
    cluster = faulty(f"{FOUR} --coordinator-flag=--away-seconds=2")
    cluster.load("t", ids(0, 400_000), "--shard-key id")
    its = segments(cluster, "worker-1")
    assert its
    cluster.load("t", ids(0, 10), "--replace")
    cluster.harm("worker-2", "read_only")
    cluster.kill("worker-1")
    eventually(lambda: all_have_copies(cluster, its, 2, without="worker-1"))


def project_beside_a_full_worker(folder):
    disk = Path(folder) / "cluster/data/worker-1"
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "small", disk], check=True)
    cluster = Cluster(folder, FOUR)
    cluster.load("t", ids(0, 400_000), "--shard-key id")
    with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))
    cluster.sql("CREATE PROJECTION p WITH (shard_key = kind) AS SELECT id, kind FROM t")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    cluster.load("t", ids(400_000, 800_000))
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    assert cluster.sql("SELECT COUNT(DISTINCT kind), COUNT(id) FROM t") == [[100, 800_000]]


def test_RD04_a_projection_keeps_up_beside_one_full_worker(tmp_path):
    alone(project_beside_a_full_worker, tmp_path)


def test_RD05_a_retention_runs_though_the_leaders_disk_is_frozen(faulty):  # noqa: F811
    cluster = faulty("--workers 2 --coordinators 2 --partitions 2")
    rows = "SELECT range AS id, DATE '2026-01-01' + (range % 20)::INT AS day FROM range(2000)"
    cluster.load("t", rows, "--time-column day")
    cluster.harm("coordinator-0", "frozen")
    cluster.harm("coordinator-0", "frozen_folders")
    cluster.sql("ALTER TABLE t SET (retention = '9 days')", url=cluster.urls[1])
    eventually(lambda: cluster.sql("SELECT COUNT(*) FROM t", url=cluster.urls[1]) == [[1000]], 90)


def test_rows_on_a_disk_that_is_unreadable_for_a_while_are_not_given_up(faulty):  # noqa: F811
    cluster = faulty("--workers 1 --partitions 1")
    cluster.load("t", ids(0, 1000))
    cluster.harm("worker-0", "unreadable")
    eventually(lambda: upkeep(cluster).get("unreachable_segments"))
    assert "worker-0 may still have those rows" in cluster.run("lost", "give-up", "t", check=False).stderr
    cluster.mend()
    cluster.check("SELECT SUM(kind) FROM t")
