//! A day's questions at Larkspur. Each `{literal}` is drawn afresh, so no two analysts need ask the same.

use anyhow::Result;
use ballpark_referee::{Oracle, Question};
use chrono::{Days, NaiveDate};
use rand::Rng;

pub struct Query {
    pub name: &'static str,
    /// How many of every hundred questions are this one: a multiple of five.
    pub weight: usize,
    sql: &'static str,
    /// The same question for an engine that would otherwise list every joined pair.
    restatement: Option<&'static str>,
}

/// A query with its literals filled in.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Draft {
    pub name: &'static str,
    pub sql: String,
    /// What DuckDB is asked.
    pub reference_sql: String,
}

#[derive(Clone, Copy)]
pub(crate) struct Literals {
    pub since: NaiveDate,
    pub recent: NaiveDate,
    pub lane: u64,
    pub carrier: u64,
}

impl Literals {
    pub fn draw(random: &mut impl Rng) -> Self {
        let day = |year, month, later| {
            NaiveDate::from_ymd_opt(year, month, 1).expect("a real month") + Days::new(later)
        };
        Self {
            since: day(2025, 6, random.random_range(0..61)),
            recent: day(2026, 1, random.random_range(0..181)),
            lane: random.random_range(1..=50u32).into(),
            carrier: random.random_range(100..=2000u32).into(),
        }
    }
}

impl Query {
    pub fn draw(&self, random: &mut impl Rng) -> Draft {
        self.with(Literals::draw(random))
    }

    pub(crate) fn with(&self, literals: Literals) -> Draft {
        let literals = [
            ("{since}", literals.since.to_string()),
            ("{recent}", literals.recent.to_string()),
            ("{lane}", literals.lane.to_string()),
            ("{carrier}", literals.carrier.to_string()),
        ];
        let fill = |sql: &str| literals.iter().fold(sql.to_owned(), |sql, (name, it)| sql.replace(name, it));
        Draft {
            name: self.name,
            sql: fill(self.sql),
            reference_sql: fill(self.restatement.unwrap_or(self.sql)),
        }
    }
}

impl Draft {
    pub fn ask(&self, oracle: &dyn Oracle) -> Result<Question> {
        Question::restated(oracle, self.name, &self.sql, &self.reference_sql)
    }
}

pub const HEADLINE: &Query = &MIX[0];

pub const MIX: [Query; 7] = [
    // The headline: 20,000 groups over a join of three tables.
    Query {
        name: "margin_per_lane",
        weight: 40,
        sql: "SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee) AS margin \
              FROM shipment_events e \
              JOIN carrier_quotes q ON q.quote_id = e.quote_id \
              JOIN tariffs t ON t.tariff_id = q.tariff_id \
              WHERE e.event_time >= DATE '{since}' \
              GROUP BY e.lane_id",
        restatement: None,
    },
    // One table, with a filter that prunes by time and one that does not.
    Query {
        name: "revenue_by_month",
        weight: 15,
        sql: "SELECT CAST(date_trunc('month', event_time) AS DATE) AS month, SUM(revenue) AS revenue, \
              COUNT(*) AS events \
              FROM shipment_events \
              WHERE event_time >= DATE '{recent}' AND event_type = 'delivered' \
              GROUP BY 1",
        restatement: None,
    },
    // A ratio of sums over four tables, grouped by columns of the small ones.
    Query {
        name: "margin_share_by_region",
        weight: 15,
        sql: "SELECT l.region, t.equipment, SUM(e.revenue - q.cost) / SUM(e.revenue) AS margin_share \
              FROM shipment_events e \
              JOIN carrier_quotes q ON q.quote_id = e.quote_id \
              JOIN tariffs t ON t.tariff_id = q.tariff_id \
              JOIN lanes l ON l.lane_id = q.lane_id \
              WHERE e.event_time >= DATE '{since}' \
              GROUP BY l.region, t.equipment",
        restatement: None,
    },
    // A filter that keeps between 0.2% and 7% of the events.
    Query {
        name: "one_lane_spot_or_contract",
        weight: 10,
        sql: "SELECT q.kind, AVG(e.revenue - q.cost) AS margin \
              FROM shipment_events e \
              JOIN carrier_quotes q ON q.quote_id = e.quote_id \
              WHERE e.lane_id = {lane} AND e.event_time >= DATE '{since}' \
              GROUP BY q.kind",
        restatement: None,
    },
    // Groups picked by LIMIT, which favours lucky estimates.
    Query {
        name: "top_carriers",
        weight: 10,
        sql: "SELECT q.carrier_id, SUM(q.cost * (1 + t.fuel_rate)) AS spend \
              FROM carrier_quotes q \
              JOIN tariffs t ON t.tariff_id = q.tariff_id \
              WHERE q.quoted_at >= DATE '{since}' \
              GROUP BY q.carrier_id \
              ORDER BY spend DESC, q.carrier_id LIMIT 10",
        restatement: None,
    },
    // Many to many, on a key that neither table is sharded by.
    Query {
        name: "price_against_market",
        weight: 5,
        sql: "SELECT q.kind, AVG(e.revenue - q.cost) AS headroom \
              FROM shipment_events e \
              JOIN carrier_quotes q ON q.lane_id = e.lane_id AND CAST(q.quoted_at AS DATE) = \
              CAST(e.event_time AS DATE) \
              WHERE e.event_type = 'delivered' AND e.event_time >= DATE '{recent}' \
              GROUP BY q.kind",
        restatement: Some(
            "SELECT q.kind, SUM(e.total * q.n - q.total * e.n) / SUM(e.n * q.n) AS headroom \
              FROM (SELECT lane_id, CAST(event_time AS DATE) AS day, SUM(revenue) AS total, COUNT(*) AS \
              n \
              FROM shipment_events \
              WHERE event_type = 'delivered' AND event_time >= DATE '{recent}' \
              GROUP BY ALL) e \
              JOIN (SELECT lane_id, CAST(quoted_at AS DATE) AS day, kind, SUM(cost) AS total, COUNT(*) \
              AS n \
              FROM carrier_quotes \
              GROUP BY ALL) q USING (lane_id, day) \
              GROUP BY q.kind",
        ),
    },
    // Selective, on a key that neither table is sharded by: most events have no partner.
    Query {
        name: "one_carriers_market",
        weight: 5,
        sql: "SELECT e.event_type, AVG(e.revenue) AS revenue \
              FROM shipment_events e \
              JOIN carrier_quotes q ON q.lane_id = e.lane_id AND date_trunc('minute', q.quoted_at) = \
              date_trunc('minute', e.event_time) \
              WHERE q.carrier_id = {carrier} AND e.event_time >= DATE '{recent}' \
              GROUP BY e.event_type",
        restatement: None,
    },
];
