//! When a change may enter the log. These are the promises that do not depend on anyone's good timing:
//! each is checked against the very snapshot that the change lands on.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_storage::primary_key;

use crate::history::History;
use crate::{
    AccessChange, Change, Definition, HolderChange, NO_TABLE, Placed, Snapshot, Table, Worker, is_staging,
    require_table_name,
};

pub(crate) fn check(history: &History, entry: &Change) -> Result<()> {
    check_part(history, entry)?;
    history.latest().require_schemas_of(entry)?;
    history.latest().require_nothing_opened(entry)
}

impl History {
    /// What the next version would be, unless the rules refuse the entry.
    pub fn if_allowed(&self, entry: &Change) -> Option<Snapshot> {
        check(self, entry).ok().map(|()| self.latest().after(entry))
    }
}

fn check_part(history: &History, change: &Change) -> Result<()> {
    let now = history.latest().as_ref();
    change.require_no_adoption(now)?;
    match change {
        Change::Found { .. } if now.version > 0 => {
            Err(Error::user(Code::Founded, "the cluster already exists"))
        }
        Change::CreateView { name, view, or_replace: true } if let Some(old) = now.views.get(name) => {
            old.require_changeable(name, view.author().filter(|_| !view.is_restored()))
        }
        Change::Together(parts) => {
            let mut so_far = history.clone();
            for part in parts {
                check_part(&so_far, part)?;
                so_far.suppose(part);
            }
            Ok(())
        }
        Change::CreateReserved { id, .. } if let Err(error) = now.require_reserved(*id) => Err(error),
        Change::CreateTombstones(new) => new.check(now),
        Change::Reckon { table_id, .. } if now.tables.values().all(|table| table.id != *table_id) => {
            Err(Error::user(Code::TableChanged, "the table was dropped meanwhile"))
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
        Change::DropTable { name }
        | Change::Retain { table: name, .. }
        | Change::SetPrimaryKey { table: name, .. } => now.table(name).map(drop),
        Change::DropView { name } if !now.views.contains_key(name) => {
            Err(Error::user(Code::UnknownTable, format!("there is no view {name}; SHOW VIEWS lists them")))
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
            keys_checked_at,
            ..
        } => {
            new_load(history, table, *table_id, load_id.as_deref())?;
            load_id.iter().try_for_each(|id| history.require_not_overtaken(&table.name, id, *begun))?;
            provenance.must_be_new_to(now.tables.get(&table.name).filter(|_| *new_files_only))?;
            same_files(now, &table.name, *files_seen)?;
            now.require_keys_checked(table, *keys_checked_at)?;
            not_swept(now, *begun)?;
            durable(now, segments)
        }
        Change::Publish(publication) => publication.check(history, &publication.table, &[]),
        Change::FormerCorrect { .. } | Change::FormerReplace { .. } | Change::FormerJoin(_) => {
            Err(Error::bug("a change was offered in a former format"))
        }
        Change::Correct { correction, begun, added, .. } => {
            correction.check(history)?;
            not_swept(now, *begun)?;
            durable(now, added)
        }
        Change::RestoreTombstones { tombstones, .. } => tombstones.check(now),
        Change::Stamped(..) => Err(Error::bug("a change was offered with a stamp")),
        Change::RestoreStatements(saved) => saved.iter().try_for_each(|it| it.check()),
        Change::Statement(record) => record.check(history),
        Change::Revert(revert) => revert.check(history),
        Change::Alter(alteration) => alteration.check(now),
        Change::Write(write) => write.check(history),
        Change::Replace(replacement) => replacement.check(now),
        Change::MergeMasks(merge) => merge.check(now),
        Change::Holders { begun, changes } => {
            not_swept(now, *begun)?;
            moves_lose_nothing(now, changes)
        }
        Change::Sweep { horizon } if *horizon > now.version + 1 => {
            Err(Error::bug(format!("a sweep's horizon, {horizon}, lies in the future")))
        }
        Change::Projection(change) => change.check(now),
        Change::Schema(change) => change.check(now),
        Change::ReplaceTable(replacement) => {
            require_new_load_id(history, &replacement.table.name, replacement.load_id.as_deref())?;
            replacement.check(now)
        }
        Change::Access(AccessChange::Restore(backup)) => backup
            .schemas()
            .filter(|it| !now.has_schema(it))
            .try_for_each(|it| now.require_free_schema_name(it)),
        Change::Access(change) => now.access.check(change),
        Change::Retire { worker } => can_retire(now, named(now, worker)?),
        Change::Grow { partitions } => can_grow(now, *partitions),
        Change::SetCopies { copies } => can_keep(now, *copies),
        Change::Remove { worker } => can_remove(now, named(now, worker)?),
        Change::AdoptReplicas { proposal } => match &now.replicas.proposal {
            Some(latest) if latest.version == *proposal => Ok(()),
            _ => Err(Error::transient(
                Code::Conflict,
                "another coordinator has changed the catalog's replica set",
            )),
        },
        Change::Found { .. }
        | Change::ForgetVersions(_)
        | Change::Receipts { .. }
        | Change::Reckon { .. }
        | Change::People(_)
        | Change::Precedence { .. }
        | Change::PassOver { .. }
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
    require_new_load_id(history, &wanted.name, load_id)?;
    let now = history.latest();
    match now.expect_table(&wanted.name, id)? {
        Some(table)
            if table.definition() != *wanted && !(id.is_some() && table.definition().extends(wanted)) =>
        {
            Err(changed(&wanted.name, "given other columns or keys"))
        }
        Some(_) => Ok(()),
        None => now.require_unused(&wanted.name),
    }
}

fn require_new_load_id(history: &History, table: &str, load_id: Option<&str>) -> Result<()> {
    match load_id.filter(|id| history.receipt(table, id).is_some()) {
        Some(id) => Err(Error::user(Code::RepeatedLoad, format!("load {id} is already in {table}"))),
        None => Ok(()),
    }
}

impl Snapshot {
    /// Fails only if the catalog has lost the entry that reserved this id for a table.
    pub(crate) fn require_reserved(&self, id: u64) -> Result<()> {
        if id > self.version || self.stored_tables().any(|it| it.id == id) {
            let message = "the catalog has lost part of this transaction; run it again";
            return Err(Error::user(Code::SnapshotGone, message));
        }
        Ok(())
    }

    /// Stands for the rows that a table has, if there is such a table.
    pub fn mark_of(&self, table: &str) -> u64 {
        self.tables.get(table).map_or(0, |table| table.last_loads[0])
    }

    /// Rows enter a table with a primary key only if they were compared with the very rows that it has: those of this
    /// [mark](Self::mark_of). The parts of a long load are compared when it ends.
    pub(crate) fn require_keys_checked(&self, table: &Definition, mark: Option<u64>) -> Result<()> {
        if primary_key(&table.schema).is_empty()
            || is_staging(&table.name)
            || mark == Some(self.mark_of(&table.name))
        {
            return Ok(());
        }
        let message =
            format!("{} kept changing while the keys were checked, so nothing was loaded", table.name);
        Err(Error::user(Code::KeysUnchecked, message))
    }

    /// The table of this name, unless that is not the one which a load began with. `id` is as for a [`Change::Load`].
    pub fn expect_table(&self, name: &str, id: Option<u64>) -> Result<Option<&Arc<Table>>> {
        let table = self.tables.get(name);
        match id.filter(|&id| id != table.map_or(NO_TABLE, |table| table.id)) {
            None => Ok(table),
            Some(NO_TABLE) => Err(Error::user(
                Code::TableExists,
                format!("table {name} already exists; nothing was loaded"),
            )),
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
    Error::user(Code::TableChanged, format!("table {table} was {how} during the load; nothing was loaded"))
}

pub(crate) fn not_swept(now: &Snapshot, begun: u64) -> Result<()> {
    if begun < now.horizon {
        return Err(Error::transient(
            Code::Swept,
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
            return Err(Error::user(Code::TableChanged, message));
        }
        let hosts = count_hosts(now.standing(copies));
        if hosts < needed {
            let message =
                format!("segment {} is on {hosts} of the {needed} hosts it needs; try again", info.id);
            return Err(Error::transient(Code::TooFewCopies, message));
        }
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
            return Err(Error::transient(Code::Conflict, message));
        }
    }
    Ok(())
}

fn can_retire(now: &Snapshot, worker: &Worker) -> Result<()> {
    let staying = now.workers.values().filter(|other| !other.retiring && other.name != worker.name);
    if count_hosts(staying) < now.hosts_needed() {
        let message = format!("without {} too few hosts would be left; add a worker first", worker.name);
        return Err(Error::user(Code::TooFewHosts, message));
    }
    Ok(())
}

fn can_grow(now: &Snapshot, partitions: u32) -> Result<()> {
    let (least, most) = (now.partitions, Snapshot::MOST_PARTITIONS.max(now.partitions));
    if !partitions.is_power_of_two() || !(least..=most).contains(&partitions) {
        let message = format!("there are {least} partitions, which can grow to a power of two up to {most}");
        return Err(Error::user(Code::BadSettings, message));
    }
    Ok(())
}

/// Going down to one copy would lower [`Snapshot::hosts_needed`], on which the readers of the catalog's mirrors rely.
fn can_keep(now: &Snapshot, copies: u32) -> Result<()> {
    let hosts = count_hosts(now.workers.values().filter(|worker| !worker.retiring));
    if copies < now.copies.min(2) {
        return Err(Error::user(
            Code::BadSettings,
            "acknowledged rows stay on two hosts, so keep 2 copies or more",
        ));
    }
    if copies > now.copies && copies as usize > hosts {
        let message = format!("{copies} copies need as many hosts, and there are {hosts}; add workers first");
        return Err(Error::user(Code::TooFewHosts, message));
    }
    Ok(())
}

fn can_remove(now: &Snapshot, worker: &Worker) -> Result<()> {
    if !worker.retiring
        || now.replicas.has_member(&worker.name)
        || now.segments().any(|stored| stored.holders.contains(&worker.name))
    {
        return Err(Error::transient(Code::Conflict, format!("{} has not finished retiring", worker.name)));
    }
    Ok(())
}

fn named<'a>(now: &'a Snapshot, name: &str) -> Result<&'a Worker> {
    let unknown =
        || Error::user(Code::UnknownWorker, format!("there is no worker {name}; see `ballpark status`"));
    now.workers.get(name).ok_or_else(unknown)
}

pub(crate) fn count_hosts<'a>(workers: impl Iterator<Item = &'a Worker>) -> usize {
    workers.map(|worker| &worker.host).collect::<HashSet<_>>().len()
}
