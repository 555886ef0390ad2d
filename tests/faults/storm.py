"""Storms: analysts and loaders work without pause while one fault follows another.

A fault that the cluster should ride out is held until a load and a query of every shape have gone through,
so waiting for it to end is not a way to pass. After any loss of data from a disk, and at the end, two more
hosts are killed, which only a cluster that has made its copies again can bear.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

from client import PATIENCE, Client
from cluster import wait_for
from crowd import Crowd, Workload
from data import Data
from faults import KINDS, Faults
from judge.history import intervals
from replays import Replays
from scene import Scene

# Two workers share host-0. Short memories let files be swept and copies be moved within one run.
HISTORY = 60
WORKERS = "--workers 6 --hosts 5"
MEMORIES = f"--coordinator-flag=--away-seconds=4 --coordinator-flag=--history-seconds={HISTORY}"
ETCD = "--coordinators 3 --catalog etcd"
ASKED = ["census", "aligned", "cached", "joined", "gathered", "shuffled", "exact_only", "ruler"]
# The most seconds that the cluster may take to work around a fault, and to repair.
WORK_AROUND = 30
REPAIR = 60


class Storm:
    def __init__(
        self, scene: Scene, data: Workload | None = None, think: float = 0.3, flags: str = ETCD, workers: str = WORKERS
    ) -> None:
        self.record, self.dice, self.hold = scene.record, scene.dice, scene.hold
        self.data = data or Data(scene.seed, ASKED)
        self.cluster = scene.start(f"{workers} {MEMORIES} {flags}")
        for name in self.cluster.names():
            self.cluster.equip(name)
        self.client = Client(self.cluster, self.record, self.data.questions)
        self.faults = Faults(self.cluster, self.record, random.Random(f"{scene.seed}/damage"))
        self.coordinators = self.client.coordinators
        self.retired: list[str] = []
        self.replays = Replays(self.client)
        self.crowd = Crowd(self.client, self.data, scene.seed, think)
        self.crowd.arrive()
        self.faults.photograph(self.cluster.names())

    @contextmanager
    def working(self) -> Iterator[None]:
        with self.crowd.working():
            time.sleep(self.hold)
            yield

    def machines(self, role: str) -> list[list[str]]:
        kept = [[name for name in names if name not in self.retired] for names in self.cluster.machines(role)]
        return [names for names in kept if names]

    def ride_out(self, kind: str, nodes: list[str]) -> None:
        # The fault falls on the heels of an acknowledgment.
        self.client.load(self.data.small_load(), self.coordinators)
        with self.faults.strike(kind, nodes):
            held = time.monotonic() + self.hold
            self.serve([name for name in self.coordinators if name not in nodes])
            time.sleep(max(0, held - time.monotonic()))
        self.settle()
        if kind in ("wipe", "roll_back", "corrupt", "truncate"):
            self._lean_on(nodes)

    def _lean_on(self, healed: list[str]) -> None:
        """Kills so many others that the machine whose disk was harmed must have caught up."""
        role = self.cluster.node(healed[0])["role"]
        others = [names for names in self.machines(role) if names != healed]
        if role == "worker":
            self.audit([self.dice.sample(others, 2)])
        elif role == "catalog":
            with self.faults.strike("kill", self.dice.choice(others), "audit"):
                self.client.load(self.data.small_load(), self.coordinators)
                self.client.query("census", self.coordinators).run(patience=WORK_AROUND)
        self.settle()

    def serve(self, coordinators: list[str]) -> None:
        self.client.load(self.data.small_load(), coordinators)
        queries = [self.client.query(shape, coordinators) for shape in self.data.questions]
        with ThreadPoolExecutor(len(queries)) as pool:
            list(pool.map(lambda query: query.run(patience=WORK_AROUND), queries))

    def sit_out(self, kind: str, nodes: list[str], consequence: str | None) -> None:
        """A fault that may stop the work. A slow query of each shape is caught in the middle of it."""
        is_due = threading.Event()
        with ThreadPoolExecutor(2 * len(self.data.questions) + 2) as pool:

            def ask_all(*reaction, **options) -> list:
                queries = [self.client.query(shape, self.coordinators, **options) for shape in self.data.questions]
                return [(query, pool.submit(query.run, *reaction)) for query in queries]

            def note_progress(update: dict) -> None:
                if update["seq"] > 4:
                    is_due.set()

            caught = [self._ask_slowly(pool, is_due)] if consequence == "outage" else []
            caught += ask_all(note_progress, max_step=0.1, max_rows=20)
            is_due.wait(10)
            watching = self.replays.watching if consequence == "outage" else nullcontext
            with self.faults.strike(kind, nodes, consequence), watching():
                load = pool.submit(self.client.load, self.data.small_load(), self.coordinators)
                caught += ask_all()
                time.sleep(self.hold + 1)
        for outcome in [load] + [outcome for _, outcome in caught]:
            outcome.result()
        self.settle()
        self.replays.play()

    def _ask_slowly(self, pool: ThreadPoolExecutor, is_due: threading.Event) -> tuple:
        """Returns once a query of a hundred rounds has an interval. The fault is due at the latest when it has thirty to go."""
        shape = "shuffled" if "shuffled" in self.data.questions else next(iter(self.data.questions))
        query, has_interval = self.client.query(shape, self.coordinators, max_step=0.01, max_rows=20), threading.Event()

        def note_progress(update: dict) -> None:
            if intervals(update):
                has_interval.set()
                if min(update["inputs"].values()) > 0.7:
                    is_due.set()

        outcome = pool.submit(query.run, note_progress)
        if not has_interval.wait(PATIENCE):
            raise TimeoutError(f"{shape} stated no interval before the outage: {query.last}")
        return query, outcome

    def retire(self, leaving: str, meanwhile_do: Callable[[], None]) -> None:
        """Its copies must move as fast as lost ones. It may stay listed until its snapshots are history."""
        began = time.monotonic()
        self.client.call(self.coordinators[0], "DELETE", f"/v1/workers/{leaving}")

        def within(seconds: float, is_done: Callable[[list[dict]], bool]) -> bool:
            def anyone_says_so() -> bool:
                return any(
                    is_done([worker for worker in status["workers"] if worker["name"] == leaving])
                    for status in (self.client.status(name, timeout=1) for name in self.coordinators)
                    if status.get("catalog_answers")
                )

            if not (done := wait_for(anyone_says_so, began + seconds - time.monotonic(), every=0.3)):
                self.record("unretired", node=leaving, seconds=seconds, status=self.client.status())
            return done

        with ThreadPoolExecutor(1) as pool:
            harm = pool.submit(meanwhile_do)
            within(REPAIR, lambda listed: not any(worker["segments"] for worker in listed))
            unlisted = within(HISTORY + REPAIR, lambda listed: not listed)
            harm.result()
        if unlisted:
            self.retired.append(leaving)
            self.cluster.kill([leaving])

    def audit(self, pairs) -> None:
        aligned = next(shape for shape, question in self.data.questions.items() if "aligned" in question.plan)
        # A load may be acknowledged with two copies, so none may land between the repair and the kill.
        with self.crowd.no_loads():
            for first, second in pairs:
                self.settle()
                with self.faults.strike("kill", first + second, "audit"), ThreadPoolExecutor() as pool:
                    queries = [self.client.query(shape, self.coordinators) for shape in ("census", aligned)]
                    list(pool.map(lambda query: query.run(patience=WORK_AROUND), queries))

    def settle(self) -> None:
        """Waits until the cluster says that it is whole. If that is untrue, the next fault will show it."""
        for name in self.cluster.names():
            if name not in self.retired and not self.cluster.is_running(name):
                self.record("died", node=name)
                self.cluster.start([name])
        time.sleep(0.5)
        if not wait_for(self._is_whole, REPAIR, every=0.3):
            self.record(
                "unrepaired", status=self.client.status() | {"members": self.cluster.members_that("has_leader")}
            )

    def _is_whole(self) -> bool:
        status = self.client.status()
        if not (status.get("catalog_answers") and status.get("upkeep")):
            return False
        return (
            all(node["up"] for node in status["workers"] + status["coordinators"])
            and all(len(self.cluster.files(worker["name"])) >= worker["segments"] for worker in status["workers"])
            and self.cluster.members_that("has_leader") == self.cluster.names("catalog")
            and not any(table["short_of_copies"] for table in status["tables"])
            and not (status["upkeep"]["short_segments"] or status["upkeep"]["bytes_to_copy"])
        )

    def workers_outside(self, host: str) -> list[str]:
        return [name for name in self.cluster.names("worker") if self.cluster.node(name)["host"] != host]

    def finish(self, audits: int) -> None:
        pairs = list(itertools.combinations(self.machines("worker"), 2))
        self.audit(self.dice.sample(pairs, audits))
        self.serve(self.coordinators)


def one_at_a_time(scene: Scene, role: str) -> None:
    """Every kind of fault, each on one machine of a role."""
    storm = Storm(scene)
    with storm.working():
        for kind in scene.dice.sample(KINDS, len(KINDS)):
            victim, at_the_leader = scene.dice.choice(storm.machines(role)), scene.dice.random() < 0.7
            if role == "catalog" and at_the_leader:
                victim = storm.cluster.members_that("is_leader")[:1] or victim
            storm.ride_out(kind, victim)
    storm.finish(audits=3)


def outages(scene: Scene) -> None:
    """So many workers fail that the cluster must wait."""
    storm = Storm(scene)
    with storm.working():
        for kind in ("kill", "pause", "cut"):
            storm.sit_out(kind, storm.workers_outside(f"host-{scene.dice.randrange(1, 5)}"), "outage")
        # Its two workers may hold a copy of everything, and could be mistaken for two hosts.
        storm.sit_out("kill", storm.workers_outside("host-0"), "one host")
        storm.sit_out("pause", sum(scene.dice.sample(storm.machines("worker"), 3), []), None)
    storm.finish(audits=1)


def many_at_once(scene: Scene) -> None:
    """Every disk full, no quorum, every process killed, and one machine of each role cut off."""
    storm = Storm(scene)
    dice, names = scene.dice, storm.cluster.names
    with storm.working():
        storm.sit_out("fill", names("worker"), None)
        for kind in ("pause", "cut"):
            storm.sit_out(kind, dice.sample(names("catalog"), 2), "no quorum")
        storm.sit_out("kill", names(), None)
        storm.ride_out(
            "cut", sum((dice.choice(storm.machines(role)) for role in ("worker", "coordinator", "catalog")), [])
        )
    storm.finish(audits=1)


def replacement(scene: Scene) -> None:
    """A worker joins and another retires, while whoever leads the moves is paused, cut off and killed."""
    storm = Storm(scene)

    def harm_the_leader() -> None:
        for kind in ("pause", "cut", "kill", "pause"):
            leader = (storm.client.status().get("upkeep") or {}).get("leader", "coordinator-0")
            storm.ride_out(kind, [leader])

    with storm.working():
        leaving = scene.dice.choice(storm.cluster.names("worker"))
        storm.cluster.equip(storm.cluster.manage("add").split()[0])
        storm.retire(leaving, harm_the_leader)
    storm.finish(audits=3)


def brief(scene: Scene) -> None:
    """One fault on each role, and an outage."""
    storm = Storm(scene)
    with storm.working():
        for kind, role in [("corrupt", "worker"), ("cut", "coordinator"), ("wipe", "catalog")]:
            storm.ride_out(kind, scene.dice.choice(storm.machines(role)))
        storm.sit_out("pause", storm.workers_outside("host-1"), "outage")
    storm.finish(audits=1)
