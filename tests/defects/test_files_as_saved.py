"""A file as people save it is read alike however it comes in. crates/lake/tests/files/as_saved.rs has each spelling."""

import ballpark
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
