//! The query that lists the groups of a left join without reading its right side.
//!
//! In `bid LEFT JOIN events .. GROUP BY bid.lane`, every lane is a group whatever the events are. So the same query with no
//! events and no aggregates gives all the keys, those of the groups that no sample of the events would meet among them.

use ballpark_sql::Reference;
use ballpark_sql::columns::Inputs;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use itertools::Itertools;

use super::flatten::Block;
use super::scope::Scope;
use crate::JoinKind;

/// Whether the groups are the same whatever rows the `partners` have.
pub(super) fn is_possible(block: &Block, keys: &[Expr], mut partners: Inputs, scope: &Scope) -> bool {
    for attached in &block.attached {
        if attached.on.iter().any(|condition| scope.inputs_of(condition) & partners != 0) {
            if attached.kind != JoinKind::Left {
                return false;
            }
            partners |= attached.block.inputs();
        }
    }
    // The two paths may give one key of floats other bits, as those of a NaN or of a zero.
    !keys.is_empty()
        && !keys.iter().any(|key| scope.type_of(key).is_floating())
        && keys.iter().chain(&block.predicates).all(|it| scope.inputs_of(it) & partners == 0)
}

/// Of a query that is one aggregation. Its columns are the keys, in their order.
pub fn plan(query: &LogicalPlan, partners: Inputs) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(groups) = query else { return plan(query.inputs()[0], partners) };
    let rows = LogicalPlan::clone(&groups.input).transform_up(|step| match &step {
        LogicalPlan::TableScan(scan)
            if Reference::of(scan).is_some_and(|it| partners >> it.input & 1 == 1) =>
        {
            LogicalPlanBuilder::from(step).filter(lit(false))?.build().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    });
    let keys = groups.group_expr.iter().unique().cloned();
    LogicalPlanBuilder::from(rows.data()?).aggregate(keys, Vec::<Expr>::new())?.build()
}
