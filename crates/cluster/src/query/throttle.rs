//! How many stages one coordinator has out at a time.
//!
//! With every waiting query's round out at once, a backlog advances together, and little in it ends for a long time.
//! Each stage that is out must also be watched. And under a merge tree no node sees all that a worker is sent, so
//! workers answer too late, are taken for dead, and their work is done again. Stages therefore wait here, where waiting
//! costs nothing, and the oldest query's goes first, as far as that is fair among users.
//!
//! A query may stay in the background for hours. So some of those places go to the stage that has waited longest.
//!
//! A stage of a join on no key may itself be out for hours. While one user has half of the places taken in that way,
//! others may have one stage each beyond them. So they may, one after another, while every stage that is out is a long one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_scheduler::fairness::FairQueue;
use ballpark_scheduler::pool::Priority;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// At 512 partitions that is a round for each of 12 queries.
const URGENT_PARTITIONS: usize = 6144;
const BACKGROUND_PARTITIONS: usize = 1024;
/// Of each kind, however small. A few would keep the workers busy, but some may be waiting for a straggler.
const MOST_STAGES: usize = 16;
const IN_TURN_EVERY: u64 = 4;
const LONG_STAGE: Duration = Duration::from_secs(2);

pub(super) struct Throttle {
    urgent: Arc<Lane>,
    background: Arc<Lane>,
}

struct Lane {
    partitions: usize,
    takes_turns: bool,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// By the number of its permit.
    out: HashMap<u64, Out>,
    granted: u64,
    /// In the order in which they came.
    waiting: VecDeque<Waiter>,
}

struct Out {
    user: u32,
    partitions: usize,
    since: Instant,
}

struct Waiter {
    seniority: Priority,
    partitions: usize,
    grant: oneshot::Sender<Permit>,
}

/// Room for one stage, which is given back when it is dropped.
pub(super) struct Permit {
    lane: Arc<Lane>,
    number: u64,
}

impl Throttle {
    pub fn new() -> Self {
        let lane =
            |partitions, takes_turns| Arc::new(Lane { partitions, takes_turns, queue: Mutex::default() });
        Self { urgent: lane(URGENT_PARTITIONS, false), background: lane(BACKGROUND_PARTITIONS, true) }
    }

    /// Waits for room for a stage. `seniority` is the priority that its query had at first.
    pub async fn admit(&self, priority: Priority, seniority: Priority, partitions: usize) -> Permit {
        let lane = if priority == Priority::Background { &self.background } else { &self.urgent };
        let (grant, mut permit) = oneshot::channel();
        let partitions = partitions.clamp(lane.partitions / MOST_STAGES, lane.partitions);
        lane.queue.lock().waiting.push_back(Waiter { seniority, partitions, grant });
        lane.grant();
        loop {
            match timeout(LONG_STAGE / 2, &mut permit).await {
                Ok(permit) => {
                    return permit
                        .expect("a waiter leaves the queue only with its permit, or once it has given up");
                }
                Err(_) if lane.may_be_passed(&lane.queue.lock().out) => lane.grant(),
                Err(_) => {}
            }
        }
    }
}

impl Lane {
    fn grant(self: &Arc<Self>) {
        while let Some((number, Waiter { grant, .. })) = self.next() {
            _ = grant.send(Permit { lane: self.clone(), number });
        }
    }

    fn may_be_passed(&self, out: &HashMap<u64, Out>) -> bool {
        let long = out.values().filter(|it| it.since.elapsed() > LONG_STAGE);
        let by_user = long.clone().map(|it| (it.user, it.partitions)).into_grouping_map().sum();
        let is_hogged = by_user.into_values().any(|partitions| 2 * partitions >= self.partitions);
        let taken: usize = out.values().map(|it| it.partitions).sum();
        is_hogged && taken < 2 * self.partitions || long.count() == out.len()
    }

    /// Takes room for the next waiter, if there is enough.
    fn next(&self) -> Option<(u64, Waiter)> {
        let Queue { out, granted, waiting } = &mut *self.queue.lock();
        waiting.retain(|waiter| !waiter.grant.is_closed());
        let mut line = FairQueue::default();
        for (at, waiter) in waiting.iter().enumerate() {
            line.push(waiter.seniority.share(), (waiter.seniority, at), at);
        }
        let oldest = line.pop()?;
        let mut at =
            if self.takes_turns && (*granted + 1).is_multiple_of(IN_TURN_EVERY) { 0 } else { oldest };
        let taken: usize = out.values().map(|it| it.partitions).sum();
        if taken + waiting[at].partitions > self.partitions {
            let has_none =
                |waiter: &Waiter| out.values().all(|it| it.user != waiter.seniority.share().user());
            at = self.may_be_passed(out).then(|| waiting.iter().position(has_none))??;
        }
        let waiter = waiting.remove(at)?;
        let (user, partitions) = (waiter.seniority.share().user(), waiter.partitions);
        *granted += 1;
        out.insert(*granted, Out { user, partitions, since: Instant::now() });
        Some((*granted, waiter))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.lane.queue.lock().out.remove(&self.number);
        self.lane.grant();
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    const GIANT: usize = 1 << 20;

    #[tokio::test]
    async fn a_stage_waits_only_for_those_of_its_own_kind() {
        let throttle = Throttle::new();
        let admit = |priority, partitions| throttle.admit(priority, Priority::FIRST, partitions);
        let giant = admit(Priority::Background, GIANT).await;
        assert!(admit(Priority::Background, 1).now_or_never().is_none());
        assert!(admit(Priority::FIRST, 512).now_or_never().is_some());
        drop(giant);
        assert!(admit(Priority::Background, GIANT).now_or_never().is_some());
    }

    #[tokio::test]
    async fn only_so_many_small_stages_are_out_at_once() {
        let throttle = Throttle::new();
        let admit = |_| throttle.admit(Priority::FIRST, Priority::FIRST, 1).now_or_never();
        assert_eq!((0..200).map_while(admit).collect::<Vec<_>>().len(), MOST_STAGES);
    }

    #[tokio::test]
    async fn the_oldest_query_goes_first_but_not_every_time() {
        let throttle = Throttle::new();
        let share = Priority::FIRST.share();
        let admit = |since| throttle.admit(Priority::Background, Priority::Urgent { since, share }, GIANT);
        let first = admit(0).await;
        let mut waiting: FuturesUnordered<_> =
            [9, 4, 3, 2, 1].map(|since| admit(since).map(move |_| since)).into_iter().collect();
        assert!(waiting.next().now_or_never().is_none());
        drop(first);
        assert_eq!(waiting.collect::<Vec<_>>().await, [1, 2, 9, 3, 4]);
    }
}
