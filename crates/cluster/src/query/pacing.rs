//! How far the next round goes. Pure.
//!
//! Each round costs a barrier, a merge of every group from every task, and a line to the client, so there
//! should be few. But the analyst stops at the first usable update, so whatever is read beyond that point
//! is wasted. With `n` of `N` pairs read, the squared error is proportional to `1/n − 1/N`, which tells
//! where the target lies. Say 10 of 1,000 pairs give 2%. To reach 0.95%:
//!
//! ```text
//! 1/n = 1/1000 + (1/10 − 1/1000) · (0.95/2)²      n = 43
//! ```
//!
//! What is added to a width for the values that a sample may lack falls faster, and is no guess: see [`Width`].
//!
//! Sizes depend on what earlier rounds found, and never on which slices were quick to read.

use std::collections::VecDeque;
use std::iter::successors;

use ballpark_estimate::{Sampling, Width};
use ballpark_execute::{Contender, Extent};
use ballpark_finalize::Largest;
use ballpark_plan::Expected;

/// Fewer pairs than this, over all partitions, give no interval.
const LEAST_PAIRS: u32 = 32;

/// Reading this many rows costs less than another round would.
const TRIFLE: u64 = 1 << 20;

/// One more round costs as much as reading this many rows of each partition.
const VISIT_ROWS: f64 = 32e3;

/// Aim this far inside the target, since falling just short costs a whole round.
const MARGIN: f64 = 0.95;

/// An early error is itself a noisy estimate, and the worst of twenty is biased upward. If the forecast
/// might overshoot by more than this share, the round goes only as far as is surely needed, and aims again.
const TOLERABLE_WASTE: f64 = 0.3;

/// A focused value is read as if it varied this much more than it seems to, so that it need not be come back for.
const AMPLY: f64 = 0.4;

const MOST_GROWTH: f64 = 32.0;
const LEAST_GROWTH: f64 = 1.1;
/// While there is no interval to go by.
const BLIND_GROWTH: f64 = 4.0;

/// A round that would leave less than this share of the data takes that too.
const REMNANT: f64 = 0.15;

/// Where the client's step keeps rounds small, so many are named at once. One stage may then read them all.
pub(super) const MOST_STEPS: usize = 48;

pub(super) struct Pacing {
    sampling: Sampling,
    driver_rows: u64,
    rows: u64,
    /// The most pairs that the client allows in one round.
    step: u32,
}

impl Pacing {
    /// `rows` is what all the rounds together will read.
    pub fn new(sampling: Sampling, (driver_rows, rows): (u64, u64), max_step: Option<f64>) -> Self {
        let step = max_step.map_or(u32::MAX, |step| (step * f64::from(sampling.pairs())) as u32).max(1);
        Self { sampling, driver_rows, rows, step }
    }

    /// For rounds that the client is not shown, whose steps it has no reason to limit.
    pub fn unseen(&self) -> Self {
        Self { step: u32::MAX, ..*self }
    }

    /// The pairs to have read after the next round, to bring `error` down to `target`.
    fn toward(&self, target: f64, done: u32, error: Option<Width>) -> u32 {
        let (read, all) = (f64::from(done), f64::from(self.sampling.pairs()));
        // In pairs: what a round costs however little it reads, and a round of the usual slices.
        let visit = VISIT_ROWS / self.sampling.pair_rows(self.driver_rows);
        let usual = Sampling::choose(0, self.sampling.partitions, self.driver_rows, None);
        let usual = all / f64::from(usual.pairs());
        let wanted = match error {
            _ if self.rows <= TRIFLE => all,
            _ if done == 0 => f64::from(LEAST_PAIRS) / f64::from(self.sampling.partitions),
            Some(error) if error.stated.is_finite() => {
                let needed = |error: Width| all * error.fraction_for(MARGIN * target, read / all);
                // Two standard errors of a deviation that was measured on so many pairs.
                let doubt = (2.0 / (read * f64::from(self.sampling.partitions))).sqrt().min(0.5);
                let [surely, likely, amply] =
                    [at_least(error, doubt), error, at_most(error, doubt)].map(needed);
                let is_tolerable = likely - surely <= (TOLERABLE_WASTE * likely).max(2.0 * read).max(visit);
                let aim = if is_tolerable { amply.min(likely + visit / 2.0) } else { surely };
                aim.clamp(LEAST_GROWTH * read, MOST_GROWTH * read.max(usual))
            }
            _ => (BLIND_GROWTH * read).max(usual),
        };
        self.sampling.pairs().min(wanted.ceil() as u32)
    }

    /// The same for a round of all rows, which may as well end in the exact answer.
    fn evenly_toward(&self, target: f64, done: u32, error: Option<Width>) -> u32 {
        let (wanted, all) = (self.toward(target, done, error), self.sampling.pairs());
        if f64::from(wanted) > (1.0 - REMNANT) * f64::from(all) { all } else { wanted }
    }

    /// Where to be after the next round. Only the contenders' rows are read, if any of them needs more.
    /// Otherwise all rows go as far as the worst group needs.
    ///
    /// Most of what a focused pair costs is the search for its chosen rows, however few they are. So a pair
    /// should be searched once: each value goes generously beyond its need, up to a common *horizon*, and
    /// the next round carries on from there.
    pub fn aim(&self, target: f64, done: &Extent, error: Option<Width>, contenders: &[Contender]) -> Extent {
        let pairs_of = |contender: &Contender| done.of(Some(contender.value));
        let wanting: Vec<_> = contenders
            .iter()
            .filter(|it| {
                it.error.is_none_or(|error| error.stated > target) && pairs_of(it) < self.sampling.pairs()
            })
            .collect();
        let need = |it: &&Contender| self.toward(target, pairs_of(it), it.error);
        let Some(horizon) = wanting.iter().map(need).max() else {
            return Extent::even(self.evenly_toward(target, done.pairs, error));
        };
        let mut wanted = done.clone();
        for it in wanting {
            let ample = it
                .error
                .map_or(horizon, |error| self.toward(target, pairs_of(it), Some(at_most(error, AMPLY))));
            wanted.ahead.insert(it.value, ample.min(horizon).max(pairs_of(it)));
        }
        wanted
    }

    /// The ends of the next rounds on the way to `wanted`: one, unless it is the client's step that limits them.
    /// A round can afford so many pairs for all rows, or so many under a focus.
    pub fn steps(&self, done: &Extent, wanted: &Extent, affordable: [u32; 2]) -> VecDeque<Extent> {
        let step = |done: &Extent| self.step(done, wanted, affordable);
        let is_limited = self.step < affordable[usize::from(!wanted.ahead.is_empty())];
        let next = |done: &Extent| (is_limited && !done.reaches(wanted)).then(|| step(done));
        successors(Some(step(done)), next).take(MOST_STEPS).collect()
    }

    /// No value goes ahead before all rows are as far as is wanted.
    fn step(&self, done: &Extent, wanted: &Extent, [even, focused]: [u32; 2]) -> Extent {
        let is_even = wanted.ahead.is_empty() || wanted.pairs > done.pairs;
        let pairs = if is_even { self.limit(done.pairs, wanted.pairs, even) } else { done.pairs };
        let mut next = Extent { pairs, ahead: done.ahead.clone() };
        for (&value, &goal) in wanted.ahead.iter().filter(|_| pairs >= wanted.pairs) {
            if goal > next.of(Some(value)) {
                next.ahead.insert(value, self.limit(next.of(Some(value)), goal, focused));
            }
        }
        next.ahead.retain(|_, ahead| *ahead > pairs);
        next
    }

    /// Goes toward `wanted` by at most `affordable` pairs, in even steps.
    fn limit(&self, done: u32, wanted: u32, affordable: u32) -> u32 {
        let ahead = wanted.saturating_sub(done).max(1);
        done + ahead.div_ceil(ahead.div_ceil(affordable.max(1))).min(self.step)
    }
}

/// The driver's rows that a question is likely to need, before any has been read. Values are taken to vary as much as
/// their mean, so that ±1% takes 40,000 rows of a group. The least of the largest 20 of 2,000 groups has at most one
/// row in 20, and one in 2,000 if all are alike. The guess lies between: one in 200, and so 8 million rows.
pub(super) fn likely_need(Expected { groups, passing }: Expected, largest: Largest, target: f64) -> u64 {
    let one_in = (groups * groups.min(largest.count() as f64)).sqrt();
    ((2.0 / target).powi(2) * one_in / passing) as u64
}

/// A relative error, if its measured part was too wide by the share `doubt`, and the estimate too near zero.
fn at_least(error: Width, doubt: f64) -> Width {
    error.misjudged(1.0 - doubt).map(|width| width / (1.0 + error.measured))
}

/// And the other way about.
fn at_most(error: Width, doubt: f64) -> Width {
    error.misjudged(1.0 + doubt).map(|width| width / (1.0 - error.measured).max(f64::EPSILON))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ends of the rounds until 1%, for a query whose error would be `spread` after one pair of many.
    fn rounds(grain: u32, rows: u64, spread: f64, max_step: Option<f64>) -> Vec<u32> {
        let sampling = Sampling { seed: 0, partitions: 32, grain, is_census: false };
        let pacing = Pacing::new(sampling, (rows, rows), max_step);
        let (mut ends, mut done, mut error) = (Vec::new(), 0, None);
        while done < sampling.pairs() && error.is_none_or(|error| error > 0.01) {
            done = pacing.limit(done, pacing.evenly_toward(0.01, done, error.map(Width::plain)), u32::MAX);
            error = Some(spread * (1.0 / f64::from(done) - 1.0 / f64::from(sampling.pairs())).sqrt());
            ends.push(done);
        }
        ends
    }

    #[test]
    fn the_target_is_reached_in_few_rounds_and_barely_passed() {
        for spread in [0.02, 0.05, 0.1, 0.3] {
            let ends = rounds(1 << 14, 1 << 35, spread, None);
            let least = 1.0 / (1.0 / 8192.0 + (0.01 / spread).powi(2));
            assert!(ends.len() <= 4 && f64::from(ends[ends.len() - 1]) <= 1.15 * least + 1.0, "{ends:?}");
        }
    }

    #[test]
    fn the_worked_example_of_a_likely_need() {
        let need = |groups, passing| likely_need(Expected { groups, passing }, Largest::default(), 0.01);
        assert_eq!([need(1.0, 1.0), need(5.0, 0.5), need(2000.0, 1.0)], [40_000, 400_000, 8_000_000]);
    }

    #[test]
    fn small_or_hopeless_data_goes_straight_to_exact() {
        assert_eq!(rounds(32, 100_000, 1.0, None), [16]);
        assert_eq!(rounds(32, 20_000_000, 1.0, None), [1, 16]);
    }

    #[test]
    fn only_small_steps_are_named_together_and_none_beyond_the_goal() {
        let steps = |max_step, goal, affordable| {
            let pacing = Pacing::new(
                Sampling { seed: 0, partitions: 32, grain: 256, is_census: false },
                (1 << 30, 1 << 30),
                max_step,
            );
            Vec::from_iter(
                pacing
                    .steps(&Extent::even(10), &Extent::even(goal), [affordable; 2])
                    .iter()
                    .map(|it| it.pairs),
            )
        };
        assert_eq!(steps(Some(0.02), 15, 90), [12, 14, 15]);
        assert_eq!(steps(Some(0.02), 128, 90).len(), MOST_STEPS);
        assert_eq!(steps(Some(0.5), 110, 20), [30]);
        assert_eq!(steps(None, 110, u32::MAX), [110]);
    }

    #[test]
    fn no_round_exceeds_the_step_or_what_is_affordable() {
        assert_eq!(rounds(32, 100_000, 1.0, Some(0.25)), [4, 8, 12, 16]);
        let pacing = Pacing::new(
            Sampling { seed: 0, partitions: 32, grain: 256, is_census: false },
            (1 << 30, 1 << 30),
            None,
        );
        assert_eq!(pacing.limit(10, 110, 90), 60);
        assert_eq!(pacing.limit(10, 110, 0), 11);
    }
}
