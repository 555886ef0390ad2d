"""Data that only looks like totals or a mark for NULL, and totals and cut ids that only look like data."""

import json
import random

import pandas
import pytest


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


@pytest.mark.parametrize(("order", "dash"), [("01234", "-"), ("03124", "-"), ("02134", "")])
def test_FE05_OF18_payments_that_settle_invoices_are_data(cluster, tmp_path, order, dash):
    lines = ["id,day,kind,shipment,amount"]
    for n in range(1, 21):
        a, b = 317 + 13 * n, 542 + 29 * n
        lines += [f"{3 * n},2026-01-{n:02},invoice,A{n},{a}", f"{3 * n + 1},2026-01-{n:02},invoice,B{n},{b}"]
        lines += [f"{3 * n + 2},2026-02-{n:02},payment,,{a + b}"]
    lines = [",".join(line.split(",")[int(at)] for at in order).replace("-", dash) for line in lines]
    (file := tmp_path / "ledger.csv").write_text("\n".join(lines) + "\n")
    cluster.run("load", f"ledger{order}", file)
    assert cluster.sql(f"SELECT COUNT(*) FROM ledger{order}") == [[60]]


@pytest.mark.parametrize("word", ["Subtotal", "Total"])
@pytest.mark.parametrize("first", [180, 115])
def test_FE08_one_subtotal_that_is_no_sum_does_not_make_data_of_them_all(cluster, tmp_path, first, word):
    groups = [("Paris", 100, 80, first), ("Lyon", 250, 200, 410), ("Nice", 30, 20, 50)]
    rows = "".join(f"{city},Alder,{a}\n{city},Birch,{b}\n{city},{word},{both}\n" for city, a, b, both in groups)
    (file := tmp_path / "report.csv").write_text("city,carrier,customers\n" + rows)
    cluster.run("load", f"{word.lower()}{first}", file, "--totals", "skip")
    assert cluster.sql(f"SELECT COUNT(*) FROM {word.lower()}{first}") == [[6]]


def test_FE09_thousands_are_not_the_mark_for_null(cluster, tmp_path):
    (file := tmp_path / "a.csv").write_text("id;v\n1;999\n2;999.000\n3;1.500\n")
    cluster.run("load", "thousands", file, "--null", "999", "--decimal", "comma")
    assert cluster.sql("SELECT v FROM thousands ORDER BY id") == [[None], [999000], [1500]]


@pytest.mark.parametrize("text", ["1.23457E+11", "1.23457e+11", "1.23456789012346e+17"])
def test_FE10_an_id_that_has_lost_digits_is_refused(cluster, text):
    cluster.sql("CREATE TABLE IF NOT EXISTS ids (n INTEGER, id BIGINT)")
    assert cluster.run("load", "ids", "-", input=f"n,id\n1,{text}\n", check=False).returncode != 0


@pytest.mark.parametrize(("mark", "text"), [("comma", "999,0"), ("point", "999.0")])
def test_the_mark_for_null_may_have_places(cluster, mark, text):
    rows = f"id;v\n1;{text}\n2;1{text[3]}5\n"
    cluster.run("load", f"with_{mark}", "-", "--null", "999", "--decimal", mark, input=rows)
    assert cluster.sql(f"SELECT id FROM with_{mark} WHERE v IS NULL") == [[1]]


REPORTS = {
    "accounts": ("account,name,vendor,amount", "{k}{i}0,{group} item {i},V{i},{x}", "{k}99,{group},,{x}"),
    "numbered": ("line,region,customer,amount", "{line},{group},C{i},{x}", "{line},Delsumma,,{x}"),
    "outline": ("region,invoice,customer,amount", "{group},INV{line},C{i},{x}", "{group},{i} invoices,,{x}"),
    "french": ("region,customer,amount", "{group},C{i},{x}", "{group},Sous-total,{x}"),
    "czech": ("region,customer,amount", "{group},C{i},{x}", "{group},Mezisoučet,{x}"),
    "first_field": ("customer,amount", "C{line},{x}", "Carried forward,{x}"),
    "rollup": (
        "region,customer,first,top,amount",
        "{group},C{i},20{k}-01-0{i},P{i},{x}",
        "{group},,20{k}-01-01,P1,{x}",
    ),
    "latest": ("region,day,name,top,amount", "{group},20{k}-01-0{i},C{i},P{i},{x}", "{group},20{k}-01-09,,P1,{x}"),
    "dated": ("day,customer,amount", "20{k}-01-01,C{i},{x}", "20{k}-01-01,Välisumma,{x}"),
}


@pytest.mark.parametrize("kind", REPORTS)
def test_OF02_OF03_subtotals_are_known_by_their_sums_whatever_their_labels(cluster, tmp_path, kind):
    (header, row, total), dice, rows = REPORTS[kind], random.Random(1), 0
    lines = [header]
    for k, group in enumerate(["North", "South", "East", "West", "Central"], 41):
        cents = [dice.randrange(10_000, 900_000) for _ in range(dice.randint(3, 6))]
        parts = [(row, i, x) for i, x in enumerate(cents, 1)]
        parts.insert(0 if kind == "outline" else len(parts), (total, len(cents), sum(cents)))
        for form, i, x in parts:
            lines.append(form.format(k=k, group=group, i=i, x=f"{x / 100:.2f}", line=len(lines)))
        rows += len(cents)
    (file := tmp_path / "a.csv").write_text("\n".join(lines) + "\n")
    assert "--totals" in cluster.run("load", kind, file, check=False).stderr
    cluster.run("load", kind, file, "--totals", "skip")
    assert cluster.sql(f"SELECT COUNT(*) FROM {kind}") == [[rows]]


def test_names_that_recur_beside_small_numbers_are_data(cluster, tmp_path):
    dice, rows = random.Random(2), 0
    for n in range(400):
        stores, items, most = dice.randint(2, 8), dice.randint(3, 5), dice.choice([3, 10, 30])
        lines = [f"S{store},I{item},{dice.randint(1, most)}" for store in range(stores) for item in range(items)]
        (tmp_path / f"{n}.csv").write_text("\n".join(["store,item,sold", *lines, ""]))
        rows += len(lines)
    cluster.run("load", "sales", tmp_path)
    assert cluster.sql("SELECT COUNT(*) FROM sales") == [[rows]]


@pytest.mark.parametrize(
    ("mark", "same", "other"),
    [
        ("-99.9", "-99.90", "-99.99"),
        ("00000000", "00000000", "0"),
        ("$999", "$999.00", "$12.50"),
        ("-999.0", "-999", "-9990"),
        ("-999", "-9.990000000000000000e+02", "1.25"),
        ("999999999999999999", "999999999999999999", "999999999999999998"),
    ],
)
def test_OF04_a_number_that_marks_null_does_so_in_any_spelling(cluster, mark, same, other):
    cluster.sql("DROP TABLE IF EXISTS marked")
    cluster.run("load", "marked", "-", f"--null={mark}", input=f"id,x\n1,{mark}\n2,{other}\n3,{same}\n")
    assert cluster.sql("SELECT id FROM marked WHERE x IS NOT NULL") == [[2]]


def test_OF08_a_list_is_the_same_however_its_file_is_spaced(cluster):
    rows = [{"tags": ["a b", "é", {"k": 10**30}]}]
    for style in [{"separators": (",", ":"), "ensure_ascii": False}, {}, {"indent": 2}]:
        cluster.run("load", "lists", "-", input=json.dumps(rows, **style).replace("\n", "\r\n"))
    assert cluster.sql("SELECT tags, COUNT(*) FROM lists GROUP BY 1") == [[f'["a b","é",{{"k":{10**30}}}]', 3]]


@pytest.mark.parametrize("plain_rows", [1, 100_000])
def test_OF09_an_open_span_of_years_is_not_a_negative_number(cluster, tmp_path, plain_rows):
    (file := tmp_path / "a.csv").write_text("title,year\n" + "C,2015\n" * plain_rows + "A,2019-\nB,2021-\n")
    assert "span of years" in cluster.run("load", "shows", file, check=False).stderr


def test_a_trailing_minus_among_quantities_is_a_sign(cluster):
    cluster.run("load", "stock", "-", input="item,moved\nA,2019-\nB,5-\nC,40\n")
    assert cluster.sql("SELECT moved FROM stock ORDER BY item") == [[-2019], [-5], [40]]


@pytest.mark.parametrize("orient", ["columns", "index"])
def test_OF16_a_frame_as_one_object_is_not_one_row(cluster, orient):
    text = pandas.DataFrame({"id": range(5), "name": "a"}).to_json(orient=orient)
    assert "records" in cluster.run("load", f"by_{orient}", "-", input=text, check=False).stderr
    cluster.run("load", f"by_{orient}", "-", "--format", "json", input=text)


@pytest.mark.parametrize("count", [30, 70_000])
@pytest.mark.parametrize("columns", ["year,name,amount", "orders,amount"])
def test_OF17_a_last_row_of_sums_may_begin_with_a_number(cluster, tmp_path, columns, count):
    dice, table = random.Random(1), f"{columns[:4]}{count}"
    rows = [(f"N{i}", dice.randint(1, 90), dice.randrange(10_000, 900_000)) for i in range(count)]
    rows.append(("World", sum(it[1] for it in rows), sum(it[2] for it in rows)))
    lines = [f"2026,{name},{x / 100:.2f}" if "year" in columns else f"{n},{x / 100:.2f}" for name, n, x in rows]
    (file := tmp_path / "a.csv").write_text("\n".join([columns, *lines, ""]))
    assert "--totals" in cluster.run("load", table, file, check=False).stderr
    cluster.run("load", table, file, "--totals", "skip")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[count]]


def test_PG08_a_list_with_half_an_emoji_loads(cluster):
    cluster.run("load", "halves", "-", input=json.dumps({"id": 1, "tags": ["a", "cut \ud83d"]}))
    assert cluster.sql("SELECT tags->>0 FROM halves") == [["a"]]


def test_PG15_a_short_price_list_is_data(cluster):
    cluster.run("load", "prices", "-", input="months,price\n1,19.99\n2,39.98\n3,59.97\n6,119.94\n12,239.88\n")
    assert cluster.sql("SELECT COUNT(*) FROM prices") == [[5]]
