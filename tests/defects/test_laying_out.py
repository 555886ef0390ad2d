"""Side files are made in the background, and a cancel stops that too."""

import time

import pytest
from harness import eventually

JOIN = "SELECT q.kind, SUM(e.v * q.cost) FROM events e JOIN quotes q ON q.id = e.quote GROUP BY 1"


@pytest.mark.apart
def test_a_cancel_stops_laying_out_and_a_query_that_ends_lets_it_finish(up):
    cluster = up("--workers 1 --partitions 32", BALLPARK_REPLICATED_ROWS="1000")
    events = "SELECT i AS id, i % 97 AS v, (hash(i) % 1000000)::BIGINT AS quote FROM range(8000000) r(i)"
    quotes = "SELECT i AS id, i % 5 AS kind, i % 89 AS cost FROM range(1000000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", quotes, "--shard-key id")

    def side_files():
        return len(list(cluster.dir.glob("data/*/side/*.side")))

    for _ in cluster.updates(JOIN, max_step=0.001):
        if side_files():
            break
    time.sleep(2)
    made = side_files()
    time.sleep(1)
    assert side_files() == made

    assert cluster.last(JOIN, until=0.5)["state"] == "stopped"
    eventually(lambda: "laid out: 100%" in str(cluster.sql("SHOW PROJECTIONS")), 180)


def test_many_workers_learn_a_partners_outliers_after_each_change_and_a_loss(up):
    """Beyond 32 workers, the list of them goes through relays."""
    cluster = up("--workers 36 --partitions 64", BALLPARK_REPLICATED_ROWS="1000")
    events = "SELECT i AS id, i % 97 AS v, (hash(i) % 600000)::BIGINT AS quote FROM range(700000) r(i)"
    quotes = "SELECT i AS id, i % 5 AS kind, IF(i % 9973 = 0, 90000, i % 89) AS cost FROM range(600000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", quotes, "--shard-key id")
    for number in range(2):
        cluster.both(f"UPDATE quotes SET cost = 500000 WHERE id = {number + 1}")
        assert cluster.last(JOIN, until=0.9, max_step=0.25, seconds=300)["state"] == "stopped"
        cluster.kill(f"worker-{number}")
