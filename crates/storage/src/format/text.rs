//! Strings: a stream of lengths, and beside each of its pages, a page of those strings' bytes.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::{Array, StringViewArray, make_view};
use arrow::buffer::Buffer;
use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::numbers::{Numbers, PAGE_VALUES};
use super::pages::{Pages, Writer};
use super::{Decoded, MAX_ROWS, Need, Selection, corrupt, fetch};
use crate::paging::{Contents, NO_STOP};

/// A view holds a string this long within itself. Longer ones lie in a numbered buffer.
const INLINE_BYTES: u32 = 12;
/// A page of long strings may be larger than memory, so only this much of one is copied at a time.
const COPIED_BYTES: usize = 8 << 20;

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
        let mut lengths = self.lengths.cursor(file);
        let mut long_strings: Vec<u8> = Vec::new();
        let (mut page, mut bytes, mut is_ascii) = (usize::MAX, Vec::new(), false);
        // The string that the cursor has reached, where it lies in its page, and its view.
        let (mut next, mut place, mut view): (u32, Range<usize>, u128) = (0, 0..0, 0);
        // Where in the page those `bytes` begin.
        let mut copied_from = None;
        for index in at.iter() {
            if index as usize / PAGE_VALUES != page {
                page = index as usize / PAGE_VALUES;
                (next, place, copied_from) = ((page * PAGE_VALUES) as u32, 0..0, None);
            }
            if next <= index {
                for passed in next..=index {
                    let length = lengths.get(passed)? as u32 * u32::from(lengths.is_valid(passed));
                    place = place.end..place.end + length as usize;
                }
                let first = match copied_from {
                    Some(first) if place.end <= first + bytes.len() => first,
                    _ => {
                        self.bytes.read(file, page, |content| {
                            let end = content.len().min(place.start + COPIED_BYTES).max(place.end);
                            content.get(place.start..end).map(|part| part.clone_into(&mut bytes))
                        })?;
                        is_ascii = bytes.is_ascii();
                        *copied_from.insert(place.start)
                    }
                };
                let string = bytes
                    .get(place.start - first..place.end - first)
                    .filter(|string| is_ascii || string.is_ascii() || str::from_utf8(string).is_ok());
                let string = string.ok_or_else(|| corrupt("a string is malformed"))?;
                view = make_view(string, out.buffers.len() as u32, long_strings.len() as u32);
                if string.len() > INLINE_BYTES as usize {
                    long_strings.extend(string);
                }
                next = index + 1;
            }
            out.views.push(view, lengths.is_valid(index));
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
