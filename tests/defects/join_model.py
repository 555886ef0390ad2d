"""One warm cluster and a DuckDB, whose tables are changed alike at random, and asked the same joins after each change.

The table `f` drives. Its partner `p` has a twin, `q`, to be swapped with. Behind those are the small `s`, and behind that `u`.
`f`, `p` and `q` have each key in three forms: the integer `k`, `t`, which is of some other type, and the pair of `a` and `b`.
"""

import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from harness import Cluster, assert_same

FAR = {"SMALLINT": 32_000, "INTEGER": 2_000_000_000, "BIGINT": 2**62}
OTHER_TYPES = [
    *["'the key is ' || CAST({} AS VARCHAR)"] * 3,
    "CAST({} % 1000003 AS DECIMAL(12, 2))",
    "CAST({} AS DECIMAL(30, 2))",
    "DATE '2026-01-01' + CAST({} % 1000003 AS INTEGER)",
    "CAST(DATE '2026-01-01' + CAST({} % 1000003 AS INTEGER) AS TIMESTAMP)",
]
ON = {"k": "{0}.k = {1}.k", "t": "{0}.t = {1}.t", "a": "{0}.a = {1}.a AND {0}.b = {1}.b"}
Rows = list[Any]


@dataclass
class Paused:
    """A query that was left after its first estimate, and the answer at its snapshot."""

    sql: str
    token: str
    answer: Rows


def is_same(got: Rows, wanted: Rows) -> bool:
    try:
        assert_same(got, wanted)
    except AssertionError:
        return False
    return True


class Model:
    def __init__(
        self, cluster: Cluster, seed: int, *, keys: int = 4000, has_faults: bool = False, may_resume: bool = True
    ) -> None:
        self.cluster, self.random, self.may_resume = cluster, random.Random(seed), may_resume
        self.history: list[str] = []
        self.ways: Counter[str] = Counter()
        self.paused: list[Paused] = []
        self.serial, self.keys, self.top, self.driver_rows = 0, keys, keys, 40_000 + 2 * keys
        self.other_type = self.random.choice(OTHER_TYPES)
        self.types = [name for name, far in FAR.items() if far > 2 * keys]
        self.key = self.random.choice(list(ON))
        self.widths = {table: self.random.choice(self.types) for table in "fpq"}
        self.pads = {table: ["pad1", "pad2", "pad3"] for table in "fpqs"}
        self.has_extra = dict.fromkeys("fpqs", False)
        self.absent: str | None = None
        self.changes: list[Callable[[], None]] = [
            *[self.load_partners, self.load_driver, self.delete, self.update_values, self.update_keys, self.merge] * 3,
            *[self.upsert, self.truncate, self.undo, self.recreate, self.swap, self.drop_column, self.renew_column],
            *[
                self.repeat_a_key,
                self.add_far_keys,
                self.replace,
                self.rewrite_all,
                self.grow,
                self.change_small,
                self.rest,
            ],
            *[self.trade_names, self.project, self.renew_column, self.ask_during_many_changes],
            *[self.restart_a_worker] * has_faults,
        ]
        for table in "fpqsu":
            self.create(table)
        self.questions = [self.question() for _ in range(8)]

    # Rows

    def fresh(self) -> int:
        self.serial += 1
        return self.serial

    def rows(self, table: str, keys: str) -> str:
        """A DuckDB query for rows of the table. `keys` is one whose only column has their keys."""
        salt = self.fresh()

        def draw(what: int, below: int) -> str:
            return f"(hash(n, row_number() OVER (), {salt}, {what}) % {below})::BIGINT"

        def sparse(what: int, value: str) -> str:
            return f"CASE WHEN {draw(what, 20)} > 0 THEN {value} END"

        if table == "u":
            return f"SELECT 'u' || n AS uk, 'region ' || {draw(0, 4)} AS region FROM ({keys}) keys(n)"
        columns = [f"{draw(at, self.keys)}::INTEGER AS {pad}" for at, pad in enumerate(self.pads[table], 20)]
        if table == "s":
            columns += ["n::INTEGER AS sk", f"'u' || {draw(0, 22)} AS uk", f"{sparse(1, draw(2, 500))} AS y"]
        else:
            columns += [f"n::{self.widths[table]} AS k", f"{self.other_type.format('n')} AS t", "(n // 3)::BIGINT AS a"]
            columns += ["DATE '2026-01-01' + (n % 3)::INTEGER AS b", f"{sparse(3, draw(4, 220))} AS sk"]
            columns += [f"{sparse(5, draw(6, 1000))} AS x", f"'word ' || {sparse(7, draw(8, 9))} AS w"]
            columns += [
                f"({draw(9, 100_000)} / 100)::DECIMAL(12, 2) AS d",
                f"{salt}::BIGINT * 1000000 + row_number() OVER () AS id",
            ]
            columns += [f"{sparse(11, draw(12, 64))} / 8 AS real_number", f"{sparse(13, draw(14, 2))} = 1 AS is_so"]
            columns += [f"({sparse(15, draw(16, 5000))}::HUGEINT * {10**21})::DECIMAL(32, 0) AS wide"]
        columns += [f"{draw(10, 50)} AS extra"] * self.has_extra[table]
        return f"SELECT {', '.join(columns)} FROM ({keys}) keys(n)"

    def all_keys(self, table: str) -> str:
        salt = self.fresh()
        if table == "f":
            return self.driver_keys(self.driver_rows)
        count = {"s": 200, "u": 20}.get(table, self.keys)
        return f"FROM range({count}) r(n) WHERE hash(n, {salt}) % 10 >= {self.random.choice([0, 1])}"

    def driver_keys(self, count: int) -> str:
        salt, low = self.fresh(), self.random.choice([0, 0, self.random.randrange(self.keys)])
        width = self.random.choice([self.top + 200 - low, 300]) if count < self.driver_rows else self.top + 200 - low
        key = f"{low} + (hash(i, {salt}) % {width})::BIGINT"
        return f"SELECT CASE WHEN i % 50 = 0 THEN NULL WHEN i % 10 = 1 THEN {low + 7} ELSE {key} END FROM range({count}) r(i)"

    def lacking(self, table: str, count: int) -> str:
        """Keys that the table has in no form: late ones, which rows may be waiting for, and new ones."""
        self.top += self.random.choice([0, 20])
        forms = [
            "k = n",
            f"t = {self.other_type.format('n')}",
            "a = n // 3 AND b = DATE '2026-01-01' + (n % 3)::INTEGER",
        ]
        is_new = " AND ".join(f"NOT EXISTS (FROM {table} WHERE {form})" for form in forms)
        return f"FROM range({self.top}) r(n) WHERE {is_new} ORDER BY hash(n, {self.fresh()}) LIMIT {count}"

    def some(self) -> str:
        low, modulus = self.random.randrange(self.keys), self.random.choice([7, 50, 400])
        return self.random.choice(
            [
                f"k = {low}",
                "k = 7",
                f"k BETWEEN {low} AND {low + 90}",
                f"id % {modulus} = {low % modulus}",
                f"k BETWEEN {low} AND {low + self.keys // 2}",
            ]
        )

    def partner(self) -> str:
        return self.random.choice("ppppq")

    # Changes

    def both(self, statement: str) -> None:
        self.history.append(statement)
        self.cluster.both(statement)

    def load(self, table: str, keys: str, flags: str = "") -> None:
        self.history.append(f"load {table} {flags}: {keys}")
        self.cluster.load(table, self.rows(table, keys), flags)

    def create(self, table: str) -> None:
        shard_key = {"f": "id", "s": "sk", "u": "uk"}.get(table, self.key)
        self.load(table, self.all_keys(table), f"--shard-key {shard_key}")

    def load_partners(self) -> None:
        table = self.partner()
        self.load(table, self.lacking(table, self.random.choice([1, 10, 300])))
        if self.random.random() < 0.2:
            self.load(table, "SELECT NULL::BIGINT FROM range(3)")

    def load_driver(self) -> None:
        self.load("f", self.driver_keys(self.random.choice([5, 500, 5000])))

    def delete(self) -> None:
        self.both(f"DELETE FROM {self.random.choice('fpppq')} WHERE {self.some()}")

    def refill(self) -> None:
        """The driver stays the largest table, and its partners too large to be replicated."""
        for table, least in [("f", self.driver_rows // 2), ("p", self.keys // 2), ("q", self.keys // 2)]:
            if self.answer(f"SELECT count(*) FROM {table}")[0][0] < least:
                self.load(table, self.all_keys("f") if table == "f" else self.lacking(table, least))

    def update_values(self) -> None:
        number = self.random.choice([1, 300, -70_000, 10**10])
        change = [
            f"x = {number}",
            "x = x + 1",
            "x = NULL",
            f"w = 'a longer word, {self.fresh()}'",
            "sk = (sk + 1) % 220",
            "x = x",
        ]
        change += [f"d = {self.random.choice([0, 99_999_999])}", "x = sk, sk = x % 220", "w = NULL"]
        change += ["real_number = -real_number", "is_so = NOT is_so", "wide = wide + 1"]
        self.both(f"UPDATE {self.random.choice('fppppq')} SET {self.random.choice(change)} WHERE {self.some()}")

    def update_keys(self) -> None:
        table, low = self.random.choice("fppq"), 2 * self.random.randrange(self.keys // 2)
        if self.random.random() < 0.3:
            self.both(f"UPDATE {table} SET {self.random.choice('ktab')} = NULL WHERE k BETWEEN {low} AND {low + 9}")
            return
        # Neighbours trade their keys, so that each column keeps the same values in all.
        key = "(k + 1 - 2 * (k % 2))"
        pair = f"a = CAST(floor({key} / 3.0) AS BIGINT), b = DATE '2026-01-01' + CAST({key} % 3 AS INTEGER)"
        rows = f"k BETWEEN {low} AND {low + self.random.choice([1, 99])}"
        self.both(f"UPDATE {table} SET k = {key}, t = {self.other_type.format(key)}, {pair} WHERE {rows}")

    def merge(self) -> None:
        low, columns = self.random.randrange(self.keys), "k, t, a, b, sk, x, w, d, id"
        values = ", ".join(f"n.{column}" for column in columns.split(", "))
        bounds = f"k BETWEEN {low} AND {low + 60} AND t IS NOT NULL AND a IS NOT NULL AND b IS NOT NULL"
        source = f"SELECT * FROM q WHERE {bounds} AND k IN (SELECT k FROM q GROUP BY k HAVING count(*) = 1)"
        self.both(
            f"MERGE INTO p USING ({source}) n ON p.k = n.k WHEN MATCHED AND n.x < 200 THEN DELETE "
            f"WHEN MATCHED THEN UPDATE SET x = n.x, w = n.w WHEN NOT MATCHED THEN INSERT ({columns}) VALUES ({values})"
        )

    def upsert(self) -> None:
        self.both("DELETE FROM p WHERE k IS NULL OR k IN (SELECT k FROM p GROUP BY k HAVING count(*) > 1)")
        self.cluster.sql("ALTER TABLE p ADD PRIMARY KEY (k)")
        self.ask_some(2)
        low = self.random.randrange(self.keys)
        self.cluster.duckdb.execute(f"DELETE FROM p WHERE k BETWEEN {low} AND {low + 39}")
        self.load("p", f"FROM range({low}, {low + 40})", "--upsert")
        self.ask_some(2)
        self.cluster.sql("ALTER TABLE p DROP PRIMARY KEY")

    def truncate(self) -> None:
        table = self.random.choice("ppsu")
        self.both(f"TRUNCATE {table}")
        self.ask_some(2)
        self.load(table, self.all_keys(table))

    def undo(self) -> None:
        table, load_id = self.random.choice("fpp"), f"load-{self.fresh()}"
        self.cluster.duckdb.execute(f"CREATE OR REPLACE TABLE earlier AS FROM {table}")
        self.load(table, self.driver_keys(900) if table == "f" else self.lacking(table, 200), f"--load-id {load_id}")
        self.ask_some(3)
        self.rest()
        self.history.append(f"undo {load_id}")
        self.cluster.run("undo", table, load_id)
        self.cluster.duckdb.execute(f"TRUNCATE {table}; INSERT INTO {table} FROM earlier")

    def recreate(self) -> None:
        table = self.random.choice("fppsu")
        self.both(f"DROP TABLE {table}")
        self.widths[table], self.pads[table] = self.random.choice(self.types), ["pad1", "pad2"]
        self.create(table)

    def swap(self) -> None:
        for old, new in ["po", "qp", "oq"]:
            self.both(f"ALTER TABLE {old} RENAME TO {new}")
        self.widths["p"], self.widths["q"] = self.widths["q"], self.widths["p"]
        self.pads["p"], self.pads["q"] = self.pads["q"], self.pads["p"]
        self.has_extra["p"], self.has_extra["q"] = self.has_extra["q"], self.has_extra["p"]

    def drop_column(self) -> None:
        table = self.random.choice("fpps")
        if self.pads[table]:
            self.both(f"ALTER TABLE {table} DROP COLUMN {self.pads[table].pop()}")

    def renew_column(self) -> None:
        """Another column takes the same name, place and type."""
        table = self.random.choice("fpps")
        if self.has_extra[table]:
            self.both(f"ALTER TABLE {table} DROP COLUMN extra")
        self.both(f"ALTER TABLE {table} ADD COLUMN extra BIGINT{self.random.choice(['', ' DEFAULT 7', ' DEFAULT 21'])}")
        self.has_extra[table] = True
        self.ask_some(2)
        self.both(f"UPDATE {table} SET extra = sk WHERE sk % 3 = 0")

    def trade_names(self) -> None:
        table = self.random.choice("fp")
        # DuckDB loads by place, so the names must be as they were before the next load.
        for _ in range(2):
            for old, new in [("x", "old"), ("sk", "x"), ("old", "sk")]:
                self.both(f"ALTER TABLE {table} RENAME COLUMN {old} TO {new}")
            self.ask_some(2)

    def project(self) -> None:
        """A projection may take the place of either side of a join."""
        table, key = self.random.choice([("f", self.key), ("p", "id"), ("p", "k")])
        self.history.append(f"project {table} by {key}")
        self.cluster.sql(
            f"CREATE PROJECTION other WITH (shard_key = '{key}') AS SELECT k, t, a, b, id, x, w, sk, d FROM {table}"
        )
        self.rest()
        self.ask_some(2)
        self.update_values()
        self.ask_some(2)
        self.cluster.sql("DROP PROJECTION other")

    def repeat_a_key(self) -> None:
        table = self.random.choice("pps")
        if table == "s":
            self.load("s", "SELECT 5 UNION ALL SELECT 5")
            self.ask_some(3)
            self.both("DELETE FROM s WHERE sk = 5")
            return
        self.load("p", f"SELECT {self.random.choice([7, self.random.randrange(self.keys)])} FROM range(2)")
        self.ask_some(3)
        for key in ["k", "t", "a * 3 + (b - DATE '2026-01-01')"]:
            self.both(f"DELETE FROM p WHERE {key} IN (SELECT {key} FROM p GROUP BY 1 HAVING count(*) > 1)")

    def add_far_keys(self) -> None:
        """They include keys that are another's once they are cut to a narrower type."""
        far = [sign * (key - self.fresh()) for key in FAR.values() for sign in (1, -1)] + [2**16 + 7, 2**32 + 7]
        for table in "fp":
            keys = ", ".join(str(key) for key in far if abs(key) <= FAR[self.widths[table]])
            self.load(
                table,
                f"FROM (SELECT unnest([{keys}])::BIGINT AS n) WHERE n NOT IN (SELECT k FROM {table} WHERE k > {self.keys})",
            )

    def replace(self) -> None:
        table = self.random.choice("pps")
        self.cluster.duckdb.execute(f"TRUNCATE {table}")
        self.load(table, self.all_keys(table), "--replace")

    def rewrite_all(self) -> None:
        """So many rows are masked that their segments are built again."""
        self.both(f"UPDATE {self.random.choice('fp')} SET x = x + 1{self.random.choice(['', ' WHERE id % 3 = 0'])}")

    def grow(self) -> None:
        self.ways["grown"] += 1
        self.history.append("grow")
        self.cluster.run("grow", min(8 << self.ways["grown"], 64))

    def change_small(self) -> None:
        key = self.random.randrange(220)
        self.both(f"UPDATE s SET y = {self.random.choice([3, 10**9])}, uk = 'u{key % 22}' WHERE sk % 20 = {key % 20}")
        self.both(f"DELETE FROM s WHERE sk = {key}")
        self.load("s", f"FROM range(220) r(n) WHERE n NOT IN (SELECT sk FROM s) ORDER BY hash(n, {key}) LIMIT 2")
        self.both(f"UPDATE u SET region = 'region {self.fresh()}' WHERE uk = 'u{key % 20}'")

    def rest(self) -> None:
        """For long enough that workers lay out what they have read."""
        time.sleep(0.7)

    def restart_a_worker(self) -> None:
        self.history.append(f"start {self.absent}" if self.absent else "kill a worker")
        if self.absent:
            self.cluster.start(self.absent)
            self.absent = None
        else:
            self.absent = f"worker-{self.random.randrange(3)}"
            self.cluster.kill(self.absent)

    # Questions

    def question(self) -> str:
        choose, chance = self.random.choice, self.random.random
        on = ON[self.key if chance() < 0.85 else choose(list(ON))]
        joins, numbers, groups = (
            [f"p ON {on.format('f', 'p')}"],
            ["p.x", "p.d", "f.x", "p.x - f.x", "f.d * p.x"],
            ["p.w", "f.w", "p.b"],
        )
        tests = [
            "p.x > 500",
            "p.w = 'word 3'",
            "p.w LIKE '%longer%'",
            "p.x IS NULL",
            "p.d < f.d",
            "p.k BETWEEN 900 AND 2500",
        ]
        tests += ["p.x > 100000", "p.w IN ('word 1', 'word 2')", "p.id IS NULL"]
        joins[0] += f" AND {choose(tests)}" * (chance() < 0.15)
        if chance() < 0.5:
            joins.append(f"s ON s.sk = {choose(['p.sk', 'p.sk', 'p.extra', 'f.sk', 'f.extra'])}")
            numbers, tests = [*numbers, "s.y", "s.y + p.x"], [*tests, "s.y < 250", "s.y IS NULL OR p.x < 100"]
            if chance() < 0.5:
                joins.append("u ON u.uk = s.uk")
                groups, tests = [*groups, "u.region", "u.region"], [*tests, "u.region <> 'region 1'"]
        if chance() < 0.25:
            joins.append(
                choose(
                    [
                        f"q r ON {on.format('f', 'r')}",
                        "p r ON r.k = f.x",
                        "p r ON r.k = f.extra",
                        "p r ON r.k = p.x",
                        f"p r ON {on.format('f', 'r')}",
                    ]
                )
            )
            numbers, groups = [*numbers, "r.x", "r.x"], [*groups, "r.w"]
        if chance() < 0.1:
            joins += ["f e ON e.id = f.id", f"q h ON {on.format('e', 'h')}"]
            numbers, groups = [*numbers, "h.x", "h.x"], [*groups, "h.w"]
        numbers += [*["p.extra"] * 3, "p.real_number", "p.wide", "coalesce(p.x, 5)"]
        groups += ["p.is_so"]
        tests += ["f.x < 300", "f.k < 1000", "p.is_so", "p.real_number > 2", "p.x > (SELECT min(y) + 99 FROM s)"]
        tests += [
            "p.sk IN (SELECT sk FROM s WHERE y > 100)",
            "NOT EXISTS (SELECT 1 FROM q z WHERE z.k = p.x AND z.x > 500)",
        ]
        shown = self.random.sample(groups, choose([0, 1, 1, 2]))
        cells = [
            "count(*)",
            *(f"{choose(['sum', 'sum', 'count', 'min', 'max'])}({choose(numbers)})" for _ in range(choose([1, 2]))),
        ]
        cells += [choose(["count(DISTINCT p.x)", "max(p.w)", "median(p.x)", "count(p.t)"])] * (chance() < 0.2)
        sql = f"SELECT {', '.join(shown + cells)} FROM f" + "".join(
            f" {choose(['JOIN', 'LEFT JOIN'])} {join}" for join in joins
        )
        sql += "".join(f" {word} ({choose(tests)})" for word in ["WHERE", "AND"][: choose([0, 0, 1, 1, 2])])
        return sql + f" GROUP BY {', '.join(shown)}" * bool(shown)

    def pick(self) -> str:
        """Most are asked again and again, so that what the workers keep for them is used."""
        if self.random.random() < 0.1:
            self.questions[self.random.randrange(len(self.questions))] = self.question()
        sql = self.random.choice(self.questions)
        for table in "fp":
            sql = sql if self.has_extra[table] else sql.replace(f"{table}.extra", f"{table}.sk")
        return sql

    def answer(self, sql: str) -> Rows:
        return list(self.cluster.duckdb.execute(sql).fetchall())

    def ask_some(self, count: int) -> None:
        for sql in [self.pick() for _ in range(count)]:
            self.history.append(sql)
            options = [{}, {}, {}, {"max_step": 0.3}, {"without": ["estimates"]}]
            if sql.startswith("SELECT p.w, count") and not re.search(r"DISTINCT|median|wide|max\(p.w|.SELECT", sql):
                options += [{"focus": {"column": "w", "values": ["word 2"]}}]
            self.cluster.check(sql, seed=self.fresh(), **self.random.choice(options))
        plan = str(self.cluster.sql(f"EXPLAIN {sql}"))
        self.ways.update(way for way in ["stored beside", "kept on each worker"] if way in plan)

    def pause(self) -> None:
        sql = self.pick()
        for update in self.cluster.updates(sql, max_step=0.2):
            if update["state"] == "running" and update["rows"] and update.get("resume"):
                self.history.append(f"pause {sql}")
                self.paused.append(Paused(sql, update["resume"], self.answer(sql)))
                break

    def resume(self) -> None:
        paused = self.paused.pop(self.random.randrange(len(self.paused)))
        self.history.append(f"resume {paused.sql}")
        assert_same(self.cluster.sql(paused.sql, resume=paused.token), paused.answer)
        self.ways["resumed"] += 1

    def ask_during_changes(self, count: int = 1) -> None:
        """Each answer has every change that was acknowledged before it was asked for, and each later one whole or not at all."""
        sql, is_done = self.pick(), threading.Event()
        self.history.append(f"meanwhile {sql}")
        answers = [self.answer(sql)]

        def keep_asking(url: str) -> list[tuple[int, Rows, int]]:
            seen: list[tuple[int, Rows, int]] = []
            while not seen or not is_done.is_set():
                seen.append(
                    (len(answers), self.cluster.sql(sql, url=url, max_step=0.25 if len(seen) % 2 else 1), len(answers))
                )
            return seen

        with ThreadPoolExecutor(3) as pool:
            asked = [pool.submit(keep_asking, url) for url in (self.cluster.urls * 3)[:3]]
            try:
                for _ in range(count):
                    self.random.choice(
                        [self.delete, self.update_values, self.update_keys, self.merge, self.load_driver]
                    )()
                    answers.append(self.answer(sql))
            finally:
                is_done.set()
        for first, answer, last in [each for future in asked for each in future.result()]:
            allowed = answers[first - 1 : last + 1]
            assert any(is_same(answer, other) for other in allowed), f"{answer} is none of {allowed}"

    def ask_during_many_changes(self) -> None:
        self.ask_during_changes(8)

    def step(self) -> None:
        if self.random.random() < 0.15:
            self.ask_during_changes()
        for _ in range(self.random.choice([1, 1, 1, 3])):
            self.random.choice(self.changes)()
        self.ask_some(3)
        self.refill()
        if self.may_resume and self.random.random() < 0.3:
            self.pause()
        if self.paused and self.random.random() < 0.25:
            self.resume()
