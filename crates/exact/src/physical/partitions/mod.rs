//! Lets a window over whole partitions spill.
//!
//! DataFusion's holds all of its input until it has the last row, and one that streams holds all the rows that tie in its order.
//! A frugal attempt takes such calls one partition at a time. A small partition is given to DataFusion's own code. A large one
//! is written to disk, and read again for its values (`spilled`).

mod spilled;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, concat_batches, partition};
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, SpillManager, WindowExpr};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use self::spilled::{Spilled, is_total};
use super::peers::{Peers, with_peers_together};
use super::through::{Output, Plan, Through, ThroughExec};
use crate::scan::copied_bytes;

/// DataFusion may take some 64 bytes for each value that it computes, however narrow the rows.
const MOST_HELD: (usize, usize) = (4 << 20, 64 << 10);
/// A call that streams holds all the columns of its frame's rows. One that waits holds only its own, but of the whole partition.
const MOST_IN_A_FRAME: usize = 64 << 20;

type Call = Arc<dyn WindowExpr>;

/// For a plan whose windows have their sorts.
#[derive(Debug)]
pub struct SpillWindows {
    /// The most that a row may take.
    pub row_bytes: usize,
}

impl PhysicalOptimizerRule for SpillWindows {
    fn name(&self) -> &str {
        "spill_windows"
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        plan.transform_up(|step| split(step, self.row_bytes).map(Transformed::yes)).data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// The calls that stream go first. Both windows share the one sort, and so break its ties alike.
fn split(step: Plan, row_bytes: usize) -> Result<Plan> {
    let whole = step.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr);
    let Some(calls) = whole.or(step.downcast_ref().map(BoundedWindowAggExec::window_expr)) else {
        return Ok(step);
    };
    let streams = |call: &Call| {
        call.uses_bounded_memory()
            && !is_total(call)
            && rows_held(call).saturating_mul(row_bytes) <= MOST_IN_A_FRAME
    };
    let (streaming, waiting): (Vec<_>, Vec<_>) = (0..calls.len()).partition(|&at| streams(&calls[at]));
    if waiting.is_empty() {
        return Ok(step);
    }
    let those = |places: &[usize]| places.iter().map(|&at| calls[at].clone()).collect();
    let input = step.children()[0];
    let mut rows = input.downcast_ref::<ThroughExec<Peers>>().map_or(input, |it| &it.input).clone();
    if !streaming.is_empty() {
        let window = BoundedWindowAggExec::try_new(those(&streaming), rows, InputOrderMode::Sorted, true)?;
        rows = with_peers_together(Arc::new(window))?;
    }
    rows = ByPartition.over(Arc::new(WindowAggExec::try_new(those(&waiting), rows, true)?));

    let (given, schema) = (input.schema().fields().len(), rows.schema());
    let wanted = (0..given).chain(streaming.iter().chain(&waiting).map(|at| given + at));
    let columns = wanted.zip(0..).sorted().map(|(_, at)| {
        let name = schema.field(at).name();
        (Arc::new(Column::new(name, at)) as Arc<dyn PhysicalExpr>, name.clone())
    });
    Ok(Arc::new(ProjectionExec::try_new(columns, rows)?))
}

/// By a frame of so many rows before or after the current one, while it streams.
fn rows_held(call: &Call) -> usize {
    let frame = call.get_window_frame();
    let reach = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(ScalarValue::UInt64(Some(rows)))
        | WindowFrameBound::Following(ScalarValue::UInt64(Some(rows)))
            if frame.units != WindowFrameUnits::Range =>
        {
            *rows as usize
        }
        _ => 0,
    };
    reach(&frame.start_bound).saturating_add(reach(&frame.end_bound))
}

/// Runs in the place of the window below it, which is there because DataFusion can send that to a worker.
#[derive(Clone, Debug)]
pub struct ByPartition;

impl Through for ByPartition {
    const NAME: &'static str = "ByPartitionExec";
    type Shared = ();

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let Some(window) = step.input.downcast_ref::<WindowAggExec>() else {
            return datafusion::common::internal_err!("{} has lost its window", Self::NAME);
        };
        let (calls, schema) = (window.window_expr().to_vec(), step.input.schema());
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), stream);
        let mut partitions = Partitions {
            disk: SpillManager::new(context.runtime_env(), metrics, window.input().schema()),
            batches: window.input().execute(stream, context)?,
            runs: Runs::of(calls[0].partition_by().to_vec()),
        };
        let batches = async_stream::try_stream! {
            let mut first = None;
            loop {
                let (partition, next) = partitions.gather(first).await?;
                match partition {
                    Partition::Held(rows) if rows.num_rows() == 0 => {}
                    Partition::Held(rows) => yield with_values(&rows, &[0, rows.num_rows()], &calls, &schema)?,
                    Partition::Spilled(rows) => {
                        for await batch in rows.with_values(&calls, schema.clone()).await? {
                            yield batch?;
                        }
                    }
                }
                let Some((batch, starts)) = next else { break };
                if starts.len() > 1 {
                    yield with_values(&batch, &starts, &calls, &schema)?;
                }
                first = starts.last().map(|&last| batch.slice(last, batch.num_rows() - last));
            }
        };
        Ok(batches.boxed())
    }
}

/// The partitions that lie between these rows, of which there are two or more.
fn with_values(
    batch: &RecordBatch,
    edges: &[usize],
    calls: &[Call],
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let between = |(first, end): (&usize, &usize)| batch.slice(*first, end - first);
    let mut columns = between((&edges[0], &edges[edges.len() - 1])).columns().to_vec();
    for call in calls {
        let parts: Vec<_> =
            edges.iter().tuple_windows().map(|it| call.evaluate(&between(it))).try_collect()?;
        columns.push(joined(&parts)?);
    }
    Ok(RecordBatch::try_new(schema.clone(), columns)?)
}

pub fn joined(parts: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&parts.iter().map(AsRef::as_ref).collect_vec())?)
}

struct Partitions {
    batches: SendableRecordBatchStream,
    runs: Runs,
    disk: SpillManager,
}

enum Partition {
    Held(RecordBatch),
    Spilled(Spilled),
}

/// A batch, and the rows of it at which partitions begin.
type Beginnings = (RecordBatch, Vec<usize>);

impl Partitions {
    /// The partition that begins with these rows, and the batch that ended it, if any did.
    async fn gather(&mut self, first: Option<RecordBatch>) -> Result<(Partition, Option<Beginnings>)> {
        let (mut bytes, mut rows) = first.as_ref().map_or((0, 0), |it| (copied_bytes(it), it.num_rows()));
        let (mut held, mut file, mut next) = (Vec::from_iter(first), None, None);
        while next.is_none()
            && let Some(batch) = self.batches.try_next().await?
        {
            let starts = self.runs.starts(&batch)?;
            let own = batch.slice(0, starts.first().copied().unwrap_or(batch.num_rows()));
            (bytes, rows) = (bytes + copied_bytes(&own), rows + own.num_rows());
            held.extend(Some(own).filter(|it| it.num_rows() > 0));
            next = (!starts.is_empty()).then_some((batch, starts));
            if file.is_none() && (bytes > MOST_HELD.0 || rows > MOST_HELD.1) {
                file = Some(self.disk.create_in_progress_file("a window")?);
            }
            if let Some(file) = &mut file {
                held.drain(..).try_for_each(|batch| file.append_batch(&batch).map(drop))?;
            }
        }
        let partition = match file.map(|mut it| it.finish()).transpose()?.flatten() {
            Some(file) => Partition::Spilled(Spilled { disk: self.disk.clone(), file, rows }),
            None => Partition::Held(concat_batches(self.disk.schema(), &held)?),
        };
        Ok((partition, next))
    }
}

/// Follows the keys of sorted rows from batch to batch.
#[derive(Clone)]
struct Runs {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    /// Those of the last row, once there has been one.
    last: Option<Vec<ArrayRef>>,
}

impl Runs {
    fn of(keys: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        Self { keys, last: None }
    }

    /// The rows whose keys differ from those of the row before.
    fn starts(&mut self, batch: &RecordBatch) -> Result<Vec<usize>> {
        let rows = batch.num_rows();
        if rows == 0 || self.keys.is_empty() {
            return Ok(Vec::new());
        }
        let keys: Vec<_> = self.keys.iter().map(|key| key.evaluate(batch)?.into_array(rows)).try_collect()?;
        let at = |row| keys.iter().map(|key| key.slice(row, 1)).collect_vec();
        let goes_on = self.last.replace(at(rows - 1)).is_none_or(|last| last == at(0));
        Ok(partition(&keys)?.ranges().iter().map(|run| run.start).skip(goes_on.into()).collect())
    }
}
