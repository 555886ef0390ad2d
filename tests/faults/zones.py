"""Many machines fail at once, under analysts, loaders, and writers whose updates make mask files."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from cluster import wait_for
from faults import meanwhile
from scene import Scene
from storm import REPAIR, WORK_AROUND, Storm
from writers import WRITERS, Accounts

ZONES = ["zone-0", "zone-1", "zone-2"]


class Region:
    """A cluster in three zones, each with a coordinator and a member of the catalog."""

    def __init__(self, scene: Scene, workers: int) -> None:
        self.scene, self.storm = scene, Storm(scene, workers=f"--workers {workers} --zones {len(ZONES)}")
        self.accounts = Accounts(scene, self.storm)
        scene.record("zoned", hosts={node["host"]: node["zone"] for node in self.storm.cluster.manifest()["nodes"]})

    def nodes(self, zones: list[str], role: str | None = None) -> list[str]:
        return [name for name in self.storm.cluster.names(role) if self.storm.cluster.node(name)["zone"] in zones]

    @contextmanager
    def working(self) -> Iterator[None]:
        with self.storm.working(), ExitStack() as background:
            for writer in range(WRITERS):
                background.enter_context(meanwhile(partial(self.accounts.write, self._dice(writer), writer)))
            background.enter_context(meanwhile(partial(self.accounts.read, self._dice("reader"))))
            yield

    @contextmanager
    def without(self, kind: str, nodes: list[str]) -> Iterator[None]:
        """The fault falls on the heels of an acknowledgment, and lasts until all kinds of work have gone through."""
        storm = self.storm
        storm.client.load(storm.data.small_load(), storm.coordinators)
        with storm.faults.strike(kind, nodes):
            held, before = time.monotonic() + storm.hold, self.accounts.acknowledged.copy()
            storm.serve([name for name in storm.coordinators if name not in nodes])
            if not wait_for(partial(self.accounts.have_all_written_since, before), REPAIR):
                self.scene.record("writers_stalled", done=str(self.accounts.acknowledged.copy() - before))
            time.sleep(max(0, held - time.monotonic()))
            yield

    def await_repair_without(self, workers: list[str]) -> None:
        def is_repaired() -> bool:
            upkeep = self.storm.client.status().get("upkeep")
            return bool(upkeep) and set(workers) <= set(upkeep["away"]) and not upkeep["short_segments"]

        if not wait_for(is_repaired, REPAIR, every=0.3):
            self.scene.record("unrepaired", status=self.storm.client.status())

    def audit(self, also: Callable[[], None] = lambda: None) -> None:
        """Each zone's workers must by themselves have every row that was acknowledged, and every deletion."""
        for zone in ZONES:
            self.storm.settle()
            others = self.nodes([other for other in ZONES if other != zone], "worker")
            with self.storm.faults.strike("kill", others, "audit"):
                self.storm.client.query("census", self.storm.coordinators).run(patience=WORK_AROUND)
                if not wait_for(partial(self.accounts.read, self._dice(zone), threading.Event()), REPAIR):
                    self.scene.record("writers_stalled", done=f"the reading from {zone} alone")
                also()

    def _dice(self, name: object) -> random.Random:
        return random.Random(f"{self.scene.seed}/accounts/{name}")


def whole_zones(scene: Scene) -> None:
    """A zone is paused and another cut off. Then each in turn is destroyed, so that no first disk is left."""
    region = Region(scene, workers=9)
    plan = [(kind, scene.dice.choice(ZONES)) for kind in ("pause", "cut")]
    with region.working():
        for kind, zone in plan + [("destroy", zone) for zone in scene.dice.sample(ZONES, len(ZONES))]:
            with region.without(kind, region.nodes([zone])):
                pass
            region.storm.settle()
    region.audit()


def several_workers(scene: Scene) -> None:
    """Three workers of two zones are destroyed at once, and three more when the copies have been made again."""
    region, dead = Region(scene, workers=12), []
    with region.working(), ExitStack() as losses:
        for _ in range(2):
            exposed = [name for name in region.nodes(scene.dice.sample(ZONES, 2), "worker") if name not in dead]
            dead += (victims := scene.dice.sample(exposed, 3))
            losses.enter_context(region.without("destroy", victims))
            region.await_repair_without(dead)
    region.audit()
