"""No row of totals is loaded, no other row is left out, and each that is left out is named."""

import duckdb
import pytest
from sources import accepts, refusal, value, write


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


PIVOT = """carrier,lane,kg
Alder,Oslo,120
,Rome,35
Alder Total,,155
Birch,Oslo,410
,Rome,72
Birch Total,,482
Grand Total,,637
"""


def test_FA02_the_subtotals_of_a_pivot_table_are_no_rows(cluster, tmp_path):
    file = write(tmp_path / "pivot.csv", PIVOT)
    if accepts(cluster, "load", "t", file) or accepts(cluster, "load", "t", file, "--totals", "skip"):
        assert value(cluster, "SELECT SUM(kg) FROM t") == 637


def test_FA03_skipping_totals_drops_no_real_last_row(cluster, tmp_path):
    file = write(tmp_path / "a.csv", "carrier,kg\nTotal,1000\nAlder,100\nBirch,150\nCedar,250\nDogwood,500\n")
    if accepts(cluster, "load", "t", file, "--totals", "skip"):
        assert cluster.sql("SELECT COUNT(*), SUM(kg)::BIGINT FROM t") == [[4, 1000]]


@pytest.mark.parametrize("last, flags", [("All carriers", []), ("Total", ["--totals", "skip"])])
def test_FA04_totals_both_on_top_and_below_are_no_rows(cluster, tmp_path, last, flags):
    text = f"carrier,kg\nAll carriers,637\nAlder,120\nBirch,35\nCedar,410\nDogwood,72\n{last},637\n"
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", text), *flags):
        assert value(cluster, "SELECT SUM(kg) FROM t") == 637


SHEETS = {
    "label last": "kg,carrier\n120,Alder\n35,Alder\n155,Alder Total\n410,Birch\n72,Birch\n482,Birch Total\n637,Grand Total\n",
    "label first": "carrier,month,kg\nAlder,Jan,120\nBirch,Jan,35\nJan Total,,155\nAlder,Feb,410\nBirch,Feb,72\nFeb Total,,482\n",
    "german": "carrier;kg\nAlder;120\nAlder;35\nAlder Ergebnis;155\nBirch;410\nBirch;72\nBirch Ergebnis;482\nGesamtergebnis;637\n",
    "with NA": "carrier,invoice,kg\nAlder,A1,120\nAlder,A2,35\nTotal,NA,155\nBirch,B1,410\nBirch,B2,72\nTotal,NA,482\n",
}


@pytest.mark.parametrize("sheet", SHEETS)
def test_FA34_labelled_subtotals_are_no_rows(cluster, tmp_path, sheet):
    file = write(tmp_path / "a.csv", SHEETS[sheet])
    if accepts(cluster, "load", "t", file) or accepts(cluster, "load", "t", file, "--totals", "skip"):
        assert value(cluster, "SELECT SUM(kg) FROM t") == 637


def test_FA35_a_note_under_a_table_of_two_columns_hides_no_total(cluster, tmp_path):
    text = "carrier,kg\nAlder,120\nBirch,35\nCedar,410\nDogwood,72\n,637\n"
    assert not accepts(cluster, "load", "bare", write(tmp_path / "b.csv", text))
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", text + "Source: the yard's scales,\n")):
        assert cluster.sql("SELECT COUNT(*), SUM(kg)::BIGINT FROM t") == [[4, 637]]


def test_FA46_skipping_totals_drops_no_carrier_whose_id_adds_up(cluster, tmp_path):
    folder = tmp_path / "in"
    write(folder / "1.csv", "id,carrier,kg\n1,Alder,7\n2,Birch,9\n,Total,16\n")
    write(folder / "2.csv", "id,carrier,kg\n1,Alder,120\n2,Total Quality Logistics,410\n3,Birch,35\n")
    cluster.run("sync", "t", folder, "--totals", "skip")
    assert value(cluster, "SELECT COUNT(*) FROM t") == 5
    write(folder / "3.csv", "id,carrier,kg\n1,Alder,120\n2,Birch,35\n3,Total Quality Logistics,410\n")
    if accepts(cluster, "sync", "t", folder, "--totals", "skip"):
        assert value(cluster, "SELECT COUNT(*) FROM t") == 8


@pytest.fixture(autouse=True)
def no_table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")


@pytest.mark.parametrize("label", ["All carriers", "Whole fleet"])
def test_a_total_on_top_of_a_large_file_is_refused_before_the_load_commits(cluster, tmp_path, label):
    table, cents = label.split()[1], [row * 37 % 9000 - 500 for row in range(70_000)]
    rows = "".join(f"carrier {row},{amount / 100}\n" for row, amount in enumerate(cents))
    file = write(tmp_path / "top.csv", f"carrier,charge\n{label},{sum(cents) / 100}\n{rows}")
    for flags in ([], ["--totals", "skip"]):
        assert "--skip-after-header 1" in refusal(cluster, "load", table, file, *flags)
    cluster.run("load", table, file, "--skip-after-header", "1")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[70_000]]
    cluster.run("load", table, file, "--totals", "keep")
    cluster.run("load", table, write(tmp_path / "data.csv", f"carrier,charge\n{label},{sum(cents) / 99}\n{rows}"))
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[210_002]]


SPELLINGS = {
    "plain": lambda cents: f"{cents / 100}",
    "dollars": lambda cents: f"${cents / 100:,.2f}",
    "euros": lambda cents: f"{cents / 100:_.2f} €".replace(".", ",").replace("_", "."),
}


@pytest.mark.parametrize("table", SPELLINGS)
def test_a_total_at_the_bottom_of_a_large_file_is_known_by_its_sum_alone(cluster, tmp_path, table):
    spelled, cents = SPELLINGS[table], [row * 3701 % 900_000 - 500 for row in range(70_000)]
    rows = "carrier;charge\n" + "".join(f"carrier {row};{spelled(amount)}\n" for row, amount in enumerate(cents))
    total = f"Whole fleet;{spelled(sum(cents))}\n"
    file = write(tmp_path / "bottom.csv", rows + total)
    assert "row 70001: it looks like a row of totals" in refusal(cluster, "load", table, file)
    assert "--skip-footer 2" in refusal(cluster, "load", table, "-", input=f"{rows}{total}Average;{spelled(5)}\n")
    cluster.run("load", table, file, "--totals", "skip")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[70_000]]
    cluster.run("load", table, file, "--totals", "keep")
    cluster.run("load", table, "-", input=f"{rows}Whole fleet;{spelled(sum(cents) + 90_000)}\n")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[210_002]]


def test_each_row_that_is_left_out_is_named(cluster):
    said = cluster.run("load", "t", "-", "--totals", "skip", input=PIVOT).stdout
    assert "row 3 (Alder Total 155), row 6 (Birch Total 482), row 7 (Grand Total 637)" in said


@pytest.mark.parametrize("size", [2, 40_000])
@pytest.mark.parametrize(
    "subtotal", [",,,,,{kg}", "{name},,,,,{kg}", "{name},a,b,c,Total,{kg}", "{name} Total,,,,,{kg}"]
)
def test_W14_a_subtotal_is_known_by_its_sum_wherever_it_is(cluster, size, subtotal):
    text, wanted = "carrier,a,b,c,lane,kg\n", 5
    for step, name in enumerate(["Alder", "Birch"], 7):
        weights = [101 + row * step % 50 for row in range(size)]
        text += "".join(f"{name},a,b,c,Oslo,{kg}\n" for kg in weights)
        text += subtotal.format(name=name, kg=sum(weights)) + "\n"
        wanted += sum(weights)
    text += "Cedar,a,b,c,Rome,5\n"
    assert "--totals skip" in refusal(cluster, "load", "t", "-", input=text)
    cluster.run("load", "t", "-", "--totals", "skip", input=text)
    assert value(cluster, "SELECT SUM(kg) FROM t") == wanted


def test_a_carrier_with_one_amount_that_adds_up_is_not_dropped(cluster):
    text = "carrier,trucks,kg\nAlder,2,120\nBirch,3,35\nTotal Quality Logistics,5,410\n"
    assert "--totals keep" in refusal(cluster, "load", "t", "-", "--totals", "skip", input=text)


@pytest.mark.parametrize(
    "text",
    [
        "id,refund,eur\n1,total,10\n2,total,10\n3,partial,20\n4,total,15\n",
        "customer,amount\nAnn,100\nBob,150\n,250\nCy,50\n",
        "brand,item,eur\nColgate,Colgate Max,3.99\nColgate,Colgate Total,3.99\nElmex,Gel,5\nElmex,Kids,2\n",
        "city,brand,eur\nParis,Shell,1.81\nParis,Total,1.79\nLyon,Shell,1.8\nLyon,Total,1.8\n",
        "id,eclipse\n1,partial\n2,partial\n3,total\n4,partial\n",
        "eur,refund\n50,partial\n50,total\n70,partial\n50,total\n",
    ],
)
def test_a_word_for_totals_may_be_an_ordinary_value(cluster, text):
    cluster.run("load", "t", "-", input=text)
    assert value(cluster, "SELECT COUNT(*) FROM t") == 4


UNLABELLED = {
    "FC01_small_group": (
        "carrier,lane,kg\nA,x,120\nA,y,35\nA,,155\nB,x,41\nB,y,7\nB,,48\nC,x,300\nC,y,72\nC,,372\n,,575\n",
        575,
    ),
    "FC01_group_of_one": (
        "carrier,lane,kg\nB,x,410\nB,,410\nA,x,120\nA,y,35\nA,,155\nC,x,300\nC,y,72\nC,,372\n,,937\n",
        937,
    ),
    "FC07_numeric_keys": (
        "year,month,kg\n2025,1,120\n2025,2,35\n2025,,155\n2026,1,410\n2026,2,72\n2026,,482\n,,637\n",
        637,
    ),
    "FC07_null": ("carrier,lane,kg\nA,x,120\nA,y,35\nA,NULL,155\nB,x,410\nB,y,72\nB,NULL,482\nNULL,NULL,637\n", 637),
    "FC07_average": ("carrier,lane,kg,avg\nA,x,120,3\nA,y,35,5\nA,,155,4\nB,x,410,3\nB,y,72,5\nB,,482,4\n", 637),
    "W14_tiny": ("carrier,lane,kg\nA,x,1\nA,y,2\nA,,3\nB,x,4\nB,y,1\nB,,5\n,,8\n", 8),
    "no keys": ("carrier,kg\nA,12\nA,7\n,19\nB,30\n,30\nC,4\nC,9\n,13\nGrand Total,62\n", 62),
    "a key that is NULL": (
        "carrier,lane,kg\nA,x,120\nA,,35\nA,,155\nB,x,410\nB,y,72\nB,,482\nC,,9\nC,,9\n,,646\n",
        646,
    ),
    "in no order": ("carrier,lane,kg\n,,637\nB,y,72\nA,x,120\nB,,410\nA,y,35\nB,,482\nA,,155\n", 637),
    "amounts first": ("kg,carrier,lane\n120,A,x\n35,A,y\n155,A,\n410,B,x\n72,B,y\n482,B,\n637,,\n", 637),
    "outline": ("carrier,lane,kg\nA,,156\n,x,121\n,y,35\nB,,482\n,x,410\n,y,72\nC,,9\n,x,9\n", 647),
    "one lacks its subtotal": ("carrier,lane,kg\nB,x,410\nA,x,121\nA,y,35\nA,,156\nC,x,300\nC,y,72\nC,,372\n", 938),
    "decimal commas": ("carrier;lane;kg\nA;x;1.200,5\nA;y;3,25\nA;;1.203,75\nB;x;4,25\nB;;4,25\n", 1208),
    "Suma": ("carrier,kg\nA,12\nB,35\nSuma,47\n", 47),
    "means": ("carrier,kg\nA,12.5\nB,35.5\nAll,20.166666666666668\n", 48),
}


@pytest.mark.parametrize("sheet", UNLABELLED)
def test_subtotals_do_not_load_as_data(cluster, sheet):
    text, wanted = UNLABELLED[sheet]
    assert "--totals skip" in refusal(cluster, "load", "t", "-", input=text)
    cluster.run("load", "t", "-", "--totals", "skip", input=text)
    assert value(cluster, "SELECT SUM(kg) FROM t") == wanted


@pytest.mark.parametrize("order", ["a, b", "a NULLS FIRST, b NULLS FIRST", "b IS NULL, hash(a, b)"])
def test_FC07_a_long_rollup_loads_without_its_subtotals(cluster, tmp_path, order):
    rows = "(SELECT i // 7 AS a, i % 7 AS b, hash(i) % 90 AS kg FROM range(70000) t(i))"
    duckdb.sql(
        f"COPY (SELECT a, b, SUM(kg) AS kg FROM {rows} GROUP BY ROLLUP (a, b) ORDER BY {order}) TO '{tmp_path}/a.csv'"
    )
    assert "--totals skip" in refusal(cluster, "load", "t", tmp_path / "a.csv")
    cluster.run("load", "t", tmp_path / "a.csv", "--totals", "skip")
    assert cluster.sql("SELECT COUNT(*), COUNT(b) FROM t") == [[70_000, 70_000]]


def test_a_subtotal_that_does_not_add_up_is_neither_loaded_nor_dropped(cluster):
    text = "carrier,lane,kg\nA,x,121\nA,y,35\nA,,156\nB,x,41\nB,y,7\nB,,59\nC,x,301\nC,y,72\nC,,373\n"
    assert "row 6: it lacks a key" in refusal(cluster, "load", "t", "-", "--totals", "skip", input=text)
    cluster.run("load", "t", "-", "--totals", "keep", "--where", "lane IS NOT NULL", input=text)
    assert value(cluster, "SELECT SUM(kg) FROM t") == 577
