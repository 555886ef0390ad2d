"""A feed by key leaves its table like its source, beside a TRUNCATE, an undo, and deletions that lack a version."""

import json
from collections.abc import Callable
from pathlib import Path

import ballpark
import deltalake
import pyarrow as pa
import pytest
from harness import Cluster

BY_VERSION = {"primary_key": "id", "version_column": "version", "operation_column": "op"}
DEBEZIUM = ["--format", "debezium", "--primary-key", "id"]


@pytest.fixture(scope="module")
def cluster(module_up: Callable[[str], Cluster]) -> Cluster:
    return module_up("--workers 2")


def change(cluster: Cluster, table: str, key: int, version: int, operation: str, load_id: str | None = None) -> None:
    rows = {"id": [key], "version": [version], "op": [operation]}
    ballpark.Client(cluster.urls, cluster.token).load(table, rows, load_id=load_id, **BY_VERSION)


def replace(cluster: Cluster, table: str, load_id: str) -> None:
    cluster.run("load", table, "-", "--replace", "--load-id", load_id, input="id,version\n2,1\n")


def ids(cluster: Cluster, table: str) -> list[int]:
    return [key for (key,) in cluster.sql(f"SELECT id FROM {table} ORDER BY id")]


def test_sync_fills_a_truncated_copy_again(cluster: Cluster, tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"id": [1, 2]}))
    cluster.run("sync", "copied", tmp_path, "--primary-key", "id", "--follow-deletions")
    cluster.sql("TRUNCATE copied")
    cluster.run("sync", "copied", tmp_path, "--follow-deletions")
    assert ids(cluster, "copied") == [1, 2]


def test_only_truncate_forgets_files_and_only_once_and_until_it_is_undone(cluster: Cluster, tmp_path: Path) -> None:
    def synced() -> list[int]:
        cluster.run("sync", "filed", tmp_path)
        return ids(cluster, "filed")

    (tmp_path / "a.csv").write_text("id\n1\n2\n")
    assert synced() == [1, 2]
    cluster.sql("TRUNCATE filed", statement_id="slip")
    cluster.run("undo", "filed", "statement-slip")
    assert ids(cluster, "filed") == synced() == [1, 2]

    cluster.sql("DELETE FROM filed")
    assert synced() == []
    cluster.sql("TRUNCATE filed")
    assert synced() == [1, 2]

    cluster.sql("TRUNCATE filed", statement_id="nightly")
    assert synced() == [1, 2]
    cluster.sql("TRUNCATE filed", statement_id="nightly")
    assert ids(cluster, "filed") == synced() == [1, 2]


def test_a_load_that_is_sent_again_after_a_truncate_counts_once(cluster: Cluster) -> None:
    change(cluster, "repeated", 1, 1, "c", "first")
    cluster.sql("TRUNCATE repeated")
    change(cluster, "repeated", 1, 1, "c", "first")
    assert ids(cluster, "repeated") == []


def test_a_key_stays_deleted_when_a_replacement_is_undone(up: Callable[[str], Cluster]) -> None:
    cluster = up("--workers 2")
    change(cluster, "t", 1, 9, "d")
    replace(cluster, "t", "mistaken")
    cluster.run("undo", "t", "mistaken")
    cluster.kill("coordinator-0")
    cluster.manage("up")
    change(cluster, "t", 1, 8, "u")
    assert ids(cluster, "t") == []


def test_restored_tombstones_follow_a_renaming_and_can_be_undone_in_turn(cluster: Cluster) -> None:
    rows = {"id": [1, 3], "version": [5, 5], "op": ["d", "d"]}
    ballpark.Client(cluster.urls, cluster.token).load("before", rows, **BY_VERSION)
    change(cluster, "before", 3, 9, "d")
    change(cluster, "before", 4, 999, "d", "typo")
    replace(cluster, "before", "mistaken")
    cluster.sql("ALTER TABLE before RENAME TO renamed")
    cluster.run("undo", "renamed", "mistaken")
    cluster.run("undo", "renamed", "typo")
    assert cluster.sql('SELECT * FROM "renamed (deleted keys)" ORDER BY 1') == [[1, 5], [3, 9]]


@pytest.mark.parametrize("later", ["replacement", "deletion", "late_change"])
def test_a_load_that_went_by_the_lack_of_tombstones_is_undone_first(cluster: Cluster, later: str) -> None:
    change(cluster, later, 1, 9, "d")
    replace(cluster, later, "mistaken")
    if later == "replacement":
        replace(cluster, later, "later")
    else:
        change(cluster, later, 1, 8, "d" if later == "deletion" else "u", "later")
    assert "cannot be undone" in cluster.run("undo", later, "mistaken", check=False).stderr
    cluster.run("undo", later, "later")
    cluster.run("undo", later, "mistaken")
    change(cluster, later, 1, 8, "u")
    assert ids(cluster, later) == []


def record(operation: str, version: int | str, key: int = 1) -> str:
    return json.dumps({"op": operation, "before" if operation == "d" else "after": {"id": key, "v": version}}) + "\n"


def test_a_load_that_is_refused_leaves_no_deleted_key(cluster: Cluster) -> None:
    by_version = ["load", "refused", "-", *DEBEZIUM, "--version-column", "v"]
    cluster.run(*by_version, input=record("c", 5))
    assert cluster.run(*by_version, input=record("d", 9, key=2) + record("d", 0), check=False).returncode
    cluster.run(*by_version, input=record("c", 3, key=2))
    assert ids(cluster, "refused") == [1, 2]


@pytest.mark.parametrize(
    ("table", "version", "placeholder"),
    [("zero", 3, 0), ("one", 3, 1), ("hundred", 103, 100), ("epoch", "2026-03-01T10:00:00Z", "1970-01-01T00:00:00Z")],
)
def test_a_debezium_deletion_with_only_its_key_is_not_ignored(
    cluster: Cluster, table: str, version: int | str, placeholder: int | str
) -> None:
    by_version = ["load", table, "-", *DEBEZIUM, "--version-column", "v"]
    created, deleted = record("c", version), record("d", placeholder)
    assert "REPLICA IDENTITY FULL" in cluster.run(*by_version, input=created + deleted, check=False).stderr
    cluster.run(*by_version, input=created)
    for records in (deleted, deleted + record("c", placeholder)):
        assert "no --version-column" in cluster.run(*by_version, input=records, check=False).stderr
    cluster.run("load", table, "-", *DEBEZIUM, input=deleted)
    assert ids(cluster, table) == []

    # A row may really have that version.
    cluster.run(*by_version, input=record("c", placeholder))
    assert ids(cluster, table) == [1]
    cluster.run(*by_version, input=deleted)
    assert ids(cluster, table) == []


def test_a_late_deletion_is_passed_over_if_the_source_logs_whole_rows(cluster: Cluster) -> None:
    by_version = ["load", "whole", "-", *DEBEZIUM, "--version-column", "v"]
    made_again = record("c", 5) + record("d", 5) + record("c", 6)
    for records in (made_again, made_again):
        cluster.run(*by_version, input=records)
    assert "--whole-deletions" in cluster.run(*by_version, input=record("d", 5), check=False).stderr
    cluster.run(*by_version, "--whole-deletions", input=record("d", 5))
    assert ids(cluster, "whole") == [1]


BY_BAY = ["--format", "debezium", "--primary-key", "bay"]


def moves(transaction: int, *changes: tuple[int, str | None, str]) -> str:
    """Each is a row's id, the bay that it leaves, if any, and the one that it takes."""
    source = {"connector": "postgresql", "txId": transaction, "lsn": transaction}
    records = [
        {"op": "u" if old else "c", "before": old and {"id": row, "bay": old}, "after": {"id": row, "bay": new}}
        for row, old, new in changes
    ]
    return "".join(json.dumps({**it, "source": source}) + "\n" for it in records)


@pytest.mark.parametrize(("table", "flags"), [("bays", []), ("bays_by_lsn", ["--version-column", "source.lsn"])])
def test_an_exchange_of_keys_that_is_cut_in_two_loses_no_row(
    cluster: Cluster, tmp_path: Path, table: str, flags: list[str]
) -> None:
    def load(*sources: str | Path, records: str = "", check: bool = True) -> str:
        return cluster.run("load", table, *sources, *BY_BAY, *flags, input=records, check=check).stderr

    load("-", records=moves(1, (1, None, "A"), (2, None, "B")))
    first, second = moves(2, (1, "A", "B")), moves(2, (2, "B", "A"))
    (tmp_path / "1.json").write_text(first)
    (tmp_path / "2.json").write_text(second)
    assert "deferred constraint" in load(tmp_path / "1.json", tmp_path / "2.json", check=False)
    assert "deferred constraint" in load("-", records=first, check=False)
    assert cluster.sql(f"SELECT id, bay FROM {table} ORDER BY id") == [[1, "A"], [2, "B"]]
    # An earlier release let the first record in.
    cluster.sql(f"DELETE FROM {table} WHERE id = 2")
    load("-", records=first)
    assert "deferred constraint" in load("-", records=second, check=False)
    assert cluster.sql(f"SELECT id, bay FROM {table}") == [[1, "B"]]
    load("-", records=first + second)
    assert cluster.sql(f"SELECT id, bay FROM {table} ORDER BY id") == [[1, "B"], [2, "A"]]


@pytest.mark.parametrize(
    ("table", "changes"),
    [
        ("passed_once", [(1, "A", "B"), (1, "B", "C")]),
        ("passed_with_a_change", [(1, "A", "B"), (1, "B", "B"), (1, "B", "C")]),
        ("passed_by_a_new_row", [(3, None, "B"), (3, "B", "C")]),
        ("passed_twice", [(1, "A", "B"), (1, "B", "C"), (3, None, "B"), (3, "B", "D")]),
    ],
)
def test_a_row_that_passes_through_a_key_does_not_take_its_holder_along(
    cluster: Cluster, table: str, changes: list[tuple[int, str | None, str]]
) -> None:
    first, second = moves(1, (1, None, "A"), (2, None, "B")), moves(2, *changes)
    assert "source's primary key" in cluster.run("load", table, "-", *BY_BAY, input=first + second, check=False).stderr
    cluster.run("load", table, "-", *BY_BAY, input=first)
    assert "source's primary key" in cluster.run("load", table, "-", *BY_BAY, input=second, check=False).stderr
    assert cluster.sql(f"SELECT id, bay FROM {table} ORDER BY id") == [[1, "A"], [2, "B"]]


@pytest.mark.parametrize(
    ("table", "changes", "bays"),
    [
        ("by_a_free_key", [(1, "A", "X"), (2, "B", "A"), (1, "X", "B")], "BA"),
        ("after_its_holder", [(2, "B", "D"), (1, "A", "B"), (1, "B", "C")], "CD"),
        ("beside_its_holder", [(1, "A", "B"), (2, "B", "D"), (1, "B", "C")], "CD"),
        ("there_and_back", [(1, "A", "X"), (1, "X", "A")], "AB"),
    ],
)
def test_a_row_may_pass_through_a_key_that_no_other_keeps(
    cluster: Cluster, table: str, changes: list[tuple[int, str | None, str]], bays: str
) -> None:
    first, second = moves(1, (1, None, "A"), (2, None, "B")), moves(2, *changes)
    for name, loads in [(table, [first, second]), (f"{table}_at_once", [first + second])]:
        for records in loads:
            cluster.run("load", name, "-", *BY_BAY, input=records)
        assert cluster.sql(f"SELECT id, bay FROM {name} ORDER BY id") == [[1, bays[0]], [2, bays[1]]]
