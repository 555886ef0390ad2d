"""A record, sorted by query, load and fault, with the true answer for any snapshot."""

import bisect
import functools
import math
from collections import defaultdict
from dataclasses import dataclass, field
from decimal import Decimal

Event = dict
USABLE = 0.01
# A query may keep to its old focus for so long after a new one was accepted.
REFOCUS_SECONDS = 1


@dataclass(eq=False)
class Story:
    """The events of one query, load or fault."""

    events: list[Event] = field(default_factory=list)

    def all(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["event"] == kind]

    def at(self, kind: str) -> float:
        """When this first happened, or infinity."""
        return next((event["at"] for event in self.events if event["event"] == kind), math.inf)

    def __getitem__(self, name: str):
        """A field of the event that began the story."""
        return self.events[0][name]


class Query(Story):
    def updates(self) -> list[tuple[Event, dict]]:
        return [(it, it["update"]) for it in self.all("update") if it["update"]["state"] != "failed"]

    def answers(self) -> list[tuple[Event, dict]]:
        """The updates, but for those of a coordinator that is still catching up with a resume token.

        Those repeat the fractions of the update that the token came from, and have no rows.
        """
        kept, catching_up = [], False
        for event in self.events:
            catching_up = catching_up or event["event"] == "sent" and event["resumes"]
            if event["event"] == "update" and (update := event["update"])["state"] != "failed":
                catching_up = catching_up and bool(kept) and _claims_nothing_since(kept[-1][1], update)
                if not catching_up:
                    kept.append((event, update))
        return kept

    def question(self) -> str:
        """Its shape, whatever the literals."""
        return self["shape"].split("/")[0]

    def usable(self) -> tuple[Event, dict] | None:
        """Where an analyst stopped waiting."""
        return next((pair for pair in self.answers() if self["by"] == "analyst" and is_usable(pair[1])), None)

    def stops(self) -> list[tuple[Event, dict, float]]:
        """The estimate that was taken as the answer, if any, and how narrow it was said to be."""
        if (usable := self.usable()) and usable[1]["state"] != "exact":
            return [(*usable, USABLE)]
        return [(*pair, self["request"]["until"]) for pair in self.updates() if pair[1]["state"] == "stopped"]

    def focuses(self, event: Event) -> list[set[int] | None]:
        """Each set of groups that the query may be focused on at that event, where None is no focus."""
        focuses = [self["request"].get("focus")] + [
            it["focus"] for it in self.all("focus_sent") if it["at"] < event["at"]
        ]
        accepted = [it["at"] + REFOCUS_SECONDS for it in self.all("focus_answered") if it["status"] == 200]
        resumed = [it["at"] for it in self.all("sent") if it["at"] > self.at("focus_sent")]
        settled = min(accepted + resumed, default=math.inf) < event["at"]
        return [focus and set(map(int, focus["values"])) for focus in (focuses[-1:] if settled else focuses)]

    def __str__(self) -> str:
        return f"query {self['query']} ({self['shape']})"


class Load(Story):
    def snapshot(self) -> float:
        """The first snapshot that has it, by the cluster's own word. Exact answers test that word."""
        return min((it["reply"]["snapshot"] for it in self.all("load_acknowledged")), default=math.inf)


class Fault(Story):
    def touches(self, start: float, end: float) -> bool:
        return self["at"] <= end and start <= self.at("fault_ends")

    def spans(self, start: float, end: float) -> bool:
        return self.at("fault_holds") <= start and end <= self.at("fault_lifts")

    def __str__(self) -> str:
        roles = "+".join(sorted({node.split("-")[0] for node in self["nodes"]}))
        return " ".join(filter(None, [self["kind"], roles, self["consequence"]]))


class History(Story):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        queries, loads, faults = defaultdict(Query), defaultdict(Load), defaultdict(Fault)
        for event in events:
            if "query" in event:
                queries[event["query"]].events.append(event)
            elif "batch" in event:
                loads[event["batch"]].events.append(event)
            elif "fault" in event:
                faults[event["fault"]].events.append(event)
        self.queries, self.loads, self.faults = list(queries.values()), list(loads.values()), list(faults.values())
        self._references = {(it["shape"], it["snapshot"]): it for it in self.all("reference")}
        self.truth = functools.cache(self._truth)
        self._landed = sorted(self.loads, key=Load.snapshot)
        self._snapshots = [load.snapshot() for load in self._landed]
        # For each shape, the sums of the first 0, 1, 2... loads to land.
        self._sums: dict[str, list[dict]] = defaultdict(lambda: [{}])

    def faults_during(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.touches(start, end)]

    def _truth(self, shape: str, snapshot: float) -> dict[object, tuple]:
        """Each group's count and other values, the largest group first. Empty if the shape has no known answer.

        It is DuckDB's answer on that snapshot, if one was recorded, and otherwise the sum of the loads' parts.
        """
        if reference := self._references.get((shape, snapshot)):
            return {group: tuple(map(number, values)) for group, *values in reference["rows"]}
        inside, sums = bisect.bisect_right(self._snapshots, snapshot), self._sums[shape]
        for load in self._landed[len(sums) - 1 : inside]:
            sums.append(dict(sums[-1]))
            for group, count, total, rows in load["parts"].get(shape, []):
                before = sums[-1].get(group, (0, 0, 0))
                sums[-1][group] = (before[0] + count, before[1] + Decimal(total), before[2] + rows)
        ranked = sorted(sums[inside].items(), key=lambda item: -item[1][2])
        return {group: (count, total, float(total) / rows) for group, (count, total, rows) in ranked}

    def picked(self, shape: str, snapshot: float) -> list | None:
        """The groups that the question's HAVING, ORDER BY and LIMIT leave, in order, if it has those."""
        return self._references.get((shape, snapshot), {}).get("picked")


def number(cell):
    """Decimals, and integers beyond 2^53, travel as strings."""
    return Decimal(cell) if isinstance(cell, str) else cell


def intervals(update: dict) -> dict[tuple[object, int], tuple[float, float]]:
    """The cells that are bounded on both sides, by group and by place among its values."""
    return {
        (row[0], column): (cell["low"], cell["high"])
        for row in update["rows"]
        for column, cell in enumerate(row[1:])
        if isinstance(cell, dict) and cell["low"] is not None and cell["high"] is not None
    }


def estimate(cell):
    return cell["value"] if isinstance(cell, dict) else cell


def half_width(cell) -> float:
    """Relative to the estimate."""
    if not isinstance(cell, dict):
        return 0
    if cell["low"] is None or cell["high"] is None:
        return math.inf
    half = (cell["high"] - cell["low"]) / 2
    return half and (half / abs(cell["value"]) if cell["value"] else math.inf)


def is_usable(update: dict) -> bool:
    """By the update's own word, which `stops_only_when_usable` tests."""
    return update["state"] == "exact" or update["relative_error"] is not None and update["relative_error"] <= USABLE


def _claims_nothing_since(before: dict, update: dict) -> bool:
    return (
        update["state"] not in ("exact", "stopped")
        and not (update["rows"] or update["groups"])
        and update.get("relative_error") is None
        and (update["inputs"], update["snapshot"]) == (before["inputs"], before["snapshot"])
    )


def close(a: float, b: float) -> bool:
    return math.isclose(a, b, rel_tol=1e-9)
