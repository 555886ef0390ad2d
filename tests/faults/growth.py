"""The partitions double again and again, each time just before a fault, under queries that keep things by partition."""

from functools import partial

from cluster import wait_for
from music import Music
from scene import Scene
from storm import ETCD, REPAIR, Storm

THINK = 1
FIRST = 4
ASKED = ["census", "aligned", "cached", "joined", "sought", "partitioned", "shuffled", "full_join"]
FAULTS = [("kill", "worker"), ("pause", "coordinator"), ("cut", "worker"), ("wipe", "worker")]


def run(scene: Scene) -> None:
    music = Music(scene.seed, scene.record, ASKED)
    storm = Storm(scene, music, THINK, f"{ETCD} --partitions {FIRST} --layout fixed")

    def grow(count: int) -> bool:
        return storm.client.call(scene.dice.choice(storm.coordinators), "PUT", f"/v1/partitions/{count}")[0] == 200

    with storm.working():
        for doublings, (kind, role) in enumerate(scene.dice.sample(FAULTS, len(FAULTS)), 1):
            count = FIRST << doublings
            acknowledged = wait_for(partial(grow, count), REPAIR, every=0.2)
            storm.ride_out(kind, scene.dice.choice(storm.machines(role)))
            found = {name: storm.client.status(name).get("partitions") for name in storm.coordinators}
            scene.record("grown", wanted=count, acknowledged=acknowledged, found=found)
    storm.finish(audits=1)
    music.write_references()
