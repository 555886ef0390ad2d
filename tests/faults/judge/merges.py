"""What is promised of changes by key, and of changes to columns."""

import math
from collections import Counter, defaultdict

from .history import Event, History
from .writers import Complaints


def keys_stay_unique(history: History) -> Complaints:
    """Writers that race for a key leave one row of it, and each changes all of its rows at one instant."""
    for made in history.all("lots_made"):
        for event in history.all("tallies_read") + history.all("feed_read"):
            for lot, rows, keys, *spans in event["lots"]:
                if not rows == keys == made["keys"] or spans[::2] != spans[1::2]:
                    yield event, f"lot {lot} has {rows} rows of {keys} keys, whose values span {spans}"


def merges_count_once(history: History) -> Complaints:
    """No MERGE or ON CONFLICT is lost to another writer or to an ALTER, and one that is sent again counts once."""
    merges: dict[int, tuple[int, int]] = {}
    sent: Counter[tuple[int, int]] = Counter()
    # How many of a writer's changes to a lot have been acknowledged or seen.
    certain: Counter[tuple[int, int]] = Counter()
    certain_when_asked = {}
    for event in history.events:
        match event["event"]:
            case "merge_sent":
                merges[event["change"]] = event["lot"], event["writer"]
                sent[event["lot"], event["writer"]] += 1
            case "change_acknowledged" if cell := merges.get(event["change"]):
                certain[cell] = sent[cell]
            case "look_began":
                certain_when_asked[event["look"]] = certain.copy()
            case "tallies_read":
                least = certain_when_asked[event["look"]]
                seen = Counter({(it[0], writer): n for it in event["lots"] for writer, n in enumerate(it[3::2])})
                if least - seen or seen - sent:
                    yield event, f"by lot and writer, it lacks {dict(least - seen)}, and has {dict(seen - sent)} more"
                else:
                    certain |= seen


def the_highest_version_stays(history: History) -> Complaints:
    """A key is as the change of the highest version left it, in whatever order the upserts and deletions came."""
    sent: dict[int, Event] = {}
    under_way: dict[int, Event] = {}
    certain: Counter[int] = Counter()
    certain_when_asked = {}
    for event in history.events:
        match event["event"]:
            case "upsert_sent":
                sent[event["change"]] = under_way[event["change"]] = event
            case "change_acknowledged" if change := under_way.pop(event["change"], None):
                # A deletion bars older changes from just before it takes effect, as docs/keys.md says.
                rivals = (it for it in under_way.values() if it["lot"] == change["lot"] and it["deletes"])
                if all(it["version"] < change["version"] for it in rivals):
                    certain[change["lot"]] = max(certain[change["lot"]], change["version"])
            case "look_began":
                certain_when_asked[event["look"]] = certain.copy()
            case "feed_read":
                seen = {lot: version for lot, _, _, version, _ in event["lots"]}
                for lot, least in certain_when_asked[event["look"]].items():
                    since = (it for it in sent.values() if it["lot"] == lot and it["version"] >= least)
                    if seen.get(lot) not in {None if it["deletes"] else it["version"] for it in since}:
                        yield event, f"lot {lot} is at version {seen.get(lot)}, after {least} was acknowledged"


def columns_change_at_once(history: History) -> Complaints:
    """After ADD COLUMN every row has its default, though writers are moving them, and after DROP COLUMN none has it."""
    # For each column, the values that it has had in turn. It has None while it is not there.
    states: dict[str, list[list[int] | None]] = defaultdict(lambda: [None])
    certain: Counter[str] = Counter()
    certain_when_asked = {}
    for event in history.events:
        match event["event"]:
            case "alter_sent":
                states[event["column"]].append(None if event["default"] is None else [event["default"]])
            case "alter_acknowledged":
                certain[event["column"]] += 1
            case "look_began":
                certain_when_asked[event["look"]] = certain.copy()
            case "columns_read":
                for column in sorted(states.keys() | event["values"].keys()):
                    possible = states[column][certain_when_asked[event["look"]][column] :]
                    if (values := event["values"].get(column)) not in possible:
                        yield event, f"{column} has {values}, and not one of {possible}"


def statements_go_through(history: History) -> Complaints:
    """With one machine down, no sound statement is refused for good, and a change that is sent again and again lands."""
    for event in history.all("statement_failed"):
        yield event, f"{event['what']} ended in {event['last']}"


def only_a_drop_turns_a_statement_back(history: History) -> Complaints:
    """A statement begins again by itself after ADD COLUMN. Each DROP COLUMN that meets it may refuse it once."""
    # When each drop was acknowledged. One whose outcome is unknown may land at any time.
    drops: list[float] = []
    tried, excuses, is_dropping = {}, set(), False
    for event in history.events:
        match event["event"]:
            case "alter_sent":
                is_dropping = event["default"] is None
                drops += [math.inf] * is_dropping
            case "alter_acknowledged" if is_dropping:
                drops[-1] = event["at"]
            case "merge_tried":
                tried[event["writer"]] = event["at"]
            case "merge_turned_back":
                met = {(event["writer"], drop) for drop, ended in enumerate(drops) if ended >= tried[event["writer"]]}
                if unused := met - excuses:
                    excuses.add(min(unused))
                else:
                    yield event, f"no column was being dropped: {event['error']}"


def figures(history: History) -> list[str]:
    kinds = ("merge_sent", "upsert_sent", "alter_acknowledged", "tallies_read", "feed_read", "columns_read")
    return [", ".join(f"{len(history.all(kind))} {kind}" for kind in kinds) for _ in history.all("lots_made")]


RULES = [
    keys_stay_unique,
    merges_count_once,
    the_highest_version_stays,
    columns_change_at_once,
    statements_go_through,
    only_a_drop_turns_a_statement_back,
]
