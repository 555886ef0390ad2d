//! How many stages one coordinator has out at a time.
//!
//! With every waiting query's round out at once, a backlog advances together, and little in it ends for a long time.
//! Each stage that is out must also be watched. And under a merge tree no node sees all that a worker is sent, so
//! workers answer too late, are taken for dead, and their work is done again. Stages therefore wait here, where waiting
//! costs nothing, and the oldest query's goes first, as far as that is fair among users.
//!
//! A stage gives its room back as its partitions come in. In a large cluster most of a round's time is spent waiting for a
//! few workers, and the others would otherwise be idle meanwhile.
//!
//! Some stages are so dear that even a few make the workers late, and their leases then lapse before any ends. So in an
//! overload, as the node's [`Budget`] tells it, there is room for only two, and then for one more each second.
//!
//! A query may stay in the background for hours. So some of those places go to the stage that has waited longest.
//!
//! A stage of a join on no key may itself be out for hours. While one user has half of the places taken in that way,
//! others may have one stage each beyond them. So they may, one after another, while every stage that is out is a long one.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_scheduler::fairness::FairQueue;
use ballpark_scheduler::pool::Priority;
use ballpark_transport::Budget;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A lane's room, in the units in which stages are weighed.
const ROOM: usize = 1024;
/// So many whole stages of each kind fit, however small. A few would keep the workers busy, but some may be waiting for a straggler.
const MOST_STAGES: usize = 16;
/// A background stage weighs more the more partitions it has, since its replies are large. But this many always fit.
const FEWEST_STAGES: usize = 4;
const STAGES_IN_AN_OVERLOAD: usize = 2;
/// A stage keeps one part in so many of its weight until it ends.
const KEPT: usize = 4;
const IN_TURN_EVERY: u64 = 4;
const LONG_STAGE: Duration = Duration::from_secs(2);

pub(super) struct Throttle {
    urgent: Arc<Lane>,
    background: Arc<Lane>,
}

struct Lane {
    heaviest: usize,
    takes_turns: bool,
    budget: Arc<Budget>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// These and `waiting` are by the numbers that stages get as they come.
    out: HashMap<u64, Out>,
    waiting: BTreeMap<u64, Waiter>,
    /// The numbers of those that wait, in the order of service.
    line: FairQueue<(Priority, u64), u64>,
    arrived: u64,
    granted: u64,
}

struct Out {
    user: u32,
    weight: usize,
    since: Instant,
}

struct Waiter {
    seniority: Priority,
    weight: usize,
    grant: oneshot::Sender<()>,
}

/// Room for one stage, or its place in the queue, which is given back when it is dropped.
pub(super) struct Permit {
    lane: Arc<Lane>,
    number: u64,
    /// While none of the stage is in.
    weight: usize,
}

impl Throttle {
    pub fn new(budget: &Arc<Budget>) -> Self {
        let lane = |fewest, takes_turns| {
            Arc::new(Lane {
                heaviest: ROOM / fewest,
                takes_turns,
                budget: budget.clone(),
                queue: Mutex::default(),
            })
        };
        Self { urgent: lane(MOST_STAGES, false), background: lane(FEWEST_STAGES, true) }
    }

    /// Waits for room for a stage. `seniority` is the priority that its query had at first.
    pub async fn admit(&self, priority: Priority, seniority: Priority, partitions: usize) -> Permit {
        self.admit_weighing(priority, seniority, |lane| partitions.clamp(ROOM / MOST_STAGES, lane.heaviest))
            .await
    }

    /// The same for a stage of which only so many fit.
    pub async fn admit_one_of(&self, stages: usize, priority: Priority, seniority: Priority) -> Permit {
        self.admit_weighing(priority, seniority, |_| ROOM / stages).await
    }

    async fn admit_weighing(
        &self,
        priority: Priority,
        seniority: Priority,
        weigh: impl FnOnce(&Lane) -> usize,
    ) -> Permit {
        let lane = if priority == Priority::Background { &self.background } else { &self.urgent };
        let ((grant, mut granted), weight) = (oneshot::channel(), weigh(lane));
        let number = lane.queue.lock().join(Waiter { seniority, weight, grant });
        let permit = Permit { lane: lane.clone(), number, weight };
        lane.grant();
        // Stages become long, and may then be passed, without anything else happening.
        while timeout(LONG_STAGE / 2, &mut granted).await.is_err() {
            lane.grant();
        }
        permit
    }
}

impl Lane {
    fn room(&self) -> usize {
        let calm_for = self.budget.calm_for(Instant::now());
        let stages = calm_for.map_or(MOST_STAGES, |it| STAGES_IN_AN_OVERLOAD + it.as_secs() as usize);
        ROOM / MOST_STAGES * stages.min(MOST_STAGES)
    }

    fn grant(&self) {
        let (room, mut queue) = (self.room(), self.queue.lock());
        while let Some(number) = queue.next(room, self.takes_turns) {
            let Waiter { seniority, weight, grant } = queue.leave(number).expect("only a waiter is next");
            queue.granted += 1;
            queue.out.insert(number, Out { user: seniority.share().user(), weight, since: Instant::now() });
            _ = grant.send(());
        }
    }
}

impl Queue {
    fn join(&mut self, waiter: Waiter) -> u64 {
        self.arrived += 1;
        self.line.push(waiter.seniority.share(), (waiter.seniority, self.arrived), self.arrived);
        self.waiting.insert(self.arrived, waiter);
        self.arrived
    }

    fn leave(&mut self, number: u64) -> Option<Waiter> {
        let waiter = self.waiting.remove(&number)?;
        self.line.remove(waiter.seniority.share(), (waiter.seniority, number));
        Some(waiter)
    }

    fn taken(&self) -> usize {
        self.out.values().map(|it| it.weight).sum()
    }

    fn may_be_passed(&self) -> bool {
        let now = Instant::now();
        let long = self.out.values().filter(|it| now - it.since > LONG_STAGE);
        let by_user = long.clone().map(|it| (it.user, it.weight)).into_grouping_map().sum();
        let is_hogged = by_user.into_values().any(|weight| 2 * weight >= ROOM);
        is_hogged && self.taken() < 2 * ROOM || long.count() == self.out.len()
    }

    /// The waiter that may go now.
    fn next(&mut self, room: usize, takes_turns: bool) -> Option<u64> {
        let (&first, _) = self.waiting.first_key_value()?;
        if self.taken() >= room {
            let has_none =
                |waiter: &Waiter| self.out.values().all(|it| it.user != waiter.seniority.share().user());
            let passing =
                self.may_be_passed().then(|| self.waiting.iter().find(|(_, waiter)| has_none(waiter)));
            passing?.map(|(&number, _)| number)
        } else if takes_turns && (self.granted + 1).is_multiple_of(IN_TURN_EVERY) {
            Some(first)
        } else {
            self.line.pop()
        }
    }
}

impl Permit {
    /// Whether the other stages that are out fill the room, which has shrunk since this one got its place.
    pub fn is_surplus(&self) -> bool {
        let (room, queue) = (self.lane.room(), self.lane.queue.lock());
        queue.taken() - queue.out.get(&self.number).map_or(0, |it| it.weight) >= room
    }

    /// Only so many of the stage's partitions are still due.
    pub fn shrink(&self, due: usize, all: usize) {
        if let Some(out) = self.lane.queue.lock().out.get_mut(&self.number) {
            out.weight = (self.weight * due / all.max(1)).max(self.weight / KEPT);
        }
        self.lane.grant();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut queue = self.lane.queue.lock();
        queue.out.remove(&self.number);
        queue.leave(self.number);
        drop(queue);
        self.lane.grant();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    const GIANT: usize = 1 << 20;

    #[tokio::test]
    async fn a_stage_waits_only_for_those_of_its_own_kind() {
        let throttle = Throttle::new(&Arc::default());
        let admit = |priority, partitions| throttle.admit(priority, Priority::FIRST, partitions);
        let giants = join_all([GIANT; FEWEST_STAGES].map(|it| admit(Priority::Background, it))).await;
        assert!(admit(Priority::Background, 1).now_or_never().is_none());
        assert!(admit(Priority::FIRST, 512).now_or_never().is_some());
        drop(giants);
        assert!(admit(Priority::Background, GIANT).now_or_never().is_some());
    }

    #[tokio::test]
    async fn only_so_many_small_stages_are_out_at_once() {
        let throttle = Throttle::new(&Arc::default());
        let admit = |_| throttle.admit(Priority::FIRST, Priority::FIRST, 1).now_or_never();
        assert_eq!((0..200).map_while(admit).collect::<Vec<_>>().len(), MOST_STAGES);
    }

    #[tokio::test]
    async fn an_overload_leaves_room_for_two_stages_and_its_end_for_more() {
        let budget = Arc::default();
        let throttle = Throttle::new(&budget);
        let admit = || throttle.admit(Priority::FIRST, Priority::FIRST, 1);
        let mut out = join_all([(); 3].map(|()| admit())).await;
        let overload_at = |now| (0..8).for_each(|peer| budget.note_late(&peer.to_string(), 8, now));
        overload_at(Instant::now() + Duration::from_secs(3600));
        assert!(out.pop().is_some_and(|third| third.is_surplus()) && !out.iter().any(Permit::is_surplus));
        assert!(admit().now_or_never().is_none());
        overload_at(Instant::now());
        assert!(timeout(60 * LONG_STAGE, admit()).await.is_ok());
    }

    #[tokio::test]
    async fn stages_that_wait_for_a_few_stragglers_leave_room_for_others_but_not_without_end() {
        let throttle = Throttle::new(&Arc::default());
        let admit = |_| throttle.admit(Priority::FIRST, Priority::FIRST, 1024).now_or_never();
        let whole: Vec<_> = (0..200).map_while(admit).collect();
        assert_eq!(whole.len(), MOST_STAGES);
        whole.iter().for_each(|permit| permit.shrink(3, 1024));
        let more: Vec<_> = (0..200).map_while(admit).inspect(|permit| permit.shrink(3, 1024)).collect();
        assert_eq!(whole.len() + more.len(), KEPT * MOST_STAGES);
    }

    #[tokio::test]
    async fn the_oldest_query_goes_first_but_not_every_time() {
        let throttle = Throttle::new(&Arc::default());
        let share = Priority::FIRST.share();
        let admit = |since| throttle.admit(Priority::Background, Priority::Urgent { since, share }, GIANT);
        let mut out = join_all([0; FEWEST_STAGES].map(admit)).await;
        out.pop();
        let first = admit(0).await;
        let mut waiting: FuturesUnordered<_> =
            [9, 4, 3, 2, 1].map(|since| admit(since).map(move |_| since)).into_iter().collect();
        assert!(waiting.next().now_or_never().is_none());
        drop(first);
        assert_eq!(waiting.collect::<Vec<_>>().await, [1, 2, 9, 3, 4]);
    }
}
