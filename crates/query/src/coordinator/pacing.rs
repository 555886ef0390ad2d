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
/// And so many of each segment. On a table of billions that is more than any question needs, so it is rounds that must be few.
const SEGMENT_ROWS: f64 = 3e3;
/// A round may read rows that it is unlikely to need, for this share of what it pays for its segments.
const SPARE_SHARE: f64 = 0.5;
/// They take it no more than so many times beyond what an estimate says is needed, or a plan's guess.
const BEYOND_AN_ESTIMATE: f64 = 2.0;
const BEYOND_A_GUESS: f64 = 8.0;

/// Of the rows that pass a query's filters, so many make an easy question, and so many tell its largest groups.
const EASY_ROWS: f64 = 2e6;
const RANKING_ROWS: f64 = 128e3;

/// Aim this far inside the target, since falling just short costs a whole round.
const MARGIN: f64 = 0.95;

/// An early error is itself a noisy estimate, and the worst of twenty is biased upward. If the forecast
/// might overshoot by more than this share, the round goes only as far as is surely needed, and aims again.
const TOLERABLE_WASTE: f64 = 0.3;

/// A focused value is read as if it varied this much more than it seems to, so that it need not be come back for.
const AMPLY: f64 = 0.4;

/// A wider interval than this may have been widened for a doubtful divisor, and foretells far too much. If it comes from
/// less than a run, that is read first.
const VAGUE: f64 = 0.25;

/// A focus on more than this share of the rows of its pairs saves too little.
pub(super) const MOST_FOCUSED_SHARE: f64 = 0.6;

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
    /// In pairs, what a round pays for the driver's segments.
    for_segments: f64,
    /// The most pairs that the client allows in one round.
    step: u32,
}

impl Pacing {
    /// `rows` is what all the rounds together will read.
    pub fn new(sampling: Sampling, (driver_rows, rows): (u64, u64), max_step: Option<f64>) -> Self {
        let step = max_step.map_or(u32::MAX, |step| (step * f64::from(sampling.pairs())) as u32).max(1);
        Self { sampling, driver_rows, rows, for_segments: 0.0, step }
    }

    /// For a driver whose rows lie in so many segments.
    pub fn visiting(self, segments: usize) -> Self {
        let share = SEGMENT_ROWS * segments as f64 / self.driver_rows.max(1) as f64;
        Self { for_segments: share * f64::from(self.sampling.pairs()), ..self }
    }

    /// For rounds that the client is not shown, whose steps it has no reason to limit.
    pub fn unseen(&self) -> Self {
        Self { step: u32::MAX, ..*self }
    }

    /// The pairs to have read after the next round, to bring `error` down to `target`.
    fn toward(&self, target: f64, done: u32, error: Option<Width>) -> u32 {
        let (read, all) = (f64::from(done), f64::from(self.sampling.pairs()));
        // In pairs: what a round costs however little it reads, and a round of the usual slices.
        let visit = VISIT_ROWS / self.sampling.pair_rows(self.driver_rows) + self.for_segments;
        let usual = Sampling::choose(0, self.sampling.partitions, self.driver_rows, None);
        let usual = all / f64::from(usual.pairs());
        let wanted = match error {
            _ if self.rows <= TRIFLE => all,
            _ if done == 0 => f64::from(LEAST_PAIRS) / f64::from(self.sampling.partitions),
            Some(error) if error.stated.is_finite() => {
                let needed = |error: Width| all * error.fraction_for(MARGIN * target, read / all);
                // Two standard errors of a deviation that was measured on so many pairs.
                let pairs = self.sampling.freedom(done) * f64::from(self.sampling.partitions);
                let doubt = (2.0 / pairs).sqrt().min(0.5);
                let [surely, likely, amply] =
                    [at_least(error, doubt), error, at_most(error, doubt)].map(needed);
                let is_tolerable = likely - surely <= (TOLERABLE_WASTE * likely).max(2.0 * read).max(visit);
                let aim = if is_tolerable { amply.min(likely + visit / 2.0) } else { surely };
                let aim = aim.max((BEYOND_AN_ESTIMATE * likely).min(SPARE_SHARE * self.for_segments));
                aim.clamp(LEAST_GROWTH * read, MOST_GROWTH * read.max(usual))
            }
            _ => (BLIND_GROWTH * read).max(usual),
        };
        self.sampling.stride((wanted.ceil() as u32).clamp(1, self.sampling.pairs()) - 1).end
    }

    /// The same, unless the error is too vague to go by.
    fn warily_toward(&self, target: f64, done: u32, error: Option<Width>) -> u32 {
        let (wanted, run) = (self.toward(target, done, error), self.sampling.run);
        if done < run && error.is_some_and(|error| error.measured > VAGUE) { wanted.min(run) } else { wanted }
    }

    /// The same for a round of all rows, which may as well end in the exact answer.
    fn evenly_toward(&self, target: f64, done: u32, error: Option<Width>) -> u32 {
        let (wanted, all) = (self.warily_toward(target, done, error), self.sampling.pairs());
        if f64::from(wanted) > (1.0 - REMNANT) * f64::from(all) { all } else { wanted }
    }

    /// The same while the sample is too small to tell which groups are the largest. A little more of it may allow a focus,
    /// which costs far less than taking all groups as far as the worst needs.
    pub fn explore(&self, target: f64, done: &Extent, error: Option<Width>) -> Extent {
        let (wanted, run) = (self.evenly_toward(target, done.pairs, error), self.sampling.run);
        let next = self.sampling.stride((BLIND_GROWTH as u32 * done.pairs).clamp(1, run) - 1).end;
        Extent::even(if done.pairs < run { wanted.min(next) } else { wanted })
    }

    /// Where to be after the next round. Only the contenders' rows are read, if any of them needs more.
    /// Otherwise all rows go as far as the worst group needs.
    ///
    /// Most of what a focused pair costs is the search for its chosen rows, however few they are. So a pair
    /// should be searched once: each value goes generously beyond its need, up to a common *horizon*, and
    /// the next round carries on from there. Most rivals prove too small to matter on the way, so they do not set it.
    pub fn aim(&self, target: f64, done: &Extent, error: Option<Width>, contenders: &[Contender]) -> Extent {
        let pairs_of = |contender: &Contender| done.of(Some(contender.value));
        let wanting = Vec::from_iter(contenders.iter().filter(|it| self.is_wanting(target, done, it)));
        let need = |it: &&Contender| self.warily_toward(target, pairs_of(it), it.error);
        let of_the_largest = wanting.iter().filter(|it| !it.is_rival).map(need).max();
        let Some(horizon) = of_the_largest.or_else(|| wanting.iter().map(need).max()) else {
            return Extent::even(self.evenly_toward(target, done.pairs, error));
        };
        // Each pair at which some value stops makes one more pass over the segments.
        let spare = (SPARE_SHARE * self.for_segments) as u32;
        let least = self.sampling.stride(spare).start;
        let (mut wanted, mut read) = (done.clone(), 0.0);
        for it in wanting {
            let ample = it
                .error
                .map_or(horizon, |error| self.toward(target, pairs_of(it), Some(at_most(error, AMPLY))));
            wanted.ahead.insert(it.value, ample.max(least).min(horizon).max(pairs_of(it)));
            read += it.share * f64::from(wanted.of(Some(it.value)) - pairs_of(it));
        }
        if done.ahead.is_empty() && read > MOST_FOCUSED_SHARE * done.span(&wanted).len() as f64 {
            return Extent::even(self.evenly_toward(target, done.pairs, error));
        }
        wanted
    }

    /// Whether it is short of the target, and has rows left to read.
    pub fn is_wanting(&self, target: f64, done: &Extent, contender: &Contender) -> bool {
        contender.error.is_none_or(|error| error.stated > target)
            && done.of(Some(contender.value)) < self.sampling.pairs()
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

    /// Goes toward `wanted` by at most `affordable` pairs, in even steps. It takes whole strides, and so one even if that
    /// is more: a replay, whose rounds end elsewhere, must find the same variance.
    fn limit(&self, done: u32, wanted: u32, affordable: u32) -> u32 {
        let ahead = wanted.saturating_sub(done).max(1);
        let end = done + ahead.div_ceil(ahead.div_ceil(affordable.max(1))).min(self.step);
        let whole = self.sampling.stride(end).start.max(self.sampling.stride(done).end);
        whole.min(done.saturating_add(self.step))
    }
}

/// The driver's rows that a first round should read. Values are taken to vary as much as their mean, so that ±1% takes
/// 40,000 rows of a group. If that has one row in 200, the guess is 8 million rows.
///
/// An easy question gets half of its guess, which often answers it. Where the driver has thousands of `segments`,
/// it gets several times its guess, to spare it a second round. Any other gets only enough to rank its groups.
pub(super) fn first_rows(expected: Expected, largest: Largest, target: f64, segments: usize) -> u64 {
    let need = (2.0 / target).powi(2) * expected.one_in(largest);
    let spare = SPARE_SHARE * SEGMENT_ROWS * segments as f64 * expected.passing;
    let passing =
        if need <= EASY_ROWS { spare.clamp(need / 2.0, BEYOND_A_GUESS * need) } else { RANKING_ROWS };
    (passing / expected.passing) as u64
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
        let sampling = Sampling { seed: 0, partitions: 32, grain, run: 1, is_census: false };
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
    fn the_worked_example_of_a_first_round() {
        let rows = |groups, passing| first_rows(Expected { groups, passing }, Largest::default(), 0.01, 8);
        assert_eq!([rows(1.0, 1.0), rows(5.0, 0.5), rows(2000.0, 1.0)], [20_000, 200_000, 128_000]);
    }

    #[test]
    fn among_thousands_of_segments_an_easy_question_begins_with_more_than_it_should_need() {
        let rows = |groups, passing| first_rows(Expected { groups, passing }, Largest::default(), 0.01, 5000);
        assert_eq!([rows(1.0, 1.0), rows(20.0, 0.5), rows(2000.0, 1.0)], [320_000, 7_500_000, 128_000]);
    }

    #[test]
    fn and_the_values_of_a_focus_go_well_beyond_their_need_and_all_as_far() {
        let (rows, segments) = (22_000_000_000, 55_000);
        let pacing = Pacing::new(Sampling::in_runs(0, 1024, rows, 0), (rows, rows), None);
        let of = |value, error| Contender {
            value,
            error: Some(Width::plain(error)),
            is_rival: false,
            share: 0.01,
        };
        let ends = |pacing: &Pacing| {
            let wanted = pacing.aim(0.01, &Extent::even(1), None, &[of(1, 0.015), of(2, 0.045)]);
            Vec::from_iter(wanted.ahead.into_values())
        };
        assert_eq!([ends(&pacing), ends(&pacing.visiting(segments))], [[8, 32], [64, 64]]);
    }

    #[test]
    fn a_rival_goes_no_further_than_the_largest_groups_need() {
        let sampling = Sampling { seed: 0, partitions: 32, grain: 256, run: 1, is_census: false };
        let pacing = Pacing::new(sampling, (1 << 30, 1 << 30), None);
        let of = |value, error, is_rival| Contender {
            value,
            error: Some(Width::plain(error)),
            is_rival,
            share: 0.01,
        };
        let aim = |all: &[Contender]| pacing.aim(0.01, &Extent::even(4), None, all);
        let (both, alone) = (aim(&[of(1, 0.02, false), of(2, 0.04, true)]), aim(&[of(2, 0.04, true)]));
        assert!(both.of(Some(2)) == both.of(Some(1)) && both.of(Some(2)) < alone.of(Some(2)));
    }

    #[test]
    fn a_vague_value_sets_no_horizon_but_goes_as_far_as_any() {
        let sampling = Sampling { run: 16, ..Sampling::choose(0, 32, 1 << 31, None) };
        let pacing = Pacing::new(sampling, (1 << 31, 1 << 31), None);
        let of = |value, error| Contender {
            value,
            error: Some(Width::plain(error)),
            is_rival: false,
            share: 0.01,
        };
        let aim = |all: &[Contender]| pacing.aim(0.01, &Extent::even(1), None, all);
        let (both, clear) = (aim(&[of(1, 0.12), of(2, 0.9)]), aim(&[of(1, 0.12)]));
        assert_eq!([both.of(Some(2)), aim(&[of(2, 0.9)]).furthest()], [clear.furthest(), 16]);
        assert!(clear.furthest() > 16);
    }

    #[test]
    fn a_few_groups_are_focused_only_if_most_of_their_rows_can_be_spared() {
        let sampling = Sampling { seed: 0, partitions: 32, grain: 256, run: 1, is_census: false };
        let pacing = Pacing::new(sampling, (1 << 30, 1 << 30), None);
        let of = |value, error, share| Contender {
            value,
            error: Some(Width::plain(error)),
            is_rival: false,
            share,
        };
        let aim = |all: &[Contender]| pacing.aim(0.01, &Extent::even(4), all[1].error, all);
        assert_eq!(aim(&[of(1, 0.012, 0.9), of(2, 0.036, 0.1)]).pairs, 4);
        assert!(aim(&[of(1, 0.033, 0.55), of(2, 0.036, 0.45)]).ahead.is_empty());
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
                Sampling { seed: 0, partitions: 32, grain: 256, run: 1, is_census: false },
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
            Sampling { seed: 0, partitions: 32, grain: 256, run: 1, is_census: false },
            (1 << 30, 1 << 30),
            None,
        );
        assert_eq!(pacing.limit(10, 110, 90), 60);
        assert_eq!(pacing.limit(10, 110, 0), 11);
    }
}
