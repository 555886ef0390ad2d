//! How DataFusion is set up for an attempt, and how it comes to a plan whose tasks sit with their rows.
//!
//! Task `i` of every stage runs on member `i`. So the scans of one stage, and the router, agree on where
//! each task is without telling each other.

use std::sync::Arc;

use ballpark_error::Error;
use ballpark_transport::Peers;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::prelude::SessionConfig;
use datafusion_distributed::{
    DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedConfig, DistributedExt,
    DistributedLeafExec, DistributedTaskContext, RouteTasksEvent, RouteTasksEventResponse,
    ScaleUpLeafNodeEvent, ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, Worker, WorkerQueryContext,
};
use datafusion_proto::bytes::physical_plan_to_bytes_with_extension_codec;
use url::Url;
use uuid::Uuid;

use super::SMALL_ROWS;
use super::interrupt::{Stoppable, YieldAfterJoins, while_open};
use super::opaque::physical_rules;
use super::pieces::deal;
use super::read::Reader;
use super::sandbox::Sandbox;
use super::scan::{ScanCodec, ScanExec};

/// How many streams each task works on at once.
const STREAMS: usize = 4;
/// What a task may have received from one other task and not yet used.
const BUFFER_BYTES: usize = 8 << 20;
const BATCH_ROWS: usize = 8192;
/// DataFusion does not count the batches on their way between operators, dozens to a stream.
const BATCH_BYTES: usize = 4 << 20;
/// So on a small node they are smaller.
const BATCHES_IN_MEMORY: usize = 512;
/// A batch has at least one row, so a node must be able to hold this many of the widest.
const ROWS_IN_MEMORY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joins {
    Hash,
    /// Slower, but able to spill.
    SortMerge,
}

/// What all the sessions of one attempt on one node share.
pub struct Setting {
    config: SessionConfig,
    environment: Arc<RuntimeEnv>,
}

impl Setting {
    pub fn new(
        attempt: Uuid,
        row_bytes: usize,
        peers: &Peers,
        reader: &Arc<Reader>,
        sandbox: &Sandbox,
    ) -> Result<Self> {
        if row_bytes > ballpark_memory::total() / ROWS_IN_MEMORY {
            let message = format!("one row may take {} MiB; use fewer columns of long text", row_bytes >> 20);
            return Err(Error::user("too_large", message).into());
        }
        let mut distributed = DistributedConfig::default();
        distributed.collect_metrics = false;
        distributed.worker_connection_buffer_budget_bytes = BUFFER_BYTES;
        // It would give a union's branches different tasks, away from their rows.
        distributed.children_isolator_unions = false;
        let batch_bytes = BATCH_BYTES.min(ballpark_memory::total() / BATCHES_IN_MEMORY);
        let mut config = SessionConfig::new()
            .with_target_partitions(STREAMS)
            .with_batch_size((batch_bytes / row_bytes.max(1)).clamp(1, BATCH_ROWS))
            .with_extension(reader.clone())
            .with_distributed_option_extension(distributed)
            .with_distributed_user_codec(ScanCodec)
            .with_distributed_channel_resolver(peers.stage_channels(attempt));
        // DataFusion's two planners disagree on whether some CASE can be NULL, and would fail the query for it.
        config.options_mut().execution.skip_physical_aggregate_schema_check = true;
        // A file for each batch that a repartition spills. With two files open, its reader can wait at the end of the
        // first for a batch that is in the second, and the writers wait for the reader.
        config.options_mut().set("datafusion.execution.max_spill_file_size_bytes", "1")?;
        // These filters are filled in through shared memory, from the rows that one task has seen.
        let optimizer = &mut config.options_mut().optimizer;
        optimizer.enable_dynamic_filter_pushdown = false;
        optimizer.enable_join_dynamic_filter_pushdown = false;
        optimizer.enable_topk_dynamic_filter_pushdown = false;
        optimizer.enable_aggregate_dynamic_filter_pushdown = false;
        // These push a LIMIT too far: through one window into another that looks ahead, and through a DISTINCT.
        optimizer.enable_window_limits = false;
        optimizer.enable_topk_aggregation = false;
        Ok(Self { config, environment: sandbox.environment.clone() })
    }

    fn builder(&self, config: SessionConfig) -> SessionStateBuilder {
        let mut scalars = SessionStateDefaults::default_scalar_functions();
        scalars.extend(ballpark_plan::scalar_functions().into_iter().chain([while_open()]).map(Arc::new));
        let mut aggregates = SessionStateDefaults::default_aggregate_functions();
        aggregates.extend(ballpark_plan::aggregate_functions().into_iter().map(Arc::new));
        aggregates.extend(aggregates.iter().map(Stoppable::of).collect::<Vec<_>>());
        SessionStateBuilder::new()
            .with_default_features()
            .with_scalar_functions(scalars)
            .with_aggregate_functions(aggregates)
            .with_physical_optimizer_rules(physical_rules())
            .with_physical_optimizer_rule(Arc::new(YieldAfterJoins))
            .with_runtime_env(self.environment.clone())
            .with_config(config)
    }

    /// Of the configuration that the worker offers, only the task's place is kept. The rest points back at
    /// the worker, and that cycle would keep the plans of a closed sandbox for ever.
    pub fn into_worker(self) -> Worker {
        let environment = self.environment.clone();
        let session = move |mut offered: WorkerQueryContext| {
            let place =
                offered.builder.config().as_ref().and_then(|c| c.get_extension::<DistributedTaskContext>());
            let place =
                place.ok_or_else(|| DataFusionError::Internal("a task has no place in its stage".into()));
            std::future::ready(
                place.map(|place| self.builder(self.config.clone().with_extension(place)).build()),
            )
        };
        Worker::from_session_builder(session).with_runtime_env(environment)
    }

    pub fn into_planner(mut self, members: &[String], joins: Joins) -> Result<Planner> {
        self.config.options_mut().optimizer.prefer_hash_join = joins == Joins::Hash;
        let distributed = (!members.is_empty()).then(|| pinned(self.builder(self.config.clone()), members));
        Ok(Planner {
            alone: self.builder(self.config.clone()).build(),
            distributed: distributed.transpose()?,
        })
    }
}

fn pinned(builder: SessionStateBuilder, members: &[String]) -> Result<SessionState> {
    let urls = members.iter().map(|member| Url::parse(&format!("https://{member}")));
    let urls = urls.collect::<Result<Vec<_>, _>>().map_err(Error::bug)?;
    let (members, all) = (members.to_vec(), members.len());

    let count = move |event: DesiredTaskCountEvent| {
        let small = event.plan.downcast_ref::<ScanExec>()?.rows() < SMALL_ROWS as usize;
        Some(Ok(DesiredTaskCountEventResponse::desired(if small { 1 } else { all })))
    };
    let spread = move |event: ScaleUpLeafNodeEvent| {
        let scan = event.plan.downcast_ref::<ScanExec>()?;
        let hands = deal(scan.pieces(), &members[..event.task_count]);
        let variants = hands.into_iter().map(|hand| scan.over(hand)).collect::<Result<Vec<_>>>();
        let leaf = variants.and_then(|variants| DistributedLeafExec::try_new(event.plan.clone(), variants));
        Some(leaf.map(|leaf| ScaleUpLeafNodeEventResponse::new(Arc::new(leaf))))
    };
    let route = move |event: RouteTasksEvent| {
        Some(Ok(RouteTasksEventResponse::new(urls[..event.task_count].to_vec())))
    };

    Ok(builder
        .with_distributed_planner()
        .with_distributed_max_tasks_per_stage(all)?
        .with_distributed_desired_task_count_handler(count)
        .with_distributed_scale_up_leaf_node_handler(spread)
        .with_distributed_route_tasks_handler(route)
        .build())
}

pub struct Planner {
    alone: SessionState,
    distributed: Option<SessionState>,
}

impl Planner {
    /// A distributed plan if one is possible, and the session to run it in. `logical` is already optimised.
    pub async fn plan(&self, logical: &LogicalPlan) -> Result<(Arc<dyn ExecutionPlan>, &SessionState)> {
        let plan = self.alone.query_planner().create_physical_plan(logical, &self.alone).await?;
        // A stage can be read only once, and a recursive query reads its inputs again and again.
        let can_travel = || {
            plan.exists(|node| Ok(node.is::<RecursiveQueryExec>())).is_ok_and(|recursive| !recursive)
                && physical_plan_to_bytes_with_extension_codec(plan.clone(), &ScanCodec).is_ok()
        };
        match self.distributed.as_ref().filter(|_| can_travel()) {
            Some(session) => {
                Ok((session.query_planner().create_physical_plan(logical, session).await?, session))
            }
            None => Ok((plan, &self.alone)),
        }
    }
}
