//! Finding the keys with so many rows that a sample of whole keys would be at their mercy.
//!
//! A key is measured against the typical key, not against the table: one that is nothing to the table can
//! be most of a small group. Its rows are counted over every band of the load and every earlier segment, so
//! the load that tips it over is the one that names it.
//!
//! Loads that run at once do not see each other, and a key may be hot only in all of them together. So each
//! segment also counts its largest other keys, and whoever reads the segments adds those up.
//!
//! That also finds the *warm* keys, which are a few times the usual size. Where they are rare they are set
//! aside. Where they are too many for that, intervals allow for the largest that is left.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_estimate::Tail;
use serde::{Deserialize, Serialize};

use super::Layout;
use super::load::Load;
use super::order::Band;
use crate::{KeyRuns, Position, Rows, Segment};

/// A hot key is dealt in pieces about as large as the usual key, which a sample can then not tell them from.
const HOT_TIMES_PIECE: u64 = 16;
pub const MOST_PIECE_ROWS: u32 = 16;
/// A key with this many pieces has some in every slice.
const PIECES_FOR_ALL: u64 = 1024;
const WARM_TIMES_MEDIAN: u64 = 3;
const MOST_WARM: usize = 128;
/// Warm keys are set aside only up to one row in this many.
const ROWS_PER_WARM_ROW: u64 = 256;
const HOT_TIMES_MEDIAN: u64 = 20;
const LEAST_HOT_ROWS: u64 = 32;
const LEAST_LONG_ROWS: u64 = 256;
/// The median is taken over about this many keys from each segment.
const SAMPLED_KEYS: u64 = 1024;

#[derive(Default)]
pub(super) struct FanOut {
    pub hot: Vec<Position>,
    pub long: Vec<Position>,
    pub sizes: Tail,
    warm: Vec<Position>,
    hot_rows: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WarmKeys {
    /// Each with its rows in this segment.
    rows: Vec<(Position, u32)>,
    /// A key with more rows than this would have been named as hot.
    hot_rows: u64,
}

/// The keys of one partition that are far larger than usual, in some segments of a table taken together.
pub struct LargeKeys {
    pub hot: BTreeSet<Position>,
    /// The largest of the others, as many as are cheap to read.
    pub warm: BTreeSet<Position>,
    /// If there was no room for all that are warm, the most rows of any that is left to sampling. Otherwise zero.
    pub rows_left: u64,
}

impl LargeKeys {
    pub fn of(segments: &[&Segment], positions: &RangeInclusive<Position>) -> Result<Self> {
        let lists = segments.iter().map(|segment| segment.warm_keys());
        let hot_rows = lists.clone().map(|list| list.hot_rows).max().unwrap_or(0);
        let listed = lists.flat_map(|list| &list.rows).filter(|(key, _)| positions.contains(key));
        let mut counts = add_up(listed.map(|&(key, rows)| (key, rows.into())).collect());

        let named = segments.iter().flat_map(|it| it.hot_keys()).filter(|key| positions.contains(key));
        let together = counts.iter().filter(|&&(_, rows)| rows > hot_rows).map(|(key, _)| key);
        let hot: BTreeSet<_> = named.chain(together).copied().collect();

        let warm_rows = hot_rows * WARM_TIMES_MEDIAN / HOT_TIMES_MEDIAN;
        counts.retain(|(key, rows)| *rows > warm_rows && !hot.contains(key));
        counts.sort_by_key(|&(_, rows)| Reverse(rows));
        let rows_here = |segment: &&Segment| match segment.info() {
            info if info.partition.is_some() => Ok(info.rows),
            _ => segment.rows_at(positions.clone()).map(|rows| rows.len() as u64),
        };
        let mut room = segments.iter().map(rows_here).sum::<Result<u64>>()? / ROWS_PER_WARM_ROW;
        let affordable = counts.iter().take(MOST_WARM).map_while(|&(key, rows)| {
            room = room.checked_sub(rows)?;
            Some(key)
        });
        let warm: BTreeSet<_> = affordable.collect();
        // Beyond the end of a full list there may be more like its last.
        let rows_left = counts.get(warm.len().min(MOST_WARM - 1)).map_or(0, |&(_, rows)| rows);
        Ok(Self { hot, warm, rows_left })
    }
}

impl FanOut {
    pub fn count(rows: &Load, bands: &[Band], layout: Layout, earlier: &[Arc<Segment>]) -> Result<Self> {
        let Some(key) = layout.shard_key else { return Ok(Self::default()) };
        let keys = bands.iter().flat_map(|band| &band.keys).filter(|key| !key.is_null);
        let mut counts = add_up(keys.map(|key| (key.position, key.rows.into())).collect());

        let window = sample_window(layout, counts.len(), earlier);
        let mut sample: Vec<_> = counts.iter().copied().take_while(|(at, _)| window.contains(at)).collect();
        for segment in earlier {
            sample.extend(keys_at(segment, window.clone(), key, rows.schema().field(key).data_type())?);
            let rows = segment.rows_of_each(&Vec::from_iter(counts.iter().map(|&(at, _)| at)))?;
            counts.iter_mut().zip(rows).for_each(|((_, count), rows)| *count += rows.len() as u64);
        }
        let mut sample: Vec<u64> = add_up(sample).into_iter().map(|(_, rows)| rows).collect();
        sample.sort_unstable();
        let median = sample.get(sample.len().saturating_sub(1) / 2).copied().unwrap_or(1);

        let hot = LEAST_HOT_ROWS.max(HOT_TIMES_MEDIAN * median);
        let over = |limit| counts.iter().filter(|(_, rows)| *rows > limit).map(|(at, _)| *at).collect();
        let is_warm = |&(_, rows): &(Position, u64)| median < rows && rows <= hot;
        let mut warm: Vec<_> = counts.iter().copied().filter(is_warm).collect();
        warm.sort_by_key(|&(_, rows)| Reverse(rows));
        let mut warm: Vec<_> = warm.into_iter().take(MOST_WARM).map(|(key, _)| key).collect();
        warm.sort_unstable();
        let (long, sizes) = (over(hot.min(LEAST_LONG_ROWS)), sizes(&counts, hot));
        Ok(Self { hot: over(hot), long, sizes, warm, hot_rows: hot })
    }

    pub fn warm_in(&self, band: &Band) -> WarmKeys {
        let keys = band.keys.iter().filter(|key| self.warm.binary_search(&key.position).is_ok());
        WarmKeys { rows: keys.map(|key| (key.position, key.rows)).collect(), hot_rows: self.hot_rows }
    }
}

impl WarmKeys {
    pub fn piece_rows(&self) -> u32 {
        piece_rows(self.hot_rows)
    }
}

fn piece_rows(hot_rows: u64) -> u32 {
    (hot_rows / HOT_TIMES_PIECE).clamp(1, MOST_PIECE_ROWS.into()) as u32
}

/// What is sampled together is a key, or a piece of a hot one.
fn sizes(counts: &[(Position, u64)], hot: u64) -> Tail {
    let mut sizes = Tail::about(0.0);
    for &(_, rows) in counts {
        let pieces = if rows > hot { rows / u64::from(piece_rows(hot)) } else { 1 };
        if pieces < PIECES_FOR_ALL {
            sizes.add(rows as f64, pieces as f64, rows as f64 / pieces as f64);
        }
    }
    sizes
}

/// Positions are hashes, so any range of them is a fair sample of keys. This one holds enough of them.
fn sample_window(layout: Layout, new_keys: usize, earlier: &[Arc<Segment>]) -> RangeInclusive<Position> {
    let (first, last) = layout.positions().into_inner();
    let width = u64::from(last - first);
    let partitions_in = |partition: Option<u32>| partition.map_or(u64::from(layout.partitions), |_| 1);
    let runs = earlier.iter().map(|segment| {
        u64::from(segment.runs().len()) * partitions_in(layout.partition)
            / partitions_in(segment.info().partition)
    });
    let most = runs.fold(new_keys as u64, u64::max).max(SAMPLED_KEYS);
    first..=first + (width * SAMPLED_KEYS / most) as Position
}

/// The rows of each key at these positions, NULL aside.
fn keys_at(
    segment: &Arc<Segment>,
    window: RangeInclusive<Position>,
    key: usize,
    data_type: &DataType,
) -> Result<Vec<(Position, u64)>> {
    let mut rows = Rows::new();
    rows.push(segment, segment.rows_at(window)?);
    let KeyRuns { mut starts, firsts } = rows.key_runs(&[])?;
    starts.push(rows.len() as u32);
    let keys = firsts.read(key, data_type)?;
    let counted = firsts.positions()?.into_iter().zip(starts.windows(2)).enumerate();
    let counted = counted.filter(|(run, _)| keys.is_valid(*run));
    Ok(counted.map(|(_, (position, rows))| (position, u64::from(rows[1] - rows[0]))).collect())
}

/// One total for each position, in order.
fn add_up(mut counts: Vec<(Position, u64)>) -> Vec<(Position, u64)> {
    counts.sort_by_key(|&(position, _)| position);
    let same_position = counts.chunk_by(|a, b| a.0 == b.0);
    same_position.map(|counts| (counts[0].0, counts.iter().map(|(_, rows)| rows).sum())).collect()
}
