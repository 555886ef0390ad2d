"""The catalog's replica set on a large cluster, and the start of its etcd members."""

import contextlib
import json
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import BINARY, Refused, eventually
from test_catalog import change_node, listens, sleep_through
from test_durability import count, count_or_none, data_dir, ids, keep_catalog, status

SMALL = "--layout fixed --worker-flag=--memory=300 --worker-flag=--threads=1 --coordinator-flag=--memory=600"

# It stands for a release that has no experimental flags.
ETCD_3_7 = """#!/bin/bash
case "$*" in
  --version) echo "etcd Version: 3.7.0"; exit ;;
  *--experimental-*) echo "flag provided but not defined: -experimental" >&2; exit 2 ;;
esac
exec etcd "${@/#--peer-skip-client-san/--experimental-peer-skip-client-san}"
"""


def replicas(cluster):
    """The members of the last replica set that was adopted. Any coordinator may lead while the cluster starts."""
    logs = "".join(cluster.log(name) for name in cluster.nodes if name.startswith("coordinator"))
    adoptions = sorted(line for line in logs.splitlines() if "new replica set" in line)
    return re.findall(r"worker-\d+", adoptions[-1]) if adoptions else []


def seven_replicas(cluster, without=()):
    eventually(lambda: len(set(replicas(cluster)) - set(without)) == 7)
    return replicas(cluster)


def test_T01_dead_workers_and_a_lost_coordinator_do_not_stop_the_cluster(up):
    """The dead workers are all replicas of the catalog. The pause stands for an election, and is a lapse."""
    cluster = up(f"--workers 12 --copies 4 --coordinators 3 --catalog etcd {SMALL}")
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
    for name in [*seven_replicas(cluster)[:3], "coordinator-0", "catalog-0"]:
        cluster.kill(name)
    cluster.pause("catalog-1")
    time.sleep(2)
    cluster.resume("catalog-1")
    for url in cluster.urls[1:]:
        assert eventually(lambda url=url: count_or_none(cluster, url=url), 20) == 1000
    cluster.load("t", ids(1000, 1005))
    assert [count(cluster, url=url) for url in cluster.urls[1:]] == [1005, 1005]


def test_T01_a_rollback_to_an_earlier_replica_set_misses_no_load(up):
    """Six of the first seven replicas miss the load, so only the change of the set can lead a coordinator to it."""
    cluster = up(f"--workers 14 --copies 14 {SMALL} --coordinator-flag=--away-seconds=1")
    cluster.load("t", ids(0, 1000))
    eventually(lambda: not status(cluster)["tables"][0]["short_of_copies"])
    first = seven_replicas(cluster)[:6]
    put_back = keep_catalog(cluster)
    # The replicas keep running, so that this is no cold start, and a quorum decides.
    for sleepers in (first[:3], first[3:]):
        sleep_through(cluster, *sleepers)
        last = seven_replicas(cluster, without=sleepers)
    cluster.load("t", ids(1000, 1005))

    cluster.kill("coordinator-0")
    for name in set(cluster.nodes) - {"coordinator-0", *first}:
        cluster.pause(name)
    put_back()
    (data_dir(cluster, "coordinator-0") / "catalog-marks").unlink()
    for name in first:
        cluster.resume(name)
    cluster.start("coordinator-0")
    eventually(lambda: listens(cluster) and "catches up" in cluster.log("coordinator-0"))
    with pytest.raises(Refused, match="until more workers answer"):
        count(cluster)
    for name in last[:4]:
        cluster.resume(name)
    assert eventually(lambda: count_or_none(cluster), 30) == 1005


def test_T01_a_replica_set_that_has_lost_its_quorum_is_mended_by_retiring_the_dead(up):
    cluster = up(f"--workers 11 {SMALL}")
    dead = seven_replicas(cluster)[:4]
    for name in dead:
        cluster.kill(name)
    error = cluster.failure("CREATE TABLE u (id BIGINT)")
    assert error["code"] == "outcome_unknown" and f"without {', '.join(dead)}" in error["message"]
    for name in dead:
        cluster.run("retire", name, check=name == dead[-1])
    seven_replicas(cluster, without=dead)
    cluster.load("t", ids(0, 1000))
    cluster.kill("coordinator-0")
    cluster.start("coordinator-0")
    assert eventually(lambda: count_or_none(cluster), 30) == 1000


def test_V07_a_member_keeps_its_log_if_its_etcd_will_not_run(up, tmp_path):
    cluster = up("--workers 1 --catalog etcd")
    cluster.load("t", ids(0, 10))
    cluster.manage("stop", "catalog-0")

    def logs():
        return {file: file.stat().st_mtime_ns for file in data_dir(cluster, "catalog-0").rglob("*.wal")}

    before, start = logs(), ["cluster", "start", "--dir", cluster.dir, "catalog-0"]
    settings = {"ETCD_ELECTION_TIMEOUT": "2500", "ETCD_NAME": "a", "ETCD_MAX_WALS": "x", "ETCD_CONFIG_FILE": "a.yml"}
    for variable, value in settings.items():
        done = cluster.run(*start, env={variable: value}, check=False)
        assert done.returncode != 0 and variable in done.stderr
        assert before and logs() == before

    program = tmp_path / "etcd-3.7"
    program.write_text(ETCD_3_7)
    program.chmod(0o755)
    cluster.variables["BALLPARK_ETCD_PROGRAM"] = str(program)
    cluster.manage("up")
    cluster.kill("catalog-1")
    assert eventually(lambda: count_or_none(cluster), 30) == 10


def free_port_pairs():
    """Ports that are free on IPv6 with the next one. They lie below those of local clusters and of the kernel."""
    for port in range(10000, 19000, 2):
        try:
            for each in (port, port + 1):
                socket.create_server(("::1", each), family=socket.AF_INET6).close()
        except OSError:
            continue
        yield port


@pytest.mark.skipif(not Path("/proc/net/if_inet6").exists(), reason="it needs IPv6")
def test_V08_a_cluster_is_founded_on_ipv6_and_a_member_rejoins(tmp_path):
    keys, ports = tmp_path / "keys", free_port_pairs()
    made = subprocess.run([BINARY, "credentials", "--dir", keys], check=True, capture_output=True)
    at = {name: f"[::1]:{next(ports)}" for name in ("m0", "m1", "m2", "nodes", "clients")}
    members = {name: at[name] for name in ("m0", "m1", "m2")}
    variables = {"BALLPARK_URL": f"http://{at['clients']}", "BALLPARK_TOKEN": json.loads(made.stdout)["admin"]}

    def succeeds(sql):
        return subprocess.run([BINARY, "query", sql], env=variables, timeout=60, check=False).returncode == 0

    with contextlib.ExitStack() as running:

        def start(role, name, *flags):
            command = [BINARY, role, "--name", name, "--data-dir", tmp_path / name, "--credentials", keys, *flags]
            node = running.enter_context(subprocess.Popen(command))
            running.callback(node.kill)
            return node

        def start_member(name):
            return start("catalog", name, "--listen=[::1]", "--members", ",".join(map("=".join, members.items())))

        first, second, _ = map(start_member, members)
        addresses = ["--listen", at["nodes"], "--clients", at["clients"], "--etcd", ",".join(members.values())]
        start("coordinator", "c", "--new-cluster", "--allow-one-host", *addresses)
        start("worker", "w", "--host=w", "--listen=[::1]:0", "--join", at["nodes"])
        eventually(lambda: succeeds("CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS id"))

        first.kill()
        first.wait()
        start_member("m0")
        peer_port = int(members["m0"].rsplit(":", 1)[1]) + 1

        def has_rejoined():
            with contextlib.suppress(OSError), socket.create_connection(("::1", peer_port), 1):
                return True

        eventually(has_rejoined, 30)
        second.kill()
        eventually(lambda: succeeds("INSERT INTO t VALUES (2)"))


def test_V07_a_variable_that_etcd_refuses_only_after_opening_its_folder_costs_no_log(up, tmp_path):
    cluster = up("--workers 1 --catalog etcd")
    cluster.load("t", ids(0, 10))
    cluster.manage("stop", "catalog-0")
    # A trial may append to the log, so a file of our own tells whether the folder has been deleted.
    (marker := data_dir(cluster, "catalog-0") / "etcd/marker").touch()
    settings = {"ETCD_CIPHER_SUITES": "none", "ETCD_AUTH_TOKEN": "none", "ETCD_LISTEN_METRICS_URLS": cluster.urls[0]}
    for variable, value in settings.items():
        done = cluster.run("cluster", "start", "--dir", cluster.dir, "catalog-0", env={variable: value}, check=False)
        assert done.returncode != 0 and marker.exists() and variable in done.stderr

    cluster.variables["ETCD_LOG_OUTPUTS"] = str(log := tmp_path / "etcd.log")
    cluster.start("catalog-0")
    cluster.kill("catalog-1")
    assert eventually(lambda: count_or_none(cluster), 30) == 10
    assert log.exists()


# It finds the damage in a member's folder that has the file `damaged`, but only after six seconds.
SLOW_ETCD = """#!/bin/bash
for word in "$@"; do
  [ -e "$word/damaged" ] && { sleep 6 <&- 2>&-; echo "fatal: walpb: crc mismatch" >&2; exit 1; }
done
exec etcd "$@"
"""


def test_W46_damage_that_etcd_is_slow_to_find_does_not_block_a_cold_start(up, tmp_path):
    """catalog-2 outlives the others, so no log is longer, and it wins a tie."""
    cluster = up("--workers 1 --catalog etcd")
    cluster.load("t", ids(0, 10))
    for name in sorted(cluster.nodes, key=lambda name: (name.startswith("catalog"), name)):
        cluster.kill(name)
    (data_dir(cluster, "catalog-2") / "etcd/damaged").touch()
    program = tmp_path / "slow-etcd"
    program.write_text(SLOW_ETCD)
    program.chmod(0o755)
    cluster.variables["BALLPARK_ETCD_PROGRAM"] = str(program)
    cluster.manage("up")
    assert count(cluster) == 10


ONLY_ONE_ZONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk of the other zone was in reach")


@pytest.mark.parametrize("is_all_away", [False, pytest.param(True, marks=ONLY_ONE_ZONE)])
def test_a_load_outlives_the_catalog_and_the_zone_of_all_the_replicas_that_were_up(up, is_all_away):
    cluster = up(f"--workers 8 --zones 2 {SMALL} --coordinator-flag=--away-seconds=3600")
    in_zone = [{name for name, node in cluster.nodes.items() if node.get("zone") == f"zone-{n}"} for n in (0, 1)]
    eventually(lambda: [len(zone.intersection(replicas(cluster))) for zone in in_zone] == [3, 3])
    cluster.load("t", ids(0, 1000))
    put_back = keep_catalog(cluster)
    away = in_zone[1] if is_all_away else in_zone[1].intersection(replicas(cluster))
    for name in away:
        cluster.kill(name)
    cluster.load("t", ids(1000, 1005))

    for name in {"coordinator-0", *in_zone[0]}:
        cluster.kill(name)
    put_back()
    change_node(cluster, "coordinator-0", flags=["--trust-catalog"])
    for name in [*away, "coordinator-0"]:
        cluster.start(name)
    assert eventually(lambda: listens(cluster) and count_or_none(cluster)) == 1005
