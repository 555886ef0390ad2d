"""In small steps, the owners of a shuffled join leave out the old rows that have no new partner."""

import pytest
from harness import assert_same

SHUFFLED = {"without": ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]}
ROWS = """SELECT i AS id, NULLIF(hash(i, '{0}') % 20000, 7)::BIGINT AS k, i % 97 AS v, i % 3 AS g,
    CASE WHEN i % 10 = 0 THEN {1} ELSE k END AS hot, CASE WHEN i % 9 > 0 THEN 'a longer text ' || k END AS s,
    (CASE WHEN i % 500 = 0 THEN 1e6 ELSE i % 50 END)::DECIMAL(20, 2) AS price FROM range(60000) r(i)"""
QUERIES = {
    "unfolded": "SELECT COUNT(*) FROM a JOIN b ON a.k = b.k WHERE a.v < b.v",
    "folded": "SELECT a.g, b.g, SUM(a.price * b.v) FROM a JOIN b ON a.k = b.k GROUP BY 1, 2",
    "few_keys": "SELECT SUM(a.g * b.g) FROM a JOIN b ON a.v = b.v",
    "hot_keys": "SELECT SUM(a.price) FROM a JOIN b ON a.hot = b.hot WHERE a.v < b.v",
    "texts_and_nulls": "SELECT COUNT(*), SUM(length(b.s)) FROM a JOIN b ON a.s = b.s AND a.g = b.g WHERE a.v < b.v",
}


def loaded(up):
    cluster = up("--workers 3 --partitions 4 --layout fixed")
    for hot_key, table in enumerate("ab"):
        cluster.load(table, ROWS.format(table, hot_key), "--shard-key id")
    return cluster


@pytest.fixture(scope="module")
def cluster(module_up):
    return loaded(module_up)


@pytest.mark.parametrize("sql", QUERIES.values(), ids=QUERIES)
def test_every_pair_is_joined_once(cluster, sql):
    *estimates, exact = cluster.updates(sql, max_step=0.04, **SHUFFLED)
    assert any(all(0.5 < share < 1 for share in estimate["inputs"].values()) for estimate in estimates)
    assert_same(exact["rows"], cluster.duckdb.execute(sql).fetchall(), False)


def test_another_owner_takes_over_half_way(up):
    cluster, sql, is_killed = loaded(up), QUERIES["hot_keys"], False
    for update in cluster.updates(sql, max_step=0.005, **SHUFFLED):
        if not is_killed and 0.2 < update["inputs"]["a"] < 1:
            cluster.kill("worker-1")
            is_killed = True
    assert is_killed and update["state"] == "exact"
    assert_same(update["rows"], cluster.duckdb.execute(sql).fetchall(), False)


def test_the_rows_of_earlier_rounds_can_spill(up):
    cluster = loaded(lambda flags: up(flags, BALLPARK_SHUFFLE_MEMORY="1"))
    cluster.check(QUERIES["unfolded"], max_step=0.04, **SHUFFLED)
