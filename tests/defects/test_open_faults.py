"""Open bugs that a sick disk, a full disk or a pause sets off. docs/known-issues.md describes them."""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from harness import BINARY, Cluster, Refused
from test_remnants import StillOpen
from test_sick_disks import ids

# The exit status of a scene that has met its bug.
STILL_OPEN = 53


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
