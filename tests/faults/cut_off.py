"""A coordinator that still has its clients is cut off: from every node, and then only from the workers.

It is given queries of every shape before the cut and during it, and a load. The other coordinators could serve them all.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from scene import Scene
from storm import Storm

# More exact-only queries than a coordinator runs at once, so that some are queueing.
COPIES = {"exact_only": 12}


def run(scene: Scene, catalog: str) -> None:
    storm = Storm(scene, flags=f"--coordinators 3 --catalog {catalog}")
    for kind in ("cut", "cut_from_workers"):
        for victim in storm.coordinators[:2]:
            _cut_off(storm, kind, victim)
    storm.finish(audits=0)


def workers_return(scene: Scene) -> None:
    """Here it is two workers that are cut off. One coordinator hears them again before the others, which must stay."""
    storm = Storm(scene, workers="--workers 6 --copies 2")
    for _ in range(6):
        storm.sit_out("cut", scene.dice.sample([f"worker-{number}" for number in range(6)], 2), None)
    storm.finish(audits=0)
    for log in storm.cluster.folder.glob("logs/coordinator-*.log"):
        if given_up := log.read_text(errors="replace").count("is cut off from workers"):
            raise AssertionError(f"{log.stem} gave up {given_up} queries as cut off")


def _cut_off(storm: Storm, kind: str, victim: str) -> None:
    order = [victim] + [name for name in storm.coordinators if name != victim]
    shapes = [shape for shape in storm.data.questions for _ in range(COPIES.get(shape, 1))]
    with ThreadPoolExecutor(2 * len(shapes) + 1) as pool:

        def ask_all(**options) -> list:
            queries = [storm.client.query(shape, order, **options) for shape in shapes]
            return [(query, pool.submit(query.run)) for query in queries]

        caught = ask_all(max_step=0.01, max_rows=20)
        wait_for(lambda: all(query.last for query, _ in caught), 10, every=0.002)
        with storm.faults.strike(kind, [victim]):
            load = pool.submit(storm.client.load, storm.data.small_load(), order)
            caught += ask_all()
            time.sleep(storm.hold + 2)
    for outcome in [load] + [outcome for _, outcome in caught]:
        outcome.result()
    storm.settle()
