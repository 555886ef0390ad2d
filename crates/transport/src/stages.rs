//! Carries the stages of datafusion-distributed's own plans over our links.
//!
//! Left alone, it would run them on the threads that serve the network, with nothing to stop them when
//! their coordinator is cut off. So every request names the *attempt* that it is part of, and is handed to
//! a worker and a runtime that exist for that attempt alone.

use std::sync::Arc;

use async_trait::async_trait;
use ballpark_error::{Code, Error};
use datafusion::arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest, GetWorkerInfoResponse,
    ProducerHead, SetPlanRequest, Worker, WorkerChannel, WorkerToCoordinatorMsg,
};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, HeaderName, HeaderValue};
use hyper::body::Incoming;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;
use url::{Position, Url};
use uuid::Uuid;

use crate::Peers;

const ATTEMPT_HEADER: HeaderName = HeaderName::from_static("ballpark-attempt");

/// Where one attempt's stages run on this node.
#[derive(Clone)]
pub struct StageHost {
    pub worker: Worker,
    pub runtime: Handle,
}

pub(crate) fn attempt_of(headers: &HeaderMap) -> Option<Uuid> {
    Uuid::try_parse_ascii(headers.get(ATTEMPT_HEADER)?.as_bytes()).ok()
}

pub(crate) async fn answer(
    host: Option<StageHost>,
    request: http::Request<Incoming>,
) -> http::Response<Body> {
    let over = || Status::aborted("the attempt is over").into_http();
    let Some(StageHost { worker, runtime }) = host else { return over() };
    match AbortOnDropHandle::new(runtime.spawn(worker.into_worker_server().oneshot(request))).await {
        Ok(Ok(response)) => response,
        Err(_) => over(),
    }
}

pub(crate) struct StageChannels {
    pub peers: Peers,
    pub attempt: Uuid,
}

#[async_trait]
impl ChannelResolver for StageChannels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let attempt = HeaderValue::try_from(self.attempt.to_string()).map_err(Error::bug)?;
        let channel = self.peers.link(&url[Position::BeforeHost..Position::AfterPort])?.channel();
        let channel = channel.map_request(move |mut request: http::Request<Body>| {
            request.headers_mut().insert(ATTEMPT_HEADER, attempt.clone());
            request
        });
        Ok(Box::new(StageChannel(create_worker_client(BoxCloneSyncChannel::new(channel)))))
    }
}

/// Marks a link's failures as transient where they happen. One hop later they would be mere text.
struct StageChannel(Box<dyn WorkerChannel>);

fn marked(error: DataFusionError) -> DataFusionError {
    let of_link = match error.find_root() {
        DataFusionError::External(inner) => inner.is::<Status>(),
        DataFusionError::Execution(text) => text.contains("timed-out while waiting for the plan"),
        _ => false,
    };
    if of_link {
        Error::transient(Code::Unreachable, format!("a stage was lost: {error}")).into()
    } else {
        error
    }
}

#[async_trait]
impl WorkerChannel for StageChannel {
    async fn coordinator_channel(
        &mut self,
        headers: HeaderMap,
        plan: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>> {
        let replies = self.0.coordinator_channel(headers, plan, messages, metrics, context).await;
        Ok(replies.map_err(marked)?.map_err(marked).boxed())
    }

    async fn execute_task(
        &mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let ExecuteTaskRequest {
            task_key,
            target_partition_start: first,
            target_partition_end: end,
            producer_head,
        } = request;
        // The streams of one request share a buffer. A merge of sorted streams that waits for one of them, while
        // the others have filled it, would wait for ever. So where streams are gathered, each has its own request.
        let at_once = if matches!(producer_head, ProducerHead::None) { 1 } else { (end - first).max(1) };
        let mut streams = Vec::new();
        for target_partition_start in (first..end).step_by(at_once) {
            let (target_partition_end, producer_head) =
                (target_partition_start + at_once, producer_head.clone());
            let request =
                ExecuteTaskRequest { task_key, target_partition_start, target_partition_end, producer_head };
            streams.extend(
                self.0
                    .execute_task(headers.clone(), request, metrics.clone(), context)
                    .await
                    .map_err(marked)?,
            );
        }
        Ok(streams.into_iter().map(|stream| stream.map_err(marked).boxed()).collect())
    }

    async fn get_worker_info(&mut self, request: GetWorkerInfoRequest) -> Result<GetWorkerInfoResponse> {
        self.0.get_worker_info(request).await
    }
}
