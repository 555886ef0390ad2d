//! When a retiring worker may leave the catalog, and so be stopped for good.
//!
//! It stays until its files have been swept, which waits for their new copies to be seen in place. Until then it may turn out
//! to have the last one. It stays for as long as the history has any of its segments, since an older snapshot may name it as
//! their holder. And it stays until others have all the copies of what it holds of open loads, transactions, dropped tables
//! and earlier versions.
//!
//! One that is silent may only be paused or cut off, so it is taken to have all that it last had. Once it is away, it waits only
//! for those copies, and in the end only for a first one. So it never leaves with the last copy of a version. That must expire
//! first, or be [given up](super::lost).

use ballpark_catalog::{Change, History, Worker};
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use itertools::Itertools;

use super::departed::staying;
use super::repair::View;
use super::{InUse, Steward};
use crate::copies::Fleet;

/// After so many times as long as makes it away, which is by default a quarter of an hour, one copy elsewhere is enough.
const GONE_AFTER: u32 = 15;

impl<F: Fleet> Steward<'_, F> {
    /// `in_use` is awaited only if it matters.
    pub async fn dismiss_retired(&self, in_use: impl Future<Output = InUse>) -> Result<()> {
        let history = self.fleet.catalog().referenced();
        let retiring = history.latest().workers.values().filter(|it| it.retiring);
        let drained = retiring.filter(|it| self.is_drained(it, &history));
        let drained = drained.filter_map(|it| Some((it, self.scarce_orphans(it, &history)?))).collect_vec();
        let in_use =
            if drained.iter().all(|(_, files)| files.is_empty()) { InUse::default() } else { in_use.await };
        for (worker, files) in drained {
            if !files.iter().any(|id| in_use.uncommitted.contains(id)) {
                self.fleet.commit(Change::Remove { worker: worker.name.clone() }).await?;
                tracing::info!(worker = worker.name, "a worker has retired, and can be stopped");
            }
        }
        Ok(())
    }

    fn is_drained(&self, worker: &Worker, history: &History) -> bool {
        let (survey, snapshot) = (self.survey.lock(), history.latest());
        let Some(seen) = survey.workers.get(&worker.name) else { return false };
        let is_away = seen.is_away(self.fleet.now(), self.options.away_after);
        let may_have_some = !seen.listed.is_empty()
            || seen.taken.is_none()
            || seen.unlisted.keys().any(|id| history.contains(id));
        (seen.was_retiring || seen.is_silent())
            && (!may_have_some || is_away)
            && !snapshot.replicas.has_member(&worker.name)
            && snapshot.segments().all(|stored| !stored.holders.contains(&worker.name))
    }

    /// Its files that the catalog does not know, and that too few of the staying workers have. `None` if too few have one that
    /// the catalog keeps.
    fn scarce_orphans(&self, worker: &Worker, history: &History) -> Option<Vec<SegmentId>> {
        let (survey, snapshot) = (self.survey.lock(), history.latest());
        let (seen, spares) = (survey.workers.get(&worker.name)?, survey.spares());
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let are_few = |holders: &[&String]| !view.are_enough(&staying(holders, snapshot));
        let is_gone = seen.is_away(self.fleet.now(), self.options.away_after.saturating_mul(GONE_AFTER));
        let is_needed = history.kept_files().filter(|file| seen.may_have(&worker.name, file)).any(|file| {
            let holders = survey.holders_of(&file, &spares);
            let is_one_enough = is_gone && !history.contains(&file.stored.info.id);
            if is_one_enough { holders.is_empty() } else { are_few(&holders) }
        });
        let scarce = seen.unlisted.keys().filter(|id| are_few(spares.get(id).map_or(&[], Vec::as_slice)));
        (!is_needed).then(|| scarce.copied().collect())
    }
}
