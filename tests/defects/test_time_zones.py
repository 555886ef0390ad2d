"""Local times follow the rules that are in force, in SQL and in the loader, and a query has one `now()`."""

import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_instants import AT_NOON, NOON_IN_TOKYO, in_tokyo

PICKUPS = """
    SELECT i AS id, (i % 4)::INTEGER AS depot, TIMESTAMP '2026-10-01' + INTERVAL (15 * i) MINUTE AS picked_up,
           (i % 977)::DECIMAL(10, 2) AS charge
    FROM range(9600) t(i)"""
#: Vancouver's clocks did not go back in November 2026, so this is 19:00 in UTC. Older rules make it 20:00.
NOON = "2026-12-15 12:00:00 America/Vancouver"


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --coordinators 2")
    cluster.load("pickups", PICKUPS)
    cluster.load(
        "depots",
        "FROM (VALUES (0, 'America/Vancouver'), (1, 'europe/oslo'), (2, 'Asia/Kolkata'), (3, NULL)) t(depot, tz)",
    )
    cluster.load("notes", f"SELECT '{NOON}' AS written")
    return cluster


def refusal(cluster, sql):
    done = cluster.run("query", sql, check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


@pytest.mark.parametrize("zone", ["America/Vancouver", "America/Edmonton", "Europe/Oslo", "Australia/Lord_Howe"])
def test_U01_local_days_follow_the_rules_that_are_in_force(cluster, zone):
    local = f"picked_up AT TIME ZONE 'UTC' AT TIME ZONE '{zone}'"
    cluster.check(f"SELECT CAST({local} AS DATE), COUNT(*), SUM(charge) FROM pickups GROUP BY 1")
    cluster.check(f"SELECT id, {local} FROM pickups")


@pytest.mark.parametrize("text", [f"'{NOON}'", "written"])
def test_U01_a_text_that_names_its_zone_is_read_by_those_rules(cluster, text):
    for time in [
        f"CAST({text} AS TIMESTAMPTZ)",
        f"to_timestamp({text})",
        f"to_timestamp_millis({text})",
        f"to_timestamp(to_unixtime({text}))",
        f"GREATEST(from_unixtime(0), {text})",
        f"LAG(now(), 1, '{NOON}' || '') OVER (ORDER BY written)",
    ]:
        assert cluster.sql(f"SELECT hour({time}) FROM notes") == [[19]], time


def test_U01_what_would_follow_other_rules_is_refused(cluster):
    for expression, advice in [
        ("from_unixtime(1797361200, 'America/Vancouver')", "AT TIME ZONE"),
        ("to_timestamp(written, '%Y-%m-%d %H:%M:%S %Z')", "TIMESTAMPTZ"),
        ("CAST(written AS TIMESTAMP)", "TIMESTAMPTZ"),
        ("CAST(replace(written, ':', '') AS DATE)", "TIMESTAMPTZ"),
        ("now() AT TIME ZONE 'Europe/Atlantis'", "is not a time zone"),
        ("now() AT TIME ZONE written", "is not a time zone"),
    ]:
        assert advice in refusal(cluster, f"SELECT {expression} FROM notes"), expression


@pytest.mark.parametrize("kind, text", [("csv", f"id,sent\n1,{NOON}\n"), ("ndjson", f'{{"sent": "{NOON}"}}\n')])
def test_U01_the_loader_has_the_same_rules(cluster, tmp_path, kind, text):
    (file := tmp_path / f"sent.{kind}").write_text(text)
    cluster.run("load", f"from_{kind}", file)
    assert cluster.sql(f"SELECT hour(sent), sent = TIMESTAMPTZ '{NOON}' FROM from_{kind}") == [[19, True]]


def test_U01_a_zoned_time_in_a_list_is_stored_in_utc(cluster, tmp_path):
    times = pa.array([[1797361200_000, None]], pa.list_(pa.timestamp("ms", "America/Vancouver")))
    pq.write_table(pa.table({"times": times}), tmp_path / "a.parquet")
    cluster.run("load", "listed", tmp_path / "a.parquet")
    assert cluster.sql("SELECT times FROM listed") == [['["2026-12-15T19:00:00Z",null]']]


READ_INSTANT = """
public class Read {
    public static void main(String[] words) throws Exception {
        var connection = java.sql.DriverManager.getConnection(words[0], "any", words[1]);
        var rows = connection.createStatement().executeQuery("SELECT TIMESTAMPTZ '2026-01-01 12:00:00+00'");
        rows.next();
        System.out.print(rows.getTimestamp(1).toInstant());
        var prepared = connection.prepareStatement("SELECT now(), *, TIMESTAMP '2026-01-01 12:00:00' AS wall, "
            + "now() - INTERVAL '1 day' AS earlier, ? AS sent FROM depots");
        var sent = java.time.OffsetDateTime.parse("2026-01-01T12:00:00+02:00");
        prepared.setObject(1, sent);
        // The driver asks for binary values from the sixth run on.
        for (int run = 0; run < 8; run++) {
            (rows = prepared.executeQuery()).next();
            long now = rows.getTimestamp(1).getTime();
            assert Math.abs(now - System.currentTimeMillis()) < 3_600_000;
            assert now - rows.getTimestamp("earlier").getTime() == 86_400_000;
            assert rows.getTimestamp("wall").toString().equals("2026-01-01 12:00:00.0");
            assert rows.getTimestamp("sent").toInstant().equals(sent.toInstant());
        }
    }
}"""


def test_jdbc_outside_utc_reads_an_instant_as_that_instant(cluster, tmp_path):
    (program := tmp_path / "Read.java").write_text(READ_INSTANT)
    java = ["java", "-ea", "-Duser.timezone=Asia/Tokyo", "-cp", "/usr/share/java/postgresql.jar", program]
    url = cluster.urls[0].replace("http:", "jdbc:postgresql:") + "/any"
    assert subprocess.check_output([*java, url, cluster.token], text=True) == "2026-01-01T12:00:00Z"


def test_a_column_can_be_declared_to_hold_instants(cluster):
    cluster.sql("CREATE TABLE stops AS SELECT TIMESTAMP '2026-01-01 12:00:00' AS t")
    assert in_tokyo(cluster, "SELECT t FROM stops") == [NOON_IN_TOKYO]
    cluster.sql("ALTER TABLE stops ALTER COLUMN t TYPE TIMESTAMPTZ")
    cluster.sql("INSERT INTO stops SELECT * FROM stops")
    assert in_tokyo(cluster, "SELECT MIN(t) FROM stops", "SELECT MAX(t) FROM stops") == [AT_NOON] * 2
    assert "only between" in refusal(cluster, "ALTER TABLE stops ALTER COLUMN t TYPE DATE")


def test_U02_a_zone_may_come_from_a_column(cluster):
    local, joined = "picked_up AT TIME ZONE 'UTC' AT TIME ZONE d.tz", "pickups p JOIN depots d ON d.depot = p.depot"
    cluster.check(f"SELECT EXTRACT(hour FROM {local}), SUM(charge) FROM {joined} GROUP BY 1")
    cluster.check(f"SELECT id, {local} FROM {joined}")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT now(), SUM(charge) FROM pickups WHERE picked_up < now() + INTERVAL 100 YEAR",
        "SELECT now(), MAX(total) FROM (SELECT depot, SUM(charge) AS total FROM pickups GROUP BY 1)",
        "SELECT now(), (SELECT now()), id FROM pickups WHERE id = 7",
    ],
    ids=["online", "nested", "exact only"],
)
def test_N04_a_resumed_query_keeps_its_now(cluster, sql):
    updates = list(cluster.updates(sql))
    answer = updates[-1]["rows"]
    for update in (updates[0], updates[-1]):
        assert cluster.sql(sql, resume=update["resume"], url=cluster.urls[1]) == answer
    assert cluster.sql(sql) != answer
