//! Gets one stage done over some partitions: directly in a small cluster, through a merge tree in a large one.
//!
//! The tree is the same code twice. Some workers and the partitions that they read form a [`Branch`], which is sent as
//! one task to one of them, and that node fans it out again and merges the replies. A merging node keeps
//! nothing, so its loss is a failed task like any other. Partitions that it cannot reach come back named,
//! and are then asked for directly, for as long as it takes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_scheduler::cost::Cost;
use ballpark_scheduler::pool::{Pool, Priority};
use ballpark_scheduler::scatter::{Address, Event, Scatter, Scheduler, TASK_COST, Work};
use ballpark_transport::Peers;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::digests::{Digests, Lacks};
use super::tree::{self, Branch};
use super::{Done, Layout, Memory, Reply, Stage, StageAccumulator, Supply, Task, size};

/// With more workers than this to talk to, and more partitions, a node delegates.
const MAX_CHILDREN: usize = 32;
/// So many of a branch's workers take turns to merge it. Each must connect to the rest, and learn who is slow.
const MERGERS: usize = 3;
/// What a partition adds to a task, however few of its rows are read.
const LEAST_COST: Duration = Duration::from_micros(250);
/// And what each of its segments adds to that. It also keeps a task from holding very many open.
const SEGMENT_COST: Duration = Duration::from_micros(10);

/// A branch is given time for its own hedges to work, since hedging it repeats all of its tasks.
const PATIENCE: f64 = 2.0;
const BRANCH_PATIENCE: f64 = 4.0;

/// What a node needs to send tasks and merge their replies. Coordinators and workers each have one.
#[derive(Clone)]
pub struct Dispatcher {
    pub peers: Peers,
    pub scheduler: Arc<Scheduler>,
    pub pool: Arc<Pool>,
    pub memory: Arc<Memory>,
    pub(super) digests: Digests,
}

impl Dispatcher {
    pub fn new(peers: &Peers, scheduler: Scheduler, threads: usize, memory: Memory) -> Self {
        let (scheduler, pool) = (Arc::new(scheduler.within(peers)), Arc::new(Pool::new(threads)));
        Self { peers: peers.clone(), scheduler, pool, memory: Arc::new(memory), digests: Digests::default() }
    }

    /// For work that nobody waits for. It takes no turn ahead of other work, and its lateness is held against no worker.
    pub fn apart(&self) -> Self {
        Self { scheduler: Scheduler::default().within(&self.peers).into(), ..self.clone() }
    }

    /// Whether a worker is silent, or has lately been far later than the others.
    pub fn is_ailing(&self, worker: &Address) -> bool {
        self.scheduler.is_shunned(worker) || self.peers.is_silent(worker)
    }

    /// The workers of a branch to tell its parent of. Of the holders that are not its readers a merging node has seen only
    /// hedges, which find cold caches, so it names one only if that is silent.
    pub(super) fn unfit_in(&self, branch: &Layout) -> Vec<Address> {
        let reader = |partition| branch.holders(partition, |_| true).into_iter().next();
        let readers = branch.partitions().into_iter().filter_map(reader).unique().collect_vec();
        let is_unfit =
            |it: &&Address| self.peers.is_silent(it) || readers.contains(it) && self.peers.is_slow(it);
        branch.workers().filter(is_unfit).cloned().collect()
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
    /// These partitions are now in the accumulator.
    Accumulated(Vec<u32>),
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
        let role = if Self::has_a_tree(&layout) {
            let holders =
                layout.partitions().into_iter().map(|it| (it, layout.holders(it, |_| true))).collect_vec();
            Role::Root(tree::branches(&holders, |worker| dispatcher.peers.is_unfit(worker)))
        } else {
            Role::Direct
        };
        Self::in_role(role, dispatcher, supplies, stage, layout)
    }

    pub fn has_a_tree(layout: &Layout) -> bool {
        layout.partitions().len() > MAX_CHILDREN && layout.workers().nth(MAX_CHILDREN).is_some()
    }

    /// For the node that has been sent a branch.
    pub(super) fn of_branch(
        dispatcher: &Dispatcher,
        supplies: &Arc<Supplies>,
        stage: Arc<Stage>,
        layout: Layout,
    ) -> Self {
        Self::in_role(Role::Merger, dispatcher, supplies, stage, layout)
    }

    fn in_role(
        role: Role,
        dispatcher: &Dispatcher,
        supplies: &Arc<Supplies>,
        stage: Arc<Stage>,
        layout: Layout,
    ) -> Self {
        let items = match &role {
            Role::Root(branches) => {
                branches.iter().map(|it| it.readers.iter().map(|it| it.0).collect()).collect()
            }
            Role::Direct | Role::Merger => layout.partitions().into_iter().map(|it| vec![it]).collect(),
        };
        let (dispatcher, supplies) = (dispatcher.clone(), supplies.clone());
        let scheduler = dispatcher.scheduler.clone();
        let assignment = Assignment { dispatcher, supplies, stage, layout, items, role };
        Self { scatter: Scatter::new(&scheduler, assignment), missing: Vec::new() }
    }

    /// Its stage's, until that has starved and taken a turn.
    pub fn priority(&self) -> Priority {
        self.scatter.work.priority()
    }

    /// When a task last did.
    pub fn failed(&self) -> Option<std::time::Instant> {
        self.scatter.failed
    }

    /// Cancels its tasks, until it is next asked for progress.
    pub fn withdraw(&mut self) {
        self.scatter.withdraw();
    }

    /// The same segments, with other holders.
    pub fn relocate(&mut self, layout: Layout) {
        self.scatter.work.layout = layout;
    }

    /// `None` once every partition is in `accumulator`, once each.
    pub async fn next(&mut self, accumulator: &StageAccumulator) -> Result<Option<Progress>> {
        loop {
            match self.scatter.next().await? {
                Some(Event::Reply { items, reply }) => {
                    let mut partitions = self.scatter.work.partitions(&items);
                    partitions.retain(|partition| !reply.missing.contains(partition));
                    self.missing.extend(&reply.missing);
                    accumulator.add(reply, self.scatter.work.stage.priority).await?;
                    return Ok(Some(Progress::Accumulated(partitions)));
                }
                Some(Event::Stranded(items)) => {
                    return Ok(Some(Progress::Unreachable(self.scatter.work.partitions(&items))));
                }
                None if self.missing.is_empty() => return Ok(None),
                None => {
                    let items = self.missing.drain(..).map(|partition| vec![partition]).collect();
                    let direct = Assignment { items, role: Role::Direct, ..self.scatter.work.clone() };
                    self.scatter = Scatter::new(&direct.dispatcher.scheduler.clone(), direct);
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
    /// The partitions of each branch at the root, or else single partitions.
    items: Vec<Vec<u32>>,
    role: Role,
}

#[derive(Clone)]
enum Role {
    /// It asks the holders itself, and sees all that it has sent them.
    Direct,
    Root(Vec<Branch>),
    /// It asks the readers that the root has chosen.
    Merger,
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
        let stage = Arc::make_mut(&mut self.stage);
        (stage.priority, stage.share) = (priority, priority.share());
    }

    /// A branch takes as long as its longest task, and is never packed with another.
    fn costs(&self) -> Vec<Duration> {
        let cost = |partitions: &Vec<u32>| {
            let rows = partitions.iter().map(|&partition| self.layout.rows(partition)).max().unwrap_or(0);
            let cost = Duration::from_secs_f64(rows as f64 * self.stage.cost_per_row);
            let least = LEAST_COST + SEGMENT_COST * self.layout.segments(partitions[0]) as u32;
            cost.max(if self.delegates() { TASK_COST } else { least })
        };
        self.items.iter().map(cost).collect()
    }

    fn task_cost(&self) -> Duration {
        if self.delegates() { TASK_COST } else { self.stage.task_cost }
    }

    fn patience(&self) -> f64 {
        if self.delegates() { BRANCH_PATIENCE } else { PATIENCE }
    }

    fn is_disk_bound(&self) -> bool {
        self.stage.is_disk_bound
    }

    fn wait_for_room(&self) -> Duration {
        self.stage.wait_for_room
    }

    fn delegates(&self) -> bool {
        matches!(self.role, Role::Root(_))
    }

    fn is_in_order(&self) -> bool {
        matches!(self.role, Role::Merger)
    }

    /// A branch goes to the first few of its workers. If all those are out of reach, any holder of its partitions will do.
    fn holders(&self, item: usize) -> Vec<Address> {
        let reachable = |address: &str| !self.dispatcher.peers.is_silent(address);
        let holders =
            self.items[item].iter().flat_map(|&partition| self.layout.holders(partition, reachable));
        let Role::Root(branches) = &self.role else { return holders.collect() };
        let own = branches[item].workers.iter().filter(|worker| reachable(worker)).cloned();
        own.chain(holders).unique().take(MERGERS).collect()
    }

    fn attempt(&self, worker: &Address, items: &[usize]) -> BoxFuture<'static, Result<Done>> {
        let layout = match (&self.role, items) {
            (Role::Root(branches), &[item]) => self.layout.of_branch(&branches[item]),
            _ => self.layout.narrowed(self.partitions(items)),
        };
        let task = Task { stage: self.stage.clone(), layout, delegate: self.delegates() };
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
    let abridged = layout.abridged(&Lacks::default(), &dispatcher.digests);
    let (mut task, mut bytes_moved, mut has_lacked) = (Task { stage, layout: abridged, delegate }, 0, false);
    for _ in 0..task.stage.worker_plan.lookups.len() + 3 {
        let asked = Instant::now();
        let make_room = |bytes| dispatcher.memory.receive(task.stage.run, bytes);
        let (reply, arrival) = dispatcher.peers.run_with_room(&worker, &task, make_room).await?;
        bytes_moved += size(&task) + size(&reply);
        match reply {
            Reply::Done(mut done) => {
                dispatcher.scheduler.set_threads(&worker, done.threads);
                done.ailing.iter().for_each(|worker| dispatcher.peers.hear_ill_of(worker));
                done.effort.bytes_moved += bytes_moved;
                done.costs.add(&worker, Cost { bytes_moved, ..Cost::default() });
                return Ok(Done { _arrival: Some(arrival), ..done });
            }
            // It has forgotten something more since it was last asked.
            Reply::LacksLayout(_) if has_lacked => task.layout = layout.clone(),
            Reply::LacksLayout(lacks) => {
                (task.layout, has_lacked) = (layout.abridged(&lacks, &dispatcher.digests), true);
            }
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
        Code::Overloaded,
        format!("the worker at {worker} has no room for this query's lookups"),
    ))
}
