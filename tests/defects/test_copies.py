"""Zones, the number of copies, and what an admin can do once every copy of something is lost."""

import json
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Cluster, assert_same, eventually
from test_liveness import fill_disk

Up = Callable[..., Cluster]
ROWS = 600_000
EVENTS = f"SELECT i AS id, DATE '2026-01-01' + (i % 90)::INTEGER AS day, i % 7 AS n FROM range({ROWS}) r(i)"
LAYOUT = "--shard-key id --time-column day"
TOTALS = "SELECT n, COUNT(*), SUM(id) FROM events GROUP BY n"


def workers(cluster: Cluster) -> list[str]:
    return [name for name, node in cluster.nodes.items() if node["role"] == "worker"]


def copies(cluster: Cluster) -> dict[str, dict[str, Path]]:
    """For each stored file's name, its path on each worker that has it."""
    found: dict[str, dict[str, Path]] = {}
    for name in workers(cluster):
        for path in Path(cluster.nodes[name]["data_dir"], "segments").glob("*"):
            found.setdefault(path.name, {})[name] = path
    return found


def destroy(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.kill(name)
        shutil.rmtree(cluster.nodes[name]["data_dir"])


def lose(cluster: Cluster, files: set[str]) -> None:
    """Removes every copy, those in caches too."""
    cluster.manage("down")
    for path in [path for file in files for path in cluster.dir.rglob(f"{Path(file).stem}*")]:
        path.unlink()
    cluster.manage("up")


def status_with_all_up(cluster: Cluster) -> dict:
    """A status leaves out the copies of a worker that is late to answer it."""

    def look() -> dict | None:
        status = json.loads(cluster.run("status", "--json").stdout)
        return status if all(worker["up"] for worker in status["workers"]) else None

    return eventually(look)


def lost(cluster: Cluster) -> list[dict]:
    return json.loads(cluster.run("lost", "--json").stdout)


def test_rows_and_deletions_are_in_both_zones_when_acknowledged_and_outlive_either(up: Up) -> None:
    cluster = up("--workers 6 --zones 2 --copies 2")
    cluster.load("events", EVENTS, LAYOUT)
    cluster.both("DELETE FROM events WHERE id % 1000 = 1")
    assert all(table["in_one_zone"] == 0 for table in status_with_all_up(cluster)["tables"])
    destroy(cluster, [name for name in workers(cluster) if cluster.nodes[name]["zone"] == "zone-0"])
    cluster.check(TOTALS)
    assert lost(cluster) == []
    assert "in one zone only" in cluster.run("status").stdout


def test_a_retiring_worker_keeps_its_copies_while_the_rest_of_its_zone_is_full(up: Up) -> None:
    cluster = up("--workers 4 --zones 2 --copies 2 --layout fixed")
    cluster.load("events", EVENTS, LAYOUT)
    leaving, full = (name for name in workers(cluster) if cluster.nodes[name]["zone"] == "zone-0")
    fill_disk(cluster, full)

    def each_has(count: int) -> bool:
        status = status_with_all_up(cluster)
        (events,) = (table for table in status["tables"] if table["name"] == "events")
        assert events["in_one_zone"] == 0
        return sum(worker["segments"] or 0 for worker in status["workers"]) == count * events["segments"]

    # So repair finds out that the worker is full, and turns to the other zone.
    cluster.run("copies", 3)
    eventually(lambda: each_has(3))
    cluster.run("retire", leaving)
    cluster.run("copies", 2)
    eventually(lambda: not each_has(3))
    cluster.manage("add", "--zone", "zone-0")
    eventually(lambda: each_has(2))


def test_the_number_of_copies_can_be_raised_and_lowered(up: Up) -> None:
    cluster = up("--workers 4 --copies 2")
    cluster.load("events", EVENTS, LAYOUT)
    cluster.both("DELETE FROM events WHERE id % 1000 = 1")

    def each_has(count: int) -> bool:
        status = json.loads(cluster.run("status", "--json").stdout)
        files = sum(table["segments"] + table["mask_files"] for table in status["tables"])
        return sum(worker["segments"] for worker in status["workers"]) == count * files

    for count, refusal in [(1, "2 copies or more"), (5, "add workers")]:
        assert refusal in cluster.run("copies", count, check=False).stderr
    assert cluster.run("copies", 3, token=cluster.tokens["loader"], check=False).returncode
    for count in (4, 3):
        cluster.run("copies", count)
        eventually(lambda count=count: each_has(count))
    destroy(cluster, ["worker-0", "worker-1"])
    cluster.check(TOTALS)


def test_lost_rows_are_named_and_the_rest_can_be_exported_and_used(up: Up) -> None:
    cluster = up("--workers 4 --copies 2")
    cluster.load("events", EVENTS, LAYOUT)
    destroy(cluster, gone := ["worker-0", "worker-1"])
    segments = [it for it in lost(cluster) if it["table"] == "events"]
    assert segments
    assert all(it["silent_holders"] == gone and it["lost_deletions"] is None for it in segments)

    left, count = cluster.folder / "left.parquet", sum(it["rows"] for it in segments)
    assert f"{count} rows are lost" in cluster.run("lost", "export", "events", left).stderr
    named = " OR ".join(
        " AND ".join(f"{it['column']} BETWEEN '{it['least']}' AND '{it['greatest']}'" for it in segment["ranges"])
        for segment in segments
    )
    missing = f"SELECT COUNT(*), COUNT(*) FILTER ({named}) FROM (FROM events EXCEPT ALL FROM '{left}')"
    assert cluster.duckdb.execute(missing).fetchall() == [(count, count)]

    assert "retire them" in cluster.run("lost", "give-up", "events", check=False).stderr
    for name in gone:
        cluster.run("retire", name)
    for words in ([], ["give-up", "events"], ["export", "events", left]):
        assert "admin" in cluster.run("lost", *words, token=cluster.tokens["loader"], check=False).stderr
    assert f"{count} rows are lost" in cluster.run("lost", "give-up", "events").stdout
    cluster.duckdb.execute(f"CREATE OR REPLACE TABLE events AS FROM '{left}'")
    cluster.both("UPDATE events SET n = 9 WHERE id % 1000 = 1")
    cluster.check(TOTALS)


@pytest.mark.parametrize("choice", ["drop-segments", "restore-rows"])
def test_deleted_rows_come_back_only_if_an_admin_chooses_that(up: Up, choice: str) -> None:
    cluster = up("--workers 2")
    cluster.load("events", EVENTS, LAYOUT)
    cluster.both("DELETE FROM events WHERE id % 1000 = 1")
    before = set(copies(cluster))
    cluster.sql("DELETE FROM events WHERE id = 77")
    lose(cluster, set(copies(cluster)) - before)
    (segment,) = (it for it in lost(cluster) if it["table"] == "events")
    assert segment["lost_deletions"] == 1

    left = cluster.folder / "left.parquet"
    said = "1 rows that had been deleted" if choice == "restore-rows" else f"{segment['rows']} rows are lost"
    for words in (["export", "events", left], ["give-up", "events"]):
        assert "--lost-deletions" in cluster.run("lost", *words, check=False).stderr
        done = cluster.run("lost", *words, "--lost-deletions", choice)
        assert said in done.stdout + done.stderr
    assert_same(cluster.sql(TOTALS), cluster.duckdb.execute(TOTALS.replace("events", f"'{left}'")).fetchall())
    if choice == "restore-rows":
        cluster.check(TOTALS)
    else:
        counts = "SELECT COUNT(*), COUNT(*) FILTER (WHERE id = 77 OR id % 1000 = 1) FROM events"
        assert cluster.sql(counts) == [[ROWS - ROWS // 1000 - 1 - segment["rows"], 0]]


def test_the_old_version_of_an_updated_row_does_not_come_back_under_a_primary_key(up: Up) -> None:
    cluster = up("--workers 2")
    cluster.load("events", EVENTS, f"{LAYOUT} --primary-key id")
    before = set(copies(cluster))
    cluster.sql("DELETE FROM events WHERE id = 77")
    mask = set(copies(cluster)) - before
    cluster.both("INSERT INTO events VALUES (77, DATE '2026-01-01', 9)")
    lose(cluster, mask)
    restore = ["lost", "give-up", "events", "--lost-deletions", "restore-rows"]
    assert "DROP PRIMARY KEY" in cluster.run(*restore, check=False).stderr
    cluster.sql("ALTER TABLE events DROP PRIMARY KEY")
    cluster.run(*restore)
    cluster.check(TOTALS)


def test_a_segment_that_survives_only_in_a_cache_is_not_lost(up: Up) -> None:
    cluster = up("--workers 4 --copies 2 --layout fixed")
    cluster.load("names", "SELECT i AS n, 'name ' || i AS name FROM range(7) r(i)")
    ((file, holders),) = copies(cluster).items()
    cluster.load("events", EVENTS, LAYOUT)
    join = "SELECT name, COUNT(*) FROM events JOIN names USING (n) GROUP BY name"
    eventually(lambda: cluster.sql(join) and len(list(cluster.dir.rglob(f"{Path(file).stem}*"))) > len(holders))
    destroy(cluster, list(holders))
    assert "names" not in {it["table"] for it in lost(cluster)}
    assert copies(cluster)[file]
    cluster.check("SELECT * FROM names")


@pytest.mark.parametrize("has_room", [True, False])
def test_a_last_copy_in_the_cache_of_a_full_worker_is_neither_erased_nor_given_up(up: Up, has_room: bool) -> None:
    cluster = up("--workers 4 --copies 2 --layout fixed")
    cluster.load("names", "SELECT i AS n, 'name ' || i AS name FROM range(7) r(i)")
    ((file, holders),) = copies(cluster).items()
    cluster.load("events", EVENTS, LAYOUT)
    others = [name for name in workers(cluster) if name not in holders]
    for name in others:
        fill_disk(cluster, name)
    disks = [Path("/proc/{pid}/root{data_dir}".format(**cluster.nodes[name])) for name in others]
    for disk in disks:
        (disk / "filler").unlink()

    def is_cached() -> bool:
        return any(any(disk.rglob(f"{Path(file).stem}*")) for disk in disks)

    eventually(lambda: cluster.sql("SELECT name, COUNT(*) FROM events JOIN names USING (n) GROUP BY 1") and is_cached())
    # The holders lose only this file, since the repair of any other would make a full worker clear its cache.
    for name in holders:
        cluster.kill(name)
    for name, path in holders.items():
        path.unlink()
        cluster.start(name)
        if not has_room:
            fill_disk(cluster, name)
    for disk in disks:
        with suppress(OSError), open(disk / "filler", "wb", 0) as filler:
            while True:
                filler.write(bytes(1 << 20))
    if not has_room:
        assert "still has some of those rows" in cluster.run("lost", "give-up", "names", check=False).stderr
        assert is_cached()
        (disks[0] / "filler").unlink()
    assert "names can be read whole: 0 rows are lost" in cluster.run("lost", "give-up", "names").stdout
    cluster.check("SELECT * FROM names")


def test_a_stored_join_forgets_the_partners_that_were_given_up(up: Up) -> None:
    cluster = up("--workers 2", BALLPARK_REPLICATED_ROWS="1000")
    cluster.load("quotes", f"SELECT i AS quote, i % 11 AS price FROM range({ROWS}) r(i)", "--shard-key quote")
    partner = min(copies(cluster))
    cluster.load("events", f"SELECT *, (id * 7) % {ROWS} AS quote FROM ({EVENTS})", LAYOUT)
    join = "SELECT n, COUNT(*), SUM(price) FROM events JOIN quotes USING (quote) GROUP BY n"

    def is_laid_out() -> bool:
        cluster.sql(join)
        return any(it["share"] == 1 for it in json.loads(cluster.run("status", "--json").stdout)["layouts"])

    eventually(is_laid_out, seconds=180)
    lose(cluster, {partner})
    cluster.run("lost", "export", "quotes", left := cluster.folder / "left.parquet")
    cluster.run("lost", "give-up", "quotes")
    cluster.duckdb.execute(f"CREATE OR REPLACE TABLE quotes AS FROM '{left}'")
    assert cluster.sql("SELECT COUNT(*) FROM quotes") < [[ROWS]]
    cluster.check(join)


def test_a_holder_that_no_query_asks_is_laid_out_too(up: Up) -> None:
    cluster = up("--workers 2", BALLPARK_REPLICATED_ROWS="1000")
    cluster.load("quotes", f"SELECT i AS quote, i % 11 AS price FROM range({ROWS}) r(i)", "--shard-key quote")
    cluster.load("events", f"SELECT *, (id * 7) % {ROWS} AS quote FROM ({EVENTS})", LAYOUT)
    join = "SELECT n, COUNT(*), SUM(price) FROM events JOIN quotes USING (quote) GROUP BY n"

    def shares() -> list[float]:
        return [it["share"] for it in json.loads(cluster.run("status", "--json").stdout)["layouts"]]

    cluster.pause("worker-0")
    eventually(lambda: cluster.sql(join) and shares() == [0.5], seconds=180)
    cluster.resume("worker-0")
    eventually(lambda: shares() == [1], seconds=180)
    # The files that it was sent are of the partner as it was before this.
    cluster.sql(correction := "UPDATE quotes SET price = price + 1000 WHERE quote % 1000 = 7")
    cluster.duckdb.execute(correction)
    cluster.kill("worker-1")
    cluster.check(join)
