"""Signing in at a provider that holds its client to the letter of OpenID Connect, and says what each test tells it to."""

import base64
import json
import threading
import time
from collections.abc import Iterator
from urllib.parse import parse_qsl, unquote_plus, urlsplit

import flask
import pytest
import requests
from conftest import Cluster
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from werkzeug.serving import make_server

SECRET = "a+b/c%41:="
ADA = {"email": "ada@example.com", "email_verified": True, "groups": ["pricing"]}


def encoded(part: bytes) -> str:
    return base64.urlsafe_b64encode(part).decode().rstrip("=")


class Provider:
    def __init__(self) -> None:
        app, self.key = flask.Flask(__name__), Ed25519PrivateKey.generate()
        self.server = make_server("127.0.0.1", 0, app, threaded=True)
        self.url, self.claims, self.info = f"http://127.0.0.1:{self.server.port}", {}, {}
        self.refresh_token: str | None = None
        # What each renewal says, if it only repeats its sign-in.
        self.repeated: dict | None = None
        self.renewals, self.renews_id_tokens = 0, True
        self.refused: list[str] = []
        endpoints = {f"{name}_endpoint": f"{self.url}/{name}" for name in ("authorization", "token", "userinfo")}
        discovery = {"issuer": self.url, "jwks_uri": f"{self.url}/keys", **endpoints}
        key = {"kty": "OKP", "crv": "Ed25519", "x": encoded(self.key.public_key().public_bytes_raw())}
        app.add_url_rule("/.well-known/openid-configuration", "discovery", lambda: discovery)
        app.add_url_rule("/keys", "keys", lambda: {"keys": [key]})
        app.post("/token")(self.token)
        app.get("/userinfo")(self.user_info)

    def token(self) -> tuple[dict, int]:
        if unquote_plus(flask.request.authorization.password) != SECRET:
            return {"error": "invalid_client"}, 401
        if flask.request.form.get("refresh_token", self.refresh_token) != self.refresh_token:
            self.refused.append(flask.request.form["refresh_token"])
            return {"error": "invalid_grant"}, 400
        if self.refresh_token and not self.repeated:
            self.refresh_token += "+"
        tokens = {"access_token": "pass", "refresh_token": self.refresh_token, "expires_in": 1}
        claims = {"iss": self.url, "aud": "ballpark", "sub": "ada", "exp": int(time.time()) + 3600, **self.claims}
        if self.repeated and "refresh_token" in flask.request.form:
            claims |= self.repeated
            self.renewals += 1
        signed = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
        if "refresh_token" in flask.request.form and not self.renews_id_tokens:
            return tokens, 200
        return {**tokens, "id_token": f"{signed}.{encoded(self.key.sign(signed.encode()))}"}, 200

    def user_info(self) -> tuple[dict, int]:
        if self.info is None or flask.request.authorization.token != "pass":
            return {"error": "invalid_token"}, 401
        return {"sub": "ada", **self.info}, 200


@pytest.fixture(scope="module")
def provider() -> Iterator[Provider]:
    provider = Provider()
    threading.Thread(target=provider.server.serve_forever, daemon=True).start()
    yield provider
    provider.server.shutdown()


@pytest.fixture(scope="module")
def signing_in(tmp_path_factory: pytest.TempPathFactory, provider: Provider) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("strict")
    (folder / "secret").write_text(SECRET)
    flags = [f"issuer={provider.url}", "client-id=ballpark", f"secret-file={folder}/secret"]
    flags += ["role=pricing=loader,ada@example.com=reader,bo@example.com=admin"]
    cluster = Cluster(folder / "cluster")
    cluster.manage("up", "--workers=1", *(f"--coordinator-flag=--oidc-{flag}" for flag in flags))
    yield cluster
    cluster.manage("down")


@pytest.fixture(scope="module")
def url(signing_in: Cluster) -> str:
    return signing_in.urls[0]


def sign_in(provider: Provider, url: str, claims: dict, info: dict | None) -> dict:
    begun = requests.get(f"{url}/sign-in", {"console": url}, allow_redirects=False, timeout=60)
    asked = dict(parse_qsl(urlsplit(begun.headers["location"]).query))
    provider.claims, provider.info = {"nonce": asked["nonce"], **claims}, info
    reply, cookie = {"code": "any", "state": asked["state"]}, {"Cookie": begun.headers["set-cookie"].split(";")[0]}
    ended = requests.get(asked["redirect_uri"], reply, headers=cookie, allow_redirects=False, timeout=60)
    return dict(parse_qsl(urlsplit(ended.headers["location"]).fragment))


@pytest.mark.parametrize(
    ("claims", "info", "outcome"),
    [
        (ADA, None, "loader"),
        ({}, ADA, "loader"),
        ({"email": ADA["email"]}, ADA, "loader"),
        ({**ADA, "groups": None}, None, "reader"),
        ({**ADA, "aud": ["ballpark", "other"], "azp": "ballpark", "nbf": 0}, None, "loader"),
        ({**ADA, "aud": ["ballpark", "other"], "azp": "other"}, None, "another client"),
        ({**ADA, "nbf": 2**33}, None, "not valid"),
        ({}, {**ADA, "sub": "bo"}, "another user"),
        ({}, None, "401"),
        ({"email": ADA["email"]}, {**ADA, "email": "bo@example.com"}, "does not say that it has verified"),
        ({"email_verified": True}, {"email": ADA["email"]}, "does not say that it has verified"),
    ],
)
def test_a_sign_in_ends_in_a_role_or_a_reason(
    provider: Provider, url: str, claims: dict, info: dict | None, outcome: str
) -> None:
    told = sign_in(provider, url, claims, info)
    if "token" in told:
        me = requests.get(f"{url}/v1/me", headers={"Authorization": f"Bearer {told['token']}"}, timeout=60)
        assert me.json()["role"] == outcome
    else:
        assert outcome in str(told)


def test_somebody_whose_groups_are_not_told_escapes_no_limit(provider: Provider, url: str) -> None:
    admin = {"Authorization": f"Bearer {sign_in(provider, url, {**ADA, 'email': 'bo@example.com'}, None)['token']}"}
    ada = {**ADA, "groups": None}
    for change, is_let_in in [("SET max_queries = 0", False), ("RESET max_queries", True)]:
        sql = {"sql": f"ALTER USER contractors {change}"}
        assert '"exact"' in requests.post(f"{url}/v1/query", json=sql, headers=admin, timeout=60).text
        assert ("token" in sign_in(provider, url, ada, None)) == is_let_in
        assert ("token" in sign_in(provider, url, {**ada, "_claim_names": {"groups": "elsewhere"}}, {})) == is_let_in
        assert "token" in sign_in(provider, url, ada, {})


@pytest.mark.parametrize("left", [["pricing"], [], None])
def test_a_session_ends_once_the_provider_takes_one_of_its_groups(
    provider: Provider, url: str, left: list | None
) -> None:
    def status() -> int:
        assert time.monotonic() < deadline
        time.sleep(0.1)
        return requests.get(f"{url}/v1/me", headers={"Authorization": f"Bearer {session}"}, timeout=60).status_code

    provider.refresh_token, deadline = str(left), time.monotonic() + 30
    session = sign_in(provider, url, {**ADA, "groups": ["pricing", "hr"]}, {})["token"]
    while not str(provider.refresh_token).endswith("+++"):
        assert status() == 200
    provider.claims = {**ADA, "groups": left}
    while status() != 401:
        pass
    provider.refresh_token = None


def test_a_renewal_gives_no_lost_group_back(provider: Provider, url: str) -> None:
    def ask(token: str, sql: str) -> bool:
        headers = {"Authorization": f"Bearer {token}"}
        return '"exact"' in requests.post(f"{url}/v1/query", json={"sql": sql}, headers=headers, timeout=60).text

    admin = sign_in(provider, url, {**ADA, "email": "bo@example.com"}, {})["token"]
    reader = sign_in(provider, url, ADA, {})["token"]
    for sql in ("CREATE TABLE pay AS SELECT 1 AS x", "REVOKE SELECT ON pay FROM PUBLIC", "GRANT SELECT ON pay TO hr"):
        assert ask(admin, sql)
    eve, deadline = {**ADA, "email": "eve@example.com", "groups": ["pricing", "hr"]}, time.monotonic() + 30
    provider.refresh_token, provider.repeated = "eve", eve
    assert ask(sign_in(provider, url, eve, {})["token"], "CREATE VIEW hers AS SELECT x FROM pay")
    assert "token" not in sign_in(provider, url, {**eve, "groups": []}, {})
    asked = provider.renewals
    while provider.renewals < asked + 2:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert not ask(reader, "SELECT x FROM hers")
    provider.refresh_token = provider.repeated = None


@pytest.mark.parametrize("way", ["session", "nologin", "view"])
def test_W31_W33_somebody_whom_the_provider_has_disabled_loses_their_groups(
    provider: Provider, url: str, way: str
) -> None:
    def ask(token: str, sql: str) -> bool:
        headers = {"Authorization": f"Bearer {token}"}
        return '"exact"' in requests.post(f"{url}/v1/query", json={"sql": sql}, headers=headers, timeout=60).text

    admin = sign_in(provider, url, {**ADA, "email": "bo@example.com"}, {})["token"]
    reader, table = sign_in(provider, url, ADA, {})["token"], f"pay_by_{way}"
    for sql in ("CREATE TABLE {} AS SELECT 1 AS x", "REVOKE SELECT ON {} FROM PUBLIC", "GRANT SELECT ON {} TO hr"):
        assert ask(admin, sql.format(table))
    if way == "nologin":
        assert ask(admin, f'GRANT SELECT ON {table} TO "nologin@example.com"')
    provider.refresh_token = way
    cy = sign_in(provider, url, {**ADA, "email": f"{way}@example.com", "groups": ["pricing", "hr"]}, {})["token"]
    assert ask(cy, f"CREATE VIEW shared_{table} AS SELECT x FROM {table}")
    provider.refresh_token, deadline = None, time.monotonic() + 60
    while not any(token.startswith(way) for token in provider.refused):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    token, name = (cy, table) if way == "session" else (reader, f"shared_{table}")
    if way == "nologin":
        # The provider refuses alike an author who has only gone home, so a grant to their name lends until an admin ends it.
        assert ask(token, f"SELECT x FROM {name}")
        assert ask(admin, 'ALTER USER "nologin@example.com" NOLOGIN')
        assert not ask(token, f"SELECT x FROM {name}")
    deadline = time.monotonic() + 10
    while ask(cy, f"SELECT x FROM {table}"):
        assert time.monotonic() < deadline, f"{table} can still be read"
        time.sleep(0.1)
    assert not ask(token, f"SELECT x FROM {name}")
    if way == "view":
        sign_in(provider, url, {**ADA, "email": "view@example.com", "groups": ["pricing", "hr"]}, {})
        assert ask(token, f"SELECT x FROM {name}")


def is_known(url: str, token: str) -> bool:
    return requests.get(f"{url}/v1/me", headers={"Authorization": f"Bearer {token}"}, timeout=60).ok


def test_a_refusal_ends_the_sessions_up_to_its_sign_in_and_no_later_one(provider: Provider, url: str) -> None:
    dee = {**ADA, "email": "dee@example.com"}
    provider.refresh_token, provider.repeated = "dee", dee
    sessions = [sign_in(provider, url, dee, {})["token"] for _ in range(2)]
    asked, deadline = provider.renewals, time.monotonic() + 30
    while provider.renewals < asked + 2:
        assert time.monotonic() < deadline and all(is_known(url, session) for session in sessions)
    provider.refresh_token = provider.repeated = None
    later = sign_in(provider, url, dee, {})["token"]
    while any(is_known(url, session) for session in sessions):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert is_known(url, later)


def wait_for_end(url: str, session: str) -> None:
    deadline = time.monotonic() + 60
    while is_known(url, session):
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("renewal", ["no_id_token", "new_address"])
def test_a_session_ends_with_its_group_whatever_the_renewal_is_like(provider: Provider, url: str, renewal: str) -> None:
    fay = {**ADA, "email": f"{renewal}@example.com", "groups": ["pricing", "hr"]}
    provider.refresh_token, provider.renews_id_tokens = renewal, renewal != "no_id_token"
    session = sign_in(provider, url, fay, fay)["token"]
    assert is_known(url, session)
    provider.info = provider.claims = {**fay, "email": "new@example.com", "groups": ["pricing"]}
    wait_for_end(url, session)
    provider.refresh_token, provider.renews_id_tokens = None, True


def test_a_session_outlasts_its_id_token_only_while_it_is_renewed(provider: Provider, signing_in: Cluster) -> None:
    # An ID token is taken for a minute after it has expired, since clocks differ.
    url, gus = signing_in.urls[0], {**ADA, "email": "gus@example.com", "exp": int(time.time()) - 2}
    provider.refresh_token = None
    fresh, unrenewed = (sign_in(provider, url, claims, {})["token"] for claims in (ADA, gus))
    provider.refresh_token, provider.repeated = "gus", {"exp": 2**32}
    renewed = sign_in(provider, url, gus, {})["token"]
    assert [is_known(url, session) for session in (fresh, unrenewed, renewed)] == [True, False, True]
    signing_in.manage("stop", "coordinator-0")
    signing_in.manage("start", "coordinator-0")
    wait_for_end(url, renewed)
    assert is_known(url, fresh)
    provider.refresh_token = provider.repeated = None
