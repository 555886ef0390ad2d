"""What a node that has only a worker's files can do to its cluster."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import BINARY, eventually
from test_catalog import CREDENTIALS, count, data_dir, ids, mirror, status, thief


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
