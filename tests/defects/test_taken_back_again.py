"""Bugs that were found by trying to break the fixes of RESTORE, undo and the upkeep of earlier versions."""

import json

import pytest
from harness import eventually

DAYS = "SELECT range AS id, DATE '2026-01-01' + range::INTEGER AS day FROM range(28)"


@pytest.mark.xfail(reason="KD01: the restored table gets the retention of an earlier table of its name")
def test_a_restore_takes_no_retention_from_a_table_that_was_dropped_before(up):
    cluster = up("--workers 1 --partitions 2")
    for table, has_forerunner in [("control", False), ("events", True)]:
        create = f"CREATE TABLE {table} (id BIGINT, day DATE) WITH (time_column = day)"
        if has_forerunner:
            cluster.sql(create)
            cluster.sql(f"ALTER TABLE {table} SET (retention = '3 days')")
            cluster.sql(f"DROP TABLE {table}")
        cluster.sql(create)
        cluster.load(table, DAYS)
        version = cluster.last("SELECT 1")["snapshot"]
        cluster.sql(f"ALTER TABLE {table} RENAME TO {table}_old")
        cluster.sql(f"DROP TABLE {table}_old")

        cluster.sql(f"RESTORE TABLE {table} TO VERSION AS OF {version}")

        assert "3 days" not in json.dumps(cluster.sql(f"DESCRIBE {table}"))


@pytest.mark.xfail(reason="KD02: the earlier version keeps the dead worker in the cluster")
def test_a_dead_worker_leaves_once_its_rows_are_given_up(up):
    seconds = {"history": 2, "versions": 3000, "away": 1}
    flags = " ".join(f"--coordinator-flag=--{name}-seconds={value}" for name, value in seconds.items())
    cluster = up(f"--workers 5 --copies 1 --partitions 2 {flags}")
    cluster.load("t", "SELECT range AS id FROM range(100)")
    version = cluster.last("SELECT 1")["snapshot"]
    workers = [name for name in cluster.nodes if name.startswith("worker")]
    holders = [name for name in workers if any(cluster.dir.glob(f"data/{name}/**/*.segment"))]
    idle = next(name for name in workers if name not in holders)

    def has_left(name):
        return name not in [it["name"] for it in json.load(cluster.http("GET", "/v1/status"))["workers"]]

    cluster.kill(idle)
    cluster.run("retire", idle)
    eventually(lambda: has_left(idle))

    cluster.kill(holders[0])
    cluster.run("retire", holders[0])
    eventually(lambda: cluster.run("lost", "give-up", "t", check=False).returncode == 0)

    eventually(lambda: has_left(holders[0]), seconds=30)
    assert cluster.failure(f"SELECT SUM(id) FROM t AT (VERSION => {version})")["code"] == "not_found"
