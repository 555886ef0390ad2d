//! A bucket's segments and mask files, while one backup holds its lease. Every call blocks.
//!
//! A backup can be paused between a look at its lease and its next request, and be taken over meanwhile. So that request must do
//! no harm, however late it comes:
//!
//! - A *file* that is written late has the content that it always has.
//! - A *list* replaces only the one that its writer read. No backup removes anything until it has written its own list. So a
//!   late one is either refused, or still has all its files.
//! - A *removal* can have no condition. So its backup first writes a *notice* of the files, then looks at its lease, removes them,
//!   and withdraws the notice. A successor reads the notices once it has the lease, and relies on no file that they name. If it
//!   needs one, as when a dropped table has been brought back, it also writes a *spare*, under a name that no removal has in hand.
//!
//! The notice of a backup that was killed stays, since nothing tells that from a pause. It costs each later backup one read.

use std::collections::{HashMap, HashSet};

use ballpark_error::Result;
use ballpark_lake::{BackedUpSegment, Bucket};
use ballpark_storage::{Segment, SegmentId};
use bytes::Bytes;
use itertools::Itertools;

use super::lease::Lease;

/// Each notice has a random number as its name, and a file's id on each line.
const NOTICES: &str = "removals";

pub(super) struct Objects {
    pub bucket: Bucket,
    pub lease: Lease,
    /// The files that notices name, each with the mark of its spare. That is made of all those notices' numbers, and a removal
    /// takes only what was there before its own notice.
    threatened: HashMap<SegmentId, u128>,
}

/// The id, the name and the size of each file, spares included.
pub(super) fn files_in(bucket: &Bucket) -> Result<Vec<(SegmentId, String, u64)>> {
    let folders = [BackedUpSegment::FOLDER, BackedUpSegment::SPARES].into_iter();
    folders.map(|folder| BackedUpSegment::files_in(bucket, folder)).flatten_ok().collect()
}

impl Objects {
    /// `None` if another backup has the bucket.
    pub fn take(bucket: &Bucket) -> Result<Option<Self>> {
        let Some(lease) = Lease::take(bucket)? else { return Ok(None) };
        let mut threatened = HashMap::<SegmentId, u128>::new();
        for (name, _) in bucket.list(NOTICES)? {
            if let Ok(number) = u128::from_str_radix(&name, 16)
                && let Some(notice) = bucket.get(&format!("{NOTICES}/{name}"))?
            {
                for id in String::from_utf8_lossy(&notice.bytes).lines().flat_map(str::parse::<SegmentId>) {
                    *threatened.entry(id).or_default() ^= number;
                }
            }
        }
        Ok(Some(Self { bucket: bucket.clone(), lease, threatened }))
    }

    pub fn needs_spare(&self, id: SegmentId) -> bool {
        self.threatened.contains_key(&id)
    }

    fn safe_name_of(&self, id: SegmentId) -> String {
        match self.threatened.get(&id) {
            Some(&mark) => BackedUpSegment::name_of_spare(id, mark),
            None => BackedUpSegment::name_of(id),
        }
    }

    /// Of the files that are there, and that no earlier backup can still remove.
    pub fn ids(&self) -> Result<HashSet<SegmentId>> {
        let files = files_in(&self.bucket)?.into_iter();
        Ok(files.filter(|(id, name, _)| *name == self.safe_name_of(*id)).map(|(id, ..)| id).collect())
    }

    /// Checks every byte first.
    pub fn put(&self, id: SegmentId, bytes: Bytes) -> Result<()> {
        Segment::from_bytes(bytes.clone())?.verify()?;
        let names = [BackedUpSegment::name_of(id), self.safe_name_of(id)];
        names.iter().dedup().try_for_each(|name| self.bucket.put(name, bytes.clone()))
    }

    pub fn keep_only(&self, listed: &HashSet<SegmentId>) -> Result<()> {
        let unlisted = files_in(&self.bucket)?.into_iter().filter(|(id, ..)| !listed.contains(id));
        let (ids, names): (Vec<_>, Vec<_>) = unlisted.map(|(id, name, _)| (id, name)).unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let notice = format!("{NOTICES}/{:032x}", rand::random::<u128>());
        self.bucket.put(&notice, ids.iter().unique().join("\n").into())?;
        let held = self.lease.require_held();
        if held.is_ok() {
            // After a failure a request may still be on its way, so the notice stays.
            self.bucket.delete(&names)?;
        }
        held.and(self.bucket.delete(&[notice]))
    }
}
