"""Acknowledged rows that are lost, counted twice or brought back."""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, Refused, eventually


def parquet(cluster, name, select):
    path = cluster.folder / name
    path.parent.mkdir(parents=True, exist_ok=True)
    cluster.duckdb.execute(f"COPY ({select}) TO '{path}'")
    return path


def ids(start, end):
    return f"SELECT range AS id, hash(range) // 2 AS noise FROM range({start}, {end})"


def count(cluster, table="t", **options):
    """Reads every row, so that statistics cannot answer."""
    return cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE id % 7 <> 9", **options)[0][0]


def count_or_none(cluster, table="t", seconds=10, **options):
    """`None` unless an exact answer comes."""
    try:
        return count(cluster, table, seconds=seconds, **options)
    except (Refused, AssertionError, OSError):
        return None


def status(cluster):
    return json.load(cluster.http("GET", "/v1/status"))


def data_dir(cluster, name):
    return Path(cluster.nodes[name]["data_dir"])


def destroy(cluster, name):
    """The machine is lost, with its disk."""
    cluster.kill(name)
    shutil.rmtree(data_dir(cluster, name))


def copies_by_segment(cluster):
    """The workers on whose disks each segment's file is."""
    found = {}
    for name in cluster.nodes:
        for file in data_dir(cluster, name).glob("segments/*.segment"):
            found.setdefault(file.name, set()).add(name)
    return found


@contextlib.contextmanager
def held(cluster, *words, at):
    """Runs a client command through a relay, which holds back the first request for which `at(method, path)` is true.

    Yields the process once it has got that far, and a function that passes the request on. With `reply=False`, the
    cluster gets the request and the command never hears of it.
    """
    arrived, released, answered, wanted = threading.Event(), threading.Event(), threading.Event(), {"reply": True}

    class Relay(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "chunked" in self.headers.get("Transfer-Encoding", ""):
                while size := int(self.rfile.readline(), 16):
                    body += self.rfile.read(size + 2)[:-2]
                self.rfile.readline()
            is_held = not arrived.is_set() and at(self.command, self.path)
            if is_held:
                arrived.set()
                released.wait(120)
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type") if name in self.headers}
            with contextlib.suppress(OSError):
                upstream = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)
                upstream.request(self.command, self.path, body, headers)
                reply = upstream.getresponse()
                body = reply.read()
                if is_held:
                    answered.set()
                    if not wanted["reply"]:
                        return time.sleep(5)
                self.send_response(reply.status)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_DELETE = relay

        def log_message(self, *_):
            pass

    def release(reply=True):
        wanted["reply"] = reply
        released.set()
        assert answered.wait(80)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    variables = {**os.environ, "BALLPARK_URL": f"http://127.0.0.1:{server.server_port}", "BALLPARK_TOKEN": cluster.token}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    process = subprocess.Popen([BINARY, *map(str, words)], env=variables, **pipes)
    try:
        eventually(lambda: arrived.is_set() or process.poll() is not None)
        assert arrived.is_set(), process.stdout.read()
        yield process, release
    finally:
        process.kill()
        process.communicate()
        released.set()
        server.shutdown()


def publishing(method, path):
    return path.endswith("/publish")


def test_D01_a_load_in_parts_is_acknowledged_only_while_its_rows_are_on_two_hosts(up):
    """Two machines are destroyed after a `--replace` has staged its rows. The table keeps its old rows, or has all the new ones."""
    cluster = up("--workers 4 --copies 2")
    cluster.run("load", "t", parquet(cluster, "old.parquet", ids(0, 1000)), "--shard-key", "id")
    before = copies_by_segment(cluster)
    [spared] = before.values()
    lost = {name for name in cluster.nodes if name.startswith("worker")} - spared

    new = parquet(cluster, "new.parquet", ids(0, 1_000_000))
    with held(cluster, "load", "t", new, "--replace", at=publishing) as (load, release):
        staged = {file: holders for file, holders in copies_by_segment(cluster).items() if file not in before}
        assert all(len(holders) == 2 for holders in staged.values()) and lost in staged.values()
        for name in lost:
            destroy(cluster, name)
        time.sleep(4)
        release()
        with contextlib.suppress(subprocess.TimeoutExpired):
            load.wait(30)
        is_acknowledged = load.poll() == 0

    gone = set(staged) - set(copies_by_segment(cluster))
    rows = count_or_none(cluster)
    assert rows == (1_000_000 if is_acknowledged else 1000), (
        f"acknowledged: {is_acknowledged}, with {len(gone)} of its {len(staged)} segments on no disk; the count is {rows}"
    )


def test_D02_a_retention_that_has_been_ended_deletes_nothing_more(up):
    """A retention's DELETE is held up, the retention is ended, and old rows are loaded. They stay."""
    cluster = up("--workers 4 --copies 2")
    days = "SELECT range AS id, DATE '2024-01-01' + range::INT % {} AS day FROM range({}, {})"
    cluster.load("t", days.format(365, 0, 1000), "--time-column day")
    [holders] = copies_by_segment(cluster).values()

    for name in holders:
        cluster.pause(name)
    cluster.sql("ALTER TABLE t SET (retention = '30 days')")
    time.sleep(7)  # It is looked at every 5 s.
    assert cluster.sql("ALTER TABLE t SET (retention = NULL)") == [["t keeps all its rows"]]
    cluster.load("t", days.format(100, 1000, 1500))
    for name in holders:
        cluster.resume(name)
    time.sleep(6)

    assert cluster.sql("SELECT COUNT(*) FROM t WHERE id >= 1000") == [[500]]


def test_D03_a_backup_that_succeeds_can_be_restored_though_two_ran_at_once(up):
    """A slow backup is overtaken by the next one into the same folder, as under cron, and the folder can be restored."""
    cluster = up()
    folder = cluster.folder / "backup"
    cluster.load("t", ids(0, 1000))
    cluster.run("backup", folder)
    cluster.load("t", ids(1000, 2000))

    with held(cluster, "backup", folder, at=lambda _, path: path.startswith("/v1/backup/")) as (slow, release):
        cluster.sql("UPDATE t SET noise = 0 WHERE id = 1")
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run("backup", folder, check=False, timeout=15)
        release()
        slow.wait(30)

    cluster.sql("DROP TABLE t")
    cluster.run("restore", folder)
    assert count(cluster) == 2000


def test_D03_a_backup_takes_no_file_from_under_a_restore(up):
    old, new = up("--workers 2"), up("--workers 2")
    folder = old.folder / "backup"
    old.load("t", ids(0, 1000))
    old.run("backup", folder)
    with held(new, "restore", folder, at=lambda _, path: path.endswith("/schema")) as (restore, release):
        old.sql("UPDATE t SET noise = 0")
        old.run("backup", folder, check=False)
        release()
        assert restore.wait(30) == 0
    assert count(new) == 1000


def test_D04_sync_loads_no_file_again_after_a_replacement_is_undone(up):
    """An undone replacement gives back the record of the table's files too."""
    cluster = up()
    source = parquet(cluster, "source/a.parquet", ids(0, 1000)).parent
    cluster.run("sync", "t", source)
    cluster.run("sync", "t", source)
    assert count(cluster) == 1000

    cluster.run("load", "t", parquet(cluster, "wrong.parquet", ids(0, 5)), "--replace", "--load-id", "mistake")
    cluster.run("undo", "t", "mistake")
    assert count(cluster) == 1000
    cluster.run("sync", "t", source, check=False)
    assert count(cluster) == 1000


def test_D05_a_load_id_still_counts_once_after_a_restore(up):
    """A job that is run again after a restore loads nothing twice under its id."""
    old, new = up("--workers 2"), up("--workers 2")
    file = parquet(old, "monday.parquet", ids(0, 1000))
    for _ in range(2):
        old.run("load", "t", file, "--load-id", "monday")
    assert count(old) == 1000
    old.run("backup", old.folder / "backup")
    new.run("restore", old.folder / "backup")

    new.run("load", "t", file, "--load-id", "monday", check=False)
    assert count(new) == 1000


def test_D05_a_restored_id_refuses_other_rows_outlives_a_second_restore_and_undoes_nothing(up):
    cluster = up("--workers 2")
    monday, other = (parquet(cluster, name, ids(first, first + 1000)) for name, first in [("a.parquet", 0), ("b.parquet", 5000)])
    cluster.run("load", "t", monday, "--load-id", "monday")
    for _ in range(2):
        cluster.run("backup", cluster.folder / "backup")
        cluster.sql("DROP TABLE t")
        cluster.run("restore", cluster.folder / "backup")
    cluster.run("load", "t", monday, "--load-id", "monday")
    assert "used before" in cluster.run("load", "t", other, "--load-id", "monday", check=False).stderr
    assert cluster.run("undo", "t", "monday", check=False).returncode == 1
    assert count(cluster) == 1000


def test_D05_restored_ids_outlast_a_checkpoint_from_the_middle_of_their_restore(up):
    """An export that began just after the ids were sent keeps the checkpoint there."""
    cluster = up("--workers 2 --layout fixed --coordinator-flag=--history-seconds=2")
    monday = parquet(cluster, "a.parquet", ids(0, 1000))
    cluster.run("load", "t", monday, "--load-id", "monday")
    cluster.run("backup", cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    cluster.sql("CREATE TABLE other (id BIGINT)")
    cluster.load("long", "SELECT md5(i::TEXT) AS s FROM range(3000000) r(i)")
    with held(cluster, "restore", cluster.folder / "backup", at=lambda _, path: "/t/load" in path) as (restore, release):
        middle = status(cluster)["snapshot"]
        export = cluster.http("POST", "/v1/export", {"table": "long"})
        cluster.sql("DROP TABLE other")
        release()
        assert restore.wait(60) == 0
    eventually(lambda: any(it.name.isdigit() and int(it.name) >= middle for it in cluster.dir.glob("catalog/checkpoints/*")))
    cluster.kill("coordinator-0")
    export.close()
    cluster.manage("up")
    cluster.run("load", "t", monday, "--load-id", "monday")
    assert count(cluster) == 1000


def test_a_reader_of_a_later_snapshot_does_not_keep_a_dropped_tables_files(up):
    cluster = up("--workers 2 --layout fixed --coordinator-flag=--history-seconds=4")
    cluster.load("t", ids(0, 1000))
    dropped = set(copies_by_segment(cluster))
    cluster.load("long", "SELECT md5(i::TEXT) AS s FROM range(3000000) r(i)")
    cluster.sql("DROP TABLE t")
    with cluster.http("POST", "/v1/export", {"table": "long"}) as export:
        cluster.sql("CREATE TABLE other (id BIGINT)")
        eventually(lambda: export.read(1 << 10) and not dropped & set(copies_by_segment(cluster)), 40)


def test_D05_a_backup_has_the_ids_of_a_table_that_is_dropped_while_it_is_listed(up):
    """Each one's read of the catalog waits 200 ms for a worker that has just been paused."""
    cluster = up("--workers 2 --coordinators 2 --layout fixed")
    cluster.load("t", ids(0, 1000), "--load-id monday")
    cluster.pause("worker-1")
    with ThreadPoolExecutor(20) as pool:
        pool.submit(cluster.last, "DROP TABLE t")
        backups = []
        for _ in range(15):
            backups.append(pool.submit(lambda: json.load(cluster.http("GET", "/v1/backup"))))
            time.sleep(0.03)
        cluster.resume("worker-1")
    assert all(table["receipts"] for backup in backups for table in backup.result()["tables"])


def test_a_whole_restore_goes_on_if_the_cluster_makes_its_own_history_meanwhile(up):
    old, new = up("--workers 2"), up("--workers 2")
    for table in "az":
        old.load(table, ids(0, 1000))
    old.sql("CREATE VIEW v AS SELECT * FROM z")
    old.sql("SELECT COUNT(*) FROM query_history")
    old.run("backup", old.folder / "backup")
    with held(new, "restore", old.folder / "backup", at=lambda _, path: "/query_history/load" in path) as (restore, release):
        new.sql("SELECT COUNT(*) FROM query_history")
        release()
        assert restore.wait(60) == 0
    assert [count(new, name) for name in "azv"] == [1000] * 3


def test_B01_a_load_can_be_repeated_after_its_column_was_renamed_and_its_table_restored(up):
    cluster = up("--workers 2")
    monday = cluster.load("t", ids(0, 1000), "--load-id monday")
    cluster.sql("ALTER TABLE t RENAME COLUMN noise TO din")
    cluster.run("backup", cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", cluster.folder / "backup")
    cluster.run("load", "t", monday, "--load-id", "monday")


def test_B01_loads_of_three_sets_of_columns_can_be_repeated_after_two_restores(up):
    cluster, files = up("--workers 2"), {}
    changes = {"monday": ("a", "RENAME COLUMN a TO b"), "tuesday": ("b", "ADD COLUMN c INT"), "friday": ("b, 7 AS c", None)}
    for day, (columns, change) in changes.items():
        files[day] = cluster.folder / f"{day}.parquet"
        cluster.duckdb.execute(f"COPY (SELECT '{day}' AS day, 1 AS {columns}) TO '{files[day]}'")
        cluster.run("load", "t", files[day], "--load-id", day)
        if change:
            cluster.sql(f"ALTER TABLE t {change}")
    for turn in range(2):
        cluster.run("backup", folder := cluster.folder / f"backup-{turn}")
        cluster.sql("DROP TABLE t")
        cluster.run("restore", folder)
        cluster.sql(f"ALTER TABLE t ADD COLUMN later{turn} INT")
        cluster.manage("restart")
        for day, file in files.items():
            assert "already in" in cluster.run("load", "t", file, "--load-id", day).stdout
        assert cluster.run("load", "t", files["tuesday"], "--load-id", "monday", check=False).returncode != 0
        assert cluster.sql("SELECT COUNT(*) FROM t") == [[3]]


def rot(file):
    with file.open("r+b") as opened:
        opened.seek(file.stat().st_size // 2)
        opened.write(b"rot!")


def test_an_undo_checks_the_files_from_before_a_merge_that_it_brings_back(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    [first] = copies_by_segment(cluster)
    for job in range(1, 4):
        cluster.load("t", ids(1000 * job, 1000 * job + 1000), f"--load-id job-{job}")
    eventually(lambda: status(cluster)["tables"][0]["segments"] == 1)
    rot(data_dir(cluster, "worker-0") / "segments" / first)
    cluster.run("undo", "t", "job-3")
    destroy(cluster, "worker-1")
    assert cluster.sql("SELECT COUNT(DISTINCT noise), COUNT(DISTINCT id) FROM t", seconds=30) == [[3000, 3000]]


def test_replaced_rows_come_back_though_every_disk_has_been_replaced_in_turn_since(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    replaced = set(copies_by_segment(cluster))
    cluster.load("t", ids(0, 1), "--replace --load-id oops")
    for name in ["worker-0", "worker-1"]:
        destroy(cluster, name)
        cluster.start(name)
        eventually(lambda: all(len(copies_by_segment(cluster).get(file, ())) == 2 for file in replaced), 40)
    cluster.run("undo", "t", "oops")
    assert count(cluster) == 1000


def test_a_segment_whose_every_copy_is_damaged_is_not_called_safe(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    for file in cluster.dir.glob("data/worker-*/segments/*"):
        rot(file)
    with cluster.http("POST", "/v1/query", {"sql": "SELECT COUNT(DISTINCT noise), COUNT(DISTINCT id) FROM t"}):
        eventually(lambda: b'ballpark_segments{state="unreachable"} 1' in cluster.http("GET", "/metrics").read(), 30)
    assert "no worker has a sound one" in cluster.run("status", check=False).stdout


@pytest.mark.apart
def test_B02_a_query_says_that_it_waits_for_a_segment_whose_every_copy_is_damaged(up):
    cluster = up("--workers 2 --layout fixed")
    cluster.load("t", "SELECT range AS k, md5(range::TEXT) AS s FROM range(1000)")
    for file in cluster.dir.glob("data/worker-*/segments/*"):
        rot(file)
    assert any(update["state"] in ("waiting", "error") for update in cluster.updates("SELECT MAX(s), SUM(k) FROM t", seconds=10, without=["estimates"]))


@pytest.mark.parametrize("slow_one", ["adds", "replaces"])
def test_a_sync_that_another_has_overtaken_changes_nothing(up, slow_one):
    """The source's files are merged, or changed again, while the first is on its way."""
    cluster = up("--workers 2")
    first = parquet(cluster, "lake/a.parquet", ids(0, 1000))
    sync = ["sync", "t", first.parent, "--follow-deletions"]
    cluster.run(*sync)
    parquet(cluster, "lake/b.parquet", ids(1000, 2000))
    if slow_one == "replaces":
        first.unlink()
    with held(cluster, *sync, at=lambda _, path: {"adds": "/t/load", "replaces": "/t/publish"}[slow_one] in path) as (slow, release):
        shutil.rmtree(first.parent)
        parquet(cluster, "lake/c.parquet", ids(500, 2000))
        cluster.run(*sync, cwd=cluster.folder)
        release()
        slow.wait(60)
    assert count(cluster) == 1500


def test_D05_undoing_a_restore_leaves_no_id_without_its_rows(up):
    cluster = up("--workers 2")
    monday = parquet(cluster, "a.parquet", ids(0, 1000))
    cluster.run("load", "t", monday, "--load-id", "monday")
    cluster.run("backup", cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    paths = []
    with held(cluster, "restore", cluster.folder / "backup", at=lambda _, path: paths.append(path) or "/t/load" in path) as (restore, release):
        release()
        assert restore.wait(60) == 0
    [load_id] = urllib.parse.parse_qs(urllib.parse.urlsplit(paths[-1]).query)["load_id"]
    cluster.run("undo", "t", load_id, check=False)
    cluster.run("load", "t", monday, "--load-id", "monday")
    assert count(cluster) == 1000


def test_D05_a_restore_that_is_killed_once_a_table_is_back_has_left_it_with_its_ids(up):
    cluster = up("--workers 2")
    folder, monday = cluster.folder / "backup", parquet(cluster, "a.parquet", ids(0, 1000))
    for table in "tu":
        cluster.run("load", table, monday, "--load-id", "monday")
    cluster.run("backup", folder)
    for table in "tu":
        cluster.sql(f"DROP TABLE {table}")
    with held(cluster, "restore", folder, at=lambda *_: any(it["name"] == "t" for it in status(cluster)["tables"])) as (restore, _):
        restore.kill()
        cluster.run("load", "t", monday, "--load-id", "monday")
        assert count(cluster) == 1000


def test_a_backup_with_a_table_that_an_earlier_release_named_two_dots_can_be_restored(up):
    cluster = up("--workers 2")
    cluster.load("dots", ids(0, 10))
    cluster.sql("REVOKE SELECT ON dots FROM PUBLIC")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text().replace('"dots"', '".."'))
    listed.pop("checksum", None)
    (folder / "backup.json").write_text(json.dumps(listed))
    cluster.run("restore", folder)
    assert cluster.sql(sql := 'SELECT COUNT(*) FROM ".. (restored)"') == [[10]]
    assert cluster.run("query", sql, token=cluster.issue("anybody"), check=False).returncode == 1


def test_a_table_with_a_tab_or_a_line_break_in_its_name_is_loaded_and_restored_under_that_name(up):
    cluster, names = up("--workers 2"), ["a\tb", "c\nd", "e%2Ff", "g\\h"]
    for name in names:
        cluster.run("load", name, parquet(cluster, "a.parquet", ids(0, 10)))
    cluster.run("backup", cluster.folder / "backup")
    for name in names:
        cluster.sql(f'DROP TABLE "{name}"')
    cluster.run("restore", cluster.folder / "backup")
    assert [cluster.sql(f'SELECT COUNT(*) FROM "{name}"') for name in names] == [[[10]]] * 4


def test_D06_a_restore_adds_nothing_to_a_table_that_sync_has_made_meanwhile(up):
    """A restore is refused a table that was made while it was on its way."""
    cluster = up()
    source, folder = parquet(cluster, "source/a.parquet", ids(0, 1000)).parent, cluster.folder / "backup"
    cluster.run("sync", "t", source)
    cluster.run("backup", folder)
    cluster.sql("DROP TABLE t")

    with held(cluster, "restore", folder, at=lambda _, path: "/tables/t/load" in path) as (restore, release):
        cluster.run("sync", "t", source, check=False)
        release()
        restore.wait(30)
    assert count(cluster) == 1000


def test_D07_a_long_load_that_is_interrupted_at_its_end_and_run_again_counts_once(up):
    """It is killed while it waits for the answer to its last step."""
    cluster = up()
    files = [parquet(cluster, f"source/{n}.parquet", ids(n * 150_000, (n + 1) * 150_000)) for n in range(2)]
    command = ("load", "t", *files, "--checkpoint-every", 1)
    with held(cluster, *command, at=publishing) as (load, release):
        release(reply=False)
        assert load.poll() is None

    cluster.run(*command, check=False)
    assert count(cluster) == 300_000


def test_D08_a_backup_of_a_wide_table_can_be_restored(up):
    """A table of 300 short text columns is restored."""
    cluster = up("--workers 1 --partitions 1")
    columns = ", ".join(f"['yes', 'no'][1 + (range + {n}) % 2] AS q{n}" for n in range(300))
    cluster.run("load", "t", parquet(cluster, "wide.parquet", f"SELECT range AS id, {columns} FROM range(70000)"))
    cluster.run("backup", cluster.folder / "backup")
    cluster.sql("DROP TABLE t")

    cluster.run("restore", cluster.folder / "backup")
    assert count(cluster) == 70_000


def keep_catalog(cluster):
    """Copies the embedded catalog aside, once the workers have mirrored it. Returns a function that puts the copy back."""
    time.sleep(1.5)

    def is_copied():
        """An entry or a checkpoint may be written meanwhile, and the copy must be of one moment."""
        before = set(cluster.dir.glob("catalog/*/*"))
        with contextlib.suppress(shutil.Error):
            shutil.copytree(cluster.dir / "catalog", cluster.folder / "kept")
            if set(cluster.dir.glob("catalog/*/*")) == before:
                return True
        shutil.rmtree(cluster.folder / "kept")

    eventually(is_copied)

    def put_back():
        shutil.rmtree(cluster.dir / "catalog")
        (cluster.folder / "kept").rename(cluster.dir / "catalog")

    return put_back


def test_D09_a_rolled_back_catalog_catches_up_from_workers_that_joined_since(up):
    """Three workers become twelve, which displaces every witness. A load is acknowledged, and the catalog is put back
    to before all that. It depends on a race, so there are five tries."""
    for _ in range(5):
        cluster = up("--workers 3 --coordinator-flag=--history-seconds=4")
        cluster.load("t", ids(0, 1000), "--shard-key id")
        put_back = keep_catalog(cluster)

        # A coordinator that starts waits for the old workers. So the new ones join in one entry, and are always placed alike.
        old = [name for name in cluster.nodes if name.startswith("worker")]
        cluster.kill("coordinator-0")
        for name in old:
            cluster.pause(name)
        command = [BINARY, "cluster", "add", "--dir", cluster.dir]
        adding = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for _ in range(9)]
        cluster.start("coordinator-0")
        for name in old:
            cluster.resume(name)
        assert [process.wait(60) for process in adding] == [0] * 9
        cluster.manage("up")
        cluster.load("t", ids(1000, 1_000_000))

        cluster.kill("coordinator-0")
        put_back()
        cluster.start("coordinator-0")
        assert count_or_none(cluster) in (1_000_000, None)
        cluster.down()


def test_D10_an_emptied_catalog_takes_no_load_from_a_new_worker(up):
    """The machine with the embedded catalog and one of three workers is replaced by an empty one."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    destroy(cluster, "coordinator-0")
    destroy(cluster, "worker-0")
    shutil.rmtree(cluster.dir / "catalog")
    for name in ("coordinator-0", "worker-0"):
        with contextlib.suppress(AssertionError):
            cluster.start(name)

    load = cluster.run("load", "t", parquet(cluster, "next.parquet", ids(1000, 1005)), check=False)
    assert count_or_none(cluster) in (1005 if load.returncode == 0 else 1000, None), load.stdout


def test_D11_the_embedded_catalog_refuses_a_load_on_one_host_unless_that_is_allowed(up):
    """With three copies wanted and no --allow-one-host, both catalogs refuse."""
    outcomes = {}
    for catalog in ("etcd", "embedded"):
        cluster = up(f"--workers 1 --catalog {catalog}")
        cluster.kill("coordinator-0")
        described = json.loads((cluster.dir / "cluster.json").read_text())
        for node in described["nodes"]:
            node["flags"] = [flag for flag in node["flags"] if flag != "--allow-one-host"]
        (cluster.dir / "cluster.json").write_text(json.dumps(described))
        cluster.start("coordinator-0")
        load = cluster.run("load", "t", parquet(cluster, "a.parquet", ids(0, 10)), check=False)
        outcomes[catalog] = "acknowledged" if load.returncode == 0 else "refused"
    assert outcomes == {"etcd": "refused", "embedded": "refused"}


def test_D12_a_drop_or_a_revoke_that_was_acknowledged_outlives_a_rollback(up):
    """With two of three workers down, no two hosts can mirror them. Then the catalog is put back."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.load("salaries", ids(0, 10))
    reader = cluster.issue("mallory")
    put_back = keep_catalog(cluster)
    for name in ("worker-1", "worker-2"):
        cluster.kill(name)
    eventually(lambda: sum(worker["up"] for worker in status(cluster)["workers"]) == 1)

    def is_acknowledged(statement):
        with contextlib.suppress(Refused):
            return cluster.last(statement)["state"] == "exact"

    dropped, revoked = map(is_acknowledged, ["DROP TABLE t", "REVOKE SELECT ON salaries FROM PUBLIC"])
    time.sleep(2)
    cluster.kill("coordinator-0")
    put_back()
    cluster.manage("up")

    assert count(cluster, "salaries") == 10
    back = {"table": dropped and count_or_none(cluster), "grant": revoked and count_or_none(cluster, "salaries", token=reader)}
    assert not any(back.values()), f"rows that can be read again: {back}"


def test_D13_a_coordinator_that_slept_through_a_rollback_gives_no_answer_without_the_load(up):
    """One coordinator is paused while a load goes through another and the catalog is put back."""
    cluster = up("--workers 3 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    cluster.pause("coordinator-1")
    cluster.run("load", "t", parquet(cluster, "next.parquet", ids(1000, 1005)), env={"BALLPARK_URL": cluster.urls[0]})
    cluster.kill("coordinator-0")
    put_back()
    cluster.resume("coordinator-1")
    time.sleep(8)
    assert count_or_none(cluster, url=cluster.urls[1]) in (1005, None)


def test_D14_a_rolled_back_catalog_gives_no_answer_while_the_witnesses_of_a_load_are_down(up):
    """A load is acknowledged with one worker down. The catalog is put back, and only that worker is up when the
    coordinator starts. It has kept running, so that this is no cold start."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    cluster.pause("worker-0")
    eventually(lambda: not status(cluster)["workers"][0]["up"])
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", "worker-1", "worker-2"):
        cluster.kill(name)
    put_back()
    cluster.resume("worker-0")
    cluster.start("coordinator-0")
    time.sleep(8)
    assert count_or_none(cluster) in (1005, None)


def test_D15_an_emptied_catalog_catches_up_from_the_mirrors(up):
    """The embedded catalog's folder is lost while every node is down."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in cluster.nodes:
        cluster.kill(name)
    shutil.rmtree(cluster.dir / "catalog")
    cluster.manage("up")
    assert count(cluster) == 1000


@contextlib.contextmanager
def held_up(cluster, statement):
    """Runs a statement that reads the table `source`, whose holders are paused for the length of the block. Yields its last
    update, which is filled in afterwards."""
    before = copies_by_segment(cluster)
    cluster.load("source", ids(0, 1000))
    [holders] = [holders for file, holders in copies_by_segment(cluster).items() if file not in before]
    for name in holders:
        cluster.pause(name)
    updates, last = cluster.updates(statement), {}
    assert next(updates)["state"] != "exact"
    yield last
    for name in holders:
        cluster.resume(name)
    last.update([*updates][-1])


def test_D16_an_insert_does_not_make_its_table_again(up):
    """A table is renamed while an INSERT ... SELECT into it is reading."""
    cluster = up("--workers 4 --copies 2")
    cluster.load("t", ids(0, 5))
    with held_up(cluster, "INSERT INTO t SELECT * FROM source") as insert:
        cluster.sql("ALTER TABLE t RENAME TO u")
    rows = {table["name"]: table["rows"] for table in status(cluster)["tables"]}
    assert rows == {"source": 1000, "u": 1005 if insert["state"] == "exact" else 5}, insert["rows"]


def test_D17_create_table_as_adds_nothing_to_a_table_that_another_has_made(up):
    """A load creates a table while a CREATE TABLE AS of the same name is reading."""
    cluster = up("--workers 4 --copies 2")
    with held_up(cluster, "CREATE TABLE t AS SELECT * FROM source") as create:
        cluster.load("t", ids(0, 5))
    assert (create["state"], count(cluster)) == ("failed", 5), create["rows"]


def test_D18_a_replacement_can_be_undone_after_the_old_workers_have_retired(up):
    """The two workers that have the replaced rows are retired in favour of two new ones."""
    cluster = up("--workers 2 --copies 2")
    cluster.load("t", ids(0, 1000))
    cluster.run("load", "t", parquet(cluster, "empty.parquet", ids(0, 0)), "--replace-where=TRUE", "--load-id", "mistake")
    for name in ("worker-0", "worker-1"):
        cluster.manage("add")
        cluster.run("retire", name)
    with contextlib.suppress(AssertionError):
        eventually(lambda: len(status(cluster)["workers"]) == 2, seconds=30)

    cluster.run("undo", "t", "mistake")
    assert count(cluster) == 1000


def peak_mib(cluster, name, work):
    """The most memory of its own, files aside, that a node has while `work` runs."""
    seen, thread = [], threading.Thread(target=work)
    thread.start()
    while thread.is_alive():
        described = Path(f"/proc/{cluster.nodes[name]['pid']}/status").read_text()
        seen.append(int(described.split("RssAnon:")[1].split()[0]) >> 10)
        time.sleep(0.01)
    return max(seen)


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_D19_a_correction_keeps_a_worker_within_its_memory(up):
    """A DELETE of 1% of a million rows of 1 KB succeeds on the worker that loaded them."""
    cluster = up("--workers 1 --partitions 1 --worker-flag=--memory=768 --coordinator-flag=--memory=1500")
    rows = "SELECT range AS id, repeat(md5(range::VARCHAR), 32) AS body FROM range(1000000)"
    file = parquet(cluster, "a.parquet", rows)
    assert peak_mib(cluster, "worker-0", lambda: cluster.run("load", "t", file, "--shard-key", "id")) < 2 * 768
    cluster.kill("worker-0")
    cluster.start("worker-0")
    assert count(cluster) == 1_000_000

    last = {}
    peak = peak_mib(cluster, "worker-0", lambda: last.update(cluster.last("DELETE FROM t WHERE id % 100 = 1")))
    assert peak < 2 * 768 and last["state"] == "exact", (peak, last.get("error"))


@pytest.mark.apart
def test_D20_a_join_that_was_given_up_does_not_take_a_worker_out_later(up):
    """Two workers ask to join a coordinator that is still starting, are killed, and come back on other addresses
    through another. Then the first coordinator admits a new worker."""
    cluster = up("--workers 4 --copies 2 --coordinators 2")
    cluster.load("t", ids(0, 1_000_000), "--shard-key id")
    workers = [name for name in cluster.nodes if name.startswith("worker")]

    def mirrored(name):
        return max((int(file.stem) for file in data_dir(cluster, name).glob("catalog/entries/*")), default=0)

    moving = sorted(workers, key=mirrored)[:2]  # They are no witnesses.
    for name in cluster.nodes:
        cluster.kill(name)

    waits = cluster.log("coordinator-1").count("not serving yet")
    for name in ("coordinator-1", *moving):
        cluster.start(name)
    eventually(lambda: cluster.log("coordinator-1").count("not serving yet") > waits)
    for name in moving:
        cluster.kill(name)
    cluster.http("GET", "/healthz", url=cluster.urls[1]).close()  # This comes after their hang-ups.
    described = json.loads((cluster.dir / "cluster.json").read_text())
    for node in described["nodes"]:
        node["port"] = 0 if node["name"] in moving else node["port"]
    (cluster.dir / "cluster.json").write_text(json.dumps(described))

    cluster.pause("coordinator-1")  # Only so that all choose the other.
    cluster.manage("up")
    cluster.resume("coordinator-1")
    assert eventually(lambda: count_or_none(cluster, url=cluster.urls[1])) == 1_000_000

    cluster.kill("coordinator-0")
    cluster.manage("add")
    assert count_or_none(cluster, seconds=20, url=cluster.urls[1]) == 1_000_000


def test_D21_two_replacements_that_race_to_create_a_table_leave_the_rows_of_one(up):
    """Both end together, and the table does not exist yet."""
    cluster = up("--workers 2")
    first, second = parquet(cluster, "a.parquet", ids(0, 10)), parquet(cluster, "b.parquet", ids(10, 110))
    for table in "tuvwx":
        with (
            held(cluster, "load", table, first, "--replace", at=publishing) as (_, release_first),
            held(cluster, "load", table, second, "--replace", at=publishing) as (_, release_second),
        ):
            beside = threading.Thread(target=release_first)
            beside.start()
            release_second()
            beside.join()
        assert count(cluster, table) in (10, 100)


def test_D22_a_load_can_be_undone_after_another_loads_row_was_deleted(up):
    """Four small loads are compacted, and one row of the first is deleted."""
    cluster = up("--workers 2")
    for n in range(4):
        cluster.load("t", ids(n * 100, (n + 1) * 100), f"--load-id load-{n}")
    eventually(lambda: status(cluster)["tables"][0]["segments"] == 1)
    cluster.sql("DELETE FROM t WHERE id = 0")

    cluster.run("undo", "t", "load-3")
    assert count(cluster) == 299


@pytest.mark.apart
def test_D23_the_history_of_queries_goes_on_after_its_columns_are_altered(up):
    """An admin adds a column to `query_history`, and it is still filled."""
    cluster = up("--workers 2")
    recorded = lambda n: cluster.sql(f"SELECT COUNT(*) FROM query_history WHERE statement = 'SELECT {n}'") == [[1]]
    cluster.sql("SELECT 1")
    eventually(lambda: recorded(1), seconds=10)
    with contextlib.suppress(Refused):
        cluster.last("ALTER TABLE query_history ADD COLUMN reviewed BOOLEAN")

    cluster.sql("SELECT 2")
    eventually(lambda: recorded(2), seconds=10)


def test_D24_a_backup_removes_none_of_the_users_own_files(up):
    """A backup into a folder that has a subfolder named `unfinished` leaves what is in that."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 10))
    own = parquet(cluster, "work/unfinished/draft.parquet", ids(0, 10))
    cluster.run("backup", cluster.folder / "work", check=False)
    assert own.exists()


@pytest.mark.apart
def test_D25_one_stuck_disk_holds_up_neither_loads_nor_repair(up):
    """Reads hang on the disk of one worker of five, which still answers pings, and another machine is lost."""
    cluster = up("--workers 5 --coordinator-flag=--away-seconds=2")
    cluster.load("t", ids(0, 1_000_000), "--shard-key id")
    cluster.kill("worker-0")
    for file in sorted(data_dir(cluster, "worker-0").glob("segments/*"))[:8]:
        file.unlink()
        os.mkfifo(file)  # Opening it never returns.
    cluster.start("worker-0")
    try:
        assert count(cluster) == 1_000_000
        destroy(cluster, "worker-1")
        outcome = {"loaded": False}
        with contextlib.suppress(subprocess.TimeoutExpired):
            more = parquet(cluster, "more.parquet", ids(0, 1_000_000))
            outcome["loaded"] = cluster.run("load", "t", more, check=False, timeout=45).returncode == 0
        with contextlib.suppress(AssertionError):
            eventually(lambda: status(cluster)["tables"][0]["short_of_copies"] == 0, seconds=15)
        outcome["segments short of copies"] = status(cluster)["tables"][0]["short_of_copies"]
    finally:
        cluster.kill("worker-0")
    assert outcome == {"loaded": True, "segments short of copies": 0}


def test_D26_an_insert_that_may_have_taken_effect_says_so(up):
    """The catalog cannot be read for a while, just after it has taken an INSERT."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1))
    # Nothing looks at this entry until the one before it has been written. Then every read of the log fails.
    unreadable = cluster.dir / f"catalog/entries/{status(cluster)['snapshot'] + 2}"
    unreadable.mkdir()
    last = cluster.last("INSERT INTO t (id) VALUES (1)")
    unreadable.rmdir()

    assert count(cluster) == 2
    error = last.get("error")
    assert last["state"] == "exact" or error["code"] == "outcome_unknown" or "may have" in error["message"], error
