//! One partition's rows in any number of spools: cutting them into builds, and fetching a build's rows.
//!
//! Every builder needs something of every reader, which is the one square in a load. So a coordinator keeps only a few
//! numbers for each, and a builder asks a node once for all that it has, as far as that is little.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{PartitionId, unpack_shares};
use ballpark_transport::{Peers, Request, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::build::{MOST_BUDGET_MIB, memory_mib};
use super::spool::{Lent, Place, READ_BYTES, ReadSpools, Stretch};
use crate::Replication;

/// A worker has room for two such builds. One reads while another computes.
const BUILD_MIB: u64 = MOST_BUDGET_MIB as u64 / 2;
/// Of full size. There are more if they are smaller, since those wait for round trips.
const FEWEST_REQUESTS_AT_ONCE: u64 = 8;
const MOST_REQUESTS_AT_ONCE: u64 = 32;

/// What a builder needs to know to read one partition's rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SpooledRows {
    reads: Vec<Read>,
    /// The address of the coordinator that has had other nodes spool them. A builder that is cut off from one asks there.
    relay: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Read {
    place: Arc<Place>,
    stretch: Stretch,
}

impl Lent {
    fn reads(self) -> impl Iterator<Item = Read> {
        self.stretches.into_iter().map(move |stretch| Read { place: self.place.clone(), stretch })
    }

    pub fn by_partition(self) -> impl Iterator<Item = (Option<PartitionId>, SpooledRows)> {
        let all = self.reads().map(|read| (read.stretch.partition, read)).into_group_map().into_iter();
        all.sorted_by_key(|it| it.0).map(|(partition, reads)| (partition, SpooledRows { reads, relay: None }))
    }
}

/// The rows of a load that have been spooled, and not yet given to a builder.
pub(super) struct Backlog {
    relay: String,
    /// A load of no more rows stays one segment.
    few_rows: u64,
    rows: u64,
    holders: HashSet<String>,
    partitions: BTreeMap<Option<PartitionId>, Waiting>,
}

#[derive(Default)]
struct Waiting {
    /// Each with its spool's number.
    reads: Vec<(usize, Read)>,
    rows: u64,
    decoded_bytes: u64,
}

impl Backlog {
    pub fn new(relay: &str, few_rows: u64) -> Self {
        Self { relay: relay.into(), few_rows, rows: 0, holders: HashSet::new(), partitions: BTreeMap::new() }
    }

    /// Of all that has ever been added.
    pub fn holders_and_rows(&self) -> (HashSet<String>, u64) {
        (self.holders.clone(), self.rows)
    }

    /// Returns the builds that can begin. Half a build's worth is always left, so that the last is no crumb, and a spool
    /// that comes a little late is still built with its neighbours.
    pub fn add(&mut self, number: usize, spool: Lent) -> Vec<(Option<PartitionId>, SpooledRows)> {
        let mut ready = Vec::new();
        self.holders.extend((!spool.stretches.is_empty()).then(|| spool.place.address.clone()));
        for read in spool.reads() {
            let Stretch { partition, rows, decoded_bytes, .. } = read.stretch;
            let waiting = self.partitions.entry(partition).or_default();
            waiting.reads.push((number, read));
            waiting.rows += rows;
            waiting.decoded_bytes += decoded_bytes;
            self.rows += rows;
            if self.rows > self.few_rows
                && memory_mib(waiting.rows, waiting.decoded_bytes) >= BUILD_MIB * 3 / 2
            {
                ready.push((
                    partition,
                    SpooledRows { reads: waiting.take_first(), relay: Some(self.relay.clone()) },
                ));
            }
        }
        ready
    }

    /// The builds of all that is left: the first of every partition, then the second, and so on.
    pub fn finish(&mut self) -> Vec<(Option<PartitionId>, SpooledRows)> {
        let mut partitions =
            std::mem::take(&mut self.partitions).into_iter().map(|(at, it)| (at, it.reads)).collect_vec();
        if self.rows <= self.few_rows {
            partitions = vec![(None, partitions.into_iter().flat_map(|(_, reads)| reads).collect())];
        }
        let mut builds = Vec::new();
        for (partition, reads) in partitions {
            let reads = reads.into_iter().sorted_by_key(|it| it.0).map(|(_, read)| read).collect();
            let all = SpooledRows { reads, relay: Some(self.relay.clone()) };
            let parts = memory_mib(all.rows(), all.decoded_bytes()).div_ceil(BUILD_MIB).max(1);
            builds
                .extend(all.parts(parts as usize).enumerate().map(|(turn, rows)| (turn, (partition, rows))));
        }
        builds.into_iter().sorted_by_key(|it| it.0).map(|(_, build)| build).collect()
    }
}

impl Waiting {
    /// One build's worth. Files are mostly named in order of time, so it has a short span of that, and few and narrow bands.
    fn take_first(&mut self) -> Vec<Read> {
        self.reads.sort_by_key(|it| it.0);
        let (mut count, mut rows, mut bytes) = (0, 0, 0);
        for (_, Read { stretch, .. }) in &self.reads {
            if count > 0 && memory_mib(rows + stretch.rows, bytes + stretch.decoded_bytes) > BUILD_MIB {
                break;
            }
            (count, rows, bytes) = (count + 1, rows + stretch.rows, bytes + stretch.decoded_bytes);
        }
        self.rows -= rows;
        self.decoded_bytes -= bytes;
        self.reads.drain(..count).map(|(_, read)| read).collect()
    }
}

impl SpooledRows {
    pub fn rows(&self) -> u64 {
        self.reads.iter().map(|read| read.stretch.rows).sum()
    }

    pub fn decoded_bytes(&self) -> u64 {
        self.reads.iter().map(|read| read.stretch.decoded_bytes).sum()
    }

    /// The same rows, in order, in about so many parts of one size, as far as there are reads.
    pub fn parts(&self, parts: usize) -> impl Iterator<Item = Self> {
        let (each, mut bytes) = (self.decoded_bytes().div_ceil(parts as u64).max(1), 0);
        let ends_part = move |read: &Read| {
            let part = bytes / each;
            bytes += read.stretch.decoded_bytes;
            bytes / each > part
        };
        self.reads
            .split_inclusive(ends_part)
            .map(|reads| Self { reads: reads.into(), relay: self.relay.clone() })
    }

    /// Which of the reads go in one request.
    fn requests(&self) -> Vec<Vec<usize>> {
        let by_node = (0..self.reads.len()).into_group_map_by(|&at| &self.reads[at].place.address);
        let mut requests: Vec<Vec<usize>> = Vec::new();
        for reads in by_node.into_values() {
            let mut room = 0;
            for at in reads {
                let bytes = self.reads[at].stretch.decoded_bytes.max(1);
                if bytes > room {
                    requests.push(Vec::new());
                    room = READ_BYTES;
                }
                requests.last_mut().expect("there is one").push(at);
                room = room.saturating_sub(bytes);
            }
        }
        requests
    }

    /// Each builder asks in another order, or all would ask the same few nodes at once. A node that is slow to answer holds
    /// up no request but its own.
    pub async fn read(&self, peers: &Peers, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
        let mut requests = self.requests();
        requests.shuffle(&mut rand::rng());
        let usual_bytes = (self.decoded_bytes() / requests.len().max(1) as u64).max(1);
        let at_once = (FEWEST_REQUESTS_AT_ONCE * READ_BYTES / usual_bytes)
            .clamp(FEWEST_REQUESTS_AT_ONCE, MOST_REQUESTS_AT_ONCE);
        let replies = stream::iter(requests).map(|reads| async move {
            let wanted = reads.iter().map(|&at| (self.reads[at].place.spool, self.reads[at].stretch.clone()));
            let (holder, schema) = (&self.reads[reads[0]].place.address, schema.clone());
            let pieces = self.fetch(peers, holder, ReadSpools(wanted.collect())).await?;
            let unpack = move |(at, pieces): (usize, Vec<Bytes>)| Ok((at, unpack_shares(&pieces, &schema)?));
            blocking(move || reads.into_iter().zip(pieces).map(unpack).collect::<Result<Vec<_>>>()).await
        });
        let batches: Vec<_> = replies.buffer_unordered(at_once as usize).try_concat().await?;
        let batches = batches.into_iter().sorted_by_key(|it| it.0).map(|(_, batch)| batch).collect_vec();
        match batches.iter().map(|batch| batch.num_rows() as u64).sum::<u64>() {
            rows if rows == self.rows() => Ok(batches),
            rows => Err(Error::bug(format!("read {rows} of {} spooled rows", self.rows()))),
        }
    }

    async fn fetch(&self, peers: &Peers, holder: &str, request: ReadSpools) -> Result<Vec<Vec<Bytes>>> {
        let Some(relay) = self.relay.as_ref().filter(|relay| *relay != holder) else {
            return peers.call(holder, &request).await;
        };
        if !peers.is_silent(holder) {
            match peers.call(holder, &request).await {
                Err(error) if error.code == Code::Unreachable => {}
                outcome => return outcome,
            }
        }
        peers.call(relay, &RelaySpools { holder: holder.into(), request }).await
    }
}

/// Read this for me, from the worker at this address.
#[derive(Serialize, Deserialize)]
struct RelaySpools {
    holder: String,
    request: ReadSpools,
}

impl Request for RelaySpools {
    const METHOD: &'static str = "relay_spools";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<Vec<Bytes>>;
}

pub fn relay_routes(router: Router, replication: &Arc<Replication>) -> Router {
    router.call(with(replication, |replication, RelaySpools { holder, request }| async move {
        if replication.catalog.known().workers.values().all(|worker| worker.address != holder) {
            return Err(Error::transient(Code::Unreachable, format!("there is no worker at {holder}")));
        }
        replication.peers.call(&holder, &request).await
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With so many rows of 64 bytes in each of so many partitions.
    fn spool(number: usize, node: usize, partitions: u32, rows: u64) -> Lent {
        let stretch = |at| Stretch {
            partition: Some(PartitionId::new(at, partitions)),
            pieces: 0..1,
            rows,
            decoded_bytes: 64 * rows,
        };
        let place = Arc::new(Place { address: node.to_string(), spool: number as u128 });
        Lent { place, stretches: (0..partitions).map(stretch).collect() }
    }

    fn spools_of(rows: &SpooledRows) -> Vec<u128> {
        rows.reads.iter().map(|read| read.place.spool).collect()
    }

    #[test]
    fn builds_begin_before_the_last_spool_and_take_each_once_and_in_order() {
        let mut backlog = Backlog::new("relay", 1000);
        // Neighbours come the wrong way round. Eight spools fill a build.
        let mut builds =
            (0..26).flat_map(|at| backlog.add(at ^ 1, spool(at ^ 1, 0, 2, 1 << 20))).collect_vec();
        assert_eq!(builds.len(), 2 * 2);
        builds.extend(backlog.finish());
        for (_, own) in builds.into_iter().into_group_map() {
            assert_eq!(own.iter().map(|it| it.reads.len()).collect_vec(), [8, 8, 5, 5]);
            assert_eq!(own.iter().flat_map(spools_of).collect_vec(), (0..26).collect_vec());
        }
    }

    #[test]
    fn a_small_load_from_many_files_is_one_build_that_asks_each_node_once() {
        let mut backlog = Backlog::new("relay", 1 << 20);
        assert!((0..800).all(|at| backlog.add(at, spool(at, at % 400, 32, 1)).is_empty()));
        let [(None, rows)] = &backlog.finish()[..] else { panic!("it is not one whole build") };
        assert_eq!((rows.rows(), rows.requests().len()), (800 * 32, 400));
        assert!(Backlog::new("relay", 10).finish().is_empty());
    }
}
