//! Reads on in a shuffled stream that its join has left.
//!
//! The streams from one task share a connection and a budget of bytes, which datafusion-distributed gives back only as a batch is
//! read. A join that has no rows on one side drops its stream of the other, and what is queued there would stop all the rest for good.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
};
use datafusion_distributed::NetworkShuffleExec;
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// For a plan that has been cut into stages, since that adds shuffles of its own.
pub fn with_shuffles_drained(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    plan.transform_up(|step| match step.is::<NetworkShuffleExec>() {
        true => Ok(Transformed::yes(DrainedExec::over(step))),
        false => Ok(Transformed::no(step)),
    })
    .data()
}

/// Its input, all of whose streams are read for as long as any of them is wanted.
#[derive(Debug)]
pub struct DrainedExec {
    input: Arc<dyn ExecutionPlan>,
    readers: Arc<Readers>,
}

#[derive(Debug)]
struct Readers {
    left: AtomicUsize,
    gone: CancellationToken,
}

struct Drained {
    /// Until it has ended.
    rest: Option<SendableRecordBatchStream>,
    readers: Arc<Readers>,
}

impl Stream for Drained {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let next = ready!(rest.poll_next_unpin(context));
        self.rest.take_if(|_| !matches!(next, Some(Ok(_))));
        Poll::Ready(next)
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        if self.readers.left.fetch_sub(1, Relaxed) == 1 {
            self.readers.gone.cancel();
        } else if let (Some(rest), Ok(runtime)) = (self.rest.take(), Handle::try_current()) {
            let draining = rest.try_for_each(|_| std::future::ready(Ok(())));
            runtime.spawn(self.readers.gone.clone().run_until_cancelled_owned(draining));
        }
    }
}

impl DrainedExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let left = input.output_partitioning().partition_count().into();
        Arc::new(Self { input, readers: Readers { left, gone: CancellationToken::new() }.into() })
    }
}

impl ExecutionPlan for DrainedExec {
    fn name(&self) -> &str {
        "DrainedExec"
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
        Ok(Self::over(children.swap_remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches =
            Drained { rest: Some(self.input.execute(stream, context)?), readers: self.readers.clone() };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for DrainedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
