"""A retention follows its table's ordinary progress unasked, and neither a stray row nor an undone load costs any rows."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Refused, eventually
from test_transactions import postgres

DAYS = "SELECT i AS id, DATE '2020-01-01' + i::INT AS day FROM range({}, {}) t(i)"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --partitions 4")


def ids(cluster, table):
    return [id for (id,) in cluster.sql(f"SELECT id FROM {table} ORDER BY id")]


def jump(cluster, table):
    return next(it.get("jump") for it in json.load(cluster.http("GET", "/v1/status"))["tables"] if it["name"] == table)


def with_retention(cluster, table, kind="DATE"):
    """Days 0 to 29, of which the first is just within the retention."""
    cluster.load(table, f"SELECT id, day::{kind} AS day FROM ({DAYS.format(0, 30)})", "--time-column day")
    cluster.sql(f"ALTER TABLE {table} SET (retention = '29 days')")


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP"])
def test_a_stray_row_expires_nothing_and_can_be_undone(cluster, kind):
    with_retention(cluster, table := f"stray_{kind.lower()}", kind)
    cluster.load(table, f"SELECT 5000::BIGINT AS id, {kind} '2024-02-29' AS day", "--load-id stray")
    assert eventually(lambda: jump(cluster, table)) == {"from": "2020-01-30", "to": "2024-02-29"}
    assert f"ALTER TABLE \"{table}\" SET (newest_day = '2024-02-29')" in cluster.run("status").stdout
    cluster.sql(f"INSERT INTO {table} VALUES (30, '2020-01-31')")
    eventually(lambda: ids(cluster, table) == [*range(1, 31), 5000])
    cluster.run("undo", table, "stray")
    eventually(lambda: not jump(cluster, table))
    assert ids(cluster, table) == [*range(1, 31)]


def test_a_jump_is_held_beyond_the_history_and_a_restart_until_an_admin_confirms_it(up):
    cluster = up("--workers 1 --coordinator-flag=--history-seconds=1")
    cluster.load("t", DAYS.format(-1, 30), "--time-column day")
    cluster.sql("ALTER TABLE t SET (retention = '29 days')")
    eventually(lambda: ids(cluster, "t") == [*range(30)])
    cluster.load("t", DAYS.format(700, 720))
    eventually(lambda: jump(cluster, "t"))
    version = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))
    cluster.manage("down")
    cluster.manage("up")
    cluster.load("t", DAYS.format(-1, 0))
    eventually(lambda: ids(cluster, "t") == [*range(30), *range(700, 720)])
    confirm = f"ALTER TABLE t SET (newest_day = '{jump(cluster, 't')['to']}')"
    with pytest.raises(Refused, match="forbidden"):
        cluster.sql(confirm, token=cluster.tokens["loader"])
    cluster.sql(confirm)
    eventually(lambda: ids(cluster, "t") == [*range(700, 720)] and not jump(cluster, "t"))


def test_a_year_of_days_in_one_load_expires_the_rest_unasked_and_its_undo_brings_them_back(cluster):
    with_retention(cluster, "caught_up")
    cluster.load("caught_up", DAYS.format(30, 400), "--load-id year")
    eventually(lambda: ids(cluster, "caught_up") == [*range(370, 400)])
    cluster.run("undo", "caught_up", "year")
    assert ids(cluster, "caught_up") == [*range(30)]


def test_rows_that_an_undo_brings_back_from_an_expiry_miss_no_correction(cluster):
    with_retention(cluster, "corrected")
    cluster.load("corrected", DAYS.format(34, 35), "--load-id early")
    eventually(lambda: ids(cluster, "corrected") == [*range(5, 30), 34])
    assert cluster.sql("DELETE FROM corrected WHERE id = 2") == [["deleted 0 rows"]]
    cluster.run("undo", "corrected", "early")
    assert ids(cluster, "corrected") == [0, 1, *range(3, 30)]


def test_an_undo_brings_back_no_row_that_would_have_expired_anyway(cluster):
    with_retention(cluster, "anyway")
    cluster.sql("ALTER TABLE anyway SET (retention = NULL)")
    for load_id in ["first", "second"]:
        cluster.load("anyway", DAYS.format(30, 35), f"--load-id {load_id}")
    cluster.sql("ALTER TABLE anyway SET (retention = '29 days')")
    eventually(lambda: ids(cluster, "anyway")[0] == 5)
    cluster.sql("ALTER TABLE anyway SET (retention = NULL)")
    cluster.run("undo", "anyway", "second")
    assert ids(cluster, "anyway") == [*range(5, 35)]


def test_a_stray_row_in_a_tables_first_load_expires_nothing(cluster):
    cluster.load("at_once", f"{DAYS.format(0, 30)} UNION ALL {DAYS.format(900, 901)}", "--time-column day")
    cluster.sql("ALTER TABLE at_once SET (retention = '29 days')")
    eventually(lambda: jump(cluster, "at_once"))
    assert ids(cluster, "at_once") == [*range(30), 900]
    # The jump stays while the rows before it are away.
    cluster.sql("DELETE FROM at_once WHERE id < 900")
    cluster.sql("INSERT INTO at_once VALUES (901, '2023-01-01')")
    eventually(lambda: jump(cluster, "at_once") == {"from": "2020-01-30", "to": "2023-01-01"})


def test_undoing_a_load_that_bridged_a_jump_brings_back_what_was_held(cluster):
    with_retention(cluster, "bridged")
    cluster.load("bridged", DAYS.format(100, 101))
    eventually(lambda: jump(cluster, "bridged"))
    cluster.load("bridged", DAYS.format(30, 100), "--load-id bridge")
    eventually(lambda: ids(cluster, "bridged") == [*range(71, 101)])
    cluster.run("undo", "bridged", "bridge")
    assert jump(cluster, "bridged") and ids(cluster, "bridged") == [*range(30), 100]


def test_rows_that_are_held_are_still_held_after_a_restore(up, tmp_path):
    cluster = up("--workers 1")
    with_retention(cluster, "t")
    cluster.load("t", DAYS.format(700, 710))
    eventually(lambda: jump(cluster, "t"))
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")
    eventually(lambda: jump(cluster, "t"))
    assert ids(cluster, "t") == [*range(30), *range(700, 710)]


def test_a_limit_for_all_users_does_not_stop_the_clusters_own_work(up):
    cluster = up("--workers 1")
    with_retention(cluster, "t")
    cluster.sql("ALTER USER admin SET max_queries = off")
    cluster.sql("ALTER USER ALL SET max_queries = 0")
    cluster.load("t", DAYS.format(20, 31), "--replace-where id>=20")
    eventually(lambda: ids(cluster, "t") == [*range(1, 31)])


@pytest.mark.parametrize(("rows_a_day", "stray_days"), [(1, 3), (1, 20), (100, 200)])
def test_TC03_stray_days_in_a_first_load_expire_no_real_rows(cluster, rows_a_day, stray_days):
    """A row that is due by any reckoning shows when the retention has run."""
    rows = f"{DAYS.format(-1, 30)}, range({rows_a_day}) UNION ALL {DAYS.format(1500, 1500 + stray_days)}"
    cluster.load(table := f"strays_{stray_days}", rows, "--time-column day")
    cluster.sql(f"ALTER TABLE {table} SET (retention = '29 days')")
    eventually(lambda: -1 not in ids(cluster, table), seconds=120)
    assert cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE id < 30") == [[30 * rows_a_day]]


@pytest.mark.parametrize("is_restored", [False, True])
def test_LC01_a_jump_whose_earlier_rows_are_away_is_held_through_a_restore(up, tmp_path, is_restored):
    cluster = up("--workers 1")
    with_retention(cluster, "t")
    cluster.load("t", DAYS.format(700, 710))
    eventually(lambda: jump(cluster, "t"))
    cluster.sql("DELETE FROM t WHERE id < 100")
    if is_restored:
        cluster.run("backup", tmp_path / "backup")
        cluster.sql("DROP TABLE t")
        cluster.run("restore", tmp_path / "backup", "t")

    def await_a_pass(witness):
        with_retention(cluster, witness)
        cluster.load(witness, DAYS.format(30, 31))
        eventually(lambda: 0 not in ids(cluster, witness))

    await_a_pass("u")
    cluster.load("t", DAYS.format(0, 30))
    await_a_pass("v")
    assert ids(cluster, "t") == [*range(30), *range(700, 710)]


def test_RA02_a_row_that_is_not_committed_expires_nothing(cluster):
    with_retention(cluster, "uncommitted")
    with postgres(cluster) as db, pytest.raises(psycopg.Error), db.pipeline():
        db.execute("INSERT INTO uncommitted VALUES (33, '2020-02-03')")
        assert db.execute("SELECT MAX(id) FROM uncommitted").fetchall() == [(33,)]
        cluster.load("uncommitted", DAYS.format(-1, 0))
        eventually(lambda: -1 not in ids(cluster, "uncommitted"))
        db.execute("INSERT INTO uncommitted VALUES ('bad', NULL)")
    assert ids(cluster, "uncommitted") == [*range(30)]


def test_RB03_a_replacement_can_be_undone_though_one_of_its_rows_has_expired(cluster):
    with_retention(cluster, "replaced")
    cluster.load("replaced", f"{DAYS.format(-900, -899)} UNION ALL {DAYS.format(20, 30)}", "--replace --load-id wrong")
    eventually(lambda: ids(cluster, "replaced") == [*range(20, 30)])
    cluster.run("undo", "replaced", "wrong")
    assert ids(cluster, "replaced") == [*range(30)]


def test_RD06_an_undone_replacement_confirms_no_jump(cluster):
    with_retention(cluster, "unbridged")
    cluster.load("unbridged", DAYS.format(55, 56))
    eventually(lambda: jump(cluster, "unbridged"))
    cluster.load("unbridged", DAYS.format(30, 56), "--replace --load-id wrong")
    eventually(lambda: not jump(cluster, "unbridged"))
    cluster.run("undo", "unbridged", "wrong")
    assert jump(cluster, "unbridged") and ids(cluster, "unbridged") == [*range(30), 55]


def test_RD07_a_stray_row_is_held_though_the_rows_before_it_are_away(cluster):
    with_retention(cluster, "away")
    cluster.load("away", DAYS.format(-1, 0))
    eventually(lambda: -1 not in ids(cluster, "away"))
    cluster.load("away", DAYS.format(700, 701), "--replace")
    eventually(lambda: jump(cluster, "away"))
    cluster.load("away", DAYS.format(-1, 30))
    eventually(lambda: -1 not in ids(cluster, "away"))
    assert ids(cluster, "away") == [*range(30), 700]


def test_RD08_an_undo_brings_back_only_what_expired_because_of_its_load(cluster):
    cluster.load("recounted", DAYS.format(0, 100), "--time-column day")
    cluster.load("recounted", DAYS.format(100, 101), "--load-id last")
    cluster.sql("ALTER TABLE recounted SET (retention = '9 days')")
    eventually(lambda: ids(cluster, "recounted")[0] == 91)
    cluster.sql("ALTER TABLE recounted SET (retention = NULL)")
    cluster.run("undo", "recounted", "last")
    assert ids(cluster, "recounted") == [*range(90, 100)]


def test_RD09_ancient_rows_are_no_precedent_for_a_jump(cluster):
    with_retention(cluster, "ancient")
    cluster.sql("INSERT INTO ancient VALUES (700, '2021-12-01'), (-1, '1970-01-01'), (-1, '2000-01-01')")
    eventually(lambda: -1 not in ids(cluster, "ancient"))
    assert ids(cluster, "ancient") == [*range(30), 700]


def test_RH02_a_retention_runs_beside_steady_loads_with_rows_before_and_after_today(up):
    cluster, stop = up("--workers 2"), threading.Event()
    rows = "SELECT i AS id, current_date - 3 - (i % 100)::INT AS day, md5(i::VARCHAR) AS note FROM range(1000000) t(i)"
    cluster.load("t", rows, "--time-column day")

    def feed():
        while not stop.wait(0.05):
            cluster.sql("INSERT INTO t VALUES (0, current_date - 3, 'late'), (0, current_date + 3, 'booked')")

    with ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed) for _ in range(3)]
        try:
            cluster.sql("ALTER TABLE t SET (retention = '30 days')")
            eventually(lambda: cluster.sql("SELECT COUNT(*) FROM t WHERE day < current_date - 40") == [[0]], 180)
        finally:
            stop.set()
    for each in feeds:
        each.result()
