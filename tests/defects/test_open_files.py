"""Open bugs of loading files. docs/known-issues.md describes them."""

import json

import pandas
import pyarrow as pa
import pytest
from sources import accepts, refusal, types, value, write
from test_remnants import StillOpen

pytestmark = pytest.mark.xfail(strict=True, raises=StillOpen)


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


@pytest.fixture(autouse=True)
def no_table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")


@pytest.fixture
def loads(cluster, tmp_path):
    """Whether a text loads, as a file with a name of its own."""
    names = (tmp_path / f"{n}.csv" for n in range(99))

    def load(text, *flags):
        done = cluster.run("load", "t", write(next(names), text), *flags, check=False)
        assert done.returncode in (0, 1), done.stderr
        return done.returncode == 0

    return load


def demand(is_right):
    if not is_right:
        raise StillOpen


def test_FC03_a_columns_currency_outlasts_its_renaming(cluster, loads):
    assert loads("k,p\na,$5\n") and not loads("k,p\nc,€9\n")
    cluster.sql("ALTER TABLE t RENAME COLUMN p TO q")
    demand(not loads("k,q\nc,€9\n"))


def test_FC04_a_refusal_gives_no_advice_that_is_refused_too(cluster, loads, tmp_path):
    advice = refusal(cluster, "load", "t", write(tmp_path / "both.csv", "k,p\na,$5\nb,€7\n"))
    assert loads("k,p\na,$5\n")
    demand("one at a time" not in advice or loads("k,p\nb,€7\n"))


def test_FC05_a_column_that_sql_has_filled_is_text(cluster, loads):
    assert loads("k,zip\na,\n")
    cluster.sql("UPDATE t SET zip = '01234'")
    demand(loads("k,zip\nc,94110\n"))


def test_FC08_a_partition_of_a_spark_sink_has_only_committed_files(cluster, tmp_path):
    files = [write(tmp_path / f"sink/day=1/part-{n}.parquet", pa.table({"n": [n]})) for n in (1, 10)]
    write(tmp_path / "sink/_spark_metadata/0", "v1\n" + json.dumps({"path": files[0].as_uri(), "action": "add"}))
    if accepts(cluster, "load", "t", tmp_path / "sink/day=1"):
        demand(value(cluster, "SELECT SUM(n) FROM t") == 1)


def test_FC09_two_loads_of_standard_input_are_not_one_file(cluster, loads):
    cluster.run("load", "t", "-", input="n\n1\n")
    assert loads("n\n10\n", "--replace", "--load-id", "slip")
    cluster.run("load", "t", "-", input="n\n100\n")
    demand(cluster.run("undo", "t", "slip", check=False).returncode == 0)
    assert value(cluster, "SELECT SUM(n) FROM t") == 101


def test_W07_an_evenly_spaced_index_of_pandas_is_a_column(cluster, tmp_path):
    pandas.DataFrame({"kg": [5, 6, 7]}, pandas.RangeIndex(2024, 2027, name="year")).to_parquet(tmp_path / "a.parquet")
    if accepts(cluster, "load", "t", tmp_path / "a.parquet"):
        demand("year" in types(cluster, "t"))
