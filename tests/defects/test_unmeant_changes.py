"""No statement runs that its user has called off, or has given no parameters for."""

import os
import signal
import subprocess
from contextlib import contextmanager

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness import BINARY, eventually
from pyarrow import flight


@contextmanager
def script(cluster, text, token=None):
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": token or cluster.token}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([BINARY, "query"], env=variables, **pipes) as process:
        try:
            process.stdin.write(text.encode())
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("between", ["\n", " "])
def test_ctrl_c_that_meets_a_commit_ends_the_script(up, between):
    cluster = up("--workers 2")
    cluster.load("precious", "SELECT 1 AS id")
    workers = ["worker-0", "worker-1"]
    # With them paused, a change commits and then waits to be mirrored.
    for worker in workers:
        cluster.pause(worker)
    with script(cluster, f"CREATE VIEW committed AS SELECT 1;{between}DROP TABLE precious;\n") as process:
        process.stdin.close()
        eventually(lambda: any(b"committed" in it.read_bytes() for it in cluster.dir.glob("catalog/entries/[0-9]*")))
        process.send_signal(signal.SIGINT)
        next((line for line in process.stdout if b"running" not in line or b'"seq":0' not in line), None)
        for worker in workers:
            cluster.resume(worker)
        process.stdout.read()
        assert process.wait() != 0
    assert cluster.sql("SELECT id FROM precious") == [[1]]


def test_ctrl_c_ends_a_script_that_waits_for_its_next_line(up):
    with script(up("--workers 1"), "SELECT 1;\n\\?\n") as process:
        next(line for line in process.stdout if b"leave" in line)
        process.send_signal(signal.SIGINT)
        assert process.wait(30) != 0


def test_ctrl_c_hangs_up_if_its_cancel_is_refused(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT range AS n FROM range(100)")
    file = cluster.dir / "credentials/tokens"
    others, token = file.read_text(), cluster.issue("ops", "admin")
    cluster.pause("worker-0")
    with script(cluster, "DELETE FROM t WHERE n % 2 = 0;\n", token) as process:
        process.stdout.readline()
        file.write_text(others)
        process.send_signal(signal.SIGINT)
        assert process.wait(30) != 0
    eventually(lambda: "DELETE" not in cluster.http("GET", "/v1/status").read().decode())
    cluster.resume("worker-0")
    cluster.check("SELECT COUNT(*) FROM t")


def test_a_change_over_flight_sql_runs_once_for_each_row_of_parameters(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}"}
    url = cluster.urls[0].replace("http", "grpc")
    with dbapi.connect(url, autocommit=True, db_kwargs=options) as db, db.cursor() as cursor:
        for value in ("1", "$1"):
            cursor.executemany(f"INSERT INTO t VALUES ({value})", pa.table({"id": pa.array([], pa.int64())}))
        with pytest.raises(db.Error, match="one row at a time"):
            cursor.executemany("INSERT INTO t VALUES (2)", pa.table({"id": [1, 2, 3]}))
        with pytest.raises(db.Error, match="once or never"):
            cursor.executemany("INSERT INTO t VALUES (3)", None)
        cursor.execute("INSERT INTO t VALUES (3)")
        with pytest.raises(db.Error, match="more values"):
            cursor.execute("DELETE FROM t WHERE id NOT IN ($1)", [1, 2, 3])
    assert cluster.sql("SELECT id FROM t") == [[3]]


def test_PC07_ctrl_c_that_meets_a_commit_ends_a_shell_script(up):
    cluster, workers = up("--workers 2"), ["worker-0", "worker-1"]
    cluster.load("precious", "SELECT 1 AS id")
    for worker in workers:
        cluster.pause(worker)
    script = f"{BINARY} query 'CREATE VIEW committed AS SELECT 1'; {BINARY} query 'DROP TABLE precious'"
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    command = ["env", "--default-signal=INT", "bash", "-c", script]
    with subprocess.Popen(command, env=variables, start_new_session=True, stdout=subprocess.PIPE) as shell:
        eventually(lambda: any(b"committed" in it.read_bytes() for it in cluster.dir.glob("catalog/entries/[0-9]*")))
        os.killpg(shell.pid, signal.SIGINT)
        for worker in workers:
            cluster.resume(worker)
        shell.stdout.read()
    assert "precious" in str(cluster.sql("SHOW TABLES"))


def test_PC10_executemany_of_an_empty_iterator_runs_no_change(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}"}
    url = cluster.urls[0].replace("http", "grpc")
    with dbapi.connect(url, autocommit=True, db_kwargs=options) as db, db.cursor() as cursor:
        removals = "DELETE FROM t WHERE id = 1", "UPDATE t SET id = 2", "TRUNCATE t", "DROP TABLE t"
        for sql in (*removals, "INSERT INTO t VALUES (2)"):
            with pytest.raises(db.Error, match="once or never"):
                cursor.executemany(sql, iter([]))
        assert cluster.sql("SELECT id FROM t") == [[1]]
        cursor.execute("DELETE FROM t WHERE id = 1")
    assert cluster.sql("SELECT id FROM t") == []


def test_an_empty_iterator_and_one_run_are_the_same_on_the_wire():
    """That is why PC10 ends in a refusal. Once this fails, a server can tell the two apart."""
    calls = []

    def field(number, content):
        return bytes([number << 3 | 2, len(content)]) + content

    class Headers(flight.ServerMiddlewareFactory):
        def start_call(self, call, headers):
            calls[-1].append((call.method, headers))

    class Recorder(flight.FlightServerBase):
        def do_action(self, _, action):
            calls[-1].append(action.body.to_pybytes())
            kind = b"type.googleapis.com/arrow.flight.protocol.sql.ActionCreatePreparedStatementResult"
            return [field(1, kind) + field(2, field(1, b"handle"))]

        def do_put(self, _, descriptor, upload, reply):
            batches = [(it.data.serialize(), it.app_metadata) for it in upload]
            calls[-1].append((descriptor.command, upload.schema.serialize(), batches))
            reply.write(pa.py_buffer(b"\x08\x01"))

    with Recorder("grpc://127.0.0.1:0", middleware={"headers": Headers()}) as server:
        for rows in [iter([]), [()], None]:
            calls.append([])
            with dbapi.connect(f"grpc://127.0.0.1:{server.port}", autocommit=True) as db, db.cursor() as cursor:
                calls[-1].clear()
                cursor.executemany("DELETE FROM t", rows)
    assert calls[0] == calls[1] == calls[2] != []
