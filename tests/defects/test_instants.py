"""JDBC outside UTC reads and writes an instant as that instant, and a local time as that time."""

import json
import re
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

#: Each statement runs often enough for the driver to prepare it, with noon in UTC for each parameter.
RUN_EACH = """
public class Run {
    public static void main(String[] words) throws Exception {
        var connection = java.sql.DriverManager.getConnection(words[0], "any", words[1]);
        var noon = java.sql.Timestamp.from(java.time.Instant.parse("2026-01-01T12:00:00Z"));
        for (int at = 2; at < words.length; at++) {
            var outcomes = new java.util.TreeSet<String>();
            try (var statement = connection.prepareStatement(words[at])) {
                for (int n = 1; n < words[at].split("[?]", -1).length; n++) statement.setTimestamp(n, noon);
                for (int run = 0; run < 7; run++) {
                    var rows = statement.execute() ? statement.getResultSet() : null;
                    outcomes.add(rows != null && rows.next() ? rows.getTimestamp(1).toInstant().toString() : "none");
                }
            } catch (java.sql.SQLException error) {
                outcomes.add(error.getMessage().lines().findFirst().get());
            }
            System.out.println(String.join(" ", outcomes));
        }
    }
}"""
AT_NOON, NOON_IN_TOKYO = "2026-01-01T12:00:00Z", "2026-01-01T03:00:00Z"


def in_tokyo(cluster, *statements):
    (program := cluster.folder / "Run.java").write_text(RUN_EACH)
    java = ["java", "-Duser.timezone=Asia/Tokyo", "-cp", "/usr/share/java/postgresql.jar", program]
    url = cluster.urls[0].replace("http:", "jdbc:postgresql:") + "/any"
    return subprocess.check_output([*java, url, cluster.token, *statements], text=True).splitlines()


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1 --copies 1")
    cluster.load("depots", "SELECT range AS depot FROM range(4)")
    return cluster


def test_jdbc_outside_utc_follows_an_instant_through_tables_views_and_subqueries(cluster, tmp_path):
    zoned, plain = "TIMESTAMPTZ '2026-01-01 14:00:00+02'", "TIMESTAMP '2026-01-01 12:00:00'"
    cluster.sql("CREATE TABLE declared (id INTEGER, t TIMESTAMP WITH TIME ZONE, wall TIMESTAMP)")
    cluster.sql(f"INSERT INTO declared VALUES (1, {zoned}, {plain})")
    cluster.sql("ALTER TABLE declared ADD COLUMN added TIMESTAMPTZ")
    cluster.sql("UPDATE declared SET added = t")
    cluster.sql("CREATE TABLE copied AS SELECT * FROM declared")
    cluster.sql(f"CREATE VIEW viewed AS SELECT {plain} AS wall, {zoned} AS t")
    for zone in ("Europe/Oslo", None):
        pq.write_table(pa.table({"t": pa.array([1767268800_000], pa.timestamp("ms", zone))}), tmp_path / "a.parquet")
        cluster.run("load", "of_parquet", tmp_path / "a.parquet")
        cluster.run("load", "replaced", "-", "--type", "t=TIMESTAMP", input="t\n2026-01-01 12:00:00\n")
        cluster.run("load", "replaced", tmp_path / "a.parquet", "--replace")
    cluster.run("load", "unzoned", tmp_path / "a.parquet")
    cluster.run("load", "of_text", "-", input="t\n2026-01-01T14:00:00+02:00\n")
    cluster.run("load", "of_flag", "-", "--type", "t=TIMESTAMPTZ", input="t\n2026-01-01 12:00:00\n")
    cluster.run("export", "viewed", tmp_path / "b.parquet")
    cluster.run("load", "exported", tmp_path / "b.parquet")
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE copied")
    cluster.run("restore", tmp_path / "backup", "copied")
    tables = [
        "declared",
        "copied",
        "viewed",
        "of_parquet",
        "of_text",
        "of_flag",
        "exported",
        f"(VALUES ({zoned})) v(t)",
    ]
    instants = [
        *(f"SELECT * FROM {table}" for table in tables),
        "SELECT added AS t FROM declared",
        "SELECT wall AT TIME ZONE 'UTC' AS t FROM declared",
        "SELECT t FROM (SELECT t, COUNT(*) AS n FROM declared GROUP BY t) d WHERE n_low > 0",
        f"WITH s AS (SELECT {zoned} AS t) SELECT * FROM depots, (SELECT DISTINCT t FROM s) x ORDER BY depot LIMIT 1",
        f"SELECT CASE WHEN depot >= 0 THEN {zoned} END AS t FROM depots",
        f"SELECT wall AS t FROM declared UNION SELECT {zoned}",
        "SELECT date_trunc('hour', t) AS t, COUNT(*) FROM declared GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT id, MAX(t + INTERVAL 0 DAY) AS t FROM declared JOIN depots ON id = depot GROUP BY id",
        "SELECT (SELECT MIN(t) FROM viewed) AS t",
        "SELECT COALESCE(FIRST_VALUE(t) OVER (ORDER BY id), t) AS t FROM declared",
        "SELECT to_timestamp(1767268800) AS t",
        "SELECT DISTINCT ON (id) t, id FROM declared ORDER BY id",
        f"SELECT * FROM generate_series({zoned}, {zoned}, INTERVAL 1 DAY) days(t)",
    ]
    local_times = [
        *(f"SELECT wall AS t FROM {table}" for table in tables[:3]),
        "SELECT t AT TIME ZONE 'UTC' AS t FROM declared",
        "SELECT t FROM unzoned",
        "SELECT t FROM replaced",
        f"SELECT * FROM generate_series({plain}, {plain}, INTERVAL 1 DAY) days(t)",
        *(
            f"SELECT {it} AS t FROM declared"
            for it in ["nvl2(t, wall, wall)", "NULLIF(wall, now())", "to_local_time(t - INTERVAL 9 HOUR)"]
        ),
        "SELECT t::TIMESTAMP - INTERVAL 9 HOUR AS t FROM declared",
        "SELECT t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London' AS t FROM declared",
        "SELECT CASE WHEN t < now() THEN wall END + (t - t) AS t FROM declared",
        "SELECT MAX(wall) FILTER (WHERE t < now()) AS t FROM declared",
    ]
    wanted = dict.fromkeys(instants, AT_NOON) | dict.fromkeys(local_times, NOON_IN_TOKYO)
    read = in_tokyo(cluster, *(f"SELECT t FROM ({sql}) AS answer" for sql in wanted))
    assert dict(zip(wanted, read, strict=True)) == wanted


def test_the_offset_of_jdbcs_timestamp_counts_beside_an_instant_and_not_beside_a_local_time(cluster):
    cluster.sql("CREATE TABLE stops (t TIMESTAMPTZ, wall TIMESTAMP)")
    outcomes = in_tokyo(
        cluster,
        "INSERT INTO stops VALUES (?, ?)",
        "UPDATE stops SET t = ?, wall = ?::TIMESTAMP WHERE t = ?",
        "DELETE FROM stops WHERE t <> ?",
        "SELECT wall FROM (SELECT * FROM stops) s WHERE t BETWEEN ? AND ? AND date_trunc('hour', t) IN (?, ?)",
        "SELECT t FROM stops WHERE (wall - INTERVAL 9 HOUR) AT TIME ZONE 'UTC' = ?",
        "DELETE FROM stops WHERE wall <> ?",
    )
    assert outcomes == ["none"] * 3 + [AT_NOON] * 2 + ["none"]
    rows = cluster.sql("SELECT EXTRACT(hour FROM t), EXTRACT(hour FROM wall), COUNT(*) FROM stops GROUP BY ALL")
    assert rows == [[12, 21, 7]]


def test_jdbcs_timestamp_needs_no_cast_beside_a_local_time(cluster):
    cluster.sql("CREATE TABLE walls AS SELECT TIMESTAMP '2026-01-01 21:00:00' AS wall")
    assert in_tokyo(cluster, "SELECT wall FROM walls WHERE wall = ?") == [AT_NOON]


def test_the_day_of_an_instant_is_that_of_jdbcs_zone(cluster):
    day = "SELECT (TIMESTAMPTZ '2025-12-31 20:00:00+00')::DATE + INTERVAL 12 HOUR"
    assert in_tokyo(cluster, day) == [NOON_IN_TOKYO]


def test_a_timestamp_of_an_earlier_release_stays_in_utc_beside_an_instant(cluster, tmp_path):
    """It may have been a TIMESTAMPTZ. Without its mark, a column in a backup is as such a release wrote it."""
    cluster.sql("CREATE TABLE old AS SELECT TIMESTAMP '2026-01-01 12:00:00' AS t")
    cluster.run("backup", tmp_path)
    cluster.sql("DROP TABLE old")
    manifest = tmp_path / "backup.json"
    unmarked = json.loads(re.sub(r'"ballpark.local_time":\s*"true"', "", manifest.read_text()))
    del unmarked["checksum"]
    manifest.write_text(json.dumps(unmarked))
    cluster.run("restore", tmp_path, "old")
    outcomes = in_tokyo(
        cluster,
        "INSERT INTO old VALUES (?::TIMESTAMPTZ)",
        "UPDATE old SET t = ?::TIMESTAMPTZ",
        "CREATE TABLE IF NOT EXISTS older AS SELECT DISTINCT t::TIMESTAMP AS t FROM old",
        "SELECT t::TIMESTAMPTZ FROM older WHERE t = ?::TIMESTAMPTZ",
        "DELETE FROM older WHERE t <= ?",
    )
    assert "has an offset" in outcomes.pop()
    assert outcomes == ["none"] * 3 + [AT_NOON]


def test_W11_jdbc_outside_utc_reads_an_instant_of_an_earlier_release_once_it_is_declared(cluster, tmp_path):
    """Without its mark, a column in a backup is as such a release wrote it."""
    cluster.sql("CREATE TABLE former AS SELECT TIMESTAMPTZ '2026-01-01 12:00:00+00' AS t")
    cluster.run("backup", tmp_path)
    cluster.sql("DROP TABLE former")
    listed = json.loads((manifest := tmp_path / "backup.json").read_text())
    (table,) = (it for it in listed["tables"] if it["name"] == "former")
    table["schema"]["fields"][0]["metadata"].clear()
    del listed["checksum"]
    manifest.write_text(json.dumps(listed))
    cluster.run("restore", tmp_path, "former")
    cast, plain = in_tokyo(cluster, "SELECT t::TIMESTAMPTZ FROM former", "SELECT t FROM former")
    assert cast == AT_NOON and "ALTER COLUMN" in plain
    cluster.sql("ALTER TABLE former ALTER COLUMN t TYPE TIMESTAMPTZ")
    assert in_tokyo(cluster, "SELECT t FROM former") == [AT_NOON]
