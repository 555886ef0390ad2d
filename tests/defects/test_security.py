"""Who may read and change what, and what one request can do to a node."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import json
import resource
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import boto3
import psutil
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Refused, eventually, reserved_port
from playwright.sync_api import sync_playwright

ONE = "--workers 1 --copies 1"
SMALL = f"{ONE} --coordinator-flag=--memory=512"
COORDINATOR = "coordinator-0"
PAYROLL = """SELECT i AS id, 'person ' || i AS who, IF(i = 17, 'board', IF(i % 10 = 0, 'sales', 'other')) AS dept,
             IF(i = 17, 7654321, 1000 + i % 97)::BIGINT AS pay FROM range(400000) r(i)"""


def ask(cluster, sql, token=None, **fields):
    """The exact rows, or else the text of the refusal or failure."""
    try:
        last = cluster.last(sql, token=token, **fields)
    except Refused as refusal:
        return refusal.body
    except OSError as error:
        return repr(error)
    return last["rows"] if last["state"] == "exact" else json.dumps(last["error"])


def send(cluster, method, path, body, token):
    """The reply's body, or `None` if there was a refusal or no reply."""
    with contextlib.suppress(Refused, OSError, http.client.HTTPException):
        return cluster.http(method, path, body, token).read()


def postgres(cluster, token, autocommit=True):
    port = urlsplit(cluster.urls[0]).port
    return psycopg.connect(host="127.0.0.1", port=port, user="any", password=token, autocommit=autocommit)


def with_payroll(up):
    cluster = up(ONE)
    cluster.load("payroll", PAYROLL, "--shard-key id")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    assert "forbidden" in ask(cluster, "SELECT COUNT(*) FROM payroll", cluster.tokens["loader"])
    return cluster


def revoke(cluster, user):
    file = cluster.dir / "credentials/tokens"
    file.write_text("".join(line for line in file.read_text().splitlines(True) if line.split()[0] != user))


def require_alive(cluster):
    time.sleep(1)
    dead = [name for name in cluster.nodes if not cluster.alive(name)]
    assert not dead, [line for name in dead for line in cluster.log(name).splitlines() if line[:1].isalpha()]


def peak_mib(cluster):
    status = Path(f"/proc/{cluster.nodes[COORDINATOR]['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def cores_in_use(cluster, node=COORDINATOR):
    return psutil.Process(cluster.nodes[node]["pid"]).cpu_percent(1) / 100


@contextlib.contextmanager
def killed_afterwards(cluster, node=COORDINATOR):
    """A node that is stuck would not stop when asked."""
    try:
        yield
    finally:
        if cluster.alive(node):
            cluster.kill(node)


def connections(cluster, held, count):
    """Opens so many, which stay open as long as `held` does."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    for _ in range(count):
        yield held.enter_context(socket.create_connection(("127.0.0.1", urlsplit(cluster.urls[0]).port), 3))


@contextlib.contextmanager
def server(module, *flags):
    command, quiet = [sys.executable, "-m", module, "--host=127.0.0.1"], {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with reserved_port() as port, subprocess.Popen([*command, f"--port={port}", *flags], **quiet) as process:
        try:
            eventually(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


# Reading and changing what is closed


def test_S01_a_loader_cannot_read_a_closed_table_through_a_view_of_their_own(up):
    """A string that the two grammars end in different places must not let a view read what its author may not, at any depth."""
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    for depth in range(40, 50):
        hidden = r"E'x\', who FROM p\x61yroll, (SELECT 1 AS e) z WHERE id = 17 /*'"
        ask(cluster, f'CREATE VIEW v{depth} AS SELECT {hidden} AS a, {"(" * depth}1{")" * depth} AS "*/) AS v --"', loader)
        assert "person 17" not in str(ask(cluster, f"SELECT * FROM v{depth}", loader))


def test_S02_an_error_does_not_show_a_row_that_a_view_hides(up):
    """A reader's condition is never evaluated before the view's own, however the view filters."""
    cluster = with_payroll(up)
    cluster.load("shared", "SELECT 'sales' AS dept")
    shown = {}
    for at, rows in enumerate(["dept LIKE 'sal%'", "dept IN (SELECT dept FROM shared)"]):
        cluster.sql(f"CREATE VIEW v{at} AS SELECT id, who, pay FROM payroll WHERE {rows}")
        assert ask(cluster, f"SELECT COUNT(*) FROM v{at} WHERE id = 17", cluster.tokens["reader"]) == [[0]]
        for what in ["*", "COUNT(*)"]:
            sql = f"SELECT {what} FROM v{at} WHERE CAST(who AS INTEGER) = 0 AND id = 17"
            shown[sql] = ask(cluster, sql, cluster.tokens["reader"])
    assert not {sql: reply for sql, reply in shown.items() if "person 17" in str(reply)}


def test_S03_a_bound_does_not_show_a_value_that_a_view_hides(up):
    """The bound of a MAX over a view must not be the largest value in the whole table."""
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW sales AS SELECT id, pay FROM payroll WHERE dept = 'sales'")
    updates = list(cluster.updates("SELECT MAX(pay) FROM sales", token=cluster.tokens["reader"], max_step=0.3))
    assert updates[-1]["rows"] == [[1096]]
    assert not [update["rows"] for update in updates if "7654321" in str(update["rows"])]


def test_S04_explain_does_not_tell_of_rows_that_a_view_hides(up):
    """EXPLAIN says the same whether or not a hidden row would pass the reader's condition."""
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW sales AS SELECT id, pay FROM payroll WHERE dept = 'sales'")

    def plan(above):
        sql = f"EXPLAIN SELECT COUNT(*) FROM sales WHERE pay > {above}"
        return str(ask(cluster, sql, cluster.tokens["reader"])).replace(str(above), "")

    assert plan(7654320) == plan(7654321)


def test_S05_estimates_do_not_show_the_groups_that_a_view_hides(up):
    """One sampled row stands for many, and so could pass a HAVING that its group of four fails."""
    cluster = up(ONE)
    rows = "SELECT i AS id, IF(i < 4, 'board', 'd' || i % 7) AS dept, 9000 + i % 1013 AS pay FROM range(400000) r(i)"
    cluster.load("payroll", rows, "--shard-key id")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("CREATE VIEW means AS SELECT dept, AVG(pay) AS pay FROM payroll GROUP BY dept HAVING COUNT(*) >= 5")
    for seed in range(20):
        updates = list(cluster.updates("SELECT * FROM means", token=cluster.tokens["reader"], max_step=0.05, seed=seed))
        assert len(updates[-1]["rows"]) == 7
        assert not [row for update in updates for row in update["rows"] if row[0] == "board"]


def test_S06_a_loader_cannot_widen_an_admins_view_by_replacing_one_under_it(up):
    """Only its author or an admin replaces a view."""
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE VIEW open_depts AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW open_pay AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM open_depts)")
    assert ask(cluster, "SELECT MAX(pay) FROM open_pay", loader) == [[1096]]
    ask(cluster, "CREATE OR REPLACE VIEW open_depts AS SELECT 'board' AS dept", loader)
    assert ask(cluster, "SELECT MAX(pay) FROM open_pay", loader) != [[7654321]]


def test_S07_a_view_does_not_come_to_read_a_table_that_was_closed_before_its_first_load(up):
    """A loader's view of a stand-in does not lend the closed table that later takes the stand-in's name."""
    cluster = up(ONE)
    loader = cluster.tokens["loader"]
    for statement in ["CREATE VIEW payroll AS SELECT 1 AS x", "CREATE VIEW spy AS SELECT * FROM payroll", "DROP VIEW payroll"]:
        ask(cluster, statement, loader)
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    if "exists" not in str(ask(cluster, "CREATE TABLE payroll AS SELECT 7654321 AS pay")):
        assert "forbidden" in ask(cluster, "SELECT * FROM payroll", loader)
    assert "7654321" not in str(ask(cluster, "SELECT * FROM spy", loader))


def test_S08_another_spelling_of_a_closed_name_does_not_open_it(up):
    """The Kelvin sign (U+212A) folds to a k, and the name is checked after that."""
    cluster = up(ONE)
    cluster.load("bank", "SELECT 'DE00' AS iban")
    cluster.sql("REVOKE SELECT ON bank FROM PUBLIC")
    done = []
    for statement in ["DESCRIBE {}", "INSERT INTO {} VALUES ('forged')", "ALTER TABLE {} ADD COLUMN mine INTEGER"]:
        assert "forbidden" in ask(cluster, statement.format("bank"), cluster.tokens["loader"])
        done.append(ask(cluster, statement.format("ban\u212a"), cluster.tokens["loader"]))
    assert not [reply for reply in done if isinstance(reply, list)]


def test_S09_a_loader_cannot_fill_a_table_that_is_closed_by_default(up):
    """After REVOKE ON ALL TABLES, CREATE TABLE AS under a new name is refused just as a load is."""
    cluster = up(ONE)
    file = cluster.load("rows", "SELECT 1 AS pay")
    cluster.sql("REVOKE SELECT ON ALL TABLES FROM PUBLIC")
    assert cluster.run("load", "payroll", file, token=cluster.tokens["loader"], check=False).returncode != 0
    assert "forbidden" in ask(cluster, "CREATE TABLE payroll AS SELECT 1 AS pay", cluster.tokens["loader"])


def test_S10_a_user_who_is_shut_out_cannot_export_a_table(up):
    """A max_queries of 0 is the way to end a session early."""
    cluster = up(ONE)
    cluster.load("orders", "SELECT 'a customer' AS who")
    ada = cluster.issue("ada")
    cluster.sql("ALTER USER ada SET max_queries = 0")
    assert isinstance(ask(cluster, "SELECT * FROM orders", ada), str)
    file = send(cluster, "POST", "/v1/export", {"table": "orders"}, ada)
    assert not (file and pq.read_table(pa.BufferReader(file)).to_pylist())


@pytest.mark.parametrize("told", ["analysts read every table", "bob no longer reads it"])
def test_S11_a_restore_gives_a_closed_table_no_other_readers(up, told):
    """A restore opens a closed table neither to the new cluster's default readers, nor to one who has since been barred."""
    cluster = up(ONE)
    cluster.load("payroll", "SELECT 7654321 AS pay")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("GRANT SELECT ON payroll TO bob")
    backup = cluster.folder / "backup"
    cluster.run("backup", backup)
    if told == "bob no longer reads it":
        statements, user = ["REVOKE SELECT ON payroll FROM bob", "DROP TABLE payroll"], cluster.issue("bob")
    else:
        cluster = up(ONE)
        statements = ["REVOKE SELECT ON ALL TABLES FROM PUBLIC", "GRANT SELECT ON ALL TABLES TO analysts"]
        user = cluster.run("token", "ann", "--group", "analysts", "--file", cluster.dir / "credentials/tokens").stdout.strip()
    for statement in statements:
        cluster.sql(statement)
    cluster.run("restore", backup, check=False)
    assert ask(cluster, "SELECT pay FROM payroll", user) != [[7654321]]


def test_S12_a_query_cannot_be_resumed_after_a_revoke(up):
    """Through another coordinator, the moment that the REVOKE has been acknowledged."""
    cluster = up(f"{ONE} --coordinators 2")
    cluster.load("t", "SELECT i FROM range(1000) r(i)")
    sql, there = "SELECT SUM(i) FROM t", {"token": cluster.tokens["reader"], "url": cluster.urls[1]}
    for _ in range(10):
        cluster.sql("GRANT SELECT ON t TO PUBLIC")
        resume = next(cluster.updates(sql, **there))["resume"]
        cluster.sql("REVOKE SELECT ON t FROM PUBLIC")
        assert "forbidden" in ask(cluster, sql, resume=resume, **there)


def test_S13_a_revoked_token_fetches_no_more_from_a_cursor(up):
    """A revocation holds from the next statement on, and FETCH is one."""
    cluster = up(ONE)
    cluster.load("t", "SELECT i FROM range(1000) r(i)")
    with contextlib.closing(postgres(cluster, cluster.issue("ada"), autocommit=False)) as db:
        db.execute("DECLARE c CURSOR FOR SELECT * FROM t")
        assert len(db.execute("FETCH 1 FROM c").fetchall()) == 1
        revoke(cluster, "ada")
        with pytest.raises(psycopg.Error):
            db.execute("FETCH ALL FROM c")


def test_S14_a_reader_is_not_told_the_names_of_closed_tables(up):
    """Neither SHOW GRANTS nor the advice for a misspelt name has them."""
    cluster = up(ONE)
    cluster.load("layoffs_in_march", "SELECT 1 AS id")
    cluster.sql("REVOKE SELECT ON layoffs_in_march FROM PUBLIC")
    assert ask(cluster, "SHOW TABLES", cluster.tokens["reader"]) == []
    replies = [ask(cluster, sql, cluster.tokens["reader"]) for sql in ["SHOW GRANTS", "SELECT * FROM layoffs"]]
    assert not [reply for reply in replies if "layoffs_in_march" in str(reply)]


@pytest.mark.apart
def test_S15_explain_does_not_name_a_projection_of_a_closed_partner(up):
    """A reader's plan uses only the projections that SHOW PROJECTIONS would list for them."""
    cluster = up(ONE)
    cluster.load("events", "SELECT i AS id, i % 7 AS k, i % 100 AS v FROM range(1000000) r(i)", "--shard-key k")
    cluster.load("flagged", "SELECT 500000 + i AS id, i % 5 AS risk FROM range(1234) r(i)", "--shard-key id")
    cluster.sql("REVOKE SELECT ON flagged FROM PUBLIC")
    cluster.sql("CREATE PROJECTION suspects AS SELECT e.id, e.v, f.risk FROM events e LEFT JOIN flagged f ON f.id = e.id")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    assert ask(cluster, "SHOW PROJECTIONS", cluster.tokens["reader"]) == []
    assert "suspects" not in str(ask(cluster, "EXPLAIN SELECT SUM(v) FROM events", cluster.tokens["reader"]))


@pytest.mark.parametrize("closed, statement", [("payroll", "INSERT INTO notes VALUES ('payroll is late')"), ("給与", "SHOW TABLES")])
def test_S16_closing_a_table_does_not_refuse_statements_that_do_not_use_it(up, closed, statement):
    """Grants go by the names that a statement resolves, and not by the words in its text."""
    cluster = up(ONE)
    cluster.load("notes", "SELECT 'first' AS note")
    assert isinstance(ask(cluster, statement, cluster.tokens["loader"]), list)
    cluster.sql(f'REVOKE SELECT ON "{closed}" FROM PUBLIC')
    reply = ask(cluster, statement, cluster.tokens["loader"])
    assert isinstance(reply, list), reply


def test_S17_a_table_in_a_bucket_cannot_make_a_load_read_a_local_file(up):
    """A Delta log in someone else's bucket names file:///..., and that file of the operator's machine is not loaded."""
    cluster = up(ONE)
    private = cluster.folder / "private.parquet"
    pq.write_table(pa.table({"note": ["a local secret"]}), private)
    schema = {"type": "struct", "fields": [{"name": "note", "type": "string", "nullable": True, "metadata": {}}]}
    table = {"id": "1", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {}}
    file = {"size": private.stat().st_size, "partitionValues": {}, "modificationTime": 1, "dataChange": True}
    with server("moto.server") as url:
        keys = {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
        s3 = boto3.client("s3", "us-east-1", endpoint_url=url, **{name.lower(): key for name, key in keys.items()})
        s3.create_bucket(Bucket="vendor")
        s3.put_object(Bucket="vendor", Key="honest/rows.parquet", Body=private.read_bytes())
        for feed, path in [("honest", "rows.parquet"), ("hostile", private.as_uri())]:
            log = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}]
            log += [{"metaData": {**table, "schemaString": json.dumps(schema)}}, {"add": {**file, "path": path}}]
            s3.put_object(Bucket="vendor", Key=f"{feed}/_delta_log/{0:020}.json", Body="\n".join(map(json.dumps, log)))
            variables = {**keys, "AWS_ENDPOINT_URL": url, "AWS_REGION": "us-east-1"}
            cluster.run("load", feed, f"s3://vendor/{feed}", env=variables, check=feed == "honest")
    assert ask(cluster, "SELECT note FROM hostile", cluster.tokens["reader"]) != [["a local secret"]]


# Signing in


@contextlib.contextmanager
def signing_in(up, **people):
    """A cluster, its provider's URL, and a function from a person to their session, or to `None` if they are refused."""

    def request(method, url, body=None, **headers):
        url = urlsplit(url)
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        connection.request(method, f"{url.path}?{url.query}", body, headers)
        return connection.getresponse().headers

    def session(person):
        begun = request("GET", f"{cluster.urls[0]}/sign-in?{urlencode({'console': cluster.urls[0]})}")
        form = {"Content-Type": "application/x-www-form-urlencoded"}
        back = request("POST", begun["location"], urlencode({"sub": person}), **form)
        ended = request("GET", back["location"], Cookie=begun["set-cookie"].split(";")[0])
        return dict(parse_qsl(urlsplit(ended["location"]).fragment)).get("token")

    people["ada"] = {"email": "ada@example.com", "email_verified": True}
    claims = [f"--user-claims={json.dumps({'sub': name, **rest})}" for name, rest in people.items()]
    with server("oidc_provider_mock", *claims) as issuer, tempfile.NamedTemporaryFile(buffering=0) as secret:
        secret.write(b"any")
        flags = [f"issuer={issuer}", "client-id=ballpark", f"secret-file={secret.name}"]
        flags += ["role=pricing=reader,ada@example.com=admin"]
        cluster = up(ONE + "".join(f" --coordinator-flag=--oidc-{flag}" for flag in flags))
        assert role(cluster, session("ada")) == "admin"
        yield cluster, issuer, session


def role(cluster, token):
    me = token and send(cluster, "GET", "/v1/me", None, token)
    return me and json.loads(me)["role"]


def test_S18_an_email_that_the_provider_has_not_verified_names_nobody(up):
    """Some providers write email_verified as the text "false"."""
    impostor = {"email": "ada@example.com", "email_verified": "false"}
    with signing_in(up, impostor=impostor) as (cluster, _, session):
        assert role(cluster, session("impostor")) != "admin"


def test_S19_a_group_with_a_users_name_does_not_get_that_users_role(up):
    """At many providers anyone may make a group, and call it ada@example.com."""
    eve = {"email": "eve@example.com", "email_verified": True, "groups": ["pricing", "ada@example.com"]}
    with signing_in(up, eve=eve) as (cluster, _, session):
        assert role(cluster, session("eve")) != "admin"


def test_S20_a_workers_disk_does_not_hold_the_key_to_an_admins_session(up):
    """No 32 bytes of the first entry of a worker's mirror, with the settings that are no secret, sign a session."""

    def encoded(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    with signing_in(up) as (cluster, issuer, _):
        cluster.load("t", "SELECT 1 AS x")
        entry = (Path(cluster.nodes["worker-0"]["data_dir"]) / "catalog/entries/1").read_bytes()
        terms = f'sign-in {issuer} ballpark [("pricing", Reader), ("ada@example.com", Admin)]'.encode()
        claims = {"aud": "session", "exp": 2**32, "content": {"name": "nobody", "role": "admin", "groups": []}}
        text = ".".join(encoded(json.dumps(part).encode()) for part in [{"typ": "JWT", "alg": "HS256"}, claims])
        for at in range(len(entry) - 31):
            key = hashlib.sha256(terms + entry[at : at + 32]).digest()
            assert role(cluster, f"{text}.{encoded(hmac.digest(key, text.encode(), 'sha256'))}") != "admin"


def test_S21_the_session_of_a_user_in_many_groups_works_in_psql(up):
    """With 200 groups a session is 10 KB."""
    bo = {"email": "bo@example.com", "email_verified": True, "groups": ["pricing", *(f"{at:036}" for at in range(200))]}
    with signing_in(up, bo=bo) as (cluster, _, session):
        token = session("bo")
        assert role(cluster, token) == "reader"
        with postgres(cluster, token) as db:
            assert db.execute("SELECT 1").fetchall() == [(1,)]


# Limits, and the history


@pytest.mark.apart
def test_S22_statement_timeout_holds_for_a_query_inside_create_table_as(up):
    """A query that fails with `timeout` does so as CREATE TABLE AS too."""
    cluster = up(ONE)
    cluster.load("t", "SELECT 'x' || i AS s FROM range(3000) r(i)")
    cluster.sql("ALTER USER loader SET statement_timeout = '300ms'")
    slow = "SELECT MAX(levenshtein(repeat('a', 900), repeat('b', 900) || s)) AS m FROM t"
    assert "timeout" in ask(cluster, slow, cluster.tokens["loader"])
    assert "timeout" in ask(cluster, f"CREATE TABLE kept AS {slow}", cluster.tokens["loader"])


def test_S23_a_resume_token_does_not_double_max_queries(up):
    """A user at their limit sends the running query's own token to the same coordinator."""
    cluster = up(ONE)
    cluster.load("t", "SELECT i FROM range(400000) r(i)")
    cluster.sql("ALTER USER reader SET max_queries = 1")
    body, reader = {"sql": "SELECT COUNT(*) FROM t a, t b WHERE a.i * b.i = -7"}, cluster.tokens["reader"]
    with contextlib.ExitStack() as streams:
        first = json.loads(streams.enter_context(cluster.http("POST", "/v1/query", body, reader)).readline())
        assert "too_many_queries" in ask(cluster, "SELECT 1", reader)
        with contextlib.suppress(Refused):
            streams.enter_context(cluster.http("POST", "/v1/query", {**body, "resume": first["resume"]}, reader)).readline()
        time.sleep(1)
        assert len(json.load(cluster.http("GET", "/v1/status"))["queries"]) <= 1


def test_S24_the_history_has_refused_loads_and_sign_ins(up):
    """A reader's load leaves a row, and so does the sign-in of someone whom the provider knows and who has no role."""
    with signing_in(up, cy={"email": "cy@example.com", "email_verified": True}) as (cluster, _, session):
        assert session("cy") is None
        assert send(cluster, "POST", "/v1/tables/t/load", stream_of(pa.record_batch({"x": [1]})), cluster.tokens["reader"]) is None
    sql = "SELECT DISTINCT user_name, action FROM query_history WHERE action <> 'query'"
    recorded = eventually(lambda: (rows := ask(cluster, sql)) and ["ada@example.com", "sign-in"] in list(rows) and rows)
    assert [entry for entry in [["reader", "load"], ["cy@example.com", "sign-in"]] if entry not in recorded] == []


def test_S25_other_users_of_the_machine_cannot_read_the_history(up):
    """The history's file and the logs hold everybody's SQL, and the values in their errors."""
    cluster = up(ONE)
    cluster.sql("SELECT 'a patient''s name'")
    time.sleep(1)

    def is_open(file):
        folders = [folder for folder in file.parents if folder.is_relative_to(cluster.dir)]
        return file.stat().st_mode & 0o004 and all(folder.stat().st_mode & 0o001 for folder in folders)

    files = [file for file in cluster.dir.rglob("*") if file.is_file() and b"a patient" in file.read_bytes()]
    assert files
    assert not [str(file.relative_to(cluster.dir)) for file in files if is_open(file)]


def test_S26_a_value_in_an_error_cannot_steer_the_terminal(up):
    """An error that quotes a stored value is printed with its control characters spelled out, as a cell is."""
    cluster = up(ONE)
    cluster.load("t", "SELECT chr(27) || ']0;title' || chr(7) AS s")
    assert "\x1b" not in cluster.run("query", "SELECT s FROM t", "--format", "table").stdout
    assert "\x1b" not in cluster.run("query", "SELECT CAST(s AS INTEGER) FROM t", check=False).stderr


# One request against a node

DEEP = {
    "sum": "SELECT x" + " + 1" * 4000 + " FROM t",
    "intervals": "SELECT " + "INTERVAL " * 1000 + "'1' DAY",
    "tuples": "SELECT x FROM t WHERE (x{0}) = (1{0})".format(",1" * 100_000),
    "pg_catalog": "SELECT version(), CAST(1 AS INT" + "[]" * 2400 + ")",
}


@pytest.mark.parametrize("shape", DEEP)
@pytest.mark.apart
def test_S27_deep_sql_does_not_abort_the_coordinator(up, shape):
    """Chains of operators, of INTERVAL, of the fields of a tuple and of `[]` are all bounded before they are walked."""
    cluster = up(ONE)
    cluster.load("t", "SELECT 1 AS x")
    with contextlib.suppress(psycopg.Error), postgres(cluster, cluster.tokens["reader"]) as db:
        db.execute(DEEP[shape])
    require_alive(cluster)


@pytest.mark.apart
def test_S28_the_filter_of_an_import_does_not_abort_the_workers(up):
    """A loader's --where is parsed on a worker, within the same limits as any SQL."""
    cluster = up("--workers 2 --coordinator-flag=--allow-source=s3://lake", AWS_ENDPOINT_URL="http://127.0.0.1:1", AWS_SKIP_SIGNATURE="true")
    options = dict.fromkeys(["columns", "skip", "rename", "types", "nulls"], [])
    options |= {"merge_schema": False, "ignore_folders": False, "no_quotes": False, "filter": "INTERVAL " * 2000 + "'1' DAY"}
    column = {"name": "line", "data_type": "Utf8View", "origin": "Given", "nulls": []}
    reading = {"columns": [column], "stored": 1, "options": options, "field_names": []}
    file = {"place": "s3://lake/any", "bytes": 0, "version": "", "is_mutable": False, "constants": [], "deleted": []}
    send(cluster, "POST", "/v1/tables/t/import", {"files": [file], "reading": reading}, cluster.tokens["loader"])
    require_alive(cluster)


def stream_of(batch, compression=None):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema, options=pa.ipc.IpcWriteOptions(compression=compression)) as writer:
        writer.write_batch(batch)
    return sink.getvalue().to_pybytes()


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S29_a_compressed_flight_parameter_does_not_abort_the_coordinator(up):
    """A parameter whose compressed buffer claims 2^55 bytes is refused."""

    def field(number, data):
        def varint(n):
            return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)

        return varint(number << 3 | 2) + varint(len(data)) + data

    cluster = up(ONE)
    handle = json.dumps({"sql": "SELECT $1", "literals": []}).encode()
    command = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandPreparedStatementQuery") + field(2, field(1, handle))
    schema, batch = pa.ipc.MessageReader.open_stream(stream_of(pa.record_batch({"p": ["a" * 12345]}), "lz4"))
    before, _, after = batch.body.to_pybytes().rpartition(struct.pack("<q", 12345))
    messages = [
        field(1, b"\x08\x02" + field(2, command)) + field(2, schema.metadata.to_pybytes()),
        field(2, batch.metadata.to_pybytes()) + field(1000, before + struct.pack("<q", 1 << 55) + after),
    ]
    body = b"".join(struct.pack(">BI", 0, len(message)) + message for message in messages)
    headers = {"Authorization": f"Bearer {cluster.tokens['reader']}", "Content-Type": "application/grpc"}
    with contextlib.suppress(OSError):
        urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/arrow.flight.protocol.FlightService/DoPut", body, headers))
    require_alive(cluster)


@pytest.mark.apart
def test_S30_a_query_that_selects_bounds_stops_when_its_client_leaves(up):
    """The part of a query around a subquery's bounds stops when its client leaves."""
    cluster = up(ONE)
    cluster.load("t", "SELECT i % 50000 AS k, i AS x FROM range(200000) r(i)")
    sql = """SELECT MAX(levenshtein(repeat('a', 4000), repeat('b', 3900) || CAST(m_low AS VARCHAR)))
             FROM (SELECT k, AVG(x) AS m FROM t GROUP BY k) AS dataset"""
    with killed_afterwards(cluster):
        with contextlib.closing(postgres(cluster, cluster.tokens["reader"])) as db:
            db.pgconn.send_query(sql.encode())
            time.sleep(3)
        time.sleep(3)
        assert cores_in_use(cluster) < 0.3


SLOW_TO_PLAN = {
    "columns": "SELECT 1" + ",1" * 20_000,
    "list": f"SELECT COUNT(*) FROM t WHERE x IN ({','.join(map(str, range(100_000)))})",
    "sum": f"WITH a AS (SELECT x{' + 1' * 190} AS x FROM t), b AS (SELECT x{' + 1' * 190} AS x FROM a) SELECT SUM(x) FROM b",
}


@pytest.mark.parametrize("shape", SLOW_TO_PLAN)
@pytest.mark.apart
def test_S31_planning_stops_when_the_client_leaves(up, shape):
    """However slow a statement is to plan, its thread is soon free once nobody waits for it."""
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS x FROM range(1000) r(i)")
    with killed_afterwards(cluster):
        # The client leaves after a second, whether it has heard nothing, or hears a line just too late.
        with contextlib.suppress(AssertionError):
            ask(cluster, SLOW_TO_PLAN[shape], cluster.tokens["reader"], seconds=1)
        time.sleep(3)
        assert cores_in_use(cluster) < 0.3


@pytest.mark.apart
def test_S32_a_join_of_pg_catalog_does_not_run_on_after_it_is_refused(up):
    """A cross join of pg_type that was refused gives up its turn, so that others get answers from pg_catalog."""
    cluster = up(ONE)
    tables = [f"t{at}" for at in range(12)]
    sql = f"SELECT COUNT(*) FROM {', '.join(f'pg_catalog.pg_type {it}' for it in tables)} WHERE {' + '.join(f'{it}.oid' for it in tables)} = 1"
    with killed_afterwards(cluster):
        for _ in range(2):
            with contextlib.suppress(psycopg.Error), postgres(cluster, cluster.tokens["reader"]) as db:
                db.execute(sql)
        time.sleep(3)
        with postgres(cluster, cluster.token) as db:
            assert db.execute("SELECT version()").fetchall()


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S33_an_export_with_too_much_sql_is_refused_cheaply(up):
    """An export's SQL is measured before it is cut into tokens."""
    cluster = up(SMALL)
    assert send(cluster, "POST", "/v1/export", {"sql": "," * (8 << 20)}, cluster.tokens["reader"]) is None
    assert peak_mib(cluster) < 512


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S34_a_load_of_a_dictionary_keeps_within_the_memory_of_loads(up):
    """A body of 1 MB, in which 600 rows share one long text, keeps a coordinator within its memory."""
    cluster = up(SMALL)
    texts = pa.DictionaryArray.from_arrays(pa.array([0] * 600, pa.int8()), ["a" * (1 << 20)])
    send(cluster, "POST", "/v1/tables/t/load", stream_of(pa.record_batch({"s": texts})), cluster.tokens["loader"])
    assert peak_mib(cluster) < 512


@pytest.mark.apart
def test_S35_long_errors_do_not_swell_the_history(up):
    """200 errors of a megabyte each must not take a coordinator past its memory when the history is loaded."""
    cluster = up(SMALL)
    for _ in range(200):
        assert isinstance(ask(cluster, f'SELECT "{"a" * 1_000_000}"', cluster.tokens["reader"]), str)
    eventually(lambda: ask(cluster, "SELECT COUNT(*) >= 200 FROM query_history") == [[True]])
    assert peak_mib(cluster) < 512


@pytest.mark.apart
def test_S36_a_reader_cannot_fill_the_catalog_by_saving_one_query(up):
    """Each save is an entry of up to 256 KiB, and 130 of those would fill this quota."""
    cluster = up(f"{ONE} --catalog etcd", ETCD_QUOTA_BACKEND_BYTES=str(32 << 20))
    cluster.load("t", "SELECT 1 AS x")
    for at in range(200):
        if not send(cluster, "PUT", "/v1/saved/mine", {"sql": f"SELECT {at} -- {'x' * 250_000}"}, cluster.tokens["reader"]):
            break
    assert ask(cluster, "INSERT INTO t VALUES (2)") == [["inserted 1 row"]]


@pytest.mark.apart
def test_S37_connections_of_a_revoked_token_do_not_keep_everybody_out(up):
    """One reader asks for all 10,000 connections, and leaves them idle."""
    cluster = up(ONE)
    greeting, password = b"\0\3\0\0user\0any\0\0", cluster.issue("ada").encode() + b"\0"
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):
            for client in connections(cluster, held, 10_000):
                for kind, body in [(b"", greeting), (b"p", password)]:
                    client.sendall(kind + struct.pack(">I", len(body) + 4) + body)
                    client.recv(4096)
        revoke(cluster, "ada")
        time.sleep(35)
        assert ask(cluster, "SELECT 1", seconds=5) == [[1]]


@pytest.mark.apart
def test_S38_a_dear_expression_stops_on_the_worker_when_the_client_leaves(up):
    """A worker stops in the middle of a frame of a dear expression when the client leaves."""
    cluster = up(ONE)
    cluster.load("t", "SELECT 'x' || i AS s FROM range(400000) r(i)")
    sql = "SELECT MAX(levenshtein(repeat('a', 4000), repeat('b', 3900) || s)) FROM t"
    with killed_afterwards(cluster, "worker-0"):
        with contextlib.suppress(Refused), cluster.http("POST", "/v1/query", {"sql": sql}, cluster.tokens["reader"]):
            time.sleep(2)
        time.sleep(3)
        assert cores_in_use(cluster, "worker-0") < 0.3


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_S39_strangers_cannot_take_a_coordinators_memory(up):
    """With no token, 2,000 HTTP/2 connections each ask for the console's page 200 times and read nothing."""

    def frame(kind, flags, stream, body):
        return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body

    no_window = frame(4, 0, 0, struct.pack(">HI", 4, 0))
    requests = b"".join(frame(1, 5, stream, b"\x82\x86\x84\x01\x01x") for stream in range(1, 400, 2))
    cluster = up(SMALL)
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, 2000):
            with contextlib.suppress(OSError):
                client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + no_window + requests)
        time.sleep(3)
    assert peak_mib(cluster) < 512


def test_S40_a_stranger_cannot_fill_the_log(up):
    """Requests with no valid token are only counted, even at /signed-in."""
    cluster = up(ONE)
    before = len(cluster.log(COORDINATOR))
    with contextlib.ExitStack() as held:
        for client in connections(cluster, held, 50):
            client.sendall(b"GET /signed-in?error=" + b"%01" * 20_000 + b" HTTP/1.1\r\nHost: any\r\n\r\n")
            client.recv(100)
    assert len(cluster.log(COORDINATOR)) - before < 100_000


def test_S41_a_link_does_not_swap_the_consoles_user_unasked(up):
    """What is run and saved under someone else's #token= is theirs to see."""
    cluster = up(ONE)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser:
        page = browser.new_page()
        page.goto(cluster.urls[0])
        page.get_by_label("Your token").fill(cluster.issue("ada"))
        page.keyboard.press("Enter")
        eventually(lambda: page.locator("#me").text_content() == "ada")
        page.goto("about:blank")
        page.goto(f"{cluster.urls[0]}/#token={cluster.issue('eve')}")
        page.wait_for_timeout(2000)
        assert page.locator("#me").text_content() != "eve"
