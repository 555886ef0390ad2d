"""The tables of `partners` are read as they were, restored, dropped and undropped, while they change.

A restore makes masks shrink and brings back segments that compaction has replaced, under side files and caches that were
made for later versions. The log is kept for a minute, and masked segments are soon built again.
"""

import json
import random
import re
import threading
from functools import partial

import partners
from dealt import FLAGS
from partners import Fares
from scene import Scene
from statements import Line, is_answer
from storm import Storm

# DuckDB keeps the tables of so many versions, the first among them, to go back to.
RESTORABLE = 4
KEEPING = "--coordinator-flag=--versions-seconds=3600 --coordinator-flag=--purge-seconds=20"


class Versions(Fares):
    # A DROP has no id, so a coordinator that wakes from a pause could make it a second time.
    faults = [fault for fault in partners.FAULTS if fault != ("pause", "coordinator")] + [("kill", "catalog")]

    def __init__(self, scene: Scene, storm: Storm) -> None:
        super().__init__(scene, storm)
        # The cluster's number for each of the model's versions.
        self._snapshots: dict[int, int] = {}
        self._restorable: list[int] = []
        self._last_reverted: tuple[str, int] | None = None
        self._note_snapshot(scene.dice)
        self._keep(scene.dice)

    def change(self, dice: random.Random, over: threading.Event) -> None:
        for _ in range(2):
            super().change(dice, over)
            self._note_snapshot(dice)
        # Sent again under its id, it must not take back those two changes.
        if self._last_reverted and not is_answer(last := self._statements.change(dice, *self._last_reverted)):
            self._record("statement_failed", what=f"{self._last_reverted[0]}, again", last=last)
        dice.choice([self._restore, self._restore, self._drop_and_undrop])(dice, over)
        self._note_snapshot(dice)
        self._keep(dice)

    def read(self, dice: random.Random, over: threading.Event) -> None:
        super().read(dice, over)
        question, (version, snapshot) = dice.choice(list(self.questions)), dice.choice(list(self._snapshots.items()))
        sql = re.sub(r"\b(trips t|fares f)\b", rf"\1 AT (VERSION => {snapshot})", self.questions[question])
        options = dice.choice([{"max_step": 0.25}, {}, {"without": ["estimates"]}])
        record = partial(self._record, "past_read", look=next(self._looks), version=version)
        self._note(record, question, self._statements.ask(dice, sql, **options))

    def _note(self, record: partners.Record, question: str, lines: list[Line]) -> None:
        """A table that has been dropped answers with no rows, which is right only at such a version."""
        is_dropped = lines[-1].get("error", {}).get("code") == "unknown_table"
        super()._note(record, question, [{"state": "exact", "rows": []}] if is_dropped else lines)

    def _restore(self, dice: random.Random, over: threading.Event) -> None:
        table, version = dice.choice(list(self.tables)), dice.choice(self._restorable)
        self._duckdb.execute(f"CREATE OR REPLACE TABLE {table} AS FROM {table}_{version}")
        self._revert(dice, over, f"RESTORE TABLE {table} TO VERSION AS OF {self._snapshots[version]}")

    def _drop_and_undrop(self, dice: random.Random, over: threading.Event) -> None:
        sql = "DROP TABLE IF EXISTS fares"
        self._record("version_sent", version=self.version + 1, sql=sql, answers={it: [] for it in self.questions})
        self._acknowledge(sql, self._insist(dice, sql), over)
        over.wait(dice.uniform(0, 1))
        self._revert(dice, over, "UNDROP TABLE fares")

    def _revert(self, dice: random.Random, over: threading.Event, sql: str) -> None:
        self._announce(number := self.version + 1, sql)
        self._acknowledge(sql, self._statements.change(dice, sql, number), over)
        self._last_reverted = sql, number

    def _insist(self, dice: random.Random, sql: str) -> Line:
        return self._statements.insist(dice, "/v1/query", json.dumps({"sql": sql}))

    def _note_snapshot(self, dice: random.Random) -> None:
        """Nobody else writes, so any snapshot between two of its changes has the model's version."""
        if is_answer(last := self._insist(dice, "SELECT 1")):
            self._snapshots[self.version] = last["snapshot"]

    def _keep(self, dice: random.Random) -> None:
        if self.version not in self._snapshots or self.version in self._restorable:
            return
        if len(self._restorable) == RESTORABLE:
            given_up = self._restorable.pop(dice.randrange(1, RESTORABLE))
            for table in self.tables:
                self._duckdb.execute(f"DROP TABLE {table}_{given_up}")
        self._restorable.append(self.version)
        for table in self.tables:
            self._duckdb.execute(f"CREATE TABLE {table}_{self.version} AS FROM {table}")


def run(scene: Scene) -> None:
    partners.run(scene, Versions, f"{FLAGS} {KEEPING}")
