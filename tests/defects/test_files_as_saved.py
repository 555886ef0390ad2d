"""A file as people save it is read alike however it comes in. crates/lake/tests/files/as_saved.rs has each spelling."""

import uuid

import ballpark
import pyarrow as pa
import pytest
import test_lake
from test_lake import write

embedded, store, store_url = test_lake.embedded, test_lake.store, test_lake.store_url

SHEET = "Winter rates;;\n;;\ncarrier;shipped;charge\nPeña;03.04.2026;1.200,75 €\n;;\nAlder;05.04.2026;(150,25 €)\n"
TOTALS = "Total;;1.050,50 €\n"
FLAGS = ["--dates", "dmy", "--totals", "skip"]
ROWS = [["Peña", "2026-04-03", 1200.75], ["Alder", "2026-04-05", -150.25]]


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


def refusal(cluster, *words, **options):
    done = cluster.run(*words, check=False, **options)
    assert done.returncode == 1, done.stdout
    return done.stderr


@pytest.mark.parametrize("way", ["load", "sync", "stdin"])
def test_a_sheet_is_refused_until_the_flags_settle_it(cluster, tmp_path, way):
    table = f"by_{way}"
    for copies in (1, 2):
        file = write(tmp_path / f"in/{copies}.csv", SHEET + TOTALS)
        verb, source = {"load": ("load", file), "sync": ("sync", file.parent), "stdin": ("load", "-")}[way]
        assert "--totals skip" in refusal(cluster, verb, table, source, input=SHEET + TOTALS)
        assert "--dates dmy" in refusal(cluster, verb, table, source, "--totals", "skip", input=SHEET + TOTALS)
        cluster.run(verb, table, source, *FLAGS, input=SHEET + TOTALS)
        assert cluster.sql(f"SELECT * FROM {table} ORDER BY shipped") == [row for row in ROWS for _ in range(copies)]


def test_a_late_row_settles_the_notation_of_a_local_file(cluster, tmp_path):
    text = "day;kg\n" + "01/01/2026;2\n" * 70_000 + ";\n03/04/2026;1.200\n28/01/2026;0,5\n"
    file = write(tmp_path / "a.csv", text)
    assert "--empty-rows skip" in refusal(cluster, "load", "late", file)
    cluster.run("load", "late", file, "--empty-rows", "skip")
    assert cluster.sql("SELECT COUNT(*), MAX(day), SUM(kg) FROM late") == [[70_002, "2026-04-03", 141_200.5]]


def test_a_label_with_and_without_spaces_is_refused(cluster, tmp_path):
    file = write(tmp_path / "a.csv", "carrier,kg\nAlder,1\nAlder ,5\n")
    assert "--trim-spaces yes" in refusal(cluster, "load", "spaces", file)
    for trim, carriers in [("yes", 1), ("no", 2)]:
        cluster.run("load", f"spaces_{trim}", file, "--trim-spaces", trim)
        assert cluster.sql(f"SELECT COUNT(DISTINCT carrier) FROM spaces_{trim}") == [[carriers]]


def test_V13_trimmed_texts_are_not_appended_to_padded_ones(cluster, tmp_path):
    file = write(tmp_path / "a.csv", "n, city\n1, Oslo\n2, Rome\n")
    cluster.run("load", "padded", file, "--trim-spaces", "no")
    assert "--trim-spaces no" in refusal(cluster, "load", "padded", file)
    write(tmp_path / "b.csv", file.read_text())
    assert "--trim-spaces no" in refusal(cluster, "sync", "padded", tmp_path)
    cluster.run("load", "padded", file, "--trim-spaces", "no")
    cities = "SELECT city, COUNT(*) FROM padded GROUP BY 1 ORDER BY 1"
    assert cluster.sql(cities) == [[" Oslo", 2], [" Rome", 2]]
    cluster.run("load", "padded", file, "--replace")
    cluster.run("load", "padded", file)
    assert cluster.sql(cities) == [["Oslo", 2], ["Rome", 2]]


def test_workers_read_a_bucket_by_the_same_rules(up, store):
    s3, variables = store
    cluster = up("--workers 2", BALLPARK_ALLOW_SOURCE="s3://lake", **variables)
    # The command looks at the first rows only, so a worker is the one to meet the totals.
    long = SHEET + "Birch;06.04.2026;1,00 €\n" * 70_000 + TOTALS
    s3.put_object(Bucket="lake", Key="in/a.csv", Body=long.encode("cp1252"))
    command = ["load", "t", "s3://lake/in", "--encoding", "windows-1252"]
    assert "--totals skip" in refusal(cluster, *command, "--dates", "dmy", env=variables)
    assert "workers" in cluster.run(*command, *FLAGS, env=variables).stdout
    assert cluster.sql("SELECT COUNT(*), MAX(shipped), SUM(charge) FROM t") == [[70_002, "2026-04-06", 71_050.5]]


def test_a_query_on_a_file_takes_the_flags_as_options(embedded, tmp_path):
    write(tmp_path / "a.csv", SHEET + TOTALS)
    with pytest.raises(ballpark.Error, match="--totals skip.*read_csv"):
        embedded.client.query("SELECT * FROM 'a.csv'").exact()
    day_first = "read_csv('a.csv', dates = 'dmy', totals := 'skip', skip_lines => 2, no_quotes = true)"
    month_first = "read_csv('a.csv', dates = 'mdy', skip_footer = 1, header = true)"
    assert embedded(f"SELECT * FROM {day_first} ORDER BY shipped") == ROWS
    both = f"SELECT MIN(d.shipped), MIN(m.shipped) FROM {day_first} d, {month_first} m"
    assert embedded(both) == [["2026-04-03", "2026-03-04"]]
    assert embedded.client.query(f"SELECT SUM(charge) FROM {day_first}").exact().rows == [(1050.5,)]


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


def test_quoted_versions_that_come_late_do_not_become_numbers(cluster, tmp_path):
    early, late = '{"app": "1.9"}\n' * 20_000, '{"app": "1.9"}\n{"app": "1.10"}\n'
    file = write(tmp_path / "late.json", early + late)
    for source in (file, "-"):
        assert "--type app=VARCHAR" in refusal(cluster, "load", "apps", source, input=early + late)
    cluster.run("load", "apps", file, "--type", "app=VARCHAR")
    assert cluster.sql("SELECT app, COUNT(*) FROM apps GROUP BY 1 ORDER BY 1") == [["1.10", 1], ["1.9", 20_001]]

    cluster.run("load", "guessed", "-", input=early)
    assert "may be a version" in refusal(cluster, "load", "guessed", "-", input=late)
    cluster.run("load", "guessed", "-", "--type", "app=DOUBLE", input=late)
    cluster.run("load", "prices", "-", input='{"price": "125.25"}\n' * 20_000 + '{"price": "1.10"}\n')
    cluster.run("load", "prices", "-", input='{"price": "1.10"}\n{"price": "2.25"}\n')
    assert cluster.sql("SELECT COUNT(*) FROM prices WHERE price = 1.1") == [[2]]


SPELLINGS = {
    "plain": lambda cents: f"{cents / 100}",
    "dollars": lambda cents: f"${cents / 100:,.2f}",
    "euros": lambda cents: f"{cents / 100:_.2f} €".replace(".", ",").replace("_", "."),
}


@pytest.mark.parametrize("table", SPELLINGS)
def test_a_total_at_the_bottom_of_a_large_file_is_known_by_its_sum_alone(cluster, tmp_path, table):
    spelled, cents = SPELLINGS[table], [row * 3701 % 900_000 - 500 for row in range(140_000)]
    rows = "carrier;charge\n" + "".join(f"carrier {row};{spelled(amount)}\n" for row, amount in enumerate(cents))
    total = f"Whole fleet;{spelled(sum(cents))}\n"
    file = write(tmp_path / "bottom.csv", rows + total)
    assert "row 140001: it looks like a row of totals" in refusal(cluster, "load", table, file)
    assert "--skip-footer 2" in refusal(cluster, "load", table, "-", input=f"{rows}{total}Average;{spelled(5)}\n")
    cluster.run("load", table, file, "--totals", "skip")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[140_000]]
    cluster.run("load", table, file, "--totals", "keep")
    cluster.run("load", table, "-", input=f"{rows}Whole fleet;{spelled(sum(cents) + 90_000)}\n")
    assert cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[420_002]]


def test_a_column_that_was_guessed_from_what_may_be_versions_takes_no_more_unasked(cluster):
    late = '{"app": "1.10"}\n{"app": "1.11"}\n'
    cluster.run("load", "in_doubt", "-", input='{"app": "1.1"}\n{"app": "1.9"}\n')
    assert "may be a version" in refusal(cluster, "load", "in_doubt", "-", input=late)
    cluster.run("load", "in_doubt", "-", input='{"app": "2.1"}\n{"app": 2.50}\n')
    cluster.run("load", "in_doubt", "-", "--type", "app=DOUBLE", input=late)
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT app) FROM in_doubt") == [[6, 5]]
    cluster.run("load", "chosen", "-", "--type", "app=DOUBLE", input='{"app": "1.9"}\n')
    cluster.run("load", "chosen", "-", input=late)


def test_a_categorical_column_of_sixteen_bytes_loads_as_a_plain_one_does(cluster, tmp_path):
    ids = [uuid.UUID(int=2**100 + row % 3) for row in range(7)]
    column = pa.array([*(it.bytes for it in ids), None], pa.binary(16)).dictionary_encode()
    cluster.run("load", "categories", write(tmp_path / "a.parquet", pa.table({"n": range(8), "id": column})))
    assert cluster.sql("SELECT id FROM categories ORDER BY n") == [*([str(it)] for it in ids), [None]]
