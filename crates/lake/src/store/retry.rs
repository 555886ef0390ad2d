//! When a request to a store or an Iceberg catalog is tried again.

use std::time::{Duration, Instant};

use backon::{BackoffBuilder, ExponentialBuilder};
use reqwest::StatusCode;

/// For how long a request is tried again while its server is busy or silent. It allows for several timeouts of 30 s. A
/// coordinator waits no longer than this for the next rows of a load.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// A connection that fails is tried for only a few seconds, since a wrong address is the likeliest cause.
pub const CONNECTION_RETRIES: usize = 8;

pub fn is_busy(status: StatusCode) -> bool {
    matches!(status.as_u16(), 408 | 429 | 500 | 502 | 503 | 504)
}

/// The pauses between the attempts at a request that begins now. They are uneven, so that workers do not return in step.
pub fn pauses() -> impl Iterator<Item = Duration> {
    let began = Instant::now();
    let backoff = ExponentialBuilder::new()
        .with_min_delay(Duration::from_millis(25))
        .with_max_delay(Duration::from_secs(3))
        .with_jitter()
        .without_max_times();
    backoff.build().take_while(move |_| began.elapsed() < PATIENCE)
}
