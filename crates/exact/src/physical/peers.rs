//! Gives a window the rows that tie in its order all at once.
//!
//! A window that streams has no value for a row until it has met the last of its peers, and seeks that one anew, from the
//! first, with every batch. So a long run of peers would take time that is quadratic in its batches.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::through::{Output, Plan, Through, ThroughExec};
use crate::scan::copied_bytes;

/// Its sorted input, in which no batch but the last has only peers.
#[derive(Clone, Debug)]
pub struct Peers;

/// The step, over [`Peers`] if it is a window that waits for peers.
pub fn with_peers_together(step: Plan) -> Result<Plan> {
    let waits = |call: &Arc<dyn WindowExpr>| {
        let has_frame = |it: &StandardWindowExpr| {
            it.get_standard_func_expr().create_evaluator().is_ok_and(|it| it.uses_window_frame())
        };
        call.get_window_frame().units != WindowFrameUnits::Rows
            && call.as_any().downcast_ref().is_none_or(has_frame)
    };
    match step.downcast_ref::<BoundedWindowAggExec>() {
        Some(window) if window.window_expr().iter().any(waits) => {
            step.map_children(|rows| Ok(Transformed::yes(Peers.over(rows)))).data()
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

impl Through for Peers {
    const NAME: &'static str = "PeersExec";
    type Shared = ();

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let order = step.input.properties().output_ordering().cloned();
        let first = (step.input.execute(stream, context)?.fuse(), order);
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
                [first, ..] => {
                    ballpark_memory::afford(run.iter().map(copied_bytes).sum())?;
                    concat_batches(first.schema_ref(), &run)?
                }
            };
            Ok(Some((rows, (batches, order))))
        });
        Ok(runs.boxed())
    }
}
