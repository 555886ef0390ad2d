//! The pauses between attempts at something that keeps failing.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};

/// Pauses that double, up to a limit. Each is then lengthened at random, by up to as much again, so that those who
/// failed together do not come back together.
pub struct Backoff(ExponentialBackoff);

impl Backoff {
    pub fn new(first: Duration, longest: Duration) -> Self {
        let doubling = ExponentialBuilder::new().with_min_delay(first).with_max_delay(longest);
        Self(doubling.with_jitter().without_max_times().build())
    }

    pub fn next_pause(&mut self) -> Duration {
        self.0.next().expect("there is no limit on attempts")
    }
}
