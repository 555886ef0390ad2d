"""A loss of rights holds at every coordinator and for good, and no user takes what another needs."""

import base64
import hmac
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from adbc_driver_flightsql import dbapi
from harness import Refused, eventually
from sources import answer
from test_edges import ENDLESS, Wire
from test_operations import give_clock
from test_present_rights import company, issue, may, provider, revoke, with_lous_view, with_payroll  # noqa: F401


def is_known(cluster, token, url=None):
    try:
        return bool(cluster.http("GET", "/v1/me", token=token, url=url).read())
    except Refused as refusal:
        assert refusal.status == 401
        return False


def test_CB09_a_session_that_was_signed_out_stays_so(company):  # noqa: F811
    cluster, sign_in = company
    session, manifest = sign_in("staff"), cluster.dir / "cluster.json"
    assert is_known(cluster, session)
    for old, new in [("loader", "loader"), ("loader", "reader"), ("reader", "loader")]:
        cluster.manage("down")
        manifest.write_text(manifest.read_text().replace(f"staff={old}", f"staff={new}"))
        cluster.manage("up")
        eventually(lambda: answer(cluster, "SELECT 1"))
        assert is_known(cluster, sign_in("staff"))
        assert is_known(cluster, session) == (old == new)


def test_W33_a_session_ends_if_its_user_lacks_a_group_at_a_later_sign_in(company):  # noqa: F811
    cluster, sign_in = company
    session = sign_in("staff", "hr")
    assert may(cluster, session, "SELECT pay FROM payroll")
    later = sign_in("staff")
    assert is_known(cluster, later) and not is_known(cluster, session)
    assert not sign_in("guests")
    assert not is_known(cluster, later)
    assert may(cluster, sign_in("staff", "hr"), "SELECT pay FROM payroll")


def test_W31_a_view_stops_lending_by_the_groups_of_an_author_who_stays_away(company):  # noqa: F811
    cluster, sign_in = company
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=sign_in("staff", "hr"))
    ada = cluster.issue("ada")
    assert may(cluster, ada, "SELECT pay FROM mine")
    cluster.manage("down")
    for node in cluster.nodes.values():
        (Path(node["data_dir"]) / "clock").unlink(missing_ok=True)
    give_clock(cluster, [], "+32d")
    eventually(lambda: answer(cluster, "SELECT 1"))
    eventually(lambda: not may(cluster, ada, "SELECT pay FROM mine"))


def test_W33_a_token_that_one_coordinators_file_loses_ends_at_all(up, tmp_path):
    cluster = up("--workers 1 --coordinators 2")
    token, file, manifest = cluster.issue("bob"), cluster.dir / "credentials/tokens", cluster.dir / "cluster.json"
    (tmp_path / "tokens").write_text(lines := file.read_text())
    cluster.manage("down")
    described = json.loads(manifest.read_text())
    other = next(node for node in described["nodes"] if node["name"] == "coordinator-1")
    other["flags"].append(f"--tokens={tmp_path}/tokens")
    manifest.write_text(json.dumps(described))
    cluster.manage("up")
    assert all(is_known(cluster, token, url) for url in cluster.urls)
    revoke(cluster, "bob")
    eventually(lambda: not is_known(cluster, token, cluster.urls[1]))
    assert is_known(cluster, cluster.token, cluster.urls[1])
    file.write_text(lines)
    eventually(lambda: all(is_known(cluster, token, url) for url in cluster.urls))


def test_PC02_a_token_that_is_issued_after_a_restore_and_revoked_opens_no_view(up, tmp_path):
    cluster, copy = with_lous_view(up), up("--workers 1")
    cluster.run("backup", tmp_path / "backup")
    copy.run("restore", tmp_path / "backup")
    ada = copy.issue("ada")
    assert may(copy, ada, "SELECT pay FROM mine")
    issue(copy, "lou", "loader", "hr")
    eventually(lambda: b"has_met_token" in copy.http("GET", "/v1/backup").read())
    assert may(copy, ada, "SELECT pay FROM mine")
    revoke(copy, "lou")
    assert not may(copy, ada, "SELECT pay FROM mine")


def test_W29_a_workers_mirror_lacks_the_key_of_resume_tokens(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT range AS id FROM range(1000)")
    token = next(it["resume"] for it in cluster.updates("SELECT SUM(id) FROM t") if it.get("resume"))
    token = base64.urlsafe_b64decode(token + "==")
    mirror = b"".join(file.read_bytes() for file in cluster.dir.glob("data/worker-0/catalog/*/*"))
    keys = {mirror[at : at + 32] for at in range(len(mirror))}
    assert keys and token[-32:] not in {hmac.digest(key, b"resume 6" + token[:-32], "sha256") for key in keys}


def test_one_users_nonces_do_not_push_out_anothers(up):
    cluster = up("--workers 1")
    nonce = json.load(cluster.http("POST", "/v1/nonce"))["nonce"]
    with closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as link:
        for _ in range(4200):
            link.request("POST", "/v1/nonce", headers={"Authorization": f"Bearer {cluster.tokens['reader']}"})
            assert b"nonce" in link.getresponse().read()
    assert cluster.sql("CREATE TABLE t (id INT)", nonce=nonce)


def test_W35_one_users_cancels_take_no_place_from_anothers(up):
    """The first coordinator stays dead, so the cancel of a closed connection waits for it."""
    cluster = up("--workers 1 --coordinators 3")
    cluster.kill("coordinator-0")
    cluster.urls, admin, cluster.token = cluster.urls[1:], cluster.token, cluster.tokens["reader"]
    closed, cluster.token = Wire(cluster), admin
    with closed.socket, closed.replies:
        closed.send(b"X", b"")
        closed.replies.read()
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(lambda _: closed.cancel(), range(300)))

    def is_running():
        return "RECURSIVE" in cluster.http("GET", "/v1/status").read().decode()

    wire = Wire(cluster)
    with wire.socket, wire.replies:
        wire.send(b"Q", ENDLESS.encode() + b"\0")
        eventually(is_running)
        cluster.pause("coordinator-1")
        # Each is held for a second, so by the end of the second the first has outstayed its client.
        wire.cancel(), closed.cancel()
        cluster.resume("coordinator-1")
        eventually(lambda: not is_running(), 30)
        assert b"C57014" in wire.receive(b"E")


def test_CA23_a_query_that_flight_sql_refuses_to_describe_has_its_address(up):
    cluster = with_payroll(up)
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.tokens['reader']}"}
    with dbapi.connect(cluster.urls[0].replace("http", "grpc"), options, autocommit=True) as db, db.cursor() as cursor:
        pytest.raises(dbapi.Error, cursor.execute, "SELECT pay FROM payroll")
    asked = "SELECT client IS NOT NULL FROM query_history WHERE outcome = 'forbidden'"
    assert {known for (known,) in eventually(lambda: answer(cluster, asked))} == {True}
