"""What the tests of files and their sources share."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import BINARY, Refused, eventually
from mock_store import mock_bucket

# More rows than a load looks at to guess a type.
MANY = 70_000


def write(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, pa.Table):
        pq.write_table(content, path)
    else:
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


def accepts(cluster, *words, **options):
    """Whether a command succeeds. If not, it must name a flag that settles the matter."""
    done = cluster.run(*words, check=False, **options)
    assert done.returncode == 0 or done.returncode == 1 and " --" in done.stderr, done.stderr
    return done.returncode == 0


def value(cluster, sql):
    return cluster.sql(sql)[0][0]


def answer(cluster, sql):
    """The rows, or None if the query is refused."""
    try:
        update = cluster.last(sql)
    except Refused:
        return None
    return update["rows"] if update["state"] == "exact" else None


def types(cluster, table):
    return {row[0]: row[1] for row in cluster.sql(f"DESCRIBE {table}")}


@contextlib.contextmanager
def following(cluster, *words, env=None, every=0.2):
    """`ballpark sync --every`, as a process."""
    variables = {**os.environ, "BALLPARK_URL": ",".join(cluster.urls), "BALLPARK_TOKEN": cluster.token, **(env or {})}
    command = [BINARY, "sync", *map(str, words), "--every", str(every)]
    with (
        tempfile.NamedTemporaryFile("a") as errors,
        subprocess.Popen(command, env=variables, stdout=subprocess.DEVNULL, stderr=errors) as sync,
    ):
        sync.errors = Path(errors.name)
        try:
            yield sync
        finally:
            sync.kill()


def follows_to(cluster, sync, sql, wanted):
    eventually(lambda: sync.poll() is not None or answer(cluster, sql) == wanted, 30)
    assert sync.poll() is None, f"sync has ended: {sync.errors.read_text().splitlines()[-1:]}"


def refusal(cluster, *words, **options):
    done = cluster.run(*words, check=False, **options)
    assert done.returncode == 1, done.stdout
    return done.stderr


@pytest.fixture
def bucket(tmp_path_factory, monkeypatch):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    with mock_bucket(tmp_path_factory.mktemp("aws")) as bucket:
        yield bucket
