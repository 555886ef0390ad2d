//! Taking one load back.
//!
//! Rows do not say which load brought them, and compaction may since have merged a load's segments with others. But the
//! catalog's history says what was merged, and keeps the files. So those merges are unwound, newest first, until the load's
//! own segments are there to be dropped. The files that come back are checked, and it can be done for as long as history is kept.
//! Where a correction stands in the way of that, there is a `replay`.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_catalog::{Change, Correction, History, Revision, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;

use super::Attempts;
use super::files::{self, FileChanges};
use super::replay::{Replay, Without, counted_from};
use crate::load::Delivery;
use crate::{Backup, Cancellation, Coordinator};

pub(super) type Segments = HashMap<SegmentId, Arc<Stored>>;

impl Coordinator {
    /// Returns how many rows the load had. Rows that it replaced, or that expired only because of it, come back.
    /// Its id can then be used again.
    pub async fn undo_load(&self, table: &str, load_id: &str, cancellation: &Cancellation) -> Result<u64> {
        // The ids of the loads that it brought would stay, and each would be acknowledged again with no rows.
        if load_id.starts_with(Backup::LOAD_ID) {
            return Err(Error::user("unsupported", "a restore cannot be undone; drop the table"));
        }
        let table_id = self.catalog.latest().await?.table(table)?.id;
        let (mut attempts, mut replay) = (Attempts::new(table_id), Replay::default());
        let outcome = async {
            loop {
                match self
                    .attempt_undo(table, table_id, load_id, &mut replay, attempts.mark, cancellation)
                    .await
                {
                    Err(error) if error.code == "snapshot_gone" => return Err(too_old()),
                    Err(error) => attempts.go_on_after(error, self, cancellation).await?,
                    done => return done,
                }
            }
        }
        .await;
        attempts.end(self).await;
        outcome
    }

    async fn attempt_undo<'a>(
        &'a self,
        name: &str,
        table_id: u64,
        load_id: &str,
        replay: &mut Replay<'a>,
        mark: u64,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        let now = self.catalog.latest().await?;
        let history = self.catalog.referenced();
        let changed = || Error::user("table_changed", "the table was dropped or renamed meanwhile");
        let table = now.tables.get(name).filter(|table| table.id == table_id).ok_or_else(changed)?;
        let unknown = || Error::user("not_found", format!("{name} has no load with the id {load_id:?}"));
        let receipt =
            self.catalog.receipt(name, load_id).filter(|it| it.version <= now.version).ok_or_else(unknown)?;
        self.require_hosts(&now)?;
        let (oldest, mut revisions) = history.revisions(table_id);
        revisions.retain(|revision| revision.version <= now.version);
        let at = revisions.iter().position(|it| it.version == receipt.version).ok_or_else(too_old)?;
        let load = revisions[at].clone();
        let has_added_columns = self.narrower_before(table, &load).await?.is_some();

        let had = same_table(&oldest, table).map(|it| it.provenance.clone()).unwrap_or_default();
        let FileChanges { forgotten, remembered } = files::without(&load, &had, &revisions)?;

        let mut replaced = self.segments_at(table, load.version - 1).await?;
        let mut loaded = self.segments_at(table, load.version).await?;
        replaced.retain(|id, _| loaded.remove(id).is_none());
        // The rows that come back must not miss a correction. And an undo since may have brought back more for the load to replace.
        let is_in_the_way = |it: &Arc<Revision>| {
            it.undone_load.is_some() && load.rewrite.is_some() || it.rewrite.is_some() && !replaced.is_empty()
        };
        let mut are_stale = has_added_columns || standing(&revisions[at + 1..]).iter().any(is_in_the_way);
        // Nor may rows stay away that expired only because of it.
        let (kept, mut unfounded) = (standing(&revisions), HashMap::new());
        let is_gone = |it: &&Arc<Revision>| {
            it.version == load.version || kept.binary_search_by_key(&it.version, |it| it.version).is_err()
        };
        let first = first_to_replay(&revisions, at);
        // An earlier undo has already put the reckoning where it would have been.
        for gone in Vec::from_iter(revisions[first.unwrap_or(at)..].iter().filter(is_gone)) {
            for expiry in &revisions {
                let Some(day) = counted_from(expiry).filter(|_| gone.version < expiry.version) else {
                    continue;
                };
                let Some(before) = self.bridged_from(gone, (expiry, day), &history).await? else { continue };
                unfounded.entry(expiry.version).or_insert(before);
                are_stale |= gone.version == load.version;
            }
        }
        // Another undo may have counted an expiry anew from one of this load's days, which is not recorded.
        let mut since_an_expiry = revisions[at + 1..].iter().skip_while(|it| counted_from(it).is_none());
        are_stale |= since_an_expiry.any(|it| it.undone_load.is_some());
        for day in HashSet::<i64>::from_iter(revisions[at + 1..].iter().filter_map(|it| counted_from(it))) {
            are_stale = are_stale
                || self.has_row_of(&self.with_segments(table, &loaded, &now).await, day, &now).await?;
        }
        let mut wanted = self.unwound(table, &loaded, load.version + 1..=now.version).await?;
        if !are_stale && loaded.keys().all(|id| wanted.remove(id).is_some()) {
            wanted.extend(replaced);
        } else {
            let first = first.ok_or_else(too_old)?;
            let (start, mut others) = (revisions[first].version - 1, standing(&revisions[first..]));
            others.retain(|it| it.version != load.version);
            let without = Without {
                load: &load,
                start,
                before: &self.segments_at(table, start).await?,
                narrower: self.narrower_before(table, &revisions[first]).await?,
                others: &others,
                unfounded: &unfounded,
            };
            wanted = self.replay(replay, without, table, &history, &now).await?;
        }

        let remembered_files = remembered.into_iter().collect();
        let correction = Correction {
            removed: table
                .segments
                .iter()
                .map(|it| it.info.id)
                .filter(|id| !wanted.contains_key(id))
                .collect(),
            forgotten_files: forgotten,
            undone_load: Some(load_id.into()),
            mark,
            ..Correction::of(table)
        };
        // Nothing is cleared away after a failure, since earlier snapshots need these files. Nobody has looked after them
        // since they left the table, and they may take the place of the only sound copies of other loads' rows.
        let delivery = Delivery::new(self, &self.loads.uncommitted, table.definition()).distrusting();
        for (&id, stored) in wanted.iter().filter(|(id, _)| table.segments.get(**id).is_none()) {
            delivery.adopt(&[history.last_seen(id).unwrap_or(stored.clone())], &now);
        }
        let (begun, added) = delivery.confirm_patiently().await?;
        let mut change =
            Change::Correct { correction: correction.into(), begun, added, remembered_files, rewrite: None };
        let known = self.catalog.known();
        if let Some(reached) = known.reckonings.get(&table_id)
            && let Some(from) = self.led_on_from(&load, reached.day, &history).await?
        {
            let (from, rest) =
                (replay.reckoned.clone().unwrap_or(from), self.with_segments(table, &wanted, &now).await);
            let reckoning = self.over_confirmed_jumps(from, known.version, &rest, &now).await?;
            change = Change::Together(vec![change, Change::Reckon { table_id, reckoning }]);
        }
        cancellation.begin_commit()?;
        self.witness_load(delivery.commit(change).await?).await.map(|()| receipt.rows)
    }

    /// The table's segments, with the merges that took these ones in unwound, as far as they can be.
    async fn unwound(
        &self,
        table: &Table,
        loaded: &Segments,
        since: RangeInclusive<u64>,
    ) -> Result<Segments> {
        let mut merges = Vec::new();
        let mut has_its_rows: HashSet<_> = loaded.keys().copied().collect();
        for (version, swap) in
            self.catalog.swaps(since).into_iter().filter(|(_, swap)| swap.table_id == table.id)
        {
            if swap.has_same_rows && swap.removed.iter().any(|id| has_its_rows.contains(id)) {
                has_its_rows.extend(&swap.added);
                let earlier = self.table_at(table, version - 1).await?;
                let inputs = swap
                    .removed
                    .iter()
                    .filter_map(|&id| Some((id, earlier.as_ref()?.segments.get(id)?.clone())));
                merges.push((inputs.collect::<Segments>(), swap.added.clone()));
            }
        }
        let mut wanted = segments(Some(table));
        for (inputs, outputs) in merges.into_iter().rev() {
            if outputs.iter().all(|id| wanted.contains_key(id)) {
                outputs.iter().for_each(|id| _ = wanted.remove(id));
                wanted.extend(inputs);
            }
        }
        Ok(wanted)
    }

    /// The table as it was before a load that added columns. No older segment fits it if any have been added or dropped since.
    async fn narrower_before(&self, table: &Table, load: &Revision) -> Result<Option<Arc<Table>>> {
        let differs = |then: &Arc<Table>| then.schema.fields().len() != table.schema.fields().len();
        if self.table_at(table, load.version).await?.as_ref().is_some_and(differs) {
            return Err(too_late("its rows have been corrected since"));
        }
        Ok(self.table_at(table, load.version - 1).await?.filter(differs))
    }

    async fn table_at(&self, table: &Table, version: u64) -> Result<Option<Arc<Table>>> {
        match self.catalog.at(version).await {
            Err(error) if error.code == "snapshot_gone" => Err(too_old()),
            snapshot => snapshot.map(|snapshot| same_table(&snapshot, table)),
        }
    }

    async fn segments_at(&self, table: &Table, version: u64) -> Result<Segments> {
        Ok(segments(self.table_at(table, version).await?.as_deref()))
    }
}

/// Whether the table has had a load that replaces rows, or an expiry, that may yet be undone.
pub(super) fn may_get_rows_back(history: &History, table: &Table) -> bool {
    let (_, revisions) = history.revisions(table.id);
    standing(&revisions)
        .iter()
        .any(|it| it.load_id.is_some() && it.rewrite.is_some() || counted_from(it).is_some())
}

/// Leaves out each load that one of these has undone, and that undo too.
pub(super) fn standing(revisions: &[Arc<Revision>]) -> Vec<Arc<Revision>> {
    let mut standing: Vec<Arc<Revision>> = Vec::new();
    for revision in revisions {
        let undone = revision.undone_load.as_ref();
        match undone.and_then(|id| standing.iter().rposition(|load| load.load_id.as_ref() == Some(id))) {
            Some(at) => drop(standing.remove(at)),
            None => standing.push(revision.clone()),
        }
    }
    standing
}

/// An earlier load that has been undone since must be left out too, so a replay may have to begin before the one `at`.
fn first_to_replay(revisions: &[Arc<Revision>], mut at: usize) -> Option<usize> {
    while let Some(undo) = standing(&revisions[at..]).into_iter().find(|it| it.undone_load.is_some()) {
        at = revisions[..at].iter().rposition(|load| load.load_id == undo.undone_load)?;
    }
    Some(at)
}

pub(super) fn last_seen<'a>(
    ids: impl IntoIterator<Item = &'a SegmentId>,
    history: &History,
) -> Result<Segments> {
    ids.into_iter().map(|&id| Ok((id, history.last_seen(id).ok_or_else(too_old)?))).collect()
}

pub(super) fn too_late(why: &str) -> Error {
    Error::user("cannot_undo", format!("the load cannot be undone, since {why}; remove its rows with DELETE"))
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
        .map(|stored| (stored.info.id, stored.clone()))
        .collect()
}
