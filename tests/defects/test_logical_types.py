"""Times of day, UUIDs, lists and decimals with no precision keep their meaning, though other types store them."""

import datetime
import decimal
import uuid

import psycopg
import pyarrow as pa
import pytest
from harness import Refused
from test_conversions import count, refusal
from test_security import postgres

KEY = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a12"
DOCKS = f"""
    SELECT i AS n, ('{KEY[:-2]}' || (10 + i))::UUID AS id, TIME '00:00' + to_minutes(30 * i) AS opens,
        ['dry ice', 'bulk'][:i % 2 + 1] AS tags
    FROM range(48) r(i)"""


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2")
    cluster.load("docks", DOCKS, "--shard-key id")
    cluster.load("texts", "SELECT upper(id::VARCHAR) AS id, opens::VARCHAR || '.0' AS opens FROM docks WHERE n < 9")
    cluster.both("CREATE VIEW open_docks AS SELECT id AS dock, opens AS since FROM docks")
    return cluster


def types(cluster, table):
    return [of for _, of, _ in cluster.sql(f"DESCRIBE {table}")]


@pytest.mark.parametrize(
    "rows",
    [
        "docks WHERE opens BETWEEN '9:00' AND '17:00'",
        "docks WHERE opens <= '12:30'",
        "docks WHERE opens BETWEEN '18:00' AND '24:00'",
        "docks WHERE opens > TIME '12:29:59.5'",
        "docks WHERE opens IN ('9:00', '12:30:00.000')",
        "docks WHERE hour(opens) = 9",
        "docks WHERE GREATEST(opens, '9:00') < '9:45'",
        "docks WHERE CASE WHEN n > 40 THEN '1:00' ELSE opens END < '2:00'",
        "docks WHERE (SELECT MAX(opens) FROM docks) > '9:00'",
        "docks WHERE '9:00' IN (SELECT opens FROM docks)",
        "docks WHERE '9:00' < ANY (SELECT opens FROM docks)",
        "docks WHERE opens NOT IN (SELECT TIME '9:00')",
        "docks a JOIN texts b ON a.opens = b.opens",
        "(SELECT opens FROM docks GROUP BY opens HAVING opens < '9:00')",
        "(SELECT opens FROM docks GROUP BY ROLLUP (opens, n)) WHERE opens < '9:00'",
        "(SELECT opens FROM docks UNION ALL SELECT since FROM open_docks) WHERE opens < '9:00'",
        "(SELECT LAG(opens) OVER (ORDER BY n) AS earlier FROM docks) WHERE earlier < '9:00'",
        f"docks WHERE id = '{KEY.upper()}'",
        f"docks WHERE id > UUID '{KEY.replace('-', '')}'",
        f"open_docks WHERE dock <> '{{{KEY}}}' AND since < '9:00'",
        "docks a JOIN texts b ON a.id = b.id",
        "docks JOIN texts USING (id)",
        "(SELECT id FROM docks EXCEPT SELECT id FROM texts)",
        "(SELECT id FROM texts INTERSECT SELECT id FROM docks)",
        "(SELECT id FROM texts UNION SELECT id FROM docks UNION SELECT NULL)",
        f"(SELECT id FROM docks INTERSECT SELECT id FROM texts) WHERE id = '{KEY.upper()}'",
        f"(SELECT n, id FROM docks UNION ALL SELECT 0, id FROM texts) WHERE id = '{KEY}'",
        "docks WHERE id IN (SELECT id::UUID FROM texts)",
        "docks a WHERE EXISTS (SELECT 1 FROM texts b WHERE a.id = b.id)",
        "docks WHERE json_array_length(tags) = 2 AND tags IS NOT NULL",
    ],
)
def test_N11_loaded_times_and_uuids_compare_by_value(cluster, rows):
    cluster.check(f"SELECT COUNT(*) FROM {rows}")
    cluster.check(f"SELECT COUNT(*) FROM {rows}", without=["estimates"])


@pytest.mark.parametrize(
    "rest",
    [
        "len(tags) FROM docks",
        "contains(tags, 'dry') FROM docks",
        "tags || tags FROM docks",
        "MAX(tags) FROM docks",
        "n FROM docks WHERE tags = '[bulk]'",
        "n FROM docks ORDER BY tags",
        "RANK() OVER (ORDER BY t) FROM (SELECT COALESCE(tags, '[]') AS t FROM docks)",
    ],
)
def test_N11_a_list_is_not_taken_for_its_text(cluster, rest):
    assert "json_array_length" in refusal(cluster, f"SELECT {rest}")
    cluster.sql(f"SELECT {rest.replace('tags', 'tags::VARCHAR')}")


def test_a_json_files_lists_are_no_texts_either(cluster, tmp_path):
    (file := tmp_path / "a.jsonl").write_text('{"tags": ["a"], "note": "[b]"}\n{"tags": null, "note": "[c]"}\n')
    cluster.run("load", "lines", file)
    assert types(cluster, "lines") == ["JSON", "VARCHAR"]


def test_a_string_that_is_appended_to_a_json_column_keeps_its_quotes(cluster):
    cluster.sql("CREATE TABLE appended (x JSON)")
    for flags in (["--type", "x=JSON"], []):
        cluster.run("load", "appended", "-", *flags, input='{"x": "5"}\n{"x": 5}\n')
    assert cluster.sql("SELECT x::VARCHAR, COUNT(*) FROM appended GROUP BY 1 ORDER BY 1") == [['"5"', 2], ["5", 2]]


CUT_SHORT = """'{"fuel": 1'"""


@pytest.mark.parametrize("way", ["insert", "select", "update", "csv", "arrow"])
def test_GA27_a_json_column_takes_only_json(cluster, way):
    table = f"terms_by_{way}"
    cluster.sql(f"CREATE TABLE {table} (n BIGINT, x JSON)")
    cluster.sql(f"""INSERT INTO {table} VALUES (1, '{{"fuel": 12}}'), (2, NULL), (3, ' 5 ')""")
    sql = {
        "insert": f"INSERT INTO {table} VALUES (4, {CUT_SHORT})",
        "select": f"INSERT INTO {table} SELECT n, {CUT_SHORT} FROM docks",
        "update": f"UPDATE {table} SET x = {CUT_SHORT}",
    }
    try:
        if way == "csv":
            said = cluster.run("load", table, "-", input='n,x\n4,"{""fuel"": 1"\n', check=False).stderr
        else:
            said = send_text(cluster, table, {}) if way == "arrow" else cluster.last(sql[way])
    except Refused as error:
        said = error
    assert "is not JSON" in str(said)
    assert cluster.sql(f"SELECT x::VARCHAR FROM {table} ORDER BY n") == [['{"fuel": 12}'], [None], [" 5 "]]


def send_text(cluster, table, metadata):
    rows = pa.record_batch({"n": [4], "x": ["no JSON"]}, metadata=metadata)
    body = rows.schema.serialize().to_pybytes() + rows.serialize().to_pybytes() + b"\xff" * 4 + bytes(4)
    return cluster.http("POST", f"/v1/tables/{table}/load", body).read()


def test_what_an_earlier_release_let_into_a_json_column_is_kept(up, tmp_path):
    cluster, copy = up("--workers 1"), up("--workers 1")
    cluster.sql("CREATE TABLE t (n BIGINT, x JSON)")
    send_text(cluster, "t", {"ballpark.as_marked": "true"})
    cluster.sql("UPDATE t SET n = 5")
    cluster.run("backup", tmp_path / "backup")
    copy.run("restore", tmp_path / "backup")
    assert copy.sql("SELECT n, x::VARCHAR FROM t") == [[5, "no JSON"]]


def test_a_time_in_a_tuple_compares_by_value(cluster):
    """DuckDB compares these as texts, so it cannot be asked."""
    assert cluster.sql("SELECT n FROM docks WHERE (opens, n) IN (('9:00', 18), ('9:30', 0))") == [[18]]


def test_every_way_into_a_column_stores_the_same_spelling(cluster, tmp_path):
    cluster.both("CREATE TABLE written AS SELECT id, opens FROM docks WHERE n = 2")
    cluster.both("UPDATE written SET opens = '9:00' WHERE opens = '1:00'")
    cluster.both(f"INSERT INTO written VALUES ('{KEY.upper()}', '9:00'), ('{KEY}', TIME '09:00:00')")
    cluster.load("written", f"SELECT '{KEY.upper()}' AS id, '9:00' AS opens")
    cluster.check("SELECT id, opens, COUNT(*) FROM written GROUP BY 1, 2")
    assert "is not a TIME" in refusal(cluster, "UPDATE written SET opens = 930")
    assert "is not a UUID" in refusal(cluster, "DELETE FROM written WHERE id <> 'x'")

    (file := tmp_path / "a.csv").write_text(f"id,opens\n{KEY.upper()},9:00\n{KEY},10:00\n")
    cluster.run("load", "named", file, "--type", "id=UUID", "--type", "opens=TIME", "--where", "opens < '9:30'")
    assert cluster.sql("SELECT * FROM named") == [[KEY, "09:00:00"]]


def test_a_column_keeps_its_type_however_it_is_made(cluster, tmp_path):
    cluster.sql("CREATE TABLE copied AS SELECT * FROM docks")
    cluster.sql("CREATE TABLE recast AS SELECT n, t.id::UUID AS id, t.opens::TIME AS opens, tags FROM texts t, docks")
    cluster.sql("CREATE TABLE declared (n BIGINT, id UUID, opens TIME, tags JSON)")
    cluster.sql("CREATE TABLE merged (n BIGINT)")
    cluster.run("export", "docks", file := tmp_path / "docks.parquet")
    cluster.run("load", "merged", file, "--merge-schema")
    for table in ["docks", "copied", "recast", "declared", "merged"]:
        assert types(cluster, table) == ["BIGINT", "UUID", "TIME", "JSON"], table


def test_a_drivers_time_or_uuid_finds_the_one_that_was_loaded(cluster):
    with postgres(cluster, cluster.token) as db:
        for test, value in [
            ("opens = %s", "12:30:00+02"),
            ("opens = %s", datetime.time(12, 30)),
            ("id = %t", uuid.UUID(KEY)),
            ("id = %b", uuid.UUID(KEY)),
            ("id = ANY(%s)", [uuid.UUID(KEY), *(uuid.UUID(int=n) for n in range(200))]),
        ]:
            assert db.execute(f"SELECT COUNT(*) FROM docks WHERE {test}", [value]).fetchall() == [(1,)], test


def test_N12_nothing_is_rounded_to_a_numeric_with_no_precision(cluster):
    cluster.sql("CREATE TABLE rates (bare NUMERIC, fine DECIMAL(12, 6))")
    rate, short = decimal.Decimal("1.234567"), decimal.Decimal("1.1")
    with postgres(cluster, cluster.token) as db:
        for value in [short, str(short), float(short)]:
            db.execute("INSERT INTO rates VALUES (%s, %s)", [value, rate])
        for sql, values in [
            *(("INSERT INTO rates (bare) VALUES (%s)", [value]) for value in [rate, str(rate), float(rate)]),
            ("INSERT INTO rates (fine) VALUES (%s::NUMERIC)", [rate]),
            ("INSERT INTO rates (fine) VALUES (1.234567::NUMERIC)", []),
            ("SELECT * FROM rates WHERE fine = %s::NUMERIC", [rate]),
            ("UPDATE rates SET bare = fine", []),
        ]:
            with pytest.raises(psycopg.Error, match="three places"):
                db.execute(sql, values)
        assert db.execute("SELECT * FROM rates").fetchall() == [(short, rate)] * 3


def test_N16_a_float_column_rounds_a_fraction_but_changes_no_whole_part(cluster, tmp_path):
    cluster.sql("CREATE TABLE floats (x FLOAT)")
    kept = [
        "0.1",
        "0.999999999",
        "12345.67",
        "59.913868",
        "1234567.89",
        "16777216.25",
        "1e20",
        "1.00000002e20",
        "3.4028235e38",
    ]
    for value in [*kept, "1.6777217e7", "16777217.25", "-16777217.25", "1e-60"]:
        (file := tmp_path / f"x{value}.csv").write_text(f"x\n{value}\n")
        assert (cluster.run("load", "floats", file, check=False).returncode == 0) == (value in kept), value
    assert count(cluster, "floats") == len(kept)


def test_N16_insert_and_update_change_no_whole_part_of_a_float(cluster):
    cluster.sql("CREATE TABLE singles (id INTEGER, n BIGINT, x FLOAT)")
    cluster.sql("INSERT INTO singles VALUES (1, 16777217, 0.5), (2, 1, NULL)")
    writes = ["UPDATE singles SET x = {}", "INSERT INTO singles (x) VALUES ({})", "INSERT INTO singles (x) SELECT {}"]
    for write in writes:
        for value in ["16777217", "'16777217'", "1.6777217e7", "-16777217.25", "1e-60"]:
            assert "CAST(.. AS FLOAT)" in refusal(cluster, write.format(value)), (write, value)
    assert "CAST(.. AS FLOAT)" in refusal(cluster, "UPDATE singles SET x = n")
    assert cluster.sql("SELECT x FROM singles ORDER BY id") == [[0.5], [None]]
    kept = ["0.1", "'NaN'", "NULL", "1e20", "3.4028235e38", "1000.0 / 3", "12345.67", "CAST(16777217 AS FLOAT)"]
    for value in kept:
        for write in reversed(writes):
            cluster.sql(write.format(value))
    assert cluster.sql("SELECT x::BIGINT, COUNT(*) FROM singles GROUP BY 1") == [[16777216, 2 + 2 * len(kept)]]


@pytest.mark.parametrize(
    "number, is_kept",
    [
        *(
            (it, True)
            for it in ["-122.419416", "151.2093001", "1234567.89", "8388609.5", "16777215.75", "16777216.25", "6.02e23"]
        ),
        *((it, False) for it in ["16777217", "123456789.5", "1e39", "1e-60"]),
    ],
)
def test_every_way_into_a_float_rounds_and_refuses_alike(cluster, tmp_path, number, is_kept):
    cluster.sql("DROP TABLE IF EXISTS places")
    cluster.sql("CREATE TABLE places (x FLOAT)")
    cluster.sql("INSERT INTO places VALUES (NULL)")
    (tmp_path / "x.csv").write_text(f"x\n{number}\n")
    (tmp_path / "x.jsonl").write_text(f'{{"x": {number}}}\n')
    ways = [("query", f"UPDATE places SET x = {number}")]
    ways += [("query", f"INSERT INTO places VALUES ({it})") for it in [number, f"'{number}'", f"'{number}'::DOUBLE"]]
    ways += [("load", "places", tmp_path / name) for name in ["x.csv", "x.jsonl"]]
    for way in ways:
        assert (cluster.run(*way, check=False).returncode == 0) == is_kept, way
    (nearest,) = cluster.duckdb.execute(f"SELECT '{number}'::FLOAT::DOUBLE").fetchone()
    assert cluster.sql("SELECT x::DOUBLE FROM places") == ([[nearest]] * len(ways) if is_kept else [[None]])


def test_W08_insert_and_update_change_no_whole_number_in_a_double(cluster):
    cluster.sql("CREATE TABLE long_ids (n BIGINT, x DOUBLE)")
    cluster.sql(
        "INSERT INTO long_ids VALUES (9007199254740993, 0.12345678901234567890), (1, 1e300), (2, '2.5'), (3, 10000000000000000)"
    )
    writes = ["UPDATE long_ids SET x = {}", "INSERT INTO long_ids (x) SELECT {} FROM long_ids"]
    for write in writes:
        for value in ["n", "9007199254740993", "'9007199254740993'", "'1e999'"]:
            assert "CAST(.. AS DOUBLE)" in refusal(cluster, write.format(value)), (write, value)
    cluster.sql("UPDATE long_ids SET x = CAST(n AS DOUBLE) WHERE n > 3")
    assert cluster.sql("SELECT x FROM long_ids ORDER BY n") == [[1e300], [2.5], [1e16], [2.0**53]]


def test_RH01_a_stored_time_of_day_is_written_as_the_same_text_as_any_other(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT unnest(['09:30:00.5', '09:30:00', '10:00:00.00012', NULL]::TIME[]) AS opens")
    cluster.both("INSERT INTO t SELECT CAST(opens AS VARCHAR) FROM t")
    cluster.both("UPDATE t SET opens = CAST(opens AS VARCHAR)")
    cluster.check("SELECT COUNT(*) FROM t WHERE opens = '09:30:00.5'")
    cluster.check("SELECT COUNT(*) FROM t WHERE CAST(opens AS VARCHAR) = CAST(TIME '09:30:00.5' AS VARCHAR)")
    cluster.check(
        "SELECT TRY_CAST(opens AS VARCHAR), 'at ' || opens, concat(opens, '!'), concat_ws(' ', 'at', opens) FROM t"
    )
    cluster.check("SELECT CAST(opens AS VARCHAR), COUNT(*) FROM t GROUP BY 1")
