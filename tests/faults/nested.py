"""Nested queries under faults. Their blocks are read side by side, and are read again when they are resumed."""

from music import NESTED, Music
from scene import Scene
from storm import Storm

THINK = 1
FAULTS = [(kind, role) for kind in ("kill", "pause", "cut") for role in ("worker", "coordinator")]


def run(scene: Scene) -> None:
    music = Music(scene.seed, scene.record, ["census", "aligned", *NESTED])
    storm = Storm(scene, music, THINK)
    with storm.working():
        for kind, role in scene.dice.sample(FAULTS, len(FAULTS)):
            storm.ride_out(kind, scene.dice.choice(storm.machines(role)))
        storm.sit_out("pause", storm.workers_outside("host-1"), "outage")
    storm.finish(audits=1)
    music.write_references()
