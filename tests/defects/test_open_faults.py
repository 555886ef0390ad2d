"""Open bugs that a sick disk, a full disk or a pause sets off. docs/known-issues.md describes them."""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from harness import BINARY, Cluster, Refused, eventually
from test_remnants import StillOpen
from test_sick_disks import disk_faults, faulty, ids, segments, status, workers  # noqa: F401

# The exit status of a scene that has met its bug.
STILL_OPEN = 53


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="the error comes after the reply has begun")
def test_SC05_statements_pass_over_a_coordinator_whose_disk_has_failed(faulty):  # noqa: F811
    cluster = faulty("--workers 2 --coordinators 2 --partitions 1")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.harm("coordinator-0", "read_only")
    eventually(lambda: "coordinator-0" in disk_faults(cluster), seconds=120)
    # The command picks a coordinator at random.
    for _ in range(60):
        done = cluster.run("query", "INSERT INTO t VALUES (1)", check=False)
        if "Read-only file system" in done.stderr:
            raise StillOpen(done.stderr)
        assert done.returncode == 0, done.stderr
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[60]]


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="the probe of a disk only writes")
def test_SC06_status_names_a_worker_that_can_read_none_of_its_files(faulty):  # noqa: F811
    cluster = faulty("--workers 3 --partitions 4")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    cluster.kill("worker-0")
    cluster.harm("worker-0", "unreadable")
    cluster.start("worker-0")
    eventually(
        lambda: cluster.last("INSERT INTO t VALUES (1, 1)") and status(cluster)["upkeep"]["short_segments"], seconds=120
    )
    try:
        eventually(lambda: disk_faults(cluster) == {"worker-0"}, seconds=15)
    except AssertionError as error:
        raise StillOpen from error


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="only its coordinator spares its files")
def test_TC06_an_open_transaction_outlasts_a_pause_of_its_coordinator(up):
    cluster = up("--workers 2 --partitions 2 --coordinators 2 --coordinator-flag=--history-seconds=1")

    def files():
        return {file for name in workers(cluster) for file in segments(cluster, name)}

    address = cluster.urls[1].replace("http://", f"postgres://any:{cluster.token}@")
    with psycopg.connect(f"{address}/ballpark", autocommit=True) as db:
        db.execute("BEGIN; CREATE TABLE t AS SELECT 1 AS id")
        written = files()
        assert written
        cluster.pause("coordinator-1")
        with suppress(AssertionError):
            eventually(lambda: written.isdisjoint(files()), seconds=120)
        cluster.resume("coordinator-1")
        try:
            db.execute("COMMIT")
        except psycopg.Error as error:
            raise StillOpen from error
    assert cluster.sql("SELECT id FROM t") == [[1]]


def error_code(cluster, sql):
    try:
        return cluster.last(sql).get("error", {}).get("code")
    except Refused as refusal:
        return json.loads(refusal.body)["error"]["code"]


def fill_the_disk_that_etcd_shares(folder):
    disk = Path(folder) / "cluster"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=420m", "small", disk], check=True)
    cluster = Cluster(folder, "--workers 2 --partitions 2 --catalog etcd")
    cluster.load("kept", "SELECT 'a' AS s")
    cluster.load("big", ids(0, 100_000))
    with suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))
    for n in range(200):
        code = error_code(cluster, f"CREATE VIEW v{n} AS SELECT * FROM kept WHERE s <> '{'x' * 2000}'")
        if code not in (None, "disk_full"):
            print(n, code)
            sys.exit(STILL_OPEN)
    if error_code(cluster, "SELECT * FROM kept") or error_code(cluster, "DROP TABLE big"):
        sys.exit(STILL_OPEN)


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="no room is set aside for the catalog's members")
def test_OB05_queries_and_drops_go_on_when_the_full_disk_is_etcds_too(tmp_path):
    """In namespaces of its own: for the disk, and so that no process is left whatever happens."""
    script = f"from test_open_faults import *; fill_the_disk_that_etcd_shares({str(tmp_path)!r})"
    unshare = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child"]
    variables = {**os.environ, "BALLPARK_BINARY": BINARY, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run([*unshare, sys.executable, "-c", script], env=variables, timeout=400, check=False)
    if done.returncode == STILL_OPEN:
        raise StillOpen
    done.check_returncode()
