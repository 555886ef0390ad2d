//! What a plan costs, in rows scanned, to tell which of a query's layouts is the cheapest to read.

use crate::{KeyOfAGroup, OnlinePlan, Right, Source, Step};

/// For each row that comes to it, a join costs this much if its partners are at hand, and otherwise that much.
const NEAR_JOIN: f64 = 1.0;
const FAR_JOIN: f64 = 6.0;
/// A join that is read as columns costs this much.
const JOINED_COLUMNS: f64 = 0.25;
/// For each row of a side that must be found or sent.
const FAR_ROW: f64 = 4.0;
/// A row that is drawn apart from its neighbours costs at least so many times more than one in a long range.
const SCATTERED: f64 = 2.0;

pub fn cost(plan: &OnlinePlan) -> f64 {
    let units = plan.worker_plan.sizings[plan.worker_plan.rows.driver()].units;
    let are_keys_wanted = matches!(plan.key_of_a_group, Some(KeyOfAGroup::Filtered)) || units.are_groups;
    let penalty = if plan.is_scattered() && !are_keys_wanted { SCATTERED } else { 1.0 };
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
