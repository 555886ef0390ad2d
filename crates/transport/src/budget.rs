//! How much a node may add to the work of nodes that are late.
//!
//! A late reply tempts its asker to ask another node too, to ask again, or to dial again. That cures the lateness of one
//! node. When most are late it is the cause, and an overload then outlives the load that began it. So all three are
//! paid from one budget: a burst, and then one for every twenty replies and a few each second.
//!
//! Silence alone does not tell an overload from a cut, but what follows it does. A node that is cut off stays silent, and
//! an overloaded one answers late. So a node takes itself to be *overloaded* while over a tenth of its peers have just
//! answered a pulse late. No cut brings that about, however many nodes it takes.
//!
//! | It may | As a rule | While overloaded |
//! |---|---|---|
//! | Ask another node, when one has failed or is silent | Always | Always |
//! | Ask the same node again, or dial it again | Always | From the budget |
//! | Hedge for an analyst who waits | From the budget | From its upper half |
//! | Hedge in the background, or what is only a little late | From its upper half | From its upper half |

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const BURST: f64 = 64.0;
const EARNED_BY_A_REPLY: f64 = 0.05;
const EARNED_IN_A_SECOND: f64 = 4.0;

/// It is an overload if more than one peer in so many is late. That is twice the share of machines that may be slow.
const PEERS_FOR_EACH_LATE: usize = 10;
/// Fewer may be the workers of one or two slow machines.
const FEWEST_LATE: usize = 8;
/// For so long a late answer counts, and an overload outlasts the last sign of it.
const LATELY: Duration = Duration::from_secs(2);

/// Work that is done only because something was late.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Extra {
    /// A request to a node that has just failed it, or a further connection to a node.
    Retry,
    Hedge,
    /// One in the background, or of a task that is only a little late.
    MinorHedge,
}

/// It reads no clock, so that its tests are scripts.
#[derive(Default)]
pub struct Budget(Mutex<State>);

#[derive(Default)]
struct State {
    spent: f64,
    spent_as_of: Option<Instant>,
    /// When each peer last answered late.
    late: HashMap<String, Instant>,
    overloaded_until: Option<Instant>,
}

impl Budget {
    /// Whether this may be done now. If so, it has been paid for.
    pub fn allows(&self, extra: Extra, now: Instant) -> bool {
        let mut state = self.0.lock();
        let most = match (extra, state.is_overloaded(now)) {
            (Extra::Retry, false) => return true,
            (Extra::Retry, true) | (Extra::Hedge, false) => BURST,
            (Extra::Hedge, true) | (Extra::MinorHedge, _) => BURST / 2.0,
        };
        let passed = state.spent_as_of.map_or(Duration::ZERO, |then| now.saturating_duration_since(then));
        state.spent_as_of = state.spent_as_of.max(Some(now));
        state.earn(EARNED_IN_A_SECOND * passed.as_secs_f64());
        let is_allowed = state.spent + 1.0 <= most;
        state.spent += f64::from(is_allowed);
        is_allowed
    }

    pub fn note_reply(&self) {
        self.0.lock().earn(EARNED_BY_A_REPLY);
    }

    /// One of so many `peers` has answered, after so long that it might have been taken for dead.
    pub fn note_late(&self, address: &str, peers: usize, now: Instant) {
        let mut state = self.0.lock();
        state.late.retain(|_, then| now < *then + LATELY);
        state.late.insert(address.into(), now);
        let late = state.late.len();
        if late >= FEWEST_LATE && late * PEERS_FOR_EACH_LATE > peers {
            if !state.is_overloaded(now) {
                tracing::warn!(late, peers, "many nodes answer late, and are given longer");
            }
            state.overloaded_until = Some(now + LATELY);
        }
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.0.lock().is_overloaded(now)
    }

    /// How long ago the last overload ended, if there has been one. Zero while it lasts.
    pub fn calm_for(&self, now: Instant) -> Option<Duration> {
        self.0.lock().overloaded_until.map(|end| now.saturating_duration_since(end))
    }
}

impl State {
    fn is_overloaded(&self, now: Instant) -> bool {
        self.overloaded_until.is_some_and(|end| now < end)
    }

    fn earn(&mut self, amount: f64) {
        self.spent = (self.spent - amount).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn spend(budget: &Budget, extra: Extra, now: Instant) -> usize {
        (0..1000).filter(|_| budget.allows(extra, now)).count()
    }

    fn with_late(late: usize, peers: usize, now: Instant) -> Budget {
        let budget = Budget::default();
        (0..late).for_each(|peer| budget.note_late(&peer.to_string(), peers, now));
        budget
    }

    #[test]
    fn hedges_run_out_and_are_earned_back_by_replies_and_by_time() {
        let (budget, now) = (Budget::default(), Instant::now());
        assert_eq!(spend(&budget, Extra::Hedge, now), 64);
        (0..110).for_each(|_| budget.note_reply());
        assert_eq!(spend(&budget, Extra::Hedge, now), 5);
        assert_eq!(spend(&budget, Extra::Hedge, now + 2 * SECOND), 8);
        assert_eq!(spend(&budget, Extra::Hedge, now + 3600 * SECOND), 64);
    }

    #[test]
    fn neither_the_background_nor_an_outage_takes_the_analysts_hedges() {
        let (budget, now) = (Budget::default(), Instant::now());
        assert_eq!(spend(&budget, Extra::MinorHedge, now), 32);
        assert_eq!(spend(&budget, Extra::Retry, now), 1000);
        assert_eq!(spend(&budget, Extra::Hedge, now), 32);
    }

    #[test]
    fn in_an_overload_retries_are_rationed_too_but_come_first() {
        let now = Instant::now();
        let budget = with_late(13, 128, now);
        assert_eq!([Extra::Hedge, Extra::Retry].map(|it| spend(&budget, it, now)), [32, 32]);
        assert_eq!([Extra::Hedge, Extra::Retry].map(|it| spend(&budget, it, now + SECOND)), [0, 4]);
        assert_eq!(spend(&budget, Extra::Retry, now + LATELY), 1000, "it ends when its signs do");
    }

    #[test]
    fn slow_machines_are_no_overload_however_often_they_are_late() {
        let now = Instant::now();
        assert!(!with_late(50, 1000, now).is_overloaded(now) && !with_late(7, 8, now).is_overloaded(now));
        let budget = Budget::default();
        (0..100).for_each(|_| budget.note_late("slow", 8, now));
        (0..100).for_each(|peer| budget.note_late(&peer.to_string(), 8, now + peer * SECOND));
        assert!(!budget.is_overloaded(now));
    }
}
