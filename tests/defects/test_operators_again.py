"""Restores, upgrades, zones and retirements, where they meet ids, corrections and sick disks.

Each test has a control, which leaves out one step and passes. To write mistakes-18/ again, run this file with
PYTHONPATH=python, and with BALLPARK_BINARY set to the release 9b80bfc7.
"""

import contextlib
import itertools
import json
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, eventually
from test_catalog import change_node, sleep_through
from test_cold_starts import snapshot, verdict
from test_durability import count_or_none, ids
from test_full_catalog import alone, fill, small_disk
from test_replaced_coordinator import replacement
from test_sick_disks import disk_faults, faulty  # noqa: F401
from test_upgrade import FLAGS, FOLDERS, upgrade
from test_upkeep_and_restores import (
    comes_about,
    count,
    load_days,
    lose_disks,
    status,
    table_status,
    zones_of,
)
from upgrade_samples import KEEP_VERSIONS, clock

EARLIER = Path(__file__).with_name("mistakes-18")
BRIEF_HISTORY = f"--coordinator-flag=--history-seconds=4 {KEEP_VERSIONS}"
DAYS = "SELECT range AS id, DATE '2020-01-01' + CAST(range % 30 AS INTEGER) AS day FROM range(300000)"


def fails(reason, **options):
    return [False, pytest.param(True, marks=pytest.mark.xfail(reason=reason, **options))]


@pytest.mark.parametrize(
    "statement", ["CREATE OR REPLACE TABLE t AS SELECT 2 AS id", "ALTER TABLE t ADD COLUMN n BIGINT"]
)
@pytest.mark.parametrize("has_run", [False, True])
def test_KI01_a_job_can_be_run_again_on_a_table_from_before_it(up, tmp_path, statement, has_run):
    cluster = up(FLAGS)
    cluster.both("CREATE TABLE t AS SELECT 1 AS id")
    cluster.run("backup", tmp_path / "backup")
    if has_run:
        cluster.sql(statement, statement_id="tuesday")
    cluster.sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup", "t")

    cluster.sql(statement, statement_id="tuesday")
    cluster.duckdb.execute(statement)
    cluster.check("SELECT * FROM t")


def lost_rows(cluster):
    return sum(segment["rows"] for segment in json.loads(cluster.run("lost", "--json").stdout))


@pytest.mark.parametrize("in_the_outage", [False, True])
def test_KI02_rows_that_a_delete_left_alone_outlive_either_zone(up, in_the_outage):
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    cluster.load("t", DAYS)
    stopped, lost = zones_of(cluster)
    for worker in stopped if in_the_outage else []:
        cluster.kill(worker)
    cluster.sql("DELETE FROM t WHERE id % 10 < 7")
    lose_disks(cluster, *lost)
    cluster.manage("up")

    # A deletion that was made in the outage may be lost, but no other row.
    damaged = json.loads(cluster.run("lost", "--json").stdout)
    assert [segment["rows"] for segment in damaged if segment["lost_deletions"] is None] == []


@pytest.mark.slow
@pytest.mark.parametrize("in_the_outage", [False, True])
def test_KI02_so_do_rows_that_a_retention_keeps(up, in_the_outage):
    """Nothing expires unless most hosts answer, so the zone that is stopped is the smaller."""
    cluster = up("--workers 5 --zones 2 --partitions 1 --layout fixed")
    cluster.load("t", DAYS, "--time-column day")
    lost, stopped = zones_of(cluster)
    for worker in stopped if in_the_outage else []:
        cluster.kill(worker)
    cluster.sql("ALTER TABLE t SET (retention = '5 days')")
    comes_about(lambda: count(cluster, "t") < 300000, 12)
    lose_disks(cluster, *lost)
    cluster.manage("up")
    assert lost_rows(cluster) == 0


@pytest.mark.parametrize("at_once", [False, True])
def test_KI03_a_restart_does_not_undo_a_retirement_that_is_under_way(up, at_once):
    cluster = up("--workers 5 --copies 2 --partitions 1")

    def states():
        return {worker["name"]: worker["retiring"] for worker in status(cluster)["workers"]}

    cluster.run("retire", "worker-4")
    if not at_once:
        eventually(lambda: "worker-4" not in states())
    cluster.manage("restart")
    assert states().get("worker-4", True)


def pass_over_a_change(cluster):
    for load_id, rows in [("first", "1,1\n2,1\n"), ("mistaken", "1,99\n"), ("later", "1,2\n")]:
        flags = ["--format=csv", "--primary-key=id", "--version-column=v", "--load-id", load_id]
        cluster.run("load", "t", "-", *flags, input=f"id,v\n{rows}")


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_KI04_an_undo_after_an_upgrade_loses_no_change_that_was_passed_over(up, is_upgraded):
    cluster = up(FLAGS)
    if is_upgraded:
        upgrade(cluster, EARLIER)
    else:
        pass_over_a_change(cluster)
    assert cluster.sql("SELECT v FROM t WHERE id = 1") == [[99]]
    undo = cluster.run("undo", "t", "mistaken", check=False)
    assert cluster.sql("SELECT v FROM t WHERE id = 1") == [[99 if undo.returncode else 2]]


@pytest.mark.slow
@pytest.mark.parametrize("is_stuck", [False, True])
def test_KI05_a_trusted_catalog_waits_for_a_running_worker_whose_disk_is_stuck(faulty, is_stuck):  # noqa: F811
    cluster = faulty("--workers 3")
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not table_status(cluster, "t")["short_of_copies"])
    sleep_through(cluster, "worker-0")
    put_back = snapshot(cluster, "coordinator-0")
    cluster.load("t", ids(1000, 1005))
    cluster.kill("worker-1")
    cluster.harm("worker-2", "frozen" if is_stuck else "read_only")
    eventually(lambda: "worker-2" in disk_faults(cluster))
    cluster.kill("coordinator-0")
    put_back()
    cluster.resume("worker-0")
    change_node(cluster, "coordinator-0", flags=["--trust-catalog"])
    cluster.start("coordinator-0")

    verdict(cluster, "only worker-2 may know")
    cluster.mend()
    assert eventually(lambda: count_or_none(cluster)) == 1005


@pytest.mark.parametrize("is_replaced", [False, True])
def test_KI06_a_backup_that_succeeds_has_every_acknowledged_row(up, tmp_path, is_replaced):
    cluster, place = up("--workers 2 --partitions 1"), tmp_path / "backup"
    cluster.sql("CREATE TABLE t (k BIGINT)")
    with contextlib.ExitStack() as stack:
        url = cluster.urls[0]
        if is_replaced:
            cluster.pause("coordinator-0")
            url, _ = stack.enter_context(replacement(cluster, "--listen"))
        cluster.sql("INSERT INTO t VALUES (1)", url=url)
        cluster.resume("coordinator-0")
        if cluster.run("backup", place, check=False).returncode == 0:
            tables = json.loads((place / "backup.json").read_text())["tables"]
            assert [table["rows"] for table in tables if table["name"] == "t"] == [1]


@pytest.mark.parametrize("has_a_new_column", [False, True])
def test_KI07_sync_does_not_double_a_copy_when_a_column_arrives(up, tmp_path, has_a_new_column):
    cluster, folder = up(FLAGS), tmp_path / "feed"
    folder.mkdir()
    (folder / "1.csv").write_text("id,a\n1,1\n2,2\n")
    cluster.run("sync", "t", folder, "--merge-schema")
    cluster.sql("CREATE OR REPLACE TABLE t AS SELECT * FROM t")
    (folder / "2.csv").write_text("id,a,b\n3,3,3\n" if has_a_new_column else "id,a\n3,3\n")
    cluster.run("sync", "t", folder, "--merge-schema", check=False)
    assert cluster.sql("SELECT COUNT(*) FROM t WHERE id < 3") == [[2]]


def expire_on_full_disks(folder, undated=0):
    """The history is the default, since a checkpoint would free a few pages of the mirrors, and so make room for a mask."""
    disks = [small_disk(Path(folder) / f"cluster/data/worker-{number}", "60m") for number in (0, 1)]
    cluster = Cluster(folder, "--workers 2 --partitions 1 --layout fixed")
    for first in (0, 10, 20):
        day = (
            f"CASE WHEN range + {first} >= {undated} THEN DATE '2020-01-01' + CAST({first} + range % 10 AS INTEGER) END"
        )
        cluster.load("t", f"SELECT range AS id, {day} AS day FROM range(300000)", "--time-column day")
    for disk in disks:
        fill(disk)
    cluster.sql("ALTER TABLE t SET (retention = '5 days')")
    # The file of the second load needs no mask, since all its rows are due.
    eventually(lambda: count(cluster, "t") <= 600000, seconds=20)


def expire_beside_an_undated_row(folder):
    expire_on_full_disks(folder, undated=1)


@pytest.mark.slow
@pytest.mark.parametrize("has_a_null", [False, True])
def test_KI08_a_retention_frees_a_full_disk_though_a_row_has_no_date(tmp_path, has_a_null):
    alone(expire_beside_an_undated_row if has_a_null else expire_on_full_disks, tmp_path)


def await_a_pass(cluster):
    """Of the retentions, which goes by the tables' names. The next is then five seconds away."""
    cluster.sql("DROP TABLE IF EXISTS z")
    load_days(cluster, "z", range(20))
    cluster.sql("ALTER TABLE z SET (retention = '10 days')")
    eventually(lambda: count(cluster, "z") < 20)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("before", "then", "flags", "rows"),
    [([1000, 1001, 1002, 1100], range(9, 1000, 30), [], 38), (range(5), range(100, 140), ["--replace"], 40)],
    ids=["older_rows", "beyond_a_gap"],
)
@pytest.mark.parametrize("at_once", [False, True])
def test_KI09_a_restore_deletes_no_rows_that_a_young_count_holds(up, tmp_path, before, then, flags, rows, at_once):
    cluster = up(FLAGS)
    load_days(cluster, "t", before)
    cluster.sql("ALTER TABLE t SET (retention = '30 days')")
    await_a_pass(cluster)
    load_days(cluster, "t", then, *flags)
    if not at_once:
        await_a_pass(cluster)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "t", "--as", "u")
    await_a_pass(cluster)
    assert (count(cluster, "t"), count(cluster, "u")) == (rows, rows)


@pytest.mark.parametrize("has_a_key", [False, True])
def test_KI10_a_table_with_no_shard_key_is_restored_with_none(up, tmp_path, has_a_key):
    cluster = up(FLAGS)
    cluster.sql("CREATE TABLE t AS SELECT true AS is_open, 1 AS id")
    if has_a_key:
        cluster.sql("ALTER TABLE t ADD PRIMARY KEY (is_open, id)")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "t", "--as", "u")
    assert cluster.sql("DESCRIBE u") == cluster.sql("DESCRIBE t")


@pytest.mark.parametrize("is_undropped", [False, True])
def test_KI11_rows_that_are_brought_back_in_an_outage_outlive_either_zone(up, is_undropped):
    """Only the rows of the load that was made during the outage may be lost."""
    cluster = up("--workers 6 --zones 2 --partitions 1 --layout fixed")
    for number in range(3):
        cluster.load("t", f"SELECT range + 100 * {number} AS id FROM range(100)")
    stopped, lost = zones_of(cluster)
    for worker in stopped:
        cluster.kill(worker)
    for statement in ["DROP TABLE t", "UNDROP TABLE t"] if is_undropped else []:
        cluster.sql(statement)
    cluster.load("t", "SELECT range + 1000 AS id FROM range(100)")
    comes_about(lambda: table_status(cluster, "t")["segments"] == 1, 8)
    lose_disks(cluster, *lost)
    cluster.manage("up")
    assert lost_rows(cluster) <= 100


@pytest.mark.parametrize("is_named", [False, True])
def test_KI12_a_drop_that_is_sent_again_spares_the_restored_table(up, tmp_path, is_named):
    old, new = up(FLAGS), up(FLAGS)

    def run_the_job(cluster):
        cluster.sql("DROP TABLE IF EXISTS t", statement_id="drop")
        cluster.sql("CREATE TABLE t AS SELECT 1 AS id", statement_id="create")

    run_the_job(old)
    old.sql("INSERT INTO t VALUES (2)")
    old.run("backup", tmp_path / "backup")
    new.run("restore", tmp_path / "backup", *["t"] * is_named)
    run_the_job(new)
    assert count(new, "t") == 2


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_KI13_a_witness_that_had_no_route_to_the_coordinator_does_not_vouch(faulty, is_cut_off):  # noqa: F811
    cluster = faulty("--workers 3")
    cluster.load("t", ids(0, 1000))
    cluster.kill("coordinator-0")
    if is_cut_off:
        for one, other in itertools.permutations(["coordinator-0", "worker-2"]):
            cluster.harm(one, f"cut-{cluster.nodes[other]['port']}")
    else:
        cluster.pause("worker-2")
    cluster.start("coordinator-0")
    eventually(lambda: count_or_none(cluster))
    put_back = snapshot(cluster, "coordinator-0", "worker-0")
    cluster.load("t", ids(1000, 1005))
    for name in ("coordinator-0", "worker-0", "worker-1"):
        cluster.kill(name)
    put_back()
    cluster.mend()
    cluster.resume("worker-2")
    for name in ("coordinator-0", "worker-0"):
        cluster.start(name)
    assert verdict(cluster, "start worker-1 with") is None


def feed(cluster, change):
    flags = ["--format=csv", "--primary-key=id", "--version-column=v", "--operation-column=op"]
    cluster.run("load", "keyed", "-", *flags, input=f"id,v,op\n{change}\n")


def load_once(cluster):
    cluster.run("load", "plain", "-", "--format=csv", "--load-id=once", input="id\n2\n")


def make_mistakes(cluster):
    """The table `before` has the version to go back to. All of it ends in a checkpoint."""
    feed(cluster, "1,1,u")
    feed(cluster, "2,5,d")
    cluster.sql("CREATE TABLE plain AS SELECT 1::BIGINT AS id")
    load_once(cluster)
    version = cluster.last("SELECT COUNT(*) FROM plain")["snapshot"]
    cluster.run("undo", "plain", "once")
    cluster.sql("UPDATE keyed SET v = 9")
    cluster.sql(f"CREATE TABLE before AS SELECT {version} AS version")
    version = cluster.last("SELECT COUNT(*) FROM before")["snapshot"]
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))


@pytest.mark.parametrize(
    ("table", "is_upgraded"),
    [
        ("keyed", False),
        ("keyed", True),
        ("plain", False),
        pytest.param(
            "plain", True, marks=pytest.mark.xfail(reason="KI14: the last release forgot an undone load's id")
        ),
    ],
)
def test_KI14_a_restore_after_an_upgrade_brings_back_deleted_keys_and_load_ids(up, table, is_upgraded):
    cluster = up(f"{FLAGS} {BRIEF_HISTORY}", **clock(1))
    if is_upgraded:
        upgrade(cluster, EARLIER)
    else:
        make_mistakes(cluster)
    [[version]] = cluster.sql("SELECT version FROM before")
    cluster.sql(f"RESTORE TABLE {table} TO VERSION AS OF {version}")
    if table == "keyed":
        feed(cluster, "2,4,u")
    else:
        load_once(cluster)
    assert cluster.sql(f"SELECT id FROM {table} ORDER BY id") == {"keyed": [[1]], "plain": [[1], [2]]}[table]


@pytest.mark.parametrize("has_failed", [False, True])
def test_KI15_a_restore_has_the_deleted_keys_of_its_own_version(up, tmp_path, has_failed):
    cluster, place = up(FLAGS), tmp_path / "backup"
    feed(cluster, "1,1,u")
    feed(cluster, "2,5,d")
    cluster.run("backup", place)
    first = json.loads((place / "backup.json").read_text())
    cluster.sql('DELETE FROM "keyed (deleted keys)"')
    cluster.run("backup", place)
    cluster.sql("DROP TABLE keyed")
    if has_failed:
        [segment] = next(table["segments"] for table in first["tables"] if table["name"] == "keyed")
        file = place / f"segments/{segment}.segment"
        aside = file.rename(tmp_path / "aside")
        assert cluster.run("restore", place, "keyed", "--version", first["snapshot"], check=False).returncode
        aside.rename(file)

    cluster.run("restore", place, "keyed", "--version", json.loads((place / "backup.json").read_text())["snapshot"])
    feed(cluster, "2,1,u")
    assert cluster.sql("SELECT id FROM keyed ORDER BY id") == [[1], [2]]


def write_fixture(scratch):
    cluster = Cluster(scratch, f"{FLAGS} {BRIEF_HISTORY}", **clock(0))
    make_mistakes(cluster)
    # From here on the history is kept, so that a load can still be undone after the upgrade.
    cluster.manage("down")
    flags = [flag for flag in cluster.nodes["coordinator-0"]["flags"] if "history-seconds" not in flag]
    change_node(cluster, "coordinator-0", flags=flags)
    cluster.manage("up")
    pass_over_a_change(cluster)
    cluster.down()
    shutil.rmtree(EARLIER, ignore_errors=True)
    for folder in FOLDERS:
        passing = shutil.ignore_patterns("*spare", "*.inodes", "history*", "clock", "tokens-seen")
        shutil.copytree(cluster.dir / folder, EARLIER / folder, ignore=passing)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_fixture(scratch)
