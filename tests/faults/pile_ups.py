"""Storms over the music workload, in which faults overlap and one worker is ten times slower throughout."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from client import Client
from crowd import Crowd
from music import Music
from scene import Scene
from storm import Storm

THINK = 3
WORKER_FAULTS = "kill pause cut deaf mute half_cut wipe roll_back".split()
# No cuts: the firewall holds one at a time, and that is the worker's.
OTHER_FAULTS = "kill pause slow wipe".split()
FLAPS = 6
RUNS = 120


@contextmanager
def _storm(scene: Scene) -> Iterator[tuple[Storm, list[list[str]]]]:
    """Yields the storm, and the workers' machines that are not slow."""
    music = Music(scene.seed, scene.record)
    storm = Storm(scene, music, THINK)
    slow, *machines = scene.dice.sample(storm.machines("worker"), len(storm.machines("worker")))
    with storm.working(), storm.faults.strike("slow", slow):
        yield storm, machines
    storm.finish(audits=1)
    music.write_references()


def survivable(scene: Scene) -> None:
    """A worker, a coordinator and a catalog member fail within seconds of each other, and work must go on."""
    dice = scene.dice
    with _storm(scene) as (storm, machines):
        for kind in dice.sample(WORKER_FAULTS, 1 if scene.short else len(WORKER_FAULTS)):
            coordinator = dice.choice(storm.coordinators)
            member = storm.cluster.members_that("is_leader")[:1] or dice.choice(storm.machines("catalog"))
            blows = [(kind, dice.choice(machines))]
            blows += [(dice.choice(OTHER_FAULTS), nodes) for nodes in ([coordinator], member)]
            with ExitStack() as harm:
                for blow in dice.sample(blows, len(blows)):
                    harm.enter_context(storm.faults.strike(*blow))
                    time.sleep(dice.uniform(0, 1.5))
                held = time.monotonic() + scene.hold
                storm.serve([name for name in storm.coordinators if name != coordinator])
                time.sleep(max(0, held - time.monotonic()))
            storm.settle()


def blackouts(scene: Scene) -> None:
    """Some partitions lose every copy; every process dies; and faults come and go faster than they are noticed."""
    dice = scene.dice
    with _storm(scene) as (storm, machines):
        for kind in ("kill", "pause", "cut"):
            storm.sit_out(kind, sum(dice.sample(machines, 3), []), None)
            for _ in range(FLAPS):
                with storm.faults.strike(kind, dice.choice(machines + storm.machines("coordinator"))):
                    time.sleep(dice.uniform(1, 2))
            storm.settle()
        storm.sit_out("kill", sum(machines, storm.coordinators + storm.cluster.names("catalog")), None)


def repeats(scene: Scene) -> None:
    """No faults and no more loads, but runs enough on the same stored rows to show a small shortfall in coverage."""
    music = Music(scene.seed, scene.record)
    client = Client(scene.start("--workers 6"), scene.record, music.questions)
    Crowd(client, music, scene.seed, THINK).arrive()
    shapes = [shape for shape, question in music.questions.items() if question.plan != "exact only"] * RUNS
    asked = [
        client.query(shape, ["coordinator-0"], seed=scene.dice.getrandbits(48), until=0.05, max_step=0.2)
        for shape in shapes
    ]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda query: query.run(), asked))
    music.write_references()
