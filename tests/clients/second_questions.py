"""What a pricing analyst asks next, once she has each lane's average. `bench_questions.py` and `test_second_questions.py` ask it."""

from typing import NamedTuple


class Question(NamedTuple):
    sql: str
    until: float | str = 0.01
    columns: tuple[str, ...] = ()


def tables(events: int, lanes: int = 20_000) -> dict[str, tuple[str, str]]:
    """Each table's rows, in DuckDB's SQL, and the flags of its load. A few lanes, carriers and customers have most rows."""
    quotes = events // 13

    def uniform(row: str, salt: int) -> str:
        return f"(hash(hash({row}) + {salt}) % 1000003 / 1000003)"

    def zipf(row: str, salt: int, values: int) -> str:
        return f"floor({values + 1} ** {uniform(row, salt)})::INTEGER"

    def moment(days: str) -> str:
        return f"TIMESTAMP '2024-01-01' + to_seconds((86400 * ({days}))::BIGINT)"

    lane = zipf("q", 1, lanes)
    price = f"(300 + lane_id * 7919 % 1009 * 4) * (0.8 + 0.4 * {uniform('q', 2)}) * (1 + 0.1 * q / {quotes})"
    kinds = "['pickup', 'in transit', 'in transit', 'delivered', 'invoiced']"
    return {
        "events": (
            f"""SELECT i AS event_id, IF(i % 100 = 0, NULL, q) AS quote_id, lane_id, {zipf("q", 3, 40_000)} AS customer_id,
            {moment(f"1060 * q / {quotes} + 5 * kind + 10 * {uniform('i', 4)}")} AS event_time, {kinds}[1 + kind] AS event_type,
            'M' || lane_id % 150 AS market, ['air', 'rail', 'road'][1 + q % 3] AS mode,
            (120 + lane_id * 7919 % 1009 * 2)::INTEGER AS miles,
            (1.2 * {price} * (0.9 + 0.2 * {uniform("i", 5)}) * IF(i % 251 = 0, -0.5, 1))::DECIMAL(12, 2) AS revenue,
            (90 * ({uniform("i", 6)} - 0.5))::INTEGER AS minutes_late
            FROM (SELECT *, {lane} AS lane_id FROM (
                SELECT i, (hash(i + 7) % 5)::INTEGER AS kind, least(i // 13 + (hash(i) % 3 * 5)::BIGINT, {quotes - 1}) AS q
                FROM range({events}) r(i)))""",
            "--shard-key quote_id --time-column event_time",
        ),
        "quotes": (
            f"""SELECT q AS quote_id, lane_id, {zipf("q", 7, 2_000)} AS carrier_id, {moment(f"1060 * q / {quotes}")} AS quoted_at,
            'M' || lane_id % 150 AS market, ['api', 'email'][1 + q % 2] AS channel, ({price})::DECIMAL(12, 2) AS cost
            FROM (SELECT q, {lane} AS lane_id FROM range({quotes}) r(q))""",
            "--shard-key quote_id",
        ),
        "bid": (f"SELECT l::INTEGER AS lane_id, (5 + l % 90)::INTEGER AS loads FROM range(1, {lanes}, 10) r(l)", ""),
    }


INDEX = """WITH base AS (SELECT lane_id, AVG(revenue) AS price, COUNT(*) AS loads FROM events WHERE event_time < '2025-01-01' GROUP BY 1),
    later AS (SELECT lane_id, year(event_time) AS year, AVG(revenue) AS price FROM events WHERE event_time >= '2025-01-01' GROUP BY 1, 2)
    SELECT year, 100 * SUM(later.price * base.loads) / SUM(base.price * base.loads) AS level
    FROM base {} JOIN later ON later.lane_id = base.lane_id GROUP BY 1"""
LIKE_FOR_LIKE = """WITH a AS (SELECT lane_id, AVG(cost) AS cost, COUNT(*) AS n FROM quotes WHERE {} GROUP BY 1),
    b AS (SELECT lane_id, AVG(cost) AS cost FROM quotes WHERE {} GROUP BY 1)
    SELECT SUM(a.n * a.cost) / SUM(a.n * b.cost) AS ratio FROM a JOIN b USING (lane_id)"""
FIRST_SEEN = "SELECT customer_id, MIN(event_time) AS since FROM events GROUP BY 1"
PICKED_UP = "FROM events e WHERE e.event_type = 'pickup'"

OF_LANES = {
    "bid_total": Question("""SELECT SUM(b.loads * l.price) AS total FROM bid b
        JOIN (SELECT lane_id, AVG(revenue) AS price FROM events GROUP BY 1) l USING (lane_id)"""),
    "basket_index": Question(INDEX.format("JOIN bid ON bid.lane_id = base.lane_id")),
    "index_of_all_lanes": Question(INDEX.format("")),
    "channels_like_for_like": Question(LIKE_FOR_LIKE.format("channel = 'api'", "channel = 'email'")),
    "carriers_like_for_like": Question(LIKE_FOR_LIKE.format("carrier_id = 1", "carrier_id = 2")),
    "concentration": Question("""SELECT mode, SUM(spend * spend) / (SUM(spend) * SUM(spend)) AS concentration
        FROM (SELECT mode, lane_id, SUM(revenue) AS spend FROM events GROUP BY 1, 2) s GROUP BY 1"""),
    "elasticity": Question("""SELECT regr_slope(ln(n), ln(price)) AS elasticity FROM (SELECT lane_id, year(event_time),
        COUNT(*) AS n, AVG(revenue) AS price FROM events WHERE lane_id <= 100 AND revenue > 0 GROUP BY 1, 2) l"""),
    "against_lane": Question("""SELECT mode, AVG(e.revenue / l.price) AS relative FROM events e
        JOIN (SELECT lane_id, AVG(revenue) AS price FROM events GROUP BY 1) l USING (lane_id) GROUP BY 1"""),
    "against_lane_by_window": Question("""SELECT mode, AVG(relative) AS relative
        FROM (SELECT mode, revenue / AVG(revenue) OVER (PARTITION BY lane_id) AS relative FROM events) e GROUP BY 1"""),
    "against_market": Question("""SELECT mode, AVG(e.revenue - m.cost) AS spread FROM events e
        JOIN (SELECT market, date_trunc('month', quoted_at) AS month, AVG(cost) AS cost FROM quotes
            GROUP BY 1, 2) m ON m.market = e.market AND m.month = date_trunc('month', e.event_time) GROUP BY 1"""),
    "against_lane_and_week": Question("""SELECT mode, AVG(e.revenue - m.cost) AS spread FROM events e
        JOIN (SELECT lane_id, date_trunc('week', quoted_at) AS week, AVG(cost) AS cost FROM quotes GROUP BY 1, 2) m
        ON m.lane_id = e.lane_id AND m.week = date_trunc('week', e.event_time) GROUP BY 1"""),
}
OF_SHIPMENTS = {
    "transit_time": Question("""SELECT mode, AVG(EXTRACT(epoch FROM delivered - picked)) / 3600 AS hours
        FROM (SELECT quote_id, mode, MIN(event_time) FILTER (WHERE event_type = 'pickup') AS picked,
            MAX(event_time) FILTER (WHERE event_type = 'delivered') AS delivered
            FROM events WHERE quote_id IS NOT NULL GROUP BY 1, 2) s GROUP BY 1"""),
    "last_event": Question("""SELECT mode, COUNT(*) AS shipments, AVG(revenue) AS revenue FROM (
        SELECT mode, revenue, row_number() OVER (PARTITION BY quote_id ORDER BY event_time DESC, event_id) AS place
        FROM events WHERE quote_id IS NOT NULL) e WHERE place = 1 GROUP BY 1"""),
    "quiet_shipments": Question("""SELECT COUNT(*) AS quiet FROM (SELECT quote_id FROM events WHERE quote_id IS NOT NULL
        GROUP BY 1 HAVING MAX(event_time) < '2026-01-01') s"""),
    "cohorts_of_shipments": Question("""SELECT year(f.since) AS cohort, AVG(q.cost) AS cost FROM quotes q
        JOIN (SELECT quote_id, MIN(event_time) AS since FROM events GROUP BY 1) f USING (quote_id) GROUP BY 1"""),
    "cohorts_of_customers": Question(f"""SELECT year(f.since) AS cohort, SUM(revenue) AS revenue FROM events
        JOIN ({FIRST_SEEN}) f USING (customer_id) GROUP BY 1"""),
    "churn": Question("""SELECT COUNT(*) AS lost FROM (SELECT customer_id FROM events GROUP BY 1
        HAVING MAX(event_time) < '2026-07-01') c"""),
    "win_rate_by_exists": Question(f"""SELECT channel, AVG(CASE WHEN EXISTS (SELECT 1 {PICKED_UP} AND e.quote_id = q.quote_id)
        THEN 1 ELSE 0 END) AS won FROM quotes q GROUP BY 1"""),
    "win_rate_by_in": Question(f"""SELECT channel, AVG(CASE WHEN quote_id IN (SELECT e.quote_id {PICKED_UP})
        THEN 1 ELSE 0 END) AS won FROM quotes GROUP BY 1"""),
    "mean_margin_share": Question("""SELECT mode, AVG((revenue - cost) / revenue) AS margin
        FROM events JOIN quotes USING (quote_id) GROUP BY 1"""),
    "mean_and_last_price": Question(
        "SELECT mode, AVG(revenue) AS mean, arg_max(revenue, event_id) AS last FROM events GROUP BY 1",
        columns=("mean",),
    ),
}
OF_DIFFERENCES = {
    "year_on_year": Question(
        """SELECT mode, SUM(revenue) FILTER (WHERE event_time >= '2026-01-01') / SUM(miles) FILTER (WHERE event_time >= '2026-01-01')
        - SUM(revenue) FILTER (WHERE event_time < '2026-01-01') / SUM(miles) FILTER (WHERE event_time < '2026-01-01') AS change
        FROM events WHERE event_time >= '2025-01-01' GROUP BY 1""",
        "sign",
    ),
    "growth": Question(
        """SELECT quarter, revenue / LAG(revenue) OVER (ORDER BY quarter) - 1 AS growth
        FROM (SELECT date_trunc('quarter', event_time) AS quarter, SUM(revenue) AS revenue FROM events GROUP BY 1) q""",
        "sign, ±0.02",
    ),
    "gap_near_zero": Question(
        """SELECT AVG(minutes_late) FILTER (WHERE carrier_id = 1) - AVG(minutes_late) FILTER (WHERE carrier_id = 2) AS gap
        FROM events JOIN quotes USING (quote_id) WHERE carrier_id IN (1, 2)""",
        "±0.5",
    ),
    "mean_and_extremes": Question(
        """SELECT lane_id, COUNT(*) AS n, AVG(revenue) AS mean, MIN(revenue) AS cheapest,
        MAX(revenue) AS dearest FROM events WHERE lane_id <= 5 GROUP BY 1""",
        columns=("n", "mean"),
    ),
}
QUESTIONS = OF_LANES | OF_SHIPMENTS | OF_DIFFERENCES
