"""A catalog or a disk that is full, and what the fixes of totals and of a first `sync` left."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, Refused, eventually
from test_full_catalog import alone, fill, small_disk
from test_remnants import StillOpen


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def outcome(cluster, sql, **options):
    """The rows, or the error as a text."""
    try:
        end = cluster.last(sql, **options)
    except Refused as refusal:
        return refusal.body
    return end["rows"] if end["state"] == "exact" else str(end["error"])


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 3 --partitions 16")


@pytest.fixture
def tight(up):
    cluster = up("--workers 2 --coordinators 2 --partitions 1 --catalog etcd", ETCD_QUOTA_BACKEND_BYTES="1000000")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    return cluster


def fill_the_catalog(cluster):
    def is_refused():
        texts = ", ".join(f"'{os.urandom(2000).hex()}' AS s{n}" for n in range(8))
        return "catalog_full" in outcome(cluster, f"CREATE OR REPLACE VIEW v AS SELECT {texts}")

    eventually(is_refused, every=0)


@pytest.mark.slow
def test_KG01_a_coordinator_that_restarts_beside_a_full_catalog_answers_queries(tight):
    def rows():
        return outcome(tight, "SELECT * FROM t", url=tight.urls[1])

    def rows_after_a_restart():
        tight.kill("coordinator-1")
        earlier = len(tight.log("coordinator-1"))
        tight.start("coordinator-1")
        eventually(lambda: rows() == [[1]] or "the catalog is full" in tight.log("coordinator-1")[earlier:])
        return rows()

    assert rows_after_a_restart() == [[1]]
    fill_the_catalog(tight)
    assert rows() == [[1]]
    if (found := rows_after_a_restart()) != [[1]]:
        raise StillOpen(found)


def test_KG02_a_total_of_floats_equals_itself_in_a_query_with_estimates(cluster):
    floats = "(hash(i) % 1000003) / 7.3 * pow(10, i % 7)"
    cluster.load("events", f"SELECT i AS id, {floats} AS f FROM range(300000) r(i)", "--shard-key id")
    sql = "WITH t AS (SELECT SUM(f) AS total FROM events) SELECT COUNT(*) FROM events, t WHERE total = (SELECT MAX(total) FROM t)"
    assert all(cluster.sql(sql, without=["estimates"]) == [[300000]] for _ in range(10))
    for _ in range(300):
        if (found := cluster.sql(sql)) != [[300000]]:
            raise StillOpen(found)


@pytest.mark.slow
def test_KG03_changes_are_refused_together_by_a_full_catalog(tight):
    def longest_wait(changes):
        began = time.monotonic()
        with ThreadPoolExecutor(changes) as writers:
            ends = list(writers.map(lambda n: outcome(tight, f"INSERT INTO t VALUES ({n})"), range(changes)))
        assert all("catalog_full" in end for end in ends)
        return time.monotonic() - began

    fill_the_catalog(tight)
    assert longest_wait(1) < 20
    if (seconds := longest_wait(6)) > 25:
        raise StillOpen(seconds)


def source(cluster, folder):
    folder.mkdir()
    cluster.duckdb.execute(f"COPY (SELECT i AS id, i AS n, 'x' AS note FROM range(100) r(i)) TO '{folder}/a.parquet'")
    return folder


def test_KG04_sync_does_not_double_a_copy_that_lacks_a_column(cluster, tmp_path):
    def rows_after(table, columns):
        cluster.run("sync", table, folder := source(cluster, tmp_path / table))
        cluster.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT {columns} FROM {table}")
        cluster.run("sync", table, folder, "--merge-schema", check=False)
        return cluster.sql(f"SELECT COUNT(*) FROM {table}")

    assert rows_after("whole", "*") == [[100]]
    if (found := [rows_after("narrower", "id, n"), rows_after("renamed", "id, n, note AS remark")]) != [[[100]]] * 2:
        raise StillOpen(found)


def test_KG05_sync_does_not_take_back_the_corrections_of_a_keyed_copy(cluster, tmp_path):
    def rows_after(table, *rebuilding):
        cluster.run("sync", table, folder := source(cluster, tmp_path / table), "--upsert", "--primary-key", "id")
        cluster.sql(f"UPDATE {table} SET n = -1 WHERE id = 50")
        cluster.sql(f"DELETE FROM {table} WHERE id = 51")
        for statement in rebuilding:
            cluster.sql(statement.format(t=table))
        cluster.run("sync", table, folder, "--upsert", check=False)
        return cluster.sql(f"SELECT id, n FROM {table} WHERE id IN (50, 51) ORDER BY id")

    assert rows_after("kept") == [[50, -1]]
    copying = ["CREATE OR REPLACE TABLE {t} AS SELECT * FROM {t}", "ALTER TABLE {t} ADD PRIMARY KEY (id)"]
    if (found := rows_after("copied", *copying)) != [[50, -1]]:
        raise StillOpen(found)


def test_KG06_an_upsert_takes_a_select_with_no_from(cluster):
    cluster.sql("CREATE TABLE counts (id INT PRIMARY KEY, n INT)")
    cluster.sql("INSERT INTO counts SELECT 1, 1 AS n ON CONFLICT (id) DO NOTHING")
    found = outcome(cluster, "INSERT INTO counts SELECT 2, 1 ON CONFLICT (id) DO NOTHING")
    if found != [["inserted 1 row"]]:
        raise StillOpen(found)


def stop_a_coordinator_whose_disk_is_full(folder):
    disk = small_disk(Path(folder) / "cluster/data/coordinator-0")
    cluster = Cluster(folder, "--workers 2 --coordinators 2 --partitions 1")

    def rows_after_a_stop(word):
        for n in range(20):
            cluster.sql(f"SELECT {n} AS {word}, '{'x' * 2000}' AS padding")
        cluster.manage("stop", "coordinator-0")
        (disk / "filler").unlink(missing_ok=True)
        cluster.start("coordinator-0")

        def whole_answer():
            end = cluster.last(f"SELECT COUNT(*) FROM query_history WHERE statement LIKE '%{word}%padding'")
            return not end.get("notice") and end["rows"]

        eventually(lambda: outcome(cluster, "SELECT 1") == [[1]])
        return eventually(whole_answer)[0][0]

    assert rows_after_a_stop("roomy") == 20
    fill(disk)
    (Path(folder) / "rows").write_text(str(rows_after_a_stop("cramped")))


def test_KG07_the_history_of_queries_outlasts_the_stop_of_a_coordinator_whose_disk_is_full(tmp_path):
    alone(stop_a_coordinator_whose_disk_is_full, tmp_path)
    if (rows := (tmp_path / "rows").read_text()) != "20":
        raise StillOpen(rows)
