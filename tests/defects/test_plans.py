"""No rewrite of a plan changes its answer. These are the siblings of the optimiser's bugs in test_sql.py."""

import pytest
from harness import Refused
from test_sql import FLAGS, ORDERS, SALES, rows_or_refusal, with_orders

EXACT = {"without": ["estimates"]}


def with_sales(up, flags=""):
    cluster = up(f"{FLAGS} {flags}")
    cluster.load("sales", SALES, "--shard-key id")
    return cluster


def on_both_paths(cluster, sql, **options):
    cluster.check(sql, **options)
    cluster.check(sql, **options, **EXACT)


def test_Q01_a_view_or_a_repeated_subquery_of_floats_equals_itself(up):
    """Every region has a best product. DuckDB is no judge here, since it computes these twice."""
    cluster = with_sales(up)
    totals = "SELECT region, product, AVG(amount) AS mean, MAX(day) AS last FROM sales GROUP BY 1, 2"
    cluster.both(f"CREATE VIEW totals AS {totals}")
    for _ in range(3):
        for rows in ("totals", f"({totals})"):
            best = f"SELECT MAX(mean) FROM {rows} m WHERE m.region = t.region"
            sql = f"SELECT COUNT(DISTINCT region), MAX(last) IS NULL FROM {rows} t WHERE mean = ({best})"
            assert cluster.sql(sql) == cluster.sql(sql, **EXACT) == [[40, False]]


def test_Q02_a_cte_is_computed_once_wherever_it_is_used(up):
    cluster = with_sales(up)
    cluster.both(
        """CREATE VIEW strangers AS WITH picked AS (SELECT id, amount FROM sales WHERE random() < 0.01 ORDER BY id)
           SELECT id FROM picked WHERE amount >= 0 EXCEPT SELECT id FROM (SELECT * FROM picked LIMIT 400000)"""
    )
    on_both_paths(cluster, "SELECT COUNT(*) FROM strangers")
    on_both_paths(cluster, "WITH one AS (SELECT random() AS r) SELECT COUNT(*) FROM one a, one b WHERE a.r = b.r")
    on_both_paths(
        cluster,
        """WITH picked AS (SELECT id FROM sales WHERE random() < 0.01), halves AS (SELECT id FROM picked WHERE random() < 0.5)
           SELECT (SELECT COUNT(*) FROM halves) - (SELECT COUNT(*) FROM halves a JOIN picked b ON a.id = b.id)""",
    )


def test_Q02_a_cte_that_outgrows_memory_is_computed_once_too(up):
    """A coordinator with --memory=512 keeps results of up to 8 MiB in memory. This one has about 20."""
    cluster = with_sales(up, "--coordinator-flag=--memory=512")
    cluster.check(
        """WITH picked AS (SELECT id, random() AS r, amount, day, 'a rather long text, ' || id AS note FROM sales)
           SELECT COUNT(*), MAX(a.note), MAX(b.day) FROM picked a JOIN picked b ON a.id = b.id AND a.r = b.r"""
    )


def test_a_random_condition_is_asked_of_each_joined_row(up):
    """Below the join it would keep or drop all 600 partners of a row together."""
    cluster = with_orders(up)
    kept = "SELECT a.id, COUNT(*) AS n FROM orders a, orders b WHERE random() < 0.5 GROUP BY a.id"
    assert cluster.sql(f"SELECT COUNT(*), MAX(n) < 600 FROM ({kept})") == [[600, True]]


def test_a_condition_guards_the_next_in_a_delete(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT IF(i % 3 = 0, 'n/a', i::VARCHAR) AS s FROM range(30) t(i)")
    cluster.sql("DELETE FROM t WHERE s <> 'n/a' AND CAST(s AS INT) > 5")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[14]]


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_Q08_distinct_texts_are_counted_within_memory_beside_anything(up):
    cluster = up(f"{FLAGS} --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    cluster.load("visits", "SELECT i // 2 AS visitor, i % 4 AS code, NULLIF('p' || i % 7, 'p0') AS page FROM range(120000) t(i)")
    counts = "COUNT(DISTINCT page) FILTER (WHERE code > 0) AS a, COUNT(DISTINCT page || code) AS b"
    for rows in [
        f"SELECT {counts} FROM visits GROUP BY visitor",
        f"SELECT {counts} FROM visits GROUP BY ROLLUP (visitor)",
        "SELECT COUNT(DISTINCT page) OVER (PARTITION BY visitor ORDER BY code) AS a, 1 AS b FROM visits",
    ]:
        cluster.check(f"SELECT SUM(a), SUM(b) FROM ({rows})", **EXACT)


def test_Q26_a_step_is_taken_twice_also_with_another_between(up):
    cluster = with_orders(up)
    rows = "SELECT kind, SUM(price) AS price FROM orders GROUP BY kind"
    for step in ("kind, -price AS price", "price, kind", "kind, -price AS price", "kind, -price AS price"):
        rows = f"SELECT {step} FROM ({rows})"
        cluster.check(rows, **EXACT)


def test_Q27_the_last_branch_of_a_union_keeps_its_own_columns(up):
    cluster = with_orders(up)
    rows = "SELECT id, id + 1 AS next FROM orders"
    cluster.check(f"SELECT id, next FROM ({rows}) WHERE false UNION ALL SELECT next, id FROM ({rows})")
    cluster.check(" UNION ALL ".join(f"SELECT id + {step} FROM orders WHERE id < 3" for step in range(60)))


def test_a_total_of_few_rows_is_given_once_beside_a_large_table(up):
    """Every task of the stage that scans the large table would give it."""
    cluster = with_sales(up)
    cluster.load("orders", ORDERS)
    kinds = "WITH kinds AS (SELECT kind, MAX(state) AS state FROM orders GROUP BY kind)"
    totals = "SELECT COUNT(state) FROM kinds UNION ALL SELECT COUNT(kind) + COUNT(state) FROM kinds"
    cluster.check(f"{kinds} {totals} UNION ALL SELECT id FROM sales WHERE id % 100000 = 7", **EXACT)


def test_a_subquerys_order_holds_through_a_condition_or_a_value_that_is_a_join(up):
    cluster = with_sales(up)
    dearest = "(SELECT id, region FROM sales ORDER BY amount DESC, id) d"
    wanted = cluster.duckdb.execute("SELECT id FROM sales WHERE id % 2 = 0 ORDER BY amount DESC, id LIMIT 5").fetchall()
    assert cluster.sql(f"SELECT id FROM {dearest} WHERE id IN (SELECT id * 2 FROM sales) LIMIT 5") == [list(it) for it in wanted]
    wanted = cluster.duckdb.execute("SELECT id, 1 FROM sales ORDER BY amount DESC, id LIMIT 5").fetchall()
    rows = cluster.sql(f"SELECT id, (SELECT COUNT(*) FROM sales s WHERE s.id = d.id) FROM {dearest} LIMIT 5")
    assert rows == [list(it) for it in wanted]


def test_an_empty_answer_does_not_hand_later_answers_to_other_subqueries(up):
    """The IN has no rows, so what it seeks is dropped, with the subquery inside that."""
    cluster = with_sales(up)
    cluster.load("orders", ORDERS)
    some = "(SELECT * FROM sales WHERE id < (SELECT MAX(id) - 99 FROM orders)) a"
    sought = "region + (SELECT 1 + (SELECT MIN(id) + 7 FROM orders))"
    nothing = "SELECT MAX(id) FROM orders GROUP BY kind HAVING COUNT(*) > 1000"
    cluster.check(f"SELECT COUNT(*) FROM {some} WHERE {sought} NOT IN ({nothing})")
    cluster.check(f"SELECT COUNT(*) FROM {some} WHERE region = 1 OR {sought} IN ({nothing})")


def test_a_part_that_is_run_once_may_be_all_of_a_subquery(up):
    cluster = with_orders(up)
    heaviest = "SELECT kind FROM orders GROUP BY kind ORDER BY SUM(weight) DESC, kind LIMIT 2"
    on_both_paths(cluster, f"SELECT id FROM orders WHERE id = 5 OR kind NOT IN ({heaviest})")
    on_both_paths(cluster, f"SELECT b.id FROM orders a JOIN orders b ON a.id = b.id AND b.kind IN ({heaviest}) WHERE a.kind IN ({heaviest})")


def test_rows_are_sorted_by_any_computed_key(up):
    cluster = with_sales(up)
    cluster.load("orders", ORDERS)
    for table, value in [("orders", "weight"), ("sales", "amount")]:
        for key in [f"{value} < 5", f"CASE WHEN {value} > 5 THEN day END", "abs(id - 70) < 9", f"abs({value} - 3) + 1"]:
            cluster.check(f"SELECT id FROM {table} ORDER BY {key}, id DESC LIMIT 50", ordered=True)
            ranks = f"SELECT id, RANK() OVER (PARTITION BY {key} ORDER BY id % 9 < 4, id) AS r FROM {table}"
            cluster.check(f"SELECT SUM(id * r) FROM ({ranks})")
            cluster.check(f"SELECT id % 3, STRING_AGG(id::VARCHAR, ',' ORDER BY {key}, id) FROM {table} WHERE id < 90 GROUP BY 1")
        on_both_paths(cluster, f"SELECT day FROM {table} GROUP BY day ORDER BY SUM({value}) > 99, day", ordered=True)
        cluster.check(f"SELECT COUNT(*) FROM (SELECT id FROM {table} ORDER BY random() LIMIT 5)")


def test_a_random_operand_is_drawn_once(up):
    """Of 360,000 rows. Each margin is over ten standard errors."""
    cluster = with_orders(up)
    for condition, share in [
        ("random() BETWEEN 0.2 AND 0.3", 0.1),
        ("COALESCE(CASE WHEN random() < 0.5 THEN a.id END, -1) IS NULL", 0),
        ("floor(random() * 2) NOT IN (0, a.id * 0 + 1)", 0),
        ("a.id < 0 OR NULLIF(floor(random() * 2), 0) NOT IN (SELECT 1e0 FROM orders)", 0),
    ]:
        [[count]] = cluster.sql(f"SELECT COUNT(*) FROM orders a, orders b WHERE {condition}")
        assert count / 360000 == pytest.approx(share, rel=0.06), condition
    between = "SELECT COUNT(*) FILTER (WHERE random() BETWEEN 0.2 AND 0.3) FROM orders a, orders b"
    assert cluster.sql(between) == [[pytest.approx(36000, rel=0.06)]]
    cluster.sql("UPDATE orders SET weight = COALESCE(weight, random())")
    assert cluster.sql("SELECT COUNT(weight) FROM orders") == [[600]]
    with pytest.raises(Refused, match="drawn twice"):
        cluster.sql("UPDATE orders SET kind = (random() BETWEEN 0.2 AND 0.3)::INTEGER")


def test_a_correlated_key_is_grouped_by_however_it_is_written(up):
    cluster = with_orders(up)
    cluster.load("calls", "SELECT i AS n, TIMESTAMP '2026-01-01' + INTERVAL (i * 5) HOUR AS began FROM range(100) t(i)")
    day = "CAST(began AS DATE)"
    for key in [
        f"{day} IN (o.day)",
        f"NOT {day} <> o.day",
        f"1 = 0 OR {day} = o.day",
        f"({day} = o.day) = true",
        f"{day} = o.day AND n < 30 OR {day} = o.day AND n > 50",
        "n = o.id + 1 AND n < 30 OR n = o.id + 1 AND n > 50",
    ]:
        cluster.check(f"SELECT id, (SELECT COUNT(*) FROM calls WHERE {key}) FROM orders o")
        groups = f"SELECT 1 FROM calls WHERE {key} GROUP BY n % 2 HAVING COUNT(*) > 2"
        on_both_paths(cluster, f"SELECT COUNT(*) FROM orders o WHERE EXISTS ({groups})")


def test_a_random_operand_in_an_on_is_drawn_once(up):
    """Once for each of 360,000 pairs. Each margin is over ten standard errors."""
    cluster = with_orders(up)
    sql = "SELECT COUNT(b.id) FROM orders a LEFT JOIN orders b ON random() + 0 * (a.id + b.id) BETWEEN 0.2 AND 0.3"
    assert cluster.sql(sql) == [[pytest.approx(36000, rel=0.06)]]
    for join in ["JOIN", "FULL JOIN"]:
        pairs = f"FROM orders a {join} orders b ON"
        assert cluster.sql(f"SELECT COUNT(a.id + b.id) {pairs} COALESCE(CASE WHEN random() < 0.5 THEN a.id END, b.id) IS NULL") == [[0]]
        assert cluster.sql(f"SELECT COUNT(*) {pairs} floor(random() * 2) IN (a.id * 0, b.id * 0 + 1)") == [[360000]]
        partners = f"SELECT COUNT(*) AS n {pairs} random() BETWEEN 0.25 AND 0.75 GROUP BY a.id"
        assert cluster.sql(f"SELECT COUNT(*), MIN(n) > 170, MAX(n) < 430 FROM ({partners})") == [[600, True, True]]


def test_a_mean_draws_its_random_numbers_once(up):
    """It is a sum over a count, which must be of the same rows."""
    cluster = with_sales(up)
    for mean in ["AVG(CASE WHEN random() < 0.5 THEN 1 END)", "AVG(1) FILTER (WHERE random() < 0.5)"]:
        on_both_paths(cluster, f"SELECT region, {mean} FROM sales GROUP BY 1")
        cluster.check(f"SELECT DISTINCT {mean} OVER (PARTITION BY region) FROM sales")


def test_a_random_subquery_or_cell_is_not_drawn_twice(up):
    cluster = with_orders(up)
    some = "(SELECT MAX(id) FROM orders m WHERE m.id = o.id AND random() < 0.5)"
    on_both_paths(cluster, f"SELECT COUNT(*) FROM orders o WHERE COALESCE({some}, -1) IS NULL")
    most = "(SELECT MAX(random()) FROM orders m WHERE m.kind = o.kind)"
    for options in [{}, EXACT]:
        assert cluster.sql(f"SELECT COUNT(*) FROM orders o WHERE {most} = {most}", **options) == [[0]]
    cells = ", ".join(["(COALESCE(CASE WHEN random() < 0.5 THEN 1 END, 2))"] * 100)
    assert rows_or_refusal(cluster, f"SELECT COUNT(x) FROM (VALUES {cells}) v(x)") in (None, [[100]])


def test_not_in_minds_a_null_when_what_it_seeks_turns_out_constant(up):
    cluster = with_orders(up)
    for sought in ["id > 9 AND false", "NOT (id > 9 OR 1 = 1)", "5 BETWEEN 7 AND id", "1 NOT IN (1, id)"]:
        for rows in ["SELECT kind >= 0 FROM orders", "SELECT id >= 0 FROM orders"]:
            on_both_paths(cluster, f"SELECT COUNT(*) FROM orders WHERE ({sought}) NOT IN ({rows})")


def test_rows_with_no_column_are_sorted_by_a_constant(up):
    cluster = with_sales(up)
    for window in ["ORDER BY 1", "PARTITION BY 'a'", "PARTITION BY 1 ORDER BY NULL", "ORDER BY (SELECT NULL)"]:
        calls = f"ROW_NUMBER() OVER ({window}) AS a, COUNT(*) OVER ({window}) AS b"
        cluster.check(f"SELECT SUM(a), SUM(b) FROM (SELECT {calls} FROM sales WHERE id < 60000)")


def test_whether_a_subquery_has_rows_is_asked_once(up):
    """Asked for every pair of rows, each of these would take many minutes."""
    cluster = with_sales(up)
    for condition in [
        "id < 0 OR id NOT IN (SELECT id + 1 FROM sales)",
        "EXISTS (SELECT 1 FROM sales)",
        "id < 9 OR NOT EXISTS (SELECT * FROM sales WHERE region > 0)",
        "NOT EXISTS (SELECT 1 FROM sales WHERE amount < 0)",
    ]:
        cluster.check(f"SELECT COUNT(*), MAX(product) FROM sales WHERE {condition}", seconds=60, without=["estimates"])
    # DuckDB lists all the pairs of this one.
    later = "id < 5 OR EXISTS (SELECT 1 FROM sales other WHERE sales.id > 1000)"
    assert cluster.sql(f"SELECT COUNT(*) FROM sales WHERE {later}", seconds=60) == [[399004]]


def test_a_correlated_value_may_stand_anywhere(up):
    cluster = with_orders(up)
    last = "(SELECT MAX(id) FROM orders m WHERE m.kind = o.kind)"
    for sql in [
        f"SELECT COUNT(*) FROM orders o JOIN orders b ON b.id = {last}",
        f"SELECT o.id, b.id FROM orders b FULL JOIN orders o ON b.id = {last}",
        "SELECT o.id FROM orders o JOIN orders b ON b.id = o.id + 1 AND b.price > (SELECT AVG(price) FROM orders m WHERE m.kind = b.kind AND m.state = o.state)",
        f"SELECT SUM({last}), AVG({last}) FROM orders o",
        f"SELECT {last}, COUNT(*) FROM orders o GROUP BY 1",
        f"SELECT id, RANK() OVER (ORDER BY {last}) FROM orders o",
        "SELECT id, (SELECT COUNT(*) FROM orders m WHERE m.kind = o.kind AND o.price > 1) FROM orders o",
        "SELECT COUNT(*) FROM orders o WHERE price < (SELECT MAX(price) FROM orders m WHERE o.state = 'a')",
        "SELECT id, (SELECT COUNT(*) FROM orders m WHERE m.kind BETWEEN o.kind AND o.kind) FROM orders o",
    ]:
        on_both_paths(cluster, sql)
    cluster.check(f"SELECT id FROM orders o ORDER BY {last}, id LIMIT 5", ordered=True)


def test_a_range_that_ends_before_its_row_has_all_the_rows_with_no_key(up):
    """They are more than one batch. DuckDB is no judge here: now and then it gives rows with one key different counts."""
    cluster = with_sales(up)
    for frame, reach, of_nulls in [
        ("NULLS FIRST RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING", 3, 10_000),
        ("RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING", 40, 400_000),
    ]:
        counts = f"SELECT region, COUNT(*) OVER (ORDER BY NULLIF(region, 3) {frame}) AS n FROM sales"
        keys = [key for key in range(40) if key != 3]
        wanted = [[key, 10_000 * sum(key - reach <= other < key for other in keys)] for key in keys]
        assert sorted(cluster.sql(f"SELECT DISTINCT region, n FROM ({counts})")) == sorted([*wanted, [3, of_nulls]])


def test_a_cte_that_outgrows_memory_keeps_the_types_of_its_texts(up):
    """A coordinator with --memory=512 keeps results of up to 8 MiB in memory."""
    cluster = with_sales(up, "--coordinator-flag=--memory=512")
    cluster.check(
        """WITH drawn AS (SELECT id, random() AS r, amount, 's' AS sort FROM sales UNION ALL SELECT id, random(), amount, 'c' FROM sales)
           SELECT COUNT(*) FROM drawn a JOIN drawn b ON a.id = b.id WHERE a.sort = 's' AND b.sort = 'c'"""
    )


def test_a_column_of_no_table_is_not_taken_for_its_namesake_in_a_subquery(up):
    cluster = with_orders(up)
    for condition in [
        "id > ALL (SELECT id FROM orders WHERE id < 9)",
        "id < ANY (SELECT id FROM orders)",
        "id IN (SELECT id FROM orders WHERE id < 9)",
        "id NOT IN (SELECT id FROM orders WHERE id < 9)",
        "id > (SELECT MAX(id) - 9 AS id FROM orders WHERE kind = k)",
    ]:
        on_both_paths(cluster, f"SELECT COUNT(*) FROM (SELECT id + 1 AS id, kind AS k FROM orders) WHERE {condition}")


def test_a_range_that_ends_before_its_row_has_all_the_peers_of_an_endless_key(up):
    cluster = with_sales(up)
    key = "CASE region % 5 WHEN 0 THEN 1 WHEN 1 THEN 'inf'::DOUBLE WHEN 2 THEN '-inf'::DOUBLE WHEN 3 THEN 1e300 ELSE 'nan'::DOUBLE END"
    for order in ["", "DESC"]:
        counts = f"SELECT region, COUNT(*) OVER (ORDER BY {key} {order} RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) AS n FROM sales"
        cluster.check(f"SELECT DISTINCT region, n FROM ({counts})")


def test_the_xor_of_a_frame_draws_its_random_numbers_once(up):
    some = "BIT_XOR(CASE WHEN random() < 0.5 THEN 1 END) OVER (ORDER BY id ROWS CURRENT ROW)"
    assert with_orders(up).sql(f"SELECT MIN(x) FROM (SELECT {some} AS x FROM orders)") == [[1]]


def test_a_key_may_be_computed_from_a_correlated_value(up):
    cluster = with_orders(up)
    key = "COALESCE((SELECT MAX(id) FROM orders m WHERE m.kind = o.kind), -1)"
    cluster.check(f"SELECT id FROM orders o ORDER BY {key}, id LIMIT 9", ordered=True)
    on_both_paths(cluster, f"SELECT id, SUM(id) OVER (ORDER BY {key}, id) FROM orders o")


def test_sums_of_floats_may_be_sought_under_an_or(up):
    on_both_paths(with_orders(up), "SELECT id FROM orders WHERE id < 2 OR id * 10 NOT IN (SELECT SUM(weight) AS w FROM orders GROUP BY id % 40)")


def test_distinct_values_of_a_correlated_expression_may_be_sought_under_an_or(up):
    cluster = with_orders(up)
    rows = "SELECT DISTINCT m.id + 1 AS x FROM orders m WHERE m.kind = o.kind"
    on_both_paths(cluster, f"SELECT id FROM orders o WHERE id < 2 OR id IN ({rows})")


def test_what_is_sought_under_an_or_may_have_the_name_of_a_key(up):
    cluster = with_orders(up)
    outer = "SELECT id, kind + 0 AS k, kind AS own FROM orders"
    for rows in [
        "SELECT DISTINCT m.id + 6 FROM orders m WHERE m.kind = own",
        "SELECT m.kind FROM orders m WHERE m.kind = own",
        "SELECT k AS x FROM (SELECT kind + 0 AS k, id % 3 AS x FROM orders) WHERE x < own",
        "SELECT MAX(k) AS k FROM (SELECT kind + 0 AS k FROM orders) s WHERE k = own + 1 GROUP BY k",
        "SELECT k + 1 FROM (SELECT kind + 0 AS k FROM orders) WHERE k < own",
        "SELECT x FROM (SELECT kind + 0 AS k, id % 3 AS x FROM orders) WHERE k = own",
    ]:
        for test in ["id IN", "k IN", "k NOT IN"]:
            on_both_paths(cluster, f"SELECT id FROM ({outer}) WHERE id < 2 OR {test} ({rows})")


def test_a_correlated_expression_may_be_sought_under_an_or(up):
    cluster = with_orders(up)
    for rows in ["m.id + 1 FROM orders m WHERE m.kind = o.kind + 1", "m.id AS x FROM orders m WHERE m.state = o.state"]:
        on_both_paths(cluster, f"SELECT id FROM orders o WHERE id < 2 OR id IN (SELECT {rows})")


def test_a_condition_guards_the_next_away_from_a_scan_too(up):
    cluster = with_orders(up)
    for sql in [
        "SELECT COUNT(*) FROM (SELECT * FROM orders LIMIT 5000) WHERE kind <> 0 AND 100 // kind > 30",
        "SELECT COUNT(*) FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY id) AS r FROM orders) WHERE kind <> 0 AND 100 // kind > 30 AND r > 1",
        "SELECT id FROM orders GROUP BY id HAVING SUM(kind) <> 0 AND 100 // SUM(kind) > 30",
        "SELECT COUNT(*) FROM orders a LEFT JOIN orders b ON a.id = b.id + 6 WHERE a.kind + b.kind <> 0 AND 100 // (a.kind + b.kind) > 20",
    ]:
        on_both_paths(cluster, sql)


def test_a_condition_guards_the_next_under_an_or_and_in_a_case_or_a_filter(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT i AS id, NULLIF(i % 6, 5)::INT AS y, NULLIF(i % 7, 6) AS g, if(i % 3 = 0, 'x', i::TEXT) AS s FROM range(300) r(i)")
    for test in ["y <> 0 AND 100 // y > 30", "s = 'x' OR s::INT > 30", "g = 1 OR (y <> 0 AND 100 // y > 30)", "g > 1 AND (y = 0 OR 100 // y > 30)"]:
        for sql in [
            f"SELECT COUNT(*) FROM t WHERE {test}",
            f"SELECT COUNT(*) FROM (SELECT * FROM t LIMIT 1000) WHERE {test}",
            f"SELECT g, SUM(CASE WHEN {test} THEN id END) FROM t GROUP BY 1",
            f"SELECT id, CASE WHEN {test} THEN 1 ELSE 2 END FROM t",
            f"SELECT y, g, s, COUNT(*) FROM t GROUP BY ALL HAVING MIN(id) < 0 OR {test}",
        ]:
            on_both_paths(cluster, sql)
        wanted = cluster.duckdb.execute(f"SELECT COUNT(*) FROM t WHERE {test}").fetchone()
        for options in [{}, EXACT]:
            assert cluster.sql(f"SELECT COUNT(*) FILTER (WHERE {test}) FROM t", **options) == [list(wanted)]
    cluster.both("DELETE FROM t WHERE y = 0 OR 100 // y > 30")
    cluster.check("SELECT COUNT(*) FROM t")


def test_a_subquery_that_draws_lots_is_answered_once_for_all_the_blocks_of_an_aggregation(up):
    cluster = up(FLAGS)
    cluster.load("big", "SELECT i AS id, i % 5000 AS k, i % 7 AS g, (hash(i) % 1000)::INT AS v FROM range(400000) r(i)", "--shard-key id")
    cluster.load("dim", "SELECT range AS k FROM range(5000)", "--shard-key k")
    for test in ["k IN (SELECT k FROM dim ORDER BY random() LIMIT 100)", "v < (SELECT 100 + random() * 900)"]:
        (counts,) = cluster.sql(f"SELECT COUNT(*), COUNT(DISTINCT id + 0), COUNT(DISTINCT -id) FROM big WHERE {test}")
        assert len(set(counts)) == 1
        even, odd, total = cluster.sql(f"SELECT g % 2, SUM(v), MEDIAN(v) FROM big WHERE {test} GROUP BY ROLLUP (g % 2) ORDER BY 1")
        assert int(even[1]) + int(odd[1]) == int(total[1])
        twice = "(SELECT 1 AS side, * FROM big UNION ALL SELECT 2, * FROM big)"
        one, other = cluster.sql(f"SELECT SUM(v) FROM {twice} WHERE {test} GROUP BY side")
        assert one == other


def test_a_subquery_that_draws_lots_has_the_same_rows_in_every_copy_and_every_turn(up):
    cluster = up(FLAGS)
    cluster.load("dim", "SELECT range AS k FROM range(500)", "--shard-key k")
    for comparison in ["= ALL", "<> ANY"]:
        on_both_paths(cluster, f"SELECT COUNT(*) FROM dim WHERE k {comparison} (SELECT k FROM dim ORDER BY random() LIMIT 1)")
    turns = "r(n, c) AS (SELECT 0, 0::DOUBLE UNION ALL SELECT n + 1, x FROM r, s WHERE n < 4)"
    cluster.check(f"WITH RECURSIVE s AS MATERIALIZED (SELECT random() AS x), {turns} SELECT COUNT(DISTINCT c) FROM r WHERE n > 0")


def test_a_range_of_months_over_timestamps_is_right_at_the_end_of_a_month(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT i AS id, if(i % 97 > 0, TIMESTAMP '2023-01-01' + to_hours(i::INT * 7), NULL) AS ts FROM range(3000) r(i)")
    for frame in [
        "INTERVAL '1 month' PRECEDING AND CURRENT ROW",
        "CURRENT ROW AND INTERVAL '1 year' FOLLOWING",
        "INTERVAL '3 months' PRECEDING AND INTERVAL '1 month' PRECEDING",
        "INTERVAL '1 month 2 days 3 hours' PRECEDING AND INTERVAL '2 months' FOLLOWING",
    ]:
        for order in ["ts", "ts DESC"]:
            cluster.check(f"SELECT id, COUNT(*) OVER w, SUM(id) OVER w, MIN(id) OVER w FROM t WINDOW w AS (ORDER BY {order} RANGE BETWEEN {frame})")
    rolling = "SUM(SUM(id)) OVER (ORDER BY date_trunc('month', ts) RANGE INTERVAL '2 months' PRECEDING)"
    on_both_paths(cluster, f"SELECT date_trunc('month', ts), {rolling} FROM t GROUP BY 1")


def test_a_range_whose_ends_cross_in_some_months_is_empty_there(up):
    cluster = up(FLAGS)
    times = "if(i % 97 > 0, TIMESTAMP '2023-01-01' + to_hours(i::INT * 7), NULL)"
    cluster.load("t", f"SELECT i AS id, {times} AS ts, ts::DATE AS day FROM range(3000) r(i)")
    for frame in [
        "INTERVAL 30 DAY FOLLOWING AND INTERVAL 1 MONTH FOLLOWING",
        "INTERVAL 1 MONTH PRECEDING AND INTERVAL 30 DAY PRECEDING",
        "INTERVAL 3 MONTH PRECEDING AND INTERVAL 90 DAY PRECEDING",
    ]:
        calls = "COUNT(*) OVER w, SUM(id) OVER w, MIN(id) OVER w, AVG(id) OVER w, BIT_XOR(id) OVER w"
        for order in ["ts", "ts DESC", "day", "day DESC"]:
            cluster.check(f"SELECT id, {calls} FROM t WINDOW w AS (ORDER BY {order} RANGE BETWEEN {frame})")
        on_both_paths(cluster, f"SELECT day, SUM(SUM(id)) OVER (ORDER BY day RANGE BETWEEN {frame}) FROM t GROUP BY 1")
    never = "INTERVAL 60 DAY FOLLOWING AND INTERVAL 1 MONTH FOLLOWING"
    cluster.check(f"SELECT id, COUNT(*) OVER (ORDER BY day RANGE BETWEEN {never}) FROM t")


def test_a_range_that_always_starts_after_it_ends_is_empty(up):
    """But for the rows with no key, which have each other."""
    cluster = up(FLAGS)
    times = "if(i % 97 > 0, TIMESTAMP '2023-01-01' + to_hours(i::INT * 7), NULL)"
    cluster.load("t", f"SELECT i AS id, {times} AS ts, ts::DATE AS day FROM range(3000) r(i)")
    calls = "COUNT(*) OVER w, SUM(id) OVER w, MIN(id) OVER w, AVG(id) OVER w, BIT_XOR(id) OVER w"
    for frame in ["INTERVAL 48 HOUR FOLLOWING AND INTERVAL 1 DAY FOLLOWING", "INTERVAL 1 MONTH PRECEDING AND INTERVAL 60 DAY PRECEDING"]:
        for order in ["ts", "ts DESC", "day", "day DESC NULLS FIRST"]:
            cluster.check(f"SELECT id, {calls} FROM t WINDOW w AS (PARTITION BY id % 2 ORDER BY {order} RANGE BETWEEN {frame})")
        on_both_paths(cluster, f"SELECT day, SUM(SUM(id)) OVER (ORDER BY day RANGE BETWEEN {frame}) FROM t GROUP BY 1")
        calls_of_rows = "LAG(id) OVER w, LEAD(id) OVER w, RANK() OVER w, FIRST_VALUE(id) OVER w"
        cluster.check(f"SELECT id, {calls_of_rows} FROM t WHERE ts IS NOT NULL WINDOW w AS (ORDER BY ts RANGE BETWEEN {frame})")
