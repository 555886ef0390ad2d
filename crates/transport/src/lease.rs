//! The right to go on working.
//!
//! A cancel cannot reach a worker that is cut off, and a coordinator that is paused sends none. So a
//! task may only run for a short term, measured on the worker's own clock, and its asker keeps
//! extending that term while it wants the reply. No clocks are compared. A lease that has lapsed stays
//! lapsed, whatever arrives late; that costs a retry and nothing else.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use uuid::Uuid;

use crate::Request;

/// Long enough to outlast several lost renewals, and short enough that work stops within two seconds.
pub(crate) const TERM: Duration = Duration::from_millis(1200);

/// Extends the leases of these tasks. With none, it only asks whether the node is there.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Renew {
    pub tasks: Vec<Uuid>,
    /// It is sent back, to show that large packets get through both ways.
    pub padding: Vec<u8>,
}

impl Request for Renew {
    const METHOD: &'static str = "renew";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<u8>;
}

/// A task's lease. It ends when it lapses, when the task is cancelled, and when the handler returns.
/// The handler's future is dropped at that moment; work on other threads must `check` for itself.
#[derive(Clone, Debug)]
pub struct Lease(Arc<Term>);

#[derive(Debug)]
struct Term {
    granted: Instant,
    /// Microseconds from `granted` to the end. Zero once it has ended.
    length: AtomicU64,
}

impl Lease {
    /// An error once the work should stop. It costs one reading of the clock.
    pub fn check(&self) -> Result<()> {
        if self.remaining().is_zero() { Err(lapsed()) } else { Ok(()) }
    }

    fn remaining(&self) -> Duration {
        Duration::from_micros(self.0.length.load(Relaxed)).saturating_sub(self.0.granted.elapsed())
    }

    fn renew(&self) {
        let now = self.0.granted.elapsed().as_micros() as u64;
        let extend = |length| (now < length).then_some(now + TERM.as_micros() as u64);
        self.0.length.fetch_update(Relaxed, Relaxed, extend).ok();
    }

    async fn lapse(&self) {
        while self.check().is_ok() {
            tokio::time::sleep(self.remaining()).await;
        }
    }
}

fn lapsed() -> Error {
    Error::transient(Code::LeaseLapsed, "the task was cancelled, or its lease was not renewed in time")
}

/// The leases of the tasks that are running on this node.
#[derive(Default)]
pub(crate) struct Leases(Mutex<HashMap<Uuid, Lease>>);

impl Leases {
    /// Runs `work` for as long as the lease of `task` lasts.
    pub async fn hold<T, F>(&self, task: Uuid, work: impl FnOnce(Lease) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let length = AtomicU64::new(TERM.as_micros() as u64);
        let lease = Lease(Arc::new(Term { granted: Instant::now(), length }));
        self.0.lock().insert(task, lease.clone());
        let held = Held { leases: self, task, lease: lease.clone() };
        tokio::select! {
            biased;
            result = work(lease) => result,
            () = held.lease.lapse() => Err(lapsed()),
        }
    }

    pub fn renew(&self, tasks: &[Uuid]) {
        let leases = self.0.lock();
        tasks.iter().filter_map(|task| leases.get(task)).for_each(Lease::renew);
    }
}

struct Held<'a> {
    leases: &'a Leases,
    task: Uuid,
    lease: Lease,
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.lease.0.length.store(0, Relaxed);
        self.leases.0.lock().remove(&self.task);
    }
}
