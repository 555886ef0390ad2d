"""Planning a CASE takes memory as its length does, and not as the product of that and its operand's."""

import re
from pathlib import Path

import pytest

ROWS = 1500
#: Its two keys become one operand, which has a branch for each value of each. A copy for each row would take over 1 GB.
RATES = ", ".join(f"({n}, {n * 7}, {(n % 9 - 4) or 5})" for n in range(ROWS))


@pytest.mark.parametrize("value", ["fee * rate", "fee / rate"])
def test_a_join_to_long_values_by_two_keys_is_planned_in_little_memory(up, value):
    cluster = up("--workers 1 --partitions 4 --layout fixed")
    rows = f"SELECT i AS id, i % {ROWS} AS a, i % {ROWS} * 7 AS b, 1 + i % 50 AS fee FROM range(200000) r(i)"
    cluster.load("t", rows, "--shard-key id")
    status = Path(f"/proc/{cluster.nodes['coordinator-0']['pid']}/status")

    def peak_megabytes():
        return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) >> 10

    sql = f"SELECT SUM({value}) FROM t JOIN (VALUES {RATES}) v(a, b, rate) ON t.a = v.a AND t.b = v.b"
    before = peak_megabytes()
    assert "sample t" in str(cluster.sql(f"EXPLAIN {sql}"))
    assert peak_megabytes() - before < 400
    cluster.check(sql)
