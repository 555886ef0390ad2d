"""A dealt table and its partner both change without pause, while their side files are only partly there.

One writer makes every change, so the tables have a line of versions, and DuckDB answers the questions at each. A worker
that is killed loses half of its side files, and one that is wiped loses all.
"""

import itertools
import random
import threading
from contextlib import ExitStack
from functools import partial

import duckdb
from cluster import wait_for
from dealt import FLAGS
from faults import meanwhile
from scene import Scene
from statements import Statements, is_answer, is_refusal
from storm import REPAIR, Storm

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
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._statements, self._record = Statements(scene, storm), scene.record
        self._duckdb, self._looks = duckdb.connect(config={"threads": 2}), itertools.count()
        self.version = self.answers = 0
        for table, (key, rows) in TABLES.items():
            self._statements.create(table, rows, "--shard-key", key)
            self._duckdb.execute(f"CREATE TABLE {table} AS {rows}")
        self._statements.ask(scene.dice, "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM trips")
        for (name, sql), wanted in itertools.product(QUESTIONS.items(), ("dealt at random", "is stored beside")):
            storm.client.explain(name, sql, wanted)
        self._announce(0, "")

    def change(self, dice: random.Random, over: threading.Event) -> None:
        number = self.version + 1
        self._duckdb.execute(sql := statement(dice, number))
        self._announce(number, sql)
        if not is_answer(last := self._statements.change(dice, sql, number)):
            self._record("statement_failed", what=sql, last=last)
            over.wait()
            return
        self._record("version_acknowledged", version=number)
        self.version = number
        for name, state, *_ in self._statements.ask(dice, "SHOW PROJECTIONS")[-1].get("rows", []):
            if name == "trips with fares":
                self._record("side_files_seen", state=state)
        over.wait(dice.uniform(0, 0.4))

    def read(self, dice: random.Random, over: threading.Event) -> None:
        question = dice.choice(list(QUESTIONS))
        record = partial(self._record, look=next(self._looks))
        record("look_began")
        *estimates, last = self._statements.ask(dice, QUESTIONS[question], max_step=dice.choice([0.1, 0.25, 1]))
        if is_answer(last):
            record("join_read", question=question, rows=last["rows"], estimates=[it["rows"] for it in estimates])
            self.answers += 1
        elif is_refusal(last):
            self._record("statement_failed", what=question, last=last)
        over.wait(0.1)

    def has_gone_on_since(self, version: int, answers: int) -> bool:
        return self.version > version + 3 and self.answers > answers + 3 * READERS

    def _announce(self, version: int, sql: str) -> None:
        answers = {name: self._duckdb.execute(question).fetchall() for name, question in QUESTIONS.items()}
        self._record("version_sent", version=version, sql=sql, answers=answers)


def run(scene: Scene) -> None:
    storm = Storm(scene, think=2, flags=FLAGS)
    fares = Fares(scene, storm)

    def dice(name: object) -> random.Random:
        return random.Random(f"{scene.seed}/fares/{name}")

    def go_on() -> None:
        if not wait_for(partial(fares.has_gone_on_since, fares.version, fares.answers), REPAIR):
            scene.record("writers_stalled", done=f"version {fares.version}, with {fares.answers} answers")

    with storm.working(), ExitStack() as background:
        background.enter_context(meanwhile(partial(fares.change, dice("writer"))))
        for reader in range(READERS):
            background.enter_context(meanwhile(partial(fares.read, dice(reader))))
        go_on()
        for kind, role in FAULTS[: 2 if scene.short else None]:
            nodes = scene.dice.choice(storm.machines(role))
            with storm.faults.strike(kind, nodes):
                if (kind, role) == ("kill", "worker"):
                    files = [path for name in nodes for path in storm.cluster.files(name) if "side" in path.parts]
                    for path in sorted(files)[::2]:
                        path.unlink()
                    scene.record("side_files_halved", files=len(files))
                go_on()
            storm.settle()
            go_on()
    storm.finish(audits=1)
