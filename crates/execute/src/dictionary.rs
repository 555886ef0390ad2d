//! Numbers the distinct keys of some columns 0, 1, 2, … for joins, folds and groups alike.
//!
//! Every key column becomes one 64-bit word for each row, so one tight loop serves all types, and two narrow
//! columns share a word. A lone small word, which is what most ids are, indexes an array and is never hashed.

use std::hint::black_box;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use ballpark_error::Result;
use hashbrown::{HashMap, HashTable};
use xxhash_rust::xxh3::xxh3_64;

use crate::frame::{concatenate, take_all};

/// The id of a key that is not there.
pub const ABSENT: u32 = u32::MAX;
/// Lone words below this always index the array. Larger ones do if the keys are expected to be as many.
const DIRECT_WORDS: usize = 128 << 10;
/// A small table is mostly asked for keys that it lacks, and the emptier it is the sooner it says so.
const LEAST_SLOTS: usize = 8 << 10;
/// A table with more keys than this has outgrown the cache, and is warmed for so many rows at a time.
const CACHED_KEYS: usize = 8 << 10;
const BLOCK_ROWS: usize = 256;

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
            table: Table { expected, slots: Vec::new(), entries: Vec::new(), len: 0 },
            with_nulls: HashMap::new(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn bytes(&self) -> usize {
        let spelled: usize = self
            .spellings
            .iter()
            .map(|words| 32 * (words.short.len() + words.long.len()) + words.text.len())
            .sum();
        4 * self.direct.len()
            + 4 * self.table.slots.len()
            + 8 * self.table.entries.len()
            + 96 * self.with_nulls.len()
            + spelled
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
                self.table.warm([&words[block.clone()]]);
                ids.extend(words[block].iter().map(|&word| self.intern_one(word)));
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
        [(_, low), (_, high)] => low.iter().zip(*high).map(|(low, high)| high << 32 | low).collect(),
        _ => columns[0].1.clone(),
    });
    shared.chain(wide.into_iter().map(|(_, words)| words.clone())).collect()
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

/// Open addressing. Slots are small and at most a quarter full, so that they stay in cache and the first one
/// looked at nearly always decides.
#[derive(Debug)]
struct Table {
    expected: usize,
    /// Indexes into `entries`. Zero is a free slot.
    slots: Vec<u32>,
    /// Each is an id followed by its key. The first stands for no key, and its id is [`ABSENT`].
    entries: Vec<u64>,
    len: usize,
}

impl Table {
    /// The slot that holds `key`, or else the free one where it belongs, and the id that it leads to.
    #[inline(always)]
    fn seek(&self, key: &[u64]) -> (usize, u32) {
        let (stride, mask) = (key.len() + 1, self.slots.len() - 1);
        let mut slot = hash(key) as usize & mask;
        loop {
            let held = self.slots[slot] as usize;
            let entry = &self.entries[held * stride..][..stride];
            if (held == 0) | entry[1..].iter().zip(key).fold(true, |same, (a, b)| same & (a == b)) {
                return (slot, entry[0] as u32);
            }
            slot = (slot + 1) & mask;
        }
    }

    /// Touches the slots and entries that these keys lead to. With no branch that waits on them, the misses
    /// overlap, where a search would take one after another.
    #[inline(always)]
    fn warm<const N: usize>(&self, words: [&[u64]; N]) {
        if self.len > CACHED_KEYS {
            let (mut held, mask) = ([0; BLOCK_ROWS], self.slots.len() - 1);
            let held = &mut held[..words[0].len()];
            for (row, held) in held.iter_mut().enumerate() {
                *held = self.slots[hash(&words.map(|words| words[row])) as usize & mask];
            }
            black_box(held.iter().fold(0, |all, &held| all ^ self.entries[held as usize * (N + 1) + N]));
        }
    }

    #[inline(always)]
    fn find(&self, key: &[u64]) -> u32 {
        if self.len == 0 { ABSENT } else { self.seek(key).1 }
    }

    #[inline(always)]
    fn intern(&mut self, key: &[u64], ids: &mut u32) -> u32 {
        if 4 * self.len >= self.slots.len() {
            self.grow(key.len());
        }
        let (slot, mut id) = self.seek(key);
        if id == ABSENT {
            (id, self.len) = (next(ids), self.len + 1);
            self.slots[slot] = self.len as u32;
            self.entries.push(id.into());
            self.entries.extend_from_slice(key);
        }
        id
    }

    #[cold]
    fn grow(&mut self, width: usize) {
        let (stride, keys) = (width + 1, (2 * self.len).max(self.expected + 1).max(256));
        self.slots = vec![0; (4 * keys).max(LEAST_SLOTS).next_power_of_two()];
        self.entries.resize(self.entries.len().max(stride), ABSENT.into());
        self.entries.reserve((keys - self.len) * stride);
        let mask = self.slots.len() - 1;
        for (held, entry) in (0..).zip(self.entries.chunks(stride)).skip(1) {
            let mut slot = hash(&entry[1..]) as usize & mask;
            while self.slots[slot] != 0 {
                slot = (slot + 1) & mask;
            }
            self.slots[slot] = held;
        }
    }
}

#[inline(always)]
fn hash(key: &[u64]) -> u64 {
    key.iter().fold(0x243f_6a88_85a3_08d3, |hash: u64, word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    })
}

/// For each row, a hash of its key that is the same on every node. A key with a NULL in it has none.
pub fn key_hashes(keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<u64>>> {
    let spell = |value: Wide| match value {
        Wide::Short(value) => xxh3_64(&value.to_le_bytes()),
        Wide::Long(value) => xxh3_64(value),
    };
    let mut hashes = vec![0; rows];
    for key in keys {
        hashes
            .iter_mut()
            .zip(&words(key, spell)?)
            .for_each(|(so_far, &word)| *so_far = hash(&[word, *so_far]));
    }
    let nulls = nulls_of(keys);
    let valid = |row: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    Ok(hashes.into_iter().enumerate().map(|(row, hash)| valid(row).then_some(hash)).collect())
}

pub fn is_integer(of: &DataType) -> bool {
    of.is_signed_integer() || matches!(of, DataType::Date32 | DataType::Timestamp(..))
}

/// The stored integers of a column of such a type.
pub fn key_integers(key: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    Ok(cast(key, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone())
}

/// A value too wide to be its own word.
enum Wide<'a> {
    Short(u128),
    Long(&'a [u8]),
}

/// The words given so far to one column's wide values.
#[derive(Debug, Default)]
struct Spellings {
    short: HashMap<u128, u32>,
    /// Each one's hash, place in `text`, and number. Millions of boxes would take seconds to free or to hash again.
    long: HashTable<(u64, Range<usize>, u32)>,
    text: Vec<u8>,
}

impl Spellings {
    #[inline(always)]
    fn intern(&mut self, value: Wide) -> u64 {
        let next = (self.short.len() + self.long.len()) as u32;
        u64::from(match value {
            Wide::Short(value) => *self.short.entry(value).or_insert(next),
            Wide::Long(value) => self.find_long(value).copied().unwrap_or_else(|| {
                let (hash, start) = (xxh3_64(value), self.text.len());
                self.text.extend_from_slice(value);
                self.long.insert_unique(hash, (hash, start..self.text.len(), next), |(hash, ..)| *hash);
                next
            }),
        })
    }

    #[inline(always)]
    fn find(&self, value: Wide) -> u64 {
        let word = match value {
            Wide::Short(value) => self.short.get(&value),
            Wide::Long(value) => self.find_long(value),
        };
        u64::from(word.copied().unwrap_or(ABSENT))
    }

    #[inline(always)]
    fn find_long(&self, value: &[u8]) -> Option<&u32> {
        let found = self.long.find(xxh3_64(value), |(_, place, _)| self.text[place.clone()] == *value);
        found.map(|(.., number)| number)
    }
}

/// One word for each row, equal where the values are equal. The words under NULLs mean nothing.
fn words(key: &ArrayRef, mut spell: impl FnMut(Wide) -> u64) -> Result<ScalarBuffer<u64>> {
    let raw = || key.to_data();
    Ok(match key.data_type() {
        DataType::Utf8View => {
            let strings = key.as_string_view();
            // Most columns of strings have a handful. No view is all ones.
            let mut recent = [(u128::MAX, 0); 128];
            let value = |(row, &view): (usize, &u128)| match view as u32 {
                // A view of up to twelve bytes is the string itself.
                0..=12 => {
                    let at = hash(&[view as u64 ^ (view >> 64) as u64]) as usize % recent.len();
                    if recent[at].0 != view {
                        recent[at] = (view, spell(Wide::Short(view)));
                    }
                    recent[at].1
                }
                _ => spell(Wide::Long(strings.value(row).as_bytes())),
            };
            strings.views().iter().enumerate().map(value).collect()
        }
        DataType::Utf8 | DataType::LargeUtf8 => return words(&cast(key, &DataType::Utf8View)?, spell),
        DataType::Boolean => key.as_boolean().values().iter().map(u64::from).collect(),
        DataType::Decimal128(precision, _) => {
            let values = key.as_primitive::<Decimal128Type>().values().iter();
            match precision {
                ..=18 => values.map(|&value| value as u64).collect(),
                _ => values.map(|&value| spell(Wide::Short(value as u128))).collect(),
            }
        }
        // SQL has one zero and one NaN.
        of if of.is_floating() => {
            let bits = |&value: &f64| if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits();
            cast(key, &DataType::Float64)?.as_primitive::<Float64Type>().values().iter().map(bits).collect()
        }
        of => match of.primitive_width() {
            Some(8) => ScalarBuffer::new(raw().buffers()[0].clone(), key.offset(), key.len()),
            Some(4) => raw().buffer::<u32>(0)[..key.len()].iter().map(|&value| value.into()).collect(),
            Some(2) => raw().buffer::<u16>(0)[..key.len()].iter().map(|&value| value.into()).collect(),
            Some(1) => raw().buffer::<u8>(0)[..key.len()].iter().map(|&value| value.into()).collect(),
            _ => {
                let converter = RowConverter::new(vec![SortField::new(of.clone())])?;
                let rows = converter.convert_columns(std::slice::from_ref(key))?;
                rows.iter().map(|row| spell(Wide::Long(row.data()))).collect()
            }
        },
    })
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
    fn zeros_and_nans_are_one_key_each() {
        let floats: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        assert_eq!(Dictionary::new(1, 0).intern(&[floats], 4).unwrap(), [0, 0, 1, 1]);
    }
}
