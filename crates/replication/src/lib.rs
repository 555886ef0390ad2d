//! Copies of segments: building them, fetching them, and keeping enough of them. Nothing here plans SQL.
//!
//! [`Replication`] is a coordinator's side of that, and [`SegmentStore`] a worker's.

pub mod claims;
pub mod copies;
mod exact;
pub mod grid;
pub mod ingest;
pub mod reachability;
mod replication;
mod segment_store;
pub mod upkeep;

pub use self::replication::{Replication, ReplicationOptions, RunningQueries};
pub use self::segment_store::{CACHE_BYTES, LatelyRead, SegmentReaders, SegmentStore};
