"""`query_history` has each action once, whatever becomes of its coordinator."""

import shutil

import pytest
from harness import Refused, eventually

ASKED = "SELECT statement, outcome FROM query_history WHERE statement LIKE 'SELECT 42%' ORDER BY began"


def history(cluster):
    try:
        return cluster.sql(ASKED)
    except Refused:
        return None


def whole_history(cluster, sql):
    """The first answer that is said to lack no row. A reader waits only a moment for the latest, and for the table itself."""

    def whole():
        try:
            last = cluster.last(sql)
        except Refused as refusal:
            assert "unknown_table" in refusal.body
            return None
        assert last["state"] == "exact", last
        return "latest rows" not in (last.get("notice") or "") and last

    return eventually(whole)["rows"]


def await_text(cluster, pattern, text):
    eventually(lambda: any(text in file.read_text() for file in cluster.dir.glob(f"data/{pattern}")))


def test_W05_a_query_that_is_under_way_in_a_crash_has_a_row(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.sql("SELECT 4201")
    cluster.pause("worker-0")
    with cluster.http("POST", "/v1/query", {"sql": (slow := "SELECT 4202, SUM(id) FROM t")}):
        await_text(cluster, "coordinator-0/history.begun", slow)
        cluster.kill("coordinator-0")
    cluster.resume("worker-0")
    for _ in range(2):
        cluster.start("coordinator-0")
        eventually(lambda: history(cluster) == [["SELECT 4201", "exact"], [slow, "failed"]])
        cluster.kill("coordinator-0")


@pytest.mark.parametrize("fate", ["replaced", "retired"])
def test_W05_the_rows_outlast_their_coordinators_disk(up, fate):
    cluster = up("--workers 2 --coordinators 2")
    cluster.sql("SELECT 4201", url=cluster.urls[1])
    await_text(cluster, "worker-*/history/*", "SELECT 4201")
    cluster.kill("coordinator-1")
    shutil.rmtree(cluster.dir / "data/coordinator-1")
    cluster.start("coordinator-1") if fate == "replaced" else cluster.run("retire", "coordinator-1")
    eventually(lambda: history(cluster) == [["SELECT 4201", "exact"]])


def test_a_file_that_returns_adds_only_the_rows_that_its_copy_lacked(up):
    cluster = up("--workers 1 --coordinators 2")
    for sql in ["SELECT 4201", "SELECT 4202"]:
        cluster.sql(sql, url=cluster.urls[1])
        await_text(cluster, "worker-0/history/*", sql)
    cluster.kill("coordinator-1")
    for copy in cluster.dir.glob("data/worker-0/history/*"):
        copy.write_text(copy.read_text().partition("SELECT 4202")[0])
    cluster.run("retire", "coordinator-1")
    eventually(lambda: history(cluster) == [["SELECT 4201", "exact"]])
    cluster.start("coordinator-1")
    eventually(lambda: history(cluster) == [["SELECT 4201", "exact"], ["SELECT 4202", "exact"]])
