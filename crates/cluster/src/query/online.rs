//! An online query: its lookups, then rounds until the answer is exact or good enough.
//!
//! A round names the same pairs of slices in every partition, and is published only when every one of
//! them is in. So a slow or lost worker makes an update late, and never makes it lean.
//!
//! Every stage waits in the workers' queues, however little it reads. So on a busy cluster, the small rounds of a
//! client that limits their step are read several to a stage. They are estimated and published one by one, and are
//! the same rounds as on an idle cluster.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::{Contender, Extent, Stop, Totals};
use ballpark_plan::{Answer, OnlinePlan, Source, Step};
use uuid::Uuid;

use super::analysis::Analysis;
use super::pacing::Pacing;
use super::ripple::Ripple;
use super::route::Route;
use super::run::{Ending, Run};
use super::update::Technique;
use crate::pool::Priority;
use crate::task::{Effort, Harvest, Job, Stage, Supplies};

/// The relative half-width at which an answer is usable.
pub(super) const USABLE: f64 = 0.01;

/// Most analysts cancel at the first usable update. Nothing more is read until they have had time to.
const GRACE: Duration = Duration::from_millis(50);

/// An analyst may judge by other groups than the estimated twenty largest, and so need a little more. The
/// query stays urgent, and its rounds small, until it is this far inside the target.
const BEYOND_DOUBT: f64 = 0.8;

/// A query is urgent until it has had this much of every thread of the cluster.
const URGENT_BUDGET: Duration = Duration::from_secs(2);

/// The longest that a round should take on an idle cluster, and that one partition of it should.
const LONGEST_ROUND: Duration = Duration::from_millis(500);
const LONGEST_TASK: Duration = Duration::from_millis(150);

/// A stage reads one more small round for each such time that the last stage was kept waiting.
const WAIT_FOR_A_ROUND: Duration = Duration::from_millis(25);

/// An analyst who keeps changing the focus must not make the test of a row grow without end.
const MOST_AHEAD: usize = 256;
/// Nor its token.
const MOST_ON_ROUTE: usize = 4 * MOST_AHEAD;

/// Seconds for each row read, until a round has shown better.
const GUESSED_COST: f64 = 10e-9;
/// A plain scan is taken to cost no more than this, whatever a sample did.
const SCAN_COST: f64 = 30e-9;
/// So many full rounds may pass with no new estimate, if the exact answer follows.
const SILENT_ROUNDS: u32 = 3;
/// What a focus leaves of a round's cost, until one has shown better.
const GUESSED_FOCUS: f64 = 0.3;

pub(super) struct Online<'a> {
    pub run: &'a mut Run,
    pub plan: &'a Arc<OnlinePlan>,
    pub analysis: &'a mut Analysis,
    pub id: Uuid,
    pub sampling: Sampling,
    pub harvest: Harvest,
    pub supplies: Arc<Supplies>,
    /// For each input, the rows of its segments, and how many of those have been read.
    pub rows: Vec<u64>,
    read: Vec<u64>,
    pub done: Extent,
    route: Route,
    /// The ends of the rounds that have been named and are not yet in the totals, and how many of those have been read.
    named: VecDeque<Extent>,
    at_hand: usize,
    /// How much longer the last stage took than its average task.
    waited: Duration,
    /// Seconds for each row read, in the last round.
    pub cost: f64,
    /// The same, in the last round that read for only some groups.
    focused_cost: Option<f64>,
    /// Bytes of replies for each pair, in the last round.
    bulk: u64,
    pub priority: Priority,
    /// What is left of the processor time that its last turn was worth.
    credit: Duration,
    /// Taken out while it is at work.
    ripple: Option<Ripple>,
}

impl<'a> Online<'a> {
    pub fn new(run: &'a mut Run, plan: &'a Arc<OnlinePlan>, analysis: &'a mut Analysis) -> Result<Self> {
        let rows: Vec<u64> = plan.segments.iter().map(|segments| segments.rows()).collect();
        let bookmark = run.publisher.bookmark();
        let driver_rows = rows[plan.recipe.rows.driver()];
        let chosen =
            Sampling::choose(bookmark.seed, run.snapshot.partitions, driver_rows, run.request.max_step);
        Ok(Self {
            id: Uuid::new_v4(),
            sampling: Sampling { grain: bookmark.grain.unwrap_or(chosen.grain), ..chosen },
            harvest: Harvest::new(&run.coordinator.queries.dispatcher, &plan.recipe)?,
            supplies: Arc::default(),
            read: vec![0; rows.len()],
            done: Extent::default(),
            route: Route::default(),
            named: VecDeque::new(),
            at_hand: 0,
            waited: Duration::ZERO,
            focused_cost: None,
            ripple: None,
            cost: GUESSED_COST,
            bulk: 0,
            priority: if bookmark.is_background { Priority::Background } else { run.urgent },
            credit: Duration::ZERO,
            rows,
            run,
            plan,
            analysis,
        })
    }

    pub async fn converge(mut self) -> Result<Ending> {
        let ending = self.rounds().await?;
        let counts = self.harvest.read(self.rank(), |totals, _| Ok(totals.counts().to_vec())).await?;
        self.analysis.inputs(self.plan, &self.read, &counts);
        Ok(ending)
    }

    async fn rounds(&mut self) -> Result<Ending> {
        if self.rows[self.plan.recipe.rows.driver()] == 0 {
            return self.finish().await;
        }
        self.gather().await?;
        self.ripple = Ripple::begin(self).await?;

        let target = self.run.request.until.unwrap_or(USABLE);
        let mut pacing = Pacing::new(self.sampling, self.sampled_rows(), self.run.request.max_step);
        let mut replayed = self.run.publisher.bookmark().route.clone();
        if !replayed.is_empty() && self.ripple.is_some() {
            // Each owner judges the heavy keys of its own range, so other owners may find other bounds in the
            // same rows. They are shown only once there is more behind them.
            replayed = Route::even(self.sampling.pairs().min(replayed.pairs() + 1));
        }
        let mut wanted = pacing.aim(target, &self.done, None, &[]);
        let (mut was_within, mut interest) = (false, None);
        let mut may_coarsen = false;
        loop {
            let is_free = self.named.is_empty() && replayed.leg_after(&self.done).is_none();
            if is_free && let Some((sampling, pairs)) = self.cheaper_way(&wanted, may_coarsen) {
                self.begin_again(sampling)?;
                pacing = Pacing::new(sampling, self.sampled_rows(), None);
                (replayed, wanted) = (Route::even(pairs), Extent::even(sampling.pairs()));
            }
            // A new focus does not wait for rounds that were named for the old one.
            if std::mem::replace(&mut interest, self.run.asked().interest) != interest {
                self.named.truncate(self.at_hand);
            }
            if self.named.is_empty() {
                self.named = match replayed.leg_after(&self.done) {
                    Some(leg) => self.steps(&pacing.unseen(), leg),
                    None => self.steps(&pacing, &wanted),
                };
            }
            let (end, all) = (self.named[0].pairs, self.sampling.pairs());
            if self.is_to_be_read(&self.named[0]) {
                self.round().await?;
            }
            if end == all {
                return self.finish().await;
            } else if replayed.leg_after(&self.done).is_some() {
                continue;
            }

            let (answer, contenders) = self.answer(self.done.clone()).await?;
            let error = answer.error;
            tracing::debug!(done = ?self.done, ?error, "estimated");
            self.analysis.estimated(error, self.fractions()[self.plan.recipe.rows.driver()]);
            let within = |bound: f64| error.is_some_and(|error| error.stated <= bound);
            let is_settled = within(BEYOND_DOUBT * target);
            if is_settled || self.harvest.effort().cpu > URGENT_BUDGET * self.threads() as u32 {
                self.priority = Priority::Background;
            } else if self.run.interest.lock().is_some() {
                self.priority = self.run.urgent;
            }
            if self.run.publisher.round(self.sampling.grain, &self.route, &self.fractions(), answer) {
                self.run.publisher.note_priority(self.priority);
                if within(USABLE) {
                    self.run.note_usable(self.analysis);
                }
                if self.run.request.until.is_some_and(within) {
                    return Ok(Ending::Stopped);
                }
                self.run.publisher.publish();
            }

            wanted = match (is_settled, within(target)) {
                (true, _) => Extent::even(all),
                (false, true) => pacing.aim(BEYOND_DOUBT * target, &self.done, error, &contenders),
                (false, false) => pacing.aim(target, &self.done, error, &contenders),
            };
            if let Some(ripple) = &self.ripple {
                wanted = ripple.temper(self, wanted);
            }
            if within(target)
                && !std::mem::replace(&mut was_within, true)
                && self.run.request.max_step.is_none()
            {
                tokio::time::sleep(GRACE).await;
            }
            may_coarsen = is_settled;
        }
    }

    fn steps(&self, pacing: &Pacing, goal: &Extent) -> VecDeque<Extent> {
        let mut steps = pacing.steps(&self.done, goal, self.affordable(!goal.ahead.is_empty()));
        if self.ripple.is_some() {
            steps.truncate(1);
        }
        steps
    }

    /// A second pass makes the last round needless.
    fn is_to_be_read(&self, end: &Extent) -> bool {
        end.pairs < self.sampling.pairs() || self.plan.second_pass.is_none()
    }

    /// A sample is cut for narrow intervals and small first rounds, and costs half as much again on the way to exact.
    /// So a query that has read little begins again, like one that is resumed: with a plain scan if that is soon over,
    /// or else, once it `is_settled`, with coarse slices. With the new sampling come the pairs that it must have read
    /// before it publishes.
    fn cheaper_way(&self, wanted: &Extent, is_settled: bool) -> Option<(Sampling, u32)> {
        let (rows, all) = (self.rows[self.plan.recipe.rows.driver()], self.sampling.pairs());
        if self.ripple.is_some() || self.run.request.max_step.is_some() || wanted.pairs < all {
            return None;
        }
        let (census, coarse) = (self.sampling.census(rows), self.sampling.coarse(rows));
        let scan = Duration::from_secs_f64(self.cost.min(SCAN_COST) * self.sampled_rows() as f64);
        if self.plan.second_pass.is_none() && scan <= SILENT_ROUNDS * self.full_round(census) {
            return (self.done.pairs <= all / 4).then_some((census, census.pairs()));
        }
        let pays = coarse.grain < self.sampling.grain && self.done.furthest() <= coarse.pairs() / 2;
        (is_settled && pays).then_some((coarse, self.done.furthest()))
    }

    fn begin_again(&mut self, sampling: Sampling) -> Result<()> {
        tracing::debug!(from = ?self.sampling, to = ?sampling, "beginning again with coarser slices");
        self.bulk *= u64::from(self.sampling.grain / sampling.grain);
        (self.sampling, self.route, self.done) = (sampling, Route::default(), Extent::default());
        self.harvest = Harvest::new(&self.run.coordinator.queries.dispatcher, &self.plan.recipe)?;
        self.plan.recipe.rows.aligned_inputs().into_iter().for_each(|input| self.read[input] = 0);
        Ok(())
    }

    /// Reads, where they lie, the lookups that are too large for workers to keep.
    async fn gather(&mut self) -> Result<()> {
        for (index, lookup) in self.plan.recipe.lookups.iter().enumerate() {
            if lookup.source == Source::Gathered {
                let job = Job::Gather { lookup: index, partitions: self.sampling.partitions };
                let effort = self.stage(job, GUESSED_COST).await?;
                self.harvest.take_received_bytes();
                self.supplies.add(index, Arc::new(self.harvest.take_pieces()));
                if !lookup.is_of_outliers {
                    self.read_whole(&lookup.rows.aligned_inputs());
                }
                self.run.publisher.count(0, effort.bytes_moved);
                self.analysis.gathered(self.plan, index, effort);
            }
        }
        Ok(())
    }

    /// Has the workers read the first round that is named, and as many more as are worth it.
    async fn read_rounds(&mut self) -> Result<Effort> {
        let is_focused = self.named[0].pairs == self.done.pairs;
        let fits = |to: &&Extent| {
            self.is_to_be_read(to) && self.done.span(to).len() <= self.affordable(is_focused) as usize
        };
        let worth = self.waited.div_duration_f64(WAIT_FOR_A_ROUND) as usize;
        let rounds = 1 + self.named.iter().skip(1).take(worth).take_while(fits).count();
        let to = self.named[rounds - 1].clone();
        let (pairs, began) = (self.done.span(&to), Instant::now());
        let share = pairs.len() as f64 / f64::from(self.sampling.pairs());
        let (effort, growing) = match self.ripple.take() {
            None => {
                let path = [&self.done].into_iter().chain(self.named.range(..rounds)).cloned().collect();
                let job = Job::Rounds { sampling: self.sampling, path };
                let effort = self.stage(job, self.cost_if(is_focused) * share).await?;
                (effort, effort.cpu)
            }
            Some(mut ripple) => {
                let spent = ripple.round(self, &to).await?;
                self.ripple = Some(ripple);
                spent
            }
        };
        let cost = growing.as_secs_f64() / (share * self.sampled_rows() as f64);
        let received = self.harvest.take_received_bytes();
        if is_focused {
            self.focused_cost = Some(cost);
        } else {
            (self.cost, self.bulk) = (cost, received / pairs.len() as u64);
        }
        self.at_hand = rounds;
        self.run.coordinator.queries.metrics.rounds_read_ahead.inc_by(rounds as u64 - 1);
        self.waited = began.elapsed().saturating_sub(effort.cpu / effort.tasks.max(1) as u32);
        self.credit =
            self.credit.checked_sub(effort.cpu).filter(|&left| left > effort.cpu).unwrap_or_default();
        Ok(effort)
    }

    /// Adds the first round that is named to the totals.
    async fn round(&mut self) -> Result<()> {
        let effort = match self.at_hand {
            0 => self.read_rounds().await?,
            _ => self.harvest.advance(self.rank()).await.map(|()| Effort::default())?,
        };
        let to = self.named.pop_front().expect("a round was named");
        let pairs = self.done.span(&to);
        self.route.add_round(&self.done, &to);
        (self.done, self.at_hand) = (to, self.at_hand - 1);

        let counts = self.harvest.read(self.rank(), |totals, _| Ok(totals.counts().to_vec())).await?;
        let recipe = &self.plan.recipe;
        let (shuffled, whole): (Vec<_>, _) = recipe
            .lookups
            .iter()
            .filter(|of| !of.is_of_outliers)
            .partition(|of| of.source == Source::Shuffled);
        let sampled = shuffled.into_iter().map(|lookup| &lookup.rows).chain([&recipe.rows]);
        for input in sampled.flat_map(Step::aligned_inputs) {
            self.set_read(input, counts[input].covered);
        }
        for lookup in whole {
            self.read_whole(&lookup.rows.aligned_inputs());
        }
        self.run.publisher.count(0, effort.bytes_moved);
        self.analysis.round(effort);
        self.run.coordinator.queries.metrics.round(self.priority);
        tracing::debug!(?pairs, of = self.sampling.pairs(), ?effort, "a round is whole");
        Ok(())
    }

    /// Has every partition do its part of `job`, waiting for as long as that takes.
    pub async fn stage(&mut self, job: Job, cost_per_row: f64) -> Result<Effort> {
        let (harvest, before) = (self.harvest.clone(), self.harvest.effort());
        self.fan_out(self.describe(job, cost_per_row), &harvest, |layout| layout).await?;
        Ok(harvest.effort() - before)
    }

    /// A starved stage's turn is worth a round of full size. A query whose rounds are smaller, as under `max_step`,
    /// spends the rest on its next ones. It would otherwise have to starve again for each.
    pub fn note_turn(&mut self) {
        self.credit = self.full_round(self.sampling);
    }

    /// The priority of its next piece of work. Rounds that have been read are published without delay.
    pub fn rank(&self) -> Priority {
        match self.priority {
            Priority::Background if !self.credit.is_zero() || self.at_hand > 0 => self.run.urgent,
            priority => priority,
        }
    }

    pub fn describe(&self, job: Job, cost_per_row: f64) -> Arc<Stage> {
        Arc::new(Stage {
            query_id: self.run.publisher.bookmark().query_id.clone(),
            run: self.id,
            recipe: Arc::new(self.plan.recipe.clone()),
            priority: self.rank(),
            age: self.run.urgent.age(),
            job,
            cost_per_row,
        })
    }

    async fn answer(&mut self, extent: Extent) -> Result<(Answer, Vec<Contender>)> {
        let (answer, mut contenders) = match self.ripple.take() {
            Some(mut ripple) => {
                let answer = ripple.answer(self, extent).await?;
                self.ripple = Some(ripple);
                answer
            }
            None => {
                let (plan, sampling) = (self.plan.clone(), self.sampling);
                let asked = self.run.asked();
                let answer = move |totals: &Totals, stop: Stop| {
                    totals.answer(&plan, (sampling, &extent), &asked, stop)
                };
                self.harvest.read(self.rank(), answer).await?
            }
        };
        let has_room = self.done.ahead.len() < MOST_AHEAD && self.route.values() < MOST_ON_ROUTE;
        contenders.retain(|_| has_room && self.run.request.uses(Technique::Focus));
        Ok((answer, contenders))
    }

    async fn finish(&mut self) -> Result<Ending> {
        let Some(second_pass) = &self.plan.second_pass else {
            return Ok(Ending::Exact(self.answer(Extent::even(self.sampling.pairs())).await?.0.rows));
        };
        self.run
            .publisher
            .notice(format!("The exact answer takes a second pass, because {}.", second_pass.reason));
        self.run.publisher.publish();
        self.run.exactly(second_pass, false).await.map(Ending::Exact)
    }

    /// The most pairs that one round can read and still be short, with replies that fit in memory even if
    /// they all come at once.
    fn affordable(&self, is_focused: bool) -> u32 {
        let room = self.run.coordinator.queries.dispatcher.memory.limit() / 4;
        let seconds = self.cost_if(is_focused) * self.sampled_rows() as f64;
        self.affordable_of(seconds, self.sampling).min((room as f64 / self.bulk as f64) as u32)
    }

    fn cost_if(&self, is_focused: bool) -> f64 {
        if is_focused { self.focused_cost.unwrap_or(self.cost * GUESSED_FOCUS) } else { self.cost }
    }

    /// The most pairs that one stage can read and still be short, if reading all takes so many seconds.
    pub fn affordable_of(&self, seconds: f64, sampling: Sampling) -> u32 {
        let pair = seconds / f64::from(sampling.pairs());
        (self.full_round(sampling).as_secs_f64() / pair) as u32
    }

    /// The most processor time that a stage should take.
    fn full_round(&self, sampling: Sampling) -> Duration {
        (LONGEST_ROUND * self.threads() as u32).min(LONGEST_TASK * sampling.partitions)
    }

    /// Of the whole cluster. Under a merge tree, most workers are known only from the catalog.
    pub fn threads(&self) -> usize {
        self.run.coordinator.queries.dispatcher.crew.usual_threads() * self.run.snapshot.workers.len().max(1)
    }

    fn sampled_rows(&self) -> u64 {
        self.plan.recipe.rows.aligned_inputs().into_iter().map(|input| self.rows[input]).sum()
    }

    fn fractions(&self) -> Vec<f64> {
        let fraction = |(&read, &rows): (&u64, &u64)| if rows == 0 { 1.0 } else { read as f64 / rows as f64 };
        self.read.iter().zip(&self.rows).map(fraction).collect()
    }

    fn set_read(&mut self, input: usize, rows: u64) {
        self.run.publisher.count(rows - self.read[input], 0);
        self.read[input] = rows;
    }

    fn read_whole(&mut self, inputs: &[usize]) {
        inputs.iter().for_each(|&input| self.set_read(input, self.rows[input]));
    }

    /// A lookup shows progress as its partitions come in. A round does not: it counts only when whole.
    pub fn note_gathered(&mut self, job: &Job, partitions: &[u32]) {
        if matches!(job, Job::Gather { lookup, .. } if !self.plan.recipe.lookups[*lookup].is_of_outliers) {
            for input in job.inputs(&self.plan.recipe) {
                let rows = partitions.iter().map(|&partition| self.plan.segments[input].rows_of(partition));
                self.set_read(input, self.read[input] + rows.sum::<u64>());
            }
            self.run.publisher.progress(&self.fractions());
        }
    }
}
