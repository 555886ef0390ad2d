//! Gives a window the rows that tie in its order all at once.
//!
//! A window that streams has no value for a row until it has met the last of its peers, and seeks that one anew, from the
//! first, with every batch. So a long run of peers would take time that is quadratic in its batches.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, WindowExpr};
use futures::{StreamExt, TryStreamExt, stream};

/// Its sorted input, in which no batch but the last has only peers.
#[derive(Debug)]
pub struct PeersExec(pub Arc<dyn ExecutionPlan>);

/// The step, over a [`PeersExec`] if it is a window that waits for peers.
pub fn with_peers_together(step: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let waits = |call: &Arc<dyn WindowExpr>| {
        let has_frame = |it: &StandardWindowExpr| {
            it.get_standard_func_expr().create_evaluator().is_ok_and(|it| it.uses_window_frame())
        };
        call.get_window_frame().units != WindowFrameUnits::Rows
            && call.as_any().downcast_ref().is_none_or(has_frame)
    };
    match step.downcast_ref::<BoundedWindowAggExec>() {
        Some(window) if window.window_expr().iter().any(waits) => {
            step.map_children(|rows| Ok(Transformed::yes(Arc::new(PeersExec(rows)) as _))).data()
        }
        _ => Ok(step),
    }
}

fn has_only_peers(batch: &RecordBatch, order: Option<&LexOrdering>) -> Result<bool> {
    let (Some(order), Some(last)) = (order, batch.num_rows().checked_sub(1)) else { return Ok(false) };
    for key in order {
        let at = |row| key.expr.evaluate(&batch.slice(row, 1))?.into_array(1);
        if *at(0)? != *at(last)? {
            return Ok(false);
        }
    }
    // One row says nothing of its neighbours.
    Ok(last > 0)
}

impl ExecutionPlan for PeersExec {
    fn name(&self) -> &str {
        "PeersExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.0]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self(children.swap_remove(0))))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let first = (self.0.execute(stream, context)?.fuse(), self.properties().output_ordering().cloned());
        let runs = stream::try_unfold(first, |(mut batches, order)| async move {
            let mut run = Vec::new();
            while let Some(batch) = batches.try_next().await? {
                let goes_on = has_only_peers(&batch, order.as_ref())?;
                run.push(batch);
                if !goes_on {
                    break;
                }
            }
            let rows = match &run[..] {
                [] => return Result::Ok(None),
                [only] => only.clone(),
                [first, ..] => concat_batches(first.schema_ref(), &run)?,
            };
            Ok(Some((rows, (batches, order))))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), runs)))
    }
}

impl DisplayAs for PeersExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
