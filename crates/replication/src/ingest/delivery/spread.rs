//! Step 2 of a delivery: having an output's homes keep it, and going on without one that is late.
//!
//! A late home is treated much as one that has failed: the next host in line is asked too. But its own request stands, and
//! whichever ends first counts. If there is no such host, the output goes on a copy short, and repair makes that later.
//! It never goes on with too few hosts or zones, so lateness changes nothing that a load promises.
//!
//! It also goes on a copy short once a few workers have been unable to fetch it. Each of the rest would take seconds to say the same.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Instant;

use ballpark_catalog::{Holder, Snapshot, Worker, count_zones};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::PartitionId;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::{BuildOutput, Delivery};
use crate::copies::{Fleet, Keep, Verify, home_partition, probe_zones_of};
use crate::ingest::lateness::{LEAST_PATIENCE, LOOK_EVERY, hedge_of};

const MOST_UNFETCHED: usize = 2;

impl<F: Fleet> Delivery<'_, F> {
    /// Has as many hosts keep the output as should and can. Those returned have said so during this call.
    pub(super) async fn spread<'s>(
        &self,
        snapshot: &'s Snapshot,
        output: &BuildOutput,
    ) -> Result<BuildOutput> {
        let (mut failures, mut replies) = (Failures::default(), FuturesUnordered::new());
        let (mut known, mut confirmed) = (output.clone(), Vec::<Holder>::new());
        // Since when each has been awaited.
        let mut asked: BTreeMap<&str, Instant> = BTreeMap::new();
        let mut late = BTreeSet::from_iter(self.fleet.laggards().list(self.fleet.now()));
        late.retain(|name| self.repeats_late_work(snapshot) && !self.is_optional && !output.is_on(name));
        let work_of = |name: &str| match output.is_on(name) && self.verify == Verify::Nothing {
            true => 0,
            false => output.segments.iter().map(|info| info.bytes).sum(),
        };
        // Only one is found late at a time, since all are if the fault is with the worker that they fetch from.
        let mut judged = self.fleet.now();
        'choosing: loop {
            probe_zones_of(self.fleet, failures.workers(snapshot), snapshot).await;
            let mut homes = self.prompt_homes(snapshot, output.partition, &failures, &late);
            if known.unfetched >= MOST_UNFETCHED {
                let holding =
                    self.homes(snapshot, output.partition, |it| failures.allow(it) && known.is_on(&it.name));
                homes = fewer_if_enough(holding, homes, snapshot);
            }
            homes.retain(|home| confirmed.iter().all(|holder| holder.worker != home.name));
            if homes.is_empty() {
                break;
            }
            let (segments, verify, is_optional) = (known.located(snapshot), self.verify, self.is_optional);
            let keep = Arc::new(Keep { segments, verify, is_optional });
            for &home in &homes {
                if !asked.contains_key(&*home.name) {
                    asked.insert(&home.name, self.fleet.now());
                    self.note_litter(home, output);
                    let keep = keep.clone();
                    replies.push(async move { (home, self.fleet.call(home, &*keep).await) });
                }
            }
            // Those that replace a home are asked once the others have answered, and can then fetch from them too.
            while !homes.is_empty() {
                let prompt = homes.iter().find(|home| !late.contains(&home.name));
                let next = prompt.copied().filter(|_| self.repeats_late_work(snapshot));
                let until_late = |home: &'s Worker| {
                    let since = asked.get(&*home.name).map_or(judged, |&began| began.max(judged));
                    self.until_copy_is_late(home, since, work_of(&home.name)).map(move |()| home)
                };
                let (home, reply) = tokio::select! {
                    biased;
                    Some(reply) = replies.next() => reply,
                    Some(home) = OptionFuture::from(next.map(until_late)) => {
                        tracing::info!(table = self.table.name, late = home.name, "a copy is late");
                        late.insert(home.name.clone());
                        judged = self.fleet.now();
                        continue 'choosing;
                    }
                };
                homes.retain(|it| it.name != home.name);
                let began = asked.remove(&*home.name).expect("it was asked");
                match reply {
                    Ok(holder) if holder.worker == home.name => {
                        if work_of(&home.name) > 0 {
                            self.copying.note(work_of(&home.name), self.fleet.now() - began);
                        }
                        if !known.holders.contains(&holder) {
                            known.holders.push(holder.clone());
                        }
                        confirmed.push(holder);
                    }
                    Ok(other) => failures.note(home, answered_by(&other)),
                    Err(error) if error.code == Code::NoRoom && self.needs_its_homes => return Err(error),
                    Err(error) => {
                        known.unfetched += usize::from(error.code == Code::NoCopy);
                        failures.note(home, error);
                    }
                }
                if late.remove(&home.name) {
                    continue 'choosing;
                }
            }
        }
        for name in asked.keys().filter(|&&name| late.contains(name)) {
            self.fleet.laggards().note(name, self.fleet.now());
        }
        let hosts: HashSet<_> =
            confirmed.iter().map(|holder| &snapshot.workers[&holder.worker].host).collect();
        if hosts.len() < snapshot.hosts_needed() {
            return Err(failures.too_few(hosts.len(), snapshot));
        }
        if self.needs_two_zones {
            failures.require_two_zones(&confirmed, snapshot)?;
        }
        Ok(BuildOutput { holders: confirmed, ..known })
    }

    pub(super) fn homes<'s>(
        &self,
        snapshot: &'s Snapshot,
        partition: Option<PartitionId>,
        is_allowed: impl Fn(&Worker) -> bool,
    ) -> Vec<&'s Worker> {
        let partition = home_partition(&self.table.name, partition, snapshot.partitions);
        snapshot.homes_among(partition, |worker| is_allowed(worker) && !self.fleet.is_silent(worker))
    }

    /// Without the late ones, unless the rest are on too few hosts or zones.
    fn prompt_homes<'s>(
        &self,
        snapshot: &'s Snapshot,
        partition: Option<PartitionId>,
        failures: &Failures,
        late: &BTreeSet<String>,
    ) -> Vec<&'s Worker> {
        let all = self.homes(snapshot, partition, |worker| failures.allow(worker));
        if all.iter().all(|home| !late.contains(&home.name)) {
            return all;
        }
        let prompt = self.homes(snapshot, partition, |it| failures.allow(it) && !late.contains(&it.name));
        fewer_if_enough(prompt, all, snapshot)
    }

    /// A copy that is made elsewhere has to be moved home later. So none is late while builds still end, for until then it
    /// holds nothing up.
    async fn until_copy_is_late(&self, home: &Worker, since: Instant, bytes: u64) {
        loop {
            self.fleet.sleep(LOOK_EVERY).await;
            let (now, last_built) = (self.fleet.now(), *self.last_built.lock());
            if now - since >= self.copying.patience(bytes)
                && now - last_built >= LEAST_PATIENCE
                && !self.is_excused(home).await
                && self.fleet.affords(hedge_of(bytes))
            {
                return;
            }
        }
    }
}

/// The `fewer`, unless they are on too few hosts, or in one zone where `all` are in two.
fn fewer_if_enough<'s>(fewer: Vec<&'s Worker>, all: Vec<&'s Worker>, snapshot: &Snapshot) -> Vec<&'s Worker> {
    let zones = |homes: &[&Worker]| count_zones(homes.iter().copied()).min(2);
    if fewer.len() >= snapshot.hosts_needed() && zones(&fewer) >= zones(&all) { fewer } else { all }
}

/// The workers that have failed in one attempt at one output, and why.
#[derive(Default)]
pub(super) struct Failures(BTreeMap<String, Error>);

impl Failures {
    pub fn note(&mut self, worker: &Worker, error: Error) {
        self.0.insert(worker.name.clone(), error);
    }

    pub fn workers<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        self.0.keys().map(|name| &snapshot.workers[name]).collect()
    }

    pub fn allow(&self, worker: &Worker) -> bool {
        !self.0.contains_key(&worker.name)
    }

    /// Rows stay in one zone only while the others are down, and not if one answers but cannot fetch or store them.
    fn require_two_zones(&self, holders: &[Holder], snapshot: &Snapshot) -> Result<()> {
        let holders = || holders.iter().map(|holder| &snapshot.workers[&holder.worker]);
        if self.0.is_empty() || snapshot.copies == 1 || count_zones(holders()) > 1 {
            return Ok(());
        }
        let of_one_that_is_up = [Code::DiskFull, Code::DiskFailed, Code::DiskStuck, Code::Io, Code::NoCopy];
        let mut refusals = self.0.iter().filter(|(_, error)| of_one_that_is_up.contains(&error.code));
        let elsewhere =
            refusals.find(|(name, _)| count_zones(holders().chain([&snapshot.workers[*name]])) > 1);
        elsewhere.map_or(Ok(()), |(_, error)| Err(error.clone().during("the rows must be in two zones")))
    }

    pub fn too_few(self, hosts: usize, snapshot: &Snapshot) -> Error {
        let situation =
            format!("the rows must be on {} hosts, and {hosts} can take them", snapshot.hosts_needed());
        let lacks_room = |error: &Error| [Code::DiskFull, Code::NoRoom].contains(&error.code);
        if let Some((name, error)) = self.0.iter().find(|(_, error)| lacks_room(error)) {
            let message = format!("{situation}: the disk of {name} is full; free some space or add a worker");
            return Error::transient(error.code, message);
        }
        let cause = self.0.values().next().map_or("the others do not answer", |error| &error.message);
        Error::transient(Code::TooFewCopies, format!("{situation}: {cause}; see `ballpark status`"))
    }
}

/// Addresses are reused, so the worker that answers may not be the one that was meant.
fn answered_by(other: &Holder) -> Error {
    Error::transient(Code::Unreachable, format!("its address now belongs to {}", other.worker))
}
