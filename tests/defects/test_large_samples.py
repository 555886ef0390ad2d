"""Samples of tables that are large enough to be read in runs and strides, above all where rows follow their positions."""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from harness import Cluster, assert_runs_cover, assert_same, holds

Update = dict[str, Any]
Up = Callable[[str], Cluster]

ROWS = 8_600_000
SEEDS = 150
PAYMENTS = f"SELECT i AS id, (hash(i) % 1000)::INT AS amount FROM range({ROWS}) AS rows(i)"


@pytest.fixture(scope="module")
def cluster(module_up: Up) -> Cluster:
    """An export lists rows by their positions, so `numbered` has a column that follows them."""
    cluster = module_up("--workers 2 --copies 1 --layout fixed")
    cluster.load("payments", PAYMENTS, "--shard-key id")
    cluster.run("export", "payments", file := cluster.folder / "exported.parquet")
    numbered = f"SELECT id, file_row_number AS n FROM read_parquet('{file}', file_row_number = true)"
    cluster.load("numbered", numbered, "--shard-key id")
    return cluster


def estimates(cluster: Cluster, sql: str, **fields: Any) -> list[Update]:
    """One update for each round, before the exact answer."""
    updates = [it for it in cluster.updates(sql, **fields) if it["state"] != "exact"]
    assert all(it["state"] != "failed" for it in updates), updates[-1]
    return list({str(it["rows"]): it for it in updates if it["rows"]}.values())


def assert_honest(cluster: Cluster, sql: str, until: float, rounds: int = 1, seeds: int = SEEDS) -> list[Update]:
    """Of a query with one cell, after so many rounds. Returns the updates that were judged first."""
    [[truth]] = cluster.sql(sql, without=["estimates"])
    samples = []

    def verdicts_of(some: range) -> list[bool]:
        with ThreadPoolExecutor(3) as pool:
            runs = list(pool.map(lambda seed: estimates(cluster, sql, seed=seed, until=until), some))
        samples.append(judged := [run[rounds - 1] for run in runs if len(run) >= rounds])
        assert len(judged) > seeds / 2
        return [holds(it["rows"][0][0], truth) for it in judged]

    assert_runs_cover(verdicts_of, seeds)
    return samples[0]


@pytest.mark.parametrize("flags", ["--shard-key id", ""])
def test_a_sum_covers_after_a_batch_of_rows_is_deleted(cluster: Cluster, flags: str) -> None:
    table = "keyed" if flags else "keyless"
    cluster.load(table, PAYMENTS, flags)
    cluster.sql(f"DELETE FROM {table} WHERE id IN (SELECT id FROM {table} LIMIT 70000)")
    assert_honest(cluster, f"SELECT SUM(amount) FROM {table} WHERE amount > 50", until=0.01)


def test_a_join_covers_after_a_batch_of_its_partners_is_deleted(cluster: Cluster) -> None:
    cluster.load("checked", f"SELECT range AS id FROM range({ROWS // 2})", "--shard-key id")
    cluster.sql("DELETE FROM checked WHERE id IN (SELECT id FROM checked LIMIT 65000)")
    assert_honest(cluster, "SELECT SUM(amount) FROM payments JOIN checked USING (id)", until=0.02, seeds=80)


def test_short_strides_cover_where_neighbouring_slices_are_alike(cluster: Cluster) -> None:
    """Neither column shows that by itself. The rows are first scattered, and then dealt, which has them read in ranges.

    Each target is a little beyond the first round, so that the second mostly ends within the first run: four pairs of 64.
    """
    export = f"read_parquet('{cluster.folder / 'exported.parquet'}', file_row_number = true)"
    rows = f"SELECT id, (hash(id) >> 24)::BIGINT AS noise, noise + file_row_number AS blurred FROM {export}"
    cluster.load("blurred", rows, "--shard-key id")
    sql = f"SELECT AVG((blurred - noise) % {ROWS // 32}) FROM blurred"

    def assert_short_strides_cover(until: float) -> None:
        judged = assert_honest(cluster, sql, until, rounds=2, seeds=250)
        pairs = Counter(round(64 * it["inputs"]["blurred"]) for it in judged)
        assert pairs[2] + pairs[4] > 200, pairs

    assert_short_strides_cover(until=0.00009)
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM blurred")
    assert "dealt at random" in str(cluster.sql(f"EXPLAIN {sql}"))
    assert_short_strides_cover(until=0.003)


def test_a_mean_covers_whose_own_column_shows_that_neighbouring_slices_are_alike(cluster: Cluster) -> None:
    """The first round meets this target."""
    assert_honest(cluster, f"SELECT AVG(n % {ROWS // 32}) FROM numbered", until=0.13, seeds=250)


def test_a_count_covers_whose_condition_changes_once_along_the_positions(cluster: Cluster) -> None:
    assert_honest(cluster, f"SELECT COUNT(*) FROM numbered WHERE n < {ROWS * 21 // 64}", until=0.01)


def test_a_count_of_whole_keys_covers_after_a_batch_of_them_is_deleted(cluster: Cluster) -> None:
    cluster.load("visits", f"SELECT range AS id, range % 10 AS kind FROM range({ROWS // 4})", "--shard-key id")
    cluster.sql("DELETE FROM visits WHERE id IN (SELECT id FROM visits LIMIT 17000)")
    assert_honest(cluster, "SELECT COUNT(DISTINCT id) FROM visits WHERE kind > 0", until=0.02, seeds=80)


def test_a_join_covers_whose_looked_up_partner_was_made_from_the_first_rows(cluster: Cluster) -> None:
    first = f"SELECT id FROM read_parquet('{cluster.folder / 'exported.parquet'}') LIMIT 70000"
    cluster.load("picked", first, "")
    for rest in [
        "FILTER (WHERE k.id IS NULL) FROM payments p LEFT JOIN picked k ON k.id = p.id",
        "FROM payments p WHERE NOT EXISTS (SELECT 1 FROM picked k WHERE k.id = p.id)",
    ]:
        assert_honest(cluster, f"SELECT SUM(amount) {rest}", until=0.01, seeds=60)


def test_a_count_covers_whose_rows_are_a_small_load_of_neighbours(cluster: Cluster) -> None:
    cluster.load("accounts", f"SELECT range AS id, 0 AS closed FROM range({ROWS // 4})", "--shard-key id")
    cluster.sql("UPDATE accounts SET closed = 1 WHERE id % 20000 = 0")
    cluster.sql("INSERT INTO accounts SELECT id, 1 FROM (SELECT id FROM accounts LIMIT 2000)")
    sql = "SELECT COUNT(DISTINCT id) FILTER (WHERE closed = 1) FROM accounts"
    assert_honest(cluster, sql, until=0.25, seeds=60)


def test_a_resumed_query_has_the_same_bounds_while_a_worker_is_paused_or_dead(up: Up) -> None:
    cluster = up("--workers 3 --copies 3 --layout fixed")
    cluster.load("payments", PAYMENTS, "--shard-key id")
    sql = "SELECT floor(pow(300, id % 997 / 997))::INT AS lane, SUM(amount) FROM payments GROUP BY 1"
    fields = {"until": 0.012, "max_rows": 30}
    rounds = [it for seed in range(3) for it in estimates(cluster, sql, seed=seed, **fields)]
    assert len(rounds) >= 6

    def bounds(update: Update) -> list[tuple[Any, ...]]:
        return [(lane, float(cell["low"]), float(cell["high"])) for lane, cell in update["rows"]]

    for harm in (cluster.pause, cluster.kill):
        harm("worker-1")
        for update in rounds:
            again = next(it for it in cluster.updates(sql, resume=update["resume"], **fields) if it["rows"])
            assert_same(bounds(again), bounds(update))
        cluster.check(sql)


def test_a_short_month_is_read_further_than_the_others_and_all_cover(cluster: Cluster) -> None:
    sold = "CASE WHEN i % 500 > 0 THEN TIMESTAMP '2026-01-31' + to_seconds(hash(i) % (62 * 86400)) END"
    rows = f"SELECT i AS id, {sold} AS sold, (hash(-i) % 1000)::INT AS amount FROM range({ROWS}) AS rows(i)"
    cluster.load("sales", rows, "--shard-key id --time-column sold")

    def covering_stops(sql: str, truth: dict[Any, Any]) -> list[Update]:
        stops = []

        def verdicts_of(seeds: range) -> list[bool]:
            stops.extend(estimates(cluster, sql, seed=seed, until=0.01, largest=4)[-1] for seed in seeds)
            return [holds(cell, truth[month]) for seed in seeds for month, cell in stops[seed]["rows"]]

        assert_runs_cover(verdicts_of, 40)
        return stops[:40]

    for key in ["date_trunc('month', sold)", "date_trunc('month', sold)::DATE"]:
        sql = f"SELECT {key} AS month, SUM(amount) FROM sales GROUP BY 1"
        truth = dict(cluster.sql(sql, without=["estimates"]))
        stops = covering_stops(sql, truth)
        # January has one day, and needs over a third of its rows.
        assert max(stop["inputs"]["sales"] for stop in stops) < 0.15
        *_, last = cluster.updates(sql, resume=stops[0]["resume"], max_step=0.3)
        assert last["state"] == "exact"
        assert dict(last["rows"]) == truth


def test_a_count_of_one_kind_covers_after_a_batch_of_that_kind_is_changed(cluster: Cluster) -> None:
    rows = "SELECT range AS id, (hash(range) % 12)::INT AS state FROM range(5000000)"
    cluster.load("claims", rows, "--shard-key id")
    cluster.sql("UPDATE claims SET state = 4 WHERE id IN (SELECT id FROM claims WHERE state = 3 LIMIT 6500)")
    assert_honest(cluster, "SELECT COUNT(*) FROM claims WHERE state = 3", until=0.01, seeds=200)


def test_a_join_covers_whose_key_follows_the_positions(cluster: Cluster) -> None:
    export = f"read_parquet('{cluster.folder / 'exported.parquet'}', file_row_number = true)"
    cluster.load("batched", f"SELECT id, amount, file_row_number // 35000 AS batch FROM {export}", "--shard-key id")
    cluster.load(
        "batches", "SELECT range AS batch, (range % 100 <> 11)::INT AS paid FROM range(250)", "--shard-key batch"
    )
    for rest in [
        "SUM(amount * paid) FROM batched JOIN batches USING (batch)",
        "SUM(amount) FROM batched WHERE batch IN (SELECT batch FROM batches WHERE paid = 1)",
    ]:
        assert_honest(cluster, f"SELECT {rest}", until=0.01, seeds=60)


def test_a_distinct_count_of_no_rows_is_zero(cluster: Cluster) -> None:
    """With so many values, each group keeps a set of them."""
    cluster.load(
        "orders", "SELECT range AS id, range // 2 AS n, 'R' || n AS code FROM range(1200000)", "--shard-key id"
    )
    for column in ["n", "code"]:
        cluster.check(f"SELECT COUNT(DISTINCT {column}) FROM orders WHERE id + n = 2")
        cluster.check(f"SELECT COUNT(DISTINCT {column}) FROM orders WHERE id + n = 2 GROUP BY ROLLUP (id % 2)")


def test_a_provisional_column_is_named_in_the_notice(cluster: Cluster) -> None:
    sql = "SELECT AVG(amount) AS mean, MAX(amount::VARCHAR) AS word FROM payments"
    *_, last = cluster.updates(sql, until=0.01, columns=["mean"])
    assert (last["state"], last["estimated"], last["provisional"]) == ("stopped", [True, False], [False, True])
    assert "may yet change: word" in last["notice"]
