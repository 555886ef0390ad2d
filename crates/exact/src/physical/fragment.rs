//! A *fragment* is a part of a plan that can be run for each unit of its rows by itself: scans, filters, joins with
//! materialized rows, aligned joins, and aggregates by a shard key. A partial aggregate may lie on top.
//!
//! Each stream takes its units in *runs*. A run's partial aggregate spans all its units, and its output then becomes
//! a checkpoint. The first runs last half a second, so a short query has only one. Later ones last a quarter of the
//! time so far, so a long query repeats few groups, and a loss costs the other workers at most a fifth of their work.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use datafusion_proto::bytes::physical_plan_to_bytes_with_extension_codec;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::checkpoint::{Checkpoints, Recording};
use super::codec::Codec;
use super::{Leaf, LeafExec, Member, extension};
use crate::scan::{Unit, deal};

const SHORTEST_RUN: Duration = Duration::from_millis(500);

pub type FragmentExec = LeafExec<Fragment>;

#[derive(Clone, Debug)]
pub struct Fragment {
    pub steps: Arc<Steps>,
    pub units: Vec<Arc<Unit>>,
    /// Checkpoints on this node, to be given in place of other units.
    pub replayed: Vec<usize>,
    pub streams: usize,
}

/// What all the tasks of a fragment share.
#[derive(Debug)]
pub struct Steps {
    plan: Arc<dyn ExecutionPlan>,
    /// The plan's bytes and their hash, if it can travel.
    encoded: OnceLock<Option<(Bytes, u128)>>,
}

impl Steps {
    pub fn new(plan: Arc<dyn ExecutionPlan>) -> Self {
        Self { plan, encoded: OnceLock::new() }
    }

    pub fn decoded(plan: Arc<dyn ExecutionPlan>, id: u128) -> Self {
        Self { plan, encoded: OnceLock::from(Some((Bytes::new(), id))) }
    }

    pub fn encoded(&self) -> Option<&(Bytes, u128)> {
        let encode = || {
            let bytes = physical_plan_to_bytes_with_extension_codec(self.plan.clone(), &Codec).ok()?;
            Some((bytes.clone(), xxh3_128(&bytes)))
        };
        self.encoded.get_or_init(encode).as_ref()
    }
}

impl Fragment {
    pub fn into_plan(self) -> Arc<dyn ExecutionPlan> {
        let (schema, streams) = (self.steps.plan.schema(), self.streams);
        LeafExec::plan(self, schema, streams)
    }

    pub fn scanned_rows(&self) -> usize {
        self.units.iter().map(|unit| unit.rows()).sum()
    }

    /// A task for each member, which replays its own checkpoints and takes its share of the other units.
    pub fn dealt(&self, members: &[Member]) -> Vec<Self> {
        let (id, mut done) = (self.steps.encoded().map(|&(_, id)| id), HashSet::new());
        let mut replayed_by = |member: &Member| {
            let mut replayed = Vec::new();
            for checkpoint in member.checkpoints.iter().filter(|it| Some(it.fragment) == id) {
                // A member that missed an attempt may have units that another has done again since.
                if checkpoint.units.iter().all(|unit| !done.contains(unit)) {
                    done.extend(checkpoint.units.iter().copied());
                    replayed.push(checkpoint.number);
                }
            }
            replayed
        };
        let replayed: Vec<_> = members.iter().map(&mut replayed_by).collect();
        if !done.is_empty() {
            tracing::info!(
                kept = done.len(),
                units = self.units.len(),
                "a fragment resumes from its checkpoints"
            );
        }
        let addresses: Vec<_> = members.iter().map(|member| member.address.clone()).collect();
        let hands = deal(self.units.iter().filter(|unit| !done.contains(&unit.number)), &addresses);
        let task =
            |(units, replayed)| Self { steps: self.steps.clone(), units, replayed, streams: self.streams };
        hands.into_iter().zip(replayed).map(task).collect()
    }
}

impl Leaf for Fragment {
    const NAME: &'static str = "FragmentExec";

    fn describe(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let steps = displayable(self.steps.plan.as_ref()).indent(false).to_string();
        write!(f, "units={}, rows={}", self.units.len(), self.scanned_rows())?;
        steps.lines().try_for_each(|line| write!(f, "\n\t| {line}"))
    }

    fn execute(
        &self,
        stream: usize,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let replayed: Vec<_> = self.replayed.iter().skip(stream).step_by(self.streams).copied().collect();
        let units: VecDeque<_> = self.units.iter().skip(stream).step_by(self.streams).cloned().collect();
        let (steps, left) = (self.steps.clone(), Arc::new(Mutex::new(units)));
        let batches = async_stream::try_stream! {
            for number in replayed {
                for batch in extension::<Checkpoints>(&context)?.output(number)? {
                    yield batch;
                }
            }
            let (checkpoints, began) = (extension::<Checkpoints>(&context).ok(), Instant::now());
            loop {
                let length = SHORTEST_RUN.max(began.elapsed() / 4);
                let ends = checkpoints.is_some().then(|| Instant::now() + length);
                let (mut output, taken) = Run::start(&steps.plan, &left, ends, &context)?;
                let mut recording = checkpoints.is_some().then(Recording::default);
                while let Some(batch) = output.try_next().await? {
                    recording = recording.and_then(|so_far| so_far.and(&batch, length));
                    yield batch;
                }
                if began.elapsed() >= SHORTEST_RUN
                    && let (Some(checkpoints), Some((_, id))) = (&checkpoints, checkpoints.as_ref().and_then(|_| steps.encoded()))
                    && let Some(output) = recording.and_then(Recording::compacted)
                {
                    checkpoints.keep(*id, std::mem::take(&mut taken.lock()), output);
                }
                if left.lock().is_empty() {
                    break;
                }
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches)))
    }
}

type Shared<T> = Arc<Mutex<T>>;

/// The steps below the partial aggregate, for one unit after another until it `ends`.
#[derive(Clone, Debug)]
struct Run {
    steps: Arc<dyn ExecutionPlan>,
    left: Shared<VecDeque<Arc<Unit>>>,
    taken: Shared<Vec<u32>>,
    ends: Option<Instant>,
}

impl Run {
    /// Its output, and the numbers of the units that have gone into that.
    fn start(
        plan: &Arc<dyn ExecutionPlan>,
        left: &Shared<VecDeque<Arc<Unit>>>,
        ends: Option<Instant>,
        context: &Arc<TaskContext>,
    ) -> Result<(SendableRecordBatchStream, Shared<Vec<u32>>)> {
        let taken = Shared::default();
        let run = |steps: Arc<dyn ExecutionPlan>| {
            let schema = steps.schema();
            LeafExec::plan(Self { steps, left: left.clone(), taken: taken.clone(), ends }, schema, 1)
        };
        let plan = match plan.downcast_ref::<AggregateExec>().map(AggregateExec::mode) {
            Some(AggregateMode::Partial) => {
                plan.clone().map_children(|steps| Ok(Transformed::yes(run(steps))))?.data
            }
            _ => run(plan.clone()),
        };
        Ok((plan.execute(0, context.clone())?, taken))
    }

    fn next_unit(&self) -> Option<Arc<Unit>> {
        let mut taken = self.taken.lock();
        if !taken.is_empty() && self.ends.is_some_and(|end| Instant::now() >= end) {
            return None;
        }
        self.left.lock().pop_front().inspect(|unit| taken.push(unit.number))
    }
}

impl Leaf for Run {
    const NAME: &'static str = "RunExec";

    fn describe(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.steps.name())
    }

    fn execute(
        &self,
        _: usize,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let run = self.clone();
        let outputs = std::iter::from_fn(move || {
            let config = context.session_config().clone().with_extension(run.next_unit()?);
            // The steps have their functions already, and copying the session's would cost more than a small unit.
            let (task, session, runtime) = (context.task_id(), context.session_id(), context.runtime_env());
            let context = TaskContext::new(
                task,
                session,
                config,
                HashMap::new(),
                HashMap::new(),
                HashMap::new(),
                HashMap::new(),
                runtime,
            );
            Some(run.steps.execute(0, Arc::new(context)))
        });
        let batches = stream::iter(outputs).try_flatten().map(|batch: Result<_, DataFusionError>| batch);
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(schema, batches))))
    }
}
