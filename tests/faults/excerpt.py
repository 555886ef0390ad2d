"""Small records of the scenarios, for test_judge.py to plant its lies in.

`excerpt.py FOLDER` cuts anew those that the folder has records of. One of a long scenario keeps the first and the last exact
answer to one question, and little of what its lie does not need. One of `run.py --short` keeps all but some queries.
"""

import gzip
import json
import sys
from pathlib import Path

import record
from judge.history import History

FOLDER = Path(__file__).parent / "excerpts"
QUESTIONS = {
    "cancels_in_company": None,
    "drivers": None,
    "long_loads": None,
    "outgrown_catalog": "census",
    "nested": "shares",
    "growth": "partitioned",
    "zones": "census",
    "merges": None,
    "partners": None,
    "by_value": None,
    "versions": None,
    "postings": None,
    "postings_in_zones": None,
    "seasons": None,
    "sick_side_files": None,
}
# One query in so many is kept.
THINNED = {"brief": 3, "rush": 3, "every_copy_slow": 1, "strangers": 1, "corrections": 1, "cancels": 1, "cancels_auto": 1}
THINNED |= {"writers": 1}


def thinned(events: list[record.Event], every: int) -> list[record.Event]:
    """The queries that met an outage all stay, and so do those of a table that is made anew, whose shapes have a slash."""
    history = History(events)
    outages = [fault for fault in history.faults if fault["consequence"] == "outage"]
    caught = {it["query"] for it in history.queries if any(one.touches(it["at"], it.events[-1]["at"]) for one in outages)}
    caught |= {it["query"] for it in history.queries if "/" in it["shape"]}
    return [it for it in events if "query" not in it or it["query"] % every == 0 or it["query"] in caught]


def excerpt(events: list[record.Event], question: str | None) -> list[record.Event]:
    ends = [it for it in History(events).queries if it["shape"] == question and it.all("update")]
    ends = [(it["query"], it.all("update")[-1]["update"]) for it in ends]
    ends = [(query, update["snapshot"]) for query, update in ends if update["state"] == "exact"]
    ends = dict(ends[:1] + ends[-1:])
    last_reading = max((it["reading"] for it in events if it["event"] == "ledger_read"), default=None)
    last_looks = {it["event"]: it["look"] for it in events if "look" in it}.values()

    def is_kept(event: record.Event) -> bool:
        if event["event"] == "reference":
            return event["shape"] == question and event["snapshot"] in ends.values()
        if "reading" in event:
            return event["reading"] == last_reading
        if "look" in event:
            return event["look"] in last_looks
        return event["query"] in ends if "query" in event else event["event"] not in ("replayed", "explained")

    def trimmed(event: record.Event) -> record.Event:
        parts = {shape: part for shape, part in event.get("parts", {}).items() if shape == question}
        return event | {"parts": parts} if "parts" in event else event

    return [trimmed(event) for event in events if is_kept(event)]


if __name__ == "__main__":
    for scenario in (name for name in QUESTIONS | THINNED if Path(sys.argv[1], name).exists()):
        events = record.read(Path(sys.argv[1], scenario, "record.jsonl.gz"))
        events = thinned(events, THINNED[scenario]) if scenario in THINNED else excerpt(events, QUESTIONS[scenario])
        lines = "".join(json.dumps(event) + "\n" for event in events)
        (FOLDER / f"{scenario}.jsonl.gz").write_bytes(gzip.compress(lines.encode(), mtime=0))
