//! Removing the files that nothing refers to: those of broken loads, dropped tables, replaced segments and
//! moved copies.
//!
//! This is the one step of upkeep that could lose data. A file that looks like an orphan may be part of a
//! load that commits a moment later, and the leader may be paused for any time between looking and acting.
//! So the order is:
//!
//! 1. take the worker's inventory;
//! 2. commit a *fence*, after which the catalog refuses any change that was begun before it, and have it
//!    witnessed, so that a rolled-back catalog catches up at least that far;
//! 3. tell the worker to remove what the fenced snapshot does not list, *unless it has been asked to keep it
//!    since the inventory*.
//!
//! Take any change that names the worker as the holder of a file. If it commits before the fence, the
//! snapshot lists the file. If after, it was begun after the inventory, and whoever made it asked the worker
//! to keep the file later still: so either the worker ignores the order, or it had already obeyed and fetched
//! the file again. No clock comes into it. The grace and [`InUse`] only spare honest work from being redone.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, Snapshot};
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use futures::{StreamExt, stream};

use super::Steward;
use super::notes::LastWord;
use super::repair::View;
use super::survey::Sighting;
use crate::copies::{Evict, Fleet, Remove, Stamp};

const REMOVALS_AT_ONCE: usize = 16;

/// What coordinators need that the catalog's history does not show.
#[derive(Default)]
pub struct InUse {
    pub uncommitted: HashSet<SegmentId>,
    /// The oldest snapshot that a running query or export reads.
    pub oldest_snapshot: Option<u64>,
    /// For each coordinator, the oldest snapshot of which a query reads an earlier version of a table.
    pub pasts: Vec<u64>,
    /// Of the coordinators that do not answer.
    pub last_words: Vec<Arc<LastWord>>,
}

/// Files that one inventory showed and the catalog did not list.
struct Suspects {
    worker: String,
    taken: Stamp,
    files: Vec<SegmentId>,
}

impl<F: Fleet> Steward<'_, F> {
    /// Removes what has been unlisted for `grace`. `in_use` is awaited only if there is any.
    pub async fn sweep(&self, grace: Duration, in_use: impl Future<Output = InUse>) -> Result<()> {
        self.sweep_caches().await;
        let mut suspects = self.unlisted_for(grace);
        self.acquit(&mut suspects, &self.fleet.catalog().known(), &InUse::default());
        if suspects.is_empty() {
            return Ok(());
        }
        let in_use = in_use.await;
        let latest = self.fleet.latest().await?;
        self.acquit(&mut suspects, &latest, &in_use);
        self.spare_for_readers(&mut suspects, &latest, in_use.oldest_snapshot);
        if suspects.is_empty() {
            return Ok(());
        }

        let fenced = self.fleet.commit(Change::Sweep { horizon: latest.version + 1 }).await?;
        self.fleet.make_final(fenced.version).await?;
        self.acquit(&mut suspects, &fenced, &in_use);
        let removals: Vec<_> = suspects.into_iter().map(|guilty| self.remove(guilty, &fenced)).collect();
        stream::iter(removals).buffer_unordered(REMOVALS_AT_ONCE).collect::<()>().await;
        Ok(())
    }

    /// Caches need no fence: a segment that is still wanted is merely fetched again.
    async fn sweep_caches(&self) {
        let take = |(name, seen): (&String, &mut Sighting)| (name.clone(), std::mem::take(&mut seen.cached));
        let mut caches: Vec<_> = self.survey.lock().workers.iter_mut().map(take).collect();
        if caches.iter().all(|(_, cached)| cached.is_empty()) {
            return;
        }
        let prefetched: HashSet<_> = self.uncommitted.list().into_iter().collect();
        let (snapshot, referenced) = (self.fleet.catalog().known(), self.fleet.catalog().referenced());
        let past = snapshot.past.files();
        let is_stale =
            |id: &SegmentId| !referenced.contains(id) && !prefetched.contains(id) && !past.contains_key(id);
        caches.iter_mut().for_each(|(_, cached)| cached.retain(is_stale));
        let stale = caches.into_iter().filter(|(_, cached)| !cached.is_empty());
        let orders: Vec<_> =
            stale.filter_map(|(name, ids)| Some((snapshot.workers.get(&name)?, Evict(ids)))).collect();
        // One that fails is found again by the next inventory.
        let evictions: Vec<_> = orders.iter().map(|(worker, order)| self.fleet.call(worker, order)).collect();
        stream::iter(evictions).buffer_unordered(REMOVALS_AT_ONCE).count().await;
    }

    fn unlisted_for(&self, grace: Duration) -> Vec<Suspects> {
        let (survey, now) = (self.survey.lock(), self.fleet.now());
        let answering = survey.workers.iter().filter(|(_, seen)| !seen.is_silent());
        let suspects = answering.filter_map(|(worker, seen)| {
            let old = seen.unlisted.iter().filter(|(_, first)| now - **first >= grace);
            let files: Vec<_> = old.map(|(id, _)| *id).collect();
            let taken = seen.taken.filter(|_| !files.is_empty())?;
            Some(Suspects { worker: worker.clone(), taken, files })
        });
        suspects.collect()
    }

    /// Leaves only the files that nobody can need.
    fn acquit(&self, suspects: &mut Vec<Suspects>, snapshot: &Snapshot, in_use: &InUse) {
        if suspects.is_empty() {
            return;
        }
        let referenced = self.fleet.catalog().referenced();
        let read = in_use.pasts.iter().min().and_then(|&version| referenced.at(version));
        let (past, past_read) =
            (snapshot.past.files(), read.as_ref().map(|it| it.past.files()).unwrap_or_default());
        let survey = self.survey.lock();
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        for Suspects { worker, files, .. } in suspects.iter_mut() {
            let has_room = survey.workers.get(worker).is_some_and(|seen| seen.room != Some(0));
            let may_be_wanted = |id: &SegmentId| {
                past_read.contains_key(id) || has_room && in_use.last_words.iter().any(|it| it.covers(id))
            };
            files.retain(|id| !past.contains_key(id));
            files.retain(|id| match snapshot.segment(*id) {
                // A spare copy is worth keeping until the listed ones are all there, and in two zones if they can be.
                Some(stored) => !stored.holders.contains(worker) && view.needs_no_spare(stored),
                None => !(referenced.contains(id) || in_use.uncommitted.contains(id) || may_be_wanted(id)),
            });
        }
        suspects.retain(|suspects| !suspects.files.is_empty());
    }

    /// Of files that have been through [`Self::acquit`], leaves those that no running query or export can be reading.
    fn spare_for_readers(&self, suspects: &mut Vec<Suspects>, latest: &Snapshot, oldest_read: Option<u64>) {
        // The history speaks for the files of every snapshot that it has.
        if oldest_read.is_none_or(|oldest| oldest >= self.fleet.catalog().oldest()) {
            return;
        }
        for Suspects { files, .. } in suspects.iter_mut() {
            files.retain(|id| latest.segment(*id).is_some());
        }
        suspects.retain(|suspects| !suspects.files.is_empty());
    }

    async fn remove(&self, Suspects { worker, taken, files }: Suspects, snapshot: &Snapshot) {
        let Some(worker) = snapshot.workers.get(&worker) else { return };
        let segments = files.clone();
        match self.fleet.call(worker, &Remove { segments, unless_kept_since: Some(taken) }).await {
            Ok(()) => tracing::info!(worker = worker.name, files = files.len(), "swept"),
            Err(error) => tracing::warn!(worker = worker.name, %error, "could not sweep"),
        }
        // Whatever is still there starts its grace again at the next inventory.
        if let Some(seen) = self.survey.lock().workers.get_mut(&worker.name) {
            files.iter().for_each(|id| _ = seen.unlisted.remove(id));
        }
    }
}
