//! The values of one group, from which those of given ranks are selected.
//!
//! Values are appended to a list, which is the cheapest way to keep those that seldom repeat. Once a sample shows that they
//! repeat often, as prices do, they are counted in a hash table, so that a billion of them fit in megabytes.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use ballpark_error::Result;
use bytemuck::{Pod, bytes_of, cast_slice, pod_read_unaligned};
use hashbrown::{DefaultHashBuilder, HashMap};
use itertools::Itertools;

/// A list is sampled at this length, and again each time that it has doubled.
const FIRST_SAMPLED_LENGTH: usize = 1 << 12;
/// The sample has every copy of one in so many distinct values.
const SAMPLE_DIVISOR: u64 = 64;
/// A counted value takes about as much memory as this many listed ones, and more time.
const REPEATS_WORTH_COUNTING: usize = 4;
/// A cancellation is noticed after at most so many values have been ordered.
const VALUES_IN_A_STEP: usize = 1 << 20;

/// An integer that sorts as the value that it stands for.
pub trait Key: Pod + Ord + Hash + Default + Send + Sync + std::fmt::Debug + Into<i128> {
    fn narrowed(wide: i128) -> Self;
}

impl Key for i64 {
    fn narrowed(wide: i128) -> Self {
        wide as Self
    }
}

impl Key for i128 {
    fn narrowed(wide: i128) -> Self {
        wide
    }
}

#[derive(Debug, Default)]
pub struct Multiset<K> {
    pub listed: Vec<K>,
    /// A value may be in the list as well.
    pub counted: HashMap<K, u64>,
}

impl<K: Key> Multiset<K> {
    #[inline]
    pub fn insert(&mut self, value: K) {
        if let Some(count) = self.counted.get_mut(&value) {
            return *count += 1;
        }
        self.listed.push(value);
        if self.listed.len() >= FIRST_SAMPLED_LENGTH
            && self.listed.len().is_power_of_two()
            && self.repeats_often()
        {
            self.count_listed();
        }
    }

    /// Each value with a count. One may come several times.
    pub fn into_counts(self) -> impl Iterator<Item = (K, u64)> {
        self.listed.into_iter().map(|value| (value, 1)).chain(self.counted)
    }

    #[cold]
    fn repeats_often(&self) -> bool {
        // Arithmetic progressions are common, and the low bits of a quick hash would keep their pattern.
        let is_sampled = |value: &&K| self.counted.hasher().hash_one(value) < u64::MAX / SAMPLE_DIVISOR;
        let distinct = self.listed.iter().filter(is_sampled).copied().sorted_unstable().dedup().count();
        distinct * SAMPLE_DIVISOR as usize * REPEATS_WORTH_COUNTING < self.listed.len()
    }

    fn count_listed(&mut self) {
        for value in std::mem::take(&mut self.listed) {
            *self.counted.entry(value).or_default() += 1;
        }
    }

    /// Appends the length of the list, the list, and then each counted value with its count.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(bytes_of(&(self.listed.len() as u64)));
        bytes.extend_from_slice(cast_slice(&self.listed));
        for (value, count) in &self.counted {
            bytes.extend_from_slice(bytes_of(value));
            bytes.extend_from_slice(bytes_of(count));
        }
    }

    pub fn merge(&mut self, encoded: &[u8]) {
        let (length, rest) = encoded.split_at(size_of::<u64>());
        let (listed, counted) = rest.split_at(pod_read_unaligned::<u64>(length) as usize * size_of::<K>());
        for entry in counted.chunks(size_of::<K>() + size_of::<u64>()) {
            let (value, count) = entry.split_at(size_of::<K>());
            *self.counted.entry(pod_read_unaligned(value)).or_default() += pod_read_unaligned::<u64>(count);
        }
        listed.chunks(size_of::<K>()).for_each(|value| self.insert(pod_read_unaligned(value)));
    }

    pub fn allocated_bytes(&self) -> usize {
        self.listed.capacity() * size_of::<K>() + self.counted.allocation_size()
    }

    pub fn rows(&self) -> u64 {
        self.listed.len() as u64 + self.counted.values().sum::<u64>()
    }

    pub fn without_repeats(&self) -> Result<Self> {
        let mut listed = self.listed.iter().chain(self.counted.keys()).copied().collect_vec();
        sort(&mut listed)?;
        listed.dedup();
        Ok(Self { listed, ..Self::default() })
    }

    /// The values at these ranks, which count from zero, ascend strictly, and are less than [`Self::rows`].
    pub fn select(&mut self, ranks: &[u64]) -> Result<Vec<K>> {
        if self.counted.is_empty() {
            partition_at(&mut self.listed, 0, ranks)?;
            return Ok(ranks.iter().map(|&rank| self.listed[rank as usize]).collect());
        }
        sort(&mut self.listed)?;
        let counted =
            self.counted.iter().map(|(&value, &count)| (value, count)).sorted_unstable_by_key(|it| it.0);
        let (mut selected, mut rows) = (Vec::new(), 0);
        for (value, count) in counted.merge(self.listed.iter().map(|&value| (value, 1))) {
            rows += count;
            while ranks.get(selected.len()).is_some_and(|&rank| rank < rows) {
                selected.push(value);
            }
        }
        Ok(selected)
    }
}

/// Puts the value of each rank where a sort would, in linear time. `values` begin at the rank `first`.
fn partition_at<K: Key>(values: &mut [K], first: u64, ranks: &[u64]) -> Result<()> {
    let (_, [middle, ..]) = ranks.split_at(ranks.len() / 2) else { return Ok(()) };
    let placed = if values.len() > VALUES_IN_A_STEP {
        split(values)?
    } else {
        let at = (middle - first) as usize;
        values.select_nth_unstable(at);
        at..at + 1
    };
    let [lower, not_higher] =
        [placed.start, placed.end].map(|end| ranks.partition_point(|&rank| rank < first + end as u64));
    partition_at(&mut values[..placed.start], first, &ranks[..lower])?;
    partition_at(&mut values[placed.end..], first + placed.end as u64, &ranks[not_higher..])
}

fn sort<K: Key>(values: &mut [K]) -> Result<()> {
    if values.len() <= VALUES_IN_A_STEP {
        values.sort_unstable();
        return Ok(());
    }
    let placed = split(values)?;
    sort(&mut values[..placed.start])?;
    sort(&mut values[placed.end..])
}

/// Puts every copy of some middling value where a sort would, and returns that place. Unlike the library's, it can be stopped.
fn split<K: Key>(values: &mut [K]) -> Result<Range<usize>> {
    let hasher = DefaultHashBuilder::default();
    let mut sample: [K; 63] = std::array::from_fn(|nth| values[hasher.hash_one(nth) as usize % values.len()]);
    let pivot = *sample.select_nth_unstable(31).1;
    let less = move_to_front(values, |value| value < pivot)?;
    Ok(less..less + move_to_front(&mut values[less..], |value| value == pivot)?)
}

/// Returns how many pass the test.
fn move_to_front<K: Key>(values: &mut [K], test: impl Fn(K) -> bool) -> Result<usize> {
    let mut moved = 0;
    for first in (0..values.len()).step_by(VALUES_IN_A_STEP) {
        ballpark_memory::carry_on()?;
        for at in first..values.len().min(first + VALUES_IN_A_STEP) {
            let passes = test(values[at]);
            values.swap(at, moved);
            moved += usize::from(passes);
        }
    }
    Ok(moved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_several_steps_is_selected_from_and_sorted() {
        for modulus in [1, 3, 1_000_003] {
            let listed = Vec::from_iter((0..2_500_000_i64).map(|at| at * 7919 % modulus));
            let (mut sorted, ranks) = (listed.clone(), [0, 624_999, 625_000, 1_250_000, 2_499_999]);
            sort(&mut sorted).unwrap();
            assert!(sorted.is_sorted() && sorted.iter().sum::<i64>() == listed.iter().sum::<i64>());
            let selected = Multiset { listed, ..Multiset::default() }.select(&ranks).unwrap();
            assert_eq!(selected, ranks.map(|rank| sorted[rank as usize]));
        }
    }
}
