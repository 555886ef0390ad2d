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
//! The notice of a backup that was killed stays, since nothing tells that from a pause. So does that of a removal which the store
//! did not answer. It costs each later backup one read.
//!
//! A file is relied on only if a backup wrote or read it whole, and the store's tag for it has not changed since.

use std::collections::{HashMap, HashSet};

use ballpark_error::Result;
use ballpark_lake::{BackedUpSegment, Bucket, Listed};
use ballpark_storage::{Segment, SegmentId};
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::lease::Lease;

/// Each notice has a random number as its name, and a file's id on each line.
const NOTICES: &str = "removals";
/// Has the [`digest_of`] each file that was found sound, one on each line. Without it, the files are read again.
const CHECKED: &str = "checked";

pub(super) struct Objects {
    pub bucket: Bucket,
    pub lease: Lease,
    /// The files that notices name, each with the mark of its spare. That is made of all those notices' numbers, and a removal
    /// takes only what was there before its own notice.
    threatened: HashMap<SegmentId, u128>,
    checked: HashSet<u64>,
    /// The digest of each file as it was first listed, or first listed since this backup wrote it.
    seen: Mutex<HashMap<SegmentId, u64>>,
}

fn digest_of(Listed { name, bytes, tag }: &Listed) -> u64 {
    xxh3_64(format!("{name} {bytes} {tag}").as_bytes())
}

/// Each file with its id, spares included.
pub(super) fn files_in(bucket: &Bucket) -> Result<Vec<(SegmentId, Listed)>> {
    let folders = [BackedUpSegment::FOLDER, BackedUpSegment::SPARES].into_iter();
    folders.map(|folder| BackedUpSegment::files_in(bucket, folder)).flatten_ok().collect()
}

impl Objects {
    /// `None` if another backup has the bucket.
    pub fn take(bucket: &Bucket) -> Result<Option<Self>> {
        let Some(lease) = Lease::take(bucket)? else { return Ok(None) };
        let mut threatened = HashMap::<SegmentId, u128>::new();
        for Listed { name, .. } in bucket.list(NOTICES)? {
            let Ok(number) = u128::from_str_radix(&name[NOTICES.len() + 1..], 16) else { continue };
            let Some(notice) = bucket.get_or_fill(&name, b"withdrawn")? else {
                bucket.delete(&[name])?;
                continue;
            };
            for id in String::from_utf8_lossy(&notice.bytes).lines().flat_map(str::parse::<SegmentId>) {
                *threatened.entry(id).or_default() ^= number;
            }
        }
        let digests = bucket.get(CHECKED)?.map(|found| found.bytes).unwrap_or_default();
        let checked = String::from_utf8_lossy(&digests).lines().flat_map(str::parse).collect();
        Ok(Some(Self { bucket: bucket.clone(), lease, threatened, checked, seen: Mutex::default() }))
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
        let mut files = files_in(&self.bucket)?;
        files.retain(|(id, file)| file.name == self.safe_name_of(*id));
        let mut seen = self.seen.lock();
        files.iter().for_each(|(id, file)| _ = seen.entry(*id).or_insert_with(|| digest_of(file)));
        Ok(files.into_iter().map(|(id, _)| id).collect())
    }

    /// Of one of the [`Self::ids`].
    pub fn is_sound(&self, id: SegmentId) -> Result<bool> {
        if self.seen.lock().get(&id).is_some_and(|digest| self.checked.contains(digest)) {
            return Ok(true);
        }
        let segment = self.bucket.get(&self.safe_name_of(id))?.map(|found| Segment::from_bytes(found.bytes));
        Ok(matches!(segment, Some(Ok(it)) if it.info().id == id && it.verify().is_ok()))
    }

    /// Spares the next backup the reading of these files, which are sound, and among the [`Self::ids`].
    pub fn note_sound(&self, ids: &[SegmentId]) -> Result<()> {
        let seen = self.seen.lock();
        let digests: HashSet<u64> = ids.iter().filter_map(|id| seen.get(id).copied()).collect();
        if digests == self.checked {
            return Ok(());
        }
        self.bucket.put(CHECKED, digests.iter().map(|digest| format!("{digest}\n")).join("").into())
    }

    /// Checks every byte first.
    pub fn put(&self, id: SegmentId, bytes: Bytes) -> Result<()> {
        Segment::from_bytes(bytes.clone())?.verify()?;
        self.seen.lock().remove(&id);
        let names = [BackedUpSegment::name_of(id), self.safe_name_of(id)];
        names.iter().dedup().try_for_each(|name| self.bucket.put(name, bytes.clone()))
    }

    pub fn keep_only(&self, listed: &HashSet<SegmentId>) -> Result<()> {
        let unlisted = files_in(&self.bucket)?.into_iter().filter(|(id, ..)| !listed.contains(id));
        let (ids, names): (Vec<_>, Vec<_>) = unlisted.map(|(id, file)| (id, file.name)).unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let notice = format!("{NOTICES}/{:032x}", rand::random::<u128>());
        self.bucket.put(&notice, ids.iter().unique().join("\n").into())?;
        let held = self.lease.require_held();
        // While a request may still be on its way, the notice stays.
        if held.is_ok() && !self.bucket.delete(&names)? {
            return Ok(());
        }
        held.and(self.bucket.delete(&[notice]).map(drop))
    }
}
