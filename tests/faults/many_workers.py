"""128 workers under the analysts' load, with a small load and a correction every 5 s.

Whatever grows as the square of the workers shows at this size. The tables are sharded by different keys, and the partner
counts as too large for one worker, so it lies in side files. In the second scenario every worker is killed under that
load, and comes back without them. In the third they all have one core between them for a minute, just as they begin to deal.
"""

import itertools
import json
import math
import os
import random
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import duckdb
from analysts import ANALYSTS, THINK
from client import PATIENCE, Client
from cluster import Cluster, wait_for
from data import Batch, Shape, arrow_stream
from faults import Faults, meanwhile
from judge.many_workers import CALM_AGAIN_SECONDS, FEED_SECONDS
from overload import Flood
from record import Event
from scene import Scene
from statements import is_answer

FLAGS = "--workers 128 --partitions 128 --coordinators 3 --catalog etcd --coordinator-flag=--replicated-rows=100000"
ORDERS, OFFERS, SMALL_LOAD = 8_000_000, 1_000_000, 2000
RATE = ANALYSTS / THINK
LAY_OUT_SECONDS = 300
STARVED_SECONDS = 60

OFFER = "SELECT id, (200 + hash(id, $seed) % 600)::BIGINT AS cost, (id % 9)::INTEGER AS seller"
# One order in twenty is for one of three offers.
ORDER = f"""SELECT id, CASE WHEN id % 20 = 0 THEN id % 3 ELSE hash(id, $seed, 1) % {OFFERS} END::BIGINT AS offer,
    floor(12 * pow(hash(id, $seed, 2) % 1000 / 1000, 1.5))::INTEGER AS region,
    (900 + hash(id, $seed, 3) % 900)::BIGINT AS price"""
JOINED = "orders o JOIN offers f ON f.id = o.offer"
QUESTIONS = {
    **{
        f"margin/{it}": Shape("is stored beside", "region", "price - cost", f"{JOINED} WHERE price > {900 + 50 * it}")
        for it in range(3)
    },
    "sellers": Shape("is stored beside", "seller", "price - cost", JOINED),
    "takings": Shape("sample orders", "region", "price", "orders o"),
}


class Market:
    """One writer makes every change, so DuckDB can make them again afterwards, and answer for each snapshot."""

    def __init__(self, scene: Scene, client: Client) -> None:
        self._record, self._client, self._seed = scene.record, client, scene.seed
        self._duckdb, self._rows = duckdb.connect(config={"threads": 2}), defaultdict(int)
        # Each change, with the last snapshot that is known to lack it and the first that is known to have it.
        self._changes: list[tuple[str, float, float]] = []
        self._shapes: dict[int, str] = {}
        self._asked: dict[int, set[str]] = defaultdict(set)
        self._landed = math.inf
        scene.record.listeners.append(self._note)

    def load(self, table: str, columns: str, rows: int, coordinators: list[str]) -> None:
        first, self._landed = self._rows[table], math.inf
        select = f"{columns.replace('$seed', str(self._seed))} FROM range({first}, {first + rows}) r(id)"
        body = arrow_stream(self._duckdb.sql(select).to_arrow_table())
        self._client.load(Batch(len(self._changes), table, "&shard_key=id", rows, None, body, {}), coordinators)
        sql = f"INSERT INTO {table} {select}" if first else f"CREATE TABLE {table} AS {select}"
        self._changes.append((sql, self._landed - 1 if self._landed < math.inf else 0, self._landed))
        self._rows[table] += rows

    def feed(self, dice: random.Random, over: threading.Event) -> None:
        began = time.monotonic()
        self.load("orders", ORDER, SMALL_LOAD, self._client.shuffled(dice))
        table, column = dice.choice([("orders", "price"), ("offers", "cost")])
        first, second = dice.sample(range(3, self._rows[table]), 2)
        sql = f"UPDATE {table} SET {column} = {column} + {dice.randrange(1, 100)} WHERE id IN ({first}, {second})"
        before = self._ask(dice, "SELECT 1")["snapshot"]
        self._ask(dice, sql, statement_id=str(len(self._changes)))
        self._changes.append((sql, before, self._ask(dice, "SELECT 1")["snapshot"]))
        self._record("fed", seconds=round(time.monotonic() - began, 2))
        over.wait(max(0, began + FEED_SECONDS - time.monotonic()))

    def is_laid_out(self, dice: random.Random) -> bool:
        """Workers lay out only what queries read."""
        for question in QUESTIONS.values():
            self._ask(dice, question.sql(), until=0.01)
        states = {name: state for name, state, *_ in self._ask(dice, "SHOW PROJECTIONS")["rows"]}
        self._record("side_files_seen", state=(state := states.get("orders with offers", "none")))
        return state == "laid out: 100%"

    def lay_out_and_then_deal(self, dice: random.Random) -> None:
        """Two queries read all the joined columns, and are too few for the cluster to deal the table by itself."""
        for shape in ("margin/0", "sellers"):
            self._ask(dice, QUESTIONS[shape].sql(), until=0.01)
        if not wait_for(partial(self._are_workers_idle, dice), LAY_OUT_SECONDS, every=1):
            raise TimeoutError("the workers never ended their background work")
        self._ask(dice, "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM orders")

    def _are_workers_idle(self, dice: random.Random) -> bool:
        workers = self._client.status(self._client.shuffled(dice)[0]).get("workers", [])
        return bool(workers) and all(it["usage"] and not it["usage"]["has_background_work"] for it in workers)

    def write_references(self) -> None:
        """A snapshot has none if compaction came so close to a correction that their order is not known."""
        pending = self._changes[::-1]
        for snapshot, shapes in sorted(self._asked.items()):
            while pending and pending[-1][2] <= snapshot:
                self._duckdb.execute(pending.pop()[0])
            for shape in shapes if not pending or snapshot <= pending[-1][1] else []:
                rows = self._duckdb.execute(f"{QUESTIONS[shape].sql()} ORDER BY 2 DESC").fetchall()
                self._record("reference", shape=shape, snapshot=snapshot, rows=rows)

    def _ask(self, dice: random.Random, sql: str, **options: object) -> Event:
        body, deadline = json.dumps({"sql": sql, **options}), time.monotonic() + PATIENCE
        while True:
            status, reply = self._client.call(self._client.shuffled(dice)[0], "POST", "/v1/query", body, PATIENCE)
            last = json.loads(reply.splitlines()[-1]) if status == 200 else {}
            if is_answer(last) or last.get("state") == "stopped":
                return last
            if time.monotonic() > deadline:
                raise TimeoutError(f"{sql} got {reply[-500:]}")
            time.sleep(0.2)

    def _note(self, event: Event) -> None:
        if event["event"] == "asked":
            self._shapes[event["query"]] = event["shape"]
        elif event["event"] == "update" and event["update"]["rows"]:
            self._asked[event["update"]["snapshot"]].add(self._shapes[event["query"]])
        elif event["event"] == "load_acknowledged":
            self._landed = event["reply"]["snapshot"]


def run(scene: Scene, restarts: bool = False, starves: bool = False) -> None:
    cluster = scene.start(FLAGS)
    client, faults = Client(cluster, scene.record, QUESTIONS), Faults(cluster, scene.record, scene.dice)
    faults.others["forget"] = partial(_without_side_files, scene, cluster)
    faults.others["starve"] = partial(_on_one_core, cluster)
    market = Market(scene, client)
    market.load("offers", OFFER, OFFERS, client.coordinators)
    market.load("orders", ORDER, ORDERS, client.coordinators)
    for shape, question in QUESTIONS.items():
        client.explain(shape, question.sql(), question.plan)
    if starves:
        market.lay_out_and_then_deal(scene.dice)
    elif not wait_for(partial(market.is_laid_out, scene.dice), LAY_OUT_SECONDS, every=2):
        raise TimeoutError("the join was never laid out")

    with ThreadPoolExecutor(5000) as pool:
        flood = Flood(scene, client, pool, lambda dice: dice.choice(list(QUESTIONS)))
        spells = (flood.offer(f"spell {number}", RATE, 10) for number in itertools.count())
        with meanwhile(partial(market.feed, random.Random(f"{scene.seed}/feed"))), meanwhile(lambda _: next(spells)):
            if restarts:
                time.sleep(10)
                with faults.strike("forget", cluster.names("worker")):
                    pass
            if starves:
                with faults.strike("starve", cluster.names("worker")):
                    time.sleep(STARVED_SECONDS)
            # Twice as long as it may take, so that as long a calm is seen.
            time.sleep(2 * CALM_AGAIN_SECONDS)
            scene.record("connections_counted", connections=_connections(), workers=len(cluster.names("worker")))
        flood.drain()
    market.write_references()


@contextmanager
def _without_side_files(scene: Scene, cluster: Cluster, workers: list[str]) -> Iterator[None]:
    cluster.kill(workers)
    folders = [cluster.disk(worker) / "side" for worker in workers]
    scene.record("side_files_removed", files=sum(it.is_file() for folder in folders for it in folder.rglob("*")))
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    yield
    cluster.manage("up")


@contextmanager
def _on_one_core(cluster: Cluster, workers: list[str]) -> Iterator[None]:
    def confine(cores: set[int]) -> None:
        # A thread that starts during the first pass may have inherited the old cores.
        for pid in 2 * cluster.pids(workers):
            for thread in Path(f"/proc/{pid}/task").glob("*"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    cores = os.sched_getaffinity(0)
    confine({max(cores)})
    yield
    confine(cores)


def _connections() -> int:
    """The scenario has its network to itself, so it sees both ends of each."""
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    return int(values[names.index("CurrEstab")]) // 2
