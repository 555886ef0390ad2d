"""A large answer that is on its way when its reader loses the right to it."""

import http.client
import json
import time
import urllib.request

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight
from test_memory import command
from test_security import postgres, revoke

ROWS = 1_000_000
SQL = "SELECT * FROM shown"


@pytest.fixture(scope="module")
def cluster(module_up):
    """Its answer of 130 MB is far more than the buffers on the way hold."""
    cluster = module_up("--workers 1 --layout fixed")
    cluster.load("pay", f"SELECT i AS id, sha256(i::TEXT) || sha256((-i)::TEXT) AS s FROM range({ROWS}) r(i)")
    cluster.sql("CREATE VIEW shown AS SELECT * FROM pay")
    cluster.sql("REVOKE SELECT ON shown FROM PUBLIC")
    return cluster


@pytest.fixture
def reader(cluster, request):
    """A new user's token, and a function that takes their right away."""
    user = f"ada{time.monotonic_ns()}"
    cluster.sql(f"GRANT SELECT ON shown TO {user}")
    losses = {
        "grant": lambda: cluster.sql(f"REVOKE SELECT ON shown FROM {user}"),
        "shut_out": lambda: cluster.sql(f"ALTER USER {user} SET max_queries = 0"),
        "nologin": lambda: cluster.sql(f"ALTER USER {user} NOLOGIN"),
        "token": lambda: revoke(cluster, user),
    }
    return cluster.issue(user), losses[request.param]


UNWELCOME = pytest.mark.parametrize("reader", ["shut_out", "nologin", "token"], indirect=True)


@pytest.mark.parametrize("reader", ["grant", "shut_out", "nologin", "token"], indirect=True)
@pytest.mark.parametrize("what", [{"table": "shown"}, {"sql": SQL}], ids=["view", "sql"])
def test_CH03_the_export_of_a_view_or_a_query_breaks_off(cluster, reader, what):
    token, take_away = reader
    with cluster.http("POST", "/v1/export", what, token) as reply:
        reply.read(100_000)
        take_away()
        # The right is looked at twice a second, and at this pace the whole file would take over a minute.
        with pytest.raises(http.client.IncompleteRead):
            while reply.read(200_000):
                time.sleep(0.1)


@UNWELCOME
@pytest.mark.parametrize("accept", ["application/x-ndjson", "application/vnd.ballpark.arrow"], ids=["json", "arrow"])
def test_CH03_an_answer_over_http_breaks_off(cluster, reader, accept):
    token, take_away = reader
    headers = {"Authorization": f"Bearer {token}", "Accept": accept}
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/query", json.dumps({"sql": SQL}).encode(), headers)
    with urllib.request.urlopen(request, timeout=120) as reply:
        reply.read(1_000_000)
        take_away()
        try:
            rest = reply.read()
        except http.client.IncompleteRead as error:
            rest = error.partial
    assert len(rest) < 64 * ROWS


@UNWELCOME
@pytest.mark.parametrize("way", ["rows", "copy"])
def test_CH03_an_answer_over_postgres_fails(cluster, reader, way):
    token, take_away = reader

    def copied(cursor):
        with cursor.copy(f"COPY ({SQL}) TO STDOUT (FORMAT csv)") as copy:
            yield from copy

    with postgres(cluster, token) as db:
        rows = copied(db.cursor()) if way == "copy" else db.cursor().stream(SQL)
        next(rows)
        take_away()
        with pytest.raises(psycopg.Error, match="shut out|token"):
            sum(1 for _ in rows)


@UNWELCOME
def test_CH03_an_answer_over_flight_fails(cluster, reader):
    token, take_away = reader
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])
    small_window = [("grpc.http2.bdp_probe", 0)]
    with flight.connect(cluster.urls[0].replace("http", "grpc"), generic_options=small_window) as client:
        rows = client.do_get(flight.Ticket(command("TicketStatementQuery", SQL)), options)
        rows.read_chunk()
        take_away()
        with pytest.raises((pa.ArrowException, flight.FlightError), match="shut out|token"):
            rows.read_all()


def test_the_export_of_what_is_left_of_a_table_breaks_off(cluster):
    token = cluster.issue("root", "admin")
    with cluster.http("POST", "/v1/export", {"remains": {"table": "pay"}}, token) as reply:
        reply.read(100_000)
        revoke(cluster, "root")
        with pytest.raises(http.client.IncompleteRead):
            while reply.read(200_000):
                time.sleep(0.1)
