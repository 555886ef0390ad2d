"""Undo, deleted keys, restores, feeds and repeated statements."""

import json
import re
import shutil
import socket
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import deltalake
import psycopg
import pyarrow as pa
import pytest
from harness import Refused, eventually

BY_VERSION = ("--version-column", "v")
WITH_DELETES = (*BY_VERSION, "--operation-column", "op")
ROWS = "SELECT * FROM t ORDER BY id"


def feed(cluster, lines, *flags, suffix="csv", check=True):
    cluster.files += 1
    file = cluster.folder / f"feed-{cluster.files}.{suffix}"
    file.write_text("\n".join(lines) + "\n")
    return cluster.run("load", "t", file, *flags, check=check)


def keyed(up, flags="--workers 2"):
    cluster = up(flags)
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, x BIGINT, v BIGINT)")
    feed(cluster, ["id,x,v", "1,10,1", "2,20,1"], *BY_VERSION)
    return cluster


def outcome(cluster, sql, **fields):
    """`None` if it succeeded, and otherwise the error."""
    try:
        return cluster.last(sql, **fields).get("error")
    except Refused as refusal:
        return json.loads(refusal.body)["error"]


def record(op, before, after, transaction):
    source = {"connector": "postgresql", "txId": transaction}
    return json.dumps({"op": op, "before": before, "after": after, "source": source})


def test_JW01_an_undo_keeps_the_changes_that_its_load_overshadowed(up):
    cluster = keyed(up)
    feed(cluster, ["id,x,v", "1,666,1000", "3,666,1000"], *BY_VERSION, "--load-id", "wrong")
    feed(cluster, ["id,x,v", "1,11,2", "3,31,2", "4,41,2"], *BY_VERSION, "--load-id", "right")
    before = cluster.sql(ROWS)
    if cluster.run("undo", "t", "wrong", check=False).returncode == 0:
        assert cluster.sql(ROWS) == [[1, 11, 2], [2, 20, 1], [3, 31, 2], [4, 41, 2]]
    else:
        assert cluster.sql(ROWS) == before


def test_JW02_a_deletion_with_a_default_for_a_placeholder_is_not_dropped(up):
    cluster = up("--workers 2")
    flags = ("--format", "debezium", "--primary-key", "id")
    feed(cluster, [record("c", None, {"id": 1, "status": "paid", "fee": 3}, 6)], *flags, suffix="json")
    lines = [
        record("c", None, {"id": 2, "status": "paid", "fee": 5}, 7),
        record("d", {"id": 2, "status": "new", "fee": 0}, None, 7),
    ]
    feed(cluster, lines, *flags, suffix="json", check=False)
    assert cluster.sql(ROWS) == [[1, "paid", 3]]


def test_JW03_a_restore_keeps_the_deleted_keys_of_its_version(up):
    cluster = keyed(up)
    feed(cluster, ["id,x,v,op", "9,0,5,d"], *WITH_DELETES)
    version = cluster.last(ROWS)["snapshot"]
    cluster.sql("UPDATE t SET x = 0")
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {version}")
    feed(cluster, ["id,x,v,op", "9,90,3,c"], *WITH_DELETES)
    assert cluster.sql(ROWS) == [[1, 10, 1], [2, 20, 1]]


def test_JW04_an_undo_of_deletions_is_whole_or_not_at_all(up):
    cluster = keyed(up)
    feed(cluster, ["id,x,v,op", "5,666,1,c", "7,0,1000,d", "8,0,1000,d"], *WITH_DELETES, "--load-id", "wrong")
    feed(cluster, ["id,x,v,op", "7,0,1001,d"], *WITH_DELETES)
    before = cluster.sql(ROWS)
    if cluster.run("undo", "t", "wrong", check=False).returncode != 0:
        assert cluster.sql(ROWS) == before, "the undo failed, and changed the table"
    else:
        feed(cluster, ["id,x,v,op", "8,80,2,c"], *WITH_DELETES)
        assert cluster.sql(ROWS) == [[1, 10, 1], [2, 20, 1], [8, 80, 2]]


def test_JW05_a_sync_after_an_undo_does_not_call_a_short_table_in_step(up, tmp_path):
    cluster, source = up("--workers 2"), tmp_path / "delta"
    sync = ("sync", "t", source, "--primary-key", "id", "--follow-deletions")
    deltalake.write_deltalake(source, pa.table({"id": [1, 2], "x": [10, 20]}))
    cluster.run(*sync)
    deltalake.write_deltalake(source, pa.table({"id": [3], "x": [30]}), mode="append")
    load = re.search(r"as load (\w+)", cluster.run(*sync).stdout)[1]
    deltalake.DeltaTable(source).optimize.compact()
    cluster.run(*sync)
    cluster.run("undo", "t", load, check=False)
    if cluster.run(*sync, check=False).returncode == 0:
        assert cluster.sql(ROWS) == [[1, 10], [2, 20], [3, 30]]


def test_JW06_a_replacement_that_is_sent_again_under_its_id_counts_once(up):
    cluster = keyed(up)
    statement = "CREATE OR REPLACE TABLE t AS SELECT id, x + 1 AS x, v FROM t"
    outcome(cluster, statement, statement_id="raise")
    once = cluster.sql(ROWS)
    outcome(cluster, statement, statement_id="raise")
    assert cluster.sql(ROWS) == once


def test_JW07_an_insert_that_is_sent_again_under_its_id_is_acknowledged(up):
    cluster = up("--workers 2")
    cluster.sql("CREATE TABLE t (id BIGINT, at TIMESTAMP)")
    for _ in range(2):
        assert outcome(cluster, "INSERT INTO t VALUES (1, now())", statement_id="once") is None
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[1]]


def test_JW08_a_delete_of_all_rows_keeps_the_deleted_keys(up):
    cluster = keyed(up)
    feed(cluster, ["id,x,v,op", "1,0,5,d"], *WITH_DELETES)
    cluster.sql("DELETE FROM t")
    feed(cluster, ["id,x,v,op", "1,13,3,u"], *WITH_DELETES)
    assert cluster.sql(ROWS) == []


def test_JW09_N01_a_row_that_passes_through_an_occupied_key_loses_no_other(up):
    cluster = up("--workers 2")
    flags = ("--format", "debezium", "--primary-key", "id", "--whole-deletions")
    feed(cluster, [record("c", None, {"id": 1, "serial": 10}, 6)], *flags, suffix="json")
    for line in record("c", None, {"id": 1, "serial": 11}, 7), record("d", {"id": 1, "serial": 11}, None, 7):
        if feed(cluster, [line], *flags, suffix="json", check=False).returncode != 0:
            break
    assert cluster.sql(ROWS) == [[1, 10]]


def test_JW10_an_undo_does_not_drop_a_primary_key_that_was_added_meanwhile(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", "SELECT i AS id, hash(i) % 1000 AS x FROM range(1000000) z(i)", "--shard-key id")
    for attempt, delay in enumerate([0.02, 0.05, 0.1, 0.01, 0.2, 0.03]):
        feed(cluster, ["id,x", "1,-1"], "--replace", "--load-id", f"wrong-{attempt}")
        cluster.sql("UPDATE t SET x = x + 1 WHERE x > 10")
        with ThreadPoolExecutor() as pool:
            undo = pool.submit(cluster.run, "undo", "t", f"wrong-{attempt}", check=False)
            wait([undo], timeout=delay)
            refusal = outcome(cluster, "ALTER TABLE t ADD PRIMARY KEY (id)")
        if refusal is None:
            outcome(cluster, "INSERT INTO t VALUES (1, 0)")
            assert cluster.sql("SELECT COUNT(*) FROM t WHERE id = 1") == [[1]], f"attempt {attempt}: {undo.result()}"
            cluster.sql("ALTER TABLE t DROP PRIMARY KEY")


def test_JW11_a_delete_with_an_id_that_matches_nothing_succeeds_beside_a_projection(up):
    cluster = up("--workers 2")
    cluster.load("t", "SELECT i AS id, i % 100 AS x, i % 7 AS g FROM range(100000) z(i)", "--shard-key id")
    cluster.sql("CREATE PROJECTION p WITH (shard_key = g) AS SELECT id, x, g FROM t")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current")
    assert outcome(cluster, "DELETE FROM t WHERE x = 50 AND id = 51", statement_id="nothing") is None


def test_JW12_a_replacement_by_the_clock_repeats_no_key(up):
    cluster = up("--workers 2 --layout fixed")
    file, milliseconds = cluster.folder / "fresh.parquet", 200
    cluster.duckdb.execute(f"COPY (SELECT i AS id, TIMESTAMP '2100-01-01' AS seen FROM range(100000) z(i)) TO '{file}'")
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, seen TIMESTAMP)")
    for _ in range(60):
        cluster.sql("TRUNCATE t")
        cluster.sql(f"INSERT INTO t VALUES (1, now() - INTERVAL '1 hour' + INTERVAL '{milliseconds} milliseconds')")
        done = cluster.run("load", "t", file, "--replace-where", "seen >= now() - INTERVAL '1 hour'", check=False)
        assert cluster.sql("SELECT COUNT(*) FROM t WHERE id = 1") == [[1]], done.stdout
        # It homes in on the moment at which the old row leaves the range.
        milliseconds = min(5000, int(milliseconds * (1.15 if done.returncode else 0.87)) + 1)


def test_JW13_a_time_does_not_mean_a_version_with_later_changes(up):
    cluster = up("--workers 3 --coordinators 2")
    cluster.sql("CREATE TABLE t AS SELECT 0 AS id, 100 AS fee")
    fee, paused, other = "SELECT fee FROM t {} WHERE id = 0", *cluster.urls

    def insert(counts, stop):
        while not stop.is_set():
            counts.append(outcome(cluster, "INSERT INTO t VALUES (1, 1)", url=paused))

    for _ in range(12):
        counts, stop = [], threading.Event()
        with ThreadPoolExecutor(12) as pool:
            for _ in range(12):
                pool.submit(insert, counts, stop)
            eventually(lambda counts=counts: len(counts) >= 24)
            cluster.pause("coordinator-0")
            try:
                eventually(lambda: outcome(cluster, fee.format(""), url=other) is None)
                [[then]], [[time]] = (
                    cluster.sql(it, url=other) for it in (fee.format(""), "SELECT CAST(now() AS VARCHAR)")
                )
                outcome(cluster, "UPDATE t SET fee = fee + 1 WHERE id = 0", url=other)
            finally:
                stop.set()
                cluster.resume("coordinator-0")
        assert cluster.sql(fee.format(f"AT (TIMESTAMP => '{time}')"), url=other) == [[then]]


class Delay:
    """Passes bytes to the catalog's members. Once armed, it keeps the next large request on its way, and cuts every connection."""

    def __init__(self):
        self.is_armed, self.is_cut, self.held, self.open, self.lock = False, False, None, [], threading.Lock()

    def before(self, member):
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, args=(listener, member.rsplit(":", 1)), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def accept(self, listener, member):
        while near := listener.accept()[0]:
            with suppress(OSError):
                if self.is_cut:
                    near.close()
                    continue
                far = socket.create_connection(tuple(member))
                self.open += [near, far]
                for ends in (near, far, True), (far, near, False):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, target, is_request):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                with self.lock:
                    if is_request and self.is_armed and len(data) > 3000:
                        self.is_armed, self.is_cut, self.held = False, True, (target, data)
                        for other in set(self.open) - {target}:
                            with suppress(OSError):
                                other.shutdown(socket.SHUT_RDWR)
                        return
                with suppress(OSError):
                    target.sendall(data)


def test_JW14_an_upsert_that_is_refused_after_an_unanswered_offer_does_not_commit(up):
    cluster, delay = up("--workers 3 --catalog etcd"), Delay()
    words = Path(f"/proc/{cluster.nodes['coordinator-0']['pid']}/cmdline").read_text().split("\0")[:-1]
    words = [
        "--etcd=" + ",".join(map(delay.before, it[7:].split(","))) if it.startswith("--etcd=") else it for it in words
    ]
    cluster.kill("coordinator-0")
    coordinator = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def answers(sql, **fields):
        with suppress(OSError, Refused, AssertionError):
            return cluster.sql(sql, **fields)

    try:
        token, tokens = cluster.issue("ada", "admin"), cluster.dir / "credentials/tokens"
        eventually(lambda: answers("SELECT 1", token=token))
        # So many columns make its offer the only large request.
        wide = ", ".join(f"a_column_with_a_long_name_{n} BIGINT" for n in range(80))
        cluster.sql(f"CREATE TABLE t (id BIGINT PRIMARY KEY, x BIGINT, {wide})")
        cluster.sql("INSERT INTO t (id, x) VALUES (1, 0)")
        upsert = "INSERT INTO t (id, x) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET x = excluded.x"
        with ThreadPoolExecutor() as pool:
            delay.is_armed = True
            sent = pool.submit(outcome, cluster, upsert, token=token, statement_id="late")
            eventually(lambda: delay.held)
            # The length of the cut: a commit gives up on its first offer after at most 20 s.
            wait([sent], timeout=22)
            tokens.write_text("".join(it for it in tokens.read_text().splitlines(True) if "ada" not in it.split()))
            delay.is_cut = False
            error = sent.result()
        with suppress(OSError):
            delay.held[0].sendall(delay.held[1])
        eventually(lambda: answers("CREATE OR REPLACE VIEW later AS SELECT 1"))
        if error and error["code"] != "outcome_unknown":
            assert cluster.sql("SELECT x FROM t") == [[0]], error
    finally:
        coordinator.kill()
        coordinator.wait()


def test_JW15_N02_an_undo_of_deletions_outlives_a_crash(up):
    cluster = keyed(up, "--workers 2 --layout fixed")

    def delete(version, *flags):
        file = cluster.folder / f"{version}.parquet"
        rows = f"SELECT i AS id, 0 AS x, {version} AS v, 'd' AS op FROM range(10, 200000) z(i)"
        cluster.duckdb.execute(f"COPY ({rows} {'UNION ALL SELECT 1, 0, 1000, chr(100)' if flags else ''}) TO '{file}'")
        cluster.run("load", "t", file, *WITH_DELETES, *flags)

    delete(1)
    for attempt in range(10):
        delete(1000, "--load-id", f"wrong-{attempt}")
        with ThreadPoolExecutor() as pool:
            undo = pool.submit(cluster.run, "undo", "t", f"wrong-{attempt}", check=False)
            while not undo.done() and cluster.sql("SELECT COUNT(*) FROM t") == [[1]]:
                pass
            cluster.kill("coordinator-0")
            cluster.start("coordinator-0")
        cluster.run("undo", "t", f"wrong-{attempt}", check=False)
        key = 10 + attempt
        feed(cluster, ["id,x,v,op", f"{key},7,2,c"], *WITH_DELETES)
        assert cluster.sql(f"SELECT x FROM t WHERE id = {key}") == [[7]]
        cluster.sql(f"DELETE FROM t WHERE id = {key}")


def days(first, end):
    return f"SELECT DATE '2025-01-01' + CAST(i AS INTEGER) AS day FROM range({first}, {end}) z(i)"


def count(cluster, table="t"):
    return cluster.sql(f"SELECT COUNT(*) FROM {table}")[0][0]


def let_retentions_pass(cluster):
    """Two other tables lose their old rows, one after the other, so every retention has had a whole pass."""
    for _ in range(2):
        cluster.files += 1
        table = f"witness_{cluster.files}"
        cluster.load(table, days(0, 5), "--time-column day")
        cluster.sql(f"ALTER TABLE {table} SET (retention = '1 day')")
        eventually(lambda: count(cluster, table) < 5)  # noqa: B023


def test_JW16_a_restore_does_not_bring_back_a_retention_that_was_ended(up):
    cluster = up("--workers 2")
    cluster.load("t", days(0, 100), "--time-column day")
    version = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    cluster.sql("ALTER TABLE t SET (retention = '10 days')")
    eventually(lambda: count(cluster) == 11)
    cluster.sql("CREATE OR REPLACE TABLE t WITH (time_column = day) AS SELECT * FROM t")
    cluster.sql("ALTER TABLE t SET (retention = NULL)")
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {version}")
    let_retentions_pass(cluster)
    assert count(cluster) == 100


def test_JW17_the_time_that_is_listed_for_a_version_finds_it_in_any_zone(up):
    cluster = up("--workers 2")
    for statement in "CREATE TABLE t AS SELECT 1 AS x", "UPDATE t SET x = 2", "UPDATE t SET x = 3":
        cluster.sql(statement)
    address = cluster.urls[0].replace("http://", f"postgres://any:{cluster.token}@") + "/ballpark"
    with psycopg.connect(address, autocommit=True) as db:
        for zone in "UTC", "Europe/Berlin", "America/Chicago":
            db.execute(f"SET TIME ZONE '{zone}'")
            made = db.execute("DESCRIBE HISTORY t").fetchall()[1][1]
            assert db.execute(f"SELECT x FROM t AT (TIMESTAMP => '{made}')").fetchall() == [(2,)]


def test_JW18_a_restore_takes_back_the_days_that_bridged_a_gap(up):
    cluster = up("--workers 2")
    cluster.load("t", f"{days(0, 100)} UNION ALL {days(140, 141)}", "--time-column day")
    cluster.sql("ALTER TABLE t SET (retention = '30 days')")
    eventually(lambda: count(cluster) == 32)
    version = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    cluster.load("t", days(100, 140))
    eventually(lambda: count(cluster) == 31)
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {version}")
    let_retentions_pass(cluster)
    assert count(cluster) == 32


def test_JW19_an_answers_snapshot_does_not_name_another_table_after_a_swap(up):
    cluster = up("--workers 2")
    cluster.sql("CREATE TABLE t AS SELECT 100 AS fee")
    cluster.sql("CREATE TABLE next (fee BIGINT)")
    then = cluster.last("SELECT COUNT(*) FROM t")
    for statement in (
        "INSERT INTO next VALUES (200)",
        "ALTER TABLE t RENAME TO old",
        "ALTER TABLE next RENAME TO t",
        "DROP TABLE old",
    ):
        cluster.sql(statement)
    again = f"SELECT COUNT(*) FROM t AT (VERSION => {then['snapshot']})"
    assert outcome(cluster, again) or cluster.sql(again) == then["rows"]


@pytest.mark.slow
def test_JW20_a_replacement_in_a_keyed_table_gets_through_beside_a_feed(up):
    cluster, stop, updates = up("--workers 3 --layout fixed"), threading.Event(), []
    cluster.load("t", "SELECT i AS id, 0 AS x FROM range(300000) z(i)", "--primary-key id")
    file = cluster.folder / "again.parquet"
    cluster.duckdb.execute(f"COPY (SELECT i AS id, 7 AS x FROM range(100000) z(i)) TO '{file}'")

    def update(key):
        while not stop.is_set():
            updates.append(outcome(cluster, f"UPDATE t SET x = x + 1 WHERE id = {key}"))

    with ThreadPoolExecutor() as pool:
        for key in 200001, 200002, 200003:
            pool.submit(update, key)
        try:
            eventually(lambda: len(updates) > 10)
            cluster.run("load", "t", file, "--replace-where", "id < 100000", timeout=40)
        finally:
            stop.set()
    assert cluster.sql("SELECT SUM(x) FROM t WHERE id < 100000") in ([[700000]], [["700000"]])


def test_JW21_a_restore_can_be_taken_back_after_disks_were_lost_and_repaired(up):
    cluster = up("--workers 4 --copies 2 --partitions 8 --layout fixed --coordinator-flag=--away-seconds=2")
    cluster.load("t", "SELECT i AS id, 0 AS x FROM range(10) z(i)", "--shard-key id")
    small = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    cluster.load("t", "SELECT i AS id, 1 AS x FROM range(10, 1000000) z(i)")
    whole = cluster.last("SELECT COUNT(*) FROM t")["snapshot"]
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {small}")

    def copies():
        return Counter(file.name for file in cluster.dir.glob("data/worker-*/segments/*.segment"))

    files = set(copies())
    for worker in "worker-0", "worker-1", "worker-2":
        cluster.kill(worker)
        shutil.rmtree(cluster.dir / "data" / worker)
        cluster.start(worker)
        with suppress(AssertionError):
            eventually(lambda: all(copies()[file] >= 2 for file in files), 25)
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {whole}")
    assert count(cluster) == 1000000


def test_JW22_a_clause_for_rows_with_no_source_does_not_read_the_source(up):
    cluster = keyed(up)
    outcome(
        cluster,
        "MERGE INTO t USING (SELECT 1 AS id, 30 AS fee) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET x = fee",
    )
    assert cluster.sql(ROWS) == [[1, 10, 1], [2, 20, 1]]
