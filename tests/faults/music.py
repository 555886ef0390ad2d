"""A second workload: a music service whose four tables all grow, asked a wide range of SQL.

Plays name sessions, tracks and listeners that are loaded only later, so an index or a summary that is kept from
an older snapshot gives a wrong answer. Such answers are not sums over loads. So after the run the loads are
replayed into DuckDB, in the order of their snapshots, and it is asked what the clients asked.
"""

import random
import threading
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime

import duckdb
import pyarrow as pa
from data import NO_ESTIMATES, Batch, arrow_stream, uniform
from record import Event, Recorder

PLAYS, SESSIONS, LISTENERS, TRACKS = 1_200_000, 400_000, 400_000, 5000


def _partner(count: int) -> str:
    """The first load has four keys in five. Later loads draw any, and so fill gaps and make duplicates.

    If keys must be unique, they fill the gaps in turn.
    """
    later = f"WHEN $unique THEN 5 * ($filled + i) + 4 ELSE floor({count} * pow(u(i, 0), 2))"
    return f"CASE WHEN $opening THEN i + i // 4 {later} END"


# A robot's one session has an eighth of the plays, and one postcode is common among both plays and listeners.
# Royalties have a heavy tail and refunds, and follow the session, so that rows which are stored together are alike.
COLUMNS = {
    "plays": f"""CASE WHEN u(i, 0) < 0.02 THEN NULL WHEN u(i, 0) < 0.145 THEN 7
            ELSE floor({SESSIONS} * pow(u(i, 1), 1.5)) END::BIGINT AS session,
        floor({TRACKS} * pow(u(i, 2), 4))::INTEGER AS track,
        CASE WHEN i % 31 > 0 THEN floor({LISTENERS} * pow(u(i, 3), 3)) END::BIGINT AS listener,
        CASE WHEN i % 500 = 1 THEN 'hub' ELSE 'p' || hash(u(i, 3)) % {LISTENERS} END AS postcode,
        CASE WHEN i % 19 > 0 THEN 'país ' || floor(60 * pow(u(i, 4), 3))::INTEGER END AS country,
        TIMESTAMP '2025-01-01' + to_seconds(floor(63e6 * sqrt(u(i, 5)))) AS played,
        exp(4 + sqrt(-2 * ln(u(i, 6))) * cos(1e4 * u(i, 5)))::INTEGER AS seconds,
        (CASE WHEN i % 40 = 3 THEN -2 ELSE 1 END * pow(u(i, 7), -0.4) + hash(session) % 5)::DECIMAL(14, 4) AS royalty,
        CASE WHEN i % 11 > 0 THEN -14 + 6 * sin(1e5 * u(i, 7)) END AS loudness,
        CASE WHEN i = 0 THEN $stamp END AS stamp""",
    "sessions": f"""({_partner(SESSIONS)})::BIGINT AS session,
        'device ' || floor(8 * pow(u(i, 1), 2))::INTEGER AS device,
        floor({LISTENERS} * u(i, 2))::BIGINT AS listener, (0.5 * pow(u(i, 3), -0.3))::DECIMAL(9, 2) AS fee""",
    "listeners": f"""({_partner(LISTENERS)})::BIGINT AS listener,
        CASE WHEN i % 1000 = 1 THEN 'hub' WHEN i % 23 > 0 THEN 'p' || floor({LISTENERS} * u(i, 1))::BIGINT END
            AS postcode,
        (16 + floor(60 * u(i, 2)))::INTEGER AS age, (8 * u(i, 3))::DECIMAL(9, 2) AS credit""",
    "tracks": f"""({_partner(TRACKS)})::INTEGER AS track, floor(30 * u(i, 1) * u(i, 2))::INTEGER AS genre,
        (0.1 + u(i, 3))::DECIMAL(6, 3) AS rate""",
}
LAYOUTS = {
    "plays": "&shard_key=session&time_column=played",
    "sessions": "&shard_key=session",
    "listeners": "&shard_key=listener",
    "tracks": "",
}


@dataclass(frozen=True)
class Question:
    """Its answer is a group, that group's rows, and then `measures`."""

    # What EXPLAIN must say, lest a change in the planner leave a path untested.
    plan: str
    group: str
    measures: str
    source: str
    options: dict = field(default_factory=dict)
    # HAVING, ORDER BY and LIMIT.
    pick: str = ""

    def every_group(self) -> str:
        return f"SELECT {self.group} AS g, COUNT(*) AS n, {self.measures} FROM {self.source} GROUP BY 1"

    def sql(self) -> str:
        return f"{self.every_group()} {self.pick}"


IN_STEPS = {"without": ["joined_columns"]}
GATHERED = {"without": ["cached_lookups", "shuffled_joins"]}
SOUGHT = {"without": ["cached_lookups", "gathered_lookups", "shuffled_joins"]}
SHUFFLED = {"without": ["cached_lookups", "gathered_lookups"]}
SESSION = "sessions s ON s.session = p.session"
TRACK = "tracks t ON t.track = p.track"
LISTENER = "listeners l ON l.listener = p.listener"
POSTCODE = "listeners l ON l.postcode = p.postcode"
QUESTIONS = {
    "census": Question("sample plays", "p.batch", "SUM(royalty)", "plays p"),
    "recent": Question(
        "keep a range",
        "date_trunc('month', played)",
        "SUM(seconds), AVG(loudness)",
        "plays p WHERE played >= DATE '2026-03-17' AND country <> 'país 1'",
    ),
    "percentiles": Question("sample plays", "country", "MEDIAN(seconds), QUANTILE_CONT(loudness, 0.9)", "plays p"),
    "spread": Question("sample plays", "country", "STDDEV(loudness), COUNT(DISTINCT session)", "plays p"),
    "aligned": Question("aligned", "device", "AVG(royalty - fee)", f"plays p JOIN {SESSION}"),
    "aligned_left": Question("aligned", "country", "COUNT(fee), SUM(fee)", f"plays p LEFT JOIN {SESSION}"),
    "aligned_anti": Question(
        "aligned",
        "track % 7",
        "SUM(seconds)",
        "plays p WHERE NOT EXISTS (SELECT 1 FROM sessions s WHERE s.session = p.session AND fee > 0.6)",
    ),
    "cached": Question("cached", "genre", "SUM(seconds * rate)", f"plays p JOIN {TRACK} WHERE rate > 0.3", IN_STEPS),
    # It differs from the last only in a literal.
    "cached_again": Question(
        "cached", "genre", "SUM(seconds * rate)", f"plays p JOIN {TRACK} WHERE rate > 0.8", IN_STEPS
    ),
    # Later loads make its key repeat, and it is then planned again as a step.
    "joined": Question("joined columns", "genre", "SUM(seconds * rate)", f"plays p JOIN {TRACK} WHERE rate > 0.3"),
    "sought": Question("partitioned", "age // 10", "AVG(royalty - credit)", f"plays p JOIN {LISTENER}", SOUGHT),
    "sought_left": Question(
        "partitioned", "country", "SUM(credit)", f"plays p LEFT JOIN {LISTENER} AND age > 40", SOUGHT
    ),
    "four_tables": Question(
        "aligned",
        "country",
        "SUM(royalty * rate - fee) / SUM(credit)",
        f"plays p JOIN {SESSION} JOIN {TRACK} JOIN listeners l ON l.listener = s.listener WHERE age < 60",
    ),
    "gathered": Question("gathered", "country", "SUM(credit)", f"plays p JOIN {POSTCODE} WHERE age = 33", GATHERED),
    "shuffled": Question(
        "shuffled", "track % 5", "AVG(royalty - credit)", f"plays p JOIN {POSTCODE} AND royalty > credit", SHUFFLED
    ),
    "shuffled_left": Question("shuffled", "country", "SUM(credit)", f"plays p LEFT JOIN {POSTCODE}", SHUFFLED),
    "shuffled_semi": Question(
        "shuffled",
        "country",
        "AVG(seconds)",
        "plays p WHERE postcode IN (SELECT postcode FROM listeners WHERE age < 30)",
        SHUFFLED,
    ),
    "top": Question(
        "aligned",
        "track",
        "SUM(royalty) AS paid",
        f"plays p JOIN {SESSION}",
        pick="HAVING AVG(fee) > 0.5 ORDER BY paid DESC, g LIMIT 25",
    ),
    "window": Question(
        "exact only",
        "genre",
        "SUM(royalty), MAX(seconds)",
        f"""(SELECT *, RANK() OVER (PARTITION BY listener ORDER BY seconds) AS place FROM plays WHERE track > 999) p
            JOIN {TRACK} WHERE place = 1""",
    ),
    "full_join": Question(
        "exact only", "device", "SUM(royalty), AVG(fee)", f"plays p FULL JOIN {SESSION}", NO_ESTIMATES
    ),
}
# These are asked only where a scenario names them.
NESTED = {
    "shares": Question("outer query", "device", "SUM(seconds) / SUM(SUM(seconds)) OVER ()", f"plays p JOIN {SESSION}"),
    "above_average": Question(
        "sample plays", "country", "SUM(royalty)", "plays p WHERE seconds > (SELECT AVG(age) FROM listeners)"
    ),
    "by_key": Question(
        "sample sessions",
        "LEAST(fees, 3)::INTEGER",
        "AVG(copies)",
        "(SELECT session, COUNT(*) AS copies, SUM(fee) AS fees FROM sessions GROUP BY 1) s",
    ),
    "union_all": Question(
        "outer query",
        "band",
        "SUM(amount)",
        "(SELECT track % 5 AS band, fee AS amount FROM plays p JOIN sessions s USING (session)"
        " UNION ALL SELECT age % 5, credit FROM listeners) amounts",
    ),
}
PARTITIONED = {"without": ["cached_lookups", "sought_lookups", "gathered_lookups", "shuffled_joins"]}
EVERY_QUESTION = {
    **QUESTIONS,
    **NESTED,
    "partitioned": Question("partitioned", "age // 10", "SUM(credit)", f"plays p JOIN {LISTENER}", PARTITIONED),
}


class Music:
    def __init__(self, seed: int, record: Recorder, shapes: Iterable[str] = QUESTIONS, unique: bool = False) -> None:
        self.questions = {shape: EVERY_QUESTION[shape] for shape in shapes}
        self._seed, self._record, self._unique, self._filled = seed, record, unique, Counter()
        self._duckdb = duckdb.connect(config={"threads": 4})
        self._lock = threading.Lock()
        self._batches: list[Batch] = []
        # The shape of each query, the snapshot that each load landed in, and the shapes asked of each snapshot.
        self._shapes: dict[int, str] = {}
        self._landed: dict[int, int] = {}
        self._asked: dict[int, set[str]] = defaultdict(set)
        record.listeners.append(self._note)

    def opening(self) -> list[Batch]:
        partners = {"sessions": SESSIONS, "listeners": LISTENERS, "tracks": TRACKS}
        batches = [self._batch(table, rows * 4 // 5, opening=True) for table, rows in partners.items()]
        return [*batches, self._batch("plays", PLAYS)]

    def any_load(self, dice: random.Random) -> Batch:
        table = dice.choice(["plays", "plays", "plays", "sessions", "listeners", "tracks"])
        if table == "plays" and dice.random() < 0.02:
            return self._batch(table, 320_000)
        return self._batch(table, dice.choice([1, 30] if table == "tracks" else [1, 40, 1000, 3000]))

    def small_load(self) -> Batch:
        return self._batch("plays", 2000)

    def write_references(self) -> None:
        """Records the true answer for every question and snapshot that a client saw."""
        run, pending = self._duckdb.execute, sorted(self._landed, key=self._landed.get, reverse=True)
        for snapshot, shapes in sorted(self._asked.items()):
            while pending and self._landed[pending[-1]] <= snapshot:
                batch = self._batches[pending.pop()]
                self._duckdb.register("sent", pa.ipc.open_stream(batch.body).read_all())
                run(f"CREATE TABLE IF NOT EXISTS {batch.table} AS FROM sent LIMIT 0")
                run(f"INSERT INTO {batch.table} FROM sent")
            for shape in shapes:
                question = self.questions[shape]
                rows = run(f"{question.every_group()} ORDER BY n DESC").fetchall()
                rows = [(group.isoformat() if isinstance(group, datetime) else group, *rest) for group, *rest in rows]
                picked = [row[0] for row in run(question.sql()).fetchall()] if question.pick else None
                self._record("reference", shape=shape, snapshot=snapshot, rows=rows, picked=picked)

    def _note(self, event: Event) -> None:
        if event["event"] == "asked":
            self._shapes[event["query"]] = event["shape"]
        elif event["event"] == "update" and (event["update"]["rows"] or event["update"]["state"] == "exact"):
            self._asked[event["update"]["snapshot"]].add(self._shapes[event["query"]])
        elif event["event"] == "load_acknowledged":
            snapshot = event["reply"]["snapshot"]
            self._landed[event["batch"]] = min(snapshot, self._landed.get(event["batch"], snapshot))

    def _batch(self, table: str, rows: int, opening: bool = False) -> Batch:
        with self._lock:
            run, number = self._duckdb.execute, len(self._batches)
            (stamp,) = run(f"SELECT md5('music/{self._seed}/{number}')").fetchone()
            run(uniform(self._seed, number))
            columns = COLUMNS[table].replace("$stamp", f"'{stamp}'").replace("$opening", str(opening))
            columns = columns.replace("$unique", str(self._unique)).replace("$filled", str(self._filled[table]))
            self._filled[table] += 0 if opening else rows
            made = self._duckdb.sql(f"SELECT {number} AS batch, {columns} FROM range({rows}) r(i)").to_arrow_table()
            stamp = stamp if table == "plays" else None
            self._batches.append(Batch(number, table, LAYOUTS[table], rows, stamp, arrow_stream(made), {}))
            return self._batches[-1]
