"""Drivers that ask for the types of a statement's parameters, or that send them with none."""

import asyncio
import json
import os
import subprocess
from collections.abc import Awaitable, Callable
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path

import asyncpg
import pyarrow as pa
import pytest
from conftest import KINDS, Cluster, address
from test_flight import connect

Reference = Callable[[str], list[tuple]]
NODE_MODULES = Path(__file__).parents[2] / ".tools/node/node_modules"


def in_a_pool(cluster: Cluster, work: Callable[[asyncpg.Pool], Awaitable[None]]) -> None:
    """A pool resets its connection after each call."""

    async def run() -> None:
        async with asyncpg.create_pool(address(cluster), min_size=1, max_size=1) as pool:
            await work(pool)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("rest", "values", "ids"),
    [
        ("WHERE price BETWEEN $1 AND $2", [Decimal("0.049"), 1], [2]),
        ("WHERE price >= $1", [Decimal("0.051")], []),
        ("WHERE price BETWEEN $1 AND $2", [0.049, 0.05], [2]),
        ("WHERE id >= $1", [2.1], [3]),
        ("WHERE id = 2 * $1", [1.5], [3]),
        ("WHERE id + $1 IN ($2, $3) ORDER BY id", [1, 2, 4], [1, 3]),
        ("WHERE id IN (SELECT id FROM kinds WHERE $1 < day)", [date(2020, 1, 1)], [1]),
        ("WHERE moment > $1::TIMESTAMPTZ", [datetime(2026, 4, 1, 9, tzinfo=timezone(timedelta(hours=2)))], [1]),
        ("WHERE moment > $1::DATE + $2::INTERVAL", [date(2026, 4, 1), timedelta(hours=8)], [1]),
        ("GROUP BY id HAVING SUM(small) < $1 AND COUNT(*) = $2", [0, 1], [1]),
        ("ORDER BY id LIMIT $1 OFFSET $2", [1, 2], [3]),
    ],
)
def test_asyncpg_passes_values_by_their_places(cluster: Cluster, rest: str, values: list, ids: list[int]) -> None:
    async def work(pool: asyncpg.Pool) -> None:
        assert [key for (key,) in await pool.fetch(f"SELECT id FROM kinds {rest}", *values)] == ids

    in_a_pool(cluster, work)


def test_asyncpg_finds_and_stores_every_type(cluster: Cluster, reference: Reference) -> None:
    async def work(pool: asyncpg.Pool) -> None:
        names, (first, second, nulls) = [name for name, *_ in reference("DESCRIBE kinds")], reference(KINDS)
        equal = [f"{name} = ${at}" for at, name in enumerate(names, 1)]
        await pool.execute("CREATE TABLE pooled AS SELECT * FROM kinds WHERE id = $1", -1)
        for row in (first, nulls):
            await pool.execute(f"INSERT INTO pooled VALUES ({', '.join(test.split()[-1] for test in equal)})", *row)
        assert await pool.fetch("SELECT * FROM pooled ORDER BY id") == [first, nulls]
        await pool.execute(f"UPDATE pooled SET {', '.join(equal)} WHERE id = $10", *second, 3)
        await pool.execute(f"DELETE FROM pooled WHERE {' AND '.join(equal)}", *first)
        assert await pool.fetch("SELECT * FROM pooled") == [second]
        await pool.execute("DROP TABLE pooled")

    in_a_pool(cluster, work)


def test_node_postgres_pages_by_parameters(cluster: Cluster) -> None:
    program = """
        const pool = new (require("pg").Pool)({connectionString: process.argv[1]});
        const page = (...values) => pool.query("SELECT id FROM kinds WHERE id > $1 ORDER BY id LIMIT $2 OFFSET $3", values)
            .then(({rows}) => rows.map(row => row.id), () => "refused");
        Promise.all([page(0, 2, 0), page(1, 5, 1), page(0, null, 1), page(0, 1.5, 0), page(0, -1, 0)])
            .then(pages => console.log(JSON.stringify(pages))).finally(() => pool.end());"""
    variables = {**os.environ, "NODE_PATH": str(NODE_MODULES)}
    pages = subprocess.check_output(["node", "--eval", program, address(cluster)], env=variables)
    assert json.loads(pages) == [[1, 2], [3], [2, 3], "refused", "refused"]


def test_a_prepared_statement_of_flight_sql_has_its_schemas(cluster: Cluster) -> None:
    sql = "SELECT label, price FROM kinds WHERE day > $1 AND label <> $2 LIMIT $3"
    with connect(cluster) as cursor:
        assert cursor.adbc_prepare(sql).types == [pa.date32(), pa.string(), pa.int64()]
        told = cursor.adbc_execute_schema(sql)
        answer = cursor.execute(sql, (date(2020, 1, 1), "", 5)).fetch_arrow_table()
        assert (answer.schema, answer.num_rows) == (told, 1)
        assert cursor.adbc_prepare("SELECT $1").types == [pa.null()]
        assert cursor.execute("SELECT $1", (7,)).fetchall() == [(7,)]


def test_a_series_of_instants_has_a_zone_outside_utc(cluster: Cluster) -> None:
    async def run() -> None:
        as_jdbc = {"DateStyle": "ISO", "TimeZone": "America/New_York"}
        async with asyncpg.create_pool(address(cluster), min_size=1, max_size=1, server_settings=as_jdbc) as pool:
            at = "TIMESTAMPTZ '2026-01-01 10:00:00+00'"
            assert (await pool.fetchval(f"SELECT * FROM generate_series({at}, {at}, INTERVAL '1 day')")).tzinfo

    asyncio.run(run())
