//! Takes constants out of a grouping's keys.
//!
//! DataFusion groups a correlated subquery by its key and by TRUE. Two keys take a general hash table, which is far slower than
//! that of one integer.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection};
use itertools::Itertools;

pub fn lift(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Aggregate(groups) = &step else { return Ok(Transformed::no(step)) };
        let is_constant =
            |key: &&Expr| matches!(key, Expr::Alias(named) if named.expr.as_literal().is_some());
        let varying = groups.group_expr.iter().filter(|key| !is_constant(key)).cloned().collect_vec();
        // With no key at all, it would have a row even where its input has none.
        if varying.is_empty()
            || varying.len() == groups.group_expr.len()
            || !groups.group_expr.iter().all_unique()
        {
            return Ok(Transformed::no(step));
        }
        let columns = groups.schema.columns().into_iter().enumerate().map(|(at, column)| {
            groups.group_expr.get(at).filter(is_constant).cloned().unwrap_or(Expr::Column(column))
        });
        let fewer = Aggregate::try_new(groups.input.clone(), varying, groups.aggr_expr.clone())?;
        let all = Projection::try_new(columns.collect(), LogicalPlan::Aggregate(fewer).into())?;
        Ok(Transformed::yes(LogicalPlan::Projection(all)))
    })
    .data()
}
