import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import psycopg
import pytest
import sqlalchemy
from conftest import BY_REGION, KINDS, LOPSIDED, address, eventually, require_estimate


def psql(cluster, *commands):
    arguments = [
        "psql",
        "-XAt",
        "-v",
        "ON_ERROR_STOP=1",
        address(cluster),
        *(f"--command={one}" for one in commands),
    ]
    return subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@pytest.fixture
def db(cluster):
    with psycopg.connect(address(cluster)) as connection:
        yield connection


@pytest.mark.parametrize(
    "command, line",
    [
        (r"\dt", "public|sales|table|ballpark"),
        (r"\dt+ ki*", "public|kinds|table|ballpark|permanent"),
        (r"\d", "public|kinds|table|ballpark"),
        (r"\d sales", "amount|numeric(12,2)|||"),
        (r"\d+ kinds", "moment|timestamp without time zone|"),
        (r"\di", "Did not find any relations"),
        (r"\l", "ballpark|ballpark|UTF8"),
        ("SELECT 'a;b'; SELECT COUNT(*) FROM sales", "a;b\n2000000"),
        ("SELECT data_type FROM information_schema.columns WHERE column_name = 'ratio'", "double precision"),
    ],
)
def test_psql(cluster, command, line):
    running = psql(cluster, command)
    assert line in running.communicate()[0] and running.returncode == 0


def test_ctrl_c_in_psql_cancels(cluster):
    with cluster.expecting_a_cancel():
        running = psql(cluster, BY_REGION, "SELECT 'unreached'")
        eventually(cluster.queries)
        running.send_signal(signal.SIGINT)
        assert "the query was cancelled" in running.communicate()[0]


@pytest.mark.parametrize("binary", [False, True])
def test_every_type_arrives_unchanged(db, reference, binary):
    assert db.execute(KINDS, binary=binary).fetchall() == reference(KINDS)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_every_type_can_be_a_parameter(db, reference, placeholder):
    names = [name for name, *_ in reference("DESCRIBE kinds")]
    sql = "SELECT id FROM kinds WHERE " + " AND ".join(f"{name} = {placeholder}" for name in names)
    for row in reference(KINDS)[:2]:
        assert db.execute(sql, row, prepare=True).fetchall() == [(row[0],)]
    db.rollback()


def test_exact_unless_told_to_stop(db, reference, means):
    assert db.execute(BY_REGION).fetchall() == means
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute("SET ballpark.until = '1%'")
    cursor = db.execute(BY_REGION, binary=True)
    assert [column.name for column in cursor.description] == ["region", "mean", "mean_low", "mean_high"]
    require_estimate(cursor.fetchall(), reference)
    assert "is an estimate" in notices.pop()

    assert db.execute("SELECT COUNT(*) FROM kinds").fetchall() == [(3, 3, 3)]
    assert notices == ["this result is exact"]
    db.execute("RESET ballpark.until")
    assert db.execute(BY_REGION).fetchall() == means


def test_a_setting_stops_at_a_sign_or_a_width(db):
    for rule in ["sign", "±5", "0.0001, ±5, sign"]:
        db.execute(f"SET ballpark.until = '{rule}'")
        assert db.execute("SHOW ballpark.until").fetchall() == [(rule,)]
        assert all(mean - 34 < low < high for _, mean, low, high in db.execute(BY_REGION))
    db.execute("RESET ballpark.until")


def test_a_setting_says_how_many_groups_must_be_close(db):
    db.execute("SET ballpark.until = '1%'")
    for largest, is_estimate in [("1", True), ("'all'", False)]:
        db.execute(f"SET ballpark.largest = {largest}")
        _, _, low, high = db.execute(LOPSIDED).fetchall()[0]
        assert (low < high) == is_estimate


def test_statements_without_rows(db):
    for sql, tag in [("CREATE TABLE wired (n INTEGER)", "CREATE TABLE"), ("DROP TABLE wired", "DROP TABLE")]:
        cursor = db.execute(sql, binary=True)
        assert (cursor.description, cursor.statusmessage) == (None, tag)


def test_errors_leave_the_connection_usable(db, tmp_path):
    for sql, error in [
        ("SELECT * FROM sails", psycopg.errors.UndefinedTable),
        ("SELEKT", psycopg.errors.SyntaxError),
        ("SET ballpark.until = 'soon'", psycopg.DataError),
        (f"COPY (SELECT * FROM pg_catalog.pg_class) TO '{tmp_path}/escaped.csv'", psycopg.NotSupportedError),
        (f"SELECT version() FROM '{__file__}'", psycopg.Error),
    ]:
        with pytest.raises(error):
            db.execute(sql, binary=True)
        db.rollback()
        assert db.execute("SELECT 1").fetchall() == [(1,)]
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT " + "CAST(" * 40 + "oid" + " + AS TEXT)" * 40 + " FROM pg_class",
        "SELECT length(s) FROM " + "(SELECT s || s AS s FROM " * 14 + f"(SELECT '{'x' * 4000}' AS s FROM pg_class) t" + ") t" * 14,
        f"SELECT '{'x' * 4000}' FROM " + ", ".join(f"pg_attribute t{n}" for n in range(4)),
        "WITH RECURSIVE r AS (SELECT relname AS s FROM pg_class UNION ALL SELECT s || s FROM r) SELECT s FROM r",
    ],
    ids=["parsing", "doubling", "crossing", "recurring"],
)
def test_the_catalog_cannot_be_made_to_fill_the_coordinator(db, sql):
    with pytest.raises(psycopg.Error, match="too much|too deeply"):
        db.execute(sql)


def test_a_connection_keeps_only_so_much_sql(db):
    with pytest.raises(psycopg.Error, match="close some"):
        for n in range(12):
            db.execute(f"SET application_name = '{n}{'x' * 900_000}'", prepare=True)


def test_a_token_is_needed_and_its_revocation_reaches_an_open_connection(cluster):
    with pytest.raises(psycopg.OperationalError, match="token"):
        psycopg.connect(address(cluster, "wrong"))
    file = cluster.folder / "credentials/tokens"
    before = file.read_text()
    with psycopg.connect(
        address(cluster, cluster.run("token", "guest", "--file", file).strip()), autocommit=True
    ) as db:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            db.execute("DROP TABLE kinds")
        file.write_text(before)
        with pytest.raises(psycopg.errors.InvalidPassword):
            db.execute("SELECT 1")


def test_a_driver_cancels(cluster, db):
    with ThreadPoolExecutor() as pool, cluster.expecting_a_cancel():
        running = pool.submit(db.execute, BY_REGION, binary=True)
        eventually(cluster.queries)
        db.cancel_safe()
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)


def test_a_disconnect_behind_pipelined_messages_cancels(cluster):
    with cluster.expecting_a_cancel():
        db = psycopg.connect(address(cluster))
        db.pgconn.send_query_params(BY_REGION.encode(), None)
        db.pgconn.flush()
        eventually(cluster.queries)
        db.close()


def test_pandas_reads_through_sqlalchemy(cluster, means):
    engine = sqlalchemy.create_engine(address(cluster).replace("postgres", "postgresql+psycopg"))
    assert list(pd.read_sql(BY_REGION, engine).itertuples(index=False, name=None)) == means
    assert "sales" in sqlalchemy.inspect(engine).get_table_names()
    engine.dispose()


@pytest.mark.parametrize("zone", ["UTC", "America/Vancouver"])
def test_jdbc(cluster, zone):
    program = ["java", f"-Duser.timezone={zone}", "-cp", "/usr/share/java/postgresql.jar", Path(__file__).with_name("Jdbc.java")]
    done = subprocess.run([*program, str(cluster.port), cluster.token], capture_output=True, text=True)
    assert done.stdout.splitlines() == [
        "tables: sales",
        "schemas: pg_catalog public",
        "types: bool date float4 float8 int2 int4 int8 interval name numeric text time timestamp timestamptz uuid",
        "keys and indexes: none",
        "columns: id int8, shop int4, region text, amount numeric",
        *["row: 9007199254740993 -12345.60 2026-04-01 2026-04-01 08:30:00.25 true"] * 8,
        "fetched: 20000",
        "estimate: mean mean_low mean_high, with a warning",
    ], done.stderr
