"""A dealt table is read in its orders by value, while corrections move rows from one value to another.

The work and the faults are those of `partners`, so workers lose half of their orders' files, or all.
"""

import random
import re
from collections.abc import Mapping

import partners
from dealt import FLAGS
from partners import FARE, FARES, TRIPS, Fares
from scene import Scene
from statements import Line

LANES = 100
# The busiest lane has a seventh of the rows, and the last a few thousand.
LANE = f"floor(pow({LANES}, hash(id, 4) % 99991 / 99991))::BIGINT"
TRIP = f"""id, (hash(id, 2) % {FARES})::BIGINT AS fare, {LANE} AS lane, 'depot ' || hash(id, 5) % 50 AS depot,
    (hash(id, 3) % 500 * IF(id % 5003 = 0, 200, 1))::BIGINT AS miles"""
TABLES = {
    "fares": ("id", f"SELECT id, {FARE} FROM range({FARES}) r(id)"),
    "trips": ("id", f"SELECT {TRIP} FROM range({TRIPS}) r(id)"),
}
WATCHED = [1, 2, 5, 40]
FOCUS = {"column": "lane", "values": list(map(str, WATCHED))}
QUESTIONS = {
    "listed": f"SELECT lane, COUNT(*), SUM(miles) FROM trips WHERE lane IN {tuple(WATCHED)} GROUP BY 1",
    "by_text": "SELECT depot, COUNT(*), SUM(miles) FROM trips WHERE depot IN ('depot 3', 'depot 7', 'new') GROUP BY 1",
    "focused": "SELECT lane, COUNT(*), SUM(miles) FROM trips GROUP BY 1",
    "joined": """SELECT lane, COUNT(*), SUM(price + miles) FROM trips t JOIN fares f ON f.id = t.fare
        WHERE lane = 2 GROUP BY 1""",
}


def statement(dice: random.Random, number: int) -> str:
    lane, other = dice.sample(WATCHED + [dice.randrange(LANES)], 2)
    some, ids = f"id % 211 = {dice.randrange(211)}", range(TRIPS + 50 * number, TRIPS + 50 * number + 50)
    late = ", ".join(f"({key}, {key % FARES}, {lane}, 'depot 3', {dice.randrange(500)})" for key in ids)
    weights = {
        f"UPDATE trips SET lane = {other} WHERE lane = {lane} AND {some}": 5,
        f"UPDATE trips SET depot = '{dice.choice(['new', 'depot 7'])}' WHERE depot = 'depot 3' AND {some}": 3,
        f"UPDATE trips SET miles = miles + {dice.choice([1, 90_000])} WHERE lane = {lane} AND {some}": 3,
        f"DELETE FROM trips WHERE lane = {lane} AND {some}": 3,
        f"INSERT INTO trips VALUES {late}": 3,
        f"UPDATE fares SET price = price + 700 WHERE id = {dice.randrange(FARES)}": 1,
    }
    return dice.choices(list(weights), list(weights.values()))[0]


class Lanes(Fares):
    tables, questions, next_statement = TABLES, QUESTIONS, staticmethod(statement)
    options: Mapping[str, Line] = {"focused": {"focus": FOCUS, "max_rows": 10}}
    plan = ("dealt at random",)

    def look_at_layout(self, dice: random.Random) -> None:
        question = list(QUESTIONS)[self.version % len(QUESTIONS)]
        lines = self.ask(dice, question, 0.1, "EXPLAIN ANALYZE ")[-1].get("rows", [])
        rows = sum(map(int, re.findall(r"(\d+) found by value", str(lines))))
        self._record("found_by_value", question=question, rows=rows)


def run(scene: Scene) -> None:
    # Queries read nearly all the columns of so narrow a table, in two orders.
    partners.run(scene, Lanes, f"{FLAGS} --coordinator-flag=--projection-budget=900")
