"""One sick machine stops nothing, and every request ends."""

import json
import shutil
import subprocess
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import psycopg
import pytest
from harness import Cluster, Refused, eventually
from test_full_catalog import alone
from test_liveness import cut  # noqa: F401
from test_sick_disks import disk_faults, faulty, folder, ids, segments, status, workers  # noqa: F401
from test_silent_coordinators import connect, files
from waits import within


def listed(cluster):
    return {worker["name"] for worker in status(cluster)["workers"]}


def leaders(cluster):
    upkeeps = [json.load(cluster.http("GET", "/v1/status", url=url))["upkeep"] for url in cluster.urls]
    return {upkeep and upkeep["leader"] for upkeep in upkeeps}


def inserts(cluster):
    try:
        return cluster.sql("INSERT INTO t VALUES (1)")
    except Refused as refusal:
        assert "disk_failed" in refusal.body
        return False


def test_SC05_statements_pass_over_a_coordinator_whose_disk_has_failed(faulty):  # noqa: F811
    cluster = faulty("--workers 2 --coordinators 2 --partitions 1")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.harm("coordinator-0", "read_only")
    # The command picks a coordinator at random.
    for _ in range(60):
        cluster.run("query", "INSERT INTO t VALUES (1)")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[60]]
    eventually(lambda: "coordinator-0" in disk_faults(cluster))
    with pytest.raises(Refused, match="disk_failed"):
        cluster.last("INSERT INTO t VALUES (1)")
    cluster.mend()
    # A statement waits only a moment for the probe that clears the disk.
    eventually(lambda: inserts(cluster))
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[61]]


def test_SC06_status_names_a_worker_that_can_read_none_of_its_files(faulty):  # noqa: F811
    cluster = faulty("--workers 3 --partitions 4")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    cluster.kill("worker-0")
    cluster.harm("worker-0", "unreadable")
    cluster.start("worker-0")
    eventually(lambda: disk_faults(cluster) == {"worker-0"}, seconds=15)
    (table,) = (it for it in status(cluster)["tables"] if it["name"] == "t")
    assert table["short_of_copies"] == table["segments"]
    cluster.mend()
    eventually(lambda: not disk_faults(cluster))


@pytest.mark.parametrize("deleted_by", ["the sweep", "hand"])
def test_SG08_a_worker_with_no_segment_left_is_well_once_its_disk_is_mended(faulty, deleted_by):  # noqa: F811
    cluster = faulty("--workers 1 --partitions 1 --coordinator-flag=--history-seconds=2")
    cluster.load("t", ids(0, 1000))
    cluster.harm("worker-0", "unreadable")
    eventually(lambda: disk_faults(cluster) == {"worker-0"})
    cluster.sql("DROP TABLE t")
    if deleted_by == "hand":
        for file in folder(cluster, "worker-0").glob("segments/*"):
            file.unlink(missing_ok=True)
    eventually(lambda: not segments(cluster, "worker-0"), seconds=180)
    assert disk_faults(cluster) == {"worker-0"}
    cluster.mend()
    eventually(lambda: not disk_faults(cluster))


@pytest.mark.parametrize("fault", ["garbling", "garbling_much"])
def test_a_copy_of_a_table_ends_on_a_coordinator_whose_disk_damages_writes(faulty, fault):  # noqa: F811
    cluster = faulty("--workers 2 --partitions 4 --layout fixed")
    cluster.load("t", "SELECT range AS id, md5(range::VARCHAR) AS s FROM range(700000)", "--shard-key id")
    cluster.harm("coordinator-0", fault)
    assert cluster.failure("CREATE TABLE u AS SELECT * FROM t", seconds=60)["code"] in (
        "disk_failed",
        "damaged_spill",
        "corrupt",
    )
    if fault == "garbling":
        # The failure begins a probe, and waits only a moment for it.
        eventually(lambda: "the disk has failed" in cluster.log("coordinator-0"))
        with pytest.raises(Refused, match="disk"):
            cluster.http("GET", "/readyz")


def test_the_rows_of_an_open_transaction_outlive_the_disks_that_they_were_written_to(up):
    cluster = up("--workers 3 --copies 2 --partitions 1")
    with connect(cluster) as db:
        db.execute("BEGIN; CREATE TABLE t AS SELECT 1 AS id")
        written = files(cluster)

        def holders():
            return [name for name in workers(cluster) if written <= segments(cluster, name)]

        for name in holders():
            cluster.kill(name)
            shutil.rmtree(folder(cluster, name))
            cluster.start(name)
            eventually(lambda: len(holders()) >= 2)
        db.execute("COMMIT")
    assert cluster.sql("SELECT id FROM t") == [[1]]


def test_a_retiring_worker_that_is_away_stays_while_it_has_the_last_copies_for_an_undo(up):
    cluster = up("--workers 5 --copies 1 --partitions 16 --layout fixed --coordinator-flag=--away-seconds=1")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    cluster.load("t", ids(0, 0), "--replace-where=TRUE --load-id bad")
    assert segments(cluster, "worker-4")
    cluster.manage("add")
    cluster.run("retire", "worker-4")
    cluster.pause("worker-4")
    eventually(lambda: "worker-4" in (status(cluster)["upkeep"] or {}).get("away", []))
    # The pass that dismisses this one has weighed the other too.
    cluster.run("retire", "worker-5")
    eventually(lambda: "worker-5" not in listed(cluster))
    cluster.resume("worker-4")
    cluster.run("undo", "t", "bad")
    assert cluster.sql("SELECT COUNT(kind) FROM t") == [[300_000]]


def test_RF02_rows_that_one_batch_added_and_corrected_are_repaired_for_an_undo(up):
    cluster = up("--workers 2 --partitions 1")
    cluster.load("t", ids(0, 1000))
    cluster.load("t", ids(0, 1), "--replace --load-id bad")
    with connect(cluster) as db:
        db.execute("INSERT INTO t VALUES (5000, 1); UPDATE t SET kind = 2 WHERE id = 5000")
    every = files(cluster)
    for name in workers(cluster):
        cluster.kill(name)
        shutil.rmtree(folder(cluster, name))
        cluster.start(name)
        eventually(lambda: all(every <= segments(cluster, it) for it in workers(cluster)))
    cluster.run("undo", "t", "bad")
    assert cluster.sql("SELECT COUNT(kind) FROM t") == [[1001]]


def test_RF03_an_open_transaction_outlasts_the_retirement_of_its_workers(up):
    cluster = up("--workers 2 --copies 2 --partitions 2")
    with connect(cluster) as db:
        db.execute("SET statement_timeout = '60s'")
        db.execute("BEGIN; CREATE TABLE t AS SELECT 7 AS id")
        cluster.manage("add")
        cluster.manage("add")
        for name in "worker-0", "worker-1":
            cluster.run("retire", name)
            eventually(lambda name=name: name not in listed(cluster))
            cluster.kill(name)
        assert db.execute("SELECT id FROM t").fetchall() == [(7,)]
        db.execute("COMMIT")


def project_beside_a_full_leader(place):
    disk = Path(place) / "cluster/data/coordinator-0"
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "small", disk], check=True)
    cluster = Cluster(place, "--workers 2 --coordinators 2 --partitions 4")
    cluster.load("t", ids(0, 1000), "--shard-key id")
    cluster.load("d", "SELECT range AS kind, range AS m FROM range(100)")
    eventually(lambda: leaders(cluster) == {"coordinator-0"})
    with suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))
    cluster.sql("CREATE PROJECTION p AS SELECT id, m FROM t LEFT JOIN d ON d.kind = t.kind", url=cluster.urls[1])
    eventually(lambda: cluster.sql("SHOW PROJECTIONS", url=cluster.urls[1])[0][1] == "current")


def test_RF04_a_projection_is_built_while_the_leaders_disk_is_full(tmp_path):
    alone(project_beside_a_full_leader, tmp_path)


def test_RB05_only_the_coordinator_that_reaches_more_workers_leads(faulty):  # noqa: F811
    cluster = faulty("--workers 7 --coordinators 2 --partitions 4")

    def lose(coordinator, names):
        for name in names:
            cluster.harm(coordinator, f"cut-{cluster.nodes[name]['port']}")
            cluster.kill(name)
            cluster.start(name)

    lose("coordinator-0", ["worker-4"])
    eventually(lambda: leaders(cluster) == {"coordinator-1"})
    lose("coordinator-1", ["worker-5", "worker-6"])
    eventually(lambda: leaders(cluster) == {"coordinator-0"})


def test_RB07_projections_are_built_beside_a_worker_that_reaches_no_other(faulty):  # noqa: F811
    cluster = faulty("--workers 4 --copies 2 --partitions 16 --layout fixed")
    cluster.load("t", ids(0, 1_100_000), "--shard-key id")
    cluster.load("d", "SELECT range AS kind, range::VARCHAR AS name FROM range(300000)", "--shard-key kind")
    for other in workers(cluster)[1:]:
        cluster.harm("worker-0", f"cut-{cluster.nodes[other]['port']}")
        cluster.harm(other, f"cut-{cluster.nodes['worker-0']['port']}")
    cluster.kill("worker-0")
    cluster.start("worker-0")
    cluster.sql("CREATE PROJECTION p WITH (shard_key = kind) AS SELECT id, kind FROM t")
    cluster.sql("CREATE PROJECTION q AS SELECT t.id, d.name FROM t LEFT JOIN d ON d.kind = t.kind")
    eventually(lambda: [row[1] for row in cluster.sql("SHOW PROJECTIONS")] == ["current"] * 2)
    cluster.check("SELECT kind, COUNT(DISTINCT id) FROM t GROUP BY kind")


@pytest.mark.apart
def test_changes_end_beside_a_worker_whose_large_packets_are_lost(cut, up):  # noqa: F811
    cluster = up("--workers 4 --partitions 8 --layout fixed")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    cut(cluster, [], [])
    for end in "dport", "sport":
        rule = f"add rule inet t cuts tcp {end} {cluster.nodes['worker-1']['port']} meta length > 1400 drop"
        subprocess.run(["nft", rule], check=True)
    with within(60):
        cluster.load("t", ids(300_000, 600_000))
        cluster.both("UPDATE t SET kind = 7 WHERE id % 3 = 0")
        cluster.both("CREATE TABLE u AS SELECT * FROM t")
        cluster.check("SELECT COUNT(*), SUM(kind) FROM u")
    subprocess.run(["nft", "flush chain inet t cuts"], check=True)
    eventually(lambda: status(cluster)["workers"][1]["up"])


@contextmanager
def refusing(code):
    """The URL of a mock coordinator that is alive and refuses every DELETE, and a list of those."""
    asked = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_DELETE(self):
            asked.append(self.path)
            self.send_response(503)
            self.end_headers()
            self.wfile.write(json.dumps({"error": {"code": code, "message": code, "transient": True}}).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", asked
        server.shutdown()


def test_an_undo_passes_over_a_coordinator_that_is_cut_off_from_the_catalog(up):
    cluster = up("--workers 2 --partitions 1")
    cluster.load("t", ids(0, 10))
    with refusing("catalog_unavailable") as (url, asked):
        while not asked:
            cluster.load("t", ids(10, 20), "--load-id bad")
            cluster.run("undo", "t", "bad", env={"BALLPARK_URL": f"{url},{cluster.urls[0]}"})
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[10]]


def test_a_table_made_if_not_exists_as_a_query_yields_to_one_that_came_first(up):
    cluster = up("--workers 1 --partitions 1")
    with closing(connect(cluster)) as db:

        def race(name, then):
            with db.pipeline() as batch:
                db.execute(f"CREATE TABLE IF NOT EXISTS {name} AS SELECT 1 AS id")
                db.execute(then)
                db.execute("SELECT 1").fetchone()
                cluster.sql(f"CREATE TABLE {name} AS SELECT 1 AS id")
                batch.sync()

        race("t", "INSERT INTO t VALUES (2)")
        assert cluster.sql("SELECT id FROM t ORDER BY id") == [[1], [2]]

        db.execute("BEGIN; CREATE TABLE IF NOT EXISTS u AS SELECT 1 AS id")
        cluster.sql("CREATE TABLE u AS SELECT 3 AS id")
        db.execute("COMMIT")
        assert cluster.sql("SELECT id FROM u") == [[3]]

        # Rows that have been copied on cannot be taken back.
        with pytest.raises(psycopg.Error):
            race("v", "INSERT INTO t SELECT id FROM v")
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[2]]
