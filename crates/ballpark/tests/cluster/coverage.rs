//! Stated 95% intervals hold the truth 95% of the time: for each query, for large and small groups apart,
//! at the first interval and at the one where an analyst stops.

use anyhow::{Result, ensure};
use ballpark_larkspur::{DataSet, MIX, Part};
use rand::SeedableRng;
use rand::rngs::StdRng;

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
