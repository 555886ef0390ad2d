//! The rules that a logical plan goes through.
//!
//! They are let in by name. Those of DataFusion's that are here either make a plan runnable at all, by turning
//! subqueries into joins and finding the keys of joins, or are short enough to have been read and believed. Where one
//! was needed and had been wrong, a plainer one of our own stands in its place.
//!
//! The rest are off because rules like them gave wrong answers. With them, exact-only queries took at most 31% less
//! CPU, and one with a CTE used twice 32 ms for 284. Let one in only once it has been read, and has passed the random
//! queries. See journal/the-rules-that-are-trusted.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, Limit, LogicalPlan, Projection, Union, lit};
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::rewrite_set_comparison::RewriteSetComparison;
use datafusion::optimizer::single_distinct_to_groupby::SingleDistinctToGroupBy;
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;
use itertools::Itertools;
use parking_lot::Mutex;

use super::dialect::collect::counts_distinct_bytes;
use super::null_keys::NullKeys;
use super::sieves::Moved;
use super::stars::Stars;
use super::{bulk, correlated, filters, largest_table, marks, sieves, simplify, totals, unknowns, using};

const SIMPLIFY: Rule = Rule("simplify", Some(ApplyOrder::BottomUp), simplify::step);
/// Again, since a condition may only now have become an equality.
const NAME_KEYS: Rule = Rule("name_keys", None, |plan, _| correlated::name_keys(plan));
const KEEP_UNKNOWNS: Rule =
    Rule("keep_unknowns", Some(ApplyOrder::BottomUp), |plan, _| unknowns::keep_for_join(plan));
const JOIN_MARKS: Rule = Rule("join_marks", Some(ApplyOrder::TopDown), marks::join);

/// The few that the online path needs.
pub fn online() -> Optimizer {
    Optimizer::with_rules(vec![
        Arc::new(RewriteSetComparison::new()),
        Arc::new(SIMPLIFY),
        Arc::new(NAME_KEYS),
        Arc::new(KEEP_UNKNOWNS),
        Arc::new(DecorrelatePredicateSubquery::new()),
        Arc::new(JOIN_MARKS),
        Arc::new(EliminateOuterJoin::new()),
    ])
}

pub fn all(moved: Moved) -> Optimizer {
    let push_down = match moved {
        Moved::All => |plan, _: &dyn OptimizerConfig| filters::push_down(plan, Moved::All),
        Moved::Safe => |plan, _: &dyn OptimizerConfig| filters::push_down(plan, Moved::Safe),
    };
    let lower_sieves = match moved {
        Moved::All => |plan, _: &dyn OptimizerConfig| sieves::lower(plan, Moved::All),
        Moved::Safe => |plan, _: &dyn OptimizerConfig| sieves::lower(plan, Moved::Safe),
    };
    Optimizer::with_rules(vec![
        Arc::new(RewriteSetComparison::new()),
        Arc::new(Rule("flatten_unions", Some(ApplyOrder::BottomUp), |plan, _| Ok(flatten_unions(plan)))),
        Arc::new(SIMPLIFY),
        Arc::new(NAME_KEYS),
        Arc::new(Rule("plain_groups", Some(ApplyOrder::BottomUp), |plan, _| plain_groups(plan))),
        Arc::new(KEEP_UNKNOWNS),
        Arc::new(DecorrelatePredicateSubquery::new()),
        Arc::new(Rule("join_values", Some(ApplyOrder::TopDown), totals::join)),
        Arc::new(JOIN_MARKS),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateLimit::new()),
        Arc::new(EliminateOuterJoin::new()),
        Arc::new(Rule("push_down_filters", None, push_down)),
        // A subquery in an ON has only now become a filter.
        Arc::new(KEEP_UNKNOWNS),
        Arc::new(DecorrelatePredicateSubquery::new()),
        Arc::new(NullKeys),
        Arc::new(ExtractEquijoinPredicate::new()),
        Arc::new(Rule("lower_sieves", Some(ApplyOrder::BottomUp), lower_sieves)),
        Arc::new(PushDownLimit::new()),
        Arc::new(Rule("group_by_distinct_values", Some(ApplyOrder::TopDown), group_by_distinct_values)),
        Arc::new(Rule("drop_unused_columns", None, drop_unused_columns)),
    ])
}

/// For a plan with an [ASOF JOIN](crate::asof), which must stay a left join.
pub fn keeping_outer_joins(rules: &Optimizer) -> Optimizer {
    let kept = rules.rules.iter().filter(|rule| rule.name() != EliminateOuterJoin::new().name());
    Optimizer::with_rules(kept.cloned().collect())
}

/// Makes the distinct values of an aggregate a key of a grouping below it. For a count by groups that takes twice the CPU of
/// collecting each group's values, but it spreads one group over all the workers, which a very large table may need.
fn group_by_distinct_values(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    const MOST_COLLECTED_ROWS: u64 = 1 << 27;
    if let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = &plan {
        let can_be_collected = |call: &Expr| matches!(call, Expr::AggregateFunction(it) if counts_distinct_bytes(it, input.schema()));
        if !group_expr.is_empty()
            && aggr_expr.iter().any(can_be_collected)
            && largest_table(input)? <= MOST_COLLECTED_ROWS
        {
            return Ok(plan);
        }
    }
    Ok(SingleDistinctToGroupBy::new().rewrite(plan, config)?.data)
}

/// A name, the order in which it visits the steps unless it takes the whole plan, and what it makes of each.
#[derive(Debug)]
struct Rule(&'static str, Option<ApplyOrder>, fn(LogicalPlan, &dyn OptimizerConfig) -> Result<LogicalPlan>);

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.0
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.1
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        ballpark_memory::carry_on()?;
        self.2(plan, config).map(Transformed::yes)
    }
}

/// A long chain of unions would be too deep to send to a worker.
fn flatten_unions(plan: LogicalPlan) -> LogicalPlan {
    let flat = |union: &Union, is_distinct: bool| {
        let branches = union.inputs.iter().flat_map(|branch| match &**branch {
            LogicalPlan::Union(inner) => inner.inputs.clone(),
            LogicalPlan::Distinct(Distinct::All(rows))
                if is_distinct && let LogicalPlan::Union(inner) = &**rows =>
            {
                inner.inputs.clone()
            }
            _ => vec![branch.clone()],
        });
        LogicalPlan::Union(Union { inputs: branches.collect(), schema: union.schema.clone() })
    };
    match &plan {
        LogicalPlan::Union(union) => flat(union, false),
        LogicalPlan::Distinct(Distinct::All(rows)) if let LogicalPlan::Union(union) = &**rows => {
            LogicalPlan::Distinct(Distinct::All(flat(union, true).into()))
        }
        _ => plan,
    }
}

/// DISTINCT as a grouping by every column, and each key of a grouping only once.
fn plain_groups(plan: LogicalPlan) -> Result<LogicalPlan> {
    let (input, keys, calls) = match plan {
        LogicalPlan::Distinct(Distinct::All(input)) if input.schema().fields().is_empty() => {
            return Ok(LogicalPlan::Limit(Limit { skip: None, fetch: Some(lit(1i64).into()), input }));
        }
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let columns = input.schema().columns().into_iter().map(Expr::Column).collect();
            (input, columns, Vec::new())
        }
        LogicalPlan::Aggregate(it) if !it.group_expr.iter().all_unique() => {
            (it.input, it.group_expr.into_iter().unique().collect(), it.aggr_expr)
        }
        other => return Ok(other),
    };
    Aggregate::try_new(input, keys, calls).map(LogicalPlan::Aggregate)
}

/// No plan can do without DataFusion's rule for this. But it also drops a projection that is spelled like the one below,
/// which is wrong if that gives a new value an old name, as `x * 2 AS x` does. So such a one is put under a limit that
/// limits nothing, until the rule is done.
fn drop_unused_columns(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let reuses_a_name = |it: &Projection| {
        let mut columns = it.schema.columns().into_iter().zip(&it.expr);
        columns.any(|(name, expr)| {
            it.input.schema().has_column(&name) && expr.try_as_col().is_none_or(|it| it.name != name.name)
        })
    };
    let apart = plan.transform_up_with_subqueries(|node| {
        Ok(Transformed::yes(match without_keys(node)?.data {
            LogicalPlan::Projection(mut above) if matches!(&*above.input, LogicalPlan::Projection(it) if reuses_a_name(it)) => {
                above.input = LogicalPlan::Limit(Limit { skip: None, fetch: None, input: above.input }).into();
                LogicalPlan::Projection(above)
            }
            other => other,
        }))
    });
    let narrow = OptimizeProjections::new().rewrite(apart?.data, config)?.data;
    narrow
        .transform_up_with_subqueries(|node| match node {
            LogicalPlan::Limit(Limit { skip: None, fetch: None, input }) => {
                Ok(Transformed::yes(Arc::unwrap_or_clone(input)))
            }
            other => Ok(Transformed::no(other)),
        })
        .data()
}

/// Forgets the keys of each item of a FROM, since a GROUP BY is given all the columns that its keys seem to determine.
/// One for each query.
#[derive(Debug, Default)]
pub struct KeylessTables {
    /// Asking DataFusion to plan the item leads back here first.
    is_asking: AtomicBool,
    /// Of all the items so far.
    columns: AtomicUsize,
    pub stars: Mutex<Stars>,
}

impl RelationPlanner for KeylessTables {
    fn plan_relation(
        &self,
        mut table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_asking.fetch_not(Relaxed) {
            return Ok(RelationPlanning::Original(table.into()));
        }
        let place = self.stars.lock().place_of(&table);
        let may_merge = self.stars.lock().has_merges && !matches!(table, TableFactor::NestedJoin { .. });
        crate::versions::name_version(&mut table)?;
        let plan = context.plan(table)?;
        let plan = if may_merge { using::hide_merges(plan)? } else { plan };
        let width = plan.schema().fields().len();
        place.map_or(Ok(()), |place| self.stars.lock().add(place, plan.schema()))?;
        bulk::check_columns(self.columns.fetch_add(width, Relaxed) + width)?;
        let plan = without_keys(plan)?.data;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, None).into()))
    }
}

/// DataFusion tracks which columns determine the others, and drops keys of a grouping that seem needless. But it takes a
/// subquery's key for a key of any grouping that includes it, even after a join has repeated it.
pub fn without_keys(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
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
