//! A query's life on its coordinator, from SQL to its last update.
//!
//! [`Coordinator::query`] takes a snapshot and plans. Whatever can be refused is refused by then. The rest
//! runs as one task, which the stream of updates owns: [`online`] for rounds, [`nested`] for several
//! sets of them under an outer query, or the exact-only path.
//! Dropping that task drops every request it has out, and so stops the work on every worker.

mod admission;
mod analysis;
mod cancel;
mod costs;
mod interrupts;
mod local;
mod metrics;
mod nested;
mod nonces;
mod online;
mod pacing;
mod pilot;
mod planner;
mod projections;
mod publisher;
mod reach;
mod registry;
mod resume;
mod revocation;
mod ripple;
mod rounds;
mod route;
mod run;
mod sharing;
mod snapshots;
mod statement;
mod steer;
mod throttle;
mod unread;
mod update;
mod waiting;
mod write;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::RecordBatch;
use ballpark_catalog::{Setting, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use ballpark_scheduler::fairness::Share;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Crew;
use ballpark_transport::Peers;
use futures::FutureExt;
use futures::future::Either;
use futures::stream::BoxStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use self::admission::{Admission, Ticket};
use self::cancel::Undelivered;
pub(crate) use self::cancel::{coordinator_routes, worker_routes};
pub use self::interrupts::{Interrupt, Interruptible};
use self::metrics::Metrics;
use self::planner::Planner;
use self::publisher::Publisher;
use self::registry::{Admitted, Registry};
use self::resume::Bookmark;
use self::ripple::Ended;
use self::run::Run;
pub(crate) use self::run::until;
use self::sharing::SharedScans;
pub use self::snapshots::SnapshotId;
use self::statement::{Query, Reading};
pub use self::unread::Unread;
use self::update::Technique;
pub use self::update::{QueryRequest, RunningQuery, State, Update};
pub(crate) use self::write::unless_overdue;
use crate::task::{Dispatcher, Memory};
use crate::{Caller, Coordinator, access, projection};

const MOST_OUTLINED_BYTES: usize = 128 << 10;
/// A definition that ends so soon has one update, or is refused outright. A slower one has a stream, like any write.
const DEFINED_WITHIN: Duration = Duration::from_millis(800);

/// What the queries of one coordinator share.
pub(crate) struct Queries {
    admission: Arc<Admission>,
    planner: Planner,
    dispatcher: Dispatcher,
    registry: Arc<Registry>,
    throttle: throttle::Throttle,
    undelivered: Undelivered,
    unread: Arc<unread::Ledger>,
    nonces: Arc<nonces::Nonces>,
    connections: Arc<interrupts::Connections>,
    metrics: Metrics,
    ended_shuffles: Ended,
    scans: SharedScans,
}

impl Queries {
    pub fn new(peers: &Peers, memory: Option<usize>, share_reads: Option<bool>) -> Self {
        // Half the cores, so that merging can never starve the threads that answer clients.
        let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2).max(2);
        Self {
            admission: Arc::default(),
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
            unread: Arc::default(),
            nonces: Arc::default(),
            connections: Arc::default(),
            metrics: Metrics::default(),
            ended_shuffles: Ended::default(),
            scans: SharedScans::new(share_reads),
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
    fn admit_query(&self, caller: &Caller, resumed: Option<&Bookmark>) -> Result<(Ticket, Admitted)> {
        let Queries { admission, registry, metrics, .. } = &self.queries;
        let most = caller
            .setting(&self.catalog.known().access, Setting::MaxQueries)
            .map_or(usize::MAX, |most| most as usize);
        let admit = || {
            let admitted = registry.admit(&caller.name, most, resumed.map(|it| it.query_id.as_str()))?;
            // An overload is not the doing of a user who is waiting for nothing else.
            let ticket = if resumed.is_some() || admitted.rivals == 0 {
                admission.readmit()
            } else {
                admission.admit()?
            };
            Ok((ticket, admitted))
        };
        admit().inspect_err(|_| metrics.refused())
    }

    /// For an answer that is about to be made. It fails if the caller has left too many unread.
    pub fn unread(&self, caller: &Caller) -> Result<Arc<Unread>> {
        self.queries.unread.open(&caller.name).inspect_err(|_| self.queries.metrics.refused())
    }

    /// For rows that were made earlier, and are being sent now.
    pub fn unread_rows(&self, caller: &Caller, rows: &RecordBatch) -> Arc<Unread> {
        self.queries.unread.count(&caller.name, ballpark_exact::bytes_to_send(rows))
    }

    /// Plans a statement without running it. It is admitted, and waits its turn, like any query.
    pub async fn plan(&self, sql: &str, caller: &Caller) -> Result<Statement> {
        let (_ticket, admitted) = self.admit_query(caller, None)?;
        let snapshot = self.snapshot_for(caller, false).await?;
        let caller = &*caller.as_of(&self.catalog.known())?;
        let plan = self.planning(
            &QueryRequest::new(sql),
            self.sight_of(&snapshot, caller, false),
            SystemTime::now(),
            caller,
        );
        let urgent = Priority::urgent_for(Duration::ZERO).of(Share::new(&caller.name, admitted.rivals));
        self.plan_in_time(plan, self.queries.planner.room_for(sql), urgent, admitted.into(), caller).await
    }

    /// A plan that nobody waits for stops at its next step. Until then its user is still running a query.
    async fn plan_in_time(
        &self,
        plan: impl FnOnce() -> Result<Statement> + Send + 'static,
        room: impl Future<Output = Option<OwnedSemaphorePermit>>,
        urgent: Priority,
        admitted: Arc<Admitted>,
        caller: &Caller,
    ) -> Result<Statement> {
        let timeout = caller.setting(&self.catalog.known().access, Setting::StatementTimeout);
        let planning = async {
            let room = room.await.map(|room| planner::kept_while(room, &admitted));
            let job = move || {
                let _held = (admitted, room);
                plan()
            };
            self.queries.planner.plan(urgent, job).await
        };
        tokio::select! {
            planned = planning => planned,
            error = run::overdue(timeout.map(Duration::from_secs_f64), urgent.age()) => Err(error),
        }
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
        let request = request.tightened();
        if request.resume.is_some() {
            // It reads its own snapshot, but under the grants of the moment.
            self.newest_snapshot(request.may_leave).await?;
        }
        let open = |token: &String| Bookmark::open(token, &self.catalog.secret(), &request.sql, caller);
        let resumed = request.resume.as_ref().map(open).transpose()?;
        let unread = self.unread(caller)?;
        let (ticket, admitted) = self.admit_query(caller, resumed.as_ref())?;
        let _arriving = self.queries.planner.arrive();

        let (snapshot, bookmark) = match resumed {
            Some(bookmark) => (self.snapshot_of(&bookmark).await?, bookmark),
            None => {
                let snapshot = self.snapshot_for(caller, request.may_leave).await?;
                let mut bookmark = Bookmark::new(&request, caller, asked, snapshot.version);
                bookmark.fingerprint = self.catalog.fingerprint(snapshot.version);
                (snapshot, bookmark)
            }
        };
        let caller = &*caller.as_of(&self.catalog.known())?;
        let unchecked = self.unchecked_read(began);
        let snapshot = self.sight_of(&snapshot, caller, request.resume.is_some());
        let urgent = Priority::urgent_for(bookmark.age()).of(Share::new(&caller.name, admitted.rivals));
        let timeout = caller
            .setting(&self.catalog.known().access, Setting::StatementTimeout)
            .map(Duration::from_secs_f64);
        let admitted = Arc::new(admitted);
        let mut planning = self
            .clone()
            .plan_query(&request, &snapshot, bookmark.asked, urgent, admitted.clone(), caller)
            .boxed();
        let (query, planning) = tokio::select! {
            biased;
            query = &mut planning => (query?, None),
            Some(outline) = self.outline(&request, &snapshot, bookmark.asked, caller), if request.may_leave => (outline, Some(planning)),
        };
        let helm = steer::Helm::of(&query);
        helm.turn(request.focus.clone())?;
        let query = match query {
            Query::Defines(mut defining) => match tokio::time::timeout(DEFINED_WITHIN, &mut defining).await {
                Ok(outcome) => Query::Answered(outcome?),
                Err(_) => Query::Defines(defining),
            },
            other => other,
        };

        let span = tracing::info_span!("query", query_id = bookmark.query_id);
        span.in_scope(|| {
            tracing::info!(owner = bookmark.owner, sql = request.sql, snapshot.version, "began")
        });
        let (publisher, feed) =
            Publisher::new(bookmark, self.catalog.secret(), &query, &request, ticket, unread, began);
        let interest = helm.interest.clone();
        let mut run = Run {
            coordinator: self.clone(),
            request,
            snapshot,
            urgent,
            publisher,
            interest,
            replanned: None,
            outer: None,
            unchecked,
            caller: caller.clone(),
        };
        let query = match planning {
            None => {
                run.announce(&query);
                Either::Left(query)
            }
            Some(planning) => {
                run.publisher.publish();
                Either::Right(planning)
            }
        };

        admitted.list(run.publisher.owner(), &run.request.sql, &feed, helm);
        self.leave_note_soon();
        let task = tokio::spawn(run.finish(query, timeout, feed.cancellation(), has_client).instrument(span));
        Ok(feed.into_stream((admitted, AbortOnDropHandle::new(task))))
    }

    fn plan_query(
        self: Arc<Self>,
        request: &QueryRequest,
        snapshot: &Arc<Snapshot>,
        now: SystemTime,
        urgent: Priority,
        admitted: Arc<Admitted>,
        caller: &Caller,
    ) -> impl Future<Output = Result<Query>> + use<> {
        let room = self.queries.planner.room_for(&request.sql);
        let (plan, caller) = (self.planning(request, snapshot.clone(), now, caller), caller.clone());
        let (snapshot, is_resumed) = (snapshot.clone(), request.resume.is_some());
        let cancellation = request.cancellation.clone().unwrap_or_default();
        async move {
            let statement = self.plan_in_time(plan, room, urgent, admitted, &caller).await?;
            if is_resumed && statement::is_change(&statement) {
                return Err(Error::user(
                    "bad_request",
                    "a change cannot be resumed; look whether it took effect",
                ));
            }
            self.require_disk_for(&statement).await?;
            self.prepare(statement, snapshot, cancellation, caller)
        }
    }

    /// The job that makes a plan, on a snapshot as the caller sees it.
    fn planning(
        &self,
        request: &QueryRequest,
        snapshot: Arc<Snapshot>,
        now: SystemTime,
        caller: &Caller,
    ) -> impl FnOnce() -> Result<Statement> + use<> {
        let (avoided, sql, caller) = (request.avoided(), request.sql.clone(), caller.clone());
        let demand = access::lists_projections(&sql).then(|| self.projections.demand.of_all());
        let snapshot = if request.uses(Technique::Projections) {
            snapshot
        } else {
            snapshot.without_projections().into()
        };
        move || match demand {
            Some(demand) => projection::show(&snapshot, &demand).map(Statement::Listing),
            None => access::plan(&caller, &avoided, &sql, &snapshot, caller.now(now)),
        }
    }

    /// Enough for a first line. Only a query that reads rows has an outline.
    async fn outline(
        &self,
        request: &QueryRequest,
        snapshot: &Arc<Snapshot>,
        now: SystemTime,
        caller: &Caller,
    ) -> Option<Query> {
        // A statement so long is slow for its length, and its outline would only double its memory.
        if request.sql.len() > MOST_OUTLINED_BYTES {
            return None;
        }
        let outline =
            self.queries.planner.outline(self.planning(request, snapshot.emptied().into(), now, caller));
        let reading = match outline.await.ok()? {
            Statement::Online(plan) => Reading::Online(Arc::new(plan)),
            Statement::Nested(plan) if request.focus.is_none() => Reading::Nested(Arc::new(plan)),
            Statement::Exact(plan) if request.focus.is_none() => Reading::Exact(Box::new(plan)),
            _ => return None,
        };
        Some(Query::Reads { reading, analyze: false })
    }
}
