"""Slow loads keep no other from a coordinator's turns to load."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest


@pytest.mark.parametrize("memory", [1024, 400])
def test_RB13_one_users_slow_loads_do_not_shut_out_anothers_insert(up, memory):
    """The smaller coordinator has only one turn."""
    cluster, rows = up(f"--workers 1 --coordinator-flag=--memory={memory}"), pa.record_batch({"a": [1]})
    sent, over = threading.Semaphore(0), threading.Event()
    for table in ("t", "feed"):
        cluster.sql(f"CREATE TABLE {table} (a BIGINT)")

    def trickle():
        yield rows.schema.serialize().to_pybytes()
        while not over.wait(0.1):
            yield rows.serialize().to_pybytes()
            sent.release()
        yield b"\xff\xff\xff\xff\0\0\0\0"

    with ThreadPoolExecutor(4) as pool:
        loads = [
            pool.submit(cluster.http, "POST", "/v1/tables/feed/load", trickle(), cluster.tokens["loader"])
            for _ in range(4)
        ]
        try:
            assert all(sent.acquire(timeout=30) for _ in range(40))
            cluster.sql("INSERT INTO t VALUES (1)", seconds=40)
        finally:
            over.set()
    assert [load.result().status for load in loads] == [200] * 4


def test_FE11_a_steady_feed_passes_its_turn_on(up):
    cluster, rows = up("--workers 1 --coordinator-flag=--memory=400"), pa.record_batch({"a": range(100_000)})
    sent, over = threading.Semaphore(0), threading.Event()
    for table in ("t", "feed"):
        cluster.sql(f"CREATE TABLE {table} (a BIGINT)")

    def feed():
        yield rows.schema.serialize().to_pybytes()
        while not over.wait(0.4):
            yield rows.serialize().to_pybytes()
            sent.release()
        yield b"\xff\xff\xff\xff\0\0\0\0"

    with ThreadPoolExecutor(1) as pool:
        pool.submit(cluster.http, "POST", "/v1/tables/feed/load", feed(), cluster.tokens["loader"])
        try:
            assert all(sent.acquire(timeout=30) for _ in range(3))
            cluster.sql("INSERT INTO t VALUES (1)", seconds=30)
        finally:
            over.set()
