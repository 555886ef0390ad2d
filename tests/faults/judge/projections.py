"""What is promised of projections, beyond that every other promise holds with them."""

from .history import History

# For a disk's identity, and the like.
SLACK_BYTES = 100_000


def projections_get_built(history: History):
    """A build survives any fault, and a projection that is lost or left behind by a load becomes current again."""
    for event in history.all("projections_awaited"):
        if not event["are_built"]:
            yield event, f"after {event['seconds']} s they are {event['states']}"


def projections_give_back_their_disk(history: History):
    """Nothing is left of a projection that was dropped, or of a build that was broken off, once it is history."""
    for event in history.all("disks_measured"):
        if event["found"] > event["listed"] + SLACK_BYTES:
            yield event, f"after {event['seconds']} s the disks have {event['found']} bytes, for {event['listed']}"


def figures(history: History) -> list[str]:
    if not (waits := history.all("projections_awaited")):
        return []
    slowest, reads = (max(event[name] for event in waits) for name in ("seconds", "reads"))
    return [f"projections: awaited {len(waits)} times, for {slowest} s at most; up to {reads} reads were listed"]


RULES = [projections_get_built, projections_give_back_their_disk]
