"""A transaction's changes are its own until it commits, and then take effect together."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlparse

import psycopg
import pytest
from harness import Refused, eventually


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --coordinators 2 --partitions 4")


def postgres(cluster, at=0, token=None):
    url = urlparse(cluster.urls[at])
    return psycopg.connect(host=url.hostname, port=url.port, user="u", password=token or cluster.token, autocommit=True)


def names(cluster):
    return {row[0] for kind in ["TABLES", "VIEWS"] for row in cluster.sql(f"SHOW {kind}")}


def numbers(cluster, table):
    return [n for (n,) in cluster.sql(f"SELECT n FROM {table} ORDER BY n")]


class Batch:
    """Statements before one Sync, each of which is answered before the next is sent."""

    def __init__(self, db):
        self.wire = db.pgconn
        self.wire.nonblocking = 0
        self.wire.enter_pipeline_mode()

    def run(self, sql):
        self.wire.send_query_params(sql.encode(), None)
        self.wire.send_flush_request()
        self.wire.flush()
        result, _ = self.wire.get_result(), self.wire.get_result()
        assert not result.error_message
        return result.get_value(0, 0) if result.ntuples else result.command_status

    def end(self, last=None):
        """Returns the error, if there is one."""
        if last:
            self.wire.send_query_params(last.encode(), None)
        self.wire.pipeline_sync()
        error = b""
        while not (result := self.wire.get_result()) or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
            error += result.error_message if result else b""
        self.wire.exit_pipeline_mode()
        return error.decode()


def test_a_transaction_reads_its_own_changes_and_others_see_them_all_at_its_commit(cluster):
    with postgres(cluster) as db:
        db.execute("BEGIN; CREATE TABLE one AS SELECT 1 AS n UNION ALL SELECT 2; CREATE TABLE gone (n INT)")
        db.execute("CREATE TABLE two AS SELECT n FROM one; DROP TABLE gone; ALTER TABLE two ADD COLUMN m INT")
        db.execute("CREATE VIEW pairs AS SELECT n, m FROM one JOIN two USING (n)")
        assert db.execute("SELECT * FROM pairs ORDER BY n").fetchall() == [(1, None), (2, None)]
        db.execute("UPDATE two SET m = 10 * n; DELETE FROM one WHERE n = 1")
        assert db.execute("SELECT * FROM pairs").fetchall() == [(2, 20)]
        assert ("two",) in db.execute("SELECT relname FROM pg_catalog.pg_class").fetchall()
        assert not names(cluster) & {"one", "two", "pairs", "gone"}
        db.execute("COMMIT")
    assert cluster.sql("SELECT * FROM pairs", url=cluster.urls[1]) == [[2, 20]] and "gone" not in names(cluster)


def test_a_batch_reads_its_own_rows_beside_those_that_others_add_meanwhile(cluster):
    cluster.sql("CREATE TABLE mixed AS SELECT 1 AS n")
    cluster.load("facts", "SELECT i % 4 + 1 AS n FROM range(40000) t(i)")
    joined = "SELECT COUNT(*) FROM facts JOIN mixed USING (n)"
    with postgres(cluster) as db:
        batch = Batch(db)
        batch.run("INSERT INTO mixed VALUES (2)")
        assert (batch.run(joined), cluster.sql(joined)) == (b"20000", [[10000]])
        cluster.sql("INSERT INTO mixed VALUES (3)")
        assert (batch.run(joined), cluster.sql(joined)) == (b"30000", [[20000]])
        batch.run("INSERT INTO mixed VALUES (4)")
        assert not batch.end()
    assert cluster.sql(joined) == [[40000]]


def test_a_batchs_last_change_takes_its_own_rows_too_and_an_earlier_load_can_still_be_undone(cluster):
    cluster.sql("CREATE TABLE both_kinds AS SELECT 1 AS n UNION ALL SELECT 2")
    cluster.load("both_kinds", "SELECT 9 AS n", "--load-id swap --replace-where n>=2")
    with postgres(cluster) as db:
        db.execute("INSERT INTO both_kinds VALUES (3), (4); DELETE FROM both_kinds WHERE n IN (1, 3)")
    assert numbers(cluster, "both_kinds") == [4, 9]
    cluster.run("undo", "both_kinds", "swap")
    assert numbers(cluster, "both_kinds") == [2, 4]


def test_a_batch_whose_insert_finds_no_rows_commits(cluster):
    cluster.sql("CREATE TABLE unmatched AS SELECT 1 AS n")
    with postgres(cluster) as db:
        db.execute("INSERT INTO unmatched SELECT n FROM unmatched WHERE n = 2; SELECT 1")
    assert numbers(cluster, "unmatched") == [1]


def test_a_long_batch_of_single_rows_goes_in_whole(cluster):
    cluster.sql("CREATE TABLE singles (n BIGINT) WITH (shard_key = n)")
    with postgres(cluster) as db:
        db.cursor().executemany("INSERT INTO singles VALUES (%s)", [(n,) for n in range(100)])
    assert numbers(cluster, "singles") == [*range(100)]


def test_a_commit_that_somebody_else_has_overtaken_changes_nothing(cluster):
    for table in ["spared", "rotated"]:
        cluster.sql(f"CREATE TABLE {table} (n INT)")
    with postgres(cluster) as db:
        batch = Batch(db)
        for table in ["spared", "rotated"]:
            batch.run(f"INSERT INTO {table} VALUES (1)")
        cluster.sql("DROP TABLE rotated")
        cluster.sql("CREATE TABLE rotated (n INT)")
        assert "can change nothing" in batch.end()
    assert numbers(cluster, "spared") == numbers(cluster, "rotated") == []


def test_two_batches_that_each_make_a_table_if_there_is_none_both_add_to_it(cluster):
    create = "CREATE TABLE IF NOT EXISTS either (n INT)"
    with postgres(cluster) as first, postgres(cluster) as second:
        batch = Batch(first)
        batch.run(create)
        batch.run("INSERT INTO either VALUES (1)")
        second.execute(f"{create}; INSERT INTO either VALUES (2)")
        assert not batch.end()
    assert numbers(cluster, "either") == [1, 2]


def test_a_batch_whose_last_change_runs_out_of_time_changes_nothing(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE events AS SELECT 1 AS n UNION ALL SELECT 2")
    cluster.sql("CREATE TABLE archive (n BIGINT)")
    with postgres(cluster) as db:
        batch = Batch(db)
        batch.run("INSERT INTO archive SELECT n FROM events WHERE n % 2 = 0")
        batch.run("SET statement_timeout = 300")
        cluster.pause("worker-0")
        error = batch.end("DELETE FROM events WHERE n % 2 = 0")
        cluster.resume("worker-0")
    assert error and "not rolled back" not in error
    assert (numbers(cluster, "events"), numbers(cluster, "archive")) == ([1, 2], [])


def test_a_commit_or_a_sync_that_waits_for_a_worker_runs_out_of_time_and_changes_nothing(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t (n BIGINT)")
    with postgres(cluster) as db, postgres(cluster) as other:
        db.execute("BEGIN; CREATE TABLE made AS SELECT 1 AS n; SET statement_timeout = 300")
        batch = Batch(other)
        batch.run("INSERT INTO t VALUES (1)")
        batch.run("SET statement_timeout = 300")
        cluster.pause("worker-0")
        with pytest.raises(psycopg.errors.QueryCanceled, match="limit of 300ms"):
            db.execute("COMMIT")
        assert "limit of 300ms" in batch.end()
        cluster.resume("worker-0")
    assert (names(cluster), numbers(cluster, "t")) == ({"t"}, [])


def test_a_last_change_that_is_answered_before_its_sync_is_made_only_then(cluster):
    cluster.sql("CREATE TABLE flushed AS SELECT 1 AS n UNION ALL SELECT 2")
    before, delete = cluster.sql("SHOW GRANTS"), "DELETE FROM flushed WHERE n % 2 = 1"
    with postgres(cluster) as db:
        for change in [delete, "DROP TABLE flushed", "ALTER TABLE flushed RENAME TO x", "GRANT SELECT ON flushed TO a"]:
            (batch := Batch(db)).run(change)
            assert batch.end("SELECT nope")
            assert (numbers(cluster, "flushed"), cluster.sql("SHOW GRANTS")) == ([1, 2], before)
        assert (batch := Batch(db)).run(delete) == b"DELETE 1"
        cluster.sql("INSERT INTO flushed VALUES (3)")
        assert "changed nothing" in batch.end()
        (batch := Batch(db)).run("INSERT INTO flushed VALUES (4), (5)")
        assert batch.run(delete) == b"DELETE 3" and not batch.end()
        assert numbers(cluster, "flushed") == [2, 4]
        (batch := Batch(db)).run("DROP TABLE flushed")
        assert not batch.end() and "flushed" not in names(cluster)


def test_the_grants_of_a_copy_change_with_its_commit_or_not_at_all(cluster):
    cluster.sql("CREATE TABLE payroll AS SELECT 1 AS n")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    before = cluster.sql("SHOW GRANTS")
    with postgres(cluster) as db:
        db.execute("BEGIN; CREATE TABLE report AS SELECT * FROM payroll; ROLLBACK")
        db.execute("BEGIN; CREATE TABLE report AS SELECT * FROM payroll; DROP TABLE report; COMMIT")
        assert cluster.sql("SHOW GRANTS") == before
        db.execute("BEGIN; CREATE TABLE report AS SELECT * FROM payroll; COMMIT")
    cluster.sql("CREATE TABLE alone AS SELECT * FROM payroll")
    for table in ["report", "alone"]:
        assert numbers(cluster, table) == [1]
        with pytest.raises(Refused, match="forbidden"):
            cluster.sql(f"SELECT * FROM {table}", token=cluster.tokens["reader"])


def test_no_copy_commits_once_its_source_is_closed_and_no_view_once_it_means_other_columns(cluster):
    cluster.sql("CREATE TABLE outside AS SELECT 1 AS k, 1 AS z")
    cluster.sql("CREATE TABLE inside AS SELECT 1 AS j, 1 AS z")
    view = "CREATE VIEW late AS SELECT k FROM outside WHERE EXISTS (SELECT 1 FROM inside WHERE j = z)"
    for own, theirs in [
        (view, "ALTER TABLE inside DROP COLUMN z"),
        ("CREATE TABLE late AS SELECT * FROM inside", "REVOKE SELECT ON inside FROM PUBLIC"),
    ]:
        with postgres(cluster) as db:
            db.execute(f"BEGIN; {own}")
            cluster.sql(theirs)
            with pytest.raises(psycopg.errors.SerializationFailure):
                db.execute("COMMIT")
        assert "late" not in names(cluster)


def test_a_drop_that_is_rolled_back_takes_nobodys_table(cluster):
    over = threading.Event()

    def drop_and_roll_back():
        with postgres(cluster, at=1) as db:
            while not over.is_set():
                with contextlib.suppress(psycopg.errors.FeatureNotSupported):
                    db.execute("BEGIN; DROP TABLE IF EXISTS raced")
                db.execute("ROLLBACK")

    with ThreadPoolExecutor(2) as pool:
        dropping = [pool.submit(drop_and_roll_back) for _ in range(2)]
        try:
            for _ in range(25):
                cluster.sql("CREATE TABLE raced AS SELECT 1 AS n")
                assert cluster.sql("DROP TABLE IF EXISTS raced") == [["dropped raced"]]
        finally:
            over.set()
        for each in dropping:
            each.result()


def test_a_lost_coordinator_leaves_nothing_of_a_transaction_and_the_sweep_spares_only_an_open_one(up):
    cluster = up("--workers 1 --coordinators 2 --coordinator-flag=--history-seconds=1")

    def files():
        return set(Path(cluster.nodes["worker-0"]["data_dir"]).glob("segments/*.segment"))

    with postgres(cluster) as kept, contextlib.closing(postgres(cluster, at=1)) as lost:
        kept.execute("BEGIN; CREATE TABLE kept AS SELECT 1 AS n")
        before = files()
        lost.execute("BEGIN; CREATE TABLE lost AS SELECT 2 AS n; CREATE VIEW of_lost AS SELECT * FROM lost")
        orphans = files() - before
        cluster.kill("coordinator-1")
        eventually(lambda: orphans and not orphans & files())
        kept.execute("COMMIT")
    assert numbers(cluster, "kept") == [1] and not names(cluster) & {"lost", "of_lost"}


def test_a_read_only_transaction_changes_no_grant_however_that_is_spelled(cluster):
    with postgres(cluster) as db:
        db.execute("BEGIN READ ONLY")
        with pytest.raises(psycopg.Error):
            db.execute('"grant" SELECT ON quoted TO ada')
        db.execute("ROLLBACK")
    assert "quoted" not in str(cluster.sql("SHOW GRANTS"))


def test_a_request_that_is_refused_has_changed_nothing(cluster):
    cluster.sql("CREATE TABLE focused (n INT)")
    before = names(cluster), cluster.sql("SHOW GRANTS")
    for sql in ["DROP TABLE focused", "CREATE TABLE unfocused (n INT)", "REVOKE SELECT ON focused FROM PUBLIC"]:
        with pytest.raises(Refused, match="bad_request"):
            cluster.sql(sql, focus={"column": "n", "values": ["1"]})
    assert (names(cluster), cluster.sql("SHOW GRANTS")) == before


def test_a_definition_that_waits_for_a_worker_has_a_stream_meanwhile(up):
    cluster = up("--workers 2")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.pause("worker-1")
    updates = cluster.updates("GRANT SELECT ON t TO ann")
    assert next(updates)["state"] == "running"
    cluster.resume("worker-1")
    assert [*updates][-1]["rows"] == [["done"]]
