//! Everything that can happen to the catalog, and what each change does to a snapshot.
//!
//! Applying never fails: `rules` has passed a change before it enters the log.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrow_schema::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, SegmentInfo, SegmentVersion, require_fit_key, with_primary_key};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    AccessChange, Alteration, Correction, Forgetting, MaskMerge, NewTombstones, PeopleChange,
    ProjectionChange, Proposal, Provenance, Publication, Reckoning, Refresh, Replacement, ReplicaSet,
    RestoredReceipt, RestoredTombstones, Retention, Revert, SavedStatement, SchemaChange, Snapshot, Stamp,
    StatementRecord, Stored, Table, TableReplacement, View, Worker, Write,
};

/// It is encoded by position, so a new kind goes at the end. A part of a [`Self::Together`] is followed by the next part, so no
/// kind can be given a further field, even an optional one.
///
/// A change that names files carries `begun`: a version read before any of those files was written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// The first entry of every log.
    Found {
        cluster: u128,
        secret: [u8; 32],
        partitions: u32,
        copies: u32,
    },
    CreateTable(Definition),
    DropTable {
        name: String,
    },
    /// Appends segments, and creates the table if there is none. `table_id` names the table that the
    /// load began with, if there was one, or is [`NO_TABLE`]. A `load_id` that the table has seen is refused with the code
    /// `repeated_load`. With `new_files_only`, so is a file that it has seen, with `repeated_file`.
    Load {
        table: Definition,
        table_id: Option<u64>,
        load_id: Option<String>,
        begun: u64,
        segments: Vec<Placed>,
        provenance: Provenance,
        new_files_only: bool,
        /// The [`Provenance::digest_of_files`] that the table must still have. Only the rules need it.
        #[serde(skip)]
        files_seen: Option<u64>,
        /// As in [`Snapshot::require_keys_checked`]. Only the rules need it.
        #[serde(skip)]
        keys_checked_at: Option<u64>,
        /// They keep the table's projections current. One that cannot land is left out, and the load lands without it.
        refreshes: Vec<Refresh>,
    },
    Publish(Publication),
    /// A [`Self::Correct`] as format 13 has it. It is only read.
    FormerCorrect {
        correction: Box<Correction>,
        begun: u64,
        added: Vec<Placed>,
    },
    Retain {
        table: String,
        retention: Option<Retention>,
    },
    CreateView {
        name: String,
        view: View,
        or_replace: bool,
    },
    DropView {
        name: String,
    },
    /// A [`Self::Replace`] as formats up to 17 have it. It is only read.
    FormerReplace {
        table_id: u64,
        begun: u64,
        removed: Vec<SegmentId>,
        added: Vec<Placed>,
    },
    /// Records copies made, and those that they replace. Segments that have left the catalog are skipped.
    Holders {
        begun: u64,
        changes: Vec<HolderChange>,
    },
    /// The fence before files are removed: no change begun before `horizon` commits after this one.
    Sweep {
        horizon: u64,
    },
    /// A [`Self::Join`] as formats up to 17 have it. It is only read.
    FormerJoin(Vec<Worker>),
    /// The worker stops being anyone's home, and keeps serving what it holds.
    Retire {
        worker: String,
    },
    /// Forgets a retiring worker that holds nothing.
    Remove {
        worker: String,
    },
    /// Cuts every partition into equal parts, so that there are so many. No segment changes.
    Grow {
        partitions: u32,
    },
    /// A coordinator has started, and other nodes reach it at `address`.
    Coordinator {
        name: String,
        address: String,
    },
    /// A coordinator will not be started again.
    CoordinatorGone {
        name: String,
    },
    Access(AccessChange),
    Projection(ProjectionChange),
    Correct {
        correction: Box<Correction>,
        begun: u64,
        added: Vec<Placed>,
        /// Files that count as loaded again, each with its version.
        remembered_files: OrdMap<String, String>,
        /// What it does to rows, so that an undo can do it again. It is empty if that cannot be done.
        rewrite: Option<Vec<u8>>,
    },
    /// The load with this id, which is yet to come, restores the rows of these loads. Its table gets their receipts in the
    /// same step as their rows, so that one which is sent again still counts once.
    Receipts {
        load_id: String,
        receipts: Vec<RestoredReceipt>,
        /// What the table was when it had them, if its columns have been changed since. Entries of earlier releases end before this.
        #[serde(deserialize_with = "crate::history::if_present")]
        former: Option<Definition>,
    },
    /// Begins a change of the workers that replicate the log. It takes the place of any earlier proposal.
    ProposeReplicas(ReplicaSet),
    /// Ends that change. `proposal` is the version that began it, which must be on a write quorum of both sets.
    AdoptReplicas {
        proposal: u64,
    },
    /// Keeps a file of the query history for a coordinator that is stopping, until another can load it.
    StashHistory {
        id: u128,
        #[serde(with = "serde_bytes")]
        lines: Vec<u8>,
    },
    /// Forgets such a file, which has been loaded.
    DropStashedHistory {
        id: u128,
    },
    /// The changes of a transaction, which make one version. Each is checked on what those before it have made. A table
    /// has at most one [`Self::Correct`], and its `basis` is the mark that its table had before them all.
    Together(Vec<Self>),
    /// Makes a table whose id is the version of an earlier entry, which was written for that alone. So one entry can make
    /// several tables, and a view can name a table's id before either is committed.
    CreateReserved {
        id: u64,
        table: Definition,
    },
    Reckon {
        table_id: u64,
        reckoning: Reckoning,
    },
    /// Until the correction with this mark is committed, but for no longer than this, other changes to the table's rows wait.
    /// Nothing but progress depends on it.
    Precedence {
        table_id: u64,
        mark: u64,
        lasts: Duration,
    },
    People(PeopleChange),
    Write(Box<Write>),
    Replace(Replacement),
    MergeMasks(MaskMerge),
    /// With no columns, the table has no key any more.
    SetPrimaryKey {
        table: String,
        key: Vec<usize>,
    },
    Alter(Box<Alteration>),
    /// Workers that have started. One that comes with another disk holds nothing.
    Join(#[serde(with = "crate::zones::with_zones")] Vec<Worker>),
    /// How many copies of each segment to aim for. Repair then makes or drops them.
    SetCopies {
        copies: u32,
    },
    Schema(SchemaChange),
    ReplaceTable(Box<TableReplacement>),
    /// Follows the undo with this mark, in a [`Self::Together`].
    RestoreTombstones {
        tombstones: Box<RestoredTombstones>,
        mark: u64,
    },
    /// A whole entry, as a coordinator writes it. The stamp is taken off before the rules or a snapshot see it.
    Stamped(Stamp, Box<Self>),
    Revert(Box<Revert>),
    ForgetVersions(Forgetting),
    /// The first part of the entry of a statement that has an id.
    Statement(StatementRecord),
    CreateTombstones(Box<NewTombstones>),
    /// Follows a [`Self::Write`] that has passed over some changes, because of the rows or tombstones that had their keys. An
    /// undo must not take those away. It is empty if the keys were too many to record.
    PassOver {
        #[serde(with = "serde_bytes")]
        keys: Vec<u8>,
    },
    /// The ids that a backup's statements have used.
    RestoreStatements(Vec<SavedStatement>),
}

/// As a load's `table_id`: there must be no table of that name yet. No table has this id.
pub const NO_TABLE: u64 = 0;

impl Change {
    /// One entry for these parts.
    pub fn together(parts: Vec<Self>) -> Self {
        <[_; 1]>::try_from(parts).map_or_else(Self::Together, |[single]| single)
    }

    /// One entry, in which `first` comes before its parts.
    pub fn preceded_by(self, first: Self) -> Self {
        let parts = if let Self::Together(parts) = self { parts } else { vec![self] };
        Self::together([first].into_iter().chain(parts).collect())
    }

    /// What it is made of, in order.
    pub fn parts(&self) -> &[Self] {
        match self {
            Self::Together(parts) => parts,
            single => std::slice::from_ref(single),
        }
    }

    pub(crate) fn unstamped(&self) -> &Self {
        if let Self::Stamped(_, change) = self { change } else { self }
    }

    /// The same change, as it would be written today.
    pub(crate) fn updated(self) -> Self {
        match self {
            Self::FormerCorrect { correction, begun, added } => Self::Correct {
                correction,
                begun,
                added,
                remembered_files: OrdMap::new(),
                rewrite: Some(Vec::new()),
            },
            Self::FormerReplace { table_id, begun, removed, added } => {
                let removed = removed.into_iter().map(SegmentVersion::whole).collect();
                Self::Replace(Replacement {
                    table_id,
                    schema: None,
                    begun,
                    removed,
                    added,
                    masks: Vec::new(),
                })
            }
            Self::FormerJoin(workers) => Self::Join(workers),
            current => current,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    pub schema: SchemaRef,
    pub shard_key: Option<usize>,
    pub time_column: Option<usize>,
}

impl Definition {
    /// A new table, with this primary key. Rows are found by their shard key, so that is the key's first column, unless another was chosen.
    pub fn keyed_by(&self, key: &[usize]) -> Result<Self> {
        require_fit_key(&self.schema, key)?;
        let (schema, shard_key) =
            (with_primary_key(&self.schema, key), self.shard_key.or(key.first().copied()));
        Ok(Self { schema, shard_key, ..self.clone() })
    }

    pub fn require_fit_time_column(&self) -> Result<()> {
        let field = self.time_column.map(|column| self.schema.field(column));
        let unfit = field.filter(|it| !(it.data_type().is_temporal() || it.data_type().is_integer()));
        let Some((name, data_type)) = unfit.map(|it| (it.name(), it.data_type())) else { return Ok(()) };
        let message = format!("the time column {name} is {data_type}; use a date, timestamp or integer");
        Err(Error::user(Code::BadSchema, message))
    }
}

/// A new segment, and where it has been synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placed {
    pub info: SegmentInfo,
    pub copies: Vec<Holder>,
}

/// Where a copy was written. It counts only while the worker still has that disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub worker: String,
    pub disk: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HolderChange {
    pub segment: SegmentId,
    pub gained: Vec<Holder>,
    /// Workers' names.
    pub lost: Vec<String>,
}

impl Snapshot {
    /// What the next version would be, if the rules allowed the change.
    pub fn after(&self, change: &Change) -> Self {
        let mut next = self.clone();
        next.apply(change);
        next
    }

    /// Moves on to the next version. Only the parts that other snapshots share, and that change, are copied.
    pub(crate) fn apply(&mut self, change: &Change) {
        self.version += 1;
        self.amend(change);
    }

    /// Makes a change within this version.
    pub fn amend(&mut self, change: &Change) {
        let may_rename_or_drop = !matches!(
            change,
            Change::Together(_)
                | Change::Load { .. }
                | Change::Write(_)
                | Change::Holders { .. }
                | Change::Revert(_)
        );
        let before = may_rename_or_drop.then(|| self.tables.clone());
        self.take_effect(change);
        before.inspect(|before| self.move_tombstones(before));
    }

    fn take_effect(&mut self, change: &Change) {
        match change {
            Change::Together(parts) => parts.iter().for_each(|part| self.amend(part)),
            Change::CreateReserved { id, table } => {
                self.tables.insert(table.name.clone(), Arc::new(Table::new(*id, table.clone())));
            }
            Change::CreateTombstones(new) => {
                self.tables.insert(new.table.name.clone(), Arc::new(Table::new(new.id, new.table.clone())));
            }
            Change::Reckon { table_id, reckoning } => {
                self.reckonings.insert(*table_id, reckoning.clone());
            }
            Change::People(change) => self.people.apply(change.clone()),
            Change::Found { partitions, copies, .. } => {
                (self.partitions, self.copies) = (*partitions, *copies)
            }
            Change::CreateTable(table) => self.append(table, Vec::new(), &Provenance::default()),
            Change::DropTable { name } => drop(self.drop_table(name)),
            Change::Schema(change) => self.change_schema(change),
            Change::ReplaceTable(replacement) => self.replace_table(replacement),
            Change::Load { table, load_id, segments, provenance, refreshes, .. } => {
                self.append(table, self.stored(segments), provenance);
                load_id.iter().for_each(|id| self.take_staged_tombstones(&table.name, id));
                refreshes.iter().for_each(|refresh| self.refresh(refresh));
            }
            Change::Stamped(_, change) => self.amend(change),
            Change::Revert(revert) => self.revert(revert),
            Change::ForgetVersions(forgetting) => self.past.forget(forgetting),
            Change::Projection(change) => self.change_projection(change),
            Change::Publish(publication) => self.publish(publication),
            Change::Correct { correction, added, remembered_files, .. } => {
                self.correct(correction, self.stored(added), remembered_files)
            }
            Change::RestoreTombstones { tombstones, mark } => self.restore_tombstones(tombstones, *mark),
            Change::FormerCorrect { .. } | Change::FormerReplace { .. } | Change::FormerJoin(_) => {
                unreachable!("it has been updated")
            }
            Change::Retain { table, retention } => {
                if let Some(table) = self.tables.get_mut(table) {
                    Arc::make_mut(table).retention.clone_from(retention);
                }
            }
            Change::SetPrimaryKey { table, key } => {
                if let Some(table) = self.tables.get_mut(table).map(Arc::make_mut) {
                    table.schema = with_primary_key(&table.schema, key);
                }
            }
            Change::CreateView { name, view, .. } => {
                drop(Arc::make_mut(&mut self.views).insert(name.clone(), view.clone()))
            }
            Change::DropView { name } => drop(Arc::make_mut(&mut self.views).remove(name)),
            Change::Write(write) => self.write(write),
            Change::Replace(replacement) => self.replace(replacement),
            Change::MergeMasks(merge) => self.merge_masks(merge),
            Change::Holders { changes, .. } => self.change_holders(changes),
            Change::Alter(alteration) => self.alter(alteration),
            Change::Statement(_)
            | Change::RestoreStatements(_)
            | Change::Receipts { .. }
            | Change::Precedence { .. }
            | Change::PassOver { .. } => {}
            Change::ProposeReplicas(set) => {
                Arc::make_mut(&mut self.replicas).proposal =
                    Some(Proposal { version: self.version, set: set.clone() })
            }
            Change::AdoptReplicas { .. } => {
                let replicas = Arc::make_mut(&mut self.replicas);
                if let Some(proposal) = replicas.proposal.take() {
                    replicas.current = proposal.set;
                }
            }
            Change::StashHistory { id, lines } => drop(self.stashed_history.insert(*id, lines[..].into())),
            Change::DropStashedHistory { id } => drop(self.stashed_history.remove(id)),
            Change::Sweep { horizon } => self.horizon = self.horizon.max(*horizon),
            Change::Join(workers) => self.join(workers),
            Change::Retire { worker } => {
                if let Some(worker) = Arc::make_mut(&mut self.workers).get_mut(worker) {
                    worker.retiring = true;
                }
                self.place();
            }
            Change::Grow { partitions } => {
                self.partitions = *partitions;
                self.place();
            }
            Change::SetCopies { copies } => {
                self.copies = *copies;
                self.place();
            }
            Change::Remove { worker } => drop(Arc::make_mut(&mut self.workers).remove(worker)),
            Change::Coordinator { name, address } => {
                Arc::make_mut(&mut self.coordinators).insert(name.clone(), address.clone());
            }
            Change::Access(change) => {
                change.shuts_out().inspect(|login| self.people.count_shut_out(login));
                Arc::make_mut(&mut self.access).apply(change)
            }
            Change::CoordinatorGone { name } => drop(Arc::make_mut(&mut self.coordinators).remove(name)),
        }
    }

    pub(crate) fn append(&mut self, definition: &Definition, segments: Vec<Arc<Stored>>, load: &Provenance) {
        self.mark_pending(&definition.name, &Vec::from_iter(segments.iter().map(|stored| stored.info.id)));
        let new = || Arc::new(Table::new(self.version, definition.clone()));
        let table = Arc::make_mut(self.tables.entry(definition.name.clone()).or_insert_with(new));
        table.append(table.in_own_columns(&definition.schema, segments));
        Arc::make_mut(&mut table.provenance).add(load);
    }

    pub fn stored(&self, segments: &[Placed]) -> Vec<Arc<Stored>> {
        segments.iter().map(|placed| Arc::new(self.stored_one(placed))).collect()
    }

    pub(crate) fn stored_one(&self, Placed { info, copies }: &Placed) -> Stored {
        Stored::new(info.clone(), self.standing(copies).map(|worker| worker.name.clone()).collect())
    }

    fn change_holders(&mut self, changes: &[HolderChange]) {
        for change in changes {
            if let Some(stored) = self.segment(change.segment) {
                self.set_holders(change.segment, self.holders_after(stored, change));
            }
        }
    }

    pub(crate) fn holders_after(&self, stored: &Stored, change: &HolderChange) -> Vec<String> {
        let mut holders = stored.holders.clone();
        holders.retain(|name| !change.lost.contains(name));
        for worker in self.standing(&change.gained) {
            if !holders.contains(&worker.name) {
                holders.push(worker.name.clone());
            }
        }
        holders
    }

    fn join(&mut self, joining: &[Worker]) {
        let workers = Arc::make_mut(&mut self.workers);
        let mut emptied = HashSet::new();
        for worker in joining {
            let before = workers.get(&worker.name);
            if before.is_some_and(|before| before.disk != worker.disk) {
                emptied.insert(&worker.name);
            }
            let retiring = before.is_some_and(|before| before.retiring);
            workers.insert(worker.name.clone(), Worker { retiring, joined: self.version, ..worker.clone() });
        }
        if !emptied.is_empty() {
            for stored in self.clone().segments() {
                let kept = stored.holders.iter().filter(|name| !emptied.contains(name));
                if kept.clone().count() < stored.holders.len() {
                    self.set_holders(stored.info.id, kept.cloned().collect());
                }
            }
        }
        self.place();
    }

    fn set_holders(&mut self, id: SegmentId, holders: Vec<String>) {
        if let Some(table) = self.table_mut(|table| table.segments.file(id).is_some()) {
            table.segments.set_holders(id, holders);
        }
    }

    /// A table, or the rows of a projection.
    pub(crate) fn table_mut(&mut self, is_wanted: impl Fn(&Table) -> bool) -> Option<&mut Table> {
        if let Some(name) = self.tables.values().find(|table| is_wanted(table)).map(|it| it.name.clone()) {
            return self.tables.get_mut(&name).map(Arc::make_mut);
        }
        let name = self.projections.values().find(|it| is_wanted(&it.stored))?.name.clone();
        self.projections.get_mut(&name).map(|projection| Arc::make_mut(&mut Arc::make_mut(projection).stored))
    }

    fn place(&mut self) {
        self.placement = Arc::new(self.placement.rebalanced(self.partitions, self.copies, &self.workers));
    }
}
