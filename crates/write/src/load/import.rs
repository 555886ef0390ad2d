//! A load whose files the workers read for themselves, from an object store. No row passes through the coordinator.
//!
//! The files are cut into chunks, large Parquet files by their row groups, which workers take from one queue. A worker routes a chunk's rows into a spool on its
//! own disk, and each partition's builder then reads its share from all the spools. The rest is as for any load.
//!
//! [`readers`](super::readers) says who reads what. The spools are kept on [`leases`](ballpark_replication::ingest::Spooler), and a partition is built
//! as soon as they have enough of it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ballpark_catalog::Definition;
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{File, Reading};
use ballpark_memory::RepeatedWork;
use ballpark_node::with;
use ballpark_replication::Replication;
use ballpark_replication::copies::Fleet;
use ballpark_replication::ingest::{Delivery, Shares, Spool, blocks, digest_of, split};
use ballpark_scheduler::pool::blocking;
use ballpark_transport::{Request, Router};
use futures::channel::mpsc;
use futures::{StreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::readers::CHUNKS_AT_ONCE;
use crate::{Importer, Writes};

/// Small enough to keep the workers evenly busy, and the progress smooth.
const MOST_CHUNK_BYTES: u64 = 256 << 20;
/// A reader of a range also fetches the file's start and its footer.
const LEAST_RANGE_BYTES: u64 = 32 << 20;

pub struct Import {
    pub files: Vec<File>,
    pub reading: Arc<Reading>,
    /// Of the files that have been read so far.
    pub bytes_read: Arc<AtomicU64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadFiles {
    pub import: u128,
    pub files: Vec<File>,
    reading: Arc<Reading>,
    table: Definition,
    /// `None` if only the digest is wanted.
    partitions: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Spooled {
    digest: u128,
    shares: Shares,
}

impl Request for ReadFiles {
    const METHOD: &'static str = "read_files";
    type Reply = Spooled;
}

impl Writes {
    /// Has the rows read, and built if there is a `delivery`. Returns their digest.
    pub async fn import(
        &self,
        import: &Import,
        table: &Definition,
        delivery: Option<&Delivery<'_, Replication>>,
    ) -> Result<u128> {
        if import.reading.is_of_a_backup() {
            import.files.iter().try_for_each(|file| self.require_backup_place(&file.place))?;
        } else if let Some(file) = import.files.iter().find(|file| !self.loads.places.allow(&file.place)) {
            let advice = "an admin names such places with the coordinators' --allow-source";
            return Err(Error::user(
                Code::Forbidden,
                format!("the cluster may not read {}; {advice}", file.place),
            ));
        }
        let (snapshot, id) = (self.catalog.known(), rand::random());
        let workers =
            snapshot.workers.values().filter(|it| !it.retiring && !self.is_silent(it)).collect_vec();
        let order = |files| ReadFiles {
            import: id,
            files,
            reading: import.reading.clone(),
            table: table.clone(),
            partitions: delivery.map(|_| snapshot.partitions),
        };
        let orders = chunks(&import.files, workers.len()).into_iter().map(order).collect_vec();
        let (spooled, spools) = mpsc::unbounded();
        let reading = async {
            let (spooled, mut digest) = (spooled, 0);
            let note = |at: usize, read: Spooled| {
                import.bytes_read.fetch_add(bytes(&orders[at].files), Relaxed);
                digest += read.digest;
                read.shares.into_iter().for_each(|spool| _ = spooled.unbounded_send((at, spool)));
            };
            self.have_read(&orders, &workers, note).await.map(|()| digest)
        };
        let building = async {
            let Some(delivery) = delivery else { return Ok(()) };
            self.build_shares((id, spools.boxed()), table, delivery).await
        };
        // A failure to read ends the spools too. It is looked at first, so that those are not built for nothing.
        let working = async { tokio::try_join!(biased; reading, building).map(|(digest, ())| digest) };
        self.holding(id, &workers, working).await
    }
}

fn chunks(files: &[File], workers: usize) -> Vec<Vec<File>> {
    let enough = (bytes(files) / (2 * CHUNKS_AT_ONCE * workers.max(1)) as u64).min(MOST_CHUNK_BYTES);
    let ranges = files.iter().flat_map(|file| file.in_ranges(enough.max(LEAST_RANGE_BYTES))).collect_vec();
    File::in_groups(&ranges, enough)
}

pub fn bytes(files: &[File]) -> u64 {
    files.iter().fold(0, |sum, file| file.bytes_in_range().saturating_add(sum))
}

/// A worker's part in imports.
pub struct Imports {
    readers: Arc<Semaphore>,
}

impl Imports {
    pub fn new(threads: usize) -> Self {
        let readers = Arc::new(Semaphore::new((threads + 1).min(CHUNKS_AT_ONCE)));
        Self { readers }
    }
}

pub fn routes(router: Router, node: &Arc<Importer>) -> Router {
    router.call(with(node, |node, order: ReadFiles| async move {
        node.disk.unless_stuck(node.read_files(order)).await
    }))
}

impl Importer {
    async fn read_files(&self, order: ReadFiles) -> Result<Spooled> {
        let _repeated = RepeatedWork::begin();
        let turn = self.imports.readers.clone().acquire_owned().await;
        let (spool, import, dropped) =
            (self.spooler.create_aside().await?, order.import, CancellationToken::new());
        let _drop = dropped.clone().drop_guard();
        let (spool, digest) = blocking(move || {
            let _turn = turn;
            order.read(&spool, &dropped).map(|digest| (spool, digest))
        })
        .await?;
        Ok(Spooled { digest, shares: self.spooler.lend(spool, import) })
    }
}

impl ReadFiles {
    fn read(&self, spool: &Spool, dropped: &CancellationToken) -> Result<u128> {
        let batches = stream::iter(self.reading.batches(self.files.clone(), |_, _| ())).boxed();
        let mut digest = 0;
        for block in
            futures::executor::block_on_stream(blocks(batches, self.partitions.unwrap_or(1), None).boxed())
        {
            if dropped.is_cancelled() {
                return Err(Error::transient(Code::Missing, "the load has ended"));
            }
            digest += match self.partitions {
                Some(partitions) => split(block?.of_many(), &self.table, partitions, spool)?,
                None => digest_of(block?, &self.table)?,
            };
        }
        Ok(digest)
    }
}
