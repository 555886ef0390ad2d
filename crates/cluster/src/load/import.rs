//! A load whose files the workers read for themselves, from an object store. No row passes through the coordinator.
//!
//! The files are cut into chunks, large Parquet files by their row groups, which workers take from one queue. A worker routes a chunk's rows into a spool on its
//! own disk, and each partition's builder then reads its share from all the spools. The rest is as for any load.
//!
//! A chunk whose worker fails goes to another. A worker that is lost after that takes its spools with it, and the attempt
//! fails, which is why a client sends a large load in parts. A spool is kept on a lease, so a lost coordinator leaves none.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ballpark_catalog::{Definition, Worker};
use ballpark_error::{Error, Result};
use ballpark_lake::{File, Reading};
use ballpark_transport::{Request, Router};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, broadcast};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::route::{blocks, digest_of, small_load_rows, split};
use super::spool::{Spool, SpooledRows, Spools};
use super::{Delivery, Source};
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
const LEASE: Duration = Duration::from_secs(60);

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
    shares: Vec<(Option<u32>, SpooledRows)>,
}

impl Request for ReadFiles {
    const METHOD: &'static str = "read_files";
    type Reply = Spooled;
}

/// Renews the lease of an import's spools, or ends it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct HoldSpools {
    import: u128,
    is_over: bool,
}

impl Request for HoldSpools {
    const METHOD: &'static str = "hold_spools";
    type Reply = ();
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
        let hold = async |is_over| {
            let hold = HoldSpools { import: id, is_over };
            join_all(workers.iter().map(|worker| self.call(worker, &hold))).await;
        };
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
            let has_spools = |it: &&&Worker| shares.iter().any(|(_, share)| share.is_at(&it.address));
            let readers = workers.iter().filter(has_spools).copied().collect_vec();
            tokio::select! {
                built = build(shares, table, snapshot.partitions, delivery) => built.map(|()| digest),
                // Builders would wait for its spools far longer than it takes to read them again.
                error = self.first_loss(&readers, id) => Err(error),
            }
        };
        let renewing = async {
            loop {
                tokio::join!(sleep(LEASE / 6), hold(false));
            }
        };
        let outcome = tokio::select! {
            outcome = working => outcome,
            never = renewing => never,
        };
        _ = timeout(LEASE / 60, hold(true)).await;
        outcome
    }

    async fn first_loss(&self, readers: &[&Worker], import: u128) -> Error {
        let hold = HoldSpools { import, is_over: false };
        loop {
            sleep(LEASE / 60).await;
            if let Err(error) = try_join_all(readers.iter().map(|worker| self.call(worker, &hold))).await {
                return error.during("a worker was lost with the rows that it had read");
            }
        }
    }

    async fn deal(
        &self,
        orders: Vec<ReadFiles>,
        workers: &[&Worker],
        bytes_read: &AtomicU64,
    ) -> Result<Vec<Spooled>> {
        let mut failure = Error::transient("too_few_copies", "no worker answers; see `ballpark status`");
        let (mut waiting, mut workers, done) = (orders, workers.to_vec(), Mutex::new(Vec::new()));
        for _ in 0..ATTEMPTS {
            let (queue, failed) = (Mutex::new(waiting), Mutex::new(Vec::new()));
            let next = || queue.lock().pop();
            let work = async |worker: &Worker| {
                while let Some(order) = next() {
                    match self.call(worker, &order).await {
                        Ok(spooled) => done.lock().push(spooled),
                        Err(error) if error.is_transient() => {
                            failed.lock().push((worker.name.clone(), order, error));
                            break;
                        }
                        Err(error) => return Err(error),
                    }
                    bytes_read.fetch_add(order.files.iter().map(File::bytes_in_range).sum(), Relaxed);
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
        if waiting.is_empty() { Ok(done.into_inner()) } else { Err(failure) }
    }
}

/// A partition's builds go one after another, so that each knows the keys of those before it.
async fn build(
    shares: Vec<(Option<u32>, SpooledRows)>,
    table: &Definition,
    partitions: u32,
    delivery: &Delivery<'_, Coordinator>,
) -> Result<()> {
    let rows: u64 = shares.iter().map(|(_, share)| share.rows()).sum();
    let is_small = rows <= small_load_rows(table.time_column, partitions);
    let shares = shares.into_iter().map(|(partition, share)| (partition.filter(|_| !is_small), share));
    let mut builds = shares
        .into_group_map()
        .into_iter()
        .map(|(at, shares)| (at, SpooledRows::builds(shares)))
        .collect_vec();
    loop {
        let next = builds.iter_mut().filter_map(|(partition, builds)| Some((*partition, builds.pop()?)));
        let orders = next.map(|(at, rows)| delivery.order(at, Source::Spool(rows), &[])).collect_vec();
        if orders.is_empty() {
            return Ok(());
        }
        delivery.build_all(orders).await?;
    }
}

/// Smallest first, so that the largest are taken first.
fn chunks(files: &[File], workers: usize) -> Vec<Vec<File>> {
    let bytes = |files: &[File]| files.iter().fold(0, |sum, file| file.bytes_in_range().saturating_add(sum));
    let enough = (bytes(files) / (2 * CHUNKS_AT_ONCE * workers.max(1)) as u64).min(MOST_CHUNK_BYTES);
    let ranges = files.iter().flat_map(|file| file.in_ranges(enough.max(LEAST_RANGE_BYTES))).collect_vec();
    let mut chunks = File::in_groups(&ranges, enough);
    chunks.sort_by_key(|chunk| bytes(chunk));
    chunks
}

/// A worker's part in imports.
pub(crate) struct Imports {
    readers: Arc<Semaphore>,
    spools: Arc<Spools>,
    holds: broadcast::Sender<HoldSpools>,
}

impl Imports {
    pub fn new(threads: usize) -> Self {
        let readers = Arc::new(Semaphore::new((threads + 1).min(CHUNKS_AT_ONCE)));
        Self { readers, spools: Arc::default(), holds: broadcast::Sender::new(256) }
    }
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let router = super::spool::routes(router, &node.imports.spools);
    router.call(with(node, |node, order: ReadFiles| async move { node.read_files(order).await })).call(with(
        node,
        |node, hold: HoldSpools| async move {
            _ = node.imports.holds.send(hold);
            Ok(())
        },
    ))
}

impl WorkerNode {
    async fn read_files(&self, order: ReadFiles) -> Result<Spooled> {
        let turn = self.imports.readers.clone().acquire_owned().await;
        let (spool, import, dropped) = (Spool::create(&self.dir)?, order.import, CancellationToken::new());
        let _drop = dropped.clone().drop_guard();
        let (spool, digest) = blocking(move || {
            let _turn = turn;
            order.read(&spool, &dropped).map(|digest| (spool, digest))
        })
        .await?;

        let (spool, mut holds) =
            (self.imports.spools.offer(spool, &self.address), self.imports.holds.subscribe());
        let shares = spool.partitions().collect();
        tokio::spawn(async move {
            let mut next_hold = async || loop {
                match holds.recv().await {
                    Ok(hold) if hold.import != import => {}
                    hold => return hold.is_ok_and(|hold| hold.is_over),
                }
            };
            while timeout(LEASE, next_hold()).await == Ok(false) {}
            drop(spool);
        });
        Ok(Spooled { digest, shares })
    }
}

impl ReadFiles {
    fn read(&self, spool: &Spool, dropped: &CancellationToken) -> Result<u128> {
        let batches = stream::iter(self.reading.batches(self.files.clone(), |_, _| ())).boxed();
        let mut digest = 0;
        for block in futures::executor::block_on_stream(blocks(batches, self.partitions.unwrap_or(1)).boxed())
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
