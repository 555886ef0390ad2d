//! A load's rows on the disk of the node that routed them, from when they are routed until their segments are safe.
//!
//! A spool is a file with no name, so a load that ends in any way, a crash included, leaves nothing. It is
//! never synced: until the commit, the client or the store still has the rows. Builders read it over the network:
//! from the node that has it, or through their coordinator if they are cut off from that node.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use ballpark_error::{Error, Result};
use ballpark_storage::PartitionId;
use ballpark_transport::{Peers, Request, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::build::{MOST_BUDGET_MIB, memory_mib};
use crate::Coordinator;
use crate::copies::{blocking, with};
use crate::disk::Disk;

/// A builder holds one partition's share of a spool in memory. The more that is, the larger its time bands.
const BUILD_ROWS: u64 = 16 << 20;
const BUILD_BYTES: u64 = 1 << 30;
/// However little disk is free, a spool smaller than this would only make crumbs.
const LEAST_SPOOL_BYTES: u64 = 64 << 20;
/// Decoded. A build is cut into parts between reads, so this is far less than the least that a builder can hold.
const READ_BYTES: u64 = 4 << 20;
const READS_AT_ONCE: usize = 8;

/// Some rows of one partition, encoded.
pub(super) struct Piece {
    partition: Option<PartitionId>,
    rows: u64,
    decoded_bytes: u64,
    bytes: Vec<u8>,
}

impl Piece {
    pub fn encode(partition: Option<PartitionId>, batch: &RecordBatch, decoded_bytes: usize) -> Result<Self> {
        let (rows, decoded_bytes) = (batch.num_rows() as u64, decoded_bytes as u64);
        Ok(Self { partition, rows, decoded_bytes, bytes: to_ipc(batch, Some(CompressionType::LZ4_FRAME))? })
    }
}

pub(crate) fn to_ipc(batch: &RecordBatch, compression: Option<CompressionType>) -> Result<Vec<u8>> {
    let options = IpcWriteOptions::default().try_with_compression(compression)?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), options)?;
    writer.write(batch)?;
    Ok(writer.into_inner()?)
}

pub(crate) fn from_ipc(bytes: &[u8]) -> Result<Vec<RecordBatch>> {
    Ok(StreamReader::try_new(bytes, None)?.collect::<Result<_, _>>()?)
}

/// Where a piece lies in the file.
#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    length: usize,
    checksum: u32,
    rows: u64,
    decoded_bytes: u64,
}

pub(crate) struct Spool {
    file: File,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    length: u64,
    shares: BTreeMap<Option<PartitionId>, Vec<Extent>>,
}

impl Spool {
    pub fn create(dir: &Path) -> Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(dir).map_err(cannot_write)?, contents: Mutex::default() })
    }

    pub(super) fn append(&self, piece: &Piece) -> Result<()> {
        let Piece { partition, rows, decoded_bytes, ref bytes } = *piece;
        let (length, checksum) = (bytes.len(), crc32fast::hash(bytes));
        let offset = {
            let mut contents = self.contents.lock();
            let offset = contents.length;
            contents.length += length as u64;
            let extent = Extent { offset, length, checksum, rows, decoded_bytes };
            contents.shares.entry(partition).or_default().push(extent);
            offset
        };
        self.file.write_all_at(bytes, offset).map_err(cannot_write)
    }

    /// Full when some partition has all that a builder can take, or the file is a quarter of the size of the
    /// free space: the next spool needs room too, and on one machine so do the segments.
    pub fn is_full(&self) -> Result<bool> {
        let disk = nix::sys::statvfs::fstatvfs(&self.file).map_err(std::io::Error::from)?;
        let free = disk.blocks_available() * disk.fragment_size();
        let contents = self.contents.lock();
        let is_enough =
            |share: &Vec<Extent>| builds_worth(share.iter().map(|it| (it.rows, it.decoded_bytes))) >= 1.0;
        Ok(contents.length >= (free / 4).max(LEAST_SPOOL_BYTES) || contents.shares.values().any(is_enough))
    }

    fn read(&self, ReadSpool { partition, pieces, .. }: ReadSpool) -> Result<Vec<Bytes>> {
        let extents =
            self.contents.lock().shares.get(&partition).and_then(|all| Some(all.get(pieces)?.to_vec()));
        let extents = extents.ok_or_else(|| Error::user("bad_request", "the spool has no such pieces"))?;
        extents.into_iter().map(|extent| self.read_piece(extent)).collect()
    }

    fn read_piece(&self, extent: Extent) -> Result<Bytes> {
        let mut bytes = vec![0; extent.length];
        self.file.read_exact_at(&mut bytes, extent.offset)?;
        if crc32fast::hash(&bytes) != extent.checksum {
            return Err(Error::transient("corrupt", "a disk damaged the rows; load them again"));
        }
        Ok(bytes.into())
    }
}

fn cannot_write(error: std::io::Error) -> Error {
    Error::from(error).during("nothing was loaded, since a node could not put the rows on its disk")
}

/// The spools that builders can read.
#[derive(Default)]
pub(super) struct Spools(Mutex<HashMap<u128, Arc<Spool>>>);

/// Keeps a spool readable.
pub(super) struct Offered {
    spools: Arc<Spools>,
    spool: Arc<Spool>,
    id: u128,
    address: String,
}

impl Spools {
    pub fn offer(self: &Arc<Self>, spool: Spool, address: &str) -> Offered {
        let (id, spool) = (rand::random(), Arc::new(spool));
        self.0.lock().insert(id, spool.clone());
        Offered { spools: self.clone(), spool, id, address: address.into() }
    }
}

impl Offered {
    pub fn partitions(&self) -> impl Iterator<Item = (Option<PartitionId>, SpooledRows)> {
        let shares = self.spool.contents.lock().shares.clone();
        shares.into_iter().map(|(partition, extents)| {
            let mut reads: Vec<Read> = Vec::new();
            for (at, Extent { rows, decoded_bytes, .. }) in extents.into_iter().enumerate() {
                match reads.last_mut().filter(|last| last.decoded_bytes + decoded_bytes <= READ_BYTES) {
                    Some(last) => {
                        last.request.pieces.end += 1;
                        last.rows += rows;
                        last.decoded_bytes += decoded_bytes;
                    }
                    None => {
                        let request = ReadSpool { spool: self.id, partition, pieces: at..at + 1 };
                        reads.push(Read { address: self.address.clone(), request, rows, decoded_bytes });
                    }
                }
            }
            reads.shrink_to_fit();
            (partition, SpooledRows { reads, relay: None })
        })
    }
}

impl Drop for Offered {
    fn drop(&mut self) {
        self.spools.0.lock().remove(&self.id);
    }
}

/// What a builder needs to know to read one partition's rows: which requests to send, and to whom.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SpooledRows {
    reads: Vec<Read>,
    /// The address of the coordinator that has had other nodes spool them.
    relay: Option<String>,
}

/// It names pieces by their numbers, since a coordinator could not hold where each piece of a large import lies.
#[derive(Clone, Serialize, Deserialize)]
struct Read {
    address: String,
    request: ReadSpool,
    rows: u64,
    decoded_bytes: u64,
}

impl SpooledRows {
    pub(super) fn addresses(&self) -> impl Iterator<Item = &String> {
        self.reads.iter().map(|read| &read.address)
    }

    pub fn rows(&self) -> u64 {
        self.reads.iter().map(|read| read.rows).sum()
    }

    pub fn decoded_bytes(&self) -> u64 {
        self.reads.iter().map(|read| read.decoded_bytes).sum()
    }

    /// The same rows, in order, in about so many parts of one size, as far as there are reads.
    pub fn parts(&self, parts: usize) -> impl Iterator<Item = Self> {
        let (each, mut bytes) = (self.decoded_bytes().div_ceil(parts as u64).max(1), 0);
        let ends_part = move |read: &Read| {
            let part = bytes / each;
            bytes += read.decoded_bytes;
            bytes / each > part
        };
        self.reads
            .split_inclusive(ends_part)
            .map(|reads| Self { reads: reads.into(), relay: self.relay.clone() })
    }

    /// One partition's shares of many spools, as builds of which a worker has room for two. One reads while another computes.
    pub(super) fn builds(shares: Vec<Self>, relay: &str) -> Vec<Self> {
        let all = Self {
            reads: shares.into_iter().flat_map(|share| share.reads).collect(),
            relay: Some(relay.into()),
        };
        let builds = memory_mib(all.rows(), all.decoded_bytes()).div_ceil(u64::from(MOST_BUDGET_MIB / 2));
        all.parts(builds.max(1) as usize).collect()
    }

    /// Each builder begins at another place, or all of them would ask the same few nodes at once.
    pub async fn read(&self, peers: &Peers) -> Result<Vec<RecordBatch>> {
        let (mut reads, first) = (self.reads.clone(), rand::random_range(0..=self.reads.len()));
        reads.rotate_left(first);
        let reads = stream::iter(reads).map(|Read { address, request, .. }| async move {
            let pieces = self.fetch(peers, address, request).await?;
            let decode = move || pieces.iter().map(|piece| from_ipc(piece)).collect::<Result<Vec<_>>>();
            Ok::<_, Error>(blocking(decode).await?.concat())
        });
        let mut batches: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        batches.rotate_right(first);
        let batches: Vec<RecordBatch> = batches.concat();
        match batches.iter().map(|batch| batch.num_rows() as u64).sum::<u64>() {
            rows if rows == self.rows() => Ok(batches),
            rows => Err(Error::bug(format!("read {rows} of {} spooled rows", self.rows()))),
        }
    }

    async fn fetch(&self, peers: &Peers, holder: String, request: ReadSpool) -> Result<Vec<Bytes>> {
        let Some(relay) = self.relay.as_ref().filter(|relay| **relay != holder) else {
            return peers.call(&holder, &request).await;
        };
        if !peers.is_silent(&holder) {
            match peers.call(&holder, &request).await {
                Err(error) if error.code == "unreachable" => {}
                outcome => return outcome,
            }
        }
        peers.call(relay, &RelaySpool { holder, request }).await
    }
}

/// How many builders would be filled by pieces of so many rows and decoded bytes.
fn builds_worth(pieces: impl Iterator<Item = (u64, u64)>) -> f64 {
    let (rows, bytes) = pieces.fold((0, 0), |all, piece| (all.0 + piece.0, all.1 + piece.1));
    (rows as f64 / BUILD_ROWS as f64).max(bytes as f64 / BUILD_BYTES as f64)
}

/// The code of the error for a spool whose node has restarted, or whose lease has lapsed. Only spooling its rows again mends that.
pub(super) const SPOOL_LOST: &str = "spool_lost";

#[derive(Clone, Serialize, Deserialize)]
struct ReadSpool {
    spool: u128,
    partition: Option<PartitionId>,
    pieces: Range<usize>,
}

impl Request for ReadSpool {
    const METHOD: &'static str = "read_spool";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<Bytes>;
}

/// Read this for me, from the worker at this address.
#[derive(Serialize, Deserialize)]
struct RelaySpool {
    holder: String,
    request: ReadSpool,
}

impl Request for RelaySpool {
    const METHOD: &'static str = "relay_spool";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<Bytes>;
}

pub(super) fn relay_routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router.call(with(coordinator, |coordinator, RelaySpool { holder, request }| async move {
        if coordinator.catalog.known().workers.values().all(|worker| worker.address != holder) {
            return Err(Error::transient("unreachable", format!("there is no worker at {holder}")));
        }
        coordinator.peers.call(&holder, &request).await
    }))
}

pub(super) fn routes(router: Router, spools: &Arc<Spools>, disk: &Arc<Disk>) -> Router {
    router.call(with(&Arc::new((spools.clone(), disk.clone())), |both, request: ReadSpool| async move {
        let (spools, disk) = &*both;
        let spool = spools.0.lock().get(&request.spool).cloned();
        let spool = spool
            .ok_or_else(|| Error::transient(SPOOL_LOST, "a node no longer has the rows that it had read"))?;
        disk.unless_reads_stick(blocking(move || spool.read(request))).await
    }))
}
