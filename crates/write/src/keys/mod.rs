//! Changes by key: keeping a primary key true, and the writes that rest on one.
//!
//! There is no index and no lock. A write compares its keys with one version of the table, and the catalog takes it only if
//! the table has gained no rows since. Otherwise the write compares its keys with just the segments that have come, and offers itself again.
//!
//! - `check`: loads that only add rows, and ALTER TABLE.
//! - `upsert`: ON CONFLICT, and loads that replace or delete rows by their keys. `feed` reads such a load, and `tombstones` keeps
//!   the versions at which keys were deleted.
//! - `old_rows`, `newcomers`: what a feed of Debezium's must find under its keys.
//! - `keyed_write`: the attempts to commit either.
//! - `merge`: statements whose query has found the rows that they change.

mod check;
mod existing;
mod feed;
mod keyed_write;
mod merge;
mod newcomers;
mod old_rows;
mod tombstones;
mod upsert;
mod values;
mod violations;

pub(crate) use self::check::set_primary_key;
pub use self::check::{KeyCheck, require_unique};
pub use self::feed::Upsert;
pub(crate) use self::feed::{Changes, require_room};
pub use self::merge::Merge;
pub(crate) use self::tombstones::{has_deleted_row, tombstones_load_id};
pub(crate) use self::upsert::{count_upserted, insert_on_conflict, load_changes};
pub use self::upsert::{reads_its_table, upsert_as_read};
pub(crate) use self::values::FewKeys;
