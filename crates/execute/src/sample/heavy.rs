//! Keys of a lookup that outweigh the usual key.
//!
//! A tariff with a fee of millions, or a lane with ten million quotes, makes an outlier of every row that joins it. No
//! load can list those rows, since it knows nothing of the join. But the keys are known, from the lookup's index and
//! from its table's outlier indexes, and so the rows can be [searched for](super::sizes).

use std::sync::Arc;

use ballpark_error::Result;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::stretch::mix;
use crate::Counts;
use crate::sieve::Sieve;

/// A key is usual unless it is among this share of the largest.
const KEYS_PER_HEAVY: usize = 512;
/// No search is worth less than making a bound so many times smaller.
const WORTH_SEARCHING: f32 = 3.0;

/// A key's weight is the sum of its rows' sizes.
#[derive(Debug)]
pub struct HeavyKeys {
    /// What a key weighs at most, but for its excess.
    pub usual: f32,
    /// A key weighs what the first of them that has it says.
    lists: Vec<Arc<List>>,
    /// Equal only for equal sets.
    pub digest: u128,
}

#[derive(Debug)]
struct List {
    /// By the key's hash.
    excess: HashMap<u64, f32>,
    sieve: Sieve,
}

/// The keys of some of a table's rows of more than ordinary size, as they travel.
#[derive(Default, Serialize, Deserialize)]
pub struct OutlierKeys {
    /// The hash of each row's key, and the row's size less one.
    pub excess: Vec<(u64, f32)>,
    /// What the searches for those rows have found out about other inputs.
    pub counts: Vec<Counts>,
}

impl HeavyKeys {
    /// A key may come many times.
    pub fn new(usual: f32, excesses: impl IntoIterator<Item = (u64, f32)>) -> Self {
        // Sums of small whole numbers are the same in any order, so every worker has the same.
        let mut sums = HashMap::<u64, f64>::new();
        excesses.into_iter().for_each(|(hash, more)| *sums.entry(hash).or_default() += f64::from(more));
        let excess: HashMap<u64, f32> = sums.into_iter().map(|(hash, sum)| (hash, sum as f32)).collect();
        let each = excess
            .iter()
            .map(|(&hash, more)| u128::from(hash) << 64 | u128::from(mix(hash ^ u64::from(more.to_bits()))));
        let digest = each.fold(usual.to_bits().into(), u128::wrapping_add);
        let sieve = Sieve::of(excess.keys().map(|&hash| hash as i64), excess.len());
        let list = (!excess.is_empty()).then(|| List { excess, sieve }.into());
        Self { usual, digest, lists: Vec::from_iter(list) }
    }

    /// With some keys that weigh more than it says. If there are none, it keeps its digest.
    pub fn raised_by(&self, raised: &Self) -> Self {
        let more = if raised.is_empty() { 0 } else { raised.digest.rotate_left(1) };
        let lists = [&raised.lists[..], &self.lists[..]].concat();
        Self { usual: self.usual, digest: self.digest.wrapping_add(more), lists }
    }

    /// By the rows of each key. `hashes` gives those of the keys at some indexes.
    pub fn by_rows(rows: &[f32], hashes: impl FnOnce(&[u32]) -> Result<Vec<Option<u64>>>) -> Result<Self> {
        let (most, heavy) = (rows.iter().copied().fold(1.0, f32::max), rows.len().div_ceil(KEYS_PER_HEAVY));
        let nth = |n| *rows.to_vec().select_nth_unstable_by(n, f32::total_cmp).1;
        let usual = rows.len().checked_sub(heavy + 1).map_or(most, nth).max(1.0);
        if most < WORTH_SEARCHING * usual {
            return Ok(Self::new(most, []));
        }
        let heavy: Vec<u32> = (0..rows.len() as u32).filter(|&key| rows[key as usize] > usual).collect();
        let excesses = hashes(&heavy)?.into_iter().zip(&heavy);
        Ok(Self::new(usual, excesses.filter_map(|(hash, &key)| Some((hash?, rows[key as usize] - usual)))))
    }

    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// A key that has been raised comes twice.
    fn each(&self) -> impl Iterator<Item = (u64, f32)> {
        self.lists.iter().flat_map(|list| &list.excess).map(|(&hash, &excess)| (hash, excess))
    }

    /// What the heaviest key weighs.
    pub fn most(&self) -> f32 {
        self.usual + self.each().map(|(_, excess)| excess).fold(0.0, f32::max)
    }

    /// The excesses of no more than `most` keys, after the greatest excess of any other.
    pub fn heaviest(&self, most: usize) -> (f32, Vec<(u64, f32)>) {
        let mut listed: Vec<_> = self.each().collect();
        let unlisted = match listed.len() > most {
            true => listed.select_nth_unstable_by(most, |a, b| b.1.total_cmp(&a.1)).1.1,
            false => 0.0,
        };
        listed.retain(|&(_, excess)| excess > unlisted);
        (unlisted, listed)
    }

    #[inline]
    pub fn excess_of(&self, hash: u64) -> Option<f32> {
        let sifted = self.lists.iter().filter(|list| list.sieve.may_hold(hash as i64));
        sifted.filter_map(|list| list.excess.get(&hash).copied()).next()
    }

    pub fn bytes(&self) -> usize {
        self.lists.iter().map(|list| 32 * list.excess.len()).sum()
    }
}
