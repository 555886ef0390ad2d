//! The threads that compute, kept apart from those that serve the network, so that a busy node still
//! renews leases and hears cancels.
//!
//! There are two lanes, each with threads of its own. Jobs of queries that are not yet usable take the
//! urgent lane, in the order of [`crate::fairness`]. The rest take the background lane, whose threads the kernel sets
//! aside whenever an urgent one wants their core, and leaves about a tenth of it. A shared queue with a
//! priority would not do: a job cannot be interrupted, and on a slow machine one lasts for seconds.
//!
//! Where several workers share each core, their tenths would add up to most of it. Their background threads
//! then get only idle time, and [`crate::scatter`] sees to it that no query starves. Such a thread may be kept off
//! the cores for seconds while it has its lane's lock, so the network's threads never sleep on that lock for long.
//!
//! A job is meant to be short, but one of a join on no key can take minutes. Once it has run for long, it no longer
//! stands in the way of users who have no such job, who get threads beside it.
//!
//! A thread that must wait for the disk does not count as computing, so another takes the next job meanwhile. Nor does an urgent
//! one that is found asleep for any other reason: it may wait for a slow worker's answer, or for a lock that a background thread
//! has. With two threads, two such jobs would otherwise stop every query, since each round needs every worker.
//!
//! Threads start when there is work for them and end when there has been none, since a thousand idle
//! workers may share a host.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::Reader;
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::fairness::{FairQueue, Share};

const MAX_QUEUED: usize = 16_384;
/// Each has several requests in flight. More would only have the youngest query delay the oldest at the disk.
const MOST_WAITING_FOR_DISK: usize = 8;
/// Enough to keep a disk busy. What they have fetched and not yet read takes memory from the urgent.
const MOST_WAITING_IN_BACKGROUND: usize = 2;
const LONG_JOB: Duration = Duration::from_secs(1);
/// So many long jobs for each core may have others run beside them.
const MOST_LONG_JOBS: usize = 4;
/// So many more may, for a user who has no job running. It is more than the analysts that Ballpark is built for.
const MOST_FIRST_JOBS: usize = 256;
/// While urgent jobs queue, the threads of those that have run for so long are looked at so often.
const LOOK_EVERY: Duration = Duration::from_millis(25);
const IDLE_LIFE: Duration = Duration::from_secs(10);
/// A thread that has a lane's lock for longer than this has lost its core.
const LONGEST_HOLD: Duration = Duration::from_micros(200);
const LOCK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// Sorts in the order in which one user's work is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// An analyst has been waiting since this many microseconds on this process's own clock. It is sent as an age,
    /// so that no node's queries gain or lose by what its wall clock says.
    Urgent {
        #[serde(serialize_with = "to_age", deserialize_with = "from_age")]
        since: i64,
        share: Share,
    },
    Background,
}

impl Priority {
    /// For a job that others wait on.
    pub const FIRST: Self = Self::Urgent { since: i64::MIN, share: Share::NOBODY };

    pub fn urgent_for(age: Duration) -> Self {
        Self::Urgent { since: now() - age.as_micros() as i64, share: Share::NOBODY }
    }

    pub fn of(self, share: Share) -> Self {
        match self {
            Self::Urgent { since, .. } => Self::Urgent { since, share },
            Self::Background => self,
        }
    }

    pub fn share(self) -> Share {
        match self {
            Self::Urgent { share, .. } => share,
            Self::Background => Share::NOBODY,
        }
    }

    /// For how long the analyst has been waiting, if one is.
    pub fn age(self) -> Duration {
        match self {
            Self::Urgent { since, .. } => Duration::from_micros(now().saturating_sub(since).max(0) as u64),
            Self::Background => Duration::ZERO,
        }
    }
}

fn now() -> i64 {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    EPOCH.elapsed().as_micros() as i64
}

/// Always in as many bytes, since a message is measured a moment before it is written.
fn to_age<S: Serializer>(since: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    now().saturating_sub(*since).to_le_bytes().serialize(serializer)
}

fn from_age<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    Deserialize::deserialize(deserializer).map(|age| now().saturating_sub(i64::from_le_bytes(age)))
}

/// Its clones share its threads.
#[derive(Clone)]
pub struct Pool {
    threads: usize,
    urgent: Arc<Lane>,
    background: Arc<Lane>,
}

struct Lane {
    /// How many threads may compute at once.
    cores: usize,
    /// What a thread does first, in the background lane.
    give_way: Option<fn()>,
    queue: Mutex<Queue>,
    arrival: Condvar,
}

type Job = Box<dyn FnOnce() + Send>;
type Ticket = (Priority, u64);

#[derive(Default)]
struct Queue {
    jobs: FairQueue<Ticket, Job>,
    tickets: u64,
    threads: usize,
    /// The jobs that have begun.
    running: Vec<Running>,
    /// How many of those wait for the disk.
    waiting: usize,
}

struct Running {
    user: u32,
    began: Instant,
    thread: Thread,
    /// As of `looked`.
    is_asleep: bool,
    looked: Instant,
}

impl Queue {
    fn look_for_sleepers(&mut self) {
        let now = Instant::now();
        for job in self.running.iter_mut().filter(|job| now >= job.looked + LOOK_EVERY) {
            (job.is_asleep, job.looked) = (job.thread.is_asleep(), now);
        }
    }
}

/// As the kernel knows it. Only Linux tells whether it is asleep.
#[derive(Clone)]
struct Thread(std::thread::ThreadId, Option<Arc<Path>>);

impl Thread {
    fn current() -> Self {
        let folder = std::fs::canonicalize("/proc/thread-self").ok();
        Self(std::thread::current().id(), folder.map(|it| it.join("stat").into()))
    }

    /// One that only waits for a core is not.
    fn is_asleep(&self) -> bool {
        let stat = self.1.as_ref().and_then(|path| std::fs::read_to_string(path).ok());
        stat.is_some_and(|it| it.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['S', 'D'])))
    }
}

impl Pool {
    pub fn new(threads: usize) -> Self {
        Self::with(threads, give_way)
    }

    pub fn crowded(threads: usize) -> Self {
        Self::with(threads, take_only_idle_time)
    }

    fn with(threads: usize, give_way: fn()) -> Self {
        let cores = threads.max(1);
        let lane =
            |give_way| Arc::new(Lane { cores, give_way, queue: Mutex::default(), arrival: Condvar::new() });
        Self { threads: cores, urgent: lane(None), background: lane(Some(give_way)) }
    }

    /// Another of the same kind, with threads of its own.
    pub fn twin(&self) -> Self {
        self.twin_of(self.threads)
    }

    pub(crate) fn twin_of(&self, threads: usize) -> Self {
        Self::with(threads, self.background.give_way.unwrap_or(give_way))
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Dropping the future removes a job that has not begun. One that has is told by [`ballpark_memory::carry_on`].
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_for(priority.share(), priority, job).await
    }

    /// For a job that may be long. It is known as its user's even in the background.
    pub async fn run_for<T: Send + 'static>(
        &self,
        user: Share,
        priority: Priority,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((done, mut result), (job, _waiting)) = (oneshot::channel(), while_awaited(job));
        let share = if priority.share() == user { user } else { user.unloaded() };
        let job = move || {
            if !done.is_closed() {
                _ = done.send(without_panic(job));
            }
        };
        let place = self.enqueue(share, priority, Box::new(job)).await?;
        let mut wait = if priority == Priority::Background { LONG_JOB / 4 } else { LOOK_EVERY };
        loop {
            if let Ok(result) = timeout(wait, &mut result).await {
                return result.map_err(Error::bug)?;
            }
            // A long queue must not keep the network's threads busy.
            wait = (2 * wait).min(LONG_JOB / 4);
            place.lane.make_way();
        }
    }

    async fn enqueue(&self, share: Share, priority: Priority, job: Job) -> Result<Place<'_>> {
        let lane = if priority == Priority::Background { &self.background } else { &self.urgent };
        let mut queue = loop {
            if let Some(queue) = lane.lock_unless_stuck() {
                break queue;
            }
            sleep(LOCK_AGAIN_AFTER).await;
        };
        if queue.jobs.len() >= MAX_QUEUED {
            return Err(Error::transient(Code::Overloaded, "this node has too many tasks waiting"));
        }
        lane.rouse(&mut queue)?;
        queue.tickets += 1;
        let ticket = (priority, queue.tickets);
        queue.jobs.push(share, ticket, job);
        Ok(Place { lane, share, ticket })
    }
}

/// The same job, which is told to stop once the guard is dropped.
pub fn while_awaited<T>(job: impl FnOnce() -> T) -> (impl FnOnce() -> T, DropGuard) {
    let dropped = CancellationToken::new();
    let guard = dropped.clone().drop_guard();
    let stop = move || match dropped.is_cancelled() {
        true => Err(Error::transient(Code::Cancelled, "nobody waits for this work")),
        false => Ok(()),
    };
    (move || ballpark_memory::overseen(stop, job), guard)
}

/// A job's place in the queue, given up when dropped. If the lane is stuck just then, the job is skipped in its turn.
struct Place<'a> {
    lane: &'a Arc<Lane>,
    share: Share,
    ticket: Ticket,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let job = self.lane.lock_unless_stuck().map(|mut queue| queue.jobs.remove(self.share, self.ticket));
        drop(job);
    }
}

impl Lane {
    /// For threads that are not the lane's own.
    fn lock_unless_stuck(&self) -> Option<MutexGuard<'_, Queue>> {
        if self.give_way.is_some() { self.queue.try_lock_for(LONGEST_HOLD) } else { Some(self.queue.lock()) }
    }

    /// How many jobs may have begun.
    fn places(&self, queue: &Queue) -> usize {
        let most = if self.give_way.is_some() { MOST_WAITING_IN_BACKGROUND } else { MOST_WAITING_FOR_DISK };
        let asleep = queue.running.iter().filter(|job| job.is_asleep).count();
        self.cores + queue.waiting.max(asleep).min(most)
    }

    /// Has a job begin, if those that run no longer stand in its way.
    fn make_way(self: &Arc<Self>) {
        let Some(mut queue) = self.queue.try_lock().filter(|queue| !queue.jobs.is_empty()) else { return };
        if self.give_way.is_none() {
            queue.look_for_sleepers();
        }
        if queue.jobs.users().any(|user| self.has_place_for(user, &queue)) {
            _ = self.rouse(&mut queue);
        }
    }

    /// The users of the jobs that have run for long, and that others may pass.
    fn long_jobs<'a>(&self, queue: &'a Queue) -> impl Iterator<Item = u32> + use<'a> {
        let now = Instant::now();
        let long = queue.running.iter().filter(move |job| job.began + LONG_JOB < now);
        long.map(|job| job.user).take(MOST_LONG_JOBS * self.cores + MOST_FIRST_JOBS)
    }

    fn has_place_for(&self, user: u32, queue: &Queue) -> bool {
        let (running, places) = (queue.running.len(), self.places(queue));
        let may_pass = || {
            let is_first = queue.running.iter().all(|job| job.user != user);
            let most = if is_first { usize::MAX } else { MOST_LONG_JOBS * self.cores };
            running < places + self.long_jobs(queue).count().min(most)
                && self.long_jobs(queue).all(|it| it != user)
        };
        running < places || may_pass()
    }

    /// Has one more thread look for a job.
    fn rouse(self: &Arc<Self>, queue: &mut Queue) -> std::io::Result<()> {
        if !self.arrival.notify_one() && queue.threads < self.places(queue) + self.long_jobs(queue).count() {
            let lane = self.clone();
            let thread = std::thread::Builder::new().name("compute".into());
            thread.stack_size(ballpark_sql::STACK_BYTES).spawn(move || lane.serve())?;
            queue.threads += 1;
        }
        Ok(())
    }

    fn serve(self: Arc<Self>) {
        self.give_way.inspect(|give_way| give_way());
        let lane = self.clone();
        Reader { is_urgent: self.give_way.is_none(), idling: Box::new(move |wait| lane.idle(wait)) }.adopt();
        let (thread, mut queue) = (Thread::current(), self.queue.lock());
        loop {
            let mut jobs = std::mem::take(&mut queue.jobs);
            let next = jobs.pop_among(|user| self.has_place_for(user, &queue));
            queue.jobs = jobs;
            if let Some((user, job)) = next {
                let began = Instant::now();
                queue.running.push(Running {
                    user,
                    began,
                    thread: thread.clone(),
                    is_asleep: false,
                    looked: began,
                });
                ballpark_memory::begin_work();
                MutexGuard::unlocked(&mut queue, || ballpark_memory::reusing_buffers(job));
                let at = queue.running.iter().position(|job| job.thread.0 == thread.0);
                queue.running.remove(at.expect("only its own thread takes a job off the list"));
            } else if self.arrival.wait_for(&mut queue, IDLE_LIFE).timed_out() && queue.jobs.is_empty() {
                queue.threads -= 1;
                return;
            }
        }
    }

    /// Lends this thread's core for as long as it waits. It then carries on at once, since it may hold a lock that
    /// others want, and no job begins until the lane is within its cores again.
    fn idle(self: &Arc<Self>, wait: &mut dyn FnMut()) {
        let mut queue = self.queue.lock();
        queue.waiting += 1;
        if !queue.jobs.is_empty() {
            _ = self.rouse(&mut queue);
        }
        MutexGuard::unlocked(&mut queue, wait);
        queue.waiting -= 1;
    }
}

/// Leaves this thread about a tenth of a contended core. Only Linux gives each thread its own niceness.
pub fn give_way() {
    #[cfg(target_os = "linux")]
    // SAFETY: it takes and returns plain integers.
    unsafe {
        nix::libc::nice(10);
    }
}

fn take_only_idle_time() {
    #[cfg(target_os = "linux")]
    // SAFETY: the parameters outlive the call.
    unsafe {
        use nix::libc::{SCHED_IDLE, sched_param, sched_setscheduler};
        sched_setscheduler(0, SCHED_IDLE, &sched_param { sched_priority: 0 });
    }
}

fn without_panic<T>(job: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|panic| Err(Error::panicked("a task", panic)))
}

/// Runs work that computes, or waits for a disk, away from the network's threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (work, _waiting) = while_awaited(work);
    tokio::task::spawn_blocking(work).await.map_err(Error::bug)?
}

/// The processor time that this thread has had.
pub fn thread_time() -> Result<Duration> {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).map_err(Error::bug)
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
            let mut job = pool.run(Priority::Urgent { since, share: Share::NOBODY }, job).boxed();
            assert!((&mut job).now_or_never().is_none());
            jobs.push(job);
        }
        drop(jobs.remove(2));
        drop(release);
        join_all(jobs).await;
        assert_eq!(*order.lock(), [1, 3, 4]);
    }

    #[tokio::test]
    async fn a_background_thread_that_keeps_its_lock_holds_up_no_network_thread() {
        let pool = Pool::new(1);
        let (release, held) = mpsc::channel::<()>();
        let mut blocker = pool.run(Priority::Background, move || Ok(held.recv())).boxed();
        let (ran, runs) = mpsc::channel();
        let mut cancelled = pool.run(Priority::Background, move || Ok(ran.send(()))).boxed();
        while pool.background.queue.lock().running.is_empty() {
            assert!(timeout(LOCK_AGAIN_AFTER, &mut blocker).await.is_err());
        }
        while pool.background.queue.lock().jobs.is_empty() {
            assert!(timeout(LOCK_AGAIN_AFTER, &mut cancelled).await.is_err());
        }

        let mut later = pool.run(Priority::Background, || Ok(7)).boxed();
        {
            let _stuck = pool.background.queue.lock();
            assert!((&mut later).now_or_never().is_none());
            drop((cancelled, release));
        }
        assert_eq!(later.await.unwrap(), 7);
        assert!(runs.recv().is_err());
    }

    #[test]
    fn a_priority_travels_as_an_age() {
        let hour = Duration::from_secs(3600);
        let sent = postcard::to_stdvec(&Priority::urgent_for(hour)).unwrap();
        let (_variant, micros): (u8, [u8; 8]) = postcard::from_bytes(&sent).unwrap();
        let received: Priority = postcard::from_bytes(&sent).unwrap();
        for age in [Duration::from_micros(u64::from_le_bytes(micros)), received.age()] {
            assert!((hour..2 * hour).contains(&age));
        }
    }

    #[tokio::test]
    async fn neither_kind_of_job_waits_for_the_other_kind() {
        let kinds = [Priority::FIRST, Priority::Background];
        for (holder, other) in kinds.into_iter().zip(kinds.into_iter().rev()) {
            let pool = Pool::new(1);
            let ((begun, has_begun), (release, held)) = (mpsc::channel(), mpsc::channel());
            let hold = move || Ok(begun.send(()).map(|()| held.recv_timeout(Duration::from_secs(20))));
            let mut holding = pool.run(holder, hold).boxed();
            assert!((&mut holding).now_or_never().is_none());
            has_begun.recv().unwrap();
            pool.run(other, move || Ok(release.send(()))).await.unwrap().expect("it had to wait");
        }
    }

    #[tokio::test]
    async fn a_job_that_waits_for_the_disk_lends_its_core() {
        let pool = Pool::new(1);
        let ((release, held), lane) = (mpsc::channel(), pool.urgent.clone());
        let read = move || {
            let mut was_released = false;
            lane.idle(&mut || was_released = held.recv_timeout(Duration::from_secs(20)).is_ok());
            Ok(was_released)
        };
        let compute = move || Ok(release.send(()).is_ok());
        let both = tokio::join!(pool.run(Priority::FIRST, read), pool.run(Priority::FIRST, compute));
        assert_eq!(both, (Ok(true), Ok(true)));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_urgent_job_that_sleeps_for_any_reason_lends_its_core() {
        let (pool, (release, held)) = (Pool::new(1), mpsc::channel());
        let sleep = move || Ok(held.recv_timeout(Duration::from_secs(20)).is_ok());
        let compute = move || Ok(release.send(()).is_ok());
        let both = tokio::join!(biased; pool.run(Priority::FIRST, sleep), pool.run(Priority::FIRST, compute));
        assert_eq!(both, (Ok(true), Ok(true)));
    }

    #[tokio::test]
    async fn a_panic_is_an_error_and_costs_no_thread() {
        let pool = Pool::new(1);
        let error = pool.run::<()>(Priority::Background, || panic!("on purpose")).await.unwrap_err();
        assert!(error.message.contains("on purpose"));
        assert_eq!(pool.run(Priority::Background, || Ok(7)).await, Ok(7));
    }
}
