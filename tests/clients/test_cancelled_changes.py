"""Whoever cancels a change is told whether it was committed.

The workers are paused. An UPDATE then waits for them before its commit. A DELETE of every row needs no worker until
it has been committed, and then waits for them to mirror the catalog.
"""

import json
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest
from conftest import ROOT, address, eventually
from playwright.sync_api import expect
from test_console import expect_state, run
from test_terminal import Terminal


class Change:
    def __init__(self, cluster, table, commits):
        self.cluster, self.table, self.commits = cluster, table, commits
        self.sql = f"DELETE FROM {table}" if commits else f"UPDATE {table} SET v = v - 10"

    @contextmanager
    def held(self, start):
        with self.cluster.paused("worker"):
            started = start()
            eventually(self.is_held)
            yield started

    def is_held(self):
        status = json.loads(self.cluster.get("/v1/status"))
        (rows,) = (table["rows"] for table in status["tables"] if table["name"] == self.table)
        return status["queries"] and (rows == 0) == self.commits


@pytest.fixture(params=[False, True], ids=["before_the_commit", "during_the_commit"])
def change(request, cluster, table):
    cluster.sql(f"CREATE TABLE {table} AS SELECT 100 AS v")
    yield Change(cluster, table, request.param)
    eventually(lambda: not cluster.queries())
    assert cluster.sql(f"SELECT v FROM {table}") == ([] if request.param else [[100]])


def send(cluster, method, url, body=None):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    return urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method))


def post(change):
    return send(change.cluster, "POST", f"{change.cluster.urls[0]}/v1/query", json.dumps({"sql": change.sql}).encode())


def test_delete_through_another_coordinator(cluster, change):
    def cancel():
        try:
            return send(cluster, "DELETE", f"{cluster.urls[1]}/v1/query/{query_id}").status
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)["error"]["code"]

    with change.held(lambda: post(change)) as reply:
        query_id = json.loads(reply.readline())["query_id"]
        assert cancel() == ((409, "committing") if change.commits else 200)
    assert json.loads(reply.readlines()[-1])["state"] == ("exact" if change.commits else "cancelled")
    assert cancel() == ((409, "committed") if change.commits else (404, "unknown_query"))


def test_the_history_of_a_change_whose_client_left(cluster, change):
    with change.held(lambda: post(change)) as reply:
        query_id = json.loads(reply.readline())["query_id"]
        reply.close()
        eventually(lambda: not cluster.queries())
    sql = f"SELECT outcome, error LIKE '%may have taken effect%' FROM query_history WHERE query_id = '{query_id}'"
    assert eventually(lambda: cluster.sql(sql)) == [["failed", True] if change.commits else ["cancelled", None]]


def test_escape_in_the_console(change, page):
    with change.held(lambda: run(page, change.sql)):
        page.get_by_label("SQL").blur()
        with page.expect_response(lambda reply: reply.request.method == "DELETE"):
            page.keyboard.press("Escape")
    expect_state(page, "Exact" if change.commits else "Cancelled")
    expect(page.locator("#verdict")).to_contain_text("too late to cancel" if change.commits else "nothing was changed")


def test_ctrl_c_on_a_terminal(cluster, change, tmp_path):
    with change.held(lambda: Terminal(cluster, tmp_path, "query", change.sql)) as terminal:
        terminal.shows("result")
        terminal.program.sendintr()
        terminal.shows("Cancelling|cancelled" if change.commits else "cancelled")
    screen = terminal.shows("exact · 1 row|cancelled")
    assert ("the change was committed" if change.commits else "Nothing was changed") in screen


def test_ctrl_c_in_python(cluster, change):
    program = f"""
import signal
import ballpark
# A job that a shell has put in the background inherits an ignored SIGINT.
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    ballpark.Client().query({change.sql!r}).exact()
except ballpark.Interrupted as interrupt:
    print(interrupt.committed)
"""
    command, options = [sys.executable, "-c", program], {"env": cluster.environment, "cwd": ROOT / "python"}

    def cancels():
        return sum(cluster.log(f"coordinator-{at}").count("too late to cancel") for at in range(2))

    with change.held(lambda: subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)) as python:
        before = cancels()
        python.send_signal(signal.SIGINT)
        eventually(lambda: python.poll() is not None or cancels() > before)
    assert python.communicate(timeout=60)[0] == f"{change.commits}\n"


def test_a_postgresql_cancel(cluster, change):
    with psycopg.connect(address(cluster), autocommit=True) as db, ThreadPoolExecutor(1) as pool:
        with change.held(lambda: pool.submit(db.execute, change.sql)) as running:
            db.cancel()
            if not change.commits:
                assert isinstance(running.exception(timeout=60), psycopg.errors.QueryCanceled)
        if change.commits:
            assert running.result().statusmessage == "DELETE 1"
