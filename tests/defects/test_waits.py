"""Queries that had no end, or did not say what they were waiting for."""

import itertools
import shutil
import time

import pytest
from harness import assert_same, eventually
from test_durability import rot
from test_liveness import Query, start  # noqa: F401

pytestmark = pytest.mark.apart


def path_of(total: str) -> list[str]:
    """The totals with a MAX are those that try the exact-only path."""
    return ["estimates"] if "MAX" in total else []


@pytest.mark.parametrize("total", ["SUM(sqrt(a.id + b.id))", "SUM(sqrt(a.id + b.id)), MAX(b.name)"], ids=["estimated", "exact_only"])
@pytest.mark.parametrize(
    "rest",
    [
        "WHERE b.id IN (SELECT odd FROM c WHERE odd IN (SELECT id FROM a))",
        "WHERE b.id + 2 IN (SELECT odd FROM c)",
        "WHERE b.half IN (SELECT odd FROM c)",
        "LEFT JOIN c ON even = b.id WHERE even IS NULL",
    ],
    ids=["nested", "expression", "repeated", "left_join"],
)
def test_H24_a_hot_key_is_not_listed_before_it_is_dropped_in_another_way(start, rest, total):  # noqa: F811
    """Each condition keeps the odd ids of b, and so none of the hot key's 2 x 10^10 pairs."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 10 = 0, 0, i) AS k FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, i % 200000 AS half, if(i % 2 = 0, 0, i) AS k, 'x' AS name FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i % 200000 * 2 + 1 AS odd, odd - 1 AS even, i % 3 AS z FROM range(800000) r(i)", "--shard-key z")
    query = Query(cluster, f"SELECT {total} FROM a JOIN b ON a.k = b.k {rest}", without=path_of(total))
    assert query.outcome(8) == "exact"
    wanted = cluster.duckdb.execute(f"SELECT {total} FROM a JOIN (FROM b WHERE k > 0) b ON a.k = b.k {rest}").fetchall()
    assert_same(query.lines[-1]["rows"], wanted)


def test_a_join_that_drops_rows_is_not_moved_to_where_it_pairs_a_hot_key(start):  # noqa: F811
    """That of b and c is not in a, which has another."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 10 = 0, -1, i) AS k, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 89 AS v, 'x' AS name FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 83 AS v FROM range(100000) r(i)", "--shard-key id")
    for rest in ["LEFT JOIN c ON c.k = b.k WHERE c.id IS NULL", "WHERE EXISTS (SELECT 1 FROM c WHERE c.k = b.k AND c.v > b.v)"]:
        for total in ["SUM(a.v + b.v)", "SUM(a.v + b.v), MAX(name)"]:
            query = Query(cluster, f"SELECT {total} FROM a JOIN b ON a.k = b.k {rest}", without=path_of(total))
            assert query.outcome(10) == "exact"
            wanted = cluster.duckdb.execute(f"SELECT {total} FROM a JOIN (FROM b WHERE k > 0) b ON a.k = b.k {rest}").fetchall()
            assert_same(query.lines[-1]["rows"], wanted)


@pytest.mark.parametrize("rows", ["SELECT * FROM c UNION ALL SELECT * FROM c", "SELECT id, k * 1 + id * 0 AS k FROM c"], ids=["union", "computed"])
def test_a_left_join_to_a_subquery_is_not_moved_to_where_it_pairs_a_hot_key(start, rows):  # noqa: F811
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 10 = 0, -1, i) AS k, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 89 AS v, 'x' AS name FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(100000) r(i)", "--shard-key id")
    sql = f"SELECT SUM(a.v + b.v), MAX(name) FROM a JOIN {{}} ON a.k = b.k LEFT JOIN ({rows}) c ON c.k = b.k WHERE c.id IS NULL"
    query = Query(cluster, sql.format("b"), without=["estimates"])
    assert query.outcome(15) == "exact"
    assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


@pytest.mark.parametrize(
    "rows",
    ["SELECT DISTINCT id, k FROM c", "SELECT * FROM c UNION SELECT * FROM c", "SELECT id, id % 2 * id AS k FROM c"],
    ids=["distinct", "union", "made_hot"],
)
def test_a_left_join_is_not_moved_to_where_it_pairs_a_key_that_is_grouped_or_made_hot(start, rows):  # noqa: F811
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 10 = 0, -1, i) AS k, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 89 AS v, 'x' AS name FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(100000) r(i)", "--shard-key id")
    for total in ["SUM(a.v + b.v)", "SUM(a.v + b.v), MAX(name)"]:
        sql = f"SELECT {total} FROM a JOIN {{}} ON a.k = b.k LEFT JOIN ({rows}) c ON c.k = b.k WHERE c.id IS NULL"
        query = Query(cluster, sql.format("b"), without=path_of(total))
        assert query.outcome(15) == "exact"
        assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


@pytest.mark.parametrize(
    "key, rows",
    [
        ("k", "SELECT id, coalesce(id, -5) AS k FROM c"),
        ("k", "SELECT id, abs(id) * 2 AS k FROM c"),
        ("k", "SELECT id, MAX(k) AS k FROM c GROUP BY id HAVING MAX(k) > 0 OR id = 0"),
        ("j", "SELECT id, coalesce(odd, 0) AS k FROM c"),
        ("k", "SELECT id, MAX(k) AS k FROM c WHERE k > 0 OR id = 0 GROUP BY id"),
    ],
    ids=["coalesced", "scaled", "having", "filled", "filtered"],
)
def test_a_hot_key_is_dropped_by_whichever_of_two_joins_does_not_pair_it(start, key, rows):  # noqa: F811
    """By k, the left join drops it. By j, the inner join does. In the right order, each takes under a second."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, if(i % 10 = 0, -1, i) AS j, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 89 AS v, 'x' AS name FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, nullif(k, 0) AS odd FROM range(200000) r(i)", "--shard-key id")
    for total in ["SUM(a.v + b.v)", "SUM(a.v + b.v), MAX(name)"]:
        sql = f"SELECT {total} FROM a JOIN {{}} ON a.{key} = b.k LEFT JOIN ({rows}) c ON c.k = b.k WHERE c.id IS NULL"
        query = Query(cluster, sql.format("b"), without=path_of(total))
        assert query.outcome(15) == "exact"
        assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


@pytest.mark.parametrize(
    "key, rows",
    [("k", "SELECT id, MAX(k) AS k FROM c GROUP BY id"), ("j", "SELECT id, rtrim(code, '0123456789') AS code FROM c")],
    ids=["folded", "trimmed"],
)
def test_a_key_is_not_taken_for_hot_once_it_is_folded_nor_for_cold_once_it_is_cut(start, key, rows):  # noqa: F811
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, if(i % 10 = 0, -1, i) AS j, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT if(i % 2 = 0, 0, i) AS k, if(k = 0, 'P', 'Q' || k) AS code, i % 89 AS v FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i // 5 AS id, i // 5 AS k, 'P' || i AS code FROM range(500000) r(i)", "--shard-key id")
    on = "c.k = b.k" if key == "k" else "c.code = b.code"
    sql = f"SELECT SUM(a.v + b.v) FROM a JOIN {{}} ON a.{key} = b.k LEFT JOIN ({rows}) c ON {on} WHERE c.id IS NULL"
    query = Query(cluster, sql.format("b"))
    assert query.outcome(15) == "exact"
    assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


@pytest.mark.parametrize("key", ["b.s::INT", "b.big + 1", "1000000 // b.k"], ids=["cast", "sum", "quotient"])
def test_the_subject_of_a_not_in_fails_only_on_rows_that_have_a_partner(up, key):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("a", "SELECT range AS id, if(range % 10 = 0, -1, range) AS k FROM range(1000000)", "--shard-key id")
    odd = "if(k = 0, 'n/a', k::TEXT) AS s, if(k = 0, 9223372036854775807, k) AS big"
    cluster.load("b", f"SELECT if(range % 2 = 0, 0, range) AS k, {odd} FROM range(400000)", "--shard-key k")
    cluster.load("c", "SELECT range AS id FROM range(100000)", "--shard-key id")
    sql = f"SELECT COUNT(*) FROM a JOIN {{}} ON a.k = b.k WHERE {key} NOT IN (SELECT id FROM c)"
    for options in [{}, {"without": ["estimates"]}]:
        assert_same(cluster.sql(sql.format("b"), **options), cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


def test_a_division_by_zero_is_reported_without_listing_a_hot_key(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT if(i % 2 = 0, 0, i) AS k, i % 89 AS v FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i * 2 AS id FROM range(100000) r(i)", "--shard-key id")
    query = Query(cluster, "SELECT SUM(a.v + b.v) // MIN(a.v) FROM a JOIN b ON a.k = b.k WHERE b.k + 1 IN (SELECT id FROM c)")
    assert query.outcome(15) == "division_by_zero"


def test_a_cast_in_a_subquerys_key_fails_only_on_rows_that_have_a_partner(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("a", "SELECT range AS id, if(range % 10 = 0, -1, range) AS k FROM range(1000000)", "--shard-key id")
    texts = "if(k = 0, 'n/a', k::TEXT) AS s, if(k < 2, 'n/a', s) AS worse"
    cluster.load("b", f"SELECT if(range % 2 = 0, 0, range) AS k, {texts} FROM range(400000)", "--shard-key k")
    cluster.load("c", "SELECT range AS id FROM range(100000)", "--shard-key id")
    for rest, rows in [
        ("WHERE b.s::INT IN (SELECT id FROM c)", 50_000),
        ("WHERE NOT EXISTS (SELECT 1 FROM c WHERE c.id = b.s::INT)", 150_000),
        ("LEFT JOIN c ON c.id = b.s::INT WHERE c.id IS NULL", 150_000),
    ]:
        sql = f"SELECT COUNT(*) FROM a JOIN b ON a.k = b.k {rest}"
        for options in [{}, {"without": ["estimates"]}]:
            assert cluster.sql(sql, **options) == [[rows]]
            assert cluster.last(sql.replace("b.s", "b.worse"), **options)["error"]["code"] == "bad_value"


def test_a_comparison_with_all_of_a_large_subquery_does_not_try_every_pair(start):  # noqa: F811
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", "SELECT range AS v FROM range(600000)")
    for comparison, count in [("> ALL", 40_000), ("<= ANY", 560_000), ("= ALL", 0)]:
        query = Query(cluster, f"SELECT COUNT(*) FROM t WHERE v {comparison} (SELECT v FROM t WHERE v < 560000)")
        assert query.outcome(8) == "exact" and query.lines[-1]["rows"] == [[count]]


def test_the_extremes_of_a_subquery_decide_as_all_its_rows_would(up):
    cluster = up("--workers 1 --layout fixed")
    floats = "['-inf', '-0.0', '0.0', '1.5', 'nan'][v + 1]::DOUBLE"
    rows = "SELECT range AS id, nullif(id, 5) AS v, v / 2 AS half FROM range(6)"
    cluster.load("t", f"SELECT *, {floats} AS f, (v + 8)::TEXT AS s, DATE '2026-01-01' + v::INT AS d FROM ({rows})")
    pairs = [("v", "v"), ("v", "half"), ("f", "f"), ("s", "s"), ("d", "d")]
    for (ours, theirs), some in itertools.product(pairs, ["id < 0", "id = 2", "id IN (1, 2)", "id < 5", "id IN (2, 5)", "id = 5"]):
        for op, quantifier in itertools.product(["<", "<=", ">", ">=", "=", "<>"], ["ALL", "ANY"]):
            test = f"{ours} {op} {quantifier} (SELECT {theirs} FROM t WHERE {some})"
            cluster.check(f"SELECT id, true FROM t WHERE {test} UNION ALL SELECT id, false FROM t WHERE NOT ({test})")


@pytest.mark.parametrize("rows", [1000, 600_000])
def test_B02_a_query_waits_for_damaged_segments_until_a_sound_copy_is_back(up, rows):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", f"SELECT range AS k, md5(range::TEXT) AS s FROM range({rows})")
    cluster.kill("worker-0")
    segments, sound = cluster.dir / "data/worker-0/segments", cluster.folder / "sound"
    shutil.copytree(segments, sound)
    for file in cluster.dir.glob("data/worker-*/segments/*"):
        rot(file)
    cluster.start("worker-0")
    query = Query(cluster, "SELECT MAX(s), SUM(k) FROM t", without=["estimates"])
    eventually(lambda: len(query.lines) > 8 and all(line["state"] == "waiting" for line in query.lines[-8:]), 30)
    cluster.kill("worker-0")
    shutil.copytree(sound, segments, dirs_exist_ok=True)
    cluster.start("worker-0")
    assert query.outcome(120) == "exact"
    assert_same(query.lines[-1]["rows"], cluster.duckdb.execute("SELECT MAX(s), SUM(k) FROM t").fetchall())


def test_a_round_that_has_waited_for_its_client_is_not_sent_in_an_outage(up):
    """The client reads nothing at first, so rounds queue up as they do in a coordinator that is paused. Each line says when it left."""
    cluster = up("--workers 2 --copies 1 --layout fixed")
    cluster.load("t", "SELECT repeat('k', 1000) || i % 1000 AS name, hash(i) % 100 AS x FROM range(1000000) r(i)")
    asked = time.monotonic()
    updates = cluster.updates("SELECT name, AVG(x) FROM t GROUP BY 1", max_step=1 / 128, max_rows=1000)
    first = next(update for update in updates if update["rows"])
    time.sleep(3)
    cluster.pause("worker-1")
    late, read = 1000 * (time.monotonic() - asked + 1), first["inputs"]
    time.sleep(2)
    try:
        for update in updates:
            if update["state"] != "running":
                break
            assert update["elapsed_ms"] < late or update["inputs"] == read
            read = update["inputs"]
    finally:
        cluster.resume("worker-1")
    assert [update, *updates][-1]["state"] == "exact"


@pytest.mark.usefixtures("five_cores")
def test_P06_a_sort_in_small_batches_is_not_charged_for_its_texts_many_times(up):
    """A query that lengthens a text has batches of few rows."""
    cluster = up("--workers 1 --layout fixed --coordinator-flag=--memory=512 --coordinator-flag=--exact-memory=8")
    cluster.load("t", "SELECT md5(range::TEXT) AS s FROM range(3000)")
    cluster.check("SELECT concat(s, 'x') AS x, concat(s, 'y'), concat(s, 'z') FROM t ORDER BY x", ordered=True)


def test_B02_queries_that_wait_for_damaged_segments_hold_up_no_other_table(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--threads=2")
    cluster.load("t", "SELECT range AS k, md5(range::TEXT) AS s FROM range(600000)", "--shard-key k")
    files = list(cluster.dir.glob("data/worker-*/segments/*"))
    cluster.load("u", "SELECT range AS k, md5(range::TEXT) AS s FROM range(300000)", "--shard-key k")
    cluster.kill("worker-0"), cluster.kill("worker-1")
    for file in files:
        rot(file)
    cluster.start("worker-0"), cluster.start("worker-1")
    queries = [Query(cluster, "SELECT MAX(s), SUM(k) FROM t", without=["estimates"]) for _ in range(8)]
    eventually(lambda: all(query.outcome(0) == "waiting" for query in queries), 90)
    for _ in range(3):
        time.sleep(2)
        cluster.check("SELECT MAX(s) FROM u", seconds=45)
