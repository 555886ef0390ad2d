//! Keeps DataFusion's physical optimiser from what it knows wrongly.
//!
//! It skips a sort, or a key of one, by what it knows of its input. But it remembers unique columns by positions that
//! a projection does not move, and so takes the rank for unique in `SELECT RANK() OVER (..), lane .. GROUP BY lane
//! ORDER BY 1, 2`. And it takes a constant for constant still, after an outer join or a ROLLUP has put NULLs beside it.
//! It moves a sort by `a, b` below a subquery's `ORDER BY a LIMIT n`, which then merges its streams by `a` alone.
//! A sort decides again as it runs, so a step that hides all this stays in the plan.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use ballpark_plan::Barrier;
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::CardinalityEffect;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};

#[derive(Debug)]
pub struct HideFacts;

impl PhysicalOptimizerRule for HideFacts {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        hide(plan, false).data()
    }

    fn name(&self) -> &str {
        "HideFacts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// A step `is_resorted` if a sort or a window lies above it, with no LIMIT between.
fn hide(step: Arc<dyn ExecutionPlan>, is_resorted: bool) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let sorts = step.is::<SortExec>() || step.is::<BoundedWindowAggExec>() || step.is::<WindowAggExec>();
    let limits = step.is::<GlobalLimitExec>() || step.is::<SortExec>() && step.fetch().is_some();
    let step = step.map_children(|input| hide(input, sorts || is_resorted && !limits))?;
    let is_hidden = misleads(&*step.data) || is_resorted && limits;
    Ok(if is_hidden { Transformed::yes(OpaqueExec::over(step.data)) } else { step })
}

fn misleads(step: &dyn ExecutionPlan) -> bool {
    if let Some(aggregate) = step.downcast_ref::<AggregateExec>() {
        return *aggregate.mode() != AggregateMode::Partial || !aggregate.group_expr().is_single();
    }
    let joins = [
        step.downcast_ref::<HashJoinExec>().map(|it| *it.join_type()),
        step.downcast_ref::<NestedLoopJoinExec>().map(|it| *it.join_type()),
        step.downcast_ref::<SortMergeJoinExec>().map(|it| it.join_type()),
    ];
    joins.into_iter().flatten().any(JoinType::is_outer)
}

/// No sort and no projection moves below an opaque step, which is just what a view's [`Barrier`] asks.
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
        Ok(node.as_any().is::<Barrier>().then(|| OpaqueExec::over(inputs[0].clone())))
    }
}

/// Its input, of whose columns nothing is known.
#[derive(Debug)]
pub struct OpaqueExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
}

impl OpaqueExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let nothing = EquivalenceProperties::new(input.schema());
        let properties = input.properties().as_ref().clone().with_eq_properties(nothing);
        Arc::new(Self { input, properties: properties.into() })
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
        Ok(Self::over(children.swap_remove(0)))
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
        self.input.execute(stream, context)
    }
}

impl DisplayAs for OpaqueExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
