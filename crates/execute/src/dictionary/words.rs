//! A key column of any type as one 64-bit word for each row. A value that is too wide for that is *spelled*: it
//! gets a number, or between nodes, a hash.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, UInt32Type};
use arrow::row::{RowConverter, SortField};
use ballpark_error::Result;
use ballpark_storage::mapped;
use hashbrown::{HashMap, HashTable};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::table::hash;
use super::{ABSENT, nulls_of};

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
pub enum Wide<'a> {
    Short(u128),
    Long(&'a [u8]),
}

/// The words given so far to one column's wide values.
#[derive(Debug, Default)]
pub struct Spellings {
    short: HashMap<u128, u32>,
    /// Each one's hash, place in `text`, and number. Millions of boxes would take seconds to free or to hash again.
    long: HashTable<(u64, Range<usize>, u32)>,
    text: Vec<u8>,
    /// The texts of the last Arrow dictionary, and the word of each that has been met.
    by_code: Option<(ArrayRef, Vec<u32>)>,
}

impl Spellings {
    pub fn bytes(&self) -> usize {
        32 * (self.short.len() + self.long.len()) + self.text.len()
    }

    /// The [`words`] of a column, of which new values get new ones. In an Arrow dictionary, each text is hashed only once.
    pub fn intern_all(&mut self, key: &ArrayRef) -> Result<ScalarBuffer<u64>> {
        let Some(coded) = key.as_dictionary_opt::<UInt32Type>() else {
            return words(key, |value| self.intern(value));
        };
        let (codes, texts) = (coded.keys().values(), coded.values());
        let known = self.by_code.take().filter(|(known, _)| Arc::ptr_eq(known, texts));
        let mut by_code = known.map_or_else(|| vec![ABSENT; texts.len()], |(_, words)| words);
        let known = &by_code[..];
        let mut found = mapped(codes, move |code| u64::from(known[code as usize]));
        if found.iter().fold(0, |all, word| all | word) == u64::from(ABSENT) {
            // A word of zero marks a code as listed, until it has its own.
            let is_new = |code: &u32| {
                by_code[*code as usize] == ABSENT && {
                    by_code[*code as usize] = 0;
                    true
                }
            };
            let rows = Vec::from_iter(found.iter().positions(|&word| word as u32 == ABSENT));
            let new = UInt32Array::from_iter_values(rows.iter().map(|&row| codes[row]).filter(is_new));
            for (&code, &word) in new.values().iter().zip(&self.intern_all(&take(texts, &new, None)?)?) {
                by_code[code as usize] = word as u32;
            }
            rows.into_iter().for_each(|row| found[row] = by_code[codes[row] as usize].into());
        }
        self.by_code = Some((texts.clone(), by_code));
        Ok(found.into())
    }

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
    pub fn find(&self, value: Wide) -> u64 {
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
pub fn words(key: &ArrayRef, mut spell: impl FnMut(Wide) -> u64) -> Result<ScalarBuffer<u64>> {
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
            Some(4) => mapped(&raw().buffer::<u32>(0)[..key.len()], u64::from).into(),
            Some(2) => mapped(&raw().buffer::<u16>(0)[..key.len()], u64::from).into(),
            Some(1) => mapped(&raw().buffer::<u8>(0)[..key.len()], u64::from).into(),
            _ => {
                let converter = RowConverter::new(vec![SortField::new(of.clone())])?;
                let rows = converter.convert_columns(std::slice::from_ref(key))?;
                rows.iter().map(|row| spell(Wide::Long(row.data()))).collect()
            }
        },
    })
}
