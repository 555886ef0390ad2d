"""What a sample suggests is held against every row, and against later loads."""

import json
import struct

import pyarrow as pa
import pytest
import sources
import test_lake
from sources import MANY, accepts, answer, refusal, value, write
from test_lake import SMALL

bucket, idle_clusters, up = sources.bucket, test_lake.idle_clusters, test_lake.up


def test_FA05_a_file_with_semicolons_is_judged_though_it_is_not_sampled(up, tmp_path):
    cluster = up(SMALL)
    for n in range(130):
        write(
            tmp_path / f"in/{n:03}.csv", "carrier;kg\nAlder;1.200\nBirch;950\n" if n == 1 else "carrier,kg\nCedar,2.5\n"
        )
    if accepts(cluster, "load", "t", tmp_path / "in"):
        assert value(cluster, "SELECT kg FROM t WHERE carrier = 'Alder'") == 1200


def test_FA07_amounts_that_come_late_are_not_made_text(up, tmp_path):
    cluster = up(SMALL)
    rows = [f"{n},-\n" for n in range(MANY)] + [f"{MANY + n},{n % 900}.5\n" for n in range(100_000)]
    assert not accepts(cluster, "load", "reversed", write(tmp_path / "b.csv", "id,toll\n" + "".join(rows[-99:] + rows)))
    if accepts(cluster, "load", "t", write(tmp_path / "a.csv", "id,toll\n" + "".join(rows))):
        assert float(value(cluster, "SELECT MAX(toll) FROM t")) == 899.5


def test_FA08_a_list_that_comes_late_is_json(up, tmp_path):
    cluster = up(SMALL)
    empty, full = '{"id":1,"tags":null}\n' * MANY, '{"id":2,"tags":["a","b"]}\n'
    for table, text in [("early", full + empty), ("late", empty + full)]:
        if accepts(cluster, "load", table, write(tmp_path / f"{table}.jsonl", text)):
            assert answer(cluster, f"SELECT MAX(len(tags)) FROM {table}") in (None, [[2]]), table


def test_FA09_a_first_file_with_only_a_header_does_not_make_every_column_text(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "1.csv", "carrier,kg\n")
    cluster.run("sync", "t", folder, check=False)
    write(folder / "2.csv", "carrier,kg\nAlder,9\nBirch,100\n")
    if accepts(cluster, "sync", "t", folder):
        assert value(cluster, "SELECT MAX(kg) FROM t") == 100


def test_FA17_a_later_sync_adds_no_yen_to_dollars(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "1.csv", "carrier,fee\nAlder,$5.50\nBirch,$7.25\n")
    cluster.run("sync", "t", folder)
    write(folder / "2.csv", "carrier,fee\nAlder,¥5000\nBirch,¥700\n")
    assert not accepts(cluster, "load", "at_once", folder)
    assert cluster.run("sync", "t", folder, check=False).returncode == 1, cluster.sql("SELECT * FROM t")


@pytest.mark.parametrize("rows, space", [(MANY, " "), (4, "\u00a0")], ids=["late", "no-break"])
def test_FA18_a_label_with_and_without_a_space_makes_no_two_groups(up, tmp_path, rows, space):
    cluster = up(SMALL)
    assert not accepts(cluster, "load", "early", write(tmp_path / "b.csv", "carrier,kg\nAlder,1\nBirch,2\nAlder ,5\n"))
    file = write(tmp_path / "a.csv", "carrier,kg\n" + "Alder,1\nBirch,2\n" * (rows // 2) + f"Alder{space},5\n")
    if accepts(cluster, "load", "t", file):
        assert value(cluster, "SELECT COUNT(DISTINCT carrier) FROM t") == 2


def test_FA22_a_long_load_keeps_no_part_that_it_read_by_a_guess_since_given_up(up, tmp_path):
    cluster = up(SMALL)
    write(tmp_path / "in/1.tsv", "carrier\tkg\n" + "Alder\t1.200\n" * 200_000)
    write(tmp_path / "in/2.tsv", "carrier\tkg\n" + "Birch\t950\n" * 200_000 + "Cedar\t1.200,50\n")
    for table, flags in [("whole", []), ("in_parts", ["--checkpoint-every", "1"])]:
        if accepts(cluster, "load", table, tmp_path / "in", *flags):
            assert value(cluster, f"SELECT MAX(kg) FROM {table} WHERE carrier = 'Alder'") == 1200, table


@pytest.mark.parametrize("codes", [("250.0", "250.00", "401.1"), ("1E5", "10E4", "4711")], ids=["zeros", "exponent"])
def test_FA36_quoted_codes_in_json_stay_apart(up, tmp_path, codes):
    cluster = up(SMALL)
    file = write(tmp_path / "a.jsonl", "".join(json.dumps({"code": code}) + "\n" for code in codes))
    if accepts(cluster, "load", "t", file):
        assert value(cluster, "SELECT COUNT(DISTINCT code) FROM t") == 3


def test_FA43_a_load_that_is_refused_leaves_no_column_of_a_wrong_type(up, bucket):
    cluster = up(SMALL)
    cluster.load("t", "SELECT 0::BIGINT AS id")
    bucket.put("in/a.csv", ("id,toll\n" + "1,\n" * MANY + "2,9\n3,100\n").encode())
    command = ["load", "t", "s3://lake/in", "--merge-schema"]
    if not accepts(cluster, *command, env=bucket.variables):
        cluster.run(*command, "--type", "toll=BIGINT", env=bucket.variables)
    assert value(cluster, "SELECT MAX(toll) FROM t") == 100


@pytest.mark.parametrize("usual", [pa.nulls(1), pa.array([5], pa.int32())], ids=["null", "narrow"])
def test_FA44_a_parquet_file_that_was_not_sampled_may_have_a_wider_type(up, tmp_path, usual):
    cluster = up(SMALL)
    for files in (60, 130):
        for n in range(files):
            write(tmp_path / f"{files}/{n:03}.parquet", pa.table({"id": [n], "toll": [1 << 40] if n == 1 else usual}))
        cluster.run("load", f"of_{files}", tmp_path / str(files))
        assert int(value(cluster, f"SELECT MAX(toll) FROM of_{files}")) == 1 << 40


def test_FA06_a_window_of_time_is_no_time_with_an_offset(up, tmp_path):
    cluster = up(SMALL)
    file = write(tmp_path / "a.csv", "id,pickup\n1,2026-03-01 08:00-10:00\n2,2026-03-01 09:30-11:30\n")
    if accepts(cluster, "load", "t", file):
        assert value(cluster, "SELECT pickup FROM t WHERE id = 1") == "2026-03-01 08:00-10:00"


def test_FA29_a_file_of_one_column_from_python_on_windows_has_no_rows_of_null(up, tmp_path):
    cluster = up(SMALL)
    for table, lines in [("two", ["lane,kg", "7,1", "9,1"]), ("one", ["lane", "7", "9"])]:
        if accepts(
            cluster, "load", table, write(tmp_path / f"{table}.csv", "".join(f"{line}\r\r\n" for line in lines))
        ):
            assert value(cluster, f"SELECT COUNT(*) FROM {table}") == 2, table


@pytest.mark.parametrize(
    "text", ["Approved carriers of 2026\n\nname\nAlder\nBirch\n", "name\nAlder\nname\nBirch\n"], ids=["title", "joined"]
)
def test_FA37_the_header_of_a_list_of_one_column_is_no_row(up, tmp_path, text):
    cluster = up(SMALL)
    if cluster.run("load", "t", write(tmp_path / "a.csv", text), check=False).returncode == 0:
        assert cluster.sql("SELECT * FROM t ORDER BY 1") == [["Alder"], ["Birch"]]


def pzstd(text):
    frame = pa.compress(text, "zstd", asbytes=True)
    return struct.pack("<III", 0x184D2A50, 4, len(frame)) + frame


@pytest.mark.parametrize(
    "name, content, word",
    [
        ("a.csv", b"carrier;kg (net, dry, rounded)\nAlder;1,5\nBirch;2\n", "--delimiter"),
        ("a.csv.zst", pzstd(b"carrier,kg\nAlder,1.5\nBirch,2\n"), "zstd"),
    ],
    ids=["commas in a name", "pzstd"],
)
def test_FA40_a_sound_file_loads_or_is_refused_for_its_true_cause(up, tmp_path, name, content, word):
    cluster = up(SMALL)
    done = cluster.run("load", "t", write(tmp_path / name, content), check=False)
    assert (
        word in done.stderr.rsplit(name)[-1]
        if done.returncode
        else cluster.sql("SELECT * FROM t ORDER BY 1") == [["Alder", 1.5], ["Birch", 2]]
    )


@pytest.mark.parametrize("flags", [[], ["--decimal", "comma"]], ids=["unasked", "told"])
def test_FA51_a_price_in_dollars_may_have_a_decimal_comma(up, tmp_path, flags):
    cluster = up(SMALL)
    for table, sign in [("euros", "€"), ("dollars", "$")]:
        file = write(
            tmp_path / f"{table}.csv", f"station;litres;price\nLaval;40,5;1,657 {sign}\nLevis;62,25;1,702 {sign}\n"
        )
        if accepts(cluster, "load", table, file, *flags) or flags:
            assert answer(cluster, f"SELECT MAX(price) FROM {table}") == [[1.702]], table


def test_quoted_versions_that_come_late_do_not_become_numbers(up, tmp_path):
    cluster = up(SMALL)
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


def test_a_column_that_was_guessed_from_what_may_be_versions_takes_no_more_unasked(up):
    cluster = up(SMALL)
    late = '{"app": "1.10"}\n{"app": "1.11"}\n'
    cluster.run("load", "in_doubt", "-", input='{"app": "1.1"}\n{"app": "1.9"}\n')
    assert "may be a version" in refusal(cluster, "load", "in_doubt", "-", input=late)
    cluster.run("load", "in_doubt", "-", input='{"app": "2.1"}\n{"app": 2.50}\n')
    cluster.run("load", "in_doubt", "-", "--type", "app=DOUBLE", input=late)
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT app) FROM in_doubt") == [[6, 5]]
    cluster.run("load", "chosen", "-", "--type", "app=DOUBLE", input='{"app": "1.9"}\n')
    cluster.run("load", "chosen", "-", input=late)


@pytest.mark.parametrize(
    "first, late, flag",
    [
        ("".join(f"{n},word {n}x\n" for n in range(MANY)), "1,2.5\n" * 2 * MANY, "--null"),
        ("1,Alder  \n" * MANY, "1,Alder\n", "--trim-spaces"),
        ("1,1.200\n" * MANY, "1,950\n", "--decimal"),
        ("1,2026-03-01 08:00\n" * MANY, "1,2026-03-01 08:00-10:00\n", "--type x=TIMESTAMP"),
    ],
    ids=["mostly numbers", "bare label", "thousands", "span"],
)
def test_late_rows_are_judged_as_early_ones_are_by_workers_too(up, bucket, first, late, flag):
    cluster = up("--workers 1", BALLPARK_ALLOW_SOURCE="s3://lake", **bucket.variables)
    bucket.put("a.csv", f"n,x\n{first}{late}".encode())
    assert flag in refusal(cluster, "load", "t", "s3://lake/a.csv", env=bucket.variables)


def test_a_doubt_that_the_whole_file_clears_refuses_nothing(up, bucket):
    cluster, text = up(SMALL), "n,x\n" + "1,road\n" * MANY + "2,7\n3,rail\n"
    bucket.put("a.csv", text.encode())
    assert "all are being looked at" in cluster.run("load", "t", "s3://lake/a.csv", env=bucket.variables).stdout
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT x) FROM t") == [[MANY + 2, 3]]


@pytest.mark.parametrize("empty_rows", [0, MANY])
def test_a_column_that_had_no_values_takes_no_numbers_as_texts_unasked(up, empty_rows):
    cluster, numbers = up(SMALL), "n,toll\n" + "1,\n" * empty_rows + "2,9\n3,100\n"
    cluster.sql("CREATE TABLE declared (n BIGINT, toll VARCHAR)")
    for table in ("declared", "retyped", "told", "texts"):
        for _ in range(2):
            cluster.run("load", table, "-", input="n,toll\n1,\n")
    for flags in ([], ["--replace"]):
        assert "--type toll=VARCHAR" in refusal(cluster, "load", "retyped", "-", *flags, input=numbers)
    cluster.sql("ALTER TABLE retyped DROP COLUMN toll")
    cluster.run("load", "retyped", "-", "--merge-schema", input=numbers)
    assert value(cluster, "SELECT MAX(toll) FROM retyped") == 100
    cluster.run("load", "told", "-", "--type", "toll=VARCHAR", input=numbers)
    cluster.run("load", "texts", "-", input="n,toll\n1,free\n")
    for table in ("declared", "told", "texts"):
        cluster.run("load", table, "-", input=numbers)


def test_a_currency_leaves_with_its_rows(up):
    cluster, dollars, yen = up(SMALL), "n,fee\n1,$5.50\n", "n,fee\n1,¥5000\n"
    cluster.run("load", "t", "-", "--load-id", "first", input=dollars)
    cluster.run("undo", "t", "first")
    cluster.run("load", "t", "-", input=yen)
    cluster.run("load", "t", "-", input="n,fee\n1,7\n")
    assert "currency" in refusal(cluster, "load", "t", "-", input=dollars)
    cluster.run("load", "t", "-", "--replace", input=dollars)
    cluster.run("load", "t", "-", input="n,fee\n1,5.50 USD\n")
    cluster.run("load", "t", "-", input=dollars)


@pytest.mark.parametrize("before", [0, MANY])
def test_W07_skip_takes_no_key_with_a_dot_for_a_field(up, tmp_path, before):
    cluster, text = up(SMALL), '{"n": 1}\n' * before + '{"n": 2, "a.b": 5, "a": {"c": 6}}\n'
    cluster.run("load", "t", write(tmp_path / "a.jsonl", text), "--skip", "a")
    assert cluster.sql("SELECT * FROM t WHERE n = 2") == [[2, 5]]


def test_what_a_database_shell_prints_around_a_list_is_no_data(up):
    cluster, printed = up(SMALL), "name\n-----\nAlder\nBirch\n(2 rows)\n\n"
    assert "--skip-after-header 1" in refusal(cluster, "load", "t", "-", input=printed)
    cluster.run("load", "t", "-", "--skip-after-header", "1", "--skip-footer", "1", input=printed)
    assert cluster.sql("SELECT name FROM t ORDER BY 1") == [["Alder"], ["Birch"]]


def test_a_page_under_a_blank_line_is_no_csv(up, tmp_path):
    page = write(tmp_path / "a.csv", "\n<!DOCTYPE html>\n<p>Sign in</p>\n")
    assert "it is HTML" in refusal(up(SMALL), "load", "t", page)


def test_a_column_that_is_named_text_shows_no_decimal_point(up):
    text = "pos;kg\n1.1;1.234\n1.2;2.345\n"
    assert "--decimal" in refusal(up(SMALL), "load", "t", "-", "--type", "pos=VARCHAR", input=text)


@pytest.mark.parametrize("above", ['Our carriers\n""\n', "# Exported: today\n# Source: ERP\n"])
def test_what_may_stand_above_a_list_of_one_column_is_refused(up, tmp_path, above):
    cluster, file = up(SMALL), write(tmp_path / "a.csv", above + "name\nAlder\nBirch\n")
    assert "--skip-lines 2" in refusal(cluster, "load", "t", file)
    cluster.run("load", "t", file, "--skip-lines", "2")
    assert cluster.sql("SELECT name FROM t ORDER BY 1") == [["Alder"], ["Birch"]]


def test_ditto_marks_join_no_rows(up):
    cluster, typed = up(SMALL), 'kg\tcarrier\tlane\n1\tAlder\tOslo\n2\t"\tRome\n3\t"\tBern\n'
    assert "--no-quotes" in refusal(cluster, "load", "t", "-", input=typed)
    for flags, rows in [(["--no-quotes"], 3), (["--format", "csv"], 2)]:
        cluster.run("load", "t", "-", "--replace", *flags, input=typed)
        assert value(cluster, "SELECT COUNT(*) FROM t") == rows


@pytest.mark.parametrize("before", [1, MANY])
def test_W15_a_field_that_is_quoted_among_bare_numbers_may_be_a_version(up, before):
    cluster, text = up(SMALL), "id,tag\n" + '7,"1.1"\n' * before + '7,"1.10"\n'
    assert "--type tag=VARCHAR" in refusal(cluster, "load", "t", "-", input=text)
    assert "--type tag=VARCHAR" in refusal(cluster, "load", "t", "-", input=text.replace("7", '"7"'))
    cluster.run("load", "t", "-", "--type", "tag=DOUBLE", input=text)
    assert value(cluster, "SELECT MAX(tag) FROM t") == 1.1


def test_a_currency_outlasts_the_first_load_until_a_flag_lets_another_in(up, tmp_path):
    cluster, euros = up(SMALL), "n,fee\n1,€9\n"
    for load in ("first", "second"):
        cluster.run("load", "t", write(tmp_path / f"{load}.csv", "n,fee\n1,$5\n"), "--load-id", load)
    cluster.run("undo", "t", "first")
    assert "--type 'fee=BIGINT'" in refusal(cluster, "load", "t", "-", input=euros)
    cluster.run("load", "t", "-", "--type", "fee=BIGINT", input=euros)


@pytest.mark.parametrize("text", ['Full name\nAnn Lee\n""\nCy Doe\nDi Fox\n', "# of items\nNA\n1\n2\n5\n"])
def test_an_early_null_in_a_list_makes_no_title(up, tmp_path, text):
    cluster = up(SMALL)
    cluster.run("load", "t", write(tmp_path / "a.csv", text))
    assert value(cluster, "SELECT COUNT(*) FROM t") == 4
