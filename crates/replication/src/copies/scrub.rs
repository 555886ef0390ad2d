//! Finding copies that have rotted, and taking them out of use.
//!
//! Queries check what they read, but they prefer one copy and recent rows. The others are read here, slowly
//! enough that the disk should not notice, and nothing that is read stays in memory. Rot seldom comes alone, though, so one bad
//! copy, whoever finds it, has the whole disk checked in a hurry.
//!
//! A disk that has died still lists its files, and gives those that are mapped, from the kernel's caches. So each inventory
//! has one copy read from the disk itself, and all of them if that fails.
//!
//! A bad copy goes into quarantine. Only a good copy, or the sweep, gets rid of it, and each pass and each
//! start of the worker gives it another chance.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Result};
use ballpark_node::disk::CREATES_WITHIN;
use ballpark_storage::{Kept, Segment, SegmentId};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use crate::SegmentStore;

/// About 90 GB a day.
const CALM_BYTES_PER_SECOND: u64 = 1 << 20;
const HURRIED_BYTES_PER_SECOND: u64 = 64 << 20;
/// What opening a file is reckoned to cost.
const FILE_BYTES: u64 = 1 << 20;
const BETWEEN_PASSES: Duration = Duration::from_secs(600);

impl SegmentStore {
    /// To be called after reading one of these segments gave the error `corrupt`. Quarantines the bad copies, so
    /// that the next reader fetches good ones. Upkeep finds them missing, and restores them.
    pub async fn distrust(self: &Arc<Self>, segments: &[SegmentId]) {
        for &id in segments {
            let turn = self.copies.turn(id).await;
            if let Err(error) = self.in_turn(turn, move |node| Ok(node.verified_copy(id))).await {
                tracing::warn!(segment = %id, %error, "could not check a copy");
            }
        }
    }

    pub async fn scrub(self: &Arc<Self>) {
        self.retry_quarantined().await;
        loop {
            let calmly = async {
                sleep(BETWEEN_PASSES).await;
                self.check_all(CALM_BYTES_PER_SECOND).await;
            };
            tokio::select! {
                () = calmly => {}
                () = self.copies.rot_found.notified() => self.check_all(HURRIED_BYTES_PER_SECOND).await,
            }
            self.retry_quarantined().await;
        }
    }

    pub async fn trim_cache(self: &Arc<Self>) {
        loop {
            sleep(BETWEEN_PASSES).await;
            let trim = |node: &Self| {
                node.cache.trim();
                node.copies.masks.tidy();
                Ok(())
            };
            _ = self.on_disk(trim).await;
        }
    }

    async fn retry_quarantined(self: &Arc<Self>) {
        for copy in self.on_disk(|node| node.store.list_quarantined()).await.unwrap_or_default() {
            let turn = self.copies.turn(copy.id).await;
            if self.in_turn(turn, move |node| node.store.release(copy.id)).await.is_ok() {
                tracing::warn!(segment = %copy.id, "a quarantined copy is sound after all");
            }
        }
    }

    async fn check_all(self: &Arc<Self>, bytes_per_second: u64) {
        let mut kept = self.on_disk(|node| node.store.list()).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "could not list the copies to scrub");
            Vec::new()
        });
        // A worker that restarts often still gets round to every copy.
        kept.shuffle(&mut rand::rng());
        for copy in kept {
            self.distrust(&[copy.id]).await;
            sleep(Duration::from_secs_f64((copy.bytes + FILE_BYTES) as f64 / bytes_per_second as f64)).await;
        }
    }

    /// The copies that count: without those that the disk no longer gives, and with those that it gives again.
    pub(super) fn spot_checked(&self) -> Result<Vec<Kept>> {
        for copy in self.store.list_quarantined()? {
            _ = self.open_kept(copy.id);
        }
        let is_readable = |id| self.unless_unsound(id, self.require_readable(id).map(Some)).is_some();
        let mut kept = self.store.list()?;
        if kept.choose(&mut rand::rng()).is_some_and(|copy| !is_readable(copy.id)) {
            kept.retain(|copy| is_readable(copy.id));
        }
        if !kept.is_empty() || !self.store.list_unreadable().is_empty() {
            self.disk.note_whether_it_gives_copies(!kept.is_empty());
        } else if self.disk.gives_no_copy() {
            // No copy is left to show that the fault has passed.
            let trial = self.disk.watch(CREATES_WITHIN, || self.store.require_trial_readable());
            if trial.is_ok() {
                self.disk.note_whether_it_gives_copies(true);
            }
        }
        Ok(kept)
    }

    pub(super) fn require_readable(&self, id: SegmentId) -> Result<()> {
        self.disk.watch_opening(|| self.store.require_readable(id))
    }

    /// The kept copy, or else a cached one.
    pub(super) fn open_copy(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.unless_unsound(id, self.open_kept(id)).or_else(|| self.cache.get(id))
    }

    /// The same, with every byte checked. A cached one that fails is simply dropped.
    pub(super) fn verified_copy(&self, id: SegmentId) -> Option<Arc<Segment>> {
        let verified = |segment: Arc<Segment>| segment.verify().map(|()| segment);
        let kept = self.require_readable(id).and_then(|()| self.open_kept(id)?.map(verified).transpose());
        let cached = || verified(self.cache.get(id)?).inspect_err(|_| self.cache.remove(id)).ok();
        self.unless_unsound(id, kept).or_else(cached)
    }

    fn open_kept(&self, id: SegmentId) -> Result<Option<Arc<Segment>>> {
        self.disk.watch_opening(|| self.store.get(id))
    }

    /// A copy that cannot be read does not count, whatever the error.
    fn unless_unsound<T>(&self, id: SegmentId, read: Result<Option<T>>) -> Option<T> {
        read.unwrap_or_else(|error| {
            if error.code == Code::Corrupt {
                tracing::error!(segment = %id, %error, "quarantining a corrupt copy");
                self.store.quarantine(id);
                self.copies.rot_found.notify_one();
            } else if self.store.note_unreadable(id) {
                tracing::error!(segment = %id, %error, "a copy cannot be read");
                self.copies.rot_found.notify_one();
            }
            None
        })
    }
}
