"""The same data on few workers and on very many, all on this machine: `bench_workers.py EVENTS WORKERS...`.

Partitions follow the data, so little of it leaves most of many workers idle. BALLPARK_PARTITIONS fixes their number.

For each number of workers it prints what the headline costs until it is usable, checks five exact answers against
the generator, cancels a full load, and watches the memory of all nodes. A missed target fails the run.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import mean, median

from local_cluster import LocalCluster

HEADLINE = """SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM shipment_events e
    JOIN carrier_quotes q ON q.quote_id = e.quote_id JOIN tariffs t ON t.tariff_id = q.tariff_id
    WHERE e.event_time >= DATE '2025-07-01' GROUP BY e.lane_id"""
WARM_UPS, RUNS = 5, 15
CANCELLED = 200
#: A worker has forgotten its queries by then.
IDLE_SECONDS = 35
MIB = 1 << 20


def cores(cluster: LocalCluster, seconds: float) -> float:
    before, began = cluster.cpu(), time.monotonic()
    time.sleep(seconds)
    return (cluster.cpu() - before) / (time.monotonic() - began)


def to_usable(cluster: LocalCluster, runs: int) -> tuple[float, float]:
    """The mean of core-seconds, since a process's are counted in hundredths, and the median of seconds."""
    before = cluster.cpu()
    ends = [list(cluster.updates(HEADLINE, until=0.01, max_rows=200))[-1] for _ in range(runs)]
    assert all(end["state"] in ("stopped", "exact") for end in ends), ends
    return (cluster.cpu() - before) / runs, median(end["elapsed_ms"] for end in ends) / 1000


def cancel(cluster: LocalCluster) -> tuple[float, float]:
    """The cores in use under a full load, and in the second from two seconds after its clients hung up."""
    streams = [cluster.updates(HEADLINE, max_step=0.01, max_rows=20) for _ in range(CANCELLED)]
    with ThreadPoolExecutor(CANCELLED) as pool:
        list(pool.map(next, streams))
    busy = cores(cluster, 2)
    sent = time.monotonic()
    for stream in streams:
        stream.close()
    time.sleep(max(0, sent + 2 - time.monotonic()))
    return busy, cores(cluster, 1)


def watch_memory(cluster: LocalCluster, done: threading.Event) -> int:
    peak = 0
    while not done.wait(1):
        peak = max(peak, sum(cluster.memory(node) or 0 for node in cluster.nodes))
    return peak


def measure(events: str, workers: int) -> tuple[float, dict[str, bool]]:
    """The headline's core-seconds to usable, and whether each target is met."""
    flags = f"--workers {workers} --hosts {min(workers, 100)} --copies 2 --layout fixed"
    done = threading.Event()
    with LocalCluster(flags) as cluster, ThreadPoolExecutor(1) as watcher:
        peak = watcher.submit(watch_memory, cluster, done)
        try:
            cluster.run("generate", "--events", events)
            cold = to_usable(cluster, 1)[1]
            to_usable(cluster, WARM_UPS)
            cpu, seconds = to_usable(cluster, RUNS)
            print(f"{workers} workers: usable in {seconds:.2f} s ({cold:.2f} s cold) for {cpu:.2f} core-s", flush=True)
            status = cluster.status()
            print(f"  {status['partitions']} partitions, on {sum(it['segments'] > 0 for it in status['workers'])} workers")
            cluster.run("verify", "--events", events)
            busy, after = cancel(cluster)
            print(f"  exact answers are right; {busy:.1f} cores busy, and {after:.2f} from 2 s after a cancel", flush=True)
        finally:
            done.set()
        time.sleep(IDLE_SECONDS)
        held = [cluster.memory(node) / MIB for node in cluster.nodes if node["role"] == "worker"]
        print(f"  all nodes held {peak.result() / MIB:.0f} MiB at most, and use {cores(cluster, 3):.2f} cores when idle")
        print(f"  an idle worker holds {mean(held):.0f} MiB, and {max(held):.0f} at most", flush=True)
    return cpu, {"cancel": after < 0.5, "memory": peak.result() < 64 << 30, "idle memory": mean(held) * MIB < 40e6}


if __name__ == "__main__":
    events, *sizes = sys.argv[1:]
    costs, verdicts = zip(*(measure(events, int(workers)) for workers in sizes))
    print(f"CPU to usable grew {costs[-1] / costs[0]:.2f}x")
    missed = {target for verdict in verdicts for target, is_met in verdict.items() if not is_met}
    missed |= {"growth"} if costs[-1] > 1.5 * costs[0] else set()
    sys.exit(f"missed: {', '.join(sorted(missed))}" if missed else 0)
