"""The work of `many_workers` on 36, which is enough for a merge tree, while some of them cannot reach others.

The coordinators reach every worker throughout, so nothing may stop.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from client import Client
from cluster import Cluster, wait_for
from faults import Faults, meanwhile
from judge.among_workers import CALM_AGAIN_SECONDS
from many_workers import LAY_OUT_SECONDS, OFFER, OFFERS, ORDER, QUESTIONS, RATE, SMALL_LOAD, Market
from overload import Flood
from scene import Scene

FLAGS = "--workers 36 --partitions 64 --coordinators 3 --catalog etcd --coordinator-flag=--replicated-rows=100000"
ORDERS = 3_000_000
CUT_SECONDS = 20


def run(scene: Scene) -> None:
    cluster = scene.start(FLAGS)
    client, faults = Client(cluster, scene.record, QUESTIONS), Faults(cluster, scene.record, scene.dice)
    market, workers = Market(scene, client), cluster.names("worker")
    for name in workers:
        cluster.equip(name)
    market.load("offers", OFFER, OFFERS, client.coordinators)
    market.load("orders", ORDER, ORDERS, client.coordinators)
    before = _segments(cluster)
    market.load("orders", ORDER, SMALL_LOAD, client.coordinators)
    keepers = [name for name, after in _segments(cluster).items() if after - before[name]]
    if not 0 < len(keepers) <= 3:
        raise AssertionError(f"a small load lies on {keepers}")
    for shape, question in QUESTIONS.items():
        client.explain(shape, question.sql(), question.plan)
    if not wait_for(partial(market.is_laid_out, scene.dice), LAY_OUT_SECONDS, every=2):
        raise TimeoutError("the join was never laid out")

    racks = scene.dice.sample(workers, len(workers))
    cuts = [
        ("cut_among_workers", keepers, [name for name in workers if name not in keepers]),
        ("cut_among_workers", racks[:12], racks[12:24]),
        ("deaf_to_workers", racks[::2], racks[1::2]),
        ("cut_among_workers", workers, workers),
    ]
    with ThreadPoolExecutor(5000) as pool:
        flood = Flood(scene, client, pool, lambda dice: dice.choice(list(QUESTIONS)))
        spells = (flood.offer(f"spell {number}", RATE, 10) for number in itertools.count())
        with meanwhile(partial(market.feed, random.Random(f"{scene.seed}/feed"))), meanwhile(lambda _: next(spells)):
            time.sleep(CALM_AGAIN_SECONDS)
            for kind, some, others in cuts:
                faults.others[kind] = partial(faults.cut_between, others, both_ways=kind == "cut_among_workers")
                with faults.strike(kind, some):
                    time.sleep(max(CUT_SECONDS, scene.hold))
                # Twice as long as it may take, so that as long a calm is seen.
                time.sleep(2 * CALM_AGAIN_SECONDS)
        flood.drain()
    market.write_references()


def _segments(cluster: Cluster) -> dict[str, set[str]]:
    return {
        name: {path.name for path in (cluster.disk(name) / "segments").rglob("*.segment")}
        for name in cluster.names("worker")
    }
