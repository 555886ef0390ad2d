//! A query's life on its coordinator, and its tasks on the workers. Rows are committed only through [`ballpark_write`].
//!
//! [`QueryEngine`] is a coordinator's side of that, and [`TaskRunner`] a worker's.

mod coordinator;
mod exact;
mod service;
mod task;

pub use self::coordinator::{
    Interrupt, Interruptible, Profile, QueryRequest, RunningQuery, State, Unread, Update,
};
pub use self::service::{QueryEngine, QueryOptions, TaskOptions, TaskRunner};
