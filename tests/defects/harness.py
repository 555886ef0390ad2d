"""A throw-away cluster of real processes, driven only through its commands and HTTP, and a DuckDB beside it."""

import contextlib
import datetime
import decimal
import fcntl
import json
import math
import os
import signal
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

import duckdb

sys.path.append(str(Path(__file__).parents[1]))
from waits import record, within

ROOT = Path(__file__).parents[2]
BINARY = str(Path(os.environ.get("BALLPARK_BINARY", ROOT / "target/release/ballpark")).resolve())


class Refused(Exception):
    """A request that got a 4xx or 5xx status."""

    def __init__(self, status, body):
        super().__init__(f"{status} {body}")
        self.status, self.body = status, body


class Cluster:
    """`flags` go to `ballpark cluster up`, and `variables` to every node."""

    def __init__(self, folder, flags, **variables):
        self.folder = Path(folder)
        self.variables = {"BALLPARK_TEST_HOLD": str(self.folder / "hold"), **variables}
        self.folder.mkdir(parents=True, exist_ok=True)
        self.dir = self.folder / "cluster"
        self.duckdb = duckdb.connect(config={"threads": 2, "memory_limit": "4GB"})
        self.duckdb.execute("SET enable_progress_bar = false")
        self.files = 0
        self.manage("up", *flags.split())

    def manage(self, verb, *words):
        command = [BINARY, "cluster", verb, "--dir", self.dir, *words]
        with within(180):
            done = subprocess.run(command, capture_output=True, text=True, timeout=180, env={**os.environ, **self.variables})
        assert done.returncode == 0, done.stderr
        described = json.loads((self.dir / "cluster.json").read_text())
        self.urls, self.token, self.tokens = described["urls"], described["token"], described["tokens"]
        self.nodes = {node["name"]: node for node in described["nodes"]}

    def down(self):
        for name in self.nodes:
            if self.alive(name):
                self.resume(name)
        self.manage("down")

    # Faults

    def alive(self, name):
        """A dead node's id may soon be another process's. Only the node itself holds its lock."""
        try:
            with open(self.dir / f"run/{name}.lock") as lock:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return False
        except FileNotFoundError:
            return False
        except BlockingIOError:
            return self._is_no_zombie(name)

    def _is_no_zombie(self, name):
        try:
            return Path(f"/proc/{self.nodes[name]['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def kill(self, name):
        os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        eventually(lambda: not self.alive(name))
        # Its other threads may outlast the first, and until they end `cluster up` takes it for running.
        with open(self.dir / f"run/{name}.lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)

    def pause(self, name):
        """Returns once it has stopped. Until one thread has had a core to take the signal, the others go on answering."""
        os.kill(pid := self.nodes[name]["pid"], signal.SIGSTOP)
        eventually(lambda: not any(map(may_run, Path(f"/proc/{pid}/task").glob("*"))))

    def resume(self, name):
        os.kill(self.nodes[name]["pid"], signal.SIGCONT)

    @contextlib.contextmanager
    def holding_queries(self, beyond=0):
        """Meanwhile a query with estimates reads no further once it has read more than that share."""
        (self.folder / "hold").write_text(str(beyond))
        yield
        (self.folder / "hold").unlink()

    def start(self, name):
        self.manage("start", name)

    def log(self, name):
        return (self.dir / f"logs/{name}.log").read_text()

    # Clients

    def run(self, *words, token=None, check=True, timeout=300, **options):
        """A client command of the binary. Returns the finished process."""
        variables = {**os.environ, "BALLPARK_URL": ",".join(self.urls), "BALLPARK_TOKEN": token or self.token}
        variables.update(options.pop("env", {}))
        command = [BINARY, *map(str, words)]
        began = time.monotonic()
        done = subprocess.run(command, env=variables, capture_output=True, text=True, timeout=timeout, **options)
        record(began, timeout)
        assert not check or done.returncode == 0, done.stderr
        return done

    def issue(self, user, role="reader"):
        return self.run("token", user, "--role", role, "--file", self.dir / "credentials/tokens").stdout.strip()

    def load(self, table, select, flags=""):
        """Appends the rows of a DuckDB query to the table, in the cluster and in `self.duckdb`."""
        self.files += 1
        file = self.folder / f"{table}-{self.files}.parquet"
        self.duckdb.execute(f"COPY ({select}) TO '{file}' (COMPRESSION zstd)")
        self.run("load", table, file, *flags.split())
        self.duckdb.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM '{file}' LIMIT 0")
        self.duckdb.execute(f"INSERT INTO {table} FROM '{file}'")
        return file

    def http(self, method, path, body=None, token=None, url=None, timeout=60):
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        headers = {"Authorization": f"Bearer {token or self.token}"}
        request = urllib.request.Request((url or self.urls[0]) + path, data, headers, method=method)
        try:
            return urllib.request.urlopen(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            raise Refused(error.code, error.read().decode()) from None

    def updates(self, sql, token=None, url=None, seconds=120, **fields):
        """Each line of a query's stream. Leaving the loop cancels it; going on for over `seconds` is an error."""
        deadline = time.monotonic() + seconds
        with self.http("POST", "/v1/query", {"sql": sql, **fields}, token, url, timeout=seconds) as reply:
            for line in reply:
                yield json.loads(line)
                assert time.monotonic() < deadline, f"no end after {seconds} s: {line[:400]}"
        record(deadline - seconds, seconds)

    def last(self, sql, **options):
        *_, update = self.updates(sql, **options)
        return update

    def sql(self, sql, **options):
        """The rows of the exact answer."""
        update = self.last(sql, **options)
        assert update["state"] == "exact", update
        return update["rows"]

    def failure(self, sql, **options):
        """The error in the last line of a statement that has begun."""
        update = self.last(sql, **options)
        assert update["state"] == "failed", update
        return update["error"]

    def both(self, statement):
        self.sql(statement)
        self.duckdb.execute(statement)

    def check(self, sql, ordered=False, **options):
        """Fails unless the exact answer is DuckDB's."""
        assert_same(self.sql(sql, **options), self.duckdb.execute(sql).fetchall(), ordered)


def may_run(thread):
    """One that is stuck in the kernel, as on a frozen disk, stops before it does any more."""
    try:
        return (thread / "stat").read_text().rsplit(")", 1)[1].split()[0] in "RS"
    except OSError:
        return False


def eventually(condition, seconds=60, every=0.1):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"it did not come about in {seconds} s"
        time.sleep(every)
    record(deadline - seconds, seconds)
    return outcome


@contextlib.contextmanager
def reserved_port():
    """For a program that must be told its port. It is bound with no listener, so the kernel gives it to nobody else meanwhile."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield holder.getsockname()[1]


def same_cell(got, wanted):
    if got is None or wanted is None:
        return got is wanted
    try:
        if isinstance(wanted, (bool, str)):
            return got == wanted
        if isinstance(wanted, float):
            got = float(got)
            return math.isnan(got) if math.isnan(wanted) else math.isclose(got, wanted, rel_tol=1e-9)
        if isinstance(wanted, (int, decimal.Decimal)):
            return decimal.Decimal(str(got)) == wanted
        if isinstance(wanted, datetime.date):
            return datetime.datetime.fromisoformat(got) == datetime.datetime.fromisoformat(wanted.isoformat())
    except (ValueError, TypeError, decimal.InvalidOperation):
        return False
    return str(got) == str(wanted)


def assert_same(got, wanted, ordered=False):
    def rank(cell):
        try:
            number = float(cell)
            return (1, float(f"{number:.7g}"), "") if number == number else (2, 0, "")
        except (TypeError, ValueError):
            return (0, 0, "") if cell is None else (3, 0, str(cell).replace("T", " ").removesuffix(" 00:00:00"))

    def key(row):
        return [rank(cell) for cell in row], [str(cell) for cell in row]

    if not ordered:
        got, wanted = sorted(got, key=key), sorted(wanted, key=key)
    assert len(got) == len(wanted), f"{len(got)} rows, and DuckDB has {len(wanted)}: {got[:5]} against {wanted[:5]}"
    for ours, theirs in zip(got, wanted):
        assert len(ours) == len(theirs) and all(map(same_cell, ours, theirs)), f"{ours}, and DuckDB has {theirs}"


def assert_covers(hits, runs, confidence=0.95):
    """Fails if the share of independent runs whose interval held the truth is three standard errors short."""
    floor = confidence - 3 * math.sqrt(confidence * (1 - confidence) / runs)
    assert hits / runs >= floor, f"{hits} of {runs} intervals held the exact answer; {floor:.1%} is the least"


def assert_runs_cover(verdicts_of, runs, confidence=0.95, fewest=1):
    """`verdicts_of(seeds)` lists whether each interval of those runs held the truth. Fewer than `fewest` are not judged.

    The bound is that of `assert_covers` for the first `runs`. An honest engine misses it once in 300 such samples, and a load
    shuffles its rows whatever the seed. So a sample passes only if it is two standard errors above that bound. Any other is
    made larger, up to eight times, and then all its runs are judged together.
    """
    held = list(verdicts_of(range(runs)))
    print(f"{sum(held)} of {len(held)} intervals held at {confidence}")
    if len(held) < fewest:
        return

    def error():
        return math.sqrt(confidence * (1 - confidence) / len(held))

    floor = confidence - 3 * error()
    for first in range(runs, 8 * runs, runs):
        if sum(held) / len(held) >= floor + 2 * error():
            break
        held += verdicts_of(range(first, first + runs))
        print(f"then {sum(held)} of {len(held)} intervals held")
    assert sum(held) / len(held) >= floor, f"{sum(held)} of {len(held)} intervals held the exact answer; {floor:.1%} is the least"


def holds(cell, truth):
    low = -math.inf if cell["low"] is None else float(cell["low"])
    high = math.inf if cell["high"] is None else float(cell["high"])
    slack = 1e-9 * abs(float(truth))
    return low - slack <= float(truth) <= high + slack
