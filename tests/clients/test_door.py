"""Connections: through a coordinator's stop, through a cut, and beside a flood of strangers."""

import ctypes
import os
import resource
import selectors
import signal
import socket
import struct
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from select import select

import psutil
import psycopg
import pytest
import sqlalchemy
from conftest import BINARY, BY_REGION, eventually
from test_flight import connect as flight
from test_http import ask
from test_postgres import address


def ask_postgres(cluster):
    """In a transaction, as drivers do unless told otherwise, so the rows are followed by a COMMIT."""
    with psycopg.connect(address(cluster)) as db:
        return db.execute(BY_REGION, binary=True).fetchall()


def ask_flight(cluster):
    with flight(cluster) as cursor:
        return cursor.execute(BY_REGION).fetchall()


def ask_http(cluster):
    return list(map(tuple, ask(cluster, "POST", "/v1/query", f'{{"sql": "{BY_REGION}"}}')[1]["rows"]))


WAYS_IN = [ask_postgres, ask_flight, ask_http]


def is_ready(cluster):
    try:
        return cluster.get("/readyz")
    except urllib.error.HTTPError:
        return False


@contextmanager
def stopping(cluster):
    """Asks the first coordinator to stop. On leaving, it must end by itself, and is started again."""
    stop = subprocess.Popen([BINARY, "cluster", "stop", "--dir", cluster.folder, "coordinator-0"])
    try:
        eventually(lambda: not is_ready(cluster))
        yield
        assert stop.wait(60) == 0
    finally:
        stop.kill()
        if stop.wait() != 0:
            os.kill(cluster.pid("coordinator-0"), signal.SIGKILL)
        cluster.manage("start", "coordinator-0")


def test_a_stopping_coordinator_finishes_what_it_has_begun(cluster, means):
    idle, regretted = (psycopg.connect(address(cluster), autocommit=True) for _ in range(2))
    with ThreadPoolExecutor(4) as pool, ExitStack() as hold:
        hold.enter_context(cluster.paused("worker"))
        answers = [pool.submit(asking, cluster) for asking in WAYS_IN]
        cancelled = pool.submit(regretted.execute, BY_REGION)
        eventually(lambda: len(cluster.queries()) == 4)
        with stopping(cluster):
            status, reply = ask(cluster, "POST", "/v1/query", '{"sql": "SELECT 1"}')
            assert (status, reply["error"]["code"]) == (503, "stopping")
            eventually(lambda: select([idle], [], [], 0)[0])
            with pytest.raises(psycopg.OperationalError, match="stopping"):
                idle.execute("SELECT 1")
            ports = ",".join(url.rsplit(":", 1)[1] for url in cluster.urls)
            with psycopg.connect(host="127.0.0.1,127.0.0.1", port=ports, password=cluster.token) as db:
                assert db.info.port != cluster.port

            regretted.cancel_safe()
            assert isinstance(cancelled.exception(), psycopg.errors.QueryCanceled)
            hold.close()
            assert [answer.result() for answer in answers] == [means] * 3


def test_a_rolling_restart_fails_no_postgres_query(cluster, means):
    ports = ",".join(url.rsplit(":", 1)[1] for url in cluster.urls)
    restart = subprocess.Popen([BINARY, "cluster", "restart", "--dir", cluster.folder])

    def analyst(_):
        while restart.poll() is None:
            with psycopg.connect(host="127.0.0.1,127.0.0.1", port=ports, password=cluster.token) as db:
                assert db.execute(BY_REGION, binary=True).fetchall() == means

    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(analyst, range(2)))
    finally:
        assert restart.wait() == 0
        cluster.manage("up")


def test_a_pool_that_checks_its_connections_moves_to_another_coordinator(cluster, means):
    hosts = "&".join(f"host={url.removeprefix('http://')}" for url in cluster.urls)
    pool = sqlalchemy.create_engine(f"postgresql+psycopg://me:{cluster.token}@/db?{hosts}", pool_pre_ping=True)
    with pool.connect() as db:
        pooled = db.connection.dbapi_connection
        assert pooled.info.port == cluster.port
    with stopping(cluster):
        eventually(lambda: select([pooled], [], [], 0)[0])
        with pool.connect() as db:
            assert db.exec_driver_sql(BY_REGION).all() == means
    pool.dispose()


@contextmanager
def unplugged(port):
    """This process's connections to the port lose every packet that comes to them."""
    attach, detach = 26, 27
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    ours = [it.fd for it in psutil.Process().net_connections() if it.raddr and it.raddr.port == port]
    with ExitStack() as stack:
        for fd in ours:
            link = stack.enter_context(socket.socket(fileno=os.dup(fd)))
            link.setsockopt(socket.SOL_SOCKET, attach, struct.pack("HP", 1, ctypes.addressof(drop_all)))
            stack.callback(link.setsockopt, socket.SOL_SOCKET, detach, 0)
        yield


def test_a_query_is_dropped_while_its_client_is_out_of_reach_and_then_carries_on(cluster, means):
    def dropped():
        return cluster.log("coordinator-0").count("its client is out of reach")

    before = dropped()
    with ThreadPoolExecutor() as pool:
        with cluster.paused("worker"):
            answers = [pool.submit(asking, cluster) for asking in WAYS_IN]
            eventually(lambda: len(cluster.queries()) == 3)
            with unplugged(cluster.port):
                eventually(lambda: dropped() == before + 3)
        assert [answer.result() for answer in answers] == [means] * 3


def test_strangers_cannot_take_up_the_connections(cluster, means):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as stack, selectors.DefaultSelector() as closed:
        earlier = stack.enter_context(psycopg.connect(address(cluster)))
        for _ in range(11_000):
            stranger = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
            closed.register(stranger, selectors.EVENT_READ)
        with psycopg.connect(address(cluster)) as later:
            assert earlier.execute(BY_REGION).fetchall() == later.execute(BY_REGION).fetchall() == means
        assert 4000 < 11_000 - len(closed.select(0)) <= 4096
