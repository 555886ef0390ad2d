"""Neighbours are drawn together only in an order that came after their values, and that no answer shows."""

from statistics import mean, stdev

import pytest
from estimates import assert_stated
from harness import assert_covers, holds
from test_intervals import ROWS, SMALL, first_estimate, stop
from test_stored_order import SHARDING, assert_rebate_covers, export, first_ids, load_shipments

DEAL = "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipments"
PILOTED = "shipments s LEFT JOIN pilot p ON p.id = s.id"


def assert_dealt(cluster, sql):
    assert "dealt at random" in str(cluster.sql(f"EXPLAIN {sql}"))


def assert_pilot_covers(cluster, column, rows):
    """The pilot is made of the first column of these rows."""
    assert len(rows) == 5000
    cluster.load("pilot", f"SELECT unnest({[int(row[0]) for row in rows]})::BIGINT AS id")
    sql = f"SELECT COUNT(p.id) FROM shipments s LEFT JOIN pilot p ON p.id = s.{column}"
    assert_dealt(cluster, sql)
    assert_stated(cluster, sql, 200)
    cluster.both("DROP TABLE pilot")


@pytest.mark.parametrize("sharding", ["no_key", "hot_keys"])
def test_a_large_table_from_which_the_rows_of_a_limit_are_deleted(up, sharding):
    """The query names no row, so only the mask says that the order of the load has a hole."""
    cluster = up(SMALL)
    columns = "i::INT AS id, (i % 2)::INT AS carrier, (100 + hash(i) % 2)::INT AS weight"
    cluster.load("shipments", f"SELECT {columns} FROM range(17000000) AS rows(i)", SHARDING[sharding])
    cluster.both(f"DELETE FROM shipments WHERE id IN {first_ids(cluster, 10000)}")
    sql = "SELECT SUM(weight) FROM shipments"
    assert_stated(cluster, sql, 100)
    assert_stated(cluster, sql, 100, moment=stop, until=0.0001)
    cluster.check(sql)


@pytest.mark.parametrize("sharding", SHARDING)
def test_a_dealt_table_whose_rows_are_picked_or_deleted_in_their_stored_order(up, sharding):
    cluster = up(SMALL)
    load_shipments(cluster, 2_000_000, sharding)
    cluster.sql(DEAL)
    cluster.sql("CREATE TABLE pilot AS SELECT id FROM shipments LIMIT 10000")
    export(cluster, "pilot")
    assert_dealt(cluster, f"SELECT COUNT(p.id) FROM {PILOTED}")
    assert_rebate_covers(cluster, "p.id IS NOT NULL", PILOTED)
    # All of them lie in one partition, which then has all the variance.
    assert_stated(cluster, f"SELECT COUNT(p.id) FROM {PILOTED}", 200)
    cluster.both(f"DELETE FROM shipments WHERE id IN {first_ids(cluster, 10000)}")
    assert_dealt(cluster, sql := "SELECT COUNT(*) FROM shipments WHERE revenue % 1000 < 999")
    assert_stated(cluster, sql, 200)


def test_no_group_errs_more_than_its_like_for_the_one_deal_that_is_stored(up):
    """Each lane lies in one partition. From lane to lane, the mean squared error over the seeds varies by 27% if that is
    drawn in 32 blocks, and the unluckiest lanes are covered nine times in ten. In 256 blocks it varies by 12%, give or take 1.
    """
    cluster, lanes, seeds = up(SMALL), 128, 300
    rows = f"SELECT (i % {lanes})::INT AS lane, (hash(i) % 1000)::INT AS amount FROM range(1280000) AS rows(i)"
    cluster.load("shipments", rows, "--shard-key lane")
    cluster.sql(DEAL)
    assert_dealt(cluster, sql := "SELECT lane, AVG(amount) FROM shipments GROUP BY 1")
    truth = {lane: float(value) for lane, value in cluster.sql(sql)}
    runs = [dict(first_estimate(cluster, sql, seed=seed, max_step=1 / 16)["rows"]) for seed in range(seeds)]
    errors = [mean((float(run[lane]["value"]) - value) ** 2 for run in runs) for lane, value in truth.items()]
    assert len(errors) == lanes
    assert stdev(errors) / mean(errors) < 0.19
    assert_covers(sum(holds(run[lane], value) for run in runs for lane, value in truth.items()) / lanes, seeds)


def test_groups_that_tie_do_not_show_the_dealt_order(up):
    cluster = up(SMALL)
    rows = f"SELECT 1 AS carrier, (hash(i % 20000) >> 12)::BIGINT AS customer {ROWS}"
    cluster.load("shipments", rows, "--shard-key carrier")
    cluster.sql(DEAL)
    for order in ("", "ORDER BY 2"):
        assert_dealt(cluster, sql := f"SELECT customer, COUNT(*) FROM shipments GROUP BY 1 {order} LIMIT 5000")
        assert_pilot_covers(cluster, "customer", cluster.sql(sql))


def test_the_groups_of_an_estimate_do_not_show_the_dealt_order(up):
    cluster = up(SMALL)
    load_shipments(cluster, 2_000_000, "hot_keys")
    cluster.sql(DEAL)
    shown = first_estimate(cluster, "SELECT id, COUNT(*) FROM shipments GROUP BY id", max_rows=5000)
    assert_pilot_covers(cluster, "id", shown["rows"])
