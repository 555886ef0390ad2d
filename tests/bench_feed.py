"""What changes by key cost: `bench_feed.py [ROWS] [SECONDS] [BATCH_ROWS] [MOST_A_SECOND]`.

A table with a primary key gets single rows by SQL, and then batches of versioned upserts and deletes from two clients, at a
steady pace. A tenth of the changes go to a few hot keys. It fails unless the table then equals DuckDB's account of the changes.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from statistics import median

import numpy as np
import pyarrow as pa
from local_cluster import ROOT, LocalCluster

sys.path.insert(0, str(ROOT / "python"))
import ballpark

ROWS, SECONDS, BATCH, PACE = (
    int(float(it)) for it in [*sys.argv[1:], *["1e8", "600", "20000", "20000"][len(sys.argv) - 1 :]]
)
CLIENTS, SINGLE_ROWS = 2, 30
TOTALS = "SELECT count(*), sum(version)::BIGINT, sum(lane * id)::BIGINT FROM"


def changes(number: int) -> pa.Table:
    dice = np.random.default_rng(number)
    ids = np.where(dice.random(BATCH) < 0.1, dice.integers(0, 100, BATCH), dice.integers(0, ROWS * 11 // 10, BATCH))
    lanes = dice.integers(0, 1000, BATCH)
    columns = {"id": ids, "version": 1 + number * BATCH + np.arange(BATCH), "lane": lanes, "cost": lanes / 8}
    return pa.table(columns | {"note": lanes.astype(str), "op": np.where(dice.random(BATCH) < 0.05, "d", "u")})


def single_rows(cluster: LocalCluster, client: ballpark.Client) -> None:
    for name, sql in {
        "INSERT": "INSERT INTO t (id) VALUES (-1 - {key})",
        "ON CONFLICT": "INSERT INTO t (id) VALUES ({key}) ON CONFLICT (id) DO UPDATE SET cost = t.cost + 1",
        "MERGE": "MERGE INTO t USING (SELECT {key} AS id) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET cost = 1",
    }.items():
        cpu, took = cluster.cpu(), []
        for key in range(0, ROWS, ROWS // SINGLE_ROWS + 1):
            began = time.monotonic()
            client.query(sql.format(key=key)).exact()
            took.append(1000 * (time.monotonic() - began))
        spent = 1000 * (cluster.cpu() - cpu) / len(took)
        print(f"one row by {name}: median {median(took):.0f} ms, worst {max(took):.0f} ms, {spent:.0f} core-ms")
    client.query("DELETE FROM t WHERE id < 0").exact()


def feed(cluster: LocalCluster) -> list[pa.Table]:
    numbers, sent, cpu, began = count(), [], cluster.cpu(), time.monotonic()

    def send(url: str) -> list[float]:
        client, took = ballpark.Client(url, cluster.token), []
        while time.monotonic() < began + SECONDS:
            sent.append(batch := changes(number := next(numbers)))
            time.sleep(max(0, began + (number + 1) * BATCH / PACE - time.monotonic()))
            started = time.monotonic()
            client.load("t", batch, version_column="version", operation_column="op")
            took.append(time.monotonic() - started)
        return took

    with ThreadPoolExecutor() as pool:
        took = [seconds for own in pool.map(send, cluster.urls) for seconds in own]
    rows, spent = len(sent) * BATCH, cluster.cpu() - cpu
    print(f"the feed: {rows / (time.monotonic() - began):,.0f} changes a second, {1e6 * spent / rows:.0f} core-µs each")
    print(f"a batch: median {median(took):.2f} s, worst {max(took):.2f} s")
    return sent


def report_table(cluster: LocalCluster, client: ballpark.Client, when: str) -> None:
    """What a query costs from its start to its exact answer, and what the table takes."""
    costs = []
    for lane in range(7):
        cpu = cluster.cpu()
        client.query(f"SELECT lane % 10, avg(cost) FROM t WHERE lane <> {lane} GROUP BY 1").exact()
        costs.append(cluster.cpu() - cpu)
    [table] = [it for it in cluster.status()["tables"] if it["name"] == "t"]
    usage = subprocess.run(["du", "-sm", cluster.folder / "data"], capture_output=True, text=True, check=False)
    disk = usage.stdout.split()[0]
    size = f"{table['bytes'] >> 20} MiB in {table['segments']} segments, and {disk} MiB on all disks"
    print(f"{when}: {size}; a query takes {median(costs):.2f} core-s at the median, {max(costs):.2f} at worst")


def main() -> None:
    with LocalCluster(f"--workers 3 --coordinators {CLIENTS} --coordinator-flag=--history-seconds=60") as cluster:
        client = ballpark.Client(cluster.urls, cluster.token)
        columns = "i AS id, 0::BIGINT AS version, i % 1000 AS lane, i % 1000 / 8 AS cost, (i % 1000)::TEXT AS note"
        cluster.load("t", f"SELECT {columns} FROM range({ROWS}) r(i)", "--primary-key id")
        single_rows(cluster, client)
        report_table(cluster, client, "before the feed")
        cluster.duckdb.register("sent", pa.concat_tables(feed(cluster)))
        report_table(cluster, client, "straight after")
        newest = "SELECT * FROM sent QUALIFY version = max(version) OVER (PARTITION BY id)"
        kept = f"FROM t ANTI JOIN sent USING (id) UNION ALL SELECT * EXCLUDE op FROM ({newest}) WHERE op = 'u'"
        truth = cluster.duckdb.execute(f"{TOTALS} ({kept})").fetchall()
        held = client.query(f"{TOTALS} t").exact().rows
        assert list(map(tuple, held)) == truth, (held, truth)


if __name__ == "__main__":
    main()
