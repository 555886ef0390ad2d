"""The headline query in Spark (`pip install pyspark`, with Java 17), beside DuckDB and a Ballpark cluster.

    spark.py PARQUET [THREADS]    measures all three on what `ballpark generate --out PARQUET` wrote

Spark runs in one local process, so nothing it shuffles crosses a network. Each figure is the median of three runs
after a warm-up, and all the answers must agree.
"""

import math
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

import duckdb
import psutil
from pyspark.sql import SparkSession

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from local_cluster import LocalCluster

LAYOUTS = {
    "shipment_events": "--shard-key quote_id --time-column event_time",
    "carrier_quotes": "--shard-key quote_id --time-column quoted_at",
    "tariffs": "--shard-key tariff_id",
}
MARGIN = "e.revenue - q.cost * (1 + t.fuel_rate) - t.fee"
HEADLINE = f"""SELECT e.lane_id, AVG({MARGIN})
    FROM shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id JOIN tariffs t ON t.tariff_id = q.tariff_id
    WHERE e.event_time >= DATE '2025-07-01' GROUP BY e.lane_id"""

parquet, threads = Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else psutil.cpu_count()


def measure(name: str, ask: Callable[[], list], cpu: Callable[[], float]) -> list:
    def cost() -> tuple[float, float]:
        wall, before = time.perf_counter(), cpu()
        ask()
        return time.perf_counter() - wall, cpu() - before

    answer = ask()
    seconds, core_seconds = map(median, zip(*[cost() for _ in range(3)]))
    print(f"| {name} | {seconds:.2f} | {core_seconds:.2f} |", flush=True)
    return answer


def spark() -> list[list]:
    builder = SparkSession.builder.master(f"local[{threads}]").config("spark.driver.memory", "6g")
    builder = builder.config("spark.sql.shuffle.partitions", 4 * threads).config("spark.ui.enabled", False)
    with builder.config("spark.ui.showConsoleProgress", False).getOrCreate() as session:
        for table in LAYOUTS:
            session.read.parquet(str(parquet / table)).createTempView(table)
        (java,) = (child for child in psutil.Process().children() if child.name() == "java")
        # Without the cast it rounds the average, and without the hint it sorts both large tables.
        plain = HEADLINE.replace(MARGIN, f"CAST({MARGIN} AS DOUBLE)")
        hashed = plain.replace("SELECT", "SELECT /*+ SHUFFLE_HASH(q), BROADCAST(t) */")
        return [
            measure(name, lambda: session.sql(sql).collect(), lambda: sum(java.cpu_times()[:2]))
            for name, sql in {"Spark, from Parquet": plain, "Spark, told to join by hash": hashed}.items()
        ]


def duck() -> list:
    with duckdb.connect(config={"threads": threads}) as database:
        database.execute("SET enable_progress_bar = false")
        for table in LAYOUTS:
            database.execute(f"CREATE VIEW {table} AS FROM '{parquet / table}/*.parquet'")
        return measure("DuckDB, from Parquet", lambda: database.execute(HEADLINE).fetchall(), time.process_time)


def ballpark() -> list:
    with LocalCluster(f"--workers 4 --copies 2 --worker-flag=--threads={math.ceil(threads / 4)}") as cluster:
        for table, layout in LAYOUTS.items():
            cluster.run("load", table, *sorted((parquet / table).glob("*.parquet")), *layout.split())
        measure("Ballpark, loaded, to 1%", lambda: list(cluster.updates(HEADLINE, until=0.01)), cluster.cpu)
        return measure("Ballpark, loaded, to exact", lambda: list(cluster.updates(HEADLINE))[-1]["rows"], cluster.cpu)


print("| | Seconds | Core-s |\n|---|---|---|")
reference = dict(duck())
for answer in (ballpark(), *spark()):
    assert len(answer) == len(reference)
    assert all(math.isclose(margin, reference[lane], rel_tol=1e-9, abs_tol=1e-9) for lane, margin in answer)
