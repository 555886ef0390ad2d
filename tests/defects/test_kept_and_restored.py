"""What the operator's tools do with earlier versions, deleted keys, schemas and backups that have versions."""

import contextlib
import io
import json
import os
import re
import shutil
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from harness import BINARY, Refused, eventually

SMALL = "--workers 1 --partitions 1"


def status(cluster):
    return json.loads(cluster.run("status", "--json").stdout)


def issue(cluster, user, *groups):
    flags = [word for group in groups for word in ("--group", group)]
    return cluster.run(
        "token", user, "--role", "reader", *flags, "--file", cluster.dir / "credentials/tokens"
    ).stdout.strip()


def version_of(cluster, table):
    return cluster.last(f"SELECT COUNT(*) FROM {table}")["snapshot"]


def files_of(cluster, worker):
    return set(os.listdir(Path(cluster.nodes[worker]["data_dir"]) / "segments"))


def zones_of(cluster):
    return [[it["name"] for it in status(cluster)["workers"] if it["zone"] == f"zone-{n}"] for n in (0, 1)]


def replace_disk(cluster, worker):
    """Returns once the new disk has all that the old one had, or else repair has had its time and `status` says that all is well."""
    had = files_of(cluster, worker)
    cluster.kill(worker)
    shutil.rmtree(cluster.nodes[worker]["data_dir"])
    cluster.start(worker)
    with contextlib.suppress(AssertionError):
        eventually(lambda: files_of(cluster, worker) >= had, seconds=20)
    eventually(lambda: "Every segment has all its copies" in cluster.run("status").stdout)


def feed(cluster, table, rows, *flags):
    words = ["--format=csv", "--version-column=version", "--operation-column=op", *flags]
    cluster.run("load", table, "-", *words, input=f"id,version,op\n{rows}\n")


def can_read(cluster, table, token):
    try:
        return bool(cluster.sql(f"SELECT * FROM {table}", token=token))
    except Refused:
        return False


def close(cluster, table, *readers):
    cluster.sql(f"REVOKE SELECT ON {table} FROM PUBLIC")
    for reader in readers:
        cluster.sql(f"GRANT SELECT ON {table} TO {reader}")


def kill_after(step, cluster, *words):
    """Runs a command through a proxy that withholds the reply to the request whose path matches `step`, and kills it then."""
    is_done, port = threading.Event(), int(cluster.urls[0].rsplit(":", 1)[1])

    def relay(source, sink, is_step, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_request and re.search(step, data[:200]):
                    is_step.set()
                if not is_request and is_step.is_set():
                    return is_done.set()
                sink.sendall(data)

    def serve(listener):
        with contextlib.suppress(OSError):
            while True:
                client, server, is_step = (
                    listener.accept()[0],
                    socket.create_connection(("127.0.0.1", port)),
                    threading.Event(),
                )
                for arguments in (client, server, is_step, True), (server, client, is_step, False):
                    threading.Thread(target=relay, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        variables = {"BALLPARK_URL": f"http://127.0.0.1:{listener.getsockname()[1]}", "BALLPARK_TOKEN": cluster.token}
        with subprocess.Popen(
            [BINARY, *map(str, words)], env={**os.environ, **variables}, stdout=subprocess.DEVNULL
        ) as command:
            is_done.wait(60)
            command.kill()
    assert is_done.is_set()


class Store:
    """A mock of `s3://lake` on loopback. `hold` sees each request, and the first that it picks arrives only at `let_go`."""

    def __init__(self):
        import boto3
        from moto.moto_server.werkzeug_app import create_backend_app
        from werkzeug.serving import make_server

        self.app, self.hold, self.held, self.is_over = create_backend_app("s3"), None, None, threading.Event()
        self.one_at_a_time = threading.Lock()
        self.server = make_server("127.0.0.1", 0, self.answer, threaded=True)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        url, keys = (
            f"http://127.0.0.1:{self.server.port}",
            {"aws_access_key_id": "dummy", "aws_secret_access_key": "dummy"},
        )
        self.variables = {name.upper(): value for name, value in keys.items()}
        self.variables.update(
            AWS_ENDPOINT_URL=url, AWS_METADATA_ENDPOINT=url, AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true"
        )
        self.client = boto3.client("s3", "us-east-1", endpoint_url=url, **keys)
        self.client.create_bucket(Bucket="lake")

    def answer(self, environ, respond):
        from werkzeug.wrappers import Request, Response

        request = Request(environ)
        environ = {**environ, "wsgi.input": io.BytesIO(request.get_data())}
        environ.pop("werkzeug.request", None)
        if self.hold and self.held is None and self.hold(request):
            self.held = environ
            self.is_over.wait()
            return Response(status=503)(environ, respond)
        with self.one_at_a_time:
            return Response.from_app(self.app, environ, buffered=True)(environ, respond)

    def let_go(self):
        from werkzeug.wrappers import Response

        if self.held:
            Response.from_app(self.app, self.held, buffered=True)


@pytest.fixture
def store():
    from moto.s3.models import s3_backends

    store = Store()
    yield store
    store.is_over.set()
    store.server.shutdown()
    s3_backends.reset()


FAULTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
static int is_on(const char *fault) { return getenv(fault) && !access(getenv(fault), F_OK); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = REAL(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME && is_on("CLOCK_BEHIND")) time->tv_sec -= 40 * 86400;
    return outcome;
}

static void wait_if_mirror(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/catalog/"))
        while (is_on("SLOW_MIRROR")) usleep(50000);
}

int fsync(int file) { wait_if_mirror(file); return REAL(fsync)(file); }
int fdatasync(int file) { wait_if_mirror(file); return REAL(fdatasync)(file); }
"""


def fault(name, folder):
    """The variables under which a process has the fault, and the file that turns it on by being there. The clock is then 40 days behind."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", folder / "faults.so", "-x", "c", "-", "-ldl"],
        input=FAULTS,
        text=True,
        check=True,
    )
    return {"LD_PRELOAD": str(folder / "faults.so"), name: str(folder / name)}, folder / name


def restart(cluster, name, variables=None, flags=None):
    if variables is None:
        variables = {}
    if cluster.alive(name):
        cluster.manage("stop", name)
    if flags is not None:
        described = json.loads((cluster.dir / "cluster.json").read_text())
        next(node for node in described["nodes"] if node["name"] == name)["flags"] = flags
        (cluster.dir / "cluster.json").write_text(json.dumps(described))
    cluster.variables = variables
    cluster.start(name)
    cluster.variables = {}


def answer(cluster, sql, **options):
    """`None` while there is no exact one."""
    with contextlib.suppress(Refused, OSError, AssertionError):
        return cluster.sql(sql, **options)


def test_JO01_the_version_before_a_restore_is_copied_again_after_a_disk_is_lost(up):
    cluster = up("--workers 2 --copies 2 --partitions 2")
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    too_early = version_of(cluster, "t")
    cluster.load("t", "SELECT i AS id FROM range(1000, 300000) r(i)")
    whole = version_of(cluster, "t")
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {too_early}")

    for worker in "worker-0", "worker-1":
        replace_disk(cluster, worker)
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {whole}")
    cluster.check("SELECT COUNT(*), SUM(id) FROM t")


def test_JO02_a_restore_keeps_the_keys_that_had_been_deleted_by_its_version(up):
    cluster = up(SMALL)
    feed(cluster, "t", "1,1,u", "--primary-key=id")
    feed(cluster, "t", "5,9,d")
    before_the_mistake = version_of(cluster, "t")
    cluster.sql("UPDATE t SET version = 0")
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {before_the_mistake}")

    feed(cluster, "t", "5,8,u")
    assert cluster.sql("SELECT id FROM t") == [[1]]


def test_JO03_retiring_workers_that_are_paused_do_not_leave_with_the_last_copies_of_a_dropped_table(up):
    history = "--coordinator-flag=--history-seconds=1 --coordinator-flag=--versions-seconds=86400"
    cluster, old = (
        up(f"--workers 2 --copies 2 --partitions 32 {history} --coordinator-flag=--repair-rate=1"),
        ["worker-0", "worker-1"],
    )
    cluster.load("t", "SELECT i AS id FROM range(2000000) r(i)", "--shard-key id")
    cluster.sql("DROP TABLE t")
    for _ in old:
        cluster.manage("add")
    for worker in old:
        cluster.run("retire", worker)

    def listed():
        return [it["name"] for it in status(cluster)["workers"] if it["name"] in old]

    eventually(lambda: len(files_of(cluster, "worker-2")) >= 6 or not listed())
    for worker in filter(cluster.alive, old):
        cluster.pause(worker)
    with contextlib.suppress(AssertionError):
        eventually(lambda: not listed(), seconds=8)
    for worker in filter(cluster.alive, old):
        cluster.resume(worker)

    eventually(lambda: not listed(), seconds=90)
    for worker in filter(cluster.alive, old):
        cluster.kill(worker)
    cluster.sql("UNDROP TABLE t")
    cluster.check("SELECT COUNT(*), SUM(id) FROM t")


def test_JO04_a_table_that_is_restored_under_a_used_name_gets_no_new_reader(up, tmp_path):
    cluster = up(SMALL)
    for table, readers in ("payroll", "hr"), ("minutes", "board"):
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS secret")
        close(cluster, table, readers)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "payroll", "--as", "scratch")
    cluster.sql("DROP TABLE scratch")

    cluster.run("restore", tmp_path / "backup", "minutes", "--as", "scratch", check=False)
    assert not can_read(cluster, "scratch", issue(cluster, "bob", "hr"))


def test_JO05_a_restore_under_another_name_does_not_open_a_table_that_has_since_been_closed(up, tmp_path):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE customers AS SELECT 1 AS secret")
    cluster.run("backup", tmp_path / "backup")
    close(cluster, "customers")

    cluster.run("restore", tmp_path / "backup", "customers", "--as", "customers_on_monday", check=False)
    assert not can_read(cluster, "customers_on_monday", issue(cluster, "bob"))


def test_JO06_a_restore_of_another_table_is_not_taken_for_the_rest_of_one_that_was_broken_off(up, tmp_path):
    cluster = up(SMALL)
    for table in "lanes", "payroll":
        cluster.sql(f"CREATE TABLE {table} AS SELECT '{table}' AS what")
    close(cluster, "payroll")
    cluster.run("backup", tmp_path / "backup")
    kill_after(b"/unfinished%20restore/load", cluster, "restore", tmp_path / "backup", "lanes", "--as", "scratch")

    cluster.run("restore", tmp_path / "backup", "payroll", "--as", "scratch", check=False)
    assert not can_read(cluster, "scratch", issue(cluster, "bob"))


def test_JO07_a_restore_does_not_open_a_schema_that_the_new_cluster_has_closed(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    for each in cluster, other:
        each.sql("CREATE SCHEMA hr")
    cluster.sql("CREATE TABLE hr.pay AS SELECT 1 AS secret")
    cluster.sql("GRANT SELECT ON hr.pay TO auditors")
    cluster.run("backup", tmp_path / "backup")
    other.sql("REVOKE SELECT ON ALL TABLES IN SCHEMA hr FROM PUBLIC")

    other.run("restore", tmp_path / "backup", check=False)
    assert not can_read(other, "hr.pay", issue(other, "bob"))


def test_JO08_a_removal_that_timed_out_takes_no_file_of_a_later_version(up, store):
    cluster, variables = up(SMALL), {**store.variables, "AWS_TIMEOUT": "2s"}
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    cluster.sql("CREATE TABLE other AS SELECT 1 AS id")
    back_up = ["backup", "s3://lake/backup", "--keep-days", "0"]
    cluster.run(*back_up, env=variables)
    cluster.sql("DROP TABLE t")
    store.hold = lambda request: (
        request.method in ("POST", "DELETE") and ".segment" in request.path + request.get_data(as_text=True)
    )
    cluster.run(*back_up, env=variables, check=False)
    cluster.sql("UNDROP TABLE t")
    cluster.run(*back_up, env=variables)

    store.let_go()
    cluster.run("restore", "s3://lake/backup", "t", "--as", "restored", env=variables)


def test_JO09_a_backup_is_restored_whatever_the_quota_for_private_tables(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    cluster.sql("CREATE TABLE private.notes AS SELECT 1 AS id")
    cluster.sql("CREATE TABLE quotes AS SELECT 2 AS id")
    cluster.sql("ALTER USER ALL SET private_quota = 0")
    cluster.run("backup", tmp_path / "backup")

    other.run("restore", tmp_path / "backup")
    assert other.sql("SELECT * FROM private.notes, quotes") == [[1, 2]]


def test_JO10_a_restore_that_was_broken_off_is_finished_by_the_same_command_after_the_next_backup(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    for table in "credits", "debits":
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS amount")
    version = re.search(r"snapshot (\d+)", cluster.run("backup", tmp_path / "backup").stdout)[1]
    kill_after(b"/credits/load", other, "restore", tmp_path / "backup")
    for table in "credits", "debits":
        cluster.sql(f"INSERT INTO {table} VALUES (2)")
    cluster.run("backup", tmp_path / "backup")

    again = other.run("restore", tmp_path / "backup", check=False)
    if again.returncode != 0:
        assert f"--version {version}" in again.stderr
        other.run("restore", tmp_path / "backup", "--version", version)
    assert other.sql("SELECT * FROM credits ORDER BY 1") == other.sql("SELECT * FROM debits ORDER BY 1")


def test_JO11_a_restore_that_is_given_up_leaves_no_deleted_keys_for_the_next_table_of_that_name(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    feed(cluster, "t", "1,100,u\n2,100,u", "--primary-key=id")
    feed(cluster, "t", "2,101,d")
    cluster.run("backup", tmp_path / "backup")
    kill_after(b"deleted.*keys.*/load", other, "restore", tmp_path / "backup")
    for name, *_ in other.sql("SHOW TABLES"):
        if name.startswith("unfinished restore") or name == "t":
            other.sql(f'DROP TABLE "{name}"')

    try:
        feed(other, "t", "1,1,u\n2,1,u", "--primary-key=id")
    except AssertionError as refusal:
        assert "(deleted keys)" in str(refusal)
    else:
        assert other.sql("SELECT id FROM t ORDER BY id") == [[1], [2]]


def test_JO12_one_backup_by_a_clock_that_is_behind_does_not_get_the_earlier_versions_pruned(up, tmp_path):
    cluster, (variables, switch) = up(SMALL), fault("CLOCK_BEHIND", tmp_path)
    for table in "customers", "lanes":
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS id")
    version = re.search(r"snapshot (\d+)", cluster.run("backup", tmp_path / "backup").stdout)[1]
    cluster.sql("DROP TABLE customers")
    switch.touch()
    cluster.run("backup", tmp_path / "backup", env=variables, check=False)
    cluster.sql("INSERT INTO lanes VALUES (2)")
    cluster.run("backup", tmp_path / "backup")

    cluster.run("restore", tmp_path / "backup", "customers", "--version", version)


def test_JO13_a_table_that_is_dropped_while_a_clock_is_behind_can_be_brought_back(up, tmp_path):
    cluster, (variables, switch) = up(SMALL), fault("CLOCK_BEHIND", tmp_path)
    restart(cluster, "coordinator-0", variables)
    eventually(lambda: answer(cluster, "CREATE TABLE IF NOT EXISTS customers AS SELECT 1 AS id"))
    switch.touch()
    cluster.sql("DROP TABLE customers")
    switch.unlink()

    with contextlib.suppress(AssertionError):
        eventually(lambda: not answer(cluster, "DESCRIBE HISTORY customers"), seconds=15)
    cluster.sql("UNDROP TABLE customers")


def test_JO14_a_load_outlives_one_of_two_zones_though_the_other_was_slow(up, tmp_path):
    cluster, (variables, switch) = up("--workers 4 --zones 2 --copies 2 --partitions 2"), fault("SLOW_MIRROR", tmp_path)
    lost, slow = zones_of(cluster)
    cluster.sql("CREATE TABLE t (id BIGINT)")
    for name in slow:
        restart(cluster, name, variables)
    eventually(
        lambda: all(it["up"] for it in status(cluster)["workers"]) and answer(cluster, "INSERT INTO t VALUES (0)")
    )
    switch.touch()
    acknowledged = [n for n in range(1, 4) if answer(cluster, f"INSERT INTO t VALUES ({n})", seconds=8)]

    for name in "coordinator-0", *lost:
        cluster.kill(name)
    for folder in {cluster.dir / "catalog", *(cluster.nodes[name]["data_dir"] for name in ("coordinator-0", *lost))}:
        shutil.rmtree(folder, ignore_errors=True)
    switch.unlink()
    restart(cluster, "coordinator-0", flags=["--trust-catalog"])
    for name in slow:
        restart(cluster, name)
    assert {id for [id] in eventually(lambda: answer(cluster, "SELECT id FROM t"))} >= {0, *acknowledged}


def test_JO15_earlier_versions_are_spread_over_the_zones_like_any_rows(up):
    cluster = up("--workers 6 --zones 2 --copies 2 --partitions 2")
    lost, away = zones_of(cluster)
    eventually(lambda: "new replica set" in cluster.log("coordinator-0"))
    for name in away:
        cluster.kill(name)
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    whole = version_of(cluster, "t")
    cluster.sql("DELETE FROM t")
    for name in away:
        cluster.start(name)

    def files_in(zone):
        return set().union(*(files_of(cluster, name) for name in zone))

    with contextlib.suppress(AssertionError):
        eventually(lambda: files_in(away) >= files_in(lost), seconds=20)
    eventually(lambda: "Every segment has all its copies" in cluster.run("status").stdout)
    for name in lost:
        cluster.kill(name)
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {whole}")
    cluster.check("SELECT COUNT(*), SUM(id) FROM t")


def test_JO16_a_restore_of_a_named_version_never_brings_a_later_one(up, store):
    cluster, place = up(SMALL), "s3://lake/backup"
    cluster.sql("CREATE TABLE t AS SELECT 0 AS n")

    def back_up():
        return re.search(r"snapshot (\d+)", cluster.run("backup", place, env=store.variables).stdout)[1]

    for nth in range(1, 6):
        version, reads = back_up(), []
        cluster.sql(f"UPDATE t SET n = {nth}")

        def back_up_first(request, reads=reads, nth=nth):
            reads.extend([request] if request.path.endswith("backup.json") else [])
            if len(reads) == nth:
                store.hold = None
                back_up()

        store.hold = back_up_first
        restore = cluster.run(
            "restore", place, "t", "--version", version, "--as", f"t{nth}", env=store.variables, check=False
        )
        store.hold = None
        assert restore.returncode != 0 or cluster.sql(f"SELECT n FROM t{nth}") == [[nth - 1]]


def test_JO18_segments_are_split_after_a_growth_though_a_projections_partner_keeps_being_updated(up):
    cluster, is_over = up("--workers 2 --partitions 2"), threading.Event()
    cluster.load(
        "events", "SELECT i AS id, i % 1000 AS lane, hash(i) % 1000 AS fee FROM range(5000000) r(i)", "--shard-key id"
    )
    cluster.load("lanes", "SELECT i AS lane, i % 7 AS toll FROM range(1000) r(i)")
    cluster.sql(
        "CREATE PROJECTION p WITH (shard_key = lane) AS SELECT e.lane, e.fee, l.toll FROM events e LEFT JOIN lanes l ON l.lane = e.lane"
    )

    def keep_updating():
        while not is_over.wait(0.02):
            cluster.sql("UPDATE lanes SET toll = toll + 1 WHERE lane = 1")

    updating = threading.Thread(target=keep_updating)
    updating.start()
    try:
        cluster.run("grow", 8)
        eventually(lambda: status(cluster)["segments_to_split"] == 0, seconds=45)
    finally:
        is_over.set()
        updating.join()


@pytest.mark.parametrize("how", ["by_name", "closed_by_default"])
def test_JO19_a_schema_that_was_closed_is_restored_closed(up, tmp_path, how):
    cluster, other = up(SMALL), up(SMALL)
    for statement in (
        "CREATE SCHEMA hr",
        "REVOKE SELECT ON ALL TABLES IN SCHEMA hr FROM PUBLIC",
        "CREATE TABLE hr.pay AS SELECT 1 AS secret",
    ):
        cluster.sql(statement)
    cluster.run("backup", tmp_path / "backup")
    if how == "closed_by_default":
        close(other, "ALL TABLES", "analysts")
    other.run("restore", tmp_path / "backup", *["hr.pay"] * (how == "by_name"))

    other.sql("CREATE TABLE hr.bonus AS SELECT 1 AS secret")
    assert not can_read(other, "hr.bonus", issue(other, "bob", "analysts"))


def test_JO20_a_restore_does_not_bring_back_the_retention_of_a_table_that_was_replaced(up):
    cluster = up(SMALL)
    cluster.load("visits", "SELECT DATE '2026-01-01' + i::INTEGER AS day FROM range(100) r(i)", "--time-column day")
    whole = version_of(cluster, "visits")
    cluster.sql("ALTER TABLE visits SET (retention = '10 days')")
    eventually(lambda: cluster.sql("SELECT COUNT(*) FROM visits") != [[100]])
    cluster.sql("CREATE OR REPLACE TABLE visits WITH (time_column = day) AS SELECT * FROM visits")
    cluster.sql("ALTER TABLE visits SET (retention = '10 years')")
    described = cluster.sql("DESCRIBE visits")

    cluster.sql(f"RESTORE TABLE visits TO VERSION AS OF {whole}")
    if cluster.sql("DESCRIBE visits") != described:
        eventually(lambda: cluster.sql("SELECT COUNT(*) FROM visits") != [[100]])
    cluster.check("SELECT COUNT(*) FROM visits")


def test_JO21_a_load_counts_once_after_its_undo_has_been_taken_back(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT 1 AS id")
    file = cluster.load("t", "SELECT 2 AS id", "--load-id tuesday")
    whole = version_of(cluster, "t")
    cluster.run("undo", "t", "tuesday")
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {whole}")

    cluster.run("load", "t", file, "--load-id", "tuesday", check=False)
    cluster.check("SELECT id FROM t")


def test_JO22_an_undo_whose_coordinator_is_killed_leaves_no_key_barred(up, tmp_path):
    cluster, (variables, switch) = up(SMALL), fault("SLOW_MIRROR", tmp_path)
    restart(cluster, "worker-0", variables)
    feed(cluster, "t", "1,1,u\n2,1,u", "--primary-key=id")
    feed(cluster, "t", "2,9,d\n3,9,d", "--load-id=mistake")
    switch.touch()
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    with subprocess.Popen([BINARY, "undo", "t", "mistake"], env=variables, stderr=subprocess.DEVNULL) as undo:
        eventually(lambda: any(it["name"] == "t" and it["rows"] == 2 for it in status(cluster)["tables"]))
        cluster.kill("coordinator-0")
        undo.kill()
    switch.unlink()
    cluster.start("coordinator-0")
    eventually(lambda: answer(cluster, "SELECT id FROM t"))
    cluster.run("undo", "t", "mistake", check=False)

    feed(cluster, "t", "3,5,u")
    assert cluster.sql("SELECT id FROM t ORDER BY id") == [[1], [2], [3]]
