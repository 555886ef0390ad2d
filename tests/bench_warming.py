"""What the headline costs once some readers are lost, and their partitions' other holders take over: `bench_warming.py --help`."""

import argparse
import os
import shutil
import signal
import subprocess
import time

from bench_cold import QUERIES
from local_cluster import BINARY, LocalCluster

HEADLINE = QUERIES["headline"].replace("2025-07-01", "2000-01-01")
LAYOUTS = {
    "shipment_events": "--shard-key event_id --time-column event_time",
    "carrier_quotes": "--shard-key quote_id --time-column quoted_at",
    "tariffs": "--shard-key tariff_id",
}


def load(cluster: LocalCluster, events: str) -> None:
    files = cluster.folder / "files"
    subprocess.run([BINARY, "generate", "--events", events, "--out", files], check=True, stdout=subprocess.DEVNULL)
    for table, flags in LAYOUTS.items():
        cluster.run("load", table, *sorted((files / table).iterdir()), *flags.split())
    shutil.rmtree(files)
    cluster.run("query", "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipment_events")


def ask(cluster: LocalCluster, name: str) -> None:
    began, before = time.monotonic(), cluster.cpu()
    *_, last = cluster.updates(HEADLINE, until=0.25, max_rows=20)
    assert last["state"] == "stopped", last
    took, answered, earlier = time.monotonic() - began, cluster.cpu(), 0.0
    while cluster.cpu() - earlier > 0.3:
        earlier = cluster.cpu()
        time.sleep(1.5)
    print(
        f"{name:24}{took:6.2f} s{answered - before:8.2f} core-s, and {cluster.cpu() - answered:6.2f} afterwards",
        flush=True,
    )


def bench(cluster: LocalCluster, lost: int) -> None:
    for name in ("laying out", "laid out", "warm", "warm"):
        ask(cluster, name)
    gone = [node for node in cluster.nodes if node["role"] == "worker"][:lost]
    for node in gone:
        os.kill(node["pid"], signal.SIGKILL)
        cluster.nodes.remove(node)
    for name in ("first after the loss", "second"):
        ask(cluster, name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", default="80e6", help="over a million for each partition")
    parser.add_argument("--cluster", default="--workers 36 --copies 3 --partitions 64", help="for `cluster up`")
    parser.add_argument("--lost", type=int, default=2, help="fewer than the copies")
    options = parser.parse_args()
    os.environ["BALLPARK_REPLICATED_ROWS"] = "1000000"
    with LocalCluster(options.cluster) as cluster:
        load(cluster, options.events)
        bench(cluster, options.lost)
