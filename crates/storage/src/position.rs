//! The one hash of the shard key. It is part of the on-disk format: equal keys must land at equal positions
//! in every table, on every machine and in every later version, or aligned joins silently lose matches.

use std::ops::{Range, RangeInclusive};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The top half of a key's hash. Its own top bits are the partition.
pub type Position = u32;

/// One of so many equal ranges of positions. A cluster's number of partitions only ever doubles, so those that it once
/// had hold whole ones of today: 1 of 4 is 4 to 7 of 16. The widest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    /// A power of two.
    pub of: u32,
    pub number: u32,
}

impl PartitionId {
    pub fn new(number: u32, of: u32) -> Self {
        Self { of, number }
    }

    pub fn positions(self) -> RangeInclusive<Position> {
        positions_of_partition(self.number, self.of)
    }

    /// Which of so many partitions share positions with it.
    pub fn among(self, partitions: u32) -> Range<u32> {
        let (first, last) = self.positions().into_inner();
        partition_of(first, partitions)..partition_of(last, partitions) + 1
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.among(other.of).contains(&other.number)
    }

    /// Itself, and every wider one that it is a part of.
    pub fn and_wider(self) -> impl Iterator<Item = Self> {
        (0..=self.of.ilog2()).map(move |halvings| Self::new(self.number >> halvings, self.of >> halvings))
    }
}

/// The position of each row, given a key of a stored type. A row with a NULL key, or with no key at all,
/// joins nothing by position, so it is dealt at random by `salt` and its index.
pub fn positions(key: Option<&ArrayRef>, rows: usize, salt: u64) -> Vec<Position> {
    hashes(key, rows, salt).into_iter().map(position_in).collect()
}

/// `partitions` is a power of two.
pub fn partition_of(position: Position, partitions: u32) -> u32 {
    ((u64::from(position) * u64::from(partitions)) >> 32) as u32
}

pub fn positions_of_partition(partition: u32, partitions: u32) -> RangeInclusive<Position> {
    let width = (1u64 << 32) / u64::from(partitions);
    let first = u64::from(partition) * width;
    first as Position..=(first + width - 1) as Position
}

/// Whether keys of these two stored types that compare equal always have the same position.
pub fn positions_agree(a: &DataType, b: &DataType) -> bool {
    let scale = |data_type: &DataType| match data_type {
        DataType::Decimal64(_, scale) | DataType::Decimal128(_, scale) => Some(*scale),
        other => other.is_signed_integer().then_some(0),
    };
    a == b || (a.is_floating() && b.is_floating()) || (scale(a).is_some() && scale(a) == scale(b))
}

#[inline(always)]
pub(crate) fn position_in(hash: u64) -> Position {
    (hash >> 32) as Position
}

/// The whole hashes. Their lower halves tell apart the keys that share a position.
pub(crate) fn hashes(key: Option<&ArrayRef>, rows: usize, salt: u64) -> Vec<u64> {
    let salt = mix(mix(salt));
    let dealt = |row: usize| mix(salt.wrapping_add(row as u64));
    let Some(key) = key else {
        return (0..rows).map(dealt).collect();
    };
    let mut hashes = hash_values(key);
    if let Some(nulls) = key.nulls() {
        for row in (!nulls.inner()).set_indices() {
            hashes[row] = dealt(row);
        }
    }
    hashes
}

/// One hash for each slot, NULL or not.
pub(crate) fn hash_values(values: &dyn Array) -> Vec<u64> {
    fn each<T: ArrowPrimitiveType>(values: &dyn Array, hash: impl Fn(T::Native) -> u64) -> Vec<u64> {
        values.as_primitive::<T>().values().iter().map(|&value| hash(value)).collect()
    }
    match values.data_type() {
        DataType::Boolean => values.as_boolean().values().iter().map(|value| mix(value.into())).collect(),
        DataType::Int8 => each::<Int8Type>(values, hash_integer),
        DataType::Int16 => each::<Int16Type>(values, hash_integer),
        DataType::Int32 => each::<Int32Type>(values, hash_integer),
        DataType::Int64 => each::<Int64Type>(values, hash_integer),
        DataType::Date32 => each::<Date32Type>(values, hash_integer),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            each::<TimestampMicrosecondType>(values, hash_integer)
        }
        DataType::Float32 => each::<Float32Type>(values, hash_float),
        DataType::Float64 => each::<Float64Type>(values, hash_float),
        DataType::Decimal64(..) => each::<Decimal64Type>(values, hash_integer),
        DataType::Decimal128(..) => each::<Decimal128Type>(values, |value| {
            i64::try_from(value).map_or_else(|_| xxh3_64(&value.to_le_bytes()), hash_integer)
        }),
        DataType::Utf8View => values.as_string_view().bytes_iter().map(xxh3_64).collect(),
        other => unreachable!("{other} is not a stored type; normalize the batch first"),
    }
}

#[inline(always)]
pub(crate) fn hash_integer(value: impl Into<i64>) -> u64 {
    mix(value.into() as u64)
}

/// Adding zero turns -0 into 0, and all NaNs are one key.
fn hash_float(value: impl Into<f64>) -> u64 {
    let value: f64 = value.into();
    mix(if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() })
}

/// SplitMix64. It is one-to-one, so two integers never share a whole hash.
#[inline(always)]
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
