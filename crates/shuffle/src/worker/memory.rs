//! The memory that all of a worker's shuffled joins share, however many they are.
//!
//! | Share | For | When it is used up |
//! |---|---|---|
//! | Kept | Blocks, filters and indexes that are kept | Blocks spill; the others are not kept |
//! | Work | A job that computes: rows on their way into blocks, an index, totals | The job waits |
//! | Pages | A page of blocks on its way in | The pull waits |
//!
//! The rest, two thirds, is slack for what jobs have freed and the allocator has not yet returned. It is made to
//! whenever that slack runs short.
//!
//! Nothing can deadlock, because memory for work is never held while waiting for another node, and a page is supplied
//! without any for pages.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ballpark_error::{Code, Error, Result};
use ballpark_execute::shuffle::ShuffleBlock;
use ballpark_scheduler::pool::Priority;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const KEPT: f64 = 0.1;
const FOR_WORK: f64 = 0.2;
const FOR_PAGES: f64 = 0.04;
/// Once the process holds a third of this memory, it is swept each time that it has grown by this share.
const LITTER: f64 = 0.05;
/// With no memory at all, one job at a time must still get by.
const LEAST_FOR_WORK: usize = 8 << 20;

/// A page is copied as it is received and as it is decoded, and its sender has it encoded meanwhile.
const COPIES_OF_A_PAGE: usize = 4;

pub struct ShuffleMemory {
    bytes: usize,
    /// What the process held after the last sweep, or has fallen to since.
    swept: AtomicUsize,
    most_kept: usize,
    kept: AtomicUsize,
    /// Both in KiB.
    for_work: Quota,
    for_pages: Quota,
    /// Spilled blocks go here, into files with no name, which vanish with their query or with the process.
    dir: PathBuf,
}

impl ShuffleMemory {
    pub fn new(bytes: usize, dir: &Path) -> Arc<Self> {
        let [most_kept, for_work, for_pages] =
            [KEPT, FOR_WORK, FOR_PAGES].map(|share| (share * bytes as f64) as usize);

        Arc::new(Self {
            bytes,
            swept: AtomicUsize::new(0),
            most_kept,
            kept: AtomicUsize::new(0),
            for_work: Quota::new(for_work.max(LEAST_FOR_WORK) >> 10),
            for_pages: Quota::new(for_pages >> 10),
            dir: dir.into(),
        })
    }

    /// The most that one index may take. A larger side is joined in portions.
    pub fn portion(&self) -> usize {
        (self.for_work.size << 10) / 3
    }

    pub async fn reserve_for_work(&self, bytes: usize, priority: Priority) -> Result<Share> {
        self.for_work.take(bytes >> 10, priority).await
    }

    pub async fn reserve_for_page(&self, page: usize, priority: Priority) -> Result<Share> {
        self.for_pages.take((COPIES_OF_A_PAGE * page) >> 10, priority).await
    }

    /// Between jobs, and between a long job's steps.
    pub fn sweep(&self) {
        let held = ballpark_memory::held().unwrap_or(0);
        let swept = self.swept.fetch_min(held, Relaxed);
        if held > (self.bytes / 3).max(swept + LEAST_FOR_WORK.max((LITTER * self.bytes as f64) as usize)) {
            ballpark_memory::give_back();
            self.swept.store(ballpark_memory::held().unwrap_or(0), Relaxed);
        }
    }

    /// Space on the most_kept, unless there is not that much left.
    pub fn claim(self: &Arc<Self>, bytes: usize) -> Option<Arc<Claim>> {
        let take = |used: usize| Some(used + bytes).filter(|&used| used <= self.most_kept);
        self.kept.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Arc::new(Claim { memory: self.clone(), bytes }))
    }

    /// Puts blocks on the most_kept' account for as long as they live, unless there is no space.
    pub fn hold<T>(self: &Arc<Self>, blocks: &mut [(T, ShuffleBlock)]) -> bool {
        let claim = self.claim(blocks.iter().map(|(_, block)| block.bytes.len()).sum());
        let hold = |claim: &Arc<Claim>| {
            for (_, ShuffleBlock { bytes, .. }) in blocks {
                *bytes = Bytes::from_owner(Held { bytes: bytes.clone(), _claim: claim.clone() });
            }
        };
        claim.as_ref().map(hold).is_some()
    }

    /// Holds blocks, or else moves them to disk. It returns the bytes that went there, and may block.
    pub fn keep<T>(self: &Arc<Self>, blocks: &mut [(T, ShuffleBlock)]) -> Result<u64> {
        self.sweep();
        if self.hold(blocks) {
            return Ok(0);
        }
        let mut all: Vec<_> = blocks.iter_mut().map(|(_, block)| &mut block.bytes).collect();
        let size: usize = all.iter().map(|bytes| bytes.len()).sum();
        let mut file = tempfile::tempfile_in(&self.dir).map_err(unspilled)?;
        all.iter().try_for_each(|bytes| file.write_all(bytes)).map_err(unspilled)?;
        let mut mapped = ballpark_storage::map_file(&file)?;
        all.iter_mut().for_each(|bytes| **bytes = mapped.split_to(bytes.len()));
        Ok(size as u64)
    }
}

/// It counts as a want of memory, for which another worker is tried, and then room is waited for.
fn unspilled(error: std::io::Error) -> Error {
    match Error::from(error) {
        error if error.code == Code::DiskFull => {
            Error::user(Code::OutOfMemory, "a worker's memory and disk are both full")
        }
        error => error,
    }
}

/// Something to wait for. Background work, which may be kept from running for long, never holds over half.
struct Quota {
    size: usize,
    free: Arc<Semaphore>,
    free_for_background: Arc<Semaphore>,
}

/// It is given back when dropped.
pub struct Share {
    _of_all: OwnedSemaphorePermit,
    _of_background: OwnedSemaphorePermit,
}

impl Quota {
    fn new(size: usize) -> Self {
        let size = size.max(2);
        Self { size, free: Semaphore::new(size).into(), free_for_background: Semaphore::new(size / 2).into() }
    }

    /// Whoever wants more than half gets half.
    async fn take(&self, wanted: usize, priority: Priority) -> Result<Share> {
        let wanted = wanted.min(self.size / 2) as u32;
        let in_background = if priority == Priority::Background { wanted } else { 0 };
        let _of_background =
            self.free_for_background.clone().acquire_many_owned(in_background).await.map_err(Error::bug)?;
        let _of_all = self.free.clone().acquire_many_owned(wanted).await.map_err(Error::bug)?;
        Ok(Share { _of_all, _of_background })
    }
}

/// Gives its bytes back when dropped.
pub struct Claim {
    memory: Arc<ShuffleMemory>,
    bytes: usize,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.memory.kept.fetch_sub(self.bytes, Relaxed);
    }
}

/// A block in memory. Its room is given back when the last user of those kept with it is done.
struct Held {
    bytes: Bytes,
    _claim: Arc<Claim>,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn blocks_spill_beyond_the_budget_and_come_back_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let memory = ShuffleMemory::new((250.0 / KEPT) as usize, dir.path());
        let keep = |fill: u8| {
            let mut blocks = [fill, fill + 1].map(|fill| {
                let mut block = ShuffleBlock::default();
                block.bytes = vec![fill; 50].into();
                ((), block)
            });
            (memory.keep(&mut blocks).unwrap(), blocks)
        };
        let [first, second, third] = [0, 2, 4].map(keep);
        assert_eq!([first.0, second.0, third.0], [0, 0, 100]);
        assert_eq!(third.1[1].1.bytes, vec![5; 50]);
        drop(first.1);
        assert_eq!(keep(6).0, 0);
    }

    #[tokio::test]
    async fn background_work_leaves_half_for_analysts_who_wait() {
        let quota = Quota::new(10);
        let take = |wanted, priority| quota.take(wanted, priority);
        let (_held, mut waiting) =
            (take(50, Priority::Background).await, take(1, Priority::Background).boxed());
        assert!((&mut waiting).now_or_never().is_none());
        let urgent = take(5, Priority::FIRST).now_or_never();
        assert!(urgent.is_some() && take(1, Priority::FIRST).now_or_never().is_none());
    }
}
