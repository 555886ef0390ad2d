//! A group that is too small to have met the rows which carry its variance cannot know of them. So it is
//! warned by four witnesses that have seen more:
//!
//! - the catalog, of how rare the large values of the summed columns are, and the large keys;
//! - each lookup's index, of its heavy keys;
//! - the sample of all groups together, of how rare the values are that only an expression makes;
//! - the planner, of how large one row can be.

use ballpark_estimate::{Tail, Warning, Warnings};
use ballpark_plan::{Measure, OnlinePlan, Side};

use crate::Totals;
use crate::lineage::summed_by;

/// For sampling one side, which is the left unless the join is shuffled. `joined` is the joined rows so far,
/// where the estimator goes by those.
pub fn warnings(plan: &OnlinePlan, totals: &Totals, side: Side, joined: Option<f64>) -> Warnings {
    let (recipe, counts) = (&plan.recipe, totals.counts());
    let driver = recipe.rows.driver();
    let on_the_right = recipe.shuffled().map_or_else(Vec::new, |(_, lookup)| lookup.rows.aligned_inputs());
    let fan_out = joined.map(|joined| (joined / counts[driver].passed as f64).max(1.0));

    // The driver's heavy keys are sighted by the right side, and all others by the driver.
    let sighted = counts.iter().enumerate().filter(|&(input, _)| (input == driver) == (side == Side::Right));
    let heavy = sighted.filter_map(|(_, counts)| counts.sightings.heavy_keys(side as usize)).collect();
    let mut key_sizes = Tail::default();
    let sampled = if side == Side::Left { driver } else { on_the_right[0] };
    plan.segments[sampled].iter().for_each(|stored| key_sizes += stored.info.key_sizes);

    let of_measure = |(at, measure): (usize, &Measure)| {
        let per_row = totals.tails[at].rate().unwrap_or(f64::INFINITY);
        let mut warning = Warning { per_row, per_key: f64::INFINITY, values: plan.values.get(&at).copied() };
        let summed = summed_by(recipe, measure).into_iter();
        for (input, column) in
            summed.filter(|(input, _)| on_the_right.contains(input) == (side == Side::Right))
        {
            let (mut tail, mut rows) = (Tail::default(), 0.0);
            for stored in &plan.segments[input] {
                tail += stored.info.columns[column].tail.unwrap_or_default();
                rows += stored.info.rows as f64;
            }
            let rate = tail.carriers().map_or(f64::INFINITY, |carriers| carriers / rows);
            match fan_out {
                Some(fan_out) if input == driver => warning.per_row = warning.per_row.min(rate / fan_out),
                _ => warning.per_key = warning.per_key.min(rate),
            }
        }
        warning
    };
    Warnings {
        measures: recipe.measures.iter().enumerate().map(of_measure).collect(),
        heavy,
        large_keys: key_sizes.carriers_per_unit(),
        key_rows: key_sizes.rows_per_unit().unwrap_or(1.0),
        fan_out,
        pooled_rows: joined.unwrap_or(0.0),
    }
}
