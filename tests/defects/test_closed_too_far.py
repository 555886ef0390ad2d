"""Readers keep what was shared with them. Each test first checks the same steps with the trigger left out."""

import pytest
from test_clients_and_rights import ONE, attempt, run, user


@pytest.mark.xfail(reason="KE07: a reused name is sought among all the view's columns, of whichever table")
def test_KE07_a_view_goes_on_sharing_when_a_column_that_it_never_read_is_made_again(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(
        cluster,
        "CREATE TABLE a AS SELECT 1 AS id, 2 AS spare, 3 AS note",
        "CREATE TABLE b AS SELECT 1 AS id, 5 AS note",
    )
    run(
        cluster,
        "REVOKE SELECT ON a, b FROM PUBLIC",
        "CREATE VIEW v AS SELECT a.id, b.note FROM a JOIN b ON a.id = b.id",
    )
    for column in "spare", "note":
        run(cluster, f"ALTER TABLE a DROP COLUMN {column}", f"ALTER TABLE a ADD COLUMN {column} VARCHAR")
        assert attempt(cluster, "SELECT * FROM v", ada) == [[1, 5]], column


def test_KE08_the_restore_of_a_dbt_model_revokes_no_grant(up):
    cluster = up(ONE)
    ada, backup = user(cluster, "ada"), cluster.folder / "backup"
    cluster.sql("REVOKE SELECT ON ALL TABLES FROM PUBLIC")

    def build(model):
        run(
            cluster,
            f"CREATE TABLE {model}__dbt_tmp AS SELECT 1 AS id",
            f"ALTER TABLE {model} RENAME TO {model}__dbt_backup",
        )
        run(cluster, f"ALTER TABLE {model}__dbt_tmp RENAME TO {model}", f"DROP TABLE {model}__dbt_backup")

    for model, first_reader in ("control", "ada"), ("fees", "bo"):
        run(cluster, f"CREATE TABLE {model} AS SELECT 0 AS id", f"GRANT SELECT ON {model} TO {first_reader}")
        build(model)
        cluster.sql(f"GRANT SELECT ON {model} TO ada")
        cluster.run("backup", backup)
        build(model)
        cluster.sql(f"DROP TABLE {model}")
        cluster.run("restore", backup, model)
        assert attempt(cluster, f"SELECT * FROM {model}", ada) == [[1]], model
