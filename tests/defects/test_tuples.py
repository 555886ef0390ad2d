"""A NULL in a tuple is greater than every value, wherever tuples are ordered."""

import pytest
from harness import Refused


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2")
    fields = "nullif(i % 3, 0)::INT AS a, nullif(i // 3 % 3, 0)::INT AS b, nullif(i // 9, 0) AS c"
    cluster.load("t", f"SELECT i AS id, {fields} FROM range(27) r(i)")
    return cluster


PAIRS = "(SELECT id, (a, b) AS p, (b, c) AS q FROM t)"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM t ORDER BY (a, b) DESC, id",
        "SELECT id FROM t ORDER BY (a, (b, c)) NULLS FIRST",
        "SELECT a, b, COUNT(*) FROM t GROUP BY 1, 2 ORDER BY (a, b) DESC LIMIT 4",
        "SELECT id, SUM(id) OVER (ORDER BY (a, b, c) DESC ROWS 1 PRECEDING) FROM t ORDER BY id",
        "SELECT string_agg(id::TEXT, ',' ORDER BY (a, b, c) DESC) FROM t",
        "SELECT id FROM t WHERE (a, b) = (SELECT MAX((a, b)) FROM t) ORDER BY id",
        "SELECT c, MIN((a, b)) = (1, 1), MAX((a, b)) FILTER (WHERE a = 1) = (1, NULL) FROM t GROUP BY 1 ORDER BY 1",
        f"SELECT id, p < q, p >= q, p BETWEEN q AND p FROM {PAIRS} ORDER BY id",
        f"SELECT x.id, COUNT(*) FROM {PAIRS} x JOIN {PAIRS} y ON x.p < y.q GROUP BY 1 ORDER BY 1",
    ],
)
def test_CH05_tuples_with_nulls_are_ordered_as_in_duckdb(cluster, sql):
    cluster.check(sql, ordered=True)


@pytest.mark.parametrize(
    "value", ["GREATEST(p, p)", "LEAST(p, p)", "MAX(p) OVER ()", "p > ALL (SELECT (a, b) FROM t WHERE id = 4)"]
)
def test_CH05_what_cannot_order_tuples_says_so(cluster, value):
    with pytest.raises(Refused, match="tuples cannot be compared here"):
        cluster.last(f"SELECT {value} FROM {PAIRS}")
