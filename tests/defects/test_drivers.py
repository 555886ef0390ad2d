"""What a driver, psql or a browser sends is what is run, and it is run once."""

import datetime
import decimal
import http.server
import json
import re
import shutil
import threading
import uuid

import ballpark
import psycopg
import pyarrow as pa
import pytest
from harness import Refused
from playwright.sync_api import sync_playwright
from test_security import ONE, postgres, stream_of


def test_sql_that_is_not_utf8_is_refused(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t (s VARCHAR)")
    cluster.sql("INSERT INTO t VALUES ('Müller \ufffd')")
    with postgres(cluster, cluster.token) as db:
        for sql in ["INSERT INTO t VALUES ('Möller')", "DELETE FROM t WHERE s <> 'Müller'"]:
            for prepare in [False, True]:
                with pytest.raises(psycopg.errors.CharacterNotInRepertoire):
                    db.execute(sql.encode("latin1"), prepare=prepare)
        assert db.execute("SELECT s FROM t WHERE s = 'Müller \ufffd'").fetchall() == [("Müller \ufffd",)]
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[1]]


def test_a_text_beside_a_duration_is_an_interval_or_an_error(up):
    cluster = up(ONE)
    cluster.load("trips", "SELECT TIMESTAMP '2026-01-01' AS began, began + to_minutes(10 * i) AS ended FROM range(-9, 200) r(i)")
    count = "SELECT COUNT(*) FROM trips WHERE ended - began"
    for test in ["> '30 minutes'", "> '00:30:00'", "BETWEEN '-0:30:00.5' AND '25:00:00'", "IN ('1 day 0:30:00')", "< '1 day -23:30:00'"]:
        cluster.check(f"{count} {test}")
    for nonsense in ["> 'banana'", "> '42'", "> began::VARCHAR", "< GREATEST(ended - began, 'banana')"]:
        with postgres(cluster, cluster.token) as db, pytest.raises(psycopg.Error):
            db.execute(f"{count} {nonsense}")
    with postgres(cluster, cluster.token) as db:
        assert db.execute(f"{count} > %t", [datetime.timedelta(minutes=30)]).fetchall() == [(196,)]


def test_a_place_in_parentheses_orders_the_rows(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id, i * 7 % 1000 AS g FROM range(1000) r(i)")
    for rows in ["SELECT id, g FROM t", "SELECT g, SUM(id) FROM t GROUP BY (1)", "SELECT id, g FROM t UNION ALL SELECT 5000, 5000"]:
        cluster.check(f"{rows} ORDER BY ((2)) DESC LIMIT 2", ordered=True)
    assert cluster.sql("SELECT id FROM t ORDER BY $1 DESC LIMIT 2", parameters=[1]) == [[999], [998]]


def test_an_empty_list_never_stands_for_a_null(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id FROM range(10) r(i)")
    assert cluster.sql("SELECT COUNT(*) FROM t WHERE id NOT IN $1", parameters=[[]]) == [[10]]
    with pytest.raises(Refused, match="must follow IN"):
        cluster.sql("SELECT COUNT(*) FROM t WHERE id NOT IN (0, $1)", parameters=[[]])


def test_a_subquery_whose_bounds_are_selected_keeps_its_tables_and_its_digits(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id, 9007199254740993 AS big FROM range(10) r(i)")
    cluster.load("u", "SELECT 1 AS k")
    with postgres(cluster, cluster.token) as db:
        for source in ["u, t", "(t CROSS JOIN u)"]:
            for name in ["t", "t (id)"]:
                with pytest.raises(psycopg.errors.UndefinedColumn):
                    db.execute(f"WITH {name} AS (SELECT 1 AS id) SELECT s_low FROM (SELECT SUM(t.id) AS s FROM {source}) x")
        assert db.execute("WITH id AS (SELECT 1), q AS (SELECT SUM(id) AS s FROM t) SELECT s_low FROM q").fetchall() == [(45,)]
        value, low, high = db.execute("SELECT s, s_low, s_high FROM (SELECT MAX(big) AS s FROM t) x").fetchone()
        assert low < value == 9007199254740993 < high


def test_a_change_may_have_any_text(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t (s VARCHAR, n INTEGER)")
    for text in ["a''b", "x = ''", r"say \'hi\'", "\\'\n\\n'' é \\"]:
        cluster.sql("INSERT INTO t VALUES ($1, 1)", parameters=[text])
        cluster.sql("UPDATE t SET s = s || $1, n = 2 WHERE s = $1", parameters=[text])
        cluster.sql("CREATE OR REPLACE VIEW v AS SELECT s, n, $1 AS same FROM t", parameters=[text])
        assert cluster.sql("SELECT * FROM v") == [[text * 2, 2, text]]
        assert cluster.sql("DELETE FROM t WHERE s = $1", parameters=[text * 2]) == [["deleted 1 row"]]


def test_a_change_that_the_browser_repeats_is_made_once(up):
    """Chromium sends a request again if its connection closes before the reply. A load balancer may pick any coordinator for each."""
    cluster = up(f"{ONE} --coordinators 3")
    cluster.sql("CREATE TABLE t AS SELECT 100 AS v")
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser:
        page = browser.new_page()

        def repeat(route):
            if "UPDATE" in route.request.post_data:
                assert json.loads(cluster.http("POST", "/v1/query", route.request.post_data_buffer, url=first).readlines()[-1])["state"] == "exact"
            route.continue_()

        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.route("**/v1/query", repeat)
        for first, left in zip(cluster.urls, [90, 80]):
            page.get_by_label("SQL").fill("UPDATE t SET v = v - 10")
            page.keyboard.press("Control+Enter")
            page.locator("#state", has_text=re.compile("Failed|Exact")).wait_for()
            assert cluster.sql("SELECT v FROM t") == [[left]]
            page.get_by_text("look before you run it again").wait_for()


@pytest.mark.parametrize("text", ["PAR1", "PAR1PAR1PAR1"])
def test_an_export_that_only_seems_to_end_replaces_no_file(up, tmp_path, text):
    """Under HTTP/1.0, which nginx speaks unless told otherwise, a reply ends when its connection does."""
    cluster = up(ONE)
    cluster.load("t", f"SELECT '{text}' AS s, i AS id FROM range(100000) r(i)")
    whole, file = cluster.http("POST", "/v1/export", {"table": "t"}).read(), tmp_path / "t.parquet"

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(whole[:sent])

        do_POST = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        for sent in [len(whole), 0, 4, whole.index(len(text).to_bytes(4, "little") + b"PAR1") + 8, len(whole) // 2, len(whole) - 1]:
            done = cluster.run("export", "t", file, check=False, env={"BALLPARK_URL": f"http://127.0.0.1:{proxy.server_port}"})
            assert (done.returncode == 0, file.read_bytes() == whole) == (sent == len(whole), True), done.stderr
        proxy.shutdown()


def test_a_rollback_to_a_savepoint_takes_a_setting_back(up):
    cluster = up(ONE)
    steps = {"BEGIN; SET ballpark.until = '10%'; SAVEPOINT a; SET ballpark.until = '20%'; SAVEPOINT b": "0.2"}
    steps |= {"SET ballpark.until = '30%'; SAVEPOINT b; RESET ALL; ROLLBACK TO b": "0.3", "RELEASE b; ROLLBACK TO SAVEPOINT b": "0.2"}
    steps |= {"ROLLBACK TO a": "0.1", "SET ballpark.until = '40%'; ROLLBACK WORK TO a": "0.1", "ROLLBACK": "exact"}
    with postgres(cluster, cluster.token) as db:
        for sql, left in steps.items():
            db.execute(sql)
            assert db.execute("SHOW ballpark.until").fetchall() == [(left,)], sql


def test_a_rollback_takes_a_setting_back(up):
    """That is all that a pool does before it lends a connection again."""
    cluster = up(ONE)
    with postgres(cluster, cluster.token, autocommit=False) as db:
        for end, left in [(db.rollback, "exact"), (db.commit, "0.1")]:
            db.execute("SET ballpark.until = '10%'")
            end()
            db.rollback()
            assert db.execute("SHOW ballpark.until").fetchall() == [(left,)]


def test_a_cursor_has_the_rows_of_when_it_was_declared(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id FROM range(5) r(i)")
    with postgres(cluster, cluster.token, autocommit=False) as db, db.cursor("c") as cursor:
        cursor.execute("SELECT * FROM t ORDER BY id")
        cluster.sql("DELETE FROM t")
        cluster.sql("ALTER TABLE t ADD COLUMN s VARCHAR")
        assert cursor.fetchmany(2) + cursor.fetchall() == [(id,) for id in range(5)]


def test_a_piped_script_keeps_every_letter_of_its_texts(up):
    cluster = up(ONE)
    cluster.run("query", input="CREATE TABLE t (s VARCHAR); -- new\r\nINSERT INTO t VALUES ('a\r\nb\bc');\r\n\\q\r\n")
    assert cluster.sql("SELECT s FROM t") == [["a\r\nb\bc"]]


def test_what_drivers_cast_to_a_bare_numeric_is_not_cut_to_three_places(up):
    """The first three are Ibis's, and the last is a parameter in JDBC's simple mode."""
    cluster = up(ONE)
    cluster.load("t", "SELECT 0.123456789::DOUBLE AS x")
    for value in [
        "ROUND(CAST(x AS DECIMAL), 5)",
        "LOG(CAST(2 AS DECIMAL), CAST(x AS DECIMAL))",
        "CAST(x AS DECIMAL) % CAST(2 AS DECIMAL)",
        "('1.234567'::numeric)",
    ]:
        with pytest.raises(Refused, match="three places"):
            cluster.sql(f"SELECT {value} FROM t")
    cluster.check("SELECT ROUND(x::NUMERIC, 3), '1.2500'::NUMERIC, x::DECIMAL FROM t")
    cluster.check("SELECT ROUND(d::NUMERIC, 4), n::NUMERIC % 3::NUMERIC, LOG(2::NUMERIC, n::NUMERIC) FROM (SELECT 12.34 AS d, 8 AS n)")


def test_a_key_that_is_a_bare_numeric_may_be_rounded(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT 12.34 AS d")
    cluster.check("SELECT ROUND(d::NUMERIC, 4), COUNT(*) FROM t GROUP BY d::NUMERIC")
    cluster.check("SELECT d::NUMERIC % 5::NUMERIC, 1 / CAST(d AS NUMERIC), COUNT(*) FROM t GROUP BY d::NUMERIC")
    cluster.check("SELECT CAST(ROUND(CAST(d AS DECIMAL), 1) AS DOUBLE PRECISION) FROM t GROUP BY ROUND(CAST(d AS DECIMAL), 1)")


def test_a_stored_text_that_is_cast_to_a_bare_numeric_is_not_cut_to_three_places(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT '0.123456789' AS s")
    for value in ["ROUND(s::NUMERIC, 5)", "ROUND(quoted::NUMERIC, 5)", "ROUND(TRY_CAST(trim(s) AS NUMERIC), 5)", "'1e-7'::NUMERIC"]:
        with pytest.raises(Refused, match="three places"):
            cluster.sql(f"SELECT {value} FROM t, (SELECT '0.12345' AS quoted)")
    with postgres(cluster, cluster.token) as db:
        for mark in ["%t", "%b"]:
            with pytest.raises(psycopg.Error, match="three places"):
                db.execute(f"SELECT ROUND({mark}::NUMERIC, 5)", ["0.123456789"])
    cluster.check("SELECT ROUND(s::NUMERIC, 3), ROUND(s::DECIMAL(18, 9), 5), ROUND('0.12'::NUMERIC, 5) FROM t")


def test_what_ibis_rounds_is_never_rounded_twice(up):
    """DuckDB gives 0.13 for this SQL, and Ibis writes it for PostgreSQL, which gives 0.12."""
    cluster = up(ONE)
    cluster.load("t", "SELECT 0.1246::DOUBLE AS x, 0.1246 AS fine, 0.125 AS coarse")
    for value, to in [("0.1246e0", "DOUBLE PRECISION"), ("AVG(x)", "DOUBLE PRECISION"), ("fine", "DECIMAL(12, 2)")]:
        with pytest.raises(Refused, match="ballpark.ibis.connect"):
            cluster.sql(f"SELECT CAST(ROUND(CAST({value} AS DECIMAL), 2) AS {to}) FROM t")
    cluster.check("SELECT CAST(ROUND(CAST(coarse AS DECIMAL), 2) AS DECIMAL(12, 2)), ROUND(x::NUMERIC, 2)::DOUBLE PRECISION FROM t")


def test_what_sqlalchemy_divides_by_is_not_cut_to_three_places(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT 100::DOUBLE AS amount, 0.0014::DOUBLE AS rate, 1.0825 AS fx, 1.25 AS price, 3 AS n")
    for divisor in ["nullif(rate, 0)", "avg(rate)", "nullif(fx, 0)", "0.0004", "n / CAST(7 AS NUMERIC)"]:
        with pytest.raises(Refused, match="three places"):
            cluster.sql(f"SELECT amount / CAST({divisor} AS NUMERIC) FROM t GROUP BY amount, rate, fx, n")
    cluster.check("SELECT amount / CAST(n AS NUMERIC), rate::DECIMAL(18, 3) / CAST(price AS NUMERIC), amount / rate::NUMERIC FROM t")


def test_times_are_read_as_superset_writes_them(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT TIMESTAMP '2026-03-02 10:07:00' AS ts, 7 AS n")
    for value, wanted in [
        ("TO_TIMESTAMP('2026-03-01 13:04:05.000006', 'YYYY-MM-DD HH24:MI:SS.US')", datetime.datetime(2026, 3, 1, 13, 4, 5, 6)),
        ("TO_DATE('2026-03-01', 'YYYY-MM-DD')", datetime.date(2026, 3, 1)),
        ("DATE_TRUNC('hour', ts) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM ts) / 5)", datetime.datetime(2026, 3, 2, 10, 5)),
        ("timestamp 'epoch' + n * interval '1 second'", datetime.datetime(1970, 1, 1, 0, 0, 7)),
    ]:
        with postgres(cluster, cluster.token) as db:
            assert db.execute(f"SELECT {value}, COUNT(*) FROM t GROUP BY {value}").fetchall() == [(wanted, 1)]


def test_the_catalog_lists_views_and_counts_what_it_lacks_as_zero(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT 1 AS n")
    cluster.sql("CREATE VIEW v AS SELECT * FROM t")
    with postgres(cluster, cluster.token) as db:
        assert db.execute("SELECT table_name FROM information_schema.views").fetchall() == [("v",)]
        assert db.execute("SELECT COUNT(*) FROM information_schema.table_constraints").fetchall() == [(0,)]
        assert db.execute("SELECT (SELECT COUNT(*) FROM pg_catalog.pg_trigger) + 1").fetchall() == [(1,)]


def test_a_cursor_whose_fetch_has_failed_gives_no_more_rows(up):
    """A cancel while the rows are sent fails it in the same way."""
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id, IF(i = 5000, chr(0), 'k') AS s FROM range(6000) r(i)")
    with postgres(cluster, cluster.token, autocommit=False) as db:
        db.execute("DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id")
        db.execute("DECLARE other CURSOR FOR SELECT id FROM t ORDER BY id")
        db.execute("SAVEPOINT s")
        with pytest.raises(psycopg.errors.CharacterNotInRepertoire):
            db.execute("FETCH 5990 FROM c")
        db.execute("ROLLBACK TO s")
        with pytest.raises(psycopg.errors.InvalidSqlStatementName):
            db.execute("FETCH ALL FROM c")
        db.execute("ROLLBACK TO s")
        assert len(db.execute("FETCH ALL FROM other").fetchall()) == 6000


def test_texts_may_be_filtered_and_computed_with_around_a_subquerys_bounds(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT 'Name ' || i % 5 AS s, i % 1000 AS v FROM range(3000) r(i)")
    groups = "FROM (SELECT s, AVG(v) AS m FROM t GROUP BY 1) AS dataset"
    tests = ["s = 'Name 1'", "s IN ('Name 1', 'Name 2')", "lower(s) LIKE '%1'", "s BETWEEN 'Name 2' AND 'Name 3'"]
    with postgres(cluster, cluster.token) as db:
        for sql in [
            f"SELECT upper(s), s || 'x', lag(s) OVER (ORDER BY s), m_low {groups}",
            f"SELECT left(s, 6), MAX(m_low) {groups} GROUP BY 1",
            *(f"SELECT s, m_low {groups} WHERE {test}" for test in tests),
        ]:
            assert sorted(db.execute(sql).fetchall()) == sorted(cluster.duckdb.execute(sql.replace("m_low", "m")).fetchall()), sql


def test_a_statement_after_a_missing_semicolon_is_not_dropped(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t (n INTEGER)")
    commands = [
        *["BEGIN", "BEGIN WORK ISOLATION LEVEL READ COMMITTED, READ WRITE", "START TRANSACTION NOT DEFERRABLE", "SAVEPOINT s"],
        *["ROLLBACK TRANSACTION TO SAVEPOINT s", "RELEASE s", "COMMIT AND CHAIN", "ABORT AND NO CHAIN", "END WORK", "COMMIT"],
        *["SET application_name = 'job'", "SET SESSION search_path TO '$user', public", "SET LOCAL extra_float_digits = -1", "SET ballpark.until = 1%"],
        *["SET TIME ZONE 'UTC'", "SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "SET ROLE NONE", "SET NAMES 'UTF8'"],
        *["SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET TRANSACTION READ WRITE"],
        *["RESET ALL", "RESET ballpark.until", "RESET TIME ZONE", "DEALLOCATE ALL", "DEALLOCATE PREPARE p"],
    ]
    with postgres(cluster, cluster.token) as db:
        for at, command in enumerate(commands):
            for change in ["INSERT INTO t VALUES (1)", "UPDATE t SET n = 2", "DELETE FROM t"]:
                # An error fails its transaction, so each has a connection of its own, in the same state.
                with postgres(cluster, cluster.token) as other:
                    other.execute(";".join(commands[:at]))
                    with pytest.raises(psycopg.errors.SyntaxError):
                        other.execute(f"{command}\n{change}")
            db.execute(command)


def test_a_read_only_transaction_changes_nothing(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t (n INTEGER)")
    with postgres(cluster, cluster.token) as db:
        for beginning in ["BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY", "COMMIT AND CHAIN"]:
            db.execute(f"{beginning}; SAVEPOINT s")
            for change in ["INSERT INTO t VALUES (1)", "DROP TABLE t"]:
                with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                    db.execute(change)
                db.execute("ROLLBACK TO s")
        db.execute("COMMIT")
        db.execute("INSERT INTO t VALUES (2)")
    assert cluster.sql("SELECT n FROM t") == [[2]]


def test_set_transaction_says_whether_changes_are_refused(up):
    cluster = up(ONE)
    with postgres(cluster, cluster.token) as db:
        db.execute("BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            db.execute("CREATE TABLE t (n INTEGER)")
        db.execute("ROLLBACK AND CHAIN; SET TRANSACTION READ WRITE; CREATE TABLE t (n INTEGER); COMMIT")
        db.execute("SET TRANSACTION READ ONLY")
        db.execute("INSERT INTO t VALUES (1)")


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_a_list_may_be_the_parameter_of_any_and_all(up, mark):
    cluster, day = up(ONE), datetime.date(2026, 1, 1)
    texts = ["a", "", "NULL", 'b "c", {d}', "e\\'); --", " é "]
    rows = [(n, text, day + datetime.timedelta(n), decimal.Decimal(n) / 4) for n, text in enumerate(texts)] + [(None,) * 4]
    cluster.duckdb.execute("CREATE TABLE rows (n BIGINT, s TEXT, d DATE, x DECIMAL(9, 2))")
    cluster.duckdb.executemany("INSERT INTO rows VALUES (?, ?, ?, ?)", rows)
    cluster.load("t", "FROM rows")
    with postgres(cluster, cluster.token) as db:
        for column, values in zip("nsdx", zip(*rows)):
            for items in [[], [None], values[:1], values[1:3], values[2:6], values[3:]]:
                some = sum(item is not None for item in items)
                others = 0 if None in items else 6 - some if items else 7
                for test, wanted in [(f"{column}=ANY({mark})", some), (f"{column} <> ALL ({mark})", others), (f"NOT {column} = ANY({mark})", others)]:
                    assert db.execute(f"SELECT COUNT(*) FROM t WHERE {test}", [list(items)]).fetchall() == [(wanted,)], (test, items)
        assert db.execute(f"SELECT COUNT(*) FROM t WHERE n = ANY({mark})", [list(range(-5000, 5000, 2))]).fetchall() == [(3,)]
        for wrong in [[[1], [2]], 1, "{1,}", '{"1"2}', "{1) OR (true}"]:
            with pytest.raises(psycopg.Error):
                db.execute(f"SELECT COUNT(*) FROM t WHERE n = ANY({mark})", [wrong])
        assert db.execute(f"DELETE FROM t WHERE n = ANY({mark}) AND s <> {mark}", [[0, 1, 2**40], "a"]).rowcount == 1


def test_a_list_is_not_taken_for_one_text(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT unnest(['a', 'b', 'c']) AS s")
    with postgres(cluster, cluster.token) as db:
        for test, items in [("NOT IN %s", ["a", "b"]), ("NOT IN /* */ %s", ("a", "b")), ("NOT IN (%s)", [1, 2]), ("<> %s", [1, 2])]:
            with pytest.raises(psycopg.errors.SyntaxError, match="ANY"):
                db.execute(f"DELETE FROM t WHERE s {test}", [items])
        assert db.execute("SELECT SUM(POSITION(lower(s) IN %s)) FROM t WHERE s IN (%s, %s)", ["{abc}", "a", "b"]).fetchall() == [(5,)]


@pytest.mark.parametrize("change", ["DROP TABLE t", "CREATE TABLE u (n INTEGER)", "GRANT SELECT ON t TO someone", "INSERT INTO t VALUES (1)"])
def test_no_change_is_run_again_by_its_resume_token(up, change):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t (n INTEGER)")
    token = cluster.last(change)["resume"]
    cluster.sql("CREATE TABLE IF NOT EXISTS t (n INTEGER)")
    with pytest.raises(Refused, match="cannot be resumed"):
        cluster.last(change, resume=token)
    cluster.sql("SELECT * FROM t")


def test_a_publication_with_a_misspelt_field_is_refused(up):
    cluster, key = up(ONE), "0123456789ab"
    cluster.sql("CREATE TABLE t AS SELECT 'old' AS s")
    cluster.http("POST", f"/v1/tables/t/load?staging={key}", stream_of(pa.record_batch({"s": ["new"]})))
    staged = json.load(cluster.http("GET", f"/v1/tables/t%20(loading%20{key})/sources"))["provenance"]
    body = {"staging": key, "digest": staged["digest"], "load_id": key, "new_files_only": False}
    with pytest.raises(Refused, match="unknown field"):
        cluster.http("POST", "/v1/tables/t/publish", body | {"replace": "All"})
    cluster.http("POST", "/v1/tables/t/publish", body | {"replacing": "All"})
    assert cluster.sql("SELECT s FROM t") == [["new"]]


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_a_span_and_a_time_of_day_may_be_parameters_and_a_uuid_is_not_guessed_at(up, mark):
    cluster, key, noon = up(ONE), uuid.UUID(int=0xABC << 100), datetime.datetime(2026, 1, 1, 12)
    cluster.sql(f"CREATE TABLE t AS SELECT upper('{key}') AS id, TIMESTAMP '{noon}' AS a, TIMESTAMP '{noon}' + INTERVAL 25 HOUR AS b")
    with postgres(cluster, cluster.token) as db:
        for span in [datetime.timedelta(*parts) for parts in [(0,), (1, 3600), (1, 3600, 1), (-2, 5, 7), (400,), (0, 86399, 999999)]]:
            asked = db.execute(f"SELECT a + {mark}, b - a >= {mark} FROM t", [span, span])
            assert asked.fetchall() == [(noon + span, datetime.timedelta(hours=25) >= span)]
        for test, value in [(f"<> {mark}", key), (f"<> ALL({mark})", [key])]:
            assert db.execute(f"DELETE FROM t WHERE id {test}", [value]).rowcount == 0
        for test, value in [("id", str(key).upper()), ("a::TIME", noon.time())]:
            assert db.execute(f"SELECT COUNT(*) FROM t WHERE {test} = {mark}", [value]).fetchall() == [(1,)]


def test_the_end_of_a_day_may_be_a_parameter(up):
    """It is what JDBC sends for `LocalTime.MAX`."""
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t AS SELECT '23:59:59.999999' AS s")
    with postgres(cluster, cluster.token) as db:
        reply = db.pgconn.exec_params(b"SELECT COUNT(*) FROM t WHERE s < $1", [b"24:00:00"], [psycopg.postgres.types["time"].oid])
        assert not reply.error_message and reply.get_value(0, 0) == b"1"


def test_a_format_and_a_zone_may_be_parameters(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t AS SELECT TIMESTAMP '2026-01-02 03:04:05' AS a")
    with postgres(cluster, cluster.token) as db:
        sql = "SELECT strftime(a, %s), to_char(a, %s), a AT TIME ZONE 'UTC' AT TIME ZONE %s FROM t"
        assert db.execute(sql, ["%Y/%d", "HH24:MI", "Europe/Oslo"]).fetchall() == [("2026/02", "03:04", datetime.datetime(2026, 1, 2, 4, 4, 5))]


def test_a_table_may_be_named_like_a_function(up):
    cluster = up(ONE)
    with postgres(cluster, cluster.token) as db:
        db.execute("CREATE TABLE version (id INTEGER)")
        db.execute("INSERT INTO version (id) VALUES (1)")
        assert db.execute("SELECT id FROM version").fetchall() == [(1,)]
        assert "PostgreSQL" in db.execute("SELECT version()").fetchone()[0]
        db.execute("INSERT INTO public.version (id) VALUES (2)")
        for sql in ["WITH version(a) AS (SELECT id FROM public.version) SELECT SUM(a) FROM version", "SELECT SUM(a) FROM version AS version(a)"]:
            assert db.execute(sql).fetchall() == [(3,)]


def test_a_table_that_is_named_like_a_catalog_is_not_taken_for_an_empty_one(up):
    cluster = up(ONE)
    with postgres(cluster, cluster.token) as db:
        for table in ["pg_logs", "pg_index", "information_schema_old", "ballpark_tables"]:
            cluster.sql(f"CREATE TABLE {table} AS SELECT 'ballpark' AS db")
            assert db.execute(f"SELECT COUNT(*) FROM {table}").fetchall() == [(1,)]
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                db.execute(f"SELECT COUNT(*), current_database() FROM {table}")
        assert db.execute("SELECT COUNT(*) FROM pg_catalog.pg_index").fetchall() == [(0,)]


def test_the_console_shows_every_digit_of_a_sum_of_integers(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE t AS SELECT 1300000000000091 AS n")
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser:
        page = browser.new_page()
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.get_by_label("SQL").fill("SELECT SUM(n) AS total FROM t")
        page.keyboard.press("Control+Enter")
        page.locator("#state", has_text="Exact").wait_for()
        page.get_by_role("gridcell", name="1300000000000091").wait_for()


def test_a_time_needs_no_seconds(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT TIMESTAMP '2026-01-01' + to_minutes(i) AS moment, strftime(moment, '%Y-%m-%d %H:%M') AS s FROM range(999) r(i)")
    cluster.both("INSERT INTO t VALUES ('2026-01-01 07:00', '2026-01-01T07:01')")
    for test in [
        "moment > '2026-01-01 07:00'",
        "moment BETWEEN '2026-01-01T07:00' AND TIMESTAMP '2026-01-01 08:30'",
        "moment IN ('2026-01-01 07:00', '2026-01-01 07:05:00')",
        "moment = s::TIMESTAMP",
        "moment = TRY_CAST(s AS TIMESTAMP)",
        "moment::DATE = '2026-01-01 07:00'::DATE",
    ]:
        cluster.check(f"SELECT COUNT(*) FROM t WHERE {test}")


def test_a_load_id_of_zero_is_an_id_like_any_other(up):
    cluster = up(ONE)
    client = ballpark.Client(cluster.urls[0], cluster.token)
    for number in [0, 1, 0, 1]:
        client.load("t", pa.table({"n": [number]}), load_id=number)
    with pytest.raises(ValueError):
        client.load("t", pa.table({"n": [2]}), load_id="")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2]]
