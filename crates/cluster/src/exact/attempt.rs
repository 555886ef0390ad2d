//! One try at an exact query, from the coordinator's side. It gives the whole answer or none.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options, concat_batches};
use arrow::datatypes::Decimal128Type;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use ballpark_memory::{OUT_OF_MEMORY, shown_bytes};
use ballpark_plan::ExactPlan;
use ballpark_transport::Peers;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery, TableScan, lit};
use datafusion::physical_plan::execute_stream;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use uuid::Uuid;

use super::allowance::Allowance;
use super::host::{Host, Report};
use super::interrupt::{with_stoppable_aggregates, with_stoppable_condition};
use super::pieces::{Fractions, Pieces};
use super::read::{Reader, compacted};
use super::sandbox::Sandbox;
use super::scan::Input;
use super::session::{Joins, Planner, Setting};

const REPORT_EVERY: Duration = Duration::from_millis(200);
const OPENING_POLL: Duration = Duration::from_millis(3);
/// An answer is held whole, and then again as text.
const MAX_ANSWER_BYTES: usize = 256 << 20;

pub struct Attempt<'a> {
    pub peers: &'a Peers,
    pub plan: &'a ExactPlan,
    pub pieces: &'a Arc<Pieces>,
    pub members: &'a [String],
    pub fractions: &'a Fractions<'a>,
}

pub enum Outcome {
    Answer(RecordBatch),
    /// Two members that the coordinator can reach, but not the one the other.
    Estranged([String; 2]),
}

impl Attempt<'_> {
    pub async fn run(&self, joins: Joins, allowance: Allowance) -> Result<Outcome> {
        let id = Uuid::new_v4();
        let sandbox = Sandbox::open(allowance).await?;
        let reader = Reader::new(self.peers, None);
        let row_bytes = self.plan.row_bytes;
        let planner =
            Setting::new(id, row_bytes, self.peers, &reader, &sandbox)?.into_planner(self.members, joins)?;

        let host = Host { attempt: id, row_bytes, members: self.members.into() };
        let host_on = async |member: &String| {
            let unheard = self.peers.run(member, &host).await?;
            Ok(Outcome::Estranged([member.clone(), unheard]))
        };
        let mut hosted: FuturesUnordered<_> = self.members.iter().map(host_on).collect();
        let answered = async {
            while !self.all_open(id).await? {
                sleep(OPENING_POLL).await;
            }
            let work = answer(planner, self.plan.clone(), self.pieces.clone());
            let mut work = AbortOnDropHandle::new(sandbox.handle.spawn(work));
            loop {
                let ended = tokio::time::timeout(REPORT_EVERY, &mut work).await;
                self.fractions.count(&reader.newly_read());
                // This comes before errors too: a stream cut short can cause one that looks like the user's.
                if !self.all_open(id).await? {
                    return Err(Error::transient("lease_lapsed", "a worker gave the query up"));
                }
                sandbox.check()?;
                if let Ok(ended) = ended {
                    return ended.map_err(Error::bug)?;
                }
            }
        };
        tokio::select! {
            biased;
            Some(ended) = hosted.next() => ended,
            answer = answered => answer.map(Outcome::Answer),
        }
    }

    /// Takes a report from every member.
    async fn all_open(&self, attempt: Uuid) -> Result<bool> {
        let report = Report { attempt };
        let reports =
            try_join_all(self.members.iter().map(|member| self.peers.call(member, &report))).await?;
        reports.iter().flatten().for_each(|read| self.fractions.count(read));
        Ok(reports.iter().all(Option::is_some))
    }
}

async fn answer(planner: Planner, plan: ExactPlan, pieces: Arc<Pieces>) -> Result<RecordBatch> {
    let mut logical = runnable(plan.logical, &pieces)?;
    // A subquery's value cannot be shared between nodes, so each is worked out first and written in. Turning
    // it into a join instead would repeat rows, and not fail, when it has more than one.
    while let Some(subquery) = innermost_scalar_subquery(&logical)? {
        let rows = collect(&planner, &subquery.subquery).await?;
        let value = match rows.num_rows() {
            0 => ScalarValue::try_from(rows.column(0).data_type())?,
            1 => ScalarValue::try_from_array(rows.column(0), 0)?,
            _ => return Err(Error::user("bad_value", "a subquery used as a value gave more than one row")),
        };
        logical = with_value(logical, &subquery, &value)?;
    }
    as_promised(&collect(&planner, &logical).await?, plan.schema)
}

/// Gives each scan its pieces, and lets each join and window be stopped.
fn runnable(logical: LogicalPlan, pieces: &Arc<Pieces>) -> Result<LogicalPlan> {
    let rewritten = logical.transform_up_with_subqueries(|node| {
        Ok(Transformed::yes(match node {
            LogicalPlan::TableScan(scan) => match ExactPlan::input_of(&scan) {
                Some(input) => {
                    let source = Input { table: scan.source.schema(), pieces: pieces.clone(), input };
                    let source = provider_as_source(Arc::new(source));
                    LogicalPlan::TableScan(TableScan { source, filters: Vec::new(), ..scan })
                }
                None => LogicalPlan::TableScan(scan),
            },
            LogicalPlan::Join(join) => LogicalPlan::Join(with_stoppable_condition(join)),
            LogicalPlan::Window(window) => LogicalPlan::Window(with_stoppable_aggregates(window)?),
            other => other,
        }))
    });
    Ok(rewritten?.data)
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

async fn collect(planner: &Planner, logical: &LogicalPlan) -> Result<RecordBatch> {
    let (physical, session) = planner.plan(logical).await?;
    let mut stream = execute_stream(physical, session.task_ctx())?;
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = stream.try_next().await.map_err(explained)? {
        let batch = compacted(&batch)?;
        for column in batch.columns() {
            bytes += shown_bytes(column).max(column.to_data().get_slice_memory_size()?);
        }
        if bytes > MAX_ANSWER_BYTES {
            let limit = MAX_ANSWER_BYTES >> 20;
            return Err(Error::user(
                "too_large",
                format!("the answer is over {limit} MiB; aggregate, or add a LIMIT"),
            ));
        }
        batches.push(batch);
    }
    Ok(concat_batches(&stream.schema(), &batches)?)
}

fn explained(error: DataFusionError) -> Error {
    let DataFusionError::ResourcesExhausted(error) = error.find_root() else { return error.into() };
    let advice = "filter its inputs, or raise --exact-memory";
    Error::user(OUT_OF_MEMORY, format!("the query needs more memory than it may have; {advice} ({error})"))
}

/// The rows under the names and types that the client was told to expect.
fn as_promised(rows: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = rows.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast_with_options(column, field.data_type(), &strictly));
    let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
    // Arrow's sums may reach a 39th digit, which would be cut off as they are written.
    for decimals in columns.iter().filter_map(|column| column.as_primitive_opt::<Decimal128Type>()) {
        decimals.validate_decimal_precision(38)?;
    }
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}
