"""One statement, or one reader, against a node's memory: copies in plans, answers left unread, and work that must spill."""

import contextlib
import json
import os
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
from harness import assert_same, eventually
from pyarrow import flight
from test_liveness import ROWS, Query, start  # noqa: F401
from test_security import SMALL, ask, killed_afterwards, peak_mib, postgres
from test_sharing import command

pytestmark = pytest.mark.apart


def values(count):
    return ",".join(map(str, range(count)))


def nested(template, inner, depth):
    for _ in range(depth):
        inner = template.replace("X", f"({inner})")
    return inner


def layers(template, depth):
    steps = "".join(f", c{at + 1} AS (SELECT {template.replace('X', 'x')} AS x, y, d FROM c{at})" for at in range(depth))
    return f"WITH c0 AS (SELECT * FROM t){steps} SELECT y FROM c{depth} WHERE x = 1"


def union(item, branches=60):
    return " UNION ALL ".join([f"SELECT {item} AS x FROM t"] * branches)


def keys(count):
    return " AND ".join(f"x = y{at}" for at in range(count))


def small_cluster(up):
    cluster = up(SMALL)
    resource.prlimit(cluster.nodes["coordinator-0"]["pid"], resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    cluster.load("t", "SELECT i::INT AS x, 2 AS y, DATE '2000-01-01' AS d FROM range(-1, 3) r(i)")
    cluster.load("w", "SELECT " + ", ".join(f"-1 AS y{at}" for at in range(180)))
    return cluster


LONG = f"(x IN ({values(20_000)}))::INT"
MOVED = {
    "into branches": f"SELECT COUNT(*) FROM ({union('x + 1')}) WHERE x IN ({values(20_000)})",
    "with a subquery": f"SELECT COUNT(*) FROM ({union('x + 1')}) WHERE x > (SELECT MIN(x) FROM t WHERE x IN ({values(20_000)}))",
    "through long branches": f"SELECT COUNT(*) FROM ({union(f'(x IN ({values(300)}))::INT')}) WHERE greatest({'x, ' * 400}0) = 1",
    "across keys": f"SELECT x FROM t JOIN w ON {keys(100)} WHERE x IN (-1, {values(20_000)})",
    "many across keys": f"SELECT x FROM t JOIN w ON {keys(180)} WHERE " + " AND ".join(f"x <> {at}" for at in range(180)),
    "through coalesce": layers("COALESCE(X, y)", 24),
    "through between": layers("(X BETWEEN 1 AND y)::INT", 24),
    "through years": layers("(year(d + X) = 2000)::INT", 24),
}
COPIED = {
    "by a list": f"SELECT {nested('(X IN (y, 1, 2))::INT', LONG, 7)} FROM t",
    "by in": f"SELECT {nested('(X IN (SELECT y FROM t))::INT', 'x', 22)} FROM t",
    "by all": f"SELECT {nested('(X > ALL (SELECT y FROM t))::INT', 'x', 22)} FROM t",
    "in a subquery": f"SELECT {nested('(X BETWEEN 1 AND y)::INT', f'SELECT MAX({LONG}) FROM t', 7)} FROM t",
    "by a correlation": f"SELECT CORR({LONG}, y) FROM t",
    "by a regression of its name": f"SELECT REGR_R2(a, y) FROM (SELECT {LONG} AS a, y FROM t)",
    "by a covariance that it filters": f"SELECT COVAR_POP(x, y) FILTER (WHERE {LONG} = 1) FROM t",
    "by its name": f"SELECT SUM(greatest({'a, ' * 45}0)) FROM (SELECT {LONG} AS a FROM t)",
    "as a table": f"WITH c AS (SELECT {LONG} AS a FROM t) " + " UNION ALL ".join(["SELECT * FROM c"] * 45),
}


@pytest.mark.parametrize("how", MOVED)
@pytest.mark.usefixtures("five_cores")
def test_a_condition_is_not_moved_where_it_would_take_a_coordinators_memory(up, how):
    cluster = small_cluster(up)
    # It would write the conditions out too.
    cluster.duckdb.execute("PRAGMA disable_optimizer")
    with killed_afterwards(cluster):
        cluster.check(MOVED[how])
        assert peak_mib(cluster) < 512


@pytest.mark.parametrize("how", COPIED)
@pytest.mark.usefixtures("five_cores")
def test_what_must_be_copied_is_refused_before_it_takes_a_coordinators_memory(up, how):
    cluster = small_cluster(up)
    with killed_afterwards(cluster):
        assert "too_large" in ask(cluster, COPIED[how])
        assert peak_mib(cluster) < 512


@pytest.mark.usefixtures("five_cores")
def test_long_lists_that_come_together_are_planned_in_turn(up):
    cluster = small_cluster(up)
    sql = f"SELECT COUNT(*) FROM t WHERE x IN ({values(100_000)})"
    tokens = [cluster.token, cluster.tokens["reader"], cluster.tokens["loader"]] * 5
    with killed_afterwards(cluster), ThreadPoolExecutor(len(tokens)) as pool:
        for answer in pool.map(lambda token: ask(cluster, sql, token, seconds=300), tokens):
            assert answer == [[3]] or "out_of_memory" in answer
        assert peak_mib(cluster) < 512


def test_long_lists_that_come_together_are_run_in_turn_too(start):  # noqa: F811
    cluster = small_cluster(start)
    sql = f"SELECT STDDEV((x IN ({values(100_000)}))::INT) FROM t GROUP BY CUBE (y, d)"
    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(lambda _: ask(cluster, sql, seconds=300), range(6))) == [[[0.5]] * 4] * 6
    assert cluster.peak["coordinator-0"] <= 512


@pytest.mark.parametrize(
    "path, body",
    [
        ("/v1/query", {"sql": "SELECT repeat('x', 1000) || id FROM t LIMIT 10000"}),
        ("/v1/query", {"sql": "SELECT repeat('x', 1000) || id % 8000, SUM(id) FROM t GROUP BY 1", "max_rows": 10_000}),
        ("/v1/export", {"sql": "SELECT s FROM t LIMIT 50000"}),
    ],
    ids=["rows", "estimates", "export"],
)
def test_answers_left_unread_over_http_hold_up_only_their_reader_and_only_meanwhile(up, path, body):
    cluster = up(SMALL)
    noise = " || ".join(f"md5(i || ' {part}')" for part in range(8))
    cluster.load("t", f"SELECT i AS id, {noise} AS s FROM range(100000) r(i)")
    reader, text, large = cluster.tokens["reader"], json.dumps(body), "SELECT s FROM t LIMIT 10000"
    request = f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {reader}\r\nContent-Length: {len(text)}\r\n\r\n{text}"
    with killed_afterwards(cluster):
        with contextlib.ExitStack() as held:
            for _ in range(80):
                connection = held.enter_context(socket.socket())
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                connection.settimeout(120)
                connection.connect(("127.0.0.1", urlsplit(cluster.urls[0]).port))
                connection.sendall(request.encode())
                connection.recv(1)
                time.sleep(0.25)
                assert peak_mib(cluster) < 512
            assert len(cluster.sql(large)) == 10_000
        eventually(lambda: isinstance(ask(cluster, large, reader), list))


@pytest.fixture
def flying(up):
    """A cluster, and a function that begins to read a large answer from it."""
    cluster = up("--workers 1 --copies 1")
    cluster.load("t", "SELECT i AS id, md5(i::TEXT) AS s FROM range(3000000) r(i)")
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {cluster.token}".encode())])
    with killed_afterwards(cluster), flight.connect(cluster.urls[0].replace("http", "grpc")) as client:

        def begin():
            rows = client.do_get(flight.Ticket(command("TicketStatementQuery", "SELECT * FROM t")), options)
            return rows, rows.read_chunk().data.num_rows

        yield cluster, begin


def test_a_flight_client_may_read_slowly_and_one_that_stops_keeps_no_coordinator_from_stopping(flying):
    cluster, begin = flying
    # A stream that stands still must not hold up another of its connection.
    stalled, (slow, count), began = begin(), begin(), time.monotonic()
    while time.monotonic() < began + 60:
        count += slow.read_chunk().data.num_rows
        time.sleep(2)
    assert count + slow.read_all().num_rows == 3_000_000
    unread = begin()
    os.kill(cluster.nodes["coordinator-0"]["pid"], signal.SIGTERM)
    eventually(lambda: not cluster.alive("coordinator-0"), seconds=300)
    del stalled, unread


def test_answers_that_a_flight_client_stops_reading_soon_leave_the_memory_and_stay_whole(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS id FROM range(14000) r(i)")
    sql = "SELECT id, nullif(id % 3, 0) = 1 AS flag, repeat('x', 1000) || id AS s FROM t ORDER BY id"
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {cluster.token}".encode())])
    small_window = [("grpc.http2.bdp_probe", 0)]
    with killed_afterwards(cluster), flight.connect(cluster.urls[0].replace("http", "grpc"), generic_options=small_window) as client:
        unread = []
        with pytest.raises(pa.ArrowException, match="have not been read"):
            for _ in range(20):
                unread.append(client.do_get(flight.Ticket(command("TicketStatementQuery", sql)), options))
        eventually(lambda: time.sleep(2) or isinstance(ask(cluster, sql), list))
        wanted = cluster.duckdb.execute(sql).fetchall()
        for rows in unread:
            assert list(zip(*rows.read_all().to_pydict().values())) == wanted


def test_a_reader_who_reads_is_not_refused_for_the_answers_before(up):
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS id FROM range(100000) r(i)")
    with contextlib.ExitStack() as held:
        for _ in range(30):
            db = held.enter_context(postgres(cluster, cluster.tokens["reader"], autocommit=False))
            assert len(db.execute("SELECT repeat('x', 1000) || id FROM t LIMIT 10000", prepare=True).fetchall()) == 10_000


def test_counts_of_distinct_values_spill_beside_other_aggregates(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed --worker-flag=--exact-memory=32 --coordinator-flag=--exact-memory=32")
    cluster.load("t", ROWS.format(1_500_000), "--shard-key id")
    plain = "COUNT(*), COUNT(*) FILTER (WHERE id < 0), SUM(h), AVG(x), MIN(x), MAX(s), SUM(id * 0.5)"
    for sql in [
        "SELECT COUNT(DISTINCT s), COUNT(DISTINCT h) FROM t",
        f"SELECT COUNT(DISTINCT s), SUM(DISTINCT h) FILTER (WHERE a = 1), COUNT(DISTINCT x * 0 * (a - 5)), {plain} FROM t",
        "SELECT NULLIF(a % 2, 0), COUNT(DISTINCT s), COUNT(DISTINCT NULLIF(a % 2, 0)), COUNT(*) FROM t GROUP BY 1",
    ]:
        cluster.check(sql, seconds=300)


def test_the_first_rows_of_long_texts_are_found_in_little_memory(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed --worker-flag=--exact-memory=32 --coordinator-flag=--exact-memory=32")
    cluster.load("t", "SELECT i AS id, repeat(md5(i::TEXT), 30) AS s FROM range(400000) r(i)", "--shard-key id")
    for rest in ["s LIMIT 100", "s DESC LIMIT 100 OFFSET 7", "reverse(s), id LIMIT 150"]:
        cluster.check(f"SELECT id, s FROM t ORDER BY {rest}", ordered=True, seconds=300)


@pytest.mark.usefixtures("five_cores")
def test_a_sort_around_a_subquerys_bounds_spills(up):
    cluster = up("--workers 2 --coordinator-flag=--exact-memory=32")
    cluster.load("t", "SELECT i AS id, repeat(md5(i::TEXT), 8) AS s, i % 1000 AS v FROM range(300000) r(i)")
    groups = "(SELECT s, AVG(v) AS m FROM t GROUP BY 1) AS dataset"
    with postgres(cluster, cluster.token) as db:
        for rest in ["ORDER BY s", "ORDER BY s DESC LIMIT 2000"]:
            wanted = cluster.duckdb.execute(f"SELECT s, m FROM {groups} {rest}").fetchall()
            assert_same(db.execute(f"SELECT s, m_low FROM {groups} {rest}").fetchall(), wanted, ordered=True)


def test_many_queries_with_long_keys_keep_a_coordinator_within_its_memory(start):
    cluster = start("--workers 1 --layout fixed --coordinator-flag=--memory=512")
    cluster.load("t", "SELECT i AS id, repeat(md5(i::TEXT), 30) AS s FROM range(40000) r(i)")
    queries = [Query(cluster, "SELECT s, SUM(id) FROM t GROUP BY 1", max_rows=100) for _ in range(40)]
    eventually(lambda: cluster.peak["coordinator-0"] > 512 or all(query.ended.is_set() for query in queries), 120)
    assert cluster.peak["coordinator-0"] <= 512


def test_a_count_of_distinct_values_spills_beside_a_median(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed --worker-flag=--exact-memory=32 --coordinator-flag=--exact-memory=32")
    cluster.load("t", ROWS.format(1_500_000), "--shard-key id")
    cluster.check("SELECT COUNT(DISTINCT s), MEDIAN(a) FILTER (WHERE id < 100) FROM t", seconds=300)


def test_a_count_of_distinct_values_spills_beside_an_ordered_aggregate(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed --worker-flag=--exact-memory=32 --coordinator-flag=--exact-memory=32")
    cluster.load("t", ROWS.format(1_500_000), "--shard-key id")
    cluster.check("SELECT COUNT(DISTINCT s), STRING_AGG(s, ',' ORDER BY id) FILTER (WHERE id < 3) FROM t", seconds=300)
    cluster.check("SELECT COUNT(DISTINCT s) FROM t GROUP BY GROUPING SETS ((a // 10), (a // 10))", seconds=300)


def test_a_count_of_distinct_values_spills_under_a_rollup(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed --worker-flag=--exact-memory=32 --coordinator-flag=--exact-memory=32")
    cluster.load("t", ROWS.format(1_500_000), "--shard-key id")
    rows = "(SELECT NULLIF(a % 2, 0) AS k, s, x FROM t)"
    cluster.check(f"SELECT k, GROUPING(k), COUNT(DISTINCT s), COUNT(*), MAX(x) FROM {rows} GROUP BY ROLLUP (k)", seconds=300)


def test_an_aggregate_over_whole_partitions_spills(start):  # noqa: F811
    cluster = start("--workers 1 --layout fixed --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    cluster.load("t", "SELECT i AS id, nullif(i % 2, 0) AS k FROM range(600000) r(i)", "--shard-key id")
    calls = "SUM(id) OVER (PARTITION BY k) AS part, COUNT(*) OVER () AS n, MAX(s) OVER () AS top"
    rows = f"SELECT s, {calls} FROM (SELECT *, repeat('x', 1000) || id AS s FROM t)"
    assert cluster.sql(f"SELECT MAX(part), MIN(n), SUM((s = top)::INT) FROM ({rows})") == [[300_000**2, 600_000, 1]]
