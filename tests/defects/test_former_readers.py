"""A grant shares a table as it is, and not what was deleted before."""

import pytest
from test_clients_and_rights import ONE, attempt, run, user


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up(f"{ONE} --coordinator-flag=--history-seconds=1 --coordinator-flag=--versions-seconds=3600")
    cluster.ada, cluster.bo = user(cluster, "ada"), user(cluster, "bo")
    return cluster


def closed(cluster, table):
    """Makes a table that only bo may read, and returns a query of that version."""
    cluster.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM (VALUES (1, 9000), (2, 0)) v (id, amount)")
    run(cluster, f"REVOKE SELECT ON {table} FROM PUBLIC, ada", f"GRANT SELECT ON {table} TO bo")
    return f"SELECT SUM(amount) FROM {table} AT (VERSION => {cluster.last('SELECT 1')['snapshot']})"


def readers(cluster, sql):
    return [name for name in ("ada", "bo") if attempt(cluster, sql, getattr(cluster, name)) == [[9000]]]


@pytest.mark.parametrize("grant", ["pay TO ada", "pay TO PUBLIC", "ALL TABLES IN SCHEMA public TO ada"])
@pytest.mark.parametrize(
    "removal",
    [
        ["DELETE FROM pay WHERE id = 1"],
        ["UPDATE pay SET amount = 0"],
        ["TRUNCATE pay"],
        ["ALTER TABLE pay DROP COLUMN amount"],
        ["INSERT INTO pay VALUES (3, 0)", "DELETE FROM pay WHERE id = 1", "INSERT INTO pay VALUES (4, 0)"],
    ],
)
def test_a_grant_opens_nothing_that_was_removed_before_it(cluster, removal, grant):
    earlier = closed(cluster, "pay")
    run(cluster, *removal, f"GRANT SELECT ON {grant}")
    assert readers(cluster, earlier) == ["bo"]
    assert attempt(cluster, "SELECT COUNT(*) FROM pay", cluster.ada)
    assert cluster.sql(earlier) == [[9000]]


def test_a_reader_gets_what_was_removed_after_their_grant(cluster):
    earlier = closed(cluster, "later")
    run(cluster, "INSERT INTO later VALUES (3, 0)", "GRANT SELECT ON later TO ada", "DELETE FROM later WHERE id = 1")
    assert readers(cluster, earlier) == ["ada", "bo"]
    run(cluster, "REVOKE SELECT ON later FROM ada", "GRANT SELECT ON later TO ada", "REVOKE SELECT ON later FROM bo")
    assert readers(cluster, earlier) == ["ada"]


def test_that_holds_through_a_renaming_a_restore_and_a_restart(cluster):
    earlier = closed(cluster, "old").replace("old", "new")
    run(cluster, "DELETE FROM old WHERE id = 1", "GRANT SELECT ON old TO ada", "ALTER TABLE old RENAME TO new")
    run(cluster, "DROP TABLE new", "UNDROP TABLE new")
    assert readers(cluster, earlier) == ["bo"]
    cluster.manage("down")
    cluster.manage("up")
    assert readers(cluster, earlier) == ["bo"]
