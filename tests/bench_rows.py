"""What a usable answer costs as the data grows, on ten workers: `bench_rows.py EVENTS...`.

Each query is asked again and again, and then once after each of some small loads. The share that it reads tells how
much of the growth is the sample's own: a query that needs most of a small table needs more rows of a large one.
"""

import sys
from statistics import mean

from bench_workers import HEADLINE
from local_cluster import LocalCluster

QUERIES = {
    "one mean": "SELECT AVG(revenue) FROM shipment_events",
    "revenue by month": """SELECT date_trunc('month', event_time), SUM(revenue) FROM shipment_events
        WHERE event_time >= DATE '2025-07-01' GROUP BY 1""",
    "the headline": HEADLINE,
}
RUNS = 10
PART_ROWS = 50e6
#: The last part is kept back, and comes in small loads.
SMALL_LOADS = 10_000


def usable(cluster: LocalCluster, sql: str, seed: int) -> tuple[float, float]:
    before = cluster.cpu()
    end = list(cluster.updates(sql, until=0.01, max_rows=200, seed=seed))[-1]
    return cluster.cpu() - before, next(iter(end["inputs"].values()))


def measure(events: str) -> None:
    parts = max(20, round(float(events) / PART_ROWS))
    small_loads = iter(range((parts - 1) * SMALL_LOADS, parts * SMALL_LOADS))
    with LocalCluster("--workers 10 --partitions 32 --copies 1 --layout fixed") as cluster:
        for part in range(parts - 1):
            cluster.run("generate", "--events", events, "--part", f"{part}/{parts}")
        for name, sql in QUERIES.items():
            usable(cluster, sql, 0)
            warm, shares = zip(*(usable(cluster, sql, seed) for seed in range(RUNS)))
            fresh = []
            for seed in range(RUNS):
                cluster.run("generate", "--events", events, "--part", f"{next(small_loads)}/{parts * SMALL_LOADS}")
                fresh.append(usable(cluster, sql, seed)[0])
            costs = f"{mean(warm):.3f} core-s, and {mean(fresh):.3f} after a small load"
            print(f"{events} events, {name}: {costs}; reads {mean(shares):.2%}", flush=True)


if __name__ == "__main__":
    for size in sys.argv[1:]:
        measure(size)
