"""Intervals that cover less than they state, answers that stop before they are usable, and fractions that are not true."""

import collections
import json
import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Refused, assert_covers, assert_runs_cover, assert_same, eventually, holds

SMALL = "--workers 2 --copies 1 --layout fixed --worker-flag=--memory=2000 --coordinator-flag=--memory=2000"
# A table of under a million rows goes straight to its exact answer.
ROWS = "FROM range(2000000) AS rows(i)"


def uniform(salt):
    """Between 0 and 1, and the same in every run."""
    return f"((hash(i * 1000003 + {salt}) % 1000003 + 0.5) / 1000003)"


def first_estimate(cluster, sql, **fields):
    """`None` if the exact answer comes first."""
    for update in cluster.updates(sql, **fields):
        assert update["state"] != "failed", update
        if update["state"] == "exact":
            return None
        if update["rows"]:
            return update


def stop(cluster, sql, **fields):
    """`None` if it runs on to the exact answer."""
    update = cluster.last(sql, **fields)
    assert update["state"] in ("stopped", "exact"), update
    return update if update["state"] == "stopped" else None


def ask(cluster, sql, runs, moment=first_estimate, **fields):
    """`runs` is their number, or their seeds."""
    seeds = range(runs) if isinstance(runs, int) else runs
    with ThreadPoolExecutor(3) as pool:
        updates = pool.map(lambda seed: moment(cluster, sql, **{"seed": seed, **fields}), seeds)
        return [update for update in updates if update]


def verdicts(cluster, updates, truth_sql):
    """Each interval that is stated in the last column, as its group and whether it holds. `truth_sql` lists the groups to judge."""
    truths = {row[:-1]: row[-1] for row in cluster.duckdb.execute(truth_sql).fetchall()}
    keys = len(next(iter(truths)))
    cells = [(tuple(row[:keys]), row[-1]) for update in updates for row in update["rows"]]
    stated = [(key, cell) for key, cell in cells if key in truths and (cell["low"], cell["high"]) != (None, None)]
    return [(key, holds(cell, truths[key])) for key, cell in stated]


def assert_honest(cluster, sql, runs, truth_sql=None, fewest=10, **options):
    """To state next to no intervals is honest."""

    def verdicts_of(seeds):
        return [held for _, held in verdicts(cluster, ask(cluster, sql, seeds, **options), truth_sql or sql)]

    assert_runs_cover(verdicts_of, runs, options.get("confidence", 0.95), fewest)


def load_shipments(cluster):
    """Eight lanes that are alike. Four of them have a few claims, and one shipment has no miles."""
    cluster.load(
        "shipments",
        f"""SELECT (i % 8)::INT AS lane, 400 + 200 * {uniform(1)} AS revenue, 90 + 20 * {uniform(2)} AS hours,
            CASE WHEN i % 200001 = 8 AND i % 8 < 4 OR i % 400000 = 16 THEN 1000 END AS claim,
            CASE WHEN i = 777777 THEN 0 ELSE 100 + i % 900 END::INT AS miles {ROWS}""",
    )


def test_I01_a_count_of_the_groups_that_pass_a_test_covers(up):
    """A group that passes a test so far may fail it in the end: a lane has no claims only until one is read."""
    cluster = up(SMALL)
    load_shipments(cluster)
    lanes = "(SELECT lane, COUNT(claim) AS claims FROM shipments GROUP BY lane)"
    assert_honest(cluster, f"SELECT COUNT(*) FROM {lanes}", 100)
    assert_honest(cluster, f"SELECT COUNT(*) FILTER (WHERE claims = 0) FROM {lanes}", 100)


def test_I02_the_cheapest_carrier_of_a_large_lane_covers_beside_small_lanes(up):
    """The winner of a window partition is doubted for the rivals that it beat, however many other partitions have none."""
    cluster = up(SMALL)
    cluster.load(
        "quotes",
        f"""SELECT CASE WHEN i % 10 < 9 THEN hash(i) % 10 ELSE 10 + hash(i) % 2000 END::INT AS lane,
            CASE WHEN i % 10 < 9 THEN hash(i + 1) % 50 ELSE 0 END::INT AS carrier, 470 + 60 * {uniform(1)} AS price {ROWS}""",
    )
    sql = """SELECT lane, carrier, mean FROM (
        SELECT lane, carrier, AVG(price) AS mean, ROW_NUMBER() OVER (PARTITION BY lane ORDER BY AVG(price)) AS place
        FROM quotes {} GROUP BY lane, carrier) WHERE place = 1"""
    large = "SELECT lane, carrier, AVG(price) FROM quotes WHERE lane < 10 GROUP BY ALL"
    assert_honest(cluster, sql.format("WHERE lane < 10"), 50, large)
    assert_honest(cluster, sql.format(""), 50, large)


def test_I03_large_groups_that_pass_a_having_cover_beside_small_ones(up):
    """Noisy small groups on both sides of a threshold do not excuse a large one that passes it by luck."""
    cluster = up(SMALL)
    cluster.load(
        "quotes",
        f"""SELECT CASE WHEN i % 10 < 9 THEN hash(i) % 100 ELSE 100 + hash(i) % 5000 END::INT AS lane,
            470 + 60 * {uniform(1)} AS price {ROWS}""",
    )
    sql = "SELECT lane, AVG(price) FROM quotes {} GROUP BY lane HAVING COUNT(*) > 5000 AND AVG(price) > 501"
    large = "SELECT lane, AVG(price) FROM quotes WHERE lane < 100 GROUP BY lane"
    assert_honest(cluster, sql.format("WHERE lane < 100"), 100, large, moment=stop, until=0.01)
    assert_honest(cluster, sql.format(""), 100, large, moment=stop, until=0.01)


def test_I04_a_query_grouped_by_the_shard_key_does_not_stop_without_its_largest_groups(up):
    """Such groups are certain once met, and those that have not been met may be larger. So the query must run on."""
    cluster = up(SMALL)
    customer = "CASE WHEN i % 10 = 0 THEN 0 ELSE 1 + hash(i) % 50000 END::INT"
    cluster.load("orders", f"SELECT {customer} AS customer, 400 + 200 * {uniform(1)} AS revenue {ROWS}", "--shard-key customer")

    def lacks(measure, where):
        update = cluster.last(f"SELECT customer, {measure} FROM orders {where} GROUP BY customer", until=0.01, seed=1)
        largest = f"SELECT customer FROM orders {where} GROUP BY customer ORDER BY COUNT(*) DESC LIMIT 10"
        return len({row[0] for row in cluster.duckdb.execute(largest).fetchall()} - {row[0] for row in update["rows"]})

    assert lacks("AVG(revenue)", "WHERE customer > 0") == 0
    missing = {
        "one hot key": lacks("AVG(revenue)", ""),
        "rounded": lacks("ROUND(AVG(revenue), 2)", "WHERE customer > 0"),
        "a share": lacks("SUM(revenue) / (SELECT SUM(revenue) FROM orders)", "WHERE customer > 0"),
    }
    assert not any(missing.values()), f"of the 10 largest groups, the usable answer lacks {missing}"


def test_I05_a_nested_query_does_not_stop_while_an_aggregate_has_no_estimate(up):
    """An aggregate whose rows have not been met is NULL, and that is not within 1% of anything."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = "SELECT lane, AVG(revenue), SUM(claim) FROM shipments WHERE lane < 4 GROUP BY {}"

    def early(sql):
        stops = ask(cluster, sql, 20, moment=stop, until=0.01)
        return sum(any(row[-1]["low"] is None for row in update["rows"]) for update in stops)

    assert early(sql.format("lane")) == 0
    assert early(sql.format("ROLLUP (lane)")) == 0, "so many of 20 runs stopped with a lane's claims unknown"


def test_I06_a_total_whose_join_partner_is_unseen_is_not_taken_for_zero(up):
    """An inner join of two aggregations drops a large group while its rare partner is unseen. A left join then shows it as NULL."""
    cluster = up(SMALL)
    load_shipments(cluster)
    cluster.load("lanes", "SELECT range::INT AS lane FROM range(4)")
    sql = """WITH sales AS (SELECT lane, SUM(revenue) AS total FROM shipments GROUP BY lane),
             claimed AS (SELECT lane, SUM(claim) AS claims FROM shipments WHERE claim IS NOT NULL GROUP BY lane)
        SELECT l.lane, COALESCE(x.total, 0) FROM lanes l LEFT JOIN ({}) x ON x.lane = l.lane"""
    assert_honest(cluster, sql.format("SELECT lane, total FROM sales"), 50)
    # Only every other run states an interval, and a few dozen of those fall short by chance.
    assert_honest(cluster, sql.format("SELECT s.lane, s.total FROM sales s JOIN claimed c ON c.lane = s.lane"), 400)


def test_I07_a_quotient_by_a_count_of_groups_covers(up):
    """A count of months that is "9 or 10" may well be 10, where the tangent of a quotient falls short."""
    cluster = up(SMALL)
    day = "CASE WHEN i < 20 THEN DATE '2025-10-01' ELSE DATE '2025-01-01' + (hash(i) % 273)::INT END"
    cluster.load("shipments", f"SELECT {day} AS day, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    months = "(SELECT EXTRACT(month FROM day), SUM(revenue) AS total FROM shipments GROUP BY 1)"
    assert_honest(cluster, f"SELECT COUNT(*) FROM {months}", 200)
    assert_honest(cluster, f"SELECT AVG(total) FROM {months}", 200)


def test_I08_a_column_that_is_said_not_to_be_estimated_is_right(up):
    """A key that is taken from another estimated row may be the wrong one."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """WITH lanes AS (SELECT lane, AVG(revenue) AS mean FROM shipments GROUP BY lane)
        SELECT MAX(mean) AS highest, (SELECT lane FROM lanes ORDER BY mean DESC LIMIT 1) AS dearest FROM lanes"""
    ((_, dearest),) = cluster.duckdb.execute(sql).fetchall()
    stops = ask(cluster, sql, 20, moment=stop, until=0.01)
    plain = [update["rows"][0][1] for update in stops if not update["estimated"][1] and not update.get("notice")]
    assert set(plain) <= {dearest}, f"the dearest lane is {dearest}, and usable answers gave as certain {plain}"


def test_I09_a_test_for_null_of_a_picked_partner_is_not_taken_for_certain(up):
    """A group that passes a HAVING by luck has a partner only for now."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """WITH lanes AS (SELECT lane, SUM(revenue) AS total, AVG(hours) AS mean FROM shipments GROUP BY lane)
        SELECT l.lane, l.total, l.total * CASE WHEN slow.mean IS NOT NULL THEN 0.9 ELSE 1 END AS after_rebate
        FROM lanes l LEFT JOIN (SELECT * FROM lanes WHERE mean > 100) slow ON slow.lane = l.lane"""
    assert_honest(cluster, sql, 100, f"SELECT lane, after_rebate FROM ({sql})")


def test_I10_a_case_near_its_threshold_covers_when_it_stops(up):
    """Near its threshold a test clears one half-width only by luck, either way, and `until` would stop just then."""
    cluster = up(SMALL)
    load_shipments(cluster)
    (mean,) = cluster.duckdb.execute("SELECT AVG(hours) FROM shipments").fetchone()
    sql = "SELECT CASE WHEN AVG(hours) > {} THEN 0.9 * AVG(revenue) ELSE AVG(revenue) END FROM shipments"
    assert_honest(cluster, sql.format(mean + 1), 100, moment=stop, until=0.01)
    assert_honest(cluster, sql.format(mean + 0.0005), 800, moment=stop, until=0.01)


def test_I11_a_lone_group_that_passes_a_having_by_luck_covers(up):
    """A group that truly falls just short is shown only when its estimate has strayed, though it has no crowd."""
    cluster = up(SMALL)
    load_shipments(cluster)
    (mean,) = cluster.duckdb.execute("SELECT AVG(hours) FROM shipments").fetchone()
    error = 20 / math.sqrt(12) * math.sqrt(15 / 2000000)  # The standard error, with a sixteenth read.
    sql, truth = "SELECT AVG(hours) FROM shipments HAVING AVG(hours) > {}", "SELECT AVG(hours) FROM shipments"
    assert_honest(cluster, sql.format(mean - 1), 100, truth, moment=stop, until=0.01)
    assert_honest(cluster, sql.format(mean + 1.7 * error), 1000, truth, moment=stop, until=0.01)


def test_I12_a_loose_target_covers_when_it_stops(up):
    """`until` is relative to the estimate, so near zero a loose one would be met only by estimates that have strayed."""
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + 0.001 AS margin FROM (SELECT 100 * {uniform(1)} AS x {ROWS})")
    sql = "SELECT AVG(margin) FROM shipments"
    assert_honest(cluster, sql, 100)
    try:
        assert_honest(cluster, sql, 600, moment=stop, until=1.0)
    except Refused as refusal:
        assert refusal.status == 400


def test_I13_an_infinite_answer_has_no_finite_interval(up):
    """With one shipment of no miles, `AVG(revenue / miles)` is infinite."""
    cluster = up(SMALL)
    load_shipments(cluster)
    assert_honest(cluster, "SELECT AVG(revenue / NULLIF(miles, 0)) FROM shipments", 50, moment=stop, until=0.01)
    sql = "SELECT AVG(revenue / miles) FROM shipments"
    assert cluster.duckdb.execute(sql).fetchall() == [(math.inf,)]
    cells = [update["rows"][0][0] for update in ask(cluster, sql, 50, moment=stop, until=0.01)]
    assert_covers(50 - sum(cell["high"] is not None for cell in cells), 50)


def test_I14_repeats_on_the_same_data_cover_while_reads_are_shared(up):
    """Each query has a sample of its own, with shared reads too, so no lane is missed by every repeat."""
    cluster = up(f"{SMALL} --coordinator-flag=--share-reads=true")
    cluster.load("quotes", f"SELECT (hash(i) % 200)::INT AS lane, 470 + 60 * {uniform(1)} AS price {ROWS}")
    sql = "SELECT lane, AVG(price) FROM quotes GROUP BY lane"

    def most_misses(**fields):
        missed = [lane for lane, held in verdicts(cluster, ask(cluster, sql, 200, **fields), sql) if not held]
        return max(collections.Counter(missed).values(), default=0)

    # An honest lane misses 10 times, and more than 30 once in ten million.
    assert most_misses() <= 30
    assert most_misses(seed=None) <= 30, "one lane's interval missed so many times in 200"


@pytest.mark.apart
def test_I15_the_fraction_of_a_joined_table_is_true(up):
    """A partner whose rows are sought by long keys, or whose columns are in a projection, is no further than the rows that were read."""
    cluster = up(SMALL)
    cluster.load("events", f"SELECT i // 100 AS quote, {uniform(1)} AS revenue {ROWS}", "--shard-key quote")
    cluster.load("quotes", f"SELECT i AS quote, {uniform(2)} AS cost FROM range(20000) AS rows(i)", "--shard-key quote")
    sql = "SELECT AVG(revenue - cost) FROM events e JOIN quotes q ON q.quote = e.quote"

    def shown_and_most():
        fractions = first_estimate(cluster, sql, max_step=1 / 512, seed=1)["inputs"]
        # Each event that has been read has one quote.
        return fractions["q"], fractions["e"] * 2000000 / 20000

    assert any("aligned" in line for (line,) in cluster.sql(f"EXPLAIN {sql}"))
    found = {"aligned": shown_and_most()}
    cluster.sql("CREATE PROJECTION priced AS SELECT e.revenue, q.cost FROM events e LEFT JOIN quotes q ON q.quote = e.quote")
    eventually(lambda: any("priced" in line for (line,) in cluster.sql(f"EXPLAIN {sql}")))
    found["projection"] = shown_and_most()
    assert all(shown <= most + 0.01 for shown, most in found.values()), f"shown, and the most that was read: {found}"


def test_I16_a_quotient_by_each_keys_mean_covers(up):
    """Margins of both signs average far nearer zero than any of them lies."""
    cluster = up(SMALL)
    margin = f"(50 + 100 * SQRT({uniform(1)})) * CASE WHEN i % 2 = 0 THEN 1 ELSE -1 END"
    cluster.load("events", f"SELECT i // 4 AS quote, 400 + 200 * {uniform(2)} AS revenue, {margin} AS margin {ROWS}", "--shard-key quote")
    quotes = "(SELECT quote, AVG(revenue) AS revenue, AVG(margin) AS margin FROM events GROUP BY quote)"
    assert_honest(cluster, f"SELECT AVG(margin / revenue) FROM {quotes}", 100)
    assert_honest(cluster, f"SELECT AVG(ABS(revenue / margin)) FROM {quotes}", 100)


def test_I17_the_first_interval_covers_with_one_partition_of_long_keys(up):
    """Where neighbouring rows are alike, strata that paired their slices alike would all show a small variance together."""
    cluster = up(f"{SMALL} --partitions 1")
    rows = "SELECT i // 300 AS contract, hash(i // 300) % 1000 / 10 AS rate FROM range(1000000) AS rows(i)"
    cluster.load("dealt", rows)
    cluster.load("keyed", rows, "--shard-key contract")
    assert_honest(cluster, "SELECT AVG(rate) FROM dealt", 600, max_step=1 / 16)
    assert_honest(cluster, "SELECT AVG(rate) FROM keyed", 600, max_step=1 / 16)


def test_I18_windows_before_and_after_a_filter_do_not_cancel(up):
    """Two windows that are spelled alike are over different groups if a filter lies between them."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """SELECT SUM(n) OVER ({}) / everything FROM (
        SELECT claim IS NULL AS is_clean, COUNT(*) AS n, SUM(COUNT(*)) OVER () AS everything FROM shipments GROUP BY 1) WHERE is_clean"""
    assert_honest(cluster, sql.format("ORDER BY is_clean"), 100)
    assert_honest(cluster, sql.format(""), 100)


def test_I19_the_hours_of_a_computed_interval_cover(up):
    """An interval that is made from minutes keeps all its hours."""
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT CASE WHEN i % 200000 = 7 THEN 500000 ELSE i % 60 END::INT AS delay {ROWS}")
    assert_honest(cluster, "SELECT SUM(delay // 60) FROM shipments", 100)
    assert_honest(cluster, "SELECT SUM(EXTRACT(hour FROM delay * INTERVAL 1 minute)) FROM shipments", 100)


def test_I20_the_stop_covers_with_one_partition_and_small_steps(up):
    """`until` is tried on 1, 2, 3 .. degrees of freedom, and each is a chance of a variance that came out low."""
    cluster = up(f"{SMALL} --partitions 1")
    cluster.load("shipments", f"SELECT {uniform(1)} AS revenue FROM range(1000000) AS rows(i)")
    sql = "SELECT AVG(revenue) FROM shipments"
    assert_honest(cluster, sql, 500, max_step=1 / 256)
    assert_honest(cluster, sql, 2000, moment=stop, until=0.008, max_step=1 / 256)


def load_alike_lanes(cluster):
    """Returns a CTE of their estimates, and the query for their true means."""
    cluster.load("quotes", f"SELECT (hash(i) % 100)::INT AS lane, (i % 2)::INT AS mode, 470 + 60 * {uniform(1)} AS price {ROWS}")
    means = "SELECT lane, AVG(price) AS mean FROM quotes GROUP BY lane"
    return f"WITH lanes AS ({means})", means


def test_I21_a_group_that_is_picked_by_way_of_its_key_covers(up):
    """The luckiest of 100 lanes is as lucky if a subquery names it."""
    cluster = up(SMALL)
    lanes, means = load_alike_lanes(cluster)
    sql = lanes + " SELECT lane, mean FROM lanes WHERE lane {} (SELECT lane FROM lanes ORDER BY mean LIMIT 1)"
    assert_honest(cluster, sql.format("IN"), 100, means)
    assert_honest(cluster, sql.format("="), 100, means)


def test_I22_a_limit_covers_when_its_first_estimated_key_is_tied(up):
    """The key that breaks the tie is the one that picks."""
    cluster = up(SMALL)
    _, means = load_alike_lanes(cluster)
    sql = "SELECT lane, AVG(price) FROM quotes GROUP BY lane ORDER BY {} DESC, AVG(price) LIMIT 3"
    assert_honest(cluster, sql.format("MAX(mode)"), 100, means)
    assert_honest(cluster, sql.format("COUNT(DISTINCT mode)"), 100, means)


def test_I23_a_calendar_that_is_left_joined_keeps_its_empty_days(up):
    """The left join is sampled as an inner one, but a range in its ON leaves the calendar all its days."""
    cluster = up(SMALL)
    cluster.load("calendar", "SELECT DATE '2025-01-01' + range::INT AS day FROM range(365)")
    cluster.load("shipments", f"SELECT DATE '2025-01-01' + (hash(i) % 365)::INT AS day {ROWS}")
    sql = """SELECT AVG(shipped) FROM (
        SELECT c.day, COUNT(s.day) AS shipped FROM calendar c LEFT JOIN shipments s ON s.day = c.day {} GROUP BY c.day)"""
    assert_honest(cluster, sql.format(""), 20, moment=stop, until=0.01)
    assert_honest(cluster, sql.format("AND s.day >= DATE '2025-07-01'"), 20, moment=stop, until=0.01)


def test_I24_a_median_covers_when_a_join_repeats_a_common_value(up):
    """A million rows of one value, each with 37 partners, are more than a 32-bit float can count."""
    cluster = up("--workers 1 --copies 1 --layout fixed --partitions 1 --worker-flag=--memory=3000")
    stops = "CASE WHEN hash(i) % 1000 < 502 THEN 1 ELSE 2 + i % 100 END::INT"
    cluster.load("shipments", f"SELECT {stops} AS stops, 0 AS lane FROM range(16000000) AS rows(i)")
    for table, partners in (("single", 1), ("many", 37)):
        cluster.load(table, f"SELECT 0 AS lane FROM range({partners})")
        sql = f"SELECT MEDIAN(stops) FROM shipments JOIN {table} USING (lane)"
        assert_honest(cluster, sql, 12, "SELECT MEDIAN(stops) FROM shipments", max_step=0.25)


def assert_stops(cluster, sql):
    assert stop(cluster, sql, until=0.01, seed=1), f"it ran on to the exact answer: {sql}"


def test_I01_other_conditional_counts_cover_and_a_clear_one_is_usable(up):
    cluster = up(SMALL)
    load_shipments(cluster)
    lanes = "(SELECT lane, COUNT(claim) AS claims, AVG(hours) AS mean FROM shipments GROUP BY lane)"
    for count in (
        "COUNT(CASE WHEN claims = 0 THEN 'clean' END)",
        "COUNT(NULLIF(LEAST(claims, 1), 1))",
        "MAX(n) FROM (SELECT COUNT(*) FILTER (WHERE claims < 1) OVER () AS n",
        "COUNT(*) FILTER (WHERE mean > 100)",
    ):
        assert_honest(cluster, f"SELECT {count} FROM {lanes}{')' if 'OVER' in count else ''}", 40)
    assert_stops(cluster, f"SELECT COUNT(*) FILTER (WHERE mean > 95) FROM {lanes}")


def test_I05_a_null_that_will_stay_does_not_hold_a_query_up(up):
    cluster = up(SMALL)
    load_shipments(cluster)
    lanes = "WITH lanes AS (SELECT lane, AVG(revenue) AS mean, SUM(claim) AS claims FROM shipments GROUP BY lane)"
    assert_stops(cluster, f"{lanes} SELECT lane, LAG(lane) OVER w, mean / NULLIF(LAG(mean) OVER w, 0) FROM lanes WINDOW w AS (ORDER BY lane)")
    assert_stops(cluster, f"{lanes} SELECT a.lane, b.lane, a.mean, b.mean FROM lanes a LEFT JOIN lanes b ON b.lane = a.lane - 1")
    assert_stops(cluster, f"{lanes} SELECT lane, mean, NULL FROM lanes UNION ALL SELECT lane, NULL, mean FROM lanes")
    rare = "SELECT AVG(revenue), (SELECT COUNT(*) FROM shipments WHERE revenue + hours > 709.9) FROM shipments"
    assert not ask(cluster, rare, 10, moment=stop, until=0.01)
    rare = "SELECT AVG(revenue) FROM shipments UNION ALL SELECT AVG(revenue) FROM shipments WHERE revenue + hours > 709.9"
    assert not ask(cluster, rare, 10, moment=stop, until=0.01)


def test_I08_no_query_stops_on_a_key_that_estimates_have_chosen(up):
    cluster = up(SMALL)
    load_shipments(cluster)
    cluster.load("names", "SELECT range::INT AS lane, 'lane ' || range AS name FROM range(8)")
    cluster.load("grades", "SELECT 500.0 AS least, 'dear' AS grade")
    lanes = "WITH lanes AS (SELECT lane, AVG(revenue) AS mean FROM shipments GROUP BY lane)"
    for sql in (
        "SELECT lane, mean, FIRST_VALUE(lane) OVER (ORDER BY mean DESC) AS chosen FROM lanes",
        "SELECT MAX(mean), (SELECT name FROM names WHERE lane = (SELECT lane FROM lanes ORDER BY mean LIMIT 1)) AS chosen FROM lanes",
        "SELECT MAX(mean), (SELECT COUNT(*) FROM grades WHERE least < (SELECT AVG(mean) FROM lanes)) AS chosen FROM lanes",
        "SELECT lane, mean, RANK() OVER (ORDER BY mean) AS chosen FROM lanes WHERE mean > 400",
        "SELECT lane, mean, grade AS chosen FROM lanes LEFT JOIN grades ON mean > least",
        "SELECT a.lane, a.mean, b.one AS chosen FROM lanes a LEFT JOIN (SELECT lane, 0 AS one FROM lanes WHERE mean > 500) b ON a.lane = b.lane",
    ):
        assert "chosen" in first_estimate(cluster, f"{lanes} {sql}", seed=1).get("notice", ""), sql
        assert not ask(cluster, f"{lanes} {sql}", 3, moment=stop, until=0.01), sql


def test_I11_a_lone_group_that_is_rounded_up_to_its_threshold_covers(up):
    cluster = up(SMALL)
    error = 20 / math.sqrt(12) * math.sqrt(15 / 2000000)  # The standard error, with a sixteenth read.
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + {99.5 - 1.7 * error} AS hours FROM (SELECT 20 * {uniform(1)} AS x {ROWS})")
    mean = "SELECT AVG(hours) FROM shipments"
    assert_honest(cluster, f"{mean} HAVING ROUND(AVG(hours)) >= 100", 600, mean, moment=stop, until=0.01)


def test_I13_a_divisor_that_is_kept_from_zero_keeps_its_interval(up):
    cluster = up(SMALL)
    miles = "CASE WHEN i = 777777 THEN 0 ELSE 100 + i % 900 END"
    cluster.load("shipments", f"SELECT 400 + 200 * {uniform(1)} AS revenue, {miles}::INT AS miles, {miles}::DOUBLE AS km {ROWS}")
    for distance in ("miles", "km"):
        for sql in (
            "SELECT AVG(revenue / x) FROM shipments WHERE x > 0",
            "SELECT AVG(revenue / x) FROM shipments WHERE x <> 0",
            "SELECT AVG(revenue / x) FILTER (WHERE x > 0) FROM shipments",
            "SELECT AVG(CASE WHEN x > 0 THEN revenue / x END) FROM shipments",
            "SELECT AVG(CASE WHEN x = 0 OR x IS NULL THEN 0 ELSE revenue / (2 * x) END) FROM shipments",
            "SELECT AVG(revenue / NULLIF(x, 0)) FROM shipments",
            "SELECT AVG(revenue / (x + 1)) FROM shipments",
        ):
            assert first_estimate(cluster, sql.replace("x", distance), seed=1)["rows"][0][0]["high"] is not None, (sql, distance)
        for value in (f"revenue / ABS({distance} - 100)", f"POWER({distance} - 1, 0.5)", f"CASE WHEN {distance} >= 0 THEN revenue / {distance} END"):
            assert not ask(cluster, f"SELECT AVG({value}) FROM shipments", 5, moment=stop, until=0.05), value


def test_I21_other_ways_of_picking_by_a_key_cover(up):
    cluster = up(SMALL)
    lanes, means = load_alike_lanes(cluster)
    first = "(SELECT lane FROM lanes ORDER BY mean LIMIT 1)"
    for sql in (
        "SELECT lane, mean FROM lanes QUALIFY lane = FIRST_VALUE(lane) OVER (ORDER BY mean)",
        "SELECT a.lane, a.mean FROM lanes a LEFT JOIN (SELECT lane FROM lanes ORDER BY mean LIMIT 99) b ON a.lane = b.lane WHERE b.lane IS NULL",
        f"SELECT lane, mean FROM lanes WHERE lane IN (SELECT lane FROM {first} GROUP BY lane HAVING COUNT(*) > 0)",
        "SELECT a.lane, a.mean FROM lanes a JOIN (SELECT lane, FIRST_VALUE(lane) OVER (ORDER BY mean) AS best FROM lanes) b ON a.lane = b.best AND b.lane = 0",
        "SELECT lane, mean FROM (SELECT *, mean < 498.8 AS is_cheap, COUNT(*) OVER () AS n FROM lanes) WHERE is_cheap AND n > 0",
        "SELECT lane, mean FROM lanes ORDER BY lane = (SELECT lane FROM lanes ORDER BY mean LIMIT 1) DESC, lane LIMIT 1",
    ):
        assert_honest(cluster, f"{lanes} {sql}", 50, means)


def test_I21_a_having_that_compares_no_numbers_covers(up):
    cluster = up(SMALL)
    _, means = load_alike_lanes(cluster)
    for test in ("AVG(price)::VARCHAR LIKE '501%'", "CASE FLOOR(AVG(price)) WHEN 501 THEN true ELSE false END"):
        assert_honest(cluster, f"{means} HAVING {test}", 50, means)


def test_the_lowest_of_many_maxima_covers(up):
    """The ends of a MAX over groups are those of their intervals, and must widen with those when it is picked."""
    cluster = up(SMALL)
    lanes, means = load_alike_lanes(cluster)
    assert_honest(cluster, f"{lanes} SELECT lane, MAX(mean) FROM lanes GROUP BY lane ORDER BY 2 LIMIT 2", 50, means)


def test_I22_a_limit_by_an_estimated_text_covers(up):
    cluster = up(SMALL)
    lanes, means = load_alike_lanes(cluster)
    assert_honest(cluster, f"{means} ORDER BY AVG(price)::VARCHAR LIMIT 3", 50, means)
    nested = "SELECT lane, mean FROM (SELECT *, COUNT(*) OVER () AS n FROM lanes) ORDER BY n, CASE WHEN mean > 501 THEN 'high' ELSE 'low' END, lane LIMIT 3"
    assert_honest(cluster, f"{lanes} {nested}", 50, means)


def test_I23_a_limit_does_not_stop_without_the_groups_that_have_no_partner(up):
    """The idle lanes are the quietest, and no estimate has them."""
    cluster = up(SMALL)
    load_shipments(cluster)
    cluster.load("lanes", "SELECT range::INT AS lane FROM range(11)")
    counts = "SELECT l.lane, COUNT(s.revenue) AS n FROM lanes l LEFT JOIN shipments s ON s.lane = l.lane GROUP BY l.lane"
    for sql in (f"{counts} ORDER BY n LIMIT 3", f"SELECT lane, n, SUM(n) OVER () FROM ({counts}) ORDER BY n LIMIT 3"):
        assert {row[0] for row in cluster.last(sql, until=0.1, seed=1)["rows"]} == {8, 9, 10}, sql
    assert stop(cluster, f"{counts} ORDER BY n DESC LIMIT 3", until=0.1, seed=1)


def test_a_quotient_whose_divisor_is_only_just_known_covers(up):
    """A divisor that is three half-widths from zero seems known to a quarter only when its estimate has strayed."""
    cluster = up(SMALL)
    error = 100 / math.sqrt(12) * math.sqrt(15 / 2000000)  # The standard error, with a sixteenth read.
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + {6 * error} AS margin FROM (SELECT 100 * {uniform(1)} AS x {ROWS})")
    assert_honest(cluster, "SELECT 1 / AVG(margin) FROM shipments", 600)


def test_a_quotient_whose_divisor_is_rarely_known_covers_when_it_is(up):
    """It has then strayed so far that the curve is much steeper at the truth."""
    cluster = up(SMALL)
    error = 100 / math.sqrt(12) * math.sqrt(15 / 100000)  # A lane's standard error, with a sixteenth read.
    margins = f"SELECT (i % 20)::INT AS lane, 100 * {uniform(1)} AS x {ROWS}"
    cluster.load("shipments", f"SELECT lane, x - AVG(x) OVER (PARTITION BY lane) + {4.4 * error} AS margin FROM ({margins})")
    assert_honest(cluster, "SELECT lane, 1 / AVG(margin) FROM shipments GROUP BY lane", 2000)


def test_the_fewest_distinct_values_cover(up):
    """The upper end of a count of groups is a statistical bound, and the lowest of 200 such is too low."""
    cluster = up(SMALL)
    cluster.load("orders", f"SELECT i AS customer, (i % 200)::INT AS store, hash(i) % 10 = 0 AS is_new {ROWS}")
    counts = "SELECT store, COUNT(DISTINCT customer) AS n FROM orders WHERE is_new GROUP BY store"
    assert_honest(cluster, f"{counts} ORDER BY n LIMIT 1", 15, counts)
    assert_honest(cluster, f"SELECT MIN(n) FROM ({counts})", 15)
    (least,) = cluster.duckdb.execute(f"SELECT MIN(n) FROM ({counts})").fetchone()
    assert_honest(cluster, f"SELECT COUNT(*) FILTER (WHERE n < {least}) FROM ({counts})", 15)
    cell = first_estimate(cluster, f"{counts} ORDER BY n LIMIT 1", seed=1)["rows"][0][1]
    assert 0 < cell["low"] < cell["high"], "what has been counted is still certain"
    assert_stops(cluster, "SELECT COUNT(*) FILTER (WHERE n > 3) FROM (SELECT is_new, COUNT(DISTINCT store) AS n FROM orders GROUP BY 1)")


def test_a_nullif_that_is_only_just_sure_covers(up):
    """With NULL as its other branch, a choice has an interval only once it is sure, and may be so because it has strayed."""
    cluster = up(SMALL)
    error = 100 / math.sqrt(12) * math.sqrt(15 / 100000)  # A lane's standard error, with a sixteenth read.
    margins = f"SELECT (i % 20)::INT AS lane, 100 * {uniform(1)} AS x {ROWS}"
    cluster.load("shipments", f"SELECT lane, x - AVG(x) OVER (PARTITION BY lane) + {3.7 * error} AS margin FROM ({margins})")
    for value in ("NULLIF(AVG(margin), 0)", "CASE WHEN AVG(margin) > 0 THEN AVG(margin) END"):
        assert_honest(cluster, f"SELECT lane, {value} FROM shipments GROUP BY lane", 100)


def test_I12_a_loose_target_covers_at_a_low_confidence(up):
    """The narrower the interval, the less far an estimate need stray to meet the same target."""
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + 0.001 AS margin FROM (SELECT 100 * {uniform(1)} AS x {ROWS})")
    sql = "SELECT AVG(margin) FROM shipments"
    assert_honest(cluster, sql, 200, fewest=1, moment=stop, until=0.25, confidence=0.3)


def test_intervals_behind_a_gate_cover_at_a_low_confidence(up):
    """A narrow interval is "known to a quarter" on little evidence, and three times its width allows for little luck."""
    cluster = up(SMALL)
    error = 100 / math.sqrt(12) * math.sqrt(15 / 100000)  # A lane's standard error, with a sixteenth read.
    margins = f"SELECT (i % 20)::INT AS lane, 100 * {uniform(1)} AS x {ROWS}"
    cluster.load("shipments", f"SELECT lane, (x - AVG(x) OVER (PARTITION BY lane)) / {error} AS x FROM ({margins})")
    for value in ("NULLIF(AVG(x + 3), 0)", "1 / AVG(x + 1)", "1 / AVG(x + 2)", "1 / AVG(x + 6)", "LN(AVG(x + 2))"):
        for confidence in (0.3, 0.5):
            sql = f"SELECT lane, {value} FROM shipments GROUP BY lane"
            assert_honest(cluster, sql, 60, fewest=1, confidence=confidence)


def test_I13_other_filters_keep_a_divisor_from_zero(up):
    cluster = up(SMALL)
    miles = "CASE WHEN i = 777777 THEN 0 ELSE 100 + i % 900 END::INT"
    columns = f"(i % 8)::INT AS lane, 400 + 200 * {uniform(1)} AS revenue, {miles} AS miles, 200 * {uniform(2)} - 50 AS margin"
    cluster.load("shipments", f"SELECT {columns}, CASE WHEN i <> 777777 THEN 50 END AS toll {ROWS}")
    cluster.load("lanes", "SELECT range::INT AS lane, (50.5 + range)::DECIMAL(6, 1) AS least, (range % 2)::INT AS zone FROM range(8)")

    def is_bounded(value, test="true", is_filter=False):
        rows = "shipments s JOIN lanes l ON l.lane = s.lane"
        sql = f"SELECT AVG({value}) FILTER (WHERE {test}) FROM {rows}" if is_filter else f"SELECT AVG({value}) FROM {rows} WHERE {test}"
        return first_estimate(cluster, sql, seed=1)["rows"][0][0]["high"] is not None

    guards = ["miles NOT IN (0, 1, 2, 3, 4)", "miles IN (101, 202, 303, 404, 505)", "miles IS DISTINCT FROM 0", "miles > revenue"]
    guards += ["miles * 2 > 10", "miles / 10 >= 1", "miles > least", "miles > toll", "miles > 0 AND zone = 0 OR miles > 9 AND zone = 1"]
    others = ["miles NOT IN (1, 2, 3, 4, 5)", "miles IN (0, 202, 303, 404, 505)", "miles IS DISTINCT FROM 1", "miles > margin"]
    others += ["miles * 0 < 10", "miles >= zone - 1", "miles > 0 OR zone = 1", "miles IS DISTINCT FROM toll"]
    for is_filter in (False, True):
        assert [test for test in guards if not is_bounded("revenue / miles", test, is_filter)] == []
        assert [test for test in others if is_bounded("revenue / miles", test, is_filter)] == []
        assert is_bounded("revenue / (miles - zone)", "miles <> zone", is_filter)
        assert is_bounded("revenue / (miles + zone)", "miles > 0", is_filter)
        assert is_bounded("POWER(margin, 0.5)", "margin > 0", is_filter)
        assert not is_bounded("POWER(margin, 0.5)", "margin > -1", is_filter)
    # A NULL toll sends the shipment of no miles to the ELSE.
    assert not is_bounded("CASE WHEN miles < toll THEN 0 ELSE revenue / miles END")
    assert not is_bounded("CASE WHEN miles NOT IN (toll, 1, 2, 3, 4) THEN 0 ELSE revenue / miles END")


def test_I13_a_filter_on_a_partner_does_not_guard_the_rows_that_have_none(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT CASE WHEN i = 777777 THEN 8 ELSE i % 8 END::INT AS lane, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    cluster.load("lanes", "SELECT range::INT AS lane, CASE WHEN range < 8 THEN 500 ELSE 0 END::INT AS miles FROM range(9)")

    def is_bounded(divisor, test):
        sql = f"SELECT AVG(revenue / {divisor}) FROM shipments s LEFT JOIN lanes l ON l.lane = s.lane AND {test}"
        return first_estimate(cluster, sql, seed=1)["rows"][0][0]["high"] is not None

    for divisor in ("COALESCE(miles, 0)", "GREATEST(miles, 0)"):
        assert not is_bounded(divisor, f"{divisor} > 0"), divisor
    assert is_bounded("miles", "miles <> 0") and is_bounded("ABS(miles)", "miles <> 0")


def test_I13_a_quotient_by_a_negative_zero_has_no_lower_bound(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT CASE WHEN i = 777777 THEN '-0.0'::DOUBLE ELSE 100 + i % 900 END AS km {ROWS}")
    sql = "SELECT AVG(1 / km) FROM shipments"
    assert cluster.duckdb.execute(sql).fetchall() == [(-math.inf,)]
    assert all(update["rows"][0][0]["low"] is None for update in ask(cluster, sql, 5))


def test_I13_a_whole_number_may_be_made_a_negative_zero(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT CASE WHEN i = 777777 THEN 0 ELSE -100 - i % 900 END::INT AS depth {ROWS}")
    for divisor in ("-(depth::DOUBLE)", "depth * -0.3048::DOUBLE"):
        sql = f"SELECT AVG(1 / ({divisor})) FROM shipments"
        assert cluster.duckdb.execute(sql).fetchall() == [(-math.inf,)]
        assert all(update["rows"][0][0]["low"] is None for update in ask(cluster, sql, 5))


def test_a_left_join_of_few_groups_does_not_stop_without_those_that_have_no_partner(up):
    """With under 20 groups all of them decide when the answer is usable, and no estimate has the idle lanes."""
    cluster = up(SMALL)
    load_shipments(cluster)
    cluster.load("lanes", "SELECT range::INT AS lane FROM range(11)")
    sql = "SELECT l.lane, COUNT(s.revenue) FROM lanes l LEFT JOIN shipments s ON s.lane = l.lane GROUP BY l.lane"
    assert len(cluster.last(sql, until=0.1, seed=1)["rows"]) == 11


def test_a_left_join_stops_only_where_no_group_without_a_partner_can_decide(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT (i % 8)::INT AS lane, (i % 30)::INT AS depot, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    cluster.load("lanes", "SELECT range::INT AS lane, 'lane ' || range AS name, (range // 4)::INT AS zone FROM range(11)")
    cluster.load("busy", "SELECT range::INT AS lane, 'lane ' || range AS name FROM range(8)")
    cluster.load("depots", "SELECT range::INT AS depot FROM range(40)")
    cluster.load("docks", "SELECT LEAST(range, 30)::INT AS depot FROM range(200000)")
    rows = "FROM lanes l LEFT JOIN shipments s ON s.lane = l.lane"
    counts = f"SELECT l.lane, COUNT(s.revenue) AS n {rows} GROUP BY l.lane"
    depots = "SELECT d.depot, COUNT(s.revenue) AS n FROM {} d LEFT JOIN shipments s ON s.depot = d.depot GROUP BY 1"
    shares = f"SELECT lane, n / SUM(n) OVER () AS share FROM ({counts})"

    def stops(sql, **fields):
        return stop(cluster, sql, until=0.1, seed=1, **fields)

    lacking = [
        f"SELECT name, AVG(revenue) {rows} GROUP BY name",
        f"SELECT s.lane, SUM(revenue) {rows} GROUP BY s.lane",
        "SELECT l.lane, COUNT(revenue) FROM shipments s RIGHT JOIN lanes l ON s.lane = l.lane GROUP BY 1",
        "SELECT l.lane, COUNT(revenue) FROM shipments s FULL JOIN lanes l ON s.lane = l.lane GROUP BY 1",
        f"SELECT l.lane, COUNT(revenue) {rows} AND zone = 0 GROUP BY 1",
        f"SELECT l.lane, SUM(COUNT(revenue)) OVER (ORDER BY l.lane) {rows} AND zone = 0 GROUP BY 1",
        f"SELECT l.lane, COUNT(revenue) {rows} GROUP BY ROLLUP (1)",
        f"SELECT l.lane, COALESCE(SUM(-revenue), 0) {rows} GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        f"{counts} HAVING COUNT(s.revenue) < 1000000",
        f"{counts} ORDER BY n DESC LIMIT 10",
        f"{counts} ORDER BY -n DESC LIMIT 3",
        shares,
        f"{shares} ORDER BY -n DESC LIMIT 3",
        depots.format("docks"),
        f"SELECT depot, n / SUM(n) OVER () FROM ({depots.format('depots')})",
    ]
    assert [sql for sql in lacking if stops(sql)] == []
    assert not stops(depots.format("depots"), largest=35)
    whole = [
        f"SELECT AVG(revenue) {rows}",
        f"SELECT zone, AVG(revenue) {rows} WHERE zone < 2 GROUP BY zone",
        "SELECT name, AVG(revenue) FROM busy l LEFT JOIN shipments s ON s.lane = l.lane GROUP BY name",
        f"{counts} HAVING COUNT(s.revenue) > 0",
        f"SELECT l.lane, AVG(revenue) {rows} GROUP BY 1 ORDER BY 2 LIMIT 3",
        f"SELECT lane, n, SUM(n) OVER () FROM ({counts}) ORDER BY n DESC LIMIT 3",
        depots.format("depots"),
    ]
    assert [sql for sql in whole if not stops(sql)] == []
    assert stops(counts, largest=5)
    assert stops(counts, focus={"column": "lane", "values": ["1"]})


def test_I15_the_fraction_of_a_partner_is_true(up):
    """Its columns are read only where the sample's keys lead."""
    cluster = up(SMALL)
    cluster.load("events", f"SELECT i // 2 AS quote, {uniform(1)} AS revenue {ROWS}")
    cluster.load("quotes", f"SELECT i AS quote, {uniform(2)} AS cost, (i % 9)::INT AS grade FROM range(1000000) AS rows(i)", "--shard-key quote")
    fields = {"seed": 1}
    for column in ("cost", "grade"):
        sql = f"SELECT AVG(revenue * {column}) FROM events e JOIN quotes q ON q.quote = e.quote"
        assert any("joined columns" in line for (line,) in cluster.sql(f"EXPLAIN {sql}", **fields))
        shown = [update["inputs"] for update in cluster.updates(sql, max_step=1 / 16, **fields)]
        assert len(shown) > 10 and all(it["q"] == it["e"] for it in shown), shown


@pytest.mark.apart
@pytest.mark.parametrize("shape", ["shuffled", "lookup", "nested"])
def test_a_round_that_was_read_before_an_outage_narrows_nothing_in_it(up, shape):
    """A round is held up, by its coordinator or by a straggler, after a worker has done its part. When it goes on,
    half of the partitions have been out of reach for long."""
    cluster = up(SMALL)
    cluster.load("events", f"SELECT (hash(i) % 4000)::INT AS lane, {uniform(1)} AS revenue FROM range(1000000) AS rows(i)")
    cluster.load("quotes", f"SELECT (i % 4000)::INT AS lane, {uniform(2)} AS cost FROM range(400000) AS rows(i)")
    sql = "SELECT AVG(GREATEST(revenue, cost)) AS mean FROM events e JOIN quotes q ON q.lane = e.lane"
    if shape == "nested":
        sql = f"SELECT mean / (SELECT AVG(revenue) FROM events) FROM ({sql})"
    without = ["shuffled_joins"] if shape == "lookup" else ["cached_lookups", "gathered_lookups"]
    assert any("shuffled" in line for (line,) in cluster.sql(f"EXPLAIN {sql}", without=without)) == (shape != "lookup")
    (coordinator,) = [name for name in cluster.nodes if name.startswith("coordinator")]
    late = "worker-0" if shape == "lookup" else coordinator

    def follow(rounds):
        for update in cluster.updates(sql, max_step=1 / 16, seed=1, without=without):
            if update["rows"] and update["state"] != "exact":
                rounds.setdefault(update["inputs"]["e"], time.monotonic())
        return update["rows"]

    for attempt in range(1 if shape == "lookup" else 2):
        with ThreadPoolExecutor(1) as pool:
            following = pool.submit(follow, rounds := {})
            # Halfway through a round, so that no update is on its way to the client.
            while not following.done():
                times = list(rounds.values())
                if len(times) > 1 + attempt and time.monotonic() > times[-1] + max(0.03, (times[-1] - times[-2]) / 2):
                    break
                time.sleep(0.002)
            cluster.pause(late)
            time.sleep(1)
            cluster.pause("worker-1")
            time.sleep(1.2)
            before = len(rounds)
            cluster.resume(late)
            time.sleep(2)
            during = len(rounds)
            cluster.resume("worker-1")
            assert_same(following.result(), cluster.duckdb.execute(sql).fetchall())
        assert during == before, "a round was shown over a second into the outage"
        assert len(rounds) == 15 or shape != "shuffled", "a round that is held back is shown later"


@pytest.mark.parametrize("rows", ["events e", "events e JOIN quotes q ON q.quote = e.quote"])
def test_a_new_focus_is_shown_while_a_round_is_held_up(up, rows):
    """The last whole round is shown again, for the groups that matter now. Those that stay keep their bounds."""
    cluster = up(SMALL)
    cluster.load("events", f"SELECT FLOOR(100 * {uniform(2)} ** 2)::INT AS lane, i % 200000 AS quote, {uniform(1)} AS revenue {ROWS}")
    cluster.load("quotes", "SELECT i % 200000 AS quote FROM range(600000) AS rows(i)")
    sql = f"SELECT lane, COUNT(*), SUM(revenue) FROM {rows} GROUP BY lane"

    def on(*lanes):
        return {"column": "lane", "values": list(map(str, lanes))} if lanes else None

    updates = cluster.updates(sql, max_rows=5, max_step=1 / 512, focus=on(58, 84), without=["cached_lookups", "gathered_lookups", "focus"])
    with cluster.holding_queries(beyond=0.01):
        next(update for update in updates if update["inputs"]["e"] > 0.01)
        cluster.pause("worker-1")
    before = next(update for update in updates if update["state"] == "waiting")
    for lanes in [(), (70, 0), (58, 84)]:
        cluster.http("PUT", f"/v1/query/{before['query_id']}/focus", json.dumps(on(*lanes)).encode())
        since = time.monotonic()
        now = next(update for update in updates if time.monotonic() > since + 1)
        assert (now["state"], now["inputs"]) == ("waiting", before["inputs"])
        assert {row[0] for row in now["rows"]} == {*lanes} | {row[0] for row in before["rows"][:5]}
        assert now["rows"][:5] == before["rows"][:5]
    assert (now["rows"], now["relative_error"]) == (before["rows"], before["relative_error"])


def load_means(cluster, lanes):
    """In each lane the mean of `x` and the median of `m` are 0, with a standard error of 1 once a sixteenth is read."""
    error = 100 / math.sqrt(12) * math.sqrt(15 * lanes / 2000000)
    rows = f"SELECT (i % {lanes})::INT AS lane, 100 * {uniform(1)} / {error} AS x {ROWS}"
    cluster.load("shipments", f"SELECT lane, x - AVG(x) OVER w AS x, (x - MEDIAN(x) OVER w) / SQRT(3) AS m FROM ({rows}) WINDOW w AS (PARTITION BY lane)")


@pytest.mark.parametrize("value", ["1 / ABS(AVG(x + 0.3))", "1 / MEDIAN(m + 0.3)"])
def test_a_divisor_with_a_slack_covers_at_a_low_confidence(up, value):
    """Neither error is a gradient, and each was as narrow as the confidence that was asked for."""
    cluster = up(SMALL)
    load_means(cluster, 20)
    sql = f"SELECT lane, {value} FROM shipments GROUP BY lane"
    assert_honest(cluster, sql, 60, fewest=1, confidence=0.3)


@pytest.mark.parametrize("value", ["1 / (MAX(mean) + 0.05)", "CASE WHEN MAX(mean) > -5.7 THEN MAX(mean) END"])
def test_what_is_stated_only_while_an_extreme_is_clear_of_a_limit_covers(up, value):
    """The lower end of a MAX of estimates is clear only in the runs where it is too high."""
    cluster = up(SMALL)
    load_means(cluster, 20)
    sql = f"SELECT {value} FROM (SELECT lane, AVG(x) AS mean FROM shipments GROUP BY lane)"
    held = [held for _, held in verdicts(cluster, ask(cluster, sql, 1000), sql)]
    assert held.count(False) <= 1 + len(held) / 10


def test_a_left_join_does_not_stop_where_groups_without_a_partner_are_large_named_or_picked(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT (i % 30)::INT AS depot, (i % 101)::INT AS day, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    cluster.load("depots", "SELECT range::INT AS depot, (range // 7)::INT AS zone FROM range(40)")
    cluster.load("docks", "SELECT LEAST(range, 30)::INT AS depot FROM range(1030)")
    cluster.load("days", "SELECT range::INT AS day FROM range(101)")
    rows = "FROM depots d LEFT JOIN shipments s ON s.depot = d.depot"
    counts = f"(SELECT d.depot, COUNT(revenue) AS n {rows} GROUP BY 1)"

    def stops(sql, **fields):
        return stop(cluster, sql, until=0.1, seed=1, **fields)

    lacking = [
        "SELECT d.depot, COUNT(revenue) FROM docks d CROSS JOIN days y LEFT JOIN shipments s ON s.depot = d.depot AND s.day = y.day GROUP BY 1",
        f"SELECT depot, n, SUM(n) OVER () FROM {counts} ORDER BY depot DESC OFFSET 10",
        f"SELECT depot, n FROM {counts} QUALIFY ROW_NUMBER() OVER (ORDER BY n) <= 25",
        f"SELECT depot, n FROM {counts} QUALIFY ROW_NUMBER() OVER (ORDER BY n) <= 3 ORDER BY n DESC LIMIT 3",
        f"SELECT depot, n FROM {counts} WHERE n = (SELECT MIN(n) FROM {counts}) LIMIT 1",
        f"""SELECT depot, n, daily FROM {counts} JOIN (SELECT day, SUM(revenue * day) AS daily FROM shipments GROUP BY 1) ON day = depot
            ORDER BY daily DESC LIMIT 3""",
    ]
    stopped = [sql for sql in lacking if stops(sql)]
    for sql in (f"SELECT zone, d.depot, COUNT(revenue) {rows} GROUP BY 1, 2", f"SELECT depot // 7 AS zone, n FROM {counts}"):
        stopped += [sql] if stops(sql, focus={"column": "zone", "values": ["4"]}) else []
    assert stopped == []
    assert stops(f"SELECT d.depot, COUNT(revenue) {rows} LEFT JOIN days y ON y.day = s.day AND y.day > 5 GROUP BY 1")


def test_a_query_does_not_stop_on_rows_that_were_picked_by_a_mean_without_the_idle_groups(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT (i % 30)::INT AS depot, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    cluster.load("depots", "SELECT range::INT AS depot FROM range(40)")
    cluster.load("busy", "SELECT range::INT AS depot FROM range(30)")

    def stopping(depots):
        counts = f"(SELECT d.depot, COUNT(revenue) AS n FROM {depots} d LEFT JOIN shipments s ON s.depot = d.depot GROUP BY 1)"
        totals, mean = "SELECT depot, SUM(revenue) FROM shipments GROUP BY 1", f"(SELECT AVG(n) FROM {counts})"
        busiest = f"SELECT depot, n FROM (SELECT *, AVG(n) OVER () AS mean FROM {counts} ORDER BY n DESC LIMIT 5) WHERE n < 1.1 * mean"
        nearest = f"SELECT depot, total FROM (SELECT depot, SUM(revenue) AS total, ABS(depot * 3000 - {mean}) AS gap FROM shipments GROUP BY 1 ORDER BY gap LIMIT 3)"
        queries = [f"{totals} HAVING COUNT(*) < 1.1 * {mean}", busiest, f"{busiest} LIMIT 10", nearest]
        return [stop(cluster, sql, until=0.1, seed=1) is not None for sql in queries]

    assert (stopping("depots"), stopping("busy")) == ([False] * 4, [True] * 4)


def test_a_join_does_not_stop_without_a_large_row_whose_partner_is_an_idle_group(up):
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT LEAST(i % 50, 29)::INT AS depot, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    cluster.load("depots", "SELECT range::INT AS depot, (range - 5)::INT AS feeds FROM range(40)")
    counts = "(SELECT feeds, COUNT(revenue) AS n FROM depots d LEFT JOIN shipments s ON s.depot = d.depot GROUP BY 1)"
    totals = "(SELECT depot, SUM(revenue) AS total FROM shipments GROUP BY 1)"
    for rest in (f"JOIN {counts} ON feeds = depot", f"WHERE depot IN (SELECT feeds FROM {counts})"):
        assert 29 in [row[0] for row in cluster.last(f"SELECT depot, total FROM {totals} {rest}", until=0.1, seed=1)["rows"]], rest


@pytest.mark.apart
def test_a_round_that_began_in_one_outage_narrows_nothing_in_the_next(up):
    cluster = up(SMALL)
    cluster.load("events", f"SELECT {uniform(1)} AS revenue {ROWS}")
    sql, lines = "SELECT AVG(revenue) FROM events", []
    cluster.pause("worker-0"), cluster.pause("worker-1")
    for earlier in cluster.updates(sql):
        if earlier["elapsed_ms"] > 2000 and earlier["state"] == "waiting":
            break
    with ThreadPoolExecutor(1) as pool:
        following = pool.submit(lambda: [lines.append(update) for update in cluster.updates(sql, max_step=1 / 16)])
        try:
            eventually(lambda: lines and lines[-1]["state"] == "waiting")
            everywhere = len(earlier["unreachable"])
            cluster.resume("worker-1")
            eventually(lambda: 0 < len(lines[-1]["unreachable"]) < everywhere)
            time.sleep(2)
            cluster.pause("worker-1")
            time.sleep(1.2)
            cluster.resume("worker-0")
            time.sleep(3)
            shown = [line for line in lines if line["rows"]]
        finally:
            cluster.resume("worker-0"), cluster.resume("worker-1")
        following.result()
    assert shown == []
    assert_same(lines[-1]["rows"], cluster.duckdb.execute(sql).fetchall())


BUSIEST = {
    "limit": "SELECT AVG(price) FROM t GROUP BY lane ORDER BY COUNT(*) DESC, lane LIMIT 1",
    "shared_key": "SELECT lane % 2, AVG(price) FROM t GROUP BY lane ORDER BY COUNT(*) DESC, lane LIMIT 1",
    "nested": "SELECT mean / SUM(n) OVER () * 1e6 FROM lanes ORDER BY n DESC, lane LIMIT 1",
    "rank": "SELECT mean FROM (SELECT mean, ROW_NUMBER() OVER (ORDER BY n DESC, lane) AS place FROM lanes) WHERE place = 1",
    "greatest": "SELECT mean FROM lanes WHERE n = (SELECT MAX(n) FROM lanes)",
    "no_less": "SELECT mean FROM lanes WHERE n >= (SELECT MAX(n) FROM lanes)",
    "by_its_key": "SELECT mean FROM lanes WHERE lane = (SELECT lane FROM lanes ORDER BY n DESC, lane LIMIT 1)",
    "joined": """SELECT one, a / mean FROM (SELECT lane // 20 AS one, AVG(price) AS a FROM t GROUP BY 1),
                 (SELECT mean FROM lanes ORDER BY n DESC, lane LIMIT 1)""",
    "joined_to_a_having": """SELECT one, a / mean FROM (SELECT lane // 20 AS one, AVG(price) AS a FROM t GROUP BY 1),
                              (SELECT mean FROM lanes WHERE n >= {most})""",
    "having": "SELECT AVG(price) FROM t GROUP BY lane HAVING COUNT(*) >= {most}",
}


@pytest.mark.parametrize("shape", BUSIEST)
def test_a_picked_row_that_shows_no_key_has_no_interval_of_another_group(up, shape):
    """Twenty lanes are about as busy, and their prices are far apart."""
    cluster = up(SMALL)
    cluster.load("t", f"SELECT (hash(i) % 20)::INT AS lane, 100 + 50 * lane + {uniform(1)} AS price {ROWS}")
    lanes = "WITH lanes AS (SELECT lane, COUNT(*) AS n, AVG(price) AS mean FROM t GROUP BY lane) "
    ((most,),) = cluster.duckdb.execute(lanes + "SELECT MAX(n) FROM lanes").fetchall()
    sql = lanes * ("lanes" in BUSIEST[shape]) + BUSIEST[shape].format(most=most)
    ((*keys, truth),) = cluster.duckdb.execute(sql).fetchall()
    updates = ask(cluster, sql, 20, max_step=0.1) + ask(cluster, sql, 10, stop, until=0.05, max_step=0.1)
    cells = [update["rows"][0][-1] for update in updates if update["rows"][0][:-1] == keys]
    assert updates and sum(not holds(cell, truth) for cell in cells) <= 4
    # Only a row that has clearly passed a test may keep its bounds.
    unbounded = [update for update in updates if "having" not in shape or update["rows"][0][-1]["low"] is None]
    assert all("Select every key" in update["notice"] for update in unbounded)
    cluster.check(sql)


def test_a_picked_row_keeps_its_interval_if_a_name_tells_which_it_is(up):
    cluster = up(SMALL)
    cluster.load("t", f"SELECT (hash(i) % 20)::INT AS lane, 'lane ' || lane AS name, 100 + lane + {uniform(1)} AS price {ROWS}")
    for share in ["", " / SUM(AVG(price)) OVER ()"]:
        sql = f"SELECT name, AVG(price){share} FROM t GROUP BY lane, name ORDER BY 2 DESC LIMIT 3"
        assert all(row[1]["low"] for row in first_estimate(cluster, sql.replace("AVG", "SUM"), max_step=0.1)["rows"])
