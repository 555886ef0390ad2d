"""A cluster of real processes whose disks and links can be harmed one by one.

This runs in namespaces of its own (see run.py), so its mounts and firewall touch nothing else. Each node gets
a tmpfs for a disk. All nodes share the loopback address, so each runs under a group id of its own, by which
the firewall knows who opened a connection.
"""

import base64
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from datetime import datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.request import Request, urlopen

sys.path.append(str(Path(__file__).parents[1]))
import waits

LIBRARY_ROOTS = (Path(__file__).parents[2] / ".tools/debian", Path("/"))
FIREWALL = """
table inet faults {
    chain label { type filter hook output priority 0; }
    chain cuts { type filter hook input priority 0; }
}
"""


def shell(*command, stdin: str | None = None, **options) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, input=stdin or "", capture_output=True, text=True, timeout=120, **options)
    if done.returncode:
        raise RuntimeError(f"{' '.join(words)}: {done.stderr.strip()}")
    return done.stdout


def wait_for(condition: Callable[[], bool], seconds: float, every: float = 0.02) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    waits.record(deadline - seconds, seconds)
    return True


class Cluster:
    def __init__(self, binary: Path, folder: Path, flags: str) -> None:
        self.binary, self.folder = binary, folder
        self._groups: dict[str, int] = {}
        self._environments: dict[str, dict] = {}
        # Two commands at once could each write back a stale cluster.json.
        self._managing = threading.Lock()
        self.manage("up", *flags.split())

    def close(self) -> None:
        self.manage("down")
        shutil.rmtree(self.folder)

    def manage(self, verb: str, *words: str, **options) -> str:
        with self._managing:
            return shell(self.binary, "cluster", verb, "--dir", self.folder, *words, **options)

    def manifest(self) -> dict:
        return json.loads((self.folder / "cluster.json").read_text())

    def node(self, name: str) -> dict:
        return next(node for node in self.manifest()["nodes"] if node["name"] == name)

    def names(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.manifest()["nodes"] if role in (None, node["role"])]

    def machines(self, role: str) -> list[list[str]]:
        """The nodes of a role, host by host."""
        hosts: dict[str, list[str]] = {}
        for node in self.manifest()["nodes"]:
            if node["role"] == role:
                hosts.setdefault(node["host"], []).append(node["name"])
        return list(hosts.values())

    def urls(self) -> dict[str, str]:
        return dict(zip(self.names("coordinator"), self.manifest()["urls"]))

    def disk(self, name: str) -> Path:
        return Path(self.node(name)["data_dir"])

    def files(self, name: str) -> dict[Path, os.stat_result]:
        found = {}
        for folder, _, files in os.walk(self.disk(name)):
            for file in files:
                with suppress(FileNotFoundError):
                    found[Path(folder, file)] = Path(folder, file).stat()
        return found

    def mirrored(self, worker: str) -> int:
        """The highest number among the files of a worker's mirror of the catalog."""
        paths = (path for path in self.files(worker) if path.is_relative_to(self.disk(worker) / "catalog"))
        return max((int(path.name) for path in paths if path.name.isdigit()), default=0)

    def hosts_with(self, stamp: str, since: float) -> list[str]:
        """The hosts where a worker has the stamp in a file written since then."""

        def is_in(path: Path) -> bool:
            with suppress(FileNotFoundError):
                return stamp.encode() in path.read_bytes()
            return False

        def holds(worker: str) -> bool:
            return any(is_in(path) for path, file in self.files(worker).items() if file.st_mtime > since - 1)

        return sorted({self.node(worker)["host"] for worker in self.names("worker") if holds(worker)})

    def equip(self, name: str) -> None:
        """Restarts a node with a disk and a group of its own."""
        self.kill([name])
        disk, kept = self.disk(name), self.folder / "moving"
        disk.rename(kept)
        disk.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=2g", name, disk)
        shell("cp", "-a", f"{kept}/.", disk)
        shell("rm", "-r", kept)
        group = self._groups[name] = 1000 + len(self._groups)
        label = f"add rule inet faults label ct state new meta skgid {group} ct mark set {group}"
        shell("nft", "-f", "-", stdin=f"{FIREWALL}{label}\n")
        self.start([name])

    def give_clock(self, name: str) -> None:
        """Restarts a node with a wall clock of its own, by libfaketime. Its steady clock stays the machine's."""
        library, *_ = (it for root in LIBRARY_ROOTS for it in root.glob("usr/lib/*/faketime/libfaketimeMT.so.1"))
        self.set_clock(name, 0)
        self._environments[name] = os.environ | {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"{name}.clock"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        self.kill([name])
        self.start([name])

    def set_clock(self, name: str, seconds_ahead: int) -> None:
        (self.folder / "next.clock").write_text(f"{seconds_ahead:+}")
        (self.folder / "next.clock").rename(self.folder / f"{name}.clock")

    def read_clock(self, coordinator: str) -> float:
        """From the line that it logs for a statement."""
        headers = {"Authorization": f"Bearer {self.manifest()['token']}"}
        asked = Request(f"{self.urls()[coordinator]}/v1/query", b'{"sql": "SHOW TABLES"}', headers)
        urlopen(asked, timeout=10).close()
        *_, last = (it for it in (self.folder / f"logs/{coordinator}.log").open() if "SHOW TABLES" in it)
        return datetime.fromisoformat(json.loads(last)["timestamp"]).timestamp()

    def pids(self, names: Iterable[str]) -> list[int]:
        return [pid for pid in (self.node(name)["pid"] for name in names) if pid and _runs(pid)]

    def is_running(self, name: str) -> bool:
        return bool(self.pids([name]))

    def kill(self, names: Iterable[str], number: signal.Signals = signal.SIGKILL) -> None:
        pids = self.pids(names)
        send(pids, number)
        if not wait_for(lambda: not any(map(_runs, pids)), 60):
            raise RuntimeError(f"{names} outlived {number.name} by a minute")

    def start(self, names: Iterable[str]) -> None:
        for name in names:
            if not self.is_running(name):
                self.manage("start", name, group=self._groups.get(name), env=self._environments.get(name))

    def members_that(self, metric: str) -> list[str]:
        """The catalog members for which etcd says `is_leader`, or `has_leader`."""
        tls, found = tls_with(self.folder / "credentials/catalog"), []
        for name in self.names("catalog"):
            link = HTTPSConnection("127.0.0.1", self.node(name)["port"], context=tls, timeout=2)
            with suppress(OSError, HTTPException), closing(link):
                link.request("GET", "/metrics")
                found += [name] * (f"\netcd_server_{metric} 1".encode() in link.getresponse().read())
        return found

    def cpu_seconds(self) -> dict[str, float]:
        """What each living node has used, by the kernel's count."""
        used = {}
        for node in self.manifest()["nodes"]:
            with suppress(OSError):
                used[node["name"]] = cpu_seconds(node["pid"])
        return used

    def drop(self, senders: list[str], receivers: list[str]) -> None:
        """Silently loses every packet from `senders` to `receivers`, whichever of them connected."""

        def groups(names: list[str]) -> str:
            return ", ".join(str(self._groups[name]) for name in names)

        def ports(names: list[str]) -> str:
            nodes = [self.node(name) for name in names]
            peer_ports = [node["port"] + 1 for node in nodes if node["role"] == "catalog"]
            return ", ".join(str(port) for port in [node["port"] for node in nodes] + peer_ports)

        rules = [
            f"ct direction original ct mark {{ {groups(senders)} }} tcp dport {{ {ports(receivers)} }}",
            f"ct direction reply ct mark {{ {groups(receivers)} }} tcp sport {{ {ports(senders)} }}",
        ]
        shell("nft", "-f", "-", stdin="".join(f"add rule inet faults cuts {rule} counter drop\n" for rule in rules))

    def drop_clients(self, coordinator: str) -> None:
        """Silently loses every packet between a coordinator and its clients."""
        port = self.urls()[coordinator].rsplit(":", 1)[1]
        for end in ("sport", "dport"):
            shell("nft", f"add rule inet faults cuts tcp {end} {port} counter drop")

    def mend(self) -> int:
        """Ends every cut, and returns how many packets were lost."""
        listed = json.loads(shell("nft", "--json", "list", "chain", "inet", "faults", "cuts"))["nftables"]
        shell("nft", "flush", "chain", "inet", "faults", "cuts")
        steps = [step for item in listed for step in item.get("rule", {}).get("expr", [])]
        return sum(step["counter"]["packets"] for step in steps if "counter" in step)


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def tls_with(keys: Path | None) -> ssl.SSLContext:
    """Shows the certificate in that folder, if any, and trusts any server."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if keys:
        # OpenSSL 3.0 cannot read the second version of PKCS #8, so the Ed25519 seed is wrapped in the first.
        seed = base64.b64decode("".join((keys / "node.key").read_text().splitlines()[1:-1]))[16:48]
        key = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + seed).decode()
        (keys / "plain.key").write_text(f"-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n")
        context.load_cert_chain(keys / "node.pem", keys / "plain.key")
    return context


def _runs(pid: int) -> bool:
    """A dead process stays listed until it is reaped, and keeps its sockets until its last thread is gone."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    # While it is being reaped, its state is X and it has no threads.
    return not (re.search(r"State:\t[ZX]", status) and re.search(r"Threads:\t[01]\n", status))
