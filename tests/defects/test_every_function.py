"""Each of DataFusion's functions that SQL offers is held against DuckDB.

A line of every_function.txt is a call, or a call, ` => ` and DuckDB's way to say it. `$` stands for each name before a `: `.
"""

import re
import statistics
from pathlib import Path

import duckdb
import pytest
from harness import Refused, assert_same

OFFERED = Path(__file__).parents[2] / "crates/sql/src/functions.txt"
ROWS = """
    SELECT id, (i - 4)::INT AS n, (i - 4) * 0.625e0 AS x, (i + 0.5e0) / 12 AS share, ((i - 4) * 1.255)::DECIMAL(9, 3) AS d,
           if(i = 2, 'nan', if(i = 3, 'inf', x)) AS odd, i % 3 = 0 AS flag,
           ['', ' pad ', 'Müller', 'a,b,c', 'banana split', 'b'][i % 6 + 1] AS s,
           TIMESTAMP '2023-12-28 22:59:58.25' + to_hours(i * 377) AS t, t::DATE AS day
    FROM (SELECT range AS id, nullif(range, 7) AS i FROM range(12))"""


def calls():
    for line in filter(None, Path(__file__).with_name("every_function.txt").read_text("utf-8").splitlines()):
        names, _, call = line.rpartition(": ")
        yield from (call.replace("$", name) for name in names.split() or ["$"])


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    cluster.duckdb.execute("SET TimeZone = 'UTC'")
    cluster.load("t", ROWS)
    return cluster


def test_no_function_is_offered_without_a_case():
    called = {name for call in calls() for name in re.findall(r"(\w+)\(", call.partition(" => ")[0])}
    assert set(OFFERED.read_text().split()) - called == set()


def test_every_function_equals_duckdbs(cluster):
    failures = {}
    for call in calls():
        ours, _, theirs = call.partition(" => ")
        ours, theirs = (f"SELECT {it}" + ("" if " FROM t" in it else " FROM t") for it in (ours, theirs or ours))
        try:
            assert_same(cluster.sql(ours), cluster.duckdb.execute(theirs).fetchall())
        except (AssertionError, Refused, duckdb.Error) as failure:
            failures[call] = str(failure)[:300]
    assert not failures, "\n".join(f"{call}: {why}" for call, why in failures.items())


@pytest.mark.parametrize(
    "call",
    [
        "string_agg(s, ',' ORDER BY id), string_agg(s, ',' ORDER BY s)",
        *(f"{it}n) OVER (ORDER BY id ROWS 1 PRECEDING)" for it in ["bit_or(", "any_value(", "avg(DISTINCT "]),
    ],
)
def test_what_cannot_be_run_is_refused_with_advice(cluster, call):
    with pytest.raises(Refused, match=r"compute each in a subquery|join each row"):
        cluster.sql(f"SELECT {call} FROM t")


def test_a_median_of_decimals_that_are_far_apart(cluster):
    cluster.load("far", f"SELECT v::DECIMAL(38, 2) AS v FROM (VALUES ('-9{'0' * 35}'), ('9{'0' * 35}')) t(v)")
    cluster.check("SELECT MEDIAN(v) FROM far")


def test_no_pattern_cuts_a_letter_in_two(cluster):
    sql = r"SELECT regexp_replace('aéa', '\B', '-', 'g'), regexp_matches('aéa', '\B')"
    assert cluster.sql(sql) == [["aéa", False]]
    with pytest.raises((duckdb.Error, UnicodeDecodeError)):
        duckdb.connect().execute(sql).fetchall()


@pytest.mark.parametrize("test", ["d = {0}1.2551{0}", "d > {0}1.2549{0}", "n >= {0}2.4{0}"])
def test_a_number_picks_the_same_rows_in_quotes_as_duckdb_does_without(cluster, test):
    sql = f"SELECT id FROM t WHERE {test}"
    assert_same(cluster.sql(sql.format("'")), cluster.duckdb.execute(sql.format("")).fetchall())


def test_a_variance_of_large_floats_that_differ_little_is_the_true_one(cluster):
    cluster.load("near", "SELECT range AS id, 1e15 + hash(range) % 64 / 8 AS x FROM range(20000)")
    truth = statistics.variance(x for (x,) in cluster.duckdb.execute("SELECT x FROM near").fetchall())
    assert cluster.sql("SELECT VAR_SAMP(x), COVAR_SAMP(x, x) FROM near") == [[pytest.approx(truth, rel=1e-9)] * 2]
    theirs = [
        cluster.duckdb.execute(f"SELECT VAR_SAMP(x ORDER BY {key}) FROM near").fetchone()[0] for key in ["id", "x"]
    ]
    assert theirs[0] != pytest.approx(theirs[1], rel=2e-9)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (SELECT n FROM t WHERE id = o.id) FROM t o",
        "SELECT 1 FROM t a LEFT JOIN t b ON a.id = b.id AND a.n IN (SELECT id FROM t)",
        "SELECT 1 FROM t WHERE (id, n) NOT IN (SELECT n, id FROM t)",
        "SELECT 1 FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n = a.n AND EXISTS (SELECT 1 FROM t WHERE id = a.id AND n = b.n))",
        "SELECT 1 FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n = a.n AND a.x > (SELECT AVG(x) FROM t WHERE n = a.n))",
        "SELECT [1, 2]",
    ],
)
def test_a_subquery_or_a_list_that_cannot_be_run_is_refused_with_advice(cluster, sql):
    with pytest.raises(Refused, match=r"; (select|join|write|to match)"):
        cluster.sql(sql)
