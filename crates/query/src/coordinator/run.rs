//! The task that carries a query to its end, whichever way it goes, and accounts for it.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use ballpark_catalog::{Snapshot, is_earlier_version};
use ballpark_error::{Code, Error, Result};
use ballpark_finalize::Asked;
use ballpark_layout::stored::WishingWorkers;
use ballpark_metastore::UncheckedRead;
use ballpark_node::{Cancellation, until};
use ballpark_plan::{ExactPlan, Statement};
use ballpark_replication::reachability::Verdict;
use ballpark_scheduler::pool::Priority;
use ballpark_write::access::Caller;
use ballpark_write::deadline::overdue;
use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use tokio::sync::watch;

use super::analysis::Analysis;
use super::nested::{Nested, Outer};
use super::publisher::Publisher;
use super::statement::{Query, Reading, lines};
use super::steer::SharedInterest;
use super::warming::WarmUp;
use super::{QueryRequest, State, Technique};
use crate::QueryEngine;

/// After so many keys of one query have turned out to repeat, no more are tried.
const MOST_REPEATED_KEYS: usize = 3;
const LEAST_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Run {
    pub engine: Arc<QueryEngine>,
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
    /// Shared with its blocks.
    pub wishing: WishingWorkers,
    /// For when it has ended uncancelled.
    pub warm_up: Option<WarmUp>,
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
        let QueryRequest { confidence, max_rows, in_view, largest, share, until, .. } = self.request;
        let columns = self.request.columns.clone();
        Asked {
            confidence,
            max_rows,
            in_view,
            largest,
            share,
            until,
            columns,
            interest: self.interest.lock().clone(),
        }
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
        let reads_the_past = reading.inputs().iter().any(|input| is_earlier_version(&input.table));
        let _pinned = reads_the_past.then(|| self.engine.whereabouts.pin_past(&self.snapshot));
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
        self.engine.planner.give_way().await;
        let (engine, says_that_it_waits) = (self.engine.clone(), self.publisher.is_waiting());
        // An exact-only query may be queueing behind others that wait, and does not find out for itself.
        let is_waiting =
            || says_that_it_waits() || matches!(reading, Reading::Exact(_)) && engine.is_isolated();
        loop {
            tokio::select! {
                ending = self.read_if_current(reading, wanted) => return ending,
                error = until_better_elsewhere(&engine, &is_waiting) => return Err(error),
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
    }

    async fn read_if_current(&mut self, reading: &Reading, wanted: Wanted) -> Result<Ending> {
        let unchecked = self.unchecked.filter(|_| !self.publisher.latest().inputs.is_empty());
        let engine = self.engine.clone();
        let mut check = Box::pin(async {
            match unchecked {
                Some(read) => engine.check_read(read).await,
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
        let (engine, request) = (self.engine.clone(), self.request.clone());
        let search_path = self.snapshot.search_path.clone();
        let _asker = engine.queries.warming.lease.ask_as(&self.publisher.bookmark().query_id);
        // Most queries end by being dropped.
        let was_dropped = AtomicBool::new(true);
        let mut analysis = scopeguard::guard(Analysis::default(), |analysis| {
            if !matches!(reading, Reading::Exact(plan) if !plan.wants_a_projection) {
                let was_cancelled = was_dropped.load(Relaxed);
                engine.projections.demand.note(
                    (&request.sql, search_path, engine.queries.avoided_by(&request)),
                    reading.projections(),
                    analysis.cpu(),
                    was_cancelled,
                );
            }
        });
        let converged = self.converge_or_join_in_steps(reading, &mut analysis).await;
        was_dropped.store(false, Relaxed);
        let ending = match converged {
            Err(error) if outgrew_memory(&error) && !matches!(reading, Reading::Exact(_)) => {
                tracing::warn!(%error, "the rounds lack memory");
                Ending::Exact(self.start_again_exactly("it has outgrown the memory for them").await?)
            }
            Err(error) if error.code == Code::WastedPairs => Ending::Exact(
                self.start_again_exactly(
                    "one of its joins lists very many pairs that the answer does not need",
                )
                .await?,
            ),
            Err(error) if error.code == Code::Disagreement => {
                tracing::error!(%error, "workers disagree");
                Ending::Exact(self.start_again_exactly("its workers did not agree on its sample").await?)
            }
            Err(error) if error.code == Code::DamagedBlock => {
                tracing::warn!(%error, "a block failed its checksum");
                Ending::Exact(self.start_again_exactly("a disk damaged rows that it had spilled").await?)
            }
            Err(error) if error.code == Code::Estranged => Ending::Exact(
                self.start_again_exactly("its workers cannot get what they need from each other").await?,
            ),
            // Only a subquery, or a condition beside one, can have been asked too soon, and that takes two tables.
            Err(error)
                if [Code::BadValue, Code::Overflow, Code::DivisionByZero].contains(&error.code)
                    && self.publisher.latest().inputs.len() >= 2 =>
            {
                let (sql, snapshot) = (self.request.sql.clone(), self.snapshot.clone());
                let (now, code) = (self.caller.now(self.publisher.bookmark().asked), error.code);
                let plan = move || ballpark_plan::plan_cautiously(&sql, &snapshot, now, code);
                match self.engine.planner.plan(self.urgent, plan).await {
                    Ok(Some(plan)) => Ending::Exact(self.start_again(&plan).await?),
                    _ => return Err(error),
                }
            }
            ending => ending?,
        };
        self.wishing.let_finish(&self.engine.peers, &self.publisher.bookmark().query_id);
        engine.queries.warming.lease.let_finish(self.publisher.bookmark().query_id.clone());
        if let Some(warm_up) = self.warm_up.take() {
            engine.queries.warming.begin(warm_up, &engine.queries.dispatcher);
        }
        if matches!(ending, Ending::Exact(_)) {
            self.note_usable(&mut analysis);
        }
        if wanted == Wanted::Answer {
            return Ok(ending);
        }
        let costs = self.publisher.profile().lines(&self.snapshot);
        Ok(Ending::Exact(lines("analysis", analysis.lines(costs, &ending, self.publisher.elapsed()))))
    }

    /// If a partner cannot be read as columns after all, the query is planned again. A key that repeats is found before any
    /// estimate is shown, and only its own join becomes a step.
    async fn converge_or_join_in_steps(
        &mut self,
        reading: &Reading,
        analysis: &mut Analysis,
    ) -> Result<Ending> {
        let mut failures = 0;
        while self.request.uses(Technique::JoinedColumns) {
            let error = match self.converge(reading, analysis).await {
                Err(error) if [Code::RepeatedKey, Code::NoRoomForAPartner].contains(&error.code) => error,
                ending => return ending,
            };
            tracing::info!(%error, "planning again");
            failures += 1;
            if error.code == Code::NoRoomForAPartner || failures == MOST_REPEATED_KEYS {
                self.request.without.push(Technique::JoinedColumns);
            }
            self.replanned = Some(self.plan_on(self.snapshot.clone()).await?);
        }
        self.converge(reading, analysis).await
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
        let plan = self.engine.planner.plan(Priority::Background, plan).await?;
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
            self.engine.queries.metrics.usable(elapsed);
        }
    }

    /// Runs the exact-only path. A second pass reads the inputs again, and so leaves the fractions alone.
    pub async fn exactly(&mut self, plan: &ExactPlan, is_first_pass: bool) -> Result<RecordBatch> {
        self.publisher.note_exact_only();
        let hides_rows = plan.hides_rows();
        let (progress, mut news) = watch::channel(ballpark_exact::Progress::default());
        let set_costs = self.publisher.profile().begin("the exact-only plan");
        let asker = ballpark_exact::Asker::new(self.urgent.share().user(), self.urgent.age());
        let mut running = std::pin::pin!(ballpark_exact::run(
            &*self.engine.replication,
            plan,
            &self.snapshot,
            asker,
            &progress
        ));
        loop {
            tokio::select! {
                rows = &mut running => {
                    set_costs(news.borrow().costs());
                    let read = news.borrow().rows;
                    if hides_rows {
                        self.publisher.count_hidden(read);
                        return rows.map_err(without_values);
                    }
                    self.publisher.count(read, 0);
                    let repeated_keys = &self.engine.queries.repeated_keys;
                    return rows.inspect_err(|error| repeated_keys.learn(error, plan.edges.iter(), &plan.inputs));
                }
                Ok(()) = news.changed() => {
                    set_costs(news.borrow().costs());
                    let ballpark_exact::Progress { mut fractions, unreachable, .. } = news.borrow_and_update().clone();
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
async fn until_better_elsewhere(engine: &QueryEngine, is_waiting: impl Fn() -> bool) -> Error {
    loop {
        until(&is_waiting).await;
        let (verdict, ()) = tokio::join!(engine.verdict(), tokio::time::sleep(LEAST_WAIT));
        if verdict != Verdict::Stay && is_waiting() {
            return engine.cut_off("resume the query on another");
        }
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
        && [Code::TooLarge, Code::Overloaded, Code::OutOfMemory, Code::TooLargeToSpill].contains(&error.code)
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
        self.engine.queries.metrics.ended(state, elapsed, last);
        let (query_id, state, elapsed_ms) = (&last.query_id, state.name(), elapsed.as_millis() as u64);
        match &last.error {
            Some(error) => tracing::warn!(query_id, state, elapsed_ms, %error, "ended"),
            None => tracing::info!(query_id, state, elapsed_ms, last.rows_read, "ended"),
        }
    }
}
