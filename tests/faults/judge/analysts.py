"""What the analysts are promised: a usable answer soon, a focus that is kept, and cancels that take effect."""

import math
from collections import defaultdict
from itertools import accumulate

from .history import History, Query, close, half_width
from .promises import CANCEL_SECONDS, SILENCING

ENOUGH_QUERIES = 3000
USABLE_SECONDS = 5
QUERIES_A_SECOND = 5
# By this fraction, a group of the sizes that are focused on cannot have gone unseen.
SEEN = 0.01


def usable_in_time(history: History):
    """Over 3,000 queries at 5 a second, the p99 to a usable answer is under 5 s, in the mix and for the headline."""
    queries = _timed(history)
    if len(queries) < ENOUGH_QUERIES:
        return
    for name, seconds in _waits(history).items():
        if not percentile(seconds, 0.99) < USABLE_SECONDS:
            yield history.events[-1], f"the p99 of {name} is {percentile(seconds, 0.99):.2f} s"
    if _rate(queries) < QUERIES_A_SECOND:
        yield history.events[-1], f"only {_rate(queries):.1f} queries a second were asked"


def focus_is_kept(history: History):
    """The groups of a focus are always shown, and decide `relative_error`, also once it is changed or resumed."""
    for query in history.queries:
        for event, update in query.answers() if "focus" in query["request"] else []:
            if update["state"] in ("running", "waiting", "stopped") and update["inputs"]["r"] >= SEEN:
                focuses = query.focuses(event)
                if not any(_follows(update, focus, query["request"]["max_rows"]) for focus in focuses):
                    shown = [row[0] for row in update["rows"]]
                    yield event, f"{query}, focused on {focuses}, shows {shown} within {update['relative_error']}"
                    break


def cancelled_queries_are_gone(history: History):
    """While other queries go on, none is listed as running 2 seconds after it was cancelled or its client left."""
    listings = defaultdict(list)
    for listing in history.all("queries_listed"):
        for query_id in listing["ids"]:
            listings[query_id].append(listing)
    for query in history.queries:
        accepted = any(event["status"] == 200 for event in query.all("cancel_answered"))
        ended = query.at("cancel_sent" if accepted else "disconnected")
        own = {event["coordinator"] for event in query.all("sent")}
        for listing in listings[query.updates()[0][1]["query_id"]] if query.updates() else []:
            late = listing["at"] - listing["took"] - ended
            # A coordinator that was stopped, or cut off from its client, learns of it late.
            faults = history.faults_during(query["at"], listing["at"])
            if late > CANCEL_SECONDS and not any(it["kind"] in SILENCING and own & {*it["nodes"]} for it in faults):
                yield listing, f"{query} is still listed {late:.1f} s after its end"
                break


def figures(history: History) -> list[str]:
    if not (queries := _timed(history)):
        return []
    running_on = [it for it in queries if it.usable() and min(it.at("cancel_sent"), it.at("disconnected")) == math.inf]
    steps = sorted(step for it in running_on for step in ((it.usable()[0]["at"], 1), (it.events[-1]["at"], -1)))
    backlog = max(accumulate(step for _, step in steps), default=0)
    lines = [f"analysts: {_rate(queries):.1f} queries a second, at most {backlog} running on to exact"]
    for name, seconds in _waits(history).items():
        p50, p99 = (percentile(seconds, share) for share in (0.5, 0.99))
        lines += [f"  {name}: {len(seconds)} usable in p50 {p50:.2f} s, p99 {p99:.2f} s, at worst {seconds[-1]:.2f} s"]
    return lines


def _timed(history: History) -> list[Query]:
    """The analysts' queries, but for those that met a fault which no cluster could work around."""
    outages = [fault for fault in history.faults if fault["consequence"]]
    return [
        query
        for query in history.queries
        if query["by"] == "analyst" and not any(it.touches(query["at"], query.events[-1]["at"]) for it in outages)
    ]


def _waits(history: History) -> dict[str, list[float]]:
    headline, waits = history.all("analysts_arrive")[0]["headline"], defaultdict(list)
    for query in _timed(history):
        for name in ["the mix"] + ["the headline"] * (query.question() == headline):
            waits[name].append(query.usable()[0]["at"] - query["at"] if query.usable() else math.inf)
    return {name: sorted(seconds) for name, seconds in waits.items()}


def percentile(ordered: list[float], share: float) -> float:
    return ordered[math.ceil(share * len(ordered)) - 1]


def _rate(queries: list[Query]) -> float:
    return len(queries) / max(1, queries[-1]["at"] - queries[0]["at"])


def _follows(update: dict, focus: set[int] | None, max_rows: int) -> bool:
    rows = {row[0]: row[1:] for row in update["rows"]}
    if focus is None:
        return len(rows) == max_rows
    if not focus <= rows.keys():
        return False
    widest = max(half_width(cell) for group in focus for cell in rows[group])
    return widest == math.inf if update["relative_error"] is None else close(widest, update["relative_error"])


RULES = [usable_in_time, focus_is_kept, cancelled_queries_are_gone]
