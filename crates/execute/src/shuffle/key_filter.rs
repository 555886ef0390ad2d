//! What an owner tells senders about the keys that it has, so that rows with no partner stay at home.
//!
//! There is one filter for each range, sized from the keys in it, so it is as sharp at a billion keys as at
//! a thousand. It holds *fingerprints*: the 32 bits of a key's hash that play no part in choosing its range.

use bytes::Bytes;
use fastbloom::BloomFilter;
use serde::{Deserialize, Serialize};

/// Up to here a list is no larger than the smallest blocks, and passes next to nothing false.
const LISTED_KEYS: usize = 512;
const BITS_PER_KEY: f64 = 9.6;
const HASHES: u32 = 6;

pub(crate) fn fingerprint(hash: u64) -> u32 {
    hash as u32
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyFilter {
    Listed(Vec<u32>),
    Bloom(Bloom),
}

impl KeyFilter {
    pub const BYTES_PER_KEY: f64 = BITS_PER_KEY / 8.0;
    /// The share of rows without a partner that pass all the same.
    pub const FALSE_POSITIVES: f64 = 0.01;

    pub fn of(mut fingerprints: Vec<u32>) -> Self {
        fingerprints.sort_unstable();
        fingerprints.dedup();
        if fingerprints.len() <= LISTED_KEYS {
            return Self::Listed(fingerprints);
        }
        let mut bloom = Bloom::of(vec![0; (BITS_PER_KEY * fingerprints.len() as f64 / 64.0).ceil() as usize]);
        for fingerprint in fingerprints {
            bloom.0.insert_hash(spread(fingerprint));
        }
        Self::Bloom(bloom)
    }

    #[inline]
    pub fn may_hold(&self, fingerprint: u32) -> bool {
        match self {
            Self::Listed(fingerprints) => fingerprints.binary_search(&fingerprint).is_ok(),
            Self::Bloom(bloom) => bloom.0.contains_hash(spread(fingerprint)),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Listed(fingerprints) => size_of_val(&**fingerprints),
            Self::Bloom(bloom) => bloom.0.num_bits() / 8,
        }
    }
}

/// It travels as its bytes. Word by word it would be a sixth larger, and slow.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Bloom(BloomFilter);

impl Bloom {
    fn of(words: Vec<u64>) -> Self {
        let words = if words.is_empty() { vec![u64::MAX] } else { words };
        Self(BloomFilter::from_vec(words).seed(&0).hashes(HASHES))
    }
}

impl From<Bytes> for Bloom {
    fn from(bytes: Bytes) -> Self {
        Self::of(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }
}

impl From<Bloom> for Bytes {
    fn from(bloom: Bloom) -> Self {
        bloom.0.iter().flat_map(u64::to_le_bytes).collect()
    }
}

/// The filter wants 64 good bits.
fn spread(fingerprint: u32) -> u64 {
    let product = u64::from(fingerprint).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn no_key_is_lost_and_few_strangers_pass_at_any_size() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut in_one_range = |keys: usize| (0..keys).map(|_| random.random()).collect::<Vec<u32>>();
        for keys in [0, 500, 1000, 100_000, 4_000_000] {
            let held = in_one_range(keys);
            let sent = postcard::to_stdvec(&KeyFilter::of(held.clone())).unwrap();
            let filter: KeyFilter = postcard::from_bytes(&sent).unwrap();
            assert!(held.iter().all(|&key| filter.may_hold(key)));
            let strangers = in_one_range(100_000).into_iter().filter(|&key| filter.may_hold(key)).count();
            assert!(strangers < 2000, "{strangers} in 100,000 pass a filter of {keys}");
        }
    }
}
