"""What the fixes of statement ids, zones and answers left open, or broke."""

import contextlib
import json
import secrets

import adbc_driver_flightsql.dbapi
import ballpark
import pytest
from harness import Refused, eventually
from test_sick_disks import faulty  # noqa: F401

SMALL = "--workers 1 --partitions 1"


CHANGES = {
    "update": ["UPDATE t SET n = n + 1", "INSERT INTO t VALUES (100)"],
    "replacement": ["CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t", "INSERT INTO t VALUES (100)"],
    "drop": ["DROP TABLE t", "CREATE TABLE t AS SELECT * FROM (VALUES (2), (100)) v (n)"],
}


@pytest.mark.parametrize("change", ["update", "replacement", "drop"])
def test_KF01_a_statement_counts_once_after_a_restore_from_a_backup(up, tmp_path, change):
    (first, later), original = CHANGES[change], up(SMALL)
    original.sql("CREATE TABLE t AS SELECT 1 AS n")
    original.sql(first, statement_id="once")
    original.sql(later)
    original.run("backup", tmp_path / "backup")
    restored = up(SMALL)
    restored.run("restore", tmp_path / "backup")
    for cluster in original, restored:
        cluster.sql(first, statement_id="once")
        assert cluster.sql("SELECT n FROM t ORDER BY n") == [[2], [100]]


@pytest.mark.parametrize("fault", ["none", "read_only"])
def test_KF02_the_query_history_goes_on_while_the_other_zone_takes_no_writes(faulty, fault):  # noqa: F811
    cluster = faulty("--workers 3 --zones 2 --partitions 2")

    def recorded():
        return cluster.sql("SELECT COUNT(*) FROM query_history")[0][0]

    cluster.sql("SELECT 1")
    before = recorded()
    cluster.harm("worker-1", fault)
    eventually(lambda: recorded() > before, seconds=15)


@pytest.mark.parametrize("ids", ["without_ids", "with_ids"])
def test_KF03_a_readers_statements_that_do_nothing_do_not_fill_the_catalog(up, ids):
    cluster = up(SMALL)
    token = cluster.issue("ada")
    for number in range(60):
        fields = {"statement_id": str(number)} if ids == "with_ids" else {}
        with contextlib.suppress(Refused):
            cluster.last(f'DROP TABLE IF EXISTS private."{secrets.token_hex(50_000)}"', token=token, **fields)
    assert sum(it.stat().st_size for it in cluster.dir.glob("catalog/*/*") if it.name.isdigit()) < 2 << 20


@pytest.mark.parametrize("comment", ["/* all */", "/* was: /* all */ SELECT 1 */"])
def test_KF04_a_query_in_python_runs_each_time_whatever_its_comments(up, comment):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    query = ballpark.Client(cluster.urls[0], token=cluster.token).query(f"{comment} SELECT COUNT(*) AS n FROM t")
    assert query.exact().to_arrow().to_pylist() == [{"n": 1}]
    cluster.sql("INSERT INTO t VALUES (2)")
    assert query.exact().to_arrow().to_pylist() == [{"n": 2}]


@pytest.mark.parametrize("asked", ["anew", "again"])
def test_KF05_a_change_in_python_that_reached_nobody_can_be_asked_for_again(up, asked):
    cluster, sql = up(SMALL), "INSERT INTO t VALUES (1)"
    cluster.sql("CREATE TABLE t (n INT)")
    client = ballpark.Client(cluster.urls[0], token=cluster.token)
    change = client.query(sql)
    cluster.kill("coordinator-0")
    with pytest.raises(ballpark.Error, match="Connection refused"):
        change.exact()
    cluster.start("coordinator-0")
    (change if asked == "again" else client.query(sql)).exact()
    assert cluster.sql("SELECT n FROM t") == [[1]]


@pytest.mark.parametrize("kind", ["TIMESTAMP", "TIMESTAMPTZ"])
def test_KF06_an_instant_can_be_selected_over_flight_sql(up, kind):
    cluster = up(SMALL)
    cluster.sql(f"CREATE TABLE t (moment {kind})")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01 05:00:00')")
    address = cluster.urls[0].replace("http:", "grpc:")
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}"}
    with adbc_driver_flightsql.dbapi.connect(address, db_kwargs=options, autocommit=True) as it, it.cursor() as cursor:
        cursor.execute("SELECT moment FROM t")
        assert [moment.hour for (moment,) in cursor.fetchall()] == [5]


@pytest.mark.parametrize("clause", ["", " WITH (NOLOCK)", " FOR UPDATE"])
def test_KF07_an_earlier_releases_view_comes_back_from_a_backup(up, tmp_path, clause):
    """No view can be given the clause any more, so the list is edited to what an earlier release would have saved."""
    original, folder = up(SMALL), tmp_path / "backup"
    original.sql("CREATE TABLE t AS SELECT 1 AS n")
    original.sql("CREATE VIEW v AS SELECT n FROM t")
    original.run("backup", folder)
    listed = json.loads((folder / "backup.json").read_text())
    del listed["checksum"]
    listed["views"]["v"] = listed["views"]["v"].replace("FROM t", f"FROM t{clause}")
    (folder / "backup.json").write_text(json.dumps(listed))
    restored = up(SMALL)
    restored.run("restore", folder)
    assert restored.sql("SELECT n FROM v") == [[1]]


@pytest.mark.parametrize("table", ["t", "t AT (VERSION => {version})", "public.t AS t"])
def test_KF08_a_column_with_its_schema_is_not_given_to_an_inner_alias(up, table):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2), (3)) v (id)")
    cluster.sql("CREATE TABLE r AS SELECT 1 AS id")
    table = table.format(version=cluster.last("SELECT 1")["snapshot"])
    try:
        rows = cluster.sql(f"SELECT id FROM {table} WHERE EXISTS (SELECT 1 FROM r t WHERE t.id = public.t.id)")
    except Refused as refusal:
        assert "two tables here are called t" in refusal.body
    else:
        assert rows == [[1]]
