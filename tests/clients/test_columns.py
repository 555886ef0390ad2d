"""Adding and dropping columns, which rewrites nothing. DuckDB is given each statement too."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_corrections import Twins, events

DEFAULTS = {
    "flag": "BOOLEAN DEFAULT TRUE",
    "small": "SMALLINT DEFAULT -3",
    "ratio": "DOUBLE DEFAULT 0.1",
    "price": "DECIMAL(12, 2) DEFAULT 1 + 2.5",
    "wide": "DECIMAL(30, 4) DEFAULT 12345678901234567890.5",
    "due": "DATE DEFAULT DATE '2026-04-01'",
    "seen": "TIMESTAMP DEFAULT '2026-04-01 08:30:00.25'",
    "label": "VARCHAR DEFAULT 'it''s ''''odd'''",
    "blank": "VARCHAR DEFAULT ''",
    "unset": "INTEGER",
}


@pytest.fixture
def twins(cluster, table, tmp_path):
    twins = Twins(cluster, table, tmp_path)
    twins.load(events(0, 400_000), "--shard-key", "k", "--time-column", "day")
    twins.load(events(400_000, 400_100))
    return twins


def test_an_added_column_has_its_default_in_old_rows_and_in_those_that_leave_it_out(twins):
    for name, definition in DEFAULTS.items():
        twins.change(f"ALTER TABLE $t ADD COLUMN {name} {definition}")
    twins.change("INSERT INTO $t (id, k) VALUES (-1, 1)")
    twins.change("INSERT INTO $t (id, price, label, unset) VALUES (-2, NULL, 'own', 4)")
    twins.change("UPDATE $t SET price = price * 2, flag = NOT flag WHERE id % 1000 = 3")
    twins.compare()
    for condition in [
        "flag",
        "NOT flag",
        "small = -3",
        "price BETWEEN 3 AND 4",
        "price IS NULL",
        "due > '2026-04-01'",
        "label LIKE 'it%'",
        "label = 'own'",
        "blank = ''",
        "unset IS NULL",
        "unset < 9",
        "wide > 1 AND ratio < 1",
    ]:
        twins.check(f"SELECT COUNT(*), MAX(id) FROM $t WHERE {condition}")
        twins.check(f"SELECT id FROM $t WHERE {condition} ORDER BY 1 LIMIT 3")
    twins.check("SELECT label, flag, COUNT(unset), SUM(price * small)::DOUBLE FROM $t GROUP BY 1, 2 ORDER BY 1, 2")


def test_a_column_that_is_dropped_and_added_again_has_none_of_its_old_values(twins):
    by_note = "SELECT note, COUNT(*), MAX(k) FROM $t WHERE note <> 'n3' GROUP BY 1 ORDER BY 1"
    twins.check(by_note)
    for sql in [
        "DROP COLUMN id",
        "DROP COLUMN note",
        "ADD COLUMN note VARCHAR DEFAULT 'a'",
        "DROP COLUMN note",
        "ADD COLUMN note VARCHAR DEFAULT 'b'",
        "DROP COLUMN amount",
    ]:
        twins.change(f"ALTER TABLE $t {sql}")
        twins.compare()
        if "ADD" in sql:
            twins.check(by_note)
    twins.change("DELETE FROM $t WHERE k = 12")
    twins.load("SELECT i % 50 AS k, DATE '2030-01-01' AS day, 'c' AS note FROM range(300000) r(i)")
    twins.check(by_note)
    twins.compare()


def test_a_join_sees_the_columns_that_its_partner_has_at_the_time(twins, tmp_path):
    kinds = Twins(twins.cluster, f"{twins.name}_kinds", tmp_path)
    kinds.duckdb = twins.duckdb
    kinds.load("SELECT i AS spare, i AS k, i % 7 AS weight, i % 3 AS other FROM range(5000) r(i)")
    joined = "SELECT weight, COUNT(*), MAX(day)::VARCHAR FROM $t JOIN $t_kinds USING (k) GROUP BY 1 ORDER BY 1"
    twins.check(joined)
    for table, changes in [
        (kinds, ["DROP COLUMN weight", "RENAME COLUMN other TO weight"]),
        (kinds, ["DROP COLUMN spare"]),
        (twins, ["DROP COLUMN id"]),
        (kinds, ["DROP COLUMN weight", "ADD COLUMN weight BIGINT DEFAULT 9"]),
    ]:
        for change in changes:
            table.change(f"ALTER TABLE $t {change}")
        twins.check(joined)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("rows.csv", "id\n1\n2\n3\n"),
        ("rows.jsonl", '{"id": 1}\n{"id": 2}\n{"id": 3}\n'),
    ],
)
def test_a_file_may_leave_out_an_added_column_and_counts_once_if_sent_again(cluster, table, tmp_path, name, text):
    (file := tmp_path / name).write_text(text)
    cluster.run("load", table, file, "--load-id", "before")
    cluster.sql(f"ALTER TABLE {table} ADD COLUMN kind VARCHAR DEFAULT 'plain'")
    for load_id in ["before", "after", "after"]:
        cluster.run("load", table, file, "--load-id", load_id)
    assert cluster.sql(f"SELECT kind, COUNT(*) FROM {table} GROUP BY 1") == [["plain", 6]]


def test_json_that_says_null_does_not_get_the_default(cluster, table, tmp_path):
    cluster.sql(f"CREATE TABLE {table} (id BIGINT)")
    cluster.sql(f"ALTER TABLE {table} ADD COLUMN n INTEGER DEFAULT 7")
    for rows in [[{"id": 1}, {"id": 2, "n": None}, {"id": 3, "n": 1}, {"id": 4}], [{"id": 5, "n": None}]]:
        (file := tmp_path / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        cluster.run("load", table, file)
    assert cluster.sql(f"SELECT n FROM {table} ORDER BY id") == [[7], [None], [1], [7], [None]]


def test_a_feed_runs_on_while_columns_are_added(cluster, table, tmp_path):
    (file := tmp_path / "rows.csv").write_text("id\n1\n2\n")
    cluster.run("load", table, file)
    is_done = threading.Event()

    def feed(send):
        batches = 0
        while not is_done.is_set():
            send()
            batches += 1
        return batches

    sends = [lambda: cluster.run("load", table, file), lambda: cluster.sql(f"INSERT INTO {table} (id) VALUES (1), (2)")]
    with ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed, send) for send in 2 * sends]
        try:
            for number in range(20):
                cluster.sql(f"ALTER TABLE {table} ADD COLUMN c{number} INTEGER DEFAULT {number}")
        finally:
            is_done.set()
    rows = 2 + 2 * sum(feed.result() for feed in feeds)
    assert cluster.sql(f"SELECT COUNT(*), COUNT(c1), MIN(c19), MAX(c7) FROM {table}") == [[rows, rows, 19, 7]]


def test_a_default_that_is_no_constant_of_the_type_is_refused(twins):
    for definition, words in [
        ("TIMESTAMP DEFAULT now()", "constant"),
        ("DATE DEFAULT CURRENT_DATE", "constant"),
        ("BIGINT DEFAULT id", "constant"),
        ("INTEGER DEFAULT 'many'", "many"),
        (f"VARCHAR DEFAULT '{'x' * 300}'", "256 bytes"),
        ("INTEGER NOT NULL", "supported"),
    ]:
        assert words in twins.cluster.run("query", f"ALTER TABLE {twins.name} ADD COLUMN x {definition}", check=False)
    twins.compare()
