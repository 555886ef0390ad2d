//! Getting each of some items done exactly once, by workers that may be slow, paused or dead.
//!
//! This is a state machine with no I/O and no clock. Its owner tells it of replies and failures, calls
//! [`Schedule::advance`] after each and at [`Schedule::next_deadline`], and carries out what it returns.
//!
//! - An *item* is the unit of placement, in practice a partition. Any of its holders can do it.
//! - An *attempt* is a task: several items sent to one worker, and answered with one reply for all of
//!   them. Each reply costs a merge, so items are packed until a task is worth [`TASK_COST`].
//! - A worker gets only as many attempts as it has threads, and one more. The other items stay here, and
//!   go to whichever holder is free first.
//! - An attempt that is late is *hedged*: its items are also sent to other holders that have a thread to
//!   spare, within the node's budget.
//! - The items of an attempt that has failed go to their other holders at once. In an overload, it takes the budget to
//!   ask the same worker again.
//! - A reply cannot be taken apart. So accepting one withdraws every attempt that shares an item with it,
//!   and their other items are placed again. Only a live attempt's reply is accepted, and therefore no item
//!   is ever counted twice, however late or often replies come.
//! - Under a merge tree no node sees a worker's whole load, so an item goes to the first of its holders that has room, and
//!   there is more room.
//! - Where workers are short of memory, an item waits for its preferred holder, who has it cached, unless that one is slow.
//! - An item whose every holder is silent or has failed it is *stranded*. It is tried for ever, and never skipped.
//!
//! A reply costs in proportion to the attempts that are out. Items that wait for room are looked at only when one of
//! their holders has ended an attempt or fallen silent, and every [`RECHECK`].

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::slice;
use std::time::Duration;

use super::roster::{Address, Roster, SHUNNED, Time};

/// The work of one thread that a task is packed up to, unless its replies are large.
pub const TASK_COST: Duration = Duration::from_millis(60);

/// What even an empty task takes.
const ROUND_TRIP: Duration = Duration::from_millis(5);

/// What a task may take besides, if it is disk-bound. A shorter wait for a disk says nothing against a worker.
const DISK_WAIT: Duration = Duration::from_millis(300);

/// An attempt is late after the schedule's `patience` times what it should take, and this much more.
const SLACK: Duration = Duration::from_millis(20);

/// Until a first reply shows how long tasks really take, costs are guesses and the wait is longer.
const BLIND_SLACK: Duration = Duration::from_millis(150);

/// The wait is far longer while most workers have not replied: see [`Schedule::has_stragglers`].
const COMMON_SLACK: Duration = Duration::from_secs(10);

/// So many late workers are always taken for stragglers, however few others a small round has.
const FAILING_AT_ONCE: usize = 2;

/// After a failure, the same worker is not asked for the same item for this long, doubling each time.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(800);

/// How often to look again at items that could not be placed: holders recover and free up unannounced.
const RECHECK: Duration = Duration::from_millis(50);

/// Where holders are taken in order, a worker may be sent so many attempts for each thread. It reads a few partitions, and
/// the last of them is done sooner behind the rest than by a holder that has neither its pages nor its side files at hand.
const TURNS_IN_ORDER: usize = 3;

pub type AttemptId = usize;

/// The workers that can be asked for an item now, the preferred one first.
pub type Holders<'a> = &'a dyn Fn(usize) -> Vec<Address>;

#[derive(Debug)]
pub struct Launch {
    pub attempt: AttemptId,
    pub worker: Address,
    pub items: Vec<usize>,
    pub is_hedge: bool,
}

pub struct Schedule {
    items: Vec<Item>,
    /// How many of them are not in yet, and which of those are stranded.
    undone: usize,
    stranded: BTreeSet<usize>,
    /// The items that have lost an attempt since the last advance, or had no worker to wait for then.
    orphans: Vec<usize>,
    backlogs: HashMap<Address, Backlog>,
    /// The workers that have ended an attempt since the last advance.
    freed: Vec<Address>,
    next_recheck: Time,
    live: BTreeMap<AttemptId, Attempt>,
    launched: usize,
    patience: f64,
    task_cost: Duration,
    is_disk_bound: bool,
    is_in_order: bool,
    /// For each accepted reply, the time it took over the time it should have. Sorted.
    stretches: Vec<f64>,
    /// The workers of those replies, to be compared with their peers at the end.
    finishers: Vec<(Address, f64)>,
}

#[derive(Default)]
struct Item {
    cost: Duration,
    done: bool,
    attempts: Vec<AttemptId>,
    failures: BTreeMap<Address, Failure>,
}

/// One worker's part of the schedule.
#[derive(Default)]
struct Backlog {
    attempts: usize,
    /// The items that it had no room for. Some may have gone elsewhere since.
    waiting: VecDeque<usize>,
}

struct Failure {
    at: Time,
    pause: Duration,
}

struct Attempt {
    worker: Address,
    items: Vec<usize>,
    cost: Duration,
    sent: Time,
    /// 1, and 1 more for each of this schedule's attempts that its thread has to do first.
    turn: u32,
    overhead: Duration,
}

impl Attempt {
    fn expected(&self) -> Duration {
        self.overhead + self.cost * self.turn
    }

    fn stretch(&self, now: Time) -> f64 {
        now.saturating_sub(self.sent).div_duration_f64(self.expected())
    }
}

/// Whether its worker has neither fallen silent nor been found slow, either of which would explain its lateness.
fn is_promising(attempt: &Attempt, holders: &[Address], now: Time, roster: &Roster) -> bool {
    holders.contains(&attempt.worker) && !roster.is_shunned(&attempt.worker, now)
}

impl Schedule {
    /// `costs` guesses how long each item takes on one thread.
    pub fn new(costs: impl IntoIterator<Item = Duration>, patience: f64) -> Self {
        let items: Vec<_> = costs.into_iter().map(|cost| Item { cost, ..Item::default() }).collect();
        Self {
            undone: items.len(),
            items,
            stranded: BTreeSet::new(),
            orphans: Vec::new(),
            backlogs: HashMap::new(),
            freed: Vec::new(),
            next_recheck: Time::ZERO,
            live: BTreeMap::new(),
            launched: 0,
            patience,
            task_cost: TASK_COST,
            is_disk_bound: false,
            is_in_order: false,
            stretches: Vec::new(),
            finishers: Vec::new(),
        }
    }

    pub fn disk_bound(self, is_disk_bound: bool) -> Self {
        Self { is_disk_bound, ..self }
    }

    /// Whether holders are taken in the order in which they are named, and not by their load.
    pub fn in_order(self, is_in_order: bool) -> Self {
        Self { is_in_order, ..self }
    }

    pub fn packed_up_to(self, task_cost: Duration) -> Self {
        Self { task_cost, ..self }
    }

    pub fn is_whole(&self) -> bool {
        self.undone == 0
    }

    /// Items that have had no holder to turn to, and are not in yet.
    pub fn stranded(&self) -> Vec<usize> {
        self.stranded.iter().copied().collect()
    }

    /// Places the items that nobody is working on, then those whose every attempt is late.
    pub fn advance(&mut self, now: Time, roster: &mut Roster, holders: Holders) -> Vec<Launch> {
        let (first_new, late) = (self.launched, self.late(now, roster, holders));
        let mut idle = std::mem::take(&mut self.orphans);
        // Where hedges overlap, an item may fail at every holder and never be idle.
        for &item in &idle {
            let Item { done, failures, .. } = &self.items[item];
            if !done && !failures.is_empty() && holders(item).iter().all(|it| failures.contains_key(it)) {
                self.stranded.insert(item);
            }
        }
        if self.next_recheck <= now || self.waits_for_a_lost_holder(holders) {
            self.next_recheck = now + RECHECK;
            self.backlogs.values_mut().for_each(|backlog| backlog.waiting.clear());
            idle = (0..self.items.len()).collect();
        }
        for item in idle {
            if self.is_idle(item) {
                self.place(item, holders(item), first_new, now, roster);
            }
        }
        for worker in std::mem::take(&mut self.freed) {
            self.refill(&worker, first_new, now, roster, holders);
        }
        for item in late {
            self.place(item, holders(item), first_new, now, roster);
        }
        let launch = |(&attempt, Attempt { worker, items, .. }): (&AttemptId, &Attempt)| Launch {
            attempt,
            worker: worker.clone(),
            items: items.clone(),
            is_hedge: items.iter().any(|&item| self.items[item].attempts.len() > 1),
        };
        self.live.range(first_new..).map(launch).collect()
    }

    fn is_idle(&self, item: usize) -> bool {
        !self.items[item].done && self.items[item].attempts.is_empty()
    }

    /// Whether a worker that items wait for can no longer be asked. One item of each worker is enough to tell.
    fn waits_for_a_lost_holder(&self, holders: Holders) -> bool {
        self.backlogs
            .iter()
            .any(|(worker, it)| it.waiting.front().is_some_and(|&item| !holders(item).contains(worker)))
    }

    /// Gives a worker the items that wait for it, until one finds no room.
    fn refill(
        &mut self,
        worker: &Address,
        first_new: usize,
        now: Time,
        roster: &mut Roster,
        holders: Holders,
    ) {
        while self.has_room(worker, roster)
            || self.live.range(first_new..).any(|(_, it)| it.worker == *worker)
        {
            let Some(item) = self.backlogs.get_mut(worker).and_then(|it| it.waiting.pop_front()) else {
                return;
            };
            if self.is_idle(item) {
                self.place(item, holders(item), first_new, now, roster);
                if self.is_idle(item) {
                    return;
                }
            }
        }
    }

    /// The items whose every attempt is late.
    fn late(&self, now: Time, roster: &Roster, holders: Holders) -> BTreeSet<usize> {
        let overdue = self.live.values().filter(|attempt| self.due(attempt) <= now);
        let mut late: BTreeSet<_> = overdue.flat_map(|attempt| &attempt.items).copied().collect();
        let slack =
            if late.is_empty() || self.has_stragglers(now, roster) { Duration::ZERO } else { COMMON_SLACK };
        late.retain(|&item| {
            self.items[item].attempts.iter().all(|attempt| {
                let (attempt, due) = (&self.live[attempt], self.due(&self.live[attempt]));
                due + slack <= now || (due <= now && !is_promising(attempt, &holders(item), now, roster))
            })
        });
        late
    }

    /// When to advance again if nothing is heard.
    pub fn next_deadline(&self, now: Time) -> Time {
        let dues = self.live.values().map(|attempt| self.due(attempt));
        dues.filter(|&due| due > now).fold(self.next_recheck.max(now), Time::min)
    }

    /// A reply came at `now`. If it counts, returns the attempts that it makes useless.
    pub fn replied(&mut self, id: AttemptId, now: Time, roster: &mut Roster) -> Option<Vec<AttemptId>> {
        let winner = self.end(id, roster)?;
        let stretch = winner.stretch(now);
        self.stretches.insert(self.stretches.partition_point(|&other| other < stretch), stretch);
        self.finishers.push((winner.worker, stretch));

        let mut withdrawn = Vec::new();
        for item in winner.items {
            self.items[item].done = true;
            self.undone -= 1;
            self.stranded.remove(&item);
            for rival in self.items[item].attempts.clone() {
                let loser = self.end(rival, roster).expect("items name only live attempts");
                if loser.sent < winner.sent {
                    roster.overtaken(&loser.worker, loser.stretch(now) / self.usual_stretch(), now);
                }
                withdrawn.push(rival);
            }
        }
        if self.is_whole() && self.finishers.len() > 1 {
            for (worker, stretch) in &self.finishers {
                roster.observe(worker, stretch / self.usual_stretch(), now);
            }
        }
        Some(withdrawn)
    }

    /// An attempt failed in a way that another worker, or a later time, may not.
    pub fn failed(&mut self, id: AttemptId, now: Time, roster: &mut Roster) {
        let Some(attempt) = self.end(id, roster) else { return };
        for item in attempt.items {
            let failures = &mut self.items[item].failures;
            let pause = failures.get(&attempt.worker).map_or(FIRST_RETRY, |last| last.pause * 2);
            failures.insert(attempt.worker.clone(), Failure { at: now, pause: pause.min(LONGEST_RETRY) });
        }
    }

    /// Gives up, so that the roster no longer counts these attempts against their workers.
    pub fn abandon(&mut self, roster: &mut Roster) {
        while let Some(&id) = self.live.keys().next() {
            self.end(id, roster);
        }
    }

    /// The replies so far say nothing of how long the next should take.
    pub fn forget_speeds(&mut self) {
        self.stretches.clear();
        self.finishers.clear();
    }

    fn end(&mut self, id: AttemptId, roster: &mut Roster) -> Option<Attempt> {
        let attempt = self.live.remove(&id)?;
        roster.task_ended(&attempt.worker);
        for &item in &attempt.items {
            self.items[item].attempts.retain(|&other| other != id);
        }
        self.orphans.extend(&attempt.items);
        self.backlogs.entry(attempt.worker.clone()).or_default().attempts -= 1;
        self.freed.push(attempt.worker.clone());
        Some(attempt)
    }

    /// The lower median, so that a cluster that is slow all over, or a wrong guess of costs, makes nobody late.
    fn usual_stretch(&self) -> f64 {
        let least = if self.is_disk_bound { 1.0 } else { 0.01 };
        self.stretches.get(self.stretches.len().saturating_sub(1) / 2).map_or(1.0, |median| median.max(least))
    }

    /// Whether those that have not replied are the exception. If most have not, the cause is common to them,
    /// such as cold caches that all fill from one holder, and bringing in more workers makes it worse.
    fn has_stragglers(&self, now: Time, roster: &Roster) -> bool {
        let replied: BTreeSet<_> = self.finishers.iter().map(|(worker, _)| worker).collect();
        let awaited: BTreeSet<_> = self.live.values().map(|attempt| &attempt.worker).collect();
        let unexplained = awaited.difference(&replied).filter(|worker| !roster.is_shunned(worker, now));
        unexplained.count() <= replied.len().max(FAILING_AT_ONCE)
    }

    fn due(&self, attempt: &Attempt) -> Time {
        let slack = if self.stretches.is_empty() { BLIND_SLACK } else { SLACK };
        attempt.sent + attempt.expected().mul_f64(self.patience * self.usual_stretch()) + slack
    }

    /// Adds the item to an attempt from `first_new` on, which have not been sent yet, or begins one.
    fn place(
        &mut self,
        item: usize,
        holders: Vec<Address>,
        first_new: usize,
        now: Time,
        roster: &mut Roster,
    ) {
        let Item { attempts, failures, .. } = &self.items[item];
        if attempts.is_empty() && holders.iter().all(|holder| failures.contains_key(holder)) {
            self.stranded.insert(item);
        }
        // An attempt on a worker that has fallen silent is as good as failed, and replacing it is no gamble.
        let is_gamble = attempts.iter().any(|id| holders.contains(&self.live[id].worker));
        let may_be_queued = attempts.iter().any(|id| is_promising(&self.live[id], &holders, now, roster));
        let mut candidates = self.candidates(item, holders, now, roster);
        if may_be_queued {
            // It would gain nothing by joining another queue.
            candidates.retain(|holder| roster.load(holder) < 1.0);
        }

        // A slow worker gets each item as a task of its own, so that more of its threads work on them.
        let open_among = |candidates: &[Address]| {
            self.live.range(first_new..).find(|(_, attempt)| {
                self.can_share(item, attempt)
                    && candidates.contains(&attempt.worker)
                    && !roster.is_shunned(&attempt.worker, now)
            })
        };
        let can_take = |it: &&Address| self.has_room(it, roster) || open_among(slice::from_ref(it)).is_some();
        if self.is_in_order
            && let Some(first) = candidates.iter().find(can_take)
        {
            candidates = vec![first.clone()];
        }
        let lateness = || attempts.iter().map(|id| now.saturating_sub(self.due(&self.live[id]))).min();
        let is_allowed = |worker: &Address| match is_gamble {
            true => roster.may_hedge(lateness().unwrap_or_default(), now),
            false => !failures.contains_key(worker) || roster.may_retry(now),
        };
        let id = match open_among(&candidates) {
            Some((&id, _)) => id,
            None => match self.soonest(&candidates, now, roster) {
                Some(worker) if is_allowed(&worker) => self.begin(worker, now, roster),
                None if self.is_idle(item) => {
                    self.orphans.extend(candidates.is_empty().then_some(item));
                    for worker in candidates {
                        self.backlogs.entry(worker).or_default().waiting.push_back(item);
                    }
                    return;
                }
                _ => return,
            },
        };
        let attempt = self.live.get_mut(&id).expect("it was just found or begun");
        attempt.items.push(item);
        attempt.cost += self.items[item].cost;
        self.items[item].attempts.push(id);
    }

    fn candidates(&self, item: usize, mut holders: Vec<Address>, now: Time, roster: &Roster) -> Vec<Address> {
        let Item { attempts, failures, .. } = &self.items[item];
        holders.retain(|holder| {
            failures.get(holder).is_none_or(|failure| failure.at + failure.pause <= now)
                && attempts.iter().all(|attempt| self.live[attempt].worker != *holder)
        });
        if holders.iter().any(|holder| !failures.contains_key(holder)) {
            holders.retain(|holder| !failures.contains_key(holder));
        }
        let best = holders.iter().map(|holder| roster.slowness(holder, now)).fold(f64::INFINITY, f64::min);
        holders.retain(|holder| roster.slowness(holder, now) < SHUNNED * best);
        if self.is_disk_bound {
            holders.truncate(1);
        }
        holders
    }

    /// A stranded item travels alone, since it may be what makes its tasks fail.
    fn can_share(&self, item: usize, attempt: &Attempt) -> bool {
        attempt.cost + self.items[item].cost <= self.task_cost
            && !self.stranded.contains(&item)
            && !self.stranded.contains(&attempt.items[0])
    }

    /// How many of this schedule's attempts a worker has.
    fn held(&self, worker: &Address) -> usize {
        self.backlogs.get(worker).map_or(0, |backlog| backlog.attempts)
    }

    fn has_room(&self, worker: &Address, roster: &Roster) -> bool {
        let threads = roster.threads(worker);
        self.held(worker) < if self.is_in_order { TURNS_IN_ORDER * threads } else { threads + 1 }
    }

    /// The candidate with room for another attempt that should be done with it soonest.
    fn soonest(&self, candidates: &[Address], now: Time, roster: &Roster) -> Option<Address> {
        let wait = |worker: &Address| roster.slowness(worker, now) * (1.0 + roster.load(worker));
        let with_room = candidates.iter().filter(|worker| self.has_room(worker, roster));
        with_room.min_by(|a, b| wait(a).total_cmp(&wait(b))).cloned()
    }

    fn begin(&mut self, worker: Address, now: Time, roster: &mut Roster) -> AttemptId {
        let turn = 1 + (self.held(&worker) / roster.threads(&worker)) as u32;
        roster.task_began(&worker);
        self.backlogs.entry(worker.clone()).or_default().attempts += 1;
        let id = self.launched;
        self.launched += 1;
        let overhead = if self.is_disk_bound { DISK_WAIT } else { ROUND_TRIP };
        self.live.insert(
            id,
            Attempt { worker, items: Vec::new(), cost: Duration::ZERO, sent: now, turn, overhead },
        );
        id
    }
}
