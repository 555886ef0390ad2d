//! A nested query: its blocks' rounds side by side, and its outer query over what they have found.
//!
//! Each block is read like a query of its own, with a seed of its own, so that the blocks' errors are independent. After
//! each round it reports its groups and waits. Once all have reported or are exact, the outer query is estimated and
//! published, and the error of that answer goes back to the blocks, which aim their next rounds by it. So a block that is
//! held up holds up every update, as a partition does in a plain query.
//!
//! A resumed query reads its blocks again with the same seeds, and is silent until it is as far as it was.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use ballpark_error::{Code, Error, Result};
use ballpark_estimate::Width;
use ballpark_exact::checked_rows;
use ballpark_execute::Contender;
use ballpark_finalize::{Answer, Found, USABLE, Undecided};
use ballpark_plan::{Block, NestedPlan, OnlinePlan, Statement};
use ballpark_scheduler::pool::Priority;
use ballpark_sql::Input;
use futures::StreamExt;
use futures::stream::{FuturesUnordered, select_all};
use itertools::Itertools;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::admission::Ticket;
use super::analysis::Analysis;
use super::publisher::{Feed, Publisher, Round};
use super::reach::{Reach, Sources};
use super::rounds::BEYOND_DOUBT;
use super::route::Route;
use super::run::{Ending, Run};
use super::statement::{Query, Reading};
use super::{QueryRequest, Update};

/// A block's way to its outer query.
pub(super) struct Outer {
    block: usize,
    reports: mpsc::UnboundedSender<Report>,
}

struct Report {
    block: usize,
    /// Why it has no estimates after all.
    notice: Option<String>,
    /// Absent if it has only answered a subquery.
    round: Option<(Found, Sources, oneshot::Sender<Option<Width>>)>,
    progress: Update,
    is_background: bool,
    cpu: Duration,
}

impl Run {
    /// In a block, hands a round's groups to the outer query, and takes that one's error for its own. A focus would read
    /// some groups further than the rest, which a sum over them cannot allow for.
    pub async fn consult_outer(
        &mut self,
        answer: &mut Answer,
        contenders: &mut Vec<Contender>,
        (fractions, sources, cpu): (&[f64], &Sources, Duration),
    ) {
        let (Some(Outer { block, reports }), Some(sampled)) = (&self.outer, answer.sampled.take()) else {
            return;
        };
        let (mut progress, (verdict, reply)) = (self.publisher.latest().clone(), oneshot::channel());
        progress.inputs.iter_mut().zip(fractions).for_each(|(input, fraction)| input.1 = *fraction);
        progress.unreachable.clear();
        let round = Some((Found::Sampled(sampled), sources.clone(), verdict));
        let is_background = self.publisher.bookmark().is_background;
        _ = reports.send(Report { block: *block, notice: None, round, progress, is_background, cpu });
        (answer.error, answer.undecided) = (reply.await.ok().flatten(), Undecided::NONE);
        answer.toward = answer.error;
        contenders.clear();
    }

    /// A run that nobody is shown, but for what `converge` takes from its feed.
    fn for_block(
        &self,
        block: usize,
        reading: Reading,
        reports: &mpsc::UnboundedSender<Report>,
    ) -> (Self, Feed) {
        let request = QueryRequest { max_rows: 0, columns: Vec::new(), ..self.request.clone() };
        // The query as a whole has been admitted.
        let (bookmark, ticket) = (self.publisher.bookmark().of_block(block), Ticket::uncounted());
        let query = Query::Reads { reading, analyze: false };
        let (mut publisher, feed) = Publisher::new(
            bookmark,
            self.engine.catalog.secret(),
            &query,
            &request,
            ticket,
            super::Unread::uncounted(),
            Instant::now(),
        );
        *publisher.profile() = self.publisher.latest().profile.clone();
        let run = Self {
            engine: self.engine.clone(),
            request,
            snapshot: self.snapshot.clone(),
            urgent: self.urgent,
            publisher,
            interest: Default::default(),
            replanned: None,
            unchecked: None,
            wishing: self.wishing.clone(),
            warm_up: None,
            outer: Some(Outer { block, reports: reports.clone() }),
            caller: self.caller.clone(),
        };
        (run, feed)
    }

    /// Reads a block to its exact rows.
    async fn read_block(&mut self, block: &Block, analysis: &mut Analysis) -> Result<RecordBatch> {
        let mut plan = block.plan.clone();
        if let Some(deferred) = block.deferred.clone() {
            let mut answers = Vec::new();
            for subquery in &deferred.subqueries {
                answers.push(checked_rows(&self.exactly(subquery, false).await?)?);
                self.report(&subquery.inputs, None);
            }
            let (sql, snapshot) = (self.request.sql.clone(), self.snapshot.clone());
            let avoided = self.engine.queries.avoided_by(&self.request);
            let planning = move || deferred.plan(answers, (&sql, &snapshot), &avoided);
            plan = match self.engine.planner.plan(self.urgent, planning).await? {
                Statement::Online(plan) => Arc::new(plan),
                Statement::Exact(plan) => {
                    self.report(&[], Some(format!("This query has no estimates, because {}.", plan.reason)));
                    return checked_rows(&self.exactly(&plan, false).await?);
                }
                _ => return Err(Error::bug("a block is not a query")),
            };
        }
        match self.estimate(&plan, analysis).await? {
            Ending::Exact(rows) => checked_rows(&rows),
            Ending::Stopped => Err(Error::bug("a block stopped before its query")),
        }
    }

    /// That these inputs have been `read` whole.
    fn report(&self, read: &[Input], notice: Option<String>) {
        let Some(Outer { block, reports }) = &self.outer else { return };
        let inputs = read.iter().map(|input| (input.alias.clone(), 1.0)).collect();
        let progress = Update { inputs, ..self.publisher.latest().clone() };
        _ = reports.send(Report {
            block: *block,
            notice,
            round: None,
            progress,
            is_background: false,
            cpu: Duration::ZERO,
        });
    }
}

/// How far one block has come.
#[derive(Default)]
struct Standing {
    found: Option<Found>,
    /// Of its last round, unless it needs no more.
    sources: Option<Sources>,
    /// Present while it waits for the others.
    verdict: Option<oneshot::Sender<Option<Width>>>,
    /// For each of the block's inputs.
    fractions: Vec<f64>,
    unreachable: Vec<u32>,
    /// Rows read, and bytes moved.
    counted: (u64, u64),
    cpu: Duration,
    is_background: bool,
}

impl Standing {
    fn exact_rows(&self) -> Option<RecordBatch> {
        if let Some(Found::Exact(rows)) = &self.found { Some(rows.clone()) } else { None }
    }

    fn is_exact(&self) -> bool {
        matches!(self.found, Some(Found::Exact(_)))
    }
}

pub(super) struct Nested<'a> {
    run: &'a mut Run,
    plan: &'a Arc<NestedPlan>,
    analysis: &'a mut Analysis,
    blocks: Vec<Standing>,
    /// The rows of the outer query's small tables, from the first estimate on.
    tables: Option<Vec<RecordBatch>>,
}

impl<'a> Nested<'a> {
    pub fn new(run: &'a mut Run, plan: &'a Arc<NestedPlan>, analysis: &'a mut Analysis) -> Self {
        let standing =
            |block: &Block| Standing { fractions: vec![0.0; block.inputs.len()], ..Standing::default() };
        Self { run, plan, analysis, blocks: plan.blocks.iter().map(standing).collect(), tables: None }
    }

    pub async fn converge(mut self) -> Result<Ending> {
        let (plan, (sender, mut reports)) = (self.plan, mpsc::unbounded_channel());
        let (mut reading, mut feeds) = (FuturesUnordered::new(), Vec::new());
        if !plan.has_estimates() {
            self.run.publisher.note_priority(Priority::Background);
        }
        for (at, block) in plan.blocks.iter().enumerate() {
            let (mut run, feed) = self.run.for_block(at, Reading::Online(block.plan.clone()), &sender);
            // With no outer query to ask, it would stop by its own error.
            run.request.until.take_if(|_| !plan.has_estimates());
            feeds.push(
                feed.into_stream(self.run.engine.queries.replays.clone(), ()).map(move |update| (at, update)),
            );
            reading.push(async move {
                let mut analysis = Analysis::default();
                (at, run.read_block(block, &mut analysis).await, run.publisher.latest().clone(), analysis)
            });
        }
        let mut news = select_all(feeds);
        loop {
            tokio::select! {
                biased;
                Some((at, update)) = news.next() => self.note(at, &update),
                Some(Report { block, notice, round, progress, is_background, cpu }) = reports.recv() => {
                    if let Some(notice) = notice {
                        self.run.publisher.notice(notice);
                        self.run.publisher.publish();
                    }
                    self.blocks[block].cpu = cpu;
                    if let Some((found, sources, verdict)) = round {
                        let standing = &mut self.blocks[block];
                        (standing.found, standing.verdict, standing.is_background) = (Some(found), Some(verdict), is_background);
                        standing.sources = Some(sources);
                    }
                    self.note(block, &progress);
                }
                Some((at, rows, last, analysis)) = reading.next() => {
                    let rows = rows?;
                    self.note(at, &last);
                    self.blocks[at].cpu = analysis.cpu();
                    self.analysis.block(at, analysis);
                    let standing = &mut self.blocks[at];
                    (standing.found, standing.unreachable) = (Some(Found::Exact(rows)), Vec::new());
                    standing.sources = None;
                    standing.fractions.fill(1.0);
                }
            }
            self.analysis.blocks_took(self.blocks.iter().map(|block| block.cpu).sum());
            let unreachable =
                self.blocks.iter().flat_map(|block| &block.unreachable).copied().sorted().dedup();
            self.run.publisher.unreachable(unreachable.collect());
            if let Some(rows) = self.blocks.iter().map(Standing::exact_rows).collect() {
                return self.run.exactly(&plan.exactly(rows)?, false).await.map(Ending::Exact);
            } else if !self.blocks.iter().all(|block| block.verdict.is_some() || block.is_exact()) {
                // An update that has rows shows the fractions that they were made from.
                if self.blocks.iter().all(|block| block.verdict.is_none()) && self.tables.is_none() {
                    self.run.publisher.progress(&self.fractions(false));
                }
                continue;
            }
            let error = self.publish().await?;
            if self.run.request.until.zip(error).is_some_and(|(until, error)| error.stated <= until.target())
            {
                return Ok(Ending::Stopped);
            }
            self.blocks
                .iter_mut()
                .filter_map(|block| block.verdict.take())
                .for_each(|verdict| _ = verdict.send(error));
        }
    }

    fn note(&mut self, at: usize, update: &Update) {
        let standing = &mut self.blocks[at];
        if standing.is_exact() {
            return;
        }
        for (fraction, (alias, _)) in standing.fractions.iter_mut().zip(&self.plan.blocks[at].inputs) {
            *fraction =
                update.inputs.iter().find(|input| input.0 == *alias).map_or(0.0, |it| it.1).max(*fraction);
        }
        let (rows, bytes) = standing.counted;
        standing.counted = (update.rows_read.max(rows), update.bytes_moved.max(bytes));
        self.run.publisher.count(standing.counted.0 - rows, standing.counted.1 - bytes);
        standing.unreachable = update.unreachable.clone();
    }

    /// An input that several blocks read is as far as the last of them. The rest are the outer query's own.
    fn fractions(&self, has_tables: bool) -> Vec<f64> {
        let mut fractions = vec![None::<f64>; self.plan.inputs.len()];
        for (block, standing) in self.plan.blocks.iter().zip(&self.blocks) {
            let OnlinePlan { absorbed, worker_plan, .. } = &*block.plan;
            for ((alias, inputs), &fraction) in block.inputs.iter().zip(&standing.fractions) {
                // As in a plain query, a plan before this one may have read more of a partner that is now in a projection.
                let is_absorbed =
                    absorbed.iter().any(|&(partner, _)| worker_plan.inputs[partner].alias == *alias);
                inputs.iter().for_each(|&at| {
                    let shown = self.run.publisher.bookmark().fractions.get(at).filter(|_| is_absorbed);
                    let fraction = fraction.max(shown.copied().unwrap_or(0.0));
                    fractions[at] = Some(fractions[at].map_or(fraction, |it| it.min(fraction)))
                });
            }
        }
        fractions.into_iter().map(|fraction| fraction.unwrap_or(f64::from(has_tables))).collect()
    }

    /// Estimates the outer query. Returns the error of its answer, if the client is to see that.
    async fn publish(&mut self) -> Result<Option<Width>> {
        let fractions = self.fractions(true);
        if fractions.iter().zip(&self.run.publisher.bookmark().fractions).any(|(now, then)| now < then) {
            return Ok(None);
        }
        if self.tables.is_none() {
            let mut tables = Vec::new();
            for table in self.plan.tables() {
                tables.push(checked_rows(&self.run.exactly(table, false).await?)?);
            }
            self.tables = Some(tables);
        }
        let is_background = self.blocks.iter().all(|block| block.is_background || block.is_exact());
        let priority = if is_background { Priority::Background } else { self.run.urgent };
        let found = self.blocks.iter().filter_map(|block| block.found.clone()).collect();
        let (plan, tables, asked) =
            (self.plan.clone(), self.tables.clone().unwrap_or_default(), self.run.asked());
        let dropped = CancellationToken::new();
        let _waiting = dropped.clone().drop_guard();
        let stop = move || match dropped.is_cancelled() {
            true => Err(Error::transient(Code::Cancelled, "nobody waits for this estimate")),
            false => Ok(()),
        };
        let estimating = move || Ok(plan.estimate(found, tables, &asked, stop));
        let Some(answer) = self.run.engine.queries.dispatcher.pool.run(priority, estimating).await? else {
            return Ok(None);
        };

        let is_usable = answer.error.is_some_and(|error| error.stated <= USABLE);
        let error = answer.error_toward(self.run.request.until);
        let within = |bound: f64| error.is_some_and(|error| error.stated <= bound);
        let target = self.run.request.target();
        let round = Round { grain: None, route: Route::even(1), fractions, answer, refocus: None };
        let (stops, peers) = (self.run.request.until.is_some() && within(target), &self.run.engine.peers);
        let reach = Reach::of(self.blocks.iter().filter_map(|block| block.sources.as_ref()), peers);
        if !stops && !self.run.publisher.is_in_reach(reach).await {
            self.run.publisher.hold(round);
            return Ok(error);
        }
        self.run.publisher.round(round);
        self.run.publisher.note_priority(if within(BEYOND_DOUBT * target) {
            Priority::Background
        } else {
            priority
        });
        if is_usable {
            self.run.note_usable(self.analysis);
        }
        if !stops {
            self.run.publisher.publish();
        }
        Ok(error)
    }
}
