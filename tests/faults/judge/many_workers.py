"""What is promised of a large cluster whose tables are being written."""

import math

from .analysts import percentile
from .history import History, Query, is_usable
from .writers import Complaints

FEED_SECONDS = 5
CALM_SECONDS = 2
CALM_AGAIN_SECONDS = 30
# A connection between every two workers would be 127 for each.
CONNECTIONS_FOR_EACH = 48


def many_workers_stay_calm(history: History) -> Complaints:
    """Under a feed the p99 is under 2 s, and it is so again 30 s after a restart without side files, or a minute on one core."""
    for counted in history.all("connections_counted"):
        if not (p99 := percentile(_waits(history, calm=True), 0.99)) < CALM_SECONDS:
            yield counted, f"the p99 was {p99:.2f} s where it should have been calm"
        if counted["connections"] > CONNECTIONS_FOR_EACH * counted["workers"]:
            yield counted, f"{counted['workers']} workers had {counted['connections']} connections"
    for event in history.all("fed"):
        if event["seconds"] > FEED_SECONDS and _is_calm(history, event["at"] - event["seconds"], FEED_SECONDS):
            yield event, f"a load and a correction took {event['seconds']} s, so the feed fell behind"
    for event in history.all("side_files_removed"):
        if not event["files"]:
            yield event, "no side file was lost"


def figures(history: History) -> list[str]:
    if not (counted := history.all("connections_counted")):
        return []
    fed = [event["seconds"] for event in history.all("fed")]
    connections, longest = counted[0]["connections"], max(fed, default=math.inf)
    lines = [f"many workers: {connections} connections; fed {len(fed)} times, in {longest} s at most"]
    for name, calm in {"calm": True, "around the fault": False}.items():
        if waits := _waits(history, calm):
            p50, p99 = (percentile(waits, share) for share in (0.5, 0.99))
            lines += [f"  {name}: {len(waits)} queries, p50 {p50:.2f} s, p99 {p99:.2f} s"]
    for restart in history.faults:
        slow = max((query["at"] for query in history.queries if wait_of(query) >= CALM_SECONDS), default=restart["at"])
        lines += [f"  the last slow query was asked {slow - restart.at('fault_ends'):.0f} s after the fault"]
    return lines


def wait_of(query: Query) -> float:
    return next((event["at"] for event, update in query.updates() if is_usable(update)), math.inf) - query["at"]


def _waits(history: History, calm: bool) -> list[float]:
    return sorted(wait_of(query) for query in history.queries if _is_calm(history, query["at"], CALM_SECONDS) == calm)


def _is_calm(history: History, began: float, allowed: float) -> bool:
    """Whether work that began then had the seconds that it is allowed, clear of a restart and of the time after it."""
    return not history.faults_during(began - CALM_AGAIN_SECONDS, began + allowed)


RULES = [many_workers_stay_calm]
