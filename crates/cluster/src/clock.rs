//! The time of day, for the one thing that deletes by it: a retention.
//!
//! A clock that is wrong may also date the rows, as it does those of `query_history`, and they then seem to bear it out. So
//! it is checked twice, and the earliest reading counts: against the steady clock, and against the workers' machines.

use std::time::{Duration, Instant, UNIX_EPOCH};

use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Coordinator;

const HOSTS_ASKED: usize = 7;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A larger step of the wall clock is a jump.
const LARGEST_STEP: Duration = Duration::from_secs(3600);
/// A jump that lasts so long has set the clock right, or the machine has slept.
const BELIEVED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Times are counted from 1970.
fn wall_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A wall clock that follows a jump ahead only once that has lasted.
pub(crate) struct Clock {
    believed: (Duration, Instant),
    jumped_at: Option<Instant>,
}

impl Clock {
    pub fn new() -> Self {
        Self { believed: (wall_time(), Instant::now()), jumped_at: None }
    }

    fn read(&mut self, wall: Duration, now: Instant) -> Duration {
        let expected = self.believed.0 + (now - self.believed.1);
        if wall.abs_diff(expected) > LARGEST_STEP && now - *self.jumped_at.get_or_insert(now) < BELIEVED_AFTER
        {
            return wall.min(expected);
        }
        *self = Self { believed: (wall, now), jumped_at: None };
        wall
    }
}

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Request for AskTime {
    const METHOD: &'static str = "ask_time";
    type Reply = Duration;
}

pub(crate) fn routes(router: Router) -> Router {
    router.call(|AskTime| async { Ok(wall_time()) })
}

impl Coordinator {
    /// A time that this coordinator, and most of the hosts that answer, have reached. `None` if none answers.
    pub(crate) async fn cautious_time(&self) -> Option<Duration> {
        let snapshot = self.catalog.known();
        let workers = snapshot.one_on_each_host(0, |worker| !self.peers.is_silent(&worker.address));
        let asked = workers.take(HOSTS_ASKED);
        let asked = asked.map(|worker| timeout(ANSWER_WITHIN, self.peers.call(&worker.address, &AskTime)));
        let times =
            join_all(asked.collect_vec()).await.into_iter().flatten().flatten().sorted().collect_vec();
        let own = self.clock.lock().read(wall_time(), Instant::now());
        Some(own.min(times[times.len().checked_sub(1)? / 2]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_ahead_is_believed_only_once_it_has_lasted() {
        let (hours, began) = (|count: u64| Duration::from_secs(count * 3600), Instant::now());
        let mut clock = Clock { believed: (hours(1000), began), jumped_at: None };
        let mut read = |wall, after| clock.read(hours(wall), began + hours(after));
        assert_eq!(read(5, 1), hours(5));
        assert_eq!(read(1002, 2), hours(1002));
        assert_eq!(read(9003, 3), hours(1003));
        assert_eq!(read(9026, 26), hours(1026));
        assert_eq!(read(9027, 27), hours(9027));
    }
}
