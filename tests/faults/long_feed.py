"""An hour of 30 small writes a second, beside analysts, with default settings on a few small nodes.

Nothing is harmed. Whatever grows with the writes shows at this length, as does whatever comes only once the catalog
forgets its oldest entries, which it begins to do after a quarter of an hour.
"""

import json
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb
import pyarrow as pa
from client import PATIENCE, Client
from cluster import Cluster
from data import Shape, arrow_stream
from faults import meanwhile
from judge.long_feed import MEBIBYTES, SECONDS, WRITES_A_SECOND
from overload import Flood, few_cores
from scene import Scene
from statements import is_answer

# The size of the machines is the only setting.
FLAGS = f"--worker-flag=--memory={MEBIBYTES} --coordinator-flag=--memory={MEBIBYTES}"
ORDERS, OFFERS, SMALL_LOAD = 2_000_000, 10_000, 10
QUERIES_A_SECOND = 2
# Of every 30 writes.
MIX = {"load": 22, "insert": 3, "upsert": 3, "update": 2}
WEIGH_SECONDS = 10

QUESTIONS = {
    "takings": Shape("sample orders", "region", "price", "orders o"),
    "dear": Shape("sample orders", "region", "price", "orders o WHERE price > 1200"),
    "sellers": Shape("sample orders", "seller", "price - cost", "orders o JOIN offers f ON f.id = o.offer"),
}


class Feed:
    """Its writes give the same tables in any order, so DuckDB can make them all afterwards."""

    def __init__(self, scene: Scene, client: Client) -> None:
        self._record, self._client = scene.record, client
        self._dice = random.Random(f"{scene.seed}/feed")
        self._duckdb = duckdb.connect(config={"threads": 2})
        self._has_failed = False
        self._added: list[dict[str, int]] = []
        self._raised: dict[str, Counter[int]] = {"orders": Counter(), "offers": Counter()}
        offers = f"SELECT id, 200 + id % 600 AS cost, id % 9 AS seller FROM range({OFFERS}) r(id)"
        orders = f"""SELECT id, (hash(id, {scene.seed}) % {OFFERS})::BIGINT AS offer, (hash(id, 1) % 12)::BIGINT AS region,
            (900 + hash(id, 2) % 900)::BIGINT AS price FROM range({ORDERS}) r(id)"""
        for table, select, layout in (("offers", offers, "primary_key=id"), ("orders", orders, "shard_key=id")):
            self._duckdb.execute(f"CREATE TABLE {table} AS {select}")
            body = arrow_stream(self._duckdb.table(table).to_arrow_table())
            self._send("opening", f"/v1/tables/{table}/load?load_id={table}&{layout}", body, time.monotonic())

    def run(self, pool: ThreadPoolExecutor, seconds: float) -> None:
        """Writes come at a set rate, however many are still waiting."""
        began = time.monotonic()
        for number in range(round(seconds * WRITES_A_SECOND)):
            due = began + number / WRITES_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
            (kind,) = self._dice.choices(list(MIX), list(MIX.values()))
            pool.submit(self._send, kind, *self._request(kind, number), due)

    def audit(self) -> None:
        """Asks every question once the feed has ended, and records what the answers should be."""
        # Nobody knows whether a write that has failed is in, and the failure is a violation by itself.
        if self._has_failed:
            return
        self._duckdb.register("added", pa.Table.from_pylist(self._added))
        self._duckdb.execute("INSERT INTO orders SELECT * FROM added")
        for table, column in (("orders", "price"), ("offers", "cost")):
            raised = self._raised[table]
            self._duckdb.register("raised", pa.table({"id": list(raised), "times": list(raised.values())}))
            self._duckdb.execute(f"UPDATE {table} t SET {column} = {column} + times FROM raised r WHERE r.id = t.id")
        for shape, question in QUESTIONS.items():
            query = self._client.query(shape, self._client.coordinators)
            query.run(by="auditor")
            rows = self._duckdb.execute(f"{question.sql()} ORDER BY 2 DESC").fetchall()
            self._record("reference", shape=shape, snapshot=(query.last or {}).get("snapshot"), rows=rows)

    def _request(self, kind: str, number: int) -> tuple[str, str | bytes]:
        if kind == "load":
            rows = pa.Table.from_pylist([self._new_order() for _ in range(SMALL_LOAD)])
            return f"/v1/tables/orders/load?load_id={number}", arrow_stream(rows)
        if kind == "insert":
            sql = f"INSERT INTO orders VALUES {tuple(self._new_order().values())}"
        elif kind == "upsert":
            self._raised["offers"][key := self._dice.randrange(OFFERS)] += 1
            sql = f"INSERT INTO offers VALUES ({key}, 0, 0) ON CONFLICT (id) DO UPDATE SET cost = offers.cost + 1"
        else:
            self._raised["orders"][key := self._dice.randrange(ORDERS)] += 1
            sql = f"UPDATE orders SET price = price + 1 WHERE id = {key}"
        return "/v1/query", json.dumps({"sql": sql, "statement_id": str(number)})

    def _new_order(self) -> dict[str, int]:
        any_of = self._dice.randrange
        order = {"id": ORDERS + len(self._added), "offer": any_of(OFFERS), "region": any_of(12)}
        self._added.append(order | {"price": any_of(900, 1800)})
        return self._added[-1]

    def _send(self, kind: str, path: str, body: str | bytes, due: float) -> None:
        status, reply = self._client.call(self._client.coordinators[0], "POST", path, body, PATIENCE)
        last = reply.rstrip().rpartition("\n")[2]
        error = None if status == 200 and is_answer(json.loads(last or "{}")) else last[-300:]
        self._has_failed = self._has_failed or error is not None
        self._record("written", kind=kind, seconds=round(time.monotonic() - due, 3), error=error)


def run(scene: Scene) -> None:
    with few_cores():
        cluster = scene.start(FLAGS)
    client, seconds = Client(cluster, scene.record, QUESTIONS), SECONDS / (60 if scene.short else 1)
    feed = Feed(scene, client)
    scene.record("feed_begins")
    with meanwhile(partial(_weigh, scene, cluster)), ThreadPoolExecutor(5000) as pool:
        flood = Flood(scene, client, pool, lambda dice: dice.choice(list(QUESTIONS)))
        analysts = pool.submit(flood.offer, "feed", QUERIES_A_SECOND, seconds)
        feed.run(pool, seconds)
        analysts.result()
        flood.drain()
    feed.audit()


def _weigh(scene: Scene, cluster: Cluster, over: threading.Event) -> None:
    """The pages of mapped files are left out, since the kernel takes those back when it needs to."""
    held = {}
    for name in cluster.names():
        for pid in cluster.pids([name]):
            sizes = re.findall(r"(?:RssAnon|VmPTE):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
            held[name] = sum(map(int, sizes)) >> 10
        if name not in held:
            scene.record("died", node=name)
    scene.record("weighed", mebibytes=held, cpu_seconds=cluster.cpu_seconds())
    over.wait(WEIGH_SECONDS)
