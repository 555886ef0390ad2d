"""Each statement is authorised by the grants, views and users of the present, and closed rows stay closed."""

import hashlib
import http.client
import json
import os
import socket
import struct
import subprocess
import sys
from contextlib import closing, suppress
from urllib.parse import parse_qsl, urlsplit

import psycopg
import pytest
from harness import Refused, eventually, reserved_port


def with_payroll(up, *flags):
    cluster = up(" ".join(["--workers 1", *(f"--coordinator-flag={flag}" for flag in flags)]))
    cluster.sql("CREATE TABLE payroll AS SELECT 1 AS id, 100 AS pay")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("GRANT SELECT ON payroll TO hr")
    return cluster


def issue(cluster, user, role, *groups):
    """In the place of any token that the user had."""
    revoke(cluster, user)
    file = cluster.dir / "credentials/tokens"
    return cluster.run(
        "token", user, "--role", role, "--file", file, *(f"--group={it}" for it in groups)
    ).stdout.strip()


def revoke(cluster, user):
    file = cluster.dir / "credentials/tokens"
    file.write_text("".join(line for line in file.read_text().splitlines(True) if not line.startswith(f"{user} ")))


def may(cluster, token, sql):
    try:
        return bool(cluster.sql(sql, token=token))
    except Refused as refusal:
        assert refusal.status == 403
        return False


def reading_repeatably(cluster):
    port = urlsplit(cluster.urls[0]).port
    db = psycopg.connect(f"postgres://any:{cluster.issue('ada')}@127.0.0.1:{port}/ballpark", autocommit=True)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("SELECT 1")
    return db


@pytest.mark.parametrize("change", ["DROP VIEW shared", "CREATE OR REPLACE VIEW shared AS SELECT 0 AS pay"])
def test_a_transaction_reads_no_view_that_was_taken_back(up, change):
    cluster = with_payroll(up)
    for name in ("shared", "kept"):
        cluster.sql(f"CREATE VIEW {name} AS SELECT pay FROM payroll")
    cluster.sql("CREATE TABLE plain AS SELECT 7 AS id")
    with reading_repeatably(cluster) as db:
        cluster.sql(change)
        cluster.sql("DROP TABLE plain")
        assert db.execute("SELECT pay, id FROM kept, plain").fetchall() == [(100, 7)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            db.execute("SELECT pay FROM shared")


def test_a_view_lends_by_a_group_only_while_its_author_is_in_it(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=issue(cluster, "lou", "loader", "hr"))
    ada = cluster.issue("ada")
    for groups in (["hr"], [], ["hr"]):
        issue(cluster, "lou", "loader", *groups)
        assert may(cluster, ada, "SELECT pay FROM mine") == bool(groups)
    revoke(cluster, "lou")
    assert not may(cluster, ada, "SELECT pay FROM mine")


def test_a_restored_view_is_still_its_authors(up, tmp_path):
    cluster, copy = with_payroll(up), up("--workers 1")
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=issue(cluster, "lou", "loader", "hr"))
    cluster.run("backup", tmp_path / "backup")
    copy.run("restore", tmp_path / "backup")
    issue(copy, "lou", "loader", "hr")
    assert may(copy, copy.issue("ada"), "SELECT pay FROM mine")
    lou = issue(copy, "lou", "loader")
    assert not may(copy, lou, "SELECT pay FROM mine")
    assert not may(copy, copy.issue("max", "loader"), "DROP VIEW mine")
    assert may(copy, lou, "CREATE OR REPLACE VIEW mine AS SELECT 1")


def test_an_insert_gives_closed_rows_no_new_reader(up):
    cluster = with_payroll(up)
    lou = issue(cluster, "lou", "loader", "hr")
    cluster.sql("CREATE TABLE filled (pay BIGINT)")
    for token in (lou, cluster.token):
        for rows in ("SELECT pay FROM payroll", "SELECT (SELECT MAX(pay) FROM PAYROLL)"):
            assert not may(cluster, token, f"INSERT INTO filled {rows}")
    cluster.sql("CREATE VIEW total AS SELECT SUM(pay) AS pay FROM payroll")
    assert may(cluster, lou, "INSERT INTO filled SELECT pay FROM total")
    cluster.sql("REVOKE SELECT ON filled FROM PUBLIC")
    cluster.sql("GRANT SELECT ON filled TO hr, lou")
    assert may(cluster, lou, "INSERT INTO filled SELECT pay FROM payroll")
    assert cluster.sql("SELECT COUNT(*) FROM filled") == [[2]]


def test_a_comment_after_a_token_gives_it_no_groups(up):
    cluster = with_payroll(up)
    token, file = cluster.issue("bob"), cluster.dir / "credentials/tokens"
    file.write_text(file.read_text().rstrip() + "  # contractor, no hr access\n")
    assert may(cluster, token, "SELECT 1") and not may(cluster, token, "SELECT pay FROM payroll")


def test_a_token_that_is_swapped_ends_though_the_file_keeps_its_time(up):
    cluster = up("--workers 1")
    token, file = cluster.issue("bob"), cluster.dir / "credentials/tokens"
    assert may(cluster, token, "SELECT 1")
    before = file.stat()
    file.write_text(file.read_text().replace(hashlib.sha256(token.encode()).hexdigest(), "0" * 64))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(Refused, match="unauthenticated"):
        cluster.sql("SELECT 1", token=token)


def test_an_export_keeps_the_mode_of_the_file_that_it_replaces(up, tmp_path):
    file, link = tmp_path / "payroll.parquet", tmp_path / "latest.parquet"
    file.touch(0o600)
    link.symlink_to(file)
    up("--workers 1").run("export", "SELECT 7 AS pay", link, umask=0o022)
    assert link.stat().st_mode & 0o777 == 0o600 and file.read_bytes().startswith(b"PAR1")


@pytest.fixture(scope="module")
def provider():
    def listens():
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    with (
        reserved_port() as port,
        subprocess.Popen([sys.executable, "-m", "oidc_provider_mock", f"--port={port}"]) as process,
    ):
        try:
            eventually(listens)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def visit(method, url, body=None, **headers):
    parts = urlsplit(url)
    with closing(http.client.HTTPConnection(parts.netloc)) as connection:
        connection.request(method, f"{parts.path}?{parts.query}", body, headers)
        return connection.getresponse().headers


@pytest.fixture
def company(up, provider, tmp_path):
    """A cluster, and a function that signs Eve in with some groups."""
    (tmp_path / "secret").write_text("secret")
    flags = [f"issuer={provider}", "client-id=ballpark", f"secret-file={tmp_path}/secret", "role=staff=loader"]
    cluster = with_payroll(up, *(f"--oidc-{flag}" for flag in flags))

    def sign_in(*groups):
        claims = json.dumps(
            {"email": "eve@example.com", "email_verified": True, "groups": groups[0] if len(groups) == 1 else groups}
        )
        visit("PUT", f"{provider}/users/eve", claims, **{"Content-Type": "application/json"})
        begun = visit("GET", f"{cluster.urls[0]}/sign-in?console={cluster.urls[0]}/")
        back = visit("POST", begun["Location"], "sub=eve", **{"Content-Type": "application/x-www-form-urlencoded"})
        done = visit("GET", back["Location"], Cookie=begun["Set-Cookie"].split(";")[0])
        return dict(parse_qsl(urlsplit(done["Location"]).fragment)).get("token")

    return cluster, sign_in


def test_a_providers_group_never_has_the_grants_of_a_tokens_user(company):
    cluster, sign_in = company
    eve, etl = sign_in("staff", "etl"), cluster.issue("etl")
    cluster.sql("GRANT SELECT ON payroll TO etl")
    assert may(cluster, etl, "SELECT pay FROM payroll") and not may(cluster, eve, "SELECT pay FROM payroll")


def test_a_view_goes_by_the_groups_of_its_authors_last_sign_in(company):
    cluster, sign_in = company
    cluster.sql("CREATE VIEW hers AS SELECT pay FROM payroll", token=sign_in("staff", "hr"))
    ada = cluster.issue("ada")
    for groups in (["staff", "hr"], ["staff"], ["staff", "hr"], []):
        sign_in(*groups)
        assert may(cluster, ada, "SELECT pay FROM hers") == ("hr" in groups)


def test_no_sign_in_escapes_the_limit_of_a_group(company):
    cluster, sign_in = company
    cluster.sql("ALTER USER ALL SET max_queries = 10")
    cluster.sql("ALTER USER contractors SET max_queries = 0")
    assert sign_in("staff"), "this provider writes a lone group with no list"
    assert not sign_in("staff", "contractors", "public")
    file = cluster.dir / "credentials/tokens"
    away = file.rename(cluster.folder / "tokens")
    assert not sign_in("staff", "contractors")
    away.rename(file)


def test_an_export_is_done_in_the_history_only_once_it_is_whole(up, tmp_path):
    cluster = with_payroll(up)
    cluster.run("export", "payroll", tmp_path / "whole.parquet")
    cluster.kill("worker-0")
    # It may break off before its head has been sent.
    with suppress(http.client.RemoteDisconnected):
        cluster.http("POST", "/v1/export", {"table": "payroll"}).close()
    spool = cluster.dir / "data/coordinator-0"
    eventually(lambda: sum(it.read_bytes().count(b'"export"') for it in spool.glob("history/*")) == 2)
    cluster.start("worker-0")
    ask = "SELECT outcome = 'done' FROM query_history WHERE action = 'export' ORDER BY began"

    def outcomes():
        with suppress(Refused):
            return cluster.sql(ask)

    assert eventually(outcomes) == [[True], [False]]


def with_lous_view(up, *flags):
    cluster = with_payroll(up, *flags)
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=issue(cluster, "lou", "loader", "hr"))
    return cluster


@pytest.mark.parametrize("lou", ["left_hr", "has_no_token", "control"])
def test_PC01_a_view_that_had_stopped_lending_is_restored_closed(up, tmp_path, lou):
    cluster, copy = with_lous_view(up), up("--workers 1")
    if lou == "left_hr":
        issue(cluster, "lou", "loader")
    elif lou == "has_no_token":
        revoke(cluster, "lou")
    else:
        cluster.sql("REVOKE SELECT ON payroll FROM hr")
    assert not may(cluster, cluster.issue("ada"), "SELECT pay FROM mine")
    cluster.run("backup", tmp_path / "backup")
    copy.run("restore", tmp_path / "backup")
    assert not may(copy, copy.issue("ada"), "SELECT pay FROM mine")


def test_PC02_revoking_its_authors_token_does_not_open_a_restored_view(up, tmp_path):
    cluster, copy = with_lous_view(up), up("--workers 1")
    cluster.run("backup", tmp_path / "backup")
    issue(copy, "lou", "loader")
    copy.run("restore", tmp_path / "backup")
    ada = copy.issue("ada")
    assert not may(copy, ada, "SELECT pay FROM mine")
    revoke(copy, "lou")
    assert not may(copy, ada, "SELECT pay FROM mine"), "it opened when the token went"


@pytest.mark.parametrize(
    "change",
    ["CREATE OR REPLACE VIEW allowed AS SELECT 2 AS id", "DROP VIEW allowed", "DROP VIEW shared"],
    ids=["narrowed", "dropped", "control"],
)
def test_PC03_a_transaction_reads_no_rows_that_a_views_filter_has_taken_back(up, change):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW allowed AS SELECT 1 AS id")
    cluster.sql("CREATE VIEW shared AS SELECT pay FROM payroll WHERE id IN (SELECT id FROM allowed)")
    with reading_repeatably(cluster) as db, suppress(psycopg.errors.InsufficientPrivilege):
        cluster.sql(change)
        assert db.execute("SELECT pay FROM shared").fetchall() == []


@pytest.mark.parametrize("name", ["payroll", "control"])
def test_PC04_a_with_table_is_not_taken_for_its_closed_namesake(up, name):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE filled (pay BIGINT)")
    insert = f"INSERT INTO filled WITH {name} AS (SELECT 5 AS pay) SELECT pay FROM {name}"
    assert may(cluster, cluster.issue("max", "loader"), insert)


@pytest.mark.parametrize("reader", ['"group:hr"', "hr"], ids=["prefixed", "control"])
def test_PC04_an_insert_between_tables_with_the_same_readers_goes_through(up, reader):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE filled (pay BIGINT)")
    cluster.sql("REVOKE SELECT ON filled FROM PUBLIC")
    cluster.sql(f"GRANT SELECT ON filled TO {reader}")
    assert may(cluster, issue(cluster, "lou", "loader", "hr"), "INSERT INTO filled SELECT pay FROM payroll")


def test_PC06_an_export_keeps_the_access_list_of_the_file_that_it_replaces(up, tmp_path):
    """As after `chmod 600` and `setfacl -m u:12345:r`: the file's group may not read it."""
    file, name, nobody = tmp_path / "payroll.parquet", "system.posix_acl_access", 2**32 - 1
    entries = [(1, 6, nobody), (2, 4, 12345), (4, 0, nobody), (16, 4, nobody), (32, 0, nobody)]
    file.touch(0o600)
    os.setxattr(file, name, struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in entries))
    up("--workers 1").run("export", "SELECT 7 AS pay", file)
    assert name in os.listxattr(file) or file.stat().st_mode & 0o077 == 0


def test_a_revoke_ends_the_running_queries_of_that_table_and_no_others(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE plain AS SELECT 7 AS id")
    ada = issue(cluster, "ada", "reader", "hr")
    cluster.pause("worker-0")
    closed, spared = (cluster.updates(f"SELECT SUM(id) FROM {table}", token=ada) for table in ("payroll", "plain"))
    next(closed), next(spared)
    # It is committed, though it cannot be acknowledged until the worker is back.
    revoking = cluster.updates("REVOKE SELECT ON payroll FROM hr")
    next(revoking)
    assert list(closed)[-1]["error"]["code"] == "forbidden"
    cluster.resume("worker-0")
    assert list(spared)[-1]["rows"] == [[7]]
