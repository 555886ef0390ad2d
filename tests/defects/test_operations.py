"""Wrong clocks, full disks, restarts and backups, as an operator meets them."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
import pytest
from harness import BINARY, Cluster, Refused, eventually
from waits import within
from test_durability import copies_by_segment, count, destroy, held, ids, parquet, publishing, status
from test_liveness import cut  # noqa: F401

LIBRARY_ROOTS = (Path(__file__).parents[2] / ".tools/debian", Path("/"))
RECENT = "SELECT 0 AS id, current_date - range::INT AS day FROM range(100)"
LONG_AGO = "SELECT 0, current_date - 1000"


def give_clock(cluster, names, offset):
    """Restarts nodes with a wall clock of their own, and returns the function that sets it."""

    def set_clock(offset):
        (cluster.folder / "next.clock").write_text(offset)
        (cluster.folder / "next.clock").rename(cluster.folder / "clock")

    set_clock(offset)
    library, *_ = (it for root in LIBRARY_ROOTS for it in root.glob("usr/lib/*/faketime/libfaketimeMT.so.1"))
    cluster.variables = {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(cluster.folder / "clock"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    for name in names:
        cluster.kill(name)
    cluster.manage("up")
    cluster.variables = {}
    return set_clock


def expire(cluster, table, max_gap="100 years"):
    """Returns once a retention of a year has deleted something. No gap holds it, so only its doubt of the clocks can."""
    before = count(cluster, table)
    cluster.sql(f"ALTER TABLE {table} SET (retention = '1 year', max_gap = '{max_gap}')")
    eventually(lambda: count(cluster, table) < before)


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP"])
def test_clocks_that_are_all_ahead_do_not_empty_a_table_that_has_a_row_in_the_far_future(up, kind):
    cluster = up("--workers 2 --partitions 1")
    rows = f"SELECT id, day::{kind} AS day FROM ({RECENT} UNION ALL {LONG_AGO} UNION ALL SELECT 0, DATE '9999-12-31')"
    cluster.load("t", rows, "--time-column day")
    give_clock(cluster, cluster.nodes, "+730d")
    expire(cluster, "t")
    assert count(cluster) == 101


@pytest.mark.parametrize("fault", ["every clock jumps", "the coordinator starts with a wrong one"])
def test_rows_that_a_wrong_clock_has_dated_do_not_bear_it_out(up, fault):
    cluster = up("--workers 2")
    cluster.load("t", f"{RECENT} UNION ALL {LONG_AGO}", "--time-column day")
    if fault == "every clock jumps":
        give_clock(cluster, cluster.nodes, "+0")("+730d")
    else:
        give_clock(cluster, ["coordinator-0"], "+730d")
    cluster.sql("INSERT INTO t SELECT 0, current_date")
    assert cluster.sql("SELECT MAX(day) - MIN(day) > 1700 FROM t") == [[True]]
    expire(cluster, "t")
    assert count(cluster) == 101


def test_a_table_that_an_earlier_release_let_be_named_like_a_staging_table_is_backed_up(up):
    cluster = up("--workers 2")
    # The key of a staging table is the one way left to such a name.
    rows = cluster.duckdb.sql(ids(0, 10)).to_arrow_table()
    for key in ["bay", "0123456789ab"]:
        cluster.http("POST", f"/v1/tables/pallets/load?staging={key}&load_id=x", stream(rows))
    cluster.sql("CREATE TABLE pallets (id BIGINT)")
    cluster.sql("REVOKE SELECT ON pallets FROM PUBLIC")
    cluster.run("backup", folder := cluster.folder / "backup")
    restored = up("--workers 2")
    restored.run("restore", folder)
    tables = {table["name"]: table["rows"] for table in status(restored)["tables"]}
    assert tables == {"pallets": 0, "pallets (loading bay) restored": 10}
    sql = 'SELECT * FROM "pallets (loading bay) restored"'
    assert "may not read" in restored.run("query", sql, token=restored.issue("anybody"), check=False).stderr


def stream(rows):
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return sink.getvalue().to_pybytes()


def test_a_backup_whose_list_is_damaged_is_refused(up):
    cluster = up("--workers 2")
    cluster.load("t", "SELECT (range / 7)::DECIMAL(12, 2) AS d FROM range(3000)")
    cluster.run("backup", folder := cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    sound = (file := folder / "backup.json").read_text()
    scale = sound.index("2\n", sound.index("Decimal128") + 12)
    file.write_text(f"{sound[:scale]}3{sound[scale + 1 :]}")
    assert "damaged" in cluster.run("restore", folder, check=False).stderr
    file.write_text(sound)
    cluster.run("restore", folder)
    cluster.check("SELECT SUM(d) FROM t")


def free_a_full_disk(folder):
    disk = folder / "cluster"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "small", disk], check=True)

    def fill():
        with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
            while True:
                filler.write(bytes(4096))

    cluster = Cluster(folder, "--workers 2 --partitions 2 --coordinator-flag=--history-seconds=4")
    try:
        cluster.load("kept", ids(0, 10))
        cluster.load("big", "SELECT md5(range::VARCHAR) AS s FROM range(200000)")
        fill()
        cluster.manage("restart")
        fill()
        cluster.sql("DROP TABLE big")
        eventually(lambda: shutil.disk_usage(disk).free > 4 << 20)
        cluster.load("kept", ids(10, 20))
        assert count(cluster, "kept") == 20
    finally:
        (disk / "filler").unlink(missing_ok=True)
        cluster.manage("down")


def test_a_cluster_whose_one_disk_is_full_restarts_and_drops_a_table_to_free_it(tmp_path):
    """In namespaces of its own: for the disk, and so that no process is left whatever happens."""
    script = f"from test_operations import *; free_a_full_disk(Path({str(tmp_path)!r}))"
    alone = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child"]
    done = subprocess.run(
        [*alone, sys.executable, "-c", script],
        cwd=Path(__file__).parent,
        env={**os.environ, "BALLPARK_BINARY": BINARY, "PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert done.returncode == 0, done.stderr


def test_down_signals_the_node_and_not_whoever_has_the_id_that_is_written_down(up):
    cluster = up("--workers 1")
    sound = (file := cluster.dir / "cluster.json").read_text()
    with subprocess.Popen(["sleep", "200"]) as stranger:
        try:
            described = json.loads(sound)
            described["nodes"][0]["pid"] = stranger.pid
            file.write_text(json.dumps(described))
            cluster.run("cluster", "down", "--dir", cluster.dir)
            assert stranger.poll() is None and not any(map(cluster.alive, cluster.nodes))
        finally:
            file.write_text(sound)
            stranger.kill()


@pytest.mark.parametrize(
    ("flags", "stopped"),
    [("--workers 2 --catalog etcd", ["catalog-2"]), ("--workers 3", ["worker-1", "worker-2"])],
)
def test_restart_stops_no_node_that_would_wait_for_one_that_is_down(up, flags, stopped):
    cluster = up(flags)
    cluster.load("t", ids(0, 1000))
    for name in stopped:
        cluster.kill(name)
    assert stopped[0] in cluster.run("cluster", "restart", "--dir", cluster.dir, check=False).stderr.split("without")[-1]
    assert eventually(lambda: cluster.run("query", "SELECT COUNT(*) FROM t", check=False).returncode == 0)
    cluster.manage("up")
    cluster.manage("restart")
    assert count(cluster) == 1000


def test_restart_does_not_wait_for_workers_that_have_been_retired(up):
    cluster = up("--workers 4 --copies 2 --coordinator-flag=--history-seconds=2")
    cluster.load("t", ids(0, 1000))
    for name in ["worker-2", "worker-3"]:
        cluster.http("DELETE", f"/v1/workers/{name}")
    eventually(lambda: len(status(cluster)["workers"]) == 2)
    for name in ["worker-2", "worker-3"]:
        cluster.manage("stop", name)
    cluster.manage("restart")
    assert count(cluster) == 1000


@pytest.mark.apart
def test_a_definition_waits_for_one_of_two_workers_to_restart(up):
    cluster = up("--workers 2")
    for table in ["a", "b"]:
        cluster.manage("stop", "worker-1")
        with ThreadPoolExecutor() as pool:
            creating = pool.submit(cluster.sql, f"CREATE TABLE {table} (id BIGINT)")
            time.sleep(2)
            cluster.start("worker-1")
            creating.result()


def test_a_coordinator_that_is_stopping_begins_no_undo_and_another_does(up):
    cluster = up("--workers 2 --coordinators 2")
    for load in range(6):
        cluster.load("t", ids(load, load + 1), f"--load-id job-{load}")
    # A guest whose request is still arriving keeps it from ending.
    guest = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
    with contextlib.closing(guest):
        guest.request("GET", "/v1/status", headers={"Authorization": f"Bearer {cluster.token}"})
        guest.getresponse().read()
        unfinished = {"Content-Length": "99", "Expect": "100-continue"}
        guest.request("POST", "/v1/query", headers={"Authorization": f"Bearer {cluster.token}", **unfinished})
        assert b"100 Continue" in guest.sock.recv(100)
        os.kill(cluster.nodes["coordinator-0"]["pid"], signal.SIGTERM)

        def is_stopping():
            try:
                cluster.http("GET", "/readyz").close()
            except Refused as refusal:
                return "stopping" in refusal.body

        eventually(is_stopping)
        with pytest.raises(Refused, match="stopping"):
            cluster.http("DELETE", "/v1/tables/t/loads/job-0")
        for load in range(6):
            cluster.run("undo", "t", f"job-{load}")
    assert count(cluster, url=cluster.urls[1]) == 0


def test_piped_backfills_of_different_days_run_side_by_side(up):
    cluster = up("--workers 2")
    cluster.sql("CREATE TABLE t (day BIGINT, v BIGINT)")

    def backfill(day):
        cluster.run("load", "t", "-", "--replace-where", f"day = {day}", input=f"day,v\n{day},1\n")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(backfill, range(20)))
    assert cluster.sql("SELECT COUNT(*), COUNT(DISTINCT day) FROM t") == [[20, 20]]
    assert [table["name"] for table in status(cluster)["tables"]] == ["t"]


def test_status_counts_the_files_of_the_history_that_a_dead_worker_leaves_short(up):
    cluster = up("--workers 5 --copies 2 --layout fixed")
    cluster.load("t", ids(0, 600_000), "--shard-key id")
    replaced = copies_by_segment(cluster)
    cluster.sql("DELETE FROM t")
    destroy(cluster, min(set().union(*replaced.values())))
    eventually(lambda: (status(cluster)["upkeep"] or {}).get("short_segments"), 20)


@pytest.mark.apart
def test_a_replacement_and_an_undo_are_sent_away_by_a_coordinator_that_is_cut_off(cut, up):  # noqa: F811
    cluster = up("--workers 2 --coordinators 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    cluster.load("t", ids(0, 1), "--replace-where id<10 --load-id earlier")
    file = parquet(cluster, "new.parquet", ids(10, 15))
    with held(cluster, "load", "t", file, "--replace-where", "id BETWEEN 10 AND 19", at=publishing) as (load, release):
        cut(cluster, ["coordinator-0"], ["worker-0", "worker-1"])
        with pytest.raises(Refused, match="cut_off"):
            cluster.http("DELETE", "/v1/tables/t/loads/earlier", timeout=15)
        with within(15):
            release()
        cluster.urls.reverse()
        assert load.wait(60) == 0, load.stdout.read()
    assert count(cluster) == 986


def test_a_name_that_was_closed_before_its_load_is_restored_closed_to_the_default_readers(up):
    original, restored = up("--workers 2"), up("--workers 2")
    for cluster in (original, restored):
        cluster.sql("REVOKE SELECT ON ALL TABLES FROM PUBLIC")
        cluster.sql("GRANT SELECT ON ALL TABLES TO analyst")
    original.sql("REVOKE SELECT ON payroll FROM analyst")
    original.run("backup", folder := original.folder / "backup")
    restored.run("restore", folder)
    restored.load("payroll", "SELECT 90000 AS salary")
    assert "may not read" in restored.run("query", "SELECT * FROM payroll", token=restored.issue("analyst"), check=False).stderr


@pytest.mark.parametrize("end", ["retired", "restarted with the other"])
def test_a_coordinator_that_is_stopped_leaves_its_history_once(up, end):
    cluster = up("--workers 2 --coordinators 2")
    for url in cluster.urls * 3:
        cluster.sql("SELECT 4242", url=url)
    if end == "retired":
        cluster.manage("stop", "coordinator-1")
        cluster.run("retire", "coordinator-1")
    else:
        for verb in ["restart", "down", "up"]:
            cluster.manage(verb)
    asked = "SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT 4242'"
    eventually(lambda: cluster.run("query", asked, check=False).returncode == 0 and cluster.sql(asked)[0][0] >= 6)
    assert cluster.sql(asked) == [[6]]


def test_a_copy_of_a_cluster_does_not_replace_a_later_backup_of_its_original(up, tmp_path):
    original = up("--workers 2")
    original.manage("down")
    shutil.copytree(original.folder, tmp_path / "copy", symlinks=True)
    copy = Cluster(tmp_path / "copy", "")
    try:
        original.manage("up")
        original.load("payments", ids(0, 500))
        original.run("backup", folder := tmp_path / "backup")
        for n in range(20):
            copy.sql(f"CREATE TABLE scratch{n} (x INT)")
        assert "another copy" in copy.run("backup", folder, check=False).stderr
    finally:
        copy.down()
    original.manage("restart")
    original.run("backup", folder)


def test_no_table_is_made_that_a_restore_could_not_make(up):
    cluster = up("--workers 2")
    for statement, reason in [
        ("CREATE TABLE t (day VARCHAR) WITH (time_column = day)", "use a date, timestamp or integer"),
        (f"CREATE TABLE {'t' * 70_000} (id BIGINT)", "at most 4,096 bytes"),
    ]:
        with pytest.raises(Refused, match=reason):
            cluster.sql(statement)


@pytest.mark.parametrize("edit", [{"time_column": 0}, {"name": "a" * 70_000}], ids=["time column", "name"])
def test_such_a_table_of_an_earlier_release_is_restored(up, edit):
    cluster = up("--workers 2")
    cluster.load("a", "SELECT '2026-01-01' AS day")
    cluster.load("b", ids(0, 10))
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((file := folder / "backup.json").read_text())
    del listed["checksum"]
    listed["tables"][0].update(edit)
    file.write_text(json.dumps(listed))
    restored = up("--workers 2")
    restored.run("restore", folder)
    assert {table["name"][0]: table["rows"] for table in status(restored)["tables"]} == {"a": 1, "b": 10}


def test_a_restore_waits_for_a_step_that_takes_long(up):
    """As holding the places of some hundreds of views does."""
    cluster, restored = up("--workers 1"), up("--workers 1")
    cluster.load("t", ids(0, 10))
    cluster.sql("CREATE VIEW v AS SELECT * FROM t")
    cluster.run("backup", folder := cluster.folder / "backup")

    def at_its_load(_, path):
        time.sleep(7 if path.endswith("/placeholders") else 0)
        return "/t/load" in path

    with held(restored, "restore", folder, at=at_its_load) as (restore, release):
        release()
        assert restore.wait(60) == 0, restore.stdout.read()
    assert restored.sql("SELECT COUNT(*) FROM v") == [[10]]


def test_a_load_id_leads_no_loader_to_a_table_that_is_closed_to_them(up):
    cluster = up("--workers 1")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.load("payroll", "SELECT 7000 AS salary", "--load-id 2026-01")
    rows = stream(cluster.duckdb.sql("SELECT 1 AS salary").to_arrow_table())
    claims = ["id_is_random=true", "id_is_random=true&since=999999&staging=0123456789ab"]
    for at, claim in enumerate([*claims, *(f"table_id={n}" for n in range(1, 20))]):
        try:
            cluster.http("POST", f"/v1/tables/t{at}/load?load_id=2026-01&{claim}", rows, cluster.tokens["loader"])
        except Refused as refusal:
            assert "payroll" not in str(refusal), claim
        cluster.sql(f"DROP TABLE IF EXISTS t{at}")
    assert [it["name"] for it in status(cluster)["tables"] if "payroll" in it["name"]] == ["payroll"]


@pytest.mark.parametrize("before", [
    "",
    "WITH pay AS (SELECT * FROM pay)",
    "WITH RECURSIVE pay AS (SELECT * FROM pay)",
    "WITH RECURSIVE pay AS (SELECT dept FROM shared UNION SELECT 'r' ORDER BY dept = (SELECT MAX(dept) FROM pay) DESC, dept LIMIT 1)",
])
def test_a_loader_cannot_widen_a_view_while_its_closed_table_is_away(up, before):
    cluster = up("--workers 1")
    for sql in [
        "REVOKE SELECT ON ALL TABLES FROM PUBLIC",
        "GRANT SELECT ON shared, v, harmless TO PUBLIC",
        "CREATE TABLE shared AS SELECT 'a' AS dept",
        "CREATE VIEW harmless AS WITH a AS (SELECT * FROM shared), b AS (SELECT * FROM a) SELECT * FROM b",
        "CREATE TABLE pay AS SELECT 'b' AS dept",
        f"CREATE VIEW v AS {before} SELECT * FROM pay WHERE dept IN (SELECT dept FROM shared)",
        "DROP TABLE pay",
    ]:
        cluster.sql(sql)
    with pytest.raises(Refused, match="view v reads it together"):
        cluster.sql("INSERT INTO shared VALUES ('b')", token=cluster.tokens["loader"])
    cluster.sql("DROP VIEW v")
    cluster.sql("INSERT INTO shared VALUES ('b')", token=cluster.tokens["loader"])


def test_a_worker_keeps_a_mirror_of_another_format(up):
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 10))
    folder, kept = Path(cluster.nodes["worker-0"]["data_dir"]), {}
    for number, aside in [(99, "catalog.other-format"), (98, "catalog.other-format-later")]:
        cluster.manage("stop", "worker-0")
        for file in [folder / "catalog/lineage", *folder.glob("catalog/entries/*")]:
            file.write_bytes(record := number.to_bytes(4, "little") + file.read_bytes()[4:])
            kept[folder / aside / file.relative_to(folder / "catalog")] = record
        cluster.start("worker-0")
        cluster.load("t", ids(10, 20))
        assert {file: file.read_bytes() for file in kept} == kept


def test_a_table_whose_key_has_a_very_long_name_is_restored(up):
    cluster, restored, key = up("--workers 1"), up("--workers 1"), "k" * 70_000
    cluster.sql(f"CREATE TABLE t WITH (shard_key = {key}) AS SELECT 1 AS {key}")
    cluster.run("backup", folder := cluster.folder / "backup")
    assert "no shard key" in restored.run("restore", folder).stderr
    assert restored.sql("SELECT * FROM t") == [[1]]


@pytest.mark.parametrize("is_retired", [False, True])
def test_an_undo_replays_rows_that_repair_has_moved_since_they_were_replaced(up, is_retired):
    cluster = up("--workers 4 --copies 2 --partitions 1 --coordinator-flag=--away-seconds=2")
    cluster.load("t", ids(0, 1000))
    [(replaced, holders)] = copies_by_segment(cluster).items()
    cluster.load("t", ids(5000, 5010), "--load-id mistake --replace")
    cluster.sql("DELETE FROM t WHERE id = 7")
    lost = set()
    for name in holders:
        cluster.kill(name)
        lost.add(name)
        if is_retired:
            cluster.run("retire", name)
        eventually(lambda: len(copies_by_segment(cluster)[replaced] - lost) >= 2, 120)
        eventually(lambda: not any(table["short_of_copies"] for table in status(cluster)["tables"]), 120)
    cluster.run("undo", "t", "mistake")
    assert count(cluster) == 999


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_a_table_is_restored_whose_record_of_files_is_larger_than_a_batch_may_be(up):
    cluster, restored = up("--workers 1"), up("--workers 1 --coordinator-flag=--memory=5000")
    cluster.load("t", ids(0, 10))
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text())
    del listed["checksum"]
    listed["tables"][0]["files"] = {f"/{'x' * 4000}/{n}.csv": "1" for n in range(68_000)}
    (folder / "backup.json").write_text(json.dumps(listed))
    restored.run("restore", folder)
    assert count(restored) == 10
