//! When a retiring worker may leave the catalog, and so be stopped for good.
//!
//! It stays until its files have been swept, which waits for their new copies to be seen in place. Until then it may turn out
//! to have the last one. Segments that have left their tables are not moved, so it also stays for as long as history has those:
//! an undo or an older snapshot may need them. And it stays until others have what it holds of open loads, transactions
//! and earlier versions of tables.
//!
//! One that is away may only be paused or cut off, so it leaves sooner only if others have the history's segments too.

use ballpark_catalog::{Change, History, Snapshot, Worker};
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use itertools::Itertools;

use super::survey::Survey;
use super::{InUse, Steward};
use crate::copies::Fleet;

impl<F: Fleet> Steward<'_, F> {
    /// `in_use` is awaited only if it matters.
    pub async fn dismiss_retired(&self, in_use: impl Future<Output = InUse>) -> Result<()> {
        let history = self.fleet.catalog().referenced();
        let snapshot = history.latest();
        let drained = snapshot.workers.values().filter(|it| it.retiring && self.is_drained(it, &history));
        let drained = drained.map(|worker| (worker, self.scarce_files(worker, snapshot))).collect_vec();
        let in_use =
            if drained.iter().all(|(_, files)| files.is_empty()) { InUse::default() } else { in_use.await };
        for (worker, files) in drained {
            let past = snapshot.past.files();
            if !files.iter().any(|id| in_use.uncommitted.contains(id) || past.contains_key(id)) {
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
        let may_have_some =
            seen.listed > 0 || seen.taken.is_none() || seen.unlisted.keys().any(|id| history.contains(id));
        (seen.was_retiring || seen.is_silent())
            && (!may_have_some || is_away && !may_have_last_copy(&worker.name, history, &survey))
            && !snapshot.replicas.has_member(&worker.name)
            && snapshot.segments().all(|stored| !stored.holders.contains(&worker.name))
    }

    /// Those that the catalog does not list, and that too few of the staying hosts have.
    fn scarce_files(&self, worker: &Worker, snapshot: &Snapshot) -> Vec<SegmentId> {
        let (survey, wanted) = (self.survey.lock(), snapshot.homes_among(0, |_| true).len());
        let is_scarce = |holders: &[&String]| {
            let staying =
                holders.iter().filter_map(|name| snapshot.workers.get(*name)).filter(|it| !it.retiring);
            holders.contains(&&worker.name) && staying.unique_by(|it| &it.host).count() < wanted
        };
        survey.spares().into_iter().filter(|(_, holders)| is_scarce(holders)).map(|(id, _)| id).collect()
    }
}

/// Whether the worker had a segment of the history that no answering worker has.
fn may_have_last_copy(worker: &String, history: &History, survey: &Survey) -> bool {
    let spares = survey.spares();
    history.departed(|id| !spares.contains_key(id)).any(|(stored, ..)| {
        let was_seen =
            survey.workers.get(worker).is_some_and(|seen| seen.unlisted.contains_key(&stored.info.id));
        was_seen || stored.holders.contains(worker)
    })
}
