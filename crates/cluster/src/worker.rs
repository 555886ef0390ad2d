//! A worker: a folder of segments, and the handlers that build, copy and read them.
//!
//! It never consults the catalog, though it may keep a mirror of it. Each request names the segments it is
//! about and where else they can be had, so an old disk can make a worker slow but never wrong.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use ballpark_catalog::Mirror;
use ballpark_error::Result;
use ballpark_scheduler::pool::Pool;
use ballpark_storage::{Cache, Store};
use ballpark_transport::{Credentials, Peers, Router};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::access::history;
use crate::disk::Disk;
use crate::{
    clock, copies, correct, exact, health, load, membership, projection, query, task, upkeep, witness,
};

const CACHE_BYTES: u64 = 4 << 30;

pub struct WorkerOptions {
    pub name: String,
    /// The machine. Copies on one host count as one.
    pub host: String,
    /// Where other nodes reach this one.
    pub address: String,
    pub dir: PathBuf,
    /// For the segments that it fetches to read. Other workers may use the same.
    pub cache_dir: PathBuf,
    /// How many threads may compute at once.
    pub threads: usize,
    /// Its machine runs several workers to each core.
    pub is_crowded: bool,
    pub exact_limits: exact::ExactLimits,
    /// The bytes that all shuffled joins may use here together. By default, a share of the machine's.
    pub shuffle_memory: Option<usize>,
    /// If it has left the cluster, it is refused with the code `retired`, and does not join as a new worker.
    pub unless_retired: bool,
}

pub struct WorkerNode {
    pub(crate) name: String,
    pub(crate) host: String,
    pub(crate) address: String,
    pub(crate) dir: PathBuf,
    /// The one that its disk belongs to. A new disk has none until it has joined.
    pub(crate) cluster: OnceLock<u128>,
    pub(crate) unless_retired: bool,
    pub(crate) disk: Arc<Disk>,
    pub(crate) store: Store,
    pub(crate) cache: Cache,
    pub(crate) mirror: Mirror,
    pub(crate) marks: witness::MarksFile,
    pub(crate) clock: clock::KeptClock,
    pub(crate) peers: Peers,
    pub(crate) copies: copies::Copies,
    pub(crate) builds: load::Builds,
    pub(crate) imports: load::Imports,
    pub(crate) spooler: Arc<load::Spooler>,
    pub(crate) tasks: task::Tasks,
    pub(crate) exact: exact::Hosted,
}

impl WorkerNode {
    pub fn open(options: WorkerOptions, credentials: &Credentials) -> Result<Arc<Self>> {
        let WorkerOptions {
            name,
            host,
            address,
            dir,
            cache_dir,
            threads,
            is_crowded,
            exact_limits,
            shuffle_memory,
            unless_retired,
        } = options;
        let peers = Peers::new(credentials);
        let pool = if is_crowded { Pool::crowded(threads) } else { Pool::new(threads) };
        Ok(Arc::new(Self {
            disk: Disk::new(&name, &dir),
            store: Store::open(&dir)?,
            cluster: membership::remembered_cluster(&dir)?.map(OnceLock::from).unwrap_or_default(),
            cache: Cache::open(cache_dir, CACHE_BYTES)?,
            mirror: Mirror::new(dir.join("catalog")),
            marks: witness::MarksFile::open(&dir),
            clock: clock::KeptClock::open(&dir),
            tasks: task::Tasks::new(&peers, pool, &dir, shuffle_memory),
            peers,
            copies: copies::Copies::default(),
            builds: load::Builds::new(threads),
            imports: load::Imports::new(threads),
            spooler: load::Spooler::new(&dir, &address),
            exact: exact::Hosted::new(&dir, threads, exact_limits),
            name,
            host,
            address,
            dir,
            unless_retired,
        }))
    }

    /// Answers other nodes until `shutdown`. They learn of this one when it calls [`Self::join`].
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        credentials: &Credentials,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let mut router = Router::new();
        router = health::routes(router, &self.disk);
        router = copies::routes(router, self);
        router = upkeep::worker_routes(router);
        router = load::worker_routes(router, self);
        router = correct::worker_routes(router, self);
        router = projection::worker_routes(router, self);
        router = witness::routes(router, self);
        router = history::worker_routes(router, self);
        router = clock::routes(router, self);
        router = task::routes(router, self);
        router = query::worker_routes(router, &self.peers);
        router = exact::routes(router, self.clone());
        tokio::select! {
            served = router.serve(listener, credentials, shutdown.cancelled_owned()) => served,
            () = self.scrub() => Ok(()),
            () = self.scrub_mirror() => Ok(()),
            () = self.trim_cache() => Ok(()),
            () = self.tasks.tidy() => Ok(()),
        }
    }
}
