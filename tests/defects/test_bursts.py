"""What one user's burst of queries costs other users and writers."""

import time
from collections.abc import Callable

import pytest
from harness import Cluster, eventually
from test_liveness import ENDLESS, ROWS, Query, start  # noqa: F401

pytestmark = pytest.mark.apart

# It has no estimate within 1% before its end, and 256 of them take two cores far longer than the test lasts.
DEAR = "SELECT MAX(levenshtein(repeat(s, 10), repeat(reverse(s), 10))) FROM t"
LONGEST_QUEUE = 256


def test_a_burst_is_cut_to_what_can_be_served_and_refuses_no_other_user_and_no_write(
    start: Callable[[str], Cluster],  # noqa: F811
) -> None:
    cluster = start("--workers 1 --layout fixed")
    cluster.load("t", ROWS.format(200_000), "--shard-key id")
    cluster.sql("CREATE TABLE log (id BIGINT)")
    ada = cluster.issue("ada")
    eventually(lambda: Query(cluster, "SELECT 1", ada).outcome(5) == "exact")

    burst = [Query(cluster, DEAR, max_step=0.01) for _ in range(500)]
    eventually(lambda: all(query.lines for query in burst))
    assert [query.outcome(0) for query in burst].count("overloaded") == len(burst) - LONGEST_QUEUE

    dashboard = [Query(cluster, f"SELECT SUM(x) FROM t WHERE a = {a}", ada) for a in range(10)]
    write = Query(cluster, "INSERT INTO log VALUES (1)")
    eventually(lambda: all(query.lines for query in [*dashboard, write]))
    assert Query(cluster, DEAR).outcome(60) == "overloaded"
    for query in burst:
        query.disconnect()
    assert {query.outcome(60) for query in [*dashboard, write]} == {"exact"}


def test_exact_only_queries_that_come_one_by_one_are_bounded_too(start: Callable[[str], Cluster]) -> None:  # noqa: F811
    cluster = start("--workers 1 --layout fixed")
    ada = cluster.issue("ada")
    eventually(lambda: Query(cluster, "SELECT 1", ada).outcome(5) == "exact")

    def is_refused(token: str | None = None) -> bool:
        query = Query(cluster, ENDLESS, token)
        while not query.lines:
            time.sleep(0.005)
        return query.outcome(0) == "overloaded"

    assert not any(is_refused() for _ in range(LONGEST_QUEUE))
    assert any(is_refused() for _ in range(LONGEST_QUEUE))
    assert not is_refused(ada)
