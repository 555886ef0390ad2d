"""Signing in through OpenID Connect, in a browser, against a provider that is a process of its own."""

import base64
import json
import socket
import subprocess
import sys
from contextlib import suppress
from urllib.parse import parse_qsl, urlencode, urlsplit

import ballpark
import psycopg
import pyarrow as pa
import pytest
from conftest import Cluster, address, eventually, free_port
from playwright.sync_api import expect

expect.set_options(timeout=60_000)

PEOPLE = [
    {"sub": "ada", "email": "ada@example.com", "groups": ["pricing", "hr"]},
    {"sub": "bo", "email": "bo@example.com", "groups": ["pricing"]},
    {"sub": "outsider", "email": "outsider@example.com", "groups": ["sales"]},
    {"sub": "impostor", "email": "ada@example.com", "email_verified": False, "groups": ["pricing"]},
]


@pytest.fixture(scope="module")
def provider():
    port = free_port()
    people = [f"--user-claims={json.dumps(person)}" for person in PEOPLE]
    command = [sys.executable, "-m", "oidc_provider_mock", f"--port={port}", "--require-nonce=true", *people]

    def listens():
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            eventually(listens)
            yield f"http://localhost:{port}"
        finally:
            process.kill()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, provider):
    folder = tmp_path_factory.mktemp("sign-in")
    (folder / "secret").write_text("a secret\n")
    flags = [
        *[f"--oidc-issuer={provider}", "--oidc-client-id=ballpark", f"--oidc-secret-file={folder}/secret"],
        # Like a company's own directory, this provider says nothing of its people's addresses.
        "--oidc-trust-email",
        "--oidc-role=pricing=reader,ada@example.com=loader",
    ]
    cluster = Cluster(folder / "cluster")
    cluster.manage("up", "--workers=1", "--coordinators=2", *(f"--coordinator-flag={flag}" for flag in flags))
    try:
        ballpark.Client(cluster.urls, cluster.token).load("payroll", pa.table({"pay": [1, 2]}))
        cluster.run("query", input="REVOKE SELECT ON payroll FROM PUBLIC; GRANT SELECT ON payroll TO hr")
        yield cluster
    finally:
        cluster.manage("down")


@pytest.fixture
def page(browser):
    with browser.new_context(permissions=["clipboard-read", "clipboard-write"]) as context:
        # The provider's pages would fetch a style sheet from elsewhere.
        context.route(
            lambda url: urlsplit(url).hostname not in ("localhost", "127.0.0.1"), lambda route: route.abort()
        )
        yield context.new_page()


def go_to_provider(page, cluster, link=""):
    page.goto(f"{cluster.urls[0]}/{link}")
    page.get_by_text("Use your company account").click()
    page.wait_for_url("**/oauth2/authorize?*")


def choose(page, person):
    page.get_by_role("button", name=person, exact=True).first.click()


def session_of(page, cluster, person):
    go_to_provider(page, cluster, "#sql=SELECT+42")
    choose(page, person)
    expect(page.locator("#me")).to_have_text(f"{person}@example.com")
    expect(page.get_by_label("SQL")).to_have_text("SELECT 42")
    page.get_by_text("Copy my token").click()
    expect(page.locator("#toast")).to_contain_text("Token copied")
    return page.evaluate("navigator.clipboard.readText()")


def test_a_session_has_its_role_and_groups_through_every_coordinator_and_way_in(page, cluster):
    ada = session_of(page, cluster, "ada")
    assert ada not in page.url
    with psycopg.connect(address(cluster, ada)) as db:
        assert db.execute("SELECT SUM(pay) FROM payroll").fetchall() == [(3,)]
    assert ballpark.Client(cluster.urls[1], ada).load("hers", pa.table({"n": [1]})).rows == 1

    page.get_by_text("Sign out").click()
    expect(page.get_by_label("Your token")).to_be_visible()
    bo = ballpark.Client(cluster.urls[1], session_of(page, cluster, "bo"))
    with pytest.raises(ballpark.Error, match="bo@example.com may not read payroll"):
        bo.query("SELECT * FROM payroll").exact()
    with pytest.raises(ballpark.Error, match="loader role"):
        bo.load("his", pa.table({"n": [1]}))
    history = "SELECT user_name FROM query_history WHERE action = 'sign-in' ORDER BY began"
    eventually(lambda: "ada@example.com\nbo@example.com" in cluster.run("query", history, "--format", "csv"))


@pytest.mark.parametrize(
    "choice, refusal",
    [("outsider", "has no role here"), ("impostor", "has not verified"), ("Deny", "access_denied")],
)
def test_others_are_told_why_not(page, cluster, choice, refusal):
    go_to_provider(page, cluster)
    choose(page, choice)
    expect(page.locator("#refusal")).to_contain_text(refusal)


@pytest.mark.parametrize(
    "field, refusal",
    [("state", "began no such sign-in"), ("nonce", "another sign-in"), ("client_id", "provider")],
)
def test_an_answer_to_another_request_is_refused(page, cluster, field, refusal):
    go_to_provider(page, cluster)
    url = urlsplit(page.url)
    page.goto(url._replace(query=urlencode({**dict(parse_qsl(url.query)), field: "other"})).geturl())
    choose(page, "ada")
    expect(page.locator("#refusal")).to_contain_text(refusal)


def test_a_session_cannot_be_altered_or_made_from_a_cookie(page, cluster):
    def encoded(text):
        return base64.urlsafe_b64encode(text).rstrip(b"=").decode()

    head, body, signature = session_of(page, cluster, "bo").split(".")
    promoted = encoded(base64.urlsafe_b64decode(body + "==").replace(b"reader", b"admin"))
    page.get_by_text("Sign out").click()
    page.get_by_text("Use your company account").click()
    page.wait_for_url("**/oauth2/authorize?*")
    (cookie,) = [cookie["value"] for cookie in page.context.cookies(cluster.urls[0])]
    unsigned = encoded(b'{"alg": "none"}')
    for token in [f"{head}.{promoted}.{signature}", f"{unsigned}.{promoted}.", cookie]:
        with pytest.raises(ballpark.Error, match="token"):
            ballpark.Client(cluster.urls, token).query("SELECT 1").exact()
