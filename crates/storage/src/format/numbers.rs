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
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::util::bit_util::get_bit;
use ballpark_error::Result;
use bitpacking::{BitPacker, BitPacker8x};
use serde::{Deserialize, Serialize};

use super::ahead::BYTES_AHEAD;
use super::divisor::Divisor;
use super::page_bits::{self, PageBits};
use super::pages::{Pages, Writer};
use super::picking::{Picked, Validity};
use super::pinned::{Copies, Pinned};
use super::{Ahead, Line, Need, Page, Selection, corrupt, fetch};
use crate::paging::{Contents, NO_STOP};
use crate::simd::vectorized;

/// One block of the packer: 256 values.
pub const PAGE_VALUES: usize = BitPacker8x::BLOCK_LEN;
/// Values are converted in blocks of this length, and the excess is dropped. That spares a short range a loop whose length
/// the processor cannot predict.
const BLOCK: usize = 16;
/// A page's header and its checksum.
const FRAMING_BYTES: usize = 14;
/// So few values of a page are taken straight from its packed bits.
const FEW_LISTED: usize = 6;
/// A read that ends with so many pages in a row is taken to be part of a scan, which will go on from there.
const SCANNED_PAGES: usize = 8;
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
            return Self::on(line, values.len() as u32);
        }
        let step = match nulls {
            Some(nulls) => common_step(nulls.valid_indices().map(|index| values[index])),
            None => common_step(values.iter().copied()),
        };
        let divisor = Divisor::new(step);
        let pages = writer.pages(values.len().div_ceil(PAGE_VALUES), |page, file| {
            let (start, len) = (page * PAGE_VALUES, PAGE_VALUES.min(values.len() - page * PAGE_VALUES));
            let nulls = nulls.map(|nulls| nulls.slice(start, len)).filter(|nulls| nulls.null_count() > 0);
            vectorized(
                #[inline(always)]
                || write_page(file, &values[start..start + len], nulls, divisor),
            );
        });
        let pin = pin.iter().filter(|&&index| nulls.is_none_or(|nulls| nulls.is_valid(index as usize)));
        let pinned = Pinned::write(writer, pin.map(|&index| (index, values[index as usize])));
        Self { values: Values::Paged(pages), len: values.len() as u32, step, pinned }
    }

    /// With no line, all are NULL.
    pub(super) fn on(line: Option<Line>, len: u32) -> Self {
        Self { values: Values::Line(line), len, step: 1, pinned: None }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub(super) fn pages(&self) -> Option<&Pages> {
        if let Values::Paged(pages) = &self.values { Some(pages) } else { None }
    }

    pub fn has_pages(&self) -> bool {
        self.pages().is_some()
    }

    pub fn is_resident(&self, file: &Contents) -> bool {
        self.pages().is_none_or(|pages| pages.is_resident(file))
    }

    pub(super) fn line(&self) -> Option<Line> {
        if let Values::Line(line) = self.values { line } else { None }
    }

    /// Has the processor fetch what [`Self::list_pages`] will first wait for.
    pub fn ask_for_directory(&self, file: &Contents, at: &Selection) {
        self.pages().inspect(|pages| pages.ask_for_place(file, at.span().start as usize / PAGE_VALUES));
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
            bytes: 0,
        }
    }

    pub fn read<T>(
        &self,
        file: &Contents,
        at: &Selection,
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        self.read_with_bits(file, (at, None), out, convert)
    }

    /// The same for indexes that may be known by their bits too.
    pub fn read_with_bits<T>(
        &self,
        file: &Contents,
        at: (&Selection, Option<&PageBits>),
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        let mut stretches = Vec::new();
        self.list_pages(file, at, &mut stretches)?;
        self.read_ahead(file, at, &Ahead::of(stretches), out, convert)
    }

    /// Lists the stretches of pages that reading these values will unpack, unless the disk may be needed for some.
    pub fn list_pages<'a>(
        &self,
        file: &'a Contents,
        (at, bits): (&Selection, Option<&PageBits>),
        stretches: &mut Vec<&'a [u8]>,
    ) -> Result<()> {
        let Some(stored) = self.pages().filter(|pages| pages.is_resident(file)) else { return Ok(()) };
        let (copies, mut pages) = (if bits.is_some() { None } else { self.copies(file, at, true)? }, 0..0);
        let mut list = |first: u32, last: u32| {
            if copies.is_some_and(|copies| copies.of_range(&(first..last + 1)).is_some()) {
                return;
            }
            if first as usize / PAGE_VALUES > pages.end {
                stretches
                    .extend((!pages.is_empty()).then(|| stored.unchecked(file, pages.clone(), 0)).flatten());
                pages.start = first as usize / PAGE_VALUES;
            }
            pages.end = last as usize / PAGE_VALUES + 1;
        };
        match at {
            _ if let Some(bits) = bits => bits.pages.iter().for_each(|&(first, _)| list(first, first)),
            Selection::Ranges(ranges) => ranges.iter().for_each(|range| list(range.start, range.end - 1)),
            Selection::List(all) => {
                let is_dense =
                    |some: &[u32]| some[some.len() - 1].wrapping_sub(some[0]) as usize <= 128 * some.len();
                for some in all.chunks(32) {
                    match copies.is_none() && is_dense(some) {
                        true => list(some[0], some[some.len() - 1]),
                        false => some.iter().for_each(|&index| list(index, index)),
                    }
                }
            }
        }
        let more = if pages.len() >= SCANNED_PAGES { BYTES_AHEAD } else { 0 };
        stretches.extend((!pages.is_empty()).then(|| stored.unchecked(file, pages, more)).flatten());
        Ok(())
    }

    /// As [`Self::read`], where `ahead` has been given [those pages](Self::list_pages).
    pub fn read_ahead<T>(
        &self,
        file: &Contents,
        (at, bits): (&Selection, Option<&PageBits>),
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
                _ if let Some(bits) = bits => cursor.read_by_bits(at.span().end, bits, out, convert),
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

    /// With no `validity`, none of the values is NULL.
    #[inline]
    pub fn extend(&mut self, values: impl Iterator<Item = T>, validity: Option<BooleanBuffer>) {
        if let Some(validity) = validity {
            self.validity().append_buffer(&validity);
        }
        self.values.extend(values);
    }

    /// Whole blocks leave the compiler no odd values to take one by one.
    #[inline(always)]
    fn extend_in_blocks(&mut self, from: &[u32], convert: impl Fn(u32) -> T + Copy) {
        self.values.reserve(from.len());
        let places = self.values.spare_capacity_mut()[..from.len()].as_chunks_mut::<BLOCK>().0;
        let len = places.len() * BLOCK;
        for (places, block) in places.iter_mut().zip(from.as_chunks::<BLOCK>().0) {
            let block = *block;
            for (place, low) in places.iter_mut().zip(block) {
                place.write(convert(low));
            }
            // Without this the compiler vectorises across the blocks, by gathers.
            std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
        }
        // SAFETY: just so many more values have been written.
        unsafe { self.values.set_len(self.values.len() + len) };
    }

    #[inline(always)]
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
    validity: Option<Validity>,
    low: [u32; PAGE_VALUES + BLOCK],
    high: Option<Box<[u32; PAGE_VALUES]>>,
    ahead: Option<&'a Ahead<'a>>,
    copies: Option<&'a Copies>,
    /// Whether the pages that it will turn to are known to be in memory.
    pub is_fetched: bool,
    /// About how many bytes the page at hand takes in its file.
    bytes: usize,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn get(&mut self, index: u32) -> Result<i64> {
        self.turn_to(index)?;
        Ok(self.value(index as usize % PAGE_VALUES))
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
                Some(value_of) => {
                    let len = out.values.len() + slots.len();
                    let blocks = &self.low[first..][..slots.len().next_multiple_of(BLOCK)];
                    out.extend_in_blocks(blocks, move |low| convert(value_of(low)));
                    out.values.truncate(len);
                }
                None => out.values.extend(slots.map(|slot| convert(self.value(slot)))),
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn read_list<T>(
        &mut self,
        mut list: &[u32],
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        if list.last().is_some_and(|&last| last >= self.numbers.len) {
            return Err(corrupt("a stream ends too soon"));
        }
        let mut picked = Picked { values: [0; PAGE_VALUES], validity: [0; _] };
        while let Some(&first) = list.first() {
            let (page, last) = (first as usize / PAGE_VALUES, first | (PAGE_VALUES as u32 - 1));
            let here = || by_page(list).next().unwrap_or_default();
            if let Some(values) = self.copies_unless_at(first).and_then(|copies| copies.of_list(here())) {
                out.values.extend(values.map(convert));
                list = &list[here().len()..];
                continue;
            }
            if let Some(pages) = self.numbers.pages()
                && list.get(FEW_LISTED).is_none_or(|&index| index > last)
            {
                let (step, mut count) = (self.numbers.step, 0);
                read_page((self.file, self.ahead, self.is_fetched), pages, page, |page| {
                    while let Some(&index) = list.get(count).filter(|&&index| index <= last) {
                        let slot = index as usize % PAGE_VALUES;
                        let value = page.least.wrapping_add_unsigned(page.distance(slot).wrapping_mul(step));
                        out.push(convert(value), page.validity.is_none_or(|bits| get_bit(bits, slot)));
                        count += 1;
                    }
                })?;
                list = &list[count..];
                continue;
            }
            self.turn_to(first)?;
            let low = self.low.first_chunk().expect("it holds a page");
            let count = picked.pick(low, self.validity.as_ref(), list);
            if self.validity.is_some() {
                out.validity().append_packed_range(0..count, &picked.validity);
            }
            if let Some(value_of) = self.short_cut() {
                let len = out.values.len() + count;
                out.extend_in_blocks(&picked.values[..count.next_multiple_of(BLOCK)], move |low| {
                    convert(value_of(low))
                });
                out.values.truncate(len);
            } else {
                out.values.extend(
                    list[..count].iter().map(|&index| convert(self.value(index as usize % PAGE_VALUES))),
                );
            }
            list = &list[count..];
        }
        Ok(())
    }

    /// No index is as great as `end`.
    #[inline(always)]
    fn read_by_bits<T>(
        &mut self,
        end: u32,
        bits: &PageBits,
        out: &mut Decoded<T>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<()> {
        if end > self.numbers.len {
            return Err(corrupt("a stream ends too soon"));
        }
        let mut picked = Vec::with_capacity(page_bits::SPARE_VALUES);
        for (first, words) in &bits.pages {
            self.turn_to(*first)?;
            if let Some(validity) = &self.validity {
                let each = validity.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).zip(words);
                // A join's flag has often removed the very rows that are NULL.
                if each.clone().any(|(valid, rows)| rows & !valid != 0) {
                    let out = out.validity();
                    for (valid, &rows) in each {
                        out.append_word(page_bits::extract(valid, rows), rows.count_ones() as usize);
                    }
                }
            }
            let Some(value_of) = self.short_cut() else {
                out.values.extend(page_bits::slots(words).map(|slot| convert(self.value(slot))));
                continue;
            };
            picked.clear();
            page_bits::append(self.low.first_chunk().expect("it holds a page"), words, &mut picked);
            let (len, blocks) = (out.values.len() + picked.len(), picked.len().next_multiple_of(BLOCK));
            picked.extend([0; BLOCK]);
            out.extend_in_blocks(&picked[..blocks], move |low| convert(value_of(low)));
            out.values.truncate(len);
        }
        Ok(())
    }

    /// As [`Sweep::read`](super::Sweep::read). Returns the bytes that the page takes in its file.
    #[inline]
    pub fn read_whole(&mut self, first: u32, base: Option<i64>, page: &mut Page) -> Result<usize> {
        #[inline(always)]
        fn widen(low: &[u32; PAGE_VALUES], values: &mut [i64; PAGE_VALUES], of: impl Fn(u32) -> i64) -> u32 {
            let mut bits = 0;
            for (value, &low) in values.iter_mut().zip(low) {
                (*value, bits) = (of(low), bits | low);
            }
            bits
        }
        self.turn_to(first)?;
        page.valid = self.validity.map_or([u64::MAX; _], |bytes| {
            std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]))
        });
        let Some(base) = base else { return Ok(self.bytes) };
        let (least, low) = (self.least.wrapping_add(base), self.low.first_chunk().expect("it holds a page"));
        let (Ok(step), None) = (u32::try_from(self.numbers.step), &self.high) else {
            page.values = std::array::from_fn(|slot| self.value(slot).wrapping_add(base));
            page.largest = page.values.iter().fold(0, |largest, value| value.unsigned_abs().max(largest));
            return Ok(self.bytes);
        };
        let values = &mut page.values;
        let farthest = vectorized(
            #[inline(always)]
            move || match step {
                1 => widen(low, values, move |low| least.wrapping_add(low.into())),
                _ => widen(low, values, move |low| {
                    least.wrapping_add_unsigned(u64::from(low) * u64::from(step))
                }),
            },
        );
        page.bound_by([least.into(), i128::from(least) + i128::from(u64::from(farthest) * u64::from(step))]);
        Ok(self.bytes)
    }

    /// The pinned values, unless this one is on the page at hand.
    #[inline]
    fn copies_unless_at(&self, index: u32) -> Option<&'a Copies> {
        self.copies.filter(|_| index as usize / PAGE_VALUES != self.page)
    }

    /// Most pages need only a 32-bit multiplication and an addition, which vectorise.
    #[inline(always)]
    fn short_cut(&self) -> Option<impl Fn(u32) -> i64 + Copy + use<>> {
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
        let Self { file, ahead, is_fetched, .. } = *self;
        read_page((file, ahead, is_fetched), pages, page, |StoredPage { least, bits, validity, packed }| {
            let low_bytes = BitPacker8x::new().decompress(packed, &mut self.low[..PAGE_VALUES], bits.min(32));
            if bits > 32 {
                let high = self.high.get_or_insert_with(|| Box::new([0; PAGE_VALUES]));
                BitPacker8x::new().decompress(&packed[low_bytes..], high.as_mut(), bits - 32);
            } else {
                self.high = None;
            }
            (self.validity, self.least) = (validity.copied(), least);
            self.bytes = FRAMING_BYTES + validity.map_or(0, |it| it.len()) + packed.len();
        })?;
        self.page = page;
        Ok(())
    }
}

/// A page as it lies in its file, not yet checked.
struct StoredPage<'a> {
    least: i64,
    bits: u8,
    validity: Option<&'a Validity>,
    packed: &'a [u8],
}

impl StoredPage<'_> {
    #[inline(always)]
    fn distance(&self, slot: usize) -> u64 {
        let bits = usize::from(self.bits);
        let low = packed_value(self.packed, bits.min(32), slot);
        if bits <= 32 {
            low
        } else {
            low | packed_value(&self.packed[4 * PAGE_VALUES..], bits - 32, slot) << 32
        }
    }
}

/// The packer deals values to eight lanes in turn, and fills each lane's words of 32 bits from the bottom.
#[inline(always)]
fn packed_value(packed: &[u8], bits: usize, slot: usize) -> u64 {
    let (words, first) = (packed.as_chunks::<4>().0, slot / 8 * bits);
    let word = |bit: usize| words.get(bit / 32 * 8 + slot % 8).map_or(0, |word| u32::from_le_bytes(*word));
    let both = u64::from(word(first)) | u64::from(word((first + bits).saturating_sub(1))) << 32;
    both >> (first % 32) & ((1 << bits) - 1)
}

/// Has `copy` take what it needs from a page, and fails if the page then proves to be damaged.
#[inline(always)]
fn read_page(
    (file, ahead, is_fetched): (&Contents, Option<&Ahead>, bool),
    pages: &Pages,
    page: usize,
    copy: impl FnOnce(StoredPage),
) -> Result<()> {
    if !is_fetched {
        pages.fetch(file, page)?;
    }
    pages.read(
        file,
        page,
        #[inline(always)]
        |content| {
            ahead.inspect(|ahead| ahead.step(content.len()));
            let (&[least @ .., bits, has_nulls], rest) = content.split_first_chunk::<10>()?;
            let (validity, packed) = rest.split_at_checked(usize::from(has_nulls != 0) * PAGE_VALUES / 8)?;
            (bits <= 64 && packed.len() == usize::from(bits) * PAGE_VALUES / 8).then(|| {
                copy(StoredPage {
                    least: i64::from_le_bytes(least),
                    bits,
                    validity: validity.try_into().ok(),
                    packed,
                });
            })
        },
    )
}

/// The indexes on each page.
pub(super) fn by_page(mut list: &[u32]) -> impl Iterator<Item = &[u32]> {
    std::iter::from_fn(move || {
        let last = *list.first()? | (PAGE_VALUES as u32 - 1);
        let mut end = 1;
        while list.get(end).is_some_and(|&index| index <= last) {
            end *= 4;
        }
        list.split_off(..list[..end.min(list.len())].partition_point(|&index| index <= last).max(1))
    })
}

pub(crate) fn common_step(mut values: impl Iterator<Item = i64>) -> u64 {
    let first = values.next().unwrap_or(0);
    let (mut step, mut divisor) = (0, Divisor::new(1));
    for value in values {
        let mut rest = value.abs_diff(first);
        if rest == 0 || step != 0 && divisor.divides(rest) {
            continue;
        }
        while step != 0 {
            (rest, step) = (step, rest % step);
        }
        (step, divisor) = (rest, Divisor::new(rest));
        if step == 1 {
            break;
        }
    }
    step.max(1)
}

#[inline(always)]
fn write_page(file: &mut Vec<u8>, values: &[i64], nulls: Option<NullBuffer>, step: Divisor) {
    // NULLs and the padding of the last page repeat a real value, so that they cost no bits.
    let filler = nulls.as_ref().map_or(Some(0), |nulls| nulls.valid_indices().next());
    let filler = filler.map_or(0, |index| values[index]);
    let (mut page, mut validity) = ([filler; PAGE_VALUES], [0; PAGE_VALUES / 8]);
    page[..values.len()].copy_from_slice(values);
    if let Some(nulls) = &nulls {
        for (bytes, word) in
            validity.as_chunks_mut().0.iter_mut().zip(nulls.inner().bit_chunks().iter_padded())
        {
            *bytes = word.to_le_bytes();
        }
        let missing = std::array::from_fn(|at| !u64::from_le_bytes(validity.as_chunks().0[at]));
        page_bits::slots(&missing).for_each(|slot| page[slot] = filler);
    }
    let (mut least, mut distances) = (i64::MAX, [0; PAGE_VALUES]);
    for &value in &page {
        least = least.min(value);
    }
    for (distance, &value) in distances.iter_mut().zip(&page) {
        *distance = step.quotient(value.wrapping_sub(least) as u64);
    }
    let bits = 64 - distances.iter().fold(0, |all, distance| all | distance).leading_zeros() as u8;

    file.extend(least.to_le_bytes());
    file.extend([bits, nulls.is_some().into()]);
    if nulls.is_some() {
        file.extend(validity);
    }
    pack(file, bits.min(32), &distances, 0);
    if bits > 32 {
        pack(file, bits - 32, &distances, 32);
    }
}

/// So many bits of each distance, from the bit `first` on.
#[inline(always)]
fn pack(file: &mut Vec<u8>, bits: u8, distances: &[u64; PAGE_VALUES], first: u32) {
    let (start, mut values) = (file.len(), [0; PAGE_VALUES]);
    for (value, distance) in values.iter_mut().zip(distances) {
        *value = (distance >> first) as u32;
    }
    file.resize(start + BitPacker8x::compressed_block_size(bits), 0);
    BitPacker8x::new().compress(&values, &mut file[start..], bits);
}
