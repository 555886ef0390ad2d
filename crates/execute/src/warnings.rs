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

/// For sampling one side, which is the left unless the join is shuffled.
pub fn warnings(plan: &OnlinePlan, totals: &Totals, side: Side) -> Warnings {
    let (recipe, counts) = (&plan.recipe, totals.counts());
    let driver = recipe.rows.driver();
    let on_the_right = recipe.shuffled().map_or_else(Vec::new, |(_, lookup)| lookup.rows.aligned_inputs());
    let (sampled, other) = match side {
        Side::Left => (driver, on_the_right.first().copied()),
        Side::Right => (on_the_right[0], Some(driver)),
    };
    let rows_of = |input: usize| plan.segments[input].iter().map(|it| it.info.rows as f64).sum::<f64>();
    // As if all of the other side had been read.
    let row_weight = other.map_or(1.0, |other| rows_of(other) / counts[other].covered as f64);
    let joined = totals.joined_rows() * row_weight;
    let fan_out = (joined / counts[sampled].passed as f64).max(1.0);

    // The driver's heavy keys are sighted by the right side, and all others by the driver.
    let sighted = counts.iter().enumerate().filter(|&(input, _)| (input == driver) == (side == Side::Right));
    let heavy =
        sighted.clone().filter_map(|(_, counts)| counts.sightings.heavy_keys(side as usize)).collect();
    let key_sizes = |input: usize| plan.segments[input].iter().map(|it| it.info.key_sizes).sum::<Tail>();
    // A group that is one key has no other keys' sizes to fear.
    let keyed = match side {
        Side::Left if plan.groups_are_keys => Vec::new(),
        Side::Left => recipe.rows.aligned_inputs(),
        Side::Right => on_the_right.clone(),
    };
    let key_rows = key_sizes(sampled).rows_per_unit().unwrap_or(1.0);
    // One key may be the largest of every input, and each of its rows may find the most partners in every other join.
    let largest_of =
        |input: usize| key_sizes(input).rows_per_unit().map(|_| counts[input].largest_left.rows as f64);
    let aligned = keyed.iter().filter(|&&input| input != sampled).filter_map(|&input| largest_of(input));
    let found = sighted.map(|(_, counts)| counts.sightings.most_partners);
    let most_partners =
        fan_out.max(row_weight * aligned.chain(found).map(|rows| rows.max(1.0)).product::<f64>());
    let largest_key = largest_of(sampled).filter(|_| !keyed.is_empty());
    let loose_rows = (side == Side::Left).then_some(counts[driver].largest_left.loose_rows as f64);
    let large_keys =
        keyed.into_iter().filter_map(|input| key_sizes(input).carriers_per_unit()).reduce(f64::min);

    let of_measure = |(at, measure): (usize, &Measure)| {
        let per_row = totals.tails[at].carriers_per_row().unwrap_or(f64::INFINITY);
        let mut warning = Warning { per_row, per_key: f64::INFINITY, values: plan.values.get(&at).copied() };
        let summed = summed_by(recipe, measure).into_iter();
        for (input, column) in
            summed.filter(|(input, _)| on_the_right.contains(input) == (side == Side::Right))
        {
            let tail: Tail = plan.segments[input].iter().filter_map(|it| it.info.columns[column].tail).sum();
            let rate = tail.carriers().map_or(f64::INFINITY, |carriers| carriers / rows_of(input));
            if input == sampled {
                warning.per_row = warning.per_row.min(rate / fan_out);
            } else {
                warning.per_key = warning.per_key.min(rate);
            }
        }
        warning
    };
    Warnings {
        measures: recipe.measures.iter().enumerate().map(of_measure).collect(),
        heavy,
        large_keys,
        largest_key,
        most_partners,
        loose_rows,
        key_rows,
        fan_out,
        dealt_rows: counts[sampled].dealt as f64,
        pooled_rows: if other.is_none() { joined } else { 0.0 },
    }
}
