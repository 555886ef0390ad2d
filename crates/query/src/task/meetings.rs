//! Gets each range of a shuffled join met, by the owner that met it last if that can be.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::{Address, Event, Scatter, TASK_COST, Work};
use ballpark_shuffle::protocol::{Duty, ShuffleTask};
use ballpark_shuffle::ripple::Owners;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::task::fanout::send;
use crate::task::{Dispatcher, Done, Job, Layout, Output, Stage, StageAccumulator, Supplies, Task};

/// A new owner must fetch all that the old one has, so an owner is given longer than a scan would be.
const PATIENCE: f64 = 3.0;
const HEAD_START: Duration = Duration::from_millis(150);

pub enum Met {
    /// The range's border is now in the accumulator.
    Accumulated(u32),
    /// Its owner could not get some blocks, which the accumulator's findings name.
    Missing(u32),
    /// Some range has no worker to turn to. Repeated while that lasts.
    Stranded,
}

/// Dropping it cancels its tasks.
pub struct Meetings {
    scatter: Scatter<Appointments>,
}

impl Meetings {
    /// `stages` holds a [`Duty::Meet`] for each range that is due.
    pub fn new(
        dispatcher: &Dispatcher,
        supplies: &Arc<Supplies>,
        stages: Vec<Arc<Stage>>,
        layout: Layout,
        owners: &Owners,
        cost: Duration,
    ) -> Self {
        let turns = stages.len().div_ceil(owners.workers.len().max(1) * dispatcher.scheduler.usual_threads());
        let appointments = Appointments {
            dispatcher: dispatcher.clone(),
            supplies: supplies.clone(),
            stages,
            layout,
            workers: owners.workers.clone(),
            owners: owners.of_range.clone(),
            open_to_others: Instant::now() + HEAD_START + cost.mul_f64(PATIENCE * turns as f64),
            cost,
        };
        Self { scatter: Scatter::new(&dispatcher.scheduler, appointments) }
    }

    /// When a task last did.
    pub fn failed(&self) -> Option<Instant> {
        self.scatter.failed
    }

    pub async fn next(&mut self, accumulator: &StageAccumulator, owners: &mut Owners) -> Result<Option<Met>> {
        let (stage, (worker, done)) = match self.scatter.next().await? {
            Some(Event::Reply { items, reply }) => (&self.scatter.work.stages[items[0]], reply),
            Some(Event::Stranded(_)) => return Ok(Some(Met::Stranded)),
            None => return Ok(None),
        };
        let range = range_of(stage);
        owners.note_met(range, worker, done.effort.bytes_moved, done.effort.traffic.joined_rows);
        let met = match &done.output {
            Output::Shuffled(partials, _) if partials.is_empty() => Met::Missing(range),
            _ => Met::Accumulated(range),
        };
        accumulator.add(done, stage.priority).await?;
        Ok(Some(met))
    }
}

struct Appointments {
    dispatcher: Dispatcher,
    supplies: Arc<Supplies>,
    stages: Vec<Arc<Stage>>,
    layout: Layout,
    workers: Vec<Address>,
    owners: Vec<usize>,
    open_to_others: Instant,
    cost: Duration,
}

impl Work for Appointments {
    /// With the worker that gave it.
    type Reply = (usize, Done);

    fn priority(&self) -> Priority {
        self.stages.first().map_or(Priority::Background, |stage| stage.priority)
    }

    fn age(&self) -> Duration {
        self.stages.first().map_or(Duration::ZERO, |stage| stage.age)
    }

    fn set_priority(&mut self, priority: Priority) {
        self.stages.iter_mut().for_each(|stage| Arc::make_mut(stage).priority = priority);
    }

    /// Never so little that two would share a task.
    fn costs(&self) -> Vec<Duration> {
        vec![self.cost.max(TASK_COST); self.stages.len()]
    }

    fn patience(&self) -> f64 {
        PATIENCE
    }

    fn wait_for_room(&self) -> Duration {
        self.stages.first().map_or(Duration::ZERO, |stage| stage.wait_for_room)
    }

    fn note_shortage(&mut self) {
        self.open_to_others = self.open_to_others.min(Instant::now());
    }

    /// The owner alone at first, or its next neighbour that answers. Later, two more.
    fn holders(&self, item: usize) -> Vec<Address> {
        let (before, from) = self.workers.split_at(self.owners[range_of(&self.stages[item]) as usize]);
        let reachable = from.iter().chain(before).filter(|worker| !self.dispatcher.peers.is_silent(worker));
        reachable.take(if Instant::now() < self.open_to_others { 1 } else { 3 }).cloned().collect()
    }

    fn attempt(&self, worker: &Address, items: &[usize]) -> BoxFuture<'static, Result<Self::Reply>> {
        let task =
            Task { stage: self.stages[items[0]].clone(), layout: self.layout.clone(), delegate: false };
        let at = self.workers.iter().position(|other| other == worker).expect("holders come from workers");
        let done = send(self.dispatcher.clone(), self.supplies.clone(), worker.clone(), task);
        done.map(move |done| Ok((at, done?))).boxed()
    }
}

fn range_of(stage: &Stage) -> u32 {
    match &stage.job {
        Job::Shuffle(ShuffleTask { duty: Duty::Meet(meeting), .. }) => meeting.range,
        _ => unreachable!("only meetings have owners"),
    }
}
