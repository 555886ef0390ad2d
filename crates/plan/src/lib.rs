//! A logical plan to an online plan.
//!
//! A statement passes through the modules in this order:
//!
//! 1. `statements` has [`ballpark_sql`] parse and type it, and tells queries from writes and listings.
//! 2. `online` splits a query in two: a [`Recipe`] of sums over joined rows, for the workers, and a
//!    [`Finish`](ballpark_finalize::Finish), which makes an answer of those sums on the coordinator.
//! 3. `nested` takes a query that does more with its groups apart into several of those, and an outer query.
//!
//! A query that cannot be split either way becomes an [`ExactPlan`], which says why. Nothing here reads a row or
//! talks to a node: a plan is a function of the SQL and the snapshot, the same on every coordinator.

mod nested;
mod online;
mod paths;
mod recipe;
mod statement;
mod statements;
mod write;

pub use nested::{Block, NestedPlan};
pub use online::{Observation, Pilot, PilotScan};
pub use recipe::*;
pub use statement::{ExactPlan, Expected, KeyOfAGroup, OnlinePlan, Statement};
pub use statements::{
    Avoided, check_limits, column_of_type, condition, plan, plan_avoiding, plan_cautiously, plan_exactly,
    plan_exactly_at, spelled, wishes, with_units,
};
pub use write::{CorrectionPlan, Rewrite, Write};
