"""A command or a connection that a fault interrupts leaves nothing half done, and says what happened."""

import contextlib
import json
import os
import resource
import socket
import subprocess
import threading

import ballpark
import pyarrow
import pytest
from harness import BINARY, Refused, eventually
from sources import answer
from test_liveness import cut  # noqa: F401
from test_transactions import postgres


def test_RA12_CA11_a_client_that_leaves_while_the_catalog_is_away_commits_nothing(up):
    cluster = up("--workers 1 --catalog etcd")
    cluster.sql("CREATE TABLE kept (x INT)")
    members = [name for name, node in cluster.nodes.items() if node["role"] == "catalog"][:2]
    with contextlib.closing(postgres(cluster)) as db:
        db.execute("BEGIN; CREATE TABLE half_made AS SELECT 1 AS x")
        list(map(cluster.kill, members))
    eventually(lambda: not answer(cluster, "SHOW TABLES"))
    list(map(cluster.start, members))
    assert [row[0] for row in eventually(lambda: answer(cluster, "SHOW TABLES"))] == ["kept"]


def test_OB06_a_token_that_cannot_be_written_whole_leaves_the_file_as_it_was(tmp_path):
    command = [BINARY, "token", "ada", "--role", "reader", "--file", file := tmp_path / "tokens"]
    subprocess.run(command, check=True, capture_output=True)
    before = file.read_bytes()

    def leave_room_for_a_part():
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(before) + 6,) * 2)

    done = subprocess.run(
        command, check=False, capture_output=True, preexec_fn=leave_room_for_a_part, restore_signals=False
    )
    assert done.returncode > 0 and file.read_bytes() == before


def test_OB09_a_backup_ends_if_its_coordinator_falls_silent_within_the_listing(tmp_path):
    def begin_every_listing(listener, held):
        with contextlib.suppress(OSError):
            while client := held.enter_context(listener.accept()[0]):
                if b"/v1/backup" in client.recv(65536):
                    client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{")

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as held:
        threading.Thread(target=begin_every_listing, args=(listener, held), daemon=True).start()
        given = os.environ | {"BALLPARK_URL": f"http://127.0.0.1:{listener.getsockname()[1]}", "BALLPARK_TOKEN": "any"}
        assert subprocess.run([BINARY, "backup", tmp_path], env=given, check=False, timeout=120).returncode


def test_W64_an_undo_that_is_cut_off_says_whether_it_may_have_taken_effect(cut, up):  # noqa: F811
    cluster = up("--workers 2 --coordinators 2 --layout fixed")
    for load_id in ("first", "second"):
        cluster.load("t", "SELECT 1 AS id", f"--load-id {load_id}")
    cut(cluster, ["coordinator-0"], ["worker-0", "worker-1"])
    with pytest.raises(Refused) as refusal:
        cluster.http("DELETE", "/v1/tables/t/loads/second")
    [[rows]] = cluster.sql("SELECT COUNT(*) FROM t", url=cluster.urls[1])
    assert rows == 2 or json.loads(refusal.value.body)["error"]["code"] == "outcome_unknown"


def test_CA47_a_long_load_under_tls_is_told_why_it_was_refused(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t (id BIGINT)")
    cluster.kill("coordinator-0")
    keys = cluster.dir / "credentials"
    cluster.variables = {"BALLPARK_TLS_CERTIFICATE": str(keys / "node.pem"), "BALLPARK_TLS_KEY": str(keys / "node.key")}
    cluster.start("coordinator-0")
    client = ballpark.Client(cluster.urls[0].replace("http:", "https:"), cluster.token, ca=str(keys / "authority.pem"))

    def serves():
        with contextlib.suppress(ballpark.Error):
            return client.query("SELECT COUNT(*) FROM t").exact().rows

    eventually(serves)
    with pytest.raises(ballpark.Error) as failure:
        client.load("t", pyarrow.table({"other": pyarrow.chunked_array([pyarrow.repeat(0.5, 1_000_000)] * 5_000)}))
    assert not failure.value.transient
