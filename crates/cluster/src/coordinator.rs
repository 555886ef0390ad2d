//! A coordinator: the node that clients talk to, and the only kind that talks to the catalog.
//!
//! It keeps nothing that matters. Any coordinator can take any load, query or cancel, and one that is
//! lost is replaced by starting another.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use ballpark_catalog::{Backend, Catalog, Settings, Signer};
use ballpark_error::{Error, Result};
use ballpark_lake::Places;
use ballpark_transport::{Backoff, Credentials, Peers, Router};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::access::history::{self, History};
use crate::clock::KeptClock;
use crate::copies::Whereabouts;
use crate::disk::Disk;
use crate::{access, exact, health, load, membership, projection, query, reachability, upkeep, witness};

/// How stale [`Catalog::known`] gets on a coordinator that nobody is querying. It is well within a lapse.
const FOLLOW_EVERY: Duration = Duration::from_millis(500);
/// For each segment, so that checkpoints take about a megabyte a second. etcd keeps old ones for some minutes.
const CHECKPOINT_PAUSE: Duration = Duration::from_micros(1500);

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
    /// Whether an empty catalog is known to be a new one, and not one that has lost its data.
    pub new_cluster: bool,
    /// The places in object stores that workers may load from.
    pub allowed_sources: Places,
    pub upkeep: upkeep::UpkeepOptions,
    pub layout: projection::LayoutOptions,
    /// The bytes that all queries' totals may take. By default, an eighth of the machine.
    pub query_memory: Option<usize>,
    /// Whether a partition's tasks stay with one holder. If absent, they do while workers are short of memory.
    pub share_reads: Option<bool>,
    pub exact_limits: exact::ExactLimits,
}

pub struct Coordinator {
    pub name: String,
    pub address: String,
    /// For files that need not outlive the process, and the latest of the history of queries.
    pub dir: PathBuf,
    pub(crate) disk: Arc<Disk>,
    pub catalog: Catalog,
    pub peers: Peers,
    /// How long a snapshot, and so its files, can still be read after a later one has been committed.
    pub(crate) history: Duration,
    pub(crate) allow_one_host: bool,
    pub(crate) has_no_provider: AtomicBool,
    pub(crate) allowances: access::Allowances,
    pub(crate) arrivals: membership::Arrivals,
    pub(crate) clock: KeptClock,
    pub(crate) witnesses: witness::Witnesses,
    pub(crate) doubts: witness::Doubts,
    pub(crate) marks: witness::MarksFile,
    pub(crate) reachability: reachability::Reachability,
    /// Cancelled once the catalog has caught up with the workers.
    catching_up: CancellationToken,
    pub(crate) loads: load::Loads,
    pub(crate) whereabouts: Whereabouts,
    pub(crate) upkeep: upkeep::Upkeep,
    pub(crate) projections: projection::Projections,
    pub(crate) queries: query::Queries,
    pub(crate) exact: exact::Lanes,
    pub(crate) history_log: Arc<History>,
}

impl Coordinator {
    /// Opens the catalog. It refuses every client until [`Self::until_caught_up`] returns.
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
            new_cluster,
            allowed_sources,
            upkeep,
            layout,
            query_memory,
            share_reads,
            exact_limits,
        } = options;
        let doubts = witness::Doubts::new(dir, settings.check()?, *trust_catalog, *new_cluster)?;
        let catalog = patiently(|| Catalog::open_in_doubt(backend, signer.clone())).await?;
        let peers = Peers::new(credentials);
        let coordinator = Arc::new(Self {
            name: name.clone(),
            address: address.clone(),
            dir: dir.clone(),
            disk: Disk::new(name, dir),
            queries: query::Queries::new(&peers, *query_memory, *share_reads),
            peers,
            history: *history,
            allow_one_host: *allow_one_host,
            has_no_provider: AtomicBool::new(false),
            allowances: access::Allowances::default(),
            arrivals: membership::Arrivals::default(),
            clock: KeptClock::open(dir),
            witnesses: witness::Witnesses::default(),
            doubts,
            marks: witness::MarksFile::open(dir),
            reachability: reachability::Reachability::default(),
            catching_up: CancellationToken::new(),
            loads: load::Loads::new(allowed_sources.clone(), load::Spooler::new(dir, address)),
            whereabouts: Whereabouts::default(),
            projections: projection::Projections::new(*layout),
            upkeep: upkeep::Upkeep::new(*upkeep),
            exact: exact::Lanes::new(dir, *exact_limits),
            history_log: History::new(dir),
            catalog,
        });
        coordinator.catalog.set_neighbours(Arc::<Self>::downgrade(&coordinator));
        Ok(coordinator)
    }

    /// Answers other nodes and does the background work, until `shutdown`.
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        credentials: &Credentials,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let mut router = Router::new();
        router = health::routes(router, &self.disk);
        router = membership::routes(router, self);
        router = witness::coordinator_routes(router, self);
        router = load::coordinator_routes(router, self);
        router = reachability::routes(router, self);
        router = upkeep::routes(router, self);
        router = projection::routes(router, self);
        router = query::coordinator_routes(router, self);
        router = access::routes(router, self);
        router = history::routes(router, self);
        let ended = tokio::select! {
            served = router.serve(listener, credentials, shutdown.cancelled_owned()) => served,
            failed = self.work() => failed,
        };
        if let Err(error) = self.history_log.write() {
            tracing::warn!(%error, "the last of the history of queries is lost");
        }
        self.history_log.sync();
        ended
    }

    pub async fn until_caught_up(&self) {
        self.catching_up.cancelled().await
    }

    pub(crate) fn has_caught_up(&self) -> bool {
        self.catching_up.is_cancelled()
    }

    async fn work(self: &Arc<Self>) -> Result<()> {
        self.catch_up().await?;
        self.catching_up.cancel();
        tokio::select! {
            () = self.stay_caught_up() => Ok(()),
            () = self.make_offers() => Ok(()),
            () = self.catch_up_laggards() => Ok(()),
            () = self.clock.keep() => Ok(()),
            retired = self.follow_catalog() => Err(retired),
            () = self.bound_history() => Ok(()),
            () = self.keep_leaving_notes() => Ok(()),
            () = self.repair_drafts() => Ok(()),
            () = self.repeat_cancels() => Ok(()),
            () = self.study_demand() => Ok(()),
            () = self.keep_history() => Ok(()),
            () = self.compare_backlogs() => Ok(()),
            failed = self.keep_up_apart() => failed,
        }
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
                runtime.block_on(stop.run_until_cancelled(coordinator.keep_up()))
            })?;
        // It must not outlive the runtime, whose timers would then panic.
        scopeguard::defer! {
            drop(stopping);
            let _ = thread.join();
        }
        ended.await.map_err(|_| Error::bug("upkeep panicked"))
    }

    /// Returns if this coordinator was retired while it was paused or cut off. The others would tell it of no change or cancel.
    async fn follow_catalog(&self) -> Error {
        let mut was_reachable = true;
        loop {
            sleep(FOLLOW_EVERY).await;
            let latest = self.catalog.unconfirmed().await;
            match &latest {
                Ok(snapshot) if !snapshot.coordinators.contains_key(&self.name) => {
                    let message =
                        format!("{} has been retired; if it is started again, it joins again", self.name);
                    return Error::user("retired", message);
                }
                Err(error) if was_reachable => tracing::warn!(%error, "lost the catalog"),
                Ok(snapshot) if !was_reachable => tracing::info!(snapshot.version, "the catalog is back"),
                _ => {}
            }
            was_reachable = latest.is_ok();
        }
    }

    /// Anyone could do this, since a checkpoint is the same whoever writes it. But each is the size of the catalog,
    /// so the others step in only for a leader that keeps restarting, and so never learns how old its history is.
    async fn bound_history(&self) {
        loop {
            let segments: usize =
                self.catalog.known().stored_tables().map(|table| table.segments.len()).sum();
            sleep((CHECKPOINT_PAUSE * segments as u32).clamp(self.history / 8, self.history * 2 / 3)).await;
            // A query can be resumed only from a snapshot that the log still has.
            let oldest_read = self.in_use().await.oldest_snapshot;
            let untold = self.before_untold_joinings().first().map(|before| before.version);
            let oldest_read = oldest_read.into_iter().chain(untold).min();
            let age = if self.upkeep.leads() { self.history } else { 2 * self.history };
            if let Err(error) = self.catalog.forget_unread(age, oldest_read).await {
                tracing::warn!(%error, "could not checkpoint the catalog");
            }
        }
    }
}

/// Nodes may start in any order, so a catalog that is not there yet is no reason to give up.
pub(crate) async fn patiently<T, A: Future<Output = Result<T>>>(attempt: impl Fn() -> A) -> Result<T> {
    const WORTH_WAITING: [&str; 4] = ["catalog_unavailable", "catalog_full", "disk_full", "outcome_unknown"];
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(500));
    loop {
        match attempt().await {
            Err(error) if WORTH_WAITING.contains(&error.code.as_str()) => {
                tracing::warn!(%error, "waiting for the catalog");
                sleep(backoff.next_pause()).await;
            }
            outcome => return outcome,
        }
    }
}
