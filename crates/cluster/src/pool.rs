//! The threads that compute, kept apart from those that serve the network, so that a busy node still
//! renews leases and hears cancels.
//!
//! Jobs of queries that are not yet usable go first, the oldest query's before the others. The rest go in
//! order of arrival, and have a reserved share of the time. A job is never interrupted: jobs are short.
//! Threads start when there is work for them and end when there has been none, since a thousand idle
//! workers may share a host.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

const MAX_QUEUED: usize = 16_384;
const IDLE_LIFE: Duration = Duration::from_secs(20);

/// The share of the time that background jobs get while urgent ones are waiting too.
const RESERVED: f64 = 0.15;

/// Sorts in the order of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// An analyst has been waiting since this many microseconds after 1970.
    Urgent {
        since: u64,
    },
    Background,
}

impl Priority {
    /// For a job that others wait on.
    pub const FIRST: Self = Self::Urgent { since: 0 };
}

pub struct Pool {
    threads: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    arrival: Condvar,
}

type Job = Box<dyn FnOnce() + Send>;
type Ticket = (Priority, u64);

#[derive(Default)]
struct Queue {
    jobs: BTreeMap<Ticket, Job>,
    tickets: u64,
    threads: usize,
    /// Seconds of the reserved share that background jobs have not had. Negative if they have had more.
    owed: f64,
}

impl Pool {
    pub fn new(threads: usize) -> Self {
        Self { threads: threads.max(1), shared: Arc::default() }
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Dropping the future removes a job that has not begun. One that has must stop by itself.
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        let _place = self.enqueue(priority, Box::new(move || drop(done.send(without_panic(job)))))?;
        result.await.map_err(Error::bug)?
    }

    fn enqueue(&self, priority: Priority, job: Job) -> Result<Place<'_>> {
        let mut queue = self.shared.queue.lock();
        if queue.jobs.len() >= MAX_QUEUED {
            return Err(Error::transient("overloaded", "this node has too many tasks waiting"));
        }
        if !self.shared.arrival.notify_one() && queue.threads < self.threads {
            let shared = self.shared.clone();
            std::thread::Builder::new().name("compute".into()).spawn(move || shared.serve())?;
            queue.threads += 1;
        }
        queue.tickets += 1;
        let ticket = (priority, queue.tickets);
        queue.jobs.insert(ticket, job);
        Ok(Place { shared: &self.shared, ticket })
    }
}

/// A job's place in the queue, given up when dropped.
struct Place<'a> {
    shared: &'a Shared,
    ticket: Ticket,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let job = self.shared.queue.lock().jobs.remove(&self.ticket);
        drop(job);
    }
}

impl Shared {
    fn serve(&self) {
        let mut queue = self.queue.lock();
        loop {
            if let Some((job, owed_per_second)) = queue.take() {
                let began = Instant::now();
                MutexGuard::unlocked(&mut queue, job);
                queue.owed += owed_per_second * began.elapsed().as_secs_f64();
            } else if self.arrival.wait_for(&mut queue, IDLE_LIFE).timed_out() && queue.jobs.is_empty() {
                queue.threads -= 1;
                return;
            }
        }
    }
}

impl Queue {
    /// The next job, and what each second of it adds to `owed`. Only a job that keeps one of the other
    /// kind waiting is counted.
    fn take(&mut self) -> Option<(Job, f64)> {
        let first = *self.jobs.keys().next()?;
        let background = self.jobs.range((Priority::Background, 0)..).next().map(|(&ticket, _)| ticket);
        let (ticket, owed_per_second) = match background.filter(|&background| background != first) {
            None => (first, 0.0),
            Some(background) if self.owed > 0.0 => {
                // Forgiven at once, or every thread that comes free would pay the same debt.
                self.owed = 0.0;
                (background, RESERVED - 1.0)
            }
            Some(_) => (first, RESERVED),
        };
        Some((self.jobs.remove(&ticket)?, owed_per_second))
    }
}

fn without_panic<T>(job: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(Error::bug(format!("a task panicked: {message}")))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn the_oldest_query_goes_first_and_a_dropped_job_never_runs() {
        let pool = Pool::new(1);
        let (release, held) = mpsc::channel::<()>();
        let mut blocker = pool.run(Priority::FIRST, move || Ok(held.recv())).boxed();
        assert!((&mut blocker).now_or_never().is_none());

        let order = Arc::new(Mutex::new(Vec::new()));
        let mut jobs = Vec::new();
        for since in [3, 1, 2, 4] {
            let order = order.clone();
            let job = move || {
                order.lock().push(since);
                Ok(())
            };
            let mut job = pool.run(Priority::Urgent { since }, job).boxed();
            assert!((&mut job).now_or_never().is_none());
            jobs.push(job);
        }
        drop(jobs.remove(2));
        drop(release);
        join_all(jobs).await;
        assert_eq!(*order.lock(), [1, 3, 4]);
    }

    #[test]
    fn background_jobs_get_their_share_of_a_busy_thread() {
        let mut queue = Queue::default();
        for ticket in 0..1000 {
            queue.jobs.insert((Priority::FIRST, ticket), Box::new(|| ()));
            queue.jobs.insert((Priority::Background, ticket), Box::new(|| ()));
        }
        for _ in 0..1000 {
            queue.owed += queue.take().unwrap().1 * 0.05;
        }
        let served = 1000 - queue.jobs.range((Priority::Background, 0)..).count();
        assert!((130..=160).contains(&served), "{served} of 1000");
    }

    #[tokio::test]
    async fn a_panic_is_an_error_and_costs_no_thread() {
        let pool = Pool::new(1);
        let error = pool.run::<()>(Priority::Background, || panic!("on purpose")).await.unwrap_err();
        assert!(error.message.contains("on purpose"));
        assert_eq!(pool.run(Priority::Background, || Ok(7)).await, Ok(7));
    }
}
