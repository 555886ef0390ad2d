"""What the fixes of restores, of a first `sync` and of pulses have broken or left open. Each test first passes its control."""

import os
import re
import subprocess

import harness
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_clients_and_rights import ONE, run
from test_cuts_between_workers import EVENTS, Query, nft, wired  # noqa: F401


@pytest.mark.parametrize(
    "statement", ["CREATE OR REPLACE TABLE {} AS SELECT 7 AS id, 7 AS v", "ALTER TABLE {} DROP COLUMN v"]
)
def test_KK01_a_restore_that_fails_frees_no_statements_id(up, tmp_path, statement):
    cluster, backup = up(ONE), tmp_path / "backup"
    run(cluster, "CREATE TABLE control AS SELECT 1 AS id, 1 AS v", "CREATE TABLE t AS SELECT 1 AS id, 1 AS v")
    cluster.run("backup", backup)
    for file in backup.rglob("*"):
        if file.is_file() and file.suffix != ".json":
            file.write_bytes(bytes(file.stat().st_size))

    for table in ["control", "t"]:
        cluster.sql(statement.format(table), statement_id="tuesday")
        run(cluster, f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS v BIGINT", f"INSERT INTO {table} VALUES (3, 3)")
        rows = cluster.sql(f"SELECT * FROM {table} ORDER BY id")
        cluster.sql(f"DROP TABLE {table}")
        if table == "t":
            assert cluster.run("restore", backup, table, check=False).returncode
        cluster.sql(f"UNDROP TABLE {table}")
        cluster.sql(statement.format(table), statement_id="tuesday")
        assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == rows, table


def test_KK02_a_first_sync_adds_to_a_table_that_has_an_infinite_date(up, tmp_path):
    cluster = up(ONE)
    for table, day in [("control", 20_000), ("t", 2**31 - 1)]:
        (folder := tmp_path / table).mkdir()
        pq.write_table(pa.table({"id": [1], "until": pa.array([day], pa.date32())}), tmp_path / "old.parquet")
        pq.write_table(pa.table({"id": [2], "until": pa.array([20_001], pa.date32())}), folder / "new.parquet")
        cluster.run("load", f"{table}_source", tmp_path / "old.parquet")
        cluster.sql(f"CREATE TABLE {table} AS SELECT * FROM {table}_source")
        cluster.run("sync", table, folder)
        assert cluster.sql(f"SELECT id FROM {table} ORDER BY id") == [[1], [2]], table


def test_KK03_a_swap_that_is_sent_again_leaves_a_restored_table_in_place(up, tmp_path):
    cluster = up(ONE)
    run(cluster, "CREATE TABLE control AS SELECT 1 AS id", "CREATE TABLE t AS SELECT 1 AS id")
    cluster.run("backup", tmp_path / "backup")

    def swap(table):
        steps = [
            f"CREATE TABLE {table}_new AS SELECT 2 AS id",
            f"ALTER TABLE {table} RENAME TO {table}_old",
            f"ALTER TABLE {table}_new RENAME TO {table}",
            f"DROP TABLE {table}_old",
        ]
        for number, sql in enumerate(steps):
            cluster.sql(sql, statement_id=f"{table} {number}")

    for table in ["control", "t"]:
        swap(table)
        if table == "t":
            cluster.sql("DROP TABLE t")
            cluster.run("restore", tmp_path / "backup", table)
        swap(table)
        assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[1]]


@pytest.mark.slow
@pytest.mark.xfail(reason="KK04: a pulse on a new connection vouches for the dead connection of the requests")
def test_KK04_a_query_soon_leaves_connections_that_a_firewall_has_forgotten(wired):  # noqa: F811
    cluster, network = wired("--workers 4 --partitions 8 --layout fixed")
    cluster.load("t", EVENTS.format(200_000), "--shard-key id")
    ports = {str(cluster.nodes[name]["port"]) for name in network.groups}

    def forget():
        """Drops the packets of each connection to a worker that is open. New ones pass."""
        listed = subprocess.run(["ss", "-Htn", "state", "established"], capture_output=True, text=True, check=True)
        ends = [pair for pair in re.findall(r":(\d+)\s+\S+:(\d+)", listed.stdout) if ports & set(pair)]
        nft("\n".join(f"add rule inet t cuts tcp sport {one} tcp dport {other} drop" for one, other in ends))

    for is_forgotten in [False, True]:
        cluster.both("INSERT INTO t SELECT -range, 1, 1 FROM range(3000)")
        cluster.check("SELECT COUNT(DISTINCT id % 50000) FROM t")
        if is_forgotten:
            forget()
        query = Query(cluster, "SELECT SUM(x) FROM t", 30)
        query.check()
        assert query.seen[-1][0] < 4.5, query.story()


def test_KK05_a_first_sync_applies_a_feed_that_has_a_deletion(up, tmp_path):
    cluster = up(ONE)
    for table, change, kept in [("control", "1,5,u", [[1, 5]]), ("t", "1,,d", [])]:
        run(
            cluster,
            f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)",
            f"INSERT INTO {table} VALUES (1, 1), (2, 2)",
        )
        (folder := tmp_path / table).mkdir()
        (folder / "1.csv").write_text(f"id,v,op\n3,4,u\n{change}\n")
        cluster.run("sync", table, folder, "--upsert", "--operation-column", "op")
        assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [*kept, [2, 2], [3, 4]], table


@pytest.mark.skipif("BALLPARK_EARLIER" not in os.environ, reason="BALLPARK_EARLIER must name the release 9b80bfc7")
@pytest.mark.xfail(reason="KK06: the last release wrote no entry for an INSERT that passed over all its rows")
def test_KK06_an_undo_after_an_upgrade_loses_no_insert_that_was_wholly_passed_over(up, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(harness, "BINARY", os.environ["BALLPARK_EARLIER"])
        cluster = up(ONE)
        for table, rows in [("control", "(5, 2), (6, 2)"), ("t", "(5, 2)")]:
            cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
            cluster.run("load", table, "-", "--format=csv", "--load-id=mistaken", input="id,v\n5,99\n")
            cluster.sql(f"INSERT INTO {table} VALUES {rows} ON CONFLICT DO NOTHING")
        cluster.manage("down")
    cluster.manage("up")
    for table in ["control", "t"]:
        undo = cluster.run("undo", table, "mistaken", check=False)
        assert cluster.sql(f"SELECT v FROM {table} WHERE id = 5") == [[99 if undo.returncode else 2]], table
