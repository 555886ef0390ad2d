"""What loading costs beside DuckDB's import of the same files: `bench_load.py EVENTS [FLAGS OF cluster up]`.

CPU is that of the client and all nodes. Memory is a process's own, without the files that it maps. It fails if
a copy costs over 5 times what DuckDB's import does.
"""

import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
from local_cluster import LocalCluster

COPIES, TARGET = 2, 5
LAYOUT = "--shard-key quote_id --time-column event_time".split()
CSV_EVENTS = 20_000_000


def duckdb_cpu(files: list[Path]) -> float:
    with TemporaryDirectory() as folder, duckdb.connect(f"{folder}/db", config={"threads": 4}) as database:
        before = time.process_time()
        reader = "read_csv" if files[0].suffix == ".csv" else "read_parquet"
        database.execute(f"CREATE TABLE events AS FROM {reader}(?)", [list(map(str, files))])
        database.execute("CHECKPOINT")
        return time.process_time() - before


def measure(files: list[Path], flags: str) -> float:
    def cpu() -> float:
        return cluster.cpu() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    with LocalCluster(f"--copies {COPIES} {flags}") as cluster, ThreadPoolExecutor() as pool:
        began, before, peaks, together = time.monotonic(), cpu(), {"coordinator": 0, "worker": 0}, 0
        loading = pool.submit(cluster.run, "load", "events", *files, *LAYOUT)
        while not loading.done():
            held = [(node["role"], cluster.memory(node)) for node in cluster.nodes]
            peaks = {role: max(peak, *(size for its, size in held if its == role)) for role, peak in peaks.items()}
            together = max(together, sum(size for _, size in held))
            time.sleep(0.05)
        loading.result()
        seconds, ours, (table,) = time.monotonic() - began, cpu() - before, cluster.status()["tables"]
    theirs = duckdb_cpu(files)
    ratio = ours / COPIES / theirs
    cells = [files[0].suffix[1:], f"{table['rows']:,}", table["segments"], f"{seconds:.1f}", f"{ours:.0f}"]
    cells += [f"{theirs:.0f}", f"{ratio:.2f}", *(f"{size / 1e9:.2f}" for size in (*peaks.values(), together))]
    print("|", " | ".join(map(str, cells)), "|", flush=True)
    return ratio


def main(events: str, flags: str) -> bool:
    with TemporaryDirectory() as folder:
        with LocalCluster("--workers 1") as cluster:
            cluster.run("generate", "--events", events, "--out", folder)
            parquet, csv = sorted(Path(folder).glob("shipment_events/*")), Path(folder, "events.csv")
            cluster.duckdb.read_parquet(list(map(str, parquet))).limit(CSV_EVENTS).write_csv(str(csv))
        print("| Files | Rows | Segments | Seconds | Core-s | DuckDB | Ratio a copy | Coordinator, GB | Worker | All |")
        print("|---" * 10 + "|")
        return max(measure(parquet, flags), measure([csv], flags)) <= TARGET


if __name__ == "__main__":
    sys.exit(0 if main(sys.argv[1], " ".join(sys.argv[2:])) else f"missed: over {TARGET} times DuckDB's CPU")
