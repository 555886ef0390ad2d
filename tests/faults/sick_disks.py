"""Disks that turn read-only, fail to be read or hang under nodes that go on running, while tables change.

The faults are those of tests/defects/sickness.c. That cannot reach etcd, which makes its own system calls.
"""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

import corrections
import partners
from cluster import shell
from dealt import FLAGS
from scene import Scene
from storm import Storm

KINDS = ["read_only", "unreadable", "hanging"]
KINDS_FOR_SIDE_FILES = ["unreadable_side_files", "garbling", "frozen", *KINDS]


def prepare(scene: Scene, kinds: list[str]) -> dict[str, Callable[[list[str]], AbstractContextManager[None]]]:
    """These kinds of fault, for the nodes that are started from now on."""
    marks, library = scene.scratch / "sickness", scene.scratch / "sickness.so"
    marks.mkdir()
    shell("cc", "-shared", "-fPIC", "-w", "-o", library, Path(__file__).parents[1] / "defects/sickness.c", "-ldl")
    os.environ.update(LD_PRELOAD=str(library), FAULTS=str(marks))

    @contextmanager
    def sicken(kind: str, nodes: list[str]) -> Iterator[None]:
        for node in nodes:
            (marks / f"{node}.{kind}").touch()
        yield
        for mark in marks.iterdir():
            mark.unlink()

    return {kind: partial(sicken, kind) for kind in kinds}


def run(scene: Scene) -> None:
    sicknesses = prepare(scene, KINDS)

    def ledger(scene: Scene, storm: Storm) -> corrections.Ledger:
        storm.faults.others = sicknesses
        return corrections.Ledger(scene, storm)

    corrections.run(scene, ledger, faults=[(kind, role) for kind in KINDS for role in ("worker", "coordinator")])


def under_side_files(scene: Scene) -> None:
    """Each sickness meets a worker that has just lost half its side files, and so must open the rest and write new ones."""
    sicknesses = prepare(scene, KINDS_FOR_SIDE_FILES)
    storm = Storm(scene, think=2, flags=FLAGS)
    storm.faults.others = sicknesses
    fares = partners.Fares(scene, storm)
    with storm.working(), fares.working():
        for kind in sicknesses:
            nodes = scene.dice.choice(storm.machines("worker"))
            with storm.faults.strike("kill", nodes):
                fares.halve_side_files(nodes)
            with storm.faults.strike(kind, nodes):
                held = time.monotonic() + scene.hold
                fares.go_on()
                time.sleep(max(0, held - time.monotonic()))
            storm.settle()
            fares.go_on()
    storm.finish(audits=1)
