"""Tables and questions of a pricing analyst, which `test_pricing.py` checks and `bench_pricing.py` times."""

LANES = 20_000


def tables(events: int) -> dict[str, tuple[str, str]]:
    """Each table's rows, in DuckDB's SQL, and its shard key. A few lanes have most of the quotes and events."""
    quotes = events // 13

    def lane(quote: str) -> str:
        return f"({LANES} ** (hash({quote}, 1) % 100000 / 100000))::INTEGER"

    def moment(share: str) -> str:
        return f"TIMESTAMP '2024-01-01' + to_microseconds(({share} * 94608e9)::BIGINT)"

    return {
        "events": (
            f"""SELECT i AS event_id, 'LK' || (100000000 + i // 7) AS shipment_ref, q AS quote_id, {lane("q")} AS lane_id,
            {moment(f"i / {events}")} AS event_time, ['air', 'rail', 'road'][1 + i % 3] AS mode,
            (100 + hash(i, 2) % 2200)::INTEGER AS miles, (hash(i, 3) % 800000 / 100)::DECIMAL(12, 2) AS revenue
            FROM (SELECT i, i // 39 * 3 + i % 2 AS q FROM range({events}) r(i))""",
            "event_id",
        ),
        "quotes": (
            f"""SELECT q AS quote_id, {lane("q")} AS lane_id, {moment(f"q / {quotes}")} AS quoted_at,
            ['api', 'email'][1 + q % 2] AS channel, (200 + hash(q, 4) % 500000 / 100)::DECIMAL(12, 2) AS cost
            FROM range({quotes}) r(q)""",
            "quote_id",
        ),
        "bid": (f"SELECT l::INTEGER AS lane_id FROM range(1, {LANES}, 10) r(l)", "lane_id"),
        "rates": (
            f"""SELECT l::INTEGER AS lane_id, DATE '2024-01-01' + (90 * v + l % 30)::INTEGER AS valid_from,
            (1 + hash(l, v) % 200 / 100)::DECIMAL(6, 2) AS rate
            FROM range(1, {min(LANES, events // 100)}) a(l), range(12) b(v)""",
            "lane_id",
        ),
    }


IN_FORCE = "rates r ON e.lane_id = r.lane_id AND e.event_time >= r.valid_from"
BID = ", ".join(f"({lane})" for lane in range(1, LANES, 10))
PRICED = "SELECT b.lane_id, AVG(revenue) FROM events e JOIN {} ON b.lane_id = e.lane_id GROUP BY 1 ORDER BY 1"
ESTIMATED = {
    "bid": PRICED.format("bid b"),
    "bid_as_values": PRICED.format(f"(VALUES {BID}) b(lane_id)"),
    "quotient": """SELECT e.lane_id, AVG(q.cost / e.miles) FROM events e JOIN quotes q ON q.quote_id = e.quote_id
        GROUP BY 1 ORDER BY 1""",
    "scorecard": "SELECT lane_id, AVG(revenue), MAX(event_time), MAX(shipment_ref) FROM events GROUP BY 1 ORDER BY 1",
    "asof": f"SELECT mode, SUM(e.miles * r.rate) FROM events e ASOF JOIN {IN_FORCE} GROUP BY 1 ORDER BY 1",
    "asof_left": f"SELECT COUNT(*), AVG(r.rate) FROM events e ASOF LEFT JOIN {IN_FORCE}",
    "asof_many_versions": """SELECT mode, AVG(e.revenue - q.cost) FROM events e
        ASOF JOIN quotes q ON e.lane_id = q.lane_id AND e.event_time > q.quoted_at GROUP BY 1 ORDER BY 1""",
    "pivot": """SELECT * FROM (SELECT lane_id, mode, revenue FROM events)
        PIVOT (AVG(revenue) FOR mode IN ('air', 'rail', 'road')) ORDER BY 1""",
    "width_bucket": "SELECT width_bucket(miles, 0, 3000, 12), AVG(revenue) FROM events GROUP BY 1 ORDER BY 1",
    "time_bucket": "SELECT time_bucket(INTERVAL '2 weeks', event_time), SUM(revenue) FROM events GROUP BY 1 ORDER BY 1",
    "regexp_extract": r"SELECT regexp_extract(shipment_ref, '(\d)$', 1), SUM(revenue) FROM events GROUP BY 1 ORDER BY 1",
    "md5": "SELECT mode, SUM(revenue) FROM events WHERE md5(shipment_ref) < '4' GROUP BY 1 ORDER BY 1",
    "generate_series": """SELECT g.day, COUNT(e.event_id), SUM(e.revenue)
        FROM generate_series(DATE '2026-01-01', DATE '2027-01-31', INTERVAL '1 day') g(day)
        LEFT JOIN events e ON date_trunc('day', e.event_time) = g.day GROUP BY 1 ORDER BY 1""",
    "alias": """SELECT SUM(net * 2) FROM (SELECT revenue - miles AS margin, margin - 5 AS net FROM events) e""",
}
EXACT_ONLY = {
    "asof_rows": f"SELECT event_id, r.rate FROM events e ASOF JOIN {IN_FORCE} ORDER BY e.miles * r.rate DESC, 1 LIMIT 100",
    "arg_max": "SELECT lane_id, arg_max(revenue, event_time) FROM events GROUP BY 1 ORDER BY 1",
    "distinct_on": "SELECT DISTINCT ON (lane_id) lane_id, mode, revenue FROM events ORDER BY lane_id, event_time DESC",
    "exists": """SELECT channel, AVG(CASE WHEN EXISTS (SELECT 1 FROM events e WHERE e.quote_id = q.quote_id)
        THEN 1 ELSE 0 END) FROM quotes q GROUP BY 1 ORDER BY 1""",
}
QUESTIONS = ESTIMATED | EXACT_ONLY


def for_duckdb(sql: str) -> str:
    """DuckDB has no `width_bucket`."""
    return sql.replace(
        "width_bucket(miles, 0, 3000, 12)",
        "CASE WHEN miles < 0 THEN 0 WHEN miles >= 3000 THEN 13 ELSE miles * 12 // 3000 + 1 END",
    )
