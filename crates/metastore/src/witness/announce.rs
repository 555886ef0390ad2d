//! Workers keep telling every coordinator where they are, and how far their mirrors go.
//!
//! A catalog that is old or empty may not know a worker, or may have an address that it has left. And a mirror
//! may lose what a coordinator believes it to have. Nothing else would bring either to light.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ballpark_catalog::{LAPSE, Reach, Snapshot, Worker};
use ballpark_error::Result;
use ballpark_transport::{Request, Router};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::marks::Marks;
use crate::membership::Join;
use crate::{Member, Metastore};
use ballpark_node::with;

const WITH_A_MIRROR_EVERY: Duration = Duration::from_millis(500);
/// Most workers have none, and there may be thousands.
const WITHOUT_EVERY: Duration = Duration::from_secs(5);
const TAKE_LEAVE_WITHIN: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Announce {
    from: Join,
    mirror: Reach,
    marks: Marks,
    /// Its folder has been put back from a copy, or it has been out of contact.
    may_lack_marks: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Heeded {
    /// The catalog has the worker at another address, or has given its name to one that is now away. So it should join again.
    is_misplaced: bool,
    /// For one that should have been told of them, and was away.
    marks: Marks,
    /// They are those of a coordinator that is serving.
    are_current: bool,
}

impl Request for Announce {
    const METHOD: &'static str = "announce";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Heeded;
}

/// The worker has been told to stop, and so will probably be back.
#[derive(Serialize, Deserialize)]
struct Stopping(Join);

impl Request for Stopping {
    const METHOD: &'static str = "stopping";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = ();
}

pub(super) fn routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    router
        .call(with(metastore, |metastore, announce: Announce| async move { metastore.heed(announce).await }))
        .call(with(metastore, |metastore, Stopping(from)| async move { metastore.note_stop(&from) }))
}

impl Metastore {
    fn note_stop(&self, from: &Join) -> Result<()> {
        self.require_own(from)?;
        if let Some(known) = self.catalog.known().workers.get(&from.worker.name) {
            self.witnesses.stopped.lock().insert(known.name.clone(), (known.joined, Instant::now()));
        }
        Ok(())
    }

    async fn heed(&self, Announce { from, mirror, marks, may_lack_marks }: Announce) -> Result<Heeded> {
        let worker = &from.worker;
        self.require_own(&from)?;
        // One that the catalog lacks may have been retired, and does not come back.
        let is_misplaced = |snapshot: &Snapshot| {
            snapshot
                .workers
                .get(&worker.name)
                .is_some_and(|it| it.disk == worker.disk && it.address != worker.address)
        };
        let mut snapshot = self.catalog.known();
        if mirror.end > snapshot.version || is_misplaced(&snapshot) {
            snapshot = self.catalog.unconfirmed().await?;
        }
        if mirror.end > snapshot.version || !self.doubts.has_heard(worker, mirror.end > 0) {
            self.meet(&from).await?;
        }
        self.weigh_word_of(worker, marks).await?;
        self.marks.write().await;
        if let Some(known) = snapshot.workers.get(&worker.name)
            && let Some(believed) = self.witnesses.reaches.lock().get_mut(&(known.name.clone(), known.joined))
            && mirror.end < believed.end
        {
            *believed = mirror;
        }
        let standing = self.catalog.standing();
        let is_serving = standing.is_confirmed() && standing.unread_for() < LAPSE;
        let (snapshot, own) = (self.catalog.known(), self.marks.get());
        let is_owed = own != marks
            && own.cluster == self.catalog.cluster()
            && self.bears_out(&own)
            && (may_lack_marks || self.markers(&snapshot).iter().any(|marker| marker.name == worker.name));
        let is_successor = |it: &Worker| it.disk != worker.disk && !it.retiring;
        let is_replaced = snapshot.workers.get(&worker.name).is_some_and(is_successor);
        // Its copies would be struck out, and it may be only paused.
        let successor_holds_nothing =
            || !snapshot.segments().any(|stored| stored.holders.contains(&worker.name));
        Ok(Heeded {
            is_misplaced: is_misplaced(&snapshot)
                || is_replaced && self.is_away(&worker.name).await && successor_holds_nothing(),
            marks: if is_owed { own } else { Marks::default() },
            are_current: may_lack_marks && is_serving,
        })
    }
}

impl Member {
    /// Joins through these coordinators, calls `joined`, and stays known to them all. Returns only if it is refused.
    pub async fn belong(&self, coordinators: &[String], joined: impl FnOnce()) -> Result<()> {
        self.peers.set_relays(coordinators);
        let is_joining = AtomicBool::new(true);
        let joining = async {
            self.join(coordinators).await?;
            is_joining.store(false, Relaxed);
            self.marks.note_serving();
            joined();
            tokio::join!(self.clock.keep(), self.contact.watch());
            Ok(())
        };
        let announcing = coordinators.iter().map(|address| self.announce_to(address, &is_joining));
        tokio::try_join!(joining, try_join_all(announcing)).map(drop)
    }

    /// Tells the coordinators that it is stopping, so that changes which need it wait for longer than after a crash.
    pub async fn take_leave(&self, coordinators: &[String]) {
        let stopping = Stopping(self.introduction());
        let telling = coordinators.iter().map(|address| self.peers.call(address, &stopping));
        _ = timeout(TAKE_LEAVE_WITHIN, join_all(telling)).await;
    }

    async fn announce_to(&self, coordinator: &str, is_joining: &AtomicBool) -> Result<()> {
        loop {
            let mirror = self.mirror.reach().await.unwrap_or_default();
            let announce = Announce {
                from: self.introduction(),
                mirror: mirror.unwrap_or_default(),
                marks: self.marks.get(),
                may_lack_marks: self.marks.is_copy() || !self.contact.is_unbroken(),
            };
            let asked = Instant::now();
            let heeded = match announce.from.cluster {
                Some(_) => {
                    let reply = self.peers.call(coordinator, &announce).await;
                    if reply.is_err() {
                        self.contact.note_failure(coordinator, asked).await;
                    }
                    reply.unwrap_or_default()
                }
                None => Heeded::default(),
            };
            match heeded.are_current {
                true => {
                    self.marks.bring_up_to(heeded.marks);
                    self.contact.note_current(asked);
                }
                false => self.marks.raise(heeded.marks),
            }
            self.marks.write().await;
            if heeded.is_misplaced && !is_joining.swap(true, Relaxed) {
                // If it fails, the next announcement has the same reply.
                let _ = self.peers.call(coordinator, &announce.from).await;
                is_joining.store(false, Relaxed);
            }
            // A worker may be given a mirror at any moment.
            for _ in 0..WITHOUT_EVERY.as_millis() / WITH_A_MIRROR_EVERY.as_millis() {
                sleep(WITH_A_MIRROR_EVERY).await;
                if self.marks.is_copy() || self.mirror.reach().await.is_ok_and(|reach| reach.is_some()) {
                    break;
                }
            }
        }
    }
}
