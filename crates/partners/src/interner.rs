//! Gives keys numbers that never change, while scans look them up without a lock.
//!
//! A scan may run on a thread that gets little time, so it must hold nothing that a writer waits for. The keys therefore
//! lie in immutable levels, each several times smaller than the one before. New keys make a new level, and levels of
//! like size are merged.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{concat, filter, interleave, take};
use ballpark_error::Result;
use ballpark_execute::ABSENT;
use ballpark_storage::test_each;
use itertools::Itertools;

use crate::key_table::KeyTable;
use crate::parallel;

const LEVEL_RATIO: usize = 8;
/// A new key that comes twice leaves a number unused, unless more than one in so many would be.
const KEYS_PER_UNUSED: usize = 64;

/// Its clones are cheap, and do not see the keys that are added to it later.
#[derive(Clone, Default)]
pub struct Interner {
    levels: Vec<Arc<KeyTable>>,
}

impl Interner {
    /// One more than its last number.
    pub fn len(&self) -> usize {
        self.levels.iter().map(|level| level.len()).sum()
    }

    /// The address and the bytes of each level.
    pub fn allocations(&self) -> impl Iterator<Item = (usize, usize)> {
        self.levels.iter().map(|level| (Arc::as_ptr(level).addr(), level.bytes()))
    }

    /// A table of just these keys, each at its place in the list.
    pub fn only(&self, numbers: &[u32]) -> Result<KeyTable> {
        let place = |&number: &u32| {
            let (mut level, mut place) = (0, number as usize);
            while let Some(later) = place.checked_sub(self.levels[level].len()) {
                (level, place) = (level + 1, later);
            }
            (level, place)
        };
        let places = numbers.iter().map(place).collect_vec();
        let column =
            |at: usize| interleave(&self.levels.iter().map(|it| it.keys[at].as_ref()).collect_vec(), &places);
        let keys: Vec<_> = (0..self.levels[0].keys.len()).map(column).try_collect()?;
        Ok(KeyTable::new(keys.iter().map(ballpark_memory::compact).collect())?.0)
    }

    /// The keys by number. It has no columns if there are none.
    pub fn keys(&self) -> Result<Vec<ArrayRef>> {
        joined(self.levels.iter().map(|level| &level.keys))
    }

    /// Each row's number, or [`ABSENT`]. A key with a NULL in it has none.
    pub fn find(&self, keys: &[ArrayRef]) -> Result<Vec<u32>> {
        let Some((largest, others)) = self.levels.split_first() else {
            return Ok(vec![ABSENT; keys[0].len()]);
        };
        let (mut numbers, mut first) = (largest.find(keys)?, largest.len() as u32);
        for level in others {
            let lacking = test_each(&numbers, |number| number == ABSENT);
            for (row, number) in lacking.set_indices().zip(level.find(&pick(keys, &lacking)?)?) {
                numbers[row] = number.saturating_add(first);
            }
            first += level.len() as u32;
        }
        Ok(numbers)
    }

    /// Numbers the keys of these batches that it lacks, and returns each row's number as [`Self::find`] would.
    pub fn intern(&mut self, batches: &[Vec<ArrayRef>]) -> Result<Vec<Vec<u32>>> {
        // The numbers that are known, the rows that need one, and their keys.
        let sort = |keys: &Vec<ArrayRef>| {
            let numbers = self.find(keys)?;
            let unknown = test_each(&numbers, |number| number == ABSENT);
            let new = keys
                .iter()
                .filter_map(|key| key.nulls())
                .map(NullBuffer::inner)
                .fold(unknown, |new, valid| &new & valid);
            Ok((numbers, pick(keys, &new)?, new))
        };
        let rows = batches.iter().map(|keys| keys[0].len()).sum();
        let (mut numbers, keys, new): (Vec<_>, Vec<_>, Vec<_>) =
            parallel::map(batches, rows, sort)?.into_iter().multiunzip();
        if keys.iter().all(|keys| keys[0].is_empty()) {
            return Ok(numbers);
        }
        ballpark_memory::afford(keys.iter().flatten().map(ballpark_memory::shown_bytes).sum())?;
        let (level, places) = level_of(joined(keys.iter())?)?;
        let (first, mut places) = (self.len() as u32, places.into_iter());
        for (numbers, new) in numbers.iter_mut().zip(new) {
            new.set_indices().zip(&mut places).for_each(|(row, place)| numbers[row] = first + place);
        }
        self.push(level)?;
        Ok(numbers)
    }

    fn push(&mut self, mut level: KeyTable) -> Result<()> {
        let (mut kept, mut len) = (self.levels.len(), level.len());
        while kept > 0 && self.levels[kept - 1].len() < LEVEL_RATIO * len {
            kept -= 1;
            len += self.levels[kept].len();
        }
        if kept < self.levels.len() {
            let keys = joined(self.levels[kept..].iter().map(|level| &level.keys).chain([&level.keys]))?;
            (level, _) = KeyTable::new(keys)?;
        }
        self.levels.truncate(kept);
        self.levels.push(Arc::new(level));
        Ok(())
    }
}

/// A table of some keys, and each one's place in it.
fn level_of(keys: Vec<ArrayRef>) -> Result<(KeyTable, Vec<u32>)> {
    let (len, (mut table, repeats)) = (keys[0].len(), KeyTable::new(keys)?);
    let repeated = UInt32Array::from(repeats.clone());
    let again: Vec<_> = table.keys.iter().map(|key| take(key, &repeated, None)).try_collect()?;
    let mut places = (0..len as u32).collect_vec();
    if repeats.len() * KEYS_PER_UNUSED > len {
        let mut is_first = BooleanBufferBuilder::new(len);
        is_first.append_n(len, true);
        repeats.iter().for_each(|&place| is_first.set_bit(place as usize, false));
        let is_first = is_first.finish();
        is_first.set_indices().zip(0..).for_each(|(old, new)| places[old] = new);
        (table, _) = KeyTable::new(pick(&table.keys, &is_first)?)?;
    }
    repeats.iter().zip(table.find(&again)?).for_each(|(&repeat, first)| places[repeat as usize] = first);
    // A text as it was read may keep much else alive.
    table.keys = table.keys.iter().map(ballpark_memory::compact).collect();
    Ok((table, places))
}

fn joined<'a>(parts: impl Iterator<Item = &'a Vec<ArrayRef>>) -> Result<Vec<ArrayRef>> {
    let parts = parts.collect_vec();
    let column = |at: usize| Ok(concat(&parts.iter().map(|part| part[at].as_ref()).collect_vec())?);
    (0..parts.first().map_or(0, |part| part.len())).map(column).collect()
}

fn pick(columns: &[ArrayRef], rows: &BooleanBuffer) -> Result<Vec<ArrayRef>> {
    let rows = BooleanArray::new(rows.clone(), None);
    columns.iter().map(|column| Ok(filter(column, &rows)?)).collect()
}
