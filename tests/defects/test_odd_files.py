"""Files that hide a column, a mark or a size, and exports that are named or ended unusually."""

import decimal
import gzip
import json
import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import BINARY, eventually
from mock_store import s3_error
from sources import MANY, accepts, bucket, refusal, types, value, write  # noqa: F401


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


@pytest.fixture(autouse=True)
def no_table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")


@pytest.mark.parametrize("sources", ["day=1", "day=1/*.parquet", "day=1/part-1.parquet day=1/part-10.parquet"])
def test_FC08_a_partition_of_a_spark_sink_has_only_committed_files(cluster, tmp_path, sources):
    files = [write(tmp_path / f"sink/day=1/part-{n}.parquet", pa.table({"n": [n]})) for n in (1, 10)]
    write(tmp_path / "sink/_spark_metadata/0", "v1\n" + json.dumps({"path": files[0].as_uri(), "action": "add"}))
    cluster.run("load", "t", *sources.split(), cwd=tmp_path / "sink")
    assert value(cluster, "SELECT SUM(n) FROM t") == 1


def test_W17_a_closed_log_that_shows_in_its_folder_marks_a_tables_file(cluster, bucket, tmp_path):  # noqa: F811
    bucket.put("orders/old.parquet", write(tmp_path / "a.parquet", pa.table({"n": [1]})).read_bytes())
    bucket.put("orders/_delta_log/00000000000000000000.json", b"{}")
    bucket.fault = lambda request: "_delta_log" in request.url and s3_error(403, "AccessDenied")
    assert "Delta" in refusal(cluster, "load", "t", "s3://lake/orders/old.parquet", env=bucket.variables)


def test_W07_an_evenly_spaced_index_of_pandas_is_a_column(cluster, tmp_path):
    frame = pandas.DataFrame({"kg": [5, 6, 7]}, pandas.RangeIndex(2026, 2021, -2, name="year"))
    frame.to_parquet(file := tmp_path / "a.parquet", row_group_size=2)
    cluster.run("load", "t", file)
    assert cluster.sql("SELECT * FROM t ORDER BY kg") == [[5, 2026], [6, 2024], [7, 2022]]
    cluster.run("load", "years", file, "--columns", "year")
    assert value(cluster, "SELECT SUM(year) FROM years") == 6072

    frame.rename_axis(None).to_parquet(tmp_path / "b.parquet")
    write(tmp_path / "c.parquet", pa.Table.from_pandas(frame).slice(1))
    cluster.run("load", "others", tmp_path / "[bc].parquet")
    assert list(types(cluster, "others")) == ["kg"]


@pytest.mark.parametrize(
    "values, flag",
    [
        ("1.9 1.10 1.11", "--type"),
        ('"1.1" "1.10"', "--type"),
        ("1.8 1.9 MANY 1.10", "--type"),
        ("12E3 1200E1 77", "--type"),
        ('"101,102,103" 104 "105,106"', "--type"),
        ("1.234 950", "--decimal"),
        ("2.5 2.50 2.10", None),
        ("1.10 1.20 2.30", None),
        ("3 1.5 1.20", None),
        ("1E5 2E3", None),
        ('"331,449,281" "126,014,024"', None),
        ("1.234 125.678 950", None),
    ],
)
def test_W15_W16_numbers_that_may_be_something_else_need_a_flag(cluster, values, flag):
    text = "k,x\n" + "".join("a,1.9\n" * MANY if it == "MANY" else f"a,{it}\n" for it in values.split())
    done = cluster.run("load", "t", "-", input=text, check=False)
    assert flag in done.stderr if flag else types(cluster, "t")["x"] != "VARCHAR"


@pytest.mark.parametrize(
    "content, wanted",
    [
        ('zip,n\n="01234",1\n"=""94110""",2\n', ["01234", "94110"]),
        ('cell,n\n="a",1\n=A1,2\n', ['="a"', "=A1"]),
        ('\ufeffk,n\na,1\n\ufeff"b,c",2\n', ["a", "b,c"]),
        (gzip.compress(b"k,n\na,1\n", mtime=0) + gzip.compress(b"b,2\n", mtime=0) + bytes(99_000), ["a", "b"]),
        ("full name\n\nann\nbob\ncid\n", ["ann", "bob", "cid", None]),
        ('Ships to\n""\nOslo\nRome\nOslo\n', ["Oslo", "Oslo", "Rome", None]),
    ],
    ids=["formulas", "other formulas", "marks", "padded", "LC02_name", "LC02_repeat"],
)
def test_a_file_loads_with_no_flag(cluster, tmp_path, content, wanted):
    cluster.run("load", "t", write(tmp_path / "a.csv", content))
    assert [row[0] for row in cluster.sql("SELECT * FROM t ORDER BY 1")] == wanted


def test_single_quotes_are_not_kept_unasked(cluster):
    assert "single quotes" in refusal(cluster, "load", "t", "-", input="'k','n'\n'a',1\n")


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    "encoding, nth", [("DELTA_LENGTH_BYTE_ARRAY", 1), ("DELTA_BYTE_ARRAY", 1), ("DELTA_BYTE_ARRAY", 2)]
)
def test_W39_a_page_that_claims_billions_of_texts_is_refused(cluster, tmp_path, version, encoding, nth):
    options = {"use_dictionary": False, "column_encoding": encoding, "data_page_version": version}
    texts = [None if n % 7 == 0 else "x" * (n % 41) + str(n) for n in range(3000)]
    sound = pa.table({"x": texts, "l": [[it] for it in texts], "none": pa.nulls(3000, pa.string())})
    pq.write_table(sound, file := tmp_path / "a.parquet", row_group_size=1499, **options)
    cluster.run("load", "t", file)
    assert value(cluster, "SELECT SUM(length(x)) FROM t") == sum(len(it or "") for it in texts)

    # The lengths are given another header, and one block in which they take no bits.
    pq.write_table(pa.table({"x": ["a" * 99]}), file, compression="none", **options)
    header, forged = b"\x80\x01\x04\x01", varint(1 << 40) + b"\x01" + varint(1 << 40) + bytes(3)
    *before, after = file.read_bytes().split(header, nth)
    write(file, header.join(before) + forged + after[len(forged) - len(header) :])
    assert "smaller pages" in refusal(cluster, "load", "forged", file)


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_a_name_with_a_space_can_be_exported(cluster, tmp_path, kind):
    cluster.sql(f'CREATE {kind} "our {kind}" AS SELECT 1 AS n')
    cluster.run("export", f"our {kind}", tmp_path / "a.parquet")
    assert pq.read_table(tmp_path / "a.parquet").to_pydict() == {"n": [1]}


def open_files(pid):
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            yield os.readlink(link)


def test_an_export_that_is_killed_leaves_no_file(cluster, tmp_path):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    cluster.pause("worker-0")
    try:
        with subprocess.Popen([BINARY, "export", "t", tmp_path / "a.parquet"], env=variables) as export:
            try:
                eventually(lambda: any(str(tmp_path) in it for it in open_files(export.pid)))
            finally:
                export.terminate()
    finally:
        cluster.resume("worker-0")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("lines", ["\n\n5\n6\n", "5\n\n\n6\n"], ids=["find", "control"])
def test_FD02_the_first_rows_of_one_column_with_no_header_may_be_null(cluster, lines):
    """This is what `COPY (SELECT x ..) TO STDOUT CSV` writes."""
    if accepts(cluster, "load", "t", "-", "--header", "no", input=lines):
        assert value(cluster, "SELECT COUNT(*) FROM t") == 4


def test_FD04_the_parts_that_spark_wrote_are_read_with_the_same_escapes(cluster, tmp_path):
    """Spark 3.5 writes these bytes for one text, in two parts. Only the second happens to have a quote too."""
    write(tmp_path / "part-00000.csv", 'i,s\n0,"C:\\\\dir, old"\n')
    write(tmp_path / "part-00001.csv", 'i,s\n1,"C:\\\\dir, old"\n2,"5\\" pipe"\n')
    if accepts(cluster, "load", "t", tmp_path):
        assert cluster.sql("SELECT DISTINCT s FROM t WHERE i < 2") == [["C:\\dir, old"]]


def test_FD06_a_sink_that_has_committed_nothing_has_no_rows(cluster, tmp_path):
    (tmp_path / "_spark_metadata").mkdir()
    write(tmp_path / "part-00000-1bb05cab-0ceb-485d-a9eb-45d27a4d478b-c000.parquet", pa.table({"v": [1]}))
    cluster.sql("CREATE TABLE t (v BIGINT)")
    cluster.run("sync", "t", tmp_path, check=False)
    assert value(cluster, "SELECT COUNT(*) FROM t") == 0


@pytest.mark.parametrize(
    "codes", [("1E5", "10E4"), ("-01", "-1"), ("1,000.5", "1000.5"), ("01", "1")], ids=[*"abc", "control"]
)
def test_FD07_folders_that_differ_only_as_texts_stay_apart(cluster, tmp_path, codes):
    for code in codes:
        write(tmp_path / f"bin={code}/a.csv", "v\n1\n")
    if accepts(cluster, "load", "t", tmp_path):
        assert value(cluster, "SELECT COUNT(DISTINCT bin) FROM t") == 2


@pytest.mark.parametrize(
    ("text", "named", "wanted"),
    [("1e+05", "BIGINT", 100000), ("5.0000", "BIGINT", 5), ("2026-01-01T00:00:00.000", "DATE", "2026-01-01")],
)
def test_FD08_a_value_that_its_type_holds_exactly_can_be_loaded(cluster, tmp_path, text, named, wanted):
    cluster.run("load", "t", write(tmp_path / "a.csv", f"k,x\na,{text}\n"), "--type", f"x={named}")
    assert value(cluster, "SELECT x FROM t") == wanted


def test_FD09_a_double_read_as_a_decimal_gains_no_digits(cluster, tmp_path):
    cluster.run("load", "t", write(tmp_path / "a.parquet", pa.table({"x": [1234567.25]})), "--type", "x=DECIMAL(38,18)")
    assert decimal.Decimal(value(cluster, "SELECT x FROM t")) == decimal.Decimal("1234567.25")


@pytest.mark.parametrize("named, wanted", [("DATE", "2026-01-02"), ("VARCHAR", "2026-01-02T00:00:00+01:00")])
def test_FD05_a_zoned_midnight_keeps_its_day(cluster, tmp_path, named, wanted):
    days = pa.array([pandas.Timestamp("2026-01-02", tz="Europe/Oslo")])
    cluster.run("load", "t", write(tmp_path / "a.parquet", pa.table({"day": days})), "--type", f"day={named}")
    assert value(cluster, "SELECT day FROM t") == wanted


def test_FD02_a_file_of_one_column_may_have_only_nulls(cluster, tmp_path):
    write(tmp_path / "a.csv", "5\n")
    write(tmp_path / "b.csv", "\n\n")
    for rows in (3, 6):
        cluster.run("load", "t", tmp_path, "--header", "no")
        assert value(cluster, "SELECT COUNT(*) FROM t") == rows


def test_a_numeric_mark_of_null_may_have_a_zero_fraction(cluster):
    cluster.run("load", "t", "-", "--null=-999", input="k,x\na,-999.0\nb,-9990\nc,-999.5\n")
    assert cluster.sql("SELECT x FROM t ORDER BY k") == [[None], [-9990], [-999.5]]


def test_psqls_count_of_rows_is_no_row(cluster):
    assert "--skip-footer 1" in refusal(cluster, "load", "t", "-", input="k\na\nb\n(2 rows)\n")
