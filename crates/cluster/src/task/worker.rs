//! A worker's side of a task: find the segments, have the lookups ready, and compute; or delegate and merge.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_execute::{Program, Remembered, Segments, disagreement};
use ballpark_plan::Source;
use ballpark_scheduler::pool::Pool;
use ballpark_scheduler::scatter::Crew;
use ballpark_storage::Reader;
use ballpark_transport::{Lease, Peers, Router};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use nix::time::ClockId;
use parking_lot::Mutex;
use tracing::Instrument;
use uuid::Uuid;

use super::layout::Digests;
use super::lookups::Indexes;
use super::partitioned::{self, Client, Ranges};
use super::shuffle::{self, Room, Shelf, Workplace};
use super::{
    Dispatcher, Done, Effort, Fanout, Harvest, Job, Memory, Output, Progress, Reply, Stage, Supplies, Supply,
    Task,
};
use crate::WorkerNode;

/// Nobody tells a worker that a query has ended. It forgets one that has sent no task for this long.
const FORGET_AFTER: Duration = Duration::from_secs(15);
/// For so long after a table was last looked up here, its compactions are worth fetching ahead.
const LOOKED_UP_FOR: Duration = Duration::from_secs(3600);
/// Far more often, because the cache frees what it evicts only some calls later.
const TIDY_EVERY: Duration = Duration::from_secs(2);

/// What a worker keeps between tasks. All of it can be made again.
pub struct Tasks {
    pub pool: Pool,
    /// It merges on threads of its own, or each of a branch's replies would wait for some task to end.
    pub(super) dispatcher: Dispatcher,
    /// By the number of a lookup in its recipe: see [`partitioned`].
    builders: Mutex<HashMap<usize, Arc<Pool>>>,
    pub(super) ranges: Ranges,
    layouts: Digests,
    pub(super) indexes: Indexes,
    sizes: Remembered,
    pub(super) room: Arc<Room>,
    runs: Cache<Uuid, Arc<Run>>,
    looked_up: Cache<String, ()>,
}

#[derive(Default)]
pub(super) struct Run {
    pub program: OnceLock<Arc<Program>>,
    pub shelf: Arc<Shelf>,
    supplies: Arc<Supplies>,
}

impl Run {
    fn program(&self, stage: &Stage, tasks: &Tasks) -> Arc<Program> {
        let compile = || {
            let recipe = &stage.recipe;
            let kept =
                recipe.lookups.iter().filter(|of| matches!(of.source, Source::Cached | Source::Sought));
            for input in kept.flat_map(|of| of.rows.aligned_inputs()) {
                tasks.looked_up.insert(recipe.inputs[input].table.clone(), ());
            }
            Arc::new(Program::new(recipe.clone(), tasks.sizes.clone()))
        };
        self.program.get_or_init(compile).clone()
    }
}

impl Tasks {
    /// For short jobs that other workers' jobs wait for.
    pub fn probes(&self) -> &Pool {
        &self.ranges.pool
    }

    pub fn new(peers: &Peers, pool: Pool, dir: &Path, shuffle_memory: Option<usize>) -> Self {
        let dispatcher = Dispatcher::new(peers, Crew::default(), pool.threads(), Memory::of_this_machine());
        let room = (dispatcher.memory.limit() >> 10) as u64;
        // In KiB. An index takes about twice what its pieces do.
        let weigh =
            move |_: &Uuid, run: &Arc<Run>| (256 + 3 * (run.supplies.bytes() >> 10) as u64).min(room / 2);
        let runs = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(room)
            .weigher(move |id, run| weigh(id, run) as u32)
            .time_to_idle(FORGET_AFTER);
        Self {
            room: Room::new(shuffle_memory.unwrap_or(ballpark_memory::total() / 4), dir),
            indexes: Indexes::new(dispatcher.memory.limit()),
            sizes: Remembered::within(dispatcher.memory.limit()),
            ranges: Ranges::new(pool.twin(), dispatcher.memory.limit()),
            builders: Mutex::default(),
            runs: runs.build(),
            looked_up: Cache::builder().time_to_live(LOOKED_UP_FOR).build(),
            layouts: Digests::default(),
            pool,
            dispatcher,
        }
    }

    /// Frees what ended queries held, even if no other query comes. Runs for as long as the worker does.
    pub async fn tidy(&self) {
        loop {
            tokio::time::sleep(TIDY_EVERY).await;
            self.runs.run_pending_tasks();
            self.indexes.tidy();
            self.ranges.tidy();
            self.sizes.tidy();
        }
    }

    /// Those that a query is using are made again. Returns whether nothing of any query is left.
    pub fn forget_indexes(&self) -> bool {
        self.indexes.clear();
        self.ranges.clear();
        self.sizes.clear();
        // A run keeps its lookups after its query has ended. Only a shuffle's has rows that are dear to replace.
        let is_plain = |run: &Run| run.program.get().is_some_and(|it| it.recipe().shuffled().is_none());
        self.idle_runs().filter(|(_, run)| is_plain(run)).for_each(|(id, _)| self.runs.invalidate(&*id));
        self.runs.run_pending_tasks();
        self.idle_runs().filter(|(_, run)| run.program.get().is_none()).count() == self.runs.iter().count()
    }

    /// Those that have no task under way. The cache has one reference to each, and the iterator gives another.
    fn idle_runs(&self) -> impl Iterator<Item = (Arc<Uuid>, Arc<Run>)> {
        self.runs.iter().filter(|(_, run)| Arc::strong_count(run) <= 2)
    }

    /// The tables of which queries have lately needed every segment here.
    pub fn looked_up(&self) -> Vec<String> {
        self.looked_up.iter().map(|(table, ())| table.as_ref().clone()).collect()
    }

    /// Frees at once what an ended query's shuffled join holds.
    pub(super) fn forget(&self, id: &Uuid) {
        self.runs.remove(id).inspect(|run| run.shelf.clear());
    }

    /// The threads that make a lookup.
    pub(super) fn builders(&self, lookup: usize) -> Arc<Pool> {
        self.builders.lock().entry(lookup).or_insert_with(|| Arc::new(self.pool.twin())).clone()
    }

    pub(super) fn run(&self, id: Uuid) -> Arc<Run> {
        self.runs.get_with(id, Arc::default)
    }
}

pub fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let [for_tasks, for_pulls, for_probes, for_supplies] = [(); 4].map(|()| node.clone());
    router
        .task(move |task: Task, lease| {
            let span = tracing::info_span!("task", query_id = task.stage.query_id);
            answer(for_tasks.clone(), task, lease).instrument(span)
        })
        .task(move |pull, lease| shuffle::supply(for_pulls.clone(), pull, lease))
        .task(move |ask, lease| {
            let node = for_probes.clone();
            async move { partitioned::answer(&node, ask, lease).await }
        })
        .call(move |supply: Supply| {
            let run = for_supplies.tasks.run(supply.run);
            run.supplies.add(supply.lookup, supply.pieces);
            for_supplies.tasks.runs.insert(supply.run, run); // to be weighed again
            std::future::ready(Ok(()))
        })
}

async fn answer(node: Arc<WorkerNode>, mut task: Task, lease: Lease) -> Result<Reply> {
    if !task.layout.complete(&node.tasks.layouts) {
        return Ok(Reply::LacksLayout);
    }
    if !task.layout.is_for(&task.stage.recipe) {
        return Err(disagreement("a task names the segments of other tables than its plan".into()));
    }
    let run = node.tasks.run(task.stage.run);
    let recipe = &task.stage.recipe;
    let lacks = |&lookup: &usize| {
        recipe.lookups[lookup].source == Source::Gathered && run.supplies.get(lookup).is_none()
    };
    if let Some(lookup) = task.stage.job.lookups(recipe).find(lacks) {
        return Ok(Reply::LacksRows { lookup });
    }
    if task.delegate {
        return delegate(&node, &run, task, lease).await.map(Reply::Done);
    }
    if let Job::Index(range) = task.stage.job {
        let query = (run.program(&task.stage, &node.tasks), run.supplies.clone());
        return partitioned::index(&node, query, (&task.stage, &task.layout), range).await.map(Reply::Done);
    }
    let client = Arc::new(Client::new(&node, &run.supplies, &task, lease.clone()));
    let mut done = compute(&node, &run, &task, &client, lease).await;
    if let Ok(Done { effort, .. }) = &mut done {
        *effort += client.effort();
        if Reader::read_lately() > ballpark_memory::total() {
            effort.disk_bound_tasks = effort.tasks;
        }
    }
    if let Err(error) = &done
        && error.code == "corrupt"
    {
        tracing::warn!(%error, "a task met a bad copy");
        let suspects: Vec<_> = task.layout.lots().flat_map(|lot| lot.segments()).collect();
        node.distrust(&suspects).await;
    }
    done.map(Reply::Done)
}

async fn compute(
    node: &Arc<WorkerNode>,
    run: &Run,
    task: &Task,
    client: &Arc<Client>,
    lease: Lease,
) -> Result<Done> {
    let Task { stage, layout, .. } = task;
    let program = Arc::new(run.program(stage, &node.tasks).asking(client.clone()));
    let segments = Arc::new(open(node, task).await?);
    for lookup in stage.job.lookups(&stage.recipe).filter(|&lookup| !program.has_lookup(lookup)) {
        if stage.recipe.lookups[lookup].source == Source::Partitioned {
            client.prepare(&program, lookup).await?;
        } else {
            node.tasks
                .prepare(stage.run, &program, lookup, &segments, run.supplies.get(lookup), &lease)
                .await?;
        }
    }

    let pool = &node.tasks.pool;
    let (job, which, threads) = (stage.job.clone(), layout.partitions(), pool.threads());
    if let Job::Shuffle(errand) = job {
        let place =
            Workplace::new(node, run.shelf.clone(), (program, segments), (stage.run, stage.priority), lease);
        let (output, effort) = place.run(errand, which).await?;
        return Ok(Done::alone(output, effort, threads));
    }
    let builders = if let Job::Split(range) = job { Some(node.tasks.builders(range.lookup)) } else { None };
    let holder = node.clone();
    let work = move || {
        let (began, stop) = (thread_time()?, &|| lease.check());
        let output = match job {
            Job::Pilot(scans) => {
                let found = scans.iter().map(|scan| program.observe(scan, &which, &segments, stop));
                let found = postcard::to_stdvec(&found.collect::<Result<Vec<_>>>()?).map_err(Error::bug)?;
                Output::Pieces(vec![found.into()])
            }
            Job::Gather { lookup, partitions } => {
                Output::Pieces(vec![program.gather(lookup, partitions, &which, &segments, stop)?])
            }
            Job::Rounds { sampling, path } => {
                Output::Totals(program.run(sampling, &path, &which, &segments, stop)?)
            }
            Job::Split(range) => {
                Output::Pieces(holder.tasks.ranges.split(&program, range, &which, (&segments, stop))?)
            }
            Job::Shuffle(_) | Job::Index(_) => unreachable!("those are done elsewhere"),
        };
        let effort = Effort { tasks: 1, cpu: thread_time()? - began, ..Effort::default() };
        Ok(Done::alone(output, effort, threads))
    };
    builders.as_deref().unwrap_or(pool).run_for(stage.share, stage.priority, work).await
}

async fn open(node: &Arc<WorkerNode>, task: &Task) -> Result<Segments> {
    let wanted = task.layout.lots().flat_map(|lot| lot.segments().map(|id| (id, &lot.holders[..])));
    let mut opened = node.segments(wanted.collect()).await?.into_iter();
    let mut segments = vec![Vec::new(); task.stage.recipe.inputs.len()];
    for lot in task.layout.lots() {
        let input = segments.get_mut(lot.input).ok_or_else(|| Error::bug("a task reads an unknown input"))?;
        input.extend(opened.by_ref().take(lot.segments().count()));
    }
    Ok(segments)
}

/// Time on the processor. Wall time would make tasks shrink on a crowded host, and crowd it more.
pub(crate) fn thread_time() -> Result<Duration> {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).map_err(Error::bug)
}

/// Acts as a merging node. It does not wait out an outage, since it cannot learn of new holders.
async fn delegate(node: &Arc<WorkerNode>, run: &Run, task: Task, lease: Lease) -> Result<Done> {
    let (Task { stage, layout, .. }, dispatcher) = (task, &node.tasks.dispatcher);
    let harvest = Harvest::new(dispatcher, &stage.recipe)?;
    let (mut missing, mut unreachable) = (layout.partitions(), Vec::new());
    let mut fanout = Fanout::new(dispatcher, &run.supplies, stage.clone(), layout.clone());
    while !missing.iter().all(|partition| unreachable.contains(partition)) {
        match fanout.next(&harvest).await? {
            Some(Progress::Harvested(partitions)) => missing.retain(|other| !partitions.contains(other)),
            Some(Progress::Unreachable(partitions)) => unreachable = partitions,
            None => break,
        }
    }
    drop(fanout);
    let ailing = layout.workers().filter(|worker| dispatcher.is_ailing(worker)).cloned().collect();
    let mut effort = harvest.effort();
    let mut output = harvest.into_output(&stage).await?;
    if let (Job::Shuffle(errand), Output::Shuffled(_, findings)) = (&stage.job, &mut output) {
        let (shelf, program) = (run.shelf.clone(), run.program(&stage, &node.tasks));
        let place =
            Workplace::new(node, shelf, (program, Arc::default()), (stage.run, stage.priority), lease);
        effort += place.relay(errand, &mut findings.receipts).await?;
    }
    Ok(Done { missing, ailing, ..Done::alone(output, effort, node.tasks.pool.threads()) })
}
