"""The CPU time of a pricing analyst's SQL, beside DuckDB's: `bench_pricing.py 2e5 2e7 [--only asof,md5]`.

Each size of events gets a cluster of four workers, and DuckDB gets the same rows in memory, on four threads. The two take turns
at each question, and their answers must be equal. The first turn is not counted.
"""

import argparse
import math
import sys
import time
from statistics import median

from clients.pricing import QUESTIONS, for_duckdb, tables
from local_cluster import ROOT, LocalCluster

sys.path.insert(0, str(ROOT / "python"))
import ballpark

TURNS = 4
# The nodes' clocks tick every 10 ms, so a turn at a small table asks several times.
ROWS_A_TURN = 4_000_000
# Asked with `--everyday`.
EVERYDAY = {
    "latest": "SELECT * FROM events ORDER BY event_time DESC LIMIT 100",
    "dearest": "SELECT * FROM events WHERE mode = 'air' ORDER BY revenue DESC, event_id LIMIT 100",
    "any": "SELECT * FROM events LIMIT 100",
    "one": "SELECT * FROM events WHERE event_id = 4171",
    "span": "SELECT MIN(event_time), MAX(event_time) FROM events",
    "distinct": "SELECT DISTINCT mode FROM events ORDER BY 1",
    "busiest": "SELECT lane_id, event_time::DATE, SUM(revenue) FROM events GROUP BY ALL ORDER BY 3 DESC, 1, 2 LIMIT 10",
}


def is_same(ours: object, theirs: object) -> bool:
    return math.isclose(ours, theirs) if isinstance(ours, float) and isinstance(theirs, float) else ours == theirs


def compare(cluster: LocalCluster, sql: str, askings: int) -> str:
    client, ours, theirs = ballpark.Client(cluster.url, cluster.token), [], []
    for _ in range(TURNS):
        start = cluster.cpu()
        *_, answer = (client.query(sql).exact().rows for _ in range(askings))
        ours.append(1000 * (cluster.cpu() - start) / askings)
        start = time.process_time()
        *_, truth = (cluster.duckdb.execute(for_duckdb(sql)).fetchall() for _ in range(askings))
        theirs.append(1000 * (time.process_time() - start) / askings)
        are_same = [all(map(is_same, *rows)) for rows in zip(answer, truth, strict=True)]
        assert all(are_same) or sql == EVERYDAY["any"], f"the answers differ: {sql}"
    spans = (f"{median(runs[1:]):.0f} ({min(runs[1:]):.0f}-{max(runs[1:]):.0f})" for runs in (ours, theirs))
    return " | ".join([*spans, f"{median(ours[1:]) / median(theirs[1:]):.1f}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", type=lambda text: int(float(text)))
    parser.add_argument("--only", type=lambda text: text.split(","))
    parser.add_argument("--everyday", action="store_true", help="ask for a few rows, a range or a list, in their place")
    options = parser.parse_args()
    questions = EVERYDAY if options.everyday else QUESTIONS
    for size in options.sizes:
        with LocalCluster("--workers 4 --layout fixed") as cluster:
            for name, (rows, shard_key) in tables(size).items():
                cluster.load(name, rows, f"--shard-key {shard_key}" + " --time-column event_time" * (name == "events"))
                cluster.duckdb.execute(
                    f"DROP VIEW {name}; CREATE TABLE {name} AS FROM '{cluster.folder / name}.parquet'"
                )
            print(f"| {size:,} events | Ballpark, core-ms | DuckDB | Ratio |")
            for name in options.only or questions:
                askings = max(10 if options.everyday else 1, ROWS_A_TURN // size)
                print(f"| {name} | {compare(cluster, questions[name], askings)} |", flush=True)


if __name__ == "__main__":
    main()
