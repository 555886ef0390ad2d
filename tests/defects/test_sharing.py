"""More of the kinds in test_security.py: other ways round a grant, a view, a limit or the history."""

import base64
import contextlib
import http.client
import http.server
import json
import re
import resource
import socket
import struct
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from harness import Refused, assert_same, eventually
from test_operations import stream
from test_security import ONE, SMALL, ask, connections, peak_mib, postgres, require_alive, revoke, role, send
from test_security import killed_afterwards, signing_in, stream_of, with_payroll

HIDING_17 = [
    "SELECT id, who, pay, dept FROM payroll WHERE dept LIKE 'sal%'",
    "SELECT id, who, pay, dept FROM payroll WHERE regexp_like(dept, '^s')",
    "SELECT id, who, pay, dept FROM payroll WHERE dept IN (SELECT dept FROM shared)",
    "SELECT id, who, pay, dept FROM payroll p WHERE EXISTS (SELECT 1 FROM shared s WHERE s.dept = p.dept)",
    "SELECT id, who, pay, dept FROM payroll JOIN shared USING (dept)",
    "SELECT id, who, MAX(pay) AS pay, dept FROM payroll WHERE id < 999 GROUP BY id, who, dept HAVING MAX(pay) < 5000",
    "SELECT id, who, pay, dept FROM payroll WHERE id < 999 ORDER BY pay, id LIMIT 50",
    "SELECT * FROM (SELECT id, who, pay, dept FROM payroll WHERE dept LIKE 'sal%') v UNION ALL SELECT 0, 'x', 0, 'y'",
]
# It fails only on the hidden row.
TRAP = "CAST(CASE WHEN v.id = 17 THEN v.who ELSE '1' END AS INTEGER)"
PROBES = [
    f"SELECT COUNT(*), SUM(pay) FROM v WHERE {TRAP} = 1",
    f"SELECT dept, {TRAP} FROM v",
    f"SELECT SUM({TRAP}) FROM v GROUP BY dept",
    f"SELECT id FROM v ORDER BY {TRAP}, id LIMIT 3",
    f"SELECT COUNT(*) FROM v JOIN (SELECT 1 AS one) o ON o.one = {TRAP}",
    f"SELECT COUNT(*) FROM v, shared s WHERE {TRAP} < length(s.dept)",
    f"SELECT COUNT(*) FROM shared s WHERE EXISTS (SELECT 1 FROM v WHERE v.dept = s.dept AND {TRAP} = 1)",
    f"SELECT (SELECT MAX({TRAP}) FROM v), (SELECT COUNT(*) FROM v a JOIN v b USING (id))",
]


def test_S02_a_readers_expressions_never_meet_a_hidden_row(up):
    """That a query fails at all would tell of the row, whatever the error said."""
    cluster = up("--workers 2")
    rows = "SELECT i AS id, 'person ' || i AS who, IF(i % 10 = 0, 'sales', 'other') AS dept, IF(i = 17, 7654321, i % 97) AS pay"
    cluster.load("payroll", f"{rows} FROM range(400000) r(i)", "--shard-key id")
    cluster.load("shared", "SELECT 'sales' AS dept")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.duckdb.execute("CREATE MACRO regexp_like(text, pattern) AS regexp_matches(text, pattern)")
    for view in HIDING_17:
        cluster.sql(f"CREATE OR REPLACE VIEW v AS {view}")
        cluster.duckdb.execute(f"CREATE OR REPLACE TABLE v AS {view}")
        for sql in PROBES:
            assert_same(cluster.sql(sql, token=cluster.tokens["reader"]), cluster.duckdb.execute(sql).fetchall(), False)


def test_S02_no_statement_of_a_loaders_gets_behind_a_view(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE VIEW v AS SELECT id, who, pay FROM payroll WHERE dept LIKE 'sal%'")
    probe = f"SELECT COUNT(*) AS n FROM v WHERE {TRAP} = 1"
    for statement in [f"CREATE VIEW mine AS {probe}", f"CREATE TABLE kept AS {probe}", f"INSERT INTO kept {probe}"]:
        cluster.sql(statement, token=loader)
    assert ask(cluster, "SELECT * FROM mine UNION ALL SELECT * FROM kept", loader) == [[40000]] * 3


def test_S02_a_views_own_error_quotes_nothing_but_to_an_admin(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW numbers AS SELECT CAST(who AS INTEGER) AS n FROM payroll")
    for sql in ["SELECT * FROM numbers", "SELECT SUM(n) FROM numbers"]:
        assert "person" in ask(cluster, sql)
        reply = ask(cluster, sql, cluster.tokens["reader"])
        assert "bad_value" in reply and "person" not in reply


@pytest.mark.parametrize("rows", ["", "WHERE id < 100"])
def test_no_order_by_reaches_a_column_that_a_view_leaves_out(up, rows):
    """Each ORDER BY could lift the column by one level, and the last is dropped before anything finds it wrong."""
    cluster = with_payroll(up)
    cluster.sql(f"CREATE VIEW v AS SELECT id FROM payroll {rows}")
    for key in ["payroll.pay DESC", "CAST(payroll.who AS INTEGER)"]:
        sql = f"SELECT id FROM v payroll ORDER BY {key} LIMIT 1"
        for _ in range(3):
            sql = f"SELECT id FROM ({sql}) payroll ORDER BY {key}"
            reply = ask(cluster, f"SELECT MAX(id) FROM ({sql}) z", cluster.tokens["reader"])
            assert "bad_sql" in reply or "unknown_column" in reply, (sql, reply)
    assert ask(cluster, "SELECT id + 1 FROM v ORDER BY v.id LIMIT 1", cluster.tokens["reader"]) == [[1]]


def test_what_a_view_masks_is_not_in_the_buffers_of_an_arrow_reply(up):
    cluster = with_payroll(up)
    masked = "CASE WHEN dept <> 'board' THEN pay END AS a, NULLIF(pay, 7654321) AS b, NULLIF(who, 'person 17') AS who"
    cluster.both(f"CREATE VIEW v AS SELECT id, {masked} FROM payroll WHERE id < 100")
    cluster.sql("CREATE TABLE notes AS SELECT id, 'a long note on ' || dept AS note FROM payroll WHERE id < 100")
    cluster.sql("REVOKE SELECT ON notes FROM PUBLIC")
    cluster.sql("CREATE VIEW w AS SELECT id, CASE WHEN id <> 17 THEN note END AS note, (id, note || '') AS pair FROM notes")
    headers = {"Authorization": f"Bearer {cluster.tokens['reader']}", "Accept": "application/vnd.ballpark.arrow"}
    for sql in ["SELECT * FROM v", "SELECT (who, a) FROM v ORDER BY id", "SELECT (note, id) FROM w", "SELECT pair FROM w WHERE id < 9"]:
        request = urllib.request.Request(f"{cluster.urls[0]}/v1/query", json.dumps({"sql": sql}).encode(), headers)
        reply = urllib.request.urlopen(request, timeout=60).read()
        assert pa.ipc.open_stream(reply[reply.index(b"\n", reply.index(b'"exact"')) + 1 :]).read_all().num_rows > 0
        assert [it for it in [struct.pack("<q", 7654321), b"person 17", b"board"] if it in reply] == [], sql
    cluster.check("SELECT * FROM v", token=cluster.tokens["reader"])


def test_S03_a_view_that_hides_rows_keeps_its_order_and_one_of_whole_columns_its_estimates(up):
    cluster = with_payroll(up)
    reader = cluster.tokens["reader"]
    cluster.both("CREATE VIEW ranked AS SELECT id FROM payroll WHERE dept = 'sales' ORDER BY pay DESC, -id")
    cluster.both("CREATE VIEW top AS SELECT * FROM ranked LIMIT 30000 OFFSET 5")
    cluster.sql("REVOKE SELECT ON ranked FROM PUBLIC")
    cluster.check("SELECT id + 1 FROM top WHERE id % 3 = 0 LIMIT 9000", ordered=True, token=reader)
    cluster.sql("CREATE VIEW ids AS SELECT id AS number FROM payroll")
    assert cluster.last("SELECT AVG(number) FROM ids", token=reader, until=0.1)["estimated"] == [True]


def test_S04_no_count_of_hidden_rows_is_told_but_the_history_has_it(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW sales AS SELECT id, pay FROM payroll WHERE dept = 'sales'")
    for prefix in ["", "EXPLAIN ", "EXPLAIN ANALYZE "]:
        for update in cluster.updates(f"{prefix}SELECT SUM(pay) FROM sales WHERE pay > 5", token=cluster.tokens["reader"]):
            told = json.dumps({name: update.get(name) for name in ["rows", "inputs", "notice"]})
            assert update["rows_read"] == 0 and "400000" not in told and "payroll" not in told
    cost = "SELECT rows_read FROM query_history WHERE user_name = 'reader' AND statement LIKE 'SELECT SUM%'"
    eventually(lambda: ask(cluster, cost) == [[400000]])


def test_S06_a_loader_changes_their_own_views_unless_a_closed_table_is_shared_by_them(up):
    cluster = with_payroll(up)
    loader, other = cluster.tokens["loader"], cluster.issue("other", "loader")
    cluster.sql("CREATE VIEW admins AS SELECT 1 AS x")
    for statement in ["CREATE VIEW depts AS SELECT 'a' AS dept", "DROP VIEW depts", "CREATE VIEW depts AS SELECT 'b' AS dept"]:
        cluster.sql(statement, token=loader)
    cluster.sql("CREATE VIEW chosen AS SELECT * FROM depts", token=loader)
    cluster.sql("CREATE OR REPLACE VIEW depts AS SELECT 'sales' AS dept", token=loader)
    for name, token in [("admins", loader), ("depts", other)]:
        for statement in [f"DROP VIEW {name}", f"CREATE OR REPLACE VIEW {name} AS SELECT 'board' AS dept"]:
            assert "forbidden" in ask(cluster, statement, token)

    cluster.sql("CREATE VIEW open_pay AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM chosen)")
    widening = "CREATE OR REPLACE VIEW depts AS SELECT 'board' AS dept"
    assert "forbidden" in ask(cluster, widening, loader)
    cluster.sql("DROP VIEW depts")
    assert "forbidden" in ask(cluster, widening, loader)


@pytest.mark.parametrize(
    "successor",
    [
        ["CREATE TABLE pay AS SELECT 7654321 AS x"],
        ["CREATE VIEW pay AS SELECT 7654321 AS x"],
        ["ALTER TABLE older RENAME TO pay"],
    ],
)
def test_S07_a_loaders_view_lends_only_what_it_was_made_of_even_after_a_restore(up, successor):
    cluster = up(ONE)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE older AS SELECT 7654321 AS x")
    cluster.sql("REVOKE SELECT ON older FROM PUBLIC")
    for statement in ["TABLE pay AS SELECT 1 AS x", "VIEW spy AS SELECT x FROM pay", "VIEW far AS SELECT x FROM spy"]:
        cluster.sql(f"CREATE {statement}", token=loader)
    cluster.sql("REVOKE SELECT ON pay FROM PUBLIC"), cluster.sql("GRANT SELECT ON pay, older TO loader")
    assert ask(cluster, "SELECT * FROM far", cluster.tokens["reader"]) == [[1]]
    for statement in ["DROP TABLE pay", *successor]:
        cluster.sql(statement)
    cluster.run("backup", cluster.folder / "backup")
    restored = up(ONE)
    restored.run("restore", cluster.folder / "backup")
    for it in [cluster, restored]:
        for view in ["spy", "far"]:
            assert "forbidden" in ask(it, f"SELECT * FROM {view}", it.tokens["reader"])
        assert it.sql("SELECT * FROM far") == [[7654321]]


@pytest.mark.parametrize("granted", ["in the backup", "in the new cluster"])
def test_a_view_that_had_stopped_lending_is_restored_closed_though_it_is_granted_by_name(up, granted):
    old, new = up(ONE), up(ONE)
    for statement in ["TABLE payroll AS SELECT 1 AS pay", "VIEW v AS SELECT * FROM payroll"]:
        old.sql(f"CREATE {statement}", token=old.tokens["loader"])
    for statement in ["DROP TABLE payroll", "REVOKE SELECT ON payroll FROM PUBLIC", "CREATE TABLE payroll AS SELECT 7654321 AS pay"]:
        old.sql(statement)
    for statement in ["REVOKE SELECT ON v FROM PUBLIC", "GRANT SELECT ON v TO bob"]:
        (old if granted == "in the backup" else new).sql(statement)
    old.run("backup", old.folder / "backup")
    new.run("restore", old.folder / "backup")
    assert "forbidden" in ask(new, "SELECT * FROM v", new.issue("bob"))
    assert new.sql("SELECT * FROM v") == [[7654321]]


def test_a_restore_gives_no_table_back_to_a_reader_who_has_been_barred_from_all(up):
    cluster = up(ONE)
    for statement in ["REVOKE SELECT ON ALL TABLES FROM PUBLIC", "GRANT SELECT ON ALL TABLES TO ann, bob"]:
        cluster.sql(statement)
    cluster.sql("CREATE TABLE payroll AS SELECT 7654321 AS pay")
    cluster.run("backup", cluster.folder / "backup")
    for statement in ["REVOKE SELECT ON ALL TABLES FROM bob", "DROP TABLE payroll"]:
        cluster.sql(statement)
    cluster.run("restore", cluster.folder / "backup", "payroll")
    assert "forbidden" in ask(cluster, "SELECT * FROM payroll", cluster.issue("bob"))
    assert ask(cluster, "SELECT * FROM payroll", cluster.issue("ann")) == [[7654321]]


@pytest.mark.parametrize("closed", ["ALL TABLES", "payroll"])
def test_a_restored_view_opens_no_table_of_the_new_clusters_own(up, closed):
    """One view has the table's name, and others come to read it."""
    old, new = up(ONE), up(ONE)
    for view in ["payroll AS SELECT 1 AS pay", "near AS SELECT * FROM payroll", "far AS SELECT * FROM near"]:
        old.sql(f"CREATE VIEW {view}")
    for statement in ["REVOKE SELECT ON payroll FROM PUBLIC", "GRANT SELECT ON payroll TO bob"]:
        old.sql(statement)
    old.run("backup", old.folder / "backup")
    for statement in [f"REVOKE SELECT ON {closed} FROM PUBLIC", "CREATE TABLE payroll AS SELECT 7654321 AS pay"]:
        new.sql(statement)
    new.run("restore", old.folder / "backup")
    bob = new.issue("bob")
    for name in ["payroll", "near", "far"]:
        assert "forbidden" in ask(new, f"SELECT * FROM {name}", bob)


def test_S01_no_insert_reads_a_closed_table_by_a_string_that_ends_elsewhere(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE loot (a VARCHAR, b VARCHAR)", token=loader)
    for depth in range(40, 50):
        hidden = r"E'x\', who FROM p\x61yroll, (SELECT 1 AS e) z WHERE id = 17 /*'"
        tail = '"*/) AS given (given_0, given_1) --"'
        ask(cluster, f"INSERT INTO loot SELECT {hidden} AS a, {'(' * depth}1{')' * depth} AS {tail}", loader)
    assert "person 17" not in str(cluster.sql("SELECT * FROM loot"))


def test_S09_a_name_is_checked_for_what_it_stands_for(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    assert ask(cluster, "WITH payroll AS (SELECT 1 AS x) SELECT * FROM payroll", loader) == [[1]]
    cluster.sql("REVOKE SELECT ON ALL TABLES FROM PUBLIC")
    for statement in ["CREATE TABLE later (x INTEGER)", "CREATE VIEW later AS SELECT 1 AS x"]:
        assert "forbidden" in ask(cluster, statement, loader)


@pytest.mark.parametrize(
    "sql, taking_back",
    [
        ("SELECT SUM(pay) FROM sales", ["DROP VIEW sales"]),
        ("SELECT SUM(x) FROM t", ["ALTER TABLE t RENAME TO u", "REVOKE SELECT ON u FROM PUBLIC"]),
        ("SELECT SUM(x) FROM t", ["ALTER TABLE t RENAME TO u", "REVOKE SELECT ON u FROM PUBLIC", "DROP TABLE u"]),
    ],
)
def test_a_resume_token_does_not_read_what_has_been_taken_back(up, sql, taking_back):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW sales AS SELECT id, pay FROM payroll WHERE dept = 'sales'")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    resume = next(cluster.updates(sql, token=cluster.tokens["reader"]))["resume"]
    for statement in taking_back:
        cluster.sql(statement)
    assert "forbidden" in ask(cluster, sql, cluster.tokens["reader"], resume=resume)


def test_a_revoke_from_all_does_not_pretend_to_close_a_table(up):
    cluster = up(ONE)
    assert "write PUBLIC" in ask(cluster, "REVOKE SELECT ON t FROM ALL")
    cluster.sql('GRANT SELECT ON t TO "all"')


def test_S10_a_user_who_is_shut_out_has_no_way_in(up):
    cluster = up(ONE)
    file = cluster.load("orders", "SELECT i FROM range(10) r(i)")
    ada = cluster.issue("ada", "admin")
    with contextlib.closing(postgres(cluster, ada, autocommit=False)) as db:
        db.execute("DECLARE c CURSOR FOR SELECT * FROM orders")
        db.execute("FETCH 1 FROM c; SAVEPOINT s")
        cluster.sql("ALTER USER ada SET max_queries = 0")
        for sql in ["FETCH ALL FROM c", "SELECT relname FROM pg_class"]:
            db.execute("ROLLBACK TO s")
            with pytest.raises(psycopg.Error, match="shut out"):
                db.execute(sql)
    routes = ["GET /v1/backup", "GET /v1/status", "GET /v1/tables/orders/schema", "GET /v1/saved", "PUT /v1/partitions/4096"]
    for route in routes:
        with pytest.raises(Refused, match="shut out"):
            cluster.http(*route.split(), token=ada)
    assert cluster.run("load", "more", file, token=ada, check=False).returncode != 0


def test_an_admin_cannot_shut_everybody_out(up):
    cluster = up(ONE)
    assert "shut you out" in ask(cluster, "ALTER USER ALL SET max_queries = 0")
    cluster.sql("ALTER USER admin SET max_queries = off")
    cluster.sql("ALTER USER ALL SET max_queries = 0")
    assert "too_many_queries" in ask(cluster, "SELECT 1", cluster.tokens["reader"])


def test_S14_no_route_suggests_a_closed_name(up):
    cluster = with_payroll(up)
    for method, path, body in [("GET", "/v1/tables/payrol/schema", None), ("POST", "/v1/export", {"table": "payrol"})]:
        with pytest.raises(Refused) as refusal:
            cluster.http(method, path, body, cluster.tokens["reader"])
        assert "payroll" not in refusal.value.body
    assert "did you mean payroll" in ask(cluster, "SELECT * FROM payrol")


def test_S14_the_list_of_views_does_not_spell_out_what_they_hide(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW most AS SELECT id FROM payroll WHERE who <> 'person 17'")
    cluster.sql("CREATE VIEW one AS SELECT 1 AS x")
    assert ask(cluster, "SHOW VIEWS", cluster.tokens["reader"]) == [["most", None], ["one", "SELECT 1 AS x"]]
    assert "person 17" in str(cluster.sql("SHOW VIEWS"))


def test_S18_S19_nobody_passes_for_another_user_or_a_group(up):
    people = {f"odd{at}": {"email": "ada@example.com", "email_verified": it} for at, it in enumerate([0, "False", "no", []])}
    people["namesake"] = {"email": "pricing", "email_verified": True}
    eve = {"email": "eve@example.com", "email_verified": "true", "groups": ["pricing", "ada@example.com", "user:bo", "loader"]}
    with signing_in(up, eve=eve, **people) as (cluster, _, session):
        assert [person for person in people if session(person)] == []
        token = session("eve")
        cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
        cluster.sql("REVOKE SELECT ON t FROM PUBLIC")
        cluster.sql('GRANT SELECT ON t TO "ada@example.com", "user:bo", "user:pricing", loader')
        assert "forbidden" in ask(cluster, "SELECT * FROM t", token)
        cluster.sql('GRANT SELECT ON t TO "group:ada@example.com"')
        assert ask(cluster, "SELECT * FROM t", token) == [[1]]


def test_S21_a_session_in_a_thousand_groups_keeps_those_that_count(up):
    bo = {"email": "bo@example.com", "email_verified": True, "groups": ["pricing", *(f"{at:036}" for at in range(1000))]}
    with signing_in(up, bo=bo) as (cluster, _, session):
        cluster.sql("CREATE TABLE t AS SELECT 1::INTEGER AS x")
        cluster.sql("REVOKE SELECT ON t FROM PUBLIC")
        cluster.sql(f'GRANT SELECT ON t TO "{999:036}"')
        token = session("bo")
        assert role(cluster, token) == "reader"
        with postgres(cluster, token) as db:
            assert db.execute("SELECT * FROM t").fetchall() == [(1,)]


def test_S24_the_history_has_what_was_refused_before_it_began(up):
    cluster = up(ONE)
    file, reader = cluster.load("t", "SELECT 1 AS x"), cluster.tokens["reader"]
    cluster.run("load", "t", file, token=reader, check=False)
    send(cluster, "POST", "/v1/tables/u/import", {}, reader)
    send(cluster, "POST", "/v1/export", {"sql": "DROP TABLE t"}, reader)
    with postgres(cluster, reader) as db:
        db.execute("SELECT relname FROM pg_class")
    sql = "SELECT DISTINCT action, statement FROM query_history WHERE user_name = 'reader' ORDER BY 1, 2"
    wanted = [["export", "DROP TABLE t"], ["load", "t"], ["load", "u"], ["query", "SELECT relname FROM pg_class"]]
    eventually(lambda: ask(cluster, sql) == wanted, seconds=20)


def test_D23_the_history_cannot_be_left_without_a_place_to_go(up):
    cluster = up(ONE)
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, "SELECT 1 FROM query_history"), list))
    for change in ["DROP COLUMN client", "RENAME COLUMN statement TO said"]:
        assert "must keep" in ask(cluster, f"ALTER TABLE query_history {change}")
    for change in ["ADD COLUMN a INTEGER", "RENAME COLUMN a TO b", "DROP COLUMN b", "RENAME TO older"]:
        eventually(lambda: isinstance(ask(cluster, f"ALTER TABLE query_history {change}"), list))
    assert isinstance(ask(cluster, "CREATE VIEW query_history AS SELECT 1 AS x"), str)
    cluster.sql("SELECT 2")
    eventually(lambda: ask(cluster, "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 2'") == [[1]])


def test_S37_an_idle_connection_is_closed_once_its_token_is_revoked(up):
    cluster = up(ONE)
    with contextlib.closing(postgres(cluster, cluster.issue("ada"))) as db, postgres(cluster, cluster.token) as other:
        revoke(cluster, "ada")
        with socket.fromfd(db.fileno(), socket.AF_INET, socket.SOCK_STREAM) as raw:
            raw.settimeout(60)
            assert b"revoked" in raw.recv(4096)
        assert other.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S39_strangers_with_endless_headers_cannot_take_a_coordinators_memory(up):
    cluster = up(SMALL)
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, 4000):
            with contextlib.suppress(OSError):
                client.sendall(b"GET / HTTP/1.1\r\nHost: " + b"a" * 120_000)
        time.sleep(3)
        assert ask(cluster, "SELECT 1") == [[1]]
    assert peak_mib(cluster) < 512


@pytest.mark.apart
@pytest.mark.parametrize("protocol", ["http", "postgres"])
@pytest.mark.usefixtures("five_cores")
def test_S39_strangers_with_endless_tls_handshakes_cannot_take_a_coordinators_memory(up, tmp_path, protocol):
    keys = tmp_path / "0/cluster/credentials"
    flags = ["memory=256", f"tls-certificate={keys}/node.pem", f"tls-key={keys}/node.key"]
    cluster = up(ONE + "".join(f" --coordinator-flag=--{flag}" for flag in flags))
    hello = b"\x01\x00\xff\xf0".ljust(60_000, b"a")
    records = b"".join(b"\x16\x03\x01" + struct.pack(">H", 15_000) + hello[at:][:15_000] for at in range(0, 60_000, 15_000))
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, 4000):
            with contextlib.suppress(OSError):
                if protocol == "postgres":
                    client.sendall(struct.pack(">II", 8, 80877103))
                    client.recv(1)
                client.sendall(records)
        time.sleep(3)
    assert peak_mib(cluster) < 256


def test_an_address_that_the_provider_does_not_vouch_for_is_refused(up):
    """With no `email_verified` at all, whoever chose an admin's address would be that admin."""
    with signing_in(up, eve={"email": "ada@example.com"}) as (_, _, session):
        assert session("eve") is None


def test_S18_a_provider_that_is_trusted_is_still_believed_when_it_says_no(up):
    people = {"silent": {"email": "ada@example.com"}, "eve": {"email": "ada@example.com", "email_verified": False}}
    with signing_in(lambda flags: up(f"{flags} --coordinator-flag=--oidc-trust-email"), **people) as (cluster, _, session):
        assert (role(cluster, session("silent")), session("eve")) == ("admin", None)


def by_subject(up):
    return lambda flags: up(flags.replace("ada@example.com=", "user:ada=") + " --coordinator-flag=--oidc-name-claim=sub")


def test_a_user_who_chooses_a_groups_name_does_not_get_its_grants(up):
    with signing_in(by_subject(up), hr={"groups": ["pricing"]}, bo={"groups": ["pricing", "hr"]}) as (cluster, _, session):
        for statement in ["CREATE TABLE t AS SELECT 1 AS x", "REVOKE SELECT ON t FROM PUBLIC", "GRANT SELECT ON t TO hr"]:
            cluster.sql(statement)
        assert [person for person in ["hr", "bo"] if ask(cluster, "SELECT * FROM t", session(person)) == [[1]]] == ["bo"]
        namesake = session("hr")
        advice = json.loads(ask(cluster, "SELECT * FROM t", namesake))["error"]["message"]
        cluster.sql(re.search("GRANT.*hr\"", advice)[0])
        assert ask(cluster, "SELECT * FROM t", namesake) == [[1]]


def test_S19_a_namesake_gains_nothing_else_and_can_still_be_shut_out(up):
    people = {name: {"groups": ["pricing"]} for name in ["hr", "loader", "bo"]}
    with signing_in(by_subject(up), **people) as (cluster, _, session):
        assert session("loader") is None
        tokens = [session("hr"), session("bo"), cluster.issue("sales"), cluster.issue("pricing")]
        member = cluster.run("token", "cy", "--role=reader", "--group=sales", "--file", cluster.dir / "credentials/tokens")
        for statement in ["CREATE TABLE t AS SELECT 1 AS x", "REVOKE SELECT ON t FROM PUBLIC", "GRANT SELECT ON t TO sales, pricing"]:
            cluster.sql(statement)
        assert ask(cluster, "SELECT * FROM t", member.stdout.strip()) == [[1]]
        assert ["forbidden" in ask(cluster, "SELECT * FROM t", token) for token in tokens[2:]] == [True, True]
        cluster.sql("ALTER USER bo SET max_queries = 0")
        assert "too_many_queries" in ask(cluster, "SELECT 1", tokens[1])
        for statement in ['"user:ada" SET max_queries = off', "hr SET max_queries = off", "ALL SET max_queries = 0"]:
            cluster.sql("ALTER USER admin SET max_queries = off")
            cluster.sql(f"ALTER USER {statement}")
        assert "too_many_queries" in ask(cluster, "SELECT 1", tokens[0])


def test_a_loader_cannot_widen_a_view_by_loading_into_the_open_table_that_it_filters_by(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW v AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM shared)")
    ask(cluster, "INSERT INTO shared VALUES ('board')", loader)
    assert ask(cluster, "SELECT MAX(pay) FROM v", loader) == [[1096]]


def test_a_loader_has_no_other_way_to_change_what_a_view_filters_by_until_an_admin_trusts_them(up):
    cluster = with_payroll(up)
    loader, rows = cluster.tokens["loader"], stream_of(pa.record_batch({"dept": ["board"]}))
    file = cluster.load("other", "SELECT 'board' AS dept")
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.http("POST", "/v1/tables/shared/load?staging=early&load_id=early", rows, loader)
    cluster.sql("CREATE VIEW depts AS SELECT * FROM shared")
    cluster.sql("CREATE VIEW v AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM depts)")
    cluster.sql("CREATE VIEW above AS SELECT * FROM v")

    def is_refused():
        return "may not change shared" in cluster.run("load", "shared", file, token=loader, check=False).stderr

    assert is_refused() and "forbidden" in ask(cluster, "ALTER TABLE shared ADD COLUMN pay BIGINT", loader)
    for path, body in [("load", rows), ("publish", {"staging": "early", "load_id": "early"})]:
        with pytest.raises(Refused, match="may not change shared"):
            cluster.http("POST", f"/v1/tables/shared/{path}", body, loader)
    cluster.sql("DROP TABLE shared")
    assert is_refused() and "forbidden" in ask(cluster, "CREATE TABLE shared AS SELECT 'board' AS dept", loader)

    # A view that lends nothing stands in nobody's way.
    cluster.sql("CREATE VIEW mine AS WITH payroll AS (SELECT 1 AS x) SELECT * FROM payroll, other", token=loader)
    cluster.run("load", "other", file, token=loader)
    for statement in ["REVOKE SELECT ON shared FROM PUBLIC", "GRANT SELECT ON shared TO loader", "REVOKE SELECT ON v FROM PUBLIC"]:
        cluster.sql(statement)
        assert statement.startswith("REVOKE SELECT ON shared") or is_refused()
    cluster.sql("REVOKE SELECT ON above FROM PUBLIC")
    cluster.run("load", "shared", file, token=loader)


def test_a_view_of_whole_columns_does_not_tell_its_closed_tables_name(up):
    cluster = with_payroll(up)
    cluster.both("CREATE VIEW ids AS SELECT id FROM payroll")
    cluster.both("CREATE VIEW secret AS SELECT dept AS d, id, id AS again FROM payroll p")
    cluster.both("CREATE VIEW renamed (n, team) AS WITH payroll2 AS (SELECT * FROM secret) SELECT again, d FROM payroll2")
    cluster.sql("REVOKE SELECT ON secret FROM PUBLIC")
    for sql in [
        "SELECT SUM(id) FROM ids",
        "SELECT team, n FROM renamed x WHERE n < 20",
        "SELECT team, COUNT(*), MEDIAN(id) FROM ids a JOIN renamed ON id = n WHERE id % 3 = 0 GROUP BY 1",
        "SELECT team, SUM(n) / SUM(SUM(n)) OVER () FROM renamed GROUP BY 1",
        "SELECT COUNT(*) FROM ids a JOIN ids b ON a.id + 1 = b.id WHERE a.id > (SELECT AVG(n) FROM renamed)",
    ]:
        cluster.check(sql, token=cluster.tokens["reader"])
        for prefix in ["", "EXPLAIN ", "EXPLAIN ANALYZE "]:
            updates = [{**update, "resume": None} for update in cluster.updates(prefix + sql, token=cluster.tokens["reader"])]
            assert not re.search("payroll|secret", json.dumps(updates)), prefix + sql


def test_a_reader_is_not_told_that_they_may_read_a_closed_table(up):
    cluster = with_payroll(up)
    with postgres(cluster, cluster.tokens["reader"]) as connection:
        asked = "SELECT has_table_privilege('payroll', 'SELECT') FROM pg_catalog.pg_namespace LIMIT 1"
        assert connection.execute(asked).fetchall() == [(False,)]


def test_each_role_is_told_its_own_privileges(up):
    cluster = up(ONE)
    cluster.sql('CREATE TABLE "Open" AS SELECT 1 AS x')
    asked = [
        """has_table_privilege('public."Open"', 'select')""",
        "has_table_privilege(current_user, oid, 'INSERT, TRUNCATE')",
        """has_table_privilege('"' || relname || '"', 'DELETE')""",
        "has_schema_privilege('public', 'CREATE')",
        "has_schema_privilege('public', 'USAGE')",
    ]
    for user, wanted in {"reader": (1, 0, 0, 0, 1), "loader": (1, 1, 0, 1, 1), "admin": (1, 1, 1, 1, 1)}.items():
        with postgres(cluster, cluster.tokens.get(user, cluster.token)) as db:
            assert db.execute(f"SELECT {', '.join(asked)} FROM pg_class WHERE relname = 'Open'").fetchall() == [wanted]
            assert db.execute("SELECT has_table_privilege('absent', 'SELECT')").fetchall() == [(False,)]
            with pytest.raises(psycopg.Error, match="your own"):
                db.execute("SELECT has_table_privilege('somebody', 'absent', 'SELECT')")


@pytest.mark.parametrize("backup", ["today's", "older"])
def test_S07_a_restored_view_does_not_come_to_lend_more_unless_it_was_an_admins(up, backup):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE pay AS SELECT 1 AS x")
    cluster.sql("CREATE VIEW spy AS SELECT x FROM pay", token=cluster.tokens["loader"])
    cluster.sql("CREATE VIEW admins AS SELECT x FROM pay")
    cluster.run("backup", cluster.folder / "backup")
    if backup == "older":
        listed = json.loads((file := cluster.folder / "backup/backup.json").read_text())
        file.write_text(json.dumps({name: value for name, value in listed.items() if name not in ("admins_views", "checksum")}))
    restored = up(ONE)
    restored.run("restore", cluster.folder / "backup")
    restored.sql("REVOKE SELECT ON pay FROM PUBLIC"), restored.sql("GRANT SELECT ON pay TO loader")
    reader = restored.tokens["reader"]
    assert ask(restored, "SELECT * FROM spy", reader) == [[1]]
    assert (ask(restored, "SELECT * FROM admins", reader) == [[1]]) == (backup != "older")
    for statement in ["DROP TABLE pay", "CREATE TABLE pay AS SELECT 7654321 AS x"]:
        restored.sql(statement)
    assert "forbidden" in ask(restored, "SELECT * FROM spy", reader)
    assert (ask(restored, "SELECT * FROM admins", reader) == [[7654321]]) == (backup != "older")


def test_a_view_that_a_loader_had_planted_in_an_earlier_release_stops_lending(up):
    """Its backup is just what that release wrote of an admin's view. So neither lends, until an admin replaces it."""
    cluster = up(ONE)
    for statement in ["CREATE TABLE pay AS SELECT 7654321 AS x", "REVOKE SELECT ON pay FROM PUBLIC"]:
        cluster.sql(statement)
    cluster.run("backup", cluster.folder / "backup")
    listed = json.loads((file := cluster.folder / "backup/backup.json").read_text())
    for field in ["admins_views", "checksum"]:
        listed.pop(field, None)
    file.write_text(json.dumps({**listed, "views": {"spy": "SELECT x FROM pay"}}))
    restored = up(ONE)
    warnings = restored.run("restore", cluster.folder / "backup").stderr
    assert "forbidden" in ask(restored, "SELECT * FROM spy", restored.tokens["loader"])
    assert "spy" in warnings and "an admin must replace" in ask(restored, "SELECT * FROM spy", restored.tokens["reader"])
    restored.run("backup", restored.folder / "backup")
    again = up(ONE)
    again.run("restore", restored.folder / "backup")
    assert "forbidden" in ask(again, "SELECT * FROM spy", again.tokens["loader"])
    restored.sql("CREATE OR REPLACE VIEW spy AS SELECT x FROM pay")
    assert ask(restored, "SELECT * FROM spy", restored.tokens["reader"]) == [[7654321]]


def test_a_revoke_of_another_spelling_does_not_pretend_to_close_a_table(up):
    cluster = up(ONE)
    cluster.sql('GRANT SELECT ON t TO ada, "user:bo", "group:hr", "Cy@example.com"')
    for table in ["t", "ALL TABLES"]:
        for grantee in ['"PUBLIC"', 'ALL -- "all"', '"user:ada"', "bo", "hr", '"cy@example.com"']:
            assert "error" in ask(cluster, f"REVOKE SELECT ON {table} FROM {grantee}"), grantee
    for grantees in ['"user:hr"', "nobody", 'bo, "user:bo"', "PUBLIC", "PUBLIC"]:
        cluster.sql(f"REVOKE SELECT ON t FROM {grantees}")


def test_S24_the_history_has_a_refused_copy_schema_or_long_statement(up):
    cluster = up(ONE)
    reader, long = cluster.tokens["reader"], "x" * (1 << 20)
    send(cluster, "GET", "/v1/tables/query_history/schema", None, reader)
    send(cluster, "POST", "/v1/export", {"sql": f"SELECT 1 AS {long}"}, reader)
    with postgres(cluster, reader) as db:
        for sql in ["COPY query_history TO STDOUT", f"SELECT 2 AS {long}"]:
            db.pgconn.exec_(sql.encode())
    sql = "SELECT action, left(statement, 8) FROM query_history WHERE user_name = 'reader' ORDER BY 1, 2"
    wanted = [["describe", "query_hi"], ["export", "SELECT 1"], ["query", "COPY que"], ["query", "SELECT 2"]]
    eventually(lambda: ask(cluster, sql) == wanted, seconds=20)


def test_D23_no_load_makes_a_history_of_other_columns(up):
    cluster = up(ONE)
    with pytest.raises(Refused, match="must keep"):
        cluster.http("POST", "/v1/tables/query_history/load", stream_of(pa.record_batch({"x": [1]})))


def test_a_reader_of_the_history_finds_its_latest_rows_or_is_told(up):
    cluster = up(f"{ONE} --coordinators 2")
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, "CREATE VIEW asked AS SELECT statement FROM query_history"), list))
    cluster.sql("SELECT 2", url=cluster.urls[1])
    sql = "SELECT COUNT(*) FROM asked WHERE statement = 'SELECT 2'"
    eventually(lambda: ask(cluster, sql, cluster.tokens["reader"]) == [[1]], seconds=20)
    cluster.kill("coordinator-1")
    assert "latest rows" in cluster.last(sql)["notice"]
    with postgres(cluster, cluster.token) as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute(sql)
    assert "latest rows" in notices[0]


def test_an_export_of_the_history_has_its_latest_rows_or_says_so(up):
    cluster = up(f"{ONE} --coordinators 2")
    file, first = cluster.folder / "history.parquet", {"BALLPARK_URL": cluster.urls[0]}
    cluster.sql("SELECT 4242", url=cluster.urls[1])

    def is_exported():
        done = cluster.run("export", "query_history", file, check=False)
        return done.returncode == 0 and cluster.duckdb.execute(f"FROM '{file}' WHERE statement = 'SELECT 4242'").fetchall()

    def rows_backed_up():
        cluster.run("backup", cluster.folder / "backup")
        return json.loads((cluster.folder / "backup/backup.json").read_text())["tables"][0]["rows"]

    eventually(is_exported, seconds=30)
    before = rows_backed_up()
    eventually(lambda: rows_backed_up() > before, seconds=30)
    cluster.kill("coordinator-1")
    for what in ["query_history", "SELECT * FROM query_history"]:
        assert "latest rows" in cluster.run("export", what, file, env=first).stderr


def test_a_load_takes_nothing_from_where_a_store_redirects_it(up):
    class Store(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            is_sent_on = self.command == "GET" and "bounce" in self.path
            body = b"note\nprivate\n" if "private" in self.path else b"note\nopen 77\n"
            body = b"<ListBucketResult/>" if "list-type" in self.path else body
            self.send_response(307 if is_sent_on else 200)
            headers = {"Location": "/lake/private.csv", "Content-Length": len(body), "ETag": '"1"'}
            headers["Last-Modified"] = "Tue, 01 Dec 2026 00:00:00 GMT"
            if "Range" in self.headers and not is_sent_on:
                self._headers_buffer.clear()
                self.send_response(206)
                headers["Content-Range"] = f"bytes 0-{len(body) - 1}/{len(body)}"
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        variables = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{store.server_port}", "AWS_SKIP_SIGNATURE": "true"}
        cluster = up(ONE)
        cluster.run("load", "t", "s3://lake/open.csv", env=variables)
        refusal = cluster.run("load", "t", "s3://lake/bounce.csv", env=variables, check=False).stderr
        store.shutdown()
    assert "redirect" in refusal and cluster.sql("SELECT * FROM t") == [["open 77"]]


def test_what_is_written_once_and_copied_for_each_use_cannot_take_a_coordinators_memory(up):
    cluster = up(SMALL)
    resource.prlimit(cluster.nodes["coordinator-0"]["pid"], resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    cluster.load("t", "SELECT 1 AS x")
    item = f"x IN ({','.join(map(str, range(50_000)))}) AS a"
    places, aliases, keys = ",".join(["1"] * 2000), ",".join(["a"] * 2000), ",".join(map(str, range(2400)))
    with killed_afterwards(cluster), postgres(cluster, cluster.tokens["reader"]) as db:
        for sql in [
            "SELECT CAST(NULL AS BIGINT[400000000]) FROM pg_catalog.pg_type",
            f"SELECT {item} FROM t GROUP BY {places}",
            f"SELECT *, {item} FROM t ORDER BY {places.replace('1', '2')}",
            f"SELECT {item} FROM t GROUP BY x HAVING greatest({aliases})",
            f"SELECT {item} FROM t GROUP BY GROUPING SETS ({','.join(['(a)'] * 1000)}) UNION ALL SELECT true",
            f"SELECT {','.join(f'SUM({at}) OVER w' for at in range(700))} FROM t WINDOW w AS (ORDER BY {keys})",
        ]:
            with pytest.raises(psycopg.errors.ProgramLimitExceeded):
                db.execute(sql)
        assert peak_mib(cluster) < 512
        cluster.check(f"SELECT x IN ({keys}) AS a, COUNT(*) OVER w FROM t GROUP BY 1 HAVING a WINDOW w AS () ORDER BY a")


@pytest.mark.apart
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT ON ({aliases}) {item} FROM t",
        "SELECT {item} FROM t GROUP BY {nested}",
        "SELECT {item} FROM t GROUP BY {signed}",
        "SELECT {item}, COUNT(*) FROM t GROUP BY CUBE (1, x, x + 1, x + 2, x + 3, x + 4, x + 5, x + 6)",
        "SELECT * FROM (SELECT {item} FROM t) s WHERE COALESCE({aliases}) = 1",
    ],
)
@pytest.mark.usefixtures("five_cores")
def test_no_other_way_to_name_a_long_expression_takes_a_coordinators_memory(up, sql):
    cluster = up(SMALL)
    resource.prlimit(cluster.nodes["coordinator-0"]["pid"], resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    cluster.load("t", "SELECT 1 AS x")
    item = f"CASE WHEN x IN ({','.join(map(str, range(20_000)))}) THEN 1 END AS a"
    aliases, nested, signed = (",".join([key] * 900) for key in ["a", "(1)", "+1"])
    with killed_afterwards(cluster):
        sql = sql.format(item=item, aliases=aliases, nested=nested, signed=signed)
        assert "too_large" in ask(cluster, sql, cluster.tokens["reader"])
        assert peak_mib(cluster) < 512
        cluster.check(f"SELECT a, SUM(a), MIN(a + 1) FROM (SELECT {item} FROM t) s WHERE a > 0 GROUP BY a")


@pytest.mark.apart
@pytest.mark.parametrize("copier", ["union", "between"])
@pytest.mark.usefixtures("five_cores")
def test_no_copies_that_the_optimizer_makes_of_a_long_expression_take_a_coordinators_memory(up, copier):
    cluster = up(SMALL)
    resource.prlimit(cluster.nodes["coordinator-0"]["pid"], resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    cluster.load("t", "SELECT 1 AS x")
    test = f"x IN ({','.join(map(str, range(20_000)))})"
    branches = " UNION ALL ".join(f"SELECT x + {n} AS x FROM t" for n in range(60))
    sql = {
        "union": f"SELECT COUNT(*) FROM ({branches}) WHERE {test}",
        "between": f"SELECT {'(' * 6}({test})::INT{' BETWEEN 1 AND x)::INT' * 6} FROM t",
    }[copier]
    with killed_afterwards(cluster):
        ask(cluster, sql, cluster.tokens["reader"])
        assert peak_mib(cluster) < 512


MEGABYTES = "SELECT repeat('x', 1000) || id FROM t LIMIT {}000"


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_one_readers_cursors_cannot_take_a_coordinators_memory(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS id FROM range(100000) r(i)")
    reader, opened = cluster.tokens["reader"], []
    with contextlib.ExitStack() as held:
        for _ in range(50):
            db = held.enter_context(contextlib.closing(postgres(cluster, reader, autocommit=False)))
            with contextlib.suppress(psycopg.OperationalError):
                for name in range(16):
                    db.execute(f"DECLARE c{name} CURSOR FOR {MEGABYTES.format(1)}")
                opened.append(db)
        assert peak_mib(cluster) < 512
        assert len(opened[0].execute("FETCH ALL FROM c0").fetchall()) == 1000
        with postgres(cluster, cluster.token, autocommit=False) as other:
            other.execute(f"DECLARE c CURSOR FOR {MEGABYTES.format(1)}")

    def declares():
        with contextlib.suppress(psycopg.OperationalError), postgres(cluster, reader, autocommit=False) as db:
            return db.execute(f"DECLARE c CURSOR FOR {MEGABYTES.format(1)}") is not None

    eventually(declares)


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_answers_that_one_reader_leaves_unread_cannot_take_a_coordinators_memory(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS id FROM range(100000) r(i)")
    with contextlib.ExitStack() as held, killed_afterwards(cluster):
        for _ in range(400):
            db = held.enter_context(contextlib.closing(postgres(cluster, cluster.tokens["reader"])))
            db.pgconn.send_query(";".join([MEGABYTES.format(1)] * 12).encode())
            time.sleep(0.1)
            assert peak_mib(cluster) < 512


def test_a_view_with_a_quote_in_its_name_has_the_latest_history(up):
    cluster = up(ONE)
    eventually(lambda: isinstance(ask(cluster, "SELECT 1 FROM query_history"), list))
    cluster.sql('CREATE VIEW "a""b" AS SELECT * FROM query_history')
    cluster.sql("SELECT 777")
    eventually(lambda: cluster.sql("""SELECT COUNT(*) FROM "a""b" WHERE statement = 'SELECT 777'""") == [[1]], 20)


def test_a_revoke_with_a_prefix_in_capitals_does_not_pass_for_done(up):
    cluster = with_payroll(up)
    cluster.sql('GRANT SELECT ON payroll TO "user:reader"')
    assert "would take nothing" in ask(cluster, 'REVOKE SELECT ON payroll FROM "USER:reader"')


def field(number, data):
    """Of a protocol buffer."""

    def varint(n):
        return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)

    return varint(number << 3 | 2) + varint(len(data)) + data


def command(name, text):
    return field(1, f"type.googleapis.com/arrow.flight.protocol.sql.{name}".encode()) + field(2, field(1, text.encode()))


def call_flight(cluster, method, messages):
    body = b"".join(struct.pack(">BI", 0, len(message)) + message for message in messages)
    headers = {"Authorization": f"Bearer {cluster.tokens['reader']}", "Content-Type": "application/grpc"}
    request = urllib.request.Request(f"{cluster.urls[0]}/arrow.flight.protocol.FlightService/{method}", body, headers)
    with contextlib.suppress(OSError):
        urllib.request.urlopen(request, timeout=60).read()


def messages_of(batches, **options):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batches[0].schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        for batch in batches:
            writer.write(batch)
    return [(it.metadata.to_pybytes(), bytes(it.body or b"")) for it in pa.ipc.MessageReader.open_stream(sink.getvalue())]


def coded(values, code=0):
    return pa.record_batch({"p": pa.DictionaryArray.from_arrays(pa.array([code], pa.int32()), values)})


def one_name_for_all_columns():
    names = ["n" * 40_000] + ["a"] * 30_000
    schema = bytearray(pa.ipc.read_message(pa.schema([(name, pa.int8()) for name in names]).serialize()).metadata.to_pybytes())
    at = schema.index(struct.pack("<I", len(names))) + 4
    (first,) = struct.unpack_from("<I", schema, at)
    struct.pack_into(f"<{len(names)}I", schema, at, *(first - 4 * column for column in range(len(names))))
    return [(bytes(schema), b"")]


def endless_dictionary_with_a_sequel():
    batches = [coded(pa.array([{}] * 12345 + more, pa.struct([]))) for more in [[], [None]]]
    schema, dictionary, _, sequel, batch = messages_of(batches, emit_dictionary_deltas=True)
    return [schema, (dictionary[0].replace(struct.pack("<q", 12345), struct.pack("<q", 1 << 50)), dictionary[1]), sequel, batch]


def null_of_a_huge_type():
    return messages_of([coded(pa.array([], pa.binary(2_000_000_000)), None)])


@pytest.mark.parametrize("upload", [one_name_for_all_columns, endless_dictionary_with_a_sequel, null_of_a_huge_type])
def test_S29_no_other_small_parameter_takes_a_coordinators_memory(up, upload):
    cluster = up(SMALL)
    prepared = command("CommandPreparedStatementQuery", json.dumps({"sql": "SELECT $1", "literals": []}))
    first, *rest = [field(2, head) + field(1000, body) for head, body in upload()]
    call_flight(cluster, "DoPut", [field(1, b"\x08\x02" + field(2, prepared)) + first, *rest])
    require_alive(cluster)
    assert peak_mib(cluster) < 512


@pytest.mark.apart
@pytest.mark.parametrize("size", [1_000_000, 2_000_000, 4_000_000])
@pytest.mark.usefixtures("five_cores")
def test_S33_no_way_in_cuts_long_statements_into_more_tokens_than_there_is_room_for(up, size):
    cluster = up(SMALL)
    sql, reader = "SELECT 1" + "," * size, cluster.tokens["reader"]

    def over_postgres():
        with contextlib.suppress(psycopg.Error), postgres(cluster, reader) as db:
            db.execute(sql)

    for way in [
        lambda: call_flight(cluster, "GetFlightInfo", [b"\x08\x02" + field(2, command("CommandStatementQuery", sql))]),
        lambda: call_flight(cluster, "DoGet", [field(1, command("TicketStatementQuery", sql))]),
        lambda: ask(cluster, sql, reader),
        lambda: ask(cluster, sql, reader, parameters=[]),
        over_postgres,
    ]:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda run: run(), [way] * 3))
    assert peak_mib(cluster) < 512
    eventually(lambda: ask(cluster, f"SELECT 7 IN ({', '.join(map(str, range(20_000)))})", reader) == [[True]])


LOAD, IMPORT = "/v1/tables/t/load", "/v1/tables/t/import"


@pytest.mark.apart
@pytest.mark.parametrize("way", ["/v1/export", "/v1/query", "unfinished message", "prepared statements", LOAD, IMPORT])
@pytest.mark.usefixtures("five_cores")
def test_one_readers_unfinished_requests_cannot_take_a_coordinators_memory(up, way):
    def message(kind, body, missing=0):
        return kind + struct.pack(">I", len(body) + missing + 4) + body

    cluster = up(SMALL)
    reader, text = cluster.tokens["loader" if way in (LOAD, IMPORT) else "reader"], b"x" * 1_000_000
    head = f"POST {way} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {reader}\r\nContent-Length: 60000000\r\n\r\n".encode()
    greeting = message(b"", b"\0\3\0\0user\0any\0\0") + message(b"p", reader.encode() + b"\0")
    count, request = {
        "/v1/export": (16, head + text * 59),
        "/v1/query": (400, head + text * 2),
        LOAD: (32, head + struct.pack("<iI", -1, 25_000_000) + text * 24),
        IMPORT: (16, head + text * 59),
        "unfinished message": (400, greeting + message(b"Q", text * 2, missing=1)),
        "prepared statements": (100, greeting + b"".join(message(b"P", b"%d\0SELECT %s\0\0\0" % (at, text)) for at in range(7))),
    }[way]
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, count):
            with contextlib.suppress(OSError):
                client.sendall(request)
        time.sleep(3)
        assert ask(cluster, "SELECT 1", reader) == [[1]]
        assert ask(cluster, f"SELECT 1 -- {'x' * 500_000}") == [[1]]
    assert peak_mib(cluster) < 512
    eventually(lambda: ask(cluster, f"SELECT 1 -- {'x' * 500_000}", reader) == [[1]])


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S39_strangers_with_hundreds_of_short_headers_cannot_take_a_coordinators_memory(up):
    def frame(kind, flags, stream, body):
        return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body

    # Each byte stands for a header in HTTP/2's own table.
    headers = b"\x82\x86\x84\x01\x01x" + bytes(0x80 | at for at in range(15, 61) if at not in (28, 57)) * 7
    requests = b"".join(frame(1, 4, stream, headers) for stream in range(1, 12, 2))
    cluster = up(SMALL)
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, 4000):
            with contextlib.suppress(OSError):
                client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + requests)
        time.sleep(3)
    assert peak_mib(cluster) < 512


@pytest.mark.apart
@pytest.mark.parametrize("clients, streams", [(4000, 6), (128, 190)])
@pytest.mark.usefixtures("five_cores")
def test_strangers_with_trailers_cannot_take_a_coordinators_memory(up, clients, streams):
    def frame(kind, flags, stream, body):
        return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body

    headers, trailers = b"\x82\x86\x84\x01\x01x", bytes(0x80 | at for at in range(15, 61) if at not in (28, 57)) * 7
    requests = b"".join(frame(1, 4, stream, headers) + frame(1, 5, stream, trailers) for stream in range(1, 2 * streams, 2))
    cluster = up(SMALL)
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, clients):
            with contextlib.suppress(OSError):
                client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + requests)
        time.sleep(3)
    assert peak_mib(cluster) < 512


def test_a_stranger_who_begins_a_push_promise_is_put_out(up):
    """Its headers would be kept until they end."""
    cluster = up(SMALL)
    request, promise = b"\0\0\6\1\4\0\0\0\1\x82\x86\x84\1\1x", b"\0\0\5\5\0\0\0\0\1\0\0\0\2\x82"
    with contextlib.ExitStack() as held:
        [client] = connections(cluster, held, 1)
        client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0" + request + promise)
        client.settimeout(4)
        with contextlib.suppress(ConnectionResetError):
            while client.recv(65536):
                pass


@pytest.mark.apart
def test_S37_a_revoked_token_does_not_keep_its_places_by_never_being_idle(up):
    cluster = up(ONE)
    token, bo = cluster.issue("ada").encode(), cluster.issue("bo")
    messages = [(b"", b"\0\3\0\0user\0any\0\0"), (b"p", token + b"\0"), (b"P", b"\0SELECT 1\0\0\0")]
    clients = []
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):
            for client in connections(cluster, held, 9_100):
                clients.append(client)
                client.sendall(b"".join(kind + struct.pack(">I", len(body) + 4) + body for kind, body in messages))
                client.recv(4096)
        revoke(cluster, "ada")
        for _ in range(7):
            for client in clients:
                with contextlib.suppress(OSError):
                    client.sendall(b"H\0\0\0\4")
            time.sleep(5)
        for _ in range(20):
            held.enter_context(postgres(cluster, bo))


def test_a_workers_certificate_does_not_list_everybodys_queries(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    keys, address = cluster.dir / "credentials", json.load(cluster.http("GET", "/v1/status"))["coordinators"][0]["address"]
    version = re.search(r'PROTOCOL: .*"(\d+)"', (Path(__file__).parents[2] / "crates/transport/src/wire.rs").read_text())[1]
    # OpenSSL reads only the first version of an Ed25519 key's format.
    seed = base64.b64decode("".join((keys / "node.key").read_text().splitlines()[1:-1]))[16:48]
    (key := cluster.folder / "key").write_bytes(bytes.fromhex("302e020100300506032b657004220420") + seed)
    curl = ["curl", "--silent", "--http2", "--insecure", "--noproxy", "*", "--cert", keys / "node.pem", "--key", key, "--key-type", "DER"]
    curl += ["--header", f"ballpark-protocol: {version}", "--header", "content-type: application/grpc", "--data-binary", "@-"]
    an_admin = b"\x01x\x02\x00"
    cluster.pause("worker-0")
    with contextlib.closing(cluster.updates("SELECT SUM(x) AS private FROM t")) as updates:
        next(updates)
        framed = struct.pack(">BI", 0, len(an_admin)) + an_admin
        told = subprocess.run([*curl, f"https://{address}/ballpark.Node/running"], input=framed, capture_output=True, timeout=60)
        assert b"private" in cluster.http("GET", "/v1/status").read()
    assert told.returncode == 0 and b"private" not in told.stdout and b"does not allow" in told.stdout


@pytest.mark.parametrize("how", ["a view of that name", "rows during the restore", "nothing"])
def test_a_loader_does_not_widen_a_view_by_way_of_its_restore(up, how):
    old, new = up(ONE), up(ONE)
    old.sql("CREATE TABLE payroll AS SELECT * FROM (VALUES ('eu', 1), ('us', 7654321)) v(region, pay)")
    old.sql("CREATE TABLE a_regions AS SELECT 'eu' AS region")
    old.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    old.sql("CREATE VIEW allowed AS SELECT region FROM a_regions")
    old.sql("CREATE VIEW shared AS SELECT pay FROM payroll WHERE region IN (SELECT region FROM allowed)")
    old.run("backup", folder := old.folder / "backup")
    loader, refusals = new.tokens["loader"], []
    if how == "a view of that name":
        new.sql("CREATE VIEW allowed AS SELECT 'us' AS region", token=loader)

    class Proxy(http.server.BaseHTTPRequestHandler):
        """Passes the restore's requests on, and lets the loader in between its two tables."""

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers and (chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]):
                body += chunk
            if how == "rows during the restore" and self.path.startswith("/v1/tables/payroll/load"):
                for sql in ["INSERT INTO a_regions VALUES ('us')", "CREATE VIEW allowed AS SELECT 'us' AS region"]:
                    refusals.append(ask(new, sql, loader))
            headers = {name: value for name, value in self.headers.items() if name.lower() != "transfer-encoding"}
            with contextlib.closing(http.client.HTTPConnection(new.urls[0].removeprefix("http://"))) as onward:
                onward.request(self.command, self.path, body, headers)
                reply = onward.getresponse()
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(reply.read())

        do_POST = do_PUT = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        done = new.run("restore", folder, env={"BALLPARK_URL": f"http://127.0.0.1:{proxy.server_port}"})
        proxy.shutdown()
    assert ["forbidden" in it for it in refusals] == [True, True] * (how == "rows during the restore")
    if how != "a view of that name":
        assert ask(new, "SELECT * FROM shared", loader) == [[1]] and "warning" not in done.stderr
    else:
        assert "forbidden" in ask(new, "SELECT * FROM shared", loader) and "shared is restored closed" in done.stderr


def test_a_staging_table_takes_no_rows_but_its_loads_and_is_guarded_as_its_table_is(up):
    cluster, staging = up(ONE), '"regions (loading 0123456789ab)"'
    for statement in ["TABLE payroll AS SELECT 'us' AS region", "TABLE regions AS SELECT 'eu' AS region"]:
        cluster.sql(f"CREATE {statement}")
    cluster.http("POST", "/v1/tables/regions/load?staging=0123456789ab", stream(pa.table({"region": ["eu"]})))
    assert "no other rows" in cluster.run("query", f"INSERT INTO {staging} VALUES ('us')", check=False).stderr
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("CREATE VIEW shared AS SELECT * FROM payroll WHERE region IN (SELECT region FROM regions)")
    for statement in [f"INSERT INTO {staging} VALUES ('us')", f"ALTER TABLE {staging} ADD COLUMN x INT"]:
        assert "forbidden" in ask(cluster, statement, cluster.tokens["loader"])
    cluster.sql(f"DROP TABLE {staging}")


def test_a_restore_does_not_shut_out_the_admin_who_runs_it(up):
    old, new = up(ONE), up(ONE)
    old.sql("CREATE TABLE t AS SELECT 1 AS x")
    ada = old.issue("ada", "admin")
    old.sql("ALTER USER admin SET max_queries = 0", token=ada)
    old.run("backup", folder := old.folder / "backup", token=ada)
    assert "would shut you out" in new.run("restore", folder, check=False).stderr
    new.sql("ALTER USER admin SET max_queries = off")
    new.run("restore", folder)
    assert new.sql("SELECT * FROM t") == [[1]]


def test_a_restore_that_is_run_again_leaves_no_placeholder_and_lends_no_history(up):
    old, new = up(ONE), up(ONE)
    for table in ["payroll", "regions", "gone"]:
        old.sql(f"CREATE TABLE {table} AS SELECT 1 AS {table}")
    old.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    eventually(lambda: isinstance(ask(old, "SELECT 1 FROM query_history"), list))
    views = {"near": "payroll, regions", "far": "near", "broken": "payroll, gone", "asked": "query_history"}
    for view, source in views.items():
        old.sql(f"CREATE VIEW {view} AS SELECT * FROM {source}")
    old.sql("DROP TABLE gone")
    old.run("backup", folder := old.folder / "backup")
    (folder / "segments").rename(folder / "away")
    assert new.run("restore", folder, check=False).returncode != 0
    assert not isinstance(ask(new, "SELECT * FROM near"), list)
    (folder / "away").rename(folder / "segments")
    new.run("restore", folder)
    assert sorted(row[0] for row in new.sql("SHOW VIEWS")) == ["asked", "far", "near"]
    assert ask(new, "SELECT * FROM far", new.tokens["reader"]) == [[1, 1]]
    assert "forbidden" in ask(new, "SELECT * FROM asked", new.tokens["reader"])


def test_a_mask_that_names_no_column_is_refused_and_shows_nothing(up):
    cluster = up(ONE)
    cluster.load("staff", 'SELECT 1 AS id, 90000 AS salary, 7 AS "Bonus"')
    cluster.load("teams", "SELECT 1 AS id, 5 AS budget")
    cluster.sql("REVOKE SELECT ON staff FROM PUBLIC")
    for star, rest in [
        ("* REPLACE (0 AS salry)", "staff"),
        ("* REPLACE (0 AS bonus)", "staff"),
        ("s.* REPLACE (0 AS budget)", "staff s, teams"),
        ("* REPLACE (0 AS salary)", "(SELECT id, salary AS pay FROM staff)"),
    ]:
        assert "unknown_column" in ask(cluster, f"SELECT {star} FROM {rest}")
    for sql in [
        'SELECT * REPLACE (0 AS "Bonus", id AS salary) FROM staff',
        "SELECT * REPLACE (0 AS budget, 1 AS salary) FROM staff, (SELECT budget FROM teams)",
        "SELECT t.* REPLACE (salary AS budget), s.id + 1 FROM (staff s JOIN teams t ON s.id = t.id)",
        "SELECT j.* REPLACE (0 AS budget) FROM (teams CROSS JOIN (SELECT 2 AS two) x) j",
        "WITH c (a, b) AS (SELECT * FROM teams) SELECT * REPLACE (0 AS b) FROM c UNION ALL SELECT * REPLACE (1 AS y) FROM (VALUES (1, 2)) v (x, y)",
    ]:
        cluster.check(sql)
    cluster.sql("CREATE VIEW masked AS SELECT * REPLACE (0 AS salary) FROM staff")
    assert ask(cluster, "SELECT * FROM masked", cluster.tokens["reader"]) == [[1, 0, 7]]
    cluster.sql("ALTER TABLE staff RENAME COLUMN salary TO pay")
    assert "unknown_column" in ask(cluster, "SELECT * FROM masked", cluster.tokens["reader"])


def test_a_closed_table_is_not_renamed_into_the_grants_of_another(up):
    cluster = up(ONE)
    for table in ["staff", "sales"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS id")
        cluster.sql(f"REVOKE SELECT ON {table} FROM PUBLIC")
    for statement in ["GRANT SELECT ON sales TO reader", "ALTER TABLE sales RENAME TO old", "DROP TABLE old"]:
        cluster.sql(statement)
    assert "grants of its own" in ask(cluster, "ALTER TABLE staff RENAME TO old")
    for statement in ["REVOKE SELECT ON old FROM reader", "ALTER TABLE staff RENAME TO old"]:
        cluster.sql(statement)
    assert "forbidden" in ask(cluster, "SELECT * FROM old", cluster.tokens["reader"])


def test_a_name_with_capitals_escapes_neither_a_revoke_nor_a_limit_that_was_written_alike(up):
    cluster = up(ONE)
    cluster.sql("REVOKE SELECT ON Payroll FROM PUBLIC")
    file = cluster.load("other", "SELECT 1 AS id")
    for name in ["Payroll", "public.Payroll"]:
        assert "load into payroll" in cluster.run("load", name, file, check=False).stderr
    token = cluster.issue("Ada")
    eventually(lambda: ask(cluster, "SELECT 1", token) == [[1]])
    cluster.sql("ALTER USER Ada SET max_queries = 0")
    assert "too_many_queries" in ask(cluster, "SELECT 1", token)


@pytest.mark.apart
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W34: a view must read the rows that it hides")
def test_W34_a_views_time_does_not_tell_how_much_it_hides(up):
    cluster = up(ONE)

    def least_seconds(hidden):
        cluster.load(f"closed{hidden}", f"SELECT i AS id FROM range({hidden + 1}) r(i)")
        cluster.sql(f"REVOKE SELECT ON closed{hidden} FROM PUBLIC")
        cluster.sql(f"CREATE VIEW open{hidden} AS SELECT id FROM closed{hidden} WHERE regexp_replace(id::TEXT, '[1-9]', 'x', 'g') = '0'")
        times = []
        for _ in range(5):
            began = time.monotonic()
            assert cluster.sql(f"SELECT id FROM open{hidden}", token=cluster.tokens["reader"]) == [[0]]
            times.append(time.monotonic() - began)
        return min(times)

    if (few := least_seconds(1)) * 2 < (many := least_seconds(5_000_000)):
        pytest.fail(f"the same row took {few:.3f} s and {many:.3f} s")
