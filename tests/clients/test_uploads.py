"""A reader's upload is read by the coordinator itself, so a small file must not cost it much."""

import datetime
import gzip
import io
import json
import urllib.error
import urllib.request
import zipfile
from collections.abc import Callable
from pathlib import Path

import ballpark
import openpyxl
import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from conftest import Cluster, address
from playwright.sync_api import expect
from test_bids import reader, workbook

__all__ = ["reader"]

MIB = 1 << 20


def refusal(cluster: Cluster, file: bytes, flags: str = "") -> str:
    headers = {"Authorization": f"Bearer {cluster.tokens['reader']}"}
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/tables/private.refused/upload?{flags}", file, headers)
    with pytest.raises(urllib.error.HTTPError) as raised:
        urllib.request.urlopen(request)
    return str(json.load(raised.value)["error"]["message"])


def workbook_with(part: str, content: str) -> bytes:
    empty, changed = io.BytesIO(), io.BytesIO()
    book = openpyxl.Workbook()
    book.calculation.fullCalcOnLoad = False
    book.save(empty)
    with zipfile.ZipFile(empty) as old, zipfile.ZipFile(changed, "w", zipfile.ZIP_DEFLATED) as new:
        for name in set(old.namelist()) - {part}:
            new.writestr(name, old.read(name))
        new.writestr(part, content)
    return changed.getvalue()


def claiming_many_texts() -> bytes:
    return workbook_with("xl/sharedStrings.xml", f'<sst uniqueCount="{10**14}"><si><t>a</t></si></sst>')


def many_rows() -> bytes:
    return gzip.compress(b"a,b\n") + gzip.compress(b"1,x\n" * (MIB // 4)) * 257


def many_columns() -> bytes:
    return f"{','.join(f'c{at}' for at in range(2501))}\n{'1,' * 2500}1\n".encode()


def long_texts() -> bytes:
    file, row = io.BytesIO(), pyarrow.table({"text": ["x" * MIB]})
    pyarrow.parquet.write_table(pyarrow.concat_tables([row] * 257), file, row_group_size=1, compression="zstd")
    return file.getvalue()


@pytest.mark.parametrize("file", [claiming_many_texts, many_rows, many_columns, long_texts])
def test_a_small_file_of_a_huge_table_is_refused(cluster: Cluster, file: Callable[[], bytes]) -> None:
    assert "may unpack to 256 MiB" in refusal(cluster, file())


def test_a_cell_beyond_the_last_row_makes_no_rows(cluster: Cluster) -> None:
    cells = '<row><c r="A1" t="str"><v>n</v></c></row><row><c r="A200000000"><v>1</v></c></row>'
    sheet = f"<worksheet><sheetData>{cells}</sheetData></worksheet>"
    assert "outside its sheet" in refusal(cluster, workbook_with("xl/worksheets/sheet1.xml", sheet))


def test_a_formula_that_was_never_calculated_is_no_null(cluster: Cluster, tmp_path: Path) -> None:
    path = workbook(tmp_path / "bid.xlsx", Lanes=[("lane", "rate"), ("a", 1.5), ("b", "=B2 + 1")])
    assert "row 3 of Lanes was saved with no value" in refusal(cluster, path.read_bytes())


def test_a_formula_may_give_an_empty_text(cluster: Cluster, reader: ballpark.Client, tmp_path: Path) -> None:
    rows = [("lane", "note"), ("a", ""), ("b", "late")]
    cells = ("".join(f'<c t="str"><f>"{text}"</f><v>{text}</v></c>' for text in row) for row in rows)
    sheet = f"<worksheet><sheetData><row>{'</row><row>'.join(cells)}</row></sheetData></worksheet>"
    (tmp_path / "bid.xlsx").write_bytes(workbook_with("xl/worksheets/sheet1.xml", sheet.replace("<v></v>", "<v/>")))
    cluster.run("load", "private.bid", tmp_path / "bid.xlsx", BALLPARK_TOKEN=cluster.tokens["reader"])
    assert [row[0] for row in reader.query("SELECT note FROM private.bid ORDER BY lane").exact().rows] == [None, "late"]


def test_cells_keep_their_values_beside_decimal_commas(
    cluster: Cluster, reader: ballpark.Client, tmp_path: Path
) -> None:
    nearly_midnight = datetime.datetime.fromisoformat("2026-01-31 23:59:59.999900")
    rows = [("lane", "rate", "typed", "day"), ("a", 1.234, "1.234,50", nearly_midnight)]
    path = workbook(tmp_path / "bid.xlsx", Lanes=rows)
    cluster.run("load", "private.bid", path, "--decimal", "comma", BALLPARK_TOKEN=cluster.tokens["reader"])
    loaded = reader.query("SELECT rate::DOUBLE, typed::DOUBLE, day FROM private.bid").exact().rows
    assert list(map(tuple, loaded)) == [(1.234, 1234.5, datetime.date(2026, 2, 1))]


def test_an_uploaded_time_with_no_zone_is_local(cluster: Cluster, reader: ballpark.Client) -> None:
    headers = {"Authorization": f"Bearer {cluster.tokens['reader']}"}
    file = b"local,instant\n2026-01-01 23:30:00,2026-01-01 23:30:00Z\n"
    urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/v1/tables/private.times/upload", file, headers))
    with psycopg.connect(address(cluster, cluster.tokens["reader"]), autocommit=True) as db:
        db.execute("SET TIME ZONE 'Asia/Tokyo'")
        days = db.execute("SELECT local::DATE, instant::DATE FROM private.times").fetchall()
    assert days == [(datetime.date(2026, 1, 1), datetime.date(2026, 1, 2))]


@pytest.mark.parametrize(
    ("file", "flags", "rows"),
    [
        ("city,n\nKöln,1\n".encode("cp1252"), "--encoding windows-1252", [("Köln", 1)]),
        (b"city,n\na,1\nb,2\nc,4\nTotal,7\n", "--totals skip", [("a", 1), ("b", 2), ("c", 4)]),
        (
            b"day,Unit price\n03/04/2026,5\n05/04/2026,ask\n",
            "--dates dmy --type 'Unit price=DOUBLE' --null \"ask\"",
            [(datetime.date(2026, 4, 3), 5.0), (datetime.date(2026, 4, 5), None)],
        ),
    ],
    ids=["encoding", "totals", "several"],
)
def test_JB09_the_console_takes_the_flags_that_it_advises(page, cluster, tmp_path, file, flags, rows):
    (tmp_path / "2026 Q1.csv").write_bytes(file)
    page.get_by_text("Upload a private table").click()
    page.get_by_label("File", exact=True).set_input_files(tmp_path / "2026 Q1.csv")
    try:
        for typed, outcome in [("", "--"), ("skip", "Write each flag"), (flags, "private.t_2026_q1 has")]:
            page.get_by_label("Flags").fill(typed)
            page.get_by_role("button", name="Upload", exact=True).click()
            expect(page.locator("#upload-outcome")).to_contain_text(outcome)
        with psycopg.connect(address(cluster, cluster.token), autocommit=True) as db:
            assert db.execute("SELECT * FROM private.t_2026_q1 ORDER BY 1").fetchall() == rows
    finally:
        cluster.sql("DROP TABLE IF EXISTS private.t_2026_q1")


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("where=true", "takes no --where"),
        ("format=debezium", "takes no --format"),
        ("help", "takes no --help"),
        ("totals=perhaps", "perhaps"),
        ("encoding=none", "none"),
        ("skip_lines=-1", "-1"),
    ],
)
def test_an_upload_refuses_other_flags_and_bad_values(cluster: Cluster, flags: str, message: str) -> None:
    assert message in refusal(cluster, b"a,b\n1,2\n", flags)
