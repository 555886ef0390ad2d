"""Crashes, hangs, memory, and work that outlives its cancel. Every cluster here has two cores, whatever the machine."""

import contextlib
import ctypes
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ballpark
import psycopg
import pyarrow.parquet as pq
import pytest
from waits import record
from harness import BINARY, Refused, eventually

pytestmark = pytest.mark.apart

ROWS = """SELECT i AS id, i % 10 AS a, (hash(i) % 100000)::INT AS h, (i % 1000)::DOUBLE AS x, md5(i::TEXT) AS s
          FROM range({}) r(i)"""
WIDE = "SELECT " + ", ".join(f"i % {n + 2} AS c{n}" for n in range(200)) + " FROM range(1000) r(i)"
ENDLESS = "WITH RECURSIVE r(n) AS (SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM r) SELECT COUNT(*) AS n FROM r"
LONG_LIST = "SELECT SUM(x) FROM t WHERE id IN (" + ",".join(map(str, range(0, 280000, 2))) + ")"
SLOW_BOUNDS = """SELECT MAX(w) FROM (SELECT SUM(levenshtein(repeat(m_low::TEXT, 100), repeat(h::TEXT, 100))) OVER (ORDER BY h) AS w
                 FROM (SELECT h, AVG(x) AS m FROM t GROUP BY 1) d) e"""
# A node that passes this many MiB is killed by the test, to spare the machine.
GUARD = 2500


@pytest.fixture
def start(up):
    """Like `up`. It also notes each node's peak of memory in `peak`, and kills the nodes at the end, since some never stop."""
    cores, clusters, ended = os.sched_getaffinity(0), [], threading.Event()

    def weigh(cluster):
        while not ended.wait(0.01):
            for name, node in list(cluster.nodes.items()):
                held = mebibytes(node["pid"]) if cluster.alive(name) else 0
                cluster.peak[name] = max(cluster.peak.get(name, 0), held)
                if held > GUARD:
                    os.kill(node["pid"], signal.SIGKILL)

    def start(flags):
        os.sched_setaffinity(0, sorted(cores)[:2])
        clusters.append(cluster := up(flags))
        cluster.peak = {}
        threading.Thread(target=weigh, args=(cluster,), daemon=True).start()
        return cluster

    yield start
    ended.set()
    os.sched_setaffinity(0, cores)
    for cluster in clusters:
        for name in filter(cluster.alive, cluster.nodes):
            cluster.kill(name)


@pytest.fixture
def cut():
    """Moves the test into a network namespace of its own, which takes root. `cut(cluster, some, others)` then drops every packet
    between two sets of nodes, which it tells apart by giving each a group of its own, as tests/faults/cluster.py does."""
    libc, outside = ctypes.CDLL(None, use_errno=True), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.unshare(0x40000000) == 0, f"this test needs root: {os.strerror(ctypes.get_errno())}"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def nft(rule):
        subprocess.run(["nft", "-f", "-"], input=rule + "\n", text=True, check=True)

    def cut(cluster, some, others):
        groups = {name: 1000 + at for at, name in enumerate([*some, *others])}
        nft("add table inet t")
        nft("add chain inet t label { type filter hook output priority 0; }")
        nft("add chain inet t cuts { type filter hook input priority 0; }")
        for name, group in groups.items():
            nft(f"add rule inet t label ct state new meta skgid {group} ct mark set {group}")
            cluster.kill(name)
            time.sleep(0.5)
            subprocess.run([BINARY, "cluster", "start", "--dir", cluster.dir, name], group=group, check=True, capture_output=True)
            read_nodes(cluster)
        for callers, called in [(some, others), (others, some)]:
            for caller, name, end in itertools.product(callers, called, ["sport", "dport"]):
                nft(f"add rule inet t cuts ct mark {groups[caller]} tcp {end} {cluster.nodes[name]['port']} drop")

    yield cut
    libc.setns(outside, 0)
    os.close(outside)


def read_nodes(cluster):
    cluster.nodes = {node["name"]: node for node in json.loads((cluster.dir / "cluster.json").read_text())["nodes"]}


def mebibytes(pid):
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
    return 0


def busy_nodes(cluster):
    """Those that use over a tenth of a core from 2 s to 3 s from now, which is the rule of docs/promises.md."""

    def ticks():
        stats = {name: Path(f"/proc/{node['pid']}/stat").read_text() for name, node in cluster.nodes.items()}
        return {name: sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) for name, stat in stats.items()}

    time.sleep(2)
    before, _, after = ticks(), time.sleep(1), ticks()
    cores = {name: (after[name] - before[name]) / os.sysconf("SC_CLK_TCK") for name in before}
    return {name: used for name, used in cores.items() if used > 0.1}


def dead_nodes(cluster):
    time.sleep(0.5)
    return {name: cluster.log(name).splitlines()[-1][:200] for name in cluster.nodes if not cluster.alive(name)}


def restart(cluster, name, how=signal.SIGKILL):
    os.kill(cluster.nodes[name]["pid"], how)
    eventually(lambda: not cluster.alive(name))
    time.sleep(0.5)
    cluster.start(name)
    cluster.peak.pop(name, None)


class Query:
    """A query that is read in the background. A refusal is its one line."""

    def __init__(self, cluster, sql, token=None, coordinator=0, **fields):
        body = json.dumps({"sql": sql, **fields}).encode()
        head = f"POST /v1/query HTTP/1.0\r\nAuthorization: Bearer {token or cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n"
        self.socket = socket.create_connection(("127.0.0.1", urllib.parse.urlparse(cluster.urls[coordinator]).port))
        self.socket.sendall(head.encode() + body)
        self.lines, self.ended = [], threading.Event()
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        with contextlib.suppress(OSError, ValueError):
            for line in self.socket.makefile("rb"):
                if line.startswith(b"{"):
                    self.lines.append(json.loads(line))
        self.ended.set()

    def outcome(self, seconds):
        """Its error's code or else its state, once it has ended or after so long."""
        began = time.monotonic()
        if self.ended.wait(seconds):
            record(began, seconds)
        last = self.lines[-1] if self.lines else {"state": "no line"}
        return last["error"]["code"] if "error" in last else last["state"]

    def first_state(self):
        return eventually(lambda: self.lines)[0].get("state")

    def disconnect(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)


def postgres(cluster):
    port = urllib.parse.urlparse(cluster.urls[0]).port
    return psycopg.connect(host="127.0.0.1", port=port, user="u", password=cluster.token, autocommit=True, connect_timeout=5)


def ask_and_leave(cluster, sql, seconds, times=1):
    """Over the PostgreSQL wire, on so many connections."""

    def ask(connection):
        with contextlib.suppress(psycopg.Error):
            connection.execute(sql)

    connections = [postgres(cluster) for _ in range(times)]
    sockets = [socket.socket(fileno=os.dup(connection.fileno())) for connection in connections]
    for connection in connections:
        threading.Thread(target=ask, args=(connection,), daemon=True).start()
    time.sleep(seconds)
    for each in sockets:
        each.shutdown(socket.SHUT_RDWR)


def fill_disk(cluster, name):
    """Starts a node again on a small disk, in a mount namespace of its own, and fills that disk."""
    folder = cluster.nodes[name]["data_dir"]
    cluster.kill(name)
    time.sleep(0.5)
    shutil.copytree(folder, f"{folder}.old")
    script = 'mount -t tmpfs -o size=200m disk "$1" && cp -a "$1.old/." "$1" && "$2" cluster start --dir "$3" "$4"'
    words = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", folder, BINARY, cluster.dir, name]
    subprocess.run(words, check=True, capture_output=True, timeout=60)
    read_nodes(cluster)
    with contextlib.suppress(OSError), open(f"/proc/{cluster.nodes[name]['pid']}/root{folder}/filler", "wb", 0) as filler:
        for _ in range(201):
            filler.write(bytes(1 << 20))


def chain(source, steps):
    """So many CTEs, each of which adds 60 to the one before."""
    later = "".join(f", c{n} AS (SELECT v{' + 1' * 60} AS v FROM c{n - 1})" for n in range(1, steps))
    return f"WITH c0 AS (SELECT v FROM {source}){later} SELECT v FROM c{steps - 1}"


def cube(columns):
    return "CUBE (" + ", ".join(f"c{n}" for n in range(columns)) + ")"


# One statement ends a coordinator


@pytest.mark.parametrize("sql", ["SELECT {}", "SELECT 1 WHERE ({}, 1) = (1, 1)"], ids=["selected", "in_a_tuple"])
def test_H01_a_long_sum_takes_no_coordinator_down(start, sql):
    """A sum of 4,000 terms is refused before anything copies it, by every coordinator that the command line tries."""
    cluster = start("--workers 1 --coordinators 3")
    reader = cluster.issue("reader")
    assert Query(cluster, sql.format("1" + " + 1" * 300), reader).outcome(20) == "too_large"
    cluster.run("query", sql.format("1" + " + 1" * 4000), token=reader, check=False, timeout=60)
    assert not dead_nodes(cluster)


def test_H02_a_chain_of_ctes_takes_no_coordinator_down(start):
    """Forty CTEs, each 60 operators deep, would merge into one expression 2,400 deep."""
    cluster = start("--workers 1")
    cluster.load("t", "SELECT i::DOUBLE AS v FROM range(100) r(i)")
    cluster.check(chain("t", 5) + " WHERE v > 0")
    Query(cluster, chain("t", 40) + " WHERE v > 0", cluster.issue("reader")).outcome(60)
    assert not dead_nodes(cluster)


def test_H03_stored_views_do_not_make_a_list_of_tables_fatal(start):
    """Two views that are each accepted may be too deep together. Listing the tables plans them."""
    cluster = start("--workers 1")
    cluster.load("t", "SELECT i::DOUBLE AS v FROM range(100) r(i)")
    loader = cluster.issue("loader", "loader")
    for sql in ["VIEW b AS SELECT v FROM t", f"VIEW a AS {chain('b', 12)} WHERE v > 0", f"OR REPLACE VIEW b AS {chain('t', 30)}"]:
        Query(cluster, f"CREATE {sql}", loader).outcome(30)
    assert not dead_nodes(cluster)
    restart(cluster, "coordinator-0")
    with contextlib.suppress(psycopg.OperationalError):
        postgres(cluster).execute("SELECT relname FROM pg_catalog.pg_class")
    assert not dead_nodes(cluster)


def test_H04_planning_a_cube_keeps_within_memory(start):
    """Grouping sets are counted before they are listed."""
    cluster = start("--workers 1 --coordinator-flag=--memory=1024")
    cluster.load("w", WIDE)
    cluster.check(f"SELECT COUNT(*) FROM w GROUP BY c99, {cube(3)}")
    Query(cluster, f"SELECT COUNT(*) FROM w GROUP BY c99, {cube(26)}", cluster.issue("reader")).outcome(30)
    assert cluster.peak["coordinator-0"] <= 1024


def test_H05_a_query_that_was_refused_for_memory_stops_growing(start):
    """A CUBE of 30 columns leaves no thread listing its sets."""
    cluster = start("--workers 1 --coordinator-flag=--memory=1024")
    cluster.load("w", WIDE)
    assert Query(cluster, f"SELECT COUNT(*) FROM w GROUP BY {cube(30)}").outcome(30) != "running"
    time.sleep(8)
    assert cluster.peak["coordinator-0"] <= 1024


# Work that outlives its cancel


def test_H06_a_cancel_stops_the_planning(start):
    """Nothing is still being planned after the client of an IN list of 140,000 integers has left."""
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1000))
    query = Query(cluster, LONG_LIST)
    query.outcome(2)
    query.disconnect()
    assert not busy_nodes(cluster)


def test_a_long_statement_is_not_planned_again_once_it_has_ended(start):
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1000))
    stat = Path(f"/proc/{cluster.nodes['coordinator-0']['pid']}/stat")

    def seconds():
        return sum(map(int, stat.read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    assert Query(cluster, LONG_LIST).outcome(60) == "exact"
    before = seconds()
    time.sleep(3)
    assert seconds() - before < 0.5


def test_short_statements_that_are_slow_to_plan_are_not_planned_again_long_after_their_cancels(start):
    cluster = start("--workers 2 --copies 1")
    cluster.load("t", ROWS.format(300000))
    cluster.sql(f"CREATE VIEW v AS {LONG_LIST.replace('SUM(x)', '*')}")
    cluster.pause("worker-1")
    streams = [cluster.updates(f"SELECT SUM(x + {n}) FROM v") for n in range(5)]
    for stream in streams:
        assert next(update for update in stream if update["state"] != "running")["state"] == "waiting"
    for stream in streams:
        stream.close()
    time.sleep(1)
    assert "coordinator-0" not in busy_nodes(cluster)


def test_a_long_statement_that_is_quick_to_plan_gets_its_projection(up):
    cluster = up("--workers 2")
    cluster.load("e", "SELECT i AS id, (hash(i) % 1000000)::BIGINT AS k, i % 100 AS x FROM range(3000000) r(i)", "--shard-key id")
    cluster.load("p", "SELECT i AS id, i AS k, i % 7 AS v FROM range(1000000) r(i)", "--shard-key id")
    sql = f"SELECT v, SUM(x) FROM e JOIN p ON e.k = p.k GROUP BY 1 /* {'x' * 40000} */"
    eventually(lambda: cluster.sql(sql, without=["joined_columns"]) and cluster.sql("SHOW PROJECTIONS"))


def test_H07_abandoned_plans_hold_up_nobody(start):
    """A reader who sends queries that are slow to plan, and leaves, keeps no thread from others."""
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1000))
    reader = cluster.issue("reader")
    for query in [Query(cluster, LONG_LIST, reader) for _ in range(2)]:
        query.outcome(1)
        query.disconnect()
    time.sleep(2)
    assert Query(cluster, "SELECT 1").outcome(10) == "exact"


def test_H08_a_query_over_bounds_does_not_freeze_its_coordinator(start):
    """Over psql, a slow window over a subquery's `_low` column stops when its client leaves, and holds up nobody."""
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1_000_000))
    ask_and_leave(cluster, SLOW_BOUNDS, seconds=5, times=2)
    busy = busy_nodes(cluster)
    assert (Query(cluster, "SELECT 1").outcome(5), busy) == ("exact", {})


def test_H09_a_join_of_pg_catalog_ends(start):
    """A join of five copies of pg_attribute, whose condition rejects every row, stops and leaves tables to be listed."""
    cluster = start("--workers 1")
    cluster.load("w", WIDE)
    listing = "SELECT relname FROM pg_catalog.pg_class WHERE relname = 'w'"
    assert postgres(cluster).execute(listing).fetchall() == [("w",)]
    tables = ", ".join(f"pg_catalog.pg_attribute {alias}" for alias in "abcde")
    ask_and_leave(cluster, f"SELECT COUNT(*) FROM {tables} WHERE a.attnum + b.attnum + c.attnum + d.attnum + e.attnum < 0", 1, times=2)
    time.sleep(8)
    assert postgres(cluster).execute(listing).fetchall() == [("w",)]
    assert not busy_nodes(cluster)


@pytest.mark.parametrize("statement", ["UPDATE t SET a = {}", "DELETE FROM t WHERE {} = 0"], ids=["update", "delete"])
def test_H10_a_cancel_stops_a_correction(start, statement):
    """An UPDATE or a DELETE with a dear expression stops within 2 s of its cancel."""
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    query = Query(cluster, statement.format("levenshtein(repeat(s, 3), repeat(reverse(s), 3))"))
    assert query.outcome(1.5) == "running"
    cluster.http("DELETE", f"/v1/query/{query.lines[0]['query_id']}")
    assert not busy_nodes(cluster)


@pytest.mark.parametrize("aggregate", ["SUM({})", "MAX({}::TEXT)"], ids=["estimated", "exact_only"])
def test_H11_a_cancel_stops_a_dear_expression(start, aggregate):
    """On both paths, a query with a dear expression stops within 2 s of its cancel."""
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    query = Query(cluster, f"SELECT {aggregate.format('levenshtein(repeat(s, 60), repeat(reverse(s), 60))')} FROM t")
    assert query.outcome(2) == "running"
    cluster.http("DELETE", f"/v1/query/{query.lines[0]['query_id']}")
    assert not busy_nodes(cluster)


# Memory that nobody counts


def test_H12_patterns_from_a_column_keep_within_memory(start):
    """A regular expression that differs from row to row is not kept for every row."""
    cluster = start("--workers 1 --partitions 2 --worker-flag=--memory=512")
    cluster.load("t", ROWS.format(200_000), "--shard-key id")
    restart(cluster, "worker-0")
    query = Query(cluster, r"SELECT COUNT(*) FROM t WHERE regexp_matches(s, s || '\pL{5}')")
    query.outcome(15)
    query.disconnect()
    assert cluster.peak["worker-0"] <= 512


def load_long_texts(cluster):
    for first in range(0, 900_000, 100_000):
        cluster.load("t", f"SELECT i AS id, 1 AS a, repeat(md5(i::TEXT), 32) AS s FROM range({first}, {first + 100_000}) r(i)", "--shard-key id")
        cluster.duckdb.execute("DROP TABLE t")
    for name in list(cluster.nodes):
        restart(cluster, name)


def test_upkeep_is_not_led_by_a_coordinator_that_reaches_no_worker(cut, start):
    cluster = start("--workers 3 --coordinators 2")
    cut(cluster, ["coordinator-0"], ["worker-0", "worker-1", "worker-2"])
    leader = lambda: (json.load(cluster.http("GET", "/v1/status", url=cluster.urls[1]))["upkeep"] or {}).get("leader")
    eventually(lambda: leader() == "coordinator-1", 30)
    time.sleep(3)
    assert leader() == "coordinator-1"


def test_H13_an_update_keeps_within_memory(start):
    """An UPDATE of a table with texts of 1 KB succeeds within the worker's --memory."""
    cluster = start("--workers 1 --partitions 2 --worker-flag=--memory=512")
    load_long_texts(cluster)
    assert Query(cluster, "UPDATE t SET a = a + 1").outcome(60) != "running"
    assert cluster.peak["worker-0"] <= 512
    assert cluster.sql("SELECT SUM(a) FROM t") == [[1_800_000]]


def test_H14_an_export_keeps_within_memory(start):
    """An export of a table with texts of 1 KB keeps within the coordinator's --memory."""
    cluster = start("--workers 1 --partitions 2 --coordinator-flag=--memory=256")
    load_long_texts(cluster)
    with contextlib.suppress(Refused):
        cluster.http("POST", "/v1/export", {"table": "t"}, cluster.issue("reader")).read()
    assert cluster.peak["coordinator-0"] <= 256


def test_H14_exports_and_a_backup_at_once_succeed_within_memory(start):
    cluster = start("--workers 1 --partitions 2 --coordinator-flag=--memory=256")
    load_long_texts(cluster)

    def export(number):
        cluster.run("export", "t", file := cluster.folder / f"{number}.parquet")
        return pq.read_metadata(file).num_rows

    with ThreadPoolExecutor() as pool:
        exported = pool.map(export, range(4))
        cluster.run("backup", cluster.folder / "backup")
        assert list(exported) == [900_000] * 4
    assert cluster.peak["coordinator-0"] <= 256


def test_H14_one_users_slow_exports_keep_nobody_else_from_exporting(start):
    cluster = start("--workers 1 --coordinator-flag=--memory=512")
    cluster.load("t", "SELECT i, md5(i::VARCHAR) AS s FROM range(2000000) t(i)")
    token, is_over = cluster.issue("slow"), threading.Event()

    def dawdle(reply):
        with reply, contextlib.suppress(OSError, http.client.HTTPException):
            while not is_over.is_set() and reply.read(65536):
                time.sleep(0.2)

    replies = [cluster.http("POST", "/v1/export", {"table": "t"}, token) for _ in range(2)]
    for reply in replies:
        threading.Thread(target=dawdle, args=(reply,), daemon=True).start()
    try:
        cluster.run("export", "SELECT 1", cluster.folder / "one.parquet", timeout=30)
    finally:
        is_over.set()


# An uncancelled query does not reach exact


def test_H15_one_users_long_queries_keep_nobody_from_exact(start):
    """While one reader has long exact-only queries in every turn, large and small, another user's reach exact."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    innocent = ["SELECT MEDIAN(x) FROM t", "SELECT a, SUM(x) / SUM(SUM(x)) OVER () FROM t GROUP BY 1", "SELECT 1"]
    assert [Query(cluster, sql).outcome(5) for sql in innocent] == ["exact"] * 3
    reader, pairs = cluster.issue("reader"), "SELECT t.id FROM t JOIN t u ON t.a = u.a AND t.x + u.x < 0"
    long = [Query(cluster, sql, reader) for sql in [pairs] * 4 + [ENDLESS] * 8]
    long[-1].outcome(2)
    queries = [Query(cluster, sql) for sql in innocent]
    assert [query.outcome(15) for query in queries] == ["exact"] * 3


def test_H16_queries_that_wait_out_an_outage_hold_up_no_others(start):
    """While eight queries wait for a table whose only copy is down, a query of a table that is in reach ends."""
    cluster = start("--workers 3 --copies 1")
    for n in range(8):
        cluster.load(f"t{n}", "SELECT 1 AS id")
    # Which worker has which table depends on the order in which they joined.
    cluster.kill(max(cluster.nodes, key=lambda name: len(list(cluster.dir.glob(f"data/{name}/segments/*")))))
    asked = {}
    for n in range(8):
        query = Query(cluster, f"SELECT id FROM t{n}")
        asked[query.outcome(1.5)] = f"SELECT id FROM t{n}"
        query.disconnect()
    waiting = [Query(cluster, asked["waiting"]) for _ in range(8)]
    waiting[-1].outcome(2)
    assert Query(cluster, asked["exact"]).outcome(15) == "exact"


def test_H17_a_greedy_query_fails_alone(start):
    """An exact-only query that needs a few megabytes goes on while another user's greedy ones are refused beside it."""
    cluster = start("--workers 1 --layout fixed --worker-flag=--memory=1024 --coordinator-flag=--memory=1024")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(400) r(i)")
    reader, modest = cluster.issue("reader"), Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u")
    assert modest.outcome(5) in ("running", "exact")
    for _ in range(4):
        Query(cluster, "SELECT COUNT(DISTINCT repeat(s, 20) || a) FROM t GROUP BY a", reader).outcome(15)
    assert modest.outcome(1) in ("running", "exact")


def test_H18_a_worker_that_is_short_of_memory_is_passed_over(start):
    """One worker of three has little memory, and the other two hold every row too. They answer."""
    cluster = start("--workers 3 --layout fixed")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    sql = "SELECT MAX(n) FROM (SELECT RANK() OVER (PARTITION BY h ORDER BY id) AS n FROM t)"
    cluster.kill("worker-0")
    cluster.check(sql)
    cluster.variables["BALLPARK_MEMORY"] = "64"
    cluster.start("worker-0")
    time.sleep(2)
    assert [Query(cluster, sql).outcome(20) for _ in range(3)] == ["exact"] * 3


def test_H19_a_query_that_has_begun_is_never_shed(start):
    """Twelve queries whose groups each fit, but not all together, all reach exact."""
    cluster = start("--workers 2 --layout fixed --coordinator-flag=--query-memory=128")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    sql = "SELECT h, AVG(x), SUM(a), COUNT(*) FROM t GROUP BY 1 ORDER BY 1 LIMIT 3"
    assert "notice" not in cluster.last(sql, max_step=0.1)
    queries = [Query(cluster, sql, max_step=0.1) for _ in range(12)]
    outcomes = [query.outcome(60) for query in queries]
    assert {outcome for outcome, query in zip(outcomes, queries) if "state" in query.lines[0]} == {"exact"}, outcomes


def test_H20_a_long_query_survives_a_workers_restart(start):
    """An exact-only query outlasts --history-seconds and a compaction, and then a worker is restarted."""
    cluster = start("--workers 3 --layout fixed --coordinator-flag=--history-seconds=2")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(300) r(i)")
    query = Query(cluster, "SELECT SUM(sin(t.x + u.id)) FROM t, u", without=["estimates"])
    for _ in range(4):
        cluster.sql("INSERT INTO u VALUES (1)")
        cluster.sql("INSERT INTO u SELECT id FROM t LIMIT 100")
    eventually(lambda: "compacting" in cluster.log("coordinator-0"), 10)
    for _ in range(8):
        cluster.sql("INSERT INTO u VALUES (1)")
        time.sleep(0.5)
    assert query.outcome(0) == "running"
    restart(cluster, "worker-1", signal.SIGTERM)
    assert query.outcome(70) == "exact"


def test_H21_a_large_answer_on_a_full_disk_ends(start):
    """On a coordinator whose disk is full, a query with an answer of over 16 MiB ends."""
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(500_000))
    fill_disk(cluster, "coordinator-0")
    cluster.check("SELECT id FROM t WHERE h = 5")
    assert Query(cluster, "SELECT * FROM t").outcome(30) == "too_large_to_spill"


def test_H22_a_shuffled_join_on_full_disks_ends(start):
    """With the workers' disks full, a shuffled join that outgrows --shuffle-memory ends."""
    cluster = start("--workers 2 --layout fixed --worker-flag=--shuffle-memory=16")
    for table in "ab":
        cluster.load(table, "SELECT i AS id, (hash(i) % 200000)::BIGINT AS k, hash(i + 1) % 1000 AS x FROM range(1500000) r(i)", "--shard-key id")
    sql = "SELECT SUM(a.x * b.x) FROM a JOIN b ON a.k = b.k"
    without = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]
    assert Query(cluster, sql, without=without).outcome(20) == "exact"
    for worker in ["worker-0", "worker-1"]:
        fill_disk(cluster, worker)
    cluster.check("SELECT SUM(x) FROM a")
    assert Query(cluster, sql, without=without).outcome(30) not in ("running", "waiting")


def test_a_shuffled_join_does_without_an_owner_whose_disk_is_full(start):
    cluster = start("--workers 3 --layout fixed --worker-flag=--shuffle-memory=16")
    for table in "ab":
        cluster.load(table, "SELECT i AS id, (hash(i) % 200000)::BIGINT AS k, hash(i + 1) % 1000 AS x FROM range(1500000) r(i)", "--shard-key id")
    fill_disk(cluster, "worker-0")
    without = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]
    last = cluster.last("SELECT SUM(a.x * b.x) FROM a JOIN b ON a.k = b.k", without=without)
    assert last["state"] == "exact" and "no more estimates" not in json.dumps(last)


def test_H23_a_rollup_under_a_window_spills(start):
    """A small TPC-DS 67 reaches exact, though its aggregate must merge what it has spilled while sorts hold the memory."""
    cluster = start("--workers 2 --layout fixed --coordinator-flag=--memory=1024 --worker-flag=--memory=1024")
    sales = "SELECT i AS id, (hash(i) >> 1)::BIGINT % 20000 AS item, hash(i + 1) % 12 AS m, hash(i + 2) % 20 AS store, i % 100 AS qty FROM range(2000000) r(i)"
    cluster.load("sales", sales, "--shard-key id")
    names = "'category ' || i % 10 AS cat, 'class number ' || i % 100 AS class, 'a brand name ' || i % 700 AS brand, md5(i::TEXT) AS product"
    cluster.load("items", f"SELECT i AS item, {names} FROM range(20000) r(i)")
    sql = """SELECT cat, total FROM (SELECT *, RANK() OVER (PARTITION BY cat ORDER BY total DESC) AS place FROM (
                 SELECT cat, class, brand, product, m // 3 AS q, m, store, SUM(qty) AS total FROM sales JOIN items USING (item)
                 GROUP BY ROLLUP (1, 2, 3, 4, 5, 6, 7))) WHERE place <= 3"""
    assert Query(cluster, sql).outcome(80) == "exact"


def test_H24_a_hot_key_is_not_listed_before_a_third_table_drops_it(start):
    """Two tables share one hot key, and a third, of which the statistics leave little, drops all but a few of its 2 x 10^10 pairs."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 40 = 0, 0, i) AS k FROM range(4000000) r(i)", "--shard-key k")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i // 2 * 5000 AS b, i % 3 AS z FROM range(2000000) r(i)", "--shard-key z")
    sql = "SELECT SUM(sqrt(a.id + b.id)) FROM a JOIN b ON a.k = b.k JOIN c ON c.b = b.id"
    assert Query(cluster, sql, without=["estimates"]).outcome(10) == "exact"
    assert Query(cluster, sql).outcome(30) == "exact"


# Other promises


def test_H25_a_coordinator_without_its_catalog_says_so_at_once(start):
    """With the catalog paused, a query gets a line or a refusal within 1.5 s."""
    cluster = start("--workers 2 --catalog etcd")
    cluster.load("t", ROWS.format(1000))
    for name in cluster.nodes:
        if name.startswith("catalog"):
            cluster.pause(name)
    time.sleep(6)
    assert Query(cluster, "SELECT COUNT(*) FROM t").outcome(1.5) != "no line"


def test_H26_a_statement_timeout_holds_for_create_table_as(start):
    """A user's statement_timeout ends a SELECT under CREATE TABLE AS too."""
    cluster = start("--workers 1")
    loader = cluster.issue("ada", "loader")
    cluster.sql("ALTER USER ada SET statement_timeout = '1s'")
    assert Query(cluster, ENDLESS, loader).outcome(10) == "timeout"
    assert Query(cluster, f"CREATE TABLE z AS {ENDLESS}", loader).outcome(10) == "timeout"


def test_H27_a_cast_takes_no_worker_down(start):
    """No query can name an Arrow type, such as binaries of 2 GB a value."""
    cluster = start("--workers 1 --worker-flag=--memory=1024")
    cluster.load("t", ROWS.format(600_000), "--shard-key id")
    sql = "SELECT COUNT(arrow_cast(arrow_cast(CASE WHEN a > 99 THEN s END, 'Binary'), 'FixedSizeBinary(2000000000)')) FROM t"
    query = Query(cluster, sql, cluster.issue("reader"))
    query.outcome(8)
    query.disconnect()
    assert cluster.peak["worker-0"] <= 1024


def test_H28_one_users_dear_queries_keep_nobody_from_an_estimate(start):
    """While one reader's joins on no key hold every urgent thread, another user gets an estimate."""
    cluster = start("--workers 2 --layout fixed --worker-flag=--threads=2")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    assert Query(cluster, "SELECT SUM(x) FROM t", until=0.01).outcome(5) in ("stopped", "exact")
    reader = cluster.issue("reader")
    dear = [Query(cluster, "SELECT SUM(sin(t.h + u.id)) FROM t, u", reader) for _ in range(4)]
    dear[-1].outcome(2)
    assert Query(cluster, "SELECT SUM(x) FROM t", until=0.01).outcome(30) in ("stopped", "exact")


def test_H29_a_run_to_exact_does_not_starve_behind_another_coordinators(start):
    """While one coordinator has a steady few exact-only queries, a look-up through another is not overtaken for long."""
    cluster = start("--workers 2 --coordinators 2 --layout fixed")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(40) r(i)")
    ended, look_up = threading.Event(), "SELECT id FROM t WHERE h = 5"

    def keep_asking():
        while not ended.is_set():
            with contextlib.suppress(OSError):
                Query(cluster, "SELECT SUM(sin(t.x + u.id)) FROM t, u", without=["estimates"]).outcome(30)

    for _ in range(5):
        threading.Thread(target=keep_asking, daemon=True).start()
    try:
        for coordinator in [0, 0, 1, 1, 1, 1, 1, 1]:
            time.sleep(2)
            assert (coordinator, Query(cluster, look_up, coordinator=coordinator).outcome(15)) == (coordinator, "exact")
    finally:
        ended.set()


def test_H30_a_long_export_outlives_a_correction(start):
    """An export that lasts longer than --history-seconds keeps the files of its snapshot."""
    cluster = start("--workers 2 --layout fixed --coordinator-flag=--history-seconds=2")
    cluster.load("t", ROWS.format(4_000_000), "--shard-key id")
    cluster.load("u", "SELECT 1 AS id")
    export = cluster.http("POST", "/v1/export", {"table": "t"})
    export.read(1000)
    cluster.sql("UPDATE t SET a = a + 1")
    for _ in range(16):
        cluster.sql("INSERT INTO u VALUES (1)")
        time.sleep(0.5)
    try:
        assert export.read().endswith(b"PAR1")
    except http.client.IncompleteRead:
        pytest.fail(next(line for line in cluster.log("coordinator-0").splitlines() if "broke off" in line))


def test_H30_so_does_one_of_files_that_were_seen_before_their_load_had_committed(start):
    """Each disk is listed every 5 s. A paused worker holds the load up for longer, once it has begun to build, and is then lost."""
    cluster = start("--workers 2 --layout fixed --coordinator-flag=--history-seconds=2 --coordinator-flag=--memory=512")
    cluster.load("u", "SELECT 1 AS id")
    files = Path(cluster.nodes["worker-0"]["data_dir"]) / "segments"
    cluster.duckdb.execute(f"COPY ({ROWS.format(4_000_000)}) TO '{cluster.folder}/t.parquet'")
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(cluster.run, "load", "t", cluster.folder / "t.parquet", "--shard-key", "id")
        while len(list(files.iterdir())) < 20 and not loading.done():
            time.sleep(0.005)
        cluster.pause("worker-1")
        time.sleep(5.5)
        cluster.resume("worker-1")
        loading.result()
    export = cluster.http("POST", "/v1/export", {"table": "t"})
    cluster.sql("DROP TABLE t")
    for _ in range(20):
        cluster.sql("INSERT INTO u VALUES (1)")
        time.sleep(0.5)
    cluster.kill("worker-1")
    assert export.read().endswith(b"PAR1")


def test_H31_a_rolling_restart_fails_no_statement(start):
    """While one of two coordinators drains, the statements that it refuses go to the other."""
    cluster = start("--workers 2 --coordinators 2")
    cluster.load("t", "SELECT 1 AS id")
    assert Query(cluster, ENDLESS).first_state() == "running"
    os.kill(cluster.nodes["coordinator-0"]["pid"], signal.SIGTERM)
    time.sleep(0.5)
    for sql in ["SELECT COUNT(*) FROM t", "INSERT INTO t VALUES (2)"]:
        errors = [cluster.run("query", sql, check=False).stderr for _ in range(16)]
        assert not [error for error in errors if "error" in error], sql


def test_H31_nor_does_it_fail_a_write_from_python_or_an_export(start):
    cluster = start("--workers 2 --coordinators 2")
    cluster.load("t", "SELECT 1 AS id")
    assert Query(cluster, ENDLESS).first_state() == "running"
    os.kill(cluster.nodes["coordinator-0"]["pid"], signal.SIGTERM)
    time.sleep(0.5)
    for _ in range(10):
        ballpark.Client(cluster.urls, cluster.token).query("INSERT INTO t VALUES (2)").exact()
        cluster.run("export", "t", cluster.folder / "t.parquet")
    assert pq.read_metadata(cluster.folder / "t.parquet").num_rows == 11


def test_H32_a_projection_catches_up_under_a_trickle_of_loads(start):
    """With a small load of partners every second, and a refresh that takes over 4 s, loads wait until the projection is current."""
    cluster = start("--workers 2")
    values = ", ".join(f"(hash(i + {n}) % 1000)::INT AS x{n}" for n in range(1, 9))
    cluster.load("e", f"SELECT i AS id, (hash(i) % 200000)::BIGINT AS k, {values} FROM range(14000000) r(i)", "--shard-key id")
    cluster.load("p", "SELECT i * 2 AS k, 1 AS v FROM range(100000) r(i)", "--shard-key k")
    cluster.sql("CREATE PROJECTION j AS SELECT x1, x2, x3, x4, x5, x6, x7, x8, p.v FROM e LEFT JOIN p ON p.k = e.k")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    core = sorted(os.sched_getaffinity(0))[:1]
    for node in cluster.nodes.values():
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread), core)
    loads = itertools.count()

    def is_current_after_a_load():
        cluster.load("p", f"SELECT {next(loads)} * 200 + i * 2 + 1 AS k, 1 AS v FROM range(100) r(i)")
        time.sleep(0.5)
        return cluster.sql("SHOW PROJECTIONS")[0][1] == "current"

    if not all(is_current_after_a_load() for _ in range(5)):
        eventually(is_current_after_a_load, 60)


def test_H33_a_join_ends_when_workers_cannot_reach_each_other(cut, start):
    """The coordinator reaches every worker, but they do not reach each other. A join with estimates ends without them."""
    cluster = start("--workers 2 --copies 1 --layout fixed")
    cluster.load("t", ROWS.format(1_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS a, i * 2 AS v FROM range(10) r(i)")
    cut(cluster, ["worker-0"], ["worker-1"])
    sql = "SELECT SUM(t.x * u.v) FROM t JOIN u USING (a)"
    cluster.check(sql, without=["estimates"])
    assert Query(cluster, sql).outcome(30) == "exact"


@pytest.mark.parametrize("shape", ["partitioned lookup", "shuffled"])
def test_H33_a_join_of_large_tables_ends_when_workers_cannot_reach_each_other(cut, start, shape):
    """The same where workers need each other for their partners, or for each other's parcels."""
    cluster = start("--workers 2 --copies 1 --layout fixed")
    cluster.load("t", ROWS.format(600_000), "--shard-key id")
    key = "i % 100000" if shape == "shuffled" else "i"
    cluster.load("u", f"SELECT i AS id, ({key})::INT AS h FROM range(500000) r(i)", "--shard-key id")
    cut(cluster, ["worker-0"], ["worker-1"])
    sql, without = "SELECT COUNT(*) FROM t JOIN u ON t.h = u.h AND t.id <> u.id", ["cached_lookups", "gathered_lookups"]
    without += [] if shape == "shuffled" else ["shuffled_joins"]
    assert any(shape in line for (line,) in cluster.sql(f"EXPLAIN {sql}", without=without))
    cluster.check(sql, without=without, seconds=60)


def test_H34_an_explain_is_sent_away_by_a_coordinator_that_is_cut_off(cut, start):
    """The pilot of an EXPLAIN is run like a query, so a coordinator that is cut off from the workers says so."""
    cluster = start("--workers 2 --coordinators 2 --layout fixed")
    cluster.load("t", ROWS.format(1_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS h, i % 7 AS r, i % 13 AS fee FROM range(100000) r(i)", "--shard-key h")
    cut(cluster, ["coordinator-0"], ["worker-0", "worker-1"])
    sql = "SELECT SUM(x) FROM t JOIN u USING (h) WHERE r = 3 AND fee % 2 = 0"
    assert Query(cluster, sql).outcome(15) == "cut_off"
    assert Query(cluster, f"EXPLAIN {sql}").outcome(15) in ("cut_off", "exact")


def test_the_harness_takes_no_stranger_for_a_dead_node(up):
    cluster = up("--workers 1")
    assert cluster.alive("worker-0")
    cluster.kill("worker-0")
    cluster.nodes["worker-0"]["pid"] = os.getpid()
    assert not cluster.alive("worker-0")
