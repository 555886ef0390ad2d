"""Exact answers that are wrong, or never come, because of how rows are stored, cached and joined."""

import contextlib
import ctypes
import http.client
import json
import socket
import struct
import time
from pathlib import Path

import pytest
from harness import assert_same, eventually

SMALL = "--worker-flag=--memory=2000 --worker-flag=--threads=2 --coordinator-flag=--memory=2000"


def plan(cluster, sql, **options):
    return "\n".join(line for (line,) in cluster.sql(f"EXPLAIN {sql}", **options))


def until_built(cluster):
    eventually(lambda: {row[1] for row in cluster.sql("SHOW PROJECTIONS")} == {"current"})


@contextlib.contextmanager
def cut_off(cluster, client):
    """The client's socket drops all that comes to it, from when the coordinator has noticed until the block ends."""
    attach_filter, detach_filter = 26, 27
    noticed = lambda: cluster.log("coordinator-0").count("its client is out of reach")  # noqa: E731
    before, drop_all = noticed(), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    client.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(drop_all)))
    eventually(lambda: noticed() > before, 20)
    yield
    client.setsockopt(socket.SOL_SOCKET, detach_filter, 0)


@pytest.mark.apart
@pytest.mark.parametrize(
    "shape, without",
    [("joined columns", []), ("hash lookup", ["joined_columns"]), ("partitioned lookup", ["cached_lookups"])],
)
def test_J01_a_projection_is_not_mistaken_for_its_table_after_a_delete(up, shape, without):
    """A DELETE gives a table and the projections that it spares the same mark. Workers must still tell their indexes apart."""
    cluster = up(f"--workers 2 {SMALL}")
    sales = "SELECT i AS id, i % 400000 AS product_id, CAST(hash(i) AS DOUBLE) AS amount FROM range(1000000) r(i)"
    cluster.load("sales", sales, "--shard-key id")
    products = "SELECT i AS id, i % 100 AS brand_id, i % 7 AS weight, 1000 + i % 13 AS price FROM range(400000) r(i)"
    cluster.load("products", products, "--shard-key id")
    cluster.load("brands", "SELECT i AS id, i % 3 AS tier FROM range(100) r(i)", "--shard-key id")
    cluster.sql(
        "CREATE PROJECTION branded WITH (shard_key = id) AS "
        "SELECT p.id, p.price, b.tier FROM products p LEFT JOIN brands b ON b.id = p.brand_id"
    )
    until_built(cluster)
    joined = "FROM sales s JOIN products p ON p.id = s.product_id"
    of_the_table = f"SELECT SUM(p.brand_id), SUM(p.weight) {joined}"
    of_the_projection = f"SELECT SUM(p.price), SUM(b.tier) {joined} LEFT JOIN brands b ON b.id = p.brand_id"
    planned = plan(cluster, of_the_projection, without=without)
    assert "from projection" in planned and shape in planned
    cluster.check(of_the_table, without=without)
    cluster.check(of_the_projection, without=without)

    cluster.both("DELETE FROM products WHERE id = 5")
    cluster.check(of_the_table, without=without)
    cluster.check(of_the_projection, without=without)


@pytest.mark.apart
def test_J01_two_projections_of_one_table_are_told_apart_after_a_delete(up):
    """They have the same id, the same mark and as many rows, and here the same types in the same places too."""
    cluster = up(f"--workers 2 --layout fixed {SMALL}")
    cluster.load("sales", "SELECT i AS id, i % 400000 AS product_id FROM range(1000000) r(i)", "--shard-key id")
    products = "SELECT i AS id, i % 100 AS brand_id, i % 50 AS maker_id FROM range(400000) r(i)"
    cluster.load("products", products, "--shard-key id")
    queries = []
    for table, key, values in [("brands", "brand_id", 3), ("makers", "maker_id", 11)]:
        cluster.load(table, f"SELECT i AS id, i % {values} AS tier FROM range(100) r(i)", "--shard-key id")
        joined = f"LEFT JOIN {table} b ON b.id = p.{key}"
        cluster.sql(f"CREATE PROJECTION with_{table} WITH (shard_key = id) AS SELECT p.id, b.tier FROM products p {joined}")
        queries.append(f"SELECT SUM(b.tier) FROM sales s JOIN products p ON p.id = s.product_id {joined}")
    until_built(cluster)
    cluster.both("DELETE FROM products WHERE id = 5")
    for sql in queries:
        for without in (["joined_columns"], []):
            assert "from projection" in plan(cluster, sql, without=without)
            cluster.check(sql, without=without)


def test_J02_a_partitioned_lookup_is_right_after_the_partitions_grow(up):
    """A new owner is never given pieces of the partitions from before a growth."""
    cluster = up(f"--workers 3 --copies 1 --partitions 2 {SMALL}")
    cluster.load("sales", "SELECT i AS id, 'q' || i % 400000 AS quote FROM range(900000) r(i)", "--shard-key id")
    cluster.load("quotes", "SELECT i AS id, 'q' || i AS quote, i % 1000 AS cost FROM range(400000) r(i)", "--shard-key id")
    sql = "SELECT COUNT(*), SUM(q.cost) FROM sales s JOIN quotes q ON q.quote = s.quote"
    large = {"without": ["cached_lookups"]}  # As if there were over 8 million quotes.
    assert "partitioned lookup" in plan(cluster, sql, **large)
    cluster.check(sql, **large)

    cluster.run("grow", 16)
    for _ in range(12):
        cluster.check(sql, **large)
        time.sleep(0.5)


@pytest.mark.apart
def test_J03_a_query_that_turned_to_a_projection_is_right_after_its_client_is_cut_off(up):
    """A query that is taken up again keeps the plan that it had turned to, and reads that plan's segments."""
    cluster = up(f"--workers 2 --copies 1 --partitions 4 {SMALL}")
    cluster.load("events", "SELECT i // 8 AS quote, i % 10 AS fee, 1000 + i % 7 AS revenue FROM range(800000) r(i)", "--shard-key quote")
    sql = "SELECT SUM(fee), SUM(revenue) FROM events"
    cluster.check(sql)

    # A paused worker only sets the order of events: the projection is built before the query has shown a row.
    cluster.pause("worker-1")
    cluster.sql("CREATE PROJECTION dealt AS SELECT quote, revenue, fee FROM events")
    connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=60)
    body = json.dumps({"sql": sql, "max_step": 0.002})
    connection.request("POST", "/v1/query", body, {"Authorization": f"Bearer {cluster.token}"})
    client = connection.sock
    updates = map(json.loads, connection.getresponse())
    with cluster.holding_queries():
        with cut_off(cluster, client):
            cluster.resume("worker-1")
            until_built(cluster)
        next(update for update in updates if update["rows"])
        cluster.pause("worker-1")
    with cut_off(cluster, client):
        cluster.resume("worker-1")
    *_, last = updates
    assert last["state"] == "exact", last
    assert_same(last["rows"], cluster.duckdb.execute(sql).fetchall())


def test_J04_a_shuffled_join_with_a_hot_key_is_right_after_a_worker_is_lost(up):
    """A hot key's rows are dealt by their order, so parcels that are made again must list a key's partners as the first did."""
    cluster = up(f"--workers 3 --copies 2 --partitions 8 --layout fixed {SMALL}")
    tables = {
        "events": "i % 200000 AS part, CASE WHEN i % 2 = 0 THEN 0 ELSE i % 150000 END AS lane FROM range(700000)",
        "parts": "i % 200000 AS part, hash(i) % 1000 AS weight FROM range(400000)",
        "quotes": "CASE WHEN i % 20000 = 0 THEN 0 ELSE i % 150000 END AS lane FROM range(450000)",
    }
    for table, rows in tables.items():
        cluster.load(table, f"SELECT i AS id, {rows} r(i)", "--shard-key id")
    sql = """SELECT COUNT(*), SUM(p.weight) FROM events e
        JOIN parts p ON p.part = e.part AND p.id <> e.id JOIN quotes q ON q.lane = e.lane AND q.id <> e.id"""
    assert "partitioned lookup" in plan(cluster, sql) and "shuffled" in plan(cluster, sql)
    cluster.check(sql, max_step=0.05)

    wanted = cluster.duckdb.execute(sql).fetchall()
    for worker in ["worker-0", "worker-1", "worker-2"] * 2:
        for update in cluster.updates(sql, max_step=0.05):
            if update["inputs"]["e"] > 0.2 and cluster.alive(worker):
                cluster.kill(worker)
        assert update["state"] == "exact", update
        assert_same(update["rows"], wanted)
        cluster.start(worker)
        time.sleep(2)


@pytest.mark.apart
def test_J04_a_shuffle_is_right_above_indexes_from_before_and_after_a_compaction(up):
    """A small table's index outlives a compaction, which lists its rows in another order. One worker has the old index, and
    one the new. A shuffle above must not take one's parcels for the other's."""
    cluster = up(f"--workers 3 --copies 3 --partitions 8 --layout fixed {SMALL}")
    events = "i % 5000 AS part, CASE WHEN i % 2 = 0 THEN 0 ELSE i % 150000 END AS lane FROM range(700000)"
    cluster.load("events", f"SELECT i AS id, {events} r(i)", "--shard-key id")
    quotes = "CASE WHEN i % 20000 = 0 THEN 0 ELSE i % 150000 END AS lane FROM range(450000)"
    cluster.load("quotes", f"SELECT i AS id, {quotes} r(i)", "--shard-key id")
    sql = """SELECT COUNT(*), SUM(p.weight) FROM events e
        JOIN parts p ON p.part = e.part AND p.id <> e.id JOIN quotes q ON q.lane = e.lane AND q.id <> e.id"""
    for first in range(0, 10000, 2500):
        parts = f"SELECT i AS id, i % 5000 AS part, hash(i) % 1000 AS weight FROM range({first}, {first + 2500}) r(i)"
        cluster.load("parts", parts, "--shard-key id")
    assert "hash lookup" in plan(cluster, sql) and "shuffled" in plan(cluster, sql)
    cluster.check(sql, max_step=0.05)
    eventually(lambda: "p: 1 of 1 segments" in plan(cluster, "SELECT SUM(weight) FROM parts p"))

    wanted = cluster.duckdb.execute(sql).fetchall()
    for worker in ["worker-0", "worker-1", "worker-2"]:
        for update in cluster.updates(sql, max_step=0.05):
            if update["inputs"]["e"] > 0.2 and cluster.alive(worker):
                cluster.kill(worker)
        assert update["state"] == "exact", update
        assert_same(update["rows"], wanted)
        cluster.start(worker)
        time.sleep(2)


def test_J05_a_double_is_in_a_subquery_of_decimals_that_it_equals(up):
    """IN and NOT IN over a subquery give their operands one type as `=` does, for numbers and for times."""
    cluster = up(f"--workers 2 {SMALL}")
    cluster.load("billed", "SELECT CAST(i * 0.01 AS DECIMAL(12, 2)) AS amount FROM range(200000) r(i)")
    cluster.load("paid", "SELECT CAST(amount AS DOUBLE) AS amount FROM billed")
    cluster.check("SELECT COUNT(*) FROM paid p WHERE EXISTS (SELECT 1 FROM billed b WHERE b.amount = p.amount)")
    cluster.check("SELECT COUNT(*) FROM paid WHERE amount IN (SELECT amount FROM billed)")
    cluster.check("SELECT COUNT(*) FROM paid WHERE amount NOT IN (SELECT amount FROM billed)")

    cluster.load("contracts", "SELECT unnest([DATE '2026-01-01', DATE '9999-12-31']) AS ends")
    cluster.load("runs", "SELECT TIMESTAMP '2026-01-01' AS began")
    cluster.check("SELECT COUNT(*) FROM contracts WHERE ends IN (SELECT began FROM runs)")


@pytest.mark.parametrize("on", ["p.amount = b.amount", "p.item = b.item AND p.amount <> b.amount"])
def test_J06_a_long_decimal_joins_the_double_that_it_equals(up, on):
    """The key of a join is cast to the nearest double, on both paths."""
    cluster = up(f"--workers 2 {SMALL}")
    rows = "SELECT i % 2000 AS item, CAST(1000 + i % 2000 * 0.01 AS {}) AS amount FROM range({}) r(i)"
    cluster.load("paid", rows.format("DOUBLE", 200000))
    cluster.load("billed", rows.format("DECIMAL(38, 18)", 20000))
    sql = f"SELECT COUNT(*) FROM paid p JOIN billed b ON {on}"
    cluster.check(sql, without=["estimates"])
    cluster.check(sql)


def test_J07_a_deviation_reaches_exact_when_a_filter_drops_a_sentinel(up):
    """The plan that a pilot leads to may need a second pass which the first did not."""
    cluster = up(f"--workers 2 {SMALL}")
    cluster.load("sales", "SELECT i AS id, i % 50000 AS product_id FROM range(600000) r(i)", "--shard-key id")
    price = "CAST(CASE WHEN i = 7 THEN 999999999999.99 ELSE 1 + i % 500 END AS DECIMAL(18, 2))"
    cluster.load("products", f"SELECT i AS id, {price} AS price FROM range(50000) r(i)", "--shard-key id")
    sql = "SELECT STDDEV(p.price) FROM sales s JOIN products p ON p.id = s.product_id"
    cluster.check(sql)
    cluster.check(f"{sql} WHERE p.price < 1000000")


def test_J08_a_large_lookup_is_right_after_the_partitions_grow(up):
    """Which keys are heavy depends on the number of partitions. A warm worker and a cold one must cut the same slices."""
    cluster = up(f"--workers 2 --copies 2 --partitions 2 --layout fixed {SMALL}")
    sales = "SELECT i AS id, CAST(hash(i) % 600000 AS BIGINT) AS item, i % 1000 AS price FROM range(1800000) r(i)"
    cluster.load("sales", sales, "--shard-key id")
    for first in (0, 300000):
        # One item in 1,400 has from 4 to 31 rows.
        items = f"""SELECT i AS item, i % 10 AS weight FROM range({first}, {first + 300000}) r(i), range(32) s(j)
            WHERE j = 0 OR i % 1400 = 0 AND j < 4 + i // 1400 % 28"""
        cluster.load("items", items, "--shard-key item")
    sql = "SELECT COUNT(*), SUM(s.price), SUM(i.weight) FROM sales s JOIN items i ON i.item = s.item"
    large = {"without": ["cached_lookups"], "max_step": 0.02}  # As if there were over 8 million items.
    assert "partitioned lookup" in plan(cluster, sql, **large)

    def check_while_changing_over(warm, cold):
        for update in cluster.updates(sql, **large):
            if update["inputs"]["s"] > 0.2 and cluster.alive(warm):
                cluster.kill(warm)
                cluster.start(cold)
        assert update["state"] == "exact", update
        assert_same(update["rows"], cluster.duckdb.execute(sql).fetchall())

    cluster.kill("worker-1")
    check_while_changing_over("worker-0", "worker-1")
    cluster.http("PUT", "/v1/partitions/16").close()
    check_while_changing_over("worker-1", "worker-0")


@pytest.mark.apart
def test_J09_a_query_waits_when_a_whole_branch_of_the_merge_tree_is_held_up(up):
    """On over 32 workers, a merging node that has had no reply in the last round leaves the query `waiting`."""
    cluster = up(f"--workers 40 --copies 1 --partitions 64 --layout fixed {SMALL}")
    sales = "SELECT i AS id, i % 100 AS shop, CASE WHEN i = 5 THEN 1000 ELSE 1 END AS price FROM range(900000) r(i)"
    cluster.load("sales", sales, "--shard-key id")
    workers = {name: Path(node["data_dir"]) for name, node in cluster.nodes.items() if node["role"] == "worker"}
    segments = lambda name: {file for file in workers[name].rglob("*") if "segment" in str(file)}  # noqa: E731
    before = {name: segments(name) for name in workers}
    cluster.load("shops", "SELECT i AS shop, i % 7 AS region FROM range(100) r(i)", "--shard-key shop")
    (holder,) = [name for name in workers if segments(name) != before[name]]
    sql = "SELECT COUNT(*), SUM(region) FROM sales JOIN shops USING (shop)"
    cluster.check(f"{sql} WHERE price = 1000")  # So just one worker has fetched the shops.

    cluster.kill(holder)
    for _ in range(25):
        for update in cluster.updates(sql):
            assert update["state"] != "failed", update["error"]
            if update["elapsed_ms"] > 1000:
                break
    cluster.start(holder)
    cluster.check(sql)


@pytest.mark.apart
def test_J10_a_projection_does_not_outlive_its_key_and_hold_up_its_table(up):
    """A key is dropped and added with another type, in one statement. Its projection must not keep the table from being split."""
    cluster = up(f"--workers 2 --partitions 2 {SMALL}")
    for table in ("sales", "control"):
        cluster.load(table, "SELECT i AS id, 'shop ' || i % 100 AS shop FROM range(600000) r(i)", "--shard-key id")
    cluster.load("shops", "SELECT 'shop ' || i AS shop, i AS number, i % 7 AS region FROM range(100) r(i)")
    cluster.sql("CREATE PROJECTION placed AS SELECT s.id, p.region FROM sales s LEFT JOIN shops p ON p.shop = s.shop")
    until_built(cluster)
    cluster.sql("ALTER TABLE shops DROP COLUMN shop, ADD COLUMN shop BIGINT")
    cluster.sql("UPDATE shops SET shop = number")

    cluster.run("grow", 8)
    for table in ("control", "sales"):
        eventually(lambda: "8 of 8 segments" in plan(cluster, f"SELECT SUM(id) FROM {table}", without=["projections"]), 30)


def test_AD04_a_shuffled_join_ends_though_some_of_its_streams_have_no_rows_to_build_on(up):
    cluster = up()
    columns = "i AS id, DATE '2025-01-01' + (hash(i) % 365)::INT AS day, (i % 1000)::DECIMAL(10, 2) AS price"
    cluster.load("orders", f"SELECT {columns} FROM range(3000000) AS rows(i)", "--shard-key id")
    cluster.load("months", "SELECT make_date(2025, i + 1, 1) AS start, i // 3 + 1 AS quarter FROM range(12) AS rows(i)")
    rows = "months m LEFT JOIN orders o ON date_trunc('month', o.day) = m.start"
    for wanted in ["quarter = 1", "quarter = 2", "quarter = 3", "quarter = 4", "start = '2025-02-01'"] * 2:
        cluster.check(f"SELECT start, MAX(day), SUM(price) FROM {rows} WHERE {wanted} GROUP BY 1", seconds=60, without=["estimates"])


def test_two_patterns_on_a_partner_of_very_many_texts_follow_its_corrections(up):
    cluster = up("--workers 2")
    name = "CASE WHEN i % 97 > 0 THEN md5(i::VARCHAR) END"
    cluster.load("parts", f"SELECT i AS part, {name} AS name, i % 50 AS cost FROM range(300000) r(i)", "--shard-key part")
    cluster.load("sales", "SELECT i AS id, i * 7 % 310000 AS part, i % 3 AS g FROM range(600000) r(i)", "--shard-key id")
    join = "SELECT g, COUNT(*), SUM(cost) FROM sales LEFT JOIN parts USING (part)"
    for turn in range(8):
        cluster.check(f"{join} WHERE COALESCE(name, 'ab') LIKE '%ab%' AND COALESCE(name, '') NOT LIKE '%c{turn}%' GROUP BY g")
        cluster.sql(correction := f"UPDATE parts SET name = 'ab' || part, cost = 7 WHERE part % 1000 = {turn}")
        cluster.duckdb.execute(correction)
