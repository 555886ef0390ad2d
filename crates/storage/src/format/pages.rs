//! Numbered pages of bytes, each checked whenever it is read.
//!
//! ```text
//! page 0, CRC | page 1, CRC | .. | directory: where each page starts, and where the last one ends
//! ```
//!
//! The directory stays in the file, so an open segment costs next to no memory. It needs no checksum of
//! its own: each CRC starts from the page's number and a random seed, so a damaged directory that points
//! at some other sound page is caught as well.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering, fence};

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::corrupt;
use crate::paging::{Contents, Reader, epoch, minute};

#[derive(Serialize, Deserialize)]
pub(crate) struct Pages {
    start: u32,
    directory: u32,
    end: u32,
    seed: u32,
    /// The minute in which the kernel was last told to keep all of it.
    #[serde(skip)]
    kept: AtomicU32,
    /// The last [epoch] in which all of it was found in memory.
    #[serde(skip)]
    resident_in: AtomicU32,
}

#[derive(Default)]
pub(crate) struct Writer {
    file: Vec<u8>,
}

impl Writer {
    pub fn len(&self) -> usize {
        self.file.len()
    }

    /// Appends `count` pages. `fill` appends the content of each.
    pub(super) fn pages(&mut self, count: usize, mut fill: impl FnMut(usize, &mut Vec<u8>)) -> Pages {
        let seed = rand::random();
        let mut offsets = vec![self.file.len() as u32];
        for page in 0..count {
            let start = self.file.len();
            fill(page, &mut self.file);
            self.file.extend(checksum(seed, page, &self.file[start..]));
            offsets.push(self.file.len() as u32);
        }
        let (start, directory) = (offsets[0], self.file.len() as u32);
        self.file.extend(offsets.into_iter().flat_map(u32::to_le_bytes));
        let (kept, resident_in) = Default::default();
        Pages { start, directory, end: self.file.len() as u32, seed, kept, resident_in }
    }

    pub(super) fn into_bytes(self) -> Result<Vec<u8>> {
        // Arrow's string views address at most 2 GiB.
        if self.file.len() > i32::MAX as usize {
            return Err(Error::user(Code::TooLarge, "these rows are too wide to store; shorten their text"));
        }
        Ok(self.file)
    }
}

impl Pages {
    /// All its bytes.
    pub fn extent(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    pub fn directory(&self) -> Range<usize> {
        self.directory as usize..self.end as usize
    }

    /// Whether all of it is in memory. Nobody then works out which pages are used, so an urgent reader keeps them all.
    #[inline]
    pub fn is_resident(&self, file: &Contents) -> bool {
        let epoch = epoch();
        if self.resident_in.load(Ordering::Relaxed) != epoch {
            if !file.is_resident(self.extent()) {
                return false;
            }
            self.resident_in.store(epoch, Ordering::Relaxed);
        }
        if self.kept.load(Ordering::Relaxed) != minute() && Reader::is_urgent() {
            self.kept.store(minute(), Ordering::Relaxed);
            (0..2).for_each(|_| file.keep(self.extent()));
        }
        true
    }

    /// Has the processor fetch the entry of the directory that says where a page lies.
    #[inline]
    pub fn ask_for_place(&self, file: &[u8], page: usize) {
        crate::ask_for(file.as_ptr().wrapping_add(self.directory as usize + 4 * page));
    }

    /// Returns once this page is in memory.
    pub fn fetch(&self, file: &Contents, page: usize) -> Result<()> {
        file.fetch(self.directory())?;
        self.place(file, page..page + 1).map_or(Ok(()), |bytes| file.fetch(bytes))
    }

    /// Where some pages lie, if the directory is to be believed.
    #[inline]
    pub fn place(&self, file: &[u8], pages: Range<usize>) -> Option<Range<usize>> {
        let offset = |page: usize| {
            let entry = file.get(self.directory as usize + 4 * page..)?.first_chunk()?;
            Some(u32::from_le_bytes(*entry) as usize)
        };
        Some(offset(pages.start)?..offset(pages.end)?)
    }

    /// The bytes of some pages, and of so many more that follow them.
    #[inline]
    pub fn unchecked<'a>(&self, file: &'a [u8], pages: Range<usize>, more: usize) -> Option<&'a [u8]> {
        self.ask_for_place(file, pages.end + 16);
        let bytes = self.place(file, pages)?;
        file.get(bytes.start..(bytes.end + more).min(self.directory as usize))
    }

    /// Has `copy` take what it needs from the page, and only then checks it. A mapped file can be damaged at
    /// any moment, and bytes that were sound a moment ago prove nothing.
    #[inline(always)]
    pub fn read(&self, file: &[u8], page: usize, copy: impl FnOnce(&[u8]) -> Option<()>) -> Result<()> {
        let copied = || {
            let (content, stated) = file.get(self.place(file, page..page + 1)?)?.split_last_chunk()?;
            copy(content)?;
            fence(Ordering::Acquire);
            (checksum(self.seed, page, content) == *stated).then_some(())
        };
        copied().ok_or_else(|| corrupt("a page is malformed, or fails its checksum"))
    }
}

fn checksum(seed: u32, page: usize, content: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new_with_initial(seed.wrapping_add(page as u32));
    crc.update(content);
    crc.finalize().to_le_bytes()
}
