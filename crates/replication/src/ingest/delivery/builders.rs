//! Step 1 of a delivery: choosing who builds, and having a late build done again by another home.
//!
//! A build reads a source that does not change, and names its segments afresh. So it may be done any number of times, and
//! only the output that is taken counts. A builder whose request is dropped removes what it had written. If its reply was
//! already on the way, the sweep does.

use std::collections::BTreeMap;
use std::time::Instant;

use ballpark_catalog::{Snapshot, Worker};
use ballpark_error::{Code, Result};
use ballpark_storage::PartitionId;
use ballpark_transport::{Extra, Request};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::Delivery;
use super::spread::Failures;
use crate::copies::{Fleet, probe_zones_of};
use crate::ingest::build::Built;
use crate::ingest::lateness::{LOOK_EVERY, hedge_of};

/// What one delivery knows of its builders, by name.
#[derive(Default)]
pub(super) struct Builders(Mutex<BTreeMap<String, Builder>>);

#[derive(Clone, Copy, Default)]
struct Builder {
    /// The builds that it has been sent, and that are still awaited.
    awaited: usize,
    /// Those that another home began later and ended sooner.
    overtaken: usize,
    /// Its outputs that could not be spread. The others may be unable to fetch from it.
    stranded: usize,
}

/// Counts a build as awaited.
struct Awaited<'a>(&'a Builders, &'a Worker);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.change(self.1, |it| it.awaited -= 1);
    }
}

impl Builders {
    fn of(&self, worker: &Worker) -> Builder {
        self.0.lock().get(&worker.name).copied().unwrap_or_default()
    }

    fn change(&self, worker: &Worker, change: impl FnOnce(&mut Builder)) {
        change(self.0.lock().entry(worker.name.clone()).or_default());
    }

    pub fn note_stranded(&self, worker: &Worker) {
        self.change(worker, |it| it.stranded += 1);
    }
}

impl<F: Fleet> Delivery<'_, F> {
    /// Returns the first build to end, and who did it. `bytes` is about what its rows take in memory.
    pub(super) async fn first_built<'s>(
        &self,
        (build, bytes): (&impl Request<Reply = Built>, u64),
        partition: Option<PartitionId>,
        snapshot: &'s Snapshot,
    ) -> Result<(&'s Worker, Built)> {
        let (mut failures, mut replies) = (Failures::default(), FuturesUnordered::new());
        // Who is at it and since when, the earliest first.
        let mut building: Vec<(&Worker, Instant)> = Vec::new();
        let ask = |builder: &'s Worker| {
            self.builders.change(builder, |it| it.awaited += 1);
            let awaited = Awaited(&self.builders, builder);
            async move {
                let _awaited = awaited;
                (builder, self.fleet.call(builder, build).await)
            }
        };
        loop {
            let builder = if building.is_empty() {
                probe_zones_of(self.fleet, failures.workers(snapshot), snapshot).await;
                let homes = self.homes(snapshot, partition, |worker| failures.allow(worker));
                if homes.len() < snapshot.hosts_needed() {
                    return Err(failures.too_few(homes.len(), snapshot));
                }
                self.least_busy(homes).expect("a load needs a host")
            } else {
                let spare = self.spare_builder(&building, bytes, partition, snapshot, &failures);
                let (builder, reply) = tokio::select! {
                    biased;
                    Some(reply) = replies.next() => reply,
                    spare = spare, if self.repeats_late_work(snapshot) => {
                        let (table, late) = (&self.table.name, &building[0].0.name);
                        tracing::info!(table, late, spare = spare.name, "a build is late, and is repeated");
                        building.push((spare, self.fleet.now()));
                        replies.push(ask(spare));
                        continue;
                    }
                };
                let at = building.iter().position(|(it, _)| it.name == builder.name).expect("it was asked");
                let (_, began) = building.remove(at);
                match reply {
                    Ok(built) => {
                        let now = self.fleet.now();
                        self.building.note(bytes, now - began);
                        *self.last_built.lock() = now;
                        for (late, _) in &building[..at] {
                            self.builders.change(late, |it| it.overtaken += 1);
                            // One that is late with so little would be late with its copy too.
                            if hedge_of(bytes) == Extra::Hedge && !self.is_optional {
                                self.fleet.laggards().note(&late.name, now);
                            }
                        }
                        return Ok((builder, built));
                    }
                    Err(error) if error.code == Code::NoRoom && !self.needs_its_homes => {
                        failures.note(builder, error)
                    }
                    Err(error) if error.is_transient() && !self.gives_up_at(&error) => {
                        failures.note(builder, error)
                    }
                    Err(error) => return Err(error),
                }
                continue;
            };
            building.push((builder, self.fleet.now()));
            replies.push(ask(builder));
        }
    }

    fn least_busy<'s>(&self, homes: Vec<&'s Worker>) -> Option<&'s Worker> {
        let laggards = self.fleet.laggards().list(self.fleet.now());
        homes.into_iter().min_by_key(|home| {
            let Builder { awaited, overtaken, stranded } = self.builders.of(home);
            (stranded, laggards.contains(&home.name), awaited + overtaken)
        })
    }

    /// Returns once the build is late and some home has under half as much to do as its builders, if the budget allows.
    /// So a queue that is long everywhere moves nowhere.
    async fn spare_builder<'s>(
        &self,
        building: &[(&Worker, Instant)],
        bytes: u64,
        partition: Option<PartitionId>,
        snapshot: &'s Snapshot,
        failures: &Failures,
    ) -> &'s Worker {
        loop {
            self.fleet.sleep(LOOK_EVERY).await;
            let (now, patience) = (self.fleet.now(), self.building.patience(bytes));
            if building.iter().any(|&(_, began)| now - began < patience) {
                continue;
            }
            let is_spare = |home: &Worker| {
                building.iter().all(|(builder, _)| {
                    builder.name != home.name
                        && 2 * self.builders.of(home).awaited < self.builders.of(builder).awaited
                })
            };
            let mut homes = self.homes(snapshot, partition, |worker| failures.allow(worker));
            homes.retain(|home| is_spare(home));
            if let Some(spare) = self.least_busy(homes)
                && !self.is_excused(building[building.len() - 1].0).await
                && self.fleet.affords(hedge_of(bytes))
            {
                return spare;
            }
        }
    }
}
