"""What is promised to writers that change one table at once."""

from collections import Counter
from collections.abc import Iterator
from statistics import median

from .history import Event, History

Complaints = Iterator[tuple[Event, str]]


def updates_count_once(history: History) -> Complaints:
    """No writer's update is lost to another's, and one that is sent again under its id counts once."""
    sent: Counter[tuple[str, int]] = Counter()
    # How many of a writer's updates to a team have been acknowledged or seen.
    certain: Counter[tuple[str, int]] = Counter()
    certain_when_asked = {}
    for event in history.events:
        match event["event"]:
            case "increment_sent":
                sent[event["team"], event["writer"]] += 1
            case "increment_acknowledged":
                certain[event["team"], event["writer"]] = sent[event["team"], event["writer"]]
            case "accounts_asked":
                certain_when_asked[event["audit"]] = certain.copy()
            case "accounts_read":
                for team, (_, *spans) in event["teams"].items():
                    for writer, (low, high) in enumerate(zip(spans[::2], spans[1::2], strict=True)):
                        least, most = certain_when_asked[event["audit"]][team, writer], sent[team, writer]
                        if low < least or high > most:
                            yield event, f"{team} has {low} to {high} updates by {writer}, and not {least} to {most}"
                        else:
                            certain[team, writer] = max(certain[team, writer], low)


def updates_meet_every_row_once(history: History) -> Complaints:
    """An UPDATE changes all the rows that match at one instant, and says how many, though others are moving those rows."""
    for made in history.all("accounts_made"):
        for event in history.all("accounts_read"):
            counts = {team: count for team, (count, *_) in event["teams"].items()}
            if counts != made["teams"]:
                yield event, f"the teams have {counts} rows, and should have {made['teams']}"
            for team, (_, *spans) in event["teams"].items():
                if spans[::2] != spans[1::2]:
                    yield event, f"some rows of {team} have missed an update: {spans}"
        for event in history.all("increment_acknowledged") + history.all("increment_repeated"):
            if event["outcome"] != f"updated {made['teams'][event['team']]} rows":
                yield event, f"an update of {event['team']} said: {event['outcome']}"


def no_writer_starves(history: History) -> Complaints:
    """With one machine down, every writer goes on updating both its own rows and those that all want, and none is refused."""
    for event in history.all("writers_stalled"):
        yield event, f"they stalled at {event['done']}"
    for event in history.all("increment_failed"):
        yield event, f"an update of {event['team']} ended in {event['last']}"


def figures(history: History) -> list[str]:
    sent = {event["statement"]: event["at"] for event in history.all("increment_sent")}
    waits: dict[str, list[float]] = {}
    for event in history.all("increment_acknowledged"):
        waits.setdefault(event["team"].split("-")[0], []).append(event["at"] - sent[event["statement"]])
    parts = [f"{len(it)} {team} in {median(it):.2f} s, at most {max(it):.1f}" for team, it in sorted(waits.items())]
    return [f"updates: {'; '.join(parts)}; {len(history.all('accounts_read'))} readings"] if parts else []


RULES = [updates_count_once, updates_meet_every_row_once, no_writer_starves]
