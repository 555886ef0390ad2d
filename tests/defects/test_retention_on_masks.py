"""A masked row is still in its segment's statistics. It must neither make another row expire nor hold a retention."""

import pytest
from harness import eventually
from test_gaps import SMALL, YEAR_1970, assert_held, await_a_pass, confirm, load, retain
from test_retention import ids, jump
from test_transactions import postgres


def test_a_deleted_newest_row_is_not_counted_from(up):
    cluster = up(SMALL)
    load(cluster, [*range(-1, 30), 35])
    cluster.sql("DELETE FROM t WHERE id = 35")
    assert "counts back from 2020-01-30" in retain(cluster, 29)
    await_a_pass(cluster)
    assert ids(cluster, "t") == [*range(30)]


def test_deleted_rows_bridge_no_gap(up):
    cluster = up(SMALL)
    load(cluster, range(100))
    cluster.sql("DELETE FROM t WHERE id BETWEEN 30 AND 39")
    retain(cluster, 29)
    assert_held(cluster, range(30))


def test_a_deleted_oldest_row_holds_nothing_and_establishes_nothing(up):
    cluster = up(SMALL)
    load(cluster, [YEAR_1970, *range(700, 710)])
    cluster.sql("DELETE FROM t WHERE id < 0")
    retain(cluster, 29)
    await_a_pass(cluster)
    assert not jump(cluster, "t")
    load(cluster, range(30))
    assert_held(cluster, range(30))


@pytest.mark.parametrize("mend", ["DELETE FROM t WHERE id = 700", "UPDATE t SET day = '2020-01-30' WHERE id = 700"])
def test_masking_a_stray_ends_its_hold_and_expires_nothing(up, mend):
    cluster = up(SMALL)
    load(cluster, [*range(30), 700])
    retain(cluster, 29)
    assert_held(cluster, range(30))
    cluster.sql(mend)
    cluster.sql("ALTER TABLE t SET (newest_day = '2021-12-01')")
    await_a_pass(cluster)
    assert ids(cluster, "t")[:30] == [*range(30)] and not jump(cluster, "t")


def test_a_young_hold_whose_earlier_rows_are_masked_outlasts_a_restore(up, tmp_path):
    cluster = up(SMALL)
    load(cluster, [*range(10), *range(700, 760)])
    retain(cluster, 29)
    eventually(lambda: jump(cluster, "t"))
    cluster.sql("DELETE FROM t WHERE id < 10")
    cluster.run("backup", tmp_path / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")
    await_a_pass(cluster)
    load(cluster, range(10))
    assert_held(cluster, [*range(10), *range(700, 760)])


def test_an_upsert_that_misdates_a_row_is_held_and_its_undo_brings_back_what_was_then_confirmed_away(up):
    cluster = up(SMALL)
    load(cluster, range(30), "--primary-key id")
    retain(cluster, 29)
    cluster.load("t", "SELECT 7::BIGINT AS id, DATE '2021-12-01' AS day", "--upsert --load-id wrong")
    assert_held(cluster, range(30))
    confirm(cluster)
    eventually(lambda: ids(cluster, "t") == [7])
    cluster.run("undo", "t", "wrong")
    await_a_pass(cluster)
    assert cluster.sql("SELECT id, day - DATE '2020-01-01' FROM t ORDER BY id") == [[id, id] for id in range(30)]


def test_undoing_a_load_across_an_expiry_keeps_a_later_batch(up):
    cluster = up(SMALL)
    load(cluster, range(30))
    retain(cluster, 29)
    load(cluster, [33], "--load-id early")
    eventually(lambda: ids(cluster, "t")[0] == 4)
    with postgres(cluster) as db:
        db.execute(
            "INSERT INTO t VALUES (100, '2020-01-20'), (101, '2020-01-20'), (102, '2020-01-20');"
            "UPDATE t SET id = id + 1000 WHERE id IN (2, 20, 100)"
        )
    cluster.run("undo", "t", "early")
    assert ids(cluster, "t") == [*sorted({*range(30)} - {2, 20}), 101, 102, 1002, 1020, 1100]
