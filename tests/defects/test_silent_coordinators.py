"""Readers and open transactions whose coordinator is paused, cut off or lost."""

from contextlib import closing

import psycopg
from harness import eventually
from test_sick_disks import faulty, ids, segments, status, workers  # noqa: F401

TWO = "--workers 2 --partitions 64 --coordinators 2 --layout fixed --coordinator-flag=--history-seconds=1"
TEXTS = "SELECT range AS id, md5(range::VARCHAR) || md5((-range)::VARCHAR) AS s FROM range(1500000)"


def files(cluster):
    return {file for name in workers(cluster) for file in segments(cluster, name)}


def connect(cluster, coordinator=0):
    address = cluster.urls[coordinator].replace("http://", f"postgres://any:{cluster.token}@")
    return psycopg.connect(f"{address}/ballpark", autocommit=True)


def sweep_a_later_table(cluster):
    """Returns once a sweep has removed files that the silent coordinator cannot know of."""
    later = set()

    # Those of the first seconds of its silence are kept as well.
    def is_one_swept():
        before = files(cluster)
        cluster.sql("CREATE TABLE later AS SELECT 1 AS id")
        later.update(files(cluster) - before)
        cluster.sql("DROP TABLE later")
        return not later <= files(cluster)

    eventually(is_one_swept, 120)


def test_W66_TC06_an_export_and_a_transaction_outlast_a_pause_of_their_coordinator(up):
    cluster = up(TWO)
    cluster.load("t", TEXTS, "--shard-key id")
    with closing(connect(cluster, 1)) as db:
        db.execute("BEGIN; CREATE TABLE u AS SELECT 1 AS id")
        needed = files(cluster)
        with cluster.http("POST", "/v1/export", {"table": "t"}, url=cluster.urls[1]):
            cluster.pause("coordinator-1")
            cluster.sql("DROP TABLE t")
            sweep_a_later_table(cluster)
            left = files(cluster)
            cluster.resume("coordinator-1")
        assert needed <= left
        db.execute("COMMIT")
    assert cluster.sql("SELECT id FROM u") == [[1]]


def test_RB15_a_transaction_keeps_its_files_while_the_coordinators_are_cut_off_from_each_other(faulty):  # noqa: F811
    cluster = faulty(TWO)
    cluster.harm("coordinator-0", f"cut-{cluster.nodes['coordinator-1']['port']}")
    cluster.kill("coordinator-0")
    cluster.start("coordinator-0")
    with connect(cluster, 1) as db:
        db.execute("BEGIN; CREATE TABLE u AS SELECT 1 AS id")
        sweep_a_later_table(cluster)
        db.execute("COMMIT")
    assert cluster.sql("SELECT id FROM u") == [[1]]


def test_the_files_of_a_transaction_go_once_its_coordinator_is_dead(up):
    cluster = up(TWO)
    db = connect(cluster, 1)
    db.execute("BEGIN; CREATE TABLE u AS SELECT 1 AS id")
    written = files(cluster)
    assert written
    cluster.kill("coordinator-1")
    db.close()
    eventually(lambda: written.isdisjoint(files(cluster)))


def test_SG03_a_leader_that_has_restarted_keeps_only_the_older_files_for_a_paused_coordinator(up):
    cluster = up(TWO)
    cluster.load("t", ids(0, 10))
    needed, pinned = files(cluster), status(cluster)["snapshot"]
    with cluster.http("GET", f"/v1/pins/{pinned}", url=cluster.urls[1]):
        cluster.pause("coordinator-1")
        cluster.sql("DROP TABLE t")
        checkpoints = cluster.dir / "catalog/checkpoints"
        eventually(lambda: any(it.name.isdigit() and int(it.name) > pinned for it in checkpoints.iterdir()))
        cluster.kill("coordinator-0")
        cluster.start("coordinator-0")
        eventually(lambda: cluster.run("query", "SELECT 1", check=False).returncode == 0)
        sweep_a_later_table(cluster)
        assert needed <= files(cluster)
