"""A load erases nothing that it was not asked to: it is refused, with the cause."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster

Row = tuple[int, int] | None


@pytest.fixture(scope="module")
def cluster(module_up: Callable[[str], Cluster]) -> Cluster:
    return module_up("--workers 2")


def records(transaction: int, *changes: tuple[Row, Row]) -> str:
    """Each is a row before and after, as its key in the copy and its key in the source."""
    lines = []
    for old, new in changes:
        before, after = (row and {"id": row[0], "serial": row[1]} for row in (old, new))
        operation = "u" if old and new else "d" if old else "c"
        source = {"connector": "postgresql", "txId": transaction}
        lines.append(json.dumps({"op": operation, "before": before, "after": after, "source": source}) + "\n")
    return "".join(lines)


def feed(cluster: Cluster, table: str, text: str, *flags: str, check: bool = True) -> str:
    flags = ("--format", "debezium", "--primary-key", "id", *flags)
    return cluster.run("load", table, "-", *flags, input=text, check=check).stderr


@pytest.mark.parametrize(
    ("table", "changes"),
    [
        ("created", [(None, (1, 12))]),
        ("moved", [((2, 11), (1, 11))]),
        ("passed", [(None, (1, 12)), ((1, 12), None)]),
        ("or_displaced", [(None, (1, 12)), ((1, 10), None)]),
    ],
)
def test_a_newcomer_does_not_replace_a_row_that_may_stay(
    cluster: Cluster, table: str, changes: list[tuple[Row, Row]]
) -> None:
    first, second = records(1, (None, (1, 10)), (None, (2, 11))), records(2, *changes)
    assert "deferred constraint" in feed(cluster, table, first + second, check=False)
    feed(cluster, table, first)
    assert "deferred constraint" in feed(cluster, table, second, check=False)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[1, 10], [2, 11]]


def test_records_that_are_delivered_again_are_taken(cluster: Cluster) -> None:
    first, second = records(1, (None, (1, 10))), records(2, ((1, 10), (1, 11)), (None, (2, 20)), ((2, 20), (2, 21)))
    for text in first, first, second, second, first + second, first + second + first + second:
        feed(cluster, "again", text)
    assert cluster.sql("SELECT * FROM again ORDER BY id") == [[1, 11], [2, 21]]
    assert "Loaded 3 rows" in cluster.run("load", "again", "-", "--format", "debezium", input=second).stdout


@pytest.mark.parametrize(
    ("table", "text", "flags"), [("header", "id\n", []), ("filtered", "id\n5\n", ["--where", "id > 5"])]
)
def test_no_rows_do_not_replace_a_whole_table(cluster: Cluster, table: str, text: str, flags: list[str]) -> None:
    replace = ["load", table, "-", "--replace", *flags]
    cluster.sql(f"CREATE TABLE {table} AS SELECT CAST(1 AS BIGINT) AS id")
    assert "TRUNCATE" in cluster.run(*replace, input=text, check=False).stderr
    assert cluster.sql(f"SELECT id FROM {table}") == [[1]]
    assert [name for name, *_ in cluster.sql("SHOW TABLES") if name.startswith(table)] == [table]
    cluster.run("load", table, "-", "--replace-where", "id = 1", *flags, input=text)
    assert cluster.sql(f"SELECT id FROM {table}") == []
    cluster.run(*replace, input=text)


def test_sync_does_not_follow_a_file_that_has_lost_all_its_rows(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("id\n1\n")
    cluster.run("sync", "mirror", tmp_path)
    (tmp_path / "a.csv").write_text("id\n")
    assert cluster.run("sync", "mirror", tmp_path, "--follow-deletions", check=False).returncode
    assert cluster.sql("SELECT id FROM mirror") == [[1]]
