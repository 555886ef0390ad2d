"""Our backend for Ibis orders NULLs as it is asked to (N17)."""

import ballpark.ibis
import ibis
from test_tools import address


def test_N17_nulls_come_where_ibis_asks_for_them(cluster, table):
    cluster.sql(f"CREATE TABLE {table} AS SELECT * FROM (VALUES (1), (NULL), (3)) v (n)")
    db = ballpark.ibis.connect(address(cluster))
    t = db.table(table)
    for key, wanted in [
        (t.n.asc(), [1, 3, None]),
        (t.n.desc(), [3, 1, None]),
        (t.n.asc(nulls_first=True), [None, 1, 3]),
        (t.n.desc(nulls_first=True), [None, 3, 1]),
    ]:
        assert t.order_by(key).to_pyarrow()["n"].to_pylist() == wanted
        numbered = t.mutate(place=ibis.row_number().over(order_by=key))
        assert numbered.order_by("place").to_pyarrow()["n"].to_pylist() == wanted
    db.disconnect()
