"""Limits of backups, upgrades and the history of queries. docs/limits.md describes them."""

import json
import shutil

import pytest
from harness import eventually
from test_durability import count, held, ids, publishing
from test_query_history import await_text, history
from test_remnants import StillOpen, expect
from test_upgrade import FLAGS, fixture_of, load, restore
from test_writes import tables, two_parts

pytestmark = pytest.mark.xfail(strict=True, raises=StillOpen)


def test_W04_a_clone_of_the_disks_does_not_take_over_its_originals_backup(up, tmp_path):
    """A clone's folders are as old as its original's. So here the two take turns in the same folders."""

    def switch(away_to, back_from):
        cluster.manage("down")
        for number, folder in enumerate(folders):
            shutil.copytree(folder, tmp_path / away_to / str(number))
            for entry in folder.iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.copytree(tmp_path / back_from / str(number), folder, dirs_exist_ok=True)
        cluster.manage("up")

    cluster, backup = up("--workers 1"), tmp_path / "backup"
    folders = [cluster.dir / "catalog", *cluster.dir.glob("data/*")]
    cluster.load("t", ids(0, 10))
    cluster.run("backup", backup)
    switch(away_to="original", back_from="original")
    cluster.sql("ALTER TABLE t RENAME TO scratch")
    cluster.run("backup", backup, check=False)
    switch(away_to="clone", back_from="original")
    assert count(cluster) == 10
    saved = [table["name"] for table in json.loads((backup / "backup.json").read_text())["tables"]]
    expect("t" in saved, saved)


def test_W05_a_query_that_is_under_way_when_its_coordinators_disk_is_lost_has_a_row(up):
    cluster = up("--workers 1 --coordinators 2")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.sql("SELECT 4201", url=cluster.urls[1])
    await_text(cluster, "worker-0/history/*", "SELECT 4201")
    cluster.pause("worker-0")
    with cluster.http("POST", "/v1/query", {"sql": (slow := "SELECT 4202, SUM(id) FROM t")}, url=cluster.urls[1]):
        await_text(cluster, "coordinator-1/history.begun", slow)
        cluster.kill("coordinator-1")
    cluster.resume("worker-0")
    shutil.rmtree(cluster.dir / "data/coordinator-1")
    cluster.start("coordinator-1")
    rows = eventually(lambda: history(cluster))
    assert rows[0] == ["SELECT 4201", "exact"]
    expect([slow, "failed"] in rows, rows)


def test_W24_a_long_load_that_left_no_note_counts_once(up):
    """Without its note, the catalog is as the earlier release left it."""
    cluster = up("--workers 2")
    command = ["load", "t", *two_parts(cluster)]
    with held(cluster, *command, at=publishing) as (_, release):
        release(reply=False)
    (note,) = (name for name in tables(cluster) if name.endswith(" end)"))
    cluster.sql(f'DROP TABLE "{note}"')
    assert count(cluster) == 300_000
    cluster.run(*command)
    expect((rows := count(cluster)) == 300_000, rows)


def test_W25_a_load_counts_once_after_a_restore_of_an_earlier_commands_backup(up):
    cluster = up(FLAGS)
    restore(cluster, fixture_of(13))
    assert cluster.sql("SELECT COUNT(*) FROM payroll") == [[3]]
    load(cluster, "monday")
    expect((rows := cluster.sql("SELECT COUNT(*) FROM payroll")) == [[3]], rows)
