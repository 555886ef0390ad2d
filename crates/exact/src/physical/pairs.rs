//! Ends an attempt in which a join lists far more pairs than it takes rows. They may be those of a hot key that another join
//! drops, so the next attempt begins with [a full reduction](ballpark_sql::fully_reduced).

use std::fmt;
use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ballpark_error::Error;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::TryStreamExt;

use crate::node::Sandbox;

/// The code of the error that ends such an attempt.
pub const TOO_MANY_PAIRS: &str = "too_many_pairs";

const PAIRS_A_ROW: u64 = 32;
const LOOK_EVERY: u64 = 1 << 20;

/// The rows of the join below it.
#[derive(Debug)]
pub struct PairsExec {
    input: Arc<dyn ExecutionPlan>,
    /// How many it may list on one node, beyond its share for each row.
    pub spare: u64,
    listed: Arc<AtomicU64>,
}

impl PairsExec {
    pub fn over(input: Arc<dyn ExecutionPlan>, spare: u64) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { input, spare, listed: Arc::default() })
    }
}

/// From both sides, by the nearest join.
fn rows_taken(plan: &Arc<dyn ExecutionPlan>) -> u64 {
    let taken = |step: &Arc<dyn ExecutionPlan>| {
        let metrics = step.metrics()?;
        let rows = |name| metrics.sum_by_name(name).map(|rows| rows.as_usize() as u64);
        Some(rows("input_rows")? + rows("build_input_rows").unwrap_or(0))
    };
    successors(Some(plan), |step| step.children().pop()).find_map(taken).unwrap_or(0)
}

impl ExecutionPlan for PairsExec {
    fn name(&self) -> &str {
        "PairsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0), self.spare))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (join, spare, listed) = (self.input.clone(), self.spare, self.listed.clone());
        let batches = self.input.execute(stream, context)?.inspect_ok(move |batch| {
            let rows = batch.num_rows() as u64;
            let listed = listed.fetch_add(rows, Relaxed) + rows;
            if listed % LOOK_EVERY < rows && listed.saturating_sub(spare) > PAIRS_A_ROW * rows_taken(&join) {
                Sandbox::end_here(Error::user(
                    TOO_MANY_PAIRS,
                    "a join lists far more pairs than it takes rows",
                ));
            }
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for PairsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
