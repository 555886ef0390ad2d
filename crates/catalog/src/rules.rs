//! When a change may enter the log. These are the promises that do not depend on anyone's good timing:
//! each is checked against the very snapshot that the change lands on.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;

use crate::history::History;
use crate::{
    Change, Definition, HolderChange, NO_TABLE, Placed, Snapshot, Table, Worker, require_table_name,
};

pub(crate) fn check(history: &History, change: &Change) -> Result<()> {
    let now = history.latest().as_ref();
    match change {
        Change::Found { .. } if now.version > 0 => Err(Error::user("founded", "the cluster already exists")),
        Change::CreateView { name, view, or_replace: true } if let Some(old) = now.views.get(name) => {
            old.require_changeable(name, view.author().filter(|_| !view.is_restored()))
        }
        Change::Together(parts) => {
            let mut so_far = history.clone();
            for part in parts {
                check(&so_far, part)?;
                so_far.suppose(part);
            }
            Ok(())
        }
        // Only if the catalog has lost the entry that reserved it.
        Change::CreateReserved { id, .. }
            if *id > now.version || now.stored_tables().any(|it| it.id == *id) =>
        {
            Err(Error::user("snapshot_gone", "the catalog has lost part of this transaction; run it again"))
        }
        Change::Reckon { table_id, .. } if now.tables.values().all(|table| table.id != *table_id) => {
            Err(Error::user("table_changed", "the table was dropped meanwhile"))
        }
        Change::CreateTable(table @ Definition { name, .. })
        | Change::CreateReserved { table: table @ Definition { name, .. }, .. } => {
            require_table_name(name)?;
            table.require_fit_time_column()?;
            now.require_unused(name)
        }
        Change::CreateView { name, .. } => {
            require_table_name(name)?;
            now.require_unused(name)
        }
        Change::DropTable { name } | Change::Retain { table: name, .. } => now.table(name).map(drop),
        Change::DropView { name } if !now.views.contains_key(name) => {
            Err(Error::user("unknown_table", format!("there is no view {name}; SHOW VIEWS lists them")))
        }
        Change::Load {
            table,
            table_id,
            load_id,
            begun,
            segments,
            provenance,
            new_files_only,
            files_seen,
            ..
        } => {
            new_load(history, table, *table_id, load_id.as_deref())?;
            load_id.iter().try_for_each(|id| history.require_not_overtaken(&table.name, id, *begun))?;
            provenance.must_be_new_to(now.tables.get(&table.name).filter(|_| *new_files_only))?;
            same_files(now, &table.name, *files_seen)?;
            not_swept(now, *begun)?;
            durable(now, segments)
        }
        Change::Publish(publication) => publication.check(history, &publication.table, &[]),
        Change::FormerCorrect { .. } => Err(Error::bug("a correction was offered in a former format")),
        Change::Correct { correction, begun, added, .. } => {
            correction.check(history)?;
            not_swept(now, *begun)?;
            durable(now, added)
        }
        Change::Replace { table_id, begun, removed, added } => {
            same_rows(now, *table_id, removed, added)?;
            not_swept(now, *begun)?;
            durable(now, added)
        }
        Change::Holders { begun, changes } => {
            not_swept(now, *begun)?;
            moves_lose_nothing(now, changes)
        }
        Change::Sweep { horizon } if *horizon > now.version + 1 => {
            Err(Error::bug(format!("a sweep's horizon, {horizon}, lies in the future")))
        }
        Change::Projection(change) => change.check(now),
        Change::Access(change) => now.access.check(change),
        Change::Retire { worker } => can_retire(now, named(now, worker)?),
        Change::Grow { partitions } => can_grow(now, *partitions),
        Change::Remove { worker } => can_remove(now, named(now, worker)?),
        Change::AdoptReplicas { proposal } => match &now.replicas.proposal {
            Some(latest) if latest.version == *proposal => Ok(()),
            _ => {
                Err(Error::transient("conflict", "another coordinator has changed the catalog's replica set"))
            }
        },
        Change::Found { .. }
        | Change::Receipts { .. }
        | Change::Reckon { .. }
        | Change::People(_)
        | Change::Precedence { .. }
        | Change::ProposeReplicas(_)
        | Change::StashHistory { .. }
        | Change::DropStashedHistory { .. }
        | Change::DropView { .. }
        | Change::Sweep { .. }
        | Change::Join(_)
        | Change::Coordinator { .. }
        | Change::CoordinatorGone { .. } => Ok(()),
    }
}

pub(crate) fn new_load(
    history: &History,
    wanted: &Definition,
    id: Option<u64>,
    load_id: Option<&str>,
) -> Result<()> {
    if let Some(id) = load_id.filter(|id| history.receipt(&wanted.name, id).is_some()) {
        return Err(Error::user("repeated_load", format!("load {id} is already in {}", wanted.name)));
    }
    let now = history.latest();
    match now.expect_table(&wanted.name, id)? {
        Some(table) if table.definition() != *wanted => {
            Err(changed(&wanted.name, "given other columns or keys"))
        }
        Some(_) => Ok(()),
        None => now.require_unused(&wanted.name),
    }
}

impl Snapshot {
    /// The table of this name, unless that is not the one which a load began with. `id` is as for a [`Change::Load`].
    pub fn expect_table(&self, name: &str, id: Option<u64>) -> Result<Option<&Arc<Table>>> {
        let table = self.tables.get(name);
        match id.filter(|&id| id != table.map_or(NO_TABLE, |table| table.id)) {
            None => Ok(table),
            Some(NO_TABLE) => {
                Err(Error::user("table_exists", format!("table {name} already exists; nothing was loaded")))
            }
            Some(_) => Err(changed(name, "dropped or renamed")),
        }
    }
}

/// For a load whose files were chosen by those that the table had.
pub(crate) fn same_files(now: &Snapshot, table: &str, seen: Option<u64>) -> Result<()> {
    let files = || now.tables.get(table).map(|it| it.provenance.clone()).unwrap_or_default();
    match seen {
        Some(seen) if seen != files().digest_of_files() => Err(changed(table, "given other files")),
        _ => Ok(()),
    }
}

fn changed(table: &str, how: &str) -> Error {
    Error::user("table_changed", format!("table {table} was {how} during the load; nothing was loaded"))
}

pub(crate) fn not_swept(now: &Snapshot, begun: u64) -> Result<()> {
    if begun < now.horizon {
        return Err(Error::transient(
            "swept",
            "it took so long that its files were taken for orphans; try again",
        ));
    }
    Ok(())
}

pub(crate) fn durable(now: &Snapshot, segments: &[Placed]) -> Result<()> {
    let needed = now.hosts_needed();
    for Placed { info, copies } in segments {
        // Only if the catalog has been rolled back to before it grew.
        if info.partition.is_some_and(|partition| partition.of > now.partitions) {
            let message = format!("segment {} is for more partitions than there are; load it again", info.id);
            return Err(Error::user("table_changed", message));
        }
        let hosts = count_hosts(now.standing(copies));
        if hosts < needed {
            let message =
                format!("segment {} is on {hosts} of the {needed} hosts it needs; try again", info.id);
            return Err(Error::transient("too_few_copies", message));
        }
    }
    Ok(())
}

fn same_rows(now: &Snapshot, table_id: u64, removed: &[SegmentId], added: &[Placed]) -> Result<()> {
    let conflict = |why| Error::transient("conflict", format!("some of the segments to replace {why}"));
    let table = now.stored_tables().find(|table| table.is(table_id, removed));
    let table = table.ok_or_else(|| conflict("are already gone"))?;
    if removed.iter().any(|&id| now.is_pending(id)) {
        return Err(conflict("have yet to be taken into a projection"));
    }
    let found = removed.iter().collect::<HashSet<_>>().into_iter().filter_map(|&id| table.segments.get(id));
    let before: u64 = found.map(|stored| stored.info.rows).sum();
    let after: u64 = added.iter().map(|placed| placed.info.rows).sum();
    if before != after {
        return Err(Error::bug(format!("segments of {before} rows were to be replaced by {after} rows")));
    }
    Ok(())
}

/// A move is chosen on a view that may have aged. It is refused if by now it would leave the segment on too few hosts.
fn moves_lose_nothing(now: &Snapshot, changes: &[HolderChange]) -> Result<()> {
    let hosts = |names: &[String]| count_hosts(names.iter().filter_map(|name| now.workers.get(name)));
    for change in changes.iter().filter(|change| !change.lost.is_empty()) {
        let Some(stored) = now.segment(change.segment) else { continue };
        if hosts(&now.holders_after(stored, change)) < hosts(&stored.holders).min(now.hosts_needed()) {
            let message = format!("moving segment {} would leave it on too few hosts", stored.info.id);
            return Err(Error::transient("conflict", message));
        }
    }
    Ok(())
}

fn can_retire(now: &Snapshot, worker: &Worker) -> Result<()> {
    let staying = now.workers.values().filter(|other| !other.retiring && other.name != worker.name);
    if count_hosts(staying) < now.hosts_needed() {
        let message = format!("without {} too few hosts would be left; add a worker first", worker.name);
        return Err(Error::user("too_few_hosts", message));
    }
    Ok(())
}

fn can_grow(now: &Snapshot, partitions: u32) -> Result<()> {
    let (least, most) = (now.partitions, Snapshot::MOST_PARTITIONS.max(now.partitions));
    if !partitions.is_power_of_two() || !(least..=most).contains(&partitions) {
        let message = format!("there are {least} partitions, which can grow to a power of two up to {most}");
        return Err(Error::user("bad_settings", message));
    }
    Ok(())
}

fn can_remove(now: &Snapshot, worker: &Worker) -> Result<()> {
    if !worker.retiring
        || now.replicas.has_member(&worker.name)
        || now.segments().any(|stored| stored.holders.contains(&worker.name))
    {
        return Err(Error::transient("conflict", format!("{} has not finished retiring", worker.name)));
    }
    Ok(())
}

fn named<'a>(now: &'a Snapshot, name: &str) -> Result<&'a Worker> {
    let unknown =
        || Error::user("unknown_worker", format!("there is no worker {name}; see `ballpark status`"));
    now.workers.get(name).ok_or_else(unknown)
}

pub(crate) fn count_hosts<'a>(workers: impl Iterator<Item = &'a Worker>) -> usize {
    workers.map(|worker| &worker.host).collect::<HashSet<_>>().len()
}
