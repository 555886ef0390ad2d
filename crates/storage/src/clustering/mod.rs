//! Whether a column's values follow the order in which its rows are stored.
//!
//! Rows are stored by a hash of their key, so a range of them is as a rule a random sample. But a `LIMIT` and an export
//! both show that order, and values that are made from those are *clustered*: alike in one range, and unlike the rest.
//!
//! This is a scan statistic. Values are put in categories, by their hash, by their rank and by being NULL. In a random
//! order, a window of keys has about its share of each. For example, if a tenth of all keys are in a category, then 256
//! keys have at most 75 of them. Windows of every length are tried, since a long one shows a fainter difference.

mod verdicts;

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, Scalar, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::gt;
use arrow::compute::{sort, take};
use ballpark_error::Result;
use itertools::Itertools;

pub(crate) use self::verdicts::Verdicts;
use crate::Position;
use crate::position::hash_values;

const SHORTEST_WINDOW: usize = 256;
const WINDOW_GROWTH: usize = 4;
/// They go by the low bits of the hash, which say nothing of a position even if the column is the shard key.
const HASH_CATEGORIES: usize = 64;
/// Values are ranked against these of a sorted sample of 64.
const RANKS: [usize; 3] = [4, 32, 60];
const RANKED_SAMPLE: usize = 64;
/// Chance alone fails one window of one category with a probability of `2e^-SURPRISE` at most, by Bernstein's inequality.
/// A column has up to a million such tests.
const SURPRISE: f64 = 30.0;

/// `values` has one row of each key, in the order of their positions. A key's other rows may well be like that one.
pub(crate) fn is_clustered(values: &ArrayRef) -> Result<bool> {
    let len = values.len();
    if len <= SHORTEST_WINDOW {
        return Ok(false);
    }
    let mut by_hash = vec![[0; HASH_CATEGORIES]; len.div_ceil(SHORTEST_WINDOW)];
    let hashes = hash_values(values);
    let count = |row: usize| by_hash[row / SHORTEST_WINDOW][hashes[row] as usize % HASH_CATEGORIES] += 1;
    match values.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(count),
        None => (0..len).for_each(count),
    }
    let valid = values.nulls().map(|nulls| nulls.inner());
    if has_odd_window(by_hash, len) || valid.is_some_and(are_clustered) {
        return Ok(true);
    }

    let sample =
        UInt32Array::from_iter_values((0..RANKED_SAMPLE).map(|at| (at * len / RANKED_SAMPLE) as u32));
    let sample = sort(&take(values, &sample, None)?, None)?;
    let sample = sample.slice(sample.null_count(), sample.len() - sample.null_count());
    for rank in RANKS.into_iter().filter(|_| !sample.is_empty()) {
        let cut = Scalar::new(sample.slice(rank * sample.len() / RANKED_SAMPLE, 1));
        let (above, _) = gt(values, &cut)?.into_parts();
        if are_clustered(&valid.map_or_else(|| above.clone(), |valid| valid & &above)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The same of the keys themselves, which have these ascending positions within `span`, and so many rows each.
pub(crate) fn are_keys_clustered(
    positions: &[Position],
    lengths: impl Iterator<Item = u32>,
    span: RangeInclusive<Position>,
) -> Result<bool> {
    let edges = [span.start()].into_iter().chain(positions).chain([span.end()]);
    let gaps = Int64Array::from_iter_values(edges.tuple_windows().map(|(a, b)| a.abs_diff(*b).into()));
    let widest = gaps.values().iter().fold(0, |a, &b| b.max(a)) as f64 / f64::from(span.end() - span.start());
    let has_hole = positions.len() as f64 * (-widest).ln_1p() < -SURPRISE;
    let lengths = Int64Array::from_iter_values(lengths.map(i64::from));
    Ok(has_hole || is_clustered(&(Arc::new(gaps) as _))? || is_clustered(&(Arc::new(lengths) as _))?)
}

fn are_clustered(members: &BooleanBuffer) -> bool {
    let words = Vec::from_iter(members.bit_chunks().iter_padded().take(members.len().div_ceil(64)));
    let counts =
        words.chunks(SHORTEST_WINDOW / 64).map(|words| [words.iter().map(|it| it.count_ones()).sum()]);
    has_odd_window(counts.collect(), members.len())
}

/// `counts` has the members of each category in each of the shortest windows, of `len` keys in all.
fn has_odd_window<const CATEGORIES: usize>(mut counts: Vec<[u32; CATEGORIES]>, len: usize) -> bool {
    let total = |windows: &[[u32; CATEGORIES]]| {
        windows.iter().fold([0; CATEGORIES], |sums, counts| std::array::from_fn(|at| sums[at] + counts[at]))
    };
    let shares = total(&counts).map(|count| f64::from(count) / len as f64);
    let mut window = SHORTEST_WINDOW;
    while let [whole @ .., last] = &counts[..]
        && !whole.is_empty()
    {
        let are_likely = |windows: &[[u32; CATEGORIES]], keys: usize| {
            let likely = shares.map(|share| likely_counts(share, keys as f64));
            let is_likely = |(count, (least, most)): (&u32, &(u32, u32))| least <= count && count <= most;
            windows.iter().all(|counts| counts.iter().zip(&likely).all(is_likely))
        };
        if !(are_likely(whole, window) && are_likely(&[*last], len - whole.len() * window)) {
            return true;
        }
        counts = counts.chunks(WINDOW_GROWTH).map(total).collect();
        window *= WINDOW_GROWTH;
    }
    false
}

/// The fewest and the most that so many random keys have of a category with this share.
fn likely_counts(share: f64, keys: f64) -> (u32, u32) {
    let (mean, third) = (keys * share, SURPRISE / 3.0);
    let furthest = third + (third * third + 2.0 * SURPRISE * mean * (1.0 - share)).sqrt();
    ((mean - furthest) as u32, (mean + furthest).ceil() as u32)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_worked_example() {
        assert_eq!(super::likely_counts(0.1, 256.0), (0, 75));
    }
}
