"""What questions about a few busy values cost on a dealt table, once it is ordered by them: `bench_by_value.py EVENTS`."""

import sys
import time
from typing import Any

from bench_workers import HEADLINE
from local_cluster import LocalCluster

ONE_LANE = """SELECT q.kind, AVG(e.revenue - q.cost) FROM shipment_events e JOIN carrier_quotes q USING (quote_id)
    WHERE e.lane_id = 20 AND e.event_time >= DATE '2025-07-01' GROUP BY 1"""
BY_CUSTOMER = """SELECT customer_id, AVG(revenue) FROM shipment_events
    WHERE event_time >= DATE '2025-07-01' GROUP BY 1"""
REQUESTS: dict[str, tuple[str, dict[str, Any]]] = {
    "the headline, to usable": (HEADLINE, {"until": 0.01}),
    "its 500 largest lanes, to 5%": (HEADLINE, {"until": 0.05, "largest": 500}),
    "the headline, to exact": (HEADLINE, {}),
    "one lane, to usable": (ONE_LANE, {"until": 0.01}),
    "one lane, to exact": (ONE_LANE, {}),
    "by customer, to usable": (BY_CUSTOMER, {"until": 0.01}),
}
WARM_UPS, RUNS = 10, 20
#: For the background to finish what the last query left it.
QUIET_SECONDS = 2


def ask(cluster: LocalCluster, name: str, seeds: range) -> str:
    sql, fields = REQUESTS[name]
    before = cluster.cpu()
    ends = [list(cluster.updates(sql, seed=seed, max_rows=20, **fields))[-1] for seed in seeds]
    cost, rows = (cluster.cpu() - before) / len(seeds), sum(end["rows_read"] for end in ends) / len(seeds)
    return f"{name}: {1000 * cost:.0f} core-ms, {rows / 1e6:.1f} million rows"


def measure(cluster: LocalCluster, names: list[str]) -> None:
    for name in names:
        for _ in range(2):
            ask(cluster, name, range(WARM_UPS // 2))
            time.sleep(QUIET_SECONDS)
        print(ask(cluster, name, range(RUNS)), flush=True)


if __name__ == "__main__":
    with LocalCluster("--workers 4 --copies 1 --layout auto") as local:
        local.run("generate", "--events", sys.argv[1])
        list(local.updates("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipment_events"))
        measure(local, list(REQUESTS))
