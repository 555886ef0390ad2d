"""The 5% of machines with the most rows of the heaviest lanes run ten times slower.

The four heaviest lanes are priced far above the rest and ride on a few contract quotes, so their rows lie on a
few machines. They are loaded apart, and the growth of each disk shows where they went. The record keeps each
machine's share, so that the judge can work out what naive merging would have said.
"""

from concurrent.futures import ThreadPoolExecutor

from client import Client
from cluster import Cluster
from data import LANES, Batch, Data
from faults import Faults
from scene import Scene

# With three copies, this is the fewest of which 5% can hold every copy of something.
MACHINES = 60
# Enough for a load to be partitioned. A smaller one is one file, which every worker would fetch and keep.
ROWS = 600_000
ANALYSTS = 12
# Where each shape stops. So small a table reaches 1% only near its end, where a bias has little room.
UNTIL = {"regions": 0.02, "aligned": 0.05}


def run(scene: Scene, contracts: int) -> None:
    """With one contract, every copy of the heavy rows is slow. With several, most have a fast copy."""
    cluster = scene.start(f"--workers {MACHINES} --partitions 128")
    client, data = Client(cluster, scene.record), Data(scene.seed, [*UNTIL, "squares"])
    client.load(data.quotes(ROWS), ["coordinator-0"])
    light = data.events(ROWS, quote=f"floor({ROWS} * u(i, 1))", lane=f"4 + floor({LANES - 4} * pow(u(i, 2), 1.5))")
    heavy = data.events(ROWS, quote=f"floor({contracts} * u(i, 1))", lane="i % 4", price=160)
    for batch in (light, heavy):
        grown = _load_and_weigh(client, batch)
        scene.record("placed", batch=batch.number, bytes=grown)
    slow = sorted(grown, key=grown.get, reverse=True)[: MACHINES // 20]
    runs = 60 if scene.short else 1000
    scene.record("stragglers", slow=slow, heavy=heavy.number, every_copy=contracts == 1, runs=runs)

    def ask(shape: str, seed: int) -> None:
        # One run in ten goes on to exact.
        until = {"until": UNTIL[shape]} if seed % 10 else {}
        client.query(shape, ["coordinator-0"], seed=seed, max_step=0.25, **until).run()

    shapes = ["regions"] * runs + ["aligned"] * (runs // 5)
    seeds = [scene.dice.getrandbits(48) for _ in shapes]
    with Faults(cluster, scene.record, scene.dice).strike("slow", slow), ThreadPoolExecutor(ANALYSTS) as pool:
        list(pool.map(ask, shapes, seeds))


def _load_and_weigh(client: Client, batch: Batch) -> dict[str, int]:
    before = _bytes(client.cluster)
    client.load(batch, ["coordinator-0"])
    return {worker: size - before[worker] for worker, size in _bytes(client.cluster).items()}


def _bytes(cluster: Cluster) -> dict[str, int]:
    """Only segments count. The catalog's mirrors and the log of queries grow on other workers, at times of their own."""

    def of(worker: str) -> int:
        segments = cluster.disk(worker) / "segments"
        return sum(file.st_size for path, file in cluster.files(worker).items() if path.is_relative_to(segments))

    return {name: of(name) for name in cluster.names("worker")}
