//! What a plan costs, in rows scanned, to tell which of a query's layouts is the cheapest to read.

use crate::{OnlinePlan, Right, Source, Step};

/// For each row that comes to it, a join costs this much if its partners are at hand, and otherwise that much.
const NEAR_JOIN: f64 = 1.0;
const FAR_JOIN: f64 = 6.0;
/// For each row of a side that must be found or sent.
const FAR_ROW: f64 = 4.0;
/// Rows that are drawn with the rest of their key say less than rows that are drawn alone.
const DRAWN_BY_KEY: f64 = 2.0;

/// `are_keys_long` says whether the driver has several rows for each value of its shard key.
pub fn cost(plan: &OnlinePlan, are_keys_long: bool) -> f64 {
    let penalty = if are_keys_long && plan.key_of_a_group.is_none() { DRAWN_BY_KEY } else { 1.0 };
    penalty * of_step(&plan.recipe.rows, plan)
}

fn of_step(step: &Step, plan: &OnlinePlan) -> f64 {
    let rows = plan.segments[step.driver()].rows() as f64;
    match step {
        Step::Scan { .. } => rows,
        Step::Filter { input, .. } | Step::Fold { input, .. } => of_step(input, plan),
        Step::Join(join) => {
            let right = of_step(join.right.rows(&plan.recipe), plan);
            of_step(&join.left, plan)
                + match join.right {
                    Right::Aligned { .. } => NEAR_JOIN * rows + right,
                    Right::Lookup(at) if plan.recipe.lookups[at].source == Source::Cached => NEAR_JOIN * rows,
                    Right::Lookup(_) => FAR_JOIN * rows + FAR_ROW * right,
                }
        }
    }
}
