//! The workers' side of [seeking](ballpark_execute::seek): keys go to the holders of their partitions, and each one's
//! partner comes back.
//!
//! A shuffle would send all the rows of a frequent key to one worker. Here each asker seeks a key once, however many of
//! its rows have it, so skew only makes the join cheaper. A holder that fails or is slow is passed over for another.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{SegmentSpec, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_execute::seek::{Found, Sent, Sought, Wanted, has_repeated_key, seek};
use ballpark_scheduler::pool::Priority;
use ballpark_storage::{LargeKeys, PartitionId, Segment, SegmentId};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::copies::{self, with};
use crate::task::thread_time;
use crate::{Located, WorkerNode};

/// A node that is waited for gets pulses, so hundreds of workers must not each wait for all the others.
const ASKED_AT_ONCE: usize = 32;
/// While an analyst waits, a holder has this long, and so much more for each key, before another is asked too.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(150), Duration::from_micros(4));
const FORGET_PROOFS_AFTER: Duration = Duration::from_secs(3600);

/// Where the segments of a table lie.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings(pub Vec<Lot>);

/// Segments of one partition that have the same holders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub partition: Option<PartitionId>,
    pub holders: Vec<String>,
    pub segments: Vec<SegmentSpec>,
    pub mask_files: Vec<Located>,
}

/// What other threads and the network have spent on a request.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spent {
    pub cpu: Duration,
    pub bytes_moved: u64,
}

#[derive(Serialize, Deserialize)]
struct Seek {
    wanted: Wanted,
    lots: Vec<Lot>,
    keys: Bytes,
    priority: Priority,
}

impl Request for Seek {
    const METHOD: &'static str = "seek";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = (Found, Duration);
}

/// Say whether two rows of this partition have the same key.
#[derive(Serialize, Deserialize)]
struct FindRepeats {
    /// Stands for the table and its keys.
    subject: u128,
    wanted: Wanted,
    lots: Vec<Lot>,
    partition: PartitionId,
    priority: Priority,
}

impl Request for FindRepeats {
    const METHOD: &'static str = "find_repeats";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = bool;
}

/// For a subject and a partition, the segments among whose rows no key repeats, each with how many rows it had then.
pub(crate) struct Proofs(Cache<(u128, PartitionId), Arc<HashMap<SegmentId, u64>>>);

impl Default for Proofs {
    fn default() -> Self {
        Self(Cache::builder().time_to_idle(FORGET_PROOFS_AFTER).build())
    }
}

type Replies = Vec<(Sent, Found, Spent)>;

/// One asker's exchange with the holders.
struct Exchange<'a> {
    node: &'a Arc<WorkerNode>,
    sought: &'a Sought,
    wanted: &'a Wanted,
    priority: Priority,
    /// Spreads the askers over a partition's holders. Each keeps to one, and so needs fewer links.
    turn: usize,
}

impl Holdings {
    pub fn of(table: &Table, snapshot: &Snapshot) -> Self {
        let lots = table.segments.iter().into_group_map_by(|it| (it.info.partition, it.holders.clone()));
        let lots = lots.into_iter().map(|((partition, _), segments)| Lot {
            partition,
            holders: Located::file_of(segments[0], snapshot).holders,
            segments: segments.iter().map(|stored| SegmentSpec::of(stored)).collect(),
            mask_files: Located::masks_of(segments.into_iter().map(Arc::as_ref), snapshot),
        });
        Self(lots.collect())
    }

    /// How many hold any of it.
    pub fn workers(&self) -> usize {
        self.0.iter().flat_map(|lot| &lot.holders).unique().count()
    }

    /// It fails once every holder of some partition has.
    pub async fn seek(
        &self,
        node: &Arc<WorkerNode>,
        (sought, wanted): (&Sought, &Wanted),
        priority: Priority,
    ) -> Result<(Vec<(Sent, Found)>, Spent)> {
        let exchange =
            Exchange { node, sought, wanted, priority, turn: xxh3_64(node.address.as_bytes()) as usize };
        let due = self.0.iter().filter(|lot| sought.within([lot.partition].into_iter()).keys() > 0);
        let (mut replies, mut all) = (Vec::new(), Spent::default());
        for (sent, found, spent) in exchange.ask(due.collect(), Vec::new()).await? {
            replies.push((sent, found));
            all += spent;
        }
        Ok((replies, all))
    }

    /// Whether two rows of a partition have the same key. A holder reads only what is new since it was last asked about
    /// that `subject`, which stands for the table and the keys.
    pub async fn have_repeated_key(
        &self,
        node: &Arc<WorkerNode>,
        (subject, wanted): (u128, &Wanted),
        partition: PartitionId,
        priority: Priority,
    ) -> Result<bool> {
        let is_here = |lot: &&Lot| lot.partition.is_none_or(|own| own.overlaps(partition));
        let lots = self.0.iter().filter(is_here).cloned().collect_vec();
        let holders = lots.iter().filter(|lot| lot.partition.is_some()).flat_map(|lot| &lot.holders);
        let holders = holders.unique().cloned().collect_vec();
        let request = FindRepeats { subject, wanted: wanted.clone(), lots, partition, priority };
        // A worker that is given a partition of one table mostly holds that of every other.
        if !holders.contains(&node.address) {
            for holder in holders.iter().filter(|holder| !node.peers.is_silent(holder)) {
                match node.peers.run(holder, &request).await {
                    Err(error) if error.is_transient() => {}
                    outcome => return outcome,
                }
            }
        }
        find_repeats(node.clone(), request).await
    }
}

impl<'a> Exchange<'a> {
    fn ask(&'a self, lots: Vec<&'a Lot>, passed_over: Vec<&'a str>) -> BoxFuture<'a, Result<Replies>> {
        let shares = lots.into_iter().into_group_map_by(|lot| self.holder_of(lot, &passed_over));
        let ask = move |(holder, lots): (Option<&'a str>, Vec<&'a Lot>)| {
            let passed_over = passed_over.clone();
            async move {
                let unreachable =
                    || Error::transient(Code::Unreachable, "no holder of a part of a lookup answers");
                self.ask_first(holder.ok_or_else(unreachable)?, lots, passed_over).await
            }
        };
        let asking = stream::iter(shares.into_iter().map(ask).collect_vec());
        asking.buffer_unordered(ASKED_AT_ONCE).try_concat().boxed()
    }

    /// Asks one holder, and then the others if it fails or is slow.
    async fn ask_first(
        &'a self,
        holder: &'a str,
        lots: Vec<&'a Lot>,
        mut passed_over: Vec<&'a str>,
    ) -> Result<Replies> {
        let sent = self.sought.within(lots.iter().map(|lot| lot.partition));
        let patience = match self.priority {
            Priority::Urgent { .. } => PATIENCE.0 + PATIENCE.1 * sent.keys() as u32,
            Priority::Background => Duration::MAX,
        };
        passed_over.push(holder);
        let mut first = pin!(self.ask_one(holder, &lots, sent));
        let others = || self.ask(lots.clone(), passed_over);
        match timeout(patience, &mut first).await {
            Ok(Err(cause)) if cause.is_transient() => others().await.map_err(|_| cause),
            Ok(outcome) => outcome,
            Err(_) => match select(first, others()).await {
                Either::Left((Err(cause), others)) if cause.is_transient() => others.await.map_err(|_| cause),
                Either::Left((outcome, _)) | Either::Right((outcome @ Ok(_), _)) => outcome,
                Either::Right((Err(_), first)) => first.await,
            },
        }
    }

    async fn ask_one(&self, holder: &str, lots: &[&Lot], sent: Sent) -> Result<Replies> {
        let (keys, lots) = (self.sought.pack(&sent)?, lots.iter().map(|&lot| lot.clone()).collect());
        let request = Seek { wanted: self.wanted.clone(), lots, keys, priority: self.priority };
        let ((found, cpu), bytes_moved) = if holder == self.node.address {
            (answer(self.node.clone(), request).await?, 0)
        } else {
            let reply = self.node.peers.run(holder, &request).await?;
            let bytes = request.keys.len() + reply.0.bytes();
            (reply, bytes as u64)
        };
        Ok(vec![(sent, found, Spent { cpu, bytes_moved })])
    }

    /// A small load's segments are fetched, since every key would have to go to their few holders.
    fn holder_of(&self, lot: &'a Lot, passed_over: &[&str]) -> Option<&'a str> {
        let own = self.node.address.as_str();
        if (lot.partition.is_none() || lot.holders.iter().any(|it| it == own)) && !passed_over.contains(&own)
        {
            return Some(own);
        }
        let is_well = |holder: &&str| !passed_over.contains(holder) && !self.node.peers.is_silent(holder);
        let well = lot.holders.iter().map(String::as_str).filter(is_well).collect_vec();
        well.get(self.turn % well.len().max(1)).copied()
    }
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.bytes_moved += other.bytes_moved;
    }
}

/// For work that nobody waits for at a screen: it outlasts an outage of some seconds.
pub(crate) async fn patiently<T, A: Future<Output = Result<T>>>(attempt: impl Fn() -> A) -> Result<T> {
    const ATTEMPTS: usize = 40;
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error) if error.is_transient() => sleep(Duration::from_millis(500)).await,
            outcome => return outcome,
        }
    }
    attempt().await
}

pub(crate) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let (answer, find_repeats) = (with(node, answer), with(node, find_repeats));
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| answer(request)).task(move |request, _| find_repeats(request))
}

async fn answer(node: Arc<WorkerNode>, request: Seek) -> Result<(Found, Duration)> {
    let Seek { wanted, lots, keys, priority } = request;
    read(&node, &lots, priority, move |segments| {
        let began = thread_time()?;
        Ok((seek(&segments, &keys, &wanted)?, thread_time()? - began))
    })
    .await
}

async fn find_repeats(node: Arc<WorkerNode>, request: FindRepeats) -> Result<bool> {
    let (FindRepeats { subject, wanted, lots, partition, priority }, proofs) =
        (request, node.proofs.0.clone());
    read(&node, &lots, priority, move |segments| {
        let (positions, rows) = (partition.positions(), |it: &Arc<Segment>| (it.info().id, it.live_rows()));
        let known = match proofs.get(&(subject, partition)) {
            Some(known) => known,
            // The footers of a table that has never had a key twice say so.
            None => {
                let settled = segments.iter().filter(|it| it.info().partition.is_some()).collect_vec();
                let LargeKeys { hot, warm, rows_left } = LargeKeys::of(&settled, &positions, &|| Ok(()))?;
                let is_proved = hot.is_empty() && warm.is_empty() && rows_left <= 1;
                Arc::new(settled.into_iter().filter(|_| is_proved).map(rows).collect())
            }
        };
        // A mask only grows, so a segment with no more rows than it had has no others.
        let is_proved =
            |it: &Arc<Segment>| known.get(&it.info().id).is_some_and(|&had| it.live_rows() <= had);
        let (proved, others): (Vec<_>, Vec<_>) = segments.iter().cloned().partition(is_proved);
        let repeats = has_repeated_key((&proved, &others), &positions, &wanted)?;
        if !repeats {
            proofs.insert((subject, partition), Arc::new(segments.iter().map(rows).collect()));
        }
        Ok(repeats)
    })
    .await
}

/// Does some work on the lots' segments, on threads that never wait for another worker's.
async fn read<T: Send + 'static>(
    node: &Arc<WorkerNode>,
    lots: &[Lot],
    priority: Priority,
    work: impl FnOnce(Vec<Arc<Segment>>) -> Result<T> + Send + 'static,
) -> Result<T> {
    let located = lots.iter().flat_map(|Lot { segments, holders, mask_files, .. }| {
        segments.iter().map(|spec| copies::Wanted { spec, holders, mask_files })
    });
    let segments = node.segments(located.collect()).await?;
    let ids = segments.iter().map(|segment| segment.file_id()).collect_vec();
    let outcome = node.tasks.probes().run(priority, move || work(segments)).await;
    if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
        node.distrust(&ids).await;
    }
    outcome
}
