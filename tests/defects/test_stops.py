"""A query stops only when each cell that it judges is within the target, and whatever cannot be judged holds it up."""

import pytest
from harness import assert_covers
from test_invented_answers import draw

MEANS = "SELECT lane, AVG(price) AS mean, COUNT(*) AS n FROM loads GROUP BY 1"


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    # Lane 0 has the third mean by 12%, but its prices vary widely.
    wild = f"114 + {draw(2, 8000, 'i // 14')} * (1 - 2 * (i // 7 % 2))"
    price = f"CASE WHEN lane > 0 THEN 60 + 10 * lane + i % 3 ELSE {wild} END"
    unless_idle = "CASE WHEN i % 1000000 = 77 THEN 0 ELSE {} END".format
    columns = [
        f"i AS id, lane, 1 + {draw(3, 5)} AS stars, ({price})::INT AS price, 'lane ' || lane AS name",
        f"(1 + lane) * {draw(4, 100000)} AS miles, TIMESTAMP '2026-01-01' + INTERVAL (i) SECOND AS seen",
        f"{unless_idle(draw(1, 100))} AS wait, {unless_idle('1 + ' + draw(2, 3))} AS stops",
    ]
    rows = "SELECT i, (i % 7)::INT AS lane FROM range(2100000) t(i)"
    cluster.load("loads", f"SELECT {', '.join(columns)} FROM ({rows})", "--shard-key id")
    return cluster


@pytest.mark.parametrize(
    "slow",
    ["MAX(miles)", "MAX(seen)", "arg_max(stars, id)", "RANK() OVER (ORDER BY AVG(stars))", "MAX(MAX(miles)) OVER ()"],
)
def test_N08_a_stop_waits_for_each_column_unless_others_are_named(cluster, slow):
    sql = f"SELECT lane, AVG(stars) AS mean, {slow} AS slow FROM loads WHERE lane < 4 GROUP BY 1"
    *running, last = cluster.updates(sql, until=0.05, max_step=0.1, seed=1)
    assert last["state"] == "exact"
    assert all(it["relative_error"] is None or it["relative_error"] > 0.05 for it in running)
    assert "The stop waits for slow" in next(it for it in running if it["rows"])["notice"]
    assert cluster.last(sql, until=0.05, max_step=0.1, seed=1, columns=["mean"])["state"] == "stopped"


def test_what_is_known_holds_up_no_stop(cluster):
    sql = "SELECT lane, AVG(stars), MAX(stars), ANY_VALUE(name) FROM loads GROUP BY 1"
    stop = cluster.last(sql, until=0.05, max_step=0.1, seed=1)
    assert stop["state"] == "stopped" and "waits" not in stop["notice"]


@pytest.mark.parametrize(
    "sql",
    [
        f"{MEANS} HAVING AVG(price) + 100000 > 100102",
        f"{MEANS} ORDER BY AVG(price) + 100000 DESC LIMIT 3",
        f"{MEANS} QUALIFY AVG(price) + 100000 > 100102 AND SUM(COUNT(*)) OVER () > 0",
        f"{MEANS} ORDER BY COUNT(DISTINCT stars), lane // 10, AVG(price) DESC LIMIT 3",
        f"{MEANS} QUALIFY RANK() OVER (ORDER BY MAX(stars), AVG(price) DESC) <= 3",
        f"{MEANS} QUALIFY SUM(COUNT(*)) OVER () > 0 ORDER BY MAX(stars), AVG(price) DESC LIMIT 3",
    ],
)
def test_a_stop_waits_for_the_estimate_that_picks_however_it_is_spelled(cluster, sql):
    assert 0 in {row[0] for row in cluster.sql(sql)}
    stops = [cluster.last(sql, until=0.05, seed=seed) for seed in range(30)]
    assert_covers(sum(0 in {row[0] for row in stop["rows"]} for stop in stops), len(stops))


def test_a_focus_stops_at_whole_groups_only_if_it_names_their_keys(cluster):
    sql = "SELECT id // 4 AS four, id, SUM(price) FROM loads WHERE id < 200000 GROUP BY id"
    focus = {"column": "four", "values": [str(it) for it in range(1)]}
    for seed in range(3):
        last = cluster.last(sql, until=0.01, focus=focus, max_step=0.1, seed=seed)
        assert last["state"] == "exact"


@pytest.mark.parametrize(
    "score", ["1 / (1 + ABS({}))", "POWER(0.5, {})", "({}) % 7", "TANH({})", "1 / GREATEST({}, 1)", "EXP(1 - {})"]
)
def test_a_value_that_may_be_nan_has_no_upper_bound(cluster, score):
    sql = f"SELECT AVG({score.format('wait / stops')}) FROM loads"
    *running, last = cluster.updates(sql, max_step=0.25, seed=1)
    assert last["rows"] == [["NaN"]]
    assert all(row[0]["high"] is None for update in running for row in update["rows"])


@pytest.mark.parametrize("value", ["ASIN(1.5 - stops / 2)", "LN(2 * stops - 1)"])
def test_a_function_that_three_rows_are_outside_of_has_no_upper_bound(cluster, value):
    *running, last = cluster.updates(f"SELECT AVG({value}) FROM loads", max_step=0.25, seed=1)
    assert last["rows"] == [["NaN"]]
    assert all(row[0]["high"] is None for update in running for row in update["rows"])
    assert cluster.last(f"SELECT AVG(2 + {value}) FROM loads WHERE stops > 0", until=0.05)["state"] == "stopped"


def test_least_bounds_a_value_that_may_be_nan(cluster):
    assert cluster.last("SELECT AVG(LEAST(wait / stops, 50)) FROM loads", until=0.05, seed=1)["state"] == "stopped"


def test_the_deviation_of_one_row_has_no_bounds(cluster):
    sql = "SELECT miles, STDDEV(price) FROM loads WHERE lane = 6 AND stars = 1 GROUP BY 1"
    nulls = {miles for miles, deviation in cluster.sql(sql) if deviation is None}
    cells = [row[1] for it in cluster.updates(sql, max_step=0.25, seed=1) for row in it["rows"] if row[0] in nulls]
    estimates = [cell for cell in cells if isinstance(cell, dict)]
    assert estimates and all(cell["low"] is None for cell in estimates)
