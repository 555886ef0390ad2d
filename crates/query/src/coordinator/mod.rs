//! A query's life on its coordinator, from SQL to its last update.
//!
//! [`QueryEngine::query`] takes a snapshot and plans. Whatever can be refused is refused by then. The rest
//! runs as one task, which the stream of updates owns: [`online`] for rounds, [`nested`] for several
//! sets of them under an outer query, or the exact-only path.
//! Dropping that task drops every request it has out, and so stops the work on every worker.

mod admission;
mod analysis;
mod cancel;
mod costs;
mod hold;
mod interrupts;
mod local;
mod merge;
mod metrics;
mod nested;
mod nonces;
mod online;
mod pacing;
mod pilot;
mod profile;
mod projections;
mod publisher;
mod reach;
mod registry;
mod repeated_keys;
mod repeats;
mod resume;
mod revocation;
mod rounds;
mod route;
mod run;
mod seeking;
mod sharing;
mod shuffle;
mod snapshots;
mod stand_ins;
mod statement;
mod steer;
mod throttle;
mod unread;
mod update;
mod waiting;
mod warming;
mod write;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::RecordBatch;
use ballpark_catalog::{Setting, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_layout::projection;
use ballpark_plan::{Avoided, Statement};
use ballpark_replication::RunningQueries;
use ballpark_scheduler::fairness::Share;
use ballpark_scheduler::planner;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Scheduler;
use ballpark_shuffle::ripple::Ended;
use ballpark_transport::Peers;
use ballpark_write::access;
use ballpark_write::access::Caller;
use ballpark_write::deadline::overdue;
use futures::FutureExt;
use futures::future::Either;
use futures::stream::BoxStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use self::admission::{Admission, Applicant, Ticket};
use self::cancel::Undelivered;
pub use self::cancel::{coordinator_routes, worker_routes};
pub use self::interrupts::{Interrupt, Interruptible};
use self::metrics::Metrics;
pub use self::profile::Profile;
use self::publisher::Publisher;
use self::registry::{Admitted, Registry};
use self::repeated_keys::RepeatedKeys;
use self::resume::{Bookmark, Replays};
use self::run::Run;
use self::sharing::SharedScans;
use self::statement::{Query, Reading};
pub use self::unread::Unread;
use self::update::Technique;
pub use self::update::{QueryRequest, RunningQuery, State, Update};
use crate::QueryEngine;
use crate::task::{Dispatcher, Memory};

const MOST_OUTLINED_BYTES: usize = 128 << 10;
/// A definition that ends so soon has one update, or is refused outright. A slower one has a stream, like any write.
const DEFINED_WITHIN: Duration = Duration::from_millis(800);

/// What the queries of one coordinator share.
pub struct Queries {
    admission: Arc<Admission>,
    dispatcher: Dispatcher,
    registry: Arc<Registry>,
    replays: Replays,
    throttle: throttle::Throttle,
    seeking: seeking::Seeking,
    stand_ins: stand_ins::StandIns,
    warming: Arc<warming::Warming>,
    undelivered: Undelivered,
    unread: Arc<unread::Ledger>,
    nonces: Arc<nonces::Nonces>,
    connections: Arc<interrupts::Connections>,
    metrics: Metrics,
    ended_shuffles: Ended,
    scans: SharedScans,
    repeated_keys: RepeatedKeys,
    layout: projection::LayoutOptions,
}

impl Queries {
    pub fn new(
        peers: &Peers,
        threads: usize,
        memory: Option<usize>,
        share_reads: Option<bool>,
        layout: projection::LayoutOptions,
    ) -> Self {
        Self {
            admission: Arc::default(),
            dispatcher: Dispatcher::new(
                peers,
                Scheduler::with_reserve(),
                threads,
                memory.map_or_else(Memory::of_this_machine, Memory::new),
            ),
            registry: Arc::default(),
            replays: Replays::new(),
            throttle: throttle::Throttle::new(peers.budget()),
            seeking: seeking::Seeking::new(peers.budget()),
            stand_ins: stand_ins::StandIns::default(),
            warming: Arc::default(),
            undelivered: Undelivered::default(),
            unread: Arc::default(),
            nonces: Arc::default(),
            connections: Arc::default(),
            metrics: Metrics::default(),
            ended_shuffles: Ended::default(),
            scans: SharedScans::new(share_reads),
            repeated_keys: RepeatedKeys::default(),
            layout,
        }
    }

    fn avoided_by(&self, request: &QueryRequest) -> Avoided {
        request.avoided(self.repeated_keys.known(), self.layout)
    }
}

impl RunningQueries for QueryEngine {
    fn oldest_snapshot(&self) -> Option<u64> {
        self.queries.registry.oldest_snapshot()
    }

    fn is_shunned(&self, worker: &str) -> bool {
        self.queries.dispatcher.scheduler.is_shunned(&worker.into())
    }
}

impl QueryEngine {
    async fn admit_query(
        &self,
        request: &QueryRequest,
        caller: &Caller,
        resumed: Option<&Bookmark>,
    ) -> Result<(Ticket, Admitted)> {
        let Queries { admission, registry, metrics, .. } = &self.queries;
        let most = caller
            .setting(&self.catalog.known().access, Setting::MaxQueries)
            .map_or(usize::MAX, |most| most as usize);
        let user = Share::new(&caller.name, 0).user();
        let admit = async {
            let ticket = match resumed {
                Some(_) => admission.readmit(user),
                None => {
                    let applicant = Applicant { user, is_waiting: registry.keeps_waiting(&caller.name) };
                    admission.admit(applicant, &request.sql, request.may_leave).await?
                }
            };
            Ok((ticket, registry.admit(&caller.name, most, resumed.map(|it| it.query_id.as_str()))?))
        };
        admit.await.inspect_err(|_| metrics.refused())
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
        let request = QueryRequest::new(sql);
        let (_ticket, admitted) = self.admit_query(&request, caller, None).await?;
        let snapshot = self.snapshot_for(caller, false).await?;
        let caller = &*caller.as_of(&self.catalog.known())?;
        let plan =
            self.planning(&request, self.sight_of(&snapshot, caller, false), SystemTime::now(), caller);
        let urgent = Priority::urgent_for(Duration::ZERO).of(Share::new(&caller.name, admitted.rivals));
        self.plan_in_time(plan.await, self.planner.room_for(sql), urgent, admitted.into(), caller).await
    }

    /// Works something out about a statement, under the grants and the limits that its plan would have.
    pub async fn inspect<T: Send + 'static>(
        &self,
        sql: &str,
        caller: &Caller,
        inspect: fn(&str, &Snapshot) -> Result<T>,
    ) -> Result<T> {
        let (_ticket, admitted) = self.admit_query(&QueryRequest::new(sql), caller, None).await?;
        let snapshot = self.snapshot_for(caller, false).await?;
        let caller = &*caller.as_of(&self.catalog.known())?;
        let (text, snapshot) = (sql.to_owned(), self.sight_of(&snapshot, caller, false));
        let urgent = Priority::urgent_for(Duration::ZERO).of(Share::new(&caller.name, admitted.rivals));
        let room = self.planner.room_for(sql);
        self.plan_in_time(move || inspect(&text, &snapshot), room, urgent, admitted.into(), caller).await
    }

    /// A plan that nobody waits for stops at its next step. Until then its user is still running a query.
    async fn plan_in_time<T: Send + 'static>(
        &self,
        plan: impl FnOnce() -> Result<T> + Send + 'static,
        room: impl Future<Output = Option<OwnedSemaphorePermit>>,
        urgent: Priority,
        admitted: Arc<Admitted>,
        caller: &Caller,
    ) -> Result<T> {
        let timeout = caller.setting(&self.catalog.known().access, Setting::StatementTimeout);
        let planning = async {
            let room = room.await.map(|room| planner::kept_while(room, &admitted));
            let job = move || {
                let _held = (admitted, room);
                plan()
            };
            self.planner.plan(urgent, job).await
        };
        tokio::select! {
            planned = planning => planned,
            error = overdue(timeout.map(Duration::from_secs_f64), urgent.age()) => Err(error),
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
        let open = |token: &String| -> Result<Bookmark> {
            let mut bookmark = Bookmark::open(token, &self.catalog.secret(), &request.sql, caller)?;
            bookmark.replayed_for = self.queries.replays.time_of(token);
            Ok(bookmark)
        };
        let resumed = request.resume.as_ref().map(open).transpose()?;
        let unread = self.unread(caller)?;
        let (ticket, admitted) = self.admit_query(&request, caller, resumed.as_ref()).await?;
        let _arriving = self.planner.arrive();

        let (snapshot, bookmark) = match resumed {
            Some(bookmark) => (self.snapshot_of(&bookmark).await?, bookmark),
            None => {
                let snapshot = self.snapshot_for(caller, request.may_leave).await?;
                let mut bookmark = Bookmark::new(&request, caller, asked, snapshot.version);
                bookmark.fingerprint = self.catalog.fingerprint(snapshot.version);
                (snapshot, bookmark)
            }
        };
        let mut caller = caller.as_of(&self.catalog.known())?.into_owned();
        caller.clock.asked = Some(bookmark.asked);
        let caller = &caller;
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
        let steering = steer::Steering::of(&query);
        steering.turn(request.focus.clone())?;
        request.check_columns(&query.schema(), &query.estimated_columns())?;
        let query = match query {
            Query::Defines(mut defining) => match tokio::time::timeout(DEFINED_WITHIN, &mut defining).await {
                Ok(outcome) => Query::Answered(outcome?),
                Err(_) => Query::Defines(defining),
            },
            Query::Answered(rows) => {
                self.unless_cut_off(self.require_not_replaced(began), "run this on another").await?;
                Query::Answered(rows)
            }
            other => other,
        };

        let span = tracing::info_span!("query", query_id = bookmark.query_id);
        span.in_scope(|| {
            tracing::info!(owner = bookmark.owner, sql = request.sql, snapshot.version, "began")
        });
        let (publisher, feed) =
            Publisher::new(bookmark, self.catalog.secret(), &query, &request, ticket, unread, began);
        let interest = steering.interest.clone();
        let mut run = Run {
            engine: self.clone(),
            request,
            snapshot,
            urgent,
            publisher,
            interest,
            replanned: None,
            outer: None,
            unchecked,
            wishing: Default::default(),
            warm_up: None,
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

        admitted.list(run.publisher.owner(), &run.request.sql, &feed, steering);
        self.leave_note_soon();
        let task = tokio::spawn(run.finish(query, timeout, feed.cancellation(), has_client).instrument(span));
        Ok(feed.into_stream(self.queries.replays.clone(), (admitted, AbortOnDropHandle::new(task))))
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
        let room = self.planner.room_for(&request.sql);
        let (plan, caller) = (self.planning(request, snapshot.clone(), now, caller), caller.clone());
        let (snapshot, is_resumed) = (snapshot.clone(), request.resume.is_some());
        let cancellation = request.cancellation.clone().unwrap_or_default();
        let id = request.id_for(&caller);
        async move {
            if let Some(repeat) = self.repeat_of(id.as_ref().filter(|_| !is_resumed)) {
                caller.require_not_shut_out(&self.catalog.known().access)?;
                return Ok(Query::Defines(
                    repeat.map(|outcome| Ok(statement::lines("result", [outcome?]))).boxed(),
                ));
            }
            let statement = self.plan_in_time(plan.await, room, urgent, admitted, &caller).await?;
            if is_resumed && statement::is_change(&statement) {
                return Err(Error::user(
                    Code::BadRequest,
                    "a change cannot be resumed; look whether it took effect",
                ));
            }
            self.require_disk_for(&statement).await?;
            self.prepare(statement, snapshot, cancellation, caller, id)
        }
    }

    /// The job that makes a plan, on a snapshot as the caller sees it.
    fn planning(
        &self,
        request: &QueryRequest,
        snapshot: Arc<Snapshot>,
        now: SystemTime,
        caller: &Caller,
    ) -> impl Future<Output = impl FnOnce() -> Result<Statement> + use<>> + use<> {
        let (avoided, sql, caller) = (self.queries.avoided_by(request), request.sql.clone(), caller.clone());
        let demand = access::lists_projections(&sql).then(|| self.projections.demand.of_all());
        let snapshot = if request.uses(Technique::Projections) {
            snapshot
        } else {
            snapshot.without_projections().into()
        };
        let peers = self.peers.clone();
        async move {
            let side_files = if demand.is_some() {
                ballpark_layout::stored::laid_out(&peers, &snapshot).await
            } else {
                Default::default()
            };
            move || match demand {
                Some(demand) => {
                    caller.require_not_shut_out(snapshot.latest_access())?;
                    projection::show(&snapshot, &demand, &side_files).map(Statement::Listing)
                }
                None => access::plan(&caller, &avoided, &sql, &snapshot, caller.now(now)),
            }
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
            self.planner.outline(self.planning(request, snapshot.emptied().into(), now, caller).await);
        let reading = match outline.await.ok()? {
            Statement::Online(plan) => Reading::Online(Arc::new(plan)),
            Statement::Nested(plan) if request.focus.is_none() => Reading::Nested(Arc::new(plan)),
            Statement::Exact(plan) if request.focus.is_none() => Reading::Exact(Box::new(plan)),
            _ => return None,
        };
        Some(Query::Reads { reading, analyze: false })
    }
}
