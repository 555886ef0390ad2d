//! Gets one stage done over some partitions: directly in a small cluster, through a merge tree in a large one.
//!
//! The tree is the same code twice. Neighbouring partitions form a *branch*, which is sent as one task to
//! any of their holders, and that node fans it out again and merges the replies. A merging node keeps
//! nothing, so its loss is a failed task like any other. Partitions that it cannot reach come back named,
//! and are then asked for directly, for as long as it takes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_scheduler::pool::{Pool, Priority};
use ballpark_scheduler::scatter::{Address, Crew, Event, Scatter, TASK_COST, Work};
use ballpark_transport::Peers;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Done, Harvest, Layout, Memory, Reply, Stage, Supply, Task, size};

/// With more workers than this to talk to, and more partitions, a node delegates.
const MAX_CHILDREN: usize = 32;
const LEAST_BRANCH: usize = 16;

/// A branch is given time for its own hedges to work, since hedging it repeats all of its tasks.
const PATIENCE: f64 = 2.0;
const BRANCH_PATIENCE: f64 = 4.0;

/// What a node needs to send tasks and merge their replies. Coordinators and workers each have one.
#[derive(Clone)]
pub struct Dispatcher {
    pub peers: Peers,
    pub crew: Arc<Crew>,
    pub pool: Arc<Pool>,
    pub memory: Arc<Memory>,
}

impl Dispatcher {
    pub fn new(peers: &Peers, crew: Crew, threads: usize, memory: Memory) -> Self {
        let pool = Arc::new(Pool::new(threads));
        Self { peers: peers.clone(), crew: Arc::new(crew), pool, memory: Arc::new(memory) }
    }

    /// Whether a worker is silent, or has lately been far slower than the others.
    pub fn is_ailing(&self, worker: &Address) -> bool {
        self.crew.is_shunned(worker) || self.peers.is_silent(worker)
    }
}

/// The rows of one query's gathered lookups, and who has been sent them.
#[derive(Default)]
pub struct Supplies {
    pieces: Mutex<BTreeMap<usize, Arc<Vec<Bytes>>>>,
    deliveries: Mutex<HashMap<(Address, usize), Arc<Delivery>>>,
}

/// When a worker was last sent one lookup. Locked while that is under way.
type Delivery = tokio::sync::Mutex<Option<Instant>>;

impl Supplies {
    pub fn add(&self, lookup: usize, pieces: Arc<Vec<Bytes>>) {
        self.pieces.lock().insert(lookup, pieces);
    }

    pub(super) fn get(&self, lookup: usize) -> Option<Arc<Vec<Bytes>>> {
        self.pieces.lock().get(&lookup).cloned()
    }

    pub(super) fn bytes(&self) -> usize {
        self.pieces.lock().values().flat_map(|pieces| pieces.iter()).map(Bytes::len).sum()
    }
}

pub enum Progress {
    /// These partitions are now in the harvest.
    Harvested(Vec<u32>),
    /// The partitions that no worker can be asked for. Repeated while there are any.
    Unreachable(Vec<u32>),
}

/// Dropping it cancels its tasks.
pub struct Fanout {
    scatter: Scatter<Assignment>,
    /// What the merging nodes could not reach.
    missing: Vec<u32>,
}

impl Fanout {
    pub fn new(dispatcher: &Dispatcher, supplies: &Arc<Supplies>, stage: Arc<Stage>, layout: Layout) -> Self {
        let partitions = layout.partitions();
        let delegate = partitions.len() > MAX_CHILDREN && layout.workers().count() > MAX_CHILDREN;
        let width = if delegate { partitions.len().div_ceil(MAX_CHILDREN).max(LEAST_BRANCH) } else { 1 };
        let items = partitions.chunks(width).map(<[u32]>::to_vec).collect();
        let (dispatcher, supplies) = (dispatcher.clone(), supplies.clone());
        let crew = dispatcher.crew.clone();
        let assignment = Assignment { dispatcher, supplies, stage, layout, items, delegate };
        Self { scatter: Scatter::new(&crew, assignment), missing: Vec::new() }
    }

    /// Its stage's, until that has starved and taken a turn.
    pub fn priority(&self) -> Priority {
        self.scatter.work.priority()
    }

    /// When a task last did.
    pub fn failed(&self) -> Option<std::time::Instant> {
        self.scatter.failed
    }

    /// The same segments, with other holders.
    pub fn relocate(&mut self, layout: Layout) {
        self.scatter.work.layout = layout;
    }

    /// `None` once every partition is in `harvest`, once each.
    pub async fn next(&mut self, harvest: &Harvest) -> Result<Option<Progress>> {
        loop {
            match self.scatter.next().await? {
                Some(Event::Reply { items, reply }) => {
                    let mut partitions = self.scatter.work.partitions(&items);
                    partitions.retain(|partition| !reply.missing.contains(partition));
                    self.missing.extend(&reply.missing);
                    harvest.add(reply, self.scatter.work.stage.priority).await?;
                    return Ok(Some(Progress::Harvested(partitions)));
                }
                Some(Event::Stranded(items)) => {
                    return Ok(Some(Progress::Unreachable(self.scatter.work.partitions(&items))));
                }
                None if self.missing.is_empty() => return Ok(None),
                None => {
                    let items = self.missing.drain(..).map(|partition| vec![partition]).collect();
                    let direct = Assignment { items, delegate: false, ..self.scatter.work.clone() };
                    self.scatter = Scatter::new(&direct.dispatcher.crew.clone(), direct);
                }
            }
        }
    }
}

#[derive(Clone)]
struct Assignment {
    dispatcher: Dispatcher,
    supplies: Arc<Supplies>,
    stage: Arc<Stage>,
    layout: Layout,
    /// Branches if `delegate`, or else single partitions.
    items: Vec<Vec<u32>>,
    delegate: bool,
}

impl Assignment {
    fn partitions(&self, items: &[usize]) -> Vec<u32> {
        items.iter().flat_map(|&item| &self.items[item]).copied().sorted().collect()
    }
}

impl Work for Assignment {
    type Reply = Done;

    fn priority(&self) -> Priority {
        self.stage.priority
    }

    fn age(&self) -> Duration {
        self.stage.age
    }

    fn set_priority(&mut self, priority: Priority) {
        Arc::make_mut(&mut self.stage).priority = priority;
    }

    /// A branch takes as long as its longest task, and is never packed with another.
    fn costs(&self) -> Vec<Duration> {
        let cost = |partitions: &Vec<u32>| {
            let rows = partitions.iter().map(|&partition| self.layout.rows(partition)).max().unwrap_or(0);
            let cost = Duration::from_secs_f64(rows as f64 * self.stage.cost_per_row);
            if self.delegate { cost.max(TASK_COST) } else { cost }
        };
        self.items.iter().map(cost).collect()
    }

    fn task_cost(&self) -> Duration {
        if self.delegate { TASK_COST } else { self.stage.task_cost }
    }

    fn patience(&self) -> f64 {
        if self.delegate { BRANCH_PATIENCE } else { PATIENCE }
    }

    fn is_disk_bound(&self) -> bool {
        self.stage.is_disk_bound
    }

    /// A branch goes to the holders of its first partition that has any, so that the same few nodes
    /// merge it every time, and keep their connections and their knowledge of who is slow.
    fn holders(&self, item: usize) -> Vec<Address> {
        let reachable = |address: &str| !self.dispatcher.peers.is_silent(address);
        let holders = self.items[item].iter().map(|&partition| self.layout.holders(partition, reachable));
        holders.into_iter().find(|holders| !holders.is_empty()).unwrap_or_default()
    }

    fn attempt(&self, worker: &Address, items: &[usize]) -> BoxFuture<'static, Result<Done>> {
        let layout = self.layout.narrowed(self.partitions(items));
        let task = Task { stage: self.stage.clone(), layout, delegate: self.delegate };
        send(self.dispatcher.clone(), self.supplies.clone(), worker.clone(), task).boxed()
    }
}

pub(super) async fn send(
    dispatcher: Dispatcher,
    supplies: Arc<Supplies>,
    worker: Address,
    task: Task,
) -> Result<Done> {
    let Task { stage, layout, delegate } = task;
    let (mut task, mut bytes_moved) = (Task { stage, layout: layout.abridged(), delegate }, 0);
    for _ in 0..task.stage.recipe.lookups.len() + 2 {
        let asked = Instant::now();
        let make_room = |bytes| dispatcher.memory.receive(task.stage.run, bytes);
        let (reply, arrival) = dispatcher.peers.run_with_room(&worker, &task, make_room).await?;
        bytes_moved += size(&task) + size(&reply);
        match reply {
            Reply::Done(mut done) => {
                dispatcher.crew.set_threads(&worker, done.threads);
                done.ailing.iter().for_each(|worker| dispatcher.crew.hear_ill_of(worker));
                done.effort.bytes_moved += bytes_moved;
                return Ok(Done { _arrival: Some(arrival), ..done });
            }
            Reply::LacksLayout => task.layout = layout.clone(),
            Reply::LacksRows { lookup } => {
                // Tasks that reach a worker together all hear this. Only the first acts on it.
                let delivery =
                    supplies.deliveries.lock().entry((worker.clone(), lookup)).or_default().clone();
                let mut delivered = delivery.lock().await;
                if delivered.is_none_or(|delivered| delivered < asked) {
                    let pieces =
                        supplies.get(lookup).ok_or_else(|| Error::bug("a lookup was not gathered"))?;
                    let supply = Supply { run: task.stage.run, lookup, pieces };
                    dispatcher.peers.call(&worker, &supply).await?;
                    bytes_moved += size(&supply);
                    *delivered = Some(Instant::now());
                }
            }
        }
    }
    Err(Error::transient(
        "overloaded",
        format!("the worker at {worker} has no room for this query's lookups"),
    ))
}
