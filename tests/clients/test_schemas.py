"""Schemas, search paths, and the tables that are one user's or one connection's own."""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import ballpark
import psycopg
import pyarrow.parquet
import pytest
import sqlalchemy
from conftest import Cluster, address, eventually
from test_access import flight, get

Connect = Callable[..., psycopg.Connection]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    cluster.manage("up", "--workers", "2")
    yield cluster
    cluster.manage("down")


@pytest.fixture
def connect(cluster: Cluster) -> Iterator[Connect]:
    with ExitStack() as stack:

        def as_user(user: str = "admin", autocommit: bool = True) -> psycopg.Connection:
            token = cluster.token if user == "admin" else cluster.tokens[user]
            db = psycopg.connect(address(cluster, token), autocommit=autocommit)
            stack.callback(db.close)
            return db

        yield as_user


def column(db: psycopg.Connection, sql: str) -> list[object]:
    return [row[0] for row in db.execute(sql)]


def run(db: psycopg.Connection, *statements: str) -> None:
    for sql in statements:
        db.execute(sql)


def refusal(db: psycopg.Connection, sql: str) -> str:
    with pytest.raises(psycopg.Error) as raised:
        db.execute(sql)
    return str(raised.value)


@pytest.fixture
def db(connect: Connect) -> psycopg.Connection:
    """An admin's connection, with a table `t` in each of two schemas."""
    db = connect()
    run(db, "CREATE SCHEMA s", "CREATE TABLE t AS SELECT 1 AS x", "CREATE TABLE ballpark.s.t AS SELECT 2 AS x")
    return db


def test_the_search_path_decides_what_a_name_means(db: psycopg.Connection) -> None:
    assert column(db, "SELECT p.x * 10 + s.t.x FROM public.t p, s.t") == [12]
    for sql in ("SELECT s.t.x FROM t, s.t", "SELECT x FROM s.t WHERE EXISTS (SELECT 1 FROM t WHERE x = s.t.x)"):
        assert "give one an alias" in refusal(db, sql)
    run(db, "SET search_path = missing, s")
    assert column(db, "SELECT current_schema()") == ["s"]
    assert column(db, "WITH t AS (SELECT x + 10 AS x FROM t), u AS (SELECT * FROM t) SELECT * FROM u") == [12]
    run(
        db,
        "INSERT INTO t VALUES (3), (4)",
        "UPDATE t SET x = t.x + 1",
        "DELETE FROM t WHERE x IN (SELECT x + 2 FROM public.t)",
        "MERGE INTO t USING public.t p ON t.x = p.x WHEN NOT MATCHED THEN INSERT VALUES (7)",
        "ALTER TABLE t ADD PRIMARY KEY (x)",
        "INSERT INTO t VALUES (7) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING",
        "ALTER TABLE t RENAME TO u",
    )
    assert column(db, "SELECT x FROM s.u ORDER BY 1") == [4, 5, 7]
    assert "no table s.t" in refusal(db, "SELECT * FROM t")
    run(db, "RESET search_path")
    assert column(db, "SELECT x FROM t") == [1]


def test_a_view_means_the_same_under_any_path(db: psycopg.Connection) -> None:
    run(db, "CREATE VIEW first AS SELECT * FROM t", "SET search_path = s, public")
    run(db, "CREATE VIEW public.second AS SELECT * FROM t")
    both = "SELECT a.x * 10 + b.x FROM first a, second b"
    assert column(db, both) == [12]
    run(db, "RESET search_path")
    assert column(db, both) == [12]


def test_a_name_with_a_dot_keeps_its_meaning(db: psycopg.Connection) -> None:
    run(db, 'CREATE TABLE "eu.sales" AS SELECT 5 AS x')
    assert "rename" in refusal(db, "CREATE SCHEMA eu")
    assert column(db, 'SELECT * FROM "eu.sales"') == [5]
    assert column(db, "SELECT schemaname FROM pg_tables WHERE tablename = 'eu.sales'") == ["public"]


def test_tools_list_each_schema(db: psycopg.Connection, cluster: Cluster) -> None:
    inspector = sqlalchemy.inspect(sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: db))
    run(db, "CREATE TABLE s.other (a INTEGER, b TEXT)")
    assert inspector.get_schema_names() == ["public", "s"]
    assert (inspector.get_table_names(), sorted(inspector.get_table_names("s"))) == (["t"], ["other", "t"])
    assert [it["name"] for it in inspector.get_columns("other", "s")] == ["a", "b"]
    run(db, "ALTER TABLE s.other ADD PRIMARY KEY (b, a)")
    keys = "SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 's.other'::regclass"
    assert db.execute(keys).fetchall() == [("other_pkey", "p", "PRIMARY KEY (b, a)")]
    with flight(cluster, cluster.token) as other:
        schemas = other.adbc_get_objects(depth="tables").read_all().to_pylist()[0]["catalog_db_schemas"]
    assert {it["db_schema_name"]: len(it["db_schema_tables"]) for it in schemas} == {"public": 1, "s": 2}
    run(db, "SET search_path = s")
    assert column(db, "SELECT nspname FROM pg_namespace WHERE nspname = ANY(current_schemas(false))") == ["s"]


def test_grants_on_a_schema_hold_for_its_tables_and_no_others(db: psycopg.Connection, connect: Connect) -> None:
    reader = connect("reader")
    run(db, "REVOKE SELECT ON ALL TABLES IN SCHEMA s FROM PUBLIC", "CREATE TABLE s.later (x INTEGER)")
    run(db, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC")
    assert column(reader, "SHOW TABLES") == ["t"]
    assert "may not read" in refusal(reader, "SELECT * FROM s.later")
    run(db, "GRANT USAGE ON SCHEMA s TO reader", "GRANT SELECT ON ALL TABLES IN SCHEMA s TO reader")
    assert "may not" in refusal(reader, "CREATE TABLE s.mine (x INTEGER)")
    run(db, "GRANT CREATE ON SCHEMA s TO reader")
    run(reader, "CREATE TABLE s.mine AS SELECT * FROM s.t", "DELETE FROM s.mine", "DROP TABLE s.mine")
    assert "may not" in refusal(reader, "DROP TABLE t")
    assert "CASCADE" in refusal(db, "DROP SCHEMA s")
    run(db, "DROP SCHEMA s CASCADE")
    assert column(reader, "SHOW TABLES") == ["t"]


def test_a_loader_drops_and_replaces_only_her_own(db: psycopg.Connection, connect: Connect, cluster: Cluster) -> None:
    loader = connect("loader")
    ballpark.Client(cluster.urls, cluster.tokens["loader"]).load("loaded", {"x": [1]})
    run(loader, "CREATE TABLE made (x INTEGER)", "CREATE OR REPLACE TABLE made AS SELECT 'a' AS y")
    run(loader, "DROP TABLE made", "DROP TABLE loaded")
    for sql in (
        "DROP TABLE t",
        "CREATE OR REPLACE TABLE t (y TEXT)",
        "CREATE OR REPLACE TABLE t AS SELECT 1",
        "DROP SCHEMA s CASCADE",
    ):
        assert "may not drop" in refusal(loader, sql)
    assert column(db, "SELECT x FROM t") == [1]


def test_a_table_that_is_being_replaced_is_always_whole(db: psycopg.Connection, connect: Connect) -> None:
    statements = ["CREATE OR REPLACE TABLE t AS SELECT x + 1 AS x FROM t"] * 10
    replacing, seen = threading.Thread(target=run, args=(connect(), *statements)), []
    replacing.start()
    while replacing.is_alive():
        seen.append(column(db, "SELECT x FROM t"))
    assert all(len(rows) == 1 for rows in seen) and seen == sorted(seen)
    refusal(db, "CREATE OR REPLACE TABLE t AS SELECT CAST(x || 'a' AS INTEGER) AS x FROM t")
    assert column(db, "SELECT x FROM t") == [11]


def test_others_learn_nothing_of_a_private_table(connect: Connect, cluster: Cluster) -> None:
    owner, other = connect("reader"), connect("loader")
    run(owner, "CREATE TABLE private.bids AS SELECT 1 AS x", "UPDATE private.bids SET x = 2")
    run(connect(), "GRANT ALL ON ALL TABLES TO PUBLIC")
    assert column(owner, "SELECT private.bids.x FROM private.bids") == [2]
    assert column(owner, "SHOW TABLES") == ["private.bids"]
    assert column(other, "SHOW TABLES") == column(other, "SELECT relname FROM pg_class") == []
    assert get(cluster, cluster.tokens["loader"], "/v1/status")["tables"] == []
    run(other, 'SET search_path = "private:reader", public')
    for statement in ("SELECT * FROM {}", "DESCRIBE {}", "DROP TABLE {}", "INSERT INTO {} VALUES (1)"):
        for name in ("bids", "private.bids", '"private:reader".bids', '"private:reader.bids"'):
            sql = statement.format(name)
            assert refusal(other, sql).replace("bids", "bidz") == refusal(other, sql.replace("bids", "bidz"))
    refusal(other, 'DROP SCHEMA "private:reader" CASCADE')
    run(owner, "DROP TABLE private.bids")


def test_private_tables_have_a_quota(connect: Connect, cluster: Cluster) -> None:
    run(connect(), "ALTER USER reader SET private_quota = '100kB'")
    client = ballpark.Client(cluster.urls, cluster.tokens["reader"])
    rows = {"x": [(at * 0x9E3779B97F4A7C15) % 2**63 for at in range(7000)]}
    client.load("private.first", rows)
    with pytest.raises(ballpark.Error, match="private_quota"):
        client.load("private.second", rows)
    reader = connect("reader")
    assert "private_quota" in refusal(reader, "CREATE TEMP TABLE second AS SELECT * FROM private.first")
    run(reader, "CREATE OR REPLACE TABLE private.first AS SELECT * FROM private.first", "DROP TABLE private.first")
    assert client.load("private.second", rows).rows == 7000


def test_no_change_overshoots_the_quota(connect: Connect, cluster: Cluster, tmp_path: Path) -> None:
    run(connect(), "ALTER USER reader SET private_quota = '100kB'")
    run(connect(), "CREATE TABLE many AS SELECT k, md5(k::TEXT) AS v FROM range(20000) r (k)")
    reader = connect("reader")
    run(reader, "CREATE TABLE private.t (k BIGINT PRIMARY KEY, v TEXT)", "INSERT INTO private.t VALUES (-1, 'a')")
    run(reader, "CREATE TABLE private.short AS SELECT k, 'a' AS v FROM many WHERE k < 5000")
    for sql in (
        "MERGE INTO private.t USING many m ON t.k = m.k WHEN NOT MATCHED THEN INSERT VALUES (m.k, m.v)",
        "INSERT INTO private.t SELECT * FROM many ON CONFLICT DO NOTHING",
        "UPDATE private.short SET v = md5(k::TEXT) || md5(k || v)",
    ):
        assert "private_quota" in refusal(reader, sql)
    cluster.run("export", "many", tmp_path / "many.parquet")
    upsert = ("load", "private.t", tmp_path / "many.parquet", "--upsert")
    assert "private_quota" in cluster.run(*upsert, check=False, BALLPARK_TOKEN=cluster.tokens["reader"])
    run(reader, "INSERT INTO private.t VALUES (-1, 'b') ON CONFLICT (k) DO UPDATE SET v = t.v || excluded.v")
    assert column(reader, "SELECT v FROM private.t") == ["ab"]


def test_a_load_that_misspells_its_schema_makes_no_public_table(db: psycopg.Connection, cluster: Cluster) -> None:
    loader = ballpark.Client(cluster.urls, cluster.tokens["loader"])
    for name in ("Private.bid", "other.private.bid", "S.bid", "ballpark.S.bid"):
        with pytest.raises(ballpark.Error, match=r"load into (private|s)\.bid"):
            loader.load(name, {"x": [1]})
    assert column(db, "SHOW TABLES") == ["s.t", "t"]
    for name in ("ballpark.private.bid", '"private"."bid"'):
        loader.load(name, {"x": [1]})
    assert column(db, "SHOW TABLES") == ["private:loader.bid", "s.t", "t"]


def test_a_table_that_is_hidden_is_replaced_only_by_its_full_name(db: psycopg.Connection) -> None:
    run(db, "CREATE TEMP TABLE t AS SELECT 8 AS x")
    assert "hides another" in refusal(db, "CREATE OR REPLACE TABLE t AS SELECT * FROM t")
    run(db, "CREATE OR REPLACE TABLE public.t AS SELECT x + 1 AS x FROM public.t")
    assert column(db, "SELECT own.x * 10 + shared.x FROM t own, public.t shared") == [82]


def test_a_temporary_table_is_its_connections_alone(db: psycopg.Connection, connect: Connect) -> None:
    first, second = connect("reader", autocommit=False), connect("reader")
    run(first, "CREATE TEMP TABLE t (x INTEGER)", "INSERT INTO t VALUES (8)")
    with first.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row([9])
    first.commit()
    run(first, "INSERT INTO t VALUES (10)", "CREATE TEMP TABLE undone (x INTEGER)")
    first.rollback()
    assert column(first, "SELECT x FROM t ORDER BY 1") == [8, 9]
    assert column(second, "SELECT x FROM t") == [1]
    assert column(second, "SHOW TABLES") == ["s.t", "t"] != column(db, "SHOW TABLES")
    first.close()
    eventually(lambda: column(db, "SHOW TABLES") == ["s.t", "t"])


def test_a_temporary_table_that_is_lost_does_not_uncover_a_shared_one(db: psycopg.Connection, connect: Connect) -> None:
    own = connect()
    run(own, "CREATE TEMP TABLE t (x INTEGER)")
    run(db, f'DROP TABLE "{column(db, "SHOW TABLES")[0]}"')
    assert "connect again" in refusal(own, "DELETE FROM t")
    assert "connect again" in refusal(own, "SELECT * FROM t")
    run(own, "INSERT INTO public.t SELECT * FROM public.t", "CREATE TEMP TABLE another (x INTEGER)")
    assert "connect again" in refusal(own, "SELECT * FROM t")


def test_temporary_tables_go_with_their_coordinator(db: psycopg.Connection, cluster: Cluster) -> None:
    run(db, "CREATE TEMP TABLE scratch AS SELECT 1 AS x", "CREATE TABLE private.kept AS SELECT 1 AS x")
    pid = cluster.pid("coordinator-0")
    os.kill(pid, signal.SIGKILL)
    cluster.manage("down")
    cluster.manage("up")
    eventually(lambda: [row[0] for row in cluster.sql("SHOW TABLES") if "private" in row[0]] == ["private.kept"])


def test_a_backup_keeps_schemas_and_whose_tables_are(
    db: psycopg.Connection, connect: Connect, cluster: Cluster, tmp_path: Path
) -> None:
    run(db, "CREATE VIEW s.v AS SELECT * FROM s.t", "REVOKE SELECT ON ALL TABLES IN SCHEMA s FROM PUBLIC")
    run(connect("reader"), "CREATE TABLE private.bids AS SELECT 3 AS x", "CREATE TEMP TABLE scratch (x INTEGER)")
    cluster.run("backup", tmp_path / "backup")
    restored = Cluster(tmp_path / "restored")
    restored.manage("up", "--workers", "2")
    try:
        restored.run("restore", tmp_path / "backup")
        assert restored.sql("SELECT * FROM s.v") == [[2]]
        assert not any("scratch" in row[0] for row in restored.sql("SHOW TABLES"))
        token = restored.tokens["reader"]
        assert [it["name"] for it in get(restored, token, "/v1/status")["tables"]] == ["private.bids", "t"]
        restored.run("export", "private.bids", tmp_path / "bids.parquet", BALLPARK_TOKEN=token)
        assert pyarrow.parquet.read_table(tmp_path / "bids.parquet").to_pydict() == {"x": [3]}
    finally:
        restored.manage("down")


def test_a_loader_drops_her_own_after_a_restore(connect: Connect, cluster: Cluster, tmp_path: Path) -> None:
    loader = connect("loader")
    run(loader, "CREATE TABLE made AS SELECT 1 AS x")
    cluster.run("backup", tmp_path / "backup")
    run(loader, "DROP TABLE made")
    cluster.run("restore", tmp_path / "backup")
    ballpark.Client(cluster.urls, cluster.tokens["loader"]).query("DROP TABLE made").exact()


def test_a_grant_on_a_schema_does_not_warn_of_a_missing_table(cluster: Cluster, table: str) -> None:
    cluster.sql(f"CREATE SCHEMA {table}")
    assert "there is no" not in str(cluster.sql(f"GRANT CREATE ON SCHEMA {table} TO loader"))
    cluster.sql(f"DROP SCHEMA {table}")


def test_a_subquery_finds_an_outer_table_in_a_schema_whatever_its_columns_are_called(connect: Connect) -> None:
    db = connect()
    run(db, "CREATE SCHEMA shop", "SET search_path = shop", "CREATE TABLE status AS SELECT 1 AS id")
    run(db, "CREATE TABLE orders AS SELECT 1 AS status", "CREATE TABLE visits AS SELECT 1 AS shop")
    for inner in ["orders WHERE orders.status", "visits WHERE visits.shop"]:
        assert column(db, f"SELECT id FROM status WHERE EXISTS (SELECT 1 FROM {inner} = status.id)") == [1]
    run(db, "CREATE TABLE public.t AS SELECT 7 AS n", "CREATE TABLE u AS SELECT 7 AS t")
    assert column(db, "SELECT n FROM public.t WHERE EXISTS (SELECT 1 FROM u WHERE u.t = t.n)") == [7]
