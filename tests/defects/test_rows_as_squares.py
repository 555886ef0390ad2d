"""Where groups are many, each row of a shuffled range is its own square of the variance."""

from statistics import mean

import pytest
from estimates import assert_held
from test_intervals import ROWS, SMALL, ask, first_estimate, stop, uniform, verdicts

#: Lane 1 has a tenth of the rows. One row in 5,000 is an outlier, and a third have no fee.
SHIPMENTS = f"""SELECT i AS id, floor(pow(2001, {uniform(1)}))::INT AS lane,
    ((100 + 900 * {uniform(2)}) * IF(i % 5000 = 0, 50, 1))::DECIMAL(12, 2) AS cost,
    (cost * (0.5 + 2 * {uniform(3)}))::DECIMAL(12, 2) AS revenue,
    IF(i % 3 = 0, NULL, 50 + 10 * {uniform(4)}) AS fee {ROWS}"""
#: The last of each is judged. The others put further measures before its own.
AGGREGATES = ["COUNT(*)", "SUM(cost)", "SUM(cost), AVG(fee)", "MAX(fee), AVG(fee), SUM(revenue) / SUM(cost)"]


@pytest.fixture
def cluster(up):
    cluster = up(SMALL)
    cluster.load("shipments", SHIPMENTS, "--shard-key id")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM shipments")
    # A small load is drawn by blocks, and is tallied in pairs beside the ranges.
    cluster.both("INSERT INTO shipments SELECT id + 2000000, lane, cost, revenue, fee FROM shipments WHERE id < 900")
    return cluster


def test_large_and_small_groups_are_covered_with_little_slack(cluster):
    for aggregates in AGGREGATES:
        sql = f"SELECT lane, {aggregates} FROM shipments GROUP BY 1"
        assert "dealt at random" in str(cluster.sql(f"EXPLAIN {sql}"))
        truths = {row[0]: float(row[-1]) for row in cluster.duckdb.execute(sql).fetchall()}
        of_lanes = "SELECT #1, #{} FROM ({}) WHERE lane BETWEEN {{}} AND {{}}".format(aggregates.count(",") + 2, sql)
        updates = ask(cluster, f"{sql} ORDER BY 1", 60, moment=first_estimate, max_step=0.2, max_rows=2000)
        for lanes in [(1, 20), (21, 200), (201, 2000)]:
            held = [held for _, held in verdicts(cluster, updates, of_lanes.format(*lanes))]
            assert len(held) >= 1000, (aggregates, lanes)
            assert_held(held)
        cells = [(truths[row[0]], row[-1]) for update in updates for row in update["rows"] if row[0] <= 5]
        strains = [2 * (float(it["value"]) - truth) / (float(it["high"]) - float(it["low"])) for truth, it in cells]
        # With no slack, an error would have 0.26 of the half-width's square on average.
        assert mean(strain**2 for strain in strains) > 0.1, aggregates
        cluster.check(sql)


def test_focused_groups_are_covered_at_a_stop(cluster):
    sql = "SELECT lane, AVG(revenue - cost) FROM shipments GROUP BY 1"
    updates = ask(cluster, sql, 100, moment=stop, until=0.04, max_rows=2000)
    held = [held for _, held in verdicts(cluster, updates, f"FROM ({sql}) WHERE lane <= 20")]
    assert len(held) >= 1000
    assert_held(held)
