//! How rare the rows are that carry each measure's variance. A group that is too small to have met them
//! cannot know of them, so it is told by three witnesses that have seen more:
//!
//! - the catalog, of the stored columns that are summed;
//! - each lookup's index, of its heavy keys;
//! - the sample of all groups together, of values that only an expression makes, with the planner's warnings.

use ballpark_estimate::{Rarity, Tail};
use ballpark_plan::{Measure, OnlinePlan, Side, Surprise};

use crate::Totals;
use crate::lineage::summed_by;

/// For each measure, and for sampling one side, which is the left unless the join is shuffled. `joined` is the
/// joined rows so far, where the estimator goes by those.
pub fn rarities(plan: &OnlinePlan, totals: &Totals, side: Side, joined: f64) -> Vec<Rarity> {
    let (recipe, counts) = (&plan.recipe, totals.counts());
    let driver = recipe.rows.driver();
    let on_the_right = recipe.shuffled().map_or_else(Vec::new, |(_, lookup)| lookup.rows.aligned_inputs());
    let driver_rows: u64 = plan.segments[driver].iter().map(|stored| stored.info.rows).sum();
    let fraction = counts[driver].covered.max(1) as f64 / driver_rows as f64;
    let fan_out = (joined / counts[driver].passed as f64).max(1.0);

    // The driver's heavy keys are sighted by the right side, and all others by the driver.
    let sighted = counts.iter().enumerate().filter(|&(input, _)| (input == driver) == (side == Side::Right));
    let heavy = sighted.filter_map(|(_, counts)| counts.sightings.rate()).fold(f64::INFINITY, f64::min);

    let of_measure = |(at, measure): (usize, &Measure)| {
        let mut sampled = totals.tails[at];
        // The sample is judged as if it held one row of a large branch, and its share of the least divisor.
        for (_, surprise) in plan.surprises.iter().filter(|(of, _)| *of == at) {
            let (rows, size) = match *surprise {
                Surprise::Branch { most } => (1.0, most),
                Surprise::Divisor { times } => (fraction, times * totals.tails[at].usual_distance()),
            };
            sampled.add(rows, rows, rows * size);
        }
        let mut rarity = Rarity { per_row: sampled.rate().unwrap_or(f64::INFINITY), per_key: heavy };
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
            if input == driver {
                rarity.per_row = rarity.per_row.min(rate / fan_out);
            } else {
                rarity.per_key = rarity.per_key.min(rate);
            }
        }
        rarity
    };
    recipe.measures.iter().enumerate().map(of_measure).collect()
}
