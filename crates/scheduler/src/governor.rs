//! The one door to a worker's background work: all that its tasks wish for, and that no query waits for.
//!
//! Each kind of work keeps its own wishes, since only it can merge and rank them, and has the governor [attend](Governor::attend)
//! to them a job at a time. All jobs then share:
//!
//! - **One [lease](Interest)**, which the wishing tasks renew. When it lapses every job is dropped, and its threads stop at their
//!   next batch. What it has finished is kept, and its wish waits for the next query.
//! - **One queue for half of the threads**, in the order of [`Rank`].
//! - **A place behind the analysts who were there first.** New work begins only once the urgent tasks that were under way when it
//!   became due have ended. So a worker that can finish no task takes on nothing more. It does not wait for later ones, which may never let up.
//! - **One backlog**, so that a worker can say when it has nothing left to do.

use std::collections::BTreeSet;
use std::time::Duration;

use ballpark_error::Result;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::interest::{Asker, Interest};
use crate::pool::{Pool, Priority};

/// With fewer, the short seeks that other workers' passes wait for would queue behind this worker's long jobs.
const LEAST_THREADS: usize = 3;
/// A task that takes longer may be one that only the background work can cure.
const LONGEST_YIELD: Duration = Duration::from_secs(10);
/// A kind that must rest for so long, as for want of room, has nothing that it could do.
const LONG_REST: Duration = Duration::from_secs(10);

/// The order in which jobs get the governor's threads.
#[derive(Clone, Copy, PartialEq)]
pub enum Rank {
    /// Another worker's job waits for it.
    Awaited,
    /// Queries stay dear until it is done. If it yielded to them altogether, they would keep their own cure from running.
    Cure,
    /// It only saves time, and yields to every urgent task.
    Saving,
}

/// When a kind of work may run.
#[derive(Clone, Copy, PartialEq)]
pub enum When {
    /// Under the lease, and behind the urgent tasks that came first.
    Behind,
    /// Under the lease, for work that completes other work.
    Leased,
    /// For what repair has set off, which no query's cancel may stop.
    Always,
}

pub struct Governor {
    pub lease: Interest,
    pool: Pool,
    kinds: Mutex<Vec<State>>,
    wished: watch::Sender<()>,
    urgent: watch::Sender<UrgentTasks>,
}

/// Of one kind of work.
#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has found nothing to do since the last wish.
    Idle,
    Busy,
    /// Its wishes wait for the lease.
    Paused,
    Resting,
}

/// They are numbered as they come.
#[derive(Default)]
struct UrgentTasks {
    next: u64,
    under_way: BTreeSet<u64>,
}

/// A task that may wish for background work, for as long as it is under way.
pub struct Wisher<'a> {
    urgent: Option<(&'a watch::Sender<UrgentTasks>, u64)>,
    _asker: Asker,
}

impl Drop for Wisher<'_> {
    fn drop(&mut self) {
        self.urgent.inspect(|(tasks, number)| tasks.send_modify(|it| _ = it.under_way.remove(number)));
    }
}

impl Governor {
    /// For a worker whose tasks have this pool.
    pub fn beside(tasks: &Pool) -> Self {
        let (lease, kinds, wished, urgent) = Default::default();
        Self { lease, pool: tasks.twin_of((tasks.threads() / 2).max(LEAST_THREADS)), kinds, wished, urgent }
    }

    /// It renews the lease.
    pub fn admit(&self, query_id: &str, priority: Priority) -> Wisher<'_> {
        let mut urgent = None;
        if priority != Priority::Background {
            self.urgent.send_if_modified(|tasks| {
                urgent = Some((&self.urgent, tasks.next));
                tasks.under_way.insert(tasks.next);
                tasks.next += 1;
                false
            });
        }
        Wisher { urgent, _asker: self.lease.ask_as(query_id) }
    }

    /// To be called when some kind of work has become due.
    pub fn note_wish(&self) {
        let mut kinds = self.kinds.lock();
        kinds.iter_mut().filter(|it| **it == State::Idle).for_each(|it| *it = State::Busy);
        self.wished.send_replace(());
    }

    /// Whether no job is due or under way, be the lease running or not.
    pub fn is_idle(&self) -> bool {
        self.kinds.lock().iter().all(|it| matches!(it, State::Idle | State::Resting))
    }

    /// Whether any job runs, or will without a further query.
    pub fn is_at_work(&self) -> bool {
        self.kinds.lock().contains(&State::Busy)
    }

    /// Runs one `job` after another while any `is_due`, for as long as the worker runs. A job returns for how long its kind
    /// should then rest. It may be dropped at any moment, and must then leave its wish to be granted later.
    pub async fn attend<Job: Future<Output = Duration>>(
        &self,
        when: When,
        is_due: impl Fn() -> bool,
        job: impl Fn() -> Job,
    ) {
        let (mut wishes, kind) = (self.wished.subscribe(), self.add_kind());
        loop {
            // A wish that comes during the look is seen by it, or else ends the wait below.
            wishes.mark_unchanged();
            if !is_due() {
                self.note_idle(kind, &wishes);
                _ = wishes.changed().await;
                continue;
            }
            if when == When::Behind {
                self.yield_to_urgent_tasks().await;
            }
            while is_due() {
                let rest = match when {
                    When::Always => job().await,
                    When::Behind | When::Leased => {
                        self.until_leased(kind).await;
                        self.lease.unless_lapsed(job()).await.unwrap_or_default()
                    }
                };
                if rest >= LONG_REST {
                    self.kinds.lock()[kind] = State::Resting;
                }
                if rest.is_zero() {
                    yield_now().await
                } else {
                    sleep(rest).await
                }
                self.kinds.lock()[kind] = State::Busy;
            }
        }
    }

    async fn until_leased(&self, kind: usize) {
        if self.lease.until_wanted().now_or_never().is_none() {
            self.kinds.lock()[kind] = State::Paused;
            self.lease.until_wanted().await;
            self.kinds.lock()[kind] = State::Busy;
        }
    }

    async fn yield_to_urgent_tasks(&self) {
        let (mut tasks, later) = (self.urgent.subscribe(), self.urgent.borrow().next);
        let have_ended = tasks.wait_for(|it| it.under_way.first().is_none_or(|&first| first >= later));
        _ = timeout(LONGEST_YIELD, have_ended).await;
    }

    /// As [`Pool::run`]. A batch that waits for another worker lends its thread meanwhile.
    pub async fn compute<T: Send + 'static>(
        &self,
        rank: Rank,
        batch: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let priority = match rank {
            Rank::Awaited => Priority::FIRST,
            Rank::Cure => Priority::urgent_for(Duration::ZERO),
            Rank::Saving => Priority::Background,
        };
        self.pool.run(priority, batch).await
    }

    fn add_kind(&self) -> usize {
        let mut kinds = self.kinds.lock();
        kinds.push(State::Busy);
        kinds.len() - 1
    }

    fn note_idle(&self, kind: usize, wishes: &watch::Receiver<()>) {
        let mut kinds = self.kinds.lock();
        if wishes.has_changed().is_ok_and(|has_changed| !has_changed) {
            kinds[kind] = State::Idle;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures::future::pending;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn a_job_runs_only_under_the_lease_and_its_wish_outlasts_a_cancel() {
        let (governor, is_due) = (Governor::beside(&Pool::new(1)), Cell::new(true));
        let (begin, mut begun) = mpsc::unbounded_channel();
        let job = async || {
            let (finish, finished) = oneshot::channel();
            _ = begin.send(finish);
            is_due.set(finished.await.is_err());
            Duration::ZERO
        };
        let script = async {
            yield_now().await;
            assert!(begun.is_empty() && !governor.is_idle() && !governor.is_at_work());
            let task = governor.admit("cancelled", Priority::FIRST);
            let mut first: oneshot::Sender<()> = begun.recv().await.unwrap();
            assert!(governor.is_at_work());
            drop(task);
            first.closed().await;
            assert!(begun.is_empty() && !governor.is_idle());

            governor.lease.let_finish("ended".into());
            begun.recv().await.unwrap().send(()).unwrap();
            while !governor.is_idle() {
                yield_now().await;
            }
            governor.note_wish();
            assert!(!governor.is_idle(), "a task that has just wished must be able to say so");
        };
        tokio::select! {
            biased;
            () = governor.attend(When::Leased, || is_due.get(), job) => {}
            () = script => {}
        }
    }

    #[tokio::test]
    async fn work_that_lacks_room_is_no_backlog_however_often_it_is_wished_for() {
        let governor = Governor::beside(&Pool::new(1));
        let mut attending = pin!(governor.attend(When::Always, || true, async || 100 * LONG_REST));
        (&mut attending).now_or_never();
        governor.note_wish();
        assert!(governor.is_idle());
    }

    #[tokio::test]
    async fn new_work_waits_for_the_urgent_tasks_that_came_first_and_for_no_others() {
        let (governor, has_begun) = (Governor::beside(&Pool::new(1)), Cell::new(false));
        let job = async || {
            has_begun.set(true);
            pending().await
        };
        let (first, _long) =
            (governor.admit("a", Priority::FIRST), governor.admit("b", Priority::Background));
        let mut attending = pin!(governor.attend(When::Behind, || true, job));
        (&mut attending).now_or_never();
        assert!(!has_begun.get());
        let _later = governor.admit("c", Priority::FIRST);
        drop(first);
        attending.now_or_never();
        assert!(has_begun.get());
    }
}
