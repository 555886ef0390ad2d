"""Open bugs of loading files. docs/limits.md and docs/known-issues.md describe them."""

import pytest
from sources import accepts, answer, value
from test_remnants import StillOpen

UNMARKED = {
    "W14": ("carrier,x\nAlder,100\nBirch,150\n,250\nCedar,50\n", 150),
    "W15": ("app,x\nyard,1.10\ngate,1.20\n", "1.20"),
    "W16": ("city,x\nKiel,1.234\nBonn,2.500\n", 2500),
}


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


@pytest.mark.xfail(strict=True, raises=StillOpen)
@pytest.mark.parametrize("bug", UNMARKED)
def test_what_nothing_marks_is_read_as_it_was_meant(cluster, bug):
    (text, wanted), table = UNMARKED[bug], bug.lower()
    if accepts(cluster, "load", table, "-", input=text) and value(cluster, f"SELECT MAX(x) FROM {table}") != wanted:
        raise StillOpen


@pytest.mark.xfail(strict=True, raises=StillOpen)
@pytest.mark.parametrize(
    ("bug", "text"),
    [
        ("FE07", "id,rate\n1,2.5\n2,2.10\n3,2.25\n4,3.2\n"),
        ("FE08", "city,brand,eur\nParis,Shell,1.79\nParis,Total,1.81\nLyon,Shell,1.75\nLyon,Total,1.77\n"),
        ("LC02", "Our staff\n\nAda\nBo\n"),
        ("PG03", "kind,eur\nbill,317.15\nbill,542.29\npaid,859.44\nbill,120.07\nbill,33.50\npaid,153.57\n"),
    ],
    ids=["FE07", "FE08", "LC02", "PG03"],
)
def test_data_that_looks_like_something_else_loads(cluster, bug, text):
    if not accepts(cluster, "load", bug.lower(), "-", input=text):
        raise StillOpen


@pytest.mark.xfail(strict=True, raises=StillOpen)
def test_W08_a_load_rounds_no_fraction_into_a_float(cluster):
    cluster.sql("CREATE TABLE shares (x FLOAT)")
    done = cluster.run("load", "shares", "-", input="x\n0.999999999\n", check=False)
    if done.returncode == 0 and value(cluster, "SELECT x FROM shares") == 1:
        raise StillOpen


@pytest.mark.xfail(strict=True, raises=StillOpen)
def test_W08_a_bare_numeric_of_an_earlier_release_rounds_nothing(cluster):
    """That release stored such a column just as this one."""
    cluster.sql("CREATE TABLE rates (x DECIMAL(18, 3))")
    if answer(cluster, "INSERT INTO rates VALUES (0.12345)") and float(value(cluster, "SELECT x FROM rates")) == 0.123:
        raise StillOpen
