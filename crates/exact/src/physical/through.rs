//! What our steps that have one input have in common.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execution_plan::CardinalityEffect;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use futures::stream::BoxStream;

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Output = BoxStream<'static, Result<RecordBatch>>;

pub trait Through: fmt::Debug + Clone + Send + Sync + 'static {
    const NAME: &'static str;
    /// Whether the planner may take its rows for its input's.
    const SHOWS_STATISTICS: bool = false;
    /// What its streams on one node share. A copy of the step has its own.
    type Shared: fmt::Debug + Default + Send + Sync;

    fn properties(input: &Plan) -> Arc<PlanProperties> {
        input.properties().clone()
    }

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output>;

    fn over(self, input: Plan) -> Plan {
        let (properties, shared) = (Self::properties(&input), Arc::default());
        Arc::new(ThroughExec { kind: self, input, shared, properties })
    }
}

#[derive(Debug)]
pub struct ThroughExec<T: Through> {
    pub kind: T,
    pub input: Plan,
    pub shared: Arc<T::Shared>,
    properties: Arc<PlanProperties>,
}

pub fn kind_of<T: Through>(step: &Plan) -> Option<&T> {
    step.downcast_ref::<ThroughExec<T>>().map(|it| &it.kind)
}

impl<T: Through> ExecutionPlan for ThroughExec<T> {
    fn name(&self) -> &str {
        T::NAME
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(self.kind.clone().over(children.swap_remove(0)))
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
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
        if T::SHOWS_STATISTICS { CardinalityEffect::Equal } else { CardinalityEffect::Unknown }
    }

    fn child_stats_requests(&self, stream: Option<usize>) -> Vec<ChildStats> {
        vec![if T::SHOWS_STATISTICS { ChildStats::At(stream) } else { ChildStats::Skip }]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(if T::SHOWS_STATISTICS {
            inputs[0].clone()
        } else {
            Statistics::new_unknown(&self.schema()).into()
        })
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), T::execute(self, stream, context)?)))
    }
}

impl<T: Through> DisplayAs for ThroughExec<T> {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(T::NAME)
    }
}
