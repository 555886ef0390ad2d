"""Whatever was loaded can be backed up and restored."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import BINARY, Cluster, Refused, eventually
from test_replacements import run_worker

SMALL = "--workers 1 --partitions 1"


def restored_copy(up, cluster, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    other = up(SMALL)
    other.run("restore", tmp_path / "backup")
    return other


def is_whole(reply):
    head, has_head, body = reply.partition(b"\r\n\r\n")
    if b"transfer-encoding: chunked" in head.lower():
        return (b"\r\n" + body).endswith(b"\r\n0\r\n\r\n")
    length = re.search(rb"content-length: (\d+)", head.lower())
    return bool(has_head) and len(body) >= int(length[1] if length else 0)


@contextlib.contextmanager
def held_at(step, cluster, *words, before=False):
    """Runs a command through a proxy, until it sends a request with `step` in its path. The reply, or with `before` the request
    itself, is held until the event that this gives is set. The command is killed at the end.

    A statement's reply begins before its commit, so the step is reached only once the reply is whole."""
    is_reached, may_go_on, port = threading.Event(), threading.Event(), int(cluster.urls[0].rsplit(":", 1)[1])

    def relay(source, sink, is_step, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_request and step in data[:200]:
                    is_step.set()
                if is_request == before and is_step.is_set() and not may_go_on.is_set():
                    while not (before or is_whole(data)) and (more := source.recv(65536)):
                        data += more
                    is_reached.set()
                    may_go_on.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve(listener):
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server, is_step = socket.create_connection(("127.0.0.1", port)), threading.Event()
                for arguments in (client, server, is_step, True), (server, client, is_step, False):
                    threading.Thread(target=relay, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        variables = {"BALLPARK_URL": f"http://127.0.0.1:{listener.getsockname()[1]}", "BALLPARK_TOKEN": cluster.token}
        with subprocess.Popen([BINARY, *words], env={**os.environ, **variables}, stdout=subprocess.DEVNULL) as command:
            try:
                assert is_reached.wait(60)
                yield command, may_go_on
            finally:
                command.kill()


def kill_after(step, cluster, *words):
    with held_at(step, cluster, *words):
        pass


@pytest.mark.apart
def test_a_backup_of_a_table_with_a_run_of_long_texts_can_be_restored(up, tmp_path):
    cluster = up(SMALL)
    with open(tmp_path / "documents.jsonl", "w") as file:
        for n in range(260):
            print(json.dumps({"customer": 7, "body": f"{n}" + "x" * 2_200_000}), file=file)
        for n in range(200_000):
            print(json.dumps({"customer": 1000 + n, "body": "short"}), file=file)
    cluster.run("load", "documents", tmp_path / "documents.jsonl", "--shard-key", "customer")
    (tmp_path / "documents.jsonl").unlink()
    question = "SELECT COUNT(*), SUM(length(body)) FROM documents"
    answer = cluster.sql(question)

    assert restored_copy(up, cluster, tmp_path).sql(question) == answer


def test_a_backup_passes_over_a_coordinator_that_is_silent(up, tmp_path):
    cluster = up("--workers 2 --coordinators 2")
    cluster.load("t", "SELECT i AS id FROM range(600000) r(i)", "--shard-key id")
    cluster.pause("coordinator-1")
    for attempt in range(8):
        cluster.run("backup", tmp_path / f"backup-{attempt}", timeout=40)


def test_a_backup_with_no_address_says_which_cluster_it_is_of(up, tmp_path):
    variables = {name: value for name, value in os.environ.items() if name not in ("BALLPARK_URL", "BALLPARK_TOKEN")}
    variables["BALLPARK_HOME"] = str(tmp_path / "home")
    done = subprocess.run(
        [BINARY, "backup", tmp_path / "backup"], env=variables, capture_output=True, check=False, text=True
    )
    if (tmp_path / "home/cluster.json").exists():
        subprocess.run([BINARY, "cluster", "down", "--dir", tmp_path / "home"], capture_output=True, check=False)
    assert done.returncode != 0 and "embedded" in done.stderr, done.stdout


def test_a_long_load_that_was_interrupted_at_its_end_counts_once_after_a_restore(up, tmp_path):
    cluster = up(SMALL)
    (tmp_path / "files").mkdir()
    for n in range(3):
        cluster.duckdb.execute(
            f"COPY (SELECT hash(i, {n}) AS h FROM range(200000) r(i)) TO '{tmp_path}/files/{n}.parquet'"
        )
    load = ["load", "t", str(tmp_path / "files"), "--checkpoint-every", "1"]
    kill_after(b"/publish", cluster, *load)

    for each in cluster, restored_copy(up, cluster, tmp_path):
        each.run(*load)
        assert each.sql("SELECT COUNT(*) FROM t") == [[600000]]


def test_a_backup_waits_for_a_listing_that_takes_long(up, tmp_path):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    with held_at(b"/v1/backup ", cluster, "backup", tmp_path / "backup") as (command, may_go_on):
        time.sleep(12)
        may_go_on.set()
        assert command.wait(60) == 0


def test_a_backup_keeps_its_snapshot_for_longer_than_the_history(up, tmp_path):
    cluster = up(f"{SMALL} --coordinator-flag=--history-seconds=2")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    (file,) = Path(cluster.nodes["worker-0"]["data_dir"]).glob("segments/*.segment")
    with held_at(file.stem.encode(), cluster, "backup", tmp_path / "backup", before=True) as (command, may_go_on):
        cluster.sql("DROP TABLE t")
        time.sleep(15)
        may_go_on.set()
        assert command.wait(60) == 0
    assert (tmp_path / "backup/segments" / file.name).exists()
    eventually(lambda: not file.exists())


def test_a_restore_that_was_broken_off_is_finished_by_running_it_again(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    cluster.sql("CREATE TABLE visits WITH (time_column = day) AS SELECT DATE '2026-01-01' AS day")
    cluster.sql("ALTER TABLE visits SET (retention = '90 days')")
    cluster.sql("CREATE TABLE zones AS SELECT 1 AS id")
    cluster.sql("CREATE VIEW pairs AS SELECT * FROM visits, zones")
    cluster.run("backup", folder := tmp_path / "backup")
    kill_after(b"/visits/load", other, "restore", folder)

    other.run("restore", folder)
    for question in "DESCRIBE visits", "SELECT * FROM pairs":
        assert other.sql(question) == cluster.sql(question)
    assert "loading" not in other.run("status").stdout
    assert "already exists" in other.run("restore", folder, check=False).stderr


def test_what_a_failed_backup_left_is_removed_before_more_is_fetched(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "backup"
    cluster.sql("CREATE TABLE earlier AS SELECT 1 AS id")
    cluster.run("backup", folder)
    (earlier,) = (folder / "segments").iterdir()
    left = earlier.with_stem("".join("1" if letter.isalnum() else letter for letter in earlier.stem))
    left.write_bytes(earlier.read_bytes())
    cluster.sql("DROP TABLE earlier")
    cluster.sql("CREATE TABLE later AS SELECT 2 AS id")
    files = Path(cluster.nodes["worker-0"]["data_dir"]).glob("segments/*.segment")
    (later,) = (file.stem for file in files if file.name != earlier.name)
    with held_at(later.encode(), cluster, "backup", folder):
        assert earlier.exists() and not left.exists()


def test_no_worker_starts_on_a_backup(up, tmp_path):
    cluster = up(SMALL)
    cluster.run("backup", folder := tmp_path / "backup")
    assert "holds a backup" in run_worker(cluster, "extra", folder).stderr


def test_the_time_limits_of_a_backup_do_not_bind_its_restore(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    cluster.sql("CREATE TABLE visits AS SELECT 1 AS id")
    cluster.sql("ALTER USER ALL SET statement_timeout = '77s'")
    cluster.run("backup", folder := tmp_path / "backup")

    def settings():
        return json.load(other.http("GET", "/v1/backup"))["access"]["settings"]

    with held_at(b"/visits/load", other, "restore", folder) as (command, may_go_on):
        assert not settings()
        may_go_on.set()
        assert command.wait(60) == 0
    assert [value for _, _, value in settings()] == [77]
    assert "visits" not in json.load(other.http("GET", "/v1/backup"))["access"]["writers"]["named"]


def test_a_resumed_restore_keeps_a_changed_retention_and_the_readers_of_views(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    cluster.sql("CREATE TABLE visits WITH (time_column = day) AS SELECT DATE '2026-01-01' AS day")
    cluster.sql("ALTER TABLE visits SET (retention = '90 days')")
    cluster.sql("REVOKE SELECT ON visits FROM PUBLIC")
    cluster.sql("CREATE VIEW shared AS SELECT COUNT(*) AS n FROM visits")
    cluster.run("backup", folder := tmp_path / "backup")
    kill_after(b"/visits/load", other, "restore", folder)
    other.sql("ALTER TABLE visits SET (retention = '900 days')")
    described = other.sql("DESCRIBE visits")

    other.run("restore", folder)
    assert other.sql("DESCRIBE visits") == described
    assert other.sql("SELECT n FROM shared", token=other.tokens["reader"]) == [[1]]


def test_W04_a_copy_of_a_cluster_does_not_replace_a_backup_from_before_they_parted(up, tmp_path):
    original = up("--workers 2")
    original.sql("CREATE TABLE payments AS SELECT 1 AS id")
    original.run("backup", folder := tmp_path / "backup")
    if subprocess.check_output(["stat", "--format=%W", original.folder]).strip() == b"0":
        pytest.skip("this file system does not know when a folder was made")
    original.manage("down")
    shutil.copytree(original.folder, tmp_path / "copy", symlinks=True)
    copy = Cluster(tmp_path / "copy", "")
    try:
        copy.sql("ALTER TABLE payments RENAME TO scratch")
        assert "--moved" in copy.run("backup", folder, check=False).stderr
        assert '"payments"' in (folder / "backup.json").read_text()
        copy.run("backup", folder, "--moved")
        copy.run("backup", folder)
    finally:
        copy.down()


def upsert(cluster, table, text):
    flags = "--format=csv --primary-key id --version-column version --operation-column op"
    return cluster.run("load", table, "-", *flags.split(), input=f"id,version,op\n{text}\n")


def test_masks_keys_and_dropped_columns_outlast_a_second_backup_and_a_restore(up, tmp_path):
    cluster = up(SMALL)
    cluster.load("t", "SELECT i AS id, 'secret' AS spare, i * 2 AS n FROM range(50000) t(i)", "--primary-key id")
    cluster.both("DELETE FROM t WHERE id % 1000 = 1")
    cluster.run("backup", tmp_path / "backup")
    cluster.both("UPDATE t SET n = -1 WHERE id % 1000 = 2")
    cluster.both("ALTER TABLE t DROP COLUMN spare")
    cluster.both("ALTER TABLE t ADD COLUMN kind VARCHAR DEFAULT 'old'")
    other = restored_copy(up, cluster, tmp_path)

    tables = json.loads((tmp_path / "backup/backup.json").read_text())["tables"]
    entries = [entry.split("[")[0].split() for table in tables for entry in table["segments"]]
    assert any(len(files) > 1 for files in entries)
    assert {file for files in entries for file in files} == {it.stem for it in tmp_path.glob("backup/segments/*")}
    other.duckdb = cluster.duckdb
    other.check("SELECT * FROM t WHERE id < 3000")
    other.check("SELECT COUNT(*), SUM(n), MAX(kind) FROM t")
    with pytest.raises((Refused, AssertionError), match="duplicate_key"):
        other.sql("INSERT INTO t (id) VALUES (0)")
    other.sql("INSERT INTO t (id) VALUES (1)")
    assert other.sql("SELECT kind FROM t WHERE id = 1") == [["old"]]


def test_a_resumed_restore_gives_a_table_its_owner_and_its_deleted_keys(up, tmp_path):
    cluster, other = up(SMALL), up(SMALL)
    cluster.sql("CREATE TABLE feed (id BIGINT PRIMARY KEY, version BIGINT)", token=cluster.tokens["loader"])
    upsert(cluster, "feed", "1,5,d\n2,5,c")
    cluster.run("backup", folder := tmp_path / "backup")
    kill_after(b"/feed/load", other, "restore", folder)
    # A feed that starts again at once must find the deleted keys there already.
    upsert(other, "feed", "1,4,c")
    assert other.sql("SELECT id FROM feed") == [[2]]

    other.run("restore", folder)
    other.sql("DROP TABLE feed", token=other.tokens["loader"])
    assert not [name for name, *_ in other.sql("SHOW TABLES") if name.startswith("feed")]


def test_a_table_is_not_saved_without_its_deleted_keys(up, tmp_path):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE sound AS SELECT 1 AS id")
    upsert(cluster, "feed", "1,5,d\n2,5,c")
    tables = json.load(cluster.http("GET", "/v1/backup"))["tables"]
    [lost] = next(table["segments"] for table in tables if table["name"] == "feed (deleted keys)")
    cluster.manage("down")
    (cluster.dir / f"data/worker-0/segments/{lost}.segment").unlink()
    cluster.manage("up")

    assert (
        "the backup lacks feed, feed (deleted keys)" in cluster.run("backup", tmp_path / "backup", check=False).stderr
    )
    saved = {table["name"] for table in json.loads((tmp_path / "backup/backup.json").read_text())["tables"]}
    assert saved - {"query_history"} == {"sound"}


def test_a_table_that_is_restored_in_parts_keeps_its_key_and_its_deletions(up):
    cluster, other = up(SMALL), up(SMALL)
    cluster.load("t", "SELECT i AS id FROM range(50000) t(i)", "--primary-key id")
    cluster.sql("DELETE FROM t WHERE id = 7")
    cluster.run("backup", folder := cluster.folder / "backup")
    listed = json.loads((folder / "backup.json").read_text())
    del listed["checksum"]
    next(it for it in listed["tables"] if it["name"] == "t")["files"] = {f"/{'x' * 4000}/{n}": "1" for n in range(4300)}
    (folder / "backup.json").write_text(json.dumps(listed))
    other.run("restore", folder)
    assert other.sql("SELECT COUNT(*) FROM t") == [[49999]]
    with pytest.raises((Refused, AssertionError), match="duplicate_key"):
        other.sql("INSERT INTO t VALUES (8)")
