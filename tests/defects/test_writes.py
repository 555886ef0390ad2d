"""Every kind of write ends as a plain load does, and can be taken back. These are the siblings of test_durability.py's cases."""

import contextlib
import json
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import ballpark
import pyarrow as pa
import pytest
from harness import BINARY, Refused, eventually
from test_durability import copies_by_segment, count, count_or_none, data_dir, destroy, held, ids, parquet, peak_mib, publishing, status
from test_operations import stream


def tables(cluster):
    return {table["name"]: table["rows"] for table in status(cluster)["tables"]}


def two_parts(cluster):
    for n in range(2):
        parquet(cluster, f"source/{n}.parquet", ids(n * 150_000, (n + 1) * 150_000))
    return cluster.folder / "source", "--checkpoint-every", 1


@pytest.mark.parametrize("flags", [[], ["--replace-where", "id < 0", "--allow-outside-range"], ["--replace-where", "id >= 0"]])
def test_D01_staged_rows_that_lost_a_copy_get_another_before_they_are_acknowledged(up, flags):
    cluster = up("--workers 3 --copies 2")
    cluster.load("t", ids(0, 0), "--shard-key id")
    with held(cluster, "load", "t", *two_parts(cluster), *flags, at=publishing) as (load, release):
        staged = copies_by_segment(cluster)
        destroy(cluster, min(staged.values(), key=sorted).pop())
        release()
        # A compaction may land at any time. The files that it replaces stay, so the list is taken first.
        [table] = json.load(cluster.http("GET", "/v1/backup"))["tables"]
        found = copies_by_segment(cluster)
        assert load.wait(30) == 0
    assert count(cluster) == table["rows"] == 300_000
    assert all(len(found[f"{segment}.segment"]) >= 2 for segment in table["segments"])


@pytest.mark.parametrize("rotten", [1, 2])
def test_D01_staged_rows_that_have_rotted_replace_no_sound_ones(up, rotten):
    cluster = up("--workers 2 --copies 2")
    cluster.load("t", ids(0, 10))
    old = copies_by_segment(cluster)
    with held(cluster, "load", "t", parquet(cluster, "new.parquet", ids(0, 1000)), "--replace", at=publishing) as (load, release):
        [segment] = copies_by_segment(cluster).keys() - old.keys()
        files = [data_dir(cluster, f"worker-{n}") / "segments" / segment for n in range(2)]
        sound = files[0].read_bytes()
        for path in files[:rotten]:
            with open(path, "r+b") as file:
                file.seek(len(sound) // 3)
                file.write(b"rot" * 20)
        release()
    assert count_or_none(cluster) == (1000 if rotten == 1 else 10)
    assert rotten == 2 or files[0].read_bytes() == sound


@pytest.mark.parametrize("client", ["command", "python"])
def test_D26_a_drop_that_may_have_taken_effect_says_so_and_is_not_sent_again(up, client):
    """The catalog cannot be read for a while, just after it has taken the DROP."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 1))
    unreadable = cluster.dir / f"catalog/entries/{status(cluster)['snapshot'] + 2}"
    unreadable.mkdir()
    if client == "command":
        said = cluster.run("query", "DROP TABLE t", check=False).stderr
    else:
        with pytest.raises(ballpark.Error) as raised:
            ballpark.Client(cluster.urls, cluster.token).query("DROP TABLE t").exact()
        said = "" if raised.value.transient else str(raised.value)
    unreadable.rmdir()
    assert "t" not in tables(cluster) and "may have taken effect" in said


def test_D02_a_retention_that_is_held_up_counts_back_from_the_rows_that_are_there_afterwards(up):
    cluster = up("--workers 4 --copies 2")
    days = "SELECT range AS id, DATE '2024-01-01' + range::INT % {} AS day FROM range({}, {})"
    cluster.load("t", days.format(365, 0, 1000), "--time-column day")
    [holders] = copies_by_segment(cluster).values()
    for name in holders:
        cluster.pause(name)
    cluster.sql("ALTER TABLE t SET (retention = '30 days')")
    time.sleep(7)  # It is looked at every 5 s.
    cluster.load("t", days.format(10, 1000, 1500), "--replace")
    for name in holders:
        cluster.resume(name)
    time.sleep(6)
    assert count(cluster) == 500


def test_D04_a_file_that_two_loads_brought_is_forgotten_only_when_both_are_undone(up):
    cluster = up("--workers 2")
    file = parquet(cluster, "source/a.parquet", ids(0, 10))
    for load in ("first", "second"):
        cluster.run("load", "t", file, "--load-id", load)
    cluster.run("undo", "t", "first")
    cluster.run("sync", "t", file.parent)
    assert count(cluster) == 10
    cluster.run("undo", "t", "second")
    cluster.run("sync", "t", file.parent)
    assert count(cluster) == 10


@pytest.mark.parametrize("flags", [[], ["--replace-where", "id < 10", "--allow-outside-range"]])
def test_D07_only_the_run_after_an_interruption_is_taken_for_a_repeat(up, flags):
    cluster = up("--workers 2")
    command = ("load", "t", *two_parts(cluster), *flags)
    with held(cluster, *command, at=publishing) as (_, release):
        release(reply=False)
    cluster.run(*command)
    assert tables(cluster) == {"t": 300_000}
    cluster.run(*command)
    assert tables(cluster) == {"t": 599_990 if flags else 600_000}


def test_D07_a_command_that_replaces_other_rows_is_no_repeat_of_the_interrupted_one(up):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 100))
    command = ("load", "t", parquet(cluster, "a.parquet", ids(0, 5)), "--replace-where")
    with held(cluster, *command, "id < 10", at=publishing) as (_, release):
        release(reply=False)
    cluster.run(*command, "id < 50")
    assert count(cluster) == 55


def test_D07_a_file_that_has_come_since_the_interruption_is_all_that_is_loaded(up):
    cluster = up("--workers 2")
    command = ("load", "t", *two_parts(cluster))
    with held(cluster, *command, at=publishing) as (_, release):
        release(reply=False)
    parquet(cluster, "source/2.parquet", ids(300_000, 300_005))
    with held(cluster, *command, at=lambda _, path: "/load?" in path) as (_, release):
        release(reply=False)
    cluster.run(*command)
    assert tables(cluster) == {"t": 300_005}


@pytest.mark.parametrize("flags", [[], ["--replace-where", "id < 10", "--allow-outside-range"]])
@pytest.mark.parametrize("since", ["written again", "merged", "merged with more"])
def test_D07_files_that_have_been_written_again_since_the_interruption_do_not_count_twice(up, since, flags):
    cluster = up("--workers 2")
    command = ("load", "t", *two_parts(cluster), *flags)
    with held(cluster, *command, at=publishing) as (_, release):
        release(reply=False)
    for file in (cluster.folder / "source").iterdir():
        file.unlink()
    if since == "written again":
        two_parts(cluster)
    else:
        parquet(cluster, "source/merged.parquet", ids(0, 300_000 + (since == "merged with more")))
    again = cluster.run(*command, check=False)
    assert count(cluster) == 300_000
    assert "have other rows" in again.stderr if since == "merged with more" else again.returncode == 0


@pytest.mark.parametrize("flags, step", [([], "/load?"), (["--replace-where", "id < 2", "--allow-outside-range"], "/publish"), (["--replace-where", "id >= 0"], "/publish")])
def test_D16_a_load_does_not_make_its_table_again(up, flags, step):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 5))
    file = parquet(cluster, "a.parquet", ids(0, 100))
    with held(cluster, "load", "t", file, *flags, at=lambda _, path: step in path) as (load, release):
        cluster.sql("ALTER TABLE t RENAME TO u")
        release()
        assert load.wait(30) != 0
    assert "t" not in tables(cluster) and tables(cluster)["u"] == 5


@pytest.mark.parametrize("earlier, flags", [(0, []), (5, []), (0, ["--load-id", "mine"]), (0, ["--load-id", "mine", "--replace"])])
def test_D16_a_load_that_is_sent_again_is_found_in_its_renamed_table(up, earlier, flags):
    cluster = up("--workers 2")
    if earlier:
        cluster.load("t", ids(0, earlier))
    file = parquet(cluster, "a.parquet", ids(earlier, 100))
    step = "/publish" if "--replace" in flags else "/load?"
    with held(cluster, "load", "t", file, *flags, at=lambda _, path: step in path) as (load, release):
        release(reply=False)
        cluster.sql("ALTER TABLE t RENAME TO u")
        assert load.wait(60) == 0
    assert tables(cluster) == {"u": 100}


@pytest.mark.parametrize("earlier", [0, 5])
@pytest.mark.parametrize("load_id", [None, "mine"])
def test_D16_a_load_from_python_is_found_in_its_renamed_table(up, monkeypatch, earlier, load_id):
    cluster, lost = up("--workers 1"), []
    client = ballpark.Client(cluster.urls, cluster.token)
    if earlier:
        client.load("t", pa.table({"id": range(earlier)}))

    def lose_the_first_reply(loaded=ballpark._client.Loaded, **reply):
        if not lost:
            lost.append(cluster.sql("ALTER TABLE t RENAME TO u"))
            raise ConnectionResetError
        return loaded(**reply)

    monkeypatch.setattr(ballpark._client, "Loaded", lose_the_first_reply)
    assert client.load("t", pa.table({"id": range(earlier, 100)}), load_id=load_id).repeated
    assert tables(cluster) == {"u": 100}
    # The same id in a call that begins after the renaming is another table's load.
    client.load("t", pa.table({"id": range(earlier, 100)}), load_id=load_id)
    assert tables(cluster) == {"u": 100, "t": 100 - earlier}


def merged(up):
    cluster = up("--workers 2")
    for n in range(4):
        cluster.load("t", ids(n * 100, (n + 1) * 100), f"--load-id load-{n}")
    eventually(lambda: status(cluster)["tables"][0]["segments"] == 1)
    return cluster


def test_D22_an_undo_keeps_all_that_was_done_to_other_rows_since(up):
    cluster = merged(up)
    cluster.both("UPDATE t SET id = id + 1000, noise = 1 WHERE id < 50")
    cluster.load("t", ids(0, 20))
    cluster.both("DELETE FROM t WHERE id BETWEEN 10 AND 60")
    cluster.run("load", "t", parquet(cluster, "wrong.parquet", ids(500, 600)), "--load-id", "wrong")
    cluster.run("undo", "t", "wrong")
    cluster.both("ALTER TABLE t RENAME COLUMN noise TO other")
    assert "corrected since" in cluster.run("undo", "t", "load-0", check=False).stderr
    for load in (3, 1):
        cluster.run("undo", "t", f"load-{load}")
        cluster.duckdb.execute(f"DELETE FROM t WHERE id // 100 = {load}")
        cluster.check("SELECT * FROM t")


def test_D22_an_undo_never_draws_random_values_again(up):
    cluster = merged(up)
    cluster.sql("UPDATE t SET noise = random() * 1e9 WHERE id < 50")
    drawn = cluster.sql("SELECT * FROM t WHERE id < 50 ORDER BY id")
    cluster.run("undo", "t", "load-3", check=False)
    assert cluster.sql("SELECT * FROM t WHERE id < 50 ORDER BY id") == drawn


def test_a_load_can_be_undone_after_another_loads_rows_were_given_random_values(up):
    cluster = merged(up)
    cluster.sql("UPDATE t SET noise = random() * 1e9 WHERE id < 50")
    cluster.sql("UPDATE t SET noise = random() * 1e9 WHERE id BETWEEN 40 AND 120")
    rows = cluster.sql("SELECT * FROM t ORDER BY id")
    assert cluster.run("undo", "t", "load-1", check=False).returncode == 1
    for n in (3, 2):
        cluster.run("undo", "t", f"load-{n}")
        assert cluster.sql("SELECT * FROM t ORDER BY id") == rows[: n * 100]


def test_no_undo_brings_back_rows_that_have_missed_random_values(up):
    cluster = merged(up)
    cluster.load("t", ids(500, 510), "--replace-where id<10 --allow-outside-range --load-id wrong")
    cluster.sql("UPDATE t SET noise = random() * 1e9 WHERE id < 50")
    assert "random()" in cluster.run("undo", "t", "wrong", check=False).stderr


def test_D22_two_replacements_are_undone_one_after_the_other(up):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 100))
    for n in (1, 2):
        cluster.run("load", "t", parquet(cluster, f"{n}.parquet", ids(0, n)), "--replace", "--load-id", n)
    for n in (2, 1):
        cluster.run("undo", "t", n)
    cluster.check("SELECT * FROM t")


def test_two_replacements_of_the_same_rows_are_undone_oldest_first(up):
    """The second found nothing to replace, until the first was undone."""
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 100))
    for n in (1, 2):
        file = parquet(cluster, f"{n}.parquet", ids(n * 100, n * 100 + 5))
        cluster.run("load", "t", file, "--replace-where", "id < 50", "--allow-outside-range", "--load-id", n)
    for n in (1, 2):
        cluster.run("undo", "t", n)
    cluster.check("SELECT * FROM t")


@pytest.mark.parametrize(
    "statement", ["DELETE FROM t WHERE id = 7", "UPDATE t SET noise = 0 WHERE id < 9", "UPDATE t SET noise = 0", "DELETE FROM t"]
)
def test_replaced_rows_come_back_as_a_correction_that_matched_nothing_would_have_left_them(up, statement):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 100))
    cluster.run("load", "t", parquet(cluster, "empty.parquet", ids(0, 0)), "--replace-where=TRUE", "--load-id", "wrong")
    cluster.both(statement)
    cluster.run("undo", "t", "wrong")
    cluster.check("SELECT * FROM t")


@pytest.mark.parametrize("seed", [1, 2])
def test_D22_a_table_is_as_if_its_undone_loads_had_never_been(up, seed):
    """An undo is refused just when a correction has matched one of the load's rows."""
    cluster, draw, steps = up("--workers 2"), random.Random(seed), []
    cluster.load("t", "SELECT 0::BIGINT AS id, 0::BIGINT AS n LIMIT 0")

    def model(steps):
        rows, corrected = {}, set()
        for load, hit, deletes in steps:
            corrected |= {id // 100 for id in hit if id in rows}
            rows = {id: n + (id in hit) for id, n in rows.items() if not (deletes and id in hit)}
            rows |= {} if load is None else dict.fromkeys(range(load * 100, load * 100 + 10), 0)
        return sorted(map(list, rows.items())), corrected

    for step in range(50):
        loads = [load for load, _, _ in steps if load is not None]
        kind = draw.choice(["load"] * 4 + ["delete", "update", "replace"] + ["undo"] * 3) if loads else "load"
        rows, corrected = model(steps)
        hit = [draw.choice(rows)[0]] if rows else [-1]
        if kind == "undo":
            load = draw.choice(loads)
            undo = cluster.run("undo", "t", load, check=False)
            assert (undo.returncode != 0) == (load in corrected), undo.stderr
            steps = [it for it in steps if undo.returncode or it[0] != load]
        elif kind in ("load", "replace"):
            select = f"SELECT range AS id, 0::BIGINT AS n FROM range({step * 100}, {step * 100 + 10})"
            cluster.load("t", select, f"--load-id {step}" + f" --replace-where id={hit[0]} --allow-outside-range" * (kind == "replace"))
            steps.append((step, hit * (kind == "replace"), True))
            time.sleep(0.3)  # So that some are compacted.
        else:
            cluster.sql(f"{'DELETE FROM t' if kind == 'delete' else 'UPDATE t SET n = n + 1'} WHERE id = {hit[0]}")
            steps.append((None, hit, kind == "delete"))
        assert cluster.sql("SELECT * FROM t ORDER BY id") == model(steps)[0], (step, kind)


@pytest.mark.parametrize("is_expanded", [False, True])
def test_L13_a_pattern_follows_only_its_own_files(up, is_expanded):
    cluster = up("--workers 2")
    for name, first in (("new-1", 0), ("new-2", 10)):
        file = parquet(cluster, f"source/{name}.parquet", ids(first, first + 10))

    def sync(**options):
        sources = file.parent.glob("new-*.parquet") if is_expanded else [file.parent / "new-*.parquet"]
        return cluster.run("sync", "t", *sources, "--follow-deletions", **options)

    sync()
    file.unlink()
    # Once the shell has expanded the pattern, nothing tells its lost file from a backfill that was removed.
    assert (sync(check=False).returncode != 0) == is_expanded
    assert count(cluster) == (20 if is_expanded else 10)
    cluster.run("sync", "t", file.parent / "new-*.parquet", "--follow-deletions")
    assert count(cluster) == 10
    cluster.run("load", "t", parquet(cluster, "source/old.parquet", ids(20, 25)))
    sync(check=False)
    assert count(cluster) == 15


@pytest.mark.parametrize(
    "source, backfill, is_kept",
    [("", "_old/2025.parquet", True), ("new-*.parquet", "2025.parquet", False), ("*.parquet", "old/2025.parquet", False), ("new-1.parquet", "2025.parquet", True), ("new-1.parquet", "2025.parquet", False)],
)
def test_L13_a_file_near_the_source_that_it_would_never_list_is_not_one_that_it_has_lost(up, source, backfill, is_kept):
    cluster = up("--workers 1")
    old = parquet(cluster, f"source/{backfill}", ids(0, 5))
    cluster.run("load", "t", old)
    if not is_kept:
        old.unlink()
    new = parquet(cluster, "source/new-1.parquet", ids(5, 15))
    assert "not of this source" in cluster.run("sync", "t", new.parent / source, "--follow-deletions", check=False).stderr
    assert count(cluster) == 5


@contextlib.contextmanager
def overtaken(cluster):
    """A second attempt at a load of 95 rows has gone in. The first goes on once the block has ended."""
    rows = pa.table({"id": range(5, 100), "noise": pa.array(range(95), pa.uint64())})
    with pa.ipc.new_stream(str(cluster.folder / "rows"), rows.schema) as writer:
        writer.write_table(rows)
    body, resumed = (cluster.folder / "rows").read_bytes(), threading.Event()

    def slowly():
        yield body[:-8]
        resumed.wait(60)
        yield body[-8:]

    def attempt():
        with contextlib.suppress(Refused):
            cluster.http("POST", "/v1/tables/t/load?load_id=once", slowly())

    first = threading.Thread(target=attempt)
    first.start()
    time.sleep(2)
    cluster.http("POST", "/v1/tables/t/load?load_id=once", body)
    yield
    resumed.set()
    first.join()


def test_a_slow_attempt_does_not_bring_back_a_load_that_was_undone(up):
    cluster = up("--workers 2")
    cluster.load("t", ids(0, 5))
    with overtaken(cluster):
        cluster.run("undo", "t", "once")
    assert count(cluster) == 5


@pytest.mark.parametrize("statement, left", [("ALTER TABLE t RENAME TO u", {"u": 95}), ("DROP TABLE t", {})])
def test_D16_a_slow_attempt_does_not_create_its_table_a_second_time(up, statement, left):
    cluster = up("--workers 2")
    with overtaken(cluster):
        cluster.sql(statement)
    assert tables(cluster) == left


def test_a_repeat_after_a_column_was_renamed_is_not_just_told_to_take_another_id(up):
    cluster = up("--workers 1")
    file = cluster.load("t", ids(0, 5), "--load-id once")
    cluster.sql("ALTER TABLE t RENAME COLUMN noise TO other")
    repeat = cluster.run("load", "t", file, "--load-id", "once", "--rename", "noise=other", check=False)
    assert count(cluster) == 5 and (repeat.returncode == 0 or "renamed" in repeat.stderr)


@pytest.mark.parametrize(
    "alteration, adaptation",
    [("RENAME COLUMN noise TO other", ["--rename", "noise=other"]), ("DROP COLUMN noise", ["--skip", "noise"]), ("ADD COLUMN more INT", ["--merge-schema"])],
)
@pytest.mark.parametrize("flags", [[], ["--replace"]])
def test_a_repeat_after_a_column_was_renamed_is_acknowledged(up, alteration, adaptation, flags):
    """Whether the job is just as it was or has been adapted."""
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 0))
    file, other = cluster.load("t", ids(0, 5), " ".join(["--load-id once", *flags])), parquet(cluster, "other.parquet", ids(1, 6))
    cluster.sql(f"ALTER TABLE t {alteration}")
    for words in ([], adaptation):
        assert "already in" in cluster.run("load", "t", file, "--load-id", "once", *flags, *words).stdout
        assert "different load" in cluster.run("load", "t", other, "--load-id", "once", *flags, *words, check=False).stderr
    assert tables(cluster) == {"t": 5}


def test_an_undo_whose_reply_is_lost_says_that_it_may_have_happened(up):
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 5), "--load-id once")
    with held(cluster, "undo", "t", "once", at=lambda method, _: method == "DELETE") as (undo, release):
        release(reply=False)
        assert undo.wait(30) == 1 and "may have taken effect" in undo.stdout.read()
    assert count(cluster) == 0


def test_a_load_that_says_nothing_of_its_table_is_not_loaded_again_after_a_renaming(up):
    cluster = up("--workers 1")
    with pa.ipc.new_stream(str(cluster.folder / "rows"), pa.schema({"id": pa.int64()})) as writer:
        writer.write_table(pa.table({"id": range(5)}))
    body = (cluster.folder / "rows").read_bytes()
    cluster.http("POST", "/v1/tables/t/load?load_id=once", body)
    cluster.sql("ALTER TABLE t RENAME TO u")
    with pytest.raises(Refused, match="is now u"):
        cluster.http("POST", "/v1/tables/t/load?load_id=once", body)
    assert tables(cluster) == {"u": 5}


@pytest.mark.parametrize("name", ["x (loading y)", ".."])
def test_no_table_has_a_name_that_a_backup_cannot_keep(up, name):
    cluster = up("--workers 1")
    cluster.load("t", ids(0, 5))
    for statement in ('CREATE TABLE "{}" (id INT)', 'CREATE TABLE "{}" AS SELECT 1 AS id', 'ALTER TABLE t RENAME TO "{}"'):
        with contextlib.suppress(Refused):
            cluster.last(statement.format(name))
    assert tables(cluster) == {"t": 5}


@pytest.mark.apart
@pytest.mark.usefixtures("five_cores")
def test_H13_every_build_of_long_texts_keeps_a_worker_within_its_memory(up):
    cluster = up("--workers 1 --partitions 1 --worker-flag=--memory=512")
    rows = "SELECT range AS id, repeat(md5(range::VARCHAR), 32) AS body FROM range(500000)"
    file, peaks = parquet(cluster, "a.parquet", rows), {}
    cluster.load("short", "SELECT range AS id, 'x' AS body FROM range(500000)")

    def grow():
        cluster.run("grow", 2)
        eventually(lambda: cluster.log("coordinator-0").count("compacting") >= 6, 120)

    def run(statement):
        return lambda: cluster.sql(statement)

    steps = {
        "load": lambda: cluster.run("load", "t", file, "--shard-key", "id"),
        "delete by text": run("DELETE FROM t WHERE body LIKE '00%'"),
        "add a column": run("ALTER TABLE t ADD COLUMN more INT"),
        "lengthen": run("UPDATE short SET body = repeat(id::VARCHAR, 170)"),
        "growth": grow,
        "load documents": lambda: cluster.load("long", "SELECT repeat(md5(range::VARCHAR), 3200) AS body FROM range(4000)"),
        "delete documents": run("DELETE FROM long WHERE body LIKE '0%'"),
        "copy": run("CREATE TABLE u AS SELECT * FROM t WHERE id % 10 = 0"),
    }
    for name, step in steps.items():
        done = []
        peaks[name] = peak_mib(cluster, "worker-0", lambda: done.append(step()))
        assert done, name
    assert max(peaks.values()) <= 512, peaks


@pytest.mark.apart
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.usefixtures("five_cores")
def test_small_workers_merge_and_copy_a_table_of_long_texts(up, workers):
    """Alone, a worker is asked for rows by the coordinator. Two run the scan themselves."""
    cluster = up(f"--workers {workers} --partitions {workers} --worker-flag=--memory=512")

    def load():
        for first in range(0, 500_000, 25_000):
            rows = f"SELECT range AS id, repeat(md5(range::VARCHAR), 32) AS body FROM range({first}, {first + 25_000})"
            cluster.run("load", "t", parquet(cluster, "a.parquet", rows))
        eventually(lambda: status(cluster)["tables"][0]["segments"] < 20)

    steps = {
        "load and merge": load,
        "create": lambda: cluster.sql("CREATE TABLE u AS SELECT * FROM t"),
        "insert": lambda: cluster.sql("INSERT INTO u SELECT id, upper(body) FROM t"),
    }
    for name, step in steps.items():
        done = []
        assert peak_mib(cluster, "worker-0", lambda: done.append(step())) <= 512 and done, name
    assert cluster.sql("SELECT COUNT(*), SUM(length(body)) FROM u") == [[1_000_000, 1_024_000_000]]


@pytest.mark.apart
def test_a_compaction_whose_segment_is_lost_holds_up_no_load(up):
    """Each of the builds that are to split it asks for it, and each holder then waits for the others to get it."""
    cluster = up("--workers 3 --copies 3 --partitions 1 --worker-flag=--threads=1")
    cluster.load("t", ids(0, 300_000), "--shard-key id")
    for file in cluster.dir.glob("data/*/segments/*.segment"):
        with open(file, "r+b") as copy:
            copy.seek(4096)
            copy.write(bytes(file.stat().st_size * 3 // 4))
    cluster.run("grow", 64)
    cluster.sql("CREATE TABLE u (id INT)")
    eventually(lambda: any("quarantining" in cluster.log(name) for name in cluster.nodes))
    for n in range(10):
        cluster.sql(f"INSERT INTO u VALUES ({n})", seconds=5)
        time.sleep(0.5)


def test_the_embedded_cluster_keeps_the_usual_history(tmp_path):
    variables = {name: value for name, value in os.environ.items() if name != "BALLPARK_URL"}
    variables["BALLPARK_HOME"] = str(tmp_path)
    subprocess.run([BINARY, "cluster", "hold"], env=variables, input="", text=True, capture_output=True, check=True)
    assert "--history-seconds" not in (tmp_path / "cluster.json").read_text()


@pytest.mark.parametrize("rows, again_in", [([300_000], "."), ([50_000, 300_000], "."), ([150_000] * 3, "/")], ids=["one_file", "one_part", "elsewhere"])
def test_any_long_load_that_is_run_again_after_its_rows_went_in_adds_nothing(up, rows, again_in):
    cluster = up("--workers 2")
    for n, many in enumerate(rows):
        parquet(cluster, f"source/{n}.parquet", ids(0, many))
    command = ("load", "t", cluster.folder / "source", "--checkpoint-every", 1)
    with held(cluster, *command, at=lambda _, path: "/publish" in path or "/load?" in path and "staging" not in path) as (_, release):
        release(reply=False)
    cluster.run(*command, cwd=again_in)
    assert tables(cluster) == {"t": sum(rows)}


def test_a_load_makes_no_second_table_of_a_name_that_sql_takes_for_another(up, tmp_path):
    cluster = up("--workers 1")
    file = parquet(cluster, "a.parquet", ids(0, 5))
    cluster.run("load", "public.orders", file)
    cluster.run("load", "orders", file)
    for name in ["Orders", "PUBLIC.orders"]:
        for flags in [[], ["--replace"]]:
            assert "load into orders" in cluster.run("load", name, file, *flags, check=False).stderr
    with pytest.raises(ballpark.Error, match="load into orders"):
        ballpark.Client(cluster.urls, cluster.token).load("Orders", pa.table({"id": [1]}))
    cluster.run("backup", tmp_path / "backup")
    restored = up("--workers 1")
    restored.run("restore", tmp_path / "backup")
    assert tables(restored) == tables(cluster) == {"orders": 10}


@pytest.mark.parametrize("verb", ["DELETE FROM t", "UPDATE t SET email = NULL"])
def test_a_correction_that_overlaps_an_undo_is_of_the_rows_that_come_back(up, tmp_path, verb):
    """In either order the row is corrected. The condition is dear, so that the undo lands while the rows are examined."""
    cluster, file = up("--workers 2 --partitions 4"), tmp_path / "fix.parquet"
    cluster.load("t", "SELECT i AS id, 'user' || i || '@a.com' AS email, 1 AS day FROM range(3000000) r(i)", "--shard-key id")
    cluster.duckdb.execute(f"COPY (SELECT -1::BIGINT AS id, 'other' AS email, 2 AS day) TO '{file}'")
    for n in range(3):
        cluster.sql("INSERT INTO t VALUES (-100, 'ada@a.com', 2)")
        cluster.run("load", "t", file, "--replace-where", "day = 2", "--load-id", f"fix-{n}")
        with ThreadPoolExecutor() as pool:
            correcting = pool.submit(cluster.sql, f"{verb} WHERE regexp_replace(lower(email), '[+].*@', '@') = 'ada@a.com'")
            time.sleep(0.05)
            cluster.run("undo", "t", f"fix-{n}")
            correcting.result()
        assert cluster.sql("SELECT COUNT(*) FROM t WHERE email = 'ada@a.com'") == [[0]]


def test_an_insert_that_overlaps_a_swap_of_two_columns_names_does_not_swap_its_values(up):
    cluster = up("--workers 2")
    cluster.load("source", "SELECT 'u' || i AS s FROM range(4000000) r(i)")
    for table in ["t0", "t1", "t2"]:
        cluster.sql(f"CREATE TABLE {table} (a BIGINT, b BIGINT)")
        slowly = f"INSERT INTO {table} SELECT 1, COUNT(*) + 2 FROM source WHERE regexp_replace(s, '1+', 'x') = 'q'"
        updates = cluster.updates(slowly)
        first = next(updates)
        cluster.sql(f"ALTER TABLE {table} RENAME COLUMN a TO z, RENAME COLUMN b TO a, RENAME COLUMN z TO b")
        *_, last = [first, *updates]
        assert last["state"] == "exact" or last["error"]["code"] == "table_changed", last
        assert cluster.sql(f"SELECT * FROM {table}") == [[1, 2]] * (last["state"] == "exact")


def test_an_undo_brings_back_no_file_that_sync_has_loaded_again(up):
    cluster = up("--workers 2")
    source, file = cluster.folder / "source", cluster.folder / "source/1.parquet"
    for n in range(2):
        parquet(cluster, f"source/{n}.parquet", ids(100 * n, 100 * n + 100))

    def sync():
        return cluster.run("sync", "t", source, "--follow-deletions").stdout.split("as load ")[-1].strip(".\n")

    sync()
    file.rename(cluster.folder / "away")
    mistake = sync()
    (cluster.folder / "away").rename(file)
    again = sync()
    assert f"load {again} has brought" in cluster.run("undo", "t", mistake, check=False).stderr
    for load in [again, mistake]:
        cluster.run("undo", "t", load)
    sync()
    assert count(cluster) == 200


def test_a_long_load_finds_the_note_that_an_earlier_release_left(up):
    """That had the working folder in its name. The name here is what it gave to this very command, in `/`."""
    cluster = up("--workers 2")
    cluster.run("load", "t", "-", "--load-id", "before", input="n\n1\n")
    note = pa.table({"n": [1]}).slice(0, 0).replace_schema_metadata({"ballpark.files": json.dumps({"load id": "before"})})
    cluster.http("POST", "/v1/tables/t/load?staging=4ee64fe48715+end", stream(note))
    assert "interrupted before" in cluster.run("load", "t", "-", input="n\n1\n", cwd="/").stdout
    assert tables(cluster) == {"t": 1}


def test_a_load_makes_no_second_table_of_a_name_that_is_quoted_as_sql_needs_it(up):
    cluster = up("--workers 1")
    file = parquet(cluster, "a.parquet", ids(0, 5))
    cluster.run("load", "Mixed", file)
    for name in ['"Mixed"', '"public"."Mixed"', 'ballpark.public."Mixed"']:
        cluster.run("load", name, file)
    assert "load into Mixed" in cluster.run("load", "`Mixed`", file, check=False).stderr
    assert tables(cluster) == {"Mixed": 20}


@pytest.mark.parametrize("path", ["source/../source", "link"])
def test_a_long_load_that_is_run_again_by_another_path_adds_nothing(up, path):
    cluster = up("--workers 2")
    source, *flags = two_parts(cluster)
    (cluster.folder / "link").symlink_to(source)
    with held(cluster, "load", "t", source, *flags, at=publishing) as (_, release):
        release(reply=False)
    cluster.run("load", "t", path, *flags, cwd=cluster.folder)
    assert tables(cluster) == {"t": 300_000}


def test_a_long_load_from_a_numbered_pipe_that_is_run_again_adds_nothing(up, monkeypatch):
    cluster = up("--workers 2")
    cluster.duckdb.execute(f"COPY (SELECT range AS id, md5(range::TEXT) FROM range(300000)) TO '{cluster.folder}/big.csv'")
    (script := cluster.folder / "piped").write_text(f'#!/bin/bash\nexec {BINARY} "$@" <(cat {cluster.folder}/big.csv)\n')
    script.chmod(0o755)
    words = "load", "t", "--checkpoint-every", 1, "--format", "csv"
    with monkeypatch.context() as patch:
        patch.setattr("harness.BINARY", script), patch.setattr("test_durability.BINARY", script)
        with held(cluster, *words, at=publishing) as (_, release):
            release(reply=False)
        cluster.run(*words)
    assert tables(cluster) == {"t": 300_000}
