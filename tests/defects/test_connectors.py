"""Feeds, `sync`, drivers and sign-in, each beside another feature. A control that fails is no expected failure."""

import base64
import contextlib
import datetime
import json
import os
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import ballpark
import deltalake
import flask
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import BINARY, Cluster, Refused, eventually
from werkzeug.serving import make_server


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=AssertionError)


def control(holds: object) -> None:
    if not holds:
        pytest.fail("the control has failed")


@pytest.fixture(scope="module")
def cluster(module_up: Callable[[str], Cluster]) -> Cluster:
    return module_up("--workers 2")


def ids(cluster: Cluster, table: str) -> list[int]:
    return [key for (key,) in cluster.sql(f"SELECT id FROM {table} ORDER BY id")]


def is_answered(cluster: Cluster, sql: str, token: str) -> bool:
    try:
        return cluster.last(sql, token=token)["state"] == "exact"
    except Refused:
        return False


def test_KB01_a_row_that_one_transaction_creates_and_deletes_is_gone(cluster: Cluster) -> None:
    def is_deleted_or_refused(table: str, deleting_transaction: int) -> bool:
        # The source has `status TEXT NOT NULL DEFAULT 'new'`, and logs only the key of an old row.
        changes = [
            ("c", None, {"id": 1, "status": "new"}, 1),
            ("c", None, {"id": 2, "status": "paid"}, 2),
            ("d", {"id": 2, "status": "new"}, None, deleting_transaction),
        ]
        records = "\n".join(
            json.dumps({"op": op, "before": old, "after": new, "source": {"connector": "postgresql", "txId": tx}})
            for op, old, new, tx in changes
        )
        done = cluster.run(
            "load", table, "-", "--format", "debezium", "--primary-key", "id", input=records, check=False
        )
        return done.returncode != 0 or ids(cluster, table) == [1]

    control(is_deleted_or_refused("apart", 3) and ids(cluster, "apart") == [1])
    assert is_deleted_or_refused("together", 2)


def test_KB02_sync_brings_back_an_undone_load_whose_files_it_has_followed(cluster: Cluster, tmp_path: Path) -> None:
    def after_an_undo(table: str, compacts: bool) -> list[int]:
        def sync() -> str:
            return cluster.run("sync", table, tmp_path / table, "--primary-key", "id", "--follow-deletions").stdout

        for keys in ([1, 2], [3, 4]):
            deltalake.write_deltalake(tmp_path / table, pa.table({"id": keys}), mode="append")
            (load_id,) = re.findall(r"as load (\w+)", sync())
        if compacts:
            deltalake.DeltaTable(tmp_path / table).optimize.compact()
        sync()
        # A refusal of the undo would be sound too.
        cluster.run("undo", table, load_id, check=False)
        sync()
        return ids(cluster, table)

    control(after_an_undo("as_written", compacts=False) == [1, 2, 3, 4])
    assert after_an_undo("compacted", compacts=True) == [1, 2, 3, 4]


def encoded(part: bytes) -> str:
    return base64.urlsafe_b64encode(part).decode().rstrip("=")


class Provider:
    """Each person's code, access token and refresh token is their subject. It is asked again every second."""

    def __init__(self) -> None:
        app, self.key = flask.Flask(__name__), Ed25519PrivateKey.generate()
        self.server = make_server("127.0.0.1", 0, app, threaded=True)
        self.url = f"http://127.0.0.1:{self.server.port}"
        self.people: dict[str, dict] = {}
        self.renewals: Counter[str] = Counter()
        self.renews_id_tokens = True
        endpoints = {f"{name}_endpoint": f"{self.url}/{name}" for name in ("authorization", "token", "userinfo")}
        key = {"kty": "OKP", "crv": "Ed25519", "x": encoded(self.key.public_key().public_bytes_raw())}
        discovery = {"issuer": self.url, "jwks_uri": f"{self.url}/keys", **endpoints}
        app.add_url_rule("/.well-known/openid-configuration", "discovery", lambda: discovery)
        app.add_url_rule("/keys", "keys", lambda: {"keys": [key]})
        app.add_url_rule("/userinfo", "info", lambda: self.people[flask.request.authorization.token])
        app.post("/token")(self.token)

    def token(self) -> dict:
        form = flask.request.form
        who, is_renewal = form.get("refresh_token") or form["code"], "refresh_token" in form
        tokens = {"access_token": who, "refresh_token": who, "expires_in": 1}
        claims = {"iss": self.url, "aud": "ballpark", "exp": int(time.time()) + 3600, **self.people[who]}
        signed = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
        if self.renews_id_tokens or not is_renewal:
            tokens["id_token"] = f"{signed}.{encoded(self.key.sign(signed.encode()))}"
        self.renewals[who] += is_renewal
        return tokens

    def sign_in(self, url: str, who: str, groups: list[str]) -> str:
        begun = requests.get(f"{url}/sign-in", {"console": url}, allow_redirects=False, timeout=60)
        asked = dict(parse_qsl(urlsplit(begun.headers["location"]).query))
        address = {"email": f"{who}@example.com", "email_verified": True}
        self.people[who] = {"sub": who, "nonce": asked["nonce"], "groups": groups, **address}
        reply, cookie = {"code": who, "state": asked["state"]}, {"Cookie": begun.headers["set-cookie"].split(";")[0]}
        ended = requests.get(asked["redirect_uri"], reply, headers=cookie, allow_redirects=False, timeout=60)
        return dict(parse_qsl(urlsplit(ended.headers["location"]).fragment))["token"]


@pytest.fixture
def provider() -> Iterator[Provider]:
    provider = Provider()
    threading.Thread(target=provider.server.serve_forever, daemon=True).start()
    yield provider
    provider.server.shutdown()


@pytest.mark.parametrize("renewal", ["no_id_token", "new_address"])
def test_KB03_a_session_ends_with_its_group_whatever_the_renewal_is_like(
    up: Callable[[str], Cluster], provider: Provider, renewal: str
) -> None:
    flags = [f"issuer={provider.url}", "client-id=ballpark", "role=pricing=reader"]
    cluster = up("--workers 1 " + " ".join(f"--coordinator-flag=--oidc-{flag}" for flag in flags))
    for sql in ("CREATE TABLE pay AS SELECT 1 AS x", "REVOKE SELECT ON pay FROM PUBLIC", "GRANT SELECT ON pay TO hr"):
        cluster.sql(sql)

    def loses_the_table(who: str, **changes: str) -> bool:
        session = provider.sign_in(cluster.urls[0], who, ["pricing", "hr"])
        control(is_answered(cluster, "SELECT x FROM pay", session))
        provider.people[who] |= {"groups": ["pricing"], **changes}
        # A coordinator has heeded one renewal before it asks for the next.
        enough = provider.renewals[who] + 4
        eventually(lambda: not is_answered(cluster, "SELECT x FROM pay", session) or provider.renewals[who] >= enough)
        return not is_answered(cluster, "SELECT x FROM pay", session)

    control(loses_the_table("ada"))
    provider.renews_id_tokens = renewal != "no_id_token"
    assert loses_the_table("bo", **({"email": "bo.lee@example.com"} if renewal == "new_address" else {}))


def test_KB04_a_limit_on_a_group_with_capitals_holds_or_is_refused(cluster: Cluster) -> None:
    def is_shut_out_or_refused(user: str, group: str) -> bool:
        token = cluster.run(
            "token", user, "--group", group, "--file", cluster.dir / "credentials/tokens"
        ).stdout.strip()
        eventually(lambda: is_answered(cluster, "SELECT 1", token))
        is_done = is_answered(cluster, f"ALTER USER {group} SET max_queries = 0", cluster.token)
        return not is_done or not is_answered(cluster, "SELECT 1", token)

    control(is_shut_out_or_refused("cy", "interns"))
    assert is_shut_out_or_refused("dee", "Contractors")


def test_KB05_a_table_that_is_loaded_from_an_export_has_no_hidden_default(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE TABLE fees (id BIGINT, fee BIGINT DEFAULT 5)")
    cluster.sql("INSERT INTO fees VALUES (1, 7)")
    cluster.run("export", "fees", file := tmp_path / "fees.parquet")
    cluster.run("load", "by_command", file)
    ballpark.Client(cluster.urls, cluster.token).load("by_python", pq.read_table(file))

    def omitted_fee(table: str) -> list:
        cluster.sql(f"INSERT INTO {table} (id) VALUES (2)")
        return cluster.sql(f"SELECT fee FROM {table} WHERE id = 2")

    control(omitted_fee("by_command") == [[None]])
    assert omitted_fee("by_python") == [[None]]


def test_KB06_sync_does_not_double_a_copy_that_has_a_list(cluster: Cluster, tmp_path: Path) -> None:
    def after_a_copy(table: str, tags: list) -> list[int]:
        (folder := tmp_path / table).mkdir()
        pq.write_table(pa.table({"id": [1, 2], "tags": tags}), folder / "a.parquet")
        cluster.run("sync", table, folder)
        cluster.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table}")
        cluster.run("sync", table, folder, check=False)
        return ids(cluster, table)

    control(after_a_copy("with_texts", ["a", "b"]) == [1, 2])
    assert after_a_copy("with_lists", [["a"], ["b"]]) == [1, 2]


def test_KB07_two_syncs_of_a_table_with_a_key_both_go_on(cluster: Cluster, tmp_path: Path) -> None:
    def both_go_on(table: str, key: str) -> bool:
        (folder := tmp_path / table).mkdir()
        cluster.sql(f"CREATE TABLE {table} (id BIGINT {key})")
        command = [BINARY, "sync", table, folder, "--every", "0.01"]
        variables = {**os.environ, "BALLPARK_URL": ",".join(cluster.urls), "BALLPARK_TOKEN": cluster.token}
        syncs = [subprocess.Popen(command, env=variables, stdout=subprocess.DEVNULL) for _ in range(2)]
        try:
            for number in range(40):
                (folder / ".new").write_text(f"id\n{number}\n")
                (folder / ".new").rename(folder / f"{number}.csv")
                eventually(lambda number=number: number in ids(cluster, table), every=0.01)
            return all(sync.poll() is None for sync in syncs)
        finally:
            for sync in syncs:
                sync.kill()
                sync.wait()

    control(both_go_on("unkeyed", ""))
    assert both_go_on("keyed", "PRIMARY KEY")


def connect(cluster: Cluster, token: str | None = None, coordinator: int = 0) -> psycopg.Connection:
    port = urlsplit(cluster.urls[coordinator]).port
    return psycopg.connect(host="127.0.0.1", port=port, user="any", password=token or cluster.token, autocommit=True)


def runs(connection: psycopg.Connection, sql: str) -> bool:
    with contextlib.suppress(psycopg.Error):
        return bool(connection.execute(sql))
    return False


def test_KB08_a_schema_of_another_database_is_not_dropped_here(cluster: Cluster) -> None:
    with connect(cluster) as db:
        db.execute("CREATE SCHEMA marts")
        db.execute("CREATE TABLE marts.lanes AS SELECT 1 AS id")
        control(not runs(db, "DROP TABLE staging.marts.lanes"))
        runs(db, "DROP SCHEMA staging.marts CASCADE")
        assert runs(db, "SELECT id FROM marts.lanes")


def test_KB09_a_copy_out_and_in_again_keeps_a_text_that_is_the_end_marker(cluster: Cluster) -> None:
    def copied(table: str, text: str) -> list:
        with connect(cluster) as db:
            db.execute(f"CREATE TABLE {table} (x TEXT)")
            with db.cursor().copy(f"COPY (SELECT '{text}' AS x) TO STDOUT (FORMAT csv)") as out:
                data = b"".join(out)
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as back:
                back.write(data)
        return cluster.sql(f"SELECT x FROM {table}")

    control(copied("other_text", "\\d") == [["\\d"]])
    assert copied("end_marker", "\\.") == [["\\."]]


def test_KB10_no_other_version_is_read_in_the_place_of_one_that_is_named(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE versioned AS SELECT 1 AS id")
    version = cluster.last("SELECT id FROM versioned")["snapshot"]
    cluster.sql("INSERT INTO versioned VALUES (2)")
    control(ids(cluster, f"versioned AT (VERSION => {version})") == [1])
    with contextlib.suppress(Refused):
        assert ids(cluster, f"versioned WITH (VERSION = {version})") == [1]


def test_KB11_a_table_that_is_committed_can_be_read(cluster: Cluster) -> None:
    def is_read_or_refused(schema: str, meanwhile: str) -> bool:
        with connect(cluster) as db, connect(cluster) as other:
            db.execute(f"CREATE SCHEMA {schema}")
            db.execute("BEGIN")
            db.execute(f"CREATE TABLE {schema}.t AS SELECT 1 AS id")
            runs(other, meanwhile)
            return not runs(db, "COMMIT") or runs(db, f"SELECT id FROM {schema}.t")

    control(is_read_or_refused("kept", "SELECT 1"))
    assert is_read_or_refused("dropped", "DROP SCHEMA dropped")


def test_KB12_a_load_is_found_under_the_name_that_it_was_given(cluster: Cluster) -> None:
    def is_found_or_refused(table: str) -> bool:
        done = cluster.run("load", table, "-", input="id\n1\n", check=False)
        return done.returncode != 0 or is_answered(cluster, f"SELECT id FROM {table}", cluster.token)

    cluster.sql("CREATE SCHEMA eu")
    control(is_found_or_refused("eu.sales"))
    assert is_found_or_refused("public.sales")


@pytest.mark.parametrize("way", ["frame", "parameter"])
def test_KB13_an_instant_that_passes_through_python_keeps_its_day(cluster: Cluster, way: str) -> None:
    client, original, copy = ballpark.Client(cluster.urls, cluster.token), f"before_{way}", f"after_{way}"
    cluster.sql(f"CREATE TABLE {original} AS SELECT TIMESTAMPTZ '2026-03-01 20:00:00+00' AS z")
    if way == "frame":
        client.load(copy, client.query(f"SELECT z FROM {original}").exact().to_arrow())
    else:
        instant = datetime.datetime(2026, 3, 1, 20, tzinfo=datetime.timezone.utc)
        client.query(f"CREATE TABLE {copy} AS SELECT $1 AS z", [instant]).exact()
    with connect(cluster) as db:
        db.execute("SET TimeZone = 'Asia/Tokyo'")
        control(db.execute(f"SELECT z::DATE FROM {original}").fetchall() == [(datetime.date(2026, 3, 2),)])
        assert db.execute(f"SELECT z::DATE FROM {copy}").fetchall() == [(datetime.date(2026, 3, 2),)]


def test_KB14_a_rollback_leaves_a_temporary_table_over_its_shared_namesake(cluster: Cluster) -> None:
    def shared_rows(table: str, taken_back: str) -> list[int]:
        with connect(cluster) as db:
            db.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
            db.execute(f"CREATE TEMP TABLE {table} AS SELECT 2 AS id")
            for sql in ("BEGIN", taken_back, "ROLLBACK", f"DELETE FROM {table}"):
                runs(db, sql)
        return ids(cluster, table)

    control(shared_rows("after_a_reset", "RESET ALL") == [1])
    assert shared_rows("after_a_discard", "DISCARD ALL") == [1]


def test_KB15_create_on_public_is_given_or_refused(cluster: Cluster) -> None:
    with connect(cluster) as admin, connect(cluster, cluster.tokens["reader"]) as reader:

        def is_given_or_refused(schema: str) -> bool:
            is_granted = runs(admin, f"GRANT CREATE ON SCHEMA {schema} TO reader")
            return not is_granted or runs(reader, f"CREATE TABLE {schema}.own AS SELECT 1 AS id")

        admin.execute("CREATE SCHEMA sandbox")
        control(is_given_or_refused("sandbox") and ids(cluster, "sandbox.own") == [1])
        assert is_given_or_refused("public")


def test_KB16_one_backup_by_a_late_clock_costs_no_version(cluster: Cluster, tmp_path: Path) -> None:
    places = [Path("/usr/lib"), Path(__file__).parents[2] / ".tools/debian/usr/lib"]
    library = next(it for place in places for it in place.glob("*/faketime/libfaketimeMT.so.1"))
    cluster.sql("CREATE TABLE nightly (id BIGINT)")

    def versions_after(place: Path, third_clock: str) -> int:
        for clock in ("+0d", "+0d", third_clock, "+0d"):
            cluster.sql("INSERT INTO nightly VALUES (1)")
            variables = {"LD_PRELOAD": str(library), "FAKETIME": clock, "DONT_FAKE_MONOTONIC": "1"}
            cluster.run("backup", place, env=variables, check=clock == "+0d")
        return len(re.findall(r"^\d+ ", cluster.run("restore", place, "--list").stdout, re.MULTILINE))

    control(versions_after(tmp_path / "on_time", "+0d") == 4)
    # The late one may be refused.
    assert versions_after(tmp_path / "late", "-40d") >= 3


@pytest.mark.parametrize(
    "subquery",
    ["SELECT 1 FROM refunds {name}", "WITH {name} AS (SELECT id FROM refunds) SELECT 1 FROM {name}"],
    ids=["alias", "with"],
)
def test_KB17_a_column_with_its_schema_is_of_the_stored_table(cluster: Cluster, subquery: str) -> None:
    def left_by(name: str) -> list[int]:
        cluster.sql("CREATE OR REPLACE TABLE orders AS SELECT * FROM (VALUES (1), (2)) v (id)")
        cluster.sql("CREATE OR REPLACE TABLE refunds AS SELECT 2 AS id")
        exists = f"EXISTS ({subquery.format(name=name)} WHERE {name}.id = public.orders.id)"
        is_answered(cluster, f"DELETE FROM public.orders WHERE {exists}", cluster.token)
        return ids(cluster, "orders")

    control(left_by("refunded") == [1])
    # It may be refused, as it is in any other schema.
    assert left_by("orders") in ([1], [1, 2])


def test_KB18_a_repeated_change_does_not_reach_the_namesake_of_a_lost_temporary_table(
    up: Callable[[str], Cluster],
) -> None:
    cluster = up("--workers 2 --coordinators 2 --catalog etcd")

    def shared_rows(table: str, first: str) -> list[int]:
        with connect(cluster, coordinator=1) as db:
            db.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
            db.execute(f"CREATE TEMP TABLE {table} AS SELECT 2 AS id")
            (temporary,) = [name for name, *_ in cluster.sql("SHOW TABLES") if name.endswith(f".{table}")]
            cluster.pause("coordinator-1")
            # As the other coordinator does by itself after two minutes.
            cluster.sql(f'DROP TABLE "{temporary}"')
            db.pgconn.send_query(f"{first} FROM {table}".encode())
            db.pgconn.flush()
            cluster.resume("coordinator-1")
            while db.pgconn.get_result():
                pass
            runs(db, f"DELETE FROM {table}")
        return ids(cluster, table)

    control(shared_rows("after_a_query", "SELECT id") == [1])
    # The coordinator may learn of the loss before it reads the statement.
    assert all(shared_rows(f"after_change_{trial}", "DELETE") == [1] for trial in range(12))


def test_KB19_sync_does_not_double_a_table_that_was_cleaned_up(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("id\n1\n2\n3\n")
    (tmp_path / "b.csv").write_text("id\n4\n5\n")

    def has_no_row_twice(table: str, left_out: int) -> bool:
        cluster.run("sync", table, tmp_path)
        cluster.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table} WHERE id <> {left_out}")
        cluster.run("sync", table, tmp_path, check=False)
        return len(rows := ids(cluster, table)) == len(set(rows))

    control(has_no_row_twice("without_a_later_row", 4))
    assert has_no_row_twice("without_the_first_row", 1)


def test_KB20_whoever_dropped_their_own_table_can_bring_it_back(cluster: Cluster) -> None:
    cluster.sql("CREATE SCHEMA drafts")
    cluster.sql("GRANT CREATE ON SCHEMA drafts TO reader, loader")

    def comes_back(user: str) -> bool:
        with connect(cluster, cluster.tokens[user]) as db:
            db.execute(f"CREATE TABLE drafts.of_{user} AS SELECT 1 AS id")
            db.execute(f"DROP TABLE drafts.of_{user}")
            return runs(db, f"UNDROP TABLE drafts.of_{user}")

    control(comes_back("loader"))
    assert comes_back("reader")


@pytest.mark.parametrize(
    "copy", ["INSERT INTO {} SELECT id FROM secret", "CREATE OR REPLACE TABLE {} AS SELECT id FROM secret"]
)
def test_KB21_an_admins_copy_gives_closed_rows_no_reader_through_a_private_table(cluster: Cluster, copy: str) -> None:
    cluster.sql("CREATE OR REPLACE TABLE secret AS SELECT 42 AS id")
    cluster.sql("REVOKE SELECT ON secret FROM PUBLIC")
    cluster.sql("CREATE OR REPLACE TABLE notes (id BIGINT)")
    with connect(cluster) as admin, connect(cluster, cluster.tokens["reader"]) as reader:
        reader.execute("CREATE OR REPLACE TABLE private.notes (id BIGINT)")

        def leaks(as_admin: str, as_reader: str) -> bool:
            runs(admin, copy.format(as_admin))
            return runs(reader, sql := f"SELECT id FROM {as_reader}") and reader.execute(sql).fetchall() == [(42,)]

        control(not leaks("notes", "notes"))
        assert not leaks('"private:reader".notes', "private.notes")


def test_KB22_sync_applies_a_feeds_files_in_the_order_of_their_names(cluster: Cluster, tmp_path: Path) -> None:
    def stale_keys(table: str, *flags: str) -> list[int]:
        (folder := tmp_path / table).mkdir()
        # A long folder is read in many calls, and in no order.
        for number in range(20_000):
            (folder / f"_{number}").touch()
        cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
        command = ["sync", table, folder, "--upsert", *flags]
        is_done, written = threading.Event(), [0]

        def write_in_order() -> None:
            while not is_done.wait(0.005) and written[0] < 3000:
                for version in (1, 2):
                    (folder / ".new").write_text(f"id,v\n{written[0]},{version}\n")
                    (folder / ".new").rename(folder / f"{written[0]:06}-{version}.csv")
                written[0] += 1

        (writer := threading.Thread(target=write_in_order)).start()
        try:
            eventually(lambda: written[0])
            for _ in range(8):
                cluster.run(*command, check=False)
        finally:
            is_done.set()
            writer.join()
        # To refuse a file that comes too late would be sound.
        is_refused = cluster.run(*command, check=False).returncode != 0
        return [] if is_refused else ids(cluster, f"{table} WHERE v = 1")

    control(not stale_keys("by_version", "--version-column", "v") and ids(cluster, "by_version"))
    assert not stale_keys("by_name")


@pytest.mark.parametrize(
    "way_back",
    ["RESTORE TABLE {table} TO VERSION AS OF {version}", "DROP TABLE {table}; UNDROP TABLE {table}"],
    ids=["restore", "undrop"],
)
def test_KB23_an_undone_replacement_gives_a_restored_table_its_files_back(
    cluster: Cluster, tmp_path: Path, way_back: str
) -> None:
    def after_an_undo(table: str, earlier: str) -> list[int]:
        (folder := tmp_path / table).mkdir()
        (folder / "a.csv").write_text("id\n1\n2\n")
        (folder / "b.csv").write_text("id\n3\n4\n")
        cluster.run("sync", table, folder)
        version = cluster.last(f"SELECT id FROM {table}")["snapshot"]
        cluster.sql(f"UPDATE {table} SET id = id WHERE id = 4")
        cluster.run("query", input=earlier.format(table=table, version=version))
        (folder / "a.csv").write_text("id\n1\n7\n")
        (load_id,) = re.findall(r"as load (\w+)", cluster.run("sync", table, folder, "--follow-deletions").stdout)
        cluster.run("undo", table, load_id, check=False)
        cluster.run("sync", table, folder, "--follow-deletions")
        return ids(cluster, table)

    name = way_back.split()[0].lower()
    control(after_an_undo(f"without_{name}", "SELECT 1") == [1, 3, 4, 7])
    assert after_an_undo(f"with_{name}", way_back) == [1, 3, 4, 7]
