"""The embedded cluster's nodes run for as long as it has a client, and no longer."""

import json
import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import ballpark
import pytest
from harness import BINARY, eventually


def is_running(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"


@pytest.fixture
def embedded(tmp_path, monkeypatch):
    """A client, and a function that gives each node's process."""
    for name in ("BALLPARK_URL", "BALLPARK_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("BALLPARK_BINARY", BINARY)
    monkeypatch.setenv("BALLPARK_HOME", str(tmp_path / "home"))
    described = tmp_path / "home/cluster.json"
    with ballpark.Client() as client:
        yield client, lambda: {node["name"]: node["pid"] for node in json.loads(described.read_text())["nodes"]}


@pytest.mark.parametrize("node", ["worker-0", "coordinator-0"])
def test_a_node_that_crashes_is_started_again(embedded, node):
    client, pids = embedded
    client.load("t", {"id": [1, 2]})
    os.kill(killed := pids()[node], signal.SIGKILL)
    eventually(lambda: pids()[node] != killed)

    def answer():
        with suppress(ballpark.Error):
            return client.query("SELECT SUM(id) FROM t").exact().rows

    assert eventually(answer) == [(3,)]


def test_the_nodes_stop_though_their_folder_was_deleted(embedded, tmp_path):
    client, nodes = embedded[0], embedded[1]().values()
    eventually(lambda: shutil.rmtree(tmp_path / "home", ignore_errors=True) or not (tmp_path / "home/run").exists())
    client.close()
    try:
        eventually(lambda: not any(map(is_running, nodes)))
    finally:
        for pid in filter(is_running, nodes):
            os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("is_starting", [True, False], ids=["starting", "control"])
def test_PC08_a_coordinator_that_crashes_while_the_worker_restarts_is_started_again(embedded, is_starting):
    _, pids = embedded
    before = pids()
    if is_starting:
        # The pause only holds the new worker in its start.
        os.kill(before["coordinator-0"], signal.SIGSTOP)
        os.kill(before["worker-0"], signal.SIGKILL)
        eventually(lambda: pids()["worker-0"] != before["worker-0"])
    os.kill(before["coordinator-0"], signal.SIGKILL)
    eventually(lambda: pids()["coordinator-0"] != before["coordinator-0"])
