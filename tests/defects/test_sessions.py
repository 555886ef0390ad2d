"""What a PostgreSQL session keeps from one statement to the next: its snapshot, its time, its settings and its cursors."""

import contextlib
import socket
import subprocess

import psycopg
import pytest
from harness import eventually
from test_query_history import whole_history
from test_transactions import postgres


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1")
    cluster.load("t", "SELECT i AS id FROM range(4) r(i)")
    return cluster


def test_no_isolation_level_is_set_where_a_savepoint_could_take_it_back(cluster):
    with postgres(cluster) as db:
        db.execute("BEGIN; SAVEPOINT a")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            db.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        db.execute("ROLLBACK TO a; RELEASE a; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")


def test_now_stands_still_with_a_transactions_snapshot(cluster):
    with postgres(cluster) as db:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first = db.execute("SELECT now()").fetchone()
        assert db.execute("SELECT now() FROM t GROUP BY 1").fetchone() == first
        db.execute("COMMIT")
        assert db.execute("SELECT now()").fetchone() > first


def test_a_repeatable_read_of_the_history_has_every_row_or_a_notice(cluster):
    sql, notices = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 4711'", []
    cluster.sql("SELECT 1")
    assert whole_history(cluster, sql) == [[0]]
    with postgres(cluster) as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("SELECT 1")
        assert db.execute(sql).fetchone() == (0,)

        def count_with_no_notice(before):
            notices.clear()
            db.execute(f"{before}; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ")
            row = db.execute(sql).fetchone()
            assert all("query_history" in notice for notice in notices)
            return not notices and row

        # There is a notice whenever the latest rows take over a second to load.
        assert (count_with_no_notice("SELECT 4711") or eventually(lambda: count_with_no_notice("SELECT 1"))) == (1,)
        db.execute("COMMIT; SELECT 4711; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert db.execute(sql).fetchone() == (2,) or "query_history" in notices[0]


def test_a_users_until_is_where_a_new_connection_starts_from(cluster):
    with postgres(cluster) as old:
        cluster.sql("ALTER USER admin SET until = '5%'")
        with postgres(cluster) as new:
            widths = [len(db.execute("SELECT SUM(id) FROM t").fetchone()) for db in (old, new)]
    cluster.sql("ALTER USER admin RESET until")
    assert widths == [1, 3]


def test_a_name_that_is_in_use_is_not_given_to_another_cursor_or_statement(cluster):
    declare = "DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id"
    with postgres(cluster) as db:
        db.execute(f"BEGIN; {declare}; FETCH 2 FROM c; SAVEPOINT a")
        with pytest.raises(psycopg.errors.DuplicateCursor):
            db.execute(declare)
        db.execute("ROLLBACK TO a")
        assert db.execute("FETCH ALL FROM c").fetchall() == [(2,), (3,)]
        db.execute(f"CLOSE ALL; SAVEPOINT b; {declare}; ROLLBACK TO b; {declare}; COMMIT; BEGIN; {declare}; COMMIT")
        outcomes = [db.pgconn.prepare(b"s", b"SELECT 1") for _ in range(2)]
        assert [it.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for it in outcomes] == [None, b"42P05"]


def test_a_batch_of_short_statements_stops_when_its_client_hangs_up(cluster):
    """So many messages follow that the server reads no further, and only a heartbeat can find the end."""
    cluster.sql("CREATE TABLE abandoned (n INT)")
    script = b"INSERT INTO abandoned VALUES (1);" * 2000 + b"\0"
    with postgres(cluster) as db, socket.socket(fileno=socket.dup(db.fileno())) as link:
        link.setblocking(True)
        link.sendall(b"Q" + (len(script) + 4).to_bytes(4) + script + b"H\0\0\0\4" * 100)
        db.close()
    ends = "SELECT action FROM query_history WHERE statement = 'abandoned'"
    assert eventually(lambda: whole_history(cluster, ends)) == [["rollback"]]


def test_a_number_in_a_tables_name_is_no_count_of_rows(cluster):
    with postgres(cluster) as db:
        assert db.execute('CREATE TABLE "plan 2025 q1" (n INTEGER)').statusmessage == "CREATE TABLE"
        assert db.execute('CREATE TABLE "plan 2025 q2" AS SELECT * FROM t').rowcount == 4


def test_a_whole_number_in_order_by_is_a_columns_place_by_every_way_in(cluster):
    assert cluster.sql("SELECT id FROM t ORDER BY $1 DESC LIMIT 2", parameters=[1]) == [[3], [2]]
    with postgres(cluster) as db:
        for order, rows in [("%s DESC", [(3,), (2,)]), ("%s", [(0,), (1,)]), ("-id * %s", [(3,), (2,)])]:
            assert db.execute(f"SELECT id FROM t ORDER BY {order} LIMIT 2", [1]).fetchall() == rows


def test_a_query_that_is_forbidden_when_it_is_described_has_its_address_in_the_history(cluster):
    cluster.sql("REVOKE SELECT ON secret FROM PUBLIC")
    cluster.sql("CREATE TABLE secret (n INT)")
    with postgres(cluster, token=cluster.tokens["reader"]) as db, pytest.raises(psycopg.errors.InsufficientPrivilege):
        db.execute("SELECT n FROM secret WHERE n = %s", [1])
    assert whole_history(cluster, "SELECT client FROM query_history WHERE outcome = 'forbidden'") == [["127.0.0.1"]]


def test_a_cancel_under_tls_is_not_reported_as_failed(up, tmp_path):
    cluster, certificate, key = up("--workers 1"), tmp_path / "certificate.pem", tmp_path / "key.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=127.0.0.1"
    subprocess.run([*request.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    cluster.kill("coordinator-0")
    cluster.variables = {"BALLPARK_TLS_CERTIFICATE": str(certificate), "BALLPARK_TLS_KEY": str(key)}
    cluster.start("coordinator-0")

    def connect():
        with contextlib.suppress(psycopg.OperationalError):
            return postgres(cluster)

    with eventually(connect) as db:
        assert db.pgconn.ssl_in_use
        db.cancel_safe()


def test_a_notice_reaches_its_user_beside_a_count_under_until_and_with_csv(up):
    cluster, notices, count = up("--workers 1 --coordinators 2"), [], "SELECT COUNT(*) FROM query_history"
    cluster.sql("CREATE TABLE closed AS SELECT 1 AS n")
    cluster.sql("REVOKE SELECT ON closed FROM PUBLIC")
    with postgres(cluster) as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("CREATE TABLE copied AS SELECT * FROM closed")
        assert "GRANT" in notices.pop()
        db.execute(f"{count}; SET ballpark.until = '1%'")
        cluster.pause("coordinator-1")
        db.execute(count)
        assert "query_history" in notices.pop()
    assert "query_history" in cluster.run("query", "--format=csv", count, env={"BALLPARK_URL": cluster.urls[0]}).stderr
