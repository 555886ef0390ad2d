//! The share of a cluster that is kept for queries that run on to exact.
//!
//! Background tasks get what urgent ones leave, which on a saturated cluster may be next to nothing. So a
//! background stage that has waited long takes a *turn*: what is left of it is sent again, ahead of everything.
//! A coordinator gives one turn at a time, in order of asking, and rests after each.
//!
//! A turn is not cut short, since a task that is withdrawn loses its work, and a long one might then never end. But its tasks
//! are nobody's in the workers' [pools](crate::pool), so after a second every query passes one.
//!
//! Most saturation is brief, as after an outage, and a turn taken then keeps every analyst in the backlog waiting
//! for longer. So a query gets none while it is young.
//!
//! A stage also waits long behind other background stages, as when their backlog drains after an overload. A turn then
//! gains them nothing, and holds up analysts who would have been served at once. So turns are rare unless the cluster
//! is *saturated* with urgent queries.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// Several times what a round is sized to take.
const STARVED_AFTER: Duration = Duration::from_secs(3);
/// Longer than most backlogs last, and a small part of the minute in which an exact answer is due.
const OLD_AFTER: Duration = Duration::from_secs(10);
/// The rest is so many times as long as the turn was, so that one coordinator's turns take a tenth of the time.
const REST: u32 = 9;
const LONGEST_REST: Duration = Duration::from_secs(10);
/// A stage may still be starving unseen, such as on one slow machine that has the only copy of its rows.
const UNSATURATED_REST: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Reserve {
    /// The time at which the next turn may begin.
    next: Arc<Mutex<Instant>>,
    is_saturated: watch::Sender<bool>,
}

/// It ends when dropped.
pub struct Turn {
    next: OwnedMutexGuard<Instant>,
    began: Instant,
}

impl Default for Reserve {
    fn default() -> Self {
        Self { next: Arc::new(Mutex::new(Instant::now())), is_saturated: watch::Sender::new(false) }
    }
}

impl Reserve {
    pub fn set_saturated(&self, is_saturated: bool) {
        self.is_saturated.send_replace(is_saturated);
    }

    /// For a stage that begins now, of a query that was asked `age` ago.
    pub async fn turn(self, age: Duration) -> Turn {
        sleep(STARVED_AFTER.max(OLD_AFTER.saturating_sub(age))).await;
        let next = self.next.lock_owned().await;
        sleep_until(*next).await;
        _ = timeout_at(*next + UNSATURATED_REST, self.is_saturated.subscribe().wait_for(|&it| it)).await;
        Turn { next, began: Instant::now() }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *self.next = Instant::now() + LONGEST_REST.min(REST * self.began.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use ballpark_error::Result;
    use futures::FutureExt;
    use futures::future::{BoxFuture, join_all};

    use super::*;
    use crate::pool::Priority;
    use crate::scatter::{Address, Event, Scatter, Scheduler, TASK_COST, Work};

    /// Only its first item is ever done in the background.
    struct Starved(Priority);

    impl Work for Starved {
        type Reply = ();

        fn priority(&self) -> Priority {
            self.0
        }

        fn age(&self) -> Duration {
            OLD_AFTER
        }

        fn set_priority(&mut self, priority: Priority) {
            self.0 = priority;
        }

        fn costs(&self) -> Vec<Duration> {
            vec![TASK_COST; 3]
        }

        fn patience(&self) -> f64 {
            2.0
        }

        fn holders(&self, _: usize) -> Vec<Address> {
            vec!["worker".into()]
        }

        fn attempt(&self, _: &Address, items: &[usize]) -> BoxFuture<'static, Result<()>> {
            if self.0 == Priority::Background && items != [0] {
                pending().boxed()
            } else {
                ready(Ok(())).boxed()
            }
        }
    }

    #[tokio::test]
    async fn turns_wait_for_the_cluster_to_be_saturated() {
        let reserve = Reserve::default();
        let mut turn = reserve.clone().turn(OLD_AFTER).boxed();
        assert!(tokio::time::timeout(STARVED_AFTER * 11 / 10, &mut turn).await.is_err());
        reserve.set_saturated(true);
        assert!(tokio::time::timeout(UNSATURATED_REST / 2, turn).await.is_ok());
    }

    #[tokio::test]
    async fn a_young_query_waits_for_its_turn_behind_an_old_one_that_starved_later() {
        let reserve = Reserve::default();
        reserve.set_saturated(true);
        tokio::select! {
            biased;
            _ = reserve.clone().turn(Duration::ZERO) => panic!("the young one went first"),
            _ = sleep(STARVED_AFTER / 10).then(|()| reserve.turn(OLD_AFTER)) => {}
        }
    }

    #[tokio::test]
    async fn every_starved_stage_gets_a_turn_and_does_each_item_once() {
        let scheduler = Arc::new(Scheduler::with_reserve());
        scheduler.set_saturated(true);
        let items_of_a_stage = async |_| {
            let (mut scatter, mut done) =
                (Scatter::new(&scheduler, Starved(Priority::Background)), Vec::new());
            while let Some(Event::Reply { items, .. }) = scatter.next().await.unwrap() {
                done.extend(items);
            }
            done.sort_unstable();
            done
        };
        let stages = tokio::time::timeout(100 * STARVED_AFTER, join_all((0..4).map(items_of_a_stage)));
        assert_eq!(stages.await.unwrap(), [[0, 1, 2]; 4]);
    }
}
