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
//! overtaken by one to other rows pays for a look at what that one wrote, and keeps its files. Those that could overtake
//! its next attempt then [wait for it](ballpark_replication::claims).
//!
//! - `search`, `find`, `keys`: finding rows, on the coordinator and on a worker.
//! - `revisions`, `passed_over`: what an undo needs of a writer.

mod find;
mod keys;
mod passed_over;
mod revisions;
mod search;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use ballpark_catalog::{Alteration, Change, Deletion, History, Publication, Snapshot, Table, Write};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::claims::{Claimant, Minds};
use ballpark_replication::ingest::{Delivery, Identity, Loaded};
use ballpark_storage::{DeletedRows, SegmentId};
use futures::stream::BoxStream;
use parking_lot::Mutex;

pub(crate) use self::find::Detail;
pub use self::find::routes as worker_routes;
pub(crate) use self::passed_over::PassedOver;
pub(crate) use self::revisions::{
    EXPIRY, counted_from, has_had_an_undo, may_get_rows_back, split_expiry, standing,
};
pub(crate) use self::search::{Found, Search};
use crate::Writes;
use crate::access::{Quota, Writer};
use crate::commit::{Commit, Landed};
use crate::keys::KeyCheck;
use crate::transaction::{Draft, DraftCommit};

/// Copies that were made or confirmed so lately are not confirmed again.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);
/// The refusals that come of another's entry, and that another attempt may get round.
const OVERTAKEN: [Code; 3] = [Code::Conflict, Code::Swept, Code::TooFewCopies];

/// What the entry does besides deleting and inserting rows.
#[derive(Default)]
pub struct Terms {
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
    /// The parts that make the table in the same step, if there is none yet. The amendment is planned on it, with no rows.
    pub creation: Vec<Change>,
    /// Columns that the table gains in the same step. The amendment is planned on the table as it is afterwards.
    pub alteration: Option<Alteration>,
    /// `None` for the cluster itself. What their transaction has added is amended too, and committed in the same entry.
    pub writer: Option<Writer>,
    /// Present if this draft has made the table, and the change is to wait in it.
    pub into_draft: Option<Draft>,
    /// It fails unless it is of just so many rows.
    pub promised_rows: Option<u64>,
    pub cancellation: Cancellation,
}

impl Terms {
    pub fn of(writer: &Writer, cancellation: &Cancellation) -> Self {
        Self { writer: Some(writer.clone()), cancellation: cancellation.clone(), ..Self::default() }
    }

    /// The snapshot, with the parts that come before the write in its entry.
    fn own_view(&self, name: &str, shared: &Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        let mut own = match &self.writer {
            Some(writer) => writer.caller.with_own_changes(shared.clone())?,
            None => shared.clone(),
        };
        if !self.creation.is_empty() && own.tables.contains_key(name) {
            return Err(table_changed());
        }
        self.creation.iter().for_each(|part| Arc::make_mut(&mut own).amend(part));
        if let Some(alteration) = &self.alteration {
            let table = own.tables.get(&alteration.table.name);
            table.filter(|it| it.definition() == alteration.table).ok_or_else(table_changed)?;
            Arc::make_mut(&mut own).amend(&Change::Alter(alteration.clone().into()));
        }
        Ok(own)
    }
}

/// The state of a table that an attempt goes by.
pub struct Basis {
    pub history: Arc<History>,
    pub snapshot: Arc<Snapshot>,
    pub table: Arc<Table>,
    /// A change with this one's id is in already. There is nothing to search for, and a commit reports what that one did.
    pub is_repeat: bool,
}

/// A change to one table that is being prepared. Until its commit has begun, dropping it changes nothing.
pub struct Amendment<'a> {
    writes: &'a Writes,
    /// As the writer planned on it.
    table: Arc<Table>,
    terms: Terms,
    claimant: Claimant<'a>,
    /// That of the last basis.
    version: u64,
    /// Of the keys that its publication brings.
    keys: Option<KeyCheck<'a>>,
    delivery: Delivery<'a, Replication>,
    /// Present if there is a writer.
    draft: Option<DraftCommit<'a>>,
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
    /// The keys whose changes it leaves out, because of the rows or tombstones that have them.
    pub passed_over: Option<RecordBatch>,
    /// The parts of a write to the table's tombstones, which takes effect with this one, or not at all.
    pub companion: Vec<Change>,
}

impl<'a> Amendment<'a> {
    pub fn new(writes: &'a Writes, table: &Arc<Table>, terms: Terms) -> Self {
        let version = writes.catalog.known().version;
        let (deleted, masked, dropped, rows, record, deletions) = Default::default();
        Self {
            writes,
            table: table.clone(),
            draft: terms.writer.as_ref().map(|it| DraftCommit::of(writes, &it.caller).without_claims()),
            terms,
            claimant: writes.claimant(table.id),
            version,
            keys: None,
            delivery: writes.delivery(table.definition()),
            confirmed: Some((version, Instant::now())),
            deleted,
            masked,
            dropped,
            rows,
            record,
            deletions,
            passed_over: None,
            companion: Vec::new(),
        }
    }

    /// Each attempt brings this check of its publication's keys up to date.
    pub fn checking(self, keys: Option<KeyCheck<'a>>) -> Self {
        Self { keys: keys.filter(KeyCheck::has_keys), ..self }
    }

    /// Says which changes to other rows than its own can overtake it.
    pub fn mind(&mut self, minds: Minds) {
        // The catalog takes new keys only if their table has had no write since they were checked.
        let brings_keys =
            self.keys.is_some() || self.draft.as_ref().is_some_and(|it| it.brings_keys_to(&self.table));
        self.claimant.set_minds(if brings_keys { Minds::Everything } else { minds });
    }

    /// For rows that workers build from segments. They enter with the rest.
    pub fn delivery(&self) -> &Delivery<'a, Replication> {
        &self.delivery
    }

    /// Begins an attempt.
    pub async fn basis(&mut self) -> Result<Basis> {
        self.claimant.begin_attempt().await;
        self.writes.catalog.latest().await?;
        let history = self.writes.catalog.referenced();
        let snapshot = self.terms.own_view(&self.table.name, history.latest())?;
        let table = same_table(&self.table, &snapshot)?.clone();
        self.writes.require_hosts(&snapshot)?;
        self.version = snapshot.version;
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

    /// The same for rows that were found at an earlier version, and may have moved since.
    pub fn delete_as_of(&mut self, rows: DeletedRows, version: u64) {
        self.claimant.set_rows(rows.clone(), BTreeSet::new(), version);
        self.delete(rows);
    }

    /// Waits for the older writers that have claimed any of its rows. If it returns true, those have most likely changed
    /// the rows, so it saves work to begin another attempt.
    pub async fn give_way(&mut self) -> bool {
        self.update_stake();
        self.claimant.give_way().await
    }

    fn update_stake(&mut self) {
        self.claimant.set_rows(self.deleted.clone(), self.dropped.clone(), self.version);
        let (placed, known) = (self.delivery.placed(), self.writes.catalog.known());
        let staged = self.terms.publication.as_ref().and_then(|it| known.tables.get(&it.staging));
        let staged = staged.into_iter().flat_map(|table| table.segments.iter()).map(|stored| &stored.info);
        self.claimant.set_new_segments(placed.iter().map(|placed| &placed.info).chain(staged));
    }

    /// Builds these rows, in the place of any that were inserted before. The masks are delivered meanwhile.
    pub async fn insert(&mut self, rows: BoxStream<'_, Result<RecordBatch>>, basis: &Basis) -> Result<()> {
        self.delivery.forget_spooled();
        // The rows are in memory already, so they wait for no turn among the loads.
        let (delivery, partitions) = (&self.delivery, basis.snapshot.partitions);
        let building = self.writes.build_sent(rows, delivery.table(), partitions, delivery, None);
        tokio::try_join!(building, self.deliver_masks(&basis.table)).map(drop)
    }

    /// A segment that loses all the rows that it has left needs no mask.
    fn is_emptied(&self, segment: SegmentId, table: &Table) -> bool {
        let left = table.segments.get(segment).map(|stored| stored.live_rows());
        left == Some(self.deleted.of(segment).len()) && self.masked.lock().of(segment).is_empty()
    }

    async fn deliver_masks(&self, table: &Table) -> Result<()> {
        let wanted =
            self.deleted.only(self.deleted.segments().filter(|&segment| !self.is_emptied(segment, table)));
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
        if self.terms.promised_rows.is_some_and(|promised| promised != self.rows) {
            return Err(rows_have_changed());
        }
        let write = self.entry(basis).await?;
        let passed_over = self.passed_over.as_ref().filter(|_| self.terms.into_draft.is_none());
        let pass_over = passed_over.and_then(|keys| PassedOver::record(keys, &basis.table, &basis.history));
        let has_other_parts =
            self.terms.alteration.is_some() || !self.companion.is_empty() || pass_over.is_some();
        if !write.changes_anything() && !has_other_parts {
            // It may have found nothing only because of an earlier attempt, which is not safe yet.
            self.commit(&self.terms.cancellation).acknowledge_earlier(basis.snapshot.version).await?;
            return Ok(Some(Loaded::new(0, basis.snapshot.version)));
        }
        let writer =
            self.terms.writer.as_ref().filter(|_| !write.added.is_empty() || !self.companion.is_empty());
        let quota = writer.and_then(|it| Quota::on(&self.table.name, &it.caller, &basis.snapshot));
        let write = Change::Write(write.into());
        if let Some(quota) = quota {
            let writes = Change::Together(self.companion.iter().chain([&write]).cloned().collect());
            quota.require_room(&[], &basis.snapshot.after(&writes))?;
        }
        if let Some(draft) = self.terms.into_draft.clone() {
            self.leave_in(&draft, &basis.table, &basis.snapshot.after(&write)).await?;
            return Ok(Some(Loaded::new(self.rows, basis.snapshot.version)));
        }
        self.update_stake();
        let change = self.with_other_parts(write, pass_over).await?;
        let turns = self.writes.turns_of_loads(&change, Some(self.table.id)).await;
        self.claimant.take_turn().await;
        let cancellation = self.terms.cancellation.clone();
        let rule = |history: &History| {
            let now = &self.terms.own_view(&self.table.name, history.latest())?;
            let conflict = || Error::transient(Code::Conflict, "rows that matter to it have come or gone");
            let table = same_table(&self.table, now)?;
            let may_miss_rows =
                self.terms.bars_earlier_rows && has_had_an_undo(history, table, basis.snapshot.version);
            let misses_files =
                self.terms.forgets_files && table.provenance.files != basis.table.provenance.files;
            (!may_miss_rows && !misses_files && is_current(now, table)).then_some(()).ok_or_else(conflict)
        };
        let (outcome, was_in_doubt) = self.offer(&self.commit(&cancellation), &change, &rule).await;
        drop(turns);
        match outcome {
            Ok(landed) => {
                self.claimant.end_claim();
                self.draft.iter().for_each(DraftCommit::mark_committed);
                let snapshot = landed.acknowledge().await?;
                Ok(Some(Loaded::new(self.rows, snapshot)))
            }
            Err(_) if self.has_receipt() => self.earlier(!was_in_doubt).await.map(Some),
            Err(error)
                if OVERTAKEN.contains(&error.code)
                    || error.code == Code::KeysUnchecked && self.keys.is_some()
                    || self.draft.as_ref().is_some_and(|draft| draft.was_outdated(&error)) =>
            {
                self.terms.cancellation.abort_commit();
                self.confirmed.take_if(|_| ![Code::Conflict, Code::KeysUnchecked].contains(&error.code));
                self.claimant.has_lost(error).map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    /// The entry in which the write follows the writer's draft, its table's creation, its companion and any new columns.
    async fn with_other_parts(&mut self, write: Change, pass_over: Option<Change>) -> Result<Change> {
        let alteration = self.terms.alteration.clone().map(|it| Change::Alter(it.into()));
        let before = self.terms.creation.iter().chain(&self.companion).cloned().chain(alteration);
        let parts = Vec::from_iter(before.chain([write]).chain(pass_over));
        let Some(draft) = &mut self.draft else { return Ok(Change::together(parts)) };
        draft.check_keys().await?;
        draft.entry_with(parts).await
    }

    /// A draft has no masks, so the segments that have lost some rows are built again. `after` has the write.
    async fn leave_in(&mut self, draft: &Draft, before: &Table, after: &Snapshot) -> Result<()> {
        let table = same_table(&self.table, after)?;
        let masked = Vec::from_iter(table.segments.iter().filter(|stored| !stored.mask.is_empty()).cloned());
        let is_gone = |id: &SegmentId| table.segments.get(*id).is_none_or(|stored| !stored.mask.is_empty());
        let removed = Vec::from_iter(before.segments.iter().map(|stored| stored.info.id).filter(is_gone));
        self.delivery.build_again(&masked, after).await?;
        let delivery = std::mem::replace(&mut self.delivery, self.writes.delivery(table.definition()));
        draft.correct(table.id, &table.definition(), delivery.hand_over(0), &removed);
        self.writes.loads.drafts.add(draft);
        self.writes.leave_note().await;
        Ok(())
    }

    fn commit<'c>(&self, cancellation: &'c Cancellation) -> Commit<'c>
    where
        'a: 'c,
    {
        let commit = match &self.draft {
            Some(draft) => draft.commit(cancellation),
            None => self.writes.commit(cancellation),
        };
        commit.by(self.terms.writer.clone())
    }

    /// Also returns whether an offer had no reply. Only a change with an id is offered again then.
    async fn offer<'c>(
        &self,
        commit: &Commit<'c>,
        change: &Change,
        rule: &(impl Fn(&History) -> Result<()> + Sync),
    ) -> (Result<Landed<'c>>, bool) {
        let offer = || commit.offer_with(&self.delivery, change.clone(), rule);
        let unknown = match offer().await {
            Err(error) if error.code == Code::OutcomeUnknown && self.id().is_some() => error,
            outcome => return (outcome, false),
        };
        let again = || async {
            match offer().await {
                Err(error) if [Code::OutcomeUnknown, Code::CatalogUnavailable].contains(&error.code) => {
                    Err(error)
                }
                // The first offer was good for one version, and only these show that the catalog has gone past that.
                Err(error) if OVERTAKEN.contains(&error.code) => Ok(Err(error)),
                outcome => Ok(outcome.map_err(|error| self.delivery.unless_in_doubt(error))),
            }
        };
        (self.delivery.patiently(again).await.unwrap_or(Err(unknown)), true)
    }

    /// For one attempt of another amendment, in place of a commit. The sweep then removes whatever files were not committed.
    pub async fn as_companion(&mut self, basis: &Basis) -> Result<Vec<Change>> {
        let write = self.entry(basis).await;
        // If there is another attempt, these copies may be why.
        self.confirmed = None;
        Ok(self.terms.creation.iter().cloned().chain([Change::Write(write?.into())]).collect())
    }

    /// The entry for the catalog, with all its files on enough hosts.
    async fn entry(&mut self, Basis { table, snapshot, history, .. }: &Basis) -> Result<Write> {
        self.deliver_masks(table).await?;
        if let Some(publication) = &self.terms.publication {
            let confirm = || async {
                self.writes.confirm_staged(publication, &*self.writes.catalog.latest().await?).await
            };
            self.terms.publication = Some(self.delivery.patiently(confirm).await?);
        }
        if let Some((keys, publication)) = self.keys.as_mut().zip(self.terms.publication.as_mut()) {
            publication.keys_checked_at = keys.compare().await?;
        }
        let begun = match self.confirmed.filter(|(_, at)| at.elapsed() < CONFIRMED_FOR) {
            Some((version, _)) => version,
            None => {
                let (version, _) = self.delivery.confirm_patiently().await?;
                self.confirmed.insert((version, Instant::now())).0
            }
        };
        let deleted = || self.deleted.segments();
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
                && (self.record.is_some() || snapshot.tombstones(table).is_some()),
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
        self.id().is_some_and(|id| self.writes.catalog.receipt(&self.table.name, id).is_some())
    }

    /// What the change with this one's id did.
    async fn earlier(&mut self, repeated: bool) -> Result<Loaded> {
        self.claimant.end_claim();
        let Identity { id, provenance, .. } = self.terms.load.clone().unwrap_or_default();
        let loaded = Loaded::earlier(&self.writes.catalog, &self.table.name, &id, provenance.digest)?;
        self.commit(&self.terms.cancellation).acknowledge_earlier(loaded.snapshot).await?;
        Ok(Loaded { repeated, ..loaded })
    }

    /// Removes the files that were certainly not committed. Without this, the sweep finds them.
    pub async fn clear_away(self) {
        drop(self.claimant);
        self.delivery.clear_away().await
    }
}

impl Search {
    /// Brings what is found up to a basis. Returns whether that has changed it, as the first call does.
    pub async fn catch_up(&mut self, basis: &Basis, amendment: &Amendment<'_>) -> Result<bool> {
        Ok(!basis.is_repeat && self.look(&basis.table, &basis.snapshot, amendment.delivery()).await?)
    }
}

/// A table that a statement was planned on, as a later snapshot has it.
pub(crate) fn same_table<'s>(planned: &Table, snapshot: &'s Snapshot) -> Result<&'s Arc<Table>> {
    let table = snapshot.stored_table(&planned.name);
    let table = table.filter(|now| now.id == planned.id && now.definition() == planned.definition());
    table.ok_or_else(table_changed)
}

fn table_changed() -> Error {
    Error::user(Code::TableChanged, "the table was dropped or altered meanwhile")
}

/// For a change whose client has been told its outcome before the commit.
pub(crate) fn rows_have_changed() -> Error {
    let message =
        "the rows that this batch corrects were changed before its end, so it changed nothing; run it again";
    Error::user(Code::Overtaken, message)
}
