"""The system's limits: long feeds, large changes, wide tables, small nodes, and work that outlives its cancel."""

import contextlib
import ctypes
import io
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import pyarrow
import pytest
from harness import Refused, eventually

# A node that passes this many MiB is killed by the test, to spare the machine.
GUARD = 4000


@pytest.fixture
def start(up):
    """`start(cores, flags)` is like `up`, on so many cores. It notes each node's peak of memory, in MiB, in `peak`."""
    cores, clusters, ended = sorted(os.sched_getaffinity(0)), [], threading.Event()

    def weigh(cluster):
        while not ended.wait(0.02):
            for name, node in list(cluster.nodes.items()):
                held = mebibytes(node["pid"])
                cluster.peak[name] = max(cluster.peak.get(name, 0), held)
                if held > GUARD:
                    os.kill(node["pid"], signal.SIGKILL)

    def start(count, flags):
        first = 2 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
        os.sched_setaffinity(0, {cores[(first + at) % len(cores)] for at in range(count)})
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
def own_network():
    """Moves the test into a network namespace of its own, which takes root."""
    libc, outside = ctypes.CDLL(None, use_errno=True), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.unshare(0x40000000) == 0, "this test needs root"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    yield
    libc.setns(outside, 0)
    os.close(outside)


def mebibytes(pid):
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
    return 0


def busy_nodes(cluster, after=2):
    """Those that use over a tenth of a core from 2 s to 3 s from now, which is the rule of docs/promises.md."""

    def ticks():
        stats = {name: Path(f"/proc/{node['pid']}/stat").read_text() for name, node in cluster.nodes.items()}
        return {name: sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) for name, stat in stats.items()}

    time.sleep(after)
    before, _, later = ticks(), time.sleep(1), ticks()
    cores = {name: (later[name] - before[name]) / os.sysconf("SC_CLK_TCK") for name in before}
    return {name: used for name, used in cores.items() if used > 0.1}


def fill(cluster, table, select, flags=""):
    """Like `cluster.load`, but DuckDB keeps no copy."""
    file = cluster.folder / f"{table}.parquet"
    cluster.duckdb.execute(f"COPY ({select}) TO '{file}' (COMPRESSION zstd)")
    cluster.run("load", table, file, *flags.split())
    file.unlink()


def send(cluster, table, columns, load_id, timeout=150):
    """One small load over HTTP."""
    rows, body = pyarrow.table(columns), io.BytesIO()
    with pyarrow.ipc.new_stream(body, rows.schema) as stream:
        stream.write_table(rows)
    with cluster.http("POST", f"/v1/tables/{table}/load?load_id={load_id}", body.getvalue(), timeout=timeout) as reply:
        return json.load(reply)


class Feed:
    """So many clients call `write(number)` again and again, each time with a new number, for `seconds` at most."""

    def __init__(self, write, clients=1, pause=0.0, seconds=170):
        self.began, self.acknowledged, self.errors = time.monotonic(), [], []
        self.ended, numbers = threading.Event(), itertools.count(1)

        def run():
            while not self.ended.wait(pause) and time.monotonic() < self.began + seconds:
                try:
                    write(next(numbers))
                    self.acknowledged.append(time.monotonic())
                except Exception as error:  # noqa: BLE001
                    self.errors.append(str(error)[:200])
                    time.sleep(0.2)

        for _ in range(clients):
            threading.Thread(target=run, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.ended.set()

    def longest_silence(self):
        """Between two acknowledgments to any client, or since the last."""
        times = sorted([self.began, *self.acknowledged, time.monotonic()])
        return max(later - earlier for earlier, later in itertools.pairwise(times))


def outcome(cluster, sql, seconds):
    """The statement's last line, or the line that it has got to after so long. Leaving it cancels it."""
    deadline = time.monotonic() + seconds
    with contextlib.closing(cluster.updates(sql, seconds=seconds + 60)) as updates:
        for update in updates:
            if time.monotonic() > deadline:
                return update
    return update


@pytest.mark.slow
def test_JS01_a_checkpoint_of_the_catalog_does_not_stop_a_feed(start):
    cluster = start(2, "--workers 3 --worker-flag=--threads=2 --coordinator-flag=--history-seconds=96")
    with Feed(lambda number: send(cluster, "t", {"id": [number]}, f"load-{number}"), clients=32) as feed:
        time.sleep(90)
        before = feed.longest_silence()
        while time.monotonic() < feed.began + 135 and feed.longest_silence() < max(5, 3 * before):
            time.sleep(0.5)
        silence = feed.longest_silence()
    assert not feed.errors
    assert silence < max(5, 3 * before), (
        f"no load was acknowledged for {silence:.1f} s or more, after {len(feed.acknowledged)} of them; "
        f"before the first checkpoint the longest silence was {before:.1f} s"
    )


@pytest.mark.slow
def test_JS02_a_delete_with_a_subquery_keeps_within_the_nodes_memory(start):
    small = "--worker-flag=--threads=2 --worker-flag=--memory=600 --coordinator-flag=--memory=600"
    cluster = start(2, f"--workers 2 {small}")
    fill(cluster, "events", "SELECT i AS id, (i % 1000)::INT AS k FROM range(30000000) r(i)", "--shard-key id")
    fill(cluster, "closed", "SELECT i::INT AS k FROM range(900) r(i)")
    assert max(cluster.peak.values()) <= 600, "the load is not what is tested"
    last = cluster.last("DELETE FROM events WHERE k IN (SELECT k FROM closed)")
    assert max(cluster.peak.values()) <= 600, f"the nodes may have 600 MiB each, and took {cluster.peak}"
    assert last["state"] == "exact" or last["error"]["code"] in ("out_of_memory", "too_large", "too_large_to_spill"), (
        last
    )
    assert cluster.sql("SELECT COUNT(*) FROM events") == [[3000000 if last["state"] == "exact" else 30000000]]


@pytest.mark.slow
def test_JS03_a_feed_into_a_wide_table_keeps_a_worker_within_its_memory(start):
    cluster = start(2, "--workers 3 --worker-flag=--threads=2 --worker-flag=--memory=400")
    began, loads = time.monotonic(), 0
    workers = lambda: {name: peak for name, peak in cluster.peak.items() if name.startswith("worker")}
    while loads < 700 and time.monotonic() < began + 140:
        loads += 1
        send(cluster, "t", {f"c{n}": [hash((loads, n)) % 10**9, n] for n in range(1000)}, f"load-{loads}")
        assert max(workers().values()) <= 400, f"after {loads} loads of two rows, workers of 400 MiB hold {workers()}"
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2 * loads]]


@pytest.mark.slow
def test_JS04_a_merge_gets_through_beside_a_feed(start):
    cluster = start(1, "--workers 2 --worker-flag=--threads=2")
    fill(
        cluster,
        "quotes",
        "SELECT i AS id, md5(i::TEXT) AS ref, 0::BIGINT AS n FROM range(6000000) r(i)",
        "--shard-key id",
    )
    fill(cluster, "bills", "SELECT 7 * i AS id, md5((7 * i)::TEXT) AS ref FROM range(800000) r(i)", "--shard-key id")
    merge = """MERGE INTO quotes q USING (SELECT id, CASE WHEN id % 1000 = 0 THEN ref || '{}' ELSE ref END AS ref FROM bills) b
               ON q.ref = b.ref WHEN MATCHED THEN UPDATE SET n = q.n + 1 WHEN NOT MATCHED THEN INSERT VALUES (b.id, b.ref, 1)"""
    began = time.monotonic()
    assert cluster.sql(merge.format("a")) == [["merged 800000 rows"]]
    alone = time.monotonic() - began
    row = lambda number: {"id": [-number], "ref": [f"new {number}"], "n": [0]}
    with Feed(lambda number: send(cluster, "quotes", row(number), f"load-{number}"), pause=0.2) as feed:
        allowed = min(max(60, 12 * alone), 120)
        last = outcome(cluster, merge.format("b"), allowed)
    assert last["state"] == "exact", (
        f"alone it took {alone:.1f} s; beside {len(feed.acknowledged)} loads, after {allowed:.0f} s: {last['state']}"
    )
    assert last["rows"] == [["merged 800000 rows"]] and not feed.errors


@pytest.mark.slow
def test_JS05_a_cancel_stops_an_aggregation_that_spills(start):
    cluster = start(2, "--workers 2 --partitions 4 --worker-flag=--threads=2 --worker-flag=--memory=8000")
    text = "'https://track.example.com/shipments/' || md5((hash(i) % 8000000)::TEXT)"
    fill(cluster, "t", f"SELECT i AS id, {text} AS link FROM range(16000000) r(i)", "--shard-key id")
    eventually(lambda: not busy_nodes(cluster, after=0))
    for after in (1, 2, 3, 4, 5, 6.5, 8):
        sql = "SELECT link, id FROM t GROUP BY 1, 2 HAVING COUNT(*) > 1"
        began = time.monotonic()
        with contextlib.closing(cluster.updates(sql, without=["estimates"])) as updates:
            update = next(it for it in updates if it["state"] != "running" or time.monotonic() > began + after)
            if update["state"] != "running":
                break
            with contextlib.suppress(Refused):
                cluster.http("DELETE", f"/v1/query/{update['query_id']}")
        assert not (busy := busy_nodes(cluster)), (
            f"cancelled after {after} s; cores in use from 2 s to 3 s later: {busy}"
        )


@pytest.mark.slow
def test_JS06_a_cancel_stops_the_making_of_a_partners_codes(start):
    cluster = start(2, "--workers 2 --worker-flag=--threads=2 --worker-flag=--memory=8000")
    costs = ", ".join(f"(hash(i + {n}) % 1000)::INT AS c{n}" for n in range(24))
    fill(cluster, "quotes", f"SELECT i::INT AS k, {costs} FROM range(3000000) r(i)", "--shard-key k")
    fill(
        cluster,
        "events",
        "SELECT i AS id, (hash(i) % 3000000)::INT AS k, (i % 20)::INT AS lane FROM range(30000000) r(i)",
        "--shard-key id",
    )
    eventually(lambda: not busy_nodes(cluster, after=0))
    sql = "SELECT lane, " + ", ".join(f"AVG(c{n})" for n in range(24)) + " FROM events JOIN quotes USING (k) GROUP BY 1"
    for asking in range(1, 7):
        with contextlib.closing(cluster.updates(sql)) as updates:
            update = next(it for it in updates if it["rows"])
            assert update["state"] == "running"
            cluster.http("DELETE", f"/v1/query/{update['query_id']}")
        assert not (busy := busy_nodes(cluster)), (
            f"asking {asking}, with {update['inputs']} read; cores in use 2 s after its cancel: {busy}"
        )


@pytest.mark.slow
def test_JS07_a_coordinator_serves_soon_after_a_cut_from_the_catalog_has_healed(own_network, start):
    cluster = start(2, "--workers 2 --catalog etcd --worker-flag=--threads=1")
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    words = Path(f"/proc/{cluster.nodes['coordinator-0']['pid']}/cmdline").read_text().split("\0")
    members = next(word for word in words if word.startswith("--etcd=")).removeprefix("--etcd=").split(",")
    ports = ", ".join(member.rsplit(":", 1)[1] for member in members)
    cut = f"""add table inet t
              add chain inet t cuts {{ type filter hook input priority 0; }}
              add rule inet t cuts tcp dport {{ {ports} }} drop
              add rule inet t cuts tcp sport {{ {ports} }} drop\n"""

    def serves():
        with contextlib.suppress(Refused):
            return cluster.sql("SELECT COUNT(*) FROM t") == [[1000]]

    assert serves()
    subprocess.run(["nft", "-f", "-"], input=cut, text=True, check=True)
    time.sleep(7.3)
    subprocess.run(["nft", "delete", "table", "inet", "t"], check=True)
    healed = time.monotonic()
    eventually(serves)
    assert (waited := time.monotonic() - healed) < 3, f"it refused queries for {waited:.1f} s after the cut had healed"


@pytest.mark.slow
def test_JS08_side_files_keep_to_the_budget_after_updates(start):
    cluster = start(2, "--workers 2 --worker-flag=--threads=2 --coordinator-flag=--projection-budget=30")
    columns = ", ".join(f"(hash(i + {n}) % 1000000)::INT AS c{n}" for n in range(10))
    fill(cluster, "t", f"SELECT i AS id, {columns} FROM range(2000000) r(i)", "--shard-key id")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM t")

    def share():
        """Of the table, that the side files of one worker take at most. Each has a copy of all of it."""
        for _ in range(4):
            for n in range(10):
                cluster.last(f"SELECT AVG(c{n}) FROM t", until=0.001)
            time.sleep(2)
        with cluster.http("GET", "/v1/status") as reply:
            table = next(it["bytes"] for it in json.load(reply)["tables"] if it["name"] == "t")
        return (
            max(sum(file.stat().st_size for file in side.glob("*.side")) for side in cluster.dir.glob("data/*/side"))
            / table
        )

    assert share() <= 0.33
    for _ in range(3):
        cluster.sql("UPDATE t SET c0 = c0 + 1")
    time.sleep(32)
    share(), time.sleep(25)
    assert (taken := share()) <= 0.33, f"the budget is 30% of the table, and side files take {taken:.0%}"


@pytest.mark.slow
def test_JS09_first_askings_are_answered_by_many_workers_on_one_core(start):
    small = "--worker-flag=--memory=400 --worker-flag=--threads=1 --coordinator-flag=--replicated-rows=100000"
    cluster = start(1, f"--workers 40 --partitions 64 {small}")
    costs = ", ".join(f"(hash(i + {n}) % 1000)::INT AS c{n}" for n in range(6))
    fill(cluster, "quotes", f"SELECT i AS k, {costs} FROM range(4000000) r(i)", "--shard-key k")
    events = (
        "SELECT i AS id, (hash(i) % 4000000)::BIGINT AS k, (i % 20)::INT AS lane, (hash(i + 1) % 1000)::INT AS revenue"
    )
    fill(cluster, "events", f"{events} FROM range(12000000) r(i)", "--shard-key id")
    deadline, latest = time.monotonic() + 100, {}

    def ask(column):
        sql = f"SELECT lane, AVG(revenue + c{column}) FROM events JOIN quotes USING (k) GROUP BY 1"
        with contextlib.closing(cluster.updates(sql, until=0.01, seconds=150)) as updates:
            for update in updates:
                latest[column] = (update["state"], update["inputs"].get("events"))
                if time.monotonic() > deadline:
                    break

    analysts = [threading.Thread(target=ask, args=(column,)) for column in range(6)]
    [analyst.start() for analyst in analysts]
    [analyst.join() for analyst in analysts]
    # One takes some ten seconds of a core where no work is lost.
    assert sum(state in ("stopped", "exact") for state, _ in latest.values()) >= 2, (
        f"after 100 s, with the fractions read: {latest}"
    )


@pytest.mark.slow
def test_JS10_first_askings_at_once_keep_workers_within_their_memory(start):
    small = "--worker-flag=--threads=2 --worker-flag=--memory=400 --coordinator-flag=--replicated-rows=1000000"
    cluster = start(2, f"--workers 3 {small}")
    costs = ", ".join(f"(hash(i + {n}) % 100000)::INT AS c{n}" for n in range(20))
    fill(cluster, "quotes", f"SELECT i::INT AS k, {costs} FROM range(2000000) r(i)", "--shard-key k")
    fill(
        cluster,
        "events",
        "SELECT i AS id, (hash(i) % 2000000)::INT AS k, (i % 10)::INT AS lane FROM range(6000000) r(i)",
        "--shard-key id",
    )
    workers = lambda: {name: peak for name, peak in cluster.peak.items() if name.startswith("worker")}
    assert max(workers().values()) <= 400, "the load is not what is tested"
    question = "SELECT lane, SUM(c{}), SUM(c{}) FROM events JOIN quotes USING (k) GROUP BY 1"
    ask = lambda number: outcome(cluster, question.format(number % 20, (7 * number + 3) % 20), 25)
    with Feed(ask, clients=60, seconds=1):
        time.sleep(27)
    assert max(workers().values()) <= 400, f"workers of 400 MiB took {workers()}"


@pytest.mark.slow
def test_JS11_a_delete_using_a_hot_key_does_not_list_every_pair(start):
    spill = "--worker-flag=--exact-spill=1000 --coordinator-flag=--exact-spill=1000"
    cluster = start(
        2, f"--workers 2 --worker-flag=--threads=2 --worker-flag=--memory=2000 --coordinator-flag=--memory=2000 {spill}"
    )
    fill(
        cluster,
        "quotes",
        "SELECT i AS id, CASE WHEN i % 6 < 5 THEN 7 ELSE -i END AS k FROM range(12000000) r(i)",
        "--shard-key id",
    )
    for table in ("events", "twin"):
        fill(
            cluster,
            table,
            "SELECT i AS id, CASE WHEN i % 400 = 0 THEN 7 ELSE 10 + i END AS k FROM range(2000000) r(i)",
            "--shard-key id",
        )
    assert cluster.sql("DELETE FROM twin WHERE k IN (SELECT k FROM quotes)", seconds=30) == [["deleted 5000 rows"]]
    last = outcome(cluster, "DELETE FROM events e USING quotes q WHERE q.k = e.k", 45)
    assert last["state"] == "exact", (last["state"], last["elapsed_ms"], last.get("error"), cluster.peak)
    assert last["rows"] == [["deleted 5000 rows"]]
