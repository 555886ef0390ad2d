//! A coordinator's knowledge of the copies: where they are, which are in use, and who is making more.

use std::ops::Deref;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use ballpark_catalog::Definition;
use ballpark_error::Error;
use ballpark_exact::{ExactLimits, Lanes};
use ballpark_metastore::{Absences, Metastore};
use ballpark_node::disk::{Disk, PROBE_EVERY};
use ballpark_transport::Router;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::claims::{self, Turns};
use crate::copies::Whereabouts;
use crate::ingest::{self, Delivery, Laggards, Spooler, Uncommitted, within_memory};
use crate::reachability::{self, Reachability};
use crate::upkeep::{self, Upkeep, UpkeepOptions};

/// Each holds three copies of a block. Without a limit, a slow disk would fill every core with them.
const MOST_ROUTING_CORES: usize = 8;
/// For each segment, so that checkpoints take about a megabyte a second.
const CHECKPOINT_PAUSE: Duration = Duration::from_micros(1500);
const WEIGH_HISTORY_EVERY: Duration = Duration::from_secs(1);

pub struct ReplicationOptions {
    pub history: Duration,
    pub upkeep: UpkeepOptions,
    pub exact_limits: ExactLimits,
}

/// What a coordinator's queries know that bears on the copies.
pub trait RunningQueries: Send + Sync {
    /// The oldest snapshot that one of them reads. Upkeep spares its files.
    fn oldest_snapshot(&self) -> Option<u64>;

    /// Whether a worker has lately been far slower than the others.
    fn is_shunned(&self, worker: &str) -> bool;
}

pub struct Replication {
    pub metastore: Arc<Metastore>,
    pub disk: Arc<Disk>,
    /// How long a snapshot, and so its files, can still be read after a later one has been committed.
    pub history: Duration,
    pub whereabouts: Whereabouts,
    pub spooler: Arc<Spooler>,
    pub uncommitted: Uncommitted,
    pub(crate) laggards: Laggards,
    pub turns: Arc<Turns>,
    pub upkeep: Upkeep,
    pub exact: Lanes,
    /// Shared by all loads: one for each block that is being routed.
    pub(crate) cores: Arc<Semaphore>,
    pub(crate) reachability: Reachability,
    queries: OnceLock<Weak<dyn RunningQueries>>,
}

impl Deref for Replication {
    type Target = Arc<Metastore>;

    fn deref(&self) -> &Arc<Metastore> {
        &self.metastore
    }
}

#[async_trait]
impl Absences for Replication {
    async fn is_away(&self, worker: &str) -> bool {
        self.upkeep_status().await.is_some_and(|status| status.away.iter().any(|away| away == worker))
    }
}

impl Replication {
    pub fn new(metastore: Arc<Metastore>, options: ReplicationOptions) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let replication = Arc::new(Self {
            disk: Disk::new(&metastore.name, &metastore.dir),
            history: options.history,
            whereabouts: Whereabouts::default(),
            spooler: Spooler::new(&metastore.dir, &metastore.address),
            uncommitted: Uncommitted::default(),
            laggards: Laggards::default(),
            turns: Arc::default(),
            upkeep: Upkeep::new(options.upkeep),
            exact: Lanes::new(&metastore.dir, options.exact_limits),
            cores: Arc::new(Semaphore::new(cores.min(within_memory(MOST_ROUTING_CORES)))),
            reachability: Reachability::default(),
            queries: OnceLock::new(),
            metastore,
        });
        replication.metastore.set_absences(Arc::<Self>::downgrade(&replication));
        replication
    }

    pub fn set_queries(&self, queries: Weak<dyn RunningQueries>) {
        self.queries.get_or_init(|| queries);
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let router = claims::routes(ingest::coordinator_routes(router, self), &self.turns);
        upkeep::routes(reachability::routes(router, self), self)
    }

    /// Does the background work, for as long as the coordinator runs.
    pub fn run(self: &Arc<Self>) -> BoxFuture<'_, ()> {
        Box::pin(async move { _ = tokio::join!(self.bound_history(), self.keep_leaving_notes()) })
    }

    /// One whose files the sweep spares.
    pub fn delivery(&self, table: Definition) -> Delivery<'_, Self> {
        Delivery::new(self, &self.uncommitted, table)
    }

    /// What is wrong with this coordinator's own disk.
    pub async fn disk_fault(&self) -> Option<Error> {
        self.disk.fault(PROBE_EVERY).await
    }

    pub(crate) fn queries(&self) -> Option<Arc<dyn RunningQueries>> {
        self.queries.get()?.upgrade()
    }

    pub(crate) fn oldest_read(&self) -> Option<u64> {
        self.queries()?.oldest_snapshot()
    }

    /// Anyone could do this, since a checkpoint is the same whoever writes it. But each is the size of the catalog,
    /// so the others step in only for a leader that keeps restarting, and so never learns how old its history is.
    async fn bound_history(&self) {
        loop {
            let known = self.catalog.known();
            let segments =
                known.past.weight() + known.stored_tables().map(|it| it.segments.len()).sum::<usize>();
            drop(known);
            let pause = (CHECKPOINT_PAUSE * segments as u32).clamp(self.history / 8, self.history * 2 / 3);
            _ = tokio::time::timeout(pause, self.until_history_is_too_long()).await;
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

    async fn until_history_is_too_long(&self) {
        loop {
            sleep(WEIGH_HISTORY_EVERY).await;
            if self.catalog.is_too_long() {
                return;
            }
        }
    }
}
