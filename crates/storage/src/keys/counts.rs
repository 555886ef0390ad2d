//! Counting the rows of keys.
//!
//! A key goes by its whole hash here. Among 30 million keys, 100,000 pairs share a position, and counting by
//! position would make a table of unique keys seem to have some of three rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use crate::position::hash_values;
use crate::{KeyRuns, Rows, Segment};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShardKey {
    /// Its place in the file.
    pub column: usize,
    pub data_type: DataType,
}

impl ShardKey {
    /// The hash and the rows of each key in these ascending ranges, NULL aside. Deleted rows count too, so that
    /// whatever follows from a count depends on the files alone, and still holds if an undo brings rows back.
    pub fn count(
        &self,
        segment: &Arc<Segment>,
        ranges: impl IntoIterator<Item = Range<u32>>,
    ) -> Result<Vec<(u64, u64)>> {
        let (segment, mut rows) = (segment.unmasked(), Rows::new());
        ranges.into_iter().for_each(|range| rows.push(&segment, range));
        let KeyRuns { mut starts, firsts } = rows.key_runs(&[])?;
        starts.push(rows.len() as u32);
        let keys = firsts.read(segment.shard_key()?, &self.data_type)?;
        let counted = hash_values(&keys).into_iter().zip(starts.windows(2)).enumerate();
        let counted = counted.filter(|(run, _)| keys.nulls().is_none_or(|nulls| nulls.is_valid(*run)));
        Ok(counted.map(|(_, (hash, rows))| (hash, u64::from(rows[1] - rows[0]))).collect())
    }
}

/// One total for each key, in order.
pub(crate) fn add_up<K: Copy + Ord>(mut counts: Vec<(K, u64)>) -> Vec<(K, u64)> {
    counts.sort_by_key(|&(key, _)| key);
    counts.dedup_by(|(key, rows), (kept, total)| {
        *total += if key == kept { *rows } else { 0 };
        key == kept
    });
    counts
}

pub(crate) fn median(sizes: impl Iterator<Item = u64>) -> u64 {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    sizes.get(sizes.len().saturating_sub(1) / 2).copied().unwrap_or(1)
}
