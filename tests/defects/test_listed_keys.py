"""A query with no estimates finds a list of shard keys by their positions, and must miss no row for that."""

import pytest

KEYS = {
    "bigint": "{} * 1000003 - 5000000",
    "integer": "({} - 70)::INTEGER",
    "text": "'a rather long key ' || {}",
    "date": "DATE '1900-01-01' + {}::INTEGER",
    "timestamp": "TIMESTAMP '2026-01-01' + to_seconds({})",
    "decimal": "({} / 4)::DECIMAL(12, 2)",
    "wide_decimal": "({} * 1e15)::DECIMAL(30, 2)",
    "double": "({} / 4)::DOUBLE",
    "uuid": "md5({}::TEXT)::UUID",
}


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --partitions 4")


@pytest.mark.parametrize("kind", KEYS)
def test_every_row_of_the_listed_keys_is_found(cluster, kind):
    table, key = f"by_{kind}", KEYS[kind].format("(NULLIF(i // 2, 9))")
    cluster.load(table, f"SELECT {key} AS k, i FROM range(400000) r(i)", "--shard-key k")
    cluster.load(table, f"SELECT {key} AS k, i FROM range(1000) r(i)")
    cluster.both(f"DELETE FROM {table} WHERE i % 7 = 0")
    for count in (2, 1100):
        values = cluster.duckdb.execute(f"SELECT ({key})::TEXT FROM range(0, {count * 300}, 300) r(i)").fetchall()
        quote = "" if kind in ("bigint", "integer", "decimal", "wide_decimal", "double") else "'"
        listed = f"k IN ({', '.join(quote + value + quote for (value,) in values)})"
        for condition in (listed, f"{listed} OR i = 5", f"{listed} OR k IS NULL", f"NOT {listed} AND i < 400"):
            cluster.check(f"SELECT i FROM {table} WHERE {condition}")
