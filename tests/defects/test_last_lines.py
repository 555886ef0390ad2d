"""A node's log says why it ended."""

import json
import os
import signal

from harness import eventually

SIGNALS = [signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGABRT, signal.SIGUSR1]


def endings(cluster, name):
    return [json.loads(line) for line in cluster.log(name).splitlines() if '"message":"ended by' in line]


def test_N16_a_node_names_the_signal_that_ends_it_and_its_sender(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    for number in SIGNALS:
        # A worker that has mapped a file has another handler of SIGBUS.
        cluster.sql("SELECT SUM(x) FROM t")
        os.kill(pid := cluster.nodes["worker-0"]["pid"], number)
        eventually(lambda: not cluster.alive("worker-0"))
        cluster.start("worker-0")
        assert endings(cluster, "worker-0")[-1] == {
            "level": "ERROR",
            "message": f"ended by {number.name}",
            "pid": pid,
            "sender": os.getpid(),
        }
    assert len(endings(cluster, "worker-0")) == len(SIGNALS)


def test_N16_the_next_start_tells_of_a_kill_and_not_of_a_stop(up):
    cluster = up("--workers 1")
    cluster.down()
    cluster.manage("up")
    for name in cluster.nodes:
        assert not endings(cluster, name)
        pid = cluster.nodes[name]["pid"]
        cluster.kill(name)
        cluster.start(name)
        assert [(it["pid"], "SIGKILL" in it["message"]) for it in endings(cluster, name)] == [(pid, True)]
