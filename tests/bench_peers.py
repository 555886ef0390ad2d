"""How often healthy workers are taken for down or slow under the analysts' load: `bench_peers.py --help`."""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter

import psutil
from local_cluster import BINARY, ROOT, LocalCluster

SIGNS = ("node fell silent", "many nodes answer late", "gets a stand-in", "gets a spare")


def count_signs(cluster: LocalCluster) -> dict[str, int]:
    logs = "".join(cluster.log(node) for node in cluster.nodes)
    return {sign: logs.count(sign) for sign in SIGNS}


def count_verdicts(cluster: LocalCluster) -> Counter[tuple[str, str, str]]:
    """By the worker, its finding, and whose word it is."""
    lines = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "node is slow" in line]
    return Counter(
        (it["address"], it["finding"], "told" if it["is_hearsay"] else "seen") for it in map(json.loads, lines)
    )


def count_connections(cluster: LocalCluster) -> int:
    return sum(len(psutil.Process(node["pid"]).net_connections()) - 1 for node in cluster.nodes) // 2


def bench(cluster: LocalCluster, options: argparse.Namespace) -> None:
    cluster.run("generate", "--events", options.events)
    workers = [str(node["pid"]) for node in cluster.nodes if node["role"] == "worker"]
    environment = {**os.environ, "BALLPARK_URL": ",".join(cluster.urls), "BALLPARK_TOKEN": cluster.token}
    before, cpu, up, connections = count_signs(cluster), cluster.cpu(), [], 0
    command = [BINARY, "analysts", "--seed=1", "--literals=1", *options.analysts.split()]
    with subprocess.Popen([sys.executable, ROOT / "scripts/slow-down", *workers[: options.slow]]) as slowing:
        with subprocess.Popen(command, env=environment) as analysts:
            while analysts.poll() is None:
                up.append(sum(worker["up"] for worker in cluster.status()["workers"]))
                if len(up) % 5 == 0:
                    connections = max(connections, count_connections(cluster))
                time.sleep(2)
        slowing.terminate()
    print({sign: count - before[sign] for sign, count in count_signs(cluster).items()})
    print(dict(count_verdicts(cluster)))
    short = sum(it < len(workers) for it in up)
    print(f"{short} of {len(up)} readings had a worker down, and the worst had {min(up)} up")
    print(f"{cluster.cpu() - cpu:.0f} core-s, and at most {connections} connections")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", default="8e6")
    parser.add_argument("--cluster", default="--workers 48 --copies 3 --partitions 128", help="for `cluster up`")
    parser.add_argument("--analysts", default="--analysts 100 --seconds 40", help="for `ballpark analysts`")
    parser.add_argument("--slow", type=int, default=0, help="so many workers run ten times slower")
    options = parser.parse_args()
    os.environ["BALLPARK_REPLICATED_ROWS"] = "100000"
    with LocalCluster(options.cluster) as cluster:
        bench(cluster, options)
