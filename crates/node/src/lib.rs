//! What every node has, be it a coordinator or a worker. Nothing here knows of a segment or a query.

mod cancellation;
pub mod clock;
pub mod disk;
pub mod health;
pub mod usage;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::time::Instant;

pub use self::cancellation::Cancellation;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A handler that is given its own reference to its service.
pub fn with<N, R, F>(service: &Arc<N>, handler: fn(Arc<N>, R) -> F) -> impl Fn(R) -> F + use<N, R, F> {
    let service = service.clone();
    move |request| handler(service.clone(), request)
}

/// Waits for a condition. All who wait look at the same moments. A long queue would otherwise wake its coordinator thousands of times a second.
pub async fn until(holds: impl Fn() -> bool) {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    while !holds() {
        let looks = EPOCH.elapsed().div_duration_f64(LOOK_EVERY).floor();
        tokio::time::sleep_until(*EPOCH + LOOK_EVERY.mul_f64(looks + 1.0)).await;
    }
}
