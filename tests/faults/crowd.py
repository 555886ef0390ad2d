"""Analysts and loaders who work without a break, whatever is being done to the cluster."""

import itertools
import random
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from client import Client
from data import Data
from faults import meanwhile
from meters import Meters
from music import Music

LOADERS = 2
Workload = Data | Music | Meters


class Crowd:
    def __init__(self, client: Client, data: Workload, seed: int, think: float, rest: float = 2) -> None:
        """An analyst rests for up to `think` seconds after each query, and a loader for up to `rest`."""
        self._client, self._data, self._seed, self._think, self._rest = client, data, seed, think, rest
        self._loaders = [threading.Lock() for _ in range(LOADERS)]
        # What an analyst may send as `max_step`.
        self.steps = [0.1, 0.25, 1]

    def arrive(self) -> None:
        for batch in self._data.opening():
            self._client.load(batch, self._client.coordinators)
        for shape, question in self._data.questions.items():
            self._client.explain(shape, question.sql(), question.plan, **question.options)

    @contextmanager
    def working(self) -> Iterator[None]:
        with self.loading(), ExitStack() as stack:
            # Each shape has an analyst of its own, so that a slow one does not crowd out the rest.
            for shape in self._data.questions:
                stack.enter_context(meanwhile(partial(self._ask, random.Random(f"{self._seed}/{shape}"), shape)))
            yield

    @contextmanager
    def loading(self) -> Iterator[None]:
        with ExitStack() as stack:
            for loader, lock in enumerate(self._loaders):
                stack.enter_context(meanwhile(partial(self._load, random.Random(f"{self._seed}/{loader}"), lock)))
            yield

    @contextmanager
    def no_loads(self) -> Iterator[None]:
        with ExitStack() as stack:
            for lock in self._loaders:
                stack.enter_context(lock)
            yield

    def _ask(self, dice: random.Random, shape: str, over: threading.Event) -> None:
        habit = dice.choice(["wait", "wait", "stop", "stop", "move", "cancel", "disconnect"])
        options = {"seed": dice.getrandbits(48), "max_step": dice.choice(self.steps)}
        if habit == "stop":
            options["until"] = dice.choice([0.01, 0.05])
        if shape == "ruler":
            options["max_rows"] = 1
        query = self._client.query(shape, self._client.shuffled(dice), **options)
        countdown, canceller = itertools.count(dice.randrange(5), -1), dice.choice(self._client.coordinators)

        def react(update: dict) -> str | None:
            if next(countdown) != 0:
                return None
            if habit == "cancel":
                query.cancel(canceller)
            return habit

        query.run(react)
        over.wait(dice.uniform(0, self._think))

    def _load(self, dice: random.Random, lock: threading.Lock, over: threading.Event) -> None:
        with lock:
            batch = self._data.any_load(dice)
            manner = dice.choice(["plain", "plain", "repeated", "twins", "hung_up", "torn"])
            self._client.load(batch, self._client.shuffled(dice), manner)
        over.wait(dice.uniform(self._rest / 4, self._rest))
