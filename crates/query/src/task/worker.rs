//! A worker's side of a task: find the segments, have the lookups ready, and compute; or delegate and merge.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_execute::{Program, Remembered, Segments, disagreement};
use ballpark_layout::seek::Spent;
use ballpark_partners::{Partners, Pinned};
use ballpark_plan::Source;
use ballpark_scheduler::cost::Cost;
use ballpark_scheduler::governor::{Governor, Rank, When};
use ballpark_scheduler::pool::{Pool, Priority, thread_time};
use ballpark_scheduler::scatter::Scheduler;
use ballpark_shuffle::worker::{BlockStore, Page, Pull, ShuffleMemory, TaskContext};
use ballpark_storage::Reader;
use ballpark_transport::{Lease, Peers, Router};
use futures::FutureExt;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use tracing::Instrument;
use uuid::Uuid;

use super::course::Course;
use super::lookups::Indexes;
use super::partitioned::{self, Client, Ranges};
use super::widen::Widener;
use super::{
    Dispatcher, Done, Effort, Fanout, Job, Memory, Output, Progress, Reply, Stage, StageAccumulator,
    Supplies, Supply, Task,
};
use crate::TaskRunner;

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
    /// By the number of a lookup in its worker plan: see [`partitioned`].
    builders: Mutex<HashMap<usize, Arc<Pool>>>,
    pub(super) ranges: Ranges,
    pub(super) indexes: Indexes,
    sizes: Remembered,
    pub(super) partners: Partners,
    shuffle_memory: Arc<ShuffleMemory>,
    runs: Cache<Uuid, Arc<Run>>,
    looked_up: Cache<String, ()>,
}

#[derive(Default)]
pub(super) struct Run {
    pub program: OnceLock<Arc<Program>>,
    pub blocks: Arc<BlockStore>,
    supplies: Arc<Supplies>,
    joined: Pinned,
}

impl Run {
    fn program(&self, stage: &Stage, tasks: &Tasks) -> Arc<Program> {
        let compile = || {
            let worker_plan = &stage.worker_plan;
            let kept = worker_plan.lookups.iter().filter(|of| of.source == Source::Cached);
            for input in kept.flat_map(|of| of.rows.aligned_inputs()).chain(stage.job.partners(worker_plan)) {
                tasks.looked_up.insert(worker_plan.inputs[input].table.clone(), ());
            }
            Arc::new(Program::new(worker_plan.clone(), tasks.sizes.clone()))
        };
        self.program.get_or_init(compile).clone()
    }
}

impl Tasks {
    pub fn new(peers: &Peers, pool: Pool, probes: Pool, dir: &Path, shuffle_memory: Option<usize>) -> Self {
        let dispatcher =
            Dispatcher::new(peers, Scheduler::of_a_merger(), pool.threads(), Memory::of_this_machine());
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
            shuffle_memory: ShuffleMemory::new(shuffle_memory.unwrap_or(ballpark_memory::total() / 4), dir),
            indexes: Indexes::new(dispatcher.memory.limit()),
            sizes: Remembered::within(dispatcher.memory.limit()),
            partners: Partners::within(ballpark_memory::total() / 4, dir),
            ranges: Ranges::new(probes, dispatcher.memory.limit()),
            builders: Mutex::default(),
            runs: runs.build(),
            looked_up: Cache::builder().time_to_live(LOOKED_UP_FOR).build(),
            pool,
            dispatcher,
        }
    }

    /// Frees what ended queries held, even if no other query comes. Runs for as long as the worker does.
    pub async fn tidy(&self) {
        loop {
            tokio::time::sleep(TIDY_EVERY).await;
            self.runs.run_pending_tasks();
            self.idle_runs().for_each(|(_, run)| run.joined.release_if_idle());
            self.indexes.tidy();
            self.ranges.tidy();
            self.sizes.tidy();
            self.partners.tidy();
        }
    }

    /// Makes the partners' codes that tasks have wished for, a segment at a time. Runs for as long as the worker does.
    pub async fn keep_codes_by_row(&self, governor: &Governor) {
        let grant_next = async || {
            if let Some(grant) = self.partners.next_wish()
                && let Err(error) = governor.compute(Rank::Saving, grant).await
            {
                tracing::debug!(%error, "could not keep a partner's codes by row");
            }
            Duration::ZERO
        };
        governor.attend(When::Behind, || self.partners.has_wishes(), grant_next).await;
    }

    /// Those that a query is using are made again. Returns whether no query has a task or a shuffle left here.
    pub fn forget_indexes(&self) -> bool {
        self.indexes.clear();
        self.ranges.clear();
        self.sizes.clear();
        self.partners.clear();
        // A run keeps its lookups and joined columns after its query has ended. Only a shuffle's has rows that are dear to replace.
        let is_plain = |run: &Run| run.program.get().is_some_and(|it| it.worker_plan().shuffled().is_none());
        self.idle_runs().filter(|(_, run)| is_plain(run)).for_each(|(id, _)| self.runs.invalidate(&*id));
        self.runs.run_pending_tasks();
        self.idle_runs().filter(|(_, run)| run.program.get().is_none()).count() == self.runs.iter().count()
    }

    /// Those that have no task under way. The cache has one reference to each, and the iterator gives another.
    fn idle_runs(&self) -> impl Iterator<Item = (Arc<Uuid>, Arc<Run>)> {
        self.runs.iter().filter(|(_, run)| Arc::strong_count(run) <= 2)
    }

    /// Of the queries that have no task under way, most of which have ended. Returns whether any had some.
    pub(super) fn release_joined_columns(&self) -> bool {
        self.idle_runs().filter(|(_, run)| run.joined.release()).count() > 0
    }

    /// The tables of which queries have lately needed every segment here.
    pub fn looked_up(&self) -> Vec<String> {
        self.looked_up.iter().map(|(table, ())| table.as_ref().clone()).collect()
    }

    /// Frees at once what an ended query's shuffled join holds.
    pub(super) fn forget(&self, id: &Uuid) {
        self.runs.remove(id).inspect(|run| run.blocks.clear());
    }

    /// The threads that make a lookup.
    pub(super) fn builders(&self, lookup: usize) -> Arc<Pool> {
        self.builders.lock().entry(lookup).or_insert_with(|| Arc::new(self.pool.twin())).clone()
    }

    pub(super) fn run(&self, id: Uuid) -> Arc<Run> {
        self.runs.get_with(id, Arc::default)
    }
}

pub fn routes(router: Router, node: &Arc<TaskRunner>) -> Router {
    let [for_tasks, for_pulls, for_probes, for_supplies] = [(); 4].map(|()| node.clone());
    router
        .task(move |task: Task, lease| {
            let span = tracing::info_span!("task", query_id = task.stage.query_id);
            answer(for_tasks.clone(), task, lease).instrument(span)
        })
        .task(move |pull, lease| supply_blocks(for_pulls.clone(), pull, lease))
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

async fn answer(node: Arc<TaskRunner>, mut task: Task, lease: Lease) -> Result<Reply> {
    if let Err(lacks) = task.layout.complete(&node.tasks.dispatcher.digests) {
        return Ok(Reply::LacksLayout(lacks));
    }
    if !task.layout.is_for(&task.stage.worker_plan) {
        return Err(disagreement("a task names the segments of other tables than its plan".into()));
    }
    let run = node.tasks.run(task.stage.run);
    let worker_plan = &task.stage.worker_plan;
    let lacks = |&lookup: &usize| {
        worker_plan.lookups[lookup].source == Source::Gathered && run.supplies.get(lookup).is_none()
    };
    if let Some(lookup) = task.stage.job.lookups(worker_plan).find(lacks) {
        return Ok(Reply::LacksRows { lookup });
    }
    if task.delegate {
        return delegate(&node, &run, task, lease).await.map(Reply::Done);
    }
    if let Job::Index(range) = task.stage.job {
        if range.is_relayed {
            let client = Client::new(&node, &run.supplies, &task, lease);
            return partitioned::relay(&node, client, range).await.map(Reply::Done);
        }
        let query = (run.program(&task.stage, &node.tasks), run.supplies.clone());
        return partitioned::index(&node, query, (&task.stage, &task.layout), range).await.map(Reply::Done);
    }
    let may_wish = worker_plan.is_dealt || !worker_plan.widenings.is_empty();
    let _wisher = may_wish.then(|| node.governor.admit(&task.stage.query_id, task.stage.priority));
    let client = Arc::new(Client::new(&node, &run.supplies, &task, lease.clone()));
    let (spent, arrived) = (Arc::default(), std::time::Instant::now());
    let mut done = compute(&node, &run, &task, (&client, &spent), lease).boxed().await;
    if let Ok(Done { effort, costs, wishing, .. }) = &mut done {
        if may_wish && task.stage.side_files.is_layout_auto && !node.governor.is_idle() {
            wishing.push(node.address.as_str().into());
        }
        let Spent { cpu, bytes_moved, lacks_side_files } = *spent.lock();
        *effort += client.effort();
        *effort += Effort { cpu, bytes_moved, seeking_tasks: lacks_side_files.into(), ..Effort::default() };
        costs.add(
            &node.address,
            Cost::of_task(arrived.elapsed(), effort.cpu, effort.memory_bytes, effort.bytes_moved),
        );
        if Reader::read_lately() > ballpark_memory::total() {
            effort.disk_bound_tasks = effort.tasks;
        }
    }
    if let Err(error) = &done
        && error.code == Code::Corrupt
    {
        tracing::warn!(%error, "a task met a bad copy");
        let suspects: Vec<_> =
            task.layout.lots().flat_map(|lot| lot.segments()).map(|spec| spec.id()).collect();
        node.distrust(&suspects).await;
        ballpark_layout::stored::distrust(&node, suspects).await;
    }
    done.map(Reply::Done)
}

async fn compute(
    node: &Arc<TaskRunner>,
    run: &Run,
    task: &Task,
    (client, spent): (&Arc<Client>, &Arc<Mutex<Spent>>),
    lease: Lease,
) -> Result<Done> {
    let Task { stage, layout, .. } = task;
    let program = Arc::new(run.program(stage, &node.tasks).asking(client.clone()));
    let widener = Widener { node, task, pinned: &run.joined, lease: &lease, spent, room: OnceLock::new() };
    let course = Arc::new(Course::new(stage.priority != Priority::Background));
    course.begin("opening");
    let segments = open(node, task).await?;
    course.begin("widening");
    let segments = widener.widen(segments).await?;
    course.begin("ordering");
    let segments = Arc::new(widener.order_by_value(&program, segments).await?);
    course.begin("lookups");
    for lookup in stage.job.lookups(&stage.worker_plan).filter(|&lookup| !program.has_lookup(lookup)) {
        if stage.worker_plan.lookups[lookup].source == Source::Partitioned {
            client.prepare(&program, lookup).await?;
        } else {
            node.tasks.prepare(stage.run, &program, lookup, &segments, run.supplies.get(lookup)).await?;
        }
    }

    let pool = &node.tasks.pool;
    let (job, threads) = (stage.job.clone(), pool.threads());
    let which = layout.strata(stage.worker_plan.partitions);
    if let Job::Shuffle(shuffle) = job {
        course.begin("shuffling");
        let place = TaskContext::new(
            node.clone(),
            run.blocks.clone(),
            (program, segments),
            (stage.run, stage.priority),
            lease,
        );
        let (partials, findings, usage) = place.run(shuffle, which).await?;
        let (output, effort) =
            (Output::Shuffled(partials, findings.into()), Effort { tasks: 1, ..usage.into() });
        return Ok(Done::alone(output, effort, threads));
    }
    let builders = if let Job::Split(range) = job { Some(node.tasks.builders(range.lookup)) } else { None };
    let holder = node.clone();
    course.begin("queueing");
    let work = move || {
        course.begin("computing");
        let (began, stop) = (thread_time()?, &|| lease.check());
        let growth = ballpark_memory::PeakGrowth::from_now();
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
        let effort = Effort {
            tasks: 1,
            cpu: thread_time()? - began,
            memory_bytes: growth.bytes(),
            ..Effort::default()
        };
        Ok(Done::alone(output, effort, threads))
    };
    builders.as_deref().unwrap_or(pool).run_for(stage.share, stage.priority, work).await
}

async fn open(node: &Arc<TaskRunner>, task: &Task) -> Result<Segments> {
    let wanted = task.layout.lots().flat_map(|lot| lot.wanted());
    let mut opened = node.segments(wanted.collect()).await?.into_iter();
    let mut segments = vec![Vec::new(); task.stage.worker_plan.inputs.len()];
    for lot in task.layout.lots() {
        let input = segments.get_mut(lot.input).ok_or_else(|| Error::bug("a task reads an unknown input"))?;
        input.extend(opened.by_ref().take(lot.segments().count()));
    }
    Ok(segments)
}

/// Time on the processor. Wall time would make tasks shrink on a crowded host, and crowd it more.
impl ballpark_shuffle::worker::Worker for TaskRunner {
    fn address(&self) -> &str {
        &self.address
    }

    fn peers(&self) -> &Peers {
        &self.peers
    }

    fn pool(&self) -> &Pool {
        &self.tasks.pool
    }

    fn memory(&self) -> &Arc<ShuffleMemory> {
        &self.tasks.shuffle_memory
    }

    fn forget(&self, run: &Uuid) {
        self.tasks.forget(run);
    }
}

async fn supply_blocks(node: Arc<TaskRunner>, pull: Pull, lease: Lease) -> Result<Option<Page>> {
    let run = node.tasks.run(pull.run);
    let Some(program) = run.program.get().cloned() else { return Ok(None) };
    let task = TaskContext::new(
        node,
        run.blocks.clone(),
        (program, Arc::default()),
        (pull.run, pull.priority),
        lease,
    );
    task.supply(&pull).await
}

/// Acts as a merging node. It does not wait out an outage, since it cannot learn of new holders.
async fn delegate(node: &Arc<TaskRunner>, run: &Run, task: Task, lease: Lease) -> Result<Done> {
    let (Task { stage, layout, .. }, dispatcher) = (task, &node.tasks.dispatcher);
    let accumulator = StageAccumulator::new(dispatcher, &stage.worker_plan)?;
    let (mut missing, mut unreachable) = (layout.partitions(), Vec::new());
    let mut fanout = Fanout::of_branch(dispatcher, &run.supplies, stage.clone(), layout.clone());
    while !missing.iter().all(|partition| unreachable.contains(partition)) {
        match fanout.next(&accumulator).await? {
            Some(Progress::Accumulated(partitions)) => missing.retain(|other| !partitions.contains(other)),
            Some(Progress::Unreachable(partitions)) => unreachable = partitions,
            None => break,
        }
    }
    drop(fanout);
    let ailing = dispatcher.unfit_in(&layout);
    let (mut effort, costs) = (accumulator.effort(), accumulator.take_costs().with_only_the_slowest());
    let wishing = accumulator.take_wishing();
    let mut output = accumulator.into_output(&stage).await?;
    if let (Job::Shuffle(shuffle), Output::Shuffled(_, findings)) = (&stage.job, &mut output) {
        let (blocks, program) = (run.blocks.clone(), run.program(&stage, &node.tasks));
        let place = TaskContext::new(
            node.clone(),
            blocks,
            (program, Arc::default()),
            (stage.run, stage.priority),
            lease,
        );
        effort += place.relay(shuffle, &mut findings.receipts).await?.into();
    }
    let threads = node.tasks.pool.threads();
    Ok(Done { missing, ailing, wishing, costs, ..Done::alone(output, effort, threads) })
}
