//! Taking one load back.
//!
//! Rows do not say which load brought them, and compaction may since have merged a load's segments with others. But the
//! catalog's history says what was merged, and keeps the files. So those merges are unwound, newest first, until the load's
//! own segments are there to be dropped. The files that come back are checked, and it can be done for as long as history is kept.
//! Where a correction stands in the way of that, there is a `replay`.
//!
//! The keys that the load deleted are taken out of the table's tombstones in the same way, and in the same entry.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Schema};
use ballpark_catalog::{
    Change, Correction, Definition, History, LocatedSegment, RestoredTombstones, Revision, Snapshot, Stored,
    Table, tombstones_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::copies::Verify;
use ballpark_replication::ingest::{Delivery, Source};
use ballpark_sql::quoted;
use ballpark_storage::{ColumnDefault, ColumnMap, SegmentId, SegmentVersion};

use super::files::FileChanges;
use super::replay::{Replay, Without};
use super::{Attempts, Rule, files};
use crate::Writes;
use crate::access::{Caller, Writer};
use crate::amend::{PassedOver, counted_from, standing};
use crate::backup::Backup;
use crate::keys::{has_deleted_row, require_unique, tombstones_load_id};

/// To an undo, a mask takes one segment out of its table and puts another in.
pub(super) type Segments = HashMap<SegmentVersion, Arc<Stored>>;

/// What outlasts an attempt, so that the next has only what has come since.
#[derive(Default)]
struct SoFar<'a> {
    rows: Replay<'a>,
    tombstones: Replay<'a>,
    /// No change up to this version was passed over because of the load.
    examined_up_to: u64,
}

/// One table without a load.
struct TakenBack<'a> {
    correction: Correction,
    remembered_files: BTreeMap<String, String>,
    /// All the segments that it is to have, and the delivery of those that it lacks.
    wanted: Segments,
    delivery: Delivery<'a, Replication>,
}

impl TakenBack<'_> {
    async fn part(&self, mark: u64) -> Result<Change> {
        let (begun, added) = self.delivery.confirm_patiently().await?;
        let correction = Correction { mark, ..self.correction.clone() }.into();
        let remembered_files = self.remembered_files.clone().into_iter().collect();
        Ok(Change::Correct { correction, begun, added, remembered_files, rewrite: None })
    }
}

/// A load, among all the revisions of its table that are kept.
struct Undoing<'t> {
    table: &'t Table,
    revisions: Vec<Arc<Revision>>,
    at: usize,
}

impl<'t> Undoing<'t> {
    /// The load is the one that has this id and made this version.
    fn of(table: &'t Table, (id, version): (&str, u64), history: &History, now: &Snapshot) -> Result<Self> {
        let (_, mut revisions) = history.revisions(table.id);
        revisions.retain(|revision| revision.version <= now.version);
        let is_the_load = |it: &Arc<Revision>| it.version == version && it.load_id.as_deref() == Some(id);
        let at = revisions.iter().position(is_the_load).ok_or_else(too_old)?;
        Ok(Self { table, revisions, at })
    }
}

impl Writes {
    /// Returns how many rows the load had. Rows that it replaced, or that expired only because of it, come back.
    /// Its id can then be used again.
    pub async fn undo_load(
        &self,
        table: &str,
        load_id: &str,
        caller: &Caller,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        // The ids of the loads that it brought would stay, and each would be acknowledged again with no rows.
        if load_id.starts_with(Backup::LOAD_ID) {
            return Err(Error::user(Code::Unsupported, "a restore cannot be undone; drop the table"));
        }
        let table_id = self.catalog.latest().await?.table(table)?.id;
        let writer = Writer::as_admin(caller, "undo a load");
        let (mut attempts, mut so_far) = (Attempts::new(table_id), SoFar::default());
        let outcome = async {
            loop {
                let so_far = (&mut so_far, attempts.mark);
                match self.attempt_undo((table, table_id), load_id, so_far, &writer, cancellation).await {
                    Err(error) if error.code == Code::SnapshotGone => return Err(too_old()),
                    Err(error) => attempts.go_on_after(error, self, cancellation).await?,
                    done => return done,
                }
            }
        }
        .await;
        attempts.end(self).await;
        outcome.map_err(|mut error| {
            if [Code::CannotUndo, Code::DuplicateKey, Code::NullKey].contains(&error.code) {
                error.message +=
                    "; RESTORE TABLE takes a table back to an earlier version, without any later change";
            }
            error
        })
    }

    async fn attempt_undo<'a>(
        &'a self,
        (name, table_id): (&str, u64),
        load_id: &str,
        (so_far, mark): (&mut SoFar<'a>, u64),
        writer: &Writer,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        let now = self.catalog.latest().await?;
        let history = self.catalog.referenced();
        let changed = || Error::user(Code::TableChanged, "the table was dropped or renamed meanwhile");
        let table = now.tables.get(name).filter(|table| table.id == table_id).ok_or_else(changed)?;
        let unknown = || Error::user(Code::NotFound, format!("{name} has no load with the id {load_id:?}"));
        let receipt =
            history.receipt(name, load_id).filter(|it| it.version <= now.version).ok_or_else(unknown)?;
        self.require_hosts(&now)?;
        let undoing = Undoing::of(table, (load_id, receipt.version), &history, &now)?;
        let (load, later) = (&undoing.revisions[undoing.at], standing(&undoing.revisions[undoing.at + 1..]));
        let rows = self.take_back(&undoing, &mut so_far.rows, &history, &now).await?;
        // If the load's tombstones stayed, later changes to those keys would be taken for late ones.
        let deletions = tombstones_load_id(load_id, receipt.digest);
        let tombstones = match now.tombstones(table) {
            Some(it) if let Some(version) = version_of_load(&history, it, &deletions) => {
                let undoing = Undoing::of(it, (&deletions, version), &history, &now)?;
                Some(self.take_back(&undoing, &mut so_far.tombstones, &history, &now).await?)
            }
            _ => None,
        };
        let unexamined = later.iter().filter(|it| it.version > so_far.examined_up_to.max(load.version));
        self.require_none_passed_over(load, unexamined.collect(), table, &history, &now).await?;
        so_far.examined_up_to = now.version;
        let dropped = self.tombstones_dropped_by(load, &later, table, &history).await?;

        let mut parts = Vec::new();
        for taken_back in tombstones.iter().chain([&rows]) {
            parts.push(taken_back.part(mark).await?);
        }
        if let Some((table_id, delivery)) = &dropped {
            let (table, (_, segments)) = (delivery.table().clone(), delivery.confirm_patiently().await?);
            let tombstones = RestoredTombstones { table_id: *table_id, table, segments }.into();
            parts.push(Change::RestoreTombstones { tombstones, mark });
        }
        let known = self.catalog.known();
        if let Some(reached) = known.reckonings.get(&table_id)
            && let Some(from) =
                self.led_on_from(load, (Rule::of(table.retention.as_ref()), reached.day), &history).await?
        {
            let from = so_far.rows.reckoned.clone().unwrap_or(from);
            let rest = self.with_segments(table, &rows.wanted, &history, &now).await;
            let reckoning = self.over_confirmed_jumps(from, known.version, &rest, &now).await?;
            parts.push(Change::Reckon { table_id, reckoning });
        }
        let change = Change::together(parts);
        let after = now.after(&change);
        require_unique(self, after.table(name)?).await?;
        if dropped.is_some()
            && later.iter().any(|it| !it.loaded.is_empty())
            && has_deleted_row(self, after.table(name)?, after.table(&tombstones_name(name))?).await?
        {
            return Err(in_the_way("a later load has brought back a row that had been deleted"));
        }
        let rule = |history: &History| {
            // A write that changes no row leaves the table's mark as it is, and may yet be in the way.
            match history.revisions(table_id).1.last().is_some_and(|it| it.version > now.version) {
                true => Err(Error::transient(Code::Conflict, format!("{name} was changed meanwhile"))),
                false => Ok(()),
            }
        };
        let landed =
            self.commit(cancellation).by([writer.clone()]).offer_with(&rows.delivery, change, rule).await?;
        landed.acknowledge().await.map(|_| receipt.rows)
    }

    async fn take_back<'a>(
        &'a self,
        undoing: &Undoing<'_>,
        replay: &mut Replay<'a>,
        history: &History,
        now: &Arc<Snapshot>,
    ) -> Result<TakenBack<'a>> {
        let (Undoing { table, revisions, .. }, at) = (undoing, undoing.at);
        let load = &revisions[at];
        // A table that was restored has begun with files that none of its revisions brought.
        let earliest = history.at(revisions[0].version - 1).ok_or_else(too_old)?;
        let had = same_table(&earliest, table).map(|it| it.provenance.clone()).unwrap_or_default();
        let FileChanges { forgotten, remembered } = files::without(load, &had, revisions)?;

        let mut replaced = self.segments_before(table, load.version).await?;
        let mut loaded = self.segments_at(table, load.version).await?;
        replaced.retain(|id, _| loaded.remove(id).is_none());
        // The rows that come back must not miss a correction. And an undo since may have brought back more for the load to replace.
        let is_in_the_way = |it: &Arc<Revision>| {
            it.undone_load.is_some() && load.rewrite.is_some() || it.rewrite.is_some() && !replaced.is_empty()
        };
        let mut are_stale = standing(&revisions[at + 1..]).iter().any(is_in_the_way);
        // Nor may rows stay away that expired only because of it.
        let (kept, mut unfounded) = (standing(revisions), HashMap::new());
        let is_gone = |it: &&Arc<Revision>| {
            it.version == load.version || kept.binary_search_by_key(&it.version, |it| it.version).is_err()
        };
        let first = first_to_replay(revisions, at);
        // An earlier undo has already put the reckoning where it would have been.
        for gone in Vec::from_iter(revisions[first.unwrap_or(at)..].iter().filter(is_gone)) {
            for expiry in revisions {
                let Some(day) = counted_from(expiry).filter(|_| gone.version < expiry.version) else {
                    continue;
                };
                let Some(before) = self.bridged_from(gone, (expiry, day), history).await? else { continue };
                unfounded.entry(expiry.version).or_insert(before);
                are_stale |= gone.version == load.version;
            }
        }
        // Another undo may have counted an expiry anew from one of this load's days, which is not recorded.
        let mut since_an_expiry = revisions[at + 1..].iter().skip_while(|it| counted_from(it).is_none());
        are_stale |= since_an_expiry.any(|it| it.undone_load.is_some());
        for day in HashSet::<i64>::from_iter(revisions[at + 1..].iter().filter_map(|it| counted_from(it))) {
            are_stale = are_stale
                || self
                    .has_row_of(&*self.with_segments(table, &loaded, history, now).await, day, now)
                    .await?;
        }
        let mut wanted = self.unwound(table, &loaded, load.version + 1..=now.version).await?;
        if !are_stale && loaded.keys().all(|id| wanted.remove(id).is_some()) {
            wanted.extend(replaced);
        } else {
            let first = first.ok_or_else(too_old)?;
            let (start, mut others) = (revisions[first].version - 1, standing(&revisions[first..]));
            others.retain(|it| it.version != load.version);
            let without = Without {
                load,
                start,
                before: &self.segments_before(table, start + 1).await?,
                others: &others,
                unfounded: &unfounded,
            };
            wanted = self.replay(replay, without, table, history, now).await?;
        }

        let correction = Correction {
            removed: table
                .segments
                .iter()
                .filter(|it| !wanted.contains_key(&it.version()))
                .map(|it| it.info.id)
                .collect(),
            forgotten_files: forgotten,
            undone_load: load.load_id.clone(),
            ..Correction::of(table)
        };
        let is_missing =
            |it: &Arc<Stored>| table.segments.get(it.info.id).is_none_or(|own| own.version() != it.version());
        let returning = wanted.values().filter(|it| is_missing(it)).cloned().collect();
        let delivery = bring_back(self, table.definition(), returning, &correction.removed, history).await?;
        Ok(TakenBack { correction, remembered_files: remembered, wanted, delivery })
    }

    /// Fails if one of the `later` writes has left out a change because of a row, or a tombstone, that the load brought.
    async fn require_none_passed_over(
        &self,
        load: &Revision,
        mut later: Vec<&Arc<Revision>>,
        table: &Table,
        history: &History,
        now: &Arc<Snapshot>,
    ) -> Result<()> {
        later.retain(|it| it.passed_over.is_some());
        if later.is_empty() {
            return Ok(());
        }
        for holder in [table].into_iter().chain(now.tombstones(table).map(Arc::as_ref)) {
            let before = self.segments_before(holder, load.version).await?;
            let before: HashSet<_> = before.keys().map(|it| it.id).collect();
            let mut brought = self.segments_at(holder, load.version).await?;
            brought.retain(|it, _| !before.contains(&it.id));
            if brought.is_empty() {
                continue;
            }
            let brought = self.with_segments(holder, &brought, history, now).await;
            let delivery = self.delivery(holder.definition());
            for write in &later {
                let whose =
                    write.load_id.as_ref().map_or("a later statement".into(), |id| format!("load {id}"));
                let Some(keys) = write.passed_over.as_deref().and_then(PassedOver::read) else {
                    return Err(overshadowed(&format!("many changes of {whose} were passed over, perhaps")));
                };
                let mut search = if holder.id == table.id {
                    keys.among_rows(holder)?
                } else {
                    keys.among_tombstones(holder)?
                };
                search.look(&brought, now, &delivery).await?;
                if search.count() > 0 {
                    return Err(overshadowed(&format!("a change of {whose} was passed over")));
                }
            }
        }
        Ok(())
    }

    /// The id of their table, and their segments. `None` if no tombstones are to come back.
    async fn tombstones_dropped_by(
        &self,
        load: &Revision,
        later: &[Arc<Revision>],
        table: &Table,
        history: &History,
    ) -> Result<Option<(u64, Delivery<'_, Replication>)>> {
        let mut later_drops = later.iter().filter(|it| it.drops_tombstones);
        if !load.drops_tombstones || later_drops.clone().any(|it| it.load_id.is_none()) {
            return Ok(None);
        }
        let is_dropped_again = later_drops.next().is_some();
        let then = self.catalog.at(load.version - 1).await?;
        let Some(earlier) = same_table(&then, table) else { return Ok(None) };
        let dropped = then.tables.get(&tombstones_name(&earlier.name)).filter(|it| it.rows() > 0);
        let definition = dropped.and_then(|it| RestoredTombstones::definition(it, &earlier, table));
        let Some((dropped, definition)) = dropped.zip(definition) else { return Ok(None) };
        if later.iter().any(|it| it.undone_load.is_some()) {
            let (own, its) = (history.revisions(table.id).1, standing(&history.revisions(dropped.id).1));
            let kept: HashSet<_> = standing(&own).iter().map(|it| it.version).collect();
            if its.iter().any(|it| it.load_id.is_some() && !kept.contains(&it.version)) {
                return Err(too_late("the keys that an undone load had deleted would be barred again"));
            }
        }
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
            false => Err(other_columns()),
        }
    }

    async fn segments_at(&self, table: &Table, version: u64) -> Result<Segments> {
        Ok(segments(self.table_at(table, version).await?.as_deref()))
    }

    /// Those that it had just before a version, in the columns that it has now. A load may have added some, and they stay.
    async fn segments_before(&self, table: &Table, version: u64) -> Result<Segments> {
        self.table_at(table, version).await?;
        let Some(earlier) = same_table(&*self.catalog.at(version - 1).await?, table) else {
            return Ok(Segments::new());
        };
        // Up to format 17, a load wrote NULLs into the older rows, and gave the columns that it added no default.
        let with_default =
            |it: &FieldRef| ColumnDefault::of(it).unwrap_or_default().given_to(Field::clone(it));
        let columns = Schema::new(Vec::from_iter(table.schema.fields().iter().map(with_default)));
        let map = ColumnMap::between(&earlier.schema, &columns).ok_or_else(other_columns)?;
        if map.is_identity(earlier.schema.fields().len()) {
            return Ok(segments(Some(&earlier)));
        }
        let mapped = |stored: &Arc<Stored>| {
            Ok((
                stored.version(),
                Arc::new(Stored { info: map.apply(&stored.info)?, ..Stored::clone(stored) }),
            ))
        };
        earlier.segments.iter().map(mapped).collect()
    }

    /// Segments that came at a version, with all their rows. A later part of the same entry may have masked or dropped them.
    pub(super) async fn as_brought(
        &self,
        table: &Table,
        version: u64,
        ids: &[SegmentId],
        history: &History,
    ) -> Result<Segments> {
        if ids.is_empty() {
            return Ok(Segments::new());
        }
        let then = self.table_at(table, version).await?;
        let whole = |&id: &SegmentId| {
            let stored = then.as_ref().and_then(|it| it.segments.get(id)).cloned();
            let stored = stored.or_else(|| history.last_seen(id)).ok_or_else(too_old)?;
            let whole = Stored::new(stored.info.clone(), stored.holders.clone());
            Ok((whole.version(), Arc::new(whole)))
        };
        ids.iter().map(whole).collect()
    }

    /// Those of these segments that the table had at a version, with the masks that they had then.
    async fn some_segments_at(&self, table: &Table, version: u64, ids: &[SegmentId]) -> Result<Segments> {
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
    writes: &'a Writes,
    table: Definition,
    segments: Vec<Arc<Stored>>,
    replacing: &[SegmentId],
    history: &History,
) -> Result<Delivery<'a, Replication>> {
    let (delivery, now) = (writes.delivery(table).verifying(Verify::All), history.latest());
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
    let moves_rows = !masked.is_empty();
    delivery.build_all(writes.locate(masked, now).await.into_iter().map(rebuild).collect()).await?;
    // Building is how a coordinator finds out that a zone is down.
    if moves_rows && delivery.fleet().is_down_to_one_zone() {
        let why = "it would move older rows into that zone alone; try again once another is back";
        let message = format!("the load cannot be undone while only one zone answers, since {why}");
        return Err(Error::user(Code::CannotUndo, message));
    }
    Ok(delivery)
}

/// Tombstones that were dropped and restored have lost their receipts, but the history still has their loads.
fn version_of_load(history: &History, tombstones: &Table, load_id: &str) -> Option<u64> {
    history.receipt(&tombstones.name, load_id).map(|it| it.version).or_else(|| {
        let (_, revisions) = history.revisions(tombstones.id);
        Some(standing(&revisions).into_iter().rfind(|it| it.load_id.as_deref() == Some(load_id))?.version)
    })
}

fn overshadowed(what: &str) -> Error {
    let advice = "undo that one first if it has an id, and send it again afterwards";
    let message =
        format!("the load cannot be undone, since {what} because of it, and would be lost; {advice}");
    Error::user(Code::CannotUndo, message)
}

pub(super) fn in_the_way(why: &str) -> Error {
    Error::user(Code::CannotUndo, format!("the load cannot be undone, since {why}; undo that one first"))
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

fn other_columns() -> Error {
    too_late("its table has gained or lost columns since")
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
