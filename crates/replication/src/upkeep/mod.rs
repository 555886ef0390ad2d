//! Keeping the files on the workers in step with the catalog.
//!
//! - `survey`: what each worker really has, and who has stayed away.
//! - `repair`: copying segments to where they belong, after a loss, a new worker or a retirement.
//! - `compact`: merging the small segments that small loads leave.
//! - `masks`: merging mask files, and building segments again without their deleted rows.
//! - `tables`: doing those for each table, whatever becomes of the others.
//! - `replace`: committing either kind of new segment while rows go on being deleted.
//! - `zones`: never into fewer zones than the old ones are in.
//! - `departed`: copying what only the history and the earlier versions of tables have.
//! - `dismiss`: when a retiring worker may leave.
//! - `grow`: raising the number of partitions as the data outgrows them.
//! - `room`: putting off compaction and rebalancing while a disk is nearly full.
//! - `versions`: forgetting the earlier versions of tables.
//! - `sweep`: removing the files that nothing refers to.
//! - `readers`: which snapshots it, and the log's checkpoints, must spare.
//! - `lost`: naming the rows that have no copy left, and going on without them when an operator says so.
//! - `notes`: what a coordinator is using, when it cannot be asked.
//!
//! One coordinator does all this: the `leader`, which is the best placed of those that can reach the catalog. That only saves
//! effort. There is no lease, and any number may believe that they lead, because every step is either
//! harmless, like making a copy, or is checked where it lands: by the catalog's rules, or by the worker's
//! custody of its files. A leader remembers nothing that its successor needs.

mod compact;
mod departed;
mod dismiss;
mod grow;
mod leader;
mod lost;
mod masks;
mod notes;
mod readers;
mod repair;
mod replace;
mod room;
mod survey;
mod sweep;
mod tables;
mod versions;
mod zones;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Projection, Snapshot};
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use ballpark_transport::Router;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::leader::Handicap;
pub use self::lost::{ColumnRange, Damage, DamagedSegment, LostDeletions, Remains, Shortfall};
use self::notes::Notes;
pub(crate) use self::notes::worker_routes;
use self::readers::Readers;
pub use self::repair::by_receiver;
use self::survey::Survey;
pub(crate) use self::sweep::InUse;
use self::tables::repeat_for_each;
use self::versions::Expiry;
use self::zones::Outage;
use crate::Replication;
use crate::claims::Claimant;
use crate::copies::Fleet;
use crate::ingest::Uncommitted;

const TICK: Duration = Duration::from_secs(1);

/// Whether some of a projection's rows can be had only from its sources.
pub type IsLost<'a> = &'a (dyn Fn(&Projection, &Snapshot) -> bool + Sync);

#[derive(Clone, Copy)]
pub struct UpkeepOptions {
    /// How long a worker may be silent before its copies are made again elsewhere.
    pub away_after: Duration,
    /// The most that repair sends to one worker.
    pub bytes_per_second: u64,
    /// Partitions are split once a table has more rows than this in each. With `None`, only when an admin says so.
    pub partition_rows: Option<u64>,
    /// A segment is built again without its deleted rows once the first of them has been deleted for this long.
    pub purge_after: Duration,
    /// It is also built again once so much of it is deleted.
    pub purge_percent: u64,
    /// For how long a table's version is kept once another has followed it.
    pub keep_versions: Duration,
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
    /// The same two counts by table id, of the segments that a worker lacks though the catalog says that it has them.
    pub missing: BTreeMap<u64, (usize, usize)>,
    /// Files that only an undo or an earlier version needs, and of which no worker has a copy.
    pub lost_earlier_files: u64,
    /// It has looked at the files of the workers that had started by this version.
    pub surveyed: u64,
    pub bytes_to_copy: u64,
    /// Since there was last nothing to copy.
    pub bytes_copied: u64,
}

/// A coordinator's part in upkeep, whether it leads or not.
pub struct Upkeep {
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

    pub fn leads(&self) -> bool {
        self.status.lock().is_some()
    }
}

/// One term as leader.
pub struct Steward<'a, F> {
    fleet: &'a F,
    uncommitted: &'a Uncommitted,
    options: UpkeepOptions,
    /// Given a table's id, it enters a compaction in the race with that table's writers. The simulation has none.
    claimant: Option<&'a (dyn Fn(u64) -> Claimant<'a> + Sync)>,
    survey: Mutex<Survey>,
    outage: Mutex<Outage>,
    /// Segments whose merging was tried, and gave no fewer.
    unmergeable: Mutex<HashSet<SegmentId>>,
    /// The inputs of the merges and purges that are under way, so that the two do not both take one.
    busy: Mutex<HashSet<SegmentId>>,
    /// In one round. It is halved when a disk had less room than it seemed, as when hosts share it, and doubled when not.
    most_merges: Mutex<usize>,
    rest: Mutex<Option<departed::Rest>>,
}

impl<'a, F: Fleet> Steward<'a, F> {
    pub fn new(fleet: &'a F, uncommitted: &'a Uncommitted, options: UpkeepOptions) -> Self {
        let (survey, outage, unmergeable, busy, rest) = Default::default();
        Self {
            fleet,
            uncommitted,
            options,
            claimant: None,
            survey,
            outage,
            unmergeable,
            busy,
            rest,
            most_merges: Mutex::new(usize::MAX),
        }
    }
}

pub fn routes(router: Router, replication: &Arc<Replication>) -> Router {
    notes::routes(leader::routes(router, replication), replication)
}

impl Replication {
    /// The duties run side by side, so that a long compaction never holds up a repair.
    async fn lead(&self, other_duties: impl AsyncFnOnce(IsLost<'_>)) {
        let claimant = |table_id| self.claimant(table_id);
        let steward = Steward {
            claimant: Some(&claimant),
            ..Steward::new(self, &self.uncommitted, self.upkeep.options)
        };
        // Long enough for a builder's reply to reach its coordinator, which then speaks for the files.
        let grace = self.history.min(Duration::from_secs(60));
        let repair = || async {
            steward.survey().await;
            let status = self.upkeep.status.lock().clone().unwrap_or_default();
            let mut repairs = steward.plan_repairs(&status);
            let spares = steward.plan_spares(&mut repairs);
            *self.upkeep.status.lock() =
                Some(UpkeepStatus { leader: self.name.clone(), ..repairs.status.clone() });
            // One pass sends a second's worth.
            if steward.make_spares(spares).await { Ok(()) } else { steward.repair(repairs).await }
        };
        let sweep = || steward.sweep(grace, self.in_use());
        let mirror = || async {
            if self.catalog.known().workers.is_empty() {
                Ok(())
            } else {
                self.tend_mirrors(self.upkeep.options.away_after).await
            }
        };
        let is_lost = |projection: &Projection, snapshot: &Snapshot| steward.is_lost(projection, snapshot);
        let (expiry, look_every) = (Expiry::new(&self.catalog.known()), (grace / 12).max(TICK));
        let tables = || self.catalog.known().stored_tables().map(|table| table.name.clone()).collect();
        tokio::join!(
            repeat("forgetting versions", look_every, || steward.forget_versions(
                &expiry,
                self.cautious_time(),
                grace
            )),
            repeat("mirroring", TICK, mirror),
            repeat("repair", TICK, repair),
            repeat("dismissal", TICK, || steward.dismiss_retired(self.in_use())),
            repeat_for_each("compaction", TICK, tables, |table| steward.compact(table)),
            repeat_for_each("merging masks", TICK, tables, |table| steward.merge_masks(table)),
            repeat_for_each("purging", TICK, tables, |table| steward.purge(table)),
            repeat("growth", TICK, || steward.grow()),
            other_duties(&is_lost),
            repeat("sweeping", (grace / 4).max(TICK), sweep),
        );
    }
}

/// Starts a duty at most once in each period, and less often while it fails.
pub async fn repeat<D: Future<Output = Result<()>>>(name: &str, period: Duration, duty: impl Fn() -> D) {
    let mut failures = 0;
    loop {
        let (outcome, ()) = tokio::join!(duty(), sleep(period));
        failures = if outcome.is_ok() { 0 } else { failures + 1 };
        if let Err(error) = outcome {
            tracing::warn!(%error, "{name} will be tried again");
            sleep(TICK * ticks_paused_after(failures)).await;
        }
    }
}

fn ticks_paused_after(failures: u32) -> u32 {
    (failures - 1).min(10)
}
