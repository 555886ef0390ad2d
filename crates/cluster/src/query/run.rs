//! The task that carries a query to its end, whichever way it goes, and accounts for it.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use ballpark_execute::shuffle::DAMAGED_PARCEL;
use ballpark_execute::{DISAGREEMENT, WASTED_PAIRS};
use ballpark_finalize::Asked;
use ballpark_memory::OUT_OF_MEMORY;
use ballpark_plan::{ExactPlan, Statement};
use ballpark_scheduler::pool::Priority;
use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use tokio::sync::watch;
use tokio::time::Instant;

use super::analysis::Analysis;
use super::nested::{Nested, Outer};
use super::publisher::Publisher;
use super::statement::{Query, Reading, lines};
use super::steer::SharedInterest;
use super::waiting::ESTRANGED;
use super::{QueryRequest, State};
use crate::reachability::Verdict;
use crate::witness::UncheckedRead;
use crate::{Caller, Cancellation, Coordinator, exact};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LEAST_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Run {
    pub coordinator: Arc<Coordinator>,
    pub request: QueryRequest,
    pub caller: Caller,
    pub snapshot: Arc<Snapshot>,
    /// The priority of this query until it is usable.
    pub urgent: Priority,
    pub publisher: Publisher,
    pub interest: SharedInterest,
    /// The plan that it has turned to, if it has left its first. `snapshot` is then that one's.
    pub replanned: Option<Reading>,
    /// Present if this is only one block of a nested query.
    pub outer: Option<Outer>,
    /// Present if no worker could say that the snapshot was current.
    pub unchecked: Option<UncheckedRead>,
}

pub(super) enum Ending {
    Exact(RecordBatch),
    /// The last answer is as good as was asked for.
    Stopped,
}

#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Answer,
    Analysis,
    /// Only its pilots are run.
    Plan,
}

impl Run {
    pub fn asked(&self) -> Asked {
        let QueryRequest { confidence, max_rows, in_view, largest, .. } = self.request;
        Asked { confidence, max_rows, in_view, largest, interest: self.interest.lock().clone() }
    }

    /// Publishes the first update.
    pub fn announce(&mut self, query: &Query) {
        match query {
            Query::Answered(rows) => return self.publisher.end(Ok(Ending::Exact(rows.clone()))),
            Query::Reads { analyze: true, .. } => self.publisher.withhold_estimates(),
            Query::Reads { reading: Reading::Exact(plan), .. } if !plan.inputs.is_empty() => {
                self.publisher.notice(format!("This query has no estimates, because {}.", plan.reason));
            }
            Query::Reads { reading: Reading::Nested(plan), .. } if let Some(notice) = plan.notice() => {
                self.publisher.notice(notice);
            }
            Query::Reads { .. } | Query::Explains(_) | Query::Writes(..) | Query::Defines(_) => {}
        }
        self.publisher.publish();
    }

    /// `query` has been announced, unless it is still being planned.
    pub async fn finish(
        mut self,
        query: Either<Query, BoxFuture<'static, Result<Query>>>,
        timeout: Option<Duration>,
        cancellation: Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) {
        let running = async {
            let query = match query {
                Either::Left(query) => query,
                Either::Right(planning) => {
                    let query = planning.await?;
                    self.publisher.describe(&query);
                    self.announce(&query);
                    query
                }
            };
            match query {
                Query::Answered(_) => Ok(None),
                Query::Reads { reading, analyze } => {
                    let wanted = if analyze { Wanted::Analysis } else { Wanted::Answer };
                    let revocation = self.revocation();
                    tokio::select! {
                        ending = self.read_within(timeout, has_client, &reading, wanted) => ending.map(Some),
                        refusal = revocation => Err(refusal),
                    }
                }
                Query::Explains(plan) => self
                    .read_within(timeout, has_client, &Reading::Online(plan), Wanted::Plan)
                    .await
                    .map(Some),
                Query::Defines(defining) => defining.await.map(Ending::Exact).map(Some),
                Query::Writes(write, draft) => {
                    let outcome =
                        self.write(&write, draft.as_ref(), timeout, &cancellation, has_client).await?;
                    Ok(Some(Ending::Exact(lines("result", [outcome]))))
                }
            }
        };
        let Some(ending) = cancellation.run_until_cancelled(AssertUnwindSafe(running).catch_unwind()).await
        else {
            return;
        };
        let ending = ending.unwrap_or_else(|panic| Err(Error::panicked("the query's coordinator", panic)));
        if let Some(ending) = ending.transpose() {
            self.publisher.end(ending);
        }
    }

    async fn read_within(
        &mut self,
        timeout: Option<Duration>,
        has_client: impl Fn() -> bool,
        reading: &Reading,
        wanted: Wanted,
    ) -> Result<Ending> {
        let (overdue, overloaded) = (overdue(timeout, self.urgent.age()), self.publisher.overloaded());
        let ending = tokio::select! {
            ending = self.read_while(has_client, reading, wanted) => ending,
            error = overdue => Err(error),
            error = overloaded => Err(error),
        };
        self.publisher.afforded(ending?)
    }

    /// A client that is out of reach may have cancelled, so its query is dropped. If it comes back, the query is
    /// resumed, just as on another coordinator.
    async fn read_while(
        &mut self,
        has_client: impl Fn() -> bool,
        reading: &Reading,
        wanted: Wanted,
    ) -> Result<Ending> {
        self.coordinator.queries.planner.give_way().await;
        let (coordinator, says_that_it_waits) = (self.coordinator.clone(), self.publisher.is_waiting());
        // An exact-only query may be queueing behind others that wait, and does not find out for itself.
        let is_waiting =
            || says_that_it_waits() || matches!(reading, Reading::Exact(_)) && coordinator.is_isolated();
        loop {
            tokio::select! {
                ending = self.read_if_current(reading, wanted) => return ending,
                error = until_better_elsewhere(&coordinator, &is_waiting) => return Err(error),
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
    }

    async fn read_if_current(&mut self, reading: &Reading, wanted: Wanted) -> Result<Ending> {
        let unchecked = self.unchecked.filter(|_| !self.publisher.latest().inputs.is_empty());
        let coordinator = self.coordinator.clone();
        let mut check = Box::pin(async {
            match unchecked {
                Some(read) => coordinator.check_read(read).await,
                None => Ok(()),
            }
        });
        let (checked, mut is_checked) = (&mut check, false);
        let ending = tokio::select! {
            biased;
            Err(outdated) = checked.inspect(|_| is_checked = true) => return Err(outdated),
            ending = self.read(reading, wanted) => ending?,
        };
        if is_checked {
            return Ok(ending);
        }
        if let Ok(checked) = tokio::time::timeout(LEAST_WAIT, &mut check).await {
            return checked.map(|()| ending);
        }
        self.publisher.unreachable((0..self.snapshot.partitions).collect());
        check.await?;
        self.publisher.unreachable(Vec::new());
        Ok(ending)
    }

    async fn read(&mut self, reading: &Reading, wanted: Wanted) -> Result<Ending> {
        if let (Reading::Online(plan), Wanted::Plan) = (reading, wanted) {
            let plan = Arc::unwrap_or_clone(self.piloted(plan, &mut Analysis::default()).await?);
            return Ok(Ending::Exact(lines("plan", Statement::Online(plan).explain())));
        }
        let (coordinator, sql) = (self.coordinator.clone(), self.request.sql.clone());
        // Most queries end by being dropped.
        let was_dropped = AtomicBool::new(true);
        let mut analysis = scopeguard::guard(Analysis::default(), |analysis| {
            if !matches!(reading, Reading::Exact(plan) if !plan.wants_a_projection) {
                let was_cancelled = was_dropped.load(Relaxed);
                coordinator.projections.demand.note(
                    &sql,
                    reading.projections(),
                    analysis.cpu(),
                    was_cancelled,
                );
            }
        });
        let converged = self.converge(reading, &mut analysis).await;
        was_dropped.store(false, Relaxed);
        let ending = match converged {
            Err(error) if outgrew_memory(&error) && !matches!(reading, Reading::Exact(_)) => {
                Ending::Exact(self.start_again_exactly("it has outgrown the memory for them").await?)
            }
            Err(error) if error.code == WASTED_PAIRS => Ending::Exact(
                self.start_again_exactly("one of its joins lists very many pairs that another may drop")
                    .await?,
            ),
            Err(error) if error.code == DISAGREEMENT => {
                tracing::error!(%error, "workers disagree");
                Ending::Exact(self.start_again_exactly("its workers did not agree on its sample").await?)
            }
            Err(error) if error.code == DAMAGED_PARCEL => {
                tracing::warn!(%error, "a parcel failed its checksum");
                Ending::Exact(self.start_again_exactly("a disk damaged rows that it had spilled").await?)
            }
            Err(error) if error.code == ESTRANGED => Ending::Exact(
                self.start_again_exactly("its workers cannot get what they need from each other").await?,
            ),
            // Only a subquery beside a join can have been asked too soon, and that takes three tables.
            Err(error)
                if ["bad_value", "overflow", "division_by_zero"].contains(&error.code.as_str())
                    && self.publisher.latest().inputs.len() >= 3 =>
            {
                let (sql, snapshot) = (self.request.sql.clone(), self.snapshot.clone());
                let (now, code) = (self.caller.now(self.publisher.bookmark().asked), error.code.clone());
                let plan = move || ballpark_plan::plan_cautiously(&sql, &snapshot, now, &code);
                match self.coordinator.queries.planner.plan(self.urgent, plan).await {
                    Ok(Some(plan)) => Ending::Exact(self.start_again(&plan).await?),
                    _ => return Err(error),
                }
            }
            ending => ending?,
        };
        if matches!(ending, Ending::Exact(_)) {
            self.note_usable(&mut analysis);
        }
        if wanted == Wanted::Answer {
            return Ok(ending);
        }
        Ok(Ending::Exact(lines("analysis", analysis.lines(&ending, self.publisher.elapsed()))))
    }

    pub async fn follow(
        &mut self,
        reading: &Reading,
        is_first: bool,
        analysis: &mut Analysis,
    ) -> Result<Ending> {
        match reading {
            Reading::Online(plan) => self.estimate(plan, analysis).await,
            Reading::Nested(plan) => Nested::new(self, plan, analysis).converge().await,
            Reading::Exact(plan) => {
                analysis.exact_only(plan);
                self.exactly(plan, is_first).await.map(Ending::Exact)
            }
        }
    }

    /// Starts again on the exact-only path, which shares the groups out among workers and their disks.
    async fn start_again_exactly(&mut self, reason: &'static str) -> Result<RecordBatch> {
        let (sql, snapshot) = (self.request.sql.clone(), self.snapshot.clone());
        let now = self.caller.now(self.publisher.bookmark().asked);
        let plan = move || ballpark_plan::plan_exactly_at(&sql, &snapshot, reason, now);
        let plan = self.coordinator.queries.planner.plan(Priority::Background, plan).await?;
        self.start_again(&plan).await
    }

    async fn start_again(&mut self, plan: &ExactPlan) -> Result<RecordBatch> {
        self.publisher.notice(format!("This query has no more estimates, because {}.", plan.reason));
        self.publisher.publish();
        self.exactly(plan, false).await
    }

    /// Only the first time counts.
    pub fn note_usable(&self, analysis: &mut Analysis) {
        let elapsed = self.publisher.elapsed();
        if analysis.usable(elapsed, self.publisher.latest().rows_read) && self.outer.is_none() {
            self.coordinator.queries.metrics.usable(elapsed);
        }
    }

    /// Runs the exact-only path. A second pass reads the inputs again, and so leaves the fractions alone.
    pub async fn exactly(&mut self, plan: &ExactPlan, is_first_pass: bool) -> Result<RecordBatch> {
        self.publisher.note_exact_only();
        let hides_rows = plan.hides_rows();
        let (progress, mut news) = watch::channel(exact::Progress::default());
        let asker = exact::Asker::new(self.urgent.share().user(), self.urgent.age());
        let mut running =
            std::pin::pin!(exact::run(&*self.coordinator, plan, &self.snapshot, asker, &progress));
        loop {
            tokio::select! {
                rows = &mut running => {
                    let read = plan.segments.iter().flatten().map(|stored| stored.info.rows).sum::<u64>();
                    if hides_rows {
                        self.publisher.count_hidden(read);
                        return rows.map_err(without_values);
                    }
                    self.publisher.count(read, 0);
                    return rows;
                }
                Ok(()) = news.changed() => {
                    let exact::Progress { mut fractions, unreachable } = news.borrow_and_update().clone();
                    if hides_rows {
                        // The digits of a fraction would give away the count of rows that it is of.
                        fractions.iter_mut().for_each(|it| *it = (*it * 20.0).floor() / 20.0);
                    }
                    if is_first_pass {
                        self.publisher.note_progress(fractions.iter().copied().reduce(f64::min));
                        self.publisher.progress(&fractions);
                    }
                    self.publisher.unreachable(unreachable);
                }
            }
        }
    }
}

/// A query waits here for a moment even if the verdict is known, in case its client has nowhere else to go.
async fn until_better_elsewhere(coordinator: &Coordinator, is_waiting: impl Fn() -> bool) -> Error {
    loop {
        until(&is_waiting).await;
        let (verdict, ()) = tokio::join!(coordinator.verdict(), tokio::time::sleep(LEAST_WAIT));
        if verdict != Verdict::Stay && is_waiting() {
            return coordinator.cut_off("resume the query on another");
        }
    }
}

/// A resumed query keeps its `age`, so moving it gains no time.
pub(super) async fn overdue(timeout: Option<Duration>, age: Duration) -> Error {
    let Some(timeout) = timeout else { return std::future::pending().await };
    tokio::time::sleep(timeout.saturating_sub(age)).await;
    let advice = "stop at an error such as 1%, raise any statement_timeout that you have SET, or ask an admin for ALTER USER ... SET statement_timeout";
    Error::user("timeout", format!("the query ran for longer than its user's limit of {timeout:?}; {advice}"))
}

/// All queries look at the same moments. A long queue would otherwise wake its coordinator thousands of times a second.
pub(crate) async fn until(holds: impl Fn() -> bool) {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    while !holds() {
        let looks = EPOCH.elapsed().div_duration_f64(LOOK_EVERY).floor();
        tokio::time::sleep_until(*EPOCH + LOOK_EVERY.mul_f64(looks + 1.0)).await;
    }
}

/// A view's own expressions meet the rows and columns that it hides, and an error may quote them.
fn without_values(error: Error) -> Error {
    if error.is_transient() {
        return error;
    }
    tracing::info!(%error, "the words of an error were kept from a view's reader");
    let why = "since it could quote rows that are closed to you; an admin who runs the query is told more";
    Error { message: format!("the query failed with {}, and no more is said, {why}", error.code), ..error }
}

/// Whether by itself or beside other queries. The exact-only path can spill, wait for room, and do without a worker.
fn outgrew_memory(error: &Error) -> bool {
    !error.is_transient()
        && ["too_large", "overloaded", OUT_OF_MEMORY, exact::TOO_LARGE_TO_SPILL]
            .contains(&error.code.as_str())
}

/// Here, and not at the end of `finish`, since most queries end by being dropped.
impl Drop for Run {
    fn drop(&mut self) {
        if self.outer.is_some() {
            return;
        }
        let last = self.publisher.latest();
        let state = if last.state.is_final() { last.state } else { State::Cancelled };
        let elapsed = self.publisher.elapsed();
        self.coordinator.queries.metrics.ended(state, elapsed, last);
        let (query_id, state, elapsed_ms) = (&last.query_id, state.name(), elapsed.as_millis() as u64);
        match &last.error {
            Some(error) => tracing::warn!(query_id, state, elapsed_ms, %error, "ended"),
            None => tracing::info!(query_id, state, elapsed_ms, last.rows_read, "ended"),
        }
    }
}
