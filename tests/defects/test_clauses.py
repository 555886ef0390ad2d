"""A clause of a statement is obeyed or refused, and a change runs once."""

import sys
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from harness import Refused
from test_picked_rows import connect

sys.path.insert(0, str(Path("python").resolve()))
import ballpark


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1 --copies 1")
    cluster.sql("CREATE SCHEMA s")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id, 10 AS x")
    cluster.sql("CREATE VIEW v AS SELECT id FROM t")
    cluster.sql("CREATE VIEW w AS SELECT id FROM v")
    return cluster


MERGE = "MERGE INTO t USING (SELECT 2 AS id, 30 AS fee) s ON t.id = s.id WHEN NOT MATCHED"


@pytest.mark.parametrize(
    "sql",
    [
        "DROP TABLE t CASCADE",
        "DROP TABLE t RESTRICT",
        "DROP TABLE t PURGE",
        "DROP TEMPORARY TABLE t",
        "DROP VIEW v CASCADE",
        "DROP TEMPORARY VIEW w",
        "DROP TEMPORARY SCHEMA s",
        "DROP SCHEMA elsewhere.s",
        "DROP PROJECTION IF EXISTS p PURGE",
        "CREATE SCHEMA elsewhere.u",
        "CREATE PROJECTION p PARTITION BY id AS SELECT id FROM t",
        "CREATE TABLE u (a INT, b INT) WITH (shard_key = a, shard_key = b)",
        "CREATE TABLE u (a INT DEFAULT 1 DEFAULT 2)",
        "ALTER TABLE t DROP COLUMN id CASCADE",
        "CREATE TABLE u (a INT) ON COMMIT DROP",
        "CREATE TABLE u (a INT) INHERITS (t)",
        "CREATE TABLE u (a INT) PARTITION BY a",
        "CREATE TABLE u (a INT) COMMENT 'x'",
        "CREATE TABLE u (a INT, PRIMARY KEY (a DESC))",
        "CREATE TABLE u (a INT PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE u LIKE t",
        "CREATE TRANSIENT TABLE u AS SELECT 1 AS a",
        "CREATE OR REPLACE TABLE IF NOT EXISTS t (a INT)",
        "CREATE MATERIALIZED VIEW u AS SELECT 1 AS a",
        "CREATE VIEW u WITH (security_barrier = true) AS SELECT 1 AS a",
        "ALTER TABLE IF EXISTS t ADD COLUMN y INT",
        "INSERT INTO t VALUES (2, 20) RETURNING id",
        "INSERT OVERWRITE t VALUES (2, 20)",
        "INSERT OR REPLACE INTO t VALUES (1, 20)",
        "INSERT INTO t VALUES (1, 20) ON DUPLICATE KEY UPDATE x = 0",
        "INSERT INTO t PARTITION (id = 1) VALUES (2, 20)",
        "UPDATE t SET x = 0 LIMIT 0",
        "UPDATE t SET x = 0 RETURNING x",
        "UPDATE t TABLESAMPLE BERNOULLI (0) SET x = 0",
        "DELETE FROM t LIMIT 0",
        "DELETE FROM t, w",
        "DELETE FROM t USING w ORDER BY 1 LIMIT 0",
        f"{MERGE} THEN INSERT VALUES (s.id, 0) RETURNING *",
        "SHOW TABLES IN s",
        "SHOW EXTERNAL TABLES",
        "SHOW MATERIALIZED VIEWS",
        "SHOW VIEWS LIKE 'w'",
        "SHOW SCHEMAS LIKE 's'",
        "DESCRIBE SELECT 1",
        "EXPLAIN (ANALYZE) SELECT 1",
        "EXPLAIN FORMAT JSON SELECT 1",
        "SELECT * FROM t WITH (VERSION = 5)",
        "SELECT * FROM t FOR UPDATE",
        "SELECT * FROM t FOR JSON AUTO",
        "SELECT * INTO u FROM t",
        "SELECT * FROM (SELECT 1.5) AS u (a INT)",
        "SELECT ABS(x) FILTER (WHERE id = 2) FROM t",
        "SELECT ABS(DISTINCT x) FROM t",
        "SELECT SUM(x LIMIT 0) FROM t",
        "DELETE FROM t WITH (VERSION = 5)",
        "UPDATE t WITH (VERSION = 5) SET x = 0",
        "CREATE VIEW u AS SELECT * FROM t WITH (VERSION = 5)",
        f"{MERGE} THEN INSERT VALUES (s.id, t.x)",
        f"{MERGE} AND t.x IS NULL THEN INSERT VALUES (s.id, 0)",
        f"{MERGE} BY SOURCE AND s.fee IS NULL THEN DELETE",
        f"{MERGE} BY SOURCE THEN UPDATE SET x = (SELECT fee)",
    ],
)
def test_a_clause_that_is_not_obeyed_is_refused(cluster, sql):
    with pytest.raises(Refused) as refusal:
        cluster.last(sql)
    assert refusal.value.status == 400
    assert cluster.sql("SELECT * FROM t JOIN w USING (id)") == [[1, 10]]


def test_cascade_is_accepted_where_no_view_reads_the_table(cluster):
    cluster.sql("CREATE TABLE alone AS SELECT 1 AS id")
    cluster.sql("CREATE VIEW namesake AS WITH alone AS (SELECT 1 AS id) SELECT id FROM alone")
    cluster.sql("DROP TABLE IF EXISTS alone CASCADE")
    cluster.sql("DROP VIEW namesake CASCADE")
    assert "alone" not in str(cluster.sql("SHOW TABLES"))


def test_a_temporary_table_is_dropped_only_when_that_is_asked_for(cluster):
    with connect(cluster) as db:
        db.autocommit = True
        db.execute("CREATE TEMP TABLE t AS SELECT 7 AS id")
        db.execute("BEGIN")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            db.execute("DISCARD ALL")
        db.execute("ROLLBACK")
        assert db.execute("SELECT id FROM t").fetchall() == [(7,)]
        for _ in range(2):
            db.execute("DROP TEMPORARY TABLE IF EXISTS t")
            assert db.execute("SELECT id FROM t").fetchall() == [(1,)]


def test_copy_quotes_the_text_that_would_end_its_data(cluster):
    with connect(cluster) as db, db.cursor().copy(r"COPY (SELECT '\.') TO STDOUT WITH (FORMAT csv)") as copy:
        assert b"".join(copy) == b'"\\."\n'


def test_a_parse_that_fails_leaves_no_earlier_statement_to_run(cluster):
    with connect(cluster) as db:
        wire, status = db.pgconn, psycopg.pq.ExecStatus
        assert wire.prepare(b"", b"SELECT $1::INT").status == status.COMMAND_OK
        assert wire.exec_prepared(b"", [b"1"]).status == status.TUPLES_OK
        assert wire.exec_prepared(b"", [b"1", b"2"]).status == status.FATAL_ERROR
        assert wire.prepare(b"", b"SELECT 1; SELECT 2").status == status.FATAL_ERROR
        assert wire.exec_prepared(b"", [b"1"]).status == status.FATAL_ERROR


def test_python_runs_a_change_once_however_often_its_result_is_asked_for(cluster):
    client = ballpark.Client(cluster.urls, cluster.token)
    rise = client.query("UPDATE rates SET rate = rate + 10")
    with pytest.raises(ballpark.Error):
        rise.exact()
    cluster.sql("CREATE TABLE rates AS SELECT 100 AS rate")
    first = rise.exact().rows
    assert rise.exact().rows == rise.until(0.01).rows == list(rise)[-1].rows == first
    assert cluster.sql("SELECT rate FROM rates") == [[110]]


def test_python_does_not_send_again_a_change_whose_end_it_did_not_see(cluster):
    cluster.sql("CREATE TABLE fees AS SELECT 100 AS fee")
    rise = ballpark.Client(cluster.urls, cluster.token).query("UPDATE fees SET fee = fee + 10")
    assert next(iter(rise)).state == "running"
    with pytest.raises(ballpark.Error, match="sent already"):
        rise.exact()


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE {} SET fee = 27.50",
        "UPDATE {} SET fee = -2.75e1",
        "INSERT INTO {} VALUES (30, 'a'), (27.50, 'b')",
        "INSERT INTO {} SELECT 27.50, note FROM {}",
        "MERGE INTO {} USING t ON TRUE WHEN MATCHED THEN UPDATE SET fee = 27.50",
        "UPDATE {} SET note = fee",
        "INSERT INTO {} SELECT fee, current_date FROM {}",
    ],
)
def test_a_value_is_not_stored_as_another_unasked(cluster, change):
    cluster.sql("CREATE OR REPLACE TABLE charges AS SELECT 25 AS fee, 'toll' AS note")
    with suppress(Refused):
        assert cluster.last(change.replace("{}", "charges"))["state"] == "failed"
    assert cluster.sql("SELECT * FROM charges") == [[25, "toll"]]
    cluster.sql("UPDATE charges SET fee = fee * 1.1, note = fee::VARCHAR")
    cluster.sql("INSERT INTO charges VALUES (30.00, NULL)")
    assert cluster.sql("SELECT * FROM charges ORDER BY fee") == [[28, "25"], [30, None]]


@pytest.mark.parametrize(
    ("value", "advice"),
    [("now() - INTERVAL '1 year 1 quarter'", "3 months"), ("to_date('9/2026', 'WW/YYYY')", "%m/%d/%Y")],
)
def test_a_refusal_says_what_to_write(cluster, value, advice):
    with pytest.raises(Refused, match=advice):
        cluster.last(f"SELECT {value}")
