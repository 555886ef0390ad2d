"""A full disk under the embedded catalog."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest
from harness import BINARY, Cluster, Refused


def insert(cluster):
    try:
        return str(cluster.last("INSERT INTO t VALUES (1)").get("error") or "")
    except Refused as refusal:
        return refusal.body


def with_a_full_catalog(folder):
    disk = Path(folder) / "cluster/catalog"
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "small", disk], check=True)
    cluster = Cluster(folder, "--workers 1 --partitions 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))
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
    cluster.sql("DROP TABLE t")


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


@pytest.mark.xfail(strict=False, reason="no inodes are set aside, though a file that is open just then may free one")
def test_a_disk_that_is_out_of_inodes_can_be_freed_by_a_drop(tmp_path):
    alone(run_out_of_inodes, tmp_path)
