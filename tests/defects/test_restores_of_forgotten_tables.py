"""Who may read a restored table once the cluster keeps no version of its original."""

import pytest
from harness import eventually
from test_clients_and_rights import ONE, attempt, run, user


@pytest.fixture
def cluster(up):
    cluster = up(f"{ONE} --coordinator-flag=--versions-seconds=1 --coordinator-flag=--history-seconds=1")
    cluster.ada, cluster.backup = user(cluster, "ada"), cluster.folder / "backup"
    return cluster


def drop_and_forget(cluster, table):
    earlier = f"SELECT * FROM {table} AT (VERSION => {cluster.last('SELECT 1')['snapshot']})"
    cluster.sql(f"DROP TABLE {table}")
    eventually(lambda: cluster.sql("CREATE OR REPLACE VIEW tick AS SELECT 1") and not attempt(cluster, earlier))


def is_read_once_restored(cluster, table, name):
    cluster.run("restore", cluster.backup, table, "--as", name)
    return attempt(cluster, f"SELECT * FROM {name}", cluster.ada) is not None


def test_KE09_a_restore_does_not_open_a_table_that_was_renamed_to_a_name_that_was_closed_already(cluster):
    run(cluster, "CREATE TABLE pay AS SELECT 9000 AS amount", "CREATE TABLE wages AS SELECT 0 AS amount")
    cluster.sql("REVOKE SELECT ON wages FROM PUBLIC")
    cluster.run("backup", cluster.backup)
    run(cluster, "DROP TABLE wages", "ALTER TABLE pay RENAME TO wages")
    # In the same schema, the closed control would itself close the next restore.
    cluster.sql("CREATE SCHEMA apart")
    assert not is_read_once_restored(cluster, "pay", "apart.control")
    drop_and_forget(cluster, "wages")
    assert not is_read_once_restored(cluster, "pay", "pay")


def test_a_forgotten_table_is_followed_through_its_renamings_after_a_restart(cluster):
    run(cluster, "CREATE TABLE pay AS SELECT 9000 AS amount", "CREATE TABLE lanes AS SELECT 1 AS id")
    cluster.run("backup", cluster.backup)
    run(cluster, "ALTER TABLE pay RENAME TO a", "ALTER TABLE a RENAME TO b", "REVOKE SELECT ON b FROM PUBLIC")
    cluster.sql("ALTER TABLE lanes RENAME TO routes")
    drop_and_forget(cluster, "b")
    drop_and_forget(cluster, "routes")
    cluster.manage("down")
    cluster.manage("up")
    assert [is_read_once_restored(cluster, name, name) for name in ("pay", "lanes")] == [False, True]
