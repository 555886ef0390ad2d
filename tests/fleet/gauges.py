"""What a machine's hardware can do, from which the least time of a phase is counted."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plan import GAUGE_PORT, interface

BLOCK = os.urandom(1 << 20)
DISK_MIB, NETWORK_SECONDS, PATIENCE_SECONDS = 1024, 3, 60


def disk_mib_a_second(folder: Path) -> float:
    began, path = time.monotonic(), folder / "gauge"
    with path.open("wb") as file:
        for _ in range(DISK_MIB):
            file.write(BLOCK)
        os.fsync(file)
    took = time.monotonic() - began
    path.unlink()
    return DISK_MIB / took


def network_mib_a_second(me: str, following: str) -> float:
    """Sends to the following machine of a ring, and returns what arrives meanwhile from the one before."""

    def send() -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (connection := socket.socket()).connect_ex((following, GAUGE_PORT)) and time.monotonic() < deadline:
            connection.close()
            time.sleep(0.1)
        with connection:
            end = time.monotonic() + NETWORK_SECONDS
            while time.monotonic() < end:
                connection.sendall(BLOCK)

    with socket.create_server((interface(me), GAUGE_PORT)) as server, ThreadPoolExecutor() as pool:
        server.settimeout(PATIENCE_SECONDS)
        sending = pool.submit(send)
        with server.accept()[0] as connection:
            began, buffer = time.monotonic(), bytearray(BLOCK)
            received = sum(iter(lambda: connection.recv_into(buffer), 0))
            took = time.monotonic() - began
        sending.result()
    return received / len(BLOCK) / took
