"""A coordinator that was given up for lost, and started again elsewhere on an empty catalog, is still there."""

import contextlib
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import Refused, eventually
from test_clients_and_rights import nft  # noqa: F401


def command_of(cluster, name):
    return Path(f"/proc/{cluster.nodes[name]['pid']}/cmdline").read_text().split("\0")[:-1]


def elsewhere(address):
    return address.replace("127.0.0.1", "127.0.0.2")


def with_moved(command, *flags):
    return [elsewhere(word) if word.split("=")[0] in flags else word for word in command]


def count(cluster, url):
    """Or the refusal."""
    try:
        last = cluster.last("SELECT COUNT(*) FROM t", url=url)
        return last["rows"][0][0] if last["state"] == "exact" else str(last["error"])
    except (Refused, OSError) as refusal:
        return str(refusal)


@contextlib.contextmanager
def replacement(cluster, *moved_flags, name="coordinator-0", meanwhile=None):
    """Yields the URL and the process of a second coordinator, which is the only one that the workers join.

    With something to do `meanwhile`, they join both, and that is done before the second starts.
    """
    own = [word for word in command_of(cluster, "coordinator-0") if not word.startswith(("--data-", "--catalog-dir"))]
    folders = [f"--data-dir={cluster.folder}/new", f"--catalog-dir={cluster.folder}/new/catalog"]
    commands = [with_moved(own, "--listen", "--clients") + folders + [f"--name={name}"]]
    for worker in ("worker-0", "worker-1"):
        command = command_of(cluster, worker)
        old_join = [word for word in command if word.startswith("--join=") and meanwhile]
        commands.append(with_moved(command, "--join", *moved_flags) + old_join)
        cluster.kill(worker)
    with contextlib.ExitStack() as afterwards:

        def start(command):
            process = afterwards.enter_context(subprocess.Popen(command))
            afterwards.callback(process.kill)
            return process

        process = None if meanwhile else start(commands[0])
        for command in commands[1:]:
            start(command)
        if meanwhile:
            meanwhile()
            process = start(commands[0])
        url = elsewhere(cluster.urls[0])
        eventually(lambda: count(cluster, url) == 0)
        yield url, process


@pytest.fixture
def cluster(up):
    cluster = up("--workers 2 --partitions 1")
    cluster.sql("CREATE TABLE t (k BIGINT)")
    return cluster


def test_FD11_a_coordinator_that_wakes_after_it_was_replaced_answers_no_more(cluster):
    cluster.pause("coordinator-0")
    with replacement(cluster) as (url, _):
        cluster.sql("CREATE TABLE u (k BIGINT)", url=url)
        cluster.resume("coordinator-0")
        # It may have been paused with an entry that no worker had yet.
        refusals = ["coordinator_replaced", "catalog_forked"]
        eventually(lambda: any(code in str(count(cluster, cluster.urls[0])) for code in refusals))
        for rows in range(1, 4):
            cluster.sql("INSERT INTO t VALUES (1)", url=url)
            assert count(cluster, url) == rows
            assert any(code in str(count(cluster, cluster.urls[0])) for code in refusals)


def test_FD11_nor_does_one_that_reaches_no_worker(cluster):
    cluster.pause("coordinator-0")
    with replacement(cluster, "--listen") as (url, _):
        cluster.sql("INSERT INTO t VALUES (1)", url=url)
        cluster.resume("coordinator-0")
        for sql in ("SELECT COUNT(*) FROM t", "SELECT * FROM t", "SELECT SUM(k) FROM t WHERE k > 0"):
            assert next(it["state"] for it in cluster.updates(sql) if it["state"] != "running") == "waiting"
        assert cluster.sql("SELECT 1") == [[1]]


def test_FD11_a_count_that_waits_for_a_worker_ends_when_one_is_back(cluster):
    cluster.sql("INSERT INTO t VALUES (1)")
    for name in ("worker-0", "worker-1"):
        cluster.kill(name)
    updates = cluster.updates("SELECT COUNT(*) FROM t")
    assert any(it["state"] == "waiting" for it in updates)
    cluster.start("worker-1")
    assert [*updates][-1]["rows"] == [[1]]


def test_FD11_one_that_reaches_no_worker_lists_no_dropped_table(cluster):
    cluster.pause("coordinator-0")
    with replacement(cluster, "--listen") as (url, _):
        cluster.sql("DROP TABLE t", url=url)
        cluster.resume("coordinator-0")
        with pytest.raises(Refused, match="no worker answers"):
            cluster.sql("SHOW TABLES")


@pytest.mark.parametrize("name", ["coordinator-new", "coordinator-0"])
def test_RF05_the_old_one_does_not_stop_its_replacement_when_it_wakes_or_is_started_again(cluster, name):
    cluster.pause("coordinator-0")
    with replacement(cluster, name=name) as (url, _):
        cluster.sql("INSERT INTO t VALUES (1)", url=url)
        cluster.resume("coordinator-0")
        refusals = ["coordinator_replaced", "catalog_forked"]
        eventually(lambda: any(code in str(count(cluster, cluster.urls[0])) for code in refusals), 20)
        cluster.kill("coordinator-0")
        with contextlib.suppress(AssertionError):
            cluster.start("coordinator-0")
        eventually(lambda: "\nerror: " in cluster.log("coordinator-0"), 20)
        cluster.sql("INSERT INTO t VALUES (1)", url=url)
        assert count(cluster, url) == 2


def test_RF05_a_replacement_that_was_out_of_reach_when_the_old_one_started_gives_way(cluster):
    cluster.pause("coordinator-0")
    with replacement(cluster, name="coordinator-new") as (url, process):
        cluster.sql("INSERT INTO t VALUES (1)", url=url)
        cluster.kill("coordinator-0")
        process.send_signal(signal.SIGSTOP)
        cluster.start("coordinator-0")
        eventually(lambda: count(cluster, cluster.urls[0]) == 1)
        cluster.sql("INSERT INTO t VALUES (1)")
        process.send_signal(signal.SIGCONT)
        eventually(lambda: any(code in str(count(cluster, url)) for code in ["coordinator_replaced", "catalog_forked"]))
        cluster.load("t", "SELECT 1::BIGINT AS k")
        eventually(lambda: count(cluster, cluster.urls[0]) == 3)


def test_RF05_a_replacement_that_reaches_only_the_workers_does_not_start_beside_the_old_one(nft, up):  # noqa: F811
    cluster = up("--workers 2 --partitions 1")
    cluster.sql("CREATE TABLE t (k BIGINT)")
    old = cluster.nodes["coordinator-0"]["port"]
    nft("add table inet t; add chain inet t cuts { type filter hook output priority 0; }")
    nft(f"add rule inet t cuts meta skgid 1000 tcp dport {old} drop")
    own = [word for word in command_of(cluster, "coordinator-0") if not word.startswith(("--data-", "--catalog-dir"))]
    own += [f"--data-dir={cluster.folder}/new", f"--catalog-dir={cluster.folder}/new/catalog", "--name=coordinator-new"]
    with contextlib.ExitStack() as afterwards:
        for worker in ("worker-0", "worker-1"):
            command = [*command_of(cluster, worker), f"--join=127.0.0.2:{old}"]
            cluster.kill(worker)
            afterwards.callback(afterwards.enter_context(subprocess.Popen(command)).kill)
        eventually(lambda: count(cluster, cluster.urls[0]) == 0)
        command = with_moved(own, "--listen", "--clients")
        new = subprocess.run(command, check=False, group=1000, capture_output=True, text=True, timeout=30)
        assert "coordinator-0 is serving" in new.stderr
        cluster.sql("INSERT INTO t VALUES (1)")
        assert count(cluster, cluster.urls[0]) == 1


def test_SG06_an_empty_table_is_not_exported_on_no_workers_word(cluster):
    cluster.http("POST", "/v1/export", {"table": "t"}).read()
    for name in ("worker-0", "worker-1"):
        cluster.kill(name)
    with pytest.raises(Refused, match="no worker answers"):
        cluster.http("POST", "/v1/export", {"table": "t"})


@pytest.mark.parametrize("way_on", ["resume", "retire"])
def test_FD11_a_replacement_acknowledges_nothing_while_a_silent_worker_could_vouch_for_the_old_one(up, way_on):
    cluster = up("--workers 3 --partitions 1")
    cluster.sql("CREATE TABLE t (k BIGINT)")
    joins = cluster.log("coordinator-0").count("workers joined")

    def cut_off_the_old_one():
        eventually(
            lambda: (
                sum(map(int, re.findall(r'workers joined","workers":(\d+)', cluster.log("coordinator-0"))[joins:])) >= 2
            )
        )
        cluster.sql("CREATE VIEW v AS SELECT 1")
        cluster.pause("coordinator-0")
        cluster.pause("worker-2")

    with replacement(cluster, meanwhile=cut_off_the_old_one) as (url, first), contextlib.ExitStack() as afterwards:
        if way_on == "retire":
            first.kill()
            first.wait()
            afterwards.callback(afterwards.enter_context(subprocess.Popen(first.args)).kill)
            eventually(lambda: count(cluster, url) == 0)
        last = cluster.last("INSERT INTO t VALUES (1)", url=url)
        assert last["error"]["code"] == "outcome_unknown" and "worker-2" in last["error"]["message"]
        if way_on == "retire":
            cluster.run("retire", "worker-2", env={"BALLPARK_URL": url})
        else:
            cluster.resume("worker-2")
        eventually(lambda: cluster.last("INSERT INTO t VALUES (2)", url=url)["state"] == "exact")
        if way_on == "resume":
            cluster.resume("coordinator-0")
            assert count(cluster, cluster.urls[0]) != 0
