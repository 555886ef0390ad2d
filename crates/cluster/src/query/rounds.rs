//! What a query does next, from its first round to its last.
//!
//! This is a state machine with no I/O and no clock. Its owner calls [`Rounds::next`], carries out the [`Step`], and
//! reports what that cost or found. A query that needs 3% of a large table goes like this:
//!
//! ```text
//! Read 1 pair of 512      the first round is no larger than the plan expects the question to need
//! Estimate                ±4.4%, so `pacing` asks for 16 pairs
//! BeginAgain              which cost less as 4 pairs of 128, though the first round is then read in vain
//! Read 4 pairs of 128
//! Estimate                ±0.97%
//! ```
//!
//! - Every round names the same pairs of slices in every partition, before any is read.
//! - A round is kept short, and its replies within memory, by what the rounds before it cost.
//! - A resumed query follows its token's route, and estimates nothing until it is back where it was.
//! - Every stage waits in the workers' queues, however little it reads. So on a busy cluster, the small rounds of a
//!   client that limits their step are read several to a stage. They are estimated one by one, and are the same rounds
//!   as on an idle cluster.

use std::collections::VecDeque;
use std::time::Duration;

use ballpark_estimate::{Sampling, Width};
use ballpark_execute::{Contender, Extent};

use super::costs::{Capacity, Costs, Spent};
use super::pacing::Pacing;
use super::route::Route;

/// An analyst may judge by other groups than those that are estimated to be the largest, and so need a little more.
/// Rounds stay small until the error is this far inside the target.
pub(super) const BEYOND_DOUBT: f64 = 0.8;

/// A stage reads one more small round for each such time that the last stage was kept waiting.
const WAIT_FOR_A_ROUND: Duration = Duration::from_millis(25);

/// An analyst who keeps changing the focus must not make the test of a row grow without end.
const MOST_AHEAD: usize = 256;
/// Nor its token.
const MOST_ON_ROUTE: usize = 4 * MOST_AHEAD;

/// So many full rounds may pass with no new estimate, if the exact answer follows.
const SILENT_ROUNDS: u32 = 3;

/// What does not change while a query runs.
#[derive(Clone, Copy)]
pub(super) struct Question {
    pub seed: u64,
    pub partitions: u32,
    pub driver_rows: u64,
    /// Of the driver, and of the inputs that are aligned with it.
    pub sampled_rows: u64,
    /// The relative half-width that rounds are aimed at.
    pub target: f64,
    /// Of the driver's rows, going by statistics alone.
    pub likely_need: u64,
    pub max_step: Option<f64>,
    /// Its owners keep what they have been sent, so it reads one round at a time and cannot begin again.
    pub is_shuffled: bool,
    /// That makes the last round needless.
    pub has_second_pass: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Read a round from each extent to the next in one stage, add the first to the totals, and call [`Rounds::read`].
    Read(Vec<Extent>),
    /// Add the next round of the last stage to the totals.
    Advance,
    /// Make an answer of the totals, and call [`Rounds::estimated`].
    Estimate,
    /// Forget the totals, since the slices are now cut otherwise.
    BeginAgain,
    Finish,
}

pub(super) struct Rounds {
    question: Question,
    pub sampling: Sampling,
    pub costs: Costs,
    /// What is in the totals, and how it came there.
    pub done: Extent,
    pub route: Route,
    /// Where the last estimate says to go.
    pub wanted: Extent,
    /// The way that a resumed query had come.
    replayed: Route,
    /// The ends of the rounds that have been named and are not yet in the totals, and how many of those have been read.
    named: VecDeque<Extent>,
    at_hand: usize,
    /// How many of them the stage that is out will bring.
    being_read: usize,
    is_estimated: bool,
    /// Short of this, an estimate would be worse than one from before it began again.
    floor: Extent,
}

impl Question {
    fn may_begin_again(&self) -> bool {
        !self.is_shuffled && self.max_step.is_none()
    }
}

impl Rounds {
    /// A resumed query brings its grain and its route.
    pub fn new(question: Question, grain: Option<u32>, mut replayed: Route) -> Self {
        let Question { seed, partitions, driver_rows, max_step, .. } = question;
        let usual = Sampling::choose(seed, partitions, driver_rows, max_step);
        let first =
            if question.may_begin_again() { usual.fine(driver_rows, question.likely_need) } else { usual };
        let sampling = Sampling { grain: grain.unwrap_or(first.grain), ..first };
        if question.is_shuffled && !replayed.is_empty() {
            // Each owner judges the heavy keys of its own range, so other owners may find other bounds in the
            // same rows. They are shown only once there is more behind them.
            replayed = Route::even(sampling.pairs().min(replayed.pairs() + 1));
        }
        let (done, wanted, floor, route, named) = Default::default();
        let mut rounds = Self {
            costs: Costs::new(question.driver_rows, question.sampled_rows),
            at_hand: 0,
            being_read: 0,
            is_estimated: true,
            floor,
            question,
            sampling,
            done,
            route,
            wanted,
            replayed,
            named,
        };
        rounds.wanted = rounds.pacing().aim(question.target, &rounds.done, None, &[]);
        rounds
    }

    pub fn next(&mut self, capacity: Capacity) -> Step {
        let leg = self.replayed.leg_after(&self.done).cloned();
        if self.done.pairs == self.sampling.pairs() {
            return Step::Finish;
        } else if !self.is_estimated && leg.is_none() && self.done.reaches(&self.floor) {
            return Step::Estimate;
        }
        if self.named.is_empty() {
            if let Some(sampling) = self.cheaper_way(capacity).filter(|_| leg.is_none()) {
                self.begin_again(sampling);
                return Step::BeginAgain;
            }
            let (pacing, goal) = match &leg {
                Some(leg) => (self.pacing().unseen(), leg),
                None => (self.pacing(), &self.wanted),
            };
            let affordable =
                [false, true].map(|focused| self.costs.affordable(self.sampling, focused, capacity));
            self.named = pacing.steps(&self.done, goal, affordable);
            self.named.truncate(if self.question.is_shuffled { 1 } else { usize::MAX });
        }
        if !self.is_to_be_read(&self.named[0]) {
            Step::Finish
        } else if self.at_hand > 0 {
            self.commit();
            Step::Advance
        } else {
            Step::Read(self.stage(capacity))
        }
    }

    /// The stage of the last [`Step::Read`] is whole.
    pub fn read(&mut self, spent: Spent) {
        self.at_hand = std::mem::take(&mut self.being_read);
        self.costs.learn(self.sampling, (&self.done, &self.named[self.at_hand - 1]), spent);
        self.commit();
    }

    /// Returns whether the answer is so far inside the target that nobody is waiting for a better one.
    pub fn estimated(&mut self, error: Option<Width>, contenders: &[Contender]) -> bool {
        let has_room = self.done.ahead.len() < MOST_AHEAD && self.route.values() < MOST_ON_ROUTE;
        let (target, contenders) = (self.question.target, if has_room { contenders } else { &[] });
        let within = |bound: f64| error.is_some_and(|error| error.stated <= bound);
        let is_settled = within(BEYOND_DOUBT * target);
        self.wanted = match (is_settled, within(target)) {
            (true, _) => Extent::even(self.sampling.pairs()),
            (false, true) => self.pacing().aim(BEYOND_DOUBT * target, &self.done, error, contenders),
            (false, false) => self.pacing().aim(target, &self.done, error, contenders),
        };
        self.is_estimated = true;
        is_settled
    }

    /// The share of the work that is done. A pair takes about as long whether or not its largest groups have been read
    /// ahead, so focused rounds do not count. How long a second pass takes is unknown.
    pub fn progress(&self) -> Option<f64> {
        (!self.question.has_second_pass)
            .then(|| f64::from(self.done.pairs) / f64::from(self.sampling.pairs()))
    }

    /// A new focus does not wait for rounds that were named for the old one.
    pub fn refocus(&mut self) {
        self.named.truncate(self.at_hand);
    }

    /// Whether some rounds have been read that are not yet in the totals.
    pub fn has_rounds_at_hand(&self) -> bool {
        self.at_hand > 0
    }

    fn pacing(&self) -> Pacing {
        let Question { driver_rows, sampled_rows, max_step, .. } = self.question;
        Pacing::new(self.sampling, (driver_rows, sampled_rows), max_step)
    }

    fn is_to_be_read(&self, end: &Extent) -> bool {
        end.pairs < self.sampling.pairs() || !self.question.has_second_pass
    }

    /// The first round that is named, and as many more as are worth reading with it.
    fn stage(&mut self, capacity: Capacity) -> Vec<Extent> {
        let affordable =
            self.costs.affordable(self.sampling, self.named[0].pairs == self.done.pairs, capacity);
        let fits = |to: &&Extent| self.is_to_be_read(to) && self.done.span(to).len() <= affordable as usize;
        let worth = self.costs.waited.div_duration_f64(WAIT_FOR_A_ROUND) as usize;
        self.being_read = 1 + self.named.iter().skip(1).take(worth).take_while(fits).count();
        [&self.done].into_iter().chain(self.named.range(..self.being_read)).cloned().collect()
    }

    fn commit(&mut self) {
        let to = self.named.pop_front().expect("a round was named");
        self.route.add_round(&self.done, &to);
        (self.done, self.at_hand, self.is_estimated) = (to, self.at_hand - 1, false);
    }

    /// Fine slices make a small first round, but each has a cost of its own. So a query that has read little, and
    /// needs much more, begins again: with a plain scan if it needs all and that is soon over, or else with the slices
    /// that get it where it wants to be for least.
    fn cheaper_way(&self, capacity: Capacity) -> Option<Sampling> {
        let (Self { question, sampling, done, wanted, costs, .. }, all) = (self, self.sampling.pairs());
        if !question.may_begin_again() || !self.is_estimated || sampling.is_census {
            return None;
        }
        let census = sampling.census(question.driver_rows);
        let is_soon_over = costs.of_a_scan(*sampling) <= SILENT_ROUNDS * capacity.full_round(census);
        if wanted.pairs == all && done.pairs <= all / 4 && is_soon_over && !question.has_second_pass {
            return Some(census);
        }
        costs.cheapest(*sampling, (done, wanted)).filter(|_| done.pairs > 0)
    }

    fn begin_again(&mut self, sampling: Sampling) {
        let times = (self.sampling.grain / sampling.grain).max(1);
        let is_focus_over = !self.done.ahead.is_empty() && self.wanted.ahead.is_empty();
        self.floor =
            if sampling.is_census { Extent::even(sampling.pairs()) } else { self.done.coarser(times) };
        self.wanted =
            if sampling.is_census || is_focus_over { self.floor.clone() } else { self.wanted.coarser(times) };
        self.costs.regrain(self.sampling, sampling);
        self.sampling = sampling;
        (self.done, self.route, self.replayed) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: Question = Question {
        seed: 0,
        partitions: 32,
        driver_rows: 1 << 28,
        sampled_rows: 1 << 28,
        target: 0.01,
        likely_need: 0,
        max_step: None,
        is_shuffled: false,
        has_second_pass: false,
    };

    /// A cluster that reads a row in 10 ns, and a table on which ±1% takes the share `need`.
    struct Script {
        rounds: Rounds,
        need: f64,
        threads: usize,
        waits: Duration,
        contenders: &'static [i64],
    }

    impl Script {
        fn new(question: Question, need: f64) -> Self {
            let rounds = Rounds::new(question, None, Route::default());
            Self { rounds, need, threads: 64, waits: Duration::ZERO, contenders: &[] }
        }

        /// Every step until an estimate is within `until`, or to the end.
        fn run(&mut self, until: f64) -> Vec<String> {
            let mut steps = Vec::new();
            loop {
                let step = self.rounds.next(Capacity { threads: self.threads, reply_bytes: 1 << 30 });
                let all = self.rounds.sampling.pairs();
                let share = |pairs: u32| f64::from(pairs) / f64::from(all);
                let name = |end: &Extent| match end.furthest() {
                    pairs if pairs == end.pairs => format!("{pairs}/{all}"),
                    pairs => format!("{}+{pairs}/{all}", end.pairs),
                };
                match step {
                    Step::Read(path) => {
                        assert!(!self.rounds.has_rounds_at_hand(), "the stage would be sent as urgent");
                        steps.push(Vec::from_iter(path[1..].iter().map(name)).join(" "));
                        let pairs = path[0].span(&path[path.len() - 1]).len() as u32;
                        let seconds = share(pairs) * self.rounds.question.sampled_rows as f64 * 10e-9;
                        let cpu = Duration::from_secs_f64(seconds);
                        self.rounds.read(Spent { cpu, tasks: 1, reply_bytes: 1000, waited: self.waits });
                    }
                    Step::Estimate => {
                        let unread = |share: f64| 1.0 / share - 1.0;
                        let variance = unread(share(self.rounds.done.furthest())) / unread(self.need);
                        let error = Some(Width::plain(0.01 * variance.sqrt()));
                        let contenders = self.contenders.iter().map(|&value| Contender { value, error });
                        self.rounds.estimated(error, &Vec::from_iter(contenders));
                        steps.push("estimate".into());
                        if 0.01 * variance.sqrt() <= until {
                            return steps;
                        }
                    }
                    Step::Advance => steps.push("advance".into()),
                    Step::BeginAgain => steps.push("again".into()),
                    Step::Finish => return steps,
                }
            }
        }

        fn rows_read(&self) -> f64 {
            let Rounds { question, sampling, done, .. } = &self.rounds;
            question.driver_rows as f64 * f64::from(done.pairs) / f64::from(sampling.pairs())
        }
    }

    #[test]
    fn an_easy_question_takes_one_round_whose_size_does_not_follow_the_table() {
        for rows in [1 << 24, 1 << 28, 1 << 32] {
            let question = Question { driver_rows: rows, sampled_rows: rows, ..LARGE };
            let mut script = Script::new(question, 100e3 / rows as f64);
            assert_eq!(script.run(0.01).len(), 2);
            assert!(script.rows_read() < 600e3, "{} of {rows}", script.rows_read());
        }
    }

    #[test]
    fn one_that_is_expected_to_be_hard_begins_with_large_slices() {
        let steps = Script::new(Question { likely_need: 1 << 26, ..LARGE }, 0.1).run(0.01);
        assert!(steps[0] == "1/32" && !steps.contains(&"again".into()), "{steps:?}");
    }

    #[test]
    fn one_that_is_harder_than_expected_begins_again_with_larger_slices_and_reads_little_more_than_it_needs()
    {
        for need in [0.03, 0.1, 0.3] {
            let mut script = Script::new(LARGE, need);
            let steps = script.run(0.01);
            assert!(steps.len() <= 8 && steps.contains(&"again".into()), "{steps:?}");
            assert!(script.rows_read() <= 1.4 * need * LARGE.driver_rows as f64, "{steps:?}");
        }
    }

    #[test]
    fn a_focused_query_that_begins_again_reads_for_all_groups_and_for_its_own_in_one_round() {
        let mut script = Script { contenders: &[7], ..Script::new(LARGE, 0.1) };
        let steps = script.run(0.01);
        assert!(steps[2] == "again" && steps[3].starts_with("1+"), "{steps:?}");

        // Another coordinator comes the same way, and estimates nothing before the end of it.
        let Rounds { sampling, route, done, .. } = script.rounds;
        script.rounds = Rounds::new(LARGE, Some(sampling.grain), route);
        let steps = script.run(0.01);
        assert_eq!(steps.iter().position(|step| step == "estimate"), Some(steps.len() - 1));
        assert_eq!(script.rounds.done, done);
    }

    #[test]
    fn a_usable_query_ends_with_a_plain_scan_if_that_is_soon_over() {
        let mut script = Script::new(LARGE, 1e-4);
        assert_eq!(script.run(0.0)[1..], ["estimate", "again", "32/32"]);
        assert!(script.rounds.sampling.is_census);
    }

    #[test]
    fn a_long_run_to_exact_has_large_slices_short_rounds_and_an_estimate_for_each() {
        let mut script = Script { threads: 1, ..Script::new(LARGE, 1e-4) };
        script.rounds.question.has_second_pass = true;
        let steps = script.run(0.0);
        let rounds: Vec<_> = steps[3..].iter().step_by(2).collect();
        assert!(
            steps[2] == "again" && steps[4..].iter().step_by(2).all(|step| step == "estimate"),
            "{steps:?}"
        );
        assert!(rounds.len() >= 5 && rounds.iter().all(|round| round.ends_with("/32")), "{steps:?}");
        assert!(!steps.contains(&"32/32".into()), "the second pass makes the last round needless");
    }

    #[test]
    fn small_rounds_that_were_kept_waiting_share_a_stage_and_a_new_focus_drops_those_not_yet_read() {
        let question =
            Question { driver_rows: 1 << 19, sampled_rows: 1 << 19, max_step: Some(0.25), ..LARGE };
        let mut script = Script { waits: WAIT_FOR_A_ROUND, ..Script::new(question, 0.999) };
        assert_eq!(script.run(0.4), ["4/16", "estimate", "8/16 12/16", "estimate"]);
        assert_eq!(script.rounds.named.len(), 2);
        script.rounds.refocus();
        assert_eq!(script.rounds.named.len(), 1);
        assert_eq!(script.run(0.0), ["advance", "estimate", "16/16"]);
    }

    #[test]
    fn a_shuffled_join_never_begins_again_and_is_resumed_a_pair_further() {
        let question = Question { is_shuffled: true, ..LARGE };
        let mut script = Script::new(question, 0.3);
        assert!(!script.run(0.0).contains(&"again".into()));
        script.rounds = Rounds::new(question, Some(64), Route::even(20));
        assert_eq!(script.run(0.01), ["21/32", "estimate"]);
    }
}
