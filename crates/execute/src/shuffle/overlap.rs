//! A sample of one side's keys, from which the coordinator learns whether a filter would pay before it has
//! one made.
//!
//! It holds the keys with the least fingerprints. Both sides sample the same fingerprints, so a key of one
//! sample that is missing from the other has no partner at all.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const SAMPLED_KEYS: usize = 512;
/// A share of fewer keys than this is chance.
const LEAST_KEYS: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySample {
    /// Every fingerprint below this is counted.
    limit: u32,
    rows: BTreeMap<u32, u64>,
}

impl Default for KeySample {
    fn default() -> Self {
        Self { limit: u32::MAX, rows: BTreeMap::new() }
    }
}

impl KeySample {
    #[inline]
    pub(super) fn add(&mut self, fingerprint: u32, rows: u64) {
        if fingerprint < self.limit {
            *self.rows.entry(fingerprint).or_default() += rows;
            if self.rows.len() > SAMPLED_KEYS {
                self.limit = self.rows.pop_last().map_or(0, |(last, _)| last);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.limit = self.limit.min(other.limit);
        self.rows.split_off(&self.limit);
        other.rows.into_iter().for_each(|(fingerprint, rows)| self.add(fingerprint, rows));
    }

    /// About how many distinct keys the side has.
    pub fn keys(&self) -> f64 {
        self.rows.len() as f64 * f64::from(u32::MAX) / f64::from(self.limit.max(1))
    }

    /// About what share of this side's rows have a partner on the other. Where too few of them were sampled
    /// to tell, all of them.
    pub fn share_with_partners(&self, other: &Self) -> f64 {
        let comparable = || self.rows.range(..other.limit);
        if comparable().count() < LEAST_KEYS {
            return 1.0;
        }
        let matched = comparable().filter(|(fingerprint, _)| other.rows.contains_key(fingerprint));
        matched.map(|(_, &rows)| rows as f64).sum::<f64>()
            / comparable().map(|(_, &rows)| rows as f64).sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(keys: std::ops::Range<u32>) -> KeySample {
        let mut halves = [KeySample::default(), KeySample::default()];
        keys.for_each(|key| {
            halves[key as usize % 2].add(xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as u32, 1)
        });
        let [mut whole, half] = halves;
        whole.merge(half);
        whole
    }

    #[test]
    fn two_samples_tell_how_far_their_sides_overlap() {
        let (large, small) = (sample(0..100_000), sample(90_000..110_000));
        assert!((85_000.0..115_000.0).contains(&large.keys()), "{}", large.keys());
        assert!((0.06..0.14).contains(&large.share_with_partners(&small)));
        assert!((0.35..0.65).contains(&small.share_with_partners(&large)));
        assert_eq!(large.share_with_partners(&sample(0..0)), 0.0);
    }
}
