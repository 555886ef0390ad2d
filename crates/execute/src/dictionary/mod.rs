//! Numbers the distinct keys of some columns 0, 1, 2, … for joins, folds and groups alike.
//!
//! Every key column becomes one 64-bit word for each row, so one tight loop serves all types, and two narrow
//! columns share a word. A lone small word, which is what most ids are, indexes an array and is never hashed.

mod axes;
mod grid;
mod packing;
mod table;
mod words;

use std::hint::select_unpredictable;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, UInt32Type};
use ballpark_error::Result;
use ballpark_memory::compact;

pub use self::axes::Axes;
pub use self::grid::Grid;
use self::packing::Packing;
use self::table::{BLOCK_ROWS, Table};
use self::words::{Spellings, words};
pub use self::words::{is_integer, key_hashes, key_integers};
use crate::frame::{concatenate, take_all};

/// The id of a key that is not there.
pub const ABSENT: u32 = u32::MAX;
/// Lone words below this always index the array. Larger ones do if the keys are expected to be as many, or if they are
/// pairs, which leave gaps.
const DIRECT_WORDS: usize = 128 << 10;

/// The array is given up once more than one key in so many lies beyond it.
const MOSTLY_DIRECT: usize = 8;

#[derive(Debug)]
pub struct Dictionary {
    spellings: Vec<Spellings>,
    packing: Packing,
    direct: Vec<u32>,
    direct_limit: u64,
    table: Table,
    /// Keys with a NULL in them, which no word can stand for. Each column has two words: whether it is valid, and its own.
    with_nulls: Table,
    len: u32,
}

impl Dictionary {
    pub fn new(columns: usize, expected: usize) -> Self {
        Self {
            spellings: (0..columns).map(|_| Spellings::default()).collect(),
            packing: Packing::default(),
            direct: Vec::new(),
            direct_limit: (DIRECT_WORDS * if columns == 2 { 4 } else { 1 }).max(4 * expected) as u64,
            table: Table::expecting(expected),
            with_nulls: Table::default(),
            len: 0,
        }
    }

    /// Of one column whose words are below `limit`, which all index the array.
    pub fn direct(limit: usize) -> Self {
        Self { direct: vec![ABSENT; limit], direct_limit: limit as u64, ..Self::new(1, 0) }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn bytes(&self) -> usize {
        let spelled: usize = self.spellings.iter().map(Spellings::bytes).sum();
        size_of_val(&*self.direct) + self.table.bytes() + self.with_nulls.bytes() + spelled
    }

    /// Each row's id. New keys get the next ids, in the order they appear. NULL is a value like any other.
    pub fn intern(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        self.intern_noting(keys, rows, |_| ())
    }

    /// The same, telling `on_new` the row at which each new key first appears.
    pub fn intern_noting(
        &mut self,
        keys: &[ArrayRef],
        rows: usize,
        mut on_new: impl FnMut(u32),
    ) -> Result<Vec<u32>> {
        let words = keys.iter().zip(&mut self.spellings).map(|(key, known)| known.intern_all(key));
        let words = words.collect::<Result<Vec<_>>>()?;
        if self.len == 0 {
            self.packing = Packing::choose(keys, &words);
        }
        let (packed, nulls) = (self.packing.apply(&words), nulls_of(keys));
        let nulls_of_each: Vec<_> = keys.iter().map(|key| key.logical_nulls()).collect();
        let (mut ids, mut key, mut unknown) = (vec![0; rows], Vec::new(), [0; BLOCK_ROWS]);
        for (first, ids) in (0..).step_by(BLOCK_ROWS).zip(ids.chunks_mut(BLOCK_ROWS)) {
            self.probe(&packed, first, ids);
            if let Some(nulls) = &nulls {
                // A lone column has only one key with a NULL in it.
                let null = if keys.len() == 1 { self.with_nulls.find(&[0, 0]) } else { ABSENT };
                (first..)
                    .zip(&mut *ids)
                    .for_each(|(row, id)| *id = select_unpredictable(nulls.is_null(row), null, *id));
            }
            for &at in absent(ids, &mut unknown) {
                let (row, known) = (first + usize::from(at), self.len);
                key.clear();
                ids[usize::from(at)] = match &packed[..] {
                    _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => {
                        for (nulls, words) in nulls_of_each.iter().zip(&words) {
                            let is_valid = u64::from(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)));
                            key.extend([is_valid, is_valid * words[row]]);
                        }
                        self.with_nulls.intern(&key, &mut self.len)
                    }
                    [] => self.intern_one(0),
                    [words] => self.intern_one(words[row]),
                    [a, b] => self.table.intern(&[a[row], b[row]], &mut self.len),
                    _ => {
                        key.extend(packed.iter().map(|words| words[row]));
                        self.table.intern(&key, &mut self.len)
                    }
                };
                if self.len > known {
                    on_new(row as u32);
                }
            }
        }
        Ok(ids)
    }

    /// Each row's id, or [`ABSENT`]. As in a join, a key with a NULL in it equals nothing.
    pub fn find(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        if self.len == 0 {
            return Ok(vec![ABSENT; rows]);
        }
        let words =
            keys.iter().zip(&self.spellings).map(|(key, known)| words(key, |value| known.find(value)));
        let packed = self.packing.apply(&words.collect::<Result<Vec<_>>>()?);
        let (mut ids, mut key, mut unknown) = (vec![0; rows], vec![0; packed.len()], [0; BLOCK_ROWS]);
        for (first, ids) in (0..).step_by(BLOCK_ROWS).zip(ids.chunks_mut(BLOCK_ROWS)) {
            self.probe(&packed, first, ids);
            // What the array lacks can only be in the table.
            for &at in if self.table.len() == 0 { &[] } else { absent(ids, &mut unknown) } {
                let row = first + usize::from(at);
                ids[usize::from(at)] = match &packed[..] {
                    [words] => self.find_one(words[row]),
                    [a, b] => self.table.find(&[a[row], b[row]]),
                    _ => {
                        key.iter_mut().zip(&packed).for_each(|(word, words)| *word = words[row]);
                        self.table.find(&key)
                    }
                };
            }
        }
        if let Some(nulls) = nulls_of(keys) {
            (!nulls.inner()).set_indices().for_each(|row| ids[row] = ABSENT);
        }
        Ok(ids)
    }

    /// The ids that can be found at a first look, for a block of rows from `first` on. The rest are [`ABSENT`].
    fn probe(&self, words: &[ScalarBuffer<u64>], first: usize, ids: &mut [u32]) {
        match words {
            [] => ids.fill(self.find_one(0)),
            [words] if let Some(last) = self.direct.len().checked_sub(1) => {
                // A word beyond the array takes its last entry and is then refused, so that nothing branches.
                for (id, &word) in ids.iter_mut().zip(&words[first..]) {
                    *id = self.direct[last.min(word as usize)] | (ABSENT * u32::from(word > last as u64));
                }
            }
            [a] => self.table.probe([&a[first..]], ids),
            [a, b] => self.table.probe([&a[first..], &b[first..]], ids),
            [a, b, c] => self.table.probe([&a[first..], &b[first..], &c[first..]], ids),
            _ => ids.fill(ABSENT),
        }
    }

    #[inline(always)]
    fn intern_one(&mut self, word: u64) -> u32 {
        if word >= self.direct_limit {
            if !self.direct.is_empty() && self.table.len() * MOSTLY_DIRECT > self.len() {
                self.hash_all();
            }
            return self.table.intern(&[word], &mut self.len);
        }
        if word as usize >= self.direct.len() {
            self.direct.resize(word as usize + 1, ABSENT);
        }
        let id = &mut self.direct[word as usize];
        if *id == ABSENT {
            *id = next(&mut self.len);
        }
        *id
    }

    /// Moves the array's keys to the table, since only one of the two is probed.
    #[cold]
    fn hash_all(&mut self) {
        for (word, mut id) in (0..).zip(std::mem::take(&mut self.direct)).filter(|&(_, id)| id != ABSENT) {
            self.table.intern(&[word], &mut id);
        }
        self.direct_limit = 0;
    }

    #[inline(always)]
    fn find_one(&self, word: u64) -> u32 {
        self.direct.get(word as usize).copied().unwrap_or_else(|| self.table.find(&[word]))
    }
}

/// The places of the absent ones among a block's ids.
#[inline(always)]
fn absent<'a>(ids: &[u32], places: &'a mut [u8; BLOCK_ROWS]) -> &'a [u8] {
    let mut count = 0;
    if ids.iter().fold(false, |any, &id| any | (id == ABSENT)) {
        for (place, &id) in ids.iter().enumerate() {
            places[count % BLOCK_ROWS] = place as u8;
            count += usize::from(id == ABSENT);
        }
    }
    &places[..count]
}

fn next(len: &mut u32) -> u32 {
    *len += 1;
    *len - 1
}

pub fn nulls_of(keys: &[ArrayRef]) -> Option<NullBuffer> {
    let union =
        keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
    union.filter(|nulls| nulls.null_count() > 0)
}

/// The values that some codes stand for. A computed text may be no view, and is then copied for each code.
fn spell_out(values: &ArrayRef, codes: &dyn Array) -> Result<ArrayRef> {
    if let (Some(texts), Some(codes)) =
        (values.as_string_opt::<i32>(), codes.as_primitive_opt::<UInt32Type>())
    {
        ballpark_memory::afford(codes.iter().flatten().map(|code| texts.value(code as usize).len()).sum())?;
    }
    Ok(take(values, codes, None)?)
}

/// A dictionary that also remembers its keys, to give them back.
#[derive(Debug)]
pub struct Keys {
    dictionary: Dictionary,
    types: Vec<DataType>,
    firsts: Vec<Vec<ArrayRef>>,
}

impl Keys {
    pub fn new(types: Vec<DataType>) -> Self {
        Self { dictionary: Dictionary::new(types.len(), 0), types, firsts: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.dictionary.len()
    }

    pub fn bytes(&self) -> usize {
        self.dictionary.bytes() + 16 * self.types.len() * self.len()
    }

    pub fn expect(&mut self, keys: usize) {
        self.dictionary.table.expected = keys;
    }

    /// Each row's id, and the row at which each new key first appeared.
    pub fn intern(&mut self, keys: &[ArrayRef], rows: usize) -> Result<(Vec<u32>, UInt32Array)> {
        let mut firsts = Vec::new();
        let ids = self.dictionary.intern_noting(keys, rows, |row| firsts.push(row))?;
        let firsts = UInt32Array::from(firsts);
        if !firsts.is_empty() {
            let kept = |key: &ArrayRef| match key.as_any_dictionary_opt() {
                Some(coded) => Ok(compact(&spell_out(coded.values(), coded.keys())?)),
                None => Ok(compact(key)),
            };
            self.firsts.push(take_all(keys, &firsts)?.iter().map(kept).collect::<Result<_>>()?);
        }
        Ok((ids, firsts))
    }

    /// The keys, by id.
    pub fn columns(&self) -> Result<Vec<ArrayRef>> {
        concatenate(&self.firsts, &self.types)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int32Array, Int64Array, StringViewArray};
    use proptest::prelude::*;

    use super::*;

    type Key = (Option<i64>, Option<String>, Option<i32>);

    fn columns(keys: &[Key], width: usize) -> Vec<ArrayRef> {
        let all: [ArrayRef; 3] = [
            Arc::new(keys.iter().map(|key| key.0).collect::<Int64Array>()),
            Arc::new(keys.iter().map(|key| key.1.clone()).collect::<StringViewArray>()),
            Arc::new(keys.iter().map(|key| key.2).collect::<Int32Array>()),
        ];
        all[..width].to_vec()
    }

    fn keys() -> impl Strategy<Value = Vec<Key>> {
        let number =
            || proptest::option::weighted(0.99, prop_oneof![-2..3_i64, any::<i64>(), 131_070..131_074_i64]);
        let text = proptest::option::weighted(0.99, "(a long common prefix)?[ab]{0,2}");
        proptest::collection::vec((number(), text, proptest::option::weighted(0.99, -2..2)), 0..900)
    }

    proptest! {
        #[test]
        fn agrees_with_a_list(stored in keys(), sought in keys(), width in 1..=3_usize) {
            let cut = |key: &Key| {
                (key.0, if width > 1 { key.1.clone() } else { Some(String::new()) }, if width > 2 { key.2 } else { Some(0) })
            };
            let (mut dictionary, mut list) = (Dictionary::new(width, 0), Vec::new());
            for chunk in stored.chunks(50) {
                for (key, id) in chunk.iter().map(cut).zip(dictionary.intern(&columns(chunk, width), chunk.len())?) {
                    if !list.contains(&key) {
                        list.push(key.clone());
                    }
                    prop_assert_eq!(&list[id as usize], &key);
                }
            }
            for (key, id) in sought.iter().map(cut).zip(dictionary.find(&columns(&sought, width), sought.len())?) {
                let whole = key.0.is_some() && key.1.is_some() && key.2.is_some();
                let wanted = list.iter().position(|known| whole && *known == key);
                prop_assert_eq!(id, wanted.map_or(ABSENT, |id| id as u32));
            }
        }
    }

    #[test]
    fn zeros_and_nans_are_one_key_each() {
        let floats: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        assert_eq!(Dictionary::new(1, 0).intern(&[floats], 4).unwrap(), [0, 0, 1, 1]);
    }
}
