//! Runs a set of items on workers, each exactly once, whatever fails meanwhile.
//!
//! [`schedule`] decides, and is pure. This file gives it a clock and a network. What a task does is the
//! business of a [`Work`], which must be safe to run twice and to drop half way.

mod reserve;
mod roster;
mod schedule;
#[cfg(test)]
mod simulation;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Extra, Peers};
use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tracing::Instrument;

use self::reserve::{Reserve, Turn};
pub use self::roster::Address;
use self::roster::{Roster, Time};
pub use self::schedule::TASK_COST;
use self::schedule::{AttemptId, Launch, Schedule};
use crate::pool::Priority;

/// How often the owner hears of items that stay stranded, which is its chance to find them new holders.
const REMINDER: Duration = Duration::from_millis(250);

pub trait Work {
    type Reply: Send + 'static;

    fn priority(&self) -> Priority;

    /// How long ago its query was asked.
    fn age(&self) -> Duration;

    /// For the attempts that are yet to be made.
    fn set_priority(&mut self, priority: Priority);

    /// How long each item should take on one thread. A rough guess will do.
    fn costs(&self) -> Vec<Duration>;

    /// What a task is packed up to.
    fn task_cost(&self) -> Duration {
        TASK_COST
    }

    /// How many times longer than the others a task may take before it is hedged.
    fn patience(&self) -> f64;

    /// Whether an item is much cheaper where it was done last, and may have to wait for a disk even there.
    fn is_disk_bound(&self) -> bool {
        false
    }

    /// Whether an item should go to the first of its holders that has room, however idle the others seem.
    fn is_in_order(&self) -> bool {
        false
    }

    /// Whether a worker has others do its items, and so is late whenever any of those is.
    fn delegates(&self) -> bool {
        false
    }

    /// For how long after the last reply a want of memory at every holder is waited out.
    fn wait_for_room(&self) -> Duration {
        Duration::ZERO
    }

    /// A worker has had too little memory. It is the moment to offer any holders that were being kept back.
    fn note_shortage(&mut self) {}

    /// The workers that can be asked for an item now, the preferred one first.
    fn holders(&self, item: usize) -> Vec<Address>;

    /// Has one worker do these items. A transient error is retried, and so is a want of memory while there is a
    /// holder that has not shown it, or time to wait for room. Any other error ends the scatter.
    fn attempt(&self, worker: &Address, items: &[usize]) -> BoxFuture<'static, Result<Self::Reply>>;
}

/// What all the scatters of one node share.
pub struct Scheduler {
    epoch: Instant,
    /// Background tasks are late whenever urgent ones run, and hold none of those up. So what is learnt
    /// from them is kept apart.
    urgent: Mutex<Roster>,
    background: Mutex<Roster>,
    /// For urgent tasks that are delegated.
    branches: Mutex<Roster>,
    /// Only a coordinator has one. A merging node's stages are parts of a coordinator's.
    reserve: Option<Reserve>,
    pub tasks: Counter,
    pub hedges: Counter,
    pub failures: Counter,
}

impl Default for Scheduler {
    fn default() -> Self {
        let [tasks, hedges, failures] = Default::default();
        let epoch = Instant::now();
        let [urgent, background, branches] =
            [Extra::Hedge, Extra::MinorHedge, Extra::Hedge].map(|it| Roster::new(it, epoch).into());
        Self { epoch, urgent, background, branches, reserve: None, tasks, hedges, failures }
    }
}

impl Scheduler {
    pub fn with_reserve() -> Self {
        Self { reserve: Some(Reserve::default()), ..Self::default() }
    }

    /// For a worker, which only ever merges a branch.
    pub fn of_a_merger() -> Self {
        let scheduler = Self::default();
        scheduler.rosters().for_each(|mut roster| roster.heeds_lateness = false);
        scheduler
    }

    /// Has it use the budget and the judge of the node's links.
    pub fn within(self, peers: &Peers) -> Self {
        for mut roster in self.rosters() {
            (roster.budget, roster.judge) = (peers.budget().clone(), peers.judge().clone());
        }
        self.urgent.lock().testifies = true;
        self
    }

    /// Whether urgent queries have lately left the workers no time to spare.
    pub fn set_saturated(&self, is_saturated: bool) {
        self.reserve.iter().for_each(|reserve| reserve.set_saturated(is_saturated));
    }

    /// Notes how many tasks a worker says it can run at once.
    pub fn set_threads(&self, worker: &Address, threads: usize) {
        self.rosters().for_each(|mut roster| roster.set_threads(worker, threads));
    }

    /// How many tasks a typical worker can run at once.
    pub fn usual_threads(&self) -> usize {
        self.urgent.lock().usual_threads()
    }

    /// Whether a worker has lately been far slower than the others.
    pub fn is_shunned(&self, worker: &Address) -> bool {
        self.urgent.lock().is_shunned(worker, self.epoch.elapsed())
    }

    fn rosters(&self) -> impl Iterator<Item = MutexGuard<'_, Roster>> {
        [&self.urgent, &self.background, &self.branches].into_iter().map(Mutex::lock)
    }

    fn roster(&self, work: &impl Work) -> MutexGuard<'_, Roster> {
        match work.priority() {
            Priority::Background => self.background.lock(),
            Priority::Urgent { .. } if work.delegates() => self.branches.lock(),
            Priority::Urgent { .. } => self.urgent.lock(),
        }
    }
}

pub enum Event<Reply> {
    /// No other reply has covered, or will cover, any of these items.
    Reply { items: Vec<usize>, reply: Reply },
    /// The items that have no holder to turn to: when that changes, and now and then while there are any.
    Stranded(Vec<usize>),
}

/// Dropping it cancels its tasks.
pub struct Scatter<W: Work> {
    pub work: W,
    scheduler: Arc<Scheduler>,
    schedule: Schedule,
    running: JoinSet<Outcome<W::Reply>>,
    attempts: HashMap<AttemptId, (AbortHandle, Vec<usize>)>,
    /// The workers that have had too little memory for a task.
    short: HashSet<Address>,
    /// When that first happened since the last reply.
    short_since: Option<Time>,
    reported: (Vec<usize>, Time),
    /// When an attempt last failed, other than for want of memory.
    pub failed: Option<Instant>,
    /// Never comes for urgent work.
    next_turn: BoxFuture<'static, Turn>,
    turn: Option<Turn>,
}

struct Outcome<Reply> {
    attempt: AttemptId,
    worker: Address,
    result: Result<Reply>,
    /// Taken on arrival: the owner may be busy merging, and that is not the worker's fault.
    at: Time,
}

impl<W: Work> Scatter<W> {
    pub fn new(scheduler: &Arc<Scheduler>, work: W) -> Self {
        let reserve = scheduler.reserve.clone().filter(|_| work.priority() == Priority::Background);
        Self {
            next_turn: reserve.map_or_else(|| pending().boxed(), |reserve| reserve.turn(work.age()).boxed()),
            turn: None,
            schedule: Schedule::new(work.costs(), work.patience())
                .packed_up_to(work.task_cost())
                .in_order(work.is_in_order())
                .disk_bound(work.is_disk_bound()),
            work,
            scheduler: scheduler.clone(),
            running: JoinSet::new(),
            attempts: HashMap::new(),
            short: HashSet::new(),
            short_since: None,
            reported: Default::default(),
            failed: None,
        }
    }

    /// `None` once every item has been in one [`Event::Reply`]. Waits for as long as that takes.
    pub async fn next(&mut self) -> Result<Option<Event<W::Reply>>> {
        while !self.schedule.is_whole() {
            // Replies that are already here come first, or their attempts would be taken for late.
            let ended = match self.running.try_join_next() {
                Some(ended) => ended,
                None => {
                    let now = self.scheduler.epoch.elapsed();
                    self.launch(now);
                    if let Some(stranded) = self.news_of_stranded(now) {
                        // Waiting out an outage is no use of a turn.
                        self.turn.take_if(|_| !stranded.is_empty());
                        return Ok(Some(Event::Stranded(stranded)));
                    }
                    let deadline = self.scheduler.epoch + self.schedule.next_deadline(now);
                    tokio::select! {
                        Some(ended) = self.running.join_next() => ended,
                        () = tokio::time::sleep_until(deadline.into()) => continue,
                        turn = &mut self.next_turn => {
                            self.hurry(turn);
                            continue;
                        }
                    }
                }
            };
            if let Some(event) = self.settle(ended)? {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }

    /// Cancels every attempt. The items that are left are sent again by the next call of [`Self::next`].
    pub fn withdraw(&mut self) {
        self.schedule.abandon(&mut self.scheduler.roster(&self.work));
        self.attempts.drain().for_each(|(_, (task, _))| task.abort());
        self.schedule.forget_speeds();
    }

    /// Has the items that are left sent again, ahead of all other work.
    fn hurry(&mut self, turn: Turn) {
        tracing::debug!("a starved stage takes its turn");
        self.withdraw();
        self.work.set_priority(Priority::FIRST);
        (self.turn, self.next_turn) = (Some(turn), pending().boxed());
    }

    fn launch(&mut self, now: Time) {
        let holders = |item| {
            let (roomy, short): (Vec<_>, _) =
                self.work.holders(item).into_iter().partition(|it| !self.short.contains(it));
            if roomy.is_empty() { short } else { roomy }
        };
        let launches = self.schedule.advance(now, &mut self.scheduler.roster(&self.work), &holders);
        for launch in launches {
            self.scheduler.tasks.inc();
            self.scheduler.hedges.inc_by(launch.is_hedge.into());
            let reply = self.work.attempt(&launch.worker, &launch.items);
            let (attempt, epoch) = (launch.attempt, self.scheduler.epoch);
            let Launch { worker, items, is_hedge, .. } = launch;
            tracing::debug!(attempt, %worker, ?items, is_hedge, "task sent");
            let outcome = async move {
                let result = reply.await;
                tracing::debug!(attempt, error = result.as_ref().err().map(display), "task ended");
                Outcome { attempt, worker, result, at: epoch.elapsed() }
            };
            self.attempts.insert(attempt, (self.running.spawn(outcome.in_current_span()), items));
        }
    }

    fn news_of_stranded(&mut self, now: Time) -> Option<Vec<usize>> {
        let stranded = self.schedule.stranded();
        let (known, told) = &self.reported;
        if stranded == *known && (stranded.is_empty() || now < *told + REMINDER) {
            return None;
        }
        self.reported = (stranded.clone(), now);
        Some(stranded)
    }

    fn settle(&mut self, ended: Result<Outcome<W::Reply>, JoinError>) -> Result<Option<Event<W::Reply>>> {
        let Outcome { attempt, worker, result, at } = match ended {
            Ok(outcome) => outcome,
            Err(error) if error.is_cancelled() => return Ok(None),
            Err(error) => return Err(Error::bug(error)),
        };
        let Some((_, items)) = self.attempts.remove(&attempt) else { return Ok(None) };
        let is_short = result.as_ref().is_err_and(|error| error.code == Code::OutOfMemory);
        if is_short {
            self.short.insert(worker);
            self.work.note_shortage();
        }
        let waits_for_room = is_short && at < *self.short_since.get_or_insert(at) + self.work.wait_for_room();
        let has_other_holder =
            |&item: &usize| self.work.holders(item).iter().any(|it| !self.short.contains(it));
        let may_fit_elsewhere = is_short && items.iter().all(has_other_holder);
        let roster = &mut self.scheduler.roster(&self.work);
        match result {
            Ok(reply) => {
                let Some(withdrawn) = self.schedule.replied(attempt, at, roster) else { return Ok(None) };
                withdrawn.iter().filter_map(|id| self.attempts.remove(id)).for_each(|(task, _)| task.abort());
                self.short_since = None;
                Ok(Some(Event::Reply { items, reply }))
            }
            Err(error) if error.is_transient() || may_fit_elsewhere || waits_for_room => {
                self.scheduler.failures.inc();
                if !is_short {
                    self.failed = Some(self.scheduler.epoch + at);
                }
                self.schedule.failed(attempt, at, roster);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

impl<W: Work> Drop for Scatter<W> {
    fn drop(&mut self) {
        self.schedule.abandon(&mut self.scheduler.roster(&self.work));
    }
}
