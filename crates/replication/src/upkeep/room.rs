//! Planning only the optional work that the disks have room for.
//!
//! It is the worker that guards its disk's reserve, as it writes. But a round of merges that is refused half way is
//! wasted, and would be every time. So the leader plans by the room that the last inventories showed, less what it
//! has planned since. The workers of a host are taken to share one disk.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_catalog::{Snapshot, Worker};

use super::survey::Survey;

const WARN_EVERY: Duration = Duration::from_secs(60);

/// One round's claims on the disks.
#[derive(Default)]
pub(super) struct Claims<'a> {
    by_host: HashMap<&'a str, u64>,
    /// A worker for whose sake something was put off.
    short: Option<&'a str>,
}

impl<'a> Claims<'a> {
    /// Claims so many bytes on each of these workers, or else nothing.
    pub fn add(&mut self, survey: &Survey, writes: &[(&'a Worker, u64)]) -> bool {
        let mut totals = HashMap::new();
        for &(worker, bytes) in writes {
            let Some(room) = survey.workers.get(&worker.name).and_then(|seen| seen.room) else {
                return false;
            };
            let host = worker.host.as_str();
            let total = totals.entry(host).or_insert(self.by_host.get(host).copied().unwrap_or(0));
            *total += bytes;
            if *total > room {
                self.short = Some(&worker.name);
                return false;
            }
        }
        self.by_host.extend(totals);
        true
    }

    /// Takes the claims out of each worker's room, until its next inventory.
    pub fn settle(self, survey: &mut Survey, snapshot: &Snapshot, now: Instant) {
        for worker in snapshot.workers.values() {
            if let Some(claimed) = self.by_host.get(worker.host.as_str())
                && let Some(seen) = survey.workers.get_mut(&worker.name)
            {
                seen.room = seen.room.map(|room| room.saturating_sub(*claimed));
            }
        }
        if let Some(worker) = self.short
            && survey.warned_of_room.is_none_or(|then| now - then >= WARN_EVERY)
        {
            tracing::warn!(worker, "compaction or rebalancing waits for room on a disk");
            survey.warned_of_room = Some(now);
        }
    }
}
