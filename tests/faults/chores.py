"""What an administrator does while the analysts work: backs up, tries each backup, and makes and drops tables."""

import itertools
import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial

from client import PATIENCE, Client
from cluster import Cluster
from faults import meanwhile
from meters import HEADLINE, Meters
from scene import Scene

RESTORED = ["census", f"{HEADLINE}/0"]


class Chores:
    def __init__(self, scene: Scene, client: Client, data: Meters) -> None:
        self._scene, self._client, self._data, self._record = scene, client, data, scene.record
        self._folder = scene.scratch / "backup"
        self._drafts, self._table = itertools.count(), "draft"
        # Each dropped load's stamp, when it was made, and when it was dropped.
        self._dropped: list[tuple[str, float, float]] = []

    @contextmanager
    def working(self) -> Iterator[None]:
        backups, drops = (random.Random(f"{self._scene.seed}/{name}") for name in ("backups", "drops"))
        with meanwhile(partial(self._back_up_and_restore, backups)), meanwhile(partial(self._make_and_drop, drops)):
            yield

    def look_for_dropped(self, after: float, not_before: float) -> None:
        """Each table's rows must have left the disks so many seconds `after` its drop, or else by `not_before`."""
        for stamp, made, dropped in self._dropped:
            hosts = partial(self._client.cluster.hosts_with, stamp, made)
            while (left := hosts()) and time.time() < max(dropped + after, not_before):
                time.sleep(1)
            self._record("dropped_sought", seconds=round(time.time() - dropped), hosts=left)

    def _back_up_and_restore(self, dice: random.Random, over: threading.Event) -> None:
        """A whole backup, then one of what is new, then one that is killed, and the folder must still be good."""
        shutil.rmtree(self._folder, ignore_errors=True)
        for _ in range(2):
            self._record("backup_begun")
            deadline = time.monotonic() + PATIENCE
            while not self._back_up(dice, deadline - time.monotonic()):
                if time.monotonic() > deadline:
                    return self._record("backup_given_up")
                time.sleep(0.5)
            over.wait(dice.uniform(1, 5))
        self._back_up(dice, dice.uniform(0.02, 0.3))
        self._restore()
        over.wait(dice.uniform(5, 20))

    def _back_up(self, dice: random.Random, seconds: float) -> bool:
        urls = [self._client.cluster.urls()[name] for name in self._client.shuffled(dice)]
        status, said = self._command(urls, self._client.token, "backup", seconds)
        self._record("backup_ended", status=status, said=said)
        return status == 0

    def _restore(self) -> None:
        """Into a new cluster of another shape, whose own backup the folder must then refuse."""
        flags = "--workers 2 --copies 1 --worker-flag=--threads=2"
        with closing(Cluster(self._scene.binary, self._scene.scratch / "restored", flags)) as cluster:
            client = Client(cluster, lambda event, **fields: None, self._data.questions)
            command = partial(self._command, list(cluster.urls().values()), client.token)
            status, said = command("restore", 10 * PATIENCE)
            queries = {shape: client.query(shape, client.coordinators) for shape in RESTORED if status == 0}
            for query in queries.values():
                query.run()
            overwritten = command("backup", PATIENCE)[0] == 0
        answers = {shape: query.last for shape, query in queries.items()}
        self._record("restored", status=status, said=said, answers=answers, overwritten=overwritten)

    def _command(self, urls: list[str], token: str, verb: str, seconds: float) -> tuple[int | None, str]:
        environment = os.environ | {"BALLPARK_URL": ",".join(urls), "BALLPARK_TOKEN": token}
        with suppress(subprocess.TimeoutExpired):
            words = [self._scene.binary, verb, self._folder]
            done = subprocess.run(words, env=environment, capture_output=True, text=True, timeout=seconds)
            return done.returncode, done.stdout + done.stderr
        return None, f"killed after {seconds:.2f} s"

    def _make_and_drop(self, dice: random.Random, over: threading.Event) -> None:
        """Drops a table under a query, which then moves to another coordinator and must still reach its answer."""
        client, name, made = self._client, f"draft/{next(self._drafts)}", time.time()
        batch, shape = self._data.draft(self._table, name, dice.choice([3000, 400_000]))
        client.load(batch, client.shuffled(dice))
        dropped = threading.Event()

        def drop(_update: dict | None = None) -> str | None:
            if dropped.is_set():
                return None
            dropped.set()
            self._drop(batch.table, client.shuffled(dice))
            self._dropped.append((batch.stamp, made, time.time()))
            return "move"

        client.query(name, client.shuffled(dice), shape.sql(), max_step=0.1).run(drop)
        drop()
        for coordinator in client.coordinators:
            status, reply = client.call(coordinator, "POST", "/v1/query", json.dumps({"sql": shape.sql()}), timeout=2)
            self._record("asked_after_drop", table=batch.table, status=status, reply=reply[-300:])
        over.wait(dice.uniform(0, 3))

    def _drop(self, table: str, coordinators: list[str]) -> None:
        body, deadline = json.dumps({"sql": f"DROP TABLE IF EXISTS {table}"}), time.monotonic() + PATIENCE
        for coordinator in itertools.cycle(coordinators):
            status, reply = self._client.call(coordinator, "POST", "/v1/query", body, timeout=2)
            self._record("drop_answered", table=table, status=status, reply=reply[-300:])
            if status == 200 and '"state":"exact"' in reply:
                return
            if time.monotonic() > deadline:
                return self._record("drop_given_up", table=table)
            # That one may yet take effect, so the name is not safe to use again.
            self._table = f"draft_{next(self._drafts)}"
            time.sleep(0.2)
