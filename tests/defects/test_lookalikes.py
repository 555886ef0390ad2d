"""Data that only looks like totals or a mark for NULL, and totals and cut ids that only look like data."""

import pytest


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


def test_FE05_payments_that_settle_invoices_are_data(cluster, tmp_path):
    lines = ["id,day,kind,shipment,amount"]
    for n in range(1, 21):
        a, b = 317 + 13 * n, 542 + 29 * n
        lines += [f"{3 * n},2026-01-{n:02},invoice,A{n},{a}", f"{3 * n + 1},2026-01-{n:02},invoice,B{n},{b}"]
        lines += [f"{3 * n + 2},2026-02-{n:02},payment,,{a + b}"]
    (file := tmp_path / "ledger.csv").write_text("\n".join(lines) + "\n")
    cluster.run("load", "ledger", file)
    assert cluster.sql("SELECT COUNT(*) FROM ledger") == [[60]]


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
