"""Writers by key keep their promises while nodes are killed and paused."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from itertools import count
from threading import Event

import ballpark
import psycopg
import pyarrow as pa
from harness import Cluster, Refused
from test_transactions import postgres

KEYS, BATCH_ROWS, FAULTS = 300_000, 500, 12
COUNTERS = [
    "INSERT INTO counters VALUES ({key}, 1) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1",
    """MERGE INTO counters c USING (SELECT {key} AS id) s ON c.id = s.id
       WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)""",
]


def insist(cluster: Cluster, send: Callable[[str], object]) -> None:
    """Sends a change that has an id to one coordinator after another, until it is acknowledged."""
    deadline = time.monotonic() + 120
    while True:
        try:
            send(random.choice(cluster.urls))
            return
        except (OSError, ValueError, HTTPException, Refused, ballpark.Error) as error:
            assert getattr(error, "transient", True), error
            assert time.monotonic() < deadline, error
            time.sleep(0.05)


def test_every_change_counts_once_and_no_key_is_there_twice(up: Callable[[str], Cluster]) -> None:
    cluster, done = up("--workers 4 --coordinators 2"), Event()
    cluster.load("t", f"SELECT i AS id, 0::BIGINT AS version FROM range({KEYS}) r(i)", "--primary-key id")
    cluster.sql("CREATE TABLE counters (id BIGINT PRIMARY KEY, n BIGINT)")
    numbers, changes = count(), []

    def feed() -> None:
        while not done.is_set():
            number = next(numbers)
            dice = random.Random(number)
            # Versions are unique, and in no order.
            rows = [
                {
                    "id": dice.randrange(dice.choice([50, KEYS * 2])),
                    "version": (dice.randrange(1000) << 32) + number * BATCH_ROWS + row + 1,
                    "op": dice.choice("uuud"),
                }
                for row in range(BATCH_ROWS)
            ]
            changes.extend(rows)
            options = {"version_column": "version", "operation_column": "op", "load_id": f"batch {number}"}
            batch = pa.Table.from_pylist(rows)
            insist(
                cluster, lambda url, it=(batch, options): ballpark.Client(url, cluster.token).load("t", it[0], **it[1])
            )

    def increment(template: str) -> int:
        def send(url: str) -> None:
            last = cluster.last(template.format(key=sent % 3), url=url, statement_id=f"{template[0]} {sent}")
            if last["state"] != "exact":
                raise ValueError(last)

        sent = 0
        while not done.is_set():
            insist(cluster, send)
            sent += 1
        return sent

    def watch() -> None:
        client = ballpark.Client(cluster.urls, cluster.token)
        while not done.wait(0.2):
            [(rows, keys)] = client.query("SELECT count(*), count(DISTINCT id) FROM t").exact().rows
            assert rows == keys

    with ThreadPoolExecutor(8) as pool:
        others, counts = [pool.submit(job) for job in (feed, feed, watch)], pool.map(increment, COUNTERS)
        dice = random.Random(0)
        try:
            for _ in range(FAULTS):
                node = dice.choice([name for name in cluster.nodes if name.startswith(("worker", "coordinator"))])
                harm, mend = dice.choice([(cluster.kill, cluster.start), (cluster.pause, cluster.resume)])
                time.sleep(1)
                harm(node)
                time.sleep(1)
                mend(node)
        finally:
            done.set()
        increments = sum(counts)
        for job in others:
            job.result()

    assert increments > FAULTS and len(changes) > FAULTS * BATCH_ROWS
    assert cluster.sql("SELECT count(*), sum(n)::BIGINT FROM counters") == [[3, increments]]
    cluster.duckdb.register("changes", pa.Table.from_pylist(changes))
    cluster.duckdb.execute("""CREATE TABLE truth AS FROM t ANTI JOIN changes USING (id) UNION ALL SELECT id, max(version)
                              FROM changes GROUP BY id HAVING arg_max(op, version) = 'u'""")
    totals = "SELECT count(*), sum(version % 1000003 * (id % 101 + 1))::BIGINT FROM"
    assert cluster.sql(f"{totals} t") == [list(cluster.duckdb.execute(f"{totals} truth").fetchone())]


def test_a_batch_that_ends_in_a_change_by_key_is_seen_whole_and_counts_once(up: Callable[[str], Cluster]) -> None:
    cluster, done = up("--workers 4 --coordinators 2"), Event()
    cluster.sql("CREATE TABLE journal (id BIGINT PRIMARY KEY)")
    cluster.sql("CREATE TABLE counters (id BIGINT PRIMARY KEY, n BIGINT)")
    totals, numbers = (
        "SELECT (SELECT count(*) FROM journal), (SELECT coalesce(sum(n), 0)::BIGINT FROM counters)",
        count(),
    )

    def post(template: str) -> int:
        """The journal's key tells whether an attempt with no reply has gone in."""
        posted = 0
        while not done.is_set():
            number, deadline = next(numbers), time.monotonic() + 120
            for attempt in count():
                try:
                    with postgres(cluster, random.randrange(2)) as db:
                        db.execute(f"INSERT INTO journal VALUES ({number}); {template.format(key=number % 3)}")
                    break
                except psycopg.errors.UniqueViolation:
                    assert attempt > 0
                    break
                except psycopg.OperationalError as error:
                    assert time.monotonic() < deadline, error
                    time.sleep(0.05)
            posted += 1
        return posted

    def watch() -> None:
        client = ballpark.Client(cluster.urls, cluster.token)
        while not done.wait(0.05):
            [(entries, increments)] = client.query(totals).exact().rows
            assert entries == increments

    with ThreadPoolExecutor(8) as pool:
        watching, counts = pool.submit(watch), pool.map(post, COUNTERS * 2)
        dice = random.Random(1)
        try:
            for _ in range(FAULTS):
                node = dice.choice([name for name in cluster.nodes if name.startswith(("worker", "coordinator"))])
                harm, mend = dice.choice([(cluster.kill, cluster.start), (cluster.pause, cluster.resume)])
                time.sleep(1)
                harm(node)
                time.sleep(1)
                mend(node)
        finally:
            done.set()
        posted = sum(counts)
        watching.result()
    assert posted > FAULTS and cluster.sql(totals) == [[posted, posted]]
