"""What is promised of a feed that goes on: that the cluster is as good at its end as at its start."""

import math

from .analysts import percentile
from .history import Event, History
from .many_workers import wait_of
from .writers import Complaints

SECONDS = 3600
WRITES_A_SECOND = 30
MEBIBYTES = 1000
WRITE_SECONDS = 5
# The queries are compared so many seconds at a time.
SPELL = 600
# From the end of this spell on, the p99 may not be twice what it was in it.
SETTLED = 1


def a_long_feed_slows_nothing(history: History) -> Complaints:
    """No write waits over 5 s, the queries' p99 does not double after the 20th minute, and no node passes its memory."""
    written = history.all("written")
    if failed := [event for event in written if event["error"]]:
        yield failed[0], f"{len(failed)} writes failed, and the first with {failed[0]['error']}"
    if slow := [event for event in written if event["seconds"] > WRITE_SECONDS and event["kind"] != "opening"]:
        yield slow[0], f"{len(slow)} writes were late, and took up to {max(it['seconds'] for it in slow)} s"
    for event in history.all("weighed"):
        if over := {node: held for node, held in event["mebibytes"].items() if held > MEBIBYTES}:
            yield event, f"nodes of {MEBIBYTES} MiB hold {over}"
    p99s = [(asked[-1], percentile(_waits(history, asked), 0.99)) for asked in _spells(history, "asked")][SETTLED:]
    for event, p99 in p99s[1:]:
        if not p99 < 2 * p99s[0][1]:
            yield event, f"the p99 has gone from {p99s[0][1]:.2f} s to {p99:.2f} s"


def figures(history: History) -> list[str]:
    lines = []
    spells = zip(*(_spells(history, kind) for kind in ("asked", "written", "weighed")), strict=False)
    for number, (asked, written, weighed) in enumerate(spells):
        waits, writes = _waits(history, asked), sorted(event["seconds"] for event in written)
        held = {node: max(it["mebibytes"].get(node, 0) for it in weighed) for node in weighed[0]["mebibytes"]}
        used = sum(weighed[-1]["cpu_seconds"].values()) - sum(weighed[0]["cpu_seconds"].values())
        lines += [
            (
                f"from minute {number * SPELL // 60}: {len(waits)} queries, {_spread(waits)};"
                f" {len(writes)} writes, {_spread(writes)}"
            ),
            f"  {used / max(1, weighed[-1]['at'] - weighed[0]['at']):.2f} cores; MiB at most: {held}",
        ]
    return lines


def _spread(seconds: list[float]) -> str:
    return f"p50 {percentile(seconds, 0.5):.2f} s, p99 {percentile(seconds, 0.99):.2f} s, at worst {seconds[-1]:.2f} s"


def _spells(history: History, kind: str) -> list[list[Event]]:
    """The events of a kind, spell by spell, for as long as the feed lasted."""
    if (began := history.at("feed_begins")) == math.inf:
        return []
    events, starts = history.all(kind), (began + second for second in range(0, SECONDS, SPELL))
    return [spell for start in starts if (spell := [it for it in events if start <= it["at"] < start + SPELL])]


def _waits(history: History, asked: list[Event]) -> list[float]:
    numbers = {event["query"] for event in asked}
    return sorted(wait_of(query) for query in history.queries if query["query"] in numbers)


RULES = [a_long_feed_slows_nothing]
