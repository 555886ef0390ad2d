"""What a node that has only a worker's files can do to its cluster."""

import shutil
import subprocess
import threading
from contextlib import contextmanager

import pytest
from harness import BINARY, eventually
from test_catalog import CREDENTIALS, data_dir, ids, status
from test_cold_starts import snapshot
from test_durability import count_or_none


def worker_flags(cluster, name):
    (keys := cluster.folder / "keys").mkdir()
    for file in CREDENTIALS:
        shutil.copy(cluster.dir / "credentials" / file, keys)
    flags = f"--name={name} --host=far --data-dir={cluster.folder}/far --credentials={keys} --listen=127.0.0.1:0"
    return ["worker", *flags.split(), f"--join=127.0.0.1:{cluster.nodes['coordinator-0']['port']}"]


@contextmanager
def started(flags):
    with subprocess.Popen([BINARY, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def addresses(cluster):
    return [worker["address"] for worker in status(cluster)["workers"]]


def assert_turned_away(cluster, name):
    before = addresses(cluster)
    with started(worker_flags(cluster, name)) as process:
        eventually(lambda: process.poll() is not None or addresses(cluster) != before)
        assert addresses(cluster) == before


def test_W29_a_copy_of_a_workers_folder_does_not_take_its_place_while_it_runs(up):
    cluster = up("--workers 2")
    cluster.manage("down")
    shutil.copytree(data_dir(cluster, "worker-0"), cluster.folder / "far")
    cluster.manage("up")
    assert_turned_away(cluster, "worker-0")


@pytest.mark.xfail(strict=True, reason="see docs/known-issues.md")
def test_W29_a_workers_key_does_not_make_another_worker(up):
    assert_turned_away(up("--workers 1"), "another")


def test_LG01_a_true_fork_is_noticed_after_new_keys(up):
    cluster = up("--workers 3 --partitions 2 --layout fixed")
    cluster.load("t", ids(0, 1000))
    put_back = snapshot(cluster, *cluster.nodes)
    cluster.kill("worker-2")
    cluster.load("t", ids(1000, 1005))
    cluster.manage("down")
    data_dir(cluster, "worker-0").rename(cluster.folder / "far")
    data_dir(cluster, "worker-0").mkdir()
    put_back()
    cluster.run("credentials", "--dir", other := cluster.folder / "other")
    shutil.copytree(other, cluster.dir / "credentials", ignore=lambda *_: ["tokens"], dirs_exist_ok=True)
    cluster.manage("up")
    cluster.load("t", ids(2000, 2001))
    cluster.kill("worker-0")
    with started(worker_flags(cluster, "worker-0")):
        eventually(lambda: not cluster.alive("coordinator-0") or count_or_none(cluster) is None)


@pytest.mark.parametrize("coordinators", [1, 3])
def test_new_credentials_shut_the_old_key_out_and_lose_nothing(up, coordinators):
    cluster = up(f"--workers 2 --coordinators {coordinators}")
    cluster.load("t", ids(0, 1000))
    version = cluster.last("SELECT 1")["snapshot"]
    for sql in "DELETE FROM t WHERE id < 10", "REVOKE SELECT ON t FROM PUBLIC":
        cluster.sql(sql)
    before, with_old_key = (addresses(cluster), cluster.sql("SHOW GRANTS")), worker_flags(cluster, "intruder")
    cluster.manage("down")
    cluster.run("credentials", "--dir", new := cluster.folder / "new")
    shutil.copytree(new, cluster.dir / "credentials", ignore=lambda *_: ["tokens"], dirs_exist_ok=True)
    cluster.manage("up")

    # It is told to trust the new authority, so only its own key stands in its way.
    shutil.copy(new / "authority.pem", cluster.folder / "keys")
    with subprocess.Popen([BINARY, *with_old_key], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as old:
        deadline = threading.Timer(60, old.kill)
        deadline.start()
        refusal = next((line for line in old.stdout if "fatal alert" in line), None)
        deadline.cancel(), old.kill()
    assert refusal and (addresses(cluster), cluster.sql("SHOW GRANTS")) == before
    cluster.load("t", ids(1000, 1005))
    assert cluster.sql(f"SELECT (SELECT COUNT(*) FROM t), COUNT(*) FROM t AT (VERSION => {version})") == [[995, 1000]]
