//! Whether a segment's rows, and their values, are still spread over its positions as a hash would spread them.
//!
//! A range of positions is a fair sample only if no row's presence depends on its position. But a `LIMIT` takes rows in the
//! order in which they are stored. So a `DELETE` of such rows leaves a hole, and a copy of them fills only a part of its
//! partition. Two slices that both miss the hole then agree, and the interval is narrow and wrong. An `UPDATE` of such rows
//! does the same to a column, which the segment's footer tells.

use std::ops::Range;
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_plan::Filter;
use ballpark_storage::{LargeKeys, PartitionId, Segment};

use super::sizes::Sizer;

/// A segment's footer tells the rows of so many equal parts of its partition, with no read.
const PARTS: u32 = 32;
/// Chance puts a part so many standard deviations from the mean less than once in a hundred million.
const DEVIATIONS: f64 = 6.0;
/// Where a part has few keys, its count has a longer tail, for which so many more keys are allowed.
const SPARE_KEYS: f64 = 8.0;

/// Whether a scan with these filters and columns reads one whose values follow the segment's positions.
pub fn reads_clustered(segment: &Arc<Segment>, filters: &[Filter], columns: &[usize]) -> Result<bool> {
    let tested = filters.iter().flat_map(|filter| match filter {
        &Filter::Between { column, low, high } if segment.stats(column).lies_between(low, high) => &[],
        Filter::Between { column, .. } => std::slice::from_ref(column),
        Filter::Predicate(predicate) => predicate.columns(),
    });
    tested.chain(columns).try_fold(false, |any, &column| Ok(any || segment.is_clustered(column)?))
}

/// `has_no_key` is of its table. A small load is judged by its rows in the partition that is read.
pub fn has_holes(sizer: Sizer, segment: &Arc<Segment>, read: PartitionId, has_no_key: bool) -> Result<bool> {
    let partition = segment.info().partition.unwrap_or(read);
    if segment.rows_of_slice(&partition.positions())?.len() as f64 <= SPARE_KEYS {
        return Ok(false);
    }
    let judge = || {
        let parts =
            (0..PARTS).map(|part| PartitionId::new(partition.number * PARTS + part, partition.of * PARTS));
        let parts = parts.map(|part| segment.rows_at(part.positions())).collect::<Result<Vec<_>>>()?;
        let live = |rows: &Range<u32>| segment.live_rows_in(rows);
        let deleted = |rows: &Range<u32>| rows.len() as u64 - live(rows);
        if has_no_key {
            // Such rows are spaced evenly when they are stored, so only those that were deleted leave room for chance.
            return Ok((is_beyond_chance(&Vec::from_iter(parts.iter().map(deleted)), 1), 0));
        }
        let large = LargeKeys::of(&[&segment.unmasked()], &partition.positions(), sizer.stop)?;
        let of_large_keys = segment.rows_of_each(&Vec::from_iter(&large.hot | &large.warm))?;
        let are_uneven = |count_in: &dyn Fn(&Range<u32>) -> u64| {
            let mut counts = Vec::from_iter(parts.iter().map(count_in));
            for rows in &of_large_keys {
                if let Some(count) = counts.get_mut(parts.partition_point(|part| part.end <= rows.start)) {
                    *count -= count_in(rows);
                }
            }
            is_beyond_chance(&counts, large.rows_left.max(1))
        };
        // A batch of one rare kind of row hardly thins the live rows, and yet it leaves a hole among that kind.
        Ok((are_uneven(&live) || are_uneven(&deleted), 0))
    };
    Ok(*sizer.program.remembered.get_or(("has holes", segment.version(), partition), judge)?)
}

/// Of the rows in each part, if keys of up to so many rows were dealt to the parts at random.
fn is_beyond_chance(counts: &[u64], key_rows: u64) -> bool {
    let (mean, key_rows) = (counts.iter().sum::<u64>() as f64 / counts.len() as f64, key_rows as f64);
    let furthest = DEVIATIONS * (key_rows * mean).sqrt() + SPARE_KEYS * key_rows;
    counts.iter().any(|&count| (count as f64 - mean).abs() > furthest)
}
