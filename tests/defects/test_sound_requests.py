"""Sound requests that were refused, and rounds whose answers misled."""

import itertools

import pytest
from harness import Refused

FOCUS = {"column": "g", "values": ["100"]}


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    cluster.load("t", "SELECT i AS n, ['b', 'a', 'C'][i % 3 + 1] AS k FROM range(7) r(i)")
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT -t.n AS n FROM t ORDER BY t.n",
        "SELECT -t.n AS n FROM t ORDER BY t.n DESC LIMIT 3 OFFSET 1",
        "SELECT -t.n AS n, upper(t.k) AS k FROM t ORDER BY t.k, t.n + 1 DESC",
        "SELECT -t.n AS n, k FROM t ORDER BY t.n % 2, n",
        "SELECT upper(t.k) AS k, SUM(n) FROM t GROUP BY t.k ORDER BY t.k",
        "SELECT a.n AS k, b.n FROM t a JOIN t b ON a.n = b.n + 1 ORDER BY b.k, 1",
        "WITH w AS (SELECT -t.n AS n FROM t ORDER BY t.n LIMIT 2) SELECT SUM(n) FROM w",
        "SELECT n FROM t WHERE n IN (SELECT 6 - u.n AS n FROM t u ORDER BY u.n LIMIT 2) ORDER BY n",
    ],
)
def test_an_order_by_a_tables_column_beside_an_alias_of_its_name_is_duckdbs(cluster, sql):
    assert cluster.sql(sql) == [list(row) for row in cluster.duckdb.execute(sql).fetchall()]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT t.n % 2 AS n FROM t ORDER BY t.n",
        "SELECT upper(t.k) AS k, t.k AS j, SUM(t.n) AS n FROM t GROUP BY ALL ORDER BY t.k, t.n",
    ],
)
def test_such_an_order_adds_no_key_to_distinct_or_grouped_rows(cluster, sql):
    with pytest.raises(Refused):
        cluster.sql(sql)


def test_KG06_an_upsert_may_end_its_select_with_any_value(cluster):
    cluster.sql("CREATE TABLE notes (id INT PRIMARY KEY, note VARCHAR)")
    cluster.sql(r"INSERT INTO notes SELECT 1, 'it''s a \' ON CONFLICT DO NOTHING")
    cluster.sql("INSERT INTO notes SELECT 2, 'x' UNION ALL SELECT 1, 'y' ON CONFLICT (id) DO NOTHING")
    cluster.sql("INSERT INTO notes SELECT 2, upper('z') ON CONFLICT (id) DO UPDATE SET note = excluded.note")
    assert cluster.sql("SELECT * FROM notes ORDER BY id") == [[1, "it's a \\"], [2, "Z"]]


@pytest.fixture(scope="module")
def rare(cluster):
    """Three large groups, and twenty of one row."""
    groups = "if(i % 200000 = 0, i + 100, i % 3) AS g"
    cluster.load("rare", f"SELECT i AS id, {groups} FROM range(4000000) r(i)", "--shard-key id")


@pytest.mark.usefixtures("rare")
@pytest.mark.parametrize("asked", [{}, {"focus": FOCUS}, {"focus": FOCUS, "max_step": 0.1}], ids=str)
def test_N11_bounds_move_only_with_the_fraction_read(cluster, asked):
    """Some runs meet a rare group early, seek its other rows in vain, and stop."""

    def stops(seed):
        updates = cluster.updates("SELECT g, COUNT(*) FROM rare GROUP BY 1", seed=seed, until=0.05, **asked)
        answers = [it for it in updates if it["rows"]]
        for before, after in itertools.pairwise(answers):
            assert after["inputs"] != before["inputs"] or after["rows"] == before["rows"]
        return answers[-1]["state"] == "stopped"

    assert len(list(itertools.islice(filter(stops, range(300)), 2))) == 2
