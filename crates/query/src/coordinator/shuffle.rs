//! Gives a [shuffled join](ballpark_shuffle) its query's stages and totals, and sees each round's meetings through,
//! whichever senders and owners are lost meanwhile.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Verdicts, greatest_excess};
use ballpark_execute::{Counts, Extent};
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Address;
use ballpark_shuffle::protocol::{Findings, Meeting, ShuffleTask};
use ballpark_shuffle::ripple::{Options, Owners, Query, Ripple};
use itertools::Itertools;
use uuid::Uuid;

use super::online::Online;
use super::update::Technique;
use super::waiting::Deadlock;
use crate::task::meetings::{Meetings, Met};
use crate::task::{Effort, Job, Layout, StageAccumulator};

/// The joins that have fewer ranges than this are spread over so many workers.
const USUAL_OWNERS: usize = 64;
/// A host is taken to be slow or silent if this share of its workers is known to be.
const AILING_SHARE: f64 = 0.25;
/// Seconds to list the keys of the outliers, for each row of their table.
const OUTLIERS_COST: f64 = 4e-9;
/// Meetings that still fail after so long are arranged again, if there is news of segments.
const PATIENCE: Duration = Duration::from_secs(1);
/// If owners miss blocks so many times in a row, though those are made again each time, they cannot reach their senders.
const MOST_MISSES: u32 = 3;
/// A join waits for room for so many seconds for each row of its inputs, within a limit.
const WAIT_PER_ROW: f64 = 100e-9;
const LONGEST_WAIT: Duration = Duration::from_secs(300);

impl Online<'_> {
    /// `None` for a query that shuffles nothing.
    pub async fn begin_shuffle(&mut self) -> Result<Option<Ripple>> {
        let (plan, rows, request) = (self.plan, self.rows.clone(), &self.run.request);
        let options = Options {
            max_step: request.max_step,
            key_filters: request.uses(Technique::KeyFilters),
            packing: request.uses(Technique::ParcelPacking),
            hot_key_splitting: request.uses(Technique::HotKeySplitting),
        };
        let ended = self.run.engine.queries.ended_shuffles.clone();
        Ripple::begin(self, (&plan.worker_plan, &rows), options, ended).await
    }

    /// The exact-only path lists every pair that a shuffled join sums by key, so a large join had better wait than turn to it.
    /// It does not wait for ever, since it may be too large by itself, or hold what another that waits needs.
    pub fn wait_for_room(&self) -> Duration {
        let rows = self.plan.worker_plan.shuffled().map_or(0, |_| self.rows.iter().sum::<u64>());
        Duration::from_secs_f64(WAIT_PER_ROW * rows as f64).min(LONGEST_WAIT)
    }

    /// For each input. The owners keep a shuffled right side when the driver begins again, so its rows stay counted.
    pub async fn counts_of_the_shuffled_side(&self) -> Result<Vec<Counts>> {
        let Some((_, right)) = self.plan.worker_plan.shuffled() else { return Ok(Vec::new()) };
        let all = self.accumulator.read(self.rank(), |totals, _| Ok(totals.counts().to_vec())).await?;
        let mut kept = vec![Counts::default(); all.len()];
        right.rows.aligned_inputs().into_iter().for_each(|input| kept[input] = all[input]);
        Ok(kept)
    }

    /// With the effort comes the part of its CPU that grows with the left rows. Pacing by the rest would shrink rounds
    /// for no gain.
    pub async fn shuffle_rounds(
        &mut self,
        ripple: &mut Ripple,
        ends: &[Extent],
    ) -> Result<(Effort, Duration)> {
        let (run, before) = (self.id, self.accumulator.effort());
        let mut meeting = ripple.send_rounds(self, ends).await?;
        self.rounds.shorten_stage(meeting.rounds.len());
        let before = if self.id == run { before } else { Effort::default() };
        let ranges = (0..ripple.routing().ranges()).collect();
        let verdicts = self.meet(ripple, ranges, &meeting).await?;
        if ripple.needs_settling() {
            meeting.verdicts = Some(verdicts);
            self.meet(ripple, [0].into(), &meeting).await?;
        }

        let effort = self.accumulator.effort();
        ripple.end_round(effort.traffic);
        self.analysis.shuffled(ripple.routing(), effort.traffic, &ripple.owners);
        let right_cpu = effort.traffic.right_cpu - before.traffic.right_cpu;
        Ok((effort - before, (effort - before).cpu.saturating_sub(right_cpu)))
    }

    /// Has these ranges met, each as `like` says, and returns all their verdicts for each round.
    async fn meet(
        &mut self,
        ripple: &mut Ripple,
        mut due: BTreeSet<u32>,
        like: &Meeting,
    ) -> Result<Vec<Verdicts>> {
        let (engine, cost) = (self.run.engine.clone(), ripple.meeting_cost());
        let mut findings = Findings::default();
        let (mut deadlock, mut misses) = (Deadlock::default(), 0);
        for attempt in 0.. {
            let (searches, began) = (engine.whereabouts.searches(), Instant::now());
            let (known, tasks) = (engine.catalog.known(), ripple.meetings(like, due.iter().copied()));
            let stages = tasks.into_iter().map(|task| self.describe(Job::Shuffle(task), 0.0)).collect_vec();
            let layout = Layout::new(self.plan, &stages[0].job, &known, &engine.whereabouts);
            let dispatcher = &engine.queries.dispatcher;
            let mut meetings =
                Meetings::new(dispatcher, &self.supplies, stages, layout, &ripple.owners, cost);
            while let Some(met) = meetings.next(&self.accumulator, &mut ripple.owners).await? {
                match met {
                    Met::Accumulated(range) => {
                        due.remove(&range);
                        (deadlock, misses) = Default::default();
                    }
                    // It may be the owner that is cut off.
                    Met::Missing(range) if attempt > 0 => ripple.owners.pass_on(range),
                    Met::Missing(_) => {}
                    Met::Stranded => {
                        let is_in_reach = self.report_unreachable(&Job::Shuffle(ripple.last_sending()));
                        deadlock.note(is_in_reach, meetings.failed())?;
                        self.require_files().await?;
                        if engine.catalog.known().workers != known.workers {
                            let ranges = ripple.routing().ranges();
                            ripple.owners = Owners::new(self.owning_workers(ranges), ranges as usize, 0);
                            break;
                        }
                        // Its lookups' segments may have been found elsewhere.
                        if engine.whereabouts.searches() != searches
                            && meetings.failed() > Some(began + PATIENCE)
                        {
                            break;
                        }
                    }
                }
            }
            findings.merge(self.accumulator.take_findings());
            if due.is_empty() {
                break;
            }
            misses += u32::from(!findings.missing.is_empty());
            if misses > MOST_MISSES {
                deadlock.note(true, Some(Instant::now()))?;
            }
            ripple.send_again(self, std::mem::take(&mut findings.missing)).await?;
        }
        Ok(findings.verdicts)
    }
}

impl Query for Online<'_> {
    fn run(&self) -> Uuid {
        self.id
    }

    fn begin_another_run(&mut self) -> Result<()> {
        self.accumulator =
            StageAccumulator::new(&self.run.engine.queries.dispatcher, &self.plan.worker_plan)?;
        self.id = Uuid::new_v4();
        Ok(())
    }

    fn sampling(&self) -> Sampling {
        self.rounds.sampling
    }

    fn done(&self) -> &Extent {
        &self.rounds.done
    }

    fn is_in_background(&self) -> bool {
        self.priority == Priority::Background
    }

    fn row_cost(&self) -> f64 {
        self.rounds.costs.of_a_row()
    }

    fn affordable_pairs(&self, rows: u64, sampling: Sampling) -> u32 {
        self.capacity().affordable(self.row_cost() * rows as f64, sampling)
    }

    fn workers(&self) -> usize {
        self.run.snapshot.workers.len()
    }

    /// Every owner talks to every sender, so in a large cluster they are always the same few, taken at even steps through
    /// the hosts: otherwise connections would grow with its square. Every round waits for every owner, so the slow and
    /// the silent give way to their neighbours, as long as they are few. One that has had no task lately is judged by
    /// the others on its host.
    fn owning_workers(&self, ranges: u32) -> Vec<Address> {
        let known = self.run.engine.catalog.known();
        let is_ailing = |worker: &Address| self.run.engine.queries.dispatcher.is_ailing(worker);
        let by_host = known.workers.values().sorted_by_key(|worker| &worker.host).collect_vec();
        let mut workers = Vec::new();
        for on_host in by_host.chunk_by(|a, b| a.host == b.host) {
            let addresses = on_host.iter().map(|worker| Address::from(worker.address.as_str())).collect_vec();
            let ailing = addresses.iter().filter(|worker| is_ailing(worker)).count();
            let is_host_ailing = ailing > 1 && ailing as f64 >= AILING_SHARE * addresses.len() as f64;
            workers
                .extend(addresses.into_iter().map(|worker| (is_host_ailing || is_ailing(&worker), worker)));
        }
        let (all, owners) = (workers.len(), USUAL_OWNERS.max(ranges as usize).min(workers.len()));
        let are_few = 2 * workers.iter().filter(|(is_ailing, _)| *is_ailing).count() < all;
        let steps = (0..owners).map(|at| &workers[at * all / owners..(at + 1) * all / owners]);
        let chosen = steps.filter_map(|step| step.iter().find(|&&(is_ailing, _)| !(is_ailing && are_few)));
        chosen.map(|(_, worker)| worker.clone()).collect()
    }

    async fn run_everywhere(&mut self, task: ShuffleTask, cost: f64) -> Result<Findings> {
        self.stage(Job::Shuffle(task), cost).await?;
        Ok(self.accumulator.take_findings())
    }

    async fn run_again(
        &mut self,
        task: ShuffleTask,
        cost: f64,
        partitions: Vec<(u32, Address)>,
    ) -> Result<Findings> {
        let apart = StageAccumulator::new(&self.run.engine.queries.dispatcher, &self.plan.worker_plan)?;
        let stage = self.describe(Job::Shuffle(task), cost);
        self.fan_out(stage, &apart, |layout| layout.again(&partitions)).await?;
        Ok(apart.take_findings())
    }

    async fn greatest_excess(&mut self, lookup: usize) -> Result<f32> {
        self.stage(Job::Gather { lookup, partitions: self.rounds.sampling.partitions }, OUTLIERS_COST)
            .await?;
        self.accumulator.take_received_bytes();
        let pieces = self.accumulator.take_pieces();
        self.accumulator.read(self.rank(), move |_, _| greatest_excess(&pieces)).await
    }
}
