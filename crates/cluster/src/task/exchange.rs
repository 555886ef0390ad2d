//! A worker's two parts in a shuffled join: sending parcels, and owning a range of keys.
//!
//! A sender only puts its parcels on its shelf. Owners fetch them when they are asked to meet, and keep what
//! they will need again. An owner that has lost its shelf fetches everything anew; a parcel that its sender
//! cannot supply is named in the reply, and the coordinator has it made again on another copy.

use std::collections::{HashMap, HashSet};
use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::{Border, Index, KeySummary, Parcel, Part, Program, Routing, Segments, Sent, Stop};
use ballpark_plan::Side;
use ballpark_transport::{Lease, Peers, Request};
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::shelf::{Claim, Label, Shelf};
use super::worker::thread_time;
use super::{Effort, Output, Stage, size};
use crate::WorkerNode;
use crate::pool::Priority;
use crate::scatter::Address;

const PULLS_AT_ONCE: usize = 8;
/// Parcels are fetched about this many bytes at a time, which bounds what is in memory and on no shelf.
const PULL_BYTES: u64 = 8 << 20;

/// Read some pairs of one side into parcels.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sending {
    pub side: Side,
    pub sampling: Sampling,
    pub pairs: Range<u32>,
    pub routing: Arc<Routing>,
    /// Left parcels of earlier pairs will never be asked for again.
    pub keep_left_from: u32,
    /// Leave out the rows that the summaries at hand rule out.
    pub sift: bool,
}

/// One partition's parcels of one sending are on a sender's shelf.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    pub side: Side,
    pub pairs: Range<u32>,
    pub partition: u32,
    pub sender: Address,
    /// Over all ranges.
    pub bytes: u64,
}

/// Join one range's border.
#[derive(Clone, Serialize, Deserialize)]
pub struct Meeting {
    pub range: u32,
    pub ranges: u32,
    /// The parcels to join. Those of the first `old` receipts have met each other already.
    pub receipts: Arc<Vec<Receipt>>,
    pub old: usize,
    pub right_is_whole: bool,
    /// Send the senders of the left side a summary of the right side's keys first.
    pub summarize: bool,
}

/// What the owners of a shuffled join saw.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Left rows that a key summary was asked about, and that it let through.
    pub sifted: [u64; 2],
    pub spilled_bytes: u64,
    /// Of parcels, in the round in which each was new.
    pub joined_bytes: u64,
    /// The CPU that went on indexing whole right sides.
    pub indexing: Duration,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.sifted = [0, 1].map(|at| self.sifted[at] + other.sifted[at]);
        self.spilled_bytes += other.spilled_bytes;
        self.joined_bytes += other.joined_bytes;
        self.indexing += other.indexing;
    }
}

/// A worker's state for one shuffled join.
#[derive(Default)]
pub struct Exchange {
    shelf: Shelf,
    /// By range. An owner's own, and those that a sender has been given.
    summaries: Mutex<HashMap<u32, Arc<KeySummary>>>,
    /// The parcels that were sifted as they were made.
    sifted: Mutex<HashSet<Label>>,
    /// The senders that have been given a range's summary.
    told: Mutex<HashSet<(u32, Address)>>,
    /// By range: an owner's index of the whole right side, where there was room to keep it.
    indexes: Mutex<HashMap<u32, KeptIndex>>,
}

struct KeptIndex {
    index: Arc<Index>,
    _claim: Arc<Claim>,
}

#[derive(Serialize, Deserialize)]
pub struct Pull {
    run: Uuid,
    priority: Priority,
    labels: Vec<Label>,
    /// Whether to hold back the rows that the range's summary rules out.
    sift: bool,
    /// It is sent once. A sender that has lost it lets every row through.
    summary: Option<Arc<KeySummary>>,
}

impl Request for Pull {
    const METHOD: &'static str = "pull";
    /// Nothing unless the sender has them all.
    type Reply = Option<(Vec<Parcel>, Traffic)>;
}

impl Exchange {
    pub(super) fn send(
        &self,
        node: &WorkerNode,
        program: &Program,
        Sending { side, sampling, pairs, routing, keep_left_from, sift }: Sending,
        (partitions, segments): (&[u32], &Segments),
        traffic: &mut Traffic,
        stop: Stop,
    ) -> Result<Output> {
        self.shelf.clear_left_before(keep_left_from);
        let summary = |range| self.summaries.lock().get(&range).cloned().filter(|_| sift);
        let summaries: Vec<_> = (0..routing.ranges() as u32).map(summary).collect();
        let (mut receipts, mut counts) = (Vec::new(), Vec::new());
        for &partition in partitions {
            let part = Part { partition, pairs: pairs.clone() };
            let Sent { parcels, counts: read, sifted } =
                program.send(side, (sampling, &part), (&routing, &summaries), segments, stop)?;
            let bytes = parcels.iter().map(|parcel| parcel.len() as u64).sum();
            let receipt =
                Receipt { side, pairs: part.pairs, partition, sender: node.address.as_str().into(), bytes };
            let labelled = (0..).map(|range| receipt.label(range)).zip(parcels).collect();
            let spilled_bytes = self.shelf.put(&node.tasks.room, labelled)?.1;
            *traffic += Traffic { sifted, spilled_bytes, ..Traffic::default() };
            let summarized = (0..).zip(&summaries).filter(|(_, summary)| summary.is_some());
            self.sifted.lock().extend(summarized.map(|(range, _)| receipt.label(range)));
            receipts.push(receipt);
            counts.push(read);
        }
        Ok(Output::Sent(receipts, counts))
    }
}

impl Receipt {
    fn label(&self, range: u32) -> Label {
        Label { side: self.side, first_pair: self.pairs.start, partition: self.partition, range }
    }
}

pub async fn supply(node: Arc<WorkerNode>, pull: Pull) -> Result<<Pull as Request>::Reply> {
    let run = node.tasks.run(pull.run);
    let parcels: Option<Vec<_>> = pull.labels.iter().map(|label| run.exchange.shelf.get(label)).collect();
    let (Some(parcels), Some(first)) = (parcels, pull.labels.first()) else { return Ok(None) };
    let is_sifted = pull.labels.iter().all(|label| run.exchange.sifted.lock().contains(label));
    let summary = {
        let mut summaries = run.exchange.summaries.lock();
        summaries.extend(pull.summary.map(|summary| (first.range, summary)));
        summaries.get(&first.range).cloned().filter(|_| pull.sift && !is_sifted)
    };
    let (Some(summary), Some(program)) = (summary, run.program.get().cloned()) else {
        return Ok(Some((parcels, Traffic::default())));
    };
    let sift = move || {
        let (mut kept, mut traffic) = (Vec::new(), Traffic::default());
        for parcel in &parcels {
            let (parcel, sifted) = program.sift(parcel, &summary)?;
            traffic += Traffic { sifted, ..Traffic::default() };
            kept.push(parcel);
        }
        Ok(Some((kept, traffic)))
    };
    node.tasks.dispatcher.pool.run(pull.priority, sift).await
}

/// An owner, collecting what one meeting needs.
pub struct Collector<'a> {
    pub node: &'a Arc<WorkerNode>,
    pub exchange: &'a Arc<Exchange>,
    pub program: &'a Arc<Program>,
    pub stage: &'a Stage,
    pub meeting: &'a Meeting,
    pub lease: &'a Lease,
    pub effort: Mutex<Effort>,
}

impl Collector<'_> {
    /// The border, or else the receipts whose parcels could not be had.
    pub async fn border(&self) -> Result<Result<Border, Vec<usize>>> {
        let Meeting { range, old, right_is_whole, summarize, .. } = *self.meeting;
        let mut border = Border::default();
        let mut summary = None;
        for side in [Side::Right, Side::Left] {
            let (parcels, missing) = self.side(side, summary.take()).await?;
            if !missing.is_empty() {
                return Ok(Err(missing));
            }
            if side == Side::Right && right_is_whole {
                let right = || parcels.iter().map(|(_, parcel)| parcel.clone()).collect();
                border.whole_right = Some(self.index(range, right()).await?);
                if summarize {
                    summary = Some(self.summary(range, right()).await?);
                }
            }
            for (receipt, parcel) in parcels {
                let age = if receipt < old { &mut border.old } else { &mut border.new };
                age[side as usize].push(parcel);
            }
        }
        self.effort.lock().traffic.joined_bytes = border.new.iter().flatten().map(|it| it.len() as u64).sum();
        Ok(Ok(border))
    }

    async fn index(&self, range: u32, right: Vec<Parcel>) -> Result<Arc<Index>> {
        if let Some(kept) = self.exchange.indexes.lock().get(&range) {
            return Ok(kept.index.clone());
        }
        let (program, lease) = (self.program.clone(), self.lease.clone());
        let build = move || {
            let began = thread_time()?;
            let index = program.index_right(&right, &|| lease.check())?;
            Ok((Arc::new(index), thread_time()? - began))
        };
        let (index, cpu) = self.node.tasks.dispatcher.pool.run(self.stage.priority, build).await?;
        let traffic = Traffic { indexing: cpu, ..Traffic::default() };
        *self.effort.lock() += Effort { cpu, traffic, ..Effort::default() };
        if let Some(claim) = self.node.tasks.room.claim(index.bytes()) {
            self.exchange.indexes.lock().insert(range, KeptIndex { index: index.clone(), _claim: claim });
        }
        Ok(index)
    }

    async fn summary(&self, range: u32, right: Vec<Parcel>) -> Result<Arc<KeySummary>> {
        if let Some(known) = self.exchange.summaries.lock().get(&range) {
            return Ok(known.clone());
        }
        let program = self.program.clone();
        let made =
            self.node.tasks.dispatcher.pool.run(self.stage.priority, move || program.summarize(&right));
        let made = Arc::new(made.await?);
        self.exchange.summaries.lock().insert(range, made.clone());
        Ok(made)
    }

    /// One side's parcels by receipt, and the receipts of those that are missing.
    async fn side(
        &self,
        side: Side,
        summary: Option<Arc<KeySummary>>,
    ) -> Result<(Vec<(usize, Parcel)>, Vec<usize>)> {
        let Meeting { range, ranges, receipts, .. } = self.meeting;
        let (mut parcels, mut absent) = (Vec::new(), HashMap::<&Address, Vec<usize>>::new());
        for (at, receipt) in receipts.iter().enumerate().filter(|(_, receipt)| receipt.side == side) {
            match self.exchange.shelf.get(&receipt.label(*range)) {
                Some(parcel) => parcels.push((at, parcel)),
                None => absent.entry(&receipt.sender).or_default().push(at),
            }
        }
        let mut from_senders = Vec::new();
        for (sender, wanted) in absent {
            let mut bytes = 0;
            let pull_of = |&at: &usize| {
                bytes += receipts[at].bytes / u64::from(*ranges);
                bytes / PULL_BYTES
            };
            let pulls =
                wanted.into_iter().chunk_by(pull_of).into_iter().map(|(_, pull)| pull.collect()).collect();
            from_senders.push(self.pull_all(sender, pulls, summary.clone()));
        }
        let mut missing = Vec::new();
        for pulled in stream::iter(from_senders).buffer_unordered(PULLS_AT_ONCE).collect::<Vec<_>>().await {
            let (got, lacking) = pulled?;
            parcels.extend(got);
            missing.extend(lacking);
        }
        Ok((parcels, missing))
    }

    async fn pull_all(
        &self,
        sender: &Address,
        pulls: Vec<Vec<usize>>,
        summary: Option<Arc<KeySummary>>,
    ) -> Result<(Vec<(usize, Parcel)>, Vec<usize>)> {
        let (Stage { run, priority, .. }, told) = (self.stage, (self.meeting.range, sender.clone()));
        let mut parcels = Vec::new();
        for (done, wanted) in pulls.iter().enumerate() {
            let labels =
                wanted.iter().map(|&at| self.meeting.receipts[at].label(self.meeting.range)).collect();
            let sift = summary.is_some();
            let summary = summary.clone().filter(|_| !self.exchange.told.lock().contains(&told));
            let pull = Pull { run: *run, priority: *priority, labels, sift, summary };
            let reply = ask(&self.node.peers, sender, &pull).await?;
            let bytes_moved = size(&pull) + size(&reply);
            let Some((pulled, mut traffic)) = reply else { return Ok((parcels, pulls[done..].concat())) };
            self.exchange.told.lock().extend(pull.summary.map(|_| told.clone()));

            let (exchange, room) = (self.exchange.clone(), self.node.tasks.room.clone());
            let labelled = pull.labels.into_iter().zip(pulled).collect();
            let (kept, spilled) =
                crate::copies::blocking(move || exchange.shelf.put(&room, labelled)).await?;
            traffic.spilled_bytes += spilled;
            *self.effort.lock() += Effort { bytes_moved, traffic, ..Effort::default() };
            parcels.extend(wanted.iter().copied().zip(kept));
        }
        Ok((parcels, Vec::new()))
    }
}

/// Gives up on a sender as soon as it falls silent, since its parcels are quickly made again.
async fn ask(peers: &Peers, sender: &Address, pull: &Pull) -> Result<<Pull as Request>::Reply> {
    let silence = async {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            if peers.is_silent(sender) {
                return;
            }
        }
    };
    tokio::select! {
        reply = peers.call(sender, pull) => reply.or_else(|error| if error.is_transient() { Ok(None) } else { Err(error) }),
        () = silence => Ok(None),
    }
}
