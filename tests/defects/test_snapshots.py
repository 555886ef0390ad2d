"""What a snapshot's number stands for."""

import shutil
import time
from pathlib import Path

import pytest
from harness import Refused

SQL = "SELECT COUNT(*), SUM(x) FROM t WHERE x % 7 <> 3"


def newest_entry(mirror):
    return max((int(file.stem) for file in mirror.rglob("*") if file.stem.isdigit()), default=0)


def test_R01_a_snapshot_that_a_client_has_seen_never_comes_to_mean_other_rows(up):
    """If a query sees entries that no mirror has, and the catalog is then made anew from a mirror, their numbers go to
    later loads. A token must not carry on over those."""
    cluster = up("--workers 3 --layout fixed")
    cluster.load("t", "SELECT range AS id, range % 1000 AS x FROM range(2000000)", "--shard-key id")
    truth = [list(row) for row in cluster.duckdb.execute(SQL).fetchall()]
    mirrors = [Path(node["data_dir"]) / "catalog" for node in cluster.nodes.values() if node["role"] == "worker"]

    # Splitting the partitions makes entries that no client waits for.
    deadline, counts = time.monotonic() + 20, [64, 128, 256]
    while True:
        if counts:
            cluster.run("grow", counts.pop(0))
        shown = next(cluster.updates(SQL, max_step=0.05))
        cluster.pause("coordinator-0")
        if shown["snapshot"] > max(map(newest_entry, mirrors)) + 1:  # A coordinator's start takes one entry.
            break
        cluster.resume("coordinator-0")
        if time.monotonic() > deadline:
            return  # No client ever saw more than the mirrors had.
    cluster.kill("coordinator-0")

    shutil.rmtree(cluster.dir / "catalog")
    shutil.copytree(max(mirrors, key=newest_entry), cluster.dir / "catalog")
    cluster.start("coordinator-0")
    for _ in range(4):
        cluster.load("t", "SELECT range AS id, 5 AS x FROM range(100000)")

    try:
        last = cluster.last(SQL, resume=shown["resume"])
    except Refused:
        return
    assert last["state"] != "exact" or [list(map(int, row)) for row in last["rows"]] == truth, (shown["snapshot"], last)
