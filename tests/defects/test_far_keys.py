"""A join to a dimension is sampled alike whether its keys lie close together or far apart."""

from harness import eventually


def test_a_dimension_whose_keys_lie_far_apart_is_no_picked_list(up):
    cluster = up("--workers 2 --partitions 16 --layout fixed")
    events = (
        "SELECT i AS id, (hash(i) % 200000)::BIGINT AS near, 1000 * near AS far, i % 97 AS x FROM range(400000) r(i)"
    )
    cluster.load("events", events, "--shard-key id")
    cluster.load("quotes", "SELECT i AS near, 1000 * i AS far, i % 5 AS cost FROM range(200000) r(i)")
    cluster.sql("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events")

    def first_estimate(key):
        sql = f"SELECT SUM(x) FROM events e JOIN quotes q ON e.{key} = q.{key}"
        eventually(lambda: "dealt" in str(cluster.sql(f"EXPLAIN {sql}")))
        return next(update["rows"] for update in cluster.updates(sql, seed=1, max_step=0.1) if update["rows"])

    [[near]], [[far]] = first_estimate("near"), first_estimate("far")
    assert isinstance(near, dict) and near == far
