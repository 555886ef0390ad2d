"""What a correction costs, and whether that grows with its table: `bench_corrections.py 1e8 1e9 [--feed 600]`.

Each size of a table of events gets a cluster. Statements by the events' key are sent one at a time, each for rows of its own, and
the table must end with just the rows and the pallets that they should leave. Bytes are those that all the nodes have written, for
every copy and the catalog. With `--feed`, the first size then takes a batch of upserts each second: 20,000 distinct ids,
nine in ten of them from the last few weeks.
Its disk is watched, and the CPU of some queries is compared before and straight after. The last lines give a verdict on
each target, and it fails if one is missed.
"""

import argparse
import os
import random
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import psutil
from local_cluster import ROOT, LocalCluster

sys.path.insert(0, str(ROOT / "python"))
import ballpark

# A short history lets the disk level off within the feed.
FLAGS = "--workers 4 --layout fixed --coordinator-flag=--history-seconds=30"
MOST_GROWTH = 2
LOADED_AT_ONCE, FILE_ROWS, MOST_FILES_AT_ONCE = 50_000_000, 2_500_000, 20
PALLETS = 10
UPSERTS_A_SECOND, MOST_QUERY_GROWTH = 20_000, 1.5
# A bounded disk levels off: its peak in the last third of the feed is hardly over that of the third before.
MOST_LATE_DISK_GROWTH = 1.1
QUERIES = [
    "SELECT event_type, SUM(revenue), AVG(weight_lb) FROM events GROUP BY 1",
    "SELECT sales_office, SUM(revenue - fuel) FROM events WHERE event_time >= DATE '2026-10-01' GROUP BY 1",
]
# Three years of events, in the order of their ids. Hashes stand for the values that do not compress.
EVENTS = f"""SELECT id AS event_id, 'LK' || (100000000 + id // 7) AS shipment_ref, id // 13 AS quote_id,
    TIMESTAMP '2024-01-01' + to_seconds((id * 94608000.0 / {{rows}})::BIGINT) AS event_time, {PALLETS} AS pallets,
    (20000 ** (hash(id, 1) % 1000 / 1000))::INTEGER AS lane_id, (hash(id, 2) % 40000)::INTEGER AS customer_id,
    ['pickup', 'delivered', 'invoiced'][1 + id % 3] AS event_type, 'office ' || hash(id, 3) % 30 AS sales_office,
    (hash(id, 4) % 43000)::INTEGER AS weight_lb, (hash(id, 5) % 2200)::INTEGER AS billed_miles,
    (hash(id, 6) % 800000 / 100)::DECIMAL(12, 2) AS revenue, (hash(id, 7) % 90000 / 100)::DECIMAL(12, 2) AS fuel
    FROM {{ids}} r(id)"""


@dataclass(frozen=True)
class Kind:
    name: str
    rows: int
    sql: Callable[[list[int]], str]
    # What it adds to the table's rows and to its pallets, for each row.
    adds: tuple[int, int]
    most_seconds: float
    most_bytes: int | None = None


@dataclass(frozen=True)
class Target:
    name: str
    measured: float
    most: float

    def is_met(self) -> bool:
        return self.measured <= self.most


def rebill(ids: list[int]) -> str:
    return f"UPDATE events SET pallets = pallets + 1 WHERE event_id IN ({', '.join(map(str, ids))})"


def void(ids: list[int]) -> str:
    return f"DELETE FROM events WHERE event_id IN ({', '.join(map(str, ids))})"


def add(ids: list[int]) -> str:
    rows = ", ".join(f"({-1 - it}, TIMESTAMP '2026-12-30 12:00:00', {PALLETS})" for it in ids)
    return f"INSERT INTO events (event_id, event_time, pallets) VALUES {rows}"


KINDS = [
    Kind("UPDATE of one row", 1, rebill, (0, 1), 0.05, 1 << 20),
    Kind("DELETE of one row", 1, void, (-1, -PALLETS), 0.05, 1 << 20),
    Kind("INSERT of one row", 1, add, (1, PALLETS), 0.05, 1 << 20),
    Kind("UPDATE of 1,000 scattered rows", 1000, rebill, (0, 1), 0.5),
    Kind("DELETE of 1,000 scattered rows", 1000, void, (-1, -PALLETS), 0.5),
]


def answer(cluster: LocalCluster, sql: str) -> list[list]:
    *_, last = cluster.updates(sql)
    assert last["state"] == "exact", last
    return last["rows"]


def written(cluster: LocalCluster) -> int:
    return sum(psutil.Process(node["pid"]).io_counters().write_bytes for node in cluster.nodes)


def fill(cluster: LocalCluster, rows: int) -> None:
    """DuckDB makes a range on one core. So each load is a folder of files, which are made during the load before."""

    def make(folder: Path, first: int) -> None:
        events = EVENTS.format(rows=rows, ids=f"range({first}, {min(rows, first + FILE_ROWS)})")
        cluster.duckdb.cursor().execute(f"COPY ({events}) TO '{folder}/{first:012}.parquet' (COMPRESSION zstd)")

    def start(first: int) -> tuple[Path, list[Future]]:
        (folder := cluster.folder / f"events-{first}").mkdir()
        starts = range(first, min(rows, first + LOADED_AT_ONCE), FILE_ROWS)
        return folder, [pool.submit(make, folder, it) for it in starts]

    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MOST_FILES_AT_ONCE)) as pool:
        coming = start(0)
        for first in range(0, rows, LOADED_AT_ONCE):
            folder, files = coming
            coming = start(first + LOADED_AT_ONCE)
            for file in files:
                file.result()
            cluster.run("load", "events", folder, "--shard-key", "event_id", "--time-column", "event_time")
            shutil.rmtree(folder)


def measure(cluster: LocalCluster, rows: int, repeats: int, lines: list[str]) -> tuple[list[float], list[Target]]:
    """Each kind's median seconds, and their targets. It adds a row of a table for each to `lines`."""
    ids = iter(random.sample(range(rows), repeats * sum(kind.rows for kind in KINDS)))
    medians, targets, expected = [], [], [rows, rows * PALLETS]
    for kind in KINDS:
        waits, cpu, before = [], cluster.cpu(), written(cluster)
        for _ in range(repeats):
            sql, sent = kind.sql([next(ids) for _ in range(kind.rows)]), time.monotonic()
            answer(cluster, sql)
            waits.append(time.monotonic() - sent)
        cpu, each = (cluster.cpu() - cpu) / repeats, (written(cluster) - before) / repeats
        expected = [total + repeats * kind.rows * more for total, more in zip(expected, kind.adds, strict=True)]
        medians.append(median(waits))
        targets.append(Target(f"{kind.name}, ms", medians[-1] * 1e3, kind.most_seconds * 1e3))
        # The kernel counts no bytes for a file system in memory.
        if kind.most_bytes and each:
            targets.append(Target(f"{kind.name}, KiB", each / 1024, kind.most_bytes / 1024))
        cells = f"{medians[-1] * 1e3:.0f} | {max(waits) * 1e3:.0f} | {cpu * 1e3:.0f} | {round(each / 1024) or 'not measured'}"
        lines.append(f"| {rows:,} | {kind.name} | {cells} |")
        print(lines[-1], flush=True)
    (totals,) = answer(cluster, "SELECT COUNT(*), SUM(pallets) FROM events")
    assert list(map(int, totals)) == expected, (totals, expected)
    return medians, targets


def query_costs(cluster: LocalCluster) -> list[float]:
    """The median core-seconds of each query."""

    def cost(sql: str) -> float:
        before = cluster.cpu()
        answer(cluster, sql)
        return cluster.cpu() - before

    return [median(cost(sql) for _ in range(9)) for sql in QUERIES]


def disk(cluster: LocalCluster) -> int:
    """Of all copies, and with the files that only the history has."""
    total = 0
    for file in cluster.folder.glob("*/**/*.segment"):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def feed(cluster: LocalCluster, rows: int, seconds: int) -> list[Target]:
    answer(cluster, "ALTER TABLE events ADD PRIMARY KEY (event_id)")
    before, cpu, began = query_costs(cluster), cluster.cpu(), time.monotonic()
    age = "CASE WHEN random() < 0.9 THEN LEAST(-ln(1 - random()) / 50, 1) ELSE random() END"
    ids = f"(SELECT DISTINCT ({rows - 1} * (1 - {age}))::BIGINT FROM range({UPSERTS_A_SECOND * 5 // 4}))"
    ids = f"((SELECT id FROM {ids} r(id) ORDER BY random() LIMIT {UPSERTS_A_SECOND}) UNION ALL SELECT {rows} + {{second}})"

    def send(second: int) -> tuple[float, int]:
        """Batches start on the clock, so the wait of one that starts late counts from when it was due."""
        batch = cluster.duckdb.cursor().sql(EVENTS.format(rows=rows, ids=ids.format(second=second))).to_arrow_table()
        time.sleep(max(0, began + second - time.monotonic()))
        ballpark.Client(cluster.url, cluster.token).load("events", batch, upsert=True)
        wait, held = time.monotonic() - began - second, disk(cluster)
        if second % max(1, seconds // 10) == 0:
            print(f"After {second} s the disks hold {held >> 20} MiB.", flush=True)
        return wait, held

    with ThreadPoolExecutor(2) as pool:
        waits, held = zip(*pool.map(send, range(seconds)), strict=True)
    cores = (cluster.cpu() - cpu) / (time.monotonic() - began)
    costs = list(zip(before, query_costs(cluster), strict=True))
    growth = [after / earlier for earlier, after in costs]
    print("The queries' core-seconds went", ", and ".join(f"from {a:.2f} to {b:.2f}" for a, b in costs))
    print(f"A batch took {median(waits):.2f} s at the median and {max(waits):.2f} s at most, on {cores:.2f} cores.")
    ((count, keys, new),) = answer(
        cluster, f"SELECT COUNT(*), COUNT(DISTINCT event_id), COUNT(*) FILTER (WHERE event_id >= {rows}) FROM events"
    )
    assert (count, new) == (keys, seconds), (count, keys, new)
    third = seconds // 3
    return [
        Target("The feed's last batch, s", waits[-1], 2),
        Target("Disk, peak over start", max(held) / held[0], MOST_GROWTH),
        Target("Disk, last third over second", max(held[-third:]) / max(held[third:-third]), MOST_LATE_DISK_GROWTH),
        *(Target(f"Query {at} after the feed, times", it, MOST_QUERY_GROWTH) for at, it in enumerate(growth, 1)),
    ]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sizes", nargs="+", type=lambda text: int(float(text)), help="events, the least first")
    parser.add_argument("--repeats", type=int, default=40, help="statements of each kind")
    parser.add_argument("--feed", type=int, default=0, metavar="SECONDS")
    parser.add_argument("--copies", type=int, default=3)
    options = parser.parse_args()
    lines = ["| Events | Statement | Median, ms | Slowest, ms | CPU, ms | Written, KiB |", "|---|---|---|---|---|---|"]
    targets, least = [], []
    for rows in options.sizes:
        with LocalCluster(f"{FLAGS} --copies {options.copies}") as cluster:
            began = time.monotonic()
            fill(cluster, rows)
            print(f"Loaded in {time.monotonic() - began:.0f} s, into {disk(cluster) >> 20} MiB.", flush=True)
            medians, of_size = measure(cluster, rows, options.repeats, lines)
            if least:
                for kind, small, large in zip(KINDS, least, medians, strict=True):
                    targets.append(Target(f"{kind.name} at {rows:.0e}, times", large / small, MOST_GROWTH))
            else:
                least, targets = medians, of_size + (feed(cluster, rows, options.feed) if options.feed else [])
    print("", *lines, sep="\n")
    for target in targets:
        print(
            f"{'met' if target.is_met() else 'MISSED':6} {target.name}: {target.measured:.4g} (at most {target.most:g})"
        )
    missed = sum(not target.is_met() for target in targets)
    print(f"Verdict: {missed} of {len(targets)} targets missed." if missed else "Verdict: every target is met.")
    return not missed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
