"""An open bug of retention. docs/known-issues.md describes it."""

import pytest
from harness import eventually
from test_retention import DAYS, ids, jump, with_retention


@pytest.mark.parametrize("is_restored", [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError))])
def test_LC01_a_jump_whose_earlier_rows_are_away_is_held_through_a_restore(up, tmp_path, is_restored):
    cluster = up("--workers 1")
    with_retention(cluster, "t")
    cluster.load("t", DAYS.format(700, 710))
    eventually(lambda: jump(cluster, "t"))
    cluster.sql("DELETE FROM t WHERE id < 100")
    if is_restored:
        cluster.run("backup", tmp_path / "backup")
        cluster.sql("DROP TABLE t")
        cluster.run("restore", tmp_path / "backup", "t")

    def await_a_pass(witness):
        with_retention(cluster, witness)
        cluster.load(witness, DAYS.format(30, 31))
        eventually(lambda: 0 not in ids(cluster, witness))

    await_a_pass("u")
    cluster.load("t", DAYS.format(0, 30))
    await_a_pass("v")
    assert ids(cluster, "t") == [*range(30), *range(700, 710)]
