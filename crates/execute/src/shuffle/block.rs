//! Rows as they travel and wait.
//!
//! A block is copied about six times on its way, encrypted, and perhaps spilled, so it pays to make it small
//! by any means that costs no more than a copy. Integers become distances from the least, in as few bits as
//! the farthest needs, and strings that repeat become numbers. Whatever is left goes as Arrow does.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, StringViewArray, UInt32Array, make_array};
use arrow::buffer::Buffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, UInt32Type};
use ballpark_error::{Code, Error, Result};
use ballpark_estimate::Mark;
use ballpark_storage::{mapped, vectorized};
use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::dictionary::Keys;
use crate::frame::{Frame, pack, unpack};

/// Strings are numbered if no more than half of this many, the first, are distinct.
const TRIED_STRINGS: usize = 256;
/// What an index takes for each row, besides its columns.
const INDEX_BYTES_PER_ROW: usize = 48;

/// Some rows of one side, with their marks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ShuffleBlock {
    rows: usize,
    opened_bytes: usize,
    has_outliers: bool,
    checksum: u64,
    pub bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Column {
    Integers { of: DataType, least: i64, distances: Packed, validity: Option<Bytes> },
    Numbered { values: Vec<Option<String>>, numbers: Packed },
    Arrow(Bytes),
}

/// Each number is shifted right, and then takes so many bits. Zeros at the end are left out.
#[derive(Serialize, Deserialize)]
struct Packed {
    shift: u8,
    bits: u8,
    bytes: Bytes,
}

impl ShuffleBlock {
    /// Without `packing`, everything goes as it is in memory.
    pub(crate) fn of(frame: &Frame, packing: bool) -> Result<Self> {
        let column = |array| if packing { Column::packed(array) } else { Column::arrow(array) };
        let columns = frame.columns.iter().map(column).collect::<Result<Vec<_>>>()?;
        let marks = if packing { Packed::of(&frame.draws) } else { Packed::with(&frame.draws, 0, 32) };
        let bytes: Bytes =
            postcard::to_stdvec(&(columns, marks)).map_err(Error::bug)?.into_boxed_slice().into();
        let has_outliers =
            Mark(frame.draws.iter().fold(0, |all, mark| all | mark)).as_partner() != Mark::default();
        Ok(Self {
            rows: frame.rows(),
            opened_bytes: frame.bytes(),
            has_outliers,
            checksum: xxh3_64(&bytes),
            bytes,
        })
    }

    pub(crate) fn open(&self) -> Result<Frame> {
        // A mapped file need not give the same bytes twice.
        let bytes = self.bytes.to_vec();
        if xxh3_64(&bytes) != self.checksum {
            return Err(Error::user(
                Code::DamagedBlock,
                "a worker's disk damaged what a join had spilled to it",
            ));
        }
        let (columns, marks): (Vec<Column>, Packed) = postcard::from_bytes(&bytes).map_err(Error::bug)?;
        let columns = columns.into_iter().map(|column| column.open(self.rows)).collect::<Result<_>>()?;
        Ok(Frame::new(columns, marks.open(self.rows)?))
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Whether some row is not of the ordinary class.
    pub(crate) fn has_outliers(&self) -> bool {
        self.has_outliers
    }

    pub(crate) fn opened_bytes(&self) -> usize {
        self.opened_bytes
    }

    /// About the most memory that it takes to index its rows, which are copied on the way.
    pub fn working_bytes(&self) -> usize {
        3 * self.opened_bytes + INDEX_BYTES_PER_ROW * self.rows
    }
}

/// Runs of blocks that each take no more than `most` bytes to index, or else are a single block.
pub(super) fn portions(mut blocks: &[ShuffleBlock], most: usize) -> impl Iterator<Item = &[ShuffleBlock]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fit = blocks.iter().take_while(|block| {
            bytes += block.working_bytes();
            bytes <= most
        });
        blocks.split_off(..fit.count().max(1))
    })
}

impl Column {
    fn arrow(array: &ArrayRef) -> Result<Self> {
        pack(std::slice::from_ref(array), array.len()).map(Self::Arrow)
    }

    fn packed(array: &ArrayRef) -> Result<Self> {
        let (of, data) = (array.data_type(), array.to_data());
        let distances = match of.primitive_width().filter(|_| !of.is_floating()) {
            Some(8) => distances(&data.buffer::<i64>(0)[..data.len()]),
            Some(4) => distances(&data.buffer::<i32>(0)[..data.len()]),
            None if *of == DataType::Utf8View => return Self::numbered(array),
            None if let Some(coded) = array.as_dictionary_opt::<UInt32Type>()
                && *coded.values().data_type() == DataType::Utf8View
                && coded.values().len() <= TRIED_STRINGS
                && array.null_count() == 0 =>
            {
                return Self::listed(coded.values(), coded.keys().values());
            }
            _ => None,
        };
        let Some((least, distances)) = distances else { return Self::arrow(array) };
        let validity = data.nulls().map(|nulls| Bytes::copy_from_slice(&nulls.inner().sliced()));
        Ok(Self::Integers { of: of.clone(), least, distances: Packed::of(&distances), validity })
    }

    fn numbered(strings: &ArrayRef) -> Result<Self> {
        let (mut values, tried) =
            (Keys::new(vec![strings.data_type().clone()]), TRIED_STRINGS.min(strings.len()));
        values.intern(&[strings.slice(0, tried)], tried)?;
        if 2 * values.len() > TRIED_STRINGS {
            return Self::arrow(strings);
        }
        let (numbers, _) = values.intern(std::slice::from_ref(strings), strings.len())?;
        Self::listed(&values.columns()?[0], &numbers)
    }

    /// Each row has the string with its number.
    fn listed(values: &ArrayRef, numbers: &[u32]) -> Result<Self> {
        ballpark_memory::afford(ballpark_memory::shown_bytes(values))?;
        let values = values.as_string_view().iter().map(|value| value.map(String::from)).collect();
        Ok(Self::Numbered { values, numbers: Packed::of(numbers) })
    }

    fn open(self, rows: usize) -> Result<ArrayRef> {
        match self {
            Self::Arrow(bytes) => unpack(&bytes)?.0.pop().ok_or_else(malformed),
            Self::Numbered { values, numbers } => {
                Ok(take(&StringViewArray::from(values), &UInt32Array::from(numbers.open(rows)?), None)?)
            }
            Self::Integers { of, least, distances, validity } => {
                let (distances, value) =
                    (distances.open(rows)?, move |by: u32| least.wrapping_add(by.into()));
                let values = match of.primitive_width() {
                    Some(4) => Buffer::from_vec(mapped(&distances, move |by| value(by) as i32)),
                    _ => Buffer::from_vec(mapped(&distances, value)),
                };
                let data = ArrayData::builder(of).len(rows).add_buffer(values);
                Ok(make_array(data.null_bit_buffer(validity.map(Buffer::from)).build()?))
            }
        }
    }
}

/// The least of some integers and each one's distance from it, unless that takes over 32 bits.
fn distances<T: Copy + Ord + Into<i64>>(values: &[T]) -> Option<(i64, Vec<u32>)> {
    let span = (*values.first()?, *values.first()?);
    let (least, most) = vectorized(
        #[inline(always)]
        || values.iter().fold(span, |(least, most), &value| (least.min(value), most.max(value))),
    );
    let (least, most) = (least.into(), most.into());
    let distances = || mapped(values, move |value| value.into().wrapping_sub(least) as u32);
    u32::try_from(i64::abs_diff(most, least)).is_ok().then(|| (least, distances()))
}

impl Packed {
    const BLOCK: usize = BitPacker4x::BLOCK_LEN;

    fn of(numbers: &[u32]) -> Self {
        let used = numbers.iter().fold(0, |used, number| used | number);
        let shift = used.trailing_zeros() % 32;
        Self::with(numbers, shift as u8, (32 - (used >> shift).leading_zeros()) as u8)
    }

    fn with(numbers: &[u32], shift: u8, bits: u8) -> Self {
        let (packer, size) = (BitPacker4x::new(), BitPacker4x::compressed_block_size(bits));
        let mut bytes = vec![0; numbers.len().div_ceil(Self::BLOCK) * size];
        for (numbers, bytes) in numbers.chunks(Self::BLOCK).zip(bytes.chunks_mut(size.max(1))) {
            let mut block = [0; Self::BLOCK];
            block.iter_mut().zip(numbers).for_each(|(shifted, number)| *shifted = number >> shift);
            packer.compress(&block, bytes, bits);
        }
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        Self { shift, bits, bytes: bytes.into() }
    }

    fn open(&self, count: usize) -> Result<Vec<u32>> {
        let (packer, size) = (BitPacker4x::new(), BitPacker4x::compressed_block_size(self.bits));
        if self.shift >= 32 || self.bits > 32 || self.bytes.len() > count.div_ceil(Self::BLOCK) * size {
            return Err(malformed());
        }
        let mut numbers = vec![0; count.next_multiple_of(Self::BLOCK)];
        for (block, bytes) in numbers.chunks_mut(Self::BLOCK).zip(self.bytes.chunks(size.max(1))) {
            let padded = (bytes.len() < size).then(|| [bytes, &vec![0; size - bytes.len()]].concat());
            packer.decompress(padded.as_deref().unwrap_or(bytes), block, self.bits);
            block.iter_mut().for_each(|number| *number <<= self.shift);
        }
        numbers.truncate(count);
        Ok(numbers)
    }
}

fn malformed() -> Error {
    Error::bug("a block is malformed")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{BooleanArray, Date32Array, Float64Array, Int64Array, UInt64Array};
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;

    /// The owner's portions are cut by these sizes. If they are too large, it reads all its left rows for each of very many.
    #[test]
    fn a_block_is_not_charged_for_the_rows_that_it_was_cut_from() {
        let bytes = |rows: usize| {
            let columns: [ArrayRef; 2] = [
                Arc::new(StringViewArray::from(vec!["spot"; rows])),
                Arc::new(BooleanArray::from(vec![true; rows])),
            ];
            let frame = Frame::new(columns.into(), vec![0; rows]).slice(0..100);
            ShuffleBlock::of(&frame, true).unwrap().working_bytes()
        };
        assert_eq!(bytes(100_000), bytes(100));
    }

    proptest! {
        #[test]
        fn rows_come_back_the_same(
            offsets in proptest::collection::vec(weighted(0.9, any::<i64>()), 1..600),
            least: i64,
            dropped_bits in 0..64,
            skipped in 0..9_usize,
            packing: bool,
        ) {
            let values = || offsets.iter().map(|by| by.map(|by| least.wrapping_add(by >> dropped_bits)));
            let columns: [ArrayRef; 5] = [
                Arc::new(values().collect::<Int64Array>()),
                Arc::new(values().map(|value| value.map(|value| value as u64)).collect::<UInt64Array>()),
                Arc::new(values().map(|value| value.map(|value| value as i32)).collect::<Date32Array>()),
                Arc::new(values().map(|value| value.map(|value| value as f64)).collect::<Float64Array>()),
                Arc::new(values().map(|value| value.map(|value| value.to_string())).collect::<StringViewArray>()),
            ];
            let draws = values().map(|value| (value.unwrap_or(0) as u32) << 3).collect();
            let frame = Frame::new(columns.into(), draws).slice(skipped.min(offsets.len() - 1)..offsets.len());
            let opened = ShuffleBlock::of(&frame, packing)?.open()?;
            prop_assert_eq!((opened.columns, opened.draws), (frame.columns, frame.draws));
        }
    }
}
