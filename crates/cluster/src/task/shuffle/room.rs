//! The memory that all of a worker's shuffled joins share, however many they are.
//!
//! | Share | For | When it is used up |
//! |---|---|---|
//! | Shelves | Parcels, summaries and indexes that are kept | Parcels spill; the others are not kept |
//! | Desks | A job that computes: rows on their way into parcels, an index, totals | The job waits |
//! | Doors | A page of parcels on its way in | The pull waits |
//!
//! The rest, over half, is slack: each thread's allocator keeps for a second what a job has freed.
//! Nothing can deadlock, because a desk is never held while waiting for
//! another node, and a page is supplied without a door.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ballpark_error::{Error, Result};
use ballpark_execute::shuffle::Parcel;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SHELVES: f64 = 0.2;
const DESKS: f64 = 0.2;
const DOORS: f64 = 0.05;
/// With no memory at all, one job at a time must still get by.
const LEAST_DESKS: usize = 4 << 20;

/// A pull brings about this many bytes.
pub const PAGE_BYTES: usize = 1 << 20;
/// A page is copied as it is received and as it is decoded, and its sender has it encoded meanwhile.
const DOOR_BYTES: usize = 4 * PAGE_BYTES;

pub struct Room {
    shelves: usize,
    shelved: AtomicUsize,
    desks: usize,
    /// In KiB.
    free_desks: Arc<Semaphore>,
    free_doors: Arc<Semaphore>,
    /// Spilled parcels go here, into files with no name, which vanish with their query or with the process.
    dir: PathBuf,
}

impl Room {
    pub fn new(bytes: usize, dir: &Path) -> Arc<Self> {
        let [shelves, desks, doors] = [SHELVES, DESKS, DOORS].map(|share| (share * bytes as f64) as usize);
        let desks = desks.max(LEAST_DESKS);
        Arc::new(Self {
            shelves,
            shelved: AtomicUsize::new(0),
            desks,
            free_desks: Arc::new(Semaphore::new(desks >> 10)),
            free_doors: Arc::new(Semaphore::new((doors / DOOR_BYTES).max(1))),
            dir: dir.into(),
        })
    }

    /// The most that one index may take. A larger side is joined in portions.
    pub fn portion(&self) -> usize {
        self.desks * 2 / 3
    }

    /// A job that wants more than there is gets all of it.
    pub async fn desk(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let size = (bytes.min(self.desks) >> 10) as u32;
        self.free_desks.clone().acquire_many_owned(size).await.map_err(Error::bug)
    }

    pub async fn door(&self) -> Result<OwnedSemaphorePermit> {
        self.free_doors.clone().acquire_owned().await.map_err(Error::bug)
    }

    /// Space on the shelves, unless there is not that much left.
    pub fn claim(self: &Arc<Self>, bytes: usize) -> Option<Arc<Claim>> {
        let take = |used: usize| Some(used + bytes).filter(|&used| used <= self.shelves);
        self.shelved.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Arc::new(Claim { room: self.clone(), bytes }))
    }

    /// Puts parcels on the shelves' account for as long as they live, or else moves them to disk. It returns
    /// the bytes that went to disk, and may block.
    pub fn keep<T>(self: &Arc<Self>, parcels: &mut [(T, Parcel)]) -> Result<u64> {
        let mut all: Vec<_> = parcels.iter_mut().map(|(_, parcel)| &mut parcel.bytes).collect();
        let size: usize = all.iter().map(|bytes| bytes.len()).sum();
        if let Some(claim) = self.claim(size) {
            for bytes in all {
                *bytes = Bytes::from_owner(Held { bytes: bytes.clone(), _claim: claim.clone() });
            }
            return Ok(0);
        }
        let mut file = tempfile::tempfile_in(&self.dir)?;
        all.iter().try_for_each(|bytes| file.write_all(bytes))?;
        // SAFETY: the file has no name, so nothing can change it while it is mapped.
        let mut mapped = Bytes::from_owner(unsafe { memmap2::Mmap::map(&file)? });
        all.iter_mut().for_each(|bytes| **bytes = mapped.split_to(bytes.len()));
        Ok(size as u64)
    }
}

/// Gives its bytes back when dropped.
pub struct Claim {
    room: Arc<Room>,
    bytes: usize,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.room.shelved.fetch_sub(self.bytes, Relaxed);
    }
}

/// A parcel in memory. Its room is given back when the last user of those kept with it is done.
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
    use super::*;

    #[test]
    fn parcels_spill_beyond_the_budget_and_come_back_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let room = Room::new((250.0 / SHELVES) as usize, dir.path());
        let keep = |fill: u8| {
            let mut parcels = [fill, fill + 1].map(|fill| {
                let mut parcel = Parcel::default();
                parcel.bytes = vec![fill; 50].into();
                ((), parcel)
            });
            (room.keep(&mut parcels).unwrap(), parcels)
        };
        let [first, second, third] = [0, 2, 4].map(keep);
        assert_eq!([first.0, second.0, third.0], [0, 0, 100]);
        assert_eq!(third.1[1].1.bytes, vec![5; 50]);
        drop(first.1);
        assert_eq!(keep(6).0, 0);
    }
}
