//! A query's life on its coordinator, from SQL to its last update.
//!
//! [`Coordinator::query`] takes a snapshot and plans. Whatever can be refused is refused by then. The rest
//! runs as one task, which the stream of updates owns: [`online`] for rounds, or the exact-only path.
//! Dropping that task drops every request it has out, and so stops the work on every worker.

mod analysis;
mod cancel;
mod metrics;
mod online;
mod pacing;
mod planner;
mod publisher;
mod registry;
mod resume;
mod ripple;
mod route;
mod run;
mod statement;
mod steer;
mod throttle;
mod update;
mod waiting;

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use ballpark_transport::Peers;
use futures::stream::BoxStream;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use self::cancel::Undelivered;
pub(crate) use self::cancel::{coordinator_routes, worker_routes};
use self::metrics::Metrics;
use self::planner::Planner;
use self::publisher::Publisher;
use self::registry::Registry;
use self::resume::Bookmark;
use self::ripple::Ended;
use self::run::Run;
pub use self::update::{QueryRequest, RunningQuery, State, Update};
use crate::pool::Priority;
use crate::scatter::Crew;
use crate::task::{Dispatcher, Memory};
use crate::{Caller, Coordinator};

/// What the queries of one coordinator share.
pub(crate) struct Queries {
    planner: Planner,
    dispatcher: Dispatcher,
    registry: Arc<Registry>,
    throttle: throttle::Throttle,
    undelivered: Undelivered,
    metrics: Metrics,
    ended_shuffles: Ended,
}

impl Queries {
    pub fn new(peers: &Peers, memory: Option<usize>) -> Self {
        // Half the cores, so that merging can never starve the threads that answer clients.
        let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2).max(2);
        Self {
            planner: Planner::new(threads),
            dispatcher: Dispatcher::new(
                peers,
                Crew::with_reserve(),
                threads,
                memory.map_or_else(Memory::of_this_machine, Memory::new),
            ),
            registry: Arc::default(),
            throttle: throttle::Throttle::new(),
            undelivered: Undelivered::default(),
            metrics: Metrics::default(),
            ended_shuffles: Ended::default(),
        }
    }

    /// Whether a worker has lately been far slower than the others.
    pub fn is_shunned(&self, worker: &str) -> bool {
        self.dispatcher.crew.is_shunned(&worker.into())
    }

    /// The oldest snapshot that a running query reads. Upkeep spares its files.
    pub fn oldest_snapshot(&self) -> Option<u64> {
        self.registry.oldest_snapshot()
    }
}

impl Coordinator {
    /// Plans a statement without running it. It is admitted, and waits its turn, like any query.
    pub async fn plan(&self, sql: &str) -> Result<Statement> {
        let _admitted = self.queries.registry.admit()?;
        let (snapshot, sql) = (self.newest_snapshot().await?, sql.to_owned());
        self.queries
            .planner
            .plan(Priority::urgent_from_now(), move || ballpark_plan::plan(&sql, &snapshot))
            .await
    }

    /// Runs one statement. The stream ends with an update in a final state; dropping it sooner cancels.
    /// No work is done while `has_client` says no.
    pub async fn query(
        self: &Arc<Self>,
        request: QueryRequest,
        caller: &Caller,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<BoxStream<'static, Update>> {
        let (began, asked) = (Instant::now(), SystemTime::now());
        request.check()?;
        let admitted = self.queries.registry.admit().inspect_err(|_| self.queries.metrics.refused())?;
        let _arriving = self.queries.planner.arrive();

        let (snapshot, bookmark) = match &request.resume {
            Some(token) => {
                let bookmark = Bookmark::open(token, &self.secret, &request.sql, caller)?;
                (self.catalog.at(bookmark.snapshot).await?, bookmark)
            }
            None => {
                let snapshot = self.newest_snapshot().await?;
                (snapshot.clone(), Bookmark::new(&request, caller, asked, snapshot.version))
            }
        };
        let urgent = Priority::urgent_from(bookmark.asked);
        let (avoided, sql, planned_on) = (request.avoided_sources(), request.sql.clone(), snapshot.clone());
        let plan = move || ballpark_plan::plan_avoiding(&avoided, &sql, &planned_on);
        let statement = self.queries.planner.plan(urgent, plan);
        let query = self.prepare(statement.await?, caller).await?;
        let helm = steer::Helm::of(&query);
        helm.turn(request.focus.clone())?;

        let span = tracing::info_span!("query", query_id = bookmark.query_id);
        span.in_scope(|| {
            tracing::info!(owner = bookmark.owner, sql = request.sql, snapshot.version, "began")
        });
        let (publisher, feed) = Publisher::new(bookmark, self.secret, &query, &request, began);
        let interest = helm.interest.clone();
        let mut run = Run { coordinator: self.clone(), request, snapshot, urgent, publisher, interest };
        run.announce(&query);

        let listed = admitted.list(run.publisher.owner(), &run.request.sql, &feed, helm);
        let task = tokio::spawn(run.finish(query, feed.cancellation(), has_client).instrument(span));
        Ok(feed.into_stream((listed, AbortOnDropHandle::new(task))))
    }

    /// A catalog that has lost its disk looks just like a new one, until a worker joins it or refuses to.
    async fn newest_snapshot(&self) -> Result<Arc<Snapshot>> {
        let snapshot = self.catalog.latest_shared().await?;
        if snapshot.workers.is_empty() && snapshot.tables.is_empty() {
            let advice = "start one, or if this cluster had data, put its catalog back as the runbook says";
            return Err(Error::transient(
                "no_workers",
                format!("no worker has joined this catalog; {advice}"),
            ));
        }
        Ok(snapshot)
    }
}
