//! Another holder for a partition whose holders are all slow.
//!
//! A round waits for every partition, so one such partition would set the pace of every query. Once it has lacked a fast
//! holder for a few seconds, the worker that repair would turn to fetches its files into its cache. That *stand-in* is
//! then asked like any holder, for the stages whose files it has.
//!
//! A partition that has a slow holder and only one fast one would come to that at the next fault, and could then be fetched
//! only from the slow one. So it gets a *spare* beforehand, from the fast one. A spare is asked only while that one ails.
//!
//! Fetching goes on only while this coordinator has a stage out, or has just had one, so that a cancel stops it. The next stage
//! has it carry on from the files that have come.
//!
//! The catalog is not told, and the files count as no copy. A wrong belief costs only time, since a worker fetches
//! whatever a task needs and it lacks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Located, Snapshot};
use ballpark_replication::CACHE_BYTES;
use ballpark_replication::copies::PrefetchWithSideFiles;
use ballpark_scheduler::scatter::Address;
use ballpark_storage::SegmentId;
use ballpark_transport::Peers;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::task::{Dispatcher, Layout, Stage};

/// A pause or a busy moment is over sooner, and is not worth copying a partition for.
const SLOW_FOR: Duration = Duration::from_secs(3);
/// A partition that is merely dear makes each of its stand-ins seem slow in turn, so they are not replaced sooner.
const REPLACE_AFTER: Duration = Duration::from_secs(60);
/// A slow worker that is left alone is soon given another chance. Its stand-in outlasts many of those.
const KEEP_FOR: Duration = Duration::from_secs(120);
/// Fetching takes the time of workers that are slow already.
const FETCHES_AT_ONCE: usize = 4;
/// On a saturated cluster queues make healthy workers seem slow, and copying all their partitions would only add to the load.
/// With two copies and one machine in twenty truly slow, one partition in 400 needs a stand-in.
const PARTITIONS_FOR_EACH: usize = 64;
/// A spare is not needed yet, so it is made only for slowness that has lasted longer, and that is an exception: that of one
/// worker, or of one in so many.
const SPARE_AFTER: Duration = Duration::from_secs(5);
/// With three copies it takes a second slow holder. Two slow machines share few partitions, but each healthy worker that is
/// late for some seconds shares some with a slow one.
const SPARE_BESIDE_TWO_AFTER: Duration = Duration::from_secs(20);
const WORKERS_FOR_EACH_SLOW: usize = 10;
/// A larger partition would drive the tables that are looked up out of the cache.
const MOST_BYTES: u64 = CACHE_BYTES / 2;

/// So long after the last stage, fetching stops. The files that are on their way must come within the 2 s of a cancel too.
const OUTLASTS_STAGES_BY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct StandIns {
    /// By the number of partitions and the partition.
    chosen: Mutex<HashMap<(u32, u32), StandIn>>,
    /// How many are out.
    stages: watch::Sender<usize>,
}

struct StandIn {
    worker: Address,
    /// For a spare, the fast holder whose place it would take.
    spare_for: Option<Address>,
    chosen: Instant,
    /// When a stage last found its partition short of fast holders.
    needed: Instant,
    fetched: Arc<Mutex<HashSet<SegmentId>>>,
    fetching: Option<AbortOnDropHandle<()>>,
}

impl StandIns {
    /// A stage is out until the result is dropped.
    pub fn note_stage(&self) -> impl Drop + use<> {
        self.stages.send_modify(|stages| *stages += 1);
        scopeguard::guard(self.stages.clone(), |it| it.send_modify(|stages| *stages -= 1))
    }

    /// Adds to a stage's layout the stand-ins that are ready for it, and has others get ready. It never waits.
    pub fn relieve(&self, layout: &mut Layout, stage: &Stage, dispatcher: &Dispatcher, newest: &Snapshot) {
        let starved_for = |time| dispatcher.peers.starved_for(time).into_iter().map(Address::from).collect();
        let (slow, of): (HashSet<_>, _) = (starved_for(SLOW_FOR), stage.worker_plan.partitions);
        let mut stand_ins = self.chosen.lock();
        stand_ins.retain(|_, it| {
            let is_slow_too = slow.contains(&it.worker) && it.chosen.elapsed() > REPLACE_AFTER;
            it.needed.elapsed() < KEEP_FOR && !is_slow_too && !dispatcher.peers.is_silent(&it.worker)
        });
        if slow.is_empty() && stand_ins.is_empty() || of != newest.partitions || !fits_a_cache(stage, newest)
        {
            return;
        }
        let most_slow = (newest.workers.len() / WORKERS_FOR_EACH_SLOW).max(1);
        let long_slow = [SPARE_AFTER, SPARE_BESIDE_TWO_AFTER]
            .map(|time| if slow.len() <= most_slow { starved_for(time) } else { [].into() });
        // Twice what the slow workers hold with two copies, since partitions are spread unevenly.
        let most_spares = 4 * of as usize * most_slow / newest.workers.len().max(1);
        let most = (of as usize / PARTITIONS_FOR_EACH).max(2);
        let is_overloaded = dispatcher.peers.is_overloaded();
        let mut fetches = stand_ins.values().filter(|it| it.is_fetching()).count();
        for partition in layout.partitions() {
            let holders = layout.holders(partition, |address| !dispatcher.peers.is_silent(address));
            // With no holder in reach the query is to say so, and wait.
            if holders.is_empty() {
                continue;
            }
            let fast = holders.iter().filter(|holder| !slow.contains(*holder)).collect_vec();
            let is_short = fast.is_empty() || needs_a_spare(&holders, &long_slow);
            if is_short && !is_overloaded && !stand_ins.contains_key(&(of, partition)) {
                let spare_for = fast.first().copied().cloned();
                let alike = stand_ins.values().filter(|it| it.spare_for.is_some() == spare_for.is_some());
                if alike.count() < if spare_for.is_some() { most_spares } else { most } {
                    let chosen = StandIn::choose(partition, spare_for, &holders, dispatcher, newest);
                    stand_ins.extend(chosen.map(|it| ((of, partition), it)));
                }
            }
            let Some(stand_in) = stand_ins.get_mut(&(of, partition)) else { continue };
            if is_short {
                stand_in.needed = Instant::now();
            }
            let is_asked = stand_in.spare_for.as_ref().is_none_or(|holder| dispatcher.peers.is_unfit(holder));
            let mut lacking = layout.files_of(partition);
            lacking.retain(|file| !stand_in.fetched.lock().contains(&file.id));
            if lacking.is_empty() {
                if is_asked {
                    layout.add_stand_in(partition, stand_in.worker.clone());
                }
            } else if is_short && !is_overloaded && fetches < FETCHES_AT_ONCE && !stand_in.is_fetching() {
                lacking.iter_mut().for_each(|file| keep_only_fast(&mut file.holders, dispatcher));
                stand_in.fetch(lacking, &dispatcher.peers, self.stages.subscribe());
                fetches += 1;
            }
        }
    }
}

/// Whether all its holders but one have been slow for long: as the first set has if they are two, and else as the second.
fn needs_a_spare(holders: &[Address], long_slow: &[HashSet<Address>; 2]) -> bool {
    let long_slow = &long_slow[usize::from(holders.len() > 2)];
    holders.len() > 1 && holders.iter().filter(|it| !long_slow.contains(*it)).count() == 1
}

async fn until_idle(mut stages: watch::Receiver<usize>) {
    loop {
        let is_gone = stages.wait_for(|&out| out == 0).await.is_err();
        if is_gone || timeout(OUTLASTS_STAGES_BY, stages.changed()).await.is_err() {
            return;
        }
    }
}

/// Unless none is.
fn keep_only_fast(holders: &mut Vec<String>, dispatcher: &Dispatcher) {
    let is_fast = |holder: &String| !dispatcher.peers.is_unfit(holder);
    if holders.iter().any(is_fast) {
        holders.retain(is_fast);
    }
}

fn fits_a_cache(Stage { job, worker_plan, .. }: &Stage, newest: &Snapshot) -> bool {
    let tables = job
        .inputs(worker_plan)
        .into_iter()
        .filter_map(|input| newest.stored_table(&worker_plan.inputs[input].table));
    tables.map(|table| table.bytes()).sum::<u64>() / u64::from(worker_plan.partitions) <= MOST_BYTES
}

impl StandIn {
    fn choose(
        partition: u32,
        spare_for: Option<Address>,
        holders: &[Address],
        dispatcher: &Dispatcher,
        newest: &Snapshot,
    ) -> Option<Self> {
        let is_free = |worker: Address| !holders.contains(&worker) && !dispatcher.peers.is_unfit(&worker);
        let homes = newest.homes_among(partition, |it| is_free(it.address.as_str().into()));
        let worker: Address = homes.first()?.address.as_str().into();
        match spare_for {
            Some(_) => tracing::info!(partition, %worker, "a partition with one fast holder gets a spare"),
            None => {
                tracing::info!(partition, %worker, "a partition whose holders are all slow gets a stand-in")
            }
        }
        let now = Instant::now();
        Some(Self { worker, spare_for, chosen: now, needed: now, fetched: Arc::default(), fetching: None })
    }

    fn is_fetching(&self) -> bool {
        self.fetching.as_ref().is_some_and(|task| !task.is_finished())
    }

    fn fetch(&mut self, files: Vec<Located>, peers: &Peers, stages: watch::Receiver<usize>) {
        let (peers, worker, fetched) = (peers.clone(), self.worker.clone(), self.fetched.clone());
        self.fetching = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let request = PrefetchWithSideFiles(files);
            let outcome = tokio::select! {
                outcome = peers.call(&worker, &request) => outcome,
                () = until_idle(stages) => return,
            };
            match outcome {
                Ok(()) => fetched.lock().extend(request.0.iter().map(|file| file.id)),
                Err(error) => tracing::debug!(%error, %worker, "a stand-in could not fetch its partition"),
            }
        })));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_is_late_for_some_seconds_earns_a_partition_of_three_copies_no_spare() {
        let long_slow = [&["slow", "slow too", "late"][..], &["slow", "slow too"]];
        let long_slow = long_slow.map(|all| all.iter().map(|&it| it.into()).collect());
        let needs = |all: &[&str]| needs_a_spare(&all.iter().map(|&it| it.into()).collect_vec(), &long_slow);
        assert!(needs(&["slow", "well"]) && needs(&["well", "late"]) && needs(&["slow", "well", "slow too"]));
        assert!(
            !needs(&["slow", "late", "well"]) && !needs(&["slow", "well", "well too"]) && !needs(&["well"])
        );
    }

    #[tokio::test]
    async fn fetching_lasts_while_any_stage_is_out_and_no_longer() {
        let stand_ins = StandIns::default();
        let (first, second) = (stand_ins.note_stage(), stand_ins.note_stage());
        let mut idle = std::pin::pin!(until_idle(stand_ins.stages.subscribe()));
        drop(first);
        assert!(timeout(2 * OUTLASTS_STAGES_BY, &mut idle).await.is_err());
        drop(second);
        idle.await;
    }
}
