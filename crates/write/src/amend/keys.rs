//! The keys that a search is for, arranged to tell which segments can have one, and where.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::row::{RowConverter, Rows as EncodedKeys, SortField};
use ballpark_error::{Error, Result};
use ballpark_replication::ingest::{from_ipc, own_strings, to_ipc};
use ballpark_storage::{Position, SegmentInfo, positions, stored_integers};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// Values of some of a table's columns, none of them NULL, as they travel.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Keys {
    pub columns: Vec<usize>,
    /// Which of `columns` is the table's shard key.
    shard_key: Option<usize>,
    values: Bytes,
}

impl Keys {
    pub fn new(columns: Vec<usize>, shard_key: Option<usize>, values: &RecordBatch) -> Result<Self> {
        let shard_key = columns.iter().position(|&column| Some(column) == shard_key);
        let values = values.columns().iter().cloned().map(own_strings).enumerate();
        let values = RecordBatch::try_from_iter(values.map(|(at, values)| (at.to_string(), values)))?;
        Ok(Self { columns, shard_key, values: to_ipc(&values, None)?.into() })
    }

    pub fn batch(&self) -> Result<RecordBatch> {
        from_ipc(&self.values)?.pop().ok_or_else(|| Error::bug("a search has lost its keys"))
    }

    pub fn values(&self) -> Result<Vec<ArrayRef>> {
        Ok(self.batch()?.columns().to_vec())
    }

    pub fn are_sought_by_position(&self) -> bool {
        self.shard_key.is_some()
    }
}

/// Where some keys may lie.
pub(super) struct Whereabouts {
    /// The keys' positions, ascending. They are all zero unless the shard key is among the columns.
    positions: Vec<Position>,
    has_positions: bool,
    /// For each column of stored integers, its number and the keys' values, in the order of `positions`.
    integers: Vec<(usize, Vec<i64>)>,
}

impl Whereabouts {
    pub fn of(keys: &Keys, values: &[ArrayRef]) -> Self {
        let count = values[0].len();
        let unsorted = keys.shard_key.map_or(vec![0; count], |at| positions(Some(&values[at]), count, 0));
        let order = (0..count).sorted_unstable_by_key(|&key| unsorted[key]).collect_vec();
        let integers = keys.columns.iter().zip(values).filter_map(|(&column, values)| {
            let stored = stored_integers(values)?;
            Some((column, order.iter().map(|&key| stored[key]).collect()))
        });
        Self {
            integers: integers.collect(),
            positions: order.iter().map(|&key| unsorted[key]).collect(),
            has_positions: keys.shard_key.is_some(),
        }
    }

    /// The least and the greatest key in each column of stored integers.
    pub fn bounds(&self) -> impl Iterator<Item = (usize, (i64, i64))> {
        self.integers
            .iter()
            .filter_map(|(column, keys)| Some((*column, keys.iter().copied().minmax().into_option()?)))
    }

    /// The positions of the keys that a segment's partition and ranges allow, ascending.
    pub fn within(&self, segment: &SegmentInfo) -> impl Iterator<Item = Position> {
        let ranges = self.integers.iter().map(|(column, keys)| (segment.columns.of(*column).range, keys));
        let ranges = ranges.collect_vec();
        let is_in_range = move |&key: &usize| {
            ranges
                .iter()
                .all(|(range, keys)| range.is_some_and(|(low, high)| (low..=high).contains(&keys[key])))
        };
        self.in_partition_of(segment).filter(is_in_range).map(|key| self.positions[key]).dedup()
    }

    fn in_partition_of(&self, segment: &SegmentInfo) -> Range<usize> {
        let Some(partition) = segment.partition.filter(|_| self.has_positions) else {
            return 0..self.positions.len();
        };
        let (first, last) = partition.positions().into_inner();
        self.positions.partition_point(|&at| at < first)..self.positions.partition_point(|&at| at <= last)
    }
}

/// Tells exactly which key a row has, since many keys can share a position.
pub(super) struct KeyNumbers {
    converter: RowConverter,
    numbers: HashMap<Box<[u8]>, u32, foldhash::fast::RandomState>,
}

impl KeyNumbers {
    pub fn of(values: &[ArrayRef]) -> Result<Self> {
        let converter =
            RowConverter::new(values.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
        let numbers =
            converter.convert_columns(values)?.iter().map(|key| key.data().into()).zip(0..).collect();
        Ok(Self { converter, numbers })
    }

    /// For each of these rows, the number of its key if that is sought. A key that is given twice has its last number.
    pub fn find(&self, rows: &[ArrayRef]) -> Result<Vec<Option<u32>>> {
        let encoded: EncodedKeys = self.converter.convert_columns(rows)?;
        Ok(encoded.iter().map(|key| self.numbers.get(key.data()).copied()).collect())
    }
}
