"""Open bugs, mostly what is left of those that were fixed in part. Each has a line under the README's known issues."""

import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from harness import eventually
from test_durability import count
from test_lake import postgres
from test_operations import LONG_AGO, RECENT, expire, give_clock


def test_rows_outlast_clocks_that_were_all_wrong_from_the_start_and_have_dated_a_row(up):
    cluster = up("--workers 2")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    give_clock(cluster, cluster.nodes, "+730d")
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t")
    assert count(cluster) == 101


@pytest.mark.parametrize("forgets", [["coordinator-0"], ["worker-0", "worker-1"]])
def test_rows_outlast_wrong_clocks_through_more_restarts_and_on_nodes_that_never_had_the_right_time(up, forgets):
    cluster = up("--workers 2")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    files = {name: Path(node["data_dir"]) / "clock" for name, node in cluster.nodes.items()}
    eventually(lambda: all(file.exists() for file in files.values()))
    for name in forgets:
        files[name].unlink()
    for offset in ["+730d", "+740d"]:
        give_clock(cluster, cluster.nodes, offset)
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t")
    assert count(cluster) == 101


@pytest.mark.xfail(raises=AssertionError)
def test_rows_outlast_clocks_that_no_node_has_ever_seen_right_and_that_have_dated_a_row(up):
    """journal/bug-retention-and-a-wrong-clock.md shows why that stays."""
    cluster = up("--workers 2")
    cluster.manage("down")
    for node in cluster.nodes.values():
        (Path(node["data_dir"]) / "clock").unlink(missing_ok=True)
    give_clock(cluster, [], "+730d")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t")
    assert count(cluster) == 101


def test_a_retention_with_no_unit_is_refused_but_one_in_an_older_backup_is_restored(up):
    cluster = up("--workers 2")
    cluster.load("t", "SELECT current_date AS day", "--time-column day")
    for bare in ["100000", " 100000 ", "1 year 6", "2 1 days"]:
        assert "with its unit" in cluster.run("query", f"ALTER TABLE t SET (retention = '{bare}')", check=False).stderr
    for sound in ["1 year 6 months", "90days", "100000 seconds"]:
        cluster.sql(f"ALTER TABLE t SET (retention = '{sound}')")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text().replace("100000 seconds", "200000"))
    del listed["checksum"]
    (folder / "backup.json").write_text(json.dumps(listed))
    cluster.sql("DROP TABLE t")
    cluster.run("restore", folder, "t")
    assert "kept for 200000 seconds" in str(cluster.sql("DESCRIBE t"))


def names(cluster, kind):
    return [row[0] for row in cluster.sql(f"SHOW {kind}")]


def roll_back(connection):
    """It may say that something stays."""
    with contextlib.suppress(psycopg.Error):
        connection.execute("ROLLBACK")


def test_a_rollback_drops_no_view_that_somebody_else_made_again_alike_before_the_history_begins(up):
    cluster = up("--workers 2 --coordinator-flag=--history-seconds=1")
    # A busy machine takes longer to shorten the history.
    for seconds in [12, 30, 60]:
        with postgres(cluster) as connection:
            connection.execute(f"BEGIN; CREATE VIEW v{seconds} AS SELECT 1 AS n")
            cluster.sql(f"CREATE OR REPLACE VIEW v{seconds} AS SELECT 1 AS n")
            for n in range(seconds):
                cluster.sql(f"CREATE OR REPLACE VIEW later AS SELECT {n} AS n")
                time.sleep(1)
            roll_back(connection)
        assert f"v{seconds}" in names(cluster, "VIEWS")


def test_a_rollback_drops_no_view_that_somebody_else_made_after_its_own_was_cancelled(up):
    """It is a race, so there are many tries, spread over the time that the statement takes."""
    cluster = up("--workers 2 --layout fixed")
    for turn in range(150):
        sql = f"CREATE VIEW v{turn} AS SELECT 1 AS n"
        with postgres(cluster) as connection:
            connection.execute("BEGIN")
            cancel = threading.Timer(turn % 15 / 5000, connection.cancel)
            cancel.start()
            with contextlib.suppress(psycopg.Error):
                connection.execute(sql)
            cancel.join()
            is_made = cluster.run("query", sql, check=False).returncode == 0
            roll_back(connection)
        assert not is_made or f"v{turn}" in names(cluster, "VIEWS")


def test_a_definition_waits_for_one_of_two_workers_that_is_slow_to_restart(up):
    cluster = up("--workers 2")
    cluster.manage("stop", "worker-1")
    with ThreadPoolExecutor() as pool:
        creating = pool.submit(cluster.run, "query", "CREATE TABLE t (id BIGINT)")
        with contextlib.suppress(TimeoutError):
            creating.exception(20)
        cluster.start("worker-1")
        creating.result()


@pytest.mark.apart
@pytest.mark.xfail(strict=False)
def test_a_coordinator_that_wakes_in_an_outage_sends_no_round(up):
    """It must be paused just as a round is on its way, so there are many queries and several tries."""
    cluster = up("--workers 2 --copies 1 --layout fixed")
    cluster.load("t", "SELECT hash(range) % 1000 AS x FROM range(1000000)")
    narrowed, ended = [], threading.Event()

    def follow():
        while not ended.is_set():
            read = None
            for update in cluster.updates("SELECT AVG(x) FROM t", max_step=1 / 128):
                if update["rows"] and update["state"] != "exact" and update["inputs"] != read:
                    narrowed.append(time.monotonic())
                read = update["inputs"]

    with ThreadPoolExecutor(8) as pool:
        followers = [pool.submit(follow) for _ in range(8)]
        try:
            for _ in range(8):
                time.sleep(0.7)
                cluster.pause("coordinator-0"), cluster.pause("worker-1")
                time.sleep(1.3)
                woke = time.monotonic()
                cluster.resume("coordinator-0")
                time.sleep(0.5)
                late = [at - woke for at in narrowed[:] if at > woke]
                cluster.resume("worker-1")
                assert not late
        finally:
            ended.set()
            cluster.resume("coordinator-0"), cluster.resume("worker-1")
        [follower.result() for follower in followers]
