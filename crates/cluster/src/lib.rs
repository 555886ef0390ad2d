//! Rounds, hedging and the merge tree; loading and repair.

mod coordinator;
mod copies;
mod load;
mod membership;
mod worker;

pub use coordinator::{Coordinator, CoordinatorOptions};
pub use copies::Located;
pub use load::{LoadRequest, Loaded};
pub use worker::{WorkerNode, WorkerOptions};
