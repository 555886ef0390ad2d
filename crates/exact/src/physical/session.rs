//! How DataFusion is set up for an attempt, and how it comes to a plan whose tasks sit with their rows.
//!
//! Task `i` of every stage runs on member `i`. So the scans of one stage, and the router, agree on where
//! each task is without telling each other.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use ballpark_error::{Code, Error};
use ballpark_sql::dialect::{Quantile, Quantiles};
use ballpark_sql::with_guards;
use bytes::Bytes;
use datafusion::catalog::Session;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{
    SendableRecordBatchStream, SessionState, SessionStateBuilder, SessionStateDefaults,
};
use datafusion::logical_expr::{AggregateUDF, LogicalPlan, ScalarUDF};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{ExecutionPlan, Partitioning, displayable, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;
use datafusion_distributed::{
    ChannelResolver, DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedConfig, DistributedExt,
    DistributedLeafExec, DistributedTaskContext, RouteTasksEvent, RouteTasksEventResponse,
    ScaleUpLeafNodeEvent, ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, Worker, WorkerQueryContext,
};
use datafusion_proto::bytes::physical_plan_to_bytes_with_extension_codec;
use serde::{Deserialize, Serialize};
use url::Url;

use super::arrange::{Arrange, can_be_sent, require_kept};
use super::codec::Codec;
use super::count_distinct::CountDistinct;
use super::distinct::{CountTexts, with_small_sets};
use super::drained::with_shuffles_drained;
use super::first_rows::{FirstRow, with_first_rows};
use super::fragment::{Fragment, FragmentExec};
use super::fuse::Fuse;
use super::interrupt::{MakeStoppable, Stoppable, stoppable, while_open};
use super::opaque::Barriers;
use super::pairs::{counting_tries, with_tries_counted};
use super::partitions::SpillWindows;
use super::percentiles::with_shared_percentiles;
use super::repeated::Repeated;
use super::sink::Sunk;
use super::string_agg::SortedStringAgg;
use super::tallies::with_distinct_keys;
use super::thinning::{Thinned, with_thinned_percentiles};
use super::through::Through;
use super::windows::{ignores_nulls, with_copied_texts};
use super::{Batches, BatchesExec, Checkpoint, Checkpoints};
use crate::Sink;
use crate::node::Sandbox;
use crate::optimize::{Estimated, Materialized, scanned};
use crate::scan::{Pieces, Reader, SMALL_ROWS};

/// How many streams each task works on at once.
const STREAMS: usize = 4;
/// A shuffle has one receiver for each so many batches. Every sender streams to every receiver, so a small shuffle
/// among hundreds of workers would be nearly all set-up.
const BATCHES_A_RECEIVER: f64 = 32.0;
/// A plan that handles fewer has one stream, and so no need to repartition.
const BATCHES_A_STREAM: f64 = 6.0;
/// What a task may have received from one other task and not yet used.
const BUFFER_BYTES: usize = 4 << 20;
const BATCH_ROWS: usize = 8192;
/// DataFusion does not count the batches on their way between operators, dozens to a stream.
const BATCH_BYTES: usize = 4 << 20;
/// So on a small node they are smaller.
const BATCHES_IN_MEMORY: usize = 512;
/// A batch has at least one row, so a node must be able to hold this many of the widest.
const ROWS_IN_MEMORY: usize = 64;
/// What a sort takes at once if a batch has one row. What it counts for that grows with its square.
const RUN_BYTES_FOR_ONE_ROW: usize = 16 << 10;

/// An operator that merges what it has spilled must hold several batches, and may be left little room by the others.
const FRUGAL_BATCHES: usize = 4;
/// Each stream holds batches that nobody counts, and its operators are granted some memory whatever the others hold.
const FRUGAL_STREAMS: usize = 2;
/// A plan runs away if a step is expected to have more rows than this, and so many for each that is read. Its windows and
/// percentiles would fill a disk for hours and fail all the same, so they are left to fail for memory.
const RUNAWAY_ROWS: (f64, f64) = (1e9, 32.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    Quick,
    /// Slower, but every join, sort, window and count of distinct values can spill, batches are smaller, and streams and threads are fewer.
    Frugal,
    /// The same, but what cannot always spill does not share its budget. Its share would depend on what else runs at the time.
    /// And percentiles are found by sorting.
    Unshared,
}

/// What all the sessions of one attempt on one node share.
pub struct Setting {
    config: SessionConfig,
    environment: Arc<RuntimeEnv>,
    manner: Manner,
    row_bytes: usize,
    tries: Arc<ScalarUDF>,
}

impl Setting {
    pub fn new(
        row_bytes: usize,
        manner: Manner,
        channels: impl ChannelResolver + Send + Sync + 'static,
        reader: &Arc<Reader>,
        sink: Arc<dyn Sink>,
        sandbox: &Sandbox,
    ) -> Result<Self> {
        if row_bytes > ballpark_memory::total() / ROWS_IN_MEMORY {
            let message = format!("one row may take {} MiB; use fewer columns of long text", row_bytes >> 20);
            return Err(Error::user(Code::TooLarge, message).into());
        }
        let mut distributed = DistributedConfig::default();
        // It would send each operator's metrics back, and nothing reads them. Turn it on to profile a plan.
        // Its cost was not measured, and no journal entry weighs it.
        distributed.collect_metrics = false;
        distributed.worker_connection_buffer_budget_bytes = BUFFER_BYTES;
        // It would run a union's branches in fewer tasks (not measured), but in different ones, away from
        // their rows. Turn it on only if tasks cease to be placed by their rows. No journal entry weighs it.
        distributed.children_isolator_unions = false;
        let batch_bytes = BATCH_BYTES.min(ballpark_memory::total() / BATCHES_IN_MEMORY);
        let batch_rows = (batch_bytes / row_bytes.max(1)).min(BATCH_ROWS);
        let batch_rows = if manner != Manner::Quick { batch_rows / FRUGAL_BATCHES } else { batch_rows };
        let mut config = SessionConfig::new()
            .with_target_partitions(STREAMS)
            .with_batch_size(batch_rows.max(1))
            .with_extension(reader.clone())
            .with_extension(Arc::new(sink))
            .with_distributed_option_extension(distributed)
            .with_distributed_user_codec(Codec)
            .with_distributed_channel_resolver(channels);
        // DataFusion's two planners disagree on whether some CASE can be NULL, and would fail the query for it.
        config.options_mut().execution.skip_physical_aggregate_schema_check = true;
        // A file for each batch that a repartition spills. With two files open, its reader can wait at the end of the
        // first for a batch that is in the second, and the writers wait for the reader.
        config.options_mut().set("datafusion.execution.max_spill_file_size_bytes", "1")?;
        // A sort cuts a run of so many bytes into batches, and counts all the run's texts once for each. That must stay within
        // what any operator is granted, however few rows a batch has.
        let run_bytes = &mut config.options_mut().execution.sort_in_place_threshold_bytes;
        *run_bytes = (RUN_BYTES_FOR_ONE_ROW * batch_rows.max(1).isqrt()).min(*run_bytes);
        // An array is far quicker than a hash table, however few of its places are used, while it fits in a cache.
        config.options_mut().execution.perfect_hash_join_small_build_threshold = 1 << 19;
        config.options_mut().execution.perfect_hash_join_min_key_density = 0.02;
        // These filters would spare scans some rows (the gain was not measured). But they are filled in
        // through shared memory, from the rows that one task has seen, so across nodes they are wrong. Turn
        // them on only if they come to gather every task's rows. See journal/planning-exact-queries.md.
        let optimizer = &mut config.options_mut().optimizer;
        optimizer.enable_dynamic_filter_pushdown = false;
        optimizer.enable_join_dynamic_filter_pushdown = false;
        optimizer.enable_topk_dynamic_filter_pushdown = false;
        optimizer.enable_aggregate_dynamic_filter_pushdown = false;
        Ok(Self {
            config,
            environment: sandbox.environment.clone(),
            manner,
            row_bytes,
            tries: counting_tries().into(),
        })
    }

    fn builder(&self, config: SessionConfig) -> SessionStateBuilder {
        static SCALARS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
            let ours = ballpark_sql::scalar_functions().into_iter().chain([while_open()]).map(Arc::new);
            SessionStateDefaults::default_scalar_functions().into_iter().chain(ours).collect()
        });
        static AGGREGATES: LazyLock<Vec<Arc<AggregateUDF>>> = LazyLock::new(|| {
            let mut all = SessionStateDefaults::default_aggregate_functions();
            all.extend(ballpark_sql::aggregate_functions().into_iter().map(Arc::new));
            all.extend(
                [CountTexts.into(), CountDistinct.into(), FirstRow.into(), SortedStringAgg.into()]
                    .map(Arc::new),
            );
            all.extend([Quantile::Continuous, Quantile::Discrete].map(|it| Arc::new(Quantiles(it).into())));
            all.iter()
                .flat_map(|function| [function.clone(), Stoppable::of(function), Repeated::of(function)])
                .collect()
        });
        let mut windows = SessionStateDefaults::default_window_functions();
        windows.push(Arc::new(Thinned.into()));
        windows.push(Arc::new(ballpark_sql::asof::Carried.into()));
        SessionStateBuilder::new()
            .with_scalar_functions(SCALARS.iter().chain([&self.tries]).cloned().collect())
            .with_aggregate_functions(AGGREGATES.clone())
            .with_window_functions(windows)
            .with_runtime_env(self.environment.clone())
            .with_config(config)
    }

    /// Compressing takes a tenth of a shuffle's CPU, which is worth it only to spare a network.
    pub fn sending_from(mut self, address: &str) -> Result<Self> {
        if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback()) {
            self.config.set_distributed_compression(None)?;
        }
        Ok(self)
    }

    /// Of the configuration that the worker offers, only the task's place is kept. The rest points back at
    /// the worker, and that cycle would keep the plans of a closed sandbox for ever.
    pub fn into_worker(mut self, checkpoints: Arc<Checkpoints>) -> Worker {
        self.config.set_extension(checkpoints);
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

    pub fn into_planner(
        mut self,
        members: Vec<Member>,
        pieces: Arc<Pieces>,
        spare_pairs: Option<u64>,
    ) -> Planner {
        self.config.options_mut().optimizer.prefer_hash_join = self.manner == Manner::Quick;
        Planner { setting: self, members: members.into(), fuse: Arc::new(Fuse { pieces, spare_pairs }) }
    }
}

pub struct Member {
    pub address: String,
    /// From the query's earlier attempts.
    pub checkpoints: Vec<Checkpoint>,
}

pub struct Planner {
    setting: Setting,
    members: Arc<[Member]>,
    fuse: Arc<Fuse>,
}

impl Planner {
    pub fn batch_rows(&self) -> usize {
        self.setting.config.batch_size()
    }

    /// On the members if that is possible and worth while, and otherwise here.
    pub async fn execute(
        &self,
        Estimated { plan, estimate }: &Estimated,
        sink: Option<Bytes>,
    ) -> Result<SendableRecordBatchStream> {
        let batches = |rows: f64| rows / self.batch_rows() as f64;
        let is_small = batches(estimate.below.scanned.max(estimate.below.shuffled).max(estimate.rows))
            < BATCHES_A_STREAM;
        // Only with several streams does DataFusion choose a join that can spill.
        let streams = match self.setting.manner {
            Manner::Quick if is_small => 1,
            Manner::Quick => STREAMS,
            Manner::Frugal | Manner::Unshared => FRUGAL_STREAMS,
        };
        let config = self.setting.config.clone().with_target_partitions(streams);
        let is_frugal = self.setting.manner != Manner::Quick;
        let runs_away = estimate.below.shuffled > RUNAWAY_ROWS.0.max(RUNAWAY_ROWS.1 * estimate.below.scanned);
        let rules = self.rules(is_frugal && !runs_away);
        let mut session = self.setting.builder(config.clone()).with_physical_optimizer_rules(rules).build();
        let mut logical = plan.clone();
        if let Some(spare) = self.fuse.spare_pairs {
            logical = with_tries_counted(logical, &self.setting.tries, spare)?;
        }
        if self.setting.manner == Manner::Unshared && !runs_away {
            logical = with_thinned_percentiles(logical)?;
        }
        if is_frugal {
            logical = with_distinct_keys(logical)?;
        }
        let logical = with_first_rows(with_guards(logical)?)?;
        let mut logical = stoppable(with_shared_percentiles(with_small_sets(logical)?)?)?;
        if is_frugal {
            logical = with_copied_texts(logical, self.batch_rows())?;
        }
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(Barriers)]);
        let mut physical = planner.create_physical_plan(&logical, &session).await?;
        require_kept(&logical, &physical)?;
        if let Some(order) = sink {
            physical = Sunk(order).over(physical);
        }
        tracing::debug!(?estimate.below, "planned\n{}", displayable(physical.as_ref()).indent(false));
        let is_on_disk =
            plan.exists(|step| Ok(scanned::<Materialized>(step).is_some_and(|it| it.rows.is_on_disk)))?;
        let is_large = estimate.below.scanned >= SMALL_ROWS as f64;
        if is_large
            && !self.members.is_empty()
            && !is_on_disk
            && !ignores_nulls(&logical)?
            && can_travel(&physical)
        {
            let receivers = (batches(estimate.below.shuffled) / BATCHES_A_RECEIVER).ceil().max(1.0) as usize;
            let planned = self.setting.builder(config).with_query_planner(Arc::new(Planned(physical)));
            session = pinned(planned, &self.members, receivers)?;
            physical = with_shuffles_drained(
                session.query_planner().create_physical_plan(&logical, &session).await?,
            )?;
        }
        execute_stream(physical, session.task_ctx())
    }

    fn rules(&self, spills_windows: bool) -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
        let most_kept = if self.setting.manner != Manner::Quick { self.batch_rows() } else { usize::MAX };
        let mut rules = trusted_rules(most_kept);
        if spills_windows {
            rules.insert(1, Arc::new(SpillWindows { row_bytes: self.setting.row_bytes }));
        }
        rules.insert(0, self.fuse.clone());
        rules.push(Arc::new(MakeStoppable));
        rules
    }
}

/// Enough for a plan that has no scan of stored rows, and no join. None of DataFusion's that rewrite a plan is among them.
/// Too many have changed an answer.
pub fn trusted_rules(most_kept: usize) -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(Arrange { most_kept }),
        Arc::new(EnsureCooperative::new()),
        Arc::new(SanityCheckPlan::new()),
    ]
}

/// A stage can be read only once, and a recursive query reads its inputs again and again.
fn can_travel(plan: &Arc<dyn ExecutionPlan>) -> bool {
    let must_stay = |step: &Arc<dyn ExecutionPlan>| {
        let limit = step.downcast_ref::<GlobalLimitExec>();
        Ok(step.is::<RecursiveQueryExec>() || limit.is_some_and(|it| !can_be_sent(it.skip())))
    };
    plan.exists(must_stay).is_ok_and(|stays| !stays)
        && physical_plan_to_bytes_with_extension_codec(plan.clone(), &Codec).is_ok()
}

/// Hands datafusion-distributed a plan that is already made.
#[derive(Debug)]
struct Planned(Arc<dyn ExecutionPlan>);

#[async_trait]
impl QueryPlanner for Planned {
    async fn create_physical_plan(&self, _: &LogicalPlan, _: &dyn Session) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self.0.clone())
    }
}

fn pinned(builder: SessionStateBuilder, members: &Arc<[Member]>, receivers: usize) -> Result<SessionState> {
    let urls = members.iter().map(|member| Url::parse(&format!("https://{}", member.address)));
    let urls = urls.collect::<Result<Vec<_>, _>>().map_err(Error::bug)?;
    let (members, all) = (members.clone(), members.len());

    let count = move |DesiredTaskCountEvent { plan, .. }: DesiredTaskCountEvent| {
        let is_shuffle = |step: &&Arc<dyn ExecutionPlan>| {
            step.downcast_ref::<RepartitionExec>()
                .is_some_and(|it| matches!(it.partitioning(), Partitioning::Hash(..)))
        };
        Some(Ok(match plan.downcast_ref::<FragmentExec>() {
            Some(it) if it.leaf.scanned_rows() >= SMALL_ROWS as usize => {
                DesiredTaskCountEventResponse::desired(all)
            }
            _ if plan.is::<FragmentExec>() || plan.is::<BatchesExec>() => {
                DesiredTaskCountEventResponse::desired(1)
            }
            _ => plan
                .children()
                .iter()
                .any(is_shuffle)
                .then(|| DesiredTaskCountEventResponse::maximum(receivers))?,
        }))
    };
    let spread = move |ScaleUpLeafNodeEvent { plan, task_count, .. }: ScaleUpLeafNodeEvent| {
        let tasks: Vec<_> = match plan.downcast_ref::<FragmentExec>() {
            Some(it) => it.leaf.dealt(&members[..task_count]).into_iter().map(Fragment::into_plan).collect(),
            None => {
                let nothing = BatchesExec::of(Arc::new(Batches::new(
                    plan.downcast_ref::<BatchesExec>()?.schema(),
                    Vec::new(),
                )));
                (0..task_count).map(|task| if task == 0 { plan.clone() } else { nothing.clone() }).collect()
            }
        };
        let leaf = DistributedLeafExec::try_new(plan.clone(), tasks);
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
