//! Keeps DataFusion's steps from what they know wrongly.
//!
//! A sort skips a key by what it knows of its input, and a window or an aggregate takes its rows for sorted. But DataFusion
//! remembers unique columns by positions that a projection does not move, and takes a constant for constant still, after an
//! outer join or a ROLLUP has put NULLs beside it. A worker works all this out again, so what hides it stays in the plan.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, MutableArrayData, RecordBatch, RecordBatchOptions, make_array};
use arrow::row::{RowConverter, SortField};
use async_trait::async_trait;
use ballpark_memory::{afford, rows_within};
use ballpark_sql::Barrier;
use datafusion::catalog::Session;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::CardinalityEffect;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::{StreamExt, TryStreamExt, stream};

use super::batches::copied;

/// Nothing is fused with a scan through an opaque step, which is just what a view's [`Barrier`] asks.
pub struct Barriers;

#[async_trait]
impl ExtensionPlanner for Barriers {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        Ok(node.as_any().is::<Barrier>().then(|| OpaqueExec::of(inputs[0].clone(), true)))
    }
}

/// Its input, of whose columns nothing is known.
#[derive(Debug)]
pub struct OpaqueExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
    /// Whether it stands for a [`Barrier`], and so lets nothing through but the values of its rows.
    pub is_barrier: bool,
}

impl OpaqueExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Self::of(input, false)
    }

    pub fn of(input: Arc<dyn ExecutionPlan>, is_barrier: bool) -> Arc<dyn ExecutionPlan> {
        let nothing = EquivalenceProperties::new(input.schema());
        let properties = input.properties().as_ref().clone().with_eq_properties(nothing);
        Arc::new(Self { input, properties: properties.into(), is_barrier })
    }
}

impl ExecutionPlan for OpaqueExec {
    fn name(&self) -> &str {
        "OpaqueExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::of(children.swap_remove(0), self.is_barrier))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn cardinality_effect(&self) -> CardinalityEffect {
        CardinalityEffect::Equal
    }

    fn child_stats_requests(&self, stream: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(stream)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(inputs[0].clone())
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        // A window over whole partitions gives all its rows at once, and a sort cannot spill a part of a batch.
        let most = context.session_config().batch_size();
        let parts = move |batch: RecordBatch| {
            let rows = batch.num_rows();
            stream::iter((0..rows).step_by(most).map(move |first| match rows <= most {
                true => Ok(batch.clone()),
                false => copied(&batch.slice(first, most.min(rows - first))),
            }))
        };
        let batches = self.input.execute(stream, context)?.map_ok(parts).try_flatten();
        let is_barrier = self.is_barrier;
        let batches = batches.map(move |batch| if is_barrier { only_values(&batch?) } else { batch });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// Arrow makes a NULL by marking a value, and a client that asks for Arrow is sent both. So what a view has masked is wiped.
/// The texts that no row points to are left, since texts are copied one by one as they are sent.
fn only_values(batch: &RecordBatch) -> Result<RecordBatch> {
    let afresh = |column: &ArrayRef| -> Result<ArrayRef> {
        let of = column.data_type();
        if of.is_nested() {
            let column = std::slice::from_ref(column);
            afford(2 * rows_within(column, usize::MAX).1)?;
            let form = RowConverter::new(vec![SortField::new(of.clone())])?;
            let rows = form.convert_columns(column)?;
            return Ok(form.convert_rows(&rows)?.swap_remove(0));
        }
        let (data, mut done) = (column.to_data(), 0);
        let mut copy = MutableArrayData::new(vec![&data], false, column.len());
        let valid = match column.nulls() {
            Some(nulls) => nulls.valid_slices().collect(),
            None => vec![(0, column.len())],
        };
        for (first, end) in valid.into_iter().chain([(column.len(), column.len())]) {
            if first > done {
                copy.try_extend_nulls(first - done)?;
            }
            copy.try_extend(0, first, end)?;
            done = end;
        }
        Ok(make_array(copy.freeze()))
    };
    let columns = batch.columns().iter().map(afresh).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

impl DisplayAs for OpaqueExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
