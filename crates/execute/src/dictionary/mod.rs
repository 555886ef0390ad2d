//! Numbers the distinct keys of some columns 0, 1, 2, … for joins, folds and groups alike.
//!
//! Every key column becomes one 64-bit word for each row, so one tight loop serves all types, and two narrow
//! columns share a word. A lone small word, which is what most ids are, indexes an array and is never hashed.

mod table;
mod words;

use std::ops::Range;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use hashbrown::HashMap;

use self::table::{BLOCK_ROWS, Table};
use self::words::{Spellings, words};
pub use self::words::{is_integer, key_hashes, key_integers};
use crate::frame::{concatenate, take_all};

/// The id of a key that is not there.
pub const ABSENT: u32 = u32::MAX;
/// Lone words below this always index the array. Larger ones do if the keys are expected to be as many.
const DIRECT_WORDS: usize = 128 << 10;

#[derive(Debug)]
pub struct Dictionary {
    spellings: Vec<Spellings>,
    direct: Vec<u32>,
    direct_limit: u64,
    table: Table,
    /// Keys with a NULL in them, which no word can stand for.
    with_nulls: HashMap<Vec<Option<u64>>, u32>,
    len: u32,
}

impl Dictionary {
    pub fn new(columns: usize, expected: usize) -> Self {
        Self {
            spellings: (0..columns).map(|_| Spellings::default()).collect(),
            direct: Vec::new(),
            direct_limit: DIRECT_WORDS.max(4 * expected) as u64,
            table: Table::expecting(expected),
            with_nulls: HashMap::new(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn bytes(&self) -> usize {
        let spelled: usize = self.spellings.iter().map(Spellings::bytes).sum();
        size_of_val(&*self.direct) + self.table.bytes() + 96 * self.with_nulls.len() + spelled
    }

    /// Each row's id. New keys get the next ids, in the order they appear. NULL is a value like any other.
    pub fn intern(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let words = keys.iter().zip(&mut self.spellings).map(|(key, known)| words(key, |v| known.intern(v)));
        let words = words.collect::<Result<Vec<_>>>()?;
        let nulls = nulls_of(keys);
        let packed = packed(keys, &words);
        Ok(match (&packed[..], nulls) {
            ([], _) => {
                self.len = self.len.max(u32::from(rows > 0));
                vec![0; rows]
            }
            ([words], None) => in_blocks(rows, |block, ids| {
                let (words, first) = (&words[block], ids.len());
                // Most keys are known. Looking all up before any is added lets their cache misses overlap.
                ids.extend(
                    words.iter().map(|&word| self.direct.get(word as usize).copied().unwrap_or(ABSENT)),
                );
                if ids[first..].iter().fold(false, |any, &id| any | (id == ABSENT)) {
                    self.table.warm([words]);
                    let unknown = ids[first..].iter_mut().zip(words).filter(|(id, _)| **id == ABSENT);
                    unknown.for_each(|(id, &word)| *id = self.intern_one(word));
                }
            }),
            ([a, b], None) => in_blocks(rows, |block, ids| {
                let (a, b) = (&a[block.clone()], &b[block]);
                self.table.warm([a, b]);
                ids.extend(a.iter().zip(b).map(|(&a, &b)| self.table.intern(&[a, b], &mut self.len)));
            }),
            (_, nulls) => {
                let mut key = Vec::new();
                let mut intern = |row: usize| {
                    key.clear();
                    key.extend(packed.iter().map(|words| words[row]));
                    if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                        let valid =
                            keys.iter().map(|key| key.logical_nulls().is_none_or(|n| n.is_valid(row)));
                        let key =
                            valid.zip(&words).map(|(valid, words)| valid.then_some(words[row])).collect();
                        *self.with_nulls.entry(key).or_insert_with(|| next(&mut self.len))
                    } else if let [word] = key[..] {
                        self.intern_one(word)
                    } else {
                        self.table.intern(&key, &mut self.len)
                    }
                };
                (0..rows).map(&mut intern).collect()
            }
        })
    }

    /// Each row's id, or [`ABSENT`]. As in a join, a key with a NULL in it equals nothing.
    pub fn find(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let words =
            keys.iter().zip(&self.spellings).map(|(key, known)| words(key, |value| known.find(value)));
        let words = packed(keys, &words.collect::<Result<Vec<_>>>()?);
        let mut ids: Vec<u32> = match &words[..] {
            [] => vec![if self.len > 0 { 0 } else { ABSENT }; rows],
            [words] => in_blocks(rows, |block, ids| {
                self.table.warm([&words[block.clone()]]);
                ids.extend(words[block].iter().map(|&word| self.find_one(word)));
            }),
            [a, b] => in_blocks(rows, |block, ids| {
                let (a, b) = (&a[block.clone()], &b[block]);
                self.table.warm([a, b]);
                ids.extend(a.iter().zip(b).map(|(&a, &b)| self.table.find(&[a, b])));
            }),
            _ => {
                let mut key = vec![0; words.len()];
                let mut find = |row: usize| {
                    key.iter_mut().zip(&words).for_each(|(word, words)| *word = words[row]);
                    self.table.find(&key)
                };
                (0..rows).map(&mut find).collect()
            }
        };
        if let Some(nulls) = nulls_of(keys) {
            (!nulls.inner()).set_indices().for_each(|row| ids[row] = ABSENT);
        }
        Ok(ids)
    }

    #[inline(always)]
    fn intern_one(&mut self, word: u64) -> u32 {
        if word >= self.direct_limit {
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

    #[inline(always)]
    fn find_one(&self, word: u64) -> u32 {
        self.direct.get(word as usize).copied().unwrap_or_else(|| self.table.find(&[word]))
    }
}

/// The ids that `block` appends for each [`BLOCK_ROWS`] rows.
#[inline(always)]
fn in_blocks(rows: usize, mut block: impl FnMut(Range<usize>, &mut Vec<u32>)) -> Vec<u32> {
    let mut ids = Vec::with_capacity(rows);
    (0..rows).step_by(BLOCK_ROWS).for_each(|first| block(first..rows.min(first + BLOCK_ROWS), &mut ids));
    ids
}

/// The same keys in fewer words.
fn packed(keys: &[ArrayRef], words: &[ScalarBuffer<u64>]) -> Vec<ScalarBuffer<u64>> {
    let is_narrow = |of: &DataType| match of.primitive_width() {
        Some(width) => width <= 4 && !of.is_floating(),
        None => true, // a boolean, or a spelling
    };
    let (narrow, wide): (Vec<_>, Vec<_>) =
        keys.iter().zip(words).partition(|(key, _)| is_narrow(key.data_type()));
    let shared = narrow.chunks(2).map(|columns| match columns {
        [(_, a), (_, b)] => a.iter().zip(*b).map(|(&a, &b)| interleaved(a, b)).collect(),
        _ => columns[0].1.clone(),
    });
    shared.chain(wide.into_iter().map(|(_, words)| words.clone())).collect()
}

/// Two words of 32 bits as one, which is small if both are.
fn interleaved(a: u64, b: u64) -> u64 {
    (b >> 8) << 40 | (a >> 8) << 16 | (b & 0xff) << 8 | a & 0xff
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
        let known = self.len();
        let ids = self.dictionary.intern(keys, rows)?;
        let mut firsts = Vec::with_capacity(self.len() - known);
        for (row, &id) in ids.iter().enumerate() {
            if known + firsts.len() == self.len() {
                break;
            } else if id as usize == known + firsts.len() {
                firsts.push(row as u32);
            }
        }
        let firsts = UInt32Array::from(firsts);
        if !firsts.is_empty() {
            self.firsts.push(take_all(keys, &firsts)?.iter().map(ballpark_memory::compact).collect());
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
    fn two_narrow_keys_differ_in_every_bit() {
        let bits = (0..32).flat_map(|bit| [interleaved(1 << bit, 0), interleaved(0, 1 << bit)]);
        assert_eq!(bits.fold(0, |all, bit| all ^ bit), u64::MAX);
    }

    #[test]
    fn zeros_and_nans_are_one_key_each() {
        let floats: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        assert_eq!(Dictionary::new(1, 0).intern(&[floats], 4).unwrap(), [0, 0, 1, 1]);
    }
}
