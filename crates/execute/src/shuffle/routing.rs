//! Which owner each row of a shuffled join goes to.
//!
//! A row goes to the range of its key's hash or [cell](super::cells), unless the key is hot. Then the side with more of its rows is
//! *spread* over all ranges. The other side's go to one more range, the *common* one, which every owner adds to
//! its own. So each pair still meets exactly once, and no owner is flooded. Which keys count as hot affects
//! only the balance, never the answer.

use ballpark_plan::Side;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::cells::Deal;

/// A range is meant to have no more right rows than this, so that its index is quick and fits in one portion.
const RANGE_ROWS: u64 = 192 << 10;
/// With more than this, too many keys would share a fingerprint.
const MOST_RANGE_ROWS: u64 = 16 << 20;
const MOST_RANGES: u64 = 1024;
/// A survey keeps the counts of about this many keys, the commonest.
const SURVEYED_KEYS: usize = 1024;
/// A key is hot if it would be more than this share of a fair range on its own.
const HOT_SHARE: f64 = 0.1;

/// The commonest keys of one side, from a sample, by Misra and Gries: no count is too high, and none too low
/// by more than a thousandth of the rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    rows: u64,
    counts: std::collections::HashMap<u64, u64>,
    /// The most rows that one sampled row stands for.
    grain: u64,
}

impl Survey {
    /// Fewer sightings than this are chance.
    const LEAST_SIGHTINGS: u64 = 32;

    /// Each row stands for its number of `times` as many.
    pub(super) fn add(&mut self, hashes: &[Option<u64>], times: &[u32]) {
        let (mut counts, times) = (HashMap::<u64, u64>::new(), times.iter().copied().map(u64::from));
        let keys = hashes.iter().zip(times.clone()).filter_map(|(hash, times)| Some(((*hash)?, times)));
        keys.for_each(|(hash, times)| *counts.entry(hash).or_default() += times);
        self.absorb(times.clone().sum(), counts, times.max().unwrap_or(0));
    }

    pub fn merge(&mut self, other: Self) {
        self.absorb(other.rows, other.counts.into_iter().collect(), other.grain);
    }

    fn absorb(&mut self, rows: u64, mut counts: HashMap<u64, u64>, grain: u64) {
        self.counts.drain().for_each(|(hash, count)| *counts.entry(hash).or_default() += count);
        let mut sizes: Vec<u64> = counts.values().copied().collect();
        let excess = sizes.len().checked_sub(SURVEYED_KEYS + 1);
        let floor = excess.map_or(0, |rank| *sizes.select_nth_unstable(rank).1);
        self.counts =
            counts.into_iter().filter(|&(_, n)| n > floor).map(|(hash, n)| (hash, n - floor)).collect();
        (self.rows, self.grain) = (self.rows + rows, self.grain.max(grain));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routing {
    ranges: u32,
    /// Sorted by hash. The side is the one that is spread.
    hot: Vec<(u64, Side)>,
}

impl Routing {
    /// How many ranges a right side of so many rows should have, where `cheap` ones cost next to nothing.
    pub fn ranges_for(right_rows: u64, cheap: u64) -> u64 {
        right_rows
            .div_ceil(RANGE_ROWS)
            .min(cheap)
            .max(right_rows.div_ceil(MOST_RANGE_ROWS))
            .clamp(1, MOST_RANGES)
    }

    /// `surveys` are of the left and the right side.
    pub fn new(ranges: u32, surveys: &[Survey; 2]) -> Self {
        let fair = surveys.iter().map(|survey| survey.rows as f64).sum::<f64>() / f64::from(ranges);
        let mut hot = Vec::new();
        for survey in surveys {
            let least = (Survey::LEAST_SIGHTINGS * survey.grain).max((HOT_SHARE * fair) as u64);
            for (&hash, _) in survey.counts.iter().filter(|&(_, &count)| count > least) {
                let [left, right] = surveys.each_ref().map(|of| of.counts.get(&hash));
                hot.push((hash, if left >= right { Side::Left } else { Side::Right }));
            }
        }
        hot.sort_unstable_by_key(|&(hash, _)| hash);
        hot.dedup();
        Self { ranges, hot }
    }

    /// Those that have owners. It is also the number of the common range.
    pub fn ranges(&self) -> u32 {
        self.ranges
    }

    pub fn hot_keys(&self) -> usize {
        self.hot.len()
    }

    /// Whether some rows of a side may be in the common range.
    pub fn has_common(&self, side: Side) -> bool {
        self.hot.iter().any(|&(_, spread)| spread != side)
    }

    /// For each range and then the common one, the rows that go to it. A key with a NULL has no hash, and no
    /// partner. `turn` is the range that the last spread row went to.
    pub(super) fn route(
        &self,
        side: Side,
        (hashes, are_of_cells): (&[Option<u64>], bool),
        keeps_unmatched: bool,
        turn: &mut u32,
    ) -> Vec<Vec<u32>> {
        let usual = hashes.len() / self.ranges as usize * 9 / 8;
        let mut ranges: Vec<_> = (0..=self.ranges).map(|_| Vec::with_capacity(usual)).collect();
        let deal = Deal::new(self.ranges);
        let range_of = |hash: u64| match are_of_cells {
            true => deal.range(hash),
            false => (((hash >> 32) * u64::from(self.ranges)) >> 32) as u32,
        };
        let mut anywhere = || {
            *turn = (*turn + 1) % self.ranges;
            *turn
        };
        for (row, hash) in (0..).zip(hashes) {
            let range = match hash.map(|hash| (hash, self.spread_side(hash))) {
                Some((hash, None)) => range_of(hash),
                Some((_, Some(spread))) if spread != side => self.ranges,
                None if !keeps_unmatched => continue,
                _ => anywhere(),
            };
            ranges[range as usize].push(row);
        }
        ranges
    }

    /// The rows that are dealt in turn, or that owners know by their place in the common range.
    pub(super) fn by_order(&self, hashes: &[Option<u64>], keeps_unmatched: bool) -> Vec<u32> {
        if self.hot.is_empty() && !keeps_unmatched {
            return Vec::new();
        }
        let is_so =
            |hash: &Option<u64>| hash.map_or(keeps_unmatched, |hash| self.spread_side(hash).is_some());
        (0..).zip(hashes).filter(|(_, hash)| is_so(hash)).map(|(row, _)| row).collect()
    }

    fn spread_side(&self, hash: u64) -> Option<Side> {
        self.hot.binary_search_by_key(&hash, |&(hash, _)| hash).ok().map(|at| self.hot[at].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_is_spread_and_each_pair_meets_once() {
        let key = |n: u64| Some(n.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let left: Vec<_> = (0..2000).map(key).collect();
        let right: Vec<_> = (0..20_000).map(|n| key(if n % 2 == 0 { 7 } else { n % 3000 })).collect();
        let surveys = [&left, &right].map(|hashes| {
            let mut survey = Survey::default();
            hashes.chunks(1500).for_each(|chunk| survey.add(chunk, &vec![1; chunk.len()]));
            survey
        });
        let routing = Routing::new(8, &surveys);
        let lefts = routing.route(Side::Left, (&left, false), false, &mut 0);
        let rights = routing.route(Side::Right, (&right, false), false, &mut 0);
        assert!(rights.iter().all(|range| range.len() < 20_000 / 8 * 3 / 2));

        let with_common = |ranges: &[Vec<u32>], at: usize| [&ranges[at][..], &ranges[8]].concat();
        let pairs = |lefts: Vec<u32>, rights: Vec<u32>| {
            let partners = |key| rights.iter().filter(|&&row| right[row as usize] == key).count();
            lefts.iter().map(|&row| partners(left[row as usize])).sum::<usize>()
        };
        let met: usize = (0..8).map(|at| pairs(with_common(&lefts, at), with_common(&rights, at))).sum();
        assert_eq!(met, pairs((0..2000).collect(), (0..20_000).collect()));
    }
}
