"""A coordinator that has lost some of the workers, while another reaches them all."""

import socket
import time

import pytest
from harness import Refused, eventually
from test_liveness import cut  # noqa: F401


def test_an_export_is_sent_to_the_coordinator_that_reaches_every_copy(cut, up):  # noqa: F811
    cluster = up("--workers 4 --copies 2 --coordinators 2 --partitions 32")
    cluster.load("t", "SELECT i AS id, i % 100 AS kind FROM range(300000) r(i)", "--shard-key id")
    cut(cluster, ["coordinator-0"], ["worker-2", "worker-3"])

    def is_sent_away():
        try:
            cluster.http("POST", "/v1/export", {"table": "t"}).close()
        except Refused as refusal:
            return "cut_off" in refusal.body
        except OSError:
            pass
        return False

    eventually(is_sent_away, seconds=30)


@pytest.mark.speed
def test_N35_a_coordinator_that_still_reaches_most_workers_lets_its_clients_go_within_3_s(cut, up):  # noqa: F811
    cluster = up("--workers 8 --copies 1 --coordinators 2 --partitions 32 --layout fixed")
    cluster.load("t", "SELECT i AS id, i % 100 AS kind FROM range(1000000) r(i)", "--shard-key id")
    cut(cluster, ["coordinator-0"], ["worker-2"])
    began = time.monotonic()
    assert cluster.failure("SELECT SUM(kind) FROM t")["code"] == "cut_off"
    assert time.monotonic() - began < 3


def test_a_load_soon_fails_on_a_coordinator_that_no_worker_can_call(up):
    """It advertises an address at which connections are taken, and never answered."""
    with socket.create_server(("127.0.0.1", 0), backlog=1000) as deaf:
        cluster = up(f"--workers 2 --coordinator-flag=--advertise=127.0.0.1:{deaf.getsockname()[1]}")
        cluster.sql("CREATE TABLE t (a INTEGER)")
        assert cluster.last("INSERT INTO t VALUES (1)", seconds=90)["error"]["code"] == "too_few_copies"


def test_upkeep_moves_to_the_coordinator_that_reaches_every_copy(cut, up):  # noqa: F811
    cluster = up("--workers 4 --copies 2 --coordinators 2 --partitions 32")
    cluster.load("t", "SELECT i AS id, i % 100 AS kind FROM range(300000) r(i)", "--shard-key id")
    cut(cluster, ["coordinator-0"], ["worker-2", "worker-3"])
    cluster.sql("CREATE PROJECTION p WITH (shard_key = kind) AS SELECT id, kind FROM t", url=cluster.urls[1])
    eventually(lambda: cluster.sql("SHOW PROJECTIONS", url=cluster.urls[1])[0][1] == "current", 20)
