"""Loads and corrections go on without a builder, a copy or a reader that is late, and nothing of its work stays."""

import json
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest
from harness import Cluster, eventually
from mock_store import mock_bucket
from test_buckets import parquet_bytes
from test_sick_disks import all_have_copies, disk_faults, faulty, ids, segments, workers  # noqa: F401

Faulty = Callable[[str], Cluster]
TOTALS = "SELECT COUNT(*), SUM(id), SUM(kind) FROM t"


def others_have(cluster: Cluster, ill: str) -> set[str]:
    return set().union(*(segments(cluster, name) for name in workers(cluster) if name != ill))


@pytest.mark.parametrize("count", [3, 4])
def test_a_load_goes_on_without_a_disk_that_hangs_in_a_sync(faulty: Faulty, count: int) -> None:  # noqa: F811
    """Of four workers, another takes its copies. Of three none can, and they are made once it is well."""
    cluster = faulty(f"--workers {count} --copies 3 --partitions 4 --layout fixed")
    cluster.harm("worker-1", "hanging")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    assert "a copy is late" in cluster.log("coordinator-0")
    assert count > 3 or "a build is late" in cluster.log("coordinator-0")
    [table] = json.load(cluster.http("GET", "/v1/backup"))["tables"]
    loaded = {f"{segment}.segment" for segment in table["segments"]}
    assert not segments(cluster, "worker-1")
    cluster.check(TOTALS)

    cluster.mend()
    eventually(lambda: all_have_copies(cluster, loaded, 3, without=None))
    eventually(lambda: set() < segments(cluster, "worker-1") <= others_have(cluster, "worker-1"))
    cluster.check(TOTALS)


def test_a_correction_goes_on_without_a_builder_that_hangs_in_a_sync(faulty: Faulty) -> None:  # noqa: F811
    """Only the first home of the table's small loads builds them, so each worker has its turn to hang."""
    cluster = faulty("--workers 3 --copies 3 --partitions 2 --layout fixed")
    cluster.load("t", ids(0, 1000), "--shard-key id")
    for ill in workers(cluster):
        cluster.harm(ill, "hanging")
        cluster.both("UPDATE t SET kind = kind + 1 WHERE id < 10")
        cluster.check(TOTALS)
        cluster.mend()
        if "a build is late" in cluster.log("coordinator-0"):
            break
    else:
        pytest.fail("no build was repeated")
    cluster.both("UPDATE t SET kind = kind + 1 WHERE id < 20")
    cluster.check(TOTALS)


def test_a_correction_finds_its_rows_past_a_holder_that_hangs_over_a_mask(faulty: Faulty) -> None:  # noqa: F811
    """The second needs the first one's mask, which that holder is still trying to sync."""
    cluster = faulty("--workers 3 --copies 3 --partitions 4 --layout fixed")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    cluster.harm("worker-1", "hanging")
    for kind in (3, 4):
        cluster.both(f"DELETE FROM t WHERE kind = {kind}")
    assert not disk_faults(cluster), "it waited until the disk was stuck"
    cluster.mend()
    cluster.check(TOTALS)


def test_an_import_goes_on_without_a_reader_that_cannot_spool(
    faulty: Faulty,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with mock_bucket(tmp_path) as bucket:
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
            monkeypatch.delenv(name, raising=False)
        for name, value in (bucket.variables | {"BALLPARK_ALLOW_SOURCE": "s3://lake"}).items():
            monkeypatch.setenv(name, value)
        for part in range(6):
            bucket.put(f"t/{part}.parquet", parquet_bytes(pa.table({"id": range(part * 1000, part * 1000 + 1000)})))
        cluster = faulty("--workers 3 --copies 2 --layout fixed")
        cluster.harm("worker-1", "frozen")
        cluster.run("load", "t", "s3://lake/t")
    assert "a chunk is late" in cluster.log("coordinator-0")
    cluster.mend()
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT id), SUM(id) FROM t") == [[6000, 6000, 6000 * 5999 // 2]]


def test_N18_a_correction_waits_only_once_for_a_disk_that_hangs(faulty: Faulty) -> None:  # noqa: F811
    """The worker that was late with its build is not asked for a copy."""
    cluster = faulty("--workers 4 --copies 3 --partitions 2 --layout fixed")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    for ill in workers(cluster):
        before = len(cluster.log("coordinator-0"))
        cluster.harm(ill, "hanging")
        cluster.sql("INSERT INTO t VALUES (1)")
        cluster.mend()
        if "a build is late" in (log := cluster.log("coordinator-0")[before:]):
            assert "a copy is late" not in log
            return
    pytest.fail("no build was repeated")


@pytest.mark.slow
def test_N18_compaction_goes_on_before_a_disk_that_hangs_counts_as_stuck(faulty: Faulty) -> None:  # noqa: F811
    cluster = faulty("--workers 3 --copies 3 --partitions 1 --layout fixed")

    def load_until_merged(loads: range) -> None:
        for first in loads:
            cluster.load("t", ids(first, first + 1))
        eventually(lambda: json.load(cluster.http("GET", "/v1/status"))["tables"][0]["segments"] == 1, seconds=90)

    load_until_merged(range(4))
    cluster.harm("worker-1", "hanging")
    load_until_merged(range(4, 7))

    assert not disk_faults(cluster), "it waited until the disk was stuck"
    cluster.mend()
    cluster.check(TOTALS)


@pytest.mark.slow
def test_N18_repair_goes_on_before_a_disk_that_hangs_counts_as_stuck(faulty: Faulty) -> None:  # noqa: F811
    cluster = faulty("--workers 5 --copies 2 --partitions 8 --layout fixed")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    for first in range(4):
        cluster.load("u", ids(first, first + 1))

    def status() -> dict:
        return json.load(cluster.http("GET", "/v1/status"))

    # Compaction shows that the first inventories are in.
    eventually(lambda: any(table["segments"] == 1 for table in status()["tables"]))
    cluster.harm("worker-1", "hanging")
    # The next are due within 5 s.
    time.sleep(7)
    cluster.run("retire", "worker-4")

    eventually(lambda: "repairing" in cluster.log("coordinator-0"), seconds=90)
    assert not disk_faults(cluster), "it waited until the disk was stuck"
    cluster.mend()
