"""Changes by key from several writers, under faults, while a column comes and goes.

A *lot* is a few keys, spread over the partitions, and every change is to one whole lot. In `tallies`, each writer adds one to a
column of its own, by MERGE or ON CONFLICT, and they race to insert each new lot. In `feed`, loads upsert and delete lots at
versions that come out of order.
"""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

import pyarrow as pa
from cluster import wait_for
from faults import meanwhile
from scene import Scene
from statements import Line, Statements, is_answer, is_refusal, stream
from storm import REPAIR, Storm

MERGERS, FEEDERS = 3, 2
KEYS, FIRST_LOTS, FED_LOTS = 20, 5000, 6
COUNTERS = [f"by_{writer}" for writer in range(MERGERS)]
SPANS = ", ".join(f"MIN({counter}), MAX({counter})" for counter in COUNTERS)
TALLIES = f"""SELECT lot, COUNT(*), COUNT(DISTINCT id), {SPANS} FROM tallies GROUP BY lot
    HAVING COUNT(*) <> {KEYS} OR MAX({" + ".join(COUNTERS)}) > 0"""
FEED = f"SELECT lot, COUNT(*), COUNT(DISTINCT id), MIN(version), MAX(version) FROM feed WHERE lot < {FED_LOTS} GROUP BY lot"
# A row of each lot that was inserted, and of some that were loaded.
COLUMNS = f"SELECT * FROM tallies WHERE id % {KEYS} = 0 AND (lot >= {FIRST_LOTS} OR lot % 50 = 0)"


def merge(dice: random.Random, counter: str, lot: int) -> str:
    ones = ", ".join(str(int(it == counter)) for it in COUNTERS)
    ids, columns = range(lot * KEYS, (lot + 1) * KEYS), f"(id, lot, {', '.join(COUNTERS)})"
    increment = f"UPDATE SET {counter} = tallies.{counter} + 1"
    if dice.random() < 0.5:
        rows = ", ".join(f"({key}, {lot}, {ones})" for key in ids)
        return f"INSERT INTO tallies {columns} VALUES {rows} ON CONFLICT (id) DO {increment}"
    keys = ", ".join(f"({key})" for key in ids)
    return f"""MERGE INTO tallies USING (VALUES {keys}) AS sent(id) ON sent.id = tallies.id
        WHEN MATCHED THEN {increment} WHEN NOT MATCHED THEN INSERT {columns} VALUES (sent.id, {lot}, {ones})"""


def changes(lot: int, version: int, deletes: bool) -> bytes:
    ids, operation = range(lot * KEYS, (lot + 1) * KEYS), "d" if deletes else "u"
    return stream(pa.Table.from_pylist([{"id": key, "lot": lot, "version": version, "op": operation} for key in ids]))


class Lots:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._statements, self._record = Statements(scene, storm), scene.record
        self._seed, self._numbers = scene.seed, itertools.count(1)
        self.acknowledged: Counter[int] = Counter()
        for table, zeros in [("tallies", COUNTERS), ("feed", ["version"])]:
            columns = ", ".join(f"0::BIGINT AS {name}" for name in zeros)
            rows = f"SELECT id, id // {KEYS} AS lot, {columns} FROM range({FIRST_LOTS * KEYS}) r(id)"
            self._statements.create(table, rows, "--primary-key", "id")
        self._record("lots_made", keys=KEYS)

    def merge(self, dice: random.Random, writer: int, over: threading.Event) -> None:
        newest = FIRST_LOTS + sum(self.acknowledged[it] for it in range(MERGERS)) // (2 * MERGERS)
        lot, number = dice.choice([newest, newest, 50 * dice.randrange(20)]), next(self._numbers)
        self._record("merge_sent", change=number, writer=writer, lot=lot)
        send = partial(self.send, dice, writer, lot, number, merge(dice, COUNTERS[writer], lot))
        self._see_through(dice, writer, number, send, over)

    def send(self, dice: random.Random, writer: int, lot: int, number: int, sql: str) -> Line:
        while True:
            self._record("merge_tried", writer=writer)
            last = self._statements.change(dice, sql, number)
            if last.get("error", {}).get("code") != "table_changed":
                return last
            self._record("merge_turned_back", writer=writer, error=last["error"])

    def feed(self, dice: random.Random, writer: int, over: threading.Event) -> None:
        lot, number, deletes = dice.randrange(FED_LOTS), next(self._numbers), dice.random() < 0.3
        # No two are equal, and a later one may be lower.
        version = (number + dice.randrange(100)) << 24 | number
        self._record("upsert_sent", change=number, lot=lot, version=version, deletes=deletes)
        path = f"/v1/tables/feed/load?load_id={number}&version_column=version&operation_column=op"
        send = partial(self._statements.insist, dice, path, changes(lot, version, deletes))
        self._see_through(dice, writer, number, send, over)

    def alter(self, dice: random.Random, over: threading.Event) -> None:
        """Adds and drops one column, with a new default each time, until an outcome is unknown and so may yet land."""
        column = f"extra_{next(self._numbers)}"
        for adds in itertools.cycle([True, False]):
            default = next(self._numbers) if adds else None
            action = f"ADD COLUMN {column} BIGINT DEFAULT {default}" if adds else f"DROP COLUMN {column}"
            self._record("alter_sent", column=column, default=default)
            last = self._statements.ask(dice, f"ALTER TABLE tallies {action}")[-1]
            if is_answer(last):
                self._record("alter_acknowledged", column=column)
            elif is_refusal(last):
                self._record("statement_failed", what=action, last=last)
            if over.wait(dice.uniform(0.5, 2)) or not is_answer(last):
                return

    def read(self, dice: random.Random, over: threading.Event) -> bool:
        answered = 0
        for event, sql in [("tallies_read", TALLIES), ("feed_read", FEED), ("columns_read", COLUMNS)]:
            record = partial(self._record, look=next(self._numbers))
            record("look_began")
            last = self._statements.ask(dice, sql, max_rows=1)[-1]
            answered += is_answer(last)
            if is_refusal(last):
                self._record("statement_failed", what=sql, last=last)
            elif is_answer(last) and sql == COLUMNS:
                values = {it["name"]: list({row[n] for row in last["rows"]}) for n, it in enumerate(last["columns"])}
                record(event, values={name: it for name, it in values.items() if name.startswith("extra_")})
            elif is_answer(last):
                record(event, lots=[list(map(int, row)) for row in last["rows"]])
        over.wait(0.1)
        return answered == 3

    @contextmanager
    def working(self) -> Iterator[None]:
        with ExitStack() as background:
            for writer, write in enumerate([self.merge] * MERGERS + [self.feed] * FEEDERS):
                background.enter_context(meanwhile(partial(write, self._dice(writer), writer)))
            background.enter_context(meanwhile(partial(self.alter, self._dice("columns"))))
            background.enter_context(meanwhile(partial(self.read, self._dice("reader"))))
            yield

    def await_writes_since(self, before: Counter[int]) -> None:
        writers = range(MERGERS + FEEDERS)
        if not wait_for(lambda: all(self.acknowledged[writer] - before[writer] > 3 for writer in writers), REPAIR):
            self._record("writers_stalled", done=str(self.acknowledged.copy() - before))

    def audit(self) -> None:
        if not wait_for(partial(self.read, self._dice("auditor"), threading.Event()), REPAIR):
            self._record("writers_stalled", done="the last reading")

    def _dice(self, name: object) -> random.Random:
        return random.Random(f"{self._seed}/lots/{name}")

    def _see_through(
        self, dice: random.Random, writer: int, number: int, send: Callable[[], Line], over: threading.Event
    ) -> None:
        if not is_answer(last := send()):
            self._record("statement_failed", what=f"change {number}", last=last)
            over.wait()
            return
        self._record("change_acknowledged", change=number)
        self.acknowledged[writer] += 1
        # A client may miss an acknowledgment, and send its change again.
        if dice.random() < 0.1:
            send()


def run(scene: Scene, kept_in: type[Lots] = Lots) -> None:
    storm = Storm(scene)
    lots = kept_in(scene, storm)
    kinds = ["kill"] if scene.short else ["kill", "pause", "cut", "wipe"]
    with storm.working(), lots.working():
        for kind, role in itertools.product(kinds, ("worker", "coordinator", "catalog")):
            nodes = scene.dice.choice(storm.machines(role))
            with storm.faults.strike(kind, nodes):
                before = lots.acknowledged.copy()
                storm.serve([name for name in storm.coordinators if name not in nodes])
                lots.await_writes_since(before)
            storm.settle()
    # What was acknowledged must outlive every worker's process, and then two of the hosts.
    with storm.faults.strike("kill", storm.cluster.names("worker"), "audit"):
        pass
    storm.settle()
    first, second = scene.dice.sample(storm.machines("worker"), 2)
    with storm.faults.strike("kill", first + second, "audit"):
        lots.audit()
