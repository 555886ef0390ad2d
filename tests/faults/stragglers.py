"""The 5% of machines with the most rows of the heaviest lanes run ten times slower.

The four heaviest lanes are priced far above the rest and ride on a few contract quotes, so their rows lie on a
few machines. They are loaded apart, and the growth of each disk shows where they went. The record keeps each
machine's share, so that the judge can work out what naive merging would have said.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from client import Client
from cluster import Cluster
from data import LANES, QUOTES, Batch, Data
from faults import Faults
from scene import Scene

# With three copies, this is the fewest of which 5% can hold every copy of something.
MACHINES = 60
ANALYSTS = 6
ASKED = ["regions", "aligned"]


def run(scene: Scene, contracts: int) -> None:
    """With one contract, every copy of the heavy rows is slow. With several, most have a fast copy."""
    cluster = scene.start(f"--workers {MACHINES}")
    client, data = Client(cluster, scene.record), Data(scene.seed, [*ASKED, "squares"])
    client.load(data.quotes(), ["coordinator-0"])
    light = data.events(900_000, quote=f"floor({QUOTES} * u(i, 1))", lane=f"4 + floor({LANES - 4} * pow(u(i, 2), 1.5))")
    heavy = data.events(400_000, quote=f"floor({contracts} * u(i, 1))", lane="i % 4", price=160)
    for batch in (light, heavy):
        grown = _load_and_weigh(client, batch)
        scene.record("placed", batch=batch.number, bytes=grown)
    slow = sorted(grown, key=grown.get, reverse=True)[: MACHINES // 20]
    runs = 60 if scene.short else 1000
    scene.record("stragglers", slow=slow, heavy=heavy.number, every_copy=contracts == 1, runs=runs)

    def ask(number: int) -> None:
        seed = random.Random(f"{scene.seed}/{number}").getrandbits(48)
        # Nine runs in ten stop once usable.
        until = {"until": 0.01} if number % 20 >= 2 else {}
        client.query(ASKED[number % 2], ["coordinator-0"], seed=seed, max_step=0.25, **until).run()

    with Faults(cluster, scene.record, scene.dice).strike("slow", slow), ThreadPoolExecutor(ANALYSTS) as pool:
        list(pool.map(ask, range(runs)))


def _load_and_weigh(client: Client, batch: Batch) -> dict[str, int]:
    before = _bytes(client.cluster)
    client.load(batch, ["coordinator-0"])
    return {worker: size - before[worker] for worker, size in _bytes(client.cluster).items()}


def _bytes(cluster: Cluster) -> dict[str, int]:
    return {name: sum(file.st_size for file in cluster.files(name).values()) for name in cluster.names("worker")}
