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
mod column_map;
mod columns;
mod default;
mod disk;
mod encoded;
mod excerpt;
mod folder;
mod format;
mod gather;
mod info;
mod keys;
mod logical_type;
mod mask_file;
mod offsets;
mod open;
mod paging;
mod position;
mod prefetch;
mod primary_key;
mod rows;
mod schema;
mod segment;
mod shares;
mod side_files;
mod simd;
mod sketch;
mod skipping;
mod spare;
mod store;
pub mod text_list;

pub use build::{Layout, Place, Traced, build_scratch_file, build_segments, build_side_file, build_traced};
pub use cache::Cache;
pub use column_map::{ColumnMap, added_column, with_column_id, without_column_id};
pub use columns::Columns;
pub use default::{ColumnDefault, omitted_values};
pub use disk::{free_and_total, free_bytes};
pub use encoded::EncodedColumns;
pub use excerpt::{Excerpt, forget_busy_rows, tidy_busy_rows};
pub use folder::{
    Birth, birth, create_synced_folder, replace_file, replace_file_with, sync_folder, sync_name,
};
pub use format::{PAGE_VALUES, Page, PageWords, page_slots, stored_integers, tidy_dictionaries};
pub use gather::gather;
pub use info::{Bulk, ColumnStats, Outlier, SegmentId, SegmentInfo, Span};
pub use keys::LargeKeys;
pub use logical_type::{
    AS_MARKED, LOCAL_TIME, LogicalType, canonicalize, local_unless_instant, stored_field, stored_like,
    with_local_times, without_logical_types,
};
pub use mask_file::{Deleted, DeletedRows, MOST_MASK_FILE_ROWS, SegmentVersion, read_mask_file};
pub use paging::{Reader, map_file};
pub use position::{PartitionId, Position, partition_of, positions, positions_agree, positions_of_partition};
pub use prefetch::{Projected, prefetch};
pub use primary_key::{key_names, primary_key, require_fit_key, with_primary_key};
pub use rows::{FewIntegers, KeyRuns, PageReader, PageRun, PageSource, PageValues, Rows};
pub use schema::{
    conform, convert, disguise_of, find_column, normalize, stored_schema, stored_type, undictionary, widens,
};
pub use segment::{ByValue, ColumnSource, DerivedColumn, Mask, Permutation, Segment, ValueIndex, text_key};
pub use shares::{Share, pack_shares, unpack_shares};
pub use side_files::{SideFile, SideFiles, SideName};
pub use simd::{ask_for, mapped, test_each, vectorized};
pub use sketch::DistinctSketch;
pub use skipping::SoughtValues;
pub use spare::Spare;
pub use store::{Kept, Store};
