"""Slow loads keep no other from a coordinator's turns to load."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from harness import Refused, assert_same
from test_security import peak_mib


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


def test_PG13_a_sender_that_goes_silent_in_a_batch_holds_up_no_other_load(up):
    """Its batch takes all the room that one user's loads have."""
    cluster, rows = up("--workers 1 --coordinator-flag=--memory=1600"), pa.record_batch({"a": pa.arange(0, 26_500_000)})
    others, end = pa.record_batch({"a": pa.arange(0, 300_000)}), b"\xff\xff\xff\xff\0\0\0\0"
    silent, over = threading.Event(), threading.Event()

    def interrupted():
        batch = memoryview(rows.serialize())
        # No socket holds so much, so the coordinator has begun to read it.
        yield from (rows.schema.serialize().to_pybytes(), batch[:80_000_001])
        silent.set()
        over.wait()
        yield from (batch[80_000_001:], end)

    with ThreadPoolExecutor(1) as pool:
        slow = pool.submit(cluster.http, "POST", "/v1/tables/slow/load", interrupted(), timeout=300)
        try:
            assert silent.wait(60)
            body = others.schema.serialize().to_pybytes() + others.serialize().to_pybytes() + end
            cluster.http("POST", "/v1/tables/t/load", body)
        finally:
            over.set()
    assert slow.result().status == 200
    for table, count in [("slow", rows.num_rows), ("t", others.num_rows)]:
        assert_same(cluster.sql(f"SELECT COUNT(*), SUM(a) FROM {table}"), [(count, count * (count - 1) // 2)])


def test_W36_one_batch_keeps_within_a_coordinators_memory(up):
    cluster, rows = up("--workers 1 --coordinator-flag=--memory=200"), pa.record_batch({"a": pa.arange(0, 26_500_000)})
    with contextlib.suppress(Refused, OSError):
        cluster.http("POST", "/v1/tables/t/load", map(memoryview, [rows.schema.serialize(), rows.serialize()]))
    assert peak_mib(cluster) < 200
