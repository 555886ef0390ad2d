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
from decimal import Decimal
from http.client import HTTPException
from typing import Any

from plan import Plan

# Few enough rows are updated that many of them are updated more than once.
UPDATED_ROWS, DELETABLE_ROWS, ROWS_EACH = 300, 3000, 10
PATIENCE_SECONDS = 120
# No query of the mix reads an event or a quote from before this day, unless an event from after it has that quote.
FIRST_DAY_READ = "2025-06-01"


@dataclass(frozen=True)
class Corrector:
    plan: Plan
    name: str

    def correct(self, seconds: float, every: float) -> None:
        """Small corrections of events and quotes, each of which must then have taken effect once.

        The generator's answers stay true. No query of the mix reads an event's weight or the oldest tenth of the
        events. An UPDATE of quotes raises the costs of some that no query reads, and rewrites as many that queries do
        read with the costs that they have. Workers learn only which columns and which keys it has touched, so they
        patch all of those.
        """
        events = self.plan.events
        recent = random.sample(range(events // 2, events), UPDATED_ROWS)
        old = random.sample(range(events // 10), DELETABLE_ROWS)
        weights = self._weights(recent + old)
        read, unread = self._quotes_of(_among("event_id", recent)), self._unread_quotes(old)
        costs = self._costs(read + unread)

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
            raised, kept = random.sample(unread, ROWS_EACH // 2), random.sample(read, ROWS_EACH // 2)
            costs.update({quote: costs[quote] + 1 for quote in raised})
            rise = f"CASE WHEN {_among('quote_id', raised)} THEN 1 ELSE 0 END"
            return f"UPDATE carrier_quotes SET cost = cost + {rise} WHERE {_among('quote_id', raised + kept)}"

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
        wrong = {
            "events": self._weights(recent + old).items() ^ weights.items(),
            "quotes": self._costs(read + unread).items() ^ costs.items(),
        }
        for name, rows in wrong.items():
            print(f"{len(dict(rows))} {name} differ from the model", *sorted(rows)[:20])
        sys.exit(any(wrong.values()))

    def _quotes_of(self, condition: str) -> list[int]:
        rows = self._rows(f"SELECT DISTINCT quote_id FROM shipment_events WHERE {condition} AND quote_id IS NOT NULL")
        return [int(quote) for [quote] in rows]

    def _unread_quotes(self, old_events: list[int]) -> list[int]:
        """Some quotes of those events, less the standing ones, which have events at all times."""
        theirs = _among("quote_id", self._quotes_of(_among("event_id", old_events[:UPDATED_ROWS])))
        standing = self._quotes_of(f"{theirs} AND event_time >= DATE '{FIRST_DAY_READ}'")
        is_early = f"quoted_at < DATE '{FIRST_DAY_READ}'"
        early = self._rows(f"SELECT quote_id FROM carrier_quotes WHERE {theirs} AND {is_early}")
        return sorted({int(quote) for [quote] in early} - set(standing))

    def _weights(self, events: list[int]) -> dict[int, Decimal]:
        return self._values("shipment_events", "event_id", events, "weight_lb")

    def _costs(self, quotes: list[int]) -> dict[int, Decimal]:
        return self._values("carrier_quotes", "quote_id", quotes, "cost")

    def _values(self, table: str, key: str, keys: list[int], column: str) -> dict[int, Decimal]:
        rows = self._rows(f"SELECT {key}, {column} FROM {table} WHERE {_among(key, keys)} AND {column} IS NOT NULL")
        values = {int(number): Decimal(str(value)) for number, value in rows}
        if not rows or len(values) < len(rows):
            sys.exit(f"{len(values)} keys of {table} have {len(rows)} rows")
        return values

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
