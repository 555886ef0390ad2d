//! Taking one load back.
//!
//! Rows do not say which load brought them, and compaction may since have merged a load's segments with others. But the
//! catalog's history says what was merged, and keeps the files. So those merges are unwound, newest first, until the load's
//! own segments are there to be dropped. The files that come back are checked, and it can be done for as long as history is kept.
//! Where a correction stands in the way of that, there is a `replay`.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_catalog::{
    Change, Correction, Definition, History, LocatedSegment, Receipt, RestoredTombstones, Revision, Snapshot,
    Stored, Table, tombstones_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::{ColumnMap, SegmentId, SegmentVersion};

use super::replay::{Replay, Without};
use crate::amend::{Host, standing};
use crate::keys::{has_deleted_row, require_unique, tombstones_load_id};
use crate::load::{Delivery, Source};
use crate::{Backup, Coordinator};

/// To an undo, a mask takes one segment out of its table and puts another in.
pub(super) type Segments = HashMap<SegmentVersion, Arc<Stored>>;

impl Coordinator {
    /// Returns how many rows the load had. If it replaced rows, those come back. Its id can then be used again.
    pub async fn undo_load(&self, table: &str, load_id: &str) -> Result<u64> {
        // The ids of the loads that it brought would stay, and each would be acknowledged again with no rows.
        if load_id.starts_with(Backup::LOAD_ID) {
            return Err(Error::user(Code::Unsupported, "a restore cannot be undone; drop the table"));
        }
        self.catalog.latest().await?;
        let deletions = self.catalog.receipt(table, load_id).map(|it| tombstones_load_id(load_id, it.digest));
        let rows = self.undo_in(table, load_id).await?;
        // If the load's tombstones stayed, later changes to those keys would be taken for late ones.
        let tombstones = tombstones_name(table);
        if let Some(id) =
            deletions.filter(|id| receipt(&self.catalog.referenced(), &tombstones, id).is_some())
        {
            let advice =
                format!("the load is undone, but its deletions are still in {}", quoted(&tombstones));
            self.undo_in(&tombstones, &id).await.map_err(|error| error.during(advice))?;
        }
        Ok(rows)
    }

    async fn undo_in(&self, table: &str, load_id: &str) -> Result<u64> {
        let table_id = self.catalog.latest().await?.table(table)?.id;
        let (mut claimant, mut replay) = (self.claimant(table_id), Replay::default());
        loop {
            claimant.begin_attempt().await;
            match self.attempt_undo(table, table_id, load_id, &mut replay).await {
                Err(error) if [Code::Conflict, Code::Swept].contains(&error.code) => {
                    claimant.has_lost(error)?
                }
                outcome => return outcome,
            }
        }
    }

    async fn attempt_undo<'a>(
        &'a self,
        name: &str,
        table_id: u64,
        load_id: &str,
        replay: &mut Replay<'a>,
    ) -> Result<u64> {
        let now = self.catalog.latest().await?;
        let history = self.catalog.referenced();
        let changed = || Error::user(Code::TableChanged, "the table was dropped or renamed meanwhile");
        let table = now.tables.get(name).filter(|table| table.id == table_id).ok_or_else(changed)?;
        let unknown = || Error::user(Code::NotFound, format!("{name} has no load with the id {load_id:?}"));
        let receipt =
            receipt(&history, name, load_id).filter(|it| it.version <= now.version).ok_or_else(unknown)?;
        self.require_hosts(&now)?;
        let (oldest, mut revisions) = history.revisions(table_id);
        revisions.retain(|revision| revision.version <= now.version);
        let at = revisions.iter().position(|it| it.version == receipt.version).ok_or_else(too_old)?;
        let load = revisions[at].clone();

        require_not_loaded_again(&load, &standing(&revisions[at + 1..]))?;

        let mut replaced = self.segments_at(table, load.version - 1).await?;
        let mut loaded = self.segments_at(table, load.version).await?;
        replaced.retain(|id, _| loaded.remove(id).is_none());
        // The rows that come back must not miss a correction. And an undo since may have brought back more for the load to replace.
        let is_in_the_way = |it: &Arc<Revision>| {
            it.undone_load.is_some() && load.rewrite.is_some() || it.rewrite.is_some() && !replaced.is_empty()
        };
        let are_stale = standing(&revisions[at + 1..]).iter().any(is_in_the_way);
        let mut wanted = self.unwound(table, &loaded, load.version + 1..=now.version).await?;
        if !are_stale && loaded.keys().all(|id| wanted.remove(id).is_some()) {
            wanted.extend(replaced);
        } else {
            let first = first_to_replay(&revisions, at).ok_or_else(too_old)?;
            let (start, mut others) = (revisions[first].version - 1, standing(&revisions[first..]));
            others.retain(|it| it.version != load.version);
            let without = Without {
                load: &load,
                start,
                before: &self.segments_at(table, start).await?,
                others: &others,
            };
            wanted = self.replay(replay, without, table, &history, &now).await?;
        }

        revisions.remove(at);
        // Other loads may have brought the same files, before it or since.
        let mut files = same_table(&oldest, table).map(|it| it.provenance.files.clone()).unwrap_or_default();
        for revision in standing(&revisions) {
            revision.forgotten_files.iter().for_each(|file| _ = files.remove(file));
            files.extend(revision.files.clone());
        }
        let touched = load.files.keys().chain(&load.forgotten_files);
        let remembered_files =
            touched.filter_map(|file| Some((file.clone(), files.get(file)?.clone()))).collect();
        let correction = Correction {
            removed: table
                .segments
                .iter()
                .filter(|it| !wanted.contains_key(&it.version()))
                .map(|it| it.info.id)
                .collect(),
            forgotten_files: load.files.keys().cloned().collect(),
            undone_load: Some(load_id.into()),
            ..Correction::of(table)
        };
        let is_missing =
            |it: &Arc<Stored>| table.segments.get(it.info.id).is_none_or(|own| own.version() != it.version());
        let returning = wanted.into_values().filter(is_missing).collect();
        let delivery = bring_back(self, table.definition(), returning, &correction.removed, &history).await?;
        let later = standing(&revisions[at..]);
        let dropped = self.tombstones_dropped_by(&load, &later, table, &history).await?;
        let (begun, added) = delivery.confirm_patiently().await?;
        let mut tombstones = None;
        if let Some((table_id, delivery)) = &dropped {
            let (table, (_, segments)) = (delivery.table().clone(), delivery.confirm_patiently().await?);
            tombstones = Some(RestoredTombstones { table_id: *table_id, table, segments }.into());
        }
        let correction = correction.into();
        let change =
            Change::Correct { correction, begun, added, remembered_files, rewrite: None, tombstones };
        let after = now.after(&change);
        require_unique(self, after.table(name)?).await?;
        if dropped.is_some()
            && later.iter().any(|it| !it.loaded.is_empty())
            && has_deleted_row(self, after.table(name)?, after.table(&tombstones_name(name))?).await?
        {
            return Err(in_the_way("a later load has brought back a row that had been deleted"));
        }
        self.witness_load(delivery.commit(change).await?).await.map(|()| receipt.rows)
    }

    /// The id of their table, and their segments. `None` if no tombstones are to come back.
    async fn tombstones_dropped_by(
        &self,
        load: &Revision,
        later: &[Arc<Revision>],
        table: &Table,
        history: &History,
    ) -> Result<Option<(u64, Delivery<'_, Self>)>> {
        let mut later_drops = later.iter().filter(|it| it.drops_tombstones);
        if !load.drops_tombstones || later_drops.clone().any(|it| it.load_id.is_none()) {
            return Ok(None);
        }
        let is_dropped_again = later_drops.next().is_some();
        let Some(earlier) = self.table_at(table, load.version - 1).await? else { return Ok(None) };
        let then = self.catalog.at(load.version - 1).await?;
        let dropped = then.tables.get(&tombstones_name(&earlier.name)).filter(|it| it.rows() > 0);
        let definition = dropped.and_then(|it| RestoredTombstones::definition(it, &earlier, table));
        let Some((dropped, definition)) = dropped.zip(definition) else { return Ok(None) };
        if is_dropped_again {
            return Err(in_the_way(
                "it made the table forget its deleted keys, and a later load has replaced its rows",
            ));
        }
        if history.latest().tables.get(&definition.name).is_some_and(|it| it.rows() > 0) {
            return Err(in_the_way(&format!("a later load has put keys in {}", quoted(&definition.name))));
        }
        let segments = dropped.segments.iter().cloned().collect();
        Ok(Some((dropped.id, bring_back(self, definition, segments, &[], history).await?)))
    }

    /// The table's segments, with the merges that took these ones in unwound, as far as they can be.
    async fn unwound(
        &self,
        table: &Table,
        loaded: &Segments,
        since: RangeInclusive<u64>,
    ) -> Result<Segments> {
        let mut merges = Vec::new();
        let mut has_its_rows: HashSet<_> = loaded.keys().map(|version| version.id).collect();
        for (version, swap) in
            self.catalog.swaps(since).into_iter().filter(|(_, swap)| swap.table_id == table.id)
        {
            if swap.has_same_rows && swap.removed.iter().any(|id| has_its_rows.contains(id)) {
                has_its_rows.extend(&swap.added);
                let inputs = self.some_segments_at(table, version - 1, &swap.removed).await?;
                merges.push((inputs, self.some_segments_at(table, version, &swap.added).await?));
            }
        }
        let mut wanted = segments(Some(table));
        for (inputs, outputs) in merges.into_iter().rev() {
            if outputs.keys().all(|id| wanted.contains_key(id)) {
                outputs.keys().for_each(|id| _ = wanted.remove(id));
                wanted.extend(inputs);
            }
        }
        Ok(wanted)
    }

    async fn table_at(&self, table: &Table, version: u64) -> Result<Option<Arc<Table>>> {
        let earlier = match self.catalog.at(version).await {
            Err(error) if error.code == Code::SnapshotGone => return Err(too_old()),
            snapshot => same_table(&*snapshot?, table),
        };
        let has_same_columns = |earlier: &Arc<Table>| {
            let map = ColumnMap::between(&earlier.schema, &table.schema);
            map.is_some_and(|map| map.is_identity(earlier.schema.fields().len()))
        };
        match earlier.iter().all(has_same_columns) {
            true => Ok(earlier),
            false => Err(too_late("its table has gained or lost columns since")),
        }
    }

    async fn segments_at(&self, table: &Table, version: u64) -> Result<Segments> {
        Ok(segments(self.table_at(table, version).await?.as_deref()))
    }

    /// Those of these segments that the table had at a version, with the masks that they had then.
    pub(super) async fn some_segments_at(
        &self,
        table: &Table,
        version: u64,
        ids: &[SegmentId],
    ) -> Result<Segments> {
        let then = self.table_at(table, version).await?;
        let found = ids.iter().filter_map(|&id| then.as_ref()?.segments.get(id));
        Ok(found.map(|stored| (stored.version(), stored.clone())).collect())
    }
}

/// Delivers segments that have left their table. `replacing` are those that they take the place of.
///
/// Nothing is cleared away after a failure, since earlier snapshots need these files. Nobody has looked after them
/// since they left the table, and they may take the place of the only sound copies of other loads' rows.
async fn bring_back<'a>(
    coordinator: &'a Coordinator,
    table: Definition,
    segments: Vec<Arc<Stored>>,
    replacing: &[SegmentId],
    history: &History,
) -> Result<Delivery<'a, Coordinator>> {
    let (delivery, now) = (coordinator.delivery(table).distrusting(), history.latest());
    // Writers count on a segment's mask only ever growing. So one that has had a mask comes back as a new segment.
    let was_masked =
        |it: &Arc<Stored>| history.last_seen(it.info.id).is_some_and(|last| !last.mask.is_empty());
    let (masked, whole): (Vec<_>, Vec<_>) = segments
        .iter()
        .map(|it| last_seen(it, history))
        .partition(|it| was_masked(it) || !it.mask.is_empty());
    whole.into_iter().for_each(|stored| delivery.adopt(&[stored], now));
    let rebuild = |stored: Arc<Stored>| {
        let source = Source::Segments(vec![LocatedSegment::of(&stored, now)]);
        delivery.order(stored.info.partition, source, replacing)
    };
    delivery.build_all(coordinator.locate(masked, now).await.into_iter().map(rebuild).collect()).await?;
    Ok(delivery)
}

/// Tombstones that were dropped and restored have lost their receipts, but the history still has their loads.
fn receipt(history: &History, table: &str, load_id: &str) -> Option<Receipt> {
    history.receipt(table, load_id).or_else(|| {
        let (_, revisions) = history.revisions(history.latest().tables.get(table)?.id);
        let load = standing(&revisions).into_iter().rfind(|it| it.load_id.as_deref() == Some(load_id))?;
        Some(Receipt { rows: 0, version: load.version, digest: 0 })
    })
}

fn in_the_way(why: &str) -> Error {
    Error::user(Code::CannotUndo, format!("the load cannot be undone, since {why}; undo that one first"))
}

/// A file that a replacement has forgotten is new to the next `sync`. Its old rows must then not come back beside the new ones,
/// unless a later replacement takes them all away again.
fn require_not_loaded_again(load: &Revision, later: &[Arc<Revision>]) -> Result<()> {
    if later.iter().any(|it| it.load_id.is_some() && !it.forgotten_files.is_empty()) {
        return Ok(());
    }
    let mut forgotten = load.forgotten_files.iter().filter(|file| !load.files.contains_key(*file));
    let loaded_again = |file| {
        later.iter().find_map(|it| Some((file, it.load_id.as_ref().filter(|_| it.files.contains_key(file))?)))
    };
    let Some((file, id)) = forgotten.find_map(loaded_again) else { return Ok(()) };
    Err(in_the_way(&format!("the rows of {file} would come back, and load {id} has brought that file again")))
}

/// An earlier load that has been undone since must be left out too, so a replay may have to begin before the one `at`.
fn first_to_replay(revisions: &[Arc<Revision>], mut at: usize) -> Option<usize> {
    while let Some(undo) = standing(&revisions[at..]).into_iter().find(|it| it.undone_load.is_some()) {
        at = revisions[..at].iter().rposition(|load| load.load_id == undo.undone_load)?;
    }
    Some(at)
}

/// The same rows, with the holders that their file last had.
pub(super) fn last_seen(stored: &Arc<Stored>, history: &History) -> Arc<Stored> {
    let moved = history.last_seen(stored.info.id).filter(|last| last.holders != stored.holders);
    moved.map_or(stored.clone(), |last| {
        Arc::new(Stored { holders: last.holders.clone(), ..Stored::clone(stored) })
    })
}

pub(super) fn too_late(why: &str) -> Error {
    Error::user(
        Code::CannotUndo,
        format!("the load cannot be undone, since {why}; remove its rows with DELETE"),
    )
}

fn too_old() -> Error {
    too_late("it is older than the history that is kept")
}

fn same_table(snapshot: &Snapshot, table: &Table) -> Option<Arc<Table>> {
    snapshot.tables.values().find(|other| other.id == table.id).cloned()
}

fn segments(table: Option<&Table>) -> Segments {
    table
        .iter()
        .flat_map(|table| table.segments.iter())
        .map(|stored| (stored.version(), stored.clone()))
        .collect()
}
