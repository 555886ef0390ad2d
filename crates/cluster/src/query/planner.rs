//! Where SQL is planned: on threads of its own, so that no first line waits for another query's merges.
//!
//! A first line is due at once, and needs a snapshot and a plan. When hundreds of queries come together, the rounds
//! of the first would take the cores from the last, and from a catalog member on the same machine. So no query
//! begins to read while many others are still *arriving*: on their way to a first line.

use std::time::Duration;

use ballpark_error::Result;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::pool::{Pool, Priority};

/// More queries than this are a burst. Analysts who ask as they please seldom have two arriving at once.
const FEW: usize = 8;
/// The longest that a query gives way. By then a client that has no first line has gone elsewhere.
const COURTESY: Duration = Duration::from_millis(1500);

pub(super) struct Planner {
    pool: Pool,
    arriving: watch::Sender<usize>,
}

/// Dropped once its query has a first line, or has failed.
pub(super) struct Arriving<'a>(&'a Planner);

impl Planner {
    pub fn new(threads: usize) -> Self {
        Self { pool: Pool::new(threads), arriving: watch::Sender::new(0) }
    }

    pub fn arrive(&self) -> Arriving<'_> {
        self.count(|arriving| arriving + 1);
        Arriving(self)
    }

    pub async fn plan<T: Send + 'static>(
        &self,
        priority: Priority,
        plan: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.pool.run(priority, plan).await
    }

    /// Returns at once except in a burst.
    pub async fn give_way(&self) {
        _ = timeout(COURTESY, self.arriving.subscribe().wait_for(|&arriving| arriving <= FEW)).await;
    }

    /// Those that give way are woken only when the burst is over.
    fn count(&self, change: fn(usize) -> usize) {
        self.arriving.send_if_modified(|arriving| {
            *arriving = change(*arriving);
            *arriving == FEW
        });
    }
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.0.count(|arriving| arriving - 1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_query_gives_way_to_a_burst_but_not_to_a_few_and_not_for_ever() {
        let planner = Planner::new(1);
        let mut burst: Vec<_> = (0..2 * FEW).map(|_| planner.arrive()).collect();
        timeout(60 * COURTESY, planner.give_way()).await.expect("it waited for ever");

        let mut first = planner.give_way().boxed();
        assert!((&mut first).now_or_never().is_none());
        burst.truncate(FEW);
        assert!(first.now_or_never().is_some() && planner.give_way().now_or_never().is_some());
    }
}
