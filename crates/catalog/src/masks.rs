//! Which rows of a segment have been deleted, as far as the catalog knows: how many, and which files list them.
//!
//! The catalog holds no row numbers. For each segment it has a [`Deleted`] for every mask file that names it, and their sum
//! is the segment's version. A mask file belongs to its table for as long as some segment lists it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::{Deleted, SegmentId};
use serde::{Deserialize, Serialize};

use crate::rules::{durable, not_swept};
use crate::{Placed, Segments, Snapshot, Stored, Table};

/// The mask files that name one segment, oldest first, each with the rows that it deletes there. No row is in two.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MaskFiles {
    files: Vec<(Arc<Stored>, Deleted)>,
    /// When the segment first lost a row or a column, in seconds since 1970.
    since: Option<u64>,
}

impl MaskFiles {
    pub fn deleted(&self) -> Deleted {
        self.files.iter().map(|(_, deleted)| *deleted).sum()
    }

    pub fn files(&self) -> &[(Arc<Stored>, Deleted)] {
        &self.files
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Since when the segment's file has held deleted rows or a dropped column, by some coordinator's clock.
    pub fn unpurged_since(&self) -> Option<SystemTime> {
        self.since.map(|since| UNIX_EPOCH + Duration::from_secs(since))
    }

    /// Notes that the segment has lost a column at this time.
    pub(crate) fn note_loss(&mut self, at: u64) {
        self.since.get_or_insert(at);
    }

    /// Only those files that pass a test.
    pub fn filtered(&self, test: impl Fn(SegmentId) -> bool) -> Self {
        Self { files: self.files.iter().filter(|(file, _)| test(file.info.id)).cloned().collect(), ..*self }
    }

    /// The same files, each with the entry that `newest` gives for it. That may name other holders.
    pub fn relisted(&self, newest: impl Fn(&Arc<Stored>) -> Arc<Stored>) -> Self {
        Self { files: self.files.iter().map(|(file, deleted)| (newest(file), *deleted)).collect(), ..*self }
    }

    /// With one more file, in place of those that are `replaced`. Every snapshot in the history may have a list of its own.
    fn with(&self, file: (Arc<Stored>, Deleted), written: u64, replaced: &HashSet<&SegmentId>) -> Self {
        let kept = self.files.iter().filter(|(old, _)| !replaced.contains(&old.info.id));
        let mut files = Vec::with_capacity(kept.clone().count() + 1);
        files.extend(kept.cloned().chain([file]));
        Self { files, since: self.since.or(Some(written)) }
    }
}

/// A new mask file, and the rows that it has of each segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacedMask {
    pub file: Placed,
    pub segments: Vec<(SegmentId, Deleted)>,
    /// In seconds since 1970. It decides only when the rows are purged.
    written: u64,
}

impl PlacedMask {
    pub fn new(file: Placed, segments: Vec<(SegmentId, Deleted)>) -> Self {
        Self { file, segments, written: unix_time() }
    }
}

pub(crate) fn unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Mask files that take the place of others with the same rows. No version changes, so it conflicts with no write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MaskMerge {
    pub table_id: u64,
    pub begun: u64,
    /// Each segment that is named in `added` stops listing these. Segments that have left the table are passed over.
    pub removed: Vec<SegmentId>,
    pub added: Vec<PlacedMask>,
}

impl MaskMerge {
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        let conflict = || Error::transient(Code::Conflict, "the masks to merge were changed meanwhile");
        let table = now.tables.values().find(|table| table.id == self.table_id).ok_or_else(conflict)?;
        let (removed, mut named): (HashSet<_>, _) = (self.removed.iter().collect(), HashSet::new());
        for &(id, deleted) in self.added.iter().flat_map(|mask| &mask.segments) {
            if !named.insert(id) {
                return Err(Error::bug(format!("two merged masks name segment {id}")));
            }
            let replaced =
                |stored: &Arc<Stored>| stored.mask.filtered(|file| removed.contains(&file)).deleted();
            if table.segments.get(id).is_some_and(|stored| replaced(stored) != deleted) {
                return Err(conflict());
            }
        }
        not_swept(now, self.begun)?;
        durable_masks(now, &self.added)
    }
}

pub(crate) fn durable_masks(now: &Snapshot, masks: &[PlacedMask]) -> Result<()> {
    masks.iter().try_for_each(|mask| durable(now, std::slice::from_ref(&mask.file)))
}

/// How many rows these masks delete from each segment.
pub(crate) fn rows_by_segment(masks: &[PlacedMask]) -> HashMap<SegmentId, u64> {
    let mut rows = HashMap::new();
    for (id, deleted) in masks.iter().flat_map(|mask| &mask.segments) {
        *rows.entry(*id).or_default() += deleted.rows;
    }
    rows
}

/// Mask files as a snapshot holds them, ready to be given to a table.
pub(crate) struct NewMasks<'a>(Vec<(Arc<Stored>, &'a PlacedMask)>);

impl<'a> NewMasks<'a> {
    pub fn of(masks: &'a [PlacedMask], now: &Snapshot) -> Self {
        let stored = |mask: &'a PlacedMask| {
            let mut file = now.stored_one(&mask.file);
            // Nobody plans from a mask file's statistics.
            file.info.columns = Default::default();
            (Arc::new(file), mask)
        };
        Self(masks.iter().map(stored).collect())
    }

    /// Each segment that they name lists them in place of the files in `replaced`. One that has no row left leaves.
    pub fn add_to(&self, segments: &mut Segments, replaced: &[SegmentId]) {
        let replaced: HashSet<_> = replaced.iter().collect();
        for (file, placed) in &self.0 {
            for &(id, deleted) in &placed.segments {
                let Some(stored) = segments.get(id) else { continue };
                let mask = stored.mask.with((file.clone(), deleted), placed.written, &replaced);
                if mask.deleted().rows < stored.info.stored_rows {
                    segments.set_mask(id, mask);
                } else {
                    segments.remove(id);
                }
            }
        }
    }
}

/// One table's masks, as a checkpoint has them. They come at its end, since earlier formats lack them.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedMasks {
    table: String,
    files: Vec<Arc<Stored>>,
    segments: Vec<SavedMask>,
}

#[derive(Serialize, Deserialize)]
struct SavedMask {
    segment: SegmentId,
    /// Each file is named by its place among its table's.
    files: Vec<(usize, Deleted)>,
    since: Option<u64>,
}

impl SavedMasks {
    fn of(table: &Table) -> Self {
        let files: Vec<_> = table.segments.mask_files().cloned().collect();
        let places: HashMap<_, _> = files.iter().enumerate().map(|(at, file)| (file.info.id, at)).collect();
        let listed = |stored: &Arc<Stored>| {
            let files = stored.mask.files().iter().map(|(file, deleted)| (places[&file.info.id], *deleted));
            SavedMask { segment: stored.info.id, files: files.collect(), since: stored.mask.since }
        };
        let segments =
            table.segments.iter().filter(|stored| stored.mask.since.is_some()).map(listed).collect();
        Self { table: table.name.clone(), files, segments }
    }
}

impl Snapshot {
    pub(crate) fn merge_masks(&mut self, MaskMerge { table_id, removed, added, .. }: &MaskMerge) {
        let masks = NewMasks::of(added, self);
        if let Some(table) = self.table_mut(|table| table.is(*table_id, &[])) {
            masks.add_to(&mut table.segments, removed);
        }
    }

    pub(crate) fn saved_masks(&self) -> Vec<SavedMasks> {
        self.tables
            .values()
            .map(|table| SavedMasks::of(table))
            .filter(|saved| !saved.segments.is_empty())
            .collect()
    }

    pub(crate) fn restore_masks(&mut self, saved: Vec<SavedMasks>) -> Result<()> {
        let damaged =
            || Error::transient(Code::CorruptCatalog, "the masks in the catalog's checkpoint are damaged");
        for SavedMasks { table, files, segments } in saved {
            let table = Arc::make_mut(self.tables.get_mut(&table).ok_or_else(damaged)?);
            for SavedMask { segment, files: listed, since } in segments {
                let listed = listed.into_iter().map(|(at, deleted)| Some((files.get(at)?.clone(), deleted)));
                let files = listed.collect::<Option<_>>().ok_or_else(damaged)?;
                table.segments.set_mask(segment, MaskFiles { files, since });
            }
        }
        Ok(())
    }
}
