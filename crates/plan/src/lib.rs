//! A logical plan to an online plan.
//!
//! A statement passes through the modules in this order:
//!
//! 1. `statements` has [`ballpark_sql`] parse and type it, and tells queries from writes and listings.
//! 2. `online` splits a query in two: a [`WorkerPlan`] of sums over joined rows, for the workers, and a
//!    [`Finish`](ballpark_finalize::Finish), which makes an answer of those sums on the coordinator.
//! 3. `nested` takes a query that does more with its groups apart into several of those, and an outer query.
//!
//! A query that cannot be split either way becomes an [`ExactPlan`], which says why. Nothing here reads a row or
//! talks to a node: a plan is a function of the SQL and the snapshot, the same on every coordinator.

mod avoided;
mod merge;
mod nested;
mod online;
mod paths;
mod statement;
mod statements;
mod values;
mod widening;
mod worker_plan;
mod write;

pub use avoided::{Avoided, RepeatedKey};
pub use merge::{ConflictUpdate, MergeKind, MergePlan, UpsertPlan};
pub use nested::{Block, NestedPlan};
pub use online::{Observation, Pilot, PilotScan, WideSource};
pub use statement::{ExactPlan, Expected, KeyOfAGroup, OnlinePlan, Statement};
pub use statements::{
    TextColumns, check_limits, column_of_type, condition, plan, plan_avoiding, plan_cautiously, plan_exactly,
    plan_exactly_at, spelled, wishes, with_units,
};
pub use widening::{Edge, JoinedColumn, Way, Widening};
pub use worker_plan::*;
pub use write::{CorrectionPlan, Rewrite, RowFilter, Write};
