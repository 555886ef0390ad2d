"""Faults under queries that read in runs and strides, as only those of a table of over four million rows do."""

from data import BY_QUOTE, MARGIN, Batch, Data, Shape
from record import Event
from scene import Scene
from storm import ETCD, Storm

THINK = 1
EVENTS = 4_500_000
# No load is larger than in the other scenarios, whose time limits these share.
LOADS = 4
# A question with few groups would begin with large slices.
MANY_GROUPS = {
    "routes": Shape("sample events", "e.route % 200", "e.revenue", "events e"),
    "margins": Shape("aligned ripple", "e.route % 200", MARGIN, BY_QUOTE),
}
# Without runs, a first round is a sixteenth of the rows.
SMALL_ROUND = 0.05
FAULTS = [("kill", "worker"), ("pause", "worker"), ("cut", "coordinator")]


class ManyEvents(Data):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, ["census", "joined"])
        self.questions |= MANY_GROUPS

    def opening(self) -> list[Batch]:
        return [self.quotes(), self.lanes(), *(self.events(EVENTS // LOADS) for _ in range(LOADS))]


def run(scene: Scene) -> None:
    storm = Storm(scene, ManyEvents(scene.seed), THINK, f"{ETCD} --layout fixed")
    storm.crowd.steps = [None]
    fractions: list[float] = []

    def note_fraction(event: Event) -> None:
        if event["event"] == "update" and event["update"].get("rows"):
            fractions.append(event["update"]["inputs"]["e"])

    with storm.working():
        with scene.record.listening(note_fraction):
            for kind, role in scene.dice.sample(FAULTS, len(FAULTS)):
                storm.ride_out(kind, scene.dice.choice(storm.machines(role)))
        storm.sit_out("pause", storm.workers_outside("host-1"), "outage")
    storm.finish(audits=1)
    assert sum(fraction < SMALL_ROUND for fraction in fractions) >= len(FAULTS), "too few queries read in runs"
