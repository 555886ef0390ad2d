"""Projections under faults: they are built, kept up with a trickle into all four tables, lost and dropped.

One stands throughout, and is read by most questions. Another is made anew just before each fault, so that the fault
meets its build. The cluster makes more by itself. Later loads bring the partners that earlier rows have lacked.
"""

import itertools
import json
import time
from collections.abc import Callable
from pathlib import Path

from cluster import wait_for
from judge.projections import SLACK_BYTES
from music import SESSION, TRACK, Music
from scene import Scene
from storm import HISTORY, REPAIR, Storm

THINK = 2
SERVED = ["aligned", "aligned_left", "cached", "four_tables"]
PROJECTIONS = {
    "standing": f"""WITH (cluster_by = played)
        AS SELECT played, country, royalty, seconds, device, fee, genre, rate, age, credit
        FROM plays p LEFT JOIN {SESSION} LEFT JOIN {TRACK} LEFT JOIN listeners l ON l.listener = s.listener""",
    "passing": f"AS SELECT track, royalty, fee FROM plays p LEFT JOIN {SESSION}",
}
# More than a file of the table `query_history`, which may be written at any time.
HISTORY_BYTES = 50_000
FAULTS = [(kind, role) for kind in ("kill", "pause", "cut", "wipe") for role in ("worker", "coordinator")]


class Layout:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._record, self._storm = scene.record, storm

    def create(self, name: str) -> None:
        self._insist(f"CREATE PROJECTION IF NOT EXISTS {name} {PROJECTIONS[name]}")

    def drop(self, name: str) -> None:
        self._insist(f"DROP PROJECTION IF EXISTS {name}")

    def await_builds(self, names: list[str], coordinators: list[str]) -> None:
        """Each must be seen current, if not all at once: loads go on."""
        began, behind, shown = time.monotonic(), set(names), []

        def are_built() -> bool:
            shown[:] = self._insist("SHOW PROJECTIONS", coordinators)
            behind.difference_update(name for name, state, *_ in shown if state == "current")
            return not behind

        outcome = {"are_built": wait_for(are_built, REPAIR, every=0.2), "seconds": round(time.monotonic() - began)}
        states, reads = {row[0]: row[1] for row in shown}, sum(row[4] for row in shown)
        self._record("projections_awaited", states=states, reads=reads, **outcome)

    def files(self) -> dict[Path, int]:
        """Those of the workers, with their sizes, but for their copies of the catalog's log and of the log of queries."""
        cluster = self._storm.cluster
        files = (it for worker in cluster.names("worker") for it in cluster.files(worker).items())
        return {path: file.st_size for path, file in files if "catalog" not in path.parts and path.parent.name != "history"}

    def files_made_by(self, step: Callable[[], None]) -> set[str]:
        """The cluster must have nothing else to do."""
        before = None
        while before != (before := self.files()):
            time.sleep(3)
        step()
        made = {path.stem for path, size in self.files().items() if size > HISTORY_BYTES}
        return made - {path.stem for path in before}

    def measure_disks(self) -> None:
        """Each file counts once, wherever it is copied or cached."""
        began, sizes = time.monotonic(), {}

        def is_tidy() -> bool:
            tables = sum(table["bytes"] for table in self._storm.client.status()["tables"])
            sizes["listed"] = tables + sum(row[3] for row in self._insist("SHOW PROJECTIONS"))
            sizes["found"] = sum({path.stem: size for path, size in self.files().items()}.values())
            return sizes["found"] <= sizes["listed"] + SLACK_BYTES

        wait_for(is_tidy, HISTORY + REPAIR, every=2)
        files = {str(path.relative_to(self._storm.cluster.folder)): size for path, size in self.files().items()}
        self._record("disks_measured", seconds=round(time.monotonic() - began), files=files, **sizes)

    def _insist(self, sql: str, coordinators: list[str] | None = None) -> list[list]:
        deadline = time.monotonic() + REPAIR
        for coordinator in itertools.cycle(coordinators or self._storm.coordinators):
            status, reply = self._storm.client.call(coordinator, "POST", "/v1/query", json.dumps({"sql": sql}))
            if status == 200 and (last := json.loads(reply.splitlines()[-1]))["state"] == "exact":
                return last["rows"]
            assert time.monotonic() < deadline, f"{sql}: {reply}"
            time.sleep(0.2)


def run(scene: Scene) -> None:
    music = Music(scene.seed, scene.record, ["census", "sought", "top", *SERVED], unique=True)
    storm = Storm(scene, music, THINK)
    layout, workers = Layout(scene, storm), storm.cluster.names("worker")

    def build() -> None:
        layout.create("standing")
        layout.await_builds(["standing"], storm.coordinators)

    doomed = layout.files_made_by(build)
    for shape in SERVED:
        storm.client.explain(shape, music.questions[shape].sql(), "from projection standing")
    with storm.working():
        # Every copy of it is lost, under queries that are reading it.
        with storm.faults.strike("kill", workers):
            lost = [path for path in layout.files() if path.stem in doomed]
            assert lost, "none of the projection's files is left to lose"
            for path in lost:
                path.unlink()
            time.sleep(scene.hold)
        storm.serve(storm.coordinators)
        storm.settle()

        for kind, role in scene.dice.sample(FAULTS, 2 if scene.short else len(FAULTS)):
            leader = (storm.client.status().get("upkeep") or {}).get("leader", "coordinator-0")
            nodes = [leader] if role == "coordinator" else scene.dice.choice(storm.machines(role))
            layout.drop("passing")
            layout.create("passing")
            time.sleep(scene.dice.uniform(0.3, 1.2))
            with storm.faults.strike(kind, nodes):
                spared, held = [name for name in storm.coordinators if name not in nodes], time.monotonic() + scene.hold
                storm.serve(spared)
                layout.await_builds(list(PROJECTIONS), spared)
                time.sleep(max(0, held - time.monotonic()))
            storm.settle()
    storm.finish(audits=1)
    for name in PROJECTIONS:
        layout.drop(name)
    layout.measure_disks()
    music.write_references()
