"""A mistake can be taken back: earlier versions of a table are read, restored and undropped, and then forgotten."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import BINARY, Cluster, Refused, eventually, holds
from test_transactions import postgres

ROWS = "SELECT i AS id, i % 7 AS lane, 100 + i % 50 AS fee FROM range({}, {}) t(i)"
# The log forgets at once, so whatever can still be read is one of the versions.
FORGETFUL = "--coordinator-flag=--history-seconds=1 --coordinator-flag=--away-seconds=2 --coordinator-flag=--versions-seconds={}"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --partitions 4")


def version(cluster):
    return cluster.last("SELECT 1")["snapshot"]


def totals(cluster, table, at=None, **options):
    clause = "" if at is None else f" AT (VERSION => {at})"
    [row] = cluster.sql(f"SELECT COUNT(*), SUM(fee) FROM {table}{clause}", **options)
    return [int(cell or 0) for cell in row]


def refusal(cluster, sql, **options):
    """The code and the message, whether it is refused at once or fails later."""
    try:
        return json.dumps(cluster.failure(sql, **options))
    except Refused as refused:
        return refused.body


def status(cluster):
    return json.load(cluster.http("GET", "/v1/status"))


def files(cluster, worker="*"):
    return {file.name for file in cluster.dir.glob(f"data/{worker}/segments/*.segment")}


def until_checkpointed(cluster):
    now = version(cluster)
    eventually(lambda: any(int(file.stem) >= now for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))


def until_swept(cluster):
    """Returns once the sweep has removed a file that nothing refers to, and so has judged all that came before it."""
    until_checkpointed(cluster)
    folder = cluster.dir / "data/worker-0/segments"
    shutil.copy(next(folder.glob("*.segment")), orphan := folder / f"{random.getrandbits(128):032x}.segment")
    eventually(lambda: not orphan.exists())


def test_an_update_is_read_around_listed_and_taken_back(cluster):
    cluster.load("tariffs", ROWS.format(0, 1000), "--shard-key id")
    before, right = version(cluster), totals(cluster, "tariffs")
    cluster.sql("UPDATE tariffs SET fee = 0 WHERE lane < 3", token=cluster.issue("ada", "admin"))
    after, wrong = version(cluster), totals(cluster, "tariffs")
    assert (totals(cluster, "tariffs", before), totals(cluster, "tariffs", after)) == (right, wrong) and right != wrong

    for old in [f"tariffs AT (VERSION => {before}) old", f"public.tariffs AS old AT (version => {before - 1} + 1)"]:
        assert cluster.sql(f"SELECT COUNT(*) FROM {old} JOIN tariffs USING (id) WHERE old.fee <> tariffs.fee") == [
            [429]
        ]
    assert cluster.sql(f"SELECT MIN(tariffs.fee) // 1 FROM tariffs AT (VERSION => {before}) WHERE lane = 0") == [[100]]
    update, load = cluster.sql("DESCRIBE HISTORY tariffs")
    assert (update[2:], load[3:]) == (["ada", "update", 1000, 429], ["create", 1000, 0]) and load[2]
    for (_, made, *_), wanted in [(load, right), (update, wrong)]:
        assert totals(cluster, f"tariffs AT (TIMESTAMP => '{made}')") == wanted
    assert totals(cluster, "tariffs AT (TIMESTAMP => now())") == wrong

    assert "with 1000 rows" in cluster.run("query", f"RESTORE TABLE tariffs TO VERSION AS OF {before}").stdout
    assert (totals(cluster, "tariffs"), totals(cluster, "tariffs", after)) == (right, wrong)
    cluster.sql("DELETE FROM tariffs WHERE id = 0")
    assert totals(cluster, "tariffs") == [999, right[1] - 100]
    cluster.sql(f"RESTORE TABLE tariffs TO TIMESTAMP AS OF '{update[1]}';")
    assert totals(cluster, "tariffs") == wrong
    cluster.sql(f"UPDATE tariffs SET fee = old.fee FROM tariffs old AT (VERSION => {before}) WHERE old.id = tariffs.id")
    assert totals(cluster, "tariffs") == right
    assert [row[3] for row in cluster.sql("DESCRIBE HISTORY tariffs")] == [
        "update",
        "restore",
        "delete",
        "restore",
        "update",
        "create",
    ]
    assert "reaches back" in (shown := cluster.run("status").stdout) and "Earlier versions of tables take" in shown


def test_an_earlier_version_has_estimates_alone_and_in_a_join(cluster):
    cluster.load("events", ROWS.format(0, 1_500_000), "--shard-key id")
    cluster.load("lanes", "SELECT i AS lane, i * 10 AS toll FROM range(7) t(i)", "--shard-key lane")
    before = version(cluster)
    cluster.sql("DELETE FROM events WHERE fee > 110")
    cluster.sql("UPDATE lanes SET toll = 0")
    question = "SELECT AVG(fee + toll) FROM events {0} JOIN lanes {0} USING (lane)"
    [(truth,)] = cluster.duckdb.execute(question.format("")).fetchall()
    updates = list(
        cluster.updates(question.format(f"AT (VERSION => {before})"), seed=1, confidence=0.9999, max_step=0.1)
    )
    estimates = [update["rows"][0][0] for update in updates[:-1] if update["rows"]]
    assert estimates and all(holds(cell, truth) for cell in estimates)
    assert updates[-1]["state"] == "exact" and float(updates[-1]["rows"][0][0]) == pytest.approx(truth)
    assert float(cluster.sql(question.format(""))[0][0]) == pytest.approx(105)


def test_a_dropped_table_comes_back_with_its_key_its_retention_and_its_loads(cluster):
    flags = "--primary-key id --time-column day --load-id first"
    file = cluster.load("bids", f"SELECT *, DATE '2020-01-01' AS day FROM ({ROWS.format(0, 100)})", flags)
    cluster.sql("ALTER TABLE bids SET (retention = '30 days')")
    before, right = version(cluster), totals(cluster, "bids")
    cluster.sql("DROP TABLE bids")
    assert totals(cluster, "bids", before) == right
    assert "not kept, or there was no such table" in refusal(
        cluster, f"SELECT * FROM bids AT (VERSION => {version(cluster)})"
    )
    cluster.sql("CREATE TABLE bids (other INT)")
    assert "already exists" in refusal(cluster, "UNDROP TABLE bids")
    cluster.sql("ALTER TABLE bids RENAME TO others")
    with postgres(cluster) as connection:
        assert connection.execute("UNDROP TABLE bids").statusmessage == "UNDROP TABLE"
    cluster.run("load", "bids", file, *flags.split())
    assert totals(cluster, "bids") == right
    assert "duplicate" in refusal(cluster, "INSERT INTO bids VALUES (1, 1, 1, '2020-01-01')")
    assert "30 days" in json.dumps(cluster.sql("DESCRIBE bids"))


def test_a_replaced_or_altered_table_is_restored_with_its_columns(cluster):
    cluster.sql(f"CREATE TABLE rates AS {ROWS.format(0, 100)}")
    first, right = version(cluster), totals(cluster, "rates")
    cluster.sql("ALTER TABLE rates DROP COLUMN fee")
    cluster.sql("ALTER TABLE rates ADD COLUMN fee INT DEFAULT 1")
    cluster.sql("INSERT INTO rates VALUES (100, 0, 5)")
    second = version(cluster)
    cluster.sql("CREATE OR REPLACE TABLE rates AS SELECT 1 AS fee")
    third = version(cluster)
    wanted = {first: right, second: [101, 105], third: [1, 1]}
    for back_to in [first, third, second, first]:
        cluster.sql(f"RESTORE TABLE rates TO VERSION AS OF {back_to}")
        assert totals(cluster, "rates") == wanted[back_to]
        assert {at: totals(cluster, "rates", at) for at in wanted} == wanted
    cluster.sql("ALTER TABLE rates RENAME TO prices")
    assert totals(cluster, "prices", second) == wanted[second]
    cluster.sql(f"RESTORE TABLE prices TO VERSION AS OF {second}")
    assert totals(cluster, "prices") == wanted[second]


def test_a_restore_takes_back_deleted_keys_and_the_record_of_files(cluster):
    def change(*rows):
        values = ", ".join(map(str, rows))
        cluster.duckdb.execute("DROP TABLE IF EXISTS feed")
        select = f"FROM (VALUES {values}) t(id, fee, v, op)"
        cluster.load("feed", select, "--primary-key id --version-column v --operation-column op")

    change((1, 1, 1, "u"), (2, 2, 1, "u"), (3, 4, 1, "u"))
    change((3, 0, 5, "d"))
    before = version(cluster)
    change((2, 0, 1000, "d"))
    cluster.sql(f"RESTORE TABLE feed TO VERSION AS OF {before}")
    cluster.sql("DROP TABLE feed")
    cluster.sql("UNDROP TABLE feed")
    change((2, 20, 2, "u"), (3, 40, 2, "u"))
    assert totals(cluster, "feed") == [2, 21]

    (folder := cluster.folder / "synced").mkdir()
    (folder / "a.csv").write_text("fee\n1\n")
    cluster.run("sync", "synced", folder)
    before = version(cluster)
    (folder / "b.csv").write_text("fee\n2\n")
    cluster.run("sync", "synced", folder)
    cluster.sql(f"RESTORE TABLE synced TO VERSION AS OF {before}")
    assert totals(cluster, "synced") == [1, 1]
    cluster.run("sync", "synced", folder)
    assert totals(cluster, "synced") == [2, 3]


def test_rights_are_those_of_the_present(cluster):
    reader, owner, other = cluster.issue("rea"), cluster.issue("own", "loader"), cluster.issue("oth", "loader")
    cluster.sql(f"CREATE TABLE pay AS {ROWS.format(0, 10)}", token=owner)
    cluster.sql("CREATE VIEW pay_seen AS SELECT fee FROM pay", token=owner)
    before = version(cluster)
    cluster.sql("INSERT INTO pay VALUES (10, 0, 0)")
    old, restore = f"SELECT * FROM pay AT (VERSION => {before})", f"RESTORE TABLE pay TO VERSION AS OF {before}"
    assert len(cluster.sql(old, token=reader)) == 10
    assert all("forbidden" in refusal(cluster, restore, token=token) for token in [reader, other])
    cluster.sql("REVOKE SELECT ON pay FROM PUBLIC")
    cluster.sql("GRANT SELECT ON pay TO own")
    assert all("forbidden" in refusal(cluster, sql, token=reader) for sql in [old, "DESCRIBE HISTORY pay"])
    cluster.sql(restore, token=owner)
    assert totals(cluster, "pay_seen", token=reader)[0] == 10

    cluster.sql("DROP TABLE pay", token=owner)
    assert "forbidden" in refusal(cluster, f"CREATE TABLE copied AS {old}", token=owner)
    cluster.sql("CREATE TABLE pay (fee INT)")
    cluster.sql("GRANT SELECT ON pay TO PUBLIC")
    assert "not kept" in refusal(cluster, old, token=reader)
    assert [len(cluster.sql("DESCRIBE HISTORY pay", token=token)) for token in [reader, owner]] == [1, 5]
    assert "forbidden" in refusal(cluster, restore, token=owner)
    cluster.sql("ALTER TABLE pay RENAME TO unpaid")
    assert "no dropped table" in refusal(cluster, "UNDROP TABLE pay", token=other)
    cluster.sql("UNDROP TABLE pay", token=owner)

    cluster.sql("CREATE TABLE private.mine AS SELECT 1 AS fee", token=reader)
    cluster.sql("DROP TABLE private.mine", token=reader)
    assert "no dropped table" in refusal(cluster, "UNDROP TABLE private.mine", token=other)
    cluster.sql("ALTER USER rea SET private_quota = 1")
    assert "over_quota" in refusal(cluster, "UNDROP TABLE private.mine", token=reader)
    cluster.sql("ALTER USER rea RESET private_quota")
    cluster.sql("UNDROP TABLE private.mine", token=reader)
    assert totals(cluster, "private.mine", token=reader) == [1, 1]


def test_transactions_and_parameters_over_postgresql(cluster):
    cluster.sql("CREATE TABLE ledger AS SELECT 1 AS fee")
    first = version(cluster)
    with postgres(cluster) as connection:
        connection.execute("INSERT INTO ledger VALUES (2)")
        second = version(cluster)
        replies = connection.execute(
            f"INSERT INTO ledger VALUES (4); SELECT SUM(fee) FROM ledger AT (VERSION => {second})"
        )
        assert replies.nextset() and replies.fetchone() == (3,)
        assert connection.execute("SELECT SUM(fee) FROM ledger AT (VERSION => %s)", [first]).fetchone() == (1,)
        with pytest.raises(psycopg.errors.FeatureNotSupported), connection.transaction():
            connection.execute(f"RESTORE TABLE ledger TO VERSION AS OF {first}")
        assert totals(cluster, "ledger") == [3, 7]
        connection.execute(f"CREATE TABLE why AS SELECT 0 AS fee; RESTORE TABLE ledger TO VERSION AS OF {first}")
        assert (totals(cluster, "ledger"), totals(cluster, "why")) == ([1, 1], [1, 0])
        assert connection.execute("RESTORE TABLE ledger TO VERSION AS OF %s", [second]).statusmessage == "RESTORE TABLE"
        assert totals(cluster, "ledger") == [2, 3]
        with connection.cursor().copy("COPY ledger FROM STDIN") as copy:
            copy.write_row([8])
        history = connection.execute("DESCRIBE HISTORY ledger").fetchall()
        assert len(history) == 6 and len({row[2] for row in history}) == 1
        assert connection.execute("SELECT SUM(fee) FROM ledger AT (TIMESTAMP => %s)", [history[-1][1]]).fetchone() == (
            1,
        )


@pytest.mark.parametrize(
    ("sql", "why"),
    [
        ("SELECT * FROM plain AT (VERSION => 1)", "not kept, or there was no such table"),
        ("SELECT * FROM plain AT (VERSION => 99999999)", "no version 99999999 yet"),
        ("SELECT * FROM plain AT (VERSION => NULL)", "names no version"),
        ("SELECT * FROM plain AT (VERSION => fee)", "names no version"),
        ("SELECT * FROM plain AT (VERSION => (SELECT MAX(fee) FROM plain))", "names no version"),
        ("SELECT * FROM plain AT (TIMESTAMP => now() + INTERVAL '1 hour')", "in the future"),
        ("SELECT * FROM plain AT (TIMESTAMP => now() - INTERVAL '1 day')", "not kept"),
        ("SELECT * FROM absent AT (VERSION => {0})", "no table absent"),
        ("SELECT * FROM plain_view AT (VERSION => {0})", "is a view"),
        ('SELECT * FROM "version {0}".public.plain', "no table"),
        ("WITH plain AS (SELECT 1) SELECT * FROM plain AT (VERSION => {0})", "a stored table"),
        ("CREATE VIEW old AS SELECT * FROM plain AT (VERSION => {0})", "cannot read an earlier version"),
        ("DELETE FROM plain AT (VERSION => {0})", "cannot be changed"),
        ("UPDATE plain AT (VERSION => {0}) SET fee = 0", "cannot be changed"),
        ("RESTORE TABLE plain TO VERSION AS OF {0} WHERE fee = 1", "the forms are"),
        ("RESTORE TABLE plain", "the forms are"),
        ("UNDROP TABLE absent", "no dropped table"),
        ("UNDROP TABLE absent, plain", "the forms are"),
    ],
)
def test_what_names_no_version_is_refused(cluster, sql, why):
    cluster.sql("CREATE TABLE IF NOT EXISTS plain AS SELECT 1 AS fee")
    cluster.sql("CREATE OR REPLACE VIEW plain_view AS SELECT * FROM plain")
    assert why in refusal(cluster, sql.format(version(cluster)))
    assert totals(cluster, "plain") == [1, 1]


def test_versions_outlast_the_log_compaction_sweeps_and_kills(up):
    cluster, draw = (
        up(f"--workers 3 --partitions 4 {FORGETFUL.format(3600)} --coordinator-flag=--purge-seconds=1"),
        random.Random(1),
    )
    cluster.load("t", ROWS.format(0, 300_000), "--shard-key id")
    wanted = {}
    for step in range(24):
        lane, back_to = draw.randrange(7), draw.choice(list(wanted) or [version(cluster)])
        insert = f"INSERT INTO t {ROWS.format(step * 10, step * 10 + 10)}"
        changes = [
            f"UPDATE t SET fee = fee + 1 WHERE lane = {lane} AND id % 100 = 0",
            f"DELETE FROM t WHERE id % 1000 = {step}",
        ]
        cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {back_to}" if step % 8 == 7 else draw.choice([insert, *changes]))
        wanted[version(cluster)] = now = totals(cluster, "t")
        assert step % 8 != 7 or now == wanted[back_to]
    eventually(lambda: not any(table["mask_files"] for table in status(cluster)["tables"]))
    cluster.sql("DROP TABLE t")
    until_swept(cluster)
    for name in cluster.nodes:
        cluster.kill(name)
    cluster.manage("up")
    assert {at: totals(cluster, "t", at) for at in wanted} == wanted
    cluster.sql("UNDROP TABLE t")
    assert totals(cluster, "t") == now
    cluster.sql(f"RESTORE TABLE t TO VERSION AS OF {min(wanted)}")
    until_swept(cluster)
    assert {at: totals(cluster, "t", at) for at in wanted} == wanted and totals(cluster, "t") == wanted[min(wanted)]


def test_a_restore_that_is_sent_again_erases_no_later_write(cluster):
    cluster.sql("CREATE TABLE once AS SELECT 1 AS fee")
    restore = f"RESTORE TABLE once TO VERSION AS OF {version(cluster)}"
    for fee in [2, 4, 8]:
        cluster.sql(f"INSERT INTO once VALUES ({fee})")
        cluster.sql(restore, statement_id="back")
    assert totals(cluster, "once") == [3, 13]
    assert "another statement" in refusal(cluster, restore + " ", statement_id="back")
    for _ in range(2):
        cluster.sql("DROP TABLE once")
        for _ in range(2):
            cluster.sql("UNDROP TABLE once", statement_id="again")
    assert "no table" in refusal(cluster, "SELECT * FROM once")


def test_a_restore_beside_writers_is_one_step(cluster):
    cluster.sql(f"CREATE TABLE busy WITH (shard_key = id) AS {ROWS.format(0, 1000)}")
    start, (rows, fees), is_over = version(cluster), totals(cluster, "busy"), threading.Event()

    def write(sql):
        while not is_over.is_set():
            try:
                ended = cluster.last(sql)
                assert ended["state"] == "exact" or ended["error"]["code"] == "table_changed", ended
            except Refused as refused:
                assert "table_changed" in refused.body

    with ThreadPoolExecutor() as pool:
        writers = [
            pool.submit(write, sql)
            for sql in ["UPDATE busy SET fee = fee + 1 WHERE lane = 0", "INSERT INTO busy VALUES (-1, 1, 0)"]
        ]
        try:
            for _ in range(10):
                eventually(lambda: totals(cluster, "busy")[1] > fees or any(it.done() for it in writers))
                cluster.sql(f"RESTORE TABLE busy TO VERSION AS OF {start}")
        finally:
            is_over.set()
    assert [writer.result() for writer in writers] == [None, None]
    for at, _, _, action, listed, _ in cluster.sql("DESCRIBE HISTORY busy"):
        count, total = totals(cluster, "busy", at)
        assert count == listed and (total - fees) % 143 == 0
        assert action != "restore" or (count, total) == (rows, fees)


def test_old_versions_are_forgotten_and_their_files_go(up):
    cluster = up(f"--workers 2 {FORGETFUL.format(3)}")
    cluster.sql(f"CREATE TABLE t AS {ROWS.format(0, 100)}")
    cluster.sql(f"CREATE TABLE u AS {ROWS.format(0, 100)}")
    before, old = version(cluster), files(cluster)
    cluster.sql("UPDATE t SET fee = 0")
    cluster.sql("DROP TABLE u")
    eventually(lambda: not old & files(cluster))
    assert "not kept" in refusal(cluster, f"SELECT * FROM t AT (VERSION => {before})")
    assert "no dropped table" in refusal(cluster, "UNDROP TABLE u")
    [table] = (it for it in status(cluster)["tables"] if it["name"] == "t")
    assert table["versions"]["oldest"]["version"] > before and status(cluster)["earlier_versions_bytes"] == 0


def give_way(folder):
    (disk := folder / "cluster/data").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "small", disk], check=True)
    cluster = Cluster(folder, f"--workers 2 --partitions 2 {FORGETFUL.format(3600)}")
    try:
        cluster.load("big", "SELECT md5(range::VARCHAR) AS s FROM range(200000)")
        before, old = version(cluster), files(cluster)
        cluster.sql("DROP TABLE big")
        until_swept(cluster)
        assert old <= files(cluster)
        with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
            while shutil.disk_usage(disk).free > 30 << 20:
                filler.write(bytes(1 << 20))
        eventually(lambda: not old & files(cluster))
        assert "no table big" in refusal(cluster, f"SELECT * FROM big AT (VERSION => {before})")
    finally:
        cluster.manage("down")


def test_versions_give_way_to_a_disk_that_is_nearly_full(tmp_path):
    """In namespaces of its own: for the disk, and so that no process is left whatever happens."""
    script = f"import pathlib, test_versions; test_versions.give_way(pathlib.Path({str(tmp_path)!r}))"
    alone = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child"]
    variables = {**os.environ, "BALLPARK_BINARY": BINARY, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(
        [*alone, sys.executable, "-c", script], check=False, env=variables, capture_output=True, text=True, timeout=240
    )
    assert done.returncode == 0, done.stderr


def test_versions_move_off_workers_that_retire_and_say_so_when_their_files_are_lost(up):
    cluster = up(f"--workers 2 --copies 2 --partitions 4 {FORGETFUL.format(3600)}")
    cluster.load("t", ROWS.format(0, 300_000), "--shard-key id")
    before, right, old = version(cluster), totals(cluster, "t"), files(cluster)
    cluster.sql("TRUNCATE t")
    until_checkpointed(cluster)
    for _ in range(2):
        cluster.manage("add")
    cluster.kill("worker-0")
    for name in ["worker-0", "worker-1"]:
        cluster.run("retire", name)
    eventually(lambda: len(status(cluster)["workers"]) == 2)
    cluster.kill("worker-1")
    assert totals(cluster, "t", before) == right
    assert old <= files(cluster, "worker-2") and old <= files(cluster, "worker-3")

    for name in ["worker-2", "worker-3"]:
        cluster.kill(name)
    for file in cluster.dir.rglob(min(old).removesuffix(".segment") + "*"):
        file.unlink()
    for name in ["worker-2", "worker-3"]:
        cluster.start(name)
    for question in ["SELECT SUM(fee) FROM t {}", "SELECT * FROM t {} ORDER BY fee, id LIMIT 3"]:
        assert "no worker has some of its files" in refusal(cluster, question.format(f"AT (VERSION => {before})"))
    assert "nothing was restored" in refusal(cluster, f"RESTORE TABLE t TO VERSION AS OF {before}")
    assert totals(cluster, "t") == [0, 0]
