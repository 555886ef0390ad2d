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
