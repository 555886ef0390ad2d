//! Reading a query from projections, and finding the projections that it would like to have.
//!
//! ```text
//! substitute   the projections that have all that a query needs of some of its tables, put in their place
//! cost         which of the resulting plans is the cheapest
//! wish         the projections that would serve a query best
//! ```

mod cost;
mod substitute;
mod wish;

pub use self::cost::cost;
pub use self::substitute::{Substitution, alternatives};
pub use self::wish::{defined_by, wishes};
