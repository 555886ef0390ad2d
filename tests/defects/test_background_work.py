"""What a worker does for later queries: when it says that it is done, and the memory that it takes to seek."""

import json

import pytest
from harness import eventually
from test_laying_out import LEFT_JOIN, MANY_QUOTES, filled, is_laid_out
from test_limits import fill, start  # noqa: F401


def have_no_background_work(cluster):
    with cluster.http("GET", "/v1/status") as reply:
        return all(it["usage"] and not it["usage"]["has_background_work"] for it in json.load(reply)["workers"])


def test_one_query_has_every_holder_lay_a_join_out_and_then_say_that_it_is_done(up):
    cluster = filled(up, "--workers 2 --partitions 2", quotes=MANY_QUOTES)
    cluster.check(LEFT_JOIN)
    eventually(lambda: have_no_background_work(cluster) and is_laid_out(cluster), 180)


@pytest.mark.slow
def test_N17_long_texts_that_are_sought_keep_workers_within_their_memory(start):  # noqa: F811
    small = "--worker-flag=--threads=2 --worker-flag=--memory=500 --coordinator-flag=--replicated-rows=1000"
    cluster = start(2, f"--workers 2 --partitions 4 {small}")
    fill(
        cluster, "quotes", "SELECT i AS k, repeat(md5(i::TEXT), 100) AS terms FROM range(300000) r(i)", "--shard-key k"
    )
    fill(cluster, "events", "SELECT i AS id, i % 300000 AS k FROM range(1200000) r(i)", "--shard-key id")
    cluster.peak.clear()
    last = cluster.last("SELECT SUM(length(terms) + id % 2) FROM events JOIN quotes USING (k)", seconds=300)
    peaks = {name: peak for name, peak in cluster.peak.items() if name.startswith("worker")}
    assert max(peaks.values()) <= 500, f"workers of 500 MiB took {peaks}"
    assert (last["state"], int(last["rows"][0][0])) == ("exact", 1200000 * 3200 + 600000)
