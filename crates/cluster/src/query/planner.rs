//! Where SQL is planned: on threads of its own, so that no first line waits for another query's merges.
//!
//! A first line is due at once, and needs the plan. When hundreds of queries come together, the rounds of the
//! first would take the cores from the planning of the last. So a query begins to read only once it has been
//! through the planner's queue a second time, behind those that came just after it.

use std::time::Duration;

use ballpark_error::Result;

use crate::pool::{Pool, Priority};

/// A query lets those be planned that came up to this much later.
const COURTESY: Duration = Duration::from_secs(1);

pub(super) struct Planner(Pool);

impl Planner {
    pub fn new(threads: usize) -> Self {
        Self(Pool::new(threads))
    }

    pub async fn plan<T: Send + 'static>(
        &self,
        priority: Priority,
        plan: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.0.run(priority, plan).await
    }

    /// Returns at once unless plans are queueing.
    pub async fn give_way(&self, priority: Priority) -> Result<()> {
        match priority {
            Priority::Urgent { since } if self.0.has_urgent_queue() => {
                self.0.run(Priority::Urgent { since: since + COURTESY.as_micros() as u64 }, || Ok(())).await
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_query_waits_for_the_plans_of_its_burst_and_not_for_later_ones() {
        let planner = Planner::new(1);
        let (log, events) = mpsc::channel();
        let (release, held) = mpsc::channel::<()>();
        let mut busy = planner.plan(Priority::FIRST, move || Ok(held.recv())).boxed();
        assert!((&mut busy).now_or_never().is_none());

        let (_never, blocked) = mpsc::channel::<()>();
        let mut near =
            planner.plan(Priority::Urgent { since: 900_000 }, move || Ok(log.send("near"))).boxed();
        let mut late =
            planner.plan(Priority::Urgent { since: 1_100_000 }, move || Ok(blocked.recv())).boxed();
        let mut first = planner.give_way(Priority::Urgent { since: 1 }).boxed();
        assert!((&mut near).now_or_never().is_none() && (&mut late).now_or_never().is_none());
        assert!((&mut first).now_or_never().is_none());

        drop(release);
        tokio::time::timeout(60 * COURTESY, first).await.expect("it waited for a later plan").unwrap();
        assert_eq!(events.try_recv(), Ok("near"));
    }
}
