"""Real clients against a real cluster: psql, drivers, a browser, a notebook and a terminal.

To hold a query in mid-flight without racing it, a test pauses the workers. To see that a query was cancelled,
it then waits for the coordinators to stop listing it, which a held query never does by itself.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import duckdb
import pytest
from playwright.sync_api import expect, sync_playwright
from waits import record

ROOT = Path(__file__).parents[2]
BINARY = os.environ.get("BALLPARK_BINARY", ROOT / "target/release/ballpark")

HOSTILE = "<img src=x onerror=alert(1)>\x1b[2J='\""
TABLES = {
    "sales": """SELECT i AS id, (i % 20000)::INTEGER AS shop, ['north', 'south', 'west'][1 + i % 3] AS region,
                (50 + hash(i) % 10000 / 100)::DECIMAL(12, 2) AS amount FROM range(2000000) r(i)""",
    "kinds": f"""SELECT * FROM (VALUES
                (1::INTEGER, true, (-3)::SMALLINT, 9007199254740993, 0.1::DOUBLE, (-12345.60)::DECIMAL(12, 2),
                 DATE '2026-04-01', TIMESTAMP '2026-04-01 08:30:00.25', '{HOSTILE.replace("'", "''")}'),
                (2, false, 0, -1, 1e300, 0.05, DATE '1999-12-31', TIMESTAMP '1969-01-01', ''),
                (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
                ) t (id, flag, small, big, ratio, price, day, moment, label)""",
}
#: One group is nearly all of it. Those of the shops are too small for a sample to come within 1%.
LOPSIDED = "SELECT GREATEST(shop, 19900) AS shops, AVG(amount) AS mean FROM sales GROUP BY 1 ORDER BY 1"
BY_REGION = "SELECT region, AVG(amount) AS mean FROM sales GROUP BY region ORDER BY region"
KINDS = "SELECT * FROM kinds ORDER BY id"


def is_stopped(pid):
    """A process runs on until one of its threads has had a core, and has taken the signal."""
    states = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            states.append((thread / "stat").read_text().rsplit(")", 1)[1].split()[0])
    return set(states) <= set("TZX")


def eventually(condition):
    """The limit only keeps a failure from hanging."""
    deadline = time.monotonic() + 60
    while not (outcome := condition()):
        assert time.monotonic() < deadline, "it never came about"
        time.sleep(0.05)
    record(deadline - 60, 60)
    return outcome


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as free:
        return free.getsockname()[1]


def address(cluster, token=None):
    return f"postgres://analyst:{token or cluster.token}@127.0.0.1:{cluster.port}/ballpark"


class Cluster:
    def __init__(self, folder):
        self.folder = folder

    def manage(self, verb, *arguments):
        subprocess.run(
            [BINARY, "cluster", verb, "--dir", self.folder, *arguments], check=True, capture_output=True
        )
        described = json.loads((self.folder / "cluster.json").read_text())
        self.urls, self.tokens, self.nodes = described["urls"], described["tokens"], described["nodes"]
        self.token, self.port = described["token"], urlsplit(self.urls[0]).port
        self.environment = {**os.environ, "BALLPARK_URL": ",".join(self.urls), "BALLPARK_TOKEN": self.token}

    def run(self, *arguments, check=True, input=None, **variables):
        environment = {**self.environment, **variables}
        done = subprocess.run(
            [BINARY, *arguments], env=environment, capture_output=True, text=True, input=input
        )
        assert (done.returncode == 0) == check, done.stderr
        return done.stdout if check else done.stderr

    def sql(self, sql):
        """The rows of the exact answer."""
        return json.loads(self.run("query", "--format", "ndjson", sql).splitlines()[-1])["rows"]

    def issue(self, name, *flags):
        return self.run("token", name, *flags, "--file", self.folder / "credentials/tokens").strip()

    def get(self, path):
        request = urllib.request.Request(
            self.urls[0] + path, headers={"Authorization": f"Bearer {self.token}"}
        )
        with urllib.request.urlopen(request) as reply:
            return reply.read().decode()

    def queries(self):
        return json.loads(self.get("/v1/status"))["queries"]

    def coordinators_of(self, query_id):
        names = [node["name"] for node in self.nodes if node["role"] == "coordinator"]
        return [name for name in names if query_id in self.log(name)]

    def coordinator_of(self, query_id):
        return eventually(lambda: self.coordinators_of(query_id))[0]

    def pid(self, name):
        return next(node["pid"] for node in self.nodes if node["name"] == name)

    def log(self, name):
        return (self.folder / f"logs/{name}.log").read_text()

    @contextmanager
    def paused(self, prefix):
        pids = [node["pid"] for node in self.nodes if node["name"].startswith(prefix)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            eventually(lambda: all(map(is_stopped, pids)))
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def seem_cut_off(self, query_id):
        """With the workers paused, pauses the other coordinator too, until the query's own has sent it away."""
        own = self.coordinator_of(query_id)
        with self.paused({"coordinator-0": "coordinator-1", "coordinator-1": "coordinator-0"}[own]):
            eventually(lambda: any(query_id in line and "cut off" in line for line in self.log(own).splitlines()))

    @contextmanager
    def expecting_a_cancel(self):
        with self.paused("worker"):
            yield
            eventually(lambda: not self.queries())


@pytest.fixture(scope="session")
def reference():
    database = duckdb.connect()
    for name, select in TABLES.items():
        database.execute(f"CREATE TABLE {name} AS {select}")
    return lambda sql: database.execute(sql).fetchall()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, reference):
    folder = tmp_path_factory.mktemp("ballpark")
    cluster = Cluster(folder / "cluster")
    cluster.manage("up", "--workers", "3", "--coordinators", "2")
    try:
        for name in TABLES:
            reference(f"COPY {name} TO '{folder / name}.parquet'")
            cluster.run("load", name, f"{folder / name}.parquet", "--shard-key", "id")
        cluster.run("generate", "--events", "1e6")
        yield cluster
    finally:
        cluster.manage("down")


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser, cluster):
    """Every test also requires that no script fails, no dialog opens, and nothing comes from elsewhere."""
    with browser.new_context(viewport={"width": 1280, "height": 800}) as context:
        page, troubles = context.new_page(), []
        page.on("pageerror", troubles.append)
        page.on("dialog", troubles.append)
        page.on("request", lambda request: cluster.urls[0] in request.url or troubles.append(request))
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        expect(page.locator("#tables")).to_contain_text("sales")
        yield page
        assert not troubles


@pytest.fixture
def table(cluster):
    """A name that no other test uses. Whatever starts with it is dropped afterwards."""
    name = f"t{uuid.uuid4().hex[:8]}"
    yield name
    for kind in ("VIEW", "TABLE"):
        for made, *_ in cluster.sql(f"SHOW {kind}S"):
            if made.startswith(name):
                cluster.sql(f'DROP {kind} IF EXISTS "{made}"')


@pytest.fixture
def means(reference):
    """The exact answer to BY_REGION."""
    return [(region, pytest.approx(mean, rel=1e-9)) for region, mean in reference(BY_REGION)]


def require_estimate(rows, reference):
    """Rows of region, mean, low and high, stopped at 1%. Five half-widths miss less than once in a lifetime."""
    for (region, mean, low, high), (wanted, truth) in zip(rows, reference(BY_REGION), strict=True):
        assert region == wanted and low < mean < high
        assert high - low <= 0.02 * mean
        assert abs(mean - truth) <= 2.5 * (high - low)
