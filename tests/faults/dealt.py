"""A dealt table under faults, with a partner in side files.

A worker that takes over a partition lacks the side files of the one that it replaces, and must read the very same rows.
"""

import json

from music import Music
from scene import Scene
from storm import ETCD, Storm

THINK = 2
FLAGS = f"{ETCD} --layout auto --coordinator-flag=--replicated-rows=100000"
DEAL = "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM plays"
SHAPES = ["census", "recent", "aligned", "aligned_left", "aligned_anti", "joined"]
FAULTS = ["kill", "pause", "cut", "wipe"]


def run(scene: Scene) -> None:
    music = Music(scene.seed, scene.record, SHAPES, unique=True)
    storm = Storm(scene, music, THINK, FLAGS)
    status, reply = storm.client.call(storm.coordinators[0], "POST", "/v1/query", json.dumps({"sql": DEAL}))
    assert status == 200, reply
    for shape in SHAPES:
        storm.client.explain(shape, music.questions[shape].sql(), "dealt at random")
    with storm.working():
        for kind in scene.dice.sample(FAULTS, 2 if scene.short else len(FAULTS)):
            storm.ride_out(kind, scene.dice.choice(storm.machines("worker")))
    storm.finish(audits=1)
    music.write_references()
