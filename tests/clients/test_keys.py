"""Primary keys, on every way in, and who may write."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ballpark
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster, address
from psycopg.errors import InsufficientPrivilege, NotNullViolation, UniqueViolation


@pytest.fixture
def db(cluster: Cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(address(cluster), autocommit=True) as connection:
        yield connection


def parquet(file: Path, ids: range | list[int | None], value: int = 0) -> Path:
    pq.write_table(pa.table({"id": pa.array(ids, pa.int64()), "v": [value] * len(ids)}), file)
    return file


def test_a_key_of_two_columns_is_enforced_on_statements(db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table} (v INTEGER, lane TEXT NOT NULL, day DATE, PRIMARY KEY (day, lane))")
    roles = [role for *_, role in db.execute(f"DESCRIBE {table}")]
    assert roles == [None, "primary key (2 of 2)", "primary key (1 of 2), shard key"]
    listed = f"""SELECT column_name FROM information_schema.table_constraints c
                 JOIN information_schema.key_column_usage k ON k.constraint_name = c.constraint_name
                 WHERE c.table_name = '{table}' AND constraint_type = 'PRIMARY KEY' ORDER BY ordinal_position"""
    assert db.execute(listed).fetchall() == [("day",), ("lane",)]
    db.execute(f"INSERT INTO {table} VALUES (1, 'a', '2026-01-01'), (2, 'b', '2026-01-01'), (3, 'a', '2026-01-02')")
    with pytest.raises(UniqueViolation, match=r"\(day, lane\) = \(2026-01-02, a\)"):
        db.execute(f"INSERT INTO {table} VALUES (4, 'c', '2026-01-01'), (5, 'a', '2026-01-02')")
    with pytest.raises(UniqueViolation):
        db.execute(f"INSERT INTO {table} VALUES (4, 'c', '2026-01-01'), (5, 'c', '2026-01-01')")
    with pytest.raises(NotNullViolation):
        db.execute(f"INSERT INTO {table} (v, lane) VALUES (4, 'c')")
    with pytest.raises(UniqueViolation), db.cursor().copy(f"COPY {table} FROM STDIN") as sink:
        sink.write("4\tb\t2026-01-01\n")
    db.execute(f"DELETE FROM {table} WHERE v = 1")
    db.execute(f"INSERT INTO {table} VALUES (6, 'a', '2026-01-01')")
    assert db.execute(f"SELECT v FROM {table} ORDER BY v").fetchall() == [(2,), (3,), (6,)]

    db.execute(f"ALTER TABLE {table} RENAME COLUMN lane TO route")
    with pytest.raises(psycopg.Error, match="primary key"):
        db.execute(f"ALTER TABLE {table} DROP COLUMN route")
    with pytest.raises(UniqueViolation):
        db.execute(f"INSERT INTO {table} VALUES (7, 'a', '2026-01-01')")
    assert db.execute(f"TRUNCATE {table}").statusmessage == "TRUNCATE TABLE"
    assert db.execute(f"INSERT INTO {table} VALUES (7, 'a', '2026-01-01')").rowcount == 1


def test_a_key_is_added_only_to_rows_that_keep_it(
    cluster: Cluster, db: psycopg.Connection, table: str, tmp_path: Path
) -> None:
    cluster.run("load", table, parquet(tmp_path / "many.parquet", range(600_000)))
    db.execute(f"INSERT INTO {table} VALUES (123456, 1), (NULL, 2)")
    for refusal, culprit in [(NotNullViolation, 2), (UniqueViolation, 1)]:
        with pytest.raises(refusal):
            db.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
        db.execute(f"DELETE FROM {table} WHERE v = {culprit}")
    db.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
    with pytest.raises(UniqueViolation):
        db.execute(f"INSERT INTO {table} VALUES (599999, 1)")
    db.execute(f"ALTER TABLE {table} DROP PRIMARY KEY")
    assert db.execute(f"INSERT INTO {table} VALUES (599999, 1)").rowcount == 1


def test_every_kind_of_load_keeps_the_key(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def file(name: str, ids: range | list[int | None], value: int = 0) -> Path:
        return parquet(tmp_path / f"{name}.parquet", ids, value)

    assert "two rows" in cluster.run("load", table, file("twice", [1, 1]), "--primary-key", "id", check=False)
    for _ in range(2):
        cluster.run("load", table, file("first", range(1_500_000)), "--primary-key", "id", "--load-id", "first")
    assert "(1499999) already" in cluster.run("load", table, file("over", range(1_499_999, 3_000_000)), check=False)
    assert "NULL" in cluster.run("load", table, file("null", [-1, None]), check=False)
    parts = [file("a", range(2_000_000, 2_400_000)), file("b", range(2_399_999, 2_800_000))]
    assert "(2399999)" in cluster.run("load", table, *parts, "--checkpoint-every", "1", check=False)
    low = file("low", range(10), 1)
    cluster.run("load", table, low, "--replace-where", "id < 100", "--load-id", "low")
    assert "already" in cluster.run(
        "load", table, low, "--replace-where", "id < 5", "--allow-outside-range", check=False
    )
    # The undo would bring back the row that had this key.
    cluster.sql(f"INSERT INTO {table} VALUES (50, 2)")
    assert "primary key" in cluster.run("undo", table, "low", check=False)
    assert cluster.sql(f"SELECT count(*), count(DISTINCT id), sum(v) FROM {table}") == [[1_499_911, 1_499_911, 12]]

    cluster.run("backup", tmp_path / "backup")
    cluster.sql(f"DROP TABLE {table}")
    cluster.run("restore", tmp_path / "backup", table)
    assert "already" in cluster.run("load", table, low, check=False)
    cluster.run("load", table, low, "--replace")
    assert cluster.sql(f"SELECT count(*) FROM {table}") == [[10]]


def test_of_writers_that_race_for_a_key_just_one_wins(cluster: Cluster, table: str) -> None:
    cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, writer BIGINT)")

    def race(writer: int) -> list[list[int]]:
        client, won = ballpark.Client(cluster.urls[writer % 2], cluster.token), []
        for key in range(25):
            try:
                client.load(table, {"id": [key], "writer": [writer]})
                won.append([key, writer])
            except ballpark.Error as error:
                assert error.code == "duplicate_key"
        return won

    with ThreadPoolExecutor() as pool:
        winners = sorted(row for won in pool.map(race, range(6)) for row in won)
    assert [key for key, _ in winners] == list(range(25))
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == winners


def test_a_grant_gives_just_the_privileges_that_it_names(
    cluster: Cluster, db: psycopg.Connection, table: str, tmp_path: Path
) -> None:
    db.execute(f"CREATE TABLE {table} (id BIGINT, v BIGINT)")
    user = f"feed_{table}"
    token = cluster.issue(user, "--role", "reader")
    statements = {
        "INSERT": f"INSERT INTO {table} VALUES (1, 1)",
        "UPDATE": f"UPDATE {table} SET v = 2",
        "DELETE": f"TRUNCATE {table}",
    }
    with psycopg.connect(address(cluster, token), autocommit=True) as feed:

        def allowed() -> list[str]:
            done = []
            for privilege, sql in statements.items():
                try:
                    feed.execute(sql)
                    done.append(privilege)
                except InsufficientPrivilege:
                    pass
                told = feed.execute(f"SELECT has_table_privilege('{table}', '{privilege}')").fetchone()
                assert told == (privilege in done,)
            return done

        assert allowed() == []
        for privilege in statements:
            db.execute(f"GRANT {privilege} ON {table} TO {user}")
            assert allowed() == [privilege]
            db.execute(f"REVOKE {privilege} ON {table} FROM {user}")
        db.execute(f"GRANT INSERT, UPDATE, DELETE ON {table} TO {user}")
        assert (table, "UPDATE", user) in db.execute("SHOW WRITE GRANTS").fetchall()
        for sql in [
            f"DROP TABLE {table}",
            f"ALTER TABLE {table} ADD COLUMN w INTEGER",
            f"ALTER TABLE {table} ADD PRIMARY KEY (id)",
        ]:
            with pytest.raises(InsufficientPrivilege):
                feed.execute(sql)
        rows = parquet(tmp_path / "rows.parquet", range(5))
        cluster.run("load", table, rows, "--replace-where", "id < 5", BALLPARK_TOKEN=token)
        assert "may not" in cluster.run("load", f"{table}_other", rows, BALLPARK_TOKEN=token, check=False)

        # A count or a duplicate key would tell of rows that are closed to them.
        db.execute(f"REVOKE SELECT ON {table} FROM PUBLIC")
        assert allowed() == []
        db.execute(f"GRANT SELECT ON {table} TO {user}")
        assert allowed() == list(statements)
        db.execute(f"REVOKE ALL ON {table} FROM {user}")
        assert allowed() == []


def test_the_keyword_default_gives_a_column_its_default(db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, note TEXT DEFAULT 'it''s', \"default\" INTEGER)")
    db.execute(f"INSERT INTO {table} VALUES (1, DEFAULT, DEFAULT), (2, 'x', 2), (3, 'x', 3), (4, 'x', 4)")
    db.execute(f'UPDATE {table} SET note = DEFAULT, "default" = "default" WHERE id = 2')
    db.execute(f"INSERT INTO {table} (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET note = default")
    db.execute(f"""MERGE INTO {table} t USING (VALUES (4), (5)) s (id) ON s.id = t.id
                   WHEN MATCHED THEN UPDATE SET note = DEFAULT
                   WHEN NOT MATCHED THEN INSERT VALUES (s.id, DEFAULT, DEFAULT)""")
    rows = db.execute(f'SELECT note, "default" FROM {table} ORDER BY id').fetchall()
    assert rows == [("it's", number) for number in (None, 2, 3, 4, None)]


def test_the_condition_of_a_replacement_tells_of_no_other_table(cluster: Cluster, table: str, tmp_path: Path) -> None:
    file = parquet(tmp_path / "rows.parquet", range(3))
    cluster.run("load", table, file, "--primary-key", "id")
    for subquery in ["SELECT amont FROM sales", "SELECT 1"]:
        said = cluster.run("load", table, file, "--replace-where", f"id IN ({subquery})", check=False)
        assert "cannot have a subquery" in said
