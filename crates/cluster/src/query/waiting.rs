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
use ballpark_error::{Error, Result};
use ballpark_scheduler::pool::Priority;
use itertools::Itertools;
use tokio::time::{MissedTickBehavior, interval_at};

use super::online::Online;
use super::run::Run;
use super::throttle::Permit;
use crate::task::{Fanout, Harvest, Job, Layout, Progress, Stage};

const LOOK_EVERY: Duration = Duration::from_millis(300);
/// While its holders answer, a layout is kept for this long after the catalog has moved on.
const LAYOUT_LASTS: Duration = Duration::from_secs(5);
/// Longer than it takes to find that a worker is silent, or where a segment has gone.
const MOST_DEADLOCK: Duration = Duration::from_secs(12);

/// The code of the error with which a query gives up its rounds for that.
pub(super) const ESTRANGED: &str = "estranged";

/// Since when a stage has got nowhere, though all that it reads is in reach.
#[derive(Default)]
pub(super) struct Deadlock(Option<Instant>);

impl Deadlock {
    /// `failed` is when a task last did. One that is merely slow is waited for.
    pub fn note(&mut self, is_so: bool, failed: Option<Instant>) -> Result<()> {
        self.0 = is_so.then(|| self.0.unwrap_or_else(Instant::now));
        match self.0.zip(failed) {
            Some((since, failed)) if failed > since + MOST_DEADLOCK => {
                Err(Error::transient(ESTRANGED, "the workers cannot get what they need from each other"))
            }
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
        harvest: &Harvest,
        choose: impl Fn(Layout) -> Layout,
    ) -> Result<()> {
        let coordinator = self.run.coordinator.clone();
        // A stage that waits out an outage gives its place up, so as not to hold up queries of other tables.
        let mut place = Some(self.queue(&mut stage).await);
        let mut layout = choose(self.layout(&stage, LAYOUT_LASTS).await?);
        self.sources.add(&layout, &coordinator.peers);
        let dispatcher = &coordinator.queries.dispatcher;
        let mut fanout = Fanout::new(dispatcher, &self.supplies, stage.clone(), layout.clone());
        let (mut due, mut stranded) = (BTreeSet::from_iter(layout.partitions()), Vec::new());
        let mut deadlock = Deadlock::default();
        let mut looks = interval_at((Instant::now() + LOOK_EVERY).into(), LOOK_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let progress = {
                let mut next = pin!(fanout.next(harvest));
                loop {
                    tokio::select! {
                        progress = &mut next => break progress?,
                        _ = looks.tick() => {
                            self.report(&layout, &due, &stranded);
                            place.take_if(|_| !self.run.publisher.latest().unreachable.is_empty());
                        }
                    }
                }
            };
            match progress {
                None => {
                    if fanout.priority() != stage.priority {
                        self.note_turn();
                    }
                    return Ok(());
                }
                Some(Progress::Harvested(partitions)) => {
                    due.retain(|partition| !partitions.contains(partition));
                    self.note_gathered(&stage.job, &partitions);
                    deadlock = Deadlock::default();
                }
                Some(Progress::Unreachable(partitions)) => {
                    place.take_if(|_| !partitions.is_empty());
                    stranded = partitions;
                    layout = choose(self.layout(&stage, LOOK_EVERY).await?);
                    fanout.relocate(layout.clone());
                    let is_in_reach = self.report(&layout, &due, &stranded);
                    deadlock.note(is_in_reach && !stranded.is_empty(), fanout.failed())?;
                    self.require_files().await?;
                }
            }
        }
    }

    pub async fn require_files(&self) -> Result<()> {
        let selected = self.plan.segments.iter().flat_map(Selection::lists);
        let segments = selected.flat_map(Selected::stretches).collect_vec();
        self.run.coordinator.require_files(self.run.snapshot.version, &segments).await
    }

    async fn queue(&mut self, stage: &mut Arc<Stage>) -> Permit {
        let Run { coordinator, publisher, urgent, .. } = &mut *self.run;
        let admit = |priority| {
            coordinator.queries.throttle.admit(priority, *urgent, self.rounds.sampling.partitions as usize)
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
        let (known, recipe) = (self.run.coordinator.catalog.known(), &self.plan.recipe);
        let inputs = [stage.job.inputs(recipe), stage.job.lookups(recipe).collect()];
        let whereabouts = self.run.coordinator.whereabouts.clone();
        let version = (known.version, whereabouts.searches());
        let is_fresh = |made: &&Made| made.version == version || made.at.elapsed() < staleness;
        if let Some(made) = self.layouts.0.get(&inputs).filter(is_fresh) {
            return Ok(made.layout.clone());
        }
        let (plan, of) = (self.plan.clone(), stage.clone());
        let pool = &self.run.coordinator.queries.dispatcher.pool;
        let layout =
            pool.run(self.run.urgent, move || Ok(Layout::new(&plan, &of.job, &known, &whereabouts))).await?;
        self.layouts.0.insert(inputs, Made { layout: layout.clone(), version, at: Instant::now() });
        Ok(layout)
    }

    /// Tells the client which of a job's partitions have no copy that answers. Returns whether all have one.
    pub fn report_unreachable(&mut self, job: &Job) -> bool {
        let coordinator = &self.run.coordinator;
        let layout = Layout::new(self.plan, job, &coordinator.catalog.known(), &coordinator.whereabouts);
        self.report(&layout, &layout.partitions().into_iter().collect(), &[])
    }

    fn report(&mut self, layout: &Layout, due: &BTreeSet<u32>, stranded: &[u32]) -> bool {
        let cut_off = layout.cut_off(|address| !self.run.coordinator.peers.is_silent(address));
        let is_out = |partition: &u32| stranded.contains(partition) || cut_off.contains(partition);
        self.run.publisher.unreachable(due.iter().copied().filter(is_out).collect());
        !cut_off.iter().any(|partition| due.contains(partition))
    }
}
