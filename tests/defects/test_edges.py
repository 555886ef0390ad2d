"""What comes in, goes out or is joined at the edge of what its format or its memory allows."""

import contextlib
import datetime
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

import ballpark
import duckdb
import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Refused, eventually
from test_liveness import ENDLESS
from test_security import ONE, postgres


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_a_join_without_an_equality_is_right_beyond_its_memory(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--exact-memory=8 --coordinator-flag=--exact-memory=8")
    cluster.load("d", "SELECT i AS id, i * 20 AS lo, i * 20 + i % 3 * 4 - 1 AS hi, repeat(md5(i::TEXT), 125) AS body FROM range(3000) r(i)")
    cluster.load("h", "SELECT i AS id, repeat(md5(i::TEXT), 12) AS note FROM range(60000) r(i)")
    on = "h.id BETWEEN d.lo AND d.hi"
    for side in ["LEFT", "RIGHT", "FULL", "INNER"]:
        cluster.check(f"SELECT COUNT(*), COUNT(h.id), COUNT(d.id), MAX(LEFT(GREATEST(body, note), 5)) FROM d {side} JOIN h ON {on}", without=["estimates"])
    for test in ["EXISTS", "NOT EXISTS"]:
        cluster.check(f"SELECT COUNT(*), MAX(LEFT(body, 5)) FROM d WHERE {test} (SELECT 1 FROM h WHERE {on} AND (d.id >= 0 OR note = ''))", without=["estimates"])


def test_a_frames_column_of_times_holds_nothing_else(up):
    cluster = up(ONE)
    client, noon = ballpark.Client(cluster.urls, cluster.token), datetime.datetime(2026, 1, 1, 12)
    for values in [[noon, 46023], [noon.date(), 0], [pd.Timestamp("2026-01-01 00:00:00.000000001")]]:
        with pytest.raises(ValueError, match="'x'"):
            client.load("t", pd.DataFrame({"x": pd.Series(values, dtype=object)}))
    client.load("t", pd.DataFrame({"x": pd.Series([noon, None, float("nan"), pd.Timestamp(noon)], dtype=object)}))
    assert cluster.sql("SELECT COUNT(*), COUNT(x) FROM t") == [[4, 2]]


def test_rows_with_no_header_are_not_cut_at_a_sign_in_their_values(up, tmp_path):
    cluster, file = up(ONE), tmp_path / "people.tsv"
    cluster.sql("CREATE TABLE t (name VARCHAR, job VARCHAR)")
    file.write_text("Doe, Jane\tclerk\nSmith, John\tboss\n")
    assert "--delimiter" in cluster.run("load", "t", file, "--header", "no", check=False).stderr
    file.write_text('Doe, Jane, Jr\t"clerk\tand\ncook"\nMadonna\tboss\n')
    cluster.run("load", "t", file, "--header", "no")
    assert cluster.sql("SELECT * FROM t ORDER BY 1") == [["Doe, Jane, Jr", "clerk\tand\ncook"], ["Madonna", "boss"]]


def test_no_time_is_exported_as_a_bare_number(up, tmp_path):
    cluster, file = up(ONE), tmp_path / "out.parquet"
    cluster.run("export", "SELECT from_unixtime(7) AS a, make_time(1, 2, 3) AS b", file)
    assert duckdb.sql(f"FROM '{file}'").fetchall() == [(datetime.datetime(1970, 1, 1, 0, 0, 7), datetime.time(1, 2, 3))]
    span = "SELECT TIMESTAMP '2026-01-02' - TIMESTAMP '2026-01-01' AS a"
    assert "cannot hold the interval" in cluster.run("export", span, file, check=False).stderr


def test_a_cancel_ends_rows_that_are_being_sent(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT md5(i::TEXT) AS s FROM range(2000000) r(i)")
    with postgres(cluster, cluster.token) as db:
        with pytest.raises(psycopg.errors.QueryCanceled), db.cursor().copy("COPY (SELECT * FROM t) TO STDOUT (FORMAT csv)") as rows:
            rows.read()
            db.cancel()
            for _ in rows:
                pass
        db.cancel()
        assert db.execute("SELECT COUNT(*) FROM t").fetchall() == [(2_000_000,)]


def test_a_cancel_between_the_messages_of_a_statement_is_not_forgotten(up):
    cluster = up(ONE)
    with postgres(cluster, cluster.token) as db:
        wire = db.pgconn
        wire.enter_pipeline_mode()
        wire.send_prepare(b"s", b"SELECT 1")
        wire.send_flush_request()
        wire.flush()
        assert wire.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK and wire.get_result() is None
        db.cancel()
        wire.send_query_prepared(b"s", [])
        wire.pipeline_sync()
        assert wire.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
        db.close()


class Wire:
    """A PostgreSQL client of the first coordinator, whose cancels go to the second."""

    def __init__(self, cluster):
        here, self.there = (("127.0.0.1", urlparse(url).port) for url in cluster.urls)
        self.socket = socket.create_connection(here, timeout=30)
        self.replies = self.socket.makefile("rb")
        self.send(b"", struct.pack("!i", 3 << 16) + b"user\0u\0\0")
        self.send(b"p", cluster.token.encode() + b"\0")
        self.key = self.receive(b"K")

    def send(self, kind, body):
        self.socket.sendall(kind + struct.pack("!i", len(body) + 4) + body)

    def receive(self, *kinds):
        while True:
            kind, length = struct.unpack("!ci", self.replies.read(5))
            body = self.replies.read(length - 4)
            if kind in kinds:
                return body

    def cancel(self):
        with socket.create_connection(self.there, timeout=60) as other:
            other.sendall(struct.pack("!ii", 8 + len(self.key), 80877102) + self.key)
            other.recv(1)


def test_a_cancel_that_reaches_another_coordinator_is_passed_on(up):
    cluster = up("--workers 1 --coordinators 2")
    wire = Wire(cluster)
    wire.send(b"Q", ENDLESS.encode() + b"\0")
    eventually(lambda: "RECURSIVE" in cluster.http("GET", "/v1/status", url=cluster.urls[1]).read().decode())
    wire.cancel()
    eventually(lambda: "RECURSIVE" not in cluster.http("GET", "/v1/status").read().decode(), 20)
    assert b"C57014" in wire.receive(b"E")


def test_a_cancel_that_is_passed_on_to_a_paused_coordinator_spares_the_next_statement(up):
    cluster = up("--workers 1 --coordinators 2")
    wire = Wire(cluster)
    for _ in range(3):
        cluster.http("GET", "/v1/status", url=cluster.urls[1])
        cluster.pause("coordinator-0")
        wire.cancel()
        wire.send(b"Q", b"SELECT 1\0")
        cluster.resume("coordinator-0")
        assert b"C57014" not in wire.receive(b"E", b"C")


def test_a_cancel_outlasts_a_pause_of_the_coordinator_that_passes_it_on(up):
    cluster = up("--workers 1 --coordinators 2")
    wire = Wire(cluster)
    wire.send(b"Q", ENDLESS.encode() + b"\0")
    eventually(lambda: "RECURSIVE" in cluster.http("GET", "/v1/status", url=cluster.urls[1]).read().decode())
    cluster.pause("coordinator-0")
    wire.cancel()
    cluster.pause("coordinator-1")
    cluster.resume("coordinator-0")
    time.sleep(3)
    cluster.resume("coordinator-1")
    assert b"C57014" in wire.receive(b"E")


@pytest.mark.parametrize("seconds", [0, 8])
def test_a_cancel_that_is_passed_on_to_a_paused_coordinator_ends_its_own_statement(up, seconds):
    cluster = up("--workers 1 --coordinators 2")
    wire = Wire(cluster)
    wire.send(b"Q", ENDLESS.encode() + b"\0")
    eventually(lambda: "RECURSIVE" in cluster.http("GET", "/v1/status", url=cluster.urls[1]).read().decode())
    cluster.pause("coordinator-0")
    wire.cancel()
    time.sleep(seconds)
    cluster.resume("coordinator-0")
    eventually(lambda: "RECURSIVE" not in cluster.http("GET", "/v1/status").read().decode(), 30)
    assert b"C57014" in wire.receive(b"E")


def test_strangers_cancels_take_no_place_from_one_that_waits_for_a_paused_coordinator(up):
    """The first coordinator is killed and stays dead, so a stranger's cancel never learns that it is nobody's."""
    cluster = up("--workers 1 --coordinators 3")
    cluster.kill("coordinator-0")
    cluster.urls = cluster.urls[1:]
    wire = Wire(cluster)
    wire.send(b"Q", ENDLESS.encode() + b"\0")
    eventually(lambda: "RECURSIVE" in cluster.http("GET", "/v1/status", url=cluster.urls[1]).read().decode())

    def cancel_nothing(number):
        with socket.create_connection(wire.there, timeout=60) as other, contextlib.suppress(ConnectionError):
            other.sendall(struct.pack("!iiii", 16, 80877102, number << 20, number))
            other.recv(1)

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(cancel_nothing, range(400)))
    cluster.pause("coordinator-1")
    wire.cancel()
    time.sleep(2)
    cluster.resume("coordinator-1")
    with wire.socket, wire.replies:
        eventually(lambda: "RECURSIVE" not in cluster.http("GET", "/v1/status").read().decode(), 30)
        assert b"C57014" in wire.receive(b"E")


@pytest.mark.apart
def test_a_cancel_is_passed_on_to_a_coordinator_that_has_only_just_joined(up):
    """It is a race with the other's next look at the catalog, so there are several tries."""
    for _ in range(8):
        cluster = up("--workers 1 --coordinators 2")
        wire = Wire(cluster)
        with wire.socket, wire.replies:
            wire.send(b"Q", ENDLESS.encode() + b"\0")
            eventually(lambda: "RECURSIVE" in cluster.log("coordinator-0"), every=0.005)
            wire.cancel()
            time.sleep(0.5)
            eventually(lambda: "RECURSIVE" not in cluster.http("GET", "/v1/status").read().decode(), 5)
        cluster.down()


def test_rare_spellings_mean_what_they_do_in_duckdb(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id, NULLIF(i, 2) AS n FROM range(1, 5) r(i)")
    for value in ["n ISNULL", "n + 1 isnull AS isnull", "- +id ^ 2", "(id > 2, id) = (id > 3 OR id < 2, id)", "(id, true) = (id, n IS NULL)"]:
        cluster.check(f"SELECT id, {value} FROM t")
    with pytest.raises(Refused, match="hexadecimal"):
        cluster.sql("SELECT 0x10")


@pytest.mark.parametrize("options", [{}, {"write_page_index": True}, {"use_dictionary": False, "compression": "none"}])
def test_parquet_files_that_lie_end_to_end_are_not_taken_for_the_first(up, tmp_path, options):
    cluster, files = up(ONE), [tmp_path / f"{n}.parquet" for n in range(3)]
    for n, file in enumerate(files):
        pq.write_table(pa.table({"id": [n + 1] * 100, "text": ["PAR1PAR1"] * 100}), file, **options)
    (tmp_path / "all").write_bytes(b"".join(file.read_bytes() for file in files))
    assert "end to end" in cluster.run("load", "t", tmp_path / "all", check=False).stderr
    cluster.run("load", "t", *files)
    assert cluster.sql("SELECT SUM(id) FROM t") == [[600]]


def test_what_is_not_known_is_not_taken_for_something_like_it(up):
    cluster, moment = up(ONE), "TIMESTAMP '2026-01-01 02:09:37'"
    assert cluster.sql(f"SELECT to_char({moment}, 'HH12:MI:SS am AM')") == [["02:09:37 am AM"]]
    for value in [f"to_char({moment}, 'SSSS')", f"to_char({moment}, 'IDDD')", "BIT_XOR(DISTINCT 1)"]:
        with pytest.raises(Refused, match="unsupported"):
            cluster.sql(f"SELECT {value}")
    with postgres(cluster, cluster.token) as db, pytest.raises(psycopg.errors.FeatureNotSupported):
        with db.cursor().copy("COPY (SELECT 1) TO STDOUT (FORMAT csv, HEADER 0)") as rows:
            list(rows)


def test_a_cancel_after_a_batch_has_ended_is_forgotten(up):
    cluster = up(ONE)
    with postgres(cluster, cluster.token) as db:
        db.cursor().executemany("SELECT %s", [[1], [2]])
        time.sleep(0.5)
        db.cancel()
        assert db.execute("SELECT 1").fetchall() == [(1,)]
