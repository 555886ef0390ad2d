"""The finer rules of docs/keys.md and of corrections, each as the documents state it."""

import json
from collections.abc import Iterator
from pathlib import Path

import ballpark
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster, address
from psycopg.errors import FeatureNotSupported, InsufficientPrivilege

BY_VERSION = {"primary_key": "id", "version_column": "version", "operation_column": "op"}


@pytest.fixture
def db(cluster: Cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(address(cluster), autocommit=True) as connection:
        yield connection


@pytest.fixture
def client(cluster: Cluster) -> ballpark.Client:
    return ballpark.Client(cluster.urls, cluster.token)


@pytest.mark.parametrize(
    "columns",
    ["id DOUBLE PRIMARY KEY", "id BIGINT, x REAL, PRIMARY KEY (id, x)", "id BIGINT UNIQUE", "id BIGINT CHECK (id > 0)"],
)
def test_a_constraint_that_would_not_be_kept_is_refused(db: psycopg.Connection, table: str, columns: str) -> None:
    with pytest.raises(psycopg.Error):
        db.execute(f"CREATE TABLE {table} ({columns})")
    assert table not in [name for name, *_ in db.execute("SHOW TABLES")]


def test_the_forms_that_are_refused_change_nothing(db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
    db.execute(f"INSERT INTO {table} VALUES (1, 1)")
    merge = f"MERGE INTO {table} t USING (SELECT 1 AS id) s ON s.id = t.id WHEN MATCHED"
    for sql in [
        f"WITH s AS (SELECT 1 AS id) DELETE FROM {table} WHERE id IN (SELECT id FROM s)",
        f"{merge} AND v = 1 THEN DO NOTHING WHEN MATCHED THEN DELETE",
        f"{merge} AND random() < 2 THEN DELETE",
        f"INSERT INTO {table} VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET v = (SELECT 5)",
    ]:
        with pytest.raises((FeatureNotSupported, psycopg.errors.SyntaxError)):
            db.execute(sql)
    assert db.execute(f"SELECT * FROM {table}").fetchall() == [(1, 1)]


def test_the_later_change_counts_among_equal_versions_and_without_any(
    cluster: Cluster, client: ballpark.Client, table: str
) -> None:
    def after(*changes: tuple[str, int, str]) -> list[list[str]]:
        rows = [{"id": 1, "op": op, "version": version, "v": value} for op, version, value in changes]
        client.load(table, pa.Table.from_pylist(rows), **BY_VERSION)
        return cluster.sql(f"SELECT v FROM {table}")

    assert after(("c", 5, "a"), ("u", 5, "b"), ("u", 4, "c")) == [["b"]]
    assert after(("u", 5, "d")) == [["d"]]
    with pytest.raises(ballpark.Error, match="_commit_version"):
        after(("update_postimage", 6, "e"), ("update_preimage", 7, "f"))
    assert cluster.sql(f"SELECT v FROM {table}") == [["d"]]
    assert after(("update_postimage", 6, "e")) == [["e"]]
    assert after(("u", 6, "g"), ("d", 6, "h")) == []
    assert after(("c", 6, "i")) == [["i"]]
    client.load(table, {"id": [1, 1], "version": [9, 2], "v": ["j", "k"]}, upsert=True)
    assert cluster.sql(f"SELECT * FROM {table}") == [[1, 2, "k"]]


def test_deleted_keys_have_the_readers_of_their_table_and_go_when_it_is_replaced(
    cluster: Cluster, client: ballpark.Client, db: psycopg.Connection, table: str, tmp_path: Path
) -> None:
    client.load(table, {"id": [1, 2], "version": [5, 5], "op": ["d", "c"]}, **BY_VERSION)
    user, keys = f"feed_{table}", f'"{table} (deleted keys)"'
    db.execute(f"REVOKE SELECT ON {table} FROM PUBLIC")
    with psycopg.connect(address(cluster, cluster.issue(user, "--role", "loader")), autocommit=True) as feed:
        with pytest.raises(InsufficientPrivilege):
            feed.execute(f"SELECT * FROM {keys}")
        db.execute(f"GRANT ALL ON {table} TO {user}")
        assert feed.execute(f"SELECT version FROM {keys}").fetchall() == [(5,)]
        for sql in [f"DELETE FROM {keys}", f"INSERT INTO {keys} SELECT * FROM {keys}"]:
            with pytest.raises(InsufficientPrivilege):
                feed.execute(sql)

    pq.write_table(pa.table({"id": [3], "version": [1]}), tmp_path / "anew.parquet")
    cluster.run("load", table, tmp_path / "anew.parquet", "--replace")
    client.load(table, {"id": [1], "version": [1], "op": ["c"]}, **BY_VERSION)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[1, 1], [3, 1]]


def test_sync_upserts_from_a_folder(cluster: Cluster, table: str, tmp_path: Path) -> None:
    flags = ["--primary-key", "id", "--version-column", "version", "--operation-column", "op"]
    for name, versions, ops in [("a", [2, 2, 2], "ccc"), ("b", [3, 1, 3], "uud")]:
        pq.write_table(pa.table({"id": [1, 2, 3], "version": versions, "op": list(ops)}), tmp_path / f"{name}.parquet")
        cluster.run("sync", table, tmp_path, *flags)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[1, 3], [2, 2]]


def test_debezium_messages_are_passed_over_and_a_missing_long_value_is_refused(cluster: Cluster, table: str) -> None:
    def load(*records: dict, check: bool = True) -> str:
        flags, lines = ["--format", "debezium", "--primary-key", "id"], "\n".join(map(json.dumps, records))
        return cluster.run("load", table, "-", *flags, input=lines, check=check)

    load({"op": "c", "after": {"id": 1, "note": "long"}}, {"op": "m", "message": {"prefix": "p", "content": "YQ=="}})
    lacking = {"op": "u", "after": {"id": 1, "note": "__debezium_unavailable_value"}}
    assert "REPLICA IDENTITY" in load(lacking, check=False)
    assert cluster.sql(f"SELECT * FROM {table}") == [[1, "long"]]


@pytest.mark.parametrize("change", ["ADD COLUMN w INTEGER", "DROP COLUMN v"])
def test_no_load_from_before_a_change_of_columns_is_undone(
    cluster: Cluster, client: ballpark.Client, table: str, change: str
) -> None:
    client.load(table, {"id": [1], "v": [1]})
    client.load(table, {"id": [2], "v": [2]}, load_id="second")
    cluster.sql(f"ALTER TABLE {table} {change}")
    cluster.run("undo", table, "second", check=False)
    assert cluster.sql(f"SELECT id FROM {table} ORDER BY id") == [[1], [2]]
