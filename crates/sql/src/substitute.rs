//! Rewrites an expression in terms of the expressions that its columns hold.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::obstacle::{Planned, SUBQUERY, obstacle};

/// The columns of a SELECT with no FROM, such as a CTE of parameters.
pub fn constants(plan: &LogicalPlan) -> Option<Vec<Expr>> {
    match plan {
        LogicalPlan::EmptyRelation(one) if one.produce_one_row && one.schema.fields().is_empty() => {
            Some(Vec::new())
        }
        LogicalPlan::SubqueryAlias(alias) => constants(&alias.input),
        LogicalPlan::Projection(projection) => {
            let columns = constants(&projection.input)?;
            projection
                .expr
                .iter()
                .map(|expr| substitute(expr, projection.input.schema(), &columns).ok())
                .collect()
        }
        _ => None,
    }
}

/// Replaces each column of `schema` by what it holds.
pub fn substitute(expr: &Expr, schema: &DFSchema, columns: &[Expr]) -> Planned<Expr> {
    // The walks that follow recurse.
    const MOST_NODES: usize = 500;
    let rewritten = expr.clone().transform_up(|node| match node {
        Expr::Column(column) => Ok(Transformed::yes(columns[schema.index_of_column(&column)?].clone())),
        Expr::ScalarSubquery(ref value) if let Some(mut values) = constants(&value.subquery) => {
            Ok(Transformed::yes(values.swap_remove(0)))
        }
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    });
    let rewritten = rewritten.data()?;
    let (mut nodes, mut reason) = (0, None);
    rewritten.apply(|node| {
        nodes += usize::from(node.as_literal().is_none());
        reason = match node {
            Expr::ScalarSubquery(_) => {
                Some("it uses the value of a subquery, which only all the data can give")
            }
            Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => Some(SUBQUERY),
            Expr::OuterReferenceColumn(..) => Some(SUBQUERY),
            Expr::GroupingSet(_) => Some("it uses ROLLUP, CUBE or GROUPING SETS"),
            _ if node.is_volatile_node() => Some("it calls a function that gives a new value each time"),
            _ => (nodes > MOST_NODES).then_some("one of its expressions is too large"),
        };
        Ok(if reason.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    reason.map_or(Ok(rewritten), obstacle)
}
