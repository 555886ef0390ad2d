"""Bugs that were found by trying to break the fixes of RESTORE, undo and the upkeep of earlier versions."""

import json

import pytest
from harness import Refused, eventually
from test_upkeep_and_restores import comes_about, files_of, lose_disks, table_status, zones_of

DAYS = "SELECT range AS id, DATE '2026-01-01' + range::INTEGER AS day FROM range(28)"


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
    with pytest.raises(Refused, match='"code":"not_found"'):
        cluster.sql(f"SELECT SUM(id) FROM t AT (VERSION => {version})")


@pytest.mark.parametrize("merges", [False, True])
def test_rows_that_were_in_both_zones_outlive_either_after_a_long_outage(up, merges):
    """Only the rows of the load that was made during the outage may be lost."""
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed --coordinator-flag=--away-seconds=1")
    for number in range(3 if merges else 2):
        cluster.load("t", f"SELECT range + 100 * {number} AS id FROM range(100)")
    stopped, lost = zones_of(cluster)
    before = files_of(cluster, *stopped)
    assert before == files_of(cluster, *lost)

    for worker in stopped:
        cluster.kill(worker)
    eventually(lambda: all(files_of(cluster, worker) >= before for worker in lost))
    eventually(lambda: table_status(cluster, "t")["short_of_copies"] == 0)
    cluster.load("t", "SELECT range + 1000 AS id FROM range(100)")
    comes_about(lambda: table_status(cluster, "t")["segments"] == 1, 5)
    lose_disks(cluster, *lost)
    cluster.manage("up")

    assert before <= files_of(cluster, *stopped)
    assert sum(segment["rows"] for segment in json.loads(cluster.run("lost", "--json").stdout)) <= 100


RECORD = {"before": None, "after": {"id": 1, "v": 2}, "source": {"connector": "postgresql", "txId": 3}, "op": "c"}
FIRST_FILES = {
    "operations": ("1.csv", "id,v,op\n1,2,c\n", ["--operation-column", "op"]),
    "debezium": ("1.json", json.dumps(RECORD) + "\n", ["--format", "debezium"]),
    "new column": ("1.csv", "id,v,w\n1,2,3\n", ["--merge-schema"]),
}


@pytest.mark.parametrize("kind", FIRST_FILES)
def test_a_first_sync_fills_a_table_that_was_made_for_it(up, kind):
    cluster, (name, text, flags) = up("--workers 1 --partitions 2"), FIRST_FILES[kind]
    (folder := cluster.folder / "feed").mkdir()
    (folder / name).write_text(text)
    for command, table in [("load", "control"), ("sync", "t")]:
        cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
        cluster.run(command, table, folder, *flags)
        assert cluster.sql(f"SELECT id, v FROM {table}") == [[1, 2]]


def test_a_feed_may_overlap_the_snapshot_that_its_table_began_with(up):
    cluster = up("--workers 1 --partitions 2")
    (folder := cluster.folder / "feed").mkdir()
    (folder / "1.csv").write_text("id,v\n1,1\n2,1\n")
    for table, version in [("control", 0), ("t", 1)]:
        cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
        cluster.sql(f"INSERT INTO {table} VALUES (1, {version})")
        cluster.run("sync", table, folder, "--upsert")
        assert cluster.sql(f"SELECT id, v FROM {table} ORDER BY id") == [[1, 1], [2, 1]]
