"""What one user's burst costs that user, another analyst and a writer: `bench_bursts.py EVENTS SIZE...`.

Each burst is so many headlines at once. Until the last has ended, another user keeps three in flight, and the first
keeps inserting rows. It fails if either of those is refused.
"""

import json
import math
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor

from bench_rounds import QUERIES
from local_cluster import BINARY, LocalCluster

DASHBOARD = 3


def wait(cluster: LocalCluster, token: str, sql: str) -> float:
    """The seconds until it is usable, or infinity if it is refused."""
    body = json.dumps({"sql": sql, "until": 0.01, "max_rows": 20}).encode()
    request = urllib.request.Request(cluster.url + "/v1/query", body, {"Authorization": f"Bearer {token}"})
    began = time.monotonic()
    try:
        with urllib.request.urlopen(request) as reply:
            last = json.loads(reply.readlines()[-1])
    except urllib.error.HTTPError as error:
        if error.code != 429:
            raise
        return math.inf
    assert last["state"] in ("stopped", "exact"), last
    return time.monotonic() - began


def report(name: str, waits: list[float]) -> int:
    """Returns how many were refused."""
    served, refused = sorted(filter(math.isfinite, waits)) or [math.inf], waits.count(math.inf)
    p50, p99 = (served[int(share * len(served))] for share in (0.5, 0.99))
    print(f"  {name:<10} {len(waits):5} asked, {refused:5} refused, p50 {p50:6.2f} s, p99 {p99:6.2f} s", flush=True)
    return refused


def burst(cluster: LocalCluster, other: str, size: int) -> int:
    def meanwhile(token: str, sql: str, queries: list[Future[float]]) -> list[float]:
        waits = []
        while len(queries) < size or not all(query.done() for query in queries):
            waits.append(wait(cluster, token, sql))
            time.sleep(0.5)
        return waits

    print(f"a burst of {size}")
    with ThreadPoolExecutor(size + DASHBOARD + 1) as pool:
        queries: list[Future[float]] = []
        others = [pool.submit(meanwhile, other, QUERIES["headline"], queries) for _ in range(DASHBOARD)]
        writes = pool.submit(meanwhile, cluster.token, "INSERT INTO log VALUES (1)", queries)
        queries += [pool.submit(wait, cluster, cluster.token, QUERIES["headline"]) for _ in range(size)]
    report("the burst", [query.result() for query in queries])
    return report("another", [it for one in others for it in one.result()]) + report("writes", writes.result())


def main(events: str, *sizes: str) -> int:
    with LocalCluster("--workers 3 --copies 2 --layout fixed") as cluster:
        issue = [BINARY, "token", "--file", cluster.folder / "credentials/tokens", "ada"]
        other = subprocess.check_output(issue, text=True).strip()
        cluster.run("generate", "--events", events)
        wait(cluster, cluster.token, "CREATE TABLE log (id BIGINT)")
        wait(cluster, other, QUERIES["headline"])
        refused = 0
        for size in sizes:
            # A coordinator remembers the last burst for some seconds.
            time.sleep(11)
            refused += burst(cluster, other, int(size))
        return refused


if __name__ == "__main__":
    sys.exit("others were refused" if main(*sys.argv[1:]) else 0)
