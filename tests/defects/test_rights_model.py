"""Seeded histories of grants, schemas, views, copies, renamings, versions and restores, against a model of who may read what.

A table is created with one row that no other has, its mark. Only a GRANT may show a mark to somebody new.
"""

import random
import re

import pytest
from test_clients_and_rights import ONE, attempt, user

READERS = ["ada", "bo", "cy"]
NAMES = ["a", "a_old", "b", "c"]


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.dice = cluster, random.Random(seed)
        self.tokens = {name: user(cluster, name) for name in READERS}
        # The grants on all tables, on each schema's, and on the names that have their own. None is for those that are not known.
        self.all, self.schemas, self.named = {"public"}, {"public": {"public"}}, {}
        # Each relation's identity outlasts its renamings.
        self.identities, self.views, self.backups, self.versions, self.steps = {}, set(), [], [], []

    def run(self, sql):
        is_done = attempt(self.cluster, sql) is not None
        self.steps.append(f"{sql}{'' if is_done else ' -- refused'}")
        return is_done

    def name(self, schema=None):
        schema = schema or self.dice.choice(list(self.schemas))
        return f"{schema}.{self.dice.choice(NAMES)}".removeprefix("public.")

    def existing(self):
        return self.dice.choice(sorted(self.identities) or ["a"])

    def readers(self):
        """Of each relation, as the cluster has them."""
        return {name: self.readers_of(name) for name in self.identities}

    def readers_of(self, name):
        return {who for who, token in self.tokens.items() if attempt(self.cluster, f"DESCRIBE {name}", token)}

    def granted(self, name):
        return self.named.get(name, self.schemas[schema_of(name)])

    def create(self, _):
        name, kind = self.name(), self.dice.choice(["TABLE", "TABLE", "VIEW"])
        if self.run(f"CREATE {kind} {name} AS SELECT {len(self.steps)} AS mark"):
            self.identities[name] = len(self.steps)
            (self.views.add if kind == "VIEW" else self.views.discard)(name)

    def create_schema(self, _):
        if self.run(f"CREATE SCHEMA {(schema := self.dice.choice(['s', 't']))}"):
            self.schemas[schema] = set(self.all)

    def drop(self, _):
        if self.run(f"DROP {'VIEW' if (name := self.existing()) in self.views else 'TABLE'} {name}"):
            del self.identities[name]

    def grant(self, _):
        who, gives = self.dice.choice([*READERS, "public", "public"]), self.dice.random() < 0.5
        schema, name = self.dice.choice(list(self.schemas)), self.name()
        on = self.dice.choice([name, name, f"ALL TABLES IN SCHEMA {schema}", "ALL TABLES"])
        assert self.run(f"GRANT SELECT ON {on} TO {who}" if gives else f"REVOKE SELECT ON {on} FROM {who}")
        if on == name:
            reached = [self.named.setdefault(name, set(self.schemas[schema_of(name)]))]
        elif on == "ALL TABLES":
            reached = [self.all, *self.schemas.values(), *self.named.values()]
        else:
            reached = [self.schemas[schema], *(own for it, own in self.named.items() if schema_of(it) == schema)]
        for grantees in reached:
            if grantees is not None:
                (grantees.add if gives else grantees.discard)(who)

    def arrive(self, name, identity, audience):
        """Rows have come to lie under this name, whose grants may have been narrowed for them."""
        assert self.readers_of(name) <= audience
        self.identities[name], self.named[name] = identity, None

    def copy(self, before):
        source, name = self.existing(), self.name()
        if self.run(f"CREATE TABLE {name} AS SELECT * FROM {source}"):
            self.views.discard(name)
            self.arrive(name, len(self.steps), before[source])

    def insert(self, before):
        source, name = self.existing(), self.existing()
        if self.run(f"INSERT INTO {name} SELECT * FROM {source} LIMIT 1"):
            assert before[name] <= before[source]

    def rename(self, before):
        old = self.existing()
        new, kind = self.name(schema_of(old)), "VIEW" if old in self.views else "TABLE"
        if new != old and self.run(f"ALTER {kind} {old} RENAME TO {new.split('.')[-1]}"):
            (self.views.add if kind == "VIEW" else self.views.discard)(new)
            self.arrive(new, self.identities.pop(old), before[old])

    def note_version(self, _):
        name = self.existing()
        self.versions.append((name, self.identities.get(name), self.cluster.last("SELECT 1")["snapshot"]))

    def copy_version(self, before):
        if self.versions:
            (source, identity, version), name = self.dice.choice(self.versions), self.name()
            if name != source and self.run(f"CREATE TABLE {name} AS SELECT * FROM {source} AT (VERSION => {version})"):
                self.views.discard(name)
                # What was dropped under the copy's own name could as well be undropped.
                present = [before[it] for it, own in self.identities.items() if own == identity]
                self.arrive(name, len(self.steps), present[0] if present else set(READERS))

    def go_back(self, before):
        name, identity, version = self.dice.choice(self.versions or [("a", None, 1)])
        if identity and self.identities.get(name) == identity:
            self.run(f"RESTORE TABLE {name} TO VERSION AS OF {version}")
            assert self.readers_of(name) == before[name]

    def back_up(self, before):
        version = re.search(r"snapshot (\d+)", self.cluster.run("backup", self.cluster.folder / "backup").stdout)[1]
        self.steps.append(f"backup {version}")
        self.backups += [(version, name, own, before[name]) for name, own in self.identities.items()]

    def restore(self, before):
        if self.backups:
            (version, source, identity, then), name = self.dice.choice(self.backups), self.name()
            words = [source, "--version", version, "--as", name]
            done = self.cluster.run("restore", self.cluster.folder / "backup", *words, check=False)
            self.steps.append(f"restore {words}: {done.stderr}")
            assert done.returncode == 0 or name in self.identities or "has no table" in done.stderr
            if done.returncode == 0:
                self.views.discard(name)
                present = [before[it] for it, own in self.identities.items() if own == identity]
                self.arrive(name, len(self.steps), then.intersection(*present))


def schema_of(name):
    return name.split(".")[0] if "." in name else "public"


STEPS = {
    History.create: 5,
    History.create_schema: 1,
    History.drop: 4,
    History.grant: 9,
    History.copy: 2,
    History.insert: 2,
    History.rename: 4,
    History.note_version: 1,
    History.copy_version: 1,
    History.go_back: 1,
    History.back_up: 1,
    History.restore: 3,
}


@pytest.mark.parametrize("seed", range(4))
def test_only_a_grant_gives_rows_a_reader_and_it_does_what_it_says(up, seed):
    history, readers = History(up(ONE), seed), {}
    try:
        for step in history.dice.choices(list(STEPS), list(STEPS.values()), k=150):
            before, identities = readers, dict(history.identities)
            step(history, before)
            readers = history.readers()
            for name, found in readers.items():
                if (granted := history.granted(name)) is not None:
                    assert found == (set(READERS) if "public" in granted else granted), name
                if step is not History.grant and identities.get(name) == history.identities[name]:
                    assert found == before[name], name
    except AssertionError:
        print("\n".join(history.steps))
        raise
