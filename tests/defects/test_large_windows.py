"""Windows whose time was quadratic in their frame. Each would take many minutes at these sizes."""

import pytest


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    columns = "range AS id, (hash(id) % 1000000)::BIGINT AS cents, CASE WHEN id % 40000 < 3 AND id < 90000 THEN id END AS rare"
    cluster.load("trips", f"SELECT {columns}, nullif(cents % 7, 0) AS kind FROM range(400000)")
    return cluster


@pytest.mark.parametrize(
    "call",
    [
        "MEDIAN(cents) OVER (ORDER BY id ROWS 50000 PRECEDING)",
        "QUANTILE_DISC(cents, 0.9) OVER (ORDER BY id)",
        "MEDIAN(cents) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "LEAD(rare, 2 IGNORE NULLS) OVER (ORDER BY id)",
        "LAST_VALUE(kind IGNORE NULLS) OVER (ORDER BY id)",
        "LAST_VALUE(rare IGNORE NULLS) OVER (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING)",
        "FIRST_VALUE(rare IGNORE NULLS) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "NTH_VALUE(rare, 5 IGNORE NULLS) OVER (ORDER BY id)",
        "SUM(DISTINCT cents) OVER (ORDER BY id)",
        "AVG(DISTINCT cents / 4) FILTER (WHERE kind > 1) OVER (PARTITION BY id % 2 ORDER BY id)",
        "STDDEV(DISTINCT cents * kind) OVER (ORDER BY id // 3)",
    ],
)
def test_a_frame_is_not_searched_again_for_each_row(cluster, call):
    cluster.check(f"SELECT COUNT(v), SUM(v * (id % 1000)) FROM (SELECT id, {call} AS v FROM trips)")


def test_a_running_total_is_not_quadratic_in_the_rows_that_tie(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("sales", "SELECT 2025 + (range % 100 = 0)::INT AS year, range % 100 AS cents FROM range(6000000)")
    cluster.check("SELECT SUM(v) FROM (SELECT SUM(cents) OVER (ORDER BY year) AS v FROM sales)", seconds=90)
