"""What a round costs besides its rows: `bench_rounds.py EVENTS WORKERSxPARTITIONS...`, such as `2e7 64x128 64x1024`.

With little data in many partitions, nearly all of a query's time goes to its visits. For each shape of cluster it prints
the processor time of the coordinator and of the workers until each query is usable, and the bytes that moved.
"""

import sys

import psutil
from local_cluster import LocalCluster

QUERIES = {
    "one sum": "SELECT SUM(revenue) FROM shipment_events",
    "20,000 lanes": "SELECT lane_id, AVG(revenue) FROM shipment_events GROUP BY 1",
    "headline": """SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM shipment_events e
        JOIN carrier_quotes q ON q.quote_id = e.quote_id JOIN tariffs t ON t.tariff_id = q.tariff_id
        WHERE e.event_time >= DATE '2025-07-01' GROUP BY e.lane_id""",
}
RUNS = 10


def cpu_by_role(cluster: LocalCluster) -> list[float]:
    return [
        sum(sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in cluster.nodes if node["role"] == role)
        for role in ("coordinator", "worker")
    ]


def ask(cluster: LocalCluster, sql: str, seed: int) -> int:
    """Returns the bytes that moved."""
    *_, last = cluster.updates(sql, until=0.01, max_rows=20, seed=seed)
    assert last["state"] in ("stopped", "exact"), last
    return int(last["bytes_moved"])


def measure(events: str, workers: str, partitions: str) -> None:
    with LocalCluster(f"--workers {workers} --partitions {partitions} --copies 2 --layout fixed") as cluster:
        cluster.run("generate", "--events", events)
        print(f"{workers} workers and {partitions} partitions")
        for name, sql in QUERIES.items():
            ask(cluster, sql, RUNS)
            before = cpu_by_role(cluster)
            moved = sum(ask(cluster, sql, seed) for seed in range(RUNS)) / RUNS / 1e6
            root, rest = (1000 * (now - then) / RUNS for now, then in zip(cpu_by_role(cluster), before, strict=True))
            print(f"  {name:<14} coordinator {root:5.0f} ms, workers {rest:6.0f} ms, {moved:5.1f} MB", flush=True)


if __name__ == "__main__":
    for shape in sys.argv[2:]:
        measure(sys.argv[1], *shape.split("x"))
