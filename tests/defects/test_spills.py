"""A disk damages what a query has spilled to it. A mapped file that has no name is reached through /proc, which takes root."""

import contextlib
import itertools
import json
import os
from pathlib import Path

import pytest
from harness import assert_same
from test_liveness import Query

pytestmark = pytest.mark.apart

ROWS = "SELECT i AS id, (hash(i) % 500000)::BIGINT AS k, (hash(i + 7) % 1000000)::BIGINT AS v FROM range({}) r(i)"
MOST_DAMAGED = 4


def flip_bits(file, size):
    for at in range(size // 2, size // 2 + 800, 104):
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


def cut_short(file, _):
    file.truncate(0)


def scratch_files(node, listing):
    """Each as a path that leads to it, and its name."""
    for path in Path(f"/proc/{node['pid']}/{listing}").iterdir():
        with contextlib.suppress(OSError):
            name = Path(os.readlink(path))
            if str(name.parent) == node["data_dir"] and name.name.endswith("(deleted)") or "exact-spill" in name.parts:
                yield path, name


def check_under_damage(cluster, node, listing, damage, sql, **fields):
    query, damaged = Query(cluster, sql, **fields), set()
    while len(damaged) < MOST_DAMAGED and not query.ended.wait(0.002):
        for path, name in itertools.islice(scratch_files(cluster.nodes[node], listing), 50):
            with contextlib.suppress(OSError), open(path, "r+b", 0) as file:
                if name not in damaged and len(damaged) < MOST_DAMAGED and (size := os.fstat(file.fileno()).st_size) > 4000:
                    damage(file, size)
                    damaged.add(name)
    assert query.outcome(120) == "exact" and damaged and cluster.alive(node)
    assert_same(query.lines[-1]["rows"], cluster.duckdb.execute(sql).fetchall())


@pytest.mark.parametrize("damage", [flip_bits, cut_short])
def test_a_damaged_spill_of_a_shuffle_changes_no_answer(up, damage):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--threads=2 --worker-flag=--shuffle-memory=0")
    cluster.load("a", ROWS.format(1_500_000), "--shard-key id")
    cluster.load("b", ROWS.format(1_000_000), "--shard-key id")
    without = ["cached_lookups", "sought_lookups", "gathered_lookups", "partitioned_lookups"]
    sql = "SELECT SUM(GREATEST(a.v, b.v)) FROM a JOIN b ON a.k = b.k"
    check_under_damage(cluster, "worker-0", "map_files", damage, sql, without=without, max_step=0.05)


def test_a_damaged_spill_of_a_sort_changes_no_answer(up):
    cluster = up("--workers 2 --partitions 4 --layout fixed --worker-flag=--threads=2 --worker-flag=--exact-memory=32")
    cluster.load("a", ROWS.format(3_000_000), "--shard-key id")
    sql = "SELECT SUM(v * n), SUM(id) FROM (SELECT id, v, ROW_NUMBER() OVER (PARTITION BY k % 4 ORDER BY v, id) AS n FROM a)"
    check_under_damage(cluster, "worker-0", "fd", flip_bits, sql)


def test_damage_to_rows_that_a_coordinator_is_gathering_changes_no_answer(up):
    cluster = up("--workers 1 --layout fixed --coordinator-flag=--memory=1024")
    cluster.load("a", ROWS.format(4_000_000), "--shard-key id")
    sql = "WITH c AS (SELECT id, v, random() AS r FROM a) SELECT SUM(id) FROM c WHERE r < 2 UNION ALL SELECT SUM(v) FROM c"
    check_under_damage(cluster, "coordinator-0", "fd", flip_bits, sql)


@pytest.mark.xfail
def test_damage_to_a_large_answer_while_it_is_sent_changes_no_answer(up):
    """The coordinator checks its files once, and then sends them as fast as its client reads."""
    cluster = up("--workers 1 --layout fixed")
    cluster.load("a", ROWS.format(2_500_000), "--shard-key id")
    reply = cluster.http("POST", "/v1/query", {"sql": "SELECT id, v FROM a"}, timeout=120)
    while b'"exact"' not in (line := reply.readline(2000)):
        assert line
    for path, _ in scratch_files(cluster.nodes["coordinator-0"], "map_files"):
        with open(path, "r+b", 0) as file:
            if size := os.fstat(file.fileno()).st_size:
                flip_bits(file, 2 * size - 2000)
    with contextlib.suppress(OSError, json.JSONDecodeError):
        rows = json.loads(line + reply.readline())["rows"]
        assert len({id for id, _ in rows}) == 2_500_000
