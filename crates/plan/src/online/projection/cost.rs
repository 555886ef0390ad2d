//! What a plan costs, in rows scanned, to tell which of a query's layouts is the cheapest to read.

use crate::{KeyOfAGroup, OnlinePlan, Right, Source, Step};

/// For each row that comes to it, a join costs this much if its partners are at hand, and otherwise that much.
const NEAR_JOIN: f64 = 1.0;
const FAR_JOIN: f64 = 6.0;
/// A join that is read as columns costs this much.
const JOINED_COLUMNS: f64 = 0.25;
/// For each row of a side that must be found or sent.
const FAR_ROW: f64 = 4.0;
/// Rows that are drawn with the rest of their key say less than rows that are drawn alone.
const DRAWN_BY_KEY: f64 = 2.0;

/// `are_keys_long` says whether the driver has several rows for each value of its shard key.
pub fn cost(plan: &OnlinePlan, are_keys_long: bool) -> f64 {
    let are_keys_wanted = matches!(plan.key_of_a_group, Some(KeyOfAGroup::Filtered))
        || plan.worker_plan.sizings[plan.worker_plan.rows.driver()].units.are_groups;
    let penalty = if are_keys_long && !are_keys_wanted { DRAWN_BY_KEY } else { 1.0 };
    penalty * of_step(&plan.worker_plan.rows, plan)
}

fn of_step(step: &Step, plan: &OnlinePlan) -> f64 {
    let rows = plan.segments[step.driver()].rows() as f64;
    match step {
        Step::Scan { input, .. } => {
            let edges = plan.worker_plan.widening_of(*input).map_or(0, |widening| widening.edges.len());
            rows * (1.0 + JOINED_COLUMNS * edges as f64)
        }
        Step::Filter { input, .. } | Step::Fold { input, .. } => of_step(input, plan),
        Step::Join(join) => {
            let right = of_step(join.right.rows(&plan.worker_plan), plan);
            of_step(&join.left, plan)
                + match join.right {
                    Right::Aligned { .. } => NEAR_JOIN * rows + right,
                    Right::Lookup(at) if plan.worker_plan.lookups[at].source == Source::Cached => {
                        NEAR_JOIN * rows
                    }
                    Right::Lookup(_) => FAR_JOIN * rows + FAR_ROW * right,
                }
        }
    }
}
