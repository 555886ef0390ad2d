//! Which owner each row of a shuffled join goes to.
//!
//! A row goes to the range of its key's hash, unless the key is hot. Then the side with more of its rows is
//! spread over all ranges and the other is copied to all, so that each pair still meets exactly once and no
//! owner is flooded. Which keys count as hot affects only the balance, never the answer.

use ballpark_plan::{JoinKind, Side};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

/// A survey keeps the counts of about this many keys, the commonest.
const SURVEYED_KEYS: usize = 1024;
/// A key is hot if it would be more than this share of a fair range on its own.
const HOT_SHARE: f64 = 0.1;
/// Fewer sightings than this are chance.
const LEAST_SIGHTINGS: u64 = 64;

/// The commonest keys in a sample of one side, by Misra and Gries: no count is too high, and none too low by
/// more than a thousandth of the rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    rows: u64,
    counts: std::collections::HashMap<u64, u64>,
}

impl Survey {
    pub(super) fn add(&mut self, hashes: &[Option<u64>]) {
        let mut counts = HashMap::<u64, u64>::new();
        hashes.iter().flatten().for_each(|&hash| *counts.entry(hash).or_default() += 1);
        self.absorb(hashes.len() as u64, counts);
    }

    pub fn merge(&mut self, other: Self) {
        self.absorb(other.rows, other.counts.into_iter().collect());
    }

    fn absorb(&mut self, rows: u64, mut counts: HashMap<u64, u64>) {
        self.counts.drain().for_each(|(hash, count)| *counts.entry(hash).or_default() += count);
        let mut sizes: Vec<u64> = counts.values().copied().collect();
        let excess = sizes.len().checked_sub(SURVEYED_KEYS + 1);
        let floor = excess.map_or(0, |rank| *sizes.select_nth_unstable(rank).1);
        self.counts =
            counts.into_iter().filter(|&(_, n)| n > floor).map(|(hash, n)| (hash, n - floor)).collect();
        self.rows += rows;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routing {
    ranges: u32,
    /// Sorted by hash. The side is the one that is spread.
    hot: Vec<(u64, Side)>,
}

impl Routing {
    /// `surveys` are of the left and the right side, each with the share of its side that it saw.
    pub fn new(ranges: u32, kind: JoinKind, surveys: [(&Survey, f64); 2]) -> Self {
        let all_rows: f64 = surveys.iter().map(|(survey, share)| survey.rows as f64 / share).sum();
        let mut hot = Vec::new();
        for (survey, _) in surveys {
            for (&hash, _) in survey.counts.iter().filter(|&(_, &count)| count >= LEAST_SIGHTINGS) {
                let [left, right] =
                    surveys.map(|(of, share)| of.counts.get(&hash).map_or(0.0, |&n| n as f64 / share));
                // Whether a left row has no partner can only be decided where all its partners are.
                let side = if left >= right {
                    Some(Side::Left)
                } else {
                    (kind == JoinKind::Inner).then_some(Side::Right)
                };
                hot.extend(
                    side.filter(|_| left.max(right) > HOT_SHARE * all_rows / f64::from(ranges))
                        .map(|side| (hash, side)),
                );
            }
        }
        hot.sort_unstable_by_key(|&(hash, _)| hash);
        hot.dedup();
        Self { ranges, hot }
    }

    pub fn ranges(&self) -> usize {
        self.ranges as usize
    }

    pub fn hot_keys(&self) -> usize {
        self.hot.len()
    }

    /// For each range, the rows that go to it. A key with a NULL has no hash, and no partner.
    pub(super) fn route(
        &self,
        side: Side,
        hashes: &[Option<u64>],
        marks: &[u32],
        keeps_unmatched: bool,
    ) -> Vec<Vec<u32>> {
        let mut ranges = vec![Vec::with_capacity(hashes.len() / self.ranges() + 16); self.ranges()];
        let range_of = |bits: u32| ((u64::from(bits) * u64::from(self.ranges)) >> 32) as usize;
        for (row, (hash, mark)) in (0..).zip(hashes.iter().zip(marks)) {
            let anywhere = range_of(mark.wrapping_mul(0x9e37_79b9));
            let Some(hash) = hash else {
                ranges[anywhere].extend(keeps_unmatched.then_some(row));
                continue;
            };
            match self.hot.binary_search_by_key(hash, |&(hash, _)| hash).map(|at| self.hot[at].1) {
                Err(_) => ranges[range_of((hash >> 32) as u32)].push(row),
                Ok(spread) if spread == side => ranges[anywhere].push(row),
                Ok(_) => ranges.iter_mut().for_each(|range| range.push(row)),
            }
        }
        ranges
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
            hashes.chunks(1500).for_each(|chunk| survey.add(chunk));
            survey
        });
        let routing = Routing::new(8, JoinKind::Inner, [(&surveys[0], 1.0), (&surveys[1], 1.0)]);
        let marks: Vec<u32> = (0..20_000).collect();
        let (lefts, rights) = (
            routing.route(Side::Left, &left, &marks, false),
            routing.route(Side::Right, &right, &marks, false),
        );
        assert!(rights.iter().all(|range| range.len() < 20_000 / 8 * 3 / 2));

        let partners = |key, rows: &[u32]| rows.iter().filter(|&&row| right[row as usize] == key).count();
        let met: usize = lefts
            .iter()
            .zip(&rights)
            .flat_map(|(l, r)| l.iter().map(|&row| partners(left[row as usize], r)))
            .sum();
        assert_eq!(met, left.iter().map(|&key| partners(key, &marks)).sum::<usize>());
    }
}
