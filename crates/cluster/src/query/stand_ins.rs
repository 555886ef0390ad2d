//! Another holder for a partition whose holders are all slow.
//!
//! A round waits for every partition, so one such partition would set the pace of every query. Once it has lacked a fast
//! holder for a few seconds, the worker that repair would turn to fetches its files into its cache. That *stand-in* is
//! then asked like any holder, for the stages whose files it has.
//!
//! The catalog is not told, and the files count as no copy. A wrong belief costs only time, since a worker fetches
//! whatever a task needs and it lacks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Located, Snapshot};
use ballpark_scheduler::scatter::Address;
use ballpark_storage::SegmentId;
use ballpark_transport::Peers;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::copies::Prefetch;
use crate::task::{Dispatcher, Layout, Stage};
use crate::worker::CACHE_BYTES;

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
/// A larger partition would drive the tables that are looked up out of the cache.
const MOST_BYTES: u64 = CACHE_BYTES / 2;

/// By the number of partitions and the partition.
#[derive(Default)]
pub(super) struct StandIns(Mutex<HashMap<(u32, u32), StandIn>>);

struct StandIn {
    worker: Address,
    chosen: Instant,
    /// When a stage last found its partition's holders slow.
    needed: Instant,
    fetched: Arc<Mutex<HashSet<SegmentId>>>,
    fetching: Option<AbortOnDropHandle<()>>,
}

impl StandIns {
    /// Adds to a stage's layout the stand-ins that are ready for it, and has others get ready. It never waits.
    pub fn relieve(&self, layout: &mut Layout, stage: &Stage, dispatcher: &Dispatcher, newest: &Snapshot) {
        let (slow, of) = (dispatcher.scheduler.slow_for(SLOW_FOR), stage.worker_plan.partitions);
        let mut stand_ins = self.0.lock();
        stand_ins.retain(|_, it| {
            let is_slow_too = slow.contains(&it.worker) && it.chosen.elapsed() > REPLACE_AFTER;
            it.needed.elapsed() < KEEP_FOR && !is_slow_too && !dispatcher.peers.is_silent(&it.worker)
        });
        if slow.is_empty() && stand_ins.is_empty() || of != newest.partitions || !fits_a_cache(stage, newest)
        {
            return;
        }
        let most = (of as usize / PARTITIONS_FOR_EACH).max(2);
        let mut fetches = stand_ins.values().filter(|it| it.is_fetching()).count();
        for partition in layout.partitions() {
            let holders = layout.holders(partition, |address| !dispatcher.peers.is_silent(address));
            // With no holder in reach the query is to say so, and wait.
            if holders.is_empty() {
                continue;
            }
            let is_slow = holders.iter().all(|holder| slow.contains(holder));
            if is_slow && stand_ins.len() < most && !stand_ins.contains_key(&(of, partition)) {
                let homes =
                    newest.homes_among(partition, |it| !dispatcher.is_ailing(&it.address.as_str().into()));
                stand_ins.extend(
                    homes
                        .first()
                        .map(|it| ((of, partition), StandIn::new(partition, it.address.as_str().into()))),
                );
            }
            let Some(stand_in) = stand_ins.get_mut(&(of, partition)) else { continue };
            if is_slow {
                stand_in.needed = Instant::now();
            }
            let mut lacking = layout.files_of(partition);
            lacking.retain(|file| !stand_in.fetched.lock().contains(&file.id));
            if lacking.is_empty() {
                layout.add_stand_in(partition, stand_in.worker.clone());
            } else if is_slow && fetches < FETCHES_AT_ONCE && !stand_in.is_fetching() {
                stand_in.fetch(lacking, &dispatcher.peers);
                fetches += 1;
            }
        }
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
    fn new(partition: u32, worker: Address) -> Self {
        tracing::info!(partition, %worker, "a partition whose holders are all slow gets a stand-in");
        Self {
            worker,
            chosen: Instant::now(),
            needed: Instant::now(),
            fetched: Arc::default(),
            fetching: None,
        }
    }

    fn is_fetching(&self) -> bool {
        self.fetching.as_ref().is_some_and(|task| !task.is_finished())
    }

    fn fetch(&mut self, files: Vec<Located>, peers: &Peers) {
        let (peers, worker, fetched) = (peers.clone(), self.worker.clone(), self.fetched.clone());
        self.fetching = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let request = Prefetch(files);
            match peers.call(&worker, &request).await {
                Ok(()) => fetched.lock().extend(request.0.iter().map(|file| file.id)),
                Err(error) => tracing::debug!(%error, %worker, "a stand-in could not fetch its partition"),
            }
        })));
    }
}
