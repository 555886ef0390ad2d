//! Noticing that this worker's disk has stopped answering, while the worker itself still does.
//!
//! A coordinator cannot tell that from a long queue of builds, so it would wait for ever. The worker can: it knows how long
//! each call to its disk has taken. While one is overdue it fails whatever would wait for the disk, and is then passed over
//! like a worker that is down.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::WorkerNode;

/// Opening a segment reads only its footer.
pub(super) const OPENS_WITHIN: Duration = Duration::from_secs(10);
/// Enough to write or check the largest segments, several at once, on a slow disk.
pub(super) const ENDS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// When each call that is under way will be overdue.
#[derive(Default)]
pub(super) struct Deadlines(Mutex<BTreeSet<(Instant, u64)>>);

struct Watched<'a>(&'a Deadlines, (Instant, u64));

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Deadlines {
    pub fn watch<T>(&self, within: Duration, call: impl FnOnce() -> T) -> T {
        let watched = Watched(self, (Instant::now() + within, rand::random()));
        self.0.lock().insert(watched.1);
        call()
    }

    fn overdue(&self) -> Option<(Instant, u64)> {
        self.0.lock().first().copied().filter(|(due, _)| *due < Instant::now())
    }
}

impl WorkerNode {
    pub(crate) async fn unless_stuck<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let stuck = async {
            // It looks twice, since every call is overdue for a moment when the whole process has been paused.
            loop {
                let overdue = self.copies.deadlines.overdue();
                sleep(LOOK_EVERY).await;
                if overdue.is_some() && overdue == self.copies.deadlines.overdue() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = stuck => Err(self.stuck()),
        }
    }

    pub(super) fn require_unstuck(&self) -> Result<()> {
        self.copies.deadlines.overdue().map_or(Ok(()), |_| Err(self.stuck()))
    }

    fn stuck(&self) -> Error {
        Error::transient("disk_stuck", format!("the disk of {} does not answer", self.name))
    }
}
