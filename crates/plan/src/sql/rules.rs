//! DataFusion's optimiser, kept from what it gets wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;
use itertools::Itertools;

use super::null_keys::NullKeys;

/// The few that the online path needs.
pub fn online() -> Optimizer {
    const NAMES: [&str; 4] = [
        "rewrite_set_comparison",
        "simplify_expressions",
        "decorrelate_predicate_subquery",
        "eliminate_outer_join",
    ];
    let mut optimizer = Optimizer::new();
    optimizer.rules.retain(|rule| NAMES.contains(&rule.name()));
    optimizer
}

/// An interval is carried through a whole expression better than through its parts, so those are left whole.
pub fn outer() -> Optimizer {
    let mut optimizer = all();
    optimizer.rules.retain(|rule| rule.name() != "common_sub_expression_eliminate");
    optimizer
}

pub fn all() -> Optimizer {
    let guarded = |rule: Arc<dyn OptimizerRule + Send + Sync>| -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
        match rule.name() {
            "extract_equijoin_predicate" => vec![Arc::new(NullKeys), rule],
            "common_sub_expression_eliminate" => vec![Arc::new(UnlessWindowsRepeat(rule))],
            "push_down_filter" => vec![Arc::new(FilterAfterTotals)],
            "replace_distinct_aggregate"
            | "eliminate_join"
            | "eliminate_duplicated_expr"
            | "optimize_projections" => vec![Arc::new(ForgetKeys), rule],
            _ => vec![rule],
        }
    };
    Optimizer::with_rules(Optimizer::new().rules.into_iter().flat_map(guarded).collect())
}

/// DataFusion moves a filter that names no column below an aggregate. But a grand total has its row even if nothing
/// is summed, so `kind = 'a'` over `SELECT 'b' AS kind, COUNT(*)` would give a count of zero, and not nothing.
#[derive(Debug)]
struct FilterAfterTotals;

impl OptimizerRule for FilterAfterTotals {
    fn name(&self) -> &str {
        "filter_after_totals"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        match filtered {
            LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [] | [Expr::GroupingSet(_), ..]) => {
                Ok(Transformed::no(plan))
            }
            _ => PushDownFilter::new().rewrite(plan, config),
        }
    }
}

/// Two window calls that have been simplified to the same would be shared like any expression, in a step that cannot
/// compute them.
#[derive(Debug)]
struct UnlessWindowsRepeat(Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for UnlessWindowsRepeat {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let found = plan.apply_with_subqueries(|node| match node {
            LogicalPlan::Window(it)
                if !it.window_expr.iter().map(|it| it.clone().unalias_nested().data).all_unique() =>
            {
                Ok(TreeNodeRecursion::Stop)
            }
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
        if found == TreeNodeRecursion::Stop {
            Ok(Transformed::no(plan))
        } else {
            self.0.rewrite(plan, config)
        }
    }
}

/// DataFusion tracks which columns determine the others, and drops a DISTINCT, or keys of a sort or a grouping, that
/// seem needless. But it takes a subquery's key for a key of any grouping that includes it, even after a join has
/// repeated it. So it is made to forget all keys before each rule that would use them.
#[derive(Debug)]
struct ForgetKeys;

impl OptimizerRule for ForgetKeys {
    fn name(&self) -> &str {
        "forget_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        without_keys(plan)
    }
}

/// As [`ForgetKeys`], for each item of a FROM, since a GROUP BY is given all the columns that its keys seem to
/// determine. One for each query.
#[derive(Debug, Default)]
pub struct KeylessTables {
    /// Asking DataFusion to plan the item leads back here first.
    is_asking: AtomicBool,
}

impl RelationPlanner for KeylessTables {
    fn plan_relation(
        &self,
        table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_asking.fetch_not(Relaxed) {
            return Ok(RelationPlanning::Original(table.into()));
        }
        let plan = without_keys(context.plan(table)?)?.data;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, None).into()))
    }
}

fn without_keys(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if plan.schema().functional_dependencies().is_empty() {
        return Ok(Transformed::no(plan));
    }
    let schema = match &mut plan {
        LogicalPlan::Projection(it) => &mut it.schema,
        LogicalPlan::Aggregate(it) => &mut it.schema,
        LogicalPlan::Window(it) => &mut it.schema,
        LogicalPlan::Join(it) => &mut it.schema,
        LogicalPlan::Union(it) => &mut it.schema,
        LogicalPlan::Unnest(it) => &mut it.schema,
        LogicalPlan::SubqueryAlias(it) => &mut it.schema,
        // The others have their input's.
        _ => return plan.map_children(without_keys),
    };
    *schema = schema.as_ref().clone().with_functional_dependencies(FunctionalDependencies::empty())?.into();
    Ok(Transformed::yes(plan))
}
