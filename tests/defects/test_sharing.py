"""More of the kinds in test_security.py: other ways round a grant, a view, a limit or the history."""

import base64
import contextlib
import json
import re
import socket
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from harness import Refused, assert_same, eventually
from test_security import ONE, SMALL, ask, connections, peak_mib, postgres, revoke, role, send, signing_in, with_payroll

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
    cluster.sql("REVOKE SELECT ON pay FROM PUBLIC")
    assert ask(cluster, "SELECT * FROM far", loader) == [[1]]
    for statement in ["DROP TABLE pay", *successor]:
        cluster.sql(statement)
    cluster.run("backup", cluster.folder / "backup")
    restored = up(ONE)
    restored.run("restore", cluster.folder / "backup")
    for it in [cluster, restored]:
        for view in ["spy", "far"]:
            assert "forbidden" in ask(it, f"SELECT * FROM {view}", it.tokens["loader"])
        assert it.sql("SELECT * FROM far") == [[7654321]]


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
        db.execute("FETCH 1 FROM c")
        cluster.sql("ALTER USER ada SET max_queries = 0")
        for sql in ["FETCH ALL FROM c", "SELECT relname FROM pg_class"]:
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


@pytest.mark.xfail
def test_an_address_that_the_provider_does_not_vouch_for_is_refused(up):
    """With no `email_verified` at all, whoever chooses an admin's address is that admin."""
    with signing_in(up, eve={"email": "ada@example.com"}) as (_, _, session):
        assert session("eve") is None


@pytest.mark.xfail
def test_a_user_who_chooses_a_groups_name_does_not_get_its_grants(up):
    """A bare word in a GRANT is both a user's name and a group's, which matters once names are not addresses."""

    def by_subject(flags):
        return up(flags.replace("ada@example.com=", "user:ada=") + " --coordinator-flag=--oidc-name-claim=sub")

    with signing_in(by_subject, hr={"groups": ["pricing"]}, bo={"groups": ["pricing", "hr"]}) as (cluster, _, session):
        for statement in ["CREATE TABLE t AS SELECT 1 AS x", "REVOKE SELECT ON t FROM PUBLIC", "GRANT SELECT ON t TO hr"]:
            cluster.sql(statement)
        readers = [person for person in ["hr", "bo"] if ask(cluster, "SELECT * FROM t", session(person)) == [[1]]]
        assert len(readers) < 2


@pytest.mark.xfail
def test_a_loader_cannot_widen_a_view_by_loading_into_the_open_table_that_it_filters_by(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW v AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM shared)")
    ask(cluster, "INSERT INTO shared VALUES ('board')", loader)
    assert ask(cluster, "SELECT MAX(pay) FROM v", loader) == [[1096]]


@pytest.mark.xfail
def test_a_view_of_whole_columns_does_not_tell_its_closed_tables_name(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW ids AS SELECT id FROM payroll")
    assert "payroll" not in str(ask(cluster, "EXPLAIN SELECT SUM(id) FROM ids", cluster.tokens["reader"]))


@pytest.mark.xfail(raises=AssertionError)
def test_a_reader_is_not_told_that_they_may_read_a_closed_table(up):
    cluster = with_payroll(up)
    with postgres(cluster, cluster.tokens["reader"]) as connection:
        asked = "SELECT has_table_privilege('payroll', 'SELECT') FROM pg_catalog.pg_namespace LIMIT 1"
        assert connection.execute(asked).fetchall() == [(False,)]


@pytest.mark.xfail
def test_a_workers_certificate_does_not_list_everybodys_queries(up):
    """Coordinators have the same certificate, so they believe whatever caller its holder names."""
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
    assert told.returncode == 0 and b"private" not in told.stdout
