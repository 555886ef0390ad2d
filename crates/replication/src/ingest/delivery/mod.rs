//! The load protocol: getting new segments onto enough hosts, and then into the catalog exactly once.
//!
//! 1. **Build.** Each partition's rows go to the home that has the fewest of this delivery's builds to do. The segments made are an *output*.
//!    A build that is late is repeated by another home (`builders`).
//! 2. **Spread.** The partition's other homes fetch the output. A home that fails or is late is replaced by the next
//!    host in line (`spread`). If too few hosts have it, as when the builder died, the output is built again.
//! 3. **Confirm.** Read the catalog's version, and spread every output once more. This costs a round trip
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

mod builders;
mod spread;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ballpark_catalog::{
    Change, Definition, Holder, Located, LocatedSegment, Placed, PlacedMask, Projection, Refresh, Snapshot,
    Stored, Worker,
};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{Deleted, DeletedRows, Layout, PartitionId, SegmentId, SegmentInfo};
use ballpark_transport::Request;
use futures::future::join_all;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use self::builders::Builders;
use super::build::Built;
use super::lateness::{LEAST_PATIENCE, Pace};
use super::mask::{BuildMask, MaskSource};
use super::{Build, Changed, Identity, Loaded, Source};
use crate::copies::{Fleet, Remove, Verify};

/// Or one for each worker, if somebody waits.
const OUTPUTS_AT_ONCE: usize = 32;
/// Together, how long a step waits for machines to come back.
const ATTEMPTS: u32 = 40;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(500);
/// However long each takes.
const FEWEST_ATTEMPTS: u32 = 3;
/// The errors that so short a wait does not help.
const FULL: [Code; 2] = [Code::DiskFull, Code::CatalogFull];

/// Segments that have been built for a draft.
pub struct Added {
    pub segments: Vec<Placed>,
    pub spared: Spared,
    /// Of the rows that are new.
    pub digest: u128,
}

/// A partition's turn to be built.
type Turn = tokio::sync::OwnedMutexGuard<()>;

/// The segments that this coordinator's deliveries have written and not yet committed. The sweep spares
/// them, or else a load longer than its grace could never finish.
#[derive(Clone, Default)]
pub struct Uncommitted(Arc<Mutex<HashSet<SegmentId>>>);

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
pub struct Spared(Uncommitted, Vec<SegmentId>);

impl Drop for Spared {
    fn drop(&mut self) {
        self.0.release(&self.1);
    }
}

#[derive(Clone)]
struct BuildOutput {
    partition: Option<PartitionId>,
    segments: Vec<SegmentInfo>,
    holders: Vec<Holder>,
    /// The segments that it was built from, if any.
    inputs: Vec<SegmentId>,
    /// The worker that built it. It is empty if the output was adopted.
    builder: String,
    /// If it is a mask file, the rows that it has of each segment. Otherwise it is empty.
    masked: Vec<(SegmentId, Deleted)>,
    /// How many workers have answered that no holder could send it to them.
    unfetched: usize,
}

pub struct Delivery<'a, F> {
    fleet: &'a F,
    uncommitted: &'a Uncommitted,
    table: Definition,
    /// The catalog's version when it began.
    since: u64,
    is_optional: bool,
    /// Whether one home with no room for optional work ends it.
    needs_its_homes: bool,
    /// Whether it fails if a second zone answers, and cannot keep it.
    needs_two_zones: bool,
    /// What holders check before they say that they have a segment.
    verify: Verify,
    /// Whether a commit has had no reply.
    is_in_doubt: AtomicBool,
    outputs: Mutex<Vec<BuildOutput>>,
    /// Those that are not yet on enough hosts, but that later builds of their partitions must know.
    spreading: Mutex<Vec<BuildOutput>>,
    builders: Builders,
    building: Pace,
    copying: Pace,
    last_built: Mutex<Instant>,
    /// Every segment built, those of abandoned outputs too.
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
        let (is_in_doubt, outputs, spreading, builders, built, apart, litter, offered) = Default::default();
        let since = fleet.catalog().known().version;
        Self {
            fleet,
            uncommitted,
            table,
            since,
            is_optional: false,
            needs_its_homes: false,
            needs_two_zones: true,
            verify: Verify::Nothing,
            is_in_doubt,
            outputs,
            spreading,
            builders,
            building: Pace::of_computing(),
            copying: Pace::of_copying(),
            last_built: Mutex::new(fleet.now()),
            built,
            apart,
            litter,
            offered,
        }
    }

    pub fn fleet(&self) -> &'a F {
        self.fleet
    }

    pub fn table(&self) -> &Definition {
        &self.table
    }

    pub fn optional(mut self) -> Self {
        self.is_optional = true;
        self
    }

    pub fn only_to_its_homes(mut self) -> Self {
        self.needs_its_homes = true;
        self
    }

    /// For the history of queries, which must go on beside a zone of bad disks.
    pub fn even_in_one_zone(mut self) -> Self {
        self.needs_two_zones = false;
        self
    }

    pub fn verifying(mut self, verify: Verify) -> Self {
        self.verify = verify;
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
        let mut earlier: Vec<_> = stored.map(|stored| Located::file_of(stored, &snapshot)).collect();
        let (outputs, spreading) = (self.outputs.lock(), self.spreading.lock());
        for output in
            outputs.iter().chain(&*spreading).filter(|it| !it.is_mask() && may_share_keys(it.partition))
        {
            earlier.extend(output.located(&snapshot));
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
            changed: Changed::AmongTheRest,
        }
    }

    /// Steps 1 and 2. When it returns, the builds' sources are no longer needed.
    pub async fn build_all(&self, builds: Vec<Build>) -> Result<()> {
        let builds = builds.into_iter().map(|build| self.build(build, None)).collect_vec();
        self.side_by_side(stream::iter(builds), self.outputs_at_once()).await
    }

    /// The same for builds that are begun as they come. Those of one partition go one after another, so that each knows
    /// the keys of those before it. Unless the delivery is optional, all partitions go at once, however many workers there
    /// are, and a worker queues what it has no memory for.
    pub async fn build_in_turns(&self, builds: BoxStream<'_, (Option<PartitionId>, Source)>) -> Result<()> {
        let mut turns = HashMap::<_, Arc<tokio::sync::Mutex<()>>>::new();
        let in_turn = move |(partition, source): (Option<PartitionId>, Source)| {
            let turn = turns.entry(partition).or_default().clone().lock_owned();
            async move {
                let turn = turn.await;
                self.build(self.order(partition, source, &[]), Some(turn)).await
            }
            .boxed()
        };
        let at_once = if self.is_optional { OUTPUTS_AT_ONCE } else { usize::MAX };
        self.side_by_side(builds.map(in_turn).boxed(), at_once).await
    }

    fn outputs_at_once(&self) -> usize {
        let workers = if self.is_optional { 0 } else { self.fleet.catalog().known().workers.len() };
        OUTPUTS_AT_ONCE.max(workers)
    }

    async fn build(&self, build: Build, turn: Option<Turn>) -> Result<()> {
        let turn = Mutex::new(turn);
        let attempt = || async {
            let snapshot = self.fleet.catalog().known();
            let (build, bytes) = (build.relocated(&snapshot), build.decoded_bytes(&snapshot));
            self.build_and_spread((&build, bytes), build.layout.partition_id(), &turn).await
        };
        let output = self.patiently(attempt).await?;
        let inputs = match &build.source {
            Source::Segments(segments) => segments.iter().map(|located| located.id()).collect(),
            Source::Spool(_) => Vec::new(),
        };
        self.outputs.lock().push(BuildOutput { inputs, ..output });
        Ok(())
    }

    /// Steps 1 and 2, for the mask files of these rows.
    pub async fn deliver_masks(&self, rows: &DeletedRows) -> Result<()> {
        let order = |rows| BuildMask {
            source: MaskSource::Rows(rows),
            partition: None,
            is_optional: self.is_optional,
        };
        self.build_masks(rows.by_file().into_iter().map(order).collect()).await
    }

    pub async fn build_masks(&self, orders: Vec<BuildMask>) -> Result<()> {
        let build = |order: BuildMask| async move {
            let no_turn = Mutex::new(None);
            let output =
                self.patiently(|| self.build_and_spread((&order, 0), order.partition, &no_turn)).await?;
            self.outputs.lock().push(BuildOutput { masked: order.source.segments(), ..output });
            Ok(())
        };
        self.side_by_side(stream::iter(orders.into_iter().map(build).collect_vec()), OUTPUTS_AT_ONCE).await
    }

    /// The mask files that have been built, and where they were last known to be.
    pub fn masks(&self) -> Vec<PlacedMask> {
        let placed = |output: &BuildOutput| {
            output.placed().map(|file| PlacedMask::new(file, output.masked.clone())).collect_vec()
        };
        self.outputs.lock().iter().filter(|output| output.is_mask()).flat_map(placed).collect()
    }

    /// Of the outputs that have such an input: for each worker, the segments that it has built, and their inputs.
    pub fn by_builder(
        &self,
        is_wanted: impl Fn(&SegmentId) -> bool,
    ) -> BTreeMap<String, (Vec<SegmentId>, Vec<SegmentId>)> {
        let mut builders = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for output in self.outputs.lock().iter().filter(|output| output.inputs.iter().any(&is_wanted)) {
            let (built, inputs) = builders.entry(output.builder.clone()).or_default();
            built.extend(output.segments.iter().map(|info| info.id));
            inputs.extend(&output.inputs);
        }
        builders
    }

    /// Gives up the mask files that have been built.
    pub fn forget_masks(&self) {
        self.outputs.lock().retain(|output| !output.is_mask());
    }

    async fn side_by_side(
        &self,
        builds: impl Stream<Item = impl Future<Output = Result<()>>>,
        at_once: usize,
    ) -> Result<()> {
        let (mut failure, mut builds, mut running) = (None, pin!(builds.fuse()), FuturesUnordered::new());
        loop {
            let has_room = running.len() < at_once && failure.is_none();
            tokio::select! {
                biased;
                Some(build) = builds.next(), if has_room => running.push(build),
                Some(outcome) = running.next() => match outcome {
                    // Nobody waits for it, so it sees the builds under way to their end. One that was given up might leave
                    // a file that only the sweep can find, just when the disk is short of room.
                    Err(error) if self.is_optional => _ = failure.get_or_insert(error),
                    outcome => outcome?,
                },
                else => break,
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// Gives up the outputs that were built from any such segment.
    pub fn forget_built_from(&self, is_stale: impl Fn(&SegmentId) -> bool) {
        self.outputs.lock().retain(|output| !output.inputs.iter().any(&is_stale));
    }

    /// Gives up the outputs of rows that came from a spool.
    pub fn forget_spooled(&self) {
        self.outputs.lock().retain(|output| !output.is_spooled());
    }

    /// The segments that outputs have been built from.
    pub fn inputs(&self) -> HashSet<SegmentId> {
        self.outputs.lock().iter().flat_map(|output| output.inputs.iter().copied()).collect()
    }

    /// Takes segments of one partition and with the same holders, whose files are still there, as if they had just been built.
    pub fn adopt(&self, alike: &[Arc<Stored>], snapshot: &Snapshot) {
        let Some(Stored { info, holders, .. }) = alike.first().map(Arc::as_ref) else { return };
        let holders =
            holders.iter().filter_map(|name| snapshot.workers.get(name)).map(Worker::holder).collect();
        let segments = alike.iter().map(|stored| stored.info.clone()).collect();
        self.outputs.lock().push(BuildOutput::new(info.partition, segments, holders));
    }

    /// The same for any segments that are not in the catalog yet.
    pub fn adopt_placed(&self, segments: &[Placed], snapshot: &Snapshot) {
        let stored = snapshot.stored(segments).into_iter();
        for alike in stored.into_group_map_by(|it| (it.info.partition, it.holders.clone())).into_values() {
            self.adopt(&alike, snapshot);
        }
    }

    /// The segments that have no row which was only copied from another.
    pub fn with_only_changed_rows(&self) -> Vec<SegmentId> {
        let (apart, outputs) = (self.apart.lock(), self.outputs.lock());
        let each =
            outputs.iter().flat_map(|output| output.segments.iter().map(move |info| (output, info.id)));
        each.filter(|(output, id)| output.is_spooled() || apart.contains(id)).map(|(_, id)| id).collect()
    }

    /// How many segments have been built and spread.
    pub fn segments(&self) -> usize {
        self.outputs
            .lock()
            .iter()
            .filter(|output| !output.is_mask())
            .map(|output| output.segments.len())
            .sum()
    }

    pub fn located(&self, snapshot: &Snapshot) -> Vec<Located> {
        self.outputs.lock().iter().flat_map(|output| output.located(snapshot)).collect()
    }

    /// Those that were built from this segment.
    pub fn located_from(&self, input: SegmentId, snapshot: &Snapshot) -> Vec<Located> {
        let outputs = self.outputs.lock();
        outputs.iter().filter(|it| it.inputs.contains(&input)).flat_map(|it| it.located(snapshot)).collect()
    }

    /// `turn` is given up as soon as the segments exist, so that the next build need not wait for their copies.
    async fn build_and_spread(
        &self,
        build: (&impl Request<Reply = Built>, u64),
        partition: Option<PartitionId>,
        turn: &Mutex<Option<Turn>>,
    ) -> Result<BuildOutput> {
        let snapshot = self.fleet.catalog().known();
        let (builder, Built { segments, apart, holder }) =
            self.first_built(build, partition, &snapshot).await?;
        self.apart.lock().extend(apart);
        let ids = segments.iter().map(|info| info.id).collect_vec();
        self.uncommitted.0.lock().extend(&ids);
        self.built.lock().extend(&ids);
        let output = BuildOutput {
            builder: builder.name.clone(),
            ..BuildOutput::new(partition, segments, vec![holder])
        };
        self.note_litter(builder, &output);
        if let Some(_turn) = turn.lock().take() {
            self.spreading.lock().push(output.clone());
        }
        let spreading = async {
            let spread = self.spread(&snapshot, &output).await;
            let output = spread.inspect_err(|_| self.builders.note_stranded(builder))?;
            // A home may have failed to fetch it because the two that have it were lost just then. That must
            // be found out now, while it can still be built again.
            let is_short = output.holders.len() < snapshot.copies as usize;
            if is_short { self.spread(&snapshot, &output).await } else { Ok(output) }
        };
        let spread = spreading.await;
        self.spreading.lock().retain(|it| it.segments.iter().any(|info| !ids.contains(&info.id)));
        spread
    }

    /// The only copy of a partition belongs at its home.
    fn repeats_late_work(&self, snapshot: &Snapshot) -> bool {
        snapshot.copies > 1
    }

    /// Optional work is late whenever a worker has better to do, and is repeated only for a disk that does not answer.
    async fn is_excused(&self, late: &Worker) -> bool {
        self.is_optional && !self.fleet.disk_lags(late).await
    }

    /// Step 3, for a load. Returns the change for step 4.
    pub async fn confirm_load(
        &self,
        snapshot: &Snapshot,
        table_id: Option<u64>,
        load: &Identity,
        refreshes: &[Refresh],
    ) -> Result<Change> {
        let Identity { id, provenance, new_files_only, files_seen, keys_checked_at } = load.clone();
        Ok(Change::Load {
            table: self.table.clone(),
            table_id,
            load_id: Some(id),
            begun: snapshot.version,
            segments: self.confirm(snapshot).await?,
            provenance,
            new_files_only,
            files_seen,
            keys_checked_at,
            refreshes: refreshes.to_vec(),
        })
    }

    /// What a load's client is told, given what [`Self::commit_once`] has returned.
    pub fn loaded(&self, load: &Identity, version: Option<u64>) -> Result<Loaded> {
        if let Some(snapshot) = version {
            let rows = self.placed().iter().map(|placed| placed.info.stored_rows).sum();
            return Ok(Loaded::new(rows, snapshot));
        }
        let earlier =
            Loaded::earlier(self.fleet.catalog(), &self.table.name, &load.id, load.provenance.digest)?;
        let referenced = self.fleet.catalog().referenced();
        let was_ours = self.built.lock().iter().any(|id| referenced.contains(id));
        Ok(Loaded { repeated: !was_ours, ..earlier })
    }

    /// Repeats steps 3 and 4 of a change that has a load id, until it is in. Returns its version, or `None` if the id turns
    /// out to be in already.
    pub async fn commit_once<C: Future<Output = Result<u64>>>(
        &self,
        load_id: &str,
        confirm_and_commit: impl Fn(Arc<Snapshot>) -> C,
    ) -> Result<Option<u64>> {
        let attempt = || async {
            let (snapshot, catalog) = (self.fleet.latest().await?, self.fleet.catalog());
            if catalog.receipt(&self.table.name, load_id).is_some() {
                return Ok(None);
            }
            catalog.referenced().require_not_overtaken(&self.table.name, load_id, self.since)?;
            match confirm_and_commit(snapshot).await {
                Err(error) if error.code == Code::RepeatedLoad => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        self.patiently(attempt).await.map_err(|error| self.unless_in_doubt(error))
    }

    /// Whether a commit has had no reply.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(Ordering::Relaxed)
    }

    /// Whatever stopped the last attempt, an earlier one may have gone in, or may yet.
    pub fn unless_in_doubt(&self, error: Error) -> Error {
        let is_plain = ![Code::OutcomeUnknown, Code::CatalogFull, Code::LoadUndone].contains(&error.code);
        if is_plain && self.is_in_doubt() {
            let message = format!("the catalog may or may not have taken the load; since then, {error}");
            return Error::transient(Code::OutcomeUnknown, message);
        }
        error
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

    /// Step 3.
    pub async fn confirm(&self, snapshot: &Snapshot) -> Result<Vec<Placed>> {
        let outputs = self.outputs.lock().clone();
        let confirming =
            stream::iter(outputs).map(|output| async move { self.spread(snapshot, &output).await });
        let outputs: Vec<BuildOutput> =
            confirming.buffer_unordered(self.outputs_at_once()).try_collect().await?;
        *self.outputs.lock() = outputs;
        Ok(self.placed())
    }

    /// The segments that have been built, and where they were last known to be.
    pub fn placed(&self) -> Vec<Placed> {
        self.outputs.lock().iter().filter(|output| !output.is_mask()).flat_map(BuildOutput::placed).collect()
    }

    /// Builds the live rows of each of a draft's segments into a new one.
    pub async fn build_again(&self, segments: &[Arc<Stored>], snapshot: &Snapshot) -> Result<()> {
        let order = |stored: &Arc<Stored>| {
            let source = Source::Segments(vec![LocatedSegment::of(stored, snapshot)]);
            self.order(stored.info.partition, source, &[])
        };
        self.build_all(segments.iter().map(order).collect()).await
    }

    /// For a transaction, which takes steps 3 and 4 when it commits.
    pub fn hand_over(mut self, digest: u128) -> Added {
        let spared = Spared(self.uncommitted.clone(), std::mem::take(self.built.get_mut()));
        Added { segments: self.placed(), spared, digest }
    }

    pub async fn commit(&self, change: Change) -> Result<u64> {
        self.commit_by(self.fleet.commit(change)).await
    }

    /// Awaits a commit that names all the outputs. They count as offered from the start, since this may be dropped at any moment.
    pub async fn commit_by(&self, commit: impl Future<Output = Result<Arc<Snapshot>>>) -> Result<u64> {
        let named = self.outputs.lock().iter().flat_map(|it| &it.segments).map(|info| info.id).collect_vec();
        let newly_offered = named.into_iter().filter(|id| self.offered.lock().insert(*id)).collect_vec();
        let outcome = commit.await;
        match outcome.as_ref().map_err(|error| error.code) {
            Ok(_) => {}
            Err(Code::OutcomeUnknown | Code::CatalogFull) => self.is_in_doubt.store(true, Ordering::Relaxed),
            Err(_) => newly_offered.iter().for_each(|id| _ = self.offered.lock().remove(id)),
        }
        outcome.map(|snapshot| snapshot.version)
    }

    /// Removes the files that were certainly not committed, where that is soon done. The sweep finds the rest.
    pub async fn clear_away(self) {
        let snapshot = self.fleet.catalog().known();
        let (litter, offered) = (self.litter.lock().clone(), self.offered.lock().clone());
        let removals = litter.into_iter().filter_map(|(name, mut segments)| {
            segments.retain(|id| !offered.contains(id));
            let worker = snapshot.workers.get(&name).filter(|worker| !self.fleet.is_silent(worker))?;
            let remove = Remove { segments: segments.into_iter().collect(), unless_kept_since: None };
            (!remove.segments.is_empty()).then_some(async move { self.fleet.call(worker, &remove).await })
        });
        tokio::select! {
            biased;
            _ = join_all(removals.collect::<Vec<_>>()) => {}
            () = self.fleet.sleep(LEAST_PATIENCE) => {}
        }
    }

    fn note_litter(&self, worker: &Worker, output: &BuildOutput) {
        let ids = output.segments.iter().map(|info| info.id);
        self.litter.lock().entry(worker.name.clone()).or_default().extend(ids);
    }

    /// A compaction does not go on asking for a segment that nobody can send. Those who must have it would wait behind that.
    fn gives_up_at(&self, error: &Error) -> bool {
        [Code::NoRoom, Code::SpoolLost].contains(&error.code)
            || self.is_optional && error.code == Code::NoCopy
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
                Err(error) if is_late && error.code == Code::TooFewCopies => return Err(error),
                Err(error) if self.gives_up_at(&error) => return Err(error),
                Err(error) if error.is_transient() && !FULL.contains(&error.code) => {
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

impl BuildOutput {
    fn new(partition: Option<PartitionId>, segments: Vec<SegmentInfo>, holders: Vec<Holder>) -> Self {
        let (inputs, builder, masked, unfetched) = Default::default();
        Self { partition, segments, holders, inputs, builder, masked, unfetched }
    }

    fn is_on(&self, worker: &str) -> bool {
        self.holders.iter().any(|holder| holder.worker == worker)
    }

    fn is_mask(&self) -> bool {
        !self.masked.is_empty()
    }

    /// So is one that was adopted.
    fn is_spooled(&self) -> bool {
        !self.is_mask() && self.inputs.is_empty()
    }

    fn placed(&self) -> impl Iterator<Item = Placed> {
        self.segments.iter().map(|info| Placed { info: info.clone(), copies: self.holders.clone() })
    }

    fn located(&self, snapshot: &Snapshot) -> Vec<Located> {
        let holders = self.holders.iter().map(|holder| &holder.worker);
        self.segments.iter().map(|info| Located::on(info.id, holders.clone(), snapshot)).collect()
    }
}
