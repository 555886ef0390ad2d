"""What every machine of a trial must agree on. It is a folder, which is made once and copied to them all."""

import json
import os
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path
from urllib.request import Request, urlopen
from zlib import crc32

CATALOG_PORT, CLIENTS_PORT, COORDINATOR_PORT, WORKER_PORT, STORE_PORT = 2379, 7700, 7701, 7800, 7709
GAUGE_PORT = 7708
LOGGED = ("query::coordinator::online", "layout::stored", "query::task::course")


def interface(machine: str) -> str:
    """Where it listens. Machines that are named 127.x.y.z can all be tried on one."""
    return machine if machine.startswith("127.") else "0.0.0.0"


@dataclass(frozen=True)
class Plan:
    folder: Path
    # Machines, by the names at which the others reach them. A coordinator's machine has a catalog member too.
    coordinators: list[str]
    workers: list[str]
    stores: list[str]
    events: int
    seed: int
    partitions: int
    copies: int
    # More than one, and each has a single thread.
    workers_each: int

    def write(self) -> None:
        """Keeps the credentials of an earlier plan, so that machines can be added."""
        self.folder.mkdir(parents=True, exist_ok=True)
        if not self.credentials.exists():
            flags = ["--dir", self.credentials, "--catalog-hosts", ",".join(self.coordinators)]
            (self.folder / "tokens.json").write_bytes(subprocess.check_output(["ballpark", "credentials", *flags]))
        (self.folder / "plan.json").write_text(json.dumps(asdict(self) | {"folder": None}))

    @staticmethod
    def read(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()) | {"folder": folder})

    @property
    def credentials(self) -> Path:
        return self.folder / "credentials"

    @property
    def urls(self) -> list[str]:
        return [f"http://{machine}:{CLIENTS_PORT}" for machine in self.coordinators]

    @property
    def token(self) -> str:
        return json.loads((self.folder / "tokens.json").read_text())["admin"]

    def environment(self, machine: str) -> dict[str, str]:
        store = machine if machine in self.stores else self.stores[crc32(machine.encode()) % len(self.stores)]
        return os.environ | {
            "BALLPARK_URL": ",".join(self.urls),
            "BALLPARK_TOKEN": self.token,
            "AWS_ENDPOINT_URL": f"http://{store}:{STORE_PORT}",
            "AWS_SKIP_SIGNATURE": "true",
            # The report takes each round's times from these lines.
            "BALLPARK_LOG": ",".join(["warn,ballpark=info", *(f"ballpark_{it}=debug" for it in LOGGED)]),
        }

    def send(self, path: str, body: dict | None = None, coordinator: int = 0):
        """The response, once its headers have come."""
        url, headers = self.urls[coordinator % len(self.urls)], {"Authorization": f"Bearer {self.token}"}
        return urlopen(Request(url + path, body and json.dumps(body).encode(), headers), timeout=60)

    def status(self, coordinator: int = 0) -> dict:
        with self.send("/v1/status", coordinator=coordinator) as reply:
            return json.load(reply)
