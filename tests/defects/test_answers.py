"""Exact answers are DuckDB's or are refused, and a left join keeps its groups with no partner (N13, N14, T02)."""

import pytest
from harness import Refused


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    words = r"""'abcde', 'straße', 'ŉǰΐﬁᾀᾳᾈǅ', 'İΟΔΟΣ', 'a\b', 'a_b', 'aaa', '', NULL, 'e' || chr(769) || 'x',
        'a' || chr(13) || chr(10), '🇩🇪🇫🇷', 'on', 'ye', 'YES', ' true', 'n', '0'"""
    cluster.load("words", f"SELECT * FROM unnest([{words}]) w(word), range(-8, 9) r(n)")
    values = r"""'1.50', '1e3', '1e21', '1e20', '0.000001', '1.5e-7', '-0', '-0.0', '1e400', 'null', '1, "a": 2',
        '123456789012345678901234567890', '"\u00e9"', '[1, 2.0 ,{"b" : "\u00e9 \/\n\u001f\"", "b": true}]'"""
    cluster.load("documents", f"""SELECT '{{"a": ' || a || '}}' AS document FROM unnest([{values}]) v(a)""")
    numbers = "(0.5, 'nan'::DOUBLE), (-0.05, '-nan'::DOUBLE), (0, 1), (NULL, NULL)"
    cluster.load("numbers", f"SELECT share::DECIMAL(3, 3) AS share, x FROM (VALUES {numbers}) v(share, x)")
    cluster.load("far", "SELECT DATE '300000-01-01' AS day")
    cluster.load("trips", "SELECT i AS miles, i % 5 AS stops, 'x' AS note FROM range(1000) r(i)")
    events = "SELECT i AS id, (hash(i) % 45)::INTEGER AS lane, 100 + i % 7 AS revenue FROM range(2000000) r(i)"
    cluster.load("events", events, "--shard-key id")
    cluster.load("bid", "SELECT i::INTEGER AS lane, 'pair ' || i // 2 AS name FROM range(50) r(i)")
    return cluster


ANSWERED = [
    "SELECT word, upper(word), lower(word), reverse(word), TRY_CAST(word AS BOOLEAN) FROM words",
    "SELECT word, n, substr(word, n), substr(word, -2), substring(word FROM n FOR 3), substr(word, 4, n) FROM words",
    "SELECT word, n, split_part(word, '', n), split_part(word, left(word, n % 3), n) FROM words",
    "SELECT n, to_hex(n * 31), to_hex(n::TINYINT) FROM words",
    "SELECT upper(substr(word, -2)), COUNT(*) FROM words GROUP BY 1",
    r"SELECT word, word LIKE 'a\_b' ESCAPE '\', word ILIKE 'A\_' ESCAPE '', 'a\b' LIKE word ESCAPE '' FROM words",
    "SELECT document, document -> 'a', document ->> 'a' FROM documents",
    "SELECT share::VARCHAR, 'x' || share, concat(share, 0.5), (share + 1)::VARCHAR, 0.5::VARCHAR FROM numbers",
    "SELECT string_agg(share, ',' ORDER BY share) FROM numbers",
    "SELECT 'x' || x FROM numbers",
    "SELECT DATE '2024-01-01' UNION ALL SELECT '2024-1-2' UNION ALL SELECT TIMESTAMP '2024-01-01 10:00:00'",
    "WITH RECURSIVE c AS (SELECT 2.5 AS x UNION ALL SELECT 1) SELECT * FROM c",
    "SELECT stops + 1 AS stops, COUNT(*) FROM trips GROUP BY stops + 1 HAVING stops = 2",
    "SELECT COUNT(*) FROM trips t WHERE miles = (SELECT MAX(n) AS n FROM words WHERE n = t.stops)",
    "SELECT COUNT(miles % NULLIF(stops, 0)), COUNT(miles - stops), AVG(miles % 7) FROM trips",
    "SELECT COUNT(miles % stops) FROM trips WHERE stops > 0",
    "SELECT COUNT(CASE WHEN stops > 0 THEN miles % stops ELSE 0 END) FROM trips",
]
STEP = "SELECT 1 AS n, 0e0 AS r UNION ALL SELECT n + 1, (SELECT random()) FROM c WHERE n < 3"
REFUSED = {
    r"SELECT COUNT(*) FROM words WHERE word LIKE 'a\_b'": "ESCAPE",
    r"SELECT COUNT(*) FROM words WHERE word ~~* 'a\_b'": "ESCAPE",
    "SELECT COUNT(*) FROM words WHERE 'ab' NOT ILIKE word": "ESCAPE",
    "SELECT 'on'::BOOLEAN": "Boolean",
    "WITH RECURSIVE c AS (SELECT 1 AS x UNION ALL SELECT 2.5) SELECT * FROM c": "last branch",
    "WITH RECURSIVE c (x) AS ((SELECT 1 UNION SELECT 2 UNION SELECT 1.2)) SELECT * FROM c": "last branch",
    f"WITH RECURSIVE c AS ({STEP}) SELECT * FROM c": "cannot be random",
    "SELECT INTERVAL '1 day' UNION ALL SELECT '2 days'": "cast",
    "SELECT stops + 1 AS stops, COUNT(*) FROM trips GROUP BY stops + 1 HAVING stops + 1 = 2": "both a column and",
    "SELECT COUNT(*) FROM trips WHERE EXISTS (SELECT n AS stops FROM words WHERE stops = 1)": "both an alias and",
    "SELECT year(day) FROM far": "262,000",
    "SELECT COUNT(miles % stops) FROM trips": "zero",
    "SELECT COUNT(1 + miles % stops), SUM(miles) FROM trips": "zero",
    "SELECT COUNT(note::INTEGER) FROM trips": "bad_value",
    "SELECT COUNT(miles * 9000000000000000000) FROM trips": "overflow",
}
ON_BOTH_PATHS = pytest.mark.parametrize("without", [[], ["estimates"]], ids=["online", "exact"])


@ON_BOTH_PATHS
@pytest.mark.parametrize("sql", ANSWERED)
def test_N13_an_exact_answer_is_duckdbs(cluster, sql, without):
    cluster.check(sql, without=without)


@ON_BOTH_PATHS
@pytest.mark.parametrize("sql", REFUSED)
def test_N13_N14_what_would_differ_from_duckdb_has_no_answer(cluster, sql, without):
    try:
        error = cluster.last(sql, without=without)["error"]
    except Refused as refusal:
        error = refusal.body
    assert REFUSED[sql] in str(error)


JOINED = "FROM bid b LEFT JOIN events e ON e.lane = b.lane"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT b.lane, AVG(revenue) {JOINED} GROUP BY 1",
        f"SELECT name, AVG(revenue) {JOINED} WHERE b.lane % 3 > 0 GROUP BY 1 ORDER BY 2 DESC",
        f"SELECT b.lane, SUM(revenue), name {JOINED} AND b.lane > 3 GROUP BY name, 1 ORDER BY 1",
        "SELECT b.lane, MEDIAN(revenue) FROM events e RIGHT JOIN bid b ON e.lane = b.lane GROUP BY 1",
    ],
)
def test_T02_a_left_join_stops_early_with_its_groups_that_have_no_partner(cluster, sql):
    update = cluster.last(sql, until=0.1, seed=1)
    truth = {row[0]: row[1] for row in cluster.duckdb.execute(sql).fetchall()}
    assert update["state"] == "stopped"
    assert sorted(row[0] for row in update["rows"]) == sorted(truth)
    for key, cell, *_ in update["rows"]:
        assert (cell["low"] is None) == (truth[key] is None), (key, cell)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT b.lane, SUM(revenue) / SUM(SUM(revenue)) OVER () {JOINED} GROUP BY 1",
        f"SELECT e.lane, AVG(revenue) {JOINED} GROUP BY 1",
        f"SELECT b.lane, AVG(revenue) {JOINED} WHERE revenue IS NULL OR e.lane > 3 GROUP BY 1",
    ],
)
def test_T02_groups_that_cannot_be_listed_are_not_left_out(cluster, sql):
    rows = cluster.last(sql, until=0.1, seed=1)["rows"]
    assert {row[0] for row in rows} == {row[0] for row in cluster.duckdb.execute(sql).fetchall()}
