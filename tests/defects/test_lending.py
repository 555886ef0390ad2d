"""What a view or a copy of a closed table shows, once grants and columns change (N06 to N09)."""

import pytest
from harness import Refused

SECRET = 7654321


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 1")


def run(cluster, *statements, token=None):
    for statement in statements:
        cluster.sql(statement, token=token)


def make_payroll(cluster, name, readers=None):
    cluster.sql(f"CREATE TABLE {name} AS SELECT * FROM (VALUES ('sales', 1000), ('board', {SECRET})) t (dept, pay)")
    cluster.sql(f"REVOKE SELECT ON {name} FROM PUBLIC")
    if readers:
        cluster.sql(f"GRANT SELECT ON {name} TO {readers}")


def assert_refused(cluster, sql, token, reason="forbidden"):
    with pytest.raises(Refused, match=reason):
        cluster.sql(sql, token=token)


def loader_in(cluster, name, group):
    flags = ["--role", "loader", "--group", group, "--file", cluster.dir / "credentials/tokens"]
    return cluster.run("token", name, *flags).stdout.strip()


@pytest.mark.parametrize("grantee", ["public", "lee", "hr"])
def test_N06_a_loaders_view_lends_a_table_only_while_its_author_may_read_it(cluster, grantee):
    table, lee, reader = f"lent_{grantee}", loader_in(cluster, "lee", "hr"), cluster.tokens["reader"]
    make_payroll(cluster, table, grantee)
    cluster.sql(f"CREATE VIEW near_{table} AS SELECT pay FROM {table}", token=lee)
    cluster.sql(f"CREATE VIEW far_{table} AS SELECT pay FROM near_{table}", token=lee)
    sql = f"SELECT MAX(pay) FROM far_{table}"
    assert cluster.sql(sql, token=reader) == [[SECRET]]
    cluster.sql(f"REVOKE SELECT ON {table} FROM {grantee}")
    cluster.sql(f"CREATE TABLE copy_{table} AS SELECT * FROM far_{table}")
    for token in (lee, reader):
        assert_refused(cluster, sql, token)
        assert_refused(cluster, f"SELECT * FROM copy_{table}", token)
    cluster.sql(f"GRANT SELECT ON {table} TO lee")
    assert cluster.sql(sql, token=reader) == [[SECRET]]


def test_N06_an_author_who_has_left_a_group_gains_nothing_by_their_view(cluster):
    make_payroll(cluster, "left_behind", "hr")
    forged = '\n-- origin {"columns": {}, "is_inferred": false, "grantees": ["hr", "board"]}'
    cluster.sql(f"CREATE VIEW kept AS SELECT pay FROM left_behind {forged}", token=loader_in(cluster, "max", "hr"))
    assert_refused(cluster, "SELECT * FROM kept", cluster.issue("max", "loader"))
    run(cluster, "GRANT SELECT ON left_behind TO board", "REVOKE SELECT ON left_behind FROM hr")
    assert_refused(cluster, "SELECT * FROM kept", cluster.tokens["reader"])


def test_N07_a_copy_is_read_only_by_those_who_may_read_all_its_sources(cluster):
    ann, bob, reader = cluster.issue("ann"), cluster.issue("bob"), cluster.tokens["reader"]
    make_payroll(cluster, "wages", "ann, bob")
    make_payroll(cluster, "bonuses", "ann")
    made = cluster.last("CREATE TABLE scratch WITH (shard_key = dept) AS SELECT * FROM wages")
    assert "GRANT" in made["notice"]
    assert_refused(cluster, "SELECT * FROM scratch", reader)
    assert cluster.sql("SELECT MAX(pay) FROM scratch", token=bob) == [[SECRET]]

    run(cluster, "DROP TABLE scratch", "CREATE TABLE scratch AS SELECT * FROM wages UNION SELECT * FROM bonuses")
    assert_refused(cluster, "SELECT * FROM scratch", bob)
    assert cluster.sql("SELECT MAX(pay) FROM scratch", token=ann) == [[SECRET]]

    run(cluster, "CREATE VIEW depts AS SELECT dept FROM wages", "CREATE TABLE open_copy AS SELECT * FROM depts")
    assert cluster.sql("SELECT COUNT(*) FROM open_copy", token=reader) == [[2]]


def test_N07_a_loader_copies_a_closed_table_only_to_a_name_that_is_as_closed(cluster):
    loader, copy = cluster.tokens["loader"], "CREATE TABLE theirs AS SELECT * FROM entrusted"
    make_payroll(cluster, "entrusted", "loader")
    assert_refused(cluster, copy, loader)
    run(cluster, "REVOKE SELECT ON theirs FROM PUBLIC", "GRANT SELECT ON theirs TO loader")
    cluster.sql(copy, token=loader)


@pytest.mark.parametrize("relation", ["twice", "ALL TABLES"])
def test_N08_a_revoke_is_refused_if_it_leaves_another_spelling(cluster, relation):
    run(cluster, "CREATE TABLE IF NOT EXISTS twice (pay INT)", "REVOKE SELECT ON twice FROM PUBLIC")
    cluster.sql('GRANT SELECT ON twice TO ada, "user:ada"')
    for spelling in ("ada", '"user:ada"'):
        assert_refused(cluster, f"REVOKE SELECT ON {relation} FROM {spelling}", None, "name that one too")
    cluster.sql(f'REVOKE SELECT ON {relation} FROM ada, "user:ada"')
    assert_refused(cluster, "SELECT * FROM twice", cluster.issue("ada"))


ADDED = ["ALTER TABLE {t} ADD COLUMN bonus BIGINT", "UPDATE {t} SET bonus = pay"]
RENAMED = ["ALTER TABLE {t} RENAME COLUMN pay TO old_pay", "ALTER TABLE {t} ADD COLUMN pay BIGINT"]
STARS = {
    "added": ("SELECT * EXCLUDE (pay) FROM {t}", ADDED),
    "renamed": ("SELECT * EXCLUDE (pay) FROM {t}", RENAMED),
    "nested": ("WITH c AS (SELECT p.* EXCLUDE (pay) FROM {t} p WHERE pay > 0) SELECT * FROM c", ADDED),
    "replaced": ("SELECT * FROM {t}_inner", ["CREATE OR REPLACE VIEW {t}_inner AS SELECT * FROM {t}"]),
}


@pytest.mark.parametrize("table", STARS)
def test_N09_a_views_star_keeps_the_columns_that_it_was_made_with(cluster, table):
    (select, changes), reader = STARS[table], cluster.tokens["reader"]
    make_payroll(cluster, table)
    create = f"CREATE OR REPLACE VIEW {table}_view AS {select.format(t=table)}"
    run(cluster, f"CREATE VIEW {table}_inner AS SELECT dept FROM {table}", create)
    run(cluster, *(change.format(t=table) for change in changes))
    assert cluster.sql(f"SELECT * FROM {table}_view ORDER BY 1", token=reader) == [["board"], ["sales"]]
    assert_refused(cluster, f"SELECT * FROM {table}_view ORDER BY bonus", reader, "unknown_column")
    cluster.sql(create)
    assert str(SECRET) in str(cluster.sql(f"SELECT * FROM {table}_view", token=reader))


def test_N09_a_star_under_in_does_not_go_by_another_column(cluster):
    make_payroll(cluster, "filtered")
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW some_pay AS SELECT pay FROM filtered WHERE dept IN (SELECT * FROM shared)")
    run(cluster, "DROP TABLE shared", "CREATE TABLE shared AS SELECT 'board' AS withheld")
    assert_refused(cluster, "SELECT * FROM some_pay", cluster.tokens["reader"], "unknown_column")


def test_a_restart_and_a_restore_keep_a_views_columns_and_whose_grants_it_goes_by(up):
    old, new = up("--workers 1"), up("--workers 1")
    make_payroll(old, "payroll", "hr")
    old.sql("CREATE VIEW v AS SELECT * EXCLUDE (pay) FROM payroll", token=loader_in(old, "lee", "hr"))
    run(old, *(change.format(t="payroll") for change in ADDED))
    old.manage("down")
    old.manage("up")
    old.run("backup", old.folder / "backup")
    new.run("restore", old.folder / "backup")
    for cluster in (old, new):
        assert cluster.sql("SELECT * FROM v ORDER BY 1", token=cluster.tokens["reader"]) == [["board"], ["sales"]]
        cluster.sql("REVOKE SELECT ON payroll FROM hr")
        assert_refused(cluster, "SELECT * FROM v", cluster.tokens["reader"])
