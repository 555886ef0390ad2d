"""What the way to exact costs on one worker of a large cluster: `bench_scan.py EVENTS`.

A small cluster ends a query with one plain scan, keeps its partners in a core's cache, and has the quotes on every worker.
Here the tariffs are as many as a cluster of 40 such workers has, the quotes are read from side files, a step has moments
kept to the end, and both partners are corrected before each asking.
"""

import os
import random
import sys
import time
from collections.abc import Callable
from statistics import median

from bench_workers import HEADLINE
from local_cluster import LocalCluster

FLAGS = "--workers 1 --partitions 4 --copies 1 --layout auto"
WORKERS_IMITATED = 40
RUNS = 5
#: A large table is read in some such steps, since no scan of it is soon over.
STEP = 0.125
CORRECTED_ROWS = 10
EVENTS = "FROM shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id"
TARIFFS = "JOIN tariffs t ON t.tariff_id = q.tariff_id"
SINCE, RECENT = "DATE '2025-07-01'", "DATE '2026-04-01'"
#: Each with its share of the mix.
MIX = {
    "margin_per_lane": (0.40, HEADLINE),
    "revenue_by_month": (
        0.15,
        f"""SELECT CAST(date_trunc('month', event_time) AS DATE), SUM(revenue), COUNT(*) FROM shipment_events
        WHERE event_time >= {RECENT} AND event_type = 'delivered' GROUP BY 1""",
    ),
    "margin_share_by_region": (
        0.15,
        f"""SELECT l.region, t.equipment, SUM(e.revenue - q.cost) / SUM(e.revenue) {EVENTS} {TARIFFS}
        JOIN lanes l ON l.lane_id = q.lane_id WHERE e.event_time >= {SINCE} GROUP BY 1, 2""",
    ),
    "one_lane_spot_or_contract": (
        0.10,
        f"SELECT q.kind, AVG(e.revenue - q.cost) {EVENTS} WHERE e.lane_id = 20 AND e.event_time >= {SINCE} GROUP BY 1",
    ),
    "top_carriers": (
        0.10,
        f"""SELECT q.carrier_id, SUM(q.cost * (1 + t.fuel_rate)) AS spend FROM carrier_quotes q {TARIFFS}
        WHERE q.quoted_at >= {SINCE} GROUP BY 1 ORDER BY spend DESC, 1 LIMIT 10""",
    ),
    "price_against_market": (
        0.05,
        f"""SELECT q.kind, AVG(e.revenue - q.cost) FROM shipment_events e JOIN carrier_quotes q ON q.lane_id = e.lane_id
        AND CAST(q.quoted_at AS DATE) = CAST(e.event_time AS DATE)
        WHERE e.event_type = 'delivered' AND e.event_time >= {RECENT} GROUP BY 1""",
    ),
    "one_carriers_market": (
        0.05,
        f"""SELECT e.event_type, AVG(e.revenue) FROM shipment_events e JOIN carrier_quotes q ON q.lane_id = e.lane_id
        AND date_trunc('minute', q.quoted_at) = date_trunc('minute', e.event_time)
        WHERE q.carrier_id = 500 AND e.event_time >= {RECENT} GROUP BY 1""",
    ),
}


def tariffs_of(events: int) -> int:
    return events // 800 * WORKERS_IMITATED


def quotes_of(events: int) -> int:
    return events * 3 // 40


def settings(events: int) -> dict[str, str]:
    """Every worker keeps the tariffs, and none the quotes."""
    replicated = (tariffs_of(events) + quotes_of(events)) // 2
    return {"BALLPARK_THREADS": "2", "BALLPARK_MEMORY": "8192", "BALLPARK_REPLICATED_ROWS": str(replicated)}


def load(cluster: LocalCluster, events: int) -> None:
    rows, tariffs = cluster.folder / "rows", tariffs_of(events)
    cluster.run("generate", "--events", str(events), "--out", rows)
    cluster.run("load", "lanes", rows / "lanes")
    cluster.run(
        "load", "shipment_events", rows / "shipment_events", "--shard-key", "event_id", "--time-column", "event_time"
    )
    zipf = f"least(floor(pow({tariffs + 1}, hash(quote_id) / 2 ** 64)), {tariffs})::BIGINT"
    quotes = f"SELECT * REPLACE ({zipf} AS tariff_id) FROM '{rows}/carrier_quotes/**/*.parquet'"
    cluster.load("carrier_quotes", quotes, "--shard-key quote_id --time-column quoted_at")
    copies = f"SELECT * EXCLUDE (copy) REPLACE (tariff_id + copy * {events // 800} AS tariff_id)"
    copies += f" FROM '{rows}/tariffs/**/*.parquet', range({WORKERS_IMITATED}) AS copies(copy)"
    cluster.load("tariffs", copies, "--shard-key tariff_id")
    for table in ("shipment_events", "carrier_quotes"):
        cluster.run("query", f"CREATE PROJECTION dealt_{table} WITH (dealt = true) AS SELECT * FROM {table}")


def ask(cluster: LocalCluster, sql: str, **fields: float) -> tuple[float, int]:
    """The core-seconds, and the rows that were read."""
    before = cluster.cpu()
    end = list(cluster.updates(sql, max_rows=20, **fields))[-1]
    assert end["state"] == "exact", end
    return cluster.cpu() - before, end["rows_read"]


def settle(cluster: LocalCluster) -> float:
    """Waits for the work in the background, and gives its core-seconds."""
    began, busy = cluster.cpu(), 1.0
    while busy > 0.05:
        before = cluster.cpu()
        time.sleep(0.5)
        busy = cluster.cpu() - before
    return before - began


def lay_out(cluster: LocalCluster, queries: list[str]) -> None:
    for _ in range(3):
        for sql in queries * 2:
            ask(cluster, sql)
        settle(cluster)


def correct(cluster: LocalCluster, events: int, tables: list[str], chance: random.Random) -> None:
    statements = {
        "quotes": ("carrier_quotes SET cost = cost + 1 WHERE quote_id", quotes_of(events)),
        "tariffs": ("tariffs SET fee = fee + 1 WHERE tariff_id", tariffs_of(events)),
        "events": ("shipment_events SET weight_lb = weight_lb + 1 WHERE event_id", events),
    }
    for statement, keys in map(statements.__getitem__, tables):
        chosen = ", ".join(map(str, chance.sample(range(keys), CORRECTED_ROWS)))
        ask(cluster, f"UPDATE {statement} IN ({chosen})")


def report(
    cluster: LocalCluster, case: str, sql: str, before_each: Callable[[], None] | None = None, **fields: float
) -> float:
    """After a correction, what an asking leaves to the background counts too."""
    runs = []
    for seed in range(RUNS):
        if before_each:
            before_each()
        seconds, rows = ask(cluster, sql, seed=seed, **fields)
        runs.append((seconds + (settle(cluster) if before_each else 0), rows))
    seconds, each = median(seconds for seconds, _ in runs), [1e9 * seconds / rows for seconds, rows in runs]
    print(f"{case}: {seconds:.2f} core-s, {median(each):.1f} ns a row ({min(each):.1f} to {max(each):.1f})", flush=True)
    return seconds


def report_mix(cluster: LocalCluster, case: str, before_each: Callable[[], None] | None = None) -> None:
    costs = [
        share * report(cluster, f"{name}, {case}", sql, before_each, max_step=STEP)
        for name, (share, sql) in MIX.items()
    ]
    print(f"the mix, {case}: {sum(costs):.3f} core-s", flush=True)


def measure(events: int) -> None:
    os.environ |= settings(events)
    with LocalCluster(FLAGS) as cluster:
        load(cluster, events)
        lay_out(cluster, [sql for _, sql in MIX.values()])
        report(cluster, "the headline by a plain scan", HEADLINE)
        report_mix(cluster, "calm")
        chance = random.Random(1)
        report_mix(cluster, "corrected", lambda: correct(cluster, events, ["quotes", "tariffs", "events"], chance))


if __name__ == "__main__":
    measure(int(float(sys.argv[1])))
