"""Catalogs that are old, empty or damaged, and the mirrors that they catch up from."""

import base64
import contextlib
import copy
import ctypes
import fcntl
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
from harness import BINARY, Refused, eventually, reserved_port
from waits import within
from test_durability import count, count_or_none, data_dir, destroy, ids, keep_catalog, parquet, status
from test_liveness import cut  # noqa: F401

WORKERS = ["worker-0", "worker-1", "worker-2"]
CREDENTIALS = ["authority.pem", "node.pem", "node.key"]
SHORT_HISTORY = "--coordinator-flag=--history-seconds=1"


def newest(folder):
    """The last version in a catalog's or a mirror's folder."""
    return max((int(file.name) for file in folder.glob("*/*") if file.name.isdigit()), default=0)


def mirror(cluster, name):
    return data_dir(cluster, name) / "catalog"


def listens(cluster):
    with contextlib.suppress(OSError):
        return cluster.http("GET", "/healthz")


def change_node(cluster, name, **fields):
    described = json.loads((cluster.dir / "cluster.json").read_text())
    next(node for node in described["nodes"] if node["name"] == name).update(fields)
    (cluster.dir / "cluster.json").write_text(json.dumps(described))


def start_on_trust(cluster, *workers):
    """A cold start without a host takes the operator's word. The coordinator that is left running does not have it."""
    flags = cluster.nodes["coordinator-0"]["flags"]
    change_node(cluster, "coordinator-0", flags=[*flags, "--trust-catalog"])
    for name in (*workers, "coordinator-0"):
        cluster.start(name)
    eventually(lambda: all('"ready"' in cluster.log(name).rsplit('"starting"', 1)[1] for name in workers))
    cluster.kill("coordinator-0")
    change_node(cluster, "coordinator-0", flags=flags)
    cluster.start("coordinator-0")
    eventually(lambda: listens(cluster) and count_or_none(cluster))


def sleep_through(cluster, *workers):
    """They are sent nothing from here on. But they keep running, so that no later start is a cold one, whose wait would hide all else."""
    for name in workers:
        cluster.pause(name)
    eventually(lambda: not any(it["up"] for it in status(cluster)["workers"] if it["name"] in workers))


def test_D09_workers_that_were_displaced_as_witnesses_know_of_those_who_displaced_them(up):
    """The new workers are down when the old catalog comes back, so only the old ones can tell of them."""
    cluster = up("--workers 2 --copies 2")
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    cluster.kill("coordinator-0")
    for name in WORKERS[:2]:
        cluster.pause(name)
    adding = [threading.Thread(target=cluster.run, args=("cluster", "add", "--dir", cluster.dir)) for _ in range(8)]
    for thread in adding:
        thread.start()
    eventually(lambda: len(json.loads((cluster.dir / "cluster.json").read_text())["nodes"]) == 11)
    cluster.start("coordinator-0")
    for name in WORKERS[:2]:
        cluster.resume(name)
    for thread in adding:
        thread.join()
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))

    for name in set(cluster.nodes) - set(WORKERS[:2]):
        cluster.kill(name)
    put_back()
    cluster.start("coordinator-0")
    assert count_or_none(cluster) in (1005, None)
    cluster.manage("up")
    assert count(cluster) == 1005


def test_D09_a_rolled_back_catalog_finds_workers_that_have_moved_since(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    for name in WORKERS:
        cluster.kill(name)
    described = json.loads((cluster.dir / "cluster.json").read_text())
    for node in described["nodes"]:
        node["port"] = 0 if node["name"] in WORKERS else node["port"]
    (cluster.dir / "cluster.json").write_text(json.dumps(described))
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))

    cluster.kill("coordinator-0")
    put_back()
    cluster.start("coordinator-0")
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


def test_D10_two_new_workers_do_not_found_a_cluster_over_one_whose_workers_are_down(up):
    cluster = up("--workers 4 --copies 4")
    cluster.load("t", ids(0, 1000))
    for name in cluster.nodes:
        cluster.kill(name)
    shutil.rmtree(cluster.dir / "catalog")
    for name in WORKERS[:2]:
        shutil.rmtree(data_dir(cluster, name))
    for name in ("coordinator-0", *WORKERS[:2]):
        cluster.start(name)
    time.sleep(5)
    assert not eventually(lambda: listens(cluster) and status(cluster))["catalog_answers"]
    with pytest.raises(Refused, match="no_workers"):
        cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.manage("up")
    assert count(cluster) == 1000


def test_D12_a_repeated_drop_is_not_acknowledged_before_it_is_safe(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in WORKERS[1:]:
        cluster.kill(name)
    for _ in range(2):
        assert cluster.failure("DROP TABLE IF EXISTS t")["code"] == "outcome_unknown"
    with pytest.raises(Refused, match="outcome_unknown"):
        cluster.http("PUT", "/v1/saved/mine", {"sql": "SELECT 1"})
    cluster.start("worker-1")
    assert eventually(lambda: cluster.run("query", "DROP TABLE IF EXISTS t", check=False).returncode == 0)


@pytest.mark.parametrize(
    "statement",
    ["DROP VIEW IF EXISTS v", "CREATE VIEW IF NOT EXISTS w AS SELECT 1", "CREATE TABLE IF NOT EXISTS u AS SELECT 1"],
)
def test_D12_no_statement_that_finds_nothing_to_do_acknowledges_what_is_not_safe(up, statement):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.sql("CREATE VIEW v AS SELECT * FROM t")
    for name in WORKERS[1:]:
        cluster.kill(name)
    assert cluster.failure("CREATE TABLE u (id BIGINT)")["code"] == "outcome_unknown"
    for _ in range(2):
        assert cluster.last(statement).get("error", {}).get("code") == "outcome_unknown"
    cluster.start("worker-1")
    eventually(lambda: cluster.last(statement)["state"] == "exact")


def test_D12_sync_does_not_call_a_table_in_step_whose_rows_are_not_safe(up):
    """The first `sync` has committed, but only one witness can write its mirror."""
    cluster = up("--workers 2")
    source = parquet(cluster, "lake/a.parquet", ids(0, 5)).parent
    cluster.kill("worker-1")
    shutil.rmtree(mirror(cluster, "worker-1"))
    mirror(cluster, "worker-1").symlink_to("nowhere/catalog")
    cluster.start("worker-1")
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    with subprocess.Popen([BINARY, "sync", "t", source], env=variables) as first:
        try:
            eventually(lambda: count_or_none(cluster))
        finally:
            first.kill()
    with contextlib.suppress(subprocess.TimeoutExpired):
        assert cluster.run("sync", "t", source, check=False, timeout=4).returncode != 0
    mirror(cluster, "worker-1").unlink()
    assert "in step" in cluster.run("sync", "t", source).stdout


def test_D12_a_change_of_layout_needs_no_witness_and_its_rollback_changes_no_answer(up):
    cluster = up("--workers 3 --partitions 4")
    cluster.load("t", ids(0, 1000), "--shard-key id")
    put_back = keep_catalog(cluster)
    for name in WORKERS[1:]:
        cluster.kill(name)
    cluster.run("grow", 16)
    for _ in range(2):
        cluster.sql("CREATE PROJECTION IF NOT EXISTS p WITH (shard_key = 'noise') AS SELECT id, noise FROM t")
    cluster.kill("coordinator-0")
    put_back()
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))
    assert count(cluster) == 1005


@pytest.mark.parametrize("sleeps", [True, False])
def test_D13_not_even_the_first_answer_after_a_rollback_lacks_the_load(up, sleeps):
    """The other coordinator is paused throughout, or else runs and has had no time to look at the catalog."""
    cluster = up("--workers 3 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    file, put_back = parquet(cluster, "next.parquet", ids(1000, 1005)), keep_catalog(cluster)
    if sleeps:
        cluster.pause("coordinator-1")
    cluster.run("load", "t", file, env={"BALLPARK_URL": cluster.urls[0]})
    cluster.pause("coordinator-1")
    cluster.kill("coordinator-0")
    put_back()
    cluster.resume("coordinator-1")
    assert count_or_none(cluster, url=cluster.urls[1]) in (1005, None)


def test_D13_a_sleeper_does_not_lay_new_entries_over_those_that_the_catalog_has_lost(up):
    """It has read entries that no mirror has. The catalog is put back, and a load gets the number of one of them."""
    cluster = up("--workers 3 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    put_back, first = keep_catalog(cluster), {"BALLPARK_URL": cluster.urls[0]}
    for name in WORKERS:
        cluster.kill(name)
    for table in range(6):
        assert cluster.failure(f"CREATE TABLE unsafe_{table} (id BIGINT)", url=cluster.urls[1])["code"] == "outcome_unknown"
    cluster.pause("coordinator-1")
    cluster.kill("coordinator-0")
    put_back()
    cluster.manage("up")
    cluster.run("load", "t", parquet(cluster, "next.parquet", ids(1000, 1005)), env=first)
    for table in range(6):
        cluster.sql(f"CREATE TABLE safe_{table} (id BIGINT)")
    cluster.resume("coordinator-1")
    assert count_or_none(cluster, url=cluster.urls[1]) in (1005, None)
    assert count(cluster) == 1005


def test_D14_a_coordinator_that_waits_says_for_whom(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in ("coordinator-0", *WORKERS[1:]):
        cluster.kill(name)
    cluster.start("coordinator-0")
    assert not eventually(lambda: listens(cluster) and status(cluster))["catalog_answers"]
    with pytest.raises(Refused, match="503.*start worker-1, worker-2"):
        count(cluster)
    cluster.start("worker-1")
    assert eventually(lambda: count_or_none(cluster), 30) == 1000


def test_D14_a_running_coordinator_vouches_for_the_catalog_while_two_hosts_are_down(up):
    cluster = up("--workers 3 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
    for name in ("coordinator-0", *WORKERS[1:]):
        cluster.kill(name)
    cluster.start("coordinator-0")
    assert eventually(lambda: count_or_none(cluster), 30) == 1000


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_D15_an_emptied_catalog_catches_up_past_a_checkpoint_from_running_workers(up, catalog):
    cluster = up(f"--workers 3 --coordinators 2 --catalog {catalog} {SHORT_HISTORY}")
    cluster.load("t", ids(0, 1000))
    eventually(lambda: all(any(mirror(cluster, name).glob("checkpoints/*")) for name in WORKERS))
    for name in set(cluster.nodes) - set(WORKERS):
        destroy(cluster, name)
    shutil.rmtree(cluster.dir / "catalog", ignore_errors=True)
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))
    assert [count(cluster, url=url) for url in cluster.urls] == [1005, 1005]


def test_D15_a_catalog_that_was_only_mislaid_gives_up_what_it_never_acknowledged(up):
    """Its last entry reached no mirror. The cluster goes on from the mirrors, and then the folder is put back."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in WORKERS:
        cluster.kill(name)
    assert cluster.failure("CREATE TABLE unsafe (id BIGINT)")["code"] == "outcome_unknown"
    cluster.kill("coordinator-0")
    (cluster.dir / "catalog").rename(cluster.folder / "mislaid")
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))

    cluster.kill("coordinator-0")
    shutil.rmtree(cluster.dir / "catalog")
    (cluster.folder / "mislaid").rename(cluster.dir / "catalog")
    cluster.manage("up")
    cluster.load("t", ids(1005, 1010))
    assert count(cluster) == 1010


def test_D15_a_trusted_catalog_that_is_empty_does_not_stop_at_the_first_mirror(up):
    """The worker that speaks first has missed a load. Those that have it are running, but announce themselves elsewhere."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-0")
    cluster.load("t", ids(1000, 1005))
    cluster.kill("coordinator-0")
    shutil.rmtree(cluster.dir / "catalog")
    change_node(cluster, "coordinator-0", port=0, flags=["--trust-catalog"])
    cluster.manage("up")
    assert count(cluster) == 1005


def test_R01_a_token_of_a_snapshot_that_no_mirror_had_is_refused_once_its_number_is_used_again(up):
    cluster, sql = up(), "SELECT COUNT(*) FROM t WHERE id % 7 <> 9"
    cluster.load("t", ids(0, 1000))
    for name in WORKERS:
        cluster.kill(name)
    for partitions in (64, 128, 256):
        cluster.run("grow", partitions, check=False)
    shown = next(cluster.updates(sql))
    cluster.kill("coordinator-0")
    shutil.rmtree(cluster.dir / "catalog")
    shutil.copytree(mirror(cluster, "worker-0"), cluster.dir / "catalog")
    cluster.manage("up")
    while newest(cluster.dir / "catalog") < shown["snapshot"]:
        cluster.load("t", ids(1000, 1005))
    with pytest.raises(Refused, match="snapshot_gone"):
        cluster.last(sql, resume=shown["resume"])


@pytest.mark.apart
def test_K02_a_snapshot_is_on_two_hosts_before_a_query_shows_its_number(up):
    """Compaction's entries are acknowledged to nobody. If one were shown and then lost, a load would get its number."""
    cluster = up("--workers 3 --layout fixed")
    cluster.load("t", ids(0, 1000), "--shard-key id")
    over, shown, early = threading.Event(), set(), []

    def watch():
        while not over.is_set():
            began = time.monotonic()
            version = next(cluster.updates("SELECT COUNT(*) FROM t WHERE id % 7 <> 9"))["snapshot"]
            is_prompt = time.monotonic() - began < 0.4  # No query waits longer for the witnesses.
            if is_prompt and sum(newest(mirror(cluster, name)) >= version for name in WORKERS) < 2:
                early.append(version)
            shown.add(version)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        for load in range(1, 31):
            cluster.load("t", ids(1000 * load, 1000 * load + 1000))
    finally:
        over.set()
        watcher.join()
    assert len(shown) > 10 and not early


@pytest.mark.apart
@pytest.mark.parametrize("damaged", ["entries", "end"])
def test_K01_no_one_damaged_member_of_the_catalog_is_believed(up, damaged):
    """The file of each member in turn is changed under it, and changed back: in its records, or in where its log ends."""
    cluster = up("--workers 3 --coordinators 2 --catalog etcd")
    cluster.load("t", ids(0, 1000))
    for turn, member in enumerate(name for name in cluster.nodes if name.startswith("catalog")):
        cluster.sql(f"CREATE TABLE marked_{turn} (id BIGINT)")
        end = b"%020d" % next(cluster.updates("SELECT COUNT(*) FROM t"))["snapshot"]
        sound, broken = (b"marked_", b"marred_") if damaged == "entries" else (b"*\x14" + end, b"*\x14" + b"%020d" % 1)
        stored = data_dir(cluster, member) / "etcd/member/snap/db"
        eventually(lambda: all(mark in stored.read_bytes() for mark in (b"marked_%d" % turn, sound)))
        with stored.open("r+b", buffering=0) as file:
            places, content = [], file.read()
            while (at := content.find(sound, places[-1] + 1 if places else 0)) >= 0:
                places.append(at)
            assert places
            for at in places:
                file.seek(at)
                file.write(broken)
        # A coordinator that starts reads every record, and sends the last to the witnesses.
        cluster.kill("coordinator-1")
        cluster.manage("up")
        cluster.load("t", ids(1000 + turn, 1001 + turn))
        assert [count(cluster, url=url) for url in cluster.urls] == [1001 + turn] * 2
        cluster.kill(member)
        cluster.manage("up")


def test_a_mirror_that_rots_under_a_running_witness_is_made_again(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    entry = mirror(cluster, "worker-0") / "entries/2"
    sound = entry.read_bytes()
    entry.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))

    def is_mended():
        try:
            return entry.read_bytes() == sound and newest(mirror(cluster, "worker-0")) == newest(cluster.dir / "catalog")
        except FileNotFoundError:
            return False

    eventually(is_mended, 30)


def test_S36_many_small_saves_are_held_back_too_and_only_for_their_user(up):
    cluster = up("--workers 1")
    reader = cluster.issue("mallory")
    with pytest.raises(Refused, match="429"):
        for _ in range(400):
            cluster.http("PUT", "/v1/saved/mine", {"sql": "SELECT 1"}, reader)
    cluster.http("PUT", "/v1/saved/mine", {"sql": "SELECT 1"})


def test_up_starts_a_node_that_was_killed_and_has_yet_to_let_go_of_its_files(up):
    """The test holds its lock for a second, as its last threads would on a busy machine."""
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 1000))
    cluster.kill("coordinator-0")
    with open(cluster.dir / "run/coordinator-0.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        letting_go = threading.Timer(1, fcntl.flock, (lock, fcntl.LOCK_UN))
        letting_go.start()
        cluster.manage("up")
        letting_go.join()
    assert count(cluster) == 1000


def test_up_starts_a_node_that_was_asked_to_stop_and_has_yet_to(up):
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 1000))
    stopping = cluster.nodes["worker-0"]["pid"]
    cluster.pause("worker-0")
    eventually(lambda: "T (stopped)" in Path(f"/proc/{stopping}/status").read_text())
    os.kill(stopping, signal.SIGTERM)
    waking = threading.Timer(1, os.kill, (stopping, signal.SIGCONT))
    waking.start()
    cluster.manage("up")
    waking.join()
    assert cluster.nodes["worker-0"]["pid"] != stopping and count(cluster) == 1000


@pytest.mark.parametrize("file, at", [("snap/db", 0), ("wal/*.wal", 40)])
def test_a_catalog_that_was_down_starts_whichever_one_members_files_are_damaged(up, file, at):
    cluster = up("--workers 2 --catalog etcd")
    cluster.load("t", ids(0, 1000))
    for member in ["catalog-0", "catalog-1", "catalog-2"]:
        cluster.manage("down")
        with next(data_dir(cluster, member).glob(f"etcd/member/{file}")).open("r+b") as damaged:
            damaged.seek(at)
            damaged.write(b"\x55" * (1 if at else 16384))
        cluster.manage("up")
        assert count(cluster) == 1000


@pytest.mark.parametrize(
    "flags, fault", [("--copies 1", "kill"), ("--copies 1", "pause"), ("--hosts 1", "kill"), ("--catalog etcd", "pause")]
)
def test_a_restart_takes_down_no_cluster_that_serves_with_a_hung_member_or_without_a_second_copy(up, flags, fault):
    cluster = up(f"--workers 2 {flags}")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    getattr(cluster, fault)("catalog-2" if "etcd" in flags else "worker-1")
    restart = cluster.run("cluster", "restart", "--dir", cluster.dir, check=False, timeout=40)
    assert restart.returncode == 1 and "is back" not in restart.stderr
    assert eventually(lambda: count_or_none(cluster) == 0, 20)


def test_up_takes_no_node_for_stopping_because_an_earlier_process_said_so(up):
    cluster = up("--workers 1")
    cluster.manage("down")
    cluster.variables["BALLPARK_LOG"] = "warn"
    for _ in range(2):
        cluster.manage("up")


def forget_folder(folder):
    """Earlier releases did not write it."""
    described = json.loads((folder / "cluster.json").read_text())
    described.pop("dir", None)
    (folder / "cluster.json").write_text(json.dumps(described))


@pytest.mark.parametrize("original", ["in_place", "moved", "of_an_earlier_release"])
def test_a_copy_of_a_clusters_folder_leaves_the_original_alone(up, original):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    if original == "of_an_earlier_release":
        forget_folder(cluster.dir)
    trial = copy.copy(cluster)
    trial.dir = shutil.copytree(cluster.dir, cluster.folder / "trial")
    try:
        cluster.manage("up")
        if original == "moved":
            cluster.dir = cluster.dir.rename(cluster.folder / "elsewhere")
        with pytest.raises(AssertionError, match="is a copy of"):
            trial.manage("up")
        cluster.manage("down")
        if original == "of_an_earlier_release":
            described = json.loads((file := trial.dir / "cluster.json").read_text())
            file.write_text(json.dumps(described | {"dir": str(cluster.dir)}))
        trial.manage("up")
        trial.sql("DELETE FROM t WHERE id >= 10")
        cluster.manage("up")
        cluster.load("t", ids(1000, 1005))
        assert (count(cluster), count(trial)) == (1005, 10)
    finally:
        trial.manage("down")


def test_a_copy_of_a_clusters_folder_is_first_started_whole(up):
    """Its catalog would keep the original's address for a worker that was left out."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    cluster.dir = shutil.copytree(cluster.dir, cluster.folder / "trial")
    with pytest.raises(AssertionError, match="start all of it"):
        cluster.start("worker-0")
    # A start that fails does not count.
    folder = cluster.dir / "data/worker-1"
    aside = folder.rename(cluster.folder / "aside")
    folder.touch()
    with pytest.raises(AssertionError, match="worker-1 did not start"):
        cluster.manage("up")
    with pytest.raises(AssertionError, match="start all of it"):
        cluster.start("worker-0")
    folder.unlink()
    aside.rename(folder)
    cluster.manage("up")
    assert count(cluster) == 1000


@pytest.mark.parametrize("has_run", [False, True])
def test_a_copy_from_an_earlier_release_is_not_taken_back_to_the_day_that_it_was_made(up, has_run):
    """Such a release ran the copy on the original's data."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    forget_folder(cluster.dir)
    original, cluster.dir = cluster.dir, shutil.copytree(cluster.dir, cluster.folder / "trial")

    def say_that_it_is_in_place():
        described = json.loads((cluster.dir / "cluster.json").read_text())
        (cluster.dir / "cluster.json").write_text(json.dumps(described | {"dir": str(cluster.dir)}))

    if has_run:
        say_that_it_is_in_place()
        cluster.manage("up")
        cluster.load("t", ids(1000, 1005))
        cluster.manage("down")
        forget_folder(cluster.dir)
        with pytest.raises(AssertionError, match="its newest data is there"):
            cluster.manage("up")
        say_that_it_is_in_place()
    cluster.manage("up")
    assert data_dir(cluster, "worker-0").is_relative_to(original) == has_run
    assert count(cluster) == (1005 if has_run else 1000)


@pytest.mark.parametrize("catalog, made_by", [("embedded", "an_earlier_one"), ("etcd", "this_release")])
def test_a_cluster_whose_folder_is_moved_has_its_data(up, catalog, made_by):
    cluster = up(f"--workers 2 --catalog {catalog}")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    if made_by == "an_earlier_one":
        forget_folder(cluster.dir)
    former, cluster.dir = cluster.dir, cluster.dir.rename(cluster.folder / "elsewhere")
    cluster.manage("up")
    assert not former.exists() and count(cluster) == 1000


def test_an_earlier_releases_cluster_that_is_moved_out_of_a_folder_has_its_data(up):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    forget_folder(cluster.dir)
    former, cluster.dir = cluster.dir, cluster.dir.rename(cluster.folder / "elsewhere")
    former.mkdir()
    cluster.manage("up")
    assert not list(former.iterdir()) and count(cluster) == 1000


@contextlib.contextmanager
def thief(cluster, *flags):
    """A coordinator on a worker's mirror and credentials. The rest of what it needs is the thief's own. Yields how to ask it."""
    stolen = cluster.folder / "stolen"
    token = json.loads(cluster.run("credentials", "--dir", stolen).stdout)["admin"]
    shutil.copytree(mirror(cluster, "worker-0"), stolen / "data/catalog")
    for file in CREDENTIALS:
        shutil.copy(cluster.dir / "credentials" / file, stolen)
    with reserved_port() as port:
        own = f"--name=thief --data-dir={stolen}/data --credentials={stolen} --listen=127.0.0.1:0 --clients=127.0.0.1:{port}"
        with subprocess.Popen([BINARY, "coordinator", *own.split(), *flags], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.read(1)
                yield {"url": f"http://127.0.0.1:{port}", "token": token}
            finally:
                process.kill()


def test_a_workers_files_are_not_enough_to_be_a_coordinator(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    with thief(cluster, "--trust-catalog") as asking:
        assert count_or_none(cluster, seconds=5, **asking) is None
    assert count(cluster) == 1000


def test_a_worker_cannot_change_the_catalog_by_way_of_its_mirror(up):
    cluster = up("--workers 3 --layout fixed")
    cluster.load("t", ids(0, 1000))
    for name in WORKERS:
        cluster.kill(name)
    with thief(cluster, "--trust-catalog") as asking:
        assert cluster.failure("DROP TABLE t", **asking)["code"] == "outcome_unknown"
    shutil.copytree(cluster.folder / "stolen/data/catalog", mirror(cluster, "worker-0"), dirs_exist_ok=True)
    cluster.start("worker-0")
    assert [table["name"] for table in status(cluster)["tables"]] == ["t"]
    eventually(lambda: "forged_mirror" in cluster.log("worker-0") or "has signed" in cluster.log("worker-0"))


def test_credentials_from_before_the_roles_serve_or_say_what_to_add(up):
    """They have one authority in each file. A worker on another machine has only the first."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    keys, alone, end = cluster.dir / "credentials", cluster.folder / "alone", "-----END CERTIFICATE-----\n"
    (keys / "authority.pem").write_text((keys / "authority.pem").read_text().split(end)[0] + end)
    cluster.manage("up")
    assert count(cluster) == 1000

    alone.mkdir()
    for file in CREDENTIALS:
        shutil.copy(keys / file, alone)
    flags = f"--name=far --host=far --data-dir={alone}/data --credentials={alone} --listen=127.0.0.1:0"
    worker = ["worker", *flags.split(), f"--join=127.0.0.1:{cluster.nodes['coordinator-0']['port']}"]
    assert "append to it the file catalog/authority.pem" in cluster.run(*worker, check=False, timeout=20).stderr
    with (alone / "authority.pem").open("a") as authorities:
        authorities.write((keys / "catalog/authority.pem").read_text())
    with subprocess.Popen([BINARY, *worker], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.read(1)
        finally:
            process.kill()


def photograph(cluster, names, keep=shutil.copy2):
    """Copies the embedded catalog and these nodes' folders, of a cluster that is down. Returns a function that puts them back."""
    folders = [cluster.dir / "catalog", *(data_dir(cluster, name) for name in names)]
    for folder in folders:
        shutil.copytree(folder, cluster.folder / f"old-{folder.name}", copy_function=keep)

    def put_back():
        for folder in folders:
            shutil.rmtree(folder)
            (cluster.folder / f"old-{folder.name}").rename(folder)

    return put_back


@pytest.mark.parametrize("remembers", ["the_coordinator", "another_coordinator", "other_workers"])
def test_D14_any_node_that_was_told_of_a_load_keeps_a_rolled_back_witness_from_vouching(up, remembers):
    cluster = up("--workers 4 --copies 2 --coordinators 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    workers = [*WORKERS, "worker-3"]
    put_back = photograph(cluster, cluster.nodes)
    cluster.manage("up")
    cluster.run("load", "t", parquet(cluster, "next.parquet", ids(1000, 1005)), env={"BALLPARK_URL": cluster.urls[0]})
    cluster.manage("down")
    # Which workers are witnesses depends on the order in which they started.
    *others, rolled_back, lost = sorted(workers, key=lambda name: newest(mirror(cluster, name)))
    spared = {"the_coordinator": ["coordinator-0"], "another_coordinator": ["coordinator-1"], "other_workers": others}
    for name in cluster.nodes:
        now, old = data_dir(cluster, name), cluster.folder / f"old-{name}"
        # No segment is lost, so that the answer can be had in the end.
        kept = ["segments", *["catalog-marks"] * (name in [lost, *spared[remembers]]), *["catalog"] * (name == lost)]
        for file in (file for file in kept if (now / file).exists()):
            shutil.rmtree(old / file, ignore_errors=True)
            (now / file).replace(old / file)
    put_back()
    for name in ["coordinator-1"] * (remembers == "another_coordinator") + ["coordinator-0", rolled_back, *others]:
        cluster.start(name)
    eventually(lambda: listens(cluster))
    with pytest.raises(Refused, match=f"lacks changes that were acknowledged.*start {lost}"):
        count(cluster)
    cluster.start(lost)
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


def test_D14_a_load_that_every_witness_has_forgotten_is_given_up_only_on_the_operators_word(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    put_back = photograph(cluster, WORKERS)
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    for name in cluster.nodes:
        cluster.start(name)
    eventually(lambda: listens(cluster))
    with pytest.raises(Refused, match="lacks changes that were acknowledged.*--trust-catalog"):
        count(cluster)
    for flags in (["--trust-catalog"], []):
        cluster.manage("down")
        change_node(cluster, "coordinator-0", flags=flags)
        cluster.manage("up")
        assert count(cluster) == 1000


def test_D13_a_coordinator_that_could_not_be_told_of_a_load_hears_of_it_from_the_workers(up):
    """No node reaches the second coordinator. Between two of its reads, a row is acknowledged and the catalog put back."""
    cluster = up("--workers 3 --coordinators 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    cluster.kill("coordinator-1")
    change_node(cluster, "coordinator-1", port=0, flags=["--layout=fixed", "--advertise=127.0.0.1:1"])
    cluster.manage("up")
    put_back = keep_catalog(cluster)
    assert count(cluster, url=cluster.urls[1]) == 1000
    cluster.pause("coordinator-1")
    cluster.sql("INSERT INTO t VALUES (1000, 0)")
    cluster.pause("coordinator-0")
    put_back()
    cluster.resume("coordinator-1")
    assert count_or_none(cluster, url=cluster.urls[1]) in (1001, None)
    assert eventually(lambda: count_or_none(cluster, url=cluster.urls[1]), 30) == 1001


@pytest.mark.apart
@pytest.mark.parametrize("keep", [shutil.copy2, os.link], ids=["files", "file_system"])
def test_a_load_is_not_missed_when_one_witness_is_rolled_back_with_the_catalog_and_the_other_is_down(up, keep):
    """Every disk that is up has the bytes that it would have had there been no load, and one host is down. The coordinator's own is
    rolled back too, and the third worker was down for the load. Links keep the files themselves, as a snapshot of the file system
    does."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    folders = [cluster.dir / "catalog", data_dir(cluster, "coordinator-0"), data_dir(cluster, "worker-0")]
    for folder in folders:
        shutil.copytree(folder, cluster.folder / f"old-{folder.name}", copy_function=keep)
    start_on_trust(cluster, "worker-0", "worker-1")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    for folder in folders:
        shutil.rmtree(folder)
        (cluster.folder / f"old-{folder.name}").rename(folder)
    for _ in range(2):
        cluster.manage("down")
        for name in ("coordinator-0", "worker-0", "worker-2"):
            cluster.start(name)
        with contextlib.suppress(AssertionError):
            eventually(lambda: count_or_none(cluster), 10)
        assert count_or_none(cluster) in (1005, None)
    cluster.start("worker-1")
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


def test_a_lost_catalog_is_not_made_again_on_the_word_of_one_worker_that_was_down_while_another_joined(up):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    sleep_through(cluster, "worker-0")
    cluster.manage("add")
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", *WORKERS[1:]):
        cluster.kill(name)
    cluster.resume("worker-0")
    shutil.rmtree(cluster.dir / "catalog")
    # The second time, the coordinator finds the catalog filled.
    for _ in range(2):
        shutil.rmtree(data_dir(cluster, "coordinator-0"))
        cluster.start("coordinator-0")
        eventually(lambda: listens(cluster))
        eventually(lambda: "until more workers answer" in cluster.log("coordinator-0").rsplit('"starting"', 1)[1], 20)
        assert count_or_none(cluster) is None
        cluster.kill("coordinator-0")
    cluster.manage("up")
    assert count(cluster) == 1005


@pytest.mark.apart
@pytest.mark.parametrize("keep", [shutil.copy2, os.link], ids=["files", "file_system"])
def test_D14_a_load_is_not_missed_when_the_catalog_is_rolled_back_to_before_a_witness_joined_and_both_witnesses_are_down(up, keep):
    """The one worker that is up was down for the joining, so all that is up looks like a restart without one host."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1000))
    cluster.manage("down")
    put_back = photograph(cluster, ["coordinator-0"], keep)
    start_on_trust(cluster, "worker-1")
    cluster.manage("add")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    put_back()
    for name in ("coordinator-0", "worker-0"):
        cluster.start(name)
    with contextlib.suppress(AssertionError):
        eventually(lambda: count_or_none(cluster), 10)
    assert count_or_none(cluster) in (1005, None)


def test_no_cluster_is_founded_unasked_while_every_disk_that_knows_of_the_old_one_is_down(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in ("coordinator-0", "worker-0"):
        destroy(cluster, name)
    for name in WORKERS[1:]:
        cluster.kill(name)
    shutil.rmtree(cluster.dir / "catalog")
    for name in ("coordinator-0", "worker-0"):
        cluster.start(name)
    with pytest.raises(AssertionError):
        eventually(lambda: listens(cluster) and status(cluster)["catalog_answers"], 30)


def test_D10_nor_is_a_catalog_from_before_the_first_worker_taken_for_a_new_one(up):
    cluster = up()
    cluster.load("t", ids(0, 1000))
    for name in ("coordinator-0", "worker-0"):
        destroy(cluster, name)
    for name in WORKERS[1:]:
        cluster.kill(name)
    for entry in (cluster.dir / "catalog/entries").iterdir():
        if entry.name not in ("1", "2"):
            entry.unlink()
    for name in ("coordinator-0", "worker-0"):
        cluster.start(name)
    time.sleep(5)
    eventually(lambda: listens(cluster))
    with pytest.raises(Refused, match="no_workers.*--new-cluster"):
        cluster.sql("SHOW TABLES")
    cluster.manage("up")
    assert count(cluster) == 1000


def test_D10_a_cluster_whose_first_start_failed_is_still_new(tmp_path):
    def manage(*words):
        return subprocess.run([BINARY, "cluster", *words, "--dir", tmp_path], capture_output=True, timeout=60).returncode

    try:
        assert manage("up", "--workers=1", "--coordinator-flag=--misspelt") != 0
        (tmp_path / "cluster.json").write_text((tmp_path / "cluster.json").read_text().replace("--misspelt", "--away-seconds=9"))
        assert manage("up") == 0
    finally:
        manage("down")


@pytest.mark.parametrize("loss", ["catalog", "machine", "rollback", "machine_of_a_long_tail"])
def test_a_snapshot_that_was_shown_while_the_witnesses_were_down_keeps_its_number(up, loss):
    """The coordinator remembers it, or a worker that was up does, or else the catalog skips some numbers after its loss."""
    cluster, sql = up(), "SELECT COUNT(*) FROM t WHERE id % 7 <> 9"
    cluster.load("t", ids(0, 1000))
    put_back, is_long = keep_catalog(cluster), loss == "machine_of_a_long_tail"
    for name in WORKERS[is_long:]:
        cluster.kill(name)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(cluster.last, ["CREATE OR REPLACE VIEW v AS SELECT * FROM t"] * (84 if is_long else 12)))
    shown = next(cluster.updates(sql))["snapshot"]
    cluster.kill("coordinator-0")
    if loss.startswith("machine"):
        shutil.rmtree(data_dir(cluster, "coordinator-0"))
    put_back() if loss == "rollback" else shutil.rmtree(cluster.dir / "catalog")
    cluster.manage("up")
    cluster.load("t", ids(1000, 1005))
    assert cluster.last(sql)["snapshot"] > shown


@pytest.mark.apart
def test_a_postgres_client_hears_at_once_that_the_catalog_is_out_of_reach(up):
    cluster = up("--workers 2 --catalog etcd")
    cluster.load("t", ids(0, 1000))
    port = urlsplit(cluster.urls[0]).port
    with psycopg.connect(host="127.0.0.1", port=port, user="any", password=cluster.token, autocommit=True) as db:
        for name in cluster.nodes:
            if name.startswith("catalog"):
                cluster.pause(name)
        with within(1.5):
            with pytest.raises(psycopg.Error):
                db.execute("SELECT COUNT(*) FROM t")


@pytest.mark.apart
@pytest.mark.parametrize("dead, paused", [(WORKERS[:2], []), (WORKERS[:1], WORKERS[1:])], ids=["too_few", "witnesses"])
def test_a_coordinator_that_has_lapsed_has_a_first_line_or_a_refusal_in_time(up, dead, paused):
    """With one worker dead it makes up for the lapse in a second, and by then the witnesses of a new snapshot are paused.
    A busy machine only adds to the wait, so the shortest of a few is judged."""
    waits = []
    while len(waits) < 4 and min(waits, default=1.5) >= 1.5:
        cluster = up("--workers 3 --coordinators 2 --layout fixed")
        cluster.load("t", ids(0, 1000))
        cluster.pause("coordinator-0")
        cluster.sql("CREATE VIEW v AS SELECT 1", url=cluster.urls[1])
        for name in ["coordinator-1", *dead]:
            cluster.kill(name)
        time.sleep(1.5)
        pausing = threading.Timer(0.8, lambda: [cluster.pause(name) for name in paused])
        cluster.resume("coordinator-0")
        began = time.monotonic()
        pausing.start()
        try:
            next(cluster.updates("SELECT COUNT(*) FROM t"))
        except Refused as refusal:
            assert "catalog_unavailable" in refusal.body
        waits.append(time.monotonic() - began)
        pausing.join()
        cluster.down()
    assert min(waits) < 1.5, waits


def call_in_another_protocol(cluster, port):
    """One request in HTTP/2, with a worker's key."""
    keys, tls = cluster.dir / "credentials", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # OpenSSL reads only the first version of PKCS #8.
    seed = base64.b64decode("".join((keys / "node.key").read_text().splitlines()[1:-1]))[16:48]
    key = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + seed).decode()
    (cluster.folder / "key").write_text(f"-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n")
    tls.load_verify_locations(keys / "authority.pem"), tls.load_cert_chain(keys / "node.pem", cluster.folder / "key")
    tls.set_alpn_protocols(["h2"])
    fields = {":method": "POST", ":scheme": "http", ":authority": "a", ":path": "/ballpark.Node/announce", "ballpark-protocol": "9"}
    headers = b"".join(bytes([0, len(name), *name.encode(), len(value), *value.encode()]) for name, value in fields.items())
    settings, request = struct.pack("!IBI", 4, 0, 0), struct.pack("!IBI", len(headers) << 8 | 1, 5, 1) + headers
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=30), server_hostname="ballpark") as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings + request)
        frames = link.makefile("rb")
        while (head := frames.read(9))[3] != 1:
            frames.read(int.from_bytes(head[:3]))


def test_a_coordinator_whose_workers_are_of_another_release_names_the_protocol(up):
    """Such workers cannot be called, but they call."""
    cluster = up("--workers 2 --coordinators 2")
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-0"), cluster.kill("worker-1"), cluster.kill("coordinator-1"), cluster.pause("coordinator-0")
    time.sleep(1.5)
    cluster.resume("coordinator-0")

    def names_it():
        call_in_another_protocol(cluster, cluster.nodes["coordinator-0"]["port"])
        with pytest.raises(Refused, match="catalog_unavailable") as refusal:
            count(cluster)
        return 'asked in version "9"' in json.loads(refusal.value.body)["error"]["message"]

    eventually(names_it, 30)
    assert "another release" in cluster.log("coordinator-0")


@pytest.mark.apart
def test_H25_members_that_answer_and_have_no_leader_do_not_keep_a_client_in_silence(cut, up):  # noqa: F811
    cluster = up("--workers 2 --catalog etcd")
    cluster.load("t", ids(0, 1000))
    peers = ", ".join(str(node["port"] + 1) for node in cluster.nodes.values() if node["role"] == "catalog")
    drops = f"tcp dport {{ {peers} }} drop; tcp sport {{ {peers} }} drop;"
    rules = f"table inet t {{ chain cuts {{ type filter hook input priority 0; {drops} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    with within(2):
        with pytest.raises(Refused, match="catalog_unavailable"):
            count(cluster)


def test_a_coordinator_that_stops_waits_for_its_upkeep(up):
    """A thread that outlived the runtime would panic at its next timer. This one is held still, as a busy machine might."""
    cluster, ptrace = up("--workers 1"), ctypes.CDLL(None).ptrace
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    pid = cluster.nodes["coordinator-0"]["pid"]
    eventually(lambda: "leading upkeep" in cluster.log("coordinator-0"))
    # The threads that it has started bear its name.
    upkeep = min(
        (int(task.joinpath("stat").read_text().split()[21]), int(task.name))
        for task in Path(f"/proc/{pid}/task").iterdir()
        if name_of(task) == "upkeep"
    )[1]
    assert ptrace(seize, upkeep, None, None) == 0 and ptrace(interrupt, upkeep, None, None) == 0
    os.waitpid(upkeep, any_thread)
    try:
        os.kill(pid, signal.SIGINT)
        time.sleep(4)
        assert cluster.alive("coordinator-0")
    finally:
        if ptrace(detach, upkeep, None, None) != 0:
            os.waitpid(upkeep, any_thread)
    eventually(lambda: not cluster.alive("coordinator-0"))
    assert "panicked" not in cluster.log("coordinator-0")


def name_of(task):
    with contextlib.suppress(OSError):
        return (task / "comm").read_text().strip()


def test_a_mirror_with_a_change_that_was_never_acknowledged_stops_a_rolled_back_cluster_until_it_is_trusted(up):
    """That mirror could as well hold an acknowledged load: see journal/bugs/a-fork-by-an-unacknowledged-change.md."""
    cluster = up()
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    before = newest(mirror(cluster, "worker-0"))
    for name in WORKERS[1:]:
        cluster.pause(name)
    with ThreadPoolExecutor() as pool:
        unsafe = pool.submit(cluster.sql, "CREATE TABLE unsafe (id BIGINT)")
        eventually(lambda: newest(mirror(cluster, "worker-0")) > before)
        for name in ["coordinator-0", *WORKERS]:
            cluster.kill(name)
        assert unsafe.exception()
    put_back()
    start_on_trust(cluster, *WORKERS[1:])
    assert count(cluster) == 1000
    cluster.load("t", ids(1000, 1005))

    with contextlib.suppress(AssertionError):
        cluster.start("worker-0")
    eventually(lambda: "catalog_forked" in cluster.log("coordinator-0") or count_or_none(cluster) is None)
    with pytest.raises(Refused, match="catalog_forked"):
        count(cluster)
    cluster.kill("coordinator-0")
    change_node(cluster, "coordinator-0", flags=["--trust-catalog"])
    cluster.manage("up")
    assert count(cluster) == 1005


def test_after_new_credentials_a_catalog_that_stopped_at_any_checkpoint_can_catch_up(up):
    """The checkpoint is all that is left of the catalog, as if it had been lost, and its first catching up broken off."""
    cluster = up("--workers 2 --coordinator-flag=--history-seconds=6")
    cluster.load("t", ids(0, 1000))

    def checkpoints():
        cluster.sql("CREATE OR REPLACE VIEW v AS SELECT 1")
        return {file.name for file in (cluster.dir / "catalog/checkpoints").iterdir() if file.name.isdigit()}

    eventually(checkpoints)
    cluster.manage("down")
    cluster.run("credentials", "--dir", cluster.folder / "new")
    (cluster.folder / "new/tokens").unlink()
    shutil.copytree(cluster.folder / "new", cluster.dir / "credentials", dirs_exist_ok=True)
    earlier = set(os.listdir(cluster.dir / "catalog/checkpoints"))
    cluster.manage("up")
    eventually(lambda: checkpoints() - earlier)
    cluster.manage("down")
    shutil.rmtree(cluster.dir / "catalog/entries")
    for name in cluster.nodes:
        cluster.start(name)
    assert eventually(lambda: count_or_none(cluster), 20) == 1000
