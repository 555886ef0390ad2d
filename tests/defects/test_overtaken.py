"""A change gets through beside other people's, and what is reported of it is what happened."""

import io
import json
import shutil
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlparse

import psycopg
import pyarrow as pa
import pytest
from harness import Refused, eventually
from sources import answer


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --coordinators 2 --partitions 4")


def stream_of(count):
    rows, sink = pa.table({"n": list(range(1, count + 1))}), io.BytesIO()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return sink.getvalue()


def sources(cluster, table, load_id):
    return json.load(cluster.http("GET", f"/v1/tables/{table}/sources?load_id={load_id}"))


@contextmanager
def commits_wait_to_be_safe(cluster):
    """One of two workers cannot write its mirror."""
    mirror = Path(cluster.nodes["worker-1"]["data_dir"]) / "catalog"
    cluster.kill("worker-1")
    shutil.rmtree(mirror, ignore_errors=True)
    mirror.symlink_to("nowhere/catalog")
    cluster.start("worker-1")
    yield
    mirror.unlink()


def test_a_delete_and_an_undo_get_through_beside_steady_loads(cluster):
    cluster.load("fed", "SELECT 0::BIGINT AS n", "--load-id first")
    over, acknowledged, body = threading.Event(), [], stream_of(20000)

    def feed(at):
        while not over.is_set():
            acknowledged.append(cluster.http("POST", "/v1/tables/fed/load", body, url=cluster.urls[at % 2]).read())

    with ThreadPoolExecutor(6) as pool:
        feeding = [pool.submit(feed, at) for at in range(6)]
        try:
            eventually(lambda: len(acknowledged) > 12)
            [[outcome]] = cluster.sql("DELETE FROM fed WHERE n % 1000 = 1")
            cluster.run("undo", "fed", "first")
        finally:
            over.set()
        for each in feeding:
            each.result()
    assert cluster.sql("SELECT COUNT(*) FROM fed") == [[20000 * len(acknowledged) - int(outcome.split()[1])]]


@pytest.mark.apart
def test_RD10_a_batch_is_not_held_back_by_its_own_claim(cluster):
    cluster.load("batched", "SELECT range AS id, 0 AS n FROM range(100000)", "--shard-key id")
    over = threading.Event()

    def feed(at):
        while not over.is_set():
            cluster.sql("INSERT INTO batched VALUES (1, 0)", url=cluster.urls[at % 2])

    def correct():
        address = cluster.urls[0].replace("http://", f"postgres://any:{cluster.token}@")
        with psycopg.connect(f"{address}/ballpark", autocommit=True) as db:
            for _ in range(3):
                db.execute("INSERT INTO batched VALUES (-1, 0); UPDATE batched SET n = n + 1")

    with ThreadPoolExecutor(9) as pool:
        feeding = [pool.submit(feed, at) for at in range(8)]
        try:
            pool.submit(correct).result(timeout=60)
        finally:
            over.set()
        for each in feeding:
            each.result()
    assert cluster.sql("SELECT n FROM batched WHERE id = -1 ORDER BY n") == [[1], [2], [3]]


def test_a_load_that_was_undone_is_not_put_back_by_its_own_retry(cluster):
    cluster.sql("CREATE TABLE retried (n BIGINT)")
    path = f"/v1/tables/retried/load?load_id=x&since={sources(cluster, 'retried', 'x')['snapshot']}"
    cluster.http("POST", path, stream_of(1))
    cluster.run("undo", "retried", "x")
    with pytest.raises(Refused, match="load_undone"):
        cluster.http("POST", path, stream_of(1))
    assert cluster.sql("SELECT * FROM retried") == []


def test_an_empty_load_id_is_refused(cluster):
    with pytest.raises(Refused, match="empty"):
        cluster.http("POST", "/v1/tables/nameless/load?load_id=", stream_of(1))


def test_a_long_delete_does_not_stand_in_the_way_of_undoing_a_replacement(cluster):
    cluster.load("listed", "SELECT 1 AS n UNION ALL SELECT 10000")
    cluster.load("listed", "SELECT 2 AS n", "--replace --load-id bad")
    cluster.sql(f"DELETE FROM listed WHERE n IN ({','.join(map(str, range(10000, 150000)))})")
    cluster.run("undo", "listed", "bad")
    assert cluster.sql("SELECT * FROM listed") == [[1]]


def test_if_not_exists_holds_for_several_at_once(cluster):
    with ThreadPoolExecutor(4) as pool:
        for sql in [
            "CREATE TABLE IF NOT EXISTS once AS SELECT 1 AS a",
            "ALTER TABLE once ADD COLUMN IF NOT EXISTS b INT",
        ]:
            list(pool.map(cluster.sql, [sql] * 4))
    assert cluster.sql("SELECT * FROM once") == [[1, None]]


def test_a_load_that_fails_adds_no_column_and_two_at_once_may_add_the_same(cluster, tmp_path):
    cluster.sql("CREATE TABLE widened AS SELECT 0::BIGINT AS n")
    (file := tmp_path / "wider.csv").write_text("n,m\n1,2\n")
    load = ["load", "widened", file, "--merge-schema"]
    assert "does not hold" in cluster.run(*load, "--replace-where", "n = 0", check=False).stderr
    assert cluster.sql("SELECT * FROM widened") == [[0]]
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda load_id: cluster.run(*load, "--load-id", load_id), "ab"))
    assert cluster.sql("SELECT * FROM widened ORDER BY n") == [[0, None], [1, 2], [1, 2]]


def test_pythons_first_loads_may_come_from_several_threads(cluster):
    program = """if True:
        import sys, threading, ballpark
        threading.Thread(target=__import__, args=["pandas"]).start()
        while "pandas" not in sys.modules:
            pass
        ballpark.Client(sys.argv[1], sys.argv[2]).load("threaded", {"n": [1]})
    """
    folder = Path(__file__).parents[2] / "python"
    subprocess.run([sys.executable, "-c", program, cluster.urls[0], cluster.token], cwd=folder, check=True, timeout=120)
    assert cluster.sql("SELECT * FROM threaded") == [[1]]


def test_a_replacement_succeeds_though_its_table_is_renamed_before_that_is_acknowledged(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.sql("CREATE TABLE t AS SELECT 0::BIGINT AS n")
    cluster.http("POST", "/v1/tables/t/load?staging=0123456789ab", stream_of(1))
    digest = sources(cluster, "t%20(loading%200123456789ab)", "job")["provenance"]["digest"]
    request = {
        "staging": "0123456789ab",
        "digest": digest,
        "load_id": "job",
        "new_files_only": False,
        "replacing": "All",
    }
    with ThreadPoolExecutor(2) as pool:
        with commits_wait_to_be_safe(cluster):
            publishing = pool.submit(cluster.http, "POST", "/v1/tables/t/publish", request)
            eventually(lambda: sources(cluster, "t", "job")["has_load"])
            pool.submit(cluster.last, "ALTER TABLE t RENAME TO rotated")
            eventually(lambda: sources(cluster, "rotated", "job")["has_load"])
        assert json.load(publishing.result())["rows"] == 1


def test_the_history_calls_no_load_cancelled_that_took_effect(up):
    cluster = up("--workers 2 --layout fixed")
    url, body = urlparse(cluster.urls[0]), stream_of(1)
    head = f"POST /v1/tables/t/load?load_id=x HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\n"
    with commits_wait_to_be_safe(cluster), socket.create_connection((url.hostname, url.port)) as link:
        link.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        eventually(lambda: sources(cluster, "t", "x")["has_load"])
        link.shutdown(socket.SHUT_WR)
        assert link.recv(1) == b""
    [[error]] = eventually(lambda: answer(cluster, "SELECT error FROM query_history WHERE action = 'load'"))
    assert "may have taken effect" in error


@pytest.mark.parametrize("streams", [[15000], [0, 15000]], ids=["once", "twice"])
def test_a_resume_does_not_put_back_the_clock_of_a_statement_timeout(up, streams):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT i AS id FROM range(100) t(i)")
    cluster.pause("worker-0")
    sql = "SELECT SUM(id % 7) FROM t"
    update = {}
    for milliseconds in streams:
        updates = cluster.updates(sql, resume=update.get("resume"))
        update = next(it for it in updates if it["elapsed_ms"] >= milliseconds)
        updates.close()
    cluster.resume("worker-0")
    cluster.sql("ALTER USER admin SET statement_timeout = '12s'")
    try:
        ending = cluster.last(sql, resume=update["resume"])
    except Refused as refusal:
        ending = json.loads(refusal.body)
    assert ending["error"]["code"] == "timeout"


ELSEWHERE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="RA09: a replay must repeat its token")


@pytest.mark.parametrize("next_at", [0, pytest.param(1, marks=ELSEWHERE)], ids=["same_coordinator", "another"])
def test_RA09_the_time_of_a_replay_counts_at_the_next_resume(up, next_at):
    cluster = up("--workers 1 --layout fixed --coordinators 2")
    cluster.load("t", "SELECT i AS id FROM range(2000000) t(i)")
    sql = "SELECT SUM(id % 7) FROM t"
    stopped = cluster.last(sql, until=0.2)
    assert stopped["state"] == "stopped"
    cluster.pause("worker-0")
    updates = cluster.updates(sql, resume=stopped["resume"])
    update = next(it for it in updates if it["elapsed_ms"] >= 15000)
    updates.close()
    cluster.resume("worker-0")
    cluster.sql("ALTER USER admin SET statement_timeout = '15s'")
    try:
        ending = cluster.last(sql, resume=update["resume"], until=0.2, url=cluster.urls[next_at])
    except Refused as refusal:
        ending = json.loads(refusal.body)
    if "error" not in ending:
        pytest.fail("it was answered")
