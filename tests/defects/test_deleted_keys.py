"""A table holds its deleted keys: they are made, changed and undone in its own entries, and no other table adopts them."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ballpark
import pytest
from harness import Cluster, Refused
from test_kept_and_restored import kill_after

BY_VERSION = {"primary_key": "id", "version_column": "version", "operation_column": "op"}
Change = tuple[int, int, str]


@pytest.fixture(scope="module")
def cluster(module_up: Callable[[str], Cluster]) -> Cluster:
    return module_up("--workers 2")


def feed(cluster: Cluster, table: str, *changes: Change, load_id: str | None = None, token: str | None = None) -> None:
    rows = {name: [it[at] for it in changes] for at, name in enumerate(["id", "version", "op"])}
    ballpark.Client(cluster.urls, token or cluster.token).load(table, rows, load_id=load_id, **BY_VERSION)


def rows(cluster: Cluster, table: str) -> dict[int, int]:
    return dict(cluster.sql(f'SELECT * FROM "{table}"'))


def names(cluster: Cluster, prefix: str) -> list[str]:
    return sorted(name for name, *_ in cluster.sql("SHOW TABLES") if prefix in name)


def refusal(cluster: Cluster, *command: str | Path, **options: str) -> str:
    done = cluster.run(*command, check=False, **options)
    assert done.returncode != 0, done.stdout
    return done.stderr


def test_a_load_that_is_refused_makes_no_table_and_no_deleted_keys(cluster: Cluster) -> None:
    token = cluster.issue("thrifty", "reader")
    cluster.sql("ALTER USER thrifty SET private_quota = '50KB'")
    keys = random.Random(1).sample(range(1 << 60), 20_000)
    for operation in "cd":
        with pytest.raises(ballpark.Error, match="private_quota"):
            feed(cluster, "private.large", *[(key, 1, operation) for key in keys], token=token)
        assert not [name for name, *_ in cluster.sql("SHOW TABLES", token=token) if "large" in name]


def test_loads_that_race_to_make_a_table_and_its_deleted_keys_all_count(cluster: Cluster) -> None:
    with ThreadPoolExecutor(6) as pool:
        for table in (f"raced_{n}" for n in range(5)):
            for load in [pool.submit(feed, cluster, table, (key, 1, "c"), (-key, 1, "d")) for key in range(1, 7)]:
                load.result()
            assert rows(cluster, table) == {key: 1 for key in range(1, 7)}
            assert rows(cluster, f"{table} (deleted keys)") == {-key: 1 for key in range(1, 7)}


def test_deleted_keys_that_wait_for_their_table_are_as_closed_as_it(cluster: Cluster, tmp_path: Path) -> None:
    feed(cluster, "secret", (1, 5, "d"), (2, 5, "c"))
    cluster.sql("REVOKE SELECT ON secret FROM PUBLIC")
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "secret", "--as", "waiting"]
    kill_after(b"deleted.*keys.*/load", cluster, *restore)
    (staged,) = names(cluster, "waiting")
    with pytest.raises(Refused, match="forbidden"):
        cluster.sql(f'SELECT * FROM "{staged}"', token=cluster.issue("curious"))
    cluster.run(*restore)
    assert (rows(cluster, "waiting"), rows(cluster, "waiting (deleted keys)")) == ({2: 5}, {1: 5})


def test_nothing_else_takes_the_name_of_deleted_keys(cluster: Cluster) -> None:
    feed(cluster, "named", (1, 1, "c"))
    cluster.sql("CREATE TABLE spare (key_1 BIGINT PRIMARY KEY, version BIGINT)")
    for name in "named (deleted keys)", "later (deleted keys)":
        for statement in f'CREATE TABLE "{name}" (x BIGINT)', f'ALTER TABLE spare RENAME TO "{name}"':
            assert "kept for the deleted keys" in refusal(cluster, "query", statement)
        assert "kept for the deleted keys" in refusal(cluster, "load", name, "-", input="key_1,version\n2,9\n")
    assert names(cluster, "named") == ["named"]


def test_each_change_of_the_deleted_keys_is_a_version_of_their_table(cluster: Cluster) -> None:
    keys, kept = "versioned (deleted keys)", []
    feed(cluster, "versioned", (1, 1, "c"))
    for change in [
        lambda: feed(cluster, "versioned", (8, 5, "d"), (9, 5, "d")),
        lambda: feed(cluster, "versioned", (9, 6, "d")),
        lambda: cluster.sql(f'DELETE FROM "{keys}" WHERE key_1 = 8'),
    ]:
        change()
        kept.append((cluster.last("SELECT * FROM versioned")["snapshot"], rows(cluster, keys)))
    cluster.sql(f'DROP TABLE "{keys}"')
    without = cluster.last("SELECT * FROM versioned")["snapshot"]
    for version, deleted in kept:
        cluster.sql(f"RESTORE TABLE versioned TO VERSION AS OF {version}")
        assert rows(cluster, keys) == deleted
    cluster.sql(f"RESTORE TABLE versioned TO VERSION AS OF {without}")
    assert names(cluster, "versioned") == ["versioned"]


def test_a_backup_gives_a_table_its_deleted_keys_and_no_other_table(cluster: Cluster, tmp_path: Path) -> None:
    feed(cluster, "saved", (1, 5, "d"), (2, 5, "c"))
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "saved", "--as", "saved_again")
    assert names(cluster, "saved_again") == ["saved_again", "saved_again (deleted keys)"]
    feed(cluster, "saved_again", (1, 4, "c"), (2, 6, "d"))
    assert (rows(cluster, "saved_again"), rows(cluster, "saved_again (deleted keys)")) == ({}, {1: 5, 2: 6})


@pytest.mark.parametrize(
    ("table", "action"), [("nothing", "NOTHING"), ("unless", "UPDATE SET version = 7 WHERE FALSE")]
)
def test_an_undo_loses_no_statement_that_its_rows_kept_out(cluster: Cluster, table: str, action: str) -> None:
    table = f"kept_out_{table}"
    feed(cluster, table, (1, 5, "c"), load_id="first")
    feed(cluster, table, (2, 999, "c"), load_id="wrong")
    feed(cluster, table, (3, 999, "c"), load_id="apart")
    cluster.sql(f"INSERT INTO {table} VALUES (2, 7) ON CONFLICT (id) DO {action}")
    assert "RESTORE" in refusal(cluster, "undo", table, "wrong")
    cluster.run("undo", table, "apart")
    assert rows(cluster, table) == {1: 5, 2: 999}


def test_a_load_that_was_passed_over_is_undone_first_and_sent_again(cluster: Cluster) -> None:
    feed(cluster, "resent", (1, 999, "c"), (2, 999, "d"), load_id="wrong")
    for _ in range(2):
        feed(cluster, "resent", (1, 7, "c"), (2, 7, "c"), load_id="right")
        if rows(cluster, "resent") == {1: 999}:
            assert "load right" in refusal(cluster, "undo", "resent", "wrong")
            for load_id in "right", "wrong":
                cluster.run("undo", "resent", load_id)
    assert rows(cluster, "resent") == {1: 7, 2: 7}


def test_an_undone_deletion_does_not_come_back_with_the_undo_of_a_truncate(cluster: Cluster) -> None:
    feed(cluster, "emptied", (1, 1, "c"))
    feed(cluster, "emptied", (9, 999, "d"), load_id="wrong")
    cluster.sql("TRUNCATE emptied", statement_id="slip")
    cluster.run("undo", "emptied", "wrong")
    cluster.run("undo", "emptied", "statement-slip", check=False)
    feed(cluster, "emptied", (9, 2, "c"))
    assert rows(cluster, "emptied")[9] == 2


@pytest.mark.parametrize("seed", range(4))
def test_a_feed_with_undos_is_the_feed_without_those_loads(cluster: Cluster, seed: int) -> None:
    table, chance, loads, undone = f"model_{seed}", random.Random(seed), {}, 0
    versions = chance.sample(range(1, 1000), 100)
    feed(cluster, table, (0, 1, "d"))
    for step in range(24):
        if step % 3 == 2:
            load_id = chance.choice(list(loads)[-3:])
            if cluster.run("undo", table, load_id, check=False).returncode == 0:
                del loads[load_id]
                undone += 1
        else:
            loads[str(step)] = [(key, versions.pop(), chance.choice("ccd")) for key in chance.sample(range(1, 13), 2)]
            feed(cluster, table, *loads[str(step)], load_id=str(step))
        changes = sorted((it for load in loads.values() for it in load), key=lambda it: it[1])
        latest = {key: (version, operation) for key, version, operation in changes}
        assert rows(cluster, table) == {key: version for key, (version, op) in latest.items() if op == "c"}
        deleted = {key: version for key, version, operation in changes if operation == "d"}
        assert rows(cluster, f"{table} (deleted keys)") == {0: 1, **deleted}
    assert undone > 0
