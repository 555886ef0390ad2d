//! What a query does next, from its first round to its last.
//!
//! This is a state machine with no I/O and no clock. Its owner calls [`Rounds::next`], carries out the [`Step`], and
//! reports what that cost or found. A query that needs 3% of a large table goes like this:
//!
//! ```text
//! Read 1 pair of 512      the first round has only to find the largest groups, and how much they vary
//! Estimate                ±4.4%, so `pacing` asks for 16 pairs
//! Read to 16 pairs
//! Estimate                ±0.97%
//! BeginAgain              with a plain scan, if that is soon over and the client is still there
//! ```
//!
//! - Every round names the same pairs of slices in every partition, before any is read.
//! - A round is kept short, and its replies within memory, by what the rounds before it cost.
//! - A resumed query follows its token's route, and estimates nothing until it is back where it was.
//! - Every stage waits in the workers' queues, however little it reads. So on a busy cluster, the small rounds of a
//!   client that limits their step are read several to a stage. They are estimated one by one, and are the same rounds
//!   as on an idle cluster.
//! - A shuffled join aims its right side anew after each stage, so the load must not decide its stages. Each has as many
//!   small rounds as all before it.

use std::collections::VecDeque;
use std::time::Duration;

use ballpark_estimate::{Sampling, Width};
use ballpark_execute::{Contender, Extent};

use super::costs::{Capacity, Costs, Spent};
use super::pacing::{MOST_FOCUSED_SHARE, Pacing};
use super::route::Route;

/// An analyst may judge by other groups than those that are estimated to be the largest, and so need a little more.
/// Rounds stay small until all the groups that may be among those are within the target, or else until the error is
/// this far inside it.
pub(super) const BEYOND_DOUBT: f64 = 0.8;

/// A stage reads one more small round for each such time that the last stage was kept waiting.
const WAIT_FOR_A_ROUND: Duration = Duration::from_millis(25);

/// With more values than this ahead of the rest, searching for them costs more than it saves.
const MOST_SEARCHED_VALUES: usize = 64;

/// An analyst who keeps changing the focus must not make the test of a row grow without end.
/// There is room for so many values, or for twice as many as contend.
const MOST_AHEAD: usize = 256;
/// Nor its token, which names so many times as many.
const ON_ROUTE_FOR_ONE_AHEAD: usize = 4;

/// So many full rounds may pass with no new estimate, if the exact answer follows.
const SILENT_ROUNDS: u32 = 3;

/// A focused round costs about as much as a plain scan once it searches the first share of the pairs and reads the second
/// share of the rows, since it then unpacks nearly every page.
const FOCUS_AS_DEAR_AS_A_SCAN: (f64, f64) = (0.75, 0.125);
/// Where its rows are found by value, it must read this share of them.
const ORDERED_AS_DEAR_AS_A_SCAN: f64 = 0.4;

/// A scattered row costs many times what a scanned one does, whether it is read or only searched by a focus. A plain scan may
/// be cheaper than rounds that go through this share of the rows. It is not tried for fewer rows than this, where an
/// estimate is worth more than the little that it would save.
const SCATTERED_AS_DEAR_AS_A_SCAN: (f64, f64) = (0.125, (4 << 20) as f64);

/// What does not change while a query runs.
#[derive(Clone, Copy)]
pub(super) struct Question {
    pub seed: u64,
    pub partitions: u32,
    pub driver_rows: u64,
    /// Zero unless it may read spare rows to save visits to those. It may not where a step joins its rows or they are
    /// scattered, which makes each far dearer, nor where the client sizes its rounds.
    pub driver_segments: usize,
    /// Of the driver, and of the inputs that are aligned with it.
    pub sampled_rows: u64,
    /// The relative half-width that rounds are aimed at.
    pub target: f64,
    /// How many of the driver's rows to begin with, if the rounds are paced.
    pub first_rows: u64,
    pub max_step: Option<f64>,
    /// Its driver's rows go to the owners of their keys, and its right side may be a sample too.
    pub is_shuffled: bool,
    /// That makes the last round needless.
    pub has_second_pass: bool,
    /// It waits for a bound such as a maximum's, which a larger sample seldom narrows.
    pub waits_for_an_extreme: bool,
    /// No step joins its rows, so a focus saves little but decoding them.
    pub only_scans: bool,
    /// Its units are drawn apart from their neighbours.
    pub is_scattered: bool,
    /// Workers come to find the rows of its focus with no search.
    pub may_be_ordered: bool,
}

/// What an estimate says of the groups that decide whether it is usable.
#[derive(Default)]
pub(super) struct Outlook {
    /// The worst among those that seem the largest.
    pub error: Option<Width>,
    /// The worst among all that may be, unless they are too many to tell apart.
    pub error_of_rivals: Option<Width>,
    /// Empty unless the query can be focused on them.
    pub contenders: Vec<Contender>,
    /// Whether only their number stands in the way of a focus.
    pub is_crowded: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Read a round from each extent to the next in one stage, add the first to the totals, and call [`Rounds::read`].
    Read(Vec<Extent>),
    /// Add the next round of the last stage to the totals.
    Advance,
    /// Make an answer of the totals, and call [`Rounds::estimated`].
    Estimate,
    /// Forget the totals, since a plain scan follows.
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
    /// Whether the way there costs about as much as a plain scan, or more.
    is_way_dear: bool,
    /// The way that a resumed query had come.
    replayed: Route,
    /// The ends of the rounds that have been named and are not yet in the totals, and how many of those have been read.
    named: VecDeque<Extent>,
    at_hand: usize,
    /// How many of them the stage that is out will bring.
    being_read: usize,
    /// How many rounds have been added to the totals.
    committed: usize,
    is_estimated: bool,
}

impl Question {
    /// Whether the engine alone decides how large its rounds are.
    fn is_paced(&self) -> bool {
        !self.is_shuffled && self.max_step.is_none()
    }
}

impl Rounds {
    /// A resumed query brings its grain, the length of its runs and its route.
    pub fn new(question: Question, grain: Option<(u32, u32)>, mut replayed: Route) -> Self {
        let Question { seed, partitions, driver_rows, max_step, first_rows, .. } = question;
        let first = match max_step.is_none() {
            true => Sampling::in_runs(seed, partitions, driver_rows, first_rows),
            false => Sampling::choose(seed, partitions, driver_rows, max_step),
        };
        let sampling = grain.map_or(first, |(grain, run)| Sampling { grain, run, ..first });
        if question.is_shuffled && !replayed.is_empty() {
            // Each owner judges the heavy keys of its own range, so other owners may find other bounds in the
            // same rows. They are shown only once there is more behind them.
            replayed = Route::even(sampling.pairs().min(replayed.pairs() + 1));
        }
        let (done, wanted, route, named) = Default::default();
        let mut rounds = Self {
            costs: Costs::new(question.driver_rows, question.sampled_rows),
            at_hand: 0,
            is_way_dear: false,
            being_read: 0,
            committed: 0,
            is_estimated: true,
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
        } else if !self.is_estimated && leg.is_none() && !self.sampling.is_census {
            return Step::Estimate;
        }
        if self.named.is_empty() {
            if let Some(census) = self.census(capacity).filter(|_| leg.is_none()) {
                if self.question.has_second_pass {
                    return Step::Finish;
                }
                self.begin_again(census);
                return Step::BeginAgain;
            }
            let (pacing, goal) = match &leg {
                Some(leg) => (self.pacing().unseen(), leg),
                None => (self.pacing(), &self.wanted),
            };
            let affordable =
                [false, true].map(|focused| self.costs.affordable(self.sampling, focused, capacity));
            self.named = pacing.steps(&self.done, goal, affordable);
            self.named.truncate(if self.question.is_shuffled { self.committed.max(1) } else { usize::MAX });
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

    /// The stage of the last [`Step::Read`] will bring only its first so many rounds. The others are named anew.
    pub fn shorten_stage(&mut self, rounds: usize) {
        self.being_read = rounds;
        self.named.truncate(rounds);
    }

    /// The stage of the last [`Step::Read`] is whole.
    pub fn read(&mut self, spent: Spent) {
        self.at_hand = std::mem::take(&mut self.being_read);
        self.costs.learn(self.sampling, (&self.done, &self.named[self.at_hand - 1]), spent);
        self.commit();
    }

    /// Returns whether the answer is so far inside the target that nobody is waiting for a better one.
    pub fn estimated(&mut self, outlook: &Outlook) -> bool {
        let (&Outlook { error, error_of_rivals, is_crowded, .. }, pacing) = (outlook, self.pacing());
        let are_too_many = outlook.contenders.len() > MOST_SEARCHED_VALUES && !self.question.may_be_ordered;
        let room = MOST_AHEAD.max(2 * outlook.contenders.len());
        let has_room = self.done.ahead.len() < room && self.route.values() < ON_ROUTE_FOR_ONE_AHEAD * room;
        // In steps that others size, all the contenders may have to go on together.
        let may_pay = self.question.is_paced()
            || outlook.contenders.iter().map(|it| it.share).sum::<f64>() <= MOST_FOCUSED_SHARE;
        let (target, contenders) = (
            self.question.target,
            if has_room && may_pay && !are_too_many { &outlook.contenders[..] } else { &[] },
        );
        let within = |error: Option<Width>, bound: f64| error.is_some_and(|error| error.stated <= bound);
        let is_usable = within(error, target);
        let is_settled = within(error, BEYOND_DOUBT * target) || is_usable && within(error_of_rivals, target);
        self.wanted = if is_settled {
            Extent::even(self.sampling.pairs())
        } else if is_usable && !contenders.iter().any(|it| pacing.is_wanting(target, &self.done, it)) {
            pacing.aim(BEYOND_DOUBT * target, &self.done, error, contenders)
        } else if is_crowded || are_too_many {
            pacing.explore(target, &self.done, error)
        } else {
            pacing.aim(target, &self.done, error, contenders)
        };
        self.is_way_dear =
            self.question.only_scans && self.focus_costs_a_scan(contenders) || self.scattering_costs_a_scan();
        self.is_estimated = true;
        is_settled
    }

    /// In place of [`Rounds::estimated`], after a round that added no row, as one may that looks for a rare group. What it has shown
    /// goes out with the least round of all rows.
    pub fn found_no_rows(&mut self) {
        self.wanted = Extent::even(self.sampling.stride(self.done.pairs).end);
        (self.is_way_dear, self.is_estimated) = (false, true);
    }

    /// Of the way to where it is wanted. A shuffle's own work on each row is too much for scattering to decide.
    fn scattering_costs_a_scan(&self) -> bool {
        let Self { question, sampling, done, wanted, costs, .. } = self;
        let share = done.span(wanted).len() as f64 / f64::from(sampling.pairs());
        let (least_share, least_rows) = SCATTERED_AS_DEAR_AS_A_SCAN;
        question.is_scattered
            && !question.is_shuffled
            && share >= least_share.max(least_rows / question.driver_rows as f64)
            && costs.outweigh_a_scan(*sampling, (done, wanted))
    }

    /// Of the way to where these contenders are wanted.
    fn focus_costs_a_scan(&self, contenders: &[Contender]) -> bool {
        let (Self { done, wanted, .. }, all) = (self, f64::from(self.sampling.pairs()));
        let pairs = |it: &Contender| wanted.of(Some(it.value)).saturating_sub(done.of(Some(it.value)));
        let read: f64 = contenders.iter().map(|it| it.share * f64::from(pairs(it))).sum();
        let (least_searched, least_read) = FOCUS_AS_DEAR_AS_A_SCAN;
        let least_read = if self.question.may_be_ordered { ORDERED_AS_DEAR_AS_A_SCAN } else { least_read };
        let is_focused = wanted.pairs == done.pairs;
        is_focused && done.span(wanted).len() as f64 >= least_searched * all && read >= least_read * all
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
        let Question { driver_rows, driver_segments, sampled_rows, max_step, .. } = self.question;
        Pacing::new(self.sampling, (driver_rows, sampled_rows), max_step).visiting(driver_segments)
    }

    fn is_to_be_read(&self, end: &Extent) -> bool {
        end.pairs < self.sampling.pairs() || !self.question.has_second_pass
    }

    /// The first round that is named, and as many more as are worth reading with it.
    fn stage(&mut self, capacity: Capacity) -> Vec<Extent> {
        let affordable =
            self.costs.affordable(self.sampling, self.named[0].pairs == self.done.pairs, capacity);
        let fits = |to: &&Extent| self.is_to_be_read(to) && self.done.span(to).len() <= affordable as usize;
        let worth = match self.question.is_shuffled {
            true => usize::MAX,
            false => self.costs.waited.div_duration_f64(WAIT_FOR_A_ROUND) as usize,
        };
        self.being_read = 1 + self.named.iter().skip(1).take(worth).take_while(fits).count();
        [&self.done].into_iter().chain(self.named.range(..self.being_read)).cloned().collect()
    }

    fn commit(&mut self) {
        let to = self.named.pop_front().expect("a round was named");
        self.route.add_round(&self.done, &to);
        self.committed += 1;
        (self.done, self.at_hand, self.is_estimated) = (to, self.at_hand - 1, false);
    }

    /// A query that has read little and needs all begins again with a plain scan, if that is soon over. A second pass
    /// is such a scan.
    fn census(&self, capacity: Capacity) -> Option<Sampling> {
        let (Self { question, sampling, done, wanted, costs, .. }, all) = (self, self.sampling.pairs());
        let census = sampling.census(question.driver_rows);
        let may = question.max_step.is_none() && self.is_estimated && !sampling.is_census;
        let is_hopeless = question.waits_for_an_extreme && done.pairs > 0 && wanted.furthest() > all / 8;
        let is_early =
            if question.is_shuffled { self.may_rescan_a_shuffle(capacity) } else { done.pairs <= all / 4 };
        let is_soon_over = costs.of_a_scan(*sampling) <= SILENT_ROUNDS * capacity.full_round(census);
        (may && (wanted.pairs == all || is_hopeless || self.is_way_dear) && is_early && is_soon_over)
            .then_some(census)
    }

    /// A shuffled row that is marked with its slice costs over twice what a plain one does, but the last round has no marks
    /// anyway. A join may list many pairs for each row, so only its own rounds tell how long it would be silent.
    fn may_rescan_a_shuffle(&self, capacity: Capacity) -> bool {
        let (done, all) = (self.done.pairs, self.sampling.pairs());
        let round = self.costs.affordable(self.sampling, false, capacity);
        done <= all / 2
            && all / (3 * SILENT_ROUNDS) <= round
            && (self.question.is_scattered || all - done > round)
    }

    fn begin_again(&mut self, census: Sampling) {
        self.costs.begin_census(self.sampling, census);
        (self.sampling, self.wanted) = (census, Extent::even(census.pairs()));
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
        driver_segments: 0,
        sampled_rows: 1 << 28,
        target: 0.01,
        first_rows: 0,
        max_step: None,
        is_shuffled: false,
        has_second_pass: false,
        waits_for_an_extreme: false,
        only_scans: false,
        is_scattered: false,
        may_be_ordered: false,
    };

    /// A cluster that reads a row in 10 ns unless it is told otherwise, and a table on which ±1% takes the share `need`.
    struct Script {
        rounds: Rounds,
        need: f64,
        row_cost: f64,
        threads: usize,
        waits: Duration,
        contenders: &'static [i64],
        is_crowded: bool,
    }

    impl Script {
        fn new(question: Question, need: f64) -> Self {
            let rounds = Rounds::new(question, None, Route::default());
            let waits = Duration::ZERO;
            Self { rounds, need, row_cost: 10e-9, threads: 64, waits, contenders: &[], is_crowded: false }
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
                        let seconds = share(pairs) * self.rounds.question.sampled_rows as f64 * self.row_cost;
                        let cpu = Duration::from_secs_f64(seconds);
                        self.rounds.read(Spent { cpu, tasks: 1, reply_bytes: 1000, waited: self.waits });
                    }
                    Step::Estimate => {
                        let unread = |share: f64| 1.0 / share - 1.0;
                        let variance = unread(share(self.rounds.done.furthest())) / unread(self.need);
                        let error = Some(Width::plain(0.01 * variance.sqrt()));
                        let contenders = self.contenders.iter().map(|&value| Contender {
                            value,
                            error,
                            is_rival: false,
                            share: 0.01,
                        });
                        let (contenders, is_crowded) = (contenders.collect(), self.is_crowded);
                        self.rounds.estimated(&Outlook {
                            error,
                            error_of_rivals: error,
                            contenders,
                            is_crowded,
                        });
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
    fn a_first_round_is_as_large_as_it_is_asked_to_be() {
        let mut script = Script::new(Question { first_rows: 1 << 21, ..LARGE }, 0.1);
        assert_eq!(script.run(1.0), ["1/128", "estimate"]);
        assert_eq!(script.rows_read(), f64::from(1 << 21));
    }

    #[test]
    fn one_that_is_harder_than_expected_reads_no_row_twice_and_little_more_than_it_needs() {
        for need in [0.03, 0.1, 0.3] {
            let mut script = Script::new(LARGE, need);
            let steps = script.run(0.01);
            assert!(steps.len() <= 8 && !steps.contains(&"again".into()), "{steps:?}");
            assert!(script.rows_read() <= 1.4 * need * LARGE.driver_rows as f64, "{steps:?}");
        }
    }

    #[test]
    fn groups_that_are_too_many_to_tell_apart_get_a_few_small_rounds_first() {
        let steps = Script { is_crowded: true, ..Script::new(LARGE, 0.3) }.run(0.01);
        assert_eq!(Vec::from_iter(steps.iter().step_by(2).take(3)), ["1/1024", "4/1024", "16/1024"]);
    }

    #[test]
    fn a_query_whose_rivals_are_within_the_target_too_is_settled() {
        let width = |width| Some(Width::plain(width));
        for (error, rivals, is_settled) in
            [(0.0095, 0.0099, true), (0.0095, 0.011, false), (0.007, 0.011, true)]
        {
            let mut script = Script::new(LARGE, 0.1);
            script.run(1.0);
            let outlook =
                Outlook { error: width(error), error_of_rivals: width(rivals), ..Outlook::default() };
            assert_eq!(script.rounds.estimated(&outlook), is_settled);
        }
    }

    #[test]
    fn a_focused_query_reads_no_more_for_all_groups_than_its_first_round() {
        let mut script = Script { contenders: &[7], ..Script::new(LARGE, 0.1) };
        let steps = script.run(0.01);
        assert!(steps[2..].iter().step_by(2).all(|step| step.starts_with("1+")), "{steps:?}");

        // Another coordinator comes the same way, and estimates nothing before the end of it.
        let Rounds { sampling, route, done, .. } = script.rounds;
        script.rounds = Rounds::new(LARGE, Some((sampling.grain, sampling.run)), route);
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
    fn a_focus_that_would_unpack_every_page_gives_way_to_a_plain_scan() {
        let begins_again = |only_scans, need, contenders| {
            let mut script = Script {
                contenders,
                ..Script::new(
                    Question { only_scans, first_rows: 1 << 21, driver_rows: 1 << 24, ..LARGE },
                    need,
                )
            };
            script.run(0.01).contains(&"again".into())
        };
        let many: &[i64] = &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20];
        assert!(begins_again(true, 0.9, many));
        assert!(
            !begins_again(false, 0.9, many)
                && !begins_again(true, 0.3, many)
                && !begins_again(true, 0.9, &many[..5])
        );
    }

    #[test]
    fn hundreds_of_groups_are_focused_only_where_their_rows_are_found_by_value() {
        let is_focused = |may_be_ordered| {
            let mut script = Script::new(Question { may_be_ordered, only_scans: true, ..LARGE }, 0.9);
            script.run(1.0);
            let error = Some(Width::plain(0.05));
            let contenders = (0..500).map(|value| Contender { value, error, is_rival: false, share: 1e-3 });
            script.rounds.estimated(&Outlook {
                error,
                contenders: contenders.collect(),
                ..Outlook::default()
            });
            script.rounds.wanted.ahead.len() == 500
        };
        assert!(is_focused(true) && !is_focused(false));
    }

    #[test]
    fn scattered_rounds_give_way_to_a_plain_scan_where_that_is_cheaper() {
        let begins_again = |is_scattered, rows, need, row_cost| {
            let question = Question {
                is_scattered,
                first_rows: rows / 64,
                driver_rows: rows,
                sampled_rows: rows,
                ..LARGE
            };
            Script { row_cost, ..Script::new(question, need) }.run(0.01).contains(&"again".into())
        };
        assert!(begins_again(true, 1 << 26, 0.3, 200e-9));
        assert!(!begins_again(false, 1 << 26, 0.3, 200e-9), "it reads ranges");
        assert!(!begins_again(true, 1 << 26, 0.05, 200e-9), "it needs little");
        assert!(!begins_again(true, 1 << 22, 0.3, 200e-9), "the table is small");
        assert!(!begins_again(true, 1 << 26, 0.3, 10e-9), "its rounds have proved cheap");
        assert!(!begins_again(true, 1 << 26, 0.3, 3e-6), "its rows are dear however they are read");
    }

    #[test]
    fn a_second_pass_or_a_wide_extreme_waits_for_no_large_round() {
        let mut script =
            Script { threads: 2, ..Script::new(Question { has_second_pass: true, ..LARGE }, 1e-4) };
        assert_eq!(script.run(0.0)[1..], ["estimate"]);
        let mut script = Script::new(Question { waits_for_an_extreme: true, ..LARGE }, 0.3);
        assert_eq!(script.run(0.0)[1..], ["estimate", "again", "32/32"]);
    }

    #[test]
    fn a_long_run_to_exact_has_whole_runs_short_rounds_and_an_estimate_for_each() {
        let question = Question { has_second_pass: true, sampled_rows: 1 << 30, ..LARGE };
        let mut script = Script { threads: 1, ..Script::new(question, 1e-4) };
        let steps = script.run(0.0);
        let ends = steps[2..].iter().step_by(2).map(|round| round.trim_end_matches("/1024").parse().unwrap());
        let ends: Vec<u32> = ends.collect();
        assert!(steps[1..].iter().step_by(2).all(|step| step == "estimate"), "{steps:?}");
        assert!(ends.len() >= 5 && ends.iter().all(|end| end % 16 == 0), "{steps:?}");
        assert!(!ends.contains(&1024), "the second pass makes the last round needless");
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
    fn a_shuffled_join_ends_with_a_plain_scan_too_and_is_resumed_a_pair_further() {
        let question = Question { is_shuffled: true, ..LARGE };
        let mut script = Script::new(question, 1e-4);
        assert_eq!(script.run(0.0)[1..], ["estimate", "1024/1024"], "one round reads the rest");
        let steps = Script { threads: 2, ..Script::new(question, 1e-4) }.run(0.0);
        assert_eq!(steps[1..3], ["estimate", "again"]);
        script.rounds = Rounds::new(question, Some((64, 1)), Route::even(20));
        assert_eq!(script.run(0.01), ["21/32", "estimate"]);
    }
}
