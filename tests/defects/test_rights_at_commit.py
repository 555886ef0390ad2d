"""CH04: a change that is under way when its writer loses the right to it changes nothing."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from harness import Refused
from test_present_rights import revoke
from test_security import stream_of
from test_transactions import Batch, names, postgres

ROWS = "SELECT range AS id, range AS n FROM range({})"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1 --partitions 1")


@pytest.fixture
def ada(cluster):
    """An admin's token, and a table of two loads."""
    cluster.sql("DROP TABLE IF EXISTS t")
    cluster.load("t", ROWS.format(10))
    cluster.load("t", ROWS.format(20), "--replace --load-id second")
    revoke(cluster, "ada")
    return cluster.issue("ada", "admin")


def state(cluster):
    return [cluster.sql(sql) for sql in ["SELECT * FROM t ORDER BY id", "DESCRIBE t", "SHOW GRANTS"]]


def lose(cluster, how):
    if how == "token":
        revoke(cluster, "ada")
    else:
        file = cluster.dir / "credentials/tokens"
        lines = file.read_text().splitlines(True)
        file.write_text("".join(it.replace(" admin ", f" {how} ") if it.startswith("ada ") else it for it in lines))


def while_it_waits(cluster, change, how):
    """The change is held up by a paused worker, which goes on as soon as the right is lost."""
    with ThreadPoolExecutor() as pool:
        cluster.pause("worker-0")
        try:
            running = pool.submit(change)
            # Not every kind of change shows that it has begun.
            time.sleep(1)
            assert not running.done()
            lose(cluster, how)
        finally:
            cluster.resume("worker-0")
        return running.result()


@pytest.mark.parametrize("how", ["token", "loader"])
@pytest.mark.parametrize("sql", ["DELETE FROM t WHERE n % 2 = 0", "UPDATE t SET n = 0 WHERE n % 2 = 0"])
def test_CH04_a_correction(cluster, ada, sql, how):
    before = state(cluster)
    last = while_it_waits(cluster, lambda: cluster.last(sql, token=ada), how)
    assert state(cluster) == before
    assert last["error"]["code"] == ("unauthenticated" if how == "token" else "forbidden")


def test_CH04_an_insert(cluster, ada):
    before = state(cluster)
    last = while_it_waits(cluster, lambda: cluster.last("INSERT INTO t VALUES (1, 1)", token=ada), "reader")
    assert state(cluster) == before and last["error"]["code"] == "forbidden"


@pytest.mark.parametrize("how", ["token", "loader"])
def test_CH04_an_undo(cluster, ada, how):
    before = state(cluster)
    done = while_it_waits(cluster, lambda: cluster.run("undo", "t", "second", token=ada, check=False), how)
    assert state(cluster) == before and done.returncode


def test_CH04_a_load_that_replaces_rows(cluster, ada):
    before, key = state(cluster), "0123456789ab"
    cluster.http("POST", f"/v1/tables/t/load?staging={key}", stream_of(pa.record_batch({"id": [1], "n": [1]})))
    digest = json.load(cluster.http("GET", f"/v1/tables/t%20(loading%20{key})/sources"))["provenance"]["digest"]
    body = {"staging": key, "digest": digest, "load_id": key, "new_files_only": False, "replacing": "All"}
    with pytest.raises(Refused, match="takes the admin role"):
        while_it_waits(cluster, lambda: cluster.http("POST", "/v1/tables/t/publish", body, ada), "loader")
    assert state(cluster) == before


def test_CH04_a_commit(cluster, ada):
    with postgres(cluster, token=ada) as db:
        db.execute("BEGIN; CREATE TABLE made AS SELECT 1 AS n")
        with pytest.raises(psycopg.Error, match="revoked"):
            while_it_waits(cluster, lambda: db.execute("COMMIT"), "token")
    assert "made" not in names(cluster)


@pytest.mark.parametrize("how", ["token", "role"])
@pytest.mark.parametrize(
    "sql, role",
    [
        ("DELETE FROM t WHERE n % 2 = 0", "loader"),
        ("DROP TABLE t", "loader"),
        ("GRANT SELECT ON t TO eve", "loader"),
        ("ALTER TABLE t DROP COLUMN n", "loader"),
        ("ALTER TABLE t ADD COLUMN m INT", "reader"),
    ],
)
def test_CH04_a_change_that_waits_for_its_sync(cluster, ada, sql, role, how):
    """A change of columns needs no worker before its commit, so nothing else holds it up."""
    before = state(cluster)
    with postgres(cluster, token=ada) as db:
        (batch := Batch(db)).run(sql)
        lose(cluster, how if how == "token" else role)
        assert ("revoked" if how == "token" else "ada may not") in batch.end()
    assert state(cluster) == before


@pytest.mark.parametrize(
    "sql",
    [
        "MERGE INTO t USING (VALUES (7)) s(id) ON t.id = s.id WHEN MATCHED THEN DELETE",
        "INSERT INTO t VALUES (7, 0) ON CONFLICT (id) DO UPDATE SET n = 0",
        "CREATE OR REPLACE TABLE t AS SELECT 1 AS id, 1 AS n",
    ],
)
def test_CH04_a_change_by_key_or_of_a_whole_table(cluster, ada, sql):
    cluster.sql("ALTER TABLE t ADD PRIMARY KEY (id)")
    before = state(cluster)
    last = while_it_waits(cluster, lambda: cluster.last(sql, token=ada), "token")
    assert state(cluster) == before and last["error"]["code"] == "unauthenticated"


def test_CH04_a_new_primary_key(cluster, ada):
    before = state(cluster)
    last = while_it_waits(cluster, lambda: cluster.last("ALTER TABLE t ADD PRIMARY KEY (id)", token=ada), "loader")
    assert state(cluster) == before and last["error"]["code"] == "forbidden"
