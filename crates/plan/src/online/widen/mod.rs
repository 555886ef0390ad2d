//! Reads the partners of many-to-one joins as further columns of the table that has their keys.
//!
//! ```text
//! restate  semi, anti and filtered left joins, as inner and plain left ones
//! choose   which joins are made that way, and which of the partners' columns are needed
//! absorb   moves those columns, and the predicates on them, to the widened input
//! scans    does the same for the aggregations of an exact-only plan
//! ```
//!
//! The rest of the planner then sees one table where the query has several. What it knows of a joined column comes from
//! the partner's table at the query's snapshot, so a value that was raised, or a partner that came late, is in its bounds.

mod absorb;
mod choose;
mod restate;
mod scans;

pub use self::absorb::absorb;
pub use self::choose::{Partner, Tree, trees};
pub use self::restate::restated;
pub use self::scans::WideSource;
