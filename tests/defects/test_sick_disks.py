"""Changes, queries and repair beside a disk or a link that is at fault. The faults are those of sickness.c."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Refused, eventually


@pytest.fixture
def faulty(up, tmp_path):
    """Like `up`. The cluster's `harm(node, fault)` begins a fault, and `mend()` ends them all."""
    faults, library = tmp_path / "faults", tmp_path / "faults.so"
    faults.mkdir()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-w", "-o", library, Path(__file__).with_name("sickness.c"), "-ldl"], check=True
    )

    def mend():
        for file in faults.iterdir():
            file.unlink()

    def start(flags, **variables):
        cluster = up(flags, LD_PRELOAD=str(library), FAULTS=str(faults), **variables)
        cluster.harm = lambda node, fault: (faults / f"{node}.{fault}").touch()
        cluster.mend = mend
        return cluster

    yield start
    mend()


def ids(start, end):
    return f"SELECT range AS id, range % 100 AS kind FROM range({start}, {end})"


def status(cluster):
    return json.load(cluster.http("GET", "/v1/status"))


def folder(cluster, name):
    return Path(cluster.nodes[name]["data_dir"])


def workers(cluster):
    return [name for name, node in cluster.nodes.items() if node["role"] == "worker"]


def segments(cluster, name):
    return {file.name for file in folder(cluster, name).glob("segments/*.segment")}


def witnesses(cluster):
    """The workers whose mirrors go furthest."""
    ends = {
        name: [int(it.name) for it in folder(cluster, name).glob("catalog/entries/*") if it.name.isdigit()]
        for name in workers(cluster)
    }
    newest = max(max(its, default=0) for its in ends.values())
    return [name for name, its in ends.items() if newest in its]


def bystander(cluster):
    """A worker that is no witness, if there is one."""
    return min(workers(cluster), key=witnesses(cluster).__contains__)


def disk_faults(cluster):
    now = status(cluster)
    return {node["name"] for node in now["workers"] + now["coordinators"] if node.get("disk_fault")}


def all_have_copies(cluster, every, copies, without):
    held = [segments(cluster, name) for name in workers(cluster) if name != without]
    return all(sum(it in its for its in held) >= copies for it in every)


def test_changes_go_on_beside_a_witness_whose_disk_is_read_only(faulty):
    cluster = faulty("--workers 3")
    cluster.load("t", ids(0, 1000))
    cluster.harm("worker-0", "read_only")
    cluster.both("INSERT INTO t VALUES (1000, 0)")
    cluster.sql("CREATE TABLE u (id BIGINT)")
    cluster.check("SELECT COUNT(*) FROM t")
    eventually(lambda: disk_faults(cluster) == {"worker-0"})
    eventually(lambda: "the disk of worker-0 cannot be written" in cluster.run("status").stdout)
    cluster.mend()
    eventually(lambda: not disk_faults(cluster))


@pytest.mark.parametrize("copies", [2, 3])
def test_changes_go_on_beside_a_witness_that_lags_and_it_catches_up(faulty, copies):
    cluster = faulty(f"--workers 3 --copies {copies}")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.harm(ill := witnesses(cluster)[0], "hanging")
    for n in range(5):
        cluster.sql(f"CREATE TABLE t{n} (id BIGINT)", seconds=30)
        assert ill not in witnesses(cluster)
    cluster.mend()
    eventually(lambda: ill in witnesses(cluster))


def test_no_change_is_acknowledged_while_a_quorum_of_witnesses_lags(faulty):
    cluster = faulty("--workers 3")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.harm("worker-0", "hanging")
    cluster.harm("worker-1", "hanging")
    with ThreadPoolExecutor() as pool:
        change = pool.submit(cluster.sql, "CREATE TABLE u (id BIGINT)")
        eventually(lambda: cluster.log("coordinator-0").count("a witness lags behind") >= 2)
        time.sleep(1)
        assert not change.done()
        cluster.mend()
        change.result()


def test_lost_copies_are_made_again_when_the_next_host_cannot_write(faulty):
    cluster = faulty("--workers 5 --layout fixed --coordinator-flag=--away-seconds=3")
    cluster.load("t", ids(0, 400_000), "--shard-key id")
    every = set().union(*(segments(cluster, name) for name in workers(cluster)))
    cluster.harm("worker-1", "read_only")
    cluster.kill("worker-0")
    eventually(lambda: all_have_copies(cluster, every, 3, without="worker-0"))


@pytest.mark.parametrize("fault", ["unreadable", "read_only"])
def test_copies_that_cannot_be_read_are_made_again(faulty, fault):
    cluster = faulty("--workers 4 --copies 2 --layout fixed")
    cluster.load("t", ids(0, 400_000), "--shard-key id")
    every = set().union(*(segments(cluster, name) for name in workers(cluster)))
    cluster.kill("worker-0")
    cluster.start("worker-0")
    eventually(lambda: all(worker["up"] for worker in status(cluster)["workers"]))
    cluster.harm("worker-0", fault)
    if fault == "read_only":
        for file in folder(cluster, "worker-0").glob("segments/*.segment"):
            file.write_bytes(bytes(file.stat().st_size))

    def is_mended():
        cluster.check("SELECT COUNT(*), SUM(id % 7) FROM t", without=["estimates"])
        return all_have_copies(cluster, every, 2, without="worker-0")

    eventually(is_mended)
    eventually(lambda: status(cluster)["workers"][0]["segments"] == 0)
    cluster.kill("worker-1")
    cluster.check("SELECT COUNT(*), SUM(id % 7) FROM t")


def test_repair_records_copies_as_it_checks_them(faulty):
    """One commit at the end of a long pass would be refused whenever a sweep had come between."""
    cluster = faulty("--workers 2 --copies 2 --partitions 256 --layout fixed")
    cluster.load("t", ids(0, 300_000), "--shard-key id --time-column id")
    disk, unmounted = folder(cluster, "worker-1"), cluster.folder / "unmounted"
    cluster.manage("stop", "worker-1")
    disk.rename(unmounted)
    cluster.harm("worker-1", "slow")
    cluster.start("worker-1")
    eventually(lambda: status(cluster)["workers"][1]["segments"] < 100)
    cluster.kill("worker-1")
    shutil.rmtree(disk)
    unmounted.rename(disk)
    cluster.start("worker-1")
    counts = set()

    def is_whole():
        (table,) = (it for it in status(cluster)["tables"] if it["name"] == "t")
        counts.add(table["short_of_copies"])
        return table["short_of_copies"] == 0

    eventually(is_whole, 120)
    assert any(0 < count < 150 for count in counts), counts


def test_loads_go_on_beside_a_worker_that_is_cut_off_from_the_other_workers(faulty):
    cluster = faulty("--workers 4")
    for other in workers(cluster)[1:]:
        cluster.harm("worker-0", f"cut-{cluster.nodes[other]['port']}")
        cluster.harm(other, f"cut-{cluster.nodes['worker-0']['port']}")
    file = cluster.folder / "rows.parquet"
    cluster.duckdb.execute(f"COPY ({ids(0, 1_000_000)}) TO '{file}'")
    loaded = cluster.run("load", "t", file, "--shard-key", "id", check=False, timeout=110)
    assert loaded.returncode == 0, loaded.stderr


def test_a_projection_is_built_beside_a_worker_whose_disk_hangs(faulty):
    cluster = faulty("--workers 4")
    cluster.load("t", ids(0, 1_000_000), "--shard-key id")
    cluster.load("d", "SELECT range AS kind, range::VARCHAR AS name FROM range(100)")
    cluster.harm(bystander(cluster), "frozen")
    cluster.sql("CREATE PROJECTION p AS SELECT t.id, d.name FROM t LEFT JOIN d ON d.kind = t.kind")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current", 120)


def test_a_projection_seeks_its_partners_past_a_worker_whose_reads_hang(faulty):
    cluster = faulty("--workers 4 --layout fixed")
    cluster.load("t", ids(0, 600_000), "--shard-key id")
    cluster.load("d", "SELECT range AS id, range % 7 AS m FROM range(600000)", "--shard-key id")
    cluster.kill("worker-0")
    cluster.harm("worker-0", "stalled")
    cluster.start("worker-0")
    cluster.sql("CREATE PROJECTION p AS SELECT t.kind, d.m FROM t LEFT JOIN d ON d.id = t.id")
    eventually(lambda: cluster.sql("SHOW PROJECTIONS")[0][1] == "current", 120)


def test_a_query_that_spills_passes_over_a_worker_whose_disk_is_read_only(faulty):
    cluster = faulty("--workers 4 --layout fixed --worker-flag=--exact-memory=64")
    rows = "SELECT range AS id, hash(range) % 1000 AS k, md5(range::VARCHAR) AS s FROM range(3000000)"
    cluster.load("t", rows, "--shard-key id")
    cluster.harm(bystander(cluster), "read_only")
    cluster.check("SELECT MAX(r) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY k ORDER BY s) AS r FROM t)", seconds=300)


def test_an_exact_only_query_passes_over_a_worker_whose_disk_hangs(faulty):
    cluster = faulty("--workers 4 --layout fixed")
    cluster.load("t", ids(0, 1_000_000), "--shard-key id")
    cluster.kill("worker-0")
    cluster.harm("worker-0", "stalled")
    cluster.start("worker-0")
    eventually(lambda: all(worker["up"] for worker in status(cluster)["workers"]))
    cluster.check("SELECT COUNT(*), SUM(id % 7) FROM t", without=["estimates"], seconds=90)


def test_a_coordinator_whose_disk_hangs_sends_a_load_elsewhere(faulty):
    cluster = faulty("--workers 3 --coordinators 2")
    file = cluster.load("t", ids(0, 1000))
    cluster.harm("coordinator-0", "frozen")
    for _ in range(12):
        cluster.run("load", "t", file, timeout=90)
    assert cluster.sql("SELECT COUNT(*) FROM t", url=cluster.urls[1]) == [[13_000]]
    eventually(lambda: disk_faults(cluster) == {"coordinator-0"})
    with pytest.raises(Refused, match="disk"):
        cluster.http("GET", "/readyz")


def test_a_large_answer_ends_on_a_coordinator_whose_disk_is_read_only(faulty):
    cluster = faulty("--workers 3 --coordinators 2 --layout fixed")
    cluster.load("t", "SELECT range AS id, md5(range::VARCHAR) AS s FROM range(700000)", "--shard-key id")
    cluster.harm("coordinator-0", "read_only")
    assert cluster.last("SELECT * FROM t", seconds=60)["error"]["code"] == "disk_failed"


def test_a_trusted_catalog_waits_for_a_running_worker_that_is_slow_to_read_its_mirror(faulty):
    cluster = faulty("--workers 3 --coordinator-flag=--trust-catalog")
    cluster.load("t", ids(0, 1000))
    cluster.kill("worker-0")
    cluster.load("t", ids(1000, 1005))
    cluster.kill("coordinator-0")
    shutil.rmtree(cluster.dir / "catalog")
    cluster.harm("worker-1", "hanging")
    cluster.harm("worker-2", "hanging")
    cluster.start("worker-0")
    cluster.start("coordinator-0")
    eventually(lambda: "catches up" in cluster.log("coordinator-0"))
    time.sleep(3)
    cluster.mend()
    eventually(lambda: cluster.run("query", "SELECT 1 FROM t LIMIT 1", check=False).returncode == 0)
    cluster.check("SELECT COUNT(*) FROM t")


def test_a_backup_is_made_from_disks_that_take_no_writes(faulty):
    cluster = faulty("--workers 1 --partitions 1")
    cluster.load("t", ids(0, 1000))
    every = segments(cluster, "worker-0")
    cluster.harm("worker-0", "frozen")
    cluster.harm("coordinator-0", "frozen")
    eventually(lambda: disk_faults(cluster) == {"worker-0", "coordinator-0"}, 90)
    cluster.run("backup", cluster.folder / "backup", timeout=60)
    assert every <= {file.name for file in cluster.folder.glob("backup/segments/*")}
