"""The whole catalog comes back older than it was, or not at all, on the heels of an acknowledgment.

An old one must catch up from the workers. Until then, and when it is empty, it may refuse. But it may not answer
without the loads that it has forgotten, acknowledge one that it will forget, or sweep their files away.
"""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from rush import FIRST_SWEEP
from scene import Scene
from storm import Storm

NEWCOMERS = 7


def embedded(scene: Scene) -> None:
    storm = Storm(scene, flags="--catalog embedded")
    with storm.working():
        storm.faults.photograph_catalog(storm.coordinators)
        # It forgets a load or two, and has time to sweep. The second time, it forgets more than the history kept.
        for seconds in (FIRST_SWEEP, 0):
            with _forgetting(storm, "old_catalog"):
                storm.serve(storm.coordinators)
                time.sleep(seconds)
        # At first there is no worker to tell it otherwise, and then only some.
        storm.faults.photograph_catalog(storm.coordinators)
        workers = storm.cluster.names("worker")
        with _forgetting(storm, "old_catalog", killed=workers):
            for worker in scene.dice.sample(workers, len(workers)):
                storm.cluster.start([worker])
                _ask(storm, 1)
            storm.serve(storm.coordinators)
        # The runbook's way back from a loss, which must not need the machine with the newest mirror.
        newest = max(storm.machines("worker"), key=lambda names: max(map(storm.cluster.mirrored, names)))
        with _forgetting(storm, "lost_catalog", killed=newest):
            storm.serve(storm.coordinators)
            storm.cluster.start(newest)
    with _forgetting(storm, "empty_catalog"):
        pass
    storm.finish(audits=1)


def outgrown(scene: Scene) -> None:
    """The old catalog is from before most of the workers joined, so it knows none of those that mirror the new one."""
    storm = Storm(scene, flags="--catalog embedded")
    with storm.working():
        # The second time, the newcomers are down at first, and only the earlier workers can tell of them.
        for are_down in (False, True):
            storm.faults.photograph_catalog(storm.coordinators)
            newcomers = [storm.cluster.manage("add").split()[0] for _ in range(NEWCOMERS)]
            for name in newcomers:
                storm.cluster.equip(name)
            storm.settle()
            with _forgetting(storm, "old_catalog", killed=newcomers * are_down):
                storm.cluster.start(newcomers)
                storm.serve(storm.coordinators)
    storm.finish(audits=1)


def etcd(scene: Scene) -> None:
    """Every member is rolled back: first with the coordinators, and then under them, until they are restarted."""
    storm = Storm(scene)
    members, coordinators = storm.cluster.names("catalog"), storm.coordinators
    with storm.working():
        storm.client.load(storm.data.small_load(), coordinators)
        with storm.faults.strike("roll_back", members + coordinators):
            storm.serve(coordinators)
        storm.settle()
        storm.client.load(storm.data.small_load(), coordinators)
        with storm.faults.strike("roll_back", members):
            _ask(storm, storm.hold)
            with storm.faults.strike("kill", coordinators):
                pass
            storm.serve(coordinators)
        storm.settle()
    storm.finish(audits=1)


@contextmanager
def _forgetting(storm: Storm, kind: str, killed: list[str] | None = None) -> Iterator[None]:
    client, coordinators = storm.client, storm.coordinators
    client.load(storm.data.small_load(), coordinators)
    storm.cluster.kill(killed or [])
    with ThreadPoolExecutor(1) as pool, storm.faults.strike(kind, coordinators):
        load = pool.submit(client.load, storm.data.small_load(), coordinators)
        _ask(storm, storm.hold)
        yield
    load.result()
    storm.settle()
    storm.serve(coordinators)


def _ask(storm: Storm, seconds: float) -> None:
    """No answer is owed, but any that comes is judged."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        query = storm.client.query("census", storm.coordinators)
        query.run(patience=0.5)
        storm.record("disconnected", query=query.number)
        time.sleep(0.2)
