"""Storms under the analysts' load, with loads, backups and drops going on."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from analysts import Analysts
from chores import Chores
from judge.analysts import ENOUGH_QUERIES
from meters import Meters
from scene import Scene
from storm import ETCD, HISTORY, REPAIR, Storm

ROWS = 24_000_000
BLOWS = [(kind, role) for kind in ("kill", "pause", "cut", "wipe") for role in ("worker", "coordinator", "catalog")]
BLOWS += [("slow", "coordinator"), ("slow", "catalog"), ("deaf", "worker"), ("half_cut", "worker")]
# A fault lasts this many times `--hold`, and as long a calm follows it.
HOLDS = 4
# A coordinator that has just begun to lead removes nothing for a minute, and then sweeps four times a minute.
FIRST_SWEEP = 90


@contextmanager
def _rush(scene: Scene, rows: int, flags: str = ETCD) -> Iterator[tuple[Storm, Analysts]]:
    data = Meters(scene.seed, rows)
    storm = Storm(scene, data, flags=flags)
    analysts, chores = Analysts(storm.client, scene.seed), Chores(scene, storm.client, data)
    with storm.crowd.loading(), analysts.working(), chores.working():
        time.sleep(scene.hold)
        yield storm, analysts
        # In both scenarios, the last fault restarts every coordinator.
        swept = storm.faults.last_ended + FIRST_SWEEP
    storm.finish(audits=1)
    if not scene.short:
        chores.look_for_dropped(after=HISTORY + REPAIR, not_before=swept)


def one_machine_after_another(scene: Scene) -> None:
    """The workers of one machine are ten times slower until the end, when every node is restarted in turn."""
    dice, seconds = scene.dice, scene.hold * (1 if scene.short else HOLDS)
    with _rush(scene, ROWS // 8 if scene.short else ROWS) as (storm, analysts):
        slow = dice.choice(storm.machines("worker"))
        with storm.faults.strike("slow", slow):
            for kind, role in dice.sample(BLOWS, 1 if scene.short else len(BLOWS)):
                leader = storm.cluster.members_that("is_leader")[:1] if role == "catalog" else None
                with storm.faults.strike(
                    kind, leader or dice.choice([it for it in storm.machines(role) if it != slow])
                ):
                    time.sleep(seconds)
                storm.settle()
                time.sleep(seconds)
        with storm.faults.strike("restart", storm.cluster.names()):
            time.sleep(1)
        while analysts.asked() < ENOUGH_QUERIES and not scene.short:
            time.sleep(1)


def embedded(scene: Scene) -> None:
    """The catalog is a folder of the only coordinator, which is harmed in every way that leaves that folder."""
    with _rush(scene, ROWS // 4, "--catalog embedded") as (storm, _):
        coordinator = storm.coordinators
        for kind in ("kill", "pause", "cut", "fill", "kill", "slow"):
            storm.sit_out(kind, coordinator, None)
        storm.sit_out("wipe", scene.dice.choice(storm.machines("worker")), None)
        storm.sit_out("kill", storm.cluster.names(), None)
