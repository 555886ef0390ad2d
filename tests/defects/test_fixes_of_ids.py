"""What the fixes of statement ids, zones and answers left open, or broke."""

import contextlib
import secrets

import pytest
from harness import Refused, eventually
from test_sick_disks import faulty  # noqa: F401

SMALL = "--workers 1 --partitions 1"


CHANGES = {
    "update": ["UPDATE t SET n = n + 1", "INSERT INTO t VALUES (100)"],
    "replacement": ["CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t", "INSERT INTO t VALUES (100)"],
    "drop": ["DROP TABLE t", "CREATE TABLE t AS SELECT * FROM (VALUES (2), (100)) v (n)"],
}


@pytest.mark.parametrize("change", ["update", "replacement", "drop"])
def test_KF01_a_statement_counts_once_after_a_restore_from_a_backup(up, tmp_path, change):
    (first, later), original = CHANGES[change], up(SMALL)
    original.sql("CREATE TABLE t AS SELECT 1 AS n")
    original.sql(first, statement_id="once")
    original.sql(later)
    original.run("backup", tmp_path / "backup")
    restored = up(SMALL)
    restored.run("restore", tmp_path / "backup")
    for cluster in original, restored:
        cluster.sql(first, statement_id="once")
        assert cluster.sql("SELECT n FROM t ORDER BY n") == [[2], [100]]


@pytest.mark.parametrize("fault", ["none", "read_only"])
def test_KF02_the_query_history_goes_on_while_the_other_zone_takes_no_writes(faulty, fault):  # noqa: F811
    cluster = faulty("--workers 3 --zones 2 --partitions 2")

    def recorded():
        return cluster.sql("SELECT COUNT(*) FROM query_history")[0][0]

    cluster.sql("SELECT 1")
    before = recorded()
    cluster.harm("worker-1", fault)
    eventually(lambda: recorded() > before, seconds=15)


@pytest.mark.parametrize("ids", ["without_ids", "with_ids"])
def test_KF03_a_readers_statements_that_do_nothing_do_not_fill_the_catalog(up, ids):
    cluster = up(SMALL)
    token = cluster.issue("ada")
    for number in range(60):
        fields = {"statement_id": str(number)} if ids == "with_ids" else {}
        with contextlib.suppress(Refused):
            cluster.last(f'DROP TABLE IF EXISTS private."{secrets.token_hex(50_000)}"', token=token, **fields)
    assert sum(it.stat().st_size for it in cluster.dir.glob("catalog/*/*") if it.name.isdigit()) < 2 << 20
