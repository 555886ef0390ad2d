//! A coordinator: the node that clients talk to, and the only kind that talks to the catalog.
//!
//! It keeps nothing that matters. Any coordinator can take any load, query or cancel, and one that is
//! lost is replaced by starting another.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Backend, Settings, Signer};
use ballpark_error::{Error, Result};
use ballpark_exact::ExactLimits;
use ballpark_lake::Places;
use ballpark_layout::Layouts;
use ballpark_layout::projection::LayoutOptions;
use ballpark_metastore::{Metastore, MetastoreOptions};
use ballpark_node::health;
use ballpark_node::usage::Meter;
use ballpark_query::{QueryEngine, QueryOptions};
use ballpark_replication::upkeep::{IsLost, UpkeepOptions, repeat};
use ballpark_replication::{Replication, ReplicationOptions};
use ballpark_transport::{Credentials, Peers, Router};
use ballpark_write::correct::NewestDays;
use ballpark_write::{WriteOptions, Writes};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

const EXPIRE_EVERY: Duration = Duration::from_secs(5);

pub struct CoordinatorOptions {
    pub name: String,
    /// Where other nodes reach this one.
    pub address: String,
    pub dir: PathBuf,
    pub backend: Backend,
    pub signer: Signer,
    pub settings: Settings,
    pub history: Duration,
    /// Whether to acknowledge loads while all the workers that have joined are on one host.
    pub allow_one_host: bool,
    /// Whether to serve without waiting for the workers, and to give up what they have of another history.
    pub trust_catalog: bool,
    /// The workers, hosts or zones that it may then give up, though they are silent.
    pub lost_workers: Vec<String>,
    /// Whether an empty catalog is known to be a new one, and not one that has lost its data.
    pub new_cluster: bool,
    /// The places in object stores that workers may load from.
    pub allowed_sources: Places,
    /// Those where they may write and read backups.
    pub backup_places: Places,
    pub upkeep: UpkeepOptions,
    pub layout: LayoutOptions,
    /// The bytes that all queries' totals may take. By default, an eighth of the machine.
    pub query_memory: Option<usize>,
    /// Whether a partition's tasks stay with one holder. If absent, they do while workers are short of memory.
    pub share_reads: Option<bool>,
    pub exact_limits: ExactLimits,
}

pub struct Coordinator {
    engine: Arc<QueryEngine>,
}

impl Deref for Coordinator {
    type Target = Arc<QueryEngine>;

    fn deref(&self) -> &Arc<QueryEngine> {
        &self.engine
    }
}

impl Coordinator {
    /// Opens the catalog. It refuses every client until [`Metastore::until_caught_up`] returns.
    pub async fn open(options: &CoordinatorOptions, credentials: &Credentials) -> Result<Arc<Self>> {
        let CoordinatorOptions {
            name,
            address,
            dir,
            backend,
            signer,
            settings,
            history,
            allow_one_host,
            trust_catalog,
            lost_workers,
            new_cluster,
            allowed_sources,
            backup_places,
            upkeep,
            layout,
            query_memory,
            share_reads,
            exact_limits,
        } = options;
        let metastore = MetastoreOptions {
            name: name.clone(),
            address: address.clone(),
            dir: dir.clone(),
            backend: backend.clone(),
            signer: signer.clone(),
            settings: *settings,
            trust_catalog: trust_catalog.then(|| ballpark_metastore::Trust { lost: lost_workers.clone() }),
            new_cluster: *new_cluster,
            away_after: upkeep.away_after,
        };
        let metastore = Metastore::open(metastore, Peers::new(credentials)).await?;
        // Half the cores, so that planning and merging can never starve the threads that answer clients.
        let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2).max(2);
        let replication =
            ReplicationOptions { history: *history, upkeep: *upkeep, exact_limits: *exact_limits };
        let writes = WriteOptions {
            allow_one_host: *allow_one_host,
            allowed_sources: allowed_sources.clone(),
            backup_places: backup_places.clone(),
            planning_threads: threads,
        };
        let queries = QueryOptions {
            merging_threads: threads,
            memory: *query_memory,
            share_reads: *share_reads,
            layout: *layout,
        };
        let layouts = Layouts::new(Replication::new(metastore, replication), *layout);
        Ok(Arc::new(Self { engine: QueryEngine::new(Writes::new(layouts, writes), queries) }))
    }

    /// Answers other nodes and does the background work, until `shutdown`.
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        credentials: &Credentials,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let meter = Meter::new(&self.dir);
        let mut router = meter.routes(Router::new());
        router = health::routes(router, &self.disk);
        router = self.metastore.routes(router);
        router = self.replication.routes(router);
        router = self.layouts.routes(router);
        router = self.writes.routes(router);
        router = self.engine.routes(router);
        let ended = tokio::select! {
            served = router.serve(listener, credentials, shutdown.cancelled_owned()) => served,
            failed = self.work() => failed,
            () = meter.keep_sampling() => Ok(()),
            () = self.metastore.keep_comparing_clocks() => Ok(()),
        };
        if let Err(error) = self.history_log.write() {
            tracing::warn!(%error, "the last of the history of queries is lost");
        }
        self.history_log.sync();
        ended
    }

    async fn work(self: &Arc<Self>) -> Result<()> {
        self.metastore.catch_up().await?;
        tokio::select! {
            retired = self.metastore.run() => retired,
            () = self.replication.run() => Ok(()),
            () = self.study_demand() => Ok(()),
            () = self.writes.run() => Ok(()),
            () = self.engine.run() => Ok(()),
            failed = self.keep_up_apart() => failed,
        }
    }

    /// What the leader of upkeep does besides keeping the copies.
    async fn lead(&self, is_lost: IsLost<'_>) {
        let newest_days = NewestDays::default();
        tokio::join!(self.lay_out(is_lost), repeat("retention", EXPIRE_EVERY, || self.expire(&newest_days)));
    }

    /// Upkeep makes passes over every segment. On a thread of its own, they hold up no client and no query.
    async fn keep_up_apart(self: &Arc<Self>) -> Result<()> {
        let (coordinator, runtime, stop) = (self.clone(), Handle::current(), CancellationToken::new());
        let (alive, ended) = oneshot::channel::<()>();
        let stopping = stop.clone().drop_guard();
        let thread = std::thread::Builder::new()
            .name("upkeep".into())
            .stack_size(ballpark_sql::STACK_BYTES)
            .spawn(move || {
                let _alive = alive;
                runtime.block_on(stop.run_until_cancelled(
                    coordinator.keep_up(async |is_lost| coordinator.lead(is_lost).await),
                ))
            })?;
        // It must not outlive the runtime, whose timers would then panic.
        scopeguard::defer! {
            drop(stopping);
            let _ = thread.join();
        }
        ended.await.map_err(|_| Error::bug("upkeep panicked"))
    }
}
