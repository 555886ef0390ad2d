"""A backup to a bucket may be paused or killed at any request, and be taken over. It then spoils no version."""

import contextlib
import itertools
import os
import subprocess
import threading

import pytest
from harness import BINARY, eventually
from mock_store import s3_error
from moto.moto_server.werkzeug_app import create_backend_app
from test_backup_versions import ROWS, back_up, bucket, keys, restored, shared_bucket, totals, versions  # noqa: F401
from werkzeug.wrappers import Response

# The tests hold requests for as long as they need.
SLOW_USER = {"AWS_ACCESS_KEY_ID": "SLOW", "AWS_SECRET_ACCESS_KEY": "none", "AWS_TIMEOUT": "1h"}


@pytest.fixture(scope="module")
def cluster(module_up, shared_bucket):  # noqa: F811
    return module_up("--workers 2 --partitions 4", BALLPARK_ALLOW_BACKUP="s3://lake/open")


class SlowBackup:
    """From the first write that `is_last` picks, none of its requests arrives until it is let go."""

    def __init__(self, is_last):
        self.is_last, self.store = is_last, create_backend_app("s3")
        self.is_held, self.may_go = threading.Event(), threading.Event()
        # The mock does not test a condition and write in one step, as a store does.
        self.one_at_a_time = threading.Lock()

    def answer(self, request):
        is_slow = "Credential=SLOW/" in request.headers["Authorization"]
        with self.one_at_a_time:
            if is_slow and request.method != "GET" and not request.path.endswith(".lock") and self.is_last(request):
                self.is_held.set()
            if not (is_slow and self.is_held.is_set()):
                return self.pass_on(request)
        self.may_go.wait()
        with self.one_at_a_time:
            return self.pass_on(request)

    def pass_on(self, request):
        return Response.from_app(self.store, request.environ, buffered=True)

    def finish(self):
        self.may_go.set()
        return self.process.communicate(timeout=300)[1]


@contextlib.contextmanager
def slow_backup(cluster, store, place, is_last):
    """Gives a backup that keeps only its own version, once it is held or has ended."""
    slow = SlowBackup(is_last)
    store.fault = slow.answer
    variables = {**os.environ, **SLOW_USER, "BALLPARK_URL": cluster.urls[0], "BALLPARK_TOKEN": cluster.token}
    command = [BINARY, "backup", place, "--keep-days", "0"]
    with subprocess.Popen(command, env=variables, stderr=subprocess.PIPE, text=True) as slow.process:
        try:
            eventually(lambda: slow.is_held.is_set() or slow.process.poll() is not None, 300)
            yield slow
        finally:
            slow.process.kill()
            slow.may_go.set()


def break_lock(store, place):
    """Spares the next backup its wait."""
    store.client.delete_object(Bucket="lake", Key=f"{place.removeprefix('s3://lake/')}/backup.lock")


def remake(cluster, table, rows):
    cluster.sql(f"CREATE OR REPLACE TABLE {table} AS {ROWS.format(0, rows)}")
    return totals(cluster, table)


def drop_after_a_backup(cluster, place):
    """The next backup that keeps no other version removes the files of `back`, which `UNDROP` needs again."""
    wanted = remake(cluster, "back", 7)
    remake(cluster, "t", 1)
    back_up(cluster, place)
    cluster.sql("DROP TABLE back")
    return wanted


def is_list(request):
    return request.path.endswith("/backup.json")


def test_a_backup_that_is_taken_over_at_any_write_spoils_no_later_version(cluster, bucket):  # noqa: F811
    for held_at in itertools.count():
        place, writes = f"s3://lake/open/paused-{held_at}", itertools.count()
        back = drop_after_a_backup(cluster, place)
        remake(cluster, "t", 2)
        with slow_backup(cluster, bucket, place, lambda _, writes=writes, at=held_at: next(writes) == at) as slow:
            if not slow.is_held.is_set():
                assert slow.process.returncode == 0 and held_at >= 4
                break
            cluster.sql("UNDROP TABLE back")
            wanted = remake(cluster, "t", 3)
            break_lock(bucket, place)
            newest = back_up(cluster, place)
            slow.finish()
        assert versions(cluster, place)[0] == newest
        assert (restored(cluster, place, "t", newest), restored(cluster, place, "back", newest)) == (wanted, back)
        assert all(restored(cluster, place, "t", it)[0][0] in (1, 2) for it in versions(cluster, place)[1:])


@pytest.mark.parametrize("kind", ["open", "closed"])
@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_files_that_a_stopped_backup_was_removing_can_be_backed_up_again(cluster, bucket, kind, fate):  # noqa: F811
    place, removals = f"s3://lake/{kind}/{fate}", itertools.count()
    wanted = drop_after_a_backup(cluster, place)
    files = keys(bucket, f"{kind}/{fate}/segments/")
    # Its first removal is of the earlier list.
    with slow_backup(cluster, bucket, place, lambda it: "delete" in it.args and next(removals) == 1) as slow:
        assert slow.is_held.is_set()
        if fate == "killed":
            slow.process.kill()
        cluster.sql("UNDROP TABLE back")
        break_lock(bucket, place)
        made = [back_up(cluster, place)]
        if fate == "paused":
            slow.finish()
            assert files - keys(bucket, f"{kind}/{fate}/segments/")
        assert restored(cluster, place, "back", made[0]) == wanted
        remake(cluster, "t", 2)
        made.append(back_up(cluster, place))
        assert [restored(cluster, place, "back", it) for it in made] == [wanted, wanted]
        cluster.sql("DROP TABLE back")
        back_up(cluster, place, "--keep-days", 0)
        assert not keys(bucket, f"{kind}/{fate}/spares/")


@pytest.mark.parametrize("is_first", [True, False])
def test_a_list_that_arrives_during_the_next_backup_has_its_files_and_is_kept(cluster, bucket, is_first):  # noqa: F811
    place = f"s3://lake/open/late-{is_first}"
    if not is_first:
        back_up(cluster, place)
    wanted, complaints = [remake(cluster, "t", 2)], []
    with slow_backup(cluster, bucket, place, is_list) as slow:
        wanted.insert(0, remake(cluster, "t", 3))

        def let_it_in_first(request):
            if request.method == "PUT" and is_list(request) and not slow.may_go.is_set():
                complaints.append(slow.finish())
            return slow.answer(request)

        bucket.fault = let_it_in_first
        # The next one waits until the lock has missed its renewals.
        back_up(cluster, place)
    assert "has taken over" in complaints[0]
    assert [restored(cluster, place, "t", it) for it in versions(cluster, place)[:2]] == wanted


@pytest.mark.parametrize("header", ["If-Match", "If-None-Match"])
@pytest.mark.parametrize("habit", ["ignores", "refuses"])
def test_a_store_with_no_conditional_writes_is_told_so_and_keeps_its_versions(cluster, bucket, header, habit):  # noqa: F811
    place, wanted = f"s3://lake/open/{habit}-{header}", remake(cluster, "t", 4)
    version, before = back_up(cluster, place), keys(bucket, f"open/{habit}-{header}/")

    def lack_it(request):
        if request.method == "PUT" and request.environ.pop(f"HTTP_{header.upper().replace('-', '_')}", None):
            return habit == "refuses" and request.get_data() and s3_error(501, "NotImplemented")
        return None

    bucket.fault = lack_it
    remake(cluster, "t", 5)
    assert "has no conditional writes" in cluster.run("backup", place, check=False).stderr
    assert keys(bucket, f"open/{habit}-{header}/") == before and restored(cluster, place, "t", version) == wanted
