//! When a worker's part in a write is so late that it is worth doing again elsewhere.
//!
//! Nothing here knows how fast a machine should be. A step is measured against the like steps of its own write, so a
//! cluster that is slow all over repeats nothing. Whatever is repeated is paid for from the node's one budget.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_transport::Extra;
use parking_lot::Mutex;

use crate::copies::Fleet;

/// A sync on a busy disk may take seconds.
pub(super) const LEAST_PATIENCE: Duration = Duration::from_secs(4);
/// Until a first step has ended, a sound worker is taken to do at least so much.
const SLOWEST_BYTES_PER_SECOND: f64 = 4e6;
/// How often a late step looks whether it may be repeated yet.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A small write of under so many bytes has somebody waiting for it, as a query has.
const AWAITED_BYTES: u64 = 1 << 20;
const LAGS_FOR: Duration = Duration::from_secs(10);

/// How long the steps of one kind have taken.
pub struct Pace {
    /// A step is late once it has taken so many times what is usual.
    slack: f64,
    ended: Mutex<Ended>,
}

/// Each is in ascending order.
#[derive(Default)]
struct Ended {
    times: Vec<Duration>,
    bytes: Vec<u64>,
}

impl Pace {
    /// For steps that are repeated only by a worker with little else to do.
    pub fn of_computing() -> Self {
        Self { slack: 1.5, ended: Mutex::default() }
    }

    /// The last of a queue waits twice as long as the median one, and is not late for that.
    pub fn of_copying() -> Self {
        Self { slack: 3.0, ended: Mutex::default() }
    }

    pub fn note(&self, bytes: u64, took: Duration) {
        fn insert<T: Ord>(sorted: &mut Vec<T>, value: T) {
            sorted.insert(sorted.partition_point(|other| *other < value), value);
        }
        let mut ended = self.ended.lock();
        insert(&mut ended.times, took);
        insert(&mut ended.bytes, bytes);
    }

    /// How long a step of this size may take. A small one gets as long as a usual one, since it waits in the same queues.
    pub fn patience(&self, bytes: u64) -> Duration {
        let ended = self.ended.lock();
        let unmeasured = LEAST_PATIENCE + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let middle = ended.times.len() / 2;
        let Some((usual, usual_bytes)) = ended.times.get(middle).zip(ended.bytes.get(middle)) else {
            return unmeasured;
        };
        let usual = usual.mul_f64(self.slack).max(LEAST_PATIENCE);
        // Tiny steps say little of a large one.
        usual.mul_f64(bytes as f64 / (*usual_bytes).max(1) as f64).min(unmeasured).max(usual)
    }

    /// Returns once a step may be repeated: it is late, and the budget has paid for that.
    pub async fn until_late(&self, fleet: &impl Fleet, began: Instant, bytes: u64) {
        while fleet.now() - began < self.patience(bytes) || !fleet.affords(hedge_of(bytes)) {
            fleet.sleep(LOOK_EVERY).await;
        }
    }
}

/// What repeating a step of this size counts as, in the budget.
pub fn hedge_of(bytes: u64) -> Extra {
    if bytes < AWAITED_BYTES { Extra::Hedge } else { Extra::MinorHedge }
}

/// The workers that a write has just gone on without. For a while they are given no new copies, so that not every write
/// has to find out for itself.
#[derive(Default)]
pub struct Laggards(Mutex<HashMap<String, Instant>>);

impl Laggards {
    pub fn note(&self, worker: &str, now: Instant) {
        self.0.lock().insert(worker.into(), now);
    }

    pub(super) fn list(&self, now: Instant) -> Vec<String> {
        let mut all = self.0.lock();
        all.retain(|_, since| now < *since + LAGS_FOR);
        all.keys().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_step_is_measured_against_the_median_of_its_kind_and_by_its_size() {
        let pace = Pace::of_computing();
        assert_eq!([0, 400_000_000].map(|bytes| pace.patience(bytes)), [4 * SECOND, 104 * SECOND]);
        [9, 10, 500].into_iter().for_each(|seconds| pace.note(400_000_000, seconds * SECOND));
        let patience = [1, 400_000_000, 800_000_000].map(|bytes| pace.patience(bytes));
        assert_eq!(patience, [15 * SECOND, 15 * SECOND, 30 * SECOND]);
    }

    #[test]
    fn tiny_steps_neither_hurry_a_large_one_nor_excuse_it_for_ever() {
        let pace = Pace::of_copying();
        pace.note(100, SECOND / 1000);
        assert_eq!([100, 40_000_000].map(|bytes| pace.patience(bytes)), [4 * SECOND, 14 * SECOND]);
    }

    #[test]
    fn a_laggard_is_soon_tried_again() {
        let (laggards, now) = (Laggards::default(), Instant::now());
        laggards.note("slow", now);
        assert_eq!(laggards.list(now + SECOND), ["slow"]);
        assert!(laggards.list(now + LAGS_FOR).is_empty());
    }
}
