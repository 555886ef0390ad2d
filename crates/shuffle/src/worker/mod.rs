//! A worker's two parts in a shuffled join: sending blocks, and owning a range of keys.
//!
//! A sender only puts its blocks in its store. Owners pull them when they are asked to meet, and keep what they will
//! need again. An owner that has lost its store pulls everything anew. A block that its sender cannot supply is named
//! in the reply, and the coordinator has it made again on another copy.
//!
//! ```text
//! memory      the memory that all of a worker's shuffles share
//! store       one query's blocks on one worker
//! context     what a task needs of its worker
//! sender      making blocks, and supplying them a page at a time
//! pull        collecting one side's blocks from their senders
//! relay       a merging node takes over its children's small blocks
//! owner       a meeting: what to pull and in which order, and the join
//! task        which of those a task is
//! ```

mod context;
mod memory;
mod owner;
mod pull;
mod relay;
mod sender;
mod store;
mod task;

pub use self::context::{TaskContext, Worker};
pub use self::memory::ShuffleMemory;
pub use self::sender::{Page, Pull};
pub use self::store::BlockStore;
