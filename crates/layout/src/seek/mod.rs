//! The workers' side of [seeking](ballpark_execute::seek): keys go to the holders of their partitions, and each one's
//! partner comes back.
//!
//! A shuffle would send all the rows of a frequent key to one worker. Here each asker seeks a key once, however many of
//! its rows have it, so skew only makes the join cheaper. A holder that fails or is slow is passed over for another.
//!
//! Where the holders are many, the keys go by way of [relays](ballpark_replication::grid), so that no worker calls all the others.

mod batches;
mod room;

use std::collections::HashMap;
use std::hash::Hash;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ballpark_catalog::{Located, SegmentSpec, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_execute::seek::{Found, Merged, Sent, Sought, Wanted, has_repeated_key, seek};
use ballpark_node::with;
use ballpark_replication::copies;
use ballpark_replication::grid::Grid;
use ballpark_scheduler::governor::Rank;
use ballpark_scheduler::pool::{Priority, thread_time};
use ballpark_storage::{EncodedColumns, LargeKeys, PartitionId, Segment, SegmentId};
use ballpark_transport::{Peers, Request, Router, Showing};
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use self::batches::Batches;
pub use self::room::Reservation;
use self::room::Room;
pub(crate) use self::room::{BYTES_A_VALUE, bytes_of_a_row};
use crate::LayoutStore;
use crate::cache::weighed;

/// A node that is waited for gets pulses, so hundreds of workers must not each wait for all the others.
const ASKED_AT_ONCE: usize = 32;
/// While an analyst waits, a holder has this long, and so much more for each key, before another is asked too.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(150), Duration::from_micros(4));
/// Laying out waits so many times as long, and so does an asker for a relay, whose own hedges need time to work.
const PATIENCE_OF_LAYING_OUT: u32 = 2;
const PATIENCE_WITH_A_RELAY: u32 = 3;
/// A relay waits so long for other askers. Unless an analyst is waiting, it waits so much more for each key, up to a limit.
const GATHER_FOR: (Duration, Duration) = (Duration::from_millis(10), Duration::from_micros(50));
const GATHER_AT_MOST: Duration = Duration::from_millis(400);
/// The replies of one exchange may always take one part in so many of the memory.
const FEW_REPLIES: usize = 64;
const FORGET_PROOFS_AFTER: Duration = Duration::from_secs(3600);

/// Where the segments of a table lie.
#[derive(Serialize, Deserialize)]
pub struct Holdings(pub Vec<Lot>);

/// Segments of one partition that have the same holders.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub struct Lot {
    pub partition: Option<PartitionId>,
    pub holders: Vec<String>,
    pub segments: Vec<SegmentSpec>,
    pub mask_files: Vec<Located>,
}

/// What other threads and the network have spent on a request.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub cpu: Duration,
    pub bytes_moved: u64,
    /// Much of what it reads has no side files.
    pub lacks_side_files: bool,
}

/// Which threads work on a seek.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Lane {
    Shared(Priority),
    /// The governor's, for missing side files.
    Reserved,
}

impl From<Priority> for Lane {
    fn from(priority: Priority) -> Self {
        Self::Shared(priority)
    }
}

impl Lane {
    fn is_urgent(self) -> bool {
        matches!(self, Self::Shared(Priority::Urgent { .. }))
    }

    async fn run<T: Send + 'static>(
        self,
        node: &LayoutStore,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match self {
            Self::Shared(priority) => node.probes.run(priority, work).await,
            Self::Reserved => node.governor.compute(Rank::Awaited, work).await,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Seek {
    wanted: Wanted,
    lots: Vec<Lot>,
    keys: EncodedColumns,
    lane: Lane,
    /// If it is sent to a relay: how many askers that one serves.
    relayed_with: Option<usize>,
}

impl Request for Seek {
    const METHOD: &'static str = "seek";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Answer;
}

/// With it come the processor time that it took, and the bytes that a relay moved for it.
type Answer = (Found, Duration, u64);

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

/// What a worker keeps from one seek to the next.
pub struct Seeking {
    /// For a subject and a partition, the segments among whose rows no key repeats, each with how many rows it had then.
    proofs: Cache<(u128, PartitionId), Arc<HashMap<SegmentId, u64>>>,
    batches: Batches<EncodedColumns, Answer>,
    pub(crate) room: Room,
}

impl Default for Seeking {
    fn default() -> Self {
        let bytes = |proof: &Arc<HashMap<_, _>>| proof.capacity() * size_of::<(SegmentId, u64)>();
        let proofs = weighed(bytes).time_to_idle(FORGET_PROOFS_AFTER).build();
        Self { proofs, batches: Batches::default(), room: Room::of(ballpark_memory::total()) }
    }
}

type Replies = Vec<(Sent, Found, Spent)>;

/// One asker's exchange with the holders.
struct Exchange<'a> {
    node: &'a Arc<LayoutStore>,
    sought: &'a Sought,
    wanted: &'a Wanted,
    lane: Lane,
    /// How many calls it has made, and how many of those have ended.
    calls: watch::Sender<(usize, usize)>,
    /// The bytes of the replies so far.
    received: AtomicUsize,
}

/// Whom an asker sends some of its keys.
#[derive(Clone, Copy)]
struct Target<'a> {
    address: &'a str,
    /// If it is a relay: how many askers it serves.
    relays_for: Option<usize>,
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

    /// It fails once every holder of some partition has.
    pub async fn seek(
        &self,
        node: &Arc<LayoutStore>,
        (sought, wanted): (&Sought, &Wanted),
        lane: impl Into<Lane>,
    ) -> Result<(Vec<(Sent, Found)>, Spent)> {
        let exchange = Exchange {
            node,
            sought,
            wanted,
            lane: lane.into(),
            calls: watch::Sender::default(),
            received: 0.into(),
        };
        let (mut direct, mut relayed) = (self.0.iter().collect_vec(), Vec::new());
        let partitions = self.0.iter().filter_map(|lot| lot.partition.map(|it| it.of)).min();
        let holders = self.0.iter().filter(|lot| lot.partition.is_some()).flat_map(|lot| &lot.holders);
        if let Some(grid) = partitions.and_then(|it| Grid::of(holders.map(String::as_str), it)) {
            let ranges = std::mem::take(&mut direct)
                .into_iter()
                .into_group_map_by(|lot| lot.partition.map(|it| grid.range_of(it)));
            for (range, lots) in ranges {
                // Two tables that are sharded by the key have their rows on the same workers, and then nothing moves.
                let is_remote = |lot: &&Lot| exchange.is_due(lot) && !lot.holders.contains(&node.address);
                match range.filter(|_| lots.iter().any(is_remote)) {
                    Some(range) => relayed.push(exchange.relay(grid.relays(&node.address, range), lots)),
                    None => direct.extend(lots),
                }
            }
        }
        let relayed = stream::iter(relayed).buffer_unordered(ASKED_AT_ONCE).try_concat();
        let (direct, relayed) = tokio::try_join!(exchange.ask_holders(direct), relayed)?;
        Ok(summed(direct.into_iter().chain(relayed)))
    }

    /// Whether two rows of a partition have the same key. A holder reads only what is new since it was last asked about
    /// that `subject`, which stands for the table and the keys.
    pub async fn have_repeated_key(
        &self,
        node: &Arc<LayoutStore>,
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

fn summed(replies: impl IntoIterator<Item = (Sent, Found, Spent)>) -> (Vec<(Sent, Found)>, Spent) {
    let mut all = Spent::default();
    let replies = replies.into_iter().map(|(sent, found, spent)| {
        all += spent;
        (sent, found)
    });
    (replies.collect(), all)
}

impl<'a> Exchange<'a> {
    fn is_due(&self, lot: &Lot) -> bool {
        self.sought.within([lot.partition].into_iter()).keys() > 0
    }

    fn ask_holders(&'a self, mut lots: Vec<&'a Lot>) -> BoxFuture<'a, Result<Replies>> {
        lots.retain(|lot| self.is_due(lot));
        self.ask(lots, Vec::new())
    }

    fn ask(&'a self, lots: Vec<&'a Lot>, passed_over: Vec<&'a str>) -> BoxFuture<'a, Result<Replies>> {
        let shares = lots.into_iter().into_group_map_by(|lot| self.holder_of(lot, &passed_over));
        let ask = move |(holder, lots): (Option<&'a str>, Vec<&'a Lot>)| {
            let mut passed_over = passed_over.clone();
            async move {
                let unreachable =
                    || Error::transient(Code::Unreachable, "no holder of a part of a lookup answers");
                let target = Target { address: holder.ok_or_else(unreachable)?, relays_for: None };
                passed_over.push(target.address);
                self.ask_first(target, &lots, || self.ask(lots.clone(), passed_over)).await
            }
        };
        let asking = stream::iter(shares.into_iter().map(ask).collect_vec());
        asking.buffer_unordered(ASKED_AT_ONCE).try_concat().boxed()
    }

    /// For all the lots of one range, so that all its askers send the same. Once no relay is left, the holders are asked.
    fn relay(
        &'a self,
        mut relays: Vec<(&'a str, usize)>,
        lots: Vec<&'a Lot>,
    ) -> BoxFuture<'a, Result<Replies>> {
        relays.retain(|(address, _)| !self.node.peers.is_silent(address));
        relays.sort_by_cached_key(|(address, _)| self.node.peers.is_slow(address));
        if relays.is_empty() {
            return self.ask_holders(lots);
        }
        let (address, askers) = relays.remove(0);
        let target = Target { address, relays_for: Some(askers) };
        async move { self.ask_first(target, &lots, || self.relay(relays, lots.clone())).await }.boxed()
    }

    /// Asks one worker, and then the others if it fails or is slow.
    async fn ask_first(
        &'a self,
        target: Target<'a>,
        lots: &[&'a Lot],
        others: impl FnOnce() -> BoxFuture<'a, Result<Replies>>,
    ) -> Result<Replies> {
        let sent = self.sought.within(lots.iter().map(|lot| lot.partition));
        let usual = (PATIENCE.0 + PATIENCE.1 * sent.keys() as u32)
            * target.relays_for.map_or(1, |_| PATIENCE_WITH_A_RELAY);
        let patience = match self.lane {
            Lane::Shared(Priority::Urgent { .. }) => usual,
            Lane::Reserved => usual * PATIENCE_OF_LAYING_OUT,
            Lane::Shared(Priority::Background) => Duration::MAX,
        };
        self.calls.send_modify(|(made, _)| *made += 1);
        let mut first = pin!(self.ask_one(target, lots, sent));
        let answered = tokio::select! {
            biased;
            outcome = &mut first => Some(outcome),
            () = self.until_hedge(target.address, patience) => None,
        };
        let note = |showing| self.node.peers.note_showing(target.address, showing);
        match answered {
            Some(Err(cause)) if cause.is_transient() => others().await.map_err(|_| cause),
            Some(outcome) => outcome.inspect(|_| note(Showing::Prompt)),
            None => match select(first, others()).await {
                Either::Left((Err(cause), others)) if cause.is_transient() => others.await.map_err(|_| cause),
                Either::Left((outcome, _)) => outcome,
                Either::Right((Ok(replies), _)) => {
                    match target.relays_for {
                        // A relay is late whenever one of its holders is.
                        Some(_) => self.node.peers.suspect(target.address),
                        None => note(Showing::Overtaken),
                    }
                    Ok(replies)
                }
                Either::Right((Err(_), first)) => first.await,
            },
        }
    }

    /// While most calls are late, so would their hedges be. But a silent worker is never waited for.
    async fn until_hedge(&self, address: &str, patience: Duration) {
        let are_few_out = |&(made, ended): &(usize, usize)| made - ended <= (made / 4).max(2);
        let straggles = async {
            sleep(patience).await;
            _ = self.calls.subscribe().wait_for(are_few_out).await;
            self.node.peers.until_hedge(address, Duration::ZERO).await;
        };
        tokio::select! {
            () = straggles => {}
            () = self.node.peers.until_hedge(address, Duration::MAX) => {}
        }
    }

    async fn ask_one(&self, target: Target<'a>, lots: &[&Lot], sent: Sent) -> Result<Replies> {
        scopeguard::defer!(self.calls.send_modify(|(_, ended)| *ended += 1));
        let (keys, lots) = (self.sought.pack(&sent)?, lots.iter().map(|&lot| lot.clone()).collect());
        let request = Seek {
            wanted: self.wanted.clone(),
            lots,
            keys,
            lane: self.lane,
            relayed_with: target.relays_for,
        };
        let (found, cpu, bytes_moved) = if target.address == self.node.address {
            answer(self.node.clone(), request).await?
        } else {
            let asking = self.node.peers.run_with_room(target.address, &request, |bytes| self.afford(bytes));
            let ((found, cpu, beyond), ()) = asking.await?;
            let bytes = request.keys.bytes() + found.bytes();
            (found, cpu, beyond + bytes as u64)
        };
        Ok(vec![(sent, found, Spent { cpu, bytes_moved, ..Spent::default() })])
    }

    /// Only a reply tells how long a partner's texts are.
    fn afford(&self, reply: usize) -> Result<()> {
        let all = self.received.fetch_add(reply, Relaxed) + reply;
        let fits = all < ballpark_memory::total() / FEW_REPLIES || ballpark_memory::has_room_for(all);
        if fits { Ok(()) } else { Err(ballpark_memory::shortage()) }
    }

    /// A small load's segments are fetched, since every key would have to go to their few holders.
    fn holder_of(&self, lot: &'a Lot, passed_over: &[&str]) -> Option<&'a str> {
        let own = self.node.address.as_str();
        if (lot.partition.is_none() || lot.holders.iter().any(|it| it == own)) && !passed_over.contains(&own)
        {
            return Some(own);
        }
        let is_well = |holder: &&str| !passed_over.contains(holder) && !self.node.peers.is_silent(holder);
        let well = lot
            .holders
            .iter()
            .map(String::as_str)
            .filter(is_well)
            .min_set_by_key(|it| self.node.peers.is_slow(it));
        // This spreads the askers over a partition's holders. Each keeps to one, and so needs fewer links.
        well.get(xxh3_64(own.as_bytes()) as usize % well.len().max(1)).copied()
    }
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.bytes_moved += other.bytes_moved;
        self.lacks_side_files |= other.lacks_side_files;
    }
}

/// For work that nobody waits for at a screen: it outlasts an outage of some seconds.
pub async fn patiently<T, A: Future<Output = Result<T>>>(
    peers: &Peers,
    attempt: impl Fn() -> A,
) -> Result<T> {
    const ATTEMPTS: usize = 40;
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error) if error.is_transient() => peers.until_retry(Duration::from_millis(500)).await,
            outcome => return outcome,
        }
    }
    attempt().await
}

pub fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    // Only an urgent seek is soon hedged. The askers of the rest go to another holder when this one fails.
    let answer = with(node, |node, request: Seek| async move {
        match request.lane.is_urgent() {
            true => answer(node, request).await,
            false => node.disk.unless_stuck(answer(node.clone(), request)).await,
        }
    });
    let find_repeats = with(node, |node, request| async move {
        node.disk.unless_stuck(find_repeats(node.clone(), request)).await
    });
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| answer(request)).task(move |request, _| find_repeats(request))
}

fn answer(node: Arc<LayoutStore>, request: Seek) -> BoxFuture<'static, Result<Answer>> {
    let Seek { wanted, lots, keys, lane, relayed_with } = request;
    let Some(askers) = relayed_with else {
        let work = move |segments: Vec<_>| timed(|| seek(&segments, &keys, &wanted));
        return async move { read(&node, &lots, lane, work).await.map(|(found, cpu)| (found, cpu, 0)) }
            .boxed();
    };
    let mut subject = Xxh3::new();
    (&wanted, &lots, lane.is_urgent(), lane == Lane::Reserved).hash(&mut subject);
    let for_keys = GATHER_FOR.1 * if lane.is_urgent() { 0 } else { keys.rows() as u32 };
    let (gather_for, relay) = ((GATHER_FOR.0 + for_keys).min(GATHER_AT_MOST), node.clone());
    let seek_all = move |keys| seek_merged(relay, (wanted, lots), keys, lane).boxed();
    let bytes = keys.decoded_bytes();
    node.seeking.batches.join(subject.digest128(), (keys, bytes), (askers, gather_for), seek_all).boxed()
}

/// A relay's work. Each asker is charged the same part of it.
async fn seek_merged(
    node: Arc<LayoutStore>,
    (wanted, lots): (Wanted, Vec<Lot>),
    keys: Vec<EncodedColumns>,
    lane: Lane,
) -> Result<Vec<Answer>> {
    let (askers, of) = (keys.len() as u32, wanted.clone());
    let (merged, merging) = lane.run(&node, move || timed(|| Merged::new(&keys, &of))).await?;
    let exchange = Exchange {
        node: &node,
        sought: &merged.sought,
        wanted: &wanted,
        lane,
        calls: watch::Sender::default(),
        received: 0.into(),
    };
    let (replies, spent) = summed(exchange.ask_holders(lots.iter().collect()).await?);
    let (answers, splitting) = lane.run(&node, move || timed(|| merged.answers(&replies, &wanted))).await?;
    let (cpu, bytes) = ((merging + spent.cpu + splitting) / askers, spent.bytes_moved / u64::from(askers));
    Ok(answers.into_iter().map(|found| (found, cpu, bytes)).collect())
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let began = thread_time()?;
    Ok((work()?, thread_time()? - began))
}

async fn find_repeats(node: Arc<LayoutStore>, request: FindRepeats) -> Result<bool> {
    let (FindRepeats { subject, wanted, lots, partition, priority }, proofs) =
        (request, node.seeking.proofs.clone());
    read(&node, &lots, priority.into(), move |segments| {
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

/// Does some work on the lots' segments.
async fn read<T: Send + 'static>(
    node: &Arc<LayoutStore>,
    lots: &[Lot],
    lane: Lane,
    work: impl FnOnce(Vec<Arc<Segment>>) -> Result<T> + Send + 'static,
) -> Result<T> {
    let located = lots.iter().flat_map(|Lot { segments, holders, mask_files, .. }| {
        segments.iter().map(|spec| copies::Wanted { spec, holders, mask_files })
    });
    let segments = node.segments(located.collect()).await?;
    let ids = segments.iter().map(|segment| segment.file_id()).collect_vec();
    let outcome = lane.run(node, move || work(segments)).await;
    if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
        node.distrust(&ids).await;
    }
    outcome
}
