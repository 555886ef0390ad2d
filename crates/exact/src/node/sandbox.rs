//! The threads, memory and spill space of one attempt on one node.
//!
//! DataFusion spawns tasks freely, and datafusion-distributed keeps plans for minutes after their
//! coordinator has gone. Rather than chase them, each attempt gets a runtime of its own, and ending the
//! attempt ends everything in it. Its threads give way to those of online queries.
//!
//! To datafusion-distributed, a producer that panicked or was shut down looks like one that finished: the
//! stream just ends. So a sandbox records any panic on its threads, *before* the stream can end, and no
//! answer is believed until every sandbox has been found still open and free of panics.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Once, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_memory::{Overseer, Watch};
use datafusion::execution::runtime_env::RuntimeEnv;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

use super::allowance::{Allowance, Spill};
use super::crowd::{self, Company};
use super::meter::Meter;
use super::priority::{Niceness, Threads};
use super::turns::Asker;
use crate::Holder;

/// A query can grow by a gigabyte a second.
pub(super) const WEIGH_EVERY: Duration = Duration::from_millis(10);
/// By then, the network's threads too have dropped what they had of an attempt whose own threads have ended.
const FREEING: Duration = Duration::from_millis(100);
/// A busy thread sees only this often that its runtime has been shut down, and a poll may take over a hundred batches.
/// With 1, a task that yields would be polled again before those that wait.
const POLLS_BETWEEN_LOOKS: u32 = 3;
/// Once more than so many attempts have been open for so long, they step back for the next that opens.
const MOST_LONG_EQUALS: usize = 8;
const LONG: Duration = Duration::from_secs(1);

thread_local! {
    static CONDITION: OnceCell<Arc<Condition>> = const { OnceCell::new() };
}

pub(super) struct Condition {
    pub asker: Asker,
    pub opened: Instant,
    /// It is a query's second try for memory or a later one, and all else on the node held little when it opened.
    pub found_node_empty: bool,
    /// `None` on a coordinator.
    pub holder: Option<Arc<dyn Holder>>,
    pub closed: OnceLock<Instant>,
    closing: CancellationToken,
    panic: OnceLock<String>,
    /// Why it was closed from within.
    outgrown: Mutex<Option<Error>>,
    /// Until there is a verdict on the shortage that ended it.
    pub company: Mutex<Option<Company>>,
    pub threads: Threads,
    meter: Meter,
    /// How many jobs the node's pools had begun when it opened.
    works_before: usize,
    /// How many threads and [`Presence`]s it has.
    present: AtomicUsize,
    has_left: AtomicBool,
    runtime: Mutex<Option<Runtime>>,
}

impl Condition {
    pub fn is_open(&self) -> bool {
        self.closed.get().is_none()
    }

    /// Whether it has closed, and freed what it held.
    pub fn has_left(&self) -> bool {
        self.has_left.load(Relaxed)
    }

    pub fn end_with(&self, error: Error) {
        self.outgrown.lock().get_or_insert(error);
        self.close();
    }

    fn close(&self) {
        self.closed.get_or_init(Instant::now);
        self.closing.cancel();
        // This detaches the threads, which can crash glibc if one is just ending. So each waits for this lock before it ends.
        let mut held = self.runtime.lock();
        if let Some(runtime) = held.take() {
            runtime.shutdown_background();
        }
    }

    /// An equal share among many long attempts would make a short one long too, and leave online queries little.
    fn pass_the_long_ones(&self) {
        let mut long = self.neighbours();
        long.retain(|other| other.is_open() && other.opened + LONG < self.opened);
        if long.len() > MOST_LONG_EQUALS {
            long.iter().for_each(|other| other.threads.step_back(Niceness::AmongManyLong));
        }
    }

    fn give_way_unless_alone(&self) {
        let has_attempts = || self.neighbours().iter().any(|other| other.is_open());
        if ballpark_memory::works_begun() != self.works_before || has_attempts() {
            self.threads.step_back(Niceness::BesideOtherWork);
        }
    }

    /// For what DataFusion does not count, such as the rows that a window holds, and for the disk. It holds on to the
    /// spill's folder until a moment after the end, so that no network thread is left to remove that.
    fn close_once_outgrown(&self, spill: Spill, reserved: impl Fn() -> usize) {
        let mut growth = Watch::default();
        while self.is_open() {
            self.meter.note_reserved(reserved());
            self.give_way_unless_alone();
            if let Err(error) = self.make_room(&mut || growth.check(0)).and_then(|()| spill.check()) {
                self.end_with(error);
            }
            thread::sleep(WEIGH_EVERY);
        }
        thread::sleep(WEIGH_EVERY);
        drop(spill);
        while self.present.load(Relaxed) > 0 {
            thread::sleep(WEIGH_EVERY);
        }
        thread::sleep(FREEING);
        self.has_left.store(true, Relaxed);
        let company = self.company.lock().take();
        if let Some(verdict) = company.map(|company| self.verdict(&company)) {
            *self.outgrown.lock() = Some(verdict);
        }
    }
}

/// To be dropped after something that holds an attempt's memory, and is not on its threads.
pub struct Presence(Arc<Condition>);

impl Drop for Presence {
    fn drop(&mut self) {
        self.0.present.fetch_sub(1, Relaxed);
    }
}

pub struct Sandbox {
    pub handle: Handle,
    pub environment: Arc<RuntimeEnv>,
    pub spill: Spill,
    condition: Arc<Condition>,
}

#[derive(Clone)]
pub struct Soundness(Arc<Condition>);

impl Soundness {
    /// Whether the attempt may go on, and the streams that have ended in its sandbox can be believed to be whole.
    pub fn check(&self) -> Result<()> {
        let is_open = self.0.carry_on();
        self.0.outgrown.lock().clone().map_or(Ok(()), Err)?;
        self.0.panic.get().map_or(Ok(()), |panic| Err(Error::bug(panic)))?;
        is_open
    }

    /// The same, once it is known whose doing a shortage was.
    pub async fn verdict(&self) -> Result<()> {
        loop {
            match self.check() {
                Err(error) if error.code == Code::NoVerdictYet => tokio::time::sleep(WEIGH_EVERY).await,
                checked => return checked,
            }
        }
    }

    /// What the sandbox has used so far, if it was `queued` for so long before it opened.
    pub fn cost(&self, queued: Duration) -> ballpark_scheduler::cost::Cost {
        self.0.meter.cost(queued)
    }

    pub async fn closed(&self) {
        self.0.closing.cancelled().await;
    }
}

impl Sandbox {
    /// It makes a folder, which on a disk that is busy syncing can take seconds.
    pub async fn open(allowance: Allowance, asker: Asker, was_crowded: bool) -> Result<Self> {
        while crowd::is_making_room() || was_crowded && crowd::is_leaving(asker) {
            tokio::time::sleep(WEIGH_EVERY).await;
        }
        let open = move || Self::open_here(allowance, asker, was_crowded);
        tokio::task::spawn_blocking(open).await.map_err(Error::bug)?
    }

    fn open_here(allowance: Allowance, asker: Asker, was_crowded: bool) -> Result<Self> {
        record_panics();
        let (environment, spill) = allowance.grant()?;
        let condition = Arc::new(Condition {
            asker,
            opened: Instant::now(),
            found_node_empty: was_crowded && crowd::holds_little(),
            holder: allowance.holder,
            closed: OnceLock::new(),
            closing: CancellationToken::new(),
            panic: OnceLock::new(),
            outgrown: Mutex::default(),
            company: Mutex::default(),
            threads: Threads::default(),
            meter: Meter::default(),
            works_before: ballpark_memory::works_begun(),
            present: 0.into(),
            has_left: false.into(),
            runtime: Mutex::default(),
        });
        if was_crowded && !condition.found_node_empty {
            condition.clear_idle_node();
        }
        let (shared, parking, leaving) = (condition.clone(), condition.clone(), condition.clone());
        let runtime = Builder::new_multi_thread()
            .worker_threads(allowance.threads)
            .thread_name("exact")
            .thread_stack_size(ballpark_sql::STACK_BYTES)
            .enable_time()
            .event_interval(POLLS_BETWEEN_LOOKS)
            .on_thread_park(move || parking.meter.thread_sleeps())
            .on_thread_unpark(Meter::thread_wakes)
            .on_thread_start(move || {
                Meter::thread_wakes();
                shared.present.fetch_add(1, Relaxed);
                CONDITION.with(|condition| condition.set(shared.clone()).ok());
                ballpark_memory::oversee_thread(shared.clone());
                if allowance.gives_way {
                    shared.threads.enter();
                }
            })
            .on_thread_stop(move || {
                drop(leaving.runtime.lock());
                leaving.threads.leave();
                leaving.present.fetch_sub(1, Relaxed);
            })
            .build()?;
        let handle = runtime.handle().clone();
        *condition.runtime.lock() = Some(runtime);
        crowd::join(&condition);
        condition.pass_the_long_ones();
        let pool = Arc::downgrade(&environment.memory_pool);
        let reserved = move || pool.upgrade().map_or(0, |pool| pool.reserved());
        let sandbox = Self { handle, environment, spill: spill.clone(), condition: condition.clone() };
        thread::Builder::new()
            .name("weigh".into())
            .spawn(move || condition.close_once_outgrown(spill, reserved))?;
        Ok(sandbox)
    }

    pub fn soundness(&self) -> Soundness {
        Soundness(self.condition.clone())
    }

    pub fn presence(&self) -> Presence {
        self.condition.present.fetch_add(1, Relaxed);
        Presence(self.condition.clone())
    }

    /// Ends the attempt that this thread works for.
    pub fn end_here(error: Error) {
        CONDITION.with(|here| here.get().map(|it| it.end_with(error)));
    }

    /// Whether this thread belongs to a sandbox that has been closed.
    pub fn is_closed_here() -> bool {
        let is_closed = |here: &OnceCell<Arc<Condition>>| here.get().is_some_and(|it| !it.is_open());
        CONDITION.try_with(is_closed).unwrap_or(false)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.condition.close();
    }
}

fn record_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let record = |here: &OnceCell<Arc<Condition>>| here.get()?.panic.set(panic.to_string()).ok();
            CONDITION.try_with(record).ok();
            // Closing cancels tasks, and those that were waiting for them may panic. That is no news.
            if !Sandbox::is_closed_here() {
                previous(panic);
            }
        }));
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ExactLimits;

    #[tokio::test]
    async fn a_panic_that_nobody_awaits_spoils_its_own_sandbox_only() {
        let dir = tempfile::tempdir().unwrap();
        let allowance = Allowance::new(dir.path(), 1, ExactLimits::default());
        let open = || Sandbox::open_here(allowance.clone(), Asker::nobody(), false).unwrap();
        let (spoilt, sound) = (open(), open());
        let (stream, ended) = tokio::sync::oneshot::channel::<()>();
        spoilt.handle.spawn(async move {
            let _stream = stream;
            panic!("on purpose");
        });
        ended.await.unwrap_err();
        assert!(spoilt.soundness().check().unwrap_err().message.contains("on purpose"));
        assert_eq!(sound.soundness().check(), Ok(()));
    }
}
