"""Feeds, earlier versions and statements that are sent again. Each test has a control among its cases."""

import json
import time
from contextlib import suppress

import psycopg
import pytest
from harness import Refused, eventually

SMALL = "--workers 2 --partitions 4"


def feed(cluster, name, *changes):
    """One load of changes, each as `id,version,op`. Returns the snapshot of a query just after it."""
    file = cluster.folder / f"{name}.csv"
    file.write_text("\n".join(["id,version,op", *changes, ""]))
    flags = "--primary-key id --version-column version --operation-column op"
    cluster.run("load", "rates", file, "--load-id", name, *flags.split())
    return cluster.last("SELECT COUNT(*) FROM rates")["snapshot"]


def rates(cluster):
    return cluster.sql("SELECT id, version FROM rates ORDER BY id")


def error_of(cluster, sql, **fields):
    try:
        return cluster.last(sql, **fields).get("error")
    except Refused as refusal:
        return json.loads(refusal.body)["error"]


def connect(cluster, zone):
    port, options = int(cluster.urls[0].rsplit(":", 1)[1]), f"-c TimeZone={zone}"
    return psycopg.connect(
        host="127.0.0.1", port=port, user="any", password=cluster.token, options=options, autocommit=True
    )


@pytest.mark.parametrize("mistake", ["1,999,u", "1,999,d", "4,999,u", "control"])
def test_JK01_an_undo_keeps_a_later_change_that_its_load_had_overshadowed(up, mistake):
    cluster, key = up(SMALL), 4 if mistake.startswith("4") else 1
    feed(cluster, "first", "1,5,u", "2,5,u")
    feed(cluster, "mistake", "9,999,u" if mistake == "control" else mistake)
    feed(cluster, "later", f"{key},7,u", "3,7,u")
    before = rates(cluster)
    if cluster.run("undo", "rates", "mistake", check=mistake == "control").returncode:
        assert rates(cluster) == before
    else:
        assert rates(cluster) == sorted(map(list, ({1: 5, 2: 5, 3: 7} | {key: 7}).items()))


@pytest.mark.parametrize("case", ["deletion_came_first", "control"])
def test_JK02_a_restore_keeps_the_deleted_keys_of_its_version(up, case):
    cluster = up(SMALL)
    feed(cluster, "first", "1,5,u", *["2,5,u"] * (case == "control"))
    snapshot = feed(cluster, "deletion", "2,9,d")
    cluster.sql("DELETE FROM rates")
    cluster.sql(f"RESTORE TABLE rates TO VERSION AS OF {snapshot}")
    feed(cluster, "late", "2,7,u")
    assert rates(cluster) == [[1, 5]]


@pytest.mark.parametrize("case", ["counts_twice", "wipes_a_later_load", "control"])
def test_JK03_a_replacement_that_is_sent_again_under_its_id_counts_once(up, case):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE fees AS SELECT 1 AS id, 100 AS fee")
    sql = {
        "counts_twice": "CREATE OR REPLACE TABLE fees AS SELECT id, fee + 10 AS fee FROM fees",
        "wipes_a_later_load": "CREATE OR REPLACE TABLE fees AS SELECT 1 AS id, 110 AS fee",
        "control": "UPDATE fees SET fee = fee + 10",
    }[case]
    fee = 100 if error_of(cluster, sql, statement_id="raise") else 110
    cluster.sql("INSERT INTO fees VALUES (2, 50)")
    error_of(cluster, sql, statement_id="raise")
    assert cluster.sql("SELECT id, fee FROM fees ORDER BY id") == [[1, fee], [2, 50]]


@pytest.mark.parametrize(
    "rows",
    ["VALUES (1, now())", "SELECT COUNT(*), NULL FROM orders", "VALUES (1, NULL)"],
    ids=["now", "a_source", "control"],
)
def test_JK04_an_insert_that_is_sent_again_under_its_id_is_acknowledged(up, rows):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.sql("CREATE TABLE log (n BIGINT, at TIMESTAMPTZ)")
    cluster.sql(f"INSERT INTO log {rows}", statement_id="entry")
    cluster.sql("INSERT INTO orders VALUES (2)")
    assert not error_of(cluster, f"INSERT INTO log {rows}", statement_id="entry")
    assert cluster.sql("SELECT n FROM log") == [[1]]


@pytest.mark.parametrize("zone", ["Europe/Oslo", "America/Chicago", "UTC"], ids=["east", "west", "control"])
def test_JK05_a_time_from_the_history_names_its_version_in_any_session(up, zone):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE fees AS SELECT 100 AS fee")
    cluster.sql("UPDATE fees SET fee = 110")
    with connect(cluster, zone) as link:
        made, found = min(row[1] for row in link.execute("DESCRIBE HISTORY fees")), None
        with suppress(psycopg.Error):
            found = link.execute(f"SELECT fee FROM fees AT (TIMESTAMP => '{made}')").fetchall()
    assert found == [(100,)]


@pytest.mark.slow
def test_JK05_a_restore_to_a_time_from_the_history_is_of_no_other_version(up):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE fees AS SELECT 100 AS fee")
    time.sleep(62)
    cluster.sql("UPDATE fees SET fee = 110")
    cluster.sql("DELETE FROM fees")
    with connect(cluster, "UTC-00:01") as link:
        made = next(row[1] for row in link.execute("DESCRIBE HISTORY fees") if row[3] == "update")
        link.execute(f"RESTORE TABLE fees TO TIMESTAMP AS OF '{made}'")
    assert cluster.sql("SELECT fee FROM fees") == [[110]]


@pytest.mark.parametrize("case", ["lengthened", "ended", "control"])
def test_JK06_a_restore_of_a_replaced_table_keeps_the_retention_that_is_in_force(up, case):
    cluster, count = up(SMALL), "SELECT COUNT(*) FROM days"
    days = "SELECT d::DATE AS day FROM generate_series(DATE '2026-01-01', DATE '2026-06-30', INTERVAL '1 day') AS s(d)"
    cluster.sql(f"CREATE TABLE days WITH (time_column = day) AS {days}")
    whole = cluster.last(count)["snapshot"]
    cluster.sql("ALTER TABLE days SET (retention = '7 days')")
    eventually(lambda: cluster.sql(count) == [[8]])
    if case != "control":
        cluster.sql("CREATE OR REPLACE TABLE days WITH (time_column = day) AS SELECT * FROM days")
    cluster.sql("ALTER TABLE days SET (retention = {})".format("NULL" if case == "ended" else "'7 years'"))
    cluster.sql(f"RESTORE TABLE days TO VERSION AS OF {whole}")
    time.sleep(12)
    assert cluster.sql(count) == [[181]]
    assert "7 days" not in str(cluster.sql("DESCRIBE days")).split("max_gap")[0]


@pytest.mark.parametrize("ranked", ["RANK() OVER (ORDER BY AVG(price))", "SUM(price)"], ids=["rank", "control"])
def test_JK07_a_stop_waits_for_a_rank_that_it_is_told_to_judge(up, ranked):
    cluster = up(SMALL)
    cluster.load("loads", "SELECT i % 30 AS lane, (100 + hash(i) % 1000)::BIGINT AS price FROM range(2000000) t(i)")
    sql = f"SELECT lane, {ranked} AS place, AVG(price) AS price FROM loads GROUP BY 1"
    with suppress(Refused):
        last = cluster.last(sql, until=0.02, largest="all", columns=["place", "price"], max_step=0.05)
        cells = [cell for row in last["rows"] for cell in row if isinstance(cell, dict)]
        assert not [it for it in cells if it["high"] - it["low"] > 0.0401 * it["value"]]


@pytest.mark.parametrize("later", ["8,7,d", "9,7,d"], ids=["deleted_again", "control"])
def test_JK08_an_undo_that_is_refused_has_changed_nothing(up, later):
    cluster = up(SMALL)
    feed(cluster, "first", "3,5,u")
    feed(cluster, "mistake", "1,999,d", "8,6,d", "7,999,u")
    feed(cluster, "later", later)
    if cluster.run("undo", "rates", "mistake", check=False).returncode:
        assert rates(cluster) == [[3, 5], [7, 999]]
    else:
        feed(cluster, "new", "1,8,u")
        assert rates(cluster) == [[1, 8], [3, 5]]
