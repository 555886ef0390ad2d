"""Cancelling, seen from outside: the processors of every node must fall idle.

The cluster is filled with queries whose every task is long, so that work left running cannot pass for work
that stopped. All are then cancelled in one way, and the kernel says what each node used from two seconds on.
"""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product

from client import Client, Query
from cluster import Cluster, wait_for
from data import NO_ESTIMATES, Data
from faults import Faults
from judge.promises import BUSY_CORES, CANCEL_SECONDS
from scene import Scene

# The condition takes both sides, so the hundreds of millions of pairs cannot be folded away.
PAIRS = "WHERE sqrt(abs(a.revenue - b.revenue)) > 2 GROUP BY 1"
SQL = {
    "aligned ripple": f"SELECT a.lane, COUNT(*) FROM events a JOIN events b ON a.quote = b.quote {PAIRS}",
    "shuffled ripple": f"SELECT a.lane, COUNT(*) FROM events a JOIN events b ON a.route % 200 = b.route % 200 {PAIRS}",
    "lookup ripple": """SELECT a.lane, COUNT(*) FROM events a JOIN quotes b ON a.lane = b.carrier
        WHERE sqrt(abs(a.revenue - b.cost)) > 2 GROUP BY 1""",
    "exact only": f"SELECT a.lane, COUNT(DISTINCT b.lane) FROM events a JOIN events b ON a.quote = b.quote {PAIRS}",
}
OPTIONS = {plan: NO_ESTIMATES if plan == "exact only" else {} for plan in SQL}
NOT_AT_ALL = "not at all"
CUT_OFF = "with a worker cut off"
# For each way to cancel: the coordinator that is told, if any, and the fault that keeps the news from workers.
WAYS = {
    NOT_AT_ALL: (None, None),
    "through its coordinator": ("coordinator-0", None),
    "through another": ("coordinator-1", None),
    "by disconnecting": (None, None),
    CUT_OFF: ("coordinator-0", ("cut", ["worker-0"])),
    "with a worker deaf": (None, ("deaf", ["worker-1"])),
    "with its coordinator paused": (None, ("pause", ["coordinator-0"])),
    "with its coordinator killed": (None, ("kill", ["coordinator-0"])),
    "through another that is cut off from its own": ("coordinator-1", ("half_cut", ["coordinator-1"])),
    "by disconnecting, unheard": (None, ("unplug_clients", ["coordinator-0"])),
}
WINDOW = 1
AFTERMATH_SECONDS, GLANCE = 10, 0.4
# The contract has a build begin within 10 s of the fifth asking.
ASKINGS, BUILD_BEGINS = 6, 12
COMPANY_SECONDS = 30


def run(scene: Scene, layout: str) -> None:
    cluster = scene.start(f"--workers 3 --coordinators 2 --catalog etcd --layout {layout}")
    for name in cluster.names("worker") + cluster.names("coordinator") + cluster.names("catalog"):
        cluster.equip(name)
    client, data = Client(cluster, scene.record), Data(scene.seed, [])
    faults = Faults(cluster, scene.record, scene.dice)
    prepare(client, data)
    if layout == "auto":
        _have_projections_built(client)
    trials = [(way, list(SQL)) for way in ([NOT_AT_ALL, "through another", CUT_OFF] if scene.short else WAYS)]
    # Together, some shapes may be waiting their turn, and so have nothing to stop.
    trials += [] if scene.short else [(CUT_OFF, [plan]) for plan in SQL]
    for way, plans in trials:
        # A worker that was just harmed is given no tasks for a while, and so would have nothing to stop.
        any(_trial(client, faults, way, plans, postponable=attempt < 5) for attempt in range(6))
        # What failed to stop must not be blamed on the next way.
        if not wait_for(lambda: max(_cores(cluster, 0.3).values()) < 0.2, 3):
            cluster.kill(cluster.names("worker"))
            cluster.start(cluster.names("worker"))
    if layout == "auto":
        plans = {plan: client.plan(sql, **OPTIONS[plan]) for plan, sql in SQL.items()}
        names = [row[0] for row in _execute(client, "SHOW PROJECTIONS")]
        scene.record("projections_read", by=[plan for plan in SQL if any(name in plans[plan] for name in names)])


def in_company(scene: Scene) -> None:
    """Queries are cancelled while a projection is being built, and among other queries. Those must go on to their ends.

    Until then their work hides what is left of the cancelled queries'. So the processors are watched from two seconds
    after the cancel, or from the end of the other work if that is later.
    """
    cluster = scene.start("--workers 3 --coordinators 2 --layout fixed")
    client = Client(cluster, scene.record)
    prepare(client, Data(scene.seed, ["census"]))

    def build(pool: ThreadPoolExecutor) -> Callable[[], bool]:
        _execute(client, "DROP PROJECTION IF EXISTS beside")
        _execute(client, "CREATE PROJECTION beside WITH (shard_key = batch) AS SELECT batch, stamp, route FROM events")
        time.sleep(0.5)
        return lambda: _execute(client, "SHOW PROJECTIONS")[0][1] == "current"

    def queries(pool: ThreadPoolExecutor) -> Callable[[], bool]:
        asked = [pool.submit(client.query("census", [name], max_step=0.01).run) for name in client.coordinators * 2]
        return lambda: all(query.done() for query in asked)

    for company, way in product((queries, build), ("through another", "by disconnecting")):
        told, _ = WAYS[way]
        doomed = [ask(client, plan) for plan in SQL for _ in range(2)]
        with ThreadPoolExecutor(4 * len(doomed)) as pool, ExitStack() as ending:
            streams = [pool.submit(query.run) for query in doomed]
            for query in doomed:
                ending.callback(query.hang_up)
            wait_for(lambda: all(query.last for query in doomed), 30)
            time.sleep(0.5)
            before = _cores(cluster, WINDOW)
            is_over = company(pool)
            trial = {"queries": len(doomed), "running": sum(not it.done() for it in streams), "alone": is_over()}
            sent = time.monotonic()
            for query in doomed:
                pool.submit(query.cancel, told) if told else query.hang_up()
            time.sleep(CANCEL_SECONDS - 0.2)
            trial["outlasted"] = wait_for(is_over, COMPANY_SECONDS, every=0.1)
            time.sleep(max(0, sent + CANCEL_SECONDS - time.monotonic()))
            way += f", beside {company.__name__}, seen from {time.monotonic() - sent:.1f} s"
            scene.record("cancel_measured", way=way, before=before, after=_cores(cluster, WINDOW), **trial)


def aftermath(scene: Scene, layout: str) -> None:
    """A worker that has stopped must stay so. All the analysts' queries are cancelled, with two workers cut off."""
    cluster = scene.start(f"--workers 7 --coordinators 2 --worker-flag=--threads=2 --layout {layout}")
    for name in cluster.names():
        cluster.equip(name)
    client, faults = Client(cluster, scene.record), Faults(cluster, scene.record, scene.dice)
    prepare(client, Data(scene.seed, []))
    if layout == "auto":
        _have_projections_built(client)
    workers = cluster.names("worker")
    for _ in range(4):
        queries = [ask(client, plan) for plan in SQL for _ in range(50)]
        with ThreadPoolExecutor(len(queries)) as pool:
            for query in queries:
                pool.submit(query.run)
            time.sleep(scene.dice.uniform(4, 12))
            with faults.strike("cut", scene.dice.sample(workers, 2)):
                sent = time.monotonic()
                for query in queries:
                    query.hang_up()
                time.sleep(sent + CANCEL_SECONDS - time.monotonic())
                glances = {}
                while (after := time.monotonic() - sent) < AFTERMATH_SECONDS:
                    glances[round(after, 1)] = _cores(cluster, GLANCE)
        peaks = {name: max((cores[name], after) for after, cores in glances.items()) for name in workers}
        scene.record("aftermath_measured", peaks={name: dict(zip(("cores", "after"), it)) for name, it in peaks.items()})


def _have_projections_built(client: Client) -> None:
    """From outside, a build that the cancelled queries set off would look like their own work."""
    for plan in SQL:
        queries = [ask(client, plan) for _ in range(ASKINGS)]
        with ThreadPoolExecutor(len(queries)) as pool:
            for query in queries:
                pool.submit(query.run)
            time.sleep(3)
            for query in queries:
                query.hang_up()
    time.sleep(BUILD_BEGINS)

    def are_built() -> bool:
        states = [row[1] for row in _execute(client, "SHOW PROJECTIONS")]
        return bool(states) and not any(state.startswith("building") for state in states)

    assert wait_for(are_built, 120), "no projection was built"
    time.sleep(BUILD_BEGINS)
    assert wait_for(are_built, 120), "a second build did not end"


def _execute(client: Client, sql: str) -> list[list]:
    _, reply = client.call("coordinator-0", "POST", "/v1/query", json.dumps({"sql": sql}))
    return json.loads(reply.splitlines()[-1])["rows"]


def prepare(client: Client, data: Data) -> None:
    client.load(data.events(1_200_000, quote="floor(200 * u(i, 1))"), ["coordinator-0"])
    client.load(data.quotes(rows=200_000), ["coordinator-0"])
    for plan, sql in SQL.items():
        client.explain(plan, sql, plan, **OPTIONS[plan])


def ask(client: Client, plan: str) -> Query:
    return client.query(plan, ["coordinator-0"], SQL[plan], **OPTIONS[plan])


def _trial(client: Client, faults: Faults, way: str, plans: list[str], postponable: bool) -> bool:
    """Says whether the trial was held. It is put off only before anything is cancelled."""
    told, fault = WAYS[way]
    queries = [ask(client, plan) for plan in plans for _ in range(max(2, 4 // len(plans)))]
    with ThreadPoolExecutor(2 * len(queries)) as pool, ExitStack() as harm:
        streams = [pool.submit(query.run) for query in queries]
        wait_for(lambda: all(query.last for query in queries), 30)
        time.sleep(0.5)
        before = _cores(client.cluster, WINDOW)
        running = sum(not stream.done() for stream in streams)
        for query in queries:
            harm.callback(query.hang_up)
        if postponable and min(before[worker] for worker in client.cluster.names("worker")) < BUSY_CORES:
            client.record("cancel_put_off", way=way, before=before)
            return False
        if fault:
            harm.enter_context(faults.strike(*fault))
        sent = time.monotonic()
        for query in queries if way != NOT_AT_ALL else []:
            pool.submit(query.cancel, told) if told else query.hang_up()
        time.sleep(sent + CANCEL_SECONDS - time.monotonic())
        after = _cores(client.cluster, WINDOW)
        event = "cancel_withheld" if way == NOT_AT_ALL else "cancel_measured"
        way += f" ({plans[0]} alone)" if len(plans) == 1 else ""
        client.record(event, way=way, queries=len(queries), running=running, before=before, after=after)
    return True


def _cores(cluster: Cluster, seconds: float) -> dict[str, float]:
    first, began = cluster.cpu_seconds(), time.monotonic()
    time.sleep(seconds)
    last, lasted = cluster.cpu_seconds(), time.monotonic() - began
    return {name: round((last[name] - first[name]) / lasted, 3) for name in last if name in first}
