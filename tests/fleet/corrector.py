"""A trickle of corrections to the generated rows, which is checked against a model of them."""

import itertools
import json
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from http.client import HTTPException
from typing import Any

from plan import Plan

# Few enough rows are updated that many of them are updated more than once.
UPDATED_ROWS, DELETABLE_ROWS, ROWS_EACH = 300, 3000, 10
PATIENCE_SECONDS = 120


@dataclass(frozen=True)
class Corrector:
    plan: Plan
    name: str

    def correct(self, seconds: float, every: float) -> None:
        """Small corrections of events and quotes, each of which must then have taken effect once.

        The generator's answers stay true. No query of the mix reads an event's weight or the oldest tenth of the
        events, and a quote is given the cost that it has.
        """
        events = self.plan.events
        recent = random.sample(range(events // 2, events), UPDATED_ROWS)
        old = random.sample(range(events // 10), DELETABLE_ROWS)
        weights = self._weights(recent + old)
        quotes = [
            int(quote)
            for [quote] in self._rows(f"SELECT quote_id FROM shipment_events WHERE {_among('event_id', recent)}")
            if quote is not None
        ]

        def update_events() -> str:
            chosen = random.sample(recent, ROWS_EACH)
            weights.update({event: weights[event] + 1 for event in chosen if event in weights})
            return f"UPDATE shipment_events SET weight_lb = weight_lb + 1 WHERE {_among('event_id', chosen)}"

        def delete_events() -> str:
            chosen = random.sample(old, ROWS_EACH)
            for event in chosen:
                weights.pop(event, None)
            return f"DELETE FROM shipment_events WHERE {_among('event_id', chosen)}"

        def update_quotes() -> str:
            return f"UPDATE carrier_quotes SET cost = cost WHERE {_among('quote_id', random.sample(quotes, ROWS_EACH))}"

        kinds = itertools.cycle([update_events, delete_events, update_quotes])
        deadline, took = time.monotonic() + seconds, defaultdict(list)
        while (sent := time.monotonic()) < deadline:
            kind = next(kinds)
            self._rows(kind(), statement_id=str(time.time_ns()))
            took[kind.__name__].append(time.monotonic() - sent)
            print(f"{time.strftime('%X')} {kind.__name__} took {took[kind.__name__][-1]:.2f} s", flush=True)
            time.sleep(max(0, sent + every - time.monotonic()))
        for name, times in took.items():
            print(f"{len(times)} of {name} took {statistics.median(times):.2f} s, and at worst {max(times):.2f} s")
        wrong = self._weights(recent + old).items() ^ weights.items()
        print(f"{len(dict(wrong))} events differ from the model", *sorted(wrong)[:20])
        sys.exit(bool(wrong))

    def _weights(self, events: list[int]) -> dict[int, int]:
        condition = f"{_among('event_id', events)} AND weight_lb IS NOT NULL"
        rows = self._rows(f"SELECT event_id, weight_lb FROM shipment_events WHERE {condition}")
        weights = {int(event): weight for event, weight in rows}
        if not rows or len(weights) < len(rows):
            sys.exit(f"{len(weights)} events have {len(rows)} rows")
        return weights

    def _rows(self, sql: str, **request: str) -> list[list[Any]]:
        """Tries each coordinator in turn, until one gives the exact answer."""
        deadline, attempts = time.monotonic() + PATIENCE_SECONDS, itertools.count(random.randrange(3))
        while time.monotonic() < deadline:
            try:
                with self.plan.send("/v1/query", {"sql": sql, **request}, next(attempts)) as reply:
                    *_, last = map(json.loads, reply)
                if last["state"] == "exact":
                    return last["rows"]
                trouble = last.get("error") or last["state"]
            except (OSError, HTTPException, ValueError) as error:
                trouble = error
            print(f"{time.strftime('%X')} sending {sql[:30]} again, after: {trouble}", flush=True)
            time.sleep(0.5)
        sys.exit(f"no coordinator answered {sql[:30]}")


def _among(column: str, keys: Iterable[int]) -> str:
    return f"{column} IN ({', '.join(map(str, keys))})"
