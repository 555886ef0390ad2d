"""The questions that go on from each lane's average, that take whole shipments, or that ask whether a difference is real."""

from collections.abc import Iterator

import ballpark
import duckdb
import pytest
from conftest import Cluster
from second_questions import QUESTIONS, tables

#: Each says why it has no interval, and what would give it one.
WITHOUT_INTERVALS = {
    "elasticity": "function of many groups",
    "carriers_like_for_like": "join the groups to a list",
    "churn": "shard key",
}


@pytest.fixture(scope="module")
def truth() -> duckdb.DuckDBPyConnection:
    return duckdb.connect()


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory, truth: duckdb.DuckDBPyConnection) -> Iterator[ballpark.Client]:
    folder = tmp_path_factory.mktemp("questions")
    cluster = Cluster(folder / "cluster")
    cluster.manage("up", "--workers", "2", "--layout", "fixed")
    try:
        for name, (rows, flags) in tables(1_500_000, lanes=300).items():
            truth.execute(f"CREATE TABLE {name} AS {rows}; COPY {name} TO '{folder / name}.parquet'")
            cluster.run("load", name, f"{folder / name}.parquet", *flags.split())
        yield ballpark.Client(cluster.urls, cluster.token)
    finally:
        cluster.manage("down")


def assert_equal(ours: list[tuple], theirs: list[tuple]) -> None:
    def nearly(row: tuple) -> tuple:
        return tuple(pytest.approx(cell, rel=1e-9) if isinstance(cell, float) else cell for cell in row)

    assert sorted(ours, key=str) == [nearly(row) for row in sorted(theirs, key=str)]


def is_bounded(cell: object) -> bool:
    return isinstance(cell, ballpark.Estimate) and None not in (cell.low, cell.high)


# At this size, these have just about as many keys as can be written into a query.
@pytest.mark.parametrize("name", sorted(QUESTIONS.keys() - {"against_lane_and_week", "cohorts_of_customers"}))
def test_it_has_intervals_or_says_why_not(client: ballpark.Client, truth: duckdb.DuckDBPyConnection, name: str) -> None:
    *earlier, last = client.query(QUESTIONS[name].sql, max_step=0.25, seed=1)
    assert_equal(last.rows, truth.execute(QUESTIONS[name].sql).fetchall())
    has_intervals = any(is_bounded(cell) for update in earlier for row in update.rows for cell in row)
    assert has_intervals == (name not in WITHOUT_INTERVALS), last.notice
    if not has_intervals:
        assert any(WITHOUT_INTERVALS[name] in (update.notice or "") for update in earlier)


def test_a_bid_with_a_lane_that_never_occurs_has_no_bounds_and_says_so(client: ballpark.Client) -> None:
    sql = QUESTIONS["bid_total"].sql.replace("FROM events", "FROM events WHERE lane_id + 0 <> 11")
    estimates = [update for update in client.query(sql, max_step=0.25) if update.rows and update.state == "running"]
    assert estimates
    assert all(not is_bounded(it.rows[0][0]) and "No bounds yet for total" in (it.notice or "") for it in estimates)


def test_a_window_with_too_many_partitions_says_so(client: ballpark.Client) -> None:
    sql = "SELECT SUM(n) FROM (SELECT COUNT(*) OVER (PARTITION BY event_id % 50000) AS n FROM events) e"
    last = client.query(sql).exact()
    assert last.rows == [(30 * 1_500_000,)] and "too many keys" in (last.notice or "")


@pytest.mark.parametrize(
    ("value", "advice"),
    [("AVG(revenue / minutes_late)", "NULLIF"), ("SIN(AVG(revenue))", "select its aggregates by themselves")],
)
def test_a_bare_value_comes_with_advice(client: ballpark.Client, value: str, advice: str) -> None:
    *earlier, last = client.query(f"SELECT {value} AS bare FROM events", max_step=0.25)
    estimates = [update for update in earlier if update.rows]
    assert estimates and last.notice is None
    assert all(not is_bounded(it.rows[0][0]) and advice in (it.notice or "") for it in estimates)


def test_one_zero_that_is_loaded_later_takes_a_quotients_interval_away(client: ballpark.Client) -> None:
    def has_intervals() -> bool:
        updates = client.query("SELECT AVG(1 / x) FROM signed", max_step=0.25)
        return any(is_bounded(row[0]) for update in updates for row in update.rows)

    client.query("CREATE TABLE signed AS SELECT revenue AS x FROM events").exact()
    assert has_intervals()
    client.query("INSERT INTO signed VALUES (0)").exact()
    assert not has_intervals()


def test_a_query_stops_for_a_sign_or_a_width_long_before_a_share(client: ballpark.Client) -> None:
    change = client.query("SELECT AVG(minutes_late) - 1 FROM events", max_step=0.02, seed=1)
    ((by_sign,),), ((by_width,),) = change.until("sign").rows, change.until("±0.2").rows
    assert by_sign.low < by_sign.high <= 2 / 3 * by_sign.value < 0
    assert 0 < by_width.high - by_width.low <= 0.4
    assert change.until("sign").inputs["events"] < 0.2 < change.until(0.01).inputs["events"]
    with pytest.raises(ballpark.Error, match="a width like"):
        change.until("±0,5")


def test_a_difference_of_nothing_gets_no_sign_however_often_it_is_looked_at(client: ballpark.Client) -> None:
    ((mean,),) = client.query("SELECT AVG(minutes_late) FROM events").exact().rows
    for seed in range(5):
        nothing = client.query(f"SELECT AVG(minutes_late) - ({mean}) FROM events", max_step=0.02, seed=seed)
        assert (nothing.until("sign").state, nothing.until("sign, ±0.3").state) == ("exact", "stopped")


@pytest.mark.parametrize("groups", ["mode", "ROLLUP (mode)"])
def test_an_extreme_holds_up_a_stop_unless_it_is_left_out(client: ballpark.Client, groups: str) -> None:
    sql = f"SELECT mode, AVG(miles) AS mean, MAX(revenue / miles) AS most FROM events GROUP BY {groups}"
    query = client.query(sql, max_step=0.1)
    stop = query.until(0.02, columns="mean")
    assert stop.state == "stopped" and "rows read so far: most" in (stop.notice or "")
    assert query.until(0.02).state == query.until(0.02, columns=["mean", "most"]).state == "exact"


def test_no_answer_stops_without_its_last_price_unless_that_is_asked_for(client: ballpark.Client) -> None:
    query = client.query(QUESTIONS["mean_and_last_price"].sql, max_step=0.1)
    assert query.until(0.05).state == "exact"
    stop = query.until(0.05, columns="mean")
    assert stop.state == "stopped" and "last has no value until" in (stop.notice or "")
