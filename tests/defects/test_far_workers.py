"""Workers whose replies take longer than a reader waits for their marks."""

import contextlib
import queue
import socket
import threading
import time

from harness import eventually
from test_catalog import change_node
from test_durability import count, ids, status


def delayed(source, sink, delay):
    """Adds latency, and limits no bandwidth."""
    pieces = queue.Queue()

    def send():
        with contextlib.suppress(OSError):
            while (item := pieces.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send, daemon=True).start()
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 20):
            pieces.put((time.monotonic() + delay[0], piece))
    pieces.put((0, b""))


def proxy(listener, port, delay):
    with contextlib.suppress(OSError):
        while near := listener.accept()[0]:
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                for ends in ((near, far), (far, near)):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=delayed, args=(*ends, delay), daemon=True).start()


def test_SG01_queries_end_when_three_workers_are_far_away(up):
    cluster, delay = up("--workers 3 --partitions 4 --layout fixed"), [0]
    cluster.load("t", ids(0, 1000))
    with contextlib.ExitStack() as afterwards:
        for name in ("worker-0", "worker-1", "worker-2"):
            listener = afterwards.enter_context(socket.create_server(("127.0.0.1", 0)))
            threading.Thread(target=proxy, args=(listener, cluster.nodes[name]["port"], delay), daemon=True).start()
            cluster.kill(name)
            change_node(cluster, name, flags=[f"--advertise=127.0.0.1:{listener.getsockname()[1]}"])
            cluster.start(name)
        eventually(lambda: all(worker["up"] for worker in status(cluster)["workers"]))
        assert count(cluster) == 1000
        delay[0] = 0.11
        cluster.sql("INSERT INTO t VALUES (1, 1)")
        eventually(lambda: all(worker["up"] for worker in status(cluster)["workers"]))
        assert count(cluster, seconds=25) == 1001
