"""A third workload: a grid's meter readings, so many that an answer is usable long before it is exact.

Only `readings` grows, and every question is a sum over its loads, as in data.py. A question named `margin/2` is
`margin` with the third of its literals.
"""

import random
from collections.abc import Iterator

from data import Batch, Batches, Shape

METERS, TRANSFORMERS, TARIFFS, FEEDERS = 2_000_000, 300_000, 3000, 120
LARGEST_LOAD = 4_000_000

# Five smelters send one reading in 30, and use far more than a house. Use also follows the meter and the season.
READINGS = f"""SELECT $number::INTEGER AS batch,
    CASE WHEN u(i, 0) < 0.01 THEN NULL WHEN u(i, 0) < 0.043 THEN i % 5
        ELSE 5 + floor({METERS} * 1.05 * pow(u(i, 1), 1.2)) END::BIGINT AS meter,
    floor({FEEDERS} * pow(u(i, 2), 2.2))::INTEGER AS feeder,
    floor({TRANSFORMERS} * pow(u(i, 3), 1.5))::INTEGER AS transformer,
    TIMESTAMP '2025-01-01' + to_seconds(floor(63e6 * u(i, 4))) AS taken,
    (CASE WHEN meter < 5 THEN 14 ELSE 4 + hash(meter) % 4 END * pow(u(i, 5), -0.22) + cos(month(taken) / 2))
        ::DECIMAL(10, 3) AS kwh,
    CASE WHEN i % 17 > 0 THEN 225 + floor(10 * u(i, 6)) END::INTEGER AS volts,
    CASE WHEN i = 0 THEN $stamp END AS stamp"""
PARTNERS = {
    "meters": (
        f"""SELECT i AS meter, floor({TARIFFS} * pow(u(i, 0), 3))::INTEGER AS tariff,
            'district ' || floor(12 * pow(u(i, 1), 1.5))::INTEGER AS district,
            (1990 + hash(i) % 36)::INTEGER AS fitted""",
        METERS,
        "&shard_key=meter",
    ),
    "transformers": (
        "SELECT i::INTEGER AS transformer, (i % 9)::INTEGER AS maker, (2 * u(i, 0))::DECIMAL(6, 3) AS loss",
        TRANSFORMERS,
        "&shard_key=transformer",
    ),
    "tariffs": ("SELECT i::INTEGER AS tariff, (0.2 + u(i, 0) / 5)::DECIMAL(6, 4) AS price", TARIFFS, ""),
}

BILLED = "readings r JOIN meters m ON m.meter = r.meter JOIN tariffs t ON t.tariff = m.tariff"
SUPPLIED = "readings r JOIN transformers x ON x.transformer = r.transformer"
SINCE = ["2025-02-01", "2025-04-11", "2025-07-01", "2025-09-23"]
HEADLINE = "bill"
# Each question's share of what analysts ask, and its shape for each of its literals.
MIX = {
    HEADLINE: (40, [Shape("aligned", "feeder", "kwh * price", f"{BILLED} WHERE taken >= DATE '{it}'") for it in SINCE]),
    "use": (15, [Shape("sample readings", "feeder", "kwh", f"readings r WHERE volts <> {it}") for it in (226, 231)]),
    "seasons": (
        10,
        [Shape("keep a range", "month(taken)", "kwh", f"readings r WHERE taken >= DATE '{it}'") for it in SINCE[1:]],
    ),
    "districts": (
        15,
        [Shape("aligned", "district", "kwh * price", f"{BILLED} WHERE fitted > {it}") for it in (1992, 1999, 2006)],
    ),
    "losses": (
        10,
        [Shape("joined columns", "maker", "kwh - loss", f"{SUPPLIED} WHERE loss > {it}") for it in (0.1, 0.5, 0.9)],
    ),
    "unmetered": (
        6,
        [
            Shape(
                "aligned", "feeder % 3", "kwh", f"readings r ANTI JOIN meters m ON m.meter = r.meter AND fitted > {it}"
            )
            for it in (2000, 2015)
        ],
    ),
    "overloads": (
        4,
        [
            Shape(
                "shuffled",
                "maker % 3",
                "kwh",
                f"{SUPPLIED} AND kwh > 3 * loss WHERE taken >= DATE '{it}'",
                options={"without": ["cached_lookups", "sought_lookups", "gathered_lookups"]},
            )
            for it in ("2026-05-01", "2026-08-01")
        ],
    ),
}
QUESTIONS = {f"{name}/{number}": shape for name, (_, shapes) in MIX.items() for number, shape in enumerate(shapes)}
QUESTIONS["census"] = Shape("sample readings", "r.batch", "kwh", "readings r")


def any_question(dice: random.Random, among=MIX) -> str:
    (name,) = dice.choices(list(among), [MIX[name][0] for name in among])
    return f"{name}/{dice.randrange(len(MIX[name][1]))}"


class Meters:
    questions = QUESTIONS

    def __init__(self, seed: int, rows: int) -> None:
        self._batches, self._rows = Batches(seed, threads=4), rows

    def opening(self) -> Iterator[Batch]:
        for table, (select, rows, layout) in PARTNERS.items():
            yield self._batches.make(table, layout, select, rows, {})
        for made in range(0, self._rows, LARGEST_LOAD):
            yield self._readings(min(LARGEST_LOAD, self._rows - made))

    def any_load(self, dice: random.Random) -> Batch:
        return self._readings(320_000 if dice.random() < 0.02 else dice.choice([1, 60, 1500, 5000]))

    def small_load(self) -> Batch:
        return self._readings(2000)

    def draft(self, table: str, question: str, rows: int) -> tuple[Batch, Shape]:
        """Readings for a table that will be dropped, and the one question that is asked of it."""
        shape = Shape("sample", "feeder % 4", "kwh", table)
        return self._batches.make(table, "&shard_key=meter", READINGS, rows, {question: shape}), shape

    def _readings(self, rows: int) -> Batch:
        return self._batches.make("readings", "&shard_key=meter&time_column=taken", READINGS, rows, QUESTIONS)
