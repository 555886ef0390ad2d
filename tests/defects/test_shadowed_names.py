"""A column that is written with its schema is of that stored table, whatever else has its name."""

import pytest
from harness import Refused


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) v (id)")
    cluster.sql("CREATE TABLE u AS SELECT 2 AS id")
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (SELECT MAX(public.t.id) FROM u t) FROM t",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM (SELECT id FROM u) t WHERE t.id = ballpark.public.t.id)",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = public.t.id))",
        "SELECT id FROM t ORDER BY (SELECT COUNT(*) FROM u t WHERE t.id = public.t.id)",
        "UPDATE t SET id = 0 WHERE EXISTS (SELECT 1 FROM u t WHERE t.id = public.t.id)",
    ],
)
def test_a_column_behind_a_namesake_is_refused(cluster, sql):
    with pytest.raises(Refused, match="two tables here are called t"):
        cluster.sql(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "WITH t AS (SELECT public.t.id FROM public.t) SELECT SUM(id)::INT FROM t",
        "SELECT SUM(t.id)::INT FROM (SELECT public.t.id FROM public.t ORDER BY public.t.id) t",
        "SELECT SUM(public.t.id)::INT FROM t WHERE EXISTS (SELECT 1 FROM u t WHERE t.id = 2)",
    ],
)
def test_a_namesake_that_is_not_in_the_way_is_allowed(cluster, sql):
    assert cluster.sql(sql) == [[3]]
