"""What earlier versions cost the present, and how a backup in a bucket scales with the workers.

python tests/bench_versions.py feed --keep 86400     # and again with --keep 0
python tests/bench_versions.py bucket --workers 4
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "defects"))

from harness import Cluster
from mock_store import mock_bucket
from werkzeug.wrappers import Request

ROWS = "SELECT i AS id, i % 100 AS lane, (hash(i) % 100000)::BIGINT AS fee FROM range({}) t(i)"
QUESTION = "SELECT lane, AVG(fee) FROM t {} GROUP BY 1"


def core_seconds(cluster: Cluster, name: str) -> float:
    fields = Path(f"/proc/{cluster.nodes[name]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def median_ms(cluster: Cluster, sql: str, runs: int) -> float:
    def once() -> float:
        began = time.perf_counter()
        cluster.sql(sql)
        return 1000 * (time.perf_counter() - began)

    return round(statistics.median(once() for _ in range(runs)), 1)


def feed(folder: Path, writes: int, keep: int) -> dict[str, object]:
    """A day's small writes as fast as they go, and then the costs on a quiet cluster."""
    flags = f"--coordinator-flag=--history-seconds=5 --coordinator-flag=--versions-seconds={keep}"
    cluster = Cluster(folder, f"--workers 3 --layout fixed {flags}")
    try:
        cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
        first, began = cluster.last("SELECT 1")["snapshot"], time.monotonic()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(cluster.sql, (f"INSERT INTO t VALUES ({-n}, 1, 1)" for n in range(writes))))
        found: dict[str, object] = {"writing_s": round(time.monotonic() - began)}
        time.sleep(25)
        before = {name: core_seconds(cluster, name) for name in cluster.nodes}
        time.sleep(10)
        found["idle_cores"] = {
            name: round((core_seconds(cluster, name) - then) / 10, 3) for name, then in before.items()
        }
        status = json.load(cluster.http("GET", "/v1/status"))
        found |= {
            "versions": len(cluster.sql("DESCRIBE HISTORY t")),
            "checkpoint_bytes": max(file.stat().st_size for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")),
            "versions_bytes": status["earlier_versions_bytes"],
            "coordinator_bytes": status["coordinators"][0]["usage"]["memory_bytes"],
            "present_ms": [median_ms(cluster, QUESTION.format(""), 100) for _ in range(3)],
        }
        if keep:
            found["oldest_ms"] = median_ms(cluster, QUESTION.format(f"AT (VERSION => {first})"), 20)
        return found
    finally:
        cluster.down()


def bucket(folder: Path, workers: int) -> dict[str, object]:
    """The mock is one Python process, so each request for a segment is held for a second, as if it were of a large one."""

    def hold(request: Request) -> None:
        if request.path.endswith(".segment"):
            time.sleep(1)

    with mock_bucket(folder) as store:
        os.environ.update(store.variables)
        cluster = Cluster(folder, f"--workers {workers} --copies 2 --partitions 256", BALLPARK_ALLOW_BACKUP="s3://lake")
        try:
            cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
            store.fault = hold
            found: dict[str, object] = {"files": json.load(cluster.http("GET", "/v1/status"))["tables"][0]["segments"]}
            for verb, words in [("backup", []), ("restore", ["t", "--as", "u"])]:
                began = time.monotonic()
                cluster.run(verb, "s3://lake/backup", *words)
                found[f"{verb}_s"] = round(time.monotonic() - began, 1)
            assert cluster.sql("SELECT COUNT(*), SUM(fee) FROM t") == cluster.sql("SELECT COUNT(*), SUM(fee) FROM u")
            return found
        finally:
            cluster.down()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["feed", "bucket"])
    parser.add_argument("--writes", type=int, default=17_280)
    parser.add_argument("--keep", type=int, default=86_400)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        found = (
            feed(folder, options.writes, options.keep) if options.what == "feed" else bucket(folder, options.workers)
        )
    print(json.dumps(found))


if __name__ == "__main__":
    main()
