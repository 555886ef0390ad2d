"""A time, a name and a load's id each mean one thing, whatever the clocks said and whatever has been renamed or taken back."""

import json
import subprocess
import time

import pytest
from harness import eventually
from test_kept_and_restored import answer, files_of, restart, status
from test_versions import refusal, version

SKEWED_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = ((__typeof__(&clock_gettime))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("SKEW"));
    return outcome;
}
"""
DAYS = "SELECT DATE '2025-01-01' + i::INT AS day, DATE '1980-01-01' + i::INT AS born FROM range(100) t(i)"


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --partitions 2")


def skewed(folder, seconds):
    library = folder / "clock.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"]
    subprocess.run(command, input=SKEWED_CLOCK, text=True, check=True)
    return {"LD_PRELOAD": str(library), "SKEW": str(seconds)}


@pytest.mark.parametrize("seconds", [-3 * 86400, -50, 50])
def test_a_change_through_a_wrong_clock_has_the_time_of_the_other_machines(up, tmp_path, seconds):
    cluster = up("--workers 2 --coordinators 2")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    restart(cluster, "coordinator-1", skewed(tmp_path, seconds))
    wrong = cluster.urls[1]
    eventually(lambda: answer(cluster, "SELECT * FROM t", url=wrong))
    [[before]] = cluster.sql("SELECT CAST(now() AS VARCHAR)")
    # Its time is known to within a round trip, which is long on crowded cores.
    time.sleep(3)
    cluster.sql("UPDATE t SET id = 2", url=wrong)
    time.sleep(3)
    for url in cluster.urls:
        assert cluster.sql(f"SELECT * FROM t AT (TIMESTAMP => '{before}')", url=url) == [[1]]
        assert cluster.sql("SELECT * FROM t AT (TIMESTAMP => now())", url=url) == [[2]]


def test_a_time_that_came_twice_names_no_version(up, tmp_path):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.sql("UPDATE t SET id = 2")
    [*_, (_, made, *_)] = cluster.sql("DESCRIBE HISTORY t")
    cluster.manage("down")
    cluster.variables = skewed(tmp_path, -1800)
    cluster.manage("up")
    eventually(lambda: answer(cluster, "DELETE FROM t"))
    cluster.manage("down")
    cluster.variables = {}
    cluster.manage("up")
    eventually(lambda: answer(cluster, "SELECT COUNT(*) FROM t"))
    assert "a clock was wrong" in refusal(cluster, f"RESTORE TABLE t TO TIMESTAMP AS OF '{made}'")


def test_names_that_were_swapped_are_read_as_they_were(cluster):
    cluster.sql("CREATE TABLE blue AS SELECT 1 AS fee")
    cluster.sql("CREATE TABLE green AS SELECT 2 AS fee")
    before = version(cluster)
    for old, new in [("blue", "spare"), ("green", "blue"), ("spare", "green")]:
        cluster.sql(f"ALTER TABLE {old} RENAME TO {new}")
    for name, fee in [("blue", 1), ("green", 2)]:
        assert cluster.sql(f"SELECT fee FROM {name} AT (VERSION => {before})") == [[fee]]
        listed = [row[0] for row in cluster.sql(f"DESCRIBE HISTORY {name}")]
        assert [cluster.sql(f"SELECT fee FROM {name} AT (VERSION => {it})") for it in listed] == [[[3 - fee]], [[fee]]]
    assert "is now green" in refusal(cluster, f"RESTORE TABLE blue TO VERSION AS OF {before}")

    cluster.sql("REVOKE SELECT ON green FROM PUBLIC")
    assert "not_found" in refusal(cluster, f"SELECT fee FROM blue AT (VERSION => {before})", token=cluster.issue("rea"))


def test_a_retention_is_not_turned_on_another_column(cluster):
    cluster.load("people", DAYS, "--time-column born")
    before = version(cluster)
    cluster.sql("CREATE OR REPLACE TABLE people WITH (time_column = day) AS SELECT * FROM people")
    cluster.sql("ALTER TABLE people SET (retention = '10 years')")
    assert "10 years has ended" in cluster.run("query", f"RESTORE TABLE people TO VERSION AS OF {before}").stdout
    assert "10 years" not in json.dumps(cluster.sql("DESCRIBE people"))


@pytest.mark.parametrize("is_later", [False, True])
def test_a_dropped_table_gets_no_retention_from_a_namesake(cluster, is_later):
    name = f"namesake_{int(is_later)}"

    def make_and_drop_the_other():
        cluster.sql(f"CREATE TABLE {name} (day DATE) WITH (time_column = day)")
        cluster.sql(f"ALTER TABLE {name} SET (retention = '3 days')")
        cluster.sql(f"DROP TABLE {name}")

    if not is_later:
        make_and_drop_the_other()
    cluster.sql(f"CREATE TABLE {name} WITH (time_column = day) AS SELECT DATE '2025-01-01' AS day")
    before = version(cluster)
    cluster.sql(f"ALTER TABLE {name} RENAME TO {name}_old")
    cluster.sql(f"DROP TABLE {name}_old")
    if is_later:
        make_and_drop_the_other()
    cluster.sql(f"RESTORE TABLE {name} TO VERSION AS OF {before}")
    assert "3 days" not in json.dumps(cluster.sql(f"DESCRIBE {name}"))


def test_a_restore_takes_back_a_mistaken_confirmation(cluster):
    cluster.load("visits", f"{DAYS} UNION ALL SELECT DATE '2025-12-01', NULL", "--time-column day")
    cluster.sql("ALTER TABLE visits SET (retention = '200 days')")
    before = version(cluster)
    cluster.sql("ALTER TABLE visits SET (newest_day = '2025-12-01')")
    eventually(lambda: cluster.sql("SELECT COUNT(*) FROM visits") == [[1]])
    cluster.sql(f"RESTORE TABLE visits TO VERSION AS OF {before}")
    eventually(lambda: next(it for it in status(cluster)["tables"] if it["name"] == "visits").get("jump"))
    assert cluster.sql("SELECT COUNT(*) FROM visits") == [[101]]


def test_a_backup_knows_which_loads_were_taken_out(cluster, tmp_path):
    first = cluster.load("nights", "SELECT 1 AS id", "--load-id first")
    second = cluster.load("nights", "SELECT 2 AS id", "--load-id second --replace")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "nights", "--as", "restored")
    assert "taken out" in cluster.run("load", "restored", first, "--load-id", "first", check=False).stderr
    assert "already in" in cluster.run("load", "restored", second, "--load-id", "second", "--replace").stdout
    assert cluster.sql("SELECT id FROM restored") == [[2]]


def test_a_dead_worker_with_the_only_copy_of_a_dropped_table_leaves_in_the_end(up):
    """That is once the table has expired, since the worker may be only paused."""
    flags = "--coordinator-flag=--history-seconds=1 --coordinator-flag=--versions-seconds=25"
    cluster = up(f"--workers 3 --copies 1 --partitions 1 {flags} --coordinator-flag=--away-seconds=1")
    cluster.load("t", "SELECT 1 AS id")
    [holder] = [name for name in cluster.nodes if name.startswith("worker") and files_of(cluster, name)]
    cluster.sql("DROP TABLE t")
    cluster.kill(holder)
    cluster.run("retire", holder)
    eventually(lambda: len(status(cluster)["workers"]) == 2)
    assert "no dropped table" in refusal(cluster, "UNDROP TABLE t")


def test_the_status_tells_of_a_dropped_table_whose_files_are_lost(up):
    cluster = up("--workers 2 --copies 2")
    cluster.load("t", "SELECT 1 AS id")
    [name] = files_of(cluster, "worker-0")
    cluster.sql("DROP TABLE t")
    for worker in "worker-0", "worker-1":
        cluster.kill(worker)
    for file in list(cluster.dir.rglob(name)):
        file.unlink()
    cluster.manage("up")
    assert "Every segment has all its copies" not in cluster.run("status").stdout
    eventually(lambda: "no worker has 1 files of earlier versions" in cluster.run("status").stdout)
    assert "nothing was restored" in refusal(cluster, "UNDROP TABLE t")
