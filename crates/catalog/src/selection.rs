//! The segments of one table that a query reads. It costs as much as there are partitions, and no more for their size.

use std::sync::Arc;

use ballpark_storage::{PartitionId, SegmentInfo};

use crate::{Partition, Stored};

/// What some segments' statistics say of one column. The default is that of none.
pub trait Summary: Clone + Default + Send + Sync + 'static {
    fn of(segment: &SegmentInfo, column: usize) -> Self;

    fn and(self, other: Self) -> Self;
}

/// In the order of their table.
#[derive(Clone, Debug, Default)]
pub struct Selection(pub(crate) Vec<Selected>);

/// Never empty.
#[derive(Clone, Debug)]
pub struct Selected {
    pub partition: Option<PartitionId>,
    pub kept: Arc<Partition>,
    pub(crate) whole: Arc<Partition>,
}

impl Selection {
    pub fn partitions(&self) -> &[Selected] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.0.iter().flat_map(|selected| selected.kept.segments())
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|selected| selected.kept.segments().len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rows(&self) -> u64 {
        self.0.iter().map(|selected| selected.kept.rows()).sum()
    }

    /// In the segments that lie just there.
    pub fn rows_of(&self, partition: PartitionId) -> u64 {
        let at = self.0.binary_search_by_key(&Some(partition), |selected| selected.partition);
        at.map_or(0, |at| self.0[at].kept.rows())
    }

    pub fn summary<S: Summary>(&self, column: usize) -> S {
        summary(self.0.iter().map(|selected| &selected.kept), column)
    }

    /// The sum of something that is proportional to rows. Beyond `most` segments it is estimated, from a few
    /// partitions: each is a random part of the table.
    pub fn estimated_sum(&self, most: usize, of: impl Fn(&SegmentInfo) -> f64) -> f64 {
        let sum = |selected: &Selected| selected.kept.infos().map(&of).sum::<f64>();
        let (spanning, partitioned) = self.0.split_at(self.0.partition_point(|it| it.partition.is_none()));
        let rows = |selected: &Selected| selected.kept.rows() as f64;
        let sample = || partitioned.iter().step_by(self.len().div_ceil(most).max(1));
        let scale = partitioned.iter().map(rows).sum::<f64>() / sample().map(rows).sum::<f64>().max(1.0);
        spanning.iter().map(sum).sum::<f64>() + scale * sample().map(sum).sum::<f64>()
    }
}

pub(crate) fn summary<'a, S: Summary>(
    partitions: impl Iterator<Item = &'a Arc<Partition>>,
    column: usize,
) -> S {
    let of = |partition: &Arc<Partition>| {
        let make = || partition.infos().map(|info| S::of(info, column)).fold(S::default(), S::and);
        S::clone(&partition.remembered(column, make))
    };
    partitions.map(of).fold(S::default(), S::and)
}
