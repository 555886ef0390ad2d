"""A backup's place keeps its versions, in a folder or in a bucket, whenever a backup is killed."""

import json
import os
import re
import subprocess
import threading
import time

import pytest
from harness import BINARY, eventually
from mock_store import mock_bucket, s3_error

ROWS = "SELECT i AS id, 100 + i % 50 AS fee FROM range({}, {}) t(i)"


@pytest.fixture(scope="module")
def shared_bucket(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch, mock_bucket(tmp_path_factory.mktemp("aws")) as bucket:
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
            patch.delenv(name, raising=False)
        for name, value in bucket.variables.items():
            patch.setenv(name, value)
        yield bucket


@pytest.fixture
def bucket(shared_bucket):
    yield shared_bucket
    shared_bucket.fault = None


@pytest.fixture
def cluster(up, bucket):
    return up("--workers 2 --partitions 4", BALLPARK_ALLOW_BACKUP="s3://lake/open")


def back_up(cluster, place, *flags):
    return int(re.search(r"snapshot (\d+)", cluster.run("backup", place, *flags).stdout)[1])


def versions(cluster, place):
    return [
        int(number) for number in re.findall(r"^\W*(\d+)", cluster.run("restore", place, "--list").stdout, re.MULTILINE)
    ]


def totals(cluster, table):
    return cluster.sql(f"SELECT COUNT(*), SUM(fee) FROM {table}")


def restored(cluster, place, table, version):
    cluster.run("restore", place, table, "--version", version, "--as", "copied")
    found = totals(cluster, "copied")
    cluster.sql("DROP TABLE copied")
    return found


def keys(bucket, prefix):
    return {it["Key"] for it in bucket.client.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])}


@pytest.mark.parametrize("kind", ["folder", "open", "closed"])
def test_a_table_that_was_dropped_before_the_last_backup_is_restored_from_an_earlier_one(cluster, bucket, kind):
    place = cluster.folder / "backup" if kind == "folder" else f"s3://lake/{kind}/nightly"

    def files():
        return set((place / "segments").iterdir()) if kind == "folder" else keys(bucket, f"{kind}/nightly/segments/")

    cluster.load("customers", ROWS.format(0, 300_000), "--primary-key id")
    cluster.load("lanes", ROWS.format(0, 10))
    cluster.sql("DELETE FROM customers WHERE id % 10 = 0")
    cluster.sql("ALTER TABLE customers ADD COLUMN tier INT DEFAULT 7")
    cluster.sql("REVOKE SELECT ON customers FROM PUBLIC")
    first = cluster.run("backup", place)
    assert ("through this machine" in first.stderr) == (kind == "closed")
    [monday], right, shared = versions(cluster, place), totals(cluster, "customers"), files()
    cluster.sql("DROP TABLE customers")
    tuesday = back_up(cluster, place)
    assert (versions(cluster, place), files()) == ([tuesday, monday], shared)
    assert "has no table customers" in cluster.run("restore", place, "customers", check=False).stderr
    assert "no version 1;" in cluster.run("restore", place, "--version", 1, check=False).stderr

    done = cluster.run("restore", place, "customers", "--version", monday, "--as", "on_monday")
    assert ("through this machine" in done.stderr) == (kind == "closed")
    assert totals(cluster, "on_monday") == right and cluster.sql("SELECT MIN(tier) FROM on_monday") == [[7]]
    assert (
        "may not read"
        in cluster.run("query", "SELECT * FROM on_monday", token=cluster.issue("rea"), check=False).stderr
    )
    assert "primary key" in json.dumps(cluster.sql("DESCRIBE on_monday"))
    for table in ["on_monday", "lanes"]:
        cluster.sql(f"DROP TABLE {table}")
    cluster.run("restore", place, "--version", monday)
    assert totals(cluster, "customers") == right and totals(cluster, "lanes")[0][0] == 10

    cluster.sql("DROP TABLE customers")
    last = back_up(cluster, place, "--keep-days", 0)
    assert versions(cluster, place) == [last] and not files() & shared


def test_a_version_is_pruned_once_the_next_is_old_and_a_damaged_list_loses_no_file(cluster):
    place, made = cluster.folder / "backup", {}
    for day in range(4):
        cluster.sql(f"CREATE OR REPLACE TABLE t AS {ROWS.format(0, day + 1)}")
        made[back_up(cluster, place)] = totals(cluster, "t")
    first, second, third, fourth = made
    for file, days in [(f"versions/{first}.json", 50), (f"versions/{second}.json", 31), (f"versions/{third}.json", 29)]:
        listed = json.loads((place / file).read_text())
        del listed["checksum"]
        (place / file).write_text(json.dumps(listed | {"made": int(time.time()) - days * 86_400}))
    sound = (damaged := place / f"versions/{third}.json").read_text()
    damaged.write_text(sound[:-9])
    assert "no file is removed" in cluster.run("backup", place).stderr
    damaged.write_text(sound)
    back_up(cluster, place)
    assert versions(cluster, place)[-3:] == [fourth, third, second]
    assert all(restored(cluster, place, "t", version) == made[version] for version in [second, third, fourth])


def test_a_backup_that_is_killed_at_any_request_leaves_the_earlier_ones_whole(cluster, bucket):
    """The store refuses everything from one write on, so each run leaves what a kill at that point would."""
    place, wanted = "s3://lake/open/killed", {}
    for day in range(2):
        cluster.sql(f"CREATE OR REPLACE TABLE t AS {ROWS.format(0, day + 1)}")
        wanted[back_up(cluster, place)] = totals(cluster, "t")
    cluster.sql(f"CREATE OR REPLACE TABLE t AS {ROWS.format(0, 3)}")
    saved, newest = {key: bucket.get(key) for key in keys(bucket, "open/killed/")}, totals(cluster, "t")
    for last_write in range(20):
        for key in keys(bucket, "open/killed/"):
            bucket.client.delete_object(Bucket="lake", Key=key)
        for key, content in saved.items():
            bucket.put(key, content)
        writes = []

        def die(request, writes=writes, last_write=last_write):
            if request.method != "GET" and not request.path.endswith(".lock"):
                writes.append(request.path)
            return s3_error(403, "AccessDenied") if len(writes) > last_write else None

        bucket.fault = die
        has_ended = cluster.run("backup", place, "--keep-days", 0, check=False).returncode == 0
        bucket.fault = None
        listed = versions(cluster, place)
        assert max(wanted) in listed or listed[0] > max(wanted)
        assert all(restored(cluster, place, "t", version) == wanted.get(version, newest) for version in listed)
        if has_ended:
            break
    assert has_ended and last_write >= 5


def test_a_bucket_takes_one_backup_at_a_time_and_is_freed_of_one_that_was_killed(cluster, bucket):
    place, is_held, may_go = "s3://lake/open/shared", threading.Event(), threading.Event()
    cluster.sql(f"CREATE TABLE t AS {ROWS.format(0, 5)}")

    def hold(request):
        if request.method == "PUT" and request.path.endswith(".segment"):
            is_held.set()
            may_go.wait(120)

    bucket.fault = hold
    variables = {**os.environ, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    with subprocess.Popen([BINARY, "backup", place], env=variables) as first:
        try:
            eventually(is_held.is_set)
            assert "another backup" in cluster.run("backup", place, check=False).stderr
        finally:
            first.kill()
            may_go.set()
    assert restored(cluster, place, "t", back_up(cluster, place)) == totals(cluster, "t")
    assert "open/shared/backup.lock" not in keys(bucket, "open/shared/")


def test_a_bucket_is_written_with_a_worker_down_and_a_damaged_object_is_not_restored(cluster, bucket):
    place = "s3://lake/open/damaged"
    # The segment is larger than one request.
    cluster.load(
        "t", "SELECT (hash(i) >> 40)::BIGINT AS fee, md5(i::TEXT) || md5((-i)::TEXT) AS noise FROM range(250000) r(i)"
    )
    cluster.kill("worker-0")
    version = back_up(cluster, place)
    cluster.start("worker-0")
    assert restored(cluster, place, "t", version) == totals(cluster, "t")
    key = max(keys(bucket, "open/damaged/segments/"), key=lambda key: len(bucket.get(key)))
    content = bytearray(bucket.get(key))
    content[len(content) // 2] ^= 1
    bucket.put(key, bytes(content))
    assert "is damaged" in cluster.run("restore", place, "t", "--as", "u", check=False).stderr
    assert [row[0] for row in cluster.sql("SHOW TABLES")] == ["t"]
