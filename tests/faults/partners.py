"""A dealt table and its partner both change without pause, while their side files are only partly there.

One writer makes every change, so the tables have a line of versions, and DuckDB answers the questions at each. A worker
that is killed loses half of its side files, and one that is wiped loses all.
"""

import itertools
import random
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial

import duckdb
from cluster import wait_for
from dealt import FLAGS
from faults import meanwhile
from scene import Scene
from statements import Line, Statements, is_answer, is_refusal
from storm import REPAIR, Storm

Record = Callable[..., None]

TRIPS, FARES, READERS = 1_200_000, 200_000, 2
FARE = "(hash(id, 1) % 1000)::BIGINT AS price, 'band ' || id % 7 AS band"
# A tenth of the trips lack their fares at first.
TABLES = {
    "fares": ("id", f"SELECT id, {FARE} FROM range({FARES}) r(id) WHERE id % 10 > 0"),
    "trips": (
        "driver",
        f"""SELECT id // 300 AS driver, (hash(id, 2) % {FARES})::BIGINT AS fare, 'city ' || id // 300 % 5 AS city,
            (hash(id, 3) % 500)::BIGINT AS miles FROM range({TRIPS}) r(id)""",
    ),
}
QUESTIONS = {
    "inner": "SELECT city, COUNT(*), SUM(price + miles) FROM trips t JOIN fares f ON f.id = t.fare GROUP BY 1",
    "left": "SELECT band, COUNT(*), SUM(miles) FROM trips t LEFT JOIN fares f ON f.id = t.fare GROUP BY 1",
    "anti": """SELECT city, COUNT(*), SUM(miles) FROM trips t
        WHERE NOT EXISTS (SELECT 1 FROM fares f WHERE f.id = t.fare AND price > 400) GROUP BY 1""",
}
FAULTS = [(kind, "worker") for kind in ("kill", "wipe", "pause", "cut", "corrupt", "kill")]
FAULTS += [(kind, "coordinator") for kind in ("kill", "pause", "cut")]


def statement(dice: random.Random, number: int) -> str:
    first = dice.randrange(FARES)
    some = dice.choice([f"id = {first}", f"id % 499 = {first % 499}", f"id BETWEEN {first} AND {first + 300}"])
    late = ", ".join(f"({10 * key}, {dice.randrange(3000)}, 'late')" for key in range(10 * number, 10 * number + 10))
    weights = {
        f"UPDATE fares SET price = price + {dice.choice([1, 700, 50_000])} WHERE {some}": 6,
        f"UPDATE fares SET band = 'band {number % 9}' WHERE {some}": 4,
        # So many neighbours are noted as a range, and not key by key.
        f"UPDATE fares SET price = price + 1 WHERE id BETWEEN {first // 2} AND {first // 2 + 90_000}": 0.3,
        f"DELETE FROM fares WHERE {some}": 2,
        f"INSERT INTO fares VALUES {late}": 4,
        f"UPDATE trips SET fare = fare + 1 WHERE driver = {first % 4000}": 2,
        f"DELETE FROM trips WHERE fare % 4999 = {first % 4999}": 2,
    }
    return dice.choices(list(weights), list(weights.values()))[0]


class Fares:
    tables, questions, next_statement = TABLES, QUESTIONS, staticmethod(statement)
    # What a question's request has besides its SQL, and what every plan must say.
    options: Mapping[str, Line] = {}
    plan: tuple[str, ...] = ("dealt at random", "is stored beside")
    faults = FAULTS

    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._statements, self._record = Statements(scene, storm), scene.record
        self._seed, self._cluster = scene.seed, storm.cluster
        self._duckdb, self._looks = duckdb.connect(config={"threads": 2}), itertools.count()
        self.version = self.answers = 0
        for table, (key, rows) in self.tables.items():
            self._statements.create(table, rows, "--shard-key", key)
            self._duckdb.execute(f"CREATE TABLE {table} AS {rows}")
        self._statements.ask(scene.dice, "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM trips")
        for (name, sql), wanted in itertools.product(self.questions.items(), self.plan):
            storm.client.explain(name, sql, wanted)
        self._announce(0, "")

    def change(self, dice: random.Random, over: threading.Event) -> None:
        number = self.version + 1
        self._duckdb.execute(sql := self.next_statement(dice, number))
        self._announce(number, sql)
        self._acknowledge(sql, self._statements.change(dice, sql, number), over)
        self.look_at_layout(dice)
        over.wait(dice.uniform(0, 0.4))

    def _acknowledge(self, sql: str, last: Line, over: threading.Event) -> None:
        """After a failure the model no longer knows the tables, so the writer stands still."""
        if is_answer(last):
            self._record("version_acknowledged", version=self.version + 1)
            self.version += 1
        else:
            self._record("statement_failed", what=sql, last=last)
            over.wait()

    def look_at_layout(self, dice: random.Random) -> None:
        for name, state, *_ in self._statements.ask(dice, "SHOW PROJECTIONS")[-1].get("rows", []):
            if name == "trips with fares":
                self._record("side_files_seen", state=state)

    def read(self, dice: random.Random, over: threading.Event) -> None:
        question = dice.choice(list(self.questions))
        record = partial(self._record, look=next(self._looks))
        record("look_began")
        self._note(partial(record, "join_read"), question, self.ask(dice, question, dice.choice([0.1, 0.25, 1])))
        over.wait(0.1)

    def _note(self, record: Record, question: str, lines: list[Line]) -> None:
        *estimates, last = lines
        if is_answer(last):
            record(question=question, rows=last["rows"], estimates=[it["rows"] for it in estimates])
            self.answers += 1
        elif is_refusal(last):
            self._record("statement_failed", what=question, last=last)

    def ask(self, dice: random.Random, question: str, max_step: float, prefix: str = "") -> list[Line]:
        sql, options = prefix + self.questions[question], self.options.get(question, {})
        return self._statements.ask(dice, sql, max_step=max_step, **options)

    @contextmanager
    def working(self) -> Iterator[None]:
        with ExitStack() as background:
            for name, step in [("writer", self.change), *enumerate([self.read] * READERS)]:
                background.enter_context(meanwhile(partial(step, random.Random(f"{self._seed}/fares/{name}"))))
            self.go_on()
            yield

    def go_on(self) -> None:
        version, answers = self.version, self.answers
        if not wait_for(lambda: self.version > version + 3 and self.answers > answers + 3 * READERS, REPAIR):
            self._record("writers_stalled", done=f"version {self.version}, with {self.answers} answers")

    def halve_side_files(self, workers: list[str]) -> None:
        files = [path for name in workers for path in self._cluster.files(name) if "side" in path.parts]
        for path in sorted(files)[::2]:
            path.unlink()
        self._record("side_files_halved", files=len(files))

    def _announce(self, version: int, sql: str) -> None:
        answers = {name: self._duckdb.execute(question).fetchall() for name, question in self.questions.items()}
        self._record("version_sent", version=version, sql=sql, answers=answers)


def run(scene: Scene, work: type[Fares] = Fares, flags: str = FLAGS) -> None:
    storm = Storm(scene, think=2, flags=flags)
    fares = work(scene, storm)
    with storm.working(), fares.working():
        for kind, role in work.faults[: 2 if scene.short else None]:
            nodes = scene.dice.choice(storm.machines(role))
            with storm.faults.strike(kind, nodes):
                if (kind, role) == ("kill", "worker"):
                    fares.halve_side_files(nodes)
                fares.go_on()
            storm.settle()
            fares.go_on()
    storm.finish(audits=1)
