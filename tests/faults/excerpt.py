"""Small records of the scenarios that `run.py --short` does not play, so that test_judge.py can lie about those too.

`excerpt.py FOLDER` cuts them anew from the records of a full run. Each keeps the first and the last exact answer to
one question, and little of what its lie does not need.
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
}


def excerpt(events: list[record.Event], question: str | None) -> list[record.Event]:
    ends = [it for it in History(events).queries if it["shape"] == question and it.all("update")]
    ends = [(it["query"], it.all("update")[-1]["update"]) for it in ends]
    ends = [(query, update["snapshot"]) for query, update in ends if update["state"] == "exact"]
    ends = dict(ends[:1] + ends[-1:])
    last_reading = max((it["reading"] for it in events if it["event"] == "ledger_read"), default=None)

    def is_kept(event: record.Event) -> bool:
        if event["event"] == "reference":
            return event["shape"] == question and event["snapshot"] in ends.values()
        if "reading" in event:
            return event["reading"] == last_reading
        return event["query"] in ends if "query" in event else event["event"] not in ("replayed", "explained")

    def trimmed(event: record.Event) -> record.Event:
        parts = {shape: part for shape, part in event.get("parts", {}).items() if shape == question}
        return event | {"parts": parts} if "parts" in event else event

    return [trimmed(event) for event in events if is_kept(event)]


if __name__ == "__main__":
    for scenario, question in QUESTIONS.items():
        events = excerpt(record.read(Path(sys.argv[1], scenario, "record.jsonl.gz")), question)
        lines = "".join(json.dumps(event) + "\n" for event in events)
        (FOLDER / f"{scenario}.jsonl.gz").write_bytes(gzip.compress(lines.encode(), mtime=0))
