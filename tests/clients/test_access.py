"""Sharing a cluster: grants, each user's settings, and the history of queries."""

import json
import os
import signal
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress
from functools import partial

import adbc_driver_flightsql.dbapi
import ballpark
import psycopg
import pyarrow as pa
import pytest
from conftest import Cluster, address, eventually

ROWS = pa.table({"id": range(1000), "pay": range(1000)})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("shared") / "cluster")
    cluster.manage("up", "--workers", "2", "--coordinators", "2")
    try:
        for table in ("payroll", "lanes", "Odd 'one'"):
            ballpark.Client(cluster.urls, cluster.token).load(table, ROWS)
        yield cluster
    finally:
        cluster.manage("down")


def over_http(cluster, token, sql, coordinator=-1):
    return ballpark.Client(cluster.urls[coordinator], token).query(sql).exact().rows


def over_postgres(cluster, token, sql):
    with psycopg.connect(address(cluster, token), autocommit=True) as db:
        cursor = db.execute(sql, binary=True)
        return cursor.fetchall() if cursor.description else cursor.statusmessage


def flight(cluster, token):
    header = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
    return adbc_driver_flightsql.dbapi.connect(
        f"grpc://127.0.0.1:{cluster.port}", db_kwargs=header, autocommit=True
    )


def over_flight(cluster, token, sql):
    with flight(cluster, token) as db, db.cursor() as cursor:
        return cursor.execute(sql).fetchall()


def get(cluster, token, path):
    request = urllib.request.Request(cluster.urls[0] + path, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def has_history(cluster):
    """The table is made by its first load, which a reader waits for only so long."""
    with suppress(ballpark.Error):
        return over_http(cluster, cluster.token, "SELECT 1 FROM query_history LIMIT 1")


@pytest.fixture
def admin(cluster):
    def run(*statements):
        return [over_postgres(cluster, cluster.token, sql) for sql in statements][-1]

    yield run
    run("REVOKE SELECT ON ALL TABLES FROM ada, hr", "GRANT SELECT ON ALL TABLES TO PUBLIC")


@pytest.mark.parametrize("ask", [over_http, over_postgres, over_flight])
def test_a_grant_holds_through_every_way_in(cluster, admin, ask):
    ada, bo, count = (
        cluster.issue("ada"),
        cluster.issue("bo", "--group", "hr"),
        "SELECT COUNT(*) FROM payroll",
    )
    assert (
        admin("REVOKE SELECT ON payroll FROM PUBLIC", "GRANT SELECT ON TABLE public.payroll TO hr") == "GRANT"
    )
    with pytest.raises(
        Exception, match='ada may not read payroll; an admin can allow it: GRANT SELECT ON "payroll" TO "ada"'
    ):
        ask(cluster, ada, count)
    with pytest.raises(Exception, match="admin role"):
        ask(cluster, ada, "GRANT SELECT ON payroll TO ada")
    assert ask(cluster, bo, count) == ask(cluster, ada, "SELECT COUNT(*) AS payroll FROM lanes") == [(1000,)]
    admin('GRANT SELECT ON "payroll" TO "ada"')
    assert ask(cluster, ada, count) == [(1000,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM PayRoll",
        "SELECT * FROM 'payroll'",
        "SELECT * FROM other.public.payroll",
        "SELECT (SELECT MAX(pay) FROM payroll)",
        "SELECT id FROM lanes ORDER BY (SELECT MAX(pay) FROM payroll) LIMIT 1",
        "SELECT * FROM lanes WHERE EXISTS (SELECT 1 FROM payroll)",
        "WITH payroll AS (SELECT * FROM payroll) SELECT * FROM payroll",
        "SELECT 1 // 2 FROM lanes JOIN/**/payroll USING (id)",
        "EXPLAIN SELECT * FROM payroll WHERE pay > 5",
        "EXPLAIN ANALYZE SELECT * FROM payroll",
        "DESCRIBE payroll",
        "SELECT n_low FROM (SELECT COUNT(*) AS n FROM payroll) t",
        "COPY (SELECT * FROM payroll) TO STDOUT (FORMAT csv)",
        """SELECT * FROM "Odd 'one'" """,
        "SELECT * FROM 'Odd ''one'''",
    ],
)
def test_no_way_of_naming_a_table_gets_round_a_grant(cluster, admin, sql):
    admin("""REVOKE SELECT ON payroll, "Odd 'one'" FROM PUBLIC""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        over_postgres(cluster, cluster.tokens["reader"], sql)


def test_a_misspelt_revoke_is_not_silent(cluster):
    assert "no table or view payrol" in str(cluster.sql("REVOKE SELECT ON payrol FROM PUBLIC"))
    with psycopg.connect(address(cluster), autocommit=True) as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("GRANT SELECT ON payrol, query_history TO nobody")
    assert len(notices) == 1 and "payrol" in notices[0] and "query_history" not in notices[0]


def test_a_closed_table_is_in_no_list_and_takes_no_load(cluster, admin):
    ada = cluster.issue("ada", "--role", "loader")
    admin("REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM PUBLIC", "GRANT SELECT ON lanes TO ada")
    assert [row[0] for row in over_http(cluster, ada, "SHOW TABLES")] == ["lanes"]
    assert over_postgres(cluster, ada, "SELECT DISTINCT table_name FROM information_schema.columns") == [
        ("lanes",)
    ]
    assert [table["name"] for table in get(cluster, ada, "/v1/status")["tables"]] == ["lanes"]
    with flight(cluster, ada) as db:
        assert "payroll" not in str(db.adbc_get_objects().read_all().to_pylist())
    with pytest.raises(urllib.error.HTTPError, match="403"):
        get(cluster, ada, "/v1/tables/payroll/schema")
    with pytest.raises(ballpark.Error, match="may not read payroll"):
        ballpark.Client(cluster.urls, ada).load("payroll", ROWS)
    assert {("lanes", "ada"), ("(any other)", "")} <= set(admin("SHOW GRANTS"))


def test_a_view_shares_part_of_a_closed_table_and_nothing_else_does(cluster, admin, tmp_path):
    ada = cluster.issue("ada", "--role", "loader")
    admin("REVOKE SELECT ON payroll, secret FROM PUBLIC", "CREATE VIEW staff AS SELECT id FROM payroll")
    admin("CREATE VIEW secret AS SELECT * FROM lanes")
    assert over_http(cluster, ada, "SELECT COUNT(*) FROM staff") == [(1000,)]
    assert [row[0] for row in over_postgres(cluster, ada, "SHOW VIEWS")] == ["staff"]
    views = "SELECT table_name, column_name FROM information_schema.columns JOIN pg_views ON viewname = table_name"
    assert over_postgres(cluster, ada, views) == [("staff", "id")]
    for sql in [
        "SELECT * FROM secret",
        "DROP VIEW secret",
        "CREATE VIEW leak AS SELECT * FROM payroll",
        "CREATE TABLE leak AS SELECT * FROM secret",
        "INSERT INTO lanes SELECT * FROM payroll",
        "INSERT INTO payroll VALUES (1, 1)",
    ]:
        with pytest.raises(ballpark.Error, match="ada may not read"):
            over_http(cluster, ada, sql)
    for name in ("payroll", "secret"):
        assert "may not read" in cluster.run(
            "export", name, tmp_path / "out.parquet", check=False, BALLPARK_TOKEN=ada
        )

    admin(
        "DROP VIEW staff",
        "DROP VIEW secret",
        "CREATE TABLE old AS SELECT 1 AS n",
        "REVOKE SELECT ON old FROM PUBLIC",
    )
    admin("ALTER TABLE old RENAME TO renamed")
    with pytest.raises(ballpark.Error, match="ada may not read"):
        over_http(cluster, ada, "SELECT * FROM renamed")
    admin("DROP TABLE renamed")


def test_a_revoked_query_cannot_be_resumed(cluster, admin):
    def post(**fields):
        body = json.dumps({"sql": "SELECT COUNT(*) FROM payroll", **fields}).encode()
        request = urllib.request.Request(
            cluster.urls[0] + "/v1/query", body, {"Authorization": f"Bearer {ada}"}
        )
        with urllib.request.urlopen(request) as reply:
            return json.loads(reply.readline())

    ada = cluster.issue("ada")
    resume = post()["resume"]
    admin("REVOKE SELECT ON payroll FROM PUBLIC")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        post(resume=resume)


def test_until_can_be_set_for_a_user_or_a_group(cluster, admin):
    count, di = "SELECT COUNT(*) FROM lanes", cluster.issue("di", "--group", "dashboards")
    admin("ALTER USER dashboards SET ballpark.until = '2%'")
    assert over_postgres(cluster, di, "SHOW ballpark.until") == [("0.02",)]
    assert len(over_postgres(cluster, di, count)[0]) == len(over_flight(cluster, di, count)[0]) == 3
    assert over_http(cluster, di, count) == over_postgres(cluster, cluster.token, count) == [(1000,)]
    admin("ALTER USER di SET until TO exact")
    assert over_postgres(cluster, di, count) == [(1000,)]
    assert over_postgres(cluster, di, "SHOW USER SETTINGS") == [
        ("dashboards", "until", "0.02"),
        ("di", "until", "off"),
    ]
    for sql, complaint in [
        ("ALTER USER di SET until = soon", "is not a share"),
        ("GRANT di", "the forms are"),
    ]:
        with pytest.raises(psycopg.Error, match=complaint):
            admin(sql)


@pytest.mark.parametrize("ask", [over_http, over_postgres, over_flight])
def test_a_users_limits_hold_through_every_way_in(cluster, admin, ask):
    flo, total = cluster.issue("flo"), "SELECT SUM(pay) FROM lanes"
    admin("ALTER USER flo SET max_queries = 1", "ALTER USER flo RESET statement_timeout")
    ask = partial(ask, coordinator=0) if ask is over_http else ask
    with cluster.expecting_a_cancel():
        for _ in ballpark.Client(cluster.urls[0], flo).query(total):
            with pytest.raises(
                Exception, match='flo is running 1 queries here.*ALTER USER "flo" SET max_queries'
            ):
                ask(cluster, flo, total)
            assert ask(cluster, cluster.tokens["reader"], "SELECT 1") == [(1,)]
            break
    assert ask(cluster, flo, total) == [(499500,)]
    admin("ALTER USER flo SET statement_timeout = '200ms'")
    with cluster.expecting_a_cancel(), pytest.raises(Exception, match="its user's limit of 200ms"):
        ask(cluster, flo, total)


def test_the_history_has_everything_once_from_every_coordinator(cluster, admin):
    eve = cluster.issue("eve", "--role", "loader")
    over_http(cluster, eve, "SELECT SUM(pay) FROM lanes", coordinator=1)
    for sql in ["SELECT * FROM query_history", "SELEKT"]:
        with pytest.raises(psycopg.Error):
            over_postgres(cluster, eve, sql)
    with cluster.expecting_a_cancel():
        for _ in ballpark.Client(cluster.urls[0], eve).query("SELECT MAX(pay + id) FROM lanes"):
            break
    ballpark.Client(cluster.urls[0], eve).load("more", ROWS)

    eventually(lambda: has_history(cluster))
    history = """SELECT coordinator, action, statement, outcome, rows_read, usable_ms IS NOT NULL
                 FROM query_history WHERE user_name = 'eve' AND began > now() - INTERVAL '1 hour' ORDER BY began"""
    wanted = [
        ("coordinator-1", "query", "SELECT SUM(pay) FROM lanes", "exact", 1000, True),
        ("coordinator-0", "query", "SELECT * FROM query_history", "forbidden", None, False),
        ("coordinator-0", "query", "SELEKT", "failed", None, False),
        ("coordinator-0", "query", "SELECT MAX(pay + id) FROM lanes", "cancelled", 0, False),
        ("coordinator-0", "load", "more", "done", 1000, False),
    ]
    eventually(lambda: len(admin(history)) >= len(wanted))
    assert admin(history) == wanted


def test_the_history_is_closed_unless_named_and_cannot_be_forged(cluster, admin):
    ada = cluster.issue("ada", "--role", "loader")
    admin("GRANT SELECT ON ALL TABLES TO ada")
    with pytest.raises(ballpark.Error, match="may not read query_history"):
        over_http(cluster, ada, "SELECT COUNT(*) FROM query_history")
    admin("GRANT SELECT ON query_history TO ada")
    grants = "SELECT user_name, client FROM query_history WHERE statement LIKE 'GRANT % query_history TO ada'"
    assert eventually(lambda: over_postgres(cluster, ada, grants)) == [("admin", "127.0.0.1")]
    with pytest.raises(ballpark.Error, match="admin role"):
        ballpark.Client(cluster.urls, ada).load("query_history", ROWS)
    with pytest.raises(ballpark.Error, match="admin role"):
        over_http(cluster, ada, "CREATE TABLE query_history (n INTEGER)")


def test_the_history_and_the_grants_outlive_a_crash(cluster, admin):
    admin("REVOKE SELECT ON payroll FROM PUBLIC")
    over_http(cluster, cluster.token, "SELECT 'before the crash'", coordinator=1)
    file = cluster.folder / "data/coordinator-1/history/open"
    eventually(lambda: file.exists() and "before the crash" in file.read_text())
    os.kill(cluster.pid("coordinator-1"), signal.SIGKILL)
    with file.open("a") as torn:
        torn.write('\n{"began": 17')
    cluster.manage("start", "coordinator-1")
    with pytest.raises(ballpark.Error, match="may not read"):
        over_http(cluster, cluster.tokens["reader"], "SELECT 'after the crash' FROM payroll", coordinator=1)
    history = (
        "SELECT outcome FROM query_history WHERE statement LIKE 'SELECT ''% the crash''%' ORDER BY began"
    )
    eventually(lambda: admin(history) == [("exact",), ("forbidden",)])


def test_a_closed_table_is_restored_closed(cluster, admin, tmp_path):
    admin("REVOKE SELECT ON payroll FROM PUBLIC", "GRANT SELECT ON payroll TO hr")
    eventually(lambda: has_history(cluster))
    cluster.run("backup", tmp_path / "backup")
    new = Cluster(tmp_path / "new")
    new.manage("up", "--workers", "1")
    try:
        new.sql("SELECT 1")
        eventually(lambda: has_history(new))
        assert "keeps its own query_history" in new.run("restore", tmp_path / "backup")
        with pytest.raises(ballpark.Error, match="may not read payroll"):
            over_http(new, new.tokens["reader"], "SELECT COUNT(*) FROM payroll")
        assert over_http(new, new.tokens["reader"], "SELECT COUNT(*) FROM lanes") == [(1000,)]
        assert over_http(new, new.issue("bo", "--group", "hr"), "SELECT COUNT(*) FROM payroll") == [(1000,)]
    finally:
        new.manage("down")


def test_settings_saved_queries_and_the_grant_of_new_tables_are_restored(tmp_path):
    old, new = Cluster(tmp_path / "old"), Cluster(tmp_path / "new")

    def save(cluster, token, name, **fields):
        body, headers = json.dumps(fields).encode(), {"Authorization": f"Bearer {token}"}
        urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/v1/saved/{name}", body, headers, method="PUT"))

    with ExitStack() as stack:
        for cluster in (old, new):
            cluster.manage("up", "--workers", "1")
            stack.callback(cluster.manage, "down")
        old.sql("REVOKE SELECT ON ALL TABLES FROM PUBLIC")
        for setting in ("bo SET until = '2%'", "bo SET max_queries = off", "ALL SET max_queries = 9"):
            old.sql(f"ALTER USER {setting}")
        old_bo, new_bo = (cluster.issue("bo", "--group", "hr") for cluster in (old, new))
        save(old, old_bo, "pay", sql="SELECT 1", until=0.01, team="hr")
        save(old, old_bo, "rewritten", sql="SELECT 2")
        save(new, new_bo, "rewritten", sql="SELECT 3")
        old.run("backup", tmp_path / "backup")
        new.run("restore", tmp_path / "backup")

        assert over_http(new, new.token, "SHOW USER SETTINGS") == over_http(old, old.token, "SHOW USER SETTINGS") != []
        pay, rewritten = get(old, old_bo, "/v1/saved")
        assert get(new, new_bo, "/v1/saved") == [pay, rewritten | {"sql": "SELECT 3"}]
        ballpark.Client(new.urls, new.token).load("later", ROWS)
        with pytest.raises(ballpark.Error, match="may not read later"):
            over_http(new, new_bo, "SELECT COUNT(*) FROM later")
