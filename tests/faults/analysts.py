"""The analysts' load: 200 of them think for 30 s on average, ask, and cancel nine queries in ten once usable.

A few more use what the 200 do not: a focus, another confidence, a census of the loads, and the list of running queries.
"""

import itertools
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from client import Client
from faults import meanwhile
from judge.history import is_usable
from meters import FEEDERS, HEADLINE, any_question

ANALYSTS = 200
THINK = 30
# The share of queries that run on to exact.
RUN_ON = 0.1


class Analysts:
    def __init__(self, client: Client, seed: int) -> None:
        self._client, self._seed = client, seed
        self._background = ThreadPoolExecutor(5 * ANALYSTS)
        self._streams = []

    def asked(self) -> int:
        return len(self._streams)

    @contextmanager
    def working(self) -> Iterator[None]:
        self._client.record("analysts_arrive", headline=HEADLINE)
        steps = [self._ask] * ANALYSTS + [self._focus, self._focus, self._doubt, self._count, self._list_queries]
        with self._background, ExitStack() as stack:
            for number, step in enumerate(steps):
                stack.enter_context(meanwhile(partial(step, random.Random(f"{self._seed}/analyst {number}"))))
            yield
        for stream in self._streams:
            stream.result()

    def _ask(self, dice: random.Random, over: threading.Event) -> None:
        if over.wait(dice.expovariate(1 / THINK)):
            return
        query = self._client.query(any_question(dice), self._client.shuffled(dice))
        runs_on, hangs_up, canceller = dice.random() < RUN_ON, dice.random() < 0.5, self._client.shuffled(dice)[0]
        answered = threading.Event()

        def react(update: dict) -> str | None:
            if answered.is_set() or not is_usable(update):
                return None
            answered.set()
            # One whose cancel is not accepted is told to disconnect.
            return None if runs_on or not hangs_up and query.cancel(canceller) else "disconnect"

        stream = self._background.submit(query.run, react, by="analyst")
        stream.add_done_callback(lambda _: answered.set())
        self._streams.append(stream)
        answered.wait()

    def _focus(self, dice: random.Random, over: threading.Event) -> None:
        """Names small groups, which so few rows would not show unasked. May name others, and move, meanwhile."""

        def any_focus() -> dict:
            return {"column": "feeder", "values": [str(it) for it in dice.sample(range(30, FEEDERS), 2)]}

        wavers = dice.random() < 0.25
        options = {"max_step": 0.01} if wavers else {"until": 0.02, "max_step": dice.choice([0.05, 1])}
        shape, coordinators = any_question(dice, [HEADLINE, "use"]), self._client.shuffled(dice)
        query = self._client.query(shape, coordinators, focus=any_focus(), max_rows=3, **options)
        lines, moves_at, next_focus = itertools.count(), dice.choice([1, 2, 3, 60]), dice.choice([any_focus(), None])

        def react(update: dict) -> str | None:
            line = next(lines)
            if wavers and line == 5:
                query.refocus(coordinators[-1], next_focus)
            return "move" if line == moves_at else None

        query.run(react)
        over.wait(dice.uniform(0, 2))

    def _doubt(self, dice: random.Random, over: threading.Event) -> None:
        shape, confidence = any_question(dice, [HEADLINE]), dice.choice([0.8, 0.99])
        self._client.query(shape, self._client.shuffled(dice), confidence=confidence, until=0.02).run()
        over.wait(dice.uniform(0, 2))

    def _count(self, dice: random.Random, over: threading.Event) -> None:
        self._client.query("census", self._client.shuffled(dice), max_step=0.3).run()
        over.wait(dice.uniform(0, 6))

    def _list_queries(self, dice: random.Random, over: threading.Event) -> None:
        began = time.monotonic()
        if status := self._client.status(self._client.shuffled(dice)[0], timeout=2):
            ids = [query["query_id"] for query in status["queries"]]
            self._client.record("queries_listed", ids=ids, took=time.monotonic() - began)
        over.wait(0.5)
