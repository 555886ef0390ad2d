//! The distinct values of each group, where those are integers of a known and fairly short range, as most ids are.
//!
//! A group lists its values, repeats and all, until the list would be as long as a bitmap of the range. It then becomes that
//! bitmap. So a row costs an append or a bit, and no hash, and a group never takes more than either form would.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, LargeBinaryBuilder};
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use ballpark_storage::ask_for;

use crate::dictionary::key_integers;

const ROWS_AHEAD: usize = 16;
/// Beyond so many bytes of bitmaps nearly every row would miss the cache, and [sorting by group](super::collected) is quicker.
const MOST_BYTES: u64 = 8 << 20;

pub struct DistinctValues {
    least: i64,
    /// The length of a bitmap. A set of just this length is one, and any shorter set is a list of distances from `least`.
    words: usize,
    sets: Vec<Vec<u32>>,
    /// The words that the sets have room for.
    capacity: usize,
}

impl DistinctValues {
    /// For groups whose keys have about so many values.
    pub fn suits((least, greatest): (i64, i64), key_values: &[u64]) -> bool {
        key_values.iter().fold(greatest.abs_diff(least) / 8, |bytes, &values| bytes.saturating_mul(values))
            <= MOST_BYTES
    }

    pub fn new((least, greatest): (i64, i64)) -> Self {
        Self { least, words: greatest.abs_diff(least) as usize / 32 + 1, sets: Vec::new(), capacity: 0 }
    }

    pub fn bytes(&self) -> usize {
        size_of::<u32>() * self.capacity + size_of_val(&*self.sets)
    }

    pub fn grow(&mut self, groups: usize) {
        self.sets.resize_with(groups, Vec::new);
    }

    /// Adds row `i` to the group `groups[i]`. The rows are values, or else the sets that [`Self::encoded`] gave.
    pub fn add(&mut self, rows: &ArrayRef, groups: &[u32]) -> Result<()> {
        if *rows.data_type() == DataType::LargeBinary {
            return rows
                .as_binary::<i64>()
                .iter()
                .zip(groups)
                .try_for_each(|(set, &group)| self.merge(set.unwrap_or_default(), group));
        }
        let (values, nulls, least) = (key_integers(rows)?, rows.nulls(), self.least);
        let (values, distance) = (&values[..groups.len()], |value: i64| value.wrapping_sub(least) as u64);
        for (row, (&value, &group)) in values.iter().zip(groups).enumerate() {
            // A set is asked for first, and once that has come, the word of it that the row will change.
            if let Some(&far) = groups.get(row + 2 * ROWS_AHEAD) {
                ask_for(self.sets.as_ptr().wrapping_add(far as usize));
                let set = &self.sets[groups[row + ROWS_AHEAD] as usize];
                let word = distance(values[row + ROWS_AHEAD]) as usize / 32;
                ask_for(set.as_ptr().wrapping_add(select_unpredictable(
                    set.len() == self.words,
                    word,
                    set.len(),
                )));
            }
            if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                self.insert(group, distance(value))?;
            }
        }
        Ok(())
    }

    fn merge(&mut self, encoded: &[u8], group: u32) -> Result<()> {
        let mut theirs = encoded.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        if theirs.len() != self.words {
            return theirs.try_for_each(|distance| self.insert(group, distance.into()));
        }
        self.make_bitmap(group)?;
        self.sets[group as usize].iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours |= theirs);
        Ok(())
    }

    #[inline(always)]
    fn insert(&mut self, group: u32, distance: u64) -> Result<()> {
        let set = &mut self.sets[group as usize];
        if distance / 32 >= self.words as u64 {
            return Err(Error::bug("a value lies outside its column's stored range"));
        }
        let (len, distance, is_bitmap) = (set.len(), distance as u32, set.len() == self.words);
        if !(is_bitmap | ((len < set.capacity()) & (len + 1 < self.words))) {
            return self.insert_making_room(group, distance);
        }
        // Rows of both forms come mixed, so a branch on the form would often be mispredicted.
        let place =
            set.as_mut_ptr().wrapping_add(select_unpredictable(is_bitmap, distance as usize / 32, len));
        // SAFETY: the place is a word of the bitmap, or else the first spare one of the list, which is written and not read.
        unsafe {
            let before = *select_unpredictable(is_bitmap, place.cast_const(), &raw const distance);
            place.write(before | u32::from(is_bitmap) << (distance % 32));
            set.set_len(len + usize::from(!is_bitmap));
        }
        Ok(())
    }

    #[cold]
    fn insert_making_room(&mut self, group: u32, distance: u32) -> Result<()> {
        let set = &mut self.sets[group as usize];
        if set.len() + 1 < self.words {
            let before = set.capacity();
            set.reserve_exact((3 * set.len() + 8).min(self.words - set.len()));
            set.push(distance);
            self.capacity += set.capacity() - before;
            return ballpark_memory::afford(size_of::<u32>() * (set.capacity() - before));
        }
        self.make_bitmap(group)?;
        mark(&mut self.sets[group as usize], distance);
        Ok(())
    }

    fn make_bitmap(&mut self, group: u32) -> Result<()> {
        let set = &mut self.sets[group as usize];
        if set.len() < self.words {
            ballpark_memory::afford(size_of::<u32>() * self.words)?;
            let list = std::mem::replace(set, vec![0; self.words]);
            self.capacity = self.capacity + self.words - list.capacity();
            list.into_iter().for_each(|distance| _ = mark(set, distance));
        }
        Ok(())
    }

    /// Each group's set, for another node.
    pub fn encoded(&self) -> Result<ArrayRef> {
        let bytes = size_of::<u32>() * self.sets.iter().map(Vec::len).sum::<usize>();
        ballpark_memory::afford(bytes)?;
        let mut encoded = LargeBinaryBuilder::with_capacity(self.sets.len(), bytes);
        self.each_without_repeats(|set| {
            encoded.append_value(Vec::from_iter(set.iter().map(|word| word.to_le_bytes())).as_flattened());
        })?;
        Ok(Arc::new(encoded.finish()))
    }

    pub fn counts(&self) -> Result<ArrayRef> {
        let mut counts = Vec::with_capacity(self.sets.len());
        self.each_without_repeats(|set| {
            counts.push(match set.len() == self.words {
                true => ballpark_storage::vectorized(
                    #[inline(always)]
                    || set.iter().map(|word| i64::from(word.count_ones())).sum(),
                ),
                false => set.len() as i64,
            });
        })?;
        Ok(Arc::new(Int64Array::from(counts)))
    }

    fn each_without_repeats(&self, mut take: impl FnMut(&[u32])) -> Result<()> {
        let (mut seen, mut distinct) = (vec![0; self.words], vec![0; self.words]);
        for set in &self.sets {
            ballpark_memory::carry_on()?;
            if set.len() == self.words {
                take(set);
                continue;
            }
            let mut len = 0;
            for &distance in set {
                distinct[len] = distance;
                len += usize::from(mark(&mut seen, distance));
            }
            distinct[..len].iter().for_each(|distance| seen[*distance as usize / 32] = 0);
            take(&distinct[..len]);
        }
        Ok(())
    }
}

/// Says whether the bit was clear.
#[inline(always)]
fn mark(bitmap: &mut [u32], distance: u32) -> bool {
    let (word, bit) = (&mut bitmap[distance as usize / 32], 1 << (distance % 32));
    std::mem::replace(word, *word | bit) & bit == 0
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use arrow::datatypes::Int64Type;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn lists_and_bitmaps_merge_to_the_true_counts(
            span in 1..700_i64, tasks in vec(vec((0..4_u32, proptest::option::weighted(0.9, 0..700_i64)), 0..120), 0..5),
        ) {
            let fresh = || {
                let mut values = DistinctValues::new((-5, span - 6));
                values.grow(4);
                values
            };
            let (mut all, mut expected) = (fresh(), vec![HashSet::new(); 4]);
            for rows in tasks {
                let (groups, values): (Vec<_>, Vec<_>) = rows.iter().map(|row| (row.0, row.1.map(|it| it % span - 5))).unzip();
                groups.iter().zip(&values).for_each(|(&group, value)| expected[3 - group as usize].extend(*value));
                let mut own = fresh();
                own.add(&(Arc::new(Int64Array::from(values)) as ArrayRef), &groups)?;
                all.add(&own.encoded()?, &[3, 2, 1, 0])?;
            }
            let expected = Vec::from_iter(expected.iter().map(|set| set.len() as i64));
            prop_assert_eq!(all.counts()?.as_primitive::<Int64Type>().values().to_vec(), expected);
        }
    }
}
