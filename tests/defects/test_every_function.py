"""Each of DataFusion's functions that SQL offers is held against DuckDB.

A line of every_function.txt is a call, or a call, ` => ` and DuckDB's way to say it. `$` stands for each name before a `: `.
"""

import re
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/sql.md lists these differences")
@pytest.mark.parametrize(
    "sql",
    [
        r"SELECT regexp_matches('aéa', '\B')",
        "SELECT COUNT(*) FROM t WHERE d = '1.2551'",
    ],
    ids=["inside_a_letter", "quoted_number"],
)
def test_a_known_difference_from_duckdb(cluster, sql):
    cluster.check(sql)
