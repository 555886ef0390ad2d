"""What is promised when more is asked than the cluster can serve."""

import math
from itertools import pairwise

from .analysts import percentile
from .history import History, Query, is_usable

EXCESS = 3
LEAST_SHARE = 0.7
WINDOW_SECONDS = 10
RECOVERY_SECONDS = 15
# A p99 of a few hundred waits is one of the longest few, and so differs from one calm spell to the next.
NORMAL_WITHIN = 2


def overload_is_borne(history: History):
    """Under three times its capacity the cluster answers at 70% of it, and its p99 is normal 15 s after its load is."""
    if not (phases := _phases(history)):
        return
    end, capacity = history.events[-1], _answers_a_second(history, *phases["measure"])
    for begins, rate in _windows(history).items():
        if rate < LEAST_SHARE * capacity:
            yield end, f"from {begins:.0f} s it answered {rate:.1f} queries a second, of a capacity of {capacity:.1f}"
    before, after = (percentile(_waits(history, phase), 0.99) for phase in ("normal", "recovered"))
    if not after <= NORMAL_WITHIN * before < math.inf:
        yield end, f"the p99 was {before:.2f} s before the overload, and {after:.2f} s after"
    for query in history.queries:
        if query["by"] not in ("overload", "recovery") and (refusals := query.all("refused")):
            yield refusals[0], f"{query} was refused in the phase {query['by']!r}"
        for sent, reply in pairwise(query.events):
            if sent.get("resumes") and reply["event"] == "refused" and reply["status"] == 429:
                yield reply, f"{query} was refused, though it was only carrying on"
    begins, ends = phases["overload"]
    if (offered := len(_waits(history, "overload")) / (ends - begins)) < 0.9 * EXCESS * capacity:
        yield end, f"only {offered:.1f} queries a second were asked, of a capacity of {capacity:.1f}"


def figures(history: History) -> list[str]:
    if not (phases := _phases(history)):
        return []
    rates = ", ".join(f"{rate:.1f}" for rate in _windows(history).values())
    lines = [f"answers a second: {_answers_a_second(history, *phases['measure']):.1f} at most, and overloaded {rates}"]
    for phase in phases:
        waits = _waits(history, phase)
        answered = [seconds for seconds in waits if seconds < math.inf] or [math.inf]
        p50, p99 = (percentile(answered, share) for share in (0.5, 0.99))
        lines += [f"  {phase}: {len(answered)} of {len(waits)} answered, in p50 {p50:.2f} s, p99 {p99:.2f} s"]
    return lines


def _phases(history: History) -> dict[str, tuple[float, float]]:
    """Empty unless the scenario ran to its end."""
    begins = {event["phase"]: event["at"] for event in history.all("phase_begins")}
    phases = {event["phase"]: (begins[event["phase"]], event["at"]) for event in history.all("phase_ends")}
    return phases if "recovered" in phases else {}


def _answered(query: Query) -> float:
    return next((event["at"] for event, update in query.updates() if is_usable(update)), math.inf)


def _answers_a_second(history: History, begins: float, ends: float) -> float:
    return sum(begins <= _answered(query) < ends for query in history.queries) / (ends - begins)


def _windows(history: History) -> dict[float, float]:
    begins, ends = _phases(history)["overload"]
    starts = [begins + WINDOW_SECONDS * number for number in range(round((ends - begins) / WINDOW_SECONDS))]
    return {start: _answers_a_second(history, start, start + WINDOW_SECONDS) for start in starts}


def _waits(history: History, phase: str) -> list[float]:
    return sorted(_answered(query) - query["at"] for query in history.queries if query["by"] == phase)


RULES = [overload_is_borne]
