//! Where a worker keeps one query's parcels: in memory within a budget that all queries share, and beyond
//! that in files with no name, which vanish with the query or with the process.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ballpark_error::Result;
use ballpark_execute::Parcel;
use ballpark_plan::Side;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Names a parcel. Whichever worker makes it, it holds the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    pub side: Side,
    /// The first of the pairs that were sent together.
    pub first_pair: u32,
    pub partition: u32,
    pub range: u32,
}

/// The memory for all of a worker's shelves, and the folder that they spill to.
pub struct Room {
    limit: usize,
    used: AtomicUsize,
    dir: PathBuf,
}

impl Room {
    pub fn new(limit: usize, dir: &Path) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicUsize::new(0), dir: dir.into() })
    }

    /// `None` if there is not that much left.
    pub fn claim(self: &Arc<Self>, bytes: usize) -> Option<Arc<Claim>> {
        let take = |used: usize| Some(used + bytes).filter(|&used| used <= self.limit);
        self.used.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Arc::new(Claim { room: self.clone(), bytes }))
    }
}

/// Gives its bytes back when dropped.
pub struct Claim {
    room: Arc<Room>,
    bytes: usize,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.room.used.fetch_sub(self.bytes, Relaxed);
    }
}

#[derive(Default)]
pub struct Shelf {
    parcels: Mutex<HashMap<Label, Parcel>>,
}

impl Shelf {
    pub fn get(&self, label: &Label) -> Option<Parcel> {
        self.parcels.lock().get(label).cloned()
    }

    /// Returns the parcels as they are now kept, and how many bytes of them went to disk. It may block.
    pub fn put(&self, room: &Arc<Room>, parcels: Vec<(Label, Parcel)>) -> Result<(Vec<Parcel>, u64)> {
        let bytes: usize = parcels.iter().map(|(_, parcel)| parcel.len()).sum();
        let (labels, parcels): (Vec<_>, Vec<_>) = parcels.into_iter().unzip();
        let (kept, spilled): (Vec<_>, _) = if let Some(claim) = room.claim(bytes) {
            let held = |parcel| Bytes::from_owner(Held { parcel, _claim: claim.clone() });
            (parcels.into_iter().map(held).collect(), 0)
        } else {
            (spill(&room.dir, &parcels)?, bytes as u64)
        };
        self.parcels.lock().extend(labels.into_iter().zip(kept.iter().cloned()));
        Ok((kept, spilled))
    }

    /// Drops the left parcels of earlier pairs, which have met all that they ever will.
    pub fn clear_left_before(&self, pair: u32) {
        self.parcels.lock().retain(|label, _| label.side == Side::Right || label.first_pair >= pair);
    }
}

/// A parcel in memory. Its room is given back when the last user of those put with it is done.
struct Held {
    parcel: Parcel,
    _claim: Arc<Claim>,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.parcel
    }
}

fn spill(dir: &Path, parcels: &[Parcel]) -> Result<Vec<Parcel>> {
    let mut file = tempfile::tempfile_in(dir)?;
    parcels.iter().try_for_each(|parcel| file.write_all(parcel))?;
    // SAFETY: the file has no name, so nothing can change it while it is mapped.
    let mut mapped = Bytes::from_owner(unsafe { memmap2::Mmap::map(&file)? });
    Ok(parcels.iter().map(|parcel| mapped.split_to(parcel.len())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parcels_spill_beyond_the_budget_and_come_back_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let (room, shelf) = (Room::new(250, dir.path()), Shelf::default());
        let label = |first_pair, range| Label { side: Side::Left, first_pair, partition: 0, range };
        let put = |pair: u32| {
            let parcels = [0, 1].map(|range| (label(pair, range), vec![(2 * pair + range) as u8; 50].into()));
            shelf.put(&room, parcels.into()).unwrap().1
        };
        assert_eq!([put(0), put(1), put(2)], [0, 0, 100]);
        assert_eq!(shelf.get(&label(2, 1)).unwrap(), vec![5; 50]);
        shelf.clear_left_before(1);
        assert_eq!((shelf.get(&label(0, 0)), put(3)), (None, 0));
    }
}
