//! The right to go on working.
//!
//! A cancel cannot reach a worker that is cut off, and a coordinator that is paused sends none. So a
//! task may only run for a short term, measured on the worker's own clock, and its asker keeps
//! extending that term while it wants the reply. No clocks are compared. A lease that has lapsed stays
//! lapsed, whatever arrives late; that costs a retry and nothing else.
//!
//! Time in which the worker is kept off the processor does not count. It could hear no renewal meanwhile, and did next to no work.
//! Otherwise a starved cluster would lose every task half way, and would stay starved by doing them again.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::Request;

/// Long enough to outlast several lost renewals, and short enough that work stops within two seconds.
pub(crate) const TERM: Duration = Duration::from_millis(1200);
/// A wait is counted in steps of this length. One that ends over half a step late has been starved.
const STEP: Duration = Duration::from_millis(200);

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

#[derive(Debug, Default)]
struct Term {
    has_ended: AtomicBool,
    /// For how long from now it has last been renewed.
    renewed: watch::Sender<Duration>,
}

impl Lease {
    /// An error once the work should stop.
    pub fn check(&self) -> Result<()> {
        if self.0.has_ended.load(Relaxed) { Err(lapsed()) } else { Ok(()) }
    }

    async fn lapse(&self) {
        let mut renewals = self.0.renewed.subscribe();
        loop {
            let term = TERM.max(*renewals.borrow_and_update());
            tokio::select! {
                biased;
                _ = renewals.changed() => {}
                () = awake_for(term) => return,
            }
        }
    }
}

/// Sleeps for so long, not counting the time in which this process has been starved or paused.
pub async fn awake_for(mut time: Duration) {
    while !time.is_zero() {
        let (step, began) = (time.min(STEP), Instant::now());
        sleep(step).await;
        let slept = began.elapsed();
        time = time.saturating_sub(if slept > step + STEP / 2 { step } else { slept });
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
        let lease = Lease(Arc::default());
        self.0.lock().insert(task, lease.clone());
        let held = Held { leases: self, task, lease: lease.clone() };
        tokio::select! {
            biased;
            result = work(lease) => result,
            () = held.lease.lapse() => Err(lapsed()),
        }
    }

    pub fn renew(&self, tasks: &[Uuid]) {
        self.renew_for(tasks, TERM);
    }

    pub fn renew_for(&self, tasks: &[Uuid], term: Duration) {
        let leases = self.0.lock();
        tasks.iter().filter_map(|task| leases.get(task)).for_each(|it| _ = it.0.renewed.send_replace(term));
    }
}

struct Held<'a> {
    leases: &'a Leases,
    task: Uuid,
    lease: Lease,
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.lease.0.has_ended.store(true, Relaxed);
        self.leases.0.lock().remove(&self.task);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::pending;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_lease_runs_out_only_in_time_that_its_worker_is_awake_for() {
        let leases = Leases::default();
        let mut held = pin!(leases.hold(Uuid::new_v4(), |_| pending::<Result<()>>()));
        assert!(timeout(STEP / 2, &mut held).await.is_err());
        std::thread::sleep(TERM);
        assert!(timeout(STEP / 2, &mut held).await.is_err(), "it could hear no renewal meanwhile");
        assert_eq!(held.await, Err(lapsed()));
    }
}
