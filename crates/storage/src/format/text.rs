//! Strings: a stream of lengths, and beside each of its pages, a page of those strings' bytes.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::{Array, StringViewArray, make_view};
use arrow::buffer::{Buffer, NullBuffer};
use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::numbers::{Cursor, Numbers, PAGE_VALUES};
use super::pages::{Pages, Writer};
use super::{Decoded, MAX_ROWS, Need, Selection, corrupt, fetch};
use crate::paging::{Contents, NO_STOP};

/// A view holds a string this long within itself. Longer ones lie in a numbered buffer.
const INLINE_BYTES: u32 = 12;
/// For each length of such a string, the bits of its bytes.
static INLINE_MASKS: [u128; INLINE_BYTES as usize + 1] = {
    let (mut masks, mut length) = ([0; INLINE_BYTES as usize + 1], 0);
    while length < masks.len() {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};
/// A page of long strings may be larger than memory, so only this much of one is copied at a time.
const COPIED_BYTES: usize = 8 << 20;
const MOST_ASKED_AHEAD: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Text {
    lengths: Numbers,
    bytes: Pages,
}

impl Text {
    pub fn write(writer: &mut Writer, values: &StringViewArray) -> Self {
        let lengths: Vec<i64> = values.lengths().map(i64::from).collect();
        let lengths = Numbers::write(writer, &lengths, values.nulls(), &[]);
        let mut strings = values.iter();
        let bytes = writer.pages(values.len().div_ceil(PAGE_VALUES), |_, file| {
            strings.by_ref().take(PAGE_VALUES).flatten().for_each(|string| file.extend(string.as_bytes()));
        });
        Self { lengths, bytes }
    }

    pub fn read(&self, file: &Contents, at: &Selection, out: &mut Strings) -> Result<()> {
        if !(self.lengths.is_resident(file) && self.bytes.is_resident(file)) {
            let bytes = Need { file, pages: &self.bytes, pinned: None, at: Cow::Borrowed(at) };
            fetch(
                &Vec::from_iter(self.lengths.cursor_need(file, at).into_iter().chain([bytes])),
                false,
                NO_STOP,
            )?;
        }
        let (mut lengths, mut page, mut long_strings) =
            (self.lengths.cursor(file), TextPage::of(self, file), Vec::new());
        let page_of = |index: u32| index as usize / PAGE_VALUES;
        match at {
            Selection::Ranges(ranges) => {
                for range in ranges {
                    for number in page_of(range.start)..=page_of(range.end - 1) {
                        let first = (number * PAGE_VALUES) as u32;
                        let indexes = range.start.max(first)..range.end.min(first + PAGE_VALUES as u32);
                        page.turn_to(number, &mut lengths)?.read(indexes, &mut long_strings, out)?;
                    }
                }
            }
            Selection::List(list) => {
                for indexes in list.chunk_by(|&a, &b| page_of(a) == page_of(b)) {
                    let page = page.turn_to(page_of(indexes[0]), &mut lengths)?;
                    page.read(indexes.iter().copied(), &mut long_strings, out)?;
                }
            }
        }
        if long_strings.len() > i32::MAX as usize {
            return Err(corrupt("its strings are too long"));
        }
        if !long_strings.is_empty() {
            out.buffers.push(Buffer::from_vec(long_strings));
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        (self.lengths.len() as usize).min(MAX_ROWS)
    }

    pub fn read_all(&self, file: &Contents) -> Result<Strings> {
        let mut strings = Strings::with_capacity(self.len());
        self.read(file, &Selection::range(0..self.len() as u32), &mut strings)?;
        Ok(strings)
    }

    pub fn read_dictionary(&self, file: &Contents) -> Result<Dictionary> {
        let mut entries = self.read_all(file)?;
        Ok(Dictionary { views: entries.views.values, long_strings: entries.buffers.pop() })
    }
}

/// A checked copy of one page of strings, or of a part of a very large one.
struct TextPage<'a> {
    text: &'a Text,
    file: &'a Contents,
    number: Option<usize>,
    /// The part of the page that `bytes` has.
    copied: Range<usize>,
    /// They are followed by a view's worth of zeros, so that a short string can be taken with one load.
    bytes: Vec<u8>,
    is_ascii: bool,
    /// It is full of strings in ASCII that fit their views, and has no NULL. Then no string needs a check of its own.
    are_all_plain_and_short: bool,
    /// Where each string begins, and where the last one ends.
    starts: Vec<usize>,
    nulls: Option<NullBuffer>,
}

impl<'a> TextPage<'a> {
    fn of(text: &'a Text, file: &'a Contents) -> Self {
        let (number, copied, bytes, is_ascii, are_all_plain_and_short, starts, nulls) = Default::default();
        Self { text, file, number, copied, bytes, is_ascii, are_all_plain_and_short, starts, nulls }
    }

    fn turn_to(&mut self, number: usize, lengths: &mut Cursor) -> Result<&mut Self> {
        if self.number.replace(number) == Some(number) {
            return Ok(self);
        }
        let (first, mut read) = ((number * PAGE_VALUES) as u32, Decoded::with_capacity(PAGE_VALUES));
        let end = self.text.lengths.len().min(first + PAGE_VALUES as u32);
        lengths.read_range(first..end, &mut read, |length| length as u32 as usize)?;
        (self.starts, self.nulls) = read.finish();
        if let Some(nulls) = &self.nulls {
            (!nulls.inner()).set_indices().for_each(|slot| self.starts[slot] = 0);
        }
        let are_short = self.starts.iter().fold(true, |all, &length| all & (length <= INLINE_BYTES as usize));
        let are_all_short = are_short && self.nulls.is_none() && self.starts.len() == PAGE_VALUES;
        let total = self.starts.iter_mut().fold(0, |start, length| start + std::mem::replace(length, start));
        self.starts.push(total);
        if total <= COPIED_BYTES {
            self.copy(number, 0..total)?;
        } else {
            (self.copied, self.bytes) = (0..0, vec![0; size_of::<u128>()]);
        }
        self.are_all_plain_and_short = are_all_short && self.is_ascii;
        Ok(self)
    }

    /// Copies these bytes of the page, and as many of those that follow as the bound allows.
    fn copy(&mut self, number: usize, needed: Range<usize>) -> Result<()> {
        self.text.bytes.read(self.file, number, |content| {
            self.copied = needed.start..content.len().min(needed.start + COPIED_BYTES).max(needed.end);
            content.get(self.copied.clone())?.clone_into(&mut self.bytes);
            // The next page is most likely read next, and lies just behind.
            let next = content.as_ptr_range().end;
            (0..content.len().min(MOST_ASKED_AHEAD))
                .step_by(64)
                .for_each(|at| crate::ask_for(next.wrapping_add(at)));
            Some(())
        })?;
        self.is_ascii = self.bytes.is_ascii();
        self.bytes.extend([0; size_of::<u128>()]);
        Ok(())
    }

    /// Of the string at this place in the copy, if that is short enough.
    #[inline(always)]
    fn inline_view(&self, Range { start, end }: Range<usize>) -> Option<u128> {
        let (mask, padded) = (INLINE_MASKS.get(end - start)?, self.bytes.get(start..)?.first_chunk()?);
        Some((u128::from_le_bytes(*padded) & mask) << u32::BITS | (end - start) as u128)
    }

    /// The indexes ascend, and may repeat.
    #[inline]
    fn read(
        &mut self,
        indexes: impl Iterator<Item = u32>,
        long_strings: &mut Vec<u8>,
        out: &mut Strings,
    ) -> Result<()> {
        if self.are_all_plain_and_short {
            out.views.values.extend(indexes.map(|index| {
                let slot = index as usize % PAGE_VALUES;
                self.inline_view(self.starts[slot]..self.starts[slot + 1]).unwrap_or_default()
            }));
            return Ok(());
        }
        let (mut last_long, mut long_view) = (None, 0);
        for index in indexes {
            let slot = index as usize % PAGE_VALUES;
            let Some(&[start, end]) = self.starts.get(slot..slot + 2) else { return Err(malformed()) };
            if end > self.copied.end || start < self.copied.start {
                self.copy(index as usize / PAGE_VALUES, start..end)?;
            }
            let (start, end) = (start - self.copied.start, end - self.copied.start);
            let string = &self.bytes[start..end];
            if !(self.is_ascii || last_long == Some(index) || str::from_utf8(string).is_ok()) {
                return Err(malformed());
            }
            let view = self.inline_view(start..end).unwrap_or_else(|| {
                if last_long.replace(index) != Some(index) {
                    long_view = make_view(string, out.buffers.len() as u32, long_strings.len() as u32);
                    long_strings.extend(string);
                }
                long_view
            });
            out.views.push(view, self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(slot)));
        }
        Ok(())
    }
}

fn malformed() -> ballpark_error::Error {
    corrupt("a string is malformed")
}

/// The distinct strings of a column, decoded once and then shared by every array that is read from it.
pub(crate) struct Dictionary {
    views: Vec<u128>,
    long_strings: Option<Buffer>,
}

impl Dictionary {
    pub fn len(&self) -> usize {
        self.views.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.views) + self.long_strings.as_ref().map_or(0, Buffer::len)
    }

    /// Appends every entry, in the order of their codes.
    pub fn list(&self, out: &mut Strings) {
        let view_of = self.views_for(&mut out.buffers);
        out.views.values.extend((0..self.len() as i64).map(view_of));
    }

    pub fn read(&self, file: &Contents, codes: &Numbers, at: &Selection, out: &mut Strings) -> Result<()> {
        codes.read(file, at, &mut out.views, self.views_for(&mut out.buffers))
    }

    /// The view of each code, for an array with these buffers.
    fn views_for<'a>(&'a self, buffers: &mut Vec<Buffer>) -> impl Fn(i64) -> u128 + Copy + use<'a> {
        let buffer = self.long_strings.as_ref().map_or(0, |long_strings| {
            buffers.iter().rposition(|buffer| buffer.ptr_eq(long_strings)).unwrap_or_else(|| {
                buffers.push(long_strings.clone());
                buffers.len() - 1
            })
        });
        // Only a NULL has a code with no entry.
        move |code| match self.views.get(code as usize).copied().unwrap_or(0) {
            view if buffer > 0 && view as u32 > INLINE_BYTES => view | (buffer as u128) << 64,
            view => view,
        }
    }
}

/// Strings read so far, as Arrow's views.
pub(crate) struct Strings {
    views: Decoded<u128>,
    buffers: Vec<Buffer>,
}

impl Strings {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { views: Decoded::with_capacity(capacity), buffers: Vec::new() }
    }

    pub fn push_null(&mut self) {
        self.views.push(0, false);
    }

    /// Must not follow a failed read.
    pub fn finish(self) -> StringViewArray {
        let (views, nulls) = self.views.finish();
        // SAFETY: every view is empty, or was made by `Text::read` from checked UTF-8, and names the buffer
        // that holds it. Checking each row again would cost several times as much as decoding it.
        unsafe { StringViewArray::new_unchecked(views.into(), self.buffers, nulls) }
    }
}
