"""Versions, backups, buckets, MERGE and COPY.

Each test first asserts a control, which is the same case with its trigger left out. The store is a mock on loopback.
"""

import contextlib
import gzip
import hashlib
import http.server
import json
import re
import socket
import struct
import threading
import time
import uuid
from urllib.parse import parse_qs, unquote, urlparse
from xml.sax.saxutils import escape

import adbc_driver_postgresql.dbapi as adbc
import psycopg
import pyarrow as pa
import pytest
from harness import Refused, eventually

SMALL = "--workers 2 --partitions 4 --layout fixed"
DATED = {"Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}


# A store


class Request(http.server.BaseHTTPRequestHandler):
    """One request to the bucket `vault`, answered as S3's reference says."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def answer(self):
        url, store = urlparse(self.path), self.server
        self.key = unquote(url.path).removeprefix("/vault").lstrip("/")
        self.query = {name: value for name, [value] in parse_qs(url.query, keep_blank_values=True).items()}
        self.body = store.receive(self.rfile, int(self.headers.get("Content-Length", 0)))
        if len(self.body) < int(self.headers.get("Content-Length", 0)):
            raise ConnectionError
        status, body, headers = store.fault(self) or self.serve()
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def reset(self):
        """Ends the connection with TCP's RST, as a load balancer does with one that it has forgotten."""
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.rfile.close()
        self.connection.close()
        raise ConnectionError

    def serve(self):
        with self.server.lock:
            return self.in_parts() if {"uploads", "uploadId"} & set(self.query) else self.whole()

    def whole(self):
        objects, key = self.server.objects, self.key
        if "list-type" in self.query:
            return self.listing()
        if "delete" in self.query:
            names = re.findall("<Key>(.*?)</Key>", self.body.decode())
            for name in names:
                objects.pop(name, None)
            return xml("DeleteResult", "".join(f"<Deleted><Key>{name}</Key></Deleted>" for name in names))
        if key not in objects and (self.command != "PUT" or "If-Match" in self.headers):
            return error(404, "NoSuchKey")
        present = key in objects and tag(objects[key])
        if present and ("If-None-Match" in self.headers or self.headers.get("If-Match", present) != present):
            return error(412, "PreconditionFailed")
        if self.command == "PUT":
            objects[key], self.server.written[key] = self.body, time.monotonic()
            return 200, b"", {"ETag": tag(self.body)}
        content, headers = objects[key], {"ETag": present, **DATED}
        if "Range" not in self.headers:
            return 200, content, headers
        first, last = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers["Range"]).groups()
        first, last = int(first), min(int(last or len(content)), len(content) - 1)
        if first >= len(content):
            return error(416, "InvalidRange")
        return 206, content[first : last + 1], {**headers, "Content-Range": f"bytes {first}-{last}/{len(content)}"}

    def listing(self):
        prefix, store = self.query.get("prefix", ""), self.server
        names = [name for name in sorted(store.objects) if name.startswith(prefix) and store.is_listed(name)]
        names = [name for name in names if name > self.query.get("start-after", "")]
        below = [name for name in names if "delimiter" in self.query and "/" in name[len(prefix) :]]
        folders = {name[: name.index("/", len(prefix)) + 1] for name in below}
        entries = [
            f"<Contents><Key>{escape(name)}</Key><Size>{len(content)}</Size><ETag>{tag(content)}</ETag>"
            "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for name, content in ((name, store.objects[name]) for name in names if name not in below)
        ]
        entries += [f"<CommonPrefixes><Prefix>{escape(it)}</Prefix></CommonPrefixes>" for it in folders]
        return xml("ListBucketResult", "<IsTruncated>false</IsTruncated>" + "".join(entries))

    def in_parts(self):
        uploads, number = self.server.uploads, self.query.get("uploadId")
        if number is None:
            uploads[number := uuid.uuid4().hex] = {}
            return xml("InitiateMultipartUploadResult", f"<UploadId>{number}</UploadId>")
        if number not in uploads:
            return error(404, "NoSuchUpload")
        if self.command == "PUT":
            uploads[number][int(self.query["partNumber"])] = self.body
            return 200, b"", {"ETag": tag(self.body)}
        parts = uploads.pop(number)
        if self.command == "DELETE":
            return 204, b"", {}
        self.server.objects[self.key] = content = b"".join(parts[at] for at in sorted(parts))
        return xml("CompleteMultipartUploadResult", f"<Key>{escape(self.key)}</Key><ETag>{tag(content)}</ETag>")


def tag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def xml(root, content, status=200):
    return status, f'<?xml version="1.0" encoding="UTF-8"?><{root}>{content}</{root}>'.encode(), {}


def error(status, code):
    return xml("Error", f"<Code>{code}</Code>", status)


class Store(http.server.ThreadingHTTPServer):
    """`fault` sees each request first, and may answer in the store's place."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.uploads, self.written, self.lock = {}, {}, {}, threading.Lock()
        self.fault, self.is_listed = lambda request: None, lambda name: True
        self.receive = lambda stream, length: stream.read(length)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.variables = {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_METADATA_ENDPOINT": self.url,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": "DUMMY",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_REGION": "us-east-1",
            "AWS_CONFIG_FILE": "/dev/null",
            "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
        }
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def once(self, is_meant, act):
        """Has `act` answer the next request that is meant, and no other."""
        unused = [True]
        self.fault = lambda request: unused and is_meant(request) and unused.pop() and act(request)

    def run(self, cluster, *words, **variables):
        return cluster.run(*words, env={**self.variables, **variables}, check=False)

    def succeeds(self, cluster, *words, **variables):
        done = self.run(cluster, *words, **variables)
        assert done.returncode == 0, done.stderr.splitlines()[-1]


@pytest.fixture
def store():
    with Store() as store:
        yield store
        store.shutdown()


def version(cluster):
    return cluster.last("SELECT 1")["snapshot"]


def rows_unless_refused(cluster, sql, **options):
    with contextlib.suppress(Refused):
        last = cluster.last(sql, **options)
        return last["rows"] if last["state"] == "exact" else None


def change(cluster, table, rows, flags=""):
    """Loads changes of the form `(id, fee, version, operation)`."""
    flags = f"--primary-key id --version-column v --operation-column op {flags}"
    cluster.load(table, f"FROM (VALUES {rows}) t(id, fee, v, op)", flags)


def load_noise(cluster, rows):
    """Each row takes about 25 bytes of an export."""
    cluster.load("noise", f"SELECT random() AS a, random() AS b, random() AS c FROM range({rows})")


# Restoring from a backup


def test_JP01_a_table_that_is_restored_under_another_name_is_as_closed_as_its_original(up):
    cluster = up(SMALL)
    reader, place = cluster.issue("rea"), cluster.folder / "backup"
    for table in ["closed_before", "closed_since"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 555 AS pay")
    cluster.sql("REVOKE SELECT ON closed_before FROM PUBLIC")
    cluster.run("backup", place)
    cluster.sql("REVOKE SELECT ON closed_since FROM PUBLIC")
    for table in ["closed_before", "closed_since"]:
        cluster.run("restore", place, table, "--as", f"{table}_on_monday")
        assert rows_unless_refused(cluster, f"SELECT pay FROM {table}_on_monday", token=reader) is None, table


def test_JP02_a_table_that_is_restored_as_private_is_private(up):
    cluster = up(SMALL)
    reader, place = cluster.issue("rea"), cluster.folder / "backup"
    file = cluster.load("bids", "SELECT 555 AS price")
    cluster.run("backup", place)
    cluster.sql("DROP TABLE bids")
    commands = {"loaded": ["load", "private.loaded", file], "look": ["restore", place, "bids", "--as", "private.look"]}
    for name, words in commands.items():
        if cluster.run(*words, check=False).returncode == 0:
            assert rows_unless_refused(cluster, f'SELECT * FROM "private.{name}"', token=reader) is None, name
            assert cluster.sql(f"SELECT * FROM private.{name}") == [[555]]


# Earlier versions


def test_JP03_an_earlier_version_of_a_name_that_was_swapped_in_is_not_another_tables(up):
    cluster = up(SMALL)
    for table, is_built_by_then in [("control", False), ("rates", True)]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 100 AS fee")
        before = version(cluster)
        cluster.sql(f"CREATE TABLE {table}_new AS SELECT 0 AS fee")
        if is_built_by_then:
            answer = cluster.last(f"SELECT fee FROM {table}")
            before = answer["snapshot"]
            assert answer["rows"] == [[100]]
        cluster.sql(f"ALTER TABLE {table} RENAME TO {table}_old")
        cluster.sql(f"ALTER TABLE {table}_new RENAME TO {table}")
        cluster.sql(f"DROP TABLE {table}_old")
        assert rows_unless_refused(cluster, f"SELECT fee FROM {table} AT (VERSION => {before})") in ([[100]], None), (
            table
        )
        if rows_unless_refused(cluster, f"RESTORE TABLE {table} TO VERSION AS OF {before}"):
            assert cluster.sql(f"SELECT fee FROM {table}") == [[100]], table


def test_JP04_a_key_that_was_deleted_before_its_row_came_stays_deleted_after_a_restore(up):
    cluster = up(SMALL)
    for table, is_restored in [("control", False), ("tariffs", True)]:
        change(cluster, table, "(1, 10, 1, 'u')")
        change(cluster, table, "(9, 0, 5, 'd')")
        before = version(cluster)
        cluster.sql(f"UPDATE {table} SET fee = 0")
        if is_restored:
            cluster.sql(f"RESTORE TABLE {table} TO VERSION AS OF {before}")
        change(cluster, table, "(9, 90, 2, 'u')")
        assert cluster.sql(f"SELECT id FROM {table}") == [[1]], table


def test_JP05_a_restore_does_not_bring_back_a_retention_that_was_ended(up):
    cluster = up(SMALL)
    for table, is_replaced in [("control", False), ("events", True)]:
        cluster.load(table, "SELECT DATE '2026-01-01' + i::INT AS day FROM range(60) t(i)", "--time-column day")
        before, count = version(cluster), f"SELECT COUNT(*) FROM {table}"
        cluster.sql(f"ALTER TABLE {table} SET (retention = '3 days')")
        eventually(lambda count=count: cluster.sql(count) == [[4]])
        if is_replaced:
            cluster.sql(f"CREATE OR REPLACE TABLE {table} WITH (time_column = day) AS SELECT * FROM {table}")
        cluster.sql(f"ALTER TABLE {table} SET (retention = NULL)")
        cluster.sql(f"RESTORE TABLE {table} TO VERSION AS OF {before}")
        time.sleep(8)
        assert cluster.sql(count) == [[60]], cluster.sql(f"DESCRIBE {table}")


@pytest.mark.slow
def test_JP06_a_time_from_the_history_names_its_version_in_any_time_zone(up):
    cluster = up(SMALL)
    url = urlparse(cluster.urls[0])
    for table in ["control", "tariffs"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS fee")
    time.sleep(61)
    for table, offset in [("control", "+00:00"), ("tariffs", "+00:01")]:
        with psycopg.connect(host=url.hostname, port=url.port, user="u", password=cluster.token, autocommit=True) as db:
            db.execute(f"SET TIME ZONE INTERVAL '{offset}' HOUR TO MINUTE")
            db.execute(f"UPDATE {table} SET fee = 2")
            db.execute(f"UPDATE {table} SET fee = 0")
            _, (_, made, *_), _ = db.execute(f"DESCRIBE HISTORY {table}").fetchall()
            db.execute(f"RESTORE TABLE {table} TO TIMESTAMP AS OF '{made}'")
        assert cluster.sql(f"SELECT fee FROM {table}") == [[2]], table


# MERGE


def test_JP07_a_merge_cannot_take_a_value_from_the_side_that_has_no_row(up):
    cluster = up(SMALL)
    cluster.both("CREATE TABLE quotes AS SELECT * FROM (VALUES (1, 10), (2, 20), (3, 30)) t(id, cost)")
    cluster.both("CREATE TABLE bills AS SELECT 1 AS quote, 11 AS cost")
    merge = (
        "MERGE INTO quotes q USING bills b ON b.quote = q.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET cost = {} + 1"
    )
    cluster.both(merge.format("q.cost"))
    cluster.check("SELECT * FROM quotes")
    with pytest.raises(Exception, match="Binder Error"):
        cluster.duckdb.execute(merge.format("b.cost"))
    rows_unless_refused(cluster, merge.format("b.cost"))
    cluster.check("SELECT * FROM quotes")


# Pruning a backup


def back_up_and_drop(cluster, store, place):
    """Returns the number of the one version that has the table `customers`."""
    cluster.sql("CREATE TABLE IF NOT EXISTS other AS SELECT 1 AS n")
    cluster.sql("CREATE OR REPLACE TABLE customers AS SELECT 7 AS id")
    store.succeeds(cluster, "backup", f"s3://vault/{place}")
    cluster.sql("DROP TABLE customers")
    return json.loads(store.objects[f"{place}/backup.json"])["snapshot"]


def test_JP08_one_404_for_a_listed_version_does_not_cost_it_its_files(up, store):
    cluster = up(SMALL)
    for place, reply in [("control", (502, b"Bad Gateway", {})), ("nightly", (404, b"404 page not found", {}))]:
        number = back_up_and_drop(cluster, store, place)
        store.succeeds(cluster, "backup", f"s3://vault/{place}")
        cluster.sql("INSERT INTO other VALUES (2)")
        store.once(
            lambda request, place=place, number=number: request.key == f"{place}/versions/{number}.json",
            lambda _, reply=reply: reply,
        )
        store.run(cluster, "backup", f"s3://vault/{place}")
        store.fault = lambda request: None
        store.succeeds(cluster, "restore", f"s3://vault/{place}", "customers", "--version", number)


def test_JP09_a_listing_that_lags_does_not_cost_the_last_version_its_files(up, store):
    cluster = up(SMALL)
    for place, lag in [("control", 0), ("nightly", 5)]:
        number = back_up_and_drop(cluster, store, place)
        time.sleep(lag)
        store.is_listed = lambda name, lag=lag: time.monotonic() - store.written[name] > lag
        store.run(cluster, "backup", f"s3://vault/{place}")
        store.is_listed = lambda name: True
        store.succeeds(cluster, "restore", f"s3://vault/{place}", "customers", "--version", number)


# Requests to a store


def test_JP10_a_folder_that_was_copied_to_a_bucket_takes_the_next_backup(up, store):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.run("backup", folder := cluster.folder / "backup")
    for place, left_out in [("control", "backup.lock"), ("copied", None)]:
        files = [file for file in folder.rglob("*") if file.is_file() and file.name != left_out]
        store.objects.update({f"{place}/{file.relative_to(folder)}": file.read_bytes() for file in files})
        store.succeeds(cluster, "backup", f"s3://vault/{place}")


def test_JP11_a_backup_outlasts_one_connection_that_is_reset(up, store):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    for place, ending in [("control", ".segment"), ("nightly", "backup.json")]:
        store.once(
            lambda request, ending=ending: request.command == "PUT" and request.key.endswith(ending), Request.reset
        )
        store.succeeds(cluster, "backup", f"s3://vault/{place}")


def test_JP12_a_backup_outlasts_one_conflict_that_asks_to_be_tried_again(up, store):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    for place, reply in [("control", error(503, "SlowDown")), ("nightly", error(409, "OperationAborted"))]:
        store.once(
            lambda request: request.command == "PUT" and request.key.endswith(".segment"), lambda _, reply=reply: reply
        )
        store.succeeds(cluster, "backup", f"s3://vault/{place}")


def test_JP13_an_export_gets_through_a_link_of_ten_megabits(up, store):
    cluster = up(SMALL)
    load_noise(cluster, 2_400_000)
    store.succeeds(cluster, "export", "noise", "s3://vault/control.parquet")
    link = threading.Lock()

    def slowly(stream, length):
        body = bytearray()
        while piece := stream.read(min(1 << 16, length - len(body))):
            body += piece
            with link:
                time.sleep(len(piece) / 1.25e6)
        return bytes(body)

    store.receive = slowly
    store.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    store.succeeds(cluster, "export", "noise", "s3://vault/noise.parquet")


@pytest.mark.parametrize("name", ["late.parquet", "SlowDowns/2026.parquet"])
def test_JP14_an_export_that_has_landed_is_not_reported_as_failed(up, store, name):
    cluster = up(SMALL)
    load_noise(cluster, 600_000)
    store.succeeds(cluster, "export", "noise", "s3://vault/control.parquet", AWS_TIMEOUT="5s")
    if name == "late.parquet":
        completes = lambda request: request.command == "POST" and "uploadId" in request.query
        store.once(completes, lambda request: [request.serve(), time.sleep(7)][0])
    done = store.run(cluster, "export", "noise", f"s3://vault/{name}", AWS_TIMEOUT="5s")
    has_landed = name in store.objects
    assert (done.returncode == 0) == has_landed, done.stderr


def test_JP15_an_export_that_fails_leaves_no_parts(up, store):
    cluster = up(SMALL)
    load_noise(cluster, 1_000_000)
    for refused in [
        lambda it: it.command == "POST" and "uploadId" in it.query,
        lambda it: it.query.get("partNumber") == "2",
    ]:
        store.fault = lambda request, refused=refused: refused(request) and error(403, "AccessDenied")
        assert store.run(cluster, "export", "noise", "s3://vault/noise.parquet").returncode == 1
        assert [sorted(parts) for parts in store.uploads.values()] == []


def test_JP16_a_file_that_google_stores_in_gzip_is_loaded(up, store):
    cluster = up(SMALL)
    plain = b"n\n" + b"1\n" * 1000
    store.objects["in/a.csv"] = packed = gzip.compress(plain)
    account = {
        "gcs_base_url": store.url,
        "disable_oauth": True,
        "client_email": "",
        "private_key": "",
        "private_key_id": "",
    }
    google = {"GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(account), "GOOGLE_ALLOW_HTTP": "true"}
    store.succeeds(cluster, "load", "control", "gs://vault/in", **google)

    def unpacked(request):
        if request.key == "in/a.csv" and "gzip" not in request.headers.get("Accept-Encoding", ""):
            return 200, plain, {"ETag": f"W/{tag(packed)}", "x-goog-stored-content-encoding": "gzip", **DATED}

    store.fault = unpacked
    store.succeeds(cluster, "load", "t", "gs://vault/in", **google)
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[1000]]


# The PostgreSQL wire


def test_JP17_a_copy_may_come_in_large_messages(up):
    cluster = up(SMALL)
    url = urlparse(cluster.urls[0])
    for table, rows in [("control", 50_000), ("t", 500_000)]:
        cluster.sql(f"CREATE TABLE {table} (n BIGINT)")
        with adbc.connect(f"postgresql://u:{cluster.token}@{url.hostname}:{url.port}/db", autocommit=True) as db:  # noqa: SIM117
            with db.cursor() as cursor:
                cursor.adbc_ingest(table, pa.table({"n": pa.array(range(rows))}), mode="append")
        assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[rows]]
