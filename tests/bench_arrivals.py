"""What it costs the analysts that their tables do not stand still: `bench_arrivals.py EVENTS auto|fixed [SECONDS]`.

The events are sharded by their own key. The newest of them, and of the quotes, are kept back. The 200 analysts then work in
spells, and during every other spell some of those rows are loaded into both tables every 10 s. The events come first, so
their quotes are late. It fails if the p99, or the width of the headline's first intervals, grows by over half.
"""

import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from local_cluster import BINARY, LocalCluster

EVERY, TURNS, TARGET = 10, 2, 1.5
# What three years of even traffic bring in an hour.
SHARE_OF_A_LOAD = 1 / 26_000
HEADLINE = """SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM shipment_events e
    JOIN carrier_quotes q USING (quote_id) JOIN tariffs t USING (tariff_id) WHERE e.event_time >= DATE '2025-07-01' GROUP BY 1"""
# Each with its key, its time and its rows for each event.
GROWING = {"shipment_events": ("event_id", "event_time", 1), "carrier_quotes": ("quote_id", "quoted_at", 3 / 40)}


class Trial:
    def __init__(self, cluster: LocalCluster, events: int, seconds: int) -> None:
        self.cluster, self.events, self.seconds = cluster, events, seconds
        self.files, self.loads_left = cluster.folder / "files", TURNS * (seconds // EVERY)
        cluster.run("generate", "--events", str(events), "--out", self.files)
        cluster.run("load", "lanes", self.files / "lanes")
        cluster.run("load", "tariffs", self.files / "tariffs", "--shard-key=tariff_id")
        for table, (key, moment, _) in GROWING.items():
            first = self.first_key(table, self.loads_left)
            layout = f"--shard-key={key}", f"--time-column={moment}"
            cluster.run("load", table, self.files / table, *layout, f"--where={key} < {first}")
            cluster.duckdb.execute(f"CREATE TABLE {table} AS FROM '{self.files / table}/*.parquet' WHERE {key} >= {first}")

    def first_key(self, table: str, loads_left: int) -> int:
        return int(self.events * GROWING[table][2] * (1 - loads_left * SHARE_OF_A_LOAD))

    def load(self) -> float:
        """Returns the seconds that the slower of the two loads took."""
        took, file = [], self.files / "next.parquet"
        for table, (key, *_) in GROWING.items():
            first, end = self.first_key(table, self.loads_left), self.first_key(table, self.loads_left - 1)
            self.cluster.duckdb.execute(f"COPY (FROM {table} WHERE {key} >= {first} AND {key} < {end}) TO '{file}'")
            began = time.monotonic()
            self.cluster.run("load", table, file)
            took.append(time.monotonic() - began)
        self.loads_left -= 1
        return max(took)

    def p99(self, seed: int, seconds: int) -> float:
        """By the engine's word, since the truth is moving."""
        flags = f"--url={self.cluster.url} --token={self.cluster.token} --seconds={seconds} --seed={seed}"
        with subprocess.Popen([BINARY, "analysts", *flags.split()], stdout=subprocess.PIPE, text=True) as analysts:
            found = next(filter(None, (re.match(r"p99 to usable: mix (\S+)", line) for line in analysts.stdout)))
            analysts.kill()
        return float(found[1])

    def settle(self) -> None:
        self.p99(0, 2 * EVERY)
        time.sleep(EVERY)
        while any(row[1] != "current" for row in list(self.cluster.updates("SHOW PROJECTIONS"))[-1]["rows"]):
            time.sleep(1)

    def widths(self) -> list[float]:
        """The median half-width in percent of lanes 1 to 20, and of 21 to 500, after one round of a sixteenth."""
        first = next(update for update in self.cluster.updates(HEADLINE, max_step=1 / 16) if update["rows"])
        stated = {lane: cell for lane, cell in first["rows"] if isinstance(cell, dict) and cell.get("low") is not None}
        half = {lane: 50 * (cell["high"] - cell["low"]) / abs(cell["value"]) for lane, cell in stated.items()}
        return [median(half.get(lane, float("inf")) for lane in lanes) for lanes in (range(1, 21), range(21, 501))]

    def spell(self, seed: int, is_loading: bool) -> list[float]:
        """The p99, the core-seconds a second and the two widths."""
        began, cpu, took = time.monotonic(), self.cluster.cpu(), [0.0]
        with ThreadPoolExecutor(1) as pool:
            p99 = pool.submit(self.p99, seed, self.seconds)
            for tick in range(self.seconds // EVERY * is_loading):
                time.sleep(max(0, began + tick * EVERY - time.monotonic()))
                took.append(self.load())
        figures = [p99.result(), (self.cluster.cpu() - cpu) / (time.monotonic() - began), *self.widths()]
        print("|", "loading" if is_loading else "still", *(f"| {it:.2f}" for it in [*figures, median(took)]), "|", flush=True)
        return figures


def main(events: int, layout: str, seconds: int) -> bool:
    with LocalCluster(f"--workers 6 --copies 2 --layout {layout}") as cluster:
        trial = Trial(cluster, events, seconds)
        trial.settle()
        print("| Spell | p99, s | Cores | Lanes 1 to 20, ±% | 21 to 500 | A load, s |\n|---|---|---|---|---|---|")
        spells = [trial.spell(1 + number // 2, number % 2 == 1) for number in range(2 * TURNS)]
    p99, cores, *_ = (sum(it[1::2]) / sum(it[::2]) for it in zip(*spells))
    # Small segments outlast the spell that brought them.
    widths = [max(it) / it[0] for it in list(zip(*spells))[2:]]
    print(f"With loads: p99 {p99:.2f}x, cores {cores:.2f}x, widths {widths[0]:.2f}x and {widths[1]:.2f}x")
    return max(p99, *widths) <= TARGET


if __name__ == "__main__":
    events, layout, *seconds = sys.argv[1:]
    sys.exit(0 if main(int(float(events)), layout, int(*seconds or [300])) else f"missed: over {TARGET} times")
