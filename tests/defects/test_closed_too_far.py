"""Readers keep what was shared with them. Each test first checks the same steps with the trigger left out."""

import pytest
from test_clients_and_rights import ONE, attempt, run, user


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


@pytest.mark.parametrize(
    ("query", "reads_it"),
    [
        ("SELECT x.id, y.note FROM a x JOIN b y ON x.id = y.id", False),
        ("SELECT id, spare AS note FROM a ORDER BY note", False),
        ("SELECT x.id, x.note FROM a x JOIN b y ON x.id = y.id", True),
        ("SELECT a.id, b.note FROM a b JOIN b a ON a.id = b.id", True),
        ("SELECT * FROM (SELECT * FROM a) b", True),
        ("SELECT j.note FROM (a JOIN (SELECT id AS other FROM b) c ON id = other) j", True),
        ("SELECT r FROM a AS x (p, q, r)", True),
        ("SELECT a.id FROM a JOIN b USING (note)", True),
        ("SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.id = a.note)", True),
        ("WITH w AS (SELECT id, note AS n FROM a) SELECT id FROM w WHERE n > 0", True),
    ],
)
def test_a_view_stops_sharing_only_over_a_column_that_it_reads(shared_by_views, query, reads_it):
    cluster, ada = shared_by_views
    cluster.sql("DROP VIEW IF EXISTS v")
    cluster.sql("CREATE OR REPLACE TABLE a AS SELECT 1 AS id, 2 AS spare, 3 AS note")
    cluster.sql(f"CREATE VIEW v AS {query}")
    assert attempt(cluster, "SELECT * FROM v", ada) is not None
    cluster.sql("ALTER TABLE a DROP COLUMN note, ADD COLUMN note BIGINT DEFAULT 1")
    assert (attempt(cluster, "SELECT * FROM v", ada) is None) == reads_it


@pytest.fixture(scope="module")
def shared_by_views(module_up):
    cluster = module_up(ONE)
    run(cluster, "CREATE TABLE b AS SELECT 1 AS id, 5 AS note", "REVOKE SELECT ON a, b FROM PUBLIC")
    return cluster, user(cluster, "ada")


def test_KE08_only_a_models_own_last_build_does_not_close_its_restore(up):
    cluster = up(ONE)
    ada, backup = user(cluster, "ada"), cluster.folder / "backup"
    for model, aside in ("fees", "other__dbt_backup"), ("payroll", "pay__dbt_backup"):
        cluster.sql(f"CREATE TABLE {model} AS SELECT 9000 AS amount")
        cluster.run("backup", backup)
        run(cluster, f"ALTER TABLE {model} RENAME TO {aside}", f"REVOKE SELECT ON {aside} FROM PUBLIC")
        cluster.sql(f"DROP TABLE {aside}")
        cluster.run("restore", backup, model)
        assert attempt(cluster, f"SELECT * FROM {model}", ada) is None, model
