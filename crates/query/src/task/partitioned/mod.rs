//! The workers' side of [partitioned lookups](ballpark_execute::partitioned).
//!
//! ```text
//! task ── Ask ─────────> owner                           keys out, partners back
//!      ── Job::Index ──> owner ── Job::Split ──> holders  only if the owner lacks the range
//! ```
//!
//! The coordinator takes no part, and nothing is pushed. Each level asks the next for what it lacks, and remembers
//! the answer for a while. So a lost owner costs its successor one range, and a lost holder costs another holder one
//! partition. The work lasts only as long as some task waits for it, and so ends with that task's lease.
//!
//! A lookup of outliers has one range, and every worker needs its synopsis anew after each large change to its table. So in a
//! large cluster they ask one of a few *relays*, and only those ask the owner.
//!
//! A task keeps its thread while it waits. No wait can be circular, since probes are answered on threads of their
//! own, and so is each of a worker plan's lookups built, which can wait only for the lookups before it.

mod client;
mod owner;
mod single_flight;

use ballpark_execute::partitioned::{Partners, Probe};
use ballpark_scheduler::pool::Priority;
use ballpark_transport::Request;
use serde::{Deserialize, Serialize};

pub(super) use self::client::Client;
pub(super) use self::owner::{Ranges, answer, index, relay};
use super::Effort;

/// One range of a lookup.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Range {
    pub lookup: usize,
    /// Of the whole index, in every query that can use it.
    identity: u128,
    number: u32,
    /// The worker that is asked is only to get the synopsis from the owner, and pass it on.
    pub is_relayed: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ask {
    identity: u128,
    priority: Priority,
    probes: Vec<Probe>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    Partners(Vec<Partners>, Effort),
    Lacks { ranges: Vec<u32> },
}

impl Request for Ask {
    const METHOD: &'static str = "probe";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Answer;
}
