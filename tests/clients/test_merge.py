"""MERGE, ON CONFLICT, and UPDATE and DELETE with joins and subqueries. DuckDB is given each statement too."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ballpark
import psycopg
import pytest
from conftest import Cluster, address
from psycopg.errors import CardinalityViolation, InsufficientPrivilege, NotNullViolation, UniqueViolation
from test_corrections import Twins

ROWS = """SELECT i AS id, NULLIF(i % 500, 7) AS k, (i % 1000 / 8)::DECIMAL(12, 2) AS amount, 'n' || i % 9 AS note
          FROM range(600000) r(i)"""
SOURCE = "SELECT i * 97 AS id, NULLIF(i % 5, 0) AS k, 'it''s ' || i AS note FROM range(8000) r(i)"
STATEMENTS = [
    "UPDATE $t SET note = s.note, amount = amount + s.k FROM $t_s s WHERE s.id = $t.id",
    "UPDATE $t AS a SET (k, note) = (b.k, 'self') FROM $t b, $t_s s WHERE b.id = s.id AND a.id = b.id + 1 AND s.k = 1",
    "UPDATE $t SET amount = (SELECT max(k) FROM $t_s) WHERE id IN (SELECT id + 2 FROM $t_s WHERE k = 2)",
    "UPDATE $t SET k = (SELECT min(s.k) FROM $t_s s WHERE s.id = $t.id) WHERE id < 3000",
    "UPDATE $t SET id = -id - 1 WHERE id % 1000 = 3",
    "DELETE FROM $t USING $t_s s WHERE s.k = $t.k AND $t.id < 9000",
    "DELETE FROM $t WHERE k = 11 AND NOT EXISTS (SELECT 1 FROM $t_s s WHERE s.id = $t.id)",
    "DELETE FROM $t WHERE id NOT IN (SELECT k FROM $t_s)",
    """MERGE INTO $t t USING $t_s s ON t.id = s.id
       WHEN MATCHED AND s.k = 3 THEN DELETE
       WHEN MATCHED AND s.k > 1 THEN UPDATE SET amount = 12 / s.k, note = s.note
       WHEN NOT MATCHED AND k IS NOT NULL THEN INSERT (id, note) VALUES (id, note)""",
    """MERGE INTO $t USING (VALUES (5, 'five'), (9000000, 'new')) AS v (id, word) ON $t.id = v.id
       WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1, 2.5, word)
       WHEN MATCHED THEN UPDATE SET note = word
       WHEN NOT MATCHED BY SOURCE AND id % 5000 = 0 THEN UPDATE SET note = 'orphan'
       WHEN NOT MATCHED BY SOURCE AND k = 499 THEN DELETE""",
    "UPDATE $t SET note = 'sought' FROM (VALUES (4), (NULL), (499), (77777), (-4)) v (key) WHERE id = key",
    "UPDATE $t SET amount = 1 FROM (VALUES (4::SMALLINT), (NULL), (498)) v (key) WHERE k = key",
    "DELETE FROM $t USING (VALUES ('n3'), ('sought'), (NULL)) v (key) WHERE note = key AND id < 50000",
    "MERGE INTO $t USING $t_s ON $t.id = $t_s.id AND $t_s.k = 4 WHEN MATCHED THEN DELETE",
]


@pytest.fixture
def db(cluster: Cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(address(cluster), autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize("layout", ["", "id", "id --shard-key k", "id --shard-key note"])
def test_statements_do_what_duckdb_does(cluster: Cluster, table: str, tmp_path: Path, layout: str) -> None:
    twins, source = Twins(cluster, table, tmp_path), Twins(cluster, f"{table}_s", tmp_path)
    source.duckdb = twins.duckdb
    twins.load(ROWS, *(["--primary-key", *layout.split()] if layout else []))
    source.load(SOURCE)
    for sql in STATEMENTS:
        twins.change(sql)
        twins.check(
            "SELECT count(*), count(k), count(DISTINCT note), sum(id)::BIGINT, sum(amount * 100)::BIGINT FROM $t"
        )
    if layout:
        twins.duckdb.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
        twins.change("INSERT INTO $t (id, note) SELECT id + 1, note FROM $t_s ON CONFLICT DO NOTHING")
        twins.change("""INSERT INTO $t AS old (id, k, note) SELECT id + 3, k, note FROM $t_s ON CONFLICT (id)
                        DO UPDATE SET k = old.k + excluded.k, note = note || excluded.note WHERE excluded.k <> 2""")
    twins.compare()


def test_a_statement_that_contradicts_itself_changes_nothing(db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
    db.execute(f"INSERT INTO {table} VALUES (1, 1), (2, 2)")
    twice, merge = "(VALUES (1, 5), (1, 6)) AS s (id, v)", f"MERGE INTO {table} t USING"
    for refusal, sql in [
        (CardinalityViolation, f"UPDATE {table} t SET v = s.v FROM {twice} WHERE s.id = t.id"),
        (CardinalityViolation, f"{merge} {twice} ON s.id = t.id WHEN MATCHED THEN DELETE"),
        (CardinalityViolation, f"INSERT INTO {table} VALUES (3, 1), (3, 2) ON CONFLICT (id) DO UPDATE SET v = 0"),
        (UniqueViolation, f"{merge} {twice} ON s.v = t.id WHEN NOT MATCHED THEN INSERT VALUES (9, s.v)"),
        (UniqueViolation, f"UPDATE {table} SET id = 2 WHERE id = 1"),
        (NotNullViolation, f"UPDATE {table} SET id = NULL WHERE id = 1"),
        (NotNullViolation, f"INSERT INTO {table} (v) VALUES (1) ON CONFLICT DO NOTHING"),
        (psycopg.errors.SyntaxError, f"INSERT INTO {table} VALUES (1, 1) ON CONFLICT (v) DO NOTHING"),
        (
            psycopg.errors.FeatureNotSupported,
            f"INSERT INTO {table} VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET id = 2",
        ),
        (psycopg.errors.FeatureNotSupported, f"DELETE FROM {table} t USING {twice} WHERE s.id = t.id RETURNING t.v"),
    ]:
        with pytest.raises(refusal):
            db.execute(sql)
    assert db.execute(f"UPDATE {table} SET id = 3 - id").statusmessage == "UPDATE 2"
    done = db.execute(f"INSERT INTO {table} VALUES (%s, 7), (3, 8), (3, 9) ON CONFLICT DO NOTHING", [1])
    assert done.statusmessage == "INSERT 0 1"
    assert db.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [(1, 2), (2, 1), (3, 8)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_writers_on_two_coordinators_lose_no_update(cluster: Cluster, table: str, key: str) -> None:
    cluster.sql(f"CREATE TABLE {table} (id BIGINT {key}, n BIGINT)")
    merge = f"""MERGE INTO {table} t USING (SELECT $k AS id) s ON t.id = s.id
                WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)"""
    upsert = f"INSERT INTO {table} VALUES ($k, 1) ON CONFLICT (id) DO UPDATE SET n = {table}.n + 1"

    def count(writer: int) -> None:
        client = ballpark.Client(cluster.urls[writer % 2], cluster.token)
        for step in range(15):
            client.query((upsert if key and writer >= 3 else merge).replace("$k", str(step // 3))).exact()

    with ThreadPoolExecutor() as pool:
        list(pool.map(count, range(6)))
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[key, 18] for key in range(5)]


def test_a_writer_needs_each_privilege_and_reads_nothing_closed(
    cluster: Cluster, db: psycopg.Connection, table: str
) -> None:
    user, secret = f"feed_{table}", f"{table}_secret"
    db.execute(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
    db.execute(f"CREATE TABLE {secret} AS SELECT 1 AS id")
    db.execute(f"REVOKE SELECT ON {secret}, {table} FROM PUBLIC")
    db.execute(f"GRANT SELECT, INSERT, DELETE ON {table} TO {user}")
    merge = f"MERGE INTO {table} t USING (SELECT 1 AS id) s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (1, 1)"
    with psycopg.connect(address(cluster, cluster.issue(user, "--role", "reader")), autocommit=True) as feed:
        assert feed.execute(merge).statusmessage == "MERGE 1"
        for sql in [
            f"{merge} WHEN MATCHED THEN UPDATE SET v = 2",
            f"INSERT INTO {table} VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET v = 2",
            f"DELETE FROM {table} WHERE id IN (SELECT id FROM {secret})",
            f"DELETE FROM {table} USING {secret}",
        ]:
            with pytest.raises(InsufficientPrivilege):
                feed.execute(sql)
    assert db.execute(f"SELECT * FROM {table}").fetchall() == [(1, 1)]


def test_writers_by_key_go_on_while_columns_are_added(cluster: Cluster, db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table} (dropped TEXT, id BIGINT PRIMARY KEY, v BIGINT DEFAULT 7)")
    db.execute(f"INSERT INTO {table} (id) VALUES (-1), (-2)")
    db.execute(f"ALTER TABLE {table} DROP COLUMN dropped")

    def feed(upsert: bool) -> None:
        client = ballpark.Client(cluster.urls[upsert], cluster.token)
        for key in range(upsert, 60, 2):
            client.load(table, {"id": [key]}, upsert=upsert)

    with ThreadPoolExecutor() as pool:
        feeds = pool.map(feed, [False, True])
        for column in range(20):
            db.execute(f"ALTER TABLE {table} ADD COLUMN c{column} BIGINT DEFAULT {column}")
        list(feeds)
    db.execute(f"""MERGE INTO {table} t USING (VALUES (-1), (100)) s (id) ON s.id = t.id
                   WHEN MATCHED THEN UPDATE SET c1 = c19 + v WHEN NOT MATCHED THEN INSERT (id) VALUES (id)""")
    db.execute(f"""MERGE INTO {table} t USING (VALUES (-2)) s (id) ON s.id = t.id
                   WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND 1 = 0 THEN INSERT (id) VALUES (id)""")
    db.execute(f"INSERT INTO {table} (id) VALUES (0) ON CONFLICT (id) DO UPDATE SET c1 = c1 + excluded.c2")
    assert db.execute(f"SELECT count(*), sum(v), sum(c1) FROM {table}").fetchall() == [(62, 62 * 7, 62 + 25 + 2)]
