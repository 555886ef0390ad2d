"""What is done to the cluster of a trial from outside."""

import itertools
import json
import math
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timedelta

from plan import Plan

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
SLOW_SHARE = 0.05
# Each query of the mix is asked so many times, for so long, to show the cluster what is wanted.
ASKINGS, PATIENCE_SECONDS = 6, 2


@dataclass(frozen=True)
class Client:
    plan: Plan
    name: str

    def ballpark(self, *words: str, **options) -> subprocess.CompletedProcess:
        return subprocess.run(["ballpark", *words], env=self.plan.environment(self.name), text=True, **options)

    def wait(self, seconds: float) -> None:
        """Until every worker is up."""
        deadline, up = time.monotonic() + seconds, 0
        while up < (workers := len(self.plan.workers) * self.plan.workers_each):
            if time.monotonic() > deadline:
                sys.exit(f"only {up} of {workers} workers are up")
            time.sleep(1)
            with suppress(OSError):
                up = sum(worker["up"] for worker in self.plan.status()["workers"])

    def load(self, events_key: str) -> None:
        """Has the workers read every table from the stores. After a failure it carries on from the last part."""
        for table, layout in LAYOUTS.items():
            key = [f"--shard-key={events_key}"] * (table == "shipment_events")
            done = self.ballpark(
                "load", table, f"s3://lake/{table}", "--load-id=generated", *layout, *key, stdout=subprocess.PIPE
            )
            if done.returncode:
                sys.exit(f"{table} is not loaded")
            print(done.stdout.splitlines()[-1], flush=True)

    def lay_out(self, seconds: float) -> None:
        """Asks the analysts' questions without waiting for the answers, and then waits for the projections."""

        def ask(sql: str) -> None:
            deadline = time.monotonic() + PATIENCE_SECONDS
            with self.plan.send("/v1/query", {"sql": sql, "max_rows": 1, "until": 0.01}, len(sql)) as reply:
                all(time.monotonic() < deadline for _ in reply)

        def output(*words: str) -> list[str]:
            return self.ballpark(*words, stdout=subprocess.PIPE, check=True).stdout.splitlines()

        began, shown = time.monotonic(), None
        with ThreadPoolExecutor(7) as pool:
            list(pool.map(ask, dict.fromkeys(output("analysts", "--list", f"--literals={ASKINGS}", "--seed=0"))))
        while (waited := time.monotonic() - began) < seconds:
            rows = output("query", "SHOW PROJECTIONS", "--format=csv")[1:]
            if (states := [row.split(",")[:4] for row in rows]) != shown:
                print(f"{waited:4.0f} s: {(shown := states)}", flush=True)
            if states and all(state[1] == "current" for state in states):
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
            self.ballpark(*command, input=text, stdout=subprocess.DEVNULL, check=True)
            took.append(time.monotonic() - sent)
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
