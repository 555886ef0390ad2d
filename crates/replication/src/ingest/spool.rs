//! A load's rows on the disk of the node that routed them, from when they are routed until their segments are safe.
//!
//! A spool is a file with no name, so a load that ends in any way, a crash included, leaves nothing. It is
//! never synced: until the commit, the client or the store still has the rows. It is made of *pieces*, each of which is one
//! partition's share of one block of rows. Builders read those over the network, as [`spooled`](super::spooled) says.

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
use ballpark_error::{Code, Error, Result};
use ballpark_node::disk::Disk;
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{PartitionId, Share};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A builder holds one partition's share of a spool in memory. The more that is, the larger its time bands.
const BUILD_ROWS: u64 = 16 << 20;
const BUILD_BYTES: u64 = 1 << 30;
/// However little disk is free, a spool smaller than this would only make crumbs.
const LEAST_SPOOL_BYTES: u64 = 64 << 20;
/// Decoded. A build is cut into parts between reads, so this is far less than the least that a builder can hold.
pub(super) const READ_BYTES: u64 = 4 << 20;

pub fn to_ipc(batch: &RecordBatch, compression: Option<CompressionType>) -> Result<Vec<u8>> {
    let options = IpcWriteOptions::default().try_with_compression(compression)?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), options)?;
    writer.write(batch)?;
    Ok(writer.into_inner()?)
}

pub fn from_ipc(bytes: &[u8]) -> Result<Vec<RecordBatch>> {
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

pub struct Spool {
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

    pub(super) fn append(&self, partition: Option<PartitionId>, piece: &Share) -> Result<()> {
        let Share { rows, decoded_bytes, ref bytes } = *piece;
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

    /// For rows of any columns, which only [`Self::read_back`] can read.
    pub(super) fn append_as_it_is(&self, batch: &RecordBatch) -> Result<()> {
        self.append(
            None,
            &Share { bytes: to_ipc(batch, Some(CompressionType::LZ4_FRAME))?, ..Share::default() },
        )
    }

    /// In the order in which they came.
    pub(super) fn read_back(&self) -> Result<Vec<RecordBatch>> {
        let extents = Vec::from_iter(self.contents.lock().shares.values().flatten().copied());
        extents.into_iter().map(|extent| from_ipc(&self.read_piece(extent)?)).flatten_ok().collect()
    }

    fn read(&self, Stretch { partition, pieces, .. }: Stretch) -> Result<Vec<Bytes>> {
        let pieces = pieces.start as usize..pieces.end as usize;
        let extents =
            self.contents.lock().shares.get(&partition).and_then(|all| Some(all.get(pieces)?.to_vec()));
        let extents = extents.ok_or_else(|| Error::user(Code::BadRequest, "the spool has no such pieces"))?;
        extents.into_iter().map(|extent| self.read_piece(extent)).collect()
    }

    fn read_piece(&self, extent: Extent) -> Result<Bytes> {
        let mut bytes = vec![0; extent.length];
        self.file.read_exact_at(&mut bytes, extent.offset)?;
        if crc32fast::hash(&bytes) != extent.checksum {
            return Err(Error::transient(Code::Corrupt, "a disk damaged the rows; load them again"));
        }
        Ok(bytes.into())
    }
}

fn cannot_write(error: std::io::Error) -> Error {
    Error::from(error).during("nothing was loaded, since a node could not put the rows on its disk")
}

/// The spools that builders can read.
#[derive(Default)]
pub struct Spools(Mutex<HashMap<u128, Arc<Spool>>>);

/// Keeps a spool readable.
pub struct Offered {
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
    pub fn lent(&self) -> Lent {
        let mut stretches: Vec<Stretch> = Vec::new();
        for (&partition, extents) in &self.spool.contents.lock().shares {
            for (at, &Extent { rows, decoded_bytes, .. }) in (0..).zip(extents) {
                let has_room =
                    |last: &&mut Stretch| at > 0 && last.decoded_bytes + decoded_bytes <= READ_BYTES;
                match stretches.last_mut().filter(has_room) {
                    Some(last) => {
                        last.pieces.end += 1;
                        last.rows += rows;
                        last.decoded_bytes += decoded_bytes;
                    }
                    None => stretches.push(Stretch { partition, pieces: at..at + 1, rows, decoded_bytes }),
                }
            }
        }
        Lent { place: Arc::new(Place { address: self.address.clone(), spool: self.id }), stretches }
    }
}

/// A spool as others know it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lent {
    pub place: Arc<Place>,
    /// By partition.
    pub(super) stretches: Vec<Stretch>,
}

#[derive(Serialize, Deserialize)]
pub struct Place {
    pub address: String,
    pub spool: u128,
}

/// Some of one partition's pieces. It names them by their numbers, since a coordinator could not hold where each piece
/// of a large import lies.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stretch {
    pub partition: Option<PartitionId>,
    pub pieces: Range<u32>,
    pub rows: u64,
    pub decoded_bytes: u64,
}

impl Drop for Offered {
    fn drop(&mut self) {
        self.spools.0.lock().remove(&self.id);
    }
}

/// How many builders would be filled by pieces of so many rows and decoded bytes.
fn builds_worth(pieces: impl Iterator<Item = (u64, u64)>) -> f64 {
    let (rows, bytes) = pieces.fold((0, 0), |all, piece| (all.0 + piece.0, all.1 + piece.1));
    (rows as f64 / BUILD_ROWS as f64).max(bytes as f64 / BUILD_BYTES as f64)
}

/// Give the pieces of these stretches, each of the spool with that id.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadSpools(pub Vec<(u128, Stretch)>);

impl Request for ReadSpools {
    const METHOD: &'static str = "read_spools";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<Vec<Bytes>>;
}

pub fn routes(router: Router, spools: &Arc<Spools>, disk: &Arc<Disk>) -> Router {
    router.call(with(&Arc::new((spools.clone(), disk.clone())), |both, ReadSpools(wanted)| async move {
        let (spools, disk) = &*both;
        let spools = spools.clone();
        let read = move |(id, stretch): (u128, Stretch)| {
            let spool = spools.0.lock().get(&id).cloned();
            // Its node has restarted, or its lease has lapsed. Only spooling the rows again mends that.
            let lost = || Error::transient(Code::SpoolLost, "a node no longer has the rows that it had read");
            spool.ok_or_else(lost)?.read(stretch)
        };
        disk.unless_reads_stick(blocking(move || wanted.into_iter().map(read).collect())).await
    }))
}
