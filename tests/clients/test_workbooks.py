"""Excel workbooks as people make them. A cell keeps its type, and a sheet that could mean two things is refused."""

import datetime
import re
import zipfile

import openpyxl
import pytest
from openpyxl.utils.datetime import CALENDAR_MAC_1904


class Formatted:
    def __init__(self, value, format):
        self.value, self.format = value, format


class Formula:
    def __init__(self, text, result):
        self.text, self.result = text, result


@pytest.fixture
def load(cluster, table, tmp_path):
    """Loads a sheet into a new table, unless `into` names one. Returns its rows, or with `check=False` the refusal."""

    def load(rows, *flags, merged=(), hidden=(), epoch=None, is_calculated=True, into=None, check=True):
        book, results = openpyxl.Workbook(), {}
        book.epoch, book.calculation.fullCalcOnLoad = epoch or book.epoch, not is_calculated
        for number, row in enumerate(rows, 1):
            book.active.row_dimensions[number].hidden = number in hidden
            for column, value in enumerate(row, 1):
                cell = book.active.cell(number, column)
                if isinstance(value, Formatted):
                    cell.value, cell.number_format = value.value, value.format
                elif isinstance(value, Formula):
                    cell.value, results[value.text] = f"={value.text}", value.result
                else:
                    cell.value = value
        for cells in merged:
            book.active.merge_cells(cells)
        book.save(tmp_path / "plain.xlsx")
        # openpyxl cannot write the result of a formula.
        with zipfile.ZipFile(tmp_path / "plain.xlsx") as plain, zipfile.ZipFile(tmp_path / "book.xlsx", "w") as saved:
            for name in plain.namelist():
                part = plain.read(name).decode()
                part = re.sub(r"<f>(.*?)</f><v ?(/>|></v>)", lambda it: f"<f>{it[1]}</f><v>{results[it[1]]}</v>", part)
                saved.writestr(name, part)
        if not into:
            cluster.sql(f"DROP TABLE IF EXISTS {table}")
        said = cluster.run("load", into or table, tmp_path / "book.xlsx", *flags, check=check)
        return cluster.sql(f"SELECT * FROM {into or table} ORDER BY 1") if check else said

    return load


def columns(cluster, table):
    return [(name, kind) for name, kind, _ in cluster.sql(f"DESCRIBE {table}")]


def test_a_number_is_not_read_in_the_notation_of_the_texts_beside_it(load, cluster, table):
    rows = [["lane", "rate"], ["a", 1.125], ["b", "980,50 EUR"], ["c", 2.375], ["d", 950]]
    assert load(rows) == [["a", 1.125], ["b", 980.5], ["c", 2.375], ["d", 950]]
    cluster.sql(f"CREATE TABLE {table}_whole (lane VARCHAR, rate BIGINT)")
    assert "does not fit BIGINT" in load(rows[:2], "--decimal", "comma", into=f"{table}_whole", check=False)


def test_postcodes_stay_texts(load, cluster, table, tmp_path):
    rows = [
        ["shown", "long", "typed", "count"],
        [Formatted(1234, "00000"), Formatted(12345678, r"00000\-0000"), "10001", Formatted(7, "0")],
        [Formatted(99501, "00000"), Formatted(995010001, r"00000\-0000"), "99501", Formatted(8, "#,##0")],
    ]
    assert load(rows) == [["01234", "01234-5678", "10001", 7], ["99501", "99501-0001", "99501", 8]]
    assert load(rows[::2]) == [["99501", "99501-0001", "99501", 8]]
    assert "--type typed=BIGINT" in cluster.run("load", f"{table}_new", tmp_path / "book.xlsx", "--dry-run")
    assert load(rows[:2], "--type", "shown=BIGINT", "--columns", "shown") == [[1234]]


def test_dates_are_dates_in_any_format_and_century(load, cluster, table):
    days = [datetime.date(1851, 1, 9), datetime.date(1900, 2, 28), datetime.date(2026, 1, 1)]
    for epoch in (None, CALENDAR_MAC_1904):
        assert load([["founded"], *zip(days)], epoch=epoch) == [[str(day)] for day in days]
        assert columns(cluster, table) == [("founded", "DATE")]
    assert "#DATE(0)!" in load([["founded"], days[:1], [Formatted(0, "yyyy-mm-dd")]], check=False)


@pytest.mark.parametrize(("format", "wanted"), [(31, "2026-01-01"), (57, "2026-01-01"), (37, 46023)])
def test_the_built_in_dates_of_east_asia_are_dates(load, cluster, table, tmp_path, format, wanted):
    load([["shipped"], [Formatted(46023, "mm-dd-yy")]])
    with zipfile.ZipFile(tmp_path / "book.xlsx") as old, zipfile.ZipFile(tmp_path / "asian.xlsx", "w") as new:
        for name in old.namelist():
            new.writestr(name, old.read(name).replace(b'numFmtId="14"', b'numFmtId="%d"' % format))
    cluster.run("load", f"{table}_asian", tmp_path / "asian.xlsx")
    assert cluster.sql(f"SELECT * FROM {table}_asian") == [[wanted]]


def test_serial_dates_count_from_the_workbooks_own_first_day(load):
    for epoch, serial in [(None, 46023), (CALENDAR_MAC_1904, 44561)]:
        assert "--dates serial" in load([["due_date"], [serial]], epoch=epoch, check=False)
        assert load([["due_date"], [serial]], "--dates", "serial", epoch=epoch) == [["2026-01-01"]]


def test_times_of_day_are_times(load, cluster, table):
    rows = [["depot", "opens"], ["a", datetime.time(12, 30)], ["b", datetime.time(9)], ["c", "N/A"]]
    assert load(rows) == [["a", "12:30:00"], ["b", "09:00:00"], ["c", None]]
    assert cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE opens <= '12:30'") == [[2]]
    assert "--type opens=TIME" in load([*rows, ["d", "7:15"]], check=False)
    assert load([*rows, ["d", "7:15"]], "--type", "opens=TIME")[2:] == [["c", None], ["d", "07:15:00"]]


def test_a_formula_that_was_never_calculated_is_no_zero(load):
    def rows(result):
        return [["pallets", "price", "amount"], [2, 10, Formula("A2*B2", result)]]

    assert load(rows(20)) == [[2, 10, 20]]
    assert load(rows(0)) == [[2, 10, 0]]
    assert "calculates its formulas" in load(rows(0), is_calculated=False, check=False)


def test_a_label_that_is_merged_down_belongs_to_all_its_rows(load):
    rows = [["Lanes of 2026"], [], ["carrier", "lane", "cost"], ["Alder", "a", 10], [None, "b", 20], [None, "c", 45]]
    assert sorted(load(rows, merged=["A1:C1", "A4:A5"]), key=str) == [["Alder", "a", 10], ["Alder", "b", 20], rows[5]]
    tall = [["carrier", "cost"], ["Alder", 10], [], ["Birch", 20], []]
    assert load(tall, merged=["A2:A3", "B2:B3", "A4:A5", "B4:B5"]) == [["Alder", 10], ["Birch", 20]]


@pytest.mark.parametrize(
    ("cells", "repeated"), [("B2:B3", [["a", 7, None], ["b", 7, 1]]), ("B2:C2", [["a", 7, 7], ["b", None, 1]])]
)
@pytest.mark.parametrize("toll", [7, "$7.00"])
def test_a_merged_number_counts_as_the_user_says(load, cells, repeated, toll):
    rows = [["lane", "toll", "fee"], ["a", toll, None], ["b", None, 1]]
    assert f"merged cells {cells}" in load(rows, merged=[cells], check=False)
    assert load(rows, "--merged-numbers", "once", merged=[cells]) == [["a", 7, None], ["b", None, 1]]
    assert load(rows, "--merged-numbers", "repeat", merged=[cells]) == repeated


@pytest.mark.parametrize("merged", [[], ["B1:C1"], ["A1:A2", "B1:C1"]])
@pytest.mark.parametrize("values", [["Oslo", "NO"], [3, 5]])
def test_a_header_of_two_rows_is_refused(load, cluster, table, merged, values):
    rows = [["lane", "origin", None], [None, "city", "state"], ["a", *values], ["b", *values]]
    assert "header may have two rows, 1 and 2" in load(rows, merged=merged, check=False)
    assert load(rows, "--skip-lines", "1", merged=merged) == rows[2:]
    assert [name for name, _ in columns(cluster, table)] == [
        "lane" if "A1:A2" in merged else "column0",
        "city",
        "state",
    ]
    assert load(rows, "--skip-lines", "0", "--skip-after-header", "1", merged=merged) == rows[2:]


def test_the_index_of_pandas_needs_no_name(load):
    rows = [[None, "mode", "cost"], ["a", "air", 5], ["b", "sea", 7]]
    assert load(rows) == rows[1:]
    assert "header may have two rows" in load([rows[0], ["lane"], *rows[1:]], check=False)


@pytest.mark.parametrize("above", [0, 1, 3])
def test_the_lines_that_a_refusal_advises_to_skip_are_the_sheets(load, above):
    rows = [[]] * above + [[None, "Lanes for 2026"], [None, "lane", "mode"], [None, "a", "air"], [None, "b", "sea"]]
    assert f"--skip-lines {above + 1} " in load(rows, check=False)
    assert load(rows, "--skip-lines", str(above + 1)) == [["a", "air"], ["b", "sea"]]


@pytest.mark.parametrize("formula", ["SUBTOTAL(109,B2:B5)", "SUBTOTAL(109,Lanes[cost])", "SUM($B$2:$B$4)"])
def test_a_total_is_known_by_its_formula(load, formula):
    rows = [["lane", "cost"], ["a", 5], ["b", 7], ["c", 11], ["d", 13], [None, Formula(formula, 29)]]
    assert "totals" in load(rows, hidden=[3], check=False)
    assert load(rows, "--totals", "skip", hidden=[3]) == rows[1:5]
    assert load(rows, "--totals", "keep", hidden=[3]) == [*rows[1:5], [None, 29]]


def test_a_sum_of_other_columns_is_data(load):
    rows = [["toll", "fee", "both", "running"], [2, 9, Formula("SUM(A2:B2)", 11), Formula("SUM(A$2:A2)", 2)]]
    assert load(rows) == [[2, 9, 11, 2]]


def test_typed_totals_are_left_out_and_the_other_cells_keep_their_types(load):
    rows = [["lane", "rate"], ["Total", 984], ["a", 1.125], ["b", "980,50 EUR"], [], ["c", 2.375], ["Total", 984]]
    assert "totals" in load(rows, check=False)
    assert load(rows, "--totals", "skip") == [["a", 1.125], ["b", 980.5], ["c", 2.375]]


def test_a_long_sheet_keeps_its_types_to_its_end(load):
    rows = [["id", "rate"], [-1, "980,50 EUR"], *([at, 1.125] for at in range(70_000))]
    assert load(rows) == [[-1, 980.5], *rows[2:]]


def test_with_no_header_an_empty_column_keeps_its_place(load, cluster, table):
    cluster.sql(f"CREATE TABLE {table} (lane VARCHAR, toll BIGINT, fee BIGINT)")
    rows, flags = [["a", None, 50], ["b", None, 70]], ["--header", "no", "--merge-schema"]
    assert "column A is empty" in load([[None, 3, 50]], *flags, into=table, check=False)
    assert load(rows, *flags, into=table) == rows
    assert load([[None, "c", 1, 2]], *flags, into=table) == [*rows, ["c", 1, 2]]
