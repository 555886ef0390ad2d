"""What a file may mean in two ways is refused, until a flag says which."""

import pytest
from sources import MANY, refusal, value, write


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1 --partitions 1")


@pytest.fixture(autouse=True)
def no_table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")


@pytest.mark.parametrize("before", [0, MANY])
@pytest.mark.parametrize("text", [r"two\nlines", r"C:\\dir"])
def test_OH04_the_escapes_of_a_text_dump_are_not_stored_unasked(cluster, tmp_path, before, text):
    file = write(tmp_path / "dump.tsv", "id\tx\n" + "1\ta\n" * before + f"2\t{text}\n")
    for flags in [], ["--backslash-escapes=yes"]:
        assert "COPY" in refusal(cluster, "load", "t", file, *flags)
    cluster.run("load", "t", file, "--backslash-escapes=no")
    assert value(cluster, "SELECT x FROM t WHERE id = 2") == text


@pytest.mark.parametrize("before", [0, MANY])
@pytest.mark.parametrize(("flag", "wanted"), [("yes", r"C:\dir, old"), ("no", r"C:\\dir, old")])
def test_FD04_doubled_backslashes_are_not_stored_unasked(cluster, tmp_path, before, flag, wanted):
    file = write(tmp_path / "part.csv", "id,x\n" + "1,a\n" * before + '2,"C:\\\\dir, old"\n')
    assert "--backslash-escapes" in refusal(cluster, "load", "t", file)
    cluster.run("load", "t", file, "--backslash-escapes", flag)
    assert value(cluster, "SELECT x FROM t WHERE id = 2") == wanted


@pytest.mark.parametrize("delimiter", ",\t")
def test_backslashes_that_are_no_escapes_load_as_they_are(cluster, delimiter):
    paths = [r"C:\temp\new", r"\\server\share, old", r"a\b"]
    cluster.run("load", "t", "-", input=f"id{delimiter}x\n" + "".join(f'1{delimiter}"{it}"\n' for it in paths))
    assert sorted(cluster.sql("SELECT x FROM t")) == sorted([it] for it in paths)


def test_the_parts_of_one_load_still_show_each_other_their_escapes(cluster, tmp_path):
    write(tmp_path / "0.csv", 'i,s\n0,"C:\\\\dir, old"\n')
    write(tmp_path / "1.csv", 'i,s\n1,"5\\" pipe"\n')
    cluster.run("load", "t", tmp_path)
    assert value(cluster, "SELECT s FROM t WHERE i = 0") == r"C:\dir, old"


@pytest.mark.parametrize("late", [("950", "1.200"), ("1.200", "950")])
def test_W16_a_whole_number_speaks_against_a_point_in_another_batch(cluster, tmp_path, late):
    cluster.sql("CREATE TABLE t (lane VARCHAR, kg DOUBLE)")
    file = write(tmp_path / "weights", "lane,kg\n" + "".join("a,0\n" * MANY + f"a,{it}\n" for it in late))
    assert "--decimal" in refusal(cluster, "load", "t", file)


def test_FA17_a_table_with_no_record_of_its_currency_takes_no_second(cluster):
    dollars, euros = "id,price\n1,$1.50\n", "id,price\n2,€2.50\n"
    cluster.run("load", "first", "-", input=dollars)
    cluster.sql("CREATE TABLE t AS SELECT * FROM first")
    assert "currency" in refusal(cluster, "load", "t", "-", input=euros)
    cluster.run("load", "t", "-", "--type", "price=DOUBLE", input=dollars)
    cluster.run("load", "t", "-", input=dollars)
    assert "currency" in refusal(cluster, "load", "t", "-", input=euros)
