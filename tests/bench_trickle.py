"""Whether a load every second for an hour slows queries down: `bench_trickle.py [SECONDS_BETWEEN_LOADS]`.

One cluster is given every Larkspur table in 3,600 loads. Another is given the same rows in one. Straight after
the last load both are asked the same questions, in turns. The measure is the CPU of all nodes, which a busy host
disturbs least. It fails if an answer differs, or a query costs over 1.5 times as much.
"""

import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from local_cluster import LocalCluster

FLAGS = "--workers 4 --copies 2"
LOADS, EVENTS = 3600, "36e6"
TURNS, QUERIES_A_TURN = 7, 5
TARGET = 1.5

JOINED = "shipment_events e JOIN carrier_quotes q USING (quote_id)"
QUERIES = {
    "margin per lane": f"""SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM {JOINED}
        JOIN tariffs t USING (tariff_id) WHERE e.event_time >= DATE '2025-07-01' GROUP BY 1 ORDER BY 1""",
    "recent revenue by month": """SELECT CAST(date_trunc('month', event_time) AS DATE), SUM(revenue)
        FROM shipment_events WHERE event_time >= DATE '2026-04-01' GROUP BY 1 ORDER BY 1""",
    "one lane": f"SELECT q.kind, AVG(e.revenue - q.cost) FROM {JOINED} WHERE e.lane_id = 7 GROUP BY 1 ORDER BY 1",
    "top carriers": """SELECT carrier_id, SUM(cost * (1 + fuel_rate)) FROM carrier_quotes
        JOIN tariffs USING (tariff_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
}


def trickle(cluster: LocalCluster, every: float) -> None:
    """Loads start on the clock, so a slow one does not put off the next."""
    began = time.monotonic()

    def load(part: int) -> float:
        time.sleep(max(0, began + part * every - time.monotonic()))
        sent = time.monotonic()
        cluster.run("generate", "--events", EVENTS, "--part", f"{part}/{LOADS}")
        return time.monotonic() - sent

    with ThreadPoolExecutor(4) as pool:
        waits = [load(0), *pool.map(load, range(1, LOADS))]
    print(f"{LOADS} loads of each table in {time.monotonic() - began:.0f} s.", end=" ")
    print(f"Those of one second took {median(waits):.2f} s at the median and {max(waits):.2f} s at most.")


def cost(cluster: LocalCluster, sql: str, turn: int, fields: dict) -> float:
    before = cluster.cpu()
    for seed in range(turn * QUERIES_A_TURN, (turn + 1) * QUERIES_A_TURN):
        *_, last = cluster.updates(sql, seed=seed, max_rows=20, **fields)
        assert last["state"] in ("exact", "stopped"), last
    return (cluster.cpu() - before) / QUERIES_A_TURN


def same_answer(clusters: list[LocalCluster], sql: str) -> bool:
    first, second = ([cell for row in list(it.updates(sql))[-1]["rows"] for cell in row] for it in clusters)
    return all(a == b or math.isclose(a, b, rel_tol=1e-9) for a, b in zip(first, second, strict=True))


def main(every: float) -> bool:
    with LocalCluster(FLAGS) as at_once, LocalCluster(FLAGS) as trickled:
        clusters, ratios = [at_once, trickled], []
        at_once.run("generate", "--events", EVENTS)
        trickle(trickled, every)
        for cluster in clusters:
            print("Segments:", {table["name"]: table["segments"] for table in cluster.status()["tables"]})
        print("\n| Query | To | One load, ms | Many, ms | Ratio |\n|---|---|---|---|---|")
        for name, sql in QUERIES.items():
            assert same_answer(clusters, sql), name
            for goal, fields in {"exact": {}, "1%": {"until": 0.01}}.items():
                turns = [[cost(cluster, sql, turn, fields) for cluster in clusters] for turn in range(TURNS)]
                one, many = map(median, zip(*turns))
                ratios.append(many / one)
                print(f"| {name} | {goal} | {one * 1e3:.0f} | {many * 1e3:.0f} | {ratios[-1]:.2f} |", flush=True)
    return max(ratios) <= TARGET


if __name__ == "__main__":
    sys.exit(0 if main(float(sys.argv[1]) if len(sys.argv) > 1 else 1) else f"missed: over {TARGET} times")
