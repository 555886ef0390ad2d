"""What the first fixes of some bugs left. Each test first passes its control."""

import asyncio
import json
from contextlib import suppress

import asyncpg
import pytest
from adbc_driver_flightsql import dbapi
from test_clients_and_rights import ONE, address, attempt, run
from test_connectors import control
from test_restores_of_forgotten_tables import cluster, drop_and_forget, is_read_once_restored  # noqa: F401
from test_taking_back import ROWS, feed

BY_VERSION = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N01: a higher version replaces the row")


@pytest.mark.parametrize(
    "more", [(), pytest.param(("--version-column", "serial"), marks=BY_VERSION)], ids=["plain", "versioned"]
)
def test_N01_a_feed_with_no_transaction_ids_loses_no_row(up, more):
    def rows_after(source, *more):
        copy = up(ONE)
        newcomer = {"id": 1, "serial": 11}
        for op, before, after in ("c", None, {"id": 1, "serial": 10}), ("c", None, newcomer), ("d", newcomer, None):
            line = json.dumps({"op": op, "before": before, "after": after, "source": source(after or before)})
            flags = ("--format", "debezium", "--primary-key", "id", "--whole-deletions", *more)
            if feed(copy, [line], *flags, suffix="json", check=False).returncode != 0:
                break
        return copy.sql(ROWS)

    control(rows_after(lambda row: {"connector": "postgresql", "txId": row["serial"]}) == [[1, 10]])
    assert rows_after(lambda _: {"connector": "postgresql"}, *more) == [[1, 10]]


def test_KB19_sync_does_not_double_a_copy_that_lacks_the_early_rows(up, tmp_path):
    copies, folder = up(ONE), tmp_path / "files"
    folder.mkdir()
    (folder / "a.csv").write_text("\n".join(["id", *map(str, range(1000)), ""]))

    def has_no_row_twice(table, kept):
        copies.run("sync", table, folder)
        copies.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table} WHERE {kept}")
        copies.run("sync", table, folder, check=False)
        return copies.sql(f"SELECT COUNT(*) - COUNT(DISTINCT id) FROM {table}") == [[0]]

    control(has_no_row_twice("early", "id < 10"))
    assert has_no_row_twice("late", "id BETWEEN 770 AND 772")


def test_PC10_executemany_of_an_empty_iterator_inserts_nothing(up):
    target = up(ONE)
    target.sql("CREATE TABLE t (id BIGINT)")
    options = {"adbc.flight.sql.authorization_header": f"Bearer {target.token}"}
    url = target.urls[0].replace("http", "grpc")
    with dbapi.connect(url, autocommit=True, db_kwargs=options) as db, db.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES (1)")
        control(target.sql(ROWS) == [[1]])
        with suppress(db.Error):
            cursor.executemany("INSERT INTO t VALUES (2)", iter([]))
    assert target.sql(ROWS) == [[1]]


def test_a_restore_is_not_closed_by_an_unrelated_table(cluster):  # noqa: F811
    cluster.sql("CREATE TABLE lanes AS SELECT 1 AS id")
    cluster.run("backup", cluster.backup)
    drop_and_forget(cluster, "lanes")
    control(is_read_once_restored(cluster, "lanes", "before"))
    run(cluster, "CREATE TABLE pay AS SELECT 9000 AS amount", "REVOKE SELECT ON pay FROM PUBLIC")
    assert is_read_once_restored(cluster, "lanes", "after")


def test_asyncpg_restores_to_a_version_that_is_a_parameter(up):
    target = up(ONE)
    target.sql("CREATE TABLE t AS SELECT 1 AS id")
    version = target.last(ROWS)["snapshot"]

    async def restores(to, *parameters):
        target.sql("DELETE FROM t")
        db = await asyncpg.connect(address(target))
        with suppress(asyncpg.PostgresError, asyncpg.InterfaceError):
            await db.execute(f"RESTORE TABLE t TO VERSION AS OF {to}", *parameters)
        await db.close()
        return attempt(target, ROWS) == [[1]]

    control(asyncio.run(restores(version)))
    assert asyncio.run(restores("$1", version))
