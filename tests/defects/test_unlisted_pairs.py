"""Answers over billions of pairs of one key, which need none of them listed."""

import pytest
from harness import assert_same

PATHS = pytest.mark.parametrize("without", [[], ["estimates"]], ids=["estimated", "exact_only"])
INNER = "a JOIN b ON a.k = b.k"


@pytest.fixture(scope="module")
def cluster(module_up):
    """`a` and `b` have 24 million pairs, which DuckDB can list. `many` has 8 billion with itself."""
    cluster = module_up("--workers 2 --layout fixed")
    for table, rows, other in [("a", 6000, "i"), ("b", 12000, "i + 3"), ("c", 40, "i * 5")]:
        key = f"CASE WHEN i % 97 = 1 THEN NULL WHEN i % 12 < 7 THEN 0 ELSE {other} END AS k"
        values = (
            f"nullif(hash(i + {rows}) % 5000, 7)::INT AS x, (hash(i) % 9999 / 100)::DECIMAL(9, 2) AS d, sin(i) AS f"
        )
        cluster.load(table, f"SELECT i AS id, {key}, i % 3 AS g, {values}, 's' || i AS s FROM range({rows}) r(i)", "")
    cluster.load(
        "many", "SELECT i AS id, if(i < 90000, 0, i) AS k, i % 2 AS g FROM range(100000) r(i)", "--shard-key id"
    )
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT COUNT(*), SUM(a.x), AVG(b.d), STDDEV(b.f), MIN(a.s), COUNT(DISTINCT b.x), CORR(a.x, a.f) FROM {INNER}",
        f"SELECT a.g, b.g, MEDIAN(b.x), quantile_disc(a.d, 0.3), BIT_XOR(b.x) FROM {INNER} AND a.id > 0 GROUP BY 1, 2",
        f"SELECT a.g, b.g, COUNT(*) FILTER (WHERE a.x > 99), SUM(b.d) FILTER (WHERE a.g = 1) FROM {INNER} GROUP BY CUBE (1, 2)",
        "SELECT b.g, COUNT(*), COUNT(b.x), SUM(coalesce(b.x, 5)), SUM(a.d) FROM a LEFT JOIN b ON a.k = b.k GROUP BY 1",
        "SELECT a.g, COUNT(*), SUM(a.x), SUM(b.x), AVG(one) FROM a FULL JOIN (SELECT *, 1 AS one FROM b) b ON a.k = b.k GROUP BY 1",
        f"SELECT c.g, COUNT(*), SUM(a.x), MAX(c.d) FROM c RIGHT JOIN ({INNER}) ON c.id = a.id % 50 GROUP BY 1",
        f"SELECT COUNT(*), SUM(b.x) FROM {INNER} WHERE a.g IN (SELECT g FROM c WHERE id < 2) OR b.g = 0",
        f"SELECT COUNT(*), SUM(a.x), MEDIAN(b.d) FROM {INNER} AND a.x >= b.x",
        "SELECT COUNT(*), SUM(a.x), COUNT(b.x) FROM a LEFT JOIN b ON a.k = b.k AND a.x - 20 < b.x",
        f"SELECT COUNT(*), MEDIAN(b.x), SUM(a.x) FROM {INNER} WHERE a.g + b.g < 4",
        f"SELECT DISTINCT a.g, b.x % 4 FROM {INNER}",
        f"SELECT b.g, arg_max(a.id, a.f), arg_min(b.s, b.f) FROM {INNER} GROUP BY 1",
        f"SELECT a.g, arg_max(a.g, b.f), arg_max(b.s, b.f) FROM {INNER} GROUP BY 1",
        f"SELECT a.id, b.id FROM {INNER} ORDER BY b.x DESC NULLS FIRST, a.g + b.g, a.f, b.id LIMIT 30 OFFSET 4000",
        "SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k WHERE a.g IS DISTINCT FROM b.g ORDER BY -a.id, b.id LIMIT 9",
    ],
)
def test_W41_pairs_that_are_not_listed_give_the_answer_of_those_that_are(cluster, sql):
    before = len(cluster.log("coordinator-0"))
    cluster.check(sql, without=["estimates"])
    failures = [line for line in cluster.log("coordinator-0")[before:].splitlines() if "attempt failed" in line]
    assert len(failures) == 1 and "too_many_pairs" in failures[0]


HOT = 90_000
PAIRS = HOT * HOT + 10_000
SUM = HOT * sum(range(HOT)) + sum(range(HOT, 100_000))


@PATHS
@pytest.mark.parametrize(
    "sql, rows",
    [
        ("SELECT COUNT(*), SUM(a.id), SUM(b.id) FROM {} LEFT JOIN {}", [[PAIRS, SUM, SUM]]),
        ("SELECT b.g, COUNT(a.id) FROM {} FULL JOIN {} GROUP BY 1 ORDER BY 1", [[0, PAIRS // 2], [1, PAIRS // 2]]),
        ("SELECT MEDIAN(b.id) FROM {} JOIN {}", [[45_000]]),
        ("SELECT arg_max(a.g, b.id) FROM {} JOIN {}", [[1]]),
        ("SELECT COUNT(*) FROM {} JOIN {} AND a.id > b.id", [[HOT * (HOT - 1) // 2]]),
        ("SELECT a.id, b.id FROM {} JOIN {} ORDER BY b.id, a.id DESC LIMIT 2", [[HOT - 1, 0], [HOT - 2, 0]]),
    ],
    ids=["left", "full", "median", "arg_max", "inequality", "first"],
)
def test_W41_the_time_grows_with_the_rows(cluster, sql, rows, without):
    assert_same(cluster.sql(sql.format("many a", "many b ON a.k = b.k"), without=without, seconds=60), rows)


def test_pairs_that_are_too_many_to_count_are_an_error(cluster):
    rows = "many a JOIN many b ON a.k = b.k JOIN many c ON b.k = c.k JOIN many d ON c.k = d.k"
    with pytest.raises(Exception, match="overflow"):
        cluster.sql(f"SELECT COUNT(*) FROM {rows}", without=["estimates"], seconds=60)
