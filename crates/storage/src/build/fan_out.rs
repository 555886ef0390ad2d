//! A load's count of its keys, from which a query knows [the large ones](crate::keys).
//!
//! A key's rows are counted over every band of the load and every earlier segment, so the load that tips it over is
//! the one that names it as hot.

use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_error::Result;
use itertools::Itertools;

use super::Layout;
use super::load::Load;
use super::order::Band;
use crate::keys::{Counted, MOST_WARM, Roll, ShardKey, add_up, hot_rows, median};
use crate::position::position_in;
use crate::{PartitionId, Position, Segment, SegmentId};

/// The median is taken over about this many keys from each segment.
const SAMPLED_KEYS: u64 = 1024;

#[derive(Default)]
pub(super) struct FanOut {
    pub hot: Vec<Position>,
    key: Option<ShardKey>,
    over: Vec<SegmentId>,
    /// The rows of each key of the load, with those in earlier segments. In order.
    counts: Vec<(u64, u64)>,
    median: u64,
    /// Those of them that are above the median, and not hot.
    large: Vec<(u64, u64)>,
}

impl FanOut {
    pub fn count(rows: &Load, bands: &[Band], layout: Layout, earlier: &[Arc<Segment>]) -> Result<Self> {
        let Some(column) = layout.shard_key else { return Ok(Self::default()) };
        let key = ShardKey { column, data_type: rows.schema().field(column).data_type().clone() };
        let keys = bands.iter().flat_map(|band| &band.keys).filter(|key| !key.is_null);
        let mut counts = add_up(keys.map(|key| (key.hash, key.rows.into())).collect());
        let positions: Vec<_> = counts.iter().map(|&(hash, _)| position_in(hash)).dedup().collect();

        let window = sample_window(layout, counts.len(), earlier);
        let in_window = |&(hash, _): &(u64, u64)| window.contains(&position_in(hash));
        let mut sample: Vec<_> = counts.iter().copied().take_while(in_window).collect();
        let range = rows.range_of(column);
        for segment in earlier {
            sample.extend(key.count(segment, [segment.rows_at(window.clone())?])?);
            // New keys mostly count upward, and then none need be sought.
            let ranges = range.zip(segment.stats(segment.shard_key()?).range);
            if ranges.is_none_or(|(new, old)| new.0.max(old.0) <= new.1.min(old.1)) {
                add_to(&mut counts, &key.count(segment, segment.rows_of_each(&positions)?)?);
            }
        }
        let median = median(add_up(sample).into_iter().map(|(_, rows)| rows));

        let hot = counts.iter().filter(|&&(_, rows)| rows > hot_rows(median));
        let large = counts.iter().filter(|&&(_, rows)| rows > median && rows <= hot_rows(median));
        Ok(Self {
            large: large.copied().collect(),
            hot: hot.map(|&(hash, _)| position_in(hash)).dedup().collect(),
            key: Some(key),
            over: earlier.iter().map(|it| it.info().id).chain(bands.iter().map(|band| band.id)).collect(),
            counts,
            median,
        })
    }

    /// For a band's footer. It speaks only of the band's own keys, so that a query of other times need not fear them.
    pub fn counted(&self, band: &Band) -> Counted {
        let mut roll = Roll { hot_rows: hot_rows(self.median), ..Roll::default() };
        roll.listed.extend(sizes_in(band, &self.large));
        for (_, rows) in sizes_in(band, &self.counts).filter(|&(_, rows)| rows <= self.median) {
            roll.unlisted = roll.unlisted.max(rows);
            if rows == self.median {
                break;
            }
        }
        roll.keep_largest(MOST_WARM);
        Counted::new(self.key.clone(), &self.over, roll)
    }
}

/// Of the band's keys, those that have a count. Both are in order.
fn sizes_in(band: &Band, counts: &[(u64, u64)]) -> impl Iterator<Item = (Position, u64)> {
    let mut counts = counts.iter().peekable();
    band.keys.iter().filter(|key| !key.is_null).filter_map(move |key| {
        while counts.next_if(|(other, _)| *other < key.hash).is_some() {}
        Some((key.position(), counts.next_if(|(other, _)| *other == key.hash)?.1))
    })
}

/// Both are in order. Keys that have no count yet are passed over.
fn add_to(counts: &mut [(u64, u64)], more: &[(u64, u64)]) {
    let mut counts = counts.iter_mut().peekable();
    for &(key, rows) in more {
        while counts.next_if(|(other, _)| *other < key).is_some() {}
        if let Some((_, count)) = counts.next_if(|(other, _)| *other == key) {
            *count += rows;
        }
    }
}

/// Positions are hashes, so any range of them is a fair sample of keys. This one holds enough of them.
fn sample_window(layout: Layout, new_keys: usize, earlier: &[Arc<Segment>]) -> RangeInclusive<Position> {
    let (first, last) = layout.positions().into_inner();
    let width = u64::from(last - first);
    let one_of = |partition: Option<PartitionId>| partition.map_or(1, |partition| u64::from(partition.of));
    let runs = earlier.iter().map(|segment| {
        u64::from(segment.runs().len()) * one_of(segment.info().partition) / one_of(layout.partition_id())
    });
    let most = runs.fold(new_keys as u64, u64::max).max(SAMPLED_KEYS);
    first..=first + (width * SAMPLED_KEYS / most) as Position
}
