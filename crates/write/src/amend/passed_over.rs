//! The keys whose changes an upsert has left out, because of the rows or the tombstones that had them.
//!
//! Those changes are acknowledged, and stored nowhere. If an undo took away what stood in their way, they would be lost.

use arrow::array::RecordBatch;
use ballpark_catalog::{Change, History, Table};
use ballpark_error::Result;
use ballpark_storage::primary_key;

use super::Search;
use super::keys::Keys;

/// Each coordinator has the record in memory for as long as history is kept.
const MOST_RECORDED_BYTES: usize = 256 << 10;

pub(crate) struct PassedOver(Keys);

impl PassedOver {
    /// The part that follows the write, unless there are no keys, or the table has no load that could be undone.
    pub fn record(keys: &RecordBatch, table: &Table, history: &History) -> Option<Change> {
        if keys.num_rows() == 0 || history.revisions(table.id).1.iter().all(|it| it.load_id.is_none()) {
            return None;
        }
        let keys = Keys::new(primary_key(&table.schema), table.shard_key, keys).ok();
        let record = keys.and_then(|keys| postcard::to_stdvec(&keys).ok());
        Some(Change::PassOver {
            keys: record.filter(|it| it.len() <= MOST_RECORDED_BYTES).unwrap_or_default(),
        })
    }

    /// `None` if they were too many, so that they may be any.
    pub fn read(record: &[u8]) -> Option<Self> {
        postcard::from_bytes(record).ok().map(Self)
    }

    /// For the rows that have them, in the table that they were of.
    pub fn among_rows(&self, table: &Table) -> Result<Search> {
        Search::by_keys(table, self.0.columns.clone(), &self.0.batch()?, Vec::new())
    }

    /// The same, in tombstones that it had then.
    pub fn among_tombstones(&self, tombstones: &Table) -> Result<Search> {
        Search::by_keys(tombstones, primary_key(&tombstones.schema), &self.0.batch()?, Vec::new())
    }
}
