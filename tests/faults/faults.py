"""The faults. Each is a context: the harm lasts while it is open, and is written in the record."""

import itertools
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from pathlib import Path

from cluster import Cluster, send, shell
from record import Recorder

# A slow machine runs for one tick in ten.
TICK = 0.005
# Each of these can be done to any one machine.
KINDS = "kill pause cut deaf mute half_cut slow wipe roll_back corrupt truncate fill".split()


@contextmanager
def meanwhile(step: Callable[[threading.Event], None]) -> Iterator[None]:
    """Repeats `step` in the background. It is given the event that says when to stop."""
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            step(over)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


class Faults:
    def __init__(self, cluster: Cluster, record: Recorder, dice: random.Random) -> None:
        self._cluster, self._record, self._dice = cluster, record, dice
        self._numbers = itertools.count()
        self.last_ended = time.time()
        # Further kinds, which need a scenario's own preparation.
        self.others: dict[str, Callable] = {}

    @contextmanager
    def strike(self, kind: str, nodes: list[str], consequence: str | None = None) -> Iterator[None]:
        """`consequence` tells the judge what must follow: an "outage" of some data, "one host" or "no quorum"."""
        record = partial(self._record, fault=next(self._numbers))
        record("fault_begins", kind=kind, nodes=nodes, consequence=consequence)
        with (self.others.get(kind) or getattr(self, f"_{kind}"))(nodes):
            record("fault_holds")
            yield
            record("fault_lifts")
        record("fault_ends")
        self.last_ended = time.time()

    def photograph(self, nodes: list[str]) -> None:
        """Keeps each disk as it is now, for `roll_back`."""
        with self._pause(nodes):
            for node in nodes:
                shell("cp", "-a", "--sparse=always", self._cluster.disk(node), self._photograph(node))

    def photograph_catalog(self, coordinators: list[str]) -> None:
        """The same for `old_catalog`. A local cluster's embedded catalog is on no node's disk."""
        shutil.rmtree(self._photograph("catalog"), ignore_errors=True)
        with self._pause(coordinators):
            shutil.copytree(self._cluster.folder / "catalog", self._photograph("catalog"))

    def cut_between(self, some: list[str], others: list[str], both_ways: bool) -> AbstractContextManager[None]:
        """For `self.others`. The second lose what the first send them."""
        return self._dropping((some, others), *[(others, some)] * both_ways)

    def _photograph(self, node: str) -> Path:
        return self._cluster.folder / f"old-{node}"

    @contextmanager
    def _kill(self, nodes: list[str]):
        self._cluster.kill(nodes)
        yield
        self._cluster.start(nodes)

    @contextmanager
    def _restart(self, nodes: list[str]):
        for node in nodes:
            self._cluster.kill([node], signal.SIGTERM)
            self._cluster.start([node])
        yield

    @contextmanager
    def _pause(self, nodes: list[str]):
        send(self._cluster.pids(nodes), signal.SIGSTOP)
        yield
        send(self._cluster.pids(nodes), signal.SIGCONT)

    def _slow(self, nodes: list[str]):
        pids = self._cluster.pids(nodes)

        def stutter(over: threading.Event) -> None:
            send(pids, signal.SIGSTOP)
            over.wait(9 * TICK)
            send(pids, signal.SIGCONT)
            over.wait(TICK)

        return meanwhile(stutter)

    def _hour_fast(self, nodes: list[str]):
        return self._clocks_ahead(nodes, 3600)

    def _day_fast(self, nodes: list[str]):
        return self._clocks_ahead(nodes, 86_400)

    def _day_slow(self, nodes: list[str]):
        return self._clocks_ahead(nodes, -86_400)

    @contextmanager
    def _clocks_ahead(self, nodes: list[str], seconds: int):
        self._set_clocks(nodes, seconds)
        yield
        self._set_clocks(nodes, 0)

    def _set_clocks(self, nodes: list[str], seconds_ahead: int) -> None:
        for node in nodes:
            self._cluster.set_clock(node, seconds_ahead)
        for node in set(nodes) & set(self._cluster.urls()):
            ahead = self._cluster.read_clock(node) - time.time()
            self._record("clock_read", node=node, ahead=round(ahead), wanted=seconds_ahead)

    @contextmanager
    def _unplug_clients(self, nodes: list[str]):
        for node in nodes:
            self._cluster.drop_clients(node)
        with self._dropping():
            yield

    # In the other cuts clients are spared: a coordinator that has lost the cluster but still has clients is the danger.
    def _cut(self, nodes: list[str]):
        return self._dropping((nodes, self._others(nodes)), (self._others(nodes), nodes))

    def _cut_from_workers(self, nodes: list[str]):
        workers = self._cluster.names("worker")
        return self._dropping((nodes, workers), (workers, nodes))

    def _deaf(self, nodes: list[str]):
        return self._dropping((self._others(nodes), nodes))

    def _mute(self, nodes: list[str]):
        return self._dropping((nodes, self._others(nodes)))

    def _half_cut(self, nodes: list[str]):
        """Cuts off every second node of each role, so that the cluster disagrees about who is up."""
        roles = [self._cluster.names(role) for role in ("worker", "coordinator", "catalog")]
        half = [name for names in roles for name in [name for name in names if name not in nodes][::2]]
        return self._dropping((nodes, half), (half, nodes))

    def _others(self, nodes: list[str]) -> list[str]:
        return [name for name in self._cluster.names() if name not in nodes and self._cluster.is_running(name)]

    @contextmanager
    def _dropping(self, *directions: tuple[list[str], list[str]]):
        for senders, receivers in directions:
            self._cluster.drop(senders, receivers)
        yield
        self._record("packets_lost", packets=self._cluster.mend())

    @contextmanager
    def _wipe(self, nodes: list[str]):
        with self._kill(nodes):
            self._empty(nodes)
        yield

    @contextmanager
    def _destroy(self, nodes: list[str]):
        """The machines are gone with their disks. In the end empty ones take their places."""
        with self._kill(nodes):
            self._empty(nodes)
            yield

    @contextmanager
    def _roll_back(self, nodes: list[str]):
        with self._kill(nodes):
            self._empty(nodes)
            for node in nodes:
                shell("cp", "-a", f"{self._photograph(node)}/.", self._cluster.disk(node))
        yield

    def _old_catalog(self, coordinators: list[str]):
        return self._replacing_catalog(coordinators, lambda: self._photograph("catalog"))

    def _lost_catalog(self, coordinators: list[str]):
        def newest_mirror() -> Path:
            workers = filter(self._cluster.is_running, self._cluster.names("worker"))
            return self._cluster.disk(max(workers, key=self._cluster.mirrored)) / "catalog"

        return self._replacing_catalog(coordinators, newest_mirror)

    @contextmanager
    def _replacing_catalog(self, coordinators: list[str], source: Callable[[], Path]):
        with self._kill(coordinators):
            shutil.rmtree(self._cluster.folder / "catalog")
            shutil.copytree(source(), self._cluster.folder / "catalog")
        yield

    @contextmanager
    def _empty_catalog(self, coordinators: list[str]):
        """In the end the true folder is put back."""
        folder, kept = self._cluster.folder / "catalog", self._cluster.folder / "true-catalog"
        with self._kill(coordinators):
            folder.rename(kept)
            folder.mkdir()
        yield
        with self._kill(coordinators):
            shutil.rmtree(folder)
            kept.rename(folder)

    def _empty(self, nodes: list[str]) -> None:
        for node in nodes:
            shell("find", self._cluster.disk(node), "-mindepth", "1", "-delete")

    def _corrupt(self, nodes: list[str]):
        def flip_bits(file, size: int) -> None:
            # A log is mostly zeros not yet written, where a flipped bit would test nothing.
            written = len(file.read().rstrip(b"\0")) or size
            for _ in range(self._dice.choice([1, 30])):
                at = self._dice.randrange(written)
                (byte,) = os.pread(file.fileno(), 1, at)
                os.pwrite(file.fileno(), bytes([byte ^ 1 << self._dice.randrange(8)]), at)

        return self._damaging(nodes, flip_bits)

    def _truncate(self, nodes: list[str]):
        return self._damaging(nodes, lambda file, size: file.truncate(self._dice.randrange(min(size, 1 << 18))))

    @contextmanager
    def _damaging(self, nodes: list[str], damage):
        """Damages every file of data under a running node, and in the end restarts the node on them."""
        for node in nodes:
            for path, status in sorted(self._cluster.files(node).items()):
                if status.st_size > 1000:
                    with suppress(FileNotFoundError), path.open("r+b") as file:
                        damage(file, status.st_size)
        yield
        self._note_deaths(nodes)
        self._cluster.kill(nodes)
        try:
            self._cluster.start(nodes)
        except RuntimeError as error:
            self._record("needed_wiping", nodes=nodes, error=str(error))
            with self._wipe(nodes):
                pass

    @contextmanager
    def _fill(self, nodes: list[str]):
        disks = [self._cluster.disk(node) for node in nodes]

        def top_up(over: threading.Event) -> None:
            for disk in disks:
                with suppress(OSError), (disk / "ballast").open("ab", buffering=0) as ballast:
                    while True:
                        ballast.write(bytes(1 << 20))
            over.wait(0.02)

        for disk in disks:
            shell("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (32 << 20)}", disk)
        with meanwhile(top_up):
            yield
        for disk in disks:
            (disk / "ballast").unlink(missing_ok=True)
            shell("mount", "-o", "remount,size=2g", disk)
        self._note_deaths(nodes)
        self._cluster.start(nodes)

    def _note_deaths(self, nodes: list[str]) -> None:
        for node in nodes:
            if not self._cluster.is_running(node):
                self._record("died", node=node)
