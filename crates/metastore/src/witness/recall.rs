//! Asking a few workers for their marks beside every read of the catalog.
//!
//! Another coordinator may have acknowledged a change, and failed to reach this one. It need not be one that this one's log
//! lists, since it may have been started on a catalog of its own in this one's place. A query may begin while no worker answers,
//! but it does not end until one has, even if it needs none for its rows.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::TRY_AGAIN_AFTER;
use super::marks::{Marks, RecallMarks};
use crate::Metastore;

/// A reader asks one worker more than it waits for, so that a slow one costs nothing.
const RECALLED_FROM: usize = 2;
const RECALL_WITHIN: Duration = Duration::from_millis(200);
const CHECK_WITHIN: Duration = Duration::from_secs(3);

/// A snapshot that was taken while no worker answered.
#[derive(Clone, Copy)]
pub struct UncheckedRead {
    asked: Instant,
    lost_number: u64,
}

impl Metastore {
    /// With `awaits_a_worker`, the first reply is waited for however far it has to come.
    pub(super) async fn read_snapshot(
        &self,
        may_leave: bool,
        awaits_a_worker: bool,
    ) -> Result<Arc<Snapshot>> {
        let read = || self.catalog.latest_in_a_hurry(!may_leave);
        let asked = Instant::now();
        let (snapshot, recalled) = tokio::join!(read(), self.recall_marks(awaits_a_worker));
        let mut snapshot = snapshot?;
        let is_news = |marks: &Marks| marks.acknowledged > snapshot.version || !self.bears_out(marks);
        if let Some(news) = recalled.iter().copied().filter(is_news).max_by_key(|marks| marks.acknowledged) {
            // Most likely it was acknowledged during the read.
            snapshot = read().await?;
            if !self.bears_out(&news) {
                self.weigh(news).await?;
                snapshot = read().await?;
            }
        }
        if !recalled.is_empty() {
            let mut last = self.witnesses.recalled.lock();
            *last = Some(asked).max(*last);
        }
        Ok(snapshot)
    }

    async fn recall_marks(&self, awaits_a_worker: bool) -> Vec<Marks> {
        let (snapshot, mut recalled) = (self.catalog.known(), Vec::new());
        // One that is retiring is told nothing, but may have the only copies in reach.
        let retiring =
            snapshot.workers.values().filter(|it| it.retiring && !self.peers.is_silent(&it.address));
        let markers = self.markers(&snapshot);
        let asked =
            if markers.is_empty() { retiring.collect() } else { markers }.into_iter().take(RECALLED_FROM + 1);
        let replies: FuturesUnordered<_> = asked.map(|worker| self.order(worker, RecallMarks)).collect();
        let mut replies = replies.filter_map(|reply| ready(reply.ok())).take(RECALLED_FROM);
        if awaits_a_worker {
            recalled.extend(replies.next().await);
        }
        let recalling = async {
            while let Some(marks) = replies.next().await {
                recalled.push(marks);
            }
        };
        let _ = timeout(RECALL_WITHIN, recalling).await;
        recalled
    }

    /// For a snapshot that has just been taken. `None` if a worker has said how far the log has gone, since it was `asked` for.
    pub fn unchecked_read(&self, asked: Instant) -> Option<UncheckedRead> {
        let is_unchecked =
            *self.witnesses.recalled.lock() < Some(asked) && !self.catalog.known().workers.is_empty();
        is_unchecked.then(|| UncheckedRead { asked, lost_number: self.doubts.lost_number.load(Relaxed) })
    }

    /// For a reader that has no way to say that it waits.
    pub async fn require_checked_read(&self, asked: Instant) -> Result<()> {
        let Some(read) = self.unchecked_read(asked) else { return Ok(()) };
        let message =
            "no worker answers, so this coordinator cannot tell that its catalog is current; try again";
        timeout(CHECK_WITHIN, self.check_read(read))
            .await
            .map_err(|_| Error::transient(Code::CatalogUnavailable, message))?
    }

    /// For a listing. A coordinator with an embedded catalog may have been replaced, and only a worker could tell it.
    /// One that the operator has vouched for serves without them.
    pub async fn require_not_replaced(&self, asked: Instant) -> Result<()> {
        if !self.doubts.is_trusted()
            && self.unchecked_read(asked).is_some()
            && self.catalog.folder().await.is_some()
        {
            return self.require_checked_read(asked).await;
        }
        Ok(())
    }

    /// Returns once a worker has. Fails if the log then turns out to have lacked something.
    pub async fn check_read(&self, read: UncheckedRead) -> Result<()> {
        while self.unchecked_read(read.asked).is_some() {
            match self.read_snapshot(false, true).await {
                Err(error) if self.catalog.has_renounced() => return Err(error),
                _ if self.unchecked_read(read.asked).is_some() => sleep(TRY_AGAIN_AFTER).await,
                _ => {}
            }
        }
        if self.doubts.lost_number.load(Relaxed) > read.lost_number {
            let message =
                "this coordinator's catalog was out of date when the query began; run the query again";
            return Err(Error::user(Code::SnapshotGone, message));
        }
        Ok(())
    }
}
