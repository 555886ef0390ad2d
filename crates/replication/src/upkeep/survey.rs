//! What the workers really have, as against what the catalog says.
//!
//! The two differ after a disk is rolled back, a corrupt copy is quarantined, a load is broken off or a segment
//! is replaced. Only the differences are remembered. A worker that has just started is asked at once, and the
//! rest in turn, at a rate that does not grow with the cluster.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use ballpark_catalog::{KeptFile, Snapshot, Worker};
use ballpark_error::{Code, Error};
use ballpark_storage::SegmentId;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::Steward;
use crate::copies::{Fleet, Inventory, Stamp, TakeInventory};

const LEAST_PERIOD: Duration = Duration::from_secs(5);
const PERIOD_FOR_EACH_WORKER: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);
const INVENTORIES_AT_ONCE: usize = 32;
/// How long a worker that takes no copy is offered no more: at first, and once it has failed again and again, or is full.
const PASSED_OVER_FOR: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

#[derive(Default)]
pub struct Survey {
    pub workers: BTreeMap<String, Sighting>,
    pub warned_of_room: Option<Instant>,
}

impl Survey {
    /// Who has a usable copy that the catalog does not know of, by segment.
    pub fn spares(&self) -> HashMap<SegmentId, Vec<&String>> {
        let mut spares: HashMap<_, Vec<_>> = HashMap::new();
        for (name, seen) in self.workers.iter().filter(|(_, seen)| !seen.is_silent()) {
            for id in seen.unlisted.keys().filter(|id| !seen.quarantined.contains(id)) {
                spares.entry(*id).or_default().push(name);
            }
        }
        spares
    }

    /// The last version by which no worker had started that answers, and has yet to be asked for its files.
    pub fn covers(&self, snapshot: &Snapshot) -> u64 {
        let is_news = |it: &&Worker| {
            self.workers.get(&it.name).is_none_or(|seen| !seen.is_silent() && seen.version < it.joined)
        };
        snapshot.workers.values().filter(is_news).map(|it| it.joined - 1).min().unwrap_or(snapshot.version)
    }

    /// The answering workers that have a file which no table lists. `spares` are those of [`Self::spares`].
    pub fn holders_of<'a>(
        &self,
        file: &KeptFile<'a>,
        spares: &HashMap<SegmentId, Vec<&'a String>>,
    ) -> Vec<&'a String> {
        let mut holders = spares.get(&file.stored.info.id).cloned().unwrap_or_default();
        for name in &file.stored.holders {
            let seen = self.workers.get(name).filter(|seen| !seen.is_silent());
            if !holders.contains(&name) && seen.is_some_and(|seen| seen.had_while_listed(file)) {
                holders.push(name);
            }
        }
        holders
    }
}

#[derive(Default)]
pub struct Sighting {
    /// When the last inventory came, and from which of the worker's starts.
    answered: Option<(Instant, u64)>,
    silent_since: Option<Instant>,
    pub intake: Intake,
    /// The bytes that optional work may still put on its disk.
    pub room: Option<u64>,
    pub taken: Option<Stamp>,
    /// Of the snapshot that the last inventory was compared with.
    pub version: u64,
    /// By that snapshot.
    pub was_retiring: bool,
    /// The copies that the catalog listed at the last inventory, in order.
    pub listed: Vec<SegmentId>,
    /// The catalog lists these copies, and the worker does not have them.
    pub missing: BTreeSet<SegmentId>,
    /// The reverse, sound or not, with when each was first seen.
    pub unlisted: BTreeMap<SegmentId, Instant>,
    quarantined: BTreeSet<SegmentId>,
    pub unreadable: Vec<SegmentId>,
    /// What its cache held, until a sweep has looked at that.
    pub cached: Vec<SegmentId>,
    pub looked_up: Vec<String>,
    pub widened: Vec<String>,
}

/// How a worker has fared with the copies that it was asked to keep.
#[derive(Default)]
pub struct Intake {
    /// In the present pass. A failure beside a success is more likely the segment's than the worker's.
    has_failed: bool,
    has_taken: bool,
    found_full: Option<Instant>,
    /// Since when it is passed over for failing, and for how long.
    pause: Option<(Instant, Duration)>,
}

impl Intake {
    pub fn note_new_copy(&mut self) {
        self.has_taken = true;
    }

    pub fn note_failure(&mut self, error: &Error, now: Instant) {
        match error.code {
            // Optional work waits for room, and goes nowhere else.
            Code::NoRoom => {}
            Code::DiskFull => self.found_full = Some(now),
            _ => self.has_failed = true,
        }
    }

    pub fn end_pass(&mut self, now: Instant) {
        let (least, most) = PASSED_OVER_FOR;
        if self.has_taken {
            self.pause = None;
        } else if self.has_failed {
            self.pause = Some((now, self.pause.map_or(least, |(_, last)| most.min(2 * last))));
        }
        (self.has_taken, self.has_failed) = (false, false);
    }

    pub fn is_failing(&self, now: Instant) -> bool {
        self.pause.is_some_and(|(since, length)| now - since < length)
    }

    pub fn is_open(&self, now: Instant) -> bool {
        !self.is_failing(now) && self.found_full.is_none_or(|found| now - found >= PASSED_OVER_FOR.1)
    }
}

impl Sighting {
    pub fn is_silent(&self) -> bool {
        self.silent_since.is_some()
    }

    pub fn is_away(&self, now: Instant, away_after: Duration) -> bool {
        self.silent_since.is_some_and(|since| now - since >= away_after)
    }

    /// For one of the file's last known holders, whose inventory may be from before the file left its table.
    fn had_while_listed(&self, file: &KeptFile) -> bool {
        let id = &file.stored.info.id;
        (self.version <= file.last_listed || self.listed.binary_search(id).is_ok())
            && !self.missing.contains(id)
    }

    /// By all that was last known of the worker of this name, though it may be silent by now.
    pub fn may_have(&self, name: &String, file: &KeptFile) -> bool {
        let id = &file.stored.info.id;
        self.taken.is_none()
            || self.unlisted.contains_key(id) && !self.quarantined.contains(id)
            || file.stored.holders.contains(name) && self.had_while_listed(file)
    }

    /// It has just been given a copy that the catalog does not list.
    pub fn note_spare(&mut self, id: SegmentId, now: Instant) {
        self.intake.note_new_copy();
        self.quarantined.remove(&id);
        self.unlisted.insert(id, now);
    }

    fn is_due(&self, worker: &Worker, now: Instant, period: Duration) -> bool {
        self.is_silent()
            || self.was_retiring != worker.retiring
            || self.answered.is_none_or(|(at, joined)| joined != worker.joined || now - at >= period)
    }

    /// `listed` is from a snapshot read before the inventory, so a copy that it lists had been written.
    fn compare(&mut self, inventory: Inventory, listed: &[SegmentId], seen: Instant) {
        let mut found: BTreeSet<_> = inventory.segments.into_iter().collect();
        self.missing = listed.iter().copied().filter(|id| !found.remove(id)).collect();
        self.quarantined = inventory.quarantined.into_iter().collect();
        self.unreadable = inventory.unreadable;
        found.extend(self.quarantined.difference(&self.missing));
        self.unlisted = found.into_iter().map(|id| (id, *self.unlisted.get(&id).unwrap_or(&seen))).collect();
        (self.taken, self.listed) =
            (Some(inventory.taken), listed.iter().copied().sorted_unstable().collect());
        (self.room, self.cached) = (Some(inventory.room), inventory.cached);
        (self.looked_up, self.widened) = (inventory.looked_up, inventory.widened);
    }
}

impl<F: Fleet> Steward<'_, F> {
    /// Takes the inventories that are due.
    pub async fn survey(&self) {
        self.survey_of(&self.fleet.catalog().known()).await;
        self.note_outage();
    }

    pub(super) async fn survey_of(&self, snapshot: &Snapshot) {
        let due = self.due(snapshot);
        if due.is_empty() {
            return;
        }
        let mut listed: HashMap<_, _> = due.iter().map(|worker| (&worker.name, Vec::new())).collect();
        for alike in snapshot.stored_tables().flat_map(|table| table.segments.by_holders()) {
            for holder in &alike[0].holders {
                listed
                    .entry(holder)
                    .and_modify(|listed| listed.extend(alike.iter().map(|stored| stored.info.id)));
            }
        }
        let asked: Vec<_> =
            due.iter().map(|worker| self.sight(worker, &listed[&worker.name], snapshot.version)).collect();
        stream::iter(asked).buffer_unordered(INVENTORIES_AT_ONCE).collect().await
    }

    fn due<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        let now = self.fleet.now();
        let period = LEAST_PERIOD.max(PERIOD_FOR_EACH_WORKER * snapshot.workers.len() as u32);
        let mut survey = self.survey.lock();
        survey.workers.retain(|name, _| snapshot.workers.contains_key(name));
        let mut due = Vec::new();
        for worker in snapshot.workers.values() {
            let sighting = survey.workers.entry(worker.name.clone()).or_default();
            if self.fleet.is_silent(worker) {
                sighting.silent_since.get_or_insert(now);
            } else if sighting.is_due(worker, now, period) {
                due.push(worker);
            }
        }
        due
    }

    async fn sight(&self, worker: &Worker, listed: &[SegmentId], version: u64) {
        let answered = self.survey.lock().workers.get(&worker.name).and_then(|seen| seen.answered);
        let until_its_disk_lags = async {
            self.fleet.sleep(PATIENCE).await;
            while !self.fleet.disk_lags(worker).await {
                self.fleet.sleep(PATIENCE).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.fleet.call(worker, &TakeInventory) => reply,
            // Repair waits for the survey. The last inventory will do until the disk answers, or counts as stuck.
            () = until_its_disk_lags, if answered.is_some_and(|(_, joined)| joined == worker.joined) => return,
        };
        let now = self.fleet.now();
        let mut survey = self.survey.lock();
        let sighting = survey.workers.entry(worker.name.clone()).or_default();
        // A worker with a disk that has not joined yet, or that cannot be read, is as good as absent.
        match reply.ok().filter(|inventory| inventory.holder == worker.holder()) {
            Some(inventory) => {
                if sighting.is_silent()
                    || sighting.answered.is_some_and(|(_, joined)| joined != worker.joined)
                {
                    // Its failures were those of an outage, which is over.
                    (sighting.intake.pause, sighting.intake.has_failed) = (None, false);
                }
                (sighting.answered, sighting.silent_since) = (Some((now, worker.joined)), None);
                sighting.compare(inventory, listed, now);
                (sighting.version, sighting.was_retiring) = (version, worker.retiring);
            }
            None => _ = sighting.silent_since.get_or_insert(now),
        }
    }
}
