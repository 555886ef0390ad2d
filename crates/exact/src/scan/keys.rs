//! A set of keys as a bitmap: a bit for each value where they are integers that lie close together, and otherwise a bit for
//! each hash, which lets about one non-matching key in thirty through.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::compute::{cast, max, min};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_storage::{Position, Rows, positions};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A bit for each value is worth having up to this many for each key, or up to a size that any cache holds.
const MOST_BITS_A_KEY: u64 = 128;
const CACHED_BITS: u64 = 1 << 21;
const HASHED_BITS_A_KEY: u64 = 32;
/// The positions travel with every request for a scan.
const MOST_SOUGHT: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub struct KeyFilter {
    low: i64,
    high: i64,
    /// How many bits of its hash give a key's place. `None` if that is its distance from `low`.
    hash_bits: Option<u32>,
    bits: Bytes,
    count: u64,
    id: u64,
    /// If the keys are few, where each lies in a table that is sharded by it, ascending. Only a planner needs them.
    #[serde(skip)]
    positions: Option<Vec<Position>>,
}

impl KeyFilter {
    /// `None` unless these are integers, dates or texts.
    pub fn of(parts: &[ArrayRef]) -> Result<Option<Self>> {
        let is_key = |of: &DataType| of.is_signed_integer() || of.is_string() || *of == DataType::Date32;
        if !parts.iter().all(|part| is_key(part.data_type())) {
            return Ok(None);
        }
        let is_few = parts.iter().map(|part| part.len()).sum::<usize>() <= MOST_SOUGHT;
        let positions = is_few.then(|| positions_of(parts)).transpose()?;
        let parts: Vec<Int64Array> = parts.iter().map(integers).collect::<Result<_>>()?;
        let low = parts.iter().filter_map(min).min().unwrap_or(0);
        let high = parts.iter().filter_map(max).max().unwrap_or(0);
        let rows = parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let is_dense = high.abs_diff(low) < CACHED_BITS.max(MOST_BITS_A_KEY * rows);
        let hash_bits = (!is_dense).then(|| (HASHED_BITS_A_KEY * rows.max(1024)).next_power_of_two().ilog2());
        let mut bits = vec![
            0u8;
            hash_bits.map_or_else(|| high.abs_diff(low) + 1, |bits| 1 << bits).div_ceil(8)
                as usize
        ];
        for key in parts.iter().flatten().flatten() {
            let at = hash_bits.map_or(key.abs_diff(low), |bits| hashed(key, bits));
            bits[at as usize / 8] |= 1 << (at % 8);
        }
        let count = bits.iter().map(|byte| u64::from(byte.count_ones())).sum();
        let id = xxh3_64_with_seed(&bits, low as u64);
        Ok(Some(Self { low, high, hash_bits, bits: bits.into(), count, id, positions }))
    }

    pub fn positions(&self) -> Option<&[Position]> {
        self.positions.as_deref()
    }

    /// The same for filters that pass the same keys.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// About how many different keys it was made of.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn range(&self) -> (i64, i64) {
        (self.low, self.high)
    }

    /// About how many of them lie in a range. It is zero only if none does.
    fn count_between(&self, low: i64, high: i64) -> f64 {
        let (low, high) = (low.max(self.low), high.min(self.high));
        let width = |low: i64, high: i64| high.abs_diff(low) as f64 + 1.0;
        match self.hash_bits {
            _ if low > high => 0.0,
            Some(_) => self.count as f64 * width(low, high) / width(self.low, self.high),
            None => {
                let (first, bits) = (low.abs_diff(self.low) as usize, high.abs_diff(low) as usize + 1);
                BooleanBuffer::new(Buffer::from(self.bits.clone()), first, bits).count_set_bits() as f64
            }
        }
    }

    /// About how many of a column's values pass, given their range if they have one.
    pub fn count_within(&self, range: Option<(i64, i64)>) -> f64 {
        range.map_or(self.count as f64, |(low, high)| self.count_between(low, high))
    }

    pub fn may_hold_between(&self, low: i64, high: i64) -> bool {
        // Counting a long range would cost more than it is likely to save.
        let is_long = high.min(self.high).saturating_sub(low.max(self.low)) > 1 << 16;
        is_long || self.count_between(low, high) > 0.0
    }

    pub fn passing(&self, rows: &Rows, column: usize, of: &DataType) -> Result<Rows> {
        let (bits, low) = (&self.bits[..], self.low);
        match self.hash_bits {
            _ if of.is_string() => rows.matching(column, |texts| self.test(&texts)),
            Some(hash_bits) => rows.passing(column, move |key| is_set(bits, hashed(key, hash_bits)), false),
            None => rows.passing(column, move |key| is_set(bits, key.wrapping_sub(low) as u64), false),
        }
    }

    /// Which of these keys pass.
    pub fn test(&self, keys: &ArrayRef) -> Result<BooleanBuffer> {
        let place =
            |key: i64| self.hash_bits.map_or(key.wrapping_sub(self.low) as u64, |bits| hashed(key, bits));
        Ok(integers(keys)?.iter().map(|key| key.is_some_and(|key| is_set(&self.bits, place(key)))).collect())
    }
}

/// Integers of every width, and dates, have the positions of the same numbers in 64 bits.
fn positions_of(parts: &[ArrayRef]) -> Result<Vec<Position>> {
    let mut all = Vec::new();
    for part in parts {
        let stored = if part.data_type().is_string() { DataType::Utf8View } else { DataType::Int64 };
        all.extend(positions(Some(&cast(part, &stored)?), part.len(), 0));
    }
    all.sort_unstable();
    all.dedup();
    Ok(all)
}

/// A text stands for its hash.
fn integers(keys: &ArrayRef) -> Result<Int64Array> {
    if !keys.data_type().is_string() {
        return Ok(cast(keys, &DataType::Int64)?.as_primitive().clone());
    }
    let texts = cast(keys, &DataType::Utf8View)?;
    let hashes = texts.as_string_view().bytes_iter().map(|text| xxh3_64(text) as i64);
    Ok(Int64Array::new(hashes.collect(), keys.nulls().cloned()))
}

fn is_set(bits: &[u8], at: u64) -> bool {
    bits.get((at / 8) as usize).is_some_and(|byte| byte >> (at % 8) & 1 == 1)
}

fn hashed(key: i64, bits: u32) -> u64 {
    (key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)
}
