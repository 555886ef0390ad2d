"""Known issues of the catalog's witnesses. In each, the nodes see just what they would in a run where the other choice is wrong."""

import contextlib

import pytest
from harness import Refused, eventually
from test_catalog import WORKERS, change_node, mirror, newest, sleep_through, start_on_trust
from test_cold_starts import OPEN, snapshot, verdict
from test_durability import count, count_or_none, ids, status
from test_remnants import StillOpen


@pytest.mark.parametrize("end", ["resumed", "named"])
def test_W02_a_trusted_catalog_does_not_give_up_a_load_whose_witnesses_are_only_paused(up, end):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
    sleep_through(cluster, "worker-0")
    put_back = snapshot(cluster, "coordinator-0")
    cluster.load("t", ids(1000, 1005))
    sleep_through(cluster, *WORKERS[1:])
    cluster.kill("coordinator-0")
    put_back()
    cluster.resume("worker-0")
    change_node(cluster, "coordinator-0", flags=["--trust-catalog"])
    cluster.start("coordinator-0")
    assert verdict(cluster, "only worker-1, worker-2 may know") is None
    if end == "resumed":
        cluster.resume("worker-2")
        assert eventually(lambda: count_or_none(cluster)) == 1005
    else:
        cluster.kill("coordinator-0")
        change_node(cluster, "coordinator-0", flags=["--trust-catalog", "--lost-workers=worker-1,worker-2"])
        cluster.start("coordinator-0")
        assert eventually(lambda: count_or_none(cluster)) == 1000


@pytest.mark.xfail(strict=False, raises=StillOpen, reason="it races; see docs/known-issues.md")
def test_W37_a_change_that_was_never_acknowledged_stops_nothing(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    put_back = snapshot(cluster, "coordinator-0")
    for name in WORKERS[1:]:
        cluster.kill(name)
    cluster.run("grow", 64)
    cluster.manage("down")
    # As if the entry had been sent before the others were found dead.
    entry = f"entries/{newest(cluster.dir / 'catalog')}"
    (mirror(cluster, "worker-0") / entry).write_bytes((cluster.dir / "catalog" / entry).read_bytes())
    put_back()
    start_on_trust(cluster, *WORKERS[1:])
    with contextlib.suppress(AssertionError):
        cluster.start("worker-0")
    eventually(
        lambda: any(word in cluster.log("worker-0").rsplit('"starting"', 1)[1] for word in ('"ready"', "rolled back"))
    )
    try:
        count(cluster)
    except Refused as refusal:
        assert "catalog_forked" in refusal.body
        raise StillOpen from refusal


@OPEN
def test_W61_a_coordinator_starts_while_one_host_has_a_copy_of_everything(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
    for name in ("coordinator-0", *WORKERS[1:]):
        cluster.kill(name)
    cluster.start("coordinator-0")
    if verdict(cluster, "until more workers answer") is None:
        raise StillOpen
