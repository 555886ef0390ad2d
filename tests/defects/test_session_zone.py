"""A PostgreSQL session's time zone means what it does in DuckDB, in queries and in changes."""

import datetime
import itertools
import re
from urllib.parse import urlsplit

import psycopg
import pytest

ZONES = ["UTC", "America/New_York", "Asia/Kolkata", "Pacific/Kiritimati"]
#: Every 25 minutes, around both changes of New York's clocks.
ROWS = """SELECT range AS id, wall + INTERVAL 1 HOUR * (id % 11 - 2) AS utc, wall, wall::DATE AS d, wall::TEXT AS s FROM (
    SELECT range, IF(range % 2 = 0, TIMESTAMP '2026-03-07', TIMESTAMP '2026-10-31') + INTERVAL 25 MINUTE * (range // 2) AS wall
    FROM range(300))"""
VALUES = [
    *["t", "t::DATE", "t::TIMESTAMP", "t::TIMESTAMP::TIME", "TRY_CAST(t AS DATE)", "t || 'x'", "concat(id, t)"],
    *["wall::TIMESTAMPTZ", "d::TIMESTAMPTZ", "s::TIMESTAMPTZ", "TIMESTAMPTZ '2026-07-01 12:00:00.25'"],
    *[f"date_trunc('{unit}', t)" for unit in ["second", "minute", "day", "week", "month", "year"]],
    *[f"EXTRACT({part} FROM t)::BIGINT" for part in ["minute", "hour", "day", "dow", "month", "epoch"]],
    *["strftime(t, '%d %H:%M')", "dayname(t)", "last_day(t)", "to_timestamp(id * 3600)::DATE"],
    *["t + INTERVAL 1 DAY", "t - INTERVAL 24 HOUR", "INTERVAL '1 month 1 day 1 hour' + t", "t - INTERVAL 1 DAY * id"],
    *["EXTRACT(epoch FROM t - wall) * (id < 20)::INT", "date_diff('day', d, t)", "date_diff('month', t, wall)"],
    *["t < wall", "d <= t", "t = wall", "t >= '2026-03-08'", "t < '2026-03-08 03:00:00+02'", "t < 'infinity'"],
    *["t BETWEEN d AND wall", "wall IN (t, '2026-03-07')", "(t, 1) = (wall, 1)", "greatest(t, wall)"],
    *["CASE WHEN id < 9 THEN d WHEN id < 99 THEN wall ELSE t END", "COALESCE(NULL, wall, t)"],
    *["LAG(t, 1, '2026-01-01') OVER (ORDER BY id)", "(SELECT MAX(t) FROM e)::DATE", "wall IN (t - INTERVAL 4 HOUR)"],
    *["t AT TIME ZONE 'UTC'", "wall AT TIME ZONE 'UTC'", "wall AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'"],
    *["wall::DATE", "date_trunc('day', wall) + INTERVAL 1 DAY", "current_date = now()::DATE"],
    *[f"TIMESTAMPTZ '2026-01-01 12:00{zone}'" for zone in ["+02", "Z", "-03:30", " Europe/Oslo"]],
    *["TIMESTAMP '2026-01-01 12:00+02'", "t < '2026-03-08 03:00+02'", "NULLIF(wall, t)", "NULLIF(d, t)"],
    "COUNT(*) OVER (ORDER BY t RANGE INTERVAL 1 DAY PRECEDING) + COUNT(t < 'infinity') OVER (ORDER BY t)",
]
QUERIES = [
    "SELECT SUM(SUM(id)) OVER (ORDER BY date_trunc('day', t) RANGE INTERVAL 1 DAY PRECEDING) FROM e GROUP BY date_trunc('day', t)",
    "SELECT t::DATE, COUNT(*), MIN(t)::TEXT FROM e GROUP BY 1 HAVING MIN(t) > DATE '2026-03-08'",
    "SELECT date_trunc('day', t)::TEXT, SUM(id) FROM e GROUP BY ROLLUP (date_trunc('day', t))",
    "SELECT * FROM days",
    "SELECT date_trunc(lower('DAY'), t)::TEXT, date_trunc(CASE WHEN 1 = 2 THEN 'day' ELSE 'month' END, t)::TEXT FROM e",
    *[
        f"SELECT x::DATE, MAX(x)::TEXT, COUNT(*) FROM ({rows}) u(x) GROUP BY 1"
        for rows in [
            "SELECT d FROM e UNION ALL SELECT t FROM e",
            "SELECT NULL FROM e UNION ALL SELECT t FROM e",
            "SELECT d FROM e EXCEPT SELECT t FROM e",
            "SELECT CASE WHEN id < 9 THEN d ELSE t END FROM e",
            "SELECT CASE WHEN id < 9 THEN '2026-01-01' ELSE t END FROM e",
            "VALUES (DATE '2026-01-02'), (TIMESTAMPTZ '2026-01-01 00:00:00+00')",
        ]
    ],
    "SELECT COUNT(*) FROM e WHERE wall >= TIMESTAMPTZ '2026-11-01 05:30:00+00'",
    "SELECT COUNT(*) FROM e WHERE wall - INTERVAL 9 DAY < TIMESTAMPTZ '2026-02-27 05:30:00+00'",
    "SELECT COUNT(*) FROM e WHERE year(t + INTERVAL 2 MONTH) = 2027",
    "SELECT COUNT(*), SUM(a.id) FROM e a JOIN e b ON a.t = b.wall",
    "SELECT SUM(id) FROM e JOIN (SELECT wall AS t FROM e) b USING (t)",
    "SELECT id FROM e WHERE wall IN (SELECT t FROM e)",
    "SELECT id, date_trunc('hour', t)::TEXT, NULLIF(wall, t) FROM e WHERE hour(t) <> 1 AND hour(wall) <> 2",
    "SELECT id FROM e a WHERE EXISTS (SELECT 1 FROM e b WHERE b.id = a.id AND b.d = a.t::DATE)",
    "SELECT x::TEXT FROM (SELECT wall AS x FROM e UNION SELECT t FROM e UNION SELECT d FROM e) u",
    "SELECT x::TEXT FROM (SELECT wall AS x FROM e EXCEPT SELECT t FROM e) u",
    "SELECT t FROM e UNION ALL SELECT s FROM e",
    "SELECT x::TEXT FROM (VALUES (TIMESTAMPTZ '2026-01-01 00:00:00+00'), (DATE '2026-01-02'), ('2026-01-03')) v(x)",
    "SELECT COUNT(*) OVER (ORDER BY t RANGE INTERVAL 1 DAY PRECEDING) FROM e WHERE id % 2 = 0 AND id < 200",
    """WITH RECURSIVE r AS (SELECT TIMESTAMPTZ '2026-03-06' AS x UNION ALL
        SELECT x + INTERVAL 1 DAY FROM r WHERE x < '2026-03-10') SELECT x::TEXT FROM r""",
]


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --copies 1")
    cluster.load("e", f"SELECT * EXCLUDE (utc), utc AT TIME ZONE 'UTC' AS t FROM ({ROWS})")
    cluster.both("CREATE VIEW days AS SELECT t::DATE AS d, COUNT(*) AS n FROM e GROUP BY 1")
    return cluster


def connect(cluster, zone, token=None):
    port, password = urlsplit(cluster.urls[0]).port, token or cluster.token
    db = psycopg.connect(host="127.0.0.1", port=port, user="any", password=password, autocommit=True)
    for engine in db, cluster.duckdb:
        engine.execute(f"SET TIME ZONE '{zone}'")
    return db


def differences(cluster, db, queries):
    found = {}
    for sql in queries:
        try:
            ours, theirs = (sorted(engine.execute(sql).fetchall(), key=str) for engine in (db, cluster.duckdb))
        except psycopg.Error as error:
            found[sql] = str(error)
            continue
        if len(ours) != len(theirs) or set(ours) != set(theirs):
            found[sql] = (list(set(ours) - set(theirs))[:2], list(set(theirs) - set(ours))[:2])
    return found


@pytest.mark.parametrize("zone", ZONES)
def test_a_query_has_duckdbs_answer_in_that_zone(cluster, zone):
    with connect(cluster, zone) as db:
        assert differences(cluster, db, [*(f"SELECT id, ({it})::TEXT FROM e" for it in VALUES), *QUERIES]) == {}


def test_elapsed_time_a_repeated_hour_and_the_rows_of_a_subquery_are_as_in_postgresql(cluster):
    first = "TIMESTAMPTZ '2026-11-01 01:30:00-04'"
    with connect(cluster, "America/New_York") as db:
        sql = f"SELECT date_trunc('hour', {first})::TEXT, EXTRACT(epoch FROM {first} + INTERVAL 1 DAY - {first})"
        assert db.execute(sql).fetchone() == ("2026-11-01 01:00:00-04", 25 * 3600)
        among = "SELECT SUM(id) FROM e WHERE t IN (SELECT wall{} FROM e)".format
        assert db.execute(among("")).fetchone() == cluster.duckdb.execute(among("::TIMESTAMPTZ")).fetchone()


def test_a_case_of_a_date_and_an_instant_is_sent_as_an_instant(cluster):
    with connect(cluster, "America/New_York") as db:
        rows = db.execute("SELECT t, v FROM (SELECT t, CASE WHEN id < 0 THEN d ELSE t END AS v FROM e) u")
        assert all(t == v for t, v in rows)


def test_FE04_a_frame_of_days_has_no_later_row_in_a_repeated_hour(cluster):
    rows = "(VALUES (TIMESTAMPTZ '2026-11-01 01:45:00-04'), (TIMESTAMPTZ '2026-11-01 01:15:00-05')) v(t)"
    with connect(cluster, "America/New_York") as db:
        sql = f"SELECT COUNT(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING) FROM {rows} ORDER BY t"
        assert db.execute(sql).fetchall() == [(1,), (2,)]


def moved(span, sign):
    """As in PostgreSQL. DuckDB takes hours away before days, and may take the first of two hours that clocks repeat."""
    time = "a.t"
    for part in re.findall(r"\d+ \w+", span):
        time = f"({time}::{'TIMESTAMP' if re.search('day|month', part) else 'TIMESTAMPTZ'} {sign} INTERVAL '{part}')::TIMESTAMPTZ"
    return time


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Lord_Howe", "Asia/Tokyo"])
def test_FE04_a_frame_has_the_rows_between_its_bounds(cluster, zone):
    frames = [("-1 day", None), (None, "+1 day"), ("-1 day 1 hour", "+2 days"), ("-1 day", "-23 hours 30 minutes")]
    frames += [("-8 months", None), ("+7 months 24 days", "+8 months"), ("-238 days", "-1 day")]
    with connect(cluster, zone) as db:
        for frame, is_ascending in itertools.product(frames, [True, False]):
            side = {"-": "PRECEDING", "+": "FOLLOWING"}
            start, end = (f"INTERVAL '{it[1:]}' {side[it[0]]}" if it else "CURRENT ROW" for it in frame)
            window = f"ORDER BY t {'ASC' if is_ascending else 'DESC'} RANGE BETWEEN {start} AND {end}"
            ours = db.execute(f"SELECT id, SUM(id) OVER ({window}) FROM e ORDER BY id").fetchall()
            ends = [moved(it[1:], "-+"[(it[0] == "+") == is_ascending]) if it else "a.t" for it in frame]
            between = " AND ".join(ends if is_ascending else ends[::-1])
            joined = f"SELECT id, (SELECT SUM(id) FROM e WHERE t BETWEEN {between}) FROM e a ORDER BY id"
            assert ours == cluster.duckdb.execute(joined).fetchall(), window


def test_instants_that_have_become_texts_keep_their_local_parts(cluster):
    with connect(cluster, "America/New_York") as db:
        parts = (
            "SELECT hour(x), strftime(x, '%d %H') FROM (SELECT t AS x FROM e UNION ALL SELECT {}) u ORDER BY 2".format
        )
        assert db.execute(parts("'2026-01-01'")).fetchall() == db.execute(parts("TIMESTAMPTZ '2026-01-01'")).fetchall()


def test_a_change_stores_and_deletes_by_that_zone(cluster):
    with connect(cluster, "America/New_York") as db:
        for statement in [
            "CREATE TABLE kept (id BIGINT, t TIMESTAMPTZ, wall TIMESTAMP, s TEXT)",
            "INSERT INTO kept VALUES (-1, '2026-07-01 12:00', TIMESTAMPTZ '2026-07-01 12:00:00+02', NULL)",
            "INSERT INTO kept VALUES (-2, '2026-07-01 12:00:00+02', '2026-07-01', ''), (-3, DATE '2026-07-01', NULL, '')",
            "INSERT INTO kept SELECT id, wall, t, t::TEXT FROM e",
            "INSERT INTO kept (t) SELECT d FROM e UNION ALL SELECT t FROM e",
            "INSERT INTO kept (wall) SELECT NULL UNION ALL SELECT t FROM e",
            "UPDATE kept SET t = wall, wall = t + INTERVAL 1 DAY WHERE hour(t) = 23",
            "DELETE FROM kept WHERE t < '2026-03-08' OR t::DATE = '2026-10-31'",
            "CREATE TABLE copied AS SELECT id, t::TIMESTAMP AS wall, wall::TIMESTAMPTZ AS t, s FROM kept",
        ]:
            db.execute(statement)
            cluster.duckdb.execute(statement)
        queries = [f"SELECT id, t::TEXT, wall, s, t < wall FROM {table}" for table in ["kept", "copied"]]
        assert differences(cluster, db, queries) == {}


@pytest.mark.parametrize("binary", [False, True])
def test_an_instant_comes_and_goes_with_the_zones_offset(cluster, binary):
    noon = datetime.datetime(2026, 7, 1, 12, tzinfo=datetime.UTC)
    with connect(cluster, "UTC") as db:
        for zone, hours in [
            ("'asia/tokyo'", 9),
            ("-6", -6),
            ("INTERVAL '+05:30' HOUR TO MINUTE", 5.5),
            ("'GMT+3'", -3),
        ]:
            db.execute(f"SET TIME ZONE {zone}")
            sql = "SELECT %b, %b::TIMESTAMP" if binary else "SELECT %t, %t::TIMESTAMP"
            sent, wall = db.execute(sql, [noon, noon], binary=binary).fetchone()
            assert (sent, wall) == (noon, noon.replace(tzinfo=None) + datetime.timedelta(hours=hours))
        db.execute("BEGIN; SET LOCAL TIME ZONE 'asia/tokyo'")
        assert db.execute("SELECT %s", [noon], binary=binary).fetchone()[0].hour == 21
        db.execute("ROLLBACK; RESET TIME ZONE")
        assert db.info.parameter_status("TimeZone") == "UTC"


def test_today_and_the_rest_of_a_query_of_bounds_are_in_that_zone(cluster):
    for zone in ["Pacific/Kiritimati", "Pacific/Pago_Pago"]:
        with connect(cluster, zone) as db:
            now, today = db.execute("SELECT now(), current_date").fetchone()
            assert (now.date(), str(db.info.timezone)) == (today, zone)
            around = "SELECT t::DATE, SUM(n_low) FROM (SELECT t, COUNT(*) AS n FROM e GROUP BY 1) d GROUP BY 1"
            assert sorted(db.execute(around)) == sorted(cluster.duckdb.execute("FROM days").fetchall())


def test_no_zone_opens_rows_that_a_view_hides(cluster):
    cluster.sql("CREATE TABLE closed AS SELECT id, t FROM e")
    cluster.sql("REVOKE SELECT ON closed FROM PUBLIC")
    cluster.sql("CREATE VIEW early AS SELECT id FROM closed WHERE t < '2026-03-08'")
    cluster.sql("GRANT SELECT ON early TO PUBLIC")
    with connect(cluster, "Pacific/Pago_Pago", cluster.issue("ada")) as db:
        assert [list(db.execute("SELECT COUNT(*) FROM early").fetchone())] == cluster.sql("SELECT COUNT(*) FROM early")


def test_now_stands_still_in_any_transaction(cluster):
    with connect(cluster, "UTC") as db:
        with db.transaction():
            began = db.execute("SELECT now()").fetchall()
            db.execute("CREATE TABLE stamped AS SELECT now() AS t")
            around = "SELECT now() FROM (SELECT COUNT(*) AS n FROM e) d WHERE n_low > 0"
            assert [db.execute(it).fetchall() for it in ["SELECT now()", "SELECT t FROM stamped", around]] == [
                began
            ] * 3
        assert db.execute("SELECT now()").fetchall() > began


@pytest.mark.parametrize("zone", ZONES)
def test_buckets_series_and_joins_by_time_keep_their_zone(cluster, zone):
    def series(ends, step, name="generate_series"):
        return f"SELECT x::TEXT, x::DATE FROM {name}({ends}, INTERVAL '{step}') s(x)"

    instants = "TIMESTAMPTZ '2026-03-07', TIMESTAMPTZ '2026-03-11'"
    queries = [
        *(f"SELECT id, time_bucket(INTERVAL '{it}', t)::TEXT FROM e" for it in ["2 hours", "1 day", "1 month"]),
        "SELECT id, time_bucket(INTERVAL '5 hours', t, TIMESTAMPTZ '2026-01-01 01:00')::TEXT FROM e",
        "SELECT id, time_bucket(INTERVAL '1 day', wall)::TEXT FROM e",
        *(series(instants, step) for step in ["1 day", "24 hours", "1 day 1 hour"]),
        series(instants, "1 day", "range"),
        series("TIMESTAMPTZ '2026-01-31', TIMESTAMPTZ '2026-12-31'", "1 month"),
        series("TIMESTAMP '2026-03-07', TIMESTAMPTZ '2026-03-11'", "1 day"),
        series("TIMESTAMP '2026-03-07', TIMESTAMP '2026-03-11'", "1 day"),
        f"""SELECT x::TEXT, COUNT(id) FROM generate_series({instants}, INTERVAL 1 DAY) s(x)
            LEFT JOIN e ON date_trunc('day', t) = x GROUP BY x""",
        "SELECT DISTINCT ON (t::DATE) t::TEXT, id FROM e ORDER BY t::DATE, t DESC, id",
        "SELECT t::TEXT FROM (SELECT DISTINCT ON (d) d, t FROM e ORDER BY d, id) u",
        "SELECT d, arg_max(t, id)::TEXT FROM e GROUP BY d",
        "SELECT a.id, b.t::TEXT FROM e a ASOF JOIN e b ON a.wall >= b.t WHERE hour(a.wall) > 3",
        "SELECT a.id, b.d FROM e a ASOF LEFT JOIN (SELECT DISTINCT d FROM e) b ON a.t >= b.d",
    ]
    with connect(cluster, zone) as db:
        assert differences(cluster, db, queries) == {}


def test_a_copy_stores_by_that_zone(cluster):
    noon = datetime.datetime(2026, 7, 1, 16, tzinfo=datetime.UTC)
    with connect(cluster, "America/New_York") as db:
        db.execute("CREATE TABLE sent (t TIMESTAMPTZ, wall TIMESTAMP, hour TIME)")
        with db.cursor().copy("COPY sent FROM STDIN") as sink:
            sink.write("2026-07-01 12:00\t2026-07-01 12:00\t12:00\n2026-07-01 18:00+02\t2026-07-01 12:00\t12:00\n")
        row = (noon, datetime.datetime(2026, 7, 1, 12), datetime.time(12))
        with db.cursor().copy("COPY sent FROM STDIN (FORMAT binary)") as sink:
            sink.set_types(["timestamptz", "timestamp", "time"])
            sink.write_row(row)
        assert db.execute("SELECT * FROM sent").fetchall() == [(*row[:2], "12:00:00")] * 3


def test_a_merge_and_an_upsert_store_by_that_zone(cluster):
    with connect(cluster, "America/New_York") as db:
        for statement in [
            "CREATE TABLE keyed (id BIGINT PRIMARY KEY, t TIMESTAMPTZ, wall TIMESTAMP)",
            "INSERT INTO keyed SELECT id, wall, t FROM e WHERE id < 100",
            """MERGE INTO keyed USING (SELECT * FROM e WHERE id BETWEEN 50 AND 150) e ON keyed.id = e.id
               WHEN MATCHED AND hour(e.t) > 9 THEN UPDATE SET t = e.d, wall = e.t
               WHEN NOT MATCHED THEN INSERT VALUES (e.id, e.wall, e.t)""",
            """INSERT INTO keyed SELECT id, d, t FROM e WHERE id BETWEEN 130 AND 200
               ON CONFLICT (id) DO UPDATE SET t = excluded.wall, wall = excluded.t""",
            "UPDATE keyed SET t = e.wall, wall = e.t FROM e WHERE e.id = keyed.id + 7 AND e.id < 30",
        ]:
            db.execute(statement)
            cluster.duckdb.execute(statement)
            assert differences(cluster, db, ["SELECT id, t::TEXT, wall FROM keyed"]) == {}, statement
