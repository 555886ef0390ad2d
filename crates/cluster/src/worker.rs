//! A worker: a folder of segments, and the handlers that build, copy and read them.
//!
//! It never consults the catalog, though it may keep a mirror of it. Each request names the segments it is
//! about and where else they can be had, so an old disk can make a worker slow but never wrong.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_exact::ExactLimits;
use ballpark_layout::LayoutStore;
use ballpark_metastore::{Member, MemberOptions};
use ballpark_node::health;
use ballpark_node::usage::Meter;
use ballpark_query::{TaskOptions, TaskRunner};
use ballpark_replication::SegmentStore;
use ballpark_scheduler::pool::Pool;
use ballpark_storage::Store;
use ballpark_transport::{Credentials, Peers, Router};
use ballpark_write::Importer;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub struct WorkerOptions {
    pub name: String,
    /// The machine. Copies on one host count as one.
    pub host: String,
    /// Hosts that may fail together share one.
    pub zone: Option<String>,
    /// Where other nodes reach this one.
    pub address: String,
    pub dir: PathBuf,
    /// For the segments that it fetches to read. Other workers may use the same.
    pub cache_dir: PathBuf,
    /// How many threads may compute at once.
    pub threads: usize,
    /// Its machine runs several workers to each core.
    pub is_crowded: bool,
    pub exact_limits: ExactLimits,
    /// The bytes that all shuffled joins may use here together. By default, a share of the machine's.
    pub shuffle_memory: Option<usize>,
    /// If it has left the cluster, it is refused with the code `retired`, and does not join as a new worker.
    pub unless_retired: bool,
}

pub struct WorkerNode {
    runner: Arc<TaskRunner>,
    importer: Arc<Importer>,
}

impl Deref for WorkerNode {
    type Target = Arc<TaskRunner>;

    fn deref(&self) -> &Arc<TaskRunner> {
        &self.runner
    }
}

impl WorkerNode {
    pub fn open(options: WorkerOptions, credentials: &Credentials) -> Result<Arc<Self>> {
        let WorkerOptions {
            name,
            host,
            zone,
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
        let store = Store::open(&dir)?;
        let disk_id = store.disk().into();
        let member =
            Member::open(MemberOptions { name, host, zone, address, dir, disk_id, unless_retired }, peers)?;
        let segment_store = SegmentStore::open(member, store, cache_dir, threads)?;
        let layout_store = LayoutStore::open(segment_store.clone(), pool.clone(), pool.twin())?;
        let runner = TaskRunner::new(layout_store, TaskOptions { exact_limits, shuffle_memory });
        Ok(Arc::new(Self { runner, importer: Importer::new(segment_store, threads) }))
    }

    /// Answers other nodes until `shutdown`. They learn of this one when it calls [`Member::join`].
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        credentials: &Credentials,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let layouts = self.layout_store.clone();
        let meter = Meter::of_worker(&self.dir, move || layouts.governor.is_at_work());
        let mut router = meter.routes(Router::new());
        router = health::routes(router, &self.disk);
        router = self.member.routes(router);
        router = self.segment_store.routes(router);
        router = self.layout_store.routes(router);
        router = self.importer.routes(router);
        router = self.runner.routes(router);
        tokio::select! {
            served = router.serve(listener, credentials, shutdown.cancelled_owned()) => served,
            () = meter.keep_sampling() => Ok(()),
            () = self.segment_store.run() => Ok(()),
            () = self.layout_store.run() => Ok(()),
            () = self.runner.run() => Ok(()),
        }
    }
}
