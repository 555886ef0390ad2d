"""Who may read after a renaming or a restore. Each test first checks the same steps with the trigger left out."""

from contextlib import suppress

import pytest
from harness import Refused, eventually
from test_clients_and_rights import ONE, attempt, run, user


def version(cluster):
    return cluster.last("SELECT 1")["snapshot"]


def test_KE01_dbt_builds_a_model_with_a_long_name_that_has_more_readers_than_its_schema(up):
    """dbt-postgres cuts a model's name so that it has 63 characters with its suffix."""
    cluster = up(ONE)
    ada, etl = user(cluster, "ada"), user(cluster, "etl", "loader")
    run(cluster, "REVOKE SELECT ON ALL TABLES FROM PUBLIC", "GRANT SELECT ON ALL TABLES TO etl")
    cluster.sql("CREATE SCHEMA m", token=etl)
    for model in "fees", "fct_carrier_invoices_by_lane_and_week_with_fuel_surcharges":
        built, aside = f"{model[:54]}__dbt_tmp", f"{model[:51]}__dbt_backup"
        cluster.sql(f"GRANT SELECT ON m.{model} TO ada, bo")
        for build in range(3):
            if build == 2:
                cluster.sql(f"REVOKE SELECT ON m.{model} FROM bo")
            cluster.sql(f"CREATE TABLE m.{built} AS SELECT {build} AS build", token=etl)
            if build:
                cluster.sql(f"ALTER TABLE m.{model} RENAME TO {aside}", token=etl)
            cluster.sql(f"ALTER TABLE m.{built} RENAME TO {model}", token=etl)
            cluster.sql(f"DROP TABLE IF EXISTS m.{aside}", token=etl)
            assert cluster.sql(f"SELECT * FROM m.{model}", token=ada) == [[build]]


def test_KE02_a_renaming_to_the_deleted_keys_of_a_longer_name_ends(up):
    cluster = up(ONE)
    run(cluster, "CREATE TABLE pay AS SELECT 1 AS id", "REVOKE SELECT ON pay FROM PUBLIC")
    for name in "other", "pay2":
        before = version(cluster)
        with suppress(Refused):
            for _ in cluster.updates(f'ALTER TABLE pay RENAME TO "{name} (deleted keys)"'):
                assert version(cluster) - before < 20


@pytest.mark.parametrize("then", ["CREATE OR REPLACE TABLE wages AS SELECT * FROM wages", "DROP TABLE wages"])
def test_KE03_a_restore_does_not_open_a_table_that_was_renamed_closed_and_then_replaced(up, then):
    cluster = up(f"{ONE} --coordinator-flag=--versions-seconds=1 --coordinator-flag=--history-seconds=1")
    ada, backup = user(cluster, "ada"), cluster.folder / "backup"
    cluster.sql("CREATE TABLE pay AS SELECT 9000 AS amount")
    cluster.run("backup", backup)
    run(cluster, "ALTER TABLE pay RENAME TO wages", "REVOKE SELECT ON wages FROM PUBLIC")
    cluster.run("restore", backup, "pay", "--as", "control")
    assert attempt(cluster, "SELECT * FROM control", ada) is None

    earlier = f"SELECT * FROM wages AT (VERSION => {version(cluster)})"
    cluster.sql(then)
    eventually(lambda: cluster.sql("CREATE OR REPLACE VIEW tick AS SELECT 1") and not attempt(cluster, earlier))
    cluster.run("restore", backup, "pay")
    assert attempt(cluster, "SELECT * FROM pay", ada) is None


def test_KE04_a_view_that_has_stopped_sharing_does_not_share_again_once_its_table_is_copied_over_itself(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(cluster, "CREATE TABLE pay AS SELECT 1 AS id, 9000 AS amount, 5 AS fee", "REVOKE SELECT ON pay FROM PUBLIC")
    cluster.sql("CREATE VIEW fees AS SELECT id, fee FROM pay")
    run(cluster, "ALTER TABLE pay DROP COLUMN fee", "ALTER TABLE pay RENAME COLUMN amount TO fee")
    assert attempt(cluster, "SELECT * FROM fees", ada) is None
    cluster.sql("CREATE OR REPLACE TABLE pay AS SELECT * FROM pay")
    assert attempt(cluster, "SELECT * FROM fees", ada) is None
