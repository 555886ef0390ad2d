"""Joins that are read as columns, on one warm cluster whose tables keep changing. Whatever a worker keeps for them is
stale on every worker alike, so only DuckDB can tell."""

import json
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, Refused, assert_runs_cover, eventually, holds
from join_model import Model
from test_durability import keep_catalog

Up = Callable[..., Cluster]
REPLICATED, STORED = "kept on each worker", "stored beside"
FLAGS = {
    REPLICATED: "--workers 3 --partitions 8 --layout auto",
    STORED: "--workers 3 --partitions 8 --layout auto --coordinator-flag=--replicated-rows=1000",
}
each_way = pytest.mark.parametrize("way", FLAGS, ids=["replicated", "stored"])
JOIN = "FROM f JOIN p ON f.k = p.k"


def with_tables(cluster: Cluster, rows: int = 60_000) -> Cluster:
    """The keys from 5,000 on have no partner, and nothing joins those below zero."""
    cluster.load(
        "f", f"SELECT i AS id, (hash(i) % 5500)::BIGINT AS k, i % 7 AS g FROM range({rows}) r(i)", "--shard-key id"
    )
    columns = "i AS k, 1 + (hash(i, 1) % 100)::BIGINT AS x, (i % 9)::VARCHAR AS w, i % 13 AS y, i % 50 AS sk"
    cluster.load("p", f"SELECT {columns} FROM range(-20, 5000) r(i)", "--shard-key k")
    cluster.load("s", "SELECT i AS sk, i + 1 AS z FROM range(50) r(i)", "--shard-key sk")
    return cluster


def warm(cluster: Cluster, way: str, sql: str) -> None:
    assert way in str(cluster.sql(f"EXPLAIN {sql}"))
    for _ in range(3):
        cluster.check(sql)
        time.sleep(0.6 * (way == STORED))
    if way == STORED:
        eventually(lambda: any(row[0] == "f with p" for row in cluster.sql("SHOW PROJECTIONS")))


@each_way
@pytest.mark.parametrize("seed", [1, 5])
def test_no_random_change_leaves_a_joined_column_stale(up: Up, way: str, seed: int) -> None:
    model = Model(up(FLAGS[way]), seed, has_faults=True)
    try:
        for _ in range(40):
            model.step()
    finally:
        print(*model.history[-30:], sep="\n")
    assert model.ways[way] >= 10, model.ways


FAILING = [
    f"SELECT g, sum(CAST(p.w AS INTEGER)), sum(1000 % p.x) {JOIN} GROUP BY 1",
    f"SELECT count(*) {JOIN} WHERE CAST(p.w AS INTEGER) > f.g",
    f"SELECT CAST(p.w AS INTEGER), count(*) {JOIN} GROUP BY 1",
    f"SELECT sum(p.y * 1000000000000) {JOIN}",
    f"SELECT sum(CASE WHEN CAST(p.w AS INTEGER) > 3 THEN g END), count(DISTINCT 1000 % p.x) {JOIN}",
    "SELECT sum(CAST(p.w AS INTEGER)), count(1000 % p.x) FROM f LEFT JOIN p ON f.k = p.k",
    "SELECT count(*) FROM f LEFT JOIN p ON f.k = p.k WHERE coalesce(CAST(p.w AS INTEGER), 9) > 3",
]


@each_way
def test_a_partner_that_nothing_joins_fails_no_expression(up: Up, way: str) -> None:
    cluster = with_tables(up(FLAGS[way]))
    warm(cluster, way, f"SELECT p.w, sum(p.x), sum(p.y) {JOIN} GROUP BY 1")
    cluster.both("UPDATE p SET w = 'no number', x = 0, y = 9000000000000000000 WHERE k < 0")
    for sql in FAILING * 3:
        assert way in str(cluster.sql(f"EXPLAIN {sql}"))
        cluster.check(sql)


@each_way
@pytest.mark.parametrize("change", ["raised", "raised behind", "late", "relinked", "negative"])
def test_intervals_hold_after_a_partner_leaves_its_old_range(up: Up, way: str, change: str) -> None:
    cluster = with_tables(up(FLAGS[way]), 600_000)
    cluster.load("f", "SELECT 1000000 + i AS id, 6000 + i % 2 AS k, 0 AS g FROM range(8) r(i)")
    cluster.both("INSERT INTO p VALUES (6000, 5, '1', 1, 50)")
    cluster.both("INSERT INTO s VALUES (50, 5), (51, 500000000)")
    sql = (
        f"SELECT sum(p.x + s.z) {JOIN} JOIN s ON s.sk = p.sk"
        if change in ("raised behind", "relinked")
        else f"SELECT sum(p.x) {JOIN}"
    )
    warm(cluster, way, sql)
    cluster.both(
        {
            "raised": "UPDATE p SET x = 50000000 WHERE k = 6000",
            "negative": "UPDATE p SET x = -5000000 WHERE k = 6000",
            "raised behind": "UPDATE s SET z = 50000000 WHERE sk = 50",
            "late": "INSERT INTO p VALUES (6001, 50000000, '1', 1, 1)",
            "relinked": "UPDATE p SET sk = 51 WHERE k = 6000",
        }[change]
    )
    truth = cluster.duckdb.execute(sql).fetchall()[0][0]

    def first_holds(seed: int) -> bool:
        updates = cluster.updates(sql, seed=seed, max_step=0.05)
        cell = next(
            update["rows"][0][0] for update in updates if update["rows"] and update["relative_error"] is not None
        )
        assert isinstance(cell, dict), cell
        return holds(cell, truth)

    assert_runs_cover(lambda seeds: map(first_holds, seeds), 60)


@pytest.mark.parametrize("dropped", ["x", "y", "sk"])
def test_a_dropped_column_is_laid_out_no_longer(up: Up, dropped: str) -> None:
    cluster = with_tables(up(FLAGS[STORED], BALLPARK_LOG="info,ballpark_layout::stored=debug"))
    warm(cluster, STORED, f"SELECT p.w, sum(p.x), sum(p.y), sum(p.sk) {JOIN} GROUP BY 1")
    cluster.both(f"ALTER TABLE p DROP COLUMN {dropped}")
    warm(cluster, STORED, f"SELECT p.w, count(*) {JOIN} GROUP BY 1")
    cluster.both(f"ALTER TABLE p ADD COLUMN {dropped} BIGINT DEFAULT 3")
    cluster.check(f"SELECT p.w, sum(p.x), sum(p.y), sum(p.sk) {JOIN} GROUP BY 1")
    assert not [
        line for name in cluster.nodes for line in cluster.log(name).splitlines() if "could not lay out" in line
    ]


@each_way
def test_nothing_of_a_closed_partner_shows(up: Up, way: str) -> None:
    cluster = with_tables(up(FLAGS[way]))
    sql = f"SELECT p.w, sum(p.x) {JOIN} GROUP BY 1"
    warm(cluster, way, sql)
    ada = cluster.issue("ada")
    cluster.check(sql, token=ada)
    token = next(update["resume"] for update in cluster.updates(sql, token=ada, max_step=0.1) if update["rows"])
    cluster.sql("REVOKE SELECT ON p FROM public")
    for asked, options in [(sql, {}), (f"EXPLAIN {sql}", {}), (sql, {"resume": token})]:
        with pytest.raises(Refused):
            cluster.sql(asked, token=ada, **options)
    assert cluster.sql("SHOW PROJECTIONS", token=ada) == []
    cluster.check("SELECT g, count(*) FROM f GROUP BY 1", token=ada)


@each_way
def test_a_restored_partner_has_the_values_of_its_backup(up: Up, way: str) -> None:
    cluster = with_tables(up(FLAGS[way]))
    sql = f"SELECT p.w, sum(p.x) {JOIN} GROUP BY 1"
    cluster.both("DELETE FROM p WHERE k % 100 = 1")
    cluster.run("backup", cluster.folder / "backup")
    cluster.duckdb.execute("CREATE TABLE saved AS FROM p")
    for rest in (2, 3):
        cluster.both(f"DELETE FROM p WHERE k % 100 = {rest}")
        cluster.both("UPDATE p SET x = x + 1000 WHERE k % 100 = 50")
        warm(cluster, way, sql)
        cluster.both("DROP TABLE p")
        cluster.run("restore", cluster.folder / "backup", "p")
        cluster.duckdb.execute("CREATE TABLE p AS FROM saved")
        warm(cluster, way, sql)


@each_way
def test_a_worker_that_was_away_for_longer_than_the_history_has_nothing_stale(up: Up, way: str) -> None:
    cluster = with_tables(up(f"{FLAGS[way]} --coordinator-flag=--history-seconds=2"))
    sql = f"SELECT p.w, sum(p.x) {JOIN} GROUP BY 1"
    for leave, come_back in [(cluster.kill, cluster.start), (cluster.pause, cluster.resume)]:
        warm(cluster, way, sql)
        leave("worker-0")
        for rest in range(3):
            cluster.both(f"UPDATE p SET x = x + 1000 WHERE k % 100 = {rest}")
            time.sleep(3)
        come_back("worker-0")
        cluster.kill("worker-1")
        warm(cluster, way, sql)
        cluster.start("worker-1")


@each_way
def test_a_rolled_back_catalog_leaves_no_joined_column_stale(up: Up, way: str) -> None:
    cluster = with_tables(up(FLAGS[way]))
    sql = f"SELECT p.w, sum(p.x) {JOIN} GROUP BY 1"
    put_back = keep_catalog(cluster)
    cluster.both("UPDATE p SET x = x + 1000 WHERE k % 100 = 1")
    warm(cluster, way, sql)
    cluster.kill("coordinator-0")
    put_back()
    cluster.start("coordinator-0")
    cluster.check(sql)
    cluster.both("UPDATE p SET x = x + 1000 WHERE k % 100 = 2")
    warm(cluster, way, sql)


@pytest.mark.apart
def test_the_lookups_of_ended_queries_give_way_in_a_small_worker(up: Up) -> None:
    """The partner does not fit as columns. It is a hash lookup instead, and the next query's does not fit beside that."""
    cluster, rows = up("--workers 2 --partitions 8 --worker-flag=--threads=2 --worker-flag=--memory=300"), 1_500_000
    cluster.load(
        "f",
        f"SELECT i AS id, (hash(i) % {rows})::BIGINT AS k, 'key ' || k AS t FROM range({rows + 9}) r(i)",
        "--shard-key id",
    )
    columns = ", ".join(f"(hash(i, {at}) % 10000000000)::BIGINT AS c{at}" for at in range(6))
    cluster.load("p", f"SELECT i AS k, 'key ' || i AS t, {columns} FROM range({rows}) r(i)", "--shard-key k")
    for turn, key in enumerate("ttktt"):
        cluster.both(f"UPDATE p SET c{turn % 6} = 5 WHERE k % 1000 = {turn}")
        cluster.check(f"SELECT sum(c{turn % 6}), sum(c{(turn + 3) % 6}) FROM f JOIN p ON f.{key} = p.{key}")
    # The first refusal has the worker forget what it can. No query is to be refused again for the same memory.
    refused = [json.loads(line) for line in cluster.log("coordinator-0").splitlines() if "node_is_full" in line]
    assert max(Counter(line["span"]["query_id"] for line in refused).values(), default=0) <= 2


@pytest.mark.apart
def test_a_small_worker_keeps_room_for_the_next_joined_column(up: Up) -> None:
    """Each column takes 8 MB, though all its chunks are alike. Together they are more than the worker has."""
    cluster = up("--workers 1 --partitions 8 --worker-flag=--threads=2 --worker-flag=--memory=512")
    cluster.load("f", "SELECT i AS id, (hash(i) % 1000000)::BIGINT AS k FROM range(100000) r(i)", "--shard-key id")
    cluster.load("p", "SELECT i AS k FROM range(1000000) r(i)", "--shard-key k")

    def ask_new_columns(numbers: range) -> int:
        for number in numbers:
            cluster.both(f"ALTER TABLE p ADD COLUMN c{number} DOUBLE DEFAULT {number}")
            cluster.check(f"SELECT sum(c{number}) {JOIN}")
            status = Path(f"/proc/{cluster.nodes['worker-0']['pid']}/status").read_text()
            assert int(status.split("RssAnon:")[1].split()[0]) < 512 << 10
        return cluster.log("coordinator-0").count("planning again")

    # The loads may not yet have given their memory back to the first few.
    assert ask_new_columns(range(10)) == ask_new_columns(range(10, 80))
