//! The rounds of a shuffled ripple join: widen the rectangle, then have the owners join its new border.
//!
//! The left side sets the pace, like any driver, and can be focused like one. The right follows at an *aspect
//! ratio* that puts the next rows where they remove the most variance, and is never behind. Once it is whole
//! the join is a lookup: only the left is sampled, and no left row is kept.
//!
//! The query may give its left sample up for a plain scan. What has been sent of the right side then still counts.
//!
//! Sending and meeting each wait in the workers' queues, however little they do. So the small rounds of a client that
//! limits their step are sent and met several at a time, and only their totals are kept apart.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Consignment, Routing, Survey};
use ballpark_execute::{Blame, Extent, Rectangle, disagreement};
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::{JoinKind, Side, Step, WorkerPlan};
use itertools::Itertools;
use parking_lot::Mutex;
use uuid::Uuid;

use super::owners::Owners;
use super::query::{Options, Query};
use super::ranges::{self, may_flood, survey};
use super::sifting::{Outlook, Sifting};
use crate::protocol::{Duty, Findings, Meeting, Receipt, Round, Sending, ShuffleTask, Traffic};

/// Sampling both sides makes a round several times dearer. So the right side is finished as soon as what is
/// left of it is no more than this many times the left rows so far.
const FINISHING: f64 = 4.0;
/// A right side of so few rows, and so small a share of the left's, is read whole at once. A hard question needs half
/// as many anyway, and a sampled row costs twice as much.
const SMALL_RIGHT_ROWS: f64 = 12e6;
const SMALL_RIGHT_SHARE: f64 = 0.25;
/// An early share of the variance is too uncertain to cut a round to less than this.
const LEAST_TEMPERED: f64 = 0.4;
/// `max_step` does not hold back a lookup, nor the rest of a right side that is this share of the left or less.
const LIKE_A_LOOKUP: f64 = 1.0 / 16.0;
/// A join is dense once a left row has met this many partners.
const DENSE: f64 = 4.0;
const FIRST_RIGHT_ROWS: u64 = 256 << 10;
/// The samples of a large join begin with so few ranges, since each takes a block from every partition in every round.
const SAMPLE_RANGES: u32 = 16;
/// The right rows that one of those may hold, before there are so many times more.
const SAMPLE_RANGE_ROWS: f64 = 1e6;
const RANGES_GROWTH: u32 = 4;
/// What scanning a row costs, over what sending and joining it does.
const FAILING_ROW: f64 = 0.04;
/// A plain scan of the right side saves about this share of reading it slice by slice.
const WORTH_A_PLAIN_SCAN: f64 = 0.35;
const BLIND_GROWTH: f64 = 2.0;
/// A query that is not yet usable is taken to have this many times its left rows at hand still to join.
const URGENT_HORIZON: f64 = 4.0;
/// Seconds that an owner takes for each row of its border.
const COST_PER_ROW: f64 = 80e-9;
const COST_PER_SENDER: Duration = Duration::from_millis(1);
const REMEMBERED_ENDINGS: usize = 16;

/// A coordinator's last few shuffled joins to have ended. The tasks of the next ones spread the word.
#[derive(Clone, Default)]
pub struct Ended(Arc<Mutex<VecDeque<Uuid>>>);

pub struct Ripple {
    run: Uuid,
    ended: Ended,
    options: Options,
    unsought_outliers: Option<usize>,
    kind: JoinKind,
    sampling: [Sampling; 2],
    rows: [u64; 2],
    /// Of each side's rows, the share that is likely to pass their filters.
    passing: [f64; 2],
    /// For the left side, those of the value that is furthest.
    pairs_done: [u32; 2],
    /// How much of the right side is behind the round that is in the totals, and behind each that has been met since.
    right_fractions: VecDeque<f64>,
    /// How many times further than the left side the right should be read.
    aspect: f64,
    is_dense: bool,
    /// Of the variance.
    left_share: f64,
    /// As in a [`Rectangle`].
    right_excess: Option<f32>,
    routing: Arc<Routing>,
    /// As many as the whole of both sides need.
    most_ranges: u32,
    surveys: [Survey; 2],
    pub owners: Owners,
    consignments: Vec<Consignment>,
    /// Of every block that may be needed again.
    receipts: Vec<Receipt>,
    sifting: Sifting,
}

impl Ripple {
    /// `None` for a worker plan that shuffles nothing. `rows` are those of each of its inputs.
    pub async fn begin(
        query: &mut impl Query,
        (worker_plan, rows): (&WorkerPlan, &[u64]),
        options: Options,
        ended: Ended,
    ) -> Result<Option<Self>> {
        let Some((join, lookup)) = worker_plan.shuffled() else { return Ok(None) };
        let rows = [&join.left, &lookup.rows].map(|step| rows[step.driver()]);
        let Sampling { seed, partitions, .. } = query.sampling();
        // The two orders must be independent, also where both tables have the same shard key.
        let right = match options.max_step {
            None => Sampling::in_runs(!seed, partitions, rows[Right], FIRST_RIGHT_ROWS),
            step => Sampling::choose(!seed, partitions, rows[Right], step),
        };
        let sampling = [query.sampling(), right];

        let workers = query.owning_workers(u32::MAX).len();
        let senders = query.workers().clamp(1, partitions as usize);
        let most_ranges = ranges::how_many(rows[Left], lookup.expected_rows, senders, workers);
        let is_large = most_ranges >= 2 * SAMPLE_RANGES && options.max_step.is_none();
        let ranges = if is_large { SAMPLE_RANGES } else { most_ranges };
        let sides = [(&join.left, &join.left_keys), (&lookup.rows, &lookup.keys)];
        let surveys = if options.hot_key_splitting && may_flood(sides) {
            survey(query, rows).await?
        } else {
            Default::default()
        };

        let drops_unmatched = matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
        // A folded side is small once it is whole.
        let is_unfolded = !matches!(lookup.rows, Step::Fold { .. });

        Ok(Some(Self {
            run: query.run(),
            ended,
            options,
            unsought_outliers: worker_plan.unsought_outliers(),
            kind: join.kind,
            sampling,
            rows,
            passing: [1.0, (lookup.expected_rows as f64 / rows[Right] as f64).min(1.0)],
            pairs_done: [0; 2],
            right_fractions: VecDeque::new(),
            aspect: (rows[Left] as f64 / rows[Right] as f64).sqrt().max(1.0),
            is_dense: false,
            left_share: 1.0,
            right_excess: None,
            routing: Arc::new(Routing::new(ranges, &surveys)),
            most_ranges,
            surveys,
            owners: Owners::new(query.owning_workers(ranges), ranges as usize, seed as u16 as usize),
            consignments: Vec::new(),
            receipts: Vec::new(),
            sifting: Sifting::new(
                senders,
                [drops_unmatched, is_unfolded].map(|may| may && options.key_filters),
                !join.key_ranges.is_empty() && matches!(join.left, Step::Fold { .. }),
            ),
        }))
    }

    /// Has the left side sent up to each of the `ends` in turn, and as much of the right as goes with it. Every range must
    /// then have the meeting that it returns, which may be of only the first few of those rounds.
    pub async fn send_rounds(&mut self, query: &mut impl Query, ends: &[Extent]) -> Result<Meeting> {
        self.sampling[Left] = query.sampling();
        let is_census = self.sampling[Left].is_census;
        let left_before = if is_census { 0.0 } else { self.fractions()[Left] };
        if self.is_whole(Right) || is_census {
            self.receipts.retain(|receipt| receipt.side == Right);
            self.sifting.keys[Left] = Default::default();
        }
        self.pairs_done[Left] = ends[0].furthest();
        let mut right_end = self.right_end(query);
        let mut left_from = query.done().clone();
        if let Some(ranges) = self.reason_to_restart(query, left_before, right_end) {
            self.restart(query, ranges)?;
            left_from = Extent::default();
        }

        if (self.pairs_done[Right], right_end) == (0, self.sampling[Right].pairs()) {
            // It will never be a sample, so its slices need not be many.
            self.sampling[Right] = self.sampling[Right].census(self.rows[Right]);
            right_end = self.sampling[Right].pairs();
        }
        let affordable = query.affordable_pairs(self.rows[Right], self.sampling[Right]).max(1);
        let right_limit =
            self.pairs_done[Right].saturating_add(affordable).min(self.sampling[Right].pairs() - 1);
        let (mut rounds, mut due) = (Vec::<Round>::new(), Vec::new());
        self.right_fractions.clear();
        for to in ends {
            if !rounds.is_empty() {
                let before = std::mem::replace(&mut self.pairs_done[Left], to.furthest());
                right_end = self.right_end(query);
                // The round that finishes the right side is pulled in another way than those before it.
                if right_end > right_limit && !self.is_whole(Right) {
                    self.pairs_done[Left] = before;
                    break;
                }
            }
            let first_new = self.consignments.len() as u32;
            let is_last = to.pairs == self.sampling[Left].pairs();
            let sampled = [!is_last && !is_census, right_end < self.sampling[Right].pairs()];
            while self.pairs_done[Right] < right_end {
                let from = self.pairs_done[Right];
                self.pairs_done[Right] = right_end.min(from.saturating_add(affordable));
                due.push(self.consign(
                    Right,
                    [from, self.pairs_done[Right]].map(Extent::even),
                    sampled[Right],
                ));
                // Every stage waits for its slowest task, so the last of the right side goes with the left.
                if self.pairs_done[Right] < right_end {
                    self.send(query, std::mem::take(&mut due)).await?;
                }
            }
            let from = std::mem::replace(&mut left_from, to.clone());
            due.push(self.consign(Left, [from, to.clone()], sampled[Left]));
            let fractions = [
                f64::from(to.pairs) / f64::from(self.sampling[Left].pairs()),
                if self.unsought_outliers.is_some() && sampled[Right] {
                    self.fractions()[Right]
                } else {
                    0.0
                },
            ];
            rounds.push(Round {
                first_new,
                end: self.consignments.len() as u32,
                sampled,
                is_last,
                fractions,
            });
            self.right_fractions.push_back(self.fractions()[Right]);
        }
        self.send(query, due).await?;

        let sampled = rounds[0].sampled;
        let unsought = self.unsought_outliers;
        if let Some(lookup) = unsought.filter(|_| sampled == [true, false] && self.right_excess.is_none()) {
            self.right_excess = Some(query.greatest_excess(lookup).await?);
        }

        let has_deferred = self.sifting.has_deferred();
        let sift = self.sifting.decide(self.outlook(query, &left_from));
        let weigh = sift[Right] && sampled[Left] && !has_deferred;
        let (routing, receipts) = (self.routing.clone(), Arc::default());
        Ok(Meeting { range: 0, routing, receipts, rounds, sift, weigh, verdicts: None })
    }

    /// The next round of the last meeting has been added to the totals.
    pub fn advance(&mut self) {
        self.right_fractions.pop_front();
    }

    /// The task of each of these ranges, with the blocks where they now are.
    pub fn meetings(&self, like: &Meeting, ranges: impl Iterator<Item = u32>) -> Vec<ShuffleTask> {
        let receipts = Arc::new(self.receipts.clone());
        ranges
            .map(|range| self.task(Duty::Meet(Meeting { range, receipts: receipts.clone(), ..like.clone() })))
            .collect()
    }

    /// About how long one of those takes.
    pub fn meeting_cost(&self) -> Duration {
        let rows: u64 = self.receipts.iter().map(|receipt| receipt.rows).sum();
        let senders = self.receipts.iter().map(|receipt| &receipt.sender).unique().count();
        Duration::from_secs_f64(COST_PER_ROW * rows as f64 / f64::from(self.routing.ranges()))
            + COST_PER_SENDER * senders as u32
    }

    /// Whether one more meeting, with the verdicts of all the others, must settle the left rows of the common range.
    pub fn needs_settling(&self) -> bool {
        self.kind != JoinKind::Inner && self.routing.has_common(Left)
    }

    /// `traffic` is that of the whole run so far.
    pub fn end_round(&mut self, traffic: Traffic) {
        self.sifting.learn(traffic.sifted);
    }

    pub fn routing(&self) -> &Routing {
        &self.routing
    }

    /// The task that made the newest blocks.
    pub fn last_sending(&self) -> ShuffleTask {
        self.sending(&[self.consignments.len() as u32 - 1])
    }

    /// Makes lost blocks again, on other copies where there are any. Their rows were counted the first time.
    pub async fn send_again(&mut self, query: &mut impl Query, missing: Vec<usize>) -> Result<()> {
        let lost = missing.into_iter().unique().filter(|&at| at < self.receipts.len());
        let places: HashMap<_, _> =
            lost.map(|at| ((self.receipts[at].consignment, self.receipts[at].partition), at)).collect();
        let avoided = places
            .iter()
            .sorted()
            .map(|(&(number, partition), &at)| (number, (partition, self.receipts[at].sender.clone())));
        // Consignments that were sent together were lost together, and so share a stage again.
        let stages = avoided.into_group_map().into_iter().sorted().map(|(number, avoided)| (avoided, number));
        for (avoided, numbers) in stages.into_group_map() {
            let (task, cost) = (self.sending(&numbers), self.cost_of(query, &numbers));
            for receipt in query.run_again(task, cost, avoided).await?.receipts {
                let Some(&at) = places.get(&(receipt.consignment, receipt.partition)) else { continue };
                if self.receipts[at].dealt != receipt.dealt {
                    return Err(disagreement(format!(
                        "partition {} was dealt in two ways",
                        receipt.partition
                    )));
                }
                self.receipts[at] = receipt;
            }
        }
        Ok(())
    }

    /// Whether to read the samples again from their start, and if so into how many ranges. Reading is pure and rounds grow
    /// fast, so that costs little. A right side that is to be finished can then be read in one plain scan, and samples that
    /// have outgrown their few owners get more.
    fn reason_to_restart(&self, query: &impl Query, left_before: f64, right_end: u32) -> Option<u32> {
        let right = f64::from(right_end) / f64::from(self.sampling[Right].pairs());
        let held = right * self.rows[Right] as f64 * self.passing[Right];
        let spent = left_before * self.work(Left) + self.fractions()[Right] * self.work(Right);
        let is_scan_cheaper = right == 1.0
            && self.pairs_done[Right] > 0
            && spent <= WORTH_A_PLAIN_SCAN * self.work(Right)
            && self.options.max_step.is_none();
        let mut ranges = if runs_to_exact(query) { self.most_ranges } else { self.routing.ranges() };
        while held > f64::from(ranges) * SAMPLE_RANGE_ROWS && ranges < self.most_ranges {
            ranges = (RANGES_GROWTH * ranges).min(self.most_ranges);
        }
        match is_scan_cheaper {
            true => Some(self.most_ranges),
            false => (ranges > self.routing.ranges()).then_some(ranges),
        }
    }

    /// It goes on as another run, so that no worker can take anything of the old one for a part of the new.
    fn restart(&mut self, query: &mut impl Query, ranges: u32) -> Result<()> {
        query.begin_another_run()?;
        self.ended.add(std::mem::replace(&mut self.run, query.run()));
        self.routing = Arc::new(Routing::new(ranges, &self.surveys));
        self.owners = Owners::new(
            query.owning_workers(ranges),
            ranges as usize,
            self.sampling[Left].seed as u16 as usize,
        );
        (self.pairs_done[Right], self.consignments, self.receipts) = Default::default();
        self.sifting.restart();
        Ok(())
    }

    /// What all of a side costs, in rows that are sent. One that fails its filter costs less, but not nothing.
    fn work(&self, side: Side) -> f64 {
        self.rows[side] as f64 * (self.passing[side] + FAILING_ROW)
    }

    pub fn rectangle(&self) -> Rectangle {
        let owners =
            [Right, Left].map(|other| if self.routing.has_common(other) { self.routing.ranges() } else { 1 });
        let right = self.right_fractions.front().copied().unwrap_or(0.0);
        Rectangle { right, owners, right_excess: self.right_excess.unwrap_or(0.0) }
    }

    /// Aims the next round by an estimate, unless that round has been met already.
    pub fn learn(&mut self, blame: Option<Blame>, has_an_error: bool) {
        if self.right_fractions.len() > 1 {
            return;
        }
        let fractions = self.fractions();
        if let Some(Blame { left_share, partners }) = blame.filter(|_| !self.is_whole(Right)) {
            (self.is_dense, self.left_share) = (partners >= DENSE, left_share);
            // A side's variance is σ²(1/f − 1) and its cost is f · rows, so the best f goes as σ / √rows.
            let shares = [left_share, 1.0 - left_share];
            let best = [Left, Right]
                .map(|side| (shares[side] / (1.0 / fractions[side] - 1.0) / self.work(side)).sqrt());
            self.aspect = (best[Right] / best[Left]).max(1.0);
        }
        if !has_an_error {
            // The evidence is thin, and the right side is the cheaper one to have more of.
            self.aspect *= BLIND_GROWTH;
        }
        // The planner can only guess what a filter leaves. Now it has been seen.
        self.passing = [Left, Right]
            .map(|side| self.total(side, |it| it.rows) / fractions[side] / self.rows[side] as f64);
    }

    /// How far the left side should go, given how far it would have to if the right side grew in step. In a sparse join the
    /// evidence is the matches, which then grow as the square. In a dense one it is the rows, and finishing the right side
    /// removes all of its share of the variance.
    pub fn temper(&self, query: &impl Query, mut alone: Extent) -> Extent {
        if self.is_whole(Right) || query.is_in_background() {
            return alone;
        }
        let share = self.left_share.max(LEAST_TEMPERED);
        let finishes =
            self.finishes_at(share * f64::from(alone.furthest()) / f64::from(self.sampling[Left].pairs()));
        let temper = |done: u32, alone: u32| match self.is_dense {
            false => (f64::from(done) * f64::from(alone)).sqrt().ceil() as u32,
            true if finishes => done + (share * f64::from(alone.saturating_sub(done))).ceil() as u32,
            true => alone,
        };
        alone.pairs = temper(query.done().pairs, alone.pairs);
        alone.ahead.iter_mut().for_each(|(&value, to)| *to = temper(query.done().of(Some(value)), *to));
        alone
    }

    /// Whether the right side is better read to its end, once this share of the left is read.
    fn finishes_at(&self, left: f64) -> bool {
        let unread = (1.0 - self.fractions()[Right]) * self.work(Right);
        let is_small = unread <= SMALL_RIGHT_ROWS.min(SMALL_RIGHT_SHARE * self.rows[Left] as f64);
        (is_small && self.options.max_step.is_none()) || unread <= FINISHING * left * self.work(Left)
    }

    /// Over the blocks that may be needed again.
    fn total(&self, side: Side, of: fn(&Receipt) -> u64) -> f64 {
        self.receipts.iter().filter(|receipt| receipt.side == side).map(of).sum::<u64>() as f64
    }

    fn fractions(&self) -> [f64; 2] {
        [Left, Right].map(|side| f64::from(self.pairs_done[side]) / f64::from(self.sampling[side].pairs()))
    }

    fn is_whole(&self, side: Side) -> bool {
        self.pairs_done[side] == self.sampling[side].pairs()
    }

    /// How far the right side goes in this round. On the way to exact it is finished first, so that the left
    /// need not be kept. Whether a left row has no partner cannot be told from a sample at all.
    fn right_end(&self, query: &impl Query) -> u32 {
        let ([left, right], all) = (self.fractions(), f64::from(self.sampling[Right].pairs()));
        let [left_rows, unread] = [self.rows[Left] as f64, (1.0 - right) * self.rows[Right] as f64];
        let finishes = self.finishes_at(left);
        let wanted = if finishes || runs_to_exact(query) { 1.0 } else { left * self.aspect };
        let is_lookup = unread * self.passing[Right] <= LIKE_A_LOOKUP * left_rows;
        let step = self.options.max_step.filter(|_| !is_lookup);
        let allowed = step.map_or(all, |step| f64::from(self.pairs_done[Right]) + (step * all).floor());
        let least = if self.kind == JoinKind::Inner { left } else { 1.0 };
        ((wanted * all).min(allowed).max(least * all).min(all).ceil() as u32).max(self.pairs_done[Right])
    }

    fn outlook(&self, query: &impl Query, to: &Extent) -> Outlook {
        let pairs = query.done().span(to);
        let remaining = f64::from(self.sampling[Left].pairs() - pairs.start) / pairs.len() as f64;
        Outlook {
            bytes: [Left, Right].map(|side| self.total(side, |receipt| receipt.bytes)),
            right_is_whole: self.is_whole(Right),
            horizon: if runs_to_exact(query) { remaining } else { remaining.min(URGENT_HORIZON) },
        }
    }

    /// Returns the new consignment's number.
    fn consign(&mut self, side: Side, [from, to]: [Extent; 2], is_sample: bool) -> u32 {
        let (sampling, routing) = (self.sampling[side], self.routing.clone());
        let packing = self.options.packing;
        self.consignments.push(Consignment { side, sampling, from, to, routing, is_sample, packing });
        self.consignments.len() as u32 - 1
    }

    async fn send(&mut self, query: &mut impl Query, consignments: Vec<u32>) -> Result<()> {
        if consignments.is_empty() {
            return Ok(());
        }
        let (task, cost) = (self.sending(&consignments), self.cost_of(query, &consignments));
        let Findings { receipts, keys, .. } = query.run_everywhere(task, cost).await?;
        self.receipts.extend(receipts.into_iter().sorted_by_key(|it| (it.consignment, it.partition)));
        self.sifting.keys.iter_mut().zip(keys).for_each(|(ours, theirs)| ours.merge(theirs));
        Ok(())
    }

    /// The task of making the blocks of some consignments.
    fn sending(&self, consignments: &[u32]) -> ShuffleTask {
        let left = self.receipts.iter().filter(|receipt| receipt.side == Left);
        let kept = left.map(|receipt| receipt.consignment).chain(consignments.iter().copied());
        let keep_left_from = kept.min().unwrap_or(0);
        let sending = |&number: &u32| {
            let consignment = self.consignments[number as usize].clone();
            let sift = self.sifting.sifts_left() && consignment.side == Left;
            Sending { number, consignment, sift }
        };
        self.task(Duty::Send { sendings: consignments.iter().map(sending).collect(), keep_left_from })
    }

    /// Their seconds for each row that a partition holds of their sides.
    fn cost_of(&self, query: &impl Query, consignments: &[u32]) -> f64 {
        let (mut read, mut held) = (0.0, [0.0; 2]);
        for &number in consignments {
            let Consignment { side, sampling, from, to, .. } = &self.consignments[number as usize];
            let rows = self.rows[*side].max(1) as f64;
            read += rows * from.span(to).len() as f64 / f64::from(sampling.pairs());
            held[*side] = rows;
        }
        query.row_cost() * read / (held[Left] + held[Right])
    }

    fn task(&self, duty: Duty) -> ShuffleTask {
        ShuffleTask { duty, ended: self.ended.0.lock().iter().copied().collect() }
    }
}

/// Whether all that is left of both sides is going to be read.
fn runs_to_exact(query: &impl Query) -> bool {
    query.is_in_background() || query.sampling().is_census
}

impl Drop for Ripple {
    fn drop(&mut self) {
        self.ended.add(self.run);
    }
}

impl Ended {
    fn add(&self, run: Uuid) {
        let mut ended = self.0.lock();
        ended.push_front(run);
        ended.truncate(REMEMBERED_ENDINGS);
    }
}
