"""No copy, renaming or restore gives rows another reader, and a name means one table to every command."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from harness import eventually
from test_backups import held_at
from test_clients_and_rights import ONE, address, attempt, postgres, run, user


@pytest.fixture
def cluster(up):
    cluster = up(ONE)
    cluster.ada, cluster.etl = user(cluster, "ada"), user(cluster, "etl", "loader")
    cluster.sql("CREATE TABLE pay AS SELECT 9000 AS amount")
    cluster.run("backup", cluster.folder / "backup")
    return cluster


def reads(cluster, name):
    return attempt(cluster, f"SELECT * FROM {name}", cluster.ada) is not None


def restore(cluster, *words):
    return cluster.run("restore", cluster.folder / "backup", *words, check=False)


def test_a_restore_follows_a_table_that_was_renamed_and_closed_and_says_so(cluster):
    assert "closed" not in restore(cluster, "pay", "--as", "open").stdout and reads(cluster, "open")
    run(cluster, "ALTER TABLE pay RENAME TO wages", "REVOKE SELECT ON wages FROM PUBLIC", "GRANT SELECT ON wages TO hr")
    assert "pay is closed to all but hr, admins" in restore(cluster, "pay").stdout
    assert not reads(cluster, "pay")


def test_a_revoke_during_a_restore_closes_its_copy(cluster):
    words = ["restore", cluster.folder / "backup", "pay", "--as", "monday"]
    with held_at(b"/v1/tables/monday/load", cluster, *words, before=True) as (command, may_go_on):
        cluster.sql("REVOKE SELECT ON pay FROM PUBLIC")
        may_go_on.set()
        assert command.wait(60) == 0
    assert cluster.sql("SELECT * FROM monday") == [[9000]] and not reads(cluster, "monday")


def test_closed_rows_do_not_go_into_somebody_elses_private_table(cluster):
    cluster.sql("CREATE TABLE private.own AS SELECT * FROM pay", token=cluster.ada)
    copies = ['INSERT INTO "private:ada".own SELECT * FROM pay', 'CREATE TABLE "private:ada".more AS SELECT * FROM pay']
    assert attempt(cluster, copies[0])
    cluster.sql("REVOKE SELECT ON pay FROM PUBLIC")
    assert [attempt(cluster, sql) for sql in copies] == [None, None]
    assert "may not read pay" in restore(cluster, "pay", "--as", '"private:ada".more').stderr
    assert restore(cluster, "pay", "--as", "private.mine").returncode == 0


def test_an_admins_copy_of_a_replaced_table_is_closed(cluster):
    then = f"pay AT (VERSION => {cluster.last('SELECT 1')['snapshot']})"
    run(cluster, "UPDATE pay SET amount = 1", f"CREATE TABLE open AS SELECT * FROM {then}")
    run(cluster, "CREATE OR REPLACE TABLE pay AS SELECT 2 AS amount", f"CREATE TABLE closed AS SELECT * FROM {then}")
    assert [reads(cluster, it) for it in ("open", then, "closed")] == [True, False, False]


def test_dbt_builds_a_model_that_has_more_readers_than_its_schema(cluster):
    cluster.sql("CREATE SCHEMA m", token=cluster.etl)
    run(cluster, "REVOKE SELECT ON ALL TABLES IN SCHEMA m FROM PUBLIC", "GRANT SELECT ON ALL TABLES IN SCHEMA m TO etl")
    run(cluster, "CREATE TABLE m.fees AS SELECT 0 AS run", "CREATE TABLE m.secret AS SELECT 0 AS run")
    for change in "GRANT SELECT ON m.fees TO bo, ada", "REVOKE SELECT ON m.fees FROM bo":
        cluster.sql(change)
        for sql in [
            "CREATE TABLE m.fees__dbt_tmp AS SELECT 1 AS run",
            "ALTER TABLE m.fees RENAME TO fees__dbt_backup",
            "ALTER TABLE m.fees__dbt_tmp RENAME TO fees",
            "DROP TABLE m.fees__dbt_backup",
        ]:
            cluster.sql(sql, token=cluster.etl)
        assert reads(cluster, "m.fees")
    assert attempt(cluster, "ALTER TABLE m.secret RENAME TO fees__dbt_tmp", cluster.etl) is None


def test_a_view_shares_no_column_that_a_restore_gives_one_of_its_names(cluster):
    version = cluster.last("SELECT 1")["snapshot"]
    run(cluster, "ALTER TABLE pay RENAME COLUMN amount TO secret", "ALTER TABLE pay ADD COLUMN amount BIGINT")
    run(cluster, "ALTER TABLE pay ADD COLUMN spare BIGINT", "REVOKE SELECT ON pay FROM PUBLIC")
    run(cluster, "CREATE VIEW v AS SELECT amount FROM pay", "ALTER TABLE pay DROP COLUMN spare")
    run(cluster, "ALTER TABLE pay ADD COLUMN spare BIGINT")
    assert reads(cluster, "v")
    cluster.sql(f"RESTORE TABLE pay TO VERSION AS OF {version}")
    assert not reads(cluster, "v")


def test_a_grant_that_would_give_nothing_is_refused(cluster):
    run(cluster, "CREATE SCHEMA s", "GRANT ALL ON SCHEMA s TO ada", "REVOKE ALL ON SCHEMA s FROM ada")
    assert attempt(cluster, "CREATE TABLE s.t (x INT)", cluster.ada) is None
    assert attempt(cluster, "GRANT CREATE ON SCHEMA public TO ada") is None


def test_a_limit_on_a_group_holds_whatever_its_capitals(cluster):
    token = cluster.run(
        "token", "dee", "--group", "Contractors", "--file", cluster.dir / "credentials/tokens"
    ).stdout.strip()
    eventually(lambda: attempt(cluster, "SELECT 1", token))
    cluster.sql("ALTER USER Contractors SET max_queries = 0")
    assert attempt(cluster, "SELECT 1", token) is None and attempt(cluster, "SELECT 1", cluster.ada)


@pytest.mark.parametrize("name", ["public.t", '"public"."t"', "ballpark.public.t"])
def test_a_load_an_export_and_a_restore_read_a_name_as_sql_does(cluster, name, tmp_path):
    cluster.run("export", "public.pay", file := tmp_path / "pay.parquet")
    for flags in [], ["--replace"], []:
        cluster.run("load", name, file, *flags)
    assert cluster.sql(f"SELECT COUNT(*) FROM {name}") == [[2]]
    cluster.run("export", name, tmp_path / "t.parquet")
    cluster.sql("DROP TABLE t")
    assert restore(cluster, "pay", "--as", name).returncode == 0
    assert [row[0] for row in cluster.sql("SHOW TABLES") if row[0] != "query_history"] == ["pay", "t"]


def test_nothing_comes_to_lie_in_a_schema_that_was_dropped(cluster):
    run(cluster, "CREATE SCHEMA s", "CREATE TABLE s.old (x INT)")
    with postgres(cluster) as db, pytest.raises(psycopg.Error, match="schema s has been dropped"):
        db.execute("BEGIN; CREATE TABLE s.new (x INT)")
        cluster.sql("DROP SCHEMA s CASCADE")
        db.execute("COMMIT")
    assert attempt(cluster, 'UNDROP TABLE "s.old"') is None
    run(cluster, "CREATE SCHEMA s", "UNDROP TABLE s.old")


def test_a_reader_with_create_brings_their_own_table_back(cluster):
    run(cluster, "CREATE SCHEMA s", "GRANT CREATE ON SCHEMA s TO ada")
    for sql in "CREATE TABLE s.t AS SELECT 1 AS x", "DROP TABLE s.t", "UNDROP TABLE s.t":
        cluster.sql(sql, token=cluster.ada)
    assert reads(cluster, "s.t")


def test_copies_at_one_moment_do_not_each_take_the_rest_of_a_quota(up):
    cluster = up(f"{ONE} --coordinators 3")
    cluster.load("noise", "SELECT (hash(i) >> 1)::BIGINT AS x FROM range(20000) r(i)")
    cluster.sql("ALTER USER ALL SET private_quota = '250kB'")

    def copy(number):
        with psycopg.connect(address(cluster, coordinator=number % 3), autocommit=True) as db, suppress(psycopg.Error):
            together.wait(60)
            db.execute(f"CREATE TABLE private.t{number} AS SELECT * FROM noise")
            return True
        return False

    together = threading.Barrier(6)
    with ThreadPoolExecutor(6) as pool:
        assert sum(pool.map(copy, range(6))) == 1


def test_a_grant_opens_no_row_that_was_deleted_before_it(cluster):
    cluster.sql("REVOKE SELECT ON pay FROM PUBLIC")
    version = cluster.last("SELECT 1")["snapshot"]
    run(cluster, "DELETE FROM pay WHERE amount > 0", "GRANT SELECT ON pay TO ada")
    assert not attempt(cluster, f"SELECT * FROM pay AT (VERSION => {version})", cluster.ada)
