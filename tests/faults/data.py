"""Skewed data, and questions whose answers show which loads are in and how often.

Every question returns (group, count, sum, mean), and every one is a sum over loads of `events`. So DuckDB
works out each load's part once, and the judge can add up the true answer for any set of loads.
"""

import itertools
import random
import threading
from dataclasses import dataclass, field

import duckdb
import pyarrow as pa

# Enough that the planner will not keep the table whole on each worker, and so must shuffle or gather.
QUOTES = 1_100_000
LANES = 40
BY_KEY = "&shard_key=quote"
NO_ESTIMATES = {"without": ["estimates"]}


@dataclass(frozen=True)
class Shape:
    # What EXPLAIN must say, lest a change in the planner leave a path untested.
    plan: str
    group: str
    measure: str
    source: str
    count: str = "COUNT(*)"
    # Request fields that the question needs.
    options: dict = field(default_factory=dict)

    def sql(self, last: str = "AVG") -> str:
        aggregates = f"{self.count}, SUM({self.measure}), {last}({self.measure})"
        return f"SELECT {self.group}, {aggregates} FROM {self.source} GROUP BY 1"


MARGIN = "e.revenue - q.cost"
BY_QUOTE = "events e JOIN quotes q ON e.quote = q.quote"
BY_LANE = "events e JOIN lanes l ON e.lane = l.lane"
SHAPES = {
    # One group for each load.
    "census": Shape("sample events", "e.batch", "e.revenue", "events e"),
    "aligned": Shape("aligned ripple", "e.lane", MARGIN, BY_QUOTE),
    "regions": Shape("aligned ripple", "e.lane % 4", MARGIN, BY_QUOTE),
    # Never asked: it gives the variance that naive merging would see in `regions`.
    "squares": Shape("aligned ripple", "e.lane % 4", f"pow({MARGIN}, 2)", BY_QUOTE),
    "cached": Shape("cached", "e.lane", "e.revenue - l.toll", BY_LANE, options={"without": ["joined_columns"]}),
    "joined": Shape("joined columns", "e.lane", "e.revenue - l.toll", BY_LANE),
    "gathered": Shape("gathered", "e.lane", MARGIN, "events e JOIN quotes q ON e.route = q.route AND q.carrier = 3"),
    "shuffled": Shape("shuffled ripple", "e.lane", MARGIN, "events e JOIN quotes q ON e.route = q.route"),
    "exact_only": Shape(
        "exact only", "e.batch", MARGIN, f"{BY_QUOTE} AND q.carrier < 4", "COUNT(DISTINCT e.lane)", NO_ESTIMATES
    ),
    # One quote in 500 has a tag of its own, so the number of groups seen measures the share really read.
    "ruler": Shape("sample quotes", "q.tag", "q.cost", "quotes q"),
}


@dataclass(frozen=True)
class Batch:
    """One load. The `stamp` in its first row can be searched for on the disks."""

    number: int
    table: str
    # The load's parameters in a URL, such as its shard key.
    layout: str
    rows: int
    stamp: str | None
    body: bytes
    # For each shape, rows of (group, count, sum, rows).
    parts: dict[str, list]


class Batches:
    """Makes loads, and keeps the last of each table for the next to be joined to."""

    def __init__(self, seed: int, threads: int = 2) -> None:
        self._duckdb = duckdb.connect(config={"threads": threads})
        self._seed, self._numbers, self._lock = seed, itertools.count(1), threading.Lock()

    def make(self, table: str, layout: str, select: str, rows: int, shapes: dict[str, Shape]) -> Batch:
        """`select` may use the row `i`, `u(i, salt)`, `$number` and `$stamp`."""
        with self._lock:
            run, number = self._duckdb.execute, next(self._numbers)
            (stamp,) = run(f"SELECT md5('{self._seed}/{number}')").fetchone()
            run(uniform(self._seed, number))
            filled = select.replace("$number", str(number)).replace("$stamp", f"'{stamp}'")
            run(f"CREATE OR REPLACE TABLE {table} AS {filled} FROM range({rows}) r(i)")
            parts = {name: run(shape.sql(last="COUNT")).fetchall() for name, shape in shapes.items()}
            made = self._duckdb.table(table).to_arrow_table()
        return Batch(number, table, layout, rows, stamp if "$stamp" in select else None, arrow_stream(made), parts)


class Data:
    def __init__(self, seed: int, shapes: list[str]) -> None:
        self.questions = {shape: SHAPES[shape] for shape in shapes}
        self.batches = Batches(seed)

    def opening(self) -> list[Batch]:
        return [self.quotes(), self.lanes(), self.events(1_200_000)]

    def any_load(self, dice: random.Random) -> Batch:
        return self.events(320_000 if dice.random() < 0.04 else dice.randrange(1000, 4000))

    def small_load(self) -> Batch:
        return self.events(2000)

    def quotes(self, rows: int = QUOTES) -> Batch:
        select = """SELECT i AS quote, floor(600000 * u(i, 1))::BIGINT AS route, (i % 50)::INTEGER AS carrier,
            CASE WHEN u(i, 2) < 0.002 THEN i ELSE 0 END AS tag, (50 * pow(u(i, 3), -0.2))::DECIMAL(12, 2) AS cost"""
        return self.batches.make("quotes", BY_KEY, select, rows, self._sampling("quotes"))

    def lanes(self) -> Batch:
        return self.batches.make("lanes", "", "SELECT i::INTEGER AS lane, (3 * i)::DECIMAL(12, 2) AS toll", LANES, {})

    def events(self, rows: int, quote: str | None = None, lane: str | None = None, price: int = 100) -> Batch:
        """By default a tenth of the rows have one of three quotes, and a quarter are in one lane.

        Revenue has a heavy tail, and differs by quote, so that rows which are stored together are alike.
        """
        quote = quote or f"CASE WHEN u(i, 1) < 0.1 THEN i % 3 ELSE floor({QUOTES} * u(i, 2)) END"
        lane = lane or f"floor({LANES} * pow(u(i, 3), 2.5))"
        select = f"""SELECT $number::INTEGER AS batch, ({quote})::BIGINT AS quote, ({lane})::INTEGER AS lane,
            floor(600000 * u(i, 4))::BIGINT AS route,
            ({price} * pow(u(i, 5), -0.3) + hash(quote) % 40)::DECIMAL(12, 2) AS revenue,
            CASE WHEN i = 0 THEN $stamp END AS stamp"""
        return self.batches.make("events", BY_KEY, select, rows, self._sampling("events"))

    def _sampling(self, table: str) -> dict[str, Shape]:
        return {name: shape for name, shape in self.questions.items() if shape.source.startswith(table)}


def uniform(seed: int, batch: int) -> str:
    """Defines `u(row, salt)`, a draw between 0 and 1 for each of eight salts."""
    dice = f"hash(hash(i * 8 + salt) // 2 + {seed * 1_000_003 + batch})"
    return f"CREATE OR REPLACE MACRO u(i, salt) AS ({dice} % 1000000007 + 0.5) / 1000000007"


def arrow_stream(table: pa.Table) -> bytes:
    body = pa.BufferOutputStream()
    with pa.ipc.new_stream(body, table.schema) as writer:
        writer.write_table(table, max_chunksize=50_000)
    return body.getvalue().to_pybytes()
