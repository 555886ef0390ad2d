//! Each way in which an interval is carried to a result, held to its coverage.

use anyhow::{Context, Result, ensure};
use ballpark_larkspur::{DataSet, Part};
use ballpark_referee::Update;
use serde_json::json;

use crate::harness::Harness;

const RUNS: u64 = 100;

/// Events of one quote are alike, some quotes are hot, and a few prices are 200 times the rest.
const COLUMNS: [&str; 10] = [
    "MEDIAN(e.revenue - q.cost)",
    "MEDIAN(e.weight_lb)",
    "QUANTILE_CONT(q.cost, 0.9)",
    "QUANTILE_CONT(e.revenue, 0.75) - QUANTILE_CONT(e.revenue, 0.25)",
    "STDDEV(e.revenue)",
    "VAR_POP(e.weight_lb / 1000)",
    "SUM(e.revenue) / COUNT(DISTINCT e.quote_id)",
    "ROUND(100 * SUM(e.revenue - q.cost) / NULLIF(SUM(e.revenue), 0), 1)",
    "CASE WHEN SUM(q.cost) IS NULL OR e.lane_id = 0 THEN NULL ELSE GREATEST(SUM(e.revenue), 0) / SUM(q.cost) END",
    "LN(AVG(e.revenue) FILTER (WHERE q.kind = 'spot')) - LN(AVG(q.cost))",
];

/// A value that the planner cannot bound has no interval, so these must be among those that it can.
const VALUES: [&str; 14] = [
    "LENGTH(TRIM(event_type))",
    "EXTRACT(hour FROM event_time) + YEAR(event_time)",
    "DATE_DIFF('day', event_time, TIMESTAMP '2027-01-01')",
    "DATE '2027-01-01' - event_time::DATE",
    "EXTRACT(day FROM TIMESTAMP '2027-01-01' - event_time)",
    "EXTRACT(hour FROM TIMESTAMP '2027-01-01' - event_time)",
    "EXTRACT(epoch FROM TIMESTAMP '2027-01-01' - event_time)",
    "LOG(revenue) + LN(weight_lb) + SQRT(weight_lb)",
    "SIGN(revenue - 1000) + SIN(weight_lb)",
    "GREATEST(LEAST(TAN(weight_lb), 5), 0)",
    "TRY_CAST(weight_lb AS DOUBLE) / NULLIF(lane_id, 0)",
    "weight_lb / (weight_lb + customer_id)",
    "CASE event_type WHEN 'pickup' THEN weight_lb % 7 WHEN 'delivered' THEN NULL ELSE weight_lb // 9 END",
    "POWER(weight_lb - 9000, 2) / COALESCE(customer_id, 1)",
];

#[test]
fn common_functions_of_a_row_get_an_interval() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load_larkspur(DataSet::new(500_000, 3), Part::WHOLE)?;
    let mut without = Vec::new();
    for value in VALUES {
        let request =
            json!({"sql": format!("SELECT AVG({value}) FROM shipment_events"), "seed": 1, "max_step": 0.2});
        let updates = harness.client().query(request)?.collect::<Result<Vec<_>>>()?;
        without.extend((!updates.iter().any(Update::states_an_interval)).then_some(value));
    }
    ensure!(without.is_empty(), "no interval for {without:#?}");
    Ok(())
}

#[test]
fn expressions_over_aggregates_cover_the_truth() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load_larkspur(DataSet::new(2_000_000, 3), Part::WHOLE)?;
    // A lane this small gets no interval for the deviation of a difference, whose bound is squared.
    let by_kind = ("q.kind", "STDDEV(e.revenue - q.cost)", "TRUE");
    for (key, column, filter) in
        COLUMNS.map(|it| ("e.lane_id", it, "e.lane_id <= 100")).into_iter().chain([by_kind])
    {
        let sql = format!(
            "SELECT {key}, {column} FROM shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id \
             WHERE {filter} GROUP BY {key}"
        );
        harness.coverage(&harness.question(column, &sql)?, RUNS)?.must_be_honest().context(column)?;
    }
    Ok(())
}
