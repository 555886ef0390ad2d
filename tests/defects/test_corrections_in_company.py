"""Corrections where they meet ALTER TABLE, retention and each other."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import eventually

ROWS = "SELECT i % 3 AS spare, i AS id, 0::BIGINT AS n FROM range({}) r(i)"
BY_KEY = [
    "UPDATE t SET n = t.n + 1 FROM (VALUES (7)) s(id) WHERE t.id = s.id",
    "MERGE INTO t USING (VALUES (7)) s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = t.n + 1",
    "INSERT INTO t (spare, id, n) VALUES (0, 7, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1",
]


@contextmanager
def repeating(*steps: Callable[[int], None]) -> Iterator[None]:
    """Calls each step again and again, with the number of its turn, until the block ends."""
    ended = threading.Event()

    def repeat(step: Callable[[int], None]) -> None:
        for turn in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
            step(turn)

    with ThreadPoolExecutor(len(steps)) as pool:
        runs = [pool.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            ended.set()
    for run in runs:
        run.result()


def test_a_join_finds_its_rows_in_segments_that_were_written_with_other_columns(up) -> None:
    cluster = up("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(1000), "--shard-key id")
    cluster.both("ALTER TABLE t DROP COLUMN spare")
    cluster.both("ALTER TABLE t ADD COLUMN m INTEGER DEFAULT 4")
    for statement in [*BY_KEY[:2], "DELETE FROM t USING (VALUES (8)) s(id) WHERE t.id = s.id", "UPDATE t SET id = -id"]:
        cluster.both(statement)
        cluster.check("SELECT * FROM t")


@pytest.mark.parametrize("statement", ["UPDATE t SET n = n + 1 WHERE id = 7", *BY_KEY], ids=lambda it: it[:26])
def test_a_feed_of_statements_goes_on_while_columns_are_added(up, statement: str) -> None:
    cluster, replies = up("--workers 2 --partitions 4"), []
    cluster.load("t", ROWS.format(1000), "--primary-key id")
    with repeating(lambda _: replies.append(cluster.sql(statement))):
        for column in range(20):
            time.sleep(0.05)
            cluster.sql(f"ALTER TABLE t ADD COLUMN c{column} INTEGER DEFAULT {column}")
    assert cluster.sql("SELECT COUNT(*), SUM(n), SUM(c1), SUM(c19) FROM t") == [[1000, len(replies), 1000, 19000]]


def test_old_rows_expire_while_some_of_the_newest_are_being_deleted(up) -> None:
    cluster = up("--workers 2 --partitions 4")
    days = "SELECT i AS id, DATE '2024-01-01' + (i % 100)::INT AS day FROM range(800000) r(i)"
    cluster.load("t", days, "--shard-key id --time-column day")
    with repeating(lambda turn: cluster.both(f"DELETE FROM t WHERE id = {100 * turn + 99}")):
        cluster.sql("ALTER TABLE t SET (retention = '30 days')")
        eventually(lambda: cluster.sql("SELECT MIN(day) FROM t") == [["2024-03-10"]], 30)
    cluster.duckdb.execute("DELETE FROM t WHERE day < DATE '2024-03-10'")
    cluster.check("SELECT day, COUNT(*), SUM(id) FROM t GROUP BY 1")


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM t WHERE id IN (SELECT 7)",
        "UPDATE t SET id = -id WHERE id = 7",
        "MERGE INTO t USING (VALUES (7)) s(id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (0, -7, 0)",
    ],
    ids=lambda it: it[:6],
)
def test_no_undo_brings_back_rows_that_a_join_would_have_matched(up, statement: str) -> None:
    cluster = up("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(1000), "--shard-key id")
    cluster.load("t", ROWS.format(1), "--replace-where id<10 --load-id replacing")
    cluster.sql(statement)
    assert "cannot be undone" in cluster.run("undo", "t", "replacing", check=False).stderr
    assert cluster.sql("SELECT id FROM t WHERE id = 7") == []


def test_no_undo_brings_back_a_key_that_a_feed_has_deleted(up) -> None:
    cluster = up("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(1000), "--primary-key id")
    cluster.load("t", ROWS.format(1), "--replace-where id<10 --load-id replacing")
    changes = cluster.folder / "changes.csv"
    changes.write_text("spare,id,n,op\n0,7,0,d\n")
    cluster.run("load", "t", changes, "--operation-column", "op")
    assert "cannot be undone" in cluster.run("undo", "t", "replacing", check=False).stderr
    assert cluster.sql("SELECT id FROM t WHERE id = 7") == []


def test_no_update_is_lost_while_columns_come_and_go_and_segments_are_purged(up) -> None:
    cluster = up("--workers 3 --coordinators 2 --partitions 2 --coordinator-flag=--purge-seconds=0")
    cluster.load("t", ROWS.format(100_000), "--shard-key id")
    landed = []

    def update(url: str, condition: str) -> None:
        statement = f"UPDATE t SET n = n + 1 WHERE {condition}"
        last = cluster.last(statement, url=url)
        if last["state"] == "exact":
            landed.append(statement)
        else:
            assert last["error"]["code"] == "table_changed", last

    def alter(turn: int) -> None:
        for change in ["DROP COLUMN spare", f"ADD COLUMN spare BIGINT DEFAULT {turn}"]:
            time.sleep(1)
            cluster.sql(f"ALTER TABLE t {change}")
        totals = cluster.sql("SELECT MIN(spare), MAX(spare), COUNT(spare), COUNT(DISTINCT id) FROM t")
        assert totals == [[turn, turn, 100_000, 100_000]]

    with repeating(
        lambda turn: update(cluster.urls[0], f"id IN ({turn % 5}, {turn * 7919 % 100_000})"),
        lambda turn: update(cluster.urls[1], f"id = {turn % 5}"),
        lambda turn: update(cluster.urls[1], f"id % {[3, 50, 1][turn % 3]} = 0"),
        alter,
    ):
        time.sleep(10)
    for statement in landed:
        cluster.duckdb.execute(statement)
    cluster.check("SELECT n, COUNT(*), SUM(id) FROM t GROUP BY 1")


def test_a_join_that_overlaps_an_undo_misses_no_row_that_comes_back(up) -> None:
    """An undo that comes first has its row deleted, and a later one is refused. A dear condition makes them overlap."""
    cluster = up("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(3_000_000), "--shard-key id")
    cluster.load("t", ROWS.format(1), "--replace-where id<10 --load-id replacing")
    statement = r"DELETE FROM t USING (SELECT '7!') s(text) WHERE regexp_replace(id::TEXT, '(.+)', '\1!') = text"
    with ThreadPoolExecutor() as pool:
        deleting = pool.submit(cluster.sql, statement)
        time.sleep(0.05)
        undo = cluster.run("undo", "t", "replacing", check=False)
        deleting.result()
    assert undo.returncode == 0 or "cannot be undone" in undo.stderr
    assert cluster.sql("SELECT id FROM t WHERE id = 7") == []


def test_a_deleted_row_expires_nothing_though_its_segment_still_has_it(up) -> None:
    cluster = up("--workers 2 --partitions 4")
    days = (
        "SELECT i AS id, DATE '2024-01-01' + (CASE i WHEN 7 THEN 33 ELSE i % 30 END)::INT AS day FROM range(9000) r(i)"
    )
    cluster.load("t", days, "--shard-key id --time-column day")
    cluster.sql("DELETE FROM t WHERE id = 7")
    cluster.sql("ALTER TABLE t SET (retention = '20 days')")
    eventually(lambda: cluster.sql("SELECT MIN(day) FROM t") != [["2024-01-01"]], 30)
    assert cluster.sql("SELECT MIN(day), MAX(day) FROM t") == [["2024-01-10", "2024-01-30"]]


def test_a_replacement_that_added_a_column_is_undone_beside_masks_and_a_key(up) -> None:
    cluster = up("--workers 2 --partitions 4")
    cluster.load("t", "SELECT i AS id, 0 AS n FROM range(1000) r(i)", "--primary-key id")
    cluster.sql("DELETE FROM t WHERE id IN (3, 500)")
    wider = cluster.folder / "wider.parquet"
    cluster.duckdb.execute(f"COPY (SELECT 3::BIGINT AS id, 1 AS n, 'new' AS note) TO '{wider}'")
    cluster.run("load", "t", wider, "--merge-schema", "--replace-where", "id < 10", "--load-id", "wider")
    cluster.sql("UPDATE t SET n = 2, note = 'later' WHERE id IN (5, 600)")
    cluster.run("undo", "t", "wider")
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT id), SUM(n), COUNT(note) FROM t") == [[998, 998, 4, 2]]
    assert cluster.failure("INSERT INTO t VALUES (5, 0, NULL)")["code"] == "duplicate_key"
