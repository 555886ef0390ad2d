//! How a segment's bytes get from the disk into memory.
//!
//! Files are mapped, so that a warm read costs no copy and the workers of one machine share one cache. But a page
//! fault is a poor way to read a disk: the thread stops, one small request is in flight, and the kernel reads up to
//! megabytes of other columns around it. So the kernel's read-ahead is turned off, and whoever is about to touch some
//! bytes first asks whether they are in memory, and [fetches](fetch) those that are not.
//!
//! ```text
//! mapping     a mapped file that survives damage, and the advice that it takes
//! residency   which blocks of a file are in memory, known without a system call
//! requests    missing blocks as few requests, many of them in flight
//! reader      what a thread does while it waits, and whether its reads are worth keeping
//! ```
//!
//! Only time depends on any of this. A block that is evicted between the asking and the touch costs one page fault.
//!
//! With read-ahead off, the kernel also ignores touches when it chooses what to evict. That is put to use. Blocks that
//! an analyst's query finds in memory are [marked](Contents::keep) as used, and so outlast those that were read once:
//! by a run to exact, a compaction or a load. The scrubber and copies [drop](Contents::stream) what they brought in.

mod mapping;
mod reader;
mod requests;
mod residency;

use std::fs::File;
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;

use ballpark_error::Result;
use bytes::Bytes;

pub use mapping::map as map_file;
use mapping::{Advice, advise};
pub use reader::Reader;
pub(crate) use requests::{WIDEST_GAP_BYTES, fetch};
use residency::Residency;
pub(crate) use residency::{epoch, minute};

/// How much of a file that is streamed is in memory at once.
const STREAMED_BYTES: usize = 2 << 20;

/// Fails once the work is no longer wanted.
pub(crate) type Stop<'a> = &'a dyn Fn() -> Result<()>;

/// For a fetch that is over too soon to be worth stopping.
pub(crate) const NO_STOP: Stop = &|| Ok(());

/// The bytes of a file, which may be on a disk.
pub(crate) struct Contents {
    bytes: Bytes,
    /// Absent if they are on the heap.
    residency: Option<Residency>,
}

impl Contents {
    /// While the process has no mapping to spare, the file is read onto the heap instead.
    pub fn map(file: &File) -> Result<Self> {
        if !mapping::has_room() {
            let length = file.metadata()?.len() as usize;
            if !ballpark_memory::is_plentiful() {
                return Err(ballpark_memory::shortage());
            }
            ballpark_memory::afford(length)?;
            let mut bytes = vec![0; length];
            file.read_exact_at(&mut bytes, 0)?;
            return Ok(Bytes::from(bytes).into());
        }
        let bytes = mapping::map(file)?;
        advise(&bytes, Advice::NoReadAhead);
        Ok(Self { residency: Some(Residency::of(bytes.len())), bytes })
    }

    pub fn is_on_heap(&self) -> bool {
        self.residency.is_none()
    }

    #[inline]
    pub fn is_resident(&self, range: Range<usize>) -> bool {
        self.residency.as_ref().is_none_or(|residency| residency.holds(&self.bytes, range))
    }

    /// Returns once these bytes are in memory.
    pub fn fetch(&self, range: Range<usize>) -> Result<()> {
        if self.is_resident(range.clone()) { Ok(()) } else { fetch(&[(self, vec![range])], NO_STOP) }
    }

    /// Counts as one use of these bytes, which should be in memory. The kernel evicts last what was used twice.
    pub fn keep(&self, range: Range<usize>) {
        if self.residency.is_some() {
            advise(self.blocks(residency::blocks_of(range)), Advice::Used);
        }
    }

    /// Hands out some bytes a piece at a time, and leaves in memory only those that were there before.
    pub fn stream(&self, range: Range<usize>, mut each: impl FnMut(&[u8])) -> Result<()> {
        for start in range.clone().step_by(STREAMED_BYTES) {
            let piece = start..range.end.min(start + STREAMED_BYTES);
            let missing = self.missing(std::slice::from_ref(&piece));
            self.fetch(piece.clone())?;
            each(&self.bytes[piece]);
            for blocks in missing {
                advise(self.blocks(blocks.clone()), Advice::Evict);
                self.forget(blocks);
            }
        }
        Ok(())
    }

    /// Bytes that no reader will have to wait for.
    pub fn copy(&self, range: Range<usize>) -> Result<Bytes> {
        if self.residency.is_none() {
            return Ok(self.bytes.slice(range));
        }
        let mut copy = Vec::with_capacity(range.len());
        self.stream(range, |piece| copy.extend_from_slice(piece))?;
        Ok(copy.into())
    }

    /// The blocks of these ranges of bytes that are not in memory, in order.
    fn missing(&self, ranges: &[Range<usize>]) -> Vec<Range<usize>> {
        self.residency.as_ref().map_or_else(Vec::new, |residency| residency.missing(&self.bytes, ranges))
    }

    /// To be called when some blocks have come or gone.
    fn forget(&self, blocks: Range<usize>) {
        self.residency.iter().for_each(|residency| residency.forget(blocks.clone()));
    }

    fn blocks(&self, blocks: Range<usize>) -> &[u8] {
        residency::bytes_of(&self.bytes, blocks)
    }
}

impl From<Bytes> for Contents {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, residency: None }
    }
}

impl Deref for Contents {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
