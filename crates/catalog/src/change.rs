//! Everything that can happen to the catalog, and what each change does to a snapshot.
//!
//! Applying never fails: `rules` has passed a change before it enters the log.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrow_schema::SchemaRef;
use ballpark_error::{Error, Result};
use ballpark_storage::{SegmentId, SegmentInfo};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    AccessChange, Correction, PeopleChange, ProjectionChange, Proposal, Provenance, Publication, Reckoning,
    Refresh, ReplicaSet, RestoredReceipt, Snapshot, Stored, Table, View, Worker,
};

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
        retention: Option<String>,
    },
    CreateView {
        name: String,
        view: View,
        or_replace: bool,
    },
    DropView {
        name: String,
    },
    /// Swaps segments for others with the same rows.
    Replace {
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
    /// Workers that have started. One that comes with another disk holds nothing.
    Join(Vec<Worker>),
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
    /// The changes of a transaction, which make one version. Each is checked on what those before it have made. At most
    /// one is a correction, and its `basis` is the mark that its table had before them all.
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
}

/// As a load's `table_id`: there must be no table of that name yet. No table has this id.
pub const NO_TABLE: u64 = 0;

impl Change {
    /// What it is made of, in order.
    pub(crate) fn parts(&self) -> &[Self] {
        match self {
            Self::Together(parts) => parts,
            single => std::slice::from_ref(single),
        }
    }

    /// The same change, as it would be written today.
    pub(crate) fn updated(self) -> Self {
        let Self::FormerCorrect { correction, begun, added } = self else { return self };
        Self::Correct { correction, begun, added, remembered_files: OrdMap::new(), rewrite: Some(Vec::new()) }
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
    pub fn require_fit_time_column(&self) -> Result<()> {
        let field = self.time_column.map(|column| self.schema.field(column));
        let unfit = field.filter(|it| !(it.data_type().is_temporal() || it.data_type().is_integer()));
        let Some((name, data_type)) = unfit.map(|it| (it.name(), it.data_type())) else { return Ok(()) };
        let message = format!("the time column {name} is {data_type}; use a date, timestamp or integer");
        Err(Error::user("bad_schema", message))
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
        match change {
            Change::Together(parts) => parts.iter().for_each(|part| self.amend(part)),
            Change::CreateReserved { id, table } => {
                self.tables.insert(table.name.clone(), Arc::new(Table::new(*id, table.clone())));
            }
            Change::Reckon { table_id, reckoning } => {
                drop(self.reckonings.insert(*table_id, reckoning.clone()))
            }
            Change::People(change) => self.people.apply(change.clone()),
            Change::Found { partitions, copies, .. } => {
                (self.partitions, self.copies) = (*partitions, *copies)
            }
            Change::CreateTable(table) => self.append(table, Vec::new(), &Provenance::default()),
            Change::DropTable { name } => {
                if let Some(table) = self.tables.remove(name) {
                    self.reckonings.remove(&table.id);
                }
                self.restart_projections_of(name);
            }
            Change::Load { table, segments, provenance, refreshes, .. } => {
                self.append(table, self.stored(segments), provenance);
                refreshes.iter().for_each(|refresh| self.refresh(refresh));
            }
            Change::Projection(change) => self.change_projection(change),
            Change::Publish(publication) => self.publish(publication),
            Change::Correct { correction, added, remembered_files, .. } => {
                self.correct(correction, self.stored(added), remembered_files)
            }
            Change::FormerCorrect { correction, added, .. } => {
                self.correct(correction, self.stored(added), &OrdMap::new())
            }
            Change::Retain { table, retention } => {
                if let Some(table) = self.tables.get_mut(table) {
                    Arc::make_mut(table).retention.clone_from(retention);
                }
            }
            Change::CreateView { name, view, .. } => {
                drop(Arc::make_mut(&mut self.views).insert(name.clone(), view.clone()))
            }
            Change::DropView { name } => drop(Arc::make_mut(&mut self.views).remove(name)),
            Change::Replace { table_id, removed, added, .. } => self.replace(*table_id, removed, added),
            Change::Holders { changes, .. } => self.change_holders(changes),
            Change::Receipts { .. } | Change::Precedence { .. } => {}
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
            Change::Remove { worker } => drop(Arc::make_mut(&mut self.workers).remove(worker)),
            Change::Coordinator { name, address } => {
                Arc::make_mut(&mut self.coordinators).insert(name.clone(), address.clone());
            }
            Change::Access(change) => Arc::make_mut(&mut self.access).apply(change),
            Change::CoordinatorGone { name } => drop(Arc::make_mut(&mut self.coordinators).remove(name)),
        }
    }

    pub(crate) fn append(&mut self, definition: &Definition, segments: Vec<Arc<Stored>>, load: &Provenance) {
        self.mark_pending(&definition.name, &Vec::from_iter(segments.iter().map(|stored| stored.info.id)));
        let new = || Arc::new(Table::new(self.version, definition.clone()));
        let table = Arc::make_mut(self.tables.entry(definition.name.clone()).or_insert_with(new));
        table.append(segments);
        Arc::make_mut(&mut table.provenance).add(load);
    }

    fn replace(&mut self, table_id: u64, removed: &[SegmentId], added: &[Placed]) {
        let added = self.stored(added);
        if let Some(table) = self.table_mut(|table| table.is(table_id, removed)) {
            removed.iter().for_each(|&id| table.segments.remove(id));
            table.add(added);
        }
    }

    pub fn stored(&self, segments: &[Placed]) -> Vec<Arc<Stored>> {
        let stored = |placed: &Placed| Stored {
            info: placed.info.clone(),
            holders: self.standing(&placed.copies).map(|worker| worker.name.clone()).collect(),
        };
        segments.iter().map(stored).map(Arc::new).collect()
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
        if let Some(table) = self.table_mut(|table| table.segments.get(id).is_some()) {
            table.segments.set_holders(id, holders);
        }
    }

    /// A table, or the rows of a projection.
    fn table_mut(&mut self, is_wanted: impl Fn(&Table) -> bool) -> Option<&mut Table> {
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
