"""What a snapshot's number stands for."""

import shutil
import time
from pathlib import Path

import pytest
from harness import Refused

SQL = "SELECT COUNT(*), SUM(x) FROM t WHERE x % 7 <> 3"


def newest_entry(mirror):
    return max((int(file.stem) for file in mirror.rglob("*") if file.stem.isdigit()), default=0)


@pytest.mark.xfail(strict=False)
def test_R01_a_snapshot_that_a_client_has_seen_never_comes_to_mean_other_rows(up):
    """Queries see entries of the catalog before any worker mirrors them. Once the catalog is made anew from a mirror,
    as deploy/README.md says, those numbers go to later loads, and a token carries on over other rows under the same number.
    Breaks docs/promises.md, promises 1 and 3: a query has one snapshot. `make faults FAULTS="--seed 7919 old_catalog"` broke
    `exact_is_exact` when number 280 was used twice. Cause: crates/cluster/src/query/resume.rs:34 names a snapshot by its
    number alone. Failed 3 runs of 4: it must catch the mirrors lagging."""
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
