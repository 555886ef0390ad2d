"""Upkeep never parts with the last copy of an earlier version, or with a second zone's, however long a worker is silent."""

import itertools
import json
import time

import pytest
from harness import Refused, eventually
from test_upkeep_and_restores import files_of, lose_disks, table_status, zones_of

AWAY_SECONDS = 1


def workers_of(cluster):
    return [it["name"] for it in json.load(cluster.http("GET", "/v1/status"))["workers"]]


@pytest.mark.parametrize("end", ["returns", "is_given_up"])
def test_a_silent_retiring_worker_stays_for_the_last_copy_of_a_version(up, end):
    seconds = {"history": 2, "versions": 3000, "away": AWAY_SECONDS}
    flags = " ".join(f"--coordinator-flag=--{name}-seconds={value}" for name, value in seconds.items())
    cluster = up(f"--workers 5 --copies 1 --partitions 2 {flags}")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    empty = cluster.last("SELECT 1")["snapshot"]
    cluster.sql("INSERT INTO t VALUES (7)")
    version = cluster.last("SELECT 1")["snapshot"]
    [holder] = [name for name in workers_of(cluster) if files_of(cluster, name)]
    cluster.sql("TRUNCATE t")

    cluster.kill(holder)
    cluster.run("retire", holder)
    # What must not happen was due after 15 times as long.
    time.sleep(19 * AWAY_SECONDS)

    assert holder in workers_of(cluster)
    if end == "returns":
        cluster.start(holder)
    else:
        cluster.run("lost", "give-up", "t")
    eventually(lambda: holder not in workers_of(cluster), seconds=60)
    sql = "SELECT SUM(id) FROM t AT (VERSION => {})"
    if end == "returns":
        assert cluster.sql(sql.format(version)) == [[7]]
    else:
        with pytest.raises(Refused, match='"code":"not_found"'):
            cluster.sql(sql.format(version))
    assert cluster.sql(sql.format(empty)) == [[None]]


def test_compaction_goes_on_once_the_zone_that_is_away_has_been_retired(up):
    cluster = up(
        f"--workers 6 --zones 2 --partitions 1 --layout fixed --coordinator-flag=--away-seconds={AWAY_SECONDS}"
    )
    for number in range(3):
        cluster.load("t", f"SELECT range + 100 * {number} AS id FROM range(100)")
    away, _ = zones_of(cluster)
    for worker in away:
        cluster.kill(worker)
    eventually(lambda: table_status(cluster, "t")["short_of_copies"] > 0)
    eventually(lambda: table_status(cluster, "t")["short_of_copies"] == 0)
    cluster.load("t", "SELECT range + 1000 AS id FROM range(100)")

    for worker in away:
        cluster.run("retire", worker)

    eventually(lambda: table_status(cluster, "t")["segments"] == 1)
    cluster.check("SELECT SUM(id) FROM t")


def test_KI11_a_table_that_is_brought_back_in_an_outage_is_not_merged_into_one_zone(up):
    """What is loaded during the outage is merged all the same."""
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    for number in range(3):
        cluster.load("t", f"SELECT range + 100 * {number} AS id FROM range(100)")
    away, lost = zones_of(cluster)
    for worker in away:
        cluster.kill(worker)
    cluster.sql("DROP TABLE t")
    cluster.sql("UNDROP TABLE t")
    loads = itertools.count(1)

    def has_merged():
        cluster.sql("INSERT INTO t VALUES (1000)")
        return next(loads) + 3 > table_status(cluster, "t")["segments"]

    eventually(has_merged, every=0.5)
    lose_disks(cluster, *lost)
    cluster.manage("up")
    assert sum(segment["rows"] for segment in json.loads(cluster.run("lost", "--json").stdout)) < next(loads)
