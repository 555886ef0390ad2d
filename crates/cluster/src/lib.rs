//! Rounds, hedging and the merge tree; loading and repair.

mod coordinator;
mod membership;
mod worker;

pub use coordinator::{Coordinator, CoordinatorOptions};
pub use worker::{WorkerNode, WorkerOptions};
