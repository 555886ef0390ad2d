//! Forgetting the earlier versions of tables: those that are old enough, those that cost too much, and those whose room a disk needs.
//!
//! A leader ages the versions that end while it leads by its steady clock. Only for older ones does it go by their stamps, and
//! by a time that most hosts have reached.
//!
//! The catalog chooses which. Once an entry has forgotten a version, the sweep finds the files that only it had.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ballpark_catalog::{Allowance, Change, Forgetting, Snapshot};
use ballpark_error::Result;
use parking_lot::Mutex;

use super::Steward;
use crate::copies::Fleet;

/// Versions that have expired wait for this share of their time, so that a feed's are forgotten many to an entry.
const LATENESS: u32 = 96;
/// A worker is short of room if it has less than this beyond its reserve, and less than the versions take.
const ROOM_WANTED: u64 = 1 << 30;

/// What one leader remembers between its looks at the versions.
pub(super) struct Expiry {
    /// The newest version when it began to lead.
    first: u64,
    /// The newest version at some moments since, the earliest first.
    seen: Mutex<VecDeque<(Instant, u64)>>,
    /// When versions last gave way to a full disk.
    gave_way: Mutex<Option<Instant>>,
}

impl Expiry {
    pub fn new(now: &Snapshot) -> Self {
        let seen = Mutex::new([(Instant::now(), now.version)].into());
        Self { first: now.version, seen, gave_way: Mutex::default() }
    }

    /// A version that there certainly was `keep` ago, or 0.
    fn as_old_as(&self, now: &Snapshot, keep: Duration) -> u64 {
        let mut seen = self.seen.lock();
        if seen.back().is_none_or(|(then, _)| then.elapsed() >= keep / LATENESS) {
            seen.push_back((Instant::now(), now.version));
        }
        let old = seen.partition_point(|(then, _)| then.elapsed() >= keep);
        seen.drain(..old.saturating_sub(1));
        if old > 0 { seen[0].1 } else { 0 }
    }

    async fn expired(
        &self,
        now: &Snapshot,
        time: impl Future<Output = Option<Duration>>,
        keep: Duration,
    ) -> Forgetting {
        let old = self.as_old_as(now, keep);
        let time = if old < self.first { time.await } else { None };
        let by = |age| time.map_or((Duration::ZERO, 0), |time| (time.saturating_sub(age), self.first));
        match now.expired_versions(old, by(keep + keep / LATENESS)) {
            none if none.is_empty() => none,
            _ => now.expired_versions(old, by(keep)),
        }
    }
}

impl<F: Fleet> Steward<'_, F> {
    /// `time` is since 1970, and is awaited only if it matters. Files are swept within `grace` of their version.
    pub(super) async fn forget_versions(
        &self,
        expiry: &Expiry,
        time: impl Future<Output = Option<Duration>>,
        grace: Duration,
    ) -> Result<()> {
        let (now, checkpoint) = (self.fleet.catalog().known(), self.fleet.catalog().oldest());
        let (mut forgetting, mut why) =
            (expiry.expired(&now, time, self.options.keep_versions).await, "they are old");
        let has_waited = expiry.gave_way.lock().is_none_or(|then| then.elapsed() >= grace);
        if forgetting.is_empty() && has_waited && self.is_short_of_room(&now) {
            *expiry.gave_way.lock() = Some(Instant::now());
            (forgetting, why) = (now.oldest_versions(checkpoint), "a disk is nearly full");
        }
        if forgetting.is_empty() {
            (forgetting, why) =
                (now.surplus_versions(checkpoint, Allowance::default()), "there are too many");
        }
        if !forgetting.is_empty() {
            let versions = forgetting.len();
            self.fleet.commit(Change::ForgetVersions(forgetting)).await?;
            tracing::info!(versions, why, "forgot earlier versions of tables");
        }
        Ok(())
    }

    fn is_short_of_room(&self, now: &Snapshot) -> bool {
        let survey = self.survey.lock();
        let answering = survey.workers.values().filter(|seen| !seen.is_silent());
        let tight = Vec::from_iter(
            answering.filter_map(|seen| Some((seen, seen.room.filter(|&it| it < ROOM_WANTED)?))),
        );
        let files = if tight.is_empty() { return false } else { now.past.files() };
        tight.into_iter().any(|(seen, room)| {
            room < seen.unlisted.keys().filter_map(|id| files.get(id)).map(|it| it.stored.info.bytes).sum()
        })
    }
}
