"""Whether a usable answer costs more in a larger table: `bench_usable.py EVENTS...`, such as `1e8 1e9`.

The events are sharded by their own key, and are dealt. Each question is cancelled once it is usable, as an analyst would.
For each it prints the processor time of the workers and of the coordinator, its rounds, and the rows that it read.
"""

import argparse
import shutil
import time
from pathlib import Path
from statistics import mean

from bench_rounds import cpu_by_role
from local_cluster import LocalCluster

FLAGS = "--workers 4 --copies 1 --layout auto"
LAYOUTS = {
    "lanes": [],
    "tariffs": ["--shard-key=tariff_id"],
    "carrier_quotes": ["--shard-key=quote_id", "--time-column=quoted_at"],
    "shipment_events": ["--shard-key=event_id", "--time-column=event_time"],
}
JOINED = "shipment_events e JOIN carrier_quotes q USING (quote_id) JOIN tariffs t USING (tariff_id)"
QUERIES = {
    "the headline": f"""SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM {JOINED}
        WHERE e.event_time >= DATE '2025-07-01' GROUP BY 1""",
    "by month": """SELECT date_trunc('month', event_time), SUM(revenue), COUNT(*) FROM shipment_events
        WHERE event_time >= DATE '2026-04-01' AND event_type = 'delivered' GROUP BY 1""",
    "by region": f"""SELECT l.region, t.equipment, SUM(e.revenue - q.cost) / SUM(e.revenue) FROM {JOINED}
        JOIN lanes l ON l.lane_id = q.lane_id WHERE e.event_time >= DATE '2025-07-01' GROUP BY 1, 2""",
    "one lane": """SELECT q.kind, AVG(e.revenue - q.cost) FROM shipment_events e JOIN carrier_quotes q USING (quote_id)
        WHERE e.lane_id = 20 AND e.event_time >= DATE '2025-07-01' GROUP BY 1""",
}
USABLE = 0.01
WARM_UPS, RUNS = 6, 20
#: A cluster that uses fewer cores than this has done what queries left to its background.
IDLE_CORES = 0.2


def load(cluster: LocalCluster, events: str) -> None:
    files = cluster.folder / "generated"
    cluster.run("generate", "--events", events, "--out", files)
    for table, layout in LAYOUTS.items():
        cluster.run("load", table, files / table, *layout)
    shutil.rmtree(files)


def wait_until_idle(cluster: LocalCluster) -> None:
    before = -IDLE_CORES
    while (now := cluster.cpu()) - before > IDLE_CORES:
        before = now
        time.sleep(1)


def ask(cluster: LocalCluster, sql: str, seed: int) -> tuple[int, int]:
    """Returns the rounds that it took, and the rows that it read."""
    estimates = (update for update in cluster.updates(sql, seed=seed, max_rows=200) if update["rows"])
    for rounds, update in enumerate(estimates, 1):
        if update["relative_error"] is not None and update["relative_error"] <= USABLE:
            return rounds, update["rows_read"]
    raise AssertionError(f"{sql} was never usable")


def measure(cluster: LocalCluster, events: str) -> None:
    for name, sql in QUERIES.items():
        # A run to exact deals the columns, and the askings after it have them ordered if that pays.
        list(cluster.updates(sql))
        for seed in range(WARM_UPS):
            ask(cluster, sql, seed)
            wait_until_idle(cluster)
        before = cpu_by_role(cluster)
        askings = [ask(cluster, sql, seed) for seed in range(RUNS)]
        rounds, rows = map(mean, zip(*askings, strict=True))
        root, rest = (1000 * (now - then) / RUNS for now, then in zip(cpu_by_role(cluster), before, strict=True))
        costs = f"workers {rest:.0f} ms, coordinator {root:.0f} ms"
        print(f"{events}, {name}: {costs}, {rounds:.1f} rounds, {rows / 1e6:.1f} million rows", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", nargs="+")
    parser.add_argument("--keep", type=Path, help="where to keep the data, so that two builds can take turns on it")
    options = parser.parse_args()
    for events in options.events:
        with LocalCluster(FLAGS, options.keep and options.keep / events) as cluster:
            if not cluster.status()["tables"]:
                load(cluster, events)
            measure(cluster, events)


if __name__ == "__main__":
    main()
