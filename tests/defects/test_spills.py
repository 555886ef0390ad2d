"""A disk damages what a query has spilled to it. A mapped file that has no name is reached through /proc, which takes root."""

import contextlib
import itertools
import json
import os
import subprocess
from http.client import IncompleteRead
from pathlib import Path
from urllib.request import Request, urlopen

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import BINARY, assert_same, eventually
from test_liveness import Query
from test_security import ask, postgres

pytestmark = pytest.mark.apart

ROWS = "SELECT i AS id, (hash(i) % 500000)::BIGINT AS k, (hash(i + 7) % 1000000)::BIGINT AS v FROM range({}) r(i)"
MOST_DAMAGED = 4
# After a damaged spill, a node probes its disk with a file of this size. If that is damaged too, it rightly gives the disk up.
PROBE_BYTES = 4096


def flip_bits(file, size):
    for at in range(size // 2, size // 2 + 800, 104):
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


def cut_short(file, _):
    file.truncate(0)


def scratch_files(node, listing):
    """Each as a path that leads to it, and its name."""
    for path in Path(f"/proc/{node['pid']}/{listing}").iterdir():
        with contextlib.suppress(OSError):
            name = Path(os.readlink(path))
            if str(name.parent) == node["data_dir"] and name.name.endswith("(deleted)") or "exact-spill" in name.parts:
                yield path, name


def check_under_damage(cluster, node, listing, damage, sql, **fields):
    def is_damaged_and_right():
        query, damaged = Query(cluster, sql, **fields), set()
        while len(damaged) < MOST_DAMAGED and not query.ended.wait(0.002):
            for path, name in itertools.islice(scratch_files(cluster.nodes[node], listing), 50):
                with contextlib.suppress(OSError), open(path, "r+b", 0) as file:
                    # The path may have come to lead to another file, such as a segment.
                    is_new = name not in damaged and Path(os.readlink(f"/proc/self/fd/{file.fileno()}")) == name
                    if is_new and len(damaged) < MOST_DAMAGED and (size := os.fstat(file.fileno()).st_size) > PROBE_BYTES:
                        damage(file, size)
                        damaged.add(name)
        assert query.outcome(120) == "exact" and cluster.alive(node)
        assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql).fetchall())
        return damaged

    # A query may end before any of its files has been found.
    eventually(is_damaged_and_right)


@pytest.mark.parametrize("damage", [flip_bits, cut_short])
def test_a_damaged_spill_of_a_shuffle_changes_no_answer(up, damage):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--threads=2 --worker-flag=--shuffle-memory=0")
    cluster.load("a", ROWS.format(1_500_000), "--shard-key id")
    cluster.load("b", ROWS.format(1_000_000), "--shard-key id")
    without = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]
    sql = "SELECT SUM(GREATEST(a.v, b.v)) FROM a JOIN b ON a.k = b.k"
    check_under_damage(cluster, "worker-0", "map_files", damage, sql, without=without, max_step=0.05)


def test_a_damaged_spill_of_a_sort_changes_no_answer(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--threads=2 --worker-flag=--exact-memory=32")
    cluster.load("a", ROWS.format(3_000_000), "--shard-key id")
    sql = "SELECT SUM(v * n), SUM(id) FROM (SELECT id, v, ROW_NUMBER() OVER (PARTITION BY k % 4 ORDER BY v, id) AS n FROM a)"
    check_under_damage(cluster, "worker-0", "fd", flip_bits, sql)


@pytest.mark.usefixtures("five_cores")
def test_damage_to_rows_that_a_coordinator_is_gathering_changes_no_answer(up):
    cluster = up("--workers 1 --layout fixed --coordinator-flag=--memory=1024")
    cluster.load("a", ROWS.format(4_000_000), "--shard-key id")
    sql = "WITH c AS (SELECT id, v, random() AS r FROM a) SELECT SUM(id) FROM c WHERE r < 2 UNION ALL SELECT SUM(v) FROM c"
    check_under_damage(cluster, "coordinator-0", "fd", flip_bits, sql)


LARGE = "SELECT i AS id, IF(i % 9 = 0, NULL, repeat('t', i % 40) || i) AS text FROM range(1500000) r(i)"


def over_json(cluster, sql, meanwhile):
    reply = cluster.http("POST", "/v1/query", {"sql": sql}, timeout=120)
    while b'"exact"' not in (line := reply.readline(2000)):
        assert line
    meanwhile()
    return [tuple(row) for row in json.loads(line + reply.readline())["rows"]]


def over_arrow(cluster, sql, meanwhile):
    headers = {"Authorization": f"Bearer {cluster.token}", "Accept": "application/vnd.ballpark.arrow"}
    reply = urlopen(Request(cluster.urls[0] + "/v1/query", json.dumps({"sql": sql}).encode(), headers), timeout=120)
    while json.loads(reply.readline())["state"] != "exact":
        pa.ipc.open_stream(reply).read_all()
    meanwhile()
    return tuples(pa.ipc.open_stream(reply.read()).read_all())


def by_export(cluster, sql, meanwhile):
    reply = cluster.http("POST", "/v1/export", {"sql": sql}, timeout=120)
    meanwhile()
    return tuples(pq.read_table(pa.BufferReader(reply.read())))


def by_cursor(cluster, sql, meanwhile):
    with postgres(cluster, cluster.token, autocommit=False) as db:
        db.execute(f"DECLARE c CURSOR FOR {sql}")
        first = db.execute("FETCH 3 FROM c").fetchall()
        meanwhile()
        return first + db.execute("FETCH ALL FROM c").fetchall()


def tuples(table):
    return list(zip(*(column.to_pylist() for column in table.columns)))


def flip_last_bits(file, size):
    flip_bits(file, 2 * size - 2000)


@pytest.mark.parametrize("read", [over_json, over_arrow, by_export, by_cursor])
@pytest.mark.usefixtures("five_cores")
def test_damage_to_a_large_answer_while_it_is_sent_changes_no_answer(up, read):
    """The coordinator sends its files as fast as its client reads. The answer may break off, but is never another."""
    cluster = up("--workers 1 --layout fixed --coordinator-flag=--memory=1024")
    cluster.load("a", LARGE, "--shard-key id")
    sql, damaged = "SELECT id, text FROM a", []
    wanted = set(cluster.duckdb.execute(sql).fetchall())

    def is_right(rows):
        return len(rows) == len(wanted) and set(rows) == wanted

    def to_files(damage, place):
        """`place` picks the numbers, the views of the texts or their bytes, by the size of the file."""
        paths = [path for path, _ in scratch_files(cluster.nodes["coordinator-0"], "map_files")]
        with open(path := sorted(paths, key=os.path.getsize)[place], "r+b", 0) as file:
            damage(file, os.path.getsize(path))
        damaged.append(path)

    assert is_right(read(cluster, sql, lambda: None))
    for damage, place in [(flip_last_bits, 0), (flip_last_bits, 1), (flip_last_bits, 2), (cut_short, 2)]:
        eventually(lambda: not list(scratch_files(cluster.nodes["coordinator-0"], "map_files")))
        with contextlib.suppress(OSError, IncompleteRead, json.JSONDecodeError, psycopg.Error):
            assert is_right(read(cluster, sql, lambda: to_files(damage, place)))
    assert len(damaged) == 4 and cluster.alive("coordinator-0")


def test_damage_to_the_copy_of_a_pipe_is_not_loaded(up, tmp_path):
    cluster = up("--workers 1 --layout fixed")
    (scratch := tmp_path / "scratch").mkdir()
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token, "TMPDIR": str(scratch)}
    text = b"n\n" + b"2222\n" * 1_000_000
    with subprocess.Popen([BINARY, "load", "t", "-"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, env=variables) as load:
        # When this returns, all but the last megabyte or so is in the copy.
        load.stdin.write(text)
        (copy,) = [path for path in Path(f"/proc/{load.pid}/fd").iterdir() if Path(os.readlink(path)).parent == scratch]
        with open(copy, "r+b", 0) as file:
            file.seek(1_000_002)
            file.write(b"3")
        assert b"damaged" in load.communicate(timeout=120)[1] and load.returncode
    assert cluster.sql("SHOW TABLES") == []


def test_a_damaged_line_does_not_put_other_words_in_the_history(up):
    cluster = up("--workers 1 --layout fixed")
    for number in (1000, 2000):
        cluster.sql(f"SELECT {number}")
    file = Path(cluster.nodes["coordinator-0"]["data_dir"]) / "history/open"
    eventually(lambda: file.exists() and b"SELECT 2000" in file.read_bytes())
    earlier = file.read_bytes().splitlines()[-1].split(b"\t")[0].replace(b"SELECT 2000", b"SELECT 4000")
    file.write_bytes(file.read_bytes().replace(b"SELECT 1000", b"SELECT 3000") + b"\n" + earlier)
    sql = "SELECT statement FROM query_history WHERE statement LIKE 'SELECT _000' ORDER BY 1"
    assert eventually(lambda: not isinstance(rows := ask(cluster, sql), str) and rows) == [["SELECT 2000"], ["SELECT 4000"]]
