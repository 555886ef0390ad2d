"""Upserts, and loads into tables with keys or grants, keep the rules of any other load."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pyarrow as pa
import pytest
from harness import Refused, eventually
from test_durability import held
from test_overtaken import commits_wait_to_be_safe, sources, stream_of

END = b"\xff\xff\xff\xff\0\0\0\0"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --partitions 4")


@pytest.fixture
def table(cluster, request):
    name = "".join(filter(str.isalnum, request.node.name))[-40:].lower()
    cluster.sql(f"CREATE TABLE t_{name} (n BIGINT PRIMARY KEY)")
    return f"t_{name}"


@contextmanager
def being_sent(cluster, path, batches, token=None):
    """The load ends with the block. Yields its future."""
    sent, over = threading.Event(), threading.Event()

    def body():
        yield batches[0].schema.serialize().to_pybytes()
        for batch in batches[:-1]:
            yield batch.serialize().to_pybytes()
        sent.set()
        over.wait()
        yield batches[-1].serialize().to_pybytes() + END

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(cluster.http, "POST", path, body(), token, timeout=120)
        try:
            assert sent.wait(60)
            yield load
        finally:
            over.set()


def test_an_upsert_that_was_undone_is_not_put_back_by_its_own_retry(cluster, table):
    path = f"/v1/tables/{table}/load?upsert=true&load_id=x&since={sources(cluster, table, 'x')['snapshot']}"
    cluster.http("POST", path, stream_of(1))
    cluster.run("undo", table, "x")
    with pytest.raises(Refused, match="load_undone"):
        cluster.http("POST", path, stream_of(1))
    assert cluster.sql(f"SELECT * FROM {table}") == []


def test_an_upsert_whose_table_was_renamed_is_not_loaded_again(cluster, table):
    path = f"/v1/tables/{table}/load?upsert=true&primary_key=n&load_id=x"
    cluster.http("POST", path, stream_of(1))
    cluster.sql(f"ALTER TABLE {table} RENAME TO moved")
    with pytest.raises(Refused, match="moved"):
        cluster.http("POST", path, stream_of(1))


def test_the_history_calls_no_upsert_cancelled_that_took_effect(up):
    cluster = up("--workers 2")
    cluster.sql("CREATE TABLE t (n BIGINT PRIMARY KEY)")
    with commits_wait_to_be_safe(cluster), pytest.raises(TimeoutError):
        cluster.http("POST", "/v1/tables/t/load?upsert=true", stream_of(3), timeout=8)
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[3]]
    outcomes = eventually(lambda: cluster.sql("SELECT outcome FROM query_history WHERE action = 'load'"), 120)
    assert ["cancelled"] not in outcomes


def test_a_slow_upsert_passes_its_turn_on_and_keeps_the_order_of_its_rows(up):
    """The coordinator has only one turn. The later row of each key is the one that counts."""
    cluster, count = up("--workers 1 --coordinator-flag=--memory=400"), 100_000
    cluster.sql("CREATE TABLE t (n BIGINT PRIMARY KEY, v BIGINT)")
    cluster.sql("CREATE TABLE other (n BIGINT)")
    cluster.sql("GRANT UPDATE ON t TO loader")
    batches = [pa.record_batch({"n": range(count // v), "v": [v] * (count // v)}) for v in (1, 2, 4)]
    with being_sent(cluster, "/v1/tables/t/load?upsert=true", batches, cluster.tokens["loader"]) as load:
        for n in range(3):
            cluster.sql(f"INSERT INTO other VALUES ({n})", seconds=40)
    assert json.load(load.result())["rows"] == 175_000
    assert cluster.sql("SELECT v, COUNT(*) FROM t GROUP BY v ORDER BY v") == [[1, 50_000], [2, 25_000], [4, 25_000]]


@pytest.mark.parametrize("options", ["", "upsert=true"])
def test_a_grant_lets_a_reader_load_until_it_is_revoked(cluster, table, options):
    token, path = cluster.issue(f"of_{table}"), f"/v1/tables/{table}/load?{options}"
    cluster.sql(f"GRANT INSERT, UPDATE ON {table} TO of_{table}")
    cluster.http("POST", path, stream_of(1), token)
    # No socket holds so much, so the coordinator has begun the load.
    batches = [pa.record_batch({"n": pa.arange(2, 4_000_000)}), pa.record_batch({"n": [0]})]
    with being_sent(cluster, path, batches, token) as load:
        cluster.sql(f"REVOKE INSERT ON {table} FROM of_{table}")
    with pytest.raises(Refused, match="forbidden"):
        load.result()
    assert cluster.sql(f"SELECT * FROM {table}") == [[1]]


@pytest.mark.parametrize("flags", [[], ["--upsert"], ["--replace"]])
def test_a_grant_to_write_rows_adds_no_column(cluster, table, flags):
    token = cluster.issue(f"of_{table}")
    cluster.sql(f"GRANT INSERT, UPDATE, DELETE ON {table} TO of_{table}")
    cluster.run("load", table, "-", *flags, input="n\n1\n", token=token)
    done = cluster.run("load", table, "-", "--merge-schema", *flags, input="n,m\n2,3\n", token=token, check=False)
    assert "may not add columns" in done.stderr
    assert cluster.sql(f"SELECT * FROM {table}") == [[1]]


@pytest.mark.parametrize("flags", [[], ["--upsert"], ["--replace"]])
def test_a_loader_may_drop_the_table_that_any_kind_of_load_has_made(cluster, flags):
    load, token = ["load", "own", "-", "--primary-key", "n", *flags], cluster.tokens["loader"]
    cluster.sql("GRANT UPDATE, DELETE ON own TO loader")
    cluster.run(*load, input="n\n1\n", token=token)
    with pytest.raises(Refused, match="forbidden"):
        cluster.sql("DROP TABLE own", token=cluster.issue("another", "loader"))
    cluster.sql("DROP TABLE own", token=token)


@pytest.mark.parametrize(
    "flags, rows",
    [
        ([], None),
        (["--upsert"], [[1, None], [2, 20], [3, 30]]),
        (["--replace"], [[2, 20], [3, 30]]),
        (["--replace-where", "n >= 2"], [[1, None], [2, 20], [3, 30]]),
    ],
)
def test_new_columns_and_their_rows_enter_a_table_with_a_key_together(cluster, table, flags, rows):
    cluster.sql(f"INSERT INTO {table} VALUES (1), (2)")
    load = ["load", table, "-", "--merge-schema", *flags]
    assert cluster.run(*load, input="n,m\n3,30\n,40\n", check=False).returncode
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == [[1], [2]]
    done = cluster.run(*load, input="n,m\n2,20\n3,30\n", check=rows is not None)
    if rows is None:
        assert "(n) = (2) already" in done.stderr and cluster.sql(f"SELECT * FROM {table} ORDER BY n") == [[1], [2]]
        cluster.run(*load, input="n,m\n3,30\n")
        rows = [[1, None], [2, None], [3, 30]]
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == rows


@pytest.mark.parametrize("flags", [[], ["--replace-where", "n >= 3"]])
def test_a_load_goes_on_when_its_new_column_has_been_added_meanwhile(cluster, table, tmp_path, flags):
    """After the drop, a column's place is no longer its id."""
    for change in ["ADD COLUMN gone INT", "ADD COLUMN kept INT", "DROP COLUMN gone"]:
        cluster.sql(f"ALTER TABLE {table} {change}")
    cluster.sql(f"INSERT INTO {table} VALUES (1, 1)")
    (file := tmp_path / "wider.csv").write_text("n,kept,m\n3,3,30\n")
    load = ["load", table, "--merge-schema"]
    with held(cluster, *load, file, *flags, at=lambda _, path: "/publish" in path) as (process, release):
        cluster.run(*load, "-", input="n,kept,m\n2,2,20\n")
        release()
        assert process.wait() == 0, process.stdout.read()
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == [[1, 1, None], [2, 2, 20], [3, 3, 30]]
