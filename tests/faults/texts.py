"""Questions that group and filter by a text with a large dictionary.

Each worker numbers such texts in its own way, and remembers the numbers between queries. Faults move partitions from
one worker to another in mid-query, and damage the files that the numbers were read from.
"""

from data import BY_KEY, BY_LANE, BY_QUOTE, LANES, MARGIN, QUOTES, Batch, Data, Shape
from scene import Scene
from storm import ETCD, Storm

THINK = 1
# Their names decode to some 800 KB, which is more than a segment keeps for itself.
CUSTOMERS = 6000
NAME = "Société anonyme de transports frigorifiques et de messageries maritimes de l''Ouest, succursale régionale nº "
SOME = "e.customer LIKE '%17'"
BRANCHES = "right(e.customer, 1)", "e.revenue - l.toll", f"{BY_LANE} WHERE e.customer NOT LIKE '%3'"
TEXT_SHAPES = {
    "customers": Shape("sample events", "e.customer", "e.revenue", f"events e WHERE {SOME} OR e.customer IS NULL"),
    "margins": Shape("aligned ripple", "e.customer", MARGIN, f"{BY_QUOTE} WHERE {SOME}"),
    "branches": Shape("cached", *BRANCHES, options={"without": ["joined_columns"]}),
    "joined_branches": Shape("joined columns", *BRANCHES),
}
FAULTS = ["kill", "pause", "cut", "corrupt", "wipe"]


class Customers(Data):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, ["census"])
        self.questions |= TEXT_SHAPES

    def events(self, rows: int) -> Batch:
        """A large load stores its customers as codes. A small one has too few repeats, and stores them as they are."""
        select = f"""SELECT $number::INTEGER AS batch, floor({QUOTES} * u(i, 1))::BIGINT AS quote,
            floor({LANES} * u(i, 2))::INTEGER AS lane, (200 * pow(u(i, 3), -0.2))::DECIMAL(12, 2) AS revenue,
            CASE WHEN u(i, 4) > 0.02 THEN '{NAME}' || floor({CUSTOMERS} * pow(u(i, 5), 2))::INTEGER END AS customer,
            CASE WHEN i = 0 THEN $stamp END AS stamp"""
        return self.batches.make("events", BY_KEY, select, rows, self._sampling("events"))


def run(scene: Scene) -> None:
    storm = Storm(scene, Customers(scene.seed), THINK, f"{ETCD} --partitions 8 --layout fixed")
    with storm.working():
        for kind in scene.dice.sample(FAULTS, len(FAULTS)):
            storm.ride_out(kind, scene.dice.choice(storm.machines("worker")))
        storm.sit_out("kill", storm.workers_outside("host-1"), "outage")
    storm.finish(audits=1)
