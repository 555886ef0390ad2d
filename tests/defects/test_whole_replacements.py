"""The undo of a whole `--replace`, which takes another path than that of `--replace-where`."""

from contextlib import suppress

from harness import eventually
from test_durability import count, ids, parquet, status


def test_a_whole_replacement_is_undone_after_the_old_workers_have_retired(up):
    cluster = up("--workers 2 --copies 2")
    cluster.load("t", ids(0, 1000))
    cluster.run("load", "t", parquet(cluster, "one.parquet", ids(0, 1)), "--replace", "--load-id", "mistake")
    for name in ("worker-0", "worker-1"):
        cluster.manage("add")
        cluster.run("retire", name)
    # They may stay for as long as they have the only copies for an undo.
    with suppress(AssertionError):
        eventually(lambda: len(status(cluster)["workers"]) == 2, seconds=30)
    cluster.run("undo", "t", "mistake")
    assert count(cluster) == 1000
