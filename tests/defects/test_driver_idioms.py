"""What drivers write by themselves is answered, in types that they can read."""

import datetime
import os
import socket
import struct
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from urllib.parse import urlsplit

import ballpark
import psycopg
import pyarrow as pa
import pytest
from adbc_driver_postgresql import dbapi
from harness import Refused, eventually

KEY = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
TWO = psycopg.types.numeric.IntNumeric(2)
#: Each is read often enough for the driver to turn to binary values.
READ = """
import java.time.*;
public class Read {
    static java.sql.Connection connection;
    static void read(String value, Class<?> as) throws Exception {
        var statement = connection.prepareStatement("SELECT " + value + " FROM shops");
        var outcomes = new java.util.TreeSet<String>();
        for (int run = 0; run < 7; run++) {
            var rows = statement.executeQuery();
            rows.next();
            outcomes.add(rows.getObject(1, as).toString());
        }
        System.out.println(String.join("|", outcomes));
    }
    public static void main(String[] words) throws Exception {
        connection = java.sql.DriverManager.getConnection(words[0], "any", words[1]);
        for (int at = 2; at < words.length; at += 2) read(words[at], Class.forName(words[at + 1]));
        var about = connection.getMetaData();
        assert about.getMaxColumnNameLength() == 63 && about.getClientInfoProperties().next();
        assert about.getSQLKeywords().contains("qualify") && !about.getSQLKeywords().contains("select");
        var later = connection.prepareStatement("SELECT day(seen + ?) FROM shops");
        later.setObject(1, new org.postgresql.util.PGInterval(0, 0, 2, 1, 0, 0.5));
        var rows = later.executeQuery();
        assert rows.next() && rows.getInt(1) == 3;
    }
}"""


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1 --copies 1 --coordinators 2")
    cluster.both("CREATE TABLE shops (opens TIME, id UUID, kg INT, seen TIMESTAMP)")
    cluster.both(f"INSERT INTO shops VALUES ('09:00', '{KEY}', 7, '2026-07-01 16:05')")
    cluster.load("many", "SELECT range AS id, range % 1000 AS lane FROM range(500000)")
    return cluster


def address(cluster, token=None, coordinator=0):
    return f"postgres://any:{token or cluster.token}@127.0.0.1:{urlsplit(cluster.urls[coordinator]).port}/ballpark"


@pytest.fixture
def db(cluster):
    with psycopg.connect(address(cluster), autocommit=True) as db:
        yield db


def test_jdbc_reads_each_type_as_its_own_class(cluster, tmp_path):
    wanted = {
        ("seen - TIMESTAMP '2026-06-29 15:00:00'", "org.postgresql.util.PGInterval"): (
            "0 years 0 mons 2 days 1 hours 5 mins 0.0 secs"
        ),
        ("opens", "java.time.LocalTime"): "09:00",
        ("seen::TIME", "java.time.LocalTime"): "16:05",
        ("id", "java.util.UUID"): str(KEY),
        ("DATE '0001-01-01' - 400", "java.time.LocalDate"): "-0001-11-28",
        ("seen + INTERVAL 10000 YEAR", "java.time.LocalDateTime"): "+12026-07-01T16:05",
        ("{fn length('ab ')} || {fn ltrim(' c ')} || {fn rtrim(' d ')}", "java.lang.String"): "2c  d",
        ("{fn monthname(seen)} || {fn dayname(seen)}", "java.lang.String"): "July     Wednesday",
    }
    (program := tmp_path / "Read.java").write_text(READ)
    url = cluster.urls[0].replace("http:", "jdbc:postgresql:") + "/any"
    java = ["java", "-ea", "-cp", "/usr/share/java/postgresql.jar", program, url, cluster.token]
    lines = subprocess.check_output([*java, *(word for pair in wanted for word in pair)], text=True).splitlines()
    assert lines == list(wanted.values())


@pytest.mark.parametrize("binary", [False, True])
def test_a_span_comes_as_an_interval(cluster, db, binary):
    spans = "seen - seen, seen::DATE - seen, INTERVAL '-2 days 3.25 seconds', INTERVAL '1 month -100 hours'"
    sql = f"SELECT {spans}, NULL::INTERVAL FROM shops"
    assert db.execute(sql, binary=binary).fetchall() == cluster.duckdb.execute(sql).fetchall()


def test_an_instant_is_listed_in_the_type_that_it_is_sent_in(cluster, db):
    db.execute("CREATE VIEW zoned AS SELECT seen::TIMESTAMPTZ AS t, seen FROM shops")
    listed = "SELECT data_type FROM information_schema.columns WHERE table_name = 'zoned' ORDER BY ordinal_position"
    assert db.execute(listed).fetchall() == [("timestamp with time zone",), ("timestamp without time zone",)]
    with dbapi.connect(address(cluster), autocommit=True) as adbc, adbc.cursor() as cursor:
        assert cursor.execute("SELECT * FROM zoned").fetchall() == db.execute("SELECT * FROM zoned").fetchall()


@pytest.mark.parametrize(
    ("item", "name", "value", "wanted"),
    [
        ("seen > now() - $1", "interval", datetime.timedelta(days=9999), "t"),
        ("$1 + seen", "interval", datetime.timedelta(hours=1), "2026-07-01 17:05:00"),
        ("seen + INTERVAL '1 day' * $1", "numeric", TWO, "2026-07-03 16:05:00"),
        ("seen::DATE - $1", "numeric", TWO, "2026-06-29"),
        ("kg % $1", "numeric", TWO, "1"),
        ("kg / $1", "numeric", TWO, "3.5"),
        ("kg // $1", "numeric", TWO, "3"),
        ("round(kg / 3, $1)", "numeric", TWO, "2.33"),
        ("COALESCE(kg, $1)", "numeric", TWO, "7"),
        ("power(kg, $1)", "float8", 2.0, "49.0"),
        ("id = $1", "uuid", KEY, "t"),
        ("opens < $1", "time", datetime.time(10), "t"),
    ],
)
def test_a_parameter_that_is_computed_with_needs_no_cast(db, item, name, value, wanted):
    """As asyncpg does it: the statement is described once, with no values, and its portal never."""
    db.pgconn.prepare(b"it", f"SELECT {item} FROM shops".encode())
    described = db.pgconn.describe_prepared(b"it")
    assert described.param_type(0) == psycopg.postgres.types[name].oid, described.error_message
    encoded = bytes(psycopg.adapt.Transformer(db).get_dumper(value, psycopg.adapt.PyFormat.BINARY).dump(value))
    bind = b"\0it\0" + struct.pack("!hhhi", 1, 1, 1, len(encoded)) + encoded + bytes(2)
    with socket.socket(fileno=os.dup(db.fileno())) as wire:
        wire.settimeout(60)
        for kind, body in [(b"B", bind), (b"E", bytes(5)), (b"S", b"")]:
            wire.sendall(kind + struct.pack("!i", len(body) + 4) + body)
        reply = b""
        while not reply.endswith(b"Z\0\0\0\5I"):
            reply += wire.recv(4096) or pytest.fail("the connection was closed")
    assert struct.pack("!hi", 1, len(wanted)) + wanted.encode() in reply, reply


def test_asyncpg_can_look_up_the_type_of_a_list(db):
    """Its query has a hundred lines, which begin and choose like this one."""
    jit = "SELECT\n current_setting('jit') AS cur,\n set_config('jit', 'off', false) AS new"
    assert db.execute(jit, prepare=True).fetchall() == [("off", "off")]
    tree = "WITH RECURSIVE typeinfo_tree(oid) AS (SELECT oid FROM pg_type ti WHERE ti.oid = any($1::oid[])) SELECT 1"
    db.pgconn.prepare(b"types", tree.encode())
    found = db.pgconn.exec_prepared(b"types", [b"{1182}"])
    row = {found.fname(at): found.get_value(0, at) for at in range(found.nfields)}
    assert (found.ntuples, row.get(b"name"), row.get(b"elemtype")) == (1, b"_date", b"1082")


def test_a_list_of_whole_numerics_may_be_long(db):
    assert db.execute("SELECT kg FROM shops WHERE kg = ANY(%b)", [list(map(Decimal, range(5000)))]).fetchall() == [(7,)]


def test_a_span_may_be_bound_as_a_bare_text(db):
    moved = db.execute("SELECT hour(seen - %s), day(seen::DATE + %s) FROM shops", ["2 hours", "3"])
    assert moved.fetchall() == [(14, 4)]


def test_a_list_may_have_two_casts_and_a_parameter_may_be_an_escape_or_a_place(db):
    lists = "SELECT 0.25 = ANY($1), 0 = ANY($1::INT[]), 0 = ANY($1), $2"
    assert psycopg.RawCursor(db).execute(lists, [[0.25], "x"]).fetchall() == [(True, True, False, "x")]
    for escape in "\\/":
        like = "SELECT x FROM (VALUES ('a_'), ('ab')) v(x) WHERE x LIKE %s ESCAPE %s"
        assert db.execute(like, [f"a{escape}_", escape]).fetchall() == [("a_",)]
    assert db.execute("SELECT kg, COUNT(*) FROM shops GROUP BY %s ORDER BY 2", [1]).fetchall() == [(7, 1)]


def test_current_user_is_the_tokens_unless_a_column_has_that_name(cluster):
    ada = cluster.issue("ada")
    sql = "SELECT current_user, session_user, localtimestamp = now()"
    assert cluster.sql(sql, token=ada) == [["ada", "ada", True]]
    assert cluster.sql('SELECT session_user FROM (SELECT 1 AS "session_user") t', token=ada) == [[1]]


@pytest.mark.parametrize(
    "item",
    [
        "seen + INTERVAL (TRY_CAST('3000000000' AS INT)) SECOND, seen - INTERVAL (kg + 1) DAY",
        r"'a\%' LIKE 'a\!%' ESCAPE '!', 'a!b' ILIKE 'A!!_' ESCAPE '!', 'ab' LIKE 'a!_' ESCAPE '!', 'b' LIKE '!b' ESCAPE '!'",
        "(SELECT t AT TIME ZONE 'Asia/Tokyo' FROM (SELECT TIMESTAMPTZ '2026-07-01 12:00:00+00' AS t) v)",
        "opens = '09:00:00+02'",
        "seen + '1 day'",
    ],
)
def test_these_have_duckdbs_answer(cluster, item):
    cluster.check(f"SELECT {item} FROM shops")


def test_no_view_is_made_that_no_query_could_read(cluster):
    for depth in range(1, 9):
        cluster.sql(f"CREATE VIEW v{depth} AS SELECT kg FROM {f'v{depth - 1}' if depth > 1 else 'shops'}")
    assert cluster.sql("SELECT * FROM v8") == [[7]]
    with pytest.raises(Refused, match="no query could read v9"):
        cluster.sql("CREATE VIEW v9 AS SELECT kg FROM v8")


def test_supersets_stop_cancels_a_query_of_its_own_token_through_any_coordinator(cluster, db):
    (pid,) = db.execute("SELECT pg_backend_pid()").fetchone()
    stop = f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='{pid}'"
    endless = "SELECT MAX(a.id || 'x' || b.id) FROM many a, many b"
    with ThreadPoolExecutor() as pool, psycopg.connect(address(cluster, coordinator=1), autocommit=True) as other:
        running = pool.submit(db.execute, endless)
        try:
            with psycopg.connect(address(cluster, cluster.issue("eve"))) as eve, suppress(psycopg.NotSupportedError):
                eve.execute(stop)
            assert not running.done()
            eventually(lambda: other.execute(stop) and running.done())
        finally:
            db.cancel()
    assert isinstance(running.exception(), psycopg.errors.QueryCanceled)


@pytest.mark.xfail(strict=True, raises=psycopg.OperationalError, reason="CA42: TCP does not show that it reads")
def test_a_client_that_reads_slowly_and_steadily_gets_its_whole_answer(db):
    with socket.socket(fileno=os.dup(db.fileno())) as wire:
        wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    rows = db.cursor().stream("SELECT id, lane FROM many")
    # The coordinator's 30 s begin when the buffers on the way are full, which is some time after the first row.
    count, slow_until = bool(next(rows)), time.monotonic() + 45
    while time.monotonic() < slow_until:
        count += bool(next(rows))
        time.sleep(0.05)
    assert count + sum(1 for _ in rows) == 500_000


def test_python_loads_a_frame_whose_long_texts_lie_together(cluster):
    rows = pa.table({"s": ["x" * 30_000] * 10_000 + ["y"] * 1_000_000})
    assert ballpark.Client(cluster.urls, cluster.token).load("texts", rows).rows == len(rows)


@pytest.mark.parametrize(
    "rest",
    [
        "ORDER BY id OFFSET %s ROWS FETCH FIRST %s ROWS ONLY",
        "WHERE id > %s ORDER BY id FETCH NEXT (%s::INTEGER) ROW ONLY",
        "WHERE (k, id) IN ((%s, %s), (1, 1), (-1, 2))",
        "WHERE (k, id) NOT IN ((%s, %s), (1, 1))",
        "WHERE (k, id) > (%s, %s)",
        "WHERE (%s, %s) >= (k, id)",
        "WHERE (k, id) <> (%s, %s)",
        "WHERE (day, k, id) IN ((DATE '2026-01-11', %s, %s))",
    ],
)
def test_a_fetch_or_a_tuple_takes_parameters(cluster, db, rest):
    rows = "SELECT id, mod(id, 7) AS k, DATE '2026-01-01' + id::INT AS day FROM many WHERE id < 50"
    sql, values = f"SELECT id FROM ({rows}) t {rest}", (3, 10)
    assert sorted(db.execute(sql, values)) == sorted(cluster.duckdb.execute(sql % values).fetchall())


def test_EC06_a_parameter_beside_a_stored_instant_is_asked_for_as_one(db):
    db.execute("CREATE TABLE seen (t TIMESTAMPTZ)")
    db.pgconn.prepare(b"since", b"SELECT COUNT(*) FROM seen WHERE t > $1")
    assert db.pgconn.describe_prepared(b"since").param_type(0) == psycopg.postgres.types["timestamptz"].oid


def test_W72_a_sum_of_durations_that_is_taken_apart_is_a_key(db):
    span = "(TIMESTAMP '2026-01-02 20:00' - TIMESTAMP '2026-01-01')"
    assert db.execute(f"SELECT hour(s) FROM (SELECT {span} + {span} AS s) q GROUP BY s").fetchall() == [(40,)]
