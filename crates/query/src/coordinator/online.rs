//! An online query: its lookups, then rounds until the answer is exact or good enough.
//!
//! [`Rounds`] decides, and is pure. This file gives it workers and a client. A round is published only when every
//! partition's part of it is in. So a slow or lost worker makes an update late, and never makes it lean.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_execute::{Contender, Extent, Focus, Stop, Totals, disagreement};
use ballpark_finalize::{Answer, Asked, USABLE};
use ballpark_layout::stored::Terms;
use ballpark_plan::{OnlinePlan, Source};
use ballpark_scheduler::fairness::Share;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::TASK_COST;
use ballpark_shuffle::ripple::Ripple;
use ballpark_storage::{PartitionId, ValueIndex};
use uuid::Uuid;

use super::analysis::Analysis;
use super::costs::{Capacity, GUESSED_COST, Spent};
use super::pacing::first_rows;
use super::publisher::Round;
use super::reach::{Reach, Sources};
use super::resume::Grain;
use super::rounds::{Outlook, Question, Rounds, Step};
use super::run::{Ending, Run};
use super::steer::{Estimation, Refocus};
use super::update::Technique;
use super::waiting::Layouts;
use crate::task::{Effort, Job, Stage, StageAccumulator, Supplies};

/// Most analysts cancel at the first usable update. Nothing more is read until they have had time to.
const GRACE: Duration = Duration::from_millis(50);

/// A query is urgent until it has had this much of every thread of the cluster.
const URGENT_BUDGET: Duration = Duration::from_secs(2);

/// Filters that keep no more than this share of the rows may be found by value, which saves more than a focus would.
const MOST_FILTERED_BY_VALUE: f64 = 1.0 / ValueIndex::LEAST_VALUES as f64;

pub(super) struct Online<'a> {
    pub run: &'a mut Run,
    pub plan: &'a Arc<OnlinePlan>,
    pub analysis: &'a mut Analysis,
    pub id: Uuid,
    pub rounds: Rounds,
    pub accumulator: StageAccumulator,
    pub supplies: Arc<Supplies>,
    pub layouts: Layouts,
    /// Of the last stages that read rounds.
    pub sources: Sources,
    /// For each input, the rows of its segments, and how many of those have been read.
    pub rows: Vec<u64>,
    read: Vec<u64>,
    /// What `read` was at the last estimate.
    read_when_estimated: Vec<u64>,
    pub priority: Priority,
    /// What is left of the processor time that its last turn was worth.
    credit: Duration,
    /// Taken out while it is at work.
    ripple: Option<Ripple>,
}

impl<'a> Online<'a> {
    pub fn new(run: &'a mut Run, plan: &'a Arc<OnlinePlan>, analysis: &'a mut Analysis) -> Result<Self> {
        let rows: Vec<u64> = plan.segments.iter().map(|segments| segments.rows()).collect();
        let (bookmark, target) = (run.publisher.bookmark(), run.request.target());
        let has_cheap_rows = !plan.is_scattered()
            && plan.worker_plan.lookups.iter().all(|it| it.is_of_outliers)
            && plan.worker_plan.rows.aligned_inputs().len() == 1;
        let driver_segments = match has_cheap_rows && run.request.max_step.is_none() {
            true => plan.segments[plan.worker_plan.rows.driver()].len(),
            false => 0,
        };
        let question = Question {
            seed: bookmark.seed,
            partitions: run.snapshot.partitions,
            driver_rows: rows[plan.worker_plan.rows.driver()],
            driver_segments,
            sampled_rows: plan.worker_plan.rows.aligned_inputs().into_iter().map(|input| rows[input]).sum(),
            target,
            first_rows: first_rows(plan.expected, run.request.largest, target, driver_segments),
            max_step: run.request.max_step,
            is_shuffled: plan.worker_plan.shuffled().is_some(),
            waits_for_an_extreme: plan.finish.waits_for_an_extreme(&run.asked()),
            only_scans: plan.worker_plan.lookups.is_empty()
                && plan.worker_plan.rows.aligned_inputs().len() == 1,
            is_scattered: plan.is_scattered(),
            may_be_ordered: run.engine.queries.layout.budget > 0.0
                && Focus::of(&plan.worker_plan).is_some_and(|it| it.may_be_ordered(&plan.worker_plan)),
            has_second_pass: plan.second_pass.is_some(),
        };
        let (grain, route) = bookmark.way_for(&plan.worker_plan);
        Ok(Self {
            id: Uuid::new_v4(),
            rounds: Rounds::new(question, grain, route),
            accumulator: StageAccumulator::new(&run.engine.queries.dispatcher, &plan.worker_plan)?,
            supplies: Arc::default(),
            layouts: Layouts::default(),
            sources: Sources::new(),
            read: vec![0; rows.len()],
            read_when_estimated: Vec::new(),
            ripple: None,
            priority: if bookmark.is_background { Priority::Background } else { run.urgent },
            credit: Duration::ZERO,
            rows,
            run,
            plan,
            analysis,
        })
    }

    pub async fn converge(mut self) -> Result<Ending> {
        let ending = self.read_all().await?;
        let counts = self.accumulator.read(self.rank(), |totals, _| Ok(totals.counts().to_vec())).await?;
        self.analysis.inputs(self.plan, &self.read, &counts);
        Ok(ending)
    }

    async fn read_all(&mut self) -> Result<Ending> {
        if self.rows[self.plan.worker_plan.rows.driver()] == 0 {
            return self.finish().await;
        }
        self.gather().await?;
        self.ripple = self.begin_shuffle().await?;

        let (mut was_within, mut interest) = (false, None);
        loop {
            if std::mem::replace(&mut interest, self.run.asked().interest) != interest {
                self.rounds.refocus();
            }
            // A round that has been read is merged as urgently as those that follow it.
            let rank = self.rank();
            match self.rounds.next(self.capacity()) {
                Step::Read(path) => {
                    super::hold::until_released(self.fractions()[self.plan.worker_plan.rows.driver()]).await;
                    let effort = self.read_stage(path).await?;
                    self.count_round(effort).await?;
                }
                Step::Advance => {
                    self.accumulator.advance(rank).await?;
                    self.ripple.iter_mut().for_each(Ripple::advance);
                    self.count_round(Effort::default()).await?;
                }
                // To a client, bounds that narrow while no more is read look like bounds that narrow on missing data.
                Step::Estimate if self.run.outer.is_none() && self.read == self.read_when_estimated => {
                    self.rounds.found_no_rows()
                }
                Step::Estimate => {
                    self.read_when_estimated.clone_from(&self.read);
                    let is_within = self.estimate().await?;
                    if is_within && self.run.request.until.is_some() {
                        return Ok(Ending::Stopped);
                    }
                    if is_within
                        && !std::mem::replace(&mut was_within, true)
                        && self.run.request.max_step.is_none()
                    {
                        tokio::time::sleep(GRACE).await;
                    }
                }
                Step::BeginAgain => {
                    tracing::debug!(sampling = ?self.rounds.sampling, "beginning again with a plain scan");
                    let kept = self.counts_of_the_shuffled_side().await?;
                    self.accumulator =
                        StageAccumulator::new(&self.run.engine.queries.dispatcher, &self.plan.worker_plan)?;
                    self.accumulator.count(&kept);
                    self.plan
                        .worker_plan
                        .rows
                        .aligned_inputs()
                        .into_iter()
                        .for_each(|input| self.read[input] = 0);
                }
                Step::Finish => return self.finish().await,
            }
        }
    }

    /// Returns whether the client has been given an answer that is within its target. If it asked to stop there, the
    /// update is left for the query's ending to publish.
    async fn estimate(&mut self) -> Result<bool> {
        let asked = self.run.asked();
        let (mut answer, mut contenders, refocus) = self.answer_for_now(asked).await?;
        let progress = (&self.fractions()[..], &self.sources, self.analysis.cpu());
        self.run.consult_outer(&mut answer, &mut contenders, progress).await;
        let is_usable = answer.error.is_some_and(|error| error.stated <= USABLE);
        let (error, fractions) = (answer.error_toward(self.run.request.until), self.fractions());
        tracing::debug!(done = ?self.rounds.done, ?error, "estimated");
        self.analysis.estimated(answer.error, fractions[self.plan.worker_plan.rows.driver()]);
        let is_settled = self.rounds.estimated(&self.outlook(&answer, contenders));
        if is_settled || self.accumulator.effort().cpu > URGENT_BUDGET * self.capacity().threads as u32 {
            self.priority = Priority::Background;
        } else if self.run.interest.lock().is_some() {
            self.priority = self.run.urgent;
        }
        if let Some(ripple) = &self.ripple {
            self.rounds.wanted = ripple.temper(self, self.rounds.wanted.clone());
        }

        let within = |bound: f64| error.is_some_and(|error| error.stated <= bound);
        let grain =
            Some(Grain::of(&self.plan.worker_plan, (self.rounds.sampling.grain, self.rounds.sampling.run)));
        let round = Round { grain, route: self.rounds.route.clone(), fractions, answer, refocus };
        // A query that stops here needs no more partitions, and a block's are looked after by its outer query.
        let stops = self.run.request.until.is_some() && within(self.run.request.target());
        let reach = Reach::of([&self.sources], &self.run.engine.peers);
        if !stops && self.run.outer.is_none() && !self.run.publisher.is_in_reach(reach).await {
            self.run.publisher.hold(round);
            return Ok(false);
        }
        if !self.run.publisher.round(round) {
            return Ok(false);
        }
        self.run.publisher.note_priority(self.priority);
        self.run.publisher.note_progress(self.rounds.progress());
        if is_usable {
            self.run.note_usable(self.analysis);
        }
        if !stops {
            self.run.publisher.publish();
        }
        Ok(within(self.run.request.target()))
    }

    /// A block of a nested query is judged by its outer query, whose groups are others.
    fn outlook(&self, answer: &Answer, contenders: Vec<Contender>) -> Outlook {
        let is_own = self.run.outer.is_none();
        let (worker_plan, layout) = (&self.plan.worker_plan, self.run.engine.queries.layout);
        let is_selective = layout.budget > 0.0 && self.plan.expected.passing <= MOST_FILTERED_BY_VALUE;
        let may_focus = is_own
            && self.run.request.uses(Technique::Focus)
            && self.plan.second_pass.is_none()
            && Focus::of(worker_plan).is_some_and(|it| !(is_selective && it.hinders_a_filter(worker_plan)));
        Outlook {
            error: answer.error_toward(self.run.request.until),
            error_of_rivals: answer.error_of_contenders().filter(|_| is_own),
            is_crowded: may_focus && answer.contenders.is_empty(),
            contenders: if may_focus { contenders } else { Vec::new() },
        }
    }

    /// Reads, where they lie, the lookups that are too large for workers to keep.
    async fn gather(&mut self) -> Result<()> {
        for (index, lookup) in self.plan.worker_plan.lookups.iter().enumerate() {
            if lookup.source == Source::Gathered {
                let job = Job::Gather { lookup: index, partitions: self.rounds.sampling.partitions };
                let effort = self.stage(job, GUESSED_COST).await?;
                self.accumulator.take_received_bytes();
                self.supplies.add(index, Arc::new(self.accumulator.take_pieces()));
                if !lookup.is_of_outliers {
                    self.read_whole(&lookup.rows.aligned_inputs());
                }
                self.run.publisher.count(0, effort.bytes_moved);
                let alias =
                    &self.plan.worker_plan.inputs[self.plan.worker_plan.lookups[index].rows.driver()].alias;
                self.run
                    .publisher
                    .profile()
                    .add(&format!("the broadcast of {alias}"), self.accumulator.take_costs());
                self.analysis.gathered(self.plan, index, effort);
            }
        }
        Ok(())
    }

    /// Has the workers read a round from each extent to the next.
    async fn read_stage(&mut self, path: Vec<Extent>) -> Result<Effort> {
        let (sampling, rounds, began) = (self.rounds.sampling, path.len() - 1, Instant::now());
        self.sources = Sources::new();
        let (effort, cpu) = match self.ripple.take() {
            None => {
                let cost = self.rounds.costs.of_a_stage(sampling, (&path[0], &path[rounds]));
                let effort = self.stage(Job::Rounds { sampling, path }, cost).await?;
                (effort, effort.cpu)
            }
            Some(mut ripple) => {
                let spent = self.shuffle_rounds(&mut ripple, &path[1..]).await?;
                self.ripple = Some(ripple);
                spent
            }
        };
        let waited = began.elapsed().saturating_sub(effort.cpu / effort.tasks.max(1) as u32);
        self.rounds.read(Spent {
            cpu,
            tasks: effort.tasks,
            reply_bytes: self.accumulator.take_received_bytes(),
            waited,
        });
        self.run.engine.queries.metrics.rounds_read_ahead.inc_by(rounds as u64 - 1);
        self.credit =
            self.credit.checked_sub(effort.cpu).filter(|&left| left > effort.cpu).unwrap_or_default();
        Ok(effort)
    }

    /// Accounts for a round that has been added to the totals.
    async fn count_round(&mut self, effort: Effort) -> Result<()> {
        let counts = self.accumulator.read(self.rank(), |totals, _| Ok(totals.counts().to_vec())).await?;
        let worker_plan = &self.plan.worker_plan;
        let (shuffled, whole): (Vec<_>, _) = worker_plan
            .lookups
            .iter()
            .filter(|of| !of.is_of_outliers)
            .partition(|of| of.source == Source::Shuffled);
        let sampled = shuffled.into_iter().map(|lookup| &lookup.rows).chain([&worker_plan.rows]);
        // Aligned partners are sought as their driver's rows come, and so are as far as it is.
        for rows in sampled {
            let (done, all) =
                (u128::from(counts[rows.driver()].covered), u128::from(self.rows[rows.driver()]));
            for input in rows.aligned_inputs() {
                let whole = u128::from(self.rows[input]);
                self.set_read(input, (whole * done).checked_div(all).unwrap_or(whole) as u64);
            }
        }
        for lookup in whole {
            self.read_whole(&lookup.rows.aligned_inputs());
        }
        self.run.publisher.count(0, effort.bytes_moved);
        let alias = &self.plan.worker_plan.inputs[self.plan.worker_plan.rows.driver()].alias;
        self.run.publisher.profile().add(&format!("reading {alias}"), self.accumulator.take_costs());
        self.analysis.round(effort);
        self.run.engine.queries.metrics.round(self.priority);
        tracing::debug!(
            pairs = self.rounds.done.furthest(),
            of = self.rounds.sampling.pairs(),
            ?effort,
            "a round is whole"
        );
        Ok(())
    }

    /// Has every partition do its part of `job`, waiting for as long as that takes.
    pub async fn stage(&mut self, job: Job, cost_per_row: f64) -> Result<Effort> {
        let (accumulator, before) = (self.accumulator.clone(), self.accumulator.effort());
        self.fan_out(self.describe(job, cost_per_row), &accumulator, |layout| layout).await?;
        let effort = accumulator.effort() - before;
        self.run.engine.queries.scans.note(effort);
        Ok(effort)
    }

    /// A starved stage's turn is worth a round of full size. A query whose rounds are smaller, as under `max_step`,
    /// spends the rest on its next ones. It would otherwise have to starve again for each.
    pub fn note_turn(&mut self) {
        self.credit = self.capacity().full_round(self.rounds.sampling);
    }

    /// The priority of its next piece of work. Rounds that have been read are published without delay.
    pub fn rank(&self) -> Priority {
        match self.priority {
            Priority::Background if !self.credit.is_zero() || self.rounds.has_rounds_at_hand() => {
                self.run.urgent
            }
            priority => priority,
        }
    }

    pub fn describe(&self, job: Job, cost_per_row: f64) -> Arc<Stage> {
        let engine = &self.run.engine;
        let is_a_turn = self.rank() != self.priority;
        Arc::new(Stage {
            query_id: self.run.publisher.bookmark().query_id.clone(),
            run: self.id,
            worker_plan: Arc::new(self.plan.worker_plan.clone()),
            priority: self.rank(),
            share: if is_a_turn { Share::NOBODY } else { self.run.urgent.share() },
            age: self.run.urgent.age(),
            task_cost: if matches!(job, Job::Rounds { .. }) {
                self.rounds
                    .costs
                    .of_a_task(!self.rounds.sampling.is_census && self.priority != Priority::Background)
            } else {
                TASK_COST
            },
            job,
            cost_per_row,
            is_disk_bound: self.run.engine.queries.scans.is_disk_bound(),
            wait_for_room: self.wait_for_room(),
            side_files: Terms::of(
                &self.plan.worker_plan,
                engine.queries.layout.budget,
                &engine.catalog.known(),
            ),
        })
    }

    /// With it comes the means to show it for another focus.
    async fn answer_for_now(&mut self, asked: Asked) -> Result<(Answer, Vec<Contender>, Option<Refocus>)> {
        let (plan, sampling, extent) = (self.plan.clone(), self.rounds.sampling, self.rounds.done.clone());
        let (answer, contenders) = self.answer(extent.clone(), asked.clone()).await?;
        let can_be_focused = self.run.outer.is_none() && !plan.worker_plan.groups.is_empty();
        let Some(totals) =
            can_be_focused.then(|| self.accumulator.copy_within(Refocus::MOST_BYTES)).transpose()?.flatten()
        else {
            return Ok((answer, contenders, None));
        };
        let rectangle = self.ripple.as_ref().map(Ripple::rectangle);
        let estimation: Estimation = Arc::new(move |totals, asked, stop| match rectangle {
            Some(it) => Ok(totals.answer_rectangle(&plan, (sampling, &extent, it), asked, stop)?.0),
            None => Ok(totals.answer(&plan, (sampling, &extent), asked, stop)?.0),
        });
        Ok((answer, contenders, Some(Refocus::new(self.run, self.plan, totals, asked, estimation))))
    }

    async fn answer(&mut self, extent: Extent, asked: Asked) -> Result<(Answer, Vec<Contender>)> {
        let (plan, sampling, rank) = (self.plan.clone(), self.rounds.sampling, self.rank());
        let Some(ripple) = &mut self.ripple else {
            let answer =
                move |totals: &Totals, stop: Stop| totals.answer(&plan, (sampling, &extent), &asked, stop);
            return self.accumulator.read(rank, answer).await;
        };
        let rectangle = ripple.rectangle();
        let answer = move |totals: &Totals, stop: Stop| {
            totals.answer_rectangle(&plan, (sampling, &extent, rectangle), &asked, stop)
        };
        let (answer, contenders, blame) = self.accumulator.read(rank, answer).await?;
        ripple.learn(blame, answer.error.is_some());
        Ok((answer, contenders))
    }

    async fn finish(&mut self) -> Result<Ending> {
        let Some(second_pass) = &self.plan.second_pass else {
            let driver = self.plan.worker_plan.rows.driver();
            let (read, rows) = (self.read[driver], self.rows[driver]);
            if read != rows {
                return Err(disagreement(format!("the rounds read {read} rows of {rows}")));
            }
            let (all, asked) = (Extent::even(self.rounds.sampling.pairs()), self.run.asked());
            return Ok(Ending::Exact(self.answer(all, asked).await?.0.rows));
        };
        self.run
            .publisher
            .notice(format!("The exact answer takes a second pass, because {}.", second_pass.reason));
        self.run.publisher.publish();
        self.run.exactly(second_pass, false).await.map(Ending::Exact)
    }

    /// Under a merge tree, most workers are known only from the catalog.
    pub fn capacity(&self) -> Capacity {
        let dispatcher = &self.run.engine.queries.dispatcher;
        let threads = dispatcher.scheduler.usual_threads() * self.run.snapshot.workers.len().max(1);
        Capacity { threads, reply_bytes: dispatcher.memory.limit() / 4 }
    }

    fn fractions(&self) -> Vec<f64> {
        let fraction = |(&read, &rows): (&u64, &u64)| if rows == 0 { 1.0 } else { read as f64 / rows as f64 };
        let mut fractions: Vec<f64> = self.read.iter().zip(&self.rows).map(fraction).collect();
        // A partner is as far as the projection or the widened input that has its columns, unless the plan before this one had read more of it.
        let shown = &self.run.publisher.bookmark().fractions;
        for &(partner, projection) in &self.plan.absorbed {
            fractions[partner] = fractions[projection].max(shown.get(partner).copied().unwrap_or(0.0));
        }
        fractions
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
        if matches!(job, Job::Gather { lookup, .. } if !self.plan.worker_plan.lookups[*lookup].is_of_outliers)
        {
            for input in job.inputs(&self.plan.worker_plan) {
                let partitions =
                    partitions.iter().map(|&at| PartitionId::new(at, self.plan.worker_plan.partitions));
                let rows = partitions.map(|partition| self.plan.segments[input].rows_of(partition));
                self.set_read(input, self.read[input] + rows.sum::<u64>());
            }
            self.run.publisher.progress(&self.fractions());
        }
    }
}
