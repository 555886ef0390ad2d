//! Gets each range of a shuffled join met, by the owner that met it last if that can be.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::{Address, Event, Scatter, TASK_COST, Work};
use futures::FutureExt;
use futures::future::BoxFuture;

use super::{Duty, Errand};
use crate::task::fanout::send;
use crate::task::{Dispatcher, Done, Harvest, Job, Layout, Output, Stage, Supplies, Task};

/// A new owner must fetch all that the old one has, so an owner is given longer than a scan would be.
const PATIENCE: f64 = 3.0;
const HEAD_START: Duration = Duration::from_millis(150);

/// Who owns each range, and what each has been sent so far.
pub struct Owners {
    workers: Vec<Address>,
    /// For each range, an index into `workers`.
    of_range: Vec<usize>,
    received: Vec<u64>,
    /// By range, whoever owned it.
    joined: Vec<u64>,
    /// How often a range has gone to another worker.
    pub moves: usize,
}

impl Owners {
    /// `first` spreads the queries that have fewer ranges than there are workers.
    pub fn new(workers: Vec<Address>, ranges: usize, first: usize) -> Self {
        let of_range = (0..ranges).map(|range| (first + range) % workers.len().max(1)).collect();
        Self { received: vec![0; workers.len()], joined: vec![0; ranges], workers, of_range, moves: 0 }
    }

    /// The most bytes that one owner has fetched, and the mean.
    pub fn received(&self) -> (u64, u64) {
        let owners = self.workers.len().min(self.of_range.len()).max(1);
        (self.received.iter().copied().max().unwrap_or(0), self.received.iter().sum::<u64>() / owners as u64)
    }

    /// The most rows that one range has joined, and the mean.
    pub fn joined(&self) -> (u64, u64) {
        (
            self.joined.iter().copied().max().unwrap_or(0),
            self.joined.iter().sum::<u64>() / self.joined.len() as u64,
        )
    }

    pub fn pass_on(&mut self, range: u32) {
        let owner = &mut self.of_range[range as usize];
        *owner = (*owner + 1) % self.workers.len();
        self.moves += 1;
    }
}

pub enum Met {
    /// The range's border is now in the harvest.
    Harvested(u32),
    /// Its owner could not get some parcels, which the harvest's findings name.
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
        let turns = stages.len().div_ceil(owners.workers.len().max(1) * dispatcher.crew.usual_threads());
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
        Self { scatter: Scatter::new(&dispatcher.crew, appointments) }
    }

    /// When a task last did.
    pub fn failed(&self) -> Option<Instant> {
        self.scatter.failed
    }

    pub async fn next(&mut self, harvest: &Harvest, owners: &mut Owners) -> Result<Option<Met>> {
        let (stage, (worker, done)) = match self.scatter.next().await? {
            Some(Event::Reply { items, reply }) => (&self.scatter.work.stages[items[0]], reply),
            Some(Event::Stranded(_)) => return Ok(Some(Met::Stranded)),
            None => return Ok(None),
        };
        let range = range_of(stage);
        owners.moves +=
            usize::from(std::mem::replace(&mut owners.of_range[range as usize], worker) != worker);
        owners.received[worker] += done.effort.bytes_moved;
        owners.joined[range as usize] += done.effort.traffic.joined_rows;
        let met = match &done.output {
            Output::Shuffled(None, _) => Met::Missing(range),
            _ => Met::Harvested(range),
        };
        harvest.add(done, stage.priority).await?;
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
        Job::Shuffle(Errand { duty: Duty::Meet(meeting), .. }) => meeting.range,
        _ => unreachable!("only meetings have owners"),
    }
}
