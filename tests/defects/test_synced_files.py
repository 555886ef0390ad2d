"""What is said to be saved has been synced. Power cannot be cut here, so synced.c lists what a program syncs."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, eventually


@pytest.fixture
def spying(tmp_path):
    """The variables that turn it on, and a function that gives the paths."""
    library, listed = tmp_path / "synced.so", tmp_path / "synced"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("synced.c")], check=True)
    listed.touch()
    return {"LD_PRELOAD": str(library), "SYNCED": str(listed)}, lambda: set(map(Path, listed.read_text().split("\n")))


def test_OB01_an_export_syncs_its_folder(up, spying, tmp_path):
    cluster, (variables, synced) = up("--workers 1"), spying
    (folder := tmp_path.resolve() / "out").mkdir()
    variables |= {"BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    subprocess.run([BINARY, "export", "SELECT 1 AS n", folder / "n.parquet"], env=os.environ | variables, check=True)
    assert folder in synced()


def test_RB12_the_history_is_synced_before_it_is_loaded(up, spying):
    variables, synced = spying
    cluster = up("--workers 1", **variables)
    cluster.sql("SELECT 1")
    folder = cluster.dir.resolve() / "data/coordinator-0/history"
    eventually(lambda: {folder, folder / "open"} <= synced())
