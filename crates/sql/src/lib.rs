//! From the text of a query to a typed logical plan.
//!
//! 1. [`parse`] has the text parsed, within limits, and refuses what Ballpark does not run.
//! 2. [`Typed`] has DataFusion resolve its names against a snapshot, opening [`views`] as it goes.
//! 3. [`dialect`] gives its numbers and functions DuckDB's meaning.
//! 4. [`columns`] says what the stored statistics prove of an expression, and binds it as a [`Scalar`].
//!
//! Nothing here reads a row, talks to a node, or decides how a query is sampled.

mod ahead;
pub mod asof;
mod bare_calls;
pub mod barrier;
mod bulk;
pub mod capitals;
mod clauses;
pub mod columns;
mod constant_keys;
mod correlated;
pub mod dialect;
pub mod distinct_on;
mod draws;
mod duplicates;
mod errors;
mod fields;
mod filters;
mod grammar;
mod grouping;
mod guards;
mod input;
mod instants;
mod lateral_aliases;
pub mod library;
mod limits;
mod literals;
mod lookalikes;
mod marks;
mod meaning;
mod names;
pub mod null_keys;
mod obstacle;
pub mod once;
mod order;
mod outer_tables;
mod parameters;
pub mod parse;
mod pivot;
mod qualify;
mod query;
mod recursion;
mod reduction;
mod repeats;
mod retries;
mod rules;
mod scalar;
mod scopes;
mod shadowed;
pub mod shorthand;
mod sieves;
mod simplify;
mod sort_keys;
mod stars;
mod substitute;
mod sweep;
mod times;
mod totals;
mod unheeded;
mod unions;
mod unknowns;
mod unsupported;
mod using;
mod versions;
pub mod views;
pub mod visit;

pub use barrier::Barrier;
pub use capitals::require_same_relation;
pub use dialect::{
    Dialect, EXACT_SUM, Extreme, adapt, aggregate_functions, compact_json, in_steps, require_json,
    scalar_functions,
};
pub use guards::{in_turn, with_guards};
pub use input::{Edition, Input, Reference, largest_table};
pub use instants::{IN_UTC, TimeKind};
pub use limits::{STACK_BYTES, afford_tokens};
pub use literals::NO_ITEMS;
pub use names::{
    DATABASE, absolute, column_type_name, name_in_sql, normalize, parts_in_sql, parts_of, quoted, table_name,
    type_name,
};
pub use obstacle::{NESTED, Obstacle, Planned, SUBQUERY, obstacle, reason_against};
pub use once::{Once, has, is_unsteady};
pub use order::Outline;
pub use parameters::{ParameterType, parameter_types};
pub use parse::{as_written, make_printable};
pub use qualify::{qualified, resolve, resolve_new};
pub use query::Typed;
pub use reduction::{fully_reduced, has_one_sided_test, may_drop_pairs};
pub use repeats::repeats_as;
pub use scalar::{Scalar, widen};
pub use sieves::{Moved, is_fixed, may_fail};
pub use substitute::{constants, substitute};
pub use sweep::{Sweep, has_one_inequality, may_be_swept, swept, with_partners_summed};
pub use times::has_zone;
pub use unsupported::require_unrounded_constants;
pub use versions::moment;
pub use views::{changed_views, may_name, names_in, require_writable};
