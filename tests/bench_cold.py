"""What one query reads from a cold disk: `bench_cold.py --help`. It needs root.

The cluster gets a block device of its own, a loop over a file under TMPDIR, so that the device's counters are its alone.
The device is capped like a small cloud disk. Before each cold run every segment is evicted, mapped or not, and the run
is refused unless `fincore` then finds none of their bytes in memory.

Each query is run
  restarted  on new processes, which must also open segments, index lookups and search for outliers;
  evicted    on processes that have seen the query before, as on a cluster whose data is far larger than its memory;
  warm       with all that it reads in memory.

The bytes that a run *uses* are its share of the rows, times the bytes of their columns. Those are measured by a cold run
to exact with the same binary, whose figure is shown too, beside the size of all the tables.
"""

import argparse
import ctypes
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import BINARY, LocalCluster

SINCE = "e.event_time >= DATE '2025-07-01'"
QUOTES = "shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id"
QUERIES = {
    "one table": f"SELECT lane_id, SUM(revenue) FROM shipment_events e WHERE {SINCE} GROUP BY 1",
    "by month": f"""SELECT date_trunc('month', event_time), SUM(revenue), COUNT(*) FROM shipment_events e
        WHERE {SINCE} AND event_type = 'delivered' GROUP BY 1""",
    "headline": f"""SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee)
        FROM {QUOTES} JOIN tariffs t ON t.tariff_id = q.tariff_id WHERE {SINCE} GROUP BY 1""",
}
LAYOUTS = {
    "shipment_events": "--shard-key quote_id --time-column event_time",
    "carrier_quotes": "--shard-key quote_id --time-column quoted_at",
    "tariffs": "--shard-key tariff_id",
}
SUFFIXES = (".segment", ".cached", ".side")
MIB = 1 << 20
PROCESS_MADVISE, MADV_PAGEOUT = 440, 21


def run(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Disk:
    def __init__(self, device: str, group: Path) -> None:
        self.settings, self.group = Path("/sys/block", Path(device).name), group

    def cap(self, iops: int, mib_a_second: int, nodes: list[dict]) -> None:
        number = (self.settings / "dev").read_text().strip()
        if (self.group / "io.max").exists():
            (self.group / "io.max").write_text(f"{number} riops={iops} rbps={mib_a_second * MIB}")
        else:
            (self.group / "blkio.throttle.read_iops_device").write_text(f"{number} {iops}")
            (self.group / "blkio.throttle.read_bps_device").write_text(f"{number} {mib_a_second * MIB}")
        for node in nodes:
            (self.group / "cgroup.procs").write_text(str(node["pid"]))

    def reads(self) -> tuple[int, float]:
        """Requests, counted before the kernel merges any, and MiB."""
        requests, merged, sectors = map(int, (self.settings / "stat").read_text().split()[:3])
        return requests + merged, sectors * 512 / MIB


@contextmanager
def own_disk(read_ahead_kb: int) -> Iterator[Disk]:
    """Temporary files lie on it meanwhile."""
    with tempfile.TemporaryDirectory(prefix="ballpark-") as folder:
        image, mount, groups = Path(folder, "image"), Path(folder, "mount"), Path("/sys/fs/cgroup")
        group = (groups / "blkio" if (groups / "blkio").exists() else groups) / Path(folder).name
        run("truncate", "--size=1T", image)
        run("mkfs.ext4", "-q", "-T", "largefile", "-J", "size=64", "-E", "lazy_itable_init,lazy_journal_init", image)
        run("mount", "--mkdir", "-o", "loop,discard,noinit_itable", image, mount)
        group.mkdir()
        disk = Disk(run("findmnt", "--noheadings", "--output=SOURCE", mount), group)
        read_ahead = disk.settings / "queue/read_ahead_kb"
        usual = read_ahead.read_text()
        try:
            read_ahead.write_text(str(read_ahead_kb))
            tempfile.tempdir = str(mount)
            yield disk
        finally:
            tempfile.tempdir = None
            read_ahead.write_text(usual)
            run("umount", "--lazy", mount)
            group.rmdir()


def segments(cluster: LocalCluster) -> list[Path]:
    return [path for suffix in SUFFIXES for path in cluster.folder.rglob(f"*{suffix}")]


def unmap(pid: int) -> None:
    """Dropping the page cache spares what a process has mapped."""
    process, libc = os.pidfd_open(pid), ctypes.CDLL(None)
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if line.endswith(SUFFIXES):
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            span = (ctypes.c_size_t * 2)(start, end - start)
            libc.syscall(PROCESS_MADVISE, process, span, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
    os.close(process)


def evict(cluster: LocalCluster) -> None:
    for _ in range(10):
        for node in cluster.nodes:
            unmap(node["pid"])
        for path in segments(cluster):
            with path.open() as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if not any(map(int, run("fincore", "--bytes", "--noheadings", "--output=RES", *segments(cluster)).split())):
            return
    raise SystemExit("Some segments stay in memory, so the run would not be cold.")


def major_faults(cluster: LocalCluster) -> int:
    return sum(int(Path(f"/proc/{node['pid']}/stat").read_text().split(") ")[1].split()[9]) for node in cluster.nodes)


def measure(cluster: LocalCluster, disk: Disk, sql: str, **fields) -> dict[str, float]:
    def counters() -> list[float]:
        return [time.monotonic(), cluster.cpu(), *disk.reads(), major_faults(cluster)]

    before = counters()
    *_, last = cluster.updates(sql, without=["focus"], **fields)
    assert last["state"] in ("stopped", "exact"), json.dumps(last)[:999]
    spent = (now - then for now, then in zip(counters(), before))
    return {"share": min(last["inputs"].values()), **dict(zip(["s", "core-s", "requests", "MiB", "faults"], spent))}


def report(name: str, runs: list[dict[str, float]], whole_mib: float) -> None:
    it = {key: statistics.median(one[key] for one in runs) for key in runs[0]}
    print(
        f"  {name:<10}{it['share']:>7.1%}{it['s']:>8.2f}{it['core-s']:>8.2f}{it['MiB']:>9.1f}{it['requests']:>10.0f}"
        f"{it['faults']:>8.0f}{it['MiB'] / (it['share'] * whole_mib):>10.2f}",
        flush=True,
    )


def load(cluster: LocalCluster, options: argparse.Namespace) -> None:
    files = cluster.folder / "files"
    run(BINARY, "generate", "--events", options.events, "--out", files, *["--wide"] * options.wide)
    for table, flags in LAYOUTS.items():
        flags = flags.replace("--shard-key quote_id", "") if options.at_random else flags
        if options.side_files and table == "shipment_events":
            flags = flags.replace("quote_id", "event_id")
        cluster.run("load", table, *sorted((files / table).iterdir()), *flags.split())
    shutil.rmtree(files)
    settle(cluster)
    if options.side_files:
        list(cluster.updates(QUERIES["headline"], until=0.5))
        settle(cluster)


def settle(cluster: LocalCluster) -> None:
    before = -1.0
    while cluster.cpu() - before > 0.3:
        before = cluster.cpu()
        time.sleep(3)


def bench(cluster: LocalCluster, disk: Disk, options: argparse.Namespace) -> None:
    print(f"{len(segments(cluster))} segments, {sum(it.stat().st_size for it in segments(cluster)) / MIB:.0f} MiB")
    for name, sql in QUERIES.items():
        if options.at_random and "JOIN" in sql:
            continue

        def cold(**fields) -> dict[str, float]:
            evict(cluster)
            # A seed fixes an order that is the query's own.
            return measure(cluster, disk, sql, **fields | ({"seed": None} if options.shared else {}))

        updates = cluster.updates(sql, seed=0, max_step=options.share / 2, without=["focus"])
        until = next(it["relative_error"] for it in updates if min(it["inputs"].values(), default=0) >= options.share)
        updates.close()
        cluster.manage("down")
        cluster.manage("up")
        disk.cap(options.iops, options.mib_a_second, cluster.nodes)
        restarted = cold(seed=0, until=until)
        evicted = [cold(seed=seed, until=until) for seed in range(1, 4)]
        exact = cold(seed=0)
        warm = [measure(cluster, disk, sql, seed=seed, until=until) for seed in range(1, 10)]
        print(f"{name:<12}   rows       s  core-s      MiB  requests  faults  of those used")
        for kind, runs in {"restarted": [restarted], "evicted": evicted, "warm": warm, "to exact": [exact]}.items():
            report(kind, runs, exact["MiB"])


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--events", default="100e6")
    parser.add_argument("--wide", action="store_true", help="rows of 60 columns and 1.4 KB")
    parser.add_argument("--at-random", action="store_true", help="no shard key, and so no joins")
    parser.add_argument("--side-files", action="store_true", help="events by their own key, with the quotes beside them")
    parser.add_argument("--shared", action="store_true", help="keep each partition with one holder")
    parser.add_argument("--share", type=float, default=0.08, help="about how much of its rows a run reads")
    parser.add_argument("--read-ahead-kb", type=int, default=128)
    parser.add_argument("--iops", type=int, default=3000)
    parser.add_argument("--mib-a-second", type=int, default=250)
    parser.add_argument("--cluster", default="--workers 2 --copies 1 --partitions 4", help="for `cluster up`")
    return parser.parse_args()


if __name__ == "__main__":
    options = parse()
    if options.side_files:
        os.environ.update(BALLPARK_LAYOUT="auto", BALLPARK_REPLICATED_ROWS="1000000")
    os.environ.setdefault("BALLPARK_LAYOUT", "fixed")
    os.environ["BALLPARK_SHARE_READS"] = str(options.shared).lower()
    with own_disk(options.read_ahead_kb) as disk, LocalCluster(options.cluster) as cluster:
        load(cluster, options)
        bench(cluster, disk, options)
