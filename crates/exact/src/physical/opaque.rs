//! Keeps DataFusion's steps from what they know wrongly.
//!
//! A sort skips a key by what it knows of its input, and a window or an aggregate takes its rows for sorted. But DataFusion
//! remembers unique columns by positions that a projection does not move, and takes a constant for constant still, after an
//! outer join or a ROLLUP has put NULLs beside it. A worker works all this out again, so what hides it stays in the plan.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, MutableArrayData, RecordBatch, RecordBatchOptions, make_array};
use arrow::row::{RowConverter, SortField};
use async_trait::async_trait;
use ballpark_memory::{afford, rows_within};
use ballpark_sql::Barrier;
use datafusion::catalog::Session;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::{ExecutionPlan, PlanProperties};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::{StreamExt, TryStreamExt, stream};

use super::batches::copied;
use super::through::{Output, Plan, Through, ThroughExec};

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
        Ok(node.as_any().is::<Barrier>().then(|| BARRIER.over(inputs[0].clone())))
    }
}

/// Its input, of whose columns nothing is known.
#[derive(Clone, Debug)]
pub struct Opaque {
    /// Whether it stands for a [`Barrier`], and so lets nothing through but the values of its rows.
    pub is_barrier: bool,
}

pub const OPAQUE: Opaque = Opaque { is_barrier: false };
pub const BARRIER: Opaque = Opaque { is_barrier: true };

impl Through for Opaque {
    const NAME: &'static str = "OpaqueExec";
    const SHOWS_STATISTICS: bool = true;
    type Shared = ();

    fn properties(input: &Plan) -> Arc<PlanProperties> {
        let nothing = EquivalenceProperties::new(input.schema());
        input.properties().as_ref().clone().with_eq_properties(nothing).into()
    }

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        // A window over whole partitions gives all its rows at once, and a sort cannot spill a part of a batch.
        let most = context.session_config().batch_size();
        let parts = move |batch: RecordBatch| {
            let rows = batch.num_rows();
            stream::iter((0..rows).step_by(most).map(move |first| match rows <= most {
                true => Ok(batch.clone()),
                false => copied(&batch.slice(first, most.min(rows - first))),
            }))
        };
        let batches = step.input.execute(stream, context)?.map_ok(parts).try_flatten();
        let is_barrier = step.kind.is_barrier;
        let batches = batches.map(move |batch| if is_barrier { only_values(&batch?) } else { batch });
        Ok(batches.boxed())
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
