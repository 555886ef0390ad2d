//! SQL to an online plan.
//!
//! A query passes through the modules in this order:
//!
//! 1. `sql` has DataFusion parse and type it, and refuses what Ballpark does not run.
//! 2. `dialect` gives its numbers DuckDB's meaning.
//! 3. `online` splits it in two: a [`Recipe`] of sums over joined rows, for the workers, and a [`Finish`],
//!    which makes an answer of those sums on the coordinator.
//! 4. `nested` takes a query that does more with its groups apart into several of those, and an outer query.
//!
//! A query that cannot be split either way becomes an [`ExactPlan`], which says why. Nothing here reads a row or
//! talks to a node: a plan is a function of the SQL and the snapshot, the same on every coordinator.

mod dialect;
mod finish;
mod guards;
mod nested;
mod online;
mod recipe;
mod scalar;
mod sql;
mod statement;
mod write;

pub use dialect::{Dialect, Extreme, adapt, aggregate_functions, in_steps, scalar_functions};
pub use finish::{Answer, Asked, Bounds, Finish, GROUPS_IN_A_STEP, Groups, Interest, Largest, Sampled, Stop};
pub use guards::{in_turn, with_guards};
pub use nested::{Block, Found, NestedPlan};
pub use online::{Observation, Pilot, PilotScan};
pub use recipe::*;
pub use scalar::{Scalar, widen};
pub use sql::once::Once;
pub use sql::order::Outline;
pub use sql::{
    Avoided, Barrier, STACK_BYTES, afford_tokens, as_written, changed_views, check_limits, condition,
    make_printable, may_name, name_in_sql, names_in, plan, plan_avoiding, plan_cautiously, plan_exactly,
    quoted, require_same_relation, require_writable, spelled, stored_type_named, type_name, wishes,
    with_units,
};
pub use statement::{ExactPlan, Expected, KeyOfAGroup, OnlinePlan, Statement};
pub use write::{CorrectionPlan, Rewrite, Write};
