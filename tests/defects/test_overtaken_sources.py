"""Changes that read what another writer then changes, that are sent again, or that count time in hours."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --coordinators 2 --partitions 4")


def test_KA01_an_upsert_that_reads_its_own_table_loses_no_update(cluster):
    def total_after(change, times=40):
        cluster.sql("CREATE OR REPLACE TABLE totals (id INT PRIMARY KEY, n INT)")
        cluster.sql("INSERT INTO totals VALUES (1, 0)")
        with ThreadPoolExecutor(4) as writers:
            ends = list(writers.map(lambda at: cluster.last(change, url=cluster.urls[at % 2]), range(times)))
        return cluster.sql("SELECT n FROM totals")[0][0], sum(end["state"] == "exact" for end in ends)

    source = "SELECT id, n + 1 AS n FROM totals WHERE id = 1"
    merge = f"MERGE INTO totals t USING ({source}) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET n = s.n"
    assert total_after(merge) == (40, 40)
    assert total_after(f"INSERT INTO totals {source} ON CONFLICT (id) DO UPDATE SET n = excluded.n") == (40, 40)


def test_KA02_a_retention_in_hours_keeps_every_row_within_it(cluster):
    def rows_kept(hours):
        table, at = f"hours_{hours}", "TIMESTAMP '2025-03-31' - INTERVAL '1 hour' * i AS at"
        cluster.sql(f"CREATE TABLE {table} WITH (time_column = at) AS SELECT {at} FROM generate_series(0, 199) g(i)")
        cluster.sql(f"ALTER TABLE {table} SET (retention = '{hours} hours')")
        eventually(lambda: cluster.sql(f"SELECT COUNT(*) FROM {table}") != [[200]])
        return cluster.sql(f"SELECT COUNT(*) FROM {table}")[0][0]

    assert rows_kept(48) == 49
    assert rows_kept(47) >= 48


def test_KA03_load_ids_stay_used_after_a_restore_across_a_replacement(cluster, tmp_path):
    (file := tmp_path / "two.csv").write_text("x\n2\n")

    def rows_after(table, change):
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1::BIGINT AS x")
        version = cluster.last(f"SELECT * FROM {table}")["snapshot"]
        cluster.sql(change)
        cluster.run("load", table, file, "--load-id", "second")
        cluster.sql(f"RESTORE TABLE {table} TO VERSION AS OF {version}")
        cluster.run("load", table, file, "--load-id", "second", check=False)
        return cluster.sql(f"SELECT * FROM {table} ORDER BY x")

    assert rows_after("updated", "UPDATE updated SET x = 7") == [[1]]
    assert rows_after("replaced", "CREATE OR REPLACE TABLE replaced AS SELECT 7::BIGINT AS x") == [[1]]


def test_KA04_a_drop_that_is_sent_again_spares_a_new_table(cluster):
    def rows_after(table, change):
        cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS x")
        cluster.sql(change, statement_id="once")
        cluster.sql(f"CREATE TABLE IF NOT EXISTS {table} (x INT)")
        cluster.sql(f"INSERT INTO {table} VALUES (2)")
        cluster.last(change, statement_id="once")
        return cluster.sql(f"SELECT * FROM {table}")

    assert rows_after("truncated", "TRUNCATE truncated") == [[2]]
    assert rows_after("dropped", "DROP TABLE dropped") == [[2]]


@pytest.mark.parametrize(
    ("change", "meanwhile"),
    [
        ("CREATE TABLE {t}_copy AS SELECT * FROM {t}", "SELECT 1"),
        ("UPDATE {t} SET n = n + 1", "ALTER TABLE {t} RENAME COLUMN n TO m"),
        (
            "INSERT INTO {t} SELECT id, 1 FROM {t}_source ON CONFLICT (id) DO UPDATE SET n = {t}.n + 1",
            "INSERT INTO {t}_source VALUES (1)",
        ),
    ],
    ids=["create", "update", "upsert"],
)
def test_KA05_a_statement_that_took_effect_is_acknowledged_again(cluster, change, meanwhile):
    table = "again_" + change.split()[0].lower()
    cluster.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, n INT)")
    cluster.sql(f"CREATE TABLE {table}_source AS SELECT 1 AS id")
    for _ in range(2):
        cluster.sql(f"INSERT INTO {table} VALUES (1, 0)", statement_id="control")
    first = cluster.sql(change.format(t=table), statement_id="once")
    cluster.sql(meanwhile.format(t=table))
    assert cluster.sql(change.format(t=table), statement_id="once") == first


def test_KA06_an_upserts_files_count_in_the_order_of_their_names(cluster, tmp_path):
    (first := tmp_path / "a.csv").write_text("id,n\n1,1\n")
    (last := tmp_path / "b.csv").write_text("id,n\n1,2\n")
    for table, files in [("sorted_files", [first, last]), ("unsorted_files", [last, first])]:
        cluster.run("load", table, *files, "--primary-key", "id", "--upsert")
        assert cluster.sql(f"SELECT n FROM {table}") == [[2]]
