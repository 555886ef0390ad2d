"""What holds of every change, however long the catalog or its replicas keep it waiting."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from test_kept_and_restored import fault, restart, status, zones_of
from test_present_rights import revoke


@pytest.mark.parametrize("sql", ["INSERT INTO t VALUES (2)", "CREATE OR REPLACE TABLE t AS SELECT 2 AS id"])
def test_N14_a_load_that_waits_for_its_turn_in_the_catalog_ends_with_its_token(up, tmp_path, sql):
    """Another change has the turn, and its entry is slow to sync. A load waits for an undo in the same place."""
    cluster, (variables, switch) = up("--workers 1 --partitions 1"), fault("SLOW_MIRROR", tmp_path)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    token = cluster.issue("ada", "admin")
    restart(cluster, "coordinator-0", variables)
    files = lambda: len(list(cluster.dir.glob("data/worker-0/segments/*.segment")))
    eventually(lambda: cluster.sql("SELECT * FROM t", token=token))
    with ThreadPoolExecutor() as pool:
        switch.touch()
        try:
            before = files()
            pool.submit(cluster.sql, "CREATE VIEW v AS SELECT 1")
            eventually(lambda: list(cluster.dir.glob("catalog/entries/*.*")))
            waiting = pool.submit(cluster.failure, sql, token=token)
            eventually(lambda: files() > before)
            # Nothing shows that it has come to the catalog. Any sooner, it is refused all the same.
            time.sleep(0.5)
            revoke(cluster, "ada")
        finally:
            switch.unlink()
    assert waiting.result()["code"] == "unauthenticated"
    assert cluster.sql("SELECT * FROM t") == [[1]]


def slow_zone(up, tmp_path):
    cluster = up("--workers 4 --zones 2 --copies 2 --partitions 2")
    (variables, switch), (_, slow) = fault("SLOW_MIRROR", tmp_path), zones_of(cluster)
    cluster.sql("CREATE TABLE t (id BIGINT)")
    for name in slow:
        restart(cluster, name, variables)
    eventually(lambda: all(it["up"] for it in status(cluster)["workers"]))
    cluster.sql("INSERT INTO t VALUES (0)")
    switch.touch()
    return cluster, switch, slow


@pytest.mark.parametrize("end", ["it_catches_up", "it_goes_down"])
def test_JO14_a_change_waits_for_a_slow_zone_and_a_query_does_not(up, tmp_path, end):
    cluster, switch, slow = slow_zone(up, tmp_path)
    with ThreadPoolExecutor() as pool:
        try:
            waiting = pool.submit(cluster.sql, "INSERT INTO t VALUES (1)")
            eventually(lambda: cluster.log("coordinator-0").count("a witness lags behind") >= len(slow))
            assert cluster.sql("SELECT COUNT(*) FROM t") == [[2]]
            assert not waiting.done()
            for name in slow if end == "it_goes_down" else []:
                cluster.kill(name)
        finally:
            switch.unlink()
    assert waiting.result() == [["inserted 1 row"]]


@pytest.mark.slow
def test_JO14_a_change_that_one_zone_does_not_take_in_30_s_has_an_unknown_outcome(up, tmp_path):
    cluster, switch, _ = slow_zone(up, tmp_path)
    error = cluster.failure("INSERT INTO t VALUES (1)", statement_id="once")
    switch.unlink()
    assert error["code"] == "outcome_unknown" and "only one zone" in error["message"]
    assert cluster.sql("INSERT INTO t VALUES (1)", statement_id="once") == [["inserted 1 row"]]
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2]]


def test_KA01_upserts_that_read_their_own_table_take_effect_one_after_another(up):
    cluster = up("--workers 2 --coordinators 2 --partitions 1")
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    cluster.sql("INSERT INTO t VALUES (0, 0)")
    raising = "INSERT INTO t SELECT id, n + 1 FROM t WHERE id = 0 ON CONFLICT (id) DO UPDATE SET n = excluded.n"
    adding = "INSERT INTO t SELECT MAX(id) + 1, 0 FROM t ON CONFLICT DO NOTHING"
    with ThreadPoolExecutor(4) as pool:
        for sql in raising, adding:
            replies = pool.map(lambda url, sql=sql: cluster.sql(sql, url=url), 8 * cluster.urls)
            assert list(replies) == 16 * [[["inserted 1 row"]]]
    assert cluster.sql("SELECT COUNT(*), MAX(id), SUM(n) FROM t") == [[17, 16, 16]]
    assert cluster.sql("INSERT INTO t SELECT * FROM t ON CONFLICT DO NOTHING") == [["inserted 0 rows"]]
    assert cluster.sql(raising.replace("id = 0", "id = -1")) == [["inserted 0 rows"]]
