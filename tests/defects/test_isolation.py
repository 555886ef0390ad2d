"""Above READ COMMITTED, all the queries of a PostgreSQL transaction read one snapshot."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from psycopg import errors
from test_settings import WAYS, connect, run_with, show

REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2")


@pytest.fixture
def table(cluster):
    cluster.sql(f"CREATE TABLE {(name := f't{uuid.uuid4().hex}')} AS SELECT 1 AS n")
    return name


def total(db, table):
    return db.execute(f"SELECT SUM(n) FROM {table}").fetchone()[0]


@pytest.mark.parametrize(
    "beginning, level",
    [
        (f"{REPEATABLE} READ ONLY", "repeatable read"),
        ("BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE", "serializable"),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN; RESET ALL", "serializable"),
        (f"{REPEATABLE}; SELECT 1; COMMIT AND CHAIN", "repeatable read"),
    ],
)
def test_a_transaction_reads_the_snapshot_of_its_first_query(cluster, table, beginning, level):
    with connect(cluster, password=cluster.tokens["reader"]) as db:
        db.execute(beginning)
        cluster.sql(f"INSERT INTO {table} VALUES (2)")
        assert (total(db, table), show(db, "transaction_isolation")) == (3, level)
        for change in ["UPDATE {} SET n = n * 10", "DROP TABLE {}", "CREATE TABLE {} AS SELECT 'new' AS age, 7 AS n"]:
            cluster.sql(change.format(table))
            assert total(db, table) == 3
            assert db.execute(f"SELECT * FROM {table} WHERE n > %s", [1], prepare=True).fetchall() == [(2,)]
        db.execute("COMMIT")
        assert total(db, table) == 7


def test_reads_repeat_while_another_client_writes(cluster, table):
    changes = [f"INSERT INTO {table} VALUES (1)", f"UPDATE {table} SET n = n + 1"] * 15
    with ThreadPoolExecutor(1) as pool, connect(cluster) as db:
        db.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        for change in changes:
            writing = pool.submit(cluster.sql, change)
            with db.transaction():
                totals = {total(db, table)}
                while not writing.done():
                    totals.add(total(db, table))
                assert totals == {total(db, table)}
            writing.result()
        assert total(db, table) == 16 + sum(range(2, 17))


@pytest.mark.parametrize("way", WAYS)
def test_a_change_is_refused_if_it_cannot_have_its_isolation_level(cluster, table, way):
    setting = "transaction_isolation" if way == "SET LOCAL" else "default_transaction_isolation"
    for level, sql in [
        ("serializable", f"DELETE FROM {table}"),
        ("repeatable read", f"SELECT n FROM {table}; DELETE FROM {table}"),
        ("repeatable read", f"INSERT INTO {table} VALUES (2); SELECT n FROM {table}"),
        ("repeatable read", f"BEGIN; CREATE TABLE {table}_copy AS SELECT n FROM {table}"),
    ]:
        with pytest.raises(errors.FeatureNotSupported, match="READ COMMITTED"):
            run_with(cluster, way, setting, level, sql)
    assert cluster.sql(f"SELECT n FROM {table}") == [[1]]


def test_a_change_by_itself_has_repeatable_reads(cluster, table):
    with connect(cluster, options=r"-c default_transaction_isolation=repeatable\ read") as db:
        assert total(db, table) == 1
        db.execute(f"INSERT INTO {table} VALUES (%s)", [2])
        assert total(db, table) == 3


def test_the_level_cannot_change_after_the_first_query(cluster, table):
    with connect(cluster) as db, pytest.raises(errors.ActiveSqlTransaction):
        db.execute(f"BEGIN; SELECT n FROM {table}; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")


@pytest.mark.parametrize("was_open", [True, False])
def test_an_old_snapshot_opens_no_closed_rows(cluster, table, was_open):
    opening, closing = f"GRANT SELECT ON {table} TO PUBLIC", f"REVOKE SELECT ON {table} FROM PUBLIC"
    cluster.sql(opening if was_open else closing)
    with connect(cluster, password=cluster.tokens["reader"]) as db:
        db.execute(f"{REPEATABLE}; SELECT 1")
        cluster.sql(f"DELETE FROM {table}")
        cluster.sql(closing if was_open else opening)
        with pytest.raises(errors.SerializationFailure, match="grants"):
            total(db, table)


def test_a_snapshot_that_is_no_longer_kept_is_an_error(up):
    cluster = up("--workers 1 --coordinator-flag=--history-seconds=1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    with connect(cluster) as db:
        db.execute(f"{REPEATABLE}; SELECT n FROM t")
        with pytest.raises(errors.SerializationFailure, match="no longer kept"):
            # A snapshot is kept while it is being read, so the reads leave the cluster time to forget it.
            eventually(lambda: cluster.sql("UPDATE t SET n = n + 1") and total(db, "t") != 1, every=4)
