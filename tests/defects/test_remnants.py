"""Open bugs, mostly what is left of those that were fixed in part. Each has a line in docs/known-issues.md."""

import contextlib
import datetime
import http.client
import http.server
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from harness import Refused, assert_same, eventually
from test_durability import count
from test_lake import postgres
from test_liveness import Query
from test_operations import LONG_AGO, RECENT, expire, give_clock
from test_query_history import whole_history
from test_security import ask, stream_of, with_payroll


def test_rows_outlast_clocks_that_were_all_wrong_from_the_start_and_have_dated_a_row(up):
    cluster = up("--workers 2")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    give_clock(cluster, cluster.nodes, "+730d")
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t")
    assert count(cluster) == 101


@pytest.mark.parametrize("forgets", [["coordinator-0"], ["worker-0", "worker-1"]])
def test_rows_outlast_wrong_clocks_through_more_restarts_and_on_nodes_that_never_had_the_right_time(up, forgets):
    cluster = up("--workers 2")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    files = {name: Path(node["data_dir"]) / "clock" for name, node in cluster.nodes.items()}
    eventually(lambda: all(file.exists() for file in files.values()))
    for name in forgets:
        files[name].unlink()
    for offset in ["+730d", "+740d"]:
        give_clock(cluster, cluster.nodes, offset)
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t")
    assert count(cluster) == 101


def test_rows_outlast_clocks_that_no_node_has_ever_seen_right_and_that_have_dated_a_row(up):
    cluster = up("--workers 2")
    cluster.manage("down")
    for node in cluster.nodes.values():
        (Path(node["data_dir"]) / "clock").unlink(missing_ok=True)
    give_clock(cluster, [], "+730d")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    cluster.sql(f"ALTER TABLE t SET (newest_day = '{datetime.date.today()}')")
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    expire(cluster, "t", max_gap="7 days")
    assert count(cluster) == 101


def test_a_retention_with_no_unit_is_refused_but_one_in_an_older_backup_is_restored(up):
    cluster = up("--workers 2")
    cluster.load("t", "SELECT current_date AS day", "--time-column day")
    for bare in ["100000", " 100000 ", "1 year 6", "2 1 days"]:
        assert "with its unit" in cluster.run("query", f"ALTER TABLE t SET (retention = '{bare}')", check=False).stderr
    for sound in ["1 year 6 months", "90days", "100000 seconds"]:
        cluster.sql(f"ALTER TABLE t SET (retention = '{sound}')")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text().replace("100000 seconds", "200000"))
    del listed["checksum"]
    (folder / "backup.json").write_text(json.dumps(listed))
    cluster.sql("DROP TABLE t")
    cluster.run("restore", folder, "t")
    assert "kept for 200000 seconds" in str(cluster.sql("DESCRIBE t"))


def names(cluster, kind):
    return [row[0] for row in cluster.sql(f"SHOW {kind}")]


def roll_back(connection):
    """It may say that something stays."""
    with contextlib.suppress(psycopg.Error):
        connection.execute("ROLLBACK")


def test_a_rollback_drops_no_view_that_somebody_else_made_again_alike_before_the_history_begins(up):
    cluster = up("--workers 2 --coordinator-flag=--history-seconds=1")
    # A busy machine takes longer to shorten the history.
    for seconds in [12, 30, 60]:
        with postgres(cluster) as connection:
            connection.execute(f"BEGIN; CREATE VIEW v{seconds} AS SELECT 1 AS n")
            cluster.sql(f"CREATE OR REPLACE VIEW v{seconds} AS SELECT 1 AS n")
            for n in range(seconds):
                cluster.sql(f"CREATE OR REPLACE VIEW later AS SELECT {n} AS n")
                time.sleep(1)
            roll_back(connection)
        assert f"v{seconds}" in names(cluster, "VIEWS")


def test_a_rollback_drops_no_view_that_somebody_else_made_after_its_own_was_cancelled(up):
    """It is a race, so there are many tries, spread over the time that the statement takes."""
    cluster = up("--workers 2 --layout fixed")
    for turn in range(150):
        sql = f"CREATE VIEW v{turn} AS SELECT 1 AS n"
        with postgres(cluster) as connection:
            connection.execute("BEGIN")
            cancel = threading.Timer(turn % 15 / 5000, connection.cancel)
            cancel.start()
            with contextlib.suppress(psycopg.Error):
                connection.execute(sql)
            cancel.join()
            is_made = cluster.run("query", sql, check=False).returncode == 0
            roll_back(connection)
        assert not is_made or f"v{turn}" in names(cluster, "VIEWS")


def test_a_definition_waits_for_one_of_two_workers_that_is_slow_to_restart(up):
    cluster = up("--workers 2")
    cluster.manage("stop", "worker-1")
    with ThreadPoolExecutor() as pool:
        creating = pool.submit(cluster.run, "query", "CREATE TABLE t (id BIGINT)")
        with contextlib.suppress(TimeoutError):
            creating.exception(20)
        cluster.start("worker-1")
        creating.result()


@pytest.mark.apart
@pytest.mark.xfail(strict=False)
def test_a_coordinator_that_wakes_in_an_outage_sends_no_round(up):
    """It must be paused just as a round is on its way, so there are many queries and several tries."""
    cluster = up("--workers 2 --copies 1 --layout fixed")
    cluster.load("t", "SELECT hash(range) % 1000 AS x FROM range(1000000)")
    narrowed, ended = [], threading.Event()

    def follow():
        while not ended.is_set():
            read = None
            for update in cluster.updates("SELECT AVG(x) FROM t", max_step=1 / 128):
                if update["rows"] and update["state"] != "exact" and update["inputs"] != read:
                    narrowed.append(time.monotonic())
                read = update["inputs"]

    with ThreadPoolExecutor(8) as pool:
        followers = [pool.submit(follow) for _ in range(8)]
        try:
            for _ in range(8):
                time.sleep(0.7)
                cluster.pause("coordinator-0"), cluster.pause("worker-1")
                time.sleep(1.3)
                woke = time.monotonic()
                cluster.resume("coordinator-0")
                time.sleep(0.5)
                late = [at - woke for at in narrowed[:] if at > woke]
                cluster.resume("worker-1")
                assert not late
        finally:
            ended.set()
            cluster.resume("coordinator-0"), cluster.resume("worker-1")
        [follower.result() for follower in followers]


class StillOpen(Exception):
    """The bug itself. Any other failure of its test, as in setting the scene, is not expected."""


def expect(holds, seen):
    if not holds:
        raise StillOpen(seen)


def expect_an_answer(cluster, sql):
    """A refusal is the bug. A wrong answer would be another."""
    cluster.duckdb.execute(sql)
    reply = ask(cluster, sql)
    expect(isinstance(reply, list), reply)
    cluster.check(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT g, SUM(w) AS w FROM (SELECT g, x + 1 AS w FROM t) GROUP BY g ORDER BY MAX(w) DESC LIMIT 2",
        "SELECT g, SUM(w) AS w FROM (SELECT g, x + 1 AS w FROM t) GROUP BY g ORDER BY SUM(w) / COUNT(*) DESC LIMIT 2",
    ],
    ids=["another aggregate", "the same aggregate"],
)
def test_an_aggregate_in_an_order_by_may_be_of_a_column_that_is_also_an_alias(up, sql):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT range % 5 AS g, range * 3 AS x FROM range(30)")
    expect_an_answer(cluster, sql)


@pytest.mark.parametrize(
    "select",
    ["* FROM t ANTI JOIN u ON t.id = u.id", "* FROM t SEMI JOIN u ON t.id = u.id", "* EXCLUDE (x) FROM t JOIN u ON t.id = u.id"],
    ids=["anti", "semi", "exclude"],
)
def test_any_star_may_be_over_tables_that_a_cte_joins_by_using(up, select):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT range AS id, range * 3 AS x FROM range(30)")
    cluster.load("u", "SELECT range * 2 AS id, range AS y FROM range(20)")
    expect_an_answer(cluster, f"WITH a AS (SELECT id FROM t JOIN u USING (id)) SELECT {select}")


def test_a_cast_in_a_subquerys_key_does_not_fail_on_rows_that_a_join_drops(up):
    """Both sides repeat a key, so the subquery is asked before the join."""
    cluster = up("--workers 2")
    cluster.load("a", "SELECT range AS id, if(range % 10 = 0, -1, range) AS k FROM range(1000000)", "--shard-key id")
    cluster.load("b", "SELECT if(range % 2 = 0, 0, range) AS k, if(k = 0, 'n/a', range::TEXT) AS s FROM range(400000)", "--shard-key k")
    cluster.load("c", "SELECT range AS id FROM range(100000)", "--shard-key id")
    reply = ask(cluster, "SELECT COUNT(*) FROM a JOIN b ON a.k = b.k WHERE b.s::INT IN (SELECT id FROM c)")
    expect("bad_value" not in reply, reply)
    assert reply == [[50000]]


def test_a_table_is_found_by_the_unquoted_name_that_made_it_whatever_its_capitals(up):
    cluster = up("--workers 1")
    cluster.both("CREATE TABLE Été (x BIGINT)")
    expect_an_answer(cluster, "SELECT * FROM Été")


def test_a_coordinator_that_stops_last_and_is_retired_leaves_its_history(up):
    cluster = up("--workers 2 --coordinators 2")
    asked = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 4242'"
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, asked), list))
    cluster.manage("stop", "coordinator-0")
    cluster.sql("SELECT 4242", url=cluster.urls[1])
    cluster.manage("stop", "coordinator-1")
    cluster.start("coordinator-0")
    cluster.run("retire", "coordinator-1")
    rows = whole_history(cluster, asked)
    expect(rows == [[1]], rows)


@pytest.mark.parametrize("has_table", [True, False])
def test_an_only_coordinator_that_is_stopped_leaves_its_history(up, has_table):
    """One that replaces it has none of its files."""
    cluster = up("--workers 2")
    asked = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 4242'"
    cluster.sql("SELECT 1")
    if has_table:
        eventually(lambda: isinstance(ask(cluster, asked), list))
    cluster.sql("SELECT 4242")
    cluster.manage("stop", "coordinator-0")
    shutil.rmtree(Path(cluster.nodes["coordinator-0"]["data_dir"]) / "history", ignore_errors=True)
    cluster.start("coordinator-0")
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, asked), list))
    rows = whole_history(cluster, asked)
    expect(rows == [[1]], rows)


def test_a_history_whose_columns_an_earlier_release_let_be_dropped_is_restored_under_another_name(up):
    cluster, restored = up("--workers 1"), up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x"), cluster.sql("CREATE TABLE stand_in AS SELECT 'SELECT 1' AS statement")
    cluster.sql("REVOKE SELECT ON stand_in FROM PUBLIC")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text().replace("stand_in", "query_history"))
    del listed["checksum"]
    (folder / "backup.json").write_text(json.dumps(listed))
    restored.run("restore", folder)
    sql = 'SELECT statement FROM "query_history (restored)"'
    assert (restored.sql(sql), restored.sql("SELECT x FROM t")) == ([["SELECT 1"]], [[1]])
    assert "forbidden" in ask(restored, sql, restored.tokens["reader"])


def test_renaming_a_column_of_the_table_that_a_view_filters_by_does_not_widen_it(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW v AS SELECT * FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)")
    assert ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]) == [[1096]]
    ask(cluster, "ALTER TABLE shared RENAME COLUMN dept TO team")
    reply = ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"])
    expect("7654321" not in str(reply), reply)


def test_no_change_of_columns_makes_a_view_mean_others(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept, 1 AS spare, 2 AS other")
    cluster.sql("CREATE VIEW everything AS SELECT * FROM shared")
    for select, change in [
        ("* FROM payroll WHERE dept IN (SELECT dept FROM everything)", "DROP COLUMN dept"),
        ("pay FROM payroll NATURAL JOIN shared", "RENAME COLUMN dept TO team"),
    ]:
        cluster.sql(f"CREATE OR REPLACE VIEW v AS SELECT {select}")
        with pytest.raises(Refused, match="view v would come to mean other columns"):
            cluster.sql(f"ALTER TABLE shared {change}")
        for harmless in ["RENAME COLUMN other TO extra", "DROP COLUMN extra", "ADD COLUMN other BIGINT"]:
            cluster.sql(f"ALTER TABLE shared {harmless}")
    # A column that is added later takes no name over.
    cluster.sql("CREATE OR REPLACE VIEW v AS SELECT * FROM payroll WHERE EXISTS (SELECT 1 FROM shared WHERE spare = pay)")
    cluster.sql("ALTER TABLE shared ADD COLUMN pay BIGINT"), cluster.sql("UPDATE shared SET pay = spare")
    assert cluster.sql("SELECT COUNT(*) FROM v", token=cluster.tokens["reader"]) == [[0]]


def test_a_load_that_began_before_a_view_was_made_does_not_widen_it(up):
    cluster = with_payroll(up)
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")

    def slowly():
        # That is more than sockets hold, so once it is sent, the load has been let in.
        rows = stream_of(pa.record_batch({"dept": ["board"] + ["x" * 1000] * 24000}))
        yield rows[:-100]
        cluster.sql("CREATE VIEW v AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM shared)")
        yield rows[-100:]

    try:
        cluster.http("POST", "/v1/tables/shared/load", slowly(), loader).read()
    except Refused as refusal:
        assert "may not change shared" in refusal.body
    reply = cluster.sql("SELECT MAX(pay) FROM v", token=loader)
    expect(reply == [[1096]], reply)


def test_a_table_that_is_made_again_with_other_columns_does_not_widen_a_view(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql("CREATE VIEW v AS SELECT * FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)")
    cluster.sql("DROP TABLE shared")
    ask(cluster, "CREATE TABLE shared AS SELECT 'sales' AS team")
    reply = ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"])
    expect("7654321" not in str(reply), reply)


FILTERED = "SELECT pay FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)"
REMADE = ["DROP TABLE shared", "CREATE TABLE shared AS SELECT 'board' AS spare, 'sales' AS dept"]


@pytest.mark.parametrize(
    "select, changes",
    [
        (FILTERED, ["ALTER TABLE shared RENAME TO away", "ALTER TABLE away RENAME COLUMN dept TO team", "ALTER TABLE away RENAME TO shared"]),
        (FILTERED.replace("shared", "under"), ["CREATE OR REPLACE VIEW under AS SELECT dept AS team FROM shared"]),
        ("SELECT pay FROM payroll WHERE dept IN (SELECT a FROM shared AS s (a, b))", REMADE),
        ("SELECT pay FROM payroll WHERE dept IN (SELECT a FROM under AS s (a, b))", REMADE),
        ("SELECT pay FROM payroll WHERE dept IN (SELECT a FROM listed)", REMADE),
        ("SELECT pay FROM payroll WHERE dept IN (SELECT dept FROM (SELECT * FROM other UNION ALL SELECT * FROM shared))", REMADE),
        ("SELECT pay FROM payroll NATURAL JOIN shared", ["DROP TABLE shared", "CREATE TABLE shared AS SELECT 1 AS x, 2 AS y"]),
    ],
    ids=["broken", "inner view", "list", "list of a view", "list in a view", "union", "natural"],
)
def test_a_view_whose_names_have_come_to_mean_other_columns_shares_nothing_until_it_is_replaced(up, select, changes):
    cluster = with_payroll(up)
    for table in ["shared", "other"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 'sales' AS dept, 'board' AS spare")
    cluster.sql("CREATE VIEW under AS SELECT * FROM shared"), cluster.sql("CREATE VIEW listed (a, b) AS SELECT * FROM shared")
    cluster.sql(f"CREATE VIEW v AS {select}")
    sql, reader = "SELECT MAX(pay) FROM v", cluster.tokens["reader"]
    assert ask(cluster, sql, reader) == [[1096]]
    [cluster.sql(change) for change in changes]
    assert "until an admin replaces it" in str(ask(cluster, sql, reader))
    assert cluster.sql(sql) == [[7654321]]
    cluster.sql("CREATE OR REPLACE VIEW listed (a, b) AS SELECT * FROM shared"), cluster.sql(f"CREATE OR REPLACE VIEW v AS {select}")
    assert ask(cluster, sql, reader) == [[7654321]]


@pytest.mark.parametrize("select", ["x FROM shared AS s (x, y)", "x FROM (SELECT 'sales' AS x, '' AS y UNION ALL SELECT * FROM shared)"])
def test_a_view_tells_columns_of_any_name_that_have_changed_places(up, select):
    cluster, columns = with_payroll(up), ["'sales' AS \"open dept\"", "'board' AS \"dept (closed)\""]
    cluster.sql(f"CREATE TABLE shared AS SELECT {', '.join(columns)}")
    cluster.sql(f"CREATE VIEW v AS SELECT pay FROM payroll WHERE dept IN (SELECT {select})")
    assert ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]) == [[1096]]
    cluster.sql("DROP TABLE shared"), cluster.sql(f"CREATE TABLE shared AS SELECT {', '.join(reversed(columns))}")
    assert "until an admin replaces it" in str(ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]))


@pytest.mark.parametrize("operator", ["EXCEPT", "INTERSECT"])
def test_a_view_tells_columns_that_have_changed_places_on_one_side_of_a_difference(up, operator):
    cluster, columns = with_payroll(up), ["'board' AS dept", "'eu' AS region"]
    cluster.sql(f"CREATE TABLE hidden AS SELECT {', '.join(columns)}")
    shown = f"SELECT dept, 'eu' AS region FROM payroll {operator} SELECT * FROM hidden"
    cluster.sql(f"CREATE VIEW v AS SELECT pay FROM payroll JOIN ({shown}) s USING (dept)")
    assert isinstance(ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]), list)
    cluster.sql("DROP TABLE hidden"), cluster.sql(f"CREATE TABLE hidden AS SELECT {', '.join(reversed(columns))}")
    assert "until an admin replaces it" in str(ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]))


def test_a_column_that_a_view_excludes_is_not_shown_under_another_name(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE VIEW v AS SELECT * EXCLUDE (pay) FROM payroll")
    ask(cluster, "ALTER TABLE payroll RENAME COLUMN pay TO old_pay"), ask(cluster, "ALTER TABLE payroll ADD COLUMN pay DOUBLE")
    reply = ask(cluster, "SELECT MAX(old_pay) FROM v", cluster.tokens["reader"])
    expect(reply != [[7654321]], reply)


def test_neither_a_restart_nor_a_restore_forgets_what_a_view_meant(up):
    cluster, restored = with_payroll(up), up("--workers 1")
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.sql(f"CREATE VIEW v AS {FILTERED}"), cluster.sql("CREATE VIEW sound AS SELECT pay FROM payroll WHERE dept = 'sales'")
    cluster.sql("DROP TABLE shared"), cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS team")
    cluster.manage("down"), cluster.manage("up")
    cluster.run("backup", folder := cluster.folder / "backup")
    restored.run("restore", folder)
    for each in [cluster, restored]:
        assert "forbidden" in str(ask(each, "SELECT MAX(pay) FROM v", each.tokens["reader"]))
        assert ask(each, "SELECT MAX(pay) FROM sound", each.tokens["reader"]) == [[1096]]
    cluster.sql("ALTER TABLE shared RENAME COLUMN team TO dept")
    assert ask(cluster, "SELECT MAX(pay) FROM v", cluster.tokens["reader"]) == [[1096]]


def test_views_go_on_sharing_after_changes_that_leave_their_names_as_they_were(up):
    cluster = with_payroll(up)
    for table in ["shared", "other"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 'sales' AS dept, 2::INT AS n, 0 AS spare")
    selects = [
        FILTERED,
        "SELECT * FROM payroll JOIN shared USING (dept)",
        "SELECT * FROM payroll LEFT JOIN shared USING (dept) WHERE n > 0",
        "SELECT DISTINCT pay FROM payroll NATURAL JOIN shared",
        "SELECT pay FROM (SELECT * FROM payroll p JOIN shared s ON p.dept = s.dept)",
        "SELECT MAX(pay) AS pay, SUM(pay / n) AS part, AVG(n % 2) FROM payroll JOIN shared USING (dept) GROUP BY n + 1 ORDER BY 2 LIMIT 5",
        "SELECT pay FROM payroll p WHERE EXISTS (SELECT * FROM shared s WHERE s.dept = p.dept AND NULLIF(n, p.id / n) IS NOT NULL)",
        "WITH c (d) AS (SELECT dept FROM (SELECT * FROM shared UNION ALL SELECT * FROM other)) SELECT pay FROM payroll, c WHERE dept = d",
    ]
    for n, select in enumerate(selects):
        cluster.sql(f"CREATE VIEW v{n} AS {select}")
    for change in ["RENAME COLUMN spare TO extra", "ADD COLUMN more TEXT", "DROP COLUMN extra"]:
        cluster.sql(f"ALTER TABLE shared {change}"), cluster.sql(f"ALTER TABLE other {change}")
    for table in ["shared", "other"]:
        cluster.sql(f"DROP TABLE {table}"), cluster.sql(f"CREATE TABLE {table} AS SELECT 'x' AS new, 2.5::DOUBLE AS n, 'sales' AS dept")
    for n, select in enumerate(selects):
        assert ask(cluster, f"SELECT MAX(pay) FROM v{n}", cluster.tokens["reader"]) == [[1096]], select


def test_a_load_to_a_tables_old_name_is_not_told_its_closed_new_one(up):
    cluster = up("--workers 1")
    rows, loader = stream_of(pa.record_batch({"n": [1]})), cluster.tokens["loader"]
    cluster.http("POST", "/v1/tables/t/load?load_id=once", rows, loader)
    cluster.sql("ALTER TABLE t RENAME TO layoffs"), cluster.sql("REVOKE SELECT ON layoffs FROM PUBLIC")
    with pytest.raises(Refused, match="was not loaded again") as refusal:
        cluster.http("POST", "/v1/tables/t/load?load_id=once", rows, loader)
    assert "layoffs" not in refusal.value.body


def test_a_table_that_an_earlier_release_let_be_named_like_a_staging_table_can_be_closed(up):
    cluster = up("--workers 1")
    rows, loader = stream_of(pa.record_batch({"n": [1]})), cluster.tokens["loader"]
    # The key of a staging table is the one way left to such a name.
    for table in ["x", "closed"]:
        cluster.http("POST", f"/v1/tables/{table}/load?staging=bay", rows)
    digest = json.load(cluster.http("GET", "/v1/tables/x%20(loading%20bay)/sources"))["provenance"]["digest"]
    cluster.sql('REVOKE SELECT ON "x (loading bay)", closed FROM PUBLIC'), cluster.sql('REVOKE SELECT ON "closed (loading bay)" FROM somebody')
    for sql in ['SELECT n FROM "x (loading bay)"', 'DROP TABLE "x (loading bay)"', 'SELECT n FROM "closed (loading bay)"']:
        assert "forbidden" in str(ask(cluster, sql, loader))
    publication = json.dumps({"staging": "bay", "digest": digest, "load_id": "a", "new_files_only": False}).encode()
    for path, body in [("load?staging=bay", rows), ("publish", publication)]:
        with pytest.raises(Refused, match="may not read"):
            cluster.http("POST", f"/v1/tables/x/{path}", body, loader)
    cluster.sql('ALTER TABLE "x (loading bay)" RENAME TO y')
    assert "forbidden" in str(ask(cluster, "SELECT n FROM y", loader))


def test_a_table_may_be_closed_whose_name_is_a_word_of_revoke(up):
    cluster = up("--workers 1")
    for name in ['"table"', '"view"', '"from"']:
        cluster.sql(f"CREATE TABLE {name} AS SELECT 1 AS n")
        cluster.sql(f"REVOKE SELECT ON {name} FROM PUBLIC")
        assert "forbidden" in str(ask(cluster, f"SELECT n FROM {name}", cluster.tokens["reader"]))
    assert "bad_sql" in ask(cluster, "REVOKE SELECT ON TABLE FROM PUBLIC")


def test_the_first_reader_of_the_history_waits_for_its_table(up):
    cluster = up("--workers 1")
    cluster.sql("SELECT 1")
    cluster.pause("worker-0")
    waking = threading.Timer(1.3, cluster.resume, ["worker-0"])
    waking.start()
    began, reply = time.monotonic(), ask(cluster, "SELECT COUNT(*) > 0 FROM query_history")
    waited = time.monotonic() - began
    waking.join()
    assert reply == [[True]] or waited >= 5, reply


def test_a_slow_retirement_of_a_coordinator_is_not_taken_for_a_failure(up):
    cluster = up("--workers 1 --coordinators 2")
    cluster.manage("stop", "coordinator-1")

    class SlowLink(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            with contextlib.closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))) as onward:
                onward.request(self.command, self.path, None, dict(self.headers))
                reply = onward.getresponse()
                time.sleep(2.5 if self.command == "DELETE" else 0)
                with contextlib.suppress(OSError):
                    self.send_response(reply.status)
                    self.end_headers()
                    self.wfile.write(reply.read())

        do_DELETE = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowLink) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        done = cluster.run("retire", "coordinator-1", check=False, env={"BALLPARK_URL": f"http://127.0.0.1:{link.server_port}"})
        link.shutdown()
    assert done.returncode == 0, done.stderr


def test_a_coordinator_that_is_running_is_not_retired(up):
    cluster = up("--workers 1")
    expect(cluster.run("retire", "coordinator-0", check=False).returncode != 0, "it was retired")


def test_a_backup_follows_one_whose_version_the_catalog_lost_before_any_worker_had_it(up):
    cluster = up("--workers 2 --partitions 2")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    cluster.kill("worker-0"), cluster.kill("worker-1")
    cluster.http("PUT", "/v1/partitions/4")
    (folder := cluster.folder / "backup").mkdir()
    (folder / "backup.json").write_bytes(cluster.http("GET", "/v1/backup").read())
    cluster.kill("coordinator-0"), shutil.rmtree(cluster.dir / "catalog"), cluster.manage("up")
    for _ in range(5):
        cluster.sql("INSERT INTO t VALUES (2)")
    done = cluster.run("backup", folder, check=False)
    expect("another cluster" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


def test_a_publication_that_began_before_a_view_was_made_does_not_widen_it(up):
    cluster, key = with_payroll(up), "0123456789ab"
    loader = cluster.tokens["loader"]
    cluster.sql("CREATE TABLE shared AS SELECT 'sales' AS dept")
    cluster.http("POST", f"/v1/tables/shared/load?staging={key}", stream_of(pa.record_batch({"dept": ["board"]})), loader)
    staged = json.load(cluster.http("GET", f"/v1/tables/shared%20(loading%20{key})/sources"))["provenance"]
    body = json.dumps({"staging": key, "digest": staged["digest"], "load_id": key, "new_files_only": False}).encode()

    def slowly():
        yield body[:-20]
        time.sleep(1)
        cluster.sql("CREATE VIEW v AS SELECT * FROM payroll WHERE dept IN (SELECT dept FROM shared)")
        yield body[-20:]

    with pytest.raises(Refused, match="view v reads it together"):
        cluster.http("POST", "/v1/tables/shared/publish", slowly(), loader)


def test_a_coordinator_that_stops_after_its_workers_leaves_its_history(up):
    cluster = up("--workers 1")
    asked = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 4242'"
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, asked), list))
    cluster.sql("SELECT 4242")
    cluster.manage("stop", "worker-0"), cluster.manage("stop", "coordinator-0")
    shutil.rmtree(Path(cluster.nodes["coordinator-0"]["data_dir"]) / "history")
    cluster.manage("up")
    cluster.sql("SELECT 1")
    eventually(lambda: isinstance(ask(cluster, asked), list))
    rows = whole_history(cluster, asked)
    expect(rows == [[1]], rows)


def test_a_parameter_that_drivers_send_is_read(up):
    """test_instants.py has JDBC's `setTimestamp`."""
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    with postgres(cluster) as db:
        assert db.execute("SELECT COUNT(*) FROM t WHERE n = ANY(%s)", [[1, 2]]).fetchall() == [(1,)]


@pytest.mark.parametrize(
    "key, rows",
    [
        ("k", "SELECT id, coalesce(id, -5) AS k FROM c"),
        ("j", "SELECT id, MAX(k) AS k FROM c GROUP BY id"),
        ("k", "SELECT id, greatest(id, -5) AS k FROM c"),
        ("j", "SELECT id, SUM(k)::BIGINT AS k FROM c GROUP BY id"),
    ],
    ids=["computed", "aggregated", "greatest", "summed"],
)
@pytest.mark.apart
def test_a_hot_key_that_one_of_two_joins_drops_is_not_paired_by_the_other(up, key, rows):
    """By k, the left join drops it. By j, the inner join does. In the right order, each takes under a second."""
    cluster = up("--workers 2 --layout fixed")
    cluster.load("a", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, if(i % 10 = 0, -1, i) AS j, i % 97 AS v FROM range(1000000) r(i)", "--shard-key id")
    cluster.load("b", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, i % 89 AS v FROM range(400000) r(i)", "--shard-key k")
    cluster.load("c", "SELECT i AS id, if(i % 2 = 0, 0, i) AS k FROM range(200000) r(i)", "--shard-key id")
    sql = f"SELECT SUM(a.v + b.v) FROM a JOIN {{}} ON a.{key} = b.k LEFT JOIN ({rows}) c ON c.k = b.k WHERE c.id IS NULL"
    query = Query(cluster, sql.format("b"))
    outcome = query.outcome(5)
    query.disconnect()
    expect(outcome == "exact", outcome)
    assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql.format("(FROM b WHERE k > 0) b")).fetchall())


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT EXTRACT(hour FROM b - a), EXTRACT(epoch FROM MAX((b - a) - (c - a))) FROM t GROUP BY 1",
        "SELECT NULLIF(floor(random())::INT, 0.5) FROM t",
        f"SELECT {'NULLIF(' * 9}n{', 1.0)' * 9} FROM t",
        "SELECT COUNT(*) OVER (ORDER BY b RANGE BETWEEN INTERVAL 30 HOUR FOLLOWING AND INTERVAL 1 DAY FOLLOWING) FROM t",
        "SELECT EXTRACT(hour FROM (b - a) - (c - a)), EXTRACT(epoch FROM MAX((b - a) - (c - a))) FROM t GROUP BY 1",
        "SELECT NULLIF(floor(random())::BIGINT, 0.5e0), NULLIF(floor(random())::BIGINT + n, 3e0) FROM t",
        """SELECT '"'::BYTEA || 'c' = '"c'::BYTEA""",
    ],
    ids=["durations", "random", "nested", "inverted", "sum_taken_apart", "random_beside_a_float", "joined_bytes"],
)
def test_a_query_that_was_right_before_a_fix_refused_its_kind_is_answered(up, sql):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT range::INT AS n, TIMESTAMP '2026-01-01' AS a, a + to_hours(n * 49) AS b, a + INTERVAL 22 HOUR AS c FROM range(9)")
    expect_an_answer(cluster, sql)


@pytest.mark.parametrize(
    "statements",
    [["BEGIN READ ONLY", "SET TRANSACTION READ WRITE", "CREATE TABLE t (n INTEGER)"], ["CREATE TABLE public.version (n INTEGER)"]],
    ids=["read_write", "schema"],
)
def test_a_table_is_made_where_postgresql_would_make_it(up, statements):
    with postgres(up("--workers 1")) as db:
        for statement in statements:
            db.execute(statement)


def test_a_backup_or_a_restore_by_a_command_that_drops_load_ids_is_refused(up):
    cluster, restored = up("--workers 1"), up("--workers 1")
    file = cluster.load("t", "SELECT range AS id FROM range(100)", "--load-id nightly")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text())
    del listed["checksum"], listed["starts"], listed["tables"][0]["receipts"]
    (folder / "backup.json").write_text(json.dumps(listed))
    done = restored.run("restore", folder, check=False)
    assert done.returncode != 0 and "--without-load-ids" in done.stderr
    # The earlier release's restore sends each table under this id.
    done = restored.run("load", "t", file, "--load-id", "restored from a backup", check=False)
    assert done.returncode != 0 and "earlier release" in done.stderr
    assert restored.sql("SHOW TABLES") == []
    restored.run("restore", folder, "--without-load-ids")
    assert count(restored) == 100


@pytest.mark.parametrize(
    "value, parameter",
    [("SUM(n) OVER (ORDER BY n ROWS %s PRECEDING)", 1), ("day(DATE '2026-01-31' + INTERVAL (%s) DAY)", 1), ("(n <> ALL(%s))::INT", [])],
    ids=["frame", "interval", "empty"],
)
def test_a_parameter_may_stand_where_a_constant_does(up, value, parameter):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    with postgres(cluster) as db:
        assert db.execute(f"SELECT {value} FROM t", [parameter]).fetchall() == [(1,)]


@pytest.mark.speed
@pytest.mark.xfail(raises=StillOpen, strict=False)
def test_a_shuffled_join_in_small_steps_costs_little_more_than_at_once(up):
    """It compares time on the processor, which varies."""
    cluster = up("--workers 2 --layout fixed")
    for table in "ab":
        cluster.load(table, "SELECT i AS id, (hash(i) % 100000)::BIGINT AS k, i % 97 AS v FROM range(300000) r(i)", "--shard-key id")
    sql = "SELECT COUNT(*) FROM a JOIN b ON a.k = b.k WHERE a.v < b.v"
    lookups = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]

    def ticks():
        stats = [Path(f"/proc/{node['pid']}/stat").read_text() for node in cluster.nodes.values()]
        return sum(int(field) for stat in stats for field in stat.rsplit(")", 1)[1].split()[11:13])

    def cost(**fields):
        before = ticks()
        cluster.check(sql, without=lookups, **fields)
        return ticks() - before

    at_once, in_steps = cost(), cost(max_step=0.04)
    expect(in_steps < 5 * at_once, (at_once, in_steps))


def test_a_time_as_jdbc_sets_it_finds_the_time_that_was_loaded(up):
    cluster = up("--workers 1")
    cluster.load("t", "SELECT TIME '12:30:00' AS at")
    with postgres(cluster) as db:
        assert db.execute('SELECT COUNT(*) FROM t WHERE "at" = %s', ["12:30:00+00"]).fetchall() == [(1,)]
