//! Who runs what, and when.
//!
//! [`scatter`] runs a set of items on workers, each exactly once, with hedging and retries. [`pool`] orders the jobs
//! on one node's threads, and [`fairness`] shares those among users. Nothing here knows what a task computes.

pub mod fairness;
pub mod pool;
pub mod scatter;
