"""What a node that has only a worker's files can do to its cluster."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import BINARY, eventually
from test_catalog import CREDENTIALS, count, data_dir, ids, mirror, status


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


def test_W29_a_mirror_and_marks_that_no_coordinator_has_signed_stop_none(up):
    cluster = up("--workers 3 --layout fixed")
    cluster.load("t", ids(0, 1000))
    eventually(mirror(cluster, "worker-0").exists)
    cluster.manage("down")
    # A copy of the cluster, under other keys, goes its own way.
    real = shutil.copytree(cluster.dir, cluster.folder / "real")
    cluster.run("credentials", "--dir", cluster.folder / "other")
    shutil.copytree(
        cluster.folder / "other", cluster.dir / "credentials", ignore=lambda *_: ["tokens"], dirs_exist_ok=True
    )
    cluster.manage("up")
    for name in "abcdefghijkl":
        cluster.run("query", f"CREATE TABLE {name} (id INT)")
    cluster.manage("down")
    false = shutil.move(data_dir(cluster, "worker-0"), cluster.folder / "false")
    shutil.rmtree(cluster.dir)
    real.rename(cluster.dir)
    cluster.manage("up")
    cluster.load("t", ids(1000, 2000))

    cluster.kill("worker-0")
    shutil.rmtree(mirror(cluster, "worker-0"))
    for name in "catalog", "catalog-marks":
        shutil.move(false / name, data_dir(cluster, "worker-0") / name)
    flags = worker_flags(cluster, "worker-0")
    shutil.move(data_dir(cluster, "worker-0"), cluster.folder / "far")
    with subprocess.Popen([BINARY, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            refusals = (line for line in process.stderr if "could not join yet" in line)
            assert all("has signed" in next(refusals) for _ in range(8))
            assert count(cluster) == 2000
        finally:
            process.kill()
