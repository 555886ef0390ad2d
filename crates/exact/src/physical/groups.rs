//! Finishes a GROUP BY, and spills in steps that a cancel can come between.
//!
//! DataFusion's sorts all of its groups before it spills them, in one call that takes seconds for each gigabyte. Here nothing is
//! sorted. Groups that find no room are dealt into files by their keys' hash, and each file is then finished by itself, in the same way.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::spill_file::SpillFile;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::{GroupsAccumulatorAdapter, PhysicalExpr};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, aggregate_expressions,
    evaluate_group_by, evaluate_many,
};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, SpillManager};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use super::through::{Output, Plan, Through, ThroughExec};

/// How many files the groups of one pass are dealt into.
const FILES: usize = 16;
/// By then a file has hardly more than one group, and that one is too large.
const MOST_PASSES: u64 = 9;

/// Runs in the place of the aggregate below it, which is there because DataFusion can send that to a worker.
#[derive(Clone, Debug)]
pub struct Groups;

/// One that gives partial states never spills, and it is there that grouping sets become keys. One whose rows come in order, or that
/// has a limit, holds few groups.
pub fn with_groups_hashed(plan: Plan) -> Result<Plan> {
    let may_spill = |it: &AggregateExec| {
        it.mode().output_mode() == AggregateOutputMode::Final
            && *it.input_order_mode() == InputOrderMode::Linear
            && !it.group_expr().is_empty()
            && it.group_expr().is_single()
            && it.limit_options().is_none()
    };
    plan.transform_up(|step| match step.downcast_ref().is_some_and(may_spill) {
        true => Ok(Transformed::yes(Groups.over(step))),
        false => Ok(Transformed::no(step)),
    })
    .data()
}

impl Through for Groups {
    const NAME: &'static str = "GroupsExec";
    type Shared = ();

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let Some(aggregate) = step.input.downcast_ref::<AggregateExec>() else {
            return internal_err!("{} has lost its aggregate", Self::NAME);
        };
        let rows = aggregate.input().execute(stream, context.clone())?;
        let grouping = Grouping::new(aggregate.clone(), stream, &context)?;
        let batches = async_stream::try_stream! {
            let mut files = Vec::new();
            let mut next = Some((rows, 0));
            while let Some((rows, pass)) = next {
                match grouping.gather(rows, pass).await? {
                    Gathered::Dealt(dealt) => files.extend(dealt.into_iter().map(|file| (file, pass + 1))),
                    Gathered::Finished(groups) => {
                        for batch in slices(&groups, grouping.batch_rows) {
                            yield batch;
                        }
                    }
                }
                grouping.memory.free();
                next = files.pop().map(|(file, pass)| grouping.read(file).map(|rows| (rows, pass))).transpose()?;
            }
        };
        Ok(batches.boxed())
    }
}

enum Gathered {
    Finished(RecordBatch),
    /// Each file has all the states of its groups.
    Dealt(Vec<Arc<dyn SpillFile>>),
}

/// What all the passes of one stream share.
struct Grouping {
    aggregate: AggregateExec,
    keys: SchemaRef,
    /// Its rows are the keys, and then each call's state.
    disk: SpillManager,
    memory: MemoryReservation,
    batch_rows: usize,
}

impl Grouping {
    fn new(aggregate: AggregateExec, stream: usize, context: &TaskContext) -> Result<Self> {
        let keys = aggregate.group_expr().group_schema(&aggregate.input().schema())?;
        let states = aggregate.aggr_expr().iter().map(|call| call.state_fields()).flatten_ok();
        let fields: Vec<_> = keys.fields().iter().cloned().map(Ok).chain(states).try_collect()?;
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), stream);
        let consumer = MemoryConsumer::new(format!("Aggregate[{stream}]")).with_can_spill(true);
        Ok(Self {
            aggregate,
            keys,
            disk: SpillManager::new(context.runtime_env(), metrics, Schema::new(fields).into()),
            memory: consumer.register(context.memory_pool()),
            batch_rows: context.session_config().batch_size(),
        })
    }

    fn read(&self, file: Arc<dyn SpillFile>) -> Result<SendableRecordBatchStream> {
        self.disk.read_spill_as_stream_unbuffered(file, None)
    }

    /// The first pass takes the aggregate's input, and each later one a file.
    async fn gather(&self, mut rows: SendableRecordBatchStream, pass: u64) -> Result<Gathered> {
        let (mut table, mut files) = (Table::new(self, pass)?, Vec::new());
        loop {
            let batch = rows.try_next().await?;
            let is_due = match &batch {
                None if files.is_empty() => return table.finish().map(Gathered::Finished),
                None => true,
                Some(batch) => match self.memory.try_resize(table.add(batch)?) {
                    Err(shortage) if pass == MOST_PASSES || pass > 0 && table.keys.len() == 1 => {
                        return Err(shortage);
                    }
                    reserved => reserved.is_err(),
                },
            };
            if is_due {
                while files.len() < FILES {
                    files.push(self.disk.create_in_progress_file("an aggregate")?);
                }
                let states = std::mem::replace(&mut table, Table::new(self, pass)?).into_states()?;
                for slice in slices(&states, FILES * self.batch_rows) {
                    for (file, places) in self.dealt(&slice, pass)? {
                        files[file].append_batch(&take_record_batch(&slice, &places)?)?;
                    }
                }
                self.memory.free();
            }
            if batch.is_none() {
                let files = files.iter_mut().map(|file| file.finish()).flatten_ok();
                return files.try_collect().map(Gathered::Dealt);
            }
        }
    }

    /// The rows for each file, in batches. The shuffle before the first pass, whose seed is 0, and each pass deal by another hash.
    fn dealt(&self, states: &RecordBatch, pass: u64) -> Result<Vec<(usize, UInt32Array)>> {
        let mut hashes = vec![0; states.num_rows()];
        let keys = &states.columns()[..self.keys.fields().len()];
        create_hashes(keys, &RandomState::with_seed(pass + 1), &mut hashes)?;
        let mut places = vec![Vec::new(); FILES];
        for (row, hash) in (0..).zip(hashes) {
            places[(hash >> 32) as usize % FILES].push(row);
        }
        let batches = places.iter().enumerate().flat_map(|(file, places)| {
            places.chunks(self.batch_rows).map(move |places| (file, places.to_vec().into()))
        });
        Ok(batches.collect())
    }
}

fn slices(rows: &RecordBatch, most: usize) -> impl Iterator<Item = RecordBatch> {
    let count = rows.num_rows();
    (0..count).step_by(most).map(move |first| rows.slice(first, most.min(count - first)))
}

/// The groups that are in memory.
struct Table<'a> {
    grouping: &'a Grouping,
    pass: u64,
    takes: AggregateInputMode,
    arguments: Vec<Vec<Arc<dyn PhysicalExpr>>>,
    keys: Box<dyn GroupValues>,
    calls: Vec<Box<dyn GroupsAccumulator>>,
    /// The group of each row of the last batch.
    places: Vec<usize>,
}

impl<'a> Table<'a> {
    fn new(grouping: &'a Grouping, pass: u64) -> Result<Self> {
        let Grouping { aggregate, keys, .. } = grouping;
        let mode = if pass == 0 { *aggregate.mode() } else { AggregateMode::Final };
        Ok(Self {
            grouping,
            pass,
            takes: mode.input_mode(),
            arguments: aggregate_expressions(aggregate.aggr_expr(), &mode, keys.fields().len())?,
            keys: new_group_values(keys.clone(), &GroupOrdering::None)?,
            calls: aggregate.aggr_expr().iter().map(accumulator).try_collect()?,
            places: Vec::new(),
        })
    }

    /// Returns the bytes that it now holds.
    fn add(&mut self, batch: &RecordBatch) -> Result<usize> {
        let Grouping { aggregate, keys, .. } = self.grouping;
        let sets = match self.pass {
            0 => evaluate_group_by(aggregate.group_expr(), batch)?,
            _ => vec![batch.columns()[..keys.fields().len()].to_vec()],
        };
        let arguments = evaluate_many(&self.arguments, batch)?;
        for keys in sets {
            self.keys.intern(&keys, &mut self.places)?;
            for ((call, values), filter) in self.calls.iter_mut().zip(&arguments).zip(aggregate.filter_expr())
            {
                if self.takes == AggregateInputMode::Partial {
                    call.merge_batch(values, &self.places, self.keys.len())?;
                    continue;
                }
                let passes =
                    filter.as_ref().map(|it| it.evaluate(batch)?.into_array(batch.num_rows())).transpose()?;
                call.update_batch(
                    values,
                    &self.places,
                    passes.as_ref().map(AsArray::as_boolean),
                    self.keys.len(),
                )?;
            }
        }
        Ok(self.keys.size() + self.calls.iter().map(|call| call.size()).sum::<usize>())
    }

    fn finish(self) -> Result<RecordBatch> {
        let schema = self.grouping.aggregate.schema();
        self.into_rows(schema, |call| Ok(vec![call.evaluate(EmitTo::All)?]))
    }

    fn into_states(self) -> Result<RecordBatch> {
        let schema = self.grouping.disk.schema().clone();
        self.into_rows(schema, |call| call.state(EmitTo::All))
    }

    fn into_rows(
        mut self,
        schema: SchemaRef,
        columns_of: impl Fn(&mut dyn GroupsAccumulator) -> Result<Vec<ArrayRef>>,
    ) -> Result<RecordBatch> {
        if self.keys.is_empty() {
            return Ok(RecordBatch::new_empty(schema));
        }
        let mut columns = self.keys.emit(EmitTo::All)?;
        for call in &mut self.calls {
            ballpark_memory::carry_on()?;
            columns.extend(columns_of(call.as_mut())?);
        }
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

pub fn accumulator(call: &Arc<AggregateFunctionExpr>) -> Result<Box<dyn GroupsAccumulator>> {
    if call.groups_accumulator_supported() {
        return call.create_groups_accumulator();
    }
    let call = call.clone();
    Ok(Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator())))
}

#[cfg(test)]
mod tests {
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::{SessionConfig, SessionContext};

    use super::*;

    /// Its answer, and how many folders it has spilled into.
    async fn run(sql: &str, memory: usize) -> Result<(String, usize)> {
        let environment = RuntimeEnvBuilder::new().with_memory_limit(memory, 1.0).build_arc()?;
        let config = SessionConfig::new().with_target_partitions(1).with_batch_size(500);
        let session = SessionContext::new_with_config_rt(config, environment.clone());
        let plan = with_groups_hashed(session.sql(sql).await?.create_physical_plan().await?)?;
        assert!(plan.exists(|step| Ok(step.is::<ThroughExec<Groups>>()))?);
        let rows = collect(plan, session.task_ctx()).await?;
        let text = arrow::util::pretty::pretty_format_batches(&rows)?.to_string();
        Ok((text.lines().sorted().join("\n"), environment.disk_manager.temp_dir_paths().len()))
    }

    #[tokio::test]
    async fn groups_that_are_dealt_twice_come_out_as_they_do_in_memory() -> Result<()> {
        let keys = "nullif(value % 70001, 5), value % 70001 > 9";
        let calls =
            "COUNT(*), SUM(value) FILTER (WHERE value > 9), AVG(value), MAX(concat('a long text ', value))";
        let sql = format!("SELECT {keys}, {calls} FROM range(200000) GROUP BY 1, 2");
        let (roomy, cramped) = (run(&sql, 1 << 30).await?, run(&sql, 200 << 10).await?);
        assert_eq!((roomy.1, cramped.1), (0, 1));
        assert!(roomy.0 == cramped.0);
        Ok(())
    }

    #[tokio::test]
    async fn one_group_that_has_no_room_fails() {
        let failure =
            run("SELECT value % 2, array_agg(value) FROM range(200000) GROUP BY 1", 200 << 10).await;
        assert!(failure.unwrap_err().to_string().contains("Resources exhausted"));
    }
}
