"""What naive merging would have said of the mean margin by region, run for run beside the cluster.

It is a model, fed with what was measured: each machine's share of the heavy and of the light rows, its speed,
and the fraction that the cluster had read when it stated its first interval. Every machine reads its own rows
in random order at its own speed, and whatever has arrived is pooled. With equal speeds the same model must
cover, or its failure would show nothing about stragglers.
"""

import math
import random
from statistics import fmean

from .history import History, intervals

SLOWNESS = 10
Z = 1.96


def stragglers_bite(history: History):
    """Not a promise: the straggler case must be the brief's, and must defeat naive merging."""
    for case in history.all("stragglers"):
        if len(_first_intervals(history)) < case["runs"]:
            yield case, f"only {len(_first_intervals(history))} runs stated an interval"
        share = _slow_share(history, case["heavy"])
        if (share > 0.999) != case["every_copy"]:
            yield case, f"the slow machines hold {share:.1%} of the copies of the heavy rows"
        calm, slowed = _coverage(history, 1), _coverage(history, SLOWNESS)
        if calm < 0.85 or slowed > 0.5:
            yield case, f"naive merging covers {calm:.1%} with equal speeds and {slowed:.1%} with stragglers"


def figures(history: History) -> list[str]:
    return [
        f"{len(case['slow'])} slow machines hold {_slow_share(history, case['heavy']):.0%} of the heavy rows' copies; "
        f"naive merging covers {_coverage(history, SLOWNESS):.1%} ({_coverage(history, 1):.1%} with equal speeds)"
        for case in history.all("stragglers")
    ]


def _slow_share(history: History, batch: int) -> float:
    (case,) = history.all("stragglers")
    (placed,) = [event["bytes"] for event in history.all("placed") if event["batch"] == batch]
    return sum(placed[worker] for worker in case["slow"]) / sum(placed.values())


def _first_intervals(history: History) -> list[dict]:
    queries = [query for query in history.queries if query["shape"] == "regions"]
    firsts = [next((update for _, update in query.updates() if intervals(update)), None) for query in queries]
    return [first for first in firsts if first]


def _coverage(history: History, slowness: float) -> float:
    dice = random.Random(history["seed"])
    loads = [load for load in history.loads if load.all("placed")]
    speeds = [1 - _slow_share(history, load["batch"]) * (1 - 1 / slowness) for load in loads]
    mean_speed = fmean(speeds, [load["rows"] for load in loads])
    hits = []
    for first in _first_intervals(history):
        read = [min(1, first["inputs"]["e"] * speed / mean_speed) for speed in speeds]
        for region, (_, _, truth) in history.truth("regions", first["snapshot"]).items():
            mean, half_width = _pool([_moments(load, region) for load in loads], read, dice)
            hits.append(abs(mean - truth) <= half_width)
    return fmean(hits) if hits else math.nan


def _moments(load, region: int) -> tuple[int, float, float]:
    """The count, mean and variance of one load's rows in a region."""
    (_, rows, total, _), (_, _, squares, _) = (
        next(part for part in load["parts"][shape] if part[0] == region) for shape in ("regions", "squares")
    )
    mean = float(total) / rows
    return rows, mean, float(squares) / rows - mean**2


def _pool(classes: list[tuple[int, float, float]], read: list[float], dice: random.Random) -> tuple[float, float]:
    """Draws the pooled sample by its normal approximation, and returns the textbook mean and half-width."""
    count = total = squares = 0.0
    for (rows, mean, variance), share in zip(classes, read):
        drawn = dice.gauss(rows * share, math.sqrt(rows * share * (1 - share)))
        count += drawn
        total += dice.gauss(drawn * mean, math.sqrt(drawn * variance * (1 - share)))
        squares += drawn * (variance + mean**2)
    unread = 1 - count / sum(rows for rows, _, _ in classes)
    return total / count, Z * math.sqrt((squares / count - (total / count) ** 2) * unread / count)
