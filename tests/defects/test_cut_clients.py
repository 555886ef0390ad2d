"""Clients whose connections break, sign-in and certificates beside faults, and `sync` into copies. A control that fails is no expected failure."""

import contextlib
import itertools
import math
import os
import resource
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import ballpark
import flask
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import BINARY, Cluster, eventually
from test_clients_and_rights import nft  # noqa: F401
from test_connectors import Provider, connect, control, ids, is_answered, open_bug, provider, runs  # noqa: F401

Up = Callable[..., Cluster]
PAY = "SELECT x FROM pay"


@pytest.fixture(scope="module")
def cluster(module_up: Up) -> Cluster:
    return module_up("--workers 2")


def comes_about(condition: Callable[[], object], seconds: float) -> bool:
    with contextlib.suppress(AssertionError):
        return bool(eventually(condition, seconds))
    return False


def signing_in(up: Up, at: Provider, flags: str = "") -> Cluster:
    """A cluster in which the group `pricing` may sign in, and only `hr` may read the table `pay`."""
    oidc = [f"issuer={at.url}", "client-id=ballpark", "role=pricing=loader,bo@example.com=reader"]
    cluster = up(f"--workers 2 {flags} " + " ".join(f"--coordinator-flag=--oidc-{flag}" for flag in oidc))
    for sql in ("CREATE TABLE pay AS SELECT 1 AS x", "REVOKE SELECT ON pay FROM PUBLIC", "GRANT SELECT ON pay TO hr"):
        cluster.sql(sql)
    return cluster


def loses_pay(cluster: Cluster, at: Provider, who: str, change: Callable[[dict], object]) -> bool:
    """Whether a session of the group `hr` has lost the table, a few renewals after the change of its claims."""
    session = at.sign_in(cluster.urls[0], who, ["pricing", "hr"])
    control(is_answered(cluster, PAY, session))
    change(at.people[who])
    # A coordinator has heeded one renewal before it asks for the next.
    enough = at.renewals[who] + 4
    eventually(lambda: not is_answered(cluster, PAY, session) or at.renewals[who] >= enough)
    control(is_answered(cluster, PAY, cluster.token))
    return not is_answered(cluster, PAY, session)


def leave_hr(claims: dict) -> None:
    claims["groups"] = ["pricing"]


@pytest.mark.slow
def test_KH01_a_group_that_is_lost_while_the_catalog_is_away_stays_lost(up: Up, provider: Provider) -> None:  # noqa: F811
    cluster = signing_in(up, provider, "--catalog etcd")

    def leave_hr_in_an_outage(claims: dict) -> None:
        for member in ("catalog-0", "catalog-1"):
            cluster.kill(member)
        leave_hr(claims)
        await_renewals(provider, "bo", 2)
        cluster.manage("up")
        eventually(lambda: is_answered(cluster, PAY, cluster.token))

    control(loses_pay(cluster, provider, "ada", leave_hr))
    assert loses_pay(cluster, provider, "bo", leave_hr_in_an_outage)


def view_of(cluster: Cluster, at: Provider, who: str) -> Callable[[], bool]:
    """Has a member of `hr` share the table through a view. What it returns says whether a reader still gets its rows."""

    def shares() -> bool:
        return is_answered(cluster, f"SELECT x FROM pay_of_{who}", cluster.tokens["reader"])

    cluster.sql(f"CREATE VIEW pay_of_{who} AS {PAY}", token=at.sign_in(cluster.urls[0], who, ["pricing", "hr"]))
    control(shares())
    return shares


def await_renewals(at: Provider, who: str, count: int) -> None:
    enough = at.renewals[who] + count
    eventually(lambda: at.renewals[who] >= enough)


@pytest.mark.slow
def test_KH01_a_view_stops_sharing_by_a_group_that_is_lost_while_the_workers_are_away(
    up: Up,
    provider: Provider,  # noqa: F811
) -> None:
    cluster = signing_in(up, provider)

    def shares_on(who: str, paused: list[str]) -> bool:
        shares = view_of(cluster, provider, who)
        for worker in paused:
            cluster.pause(worker)
        leave_hr(provider.people[who])
        await_renewals(provider, who, 3)
        for worker in paused:
            cluster.resume(worker)
        eventually(lambda: is_answered(cluster, PAY, cluster.token))
        await_renewals(provider, who, 4)
        return shares()

    control(not shares_on("ada", []))
    assert not shares_on("bo", ["worker-0", "worker-1"])


@pytest.mark.parametrize("address", [{"email_verified": None}, {"email_verified": False}, {"email": None}])
def test_KH02_a_session_ends_with_its_group_though_the_renewal_has_no_verified_address(
    up: Up,
    provider: Provider,  # noqa: F811
    address: dict,
) -> None:
    def leave_hr_unverified(claims: dict) -> None:
        claims |= {"groups": ["pricing"], **address}
        for name in [name for name, value in address.items() if value is None]:
            del claims[name]

    cluster = signing_in(up, provider)
    control(loses_pay(cluster, provider, "ada", leave_hr))
    assert loses_pay(cluster, provider, "bo", leave_hr_unverified)


def test_KH03_a_session_ends_with_its_last_group_before_its_first_renewal(up: Up, provider: Provider) -> None:  # noqa: F811
    has_left = threading.Event()

    @provider.server.app.before_request
    def hold_the_first_renewal() -> None:
        if flask.request.form.get("refresh_token") == "bo":
            has_left.wait(60)

    def leave_all_at_once(claims: dict) -> None:
        del claims["groups"]
        has_left.set()

    def leave_all_later(claims: dict) -> None:
        eventually(lambda: provider.renewals["ada"] >= 2)
        del claims["groups"]

    cluster = signing_in(up, provider)
    control(loses_pay(cluster, provider, "ada", leave_all_later))
    assert loses_pay(cluster, provider, "bo", leave_all_at_once)


def synced_copy(cluster: Cluster, table: str, folder: Path, rows: int) -> None:
    folder.mkdir()
    pq.write_table(pa.table({"id": range(rows)}), folder / "a.parquet")
    cluster.run("sync", table, folder)
    cluster.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table}")


def has_doubles(cluster: Cluster, table: str) -> bool:
    return cluster.sql(f"SELECT COUNT(*) - COUNT(DISTINCT id) FROM {table}") != [[0]]


@pytest.mark.parametrize("failure", ["new_column", "timeout"])
def test_KH04_sync_does_not_double_a_copy_whose_rows_it_could_not_seek(
    cluster: Cluster, tmp_path: Path, failure: str
) -> None:
    def is_doubled(table: str, failure: str) -> bool:
        synced_copy(cluster, table, tmp_path / table, 300_000)
        columns = {"id": [-1], **({"fee": [5]} if failure == "new_column" else {})}
        pq.write_table(pa.table(columns), tmp_path / table / "b.parquet")
        token = cluster.issue(table, "loader")
        if failure == "timeout":
            cluster.sql(f"ALTER USER {table} SET statement_timeout = '1ms'")
        cluster.run("sync", table, tmp_path / table, "--merge-schema", token=token, check=False)
        return has_doubles(cluster, table)

    control(not is_doubled(f"no_{failure}", ""))
    assert not is_doubled(f"with_{failure}", failure)


class Relay:
    """One address before these coordinators. Each connection goes to the next of `urls`.

    `meddle` is given each request's first bytes and a piece of its reply. It may return how much of that piece gets through, and
    whether the connection is then cut, or else stays silent. Requests pass at `rate` bytes a second.
    """

    def __init__(
        self, urls: list[str], meddle: Callable[[bytes, bytes], tuple[int, bool] | None], rate: float = math.inf
    ) -> None:
        self.urls, self.meddle, self.rate = urls, meddle, rate
        self.sockets = [socket.create_server(("127.0.0.1", 0))]
        self.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.url = f"http://127.0.0.1:{self.sockets[0].getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            for number in itertools.count():
                client, _ = self.sockets[0].accept()
                port = urlsplit(self.urls[number % len(self.urls)]).port
                server, request = socket.create_connection(("127.0.0.1", port)), [b""]
                self.sockets += [client, server]
                for ends in (client, server, request, False), (server, client, request, True):
                    threading.Thread(target=self.pass_on, args=ends, daemon=True).start()

    def pass_on(self, source: socket.socket, sink: socket.socket, request: list[bytes], is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 16):
                if not is_reply and piece.startswith((b"GET /", b"POST /")):
                    request[0] = piece
                length, is_cut = is_reply and self.meddle(request[0], piece) or (None, False)
                sink.sendall(piece[:length])
                time.sleep(0 if is_reply else len(piece) / self.rate)
                if is_cut:
                    break
                if length is not None:
                    return
            sink.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for end in self.sockets:
            with end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def running(cluster: Cluster, url: str, *words: object) -> Iterator[subprocess.Popen]:
    variables = {**os.environ, "BALLPARK_URL": url, "BALLPARK_TOKEN": cluster.token}
    with subprocess.Popen(list(map(str, words)), env=variables) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("is_cut", [True, pytest.param(False, marks=pytest.mark.slow)], ids=["cut", "stalled"])
def test_KH05_sync_outlasts_a_reply_that_ends_after_its_head(cluster: Cluster, tmp_path: Path, is_cut: bool) -> None:
    pq.write_table(pa.table({"id": [1]}), tmp_path / "a.parquet")

    def goes_on(table: str, has_head: bool) -> bool:
        cluster.sql(f"CREATE TABLE {table} (id BIGINT)")
        has_struck = threading.Event()

        def meddle(request: bytes, reply: bytes) -> tuple[int, bool] | None:
            if b"/schema " not in request or has_struck.is_set():
                return None
            has_struck.set()
            return reply.index(b"\r\n\r\n") + 5 if has_head else 0, is_cut

        with (
            contextlib.closing(Relay(cluster.urls, meddle)) as relay,
            running(cluster, relay.url, BINARY, "sync", table, tmp_path, "--every", "0.2") as sync,
        ):
            control(has_struck.wait(60))
            return comes_about(lambda: sync.poll() is not None or ids(cluster, table), 45) and sync.poll() is None

    control(goes_on(f"before_head_{is_cut:d}", has_head=False))
    assert goes_on(f"after_head_{is_cut:d}", has_head=True)


def test_KH06_a_restore_opens_no_table_that_became_a_closed_dbt_model(cluster: Cluster, tmp_path: Path) -> None:
    def is_opened(table: str, model: str) -> bool:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 42 AS id")
        cluster.run("backup", tmp_path / table)
        cluster.sql(f"ALTER TABLE {table} RENAME TO {model}")
        cluster.sql(f"REVOKE SELECT ON {model} FROM PUBLIC")
        cluster.sql(f"CREATE TABLE {model}__dbt_tmp AS SELECT 1 AS id")
        cluster.sql(f"ALTER TABLE {model} RENAME TO {model}__dbt_backup")
        cluster.sql(f"ALTER TABLE {model}__dbt_tmp RENAME TO {model}")
        cluster.sql(f"DROP TABLE {model}__dbt_backup")
        cluster.run("restore", tmp_path / table, table)
        return is_answered(cluster, f"SELECT id FROM {table}", cluster.tokens["reader"])

    control(not is_opened("new_wages", "wages"))
    assert not is_opened("salaries_new", "salaries")


@pytest.mark.slow
@open_bug("KH07: a load waits for as long as any connection to its address answers /healthz")
def test_KH07_a_load_through_one_address_outlasts_a_pause_of_its_coordinator(up: Up, tmp_path: Path) -> None:
    cluster = up("--workers 2 --coordinators 2 --catalog etcd")
    pq.write_table(pa.table({"id": [1]}), file := tmp_path / "a.parquet")

    def ends(table: str, fault: Callable[[str], None]) -> bool:
        has_struck = threading.Event()

        def meddle(request: bytes, _: bytes) -> tuple[int, bool] | None:
            if b"/load?" not in request or has_struck.is_set():
                return None
            # The balancer takes it out at once, and leaves its connections alone.
            relay.urls = cluster.urls[:1]
            fault("coordinator-1")
            has_struck.set()
            return 0, fault == cluster.kill

        with (
            contextlib.closing(Relay(cluster.urls[1:], meddle)) as relay,
            running(cluster, relay.url, BINARY, "load", table, file) as load,
        ):
            control(has_struck.wait(60))
            return comes_about(lambda: load.poll() is not None, 90) and load.returncode == 0

    control(ends("killed", cluster.kill))
    cluster.start("coordinator-1")
    eventually(lambda: comes_about(lambda: is_served(cluster, cluster.urls[1]), 1))
    assert ends("paused", cluster.pause)


def is_served(cluster: Cluster, url: str) -> bool:
    with contextlib.suppress(ballpark.Error):
        return bool(ballpark.Client(url, cluster.token).query("SELECT COUNT(*) FROM killed").exact())
    return False


@pytest.mark.slow
def test_KH07_a_load_from_python_outlasts_a_connection_that_a_firewall_forgets(nft: Callable, up: Up) -> None:  # noqa: F811
    cluster = up("--workers 1")
    port = urlsplit(cluster.urls[0]).port
    nft("add table inet t\nadd chain inet t cuts { type filter hook input priority 0; }")

    def ends(table: str, verdict: str) -> bool:
        script = f"import ballpark, pyarrow; ballpark.Client().load('{table}', pyarrow.table({{'id': [1]}}))"
        script = f"import sys; sys.path[:0] = {sys.path}; {script}"
        # The load waits for its reply meanwhile.
        cluster.pause("worker-0")
        with running(cluster, cluster.urls[0], sys.executable, "-c", script) as load:
            own = eventually(lambda: lasting_client(port))
            nft("\n".join(f"add rule inet t cuts tcp {end} {own} {verdict}" for end in ("sport", "dport")))
            cluster.resume("worker-0")
            return comes_about(lambda: load.poll() is not None, 120) and load.returncode == 0

    control(ends("kept", "accept"))
    assert ends("forgotten", "drop")


def lasting_client(port: int) -> int | None:
    """The port of a connection to this one that has had nothing to send for half a second."""

    def idle() -> set[int]:
        rows = [line.split() for line in Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]]
        rows = [row for row in rows if row[2].endswith(f":{port:04X}") and row[3] == "01"]
        return {int(row[1][-4:], 16) for row in rows if int(row[4][:8], 16) == 0}

    before = idle()
    time.sleep(0.5)
    return min(before & idle(), default=None)


def certificate(folder: Path, name: str) -> str:
    request = (
        "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1"
    )
    words = [*request.split(), "-out", folder / f"{name}.pem", "-keyout", folder / f"{name}.key"]
    subprocess.run(words, check=True, capture_output=True)
    return (folder / f"{name}.pem").read_text()


def under_tls(up: Up, folder: Path) -> tuple[Cluster, int]:
    cluster = up("--workers 1")
    certificate(folder, "own")
    cluster.kill("coordinator-0")
    cluster.variables = {
        "BALLPARK_TLS_CERTIFICATE": str(folder / "own.pem"),
        "BALLPARK_TLS_KEY": str(folder / "own.key"),
    }
    cluster.start("coordinator-0")
    port = urlsplit(cluster.urls[0]).port
    eventually(lambda: shown_at(port))
    return cluster, port


def shown_at(port: int) -> str | None:
    with contextlib.suppress(OSError):
        return ssl.get_server_certificate(("127.0.0.1", port), timeout=5)
    return None


def test_KH08_a_certificate_that_is_renewed_while_files_are_short_is_shown_later(up: Up, tmp_path: Path) -> None:
    cluster, port = under_tls(up, tmp_path)
    pid = cluster.nodes["coordinator-0"]["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)

    def renew() -> str:
        renewed = certificate(tmp_path, "new")
        for kind in ("pem", "key"):
            shutil.copy(tmp_path / f"new.{kind}", tmp_path / f"own.{kind}")
        return renewed

    def meets_the_limit() -> bool:
        nonlocal renewed
        renewed, used = renew(), set(map(int, os.listdir(f"/proc/{pid}/fd")))
        # A connection takes two descriptors, and a third would read the certificate.
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (sorted(set(range(len(used) + 3)) - used)[2], limits[1]))
        shown = shown_at(port)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        return shown not in (None, renewed)

    renewed = renew()
    control(shown_at(port) == renewed)
    control(comes_about(meets_the_limit, 60))
    assert comes_about(lambda: shown_at(port) == renewed, 8)


def test_KH09_a_change_that_met_a_wrong_certificate_can_be_asked_for_again(up: Up, tmp_path: Path) -> None:
    cluster, port = under_tls(up, tmp_path)

    def runs_once_trusted(table: str, is_trusted_at_first: bool) -> bool:
        authority = tmp_path / "authority.pem"
        authority.write_text(
            (tmp_path / "own.pem").read_text() if is_trusted_at_first else certificate(tmp_path, "other")
        )
        client = ballpark.Client(f"https://127.0.0.1:{port}", cluster.token, ca=str(authority))
        change = client.query(f"CREATE TABLE {table} (id BIGINT)")
        with contextlib.suppress(ballpark.Error):
            change.exact()
        shutil.copy(tmp_path / "own.pem", authority)
        with contextlib.suppress(ballpark.Error):
            return bool(change.exact())
        return False

    control(comes_about(lambda: runs_once_trusted("IF NOT EXISTS trusted", True), 60))
    assert runs_once_trusted("doubted", False)


def test_KH10_a_message_that_fails_leaves_a_temporary_table_over_its_shared_namesake(cluster: Cluster) -> None:
    def shared_rows(table: str, first: str) -> list[int]:
        with connect(cluster) as db:
            db.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
            db.execute(f"CREATE TEMP TABLE {table} AS SELECT 2 AS id")
            control(not runs(db, f"{first}; SELECT * FROM misspelt"))
            runs(db, f"DELETE FROM {table}")
        return ids(cluster, table)

    control(shared_rows("after_a_reset", "RESET ALL") == [1])
    assert shared_rows("after_a_discard", "DISCARD ALL") == [1]


def test_KH11_a_column_of_another_schemas_table_is_not_of_its_namesake(cluster: Cluster) -> None:
    cluster.sql("CREATE SCHEMA staging")
    for table in ("public.orders", "staging.orders"):
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS id")
    control(not is_answered(cluster, "DELETE FROM staging.orders WHERE public.orders.id = 1", cluster.token))
    is_answered(cluster, "DELETE FROM orders WHERE staging.orders.id = 1", cluster.token)
    assert ids(cluster, "orders") == [1]


@pytest.mark.parametrize(
    "comments", ["-- Daily\n/* was: /* old */ SELECT 1 */", "-- Daily\r"], ids=["nested", "return"]
)
def test_KH12_a_query_behind_comments_runs_each_time(cluster: Cluster, comments: str) -> None:
    cluster.sql("CREATE OR REPLACE TABLE counted AS SELECT 1 AS id")

    def sees_a_new_row(comments: str) -> bool:
        query = ballpark.Client(cluster.urls, cluster.token).query(f"{comments}SELECT COUNT(*) FROM counted")
        before = query.exact().rows
        cluster.sql("INSERT INTO counted VALUES (2)")
        return query.exact().rows != before

    control(sees_a_new_row("/* was: /* old */ SELECT 1 */ -- Daily\n"))
    assert sees_a_new_row(comments)


def test_KH13_a_restore_gives_a_view_no_group_that_its_author_has_lost(
    up: Up,
    provider: Provider,  # noqa: F811
    tmp_path: Path,
) -> None:
    cluster = signing_in(up, provider)
    members, leavers = (view_of(cluster, provider, who) for who in ("ada", "bo"))
    cluster.run("backup", tmp_path / "backup")
    leave_hr(provider.people["bo"])
    control(comes_about(lambda: not leavers(), 60))
    for sql in ("DROP VIEW pay_of_ada", "DROP VIEW pay_of_bo", "DROP TABLE pay"):
        cluster.sql(sql)
    cluster.run("restore", tmp_path / "backup")
    control(members())
    await_renewals(provider, "bo", 3)
    assert not leavers()


@pytest.mark.slow
def test_KH14_the_work_of_an_export_stops_when_its_client_is_cut_off(nft: Callable, up: Up, tmp_path: Path) -> None:  # noqa: F811
    cluster = up("--workers 1")
    cluster.load("big", "SELECT i AS id, i % 1000 AS g FROM range(300000) r(i)")
    sql = "SELECT COUNT(*) FROM big a JOIN big b ON a.id + b.id * 3 < a.g * b.g AND md5((a.id + b.id)::TEXT) < '0'"
    port = urlsplit(cluster.urls[0]).port
    nft("add table inet t\nadd chain inet t cuts { type filter hook input priority 0; }")

    def is_busy() -> bool:
        def ticks() -> int:
            stats = (Path(f"/proc/{node['pid']}/stat").read_text() for node in cluster.nodes.values())
            return sum(int(field) for stat in stats for field in stat.rsplit(")", 1)[1].split()[11:13])

        before = ticks()
        time.sleep(1)
        return (ticks() - before) / os.sysconf("SC_CLK_TCK") > 0.2

    def stops(*words: object) -> bool:
        eventually(lambda: not is_busy())
        with running(cluster, cluster.urls[0], BINARY, *words):
            eventually(is_busy)
            nft("\n".join(f"add rule inet t cuts tcp {end} {port} drop" for end in ("sport", "dport")))
            has_stopped = comes_about(lambda: not is_busy(), 4)
        nft("flush chain inet t cuts")
        return has_stopped

    control(stops("query", sql))
    assert stops("export", sql, tmp_path / "count.parquet")


@pytest.mark.slow
def test_KH15_a_load_from_python_gets_through_a_slow_link(cluster: Cluster, tmp_path: Path) -> None:
    rows = pa.table({"id": range(1_050_000)})
    pq.write_table(rows, file := tmp_path / "rows.parquet")
    with contextlib.closing(Relay(cluster.urls, lambda *_: None, rate=100_000)) as relay, ThreadPoolExecutor() as pool:
        python = pool.submit(ballpark.Client(relay.url, cluster.token).load, "by_python", rows)
        control(cluster.run("load", "by_command", file, env={"BALLPARK_URL": relay.url}, check=False).returncode == 0)
        assert python.exception() is None
