"""What the tests of coverage share."""

import math

from test_intervals import ROWS, ask, uniform, verdicts


def assert_held(held):
    """A load shuffles its rows whatever the seed, so chance gets five standard errors."""
    assert sum(held) / len(held) >= 0.95 - 5 * math.sqrt(0.95 * 0.05 / len(held)), f"{sum(held)} of {len(held)}"


def assert_stated(cluster, sql, runs, truth_sql=None, **options):
    """The last column has intervals in most runs, and they cover."""
    held = [held for _, held in verdicts(cluster, ask(cluster, sql, runs, **options), truth_sql or sql)]
    assert len(held) >= runs / 2
    assert_held(held)


def load_orders(cluster, lanes):
    """One order in ten has eight items, which are cheaper."""
    cluster.load("orders", f"SELECT i AS id, (hash(i) % {lanes})::INT AS lane {ROWS}", "--shard-key id")
    orders = f"SELECT i, hash(i + 7) % 10 = 0 AS is_bulk {ROWS}"
    items = f"SELECT i, is_bulk, unnest(range(CASE WHEN is_bulk THEN 8 ELSE 1 END)) FROM ({orders})"
    cluster.load(
        "items",
        f"SELECT i AS id, CASE WHEN is_bulk THEN 60 ELSE 100 END + {uniform(1)} AS price FROM ({items})",
        "--shard-key id",
    )
