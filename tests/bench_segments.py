"""Whether a cluster with a large catalog outlives a coordinator, under the 200 analysts.

It makes on one machine what only billions of rows otherwise do: 90,000 segments, a compaction that keeps making
new snapshots, and a backlog of runs to exact on many of those. The segments are small, and older than the analysts
ask for, so they burden the coordinators more than the workers. Only the backlog reads them.

Compaction waits for room, so it is held back, and then paced, by the size of the disk. That takes a mount, and so
root: `unshare --mount python tests/bench_segments.py`.

It fails if any query does. The analysts' report has the waits.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import date, timedelta
from http.client import HTTPException
from pathlib import Path

import psutil
from local_cluster import BINARY, LocalCluster

# One more would do: a load with fewer rows is not cut into partitions.
ARCHIVE_ROWS = 263_000
VICTIM = "coordinator-1"
DEAD_SECONDS = 15
REPEATS = 20
ANALYSTS = 200
SILENCE = 1.5
WHOLE_TABLE = "SELECT AVG(weight_lb) FROM shipment_events"


class Disk:
    """A file system whose room beyond the reserve, which is a fifth of it, is kept at `room` bytes."""

    def __init__(self) -> None:
        self.folder, self.room = Path(tempfile.mkdtemp()), -(64 << 20)
        subprocess.run(["mount", "-t", "tmpfs", "disk", self.folder], check=True)
        # So that a fifth of the disk is enough for any load.
        subprocess.run(["fallocate", "--length", "3G", self.folder / "ballast"], check=True)
        threading.Thread(target=self._resize, daemon=True).start()

    def _resize(self) -> None:
        while True:
            size = (shutil.disk_usage(self.folder).used + self.room) * 5 // 4
            subprocess.run(["mount", "-o", f"remount,size={size}", self.folder], check=True)
            time.sleep(0.1)


def load_archive(cluster: LocalCluster, loads: int) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        cluster.run("generate", "--events", str(ARCHIVE_ROWS), "--out", scratch)

        def load(number: int) -> None:
            file = f"{scratch}/{number}.parquet"
            older = f"event_time - INTERVAL 10 YEARS AS event_time, 1e9::BIGINT * {number + 1} + event_id // 8 AS quote_id"
            rows = f"SELECT * REPLACE ({older}) FROM '{scratch}/shipment_events/*.parquet'"
            cluster.duckdb.cursor().execute(f"COPY ({rows}) TO '{file}'")
            cluster.run("load", "shipment_events", file)
            os.remove(file)

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(load, range(loads)))


def run_on_to_exact(cluster: LocalCluster, number: int, over: threading.Event) -> None:
    """One query of the backlog after another. As the contract allows, it moves on after each silence, and at once."""
    request = {"sql": WHOLE_TABLE}
    over.wait(2 * number)
    for url in itertools.islice(itertools.cycle(cluster.urls), number, None):
        if over.wait(0.02):
            return
        headers = {"Authorization": f"Bearer {cluster.token}"}
        sending = urllib.request.Request(url + "/v1/query", json.dumps(request).encode(), headers)
        with suppress(OSError, HTTPException, ValueError), urllib.request.urlopen(sending, timeout=SILENCE) as reply:
            for update in itertools.takewhile(lambda _: not over.is_set(), map(json.loads, reply)):
                request["resume"] = update["resume"] if update["state"] != "exact" else None


def describe(cluster: LocalCluster) -> str:
    status = cluster.status()
    return f"{sum(table['segments'] for table in status['tables'])} segments at snapshot {status['snapshot']}"


def coordinators_cpu(cluster: LocalCluster) -> tuple[float, float]:
    """Their seconds, apart from upkeep and for it."""
    coordinators = [psutil.Process(node["pid"]) for node in cluster.nodes if node["role"] == "coordinator"]
    upkeep = 0
    for process in coordinators:
        for thread in process.threads():
            with suppress(OSError):
                name = Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text().strip()
                upkeep += (thread.user_time + thread.system_time) * (name == "upkeep")
    return sum(sum(process.cpu_times()[:2]) for process in coordinators) - upkeep, upkeep


def measure_costs(cluster: LocalCluster) -> None:
    """What the coordinators spend on one piece of work, beyond upkeep and what they spend idle."""
    recent = "SELECT lane_id, AVG(revenue) FROM shipment_events WHERE event_time >= DATE '2025-07-01' GROUP BY 1"

    def first_answer(sql: str = recent, **fields) -> dict:
        return next(update for update in cluster.updates(sql, max_rows=20, **fields) if update["rows"])

    token, parts = first_answer()["resume"], iter(range(1000))
    days = (date(2014, 1, 1) + timedelta(number) for number in itertools.count())
    works = {
        "a first answer": first_answer,
        "a resume": lambda: first_answer(resume=token),
        "a first answer from most segments": lambda: first_answer(f"{WHOLE_TABLE} WHERE event_time > DATE '{next(days)}'"),
        "a small load of each table": lambda: cluster.run("generate", "--events", "1e5", "--part", f"{next(parts)}/1000"),
    }
    first_answer(WHOLE_TABLE)
    before = coordinators_cpu(cluster)
    time.sleep(20)
    idle, upkeep = ((now - then) / 20 for now, then in zip(coordinators_cpu(cluster), before))
    print(f"when idle, the coordinators use {upkeep:.3f} cores for upkeep, and {idle:.3f} besides")
    for name, work in works.items():
        (before, _), began = coordinators_cpu(cluster), time.monotonic()
        for _ in range(REPEATS):
            work()
        spent = coordinators_cpu(cluster)[0] - before - idle * (time.monotonic() - began)
        print(f"{name} costs them {1000 * spent / REPEATS:.0f} ms")

    # The streams stay open until all have begun.
    streams, began = [cluster.updates(WHOLE_TABLE) for _ in range(ANALYSTS)], time.monotonic()
    with ThreadPoolExecutor(ANALYSTS) as pool:
        list(pool.map(next, streams))
    print(f"in a burst, the last first line came after {time.monotonic() - began:.2f} s")


def kill_a_coordinator(cluster: LocalCluster) -> None:
    print(f"killing {VICTIM}, with {describe(cluster)}")
    os.kill(next(node["pid"] for node in cluster.nodes if node["name"] == VICTIM), signal.SIGKILL)
    time.sleep(DEAD_SECONDS)
    began, starts = time.monotonic(), cluster.log({"name": VICTIM}).count('"ready"')
    cluster.manage("start", VICTIM)
    while cluster.log({"name": VICTIM}).count('"ready"') == starts and time.monotonic() - began < 60:
        time.sleep(0.1)
    print(f"{VICTIM} was started again, and served after {time.monotonic() - began:.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segments", type=int, default=90_000)
    parser.add_argument("--partitions", type=int, default=512)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--events", default="4e6", help="how many the queries can see")
    parser.add_argument("--room", type=int, default=6, help="the MiB that compaction finds at each look")
    parser.add_argument("--backlog", type=int, default=85, help="how many queries run on to exact, in the end")
    parser.add_argument("--kill-at", type=int, default=180, help="in seconds of the analysts' work")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--costs", action="store_true", help="only measure what single pieces of work cost")
    parser.add_argument("--logs", type=Path, help="where to keep the nodes' logs")
    options = parser.parse_args()
    disk = Disk()
    tempfile.tempdir = str(disk.folder)
    flags = f"--workers {options.workers} --partitions {options.partitions} --coordinators 3 --catalog etcd"
    with LocalCluster(flags) as cluster:
        began = time.monotonic()
        cluster.run("generate", "--events", options.events)
        load_archive(cluster, options.segments // options.partitions)
        print(f"loaded in {time.monotonic() - began:.0f} s: {describe(cluster)}")
        if options.costs:
            measure_costs(cluster)
            return kill_a_coordinator(cluster)
        disk.room = options.room << 20
        environment = {**os.environ, "BALLPARK_URL": ",".join(cluster.urls), "BALLPARK_TOKEN": cluster.token}
        command = [os.environ.get("BALLPARK_ANALYSTS", BINARY), "analysts", "--literals=2", "--seed=2"]
        command += [f"--seconds={options.seconds}", "--exact-time-out=120"]
        over = threading.Event()
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as analysts:
            for line in analysts.stdout:
                print(line, end="")
                if "analysts start work" in line:
                    threading.Timer(options.kill_at, kill_a_coordinator, [cluster]).start()
                    for number in range(options.backlog):
                        threading.Thread(target=run_on_to_exact, args=[cluster, number, over], daemon=True).start()
                if "By the engine's word" in line:
                    over.set()
        if options.logs:
            shutil.copytree(cluster.folder / "logs", options.logs, dirs_exist_ok=True)
        return analysts.returncode


if __name__ == "__main__":
    raise SystemExit(main())
