"""A query that stops early waits for the large groups that may yet enter its answer, and says how many are undecided."""

import re

import pytest
from harness import assert_runs_cover
from test_picked_rows import connect

RUNS = 40
MEANS = "SELECT lane, AVG(price) AS price, COUNT(*) AS loads FROM loads GROUP BY 1"


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    # Lane 0 is as large as any, and has the tenth mean, 5% above a million. But its prices vary widely.
    wild = "1050 + (hash(i // 40) % 40001)::INT * (1 - 2 * (i // 20 % 2))"
    price = f"CASE WHEN i % 20 = 0 THEN {wild} WHEN i % 20 < 10 THEN 1200 + i % 20 ELSE 975 + i % 20 END"
    cluster.load("loads", f"SELECT i % 20 AS lane, 1000 * ({price})::BIGINT + i % 7 AS price FROM range(4000000) t(i)")
    cluster.load("floors", "SELECT i AS lane, 1000000 AS least FROM range(20) t(i)")
    cluster.load(
        "close",
        "SELECT i % 200 AS lane, 500 + i % 200 + (i * 7919 + j * 104729) % 1001 AS price"
        " FROM range(200000) a(i), range(20) b(j)",
    )
    # Five large carriers, and thousands of small ones, most of whose fees are NULL.
    cluster.load(
        "skewed",
        "SELECT if(i % 10 > 0, floor(sqrt(hash(i) % 25)), 5 + hash(i) % 8000)::INT AS carrier, 100 + hash(i, 1) % 20 AS price,"
        " if(i % 10 > 0 OR hash(i, 2) % 20 = 0, 10 + hash(i, 3) % 5, NULL) AS fee FROM range(4000000) t(i)",
    )
    return cluster


def keys_of(update):
    return {row[0] for row in update["rows"]}


def assert_stops_have(cluster, sql, keys):
    assert_runs_cover(lambda seeds: [keys_of(cluster.last(sql, until=0.02, seed=it)) == keys for it in seeds], RUNS)


def undecided(notice):
    counted = re.search(r"(\d+) groups? (is|are) still undecided", notice or "")
    return int(counted[1]) if counted else 0


PICKS = {
    "GB01_having": "SELECT lane, AVG(price) FROM loads GROUP BY 1 HAVING AVG(price) > 1000000",
    "not_selected": "SELECT lane, COUNT(*) FROM loads GROUP BY 1 HAVING AVG(price) > 1000000",
    "not_or": f"{MEANS} HAVING NOT (AVG(price) <= 1000000 OR lane = 19) OR COUNT(*) < 5",
    "between": f"{MEANS} HAVING AVG(price) BETWEEN 1000000 AND 1e9",
    "top": f"{MEANS} ORDER BY 2 DESC LIMIT 10",
    "qualify": f"{MEANS} QUALIFY rank() OVER (ORDER BY AVG(price) DESC) <= 10",
    "ntile": f"{MEANS} QUALIFY ntile(2) OVER (ORDER BY AVG(price) DESC) = 1",
    "filter": f"SELECT lane, price FROM (SELECT *, SUM(loads) OVER () AS n FROM ({MEANS})) WHERE price > 1000000 AND n > 0",
    "join": f"SELECT m.lane, price FROM ({MEANS}) m JOIN floors f ON m.lane = f.lane AND price > least",
    "not_exists": f"SELECT lane, price FROM ({MEANS}) m"
    " WHERE NOT EXISTS (SELECT 1 FROM floors f WHERE m.lane = f.lane AND price <= least)",
    "outer_top": f"SELECT lane, price, loads / SUM(loads) OVER () FROM ({MEANS}) ORDER BY 2 DESC LIMIT 10",
}


@pytest.mark.parametrize("pick", PICKS)
def test_a_stop_waits_for_a_large_group_that_may_yet_pass(cluster, pick):
    assert keys_of(cluster.last(PICKS[pick])) == set(range(10))
    assert_stops_have(cluster, PICKS[pick], set(range(10)))


@pytest.mark.parametrize(
    "pick",
    ["HAVING AVG(price) > 1190", "ORDER BY 2 DESC LIMIT 10", "QUALIFY rank() OVER (ORDER BY AVG(price) DESC) <= 10"],
)
def test_GB02_a_stopped_list_says_how_many_groups_are_undecided(cluster, pick):
    """Ten of 200 lanes pass, each by less than the tolerance."""
    sql = f"SELECT lane, AVG(price) FROM close GROUP BY 1 {pick}"
    exact = cluster.last(sql)
    assert not undecided(exact.get("notice"))
    stops = [cluster.last(sql, until=0.01, max_step=0.05, seed=seed) for seed in range(RUNS)]
    assert sum(stop["state"] == "stopped" for stop in stops) > RUNS / 2
    counts = [undecided(stop.get("notice")) for stop in stops]
    assert all(len(keys_of(exact) ^ keys_of(stop)) <= count < 150 for stop, count in zip(stops, counts, strict=True))


def test_a_stop_waits_for_a_skipped_group_that_would_move_the_page(cluster):
    sql = f"{MEANS} HAVING AVG(price) > 1000000 ORDER BY lane LIMIT 3 OFFSET 2"
    assert_stops_have(cluster, sql, {2, 3, 4})


@pytest.mark.parametrize(
    "pick",
    [
        "HAVING SUM(fee) > 1000000",
        "HAVING (COUNT(*) > 100000) IS TRUE AND (COUNT(*) < 10) IS NOT TRUE",
        "HAVING CASE WHEN COUNT(*) > 100000 THEN 1 ELSE 0 END = 1",
        "HAVING COUNT(*) > 100000 AND AVG(price) > 50",
        "ORDER BY SUM(fee) DESC NULLS LAST LIMIT 3",
        "HAVING COUNT(*) > 50 ORDER BY 2 DESC LIMIT 3",
        "QUALIFY rank() OVER (ORDER BY SUM(price) DESC) <= 3",
        "QUALIFY SUM(fee) > 1000000 AND SUM(SUM(price)) OVER () > 0",
        "QUALIFY COUNT(*) > 50 AND SUM(SUM(price)) OVER () > 0 ORDER BY 2 DESC LIMIT 3",
    ],
)
def test_small_groups_that_are_ruled_out_hold_up_no_stop(cluster, pick):
    sql = f"SELECT carrier, SUM(price) FROM skewed GROUP BY 1 {pick}"
    stop = cluster.last(sql, until=0.05, max_step=0.05, seed=1)
    assert (stop["state"], undecided(stop.get("notice"))) == ("stopped", 0)
    assert keys_of(stop) == keys_of(cluster.last(sql))
    assert stop["inputs"]["skewed"] < 0.3


def test_every_client_tells_of_undecided_groups(cluster):
    sql = "SELECT lane, AVG(price) FROM close GROUP BY 1 HAVING AVG(price) > 1190"
    watched = [it for it in cluster.updates(sql, max_step=0.05)][:-1]
    usable = [it for it in watched if (it["relative_error"] or 1) <= 0.01]
    assert undecided(usable[0].get("notice"))
    assert undecided(cluster.run("query", sql, "--until", "5%", "--format", "csv").stderr)
    notices = []
    with connect(cluster, options="-c ballpark.until=5%") as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute(sql).fetchall()
    assert undecided(" ".join(notices))


@pytest.mark.parametrize("keys", ["ROLLUP (lane)", "lane"])
def test_N10_a_group_that_seems_the_21st_by_luck_holds_up_the_stop(cluster, keys):
    """The table has forty lanes of about one size. Lane 0 passes by 5%, but its first estimates are within 50%."""
    wild = "1050 + (hash(i // 80) % 10001)::INT * (1 - 2 * (i // 40 % 2))"
    price = f"CASE WHEN i % 40 = 0 THEN {wild} ELSE 1200 END"
    table = f"forty_by_{keys[:4].lower()}"
    cluster.load(table, f"SELECT i % 40 AS lane, {price} + i % 7 AS price FROM range(2000000) t(i)")
    sql = f"SELECT lane, COUNT(*) FROM {table} GROUP BY {keys} HAVING AVG(price) > 1000"
    exact = keys_of(cluster.last(sql))
    assert 0 in exact
    assert_runs_cover(
        lambda seeds: [keys_of(cluster.last(sql, until=0.05, max_step=0.05, seed=it)) == exact for it in seeds], RUNS
    )
