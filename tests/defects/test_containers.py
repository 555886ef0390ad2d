"""Python's calls take the values that they are given, or refuse the container."""

import datetime
import pickle
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import ballpark
import numpy
import pandas
import pytest

DAY, MOMENT = datetime.date(2026, 1, 2), datetime.datetime(2026, 1, 2, 5, 6)
FRAME = pandas.DataFrame({"lane": [7, 8, 9], "kg": [400, 100, 200]})
TOKYO = datetime.timezone(datetime.timedelta(hours=9))


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1")
    cluster.load("regions", "SELECT unnest(['north', 'south']) AS region")
    return cluster


@pytest.fixture
def client(cluster):
    return ballpark.Client(cluster.urls, cluster.token)


@pytest.mark.parametrize("given", [{"region": "north"}, "n", b"n", pandas.DataFrame({"region": ["north"]})])
def test_parameters_are_not_taken_from_keys_or_letters(cluster, client, given):
    with pytest.raises(TypeError, match="give a list"):
        client.query("DELETE FROM regions WHERE region <> $1", given).exact()
    assert cluster.sql("SELECT COUNT(*) FROM regions") == [[2]]


def test_parameters_have_an_order_and_a_focus_has_whole_values(client):
    with pytest.raises(TypeError, match="give a list"):
        client.query("SELECT $1, $2", {"a", "b"})
    with pytest.raises(TypeError, match="give a list"):
        client.query("SELECT region, COUNT(*) FROM regions GROUP BY 1", focus=("region", "north"))
    with pytest.raises(TypeError, match="timedelta"):
        client.query("SELECT $1", [numpy.timedelta64(3, "M")])
    with pytest.raises(ValueError, match="years"):
        client.query("SELECT $1", [numpy.datetime64("12000-01-01")])


@pytest.mark.parametrize("kind", [list, tuple, iter, numpy.array, pandas.Series])
def test_parameters_come_from_any_sequence(client, kind):
    assert client.query("SELECT $1 AS a, $2 AS b", kind([3, 4])).exact().rows == [(3, 4)]
    assert client.query("SELECT 1", {}).exact().rows == [(1,)]


@pytest.mark.parametrize(
    "data",
    [
        FRAME.to_dict(),
        {"name": "abc"},
        {"lane": FRAME.lane[:2], "kg": FRAME.kg[1:]},
        {"lane": {7, 8}, "kg": [1, 2]},
        {"lane": FRAME.lane, "kg": FRAME.kg.sort_values()},
        pandas.DataFrame({"seen": pandas.Categorical([DAY, MOMENT])}),
        {"seen": pandas.Categorical([DAY, MOMENT])},
        {"seen": [[DAY], [MOMENT]]},
        {"visit": [{"seen": DAY}, {"seen": MOMENT}]},
        {"opens": [datetime.time(9, tzinfo=TOKYO)]},
    ],
)
def test_a_load_stores_no_other_values_than_it_was_given(client, data):
    with pytest.raises((TypeError, ValueError), match="the column"):
        client.load("mistaken", data)


def test_sound_containers_load(cluster, client):
    seen = pandas.Categorical([MOMENT, None, MOMENT])
    client.load("sound", {"lane": FRAME.lane, "kg": iter(FRAME.kg), "n": range(3), "seen": seen})
    assert cluster.sql("SELECT SUM(lane * kg), SUM(n), SUM(hour(seen)) FROM sound") == [[5400, 3, 10]]


def test_an_error_crosses_to_another_process():
    error = pickle.loads(pickle.dumps(ballpark.Error("overloaded", "wait", transient=True)))
    assert (error.code, str(error), error.transient) == ("overloaded", "wait", True)


class BrokenProxy(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b'HTTP/1.0 502 Bad Gateway\r\n\r\n{"message": "Bad Gateway"}')


def test_a_proxy_that_fails_in_json_counts_as_unreachable():
    with ThreadingHTTPServer(("127.0.0.1", 0), BrokenProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with pytest.raises(ballpark.Error, match="502") as failure:
            ballpark.Client(f"http://127.0.0.1:{proxy.server_port}", "any").query("SELECT 1").exact()
        proxy.shutdown()
    assert failure.value.transient


def test_CA41_a_notebook_shows_an_estimate_that_is_not_a_number(up):
    cluster = up("--workers 1 --copies 1")
    x = "CASE WHEN i % 10 = 0 THEN 'nan'::DOUBLE ELSE i END"
    cluster.load("t", f"SELECT i AS id, {x} AS x FROM range(3000000) r(i)")
    for update in ballpark.Client(cluster.urls, cluster.token).query("SELECT MAX(x), AVG(id) FROM t", max_step=0.05):
        assert update._repr_html_()
