"""Intervals that cover less than they state, answers that stop before they are usable, and fractions that are not true."""

import collections
import math
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Refused, assert_covers, eventually, holds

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
    with ThreadPoolExecutor(3) as pool:
        updates = pool.map(lambda seed: moment(cluster, sql, **{"seed": seed, **fields}), range(runs))
        return [update for update in updates if update]


def verdicts(cluster, updates, truth_sql):
    """Each interval that is stated in the last column, as its group and whether it holds. `truth_sql` lists the groups to judge."""
    truths = {row[:-1]: row[-1] for row in cluster.duckdb.execute(truth_sql).fetchall()}
    keys = len(next(iter(truths)))
    cells = [(tuple(row[:keys]), row[-1]) for update in updates for row in update["rows"]]
    stated = [(key, cell) for key, cell in cells if key in truths and (cell["low"], cell["high"]) != (None, None)]
    return [(key, holds(cell, truths[key])) for key, cell in stated]


def assert_honest(cluster, sql, runs, truth_sql=None, **options):
    """To state next to no intervals is honest."""
    held = [held for _, held in verdicts(cluster, ask(cluster, sql, runs, **options), truth_sql or sql)]
    if len(held) >= 10:
        assert_covers(sum(held), len(held))


def load_shipments(cluster):
    """Eight lanes that are alike. Four of them have a few claims, and one shipment has no miles."""
    cluster.load(
        "shipments",
        f"""SELECT (i % 8)::INT AS lane, 400 + 200 * {uniform(1)} AS revenue, 90 + 20 * {uniform(2)} AS hours,
            CASE WHEN i % 200001 = 8 AND i % 8 < 4 OR i % 400000 = 16 THEN 1000 END AS claim,
            CASE WHEN i = 777777 THEN 0 ELSE 100 + i % 900 END::INT AS miles {ROWS}""",
    )


@pytest.mark.xfail
def test_I01_a_count_of_the_groups_that_pass_a_test_covers(up):
    """`COUNT(*) FILTER (WHERE total ..)` over groups takes every group that passes so far for one that will pass in the end.
    "Lanes with no claim" is `stopped` at 8 ± 0 where it is 4. So are `COUNT(CASE ..)`, `COUNT(NULLIF ..)` and the same over a window.
    docs/promises.md, promise 2. Cause: crates/plan/src/finish/outer/frames.rs:109 doubts only the members that are NULL.
    It fails every time: no first interval of 100 holds."""
    cluster = up(SMALL)
    load_shipments(cluster)
    lanes = "(SELECT lane, COUNT(claim) AS claims FROM shipments GROUP BY lane)"
    assert_honest(cluster, f"SELECT COUNT(*) FROM {lanes}", 100)
    assert_honest(cluster, f"SELECT COUNT(*) FILTER (WHERE claims = 0) FROM {lanes}", 100)


@pytest.mark.xfail
def test_I02_the_cheapest_carrier_of_a_large_lane_covers_beside_small_lanes(up):
    """The winner of each window partition is widened by the ratio of all winners to all losers, and not by the rivals that it beat.
    Lanes with one carrier each thus take the allowance from the large ones, whose winners then cover about 55%.
    docs/promises.md, "Honest" (large and small groups apart); docs/nested.md, "Groups that have not been met".
    Cause: crates/plan/src/finish/outer/relation.rs:92 and :270 pool the crowds over partitions. It fails every time."""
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


@pytest.mark.xfail
def test_I03_large_groups_that_pass_a_having_cover_beside_small_ones(up):
    """The allowance for passing a HAVING by luck is a ratio of the groups near the threshold, and noisy small ones lie on both sides of it.
    A tail of small lanes, even one that the HAVING rules out by its counts, takes the large lanes at the stop from 99% to about 52%.
    docs/promises.md, "Honest" (large and small groups apart); docs/intervals.md, "What 95% promises".
    Cause: crates/plan/src/finish/luck.rs:135-138 counts every group in both crowds. It fails every time."""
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


@pytest.mark.xfail
def test_I04_a_query_grouped_by_the_shard_key_does_not_stop_without_its_largest_groups(up):
    """Such groups are certain once met, so the query must run on. Its guard is only that the error is not zero: one hot key, a ROUND or a
    share undoes it. It is then `stopped` after 6%, without most of the largest groups, and a "top 10" is mostly others, each ± 0.
    docs/promises.md, "Usable". Cause: crates/execute/src/totals/answer.rs:94 and crates/plan/src/finish/outer/answer.rs:91.
    All three forms fail every time."""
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


@pytest.mark.xfail
def test_I05_a_nested_query_does_not_stop_while_an_aggregate_has_no_estimate(up):
    """An aggregate whose rows have not been met is NULL, and a nested query leaves NULLs out of its error. With ROLLUP, a window or a
    subquery it is `stopped` "within 1%" with no value where the exact answer has one, even for a COUNT. The plain query runs on.
    docs/promises.md, "Usable": every aggregate. Cause: crates/plan/src/finish/outer/answer.rs:77. About half of the seeds stop so."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = "SELECT lane, AVG(revenue), SUM(claim) FROM shipments WHERE lane < 4 GROUP BY {}"

    def early(sql):
        stops = ask(cluster, sql, 20, moment=stop, until=0.01)
        return sum(any(row[-1]["low"] is None for row in update["rows"]) for update in stops)

    assert early(sql.format("lane")) == 0
    assert early(sql.format("ROLLUP (lane)")) == 0, "so many of 20 runs stopped with a lane's claims unknown"


@pytest.mark.xfail
def test_I06_a_total_whose_join_partner_is_unseen_is_not_taken_for_zero(up):
    """An inner join of two aggregations drops a large group while its rare partner is unseen. Under a left join, `COALESCE(total, 0)` then
    states 0 ± 3 rows for a total of 125 million. docs/promises.md, promise 2.
    Cause: crates/plan/src/finish/outer/column.rs:262 does not ask `can_be_summed`, which outer/join.rs:150 has cleared.
    It fails every time: about one interval in eight holds."""
    cluster = up(SMALL)
    load_shipments(cluster)
    cluster.load("lanes", "SELECT range::INT AS lane FROM range(4)")
    sql = """WITH sales AS (SELECT lane, SUM(revenue) AS total FROM shipments GROUP BY lane),
             claimed AS (SELECT lane, SUM(claim) AS claims FROM shipments WHERE claim IS NOT NULL GROUP BY lane)
        SELECT l.lane, COALESCE(x.total, 0) FROM lanes l LEFT JOIN ({}) x ON x.lane = l.lane"""
    assert_honest(cluster, sql.format("SELECT lane, total FROM sales"), 50)
    assert_honest(cluster, sql.format("SELECT s.lane, s.total FROM sales s JOIN claimed c ON c.lane = s.lane"), 50)


@pytest.mark.xfail
def test_I07_a_quotient_by_a_count_of_groups_covers(up):
    """A count of months that is "12, or as few as 10" divides as 12 ± 2 along the tangent, which stops short of dividing by 10.
    The mean month of a year that has just reached October covers about 45%, and so does a quotient by a median with ties. docs/promises.md, promise 2.
    Cause: crates/plan/src/finish/delta.rs:114 scales by the slope a slack whose ends are real outcomes. It fails every time."""
    cluster = up(SMALL)
    day = "CASE WHEN i < 20 THEN DATE '2025-10-01' ELSE DATE '2025-01-01' + (hash(i) % 273)::INT END"
    cluster.load("shipments", f"SELECT {day} AS day, 400 + 200 * {uniform(1)} AS revenue {ROWS}")
    months = "(SELECT EXTRACT(month FROM day), SUM(revenue) AS total FROM shipments GROUP BY 1)"
    assert_honest(cluster, f"SELECT COUNT(*) FROM {months}", 200)
    assert_honest(cluster, f"SELECT AVG(total) FROM {months}", 200)


@pytest.mark.xfail
def test_I08_a_column_that_is_said_not_to_be_estimated_is_right(up):
    """A key that is taken from another estimated row, or a flag of having a partner, is sent as a plain value with `estimated` false and no
    notice, and counts for nothing in `until`. "The dearest lane" in a `stopped` answer is then any lane.
    docs/http.md, "Queries over HTTP" (`estimated`). Cause: crates/plan/src/finish/outer/answer.rs:36 takes `Provisional` for certain.
    Most seeds show a wrong lane."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """WITH lanes AS (SELECT lane, AVG(revenue) AS mean FROM shipments GROUP BY lane)
        SELECT MAX(mean) AS highest, (SELECT lane FROM lanes ORDER BY mean DESC LIMIT 1) AS dearest FROM lanes"""
    ((_, dearest),) = cluster.duckdb.execute(sql).fetchall()
    stops = ask(cluster, sql, 20, moment=stop, until=0.01)
    plain = [update["rows"][0][1] for update in stops if not update["estimated"][1] and not update.get("notice")]
    assert set(plain) <= {dearest}, f"the dearest lane is {dearest}, and usable answers gave as certain {plain}"


@pytest.mark.xfail
def test_I09_a_test_for_null_of_a_picked_partner_is_not_taken_for_certain(up):
    """After a left join to the groups that pass a HAVING, `CASE WHEN slow.mean IS NOT NULL` is taken as settled for those that pass by luck.
    The notice says that the column has no interval, but one is stated, and covers about 55%. docs/promises.md, promise 2; docs/sql.md, "Nested queries".
    Cause: crates/plan/src/finish/delta.rs:298, and outer/answer.rs:71 does not look at the column's doubt. It fails every time."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """WITH lanes AS (SELECT lane, SUM(revenue) AS total, AVG(hours) AS mean FROM shipments GROUP BY lane)
        SELECT l.lane, l.total, l.total * CASE WHEN slow.mean IS NOT NULL THEN 0.9 ELSE 1 END AS after_rebate
        FROM lanes l LEFT JOIN (SELECT * FROM lanes WHERE mean > 100) slow ON slow.lane = l.lane"""
    assert_honest(cluster, sql, 100, f"SELECT lane, after_rebate FROM ({sql})")


@pytest.mark.xfail
def test_I10_a_case_near_its_threshold_covers_when_it_stops(up):
    """A CASE gets an interval as soon as its test clears one half-width, and `until` stops there. Near the threshold that happens only by luck,
    either way, so about half of the `stopped` answers are within 0.2% of the wrong branch. GREATEST and ABS are judged alike.
    docs/promises.md, "Honest": including the one at which the analyst stops. Cause: crates/plan/src/finish/delta.rs:300.
    About one run in 15 stops, and the test fails every time."""
    cluster = up(SMALL)
    load_shipments(cluster)
    (mean,) = cluster.duckdb.execute("SELECT AVG(hours) FROM shipments").fetchone()
    sql = "SELECT CASE WHEN AVG(hours) > {} THEN 0.9 * AVG(revenue) ELSE AVG(revenue) END FROM shipments"
    assert_honest(cluster, sql.format(mean + 1), 100, moment=stop, until=0.01)
    assert_honest(cluster, sql.format(mean + 0.0005), 800, moment=stop, until=0.01)


@pytest.mark.xfail
def test_I11_a_lone_group_that_passes_a_having_by_luck_covers(up):
    """A group with no crowd is not widened, however narrowly it passes. One that truly falls just short is shown only when its estimate has
    strayed, and `until` stops there: under two thirds of those intervals hold. Only groups that are picked by size have a narrow lead doubted.
    docs/intervals.md, "What 95% promises": of the intervals that you are shown. Cause: crates/plan/src/finish/luck.rs:138 and :204.
    About one run in 20 stops, and the test fails every time."""
    cluster = up(SMALL)
    load_shipments(cluster)
    (mean,) = cluster.duckdb.execute("SELECT AVG(hours) FROM shipments").fetchone()
    error = 20 / math.sqrt(12) * math.sqrt(15 / 2000000)  # The standard error, with a sixteenth read.
    sql, truth = "SELECT AVG(hours) FROM shipments HAVING AVG(hours) > {}", "SELECT AVG(hours) FROM shipments"
    assert_honest(cluster, sql.format(mean - 1), 100, truth, moment=stop, until=0.01)
    assert_honest(cluster, sql.format(mean + 1.7 * error), 1000, truth, moment=stop, until=0.01)


@pytest.mark.xfail
def test_I12_a_loose_target_covers_when_it_stops(up):
    """`until` is relative to the estimate, so for a value near zero a loose one is met only by estimates that have strayed from zero.
    The documents admit 89%. With the engine's own rounds, about one `stopped` interval in eight holds.
    docs/promises.md, "Honest"; docs/estimator.md, "Why 1.05". Cause: crates/cluster/src/query/online.rs:127 stops at any target above 0.
    About one run in 15 stops, and the test fails every time."""
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT x - AVG(x) OVER () + 0.001 AS margin FROM (SELECT 100 * {uniform(1)} AS x {ROWS})")
    sql = "SELECT AVG(margin) FROM shipments"
    assert_honest(cluster, sql, 100)
    try:
        assert_honest(cluster, sql, 600, moment=stop, until=1.0)
    except Refused as refusal:
        assert refusal.status == 400


@pytest.mark.xfail
def test_I13_an_infinite_answer_has_no_finite_interval(up):
    """With one shipment of no miles, `AVG(revenue / miles)` is infinite. It is `stopped` with a finite interval of ±1% unless the sample happens to meet that row,
    though the stored range shows that the divisor has a zero. The documents admit it.
    docs/promises.md, promise 2; docs/estimator.md, section 3. Cause: crates/plan/src/online/ends.rs:293 leaves zero out of a divisor.
    It fails every time: 15 runs in 16 stop so."""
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


@pytest.mark.xfail
def test_I16_a_quotient_by_each_keys_mean_covers(up):
    """A key's mean is bounded as if it were one of its rows. But margins of both signs average far nearer zero than any of them lies, so
    a few keys outweigh the bound, and a sum of quotients by that mean covers about two times in three.
    docs/promises.md, promise 2; docs/estimator.md, section 3: "`B` is a fact about the data".
    Cause: crates/plan/src/online/by_key.rs:158 lends the mean its column's `nearest_zero`. It fails every time."""
    cluster = up(SMALL)
    margin = f"(50 + 100 * SQRT({uniform(1)})) * CASE WHEN i % 2 = 0 THEN 1 ELSE -1 END"
    cluster.load("events", f"SELECT i // 4 AS quote, 400 + 200 * {uniform(2)} AS revenue, {margin} AS margin {ROWS}", "--shard-key quote")
    quotes = "(SELECT quote, AVG(revenue) AS revenue, AVG(margin) AS margin FROM events GROUP BY quote)"
    assert_honest(cluster, f"SELECT AVG(margin / revenue) FROM {quotes}", 100)
    assert_honest(cluster, f"SELECT AVG(ABS(revenue / margin)) FROM {quotes}", 100)


@pytest.mark.xfail
def test_I17_the_first_interval_covers_with_one_partition_of_long_keys(up):
    """All the strata of a partition pair their slices at the same XOR distance. Where neighbouring rows are alike, their differences are then
    small together, yet each counts as a degree of freedom. With `max_step`, the first interval covers 86% with one partition and 91% with two.
    docs/promises.md, promise 2; docs/estimator.md, "Why t". Cause: crates/execute/src/sample/stretch.rs:161 only masks one shared order.
    It fails every time."""
    cluster = up(f"{SMALL} --partitions 1")
    rows = "SELECT i // 300 AS contract, hash(i // 300) % 1000 / 10 AS rate FROM range(1000000) AS rows(i)"
    cluster.load("dealt", rows)
    cluster.load("keyed", rows, "--shard-key contract")
    assert_honest(cluster, "SELECT AVG(rate) FROM dealt", 600, max_step=1 / 16)
    assert_honest(cluster, "SELECT AVG(rate) FROM keyed", 600, max_step=1 / 16)


@pytest.mark.xfail
def test_I18_windows_before_and_after_a_filter_do_not_cancel(up):
    """Two windows that are spelled alike are taken to be over the same groups, though a filter lies between them. While the filtered group is
    unseen their bounds cancel, and the share of shipments with no claim is `stopped` at 1 ± 0, which it is not.
    docs/promises.md, promise 2. Cause: crates/plan/src/finish/outer/window.rs:182 names a frame by its text alone. About half of the seeds miss."""
    cluster = up(SMALL)
    load_shipments(cluster)
    sql = """SELECT SUM(n) OVER ({}) / everything FROM (
        SELECT claim IS NULL AS is_clean, COUNT(*) AS n, SUM(COUNT(*)) OVER () AS everything FROM shipments GROUP BY 1) WHERE is_clean"""
    assert_honest(cluster, sql.format("ORDER BY is_clean"), 100)
    assert_honest(cluster, sql.format(""), 100)


@pytest.mark.xfail
def test_I19_the_hours_of_a_computed_interval_cover(up):
    """`EXTRACT(hour ..)` of any interval is bounded by ±60, but one that is made from minutes keeps all its hours. A few long delays
    then lie far outside the bound, and the total covers about half of the time. docs/promises.md, promise 2; docs/estimator.md, section 3.
    Cause: crates/plan/src/online/ends.rs:251. It fails every time."""
    cluster = up(SMALL)
    cluster.load("shipments", f"SELECT CASE WHEN i % 200000 = 7 THEN 500000 ELSE i % 60 END::INT AS delay {ROWS}")
    assert_honest(cluster, "SELECT SUM(delay // 60) FROM shipments", 100)
    assert_honest(cluster, "SELECT SUM(EXTRACT(hour FROM delay * INTERVAL 1 minute)) FROM shipments", 100)


@pytest.mark.xfail
def test_I20_the_stop_covers_with_one_partition_and_small_steps(up):
    """`max_step` overrides the least of 32 pairs, so with one partition `until` is tried on 1, 2, 3 .. degrees of freedom, and stops on a
    variance that came out low. The factor of 1.05 does not pay for that: the stop covers about 91%, where the first interval covers 95%.
    docs/promises.md, "Honest"; docs/estimator.md, "Why 1.05". Cause: crates/cluster/src/query/pacing.rs:158. It fails nearly every time."""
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


@pytest.mark.xfail
def test_I21_a_group_that_is_picked_by_way_of_its_key_covers(up):
    """`WHERE lane = (SELECT lane .. ORDER BY mean LIMIT 1)` shows the luckiest of 100 lanes with no allowance, and covers about 30%. With `IN` it
    covers 99%. The pick is lost likewise through FIRST_VALUE, a left join's IS NULL, and a flag that a window keeps from its filter.
    docs/promises.md, promise 2; docs/nested.md: rows that estimates have picked are widened.
    Cause: crates/plan/src/finish/outer/relation.rs:210 drops the subquery's picks, and :266 sees only compared numbers. It fails every time."""
    cluster = up(SMALL)
    lanes, means = load_alike_lanes(cluster)
    sql = lanes + " SELECT lane, mean FROM lanes WHERE lane {} (SELECT lane FROM lanes ORDER BY mean LIMIT 1)"
    assert_honest(cluster, sql.format("IN"), 100, means)
    assert_honest(cluster, sql.format("="), 100, means)


@pytest.mark.xfail
def test_I22_a_limit_covers_when_its_first_estimated_key_is_tied(up):
    """In a nested query only a rank is expected to tie, so after `ORDER BY COUNT(DISTINCT ..)` the key that really picks earns no allowance, and
    the top 3 cover about 55%. A key of text, such as `CASE WHEN mean > .. THEN 'high'`, earns none either.
    docs/promises.md, promise 2; docs/estimator.md, "Picking is luck". Cause: crates/plan/src/finish/outer/relation.rs:322. It fails every time."""
    cluster = up(SMALL)
    _, means = load_alike_lanes(cluster)
    sql = "SELECT lane, AVG(price) FROM quotes GROUP BY lane ORDER BY {} DESC, AVG(price) LIMIT 3"
    assert_honest(cluster, sql.format("MAX(mode)"), 100, means)
    assert_honest(cluster, sql.format("COUNT(DISTINCT mode)"), 100, means)


@pytest.mark.xfail
def test_I23_a_calendar_that_is_left_joined_keeps_its_empty_days(up):
    """The left join is sampled as an inner one, so a range in its ON narrows the calendar too. The days that are left are then taken for every day
    there can be. The mean day of a year with half a year's shipments is `stopped` at twice its value ± 0.2%, and the count of days at 184 ± 0.
    docs/promises.md, promise 2; docs/nested.md, "Groups that have not been met". Cause: crates/plan/src/online/mod.rs:170 takes the narrowed
    range as the key's domain, and crates/plan/src/finish/outer/block.rs:50 lets that overrule `may_lack_groups`. It fails every time."""
    cluster = up(SMALL)
    cluster.load("calendar", "SELECT DATE '2025-01-01' + range::INT AS day FROM range(365)")
    cluster.load("shipments", f"SELECT DATE '2025-01-01' + (hash(i) % 365)::INT AS day {ROWS}")
    sql = """SELECT AVG(shipped) FROM (
        SELECT c.day, COUNT(s.day) AS shipped FROM calendar c LEFT JOIN shipments s ON s.day = c.day {} GROUP BY c.day)"""
    assert_honest(cluster, sql.format(""), 20, moment=stop, until=0.01)
    assert_honest(cluster, sql.format("AND s.day >= DATE '2025-07-01'"), 20, moment=stop, until=0.01)


@pytest.mark.xfail
def test_I24_a_median_covers_when_a_join_repeats_a_common_value(up):
    """A histogram counts in 32-bit floats. A million rows of one value, each with 37 partners, are rounded the same way as they are added, and
    the bucket comes out 1% or 2% short. A median of 1, with 50.2% of the rows, is then stated as 2 ± 0.4% for the rest of the query.
    docs/promises.md, promise 2. Cause: crates/estimate/src/histogram.rs:78. It fails every time, unless a busy machine makes the rounds small."""
    cluster = up("--workers 1 --copies 1 --layout fixed --partitions 1 --worker-flag=--memory=3000")
    stops = "CASE WHEN hash(i) % 1000 < 502 THEN 1 ELSE 2 + i % 100 END::INT"
    cluster.load("shipments", f"SELECT {stops} AS stops, 0 AS lane FROM range(16000000) AS rows(i)")
    for table, partners in (("single", 1), ("many", 37)):
        cluster.load(table, f"SELECT 0 AS lane FROM range({partners})")
        sql = f"SELECT MEDIAN(stops) FROM shipments JOIN {table} USING (lane)"
        assert_honest(cluster, sql, 12, "SELECT MEDIAN(stops) FROM shipments", max_step=0.25)
