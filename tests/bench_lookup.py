"""What it costs many workers to get a table that all of them look up: `bench_lookup.py ROWS CLUSTER_FLAGS...`.

The table comes in 16 loads, as from that many machines. One join is timed to its exact answer: first with no worker
having fetched anything, then warm, after a small load, after a compaction, after a
growth that rewrites it all, and after every node has been stopped and started.
"""

import sys
import time

from local_cluster import LocalCluster

JOIN = "SELECT SUM(o.v * p.fee) FROM orders o JOIN prices p ON p.id = o.price"
LOADS = 16


def prices(first: int, end: int) -> str:
    return f"SELECT i AS id, (hash(i) % 5000)::INTEGER AS fee, hash(i, 1) % 9999 AS zone FROM range({first}, {end}) r(i)"


def settled_segments(cluster: LocalCluster) -> int:
    while True:
        before = cluster.cpu()
        time.sleep(3)
        if cluster.cpu() - before < 1:
            return next(table["segments"] for table in cluster.status()["tables"] if table["name"] == "prices")


def ask(cluster: LocalCluster, when: str) -> None:
    before = cluster.cpu()
    end = list(cluster.updates(JOIN, without=["cached_lookups", "gathered_lookups", "shuffled_joins"]))[-1]
    assert end["state"] == "exact", end
    print(f"{when}: {end['elapsed_ms'] / 1000:.1f} s, {cluster.cpu() - before:.1f} core-s; {end['rows']}", flush=True)


if __name__ == "__main__":
    rows = int(float(sys.argv[1]))
    with LocalCluster(" ".join(sys.argv[2:])) as cluster:
        for part in range(LOADS):
            cluster.load("prices", prices(rows * part // LOADS, rows * (part + 1) // LOADS), "--shard-key id")
        orders = f"SELECT i AS id, i % 9 AS v, (hash(i) % {rows})::BIGINT AS price FROM range({2 * rows}) r(i)"
        cluster.load("orders", orders, "--shard-key id")
        print(f"{settled_segments(cluster)} segments")
        ask(cluster, "first")
        ask(cluster, "warm")
        for part in range(4):
            cluster.load("prices", prices(rows + 1000 * part, rows + 1000 * (part + 1)))
            if part == 0:
                ask(cluster, "after a small load")
        print(f"{settled_segments(cluster)} segments")
        ask(cluster, "after a compaction")
        cluster.run("grow", str(2 * cluster.status()["partitions"]))
        while cluster.status()["segments_to_split"]:
            time.sleep(1)
        ask(cluster, "after every segment was split")
        cluster.manage("down")
        cluster.manage("up")
        ask(cluster, "after a restart")
