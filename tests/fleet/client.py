"""What is done to the cluster of a trial from outside."""

import itertools
import json
import math
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timedelta
from urllib.request import urlopen

from plan import STORE_PORT, Plan

# Each table by its own key, as somebody would load it who knows nothing of the joins to come.
LAYOUTS = {
    "lanes": [],
    "tariffs": ["--shard-key=tariff_id"],
    "carrier_quotes": ["--shard-key=quote_id", "--time-column=quoted_at"],
    "shipment_events": ["--time-column=event_time"],
}
HEADLINE = """SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) FROM shipment_events e
    JOIN carrier_quotes q ON q.quote_id = e.quote_id JOIN tariffs t ON t.tariff_id = q.tariff_id
    WHERE e.event_time >= DATE '2025-06-{day:02}' GROUP BY e.lane_id"""
SMALL_LOAD_ROWS = 2000
# A small load is sent again under the same id for so long, since a power cut may take every coordinator at once.
LOAD_PATIENCE_SECONDS = 120
SLOW_SHARE = 0.05
# The widest `until` that the engine takes.
ROUGH = 0.25
LITERAL = re.compile(r"'[\d-]+'|= \d+")
# Among so many sets of literals are dates about as early as any analyst's.
MANY_LITERALS = 200
# Only the segments that have been read get side files, so those are done when they stop growing, and not at 100%.
SETTLED_SECONDS = 10


@dataclass(frozen=True)
class Client:
    plan: Plan
    name: str

    def ballpark(self, *words: str, **options) -> subprocess.CompletedProcess:
        return subprocess.run(["ballpark", *words], env=self.plan.environment(self.name), text=True, **options)

    def output(self, *words: str) -> list[str]:
        return self.ballpark(*words, stdout=subprocess.PIPE, check=True).stdout.splitlines()

    def questions(self, literals: int, seed: int) -> list[str]:
        return list(dict.fromkeys(self.output("analysts", "--list", f"--literals={literals}", f"--seed={seed}")))

    def wait(self, seconds: float) -> None:
        """Until every worker is up."""
        deadline, up = time.monotonic() + seconds, 0
        while up < (workers := len(self.plan.workers) * self.plan.workers_each):
            if time.monotonic() > deadline:
                sys.exit(f"only {up} of {workers} workers are up")
            time.sleep(1)
            with suppress(OSError):
                up = sum(worker["up"] for worker in self.plan.status()["workers"])

    def wait_for_stores(self, seconds: float) -> None:
        """Until every store has made its files, and serves them."""
        deadline = time.monotonic() + seconds

        def serves(store: str) -> bool:
            while time.monotonic() < deadline:
                with suppress(OSError), urlopen(f"http://{store}:{STORE_PORT}/own", timeout=5):
                    return True
                time.sleep(1)
            return False

        with ThreadPoolExecutor(64) as pool:
            served = dict(zip(self.plan.stores, pool.map(serves, self.plan.stores)))
        if late := [store for store, is_ready in served.items() if not is_ready]:
            sys.exit(f"these stores do not answer: {late}")

    def load(self, events_key: str) -> None:
        """Has the workers read every table from the stores. After a failure it carries on from the last part.

        The tables are loaded side by side, since each load ends with a wait for its slowest machines.
        """

        def is_loaded(table: str) -> bool:
            layout = LAYOUTS[table] + [f"--shard-key={events_key}"] * (table == "shipment_events")
            done = self.ballpark("load", table, f"s3://lake/{table}", "--load-id=generated", *layout, stdout=subprocess.PIPE)
            print(*done.stdout.splitlines()[-1:], flush=True)
            return not done.returncode

        with ThreadPoolExecutor(len(LAYOUTS)) as pool:
            if failed := [table for table, is_in in zip(LAYOUTS, pool.map(is_loaded, LAYOUTS), strict=True) if not is_in]:
                sys.exit(f"these tables are not loaded: {failed}")

    def deal(self) -> None:
        """Declares the large tables dealt. Left to the fifth query, that comes after a join is laid out, which is then done twice."""
        for table in ("shipment_events", "carrier_quotes"):
            self.output("query", f"CREATE PROJECTION dealt_{table} WITH (dealt = true) AS SELECT * FROM {table}")

    def lay_out(self, seconds: float) -> None:
        """Asks for a rough answer to one question of each kind, and waits for the layouts to settle.

        They come all at once, so that one pass over the segments gets every column. They stop early, because their own
        seeks would hold that pass up.
        """
        began = time.monotonic()
        self._ask_all(self._widest_questions(), {"until": ROUGH}, seconds)
        self._wait_for_layouts(began, seconds)

    def warm(self, seconds: float) -> None:
        """Runs one question of each kind toward exact for so long at most. Columns are dealt only as they are read."""
        self._ask_all(self._widest_questions(), {}, seconds)

    def _widest_questions(self) -> list[str]:
        latest_first = sorted(self.questions(MANY_LITERALS, 0), key=lambda sql: sql.split("DATE '")[1], reverse=True)
        return list({LITERAL.sub("", sql): sql for sql in latest_first}.values())

    def _ask_all(self, questions: list[str], request: dict[str, float], seconds: float) -> None:
        began = time.monotonic()

        def ask(sql: str, coordinator: int) -> None:
            with self.plan.send("/v1/query", {"sql": sql, "max_rows": 1, **request}, coordinator) as reply:
                *_, last = map(json.loads, itertools.takewhile(lambda _: time.monotonic() < began + seconds, reply))
            end = last.get("error") or last["state"]
            print(f"{time.monotonic() - began:6.1f} s {sql[7:45]}: {end}, {last['rows_read'] / 1e6:.0f}M rows", flush=True)

        with ThreadPoolExecutor(len(questions)) as pool:
            list(pool.map(ask, questions, itertools.count()))

    def _wait_for_layouts(self, began: float, seconds: float) -> None:
        shown = None
        while (waited := time.monotonic() - began) < seconds:
            rows = self.output("query", "SHOW PROJECTIONS", "--format=csv")[1:]
            if (states := [row.split(",")[:4] for row in rows]) != shown:
                print(f"{waited:4.0f} s: {(shown := states)}", flush=True)
                changed = waited
            built = all(state[1].startswith(("current", "laid out")) and state[1] != "laid out: 0%" for state in states)
            if states and built and waited > changed + SETTLED_SECONDS:
                return print(*rows, sep="\n")
            time.sleep(2)
        sys.exit("the projections are not built")

    def heaviest(self) -> None:
        """Prints the 5% of machines with the most data."""
        held = Counter()
        for worker in self.plan.status()["workers"]:
            held[worker["host"]] += worker["bytes"]
        print(*(machine for machine, _ in held.most_common(math.ceil(SLOW_SHARE * len(held)))))

    def trickle(self, seconds: float, every: float) -> None:
        """Small loads of events, each of which must then be counted once.

        Their times are in every query's window, so they are read. But they have a lane, quotes and a type that no
        other rows have, so the generator's answers stay true.
        """
        mark, began, took = f"late {time.time_ns()}", time.monotonic(), []
        while (sent := time.monotonic()) < began + seconds:
            first = -1 - time.time_ns() // 1000 * SMALL_LOAD_ROWS
            moment = datetime(2026, 12, 31) + timedelta(seconds=int(sent - began))
            rows = [f"{first - row},{first - row},0,1,{moment},{mark},20000,1500.00" for row in range(SMALL_LOAD_ROWS)]
            text = "\n".join(["event_id,quote_id,lane_id,customer_id,event_time,event_type,weight_lb,revenue", *rows])
            command = ["load", "shipment_events", "-", f"--load-id={mark}/{len(took)}"]
            while self.ballpark(*command, input=text, stdout=subprocess.DEVNULL).returncode:
                if time.monotonic() > sent + LOAD_PATIENCE_SECONDS:
                    sys.exit(f"load {len(took)} was never acknowledged")
                print(f"{time.strftime('%X')} sending load {len(took)} again", flush=True)
                time.sleep(0.5)
            took.append(time.monotonic() - sent)
            print(f"{time.strftime('%X')} a load took {took[-1]:.2f} s", flush=True)
            time.sleep(max(0, every - took[-1]))
        sql = f"SELECT COUNT(*) FROM shipment_events WHERE event_time >= DATE '2026-12-31' AND event_type = '{mark}'"
        counted = int(self.ballpark("query", sql, "--format=csv", stdout=subprocess.PIPE, check=True).stdout.split()[-1])
        print(f"{len(took)} small loads took {sorted(took)[len(took) // 2]:.2f} s, and at worst {max(took):.2f} s")
        print(f"{counted} of their {len(took) * SMALL_LOAD_ROWS} rows are counted")
        sys.exit(counted != len(took) * SMALL_LOAD_ROWS)

    def cancel(self, at: float, queries: int) -> None:
        """Fills the cluster with runs to exact, and leaves them all `at` that Unix time. See `quiet`."""

        def follow(number: int) -> str:
            request = {"sql": HEADLINE.format(day=1 + number % 30), "max_rows": 1}
            with self.plan.send("/v1/query", request, number) as reply:
                # A line may take a second to come.
                lines = itertools.takewhile(lambda _: time.time() < at - 1, reply)
                states = [json.loads(line)["state"] for line in lines]
                time.sleep(max(0, at - time.time()))
                return states[-1]

        with ThreadPoolExecutor(queries) as pool:
            print("the queries were left in these states:", dict(Counter(pool.map(follow, range(queries)))))
