"""Statements that change rows and columns, and views. Each is also given to DuckDB, and the tables are then compared."""

import json
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import duckdb
import psycopg
import pytest
from conftest import eventually


def events(start, end):
    return f"""SELECT i AS id, NULLIF(i % 5000, 7) AS k, (i % 1000 / 8)::DECIMAL(12, 2) AS amount, 'n' || i % 9 AS note,
               IF(i % 100003 = 5, NULL, DATE '2025-01-01' + (i // 1000)::INTEGER) AS day FROM range({start}, {end}) r(i)"""


class Twins:
    """One table, in both engines."""

    def __init__(self, cluster, name, folder):
        self.cluster, self.name, self.folder, self.duckdb = cluster, name, folder, duckdb.connect()

    def load(self, select, *flags):
        file = self.folder / "rows.parquet"
        self.duckdb.execute(f"COPY ({select}) TO '{file}'")
        self.cluster.run("load", self.name, file, *flags)
        self.duckdb.execute(f"CREATE TABLE IF NOT EXISTS {self.name} AS FROM '{file}' LIMIT 0")
        self.duckdb.execute(f"INSERT INTO {self.name} FROM '{file}'")

    def change(self, sql):
        sql = sql.replace("$t", self.name)
        [[said]], counted = self.cluster.sql(sql), self.duckdb.execute(sql).fetchall()
        assert not counted or f" {counted[0][0]} row" in said

    def compare(self, table=None):
        table, file = table or self.name, self.folder / "held.parquet"
        self.cluster.run("export", table, file)
        ours, theirs = f"FROM '{file}'", f"FROM {table}"
        assert self.duckdb.sql(ours).columns == self.duckdb.sql(theirs).columns
        assert not self.duckdb.execute(f"({ours} EXCEPT ALL {theirs}) UNION ALL ({theirs} EXCEPT ALL {ours})").fetchall()

    def check(self, sql):
        sql = sql.replace("$t", self.name)
        assert self.cluster.sql(sql) == list(map(list, self.duckdb.execute(sql).fetchall()))


@pytest.fixture
def twins(cluster, table, tmp_path):
    twins = Twins(cluster, table, tmp_path)
    twins.load(events(0, 400_000), "--shard-key", "k", "--time-column", "day")
    twins.load(events(400_000, 400_100))
    return twins


def test_rows_are_deleted_updated_and_inserted_as_in_duckdb(twins):
    for sql in [
        "DELETE FROM $t WHERE k = 12 OR k IS NULL AND id % 2 = 0",
        "DELETE FROM $t WHERE day < DATE '2025-02-01'",
        "DELETE FROM $t e WHERE e.day >= '2026-02-05'",
        "DELETE FROM $t WHERE NOT (k <> 3) OR NULL",
        "DELETE FROM $t WHERE id < 0",
        "UPDATE $t SET amount = amount * 1000, note = note || '''s' WHERE id % 1000 = 1",
        "UPDATE $t SET id = -id // (k - 5), day = day + 400 WHERE k <> 5 AND id > 399000",
        "UPDATE $t SET note = NULL",
        "INSERT INTO $t VALUES (-1, 1, 2.345, 'a', '2020-01-01'), (-2, NULL, NULL, NULL, NULL)",
        "INSERT INTO $t (amount, id) SELECT MAX(amount), -3 FROM $t",
        "INSERT INTO $t SELECT * FROM $t WHERE id % 7 = 0",
    ]:
        twins.change(sql)
        twins.compare()
        # Ranges that were out of date would prune these rows away.
        twins.check("SELECT COUNT(*), MAX(id) FROM $t WHERE amount > 130 OR day > DATE '2027-01-01'")
    twins.change("DELETE FROM $t")
    twins.check("SELECT COUNT(*) FROM $t")


def test_intervals_allow_for_outliers_that_a_correction_has_made(twins):
    """Forty rows then hold most of the sum. An honest interval misses 16 times in 100 once in 30,000 runs."""
    twins.change("UPDATE $t SET amount = 1000000 + id WHERE id % 10007 = 1")
    twins.change("DELETE FROM $t WHERE k < 1000 AND amount < 60")
    sql = f"SELECT SUM(amount) FROM {twins.name}"
    truth = float(twins.duckdb.execute(sql).fetchone()[0])

    def first_interval(seed):
        body = json.dumps({"sql": sql, "seed": seed, "max_step": 0.1}).encode()
        headers = {"Authorization": f"Bearer {twins.cluster.token}"}
        with urlopen(Request(f"{twins.cluster.urls[0]}/v1/query", body, headers)) as reply:
            cells = (row[0] for line in reply for row in json.loads(line)["rows"])
            return next(cell for cell in cells if isinstance(cell, dict) and None not in cell.values())

    assert sum(cell["low"] <= truth <= cell["high"] for cell in map(first_interval, range(100))) >= 85


def test_what_cannot_be_done_changes_nothing(twins):
    for sql, words in [
        ("UPDATE $t SET amount = amount * id * id", ""),
        ("DELETE FROM $t WHERE id > 0 AND - -id < 5", "parentheses"),
        ("UPDATE $t SET k = 1, k = 2", "twice"),
        ("DELETE FROM $t WHERE id > avg(id)", ""),
        ("DELETE FROM $t USING sales WHERE sales.id = 1 LIMIT 1", "supported"),
        ("DELETE FROM $t WHERE id > 5 LIMIT 1", "supported"),
        ("DELETE FROM $t WHERE random() < 0.5", "new value"),
        ("DELETE FROM $t WHERE id", "true or false"),
        ("INSERT INTO $t VALUES (1, 2)", "each row has 2"),
        ("DELETE FROM $t WHERE absent = 1", "a table's columns\n"),
        ("INSERT INTO $t (id) VALUES (1) ON CONFLICT (id) DO NOTHING", "primary key"),
        ("ALTER TABLE $t DROP COLUMN k", "shard key"),
        ("ALTER TABLE $t RENAME TO sales", "exists"),
        ("ALTER TABLE $t SET (retention = '18')", "a day or more"),
    ]:
        assert words in twins.cluster.run("query", sql.replace("$t", twins.name), check=False)
    for role, sql in [("loader", "DELETE FROM $t"), ("loader", "ALTER TABLE $t DROP note"), ("reader", "CREATE VIEW v AS SELECT 1")]:
        token = twins.cluster.tokens[role]
        assert "may not" in twins.cluster.run("query", sql.replace("$t", twins.name), check=False, BALLPARK_TOKEN=token)
    twins.compare()


def test_columns_are_added_dropped_and_renamed(twins):
    for sql in ["ADD COLUMN tax DECIMAL(5, 2)", "DROP COLUMN id", "RENAME COLUMN k TO key", "DROP COLUMN note"]:
        twins.change(f"ALTER TABLE $t {sql}")
        twins.compare()
    twins.change("UPDATE $t SET tax = amount / 4 WHERE key < 100 AND amount % 1 = 0")
    twins.load("SELECT 1::BIGINT AS key, 2.5 AS amount, DATE '2030-01-01' AS day, 0.1 AS tax")
    twins.change("ALTER TABLE $t RENAME TO $t_renamed")
    twins.compare(f"{twins.name}_renamed")
    assert ["key", "BIGINT", "shard key"] in twins.cluster.sql(f"DESCRIBE {twins.name}_renamed")


def test_a_join_sees_a_correction_of_the_table_that_it_looks_up(twins, tmp_path):
    kinds = Twins(twins.cluster, f"{twins.name}_kinds", tmp_path)
    kinds.duckdb = twins.duckdb
    kinds.load("SELECT 'n' || i AS note, i AS weight FROM range(9) r(i)")
    for sql in ["UPDATE $t SET weight = 8 - weight", "DELETE FROM $t WHERE weight = 2", "INSERT INTO $t VALUES ('n6', 0)"]:
        twins.check("SELECT weight, COUNT(*), MAX(id) FROM $t JOIN $t_kinds USING (note) GROUP BY 1 ORDER BY 1")
        kinds.change(sql)
    twins.check("SELECT weight, COUNT(*), MAX(id) FROM $t JOIN $t_kinds USING (note) GROUP BY 1 ORDER BY 1")


def test_updates_that_race_with_each_other_and_with_loads_each_take_effect_at_one_instant(cluster, table, tmp_path):
    """Each update adds one to every row. So the rows of one load always agree, and those of the first end at the count."""
    cluster.sql(f"CREATE TABLE {table} AS SELECT id, 0 AS load, 0 AS n FROM sales WHERE id < 300000")

    def update():
        for _ in range(5):
            cluster.sql(f"UPDATE {table} SET n = n + 1 WHERE id >= 0")

    def load():
        for number in range(1, 25):
            cluster.sql(f"INSERT INTO {table} SELECT id, {number}, 0 FROM kinds")

    with ThreadPoolExecutor() as pool:
        racers = [pool.submit(racer) for racer in (update, update, load)]
        while True:
            is_over = all(racer.done() for racer in racers)
            loads = cluster.sql(f"SELECT COUNT(*), MIN(n), MAX(n) FROM {table} GROUP BY load ORDER BY load")
            assert all(rows in (3, 300000) and least == most for rows, least, most in loads)
            assert [n for _, n, _ in loads] == sorted((n for _, n, _ in loads), reverse=True)
            if is_over:
                break
    assert [racer.result() for racer in racers] and loads[0] == [300000, 10, 10] and len(loads) == 25


def test_a_range_is_replaced_in_one_step_and_that_can_be_undone(twins):
    march = "day >= '2025-03-01' AND day < '2025-04-01'"
    twins.duckdb.execute(f"CREATE TABLE before AS FROM {twins.name}; DELETE FROM {twins.name} WHERE {march}")
    twins.load(events(60_000, 60_010), "--replace-where", march, "--load-id", "march")
    twins.cluster.run("load", twins.name, twins.folder / "rows.parquet", "--replace-where", march, "--load-id", "march")
    for other in ([], ["--replace"]):
        command = ["load", twins.name, twins.folder / "rows.parquet", "--load-id", "march", *other]
        assert "another load id" in twins.cluster.run(*command, check=False)
    twins.compare()
    twins.cluster.run("undo", twins.name, "march")
    twins.duckdb.execute(f"CREATE OR REPLACE TABLE {twins.name} AS FROM before")
    twins.compare()


def test_a_load_is_undone_after_compaction_has_mixed_it_with_others(cluster, table, tmp_path):
    twins = Twins(cluster, table, tmp_path)
    for load in range(8):
        twins.load(events(load * 10, load * 10 + 10), "--load-id", str(load))
    segments = lambda: next(it for it in json.loads(cluster.get("/v1/status"))["tables"] if it["name"] == table)["segments"]
    for load in (1, 2):
        eventually(lambda: segments() < 5)
        assert "10 rows" in cluster.run("undo", table, str(load))
        twins.duckdb.execute(f"DELETE FROM {table} WHERE id // 10 = {load}")
        twins.compare()
    assert "no load" in cluster.run("undo", table, "1", check=False)
    twins.load(events(500, 503), "--load-id", "1")
    twins.change("UPDATE $t SET note = 'x' WHERE id = 33")
    assert "corrected since" in cluster.run("undo", table, "3", check=False)
    twins.compare()


def test_retention_counts_back_from_the_newest_row_if_that_is_before_the_clock(twins):
    twins.change("UPDATE $t SET day = day - 3650")
    twins.cluster.sql(f"ALTER TABLE {twins.name} SET (retention = '3 months')")
    twins.duckdb.execute(f"DELETE FROM {twins.name} WHERE day < (SELECT MAX(day) - INTERVAL 3 MONTH FROM {twins.name})")
    eventually(lambda: twins.cluster.sql(f"SELECT COUNT(*) FROM {twins.name}")[0][0] < 400_100)
    twins.compare()


def test_a_view_is_planned_like_its_sql(twins):
    cluster, name = twins.cluster, twins.name
    joined = f"SELECT region, e.amount - s.amount AS margin FROM {name} e JOIN sales s ON e.k = s.id WHERE day > '2025-02-01'"
    cluster.sql(f"CREATE VIEW {name}_margins AS {joined}")
    question = "SELECT region, AVG(margin) FROM {} AS m GROUP BY 1 ORDER BY 1"
    for prefix in ("EXPLAIN ", ""):
        assert cluster.sql(prefix + question.format(f"{name}_margins")) == cluster.sql(prefix + question.format(f"({joined})"))
    assert "exact only" not in str(cluster.sql("EXPLAIN " + question.format(f"{name}_margins")))

    twins.change("CREATE VIEW $t_a (key, rows) AS SELECT k, COUNT(*) FROM $t GROUP BY 1 ORDER BY 1 LIMIT 5 OFFSET 1")
    twins.change("CREATE VIEW $t_b AS SELECT x.key, y.rows FROM $t_a x JOIN $t_a y ON x.key = y.key + 1")
    twins.check("SELECT * FROM $t_b ORDER BY 1")
    twins.check("WITH $t AS (SELECT 1 AS k), $t_b AS (SELECT 2 AS key) SELECT * FROM $t_b JOIN $t_a USING (key)".replace("*", "rows"))
    twins.compare(f"{name}_b")
    assert [row[0] for row in cluster.sql(f"DESCRIBE {name}_b")] == ["key", "rows"]
    assert "itself" in cluster.run("query", f"CREATE OR REPLACE VIEW {name}_a AS SELECT * FROM {name}_b", check=False)
    assert "exists" in cluster.run("query", f"CREATE TABLE {name}_a (n INT)", check=False)
    cluster.sql(f"DROP VIEW {name}_a")
    assert f"in the view {name}_b" in cluster.run("query", f"SELECT * FROM {name}_b", check=False)


def test_create_table_as_takes_a_layout(twins):
    select = "SELECT k, day, SUM(amount) AS total, COUNT(*) AS n FROM $t GROUP BY 1, 2".replace("$t", twins.name)
    daily = f"{twins.name}_daily"
    twins.cluster.sql(f"CREATE TABLE {daily} WITH (shard_key = k, time_column = day) AS {select}")
    twins.duckdb.execute(f"CREATE TABLE {daily} AS {select}")
    assert "exists" in twins.cluster.run("query", f"CREATE TABLE {daily} AS {select}", check=False)
    twins.compare(daily)
    assert [role for *_, role in twins.cluster.sql(f"DESCRIBE {daily}")] == ["shard key", "time column", None, None]


def test_postgres_clients_are_told_how_many_rows_changed(twins):
    cluster = twins.cluster
    with psycopg.connect(host="127.0.0.1", port=cluster.port, user="me", password=cluster.token, autocommit=True) as db:
        assert db.execute(f"UPDATE {twins.name} SET note = %s WHERE id < %s", ["x", 7]).rowcount == 7
        assert db.execute(f"INSERT INTO {twins.name} (id, note) VALUES (%s, 'x')", [-1]).rowcount == 1
        assert db.execute(f"DELETE FROM {twins.name} WHERE note = 'x'").rowcount == 8
        with pytest.raises(psycopg.Error, match="transaction"), db.transaction():
            db.execute(f"DELETE FROM {twins.name}")
