//! The rounds of a shuffled ripple join: widen the rectangle, then have the owners join its new border.
//!
//! The left side sets the pace, like any driver, and can be focused like one. The right follows at an *aspect
//! ratio* that puts the next rows where they remove the most variance, and is never behind. Once it is whole
//! the join is a lookup: only the left is sampled, and no left row is kept.

mod meet;
mod ranges;
mod sifting;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Consignment, Routing};
use ballpark_execute::{Blame, Contender, Extent, Rectangle, Stop, Totals};
use ballpark_finalize::{Answer, Asked};
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::{JoinKind, Side, Step};
use ballpark_scheduler::pool::Priority;
use itertools::Itertools;
use parking_lot::Mutex;
use uuid::Uuid;

use self::ranges::{may_flood, owning_workers, survey};
use self::sifting::{Outlook, Sifting};
use super::online::Online;
use super::update::Technique;
use crate::task::shuffle::{Duty, Errand, Findings, Meeting, Owners, Receipt, Sending};
use crate::task::{Effort, Job};

/// Sampling both sides makes a round several times dearer. So the right side is finished as soon as what is
/// left of it is no more than this many times the left rows so far.
const FINISHING: f64 = 4.0;
/// `max_step` does not hold back a lookup, nor the rest of a right side that is this share of the left or less.
const LIKE_A_LOOKUP: f64 = 1.0 / 16.0;
/// A join is dense once a left row has met this many partners.
const DENSE: f64 = 4.0;
const BLIND_GROWTH: f64 = 2.0;
/// A query that is not yet usable is taken to have this many times its left rows at hand still to join.
const URGENT_HORIZON: f64 = 4.0;
const REMEMBERED_ENDINGS: usize = 16;

/// A coordinator's last few shuffled joins to have ended. The errands of the next ones spread the word.
#[derive(Clone, Default)]
pub(super) struct Ended(Arc<Mutex<VecDeque<Uuid>>>);

pub(super) struct Ripple {
    run: Uuid,
    ended: Ended,
    kind: JoinKind,
    sampling: [Sampling; 2],
    rows: [u64; 2],
    /// Of each side's rows, the share that is likely to pass their filters.
    passing: [f64; 2],
    /// For the left side, those of the value that is furthest.
    pairs_done: [u32; 2],
    /// How many times further than the left side the right should be read.
    aspect: f64,
    is_dense: bool,
    routing: Arc<Routing>,
    owners: Owners,
    consignments: Vec<Consignment>,
    /// Of every parcel that may be needed again.
    receipts: Vec<Receipt>,
    sifting: Sifting,
}

impl Ripple {
    /// `None` for a query that shuffles nothing.
    pub async fn begin(query: &mut Online<'_>) -> Result<Option<Self>> {
        let plan = query.plan;
        let Some((join, lookup)) = plan.recipe.shuffled() else { return Ok(None) };
        let rows = [&join.left, &lookup.rows].map(|step| query.rows[step.driver()]);
        let Sampling { seed, partitions, .. } = query.rounds.sampling;
        // The two orders must be independent, also where both tables have the same shard key.
        let sampling = [
            query.rounds.sampling,
            Sampling::choose(!seed, partitions, rows[Right], query.run.request.max_step),
        ];

        let workers = owning_workers(query);
        let senders = query.run.snapshot.workers.len().clamp(1, partitions as usize);
        let ranges = ranges::how_many(rows[Left], lookup.expected_rows, senders, workers.len());
        let sides = [(&join.left, &join.left_keys), (&lookup.rows, &lookup.keys)];
        let surveys = if may_flood(sides) { survey(query, rows).await? } else { Default::default() };

        let filters = query.run.request.uses(Technique::KeyFilters);
        let drops_unmatched = matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
        // A folded side is small once it is whole.
        let is_unfolded = !matches!(lookup.rows, Step::Fold { .. });

        Ok(Some(Self {
            run: query.id,
            ended: query.run.coordinator.queries.ended_shuffles.clone(),
            kind: join.kind,
            sampling,
            rows,
            passing: [1.0, (lookup.expected_rows as f64 / rows[Right] as f64).min(1.0)],
            pairs_done: [0; 2],
            aspect: (rows[Left] as f64 / rows[Right] as f64).sqrt().max(1.0),
            is_dense: false,
            routing: Arc::new(Routing::new(ranges, &surveys)),
            owners: Owners::new(workers, ranges as usize, seed as u16 as usize),
            consignments: Vec::new(),
            receipts: Vec::new(),
            sifting: Sifting::new(senders, [drops_unmatched, is_unfolded].map(|may| may && filters)),
        }))
    }

    /// Reads the left side up to `to`, and as much of the right as goes with it. With the effort comes the part
    /// of its CPU that grows with the left rows. Pacing by the rest would shrink rounds for no gain.
    pub async fn round(&mut self, query: &mut Online<'_>, to: &Extent) -> Result<(Effort, Duration)> {
        let (before, first_new) = (query.harvest.effort(), self.consignments.len() as u32);
        self.sampling[Left] = query.rounds.sampling;
        if self.is_whole(Right) {
            self.receipts.retain(|receipt| receipt.side == Right);
            self.sifting.keys[Left] = Default::default();
        }
        self.pairs_done[Left] = to.furthest();
        let mut right_end = self.right_end(query);
        if (self.pairs_done[Right], right_end) == (0, self.sampling[Right].pairs()) {
            // It will never be a sample, so its slices need not be many.
            self.sampling[Right] = self.sampling[Right].census(self.rows[Right]);
            right_end = self.sampling[Right].pairs();
        }
        let sampled = [to.pairs < self.sampling[Left].pairs(), right_end < self.sampling[Right].pairs()];
        let mut due = Vec::new();
        while self.pairs_done[Right] < right_end {
            self.send(query, std::mem::take(&mut due)).await?;
            let from = self.pairs_done[Right];
            let most = query
                .capacity()
                .affordable(query.rounds.costs.of_a_row() * self.rows[Right] as f64, self.sampling[Right])
                .max(1);
            self.pairs_done[Right] = right_end.min(from.saturating_add(most));
            due.push(self.consign(
                query,
                Right,
                [from, self.pairs_done[Right]].map(Extent::even),
                sampled[Right],
            ));
        }
        // Every stage waits for its slowest task, so the last of the right side goes with the left.
        due.push(self.consign(query, Left, [query.rounds.done.clone(), to.clone()], sampled[Left]));
        self.send(query, due).await?;

        let has_deferred = self.sifting.has_deferred();
        let sift = self.sifting.decide(self.outlook(query, to));
        let weigh = sift[Right] && sampled[Left] && !has_deferred;
        let (routing, receipts) = (self.routing.clone(), Arc::default());
        let left_fraction = f64::from(to.pairs) / f64::from(self.sampling[Left].pairs());
        let mut meeting = Meeting {
            range: 0,
            routing,
            receipts,
            first_new,
            sampled,
            left_fraction,
            sift,
            weigh,
            verdicts: None,
        };
        let verdicts = self.meet(query, (0..self.routing.ranges()).collect(), &meeting).await?;
        if self.kind != JoinKind::Inner && self.routing.has_common(Left) {
            meeting.verdicts = Some(verdicts);
            self.meet(query, [0].into(), &meeting).await?;
        }

        let effort = query.harvest.effort();
        self.sifting.learn(effort.traffic.sifted);
        query.analysis.shuffled(&self.routing, effort.traffic, &self.owners);
        let right_cpu = effort.traffic.right_cpu - before.traffic.right_cpu;
        Ok((effort - before, (effort - before).cpu.saturating_sub(right_cpu)))
    }

    pub fn rectangle(&self) -> Rectangle {
        let owners =
            [Right, Left].map(|other| if self.routing.has_common(other) { self.routing.ranges() } else { 1 });
        Rectangle { right: self.fractions()[Right], owners }
    }

    pub async fn answer(
        &mut self,
        query: &Online<'_>,
        extent: Extent,
        asked: Asked,
    ) -> Result<(Answer, Vec<Contender>)> {
        let (plan, sampling, fractions) = (query.plan.clone(), self.sampling[Left], self.fractions());
        let rectangle = self.rectangle();
        let answer = move |totals: &Totals, stop: Stop| {
            totals.answer_rectangle(&plan, (sampling, &extent, rectangle), &asked, stop)
        };
        let (answer, contenders, blame) = query.harvest.read(query.rank(), answer).await?;
        if let Some(Blame { left_share, partners }) = blame.filter(|_| !self.is_whole(Right)) {
            self.is_dense = partners >= DENSE;
            // A side's variance is σ²(1/f − 1) and its cost is f · rows, so the best f goes as σ / √rows.
            let shares = [left_share, 1.0 - left_share];
            let best = [Left, Right]
                .map(|side| (shares[side] / (1.0 / fractions[side] - 1.0) / self.rows[side] as f64).sqrt());
            self.aspect = (best[Right] / best[Left]).max(1.0);
        }
        if answer.error.is_none() {
            // The evidence is thin, and the right side is the cheaper one to have more of.
            self.aspect *= BLIND_GROWTH;
        }
        // The planner can only guess what a filter leaves. Now it has been seen.
        self.passing = [Left, Right]
            .map(|side| self.total(side, |it| it.rows) / fractions[side] / self.rows[side] as f64);
        Ok((answer, contenders))
    }

    /// How far the left side should go, given how far it would have to on its own. In a sparse join the
    /// evidence is the matches, which grow as the square while the right side grows too. In a dense one it is the rows.
    pub fn temper(&self, query: &Online<'_>, mut alone: Extent) -> Extent {
        if !self.is_whole(Right) && !self.is_dense && query.priority != Priority::Background {
            let temper = |done: u32, alone: u32| (f64::from(done) * f64::from(alone)).sqrt().ceil() as u32;
            alone.pairs = temper(query.rounds.done.pairs, alone.pairs);
            alone
                .ahead
                .iter_mut()
                .for_each(|(&value, to)| *to = temper(query.rounds.done.of(Some(value)), *to));
        }
        alone
    }

    /// Over the parcels that may be needed again.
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
    fn right_end(&self, query: &Online<'_>) -> u32 {
        let ([left, right], all) = (self.fractions(), f64::from(self.sampling[Right].pairs()));
        let [left_rows, unread] = [self.rows[Left] as f64, (1.0 - right) * self.rows[Right] as f64];
        // A row that fails its filter costs less than one that is sent, but not nothing.
        let finishes =
            unread * self.passing[Right].sqrt() <= FINISHING * left * left_rows * self.passing[Left].sqrt();
        let wanted =
            if finishes || query.priority == Priority::Background { 1.0 } else { left * self.aspect };
        let is_lookup = unread * self.passing[Right] <= LIKE_A_LOOKUP * left_rows;
        let step = query.run.request.max_step.filter(|_| !is_lookup);
        let allowed = step.map_or(all, |step| f64::from(self.pairs_done[Right]) + (step * all).floor());
        let least = if self.kind == JoinKind::Inner { left } else { 1.0 };
        ((wanted * all).min(allowed).max(least * all).min(all).ceil() as u32).max(self.pairs_done[Right])
    }

    fn outlook(&self, query: &Online<'_>, to: &Extent) -> Outlook {
        let pairs = query.rounds.done.span(to);
        let remaining = f64::from(self.sampling[Left].pairs() - pairs.start) / pairs.len() as f64;
        Outlook {
            bytes: [Left, Right].map(|side| self.total(side, |receipt| receipt.bytes)),
            right_is_whole: self.is_whole(Right),
            horizon: if query.priority == Priority::Background {
                remaining
            } else {
                remaining.min(URGENT_HORIZON)
            },
        }
    }

    /// Returns the new consignment's number.
    fn consign(&mut self, query: &Online<'_>, side: Side, [from, to]: [Extent; 2], is_sample: bool) -> u32 {
        let (sampling, routing) = (self.sampling[side], self.routing.clone());
        let packing = query.run.request.uses(Technique::ParcelPacking);
        self.consignments.push(Consignment { side, sampling, from, to, routing, is_sample, packing });
        self.consignments.len() as u32 - 1
    }

    async fn send(&mut self, query: &mut Online<'_>, consignments: Vec<u32>) -> Result<()> {
        if consignments.is_empty() {
            return Ok(());
        }
        query.stage(self.sending(&consignments), self.cost_of(query, &consignments)).await?;
        let Findings { receipts, keys, .. } = query.harvest.take_findings();
        self.receipts.extend(receipts.into_iter().sorted_by_key(|it| (it.consignment, it.partition)));
        self.sifting.keys.iter_mut().zip(keys).for_each(|(ours, theirs)| ours.merge(theirs));
        Ok(())
    }

    /// The job of making the parcels of some consignments.
    fn sending(&self, consignments: &[u32]) -> Job {
        let left = self.receipts.iter().filter(|receipt| receipt.side == Left);
        let kept = left.map(|receipt| receipt.consignment).chain(consignments.iter().copied());
        let keep_left_from = kept.min().unwrap_or(0);
        let sending = |&number: &u32| {
            let consignment = self.consignments[number as usize].clone();
            let sift = self.sifting.sifts_left() && consignment.side == Left;
            Sending { number, consignment, sift }
        };
        self.job(Duty::Send { sendings: consignments.iter().map(sending).collect(), keep_left_from })
    }

    /// Their seconds for each row that a partition holds of their sides.
    fn cost_of(&self, query: &Online<'_>, consignments: &[u32]) -> f64 {
        let (mut read, mut held) = (0.0, 0.0);
        for &number in consignments {
            let Consignment { side, sampling, from, to, .. } = &self.consignments[number as usize];
            let rows = self.rows[*side].max(1) as f64;
            read += rows * from.span(to).len() as f64 / f64::from(sampling.pairs());
            held += rows;
        }
        query.rounds.costs.of_a_row() * read / held
    }

    fn job(&self, duty: Duty) -> Job {
        Job::Shuffle(Errand { duty, ended: self.ended.0.lock().iter().copied().collect() })
    }
}

impl Drop for Ripple {
    fn drop(&mut self) {
        let mut ended = self.ended.0.lock();
        ended.push_front(self.run);
        ended.truncate(REMEMBERED_ENDINGS);
    }
}
