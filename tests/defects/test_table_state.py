"""What RESTORE, UNDROP, undo, replacing, emptying, renaming and a backup do with each part of a table, against a model of docs/versions.md."""

import copy
import itertools
import json
import random
import re
from dataclasses import dataclass, field

import pytest
from harness import Refused

STEPS = 70
COLUMNS = "id BIGINT, day DATE, v BIGINT"


@dataclass
class Version:
    """The parts that a RESTORE brings back."""

    rows: set = field(default_factory=set)
    has_note: bool = False
    has_key: bool = False
    deleted_keys: set = field(default_factory=set)
    synced_files: set = field(default_factory=set)
    loads: set = field(default_factory=set)


@dataclass(eq=False)
class Table:
    owner: str
    now: Version = field(default_factory=Version)
    retention: str | None = None
    # By each id that is used: the words of its command, and whether the table then had a note.
    ids: dict = field(default_factory=dict)
    ids_ever: dict = field(default_factory=dict)
    # By each id of a statement: the name that it gave, and its text.
    statements: dict = field(default_factory=dict)


class History:
    def __init__(self, cluster, tokens, seed):
        self.cluster, self.tokens, self.dice = cluster, tokens, random.Random(seed)
        self.names = [f"{letter}{seed}" for letter in "abc"]
        self.folder = cluster.folder / f"seed-{seed}"
        (self.folder / "synced").mkdir(parents=True)
        self.tables, self.dropped, self.numbers = {}, {}, itertools.count(1)
        # For each snapshot, the table that each name meant, and its version.
        self.past, self.done = {}, []

    def sql(self, sql, **options):
        """The rows, or `None` if it is refused."""
        self.done.append(sql)
        try:
            last = self.cluster.last(sql, **options)
        except Refused:
            return None
        return last["rows"] if last["state"] == "exact" else None

    def must(self, sql, **options):
        self.done.append(sql)
        return self.cluster.sql(sql, **options)

    def run(self, *words, check=True):
        self.done.append(" ".join(map(str, words)))
        return self.cluster.run(*words, check=check)

    def file(self, table, number, version=1, op=None):
        cells = {"id": number, "day": "2026-01-01", "v": version}
        cells |= ({"note": 0} if table.now.has_note else {}) | ({"op": op} if op else {})
        file = self.folder / f"{next(self.numbers)}.csv"
        file.write_text(f"{','.join(cells)}\n{','.join(map(str, cells.values()))}\n")
        return file

    def step(self):
        name = self.dice.choice(self.names[: 2 if self.tables else 1] + list(self.tables))
        if name in self.tables:
            steps = [self.load, self.restore, self.repeat] * 3 + [self.undo, self.feed, self.insert] * 2
            steps += [self.replace_rows, self.truncate, self.replace, self.drop, self.rename]
            steps += [self.retain, self.alter, self.sync, self.back_up]
            self.dice.choice(steps)(name, self.tables[name])
        else:
            self.dice.choice([self.create, self.undrop, self.restore])(name, None)
        snapshot = self.cluster.last("SELECT 1")["snapshot"]
        self.past[snapshot] = {name: (table, copy.deepcopy(table.now)) for name, table in self.tables.items()}
        self.check(name)

    def create(self, name, _):
        owner = self.dice.choice(list(self.tokens))
        self.must(f"CREATE TABLE {name} ({COLUMNS}) WITH (time_column = day)", token=self.tokens[owner])
        self.tables[name] = Table(owner)

    def load(self, name, table, *flags):
        number = next(self.numbers)
        words = [self.file(table, number), "--load-id", f"load-{number}", *flags]
        self.run("load", name, *words)
        if flags:
            table.now = Version(has_note=table.now.has_note, has_key=table.now.has_key)
        table.now.rows.add(number)
        table.now.loads.add(number)
        table.ids[number] = table.ids_ever[number] = words, table.now.has_note
        return number

    def replace_rows(self, name, table):
        return self.load(name, table, "--replace")

    def repeat(self, name, table):
        """It never loads, and succeeds only if the rows are there."""
        if table.ids:
            number, (words, had_note) = self.dice.choice(list(table.ids.items()))
            again = self.run("load", name, *words, check=False)
            if number not in table.now.loads:
                assert again.returncode == 1, again.stdout
            elif had_note == table.now.has_note:
                assert again.returncode == 0, again.stderr

    def insert(self, name, table):
        """Those that came before are sent again, and change nothing."""
        for number, (given, sql) in table.statements.items():
            if given == name:
                self.must(sql, statement_id=f"{name}-{number}")
        number = next(self.numbers)
        sql = f"INSERT INTO {name} (id, day, v) VALUES ({number}, '2026-01-01', 1)"
        self.must(sql, statement_id=f"{name}-{number}")
        table.now.rows.add(number)
        table.statements[number] = name, sql

    def back_up(self, name, table):
        if free := [it for it in self.names if it not in self.tables]:
            self.run("backup", place := self.folder / "backup")
            self.run("restore", place, name, "--as", new := self.dice.choice(free))
            self.tables[new] = copy.deepcopy(table)
            self.tables[new].statements = {}

    def undo(self, name, table):
        before = copy.deepcopy(table.now)
        number = self.dice.choice([self.load, self.replace_rows])(name, table)
        snapshot = self.cluster.last("SELECT 1")["snapshot"]
        self.past[snapshot] = {name: (it, copy.deepcopy(it.now)) for name, it in self.tables.items()}
        self.run("undo", name, f"load-{number}")
        table.now = before
        del table.ids[number]

    def feed(self, name, table):
        """A key's deletion overtakes its insertion, which comes at a later step."""
        if not table.now.has_key:
            self.must(f"ALTER TABLE {name} ADD PRIMARY KEY (id)")
            table.now.has_key = True
            return
        key, flags = -self.dice.randint(1, 3), ["--version-column", "v", "--operation-column", "op"]
        if self.dice.random() < 0.5:
            self.run("load", name, self.file(table, key, 2, "d"), *flags)
            table.now.deleted_keys.add(key)
            table.now.rows.discard(key)
        else:
            self.run("load", name, self.file(table, key, 1, "c"), *flags)
            table.now.rows |= {key} - table.now.deleted_keys

    def sync(self, name, table):
        """It refuses a table that has files of another source."""
        if table.now.has_note or table.now.has_key or table.now.loads or table.now.rows - table.now.synced_files:
            return
        number = next(self.numbers)
        self.file(table, number).rename(self.folder / f"synced/{number}.csv")
        self.run("sync", name, self.folder / "synced")
        files = {int(file.stem) for file in (self.folder / "synced").iterdir()}
        table.now.rows |= files - table.now.synced_files
        table.now.synced_files = files

    def truncate(self, name, table):
        self.must(f"TRUNCATE {name}")
        table.now = Version(has_note=table.now.has_note, has_key=table.now.has_key)

    def alter(self, name, table):
        self.must(f"ALTER TABLE {name} " + ("DROP COLUMN note" if table.now.has_note else "ADD COLUMN note BIGINT"))
        table.now.has_note = not table.now.has_note

    def retain(self, name, table):
        table.retention = self.dice.choice([None, f"{next(self.numbers) + 1} years"])
        self.must(f"ALTER TABLE {name} SET (retention = {repr(table.retention) if table.retention else 'NULL'})")

    def replace(self, name, table):
        self.must(f"CREATE OR REPLACE TABLE {name} ({COLUMNS}) WITH (time_column = day)")
        self.dropped.setdefault(name, []).append(table)
        self.tables[name] = Table(table.owner)

    def drop(self, name, table):
        """Of the two loaders, only its owner may."""
        for user in sorted(self.tokens, key=lambda user: user == table.owner):
            assert (self.sql(f"DROP TABLE {name}", token=self.tokens[user]) is not None) == (user == table.owner)
        self.dropped.setdefault(name, []).append(self.tables.pop(name))

    def undrop(self, name, _):
        assert (self.sql(f"UNDROP TABLE {name}") is not None) == bool(self.dropped.get(name))
        if self.dropped.get(name):
            self.tables[name] = self.dropped[name].pop()

    def rename(self, name, _):
        if free := [it for it in self.names if it not in self.tables]:
            self.must(f"ALTER TABLE {name} RENAME TO {(new := self.dice.choice(free))}")
            self.tables[new] = self.tables.pop(name)

    def restore(self, name, present):
        if not (snapshots := [snapshot for snapshot, tables in self.past.items() if name in tables]):
            return
        snapshot = self.dice.choice(snapshots[-12:])
        table, version = self.past[snapshot][name]
        is_elsewhere = table is not present and table in self.tables.values()
        assert (self.sql(f"RESTORE TABLE {name} TO VERSION AS OF {snapshot}") is None) == is_elsewhere
        if is_elsewhere:
            return
        if present:
            table.retention = present.retention
        elif table.retention:
            # Its own may have ended with a successor, but it gets no other table's.
            assert self.retention_of(name) in (table.retention, None)
            table.retention = self.retention_of(name)
        for dropped in self.dropped.values():
            dropped[:] = [it for it in dropped if it is not table]
        if present not in (None, table):
            self.dropped.setdefault(name, []).append(present)
            table.owner, table.ids = present.owner, present.ids | table.ids
            table.statements |= present.statements
        table.ids |= {number: table.ids_ever[number] for number in version.loads}
        table.now, self.tables[name] = copy.deepcopy(version), table

    def rows_of(self, relation):
        rows = self.sql(f"SELECT * FROM {relation}")
        return rows and sorted((row[0], len(row) == 4) for row in rows)

    def retention_of(self, name):
        found = re.search(r"\d+ years", json.dumps(self.must(f"DESCRIBE {name}")))
        return found and found[0]

    def check(self, name):
        def wanted(version):
            return sorted((number, version.has_note) for number in version.rows)

        table = self.tables.get(name)
        assert self.rows_of(name) == (table and wanted(table.now))
        if table:
            described = json.dumps(self.must(f"DESCRIBE {name}"))
            assert self.retention_of(name) == table.retention
            assert ("primary key" in described.lower()) == table.now.has_key, described
        snapshot, tables = self.dice.choice(list(self.past.items()))
        for then, (_, version) in tables.items():
            assert self.rows_of(f"{then} AT (VERSION => {snapshot})") == wanted(version)


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --partitions 2")
    cluster.loaders = {user: cluster.issue(user, "loader") for user in ["ada", "bob"]}
    return cluster


@pytest.mark.parametrize("seed", range(8))
def test_each_part_of_a_table_fares_as_the_manual_says(cluster, seed):
    history = History(cluster, cluster.loaders, seed)
    try:
        for _ in range(STEPS):
            history.step()
    finally:
        print(*(it for it in history.done if not it.startswith(("SELECT", "DESCRIBE"))), history.done[-1], sep="\n")
