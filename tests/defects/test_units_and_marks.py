"""A number keeps its size, whichever unit or separator its file has."""

import pyarrow as pa
import pytest
from sources import MANY, refusal, value, write


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1 --partitions 1")


@pytest.fixture(autouse=True)
def no_table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")


@pytest.mark.parametrize("kind", ["DOUBLE", "DECIMAL(12, 2)"])
@pytest.mark.parametrize(
    "header, row", [("lane,kg\n", "a,%s\n"), ("", '{"lane": "a", "kg": "%s"}\n')], ids=["csv", "json"]
)
def test_OH01_a_late_point_of_thousands_is_refused_as_an_early_one_is(cluster, tmp_path, kind, header, row):
    cluster.sql(f"CREATE TABLE t (lane VARCHAR, kg {kind})")
    file = write(tmp_path / "weights", header + row % "950" * MANY + row % "1.200")
    assert "--decimal" in refusal(cluster, "load", "t", file)
    cluster.run("load", "t", file, "--decimal", "comma")
    assert float(value(cluster, "SELECT MAX(kg) FROM t")) == 1200


@pytest.mark.parametrize(
    "header, row", [("lane,kg\n", "a,%s\n"), ("", '{"lane": "a", "kg": %s}\n')], ids=["csv", "json"]
)
def test_late_fractions_that_leave_no_doubt_load(cluster, header, row):
    cluster.sql("CREATE TABLE t (lane VARCHAR, kg DOUBLE)")
    cluster.run("load", "t", "-", input=header + row % "950" * MANY + row % "1.200" + row % "2.5")
    assert cluster.sql("SELECT MIN(kg), COUNT(*) FROM t") == [[1.2, MANY + 2]]


@pytest.mark.parametrize("kind", [pa.duration, pa.timestamp])
def test_OH02_ticks_of_two_units_do_not_share_a_column(cluster, tmp_path, kind):
    def second(name, unit):
        return write(tmp_path / f"{name}.parquet", pa.table({"took": pa.array([1], kind("s")).cast(kind(unit))}))

    # The odd one is not among the files that are looked at first.
    files = [second(f"{n:03}", "us" if n == 1 else "ns") for n in range(200)]
    for sources in files[:2], [tmp_path]:
        assert "one unit" in refusal(cluster, "load", "t", *sources, "--type=took=BIGINT")
    for file in files[0], files[2]:
        cluster.run("load", "t", file, "--type=took=BIGINT")
    assert "one unit" in refusal(cluster, "load", "t", files[1], "--type=took=BIGINT")
    assert cluster.sql("SELECT took FROM t") == [[10**9]] * 2
    cluster.run("load", "t", files[1], "--type=took=BIGINT", "--replace")
    assert cluster.sql("SELECT took FROM t") == [[10**6]]


def test_OH03_flags_of_notation_hold_for_the_texts_of_parquet(cluster, tmp_path):
    columns = {"kg": ["1.200"], "share": ["12,5%"], "day": ["01/02/2026"], "price": [1.125]}
    flags = ["--type=kg=DOUBLE", "--type=share=DOUBLE", "--type=day=DATE", "--type=price=DECIMAL(9,3)"]
    flags += ["--decimal=comma", "--percent=fraction", "--dates=dmy"]
    cluster.run("load", "t", write(tmp_path / "a.parquet", pa.table(columns)), *flags)
    wanted = [1200, 0.125, "2026-02-01", 1.125]
    assert cluster.sql("SELECT kg, share, day, price::DOUBLE FROM t") == [wanted]
