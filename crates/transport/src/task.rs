//! A task as datafusion-distributed sees it: a plan of one node, which yields one row, the reply.
//!
//! One row always, because an empty batch would vanish in Flight's encoding, and "nothing matched" must
//! never look like a stream that broke. Every attempt has a `TaskKey` of its own, which is also the name
//! of its lease. The session is the barest that can decode this one node, and is built only once.

use std::fmt;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, SessionStateBuilder, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use datafusion::prelude::SessionConfig;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    DistributedConfig, DistributedExt, ExecuteTaskRequest, MaybeEncoded, ProducerHead, SetPlanRequest,
    TaskKey, Worker, WorkerQueryContext,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use tonic::Status;
use url::Url;
use uuid::Uuid;

use crate::{Router, wire};

/// Runs a task on the worker at the other end of `channel`, and returns its encoded reply.
pub(crate) async fn send(
    channel: BoxCloneSyncChannel,
    id: Uuid,
    method: &str,
    message: Bytes,
) -> Result<Buffer, Status> {
    static CONTEXT: LazyLock<Arc<TaskContext>> =
        LazyLock::new(|| Arc::new(TaskContext::default().with_session_config(config())));
    // A worker uses its own URL to recognise the stages that it need not call. These plans have none.
    static UNUSED_URL: LazyLock<Url> = LazyLock::new(|| "http://worker".parse().expect("a valid URL"));

    let task_key = TaskKey { query_id: id, stage_id: 0, task_number: 0 };
    let plan = SetPlanRequest {
        task_key,
        task_count: 1,
        plan: MaybeEncoded::Decoded(Arc::new(TaskExec { id, method: method.into(), message })),
        work_unit_feed_declarations: Vec::new(),
        target_worker_url: UNUSED_URL.clone(),
        query_start_time_ns: 0,
    };
    let execute = ExecuteTaskRequest {
        task_key,
        target_partition_start: 0,
        target_partition_end: 1,
        producer_head: ProducerHead::None,
    };
    // The worker keeps the plan until this stream ends.
    let finished = CancellationToken::new();
    let _finish = finished.clone().drop_guard();
    let open = stream::pending().take_until(finished.cancelled_owned()).boxed();

    let (mut planner, mut executor) = (create_worker_client(channel.clone()), create_worker_client(channel));
    let planned = planner.coordinator_channel(HeaderMap::new(), plan, open, Default::default(), &CONTEXT);
    let executed = async {
        let streams = executor.execute_task(HeaderMap::new(), execute, Default::default(), &CONTEXT).await?;
        stream::iter(streams).flatten().try_collect::<Vec<_>>().await
    };
    let (_plan, batches) = futures::try_join!(planned, executed).map_err(status)?;
    let reply = batches.first().and_then(|batch| batch.columns().first()?.as_binary_opt::<i32>());
    Ok(reply.ok_or_else(|| Status::aborted("the task ended without a reply"))?.values().clone())
}

fn status(error: DataFusionError) -> Status {
    let status = match error.find_root() {
        DataFusionError::External(inner) => inner.downcast_ref::<Status>().cloned(),
        _ => None,
    };
    status.unwrap_or_else(|| Status::unknown(error.to_string()))
}

/// A worker that hands its tasks to `router`.
pub(crate) fn worker(router: Arc<Router>) -> Worker {
    let session = SessionStateBuilder::new()
        .with_config(config().with_extension(router).with_create_default_catalog_and_schema(false))
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(Vec::new())
        .with_physical_optimizer_rules(Vec::new())
        .build();
    Worker::from_session_builder(move |_: WorkerQueryContext| std::future::ready(Ok(session.clone())))
}

fn config() -> SessionConfig {
    let mut distributed = DistributedConfig::default();
    distributed.compression = "none".into();
    SessionConfig::new().with_distributed_option_extension(distributed).with_distributed_user_codec(TaskCodec)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TaskExec {
    id: Uuid,
    method: String,
    message: Bytes,
}

impl ExecutionPlan for TaskExec {
    fn name(&self) -> &str {
        "TaskExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        static PROPERTIES: LazyLock<Arc<PlanProperties>> = LazyLock::new(|| {
            let schema = Arc::new(Schema::new(vec![Field::new("reply", DataType::Binary, false)]));
            Arc::new(PlanProperties::new(
                EquivalenceProperties::new(schema),
                Partitioning::UnknownPartitioning(1),
                EmissionType::Final,
                Boundedness::Bounded,
            ))
        });
        &PROPERTIES
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let router = context.session_config().get_extension::<Router>();
        let router = router.ok_or_else(|| internal_datafusion_err!("a task needs a router"))?;
        let (task, schema) = (self.clone(), self.schema());
        let batch = async move {
            let reply = router.answer_task(task.id, &task.method, task.message).await;
            let reply =
                BinaryArray::new(OffsetBuffer::from_lengths([reply.len()]), Buffer::from(reply), None);
            Ok(RecordBatch::try_new(schema, vec![Arc::new(reply)])?)
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::once(batch))))
    }
}

impl DisplayAs for TaskExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TaskExec: {}", self.method)
    }
}

#[derive(Debug)]
struct TaskCodec;

impl PhysicalExtensionCodec for TaskCodec {
    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(wire::decode::<TaskExec>(bytes)?))
    }

    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let task = node.downcast_ref::<TaskExec>().ok_or_else(|| internal_datafusion_err!("not a task"))?;
        bytes.extend_from_slice(&wire::encode(task)?);
        Ok(())
    }
}
