"""Functions that answered otherwise than DuckDB's for a few arguments."""

import itertools

import pytest
from test_sql import FLAGS, rows_or_refusal
from test_types import check_both_paths


def test_nullif_gives_its_first_argument_as_it_is(up):
    cluster = up(FLAGS)
    numbers = "i::INT AS i, (i * 1.25)::DECIMAL(9, 2) AS d, (i / 10)::FLOAT AS f, (i % 3)::DOUBLE AS x, 9007199254740993 * i AS big"
    times = "DATE '2026-01-01' + i::INT AS day, TIMESTAMP '2026-01-01' + to_hours(i::INT * 24 + i::INT % 2) AS ts"
    cluster.load("t", f"SELECT {numbers}, {times} FROM (SELECT nullif(range, 5) AS i FROM range(8))")
    for value, other in itertools.product(["i", "d", "f", "big"], ["0.0", "0e0", "2.0", "2.500", "x", "d", "NULL::DOUBLE"]):
        cluster.check(f"SELECT NULLIF({value}, {other})::TEXT, 20 // NULLIF({value}, {other}) FROM t WHERE i <> 0")
    check_both_paths(
        cluster,
        "SELECT SUM(20 // NULLIF(i, 0.0)), SUM(NULLIF(big, 0e0))::TEXT, COUNT(NULLIF(i, x)) FROM t",
        "SELECT NULLIF(day, ts)::TEXT, COUNT(*) FROM t GROUP BY 1",
        "SELECT x, 100 // NULLIF(SUM(i), 0.0), NULLIF(COUNT(*), 3.0)::TEXT FROM t GROUP BY 1",
        "SELECT y // 2 FROM (SELECT NULLIF(NULLIF(i, 2.0), x) AS y FROM t UNION ALL SELECT 9)",
    )


def test_a_sum_of_durations_keeps_its_hours_apart_from_its_days(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT TIMESTAMP '2026-01-01' AS a, a + to_hours(range::INT * 7) AS b, a + INTERVAL 22 HOUR AS c FROM range(9)")
    for span in ["(b - a) + (c - a)", "(b - a) - (c - a)", "(b - a) + (b - a) + (c - a)"]:
        check_both_paths(
            cluster,
            f"SELECT EXTRACT(day FROM {span}), SUM(EXTRACT(hour FROM {span})), SUM(EXTRACT(epoch FROM {span})) FROM t GROUP BY 1",
            f"SELECT EXTRACT(hour FROM s + (c - a)) FROM (SELECT *, {span} AS s FROM t) WHERE s > INTERVAL 1 HOUR",
            f"SELECT EXTRACT(epoch FROM MAX({span})) FROM t",
        )


def test_a_case_that_draws_lots_can_give_a_null(up):
    """Each of the queries failed in about every other run."""
    cluster = up(FLAGS)
    cluster.load("t", "SELECT range AS k FROM range(500)")
    for _ in range(20):
        values = {value for value, in cluster.sql("SELECT CASE WHEN random() < 0.5 THEN NULL ELSE 7 END FROM t")}
        assert values == {None, 7}
        cluster.check("SELECT COUNT(*) FROM t WHERE k IN (SELECT CASE WHEN random() < 0.5 THEN NULL ELSE 7 END FROM t)")


def test_a_subquery_that_draws_lots_is_searched_for_a_null_in_the_same_rows(up):
    """Whichever row is drawn, no k passes. With two draws, all did in one run of four."""
    cluster = up(FLAGS)
    cluster.load("t", "SELECT range AS k FROM range(500)")
    drawn = "(SELECT v FROM (VALUES (NULL), (1000)) AS lots(v) ORDER BY random() LIMIT 1)"
    for test in [f"k > ALL {drawn}", f"NOT (k < ANY {drawn})", f"k < 0 OR k * 0 + 1000 NOT IN {drawn}"]:
        for _ in range(20):
            assert cluster.sql(f"SELECT COUNT(*) FROM t WHERE {test}") == [[0]]
            assert cluster.sql(f"WITH s AS (SELECT k FROM t WHERE {test}) SELECT COUNT(*) FROM s") == [[0]]


def test_the_estimates_of_a_nested_query_have_one_zero(up):
    """A small negative number rounds to -0.0. So in each inner group the zero has the sign of `side`."""
    cluster = up("--workers 2 --partitions 2 --layout fixed")
    rows = "SELECT range AS id, id % 2 * 2 - 1 AS side, (hash(id) % 100)::INT AS v FROM range(300000)"
    cluster.load("t", f"SELECT *, round((id // 2 % 2 + 0.25::DOUBLE) * side) AS g FROM ({rows})", "--shard-key id")
    groups = "(SELECT g, side, SUM(v) AS n FROM t GROUP BY 1, 2)"
    for sql in [
        f"SELECT g, SUM(n) FROM {groups} GROUP BY g",
        f"SELECT g, SUM(n) OVER (PARTITION BY g) FROM {groups}",
        f"SELECT g, SUM(n) OVER (ORDER BY g) FROM {groups}",
        f"SELECT a.g, a.n + b.n FROM {groups} a JOIN {groups} b ON a.g = b.g AND a.side < b.side",
    ]:
        wanted = [total for key, total in cluster.duckdb.execute(sql).fetchall() if key == 0]
        updates = cluster.updates(sql, max_step=0.2, seed=1)
        estimates = [update["rows"] for update in updates if update["state"] == "running" and update.get("rows")]
        assert estimates, sql
        totals = [float(total["value"]) for key, total in estimates[-1] if key == 0]
        assert totals == pytest.approx([float(total) for total in wanted], rel=0.2), sql


def test_bytes_are_not_read_or_written_with_their_escapes_left_as_they_are(up):
    cluster = up(FLAGS)
    cluster.load("t", r"SELECT unnest(['a', 'it''s', 'say \x61', 'b' || chr(10), NULL]) AS s")
    for value in [r"'\x61'::BYTEA = 'a'::BYTEA", r"'a'::BYTEA = '\x61'", r"'a'::BYTEA IN ('\x61', 'b')", r"TRY_CAST('\x61' AS BYTEA)", "s::BYTEA"]:
        cluster.check(f"SELECT ({value})::TEXT FROM t")
    for value in [r"'\x6162'::BYTEA", r"'a'::BYTEA = '\x61 62'", r"TRY_CAST('\141' AS BYTEA)", r"'\\'::BYTEA", r"(s || '\x6')::BYTEA"]:
        assert rows_or_refusal(cluster, f"SELECT {value} FROM t") is None
    cluster.check("SELECT s::BYTEA::TEXT, s::BYTEA = 'a' FROM t WHERE s NOT LIKE 'say%'")
    cluster.check("SELECT s::BYTEA || 'c', concat(s::BYTEA, 'c'), (s::BYTEA || s::BYTEA)::TEXT FROM t WHERE s NOT LIKE 'say%'")
    assert cluster.sql("SELECT encode('ab'::BYTEA, 'hex'), decode('61', 'hex') = 'a'") == [["6162", True]]
    assert cluster.sql("SELECT decode('eyJhIjoxfQ==', 'base64')::TEXT, TRY_CAST(decode('ff', 'hex') AS TEXT)") == [['{"a":1}', None]]


def test_nullif_of_a_finer_type_computes_a_random_or_deep_value_once(up):
    cluster = up(FLAGS)
    numbers = "i::INT AS i, (i * 1.25)::DECIMAL(9, 2) AS d, (i / 10)::FLOAT AS f, 9007199254740993 * i AS big"
    cluster.load("t", f"SELECT {numbers}, DATE '2026-01-01' + i::INT AS day FROM (SELECT nullif(range, 5) AS i FROM range(-3, 8))")
    others = {"i": ["2.0", "2.5", "2e0", "d"], "d": ["2.500", "1.251"], "f": ["0.5e0", "0.1e0"], "big": ["9007199254740993.0"]}
    others["day"] = ["TIMESTAMP '2026-01-02'", "TIMESTAMP '2026-01-02 01:00:00'"]
    for value, other in [(value, other) for value in others for other in others[value]]:
        cluster.check(f"SELECT NULLIF(CASE WHEN random() < 2 THEN {value} END, {other})::TEXT FROM t")
    check_both_paths(cluster, f"SELECT SUM(20 // {'NULLIF(' * 9}i{', 3.0)' * 9}) FROM t WHERE i <> 0")
    cluster.load("many", "SELECT range AS i FROM range(500)")
    assert {value for value, in cluster.sql("SELECT NULLIF(floor(random() * 2)::INT, 1.0) FROM many")} == {0, None}


def test_a_correction_truncates_a_date_of_any_year(up):
    cluster = up(FLAGS)
    days = "CASE i % 10 WHEN 0 THEN DATE '9999-12-31' WHEN 1 THEN DATE '0001-01-01' WHEN 2 THEN NULL ELSE DATE '2025-01-01' + i::INT END"
    file = cluster.load("t", f"SELECT i AS id, {days} AS day, NULL::DATE AS month FROM range(200) r(i)")
    cluster.run("load", "t", file, "--where", "date_trunc('year', day) = DATE '2025-01-01'")
    cluster.duckdb.execute(f"INSERT INTO t FROM '{file}' WHERE year(day) = 2025")
    for statement in [
        "UPDATE t SET month = date_trunc('month', day)",
        "DELETE FROM t WHERE date_trunc('quarter', day) = DATE '2025-04-01'",
        "DELETE FROM t WHERE day = last_day(day)",
    ]:
        cluster.both(statement)
        cluster.check("SELECT id, day::TEXT, month::TEXT FROM t")


def test_a_key_of_a_rollup_may_begin_with_a_parenthesis(up):
    cluster = up(FLAGS)
    cluster.load("t", "SELECT range AS n, range * 7 % 200 AS v, range % 2 AS cube FROM range(40)")
    for key in ["(n // 5) * 5", "(v > 100)::INT", "(n % 3) + coalesce(n % 2, 0)", "(n % 4) IN (1, 2)"]:
        for sets in [f"ROLLUP({key})", f"cube /* ( */ (n % 2, {key})", f"GROUPING SETS ({key}, (), (n % 2, {key}), (n % 2))"]:
            cluster.check(f"SELECT {key}, SUM(v) FROM t GROUP BY {sets}")
    cluster.both("CREATE VIEW v AS SELECT (n // 5) * 5 AS bucket, SUM(t.cube) AS total FROM t GROUP BY ROLLUP((n // 5) * 5)")
    cluster.check("SELECT * FROM v")


def test_a_text_that_goes_on_in_the_next_line_is_not_cut_short(up):
    cluster = up("--workers 1")
    for sql in ["SELECT 'a'\n'b'", "SELECT 1 + 1, 'x' || 'a' -- and\n  'b'", "SELECT E'a'\r\n'b'"]:
        assert rows_or_refusal(cluster, sql) is None
    cluster.check("SELECT 'a' ||\n'b', 'c'\nAS c,\n'd'")


def test_a_key_fails_a_query_only_if_its_group_passes_in_the_end(up):
    """One row of many tells that the group of 'n/a' does not."""
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", "SELECT i AS id, if(i % 20 = 7, 'n/a', (i % 20)::TEXT) AS code FROM range(1000000) r(i)", "--shard-key id")
    sql = "SELECT code::INT, AVG(id) FROM t GROUP BY code HAVING COUNT(*) FILTER (WHERE id = {}) = 0"
    for seed in range(3):
        cluster.check(sql.format(7), seed=seed, max_step=0.1)
    assert cluster.last(sql.format(8), max_step=0.1, until=0.5)["error"]["code"] == "bad_value"
