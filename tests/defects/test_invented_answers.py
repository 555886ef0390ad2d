"""Values, bounds and stops that claim more than the rows show."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import harness
import pytest

SHUFFLED = ["cached_lookups", "gathered_lookups", "partitioned_lookups", "joined_columns"]


def draw(salt, values, of="i"):
    return f"(hash(hash({of}), {salt}) % {values})::INT"


def value_of(cell):
    return cell["value"] if isinstance(cell, dict) else cell


def load_lanes(cluster, events, quotes, lanes, empty_one_in):
    """Both tables have many rows of each lane. No quote of a few lanes says how many days it takes."""
    cluster.load(
        "events",
        f"SELECT i AS id, {draw(1, lanes)} AS lane, {draw(4, 100)} AS n FROM range({events}) t(i)",
        "--shard-key id",
    )
    days = f"CASE WHEN lane % {empty_one_in} <> 7 THEN (lane % 50 + i % 3)::INT END"
    rows = f"SELECT i, {draw(2, lanes)} AS lane FROM range({quotes}) t(i)"
    cluster.load("quotes", f"SELECT i AS id, lane, {days} AS days FROM ({rows})", "--shard-key id")


EXTREMES = "SELECT lane, MIN(days), MAX(days), SUM(n) FROM events JOIN quotes USING (lane) GROUP BY 1"


def test_JR01_an_exact_min_of_only_nulls_is_null_after_a_shuffled_join(up):
    cluster = up("--workers 3")
    load_lanes(cluster, 400_000, 300_000, 5000, 250)
    cluster.check(EXTREMES, without=["estimates"])
    for seed in range(12):
        cluster.check(EXTREMES, without=SHUFFLED, max_step=0.05, seed=seed)


def test_JR01_no_estimate_invents_a_min_in_a_plain_many_to_many_join(up):
    cluster = up("--workers 3")
    load_lanes(cluster, 9_000_000, 8_500_000, 20_000, 4000)
    for seed in range(8):
        for update in cluster.updates(EXTREMES, until=0.2, max_rows=20_000, seed=seed):
            invented = [row for row in update["rows"] if row[0] % 4000 == 7 and value_of(row[1]) is not None]
            assert not invented, f"{update['state']}: {invented[0]}"


def test_JR02_a_top_n_whose_first_key_ties_waits_for_its_second(up):
    cluster = up("--workers 2 --layout fixed")
    price = f"CASE WHEN lane > 0 THEN 60 + 10 * lane + i % 3 ELSE 114 + {draw(2, 8000, 'i // 14')} * (1 - 2 * (i // 7 % 2)) END"
    rows = "SELECT i, (i % 7)::INT AS lane FROM range(2100000) t(i)"
    cluster.load(
        "loads",
        f"SELECT i AS id, lane, 1 + {draw(3, 5)} AS stars, ({price})::INT AS price FROM ({rows})",
        "--shard-key id",
    )
    for order in ["AVG(price) DESC", "MAX(stars) DESC, AVG(price) DESC"]:
        sql = f"SELECT lane, AVG(price) FROM loads GROUP BY 1 ORDER BY {order} LIMIT 3"
        assert {row[0] for row in cluster.sql(sql)} == {0, 5, 6}
        stops = [cluster.last(sql, until=0.05, seed=seed) for seed in range(40)]
        harness.assert_covers(sum(0 in {row[0] for row in stop["rows"]} for stop in stops), len(stops))


def test_JR03_a_focus_on_groups_that_are_read_whole_does_not_stop_at_the_first_few(up):
    cluster = up("--workers 2 --layout fixed")
    lane = "CASE WHEN i // 4 % 10000 = 17 THEN 417 ELSE i // 4 % 50 END"
    cluster.load(
        "items",
        f"SELECT i // 4 AS id, ({lane})::INT AS lane, {draw(1, 100)} AS price FROM range(1200000) t(i)",
        "--shard-key id",
    )
    sql, focus = "SELECT id, lane, SUM(price) FROM items GROUP BY 1, 2", {"column": "lane", "values": ["417"]}
    for seed in range(3):
        last = cluster.last(sql, until=0.01, focus=focus, seed=seed)
        met = sum(row[1] == 417 for row in last["rows"])
        assert met >= 20, (
            f"{last['state']} at {last['inputs']} with the error {last['relative_error']}, and {met} of 30 orders"
        )


def test_JR04_a_min_over_groups_that_have_not_been_met_has_no_value(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load(
        "loads",
        "SELECT i AS id, CASE WHEN i = 5 THEN 'Tromso' ELSE 'Oslo ' || i % 9 END AS city FROM range(2000000) t(i)",
        "--shard-key id",
    )
    sql = (
        "SELECT MIN(n), MAX(n), COUNT(*) FROM (SELECT city, COUNT(*) AS n FROM loads GROUP BY 1) WHERE city LIKE 'Tr%'"
    )
    for seed in range(5):
        for update in cluster.updates(sql, seed=seed):
            shown = [value_of(cell) for row in update["rows"] for cell in row[:2]]
            assert all(value is None or 0 <= float(value) <= 2e6 for value in shown), update["rows"]


def test_JR05_a_quotient_that_may_be_zero_by_zero_has_no_interval_inside_a_bounded_function(up):
    cluster = up("--workers 2 --layout fixed")
    unless_idle = "CASE WHEN i % 1000000 = 77 THEN 0 ELSE {} END".format
    rows = f"SELECT i AS id, {unless_idle(draw(1, 100))} AS wait, {unless_idle('1 + ' + draw(2, 3))} AS stops FROM range(3000000) t(i)"
    cluster.load("loads", rows, "--shard-key id")
    for score in ["1 / (1 + wait / {})", "EXP(-(wait / {}))", "ATAN(wait / {})"]:
        for divisor in ["NULLIF(stops, 0)", "stops"]:
            sql = f"SELECT AVG({score.format(divisor)}) FROM loads"
            exact = float(cluster.duckdb.execute(sql).fetchone()[0])
            cells = [cluster.last(sql, until=0.05, seed=seed)["rows"][0][0] for seed in range(20)]
            bounded = [cell for cell in cells if isinstance(cell, dict) and None not in (cell["low"], cell["high"])]
            missed = [cell for cell in bounded if not float(cell["low"]) <= exact <= float(cell["high"])]
            assert len(missed) <= 5, f"{sql} is {exact}, and {len(missed)} of 20 stops are like {missed[0]}"


def test_JR06_a_drill_into_the_groups_that_an_estimate_picked_covers_on_a_dealt_table(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed")
    cluster.load("loads", f"SELECT i AS id, {draw(3, 20000)} AS customer FROM range(3000000) t(i)", "--shard-key id")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM loads")
    top = "SELECT customer, COUNT(*) FROM loads GROUP BY 1 ORDER BY 2 DESC LIMIT 1000"
    harness.eventually(lambda: "dealt" in str(cluster.sql("EXPLAIN " + top)))
    first = next(update for update in cluster.updates(top, seed=1000) if update["rows"])
    sql = f"SELECT COUNT(*) FROM loads WHERE customer IN ({', '.join(str(row[0]) for row in first['rows'])})"
    [(exact,)] = cluster.duckdb.execute(sql).fetchall()
    for without in [["projections"], []]:
        cells = [cluster.last(sql, until=0.1, seed=seed, without=without)["rows"][0][0] for seed in range(300)]
        harness.assert_covers(
            sum(harness.holds(cell, exact) if isinstance(cell, dict) else cell == exact for cell in cells), len(cells)
        )


@pytest.mark.slow
def test_JR07_the_unluckiest_groups_of_one_deal_cover_over_new_seeds(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed")
    values = ", ".join(f"{draw(2 + at, 1000)} AS {name}" for at, name in enumerate("wxyz"))
    cluster.load("loads", f"SELECT {draw(1, 256)} AS lane, {values} FROM range(3000000) t(i)", "--shard-key lane")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM loads")
    sql = "SELECT lane, AVG(w), AVG(x), AVG(y), AVG(z) FROM loads GROUP BY 1"
    harness.eventually(lambda: "dealt" in str(cluster.sql("EXPLAIN " + sql)))
    exact = {row[0]: row for row in cluster.duckdb.execute(sql).fetchall()}

    def misses(seeds):
        with ThreadPoolExecutor(4) as pool:
            stops = pool.map(lambda seed: cluster.last(sql, until=0.1, seed=seed)["rows"], seeds)
            cells = (
                (row[0], at, row[at])
                for rows in stops
                for row in rows
                for at in range(1, 5)
                if isinstance(row[at], dict)
            )
            return Counter((lane, at) for lane, at, cell in cells if not harness.holds(cell, exact[lane][at]))

    worst, again = misses(range(3000)).most_common(8), misses(range(3000, 6000))
    harness.assert_covers(8 * 3000 - sum(again[cell] for cell, _ in worst), 8 * 3000)
