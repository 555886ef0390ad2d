//! What an owner tells senders about the keys that it holds, so that rows with no partner stay at home.
//!
//! There is one summary for each range, sized from the keys in it, so it is as sharp at a billion keys as at
//! a thousand. It is made only once the right side is whole, so it never holds back a row that would match.

use fastbloom::BloomFilter;
use serde::{Deserialize, Serialize};

/// Up to here a list of the hashes is no larger than the smallest parcels, and passes nothing false.
const LISTED_KEYS: usize = 512;
const FALSE_POSITIVES: f64 = 0.01;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeySummary {
    Listed(Vec<u64>),
    Bloom(BloomFilter),
}

impl KeySummary {
    /// About what a summary takes for each key.
    pub const BYTES_PER_KEY: f64 = 1.2;
    /// A range is meant to have no more right rows than this: their index must fit an owner's memory.
    pub const MOST_KEYS: u64 = 2 << 20;

    pub fn of(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        if hashes.len() <= LISTED_KEYS {
            return Self::Listed(hashes);
        }
        let mut filter = BloomFilter::with_false_pos(FALSE_POSITIVES).seed(&0).expected_items(hashes.len());
        for hash in hashes {
            filter.insert_hash(remix(hash));
        }
        Self::Bloom(filter)
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        match self {
            Self::Listed(hashes) => hashes.binary_search(&hash).is_ok(),
            Self::Bloom(filter) => filter.contains_hash(remix(hash)),
        }
    }
}

/// The keys of one range share their top bits, which the filter would use to choose a word.
fn remix(hash: u64) -> u64 {
    hash.rotate_left(32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn no_key_is_lost_and_few_strangers_pass_at_any_size() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut in_one_range =
            |keys: usize| (0..keys).map(|_| random.random::<u64>() >> 10).collect::<Vec<_>>();
        for keys in [0, 500, 1000, 100_000, 4_000_000] {
            let held = in_one_range(keys);
            let sent = postcard::to_stdvec(&KeySummary::of(held.clone())).unwrap();
            let summary: KeySummary = postcard::from_bytes(&sent).unwrap();
            assert!(held.iter().all(|&hash| summary.may_hold(hash)));
            let strangers = in_one_range(100_000).into_iter().filter(|&hash| summary.may_hold(hash)).count();
            assert!(strangers < 2000, "{strangers} in 100,000 pass a summary of {keys}");
        }
    }
}
