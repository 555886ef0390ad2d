"""What is promised while workers cannot reach each other, and the coordinators reach them all."""

from collections.abc import Iterator

from .analysts import percentile
from .history import Event, History
from .many_workers import wait_of
from .writers import Complaints

KINDS = ("cut_among_workers", "deaf_to_workers")
USABLE_SECONDS = 5
CALM_AGAIN_SECONDS = 10
# For a small load and a correction together.
FED_SECONDS = 10


def cuts_among_workers_stop_nothing(history: History) -> Complaints:
    """In a cut among workers, and after it, the p99 is under 5 s and a small load and a correction take under 10 s."""
    for cut, spell, waits, feeds in _spells(history):
        if not waits or not feeds:
            yield cut, f"nothing was asked or nothing was fed {spell} it"
            continue
        if not (p99 := percentile(waits, 0.99)) < USABLE_SECONDS:
            yield cut, f"the p99 was {p99:.2f} s {spell} it"
        if max(feeds) > FED_SECONDS:
            yield cut, f"a load and a correction took {max(feeds)} s {spell} it"


def figures(history: History) -> list[str]:
    return [
        f"{spell} {cut['kind']} of {len(cut['nodes'])}: {len(waits)} queries, p50 {percentile(waits, 0.5):.2f} s, "
        f"p99 {percentile(waits, 0.99):.2f} s; fed {len(feeds)} times, in {max(feeds, default=0)} s at most"
        for cut, spell, waits, feeds in _spells(history)
        if waits
    ]


def _spells(history: History) -> Iterator[tuple[Event, str, list[float], list[float]]]:
    """The times of the queries and of the feeds that began during each cut, and of those that began soon after."""
    for cut in (fault for fault in history.faults if fault["kind"] in KINDS):
        healed = cut.at("fault_ends")
        spells = {"during": (cut["at"], healed), "after": (healed, healed + 2 * CALM_AGAIN_SECONDS)}
        for spell, (start, end) in spells.items():
            waits = sorted(wait_of(query) for query in history.queries if start <= query["at"] < end)
            feeds = [it["seconds"] for it in history.all("fed") if start <= it["at"] - it["seconds"] < end]
            yield cut, spell, waits, feeds


RULES = [cuts_among_workers_stop_nothing]
