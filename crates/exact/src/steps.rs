//! Runs a plan part by part, and remembers the parts' rows for as long as the query lasts.
//!
//! Four kinds of part are run before the plan that holds them: one that must be run only once, however large; an aggregate
//! that it holds more than once; a subquery used as a value; and whatever the optimizer proposes. Each is *materialized* on the coordinator.
//! The same plan gives the same parts, so an attempt after a loss finds done all that the last one had finished.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_sql::Once;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery, lit};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::answer::{Rows, conformed, nullable, spooled, up_to};
use crate::members::Members;
use crate::node::Spill;
use crate::optimize::{Candidate, Estimated, Input, Materialized, Network, optimize, scanned};
use crate::physical::{Batches, Planner};

/// Candidates are run the cheapest first, since their keys may make the others cheaper. Those that cost at most so
/// many times the cheapest go with it, and so do all that cost next to nothing.
const WORK_SPREAD: f64 = 3.0;
const TRIFLING_WORK: f64 = 100_000.0;
/// After so many parts have outgrown their limit, the estimates are not trusted with another.
const MOST_TOO_LARGE: usize = 2;
/// All of a query's results together may be this many times the largest.
const MOST_RESULTS: usize = 4;

/// What a query's attempts have materialized so far.
#[derive(Default)]
pub struct Results(Mutex<Known>);

#[derive(Default)]
struct Known {
    rows: HashMap<LogicalPlan, Arc<Materialized>>,
    too_large: Vec<LogicalPlan>,
    /// By the number of each [`Once`].
    once: HashMap<usize, Arc<Materialized>>,
}

pub struct Steps {
    pub planner: Planner,
    pub network: Network,
    pub results: Arc<Results>,
    pub members: Members,
    pub disk: Spill,
}

impl Steps {
    /// Runs the parts that come first, and starts the rest.
    pub async fn start(&self, plan: LogicalPlan, schema: SchemaRef, sink: Option<Bytes>) -> Result<Rows> {
        self.stream(&self.prepare(plan).await?, schema, sink).await
    }

    async fn stream(&self, part: &Estimated, schema: SchemaRef, sink: Option<Bytes>) -> Result<Rows> {
        Ok(conformed(self.planner.execute(part, sink).await?, schema, self.planner.batch_rows()))
    }

    /// What is left of a plan once all the parts that come first have been run.
    fn prepare(&self, mut plan: LogicalPlan) -> BoxFuture<'_, Result<Estimated>> {
        let prepared = async move {
            while let Some(once) = outermost_once(&plan)? {
                let rows = self.run_once(&once).await?;
                plan = self.with_rows(plan, &rows, |step| {
                    Once::of(step).is_some_and(|it| it.number == once.number)
                })?;
            }
            while let Some(shared) = self.shared_part(&plan)? {
                let part = self.prepare(shared.clone()).await?;
                self.materialize(&shared, &part).await?;
                plan = self.with_result(plan, &shared)?;
            }
            // A subquery's value cannot be shared between nodes, so it is written in. Turning it into a join instead
            // would repeat rows, and not fail, when it has more than one.
            while let Some(subquery) = innermost_scalar_subquery(&plan)? {
                plan = with_value(plan, &subquery, &self.value_of(&subquery.subquery).await?)?;
            }
            loop {
                let too_large = self.results.0.lock().too_large.clone();
                let (optimized, mut candidates) = optimize(plan, self.network, &too_large)?;
                candidates.retain(|candidate| self.may_materialize(&candidate.plan));
                let work = |candidate: &Candidate| candidate.estimate.below.work();
                let Some(least) = candidates.iter().map(work).reduce(f64::min) else { return Ok(optimized) };
                candidates.retain(|candidate| work(candidate) <= TRIFLING_WORK.max(WORK_SPREAD * least));
                let parts = candidates.iter().unique_by(|it| &it.plan).collect_vec();
                try_join_all(parts.iter().map(|part| self.materialize(&part.plan, part)).collect_vec())
                    .await?;
                plan =
                    parts.iter().try_fold(optimized.plan, |plan, part| self.with_result(plan, &part.plan))?;
            }
        };
        prepared.boxed()
    }

    fn may_materialize(&self, part: &LogicalPlan) -> bool {
        let known = self.results.0.lock();
        let bytes: f64 = known.rows.values().map(|rows| rows.estimate.bytes()).sum();
        let has_room =
            known.too_large.len() < MOST_TOO_LARGE && bytes < (MOST_RESULTS * self.network.most_bytes) as f64;
        known.rows.contains_key(part) || has_room && !known.too_large.contains(part)
    }

    /// Runs `part`, and notes its rows, or that they are too many, under `name`.
    async fn materialize(&self, name: &LogicalPlan, part: &Estimated) -> Result<()> {
        if self.results.0.lock().rows.contains_key(name) {
            return Ok(());
        }
        let schema = nullable(part.plan.schema().as_arrow());
        let (batches, is_all) =
            up_to(self.network.most_bytes, &mut self.stream(part, schema.clone(), None).await?).await?;
        if !is_all {
            self.results.0.lock().too_large.push(name.clone());
            return Ok(());
        }
        self.members.vouch().await?;
        let rows = Arc::new(Materialized::new(Batches::new(schema, batches), part.estimate.clone()));
        tracing::debug!(rows = rows.rows.count(), expected = part.estimate.rows, "materialized");
        self.results.0.lock().rows.entry(name.clone()).or_insert(rows);
        Ok(())
    }

    async fn run_once(&self, Once { number, input }: &Once) -> Result<Arc<Materialized>> {
        if let Some(rows) = self.results.0.lock().once.get(number) {
            return Ok(rows.clone());
        }
        let part = self.prepare(input.clone()).await?;
        let schema = nullable(part.plan.schema().as_arrow());
        let mut rest = self.stream(&part, schema.clone(), None).await?;
        let rows = match up_to(self.network.most_bytes, &mut rest).await? {
            (batches, true) => Batches::new(schema, batches),
            (first, false) => {
                let rows = spooled(first, rest, schema.clone(), &self.disk).await?;
                Batches::on_disk(schema, &rows, self.planner.batch_rows())
            }
        };
        self.members.vouch().await?;
        let rows = Arc::new(Materialized::new(rows, part.estimate));
        Ok(self.results.0.lock().once.entry(*number).or_insert(rows).clone())
    }

    /// With its rows in each place of `part`, if they were few enough to keep.
    fn with_result(&self, plan: LogicalPlan, part: &LogicalPlan) -> Result<LogicalPlan> {
        let Some(rows) = self.results.0.lock().rows.get(part).cloned() else { return Ok(plan) };
        self.with_rows(plan, &rows, |step| step == part)
    }

    fn with_rows(
        &self,
        plan: LogicalPlan,
        rows: &Arc<Materialized>,
        is_place: impl Fn(&LogicalPlan) -> bool,
    ) -> Result<LogicalPlan> {
        let replaced = plan.transform_down_with_subqueries(|node| {
            if !is_place(&node) {
                return Ok(Transformed::no(node));
            }
            let mut inputs = Vec::new();
            node.apply_with_subqueries(|step| {
                inputs.extend(scanned::<Input>(step).map(|input| input.number));
                Ok(TreeNodeRecursion::Continue)
            })?;
            // A part that is shared has been read for only one of its places.
            self.members.fractions.count_all_of(&inputs);
            Ok(Transformed::yes(rows.clone().into_plan(node.schema())))
        });
        Ok(replaced?.data)
    }

    async fn value_of(&self, subquery: &LogicalPlan) -> Result<ScalarValue> {
        self.materialize(subquery, &self.prepare(subquery.clone()).await?).await?;
        let rows = self.results.0.lock().rows.get(subquery).map(|it| it.rows.clone());
        match rows.as_ref().map(|rows| (rows.count(), rows)) {
            Some((0, rows)) => Ok(ScalarValue::try_from(rows.schema.field(0).data_type())?),
            Some((1, rows)) => Ok(ScalarValue::try_from_array(rows.batches[0].column(0), 0)?),
            _ => Err(Error::user(Code::BadValue, "a subquery used as a value gave more than one row")),
        }
    }

    /// The first aggregate or window that the plan holds more than once, and that is likely to be small.
    fn shared_part(&self, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        let mut parts = Vec::new();
        plan.apply_with_subqueries(|node| {
            let is_random = |step: &LogicalPlan| Ok(step.expressions().iter().any(Expr::is_volatile));
            if matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
                && !node.exists(is_random)?
            {
                parts.push(node.clone());
            }
            // Its steps depend on the rows of the last turn.
            Ok(if matches!(node, LogicalPlan::RecursiveQuery(_)) {
                TreeNodeRecursion::Jump
            } else {
                TreeNodeRecursion::Continue
            })
        })?;
        let counts = parts.iter().counts();
        for part in parts.iter().unique().filter(|part| counts[part] > 1 && self.may_materialize(part)) {
            let (Estimated { estimate, .. }, _) = optimize(part.clone(), self.network, &[])?;
            if estimate.bytes() <= self.network.most_bytes as f64 {
                return Ok(Some(part.clone()));
            }
        }
        Ok(None)
    }
}

fn outermost_once(plan: &LogicalPlan) -> Result<Option<Once>> {
    let mut first = None;
    plan.apply_with_subqueries(|node| {
        first = Once::of(node).cloned();
        Ok(if first.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(first)
}

fn innermost_scalar_subquery(logical: &LogicalPlan) -> Result<Option<Subquery>> {
    let mut last = None;
    logical.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if let Expr::ScalarSubquery(subquery) = expr
                    && subquery.outer_ref_columns.is_empty()
                {
                    last = Some(subquery.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(last)
}

fn with_value(logical: LogicalPlan, subquery: &Subquery, value: &ScalarValue) -> Result<LogicalPlan> {
    let replace = |expr| match expr {
        Expr::ScalarSubquery(found) if found == *subquery => Ok(Transformed::yes(lit(value.clone()))),
        other => Ok(Transformed::no(other)),
    };
    let rewritten = logical.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(rewritten?.data)
}
