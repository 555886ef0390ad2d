//! How rows lie on a worker's disk, and how they are read back.
//!
//! One hash of the shard key gives each row a [`Position`]. A [`Segment`] is an immutable file of rows
//! sorted by position, so a range of positions is both a random sample of keys and a contiguous read.
//! Its footer names what a sample must not be left to find by luck: hot keys and outliers.
//!
//! A load goes through [`build_segments`] into a [`Store`]. A query seeks with
//! [`Segment::rows_at`], collects the ranges in [`Rows`], and decodes only the columns it needs.
//! On a cold disk, it is much quicker if it has first said what it will read: see [`prefetch`].
//! Nothing here knows about SQL, the network or async.

mod build;
mod cache;
mod columns;
mod disk;
mod folder;
mod format;
mod info;
mod keys;
mod logical_type;
mod paging;
mod position;
mod prefetch;
mod rows;
mod schema;
mod segment;
mod simd;
mod sketch;
mod spare;
mod store;

pub use build::{Layout, build_segments};
pub use cache::Cache;
pub use columns::Columns;
pub use disk::{NO_ROOM, free_bytes};
pub use folder::{
    Birth, birth, create_synced_folder, replace_file, replace_file_with, sync_folder, sync_name,
};
pub use format::{PAGE_VALUES, stored_integers, tidy_dictionaries};
pub use info::{Bulk, ColumnStats, Outlier, SegmentId, SegmentInfo, Span};
pub use keys::LargeKeys;
pub use logical_type::{
    AS_MARKED, LOCAL_TIME, LogicalType, canonicalize, local_unless_instant, stored_field, stored_like,
    with_local_times, without_logical_types,
};
pub use paging::{Reader, map_file};
pub use position::{PartitionId, Position, partition_of, positions, positions_agree, positions_of_partition};
pub use prefetch::{Projected, prefetch};
pub use rows::{KeyRuns, Rows};
pub use schema::{
    conform, convert, disguise_of, find_column, normalize, stored_schema, stored_type, undictionary, widens,
};
pub use segment::Segment;
pub use simd::{mapped, vectorized};
pub use sketch::DistinctSketch;
pub use spare::Spare;
pub use store::{Kept, Store};
