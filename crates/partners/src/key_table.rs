//! An immutable hash table from keys of any type to their places in a list.
//!
//! It is for millions of keys, where a search is two or three cache misses. So it is filled by many threads at once, and
//! is searched a step at a time for many keys, so that their misses overlap.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, UInt32Array, make_comparator};
use arrow::compute::kernels::cmp::neq;
use arrow::compute::{SortOptions, take};
use ballpark_error::Result;
use ballpark_execute::{ABSENT, key_hashes};
use itertools::Itertools;

use crate::hardware::{Zeroed, ask_for};
use crate::parallel;

const BUCKETS_PER_KEY: usize = 2;
/// Buckets are asked for so many keys before they are looked at.
const ASKED_AHEAD: usize = 64;
const FILLED_AT_A_TIME: usize = 16 << 10;

pub struct KeyTable {
    pub keys: Vec<ArrayRef>,
    /// Open addressing. A bucket has the low half of its key's hash, and below that one more than the key's place.
    buckets: Zeroed,
}

impl KeyTable {
    /// No key may have a NULL in it. One that repeats is found at its first place. Also returns the later places.
    pub fn new(keys: Vec<ArrayRef>) -> Result<(Self, Vec<u32>)> {
        let len = keys[0].len();
        ballpark_memory::afford(BUCKETS_PER_KEY * len * size_of::<u64>())?;
        let table = Self { keys, buckets: Zeroed::new(BUCKETS_PER_KEY * len + 1)? };
        let firsts = (0..len).step_by(FILLED_AT_A_TIME).collect_vec();
        let repeats =
            parallel::map(&firsts, len, |&first| table.fill(first, FILLED_AT_A_TIME.min(len - first)))?;
        Ok((table, repeats.concat()))
    }

    pub fn len(&self) -> usize {
        self.keys[0].len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(self.buckets.words())
            + self.keys.iter().map(|key| key.get_buffer_memory_size()).sum::<usize>()
    }

    /// Each row's place, or [`ABSENT`]. A key with a NULL in it has none.
    pub fn find(&self, sought: &[ArrayRef]) -> Result<Vec<u32>> {
        let (hashes, buckets) = (key_hashes(sought, sought[0].len())?, self.buckets.words());
        let candidates = |hash: u64| {
            let held = probe(buckets, hash).map(|bucket| bucket.load(Relaxed)).take_while(|&held| held != 0);
            held.filter(move |&held| has_hash(held, hash)).map(place_in)
        };
        let first = |hash: Option<u64>| hash.and_then(|hash| candidates(hash).next()).unwrap_or(ABSENT);
        let mut places = asking_ahead(buckets, &hashes).map(first).collect_vec();

        // Another key seldom has the same half of a hash, so the first candidates are all compared at once.
        let taken = UInt32Array::from_iter(places.iter().map(|&place| (place != ABSENT).then_some(place)));
        for (own, key) in self.keys.iter().zip(sought) {
            let differs = neq(&take(own, &taken, None)?, key)?;
            if differs.true_count() > 0 {
                let is_same = self.comparer(sought)?;
                for row in differs.iter().positions(|differs| differs == Some(true)) {
                    let mut others = hashes[row].into_iter().flat_map(candidates);
                    places[row] = others.find(|&place| is_same(place, row)).unwrap_or(ABSENT);
                }
            }
        }
        Ok(places)
    }

    /// Enters so many keys from the first on, and returns the places that turned out to be repeats.
    fn fill(&self, first: usize, len: usize) -> Result<Vec<u32>> {
        let hashes = key_hashes(&self.keys.iter().map(|key| key.slice(first, len)).collect_vec(), len)?;
        let (buckets, is_same, mut repeats) = (self.buckets.words(), self.comparer(&self.keys)?, Vec::new());
        for (place, hash) in (first..).zip(asking_ahead(buckets, &hashes)) {
            let hash = hash.expect("no key has a NULL in it");
            let entry = hash << 32 | (place as u64 + 1);
            for bucket in probe(buckets, hash) {
                let held = match bucket.load(Relaxed) {
                    0 => bucket.compare_exchange(0, entry, Relaxed, Relaxed).err(),
                    held => Some(held),
                };
                let Some(held) = held else { break };
                if has_hash(held, hash) && is_same(place_in(held), place) {
                    let other = if held < entry { held } else { bucket.fetch_min(entry, Relaxed) };
                    repeats.push(place_in(other.max(entry)));
                    break;
                }
            }
        }
        Ok(repeats)
    }

    /// Whether the key at a place is that of a row of these columns.
    fn comparer(&self, others: &[ArrayRef]) -> Result<impl Fn(u32, usize) -> bool + use<>> {
        let each = self
            .keys
            .iter()
            .zip(others)
            .map(|(own, other)| make_comparator(own, other, SortOptions::default()));
        let each: Vec<_> = each.try_collect()?;
        Ok(move |place, row| each.iter().all(|compare| compare(place as usize, row).is_eq()))
    }
}

/// The buckets in which a key may lie, in order. Some bucket is always free.
#[inline(always)]
fn probe(buckets: &[AtomicU64], hash: u64) -> impl Iterator<Item = &AtomicU64> {
    let (before, from) = buckets.split_at(home(buckets, hash));
    from.iter().chain(before)
}

#[inline(always)]
fn home(buckets: &[AtomicU64], hash: u64) -> usize {
    ((u128::from(hash) * buckets.len() as u128) >> 64) as usize
}

#[inline(always)]
fn asking_ahead(buckets: &[AtomicU64], hashes: &[Option<u64>]) -> impl Iterator<Item = Option<u64>> {
    hashes.iter().enumerate().map(move |(row, &hash)| {
        if let Some(&Some(later)) = hashes.get(row + ASKED_AHEAD) {
            ask_for(&buckets[home(buckets, later)]);
        }
        hash
    })
}

fn has_hash(held: u64, hash: u64) -> bool {
    held >> 32 == hash & u64::from(u32::MAX)
}

fn place_in(held: u64) -> u32 {
    held as u32 - 1
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    fn column(keys: impl IntoIterator<Item = i64>) -> Vec<ArrayRef> {
        vec![Arc::new(Int64Array::from_iter_values(keys))]
    }

    #[test]
    fn threads_agree_on_the_first_place_of_a_key_that_repeats() {
        let (table, mut repeats) =
            KeyTable::new(column((0..1_200_000).map(|place| place % 500_000 * 77))).unwrap();
        repeats.sort_unstable();
        assert!(repeats.into_iter().eq(500_000..1_200_000));
        let places = table.find(&column((0..500_001).map(|key| key * 77))).unwrap();
        assert!(places.into_iter().eq((0..500_000).chain([ABSENT])));
    }

    #[test]
    fn keys_with_the_same_half_of_a_hash_are_told_apart() {
        // In a table of one key, and in one of two, these begin at the same bucket too.
        let (mut seen, hashes) = (HashMap::new(), key_hashes(&column(0..2_000_000), 2_000_000).unwrap());
        let alike = |(key, hash): (i64, u64)| Some([seen.insert(hash as u32, key)?, key]);
        let [a, b] = (0..)
            .zip(hashes.into_iter().flatten())
            .filter(|(_, hash)| hash >> 61 == 0)
            .find_map(alike)
            .unwrap();
        assert_eq!(KeyTable::new(column([a])).unwrap().0.find(&column([b, a])).unwrap(), [ABSENT, 0]);
        let (both, repeats) = KeyTable::new(column([a, b])).unwrap();
        assert_eq!((both.find(&column([b, a])).unwrap(), repeats), (vec![1, 0], Vec::new()));
    }
}
