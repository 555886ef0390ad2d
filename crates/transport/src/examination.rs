//! Whether a node gets the processor when it wants it.
//!
//! How long its tasks take does not tell: they also queue, warm caches and differ in their rows. So a node that is
//! suspected has one thread want a core for a moment, and sees where the time goes.
//!
//! | The thread | Because | Finding |
//! |---|---|---|
//! | Runs, or waits for the node's own threads | The node is idle or busy | [`Finding::Sound`] |
//! | Waits in the kernel's queue, and the node gets little | Other programs, or a quota | [`Finding::Crowded`] |
//! | Neither runs nor is in that queue | The process or its virtual machine is being stopped | [`Finding::Stalling`] |

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::Request;

/// Longer than a machine that is ten times slower runs at a stretch.
const RUN_FOR: Duration = Duration::from_millis(20);
const LONGEST: Duration = Duration::from_millis(200);
/// Between two readings of the clock that are further apart than this, the thread did not run.
const GAP: Duration = Duration::from_micros(200);
/// With less than this share of the time, a node is 2.5 times slower than it could be.
const ENOUGH: f64 = 0.4;
/// Any virtual machine stalls now and then, so a bad finding is checked after this pause.
const CHECK_AFTER: Duration = Duration::from_millis(100);

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Finding {
    Sound,
    Crowded,
    Stalling,
}

impl Finding {
    /// For so long all who ask are given the same, so examinations take at most a hundredth of a core or two.
    fn lasts(self) -> Duration {
        Duration::from_secs(if self == Self::Stalling { 2 } else { 4 })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Examine;

impl Request for Examine {
    const METHOD: &'static str = "examine";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Finding;
}

/// A node's last finding about itself. It is locked while the next is being made.
#[derive(Clone, Default)]
pub(crate) struct Examiner(Arc<Mutex<Option<(Finding, Instant)>>>);

impl Examiner {
    pub async fn finding(self) -> Result<Finding> {
        let mut last = self.0.lock_owned().await;
        if let Some((finding, _)) = last.filter(|(finding, made)| made.elapsed() < finding.lasts()) {
            return Ok(finding);
        }
        let examine = move || {
            let mut finding = Trial::run().finding();
            if finding == Finding::Stalling {
                std::thread::sleep(CHECK_AFTER);
                finding = Trial::run().finding();
            }
            *last = Some((finding, Instant::now()));
            finding
        };
        tokio::task::spawn_blocking(examine).await.map_err(Error::bug)
    }
}

/// Where the time went while one thread wanted to run.
struct Trial {
    lasted: Duration,
    ran: Duration,
    /// In the kernel's queue for a core. Only Linux tells.
    queued: Option<Duration>,
    /// The processor time of all the node's threads.
    used: Duration,
}

impl Trial {
    fn run() -> Self {
        let (queued, used, began) = (time_queued(), time_used(), Instant::now());
        let (mut ran, mut now) = (Duration::ZERO, began);
        while ran < RUN_FOR && now - began < LONGEST {
            let before = std::mem::replace(&mut now, Instant::now());
            if now - before < GAP {
                ran += now - before;
            }
        }
        let queued = time_queued().zip(queued).map(|(after, before)| after.saturating_sub(before));
        Self { lasted: now - began, ran, queued, used: time_used().saturating_sub(used) }
    }

    fn finding(&self) -> Finding {
        let enough = self.lasted.mul_f64(ENOUGH);
        if self.queued.is_some_and(|queued| self.ran + queued < enough) {
            Finding::Stalling
        } else if self.used < enough {
            Finding::Crowded
        } else {
            Finding::Sound
        }
    }
}

fn time_queued() -> Option<Duration> {
    let times = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = times.split_whitespace().skip(1).map(|it| it.parse().ok());
    let (nanoseconds, turns) = (fields.next()??, fields.next()??);
    // A kernel that keeps no such times gives zeros.
    (turns > 0).then(|| Duration::from_nanos(nanoseconds))
}

fn time_used() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finding(lasted: u64, ran: u64, queued: Option<u64>, used: u64) -> Finding {
        let [lasted, ran, used] = [lasted, ran, used].map(Duration::from_millis);
        Trial { lasted, ran, queued: queued.map(Duration::from_millis), used }.finding()
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_thread_that_has_only_just_begun_knows_how_long_it_was_queued() {
        assert!(std::thread::spawn(time_queued).join().unwrap().is_some());
    }

    #[test]
    fn a_node_that_is_busy_with_its_own_work_is_sound() {
        assert_eq!(finding(20, 20, Some(0), 20), Finding::Sound);
        assert_eq!(finding(200, 10, Some(190), 400), Finding::Sound);
    }

    #[test]
    fn a_node_that_is_stopped_is_told_from_one_that_shares_its_cores() {
        assert_eq!(finding(200, 20, Some(180), 20), Finding::Crowded);
        assert_eq!(finding(200, 20, Some(0), 20), Finding::Stalling);
        assert_eq!(
            finding(200, 20, Some(0), 200),
            Finding::Stalling,
            "a guest may count stolen time as used"
        );
        assert_eq!(finding(200, 20, None, 20), Finding::Crowded);
    }
}
