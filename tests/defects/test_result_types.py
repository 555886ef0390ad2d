"""An answer's columns keep their types and their names, beside bounds, in an export and through each driver."""

import datetime
import subprocess
from contextlib import closing, suppress
from decimal import Decimal
from urllib.parse import urlsplit

import ballpark
import ballpark.ibis
import psycopg
import pyarrow
import pytest
import sqlalchemy
from adbc_driver_flightsql import dbapi
from harness import Refused, eventually

KEY = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
RANGE = "SELECT AVG(kg) AS kg, MIN(kg) AS kg_low FROM shops"


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1 --copies 1")
    cluster.sql("CREATE TABLE shops (opens TIME, id UUID, kg INT, seen TIMESTAMP)")
    cluster.sql(f"INSERT INTO shops VALUES ('09:00', '{KEY}', 3, '2026-07-01 16:05'), ('17:00', NULL, 4, NULL)")
    return cluster


def address(cluster, token=None):
    return f"postgres://any:{token or cluster.token}@127.0.0.1:{urlsplit(cluster.urls[0]).port}/ballpark"


@pytest.fixture
def db(cluster):
    with psycopg.connect(address(cluster), autocommit=True) as db:
        yield db


@pytest.mark.parametrize("condition", ["opens < '9:30'", "opens = '09:00'", f"id = '{KEY.upper()}'"])
def test_times_and_uuids_compare_by_value_beside_bounds(db, condition):
    counts = "(SELECT opens, id, COUNT(*) AS n FROM shops GROUP BY 1, 2) AS dataset"
    assert db.execute(f"SELECT opens, n_low FROM {counts} WHERE {condition}").fetchall() == [("09:00:00", 1)]


def test_a_sum_of_integers_stays_one_beside_bounds(db):
    assert db.execute("SELECT kg // 2, kg_low FROM (SELECT SUM(kg) AS kg FROM shops) d").fetchall() == [(3, 7)]


def test_a_bound_does_not_take_the_name_of_a_column(cluster, db):
    wanted = {"kg": 3.5, "kg_low": 3, "kg_low_": 3.5, "kg_high_": 3.5, "kg_low_low": 3, "kg_low_high": 3}
    assert db.execute(f"SELECT kg_low, kg_low_ FROM ({RANGE}) d").fetchall() == [(3, 3.5)]
    db.execute("SET ballpark.until = '1%'")
    assert db.cursor(row_factory=psycopg.rows.dict_row).execute(RANGE).fetchall() == [wanted]
    assert ballpark.Client(cluster.urls, cluster.token).query(RANGE).until(0.01).to_arrow().to_pylist() == [wanted]


def test_an_exported_view_or_query_keeps_its_times_and_uuids(cluster, tmp_path):
    cluster.sql("CREATE VIEW viewed AS SELECT * FROM shops")
    for at, source in enumerate(["viewed", "SELECT MIN(opens) AS opens, id FROM shops GROUP BY id"]):
        cluster.run("export", source, tmp_path / f"{at}.parquet")
        cluster.run("load", f"again_{at}", tmp_path / f"{at}.parquet")
        assert cluster.sql(f"SELECT COUNT(*) FROM again_{at} WHERE opens <= '09:00' AND id = '{KEY.upper()}'") == [[1]]


def test_ibis_reads_a_zoned_time_formats_one_and_creates_a_table(cluster):
    with closing(ballpark.ibis.connect(address(cluster)).con) as connection:
        backend = ballpark.ibis.Backend.from_connection(connection)
        seen = backend.table("shops").filter(lambda it: it.kg == 3).seen
        wanted = datetime.datetime(2026, 7, 1, 16, 5, tzinfo=datetime.timezone.utc)
        assert list(seen.cast("timestamp('Asia/Tokyo')").execute()) == [wanted]
        assert list(seen.strftime("%Y-%m-%d %I:%M %p").execute()) == ["2026-07-01 04:05 PM"]
        backend.create_table("made", schema={"id": "int64"})
    assert cluster.sql("SELECT COUNT(id) FROM made") == [[0]]


def test_CH07_ibis_fetches_the_mean_of_a_decimal_as_arrow(cluster):
    with closing(ballpark.ibis.connect(address(cluster)).con) as connection:
        shops = ballpark.ibis.Backend.from_connection(connection).table("shops")
        mean = shops.aggregate(kg=shops.kg.cast("decimal(9, 2)").mean())
        assert [float(it) for it in mean.to_pyarrow()["kg"].to_pylist()] == [3.5]
        assert float(shops.kg.cast("decimal(9, 2)").mean().to_pyarrow().as_py()) == 3.5
        each = shops.group_by("opens").aggregate(kg=shops.kg.cast("decimal(9, 2)").mean())
        assert each.order_by(each.kg.desc()).to_pyarrow()["kg"].to_pylist() == [4, 3]


def test_sqlalchemy_passes_a_format_and_a_unit(cluster):
    engine = sqlalchemy.create_engine(
        address(cluster).replace("postgres", "postgresql+psycopg"), poolclass=sqlalchemy.NullPool
    )
    seen, call = sqlalchemy.Table("shops", sqlalchemy.MetaData(), autoload_with=engine).c.seen, sqlalchemy.func
    query = sqlalchemy.select(call.to_char(seen, "YYYY-MM"), call.strftime(seen, "%H"), call.date_part("day", seen))
    with engine.connect() as connection:
        assert connection.execute(query.where(seen.is_not(None))).all() == [("2026-07", "16", 1)]


@pytest.mark.parametrize(
    ("condition", "name", "value"),
    [
        ("kg = $1::BIGINT", "int8", psycopg.types.numeric.Int8(3)),
        ("kg + $1 = 4", "numeric", psycopg.types.numeric.IntNumeric(1)),
        ("seen > $1", "timestamp", datetime.datetime(2026, 7, 1)),
        ("kg = ANY($1)", "numeric[]", [Decimal(3)]),
    ],
)
def test_a_parameter_is_asked_for_in_the_type_of_its_place(db, condition, name, value):
    """As asyncpg does it: it states no type, and sends each value in the binary form of the one that it is told."""
    db.pgconn.prepare(b"find", f"SELECT kg FROM shops WHERE {condition}".encode())
    kind = psycopg.postgres.types[name]
    assert db.pgconn.describe_prepared(b"find").param_type(0) == (kind.array_oid if "[" in name else kind.oid)
    encoded = psycopg.adapt.Transformer(db).get_dumper(value, psycopg.adapt.PyFormat.BINARY).dump(value)
    rows = db.pgconn.exec_prepared(b"find", [encoded], [1])
    assert (rows.ntuples, rows.get_value(0, 0)) == (1, b"3"), rows.error_message


def test_a_list_may_be_cast_and_a_limit_may_be_a_text(db):
    for values in [[3, 5], ["3", "5"]]:
        assert db.execute("SELECT kg FROM shops WHERE kg = ANY(%s::INT[])", [values]).fetchall() == [(3,)]
    assert db.execute("SELECT kg FROM shops WHERE id = ANY(%s::uuid[])", [[KEY.upper()]]).fetchall() == [(3,)]
    assert db.execute("SELECT kg FROM shops ORDER BY kg LIMIT %s OFFSET %s", ["1", "1"]).fetchall() == [(4,)]


def test_a_table_of_another_database_is_not_taken_for_ours(cluster):
    assert cluster.sql("SELECT COUNT(*) FROM ballpark.public.shops") == [[2]]
    with pytest.raises(Refused, match="there is no table"):
        cluster.sql("SELECT COUNT(*) FROM staging.public.shops")


def test_an_aggregate_of_an_empty_catalog_has_a_row(db):
    for items, row in [("COUNT(*) > 0", (False,)), ("COALESCE(MAX(indnatts), 7), COUNT(*)", (7, 0))]:
        assert db.execute(f"SELECT {items} FROM pg_catalog.pg_index").fetchall() == [row]
    assert db.execute("SELECT (SELECT COUNT(*) + 1 FROM pg_catalog.pg_index)").fetchall() == [(1,)]
    assert db.execute("SELECT COUNT(*) FROM pg_catalog.pg_index HAVING COUNT(*) > 0").fetchall() == []


def test_close_all_closes_every_cursor(cluster):
    with psycopg.connect(address(cluster)) as db:
        for number in range(20):
            db.execute(f"DECLARE rows{number} CURSOR FOR SELECT 1")
            db.execute("CLOSE ALL")
        with pytest.raises(psycopg.Error):
            db.execute("FETCH 1 FROM rows19")


def test_show_gives_the_setting_that_is_in_force(up):
    cluster = up("--workers 1 --copies 1")
    cluster.sql("ALTER USER ALL SET statement_timeout = '200s'")
    with psycopg.connect(address(cluster), autocommit=True) as db:
        for name, value, shown in [
            ("application_name", "report", "report"),
            ("statement_timeout", "1h", "200s"),
            ("statement_timeout", "0", "200s"),
            ("statement_timeout", "90s", "90s"),
        ]:
            db.execute(f"SET {name} = '{value}'")
            assert db.execute(f"SHOW {name}").fetchall() == [(shown,)]


def test_only_a_select_names_bounds(db):
    for statement in ["EXPLAIN", "CREATE TABLE lows AS"]:
        with pytest.raises((psycopg.errors.FeatureNotSupported, psycopg.errors.UndefinedColumn)):
            db.execute(f"{statement} SELECT n_low FROM (SELECT COUNT(*) AS n FROM shops) d")


def test_a_decimal_parameter_rounds_no_stored_value(cluster, db):
    rate = Decimal("0.123456789012345678")
    cluster.load("rates", f"SELECT {rate}::DECIMAL(38, 18) AS rate")
    assert db.execute("SELECT COALESCE(rate, %s) FROM rates", [Decimal(f"-{'9' * 19}.99")]).fetchall() == [(rate,)]


PREPARED = """
public class Run {
    public static void main(String[] words) throws Exception {
        var connection = java.sql.DriverManager.getConnection(words[0], "any", words[1]);
        var query = connection.prepareStatement(
            "SELECT to_char(seen, ?), date_part(?, seen), SUM(kg * ?) FROM shops WHERE seen > ? GROUP BY seen");
        for (int run = 0; run < 9; run++) {
            var factor = new java.math.BigDecimal(run < 7 ? "2" : "1.075");
            query.setString(1, "YYYY");
            query.setString(2, "day");
            query.setBigDecimal(3, factor);
            query.setDate(4, java.sql.Date.valueOf("2026-04-01"));
            var rows = query.executeQuery();
            rows.next();
            System.out.println(rows.getObject(1) + " " + rows.getObject(2) + " " + rows.getObject(3));
        }
    }
}"""


def test_jdbc_reads_a_statement_as_well_once_it_has_prepared_it(cluster, tmp_path):
    (program := tmp_path / "Run.java").write_text(PREPARED)
    java = ["java", "-Duser.timezone=UTC", "-cp", "/usr/share/java/postgresql.jar", program]
    url = cluster.urls[0].replace("http:", "jdbc:postgresql:") + "/any?binaryTransfer=false"
    lines = subprocess.check_output([*java, url, cluster.token], text=True).splitlines()
    assert lines == ["2026 1 6"] * 7 + ["2026 1 3.225"] * 2


def test_a_query_of_bounds_has_one_now_and_one_line_in_the_history(cluster, db):
    rows = "(SELECT now() AS asked, COUNT(*) AS seen FROM shops) d"
    sound, failing = f"SELECT seen_low FROM {rows} WHERE asked = now()", f"SELECT (seen_low || 'x')::INT FROM {rows}"
    assert db.execute(sound).fetchall() == [(2,)]
    with pytest.raises(psycopg.DataError):
        db.execute(failing)

    def history():
        with suppress(Refused):
            lines = [it for it in cluster.sql("SELECT statement, outcome FROM query_history") if "AS asked" in it[0]]
            return len(lines) >= 2 and lines

    assert sorted(eventually(history)) == sorted([[sound, "exact"], [failing, "failed"]])


@pytest.mark.parametrize("kind", [int, str, Decimal])
def test_thousands_of_parameters_may_follow_in(db, kind):
    values = [kind(it) for it in range(4, 5000)]
    sql = f"SELECT kg FROM shops WHERE kg IN ({', '.join(['%s'] * len(values))})"
    assert db.execute(sql, values).fetchall() == [(4,)]


def test_a_time_of_day_and_a_span_may_be_parameters_over_flight_sql(cluster):
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}"}
    with dbapi.connect(cluster.urls[0].replace("http", "grpc"), options, autocommit=True) as db, db.cursor() as cursor:
        unsigned = pyarrow.record_batch({"n": pyarrow.array([7], pyarrow.uint64())})
        assert cursor.execute("SELECT $1 // 2", unsigned).fetchall() == [(3,)]
        span = datetime.timedelta(days=-1, microseconds=5)
        later = cursor.execute("SELECT seen + $1 FROM shops WHERE opens = $2", (span, datetime.time(9)))
        assert later.fetchall() == [(datetime.datetime(2026, 7, 1, 16, 5) + span,)]


def test_the_catalog_says_how_long_a_name_may_be(db):
    assert db.execute("SELECT typlen FROM pg_catalog.pg_type WHERE typname = 'name'").fetchall() == [(64,)]


def test_a_bound_does_not_take_the_name_of_a_column_in_csv(cluster):
    cluster.load("trips", "SELECT range AS id, range % 100 AS kg FROM range(1000000)")
    sql = "SELECT AVG(kg) AS kg, AVG(kg + 1) AS kg_low FROM trips"
    heading = cluster.run("query", sql, "--until", "9%", "--max-step", "0.1", "--format", "csv").stdout.splitlines()[0]
    assert heading == "kg,kg_low_,kg_high_,kg_low,kg_low_low,kg_low_high"


def test_a_list_is_not_rounded_unasked(db):
    cursor, values = psycopg.RawCursor(db), [[Decimal("3.0001")]]
    assert cursor.execute("SELECT kg FROM shops WHERE kg = ANY($1) AND kg = ANY($1::INT[])", values).fetchall() == []
    with pytest.raises(psycopg.Error):
        cursor.execute("SELECT kg FROM shops WHERE kg = ANY($1::NUMERIC[])", values)


def test_what_is_taken_from_a_date_is_not_asked_for_as_one(db):
    db.pgconn.prepare(b"earlier", b"SELECT seen::DATE - $1 FROM shops")
    assert db.pgconn.describe_prepared(b"earlier").param_type(0) == psycopg.postgres.types["numeric"].oid


def test_a_span_with_no_type_can_be_described(db):
    db.pgconn.prepare(b"later", b"SELECT seen + $1 FROM shops")
    assert db.pgconn.describe_prepared(b"later").param_type(0) == psycopg.postgres.types["interval"].oid


def test_KA17_a_missing_group_by_is_explained_in_the_querys_own_words(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS lane, 2 AS kg")
    with pytest.raises(Refused, match="GROUP BY") as refusal:
        cluster.sql("SELECT lane, SUM(kg) FROM t")
    assert "summand" not in refusal.value.body
