//! The segments of one table that a query reads. It costs as much as there are partitions, and hardly more for their size.

use std::ops::Range;
use std::sync::Arc;

use ballpark_storage::{PartitionId, SegmentInfo};

use crate::{SegmentList, Stored};

/// What some segments' statistics say of one column. The default is that of none.
pub trait Summary: Clone + Default + Send + Sync + 'static {
    fn of(segment: &SegmentInfo, column: usize) -> Self;

    fn and(self, other: Self) -> Self;
}

/// In bytes.
#[derive(Clone, Default)]
pub struct LongestText(pub u32);

impl Summary for LongestText {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        Self(segment.columns.of(column).longest_text)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }
}

#[derive(Clone, Default)]
pub struct Nulls(pub f64);

impl Summary for Nulls {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        Self(segment.columns.of(column).nulls as f64)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// What a column would take if each row had a value of its own.
#[derive(Clone, Default)]
pub struct ValueBytes(pub f64);

impl Summary for ValueBytes {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        Self(f64::from(segment.columns.of(column).value_bytes) * segment.stored_rows as f64)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// How many rows surely have the value of an earlier row of their segment. No hot key has many more.
#[derive(Clone, Default)]
pub struct Repeats(pub f64);

impl Repeats {
    /// Two sides of a join can make so many pairs of one key that a thread takes many seconds to list them.
    pub const TOO_MANY_PAIRS: f64 = 1e9;
    /// A count of distinct values is an estimate, and may be too low by this factor.
    const MARGIN: f64 = 1.05;
}

impl Summary for Repeats {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        let stats = segment.columns.of(column);
        Self(
            (segment.stored_rows.saturating_sub(stats.nulls) as f64 - Self::MARGIN * stats.distinct as f64)
                .max(0.0),
        )
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// In the order of their table.
#[derive(Clone, Debug, Default)]
pub struct Selection(pub(crate) Vec<Selected>);

/// Some of one list. Never empty.
#[derive(Clone, Debug)]
pub struct Selected {
    pub partition: Option<PartitionId>,
    pub list: Arc<SegmentList>,
    /// Ascending stretches of the list.
    pub kept: Vec<Range<usize>>,
    pub(crate) rows: u64,
}

impl Selected {
    pub fn stretches(&self) -> impl Iterator<Item = &[Arc<Stored>]> {
        self.kept.iter().map(|stretch| &self.list.segments()[stretch.clone()])
    }
}

impl Selection {
    pub fn lists(&self) -> &[Selected] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.0.iter().flat_map(Selected::stretches).flatten()
    }

    pub fn len(&self) -> usize {
        self.0.iter().flat_map(|selected| &selected.kept).map(Range::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Their live rows.
    pub fn rows(&self) -> u64 {
        rows(&self.0)
    }

    /// In the segments that lie just there.
    pub fn rows_of(&self, partition: PartitionId) -> u64 {
        let from = &self.0[self.0.partition_point(|selected| selected.partition < Some(partition))..];
        rows(&from[..from.partition_point(|selected| selected.partition == Some(partition))])
    }

    /// The sum of something that is proportional to rows. Beyond `most` segments it is estimated, from a few
    /// partitions: each is a random part of the table.
    pub fn estimated_sum(&self, most: usize, of: impl Fn(&Stored) -> f64) -> f64 {
        let sum = |lists: &[Selected]| {
            lists.iter().flat_map(Selected::stretches).flatten().map(|stored| of(stored)).sum::<f64>()
        };
        let (spanning, partitioned) = self.0.split_at(self.0.partition_point(|it| it.partition.is_none()));
        let step = self.len().div_ceil(most).max(1);
        let sample = || partitioned.chunk_by(|a, b| a.partition == b.partition).step_by(step);
        let scale = rows(partitioned) as f64 / sample().map(rows).sum::<u64>().max(1) as f64;
        sum(spanning) + scale * sample().map(sum).sum::<f64>()
    }
}

fn rows(lists: &[Selected]) -> u64 {
    lists.iter().map(|selected| selected.rows).sum()
}
