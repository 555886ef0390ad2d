//! The load protocol: getting new segments onto enough hosts, and then into the catalog exactly once.
//!
//! 1. **Build.** Each partition's rows go to the home that has the fewest of this delivery's builds to do. The segments made are a *parcel*.
//! 2. **Spread.** The partition's other homes fetch the parcel. A home that fails is replaced by the next
//!    host in line. If too few hosts have it, as when the builder died, the parcel is built again.
//! 3. **Confirm.** Read the catalog's version, and spread every parcel once more. This costs a round trip
//!    when all is well, and otherwise mends whatever was lost in a long load.
//! 4. **Commit**, naming that version. The catalog refuses if a sweep has passed since, if too few of the
//!    disks still stand, or if the load's id is already in. The first two lead back to 3.
//!
//! A commit whose reply is lost is simply sent again: the id makes it count once. But from then on the files
//! may belong to the table, so only the sweep may remove them.
//!
//! Segments that exist already, as those of a staging table or of an undo, are *adopted*, and go through steps 3 and 4 alike.
//!
//! A compaction is delivered the same way, with another change to commit. But it is *optional*: a home whose disk is down
//! to its reserve ends it, since going on would scatter the partition or leave it short of a copy. A projection
//! leaves the reserve alone too, but queries wait for it, so it passes such a home over as a load would.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ballpark_catalog::{Change, Definition, Holder, Placed, Projection, Refresh, Snapshot, Stored, Worker};
use ballpark_error::{Error, Result};
use ballpark_storage::{Layout, NO_ROOM, PartitionId, SegmentId, SegmentInfo};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use super::build::Built;
use super::spool::{SPOOL_LOST, SpooledRows};
use super::{Build, Identity, Loaded, Source};
use crate::Located;
use crate::copies::{Fleet, Keep, Remove, home_partition};
use crate::transaction::Added;

const PARCELS_AT_ONCE: usize = 32;
/// Together, how long a step waits for machines to come back.
const ATTEMPTS: u32 = 40;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(500);
/// However long each takes.
const FEWEST_ATTEMPTS: u32 = 3;
/// The errors that so short a wait does not help.
const FULL: [&str; 2] = ["disk_full", "catalog_full"];

/// The segments that this coordinator's deliveries have written and not yet committed. The sweep spares
/// them, or else a load longer than its grace could never finish.
#[derive(Clone, Default)]
pub(crate) struct Uncommitted(Arc<Mutex<HashSet<SegmentId>>>);

impl Uncommitted {
    pub fn list(&self) -> Vec<SegmentId> {
        self.0.lock().iter().copied().collect()
    }

    fn release(&self, segments: &[SegmentId]) {
        let mut all = self.0.lock();
        segments.iter().for_each(|id| _ = all.remove(id));
    }
}

/// Segments that stay [`Uncommitted`] after their delivery, for as long as this lives.
pub(crate) struct Spared(Uncommitted, Vec<SegmentId>);

impl Drop for Spared {
    fn drop(&mut self) {
        self.0.release(&self.1);
    }
}

#[derive(Clone)]
struct Parcel {
    partition: Option<PartitionId>,
    segments: Vec<SegmentInfo>,
    holders: Vec<Holder>,
    /// The segments that it was built from, if any.
    inputs: Vec<SegmentId>,
}

pub(crate) struct Delivery<'a, F> {
    fleet: &'a F,
    uncommitted: &'a Uncommitted,
    table: Definition,
    /// The catalog's version when it began.
    since: u64,
    is_optional: bool,
    /// Whether one home with no room for optional work ends it.
    needs_its_homes: bool,
    /// Whether holders check every byte before they say that they have a segment.
    distrusts: bool,
    /// Whether a commit has had no reply.
    is_in_doubt: AtomicBool,
    parcels: Mutex<Vec<Parcel>>,
    /// By worker, how many builds it has been sent and has not answered.
    builds: Mutex<BTreeMap<String, usize>>,
    /// By worker, how many of its parcels could not be spread. The others may be unable to fetch from it.
    stranded: Mutex<BTreeMap<String, usize>>,
    /// Every segment built, those of abandoned parcels too.
    built: Mutex<Vec<SegmentId>>,
    /// Those of them that a build has kept apart.
    apart: Mutex<HashSet<SegmentId>>,
    /// By worker, those that it may have.
    litter: Mutex<BTreeMap<String, BTreeSet<SegmentId>>>,
    /// Those that the catalog has taken, or may yet.
    offered: Mutex<HashSet<SegmentId>>,
}

impl<'a, F: Fleet> Delivery<'a, F> {
    pub fn new(fleet: &'a F, uncommitted: &'a Uncommitted, table: Definition) -> Self {
        let (is_in_doubt, parcels, builds, stranded, built, apart, litter, offered) = Default::default();
        let since = fleet.catalog().known().version;
        Self {
            fleet,
            uncommitted,
            table,
            since,
            is_optional: false,
            needs_its_homes: false,
            distrusts: false,
            is_in_doubt,
            parcels,
            builds,
            stranded,
            built,
            apart,
            litter,
            offered,
        }
    }

    pub fn optional(mut self) -> Self {
        self.is_optional = true;
        self
    }

    pub fn only_to_its_homes(mut self) -> Self {
        self.needs_its_homes = true;
        self
    }

    pub fn distrusting(mut self) -> Self {
        self.distrusts = true;
        self
    }

    /// The order to build these rows. `replacing` are segments that the new ones will take the place of.
    ///
    /// Wider segments are not among the earlier ones, or each part's builder would fetch all that is still to be split.
    /// Until it has been, queries count those keys themselves, as they do after loads that ran at once.
    pub fn order(&self, partition: Option<PartitionId>, source: Source, replacing: &[SegmentId]) -> Build {
        let snapshot = self.fleet.catalog().known();
        let may_share_keys = |other: Option<PartitionId>| other.is_none() || other == partition;
        // Somebody else may have given the name of a transaction's table to another.
        let table =
            snapshot.stored_table(&self.table.name).filter(|it| it.definition() == self.table).into_iter();
        let sharing = [None, partition].into_iter().dedup();
        let stored = table.cartesian_product(sharing).flat_map(|(table, of)| table.segments.of_partition(of));
        let stored = stored.filter(|old| !replacing.contains(&old.info.id));
        let mut earlier: Vec<_> = stored.map(|stored| Located::of(stored, &snapshot)).collect();
        for parcel in self.parcels.lock().iter().filter(|parcel| may_share_keys(parcel.partition)) {
            earlier.extend(parcel.located(&snapshot));
        }
        let Definition { shard_key, time_column, .. } = self.table;
        let projection =
            snapshot.projections.values().map(Arc::as_ref).find(|it| it.stored.name == self.table.name);
        let flags = projection.map_or((0, 0), |Projection { definition: of, .. }| {
            (of.matched_column(0), of.matched_column(of.joins.len()))
        });
        let (partition, partitions) = (partition.map(|it| it.number), partition.map_or(1, |it| it.of));
        let layout = Layout { shard_key, time_column, flags, partition, partitions };
        Build {
            source,
            schema: self.table.schema.clone(),
            layout,
            earlier,
            is_optional: self.is_optional,
            rewrite: None,
            keeps_apart: false,
        }
    }

    /// Steps 1 and 2. When it returns, the builds' sources are no longer needed.
    pub async fn build_all(&self, builds: Vec<Build>) -> Result<()> {
        self.side_by_side(builds.into_iter().map(|build| self.build(build)).collect(), PARCELS_AT_ONCE).await
    }

    /// A partition's builds go one after another, so that each knows the keys of those before it. Unless the delivery
    /// is optional, all partitions go at once, however many workers there are, and a worker queues what it has no memory for.
    pub async fn build_partitions(
        &self,
        partitions: Vec<(Option<PartitionId>, Vec<SpooledRows>)>,
    ) -> Result<()> {
        let at_once = if self.is_optional { PARCELS_AT_ONCE } else { usize::MAX };
        let of_partition = |(partition, builds): (_, Vec<_>)| async move {
            for rows in builds {
                self.build(self.order(partition, Source::Spool(rows), &[])).await?;
            }
            Ok(())
        };
        self.side_by_side(partitions.into_iter().map(of_partition).collect(), at_once).await
    }

    async fn build(&self, build: Build) -> Result<()> {
        let parcel = self.patiently(|| self.build_and_spread(&build)).await?;
        self.parcels.lock().push(parcel);
        Ok(())
    }

    async fn side_by_side(
        &self,
        builds: Vec<impl Future<Output = Result<()>>>,
        at_once: usize,
    ) -> Result<()> {
        let failure = OnceLock::new();
        let builds = builds.into_iter().take_while(|_| failure.get().is_none());
        let mut outcomes = stream::iter(builds).buffer_unordered(at_once);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                // Nobody waits for it, so it sees the builds under way to their end. One that was given up would leave a
                // file that only the sweep can find, just when the disk is short of room.
                Err(error) if self.is_optional => _ = failure.set(error),
                outcome => outcome?,
            }
        }
        failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Gives up the parcels that were built from any other segment. Returns the segments that the rest were built from.
    pub fn keep_only_those_from(&self, segments: &HashSet<SegmentId>) -> HashSet<SegmentId> {
        let mut parcels = self.parcels.lock();
        parcels.retain(|parcel| parcel.inputs.iter().all(|id| segments.contains(id)));
        parcels.iter().flat_map(|parcel| parcel.inputs.iter().copied()).collect()
    }

    /// Takes segments of one partition and with the same holders, whose files are still there, as if they had just been built.
    pub fn adopt(&self, alike: &[Arc<Stored>], snapshot: &Snapshot) {
        let Some(Stored { info, holders }) = alike.first().map(Arc::as_ref) else { return };
        let holders =
            holders.iter().filter_map(|name| snapshot.workers.get(name)).map(Worker::holder).collect();
        let segments = alike.iter().map(|stored| stored.info.clone()).collect();
        self.parcels.lock().push(Parcel { partition: info.partition, segments, holders, inputs: Vec::new() });
    }

    /// The same for any segments that are not in the catalog yet.
    pub fn adopt_placed(&self, segments: &[Placed], snapshot: &Snapshot) {
        let stored = snapshot.stored(segments).into_iter();
        for alike in stored.into_group_map_by(|it| (it.info.partition, it.holders.clone())).into_values() {
            self.adopt(&alike, snapshot);
        }
    }

    /// Which of these a build has kept apart.
    pub fn apart_among(&self, placed: &[Placed]) -> Vec<SegmentId> {
        let apart = self.apart.lock();
        placed.iter().map(|placed| placed.info.id).filter(|id| apart.contains(id)).collect()
    }

    /// How many segments have been built and spread.
    pub fn segments(&self) -> usize {
        self.parcels.lock().iter().map(|parcel| parcel.segments.len()).sum()
    }

    pub fn located(&self, snapshot: &Snapshot) -> Vec<Located> {
        self.parcels.lock().iter().flat_map(|parcel| parcel.located(snapshot)).collect()
    }

    async fn build_and_spread(&self, build: &Build) -> Result<Parcel> {
        let snapshot = self.fleet.catalog().known();
        let (partition, build) = (build.layout.partition_id(), &build.relocated(&snapshot));
        let mut failures = Failures::default();
        loop {
            let homes = self.homes(&snapshot, partition, &failures);
            if homes.len() < snapshot.hosts_needed() {
                return Err(failures.too_few(homes.len(), &snapshot));
            }
            let builder = self.builder_among(&homes);
            let built = self.fleet.call(builder, build).await;
            self.builds.lock().entry(builder.name.clone()).and_modify(|builds| *builds -= 1);
            match built {
                Ok(Built { segments, apart, holder }) => {
                    self.apart.lock().extend(apart);
                    let ids = segments.iter().map(|info| info.id);
                    self.uncommitted.0.lock().extend(ids.clone());
                    self.built.lock().extend(ids);
                    let inputs = match &build.source {
                        Source::Segments(segments) => segments.iter().map(|located| located.id).collect(),
                        Source::Spool(_) => Vec::new(),
                    };
                    let parcel = Parcel { partition, segments, holders: vec![holder], inputs };
                    self.note_litter(builder, &parcel);
                    let parcel = self.spread(&snapshot, &parcel).await.inspect_err(|_| {
                        *self.stranded.lock().entry(builder.name.clone()).or_default() += 1;
                    })?;
                    // A home may have failed to fetch it because the two that have it were lost just then. That must
                    // be found out now, while it can still be built again.
                    let is_short = parcel.holders.len() < snapshot.copies as usize;
                    return if is_short { self.spread(&snapshot, &parcel).await } else { Ok(parcel) };
                }
                Err(error) if error.code == NO_ROOM && !self.needs_its_homes => failures.note(builder, error),
                Err(error) if error.is_transient() && !self.gives_up_at(&error) => {
                    failures.note(builder, error)
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn builder_among<'s>(&self, homes: &[&'s Worker]) -> &'s Worker {
        let (mut builds, stranded) = (self.builds.lock(), self.stranded.lock());
        let builder = homes
            .iter()
            .min_by_key(|home| (stranded.get(&home.name), builds.get(&home.name).unwrap_or(&0)))
            .expect("a load needs a host");
        *builds.entry(builder.name.clone()).or_default() += 1;
        builder
    }

    /// Has as many hosts keep the parcel as should and can. Those returned have said so during this call.
    async fn spread(&self, snapshot: &Snapshot, parcel: &Parcel) -> Result<Parcel> {
        let mut failures = Failures::default();
        let mut confirmed: Vec<Holder> = Vec::new();
        let mut known = parcel.clone();
        loop {
            let mut homes = self.homes(snapshot, parcel.partition, &failures);
            homes.retain(|home| confirmed.iter().all(|holder| holder.worker != home.name));
            if homes.is_empty() {
                break;
            }
            homes.iter().for_each(|home| self.note_litter(home, parcel));
            let keep = Keep {
                segments: known.located(snapshot),
                distrust: self.distrusts,
                is_optional: self.is_optional,
            };
            let replies = join_all(homes.iter().map(|home| self.fleet.call(home, &keep))).await;
            for (home, reply) in homes.into_iter().zip(replies) {
                match reply {
                    Ok(holder) if holder.worker == home.name => {
                        if !known.holders.contains(&holder) {
                            known.holders.push(holder.clone());
                        }
                        confirmed.push(holder);
                    }
                    Ok(other) => failures.note(home, answered_by(&other)),
                    Err(error) if error.code == NO_ROOM && self.needs_its_homes => return Err(error),
                    Err(error) => failures.note(home, error),
                }
            }
        }
        let hosts: HashSet<_> =
            confirmed.iter().map(|holder| &snapshot.workers[&holder.worker].host).collect();
        if hosts.len() < snapshot.hosts_needed() {
            return Err(failures.too_few(hosts.len(), snapshot));
        }
        Ok(Parcel { holders: confirmed, ..known })
    }

    fn homes<'s>(
        &self,
        snapshot: &'s Snapshot,
        partition: Option<PartitionId>,
        failures: &Failures,
    ) -> Vec<&'s Worker> {
        let partition = home_partition(&self.table.name, partition, snapshot.partitions);
        snapshot.homes_among(partition, |worker| failures.allow(worker) && !self.fleet.is_silent(worker))
    }

    /// Steps 3 and 4, for a load.
    pub async fn commit_load(
        &self,
        table_id: Option<u64>,
        load: &Identity,
        refreshes: &[Refresh],
    ) -> Result<Loaded> {
        let change = |snapshot: Arc<Snapshot>| async move {
            let Identity { id, provenance, new_files_only, files_seen } = load.clone();
            Ok(Change::Load {
                table: self.table.clone(),
                table_id,
                load_id: Some(id),
                begun: snapshot.version,
                segments: self.confirm(&snapshot).await?,
                provenance,
                new_files_only,
                files_seen,
                refreshes: refreshes.to_vec(),
            })
        };
        if let Some(snapshot) = self.commit_once(&load.id, change).await? {
            let rows = self.placed().iter().map(|placed| placed.info.rows).sum();
            return Ok(Loaded { rows, snapshot, repeated: false });
        }
        let earlier =
            Loaded::earlier(self.fleet.catalog(), &self.table.name, &load.id, load.provenance.digest)?;
        let referenced = self.fleet.catalog().referenced();
        let was_ours = self.built.lock().iter().any(|id| referenced.contains(id));
        Ok(Loaded { repeated: !was_ours, ..earlier })
    }

    /// Offers a change that has a load id until it is in. `change` makes it afresh for each attempt, on copies that it has
    /// just confirmed. Returns its version, or `None` if the id turns out to be in already.
    pub async fn commit_once<C: Future<Output = Result<Change>>>(
        &self,
        load_id: &str,
        change: impl Fn(Arc<Snapshot>) -> C,
    ) -> Result<Option<u64>> {
        let attempt = || async {
            let (snapshot, catalog) = (self.fleet.latest().await?, self.fleet.catalog());
            if catalog.receipt(&self.table.name, load_id).is_some() {
                return Ok(None);
            }
            catalog.referenced().require_not_overtaken(&self.table.name, load_id, self.since)?;
            match self.commit(change(snapshot).await?).await {
                Err(error) if error.code == "repeated_load" => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        // Whatever stopped the last attempt, an earlier one may have gone in.
        self.patiently(attempt).await.map_err(|error| {
            let is_plain = !["outcome_unknown", "catalog_full", "load_undone"].contains(&error.code.as_str());
            if is_plain && self.is_in_doubt.load(Ordering::Relaxed) {
                let message = format!("the catalog may or may not have taken the load; since then, {error}");
                return Error::transient("outcome_unknown", message);
            }
            error
        })
    }

    /// Step 3, for a correction, which has no id to make it count once. So it is offered to the catalog only once.
    /// Returns the version for it to name.
    pub async fn confirm_patiently(&self) -> Result<(u64, Vec<Placed>)> {
        let confirm = || async {
            let snapshot = self.fleet.latest().await?;
            Ok((snapshot.version, self.confirm(&snapshot).await?))
        };
        self.patiently(confirm).await
    }

    /// Steps 3 and 4, for a compaction. It is not worth a second attempt.
    pub async fn commit_replacing(&self, table_id: u64, removed: Vec<SegmentId>) -> Result<()> {
        let snapshot = self.fleet.latest().await?;
        let added = self.confirm(&snapshot).await?;
        self.commit(Change::Replace { table_id, begun: snapshot.version, removed, added }).await.map(drop)
    }

    /// Step 3.
    pub async fn confirm(&self, snapshot: &Snapshot) -> Result<Vec<Placed>> {
        let parcels = self.parcels.lock().clone();
        let confirming =
            stream::iter(parcels).map(|parcel| async move { self.spread(snapshot, &parcel).await });
        let parcels: Vec<Parcel> = confirming.buffer_unordered(PARCELS_AT_ONCE).try_collect().await?;
        *self.parcels.lock() = parcels;
        Ok(self.placed())
    }

    /// The segments that have been built, and where they were last known to be.
    pub fn placed(&self) -> Vec<Placed> {
        let parcels = self.parcels.lock();
        let placed = parcels.iter().flat_map(|parcel| {
            parcel.segments.iter().map(|info| Placed { info: info.clone(), copies: parcel.holders.clone() })
        });
        placed.collect()
    }

    /// For a transaction, which takes steps 3 and 4 when it commits.
    pub fn hand_over(mut self, digest: u128) -> Added {
        let spared = Spared(self.uncommitted.clone(), std::mem::take(self.built.get_mut()));
        Added { segments: self.placed(), spared, digest }
    }

    pub async fn commit(&self, change: Change) -> Result<u64> {
        let outcome = self.fleet.commit(change).await;
        let may_go_in = |error: &Error| ["outcome_unknown", "catalog_full"].contains(&error.code.as_str());
        if outcome.as_ref().err().is_none_or(may_go_in) {
            self.is_in_doubt.fetch_or(outcome.is_err(), Ordering::Relaxed);
            let parcels = self.parcels.lock();
            let offered = parcels.iter().flat_map(|parcel| &parcel.segments);
            self.offered.lock().extend(offered.map(|info| info.id));
        }
        outcome.map(|snapshot| snapshot.version)
    }

    /// Removes the files that were certainly not committed, where it can. The sweep finds the rest.
    pub async fn clear_away(self) {
        let snapshot = self.fleet.catalog().known();
        let (litter, offered) = (self.litter.lock().clone(), self.offered.lock().clone());
        let removals = litter.into_iter().filter_map(|(name, mut segments)| {
            segments.retain(|id| !offered.contains(id));
            let worker = snapshot.workers.get(&name).filter(|worker| !self.fleet.is_silent(worker))?;
            let remove = Remove { segments: segments.into_iter().collect(), unless_kept_since: None };
            (!remove.segments.is_empty()).then_some(async move { self.fleet.call(worker, &remove).await })
        });
        join_all(removals.collect::<Vec<_>>()).await;
    }

    fn note_litter(&self, worker: &Worker, parcel: &Parcel) {
        let ids = parcel.segments.iter().map(|info| info.id);
        self.litter.lock().entry(worker.name.clone()).or_default().extend(ids);
    }

    /// A compaction does not go on asking for a segment that nobody can send. Those who must have it would wait behind that.
    fn gives_up_at(&self, error: &Error) -> bool {
        [NO_ROOM, SPOOL_LOST].contains(&error.code.as_str()) || self.is_optional && error.code == "no_copy"
    }

    /// Repeats a step for as long as waiting may help.
    pub async fn patiently<T, A: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> A) -> Result<T> {
        let mut first_failure = None;
        for attempts in 1..ATTEMPTS {
            let outcome = attempt().await;
            let now = self.fleet.now();
            // Where packets are dropped, each attempt takes seconds for each worker.
            let is_late = now - *first_failure.get_or_insert(now) > BETWEEN_ATTEMPTS * ATTEMPTS
                && attempts >= FEWEST_ATTEMPTS;
            match outcome {
                Err(error) if is_late && error.code == "too_few_copies" => return Err(error),
                Err(error) if self.gives_up_at(&error) => return Err(error),
                Err(error) if error.is_transient() && !FULL.contains(&error.code.as_str()) => {
                    tracing::debug!(table = self.table.name, %error, "trying again");
                    self.fleet.sleep(BETWEEN_ATTEMPTS).await;
                }
                outcome => return outcome,
            }
        }
        attempt().await
    }
}

impl<F> Drop for Delivery<'_, F> {
    fn drop(&mut self) {
        self.uncommitted.release(self.built.get_mut());
    }
}

impl Parcel {
    fn located(&self, snapshot: &Snapshot) -> Vec<Located> {
        let holders = self.holders.iter().map(|holder| &holder.worker);
        self.segments.iter().map(|info| Located::on(info.id, holders.clone(), snapshot)).collect()
    }
}

/// The workers that have failed in one attempt at one parcel, and why.
#[derive(Default)]
struct Failures(BTreeMap<String, Error>);

impl Failures {
    fn note(&mut self, worker: &Worker, error: Error) {
        self.0.insert(worker.name.clone(), error);
    }

    fn allow(&self, worker: &Worker) -> bool {
        !self.0.contains_key(&worker.name)
    }

    fn too_few(self, hosts: usize, snapshot: &Snapshot) -> Error {
        let situation =
            format!("the rows must be on {} hosts, and {hosts} can take them", snapshot.hosts_needed());
        let lacks_room = |error: &Error| ["disk_full", NO_ROOM].contains(&error.code.as_str());
        if let Some((name, error)) = self.0.iter().find(|(_, error)| lacks_room(error)) {
            let message = format!("{situation}: the disk of {name} is full; free some space or add a worker");
            return Error::transient(&error.code, message);
        }
        let cause = self.0.values().next().map_or("the others do not answer", |error| &error.message);
        Error::transient("too_few_copies", format!("{situation}: {cause}; see `ballpark status`"))
    }
}

/// Addresses are reused, so the worker that answers may not be the one that was meant.
fn answered_by(other: &Holder) -> Error {
    Error::transient("unreachable", format!("its address now belongs to {}", other.worker))
}
