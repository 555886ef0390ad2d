//! `DISTINCT ON`, as the rows that ROW_NUMBER puts first.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result, plan_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, SortExpr, lit,
};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::grouping::at_position;

/// The name of that number. Only the rows in which it is 1 are ever read.
pub const PLACE: &str = "#place among distinct";

/// DataFusion takes a position among the keys for a constant.
pub(crate) fn name_positions(select: &mut ast::Select) {
    let Some(ast::Distinct::On(keys)) = &mut select.distinct else { return };
    for key in keys {
        let Ok(Some(meant)) = at_position(key, &select.projection) else { continue };
        let alias = select.projection.iter().find_map(|item| match item {
            ast::SelectItem::ExprWithAlias { expr, alias } if expr == meant => Some(alias.clone()),
            _ => None,
        });
        *key = alias.map_or_else(|| meant.clone(), ast::Expr::Identifier);
    }
}

pub(crate) fn spell_out(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Distinct(Distinct::On(distinct)) => first_rows(distinct).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn first_rows(
    DistinctOn { on_expr, select_expr, sort_expr, input, schema }: DistinctOn,
) -> Result<LogicalPlan> {
    if on_expr.iter().any(|key| matches!(key, Expr::Literal(..))) {
        return plan_err!(
            "a constant in DISTINCT ON must be the position of a column, in a select list with no *"
        );
    }
    let order = sort_expr.unwrap_or_default();
    let bare = |expr: &Expr| expr.clone().unalias_nested().data;
    let needed = on_expr.iter().chain(&select_expr).chain(order.iter().map(|by| &by.expr));
    let needed = needed.map(bare).unique().collect_vec();
    let name = |expr: &Expr| format!("#on {}", needed.iter().take_while(|it| **it != bare(expr)).count());
    let column = |expr: &Expr| Expr::Column(Column::new_unqualified(name(expr)));
    let order: Vec<SortExpr> = order.iter().map(|by| by.with_expr(column(&by.expr))).collect();
    let keys = on_expr.iter().map(column).unique().collect_vec();
    let within = order.iter().filter(|by| !keys.contains(&by.expr)).cloned().collect_vec();
    let place = row_number().partition_by(keys);
    let place = if within.is_empty() { place } else { place.order_by(within) }.build()?.alias(PLACE);
    let mut rows = LogicalPlanBuilder::from(input)
        .project(needed.iter().map(|expr| expr.clone().alias(name(expr))))?
        .window([place])?
        .filter(Expr::Column(Column::new_unqualified(PLACE)).eq(lit(1u64)))?;
    if !order.is_empty() {
        rows = rows.sort(order)?;
    }
    let selected = select_expr.iter().zip(schema.iter());
    rows.project(
        selected.map(|(expr, (table, field))| column(expr).alias_qualified(table.cloned(), field.name())),
    )?
    .build()
}
