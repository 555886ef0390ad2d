"""Random histories of loads, corrections, ALTERs, undos and faults, with DuckDB as the judge after every step.

The model is the list of statements that stand. An undo takes its load out of the list, and DuckDB runs the rest again.
For a longer search, set MODEL_SEEDS=10,11,12 and MODEL_STEPS=500.
"""

import json
import os
import random
import shutil
from collections.abc import Callable
from dataclasses import dataclass

import pytest
from harness import Cluster, assert_same, eventually, holds

SEEDS = [int(seed) for seed in os.environ.get("MODEL_SEEDS", "2").split(",")]
STEPS = int(os.environ.get("MODEL_STEPS", "80"))
PARTNERS = 3000

# For each type: a value made of the number {}, and some constants.
TYPES = {
    "BIGINT": ("{} % 1000", ["0", "7", "-5000000", "90000000"]),
    "INTEGER": ("{} % 40", ["1", "3", "-77", "100000"]),
    "DOUBLE": ("({} % 4000) / 4", ["0.5", "2.25", "1e7"]),
    "DECIMAL(12,2)": ("({} % 90000) / 100", ["1.50", "-20.25", "9000000.01"]),
    "VARCHAR": ("'w' || ({} % 30)", ["'w3'", "''", "'a text that no load has'"]),
    "BOOLEAN": ("{} % 3 = 0", ["true", "false"]),
    "DATE": ("DATE '2020-01-01' + ({} % 50)::INT", ["DATE '2020-01-05'", "DATE '1999-12-31'"]),
}
NUMBERS = ["BIGINT", "INTEGER", "DOUBLE", "DECIMAL(12,2)"]
# The columns that no ALTER touches. Rows of `t` join those of `p` by `k`.
FIXED = {"t": {"id": "BIGINT", "day": "DATE", "k": "BIGINT"}, "p": {"id": "BIGINT"}}
LAYOUTS = {"t": ["--shard-key", "id", "--time-column", "day"], "p": ["--shard-key", "id"]}


@dataclass
class Entry:
    table: str
    sql: str
    load_id: str | None = None


class Trial:
    """Each step changes the cluster and the model alike."""

    def __init__(self, up: Callable[[str], Cluster], seed: int) -> None:
        self.draw = random.Random(seed)
        self.up, self.entries, self.made = up, list[Entry](), 0
        self.next_id = {"t": 0, "p": 0}
        self.cluster = self.new_cluster()
        self.duckdb = self.cluster.duckdb
        for table, fixed in FIXED.items():
            # The keys come late, so that a DROP moves them.
            columns = {"a": "BIGINT", "b": "VARCHAR"} | fixed | {"c": self.draw.choice(NUMBERS)}
            self.record(table, f"CREATE OR REPLACE TABLE {table} ({', '.join(map(' '.join, columns.items()))})")
        self.load("t", 60_000, whole=True)
        self.load("p", PARTNERS, whole=True)

    def new_cluster(self) -> Cluster:
        self.partitions = self.draw.choice([2, 4])
        flags = [
            f"--history-seconds={self.draw.choice([5, 20, 900])}",
            f"--purge-seconds={self.draw.choice([0, 2, 600])}",
            f"--replicated-rows={self.draw.choice([1000, 1_000_000])}",
            "--away-seconds=2",
        ]
        print(flags)
        flags = [f"--coordinator-flag={flag}" for flag in flags]
        return self.up(f"--workers 4 --coordinators 2 --partitions {self.partitions} {' '.join(flags)}")

    # The model

    def record(self, table: str, sql: str, load_id: str | None = None) -> None:
        print(sql, load_id or "")
        self.duckdb.execute(sql)
        self.entries.append(Entry(table, sql, load_id))

    def columns(self, table: str) -> dict[str, str]:
        return {name: kind for name, kind, *_ in self.duckdb.execute(f"DESCRIBE {table}").fetchall()}

    def free_columns(self, table: str) -> dict[str, str]:
        return {name: kind for name, kind in self.columns(table).items() if name not in FIXED[table]}

    def one(self, sql: str):
        return self.duckdb.execute(sql).fetchall()[0][0]

    # Random pieces

    def url(self) -> str:
        return self.draw.choice(self.cluster.urls)

    def constant(self, kind: str) -> str:
        return self.draw.choice(TYPES[kind][1])

    def condition(self, table: str) -> str:
        draw, top = self.draw, self.next_id[table]
        name, kind = draw.choice(list(self.free_columns(table).items()))
        low, divisor = draw.randrange(top), draw.choice([2, 5, 97, 1009])
        choices = [
            f"id = {low}",
            f"id IN ({', '.join(str(draw.randrange(top)) for _ in range(40))})",
            f"id BETWEEN {low} AND {low + draw.choice([10, top // 10])}",
            f"id >= {top - draw.choice([3, 200])}",
            f"id % {divisor} = {draw.randrange(divisor)}",
            f"{name} = {self.constant(kind)} AND id % 3 > 0",
            f"{name} IS NULL AND id % 2 = 0",
            f"{name} > {self.constant(kind)} AND id % 4 = 1",
        ]
        if table == "t":
            day = f"DATE '2024-01-{draw.randint(1, 28):02}'"
            choices += [f"day = {day}", f"day < {day} AND k < 900", f"k = {draw.randrange(30)}"]
        return draw.choice(choices)

    def new_rows(self, table: str, count: int, whole: bool) -> str:
        """A query that leaves out some added columns, unless it is to be `whole`."""
        first, salt = self.next_id[table], self.draw.randrange(1 << 30)
        self.next_id[table] += count
        values = {
            "id": "i",
            "day": f"DATE '2024-01-01' + (hash(i, {salt}) % {self.draw.choice([2, 28, 60])})::INT",
            "k": f"hash(i, {salt}, 'k') % {self.draw.choice([30, PARTNERS + 100])}",
        }
        listed = []
        for at, (name, kind) in enumerate(self.columns(table).items()):
            if whole or not name.startswith("n") or self.draw.random() < 0.6:
                value = TYPES[kind][0].format(f"(hash(i, {salt + at}) >> 8)::BIGINT")
                value = values.get(name, f"CASE WHEN hash(i, {at}) % 11 > 0 THEN {value} END")
                listed.append(f"({value})::{kind} AS {name}")
        return f"SELECT {', '.join(listed)} FROM range({first}, {first + count}) r(i)"

    # Steps

    def change(self, table: str, sql: str) -> None:
        self.record(table, sql)
        self.cluster.sql(sql, url=self.url())

    def load(self, table: str, count: int = 0, whole: bool = False, replacing: str = "") -> None:
        self.made += 1
        file, load_id = self.cluster.folder / f"{self.made}.parquet", f"load-{self.made}"
        count = count or self.draw.choice([1, 30, 500, 9000, 40_000] if table == "t" else [1, 30, 200])
        self.duckdb.execute(f"COPY ({self.new_rows(table, count, whole)}) TO '{file}'")
        deletion = f"DELETE FROM {table} WHERE {replacing}; " if replacing else ""
        self.record(table, f"{deletion}INSERT INTO {table} BY NAME FROM '{file}'", load_id)
        flags = ["--replace-where", replacing, "--allow-outside-range"] if replacing else []
        self.cluster.run("load", table, file, "--load-id", load_id, *LAYOUTS[table], *flags)

    def replace(self, table: str) -> None:
        self.load(table, replacing=self.condition(table))

    def insert(self, table: str) -> None:
        name, kind = self.draw.choice(list(self.free_columns(table).items()))
        values = {"id": str(self.next_id[table]), name: self.constant(kind)}
        values |= {"day": "DATE '2024-01-09'", "k": "5"} if table == "t" else {}
        self.next_id[table] += 1
        self.change(table, f"INSERT INTO {table} ({', '.join(values)}) VALUES ({', '.join(values.values())})")

    def delete(self, table: str) -> None:
        self.change(table, f"DELETE FROM {table} WHERE {self.condition(table)}")

    def update(self, table: str) -> None:
        name, kind = self.draw.choice(list(self.free_columns(table).items()))
        settings = [f"{name} = {self.constant(kind)}", f"{name} = NULL"]
        settings += [f"{name} = {name} + 1"] * 2 * (kind in NUMBERS)
        settings += ["day = day + 3", "k = k + 1", "id = -id - 1"] if table == "t" else []
        where = f" WHERE {self.condition(table)}" if self.draw.random() < 0.93 else ""
        self.change(table, f"UPDATE {table} SET {self.draw.choice(settings)}{where}")

    def update_from_partners(self, _: str) -> None:
        name, kind = self.draw.choice(list(self.free_columns("t").items()))
        partners = f"(SELECT id AS key FROM p WHERE {self.condition('p')}) s"
        self.cluster.sql(f"UPDATE t SET {name} = {(value := self.constant(kind))} FROM {partners} WHERE k = key")
        # An undo of one of p's loads does not change what this has found.
        keys = self.one(f"SELECT string_agg(key::TEXT, ',') FROM {partners}")
        if keys:
            self.record("t", f"UPDATE t SET {name} = {value} WHERE k IN ({keys})")

    def undo(self, table: str) -> None:
        loads = [entry for entry in self.entries if entry.table == table and entry.load_id][1:]
        if loads:
            load = self.draw.choice(loads[-3:])
            undo = self.cluster.run("undo", table, load.load_id, check=False)
            print("undo", load.load_id, undo.stderr.strip())
            assert undo.returncode == 0 or "cannot be undone" in undo.stderr, undo.stderr
            if undo.returncode == 0:
                self.entries.remove(load)
                for entry in self.entries:
                    if entry.table == table:
                        self.duckdb.execute(entry.sql)

    def alter(self, table: str) -> None:
        """An added column's name begins with n. The names are few, so that a dropped one soon comes again."""
        columns = self.free_columns(table)
        old, kind = self.draw.choice(list(columns)), self.draw.choice(list(TYPES))
        new = self.draw.choice([name for name in ["n1", "n2", "n3", "n4", "n5", "n6"] if name not in columns][:2])
        default = f" DEFAULT {self.constant(kind)}" if self.draw.random() < 0.7 else ""
        renamed = new if old.startswith("n") else old + "x"
        choices = [f"RENAME COLUMN {old} TO {renamed}"]
        choices += [f"ADD COLUMN {new} {kind}{default}"] * 2 * (len(columns) < 5)
        choices += [f"DROP COLUMN {old}"] * 2 * (len(columns) > 1)
        self.change(table, f"ALTER TABLE {table} {self.draw.choice(choices)}")

    def expire(self, _: str) -> None:
        days = self.draw.choice([25, 50])
        condition = f"day < DATE '{self.one('SELECT MAX(day) FROM t') or '2000-01-01'}' - {days}"
        if self.one(f"SELECT COUNT(*) FROM t WHERE {condition}"):
            self.cluster.sql(f"ALTER TABLE t SET (retention = '{days} days', max_gap = '100 years')")
            eventually(lambda: self.cluster.sql(f"SELECT COUNT(*) FROM t WHERE {condition}") == [[0]])
            self.cluster.sql("ALTER TABLE t SET (retention = NULL)")
            self.record("t", f"DELETE FROM t WHERE {condition}")

    def grow(self, _: str) -> None:
        self.partitions = min(2 * self.partitions, 16)
        print("grow", self.partitions)
        self.cluster.run("grow", self.partitions)

    def restart(self, _: str) -> None:
        print("restart")
        for name in self.cluster.nodes:
            self.cluster.kill(name)
        self.cluster.manage("up")

    def lose_worker(self, table: str) -> None:
        """The tables are changed while it is away. It may come back with an empty disk."""
        name, is_wiped = f"worker-{self.draw.randrange(4)}", self.draw.random() < 0.5
        print("lose", name, is_wiped)
        eventually(self.is_repaired)
        self.cluster.kill(name)
        if is_wiped:
            shutil.rmtree(self.cluster.nodes[name]["data_dir"])
        for _ in range(3):
            self.draw.choice([self.delete, self.update, self.replace, self.undo])(table)
            self.compare(table)
        self.cluster.start(name)

    def is_repaired(self) -> bool:
        upkeep = json.load(self.cluster.http("GET", "/v1/status"))["upkeep"]
        return bool(upkeep) and not upkeep["short_segments"]

    def move(self, _: str) -> None:
        """Goes on in a new cluster, from a backup."""
        print("move")
        backup = self.cluster.folder / "backup"
        self.cluster.run("backup", backup)
        self.cluster.down()
        self.cluster = self.new_cluster()
        self.cluster.run("restore", backup)

    def export(self, table: str) -> None:
        file = self.cluster.folder / "export.parquet"
        file.unlink(missing_ok=True)
        self.cluster.run("export", table, file)
        for one, other in [(table, f"'{file}'"), (f"'{file}'", table)]:
            assert not self.duckdb.execute(f"FROM {one} EXCEPT ALL FROM {other} LIMIT 5").fetchall()

    def step(self) -> None:
        rows = {self.load: 6, self.replace: 3, self.insert: 2, self.delete: 5, self.update: 7, self.undo: 6}
        rest = {self.update_from_partners: 1, self.alter: 3, self.export: 1, self.expire: 0.4, self.grow: 0.4}
        weights = rows | rest | {self.restart: 0.5, self.lose_worker: 0.6, self.move: 0.3}
        table = self.draw.choice("ttp")
        self.draw.choices(list(weights), list(weights.values()))[0](table)
        self.compare(table)

    # Questions

    def check(self, sql: str) -> None:
        without = self.draw.choice([[], [], ["estimates"], ["joined_columns"]])
        try:
            assert_same(self.cluster.sql(sql, url=self.url(), without=without), self.duckdb.execute(sql).fetchall())
        except AssertionError as error:
            raise AssertionError(f"{sql}, without {without}: {error}") from None

    def check_extremes(self, table: str, name: str) -> None:
        """The bounds of a MIN or a MAX are certain, so each must hold."""
        sql = f"SELECT MIN({name}), MAX({name}) FROM {table}"
        truths = self.duckdb.execute(sql).fetchall()[0]
        for update in self.cluster.updates(sql, url=self.url(), max_step=0.3):
            for cell, truth in zip(*(update.get("rows") or [[]])[:1], truths, strict=False):
                assert not isinstance(cell, dict) or truth is None or holds(cell, truth), (sql, cell, truth)

    def compare(self, table: str) -> None:
        def totals(alias: str) -> str:
            name, kind = self.draw.choice(list(self.free_columns(alias).items()))
            functions = ["COUNT", "MIN", "MAX"] + ["SUM"] * (kind in NUMBERS)
            return ", ".join(f"{function}({alias}.{name})" for function in functions)

        def key(alias: str) -> str:
            name, kind = self.draw.choice(list(self.free_columns(alias).items()))
            return f"{alias}.{name}" if kind not in NUMBERS else f"{alias}.{name} > {self.constant(kind)}"

        columns = self.columns(table)
        self.check(f"SELECT COUNT(*) FROM {table}")
        sums = [f"{'SUM' if kind in NUMBERS else 'MAX'}({name}), COUNT({name})" for name, kind in columns.items()]
        self.check(f"SELECT {', '.join(sums)} FROM {table}")
        self.check(f"SELECT * FROM {table} WHERE {self.condition(table)} ORDER BY id LIMIT 20")
        self.check(
            f"SELECT {key(table)}, COUNT(*), {totals(table)} FROM {table} WHERE {self.condition(table)} GROUP BY 1"
        )
        integers = [name for name, kind in self.columns("t").items() if kind in ["BIGINT", "INTEGER"]]
        join = f"t {self.draw.choice(['', 'LEFT '])}JOIN p ON t.{self.draw.choice(['k', *integers])} = p.id"
        self.check(f"SELECT {key('p')}, COUNT(*), {totals('t')}, {totals('p')} FROM {join} GROUP BY 1")
        self.check_extremes(table, self.draw.choice([name for name, kind in columns.items() if kind in NUMBERS]))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_table_is_what_its_history_makes_it(up, seed: int) -> None:
    trial = Trial(up, seed)
    for _ in range(STEPS):
        trial.step()
