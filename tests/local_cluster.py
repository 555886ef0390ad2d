"""A throw-away cluster on this machine, and a DuckDB that is given the same rows."""

import json
import os
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import duckdb
import psutil

ROOT = Path(__file__).parents[1]
BINARY = os.environ.get("BALLPARK_BINARY", ROOT / "target/release/ballpark")


class LocalCluster:
    """Use it in a `with`. `flags` go to `ballpark cluster up`, and its files under TMPDIR, or in a `kept` folder."""

    def __init__(self, flags: str, kept: Path | None = None) -> None:
        self._scratch = tempfile.TemporaryDirectory(prefix="ballpark-")
        self.folder = kept or Path(self._scratch.name)
        self.duckdb = duckdb.connect(config={"threads": 4, "memory_limit": "4GB", "temp_directory": ""})
        self.duckdb.execute("SET enable_progress_bar = false")
        self.manage("up", *flags.split())

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *_) -> None:
        self.manage("down")
        self._scratch.cleanup()

    def manage(self, verb: str, *words: str) -> None:
        command = [BINARY, "cluster", verb, "--dir", self.folder, *words]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        described = json.loads((self.folder / "cluster.json").read_text())
        self.urls, self.token, self.nodes = described["urls"], described["token"], described["nodes"]
        self.url = self.urls[0]

    def load(self, table: str, select: str, flags: str = "") -> None:
        file = self.folder / f"{table}.parquet"
        self.duckdb.execute(f"COPY ({select}) TO '{file}' (COMPRESSION zstd)")
        self.duckdb.execute(f"CREATE OR REPLACE VIEW {table} AS FROM '{file}'")
        self.run("load", table, file, *flags.split())

    def run(self, *words: str | Path) -> None:
        """One of the binary's client commands."""
        environment = {**os.environ, "BALLPARK_URL": self.url, "BALLPARK_TOKEN": self.token}
        subprocess.run([BINARY, *words], env=environment, check=True, stdout=subprocess.DEVNULL)

    def status(self) -> dict:
        request = urllib.request.Request(self.url + "/v1/status", headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, timeout=60) as reply:
            return json.load(reply)

    def cpu(self) -> float:
        """The core-seconds that the nodes have used."""
        return sum(sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in self.nodes)

    def updates(self, sql: str, **fields) -> Iterator[dict]:
        """Raises TimeoutError after a minute of silence. Leaving the loop cancels the query."""
        body = json.dumps({"sql": sql, **fields}).encode()
        request = urllib.request.Request(self.url + "/v1/query", body, {"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, timeout=60) as reply:
            yield from map(json.loads, reply)

    def memory(self, node: dict, measure: str = "RssAnon") -> int | None:
        """The bytes that a node holds, mapped files aside, or None if it is dead. `VmHWM` is its peak, with those."""
        try:
            status = Path(f"/proc/{node['pid']}/status").read_text()
            return int(status.split(f"{measure}:")[1].split()[0]) * 1024
        except (OSError, IndexError):
            return None

    def log(self, node: dict) -> str:
        return (self.folder / f"logs/{node['name']}.log").read_text()
