"""What is promised of a join whose tables change while it is laid out in part."""

import re
from typing import Any

from .history import History, intervals
from .writers import Complaints

# As in `never_precisely_wrong`, which judges only large groups.
HALF_WIDTHS, LARGE_ROWS = 5, 10_000


def _by_group(rows: list[list[Any]]) -> dict[object, list[int]]:
    return {group: list(map(int, values)) for group, *values in rows}


def joins_follow_their_partners(history: History) -> Complaints:
    """An exact answer is DuckDB's, at a version no older than any that was acknowledged before it was asked for."""
    versions, certain, certain_when_asked = [], 0, {}
    for event in history.events:
        match event["event"]:
            case "version_sent":
                versions.append(event["answers"])
            case "version_acknowledged":
                certain = event["version"]
            case "look_began":
                certain_when_asked[event["look"]] = certain
            case "join_read":
                least, question, answer = certain_when_asked[event["look"]], event["question"], _by_group(event["rows"])
                possible = (_by_group(answers[question]) for answers in versions[least:])
                if len(answer) < len(event["rows"]) or answer not in possible:
                    yield event, f"{question} is right at no version from {least} to {len(versions) - 1}: {answer}"


def estimates_follow_their_partners(history: History) -> Complaints:
    """On the way to that answer, no large group misses it by five half-widths."""
    for event in history.all("join_read") + history.all("past_read"):
        large = {group: values for group, values in _by_group(event["rows"]).items() if values[0] >= LARGE_ROWS}
        for rows in event["estimates"]:
            for (group, column), (low, high) in intervals({"rows": rows}).items():
                if group in large and abs(2 * large[group][column] - low - high) > HALF_WIDTHS * (high - low):
                    yield event, f"{event['question']} gave {group} {low} to {high}, and then {large[group][column]}"


def earlier_versions_stay_as_they_were(history: History) -> Complaints:
    """An answer as of an earlier version is DuckDB's at just that version, whatever was restored or dropped since."""
    versions = {event["version"]: event["answers"] for event in history.all("version_sent")}
    for event in history.all("past_read"):
        version, question, answer = event["version"], event["question"], _by_group(event["rows"])
        if len(answer) < len(event["rows"]) or answer != _by_group(versions[version][question]):
            yield event, f"{question} is wrong as of version {version}: {answer}"


def changes_meet_side_files(history: History) -> Complaints:
    """The run shows something only if a change met a join that was partly laid out, and side files were lost."""
    for event in history.all("version_sent")[:1]:
        states = (it["state"] for it in history.all("side_files_seen"))
        if history["scenario"] != "by_value" and not any(re.fullmatch(r"laid out: [1-9]\d?%", it) for it in states):
            yield event, "the join was never laid out in part"
        if not any(it["files"] for it in history.all("side_files_halved")):
            yield event, "no side file was lost"


def changes_meet_orders(history: History) -> Complaints:
    """The run shows something only if each question found rows by value after a change, and some did under a fault."""
    if history["scenario"] != "by_value":
        return
    found = [it for it in history.all("found_by_value") if it["rows"]]
    for event in history.all("version_sent")[:1]:
        for question in sorted(event["answers"].keys() - {it["question"] for it in found}):
            yield event, f"{question} never found a row by value"
        if not any(history.faults_during(it["at"], it["at"]) for it in found):
            yield event, "no row was found by value under a fault"


def figures(history: History) -> list[str]:
    changes, answers = len(history.all("version_acknowledged")), len(history.all("join_read"))
    return [f"partners: {changes} changes, {answers} exact answers"] if changes else []


RULES = [joins_follow_their_partners, estimates_follow_their_partners, changes_meet_side_files, changes_meet_orders]
RULES += [earlier_versions_stay_as_they_were]
