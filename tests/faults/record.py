"""The record: everything that clients sent and received, and everything done to the cluster, in order.

It is gzipped JSON, one event a line, on one clock. Sending is written before it happens and receiving after,
so "A was received before B was sent" in the record is true of the world.
"""

import gzip
import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

Event = dict


class Recorder:
    def __init__(self, path: Path) -> None:
        # Compressing here would keep hundreds of clients waiting for the lock, and make the cluster look late.
        with path.open("wb") as file:
            self._gzip = subprocess.Popen(
                ["gzip", "-1"], stdin=subprocess.PIPE, stdout=file, text=True, bufsize=1 << 20
            )
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        # For those who need to know what is written, as it is written.
        self.listeners: list[Callable[[Event], None]] = []

    def __call__(self, event: str, **fields) -> None:
        """Each event carries the load average, which tells a starved machine from a slow cluster."""
        with self._lock:
            at = round(time.monotonic() - self._origin, 4)
            line = {"at": at, "event": event, "load_average": round(os.getloadavg()[0]), **fields}
            self._gzip.stdin.write(json.dumps(line, default=str) + "\n")
            for listener in self.listeners:
                listener(line)

    @contextmanager
    def listening(self, listener: Callable[[Event], None]) -> Iterator[None]:
        with self._lock:
            self.listeners.append(listener)
        try:
            yield
        finally:
            with self._lock:
                self.listeners.remove(listener)

    def close(self) -> None:
        with self._lock:
            self._gzip.communicate()


def read(path: Path) -> list[Event]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]
