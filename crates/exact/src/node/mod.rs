//! What an attempt has on each node that takes part: threads, memory and disk, for as long as its lease lasts.

mod allowance;
mod budget;
mod host;
mod sandbox;

pub use self::allowance::{Allowance, ExactLimits, Spill, TOO_LARGE_TO_SPILL};
pub use self::host::{BUSY, Host, Hosted, ListCheckpoints, MAX_HOSTED, Report, routes};
pub use self::sandbox::{Sandbox, Soundness};
