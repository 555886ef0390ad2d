"""What masks cost those who read: `bench_masks.py 1e8`.

First, two clusters get the same events, and one has more and more of them deleted. Nothing is purged, and the two are asked in turns.
Then the other takes a steady stream of scattered updates, with upkeep as it is by default, while its files and its memory are watched.
"""

import argparse
import random
import time
from statistics import median

from bench_corrections import PALLETS, answer, fill, rebill
from local_cluster import LocalCluster

QUERIES = {
    "plain sum": "SELECT SUM(revenue), SUM(fuel) FROM events",
    "by lane, filtered": "SELECT lane_id, SUM(revenue - fuel) FROM events WHERE weight_lb < 20000 GROUP BY 1",
}
# In thousandths.
DELETED = [1, 10, 50, 100, 200]
TURNS = 5
# In each turn, since the kernel counts processor time in hundredths of a second.
ASKINGS = 8
UPDATED_ROWS = 1000


def cpu_of(cluster: LocalCluster, sql: str) -> float:
    before = cluster.cpu()
    for _ in range(ASKINGS):
        answer(cluster, sql)
    return (cluster.cpu() - before) / ASKINGS


def compare(whole: LocalCluster, masked: LocalCluster, rows: int) -> None:
    print(
        "| Deleted | Query | Without masks, core-ms | With, core-ms | Ratio | Worst ratio |\n|---|---|---|---|---|---|"
    )
    for thousandths in DELETED:
        # The weights are random, so these rows lie scattered in every segment.
        answer(masked, f"DELETE FROM events WHERE weight_lb % 1000 < {thousandths}")
        for name, sql in QUERIES.items():
            turns = [(cpu_of(whole, sql), cpu_of(masked, sql)) for _ in range(TURNS + 1)][1:]
            without, with_masks = (median(times) for times in zip(*turns, strict=True))
            ratios = f"{with_masks / without:.2f} | {max(b / a for a, b in turns):.2f}"
            print(f"| {thousandths / 10}% | {name} | {without * 1e3:.0f} | {with_masks * 1e3:.0f} | {ratios} |")
    kept = answer(whole, f"SELECT COUNT(*), SUM(revenue) FROM events WHERE weight_lb % 1000 >= {DELETED[-1]}")
    assert answer(masked, "SELECT COUNT(*), SUM(revenue) FROM events") == kept and int(kept[0][0]) < rows


def watch(cluster: LocalCluster, rows: int, statements: int) -> None:
    print("| Statements | Seconds | Segments | Coordinator, MiB | Largest worker, MiB |\n|---|---|---|---|---|")
    began = time.monotonic()
    for done in range(statements + 1):
        if done % (statements // 4) == 0:
            held = {role: 0 for role in ("coordinator", "worker")}
            for node in cluster.nodes:
                held[node["role"]] = max(held[node["role"]], (cluster.memory(node) or 0) >> 20)
            segments = next(table["segments"] for table in cluster.status()["tables"] if table["name"] == "events")
            cells = f"{time.monotonic() - began:.0f} | {segments} | {held['coordinator']} | {held['worker']}"
            print(f"| {done} | {cells} |", flush=True)
        answer(cluster, rebill(random.sample(range(rows), UPDATED_ROWS)))
        ((pallets,),) = answer(cluster, "SELECT SUM(pallets) FROM events")
        assert int(pallets) == rows * PALLETS + (done + 1) * UPDATED_ROWS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("events", type=lambda text: int(float(text)))
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--statements", type=int, default=400)
    options = parser.parse_args()
    flags = f"--workers 4 --layout fixed --partitions {options.partitions}"
    with LocalCluster(flags) as whole:
        fill(whole, options.events)
        with LocalCluster(f"{flags} --coordinator-flag=--purge-percent=100") as masked:
            fill(masked, options.events)
            compare(whole, masked, options.events)
        watch(whole, options.events, options.statements)


if __name__ == "__main__":
    main()
