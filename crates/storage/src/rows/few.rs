//! A small set of integers that is tested against sixteen rows at once.
//!
//! It is a hash table with no collisions, of just the size that [vector registers can look up](crate::format::look_up).

use std::sync::OnceLock;

use arrow::array::{Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};

use crate::format::PAGE_VALUES;
use crate::mapped;

/// With 64 values, about one multiplier in 5,000 has no collision.
const MULTIPLIERS_TRIED: u32 = 30_000;

/// Fewer rows than this are tested sooner than a table is made.
const LEAST_ROWS_FOR_A_TABLE: usize = 64;

#[derive(Debug)]
pub struct FewIntegers {
    least: i64,
    /// From `least`, in ascending order.
    distances: Vec<u32>,
    /// It is made when first needed, since an index may find the rows with no test. `None` if no multiplier suits.
    table: OnceLock<Option<Box<Table>>>,
}

#[derive(Debug)]
struct Table {
    multiplier: u32,
    /// A free slot holds zero, which belongs in the first and so cannot match elsewhere.
    slots: [u32; PAGE_VALUES],
}

impl FewIntegers {
    /// `None` if there are none, or if they are too many or too far apart.
    pub fn new(values: &[i64]) -> Option<Self> {
        let least = values.iter().copied().min().filter(|_| values.len() <= PAGE_VALUES / 4)?;
        let distance = |value: &i64| u32::try_from(value.abs_diff(least)).ok().filter(|&it| it < u32::MAX);
        let mut distances: Vec<u32> = values.iter().map(distance).collect::<Option<_>>()?;
        distances.sort_unstable();
        distances.dedup();
        Some(Self { least, distances, table: OnceLock::new() })
    }

    pub(super) fn values(&self) -> impl Iterator<Item = i64> + Clone {
        self.distances.iter().map(|&distance| self.least + i64::from(distance))
    }

    #[inline]
    pub fn contains(&self, value: i64) -> bool {
        self.has(self.table(), self.distance()(value))
    }

    #[inline]
    fn table(&self) -> Option<&Table> {
        self.table.get_or_init(|| Table::new(&self.distances).map(Box::new)).as_deref()
    }

    /// For each code, whether it is in the set, or else whether it is not. NULL is in no set.
    pub fn each(&self, codes: &UInt32Array, is_negated: bool) -> BooleanBuffer {
        let distance = self.distance();
        self.found(&mapped(codes.values(), move |code| distance(code.into())), codes.nulls(), is_negated)
    }

    /// The same for distances.
    pub(super) fn found(
        &self,
        distances: &[u32],
        nulls: Option<&NullBuffer>,
        is_negated: bool,
    ) -> BooleanBuffer {
        let found = BooleanBuffer::new(self.test(distances).into(), 0, distances.len());
        let found = nulls.map_or(found.clone(), |nulls| &found & nulls.inner());
        if is_negated { !&found } else { found }
    }

    /// What stands for a value in [`Self::test`].
    pub(super) fn distance(&self) -> impl Fn(i64) -> u32 + Copy + use<> {
        let least = self.least;
        move |value| if value < least { u32::MAX } else { value.abs_diff(least).min(u32::MAX.into()) as u32 }
    }

    /// One bit for each distance, set if its value is in the set. The rest of the last word is clear.
    fn test(&self, distances: &[u32]) -> Vec<u64> {
        let mut words = Vec::with_capacity(distances.len() / 64 + 1);
        let is_worth_a_table = distances.len() >= LEAST_ROWS_FOR_A_TABLE || self.table.get().is_some();
        let table = is_worth_a_table.then(|| self.table()).flatten();
        #[cfg(target_arch = "x86_64")]
        if let Some(table) = table.filter(|_| crate::simd::has_avx512()) {
            // SAFETY: the processor has those instructions.
            unsafe { table.test_by_permutes(distances.as_chunks().0, &mut words) };
        }
        let word =
            |some: &[u32]| some.iter().rfold(0, |word, &it| word << 1 | u64::from(self.has(table, it)));
        words.extend(distances[64 * words.len()..].chunks(64).map(word));
        words
    }

    #[inline(always)]
    fn has(&self, table: Option<&Table>, distance: u32) -> bool {
        match table {
            Some(table) => table.slots[slot(distance, table.multiplier)] == distance,
            None => self.distances.binary_search(&distance).is_ok(),
        }
    }
}

impl Table {
    fn new(distances: &[u32]) -> Option<Self> {
        let keeps_apart = |&multiplier: &u32| {
            let mut is_taken = [false; PAGE_VALUES];
            distances.iter().all(|&it| !std::mem::replace(&mut is_taken[slot(it, multiplier)], true))
        };
        let multiplier = (1..MULTIPLIERS_TRIED).map(|nth| nth.wrapping_mul(0x9e37_79b9)).find(keeps_apart)?;
        let mut slots = [0; PAGE_VALUES];
        distances.iter().for_each(|&distance| slots[slot(distance, multiplier)] = distance);
        Some(Self { multiplier, slots })
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512bw,avx512vl,bmi2,popcnt")]
    fn test_by_permutes(&self, distances: &[[u32; 64]], words: &mut Vec<u64>) {
        use std::arch::x86_64::*;
        let (slots, multiplier) = (self.slots, _mm512_set1_epi32(self.multiplier as i32));
        for block in distances {
            let mut word = 0;
            for (nth, sixteen) in block.as_chunks::<16>().0.iter().enumerate() {
                // SAFETY: it has sixteen numbers.
                let sought = unsafe { _mm512_loadu_si512(sixteen.as_ptr().cast()) };
                let held = crate::format::look_up(
                    &slots,
                    _mm512_srli_epi32(_mm512_mullo_epi32(sought, multiplier), 24),
                );
                word |= u64::from(_mm512_cmpeq_epi32_mask(held, sought)) << (16 * nth);
            }
            words.push(word);
        }
    }
}

#[inline(always)]
fn slot(distance: u32, multiplier: u32) -> usize {
    (distance.wrapping_mul(multiplier) >> 24) as usize
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_its_values_and_no_others(values in vec(-300..300_i64, 1..40), others in vec(any::<i64>(), 9)) {
            let few = FewIntegers::new(&values).unwrap();
            let sought = Vec::from_iter(values.iter().map(|it| it + (1 << 32)).chain(others).chain(-301..301));
            let words = few.test(&Vec::from_iter(sought.iter().copied().map(few.distance())));
            for (row, value) in sought.iter().enumerate() {
                prop_assert_eq!([words[row / 64] >> (row % 64) & 1 == 1, few.contains(*value)], [values.contains(value); 2]);
            }
        }
    }
}
