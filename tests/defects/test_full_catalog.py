"""A full disk under the embedded catalog."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest
from harness import BINARY, Cluster, Refused, eventually
from test_remnants import StillOpen


def insert(cluster):
    try:
        return str(cluster.last("INSERT INTO t VALUES (1)").get("error") or "")
    except Refused as refusal:
        return refusal.body


def fill(disk):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))


def small_disk(disk, size="8m"):
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", disk], check=True)
    return disk


def with_a_full_catalog(folder):
    disk = small_disk(Path(folder) / "cluster/catalog")
    cluster = Cluster(folder, "--workers 1 --partitions 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    fill(disk)
    return cluster, disk


def change_until_refused(folder):
    cluster, _ = with_a_full_catalog(folder)
    address = cluster.urls[0].replace("http://", f"postgres://any:{cluster.token}@")
    with psycopg.connect(f"{address}/ballpark", autocommit=True) as db:
        for sql in [
            "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)",
            "BEGIN; CREATE TABLE u (id BIGINT); ROLLBACK",
            "UPDATE t SET id = id + 1",
            "GRANT SELECT ON t TO somebody",
        ]:
            with pytest.raises(psycopg.errors.InsufficientResources, match="disk is full"):
                for _ in range(300):
                    db.execute(sql, prepare=False)
            db.execute("ROLLBACK")
    cluster.manage("restart")
    cluster.sql("REVOKE SELECT ON t FROM PUBLIC")
    cluster.sql("DROP TABLE t")


def load_until_refused(folder):
    cluster, disk = with_a_full_catalog(folder)
    rows = 1
    while not (error := insert(cluster)):
        rows += 1
    assert "disk_full" in error
    cluster.manage("restart")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[rows]]
    cluster.sql("DROP TABLE t")
    (disk / "filler").unlink()
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")


def run_out_of_inodes(folder):
    disk = Path(folder) / "cluster"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,nr_inodes=400", "small", disk], check=True)
    cluster = Cluster(folder, "--workers 1 --partitions 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    with contextlib.suppress(OSError):
        for n in range(400):
            (disk / f"filler-{n}").touch()
    with pytest.raises((Refused, AssertionError), match="disk_full"):
        for n in range(100):
            cluster.sql(f"CREATE VIEW v{n} AS SELECT 1")
    cluster.sql("DROP TABLE t")


def with_full_witnesses(folder, workers, full):
    disks = [small_disk(Path(folder) / f"cluster/data/worker-{n}") for n in range(full)]
    cluster = Cluster(folder, f"--workers {workers} --partitions 1")
    eventually(lambda: workers < 5 or "new replica set" in cluster.log("coordinator-0"))
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    for disk in disks:
        fill(disk)
    return cluster, disks


LARGE_CHANGE = "CREATE OR REPLACE VIEW v AS SELECT " + ", ".join(f"'{'x' * 4000}' AS s{n}" for n in range(8))


def fill_two_witnesses_of_three(folder):
    cluster, disks = with_full_witnesses(folder, 3, 2)
    with pytest.raises((Refused, AssertionError), match="disk_full"):
        for _ in range(300):
            cluster.sql(LARGE_CHANGE)
    cluster.sql("DROP TABLE t")
    (disks[0] / "filler").unlink()
    cluster.sql(LARGE_CHANGE)


def fill_three_witnesses_of_five(folder):
    cluster, _ = with_full_witnesses(folder, 5, 3)
    for _ in range(50):
        try:
            cluster.sql(LARGE_CHANGE)
        except (Refused, AssertionError) as refusal:
            assert "disk_full" in str(refusal)
    eventually(lambda: not insert(cluster), 20)
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2]]


def add_a_worker_on_a_full_disk(folder):
    disk = small_disk(Path(folder) / "cluster")
    cluster = Cluster(folder, "--workers 1 --partitions 1")
    fill(disk)
    with pytest.raises(AssertionError, match="(?s)exit status: 1\\).*(is full|No space left)"):
        cluster.manage("add")


def fill_the_disk_that_etcd_shares(folder):
    disk = small_disk(Path(folder) / "cluster", "480m")
    cluster = Cluster(folder, "--workers 2 --partitions 2 --catalog etcd")
    cluster.load("kept", "SELECT 'a' AS s")
    cluster.load("big", "SELECT * FROM range(100000)")
    fill(disk)
    for n in range(200):
        try:
            cluster.sql(f"CREATE VIEW v{n} AS SELECT * FROM kept WHERE s <> '{'x' * 2000}'")
        except (Refused, AssertionError) as refusal:
            assert "disk_full" in str(refusal)
    assert cluster.sql("SELECT * FROM kept") == [["a"]]
    cluster.manage("down")
    cluster.manage("up")
    assert cluster.sql("SELECT * FROM kept") == [["a"]]
    cluster.sql("DROP TABLE big")


def reach_a_snapshot_of_etcd(folder):
    """Its etcd takes one after 300 requests, and not 10,000."""
    disk, program = small_disk(Path(folder) / "cluster", "480m"), Path(folder) / "hasty-etcd"
    program.write_text('#!/bin/bash\nexec etcd "${@/#--snapshot-count=*/--snapshot-count=300}"\n')
    program.chmod(0o755)
    cluster = Cluster(folder, "--workers 1 --partitions 1 --catalog etcd", BALLPARK_ETCD_PROGRAM=str(program))
    try:
        for _ in range(1000):
            fill(disk)
            cluster.sql("SHOW TABLES")
    except Refused as refusal:
        assert "catalog_unavailable" in refusal.body
        (Path(folder) / "refused").touch()


def alone(scene, tmp_path):
    """In namespaces of its own: for the disk, and so that no process is left whatever happens."""
    script = f"from {scene.__module__} import *; {scene.__name__}({str(tmp_path)!r})"
    unshare = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child"]
    variables = {**os.environ, "BALLPARK_BINARY": BINARY, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([*unshare, sys.executable, "-c", script], env=variables, timeout=240, check=True)


def test_loads_leave_the_room_that_a_restart_and_a_drop_need(tmp_path):
    alone(load_until_refused, tmp_path)


def test_RD01_so_do_batches_corrections_and_grants(tmp_path):
    alone(change_until_refused, tmp_path)


def test_a_disk_that_is_out_of_inodes_can_be_freed_by_a_drop(tmp_path):
    alone(run_out_of_inodes, tmp_path)


@pytest.mark.parametrize("scene", [fill_two_witnesses_of_three, fill_three_witnesses_of_five])
def test_OB12_beside_full_witnesses_a_change_is_safe_or_is_refused(tmp_path, scene):
    alone(scene, tmp_path)


def test_a_worker_that_cannot_start_on_a_full_disk_says_so(tmp_path):
    alone(add_a_worker_on_a_full_disk, tmp_path)


def test_OB05_queries_and_drops_go_on_when_the_full_disk_is_etcds_too(tmp_path):
    alone(fill_the_disk_that_etcd_shares, tmp_path)


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="a snapshot is a new file, and nobody makes room for it")
def test_OB05_etcd_outlives_a_snapshot_on_a_full_disk(tmp_path):
    alone(reach_a_snapshot_of_etcd, tmp_path)
    if (tmp_path / "refused").exists():
        raise StillOpen
