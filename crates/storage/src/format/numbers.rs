//! A stream of nullable 64-bit integers. Every column is made of these.
//!
//! A page stores each value as its distance from the page's least, in as few bits as the farthest needs.
//! Distances are first divided by the stream's *step*, their greatest common divisor, which is what makes
//! timestamps in whole seconds or prices in whole dollars small.
//!
//! ```text
//! least: i64 | bits: u8 | has NULLs: u8 | validity, if so | low 32 bits, packed | high bits, packed
//! ```
//!
//! A stream that is constant, all NULL or evenly spaced is a [`Line`], and has no pages.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use arrow::util::bit_util::get_bit;
use ballpark_error::Result;
use bitpacking::{BitPacker, BitPacker8x};
use serde::{Deserialize, Serialize};

use super::pages::{Pages, Writer};
use super::pinned::{Copies, Pinned};
use super::{Ahead, Line, Need, Selection, corrupt, fetch};
use crate::paging::{Contents, NO_STOP};
use crate::simd::{extend_mapped, vectorized};

/// One block of the packer: 256 values.
pub const PAGE_VALUES: usize = BitPacker8x::BLOCK_LEN;
/// A range no longer than this is read as a block of just this length, and the excess is dropped. That spares
/// it a loop whose length the processor cannot predict.
const BLOCK: usize = 16;
/// So few pinned values are searched in next to no time.
const FEW_PINNED: usize = 128;
/// A read is taken to be of outliers if a pinned value is among so many of its first.
const TRIED_FOR_PINNED: usize = 4;
/// Pinned values lie at least so far apart, on average.
const PINNED_SPACING: usize = 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Numbers {
    values: Values,
    len: u32,
    step: u64,
    pinned: Option<Pinned>,
}

#[derive(Serialize, Deserialize)]
enum Values {
    Paged(Pages),
    /// `None` if all are NULL.
    Line(Option<Line>),
}

impl Numbers {
    pub fn write(writer: &mut Writer, values: &[i64], nulls: Option<&NullBuffer>, pin: &[u32]) -> Self {
        let line = match nulls.map_or(0, NullBuffer::null_count) {
            0 => Line::of(values).map(Some),
            nulls => (nulls == values.len()).then_some(None),
        };
        if let Some(line) = line {
            return Self { values: Values::Line(line), len: values.len() as u32, step: 1, pinned: None };
        }
        let step = match nulls {
            Some(nulls) => common_step(nulls.valid_indices().map(|index| values[index])),
            None => common_step(values.iter().copied()),
        };
        let pages = writer.pages(values.len().div_ceil(PAGE_VALUES), |page, file| {
            let (start, len) = (page * PAGE_VALUES, PAGE_VALUES.min(values.len() - page * PAGE_VALUES));
            let nulls = nulls.map(|nulls| nulls.slice(start, len)).filter(|nulls| nulls.null_count() > 0);
            write_page(file, &values[start..start + len], nulls, step);
        });
        let pin = pin.iter().filter(|&&index| nulls.is_none_or(|nulls| nulls.is_valid(index as usize)));
        let pinned = Pinned::write(writer, pin.map(|&index| (index, values[index as usize])));
        Self { values: Values::Paged(pages), len: values.len() as u32, step, pinned }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    fn pages(&self) -> Option<&Pages> {
        if let Values::Paged(pages) = &self.values { Some(pages) } else { None }
    }

    pub fn is_resident(&self, file: &Contents) -> bool {
        self.pages().is_none_or(|pages| pages.is_resident(file))
    }

    /// What reading these values takes. A line takes nothing.
    pub fn need<'a>(&'a self, file: &'a Contents, at: Selection) -> Option<Need<'a>> {
        Some(Need { file, pages: self.pages()?, pinned: self.pinned.as_ref(), at: Cow::Owned(at) })
    }

    /// The same through a [cursor](Self::cursor), which does not look at pinned values.
    pub(super) fn cursor_need<'a>(&'a self, file: &'a Contents, at: &'a Selection) -> Option<Need<'a>> {
        Some(Need { file, pages: self.pages()?, pinned: None, at: Cow::Borrowed(at) })
    }

    pub(super) fn cursor<'a>(&'a self, file: &'a Contents) -> Cursor<'a> {
        Cursor {
            numbers: self,
            file,
            page: usize::MAX,
            least: 0,
            validity: None,
            low: [0; PAGE_VALUES + BLOCK],
            high: None,
            ahead: None,
            copies: None,
            is_fetched: self.is_resident(file),
        }
    }

    pub fn read<T>(
        &self,
        file: &Contents,
        at: &Selection,
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        self.read_ahead(file, at, &Ahead::default(), out, convert)
    }

    /// Lists the pages that reading these values will unpack, unless the disk may be needed for some.
    pub fn list_pages<'a>(
        &self,
        file: &'a Contents,
        at: &Selection,
        pages: &mut Vec<&'a [u8]>,
    ) -> Result<()> {
        let Some(stored) = self.pages().filter(|pages| pages.is_resident(file)) else { return Ok(()) };
        let (copies, mut unlisted) = (self.copies(file, at, true)?, 0);
        let mut list = |first: u32, last: u32| {
            let these = unlisted.max(first as usize / PAGE_VALUES)..last as usize / PAGE_VALUES + 1;
            if !these.is_empty() && copies.is_none_or(|copies| copies.of_range(&(first..last + 1)).is_none())
            {
                unlisted = these.end;
                for page in these {
                    pages.push(stored.unchecked(file, page).unwrap_or_default());
                }
            }
        };
        vectorized(
            #[inline(always)]
            || match at {
                Selection::Ranges(ranges) => ranges.iter().for_each(|range| list(range.start, range.end - 1)),
                Selection::List(all) => {
                    for here in by_page(all) {
                        list(here[0], here[here.len() - 1]);
                    }
                }
            },
        );
        Ok(())
    }

    /// As [`Self::read`], where `ahead` has been given [those pages](Self::list_pages).
    pub fn read_ahead<T>(
        &self,
        file: &Contents,
        at: &Selection,
        ahead: &Ahead,
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        let mut cursor = self.cursor(file);
        if let Some(need) = self.cursor_need(file, at).filter(|_| !cursor.is_fetched) {
            fetch(&[Need { pinned: self.pinned.as_ref(), ..need }], false, NO_STOP)?;
        }
        cursor.copies = self.copies(file, at, cursor.is_fetched)?;
        (cursor.ahead, cursor.is_fetched) = (Some(ahead), true);
        vectorized(
            #[inline(always)]
            || match at {
                Selection::Ranges(ranges) => {
                    for range in ranges {
                        cursor.read_range(range.clone(), out, convert)?;
                    }
                    Ok(())
                }
                Selection::List(list) => cursor.read_list(list, out, convert),
            },
        )
    }

    /// The pinned values, if they are worth looking at for this read.
    #[inline]
    fn copies(&self, file: &Contents, at: &Selection, is_resident: bool) -> Result<Option<&Copies>> {
        let Some(pinned) = &self.pinned else { return Ok(None) };
        if !is_resident || pinned.len() <= FEW_PINNED {
            return pinned.copies(file).map(Some);
        }
        // Where a page has many of the values, unpacking it is quicker than finding each.
        if at.is_denser_than(PINNED_SPACING) {
            return Ok(None);
        }
        let copies = pinned.copies(file)?;
        Ok(match at {
            Selection::Ranges(ranges) => {
                ranges.iter().take(TRIED_FOR_PINNED).any(|it| copies.of_range(it).is_some())
            }
            Selection::List(list) => list.iter().take(TRIED_FOR_PINNED).any(|&index| copies.has(index)),
        }
        .then_some(copies))
    }
}

/// Values read so far. A NULL holds an arbitrary value.
pub(crate) struct Decoded<T> {
    pub values: Vec<T>,
    /// Covers the values up to the last page that had a NULL. The rest are valid.
    validity: BooleanBufferBuilder,
}

impl<T> Decoded<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { values: Vec::with_capacity(capacity + BLOCK), validity: BooleanBufferBuilder::new(0) }
    }

    pub fn finish(mut self) -> (Vec<T>, Option<NullBuffer>) {
        let nulls = (!self.validity.is_empty()).then(|| NullBuffer::new(self.validity().finish()));
        (self.values, nulls.filter(|nulls| nulls.null_count() > 0))
    }

    #[inline(always)]
    fn extend(&mut self, from: &[u32], convert: impl Fn(u32) -> T) {
        extend_mapped(&mut self.values, from, convert);
    }

    #[inline]
    pub(super) fn push(&mut self, value: T, valid: bool) {
        if !valid {
            self.validity().append(false);
        }
        self.values.push(value);
    }

    fn validity(&mut self) -> &mut BooleanBufferBuilder {
        self.validity.append_n(self.values.len() - self.validity.len(), true);
        &mut self.validity
    }
}

/// Reads a stream, and keeps the last page unpacked.
pub(super) struct Cursor<'a> {
    numbers: &'a Numbers,
    file: &'a Contents,
    page: usize,
    least: i64,
    validity: Option<[u8; PAGE_VALUES / 8]>,
    low: [u32; PAGE_VALUES + BLOCK],
    high: Option<Box<[u32; PAGE_VALUES]>>,
    ahead: Option<&'a Ahead<'a>>,
    copies: Option<&'a Copies>,
    /// Whether the pages that it will turn to are known to be in memory.
    is_fetched: bool,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn get(&mut self, index: u32) -> Result<i64> {
        self.turn_to(index)?;
        Ok(self.value(index as usize % PAGE_VALUES))
    }

    /// Of an index on the page that was read last.
    pub fn is_valid(&self, index: u32) -> bool {
        self.validity.as_ref().is_none_or(|validity| get_bit(validity, index as usize % PAGE_VALUES))
    }

    /// In a sorted stream of 32-bit numbers, how many of this page's values are less than `value`.
    pub fn count_below(&mut self, page: usize, value: i64) -> Result<u32> {
        let start = page * PAGE_VALUES;
        self.turn_to(start as u32)?;
        let low = &self.low[..PAGE_VALUES.min(self.numbers.len as usize - start)];
        Ok(low.partition_point(|&distance| self.at_distance(distance.into()) < value) as u32)
    }

    #[inline(always)]
    pub fn read_range<T>(
        &mut self,
        Range { mut start, end }: Range<u32>,
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        if let Some(values) = self.copies_unless_at(start).and_then(|copies| copies.of_range(&(start..end))) {
            out.values.extend(values.map(convert));
            return Ok(());
        }
        while start < end {
            self.turn_to(start)?;
            let first = start as usize % PAGE_VALUES;
            let slots = first..PAGE_VALUES.min(first + (end - start) as usize);
            start += slots.len() as u32;
            if let Some(validity) = &self.validity {
                out.validity().append_packed_range(slots.clone(), validity);
            }
            match self.short_cut() {
                Some(value_of) if slots.len() <= BLOCK => {
                    let len = out.values.len() + slots.len();
                    out.extend(&self.low[first..][..BLOCK], move |low| convert(value_of(low)));
                    out.values.truncate(len);
                }
                Some(value_of) => out.extend(&self.low[slots], move |low| convert(value_of(low))),
                None => out.values.extend(slots.map(|slot| convert(self.value(slot)))),
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn read_list<T>(
        &mut self,
        list: &[u32],
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        for here in by_page(list) {
            let last = here[here.len() - 1];
            if let Some(values) = self.copies_unless_at(last).and_then(|copies| copies.of_list(here)) {
                out.values.extend(values.map(convert));
                continue;
            }
            self.turn_to(last)?;
            let slots = here.iter().map(|&index| index as usize % PAGE_VALUES);
            if let Some(validity) = &self.validity {
                let builder = out.validity();
                for some in here.chunks(64) {
                    let is_valid = |index: u32| u64::from(get_bit(validity, index as usize % PAGE_VALUES));
                    builder.append_word(
                        some.iter().rfold(0, |word, &index| word << 1 | is_valid(index)),
                        some.len(),
                    );
                }
            }
            if let Some(value_of) = self.short_cut() {
                let low = &self.low;
                out.extend(here, move |index| convert(value_of(low[index as usize % PAGE_VALUES])));
            } else {
                out.values.extend(slots.map(|slot| convert(self.value(slot))));
            }
        }
        Ok(())
    }

    /// The pinned values, unless this one is on the page at hand.
    #[inline]
    fn copies_unless_at(&self, index: u32) -> Option<&'a Copies> {
        self.copies.filter(|_| index as usize / PAGE_VALUES != self.page)
    }

    /// Most pages need only a 32-bit multiplication and an addition, which vectorise.
    #[inline(always)]
    fn short_cut(&self) -> Option<impl Fn(u32) -> i64 + use<>> {
        let (least, step) =
            (self.least, u32::try_from(self.numbers.step).ok().filter(|_| self.high.is_none())?);
        Some(move |low| least.wrapping_add_unsigned(u64::from(low) * u64::from(step)))
    }

    #[inline]
    fn value(&self, slot: usize) -> i64 {
        let high = self.high.as_ref().map_or(0, |high| high[slot]);
        self.at_distance(u64::from(high) << 32 | u64::from(self.low[slot]))
    }

    #[inline]
    fn at_distance(&self, steps: u64) -> i64 {
        self.least.wrapping_add_unsigned(steps.wrapping_mul(self.numbers.step))
    }

    #[inline]
    fn turn_to(&mut self, index: u32) -> Result<()> {
        if index >= self.numbers.len {
            return Err(corrupt("a stream ends too soon"));
        }
        let page = index as usize / PAGE_VALUES;
        if page == self.page { Ok(()) } else { self.unpack(page) }
    }

    fn unpack(&mut self, page: usize) -> Result<()> {
        self.page = usize::MAX;
        let pages = match &self.numbers.values {
            Values::Paged(pages) => pages,
            Values::Line(line) => {
                let (at, first) = (|index| line.map_or(0, |line| line.at(index)), page * PAGE_VALUES);
                (self.page, self.least) = (page, at(first));
                self.validity = line.is_none().then_some([0; PAGE_VALUES / 8]);
                for (index, low) in (first..).zip(&mut self.low[..PAGE_VALUES]) {
                    *low = at(index).wrapping_sub(self.least) as u32;
                }
                return Ok(());
            }
        };
        self.ahead.inspect(|ahead| ahead.step());
        if !self.is_fetched {
            pages.fetch(self.file, page)?;
        }
        pages.read(self.file, page, |content| {
            let (&[least @ .., bits, has_nulls], rest) = content.split_first_chunk::<10>()?;
            let (validity, packed) = rest.split_at_checked(usize::from(has_nulls != 0) * PAGE_VALUES / 8)?;
            if bits > 64 || packed.len() != usize::from(bits) * PAGE_VALUES / 8 {
                return None;
            }
            let low_bytes = BitPacker8x::new().decompress(packed, &mut self.low[..PAGE_VALUES], bits.min(32));
            if bits > 32 {
                let high = self.high.get_or_insert_with(|| Box::new([0; PAGE_VALUES]));
                BitPacker8x::new().decompress(&packed[low_bytes..], high.as_mut(), bits - 32);
            } else {
                self.high = None;
            }
            self.validity = validity.try_into().ok();
            self.least = i64::from_le_bytes(least);
            Some(())
        })?;
        self.page = page;
        Ok(())
    }
}

/// The indexes on each page. They are counted a block at a time, with no branch for each.
#[inline(always)]
pub(super) fn by_page(mut list: &[u32]) -> impl Iterator<Item = &[u32]> {
    const COUNTED: usize = 32;
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let last = *list.first()? | (PAGE_VALUES as u32 - 1);
            let mut whole = 0;
            while list.get(whole + COUNTED).is_some_and(|&index| index <= last) {
                whole += COUNTED;
            }
            let more = match list[whole..].first_chunk::<COUNTED>() {
                Some(block) => {
                    block.iter().fold(0, |count, &index| count + u32::from(index <= last)) as usize
                }
                None => list[whole..].partition_point(|&index| index <= last),
            };
            list.split_off(..(whole + more).max(1))
        },
    )
}

fn common_step(mut values: impl Iterator<Item = i64>) -> u64 {
    let first = values.next().unwrap_or(0);
    let mut step = 0;
    for value in values {
        let mut rest = value.abs_diff(first);
        while step != 0 {
            (rest, step) = (step, rest % step);
        }
        step = rest;
        if step == 1 {
            break;
        }
    }
    step.max(1)
}

fn write_page(file: &mut Vec<u8>, values: &[i64], nulls: Option<NullBuffer>, step: u64) {
    // NULLs and the padding of the last page repeat a real value, so that they cost no bits.
    let filler = nulls.as_ref().map_or(Some(0), |nulls| nulls.valid_indices().next());
    let mut page = [filler.map_or(0, |index| values[index]); PAGE_VALUES];
    let mut validity = [0; PAGE_VALUES / 8];
    match &nulls {
        None => page[..values.len()].copy_from_slice(values),
        Some(nulls) => nulls.valid_indices().for_each(|index| {
            page[index] = values[index];
            validity[index / 8] |= 1 << (index % 8);
        }),
    }
    let least = page.iter().copied().fold(i64::MAX, i64::min);
    let mut distances = page.map(|value| value.wrapping_sub(least) as u64);
    if step > 1 {
        distances.iter_mut().for_each(|distance| *distance /= step);
    }
    let bits = 64 - distances.iter().fold(0, |all, distance| all | distance).leading_zeros() as u8;

    file.extend(least.to_le_bytes());
    file.extend([bits, nulls.is_some().into()]);
    if nulls.is_some() {
        file.extend(validity);
    }
    pack(file, bits.min(32), &distances.map(|distance| distance as u32));
    if bits > 32 {
        pack(file, bits - 32, &distances.map(|distance| (distance >> 32) as u32));
    }
}

fn pack(file: &mut Vec<u8>, bits: u8, values: &[u32; PAGE_VALUES]) {
    let start = file.len();
    file.resize(start + BitPacker8x::compressed_block_size(bits), 0);
    BitPacker8x::new().compress(values, &mut file[start..], bits);
}
