//! What an attempt has on each node that takes part: threads, memory and disk, for as long as its lease lasts.

mod allowance;
mod budget;
mod checked;
mod crowd;
mod host;
mod meter;
mod priority;
mod sandbox;
mod turns;

pub use self::allowance::{Allowance, ExactLimits, Resources, Spill, too_large_to_spill};
pub use self::checked::damaged_spill;
pub use self::crowd::{VERDICTS, verdict_on_read};
pub use self::host::{Capacity, Host, Hosted, ListCheckpoints, MAX_HOSTED, Report, routes};
pub use self::sandbox::{Sandbox, Soundness};
pub use self::turns::{Asker, Turns};
