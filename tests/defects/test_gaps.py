"""A retention is held at every gap that is longer than its table's `max_gap`, until an admin confirms what lies beyond."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Refused, eventually
from test_operations import give_clock
from test_retention import ids, jump
from test_sick_disks import faulty  # noqa: F401

SMALL = "--workers 1 --partitions 1"
# Days are counted from 2020. Exports write this for "no date".
YEAR_1970 = -18262


def load(cluster, days, flags=""):
    rows = f"SELECT i::BIGINT AS id, DATE '2020-01-01' + i AS day FROM unnest({list(days)}) t(i)"
    cluster.load("t", rows, f"--time-column day {flags}")


def retain(cluster, days, max_gap=None):
    more = f", max_gap = '{max_gap}'" if max_gap else ""
    return cluster.sql(f"ALTER TABLE t SET (retention = '{days} days'{more})")[0][0]


def confirm(cluster):
    day = eventually(lambda: jump(cluster, "t"))["to"]
    return cluster.sql(f"ALTER TABLE t SET (newest_day = '{day}')")[0][0]


def is_held_at(cluster, day):
    """An undo leaves a table with no hold until the next pass has read its days."""
    return (jump(cluster, "t") or {}).get("from") == day


def await_a_pass(cluster):
    """Tables have their turns by name, so `t` has had its own."""
    cluster.load("u", "SELECT i AS id, DATE '2020-01-01' + i::INT AS day FROM range(9) t(i)", "--time-column day")
    cluster.sql("ALTER TABLE u SET (retention = '7 days')")
    eventually(lambda: ids(cluster, "u")[0] == 1)


def assert_held(cluster, days):
    eventually(lambda: jump(cluster, "t") or not {*days} <= {*ids(cluster, "t")})
    await_a_pass(cluster)
    assert {*days} <= {*ids(cluster, "t")} and jump(cluster, "t")


@pytest.mark.parametrize("strays", [range(1500, 1530), range(1500, 1900), range(37, 400)], ids=str)
def test_TC03_wrong_dates_that_are_most_of_a_first_load_expire_no_real_rows(up, strays):
    cluster = up(SMALL)
    load(cluster, [*range(30), *strays])
    retain(cluster, 29)
    assert_held(cluster, [*range(30), *strays])


def test_a_stray_that_a_retention_has_counted_from_expires_no_rows_that_come_after_it(up):
    cluster = up(SMALL)
    load(cluster, [700])
    retain(cluster, 29)
    await_a_pass(cluster)
    load(cluster, range(30))
    assert_held(cluster, range(30))


def test_a_gap_is_held_however_often_the_table_has_had_it(up):
    cluster = up(SMALL)
    load(cluster, range(0, 211, 30))
    retain(cluster, 20)
    assert_held(cluster, range(0, 211, 30))
    confirm(cluster)
    eventually(lambda: ids(cluster, "t") == [210])
    load(cluster, [240])
    assert_held(cluster, [210])


def test_a_declared_gap_ends_a_hold_and_a_longer_one_begins_another(up):
    cluster = up(SMALL)
    load(cluster, [0, 31, 60, 91])
    retain(cluster, 40)
    assert_held(cluster, [0, 31, 60, 91])
    retain(cluster, 40, "1 month")
    eventually(lambda: ids(cluster, "t") == [60, 91] and not jump(cluster, "t"))
    assert cluster.sql("DESCRIBE t")[1][2] == "time column, kept for 40 days, max_gap 31 days"
    cluster.manage("down")
    cluster.manage("up")
    load(cluster, [122, 154])
    eventually(lambda: ids(cluster, "t") == [91, 122, 154])
    assert jump(cluster, "t") == {"from": "2020-05-02", "to": "2020-06-03"}


def test_setting_a_retention_says_which_days_it_will_remove_and_a_hold_shows_everywhere(up):
    cluster = up(SMALL)
    load(cluster, [*range(30), 700, 701])
    assert retain(cluster, 20) == (
        "t keeps its rows for 20 days. It counts back from 2020-01-30, and will remove the days 2020-01-01 to 2020-01-09 "
        "(9 rows). It is held there by a gap of over 7 days. SET (newest_day = '2021-12-02') would remove the days "
        "2020-01-01 to 2020-01-30 (30 rows)."
    )
    eventually(lambda: ids(cluster, "t") == [*range(9, 30), 700, 701])
    assert "The retention of t is held at 2020-01-30" in cluster.run("status").stdout
    assert b"ballpark_retentions_held 1" in cluster.http("GET", "/metrics").read()
    assert "will remove the days 2020-01-10 to 2020-01-30 (21 rows)" in confirm(cluster)
    eventually(lambda: ids(cluster, "t") == [700, 701])
    assert b"ballpark_retentions_held 0" in cluster.http("GET", "/metrics").read()


def test_a_bad_option_is_refused_and_none_but_newest_day_moves_the_count(up):
    cluster = up(SMALL)
    load(cluster, [*range(30), 700])
    gaps = ["0 days", "10", "-3 days", "36 hours", "soon", "99999999999 days"]
    for options in [
        *(f"retention = '9 days', max_gap = '{gap}'" for gap in gaps),
        "max_gap = '9 days'",
        "retention = NULL, max_gap = '9 days'",
        "retention = '9 days', retention = '99 days'",
        "counted_days = '2020-01-30 2021-12-01'",
    ]:
        with pytest.raises(Refused, match="bad_value|unsupported"):
            cluster.sql(f"ALTER TABLE t SET ({options})")
    retain(cluster, 29)
    assert_held(cluster, range(30))


def test_confirming_a_day_after_today_confirms_the_rows_up_to_today(up):
    cluster = up(SMALL)
    load(cluster, [*range(30), 700, 90000])
    retain(cluster, 29)
    cluster.sql("ALTER TABLE t SET (newest_day = '9999-12-31')")
    eventually(lambda: ids(cluster, "t") == [700, 90000] and not jump(cluster, "t"))


@pytest.mark.parametrize(
    "first, later",
    [
        ([YEAR_1970, 0], [*range(7, 30), 700]),
        ([*range(-3200, 0, 400), *range(7)], [*range(7, 30), 700]),
        ([-130, -60, *range(10)], [10, 70]),
        ([-1095, -730, -365, *range(10)], [10, 375]),
        ([-270, -180, -90, *[0, 1, 2] * 20], [3, 63]),
    ],
    ids=["PE01_one", "PE01_scattered", "OF01_late", "OF01_wrong_years", "PG09"],
)
def test_gaps_that_have_been_confirmed_are_no_precedent_for_a_stray(up, first, later):
    cluster = up(SMALL)
    load(cluster, first)
    retain(cluster, 30)
    assert_held(cluster, first)
    confirm(cluster)
    eventually(lambda: ids(cluster, "t")[0] == 0)
    load(cluster, later)
    assert_held(cluster, [day for day in first + later if day >= 0])


def test_PE01_nor_when_the_retention_comes_last(up):
    cluster = up(SMALL)
    for days in [YEAR_1970, 0], range(1, 30), [1500]:
        load(cluster, days)
    retain(cluster, 90)
    assert_held(cluster, range(30))


def test_PE01_nor_is_one_confirmed_jump(up):
    cluster = up(SMALL)
    load(cluster, [0])
    retain(cluster, 90)
    load(cluster, [700])
    confirm(cluster)
    load(cluster, [*range(701, 760), 1900])
    assert_held(cluster, range(700, 760))


def test_PE02_a_table_with_two_days_in_each_month_is_not_held_once_it_has_declared_that(up):
    cluster = up(SMALL)
    load(cluster, [30 * month + day for month in range(12) for day in (0, 1)])
    retain(cluster, 180, "29 days")
    eventually(lambda: jump(cluster, "t") or ids(cluster, "t")[0] == 151)
    assert not jump(cluster, "t")


def test_PE03_undoing_a_confirmed_stray_does_not_confirm_an_earlier_one(up):
    cluster = up(SMALL)
    load(cluster, range(30))
    retain(cluster, 29)
    load(cluster, [100])
    load(cluster, [200], "--load-id stray")
    eventually(lambda: (jump(cluster, "t") or {}).get("to") == "2020-07-19")
    confirm(cluster)
    eventually(lambda: ids(cluster, "t") == [200])
    cluster.run("undo", "t", "stray")
    assert_held(cluster, range(30))


def test_PE04_undoing_one_day_brings_back_no_rows_that_later_loads_made_expire(up):
    cluster = up(SMALL)
    load(cluster, range(-1, 30))
    retain(cluster, 29)
    eventually(lambda: ids(cluster, "t")[0] == 0)
    load(cluster, [30], "--load-id day")
    load(cluster, range(31, 60))
    eventually(lambda: ids(cluster, "t")[0] == 30)
    cluster.sql("ALTER TABLE t SET (retention = NULL)")
    cluster.run("undo", "t", "day")
    assert ids(cluster, "t") == [*range(31, 60)]


def test_PE05_a_restored_table_keeps_its_declared_gap(up, tmp_path):
    cluster = up(SMALL)
    load(cluster, range(0, 211, 30))
    retain(cluster, 20, "30 days")
    eventually(lambda: ids(cluster, "t") == [210])
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")
    load(cluster, [240])
    eventually(lambda: jump(cluster, "t") or ids(cluster, "t") == [240])
    assert not jump(cluster, "t")


def test_a_restore_does_not_confirm_a_stray_that_came_first(up, tmp_path):
    cluster = up(SMALL)
    load(cluster, [700])
    retain(cluster, 29)
    await_a_pass(cluster)
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")
    load(cluster, range(30))
    assert_held(cluster, range(30))


def test_PE12_a_day_that_is_confirmed_after_a_restore_is_no_precedent(up, tmp_path):
    cluster = up(SMALL)
    load(cluster, range(-1, 100))
    retain(cluster, 99)
    eventually(lambda: ids(cluster, "t")[0] == 0)
    cluster.sql("ALTER TABLE t SET (retention = NULL)")
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")
    load(cluster, range(100, 400))
    cluster.sql("ALTER TABLE t SET (newest_day = '2021-02-03')")
    retain(cluster, 99)
    eventually(lambda: ids(cluster, "t")[0] == 300)
    load(cluster, [900])
    assert_held(cluster, range(300, 400))


def test_PE04_nor_does_undoing_a_duplicate(up):
    cluster = up(SMALL)
    load(cluster, range(-1, 30))
    retain(cluster, 29)
    eventually(lambda: ids(cluster, "t")[0] == 0)
    cluster.sql("ALTER TABLE t SET (retention = NULL)")
    load(cluster, range(30, 60), "--load-id twice")
    load(cluster, range(30, 60))
    retain(cluster, 29)
    eventually(lambda: ids(cluster, "t")[0] == 30)
    load(cluster, range(60, 200))
    eventually(lambda: ids(cluster, "t")[0] == 170)
    cluster.run("undo", "t", "twice")
    assert ids(cluster, "t") == [*range(170, 200)]
    load(cluster, [200])
    eventually(lambda: jump(cluster, "t") or ids(cluster, "t")[0] == 171)
    assert not jump(cluster, "t")


def test_PE04_undoing_one_day_leaves_a_later_jump_confirmed(up):
    cluster = up(SMALL)
    load(cluster, range(30))
    retain(cluster, 29)
    load(cluster, [30], "--load-id day")
    load(cluster, range(700, 710))
    confirm(cluster)
    eventually(lambda: ids(cluster, "t")[0] == 700)
    cluster.run("undo", "t", "day")
    assert ids(cluster, "t") == [*range(700, 710)] and not jump(cluster, "t")


@pytest.mark.parametrize("cause", ["mistyped", "mistyped_when_empty", "ended"])
def test_a_day_that_the_table_has_no_rows_of_confirms_no_later_stray(up, cause):
    cluster = up(SMALL)
    load(cluster, [0] if cause == "mistyped" else range(899, 930))
    if cause == "ended":
        retain(cluster, 29)
        eventually(lambda: ids(cluster, "t")[0] == 900)
        cluster.sql("ALTER TABLE t SET (retention = NULL)")
    cluster.sql("DELETE FROM t WHERE id > 0")
    if cause != "ended":
        cluster.sql("ALTER TABLE t SET (newest_day = '2022-01-01')")
    load(cluster, [*range(-1, 30), 730 if cause == "mistyped" else 600])
    retain(cluster, 29)
    assert_held(cluster, range(30))


def test_OF01_two_confirmed_pauses_are_no_precedent(up):
    cluster = up(SMALL)
    load(cluster, range(30))
    retain(cluster, 29)
    for first in 60, 100:
        load(cluster, range(first, first + 5))
        confirm(cluster)
    load(cluster, [105, 136])
    assert_held(cluster, range(100, 106))


def test_RF08_undoing_two_loads_brings_back_all_that_expired_because_of_them(up):
    cluster = up(SMALL)
    load(cluster, range(1, 9))
    for day in 14, 15:
        load(cluster, [day], f"--load-id {day}")
    retain(cluster, 7)
    eventually(lambda: ids(cluster, "t") == [8, 14, 15])
    for day in 15, 14:
        cluster.run("undo", "t", day)
    assert ids(cluster, "t") == [*range(1, 9)]


def test_RF06_an_expiry_that_an_undo_overtakes_deletes_nothing(faulty):  # noqa: F811
    cluster = faulty("--workers 2 --partitions 1")
    load(cluster, [*range(1, 31), 700])
    retain(cluster, 30)
    eventually(lambda: jump(cluster, "t"))
    load(cluster, range(31, 91), "--load-id mistake")
    # The fault makes the expiry last, as a large table would.
    cluster.harm("worker-1", "garbling")
    eventually(lambda: is_held_at(cluster, "2020-03-31"))
    with ThreadPoolExecutor() as pool:
        undoing = pool.submit(cluster.run, "undo", "t", "mistake", check=False)
        eventually(lambda: undoing.done() or is_held_at(cluster, "2020-01-31"))
        cluster.mend()
    await_a_pass(cluster)
    assert ids(cluster, "t") == [*range(1, 31), 700]


def test_RF01_one_machines_clock_is_not_believed_while_the_others_are_silent(up):
    cluster, others = up("--workers 3 --partitions 1"), ["worker-1", "worker-2"]
    cluster.load("t", "SELECT i AS id, current_date + i::INT AS day FROM range(-20, 365) t(i)", "--time-column day")
    for name in (wrong := ["coordinator-0", "worker-0"]):
        eventually((clock := cluster.dir / f"data/{name}/clock").exists)
        clock.unlink()
    give_clock(cluster, wrong, "+400d")
    retain(cluster, 30)
    await_a_pass(cluster)
    for name in others:
        cluster.pause(name)
    # A pass that does nothing leaves no sign.
    time.sleep(9)
    for name in others:
        cluster.resume(name)
    cluster.sql("DROP TABLE u")
    await_a_pass(cluster)
    assert len(ids(cluster, "t")) == 385


def test_OF15_a_stray_row_that_came_first_empties_no_table(up):
    cluster = up(SMALL)
    for days in [700], range(30):
        load(cluster, days)
    retain(cluster, 90)
    assert_held(cluster, range(30))


def test_PG12_a_table_with_two_weeks_on_and_two_off_is_not_held_once_it_has_declared_that(up):
    cluster = up(SMALL)
    load(cluster, [28 * run + day for run in range(7) for day in range(14)])
    retain(cluster, 13, "15 days")
    eventually(lambda: jump(cluster, "t") or ids(cluster, "t")[0] == 168)
    assert not jump(cluster, "t")


def test_PG10_a_day_that_is_confirmed_on_an_empty_table_confirms_no_stray_near_it(up):
    cluster = up(SMALL)
    load(cluster, [900])
    cluster.sql("DELETE FROM t WHERE id > 0")
    cluster.sql("ALTER TABLE t SET (newest_day = '2022-01-01')")
    load(cluster, [*range(30), 730])
    retain(cluster, 29)
    assert_held(cluster, range(30))


def test_PG11_undoing_the_last_day_of_a_confirmed_jump_leaves_the_rest_confirmed(up):
    cluster = up(SMALL)
    load(cluster, [*range(30), *range(700, 709)])
    load(cluster, [709], "--load-id last")
    retain(cluster, 29)
    confirm(cluster)
    eventually(lambda: ids(cluster, "t")[0] == 700)
    cluster.run("undo", "t", "last")
    assert ids(cluster, "t")[0] == 700


def test_PG10_a_day_that_no_row_precedes_can_still_take_a_confirmation_back(up):
    cluster = up(SMALL)
    load(cluster, [*range(30), 700])
    retain(cluster, 29)
    confirm(cluster)
    eventually(lambda: ids(cluster, "t") == [700])
    cluster.sql("ALTER TABLE t SET (newest_day = '2020-01-30')")
    assert "nothing is confirmed" in cluster.sql("ALTER TABLE t SET (newest_day = '2021-11-30')")[0][0]
    load(cluster, range(-1, 30))
    eventually(lambda: -1 not in ids(cluster, "t"))
    assert ids(cluster, "t") == [*range(30), 700]


@pytest.mark.parametrize("undone", [(700, 710), (710, 700)])
def test_PG11_a_confirmation_lasts_until_the_last_of_its_run_is_undone(up, undone):
    cluster = up(SMALL)
    load(cluster, [*range(30), 100])
    retain(cluster, 29)
    for first in 700, 710:
        load(cluster, range(first, first + 10), f"--load-id {first}")
    eventually(lambda: (jump(cluster, "t") or {}).get("to") == "2021-12-20")
    confirm(cluster)
    eventually(lambda: ids(cluster, "t")[0] == 700)
    cluster.run("undo", "t", undone[0])
    await_a_pass(cluster)
    assert ids(cluster, "t") == [*range(undone[1], undone[1] + 10)] and not jump(cluster, "t")
    cluster.run("undo", "t", undone[1])
    assert_held(cluster, [*range(30), 100])


def test_a_stray_is_still_held_while_the_first_load_is_undone_to_be_made_again(up):
    cluster = up(SMALL)
    load(cluster, range(30), "--load-id first")
    load(cluster, [700])
    retain(cluster, 29)
    eventually(lambda: jump(cluster, "t"))
    cluster.run("undo", "t", "first")
    await_a_pass(cluster)
    load(cluster, range(-1, 30))
    eventually(lambda: -1 not in ids(cluster, "t"))
    assert ids(cluster, "t") == [*range(30), 700]


def test_RF09_an_undo_does_not_count_an_expiry_again_from_a_stray_row(up):
    cluster = up(SMALL)
    load(cluster, [89, *range(94, 101)], "--load-id first")
    retain(cluster, 10)
    eventually(lambda: ids(cluster, "t")[0] == 94)
    load(cluster, [*range(1, 41), 80])
    eventually(lambda: ids(cluster, "t")[0] == 94)
    cluster.run("undo", "t", "first")
    assert ids(cluster, "t") == [*range(30, 41), 80]
