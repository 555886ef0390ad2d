"""The headline query in ClickHouse (`pip install chdb`): exact, and sampled on the join key.

    clickhouse.py DATABASE PARQUET    imports what `ballpark generate --out PARQUET` wrote
    clickhouse.py DATABASE            measures

ClickHouse gives no intervals, so a second query, which is not timed, finds how wide they would be.
"""

import statistics
import sys
import time

from chdb.session import Session

BY_KEY = "ORDER BY intHash32(quote_id) SAMPLE BY intHash32(quote_id)"
LAYOUTS = {
    "shipment_events": f"PARTITION BY toYear(event_time) {BY_KEY}",
    "carrier_quotes": BY_KEY,
    "tariffs": "ORDER BY tariff_id",
}
MARGIN = "e.revenue - q.cost * (1 + t.fuel_rate) - t.fee"

session = Session(sys.argv[1])


def load(parquet):
    for table, layout in LAYOUTS.items():
        session.query(
            f"CREATE TABLE {table} ENGINE MergeTree {layout} AS SELECT * FROM file('{parquet}/{table}/*.parquet') "
            "SETTINGS schema_inference_make_columns_nullable = 0, max_insert_threads = 16, "
            "min_insert_block_size_rows = 16000000, min_insert_block_size_bytes = 0"
        )


def joined(share):
    sample = f"SAMPLE {share}" if share < 1 else ""
    return (
        f"FROM shipment_events e {sample} JOIN carrier_quotes q {sample} ON q.quote_id = e.quote_id "
        "JOIN tariffs t ON t.tariff_id = q.tariff_id WHERE e.event_time >= toDate('2025-07-01')"
    )


def cost(share):
    wall, cpu = time.perf_counter(), time.process_time()
    session.query(f"SELECT e.lane_id, avg({MARGIN}) {joined(share)} GROUP BY e.lane_id")
    return time.perf_counter() - wall, time.process_time() - cpu


def widest_interval(share):
    """The greatest relative half-width, at 95%, among the 20 largest lanes."""
    keys = f"SELECT e.lane_id AS lane, toFloat64(sum({MARGIN})) AS s, count() AS n {joined(share)} GROUP BY lane, e.quote_id"
    lanes = (
        f"SELECT sum(s) / sum(n) AS m, 1.96 * sqrt({1 - share} * (sum(s * s) - 2 * m * sum(s * n) + m * m * sum(n * n))) "
        f"/ abs(sum(s)) AS width FROM ({keys}) GROUP BY lane ORDER BY sum(n) DESC LIMIT 20"
    )
    return float(str(session.query(f"SELECT max(width) FROM ({lanes})")))


if len(sys.argv) > 2:
    load(sys.argv[2])
else:
    session.query("SYSTEM STOP MERGES")
    for share in (1, 0.01, 0.03, 0.1, 0.3):
        seconds, cpu = map(statistics.median, zip(*[cost(share) for _ in range(3)]))
        width = widest_interval(share) if share < 1 else 0
        print(f"ClickHouse {share}: {seconds:.2f} s, {cpu:.1f} core-s, ±{width:.2%}", flush=True)
session.close()
