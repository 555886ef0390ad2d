//! What one node remembers about the workers it sends tasks to, across queries: who is busy and who is slow.
//!
//! Nothing here affects an answer. A wrong belief costs one late task, which corrects it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_transport::{Budget, Extra};

/// A worker is known by the address that it serves on.
pub type Address = Arc<str>;

/// Time since any fixed moment. The schedule never reads a clock, so that it can be simulated.
pub type Time = Duration;

/// A worker this many times slower than another is *shunned*: it gets only what nobody else can do.
pub const SHUNNED: f64 = 2.5;

/// A shunned worker cannot show that it has recovered, so its record fades: one that was 16 times slower is
/// taken for 4 times slower after a half-life. That is as long as it has been seen to be slow, within these
/// bounds. So a pause or a cut is forgiven almost at once, and a machine that stays slow is seldom tried.
const SHORTEST_HALF_LIFE: Duration = Duration::from_secs(1);
const LONGEST_HALF_LIFE: Duration = Duration::from_secs(8);

/// A worker that is less slow than this is as good as any. Heeding less would heed noise, and move partitions
/// from one holder to another for nothing.
const WELL: f64 = 1.5;

/// One observation cannot make a worker look slower than this, or it would be shunned for too long.
const SLOWEST: f64 = 50.0;

/// How slow a worker is taken to be that another node shuns.
const RUMOURED: f64 = 2.0 * SHUNNED;

/// On a busy cluster many tasks are a little late. Their hedges must not use up the budget of those that are later than this.
const FAR_LATE: Duration = Duration::from_millis(250);

const GUESSED_THREADS: usize = 2;

pub struct Roster {
    workers: HashMap<Address, Record>,
    pub(super) budget: Arc<Budget>,
    /// What its hedges count as.
    hedge: Extra,
    /// The moment that its times are counted from.
    epoch: Instant,
}

#[cfg(test)]
impl Default for Roster {
    fn default() -> Self {
        Self::new(Extra::Hedge, Instant::now())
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
    /// Since when it has been found slow every time.
    slow_since: Option<Time>,
}

impl Record {
    fn lag(&self, now: Time) -> f64 {
        let slow_for = self.observed.saturating_sub(self.slow_since.unwrap_or(self.observed));
        let half_life = slow_for.clamp(SHORTEST_HALF_LIFE, LONGEST_HALF_LIFE);
        self.lag * 0.5_f64.powf(now.saturating_sub(self.observed).div_duration_f64(half_life))
    }

    fn set_lag(&mut self, lag: f64, now: Time) {
        (self.lag, self.observed) = (lag.min(SLOWEST.ln()), now);
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| lag > WELL.ln());
    }
}

impl Roster {
    pub fn new(hedge: Extra, epoch: Instant) -> Self {
        Self { workers: HashMap::new(), budget: Arc::default(), hedge, epoch }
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
        Some(self.get(worker).lag(now).exp()).filter(|&slowness| slowness > WELL).unwrap_or(1.0)
    }

    pub fn is_shunned(&self, worker: &Address, now: Time) -> bool {
        self.slowness(worker, now) >= SHUNNED
    }

    /// The workers that are shunned, and have been found slow every time for so long.
    pub fn slow_for(&self, time: Duration, now: Time) -> impl Iterator<Item = &Address> {
        let has_lasted = move |it: &Record| it.slow_since.is_some_and(|since| since + time <= it.observed);
        let suspects = self.workers.iter().filter(move |(_, record)| has_lasted(record));
        suspects.map(|(worker, _)| worker).filter(move |worker| self.is_shunned(worker, now))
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
    }

    /// Hearsay is enough to shun a worker for a moment, and for longer if it keeps coming.
    pub fn hear_ill_of(&mut self, worker: &Address, now: Time) {
        let record = self.entry(worker);
        // A worker that is sent nothing gets no good word, so a record that has faded counts as one.
        if record.lag(now) <= WELL.ln() {
            record.slow_since = None;
        }
        record.set_lag(record.lag(now).max(RUMOURED.ln()), now);
    }

    /// A task was overtaken after `slowness` times the usual wait, and who knows how long it would have taken.
    pub fn overtaken(&mut self, worker: &Address, slowness: f64, now: Time) {
        let record = self.entry(worker);
        record.set_lag(record.lag(now) + slowness.max(1.0).ln(), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hearsay_shows_lasting_slowness_only_if_it_keeps_coming() {
        let (mut roster, second) = (Roster::default(), Duration::from_secs(1));
        (0..=9).for_each(|at| roster.hear_ill_of(&"slow".into(), at * second));
        [0, 9].into_iter().for_each(|at| roster.hear_ill_of(&"paused twice".into(), at * second));
        assert!(roster.slow_for(3 * second, 9 * second).map(|worker| &**worker).eq(["slow"]));
    }

    #[test]
    fn a_worker_that_is_well_between_rumours_is_not_lastingly_slow() {
        let (mut roster, second, worker) = (Roster::default(), Duration::from_secs(1), "busy".into());
        for at in 0..=9 {
            (0..3).for_each(|_| roster.observe(&worker, 1.0, at * second));
            roster.hear_ill_of(&worker, at * second);
        }
        assert!(roster.is_shunned(&worker, 9 * second));
        assert_eq!(roster.slow_for(3 * second, 9 * second).count(), 0);
    }

    #[test]
    fn hedges_of_tasks_that_are_a_little_late_leave_some_for_those_that_are_far_late() {
        let roster = Roster::default();
        while roster.may_hedge(FAR_LATE / 2, Time::ZERO) {}
        assert!(roster.may_hedge(FAR_LATE, Time::ZERO));
    }
}
