//! Seeing a stage through, and telling the client what holds it up.
//!
//! A partition is unreachable if no worker can be asked for it, or if one of its segments has no holder
//! that answers. The second needs a look of its own: the task may be with a healthy worker that holds the
//! partition's other segments, and that neither replies nor fails while it tries to fetch the missing one.
//!
//! Tasks may also fail again and again while every segment is in this coordinator's reach, since workers need each other
//! for their lookups. The exact-only path can do without that, so after a while the query is left to it.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Selected, Selection};
use ballpark_error::{Code, Error, Result};
use ballpark_scheduler::pool::Priority;
use itertools::Itertools;
use tokio::time::{MissedTickBehavior, interval_at};

use super::online::Online;
use super::run::Run;
use super::seeking::Reads;
use super::throttle::Permit;
use super::warming::WarmUp;
use crate::task::{Fanout, Job, Layout, Progress, Stage, StageAccumulator};

const LOOK_EVERY: Duration = Duration::from_millis(300);
/// While its holders answer, a layout is kept for this long after the catalog has moved on.
const LAYOUT_LASTS: Duration = Duration::from_secs(5);
/// Longer than it takes to find that a worker is silent, or where a segment has gone.
const MOST_DEADLOCK: Duration = Duration::from_secs(12);

/// Since when a stage has got nowhere, though all that it reads is in reach.
#[derive(Default)]
pub(super) struct Deadlock(Option<Instant>);

impl Deadlock {
    /// `failed` is when a task last did. One that is merely slow is waited for.
    pub fn note(&mut self, is_so: bool, failed: Option<Instant>) -> Result<()> {
        self.0 = is_so.then(|| self.0.unwrap_or_else(Instant::now));
        match self.0.zip(failed) {
            Some((since, failed)) if failed > since + MOST_DEADLOCK => Err(Error::transient(
                Code::Estranged,
                "the workers cannot get what they need from each other",
            )),
            _ => Ok(()),
        }
    }
}

/// One plan's layouts, by the inputs that they are of and the lookups that they need. Making one takes a pass over those inputs' segments.
#[derive(Default)]
pub(super) struct Layouts(HashMap<[Vec<usize>; 2], Made>);

struct Made {
    layout: Layout,
    /// Of the catalog, and of what is known of segments that have left it.
    version: (u64, u64),
    at: Instant,
}

impl Online<'_> {
    /// Gets a stage done on the partitions that `choose` leaves in its layout.
    pub async fn fan_out(
        &mut self,
        mut stage: Arc<Stage>,
        accumulator: &StageAccumulator,
        choose: impl Fn(Layout) -> Layout,
    ) -> Result<()> {
        let engine = self.run.engine.clone();
        // A stage that waits out an outage gives its place up, so as not to hold up queries of other tables. In an overload
        // every stage seems to now and then, and if each made way for another, all would soon be out at once.
        let is_an_outage = |unreachable: &[u32]| !unreachable.is_empty() && !engine.peers.is_overloaded();
        let (reads, before) = (Reads::of(&stage, &self.run.snapshot, &self.rows), accumulator.effort());
        let mut place = Some(self.queue(&mut stage, &reads).await);
        let mut layout = choose(self.layout(&stage, LAYOUT_LASTS).await?);
        self.sources.add(&layout, &engine.peers);
        let dispatcher = &engine.queries.dispatcher;
        let _out = engine.queries.stand_ins.note_stage();
        engine.queries.stand_ins.relieve(&mut layout, &stage, dispatcher, &engine.catalog.known());
        let mut fanout = Fanout::new(dispatcher, &self.supplies, stage.clone(), layout.clone());
        let (mut due, mut stranded) = (BTreeSet::from_iter(layout.partitions()), Vec::new());
        let (mut deadlock, all) = (Deadlock::default(), due.len());
        let mut looks = interval_at((Instant::now() + LOOK_EVERY).into(), LOOK_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let progress = {
                let mut next = pin!(fanout.next(accumulator));
                loop {
                    tokio::select! {
                        progress = &mut next => break progress?,
                        _ = looks.tick() => {
                            self.report(&layout, &due, &stranded);
                            place.take_if(|_| is_an_outage(&self.run.publisher.latest().unreachable));
                        }
                    }
                }
            };
            match progress {
                None => {
                    let effort = accumulator.effort() - before;
                    engine.queries.seeking.learn(&reads, effort);
                    if let Some(warm_up) = WarmUp::after(&stage, effort, &layout, &self.supplies) {
                        self.run.warm_up = Some(warm_up);
                    }
                    self.run.wishing.extend(accumulator.take_wishing());
                    if fanout.priority() != stage.priority {
                        self.note_turn();
                    }
                    return Ok(());
                }
                Some(Progress::Accumulated(partitions)) => {
                    partitions.iter().for_each(|partition| _ = due.remove(partition));
                    place.iter().for_each(|place| place.shrink(due.len(), all));
                    self.note_gathered(&stage.job, &partitions);
                    deadlock = Deadlock::default();
                }
                // It has lost its work to an overload, and would only lose more. So it queues again, with what it has.
                Some(Progress::Unreachable(partitions))
                    if !partitions.is_empty()
                        && engine.peers.is_overloaded()
                        && place.as_ref().is_none_or(Permit::is_surplus) =>
                {
                    fanout.withdraw();
                    drop(place.take());
                    self.run.publisher.unreachable(Vec::new());
                    place = Some(self.queue(&mut stage, &reads).await);
                    (stranded, deadlock) = Default::default();
                }
                Some(Progress::Unreachable(partitions)) => {
                    place.take_if(|_| is_an_outage(&partitions));
                    stranded = partitions;
                    layout = choose(self.layout(&stage, LOOK_EVERY).await?);
                    fanout.relocate(layout.clone());
                    let is_in_reach = self.report(&layout, &due, &stranded);
                    deadlock.note(is_in_reach && is_an_outage(&stranded), fanout.failed())?;
                    self.require_files().await?;
                }
            }
        }
    }

    pub async fn require_files(&self) -> Result<()> {
        let selected = self.plan.segments.iter().flat_map(Selection::lists);
        let segments = selected.flat_map(Selected::stretches).collect_vec();
        self.run.engine.require_files(self.run.snapshot.version, &segments).await
    }

    async fn queue(&mut self, stage: &mut Arc<Stage>, reads: &Reads) -> Permit {
        let Run { engine, publisher, urgent, .. } = &mut *self.run;
        let admit = |priority| {
            let (queries, partitions) = (&engine.queries, self.rounds.sampling.partitions as usize);
            queries.seeking.admit(&queries.throttle, reads, (priority, *urgent), partitions)
        };
        let place = tokio::select! {
            place = admit(stage.priority) => place,
            () = publisher.ticket.until_it_steps_aside() => {
                self.priority = Priority::Background;
                Arc::make_mut(stage).priority = self.priority;
                admit(self.priority).await
            }
        };
        publisher.ticket.note_stage();
        place
    }

    /// Where a stage's segments are, as of no longer ago than `staleness`.
    async fn layout(&mut self, stage: &Arc<Stage>, staleness: Duration) -> Result<Layout> {
        let (known, worker_plan) = (self.run.engine.catalog.known(), &self.plan.worker_plan);
        let inputs = [stage.job.inputs(worker_plan), stage.job.lookups(worker_plan).collect()];
        let whereabouts = self.run.engine.whereabouts.clone();
        let version = (known.version, whereabouts.searches());
        let is_fresh = |made: &&Made| made.version == version || made.at.elapsed() < staleness;
        if let Some(made) = self.layouts.0.get(&inputs).filter(is_fresh) {
            return Ok(made.layout.clone());
        }
        let (plan, of) = (self.plan.clone(), stage.clone());
        let pool = &self.run.engine.queries.dispatcher.pool;
        let layout =
            pool.run(self.run.urgent, move || Ok(Layout::new(&plan, &of.job, &known, &whereabouts))).await?;
        self.layouts.0.insert(inputs, Made { layout: layout.clone(), version, at: Instant::now() });
        Ok(layout)
    }

    /// Tells the client which of a job's partitions have no copy that answers. Returns whether all have one.
    pub fn report_unreachable(&mut self, job: &Job) -> bool {
        let engine = &self.run.engine;
        let layout = Layout::new(self.plan, job, &engine.catalog.known(), &engine.whereabouts);
        self.report(&layout, &layout.partitions().into_iter().collect(), &[])
    }

    fn report(&mut self, layout: &Layout, due: &BTreeSet<u32>, stranded: &[u32]) -> bool {
        let cut_off = layout.cut_off(|address| !self.run.engine.peers.is_silent(address));
        let is_out = |partition: &u32| stranded.contains(partition) || cut_off.contains(partition);
        self.run.publisher.unreachable(due.iter().copied().filter(is_out).collect());
        !cut_off.iter().any(|partition| due.contains(partition))
    }
}
