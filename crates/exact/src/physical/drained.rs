//! Reads on in a shuffled stream that its join has left.
//!
//! The streams from one task share a connection and a budget of bytes, which datafusion-distributed gives back only as a batch is
//! read. A join that has no rows on one side drops its stream of the other, and what is queued there would stop all the rest for good.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion_distributed::NetworkShuffleExec;
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::through::{Output, Plan, Through, ThroughExec};

/// For a plan that has been cut into stages, since that adds shuffles of its own.
pub fn with_shuffles_drained(plan: Plan) -> Result<Plan> {
    plan.transform_up(|step| match step.is::<NetworkShuffleExec>() {
        true => Ok(Transformed::yes(Drained.over(step))),
        false => Ok(Transformed::no(step)),
    })
    .data()
}

/// Its input, all of whose streams are read for as long as any of them is wanted.
#[derive(Clone, Debug)]
pub struct Drained;

#[derive(Debug, Default)]
pub struct Readers {
    have_left: AtomicUsize,
    gone: CancellationToken,
}

struct Reader {
    /// Until it has ended.
    rest: Option<SendableRecordBatchStream>,
    streams: usize,
    readers: Arc<Readers>,
}

impl Stream for Reader {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let next = ready!(rest.poll_next_unpin(context));
        self.rest.take_if(|_| !matches!(next, Some(Ok(_))));
        Poll::Ready(next)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if self.readers.have_left.fetch_add(1, Relaxed) + 1 == self.streams {
            self.readers.gone.cancel();
        } else if let (Some(rest), Ok(runtime)) = (self.rest.take(), Handle::try_current()) {
            let draining = rest.try_for_each(|_| std::future::ready(Ok(())));
            runtime.spawn(self.readers.gone.clone().run_until_cancelled_owned(draining));
        }
    }
}

impl Through for Drained {
    const NAME: &'static str = "DrainedExec";
    type Shared = Readers;

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let (rest, streams) =
            (step.input.execute(stream, context)?, step.input.output_partitioning().partition_count());
        Ok(Reader { rest: Some(rest), streams, readers: step.shared.clone() }.boxed())
    }
}
