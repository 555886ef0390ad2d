"""Reads what the machines of a trial have packed."""

import csv
import json
import tarfile
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Span:
    began: float
    ended: float

    @property
    def seconds(self) -> float:
        return self.ended - self.began

    def has(self, moment: float) -> bool:
        return self.began < moment <= self.ended


class Record:
    """One machine's."""

    def __init__(self, pack: Path) -> None:
        self.name = pack.name.removesuffix(".tar.xz")
        with tarfile.open(pack) as archive:
            files = {member.name: archive.extractfile(member) for member in archive}
            self.texts = {name: file.read().decode(errors="replace") for name, file in files.items() if file}

    def lines(self, name: str) -> Iterator[dict[str, Any]]:
        for line in self.texts.get(name, "").splitlines():
            # A crash may leave half a line.
            with suppress(ValueError):
                yield json.loads(line)

    @cached_property
    def seconds(self) -> list[dict[str, int]]:
        return list(self.lines("recorder.log"))

    @cached_property
    def phases(self) -> dict[str, Span]:
        """A step that was repeated lasts from its first beginning to its last end."""
        spans: dict[str, Span] = {}
        for line in self.lines("phases.log"):
            earlier = spans.get(line["name"])
            spans[line["name"]] = Span(earlier.began if earlier else line["began"], line["ended"])
        return spans

    @cached_property
    def history(self) -> dict[str, dict[str, str]]:
        rows = csv.DictReader(self.texts.get("history.csv", "").splitlines(keepends=True))
        return {row["query_id"]: row for row in rows}

    @cached_property
    def profile(self) -> dict[str, dict[str, int]]:
        return json.loads(self.texts.get("profile.json", "{}"))

    def during(self, span: Span) -> list[dict[str, int]]:
        return [second for second in self.seconds if span.has(second["at"])]

    def totals(self, span: Span) -> Counter[str]:
        return added(self.during(span))

    def functions(self, span: Span) -> Counter[str]:
        return added(samples for middle, samples in self.profile.items() if span.has(float(middle)))


def added(counts: Iterable[dict[str, int]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for count in counts:
        total.update(count)
    return total


def percentile(values: Iterable[float], share: float) -> float:
    """The least value that `share` of them do not exceed."""
    ordered = sorted(values)
    return next((it for place, it in enumerate(ordered, 1) if place >= share * len(ordered)), float("nan"))
