"""Intervals cover where rows were picked or numbered in the order in which they are stored."""

import pytest
from estimates import assert_stated
from test_intervals import SMALL, stop, uniform

SHARDING = {
    "unique_key": "--shard-key id",
    "small_keys": "--shard-key batch",
    "hot_keys": "--shard-key carrier",
    "no_key": "",
}


def load_shipments(cluster, rows, sharding="unique_key"):
    columns = f"i AS id, i // 2 AS batch, (i % 2)::INT AS carrier, (400 + 200 * {uniform(1)})::INT AS revenue"
    cluster.load("shipments", f"SELECT {columns} FROM range({rows}) AS rows(i)", SHARDING[sharding])


def export(cluster, table):
    """Gives DuckDB the rows of a table that the cluster made, and returns their file."""
    file = cluster.folder / f"{table}-exported.parquet"
    cluster.run("export", table, file)
    cluster.duckdb.execute(f"CREATE OR REPLACE TABLE {table} AS FROM '{file}'")
    return file


def first_ids(cluster, count):
    return tuple(int(id) for (id,) in cluster.sql(f"SELECT id FROM shipments LIMIT {count}"))


def assert_rebate_covers(cluster, is_rebated, rows):
    sql = f"SELECT AVG(CASE WHEN {is_rebated} THEN 0.1 ELSE 1 END * revenue) FROM {rows}"
    assert_stated(cluster, sql, 50, moment=stop, until=0.01)


@pytest.mark.parametrize("sharding", SHARDING)
def test_ids_that_a_limit_picked_and_a_join_finds_again(up, sharding):
    cluster = up(SMALL)
    load_shipments(cluster, 2_000_000, sharding)
    cluster.sql("CREATE TABLE pilot AS SELECT id FROM shipments LIMIT 10000")
    cluster.sql("CREATE TABLE aligned WITH (shard_key = id) AS SELECT id FROM pilot")
    for table in ("pilot", "aligned"):
        export(cluster, table)
        assert_rebate_covers(cluster, "p.id IS NOT NULL", f"shipments s LEFT JOIN {table} p ON p.id = s.id")


def test_rows_that_were_numbered(up):
    cluster = up(SMALL)
    load_shipments(cluster, 2_000_000)
    cluster.sql("CREATE TABLE numbered WITH (shard_key = id) AS SELECT *, row_number() OVER () AS line FROM shipments")
    export(cluster, "numbered")
    cluster.load(
        "reloaded", f"SELECT *, row_number() OVER () AS line FROM '{export(cluster, 'shipments')}'", "--shard-key id"
    )
    for table in ("numbered", "reloaded"):
        assert_rebate_covers(cluster, "line <= 10000", table)
    for measure in (
        "COUNT(*) FILTER (WHERE line <= 100)",
        "COUNT(DISTINCT id) FILTER (WHERE line <= 10000)",
        "QUANTILE_CONT(line, 0.003)",
    ):
        assert_stated(cluster, f"SELECT {measure} FROM reloaded", 100)


def test_a_large_table_with_a_key(up):
    cluster = up(SMALL)
    cluster.load(
        "shipments",
        "SELECT i::INT AS id, (400 + i % 200)::INT AS revenue, (400 + (i + 1) % 200)::INT AS billed "
        "FROM range(17000000) AS rows(i)",
        "--shard-key id",
    )
    cluster.sql("CREATE TABLE pilot AS SELECT id FROM shipments LIMIT 60000")
    cluster.sql("CREATE TABLE aligned WITH (shard_key = id) AS SELECT id FROM pilot")
    for table in ("pilot", "aligned"):
        export(cluster, table)
        assert_rebate_covers(cluster, "p.id IS NOT NULL", f"shipments s LEFT JOIN {table} p ON p.id = s.id")
    batch = first_ids(cluster, 10000)
    assert_stated(cluster, f"SELECT COUNT(*) FILTER (WHERE id IN {batch[:1000]}) FROM shipments", 20)
    # Neither column shows this backfill by itself.
    cluster.both(f"UPDATE shipments SET billed = revenue WHERE id IN {batch}")
    for measure in ("COUNT(*)", "COUNT(DISTINCT id)"):
        assert_stated(cluster, f"SELECT {measure} FILTER (WHERE billed = revenue) FROM shipments", 200)
    for change in ("UPDATE shipments SET revenue = 400", "DELETE FROM shipments"):
        cluster.both(f"{change} WHERE id IN {batch}")
        assert_stated(cluster, "SELECT COUNT(*) FROM shipments WHERE revenue = 400", 30)


def test_a_backfill_of_the_ids_of_a_limit(up):
    cluster = up(SMALL)
    load_shipments(cluster, 2_000_000)
    cluster.both(f"UPDATE shipments SET revenue = 400 WHERE id IN {first_ids(cluster, 10000)}")
    assert_stated(cluster, "SELECT COUNT(*) FROM shipments WHERE revenue = 400", 100)


def test_a_large_table_with_no_key(up):
    cluster = up(SMALL)
    columns = "i::INT AS id, 0::INT AS flag, (i % 5000)::INT AS depot, (i // 5000)::INT AS trip, epoch_ms(i) AS sent"
    cluster.load("shipments", f"SELECT {columns} FROM range(17000000) AS rows(i)")
    cluster.check("SELECT depot, SUM(id), COUNT(*) FROM shipments WHERE trip % 3 = 0 GROUP BY 1")
    cluster.sql("CREATE TABLE pilot AS SELECT * FROM shipments LIMIT 10000")
    for on in ("p.sent = s.sent", "p.depot = s.depot AND p.trip = s.trip"):
        assert_stated(cluster, f"SELECT COUNT(p.id) FROM shipments s LEFT JOIN pilot p ON {on}", 20, "SELECT 10000")
    cluster.sql("CREATE TABLE audit AS SELECT DISTINCT id // 24 AS customer FROM pilot")
    export(cluster, "audit")
    assert_stated(cluster, "SELECT COUNT(*) FROM shipments WHERE id // 24 IN (SELECT customer FROM audit)", 20)
    assert_stated(
        cluster, f"SELECT COUNT(*) FROM shipments WHERE id NOT IN {first_ids(cluster, 5000)}", 20, "SELECT 16995000"
    )
    totals = "(SELECT id // 80 AS customer, COUNT(*) AS n FROM shipments GROUP BY 1) g"
    cluster.sql("CREATE TABLE picked AS SELECT DISTINCT id // 80 AS customer FROM pilot")
    export(cluster, "picked")
    assert_stated(cluster, f"SELECT SUM(n) FROM {totals} JOIN picked p ON p.customer = g.customer", 20)
    is_listed = f"regexp_matches(id::TEXT, '^({'|'.join(map(str, first_ids(cluster, 200)))})$')"
    assert_stated(cluster, f"SELECT COUNT(*) FILTER (WHERE {is_listed}) FROM shipments", 20, "SELECT 200")
    cluster.sql(f"UPDATE shipments SET flag = 1 WHERE id IN {first_ids(cluster, 10000)}")
    assert_stated(cluster, "SELECT COUNT(*) FILTER (WHERE flag = 1) FROM shipments", 200, "SELECT 10000")


def test_a_lookup_after_an_aligned_join(up):
    cluster = up(SMALL)
    cluster.load(
        "events",
        "SELECT (i // 20)::INT AS ship, (5000000 + i // 20)::INT AS invoice FROM range(17000000) AS rows(i)",
        "--shard-key ship",
    )
    cluster.load("ships", "SELECT i::INT AS ship FROM range(850000) AS rows(i)", "--shard-key ship")
    cluster.sql("CREATE TABLE audited AS SELECT DISTINCT invoice, ship FROM (SELECT * FROM events LIMIT 100000)")
    export(cluster, "audited")
    for on in ("a.ship = s.ship", "a.invoice = e.invoice"):
        sql = f"SELECT COUNT(a.invoice) FROM events e JOIN ships s ON s.ship = e.ship LEFT JOIN audited a ON {on}"
        assert_stated(cluster, sql, 20)
