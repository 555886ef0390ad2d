"""What one load leaves for the next, and for an undo: findings, columns, staged parts and the record of files."""

import json

import pyarrow as pa
import pytest
from sources import refusal, types, value, write
from test_writes import held, publishing, stream, tables


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2")


@pytest.fixture(autouse=True)
def no_tables(cluster):
    for table in tables(cluster):
        cluster.sql(f'DROP TABLE "{table}"')


@pytest.fixture
def loads(cluster, tmp_path):
    """Whether a text loads, as a file with a name of its own."""
    names = (tmp_path / f"{n}.csv" for n in range(99))

    def load(text, *flags):
        done = cluster.run("load", "t", write(next(names), text), *flags, check=False)
        assert done.returncode in (0, 1), done.stderr
        print(done.stderr)
        return done.returncode == 0

    return load


@pytest.mark.parametrize(
    "changes, euros, dollars",
    [
        ("RENAME COLUMN p TO q", "k,q,e\nc,€9,€1\n", "k,q,e\nc,$9,€1\n"),
        ("RENAME p TO x, RENAME e TO p, RENAME x TO e", "k,p,e\nc,$9,€1\n", "k,p,e\nc,€9,$1\n"),
        ("DROP COLUMN k, RENAME COLUMN p TO q", "q,e\n€9,€1\n", "q,e\n$9,€1\n"),
        ("DROP COLUMN p, ADD COLUMN p BIGINT", "k,p,e\nc,£9,$1\n", "k,p,e\nc,£9,€1\n"),
    ],
)
def test_FC03_a_currency_stays_with_its_column(cluster, loads, changes, euros, dollars):
    assert loads("k,p,e\na,$5,€2\n")
    cluster.sql(f"ALTER TABLE t {changes}")
    assert not loads(euros) and loads(dollars)


def test_FC03_a_renamed_column_with_no_values_still_has_no_type(cluster, loads):
    assert loads("k,p\na,\n")
    cluster.sql("ALTER TABLE t RENAME COLUMN p TO q")
    assert not loads("k,q\nc,9\n")


def test_FA09_a_table_that_an_earlier_release_made_of_a_header_has_no_types(cluster, loads):
    empty = pa.table({"k": [""], "kg": [""]}).slice(0, 0)
    files = {"ballpark.files": json.dumps({"/in/0.csv": "5-1"})}
    cluster.http("POST", "/v1/tables/t/load", stream(empty.replace_schema_metadata(files)))
    assert not loads("k,kg\na,9\n")
    cluster.sql("DROP TABLE t")
    cluster.sql("CREATE TABLE t (k VARCHAR, kg VARCHAR)")
    assert loads("k,kg\n") and loads("k,kg\na,9\n")


def test_FC04_the_advice_on_two_currencies_works(cluster, loads):
    assert "each currency by itself" in refusal(cluster, "load", "t", "-", input="k,p\na,$5\nb,€7\n")
    assert loads("k,p\na,$5\n", "--type", "p=BIGINT") and loads("k,p\nb,7 €\nc,8 EUR\n", "--type", "p=BIGINT")
    assert value(cluster, "SELECT SUM(p) FROM t") == 20


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE t SET zip = '01234'",
        "INSERT INTO t VALUES ('b', '01234')",
        "ALTER TABLE t DROP COLUMN zip, ADD COLUMN zip VARCHAR",
    ],
)
def test_FC05_a_column_that_sql_has_filled_or_declared_is_text(cluster, loads, sql):
    assert loads("k,zip,kg\na,,\n")
    cluster.sql(sql.replace("t VALUES", "t (k, zip) VALUES"))
    assert not loads("k,zip,kg\nc,94110,5\n") and loads("k,zip,kg\nc,94110,\n")


@pytest.mark.parametrize("later", [100, 1])
def test_FC09_two_loads_of_standard_input_are_one_file_only_if_alike(cluster, loads, later):
    cluster.run("load", "t", "-", input="n\n1\n")
    assert loads("n\n10\n", "--replace", "--load-id", "slip")
    cluster.run("load", "t", "-", input=f"n\n{later}\n")
    cluster.run("undo", "t", "slip", check=False)
    assert value(cluster, "SELECT SUM(n) FROM t") == {100: 101, 1: 11}[later]


@pytest.mark.parametrize("flags, kept", [([], [1, 2, 3]), (["--replace"], []), (["--replace-where", "n > 2"], [1, 2])])
def test_a_load_that_added_columns_can_be_undone(cluster, loads, flags, kept):
    assert loads("n\n1\n", "--load-id", "first") and loads("n\n2\n3\n")
    assert loads("n,m\n4,5\n", "--merge-schema", "--load-id", "wider", *flags)
    assert cluster.sql("SELECT * FROM t ORDER BY n") == [*([n, None] for n in kept), [4, 5]]

    assert loads("n,m\n6,7\n")
    cluster.run("undo", "t", "wider")
    assert "gained or lost columns since" in refusal(cluster, "undo", "t", "first")
    assert cluster.sql("SELECT * FROM t ORDER BY n") == [[1, None], [2, None], [3, None], [6, 7]]


@pytest.mark.parametrize("condition", ["misspelt = 1", "k::INT = 1"])
def test_W63_FD12_new_columns_come_only_with_their_rows(cluster, loads, condition):
    assert loads("k,v\na,5\n")
    assert not loads("k,v,n\n1,5,1\n", "--merge-schema", "--replace-where", condition, "--allow-outside-range")
    assert list(types(cluster, "t")) == ["k", "v"]


def test_LC03_a_load_that_lost_a_race_to_add_columns_leaves_no_parts(cluster, loads, tmp_path):
    assert loads("n\n1\n")
    command = ["load", "t", write(tmp_path / "a.csv", "n,a\n2,2\n"), "--merge-schema"]
    with held(cluster, *command, at=publishing) as (process, release):
        assert loads("n,b,a\n3,3,3\n", "--merge-schema")
        release()
        assert process.wait() == 1
    cluster.run(*command)
    assert tables(cluster) == {"t": 3} and list(types(cluster, "t")) == ["n", "b", "a"]


def test_W68_a_long_load_finds_the_parts_that_an_earlier_release_left(cluster):
    """The key is what `255d56e` gave to this very command, in `/`."""
    part = pa.table({"n": [1]}, metadata={"ballpark.files": json.dumps({"standard input": "1f"})})
    cluster.http("POST", "/v1/tables/t/load?staging=293a7e45c1d4", stream(part))
    cluster.run("load", "t", "-", "--checkpoint-every", "1", input="n\n" + "1234567\n" * 140_000, cwd="/")
    assert tables(cluster) == {"t": 140_000}


@pytest.mark.parametrize("later, is_in_step", [("", True), ("1,20\n", True), ("2,20\n", False)])
def test_FD01_a_correction_of_one_day_hides_no_rows_from_sync(cluster, tmp_path, later, is_in_step):
    write(tmp_path / "1.csv", "day,v\n0,5\n1,10\n")
    cluster.run("sync", "t", tmp_path)
    write(tmp_path / "2.csv", f"day,v\n{later}")
    cluster.run("load", "t", tmp_path, "--where", "day = 1", "--replace-where", "day = 1")
    assert (cluster.run("sync", "t", tmp_path, check=False).returncode == 0) == is_in_step
    cluster.run("sync", "t", tmp_path, "--follow-deletions")
    assert value(cluster, "SELECT SUM(v) FROM t") == (35 if later else 15)


def test_FD01_a_sync_carries_on_from_a_load_with_the_same_filter(cluster, tmp_path):
    write(tmp_path / "1.csv", "v\n-1\n10\n")
    cluster.run("load", "t", tmp_path, "--where", "v > 0")
    assert "--where left out" in refusal(cluster, "sync", "t", tmp_path)
    assert "in step" in cluster.run("sync", "t", tmp_path, "--where", "v > 0").stdout


@pytest.mark.parametrize("wider", [[], ["--where", "id <> 3"]], ids=["none", "wider"])
def test_FE06_a_sync_with_a_wider_filter_refuses_or_loads_the_rest(cluster, tmp_path, wider):
    write(tmp_path / "a.csv", "id,v\n1,1\n")
    write(tmp_path / "b.csv", "id,v\n1,10\n2,25\n")
    cluster.run("sync", "t", tmp_path, "--where", "id = 1")
    assert "b.csv was loaded into t, and another --where left out" in refusal(cluster, "sync", "t", tmp_path, *wider)
    cluster.run("sync", "t", tmp_path, "--follow-deletions", *wider)
    assert value(cluster, "SELECT SUM(v) FROM t") == 36
    assert "in step" in cluster.run("sync", "t", tmp_path, *wider).stdout


def test_FE06_a_sync_whose_filter_moves_on_goes_on(cluster, tmp_path):
    for day in (1, 2, 3):
        write(tmp_path / f"{day}.csv", f"day,v\n0,500\n{day},7\n")
        cluster.run("sync", "t", tmp_path, "--skip", "day", "--where", f"day >= {day} -- recent")
    assert value(cluster, "SELECT SUM(v) FROM t") == 21
    assert "--where left out" in refusal(cluster, "sync", "t", tmp_path, "--skip", "day")


@pytest.mark.parametrize(
    "flags",
    [
        ["v > 10 AND k = 'x'", "--merge-schema"],
        ["v > 11", "--skip", "k"],
        ["w > 10", "--rename", "v=w", "--follow-deletions"],
    ],
    ids=["added", "skipped", "renamed"],
)
def test_PG14_a_sync_whose_filter_is_no_wider_goes_on_after_a_change_of_columns(cluster, tmp_path, flags):
    write(tmp_path / "a.csv", "id,v\n1,10\n2,25\n3,31\n")
    cluster.run("sync", "t", tmp_path, "--where", "v > 10")
    write(tmp_path / "b.csv", "id,v\n4,15\n" if "--rename" in flags else "id,v,k\n4,15,x\n")
    if "--rename" in flags:
        cluster.sql("ALTER TABLE t RENAME COLUMN v TO w")
    cluster.run("sync", "t", tmp_path, "--where", *flags)
    assert tables(cluster) == {"t": 3}


@pytest.mark.parametrize("spellings", [("1", "01"), ("01", "1")])
def test_FD07_a_folder_is_not_merged_with_an_earlier_loads(cluster, tmp_path, spellings):
    first, second = (write(tmp_path / f"dept={it}/a.csv", "v\n1\n") for it in spellings)
    cluster.run("load", "t", first)
    assert "the same as numbers" in refusal(cluster, "load", "t", second)
    cluster.run("load", "t", second, "--type", "dept=BIGINT")
    write(tmp_path / "dept=2/a.csv", "v\n1\n")
    cluster.run("sync", "t", tmp_path)
    assert tables(cluster) == {"t": 3}


def test_RF07_a_load_that_added_a_column_is_known_again_after_two_more_changes(cluster, loads):
    cluster.sql("CREATE TABLE t (id BIGINT, a BIGINT)")
    job = ["id,a,b\n2,3,4\n", "--merge-schema", "--load-id", "x"]
    assert loads(*job)
    cluster.sql("ALTER TABLE t DROP COLUMN a")
    cluster.sql("INSERT INTO t VALUES (5, 6)")
    cluster.sql("ALTER TABLE t ADD COLUMN c BIGINT")
    assert loads(*job)
    assert tables(cluster) == {"t": 2}


def test_FD03_sync_does_not_double_a_table_that_was_made_again(cluster, tmp_path):
    write(tmp_path / "1.csv", "at,v,who\n2026-01-01 08:00:00,10.1,O'Hara\n2026-01-02 08:00:00,,\n")
    cluster.run("sync", "old", tmp_path)
    cluster.sql('CREATE TABLE t AS SELECT "at"::TIMESTAMPTZ AS "at", v, who FROM old')
    assert "--replace" in refusal(cluster, "sync", "t", tmp_path)
    cluster.sql("UPDATE t SET v = 7")
    cluster.run("sync", "t", tmp_path)
    assert tables(cluster) == {"old": 2, "t": 4}


@pytest.mark.parametrize("first", ["arrow", "-"])
def test_FD13_a_column_that_had_no_value_takes_no_numbers_as_texts(cluster, tmp_path, first):
    if first == "arrow":
        cluster.http("POST", "/v1/tables/t/load", stream(pa.table({"k": [1], "toll": [None]})))
    else:
        cluster.run("load", "t", write(tmp_path / "a.csv", f"k,toll\n1,{first}\n"))
    write(tmp_path / "b.csv", "k,toll\n2,9\n3,10\n")
    assert "--type toll=VARCHAR" in refusal(cluster, "sync", "t", tmp_path)
    cluster.run("sync", "t", tmp_path, "--type", "toll=VARCHAR")


def test_FD14_sync_makes_no_table_of_an_empty_frames_parquet(cluster, tmp_path):
    write(tmp_path / "0.parquet", pa.table({"id": pa.nulls(0), "v": pa.nulls(0)}))
    cluster.run("sync", "t", tmp_path)
    write(tmp_path / "1.parquet", pa.table({"id": [1], "v": [2.5]}))
    cluster.run("sync", "t", tmp_path)
    assert cluster.sql("SELECT id, v FROM t") == [[1, 2.5]]
