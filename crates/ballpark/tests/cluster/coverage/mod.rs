//! Stated 95% intervals hold the truth 95% of the time: for each query, for large and small groups apart,
//! at the first interval and at the one where an analyst stops.

mod cases;
mod report;
mod trial;

use anyhow::{Context, Result, ensure};
use ballpark_larkspur::{DataSet, MIX, Part};
use ballpark_referee::Oracle;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::harness::Harness;

const RUNS: u64 = 150;

#[test]
fn intervals_of_the_mix_cover() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    harness.load_larkspur(DataSet::new(4_000_000, 2), Part::WHOLE)?;
    let mut random = StdRng::seed_from_u64(2);
    let mut faults = Vec::new();
    // At this size one carrier's quotes meet only a handful of events: too few for any interval.
    for query in MIX.iter().filter(|query| query.name != "one_carriers_market") {
        let question = query.draw(&mut random).ask(&harness.duckdb)?;
        faults.extend(harness.coverage(&question, RUNS)?.must_be_honest().err());
    }
    ensure!(faults.is_empty(), "{faults:#?}");
    Ok(())
}

/// Wide intervals can cover in spite of a bias, which would show only once they narrowed on more data.
#[test]
fn first_estimates_of_a_total_are_right_on_average() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    harness.load_larkspur(DataSet::new(4_000_000, 2), Part::WHOLE)?;
    let join = "shipment_events e JOIN carrier_quotes q ON q.quote_id = e.quote_id";
    for total in ["COUNT(*)", "SUM(e.revenue - q.cost)::DOUBLE"] {
        let sql = format!("SELECT {total} FROM {join} WHERE e.event_time >= DATE '2025-07-01'");
        let truth = harness.duckdb.answer(&sql)?.rows[0][0].as_f64().context("not a number")?;
        let error_of = |seed| -> Result<f64> {
            for update in harness.client().query(json!({"sql": sql, "seed": seed, "max_step": 0.1}))? {
                if let Some(row) = update?.table.rows.first() {
                    return Ok(row[0]["value"].as_f64().context("not an estimate")? / truth - 1.0);
                }
            }
            anyhow::bail!("no row came")
        };
        let (errors, runs) = ((0..RUNS).map(error_of).collect::<Result<Vec<_>>>()?, RUNS as f64);
        let bias = errors.iter().sum::<f64>() / runs;
        let noise = errors.iter().map(|error| (error - bias).powi(2)).sum::<f64>().sqrt() / runs;
        println!("{total}: off by {:.3}% on average, ± {:.3}%", 100.0 * bias, 100.0 * noise);
        ensure!(bias.abs() < 4.0 * noise, "{total} is biased");
    }
    Ok(())
}
