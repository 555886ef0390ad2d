//! Keeping the files on the workers in step with the catalog.
//!
//! - `survey`: what each worker really has, and who has stayed away.
//! - `repair`: copying segments to where they belong, after a loss, a new worker or a retirement.
//! - `compact`: merging the small segments that small loads leave.
//! - `departed`: copying what only the history has.
//! - `grow`: raising the number of partitions as the data outgrows them.
//! - `room`: putting off compaction and rebalancing while a disk is nearly full.
//! - `sweep`: removing the files that nothing refers to.
//! - `readers`: which snapshots it, and the log's checkpoints, must spare.
//! - `backup`: handing out a snapshot's files, when an operator asks.
//!
//! One coordinator does all this: the first by name that has a sound disk and can reach the catalog and the workers. That only saves
//! effort. There is no lease, and any number may believe that they lead, because every step is either
//! harmless, like making a copy, or is checked where it lands: by the catalog's rules, or by the worker's
//! custody of its files. A leader remembers nothing that its successor needs.

mod backup;
mod compact;
mod departed;
mod grow;
mod readers;
mod repair;
mod room;
mod survey;
mod sweep;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

pub use self::backup::{BackedUpTable, Backup, FormerLoads, ReceiptsToRestore, ViewsToRestore};
use self::readers::Readers;
use self::survey::Survey;
pub(crate) use self::sweep::InUse;
use crate::Coordinator;
use crate::copies::{Fleet, with};
use crate::correct::NewestDays;
use crate::health::not_at_its_address;
use crate::load::Uncommitted;
use crate::reachability::Verdict;

const TICK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct UpkeepOptions {
    /// How long a worker may be silent before its copies are made again elsewhere.
    pub away_after: Duration,
    /// The most that repair sends to one worker.
    pub bytes_per_second: u64,
    /// Partitions are split once a table has more rows than this in each. With `None`, only when an admin says so.
    pub partition_rows: Option<u64>,
}

/// What the leader last saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpkeepStatus {
    pub leader: String,
    /// Workers that have been silent for so long that their copies no longer count.
    pub away: Vec<String>,
    /// Segments with fewer copies on answering workers than the cluster should keep.
    pub short_segments: u64,
    /// Those of them with none.
    pub unreachable_segments: u64,
    pub bytes_to_copy: u64,
    /// Since there was last nothing to copy.
    pub bytes_copied: u64,
}

/// A coordinator's part in upkeep, whether it leads or not.
pub(crate) struct Upkeep {
    options: UpkeepOptions,
    /// `None` unless it leads.
    status: Mutex<Option<UpkeepStatus>>,
    readers: Mutex<Readers>,
}

impl Upkeep {
    pub fn new(options: UpkeepOptions) -> Self {
        Self { options, status: Mutex::default(), readers: Mutex::default() }
    }

    pub fn leads(&self) -> bool {
        self.status.lock().is_some()
    }
}

/// One term as leader.
pub(crate) struct Steward<'a, F> {
    fleet: &'a F,
    uncommitted: &'a Uncommitted,
    options: UpkeepOptions,
    survey: Mutex<Survey>,
    /// Segments whose merging was tried, and gave no fewer.
    unmergeable: Mutex<HashSet<SegmentId>>,
    /// In one round. It is halved when a disk had less room than it seemed, as when hosts share it, and doubled when not.
    most_merges: Mutex<usize>,
}

impl<'a, F: Fleet> Steward<'a, F> {
    pub fn new(fleet: &'a F, uncommitted: &'a Uncommitted, options: UpkeepOptions) -> Self {
        let (survey, unmergeable) = Default::default();
        Self { fleet, uncommitted, options, survey, unmergeable, most_merges: Mutex::new(usize::MAX) }
    }
}

/// Fails unless the coordinator of this name could lead, and gives its status if it does.
#[derive(Serialize, Deserialize)]
struct AskLeader(String);

impl Request for AskLeader {
    const METHOD: &'static str = "ask_leader";
    type Reply = Option<UpkeepStatus>;
}

#[derive(Serialize, Deserialize)]
struct AskInUse;

impl Request for AskInUse {
    const METHOD: &'static str = "ask_in_use";
    type Reply = InUse;
}

pub(crate) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router
        .call(with(coordinator, |coordinator, AskLeader(name)| async move {
            if name != coordinator.name {
                return Err(not_at_its_address(&name));
            }
            if !coordinator.has_caught_up() {
                return Err(Error::transient("catalog_unavailable", "it is waiting for the workers"));
            }
            // Retentions and projections run exact queries, which need the disk.
            coordinator.disk_fault().await.map_or(Ok(()), Err)?;
            let workers = coordinator.catalog.latest().await?.workers.clone();
            let silent = workers.values().filter(|worker| coordinator.is_silent(worker)).count();
            if 2 * silent > workers.len() && coordinator.verdict().await != Verdict::Stay {
                return Err(coordinator.cut_off("that one should lead"));
            }
            Ok(coordinator.upkeep.status.lock().clone())
        }))
        .call(with(coordinator, |coordinator, AskInUse| async move { Ok(coordinator.in_use_here()) }))
}

impl Coordinator {
    /// `None` while no coordinator leads.
    pub async fn upkeep_status(&self) -> Option<UpkeepStatus> {
        let own = self.upkeep.status.lock().clone();
        if own.is_some() { own } else { self.ask_seniors().await.flatten() }
    }

    /// Leads whenever no senior coordinator can.
    pub(crate) async fn keep_up(&self) {
        loop {
            while self.catalog.has_renounced() || self.ask_seniors().await.is_some() {
                sleep(TICK).await;
            }
            tracing::info!("leading upkeep");
            let outranked = async {
                while !self.catalog.has_renounced() && self.ask_seniors().await.is_none() {
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                () = self.lead() => {}
                () = outranked => tracing::info!("no longer leading upkeep"),
            }
            *self.upkeep.status.lock() = None;
        }
    }

    /// The reply of the first coordinator, among those named before this one, that could lead. All others rank before
    /// one whose disk is at fault.
    async fn ask_seniors(&self) -> Option<Option<UpkeepStatus>> {
        let coordinators = self.catalog.known().coordinators.clone();
        let has_juniors = coordinators.keys().any(|name| *name > self.name);
        let ranks_last = has_juniors && self.disk_fault().await.is_some();
        for (name, address) in coordinators.iter() {
            if (ranks_last || *name < self.name)
                && *address != self.address
                && !self.peers.is_silent(address)
                && let Ok(status) = self.peers.call(address, &AskLeader(name.clone())).await
            {
                return Some(status);
            }
        }
        None
    }

    /// The duties run side by side, so that a long compaction never holds up a repair.
    async fn lead(&self) {
        let steward = Steward::new(self, &self.loads.uncommitted, self.upkeep.options);
        // Long enough for a builder's reply to reach its coordinator, which then speaks for the files.
        let grace = self.history.min(Duration::from_secs(60));
        let repair = || async {
            steward.survey().await;
            let status = self.upkeep.status.lock().clone().unwrap_or_default();
            let mut repairs = steward.plan_repairs(&status);
            let spares = steward.plan_spares(&mut repairs.status);
            *self.upkeep.status.lock() =
                Some(UpkeepStatus { leader: self.name.clone(), ..repairs.status.clone() });
            // The tables' own segments come first.
            if repairs.is_idle() {
                steward.make_spares(spares).await;
            }
            steward.repair(repairs).await
        };
        let sweep = || steward.sweep(grace, self.in_use());
        let mirror = || async {
            if self.catalog.known().workers.is_empty() {
                Ok(())
            } else {
                self.tend_mirrors(self.upkeep.options.away_after).await
            }
        };
        let newest_days = NewestDays::default();
        tokio::join!(
            repeat("mirroring", TICK, mirror),
            repeat("repair", TICK, repair),
            repeat("compaction", TICK, || steward.compact()),
            repeat("growth", TICK, || steward.grow()),
            self.lay_out(|projection, snapshot| steward.is_lost(projection, snapshot)),
            repeat("retention", 5 * TICK, || self.expire(&newest_days)),
            repeat("sweeping", (grace / 4).max(TICK), sweep),
        );
    }

    /// What the coordinators are using, or have lately been reading. One that does not answer may lose a load.
    pub(crate) async fn in_use(&self) -> InUse {
        let snapshot = self.catalog.known();
        let ask = async |(name, address): (&String, &String)| match *name == self.name {
            true => Some(self.in_use_here()),
            false => self.peers.call(address, &AskInUse).await.ok(),
        };
        let replies = join_all(snapshot.coordinators.iter().map(ask)).await;
        let said = replies.iter().map(|reply| reply.as_ref().map(|its| its.oldest_snapshot));
        let said = snapshot.coordinators.keys().zip(said);
        let oldest_snapshot = self.upkeep.readers.lock().oldest(said, self.history, Instant::now());
        let remembered = InUse { oldest_snapshot, ..InUse::default() };
        replies.into_iter().flatten().fold(self.in_use_here(), InUse::and).and(remembered)
    }

    fn in_use_here(&self) -> InUse {
        let oldest = [self.queries.oldest_snapshot(), self.whereabouts.oldest_pinned()];
        InUse {
            uncommitted: self.loads.uncommitted.list(),
            oldest_snapshot: oldest.into_iter().flatten().min(),
        }
    }
}

/// Starts a duty at most once in each period, and less often while it fails.
async fn repeat<D: Future<Output = Result<()>>>(name: &str, period: Duration, duty: impl Fn() -> D) {
    let mut failures = 0;
    loop {
        let (outcome, ()) = tokio::join!(duty(), sleep(period));
        failures = if outcome.is_ok() { 0 } else { failures + 1 };
        if let Err(error) = outcome {
            tracing::warn!(%error, "{name} will be tried again");
            sleep(TICK * (failures - 1).min(10)).await;
        }
    }
}
