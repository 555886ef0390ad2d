//! Each way in which an interval is carried to a result, held to its coverage.

use anyhow::{Context, Result};
use ballpark_larkspur::{DataSet, Part};

use crate::harness::Harness;

const RUNS: u64 = 100;

/// Events of one quote are alike, some quotes are hot, and a few prices are 200 times the rest.
const COLUMNS: [&str; 10] = [
    "MEDIAN(e.revenue - q.cost)",
    "MEDIAN(e.weight_lb)",
    "QUANTILE_CONT(q.cost, 0.9)",
    "QUANTILE_CONT(e.revenue, 0.75) - QUANTILE_CONT(e.revenue, 0.25)",
    "STDDEV(e.revenue - q.cost)",
    "VAR_POP(e.weight_lb / 1000)",
    "SUM(e.revenue) / COUNT(DISTINCT e.quote_id)",
    "ROUND(100 * SUM(e.revenue - q.cost) / NULLIF(SUM(e.revenue), 0), 1)",
    "CASE WHEN SUM(q.cost) IS NULL OR e.lane_id = 0 THEN NULL ELSE GREATEST(SUM(e.revenue), 0) / SUM(q.cost) END",
    "LN(AVG(e.revenue) FILTER (WHERE q.kind = 'spot')) - LN(AVG(q.cost))",
];

#[test]
fn expressions_over_aggregates_cover_the_truth() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load_larkspur(DataSet::new(2_000_000, 3), Part::WHOLE)?;
    for column in COLUMNS {
        let sql = format!(
            "SELECT e.lane_id, {column} FROM shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id \
             WHERE e.lane_id <= 100 GROUP BY e.lane_id"
        );
        harness.coverage(&harness.question(column, &sql)?, RUNS)?.must_be_honest().context(column)?;
    }
    Ok(())
}
