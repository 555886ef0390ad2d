//! Who runs what, and when.
//!
//! [`scatter`] runs a set of items on workers, each exactly once, with hedging and retries. [`pool`] orders the jobs
//! on one node's threads, and [`fairness`] shares those among users. [`planner`] has the threads that plan statements.
//! [`governor`] runs a worker's background work, and [`interest`] says when work that outlives its askers must stop.
//! Nothing here knows what a task computes.

pub mod cost;
pub mod fairness;
pub mod governor;
pub mod interest;
pub mod planner;
pub mod pool;
pub mod scatter;
