"""Wall clocks jump, under analysts and loaders. Nothing may depend on them.

Each kind of jump falls on the leader of upkeep, on another coordinator and on a worker's machine. The catalog's members
are spared: etcd reads the clock in a way that cannot be intercepted.
"""

import json
import time

from scene import Scene
from storm import HISTORY, REPAIR, Storm

JUMPS = ("hour_fast", "day_fast", "day_slow")
# The leader looks at its history eight times in each such period.
LOOKS = HISTORY / 8 + 2


def run(scene: Scene) -> None:
    storm = Storm(scene)
    for name in storm.coordinators + storm.cluster.names("worker"):
        storm.cluster.give_clock(name)
    storm.settle()
    leader, other, _ = storm.coordinators
    _resume_across_a_jump(storm, leader, other)
    with storm.working():
        for kind in JUMPS:
            for victim in ([leader], [other], scene.dice.choice(storm.machines("worker"))):
                storm.ride_out(kind, victim)
    _free_space_after_a_jump(storm, leader)
    storm.finish(audits=1)


def _resume_across_a_jump(storm: Storm, leader: str, other: str) -> None:
    """The token is of a snapshot that has been replaced, but only seconds ago."""
    tokens = []

    def jump_and_move(update: dict) -> str | None:
        tokens.append(update["resume"])
        if len(tokens) > 1:
            return None
        storm.client.load(storm.data.small_load(), [other])
        with storm.faults.strike("hour_fast", [leader]):
            time.sleep(LOOKS)
        return "move"

    storm.client.query("census", [other, leader], max_step=0.1).run(jump_and_move, patience=HISTORY / 2)


def _free_space_after_a_jump(storm: Storm, leader: str) -> None:
    """A table is loaded while the clock is a day fast, and dropped after a restart."""
    made, select = time.time(), "SELECT i, CASE WHEN i = 0 THEN $stamp END AS stamp"
    batch = storm.data.batches.make("draft", "", select, 1000, {})
    with storm.faults.strike("day_fast", [leader]):
        storm.client.load(batch, [leader])
    with storm.faults.strike("kill", [leader]):
        pass
    storm.settle()
    status, reply = storm.client.call(leader, "POST", "/v1/query", json.dumps({"sql": "DROP TABLE draft"}))
    assert status == 200, reply
    dropped = time.time()
    while (left := storm.cluster.hosts_with(batch.stamp, made)) and time.time() < dropped + HISTORY + REPAIR:
        time.sleep(1)
    storm.record("dropped_sought", seconds=round(time.time() - dropped), hosts=left)
