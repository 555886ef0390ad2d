//! A load whose files the workers read for themselves, from an object store. No row passes through the coordinator.
//!
//! The files are cut into chunks, large Parquet files by their row groups, which workers take from one queue. A worker routes a chunk's rows into a spool on its
//! own disk, and each partition's builder then reads its share from all the spools. The rest is as for any load.
//!
//! A chunk whose worker fails goes to another. If that one too is lost while it reads, the chunk may be what ends them, so the
//! load fails for good. The spools are kept on [`leases`](super::leases).

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ballpark_catalog::{Definition, Worker};
use ballpark_error::{Error, Result};
use ballpark_lake::{File, Reading};
use ballpark_transport::{Request, Router};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::Delivery;
use super::leases::Shares;
use super::route::{blocks, digest_of, split};
use super::spool::Spool;
use crate::copies::{Fleet, blocking, with};
use crate::{Coordinator, WorkerNode};

/// For each worker. One chunk can wait for the store while another computes.
const CHUNKS_AT_ONCE: usize = 4;
/// Small enough to keep the workers evenly busy, and the progress smooth.
const MOST_CHUNK_BYTES: u64 = 256 << 20;
/// A reader of a range also fetches the file's start and its footer.
const LEAST_RANGE_BYTES: u64 = 32 << 20;
/// A chunk that fails so often fails for its own sake, or the store's.
const ATTEMPTS: usize = 2;

pub struct Import {
    pub files: Vec<File>,
    pub reading: Arc<Reading>,
    /// Of the files that have been read so far.
    pub bytes_read: Arc<AtomicU64>,
}

#[derive(Serialize, Deserialize)]
struct ReadFiles {
    import: u128,
    files: Vec<File>,
    reading: Arc<Reading>,
    table: Definition,
    /// `None` if only the digest is wanted.
    partitions: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Spooled {
    digest: u128,
    shares: Shares,
}

impl Request for ReadFiles {
    const METHOD: &'static str = "read_files";
    type Reply = Spooled;
}

impl Coordinator {
    /// Has the rows read, and built if there is a `delivery`. Returns their digest.
    pub(super) async fn import(
        &self,
        import: &Import,
        table: &Definition,
        delivery: Option<&Delivery<'_, Self>>,
    ) -> Result<u128> {
        if let Some(file) = import.files.iter().find(|file| !self.loads.places.allow(&file.place)) {
            let advice = "an admin names such places with the coordinators' --allow-source";
            return Err(Error::user(
                "forbidden",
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
        let working = async {
            let orders = chunks(&import.files, workers.len()).into_iter().map(order).collect();
            let spooled = self.deal(orders, &workers, &import.bytes_read).await?;
            let digest = spooled.iter().map(|it| it.digest).sum();
            let Some(delivery) = delivery else { return Ok(digest) };
            let shares = spooled.into_iter().flat_map(|it| it.shares).collect_vec();
            self.build_shares((id, shares), table, delivery).await.map(|()| digest)
        };
        self.holding(id, &workers, working).await
    }

    /// Has the orders read, the largest first, and returns their spools in the order of the files. Files are
    /// mostly named in order of time, so a build then gets a short span of it, and cuts that into few and narrow bands.
    async fn deal(
        &self,
        orders: Vec<ReadFiles>,
        workers: &[&Worker],
        bytes_read: &AtomicU64,
    ) -> Result<Vec<Spooled>> {
        let orders =
            orders.into_iter().enumerate().sorted_by_key(|(_, order)| bytes(&order.files)).collect_vec();
        let mut failure = Error::transient("too_few_copies", "no worker answers; see `ballpark status`");
        let (mut waiting, mut workers, done) = (orders, workers.to_vec(), Mutex::new(BTreeMap::new()));
        let suspects = Mutex::new(HashSet::new());
        for _ in 0..ATTEMPTS {
            let (queue, failed) = (Mutex::new(waiting), Mutex::new(Vec::new()));
            let next = || queue.lock().pop();
            let work = async |worker: &Worker| {
                while let Some((at, order)) = next() {
                    let reading = async {
                        self.renew(order.import, worker).await?;
                        self.call(worker, &order).await.map_err(|error| {
                            let is_again = error.code == "unreachable" && !suspects.lock().insert(at);
                            if is_again { ends_its_readers(&order.files) } else { error }
                        })
                    };
                    match reading.await {
                        Ok(spooled) => _ = done.lock().insert(at, spooled),
                        Err(error) if error.is_transient() => {
                            failed.lock().push((worker.name.clone(), (at, order), error));
                            break;
                        }
                        Err(error) => return Err(error),
                    }
                    bytes_read.fetch_add(bytes(&order.files), Relaxed);
                }
                Ok(())
            };
            let slots = (0..CHUNKS_AT_ONCE).flat_map(|_| workers.clone()).collect_vec();
            try_join_all(slots.into_iter().map(&work).collect_vec()).await?;
            waiting = queue.into_inner();
            for (name, order, error) in failed.into_inner() {
                workers.retain(|worker| worker.name != name);
                waiting.push(order);
                failure = error.during(name);
            }
        }
        if waiting.is_empty() { Ok(done.into_inner().into_values().collect()) } else { Err(failure) }
    }
}

fn ends_its_readers(files: &[File]) -> Error {
    let first = files.first().map_or("", File::name);
    let others = if files.len() > 1 { format!(" and {} more files", files.len() - 1) } else { String::new() };
    let advice = "see their logs, and run the load again only if they were lost for another reason";
    Error::user(
        "readers_lost",
        format!(
            "two workers in turn were lost while they read {first}{others}, so nothing was loaded; {advice}"
        ),
    )
}

fn chunks(files: &[File], workers: usize) -> Vec<Vec<File>> {
    let enough = (bytes(files) / (2 * CHUNKS_AT_ONCE * workers.max(1)) as u64).min(MOST_CHUNK_BYTES);
    let ranges = files.iter().flat_map(|file| file.in_ranges(enough.max(LEAST_RANGE_BYTES))).collect_vec();
    File::in_groups(&ranges, enough)
}

fn bytes(files: &[File]) -> u64 {
    files.iter().fold(0, |sum, file| file.bytes_in_range().saturating_add(sum))
}

/// A worker's part in imports.
pub(crate) struct Imports {
    readers: Arc<Semaphore>,
}

impl Imports {
    pub fn new(threads: usize) -> Self {
        let readers = Arc::new(Semaphore::new((threads + 1).min(CHUNKS_AT_ONCE)));
        Self { readers }
    }
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    router.call(with(node, |node, order: ReadFiles| async move {
        node.disk.unless_stuck(node.read_files(order)).await
    }))
}

impl WorkerNode {
    async fn read_files(&self, order: ReadFiles) -> Result<Spooled> {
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
                return Err(Error::transient("missing", "the load has ended"));
            }
            digest += match self.partitions {
                Some(partitions) => split(block?.of_many(), &self.table, partitions, spool)?,
                None => digest_of(block?, &self.table)?,
            };
        }
        Ok(digest)
    }
}
