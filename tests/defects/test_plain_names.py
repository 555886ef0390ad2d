"""Names, intervals and patterns as analysts write them have DuckDB's answers, or are refused."""

import pytest
from harness import Refused


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1 --copies 1")
    cluster.load(
        "bids", """SELECT i AS "Lane", ['van', 'reefer'][i % 2 + 1] AS "Equipment", i * 10 AS fee FROM range(6) r(i)"""
    )
    cluster.load("lanes", "SELECT i + 2 AS lane, i % 2 AS hub FROM range(3) r(i)")
    cluster.load("hubs", "SELECT i + 1 AS hub, i * 7 AS toll FROM range(2) r(i)")
    cluster.load("trips", "SELECT i AS id, i + 1 AS lane FROM range(4) r(i)")
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT fee, * FROM bids ORDER BY fee",
        "SELECT b.*, b.fee FROM bids b",
        "SELECT id FROM trips JOIN lanes USING (lane) JOIN hubs USING (hub) WHERE hub = 1",
        "SELECT id, toll FROM trips LEFT JOIN lanes USING (lane) LEFT JOIN hubs USING (hub) WHERE hub = 0 OR hub IS NULL",
        "SELECT hub, lane, toll FROM lanes FULL JOIN hubs USING (hub) WHERE hub <> 1 ORDER BY hub, lane",
        "SELECT SUM(hub) FROM lanes FULL JOIN hubs USING (hub)",
        "SELECT hub + 1, COUNT(lane) FROM lanes FULL JOIN hubs USING (hub) GROUP BY hub HAVING hub > 0",
        "SELECT hub, COUNT(lane) FROM lanes RIGHT JOIN hubs USING (hub) GROUP BY hub ORDER BY hub DESC",
        "SELECT DATE '2026-05-31' - INTERVAL '1 quarter', DATE '2026-05-31' + INTERVAL 2 QUARTER",
    ],
)
def test_it_has_duckdbs_answer(cluster, sql):
    cluster.check(sql)


@pytest.mark.parametrize(
    ("sql", "why"),
    [
        ('SELECT "lane" FROM bids', "did you mean"),
        ('SELECT fee_x FROM (SELECT 1 AS "Fee_x", 2 AS "FEE_X")', "no column"),
        (
            "SELECT 1 FROM trips JOIN lanes USING (lane) JOIN hubs USING (hub) JOIN hubs h ON TRUE WHERE hub = 1",
            "several",
        ),
        ("SELECT toll AS hub FROM lanes FULL JOIN hubs USING (hub) WHERE hub = 1", "cannot merge"),
        ("SELECT (SELECT hub) FROM lanes FULL JOIN hubs USING (hub)", "cannot merge"),
        ("SELECT SUM(fee) OVER (ORDER BY (fee, fee + 1)) FROM bids", "order it by the fields"),
        ("SELECT to_date('2026 9', 'YYYY WW')", "to_date takes"),
    ],
)
def test_what_could_mean_something_else_is_refused(cluster, sql, why):
    with pytest.raises(Refused) as refusal:
        cluster.sql(sql)
    assert why in refusal.value.body


def test_to_date_reads_postgresqls_patterns(cluster):
    dates = "to_date('04.03.2026', 'DD.MM.YYYY'), to_date('4 Mar 26', 'DD Mon YY'), to_date('20260304', 'YYYYMMDD')"
    assert cluster.sql(f"SELECT {dates}") == [["2026-03-04"] * 3]
