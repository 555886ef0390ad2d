"""What a coordinator spends with a catalog of production's size, beside the same with one segment in each partition.

The workers, the partitions and the newest segments are real. The older segments are only listed, by the example
`phantoms`, and the queries rule them out by date. Upkeep takes those for lost, so its thread's time is left out.
"""

import argparse
import itertools
import os
import signal
import subprocess
import time
from datetime import date, timedelta
from pathlib import Path

import psutil
from bench_segments import coordinators_cpu
from local_cluster import BINARY, LocalCluster

PHANTOMS = Path(BINARY).parent / "examples/phantoms"
REPEATS = 20
KINDS = [
    "(hash(i, {n}) % 100000)::INTEGER",
    "(exp(hash(i, {n}) % 1000 / 100) * 9.99)::DECIMAL(12, 2)",
    "'code ' || hash(i, {n}) % 500",
]


def events(rows: int, columns: int) -> str:
    others = ", ".join(f"{KINDS[n % 3].format(n=n)} AS c{n}" for n in range(columns - 2))
    return f"SELECT i AS id, DATE '2026-06-01' + (i % 30)::INTEGER AS day, {others} FROM range({rows}) r(i)"


def coordinator(cluster: LocalCluster) -> dict:
    return next(node for node in cluster.nodes if node["role"] == "coordinator")


def measure(cluster: LocalCluster, small_load: Path) -> None:
    days = (date(2026, 3, 25) + timedelta(number % 60) for number in itertools.count())

    def answer(since: date, **fields) -> dict:
        sql = f"SELECT AVG(c1) FROM events WHERE day >= DATE '{since}'"
        return next(update for update in cluster.updates(sql, **fields) if update["rows"])

    began = time.monotonic()
    token = answer(date(2026, 6, 1), max_step=0.1)["resume"]
    print(f"  the first answer takes {time.monotonic() - began:.2f} s")

    def after_a_load() -> None:
        cluster.run("load", "events", small_load)
        answer(next(days), max_step=0.1)

    works = {
        "a first answer, with a new literal": lambda: answer(next(days), max_step=0.1),
        "a resume": lambda: answer(date(2026, 6, 1), max_step=0.1, resume=token),
        "a small load": lambda: cluster.run("load", "events", small_load),
        "a small load and a first answer": after_a_load,
    }
    for name, work in works.items():
        work()
        before = coordinators_cpu(cluster)[0]
        for _ in range(REPEATS):
            work()
        print(f"  {name} costs {1000 * (coordinators_cpu(cluster)[0] - before) / REPEATS:.0f} ms", flush=True)
    print(f"  it holds {cluster.memory(coordinator(cluster)) >> 20} MiB")


def watch_size(cluster: LocalCluster, small_load: Path, seconds: float) -> None:
    """A quiet cluster: each small load leads to one more checkpoint."""
    sizes = []
    for tick in range(int(4 * seconds)):
        if tick % 80 == 0:
            cluster.run("load", "events", small_load)
        sizes += [size["bytes"] >> 20] if (size := cluster.status().get("catalog_size")) else []
        time.sleep(0.25)
    files = [path.stat().st_size >> 20 for path in cluster.folder.glob("data/catalog-*/**/snap/db")]
    print(f"  the catalog takes {min(sizes, default=0)} to {max(sizes, default=0)} MiB, and etcd's files {files}")


def stop(cluster: LocalCluster) -> None:
    process = psutil.Process(coordinator(cluster)["pid"])
    os.kill(process.pid, signal.SIGKILL)
    while process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
        time.sleep(0.05)


def start(cluster: LocalCluster) -> None:
    began, starts = time.monotonic(), cluster.log(coordinator(cluster)).count('"ready"')
    cluster.manage("start", coordinator(cluster)["name"])
    while cluster.log(coordinator(cluster)).count('"ready"') == starts:
        time.sleep(0.05)
    seconds, cpu = time.monotonic() - began, coordinators_cpu(cluster)[0]
    print(f"  a coordinator serves after {seconds:.1f} s, and {cpu:.1f} core-s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segments", default="400e3")
    parser.add_argument("--bytes", default="60e12")
    parser.add_argument("--columns", type=int, default=60)
    parser.add_argument("--partitions", type=int, default=1024)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--catalog", default="etcd")
    parser.add_argument("--quiet-seconds", type=float, default=0, help="watch its size, with a short history")
    options = parser.parse_args()
    flags = f"--workers {options.workers} --partitions {options.partitions} --copies 2 --catalog {options.catalog}"
    flags += " --coordinator-flag=--history-seconds=15" * bool(options.quiet_seconds)
    with LocalCluster(f"{flags} --layout fixed") as cluster:
        cluster.load("events", events(1200 * options.partitions, options.columns), "--shard-key id --time-column day")
        small_load = cluster.folder / "small.parquet"
        cluster.duckdb.execute(f"COPY ({events(100, options.columns)}) TO '{small_load}'")
        members = [f"127.0.0.1:{node['port']}" for node in cluster.nodes if node["role"] == "catalog"]
        catalog = [cluster.folder / "credentials/catalog", *members] if members else [cluster.folder / "catalog"]
        for is_large in False, True:
            stop(cluster)
            if is_large:
                subprocess.run([PHANTOMS, "events", options.segments, options.bytes, *catalog], check=True)
            print("With production's segments:" if is_large else "With one segment in each partition:")
            start(cluster)
            # The witnesses have yet to be sent the checkpoint, and a load waits for that.
            cluster.run("load", "events", small_load)
            if not options.quiet_seconds:
                measure(cluster, small_load)
            elif is_large:
                watch_size(cluster, small_load, options.quiet_seconds)


if __name__ == "__main__":
    main()
