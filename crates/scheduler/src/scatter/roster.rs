//! What one node remembers about the workers it sends tasks to, across queries: who is busy and who has been late.
//!
//! Lateness chooses among holders that are all warm, where a wrong belief costs one late task, which corrects it. Under a
//! merge tree only one holder is warm, so there a worker is passed over only if the node's [`Judge`] finds it slow.
//! Nothing here affects an answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_transport::{Budget, Extra, Judge, Showing};

/// A worker is known by the address that it serves on.
pub type Address = Arc<str>;

/// Time since any fixed moment. The schedule never reads a clock, so that it can be simulated.
pub type Time = Duration;

/// A worker this many times slower than another is *shunned*: it gets only what nobody else can do.
pub const SHUNNED: f64 = 2.5;

/// A shunned worker cannot show that it has recovered, so its record fades: one that was 16 times slower is
/// taken for 4 times slower after this. To keep away from one that stays slow is the judge's business.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// A worker that is less slow than this is as good as any. Heeding less would heed noise, and move partitions
/// from one holder to another for nothing.
const WELL: f64 = 1.5;

/// One observation cannot make a worker look slower than this, or it would be shunned for too long.
const SLOWEST: f64 = 50.0;

/// How slow a worker is taken to be at least, if the judge finds it slow.
const CONVICTED: f64 = 2.0 * SHUNNED;

/// On a busy cluster many tasks are a little late. Their hedges must not use up the budget of those that are later than this.
const FAR_LATE: Duration = Duration::from_millis(250);

const GUESSED_THREADS: usize = 2;

pub struct Roster {
    workers: HashMap<Address, Record>,
    pub(super) budget: Arc<Budget>,
    pub(super) judge: Arc<Judge>,
    /// Whether the judge is told how its tasks did. A background task or a whole branch is late through no fault of its worker.
    pub(super) testifies: bool,
    /// Whether lateness alone sends tasks to other holders.
    pub(super) heeds_lateness: bool,
    /// What its hedges count as.
    hedge: Extra,
    /// The moment that its times are counted from.
    epoch: Instant,
}

#[cfg(test)]
impl Default for Roster {
    fn default() -> Self {
        Self { testifies: true, ..Self::new(Extra::Hedge, Instant::now()) }
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    /// Tasks sent to it that have not ended.
    tasks: usize,
    /// Known once it has answered.
    threads: Option<usize>,
    /// The logarithm of how many times longer than its peers it takes, as of `observed`.
    lag: f64,
    observed: Time,
}

impl Record {
    fn lag(&self, now: Time) -> f64 {
        self.lag * 0.5_f64.powf(now.saturating_sub(self.observed).div_duration_f64(HALF_LIFE))
    }

    fn set_lag(&mut self, lag: f64, now: Time) {
        (self.lag, self.observed) = (lag.min(SLOWEST.ln()), now);
    }
}

impl Roster {
    pub fn new(hedge: Extra, epoch: Instant) -> Self {
        let (workers, budget, judge) = Default::default();
        Self { workers, budget, judge, testifies: false, heeds_lateness: true, hedge, epoch }
    }

    fn get(&self, worker: &Address) -> Record {
        self.workers.get(worker).copied().unwrap_or_default()
    }

    fn entry(&mut self, worker: &Address) -> &mut Record {
        self.workers.entry(worker.clone()).or_default()
    }

    pub fn threads(&self, worker: &Address) -> usize {
        self.get(worker).threads.unwrap_or(GUESSED_THREADS)
    }

    pub fn usual_threads(&self) -> usize {
        let known = self.workers.values().filter_map(|record| record.threads);
        known.clone().sum::<usize>().checked_div(known.count()).unwrap_or(GUESSED_THREADS)
    }

    /// Tasks for each thread: from 1 on, another task has to wait.
    pub fn load(&self, worker: &Address) -> f64 {
        self.get(worker).tasks as f64 / self.threads(worker) as f64
    }

    /// How many times longer than its peers the worker is expected to take. At least 1.
    pub fn slowness(&self, worker: &Address, now: Time) -> f64 {
        let lateness = Some(self.get(worker).lag(now).exp()).filter(|&it| it > WELL).unwrap_or(1.0);
        match self.judge.is_slow(worker, self.epoch + now) {
            true => lateness.max(CONVICTED),
            false if self.heeds_lateness => lateness,
            false => 1.0,
        }
    }

    pub fn is_shunned(&self, worker: &Address, now: Time) -> bool {
        self.slowness(worker, now) >= SHUNNED
    }

    pub fn set_threads(&mut self, worker: &Address, threads: usize) {
        self.entry(worker).threads = Some(threads.max(1));
    }

    pub fn task_began(&mut self, worker: &Address) {
        self.entry(worker).tasks += 1;
    }

    /// Pays for one hedge of a task that is so late, if the node's budget allows it.
    pub fn may_hedge(&self, lateness: Duration, now: Time) -> bool {
        self.budget.allows(if lateness < FAR_LATE { Extra::MinorHedge } else { self.hedge }, self.epoch + now)
    }

    /// The same for asking a worker again for what it has failed at.
    pub fn may_retry(&self, now: Time) -> bool {
        self.budget.allows(Extra::Retry, self.epoch + now)
    }

    pub fn task_ended(&mut self, worker: &Address) {
        self.entry(worker).tasks -= 1;
    }

    /// A task took `slowness` times longer than the others of its round. The record moves half way there.
    pub fn observe(&mut self, worker: &Address, slowness: f64, now: Time) {
        let record = self.entry(worker);
        record.set_lag(record.lag(now).midpoint(slowness.clamp(1.0, SLOWEST).ln()), now);
        self.testify(worker, if slowness < SHUNNED { Showing::Prompt } else { Showing::Late }, now);
    }

    /// A task was overtaken after `slowness` times the usual wait, and who knows how long it would have taken.
    pub fn overtaken(&mut self, worker: &Address, slowness: f64, now: Time) {
        let record = self.entry(worker);
        record.set_lag(record.lag(now) + slowness.max(1.0).ln(), now);
        self.testify(worker, Showing::Overtaken, now);
    }

    fn testify(&self, worker: &Address, showing: Showing, now: Time) {
        if self.testifies {
            self.judge.note(worker, showing, self.epoch + now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn under_a_merge_tree_a_late_worker_is_shunned_only_once_the_judge_finds_it_slow() {
        let mut roster = Roster { heeds_lateness: false, ..Roster::default() };
        let (second, worker) = (Duration::from_secs(1), "worker".into());
        (0..60).for_each(|at| roster.observe(&worker, 10.0, at * second));
        assert_eq!(roster.slowness(&worker, 60 * second), 1.0);
        (60..66).for_each(|at| roster.overtaken(&worker, 3.0, at * second));
        assert!(roster.is_shunned(&worker, 66 * second));
    }

    #[test]
    fn a_worker_that_was_only_late_is_soon_used_again_however_long_it_was() {
        let (mut roster, second, worker) = (Roster::default(), Duration::from_secs(1), "worker".into());
        (0..=60).for_each(|at| roster.observe(&worker, SLOWEST, at * second));
        assert!(roster.is_shunned(&worker, 60 * second) && !roster.is_shunned(&worker, 63 * second));
    }

    #[test]
    fn hedges_of_tasks_that_are_a_little_late_leave_some_for_those_that_are_far_late() {
        let roster = Roster::default();
        while roster.may_hedge(FAR_LATE / 2, Time::ZERO) {}
        assert!(roster.may_hedge(FAR_LATE, Time::ZERO));
    }
}
