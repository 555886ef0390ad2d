"""A retention moves on, and is undone, over rows that masks have deleted and changed.

One writer makes every change, so the table has a line of versions. DuckDB keeps the rows that have expired too, and makes each
correction to them, since an undo must bring them back as those corrections would have left them.
"""

import itertools
import random
import threading
from functools import partial

import duckdb
import pyarrow as pa
from cluster import wait_for
from faults import meanwhile
from scene import Scene
from statements import Line, Statements, is_answer, is_refusal, stream
from storm import REPAIR, Storm

# The first rows span just the days that are kept.
KEPT_DAYS, ROWS_A_DAY = 30, 8000
READING = "SELECT day - DATE '2020-01-01', COUNT(*), SUM(n) FROM seasons {} GROUP BY 1"
FAULTS = list(itertools.product(("kill", "pause", "cut", "wipe"), ("worker", "leader", "catalog")))


def date(day: int | str) -> str:
    return f"DATE '2020-01-01' + ({day})::INT"


def rows(first_day: int, days: int = 1) -> str:
    ids = f"range({first_day * ROWS_A_DAY}, {(first_day + days) * ROWS_A_DAY})"
    return f"SELECT id, {date(f'id // {ROWS_A_DAY}')} AS day, id % 1000 AS n FROM {ids} r(id)"


class Failed(Exception):
    """A change was refused or overdue, so the model no longer knows the table."""


class Seasons:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._statements, self._record = Statements(scene, storm), scene.record
        self._duckdb, self._numbers = duckdb.connect(config={"threads": 1}), itertools.count()
        self._newest, self._first_kept = KEPT_DAYS, 0
        self._seen: list[list[int]] = []
        self._readings = self.turns = 0
        self._statements.create("seasons", rows(0, KEPT_DAYS + 1), "--shard-key", "id", "--time-column", "day")
        self._duckdb.execute(f"CREATE TABLE seasons AS {rows(0, KEPT_DAYS + 1)}")
        retain = f"ALTER TABLE seasons SET (retention = '{KEPT_DAYS} days')"
        assert is_answer(last := self._statements.ask(scene.dice, retain)[-1]), last
        self._announce("first")

    def turn(self, dice: random.Random, over: threading.Event) -> None:
        """Loads the next day, which expires the oldest, between corrections. Two times in three that load is undone."""
        try:
            self._correct(dice)
            load_id = self._load(dice)
            self._correct(dice)
            self._await_expiry()
            self._correct(dice)
            if dice.random() < 2 / 3:
                self._undo(dice, load_id)
            else:
                self._newest += 1
            self.turns += 1
        except Failed:
            over.wait()

    def read(self, dice: random.Random, over: threading.Event) -> bool:
        record = partial(self._record, look=next(self._numbers))
        record("look_began")
        without = dice.choice([[], ["estimates"]])
        if is_answer(last := self._statements.ask(dice, READING.format(""), max_rows=1, without=without)[-1]):
            self._seen = sorted(list(map(int, row)) for row in last["rows"])
            record("days_read", days=self._seen)
            self._readings += 1
        elif is_refusal(last):
            self._record("statement_failed", what="a reading", last=last)
        over.wait(0.1)
        return is_answer(last)

    def _correct(self, dice: random.Random) -> None:
        """Masks rows of every day but the one that is being loaded, whose load could otherwise not be undone."""
        some = f"id % 211 = {dice.randrange(211)} AND day <= {date(self._newest)}"
        sql = dice.choice([f"DELETE FROM seasons WHERE {some}", f"UPDATE seasons SET n = n + 1 WHERE {some}"])
        self._duckdb.execute(sql)
        self._announce(sql.split()[0].lower())
        self._acknowledge(sql, self._statements.change(dice, sql, next(self._numbers)))

    def _load(self, dice: random.Random) -> str:
        load_id = f"day-{next(self._numbers)}"
        self._duckdb.execute(f"INSERT INTO seasons {rows(self._newest + 1)}")
        body = stream(pa.table(self._duckdb.sql(rows(self._newest + 1))))
        self._announce("load")
        self._acknowledge(load_id, self._statements.insist(dice, f"/v1/tables/seasons/load?load_id={load_id}", body))
        return load_id

    def _await_expiry(self) -> None:
        # A reading that is under way may be from before the last undo, but the one after it is not.
        oldest, readings = self._first_kept + 1, self._readings + 2
        if not wait_for(lambda: self._readings >= readings and self._seen[0][0] >= oldest, REPAIR):
            self._record("writers_stalled", done=f"the expiry of day {oldest - 1}")
            raise Failed
        self._first_kept = oldest
        self._announce("expiry")
        self._record("days_acknowledged")

    def _undo(self, dice: random.Random, load_id: str) -> None:
        self._duckdb.execute(f"DELETE FROM seasons WHERE day > {date(self._newest)}")
        self._first_kept -= 1
        self._announce("undo")
        last = self._statements.insist(dice, f"/v1/tables/seasons/loads/{load_id}", None, "DELETE")
        # An attempt that got no reply may have undone it. If none has, the next reading shows that.
        is_undone = last.get("error", {}).get("code") == "not_found"
        self._acknowledge(f"the undo of {load_id}", {"state": "exact"} if is_undone else last)

    def _announce(self, kind: str) -> None:
        """Records the table's next version, and the first day that its retention must keep."""
        ((newest,),) = self._duckdb.execute("SELECT MAX(day) - DATE '2020-01-01' FROM seasons").fetchall()
        days = self._duckdb.execute(READING.format(f"WHERE day >= {date(self._first_kept)}") + " ORDER BY 1").fetchall()
        self._record("days_sent", kind=kind, days=days, kept_from=newest - KEPT_DAYS)

    def _acknowledge(self, what: str, last: Line) -> None:
        if not is_answer(last):
            self._record("statement_failed", what=what, last=last)
            raise Failed
        self._record("days_acknowledged")


def run(scene: Scene) -> None:
    storm = Storm(scene)
    seasons = Seasons(scene, storm)
    writer, reader = (random.Random(f"{scene.seed}/seasons/{name}") for name in ("writer", "reader"))

    def victim(role: str) -> list[str]:
        """The leader of upkeep is the coordinator that expires rows."""
        if role == "leader":
            return [(storm.client.status().get("upkeep") or {}).get("leader", "coordinator-0")]
        return scene.dice.choice(storm.machines(role))

    with storm.working(), meanwhile(partial(seasons.read, reader)), meanwhile(partial(seasons.turn, writer)):
        for kind, role in FAULTS[: 3 if scene.short else None]:
            with storm.faults.strike(kind, victim(role)):
                # One more than the turn that was under way.
                if not wait_for(lambda due=seasons.turns + 2: seasons.turns >= due, 2 * REPAIR):
                    scene.record("writers_stalled", done=f"turn {seasons.turns}")
                    break
            storm.settle()
    # What was acknowledged must outlive every worker's process, and then two of the hosts.
    with storm.faults.strike("kill", storm.cluster.names("worker"), "audit"):
        pass
    storm.settle()
    first, second = scene.dice.sample(storm.machines("worker"), 2)
    with storm.faults.strike("kill", first + second, "audit"):
        if not wait_for(partial(seasons.read, reader, threading.Event()), REPAIR):
            scene.record("writers_stalled", done="the last reading")
