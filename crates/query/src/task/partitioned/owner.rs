//! What a worker does for other workers' partitioned lookups: it splits its partitions, indexes the ranges that it is
//! asked about, and answers probes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_execute::partitioned::RangeIndex;
use ballpark_execute::{Program, Segments, Stop};
use ballpark_plan::Source;
use ballpark_scheduler::pool::{Pool, thread_time};
use ballpark_transport::Lease;
use bytes::Bytes;
use itertools::Itertools;
use moka::Expiry;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::single_flight::SingleFlight;
use super::{Answer, Ask, Client, Range};
use crate::TaskRunner;
use crate::task::{Done, Effort, Fanout, Job, Layout, Output, Progress, Stage, StageAccumulator, Supplies};

/// How long an unused index is kept, if other queries can use it; and anything else.
const KEEP_REUSABLE: Duration = Duration::from_secs(3600);
const KEEP: Duration = Duration::from_secs(10);
/// Seconds to read and split a row.
const COST_PER_ROW: f64 = 30e-9;

/// An identity, and a range or a partition.
type Key = (u128, u32);

/// A partition's pieces, once some thread has made them.
type Split = Arc<Mutex<Option<Vec<Bytes>>>>;

pub struct Ranges {
    pub(in crate::task) pool: Pool,
    limit: usize,
    indexes: Cache<Key, Kept>,
    building: SingleFlight<Key, Result<Built>>,
    splits: Cache<Key, (Split, usize)>,
    /// The synopses that this worker passes on.
    relayed: Cache<Key, Bytes>,
    relaying: SingleFlight<Key, Result<Bytes>>,
}

#[derive(Clone)]
struct Kept {
    index: Arc<RangeIndex>,
    lasts: Duration,
}

/// A synopsis, and the bytes that moved to make the index, for the first who asks.
type Built = (Bytes, Arc<Mutex<u64>>);

struct WhenIdle;

impl Expiry<Key, Kept> for WhenIdle {
    fn expire_after_create(&self, _: &Key, kept: &Kept, _: Instant) -> Option<Duration> {
        Some(kept.lasts)
    }

    fn expire_after_read(
        &self,
        _: &Key,
        kept: &Kept,
        _: Instant,
        _: Option<Duration>,
        _: Instant,
    ) -> Option<Duration> {
        Some(kept.lasts)
    }
}

impl Ranges {
    pub fn new(pool: Pool, limit: usize) -> Self {
        let (kib, room) = (|bytes: usize| 1 + (bytes >> 10) as u32, (limit >> 10) as u64);
        let indexes = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(room);
        let splits = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(room / 2);
        let relayed = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(room / 2);
        Self {
            indexes: indexes
                .weigher(move |_, it: &Kept| kib(it.index.bytes()))
                .expire_after(WhenIdle)
                .build(),
            splits: splits.weigher(move |_, it: &(Split, usize)| kib(it.1)).time_to_idle(KEEP).build(),
            building: SingleFlight::default(),
            relayed: relayed.weigher(move |_, it: &Bytes| kib(it.len())).time_to_live(KEEP).build(),
            relaying: SingleFlight::default(),
            pool,
            limit,
        }
    }

    pub fn clear(&self) {
        self.indexes.invalidate_all();
        self.splits.invalidate_all();
        self.tidy();
    }

    pub fn tidy(&self) {
        self.indexes.run_pending_tasks();
        self.splits.run_pending_tasks();
        self.relayed.run_pending_tasks();
    }

    /// One range's piece of each partition. All owners ask at about the same time, and a partition is read once for
    /// all of them. Each begins at another, so that they share the reading.
    pub fn split(
        &self,
        program: &Program,
        range: Range,
        partitions: &[u32],
        (segments, stop): (&Segments, Stop),
    ) -> Result<Vec<Bytes>> {
        let piece = |&partition: &u32| {
            let key = (range.identity, partition);
            let (split, _) = self.splits.get_with(key, Default::default);
            let mut pieces = split.lock();
            if pieces.is_none() {
                let made = pieces.insert(program.split(range.lookup, partition, segments, stop)?);
                self.splits.insert(key, (split.clone(), made.iter().map(Bytes::len).sum()));
            }
            let piece = pieces.iter().flatten().nth(range.number as usize);
            piece.cloned().ok_or_else(|| Error::bug("there is no such range"))
        };
        partitions.iter().cycle().skip(range.number as usize).take(partitions.len()).map(piece).collect()
    }
}

pub async fn answer(node: &Arc<TaskRunner>, ask: Ask, lease: Lease) -> Result<Answer> {
    let (Ask { identity, priority, probes }, ranges) = (ask, &node.tasks.ranges);
    let find = |range| ranges.indexes.get(&(identity, range)).map(|kept| kept.index).ok_or(range);
    let (indexes, lacking): (Vec<_>, Vec<_>) = probes.iter().map(|it| find(it.range)).partition_result();
    if !lacking.is_empty() {
        return Ok(Answer::Lacks { ranges: lacking });
    }
    let work = move || {
        let began = thread_time()?;
        let each = indexes.iter().zip(&probes);
        let partners =
            each.map(|(index, probe)| lease.check().and_then(|()| index.answer(probe))).try_collect()?;
        Ok(Answer::Partners(partners, Effort { cpu: thread_time()? - began, ..Effort::default() }))
    };
    ranges.pool.run(priority, work).await
}

/// Sees to it that this worker has a range's index, and answers with its synopsis.
pub async fn index(
    node: &Arc<TaskRunner>,
    (program, supplies): (Arc<Program>, Arc<Supplies>),
    (stage, layout): (&Stage, &Layout),
    range: Range,
) -> Result<Done> {
    let (ranges, key) = (&node.tasks.ranges, (range.identity, range.number));
    let (synopsis, moved) = match ranges.indexes.get(&key) {
        Some(kept) => (kept.index.synopsis.clone(), Arc::default()),
        None => {
            let stage = Stage { job: Job::Split(range), ..stage.clone() };
            ranges
                .building
                .join(key, build(node.clone(), (program, supplies), (stage, layout.clone()), range))
                .await?
        }
    };
    let effort = Effort { bytes_moved: std::mem::take(&mut moved.lock()), ..Effort::default() };
    Ok(Done::alone(Output::Pieces(vec![synopsis]), effort, node.tasks.pool.threads()))
}

/// Answers with a range's synopsis, which it gets from the owner once for all who ask.
pub async fn relay(node: &TaskRunner, client: Client, range: Range) -> Result<Done> {
    let (ranges, key) = (&node.tasks.ranges, (range.identity, range.number));
    let synopsis = match ranges.relayed.get(&key) {
        Some(synopsis) => synopsis,
        None => ranges.relaying.join(key, client.synopsis_from_owner(range)).await?,
    };
    ranges.relayed.insert(key, synopsis.clone());
    Ok(Done::alone(Output::Pieces(vec![synopsis]), Effort::default(), node.tasks.pool.threads()))
}

/// It does not wait out an outage, since it cannot learn of new holders.
async fn build(
    node: Arc<TaskRunner>,
    (program, supplies): (Arc<Program>, Arc<Supplies>),
    (stage, layout): (Stage, Layout),
    range: Range,
) -> Result<Built> {
    let (tasks, worker_plan, priority) = (&node.tasks, stage.worker_plan.clone(), stage.priority);
    let count = worker_plan.lookups[range.lookup].ranges(worker_plan.partitions) as usize;
    let layout = layout.of_side(&stage.job.inputs(&worker_plan), worker_plan.partitions);
    // A holder's first task does the reading for all ranges, and the others wait for it.
    let stage = Arc::new(Stage { cost_per_row: COST_PER_ROW / (count as f64).sqrt(), ..stage });
    let accumulator = StageAccumulator::new(&tasks.dispatcher, &worker_plan)?;
    let share = count.div_ceil(layout.workers().count().max(1));
    let mut fanout = Fanout::new(&tasks.dispatcher, &supplies, stage, layout);
    while let Some(progress) = fanout.next(&accumulator).await? {
        if matches!(progress, Progress::Unreachable(partitions) if !partitions.is_empty()) {
            return Err(Error::transient(Code::Unreachable, "no holder of a part of a lookup answers"));
        }
    }

    let (pieces, dropped) = (accumulator.take_pieces(), CancellationToken::new());
    let _wanted = dropped.clone().drop_guard();
    let stop = move || match dropped.is_cancelled() {
        true => Err(Error::transient(Code::Cancelled, "no task waits for this index")),
        false => Ok(()),
    };
    let work = move || program.index_range(range.lookup, &pieces, &stop);
    let index = Arc::new(tasks.builders(range.lookup).run(priority, work).await?);
    // Otherwise the query's indexes would evict each other, and be built again for every probe.
    let lookups =
        worker_plan.lookups.iter().filter(|it| it.source == Source::Partitioned && !it.is_of_outliers);
    if index.bytes() * share * lookups.count() > tasks.ranges.limit {
        let advice = "filter it more, add workers, or shard both tables by the join key";
        return Err(Error::user(Code::TooLarge, format!("a side of a join is too large to index; {advice}")));
    }
    let lasts = if worker_plan.is_reusable(range.lookup) { KEEP_REUSABLE } else { KEEP };
    tasks.ranges.indexes.insert((range.identity, range.number), Kept { index: index.clone(), lasts });
    Ok((index.synopsis.clone(), Arc::new(accumulator.effort().bytes_moved.into())))
}
