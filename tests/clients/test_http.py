import http.client
import io
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import ballpark
import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi as flight
from ballpark._connection import Coordinators
from conftest import BY_REGION, Cluster, eventually


def ask(cluster, method, path, body=None, token=None):
    with closing(http.client.HTTPConnection("127.0.0.1", cluster.port)) as connection:
        connection.request(method, path, body, {"Authorization": f"Bearer {token or cluster.token}"})
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read().splitlines()[-1])


def arrow_stream():
    sink, rows = io.BytesIO(), pa.table({"n": range(1000)})
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows, max_chunksize=100)
    return sink.getvalue()


@pytest.mark.parametrize(
    "body",
    [
        "",
        "[",
        "{}",
        '{"sql": 7}',
        '{"sql": "SELEKT"}',
        '{"sql": "SELECT 1", "confidence": 1.5}',
        '{"sql": "SELECT 1", "max_rows": -1}',
        '{"sql": "SELECT COUNT(*) FROM sales", "resume": "forged"}',
        pytest.param(json.dumps({"sql": "SELECT 1" + " " * 1_100_000}), id="long"),
    ],
)
def test_bad_requests_are_refused_in_json(cluster, body):
    status, reply = ask(cluster, "POST", "/v1/query", body)
    assert status // 100 == 4 and reply["error"]["code"] and reply["error"]["message"]


@pytest.mark.parametrize(
    "route",
    [
        "POST /v1/query",
        "DELETE /v1/query/q-1",
        "POST /v1/tables/t/load",
        "GET /v1/tables/sales/schema",
        "GET /v1/status",
        "GET /metrics",
        "DELETE /v1/workers/worker-0",
    ],
)
def test_strangers_stay_out(cluster, route):
    assert ask(cluster, *route.split(), token="wrong")[0] == 401


def test_roles(cluster):
    reader, loader = cluster.tokens["reader"], cluster.tokens["loader"]
    assert ask(cluster, "POST", "/v1/tables/mine/load", arrow_stream(), reader)[0] == 403
    assert ask(cluster, "POST", "/v1/tables/mine/load", arrow_stream(), loader)[1]["rows"] == 1000
    assert ask(cluster, "POST", "/v1/query", '{"sql": "DROP TABLE sales"}', loader)[0] == 403
    assert ask(cluster, "POST", "/v1/query", '{"sql": "DROP TABLE mine"}', loader)[0] == 200
    assert ask(cluster, "DELETE", "/v1/workers/worker-0", token=loader)[0] == 403


def test_a_load_that_is_cut_short_leaves_no_trace(cluster):
    every_batch = arrow_stream()[:-8]
    assert (
        ask(cluster, "POST", "/v1/tables/cut/load?load_id=a", every_batch)[1]["error"]["code"] == "truncated"
    )
    with socket.create_connection(("127.0.0.1", cluster.port)) as dying:
        head = f"POST /v1/tables/cut/load?load_id=a HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n"
        dying.sendall(f"{head}Content-Length: {len(arrow_stream())}\r\n\r\n".encode() + every_batch)
        dying.shutdown(socket.SHUT_WR)
        assert b"200 OK" not in dying.makefile("rb").read()
    assert "cut" not in cluster.run("query", "SHOW TABLES", "--format", "csv")
    loads = [ask(cluster, "POST", "/v1/tables/cut/load?load_id=a", arrow_stream())[1] for _ in range(2)]
    assert [(load["rows"], load["repeated"]) for load in loads] == [(1000, False), (1000, True)]


def test_only_its_owner_or_an_admin_sees_or_cancels_a_query(cluster):
    with cluster.expecting_a_cancel():
        updates = iter(ballpark.Client(cluster.urls[1], cluster.tokens["loader"]).query(BY_REGION))
        path = f"/v1/query/{next(updates).query_id}"
        assert ask(cluster, "GET", "/v1/status", token=cluster.tokens["reader"])[1]["queries"] == []
        assert ask(cluster, "DELETE", path, token=cluster.tokens["reader"])[0] in (403, 404)
        assert ask(cluster, "DELETE", path)[0] == 200
        assert list(updates)[-1].state == "cancelled"


def test_health_metrics_and_status(cluster):
    assert cluster.get("/healthz") == cluster.get("/readyz") == "ok\n"
    ballpark.Client(cluster.urls[0], cluster.token).query(BY_REGION).until(0.01)
    assert "ballpark_time_to_usable_seconds_bucket" in cluster.get("/metrics")
    with cluster.paused("worker-1"):
        assert "2 of 3 workers up" in cluster.run("status", BALLPARK_URL=cluster.urls[1])
        assert 'ballpark_workers{state="down"} 1' in cluster.get("/metrics")
    eventually(lambda: "Every segment has all its copies" in cluster.run("status"))


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """A cluster with a certificate, and the file of its authority."""
    folder = tmp_path_factory.mktemp("secured")
    keys, cluster = folder / "credentials", Cluster(folder)
    flags = [
        f"--coordinator-flag=--tls-certificate={keys}/node.pem",
        f"--coordinator-flag=--tls-key={keys}/node.key",
    ]
    cluster.manage("up", "--workers", "1", "--copies", "1", *flags)
    yield cluster, keys / "authority.pem"
    cluster.manage("down")


def test_with_a_certificate_every_way_in_needs_tls(secured):
    cluster, authority = secured
    ca, address, token = str(authority), f"localhost:{cluster.port}", cluster.token
    secure = {"BALLPARK_URL": f"https://{address}", "BALLPARK_CA": ca}
    assert cluster.run("query", "SELECT 7 AS n", "--format", "csv", **secure) == "n\n7\n"
    assert ballpark.Client(f"https://{address}", token, ca=ca).query("SELECT 7").exact().rows == [(7,)]
    with psycopg.connect(f"postgres://me:{token}@{address}", sslmode="verify-full", sslrootcert=ca) as db:
        assert db.execute("SELECT 7").fetchall() == [(7,)]
    options = {
        "adbc.flight.sql.authorization_header": f"Bearer {token}",
        "adbc.flight.sql.client_option.tls_root_certs": authority.read_text(),
    }
    with flight.connect(f"grpc+tls://{address}", options, autocommit=True) as db, db.cursor() as cursor:
        assert cursor.execute("SELECT 7").fetchall() == [(7,)]

    assert "certificate" in cluster.run("status", check=False, BALLPARK_URL=f"https://{address}")
    cluster.run("status", check=False, BALLPARK_URL=f"http://{address}")
    with pytest.raises(psycopg.OperationalError, match="needs TLS"):
        psycopg.connect(f"postgres://me:{token}@{address}", sslmode="disable")


def test_python_awaits_a_slow_load_under_tls_while_the_coordinator_lives(secured, monkeypatch):
    cluster, authority = secured
    client = ballpark.Client(f"https://localhost:{cluster.port}", cluster.token, ca=str(authority))
    checks, check = [], Coordinators._require_alive
    monkeypatch.setattr(Coordinators, "_require_alive", lambda *given: checks.append(check(*given)))
    with ThreadPoolExecutor() as pool:
        with cluster.paused("worker"):
            loading = pool.submit(client.load, "slow", pa.table({"n": range(1000)}))
            eventually(lambda: checks)
        assert loading.result().rows == 1000
