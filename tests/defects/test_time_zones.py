"""Local times follow the rules that are in force, in SQL and in the loader, and a query has one `now()`."""

import json
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import eventually
from test_catalog import change_node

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
        ("TIMESTAMPTZ '2026-10-25 02:30:00 Europe/Oslo'", "give its offset"),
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


READ_EACH = """
public class Read {
    public static void main(String[] words) throws Exception {
        var connection = java.sql.DriverManager.getConnection(words[0], "any", words[1]);
        for (int at = 2; at < words.length; at++) {
            var rows = connection.createStatement().executeQuery(words[at]);
            rows.next();
            System.out.println(rows.getTimestamp("t").toInstant());
        }
    }
}"""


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
        cluster.run("load", "pickups_again", "-", "--type", "t=TIMESTAMP", input="t\n2026-01-01 12:00:00\n")
        cluster.run("load", "pickups_again", tmp_path / "a.parquet", "--replace")
    cluster.run("load", "of_text", "-", input="t\n2026-01-01T14:00:00+02:00\n")
    cluster.run("load", "of_flag", "-", "--type", "t=TIMESTAMPTZ", input="t\n2026-01-01 12:00:00\n")
    tables = ["declared", "copied", "viewed", "of_parquet", "of_text", "of_flag", f"(VALUES ({zoned})) v(t)"]
    instants = [
        *(f"SELECT * FROM {table}" for table in tables),
        "SELECT added AS t FROM declared",
        "SELECT DISTINCT ON (id) t, id FROM declared ORDER BY id",
        f"WITH s AS (SELECT {zoned} AS t) SELECT * FROM depots, (SELECT DISTINCT t FROM s) x ORDER BY depot LIMIT 1",
        f"SELECT CASE WHEN depot >= 0 THEN {zoned} END AS t FROM depots",
        f"SELECT wall AS t FROM declared UNION SELECT {zoned}",
        "SELECT date_trunc('hour', t) AS t, COUNT(*) FROM declared GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT id, MAX(t + INTERVAL 0 DAY) AS t FROM declared JOIN depots ON id = depot GROUP BY id",
        "SELECT (SELECT MIN(t) FROM viewed) AS t",
        "SELECT COALESCE(FIRST_VALUE(t) OVER (ORDER BY id), t) AS t FROM declared",
        "SELECT to_timestamp(1767268800) AS t",
        f"SELECT * FROM generate_series({zoned}, {zoned}, INTERVAL 1 DAY) days(t)",
    ]
    local_times = [
        *(f"SELECT wall AS t FROM {table}" for table in tables[:3]),
        "SELECT t FROM pickups_again",
        f"SELECT * FROM generate_series({plain}, {plain}, INTERVAL 1 DAY) days(t)",
        "SELECT t::TIMESTAMP AS t FROM declared",
        "SELECT t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London' AS t FROM declared",
        "SELECT CASE WHEN t < now() THEN wall END + (t - t) AS t FROM declared",
        "SELECT MAX(wall) FILTER (WHERE t < now()) AS t FROM declared",
    ]
    (program := tmp_path / "Read.java").write_text(READ_EACH)
    java = ["java", "-Duser.timezone=Asia/Tokyo", "-cp", "/usr/share/java/postgresql.jar", program]
    url = cluster.urls[0].replace("http:", "jdbc:postgresql:") + "/any"
    wanted = dict.fromkeys(instants, "2026-01-01T12:00:00Z") | dict.fromkeys(local_times, "2026-01-01T03:00:00Z")
    read = subprocess.check_output([*java, url, cluster.token, *wanted], text=True).split()
    assert dict(zip(wanted, read, strict=True)) == wanted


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


def test_the_offset_of_jdbcs_timestamp_counts_beside_an_instant_and_not_beside_a_local_time(cluster):
    cluster.sql("CREATE TABLE stops (t TIMESTAMPTZ, wall TIMESTAMP)")
    outcomes = in_tokyo(
        cluster,
        "INSERT INTO stops VALUES (?, ?)",
        "UPDATE stops SET t = ?, wall = ? WHERE t = ?",
        "DELETE FROM stops WHERE t <> ? OR wall <> ?",
        "SELECT t FROM stops WHERE t = ? AND wall = ?",
        "SELECT wall FROM (SELECT * FROM stops) s WHERE t BETWEEN ? AND ? AND date_trunc('hour', wall) IN (?, ?)",
        "SELECT t FROM stops WHERE wall AT TIME ZONE 'UTC' = ?",
    )
    assert "has an offset" in outcomes.pop()
    assert outcomes == ["none"] * 3 + [AT_NOON] * 2
    rows = cluster.sql("SELECT EXTRACT(hour FROM t), EXTRACT(hour FROM wall), COUNT(*) FROM stops GROUP BY ALL")
    assert rows == [[12, 21, 7]]


def as_an_earlier_catalog(cluster):
    """The entries that made these tables are encoded alike in format 15."""
    cluster.manage("down")
    for entry in cluster.dir.glob("**/entries/*"):
        entry.write_bytes(b"\x0f" + entry.read_bytes()[1:])
    cluster.manage("up")


def through_a_checkpoint(cluster):
    as_an_earlier_catalog(cluster)
    flags = cluster.nodes["coordinator-0"]["flags"]
    version = cluster.last("SELECT COUNT(*) FROM old")["snapshot"]
    cluster.manage("down")
    change_node(cluster, "coordinator-0", flags=[*flags, "--history-seconds=1"])
    cluster.manage("up")
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))
    cluster.manage("down")
    change_node(cluster, "coordinator-0", flags=flags)
    cluster.manage("up")


def as_an_earlier_backup(cluster):
    cluster.run("backup", folder := cluster.folder / "earlier")
    listed = json.loads((folder / "backup.json").read_text())
    del listed["marks_instants"], listed["checksum"]
    (folder / "backup.json").write_text(json.dumps(listed))
    cluster.sql("DROP TABLE old")
    cluster.run("restore", folder, "old")


@pytest.mark.parametrize("bring_in", [as_an_earlier_catalog, through_a_checkpoint, as_an_earlier_backup])
def test_jdbc_outside_utc_is_refused_an_earlier_releases_timestamps_until_they_are_declared(up, bring_in):
    cluster, noon = up("--workers 1"), "TIMESTAMP '2026-01-01 12:00:00'"
    cluster.load("old", f"SELECT {noon} AS t, {noon} AS wall")
    bring_in(cluster)
    cluster.sql(f"ALTER TABLE old ADD COLUMN added TIMESTAMP DEFAULT {noon}")
    cluster.sql("CREATE TABLE copied AS SELECT * FROM old")
    cluster.load("new", f"SELECT {noon} AS wall")
    in_doubt = ["SELECT t FROM old", "SELECT MAX(wall) FROM old", "SELECT t FROM copied"]
    assert all("ALTER COLUMN" in outcome for outcome in in_tokyo(cluster, *in_doubt))
    assert "has an offset" in in_tokyo(cluster, "SELECT added FROM old WHERE t = ?")[0]
    known = ["SELECT t::TIMESTAMPTZ FROM old", "SELECT added FROM old", "SELECT wall FROM new"]
    assert in_tokyo(cluster, *known) == [AT_NOON, NOON_IN_TOKYO, NOON_IN_TOKYO]

    cluster.sql("ALTER TABLE old ALTER COLUMN t TYPE TIMESTAMPTZ")
    cluster.run("backup", cluster.folder / "later")
    cluster.sql("DROP TABLE old")
    cluster.run("restore", cluster.folder / "later", "old")
    assert "ALTER COLUMN" in in_tokyo(cluster, in_doubt[1])[0]
    cluster.sql("ALTER TABLE old ALTER COLUMN wall TYPE TIMESTAMP")
    cluster.sql("INSERT INTO old SELECT * FROM old")
    assert in_tokyo(cluster, *in_doubt[:2]) == [AT_NOON, NOON_IN_TOKYO]
    assert "only between" in refusal(cluster, "ALTER TABLE old ALTER COLUMN t TYPE DATE")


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
