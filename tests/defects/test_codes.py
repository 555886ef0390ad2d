"""Texts that are filtered and grouped by their codes, and sums that outgrow 64 bits, against DuckDB.

A large load stores texts as codes, and a small one as they are, so one task meets both. Workers remember codes between
queries, and the tests share a cluster so that they read what other questions have left.
"""

import pytest
from harness import assert_same

SHAPES = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups", "shuffled_joins"]
LOADS = [(0, 300_000), (300_000, 300_003), (300_003, 301_000), (301_000, 600_000)]
TEXTS = {
    "one": "'one'",
    "all_null": "NULL::VARCHAR",
    "few": "['red', '', 'a rather long kind', 'é', NULL][1 + draw(i, 1, 5)]",
    # The verdicts on 32 texts fit in one word.
    "word_full": "'v' || draw(i, 2, 32)",
    "word_over": "CASE draw(i, 3, 9) WHEN 0 THEN NULL WHEN 1 THEN '' ELSE 'w' || draw(i, 4, 32) END",
    "late": "CASE WHEN i >= 300000 THEN 'late ' || draw(i, 5, 100) END",
    "of_key": "CASE WHEN k % 7 > 0 THEN 'k' || k % 500 END",
    # One long text keeps its segment out of the shared dictionary.
    "mostly_short": "CASE WHEN i = 77 THEN repeat('x', 400) ELSE 'm' || draw(i, 6, 500) END",
    # This dictionary is too large to stay with its segment.
    "large": "CASE WHEN draw(i, 7, 20) > 0 THEN repeat('都市', 35) || draw(i, 8, 3000) END",
}
NUMBERS = {
    "n": "CASE WHEN draw(i, 9, 10) > 0 THEN draw(i, 10, 300) - 100 END::INTEGER",
    "flag": "CASE WHEN draw(i, 11, 3) > 0 THEN draw(i, 12, 2) = 0 END",
    "scattered": "CASE WHEN i % 3 = 0 THEN draw(i, 13, 100) ELSE draw(i, 13, 900) * 1000003 END",
    "spiky": f"CASE draw(i, 14, 20000) WHEN 0 THEN {2**63 - 1} WHEN 1 THEN {-(2**63)} ELSE i END::BIGINT",
    # No frame's sum passes 2^63, but a task's does.
    "steady": f"{2**46} + i",
    "wide": f"draw(i, 15, 1000)::DECIMAL(38, 0) * {10**29}",
}


def load(cluster, table, columns):
    selected = ", ".join(f"{value} AS {name}" for name, value in columns.items())
    for first, end in LOADS:
        rows = f"SELECT i AS id, draw(i, 0, 50000) AS k, {selected} FROM range({first}, {end}) r(i)"
        cluster.load(table, rows, "--shard-key k")


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 2 --copies 2 --partitions 4 --layout fixed")
    cluster.duckdb.execute("CREATE MACRO draw(i, salt, n) AS (hash(xor(hash(i), salt)) % n)::BIGINT")
    load(cluster, "t", TEXTS | NUMBERS)
    keys = "SELECT i AS k, i % 97 AS weight, 'w' || i % 40 AS name FROM range(300000) r(i) WHERE i % 13 > 0"
    cluster.load("keys", keys, "--shard-key k")
    names = (
        "SELECT CASE i WHEN 3 THEN NULL WHEN 4 THEN '' ELSE 'w' || i END AS name, i AS weight FROM range(300000) r(i)"
    )
    cluster.load("names", names, "--shard-key name")
    return cluster


def check(cluster, sql, **options):
    """Fails unless the query is estimated on its way to DuckDB's answer, since an exact-only one reads no codes."""
    *earlier, last = cluster.updates(sql, seed=1, max_step=0.25, **options)
    assert last["state"] == "exact" and set(last["inputs"].values()) == {1}, last
    assert any(update["rows"] for update in earlier), last.get("notice")
    assert all(0 <= fraction <= 1 for update in earlier for fraction in update["inputs"].values())
    assert_same(last["rows"], cluster.duckdb.execute(sql).fetchall())


@pytest.mark.parametrize("text", TEXTS)
def test_a_text_is_grouped_and_filtered(cluster, text):
    check(cluster, f"SELECT {text}, count(*), sum(n), count({text}), sum(length({text})) FROM t GROUP BY 1")
    for test in [f"coalesce({text}, '1') LIKE '%1' OR {text} = 'one'", f"{text} <> '' OR n > 150"]:
        check(cluster, f"SELECT flag, count(*), sum(n) FROM t WHERE {test} GROUP BY 1")


@pytest.mark.parametrize(
    "keys",
    [
        "few, word_over",
        "word_over, all_null, flag, k % 2, id % 2",
        "scattered",
        "nullif(word_over, '')",
        "coalesce(late, '')",
        "right(large, 2)",
        "CASE WHEN n < 0 THEN '' WHEN n < 100 THEN 'a band with a long name' END",
        "coalesce(flag::VARCHAR, 'unknown'), few",
        # More texts, and more arguments, than are remembered.
        "'id ' || id % 5000",
        "'id ' || id % 7",
    ],
)
def test_computed_and_compound_keys(cluster, keys):
    check(cluster, f"SELECT {keys}, count(*), sum(n) FROM t GROUP BY {keys}")


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(
    "joined",
    [
        "JOIN keys o ON o.k = t.k AND o.name <> word_over",
        "JOIN keys o ON o.k = t.id AND o.name < word_over",
        "JOIN names o ON o.name = word_over",
        "LEFT JOIN names o ON o.name = word_over AND weight > 9",
    ],
)
def test_a_text_passes_through_a_join(cluster, joined, shape):
    sql = f"SELECT word_over, count(*), sum(n * weight) FROM t {joined} WHERE mostly_short NOT LIKE '%1' GROUP BY 1"
    check(cluster, sql, without=[other for other in SHAPES if other != shape])


@pytest.mark.parametrize("source", ["t", "t JOIN keys USING (k)"])
@pytest.mark.parametrize(
    "column, values",
    [
        ("word_over", ["", "w7"]),
        ("mostly_short", ["m3", "x" * 400]),
        ("late", ["late 1"]),
        ("of_key", ["k8", "no such text"]),
        ("n", ["0", "-100"]),
    ],
)
def test_a_focused_query_counts_each_row_once(cluster, source, column, values):
    sql = f"SELECT {column}, count(*), sum(id) FROM {source} WHERE word_full <> 'v1' GROUP BY 1"
    check(cluster, sql, focus={"column": column, "values": values})


@pytest.mark.parametrize("source", ["t", "t JOIN keys USING (k)"])
@pytest.mark.parametrize("key", ["one", "of_key"])
def test_sums_outgrow_64_bits_beside_others_that_do_not(cluster, source, key):
    sums = "count(*), sum(steady), sum(n), sum(spiky), sum(id), sum(-steady), sum(wide), sum(k)"
    check(cluster, f"SELECT {key}, {sums} FROM {source} GROUP BY 1")


def test_a_sum_beyond_38_digits_fails(cluster):
    last = cluster.last("SELECT one, sum(wide * 10) FROM t GROUP BY 1")
    assert last["state"] == "failed" and last["error"]["code"] == "overflow", last


def test_more_texts_than_a_shared_dictionary_holds(cluster):
    for first in (0, 900_000):
        rows = f"SELECT i // 3 AS k, 'u' || k AS name FROM range({first}, {first + 900_000}) r(i)"
        cluster.load("many", rows, "--shard-key k")
        for ending in ("000", "777"):
            check(cluster, f"SELECT name, count(*), sum(k) FROM many WHERE name LIKE '%{ending}' GROUP BY 1")


def test_remembered_codes_follow_a_table_as_it_changes(cluster):
    load(cluster, "changing", {"a": TEXTS["mostly_short"], "b": TEXTS["word_over"], "c": TEXTS["late"]})
    for statement, columns in [
        ("INSERT INTO changing VALUES (-1, 1, 'new', 'newer', NULL)", "abc"),
        ("UPDATE changing SET b = 'changed', c = NULL WHERE id % 1000 = 3", "abc"),
        ("DELETE FROM changing WHERE b = 'w1'", "abc"),
        ("ALTER TABLE changing DROP COLUMN a", "bc"),
        ("ALTER TABLE changing RENAME COLUMN c TO a", "ab"),
        ("ALTER TABLE changing ADD COLUMN c VARCHAR", "abc"),
    ]:
        cluster.both(statement)
        for column in columns:
            check(cluster, f"SELECT {column}, count(*), sum(id) FROM changing GROUP BY 1")


def test_a_text_that_no_row_has_any_more_cannot_fail_a_query(cluster):
    load(cluster, "digits", {"code": "CASE WHEN k = 5 THEN 'not a number' ELSE draw(i, 1, 200)::VARCHAR END"})
    check(cluster, "SELECT code, count(*) FROM digits GROUP BY 1")
    sql = "SELECT code, count(*) FROM digits WHERE code::INTEGER > 50 GROUP BY 1"
    assert cluster.last(sql)["state"] == "failed"
    cluster.both("DELETE FROM digits WHERE k = 5")
    check(cluster, sql)


def test_an_answer_with_two_text_keys_does_not_crowd_out_its_user(up):
    """Its texts lie in many slices of the workers' replies, and each reply must count once toward what is unread."""
    cluster = up("--workers 2 --copies 2 --partitions 4 --layout fixed --coordinator-flag=--memory=4000")
    columns = "['red', 'a rather long kind', 'x', 'y', 'z'][1 + i % 5] AS a, 'customer number ' || hash(i) % 40000 AS b"
    cluster.load("t", f"SELECT i AS id, {columns} FROM range(1200000) r(i)", "--shard-key id")
    sql = "SELECT a, b, count(*), sum(id), avg(id) FROM t GROUP BY a, b"
    with cluster.http("POST", "/v1/query", {"sql": sql, "max_rows": 1}) as reply:
        # Only the exact answer is so long a line, and the rest of it is more than a connection buffers.
        while (line := reply.readline(100_000)).endswith(b"\n"):
            pass
        assert line
        assert cluster.sql("SELECT 1") == [[1]]


@pytest.mark.parametrize("column", ["fewer", "more"])
def test_a_focus_on_either_key_is_read_ahead(cluster, column):
    table = f"focused_by_{column}"
    keys = "draw(i, 1, 20) AS fewer, draw(i, 2, 30) AS more"
    cluster.load(table, f"SELECT i AS id, {keys}, draw(i, 3, 100) AS x FROM range(3000000) r(i)", "--shard-key id")
    sql = f"SELECT fewer, more, SUM(x) FROM {table} GROUP BY 1, 2"
    asked = {"seed": 1, "until": 0.03, "max_step": 0.01, "focus": {"column": column, "values": ["7"]}}
    ahead, even = cluster.last(sql, **asked), cluster.last(sql, without=["focus"], **asked)
    assert ahead["state"] == "stopped"
    assert 2 * ahead["rows_read"] < even["rows_read"]
