"""A query that is alone on its workers is not kept waiting for the memory of others."""

import json
from collections import Counter

import pytest


@pytest.mark.apart
def test_the_lookups_of_ended_queries_give_way_in_a_small_worker(up):
    """The partner is a hash lookup, and the next query's does not fit beside that."""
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
