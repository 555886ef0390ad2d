//! From an optimized plan to one that runs.
//!
//! DataFusion makes the physical plan, and datafusion-distributed cuts it into stages (`session`). Before any sort or
//! shuffle is placed (`arrange`), the steps that need none are fused with their scans (`fuse`) into a leaf that they cannot see into: a
//! *fragment* (`fragment`). A fragment runs where its rows are, and what it has given survives a loss (`checkpoint`).

mod arrange;
mod batches;
mod checkpoint;
mod codec;
mod count_distinct;
mod distinct;
mod drained;
mod first_rows;
mod first_seen;
mod fragment;
mod fuse;
mod groups;
mod ignore_nulls;
mod interrupt;
mod leaf;
mod opaque;
mod pairs;
mod partitions;
mod peers;
mod percentiles;
mod repeated;
mod session;
mod sink;
mod string_agg;
mod tallies;
mod thinning;
mod through;
mod windows;

pub use self::batches::{Batches, BatchesExec, copied};
pub use self::checkpoint::{Checkpoint, Checkpoints};
pub use self::distinct::with_small_sets;
pub use self::interrupt::{MakeStoppable, stoppable};
pub use self::leaf::{Leaf, LeafExec, extension};
pub use self::repeated::Repeated;
pub use self::session::{Manner, Member, Planner, Setting, trusted_rules};
pub use self::sink::RECEIPTS;
