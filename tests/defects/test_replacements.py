"""Replacing, retiring and adding machines."""

import concurrent.futures
import json
import shutil
import time

from harness import eventually


def status(cluster):
    return json.loads(cluster.run("status", "--json").stdout)


def replace_machine(cluster, old, new):
    """The node is lost with its disk. One with another name, as a new host name gives it, starts at its address."""
    cluster.kill(old)
    shutil.rmtree(cluster.nodes[old]["data_dir"])
    file = cluster.dir / "cluster.json"
    described = json.loads(file.read_text())
    next(node for node in described["nodes"] if node["name"] == old).update(name=new, host=f"host-of-{new}")
    file.write_text(json.dumps(described))
    cluster.start(new)


def test_repair_goes_on_after_a_coordinator_is_replaced_at_its_address(up):
    cluster = up("--workers 3 --coordinators 2 --partitions 4")
    cluster.load("t", "SELECT i AS id FROM range(600000) r(i)", "--shard-key id")
    replace_machine(cluster, "coordinator-0", "coordinator-2")

    cluster.kill("worker-0")
    shutil.rmtree(cluster.nodes["worker-0"]["data_dir"])
    cluster.start("worker-0")
    eventually(lambda: all(worker["segments"] for worker in status(cluster)["workers"]), seconds=40)


def test_status_shows_a_lost_worker_as_down_though_another_has_its_address(up):
    cluster = up("--workers 3 --partitions 4")
    cluster.load("t", "SELECT i AS id FROM range(600000) r(i)", "--shard-key id")
    replace_machine(cluster, "worker-2", "worker-3")
    eventually(lambda: not any(it["up"] for it in status(cluster)["workers"] if it["name"] == "worker-2"), seconds=20)


def test_a_coordinator_starts_again_once_the_lost_workers_have_been_retired(up):
    cluster, lost = up("--workers 7 --copies 5 --partitions 4"), [f"worker-{n}" for n in range(4)]
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    eventually(lambda: "new replica set" in cluster.log("coordinator-0"))

    def restart_coordinator(*flags):
        cluster.manage("stop", "coordinator-0")
        file = cluster.dir / "cluster.json"
        described = json.loads(file.read_text())
        next(node for node in described["nodes"] if node["role"] == "coordinator")["flags"] = list(flags)
        file.write_text(json.dumps(described))
        cluster.start("coordinator-0")
        eventually(lambda: cluster.run("query", "SELECT COUNT(*) FROM t", check=False).returncode == 0, seconds=30)

    for name in lost:
        cluster.kill(name)
    restart_coordinator("--trust-catalog")
    assert [cluster.run("retire", name, check=False).returncode for name in lost][-1] == 0
    restart_coordinator()


def test_a_retired_worker_is_not_brought_back_by_cluster_up(up):
    cluster = up("--workers 4 --partitions 4")
    cluster.run("retire", "worker-0")
    eventually(lambda: len(status(cluster)["workers"]) == 3)
    cluster.manage("stop", "worker-0")
    cluster.manage("down")
    cluster.manage("up")
    assert [worker["name"] for worker in status(cluster)["workers"]] == ["worker-1", "worker-2", "worker-3"]


def test_an_added_worker_has_the_flags_for_every_worker(up):
    cluster = up("--workers 2 --partitions 1 --worker-flag=--memory=700")
    cluster.manage("add")
    with open(f"/proc/{cluster.nodes['worker-2']['pid']}/cmdline") as command:
        assert "--memory=700" in command.read()


def test_a_delete_follows_a_worker_that_comes_back_on_another_address(up):
    cluster = up("--workers 2 --copies 1 --partitions 4")
    cluster.load("t", "SELECT i AS id FROM range(600000) r(i)", "--shard-key id")
    cluster.manage("stop", "worker-1")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        deletion = pool.submit(cluster.both, "DELETE FROM t WHERE id % 10 = 3")
        time.sleep(2)
        file = cluster.dir / "cluster.json"
        described = json.loads(file.read_text())
        next(node for node in described["nodes"] if node["name"] == "worker-1")["port"] = 0
        file.write_text(json.dumps(described))
        cluster.start("worker-1")
        deletion.result()
    cluster.check("SELECT COUNT(*) FROM t")


def test_a_coordinator_that_was_retired_while_paused_stops(up):
    cluster = up("--workers 2 --coordinators 2")
    cluster.pause("coordinator-1")
    cluster.http("DELETE", "/v1/workers/coordinator-1")
    cluster.resume("coordinator-1")
    eventually(lambda: not cluster.alive("coordinator-1"), seconds=30)
    assert "has been retired" in cluster.log("coordinator-1")


def worker_flags(cluster, name, folder):
    flags = [f"--name={name}", "--host=extra", f"--data-dir={folder}", "--listen=127.0.0.1:0"]
    return [
        *flags,
        f"--credentials={cluster.dir}/credentials",
        f"--join=127.0.0.1:{cluster.nodes['coordinator-0']['port']}",
    ]


def run_worker(cluster, name, folder):
    """For one that is expected to be refused."""
    return cluster.run("worker", *worker_flags(cluster, name, folder), check=False, timeout=30)


def test_a_new_worker_does_not_put_out_a_running_one_of_its_name(up, tmp_path):
    cluster = up("--workers 1 --partitions 1")
    cluster.load("t", "SELECT i AS id FROM range(1000) r(i)")
    assert "is running at" in run_worker(cluster, "worker-0", tmp_path / "new").stderr
    cluster.check("SELECT SUM(id % 7) FROM t", seconds=30)
