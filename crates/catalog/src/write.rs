//! The two changes that take rows out of segments: a statement's [`Write`], and a compaction's [`Replacement`].
//!
//! Both say which version of each segment they have gone by, and land only if it still has that one. The catalog holds no
//! row numbers, so it cannot tell whether two writes to one segment are of the same rows. The later writer reads the masks
//! that came between. If its rows are not among theirs, it offers the same files again for the new version.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_schema::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, SegmentVersion};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::masks::{NewMasks, durable_masks, rows_by_segment};
use crate::rules::{durable, new_load, not_swept, same_files};
use crate::{
    Definition, Deletion, Placed, PlacedMask, Provenance, Publication, Snapshot, Table, tombstones_name,
};

/// Deletes some rows of a table and adds others, in one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// What the table must still be.
    pub table: Definition,
    pub table_id: u64,
    pub begun: u64,
    /// As a load's id does, this makes the write count once and gives it a receipt.
    pub id: Option<String>,
    /// The rows that its receipt reports.
    pub receipt_rows: u64,
    pub provenance: Provenance,
    /// These two are as for a [`Load`](crate::Change::Load). Only the rules need them.
    #[serde(skip)]
    pub new_files_only: bool,
    #[serde(skip)]
    pub files_seen: Option<u64>,
    /// The version of each of the table's segments that it drops or masks. Only the rules need it.
    #[serde(skip)]
    pub expected: Vec<SegmentVersion>,
    /// Segments that lose all their rows, and so need no mask.
    pub dropped: Vec<SegmentId>,
    /// They may name segments of `added` too.
    pub masks: Vec<PlacedMask>,
    pub added: Vec<Placed>,
    /// The table's only mark afterwards, if any row is deleted.
    pub mark: u64,
    /// Files that are no longer to count as loaded.
    pub forgotten_files: Vec<String>,
    /// The table is emptied or replaced whole, so its versions may begin again.
    pub drops_tombstones: bool,
    /// Rows that take the place of those deleted, in the same step.
    pub publication: Option<Publication>,
    /// For those of the table's projections that need not be built again.
    pub deletions: Vec<Deletion>,
    /// What it does to rows, so that an undo can do it again. It is empty if that cannot be done. Without it, `added` counts
    /// as a load.
    pub rewrite: Option<Vec<u8>>,
}

/// Swaps segments for others with the same live rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    pub table_id: u64,
    /// The columns that `added` have, which the table must still have. Only the rules need it.
    #[serde(skip)]
    pub schema: Option<SchemaRef>,
    pub begun: u64,
    pub removed: Vec<SegmentVersion>,
    pub added: Vec<Placed>,
    /// The rows of `added` that were deleted from the table while they were being built.
    pub masks: Vec<PlacedMask>,
}

impl Write {
    /// One that changes nothing.
    pub fn of(table: &Table, begun: u64) -> Self {
        Self {
            table: table.definition(),
            table_id: table.id,
            begun,
            id: None,
            receipt_rows: 0,
            provenance: Provenance::default(),
            expected: Vec::new(),
            dropped: Vec::new(),
            masks: Vec::new(),
            added: Vec::new(),
            mark: rand::random(),
            new_files_only: false,
            files_seen: None,
            forgotten_files: Vec::new(),
            drops_tombstones: false,
            publication: None,
            deletions: Vec::new(),
            rewrite: None,
        }
    }

    pub fn deletes(&self) -> bool {
        !self.dropped.is_empty() || !self.masks.is_empty()
    }

    pub fn changes_anything(&self) -> bool {
        let forgets = self.drops_tombstones || !self.forgotten_files.is_empty();
        let is_recorded = self.id.is_some() || self.rewrite.is_some() || forgets;
        self.deletes() || !self.added.is_empty() || self.publication.is_some() || is_recorded
    }

    pub(crate) fn check(&self, history: &History) -> Result<()> {
        let (now, name) = (history.latest(), &self.table.name);
        new_load(history, &self.table, Some(self.table_id), self.id.as_deref())?;
        self.id.iter().try_for_each(|id| history.require_not_overtaken(name, id, self.begun))?;
        let table = now.table(name)?;
        let mut live = live_rows(table, &self.expected)
            .ok_or_else(|| Error::transient(Code::Conflict, format!("{name} was changed meanwhile")))?;
        for id in &self.dropped {
            live.remove(id).ok_or_else(|| unexpected(*id))?;
        }
        let dropped: HashSet<_> = self.dropped.iter().collect();
        for Placed { info, .. } in &self.added {
            if table.segments.get(info.id).is_some() && !dropped.contains(&info.id) {
                return Err(Error::transient(
                    Code::Conflict,
                    format!("{name} already has segment {}", info.id),
                ));
            }
            live.insert(info.id, info.stored_rows);
        }
        require_rows(&live, &self.masks)?;
        self.provenance.must_be_new_to(Some(table).filter(|_| self.new_files_only))?;
        same_files(now, name, self.files_seen)?;
        self.deletions.iter().try_for_each(|it| it.check(now))?;
        self.publication.iter().try_for_each(|it| it.check(history, &it.table, &self.forgotten_files))?;
        not_swept(now, self.begun)?;
        durable(now, &self.added)?;
        durable_masks(now, &self.masks)
    }
}

impl Replacement {
    pub fn removed_ids(&self) -> Vec<SegmentId> {
        self.removed.iter().map(|version| version.id).collect()
    }

    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        let conflict =
            |why| Error::transient(Code::Conflict, format!("some of the segments to replace {why}"));
        let removed = self.removed_ids();
        let table = now.stored_tables().find(|table| table.is(self.table_id, &removed));
        let table = table.ok_or_else(|| conflict("are already gone"))?;
        if self.schema.as_ref().is_some_and(|schema| *schema != table.schema) {
            return Err(conflict("have been given other columns"));
        }
        let before = live_rows(table, &self.removed).ok_or_else(|| conflict("have lost rows meanwhile"))?;
        if removed.iter().any(|&id| now.is_awaited_by_a_build(id)) {
            return Err(conflict("have yet to be taken into a projection"));
        }
        let built: HashMap<_, _> =
            self.added.iter().map(|placed| (placed.info.id, placed.info.stored_rows)).collect();
        require_rows(&built, &self.masks)?;
        let before: u64 = before.values().sum();
        let after = built.values().sum::<u64>() - rows_by_segment(&self.masks).values().sum::<u64>();
        if before != after {
            return Err(Error::bug(format!("segments of {before} rows were to be replaced by {after} rows")));
        }
        not_swept(now, self.begun)?;
        durable(now, &self.added)?;
        durable_masks(now, &self.masks)
    }
}

/// The live rows of each of these segments, if the table has them all at just these versions.
fn live_rows(table: &Table, versions: &[SegmentVersion]) -> Option<HashMap<SegmentId, u64>> {
    let live = |&SegmentVersion { id, deleted }: &SegmentVersion| {
        Some((id, table.segments.get(id).filter(|stored| stored.mask.deleted() == deleted)?.live_rows()))
    };
    versions.iter().map(live).collect()
}

/// Fails unless the masks name only these segments, and delete no more rows than each has.
fn require_rows(live: &HashMap<SegmentId, u64>, masks: &[PlacedMask]) -> Result<()> {
    let mut deleted = rows_by_segment(masks).into_iter();
    let excess = deleted.find(|(id, rows)| live.get(id).is_none_or(|live| live < rows));
    excess.map_or(Ok(()), |(id, _)| Err(unexpected(id)))
}

fn unexpected(id: SegmentId) -> Error {
    Error::bug(format!("a change deletes rows of segment {id} that it has not seen there"))
}

impl Snapshot {
    pub(crate) fn write(&mut self, write: &Write) {
        let (name, masks) = (&write.table.name, NewMasks::of(&write.masks, self));
        let spared: Vec<_> = write.deletions.iter().filter_map(|it| it.applied(self, write.mark)).collect();
        let Some(table) = self.tables.get_mut(name).map(Arc::make_mut) else { return };
        write.dropped.iter().for_each(|&id| table.segments.remove(id));
        if table.segments.is_empty() {
            table.distinct.fill(Default::default());
        }
        for file in &write.forgotten_files {
            Arc::make_mut(&mut table.provenance).files.remove(file);
        }
        self.append(&write.table, self.stored(&write.added), &write.provenance);
        let table = Arc::make_mut(&mut self.tables[name]);
        masks.add_to(&mut table.segments, &[]);
        // An undo that is under way must also learn of a correction that has matched nothing.
        if write.deletes() || write.rewrite.is_some() {
            // An earlier mark would say that the table still has all the rows that it had then.
            table.last_loads = Default::default();
            table.last_loads[0] = write.mark;
        }
        if write.deletes() {
            self.restart_projections_of(name);
        }
        for projection in spared.into_iter().filter(|it| it.stored.rows() == self.tables[name].rows()) {
            self.projections.insert(projection.name.clone(), Arc::new(projection));
        }
        if write.drops_tombstones {
            self.tables.remove(&tombstones_name(name));
        }
        write.publication.iter().for_each(|publication| self.publish(publication));
    }

    pub(crate) fn replace(&mut self, replacement: &Replacement) {
        let (added, masks) = (self.stored(&replacement.added), NewMasks::of(&replacement.masks, self));
        let removed = replacement.removed_ids();
        if let Some(table) = self.table_mut(|table| table.is(replacement.table_id, &removed)) {
            removed.iter().for_each(|&id| table.segments.remove(id));
            table.add(added);
            masks.add_to(&mut table.segments, &[]);
            self.restart_projections_awaiting(&removed);
        }
    }
}
