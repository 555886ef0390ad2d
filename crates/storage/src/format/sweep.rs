//! Reads a stream's pages one after another, each whole.

use std::ops::Range;

use ballpark_error::Result;

use super::numbers::Cursor;
use super::page_bits::PageWords;
use super::pages::Pages;
use super::{Numbers, PAGE_VALUES, Selection, fetch};
use crate::paging::{Contents, NO_STOP};

/// Several streams are read in turn, so each needs less of a lead than one that is read alone.
const BYTES_AHEAD: usize = 2 << 10;
/// Of the directory.
const PLACES_AHEAD: usize = 16;
const CACHE_LINE: usize = 64;

/// The integers of one page of one column. What lies under a NULL, or beyond the last row, is arbitrary.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Page {
    pub values: [i64; PAGE_VALUES],
    pub valid: PageWords,
    /// No value that is valid is larger in magnitude.
    pub largest: u64,
}

impl Page {
    pub const EMPTY: Self = Self { values: [0; _], valid: [0; _], largest: 0 };

    pub(crate) fn set(&mut self, slot: usize, value: Option<i64>) {
        let (word, bit) = (&mut self.valid[slot / 64], 1 << (slot % 64));
        *word = if value.is_some() { *word | bit } else { *word & !bit };
        self.values[slot] = value.unwrap_or(0);
        self.largest = self.largest.max(self.values[slot].unsigned_abs());
    }

    /// The valid values lie between these, or have wrapped around if either needs more than 64 bits.
    #[inline(always)]
    pub(crate) fn bound_by(&mut self, ends: [i128; 2]) {
        let [low, high] = ends.map(|end| i64::try_from(end).map_or(u64::MAX, i64::unsigned_abs));
        self.largest = low.max(high);
    }
}

pub(crate) struct Sweep<'a> {
    cursor: Cursor<'a>,
    file: &'a [u8],
    pages: Option<&'a Pages>,
    /// The bytes from the first page on, and how many of them have been asked for.
    bytes: &'a [u8],
    asked: usize,
    read: usize,
}

impl Numbers {
    /// For the pages that have these indexes.
    pub fn sweep<'a>(&'a self, file: &'a Contents, indexes: Range<u32>) -> Result<Sweep<'a>> {
        let (mut cursor, at) = (self.cursor(file), Selection::range(indexes.clone()));
        if let Some(need) = self.cursor_need(file, &at).filter(|_| !cursor.is_fetched) {
            fetch(&[need], false, NO_STOP)?;
        }
        cursor.is_fetched = true;
        // A scan goes on from where these pages end.
        let pages = indexes.start as usize / PAGE_VALUES..(indexes.end as usize).div_ceil(PAGE_VALUES);
        let bytes = self.pages().and_then(|it| it.unchecked(file, pages, BYTES_AHEAD)).unwrap_or_default();
        let mut sweep = Sweep { cursor, file, pages: self.pages(), bytes, asked: 0, read: 0 };
        sweep.ask_ahead();
        Ok(sweep)
    }
}

impl Sweep<'_> {
    /// The page that begins at this index, with `base` added to each value. With none, it reads only which are NULL.
    pub fn read(&mut self, first: u32, base: Option<i64>, page: &mut Page) -> Result<()> {
        self.pages.inspect(|it| it.ask_for_place(self.file, first as usize / PAGE_VALUES + PLACES_AHEAD));
        self.read += self.cursor.read_whole(first, base, page)?;
        self.ask_ahead();
        Ok(())
    }

    #[inline]
    fn ask_ahead(&mut self) {
        while self.asked < self.bytes.len().min(self.read + BYTES_AHEAD) {
            crate::ask_for(self.bytes.as_ptr().wrapping_add(self.asked));
            self.asked += CACHE_LINE;
        }
    }
}
