//! Keeping the files on the workers in step with the catalog.
//!
//! - `survey`: what each worker really has, and who has stayed away.
//! - `repair`: copying segments to where they belong, after a loss, a new worker or a retirement.
//! - `compact`: merging the small segments that small loads leave.
//! - `departed`: copying what only the history has.
//! - `dismiss`: when a retiring worker may leave.
//! - `grow`: raising the number of partitions as the data outgrows them.
//! - `room`: putting off compaction and rebalancing while a disk is nearly full.
//! - `sweep`: removing the files that nothing refers to.
//! - `readers`: which snapshots it, and the log's checkpoints, must spare.
//! - `notes`: what a coordinator is using, when it cannot be asked.
//! - `backup`: handing out a snapshot's files, when an operator asks.
//!
//! One coordinator does all this: the `leader`, which is the best placed of those that can reach the catalog. That only saves
//! effort. There is no lease, and any number may believe that they lead, because every step is either
//! harmless, like making a copy, or is checked where it lands: by the catalog's rules, or by the worker's
//! custody of its files. A leader remembers nothing that its successor needs.

mod backup;
mod compact;
mod departed;
mod dismiss;
mod grow;
mod leader;
mod notes;
mod readers;
mod repair;
mod room;
mod survey;
mod sweep;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_storage::SegmentId;
use ballpark_transport::Router;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

pub use self::backup::{BackedUpTable, Backup, FormerLoads, ReceiptsToRestore, ViewsToRestore};
use self::leader::Handicap;
use self::notes::Notes;
pub(crate) use self::notes::worker_routes;
use self::readers::Readers;
use self::survey::Survey;
pub(crate) use self::sweep::InUse;
use crate::Coordinator;
use crate::copies::Fleet;
use crate::correct::NewestDays;
use crate::load::Uncommitted;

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
    handicap: Mutex<Handicap>,
    readers: Mutex<Readers>,
    notes: Notes,
}

impl Upkeep {
    pub fn new(options: UpkeepOptions) -> Self {
        let (status, handicap, readers, notes) = Default::default();
        Self { options, status, handicap, readers, notes }
    }

    pub fn away_after(&self) -> Duration {
        self.options.away_after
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

pub(crate) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    notes::routes(leader::routes(router, coordinator), coordinator)
}

impl Coordinator {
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
            repeat("dismissal", TICK, || steward.dismiss_retired(self.in_use())),
            repeat("compaction", TICK, || steward.compact()),
            repeat("growth", TICK, || steward.grow()),
            self.lay_out(|projection, snapshot| steward.is_lost(projection, snapshot)),
            repeat("retention", 5 * TICK, || self.expire(&newest_days)),
            repeat("sweeping", (grace / 4).max(TICK), sweep),
        );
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
