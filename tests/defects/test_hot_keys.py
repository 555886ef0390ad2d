"""Joins that would list 10^10 pairs of one key, and take many minutes, though their answers have few rows."""

import pytest
from harness import assert_same

PATHS = pytest.mark.parametrize("without", [[], ["estimates"]], ids=["estimated", "exact_only"])


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --layout fixed")
    keys = "if(i % 2 = 0, 0, i) AS k, if(i % 10 = 0, -1, i) AS j, if(i % 26 = 0, 0, i) AS rare"
    cluster.load("a", f"SELECT i AS id, {keys} FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", f"SELECT i AS id, {keys}, if(i = 7, 'x', i::TEXT) AS s FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", f"SELECT i AS id, {keys}, 2 * i + 1 AS odd FROM range(200000) r(i)", "--shard-key id")
    return cluster


DROPPED = {
    "left_join": "a JOIN {b} ON a.k = b.k LEFT JOIN c ON c.k = b.k WHERE c.id IS NULL",
    "rare_key": "a JOIN a x ON a.rare = x.rare JOIN {b} ON b.id * 2 + 1 = x.id AND b.id % 2 = 1",
    "not_in": "a JOIN {b} ON a.k = b.k WHERE b.id + 1 NOT IN (SELECT odd FROM c)",
    "in_or": "a JOIN {b} ON a.k = b.k WHERE b.id IN (SELECT odd FROM c WHERE id > 9) OR b.id = 5",
    "nested_join": "a LEFT JOIN ({b} JOIN c ON b.k = c.k AND b.id <> c.odd) ON a.j = b.k",
    "inequality": "a JOIN {b} ON a.k = b.k JOIN c ON c.id = b.id // 2 AND c.odd <= b.k",
    "no_key": "a JOIN {b} ON a.k = b.k JOIN (SELECT * FROM c WHERE id < 30) c ON c.odd < b.k",
    "AF11_inner": "a LEFT JOIN {b} ON a.k = b.k JOIN c ON c.odd = b.id + 2",
    "AF11_chain": "a LEFT JOIN {b} ON a.k = b.k LEFT JOIN c ON c.odd = b.id WHERE c.id >= 0",
    "AF11_in": "a LEFT JOIN {b} ON a.k = b.k WHERE b.id IN (SELECT odd FROM c)",
    "limit": "a JOIN {b} ON a.k = b.k LEFT JOIN (SELECT k FROM c ORDER BY id LIMIT 99999) c ON c.k = b.k WHERE c.k IS NULL",
}


@PATHS
@pytest.mark.parametrize("how", DROPPED)
def test_a_hot_key_that_any_join_drops_is_not_paired(cluster, how, without):
    sql = f"SELECT COUNT(*), SUM(sqrt(a.id + b.id)) FROM {DROPPED[how]}"
    wanted = cluster.duckdb.execute(
        sql.format(b="(FROM b WHERE k > 0) b").replace("JOIN a x", "JOIN (FROM a WHERE rare > 0) x")
    )
    assert_same(cluster.sql(sql.format(b="b"), without=without, seconds=60), wanted.fetchall())


def test_AF11_a_full_join_does_not_pair_a_hot_key_only_to_drop_it(cluster):
    sql = "SELECT COUNT(*) FROM a FULL JOIN b ON a.k = b.k WHERE a.id IS NULL OR b.id IS NULL OR b.s = 'x'"
    assert cluster.sql(sql, seconds=60) == [[300_001]]


FULL = "a FULL JOIN b ON a.k = b.k"
# Each with the rows that it has. Half of a's million rows and of b's 400,000 have the hot key, and 200,000 others pair off.
DROPPED_FROM_A_FULL_JOIN = {
    "either_key": (f"{FULL} WHERE coalesce(a.k, b.k) > 0", 500_000),
    "keys_differ": (f"{FULL} WHERE a.k IS DISTINCT FROM b.k", 300_000),
    "one_missing": (f"{FULL} WHERE (a.id IS NULL) <> (b.id IS NULL)", 300_000),
    "subquery": (f"(SELECT a.id AS x, b.id AS y FROM {FULL}) WHERE x IS NULL OR y IS NULL", 300_000),
    "condition": (f"{FULL} AND a.id >= b.k WHERE a.id IS NULL OR b.id IS NULL", 300_000),
    "later_join": (f"{FULL} JOIN c ON c.odd = coalesce(a.k, b.k)", 200_000),
    "later_left_join": (f"{FULL} LEFT JOIN c ON c.k = b.k WHERE c.id IS NULL", 400_000),
    "left_row_fails": (f"{FULL} AND a.k > 0", 1_200_000),
    "right_row_fails": (f"{FULL} AND b.id % 2 = 1", 1_200_000),
    "row_of_a_left_join_fails": ("a LEFT JOIN b ON a.k = b.k AND a.id % 2 = 1", 1_000_000),
}


@PATHS
@pytest.mark.parametrize("how", DROPPED_FROM_A_FULL_JOIN)
def test_CH08_a_full_join_lists_no_hot_pairs_that_anything_drops(cluster, how, without):
    rows, count = DROPPED_FROM_A_FULL_JOIN[how]
    assert cluster.sql(f"SELECT COUNT(*) FROM {rows}", without=without, seconds=60) == [[count]]


def test_CH08_a_full_join_keeps_a_hot_key_of_which_one_pair_is_wanted(cluster):
    sides = "(SELECT * FROM a WHERE id < 14000) a FULL JOIN (SELECT * FROM b WHERE id < 14000) b ON a.k = b.k"
    for rest in [
        "WHERE a.id = 2 AND b.id = 4 OR a.id IS NULL",
        "AND a.id <> b.id + 2 WHERE (a.id < 3) = (b.id < 3) AND a.id + b.id < 9",
    ]:
        cluster.check(f"SELECT COUNT(*), SUM(a.id), SUM(b.id) FROM {sides} {rest}", without=["estimates"])


def test_a_hot_key_is_not_paired_below_a_grouping_whose_join_drops_it(cluster):
    sql = "SELECT SUM(n) FROM a JOIN (SELECT b.k, SUM(sqrt(b.id + c.id)) AS n FROM {} JOIN c ON b.k = c.k GROUP BY 1) g ON a.j = g.k"
    wanted = cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall()
    assert_same(cluster.sql(sql.format("b"), without=["estimates"], seconds=60), wanted)


def test_a_key_that_cannot_be_computed_fails_no_query_that_drops_its_row_first(cluster):
    pairs = (
        "(SELECT id, k FROM a WHERE id < 14000 AND id <> 7) a JOIN (SELECT k, s FROM b WHERE id < 14000) b ON a.k = b.k"
    )
    sql = f"SELECT COUNT(*), COUNT(c.id) FROM {pairs} LEFT JOIN c ON c.odd = b.s::BIGINT"
    assert cluster.sql(sql, without=["estimates"]) == [[7000 * 7000 + 6999, 6999]]


def test_pairs_that_are_kept_keep_their_estimates(cluster):
    pairs = "a JOIN b ON a.k = b.k LEFT JOIN c ON c.odd = greatest(b.id // 2, 0) WHERE c.id IS NULL AND a.id < 14000 AND b.id < 14000"
    assert "estimates" not in str(list(cluster.updates(f"SELECT SUM(sqrt(a.id + b.id)) FROM {pairs}")))


@PATHS
@pytest.mark.parametrize(
    "test, count",
    [
        ("EXISTS (SELECT 1 FROM b u WHERE u.k = b.k AND u.id <> b.id)", 200_000),
        ("NOT EXISTS (SELECT 1 FROM b u WHERE u.k = b.k AND u.id > b.id)", 200_001),
        ("EXISTS (SELECT 1 FROM b u WHERE u.k = b.k AND b.id - 2.5 >= u.id)", 199_998),
        ("EXISTS (SELECT 1 FROM b u WHERE u.k = b.k AND u.s < b.s) OR id = 1", 200_000),
    ],
    ids=["another", "latest", "cast", "or"],
)
def test_an_exists_with_a_comparison_does_not_try_every_pair(cluster, test, count, without):
    assert cluster.sql(f"SELECT COUNT(*) FROM b WHERE {test}", without=without, seconds=60) == [[count]]


@PATHS
@pytest.mark.parametrize(
    "test, count",
    [
        ("EXISTS ({} u.id > b.id AND u.id < b.id + 2)", 0),
        ("NOT EXISTS ({} u.id BETWEEN b.id + 1 AND b.id + 2)", 200_001),
        ("EXISTS ({} u.id <= b.id - 399990 AND nullif(u.j, -1) <> b.id - 399990) OR id = 1", 4),
        ("EXISTS ({} sqrt(u.id) > b.id + 630)", 2),
    ],
    ids=["band", "next", "two_columns", "computed"],
)
def test_W43_an_exists_that_few_pairs_pass_does_not_try_them_all(cluster, test, count, without):
    test = test.format("SELECT 1 FROM b u WHERE u.k = b.k AND")
    assert cluster.sql(f"SELECT COUNT(*) FROM b WHERE {test}", without=without, seconds=60) == [[count]]


@pytest.mark.xfail(raises=AssertionError)
@pytest.mark.parametrize(
    "rows",
    [
        "a JOIN b ON a.k = b.k JOIN c ON c.odd = -a.id - b.id",
        "b a WHERE EXISTS (SELECT 1 FROM b u WHERE u.k = a.k AND u.id * a.id < 0)",
    ],
    ids=["W41", "W43"],
)
def test_pairs_that_no_single_key_rules_out_are_not_listed(cluster, rows):
    assert cluster.sql(f"SELECT SUM(a.id) FROM {rows}", without=["estimates"], seconds=3) == [[None]]
