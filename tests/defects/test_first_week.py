"""A pricing analyst's first week, and the operator's beside it."""

import os
import re
import subprocess
import sys

import openpyxl
import pandas
import pytest
import sqlalchemy
from harness import ROOT, Refused, eventually

ONE = "--workers 1 --copies 1"


def write(cluster, name, *lines):
    file = cluster.folder / name
    file.write_text("\n".join(lines) + "\n")
    return file


def workbook(cluster, *rows):
    book = openpyxl.Workbook()
    for row in rows:
        book.active.append(row)
    book.save(cluster.folder / "bid.xlsx")
    return cluster.folder / "bid.xlsx"


def attempt(cluster, sql, token=None):
    """The rows, or None if the statement is refused."""
    try:
        update = cluster.last(sql, token=token)
    except Refused:
        return None
    return update["rows"] if update["state"] == "exact" else None


def user(cluster, name, role="reader"):
    token = cluster.issue(name, role)
    eventually(lambda: attempt(cluster, "SELECT 1", token))
    return token


def freight(cluster):
    cluster.load("lanes", "SELECT i AS lane_id, 100 + 7 * i AS miles FROM range(20) t(i)")
    cluster.load("tariffs", "SELECT i AS tariff_id, (10 + i)::DECIMAL(10, 2) AS fee FROM range(7) t(i)")
    cluster.load(
        "events",
        """SELECT i % 20 AS lane_id, i % 7 AS tariff_id, TIMESTAMP '2026-01-01' + to_days((i % 365)::INT) AS event_time,
           (900 + i % 211)::DECIMAL(12, 2) AS revenue, (800 + i % 97)::DECIMAL(12, 2) AS cost FROM range(3000) t(i)""",
    )


# Faults


def test_JU01_a_restore_as_a_private_table_does_not_publish_later_private_loads(up, tmp_path):
    cluster = up(ONE)
    ada, bob = user(cluster, "ada", "loader"), user(cluster, "bob")
    cluster.run("load", "rates", write(cluster, "rates.csv", "lane,rate", "1,100"))
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "rates", "--as", "private.bid", check=False)
    cluster.run("load", "private.bid", write(cluster, "secret.csv", "lane,rate", "2,777"), token=ada)
    assert not attempt(cluster, 'SELECT rate FROM "private.bid" WHERE lane = 2', bob), "Bob reads Ada's private load"
    assert cluster.sql("SELECT rate FROM private.bid", token=ada) == [[777]]


def test_JU02_an_admins_copy_of_an_analysts_private_bid_is_not_open_to_all(up):
    cluster = up(ONE)
    ada, bob = user(cluster, "ada"), user(cluster, "bob")
    cluster.sql("CREATE TABLE private.bid AS SELECT 777 AS rate", token=ada)
    cluster.sql("CREATE TABLE closed AS SELECT 777 AS rate")
    cluster.sql("REVOKE SELECT ON closed FROM PUBLIC")
    attempt(cluster, "CREATE TABLE priced AS SELECT * FROM " + '"private:ada".bid')
    assert attempt(cluster, "SELECT * FROM priced", bob) is None


@pytest.mark.parametrize("how", ["restore", "truncate"])
def test_JU03_a_load_does_not_say_that_rows_are_in_a_table_that_lacks_them(up, how):
    cluster = up(ONE)
    cluster.run("load", "t", write(cluster, "1.csv", "id,fee", "1,10"), "--load-id", "night-1")
    last_night = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    job = ("load", "t", write(cluster, "2.csv", "id,fee", "2,20"), "--load-id", "night-2")
    cluster.run(*job)
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {last_night}" if how == "restore" else "TRUNCATE t")
    again = cluster.run(*job, check=False)
    is_there = cluster.sql("SELECT COUNT(*) FROM t WHERE id = 2") == [[1]]
    assert is_there or again.returncode != 0, again.stdout + again.stderr


@pytest.mark.parametrize("change", ["update", "insert"])
def test_JU04_rates_that_fill_a_bids_empty_column_do_not_become_texts(up, change):
    cluster = up(ONE)
    empty = None
    cluster.run("load", "private.bid", workbook(cluster, ["lane", "target", "rate"], [1, 950, empty], [2, 4200, empty]))
    fill = {
        "update": "UPDATE private.bid SET rate = target",
        "insert": "INSERT INTO private.bid VALUES (3, 0, 950), (4, 0, 4200)",
    }
    if attempt(cluster, fill[change]) is not None:
        assert float(cluster.sql("SELECT MAX(rate) FROM private.bid")[0][0]) == 4200


def test_JU05_the_advice_for_a_file_of_late_costs_does_not_erase_the_other_columns(up):
    cluster = up(ONE)
    events = write(cluster, "events.csv", "id,lane,revenue,cost", "1,7,1000,800", "2,8,1500,1100")
    cluster.run("load", "events", events, "--primary-key", "id")
    late = write(cluster, "late.csv", "id,cost", "1,825")
    said = cluster.run("load", "events", late, "--upsert", check=False).stderr
    if "--merge-schema" in said and not re.search("erase|overwrit|replace|lose|wipe", said):
        cluster.run("load", "events", late, "--upsert", "--merge-schema", check=False)
    assert cluster.sql("SELECT lane, revenue FROM events WHERE id = 1") == [[7, 1000]], said


def skewed(cluster):
    """Twenty large lanes, and 20,000 of one event each."""
    cluster.load(
        "events",
        """SELECT CASE WHEN i % 100 = 0 THEN 100 + i ELSE hash(i) % 20 END::BIGINT AS lane_id,
           (900 + hash(i, 1) % 200)::BIGINT AS revenue FROM range(2000000) t(i)""",
    )
    return "SELECT lane_id, AVG(revenue) AS rate FROM events GROUP BY 1"


def test_JU06_an_estimate_as_csv_says_that_it_lacks_groups(up):
    cluster = up(ONE)
    sql = skewed(cluster)
    done = cluster.run("query", sql, "--format", "csv", "--seed", 1, "--until", "5%", "--max-step", 0.02)
    lanes = len(done.stdout.splitlines()) - 1
    assert lanes == 20020 or re.search("missing|lack|not been (met|seen)|unseen", done.stderr), (lanes, done.stderr)


def test_JU07_the_columns_of_a_csv_do_not_depend_on_where_the_query_stopped(up):
    cluster = up(ONE)
    skewed(cluster)
    sql = "SELECT AVG(revenue) AS rate, SUM(revenue) AS total FROM events"

    def header(until):
        return cluster.run("query", sql, "--format", "csv", "--until", until, "--max-step", 0.1).stdout.splitlines()[0]

    assert header("5%") == header("0.0000001%")


def test_JU08_the_tutorials_bid_can_be_priced_twice(up, tmp_path):
    cluster = up(ONE)
    cluster.load("events", "SELECT i % 300 AS lane_id, 900 + i % 211 AS revenue FROM range(30000) t(i)")
    page = (ROOT / "docs/tutorial.md").read_text()
    code = re.search(r"## Price a bid.*?```python\n(.*?)```", page, re.DOTALL).group(1)
    variables = {"BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token, "PYTHONPATH": str(ROOT / "python")}
    for _ in range(2):
        subprocess.run([sys.executable, "-c", code], env={**os.environ, **variables}, cwd=tmp_path, check=True)
    assert cluster.sql("SELECT COUNT(*) FROM private.bid") == [[200]]


def test_JU09_the_name_that_an_error_suggests_works(up):
    cluster = up(ONE)
    name = "Bid2027"
    cluster.run("load", name, write(cluster, "bid.csv", "lane,rate", "1,100"))
    done = cluster.run("query", f"SELECT COUNT(*) FROM {name}", "--format", "csv", check=False)
    if done.returncode:
        suggested = re.search(r"did you mean (.*?)\?", done.stderr).group(1)
        assert attempt(cluster, f"SELECT COUNT(*) FROM {suggested}") == [[1]], done.stderr


# Ordinary requests that are refused


@pytest.mark.xfail(reason="JU10")
def test_JU10_a_spreadsheets_column_is_found_by_its_name(up):
    cluster = up(ONE)
    cluster.run("load", "private.bid", workbook(cluster, ["Lane", "Equipment"], [1, "van"]))
    assert cluster.sql("SELECT Equipment FROM private.bid") == [["van"]]


def test_JU11_a_lane_is_filtered_after_two_joins_with_using(up):
    cluster = up(ONE)
    freight(cluster)
    joins = "events JOIN tariffs USING (tariff_id) JOIN lanes USING (lane_id)"
    cluster.check(f"SELECT SUM(revenue - cost - fee) FROM {joins} WHERE lane_id = 5")


def test_JU12_an_interval_may_be_a_quarter(up):
    cluster = up(ONE)
    freight(cluster)
    start = "date_trunc('quarter', DATE '2026-11-15') - INTERVAL '1 quarter'"
    cluster.check(f"SELECT SUM(revenue - cost) FROM events WHERE event_time >= {start}")


def test_JU13_two_quarters_are_compared_by_a_full_join_with_using(up):
    cluster = up(ONE)
    freight(cluster)
    quarter = "(SELECT lane_id, SUM(revenue - cost) AS margin FROM events WHERE quarter(event_time) = {} GROUP BY 1)"
    join = "FULL JOIN"
    cluster.check(
        f"SELECT lane_id, a.margin, b.margin FROM {quarter.format(3)} a {join} {quarter.format(4)} b USING (lane_id)"
    )


@pytest.mark.xfail(reason="JU14")
def test_JU14_a_ratio_is_rounded_as_in_postgresql(up):
    cluster = up(ONE)
    freight(cluster)
    ratio = "(SUM(revenue - cost) / SUM(revenue))"
    [[got]] = cluster.sql(f"SELECT ROUND({ratio}::NUMERIC, 4) FROM events")
    assert float(got) == cluster.duckdb.execute(f"SELECT ROUND({ratio}, 4) FROM events").fetchone()[0]


def test_JU15_to_date_reads_the_pattern_that_to_char_writes(up):
    cluster = up(ONE)
    assert cluster.sql("SELECT to_char(DATE '2026-03-04', 'MM/DD/YYYY')") == [["03/04/2026"]]
    date = "to_date('03/04/2026', 'MM/DD/YYYY')"
    assert cluster.sql(f"SELECT {date}") == [["2026-03-04"]]


@pytest.mark.xfail(reason="JU16")
def test_JU16_pandas_writes_a_new_table_with_to_sql(up):
    cluster = up(ONE)
    address = cluster.urls[0].removeprefix("http://")
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://ada:{cluster.token}@{address}/ballpark")
    try:
        pandas.DataFrame({"lane": [1, 2], "rate": [1234.5, 900.0]}).to_sql("rates", engine, index=False)
    finally:
        engine.dispose()
    assert cluster.sql("SELECT SUM(rate) FROM rates") == [[2134.5]]


@pytest.mark.parametrize("name", ['"private:ada".bid', "public.rates"])
def test_JU17_a_table_is_restored_by_the_name_that_sql_has_for_it(up, tmp_path, name):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE private.bid AS SELECT 1 AS lane", token=user(cluster, "ada"))
    cluster.sql("CREATE TABLE rates AS SELECT 1 AS lane")
    assert cluster.sql(f"SELECT lane FROM {name}") == [[1]]
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", name, "--as", "last_night")
    assert cluster.sql("SELECT lane FROM last_night") == [[1]]


def test_JB05_the_history_calls_a_large_delete_a_delete(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT i AS id FROM range(19990) r(i)")
    cluster.sql("DELETE FROM t WHERE id < 15000")
    cluster.sql("UPDATE t SET id = -id WHERE id < 19000")
    latest = [version[3:] for version in cluster.sql("DESCRIBE HISTORY t")[:2]]
    assert latest == [["update", 4990, 4000], ["delete", 4990, 15000]]
