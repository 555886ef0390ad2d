"""Tables in `public` whose own names have a dot, as earlier releases' loads made them."""

from test_clients_and_rights import ONE, attempt, run, user


def test_a_backup_with_both_orders_and_public_dot_orders_is_restored_whole(up):
    cluster, empty = up(ONE), up(ONE)
    run(cluster, 'CREATE TABLE "public.orders" AS SELECT 1 AS id', "CREATE TABLE orders AS SELECT 2 AS id")
    cluster.run("backup", cluster.folder / "backup")
    empty.run("restore", cluster.folder / "backup")
    assert [empty.sql(f'SELECT id FROM "{name}"') for name in ("public.orders", "orders")] == [[[1]], [[2]]]


def test_KE05_an_undrop_opens_no_table_of_a_closed_public_whose_schema_was_made_since(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    cluster.sql("REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM PUBLIC")
    for schema, made in ("control", "other"), ("eu", "eu"):
        name = f'"{schema}.sales"'
        run(cluster, f"CREATE TABLE {name} AS SELECT 9000 AS amount", f"DROP TABLE {name}", f"CREATE SCHEMA {made}")
        attempt(cluster, f"UNDROP TABLE {name}")
        assert attempt(cluster, f"SELECT * FROM {name}", ada) is None, name


def test_KE06_public_dot_orders_is_restored_beside_orders(up):
    cluster = up(ONE)
    run(
        cluster, *(f'CREATE TABLE "{name}" AS SELECT 1 AS id' for name in ("public.control", "public.orders", "orders"))
    )
    cluster.run("backup", cluster.folder / "backup")
    for name in "public.control", "public.orders":
        cluster.sql(f'DROP TABLE "{name}"')
        cluster.run("restore", cluster.folder / "backup", name)
        assert cluster.sql(f'SELECT id FROM "{name}"') == [[1]]
