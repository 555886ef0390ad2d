"""Other cases of the causes in test_liveness.py: work that would not stop, and queries that fail or wait because of others."""

import contextlib
import io
import itertools
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow.parquet as pq
import pytest
from harness import assert_same, eventually
from test_liveness import ENDLESS, ROWS, SLOW_BOUNDS, Query, busy_nodes, cut, postgres, restart, start  # noqa: F401

pytestmark = pytest.mark.apart

DEAR = "levenshtein(repeat(s, 60), repeat(reverse(s), 60))"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id FROM t ORDER BY {DEAR} LIMIT 5",
        f"SELECT MAX(n) FROM (SELECT RANK() OVER (PARTITION BY {DEAR} ORDER BY id) AS n FROM t)",
        f"SELECT SUM(CASE WHEN id % 2 = 0 THEN {DEAR} END) FROM t WHERE {DEAR} > 0",
        f"SELECT t.id FROM t JOIN t u ON t.id = u.h + 1 AND levenshtein(repeat(t.s, 60), repeat(u.s, 60)) = 1",
        r"SELECT MAX(regexp_matches(s, s || '\pL{40}')::TEXT) FROM t",
        r"SELECT MAX((s SIMILAR TO s || '\pL{40}')::TEXT) FROM t",
        "SELECT MAX((repeat(s, 100) ILIKE replace(repeat(s, 40), 'a', '%') || '_')::TEXT) FROM t",
        "SELECT SUM(levenshtein(one, other)) FROM pages",
    ],
    ids=["sort", "window", "filter", "join", "patterns", "similar", "like", "one_long_row"],
)
def test_a_cancel_stops_a_dear_function_wherever_it_is(start, sql):
    cluster = start("--workers 2 --partitions 4 --layout fixed")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    cluster.load("pages", "SELECT repeat('ab', 200000) AS one, repeat('cd', 200000) AS other")
    query = Query(cluster, sql)
    assert query.outcome(2) == "running"
    query.disconnect()
    assert not busy_nodes(cluster)


def test_a_correction_stops_when_its_coordinator_falls_silent(start):
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    for statement in [f"UPDATE t SET a = {DEAR}", f"DELETE FROM t WHERE {DEAR} = 0"]:
        query = Query(cluster, statement)
        assert query.outcome(1.5) == "running"
        cluster.pause("coordinator-0")
        assert not busy_nodes(cluster)
        query.disconnect()
        cluster.resume("coordinator-0")


@pytest.mark.parametrize(
    "statement", [f"UPDATE t SET a = {DEAR}", f"CREATE TABLE z AS SELECT SUM({DEAR}) AS n FROM t"], ids=["update", "create"]
)
def test_a_write_does_no_work_while_its_client_is_out_of_reach(cut, start, statement):
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    query = Query(cluster, statement)
    assert query.outcome(1.5) == "running"
    rules = "add table inet c\nadd chain inet c cuts { type filter hook input priority 0; }\n"
    rules += f"add rule inet c cuts tcp dport {query.socket.getsockname()[1]} drop\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    assert not busy_nodes(cluster)
    subprocess.run(["nft", "delete", "table", "inet", "c"], check=True)
    eventually(lambda: busy_nodes(cluster))


def test_functions_that_work_in_steps_give_the_same_answers(start):
    cluster = start("--workers 2 --layout fixed")
    pattern = "CASE WHEN i % 13 > 0 THEN '^' || i % 10 || '.{' || i % 3 || '}[A-c]' END"
    texts = "CASE WHEN i % 17 > 0 THEN repeat(md5(i::TEXT), 1 + i % 4) END AS s"
    cluster.load("t", f"SELECT i AS id, {texts}, {pattern} AS p FROM range(100000) r(i)", "--shard-key id")
    cluster.load("pages", "SELECT i, repeat(md5(i::TEXT), 150 + i) AS one, repeat(md5((-i)::TEXT), 140) AS other FROM range(4) r(i)")
    values = ["regexp_matches(s, p)::INT", "(NOT regexp_matches(s, p, 'i'))::INT", "regexp_matches(s, '(a.{2,9}){3,20}')::INT"]
    values += ["length(regexp_replace(s, p, ''))", "levenshtein(s, reverse(s))", "length(rtrim(s, 'abc'))"]
    values += ["(s SIMILAR TO p || '.*')::INT", "(s NOT LIKE id % 10 || '%a_')::INT", "(s ILIKE '%A' || id % 10 || '%')::INT"]
    for value in values:
        for without in [[], ["estimates"]]:
            cluster.check(f"SELECT {value} AS v, COUNT(*), SUM(id) FROM t GROUP BY 1", without=without)
    cluster.check("SELECT i, levenshtein(one, other) FROM pages")


def test_a_bad_regular_expression_is_the_users_error(start):
    cluster = start("--workers 1")
    cluster.load("t", "SELECT 'a' || i AS s, '(' AS p FROM range(10) r(i)")
    for value in ["regexp_matches(s, '(')", "regexp_matches(s, p)", "regexp_replace(s, '(', '')", r"regexp_replace(s, '(\w{999}){999}', '')"]:
        for sql in [f"SELECT {value} FROM t", f"SELECT COUNT({value}) FROM t"]:
            assert Query(cluster, sql).outcome(20) in ("bad_value", "bad_sql"), sql


def test_a_statement_timeout_holds_for_a_query_over_bounds_and_for_an_insert(start):
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1_000_000))
    cluster.load("z", "SELECT 1::BIGINT AS n")
    cluster.sql("ALTER USER ALL SET statement_timeout = '4s'")
    assert Query(cluster, f"INSERT INTO z {ENDLESS}").outcome(10) == "timeout"
    with pytest.raises(psycopg.Error, match="limit of 4s"):
        postgres(cluster).execute(SLOW_BOUNDS)
    assert not busy_nodes(cluster)


def test_a_modest_query_outlives_a_greedy_one_that_is_older(start):
    cluster = start("--workers 1 --layout fixed --worker-flag=--memory=1024 --coordinator-flag=--memory=1024")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(20) r(i)")
    sql = "SELECT MAX(n) FROM (SELECT SUM(a.id + b.id) OVER () AS n FROM t a JOIN t b ON a.a = b.a)"
    greedy = Query(cluster, sql, cluster.issue("reader"))
    while not greedy.ended.is_set():
        assert Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u WHERE u.id < 3").outcome(60) == "exact"
    assert greedy.outcome(0) == "out_of_memory"


def test_a_greedy_query_is_refused_beside_two_long_ones(start):
    cluster = start("--workers 1 --layout fixed --worker-flag=--memory=2048 --coordinator-flag=--memory=2048")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(40000) r(i)")
    long = [Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u") for _ in range(2)]
    long[-1].outcome(3)
    sql = "SELECT MAX(n) FROM (SELECT SUM(a.id + b.id) OVER () AS n FROM t a JOIN t b ON a.a = b.a)"
    assert Query(cluster, sql, cluster.issue("reader")).outcome(180) == "out_of_memory"
    assert [query.outcome(0) for query in long] == ["running"] * 2


def test_P06_a_read_for_another_node_waits_for_the_memory_that_an_older_query_holds(start):
    """The coordinator runs the small query by itself. Each worker that could read its row holds a third of its memory for a window."""
    cluster = start("--workers 2 --layout fixed --worker-flag=--memory=1024 --worker-flag=--threads=2")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("pages", "SELECT 1 AS id, repeat(md5('a'), 1100000) AS a, a AS b, a AS c")
    sql = "SELECT RANK() OVER (ORDER BY id) FROM pages WHERE length(a) + length(b) + length(c) > id"
    for worker in ["worker-0", "worker-1"]:
        restart(cluster, worker)
    cluster.check(sql)
    rows = "SELECT w, COUNT(*) OVER (PARTITION BY h) AS n FROM (SELECT h, repeat(s, 4) AS w FROM t)"
    older = Query(cluster, f"SELECT MAX(levenshtein(repeat(w, 9), repeat(reverse(w), 9)) + n) FROM ({rows})", cluster.issue("reader"))
    assert older.outcome(8) == "running"
    modest = Query(cluster, sql)
    modest.outcome(8)
    older.disconnect()
    assert modest.outcome(60) == "exact"


def test_P06_a_query_is_not_refused_for_a_share_of_its_budget_that_others_made_smaller(start):
    """Beside other queries more of its operators run at the same moment, and its one large group cannot spill."""
    cluster = start("--workers 3 --layout fixed --coordinator-flag=--query-memory=128")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    sql = "SELECT h, COUNT(DISTINCT id), AVG(x) FROM t GROUP BY ROLLUP (1) ORDER BY 1 LIMIT 2"
    cluster.check(sql, without=["estimates"])
    queries = [Query(cluster, sql, without=["estimates"]) for _ in range(8)]
    assert [query.outcome(120) for query in queries] == ["exact"] * 8


def test_Q08_sets_of_rows_and_sorted_lists_of_texts_are_kept_within_memory(start):
    cluster = start("--workers 2 --partitions 2 --worker-flag=--memory=512 --coordinator-flag=--memory=512")
    cluster.load("t", ROWS.format(200_000), "--shard-key id")
    table = "(SELECT *, NULLIF(a, 3) AS b, left(s, 1) AS letter, x < 5 AS is_small FROM t)"
    values = ["COUNT(DISTINCT (b, letter, is_small))", "COUNT(DISTINCT CASE WHEN a > 2 THEN (h, s) END)"]
    values += ["length(string_agg(DISTINCT s, ','))", "ascii(string_agg(s, ',' ORDER BY x DESC))", "ascii(string_agg(DISTINCT s, '' ORDER BY s))"]
    for value in values:
        rows = f"SELECT {value} AS v, COUNT(*) AS n, COUNT(DISTINCT x) AS d FROM {table} GROUP BY id // 2"
        cluster.check(f"SELECT SUM(v), SUM(n), SUM(d) FROM ({rows})", without=["estimates"])


def test_tuples_are_not_told_apart_by_how_their_intervals_are_written(start):
    cluster = start("--workers 1")
    cluster.load("t", "SELECT i, 1 AS g FROM range(2) r(i)")
    rows = "(SELECT CASE WHEN i = 0 THEN INTERVAL 1 DAY ELSE INTERVAL 24 HOUR END AS span, g FROM t)"
    for sql in [f"SELECT COUNT(DISTINCT (span, g)) FROM {rows}", f"SELECT COUNT(*) FROM (SELECT DISTINCT (span, g) FROM {rows})"]:
        assert Query(cluster, sql).outcome(20) == "unsupported"


def test_the_words_of_an_error_are_never_given_as_a_tuples_field(start):
    cluster = start("--workers 1")
    cluster.load("t", "SELECT 1 AS i, 'infinity'::DATE AS valid_to")
    assert Query(cluster, "SELECT (valid_to, i) FROM t").outcome(20) == "unsupported"


def test_an_exact_only_query_says_that_it_waits_as_soon_as_its_workers_are_found_silent(start):
    """That takes a second. Calling on them once more would take another."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", ROWS.format(1_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    workers, delays = ["worker-0", "worker-1"], []
    for _ in range(3):
        query = Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u")
        eventually(lambda: query.outcome(1.5) == "running")
        began = time.monotonic()
        list(map(cluster.pause, workers))
        eventually(lambda: query.outcome(0) == "waiting", 10)
        delays.append(time.monotonic() - began)
        query.disconnect()
        list(map(cluster.resume, workers))
        time.sleep(2)
    assert min(delays) < 1.7, delays


def test_H28_many_users_long_tasks_keep_nobody_from_an_estimate_or_from_exact(start):
    cluster = start("--workers 1 --layout fixed --worker-flag=--threads=2")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    dear = [Query(cluster, "SELECT SUM(sin(t.h + u.id)) FROM t, u", cluster.issue(f"user{n}")) for n in range(18)]
    dear[-1].outcome(4)
    assert Query(cluster, "SELECT SUM(x) FROM t", until=0.01).outcome(60) in ("stopped", "exact")
    assert Query(cluster, "SELECT SUM(x) FROM t").outcome(60) == "exact"


def test_several_users_slow_exports_keep_nobody_else_from_exporting(start):
    cluster = start("--workers 1 --coordinator-flag=--memory=512")
    cluster.load("t", "SELECT i, md5(i::VARCHAR) AS s FROM range(2000000) t(i)")
    unread = [cluster.http("POST", "/v1/export", {"table": "t"}, cluster.issue(f"slow{n}")) for n in range(2)]
    time.sleep(2)
    cluster.run("export", "SELECT 1", cluster.folder / "one.parquet", timeout=30)
    assert all(pq.read_table(io.BytesIO(reply.read())).num_rows == 2_000_000 for reply in unread)


def test_estimates_go_on_without_a_worker_that_is_short_of_memory(start):
    cluster = start("--workers 3 --layout fixed")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.variables["BALLPARK_MEMORY"] = "32"
    restart(cluster, "worker-0")
    time.sleep(2)
    last = cluster.last("SELECT h, SUM(length(repeat(s, 4))) FROM t GROUP BY 1 ORDER BY 1 LIMIT 3")
    assert (last["state"], last.get("notice")) == ("exact", None)


@pytest.mark.parametrize("memory", [1024, 640])
def test_a_sort_with_a_large_offset_spills(start, memory):
    cluster = start(f"--workers 2 --layout fixed --coordinator-flag=--memory=1024 --worker-flag=--memory={memory}")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.check("SELECT * FROM t ORDER BY s LIMIT 5 OFFSET 1900000", ordered=True)


@pytest.mark.parametrize("rows", [2**32, 2**32 + 1, 2**63 - 1])
def test_a_limit_or_an_offset_beyond_32_bits_is_kept_whole(start, rows):
    """The last is how some drivers ask for an OFFSET with no limit."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", ROWS.format(600_000), "--shard-key id")
    cluster.check(f"SELECT id FROM t WHERE h < 20 LIMIT {rows}")
    cluster.check(f"SELECT COUNT(*) FROM (SELECT id FROM t LIMIT {rows} OFFSET 1)")
    cluster.check(f"SELECT COUNT(*), SUM(id) FROM (SELECT id FROM t ORDER BY h, id LIMIT {rows} OFFSET 1)")
    cluster.check(f"SELECT COUNT(*) FROM (SELECT h FROM t OFFSET {min(rows, 2**40)}) u JOIN t ON t.h = u.h")


def test_one_users_long_tasks_keep_nobody_from_exact(start):
    """Joins on no key soon go to the background, where their tasks are just as long."""
    cluster = start("--workers 1 --layout fixed --worker-flag=--threads=1")
    cluster.load("t", ROWS.format(2_000_000), "--shard-key id")
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    reader = cluster.issue("reader")
    dear = [Query(cluster, "SELECT SUM(sin(t.h + u.id)) FROM t, u", reader) for _ in range(20)]
    dear[-1].outcome(2)
    assert Query(cluster, "SELECT SUM(x) FROM t").outcome(40) == "exact"


@pytest.mark.parametrize(("rows", "every", "key"), [(1_000_000, 10, "k"), (4_000_000, 40, "k"), (1_000_000, 4, "id")])
def test_a_hot_key_is_not_listed_before_a_third_table_drops_it_unforeseen(start, rows, every, key):
    """As H24, but no statistic shows that the third table drops the hot key's 2 x 10^10 pairs."""
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", f"SELECT i AS id, if(i % {every} = 0, 0, i) AS k FROM range({rows}) r(i)", f"--shard-key {key}")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i % 200000 * 2 + 1 AS b, i % 3 AS z FROM range(800000) r(i)", "--shard-key z")
    sql = "SELECT SUM(sqrt(a.id + b.id)) FROM a JOIN b ON a.k = b.k JOIN c ON c.b = b.id"
    assert Query(cluster, sql).outcome(20) == "exact"
    assert Query(cluster, sql, without=["estimates"]).outcome(20) == "exact"
    kept = "WITH kept AS MATERIALIZED (SELECT b.* FROM b JOIN c ON c.b = b.id) SELECT SUM(sqrt(a.id + kept.id)) FROM a JOIN kept USING (k)"
    for without in [[], ["estimates"]]:
        assert_same(cluster.sql(sql, without=without), cluster.duckdb.execute(kept).fetchall())


def test_a_hot_key_is_not_listed_before_a_subquery_drops_it(start):
    cluster = start("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 10 = 0, 0, i) AS k FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i % 200000 * 2 + 1 AS odd, odd - 1 AS even, i % 3 AS z FROM range(800000) r(i)", "--shard-key z")
    sql = "SELECT SUM(sqrt(a.id + b.id)) FROM a JOIN b ON a.k = b.k WHERE "
    wanted = cluster.duckdb.execute(sql + "b.id % 2 = 1").fetchall()
    for condition in ["b.id IN (SELECT odd FROM c)", "NOT EXISTS (SELECT 1 FROM c WHERE even = b.id)"]:
        assert_same(cluster.sql(sql + condition, seconds=30), wanted)


@pytest.mark.parametrize(
    "value",
    [
        "length(regexp_replace(page, '.*[^0-9a-f]|[0-9a-f]', '', 'g'))",
        "SUM(regexp_count(page, '.*[^0-9a-f]|[0-9a-f]'))",
        "regexp_matches(noise, '[0-7].{3000}[g-z]')",
        "noise ILIKE '%1' || repeat('_', 3000) || 'z%'",
    ],
    ids=["replace", "count", "one_search", "like"],
)
def test_a_cancel_stops_one_regular_expression_over_one_huge_text(start, value):
    cluster = start("--workers 1")
    cluster.load("pages", "SELECT repeat(md5('a'), 100000) AS page, string_agg(md5(i::TEXT), '') AS noise FROM range(400000) r(i)")
    query = Query(cluster, f"SELECT {value} FROM pages")
    assert query.outcome(2) == "running"
    query.disconnect()
    assert not busy_nodes(cluster)


def test_a_trim_of_one_huge_text_by_another_ends(start):
    cluster = start("--workers 1")
    cluster.load("pages", "SELECT repeat('aé', 500000) || 'xay' || repeat('a', 1000000) AS page, repeat('b', 1000000) || 'aé' AS letters")
    sql = "SELECT length(ltrim(page, letters)), length(rtrim(page, letters)), btrim(page, letters) FROM pages"
    assert cluster.sql(sql, seconds=20) == [[1_000_003, 1_000_003, "xay"]]


def test_regular_expressions_over_huge_texts_give_the_same_answers(start):
    cluster = start("--workers 1")
    page = "'Éa' || repeat(md5(i::TEXT), 300 + i * i * 12000) || chr(10) || ' <b>é' || i || '</b> 50%'"
    cluster.load("pages", f"SELECT i, CASE WHEN i < 4 THEN {page} END AS page FROM range(5) r(i)")
    values = [r"regexp_replace(page, '(?s)^.*<b>(.)(\d)</b>.*$', '\2$1\1')", "regexp_replace(page, '[0-9a-f]+', '-', 'g')"]
    values += ["regexp_replace(page, '[0-9A-F]{2,}|<B>', '', 'gi')", "regexp_replace(page, NULL, '')", "regexp_matches(page, '[a-f]{30}|é[12]')"]
    values += ["regexp_matches(page, '^éA.{40}', 'i')", "regexp_matches(page, '(x.{2,9}){3,20}|é' || i % 2)"]
    values += ["page LIKE 'Éa' || repeat('_', 70) || '%é_</b>%'", "page NOT ILIKE 'éA' || repeat('_', 70) || '%É2<%'"]
    for value in values:
        cluster.check(f"SELECT i, {value} FROM pages")
    assert cluster.sql("SELECT regexp_count(page, 'é|<'), regexp_instr(page, 'é', 1, 1, 'i') FROM pages WHERE i = 3") == [[3, 1]]


def test_an_idle_cursor_does_not_keep_a_coordinator_from_stopping(start):
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(100_000))
    with contextlib.closing(postgres(cluster)) as session:
        for statement in ["BEGIN", "DECLARE held CURSOR FOR SELECT * FROM t", "FETCH 1 FROM held"]:
            session.execute(statement)
        os.kill(cluster.nodes["coordinator-0"]["pid"], signal.SIGTERM)
        eventually(lambda: not cluster.alive("coordinator-0"), 20)


def test_many_users_with_a_long_query_each_keep_nobody_from_exact(start):
    cluster = start("--workers 1 --layout fixed")
    cluster.load("t", ROWS.format(1_000_000))
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    tokens = [cluster.issue(f"user{n}") for n in range(18)]
    long = [Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u", token) for token in tokens]
    long[0].outcome(3)
    assert Query(cluster, "SELECT MAX(n) FROM (SELECT RANK() OVER (ORDER BY id) AS n FROM t)").outcome(15) == "exact"


def test_a_short_query_is_not_one_among_equals_beside_many_long_ones(start):
    def ticks():
        return sum(int(tick) for node in cluster.nodes.values() for tick in Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15])

    def ticks_until_exact():
        before = ticks()
        assert cluster.sql("SELECT MAX(n) FROM (SELECT RANK() OVER (ORDER BY id) AS n FROM t)") == [[1_000_000]]
        return ticks() - before

    cluster = start("--workers 1 --layout fixed")
    cluster.load("t", ROWS.format(1_000_000))
    cluster.load("u", "SELECT i AS id FROM range(300000) r(i)")
    alone = sum(ticks_until_exact() for _ in range(3))
    long = [Query(cluster, "SELECT MAX((t.x + u.id)::TEXT) FROM t, u", cluster.issue(f"user{n}")) for n in range(16)]
    assert long[0].outcome(12) == "running"
    assert sum(ticks_until_exact() for _ in range(3)) < 25 * alone


def test_a_window_ordered_by_a_long_text_spills(start):
    cluster = start("--workers 2 --worker-flag=--memory=1024 --coordinator-flag=--memory=1024")
    cluster.load("t", "SELECT i AS id, i % 5 AS k, 'a name and a half ' || i AS name FROM range(400000) r(i)", "--shard-key id")
    sql = "SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER (ORDER BY rpad(name, 3000, 'x')) AS n FROM t) s"
    assert cluster.sql(sql) == [[400_000]]


def test_a_window_over_long_stored_texts_keeps_only_its_frame(start):
    cluster = start("--workers 2 --worker-flag=--memory=1024 --coordinator-flag=--memory=768")
    rows = "SELECT i AS id, 'a name and a half ' || i % 1000 AS name, rpad(md5(i::TEXT), 2000, 'x') AS page FROM range(300000) r(i)"
    cluster.load("t", rows, "--shard-key id")
    over = "OVER (ORDER BY page ROWS 2 PRECEDING)"
    windows = f"RANK() OVER (ORDER BY page) AS n, LAG(name) OVER (ORDER BY page) AS a, COUNT(*) FILTER (WHERE name LIKE '%7') {over} AS b"
    cluster.check(f"SELECT SUM(n * id), COUNT(*) FILTER (WHERE a < name), SUM(b) FROM (SELECT id, name, {windows} FROM t) s")


def test_a_window_over_a_large_table_ignores_nulls_if_it_is_told_to(start):
    cluster = start("--workers 2 --layout fixed")
    cluster.load("t", "SELECT i AS id, i % 7 AS g, CASE WHEN i % 9 > 2 THEN i % 100 END AS v FROM range(400000) r(i)", "--shard-key id")
    for call in ["LAG(v", "LEAD(v, 2", "FIRST_VALUE(v", "LAST_VALUE(v", "NTH_VALUE(v, 2"]:
        frame = "ROWS 3 PRECEDING" if "VALUE" in call else ""
        sql = f"SELECT COUNT(w), SUM(w * id) FROM (SELECT id, {call}) IGNORE NULLS OVER (PARTITION BY g ORDER BY id {frame}) AS w FROM t)"
        assert_same(cluster.sql(sql), cluster.duckdb.execute(sql.replace(") IGNORE NULLS", " IGNORE NULLS)")).fetchall())


def test_storing_a_statements_rows_ends_at_its_timeout_and_changes_nothing(start):
    """The rows are at hand at once, and cannot be stored while the worker is paused."""
    cluster = start("--workers 1")
    cluster.load("z", "SELECT 1::BIGINT AS n")
    cluster.sql("ALTER USER ALL SET statement_timeout = '1s'")
    for statement in ["INSERT INTO z SELECT 2", "CREATE TABLE y AS SELECT 2 AS n"]:
        cluster.pause("worker-0")
        outcome = Query(cluster, statement).outcome(2.5)
        cluster.resume("worker-0")
        assert outcome == "timeout"
    time.sleep(2)
    cluster.sql("ALTER USER ALL SET statement_timeout = off")
    cluster.check("SELECT * FROM z")
    assert Query(cluster, "SELECT * FROM y").outcome(5) == "unknown_table"


def test_a_correction_ends_at_its_timeout_and_changes_nothing(start):
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    cluster.sql("ALTER USER ALL SET statement_timeout = '1s'")
    for statement in [f"UPDATE t SET a = {DEAR}", f"DELETE FROM t WHERE {DEAR} > 0"]:
        assert Query(cluster, statement).outcome(10) == "timeout"
    assert not busy_nodes(cluster)
    workers = ["worker-0", "worker-1"]
    list(map(cluster.pause, workers))
    outcome = Query(cluster, "UPDATE t SET s = NULL").outcome(10)
    list(map(cluster.resume, workers))
    assert outcome == "timeout"
    cluster.sql("ALTER USER ALL SET statement_timeout = off")
    cluster.check("SELECT COUNT(s), SUM(a) FROM t")


def test_a_dropped_column_that_no_worker_has_confirmed_is_neither_acknowledged_nor_called_a_timeout(start):
    """It is a single entry in the catalog, so it has begun to commit at once, and `timeout` would promise that nothing changed."""
    cluster = start("--workers 2 --partitions 4")
    cluster.load("t", ROWS.format(500_000), "--shard-key id")
    cluster.sql("ALTER USER ALL SET statement_timeout = '1s'")
    workers = ["worker-0", "worker-1"]
    list(map(cluster.pause, workers))
    outcome = Query(cluster, "ALTER TABLE t DROP COLUMN s").outcome(30)
    list(map(cluster.resume, workers))
    assert outcome == "outcome_unknown"
    cluster.sql("ALTER USER ALL SET statement_timeout = off")
    if len(cluster.sql("SELECT * FROM t LIMIT 1")[0]) == 4:
        cluster.duckdb.execute("ALTER TABLE t DROP COLUMN s")
    cluster.check("SELECT * FROM t WHERE h < 100")
    cluster.check("SELECT COUNT(*), SUM(a), SUM(h), SUM(x) FROM t")


def test_the_part_around_a_subquerys_bounds_is_listed_and_can_be_cancelled_by_its_id(start):
    cluster = start("--workers 1")
    cluster.load("t", ROWS.format(1_000_000))
    with ThreadPoolExecutor(1) as pool, postgres(cluster) as session:
        asked = pool.submit(session.execute, SLOW_BOUNDS)
        try:
            listed = eventually(lambda: [it for it in json.load(cluster.http("GET", "/v1/status"))["queries"] if "m_low" in it["sql"]], 20)
            cluster.http("DELETE", f"/v1/query/{listed[0]['query_id']}")
            assert isinstance(asked.exception(2), psycopg.errors.QueryCanceled)
        finally:
            session.cancel()
    assert not busy_nodes(cluster)


def test_the_part_around_a_subquerys_bounds_is_planned_as_carefully_as_any(start):
    cluster = start("--workers 1")
    cluster.load("t", "SELECT i % 300 AS h, h % 7 AS a, (i % 1000)::DOUBLE AS x FROM range(30000) r(i)")
    groups, session = "(SELECT h, a, AVG(x) AS {} FROM t GROUP BY 1, 2) d", postgres(cluster)
    for sql in [
        "SELECT a, h, SUM(m_low) FROM {} WHERE a = 3 GROUP BY ROLLUP (a, h) ORDER BY a NULLS FIRST, h LIMIT 4",
        "SELECT h, m_low / SUM(m_low) OVER (), RANK() OVER (PARTITION BY a ORDER BY h) FROM {} ORDER BY h LIMIT 5 OFFSET 2",
        "WITH w AS (SELECT * FROM {}) SELECT h, m_low FROM w WHERE h > (SELECT MAX(h) - 3 FROM w) UNION SELECT 1, 2 ORDER BY 1",
    ]:
        wanted = cluster.duckdb.execute(sql.format(groups.format("m_low"))).fetchall()
        assert_same(session.execute(sql.format(groups.format("m"))).fetchall(), wanted, ordered=True)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="only once"):
        session.execute(f"WITH w AS (SELECT m_low FROM {groups.format('m')} ORDER BY h LIMIT 5) SELECT * FROM w UNION ALL SELECT * FROM w")


def test_Q08_distinct_texts_of_a_subquerys_bounds_are_kept_within_memory(start):
    cluster = start("--workers 1 --coordinator-flag=--memory=768")
    cluster.load("t", ROWS.format(500_000))
    rows = "SELECT COUNT(DISTINCT m_low::TEXT) AS n FROM (SELECT h, AVG(x) AS m FROM t GROUP BY 1) d GROUP BY h"
    assert postgres(cluster).execute(f"SELECT MIN(n), MAX(n) FROM ({rows}) e").fetchall() == [(1, 1)]
    assert cluster.peak["coordinator-0"] <= 768


def test_an_export_of_a_dropped_table_outlives_a_pause_of_its_coordinator(start):
    cluster = start("--workers 2 --coordinators 2 --layout fixed --coordinator-flag=--history-seconds=2 --coordinator-flag=--memory=512")
    cluster.load("u", "SELECT 1 AS id")
    cluster.load("t", "SELECT i AS id, md5(i::TEXT) AS s FROM range(3000000) r(i)", "--shard-key id")
    export = cluster.http("POST", "/v1/export", {"table": "t"}, url=cluster.urls[1])
    cluster.sql("DROP TABLE t")
    for turn in range(30):
        if turn == 14:
            cluster.pause("coordinator-1")
        if turn == 26:
            cluster.resume("coordinator-1")
        cluster.sql("INSERT INTO u VALUES (1)")
        time.sleep(0.5)
    assert pq.read_table(io.BytesIO(export.read())).num_rows == 3_000_000


@pytest.mark.parametrize("call", ["LEAD(x)", "FIRST_VALUE(x)"])
def test_a_window_that_ignores_nulls_does_not_search_them_for_each_row(start, call):
    cluster = start("--workers 1 --copies 1")
    cluster.load("t", "SELECT i AS id, CASE WHEN i < 9 THEN i END AS x FROM range(2000000) r(i)")
    filled = f"{call} IGNORE NULLS OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
    query = Query(cluster, f"SELECT SUM(v) FROM (SELECT {filled} AS v FROM t)")
    assert query.outcome(60) == "exact" and query.lines[-1]["rows"] in ([[36]], [["36"]])
    assert not busy_nodes(cluster)


SLOW_DETACH = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int pthread_detach(pthread_t thread) {
    char name[16] = "";
    pthread_getname_np(thread, name, sizeof name);
    if (strcmp(name, "exact") || (usleep(30000), pthread_tryjoin_np(thread, NULL)))
        return ((int (*)(pthread_t))dlsym(RTLD_NEXT, "pthread_detach"))(thread);
    fputs("a thread ended while it was being detached\n", stderr);
    return 0;
}
"""


@pytest.mark.usefixtures("five_cores")
def test_no_thread_of_a_sandbox_ends_while_it_is_being_detached(up, tmp_path):
    """glibc would then use its stack after freeing it. Here each detaching takes as long as it may on a busy machine."""
    slow = {"LD_PRELOAD": str(tmp_path / "slow.so")}
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", slow["LD_PRELOAD"]], input=SLOW_DETACH, text=True, check=True)
    cluster = up("--workers 1", **slow)
    cluster.load("t", "SELECT i FROM range(1000) r(i)")
    for _ in range(5):
        cluster.check("SELECT i FROM t ORDER BY 1 LIMIT 3")
    assert not [name for name in cluster.nodes if "being detached" in cluster.log(name)]


def test_lists_of_texts_are_sorted_across_workers_and_pass_over_nulls(start):
    cluster = start("--workers 2")
    texts = "CASE WHEN i % 7 > 0 AND i % 50 > 0 THEN repeat(md5((i % 40)::TEXT), (i % 3)::INT) END"
    cluster.load("t", f"SELECT i AS id, i % 50 AS g, NULLIF(i % 9, 4) / 2 AS x, {texts} AS s FROM range(5000) r(i)", "--shard-key id")
    lists = ["s, ',' ORDER BY x DESC NULLS FIRST, id", "s, '' ORDER BY x, id DESC", "DISTINCT s, '; ' ORDER BY s DESC"]
    for call in [*(f"string_agg({it})" for it in lists), "length(string_agg(DISTINCT s, ','))"]:
        for rest in ["", "GROUP BY g", "WHERE id < 0", "GROUP BY ROLLUP (g % 2)"]:
            cluster.check(f"SELECT {call}, COUNT(*) FROM t {rest}")
    with pytest.raises(AssertionError, match="DISTINCT"):
        cluster.sql("SELECT string_agg(DISTINCT s, ',' ORDER BY id) FROM t")


def test_a_starved_querys_turn_does_not_stop_its_own_users_other_queries(up):
    log = "info,ballpark_scheduler::scatter=debug"
    cluster = up("--workers 1 --partitions 2 --layout fixed --worker-flag=--threads=1", BALLPARK_LOG=log)
    # One row takes many minutes.
    texts = "IF(i = 777777, repeat('ab', 400000), '') AS one, IF(i = 777777, repeat('cd', 400000), '') AS other"
    cluster.load("t", f"SELECT i AS id, 100 + i % 10 AS a, {texts} FROM range(3000000) r(i)", "--shard-key id")
    sql = "SELECT SUM(a) FROM t WHERE levenshtein(one, other) = 0"
    for seed in range(30):
        with contextlib.closing(cluster.updates(sql, seed=seed, seconds=300)) as updates:
            # One first round in eight has that row, and its query never comes to run in the background.
            if any(update["rows"] for update in itertools.islice(updates, 10)):
                next(_ for _ in updates if "takes its turn" in cluster.log("coordinator-0"))
                for _ in range(3):
                    cluster.check("SELECT SUM(a) FROM t")
                return
    pytest.fail("no query had an estimate")
