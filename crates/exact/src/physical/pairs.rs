//! Ends an attempt in which a join lists far more pairs than it takes rows. They may be those of a hot key that another join
//! drops, so the next attempt begins with [a full reduction](ballpark_sql::fully_reduced). Likewise if an EXISTS tries very many,
//! which [a sort](ballpark_sql::swept) could spare it. And the next attempt lists no pairs that are [only counted, or come too late](crate::unpaired).

use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::datatypes::DataType;
use ballpark_error::{Code, Error};
use ballpark_sql::{Sweep, has_one_inequality, has_one_sided_test, in_turn};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{ColumnarValue, Expr, LogicalPlan, ScalarUDF, Volatility, create_udf, lit};
use futures::{StreamExt, TryStreamExt};

use super::through::{Output, Plan, Through, ThroughExec};
use crate::node::Sandbox;

const PAIRS_A_ROW: u64 = 32;
/// An EXISTS may try so many for each that a join may list, since a sort is dearer than a reduction.
const TRIES_A_PAIR: u64 = 16;
const LOOK_EVERY: u64 = 1 << 20;

/// The rows of the join below it.
#[derive(Clone, Debug)]
pub struct Pairs {
    /// How many it may list on one node, beyond its share for each row.
    pub spare: u64,
}

fn end_attempt() {
    Sandbox::end_here(Error::user(Code::TooManyPairs, "a join lists far more pairs than it takes rows"));
}

/// For one attempt on one node. It returns a condition, until that has been asked of more pairs than its last argument.
/// The second has a value for each pair, as a condition that is the same for all of them may not.
pub fn counting_tries() -> ScalarUDF {
    let tried = AtomicU64::new(0);
    let count = move |arguments: &[ColumnarValue]| {
        if let [_, ColumnarValue::Array(pairs), ColumnarValue::Scalar(ScalarValue::UInt64(Some(most)))] =
            arguments
            && tried.fetch_add(pairs.len() as u64, Relaxed) > *most
        {
            end_attempt();
        }
        Ok(arguments[0].clone())
    };
    let types = vec![DataType::Boolean, DataType::Boolean, DataType::UInt64];
    create_udf("counting_tries", types, DataType::Boolean, Volatility::Immutable, Arc::new(count))
}

/// With [`counting_tries`] around the condition of each join that a sort could answer, and of each outer join that tests one side.
pub fn with_tries_counted(plan: LogicalPlan, counter: &ScalarUDF, spare: u64) -> Result<LogicalPlan> {
    plan.transform_up(|step| match step {
        LogicalPlan::Join(mut join)
            if Sweep::of_join(&join).is_some() || has_one_sided_test(&join) || has_one_inequality(&join) =>
        {
            join.filter = join.filter.map(|test| {
                let each =
                    test.column_refs().into_iter().min().cloned().map(Expr::Column).unwrap_or_default();
                counter.call(vec![in_turn(test), each.is_null(), lit(TRIES_A_PAIR * spare)])
            });
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// From both sides, by the nearest join.
fn rows_taken(plan: &Plan) -> u64 {
    let taken = |step: &Plan| {
        let metrics = step.metrics()?;
        let rows = |name| metrics.sum_by_name(name).map(|rows| rows.as_usize() as u64);
        Some(rows("input_rows")? + rows("build_input_rows").unwrap_or(0))
    };
    successors(Some(plan), |step| step.children().pop()).find_map(taken).unwrap_or(0)
}

impl Through for Pairs {
    const NAME: &'static str = "PairsExec";
    type Shared = AtomicU64;

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let (join, spare, listed) = (step.input.clone(), step.kind.spare, step.shared.clone());
        let batches = step.input.execute(stream, context)?.inspect_ok(move |batch| {
            let rows = batch.num_rows() as u64;
            let listed = listed.fetch_add(rows, Relaxed) + rows;
            if listed % LOOK_EVERY < rows && listed.saturating_sub(spare) > PAIRS_A_ROW * rows_taken(&join) {
                end_attempt();
            }
        });
        Ok(batches.boxed())
    }
}
