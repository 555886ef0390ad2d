"""What a cold cluster spends until it is warm: `bench_laying_out.py EVENTS WORKERS PARTITIONS`.

The quotes count as too large for one worker, and the events are dealt. The workers start with no side files, and each of
two questions is asked once, to a rough answer. It prints how long that took, and then the time and the CPU until the
workers are idle. The first question only has the events dealt. The second, the headline, has the join laid out too.

With `--slow`, one worker is stopped for nine tenths of the time.
"""

import argparse
import os
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from bench_workers import HEADLINE, cores
from local_cluster import LocalCluster

TAKINGS = "SELECT lane_id, SUM(revenue) FROM shipment_events WHERE event_time >= DATE '2025-07-01' GROUP BY 1"
LAYOUTS = {
    "shipment_events": "--shard-key=event_id --time-column=event_time",
    "carrier_quotes": "--shard-key=quote_id --time-column=quoted_at",
    "tariffs": "--shard-key=tariff_id",
}
IDLE_CORES = 0.3


@contextmanager
def slowed(pids: list[int]) -> Iterator[None]:
    def stop_and_go() -> None:
        while not done.wait(0.02):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.18)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    done = threading.Event()
    (thread := threading.Thread(target=stop_and_go)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def warm_up(cluster: LocalCluster, name: str, sql: str) -> None:
    cpu, began = cluster.cpu(), time.monotonic()
    *_, last = cluster.updates(sql, until=0.25, max_rows=20)
    assert last["state"] == "stopped", last
    answered, answered_cpu = time.monotonic(), cluster.cpu()
    idle = 0
    while idle < 6:
        idle = idle + 1 if cores(cluster, 0.5) < IDLE_CORES else 0
    print(
        f"{name}: answered in {answered - began:.2f} s for {answered_cpu - cpu:.1f} core-s;",
        f"idle after {time.monotonic() - 3 - began:.1f} s and {cluster.cpu() - cpu:.1f} core-s",
    )
    *_, shown = cluster.updates("SHOW PROJECTIONS")
    print(*(f"  {row[0]}: {row[1]}, {row[2]} rows, {row[3]} bytes" for row in shown["rows"]), sep="\n", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("events", "workers", "partitions"):
        parser.add_argument(name, type=lambda text: int(float(text)))
    parser.add_argument("--slow", action="store_true")
    options = parser.parse_args()
    limits = f"--coordinator-flag=--replicated-rows={options.events // 100} --worker-flag=--memory=8192"
    with LocalCluster(f"--workers {options.workers} --partitions {options.partitions} {limits}") as cluster:
        cluster.run("generate", "--events", str(options.events), "--out", cluster.folder / "rows")
        for table, layout in LAYOUTS.items():
            cluster.run("load", table, *(cluster.folder / "rows" / table).glob("*.parquet"), *layout.split())
        shutil.rmtree(cluster.folder / "rows")
        list(cluster.updates("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipment_events"))
        workers = [node["pid"] for node in cluster.nodes if node["role"] == "worker"]
        with slowed(workers[: options.slow]):
            warm_up(cluster, "dealing", TAKINGS)
            warm_up(cluster, "laying out", HEADLINE)


if __name__ == "__main__":
    main()
