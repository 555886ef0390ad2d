"""Values and rows that go wrong on the way in or out: files, lakes, sync, the embedded cluster and the clients."""

import contextlib
import datetime
import decimal
import http.client
import http.server
import itertools
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
import zoneinfo
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adbc_driver_manager
import boto3
import deltalake
import duckdb
import numpy as np
import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_flightsql import dbapi as flight_sql
from harness import BINARY, Refused, eventually, reserved_port
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, StringType

import ballpark

SMALL = "--workers 2"


def write(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(content, path) if isinstance(content, pa.Table) else path.write_text(content)
    return path


def accepts(cluster, *words):
    """Whether a command succeeds. A refusal is a sound outcome wherever this is asked; a panic is not."""
    done = cluster.run(*words, check=False)
    assert done.returncode in (0, 1), done.stderr
    return done.returncode == 0


def column(cluster, sql):
    return [row[0] for row in cluster.sql(sql)]


def port(cluster):
    return int(cluster.urls[0].rsplit(":", 1)[1])


def postgres(cluster):
    return psycopg.connect(host="127.0.0.1", port=port(cluster), user="u", password=cluster.token, autocommit=True)


def flight(cluster):
    header = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}"}
    return flight_sql.connect(f"grpc://127.0.0.1:{port(cluster)}", autocommit=True, db_kwargs=header)


def iceberg(folder):
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("n")
    return catalog


def peak_mib(cluster, node):
    status = Path(f"/proc/{cluster.nodes[node]['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


@pytest.fixture(scope="module")
def idle_clusters():
    """The empty cluster that the last test left, if any, with the time at which it was started."""
    return []


@pytest.fixture
def up(up, module_up, idle_clusters):
    """Here `up(SMALL)` lends a cluster that is emptied after the test. A test that harms a node gives other flags, and gets its own."""
    lent = []

    def start(flags, **variables):
        if flags != SMALL or variables:
            return up(flags, **variables)
        cluster, started = idle_clusters.pop() if idle_clusters else (module_up(SMALL), time.monotonic())
        lent.append((cluster, started, catalog_of(cluster)))
        return cluster

    yield start
    for cluster, started, before in lent:
        for kind in ("VIEW", "TABLE"):
            for name in column(cluster, f"SHOW {kind}S"):
                cluster.sql(f'DROP {kind} IF EXISTS "{name}"')
        for (name,) in cluster.duckdb.execute("SHOW TABLES").fetchall():
            cluster.duckdb.execute(f'DROP TABLE "{name}"')
        # After ten minutes a cluster makes a table of its own, `query_history`.
        if catalog_of(cluster) == before and time.monotonic() - started < 300:
            idle_clusters.append((cluster, started))


def catalog_of(cluster):
    return [cluster.sql(f"SHOW {what}") for what in ("TABLES", "VIEWS", "GRANTS", "USER SETTINGS")]


@pytest.fixture
def embedded(tmp_path, monkeypatch):
    """Runs `ballpark query` in `tmp_path` with no cluster. Gives the exact rows, or None for a refusal."""
    for name in ("BALLPARK_URL", "BALLPARK_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("BALLPARK_HOME", str(tmp_path / "home"))
    monkeypatch.setenv("BALLPARK_BINARY", BINARY)
    monkeypatch.chdir(tmp_path)

    def ask(sql):
        done = subprocess.run([BINARY, "query", sql], capture_output=True, text=True, timeout=60)
        return json.loads(done.stdout.splitlines()[-1])["rows"] if done.returncode == 0 else None

    with ballpark.Client() as ask.client:
        yield ask


@pytest.fixture(scope="module")
def store_url():
    command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port"]
    with reserved_port() as at, subprocess.Popen([*command, str(at)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            eventually(lambda: socket.socket().connect_ex(("127.0.0.1", at)) == 0)
            yield f"http://127.0.0.1:{at}"
        finally:
            server.kill()


@pytest.fixture
def store(store_url):
    """An S3 server on loopback with the empty bucket `lake`: a client of it, and the variables that name it."""
    urllib.request.urlopen(f"{store_url}/moto-api/reset", data=b"").close()
    keys = {"aws_access_key_id": "key", "aws_secret_access_key": "key"}
    s3 = boto3.client("s3", endpoint_url=store_url, region_name="us-east-1", **keys)
    s3.create_bucket(Bucket="lake")
    return s3, {name.upper(): value for name, value in keys.items()} | {"AWS_ENDPOINT_URL": store_url}


@contextlib.contextmanager
def losing_one_reply(cluster, request):
    """The URL of a link that carries everything but the reply to the first request that has these bytes in it."""
    lost = threading.Event()

    def carry(source, sink, is_mute, is_request):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if is_request and request in chunk and not lost.is_set():
                    lost.set(), is_mute.set()
                if is_request or not is_mute.is_set():
                    sink.sendall(chunk)
            sink.shutdown(socket.SHUT_RDWR)

    def serve(listener):
        with contextlib.suppress(OSError):
            while True:
                client, is_mute = listener.accept()[0], threading.Event()
                server = socket.create_connection(("127.0.0.1", port(cluster)))
                for ends in [(client, server, is_mute, True), (server, client, is_mute, False)]:
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_L01_a_write_through_flight_sql_that_returns_has_happened(up):
    """An INSERT for which ADBC's `execute` has returned is stored, though the driver fetches nothing."""
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t (n INTEGER)")
    returned = 0
    with flight(cluster) as connection:
        with connection.cursor() as cursor:
            cursor.executescript("INSERT INTO t VALUES (-1)")
        assert cluster.sql("SELECT COUNT(*) FROM t") == [[1]]
        for n in range(20):
            with contextlib.suppress(adbc_driver_manager.Error), connection.cursor() as cursor:
                cursor.execute(f"INSERT INTO t VALUES ({n})")
                returned += 1
        time.sleep(2)
    assert cluster.sql("SELECT COUNT(*) FROM t WHERE n >= 0") == [[returned]]


def test_L01_every_way_of_writing_through_flight_sql_happens_once_or_raises(up):
    cluster = up(SMALL)
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE t (n INTEGER)")
        cursor.execute("; INSERT INTO t VALUES ($1)", (1,))
        assert cursor.execute("INSERT INTO t VALUES (2), (3)").fetchall() == []
        cursor.executemany("INSERT INTO t VALUES ($1)", [(4,)])
        assert cursor.rowcount == 1
        with pytest.raises(adbc_driver_manager.Error):
            cursor.execute("INSERT INTO t SELECT CAST(n || 'x' AS INTEGER) FROM t")
        cursor.execute("DELETE FROM t WHERE n = 3")
        assert sorted(column(cluster, "SELECT n FROM t")) == [1, 2, 4]
        cursor.execute("DROP TABLE t")
        assert cluster.sql("SHOW TABLES") == []


def test_L01_no_request_for_rows_hides_a_write(up):
    """An export and a cursor take only queries, and a chained transaction is a transaction still."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT 1 AS n")
    with pytest.raises(Refused):
        cluster.http("POST", "/v1/export", {"sql": "; DELETE FROM t"}).read()
    with postgres(cluster) as connection:
        connection.execute("BEGIN")
        with pytest.raises(psycopg.Error):
            connection.execute("DECLARE c CURSOR FOR DELETE FROM t")
        for still_open in ["COMMIT AND CHAIN; SAVEPOINT s", "ROLLBACK WORK TO s", "ROLLBACK AND CHAIN"]:
            connection.execute(still_open)
            with pytest.raises(psycopg.Error, match="outside a transaction"):
                connection.execute("DELETE FROM t")
    assert column(cluster, "SELECT n FROM t") == [1]


@pytest.mark.parametrize("source", ["./events", "events/*", "./delta"])
def test_L02_an_embedded_query_sees_changes_inside_a_folder(embedded, tmp_path, source):
    """After rows are added to a partitioned folder or a Delta table, an embedded query has them."""

    def add(x):
        write(tmp_path / f"events/year=2026/month=1/{x}.parquet", pa.table({"x": [x]}))
        deltalake.write_deltalake(tmp_path / "delta", pa.table({"p": ["a"], "x": [x]}), partition_by="p", mode="append")

    add(1)
    assert embedded(f"SELECT SUM(x) FROM '{source}'") in ([[1]], None)
    add(10)
    assert embedded(f"SELECT SUM(x) FROM '{source}'") in ([[11]], None)


@pytest.mark.parametrize("mistake", ["load --replace", "sync --follow-deletions"])
def test_L03_sync_loads_no_file_twice_after_a_replacement_is_undone(up, tmp_path, mistake):
    """Undoing a replacement brings back the record of the old files with their rows."""
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "a.csv", "file,n\na,1\n"), write(folder / "b.csv", "file,n\nb,1\n")
    cluster.run("sync", "t", folder)
    if mistake == "load --replace":
        done = cluster.run("load", "t", write(tmp_path / "wrong.csv", "file,n\nwrong,1\n"), "--replace")
    else:
        write(folder / "b.csv", "file,n\nb,22\n")
        done = cluster.run("sync", "t", folder, "--follow-deletions")
    if accepts(cluster, "undo", "t", done.stdout.split()[-1].rstrip(".")):
        assert sorted(column(cluster, "SELECT file FROM t")) == ["a", "b"]
        accepts(cluster, "sync", "t", folder)
        assert sorted(column(cluster, "SELECT file FROM t")) == ["a", "b"]


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_L04_one_bad_file_in_a_bucket_does_not_kill_the_workers(up, store):
    """A Parquet file of 160 KB whose schema is 20,000 structs deep is refused, and every worker lives."""
    s3, variables = store
    cluster = up("--workers 3", BALLPARK_ALLOW_SOURCE="s3://lake", **variables)
    # Thrift: a list of 20,002 schema elements, which are the root, the groups and one leaf. There are no rows.
    root, group, leaf = b"\x48\x01r\x15\x02\x00", b"\x35\x02\x18\x01s\x15\x02\x00", b"\x15\x04\x25\x02\x18\x01x\x00"
    footer = b"\x15\x02\x19\xfc\xa2\x9c\x01" + root + group * 20_000 + leaf + b"\x16\x00\x19\x0c\x00"
    pq.write_table(pa.table({"x": [1]}), sound := pa.BufferOutputStream())
    sound = sound.getvalue().to_pybytes()
    for n in range(130):
        s3.put_object(Bucket="lake", Key=f"in/{n:03}.parquet", Body=sound)
    assert "workers read" in cluster.run("load", "sound", "s3://lake/in", env=variables).stdout
    # The client looks into 64 of the files, and this is not among them.
    s3.put_object(Bucket="lake", Key="in/001.parquet", Body=b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
    assert cluster.run("load", "t", "s3://lake/in", env=variables, check=False).returncode == 1
    assert [name for name in cluster.nodes if not cluster.alive(name)] == []


@pytest.mark.parametrize("hidden", ["a deep schema", "many row groups"])
def test_L04_a_footer_cannot_hide_anything_behind_a_field_of_the_wrong_type(up, tmp_path, hidden):
    """Its version says that it is a text. Whoever takes it for a number reads the text as more fields."""
    root, group, leaf = b"\x48\x01r\x15\x02\x00", b"\x35\x02\x18\x01s\x15\x02\x00", b"\x15\x04\x25\x02\x18\x01x\x00"
    deep = b"\x19\xfc\xa2\x9c\x01" + root + group * 20_000 + leaf + b"\x16\x00\x19\x0c\x00"
    many = b"\x19\x2c" + root + leaf + b"\x16\x00\x19\xfc\xff\xff\xff\xff\x07"
    text = deep if hidden == "a deep schema" else many
    footer = b"\x18" + bytes([len(text) & 127 | 128, len(text) >> 7 & 127 | 128, len(text) >> 14]) + text + b"\x00"
    (tmp_path / "a.parquet").write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
    assert not accepts(up(SMALL), "load", "t", tmp_path / "a.parquet")


@pytest.mark.apart
@pytest.mark.parametrize("header", [b"\x15", b"\x16"], ids=["plain", "disguised"])
@pytest.mark.usefixtures("five_cores")
def test_L04_a_small_page_that_decompresses_to_more_than_a_worker_has_is_refused(up, store, header):
    """The first field of a disguised header says that it has another type, which the library overlooks."""
    s3, variables = store
    cluster = up(f"{SMALL} --worker-flag=--memory=512", BALLPARK_ALLOW_SOURCE="s3://lake", **variables)
    options = {"compression": "zstd", "use_dictionary": False, "data_page_size": 1 << 30, "write_statistics": False}
    pq.write_table(pa.table({"x": ["a" * (1 << 20)] * 600}), file := pa.BufferOutputStream(), **options)
    s3.put_object(Bucket="lake", Key="in/a.parquet", Body=b"PAR1" + header + file.getvalue().to_pybytes()[5:])
    done = cluster.run("load", "t", "s3://lake/in", env=variables, check=False)
    assert max(peak_mib(cluster, f"worker-{n}") for n in range(2)) < 512
    assert done.returncode == 0 or "smaller pages" in done.stderr


@pytest.mark.apart
@pytest.mark.parametrize("codec, lie", [("gzip", "less"), ("brotli", "less"), ("zstd", "twice")])
@pytest.mark.usefixtures("five_cores")
def test_L04_a_page_whose_header_understates_its_size_is_refused(up, store, codec, lie):
    """Some codecs decompress to the end whatever the header says, and of two sizes in a header the second counts."""
    s3, variables = store
    cluster = up(f"{SMALL} --worker-flag=--memory=512", BALLPARK_ALLOW_SOURCE="s3://lake", **variables)
    options = {"compression": codec, "compression_level": 1, "use_dictionary": False, "data_page_size": 1 << 30, "write_statistics": False}
    pq.write_table(pa.table({"x": ["a" * (1 << 20)] * 600}), file := pa.BufferOutputStream(), **options)
    sound = file.getvalue().to_pybytes()
    size, rest = sound[7:12], sound[12:]
    # The second way adds three bytes to the header, which are taken off the end of the page.
    end = 4 + pq.read_metadata(pa.BufferReader(sound)).row_group(0).column(0).total_compressed_size
    body = b"\x80\x80\x81\x80\x00" + rest if lie == "less" else b"\x02\x05\x04" + size + sound[12 : end - 3] + sound[end:]
    if lie == "twice":
        assert body[9] >= 0x80 + 6
        body = body[:9] + bytes([body[9] - 6]) + body[10:]
    s3.put_object(Bucket="lake", Key="in/a.parquet", Body=sound[:7] + body)
    done = cluster.run("load", "t", "s3://lake/in", env=variables, check=False)
    assert max(peak_mib(cluster, f"worker-{n}") for n in range(2)) < 512
    assert "smaller pages" in done.stderr or "larger than its header" in done.stderr


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_sound_pages_of_every_codec_are_loaded(up, tmp_path, version):
    cluster, rows = up(SMALL), pa.table({"n": [None, *range(9999)], "x": [None, *(str(n % 7) * 600 for n in range(9999))]})
    codecs = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]
    (tmp_path / "in").mkdir()
    for codec in codecs:
        pq.write_table(rows, tmp_path / f"in/{codec}.parquet", compression=codec, data_page_version=version, data_page_size=4096)
    cluster.run("load", "t", tmp_path / "in")
    assert cluster.sql("SELECT COUNT(n), MAX(length(x)) FROM t") == [[9999 * len(codecs), 600]]


@pytest.mark.parametrize("deaths", [1, 4])
def test_a_file_that_ends_its_readers_ends_no_more_than_two(up, store, deaths):
    """The store kills the worker that asks for the file, as the kernel would one that ran out of memory."""
    s3, variables = store
    s3.put_object(Bucket="lake", Key="in/a.csv", Body=b"n\n1\n")
    killed = []

    def asker(client):
        local = f":{client.getpeername()[1]:04X}"
        inodes = {f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines() if line.split()[1].endswith(local)}
        for name, node in cluster.nodes.items():
            for file in Path(f"/proc/{node['pid']}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if os.readlink(file) in inodes:
                        return name

    def carry(source, sink):
        with contextlib.suppress(OSError), source:
            while chunk := source.recv(1 << 16):
                sink.sendall(chunk)

    def serve(listener):
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                if len(killed) < deaths and (name := asker(client)):
                    killed.append(name), cluster.kill(name)
                    continue
                server = socket.create_connection(("127.0.0.1", int(variables["AWS_ENDPOINT_URL"].rsplit(":", 1)[1])))
                for ends in [(client, server), (server, client)]:
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        deadly = variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{listener.getsockname()[1]}"}
        cluster = up("--workers 4", BALLPARK_ALLOW_SOURCE="s3://lake", **deadly)
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        done = cluster.run("load", "t", "s3://lake/in", env=variables, check=False)
        listener.shutdown(socket.SHUT_RDWR)
    assert len(killed) == min(deaths, 2)
    assert done.returncode == 0 if deaths == 1 else "a.csv" in done.stderr


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_L05_a_small_frame_with_a_categorical_column_keeps_within_memory(up):
    """A DataFrame of 2 MB whose rows share three long texts keeps a coordinator within its memory."""
    cluster, rows = up(f"{SMALL} --coordinator-flag=--memory=1024"), 200_000
    terms = pd.Categorical.from_codes(np.arange(rows) % 3, [letter * 8000 for letter in "abc"])
    with contextlib.suppress(ballpark.Error):
        ballpark.Client(cluster.urls, cluster.token).load("t", pd.DataFrame({"n": range(rows), "terms": terms}))
    assert peak_mib(cluster, "coordinator-0") < 1024


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_L05_a_categorical_column_whose_long_texts_lie_together_is_loaded(up):
    cluster = up(f"{SMALL} --coordinator-flag=--memory=1024")
    terms = pd.Categorical.from_codes(
        (np.arange(200_000) < 4000).astype("int8"), ["short", "a" * 200_000]
    )
    ballpark.Client(cluster.urls, cluster.token).load("t", pd.DataFrame({"terms": terms}))
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[200_000]]
    assert peak_mib(cluster, "coordinator-0") < 1024


@pytest.mark.parametrize("status", [202, 206, 302])
def test_only_a_whole_reply_is_loaded_from_a_url(up, status):
    class Server(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(b"n\n1\n")

    with http.server.HTTPServer(("127.0.0.1", 0), Server) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        done = up(SMALL).run("load", "t", f"http://127.0.0.1:{server.server_port}/a.csv", check=False)
        server.shutdown()
    assert f"answered {status}" in done.stderr


def test_a_header_with_as_many_commas_as_tabs_is_not_parted_at_its_commas(up, tmp_path):
    cluster = up(SMALL)
    either = write(tmp_path / "a.tsv", "item\tprice, net\nbolt\t1,5\n")
    assert "--delimiter" in cluster.run("load", "t", either, check=False).stderr
    cluster.run("load", "t", write(tmp_path / "b.tsv", "item\tprice, net\nbolt\t15\n"))
    assert cluster.sql("SELECT * FROM t") == [["bolt", 15]]


def test_L06_a_flight_parameter_with_a_zone_keeps_its_instant(up):
    """12:00 in Oslo, bound through Flight SQL, is the same instant as through PostgreSQL."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT TIMESTAMP '2026-04-01 08:30:00' + to_hours(i) AS ts FROM range(5) r(i)")
    noon = datetime.datetime(2026, 4, 1, 12, tzinfo=zoneinfo.ZoneInfo("Europe/Oslo"))
    with postgres(cluster) as connection:
        assert connection.execute("SELECT COUNT(*) FROM t WHERE ts >= %s", [noon]).fetchall() == [(3,)]
    with flight(cluster) as connection, connection.cursor() as cursor, contextlib.suppress(adbc_driver_manager.Error):
        cursor.execute("SELECT COUNT(*) FROM t WHERE ts >= $1", (noon,))
        assert cursor.fetchall() == [(3,)]


@pytest.mark.parametrize("value", [pa.array([1_000_000_123], pa.timestamp("ns")), pa.array(pd.period_range("2026-01", periods=1, freq="M"))], ids=["nanoseconds", "period"])
def test_L06_a_flight_parameter_is_not_taken_for_another_value(up, value):
    with flight(up(SMALL)) as connection, connection.cursor() as cursor:
        assert cursor.execute("SELECT $1", pa.record_batch([pa.array([1000], pa.timestamp("ns"))], ["v"])).fetchone()[0].microsecond == 1
        with pytest.raises(adbc_driver_manager.Error):
            cursor.execute("SELECT $1", pa.record_batch([value], ["v"])).fetchall()


def test_L07_an_embedded_pattern_with_two_stars_counts_each_file_once(embedded, tmp_path):
    """`FROM 'events/**/*'` matches folders too, and counts each file once."""
    for name, x in [("a", 1), ("2026/b", 10), ("2026/04/c", 100)]:
        write(tmp_path / f"events/{name}.parquet", pa.table({"x": [x]}))
    assert embedded("SELECT SUM(x) FROM 'events/**/*.parquet'") == [[111]]
    assert duckdb.sql("SELECT SUM(x) FROM read_parquet('events/**/*')").fetchall() == [(111,)]
    assert embedded("SELECT SUM(x) FROM read_parquet('events/**/*')") in ([[111]], None)


def test_L09_the_fields_of_an_iceberg_struct_are_matched_by_id(up, tmp_path):
    """A field of a struct that was dropped and added again does not come back with its old values."""
    cluster, rows = up(SMALL), pa.table({"n": [1], "address": [{"city": "Oslo", "zip": "0150"}]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    table.update_schema().delete_column("address.zip").commit()
    table.update_schema().add_column(("address", "zip"), StringType()).commit()
    assert table.scan().to_arrow()["address"].to_pylist() == [{"city": "Oslo", "zip": None}]
    if accepts(cluster, "load", "t", table.metadata_location):
        assert cluster.sql("SELECT address.city, address.zip FROM t") == [["Oslo", None]]


def test_L09_renamed_fields_keep_their_values_and_json_is_never_stale(up, tmp_path):
    cluster, rows = up(SMALL), pa.table({"leg": [{"start": "Oslo", "end": "Rome"}], "stops": [[{"city": "Bonn", "pin": "1"}]]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    cluster.run("load", "before", table.metadata_location)
    for old, new in [("start", "was"), ("end", "start"), ("was", "end")]:
        table.update_schema().rename_column(f"leg.{old}", new).commit()
    table.update_schema().delete_column("stops.element.pin").commit()
    assert not accepts(cluster, "load", "t", table.metadata_location)
    cluster.run("load", "t", table.metadata_location, "--skip", "stops")
    assert cluster.sql('SELECT "leg.start", "leg.end" FROM t') == [["Rome", "Oslo"]]


@pytest.mark.parametrize("kind", ["hudi", "iceberg"])
def test_L10_the_files_of_a_table_are_refused_however_deep_they_lie(up, tmp_path, kind):
    """A Hudi table with partitions like `americas/brazil`, and Iceberg's hashed layout, are not taken for plain files."""
    cluster, old, new = up(SMALL), pa.table({"n": [1]}), pa.table({"n": [7]})
    if kind == "hudi":
        source = tmp_path / "trips"
        write(source / ".hoodie/hoodie.properties", "hoodie.table.type=COPY_ON_WRITE\n")
        write(source / "americas/brazil/f-0_0-1-1_20260101000000.parquet", old)
        write(source / "americas/brazil/f-0_0-2-2_20260102000000.parquet", new)
    else:
        source, layout = tmp_path / "n/t/data", {"write.object-storage.enabled": "true"}
        table = iceberg(tmp_path).create_table("n.t", old.schema, properties=layout)
        table.append(old), table.overwrite(new)
    if accepts(cluster, "load", "t", source):
        assert column(cluster, "SELECT n FROM t") == [7]


def test_L10_nor_are_those_that_a_link_leads_to(up, tmp_path):
    for x in (1, 2):
        deltalake.write_deltalake(tmp_path / "table", pa.table({"day": [1], "x": [x]}), partition_by=["day"], mode="overwrite")
    (tmp_path / "today").symlink_to(tmp_path / "table/day=1")
    assert not accepts(up(SMALL), "load", "t", tmp_path / "today")


@pytest.mark.parametrize("first, later", [("10001", "01234"), ("1.5", "9007199254740993")])
def test_L11_a_later_file_loses_no_more_than_the_first_would(up, tmp_path, first, later):
    """The postcode 01234 and a long id are kept or refused in the second `sync`, as in the first."""
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "a.csv", f"n,x\n1,{first}\n")
    cluster.run("sync", "t", folder)
    write(folder / "b.csv", f"n,x\n2,{later}\n")
    cluster.run("load", "together", folder)
    assert column(cluster, "SELECT x FROM together WHERE n = 2")[0].startswith(later)
    done = cluster.run("sync", "t", folder, check=False)
    if done.returncode == 0 and later not in done.stdout + done.stderr:
        assert str(column(cluster, "SELECT x FROM t WHERE n = 2")[0]).startswith(later)


def test_L11_nor_does_a_column_of_any_other_type_change_a_value_unasked(up, tmp_path):
    cluster = up(SMALL)
    changed = [("INTEGER", "01234"), ("SMALLINT", "+47"), ("DECIMAL(12,2)", "007"), ("FLOAT", "16777217"), ("FLOAT", "1e-60"), ("FLOAT", "16777217.0")]
    for n, (kind, value) in enumerate([*changed, ("TIMESTAMP", "2026-01-01 10:00:00.0000000001")]):
        cluster.sql(f"CREATE TABLE t{n} (k VARCHAR, x {kind})")
        file = write(tmp_path / "a.csv", f"k,x\na,{value}\n")
        assert not accepts(cluster, "load", f"t{n}", file), (kind, value)
        cluster.run("load", f"t{n}", file, "--type", f"x={kind}")
    cluster.run("load", "t3", write(tmp_path / "a.csv", "k,x\na,3.14159265358979\nb,0\nc,-0.0\nd,NaN\ne,16777216\nf,1e30\n"))


def test_L12_a_long_load_that_is_run_again_after_an_interruption_counts_once(up, tmp_path):
    """A load in parts is killed while it waits for its last reply."""
    cluster, rows = up(SMALL), 200_000
    for n in range(2):
        write(tmp_path / f"in/{n}.parquet", pa.table({"n": np.random.default_rng(n).integers(0, 2**62, rows)}))
    command = ["load", "t", str(tmp_path / "in"), "--checkpoint-every", "1"]
    with losing_one_reply(cluster, b"/publish") as url:
        variables = {**os.environ, "BALLPARK_URL": url, "BALLPARK_TOKEN": cluster.token}
        with subprocess.Popen([BINARY, *command], env=variables, stdout=subprocess.PIPE) as first:
            eventually(lambda: "t" in column(cluster, "SHOW TABLES"))
            assert first.poll() is None
            first.kill()
    accepts(cluster, *command)
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2 * rows]]


def test_L13_follow_deletions_deletes_nothing_when_no_file_has_changed_or_gone(up, tmp_path):
    """The table has rows of a file that lies elsewhere, and is intact."""
    cluster = up(SMALL)
    cluster.run("load", "t", write(tmp_path / "history/2025.csv", "year\n2025\n"))
    accepts(cluster, "sync", "t", write(tmp_path / "incoming/2026.csv", "year\n2026\n").parent, "--follow-deletions")
    assert 2025 in column(cluster, "SELECT year FROM t")


def test_L14_an_embedded_query_of_files_keeps_its_literals(embedded, tmp_path):
    """In a query that names a file, the literal for two apostrophes stays as it is."""
    write(tmp_path / "parts.parquet", pa.table({"n": [1, 2], "size": ["12''", "12'"]}))
    embedded.client.load("parts", pq.read_table("parts.parquet"))
    assert embedded("SELECT n FROM parts WHERE size = '12'''''") == [[1]]
    assert embedded("SELECT n FROM 'parts.parquet' WHERE size = '12'''''") in ([[1]], None)


def test_L14_each_pattern_and_nothing_else_gets_a_table(embedded, tmp_path):
    write(tmp_path / "odd [1]/a.csv", "n\n1\n2\n")
    sql = "SELECT 'a.csv', SUM(a.n - -b.n) FROM'odd [1]/a.csv', read_csv( 'odd [1]/a.csv' ) b WHERE 'é\\' <> '' GROUP BY 1"
    assert embedded(sql) == [["a.csv", 12]]


def test_L15_python_sends_the_embedded_cluster_the_sql_that_it_was_given(embedded):
    """With no cluster, a carriage return in a literal stays one."""
    embedded.client.load("t", pa.table({"note": ["a\r\nb"]}))
    sql = "SELECT replace(note, '\r', '') FROM t"
    assert embedded(sql) == [["a\nb"]]
    assert embedded.client.query(sql).exact().rows == [("a\nb",)]


def test_L16_a_result_that_is_called_exact_has_all_its_digits(up):
    """With `until` set, a maximum id or a sum of cents that a double cannot hold is not called exact."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT 1234567890123456789 AS id, 90071992547409.93::DECIMAL(18, 2) AS amount")
    notices = []
    with postgres(cluster) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        exact = connection.execute("SELECT MAX(id), SUM(amount) FROM t").fetchone()
        assert exact == (1234567890123456789, decimal.Decimal("90071992547409.93"))
        connection.execute("SET ballpark.until = '1%'")
        row = connection.execute("SELECT MAX(id), SUM(amount) FROM t").fetchone()
    if "this result is exact" in notices:
        assert tuple(decimal.Decimal(str(cell)) for cell in row[:2]) == exact


def test_L16_bounds_and_frames_keep_the_digits_that_a_double_lacks(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT 1234567890123456789 AS id, 12.34::DECIMAL(38, 20) AS amount")
    notices = []
    with postgres(cluster) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("SET ballpark.until = '1%'")
        assert connection.execute("SELECT SUM(amount) FROM t").fetchone() == (12.34,) * 3
        assert notices == ["this result is exact"]
        _, low, high = connection.execute("SELECT MAX(id) FROM t").fetchone()
        assert low <= 1234567890123456789 <= high
    answer = ballpark.Client(cluster.urls, cluster.token).query("SELECT MAX(id) AS id FROM t").until(0.01)
    assert answer.to_arrow()["id"].to_pylist() == [1234567890123456789]


def test_L17_nanoseconds_in_an_old_timestamp_are_not_cut_off_unasked(up, tmp_path):
    """An INT96 timestamp with nanoseconds is refused, as any other is."""
    cluster, rows = up(SMALL), pa.table({"ts": pa.array([1767225600123456789], pa.timestamp("ns"))})
    assert not accepts(cluster, "load", "t", write(tmp_path / "new.parquet", rows))
    pq.write_table(rows, tmp_path / "old.parquet", use_deprecated_int96_timestamps=True)
    done = cluster.run("load", "t", tmp_path / "old.parquet", check=False)
    assert done.returncode == 1 or "second" in done.stdout + done.stderr, cluster.sql("SELECT * FROM t")


@pytest.mark.parametrize("value", ["90071992547409.93", "12345678901234567.00"])
def test_L18_a_guessed_double_loses_no_digit(up, tmp_path, value):
    """An amount of 16 or 17 digits that a double would change is not stored as one."""
    cluster = up(SMALL)
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", f"n,amount\n1,{value}\n2,1.50\n")):
        (stored,) = column(cluster, "SELECT amount FROM t WHERE n = 1")
        assert decimal.Decimal(str(stored)) == decimal.Decimal(value)


def test_L18_a_double_as_python_prints_it_is_still_a_double(up, tmp_path):
    """Its last digit is a tie, which Python and Rust break differently."""
    cluster, values = up(SMALL), [94936452793661.125, 1e-07]
    cluster.run("load", "t", write(tmp_path / "a.csv", "x\n" + "".join(f"{value!r}\n" for value in values)))
    assert column(cluster, "SELECT x FROM t ORDER BY x DESC") == values


def test_L19_a_column_of_numbers_that_begins_empty_is_not_made_text(up, tmp_path):
    """A column whose first values come after row 65,536 gets their type."""
    cluster = up(SMALL)
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", "n,refund\n" + "1,\n" * 70_000 + "2,10\n3,9\n")):
        assert cluster.sql("SELECT MAX(refund) FROM t") == [[10]]


def test_L20_postgres_clients_are_not_sent_an_error_as_a_value(up):
    """A loaded `infinity` does not reach psql as the text of an error."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT 1 AS n, 'infinity'::DATE AS valid_to")
    with postgres(cluster) as connection, contextlib.suppress(psycopg.Error):
        with connection.cursor().copy("COPY (SELECT * FROM t) TO STDOUT CSV") as copy:
            assert b"ERROR" not in b"".join(map(bytes, copy))


def test_L20_a_time_is_written_truly_or_the_query_fails(up, tmp_path):
    cluster = up(SMALL)
    cluster.load("t", "FROM (VALUES ('infinity'::DATE, '-infinity'::TIMESTAMP)) v(day, moment)")
    assert cluster.sql("SELECT * FROM t") == [["infinity", "-infinity"]]
    days = pa.array([0] * 69_999 + [2_000_000_000], pa.int32()).cast(pa.date32())
    cluster.run("load", "far", write(tmp_path / "far.parquet", pa.table({"day": days})))
    assert cluster.last("SELECT * FROM far ORDER BY day")["state"] == "failed"
    with postgres(cluster) as connection:
        with connection.cursor().copy("COPY (SELECT * FROM t) TO STDOUT CSV") as copy:
            assert b"".join(map(bytes, copy)) == b"infinity,-infinity\n"
        for is_binary in (False, True):
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                connection.execute("SELECT * FROM far", binary=is_binary)


def test_L21_an_error_is_not_stored_as_an_item_of_a_list(up, tmp_path):
    """A list with an `infinity` in it is not stored with the text of an error."""
    cluster, file = up(SMALL), tmp_path / "a.parquet"
    duckdb.sql(f"COPY (SELECT [DATE '2026-01-01', 'infinity'::DATE] AS valid) TO '{file}'")
    if accepts(cluster, "load", "t", file):
        assert "ERROR" not in column(cluster, "SELECT valid FROM t")[0]


def test_L22_skip_leaves_out_only_the_column_that_it_names(up, tmp_path):
    """`--skip price` spares the CSV column `price.1`, and `--skip ID` spares `id`."""
    cluster, file = up(SMALL), write(tmp_path / "a.csv", "n,id,ID,price,price.1\n1,2,3,4,5\n")
    if accepts(cluster, "load", "t", file, "--skip", "price,ID"):
        assert cluster.sql("SELECT * FROM t") == [[1, 2, 5]]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_L22_a_dotted_name_is_no_field_in_a_file_that_lacks_the_other_column_or_was_not_looked_at(up, tmp_path, suffix):
    cluster = up(SMALL)

    def put(folder, n, names):
        content = ",".join(names) + "\n" + ",".join("1" * len(names)) + "\n"
        write(tmp_path / f"{folder}/{n:03}.{suffix}", content if suffix == "csv" else pa.table({name: [1] for name in names}))

    put("lone", 0, ["k", "price.1"])
    for n in range(130):
        put("many", n, ["k", "price", "price.1"] if n == 1 else ["k", "price"])
    for folder in ("lone", "many"):
        if accepts(cluster, "load", folder, tmp_path / folder, "--skip", "price"):
            assert cluster.sql(f'SELECT SUM("price.1") FROM {folder}') in ([[1]], [["1"]])


def test_L23_sync_notices_that_a_tables_columns_have_changed(up, tmp_path):
    """After an Iceberg column is dropped and added again, `sync` does not keep the dropped values."""
    cluster, rows = up(SMALL), pa.table({"n": [1], "cost": [5]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    cluster.run("sync", "t", table.metadata_location)
    table.update_schema().delete_column("cost").commit()
    table.update_schema().add_column("cost", LongType()).commit()
    cluster.run("load", "afresh", table.metadata_location)
    assert cluster.sql("SELECT * FROM afresh") == [[1, None]]
    if accepts(cluster, "sync", "t", table.metadata_location, "--follow-deletions"):
        assert cluster.sql("SELECT * FROM t") == [[1, None]]


def test_L23_a_column_that_is_added_changes_no_file(up, tmp_path):
    cluster, rows = up(SMALL), pa.table({"n": [1]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    cluster.run("sync", "t", table.metadata_location)
    table.update_schema().add_column("region", StringType()).commit()
    table.update_spec().add_identity("region").commit()
    table.append(pa.table({"n": [2], "region": ["eu"]}))
    cluster.run("sync", "t", table.metadata_location, "--merge-schema")
    cluster.run("load", "afresh", table.metadata_location)
    for name in ("t", "afresh"):
        assert cluster.sql(f"SELECT * FROM {name} ORDER BY n") == [[1, None], [2, "eu"]]
    table.update_schema().rename_column("n", "m").commit()
    assert not accepts(cluster, "sync", "t", table.metadata_location)


def test_L24_an_iceberg_partition_value_that_only_the_manifest_has_is_loaded(up, tmp_path):
    """A file that has field ids, and lacks the column that it is partitioned by, does not load that column as NULL."""
    cluster = up(SMALL)
    table = iceberg(tmp_path).create_table("n.t", pa.schema([("n", pa.int64()), ("region", pa.string())]))
    table.update_spec().add_identity("region").commit()
    schema = pa.schema([pa.field("n", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    file = write(tmp_path / "adopted.parquet", pa.table({"n": [1]}, schema))
    facts = {"partition": Record("eu"), "record_count": 1, "file_size_in_bytes": file.stat().st_size}
    entry = DataFile.from_args(content=DataFileContent.DATA, file_path=str(file), file_format=FileFormat.PARQUET, **facts)
    entry.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(entry)
    assert table.scan().to_arrow().to_pylist() == [{"n": 1, "region": "eu"}]
    if accepts(cluster, "load", "t", table.metadata_location):
        assert cluster.sql("SELECT * FROM t") == [[1, "eu"]]


def test_L25_a_delta_table_that_maps_columns_by_name_is_read_by_name(up, tmp_path):
    """Under column mapping by name, the field ids that files came with mean nothing."""
    cluster, folder = up(SMALL), tmp_path / "delta"
    folder.mkdir()
    duckdb.sql(f"COPY (SELECT 1 AS a, 2 AS b, 3 AS c) TO '{folder}/a.parquet' (FIELD_IDS 'auto')")
    deltalake.convert_to_deltalake(folder)
    cluster.run("load", "before", folder)
    assert cluster.sql("SELECT * FROM before") == [[1, 2, 3]]
    deltalake.DeltaTable(folder).alter.set_table_properties({"delta.columnMapping.mode": "name"})
    if accepts(cluster, "load", "t", folder):
        assert cluster.sql("SELECT * FROM t") == [[1, 2, 3]]


def test_a_delta_partition_of_nulls_takes_no_value_from_its_files(up, tmp_path):
    cluster, rows = up(SMALL), pa.table({"n": [1], "p": pa.array([None], pa.int64())})
    deltalake.write_deltalake(tmp_path / "d", rows, partition_by=["p"])
    cluster.run("load", "sound", tmp_path / "d")
    assert cluster.sql("SELECT n, p FROM sound") == [[1, None]]
    [file], [log] = (tmp_path / "d").glob("p=*/*.parquet"), (tmp_path / "d/_delta_log").glob("*.json")
    size = file.stat().st_size
    write(file, pa.table({"n": [1], "p": [9]}))
    write(log, log.read_text().replace(f'"size":{size}', f'"size":{file.stat().st_size}'))
    if accepts(cluster, "load", "t", tmp_path / "d"):
        assert column(cluster, "SELECT p FROM t") == [None]


def test_L26_sync_loads_a_file_once_though_a_link_leads_to_it_too(up, tmp_path):
    """With a link such as `latest -> 2026-04-01` in the folder, that day's rows are loaded once."""
    cluster = up(SMALL)
    write(tmp_path / "in/2026-04-01/a.csv", "n\n1\n")
    (tmp_path / "in/latest").symlink_to("2026-04-01")
    if accepts(cluster, "sync", "t", tmp_path / "in"):
        assert column(cluster, "SELECT n FROM t") == [1]


def test_L26_nor_is_one_that_a_shell_names_by_itself_and_by_its_link(up, tmp_path):
    cluster, day = up(SMALL), write(tmp_path / "in/monday/a.csv", "n\n1\n").parent
    (latest := tmp_path / "in/latest").symlink_to(day)
    for table, verb in enumerate(["load", "sync"]):
        cluster.run(verb, f"t{table}", latest, day)
        assert column(cluster, f"SELECT n FROM t{table}") == [1]


def test_L27_sync_notices_a_changed_file_that_kept_its_size_and_time(up, tmp_path):
    """A file that is replaced by one of the same size and date, as from an archive, has changed."""
    cluster = up(SMALL)
    for price in (10, 99):
        os.utime(write(tmp_path / "in/.a.csv", f"price\n{price}\n"), (315532800, 315532800))
        (tmp_path / "in/.a.csv").rename(tmp_path / "in/a.csv")
        if accepts(cluster, "sync", "t", tmp_path / "in", "--follow-deletions"):
            assert column(cluster, "SELECT price FROM t") == [price]


def test_L28_a_numeric_parameter_with_an_exponent_stays_exact(up):
    """Python writes Decimal("0.00000001") as 1E-8, and it is a decimal all the same."""
    cluster, unit = up(SMALL), decimal.Decimal("0.00000001")
    cluster.load("t", "SELECT 1234567890123456789 AS units")
    with postgres(cluster) as connection:
        assert connection.execute("SELECT SUM(units * %b) FROM t", [unit]).fetchone() == (1234567890123456789 * unit,)
        assert connection.execute("SELECT SUM(units * %s) FROM t", [unit]).fetchone() == (1234567890123456789 * unit,)


def test_L28_a_number_in_json_keeps_its_digits(up):
    cluster = up(SMALL)
    assert cluster.sql("SELECT $1", parameters=[{"type": "DECIMAL", "value": "1E-8"}]) == [["0.00000001"]]
    assert cluster.sql("SELECT $1 % 1000", parameters=[123456789012345678901234567]) == [["567"]]


def test_L29_a_text_parameter_is_stored_as_it_was_sent(up):
    """A text parameter that looks like one of JDBC's dates is not cut."""
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t (note VARCHAR)")
    with postgres(cluster) as connection:
        connection.execute("INSERT INTO t VALUES (%s)", ["2026-04-01 +02"])
    assert column(cluster, "SELECT note FROM t") == ["2026-04-01 +02"]


@pytest.mark.parametrize("client, start", [("terminal", ";"), ("python", "/* was /* first */ daily */")])
def test_L30_a_write_whose_reply_is_lost_is_not_sent_again(up, client, start):
    """An INSERT after a stray semicolon or a nested comment is not run again when its reply is lost."""
    cluster, sql = up(SMALL), f"{start} INSERT INTO t VALUES (1)"
    cluster.sql("CREATE TABLE t (n INTEGER)")
    program = "import ballpark, sys; ballpark.query(sys.argv[1]).exact()"
    command = [BINARY, "query", sql] if client == "terminal" else [sys.executable, "-c", program, sql]
    with losing_one_reply(cluster, b"INSERT") as url, contextlib.suppress(subprocess.TimeoutExpired):
        variables = {"BALLPARK_URL": url, "BALLPARK_TOKEN": cluster.token, "PYTHONPATH": str(Path(ballpark.__file__).parents[1])}
        subprocess.run(command, env=os.environ | variables, capture_output=True, timeout=15)
    assert cluster.sql("SELECT COUNT(*) FROM t") in ([[0]], [[1]])


def test_L30_a_comment_ends_in_one_place_whichever_grammar_reads_the_statement(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT 7 AS n")
    assert cluster.sql("/* /* */ DELETE FROM t -- */\nSELECT n // 2 FROM t") == [[3]]
    with pytest.raises(Refused):
        cluster.sql("-- x\rSELECT\nDELETE FROM t")
    with flight(cluster) as connection, connection.cursor() as cursor:
        assert cursor.execute("/* /* */ DELETE */ SELECT n FROM t").fetchall() == [(7,)]


def test_L30_nor_does_python_call_the_loss_of_its_reply_transient(up):
    """A program that tries again whenever an error says that it may would write twice."""
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t (n INTEGER)")
    with losing_one_reply(cluster, b"INSERT") as url, pytest.raises(ballpark.Error, match="may have taken effect") as raised:
        ballpark.Client(url, cluster.token).query("INSERT INTO t VALUES (1)").exact()
    assert not raised.value.transient


@pytest.mark.parametrize("way", ["view", "delete"])
def test_L31_an_embedded_query_of_a_file_answers_from_what_the_file_has(embedded, tmp_path, way):
    """Neither a view nor a DELETE makes a query of a file answer from other rows than the file has."""
    write(tmp_path / "a.csv", "n\n1\n2\n")
    assert embedded("SELECT SUM(n) FROM 'a.csv'") == [[3]]
    if way == "view":
        embedded("CREATE VIEW v AS SELECT * FROM 'a.csv'")
        write(tmp_path / "a.csv", "n\n1000\n")
        assert embedded("SELECT SUM(n) FROM v") in ([[1000]], None)
    else:
        embedded("DELETE FROM 'a.csv' WHERE n = 2")
        assert embedded("SELECT SUM(n) FROM 'a.csv'") == [[3]]


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_L32_a_parquet_file_with_long_repeated_texts_can_be_loaded(up, tmp_path):
    """A sound file of 1 MB, whose dictionary hides 350 MB of text, is loaded."""
    cluster, rows = up(SMALL), 70_000
    terms = pa.DictionaryArray.from_arrays(np.arange(rows, dtype="int32") % 3, [letter * 5000 for letter in "abc"])
    pq.write_table(pa.table({"n": range(rows), "terms": terms}), tmp_path / "a.parquet", store_schema=False)
    cluster.run("load", "t", tmp_path / "a.parquet")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[rows]]


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_L32_so_can_one_with_such_texts_in_lists_and_maps(up, tmp_path):
    cluster, rows = up(SMALL), 60_000
    terms = pa.DictionaryArray.from_arrays(np.arange(rows, dtype="int32") % 3, [letter * 5000 for letter in "abc"])
    offsets = np.arange(rows + 1, dtype="int32")
    table = pa.table({"terms": pa.ListArray.from_arrays(offsets, terms), "tags": pa.MapArray.from_arrays(offsets, ["k"] * rows, ["v"] * rows)})
    pq.write_table(table, tmp_path / "a.parquet", store_schema=False)
    cluster.run("load", "t", tmp_path / "a.parquet")
    assert cluster.sql("SELECT COUNT(*), MAX(CAST(tags AS VARCHAR)) FROM t") == [[rows, '{"k":"v"}']]


def test_L33_a_code_that_begins_like_a_date_is_kept(up, tmp_path):
    """The docket numbers 2024-3-7A and 2024-3-7B are no dates."""
    cluster = up(SMALL)
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", "docket\n2024-3-7A\n2024-3-7B\n")):
        assert sorted(column(cluster, "SELECT docket FROM t")) == ["2024-3-7A", "2024-3-7B"]


def test_L34_a_pandas_period_is_not_stored_as_its_ordinal(up):
    """The month 2026-01, as `to_period` gives it, is not loaded as the number 672."""
    cluster = up(SMALL)
    with contextlib.suppress(ballpark.Error, TypeError, ValueError):
        ballpark.Client(cluster.urls, cluster.token).load("t", pd.DataFrame({"month": [pd.Period("2026-01", "M")]}))
        assert str(column(cluster, "SELECT month FROM t")[0]).startswith("2026-01")


def test_L34_nor_is_a_period_in_a_list_or_as_text(up, tmp_path):
    cluster, periods = up(SMALL), pa.array(pd.period_range("2026-01", periods=1, freq="M"))
    assert not accepts(cluster, "load", "t", write(tmp_path / "a.parquet", pa.table({"p": pa.ListArray.from_arrays([0, 1], periods)})))
    assert not accepts(cluster, "load", "t", write(tmp_path / "b.parquet", pa.table({"p": periods})), "--type", "p=VARCHAR")


def test_L34_nor_from_a_file_and_an_index_is_not_dropped_for_a_column_of_its_name(up, tmp_path):
    cluster = up(SMALL)
    pd.DataFrame({"month": [pd.Period("2026-01", "M")]}).to_parquet(tmp_path / "a.parquet")
    assert not accepts(cluster, "load", "t", tmp_path / "a.parquet")
    client, frame = ballpark.Client(cluster.urls, cluster.token), pd.DataFrame({"id": [1, 2]}).set_index("id", drop=False)
    client.load("t", frame)
    with pytest.raises(ValueError, match="both named"):
        client.load("t", frame.assign(id=[8, 9]))


def test_L35_csv_output_tells_an_empty_text_from_null(up):
    """`--format csv` writes NULL and the empty text apart."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT * FROM (VALUES (''), (NULL)) v(code)")
    _, *lines = cluster.run("query", "SELECT code, COUNT(*) FROM t GROUP BY 1", "--format", "csv").stdout.splitlines()
    assert len(set(lines)) == 2


def test_L36_a_very_long_first_line_is_no_panic(up, tmp_path):
    """A CSV file whose first line has a field of over 65,535 characters is loaded or refused."""
    accepts(up(SMALL), "load", "t", write(tmp_path / "a.csv", f"n,{'x' * 70_000}\n1,2\n"))


def test_L37_a_named_decimal_type_rounds_text_too(up, tmp_path):
    """`--type price='DECIMAL(12,2)'` rounds CSV as it does Parquet."""
    cluster = up(SMALL)
    for name, content in [("a.parquet", pa.table({"price": [1.256]})), ("a.csv", "price\n1.256\n")]:
        cluster.run("load", "t", write(tmp_path / name, content), "--type", "price=DECIMAL(12,2)")
    assert column(cluster, "SELECT price FROM t") == ["1.26", "1.26"]


def test_L37_text_is_rounded_half_away_from_zero_and_never_to_infinity(up, tmp_path):
    cluster, texts = up(SMALL), ["-1.255", "0.004", "9.995", "1255e-3", "1e-200", "0.1" + "9" * 50]
    cluster.run("load", "t", write(tmp_path / "a.csv", "\n".join(["price", *texts])), "--type", "price=DECIMAL(12,2)")
    assert column(cluster, "SELECT price FROM t ORDER BY 1") == ["-1.26", "0.00", "0.00", "0.20", "1.26", "10.00"]
    assert not accepts(cluster, "load", "u", write(tmp_path / "a.parquet", pa.table({"x": [1e300]})), "--type", "x=FLOAT")


def test_L38_the_header_of_a_joined_file_is_no_row(up, tmp_path):
    """Two spreadsheets' CSV files, each with a byte order mark, are joined by `cat`. The second header is no row."""
    cluster, text = up(SMALL), "name,city\nAda,Oslo\n"
    assert not accepts(cluster, "load", "t", write(tmp_path / "plain.csv", text * 2))
    if accepts(cluster, "load", "t", write(tmp_path / "marked.csv", f"\ufeff{text}" * 2)):
        assert column(cluster, "SELECT city FROM t") == ["Oslo", "Oslo"]


def test_L39_skip_of_a_field_inside_json_is_obeyed_or_refused(up, tmp_path):
    """`--skip user.ssn` is refused if `user` is kept whole."""
    cluster, row = up(SMALL), {"n": 1, "user": {"name": "Ada", "ssn": "123-45"}}
    flags = ["--type", "user=JSON", "--skip", "user.ssn"]
    assert not accepts(cluster, "load", "p", write(tmp_path / "a.parquet", pa.Table.from_pylist([row])), *flags)
    if accepts(cluster, "load", "t", write(tmp_path / "a.json", json.dumps(row)), *flags):
        assert "123-45" not in str(cluster.sql("SELECT * FROM t"))


REPEATED_STATEMENT = """
import java.sql.*;

class Repeated {
    public static void main(String[] words) throws Exception {
        var connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + words[0] + "/b", "u", words[1]);
        for (int run = 0; run < 8; run++) {
            if (run == 7) connection.createStatement().execute(words[2]);
            try (var statement = connection.prepareStatement("SELECT COUNT(*) FROM t WHERE n >= ?")) {
                statement.setInt(1, 0);
                var rows = statement.executeQuery();
                rows.next();
                System.out.println(rows.getDouble(1));
            } catch (SQLException refusal) {
                System.out.println("refused");
            }
        }
    }
}
"""


@pytest.mark.parametrize("change", ["SET ballpark.until = '1%'", "ALTER USER ALL SET until = '1%'"])
def test_L40_a_jdbc_statement_never_reads_one_type_as_another(up, tmp_path, change):
    """JDBC describes one portal of a statement, and reads all later ones by that. A change of the result's types is refused."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT i::INTEGER AS n FROM range(1000) r(i)")
    java = ["java", "-cp", "/usr/share/java/postgresql.jar", write(tmp_path / "Repeated.java", REPEATED_STATEMENT)]
    done = subprocess.run([*java, str(port(cluster)), cluster.token, change], capture_output=True, text=True, timeout=60)
    *before, after = done.stdout.split()
    assert before == ["1000.0"] * 7, done.stderr
    assert after == "refused" or float(after) == pytest.approx(1000, rel=0.1)


@pytest.mark.apart
def test_L41_a_query_whose_answer_cannot_be_written_ends(up):
    """With an `infinity` after the 65,536th row of an answer, `ballpark query` ends."""
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS n, IF(i = 69999, 'infinity', '2026-01-01')::DATE AS valid_to FROM range(70000) r(i)")
    for order in ("DESC", "ASC"):
        cluster.run("query", f"SELECT * FROM t ORDER BY n {order}", "--format", "csv", check=False, timeout=80)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT array_to_string(ARRAY[1, 2], ',')",
        "SELECT 7 / 2, current_schema",
        "SELECT CAST(2.7 AS INTEGER), version()",
        "SELECT MAX(7 / 2) FROM pg_catalog.pg_namespace",
        "SELECT array_to_string(ARRAY[1, 2], ',') FROM pg_catalog.pg_namespace",
        "SELECT MIN(array_to_string(ARRAY[nspname], ',')) <> '' FROM pg_catalog.pg_namespace",
        "SELECT 12345678901234567890.123, current_schema",
        "SELECT 'a''''b', current_schema",
        "SELECT 0.1 + 0.2 FROM pg_catalog.pg_namespace",
        "SELECT CAST(2.7 AS INTEGER) FROM pg_catalog.pg_namespace",
    ],
)
def test_L42_a_postgres_query_that_is_taken_for_one_of_the_catalog_is_right(up, sql):
    """A function of PostgreSQL's catalog does not change what the rest of a query means."""
    with postgres(up(SMALL)) as connection, contextlib.suppress(psycopg.Error):
        assert connection.execute(sql).fetchone()[0] == duckdb.sql(sql).fetchall()[0][0]


def test_L42_what_is_computed_alike_beside_the_catalog_is_answered_and_nothing_wraps_round(up):
    with postgres(up(SMALL)) as connection:
        sql = "SELECT upper(current_schema()), current_schema() = 'public', - -1, 'x' || current_database()"
        assert connection.execute(sql).fetchall() == [("PUBLIC", True, 1, "xballpark")]
        for sql in ("SELECT 9223372036854775807 + 1 FROM pg_catalog.pg_namespace", "SELECT current_setting('ballpark.until')"):
            with pytest.raises(psycopg.Error):
                connection.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n + n FROM (SELECT 9223372036854775807 AS n FROM pg_catalog.pg_database) t",
        "SELECT n * n FROM (SELECT n * n AS n FROM (SELECT oid * 2000000 AS n FROM pg_catalog.pg_database) t) t",
        "SELECT -n FROM (SELECT -9223372036854775808 AS n FROM pg_catalog.pg_database) t",
        "SELECT pg_size_pretty(oid) FROM pg_catalog.pg_database",
    ],
)
def test_L42_a_value_that_cannot_be_had_beside_the_catalog_is_an_error(up, sql):
    with postgres(up(SMALL)) as connection, pytest.raises(psycopg.Error):
        connection.execute(sql)


def test_L42_sums_and_casts_beside_the_catalog_are_those_of_any_query(up):
    sql = "SELECT SUM(n), MAX(CAST(f AS INTEGER)) FROM (SELECT 9223372036854775807 AS n, 2.7 AS f FROM pg_catalog.pg_namespace) t"
    with postgres(up(SMALL)) as connection:
        assert connection.execute(sql).fetchall() == [(2 * 9223372036854775807, 3)]


def test_an_export_of_an_interval_says_what_is_wrong(up, tmp_path):
    assert "interval" in up(SMALL).run("export", "SELECT INTERVAL '1 month' AS v", tmp_path / "a.parquet", check=False).stderr


def test_L43_a_change_whose_output_cannot_be_written_does_not_seem_to_fail(up):
    cluster = up(SMALL)
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    with open("/dev/full", "w") as full:
        for sql, code in [("CREATE TABLE t (n INTEGER)", 0), ("INSERT INTO t VALUES (1)", 0), ("SELECT * FROM t", 1)]:
            assert subprocess.run([BINARY, "query", sql], env=variables, stdout=full, timeout=60).returncode == code
    assert column(cluster, "SELECT n FROM t") == [1]


def test_L43_a_write_that_exits_0_has_happened(up):
    """`ballpark query "INSERT ..."` into a pipe whose reader has gone does not exit 0 with nothing stored."""
    cluster, succeeded = up(SMALL), 0
    cluster.sql("CREATE TABLE t (n INTEGER)")
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    reader, writer = os.pipe()
    os.close(reader)
    for _ in range(10):
        done = subprocess.run([BINARY, "query", "INSERT INTO t VALUES (1)"], env=variables, stdout=writer, timeout=60)
        succeeded += done.returncode == 0
    os.close(writer)
    time.sleep(1)
    assert column(cluster, "SELECT COUNT(*) FROM t")[0] >= succeeded


def test_L43_nor_does_a_load_whose_rows_went_in_fail_for_want_of_a_reader(up, tmp_path):
    cluster, file = up(SMALL), write(tmp_path / "a.csv", "n\n1\n")
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    cluster.sql("CREATE TABLE t (n BIGINT)")
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer) as unread:
        assert subprocess.run([BINARY, "load", "t", file], env=variables, stdout=unread, timeout=60).returncode == 0
    assert column(cluster, "SELECT n FROM t") == [1]


@pytest.mark.parametrize("has_parameter", [False, True])
def test_L40_columns_with_parentheses_in_their_names_cannot_change_places(up, has_parameter):
    """A column that is named after a parameter's value may still change its name."""
    cluster = up(SMALL)
    cluster.sql('CREATE VIEW v AS SELECT 1 AS "price (usd)", 2 AS "price (eur)"')
    with postgres(cluster) as connection:
        # As JDBC does after its fifth run, it asks for no description.
        def kinds(messages):
            link.sendall(b"".join(kind + struct.pack(">I", len(body) + 4) + body for kind, body in [*messages, (b"S", b"")]))
            seen = b""
            while not seen.endswith(b"Z"):
                kind, length = struct.unpack(">cI", link.recv(5, socket.MSG_WAITALL))
                link.recv(length - 4, socket.MSG_WAITALL)
                seen += kind
            return seen

        with socket.socket(fileno=os.dup(connection.fileno())) as link:
            link.setblocking(True)

            def run(value):
                values = struct.pack(">HI", 1, len(value)) + value if has_parameter else bytes(2)
                return [(b"B", b"\0s\0" + bytes(2) + values + bytes(2)), (b"E", bytes(5))]

            sql = b"SELECT *, upper($1) FROM v" if has_parameter else b"SELECT * FROM v"
            assert b"D" in kinds([(b"P", b"s\0" + sql + b"\0\0\0"), *run(b"a")])
            assert b"D" in kinds(run(b"b"))
            cluster.sql('CREATE OR REPLACE VIEW v AS SELECT 2 AS "price (eur)", 1 AS "price (usd)"')
            assert b"D" not in kinds(run(b"c"))


@pytest.mark.parametrize("sql", ["DROP TABLE t", "ALTER TABLE t DROP COLUMN m", "ALTER TABLE t SET (retention = '1 day')"])
def test_nothing_that_loses_rows_runs_in_a_transaction(up, sql):
    cluster = up(SMALL)
    cluster.load("t", "SELECT DATE '2026-01-01' AS day, 2 AS m", "--time-column day")
    with postgres(cluster) as connection:
        connection.execute("BEGIN")
        with pytest.raises(psycopg.Error, match="outside a transaction"):
            connection.execute(sql)
        connection.execute("ROLLBACK")
    assert cluster.sql("SELECT * FROM t") == [["2026-01-01", 2]]


@pytest.mark.parametrize("sql", ["DROP TABLE `it's`", "ALTER TABLE `it's` DROP COLUMN m", """ALTER TABLE "it's" DROP COLUMN `m's`"""])
def test_nor_does_what_postgresql_could_not_read(up, sql):
    cluster = up(SMALL)
    cluster.sql("""CREATE TABLE "it's" AS SELECT 1 AS k, 2 AS m, 3 AS "m's" """)
    with postgres(cluster) as connection:
        connection.execute("BEGIN")
        with pytest.raises(psycopg.Error, match="outside a transaction"):
            connection.execute(sql)
    assert cluster.sql("""SELECT * FROM "it's" """) == [[1, 2, 3]]


def test_a_message_that_fails_does_not_drop_a_table(up):
    """In PostgreSQL the statements of one message are a transaction."""
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    with postgres(cluster) as connection, pytest.raises(psycopg.Error):
        connection.execute("DROP TABLE t; SELECT nope")
    assert cluster.sql("SELECT * FROM t") == [[1]]


LASTING = [
    "DROP TABLE t",
    "DROP TABLE empty",
    "DELETE FROM t",
    "UPDATE t SET k = 2",
    "ALTER TABLE t RENAME TO u",
    "ALTER TABLE t ADD COLUMN m INT",
    "DROP VIEW v",
    "CREATE OR REPLACE VIEW v AS SELECT 2 AS k",
    "REVOKE SELECT ON t FROM PUBLIC",
    "ALTER USER ada SET until = '1%'",
]
ADDING = ["CREATE TABLE u (k INT)", "CREATE TABLE u AS SELECT * FROM t", "CREATE VIEW w AS SELECT 1", "CREATE TABLE IF NOT EXISTS empty (k INT)"]


def furnished(up):
    """A cluster, and a function that gives all that is in it."""
    cluster = up(SMALL)
    for sql in ("CREATE TABLE t AS SELECT 1 AS k", "CREATE TABLE empty (k INT)", "CREATE VIEW v AS SELECT 1 AS k"):
        cluster.sql(sql)
    asked = ["SHOW VIEWS", "SHOW GRANTS", "SHOW USER SETTINGS", "SELECT * FROM t"]
    return cluster, lambda: [column(cluster, "SHOW TABLES"), *map(cluster.sql, asked)]


def test_a_batch_that_fails_changes_nothing(up):
    """Whether it is one message, or all that comes before a Sync."""
    cluster, everything = furnished(up)
    before = everything()
    made = "CREATE TABLE u (k INT); INSERT INTO u VALUES (1); UPDATE u SET k = 2; INSERT INTO t SELECT k FROM u"
    with postgres(cluster) as connection:
        for changes in [*LASTING, *ADDING, "INSERT INTO t VALUES (2); INSERT INTO t VALUES (3)", made]:
            for last in ("SELECT CAST(k || 'x' AS INT) FROM t", "UPDATE t SET k = CAST(k || 'x' AS INT)"):
                with pytest.raises(psycopg.Error):
                    connection.execute(f"{changes}; {last}")
                assert everything() == before, changes
                with pytest.raises(psycopg.Error), connection.pipeline():
                    for sql in [*changes.split(";"), last]:
                        connection.execute(sql, prepare=False)
                assert everything() == before, changes


def test_a_batch_that_succeeds_changes_everything(up):
    cluster, _ = furnished(up)
    with postgres(cluster) as connection:
        connection.execute("DROP TABLE IF EXISTS u; CREATE TABLE u (k INT); INSERT INTO u VALUES (1); SELECT * FROM u")
        connection.cursor().executemany("INSERT INTO u VALUES (%s)", [(k,) for k in range(2, 10)])
        connection.execute("INSERT INTO u VALUES (10); DELETE FROM t")
        with pytest.raises(psycopg.Error):
            connection.execute("DROP VIEW v; COMMIT; SELECT nope")
        with pytest.raises(psycopg.Error):
            connection.cursor().executemany("INSERT INTO u VALUES (%s)", [("11",), ("x",)])
    assert cluster.sql("SELECT COUNT(*), MAX(k), (SELECT COUNT(*) FROM t) FROM u") == [[10, 10, 0]]
    assert cluster.sql("SHOW VIEWS") == []


def test_a_transaction_that_is_rolled_back_changes_nothing(up):
    cluster, everything = furnished(up)
    before = everything()
    with postgres(cluster) as connection:
        for sql in LASTING + ADDING:
            connection.execute("BEGIN")
            with pytest.raises(psycopg.Error, match="outside a transaction") if sql in LASTING else contextlib.nullcontext():
                connection.execute(sql)
            if sql in LASTING:
                connection.execute("ROLLBACK AND CHAIN")
            connection.execute("SAVEPOINT s")
            with pytest.raises(psycopg.Error, match="outside a transaction"):
                connection.execute("CREATE TABLE later (k INT)")
            connection.execute("ROLLBACK TO s")
            connection.execute("ROLLBACK")
            assert everything() == before, sql


def test_a_transaction_whose_connection_ends_without_a_commit_leaves_nothing(up):
    cluster = up(SMALL)
    connection = postgres(cluster)
    connection.execute("BEGIN; CREATE TABLE kept AS SELECT 1 AS n; COMMIT")
    connection.execute("BEGIN; CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT * FROM t")
    connection.close()
    eventually(lambda: column(cluster, "SHOW TABLES") == ["kept"], 20)
    assert cluster.sql("SHOW VIEWS") == []


@pytest.mark.parametrize("ending", ["DROP TABLE t", "DELETE FROM t", "COMMIT"])
def test_a_rollback_drops_no_table_that_somebody_else_has_loaded(up, ending):
    cluster = up(SMALL)
    with postgres(cluster) as connection:
        connection.execute("BEGIN; CREATE TABLE t (n BIGINT)")
        cluster.load("t", "SELECT 1::BIGINT AS n")
        with pytest.raises(psycopg.errors.DuplicateTable):
            connection.execute(ending)
        connection.execute("ROLLBACK")
        connection.execute("BEGIN; SELECT 1; ROLLBACK")
    assert cluster.sql("SELECT * FROM t") == [[1]]


def test_a_rollback_drops_a_table_that_it_has_corrected_and_that_nobody_else_can(up):
    cluster = up(f"{SMALL} --coordinator-flag=--history-seconds=1")
    with postgres(cluster) as connection:
        connection.execute("BEGIN; CREATE TABLE t AS SELECT 1 AS n UNION ALL SELECT 5")
        connection.execute("UPDATE t SET n = 2 WHERE n = 1")
        for theirs in ["UPDATE t SET n = n + 1", "DELETE FROM t WHERE n = 2", "ALTER TABLE t ADD COLUMN z INT"]:
            with pytest.raises(Refused, match="unknown_table"):
                cluster.sql(theirs)
        # It may outlast the history.
        time.sleep(4)
        assert connection.execute("SELECT * FROM t ORDER BY n").fetchall() == [(2,), (5,)]
        connection.execute("ROLLBACK")
    assert cluster.sql("SHOW TABLES") == []


@pytest.mark.parametrize("own", ["changes no row", "is cancelled"])
def test_a_rollback_takes_nobody_elses_correction_for_one_of_its_own_that_made_none(up, own):
    cluster = up(f"{SMALL} --layout fixed")
    cluster.load("source", "SELECT range AS n, md5(range::TEXT) AS s FROM range(300)")
    for table, is_theirs_too in [("shared", True), ("alone", False)]:
        with postgres(cluster) as connection, ThreadPoolExecutor(1) as pool:
            connection.execute(f"BEGIN; CREATE TABLE {table} AS SELECT * FROM source")
            slow = f"DELETE FROM {table} WHERE levenshtein(repeat(s, 60), repeat(reverse(s), 60)) = 1"
            deleting = pool.submit(connection.execute, slow)
            time.sleep(0.4)
            if own == "is cancelled":
                connection.cancel()
            if is_theirs_too:
                cluster.sql(f"CREATE TABLE {table} AS SELECT * FROM source")
                cluster.sql(f"UPDATE {table} SET n = -1 WHERE n = 1")
            overtaken = [psycopg.errors.DuplicateTable] if is_theirs_too else []
            assert isinstance(deleting.exception(), (psycopg.errors.QueryCanceled, type(None), *overtaken))
            connection.execute("ROLLBACK")
    assert [row[0] for row in cluster.sql("SHOW TABLES")] == ["shared", "source"]
    assert cluster.sql("SELECT COUNT(*), MIN(n) FROM shared") == [[300, -1]]


def test_a_rollback_drops_no_table_that_somebody_else_has_made(up):
    """It is a race, so there are many tries."""
    cluster = up(SMALL)
    with postgres(cluster) as first, postgres(cluster) as second, ThreadPoolExecutor(1) as pool:
        for turn in range(60):
            first.execute("BEGIN")
            unsure = pool.submit(first.execute, f"CREATE TABLE IF NOT EXISTS t{turn} (n BIGINT)")
            is_made = False
            with contextlib.suppress(psycopg.Error):
                is_made = bool(second.execute(f"CREATE TABLE t{turn} (n BIGINT)"))
            unsure.result()
            first.execute("ROLLBACK")
            assert ([f"t{turn}"] in [row[:1] for row in cluster.sql("SHOW TABLES")]) == is_made


@pytest.mark.parametrize("words", ["VIEW IF NOT EXISTS", "OR REPLACE VIEW"])
def test_a_rollback_drops_no_view_that_somebody_else_has_made(up, words):
    """It is a race, so there are many tries."""
    cluster = up(SMALL)
    with postgres(cluster) as first, ThreadPoolExecutor(1) as pool:
        for turn in range(150):
            first.execute("BEGIN")
            theirs = pool.submit(cluster.last, f"CREATE VIEW v{turn} AS SELECT 1 AS n")
            time.sleep(turn % 10 / 2000)
            with contextlib.suppress(psycopg.Error):
                first.execute(f"CREATE {words} v{turn} AS SELECT 1 AS n")
            is_made = not theirs.exception() and theirs.result()["state"] == "exact"
            with contextlib.suppress(psycopg.Error):
                first.execute("ROLLBACK")
            assert (f"v{turn}" in [row[0] for row in cluster.sql("SHOW VIEWS")]) == is_made


def test_a_rollback_drops_no_view_that_somebody_else_has_made_again_alike(up):
    cluster = up(SMALL)
    with postgres(cluster) as connection:
        connection.execute("BEGIN; CREATE VIEW v AS SELECT 1 AS n")
        cluster.sql("CREATE OR REPLACE VIEW v AS SELECT 1 AS n")
        connection.execute("ROLLBACK")
    assert cluster.sql("SELECT * FROM v") == [[1]]


def test_a_batch_that_is_cancelled_once_its_table_or_view_is_made_leaves_neither(up):
    """One worker cannot write its mirror, so each statement is committed and then waits to be safe."""
    cluster = up("--workers 2 --layout fixed")
    mirror = Path(cluster.nodes["worker-1"]["data_dir"]) / "catalog"
    for kind in ["TABLE", "VIEW"]:
        cluster.kill("worker-1")
        shutil.rmtree(mirror, ignore_errors=True)
        mirror.symlink_to("nowhere/catalog")
        cluster.start("worker-1")
        with postgres(cluster) as connection, ThreadPoolExecutor(1) as pool:
            making = pool.submit(connection.execute, f"CREATE {kind} made AS SELECT 1 AS n; SELECT nope")
            eventually(lambda: making.done() or cluster.sql(f"SHOW {kind}S"))
            connection.cancel()
            mirror.unlink()
            assert making.exception()
        assert cluster.sql(f"SHOW {kind}S") == []


def test_flags_mean_the_same_fields_of_csv_with_no_header_once_there_is_a_table(up, tmp_path):
    cluster = up(SMALL)
    cases = {"--rename column0=id": [1, 2, 3], "--skip column0": [2, 3], "--columns column0,column2": [1, 3]}
    cases |= {"--rename column0=column1,column1=column0": [1, 2, 3], "--rename column0=a --skip column2": [1, 2]}
    file = write(tmp_path / "day.csv", "1,2,3\n")
    for n, (flags, row) in enumerate(cases.items()):
        for _ in range(2):
            cluster.run("load", f"t{n}", file, "--header", "no", *flags.split())
        assert cluster.sql(f"SELECT * FROM t{n}") == [row, row]
    cluster.sql("CREATE TABLE named (a BIGINT, b BIGINT)")
    cluster.run("load", "named", file, "--header", "no", "--skip", "column2")
    assert cluster.sql("SELECT * FROM named") == [[1, 2]]
    for _ in range(2):
        cluster.run("load", "named", file, "--header", "no", "--rename", "column2=c", "--merge-schema")
    assert cluster.sql("SELECT * FROM named WHERE c = 3") == [[1, 2, 3]] * 2


def test_flags_mean_the_same_fields_of_csv_with_no_header_beside_a_column_that_is_no_field(up, tmp_path):
    cluster = up(SMALL)
    file = write(tmp_path / "day.csv", "1,2,3\n")
    cases = {"--columns column0,column2": [1, 3], "--skip column2": [1, 2], "--columns column2 --rename column2=c": [3]}
    for n, (flags, row) in enumerate(cases.items()):
        cluster.run("load", f"t{n}", file, "--header", "no", *flags.split())
        cluster.sql(f"ALTER TABLE t{n} ADD COLUMN note VARCHAR")
        cluster.run("load", f"t{n}", file, "--header", "no", "--merge-schema", *flags.split())
        assert cluster.sql(f"SELECT * FROM t{n}") == [[*row, None]] * 2
    (tmp_path / "days/day=7").mkdir(parents=True)
    file.rename(tmp_path / "days/day=7/x.csv")
    for _ in range(2):
        cluster.run("load", "days", tmp_path / "days", "--header", "no", "--skip", "column0")
    assert cluster.sql("SELECT * FROM days") == [[2, 3, 7]] * 2


@pytest.mark.parametrize("first", ["id", "Column1", "column2"])
def test_flags_mean_a_tables_own_columns_though_the_first_is_named_like_a_number(up, tmp_path, first):
    cluster = up(SMALL)
    cluster.run("load", "t", write(tmp_path / "first.csv", f"{first},a,b\n0,1,2\n"))
    more = write(tmp_path / "more.csv", "10,11,12\n")
    cluster.run("load", "t", more, "--header", "no", "--skip", first, "--merge-schema")
    assert cluster.sql("SELECT * FROM t ORDER BY a") == [[0, 1, 2], [None, 11, 12]]


def test_flags_that_may_mean_a_column_or_a_fields_number_are_refused(up, tmp_path):
    cluster = up(SMALL)
    cluster.run("load", "t", write(tmp_path / "first.csv", "column1,a,b\n0,1,2\n"))
    more = write(tmp_path / "more.csv", "10,11,12\n")
    for flag in ["--skip", "--columns"]:
        assert not accepts(cluster, "load", "t", more, "--header", "no", flag, "column1", "--merge-schema")
    assert cluster.sql("SELECT * FROM t") == [[0, 1, 2]]


@pytest.mark.parametrize(
    ("header", "flag"), [("column1,column2,column3", "--skip"), ("column2,a,b", "--columns"), ("column2,a", "--skip")]
)
def test_flags_are_refused_where_a_header_and_the_fields_numbers_fit_alike(up, tmp_path, header, flag):
    cluster = up(SMALL)
    cluster.sql(f"CREATE TABLE t ({header.replace(',', ' BIGINT, ')} BIGINT)")
    more = write(tmp_path / "more.csv", "10,11,12\n")
    assert not accepts(cluster, "load", "t", more, "--header", "no", flag, "column2", "--merge-schema")


def test_a_named_type_gives_a_parquet_value_no_other_meaning(up, tmp_path):
    cluster, file = up(SMALL), tmp_path / "a.parquet"
    cases = [
        ("20260101", "--type a=DATE", "2026-01-01"),
        ("1767225600::BIGINT", "--type a=TIMESTAMP", None),
        ("5", "--type a=BOOLEAN", None),
        ("1", "--type a=BOOLEAN", True),
        ("INTERVAL '14 months 2 days'", "--type a=VARCHAR", None),
        ("[INTERVAL '14 months 2 days']", "", None),
        ("'NA'", "--null NA --type a=VARCHAR", "NA"),
    ]
    stored = []
    for n, (value, flags, _) in enumerate(cases):
        cluster.duckdb.execute(f"COPY (SELECT {value} AS a) TO '{file}'")
        stored.append(column(cluster, f"SELECT a FROM t{n}") if accepts(cluster, "load", f"t{n}", file, *flags.split()) else None)
    assert stored == [wanted and [wanted] for *_, wanted in cases]
    cluster.run("load", "nulls", write(file, pa.table({"a": pa.nulls(1)})), "--type", "a=BOOLEAN")


def test_python_cuts_no_time_and_stores_no_period_as_a_number(up):
    cluster = up(SMALL)
    client = ballpark.Client(cluster.urls, cluster.token)
    with pytest.raises(ballpark.Error, match="pandas.period"):
        client.load("t", pd.DataFrame({"a": pd.Categorical(pd.period_range("2026-01", periods=1, freq="M"))}))
    with pytest.raises(ValueError, match="both dates and times"):
        client.load("t", pd.DataFrame({"a": [datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 2, 10)]}))
    assert client.query("SELECT $1", [np.datetime64("2026-01-02", "ns")]).exact().rows[0][0] == datetime.datetime(2026, 1, 2)
    for kind in [pd.Timestamp, np.datetime64]:
        with pytest.raises(ValueError, match="nanoseconds"):
            client.query("SELECT $1", [kind("2026-01-01 00:00:00.000000001")])


def test_a_batch_that_is_cancelled_while_a_statement_commits_leaves_no_row(up):
    """It is a race, so there are many tries, spread over the time that a batch takes."""
    cluster = up("--workers 2 --partitions 1 --layout fixed")
    cluster.sql("CREATE TABLE t (n BIGINT)")
    cluster.sql("CREATE TABLE timed (n BIGINT)")

    def work(first):
        with postgres(cluster) as connection:
            began = time.monotonic()
            for _ in range(5):
                connection.execute("INSERT INTO timed VALUES (1)")
            takes = (time.monotonic() - began) / 5
        for n in range(first, 400, 4):
            with postgres(cluster) as connection:
                cancel = threading.Timer(takes * n / 400, connection.cancel)
                cancel.start()
                with pytest.raises(psycopg.Error) as failure:
                    connection.execute(f"INSERT INTO t VALUES ({n}); SELECT nope")
                cancel.join()
            assert failure.value.sqlstate != "40003"

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(4)))
    assert cluster.sql("SELECT * FROM t") == []


def test_B03_a_create_table_that_is_cancelled_once_it_is_committed_leaves_no_table(up):
    """One worker cannot write its mirror, so the statement is committed and then waits to be safe."""
    cluster = up("--workers 2 --layout fixed")
    mirror = Path(cluster.nodes["worker-1"]["data_dir"]) / "catalog"
    cluster.kill("worker-1")
    shutil.rmtree(mirror, ignore_errors=True)
    mirror.symlink_to("nowhere/catalog")
    cluster.start("worker-1")
    with postgres(cluster) as connection, ThreadPoolExecutor(1) as pool:
        making = pool.submit(connection.execute, "CREATE TABLE made (n BIGINT); SELECT nope")
        eventually(lambda: making.done() or cluster.sql("SHOW TABLES"))
        connection.cancel()
        assert making.exception() and cluster.sql("SHOW TABLES") == []


def test_psql_does_not_cut_a_text_at_a_zero_byte(up):
    """PostgreSQL has no such texts, so libpq's own programs take the byte for the end. In binary it has a length."""
    cluster = up(SMALL)
    address = f"host=127.0.0.1 port={port(cluster)} user=u password={cluster.token}"
    done = subprocess.run(["psql", address, "-XAtc", "SELECT 'a' || chr(0) || 'b'"], capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 or "b" in done.stdout
    with postgres(cluster) as connection:
        assert connection.execute("SELECT 'a' || chr(0) || 'b'", binary=True).fetchall() == [("a\0b",)]


def test_a_last_field_with_no_header_is_skipped_again_beside_renamed_ones_and_a_folders_column(up, tmp_path):
    cluster = up(SMALL)
    for day in (1, 2):
        (folder := tmp_path / f"run-{day}/day={day}").mkdir(parents=True)
        (folder / "rows.csv").write_text("1,2,3\n")
        cluster.run("load", "t", folder.parent, "--header", "no", "--rename", "column0=a,column1=b", "--skip", "column2")
    assert cluster.sql("SELECT * FROM t ORDER BY day") == [[1, 2, 1], [1, 2, 2]]


def test_a_name_in_a_bucket_means_what_bears_it(up, store):
    cluster, (s3, variables) = up(SMALL), store
    objects = {"made/a.csv": 1, "k/events": 2, "k/events/a.csv": 3, "k/d[1].csv": 4, "k/d1.csv": 5, "k/e[1]/a.csv": 6, "k/e1/a.csv": 7}
    s3.put_object(Bucket="lake", Key="made/", Body="")
    for key, n in objects.items():
        s3.put_object(Bucket="lake", Key=key, Body=f"n\n{n}\n")
    sources = {"made": 1, "made/*.csv": 1, "k/events": 2, "k/events/": 3, "k/d[1].csv": 4, "k/d[12].csv": 5, "k/e[1]": 6}
    for at, (source, n) in enumerate(sources.items()):
        cluster.run("load", f"t{at}", f"s3://lake/{source}", env=variables)
        assert column(cluster, f"SELECT n FROM t{at}") == [n], source


@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_the_files_of_a_delta_table_are_refused_though_its_folder_is_named_like_a_partition(up, tmp_path, store, place):
    cluster, (s3, variables) = up(SMALL), store
    deltalake.write_deltalake(table := tmp_path / "all/region=eu", pa.table({"n": [1, 2]}))
    deltalake.DeltaTable(table).delete("n = 2")
    for file in filter(Path.is_file, table.rglob("*")):
        s3.put_object(Bucket="lake", Key=str(file.relative_to(tmp_path)), Body=file.read_bytes())
    root = tmp_path if place == "folder" else "s3://lake"
    for source in ["all", "all/*/*.parquet", "all/region=eu/*.parquet", f"all/region=eu/{next(table.glob('*.parquet')).name}"]:
        assert "a Delta table" in cluster.run("load", "t", f"{root}/{source}", env=variables, check=False).stderr, source
    cluster.run("load", "t", f"{root}/all/region=eu", env=variables)
    assert column(cluster, "SELECT n FROM t") == [1]


def test_a_load_that_fails_after_a_lost_reply_says_that_it_may_be_in(up, tmp_path):
    cluster, file = up(SMALL), write(tmp_path / "a.csv", "n\n1\n2\n")
    attempts = itertools.count()

    class Proxy(http.server.BaseHTTPRequestHandler):
        """Leaves one attempt at a load unanswered, and refuses the next."""

        def do_GET(self):
            try:
                self.reply(200, cluster.http("GET", self.path).read())
            except Refused as refusal:
                self.reply(refusal.status, refusal.body.encode())

        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers and self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
                pass
            if next(attempts) % 2:
                self.reply(403, json.dumps({"error": {"code": "forbidden", "message": "no", "transient": False}}).encode())

        def reply(self, status, body):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        assert "only with load id" in cluster.run("load", "t", file, env={"BALLPARK_URL": url}, check=False).stderr
        with pytest.raises(ballpark.Error, match="only with load_id"):
            ballpark.Client([url], cluster.token).load("t", pa.table({"n": [1]}))
        proxy.shutdown()


@pytest.mark.parametrize("loads", [["*"], ["1", "2", "1"]])
def test_a_struct_that_one_file_has_with_no_type_keeps_its_fields(up, tmp_path, loads):
    cluster = up(SMALL)
    write(tmp_path / "in/1.parquet", pa.table({"id": [1], "address": [{"city": "Oslo"}]}))
    write(tmp_path / "in/2.parquet", pa.table({"id": [2], "address": pa.array([None])}))
    for name in loads:
        cluster.run("load", "t", tmp_path / f"in/{name}.parquet", "--merge-schema")
    assert cluster.sql("SELECT DISTINCT * FROM t ORDER BY id") == [[1, "Oslo"], [2, None]]


def test_a_struct_fills_its_fields_beside_a_column_of_its_own_name(up, tmp_path):
    cluster, rows = up(SMALL), pa.table({"id": [3], "address": [{"city": "Oslo"}]})
    cluster.run("load", "t", write(tmp_path / "a.json", '{"id":1,"address":"unknown"}\n{"id":2,"address":{"city":"Rome"}}\n'))
    cluster.run("load", "t", write(tmp_path / "a.parquet", rows), "--merge-schema")
    assert column(cluster, 'SELECT "address.city" FROM t ORDER BY id') == [None, "Rome", "Oslo"]
    # A dotted name is still no field.
    dotted = write(tmp_path / "b.parquet", pa.table({"price": pa.array([None]), "price.1": [7]}))
    cluster.run("load", "u", dotted), cluster.run("load", "u", dotted)
    assert cluster.sql("SELECT * FROM u") == [[None, 7]] * 2


@pytest.mark.parametrize("codes", [["038.9", "38.9"], ["0123E4", "1230000"]])
def test_a_code_with_a_point_or_an_e_keeps_its_leading_zero(up, tmp_path, codes):
    cluster, file = up(SMALL), write(tmp_path / "a.csv", "code,amount\n{},0.5\n{},+47.5\n".format(*codes))
    cluster.run("load", "t", file)
    assert cluster.sql("SELECT * FROM t ORDER BY amount") == [[codes[0], 0.5], [codes[1], 47.5]]
    cluster.sql("CREATE TABLE u (code DOUBLE, amount DOUBLE)")
    assert not accepts(cluster, "load", "u", file)
    cluster.run("load", "u", file, "--type", "code=DOUBLE")


@pytest.mark.parametrize("change", ["renamed", "dropped"])
def test_a_list_in_an_adopted_file_is_refused_once_its_fields_have_changed(up, tmp_path, change):
    cluster, rows = up(SMALL), pa.table({"n": [1], "items": [[{"id": 3, "part": {"id": 2, "size": 1}}]]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.add_files([str(write(tmp_path / "a.parquet", rows))])
    cluster.run("load", "before", table.metadata_location)
    with table.update_schema() as schema:
        field = "items.element.part.id"
        schema.rename_column(field, "code") if change == "renamed" else schema.delete_column(field)
    assert "renamed or dropped" in cluster.run("load", "t", table.metadata_location, check=False).stderr
    cluster.run("load", "t", table.metadata_location, "--skip", "items")


def test_a_key_that_iceberg_spells_otherwise_in_its_files_is_loaded(up, tmp_path):
    items = [[{"unit price": 3, "1st": {"@é": [1]}}, None], [], [None]] * 3
    by_name = pa.array([[("a b", {"c-d": 1})]] * 9, pa.map_(pa.string(), pa.struct({"c-d": pa.int64()})))
    cluster, rows = up(SMALL), pa.table({"n": range(9), "items": items, "by_name": by_name})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    cluster.run("load", "t", table.metadata_location)
    stored = [[json.loads(cell) for cell in row] for row in cluster.sql("SELECT items, by_name FROM t ORDER BY n")]
    assert stored == [[it, {"a b": {"c-d": 1}}] for it in items]


def test_the_name_that_a_pattern_is_given_hides_no_struct(embedded, tmp_path):
    row = '{"id": 2, "event": {"id": 1}}\n'
    write(tmp_path / "event/1.json", row), write(tmp_path / "event-2026.json", row), write(tmp_path / "event-ids.csv", "id\n5\n")
    for pattern in ["event/*.json", "event-2026.json"]:
        assert embedded(f"SELECT event.id FROM '{pattern}'") == [[1]]
    embedded.client.load("log", pa.table({"event.id": [1]}))
    assert embedded("SELECT event.id FROM log, 'event-ids.csv'") == [[1]]
    assert embedded("SELECT event.id FROM 'event-ids.csv'") == [[5]]
    assert embedded("SELECT event./* its own */id FROM log, 'event-ids.csv'") == [[1]]
    write(tmp_path / "price-1.json", '{"id": 6, "price": {"net": 1}}\n')
    assert embedded("SELECT price.id FROM 'price-1.json'") == [[6]]


def test_an_odd_key_elsewhere_in_a_bucket_fails_no_load(up, store):
    cluster, (s3, variables) = up(SMALL), store
    for key in ["raw/data/a.csv", "raw/metadata//x.txt"]:
        s3.put_object(Bucket="lake", Key=key, Body=b"n\n1\n")
    cluster.run("load", "t", "s3://lake/raw/data/a.csv", env=variables)


def tables_with_deleted_rows(folder, s3):
    """Puts `lake/n/t` of Iceberg and `lake/n/d` of Delta in the store, and returns the key of a file of each."""
    table = iceberg(folder).create_table("n.t", pa.schema({"n": pa.int64()}))
    for n in (1, 7):
        deltalake.write_deltalake(folder / "n/d", pa.table({"n": [n]}), mode="overwrite")
        table.append(pa.table({"n": [n]})) if n == 1 else table.overwrite(pa.table({"n": [n]}))
    for file in filter(Path.is_file, (folder / "n").rglob("*")):
        s3.put_object(Bucket="lake", Key=str(file.relative_to(folder)), Body=file.read_bytes())
    return [str(next(folder.glob(it)).relative_to(folder)) for it in ["n/t/data/*.parquet", "n/d/*.parquet"]]


def test_an_odd_key_hides_no_table_and_is_not_left_out_in_silence(up, tmp_path, store):
    cluster, (s3, variables) = up(SMALL), store
    files = tables_with_deleted_rows(tmp_path, s3)
    for number, odd in enumerate(["/x.csv", "./x.csv", "x\t.csv"]):
        for folder in ["n/t/metadata", "n/t/logs", "n/d/_delta_log", f"plain{number}"]:
            s3.put_object(Bucket="lake", Key=f"{folder}/{odd}", Body=b"n\n1\n")
        s3.put_object(Bucket="lake", Key=f"plain{number}/a.csv", Body=b"n\n2\n")
        assert "rename it" in cluster.run("load", "t", f"s3://lake/plain{number}", env=variables, check=False).stderr
        cluster.run("load", "t", f"s3://lake/plain{number}/a*.csv", env=variables)
    for file in files:
        assert "rows that it has deleted" in cluster.run("load", "t", f"s3://lake/{file}", env=variables, check=False).stderr
    cluster.run("load", "t", "s3://lake/n/d", env=variables)
    assert column(cluster, "SELECT n FROM t ORDER BY n") == [2, 2, 2, 7]


@pytest.mark.parametrize("may_read_log", [True, False])
def test_a_user_who_may_list_nothing_loads_no_file_of_a_table(up, tmp_path, store, may_read_log):
    cluster, (s3, variables) = up(SMALL), store
    files = tables_with_deleted_rows(tmp_path, s3)
    s3.put_object(Bucket="lake", Key="n/data/a.csv", Body=b"n\n2\n")

    class Link(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if "list-type" in self.path or ("_delta_log" in self.path and not may_read_log):
                return self.send_error(403)
            with contextlib.closing(http.client.HTTPConnection(variables["AWS_ENDPOINT_URL"].removeprefix("http://"))) as real:
                real.request(self.command, self.path, None, dict(self.headers))
                reply = real.getresponse()
                self.send_response_only(reply.status)
                for name, value in reply.getheaders():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply.read())

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        through = variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.server_port}"}
        plain, *of_tables = [cluster.run("load", "t", f"s3://lake/{it}", env=through, check=False) for it in ["n/data/a.csv", *files]]
        link.shutdown()
    assert plain.returncode == 0, plain.stderr
    if not all("rows that it has deleted" in done.stderr for done in of_tables):
        pytest.fail(str(of_tables))


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_a_tables_file_that_is_written_again_with_the_same_size_has_changed(up, tmp_path, kind):
    cluster, table, sizes = up(SMALL), iceberg(tmp_path).create_table("n.t", pa.schema({"price": pa.int64()})), set()
    folder = tmp_path / "delta"

    def source():
        return table.metadata_location if kind == "iceberg" else folder

    for prices in [[10, 20, 99], [10, 25, 99]]:
        shutil.rmtree(tmp_path / "delta", ignore_errors=True)
        file = write(tmp_path / "delta/data_0.parquet", pa.table({"price": prices}))
        sizes.add(file.stat().st_size)
        if kind == "delta":
            deltalake.convert_to_deltalake(folder)
        else:
            table.current_snapshot() and table.delete()
            table.add_files([str(file)])
        cluster.run("sync", "t", source(), "--follow-deletions")
        assert column(cluster, "SELECT price FROM t ORDER BY 1") == prices
    assert len(sizes) == 1
    # Later commits, and a checkpoint or a merged manifest, leave it the same file.
    if kind == "delta":
        deltalake.write_deltalake(folder, pa.table({"price": [1]}), mode="append")
        deltalake.DeltaTable(folder).create_checkpoint()
    else:
        table.transaction().set_properties({"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "1"}).commit_transaction()
        table.append(pa.table({"price": [1]}))
    cluster.run("sync", "t", source())
    assert column(cluster, "SELECT price FROM t ORDER BY 1") == [1, 10, 25, 99]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_delta_log_that_lacks_its_first_commits_needs_a_checkpoint(up, tmp_path, has_checkpoint):
    cluster, folder = up(SMALL), tmp_path / "delta"
    for n in range(3):
        deltalake.write_deltalake(folder, pa.table({"n": [n]}), mode="append")
    deltalake.DeltaTable(folder).alter.set_table_properties({"delta.enableChangeDataFeed": "true"})
    if has_checkpoint:
        deltalake.DeltaTable(folder).create_checkpoint()
    (folder / f"_delta_log/{0:020}.json").unlink()
    done = cluster.run("load", "t", folder, check=False)
    if has_checkpoint:
        assert column(cluster, "SELECT n FROM t ORDER BY n") == [0, 1, 2]
    else:
        assert "first commits are missing" in done.stderr


def test_a_call_that_reads_a_file_hides_no_table_of_its_name(embedded, tmp_path):
    write(tmp_path / "orders.csv", "id\n1\n")
    embedded.client.load("orders", pa.table({"id": [1, 2, 3]}))
    assert embedded("SELECT COUNT(*) FROM orders WHERE NOT EXISTS (SELECT 1 FROM read_csv('orders.csv') WHERE id = orders.id)") == [[2]]
    assert embedded("SELECT orders.id FROM read_csv('orders.csv')") == [[1]]


@pytest.mark.parametrize("page", [b"<Error><Code>InternalError</Code></Error>", b"<html><body>Try later</body></html>"], ids=["error", "html"])
def test_a_page_that_is_no_listing_does_not_end_one(up, store, page):
    cluster, (s3, variables) = up(SMALL), store
    for n in range(5):
        s3.put_object(Bucket="lake", Key=f"raw/{n}.csv", Body=b"n\n1\n")

    class Link(http.server.BaseHTTPRequestHandler):
        """Lists three keys, and then sends that page."""

        def do_GET(self):
            with contextlib.closing(http.client.HTTPConnection(variables["AWS_ENDPOINT_URL"].removeprefix("http://"))) as real:
                real.request(self.command, self.path + "&max-keys=3" * ("list-type" in self.path), None, dict(self.headers))
                reply = real.getresponse()
                headers, body = ([], page) if "continuation-token" in self.path else (reply.getheaders(), reply.read())
            self.send_response_only(reply.status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        through = variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.server_port}"}
        refusal = cluster.run("load", "t", "s3://lake/raw", env=through, check=False).stderr
        link.shutdown()
    assert "is no listing" in refusal


def test_a_load_says_that_an_empty_object_makes_no_column(up, tmp_path):
    cluster, file = up(SMALL), write(tmp_path / "a.json", '{"n": 1, "some": {}, "none": {}}\n{"n": 2, "some": {"a": 1}, "none": {}}\n')
    assert "makes no column, such as none" in cluster.run("load", "t", file).stdout
    assert "makes no column" not in cluster.run("load", "u", file, "--type", "none=JSON").stdout
    assert column(cluster, 'SELECT "none" FROM u') == ["{}", "{}"]


@pytest.mark.parametrize("fault", ["cut", "forbidden"])
def test_a_listing_that_fails_does_not_make_plain_files_of_a_table(up, tmp_path, store, fault):
    cluster, (s3, variables) = up(SMALL), store
    for n in (1, 7):
        deltalake.write_deltalake(tmp_path / "raw/events", pa.table({"n": [n]}), mode="overwrite")
    write(tmp_path / "raw/plain/a.parquet", pa.table({"n": [3]}))
    for file in filter(Path.is_file, (tmp_path / "raw").rglob("*")):
        s3.put_object(Bucket="lake", Key=str(file.relative_to(tmp_path)), Body=file.read_bytes())

    class Link(http.server.BaseHTTPRequestHandler):
        """Spoils every listing of a folder that could be a table's log."""

        def do_GET(self):
            is_spoiled = "prefix=" in self.path and any(it in self.path for it in ["_delta_log", ".hoodie", "metadata"])
            with contextlib.closing(http.client.HTTPConnection(variables["AWS_ENDPOINT_URL"].removeprefix("http://"))) as real:
                real.request(self.command, self.path, None, dict(self.headers))
                reply = real.getresponse()
                body = reply.read()
            self.send_response_only(403 if is_spoiled and fault == "forbidden" else reply.status)
            for name, value in reply.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body[:20] if is_spoiled and fault == "cut" else body)

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        through = variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.server_port}"}
        sources = ["events/*.parquet", "*/*.parquet", "plain/a.parquet"]
        loaded = [cluster.run("load", "t", f"s3://lake/raw/{it}", env=through, check=False).returncode == 0 for it in sources]
        link.shutdown()
    # Whoever may read a plain file need not be allowed to list what lies beside it.
    assert loaded == [False, False, fault == "forbidden"]


def test_a_string_keeps_its_quotes_in_a_column_that_is_named_json(up, tmp_path):
    cluster, values = up(SMALL), [{"c": 1}, '{"c": 2}', "abc", "123", 123, "-"]
    file = write(tmp_path / "a.json", "\n".join(json.dumps({"id": n, "p": p}) for n, p in enumerate(values)))
    cluster.run("load", "t", file, "--type", "p=JSON", "--null", "-")
    assert column(cluster, "SELECT p FROM t ORDER BY id") == ['{"c":1}', *map(json.dumps, values[1:-1]), None]
    assert column(cluster, "SELECT p->>'c' FROM t ORDER BY id") == ["1"] + [None] * 5
    cluster.run("load", "u", file, "--type", "p=VARCHAR")
    assert column(cluster, "SELECT p FROM u WHERE id = 2") == ["abc"]
    # The table's column stays JSON, which a string without its quotes is not.
    assert "is not JSON" in cluster.run("load", "t", file, "--type", "p=VARCHAR", "--replace", check=False).stderr
    assert column(cluster, "SELECT p FROM t WHERE id = 2") == ['"abc"']


def test_a_load_says_that_an_empty_string_among_numbers_is_null(up, tmp_path):
    file = write(tmp_path / "a.json", '{"n": 1, "s": "a"}\n{"n": "", "s": ""}\n')
    assert up(SMALL).run("load", "t", file).stdout.count('"" (first in row 2 of a.json) is read as NULL') == 1


def test_a_folder_that_a_path_leaves_again_gives_no_column(up, tmp_path):
    cluster = up(SMALL)
    write(tmp_path / "kind=a/other/a.csv", "n\n1\n"), (tmp_path / "kind=a/year=2025").mkdir()
    cluster.run("load", "t", "../other/a.csv", cwd=tmp_path / "kind=a/year=2025")
    assert cluster.sql("SELECT * FROM t") == [[1, "a"]]


def test_a_timestamp_parameter_over_http_keeps_its_instant(up, tmp_path):
    cluster, same = up(SMALL), ["2026-01-01T10:00:00+02:00", "2026-01-01 02:30:00-05:30", "2026-01-01T08:00:00Z", "2026-01-01 08:00:00.000000000"]
    cluster.run("load", "t", write(tmp_path / "a.csv", f"at\n{same[0]}\n"))

    def count(test, *texts):
        values = [{"type": "TIMESTAMP", "value": text} for text in texts]
        return cluster.sql(f'SELECT COUNT(*) FROM t WHERE "at" {test} $1', parameters=[values if test == "IN" else values[0]])

    assert [count("=", text) for text in same] == [[[1]]] * len(same)
    assert count("IN", "2026-01-02", same[0]) == count("<", "infinity") == count(">", "-infinity") == [[1]]
    with pytest.raises(Refused, match="nanoseconds"):
        count(">=", "2026-01-01 08:00:00.000000001")


def test_a_uuid_is_the_same_text_in_a_list_as_in_a_column(up, tmp_path):
    cluster, file, id = up(SMALL), tmp_path / "a.parquet", str(uuid.UUID(int=2**100 + 7))
    duckdb.sql(f"COPY (SELECT id, [id, NULL] AS ids, MAP {{'k': {{'id': id}}}} AS named FROM (SELECT '{id}'::UUID AS id)) TO '{file}'")
    cluster.run("load", "t", file)
    [[own, ids, named]] = cluster.sql("SELECT * FROM t")
    assert (own, json.loads(ids), json.loads(named)) == (id, [id, None], {"k": {"id": id}})


@pytest.mark.parametrize("kind", ["plain", "iceberg"])
def test_a_load_says_that_it_takes_sixteen_bytes_for_a_uuid(up, tmp_path, kind):
    cluster, rows = up(SMALL), pa.table({"code": pa.array([b"ORDER-2026-00017"], pa.binary(16))})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    source = table.metadata_location if kind == "iceberg" else write(tmp_path / "a.parquet", rows)
    for flags in [["--type", "code=VARCHAR"], []]:
        assert "as a UUID" in cluster.run("load", "t", source, *flags).stdout
    assert column(cluster, "SELECT code FROM t") == [str(uuid.UUID(bytes=b"ORDER-2026-00017"))] * 2


def test_python_cuts_no_time_of_a_dict(up):
    cluster, day, moment = up(SMALL), datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 2, 10)
    client = ballpark.Client(cluster.urls, cluster.token)
    mixed = {"both dates and times": [day, moment], "among its times": [moment, 5], "nanoseconds": [moment, pd.Timestamp(1)]}
    for (refusal, values), kind in itertools.product(mixed.items(), [list, iter, lambda it: pd.Series(it, dtype=object)]):
        with pytest.raises(ValueError, match=refusal):
            client.load("t", {"a": kind(values)})
    for kind in [list, iter, pa.array, pd.Series, np.array, lambda it: np.array(it, "datetime64[us]")]:
        client.load("t", {"a": kind([moment, None])})
    assert cluster.sql("SELECT COUNT(*), COUNT(a), MIN(a) FROM t") == [[12, 6, moment.isoformat()]]


def test_a_pattern_hides_no_table_that_its_name_begins_with(embedded, tmp_path):
    write(tmp_path / "orders.1.csv", "id\n1\n"), write(tmp_path / "new/orders.csv", "id\n1\n")
    embedded.client.load("orders", pa.table({"id": [1, 2, 3]}))
    for pattern in ["orders.*.csv", "n*/orders.csv"]:
        assert embedded(f"SELECT COUNT(*) FROM orders WHERE NOT EXISTS (SELECT 1 FROM '{pattern}' WHERE id = orders.id)") == [[2]]
        assert embedded(f"SELECT orders.id FROM '{pattern}'") == [[1]]


def test_a_delta_table_whose_folder_seems_to_have_an_escape_is_read_by_its_own_log(up, tmp_path, store):
    cluster, (s3, variables), folder = up(SMALL), store, tmp_path / "lake/made"
    for n in (1, 2, 3):
        deltalake.write_deltalake(folder, pa.table({"n": [n], "part": ["a b"]}), mode="append", partition_by=["part"])
        n == 2 and deltalake.DeltaTable(folder).create_checkpoint()
    deltalake.DeltaTable(folder).delete("n = 1")
    folder.rename(tmp_path / "lake/my%20t")
    deltalake.write_deltalake(folder, pa.table({"n": [9]})), folder.rename(tmp_path / "lake/my t")
    for file in filter(Path.is_file, (tmp_path / "lake").rglob("*")):
        s3.put_object(Bucket="lake", Key=str(file.relative_to(tmp_path / "lake")), Body=file.read_bytes())
    for place in [tmp_path / "lake", "s3://lake"]:
        cluster.run("load", "t", f"{place}/my%20t", env=variables), cluster.run("load", "u", f"{place}/my t", env=variables)
    assert (column(cluster, "SELECT n FROM t ORDER BY n"), column(cluster, "SELECT n FROM u")) == ([2, 2, 3, 3], [9, 9])


def test_old_timestamps_that_were_categorical_are_loaded(up, tmp_path):
    cluster, file, moment = up(SMALL), tmp_path / "a.parquet", datetime.datetime(9999, 1, 2, 10)
    pq.write_table(pa.table({"a": pa.array([moment, None]).dictionary_encode()}), file, use_deprecated_int96_timestamps=True)
    cluster.run("load", "t", file)
    assert column(cluster, "SELECT a FROM t ORDER BY a") == [moment.isoformat(), None]
    pq.write_table(pa.table({"a": pa.array([1], pa.timestamp("ns")).dictionary_encode()}), file, use_deprecated_int96_timestamps=True)
    assert not accepts(cluster, "load", "t", file)


def test_a_script_stops_at_a_command_that_the_shell_lacks(up):
    cluster = up(SMALL)
    done = cluster.run("query", input="\\copy t from a.csv\nCREATE TABLE t AS SELECT 1 AS n;\n", check=False)
    assert done.returncode == 1 and "no command" in done.stderr
    assert "list the tables" in cluster.run("query", input="\\?\nCREATE TABLE t AS SELECT 1 AS n;\n").stdout


@pytest.mark.parametrize("has_tokens", [True, False])
def test_a_listing_that_goes_on_without_a_token_is_not_taken_for_whole(up, store, has_tokens):
    cluster, (s3, variables) = up(SMALL), store
    for n in range(5):
        s3.put_object(Bucket="lake", Key=f"raw/{n}.csv", Body=f"n\n{n}\n")

    class Link(http.server.BaseHTTPRequestHandler):
        """Lists two keys at a time."""

        def do_GET(self):
            with contextlib.closing(http.client.HTTPConnection(variables["AWS_ENDPOINT_URL"].removeprefix("http://"))) as real:
                real.request(self.command, self.path + "&max-keys=2" * ("list-type" in self.path), None, dict(self.headers))
                reply = real.getresponse()
                body, headers = reply.read(), reply.getheaders()
            if "list-type" in self.path and not has_tokens:
                body = body.replace(b"NextContinuationToken", b"NextMarker")
                headers = [("Content-Length", len(body))]
            self.send_response_only(reply.status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        through = variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.server_port}"}
        done = cluster.run("load", "t", "s3://lake/raw", env=through, check=False)
        link.shutdown()
    if has_tokens:
        assert column(cluster, "SELECT n FROM t ORDER BY n") == [0, 1, 2, 3, 4]
    else:
        assert done.returncode == 1 and "no token" in done.stderr
