//! Forgetting the earlier versions of tables: those that are old enough, those that cost too much, and those whose room a disk needs.
//!
//! The catalog chooses which. Once an entry has forgotten a version, the sweep finds the files that only it had.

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
    /// The newest version at some moment. Whatever the clocks say, those that had ended by then grow old.
    seen: Mutex<(Instant, u64)>,
    /// When versions last gave way to a full disk.
    gave_way: Mutex<Option<Instant>>,
}

impl Expiry {
    pub fn new(now: &Snapshot) -> Self {
        Self { seen: Mutex::new((Instant::now(), now.version)), gave_way: Mutex::default() }
    }

    fn expired(&self, now: &Snapshot, time: Duration, keep: Duration) -> Forgetting {
        let mut seen = self.seen.lock();
        let is_old = seen.0.elapsed() >= keep;
        let version = if is_old { std::mem::replace(&mut *seen, (Instant::now(), now.version)).1 } else { 0 };
        match now.expired_versions(time.saturating_sub(keep + keep / LATENESS), version) {
            none if none.is_empty() => none,
            _ => now.expired_versions(time.saturating_sub(keep), version),
        }
    }
}

impl<F: Fleet> Steward<'_, F> {
    /// `time` is since 1970, by a clock that follows no jump ahead. Files are swept within `grace` of their version.
    pub(super) async fn forget_versions(
        &self,
        expiry: &Expiry,
        time: Duration,
        grace: Duration,
    ) -> Result<()> {
        let (now, checkpoint) = (self.fleet.catalog().known(), self.fleet.catalog().oldest());
        let (mut forgetting, mut why) =
            (expiry.expired(&now, time, self.options.keep_versions), "they are old");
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
            room < seen.unlisted.keys().filter_map(|id| files.get(id)).map(|(file, _)| file.info.bytes).sum()
        })
    }
}
