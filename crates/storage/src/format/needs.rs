//! From values of streams to bytes of files, and those into memory.
//!
//! It takes two trips to the disk, however many streams of however many segments are needed: one for their directories
//! and pinned values, and one for the pages that those point to.

use std::borrow::Cow;
use std::ops::Range;

use ballpark_error::Result;

use super::Selection;
use super::numbers::{PAGE_VALUES, by_page};
use super::pages::Pages;
use super::pinned::Pinned;
use crate::paging::{self, Contents, Stop, WIDEST_GAP_BYTES};

/// Some values of one stream.
pub(crate) struct Need<'a> {
    pub(super) file: &'a Contents,
    pub(super) pages: &'a Pages,
    /// Absent if the reader will not look there.
    pub(super) pinned: Option<&'a Pinned>,
    pub(super) at: Cow<'a, Selection>,
}

/// Those of one file should be neighbours. If this `is_a_use`, what was in memory already is kept there for longer.
pub(crate) fn fetch(needs: &[Need], is_a_use: bool, stop: Stop) -> Result<()> {
    let trip = |bytes_of: &dyn Fn(&Need) -> Result<Vec<Range<usize>>>| {
        let mut files = Vec::new();
        for needs in needs.chunk_by(|a, b| std::ptr::eq(a.file, b.file)) {
            let (file, ranges) =
                (needs[0].file, needs.iter().map(bytes_of).collect::<Result<Vec<_>>>()?.concat());
            let found = ranges.iter().filter(|&range| is_a_use && file.is_resident(range.clone()));
            found.for_each(|range| file.keep(range.clone()));
            files.push((file, ranges));
        }
        paging::fetch(&files, stop)
    };
    trip(&|need| Ok([need.head()].into_iter().chain(need.pinned.and_then(Pinned::unread)).collect()))?;
    trip(&|need| {
        Ok(need.pages()?.into_iter().filter_map(|pages| need.pages.place(need.file, pages)).collect())
    })
}

impl Need<'_> {
    /// What is read before anything is known of its pages. A short stream is not worth a second request.
    fn head(&self) -> Range<usize> {
        let whole = self.pages.extent();
        if whole.len() <= WIDEST_GAP_BYTES { whole } else { self.pages.directory() }
    }

    /// Those that hold a value that is not pinned, as ranges that do not touch.
    fn pages(&self) -> Result<Vec<Range<usize>>> {
        let copies = self.pinned.map(|pinned| pinned.copies(self.file)).transpose()?;
        let mut pages: Vec<Range<usize>> = Vec::new();
        let mut add = |first: u32, last: u32| {
            let these = first as usize / PAGE_VALUES..last as usize / PAGE_VALUES + 1;
            match pages.last_mut() {
                Some(before) if (before.start..=before.end).contains(&these.start) => before.end = these.end,
                _ => pages.push(these),
            }
        };
        match self.at.as_ref() {
            Selection::Ranges(ranges) => (ranges.iter())
                .filter(|range| copies.is_none_or(|copies| copies.of_range(range).is_none()))
                .for_each(|range| add(range.start, range.end - 1)),
            Selection::List(list) => by_page(list)
                .filter(|here| copies.is_none_or(|copies| copies.of_list(here).is_none()))
                .for_each(|here| add(here[0], here[0])),
        }
        Ok(pages)
    }
}
