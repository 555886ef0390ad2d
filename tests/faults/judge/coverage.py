"""How often stated intervals held the truth.

The intervals of one update share a sample, so each run gives one observation: the share that covered. Shapes,
moments, and large and small groups are never pooled. Each is judged for every kind of fault apart, and once
more over the whole scenario, where there are runs enough to show a smaller shortfall. Each column is also judged
alone, lest a wide interval hide a narrow one.
"""

import functools
import math
from collections import defaultdict
from dataclasses import dataclass
from statistics import fmean, median, variance

from .history import History, close, intervals
from .promises import LARGE_GROUPS

DEFAULT_CONFIDENCE = 0.95
# With fewer runs a shortfall is judged by Chernoff's bound, which needs no variance, at this risk of a false alarm.
MANY_RUNS = 100
RISK = 1e-5
# An honest interval of a large group never misses by this many half-widths: it is ten standard errors.
WILD = 5
# A median of whole numbers that misses at all, as one in twenty may, misses by a whole step.
STEPS = {("percentiles", 1): 1}
THROUGHOUT = "throughout"


@dataclass(frozen=True)
class Cell:
    label: tuple[str, str, str, str]
    confidence: float
    shares: list[float]
    errors: list[float]

    def is_short(self) -> bool:
        runs, covered = len(self.shares), fmean(self.shares)
        if covered >= self.confidence:
            return False
        if runs >= MANY_RUNS:
            # An honest share varies no more than one hit or miss does, so a wild one buys no slack.
            spread = min(variance(self.shares), self.confidence * (1 - self.confidence))
            return covered + 3 * math.sqrt(spread / runs) < self.confidence
        pairs = [(covered, self.confidence), (1 - covered, 1 - self.confidence)]
        return runs * sum(p * math.log(p / q) for p, q in pairs if p) > -math.log(RISK)

    def __str__(self) -> str:
        covered, error = 100 * fmean(self.shares), 100 * median(self.errors)
        return f"{', '.join(self.label)}: {covered:.1f}% of {len(self.shares)} runs, median ±{error:.2f}%"


def intervals_cover(history: History):
    """Intervals stated at 95% hold the exact answer 95% of the time, for each shape and each kind of fault."""
    for cell in cells(history):
        if cell.is_short():
            yield history.events[-1], str(cell)


def never_precisely_wrong(history: History):
    """No interval of a large group lies far from the truth, as it does when a machine's sums are dropped."""
    for query in history.queries:
        for event, update in query.updates():
            for size, column, low, high, truth in _claims(history, query["shape"], update):
                half = (high - low) / 2
                reach = max(WILD * half, half + STEPS.get((query["shape"], column), 0)) + 1e-9 * abs(truth)
                if size == "large" and not abs(truth - (low + half)) <= reach:
                    yield event, f"{query} at {update['inputs']} put {truth} in [{low}, {high}]"
                    break


def figures(history: History) -> list[str]:
    whole = [cell for cell in cells(history) if cell.label[-1] == THROUGHOUT and len(cell.shares) >= 30]
    apart = [cell for cell in cells(history) if cell.label[-1] != THROUGHOUT]
    if not whole:
        return []
    whole.sort(key=lambda cell: fmean(cell.shares) - cell.confidence)
    runs = median(len(cell.shares) for cell in apart)
    shown = whole if history.all("stragglers") else whole[:3]
    title = f"coverage: {len(apart)} cells by fault (median {runs:.0f} runs), {len(whole)} throughout; the lowest:"
    return [title] + [f"  {cell}" for cell in shown]


@functools.lru_cache(maxsize=1)
def cells(history: History) -> list[Cell]:
    found: dict[tuple, Cell] = {}
    for query in history.queries:
        stated = [(event, update) for event, update in query.updates() if intervals(update)]
        if not stated:
            continue
        moments = {"first": stated[0], "middle": stated[len(stated) // 2]}
        for event, update, _ in query.stops():
            moments["stopping"] = (event, update)
        if stated[-1] != moments.get("stopping"):
            moments["last"] = stated[-1]
        confidence = query["request"].get("confidence", DEFAULT_CONFIDENCE)
        name = query.question() + (f" at {confidence:.0%}" if confidence != DEFAULT_CONFIDENCE else "")
        name += ", focused" * ("focus" in query["request"])
        for moment, (event, update) in moments.items():
            by_size = defaultdict(list)
            for size, column, *claim in _claims(history, query["shape"], update):
                by_size[size].append(claim)
                by_size[f"{size}, column {column + 2}"].append(claim)
            faults = {str(fault) for fault in history.faults_during(query["at"], event["at"])} or {"calm"}
            for size, claims in by_size.items():
                share = fmean(low <= it <= high or close(low, it) or close(high, it) for low, high, it in claims)
                error = median((high - low) / (abs(high + low) or 1) for low, high, _ in claims)
                for fault in (*faults, THROUGHOUT):
                    label = (name, moment, size, fault)
                    cell = found.setdefault(label, Cell(label, confidence, [], []))
                    cell.shares.append(share)
                    cell.errors.append(error)
    return list(found.values())


def _claims(history: History, shape: str, update: dict):
    truth = history.truth(shape, update["snapshot"])
    large = {group for group, _ in zip(truth, range(LARGE_GROUPS))}
    for (group, column), (low, high) in intervals(update).items() if truth else []:
        value = truth[group][column] if group in truth else None
        yield "large" if group in large else "small", column, low, high, math.nan if value is None else float(value)


RULES = [intervals_cover, never_precisely_wrong]
