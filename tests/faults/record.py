"""The record: everything that clients sent and received, and everything done to the cluster, in order.

It is gzipped JSON, one event a line, on one clock. Sending is written before it happens and receiving after,
so "A was received before B was sent" in the record is true of the world.
"""

import gzip
import json
import os
import queue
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
        # So would writing to it, since a flush waits for the compressor.
        self._unwritten: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._writer = threading.Thread(target=self._write, daemon=True)
        self._writer.start()
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        # For those who need to know what is written, as it is written.
        self.listeners: list[Callable[[Event], None]] = []

    def __call__(self, event: str, **fields) -> None:
        """Each event carries the load average, which tells a starved machine from a slow cluster."""
        line = {"event": event, "load_average": round(os.getloadavg()[0]), **fields}
        text = json.dumps(line, default=str)
        # A thread that lost the interpreter in here would hold up all the others, so only the order is settled here.
        with self._lock:
            at = round(time.monotonic() - self._origin, 4)
            self._unwritten.put(f'{{"at": {at}, {text[1:]}\n')
            for listener in self.listeners:
                listener({"at": at, **line})

    def _write(self) -> None:
        while (text := self._unwritten.get()) is not None:
            self._gzip.stdin.write(text)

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
        self._unwritten.put(None)
        self._writer.join()
        self._gzip.communicate()


def read(path: Path) -> list[Event]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]
