//! The rounds of a shuffled ripple join: widen the rectangle, then have the owners join its new border.
//!
//! The left side sets the pace, like any driver. The right follows at an *aspect ratio* that puts the next
//! rows where they remove the most variance, and is never behind. Once it is whole the join is a lookup: only
//! the left is sampled, owners send summaries of their keys ahead, and no left row is kept.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::{KeySummary, Routing, Stop, Survey, Totals};
use ballpark_plan::{Answer, JoinKind, Side, Step};
use itertools::Itertools;

use super::online::Online;
use super::update::Technique;
use crate::pool::Priority;
use crate::scatter::Address;
use crate::task::{
    Dispatcher, Effort, Harvest, Job, Layout, Meeting, Meetings, Met, Owners, Receipt, Sending,
};

/// A right side this many times smaller costs no more than the first round, and is read whole at once.
const MUCH_SMALLER: u64 = 16;
const BLIND_GROWTH: f64 = 2.0;
/// A range's work should fit one task.
const USUAL_ROWS: u64 = 4 << 20;
const USUAL_OWNERS: usize = 32;
const MOST_OWNERS: usize = 64;
const MOST_RANGES: u64 = 1024;
/// A summary that lets more than this share through costs more to ask than it saves.
const USELESS_PASS_RATE: f64 = 0.8;
/// Seconds that an owner takes for each byte of its border.
const COST_PER_BYTE: f64 = 4e-9;

pub(super) struct Ripple {
    kind: JoinKind,
    /// By [`Side`].
    sampling: [Sampling; 2],
    rows: [u64; 2],
    pairs_done: [u32; 2],
    /// How many times further than the left side the right should be read.
    aspect: f64,
    routing: Arc<Routing>,
    owners: Owners,
    /// Of every parcel that may be needed again.
    receipts: Vec<Receipt>,
    summaries_pay: bool,
    /// Whether owners have sent summaries out, and they still pay.
    is_sifting: bool,
}

impl Ripple {
    /// `None` for a query that shuffles nothing.
    pub async fn begin(query: &mut Online<'_>) -> Result<Option<Self>> {
        let plan = query.plan;
        let Some((join, lookup)) = plan.recipe.shuffled() else { return Ok(None) };
        let steps = [&join.left, &lookup.rows];
        let rows = steps.map(|step| query.rows[step.driver()]);
        let Sampling { seed, partitions, .. } = query.sampling;
        // The two orders must be independent, also where both tables have the same shard key.
        let sampling =
            [query.sampling, Sampling::choose(!seed, partitions, rows[1], query.run.request.max_step)];

        let workers = workers(query);
        let threads = query.threads() * workers.len() / query.run.snapshot.workers.len().max(1);
        let busy = ((rows[0] + rows[1]) / USUAL_ROWS).min(threads as u64 / 2);
        let owners = workers.len().clamp(1, USUAL_OWNERS) as u64;
        let ranges = busy
            .max(lookup.expected_rows / KeySummary::MOST_KEYS)
            .max(1)
            .next_multiple_of(owners)
            .min(MOST_RANGES);

        // A side that is folded sends one row for each key and slice, so none of its keys can be hot.
        let mut surveys = [Survey::default(), Survey::default()];
        let is_folded = |step: &&Step| matches!(step, Step::Fold { .. });
        if !steps.iter().all(is_folded) && query.run.request.uses(Technique::HotKeySplitting) {
            for side in [Side::Left, Side::Right] {
                let sampling = sampling[side as usize];
                query.stage(Job::Survey { side, sampling }, query.cost / f64::from(sampling.pairs())).await?;
                surveys[side as usize] = query.harvest.take_survey();
            }
        }
        let seen = [0, 1].map(|side| (&surveys[side], 1.0 / f64::from(sampling[side].pairs())));
        let sent = rows[1].min(lookup.expected_rows);
        let whole_at_once = join.kind != JoinKind::Inner || sent * MUCH_SMALLER <= rows[0];
        Ok(Some(Self {
            kind: join.kind,
            sampling,
            rows,
            pairs_done: [0; 2],
            aspect: if whole_at_once {
                f64::INFINITY
            } else {
                (rows[0] as f64 / rows[1] as f64).sqrt().max(1.0)
            },
            routing: Arc::new(Routing::new(ranges as u32, join.kind, seen)),
            owners: Owners::new(workers, ranges as usize, seed as u16 as usize),
            receipts: Vec::new(),
            summaries_pay: query.run.request.uses(Technique::KeySummaries),
            is_sifting: false,
        }))
    }

    /// Reads these pairs of the left side, and as many of the right as go with them. With the effort comes the
    /// part of its CPU that grows with those pairs. Pacing by the rest would shrink rounds for no gain.
    pub async fn round(&mut self, query: &mut Online<'_>, left: Range<u32>) -> Result<(Effort, Duration)> {
        let before = query.harvest.effort();
        if self.is_whole(Side::Right) {
            self.receipts.retain(|receipt| receipt.side == Side::Right);
        }
        let old = self.receipts.len();
        let right_end = self.right_end(query, left.end);
        while self.pairs_done[1] < right_end {
            let from = self.pairs_done[1];
            let most = query.affordable_of(query.cost * self.rows[1] as f64, self.sampling[1]).max(1);
            self.send(query, Side::Right, from..right_end.min(from.saturating_add(most))).await?;
        }
        let with_right = query.harvest.effort();
        self.send(query, Side::Left, left).await?;
        self.is_sifting = self.is_sifting || self.should_summarize(query);
        self.meet(query, old).await?;

        let effort = query.harvest.effort();
        let [asked, passed] = effort.traffic.sifted;
        self.summaries_pay &= passed as f64 <= USELESS_PASS_RATE * asked as f64;
        self.is_sifting &= self.summaries_pay;
        query.analysis.shuffled(&self.routing, effort.traffic, &self.owners);
        let indexing = effort.traffic.indexing - with_right.traffic.indexing;
        Ok((effort - before, (effort - with_right).cpu.saturating_sub(indexing)))
    }

    pub async fn answer(&mut self, query: &Online<'_>) -> Result<Answer> {
        let (plan, fractions) = (query.plan.clone(), self.fractions());
        let (confidence, max_rows) = (query.run.request.confidence, query.run.request.max_rows);
        let answer = move |totals: &Totals, stop: Stop| {
            totals.answer_rectangle(&plan, fractions, confidence, max_rows, stop)
        };
        let (answer, left_share) = query.harvest.read(query.priority, answer).await?;
        if let Some(left_share) = left_share.filter(|_| !self.is_whole(Side::Right)) {
            // A side's variance is σ²(1/f − 1) and its cost is f · rows, so the best f goes as σ / √rows.
            let shares = [left_share, 1.0 - left_share];
            let best = [0, 1]
                .map(|side| (shares[side] / (1.0 / fractions[side] - 1.0) / self.rows[side] as f64).sqrt());
            self.aspect = (best[1] / best[0]).max(1.0);
        }
        if answer.error.is_none() {
            // The evidence is thin, and the right side is the cheaper one to have more of.
            self.aspect *= BLIND_GROWTH;
        }
        // The planner can only guess what a filter leaves. Now it has been seen.
        let [left, right] =
            [Side::Left, Side::Right].map(|side| self.bytes(side) as f64 / fractions[side as usize]);
        if right * MUCH_SMALLER as f64 <= left {
            self.aspect = f64::INFINITY;
        }
        Ok(answer)
    }

    /// How far the left side should go, given how far it would have to on its own. While the right side grows
    /// with it, matches grow as the square. Falling short costs only one more round.
    pub fn temper(&self, alone: u32) -> u32 {
        if self.is_whole(Side::Right) || alone == self.sampling[0].pairs() {
            return alone;
        }
        (f64::from(self.pairs_done[0]) * f64::from(alone)).sqrt().ceil() as u32
    }

    /// Of the parcels that may be needed again.
    fn bytes(&self, side: Side) -> u64 {
        self.receipts.iter().filter(|receipt| receipt.side == side).map(|receipt| receipt.bytes).sum()
    }

    fn fractions(&self) -> [f64; 2] {
        [0, 1].map(|side| f64::from(self.pairs_done[side]) / f64::from(self.sampling[side].pairs()))
    }

    fn is_whole(&self, side: Side) -> bool {
        self.pairs_done[side as usize] == self.sampling[side as usize].pairs()
    }

    /// On the way to exact the right side is finished first, so that the left need not be kept.
    fn right_end(&self, query: &Online<'_>, left_end: u32) -> u32 {
        let all = f64::from(self.sampling[1].pairs());
        let level = all * f64::from(left_end) / f64::from(self.sampling[0].pairs());
        let wanted = if query.priority == Priority::Background { all } else { level * self.aspect };
        let allowed = match query.run.request.max_step {
            Some(step) if self.pairs_done[0] > 0 || self.aspect.is_finite() => {
                f64::from(self.pairs_done[1]) + (step * all).floor()
            }
            _ => all,
        };
        (wanted.min(allowed).max(level).min(all).ceil() as u32).max(self.pairs_done[1])
    }

    fn sending(&self, side: Side, pairs: Range<u32>) -> Job {
        let left = self.receipts.iter().filter(|receipt| receipt.side == Side::Left);
        let keep_left_from = left.map(|receipt| receipt.pairs.start).min().unwrap_or(self.pairs_done[0]);
        let (sampling, routing) = (self.sampling[side as usize], self.routing.clone());
        let sift = self.is_sifting && side == Side::Left;
        Job::Send(Sending { side, sampling, pairs, routing, keep_left_from, sift })
    }

    async fn send(&mut self, query: &mut Online<'_>, side: Side, pairs: Range<u32>) -> Result<()> {
        let share = pairs.len() as f64 / f64::from(self.sampling[side as usize].pairs());
        query.stage(self.sending(side, pairs.clone()), query.cost * share).await?;
        self.receipts.extend(query.harvest.take_receipts());
        self.pairs_done[side as usize] = pairs.end;
        Ok(())
    }

    /// Has every range's border joined. The receipts from `old` on are this round's.
    async fn meet(&mut self, query: &mut Online<'_>, old: usize) -> Result<()> {
        let coordinator = query.run.coordinator.clone();
        let ranges = self.routing.ranges() as u32;
        let bytes: u64 = self.receipts.iter().map(|receipt| receipt.bytes).sum();
        let cost = Duration::from_secs_f64(COST_PER_BYTE * bytes as f64 / f64::from(ranges));
        let (right_is_whole, summarize) = (self.is_whole(Side::Right), self.is_sifting);
        let mut due: BTreeSet<u32> = (0..ranges).collect();
        for attempt in 0.. {
            let (known, receipts) = (coordinator.catalog.known(), Arc::new(self.receipts.clone()));
            let job = |range| {
                Job::Meet(Meeting {
                    range,
                    ranges,
                    receipts: receipts.clone(),
                    old,
                    right_is_whole,
                    summarize,
                })
            };
            let stages = due.iter().map(|&range| query.describe(job(range), 0.0)).collect();
            let layout = Layout::new(query.plan, &job(0), &known);
            let dispatcher = &coordinator.queries.dispatcher;
            let mut meetings = Meetings::new(dispatcher, &query.supplies, stages, layout, &self.owners, cost);
            let mut missing = BTreeSet::new();
            while let Some(met) = meetings.next(&query.harvest, &mut self.owners).await? {
                match met {
                    Met::Harvested(range) => drop(due.remove(&range)),
                    Met::Missing { range, receipts } => {
                        missing.extend(receipts);
                        if attempt > 0 {
                            self.owners.pass_on(range); // it may be the owner that is cut off
                        }
                    }
                    Met::Stranded => {
                        query.report_unreachable(&self.sending(Side::Left, 0..0));
                        if coordinator.catalog.known().workers != known.workers {
                            self.owners = Owners::new(workers(query), ranges as usize, 0);
                            break;
                        }
                    }
                }
            }
            if due.is_empty() {
                break;
            }
            self.send_again(query, missing).await?;
        }
        Ok(())
    }

    /// Makes lost parcels again, on other copies where there are any. Their rows were counted the first time.
    async fn send_again(&mut self, query: &mut Online<'_>, missing: BTreeSet<usize>) -> Result<()> {
        let lost = missing.into_iter().map(|at| (at, self.receipts[at].clone()));
        for lost in lost.into_group_map_by(|(_, receipt)| (receipt.side, receipt.pairs.clone())).into_values()
        {
            let Receipt { side, pairs, .. } = lost[0].1.clone();
            let share = pairs.len() as f64 / f64::from(self.sampling[side as usize].pairs());
            let avoided: Vec<_> =
                lost.iter().map(|(_, receipt)| (receipt.partition, receipt.sender.clone())).collect();
            let apart = Harvest::new(&query.run.coordinator.queries.dispatcher, &query.plan.recipe)?;
            let stage = query.describe(self.sending(side, pairs), query.cost * share);
            query.fan_out(stage, &apart, |layout| layout.again(&avoided)).await?;
            for receipt in apart.take_receipts() {
                let same = lost.iter().filter(|(_, lost)| lost.partition == receipt.partition);
                same.for_each(|&(at, _)| self.receipts[at] = receipt.clone());
            }
        }
        Ok(())
    }

    /// Every sender gets every range's summary, so together they must be less than the left rows at hand. Those
    /// still to come do not count, since most queries stop first.
    fn should_summarize(&self, query: &Online<'_>) -> bool {
        // No row is smaller than a key and its mark.
        let right_keys = (self.bytes(Side::Right) / 8).min(self.rows[1]) as f64;
        let senders = query.run.snapshot.workers.len().min(self.sampling[0].partitions as usize) as f64;
        self.summaries_pay
            && self.is_whole(Side::Right)
            && matches!(self.kind, JoinKind::Inner | JoinKind::Semi)
            && right_keys * KeySummary::BYTES_PER_KEY * senders < self.bytes(Side::Left) as f64
    }
}

/// The workers that may own ranges. Every owner talks to every sender, so in a large cluster they are always
/// the same few, taken at even steps through the hosts: otherwise connections would grow with its square.
/// Every round waits for every owner, so the slow and the silent are left out, as long as they are few.
fn workers(query: &Online<'_>) -> Vec<Address> {
    let known = query.run.coordinator.catalog.known();
    let by_host = known.workers.values().sorted_by_key(|worker| &worker.host);
    let step = known.workers.len().div_ceil(MOST_OWNERS).max(1);
    let all: Vec<Address> = by_host.step_by(step).map(|worker| worker.address.as_str().into()).collect();
    let Dispatcher { crew, peers, .. } = &query.run.coordinator.queries.dispatcher;
    let is_well = |worker: &&Address| !crew.is_shunned(worker) && !peers.is_silent(worker);
    let well: Vec<_> = all.iter().filter(is_well).cloned().collect();
    if 2 * well.len() > all.len() { well } else { all }
}
