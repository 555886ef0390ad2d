"""Rows that are shown because their estimates came out high still cover, whoever picks them."""

import fcntl
import os
import pty
import re
import struct
import subprocess
import termios

import ballpark
import psycopg
import pytest
from estimates import assert_held, assert_stated, load_orders
from harness import BINARY, holds
from test_intervals import ROWS, SMALL, ask, stop, uniform


def connect(cluster, **options):
    host, port = cluster.urls[0].split("//")[1].rsplit(":", 1)
    return psycopg.connect(
        host=host, port=port, user="analyst", password=cluster.token, dbname="ballpark", autocommit=True, **options
    )


@pytest.mark.parametrize("pick", ["ORDER BY 2 DESC LIMIT 3", "HAVING MAX(price) > 501.3"])
def test_rows_picked_around_a_subquerys_bounds_cover(up, pick):
    cluster = up(SMALL)
    cluster.load("quotes", f"SELECT (hash(i) % 200)::INT AS lane, 470 + 60 * {uniform(1)} AS price {ROWS}")
    dataset = "SELECT lane, AVG(price) AS price FROM quotes GROUP BY lane"
    truths = dict(cluster.duckdb.execute(dataset).fetchall())

    def assert_covered(sql):
        with connect(cluster, options="-c ballpark.until=1%") as connection:
            rows = [row for _ in range(60) for row in connection.execute(sql).fetchall()]
        held = [
            holds({"low": low, "high": high}, truths[lane])
            for lane, _, low, high in rows
            if (low, high) != (None, None)
        ]
        assert_held(held)

    assert_covered(
        f"SELECT lane, MAX(price), MAX(price_low), MAX(price_high) FROM ({dataset}) AS dataset GROUP BY 1 {pick}"
    )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT lane, SUM(price) / SUM(SUM(price)) OVER () FROM quotes GROUP BY lane",
        "SELECT lane, ROUND(SUM(price)) FROM quotes GROUP BY ROLLUP (lane)",
    ],
    ids=["share", "rounded_rollup"],
)
def test_the_largest_rows_of_a_nested_query_cover(up, sql):
    cluster = up(SMALL)
    cluster.load("quotes", f"SELECT (hash(i) % 400)::INT AS lane, 470 + 60 * {uniform(1)} AS price {ROWS}")
    assert_stated(cluster, sql, 100, max_rows=20)


@pytest.mark.parametrize("cut", ["max_rows", "limit"])
def test_the_means_of_the_largest_groups_cover(up, cut):
    cluster = up(SMALL)
    load_orders(cluster, lanes=400)
    sql = "SELECT lane, AVG(price) FROM orders JOIN items USING (id) GROUP BY lane"
    shown, fields = (sql, {"max_rows": 5}) if cut == "max_rows" else (f"{sql} LIMIT 5", {})
    assert_stated(cluster, shown, 100, sql, **fields)
    assert_stated(cluster, shown, 100, sql, moment=stop, until=0.02, **fields)


def on_a_terminal(cluster, lines, *words):
    """All that `ballpark query` draws on a terminal of so many lines."""
    ours, theirs = pty.openpty()
    fcntl.ioctl(theirs, termios.TIOCSWINSZ, struct.pack("HHHH", lines, 120, 0, 0))
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token, "TERM": "xterm"}
    with subprocess.Popen(
        [BINARY, "query", *map(str, words)], stdin=theirs, stdout=theirs, stderr=theirs, env=variables
    ):
        os.close(theirs)
        drawn = b""
        try:
            while piece := os.read(ours, 1 << 16):
                drawn += piece
        except OSError:
            pass
    os.close(ours)
    return re.sub(r"\x1b\[[0-9;?]*[A-Za-z]", "", drawn.decode())


@pytest.mark.parametrize("order", ["", "ORDER BY 2 DESC"], ids=["largest", "ordered"])
def test_the_rows_that_fit_on_a_terminal_cover(up, order):
    cluster = up(SMALL)
    cluster.load(
        "quotes",
        f"SELECT (hash(i) % 1000)::INT AS lane, 470 + 60 * {uniform(1)} AS price FROM range(8000000) AS rows(i)",
    )
    sql = f"SELECT lane, SUM(price) AS total FROM quotes GROUP BY lane {order}"
    truths = dict(cluster.duckdb.execute(sql).fetchall())

    def assert_covered(*flags):
        held = []
        for seed in range(60):
            drawn = on_a_terminal(cluster, 24, "--until", "15%", "--seed", seed, *flags, sql)
            rows = re.findall(
                r"^\s*([\d,]+)\s+([\d,.]+) ± +([\d,.]+)\s*$", drawn[drawn.rindex("total") :], re.MULTILINE
            )
            numbers = [[float(text.replace(",", "")) for text in row] for row in rows]
            held += [abs(value - truths[lane]) <= half for lane, value, half in numbers]
        assert len(held) >= 60
        assert_held(held)

    assert_covered()


def test_a_small_group_that_a_wrapper_asks_for_is_there_and_as_close_as_was_asked(up):
    cluster = up(SMALL)
    lane = "CASE WHEN i = 7 THEN 200 WHEN i % 2000 = 0 THEN 100 ELSE i % 30 END::INT"
    cluster.load("quotes", f"SELECT {lane} AS lane, 1000 * {uniform(1)} AS price {ROWS}")
    dataset = "SELECT lane, AVG(price) AS price FROM quotes GROUP BY lane"
    with connect(cluster, options="-c ballpark.until=5%") as connection:
        for lane in [100, 200] * 5:
            sql = f"SELECT MAX(price), MAX(price_low), MAX(price_high) FROM ({dataset}) AS dataset WHERE lane = {lane} GROUP BY lane"
            [(price, low, high)] = connection.execute(sql).fetchall()
            assert (high - low) / 2 <= 0.05 * price


@pytest.mark.parametrize("total", ["SUM(price)", "SUM(price) / SUM(SUM(price)) OVER ()"], ids=["plain", "nested"])
def test_the_rows_that_a_notebook_draws_cover(up, total):
    cluster = up(SMALL)
    cluster.load("quotes", f"SELECT (hash(i) % 500)::INT AS lane, 470 + 60 * {uniform(1)} AS price {ROWS}")
    sql = f"SELECT lane, {total} FROM quotes GROUP BY lane"
    truths, held = dict(cluster.duckdb.execute(sql).fetchall()), []
    with ballpark.Client(cluster.urls[0], token=cluster.token) as client:
        for seed in range(40):
            update = next(update for update in client.query(sql, seed=seed) if update.rows)
            drawn = update._repr_html_().count("<tr>") - 1
            held += [holds(vars(cell), truths[lane]) for lane, cell in update.rows[:drawn]]
    assert_held(held)


def test_the_rows_just_past_those_in_view_cover(up):
    cluster = up(SMALL)
    cluster.load("quotes", f"SELECT (hash(i) % 1000)::INT AS lane, 470 + 60 * {uniform(1)} AS price {ROWS}")
    for total in ("SUM(price)", "SUM(price) / SUM(SUM(price)) OVER ()"):
        sql = f"SELECT lane, {total} FROM quotes GROUP BY lane ORDER BY 2 DESC"
        truths = dict(cluster.duckdb.execute(sql).fetchall())
        updates = ask(cluster, sql, 20, in_view=10)
        assert_held([holds(cell, truths[lane]) for update in updates for lane, cell in update["rows"][10:20]])
        assert_held([holds(cell, truths[lane]) for update in updates for lane, cell in update["rows"][990:]])


@pytest.mark.parametrize(
    "wrapper",
    [
        "SELECT MAX(price_low) FILTER (WHERE lane = 100), MAX(price_high) FILTER (WHERE lane = 100) FROM {}",
        "SELECT price_low, price_high FROM {} ORDER BY lane DESC LIMIT 1",
    ],
    ids=["pivot", "last_key"],
)
def test_a_small_group_that_a_wrapper_picks_by_its_key(up, wrapper):
    cluster = up(SMALL)
    lane = "CASE WHEN i % 2000 = 0 THEN 100 ELSE i % 30 END::INT"
    cluster.load("quotes", f"SELECT {lane} AS lane, 1000 * {uniform(1)} AS price {ROWS}")
    sql = wrapper.format("(SELECT lane, AVG(price) AS price FROM quotes GROUP BY lane) AS dataset")
    with connect(cluster, options="-c ballpark.until=5%") as connection:
        for _ in range(5):
            [(low, high)] = connection.execute(sql).fetchall()
            assert high - low <= 0.051 * (high + low)


def test_every_group_that_a_wrapper_names_is_there(up):
    cluster = up(SMALL)
    lane = "CASE WHEN i = 7 THEN 200 ELSE i % 30 END::INT"
    cluster.load("quotes", f"SELECT {lane} AS lane, (i % 30 = 2 OR i = 1)::INT AS mode, 100 + i % 7 AS price {ROWS}")
    dataset = "(SELECT lane, mode, AVG(price) AS price FROM quotes GROUP BY lane, mode) AS dataset"
    with connect(cluster, options="-c ballpark.until=5%") as connection:
        for test, groups in [
            ("lane IN (1, 200) AND mode = 0", 2),
            ("lane IN (3, 4, 5, 6, 200)", 5),
            ("lane::TEXT = '3' OR lane::TEXT = '200'", 2),
            ("lane IN (1, 2) AND mode > 0", 2),
        ] * 3:
            assert len(connection.execute(f"SELECT price_low FROM {dataset} WHERE {test}").fetchall()) == groups, test
        pivot = f"SELECT SUM(CASE lane WHEN 200 THEN price_high ELSE 0 END) FROM {dataset}"
        assert connection.execute(pivot).fetchone()[0] >= 100
        large = connection.execute(f"SELECT price_low, price_high FROM {dataset} WHERE lane IN (3, 4)").fetchall()
        assert [low < high for low, high in large] == [True, True]


@pytest.fixture(scope="module")
def like_lanes(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    lanes = f"SELECT (hash(i) % 500)::INT AS lane, 470 + 60 * {uniform(1)} AS price FROM range(2000000) r(i)"
    cluster.load("t", f"SELECT *, lane % 2 AS region FROM ({lanes})")
    return cluster


def assert_rows_cover(cluster, until, fetch, truths):
    """Each row is a key, an estimate and its bounds."""
    truths = dict(cluster.duckdb.execute(truths).fetchall())
    with connect(cluster, options=f"-c ballpark.until={until}") as db:
        rows = [row for _ in range(25) for row in fetch(db)]
    assert any(low < high for *_, low, high in rows), "all ran to exact"
    assert_held([holds({"low": low, "high": high}, truths[key]) for key, _, low, high in rows])


@pytest.mark.parametrize("key", ["", "region,"], ids=["no_key", "some_keys"])
def test_AF06_the_greatest_of_groups_whose_keys_are_not_selected_covers(like_lanes, key):
    means = f"(SELECT {key} AVG(price) AS v FROM t GROUP BY region, lane) d"
    first, rest = ("region", f"FROM {means} GROUP BY region") if key else ("0", f"FROM {means}")
    sql = f"SELECT {first}, MAX(v), MAX(v_low), MAX(v_high) {rest}"
    assert_rows_cover(like_lanes, "1%", lambda db: db.execute(sql), f"SELECT {first}, MAX(v) {rest}")


def test_AF07_a_limit_among_rows_that_tie_in_a_key_covers(like_lanes):
    counts = "SELECT region, lane, COUNT(*) AS n FROM t GROUP BY 1, 2"
    sql = f"SELECT lane, n, n_low, n_high FROM ({counts}) d ORDER BY region LIMIT 5"
    assert_rows_cover(like_lanes, "15%", lambda db: db.execute(sql), "SELECT lane, COUNT(*) FROM t GROUP BY 1")


LANES = "SELECT lane, AVG(price) AS v FROM t GROUP BY 1"
BEST_LANES = f"{LANES} ORDER BY 2 DESC"


@pytest.mark.parametrize(
    "around",
    [
        "{}",
        "SELECT lane, v, v_low, v_high FROM ({}) d LIMIT 10000",
        f"SELECT lane, v, v_low, v_high FROM ({LANES}) d ORDER BY v DESC",
    ],
    ids=["plain", "CH01_limit", "CH01_sort"],
)
def test_AF08_the_first_rows_of_a_cursor_cover(like_lanes, around):
    def first_rows(db):
        with db.transaction(), db.cursor("top") as cursor:
            return cursor.execute(around.format(BEST_LANES)).fetchmany(10)

    assert_rows_cover(like_lanes, "1%", first_rows, BEST_LANES)


def test_CH02_the_greatest_by_a_coarser_key_of_the_same_name_covers(like_lanes):
    zones = f"SELECT lane // 250 AS lane, v, v_low, v_high FROM ({LANES}) d"
    sql = f"SELECT lane, MAX(v), MAX(v_low), MAX(v_high) FROM ({zones}) e GROUP BY 1"
    truths = f"SELECT lane // 250, MAX(v) FROM ({LANES}) GROUP BY 1"
    assert_rows_cover(like_lanes, "1%", lambda db: db.execute(sql), truths)


def test_rows_that_a_provisional_column_picks_cover(like_lanes):
    """A lane has about one dear row in a sample, so those that are seen to have any have too many."""
    dear = "SUM(CASE WHEN price > 529.7 THEN 20 ELSE 1 END)"
    lanes = f"SELECT lane, {dear} AS v, ANY_VALUE(IF(price > 529.7, 'dear', 'fair')) AS kind FROM t GROUP BY 1"
    sql = f"SELECT lane, v, v_low, v_high FROM ({lanes}) d WHERE kind < 'fair'"
    assert_rows_cover(like_lanes, "50%", lambda db: db.execute(sql), f"SELECT lane, v FROM ({lanes})")


CAPPED = """
import java.sql.*;
public class Capped {
    public static void main(String[] given) throws Exception {
        Statement statement = DriverManager.getConnection(given[0], "u", given[1]).createStatement();
        statement.execute("SET ballpark.until = '1%'");
        statement.setMaxRows(2);
        for (int run = 0; run < 25; run++)
            for (ResultSet rows = statement.executeQuery(given[2]); rows.next(); )
                System.out.println(rows.getInt(1) + " " + rows.getDouble(3) + " " + rows.getDouble(4));
    }
}
"""


@pytest.mark.parametrize(
    "sql", [BEST_LANES, f"SELECT lane, v, v_low, v_high FROM ({BEST_LANES}) d ORDER BY v"], ids=["plain", "wrapper"]
)
def test_AF08_the_rows_that_jdbc_caps_an_answer_to_cover(like_lanes, tmp_path, sql):
    truths = dict(like_lanes.duckdb.execute(BEST_LANES).fetchall())
    (program := tmp_path / "Capped.java").write_text(CAPPED)
    url = like_lanes.urls[0].replace("http:", "jdbc:postgresql:") + "/any"
    java = ["java", "-cp", "/usr/share/java/postgresql.jar", program, url, like_lanes.token, sql]
    rows = [map(float, line.split()) for line in subprocess.check_output(java, text=True).splitlines()]
    assert_held([holds({"low": low, "high": high}, truths[lane]) for lane, low, high in rows])


def test_groups_cover_at_a_stop_for_which_a_share_of_them_is_enough(up):
    """The groups that end such a query are those whose intervals happen to be narrow."""
    cluster = up(SMALL)
    rows = f"SELECT i AS id, (hash(i) % 40)::INT AS lane, -ln({uniform(1)} + 1e-9) AS price {ROWS}"
    cluster.load("quotes", rows, "--shard-key id")
    sql = "SELECT lane, AVG(price) FROM quotes GROUP BY lane"
    stops = ask(cluster, sql, 100, moment=stop, until=0.025, largest="all", share=0.25)
    assert len(stops) > 50
    truths = dict(cluster.duckdb.execute(sql).fetchall())
    narrowest = [sorted(it["rows"], key=lambda row: row[1]["high"] / row[1]["low"])[:10] for it in stops]
    assert_held([holds(cell, truths[lane]) for rows in narrowest for lane, cell in rows])
