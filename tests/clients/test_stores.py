"""Loading from a real S3 server, and exporting to it."""

import json
import socket
import subprocess
import sys
import threading
import urllib.request
from contextlib import suppress

import boto3
import duckdb
import pyarrow as pa
import pytest
from conftest import BINARY, Cluster, eventually
from deltalake import write_deltalake

SECRET = "a-secret-that-must-never-show"
FILES, ROWS = 12, 100_000
TOTALS = [[FILES * ROWS, FILES * ROWS, FILES]]


class Link:
    """Passes connections on to the store, until a set number of bytes has come back."""

    def __init__(self, port):
        self.store, self.allowance, self.is_down = ("127.0.0.1", port), float("inf"), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.store)
            for ends in [(near, far), (far, near)]:
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink):
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                self.allowance -= len(chunk)
                if self.allowance < 0:
                    self.is_down.set()
                    break
                sink.sendall(chunk)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def mend(self):
        self.allowance = float("inf")
        self.is_down.clear()


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The server's port, and a client of it. Both folders hold the same files."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port", str(port)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            eventually(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
            keys = {"aws_access_key_id": "key", "aws_secret_access_key": SECRET}
            s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}", region_name="us-east-1", **keys)
            s3.create_bucket(Bucket="lake")
            folder = tmp_path_factory.mktemp("files")
            for day in range(FILES):
                name = ["rows.parquet", "rows.csv.gz", "rows.parquet"][day % 3]
                rows = f"SELECT i AS n, (hash(i) >> 1)::BIGINT AS noise FROM range({day * ROWS}, {(day + 1) * ROWS}) r(i)"
                duckdb.sql(f"COPY ({rows}) TO '{folder / name}'")
                for prefix in ("open", "private"):
                    s3.upload_file(str(folder / name), "lake", f"{prefix}/my events/day={day}/{name}")
            yield port, s3
        finally:
            server.kill()


@pytest.fixture(scope="module")
def link(store):
    return Link(store[0])


def credentials(url):
    keys = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": SECRET}
    return {**keys, "AWS_ENDPOINT_URL": url, "AWS_REGION": "us-east-1"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, store, link):
    """Its nodes reach the store through the link, and its clients directly."""
    cluster = Cluster(tmp_path_factory.mktemp("ballpark") / "cluster")
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {**credentials(link.url), "BALLPARK_ALLOW_SOURCE": "s3://lake/open"}.items():
            patch.setenv(name, value)
        cluster.manage("up", "--workers", "4", "--coordinators", "2")
    cluster.environment |= credentials(f"http://127.0.0.1:{store[0]}")
    yield cluster
    cluster.manage("down")
    assert not [log for log in (cluster.folder / "logs").iterdir() if SECRET in log.read_text()]


def totals(cluster, table):
    return cluster.sql(f"SELECT COUNT(*), COUNT(DISTINCT n), COUNT(DISTINCT day) FROM {table}")


def test_workers_read_only_the_places_that_are_allowed(cluster, table, link):
    link.allowance = 1 << 40
    assert "through this machine" in cluster.run("load", table, "s3://lake/private/", "--load-id", "a")
    assert link.allowance == 1 << 40
    assert "already" in cluster.run("load", table, "s3://lake/open/my events/*/rows.*", "--load-id", "a")
    assert "another load id" in cluster.run("load", table, "s3://lake/open/*/day=1", "--load-id", "a", check=False)
    assert totals(cluster, table) == TOTALS and link.allowance < 1 << 40

    options = dict.fromkeys(["columns", "skip", "rename", "types", "nulls"], [])
    options |= {"merge_schema": False, "ignore_folders": False, "no_quotes": False}
    column = {"name": "line", "data_type": "Utf8View", "origin": "Given", "nulls": []}
    reading = {"columns": [column], "stored": 1, "options": options, "field_names": []}
    for place in ["/etc/passwd", "s3://lake/private/x", "s3://lake/open/../private/x", link.url]:
        file = {"place": place, "bytes": 9, "version": "", "is_mutable": False, "constants": [], "deleted": []}
        body = json.dumps({"files": [file], "reading": reading}).encode()
        headers = {"Authorization": f"Bearer {cluster.token}"}
        request = urllib.request.Request(f"{cluster.urls[0]}/v1/tables/stolen/import", body, headers)
        assert json.loads(urllib.request.urlopen(request).readlines()[-1])["failed"]["code"] == "forbidden"


def test_a_load_that_loses_its_store_is_not_half_there_and_resumes(cluster, table, link):
    cluster.sql(f"CREATE TABLE {table} (n BIGINT, noise BIGINT, day BIGINT) WITH (shard_key = n)")
    command = ["load", table, "s3://lake/open/my events", "--checkpoint-every", "4"]
    link.allowance = 9 << 20
    refusal = cluster.run(*command, check=False)
    assert "the store failed" in refusal and SECRET not in refusal
    assert totals(cluster, table) == [[0, 0, 0]]
    link.mend()
    said = cluster.run(*command)
    assert "workers read" in said and "Resuming" in said
    assert totals(cluster, table) == TOTALS


def test_a_delta_table_in_a_bucket_with_credentials_from_a_profile(cluster, store, table, tmp_path):
    options = {**credentials(f"http://127.0.0.1:{store[0]}"), "AWS_ALLOW_HTTP": "true"}
    for ids, mode in [([9], "error"), ([1, 2], "overwrite")]:
        rows = pa.table({"n": ids, "city": ["New York"] * len(ids)})
        write_deltalake("s3://lake/open/delta", rows, mode=mode, partition_by="city", storage_options=options)
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text(f"[work]\naws_access_key_id = key\naws_secret_access_key = {SECRET}")
    (tmp_path / ".aws/config").write_text(f"[profile work]\nendpoint_url = {options['AWS_ENDPOINT_URL']}")
    environment = {name: value for name, value in cluster.environment.items() if not name.startswith("AWS")}
    environment |= {"HOME": str(tmp_path), "AWS_PROFILE": "work"}
    subprocess.run([BINARY, "load", table, "s3://lake/open/delta"], env=environment, check=True)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == [[1, "New York"], [2, "New York"]]


def test_an_export_to_a_bucket_loads_again(cluster, table):
    cluster.run("load", table, "s3://lake/open/my events")
    cluster.run("export", table, "s3://lake/exports/all.parquet")
    cluster.run("load", f"{table}_again", "s3://lake/exports/all.parquet")
    assert totals(cluster, f"{table}_again") == TOTALS


def test_a_worker_that_dies_in_mid_load_costs_only_time(cluster, table, link):
    link.allowance = 9 << 20
    command = [BINARY, "load", table, "s3://lake/open/my events", "--shard-key", "n"]
    with subprocess.Popen(command, env=cluster.environment) as load:
        assert link.is_down.wait(60)
        subprocess.run(["kill", "-KILL", str(cluster.pid("worker-1"))], check=True)
        link.mend()
    assert load.returncode == 0
    assert totals(cluster, table) == TOTALS
