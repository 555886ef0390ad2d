"""`backup`, `restore` and `cluster`, on clusters that are damaged, killed or old."""

import json
import shutil
import subprocess

import pytest
from harness import BINARY, eventually
from test_backups import kill_after
from test_one_sick_machine import listed
from test_sick_disks import faulty, folder, ids, segments, status  # noqa: F401

ONE = "--workers 1 --partitions 1"


def test_a_table_with_a_lost_segment_does_not_keep_the_others_from_a_backup(up):
    cluster = up(ONE)
    cluster.load("lost", ids(0, 10))
    (file,) = segments(cluster, "worker-0")
    cluster.load("kept", ids(0, 20))
    old, new = cluster.folder / "old", cluster.folder / "new"
    cluster.run("backup", old)
    whole = (old / "backup.json").read_text()
    cluster.kill("worker-0")
    for place in folder(cluster, "worker-0"), old:
        (place / "segments" / file).unlink()
    cluster.start("worker-0")

    assert "the earlier backup stays" in cluster.run("backup", old, check=False).stderr
    assert (old / "backup.json").read_text() == whole
    for _ in range(2):
        done = cluster.run("backup", new, check=False)
        assert done.returncode == 1 and "the backup lacks lost" in done.stderr
    other = up(ONE)
    assert "the backup lacks lost" in other.run("restore", new).stderr
    assert other.sql("SELECT COUNT(*) FROM kept") == [[20]]


def test_SG02_a_backup_keeps_the_rows_of_a_table_that_took_the_name_of_one_left_out(up):
    cluster = up(ONE)
    kept, backup = folder(cluster, "worker-0") / "segments", cluster.folder / "backup"

    def load(table, rows):
        before = set(kept.iterdir())
        cluster.load(table, rows)
        return set(kept.iterdir()) - before

    def lose(segments):
        cluster.kill("worker-0")
        for file in segments:
            file.unlink()
        cluster.start("worker-0")

    load("other", ids(0, 5))
    lose(load("t", ids(0, 10)))
    rebuilt = load("rebuilt", ids(0, 1000))
    assert "the backup lacks t" in cluster.run("backup", backup, check=False).stderr
    cluster.sql("DROP TABLE t")
    cluster.sql("ALTER TABLE rebuilt RENAME TO t")
    lose(rebuilt | load("t", ids(1000, 1005)))
    assert "the earlier backup stays" in cluster.run("backup", backup, check=False).stderr
    assert {file.name for file in rebuilt} <= {file.name for file in (backup / "segments").iterdir()}


def load_and_lose(cluster, table):
    before = segments(cluster, "worker-0")
    cluster.load(table, ids(0, 10))
    cluster.kill("worker-0")
    for file in segments(cluster, "worker-0") - before:
        (folder(cluster, "worker-0") / "segments" / file).unlink()
    cluster.start("worker-0")


def rows_in(backup):
    tables = json.loads((backup / "backup.json").read_text())["tables"]
    return {table["name"]: table["rows"] for table in tables if table["name"] != "query_history"}


def test_LG04_a_backup_that_lacks_a_table_is_renewed_after_drops_and_renamings(up):
    cluster = up(ONE)
    backup = cluster.folder / "backup"
    for table in "scratch", "sales":
        cluster.load(table, ids(0, 5))
    load_and_lose(cluster, "t")
    assert "the backup lacks t" in cluster.run("backup", backup, check=False).stderr
    for change in "DROP TABLE scratch", "ALTER TABLE sales RENAME TO orders", "ALTER TABLE t RENAME TO torn":
        cluster.sql(change)
        assert "the backup lacks t" in cluster.run("backup", backup, check=False).stderr, change
    assert rows_in(backup) == {"orders": 5}


def test_a_backup_keeps_a_table_that_was_rewritten_and_changed_names_with_one_left_out(up):
    cluster = up(ONE)
    backup = cluster.folder / "backup"
    cluster.load("rebuilt", ids(0, 1000))
    load_and_lose(cluster, "t")
    assert "the backup lacks t" in cluster.run("backup", backup, check=False).stderr
    for change in "DROP TABLE t", "ALTER TABLE rebuilt RENAME TO t", "UPDATE t SET kind = kind + 1":
        cluster.sql(change)
    cluster.load("rebuilt", ids(0, 1))
    load_and_lose(cluster, "t")
    assert "the earlier backup stays" in cluster.run("backup", backup, check=False).stderr
    assert rows_in(backup) == {"rebuilt": 1000}


def test_a_refused_restore_leaves_no_table(up):
    cluster = up(ONE)
    cluster.load("t", "SELECT DATE '2026-01-01' AS day", "--time-column day")
    cluster.sql("ALTER TABLE t SET (retention = '9 days')")
    cluster.run("backup", cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    assert cluster.run(
        "restore", cluster.folder / "backup", "t", token=cluster.tokens["loader"], check=False
    ).returncode
    assert {table["name"] for table in status(cluster)["tables"]} <= {"query_history"}


def test_SC04_a_resumed_restore_passes_over_the_views_that_it_has_made(up):
    cluster, other = up(ONE), up(ONE)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.sql("CREATE VIEW v AS SELECT id FROM t")
    cluster.sql("CREATE VIEW w AS SELECT id FROM v")
    cluster.run("backup", backup := cluster.folder / "backup")
    kill_after(b"CREATE VIEW", other, "restore", backup)
    assert other.sql("SELECT id FROM v") == [[1]]
    assert "warning" not in other.run("restore", backup).stderr
    assert other.sql("SELECT id FROM w") == [[1]]


def test_OF10_a_backup_keeps_what_an_unfinished_restore_has_yet_to_read(up):
    cluster = up(ONE)
    cluster.load("t", ids(0, 10))
    cluster.run("backup", backup := cluster.folder / "backup")
    cluster.sql("DROP TABLE t")
    kill_after(b"/receipts", cluster, "restore", backup, "t")
    assert "has not ended" in cluster.run("backup", backup, check=False).stderr
    cluster.run("backup", cluster.folder / "another")
    cluster.run("restore", backup, "t")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[10]]
    cluster.run("backup", backup)


def test_W04_a_copy_is_told_from_its_original_where_folders_have_no_age(faulty):  # noqa: F811
    cluster = faulty(ONE)
    cluster.load("t", ids(0, 10))
    for name in cluster.nodes:
        cluster.harm(name, "ageless")
    for _ in range(2):
        cluster.manage("down")
        cluster.manage("up")
        cluster.run("backup", cluster.folder / "backup")
    cluster.manage("down")
    shutil.copytree(cluster.dir.rename(cluster.folder / "original"), cluster.dir)
    cluster.manage("up")
    assert "--moved" in cluster.run("backup", cluster.folder / "backup", check=False).stderr


def test_OA11_a_retired_worker_stays_away_after_the_cluster_was_killed(up):
    cluster = up("--workers 3 --partitions 1")
    cluster.run("retire", "worker-2")
    eventually(lambda: "worker-2" not in listed(cluster))
    for name in cluster.nodes:
        cluster.kill(name)
    cluster.manage("up")
    assert listed(cluster) == {"worker-0", "worker-1"} and not cluster.alive("worker-2")
    cluster.start("worker-2")
    eventually(lambda: "worker-2" in listed(cluster))


def test_OA12_a_worker_that_is_added_to_an_older_cluster_has_the_flags_of_the_others(up):
    cluster = up("--workers 2 --partitions 1 --worker-flag=--memory=700")
    described = json.loads((cluster.dir / "cluster.json").read_text())
    del described["worker_flags"]
    for worker, mebibytes in zip(described["nodes"][-2:], ["70", "90"], strict=True):
        worker["flags"] += ["--shuffle-memory", mebibytes]
    (cluster.dir / "cluster.json").write_text(json.dumps(described))
    cluster.manage("add")
    assert cluster.nodes["worker-2"]["flags"] == ["--memory=700"]


def test_a_cluster_with_a_certificate_has_https_addresses(up, tmp_path):
    keys = tmp_path / "0/cluster/credentials"
    cluster = up(
        f"{ONE} --coordinator-flag=--tls-certificate={keys}/node.pem --coordinator-flag=--tls-key={keys}/node.key"
    )
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    cluster.run("status", env={"BALLPARK_URL": url, "BALLPARK_CA": f"{keys}/authority.pem"})


def test_trust_disk_has_a_variable():
    assert "BALLPARK_TRUST_DISK" in subprocess.check_output([BINARY, "catalog", "--help"], text=True)


def test_a_command_whose_error_cannot_be_written_does_not_panic(tmp_path):
    with open("/dev/full", "w") as full:
        assert subprocess.run([BINARY, "cluster", "down", "--dir", tmp_path], stderr=full, check=False).returncode == 1


@pytest.mark.apart
def test_OH05_a_tokens_file_is_not_empty_just_because_it_is_being_copied(up):
    cluster = up(ONE)
    file = cluster.dir / "credentials/tokens"
    lines = file.read_text()
    file.write_text("")
    cluster.http("GET", "/v1/me")
    eventually(lambda: cluster.run("query", "SELECT 1", check=False).returncode)
    for text in lines, "", lines:
        file.write_text(text)
        cluster.http("GET", "/v1/me")
