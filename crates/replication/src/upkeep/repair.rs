//! Copying segments to where they belong.
//!
//! A lost disk, a corrupt file, a host that stays away, a new worker and a retiring one are all the same
//! problem: a segment's copies are not on its *targets*, the first of its partition's homes that can have it.
//! The cure is always to have every target keep it, and only then to drop the other holders from the catalog.
//! Their files go later, in a sweep.
//!
//! Each pass sends every receiver a second's worth of bytes, all at once, so repair speeds up with the cluster. The most
//! endangered segments come first: those on the fewest hosts, and then those in the fewest zones. Moving a segment that has
//! all its copies, and not in one zone only, is *rebalancing*. That waits while a target's disk is down to its reserve.
//!
//! A pass commits in short *steps*, since the catalog refuses whatever began before the last sweep. A worker that takes none
//! of its copies, for whatever reason, is no target for a while.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{
    Change, HolderChange, Located, Projection, Snapshot, Stored, Table, Worker, count_zones,
};
use ballpark_error::{Code, Result};
use ballpark_storage::SegmentId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::room::Claims;
use super::survey::{Sighting, Survey};
use super::{Steward, UpkeepStatus};
use crate::copies::{Fleet, Keep, Verify, home_partition};

/// Shared among the receivers, but each has at least [`MENDS_FOR_EACH_RECEIVER`].
const MENDS_AT_ONCE: usize = 32;
const MENDS_FOR_EACH_RECEIVER: usize = 4;
/// A pass ends in one entry of the catalog, which should stay near a megabyte.
const MENDS_IN_A_PASS: u64 = 8192;
/// A worker may send so many times what it may be sent, since a last copy goes to two others.
const SENT_FOR_EACH_RECEIVED: u64 = 2;
/// So that a pass over very small segments still ends soon.
pub(super) const LEAST_CHARGE_BYTES: u64 = 512 << 10;

/// For so long a step takes up more segments.
const STEP: Duration = Duration::from_millis(500);
/// And a pass more steps. Copies that need only be checked cost no bytes, and something more urgent may have come up.
const PASS: Duration = Duration::from_secs(5);
const COMMIT_ATTEMPTS: usize = 3;

pub struct Repairs {
    pub status: UpkeepStatus,
    snapshot: Arc<Snapshot>,
    mends: Vec<Mend>,
}

/// What to do about one segment.
struct Mend {
    stored: Arc<Stored>,
    /// The answering workers that have it, whether the catalog knows or not.
    sources: Vec<String>,
    /// The targets that answer.
    targets: Vec<String>,
    /// The holders to drop if every one of `targets` keeps it.
    surplus: Vec<String>,
    is_optional: bool,
    /// On how many hosts, and in how many zones, the sources are.
    safety: (usize, usize),
}

/// The bytes that one pass has each worker fetch and send.
struct Traffic {
    bytes_per_second: u64,
    least_charge: u64,
    received: HashMap<String, u64>,
    sent: HashMap<String, u64>,
}

impl Traffic {
    fn new(bytes_per_second: u64, workers: usize) -> Self {
        let least_charge =
            LEAST_CHARGE_BYTES.max(bytes_per_second.saturating_mul(workers as u64) / MENDS_IN_A_PASS);
        Self { bytes_per_second, least_charge, received: HashMap::new(), sent: HashMap::new() }
    }

    fn has_time_for(&self, mend: &Mend) -> bool {
        let rate = self.bytes_per_second;
        let can_receive = |name| self.received.get(name).is_none_or(|&bytes| bytes < rate);
        let can_send = |name| self.sent.get(name).is_none_or(|&bytes| bytes / SENT_FOR_EACH_RECEIVED < rate);
        mend.bytes() == 0 || mend.receivers().all(can_receive) && mend.sources.iter().all(can_send)
    }

    fn add(&mut self, mend: &Mend) {
        for name in mend.receivers() {
            *self.received.entry(name.clone()).or_default() += mend.stored.info.bytes.max(self.least_charge);
        }
        // A receiver picks its source at random.
        for name in &mend.sources {
            *self.sent.entry(name.clone()).or_default() += mend.bytes() / mend.sources.len() as u64;
        }
    }
}

/// Does each receiver's work in the order given, a few at a time, and that of all receivers side by side.
pub async fn by_receiver<W: Future>(work: Vec<(impl Ord, W)>) -> Vec<W::Output> {
    let mut queues = BTreeMap::<_, Vec<_>>::new();
    for (receiver, work) in work {
        queues.entry(receiver).or_default().push(work);
    }
    let at_once = (MENDS_AT_ONCE / queues.len().max(1)).max(MENDS_FOR_EACH_RECEIVER);
    let mut running = Vec::new();
    for queue in queues.into_values() {
        running.push(stream::iter(queue).buffer_unordered(at_once).collect::<Vec<_>>());
    }
    join_all(running).await.into_iter().flatten().collect()
}

impl Repairs {
    /// Whether a file on so few hosts and zones is in more danger than all that this pass would copy.
    pub(super) fn can_wait_for(&self, safety: (usize, usize), is_short: bool) -> bool {
        self.mends.iter().all(|mend| is_short && (mend.is_optional || safety < mend.safety))
    }
}

impl Mend {
    fn receivers(&self) -> impl Iterator<Item = &String> {
        self.targets.iter().filter(|target| !self.sources.contains(target))
    }

    fn bytes(&self) -> u64 {
        self.stored.info.bytes * self.receivers().count() as u64
    }
}

/// The catalog and the survey, read together.
pub(super) struct View<'a> {
    snapshot: &'a Snapshot,
    survey: &'a Survey,
    now: Instant,
    away_after: Duration,
    /// How many copies each segment should have: fewer than `copies` in a cluster of few hosts.
    wanted: usize,
    /// No holder is dropped if a segment would then be in fewer zones, as it might be while one is full.
    zones_needed: usize,
    /// While a zone is away, finding a segment's homes takes a walk over all the workers, so they are remembered.
    homes: RefCell<HashMap<PartitionAndSources, Vec<&'a Worker>>>,
}

type PartitionAndSources = (u32, Vec<String>);

impl<'a> View<'a> {
    pub fn new(snapshot: &'a Snapshot, survey: &'a Survey, now: Instant, away_after: Duration) -> Self {
        let wanted = snapshot.homes_among(0, |_| true).len();
        let is_away = |name| survey.workers.get(name).is_some_and(|seen| seen.is_away(now, away_after));
        let staying = snapshot.workers.values().filter(|worker| !worker.retiring && !is_away(&worker.name));
        let zones_needed = count_zones(staying).min(wanted).min(2);
        Self { snapshot, survey, now, away_after, wanted, zones_needed, homes: RefCell::default() }
    }

    /// Whether the segment has all its copies, on workers that answer. Two on one host count as one.
    pub fn is_sound(&self, stored: &Stored) -> bool {
        let workers = self.standing(stored).filter_map(|name| self.snapshot.workers.get(name));
        let hosts = workers.map(|worker| &worker.host).sorted_unstable().dedup();
        hosts.count() >= self.wanted.max(1)
    }

    /// Whether those are also in as many zones as they should be.
    pub fn needs_no_spare(&self, stored: &Stored) -> bool {
        self.is_sound(stored) && self.are_enough(&self.standing(stored).collect_vec())
    }

    pub fn is_reachable(&self, stored: &Stored) -> bool {
        self.standing(stored).next().is_some()
    }

    /// Those that fail a test, of some segments with the same holders. While no holder lacks a file, one speaks for all.
    fn unless_all<'s>(
        &self,
        alike: &'s [Arc<Stored>],
        test: impl Fn(&Stored) -> bool,
    ) -> impl Iterator<Item = &'s Arc<Stored>> {
        let lacks_none = |name| self.survey.workers.get(name).is_some_and(|seen| seen.missing.is_empty());
        let do_all_pass = alike[0].holders.iter().all(lacks_none) && test(&alike[0]);
        alike[if do_all_pass { alike.len() } else { 0 }..].iter().filter(move |stored| !test(stored))
    }

    fn standing<'s>(&self, stored: &'s Stored) -> impl Iterator<Item = &'s String> {
        let has = |seen: &Sighting| !seen.is_silent() && !seen.missing.contains(&stored.info.id);
        stored.holders.iter().filter(move |name| self.survey.workers.get(*name).is_some_and(has))
    }

    /// `spares` are the workers that have a copy of which the catalog did not know.
    fn mend(&self, stored: &'a Arc<Stored>, partition: u32, spares: &[&'a String], is_sound: bool) -> Mend {
        let spares = spares.iter().copied().filter(|name| !stored.holders.contains(name));
        let sources: Vec<_> = self.standing(stored).chain(spares).cloned().collect();
        let sighting = |worker: &Worker| self.survey.workers.get(&worker.name);
        let can_have = |worker: &Worker| {
            sighting(worker).is_some_and(|seen| {
                let has_it = sources.contains(&worker.name) && !seen.intake.is_failing(self.now);
                (has_it || seen.intake.is_open(self.now)) && !seen.is_away(self.now, self.away_after)
            })
        };
        let mut known = self.homes.borrow_mut();
        let homes = known.entry((partition, sources.clone()));
        let homes = homes.or_insert_with(|| self.snapshot.homes_among(partition, can_have)).iter();
        let answering = homes.filter(|home| sighting(home).is_some_and(|seen| !seen.is_silent()));
        let targets: Vec<_> = answering.map(|home| home.name.clone()).collect();
        let (safety, zones) = (self.spread_of(&sources), self.spread_of(&targets).1);
        let are_enough = self.are_enough(&targets);
        let surplus =
            stored.holders.iter().filter(|it| are_enough && !targets.contains(it)).cloned().collect();
        let is_optional = is_sound && safety.1 >= zones.min(2);
        Mend { stored: stored.clone(), sources, targets, surplus, is_optional, safety }
    }

    /// Whether these workers are on as many hosts, and in as many zones, as a file should be.
    pub fn are_enough(&self, names: &[impl AsRef<str>]) -> bool {
        let (hosts, zones) = self.spread_of(names);
        hosts >= self.wanted && zones >= self.zones_needed
    }

    /// The hosts and the zones of these workers.
    pub fn spread_of(&self, names: &[impl AsRef<str>]) -> (usize, usize) {
        let workers = || names.iter().filter_map(|name| self.snapshot.workers.get(name.as_ref()));
        (workers().unique_by(|worker| &worker.host).count(), count_zones(workers()))
    }

    /// Everything that can be done now, most urgent first.
    fn mends(&self, status: &mut UpkeepStatus) -> Vec<Mend> {
        let partitions = self.snapshot.partitions;
        let homes: Vec<_> = (0..partitions).map(|p| self.snapshot.homes_among(p, |_| true)).collect();
        let (spares, mut mends) = (self.survey.spares(), Vec::new());
        for table in self.snapshot.stored_tables() {
            let partition = |stored: &Stored| home_partition(&table.name, stored.info.partition, partitions);
            let is_in_place = |stored: &Stored| {
                let is_home =
                    |name: &String| homes[partition(stored) as usize].iter().any(|home| home.name == *name);
                self.is_sound(stored) && stored.holders.iter().all(is_home)
            };
            let doubtful = table.segments.by_holders().flat_map(|alike| self.unless_all(alike, is_in_place));
            for stored in doubtful {
                let (partition, is_sound) = (partition(stored), self.is_sound(stored));
                let spares = spares.get(&stored.info.id).map_or(&[][..], Vec::as_slice);
                let mend = self.mend(stored, partition, spares, is_sound);
                status.short_segments += u64::from(!mend.is_optional);
                status.unreachable_segments += u64::from(mend.sources.is_empty());
                let lacks_it = |name| {
                    self.survey.workers.get(name).is_some_and(|it| it.missing.contains(&stored.info.id))
                };
                if !is_sound
                    && self.snapshot.tables.contains_key(&table.name)
                    && stored.holders.iter().any(lacks_it)
                {
                    let (short, unreachable) = status.missing.entry(table.id).or_default();
                    (*short, *unreachable) =
                        (*short + 1, *unreachable + usize::from(mend.sources.is_empty()));
                }
                let is_unlisted = mend.targets.iter().any(|target| !stored.holders.contains(target));
                if !mend.sources.is_empty() && (mend.bytes() > 0 || is_unlisted || !mend.surplus.is_empty()) {
                    mends.push(mend);
                }
            }
        }
        mends.sort_by_key(|mend| mend.safety);
        mends
    }
}

impl<F: Fleet> Steward<'_, F> {
    /// Whether some of a projection's rows are out of reach while all of its sources' are at hand. Queries should then
    /// carry on without it.
    pub fn is_lost(&self, projection: &Projection, snapshot: &Snapshot) -> bool {
        let survey = self.survey.lock();
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let is_whole = |table: &Table| {
            table
                .segments
                .by_holders()
                .all(|alike| view.unless_all(alike, |it| view.is_reachable(it)).next().is_none())
        };
        let has_seen_all = snapshot.workers.keys().all(|name| survey.workers.contains_key(name));
        has_seen_all
            && !is_whole(&projection.stored)
            && projection.definition.sources().all(|name| is_whole(&snapshot.tables[name]))
    }

    /// Plans one pass. `before` is the status that the last one gave.
    pub fn plan_repairs(&self, before: &UpkeepStatus) -> Repairs {
        let (snapshot, now) = (self.fleet.catalog().known(), self.fleet.now());
        let mut survey = self.survey.lock();
        survey.workers.values_mut().for_each(|seen| seen.intake.end_pass(now));
        let away = survey.workers.iter().filter(|(_, seen)| seen.is_away(now, self.options.away_after));
        let mut status =
            UpkeepStatus { away: away.map(|(name, _)| name.clone()).collect(), ..Default::default() };
        status.surveyed = survey.covers(&snapshot);
        let mut mends = View::new(&snapshot, &survey, now, self.options.away_after).mends(&mut status);
        status.bytes_to_copy = mends.iter().map(Mend::bytes).sum();
        if status.bytes_to_copy > 0 {
            status.bytes_copied =
                before.bytes_copied + before.bytes_to_copy.saturating_sub(status.bytes_to_copy);
        }

        let mut traffic = Traffic::new(self.options.bytes_per_second, snapshot.workers.len());
        let mut claims = Claims::default();
        mends.retain(|mend| {
            let writes = mend.receivers().map(|name| (&snapshot.workers[name], mend.stored.info.bytes));
            let fits = traffic.has_time_for(mend)
                && (!mend.is_optional || claims.add(&survey, &writes.collect::<Vec<_>>()));
            if fits {
                traffic.add(mend);
            }
            fits
        });
        claims.settle(&mut survey, &snapshot, now);
        Repairs { status, snapshot, mends }
    }

    pub async fn repair(&self, Repairs { status, snapshot, mends }: Repairs) -> Result<()> {
        if !mends.is_empty() {
            let receivers = mends.iter().flat_map(Mend::receivers).unique().count();
            tracing::info!(segments = mends.len(), receivers, status.bytes_to_copy, "repairing");
        }
        let (began, mut left, mut done) = (self.fleet.now(), Vec::from_iter(&mends), Vec::new());
        while !left.is_empty() && (done.is_empty() || self.fleet.now() - began < PASS) {
            done.extend(self.step(&mut left, &snapshot).await?);
        }
        // A segment larger than a second's worth was sent whole, so the next pass waits for the excess.
        let mut sent: BTreeMap<_, u64> = BTreeMap::new();
        for mend in done {
            mend.receivers().for_each(|name| *sent.entry(name).or_default() += mend.stored.info.bytes);
        }
        let seconds = sent.into_values().max().unwrap_or(0) / self.options.bytes_per_second;
        if seconds > 1 {
            self.fleet.sleep(Duration::from_secs(seconds - 1)).await;
        }
        Ok(())
    }

    /// Does and commits the first few of each receiver's, and takes those out of the list.
    async fn step<'m>(&self, left: &mut Vec<&'m Mend>, snapshot: &Snapshot) -> Result<Vec<&'m Mend>> {
        let (began, mut begun) = (self.fleet.now(), self.fleet.catalog().known().version);
        let first = left[0].stored.info.id;
        let in_time = |mend: &'m Mend| async move {
            if mend.stored.info.id != first && self.fleet.now() - began >= STEP {
                return None;
            }
            Some((mend, self.mend(mend, snapshot, true).await))
        };
        let mending = left.iter().map(|&mend| (mend.receivers().next(), in_time(mend))).collect();
        let (done, mut outcomes): (Vec<_>, Vec<_>) = by_receiver(mending).await.into_iter().flatten().unzip();
        let segments: HashSet<_> = done.iter().map(|mend| mend.stored.info.id).collect();
        left.retain(|mend| !segments.contains(&mend.stored.info.id));
        let mut attempts = 1..COMMIT_ATTEMPTS;
        loop {
            let changes: Vec<_> = outcomes.into_iter().flatten().collect();
            if changes.is_empty() {
                return Ok(done);
            }
            match self.fleet.commit(Change::Holders { begun, changes }).await {
                Err(error) if error.code == Code::Swept && attempts.next().is_some() => {}
                outcome => return outcome.map(|_| done),
            }
            // The copies have been made and checked. Only the promises to keep them are too old.
            begun = self.fleet.latest().await?.version;
            let again = done.iter().map(|&mend| (mend.receivers().next(), self.mend(mend, snapshot, false)));
            outcomes = by_receiver(again.collect()).await;
        }
    }

    /// The targets that already have the segment are asked too, and check it. Their promise is what makes it safe to drop
    /// a holder, whatever another leader has dropped meanwhile.
    async fn mend(&self, mend: &Mend, snapshot: &Snapshot, distrust: bool) -> Option<HolderChange> {
        let segment = mend.stored.info.id;
        let segments = vec![Located::on(segment, &mend.sources, snapshot)];
        let verify = if distrust { Verify::All } else { Verify::Nothing };
        let keep = Keep { segments, verify, is_optional: mend.is_optional };
        let asked = mend.targets.iter().map(|name| self.ask_to_keep(&snapshot.workers[name], segment, &keep));
        let kept = join_all(asked).await;
        let lost = if kept.contains(&false) { Vec::new() } else { mend.surplus.clone() };
        let keepers = mend.targets.iter().zip(kept).filter(|(_, kept)| *kept);
        let gained: Vec<_> = keepers.map(|(name, _)| snapshot.workers[name].holder()).collect();
        for new in gained.iter().filter(|it| !mend.sources.contains(&it.worker)) {
            self.survey.lock().workers.entry(new.worker.clone()).or_default().intake.note_new_copy();
        }
        let is_news = !lost.is_empty() || gained.iter().any(|new| !mend.stored.holders.contains(&new.worker));
        is_news.then_some(HolderChange { segment, gained, lost })
    }

    pub(super) async fn ask_to_keep(&self, worker: &Worker, segment: SegmentId, keep: &Keep) -> bool {
        let reply = self.fleet.call(worker, keep).await;
        let mut survey = self.survey.lock();
        let sighting = survey.workers.entry(worker.name.clone()).or_default();
        match reply {
            Ok(holder) => {
                sighting.missing.remove(&segment);
                holder == worker.holder()
            }
            Err(error) => {
                tracing::warn!(worker = worker.name, %segment, %error, "could not make a copy");
                sighting.intake.note_failure(&error, self.fleet.now());
                false
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ballpark_storage::SegmentInfo;

    use super::*;

    #[test]
    fn every_receiver_is_at_work_at_once_on_its_most_urgent_segments() {
        let begun = RefCell::new(Vec::new());
        let copy = async |receiver: usize, urgency: usize| {
            begun.borrow_mut().push((receiver, urgency));
            std::future::pending::<()>().await
        };
        let work = itertools::iproduct!(0..200, 0..10).map(|(to, urgency)| (to, copy(to, urgency)));
        let mut all = std::pin::pin!(by_receiver(work.collect()));
        // One poll reaches only a few receivers before it yields.
        assert!((0..1000).all(|_| futures::FutureExt::now_or_never(&mut all).is_none()));
        let begun = begun.take().into_iter().sorted();
        itertools::assert_equal(begun, itertools::iproduct!(0..200, 0..MENDS_FOR_EACH_RECEIVER));
    }

    #[test]
    fn two_copies_on_one_host_are_not_enough() {
        let worker = |(name, host): (&str, &str)| {
            let (address, disk) = Default::default();
            (
                name.into(),
                Worker {
                    name: name.into(),
                    host: host.into(),
                    zone: None,
                    address,
                    disk,
                    joined: 0,
                    retiring: false,
                },
            )
        };
        let workers = [("a", "east"), ("b", "east"), ("c", "west")].map(worker);
        let snapshot = Snapshot { workers: Arc::new(workers.into()), ..Snapshot::default() };
        let sightings = snapshot.workers.keys().map(|name| (name.clone(), Sighting::default()));
        let survey = Survey { workers: sightings.collect(), ..Survey::default() };
        let view = View { wanted: 2, ..View::new(&snapshot, &survey, Instant::now(), Duration::MAX) };
        let on = |holders: [&str; 2]| {
            let columns = Default::default();
            let info =
                SegmentInfo { id: SegmentId::random(), partition: None, stored_rows: 1, bytes: 1, columns };
            Stored::new(info, holders.map(String::from).into())
        };
        assert!(view.is_sound(&on(["a", "c"])));
        assert!(!view.is_sound(&on(["a", "b"])));
    }
}
