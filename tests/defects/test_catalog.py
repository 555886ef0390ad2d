"""Catalogs that are old, empty or damaged, and the mirrors that they catch up from."""

import contextlib
import json
import shutil
import threading
import time

import pytest
from harness import Refused, eventually
from test_durability import count, count_or_none, data_dir, destroy, ids, keep_catalog, parquet, status

WORKERS = ["worker-0", "worker-1", "worker-2"]
SHORT_HISTORY = "--coordinator-flag=--history-seconds=1"


def newest(folder):
    """The last version in a catalog's or a mirror's folder."""
    return max((int(file.name) for file in folder.glob("*/*") if file.name.isdigit()), default=0)


def mirror(cluster, name):
    return data_dir(cluster, name) / "catalog"


def listens(cluster):
    with contextlib.suppress(OSError):
        return cluster.http("GET", "/healthz")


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
        with pytest.raises(Refused, match="outcome_unknown"):
            cluster.sql("DROP TABLE IF EXISTS t")
    with pytest.raises(Refused, match="outcome_unknown"):
        cluster.http("PUT", "/v1/saved/mine", {"sql": "SELECT 1"})
    cluster.start("worker-1")
    assert eventually(lambda: cluster.run("query", "DROP TABLE IF EXISTS t", check=False).returncode == 0)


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
        with pytest.raises(Refused, match="outcome_unknown"):
            cluster.sql(f"CREATE TABLE unsafe_{table} (id BIGINT)", url=cluster.urls[1])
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
    with pytest.raises(Refused, match="outcome_unknown"):
        cluster.sql("CREATE TABLE unsafe (id BIGINT)")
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


@pytest.mark.parametrize("damaged", ["entries", "end"])
def test_K01_no_one_damaged_member_of_the_catalog_is_believed(up, damaged):
    """The file of each member in turn is changed under it, and changed back: in its records, or in where its log ends."""
    cluster = up("--workers 3 --coordinators 2 --catalog etcd")
    cluster.load("t", ids(0, 1000))
    for turn, member in enumerate(name for name in cluster.nodes if name.startswith("catalog")):
        cluster.sql(f"CREATE TABLE marked_{turn} (id BIGINT)")
        time.sleep(1)  # For etcd to write it to the file.
        end = b"%020d" % next(cluster.updates("SELECT COUNT(*) FROM t"))["snapshot"]
        sound, broken = (b"marked_", b"marred_") if damaged == "entries" else (b"*\x14" + end, b"*\x14" + b"%020d" % 1)
        with (data_dir(cluster, member) / "etcd/member/snap/db").open("r+b", buffering=0) as file:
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
