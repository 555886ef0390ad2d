"""Queries that list a few rows read little, and miss none."""

from collections.abc import Callable

import pytest
from harness import Cluster

ROWS = 1_200_000
COLUMNS = """i AS id, TIMESTAMP '2026-01-01' + to_seconds(hash(i) % (300 * 86400)) AS at, (hash(-i) % 5000)::INT AS lane,
    (hash(i + 1) % 900 / 4)::DECIMAL(9, 2) AS fee, NULLIF(i % 1000, 7) AS bay, 'n' || i % 77 AS note"""


@pytest.fixture(scope="module")
def cluster(module_up: Callable[[str], Cluster]) -> Cluster:
    """Both tables have deleted rows, and a small load."""
    cluster = module_up("--workers 3 --partitions 8 --layout fixed")
    for table, key in [("events", "id"), ("by_note", "note")]:
        cluster.load(table, f"SELECT {COLUMNS} FROM range({ROWS}) r(i)", f"--shard-key {key} --time-column at")
        cluster.both(f"DELETE FROM {table} WHERE \"at\" > '2026-10-27' OR id = 5")
        cluster.both(f"UPDATE {table} SET \"at\" = '2025-06-01', lane = 9999 WHERE id IN (6, 600)")
    return cluster


@pytest.mark.parametrize(
    ("table", "condition"),
    [
        *[("events", f"id = {key}") for key in (5, 6, 417, -1)],
        ("events", "lane >= 0 AND id = 418"),
        ("events", "id IN (6, 417)"),
        ("by_note", "note = 'n6' AND id < 500"),
    ],
)
def test_a_row_is_sought_in_its_partition(cluster: Cluster, table: str, condition: str) -> None:
    sql = f"SELECT * FROM {table} WHERE {condition}"
    cluster.check(sql)
    assert cluster.last(sql)["rows_read"] < ROWS / 3


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM events WHERE id = 417 OR lane = 9999",
        "SELECT * FROM events WHERE id = 417 UNION ALL SELECT * FROM events WHERE id = 9000",
        "SELECT * FROM events WHERE id + 1 = 417",
        "SELECT a.id, b.id FROM events a LEFT JOIN events b ON b.id = a.id + 1 WHERE a.id IN (4, 417)",
        "SELECT id FROM events WHERE id = 417.5 OR id = 3.0",
    ],
)
def test_rows_elsewhere_are_still_found(cluster: Cluster, sql: str) -> None:
    cluster.check(sql)


@pytest.mark.parametrize(("rows", "skipped"), [(0, 0), (100, 0), (10, 400_000), (160_000, 0), (10, ROWS)])
def test_a_limit_gives_as_many_rows_as_there_are(cluster: Cluster, rows: int, skipped: int) -> None:
    sql = f"SELECT id FROM events LIMIT {rows} OFFSET {skipped}"
    update = cluster.last(sql, max_rows=ROWS)
    assert len({id for (id,) in update["rows"]}) == len(cluster.duckdb.execute(sql).fetchall())
    assert update["rows_read"] < rows + skipped + ROWS / 4


@pytest.mark.parametrize("table", ["events", "by_note"])
@pytest.mark.parametrize(
    "rest",
    [
        'ORDER BY "at" DESC, id LIMIT 100',
        'ORDER BY "at", id LIMIT 5 OFFSET 1',
        'ORDER BY "at" DESC, id LIMIT 3 OFFSET 70000',
        "WHERE note = 'n3' AND fee > 200 ORDER BY \"at\" DESC, id LIMIT 40",
        'WHERE id < 0 OR lane = 9999 ORDER BY "at" DESC, id LIMIT 40',
        "WHERE lane % 2 = 2 ORDER BY id LIMIT 40",
        "ORDER BY lane DESC, id DESC LIMIT 300",
        "ORDER BY fee, id LIMIT 10",
        "ORDER BY bay NULLS FIRST, id LIMIT 10",
        "ORDER BY -lane, id LIMIT 10",
    ],
)
def test_the_first_rows_in_an_order_are_all_there(cluster: Cluster, table: str, rest: str) -> None:
    cluster.check(f"SELECT * FROM {table} {rest}", ordered=True)


def test_a_column_is_followed_through_its_aliases(cluster: Cluster) -> None:
    rows = "SELECT lane AS id, id AS lane, fee * 2 AS fee, note FROM events"
    for key in ["id", "lane", "fee"]:
        cluster.check(f"SELECT * FROM ({rows}) e ORDER BY {key} DESC, lane LIMIT 7", ordered=True)
    cluster.check("SELECT *, (SELECT MIN(id) FROM events) AS least FROM events ORDER BY id DESC LIMIT 2", ordered=True)
