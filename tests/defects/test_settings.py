"""On the PostgreSQL wire, a setting is honoured or refused, and a transaction that has failed commits nothing."""

import uuid
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus

WAYS = ["SET", "SET LOCAL", "set_config", "options"]


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1")
    cluster.sql("CREATE TABLE events AS SELECT 1 AS n")
    return cluster


def connect(cluster, **parameters):
    address = {"host": "127.0.0.1", "port": urlsplit(cluster.urls[0]).port, "user": "any", "password": cluster.token}
    return psycopg.connect(**address | parameters, autocommit=True)


@pytest.fixture
def db(cluster):
    with connect(cluster) as db:
        yield db


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


def run_with(cluster, way, name, value, sql):
    """Runs a statement on a connection that has been given a setting in one of the WAYS."""
    escaped = value.replace(" ", "\\ ")
    with connect(cluster, options=f"-c {name}={escaped}" if way == "options" else "") as db:
        if way == "set_config":
            db.execute("SELECT pg_catalog.set_config(%s, %s, %s)", [name, value, False])
        elif way == "SET LOCAL":
            db.execute(f"BEGIN; SET LOCAL {name} TO '{value}'")
        elif way == "SET":
            db.execute(f"SET {name} = '{value}'")
        return db.execute(sql).fetchall()


def show(db, name):
    return db.execute(f"SHOW {name}").fetchone()[0]


@pytest.mark.parametrize("way", WAYS)
def test_N03_a_setting_that_cannot_be_honoured_is_refused(cluster, way):
    for name, value in [
        ("search_path", "staging"),
        ("role", "reader"),
        ("role", "default"),
        ("session_authorization", "reader"),
        ("timezone", "America/Atlantis"),
        ("timezone", "+01:00"),
        ("default_transaction_isolation", "snapshot"),
        ("transaction_isolation", "snapshot"),
        ("transaction_timeout", "5s"),
        ("timezone", "GMT+99"),
        ("client_encoding", "LATIN1"),
        ("datestyle", "SQL, DMY"),
        ("standard_conforming_strings", "off"),
        ("default_transaction_read_only", "perhaps"),
        ("app.tenant", "7"),
        ("balpark.until", "1%"),
    ]:
        with pytest.raises(psycopg.Error, match=name):
            run_with(cluster, way, name, value, "DELETE FROM events")
    assert cluster.sql("SELECT n FROM events") == [[1]]


@pytest.mark.parametrize("way", WAYS)
def test_N03_what_drivers_set_by_themselves_is_accepted(cluster, way):
    for name, value in [
        ("search_path", '"$user", public'),
        ("TimeZone", "Etc/UTC"),
        ("TimeZone", "GMT+00:00"),
        ("TimeZone", "Z"),
        ("bytea_output", "hex"),
        ("enable_seqscan", "off"),
        ("transaction_timeout", "0"),
        ("DateStyle", "ISO, MDY"),
        ("client_encoding", "utf-8"),
        ("default_transaction_isolation", "READ COMMITTED"),
        ("standard_conforming_strings", "on"),
        ("statement_timeout", "0"),
        ("application_name", "a report"),
        ("extra_float_digits", "2"),
        ("role", "none"),
    ]:
        assert run_with(cluster, way, name, value, "SELECT n FROM events") == [(1,)]


@pytest.mark.parametrize("way", ["SET", "set_config", "options"])
def test_N03_a_read_only_connection_changes_nothing(cluster, way):
    setting = (cluster, way, "default_transaction_read_only", "on")
    assert run_with(*setting, "SELECT current_setting('transaction_read_only')") == [("on",)]
    for change in [
        "DELETE FROM events",
        "INSERT INTO events VALUES (2)",
        "COMMIT; DROP TABLE events",
        "REVOKE SELECT ON events FROM PUBLIC",
        "BEGIN; SET default_transaction_read_only = off; RESET ALL; CREATE TABLE copy (n INTEGER)",
    ]:
        with pytest.raises(errors.ReadOnlySqlTransaction):
            run_with(*setting, change)
    assert cluster.sql("SELECT n FROM events") == [[1]]


def test_N03_a_read_only_session_can_be_made_to_write_again(cluster, db, table):
    db.execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
    db.execute(f"BEGIN READ WRITE; CREATE TABLE {table} (n INTEGER); COMMIT")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        db.execute(f"INSERT INTO {table} VALUES (1)")
    db.execute("DISCARD ALL")
    db.execute(f"INSERT INTO {table} VALUES (2)")
    assert cluster.sql(f"SELECT n FROM {table}") == [[2]]


def test_N03_each_other_spelling_is_refused_too(cluster, db, monkeypatch):
    for statement in [
        "SET ROLE reader",
        "SET LOCAL ROLE reader",
        "SET SESSION AUTHORIZATION reader",
        "SET NAMES 'LATIN1'",
        "SET TRANSACTION SNAPSHOT '1-1'",
        "SELECT set_config('default_transaction_read_only', 'on', false) FROM events",
    ]:
        with pytest.raises(errors.FeatureNotSupported):
            db.execute(statement)
    monkeypatch.setenv("PGTZ", "America/Atlantis")
    with pytest.raises(psycopg.OperationalError, match="name a zone"):
        connect(cluster)


def test_N03_a_script_does_not_run_on_outside_a_transaction_that_was_refused(cluster, db):
    with pytest.raises(errors.DataException, match="read committed"):
        db.execute("BEGIN ISOLATION LEVEL CURSOR STABILITY, READ ONLY")
    with pytest.raises(errors.InFailedSqlTransaction):
        db.execute("DELETE FROM events")
    db.execute("ROLLBACK")
    assert db.execute("SELECT n FROM events").fetchall() == [(1,)]


def test_N03_a_local_setting_ends_with_its_transaction(cluster):
    with connect(cluster, options="-c ballpark.until=10%") as db:
        for sql, left in [
            ("BEGIN; SET ballpark.until = '20%'; SET LOCAL ballpark.until = '30%'", "0.3"),
            ("SET LOCAL ballpark.until TO DEFAULT", "0.1"),
            ("SELECT set_config('ballpark.until', '40%', true)", "0.4"),
            ("COMMIT", "0.2"),
            ("BEGIN; SELECT set_config('ballpark.until', '40%', false); ROLLBACK", "0.2"),
            ("RESET ballpark.until", "0.1"),
        ]:
            db.execute(sql)
            assert show(db, "ballpark.until") == left, sql


def test_N03_a_statement_timeout_stops_a_query_and_lifts_no_admins_limit(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE events AS SELECT 1 AS n")
    cluster.sql("ALTER USER reader SET statement_timeout = '300ms'")
    cluster.pause("worker-0")
    with connect(cluster, password=cluster.tokens["reader"]) as db:
        for asked, limit in [("100", "100ms"), ("'1h'", "300ms"), ("'1d'", "300ms"), ("0", "300ms")]:
            db.execute(f"SET statement_timeout = {asked}")
            with pytest.raises(errors.QueryCanceled, match=f"limit of {limit}"):
                db.execute("SELECT SUM(n) FROM events")


@pytest.mark.parametrize("failure", ["DELETE FROM {} WHERE knid = 1", "SELEC 1", "SET ROLE reader", "RELEASE nothing"])
def test_V02_a_transaction_that_has_failed_is_not_committed(cluster, db, table, failure):
    db.execute(f"BEGIN; SET ballpark.until = '10%'; CREATE TABLE {table} AS SELECT * FROM events")
    db.execute("DECLARE held CURSOR FOR SELECT n FROM events")
    with pytest.raises(psycopg.Error):
        db.execute(failure.format(table))
    assert db.info.transaction_status == TransactionStatus.INERROR
    for sql in ["SELECT 1", "FETCH 1 FROM held", "SAVEPOINT late", "BEGIN", f"CREATE TABLE {table}_2 (n INTEGER)"]:
        for prepare in (False, True):
            with pytest.raises(errors.InFailedSqlTransaction):
                db.execute(sql, prepare=prepare)
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    assert (db.info.transaction_status, show(db, "ballpark.until")) == (TransactionStatus.IDLE, "exact")
    assert table not in str(cluster.sql("SHOW TABLES"))


def test_V02_a_rollback_to_a_savepoint_mends_a_failed_transaction(cluster, db, table):
    with db.transaction():
        db.execute(f"CREATE TABLE {table} AS SELECT * FROM events")
        with pytest.raises(errors.UndefinedColumn), db.transaction():
            db.execute("SELECT knid FROM events")
        assert db.execute(f"SELECT n FROM {table}").fetchall() == [(1,)]
    assert cluster.sql(f"SELECT n FROM {table}") == [[1]]


def test_N19_a_rollback_goes_to_the_savepoint_that_it_names(db):
    db.execute("""BEGIN; SAVEPOINT "A"; SET ballpark.until = '10%'; SET TRANSACTION READ ONLY; SAVEPOINT A""")
    for name, left in [('"a"', ["0.1", "on"]), ('"A"', ["exact", "off"])]:
        db.execute(f"ROLLBACK TO {name}")
        assert [show(db, "ballpark.until"), show(db, "transaction_read_only")] == left
    with pytest.raises(errors.InvalidSavepointSpecification):
        db.execute("ROLLBACK TO a")
    db.execute("ROLLBACK")
    with pytest.raises(errors.NoActiveSqlTransaction):
        db.execute("SAVEPOINT a")
