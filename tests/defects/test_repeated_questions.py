"""Questions that are asked often and side by side have workers keep side files, codes by row and excerpts."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, assert_same, eventually

TABLES = {
    "events": """SELECT i AS id, i % 3 AS spare, (hash(i, 1) % 310000)::BIGINT AS quote, (hash(i, 2) % 150500)::INT AS tariff,
        CASE WHEN hash(i, 3) % 31 > 0 THEN floor(pow(3000, hash(i, 4) % 100000 / 1e5))::INT END AS lane,
        CASE WHEN hash(i, 5) % 17 > 0 THEN (100 / pow((1 + hash(i, 6) % 1000000) / 1e6, 0.7))::DECIMAL(12, 2) END AS revenue
        FROM range(600000) r(i)""",
    "quotes": """SELECT i AS id, (hash(i, 7) % 140000)::INT AS cost, (i % 9)::INT AS kind, (hash(i, 8) % 150500)::INT AS tariff
        FROM range(300000) r(i)""",
    "tariffs": "SELECT i AS id, i % 97 AS rate, 'van ' || i % 6 AS equipment, i % 3100 AS lane FROM range(150000) r(i)",
    "lanes": "SELECT i AS id, 'region ' || i % 9 AS region FROM range(3000) r(i)",
}
# Each question takes other columns of the quotes, so the key of the tariffs is not at the same place in all of them.
BY_QUOTE = "events e JOIN quotes q ON q.id = e.quote JOIN tariffs t ON t.id = q.tariff"
QUESTIONS = [
    f"SELECT SUM(rate) FROM {BY_QUOTE}",
    f"SELECT equipment, SUM(cost) FROM {BY_QUOTE} GROUP BY 1",
    f"SELECT kind, region, SUM(cost) FROM {BY_QUOTE} JOIN lanes l ON l.id = t.lane GROUP BY 1, 2",
    f"SELECT kind, SUM(revenue * rate) FROM {BY_QUOTE} WHERE e.lane = 2 GROUP BY 1",
    "SELECT equipment, SUM(revenue) FROM events e LEFT JOIN tariffs t ON t.id = e.tariff WHERE e.lane IN (3, 4, 9) GROUP BY 1",
    "SELECT lane, SUM(revenue), COUNT(revenue) FROM events WHERE lane IN (3, 7, 2900) GROUP BY 1",
]
CHANGES = [
    "UPDATE lanes SET region = 'new' WHERE id % 50 = 3",
    "UPDATE tariffs SET rate = rate - 3000, lane = lane + 1 WHERE id % 5000 = 7",
    "DELETE FROM events WHERE lane = 3 AND id % 3 = 0",
    "DELETE FROM tariffs WHERE id % 50 = 1",
    "ALTER TABLE events DROP COLUMN spare",
    "UPDATE quotes SET tariff = tariff + 1 WHERE id % 50 = 30",
]


def test_questions_that_share_what_workers_keep_stay_right_through_changes(up: Callable[..., Cluster]) -> None:
    cluster, dice = up("--workers 2 --partitions 8", BALLPARK_REPLICATED_ROWS="200000"), random.Random(0)
    for table, rows in TABLES.items():
        cluster.load(table, rows, "--shard-key id")

    def check_all() -> None:
        truths = {sql: cluster.duckdb.execute(sql).fetchall() for sql in QUESTIONS}
        asked = dice.sample(4 * QUESTIONS, 4 * len(QUESTIONS))
        with ThreadPoolExecutor(len(QUESTIONS)) as analysts:
            for sql, rows in zip(asked, analysts.map(cluster.sql, asked), strict=True):
                assert_same(rows, truths[sql])

    def is_laid_out() -> bool:
        check_all()
        return "laid out: 100%" in str(cluster.sql("SHOW PROJECTIONS"))

    eventually(is_laid_out, seconds=300)
    for change in CHANGES:
        cluster.both(change)
        check_all()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="side files know their key by its place")
def test_side_files_are_not_shown_under_another_key_once_a_column_is_dropped(up: Callable[..., Cluster]) -> None:
    cluster = up("--workers 1 --partitions 2", BALLPARK_REPLICATED_ROWS="200000")
    for table in ("events", "quotes"):
        cluster.load(table, TABLES[table], "--shard-key id")
    join = "SELECT SUM(cost) FROM events e JOIN quotes q ON q.id = e.quote"
    eventually(lambda: cluster.sql(join) and "t.quote" in str(cluster.sql("SHOW PROJECTIONS")), seconds=180)
    cluster.both("ALTER TABLE events DROP COLUMN spare")
    cluster.check(join)
    # The list leaves out a worker that is late by a second.
    if "t.tariff" in (shown := str([cluster.sql("SHOW PROJECTIONS") for _ in range(20)])):
        pytest.fail(shown)
