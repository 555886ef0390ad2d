"""What is promised of a retention, and of undoing the load that moved it on, in a table with masks."""

from collections import Counter

from .history import History
from .writers import Complaints


def only_old_rows_expire_and_an_undo_brings_them_back(history: History) -> Complaints:
    """Each day is as its corrections left it, also after an undo of its expiry. Only a day that is too old may be gone."""
    versions, certain, certain_when_asked = [], 0, {}
    for event in history.events:
        match event["event"]:
            case "days_sent":
                versions.append([event["days"], [day for day in event["days"] if day[0] >= event["kept_from"]]])
            case "days_acknowledged":
                certain = len(versions) - 1
            case "look_began":
                certain_when_asked[event["look"]] = certain
            case "days_read":
                least = certain_when_asked[event["look"]]
                if not any(event["days"] in states for states in versions[least:]):
                    seen, latest = ({*map(tuple, days)} for days in (event["days"], versions[-1][0]))
                    differences = f"it has {sorted(seen - latest)[:3]}, and lacks {sorted(latest - seen)[:3]}"
                    yield (
                        event,
                        f"right at no version from {least} to {len(versions) - 1}: beside the last, {differences}",
                    )


def figures(history: History) -> list[str]:
    kinds = ", ".join(f"{n} {kind}" for kind, n in Counter(it["kind"] for it in history.all("days_sent")[1:]).items())
    return [f"seasons: {kinds}; {len(history.all('days_read'))} readings"] if kinds else []


RULES = [only_old_rows_expire_and_an_undo_brings_them_back]
