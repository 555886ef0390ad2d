"""Functions of estimates for which a tangent is not enough: sums of many curves, means of tiny groups, steps, and running windows."""

import pytest
from estimates import assert_stated, load_orders
from test_intervals import ROWS, SMALL, ask, assert_honest, first_estimate, stop, uniform


@pytest.mark.parametrize(
    "measure",
    ["AVG(n / before - 1)", "AVG(1e6 / n)", "EXP(AVG(LN(n)))", "SUM(POWER(n, 2)) / POWER(SUM(n), 2)"],
    ids=["daily_growth", "overhead_per_shipment", "geometric_mean", "concentration"],
)
def test_a_mean_of_curves_of_many_groups_covers(up, measure):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT DATE '2025-01-01' + (hash(i) % 120)::INT AS day {ROWS}")
    days = (
        "(SELECT day, COUNT(*) AS n, LAG(COUNT(*), 1, 16667) OVER (ORDER BY day) AS before FROM shipments GROUP BY day)"
    )
    assert_stated(cluster, f"SELECT {measure} FROM {days} WHERE day < DATE '2025-01-08'", 100)
    assert_stated(cluster, f"SELECT {measure} FROM {days}", 100)
    assert_honest(cluster, f"SELECT {measure} FROM {days}", 100, moment=stop, until=0.01)


def test_a_mean_of_many_groups_means_covers(up):
    cluster = up(SMALL)
    load_orders(cluster, lanes=120)
    # Such a step is the first of a table of a billion rows.
    lanes = "(SELECT lane, AVG(price) AS mean FROM orders JOIN items USING (id) GROUP BY lane)"
    assert_stated(cluster, f"SELECT AVG(mean) FROM {lanes}", 300, max_step=1 / 512)


@pytest.mark.parametrize(
    "function, fields",
    [("MAX", {}), ("AVG", {"until": 0.01, "max_rows": 1000000})],
    ids=["record_so_far", "running_mean"],
)
def test_a_running_window_over_many_groups_does_not_hold_up_its_answer(up, function, fields):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT (hash(i) % 40000)::INT AS hour, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    sql = "SELECT hour, {}(SUM(revenue)) OVER (ORDER BY hour) FROM shipments GROUP BY hour"
    assert cluster.last(sql.format(function), seconds=60, **fields)["state"] in ("stopped", "exact")


def test_the_mean_of_a_small_group_with_one_large_row_covers(up):
    cluster = up(SMALL)
    customer = "CASE WHEN i < 3200 THEN 100 + i // 16 ELSE 0 END::INT"
    revenue = f"CASE WHEN i >= 3200 THEN 100 * {uniform(1)} WHEN i % 16 = 0 THEN 6300 ELSE 1 + 4 * {uniform(2)} END"
    cluster.load("shipments", f"SELECT {customer} AS customer, {revenue} AS revenue {ROWS}")
    sql = "SELECT customer, {}(revenue) FROM shipments {} GROUP BY customer"
    for function in ("SUM", "AVG"):
        # Such a step is the first of a table of a billion rows.
        every, small = (sql.format(function, where) for where in ("", "WHERE customer > 0"))
        assert_stated(cluster, every, 200, small, max_step=1 / 512)
        assert_honest(cluster, every, 200, small, max_step=1 / 512, moment=stop, until=0.05, largest=1)


def test_an_outlier_that_has_been_read_widens_no_small_groups_mean(up):
    cluster = up(SMALL)
    customer = "CASE WHEN i < 3200 THEN 100 + i // 16 ELSE 0 END::INT"
    revenue = f"CASE WHEN i = 5000 THEN 1e9 ELSE 100 * {uniform(1)} END"
    cluster.load("shipments", f"SELECT {customer} AS customer, {revenue} AS revenue {ROWS}")
    update = first_estimate(cluster, "SELECT customer, AVG(revenue) FROM shipments GROUP BY customer", max_step=1 / 16)
    assert max(mean["high"] for customer, mean in update["rows"] if customer) < 20_000


@pytest.mark.parametrize(
    "percentile", ["MEDIAN(price)", "QUANTILE_DISC(days, 0.9)"], ids=["between_two_modes", "whole_numbers"]
)
def test_a_percentile_at_a_step_covers_when_it_stops(up, percentile):
    cluster = up(SMALL)
    price = f"CASE WHEN i % 2 = 0 THEN 100 ELSE 900 END + {uniform(1)}"
    cluster.load("shipments", f"SELECT {price} AS price, (1 + i % 10)::INT AS days FROM range(1100001) AS rows(i)")
    assert_stated(cluster, "SELECT QUANTILE_CONT(price, 0.45) FROM shipments", 40, moment=stop, until=0.01)
    assert_honest(cluster, f"SELECT {percentile} FROM shipments", 500, moment=stop, until=0.01)


def test_a_floor_near_a_whole_number_covers_when_it_stops(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + 4.9999 AS days FROM (SELECT 10 * {uniform(1)} AS x {ROWS})")
    assert_stated(cluster, "SELECT FLOOR(AVG(days) + 0.5) FROM shipments", 100, moment=stop, until=0.1)
    stops = ask(cluster, "SELECT FLOOR(AVG(days)) FROM shipments", 1000, moment=stop, until=0.01)
    assert sum(update["rows"][0][0]["low"] > 4 for update in stops) <= 1


@pytest.mark.parametrize(
    "value",
    ["date_part('epoch', date_trunc('year', moment))", "CAST(big AS REAL)::DOUBLE - 16777216"],
    ids=["date_trunc", "short_float"],
)
def test_a_mean_of_values_that_a_rounding_moves_far_covers(up, value):
    """Forty rows lie just across a step from the others."""
    cluster = up(SMALL)
    is_rare = "(i % 50000 = 0)::INT"
    columns = f"TIMESTAMP '2026-01-01' - to_seconds({is_rare}) AS moment, 16777216.99::DOUBLE + 0.02 * {is_rare} AS big"
    cluster.load("shipments", f"SELECT {columns} {ROWS}")
    assert_honest(cluster, f"SELECT AVG({value}) FROM shipments", 100, max_step=1 / 128)
