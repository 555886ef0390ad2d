//! The coordinator's part in a shuffled join.
//!
//! ```text
//! query       what it needs of the query that it serves
//! ranges      how many ranges the keys are cut into, and which keys are too hot for one
//! owners      which worker owns each range
//! sifting     whether key filters pay in a round
//! rounds      how far each side is read in each round
//! ```

mod owners;
mod query;
mod ranges;
mod rounds;
mod sifting;

pub use self::owners::Owners;
pub use self::query::{Options, Query};
pub use self::rounds::{Ended, Ripple};
