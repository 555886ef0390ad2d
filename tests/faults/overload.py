"""Overload: three times the queries that the cluster can serve, for a minute, and a coordinator killed in the middle.

What it can serve is measured first. Then queries come at a set rate, however many are still waiting, as they do from
programs. Nine in ten end once they are usable, and the tenth runs on to exact.
"""

import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from analysts import ANALYSTS, RUN_ON
from client import Client
from faults import Faults, meanwhile
from judge.history import is_usable
from judge.overload import EXCESS, RECOVERY_SECONDS
from meters import Meters, any_question
from scene import Scene

ROWS = 16_000_000
# The cluster is given so few that the clients, on the others, can outrun it.
CORES = 4
MEASURERS = 24
NORMAL = 0.5
# A run to exact may get little until the overload is over.
PATIENCE = 150


def run(scene: Scene, layout: str) -> None:
    """Under `auto`, projections raise the capacity after it has been measured, and so only `fixed` is sure to be overloaded."""
    with few_cores():
        cluster = scene.start(f"--workers 4 --coordinators 3 --catalog etcd --layout {layout}")
    data = Meters(scene.seed, ROWS)
    client, faults = Client(cluster, scene.record, data.questions), Faults(cluster, scene.record, scene.dice)
    for batch in data.opening():
        client.load(batch, client.coordinators)
    for shape in data.questions:
        client.query(shape, client.coordinators).run()

    with ThreadPoolExecutor(5000) as pool:
        flood = Flood(scene, client, pool)
        capacity = flood.measure(20)
        flood.drain()
        flood.burst()
        flood.drain()
        flood.offer("normal", NORMAL * capacity, 30)
        overload = pool.submit(flood.offer, "overload", EXCESS * capacity, 60)
        time.sleep(30)
        with few_cores(), faults.strike("kill", [scene.dice.choice(client.coordinators)]):
            time.sleep(15)
        overload.result()
        flood.offer("recovery", NORMAL * capacity, RECOVERY_SECONDS)
        flood.offer("recovered", NORMAL * capacity, 30)
        flood.drain()


class Flood:
    def __init__(
        self, scene: Scene, client: Client, pool: ThreadPoolExecutor, pick: Callable[[random.Random], str] = any_question
    ) -> None:
        self._record, self._client, self._pool, self._seed = scene.record, client, pool, scene.seed
        self._pick = pick
        self._streams: list[Future] = []

    def measure(self, seconds: float) -> float:
        """The queries a second that are answered while some are always waiting."""
        answers = []

        def ask_and_wait(dice: random.Random, _over: threading.Event) -> None:
            answers.append(self._ask(dice, self._client.shuffled(dice), "measure").wait())

        with ExitStack() as measurers:
            for number in range(MEASURERS):
                measurers.enter_context(meanwhile(partial(ask_and_wait, random.Random(f"{self._seed}/{number}"))))
            time.sleep(seconds / 4)
            answers.clear()
            with self._phase("measure"):
                time.sleep(seconds)
            return len(answers) / seconds

    def burst(self) -> None:
        """Every analyst at the same moment, and all of one coordinator."""
        dice = random.Random(f"{self._seed}/burst")
        with self._phase("burst"):
            for _ in range(ANALYSTS):
                self._ask(dice, self._client.coordinators[:1], "burst")

    def offer(self, phase: str, rate: float, seconds: float) -> None:
        dice, began, due = random.Random(f"{self._seed}/{phase}"), time.monotonic(), 0
        with self._phase(phase):
            while (due := due + dice.expovariate(rate)) < seconds:
                time.sleep(max(0, began + due - time.monotonic()))
                self._ask(dice, self._client.shuffled(dice), phase)

    def drain(self) -> None:
        for stream in self._streams:
            stream.result()

    @contextmanager
    def _phase(self, phase: str):
        self._record("phase_begins", phase=phase)
        yield
        self._record("phase_ends", phase=phase)

    def _ask(self, dice: random.Random, coordinators: list[str], phase: str) -> threading.Event:
        """The event is set once the query is usable, or over."""
        query = self._client.query(self._pick(dice), coordinators, max_rows=20)
        runs_on, answered = dice.random() < RUN_ON, threading.Event()

        def react(update: dict) -> str | None:
            if not is_usable(update):
                return None
            answered.set()
            return None if runs_on else "disconnect"

        def ask() -> None:
            query.run(react, PATIENCE, by=phase, refusals=len(coordinators))
            answered.set()

        self._streams.append(self._pool.submit(ask))
        return answered


@contextmanager
def few_cores():
    """For the processes that this thread starts meanwhile."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-CORES:])
    yield
    os.sched_setaffinity(0, cores)
