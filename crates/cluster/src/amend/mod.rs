//! The one way in which rows leave a table: delete these, insert those, in one entry of the catalog.
//!
//! ```text
//! loop {
//!     basis            the table as it now is
//!     search           which of its rows the writer is after. After the first time, only what is new is examined.
//!     delete, insert   a mask and a small load, each on two hosts. They are made again only if the search found something else.
//!     try_commit       it lands unless something that the search has not seen could matter to it
//! }
//! ```
//!
//! So a change takes effect at one instant, on exactly the rows that the table has then. Nobody holds a lock. A writer that is
//! overtaken by one to other rows pays for a look at what that one wrote, and keeps its files. Writers to the same rows
//! take `turns`, the oldest first.
//!
//! - `search`, `find`, `keys`: finding rows, on the coordinator and on a worker.
//! - `revisions`: what an undo needs of a writer.
//! - `host`: what all this needs of a coordinator.

mod find;
mod host;
mod keys;
mod revisions;
mod search;
mod turns;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use ballpark_catalog::{Change, Deletion, History, Publication, Snapshot, Table, Write, tombstones_name};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{DeletedRows, SegmentId};
use futures::stream::BoxStream;
use parking_lot::Mutex;

pub(crate) use self::find::{Detail, routes as worker_routes};
pub(crate) use self::host::Host;
pub(crate) use self::revisions::{has_had_an_undo, may_get_rows_back, standing};
pub(crate) use self::search::{Found, Search};
pub(crate) use self::turns::{Claimant, Stake, Turns, routes as coordinator_routes};
use crate::access::Quota;
use crate::load::{Delivery, Identity, Loaded};
use crate::{Cancellation, Coordinator};

/// Copies that were made or confirmed so lately are not confirmed again.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);

/// What the entry does besides deleting and inserting rows.
#[derive(Default)]
pub(crate) struct Terms {
    /// With an id the change has a receipt, and counts once. Without one it is offered to the catalog only once.
    pub load: Option<Identity>,
    /// A staging table whose rows enter in the same step.
    pub publication: Option<Publication>,
    /// Whether the files that the table has had are no longer to count as loaded.
    pub forgets_files: bool,
    /// Whether the versions at which its keys were deleted are no longer to count.
    pub drops_tombstones: bool,
    /// Whether it would have done otherwise had the table had more rows, in a way that an undo cannot make again.
    /// No undo then brings rows back from before it, even if it deletes none.
    pub bars_earlier_rows: bool,
    /// The writer's, if the table is a personal one.
    pub quota: Option<Quota>,
    pub cancellation: Cancellation,
}

/// The state of a table that an attempt goes by.
pub(crate) struct Basis {
    pub history: Arc<History>,
    pub snapshot: Arc<Snapshot>,
    pub table: Arc<Table>,
    /// A change with this one's id is in already. There is nothing to search for, and a commit reports what that one did.
    pub is_repeat: bool,
}

/// A change to one table that is being prepared. Until its commit has begun, dropping it changes nothing.
pub(crate) struct Amendment<'a, H = Coordinator> {
    host: &'a H,
    /// As the writer planned on it.
    table: Arc<Table>,
    terms: Terms,
    claimant: Claimant<'a>,
    delivery: Delivery<'a, H>,
    /// The version for the entry to name, and when the copies were last seen to be there. `None` if they are in doubt.
    confirmed: Option<(u64, Instant)>,
    deleted: DeletedRows,
    /// The rows that the delivery has masks of.
    masked: Mutex<DeletedRows>,
    /// Segments that leave whole, whichever rows they have.
    pub dropped: BTreeSet<SegmentId>,
    /// What its receipt and its outcome report.
    pub rows: u64,
    /// For an undo, which may have to make the change again. Without it, that cannot be done if any row is deleted.
    pub record: Option<Vec<u8>>,
    /// For those of the table's projections that need not be built again.
    pub deletions: Vec<Deletion>,
}

impl<'a, H: Host> Amendment<'a, H> {
    pub fn new(host: &'a H, table: &Arc<Table>, terms: Terms) -> Self {
        let version = host.catalog().known().version;
        let (deleted, masked, dropped, rows, record, deletions) = Default::default();
        Self {
            host,
            table: table.clone(),
            terms,
            claimant: host.claimant(table.id),
            delivery: host.delivery(table.definition()),
            confirmed: Some((version, Instant::now())),
            deleted,
            masked,
            dropped,
            rows,
            record,
            deletions,
        }
    }

    /// For rows that workers build from segments. They enter with the rest.
    pub fn delivery(&self) -> &Delivery<'a, H> {
        &self.delivery
    }

    /// Begins an attempt.
    pub async fn basis(&mut self) -> Result<Basis> {
        self.claimant.begin_attempt().await;
        self.host.latest().await?;
        let history = self.host.catalog().referenced();
        let snapshot = history.latest().clone();
        let table = same_table(&self.table, &snapshot)?.clone();
        self.host.require_hosts(&snapshot)?;
        let is_repeat = self.id().is_some_and(|id| history.receipt(&table.name, id).is_some());
        Ok(Basis { history, snapshot, table, is_repeat })
    }

    /// Counts an attempt that its writer has given up, because what it had read has changed.
    pub fn note_overtaken(&mut self) -> Result<()> {
        self.claimant
            .has_lost(Error::transient(Code::Conflict, "its rows kept changing, so nothing was changed"))
    }

    /// These rows take the place of any that were to be deleted before. The next basis must have them all.
    pub fn delete(&mut self, rows: DeletedRows) {
        self.deleted = rows;
    }

    /// Waits for the older writers that have claimed any of its rows. If it returns true, those have most likely changed
    /// the rows, so it saves work to begin another attempt.
    pub async fn give_way(&mut self) -> bool {
        self.claimant.set_stake(Stake::of(&self.deleted, &self.dropped));
        self.claimant.give_way_to_older().await
    }

    /// Builds these rows, in the place of any that were inserted before. The masks are delivered meanwhile.
    pub async fn insert(&mut self, rows: BoxStream<'_, Result<RecordBatch>>, basis: &Basis) -> Result<()> {
        self.delivery.forget_spooled();
        tokio::try_join!(self.host.build_rows(rows, &self.delivery), self.deliver_masks(&basis.table))
            .map(drop)
    }

    /// A segment that loses all the rows that it has left needs no mask.
    fn is_emptied(&self, segment: SegmentId, table: &Table) -> bool {
        let left = table.segments.get(segment).map(|stored| stored.live_rows());
        left == Some(self.deleted.of(segment).len() as u64) && self.masked.lock().of(segment).is_empty()
    }

    async fn deliver_masks(&self, table: &Table) -> Result<()> {
        let mut wanted = DeletedRows::default();
        for (segment, rows) in self.deleted.iter().filter(|(segment, _)| !self.is_emptied(*segment, table)) {
            wanted.add(segment, rows.iter().copied());
        }
        if wanted != *self.masked.lock() || wanted.is_empty() {
            // If this is cut short, nothing must pass for delivered.
            *self.masked.lock() = DeletedRows::default();
            self.delivery.forget_masks();
            self.delivery.deliver_masks(&wanted).await?;
            *self.masked.lock() = wanted;
        }
        Ok(())
    }

    /// Commits, if the rows to be deleted are still as the basis has them and `is_current` holds of the table at that very
    /// moment. Returns once the change is as safe as an acknowledged load, or `None` if it needs another attempt.
    pub async fn try_commit(
        &mut self,
        basis: &Basis,
        is_current: impl Fn(&Snapshot, &Table) -> bool + Sync,
    ) -> Result<Option<Loaded>> {
        if basis.is_repeat {
            return self.earlier(true).await.map(Some);
        }
        let write = self.entry(basis).await?;
        if !write.changes_anything() {
            // It may have found nothing only because of an earlier attempt, which is not safe yet.
            self.host.acknowledge(basis.snapshot.version).await?;
            return Ok(Some(Loaded { rows: 0, snapshot: basis.snapshot.version, repeated: false }));
        }
        let quota = self.terms.quota.as_ref().filter(|_| !write.added.is_empty());
        let change = Change::Write(write.into());
        quota.map_or(Ok(()), |quota| quota.require_room(&[], &basis.snapshot.after(&change)))?;
        self.give_way().await;
        self.terms.cancellation.begin_commit()?;
        let rule = |history: &History| {
            let now = history.latest();
            let conflict = || Error::transient(Code::Conflict, "rows that matter to it have come or gone");
            let table = same_table(&self.table, now)?;
            let may_miss_rows =
                self.terms.bars_earlier_rows && has_had_an_undo(history, table, basis.snapshot.version);
            let misses_files =
                self.terms.forgets_files && table.provenance.files != basis.table.provenance.files;
            (!may_miss_rows && !misses_files && is_current(now, table)).then_some(()).ok_or_else(conflict)
        };
        let (outcome, was_in_doubt) = self.offer(&change, &rule).await;
        match outcome {
            Ok(snapshot) => {
                self.claimant.end_claim();
                self.host.acknowledge(snapshot).await?;
                Ok(Some(Loaded { rows: self.rows, snapshot, repeated: false }))
            }
            Err(_) if self.has_receipt() => self.earlier(!was_in_doubt).await.map(Some),
            Err(error) if [Code::Conflict, Code::Swept, Code::TooFewCopies].contains(&error.code) => {
                self.terms.cancellation.abort_commit();
                self.confirmed.take_if(|_| error.code != Code::Conflict);
                self.claimant.has_lost(error).map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    /// Also returns whether an offer had no reply. Only a change with an id is offered again then.
    async fn offer(
        &self,
        change: &Change,
        rule: &(impl Fn(&History) -> Result<()> + Sync),
    ) -> (Result<u64>, bool) {
        let offer = || self.delivery.commit_by(self.host.catalog().commit_if(change.clone(), rule));
        let unknown = match offer().await {
            Err(error) if error.code == Code::OutcomeUnknown && self.id().is_some() => error,
            outcome => return (outcome, false),
        };
        // The first offer was good for one version. A refusal shows that the catalog has gone past that.
        let again = || async {
            match offer().await {
                Err(error) if [Code::OutcomeUnknown, Code::CatalogUnavailable].contains(&error.code) => {
                    Err(error)
                }
                outcome => Ok(outcome),
            }
        };
        (self.delivery.patiently(again).await.unwrap_or(Err(unknown)), true)
    }

    /// The entry for the catalog, with all its files on enough hosts.
    async fn entry(&mut self, Basis { table, snapshot, history, .. }: &Basis) -> Result<Write> {
        self.deliver_masks(table).await?;
        if let Some(publication) = &self.terms.publication {
            let confirm =
                || async { self.host.confirm_staged(publication, &*self.host.latest().await?).await };
            self.terms.publication = Some(self.delivery.patiently(confirm).await?);
        }
        let begun = match self.confirmed.filter(|(_, at)| at.elapsed() < CONFIRMED_FOR) {
            Some((version, _)) => version,
            None => {
                let (version, _) = self.delivery.confirm_patiently().await?;
                self.confirmed.insert((version, Instant::now())).0
            }
        };
        let deleted = || self.deleted.iter().map(|(segment, _)| segment);
        let emptied = deleted().filter(|&segment| self.is_emptied(segment, table));
        let dropped: BTreeSet<_> = self.dropped.iter().copied().chain(emptied).collect();
        let touched: HashSet<_> = dropped.iter().copied().chain(deleted()).collect();
        let version = |id: SegmentId| {
            let gone =
                || Error::bug(format!("rows of segment {id} were to be deleted, and the table lacks it"));
            table.segments.get(id).map(|stored| stored.version()).ok_or_else(gone)
        };
        let files = table.provenance.files.keys().filter(|_| self.terms.forgets_files);
        let Identity { provenance, new_files_only, files_seen, .. } =
            self.terms.load.clone().unwrap_or_default();
        let deletes = !touched.is_empty();
        let bars_undo = self.terms.bars_earlier_rows && !deletes && may_get_rows_back(history, table);
        Ok(Write {
            id: self.id().map(String::from),
            receipt_rows: self.rows,
            provenance,
            new_files_only,
            files_seen,
            expected: touched.into_iter().map(version).collect::<Result<_>>()?,
            dropped: dropped.into_iter().collect(),
            masks: self.delivery.masks(),
            added: self.delivery.placed(),
            forgotten_files: files.cloned().collect(),
            // An undo must know of it even if there are none, or it would bring back earlier ones.
            drops_tombstones: self.terms.drops_tombstones
                && (self.record.is_some() || snapshot.tables.contains_key(&tombstones_name(&table.name))),
            publication: self.terms.publication.clone(),
            deletions: self.deletions.clone(),
            rewrite: self.record.clone().or_else(|| bars_undo.then(Vec::new)),
            ..Write::of(table, begun)
        })
    }

    pub fn publishes(&self) -> bool {
        self.terms.publication.is_some()
    }

    fn id(&self) -> Option<&str> {
        self.terms.load.as_ref().map(|load| load.id.as_str())
    }

    fn has_receipt(&self) -> bool {
        self.id().is_some_and(|id| self.host.catalog().receipt(&self.table.name, id).is_some())
    }

    /// What the change with this one's id did.
    async fn earlier(&mut self, repeated: bool) -> Result<Loaded> {
        self.claimant.end_claim();
        let Identity { id, provenance, .. } = self.terms.load.clone().unwrap_or_default();
        let loaded = Loaded::earlier(self.host.catalog(), &self.table.name, &id, provenance.digest)?;
        self.host.acknowledge(loaded.snapshot).await.map(|()| Loaded { repeated, ..loaded })
    }

    /// Removes the files that were certainly not committed. Without this, the sweep finds them.
    pub async fn clear_away(self) {
        drop(self.claimant);
        self.delivery.clear_away().await
    }
}

impl Search {
    /// Brings what is found up to a basis. Returns whether that has changed it, as the first call does.
    pub async fn catch_up<H: Host>(&mut self, basis: &Basis, amendment: &Amendment<'_, H>) -> Result<bool> {
        Ok(!basis.is_repeat && self.look(&basis.table, &basis.snapshot, amendment.delivery()).await?)
    }
}

/// A table that a statement was planned on, as a later snapshot has it.
pub(crate) fn same_table<'s>(planned: &Table, snapshot: &'s Snapshot) -> Result<&'s Arc<Table>> {
    let table = snapshot.stored_table(&planned.name);
    let table = table.filter(|now| now.id == planned.id && now.definition() == planned.definition());
    table.ok_or_else(|| Error::user(Code::TableChanged, "the table was dropped or altered meanwhile"))
}
