"""Disks that turn read-only, fail to be read or hang under nodes that go on running, while the ledger is corrected.

The faults are those of tests/defects/sickness.c. That cannot reach etcd, which makes its own system calls.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import corrections
from cluster import shell
from scene import Scene
from storm import Storm

KINDS = ["read_only", "unreadable", "hanging"]


def run(scene: Scene) -> None:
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

    def ledger(scene: Scene, storm: Storm) -> corrections.Ledger:
        storm.faults.others = {kind: partial(sicken, kind) for kind in KINDS}
        return corrections.Ledger(scene, storm)

    corrections.run(scene, ledger, faults=[(kind, role) for kind in KINDS for role in ("worker", "coordinator")])
