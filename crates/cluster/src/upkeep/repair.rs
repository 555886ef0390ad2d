//! Copying segments to where they belong.
//!
//! A lost disk, a corrupt file, a host that stays away, a new worker and a retiring one are all the same
//! problem: a segment's copies are not on its *targets*, the first of its partition's homes that can have it.
//! The cure is always to have every target keep it, and only then to drop the other holders from the catalog.
//! Their files go later, in a sweep.
//!
//! Each pass sends a worker a second's worth of bytes, starting with the segments that have fewest copies. Moving a segment
//! that has all its copies is *rebalancing*, which is optional: it waits while a target's disk is down to its reserve.
//!
//! A pass commits in short *steps*, since the catalog refuses whatever began before the last sweep. A worker that takes none
//! of its copies, for whatever reason, is no target for a while.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Change, HolderChange, Projection, Snapshot, Stored, Table, Worker};
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::room::Claims;
use super::survey::{Sighting, Survey};
use super::{Steward, UpkeepStatus};
use crate::Located;
use crate::copies::{Fleet, Keep, home_partition};

pub(super) const MENDS_AT_ONCE: usize = 32;
/// So that a pass over very small segments still ends soon.
pub(super) const LEAST_CHARGE_BYTES: u64 = 512 << 10;

/// For so long a step takes up more segments.
const STEP: Duration = Duration::from_millis(500);
/// And a pass more steps. Copies that need only be checked cost no bytes, and something more urgent may have come up.
const PASS: Duration = Duration::from_secs(5);
const COMMIT_ATTEMPTS: usize = 3;

pub(crate) struct Repairs {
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
}

impl Repairs {
    pub fn is_idle(&self) -> bool {
        self.mends.is_empty()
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
}

impl<'a> View<'a> {
    pub fn new(snapshot: &'a Snapshot, survey: &'a Survey, now: Instant, away_after: Duration) -> Self {
        Self { snapshot, survey, now, away_after, wanted: snapshot.homes_among(0, |_| true).len() }
    }

    /// Whether the segment has all its copies, on workers that answer. Two on one host count as one.
    pub fn is_sound(&self, stored: &Stored) -> bool {
        let workers = self.standing(stored).filter_map(|name| self.snapshot.workers.get(name));
        let hosts = workers.map(|worker| &worker.host).sorted_unstable().dedup();
        hosts.count() >= self.wanted.max(1)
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

    fn standing(&self, stored: &'a Stored) -> impl Iterator<Item = &'a String> {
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
        let homes = self.snapshot.homes_among(partition, can_have).into_iter();
        let answering = homes.filter(|home| sighting(home).is_some_and(|seen| !seen.is_silent()));
        let targets: Vec<_> = answering.map(|home| home.name.clone()).collect();
        let is_surplus = |holder: &&String| targets.len() >= self.wanted && !targets.contains(holder);
        let surplus = stored.holders.iter().filter(is_surplus).cloned().collect();
        Mend { stored: stored.clone(), sources, targets, surplus, is_optional: is_sound }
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
                status.short_segments += u64::from(!is_sound);
                status.unreachable_segments += u64::from(mend.sources.is_empty());
                let is_unlisted = mend.targets.iter().any(|target| !stored.holders.contains(target));
                if !mend.sources.is_empty() && (mend.bytes() > 0 || is_unlisted || !mend.surplus.is_empty()) {
                    mends.push(mend);
                }
            }
        }
        mends.sort_by_key(|mend| mend.sources.len());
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
        let mut mends = View::new(&snapshot, &survey, now, self.options.away_after).mends(&mut status);
        status.bytes_to_copy = mends.iter().map(Mend::bytes).sum();
        if status.bytes_to_copy > 0 {
            status.bytes_copied =
                before.bytes_copied + before.bytes_to_copy.saturating_sub(status.bytes_to_copy);
        }

        let mut sent: HashMap<String, u64> = HashMap::new();
        let mut claims = Claims::default();
        mends.retain(|mend| {
            let has_time =
                |name: &String| sent.get(name).is_none_or(|&sent| sent < self.options.bytes_per_second);
            let writes = mend.receivers().map(|name| (&snapshot.workers[name], mend.stored.info.bytes));
            let fits = mend.receivers().all(has_time)
                && (!mend.is_optional || claims.add(&survey, &writes.collect::<Vec<_>>()));
            for name in mend.receivers().filter(|_| fits) {
                *sent.entry(name.clone()).or_default() += mend.stored.info.bytes.max(LEAST_CHARGE_BYTES);
            }
            fits
        });
        claims.settle(&mut survey, &snapshot, now);
        Repairs { status, snapshot, mends }
    }

    pub async fn repair(&self, Repairs { status, snapshot, mends }: Repairs) -> Result<()> {
        if !mends.is_empty() {
            tracing::info!(segments = mends.len(), status.bytes_to_copy, "repairing");
        }
        let (began, mut done) = (self.fleet.now(), 0);
        while done < mends.len() && (done == 0 || self.fleet.now() - began < PASS) {
            done += self.step(&mends[done..], &snapshot).await?;
        }
        // A segment larger than a second's worth was sent whole, so the next pass waits for the excess.
        let mut sent: BTreeMap<_, u64> = BTreeMap::new();
        for mend in &mends[..done] {
            mend.receivers().for_each(|name| *sent.entry(name).or_default() += mend.stored.info.bytes);
        }
        let seconds = sent.into_values().max().unwrap_or(0) / self.options.bytes_per_second;
        if seconds > 1 {
            self.fleet.sleep(Duration::from_secs(seconds - 1)).await;
        }
        Ok(())
    }

    /// Does and commits the first few of these, and returns how many.
    async fn step(&self, mends: &[Mend], snapshot: &Snapshot) -> Result<usize> {
        let (began, mut begun) = (self.fleet.now(), self.fleet.catalog().known().version);
        let in_time = (0..mends.len()).take_while(|&at| at == 0 || self.fleet.now() - began < STEP);
        let mending = stream::iter(in_time).map(|at| self.mend(&mends[at], snapshot, true));
        let mut outcomes: Vec<_> = mending.buffer_unordered(MENDS_AT_ONCE).collect().await;
        let (done, mut attempts) = (outcomes.len(), 1..COMMIT_ATTEMPTS);
        loop {
            let changes: Vec<_> = outcomes.into_iter().flatten().collect();
            if changes.is_empty() {
                return Ok(done);
            }
            match self.fleet.commit(Change::Holders { begun, changes }).await {
                Err(error) if error.code == "swept" && attempts.next().is_some() => {}
                outcome => return outcome.map(|_| done),
            }
            // The copies have been made and checked. Only the promises to keep them are too old.
            begun = self.fleet.latest().await?.version;
            let mending = stream::iter(0..done).map(|at| self.mend(&mends[at], snapshot, false));
            outcomes = mending.buffer_unordered(MENDS_AT_ONCE).collect().await;
        }
    }

    /// The targets that already have the segment are asked too, and check it. Their promise is what makes it safe to drop
    /// a holder, whatever another leader has dropped meanwhile.
    async fn mend(&self, mend: &Mend, snapshot: &Snapshot, distrust: bool) -> Option<HolderChange> {
        let segment = mend.stored.info.id;
        let segments = vec![Located::on(segment, &mend.sources, snapshot)];
        let keep = Keep { segments, distrust, is_optional: mend.is_optional };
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
    fn two_copies_on_one_host_are_not_enough() {
        let worker = |(name, host): (&str, &str)| {
            let (address, disk) = Default::default();
            (
                name.into(),
                Worker { name: name.into(), host: host.into(), address, disk, joined: 0, retiring: false },
            )
        };
        let workers = [("a", "east"), ("b", "east"), ("c", "west")].map(worker);
        let snapshot = Snapshot { workers: Arc::new(workers.into()), ..Snapshot::default() };
        let sightings = snapshot.workers.keys().map(|name| (name.clone(), Sighting::default()));
        let survey = Survey { workers: sightings.collect(), ..Survey::default() };
        let view = View { wanted: 2, ..View::new(&snapshot, &survey, Instant::now(), Duration::MAX) };
        let on = |holders: [&str; 2]| {
            let columns = Default::default();
            let info = SegmentInfo { id: SegmentId::random(), partition: None, rows: 1, bytes: 1, columns };
            Stored { info, holders: holders.map(String::from).into() }
        };
        assert!(view.is_sound(&on(["a", "c"])));
        assert!(!view.is_sound(&on(["a", "b"])));
    }
}
