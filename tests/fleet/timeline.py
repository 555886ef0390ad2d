"""Analysts who note when each query was sent, so that their waits can be laid beside the faults."""

import json
import math
import random
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Generator
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen
from zlib import crc32

from client import Client
from plan import Plan

THINK_SECONDS, PATIENCE_SECONDS, EXACT_PATIENCE_SECONDS = 30, 60, 600
SHARE_RUN_TO_EXACT, USABLE_ERROR = 0.1, 0.01
# As docs/http.md advises.
SILENCE_SECONDS, PAUSE_SECONDS = 1.5, 0.2
GOOD_SECONDS = 5
# After a fault, the queries that are sent between these times are judged.
AFTERWARDS = (10, 30)
# Floats are summed in any order.
LONG_FRACTION = re.compile(r"-?\d+\.\d{5,}(e-?\d+)?")

Update = dict[str, Any]


class Failed(Exception):
    """With the code of a query's error."""


@dataclass(frozen=True)
class Timeline:
    plan: Plan
    name: str
    logs: Path
    phase: str

    def ask(self, count: int, seconds: float, literals: int, seed: int) -> None:
        """The analysts' load, with a line in the logs for each query. `recoveries` reads those."""
        questions = Client(self.plan, self.name).output("analysts", "--list", f"--literals={literals}", "--seed=2")
        leaving = time.time() + seconds

        def work(dice: random.Random) -> None:
            while (due := time.time() + dice.expovariate(1 / THINK_SECONDS)) < leaving:
                time.sleep(max(0, due - time.time()))
                self._ask(dice.choice(questions), dice.randrange(3), dice.random() < SHARE_RUN_TO_EXACT)

        self.logs.mkdir(parents=True, exist_ok=True)
        for number in range(count):
            threading.Thread(target=work, args=[random.Random(f"{seed}/{number}")]).start()

    def recoveries(self, steps: str) -> None:
        """Prints the waits in and after each step. The file `steps` has lines of FROM TO NAME, in Unix times."""
        notes = [json.loads(line) for path in self.logs.glob("*.asked") for line in path.read_text().splitlines()]
        asked = [it for it in notes if "wait" in it]
        spans = [line.split(maxsplit=2) for line in Path(steps).read_text().splitlines()]
        print("| Step | Queries | Errors | p50 | p99 | Recover | p99 afterwards |\n" + "|---" * 7 + "|")
        for (first, last, name), after in zip(spans, [*(it[0] for it in spans[1:]), "inf"], strict=True):
            began, ended = float(first), float(last)
            own = [it for it in asked if began <= it["sent"] < min(float(after), ended + 4 * AFTERWARDS[1])]
            during = [it for it in own if it["sent"] < ended]
            errors = dict(Counter(it["error"] for it in own if it["error"]))
            recover = max((it["sent"] - ended for it in own if it["error"] or it["wait"] > GOOD_SECONDS), default=0)
            later = [it for it in own if AFTERWARDS[0] <= it["sent"] - ended < AFTERWARDS[1]]
            waits = " | ".join(f"{percentile(during, share):.2f}" for share in (0.5, 0.99))
            afterwards = f"{percentile(later, 0.99):.2f} of {len(later)}"
            print(f"| {name} | {len(during)} | {errors or 0} | {waits} | {max(0, recover):.0f} | {afterwards} |")
        answers = defaultdict(list)
        for note in notes:
            answers[note["question"]] += [note["answer"]] if "answer" in note else []
        differing = sum(len(set(each)) > 1 for each in answers.values())
        print(f"\n{sum(map(len, answers.values()))} exact answers; those of {differing} questions differ.")
        print("Runs to exact that failed:", dict(Counter(it["failure"] for it in notes if "failure" in it)))

    def _ask(self, sql: str, coordinator: int, to_exact: bool) -> None:
        sent, updates, error = time.time(), self._updates(sql, coordinator), None
        try:
            last = follow(updates, USABLE_ERROR, PATIENCE_SECONDS)
        except Failed as failure:
            last, error = {}, str(failure)
        self._note(sql, sent=sent, wait=time.time() - sent, error=error, query_id=last.get("query_id"))
        if last.get("state") == "exact":
            self._note(sql, answer=digest(last))
        elif to_exact and not error:
            return threading.Thread(target=self._finish, args=[sql, updates], daemon=True).start()
        return updates.close()

    def _finish(self, sql: str, updates: Generator[Update, None, None]) -> None:
        try:
            self._note(sql, answer=digest(follow(updates, -1, EXACT_PATIENCE_SECONDS)))
        except Failed as failure:
            self._note(sql, failure=str(failure))
        updates.close()

    def _note(self, sql: str, **fields: object) -> None:
        with (self.logs / f"{self.phase}.asked").open("a") as file:
            file.write(json.dumps({"question": f"{sql[7:40]} {crc32(sql.encode()):x}", **fields}) + "\n")

    def _updates(self, sql: str, coordinator: int) -> Generator[Update, None, None]:
        """Carries on through the next coordinator after a failure, and yields an empty update for each."""
        request, headers, urls = {"sql": sql}, {"Authorization": f"Bearer {self.plan.token}"}, self.plan.urls
        while True:
            url, coordinator = urls[coordinator % len(urls)] + "/v1/query", coordinator + 1
            try:
                with urlopen(Request(url, json.dumps(request).encode(), headers), timeout=SILENCE_SECONDS) as reply:
                    for update in map(json.loads, reply):
                        if update["state"] == "failed":
                            require_transient(update["error"])
                        request |= {"resume": update["resume"]} if update.get("resume") else {}
                        yield update
            except HTTPError as refusal:
                require_transient(json.load(refusal)["error"])
            except (OSError, HTTPException, ValueError):
                pass
            time.sleep(PAUSE_SECONDS * (coordinator % len(urls) == 0))
            yield {}


def require_transient(error: Update) -> None:
    if error["code"] == "overloaded" or not error["transient"]:
        raise Failed(error["code"])


def follow(updates: Generator[Update, None, None], error: float, patience: float) -> Update:
    """The first update that is exact, or within that error."""
    deadline = time.monotonic() + patience
    for update in updates:
        width = update.get("relative_error")
        if update.get("state") == "exact" or (width is not None and width <= error):
            return update
        if time.monotonic() > deadline:
            break
    raise Failed("late")


def digest(update: Update) -> int:
    rows = (LONG_FRACTION.sub(lambda number: f"{float(number[0]):.6g}", json.dumps(row)) for row in update["rows"])
    return crc32("".join(sorted(rows)).encode())


def percentile(asked: list[Update], share: float) -> float:
    """A refusal is left out, and any other error is an endless wait."""
    waits = sorted(math.inf if it["error"] else it["wait"] for it in asked if it["error"] != "overloaded")
    return waits[math.ceil(share * len(waits)) - 1] if waits else math.nan
