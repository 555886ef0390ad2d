"""Backups, zones, repair and full disks, where they meet retentions, compaction and earlier versions.

Each test has a control, which leaves out one step and passes.
"""

import json
import os
import shutil
from datetime import date, timedelta
from pathlib import Path

import pytest
from harness import Cluster, eventually
from test_full_catalog import alone, fill, small_disk
from test_sick_disks import faulty  # noqa: F401

SHORT_HISTORY = "--coordinator-flag=--history-seconds=2 --coordinator-flag=--versions-seconds=3600"


def status(cluster):
    return json.loads(cluster.run("status", "--json").stdout)


def table_status(cluster, name):
    return next(table for table in status(cluster)["tables"] if table["name"] == name)


def zones_of(cluster):
    workers = status(cluster)["workers"]
    return [[it["name"] for it in workers if it["zone"] == f"zone-{number}"] for number in (0, 1)]


def files_of(cluster, *workers):
    return {name for it in workers for name in os.listdir(Path(cluster.nodes[it]["data_dir"]) / "segments")}


def lose_disks(cluster, *workers):
    for worker in workers:
        cluster.kill(worker)
        shutil.rmtree(cluster.nodes[worker]["data_dir"])


def comes_about(condition, seconds):
    try:
        return eventually(condition, seconds)
    except AssertionError:
        return False


def load_days(cluster, table, days, *flags):
    rows = "".join(f"{day},{date(2020, 1, 1) + timedelta(day)}\n" for day in days)
    cluster.run("load", table, "-", "--format=csv", "--time-column=day", *flags, input=f"id,day\n{rows}")


def count(cluster, table):
    return cluster.sql(f"SELECT COUNT(*) FROM {table}")[0][0]


@pytest.mark.parametrize("at_once", [False, True])
def test_KC01_a_restore_deletes_no_rows_that_the_retention_held(up, tmp_path, at_once):
    cluster, place = up("--workers 1 --partitions 1"), tmp_path / "backup"
    load_days(cluster, "t", range(1000, 1060))
    cluster.sql("ALTER TABLE t SET (retention = '30 days')")
    # A pass of the retention has just ended, so the next is five seconds away.
    eventually(lambda: count(cluster, "t") == 31)
    load_days(cluster, "t", range(0, 600, 30), "--replace")
    if not at_once:
        eventually(lambda: table_status(cluster, "t").get("jump"))
    cluster.run("backup", place)
    eventually(lambda: table_status(cluster, "t").get("jump"))
    assert count(cluster, "t") == 20

    cluster.run("restore", place, "t", "--as", "restored")
    eventually(lambda: table_status(cluster, "restored").get("jump") or count(cluster, "restored") < 20)
    assert count(cluster, "restored") == 20


@pytest.mark.parametrize("grows", [False, True])
def test_KC02_rows_that_were_in_both_zones_outlive_either(up, grows):
    """The table is not written to while the first zone's workers are down."""
    cluster = up("--workers 6 --zones 2 --partitions 2 --layout fixed")
    cluster.load("t", "SELECT range AS id FROM range(1000000)", "--shard-key id")
    stopped, lost = zones_of(cluster)
    before = files_of(cluster, *stopped)
    assert before == files_of(cluster, *lost)

    for worker in stopped:
        cluster.kill(worker)
    if grows:
        cluster.run("grow", 4)
        comes_about(lambda: status(cluster)["segments_to_split"] == 0, 15)
    lose_disks(cluster, *lost)
    cluster.manage("up")

    assert before <= files_of(cluster, *stopped)
    assert json.loads(cluster.run("lost", "--json").stdout) == []
    cluster.check("SELECT SUM(id) FROM t")


@pytest.mark.parametrize("merges", [False, True])
def test_KC02_so_do_small_loads(up, merges):
    """Only the rows of the load that was made during the outage may be lost."""
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    for number in range(3 if merges else 1):
        cluster.load("t", f"SELECT range + 100 * {number} AS id FROM range(100)")
    stopped, lost = zones_of(cluster)
    assert files_of(cluster, *stopped) == files_of(cluster, *lost)

    for worker in stopped:
        cluster.kill(worker)
    cluster.load("t", "SELECT range + 1000 AS id FROM range(100)")
    comes_about(lambda: table_status(cluster, "t")["segments"] == 1, 5)
    lose_disks(cluster, *lost)
    cluster.manage("up")

    assert sum(segment["rows"] for segment in json.loads(cluster.run("lost", "--json").stdout)) <= 100


@pytest.mark.parametrize("is_read_only", [False, True])
def test_KC03_a_load_is_in_both_zones_while_both_answer(faulty, is_read_only):  # noqa: F811
    cluster = faulty("--workers 4 --zones 2 --partitions 1")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    zones = zones_of(cluster)
    for worker in zones[1] if is_read_only else []:
        cluster.harm(worker, "read_only")
    loading = cluster.run("load", "t", "-", "--format=csv", input="id\n1\n", check=not is_read_only)
    assert all(worker["up"] for worker in status(cluster)["workers"])
    assert loading.returncode != 0 or all(files_of(cluster, *zone) for zone in zones)


def read_an_earlier_version(folder, fills=False):
    disks = [small_disk(Path(folder) / f"cluster/data/worker-{number}", "100m") for number in (0, 1)]
    cluster = Cluster(folder, f"--workers 2 --partitions 4 --layout fixed {SHORT_HISTORY}")
    cluster.load("t", "SELECT range AS id, hash(range) % 1000000 AS x FROM range(3000000)")
    version, files = cluster.last("SELECT COUNT(*) FROM t")["snapshot"], files_of(cluster, "worker-0")
    cluster.sql("TRUNCATE t")
    cluster.sql("CREATE TABLE ticks (n INTEGER)")

    def has_left_the_log():
        cluster.sql("INSERT INTO ticks VALUES (1)")
        return min(int(it.stem) for it in cluster.dir.glob("catalog/entries/[0-9]*")) > version + 2

    eventually(has_left_the_log, every=0.5)
    # Its updates are large and many, so it runs for long.
    sql = f"SELECT id % 20000, SUM(x) FROM t AT (VERSION => {version}) GROUP BY 1"
    updates = cluster.updates(sql, max_step=0.002, max_rows=20000)
    next(updates), next(updates)
    if fills:
        for disk in disks:
            fill(disk)
            os.truncate(disk / "filler", (disk / "filler").stat().st_size - (5 << 20))
        comes_about(lambda: has_left_the_log() and not files & files_of(cluster, "worker-0", "worker-1"), 20)
    *_, last = updates
    assert last["state"] == "exact", last.get("error")


def read_an_earlier_version_as_disks_fill(folder):
    read_an_earlier_version(folder, fills=True)


@pytest.mark.parametrize("fills", [False, True])
def test_KC04_a_running_query_keeps_its_earlier_version(tmp_path, fills):
    alone(read_an_earlier_version_as_disks_fill if fills else read_an_earlier_version, tmp_path)


@pytest.mark.parametrize("rebalances", [False, True])
def test_KC05_a_dropped_tables_last_copy_comes_before_rebalancing(up, rebalances):
    """The low rate stands for a large cluster, in which filling a new worker takes long."""
    cluster = up(
        f"--workers 2 --copies 2 --partitions 1 --layout fixed {SHORT_HISTORY} --coordinator-flag=--repair-rate=1"
    )
    cluster.load("dropped", "SELECT range AS id FROM range(1000)")
    files = files_of(cluster, "worker-0")
    cluster.sql("DROP TABLE dropped")
    cluster.run("grow", 16)
    cluster.load("t", "SELECT range AS id, hash(range) AS a, hash(-range) AS b FROM range(4000000)", "--shard-key id")
    if rebalances:
        cluster.manage("add")
        eventually(lambda: status(cluster)["upkeep"]["bytes_to_copy"] > 0)
    workers = [name for name in cluster.nodes if name.startswith("worker")]

    for name in files:
        (Path(cluster.nodes["worker-0"]["data_dir"]) / "segments" / name).unlink()
    eventually(lambda: all(sum(name in files_of(cluster, it) for it in workers) >= 2 for name in files), seconds=20)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_KC06_a_backup_does_not_pass_over_a_damaged_version(up, tmp_path, is_dropped):
    """The cluster still has a sound copy of the file, for a day."""
    cluster, place = up("--workers 1 --partitions 1"), tmp_path / "backup"
    cluster.load("t", "SELECT range AS id FROM range(1000)")
    cluster.load("other", "SELECT 1 AS id")
    cluster.run("backup", place)
    listed = json.loads((place / "backup.json").read_text())
    [segment] = next(table["segments"] for table in listed["tables"] if table["name"] == "t")
    os.truncate(place / f"segments/{segment}.segment", 100)
    if is_dropped:
        cluster.sql("DROP TABLE t")

    second = cluster.run("backup", place, check=False)
    restore = cluster.run("restore", place, "t", "--version", listed["snapshot"], "--as", "u", check=False)
    assert restore.returncode == 0 or segment in second.stderr, restore.stderr


@pytest.mark.parametrize("is_swept_soon", [False, True])
def test_KC07_a_zone_that_returns_keeps_its_copies(faulty, is_swept_soon):  # noqa: F811
    """The sweep waits a minute, or the history if that is shorter. Slow disks stand for many files to check."""
    history = SHORT_HISTORY if is_swept_soon else ""
    cluster = faulty(
        f"--workers 6 --zones 2 --partitions 256 --layout fixed --coordinator-flag=--away-seconds=2 {history}"
    )
    cluster.load("t", "SELECT range AS id FROM range(3000000)", "--shard-key id")
    lost, returning = zones_of(cluster)
    files = files_of(cluster, *returning)
    assert files == files_of(cluster, *lost)

    for worker in returning:
        cluster.pause(worker)
    eventually(lambda: not any(it["segments"] for it in status(cluster)["workers"] if it["name"] in returning))
    for worker in returning:
        cluster.harm(worker, "slow")
        cluster.resume(worker)
    swept = set()

    def is_decided():
        swept.update(files - files_of(cluster, *returning))
        return swept or not table_status(cluster, "t")["in_one_zone"]

    eventually(is_decided, seconds=120)
    lose_disks(cluster, *lost)
    cluster.mend()
    cluster.manage("up")

    assert json.loads(cluster.run("lost", "--json").stdout) == []
    cluster.check("SELECT SUM(id) FROM t")
    # They may have been fetched again just before the other zone went.
    assert not swept


@pytest.mark.parametrize("is_url", [False, True])
def test_KC08_a_backup_to_a_url_is_not_written_to_the_local_disk(up, tmp_path, is_url):
    cluster = up("--workers 1 --partitions 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    (folder := tmp_path / "here").mkdir()
    backup = cluster.run("backup", "gcs://vault/ballpark" if is_url else "vault/ballpark", cwd=folder, check=False)
    assert (backup.returncode == 0, bool(os.listdir(folder))) == (not is_url, not is_url), backup.stdout


def expire_old_days(folder, fills=False):
    disks = [small_disk(Path(folder) / f"cluster/data/worker-{number}", "60m") for number in (0, 1)]
    cluster = Cluster(folder, f"--workers 2 --partitions 1 --layout fixed {SHORT_HISTORY}")
    for first in (0, 10, 20):
        days = (
            f"SELECT range AS id, DATE '2020-01-01' + CAST({first} + range % 10 AS INTEGER) AS day FROM range(300000)"
        )
        cluster.load("t", days, "--time-column day")
    for disk in disks if fills else []:
        fill(disk)
    assert "will remove the days" in cluster.sql("ALTER TABLE t SET (retention = '5 days')")[0][0]
    # The files of the first two loads need no mask, since all their rows are due.
    eventually(lambda: count(cluster, "t") <= 300000, seconds=20)


def expire_old_days_on_full_disks(folder):
    expire_old_days(folder, fills=True)


@pytest.mark.parametrize("is_full", [False, True])
def test_KC09_a_retention_frees_a_full_disk(tmp_path, is_full):
    alone(expire_old_days_on_full_disks if is_full else expire_old_days, tmp_path)


@pytest.mark.parametrize("keeps_the_disks", [False, True])
def test_KC10_the_status_says_which_table_has_no_copy(up, keeps_the_disks):
    cluster = up("--workers 3 --copies 2 --partitions 1")
    cluster.load("t", "SELECT range AS id FROM range(1000)")
    holders = [name for name in cluster.nodes if name.startswith("worker") and files_of(cluster, name)]
    for worker in holders:
        cluster.kill(worker)
    for worker in holders:
        folder = Path(cluster.nodes[worker]["data_dir"])
        shutil.rmtree(folder / "segments" if keeps_the_disks else folder)
    cluster.manage("up")
    eventually(lambda: (status(cluster)["upkeep"] or {}).get("unreachable_segments"))
    table = table_status(cluster, "t")
    assert (table["short_of_copies"], table["unreachable"]) == (1, 1)


@pytest.mark.parametrize("is_rolling", [False, True])
def test_KC11_a_restart_leaves_a_retired_worker_out(up, is_rolling):
    cluster = up("--workers 3 --copies 2 --partitions 1")
    cluster.run("retire", "worker-2")
    eventually(lambda: len(status(cluster)["workers"]) == 2)
    for verb in ["restart"] if is_rolling else ["down", "up"]:
        cluster.manage(verb)
    assert [worker["name"] for worker in status(cluster)["workers"]] == ["worker-0", "worker-1"]
