"""Rows that a worker had read for a build, and lost in a restart."""

import contextlib

import pytest
from harness import Refused, eventually
from test_liveness import ROWS, restart, start  # noqa: F401

pytestmark = pytest.mark.apart


def times_spooled(cluster):
    return cluster.log("coordinator-0").count("the rows are spooled")


def is_built(cluster):
    with contextlib.suppress(Refused):
        return "current" in str(cluster.last("SHOW PROJECTIONS").get("rows"))


def test_W52_a_build_gives_up_at_once_the_spools_of_a_worker_that_has_restarted(start):  # noqa: F811
    """The coordinator is paused meanwhile, so it never finds the worker down."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", ROWS.format(1_200_000), "--shard-key id")
    before = times_spooled(cluster)
    cluster.sql("CREATE PROJECTION p WITH (shard_key = h) AS SELECT h, x, s FROM t")
    eventually(lambda: times_spooled(cluster) > before)
    cluster.pause("coordinator-0")
    restart(cluster, "worker-0")
    cluster.resume("coordinator-0")
    eventually(lambda: times_spooled(cluster) > before + 1 or is_built(cluster), 18)
    eventually(lambda: is_built(cluster))
    cluster.check("SELECT COUNT(*), SUM(x) FROM t WHERE h = 7")
