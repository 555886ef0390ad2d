"""A coordinator that is farther from the catalog than a busy one."""

import contextlib
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from test_replaced_coordinator import command_of


def relay(source, sink, delay):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 20):
            time.sleep(delay)
            sink.sendall(piece)
    sink.close()


def serve_slowly(listener, port):
    with contextlib.suppress(OSError):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in ((near, far, 0.15), (far, near, 0)):
                threading.Thread(target=relay, args=ends, daemon=True).start()


def test_it_does_not_lose_every_race_for_the_next_version(up):
    cluster, over = up("--workers 2 --coordinators 2 --catalog etcd"), threading.Event()

    def keep_busy(n):
        while not over.is_set():
            cluster.sql(f"CREATE OR REPLACE VIEW busy{n} AS SELECT 1")

    with contextlib.ExitStack() as afterwards:
        command = command_of(cluster, "coordinator-1")
        cluster.kill("coordinator-1")
        for port in (node["port"] for node in cluster.nodes.values() if node["role"] == "catalog"):
            listener = afterwards.enter_context(socket.create_server(("127.0.0.1", 0)))
            threading.Thread(target=serve_slowly, args=(listener, port), daemon=True).start()
            command = [word.replace(f":{port}", f":{listener.getsockname()[1]}") for word in command]
        far = afterwards.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        afterwards.callback(far.kill)
        assert far.stdout.read(1)
        busy = afterwards.enter_context(ThreadPoolExecutor(8)).map(keep_busy, range(8))
        afterwards.callback(over.set)
        for n in range(2):
            cluster.sql(f"CREATE VIEW far{n} AS SELECT 1", url=cluster.urls[1], seconds=30)
    list(busy)
