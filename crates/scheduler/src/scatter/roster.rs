//! What one node remembers about the workers it sends tasks to, across queries: who is busy and who is slow.
//!
//! Nothing here affects an answer. A wrong belief costs one late task, which corrects it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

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

/// On an overloaded cluster many tasks look late, and hedging them all would overload it more. So hedges
/// are rationed: a burst, and then one for every twenty tasks and a few each second.
const HEDGE_BURST: f64 = 48.0;
const HEDGES_PER_TASK: f64 = 0.05;
const HEDGES_PER_SECOND: f64 = 4.0;

const GUESSED_THREADS: usize = 2;

#[derive(Default)]
pub struct Roster {
    workers: BTreeMap<Address, Record>,
    /// How much of the burst of hedges had been used, and when.
    hedged: (f64, Time),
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

    pub fn set_threads(&mut self, worker: &Address, threads: usize) {
        self.entry(worker).threads = Some(threads.max(1));
    }

    pub fn task_began(&mut self, worker: &Address) {
        self.entry(worker).tasks += 1;
        self.hedged.0 = (self.hedged.0 - HEDGES_PER_TASK).max(0.0);
    }

    /// Takes one hedge from the ration, if there is one.
    pub fn may_hedge(&mut self, now: Time) -> bool {
        let (used, at) = self.hedged;
        let used = (used - HEDGES_PER_SECOND * now.saturating_sub(at).as_secs_f64()).max(0.0);
        let allowed = used + 1.0 <= HEDGE_BURST;
        self.hedged = (used + f64::from(allowed), now.max(at));
        allowed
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
    fn hedges_run_out_and_are_earned_back_by_tasks_and_by_time() {
        let mut roster = Roster::default();
        let spend = |roster: &mut Roster, now| (0..1000).filter(|_| roster.may_hedge(now)).count();
        assert_eq!(spend(&mut roster, Time::ZERO), 48);
        (0..110).for_each(|_| roster.task_began(&"a".into()));
        assert_eq!(spend(&mut roster, Time::ZERO), 5);
        assert_eq!(spend(&mut roster, Time::from_secs(2)), 8);
        assert_eq!(spend(&mut roster, Time::from_secs(3600)), 48);
    }
}
