//! A load's rows on their way to their builders: a block of them is cut into *shares*, and each is packed by itself.
//!
//! With a thousand partitions a share has a few hundred rows, so whatever it costs to begin one counts. A share therefore
//! names no columns, and its numbers are only packed into as few bits as they need, much as a segment's are.
//!
//! ```text
//! share:   rows | each column
//! column:  has NULLs: u8 | validity, if so | one or two streams, or texts
//! stream:  least | step | bits: u8 | the low 32 bits of each distance | the rest
//! texts:   entries | a stream of codes, if there are entries | a stream of lengths | size | the bytes, by LZ4
//! ```
//!
//! Shares last only as long as their load, so this is no part of the stored format.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch};
use arrow::array::{StringViewArray, StringViewBuilder};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use bitpacking::{BitPacker, BitPacker1x};
use itertools::Itertools;

use crate::format::{code, common_step, stored_streams};
use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::simd::vectorized;

const BLOCK: usize = BitPacker1x::BLOCK_LEN;
/// A stream's step is guessed from so many of its values, and then tried on all.
const TRIED_FOR_A_STEP: usize = 24;
/// A text that is no longer lies in its view.
const INLINE_BYTES: usize = 12;
/// Every share repeats the block's dictionary, so that may have only one entry for so many of a share's rows.
const ROWS_FOR_AN_ENTRY: usize = 8;

#[derive(Default)]
pub struct Share {
    pub rows: u64,
    /// What they take in memory.
    pub decoded_bytes: u64,
    pub bytes: Vec<u8>,
}

/// Cuts rows of stored types into so many shares, in which they keep their order. `share_of` has an entry for each row.
pub fn pack_shares(rows: &RecordBatch, share_of: &[u32], count: usize) -> Vec<Share> {
    let mut cut = Cut::new(share_of, count);
    for column in rows.columns() {
        cut.add_column(column);
    }
    cut.shares
}

/// The rows of some shares of one table, in their order.
pub fn unpack_shares(shares: &[impl AsRef<[u8]>], schema: &SchemaRef) -> Result<RecordBatch> {
    let unpack = || {
        let mut shares: Vec<_> =
            shares.iter().map(|it| Unpacking::new(it.as_ref())).collect::<Option<_>>()?;
        let columns = schema.fields().iter().map(|field| unpack_column(&mut shares, field.data_type()));
        let columns = columns.collect::<Option<Vec<_>>>()?;
        shares.iter().all(|share| share.rest.is_empty()).then_some(columns)
    };
    let columns = unpack().ok_or_else(|| Error::bug("spooled rows do not have their table's columns"))?;
    Ok(RecordBatch::try_new(schema.clone(), columns)?)
}

/// Shares that grow a column at a time, so that only one column need be in the processor's caches.
struct Cut {
    shares: Vec<Share>,
    /// Where each row goes when the shares are laid end to end.
    places: Vec<u32>,
    arranged: Vec<i64>,
}

impl Cut {
    fn new(share_of: &[u32], count: usize) -> Self {
        let mut shares: Vec<_> = (0..count).map(|_| Share::default()).collect();
        share_of.iter().for_each(|&share| shares[share as usize].rows += 1);
        let (mut next, mut start) = (Vec::new(), 0);
        for share in &mut shares {
            next.push(start);
            start += share.rows as u32;
            share.bytes.extend(share.rows.to_le_bytes());
        }
        let place = |&share: &u32| {
            next[share as usize] += 1;
            next[share as usize] - 1
        };
        Self { shares, places: share_of.iter().map(place).collect(), arranged: vec![0; share_of.len()] }
    }

    /// Gives `add` each share that has rows, with those rows' values.
    fn each(&mut self, values: impl IntoIterator<Item = i64>, mut add: impl FnMut(&mut Share, &mut [i64])) {
        self.places.iter().zip(values).for_each(|(&place, value)| self.arranged[place as usize] = value);
        let mut rest = &mut self.arranged[..];
        for share in self.shares.iter_mut().filter(|share| share.rows > 0) {
            add(share, rest.split_off_mut(..share.rows as usize).expect("the shares add up to the rows"));
        }
    }

    fn add_column(&mut self, column: &ArrayRef) {
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
        let width = column.data_type().primitive_width().or(column.as_string_view_opt().map(|_| 16));
        for share in &mut self.shares {
            share.bytes.push(nulls.is_some().into());
            share.decoded_bytes += share.rows * width.unwrap_or(1) as u64;
        }
        if let Some(nulls) = nulls {
            self.each(nulls.iter().map(i64::from), |share, valid| pack(&mut share.bytes, valid));
        }
        if let Some(texts) = column.as_string_view_opt() {
            return self.add_texts(texts);
        }
        for mut stream in stored_streams(column) {
            // NULLs repeat a real value, so that they cost no bits.
            if let Some(nulls) = nulls {
                let filler = nulls.valid_indices().next().map_or(0, |row| stream[row]);
                (!nulls.inner()).set_indices().for_each(|row| stream[row] = filler);
            }
            self.each(stream, |share, values| pack(&mut share.bytes, values));
        }
    }

    fn add_texts(&mut self, texts: &StringViewArray) {
        let beyond_its_view = |text: &str| if text.len() > INLINE_BYTES { text.len() as u64 } else { 0 };
        match code(texts, texts.len() / self.shares.len() / ROWS_FOR_AN_ENTRY) {
            Some((codes, entries)) if !entries.is_empty() => {
                let (entries, mut dictionary) = (entries.iter().flatten().collect_vec(), Vec::new());
                pack_texts(&mut dictionary, &entries);
                self.each(codes, |share, codes| {
                    share.decoded_bytes +=
                        codes.iter().map(|&it| beyond_its_view(entries[it as usize])).sum::<u64>();
                    share.bytes.extend((entries.len() as u64).to_le_bytes());
                    pack(&mut share.bytes, codes);
                    share.bytes.extend(&dictionary);
                });
            }
            _ => self.each(0.., |share, rows| {
                let text =
                    |&row: &i64| if texts.is_null(row as usize) { "" } else { texts.value(row as usize) };
                let own = rows.iter().map(text).collect_vec();
                share.decoded_bytes += own.iter().copied().map(beyond_its_view).sum::<u64>();
                share.bytes.extend(0u64.to_le_bytes());
                pack_texts(&mut share.bytes, &own);
            }),
        }
    }
}

fn pack_texts(out: &mut Vec<u8>, texts: &[&str]) {
    pack(out, &mut texts.iter().map(|text| text.len() as i64).collect_vec());
    let compressed = lz4_flex::block::compress(texts.concat().as_bytes());
    out.extend((compressed.len() as u64).to_le_bytes());
    out.extend(compressed);
}

/// It uses `values` for its own work.
fn pack(out: &mut Vec<u8>, values: &mut [i64]) {
    let guess = common_step(values.iter().copied().take(TRIED_FOR_A_STEP));
    let (least, step, all) = vectorized(
        #[inline(always)]
        || {
            let least = values.iter().copied().fold(i64::MAX, i64::min);
            let distance = |value: i64| value.wrapping_sub(least) as u64;
            let mut divisor = Divisor::of(guess);
            if guess > 1 && !divisor.divides(values.iter().map(|&value| distance(value))) {
                divisor = Divisor::of(1);
            }
            values.iter_mut().for_each(|value| *value = divisor.quotient(distance(*value)) as i64);
            (least, divisor.value, values.iter().fold(0, |all, value| all | value))
        },
    );
    let bits = 64 - all.leading_zeros() as u8;
    out.extend(least.to_le_bytes());
    out.extend(step.to_le_bytes());
    out.push(bits);
    for (shift, bits) in halves(bits) {
        let (start, each) = (out.len(), BitPacker1x::compressed_block_size(bits));
        out.resize(start + each * values.len().div_ceil(BLOCK), 0);
        for (values, packed) in values.chunks(BLOCK).zip(out[start..].chunks_mut(each)) {
            let mut block = [0; BLOCK];
            block.iter_mut().zip(values).for_each(|(half, value)| *half = (value >> shift) as u32);
            BitPacker1x::new().compress(&block, packed, bits);
        }
    }
}

/// The packer takes 32 bits at most. This gives the shift and the bits of each half that has any.
fn halves(bits: u8) -> impl Iterator<Item = (u32, u8)> {
    [(0, bits.min(32)), (32, bits.saturating_sub(32))].into_iter().filter(|&(_, bits)| bits > 0)
}

/// Divides its own multiples by multiplying them, which is many times faster.
#[derive(Clone, Copy)]
struct Divisor {
    value: u64,
    /// Of its odd part, modulo 2^64.
    inverse: u64,
}

impl Divisor {
    fn of(value: u64) -> Self {
        // An odd number is its own inverse in three bits, and each step of Newton's method doubles those.
        let odd = value >> value.trailing_zeros();
        let inverse = (0..5).fold(odd, |it, _| it.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(it))));
        Self { value, inverse }
    }

    /// Of any other number, this is greater than any true quotient.
    #[inline(always)]
    fn quotient(self, multiple: u64) -> u64 {
        multiple.wrapping_mul(self.inverse).rotate_right(self.value.trailing_zeros())
    }

    #[inline(always)]
    fn divides(self, numbers: impl Iterator<Item = u64>) -> bool {
        numbers.map(|number| self.quotient(number)).fold(0, u64::max) <= u64::MAX / self.value
    }
}

/// One share, from its next column on.
struct Unpacking<'a> {
    rows: usize,
    rest: &'a [u8],
}

impl<'a> Unpacking<'a> {
    fn new(bytes: &'a [u8]) -> Option<Self> {
        let mut share = Self { rows: 0, rest: bytes };
        share.rows = share.number()? as usize;
        Some(share)
    }

    fn number(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.rest.split_off(..8)?.try_into().ok()?))
    }

    /// Appends a stream of so many values.
    fn stream<T>(&mut self, len: usize, out: &mut Vec<T>, convert: impl Fn(i64) -> T) -> Option<()> {
        let (least, step, bits) = (self.number()?, self.number()?, *self.rest.split_off_first()?);
        let mut packed: Vec<(u32, u8, &[u8])> = Vec::new();
        for (shift, bits) in halves(bits) {
            let bytes = BitPacker1x::compressed_block_size(bits) * len.div_ceil(BLOCK);
            packed.push((shift, bits, self.rest.split_off(..bytes).filter(|_| bits <= 32)?));
        }
        vectorized(
            #[inline(always)]
            || {
                for start in (0..len).step_by(BLOCK) {
                    let (mut distances, mut block) = ([0u64; BLOCK], [0; BLOCK]);
                    for (shift, bits, rest) in &mut packed {
                        *rest = &rest[BitPacker1x::new().decompress(rest, &mut block, *bits)..];
                        distances
                            .iter_mut()
                            .zip(block)
                            .for_each(|(it, half)| *it |= u64::from(half) << *shift);
                    }
                    let value =
                        |distance: &u64| convert(least.wrapping_add(distance.wrapping_mul(step)) as i64);
                    out.extend(distances[..BLOCK.min(len - start)].iter().map(value));
                }
            },
        );
        Some(())
    }

    /// `None` inside if the column has no NULL.
    fn validity(&mut self) -> Option<Option<Vec<bool>>> {
        if *self.rest.split_off_first()? == 0 {
            return Some(None);
        }
        let mut valid = Vec::with_capacity(self.rows);
        self.stream(self.rows, &mut valid, |bit| bit != 0).map(|()| Some(valid))
    }

    /// The lengths of so many texts, and their bytes.
    fn texts(&mut self, count: usize) -> Option<(Vec<u32>, Vec<u8>)> {
        let mut lengths = Vec::with_capacity(count);
        self.stream(count, &mut lengths, |length| length as u32)?;
        let (size, whole) = (self.number()? as usize, lengths.iter().map(|&it| it as usize).sum());
        let bytes = lz4_flex::block::decompress(self.rest.split_off(..size)?, whole).ok()?;
        Some((lengths, bytes))
    }

    fn add_texts(&mut self, out: &mut StringViewBuilder) -> Option<()> {
        let valid = self.validity()?;
        let is_valid = |row: usize| valid.as_ref().is_none_or(|valid| valid[row]);
        let entries = self.number()? as usize;
        if entries > 0 {
            let mut codes = Vec::with_capacity(self.rows);
            self.stream(self.rows, &mut codes, |code| code as usize)?;
            let (lengths, bytes) = self.texts(entries)?;
            let mut rest = &bytes[..];
            let entries =
                lengths.iter().map(|&length| str::from_utf8(rest.split_off(..length as usize)?).ok());
            let entries = entries.collect::<Option<Vec<_>>>()?;
            for (row, code) in codes.into_iter().enumerate() {
                out.append_option(Some(entries.get(code)?).filter(|_| is_valid(row)));
            }
            return Some(());
        }
        let (lengths, bytes) = self.texts(self.rows)?;
        // Short texts are copied into their views, so a block of only those would be kept for nothing.
        let has_long = lengths.iter().any(|&length| length as usize > INLINE_BYTES);
        let (bytes, mut start) = (Buffer::from_vec(bytes), 0);
        let block = has_long.then(|| out.append_block(bytes.clone()));
        for (row, length) in lengths.into_iter().enumerate() {
            match block {
                _ if !is_valid(row) => out.append_null(),
                Some(block) => out.try_append_view(block, start, length).ok()?,
                None => out
                    .append_value(str::from_utf8(bytes.get(start as usize..)?.get(..length as usize)?).ok()?),
            }
            start += length;
        }
        Some(())
    }
}

fn unpack_column(shares: &mut [Unpacking], data_type: &DataType) -> Option<ArrayRef> {
    let rows = shares.iter().map(|share| share.rows).sum();
    match data_type {
        DataType::Int8 => narrow::<Int8Type>(shares, data_type, |it| it as i8),
        DataType::Int16 => narrow::<Int16Type>(shares, data_type, |it| it as i16),
        DataType::Int32 => narrow::<Int32Type>(shares, data_type, |it| it as i32),
        DataType::Int64 => narrow::<Int64Type>(shares, data_type, |it| it),
        DataType::Date32 => narrow::<Date32Type>(shares, data_type, |it| it as i32),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            narrow::<TimestampMicrosecondType>(shares, data_type, |it| it)
        }
        DataType::Float32 => narrow::<Float32Type>(shares, data_type, |it| f32::from_bits(it as u32)),
        DataType::Float64 => narrow::<Float64Type>(shares, data_type, |it| f64::from_bits(it as u64)),
        DataType::Decimal128(..=SHORT_DECIMAL_DIGITS, _) => {
            narrow::<Decimal128Type>(shares, data_type, i128::from)
        }
        DataType::Decimal128(..) => {
            let (values, nulls) = unpack_values(shares, |share, values: &mut Vec<i128>| {
                let (start, mut highs) = (values.len(), Vec::with_capacity(share.rows));
                share.stream(share.rows, values, i128::from)?;
                share.stream(share.rows, &mut highs, |high| i128::from(high) << 64)?;
                values[start..].iter_mut().zip(highs).for_each(|(low, high)| *low = low.wrapping_add(high));
                Some(())
            })?;
            let values = PrimitiveArray::<Decimal128Type>::new(values.into(), nulls);
            Some(Arc::new(values.with_data_type(data_type.clone())))
        }
        DataType::Boolean => {
            let (values, nulls) =
                unpack_values(shares, |share, out| share.stream(share.rows, out, |it| it != 0))?;
            Some(Arc::new(BooleanArray::new(values.into(), nulls)))
        }
        DataType::Utf8View => {
            let mut texts = StringViewBuilder::with_capacity(rows);
            shares.iter_mut().try_for_each(|share| share.add_texts(&mut texts))?;
            Some(Arc::new(texts.finish()))
        }
        _ => None,
    }
}

fn narrow<T: ArrowPrimitiveType>(
    shares: &mut [Unpacking],
    data_type: &DataType,
    convert: impl Fn(i64) -> T::Native + Copy,
) -> Option<ArrayRef> {
    let (values, nulls) = unpack_values(shares, |share, out| share.stream(share.rows, out, convert))?;
    Some(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type.clone())))
}

/// `append` reads one share's values, which follow its validity.
fn unpack_values<T>(
    shares: &mut [Unpacking],
    append: impl Fn(&mut Unpacking, &mut Vec<T>) -> Option<()>,
) -> Option<(Vec<T>, Option<NullBuffer>)> {
    let (mut values, mut valid) = (Vec::with_capacity(shares.iter().map(|it| it.rows).sum()), Vec::new());
    for share in shares {
        if let Some(own) = share.validity()? {
            valid.resize(values.len(), true);
            valid.extend(own);
        }
        append(share, &mut values)?;
    }
    let nulls = (!valid.is_empty()).then(|| {
        valid.resize(values.len(), true);
        NullBuffer::new(BooleanBuffer::collect_bool(valid.len(), |row| valid[row]))
    });
    Some((values, nulls.filter(|nulls| nulls.null_count() > 0)))
}
