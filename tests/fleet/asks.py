"""The course of each query, from its coordinator's log."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from records import Record

# The log has only a query's text, so each query of the mix is known by words that no other has.
KINDS = {
    "margin_per_lane": "SELECT e.lane_id, AVG(",
    "revenue_by_month": " AS month, ",
    "margin_share_by_region": " AS margin_share",
    "one_lane_spot_or_contract": "WHERE e.lane_id = ",
    "top_carriers": " AS spend ",
    "price_against_market": " AS headroom",
    "one_carriers_market": "WHERE q.carrier_id = ",
}
USABLE = 0.01
WIDTH = re.compile(r"stated: ([\d.e-]+)")


@dataclass(frozen=True)
class Ask:
    id: str
    kind: str
    sent: float
    state: str
    seconds: float
    # Infinite if it never was.
    to_usable: float
    # The seconds until then, by what they were spent on.
    course: Counter[str]
    rounds_to_usable: int


def asks(coordinator: Record) -> Iterator[Ask]:
    """Those that have ended. A resumed query counts anew, so the analysts' own clocks are the judge of their waits."""
    under_way: dict[str, list[dict[str, Any]]] = defaultdict(list)
    for line in coordinator.lines("coordinator.log"):
        if query := line.get("query_id") or line.get("span", {}).get("query_id"):
            under_way[query].append(line)
            if line["message"] == "ended" and (ask := _ask(query, under_way.pop(query))):
                yield ask


def kind_of(sql: str) -> str | None:
    return next((kind for kind, words in KINDS.items() if words in sql), None)


def _ask(query: str, lines: list[dict[str, Any]]) -> Ask | None:
    kind = kind_of(lines[0].get("sql", ""))
    if not kind:
        return None
    state, seconds = lines[-1]["state"], lines[-1]["elapsed_ms"] / 1000
    sent = before = _moment(lines[-1]) - seconds
    course: Counter[str] = Counter()
    rounds, to_usable = 0, float("inf")
    for line in lines:
        steps = {"began": "planning", "a round is whole": "later rounds" if rounds else "first round"}
        step = (steps | {"estimated": "estimating", "ended": "ending"}).get(line["message"])
        if not step:
            continue
        course[step], before = course[step] + _moment(line) - before, _moment(line)
        rounds += "round" in step
        width = WIDTH.search(line.get("error", "")) if step == "estimating" else None
        if (width and float(width[1]) <= USABLE) or (step == "ending" and state == "exact"):
            to_usable = before - sent
            break
    return Ask(query, kind, sent, state, seconds, to_usable, course, rounds)


def _moment(line: dict[str, Any]) -> float:
    return datetime.fromisoformat(line["timestamp"].replace("Z", "+00:00")).timestamp()
