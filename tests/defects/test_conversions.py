"""Types are converted unasked only where nothing is lost, and a replacement holds only the rows of its range."""

import psycopg
import pytest
from harness import Refused, assert_same
from test_security import postgres

ROWS = """
    SELECT i AS id, DATE '2026-01-01' + (i % 90)::INTEGER AS day, day + INTERVAL 6 HOUR AS seen,
        strftime(day, '%Y%m%d')::INTEGER AS day_key, (i % 15 / 100)::DECIMAL(10, 2) AS fuel, i % 2 = 0 AS paid,
        fuel::VARCHAR AS fuel_text, day::VARCHAR AS day_text, seen::VARCHAR AS seen_text
    FROM range(900) r(i)"""

# Each place where two values must share a type.
MEETINGS = [
    "SELECT COUNT(*) FROM t WHERE {a} >= {b}",
    "SELECT COUNT(*) FROM t WHERE {b} IS NOT DISTINCT FROM {a}",
    "SELECT COUNT(*) FROM t WHERE {a} BETWEEN {b} AND {a}",
    "SELECT COUNT(*) FROM t WHERE {a} IN ({b}, {b})",
    "SELECT COUNT(*) FROM t WHERE ({a}, 1) IN (({b}, 1), ({b}, 2))",
    "SELECT COUNT(*) FROM t WHERE {b} IN (SELECT {a} FROM t u)",
    "SELECT COUNT(*) FROM t WHERE {b} > ALL (SELECT {a} FROM t u WHERE id = 12)",
    "SELECT CASE {a} WHEN {b} THEN 1 END FROM t",
    "SELECT CASE WHEN paid THEN {a} ELSE {b} END FROM t",
    "SELECT GREATEST({a}, {b}), LEAST({b}, {a}) FROM t",
    "SELECT COALESCE(CASE WHEN paid THEN {a} END, {b}) FROM t",
    "SELECT NULLIF({a}, {b}) FROM t",
]


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2")
    cluster.load("t", ROWS, "--time-column day")
    return cluster


def refusal(cluster, sql):
    """The message with which a statement is refused or fails."""
    try:
        update = cluster.last(sql)
    except Refused as refused:
        assert refused.status < 500, sql
        return refused.body
    assert update["state"] == "failed", sql
    return update["error"]["message"]


def count(cluster, table):
    return cluster.sql(f"SELECT COUNT(*) FROM {table}")[0][0]


@pytest.mark.parametrize(
    "a, b, advice",
    [
        ("day", "2026-03-01", "DATE '2026-03-01'"),
        ("day", "20260301", "DATE '2026-03-01'"),
        ("day_key", "DATE '2026-03-01'", "EXTRACT"),
        ("seen", "1772323200", "to_timestamp"),
        ("seen - day", "5", "INTERVAL"),
        ("fuel_text", "0.1", "AS DOUBLE"),
        ("fuel_text", "id", "AS DOUBLE"),
        ("day", "seen_text", "time of day"),
        ("day", "'2026-03-01 12:00:00'", "time of day"),
    ],
)
def test_N01_N02_a_conversion_that_loses_is_refused_wherever_values_meet(cluster, a, b, advice):
    for meeting in [*MEETINGS, "SELECT LAG({a}, 1, {b}) OVER (ORDER BY id) FROM t"]:
        refusal(cluster, meeting.format(a=a, b=b))
    for statement in ["SELECT id FROM t", "DELETE FROM t", "UPDATE t SET id = -1"]:
        assert advice in refusal(cluster, f"{statement} WHERE {a} >= {b}")
    cluster.check("SELECT * FROM t")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT day FROM t UNION ALL SELECT day_key FROM t",
        "SELECT day FROM t EXCEPT SELECT day_key FROM t",
        "SELECT COUNT(*) FROM t a JOIN t b ON a.day = b.day_key",
        "SELECT COUNT(*) FROM t JOIN (SELECT day_key AS day FROM t) b USING (day)",
        "SELECT COUNT(*) FROM t JOIN (SELECT fuel_text AS fuel FROM t) b USING (fuel)",
        "SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE a.day = b.day_key)",
        "SELECT (SELECT COUNT(*) FROM t b WHERE a.day = b.day_key) FROM t a",
        "SELECT * FROM (VALUES (DATE '2026-03-01'), (20260301)) v",
        "UPDATE t SET day = 2026-03-01",
        "UPDATE t SET day = seen",
        "UPDATE t SET paid = id",
        "INSERT INTO t (day) VALUES ('2026-03-01 12:00:00')",
        "INSERT INTO t (day) SELECT seen_text FROM t",
        "INSERT INTO t (paid) VALUES (2)",
    ],
)
def test_N01_N02_sets_joins_and_assignments_follow_the_same_rule(cluster, sql):
    refusal(cluster, sql)
    cluster.check("SELECT * FROM t")


def test_a_text_keeps_its_time_of_day_in_a_union_with_dates(cluster):
    cluster.check("SELECT day FROM t UNION SELECT seen_text FROM t")


@pytest.mark.parametrize(
    "a, b, meant",
    [
        ("fuel", "'0.125'", "0.125"),
        ("fuel", "'0.12'", "0.12"),
        ("fuel", "'1.25e-1'", "0.125"),
        ("id", "'12.5'", "12.5"),
        ("day_key", "'20260301000'", "20260301000"),
        ("day", "'2026-03-01 00:00:00'", "DATE '2026-03-01'"),
        ("day", "day_text", "day"),
        ("seen", "seen_text", "seen"),
        ("day", "seen", "seen"),
    ],
)
def test_a_conversion_that_loses_nothing_is_made_wherever_values_meet(cluster, a, b, meant):
    for meeting in MEETINGS:
        wanted = cluster.duckdb.execute(meeting.format(a=a, b=meant)).fetchall()
        assert_same(cluster.sql(meeting.format(a=a, b=b)), wanted)


def test_a_range_of_dates_may_end_at_a_time_of_day(cluster):
    end = "'2026-03-05 23:59:59'"
    for condition in [f"day BETWEEN '2026-03-01 00:00:00' AND {end}", f"day <= {end}", f"day > {end}", f"{end} >= day"]:
        cluster.check(f"SELECT COUNT(*) FROM t WHERE {condition}")
    for condition in [f"day < {end}", f"{end} <= day", f"day BETWEEN {end} AND '2026-04-01'"]:
        assert "time of day" in refusal(cluster, f"SELECT COUNT(*) FROM t WHERE {condition}")


def test_an_assignment_that_loses_nothing_or_rounds_to_declared_places_is_made(cluster):
    cluster.both("CREATE TABLE assigned (day DATE, paid BOOLEAN, price DECIMAL(10, 2))")
    cluster.both("INSERT INTO assigned VALUES ('2026-03-01 00:00:00', 1, '1.5'), (TIMESTAMP '2026-03-02', 'f', 0.25)")
    cluster.both("INSERT INTO assigned SELECT day_text, id % 2, fuel_text FROM t")
    cluster.both("UPDATE assigned SET day = day + INTERVAL 1 MONTH, price = price * 1.1")
    cluster.check("SELECT * FROM assigned")


def test_V01_a_parameter_of_no_type_keeps_its_digits(cluster):
    cluster.load("quotes", ROWS)
    with postgres(cluster, cluster.token) as db:
        for statement, value, rows in [
            ("SELECT * FROM quotes WHERE fuel > %s", "0.125", 120),
            ("SELECT * FROM quotes WHERE fuel = ANY(%s)", ["0.125", "0.14"], 60),
            ("SELECT id FROM quotes GROUP BY id HAVING SUM(id) > %s", "898.5", 1),
            ("DELETE FROM quotes WHERE fuel <= %s", "0.125", 780),
        ]:
            assert db.execute(statement, [value]).rowcount == rows, statement
        with pytest.raises(psycopg.Error, match="beside a number"):
            db.execute("DELETE FROM quotes WHERE fuel > %s", [""])


def test_N01_N10_a_replacement_takes_and_adds_only_the_rows_of_its_range(cluster):
    def replace(rows, condition, *flags):
        file = cluster.folder / "replacement.parquet"
        cluster.duckdb.execute(f"COPY ({rows}) TO '{file}'")
        return cluster.run("load", "events", file, "--replace-where", condition, *flags, check=False)

    cluster.load("events", ROWS, "--time-column day")
    march, early = "day >= '2026-03-01'", "FROM t WHERE day >= '2026-02-28'"
    assert "DATE '2026-03-01'" in replace(f"FROM t WHERE {march}", "day >= 2026-03-01").stderr
    assert "for 10 of the load's rows" in replace(early, march).stderr
    assert "for 900 of the load's rows" in replace("SELECT * REPLACE (NULL::DATE AS day) FROM t", march).stderr
    assert not [name for name, *_ in cluster.sql("SHOW TABLES") if "loading" in name]
    assert replace(early, f"events.{march}", "--where", march).returncode == 0
    cluster.check("SELECT * FROM events")
    assert replace(early, march, "--allow-outside-range").returncode == 0
    assert count(cluster, "events") == 910
